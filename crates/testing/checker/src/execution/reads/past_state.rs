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

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use flushline_dataset::{Dataset, NamespaceConfig};
    use flushline_history::InitialNamespace;
    use flushline_protocol::{FileKind, Timestamp};
    use flushline_random::Random;

    use super::*;
    use crate::SpillConfig;
    use crate::model::{Effect, ShardState};
    use crate::spill::SpillContext;
    use crate::workers::Workers;

    #[test]
    fn every_earlier_state_is_restored_from_memory_and_from_the_file() {
        let initial = Arc::new(Dataset::new(&NamespaceConfig::with_files(1000), 1, 0));
        let ids = Vec::from_iter((1..30).chain(5000..5010).map(InodeId));
        let directory =
            *ids.iter().max_by_key(|&&id| initial.list_entries(id, None, 20).len()).unwrap();
        let names = initial.list_entries(directory, None, 20).into_iter().map(|entry| entry.name);
        let names =
            Vec::from_iter(names.chain((0..40).map(|it| Name::new(format!("{it}")).unwrap())));
        let config = SpillConfig { interval: Duration::from_nanos(400), ..SpillConfig::new(None) };
        let mut model = ShardModel::new(ShardState::new(
            ShardId(0),
            initial.clone(),
            SpillContext::new(config),
        ));
        let pages = [(None, 1), (None, 7), (Some(&names[2]), 3), (names.last(), 9), (None, 99)];
        let read_records = |state: &dyn StateView| {
            let inodes =
                Vec::from_iter(ids.iter().map(|&id| (state.get_inode(id), state.get_parent(id))));
            (inodes, Vec::from_iter(names.iter().map(|name| state.get_entry(directory, name))))
        };
        let (mut random, mut expected) = (Random::new(1), Vec::new());
        for lsn in 1..400 {
            let state = &mut model.state;
            let listed =
                pages.map(|(after, limit)| Some(state.list_entries(directory, after, limit)));
            expected.push((read_records(state), listed, Some(state.inode_count)));
            // Long runs of creations and of deletions make a page need several listings.
            let exists = random.sample_below(8) < [7, 1][lsn as usize / 60 % 2];
            let id = ids[random.sample_index(ids.len())];
            let name = names[random.sample_index(names.len())].clone();
            let mut inode = initial.get_inode(InodeId::ROOT).unwrap();
            inode.attributes.size = lsn;
            let child = exists.then_some(Child { id, kind: FileKind::File });
            let effects = [
                Effect::SetEntry { parent: directory, name, child },
                Effect::UpdateContents {
                    directory,
                    time: Default::default(),
                    size_change: 1,
                    link_change: 0,
                    keeps_mtime: false,
                },
                Effect::SetInode { id, inode: exists.then_some(inode) },
                Effect::SetParent { directory: id, parent: exists.then_some(directory) },
            ];
            model.versions.current.add_effects(Lsn(lsn), Timestamp(lsn), &effects, state);
            effects.into_iter().for_each(|effect| state.apply_effect(effect));
            if lsn % 21 == 0 {
                model.versions.seal_window();
                model.discard_past(Lsn(50), &Workers::default());
            }
        }
        for (lsn, expected) in (0..).zip(expected).skip(50) {
            let state = PastState::new(&model, Lsn(lsn));
            let listed = pages.map(|(after, limit)| state.list_entries(directory, after, limit));
            assert!((read_records(&state), listed, state.count_inodes()) == expected, "LSN {lsn}");
        }
    }
}
