//! What a core knows of one shard's leader, and when it asks the replicas.
//!
//! Only a replica's claim about itself is adopted. A follower keeps naming a dead leader until its
//! election timeout, and a probe reaches every replica in the same round trip anyway. A probe also
//! subscribes its connection to the replica's elections, so an outage needs no polling.

use std::collections::BTreeSet;
use std::time::Duration;

use flushline_protocol::{
    ClientId, CreditGrant, LeaderHint, Lsn, ReplicaIndex, SESSION_RELEASE_TIMEOUT, Term, Timestamp,
};

use crate::Config;
use crate::credits::Credits;
use crate::link_queue::LinkQueue;
use crate::loss_detector::{Expiry, LossDetector};
use crate::shared::SCAN_INTERVAL;

/// Probing starts once a shard with pending operations has sent no saved result for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(30);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(4);
/// The interval for a subscribed connection, on which a probe only repairs a lost message.
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// Applies if the leader has more client processes than initial credits.
const MAX_PROBE_BACKOFF_MS: u64 = 1000;
/// A shard that is silent for this long may have moved to members that the core does not know.
const MEMBER_QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// After a refusal or a broken connection, the probe interval is this fraction of the silence so
/// far, so it prolongs a stall by at most 3%.
const PROBE_INTERVAL_DIVISOR: u32 = 32;
/// A higher latency is that of a pause, which says nothing about the next request.
const MAX_LATENCY_SAMPLE: Duration = Duration::from_secs(1);

/// A shard without results gets so many retransmissions per scan, however many requests are unanswered.
const MAX_SILENT_RETRANSMISSIONS: u32 = 32;

/// A mutation names no older LSN, so that it can be retried for the rest of the release timeout.
const MAX_LSN_AGE: Duration = Duration::from_secs(SESSION_RELEASE_TIMEOUT.as_secs() / 4);

#[derive(Clone, Copy, Default)]
struct ProbeState {
    member: ReplicaIndex,
    last_probe: Option<Timestamp>,
    is_subscribed: bool,
}

#[derive(Default)]
pub(crate) struct LeaderTracker {
    /// The latest replica that claimed to lead.
    claim: LeaderHint,
    /// False from a refusal or a broken connection until the next claim. Requests wait meanwhile.
    is_confirmed: bool,
    pending_count: usize,
    /// When the silence began, if it has outlasted all operations that were pending in it.
    earlier_silence_start: Option<Timestamp>,
    pub(crate) credits: Credits,
    /// The smoothed time from a request to its first answer.
    latency_ns: u64,
    pub(crate) link_queue: LinkQueue,
    pub(crate) loss_detector: LossDetector,
    pub(crate) relay_delay: Duration,
    /// A saved LSN, and a time at which the frontier was not above it. The time is the driver's,
    /// because the shard goes on while this process is paused.
    saved_lsn: Option<(Lsn, Timestamp)>,
    /// When the latest mutation that is known to be saved was submitted, on the driver's clock.
    pub(crate) saved_mutation_time: Timestamp,
    /// One for each member.
    probes: Vec<ProbeState>,
    last_member_query: Timestamp,
    /// The time of the last retransmission to the silent shard, and how many left then.
    silent_retransmissions: (Timestamp, u32),
    /// The times of this shard's entries in the timer queue.
    pub(crate) timer: Option<Timestamp>,
    pub(crate) loss_timer: Option<Timestamp>,
    /// Sessions that must send their requests again even if the same leader is confirmed.
    pub(crate) deferred_sessions: BTreeSet<ClientId>,
}

pub(crate) enum Confirmation {
    SameTerm,
    NewTerm,
}

