//! Compares the contents of two logs where their positions are equal.
//!
//! Raft guarantees that they are the same, unless a shard that was restored from a copy has reused
//! terms and a disk from before the restore returns. The samples are densest at the end of the log,
//! because two histories differ from some entry on.

use flushline_protocol::{EntrySample, Lsn};
use flushline_store::DENSE_SAMPLE_COUNT;

use crate::context::Context;

pub const DIVERGENCE_MESSAGE: &str = "this disk and a peer's have different entries at one log \
    position, so one of them is from before a restore; see `cluster accept-rollback`";

/// Samples the known entries up to `last`, at distances from it that double. Requires an open store.
pub fn sample_log(context: &Context, last: Lsn) -> Vec<EntrySample> {
    let doubling = std::iter::successors(Some(DENSE_SAMPLE_COUNT), |it| it.checked_mul(2));
    let lsns = (0..DENSE_SAMPLE_COUNT).chain(doubling).map_while(|it| last.0.checked_sub(it));
    lsns.map_while(|lsn| context.raft.store().log().get_sample(Lsn(lsn))).collect()
}

/// Whether the local log has another entry at the position of a sample. Requires an open store.
pub fn has_conflict(context: &Context, samples: &[EntrySample]) -> bool {
    samples.iter().any(|sample| {
        let own = context.raft.store().log().get_sample(sample.position.lsn);
        own.is_some_and(|own| own.position == sample.position && own.hash != sample.hash)
    })
}
