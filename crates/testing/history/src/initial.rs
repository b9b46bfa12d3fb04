use flushline_protocol::{Child, DirectoryEntry, Inode, InodeId, Name, ShardId};

/// Random access to the namespace before the first operation, so that the checker stores only what
/// changed.
pub trait InitialNamespace: Send + Sync {
    fn get_inode(&self, id: InodeId) -> Option<Inode>;

    fn get_entry(&self, parent: InodeId, name: &Name) -> Option<Child>;

    fn get_parent(&self, directory: InodeId) -> Option<InodeId>;

    /// Returns up to `limit` entries with names greater than `after`, in byte order.
    fn list_entries(
        &self,
        directory: InodeId,
        after: Option<&Name>,
        limit: usize,
    ) -> Vec<DirectoryEntry>;

    /// Excludes the shards that are added during the run.
    fn count_shards(&self) -> u16;

    fn count_inodes(&self, shard: ShardId) -> u64;

    /// Returns a number above those of all initial inodes of `shard`; its first grant starts here.
    fn get_next_number(&self, shard: ShardId) -> u64;
}
