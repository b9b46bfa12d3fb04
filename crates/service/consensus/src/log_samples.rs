//! Compares the contents of two logs where their positions are equal.
//!
//! Raft guarantees that they are the same, unless a shard that was restored from a copy has reused
//! terms and a disk from before the restore returns. The samples hash ranges of entries, because two
//! histories can end with any number of equal entries, such as those of elections.

use flushline_protocol::{EntrySample, Lsn};

use crate::context::Context;

pub const DIVERGENCE_MESSAGE: &str = "this disk and a peer's have different entries at one log \
    position, so one of them is from before a restore; see `cluster accept-rollback`";

/// Hashes the known entries up to `last`. Requires an open store.
pub fn sample_log(context: &Context, last: Lsn) -> Vec<EntrySample> {
    context.raft.store().log().sample_entries(last)
}

/// Whether the local log has other entries up to the position of a sample. Requires an open store.
pub fn has_conflict(context: &Context, samples: &[EntrySample]) -> bool {
    context.raft.store().log().conflicts_with(samples)
}
