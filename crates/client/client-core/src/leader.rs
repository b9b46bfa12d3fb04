//! What a core knows of one shard's leader, and when it asks the replicas.
//!
//! Only a replica's claim about itself is adopted. A follower keeps naming a dead leader until its
//! election timeout, and a probe reaches every replica in the same round trip anyway. A probe also
//! subscribes its connection to the replica's elections, so an outage needs no polling.

use std::time::Duration;

use flushline_protocol::{
    ClientId, LeaderHint, Lsn, ReplicaIndex, SESSION_RELEASE_TIMEOUT, Term, Timestamp,
};

use crate::Config;
use crate::backlog::Backlog;
use crate::congestion::CongestionDetector;
use crate::retry_budget::RetryBudget;

/// Probing starts once a shard with pending operations has sent no saved result for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(30);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(4);
/// The interval for a subscribed connection, on which a probe only repairs a lost message.
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// A shard that is silent for this long may have moved to members that the core does not know.
const MEMBER_QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// After a refusal or a broken connection, the probe interval is this fraction of the silence so
/// far, so it prolongs a stall by at most 3%.
const PROBE_INTERVAL_DIVISOR: u32 = 32;
/// The most pending operations on a shard with a leader. A shared connection can queue more than
/// that serves within the operation timeout before the first refusal comes back.
const MAX_SHARD_OPERATIONS: usize = 1 << 15;
/// For how long after a refusal a shard counts as overloaded.
const OVERLOAD_INTERVAL: Duration = Duration::from_secs(1);
/// The most pending operations on an overloaded shard. Refused ones are retried, so only rejecting
/// new ones reduces its load.
const MAX_OVERLOADED_OPERATIONS: usize = 512;
/// For how long a new leader may be busy with the backlog of an ordinary outage.
const MAX_RESUME_TIME: Duration = Duration::from_secs(2);
/// The most pending operations on a shard that count as the backlog of an ordinary outage.
const MAX_BACKLOG_OPERATIONS: usize = 8192;
/// A silence of this length is an outage even if the leader stays the same.
const MIN_OUTAGE_TIME: Duration = Duration::from_secs(1);

/// A mutation names no older LSN, so that it can be retried for the rest of the release timeout.
const MAX_LSN_AGE: Duration = Duration::from_secs(SESSION_RELEASE_TIMEOUT.as_secs() / 4);

#[derive(Clone, Copy, Default)]
struct ProbeState {
    member: ReplicaIndex,
    last_probe: Option<Timestamp>,
    is_subscribed: bool,
}

/// The operations that an outage left pending. They are no evidence that arrivals exceed the shard's
/// capacity, so they do not count towards the limits of load shedding while they drain.
#[derive(Clone, Copy, Default)]
struct OutageBacklog {
    /// Never grows. New operations are admitted only as fast as older ones complete.
    operation_count: usize,
    /// A backlog that has not drained by then would make operations time out.
    expiry: Timestamp,
}

#[derive(Default)]
pub(crate) struct LeaderTracker {
    /// The latest replica that claimed to lead.
    claim: LeaderHint,
    /// False from a refusal or a broken connection until the next claim. Requests wait meanwhile.
    is_confirmed: bool,
    pending_count: usize,
    last_overload: Option<Timestamp>,
    congestion_detector: CongestionDetector,
    /// When the shard was last congested, and the limit on pending operations at that time.
    last_congestion: Option<(Timestamp, usize)>,
    /// Unlike `last_overload`, this counts the refusals that follow a failover.
    pub(crate) retry_budget: RetryBudget,
    last_leader_change: Option<Timestamp>,
    outage_backlog: OutageBacklog,
    operation_timeout: Duration,
    silent_since: Timestamp,
    pub(crate) relay_delay: Duration,
    /// A saved LSN, and a time at which the frontier was not above it. The time is the driver's,
    /// because the shard goes on while this process is paused.
    saved_lsn: Option<(Lsn, Timestamp)>,
    /// One for each member.
    probes: Vec<ProbeState>,
    last_member_query: Timestamp,
    /// The time of this shard's entry in the timer queue.
    pub(crate) timer: Option<Timestamp>,
    /// Sessions that must send their requests again even if the same leader is confirmed.
    pub(crate) backlog: Backlog,
}

pub(crate) enum Confirmation {
    SameTerm,
    NewTerm,
}

