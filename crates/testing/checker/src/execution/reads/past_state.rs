//! The state of a shard at an LSN that the model has passed.

use std::hash::Hash;

use flushline_history::EntryVisitor;
use flushline_protocol::{
    Attributes, Child, HeldFileLock, InodeId, Lsn, Name, NameRef, RequestId, ShardId,
};
use smallvec::SmallVec;

use super::version_log::VersionLog;
use super::versions::Changes;
use crate::execution::shard_model::ShardModel;
use crate::model::{CompactInode, EntryKey, Object, StateView, visit_changed_entries};

/// A record has the value that its first change after `lsn` replaced, or else its current one.
pub(super) struct PastState<'a> {
    pub model: &'a ShardModel,
    pub lsn: Lsn,
}

impl<'a> PastState<'a> {
    pub fn new(model: &'a ShardModel, lsn: Lsn) -> Self {
        Self { model, lsn }
    }

    /// Yields the windows with changes after `lsn`, in order.
    pub fn iterate_windows(&self) -> impl Iterator<Item = &'a Changes> + use<'a> {
        self.model.versions.iterate_after(self.lsn)
    }

    #[inline]
    pub fn may_have_changed(&self, object: Object) -> bool {
        self.model.versions.may_change_after(object, self.lsn)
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
        let mut logs = self.iterate_windows().map(select_log);
        logs.find_map(|log| Some(log.iterate_after(key, self.lsn).next()?.1))
    }

    #[inline]
    fn find_replaced_inode(&self, id: InodeId) -> Option<&'a Option<CompactInode>> {
        (self.may_have_changed(Object::Inode(id)) || self.may_have_changed(Object::Contents(id)))
            .then(|| self.find_replaced(|changes| &changes.inodes, id))?
    }

    /// Yields the values at `lsn` of the changed entries with names greater than `after`, by name.
    fn iterate_replaced_entries(
        &self,
        directory: InodeId,
        after: Option<&Name>,
    ) -> impl Iterator<Item = (&'a Name, Option<Child>)> {
        let lsn = self.lsn;
        let mut windows = SmallVec::<[_; 4]>::from_iter(self.iterate_windows().map(|changes| {
            changes.iterate_entries(directory, after).filter(move |it| it.0 > lsn).peekable()
        }));
        std::iter::from_fn(move || {
            // Of equal names, the minimum is the first change.
            let entries = windows.iter_mut().filter_map(|entries| Some(entries.peek()?.1));
            let first = entries.min_by_key(|entry| &entry.name)?;
            for entries in &mut windows {
                while entries.next_if(|(_, entry)| entry.name == first.name).is_some() {}
            }
            Some((&first.name, first.child))
        })
    }
}

impl StateView for PastState<'_> {
    fn get_shard(&self) -> ShardId {
        self.model.state.shard
    }

    fn get_inode(&self, id: InodeId) -> Option<CompactInode> {
        let replaced = self.find_replaced_inode(id).cloned();
        replaced.unwrap_or_else(|| self.model.state.get_compact_inode(id))
    }

    fn get_attributes(&self, id: InodeId) -> Option<Attributes> {
        match self.find_replaced_inode(id) {
            Some(inode) => Some(*inode.as_ref()?.get_attributes()),
            None => self.model.state.get_attributes(id),
        }
    }

    fn get_permissions(&self, id: InodeId) -> Option<Attributes> {
        match self.may_have_changed(Object::Inode(id)) {
            true => self.get_attributes(id),
            false => self.model.state.get_attributes(id),
        }
    }

    fn get_entry(&self, key: EntryKey) -> Option<Child> {
        let object = Some(key.to_object()).filter(|&object| self.may_have_changed(object));
        match object.and_then(|object| self.find_replaced(|changes| &changes.entries, object)) {
            Some(entry) => entry.child,
            None => self.model.state.find_child(key),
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

    fn get_locks(&self, inode: InodeId) -> &[HeldFileLock] {
        let changes = &self.model.replaced_locks;
        let mut later = changes.range(changes.partition_point(|change| change.0 <= self.lsn)..);
        later
            .find(|change| change.1 == inode)
            .map_or_else(|| self.model.state.get_locks(inode), |change| &change.2)
    }

    fn count_inodes(&self) -> Option<u64> {
        let replaced = self.find_replaced(|changes| &changes.inode_counts, ());
        Some(replaced.copied().unwrap_or(self.model.state.inode_count))
    }

    fn visit_entries(
        &self,
        directory: InodeId,
        after: Option<&Name>,
        visit: EntryVisitor,
    ) -> Option<()> {
        fn to_name<'a>(name: &'a &Name) -> NameRef<'a> {
            name.to_ref()
        }
        let visit_current =
            |visit: EntryVisitor| self.model.state.visit_entries(directory, after, visit);
        // Every change of an entry also updates the inode of its directory.
        _ = match self.find_replaced_inode(directory) {
            Some(_) => {
                let changes = self.iterate_replaced_entries(directory, after);
                visit_changed_entries(visit_current, (changes, to_name), visit)
            }
            None => visit_current(visit),
        };
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use std::ops::ControlFlow;
    use std::sync::Arc;
    use std::time::Duration;

    use flushline_dataset::{Dataset, NamespaceConfig};
    use flushline_history::{InitialNamespace, collect_entries};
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
            (
                inodes,
                Vec::from_iter(
                    names.iter().map(|name| state.get_entry(EntryKey::new(directory, name))),
                ),
            )
        };
        let (mut random, mut expected) = (Random::new(1), Vec::new());
        for lsn in 1..400 {
            let state = &mut model.state;
            let listed = pages.map(|(after, limit)| state.list_entries(directory, after, limit));
            expected.push((read_records(state), listed, Some(state.inode_count)));
            // Long runs of creations and of deletions change most entries of a page.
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
                Effect::SetInode { id, inode: exists.then(|| inode.into()) },
                Effect::SetParent { directory: id, parent: exists.then_some(directory) },
            ];
            for effect in &effects {
                let (change, count) = ((effect.to_object().unwrap(), effect), state.inode_count);
                let replaced = state.replace_record(effect);
                model.versions.add_change((Lsn(lsn), Timestamp(lsn)), change, replaced, count);
            }
            state.index_names(&Workers::default());
            if lsn % 21 == 0 {
                model.versions.seal_window();
                model.discard_past(Lsn(50), &Workers::default());
            }
        }
        for (lsn, expected) in (0..).zip(expected).skip(50) {
            let state = PastState::new(&model, Lsn(lsn));
            let listed = pages.map(|(after, limit)| {
                collect_entries(limit, |visit| {
                    state.visit_entries(directory, after, visit).unwrap();
                    ControlFlow::Continue(())
                })
            });
            assert!((read_records(&state), listed, state.count_inodes()) == expected, "LSN {lsn}");
        }
    }
}
