//! When the records that a path walk reads last changed, which `is_unchanged` must respect.

use flushline_protocol::{Child, FileKind, Lsn, Operation, Permissions, Traversal};
use rustc_hash::FxHashMap;

use crate::model::{Effect, Object, ShardState};

/// Twice the number of changes that a leader remembers.
const GENERATION_SIZE: usize = 1 << 17;

/// Two generations, the current one first.
#[derive(Default)]
pub(super) struct PathChanges([FxHashMap<Object, Lsn>; 2]);

fn is_cacheable(child: Option<Child>) -> bool {
    child.is_some_and(|child| matches!(child.kind, FileKind::Directory | FileKind::Symlink))
}

impl PathChanges {
    /// Call it before the entry at `lsn` applies `effect` to `state`.
    pub fn add_effect(&mut self, lsn: Lsn, effect: &Effect, state: &ShardState) {
        let is_relevant = match effect {
            Effect::SetEntry { child, .. } => is_cacheable(*child),
            Effect::SetParent { parent, .. } => parent.is_some(),
            Effect::SetInode { id, inode: Some(new) } => {
                new.attributes.kind == FileKind::Directory
                    && state.get_inode(*id).is_some_and(|old| {
                        Permissions::from(old.attributes) != new.attributes.into()
                    })
            }
            _ => false,
        };
        if is_relevant && let Some(object) = effect.to_object() {
            if self.0[0].len() == GENERATION_SIZE {
                self.0[1] = std::mem::take(&mut self.0[0]);
            }
            self.0[0].insert(object, lsn);
        }
    }

    /// Whether `operation`, which read `objects`, may report `traversal` as unchanged.
    pub fn is_unchanged(
        &self,
        operation: &Operation,
        traversal: &Traversal,
        objects: &[Object],
    ) -> bool {
        let (Operation::Traverse { since, .. } | Operation::TraverseParent { since, .. }) =
            operation
        else {
            return false;
        };
        let find_change = |object| self.0.iter().find_map(|changes| changes.get(object));
        is_cacheable(traversal.child)
            && objects.iter().filter_map(find_change).all(|&lsn| lsn <= since.lsn)
    }
}
