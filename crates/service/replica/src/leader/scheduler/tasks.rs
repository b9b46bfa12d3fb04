//! The kinds of parked work, and what each one keeps between its runs.

use std::time::Duration;

use flushline_namespace::key::Key;
use flushline_protocol::cpu_cache::prefetch_value;
use flushline_protocol::{
    ClientId, ConnectionId, Decision, Lock, Lsn, Object, PackedEntries, Proposal, QuotaId,
    QuotaMessage, Replacement, ReplicaId, RequestId, ShardId, StripeRequest, StripeStep, Term,
    Timestamp, TransactionId,
};

use super::prediction::Prediction;
use crate::attempt::Attempt;

pub enum Task {
    /// Reads the stored transactions, from `cursor` on, before a new leader serves.
    LoadTransactions {
        cursor: Key,
    },
    LoadLeases {
        cursor: Key,
    },
    /// The lease part of a request, if it has to wait for a disk read.
    Lease {
        attempt: Box<Attempt>,
        arrival_time: Timestamp,
        run_count: u8,
    },
    /// The skip of a new era, if damage has prevented it before the leader began to serve.
    SkipAbandonedIds,
    Request(RequestTask),
    Fetch(FetchTask),
    /// Prepares the transaction, or decides it on its last participant.
    Participate(Proposal, AvailabilityChecks),
    /// Answers a wound on the deciding shard.
    Abort(TransactionId, Proposal),
    /// Ends a prepare. Without a decision that applies to it, the prepare aborts.
    Resolve(TransactionId, Option<Decision>),
    Evict(ConnectionId, ClientId),
    ListEvictions(ConnectionId, ClientId),
    AddConsumers(ConnectionId, Vec<flushline_protocol::Name>),
    Nodes(ConnectionId, flushline_protocol::NodeRequest),
    Correct(ConnectionId, flushline_protocol::CorrectionBatch),
    /// Looks for the open handles of absent clients, from `cursor` on.
    ReclaimHandles {
        cursor: Key,
    },
    ReleaseSessions {
        cursor: Key,
        max_lsn: Lsn,
    },
    FinishPeerCheck(ShardId, Lsn),
    AcceptRollback(Option<ConnectionId>),
    StorePeerLsn(ReplicaId),
    /// One step of a snapshot of a striped directory.
    Stripe(StripeTask),
    Quota(Box<QuotaTask>),
}

pub enum QuotaTask {
    /// From the given shard, which may be this one.
    Message(ShardId, QuotaMessage),
    AdvanceLedger(QuotaId),
    CountInodes,
    AddQuotas(ConnectionId, Vec<QuotaId>),
}

impl Task {
    #[inline]
    pub fn prefetch_contents(&self) {
        if let Self::Request(RequestTask { attempt, prediction, .. }) = self {
            prefetch_value(&*attempt.request);
            prediction.as_deref().inspect(|prediction| prefetch_value(*prediction));
        }
    }
}

/// A request that waits.
#[derive(derive_more::Deref, derive_more::DerefMut)]
pub struct RequestTask {
    #[deref]
    #[deref_mut]
    pub attempt: Attempt,
    pub deadline: Timestamp,
    /// Present once the request has turned out to need another shard.
    pub prediction: Option<Box<Prediction>>,
}

/// The fields of a [`Fetch`](flushline_protocol::TransactionMessage::Fetch) message.
pub struct FetchTask {
    pub from: ReplicaId,
    pub request: RequestId,
    pub objects: Vec<Object>,
    pub is_retry: bool,
    pub retried_locks: Vec<Lock>,
    pub replacement: Option<Replacement>,
    pub arrival_time: Timestamp,
}

pub struct StripeTask {
    /// `None` if this replica is the coordinator.
    pub from: Option<ReplicaId>,
    pub request: StripeRequest,
    pub arrival_time: Timestamp,
    pub has_run: bool,
    /// What a read has scanned in its earlier runs, all under one lock.
    pub pages: Vec<PackedEntries>,
}

impl StripeTask {
    pub fn new(from: Option<ReplicaId>, request: StripeRequest, now: Timestamp) -> Self {
        Self { from, request, arrival_time: now, has_run: false, pages: Vec::new() }
    }

    /// A drain queues behind the delayed transactions that its fence admits.
    pub fn is_drain(&self) -> bool {
        matches!(self.request.step, StripeStep::Drain { .. })
    }
}

/// A shard that has not answered a check of this age is probably down rather than busy.
const CHECK_OVERDUE_AGE: Duration = Duration::from_millis(500);

/// The checks that one proposal has made on this shard.
#[derive(Default)]
pub struct AvailabilityChecks {
    pub count: u8,
    pub last_start: Option<Timestamp>,
    /// Those of the later participants, if the proposal changes all stripes of a directory.
    pub terms: Vec<Term>,
}

impl AvailabilityChecks {
    pub fn is_overdue(&self, now: Timestamp) -> bool {
        self.last_start.is_some_and(|start| now - start >= CHECK_OVERDUE_AGE)
    }
}
