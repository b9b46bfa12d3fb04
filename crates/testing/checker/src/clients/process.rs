//! What is kept of one load process, whose clients share their credits and their backlog.

use flushline_protocol::{ClientId, RequestId, ShardId, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};

use super::overload::MIN_BACKLOG_DELAY;

#[derive(Default)]
pub(super) struct LoadProcess {
    pub pending_count: u64,
    /// The mutations that timed out and are still being sent.
    pub unresolved: FxHashSet<RequestId>,
    last_results: FxHashMap<ShardId, Timestamp>,
    /// When each shard last answered an operation that had waited in a backlog.
    last_delayed_results: FxHashMap<ShardId, Timestamp>,
    /// When an operation last ended without a result, for the shards that have not recovered since.
    last_failures: FxHashMap<ShardId, Timestamp>,
}

impl LoadProcess {
    pub fn add_result(&mut self, shard: ShardId, invoked: Timestamp, now: Timestamp) {
        self.last_results.insert(shard, now);
        if now - invoked >= MIN_BACKLOG_DELAY {
            self.last_delayed_results.insert(shard, now);
        }
        // Requests that a failure left in the queues are ahead of this one.
        if self.last_failures.get(&shard).is_some_and(|&time| invoked - time >= MIN_BACKLOG_DELAY) {
            self.last_failures.remove(&shard);
        }
    }

    pub fn add_failure(&mut self, shard: ShardId, now: Timestamp) {
        self.last_failures.insert(shard, now);
    }

    pub fn remove_client(&mut self, client: ClientId) {
        self.unresolved.retain(|id| id.client != client);
    }

    pub fn has_result_since(&self, shard: ShardId, time: Timestamp) -> bool {
        self.last_results.get(&shard).is_some_and(|&last| last > time)
    }

    pub fn get_last_delayed_result(&self, shard: ShardId) -> Timestamp {
        self.last_delayed_results.get(&shard).copied().unwrap_or_default()
    }

    /// Whether anything explains the refusal of an operation that `pending_count` no longer includes.
    pub fn may_have_backlog(&self) -> bool {
        self.pending_count > 0 || !self.unresolved.is_empty() || !self.last_failures.is_empty()
    }
}
