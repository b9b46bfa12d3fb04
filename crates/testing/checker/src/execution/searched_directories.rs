//! Lets the deferred lookups and listings of a directory share the changes of its inode.
//!
//! They depend only on its permissions. A hot directory can have 100,000 different ones pending, so a
//! change of its times must not evaluate each of them again.

use std::collections::{BTreeMap, VecDeque};

use flushline_protocol::{Attributes, Inode, InodeId, Lsn, Operation, RequestId};
use rustc_hash::FxHashMap;

use super::deferred_reads::Writer;
use crate::model::{Effect, Footprint, Object, ShardState};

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
}

#[derive(Default)]
pub(super) struct SearchedDirectories(FxHashMap<InodeId, Directory>);

impl SearchedDirectories {
    pub fn add_reader(&mut self, id: InodeId, reader: (Lsn, RequestId), call: RequestId) {
        self.0.entry(id).or_default().calls.insert(reader, call);
    }

    pub fn remove_reader(&mut self, id: InodeId, reader: (Lsn, RequestId)) {
        let Directory { calls, writers } = self.0.get_mut(&id).expect("`reader` was added");
        calls.remove(&reader);
        match calls.keys().next() {
            Some(&(lowest, _)) => {
                writers.drain(..writers.partition_point(|writer| writer.lsn <= lowest));
            }
            None => _ = self.0.remove(&id),
        }
    }

    /// Yields the calls whose permissions `effect` changes. `state` must not include it yet.
    pub fn list_affected_calls(
        &self,
        effect: &Effect,
        state: &ShardState,
    ) -> impl Iterator<Item = RequestId> {
        let directory = match effect {
            Effect::SetInode { id, inode } => self.0.get(id).filter(|_| {
                get_permissions(inode.as_ref()) != get_permissions(state.get_inode(*id).as_ref())
            }),
            _ => None,
        };
        directory.into_iter().flat_map(|directory| directory.calls.values().copied())
    }

    pub fn add_writer(&mut self, writes: &[Object], writer: Writer) {
        for object in writes {
            if let Object::Inode(id) = object
                && let Some(directory) = self.0.get_mut(id)
            {
                directory.writers.push_back(writer);
            }
        }
    }

    /// Yields the writers of the inode `id` after `lsn`, in order.
    pub fn list_later_writers(&self, id: InodeId, lsn: Lsn) -> impl Iterator<Item = &Writer> {
        let writers = &self.0[&id].writers;
        writers.range(writers.partition_point(|writer| writer.lsn <= lsn)..)
    }
}
