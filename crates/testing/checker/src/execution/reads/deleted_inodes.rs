//! The last state of the inodes that a shard has deleted most recently, which get_deleted may return.

use std::collections::VecDeque;

use flushline_protocol::{DeletedInode, FileKind, Inode, InodeId, Operation, Success};

use crate::Rule;
use crate::execution::results::Mismatch;
use crate::execution::transactions::guess::get_result;
use crate::model::{CompactInode, Effect, ShardState};
use crate::request::Request;

const MAX_INODE_COUNT: usize = 1024;

#[derive(Default)]
pub(crate) struct DeletedInodes {
    /// The oldest first, each with its parent. Deletions are far more frequent than searches.
    inodes: VecDeque<(CompactInode, Option<InodeId>)>,
    has_dropped_inodes: bool,
}

impl DeletedInodes {
    /// `state` must not include any of `effects` yet.
    pub fn add_deletions(&mut self, effects: &[Effect], state: &ShardState) {
        for effect in effects {
            let &Effect::SetInode { id, inode: None } = effect else { continue };
            let Some(inode) = state.get_compact_inode(id) else { continue };
            let is_directory = inode.get_attributes().kind == FileKind::Directory;
            self.inodes.push_back((inode, is_directory.then(|| state.get_parent(id)).flatten()));
        }
    }

    /// Call it once the reads up to the model's position are checked.
    pub fn discard_oldest(&mut self) {
        self.has_dropped_inodes |= self.inodes.len() > MAX_INODE_COUNT;
        self.inodes.drain(..self.inodes.len().saturating_sub(MAX_INODE_COUNT));
    }

    /// Checks the inode that `request` returned, if it is a get_deleted. A deleted inode never
    /// changes, so the model may be beyond the position of `request`.
    pub fn check_reply(&self, request: &Request) -> Result<(), Mismatch> {
        let (Operation::GetDeleted { inode: id }, Some(Ok(Success::Deleted(actual)))) =
            (&request.call.operation, get_result(request))
        else {
            return Ok(());
        };
        let deleted = self.inodes.iter().rfind(|(inode, _)| inode.get_attributes().id == *id);
        let expected = deleted.map(|&(ref inode, parent)| {
            let mut inode = Inode { open_count: 0, ..inode.to_inode() };
            inode.attributes.link_count = 0;
            DeletedInode { inode, parent }
        });
        let predicate = match expected {
            Some(expected) if expected == **actual => return Ok(()),
            Some(expected) => format!("returned {actual:?}, but the model gives {expected:?}"),
            None if self.has_dropped_inodes => return Ok(()),
            None => "returned an inode that its shard has never deleted".to_owned(),
        };
        Err(Mismatch::new(Rule::WrongResult, request, predicate))
    }
}