impl LeaderTracker {
    pub(crate) fn new(config: &Config) -> Self {
        let mut tracker = Self {
            relay_delay: config.relay_delay,
            operation_timeout: config.operation_timeout,
            ..Self::default()
        };
        (0..config.replica_count).for_each(|index| tracker.add_member(ReplicaIndex(index)));
        tracker
    }

    pub(crate) fn add_member(&mut self, member: ReplicaIndex) {
        self.probes.push(ProbeState { member, ..ProbeState::default() });
    }

    pub(crate) fn remove_member(&mut self, member: ReplicaIndex) {
        self.probes.retain(|probe| probe.member != member);
    }

    /// Whether the core has ever needed this shard.
    pub(crate) fn is_in_use(&self) -> bool {
        self.claim.leader.is_some()
    }

    /// Returns whether another shard is to be asked for this one's members, and then counts that.
    pub(crate) fn start_member_query(&mut self, now: Timestamp) -> bool {
        let is_due = self.pending_count > 0
            && now - self.silent_since.max(self.last_member_query) >= MEMBER_QUERY_INTERVAL;
        if is_due {
            self.last_member_query = now;
        }
        is_due
    }

    pub(crate) fn pending_count(&self) -> usize {
        self.pending_count
    }

    pub(crate) fn term(&self) -> Term {
        self.claim.term
    }

    /// Returns the confirmed leader. Without one, `client` joins the deferred sessions.
    pub(crate) fn get_leader_or_defer(&mut self, client: ClientId) -> Option<ReplicaIndex> {
        if !self.is_confirmed {
            self.backlog.defer_session(client);
        }
        self.claim.leader.filter(|_| self.is_confirmed)
    }

    pub(crate) fn record_saved_lsn(&mut self, lsn: Lsn, submission_time: Timestamp) {
        let (known_lsn, known_time) = self.saved_lsn.unwrap_or_default();
        self.saved_lsn = Some((known_lsn.max(lsn), known_time.max(submission_time)));
    }

    /// The shard's clock may have run ahead of the driver's, which then takes an old LSN as recent.
    pub(crate) fn discard_saved_lsn(&mut self) {
        self.saved_lsn = None;
    }

    pub(crate) fn get_recent_lsn(&self, driver_time: Timestamp) -> Option<Lsn> {
        self.saved_lsn.filter(|(_, time)| driver_time - *time < MAX_LSN_AGE).map(|(lsn, _)| lsn)
    }

    pub(crate) fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    pub(crate) fn is_latest_leader(&self, replica: ReplicaIndex) -> bool {
        self.claim.leader == Some(replica)
    }

    pub(crate) fn add_operation(&mut self, now: Timestamp) {
        if self.pending_count == 0 {
            self.silent_since = now;
        }
        self.pending_count += 1;
    }

    pub(crate) fn remove_operation(&mut self) {
        self.pending_count -= 1;
        let backlog_count = self.outage_backlog.operation_count.min(self.add_backlog_margin());
        self.outage_backlog.operation_count = backlog_count;
    }

    /// The pending count still rises for a while after an outage, as sessions connect again.
    fn add_backlog_margin(&self) -> usize {
        self.pending_count + self.pending_count.min(MAX_BACKLOG_OPERATIONS)
    }

    fn end_outage(&mut self, now: Timestamp) {
        let expiry = now + self.operation_timeout / 2;
        // With a margin, each election during an overload would double the limit.
        let was_overloaded =
            self.last_overload.is_some_and(|time| self.silent_since - time < OVERLOAD_INTERVAL);
        let operation_count =
            if was_overloaded { self.pending_count } else { self.add_backlog_margin() };
        self.outage_backlog = OutageBacklog { operation_count, expiry };
    }

    /// Counts the pending operations that no outage explains.
    fn count_excess_operations(&self, now: Timestamp) -> usize {
        let OutageBacklog { operation_count, expiry } = self.outage_backlog;
        self.pending_count.saturating_sub(if now < expiry { operation_count } else { 0 })
    }

    /// All sessions connect to a new leader and send their backlog, so it may refuse some requests
    /// at a sustainable arrival rate. Such a refusal does not start an overload.
    pub(crate) fn handle_overload(&mut self, now: Timestamp) {
        self.retry_budget.handle_refusal(now);
        let is_recent = |time: Timestamp| now - time < MAX_RESUME_TIME;
        let is_resuming = self.last_leader_change.is_some_and(is_recent)
            && self.count_excess_operations(now) <= MAX_BACKLOG_OPERATIONS;
        if !is_resuming || self.last_overload.is_some_and(is_recent) {
            self.last_overload = Some(now);
        }
    }

