//! Loads the records of several calls into the processor's cache at once.
//!
//! An evaluation waits for each of its cache misses in turn. The short loops here let them overlap.

use flushline_protocol::cpu_cache::prefetch_value;
use flushline_protocol::{InodeId, Name, Operation};
use smallvec::SmallVec;

use super::{EntryKey, ShardState};
use crate::request::Request;

/// The records of so many calls stay in the cache until they are evaluated.
pub(crate) const PREFETCH_CALL_COUNT: usize = 32;

/// Visits each inode that `operation` names, with the name that it looks up there.
#[inline]
fn visit_targets<'a>(operation: &'a Operation, mut visit: impl FnMut(InodeId, Option<&'a Name>)) {
    use Operation::*;
    match operation {
        Lookup { parent, name }
        | Traverse { parent, name, .. }
        | Unlink { parent, name }
        | Rmdir { parent, name } => visit(*parent, Some(name)),
        Create { parent, name, id, .. }
        | CreateWithXattrs { parent, name, id, .. }
        | Mkdir { parent, name, id, .. }
        | MkdirWithUmask { parent, name, id, .. }
        | Link { parent, name, inode: id } => {
            visit(*parent, Some(name));
            visit(*id, None);
        }
        Rename { parent, name, new_parent, new_name, .. } => {
            visit(*parent, Some(name));
            visit(*new_parent, Some(new_name));
        }
        Getattr { inode } | Setattr { inode, .. } | Readdir { directory: inode, .. } => {
            visit(*inode, None)
        }
        _ => {}
    }
}

/// Loads the names and the provisional result of `request`.
#[inline]
pub(crate) fn prefetch_allocations(request: &Request) {
    request.provisional.as_deref().into_iter().for_each(prefetch_value);
    visit_targets(&request.call.operation, |_, name| {
        name.into_iter().for_each(|name| prefetch_value(name.as_bytes()))
    });
}

impl ShardState {
    /// It has no effect on any result.
    pub fn prefetch_records<'a>(&self, requests: impl Iterator<Item = &'a Request>) {
        type List<T> = SmallVec<[T; 3 * PREFETCH_CALL_COUNT]>;
        let (mut ids, mut names) = (List::new(), List::new());
        for request in requests {
            prefetch_allocations(request);
            visit_targets(&request.call.operation, |id, name| {
                if id.shard() == self.shard {
                    ids.push(id);
                    name.into_iter().for_each(|name| names.push((id, name)));
                }
            });
        }
        let keys =
            List::from_iter(names.iter().map(|&(id, name)| EntryKey::new(id, name).to_hash()));
        for key in &keys {
            if let Some(child) = self.hot.entries.get(key).and_then(|entry| entry.get_child()) {
                ids.push(child.id);
            }
        }
        ids.iter().filter_map(|id| self.hot.inodes.get(id)).for_each(prefetch_value);
    }
}
