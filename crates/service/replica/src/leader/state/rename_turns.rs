//! Decides which renames take a turn in the [group](crate::leader::scheduler::rename_groups) of their target.

use flushline_namespace::key::Key;
use flushline_namespace::value::{decode_child, decode_permissions};
use flushline_protocol::{
    Fact, FileKind, Object, Operation, Replacement, ReplyMode, Request, RequestId, Turn,
};

use super::ExecutedState;
use crate::context::ReplicaContext;
use crate::leader::executed_records::read_value;
use crate::leader::rules::route::ORDINARY_ACCESS_COUNT;
use crate::leader::scheduler::Scheduler;
use crate::leader::wait::{TaskId, TaskResult};

/// Later attempts lock the name first, which no other call can make abort.
const MAX_GROUPED_ATTEMPTS: u32 = 4;
const STICKY: u16 = 0o1000;

impl ExecutedState {
    /// Returns `None` unless `request`, on its origin, is a rename that takes no lock on the inode that it moves.
    /// Its successor must lock that inode. A replay is lost if its predicted result differs, so it needs real values.
    pub fn build_replacement(
        &self,
        context: &mut ReplicaContext,
        request: &Request,
        attempt: u32,
    ) -> TaskResult<Option<Replacement>> {
        let Operation::Rename { parent, ref name, no_replace: false, .. } = request.call.operation
        else {
            return Ok(None);
        };
        if attempt >= MAX_GROUPED_ATTEMPTS || matches!(request.mode, ReplyMode::Replay { .. }) {
            return Ok(None);
        }
        let (stripe, store, uid) =
            (parent.find_stripe(name), context.node.store_mut(), request.call.caller.uid);
        let Some(value) = read_value(store, &Key::for_entry(stripe, name))? else {
            return Ok(None);
        };
        let moved = decode_child(stripe, value)?;
        if uid != 0
            && let Some(value) = read_value(store, &Key::for_inode(stripe))?
        {
            let directory = decode_permissions(stripe, value)?.0;
            if directory.mode & STICKY != 0 && directory.uid != uid {
                return Ok(None);
            }
        }
        let access_count = self.access_counts.sum_counts([&Object::Entry(stripe, name.clone())]);
        Ok((moved.kind != FileKind::Directory).then_some(Replacement {
            moved,
            attempt,
            access_count,
        }))
    }

    /// Runs on the shard of `target`.
    pub fn assign_turn(
        &self,
        context: &ReplicaContext,
        scheduler: &mut Scheduler,
        call: (TaskId, RequestId),
        replacement: Replacement,
        target: &Fact,
        is_local: bool,
    ) -> TaskResult<Option<Turn>> {
        let Object::Entry(stripe, _) = target.object else { return Ok(None) };
        let current =
            target.value.as_deref().map(|value| decode_child(stripe, value)).transpose()?;
        // A later member holds a lock on its source, so a more popular source must decide instead.
        let max_source_count = self
            .access_counts
            .sum_counts([&target.object])
            .saturating_mul(2)
            .saturating_add(ORDINARY_ACCESS_COUNT);
        if current.is_some_and(|child| child.kind == FileKind::Directory)
            || !is_local && replacement.access_count > max_source_count
        {
            return Ok(None);
        }
        scheduler.join_rename_group(context.now, call, &target.object, replacement, is_local)
    }
}
