//! When the records that a path walk reads last changed, which `is_unchanged` must respect.

use flushline_protocol::{Child, FileKind, Lsn, Operation, Permissions, Traversal};
use rustc_hash::FxHashMap;

use crate::model::{CompactInode, Effect, Object, ShardState, iterate_acls};

/// Twice the number of changes that a leader remembers.
const GENERATION_SIZE: usize = 1 << 17;

/// Two generations, the current one first.
#[derive(Default)]
pub(crate) struct PathChanges([FxHashMap<Object, Lsn>; 2]);

fn is_cacheable(child: Option<Child>) -> bool {
    child.is_some_and(|child| matches!(child.kind, FileKind::Directory | FileKind::Symlink))
}

fn has_other_permissions(old: &CompactInode, new: &CompactInode) -> bool {
    let attributes = *old.get_attributes();
    Permissions::from(attributes) != (*new.get_attributes()).into()
        || attributes.has_acl() && !iterate_acls(&old.to_inode()).eq(iterate_acls(&new.to_inode()))
}

impl PathChanges {
    /// Call it before the entry at `lsn` applies `effect` to `state`. If that concerns path walks, it
    /// returns the LSN of its previous change.
    #[inline]
    pub fn add_effect(&mut self, lsn: Lsn, effect: &Effect, state: &ShardState) -> Option<Lsn> {
        let is_relevant = match effect {
            Effect::SetEntry { child, .. } => is_cacheable(*child),
            Effect::SetParent { parent, .. } => parent.is_some(),
            Effect::SetInode { id, inode: Some(new) } => {
                new.get_attributes().kind == FileKind::Directory
                    && state
                        .get_compact_inode(*id)
                        .is_some_and(|old| has_other_permissions(&old, new))
            }
            _ => false,
        };
        let object = is_relevant.then(|| effect.to_object())??;
        let previous = self.find_change(object);
        if self.0[0].len() == GENERATION_SIZE {
            self.0[1] = std::mem::take(&mut self.0[0]);
        }
        self.0[0].insert(object, lsn);
        Some(previous)
    }

    /// Returns 0 for an object without a known change.
    pub fn find_change(&self, object: Object) -> Lsn {
        self.0.iter().find_map(|changes| changes.get(&object)).copied().unwrap_or_default()
    }
}

/// Whether `operation` may report `traversal` as unchanged. `changes` has the LSN of the last change of
/// each object that it read.
pub(super) fn is_unchanged(
    operation: &Operation,
    traversal: &Traversal,
    mut changes: impl Iterator<Item = Lsn>,
) -> bool {
    let (Operation::Traverse { since, .. } | Operation::TraverseParent { since, .. }) = operation
    else {
        return false;
    };
    is_cacheable(traversal.child) && changes.all(|lsn| lsn <= since.lsn)
}
