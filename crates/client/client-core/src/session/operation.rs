//! A pending operation. The state of its call and that of its attempts change independently: a call can
//! return while attempts continue, and any number of attempts can fail before it returns.

use flushline_protocol::cpu_cache::prefetch_bytes;
use flushline_protocol::{
    Call, ClientEvent, Credentials, Durability, FileTime, InodeId, LeaseAction, LogPosition, Lsn,
    Operation, RequestId, Sequence, ShardId, Success, Term, Timestamp,
};
use smallvec::SmallVec;

use crate::credits::{CreditState, QueueEntry};
use crate::leader::LeaderTracker;
use crate::loss_detector::{LatencyClass, LossTimer};
use crate::shared::Shared;

pub(super) struct PendingOperation<T> {
    pub call: Call,
    pub job: flushline_protocol::JobTag,
    pub parameters: CallParameters,
    pub state: CallState<T>,
    pub stage: Stage,
    pub credit: CreditState,
    /// It needs all stripes and was pending at a failover, so it goes ahead of the backlog. The stripes
    /// may be available together for less time than that takes to drain.
    pub has_priority: bool,
    /// Whether the session's `SentOperations` include it.
    pub counts_as_sent: bool,
    /// In a recording core, the ids that have replaced placeholders and that no attempt has shown yet.
    pub unsent_ids: SmallVec<[InodeId; 2]>,
    /// What each sync attempt asks for on behalf of the lease cache.
    pub lease_action: Option<Box<LeaseAction>>,
}

/// What the submission has determined.
#[derive(Clone, Copy)]
pub(super) struct CallParameters {
    pub shard: ShardId,
    pub is_mutation: bool,
    /// It saves the handle of a cached open. That depends only on saved state, so it follows no other mutation.
    pub is_handle_request: bool,
    pub latency_class: LatencyClass,
    pub job_bucket: Option<crate::job_credits::JobBucket>,
    pub durability: Durability,
    /// The submission time less the schedule delay.
    pub scheduled_time: Timestamp,
    /// The submission time on the driver's clock.
    pub submission_time: Timestamp,
    pub deadline: Timestamp,
    /// A mutation depends on the provisional mutations with a lower ordinal, a read on none.
    pub dependency_limit: u64,
}

/// What the caller has been told.
pub(super) enum CallState<T> {
    /// The core has issued the call by itself.
    Internal,
    /// The call has not returned. This is its context.
    Waiting(T),
    Provisional(ProvisionalReply),
    /// The call has returned provisionally and then settled with a timeout. It is still replayed.
    ProvisionalTimedOut(ProvisionalReply),
    /// The call has returned a timeout, and is sent as a cancellation. It has an `ordinal` if fsync covers it.
    TimedOut {
        ordinal: Option<u64>,
    },
}

#[derive(Clone)]
pub(super) struct ProvisionalReply {
    pub ordinal: u64,
    pub position: LogPosition,
    pub success: Success,
}

/// What the shard has been sent. No operation returns from `Sent` to an earlier stage.
#[derive(Clone)]
pub(super) enum Stage {
    /// The call may lack its inode id.
    Incomplete,
    /// For a read of all stripes, `stripe_count` hidden ones have an earlier provisional mutation on their shard.
    AwaitingOtherShards {
        stripe_count: u16,
    },
    /// Waits only for a leader, a credit, or capacity in the window.
    Ready,
    Sent(Attempts),
}

#[derive(Clone, Default)]
pub(super) struct Attempts {
    /// The latest attempt went to the leader of this term.
    pub term: Term,
    /// The attempts in `term`, without early copies.
    pub count: u32,
    pub retry_time: Timestamp,
    /// The time of the first attempt in `term` since the last answer.
    pub unanswered_time: Option<Timestamp>,
    /// The time of the latest attempt, unless that was refused.
    pub latest_time: Option<Timestamp>,
    /// Runs while the first attempt in `term` has neither a saved result nor a refusal.
    pub loss_timer: Option<LossTimer>,
    /// Whether an answer may be to another attempt than the latest.
    pub is_repeated: bool,
    pub sent_after: Option<Lsn>,
    /// The predecessor that the latest attempt named.
    pub after: Option<Sequence>,
    /// The entries of the shard's mutation window that this operation pins besides its own.
    pub pinned_predecessors: SmallVec<[Sequence; 2]>,
    /// A mutation on which this one depends is lost.
    pub is_cancelled: bool,
    pub has_reported_late_attempt: bool,
}

impl<T> CallState<T> {
    pub fn is_internal(&self) -> bool {
        matches!(self, Self::Internal)
    }

    pub fn is_timed_out(&self) -> bool {
        matches!(self, Self::ProvisionalTimedOut(_) | Self::TimedOut { .. })
    }

    pub fn get_provisional_reply(&self) -> Option<&ProvisionalReply> {
        match self {
            Self::Provisional(reply) | Self::ProvisionalTimedOut(reply) => Some(reply),
            _ => None,
        }
    }

    /// Returns the number by which fsync covers the mutation.
    pub fn get_ordinal(&self) -> Option<u64> {
        match self {
            Self::TimedOut { ordinal } => *ordinal,
            _ => self.get_provisional_reply().map(|reply| reply.ordinal),
        }
    }

