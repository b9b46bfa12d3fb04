//! The last state of the inodes that a shard has deleted most recently, which get_deleted may return.

use std::collections::VecDeque;

use flushline_protocol::{DeletedInode, Inode, InodeId, Operation, Success};
use rustc_hash::FxHashMap;

use crate::Rule;
use crate::execution::results::Mismatch;
use crate::execution::transactions::guess::get_result;
use crate::model::{Effect, ShardState};
use crate::request::Request;

const MAX_INODE_COUNT: usize = 1024;

#[derive(Default)]
pub(crate) struct DeletedInodes {
    inodes: FxHashMap<InodeId, DeletedInode>,
    /// The oldest first.
    order: VecDeque<InodeId>,
    has_dropped_inodes: bool,
}

impl DeletedInodes {
    /// `state` must not include any of `effects` yet.
    pub fn add_deletions(&mut self, effects: &[Effect], state: &ShardState) {
        for effect in effects {
            let &Effect::SetInode { id, inode: None } = effect else { continue };
            let Some(inode) = state.get_inode(id) else { continue };
            let mut inode = Inode { open_count: 0, ..inode };
            inode.attributes.link_count = 0;
            self.inodes.insert(id, DeletedInode { inode, parent: state.get_parent(id) });
            self.order.push_back(id);
        }
    }

    /// Call it once the reads up to the model's position are checked.
    pub fn discard_oldest(&mut self) {
        for id in self.order.drain(..self.order.len().saturating_sub(MAX_INODE_COUNT)) {
            self.inodes.remove(&id);
            self.has_dropped_inodes = true;
        }
    }

    /// Checks the inode that `request` returned, if it is a get_deleted. A deleted inode never
    /// changes, so the model may be beyond the position of `request`.
    pub fn check_reply(&self, request: &Request) -> Result<(), Mismatch> {
        let (Operation::GetDeleted { inode: id }, Some(Ok(Success::Deleted(actual)))) =
            (&request.call.operation, get_result(request))
        else {
            return Ok(());
        };
        let predicate = match self.inodes.get(id) {
            Some(expected) if *expected == **actual => return Ok(()),
            Some(expected) => format!("returned {actual:?}, but the model gives {expected:?}"),
            None if self.has_dropped_inodes => return Ok(()),
            None => "returned an inode that its shard has never deleted".to_owned(),
        };
        Err(Mismatch::new(Rule::WrongResult, request, predicate))
    }
}
