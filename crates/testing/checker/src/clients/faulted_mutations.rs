//! The completed mutations that needed a faulted shard.
//!
//! A transaction holds locks on other shards after its client has the reply, and its waiters then
//! count as faulted too. That affects only which latency distribution they belong to.

use std::time::Duration;

use flushline_protocol::{RequestId, Timestamp};
use rustc_hash::FxHashSet;

const MAX_GENERATION_SIZE: usize = 1 << 16;
const MAX_GENERATION_AGE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct FaultedMutations {
    /// The current one first.
    generations: [FxHashSet<RequestId>; 2],
    generation_start: Timestamp,
}

impl FaultedMutations {
    pub fn add_mutation(&mut self, id: RequestId, now: Timestamp) {
        if self.generations[0].len() == MAX_GENERATION_SIZE
            || now - self.generation_start >= MAX_GENERATION_AGE
        {
            self.generations[1] = std::mem::take(&mut self.generations[0]);
            self.generation_start = now;
        }
        self.generations[0].insert(id);
    }

    pub fn contains(&self, id: RequestId) -> bool {
        self.generations.iter().any(|generation| generation.contains(&id))
    }
}