    /// Other requests wait for replays and id grants, and open handles depend on keepalives.
    pub fn needs_credit(&self) -> bool {
        matches!(self, Self::Waiting(_) | Self::TimedOut { .. })
    }
}

impl Attempts {
    #[inline]
    pub fn stop_loss_timer(&mut self, leader: &mut LeaderTracker) {
        if let Some(timer) = self.loss_timer.take() {
            leader.loss_detector.stop_timer(timer);
        }
    }
}

impl Stage {
    pub fn attempts(&self) -> Option<&Attempts> {
        if let Self::Sent(attempts) = self { Some(attempts) } else { None }
    }

    pub fn attempts_mut(&mut self) -> Option<&mut Attempts> {
        if let Self::Sent(attempts) = self { Some(attempts) } else { None }
    }

    pub fn is_sent(&self) -> bool {
        matches!(self, Self::Sent(_))
    }

    pub fn is_sent_in(&self, term: Term) -> bool {
        self.attempts().is_some_and(|attempts| attempts.term == term)
    }

    pub fn is_sendable(&self) -> bool {
        matches!(self, Self::Ready | Self::Sent(_))
    }

    pub fn is_cancelled(&self) -> bool {
        self.attempts().is_some_and(|attempts| attempts.is_cancelled)
    }
}

impl<T> PendingOperation<T> {
    pub fn new(call: Call, parameters: CallParameters, state: CallState<T>) -> Self {
        Self {
            call,
            job: Default::default(),
            parameters,
            state,
            stage: Stage::Incomplete,
            credit: CreditState::None,
            has_priority: false,
            counts_as_sent: false,
            unsent_ids: SmallVec::new(),
            lease_action: None,
        }
    }

    /// Like [`Self::new`], in the memory of a finished operation, which holds no credit and does not count as sent.
    #[inline]
    pub fn reset(&mut self, call: Call, parameters: CallParameters, state: CallState<T>) {
        (self.call, self.parameters, self.state) = (call, parameters, state);
        (self.stage, self.has_priority) = (Stage::Incomplete, false);
        self.unsent_ids.clear();
    }

    /// An attempt copies the name, and the result frees it.
    #[inline]
    pub fn prefetch_name(&self) {
        if let Operation::Lookup { name, .. }
        | Operation::Create { name, .. }
        | Operation::Unlink { name, .. } = &self.call.operation
        {
            prefetch_bytes(name.as_bytes());
        }
    }

    /// Leaves a call that owns no memory.
    #[inline]
    pub fn take_call(&mut self) -> Call {
        std::mem::replace(&mut self.call, build_fsync_call(self.parameters.shard))
    }

    /// Returns `None` once the timeout was reported.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        (!self.state.is_timed_out()).then_some(self.parameters.deadline)
    }

    /// Whether its call has not returned, and would change the namespace.
    pub fn is_pending_change(&self) -> bool {
        matches!(self.state, CallState::Waiting(_))
            && self.call.operation.kind().changes_namespace()
    }

    /// An application learns the number of open shards from the first statfs that fails.
    pub fn needs_open_shard(&self) -> bool {
        matches!(self.call.operation, Operation::Statfs { .. }) && !self.state.is_internal()
    }

    pub fn record_invocation(&self, shared: &mut Shared<T>, id: RequestId) {
        if self.state.is_internal() {
            let schedule_delay = shared.now - self.parameters.scheduled_time;
            let (call, durability) = (&self.call, self.parameters.durability);
            shared.record_event(|| ClientEvent::Invoked {
                id,
                call: call.clone(),
                durability,
                schedule_delay,
            });
        }
    }

    pub fn to_queue_entry(&self, id: RequestId) -> QueueEntry {
        let scheduled_time =
            if self.has_priority { Timestamp(0) } else { self.parameters.scheduled_time };
        let CallParameters { is_mutation, job_bucket, .. } = self.parameters;
        QueueEntry { scheduled_time, id, is_mutation, job_bucket }
    }

    pub fn release_credit(&mut self, shared: &mut Shared<T>, id: RequestId) {
        let entry = self.to_queue_entry(id);
        shared.update_credits(self.parameters.shard, |credits| {
            credits.release_credit(&mut self.credit, entry)
        });
    }
}

#[inline]
pub(super) fn build_fsync_call(shard: ShardId) -> Call {
    Call {
        caller: Credentials::default(),
        time: FileTime::default(),
        operation: Operation::Fsync { shard },
    }
}

/// Whether the arguments of `operation` show that it needs all stripes of a directory at one instant.
pub(super) fn needs_all_stripes(operation: &Operation) -> bool {
    match *operation {
        Operation::Getattr { inode }
        | Operation::Readdir { directory: inode, .. }
        | Operation::Setattr { inode, .. }
        | Operation::Setxattr { inode, .. }
        | Operation::Removexattr { inode, .. }
        | Operation::MkdirWithUmask { id: inode, .. }
        | Operation::Mkdir { id: inode, .. } => inode.is_striped(),
        _ => false,
    }
}
