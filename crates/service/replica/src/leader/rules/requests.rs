//! What the origin and the participants both derive from a request.

use flushline_namespace::Execution;
use flushline_protocol::{Lock, LockMode, Object, Refusal, ReplyMode, Request};

use crate::attempt::Attempt;
use crate::context::ReplicaContext;
use crate::leader::wait::TaskResult;

pub fn refuse_request(
    context: &mut ReplicaContext,
    attempt: &Attempt,
    reason: Refusal,
) -> TaskResult {
    context.gate.send_refusal(attempt.requester(), reason);
    Ok(())
}

/// The lock that keeps two attempts of the mutation `request` from executing together.
pub fn build_reply_lock(request: &Request) -> Lock {
    Lock {
        object: Object::Reply(request.call.operation.origin_shard(), request.id),
        mode: LockMode::Exclusive,
    }
}

/// Whether `request` is valid only for the leader of another term.
pub fn is_for_other_term(context: &ReplicaContext, request: &Request) -> bool {
    matches!(request.mode, ReplyMode::Provisional { term } if term != context.node.term())
}

/// Whether `request` is a replay whose provisional reply `execution` contradicts.
pub fn has_conflict(request: &Request, execution: &Execution) -> bool {
    matches!(&request.mode, ReplyMode::Replay { expected }
        if execution.to_provisional(&request.call.operation).as_ref() != Some(expected))
}

/// Turns a success into `ENOSPC`, and returns whether it did. An earlier leader admitted a replayed
/// mutation, and an error would now lose it.
pub fn fail_for_space(request: &Request, execution: &mut Option<Execution>) -> bool {
    !matches!(request.mode, ReplyMode::Replay { .. })
        && execution.as_mut().is_some_and(Execution::fail_for_space)
}
