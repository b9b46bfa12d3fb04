//! Keeps every prepare within the size limit of a log entry.
//!
//! The origin proposes only calls whose predicted prepare fits. The locked values can exceed the
//! prediction, so each participant measures its own vote, and votes to abort if that is too large.

use flushline_consensus::MAX_PROPOSAL_BYTES;
use flushline_protocol::{Proposal, codec};

use crate::context::ReplicaContext;

/// The maximum encoded size of a record with one LSN of another shard, or of a `Prepare`.
pub const BYTES_PER_SHARD: usize = 24;
/// The label of the entry and the key of the record.
const ENTRY_OVERHEAD_BYTES: usize = 128;
/// Covers the values that a prediction omits: those of objects that the call locks without reading.
const PREDICTION_MARGIN_BYTES: usize = 8 << 10;

fn compute_entry_bytes(context: &ReplicaContext, proposal: &Proposal) -> usize {
    let peer_lsn_bytes = usize::from(context.config.shard_count) * BYTES_PER_SHARD;
    codec::compute_size(&proposal.as_record()) + peer_lsn_bytes + ENTRY_OVERHEAD_BYTES
}

pub fn is_vote_oversized(context: &ReplicaContext, vote: &Proposal) -> bool {
    compute_entry_bytes(context, vote) > MAX_PROPOSAL_BYTES
}

/// Whether a prepare of `proposal` may be too large even if no predicted value changes.
pub fn is_prediction_oversized(context: &ReplicaContext, proposal: &Proposal) -> bool {
    let max_participant_count = proposal.locks.len().min(context.config.shard_count.into());
    let growth_bytes = max_participant_count * BYTES_PER_SHARD + PREDICTION_MARGIN_BYTES;
    compute_entry_bytes(context, proposal) + growth_bytes > MAX_PROPOSAL_BYTES
}
