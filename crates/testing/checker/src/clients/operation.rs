//! The little that the client checks keep of an operation. Its call goes to its shard.

use std::fmt;

use flushline_protocol::{LogPosition, OperationKind, ShardId, Timestamp};
use serde::{Deserialize, Serialize};

use super::input::Invocation;
use crate::faults::FaultTimeline;
use crate::measure::EventSpan;
use crate::{Actor, Step};

/// The outages of further participants count toward the net latency.
const MAX_FAULTED_PARTICIPANTS: usize = 6;

/// A client event. `number` orders events that have the same time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Moment {
    pub number: u64,
    pub time: Timestamp,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct PendingOperation {
    pub invocation: Invocation,
    pub invoked: Moment,
    /// Since when it has not waited for an inode id, a credit or earlier mutations of its client.
    pub ready: Timestamp,
    pub provisional: Option<Moment>,
    /// Where the order audit keeps the invocation and the provisional reply, if it does.
    pub order_indexes: [Option<usize>; 2],
    pub has_waited_for_lock: bool,
    /// It has ended without one.
    pub lacks_result: bool,
    /// For the report's causes of latency. The history has the first attempt only of some operations.
    pub first_attempt: EventSpan,
    pub lock_waits: EventSpan,
    pub transaction_messages: EventSpan,
    /// Where its latest transaction was decided.
    pub decision: Option<LogPosition>,
    /// It needed a faulted shard: directly, through a lock wait or through client order.
    pub is_faulted: bool,
    /// The faulted shards of its transactions that its arguments do not name.
    faulted_participants: [Option<ShardId>; MAX_FAULTED_PARTICIPANTS],
}

impl PendingOperation {
    pub fn new(invocation: Invocation, invoked: Moment) -> Self {
        Self {
            invocation,
            invoked,
            ready: invocation.scheduled,
            provisional: None,
            order_indexes: [None; 2],
            has_waited_for_lock: false,
            lacks_result: false,
            first_attempt: EventSpan::default(),
            lock_waits: EventSpan::default(),
            transaction_messages: EventSpan::default(),
            decision: None,
            is_faulted: false,
            faulted_participants: Default::default(),
        }
    }

    /// An outage of `shard` that delays the operation is followed by another message to or from `shard`,
    /// so only a shard that was faulted by now has to be kept.
    pub fn add_participant(&mut self, shard: ShardId, faults: &FaultTimeline) {
        if faults.was_faulted(shard, self.invocation.scheduled) {
            self.is_faulted = true;
            if self.iter_shards().all(|other| other != shard)
                && let Some(slot) = self.faulted_participants.iter_mut().find(|slot| slot.is_none())
            {
                *slot = Some(shard);
            }
        }
    }

    /// Yields the shards that its arguments name, and its faulted participants.
    pub fn iter_shards(&self) -> impl Iterator<Item = ShardId> {
        self.invocation.iter_shards().chain(self.faulted_participants.into_iter().flatten())
    }

    /// `blocked_until` is when the client's last faulted predecessor ended.
    #[inline]
    pub fn update_exposure(&mut self, blocked_until: Option<Timestamp>, faults: &FaultTimeline) {
        let scheduled = self.invocation.scheduled;
        self.is_faulted |= blocked_until >= Some(scheduled)
            || faults.get_latest_end() >= Some(scheduled)
                && self.invocation.iter_shards().any(|shard| faults.was_faulted(shard, scheduled));
    }

    pub fn explain_invocation(&self) -> Step {
        self.explain_event(self.invoked.time, "is invoked")
    }

    pub fn explain_event(&self, time: Timestamp, predicate: &str) -> Step {
        Step::new(time, Actor::Client(self.invocation.id.client), format!("{self} {predicate}"))
    }
}

impl fmt::Display for PendingOperation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.invocation.kind {
            OperationKind::Fsync => write!(formatter, "{} (fsync)", self.invocation.id),
            kind => {
                write!(formatter, "{} ({kind} on s{})", self.invocation.id, self.invocation.shard)
            }
        }
    }
}
