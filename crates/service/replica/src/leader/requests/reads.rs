//! Requests that take no log entry.

use flushline_faults::Mutant;
use flushline_namespace::key::{Key, Table};
use flushline_namespace::value::decode_counter;
use flushline_protocol::{
    EncodeOutcome, Errno, Operation, Outcome, Refusal, ReplyMode, Request, RequestId, Success,
};

use crate::attempt::Attempt;
use crate::context::ReplicaContext;
use crate::gate::{Dependency, Reply};
use crate::leader::executed_records::read_value;
use crate::leader::locks::LockDuration::Instant;
use crate::leader::locks::{LockSet, NameRange};
use crate::leader::rules::requests::refuse_request;
use crate::leader::rules::striped_calls::list_directory_locks;
use crate::leader::scheduler::Scheduler;
use crate::leader::state::ExecutedState;
use crate::leader::state::evaluation::{Evaluation, evaluate_attempt};
use crate::leader::wait::{TaskId, TaskResult};

/// Succeeds unless a transaction is in doubt on `range`, which an earlier execution of a `readdir` has listed.
pub fn wait_for_range(
    context: &mut ReplicaContext,
    scheduler: &mut Scheduler,
    (task_id, id): (TaskId, RequestId),
    range: &NameRange,
) -> TaskResult {
    let locks = list_directory_locks(range.directory);
    let set = LockSet { locks: &locks, range: Some(range) };
    scheduler.acquire_locks(context, task_id, id, set, Instant)
}

pub fn run_read(
    context: &mut ReplicaContext,
    state: &mut ExecutedState,
    scheduler: &mut Scheduler,
    task_id: TaskId,
    attempt: &Attempt,
) -> TaskResult {
    let Request { id, ref call, .. } = *attempt.request;
    if matches!(call.operation, Operation::Readdir { .. })
        && let Some(range) = scheduler.locks.get_range(task_id).cloned()
    {
        // A waiter runs again at each release, and must not scan its page each time.
        wait_for_range(context, scheduler, (task_id, id), &range)?;
    }
    let Evaluation { locks, range, execution } =
        evaluate_attempt(context, &scheduler.locks, task_id, &attempt.request)?;
    let Ok(execution) = execution else {
        if scheduler.is_congested() {
            return refuse_request(context, attempt, Refusal::Overloaded);
        }
        return state.stripes.wait_for_snapshot(context, task_id, attempt);
    };
    let set = LockSet { locks: &locks, range: range.as_deref() };
    scheduler.acquire_locks(context, task_id, id, set, Instant)?;
    let mut result = execution.result;
    let mut position =
        state.unsaved_entries.time_changes.find_observed_position(&context.node, &locks);
    if let Ok(Success::Traversed(traversal)) = &mut result {
        // The last change that the traverse observed created its result. If any observed change is
        // lost, that directory never exists, so no call can act on a wrong one.
        if matches!(attempt.request.mode, ReplyMode::Provisional { .. })
            && let Some(child) = traversal.child
            && state.unsaved_entries.is_created_by(child.id, position.lsn)
            && let Some(proof) =
                state.unsaved_entries.prove_independence(context.node.store(), id.client, &locks)
        {
            let (round, success) =
                (context.node.request_read_round(), Success::Traversed(traversal.clone()));
            context.gate.send_provisional_when_confirmed(proof, round, attempt, position, success);
            return Ok(());
        }
        traversal.is_unchanged =
            state.path_versions.is_unchanged(&call.operation, traversal, position);
    }
    match call.operation {
        Operation::GetDeleted { inode } if result == Err(Errno::ENOENT) => {
            let mut deleted = state.deleted_inodes.find_inode(inode).ok_or(Errno::ENOENT);
            if let Some(deleted) =
                deleted.as_mut().ok().filter(|_| id.client.access().has_root_squash)
            {
                deleted.inode.xattrs.clear();
            }
            result = deleted.map(|deleted| Success::Deleted(deleted.into()));
        }
        _ if result.is_err() => {}
        Operation::Statfs { .. } => {
            position = *context.node.executed_position();
            result = Ok(read_usage(context)?);
        }
        Operation::Unwatch { directory } => state.watches.unsubscribe(directory, id.client),
        Operation::Watch { directory } => {
            // The reply follows every notice that it counts.
            position = *context.node.executed_position();
            match state.watches.subscribe(directory, attempt.requester(), position) {
                Some(success) => result = Ok(success),
                None => return refuse_request(context, attempt, Refusal::Overloaded),
            }
        }
        _ => {}
    }
    send_read_reply(context, Reply { to: attempt, position, outcome: &Outcome::from(result) });
    Ok(())
}

#[inline]
pub fn send_read_reply(context: &mut ReplicaContext, reply: Reply<impl EncodeOutcome>) {
    let dependency = Dependency::Entry(reply.position.lsn);
    if Mutant::StaleRead.is_active() {
        context.gate.reply_when_saved(dependency, reply);
    } else {
        let round = context.node.request_read_round();
        context.gate.reply_when_confirmed_and_saved(round, dependency, reply);
    }
}

fn read_usage(context: &mut ReplicaContext) -> TaskResult<Success> {
    let is_low_on_space = context.node.is_low_on_space();
    let store = context.node.store_mut();
    let inode_count = decode_counter(read_value(store, &Key::new(Table::InodeCount))?)?;
    let capacity_bytes = context.config.node.store.capacity_bytes;
    // The reserve is of no use for growth, and the space may be lacking on a follower or on its host.
    let used_bytes = if is_low_on_space { capacity_bytes } else { store.used_bytes() };
    Ok(Success::Usage { inode_count, capacity_bytes, used_bytes })
}
