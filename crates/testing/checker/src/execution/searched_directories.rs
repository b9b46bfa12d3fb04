//! Lets the deferred lookups and listings of a directory share the changes of its inode.
//!
//! They depend only on its permissions. A hot directory can have 100,000 different ones pending, so a
//! change of its times must not evaluate each of them again.

use std::collections::{BTreeMap, VecDeque};

use flushline_protocol::{Attributes, Inode, InodeId, Lsn, Operation, RequestId};
use rustc_hash::FxHashMap;

use super::deferred_reads::Writer;
use super::page_changes::EntryChange;
use crate::model::{Effect, Footprint, Object, ShardState, StateView, is_stripe};

/// Returns the directory whose inode `operation` reads only for its permissions.
pub(super) fn find_searched_directory(
    operation: &Operation,
    footprint: &Footprint,
) -> Option<InodeId> {
    match (operation, footprint.reads.first()) {
        (Operation::Lookup { .. } | Operation::Readdir { .. }, Some(&Object::Inode(id))) => {
            Some(id)
        }
        _ => None,
    }
}

fn get_permissions(inode: Option<&Inode>) -> Option<impl PartialEq + use<>> {
    let Attributes { kind, mode, uid, gid, link_count, .. } = inode?.attributes;
    Some((kind, mode, uid, gid, link_count > 0))
}

#[derive(Default)]
struct Directory {
    /// The call of each pending read, by the lowest LSN that the read may return.
    calls: BTreeMap<(Lsn, RequestId), RequestId>,
    /// Those of its inode, from the lowest of these LSNs on.
    writers: VecDeque<Writer>,
    /// Likewise those of its entries, if it is a stripe.
    changes: VecDeque<(Writer, EntryChange)>,
}

#[derive(Default)]
pub(super) struct SearchedDirectories {
    by_id: FxHashMap<InodeId, Directory>,
    /// Those of the mutation that is being applied.
    pending_changes: Vec<(InodeId, EntryChange)>,
}

impl SearchedDirectories {
    pub fn add_reader(&mut self, id: InodeId, reader: (Lsn, RequestId), call: RequestId) {
        self.by_id.entry(id).or_default().calls.insert(reader, call);
    }

    pub fn remove_reader(&mut self, id: InodeId, reader: (Lsn, RequestId)) {
        let Directory { calls, writers, changes } =
            self.by_id.get_mut(&id).expect("`reader` was added");
        calls.remove(&reader);
        match calls.keys().next() {
            Some(&(lowest, _)) => {
                writers.drain(..writers.partition_point(|writer| writer.lsn <= lowest));
                changes.drain(..changes.partition_point(|(writer, _)| writer.lsn <= lowest));
            }
            None => _ = self.by_id.remove(&id),
        }
    }

    /// Yields the calls whose permissions `effect` changes. `state` must not include it yet.
    pub fn list_affected_calls(
        &self,
        effect: &Effect,
        state: &ShardState,
    ) -> impl Iterator<Item = RequestId> {
        let directory = match effect {
            Effect::SetInode { id, inode } => self.by_id.get(id).filter(|_| {
                get_permissions(inode.as_ref()) != get_permissions(state.get_inode(*id).as_ref())
            }),
            _ => None,
        };
        directory.into_iter().flat_map(|directory| directory.calls.values().copied())
    }

    /// The next [`Self::add_writer`] names the mutation with `footprint`, which `state` must not include yet.
    pub fn record_old_entries(&mut self, footprint: &Footprint, state: &ShardState) {
        for effect in &footprint.effects {
            if let Effect::SetEntry { parent, ref name, .. } = *effect
                && is_stripe(parent)
                && self.by_id.contains_key(&parent)
            {
                let child = StateView::get_entry(state, parent, name);
                self.pending_changes.push((parent, (name.clone(), child)));
            }
        }
    }

    /// Yields the changes of the entries of `stripe` after `lsn`, in order.
    pub fn list_later_changes(
        &self,
        stripe: InodeId,
        lsn: Lsn,
    ) -> impl Iterator<Item = (&Writer, &EntryChange)> {
        let changes = &self.by_id[&stripe].changes;
        let start = changes.partition_point(|(writer, _)| writer.lsn <= lsn);
        changes.range(start..).map(|(writer, change)| (writer, change))
    }

    pub fn add_writer(&mut self, writes: &[Object], writer: Writer) {
        for (stripe, change) in self.pending_changes.drain(..) {
            let directory = self.by_id.get_mut(&stripe).expect("`stripe` still has a reader");
            directory.changes.push_back((writer, change));
        }
        for object in writes {
            if let Object::Inode(id) = object
                && let Some(directory) = self.by_id.get_mut(id)
            {
                directory.writers.push_back(writer);
            }
        }
    }

    /// Yields the writers of the inode `id` after `lsn`, in order.
    pub fn list_later_writers(&self, id: InodeId, lsn: Lsn) -> impl Iterator<Item = &Writer> {
        let writers = &self.by_id[&id].writers;
        writers.range(writers.partition_point(|writer| writer.lsn <= lsn)..)
    }
}