impl LeaderTracker {
    pub(crate) fn new(config: &Config) -> Self {
        let mut tracker = Self { relay_delay: config.relay_delay, ..Self::default() };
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
            && now - self.get_silence_start().max(self.last_member_query) >= MEMBER_QUERY_INTERVAL;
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
            self.deferred_sessions.insert(client);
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
            self.credits.end_silence(now);
        }
        self.pending_count += 1;
    }

    pub(crate) fn remove_operation(&mut self, now: Timestamp) {
        self.pending_count -= 1;
        if self.pending_count == 0 && self.credits.silence_start < now {
            self.earlier_silence_start = Some(self.get_silence_start());
        }
    }

    pub(crate) fn count_result(&mut self, now: Timestamp, grant: CreditGrant) {
        self.earlier_silence_start = None;
        self.credits.count_result(now, grant);
    }

    /// Spans consecutive operations, each of which may time out before a probe is due.
    fn get_silence_start(&self) -> Timestamp {
        self.earlier_silence_start.unwrap_or(self.credits.silence_start)
    }

    pub(crate) fn admit_operation(&mut self, now: Timestamp, is_mutation: bool) -> bool {
        self.credits.admit_operation(now, self.pending_count, is_mutation)
    }

    /// Whether operations have waited for longer than a scan, and none has got a saved result meanwhile.
    #[inline]
    pub(crate) fn is_unavailable(&self, now: Timestamp) -> bool {
        self.pending_count > 0 && now > self.credits.silence_start + SCAN_INTERVAL
    }

    /// Returns whether an unanswered request may be repeated, and then counts that. An answer to any of
    /// them shows that the others are worth repeating.
    pub(crate) fn admit_retransmission(&mut self, now: Timestamp) -> bool {
        if !self.is_unavailable(now) {
            return true;
        }
        let (time, count) = self.silent_retransmissions;
        let count = if time == now { count + 1 } else { 1 };
        self.silent_retransmissions = (now, count);
        count <= MAX_SILENT_RETRANSMISSIONS
    }

    /// Returns the smoothed latency.
    pub(crate) fn record_latency(&mut self, latency: Duration) -> Duration {
        self.latency_ns =
            (3 * self.latency_ns + latency.min(MAX_LATENCY_SAMPLE).as_nanos() as u64) / 4;
        Duration::from_nanos(self.latency_ns)
    }

    /// Returns how long an answer may take without any fault. Every timeout adds it.
    pub(crate) fn get_answer_delay(&self) -> Duration {
        self.relay_delay.max(Duration::from_nanos(2 * self.latency_ns))
    }

    /// Returns how much longer repeated probes and path searches wait. They need no credit, so those
    /// of thousands of processes would overload a shard during its outage. Each initial credit halves it.
    pub(crate) fn get_probe_backoff(&self) -> Duration {
        let credit_count = self.credits.initial_count.unwrap_or(u32::MAX);
        Duration::from_millis(MAX_PROBE_BACKOFF_MS.unbounded_shr(credit_count))
    }

    pub(crate) fn get_loss_deadline(&self) -> Option<Timestamp> {
        self.loss_detector.next_deadline(self.get_loss_delay())
    }

    pub(crate) fn pop_loss_expiry(&mut self, now: Timestamp) -> Option<Expiry> {
        self.loss_detector.pop_expiry(now, self.get_loss_delay())
    }

    /// Early copies need no further credit, so they wait like probes.
    fn get_loss_delay(&self) -> Duration {
        self.relay_delay + self.get_probe_backoff()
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
        self.claim = hint;
        self.link_queue = LinkQueue::default();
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
        let timeout = if self.is_confirmed {
            SILENCE_TIMEOUT + self.get_answer_delay()
        } else {
            Duration::ZERO
        };
        let Some(last_probe) = probe.last_probe else {
            return self.get_silence_start() + timeout;
        };
        if probe.is_subscribed {
            return last_probe.max(self.get_silence_start())
                + MAX_PROBE_INTERVAL
                + self.get_answer_delay()
                + self.get_probe_backoff();
        }
        let interval = (last_probe - self.get_silence_start()) / PROBE_INTERVAL_DIVISOR;
        let min_interval = MIN_PROBE_INTERVAL.max(self.get_probe_backoff() / 2);
        let repeat_time = last_probe + interval.min(MAX_PROBE_INTERVAL).max(min_interval);
        repeat_time.max(self.get_silence_start() + timeout)
    }
}
