//! The state of a shard at an LSN that the model has passed.

use std::hash::Hash;

use flushline_protocol::{Child, DirectoryEntry, Inode, InodeId, Lsn, Name, RequestId, ShardId};
use smallvec::SmallVec;

use super::version_log::VersionLog;
use super::versions::Changes;
use crate::execution::shard_model::ShardModel;
use crate::model::{CompactInode, Object, StateView, build_page};

/// So many entries of a page can be newer than the read before the page needs a second listing.
const SPARE_ENTRY_COUNT: usize = 4;

/// A record has the value that its first change after `lsn` replaced, or else its current one.
pub(super) struct PastState<'a> {
    pub model: &'a ShardModel,
    pub lsn: Lsn,
    /// The windows with changes after `lsn`, in order.
    pub windows: SmallVec<[&'a Changes; 2]>,
}

impl<'a> PastState<'a> {
    pub fn new(model: &'a ShardModel, lsn: Lsn) -> Self {
        Self { model, lsn, windows: model.versions.iterate_after(lsn).collect() }
    }

    /// Returns the LSN at which `object` had last changed for a path walk, or 0.
    pub fn find_path_change(&self, object: Object) -> Lsn {
        let replaced = self.find_replaced(|changes| &changes.path_changes, object);
        replaced.copied().unwrap_or_else(|| self.model.path_changes.find_change(object))
    }

    fn find_replaced<K: Copy + Eq + Hash + 'a, V>(
        &self,
        select_log: impl Fn(&'a Changes) -> &'a VersionLog<K, V>,
        key: K,
    ) -> Option<&'a V> {
        let mut logs = self.windows.iter().map(|changes| select_log(changes));
        logs.find_map(|log| Some(log.iterate_after(key, self.lsn).next()?.1))
    }

    /// Returns the values at `lsn` of the changed entries after `after` and up to `last`, by name.
    fn list_replaced_entries(
        &self,
        directory: InodeId,
        after: Option<&Name>,
        last: Option<&Name>,
    ) -> Vec<(&'a Name, Option<Child>)> {
        let mut replaced = Vec::new();
        for changes in &self.windows {
            let entries = changes.iterate_entries(directory, after);
            let entries = entries.take_while(|(_, it)| last.is_none_or(|last| it.name <= *last));
            let later = entries.filter(|&(lsn, _)| lsn > self.lsn);
            replaced.extend(later.map(|(_, entry)| (&entry.name, entry.child)));
        }
        // The sort is stable, so the first change of each name remains.
        replaced.sort_by_key(|entry| entry.0);
        replaced.dedup_by_key(|entry| entry.0);
        replaced
    }
}

impl StateView for PastState<'_> {
    fn get_shard(&self) -> ShardId {
        self.model.state.shard
    }

    fn get_inode(&self, id: InodeId) -> Option<Inode> {
        match self.find_replaced(|changes| &changes.inodes, id) {
            Some(inode) => inode.as_ref().map(CompactInode::to_inode),
            None => self.model.state.get_inode(id),
        }
    }

    fn get_entry(&self, parent: InodeId, name: &Name) -> Option<Child> {
        match self.find_replaced(|changes| &changes.entries, Object::from_entry(parent, name)) {
            Some(entry) => entry.child,
            None => self.model.state.get_entry(parent, name),
        }
    }

    fn get_parent(&self, directory: InodeId) -> Option<InodeId> {
        let replaced = self.find_replaced(|changes| &changes.parents, directory);
        replaced.copied().unwrap_or_else(|| self.model.state.get_parent(directory))
    }

    fn get_next_number(&self) -> u64 {
        unreachable!("only a mutation reads the next inode number")
    }

    fn has_handle(&self, _: InodeId, _: RequestId) -> bool {
        unreachable!("only a mutation reads a handle")
    }

    fn count_inodes(&self) -> Option<u64> {
        let replaced = self.find_replaced(|changes| &changes.inode_counts, ());
        Some(replaced.copied().unwrap_or(self.model.state.inode_count))
    }

    fn list_entries(
        &self,
        directory: InodeId,
        after: Option<&Name>,
        limit: usize,
    ) -> Option<Vec<DirectoryEntry>> {
        let state = &self.model.state;
        // Every change of an entry also updates the inode of its directory.
        if self.find_replaced(|changes| &changes.inodes, directory).is_none() {
            return Some(state.list_entries(directory, after, limit));
        }
        let (mut page, mut cursor) = (Vec::new(), after.cloned());
        loop {
            let missing_count = limit - page.len();
            let count = missing_count + SPARE_ENTRY_COUNT;
            let current = state.list_entries(directory, cursor.as_ref(), count);
            let last = current.get(count - 1).map(|entry| entry.name.clone());
            let replaced = self.list_replaced_entries(directory, cursor.as_ref(), last.as_ref());
            page.append(&mut build_page(current.into_iter(), replaced.into_iter(), missing_count));
            if page.len() == limit || last.is_none() {
                return Some(page);
            }
            cursor = last;
        }
    }
}
