//! Loads the records of several calls into the processor's cache at once.
//!
//! An evaluation waits for each of its cache misses in turn. The short loops here let them overlap.

use std::hint::black_box;

use flushline_protocol::{InodeId, Name, Operation};
use smallvec::SmallVec;

use super::{Object, ShardState};
use crate::request::Request;

/// The records of so many calls stay in the cache until they are evaluated.
pub(crate) const PREFETCH_CALL_COUNT: usize = 32;

/// Returns the first inode that `operation` reads, with the name that it looks up there.
fn find_target(operation: &Operation) -> Option<(InodeId, Option<&Name>)> {
    use Operation::*;
    match operation {
        Lookup { parent, name }
        | Traverse { parent, name, .. }
        | Create { parent, name, .. }
        | Unlink { parent, name }
        | Rename { parent, name, .. } => Some((*parent, Some(name))),
        Getattr { inode } | Setattr { inode, .. } => Some((*inode, None)),
        _ => None,
    }
}

impl ShardState {
    /// It has no effect on any result.
    pub fn prefetch_records<'a>(&self, requests: impl Iterator<Item = &'a Request>) {
        type List<T> = SmallVec<[T; PREFETCH_CALL_COUNT]>;
        let requests = List::from_iter(requests);
        let targets =
            List::from_iter(requests.iter().filter_map(|it| find_target(&it.call.operation)));
        let names = targets.iter().filter_map(|&(id, name)| Some((id, name?)));
        black_box(names.clone().fold(0, |sum, (_, name)| {
            sum ^ name.as_bytes()[0] ^ name.as_bytes()[name.as_bytes().len() - 1]
        }));
        let objects = List::from_iter(names.map(|(id, name)| Object::from_entry(id, name)));
        let children = objects.iter().filter_map(|object| *self.hot.entries_by_hash.get(object)?);
        let children = List::from_iter(children.map(|child| child.id));
        for id in targets.iter().map(|target| target.0).chain(children) {
            black_box(self.hot.inodes.get(&id).map(Option::is_some));
        }
    }
}
