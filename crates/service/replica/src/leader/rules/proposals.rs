//! The identity of a proposal, and its part on this shard.

use flushline_protocol::{Lock, Proposal, RequestId, ShardId, TransactionId};

use crate::context::ReplicaContext;

/// Returns `None` until the first participant has prepared.
pub fn get_transaction_id(proposal: &Proposal) -> Option<TransactionId> {
    proposal
        .prepares
        .first()
        .map(|first| TransactionId { shard: first.shard, lsn: first.position.lsn })
}

/// Equal for a begin or vote and its repetitions, before and after `shard` prepares it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct ProposalKey(RequestId, u32, Option<TransactionId>);

impl ProposalKey {
    pub fn for_begin(request: RequestId, attempt: u32) -> Self {
        Self(request, attempt, None)
    }

    pub fn new(proposal: &Proposal, shard: ShardId) -> Self {
        Self(
            proposal.request.id,
            proposal.attempt,
            get_transaction_id(proposal).filter(|id| id.shard != shard),
        )
    }
}

pub fn list_local_locks(context: &ReplicaContext, locks: &[Lock]) -> Vec<Lock> {
    locks.iter().filter(|lock| lock.object.shard() == context.config.shard).cloned().collect()
}
