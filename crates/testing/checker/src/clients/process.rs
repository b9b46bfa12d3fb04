//! What is kept of one load process, whose clients share their credits and their backlog.

use std::time::Duration;

use flushline_protocol::{Lsn, RequestId, ShardId, Term, Timestamp};
use rustc_hash::FxHashSet;

use super::overload::MIN_BACKLOG_DELAY;
use crate::faults::FaultTimeline;

/// Without a fault, the requests that failed operations left in the queues are gone after this time. A
/// client that refuses everything gets no answer that would show it.
const MAX_ABANDONED_REQUEST_AGE: Duration = Duration::from_secs(10);

/// What one load process knows of one shard.
#[derive(Clone, Default)]
pub(super) struct ShardContact {
    pub last_result: Timestamp,
    /// When it last answered an operation that had waited in a backlog.
    pub last_delayed_result: Timestamp,
    /// When an operation last ended without a result, unless the shard has recovered since.
    last_failure: Option<Timestamp>,
    pub acknowledged_term: Term,
    /// The highest LSN in a saved reply.
    pub saved_lsn: Lsn,
    /// The most reply records that the process's clients can have there.
    pub max_reply_count: u64,
}

impl ShardContact {
    #[inline]
    pub fn add_result(&mut self, invoked: Timestamp, now: Timestamp) {
        self.last_result = now;
        if now >= invoked + MIN_BACKLOG_DELAY {
            self.last_delayed_result = now;
        }
        // Requests that a failure left in the queues are ahead of this one.
        self.last_failure.take_if(|&mut time| invoked - time >= MIN_BACKLOG_DELAY);
    }

    pub fn add_failure(&mut self, now: Timestamp) {
        self.last_failure = Some(now);
    }
}

pub(super) struct LoadProcess {
    pub index: u32,
    pub pending_count: u64,
    /// The mutations that timed out and are still being sent.
    pub unresolved: FxHashSet<RequestId>,
    pub last_grant: Timestamp,
    /// Indexed by shard. The last one stands for all shards that do not exist.
    pub contacts: Vec<ShardContact>,
}

impl LoadProcess {
    pub fn new(index: u32, shard_count: u16) -> Self {
        let (pending_count, unresolved, last_grant) = Default::default();
        let contacts = vec![ShardContact::default(); usize::from(shard_count) + 1];
        Self { index, pending_count, unresolved, last_grant, contacts }
    }

    pub fn has_shard(&self, shard: ShardId) -> bool {
        usize::from(shard.0) + 1 < self.contacts.len()
    }

    /// Returns the index of `shard` in `contacts`.
    #[inline]
    pub fn to_index(&self, shard: ShardId) -> usize {
        usize::from(shard.0).min(self.contacts.len() - 1)
    }

    #[inline]
    pub fn get_contact(&mut self, shard: ShardId) -> &mut ShardContact {
        let index = self.to_index(shard);
        &mut self.contacts[index]
    }

    /// Whether anything explains the refusal, at `now`, of an operation that `pending_count` no longer includes.
    pub fn may_have_backlog(&self, now: Timestamp, faults: &FaultTimeline) -> bool {
        let last_failure = self.contacts.iter().filter_map(|contact| contact.last_failure).max();
        let disturbance =
            last_failure.map(|time| faults.get_latest_end().unwrap_or(time).max(time));
        self.pending_count > 0
            || !self.unresolved.is_empty()
            || disturbance.is_some_and(|end| now - end < MAX_ABANDONED_REQUEST_AGE)
    }
}