    /// After an overload the limit doubles in each interval, so the load returns gradually.
    pub(crate) fn can_admit_operation(&self, now: Timestamp) -> bool {
        let excess_count = self.count_excess_operations(now);
        let is_serving = self.is_confirmed && now - self.silent_since < MIN_OUTAGE_TIME;
        if is_serving && excess_count >= MAX_SHARD_OPERATIONS {
            return false;
        }
        let last_overload = self.last_overload.map(|time| (time, MAX_OVERLOADED_OPERATIONS));
        last_overload.into_iter().chain(self.last_congestion).all(|(time, limit)| {
            let interval_count = (now - time).as_nanos() / OVERLOAD_INTERVAL.as_nanos();
            excess_count >> interval_count.min(31) < limit
        })
    }

    /// The operations that waited for an outage are slow without any overload.
    pub(crate) fn record_latency(&mut self, now: Timestamp, latency: Duration) {
        let latency = if now < self.outage_backlog.expiry { Duration::ZERO } else { latency };
        let queue_time = latency.saturating_sub(self.relay_delay);
        if let Some(limit) = self.congestion_detector.handle_result(now, queue_time) {
            self.last_congestion = Some((now, limit));
            self.retry_budget.handle_refusal(now);
        }
    }

    /// A provisional reply does not count: a leader without a quorum still sends those.
    pub(crate) fn handle_saved_result(&mut self, now: Timestamp) {
        if now - self.silent_since >= MIN_OUTAGE_TIME {
            self.end_outage(now);
        }
        self.silent_since = now;
        self.retry_budget.handle_result();
    }

    /// A leader announces its term only once, so a probe has to confirm it.
    pub(crate) fn suspect_leader(&mut self, leader: ReplicaIndex) {
        self.is_confirmed = false;
        self.end_subscription(leader);
    }

    pub(crate) fn end_subscription(&mut self, replica: ReplicaIndex) {
        if let Some(probe) = self.probes.iter_mut().find(|probe| probe.member == replica) {
            probe.is_subscribed = false;
        }
    }

    pub(crate) fn handle_hint(
        &mut self,
        now: Timestamp,
        sender: ReplicaIndex,
        hint: LeaderHint,
    ) -> Option<Confirmation> {
        let is_known = hint == self.claim;
        if hint.leader != Some(sender)
            || hint.term < self.claim.term
            || is_known && self.is_confirmed
        {
            return None;
        }
        if !is_known {
            self.last_leader_change = Some(now);
            if self.is_in_use() {
                self.end_outage(now);
            }
        }
        self.claim = hint;
        self.is_confirmed = true;
        Some(if is_known { Confirmation::SameTerm } else { Confirmation::NewTerm })
    }

    /// Returns the time of the next probe, unless a result arrives before it.
    pub(crate) fn compute_probe_time(&self) -> Option<Timestamp> {
        if self.pending_count == 0 {
            return None;
        }
        self.probes.iter().map(|&probe| self.compute_due_time(probe)).min()
    }

    /// Returns whether a probe of `replica` is due, and then counts it as sent.
    pub(crate) fn start_probe(&mut self, now: Timestamp, replica: ReplicaIndex) -> bool {
        let Some(index) = self.probes.iter().position(|probe| probe.member == replica) else {
            return false;
        };
        let is_due = self.pending_count > 0 && self.compute_due_time(self.probes[index]) <= now;
        if is_due {
            self.probes[index] =
                ProbeState { member: replica, last_probe: Some(now), is_subscribed: true };
        }
        is_due
    }

    fn compute_due_time(&self, probe: ProbeState) -> Timestamp {
        let timeout =
            if self.is_confirmed { SILENCE_TIMEOUT + self.relay_delay } else { Duration::ZERO };
        let Some(last_probe) = probe.last_probe else { return self.silent_since + timeout };
        if probe.is_subscribed {
            return last_probe.max(self.silent_since) + MAX_PROBE_INTERVAL + self.relay_delay;
        }
        let interval = (last_probe - self.silent_since) / PROBE_INTERVAL_DIVISOR;
        let repeat_time = last_probe + interval.clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL);
        repeat_time.max(self.silent_since + timeout)
    }
}
