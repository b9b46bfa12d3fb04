use std::ops::ControlFlow;

use flushline_protocol::{
    Attributes, Child, DirectoryEntry, EntryRef, Inode, InodeId, Name, ShardId,
};

/// Receives the entries of a directory until it breaks.
pub type EntryVisitor<'a> = &'a mut dyn FnMut(EntryRef) -> ControlFlow<()>;

/// Returns the first `limit` entries that `visit_entries` passes to its argument.
pub fn collect_entries(
    limit: usize,
    visit_entries: impl FnOnce(EntryVisitor) -> ControlFlow<()>,
) -> Vec<DirectoryEntry> {
    let mut entries = Vec::new();
    _ = visit_entries(&mut |entry| {
        if entries.len() == limit {
            return ControlFlow::Break(());
        }
        entries.push(entry.into());
        ControlFlow::Continue(())
    });
    entries
}

/// Random access to the namespace before the first operation, so that the checker stores only what
/// changed.
pub trait InitialNamespace: Send + Sync {
    fn get_attributes(&self, id: InodeId) -> Option<Attributes>;

    /// An initial inode has nothing but attributes.
    fn get_inode(&self, id: InodeId) -> Option<Inode> {
        self.get_attributes(id).map(Inode::from)
    }

    fn get_entry(&self, parent: InodeId, name: &Name) -> Option<Child>;

    fn get_parent(&self, directory: InodeId) -> Option<InodeId>;

    /// Visits the entries with names greater than `after`, in byte order.
    fn visit_entries(
        &self,
        directory: InodeId,
        after: Option<&Name>,
        visit: EntryVisitor,
    ) -> ControlFlow<()>;

    /// Returns the first `limit` entries of [`Self::visit_entries`].
    fn list_entries(
        &self,
        directory: InodeId,
        after: Option<&Name>,
        limit: usize,
    ) -> Vec<DirectoryEntry> {
        collect_entries(limit, |visit| self.visit_entries(directory, after, visit))
    }

    /// Excludes the shards that are added during the run.
    fn count_shards(&self) -> u16;

    fn count_inodes(&self, shard: ShardId) -> u64;

    /// Returns a number above those of all initial inodes of `shard`; its first grant starts here.
    fn get_next_number(&self, shard: ShardId) -> u64;
}
