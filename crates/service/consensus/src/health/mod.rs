//! Decides whether this replica is fit to lead, by comparing its latencies with those of its peers.
//!
//! All members exchange reports. Each echoes the time of the last one received, which measures every
//! link's round trip, including the time that messages wait for a CPU. A slow machine is slow on all
//! its links, whereas its peers still have a fast link to each other.
//!
//! Nothing moves when all replicas are slow, because only a much faster peer counts. A replica that
//! is slow only while it leads may just be busy, and its successor would be as slow. So a replica
//! that has handed over stays unfit for a *hold-down* time, which doubles with each handover.
//!
//! All times here are the driver's, so that pauses count as latency.

mod window;

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_device::{IoCommand, IoId, IoRequest};
use flushline_protocol::{
    ConsensusMessage, HealthReport, Latencies, Membership, ReplicaIndex, Timestamp,
};

use self::window::LatencyWindow;
use crate::clock::Clock;
use crate::context::Context;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);
const REPORT_LIFETIME: Duration = Duration::from_secs(1);
/// A replica compares its medians with this percentile of its peers, so that noise moves nothing.
const REPORTED_PERCENTILE: usize = 85;
/// A latency is much worse than another if it exceeds this multiple of it by the margin.
const SLOWNESS_FACTOR: u32 = 4;
const SLOWNESS_MARGIN: Duration = Duration::from_millis(25);
/// How long a replica must be slow without interruption to become unfit.
const MIN_SLOW_TIME: Duration = Duration::from_millis(800);
/// The same for a leader with a standing queue of requests, which would make its successor slow too.
const MIN_SATURATED_SLOW_TIME: Duration = Duration::from_secs(30);
/// How long it must then be fast to become fit. One that is still slow this long after a handover
/// was not just busy, and needs no hold-down.
const RECOVERY_TIME: Duration = Duration::from_secs(3);
const MIN_HOLD_DOWN: Duration = Duration::from_secs(60);
const MAX_HOLD_DOWN: Duration = Duration::from_secs(3600);

/// The reads that a disk file serves at once.
const CONCURRENT_READ_COUNT: usize = 64;
/// A longer read counts as several.
const BYTES_PER_SAMPLE: u32 = 64 << 10;

/// The indexes in `Health::disk_latencies`.
const FLUSH: usize = 0;
const READ: usize = 1;

type Estimator = fn(&LatencyWindow) -> Option<Duration>;

#[derive(Default)]
pub struct Health {
    peers: BTreeMap<ReplicaIndex, PeerHealth>,
    scheduling_delays: LatencyWindow,
    disk_latencies: [DiskLatency; 2],
    /// The medians as of the last report, with the jitter of round trips discounted.
    latencies: Latencies,
    report_deadline: Timestamp,
    slow_since: Option<Timestamp>,
    unfit_until: Timestamp,
    saturated_until: Timestamp,
    hold_down: Option<HoldDown>,
}

struct PeerHealth {
    report: HealthReport,
    arrival_time: Timestamp,
    round_trips: LatencyWindow,
}

/// Times one command of a kind at a time.
#[derive(Default)]
struct DiskLatency {
    command: Option<TimedCommand>,
    window: LatencyWindow,
}

struct TimedCommand {
    id: IoId,
    start_time: Timestamp,
    /// The service times that a healthy disk needs for this command and those ahead of it.
    round_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HandoverReason {
    Slow,
    /// The leader's messages reach no client or no other shard.
    Unreachable,
}

#[derive(Clone, Copy)]
struct HoldDown {
    reason: HandoverReason,
    start_time: Timestamp,
    duration: Duration,
}

/// Whether any of the latencies that both have measured is much worse in `first`.
fn has_worse_latency(first: Latencies, second: Latencies) -> bool {
    let to_array =
        |Latencies { quorum, scheduling, flush, read }| [quorum, scheduling, flush, read];
    let mut pairs = to_array(first).into_iter().zip(to_array(second)).filter_map(|(a, b)| a.zip(b));
    pairs.any(|(first, second)| {
        first.saturating_sub(SLOWNESS_MARGIN) > second.saturating_mul(SLOWNESS_FACTOR)
    })
}

fn is_much_slower(first: Latencies, second: Latencies) -> bool {
    has_worse_latency(first, second) && !has_worse_latency(second, first)
}

impl Health {
    /// The sample of a read is scaled to a small one that waits behind none of the `pending_read_count`
    /// others. A scrub or a cold cache would otherwise make a healthy disk look slow.
    pub fn record_disk_request(
        &mut self,
        now: Timestamp,
        request: &IoRequest,
        pending_read_count: usize,
    ) {
        let (kind, round_count) = match request.command {
            IoCommand::Flush => (FLUSH, 1),
            IoCommand::Read { length, .. } | IoCommand::DirectRead { length, .. } => {
                let queue_rounds = pending_read_count.div_ceil(CONCURRENT_READ_COUNT) as u32;
                (READ, queue_rounds.max(length.div_ceil(BYTES_PER_SAMPLE)).max(1))
            }
            _ => return,
        };
        let command = TimedCommand { id: request.id, start_time: now, round_count };
        self.disk_latencies[kind].command.get_or_insert(command);
    }

    pub fn record_disk_completion(&mut self, now: Timestamp, id: IoId) {
        for DiskLatency { command, window } in &mut self.disk_latencies {
            if let Some(timed) = command.take_if(|timed| timed.id == id) {
                window.add_sample(now, (now - timed.start_time) / timed.round_count);
            }
        }
    }

    pub fn handle_report(&mut self, clock: &mut Clock, from: ReplicaIndex, report: HealthReport) {
        let now = clock.driver_time();
        let previous = self.peers.get_mut(&from);
        if previous.as_ref().is_some_and(|peer| peer.report.sent_time >= report.sent_time) {
            return;
        }
        let mut round_trips =
            previous.map(|peer| std::mem::take(&mut peer.round_trips)).unwrap_or_default();
        if let Some(echoed_time) = report.echoed_time {
            let round_trip = now - echoed_time;
            let median = round_trips.compute_percentile(50).unwrap_or(round_trip);
            clock.record_jitter(round_trip.saturating_sub(median));
            round_trips.add_sample(now, round_trip);
        }
        let peer = PeerHealth { report, arrival_time: now, round_trips };
        self.peers.insert(from, peer);
    }

    /// The next process of `peer` has another clock.
    pub fn forget_peer(&mut self, peer: ReplicaIndex) {
        self.peers.remove(&peer);
    }

    pub fn send_due_reports(context: &mut Context) {
        let now = context.clock.driver_time();
        if now < context.health.report_deadline {
            return;
        }
        // The jitter keeps the samples from locking onto a periodic delay.
        let interval = REPORT_INTERVAL.mul_f64(0.5 + context.random.sample_fraction());
        let deadline = std::mem::replace(&mut context.health.report_deadline, now + interval);
        if deadline > Timestamp(0) {
            context.health.scheduling_delays.add_sample(now, now - deadline);
            context.clock.record_jitter(now - deadline);
        }
        context.health.update_fitness(now, &context.raft.configurations().latest().membership);
        let estimate = |window: &LatencyWindow| window.compute_percentile(REPORTED_PERCENTILE);
        let latencies = context.health.estimate_latencies(context.membership(), estimate);
        let (jitter, is_fit) = (context.clock.recent_jitter(), context.health.is_fit(now));
        for index in context.list_peers() {
            let peer = context.health.peers.get(&index);
            let echoed_time = peer.map(|peer| {
                let held_ns = (now - peer.arrival_time).as_nanos() as u64;
                Timestamp(peer.report.sent_time.0.saturating_add(held_ns))
            });
            let report = HealthReport { sent_time: now, echoed_time, latencies, jitter, is_fit };
            context.send_message(index, ConsensusMessage::HealthReport(Box::new(report)));
        }
    }

    fn update_fitness(&mut self, now: Timestamp, membership: &Membership) {
        self.peers.retain(|_, peer| now - peer.arrival_time < REPORT_LIFETIME);
        self.disk_latencies.iter_mut().for_each(|disk| disk.window.expire_samples(now));
        self.latencies =
            self.estimate_latencies(membership, |window| window.compute_percentile(50));
        self.latencies.quorum =
            self.estimate_quorum_latency(membership, LatencyWindow::compute_without_jitter);
        let mut voters = membership.voters.iter().filter_map(|voter| self.peers.get(voter));
        let is_slow = voters.any(|peer| is_much_slower(self.latencies, peer.report.latencies));
        self.slow_since = is_slow.then(|| self.slow_since.unwrap_or(now));
        if self.is_slow(now) {
            self.unfit_until = now + RECOVERY_TIME;
            self.hold_down.take_if(|hold_down| {
                hold_down.reason == HandoverReason::Slow
                    && (RECOVERY_TIME..2 * RECOVERY_TIME).contains(&(now - hold_down.start_time))
            });
        }
    }

    fn estimate_quorum_latency(
        &self,
        membership: &Membership,
        estimate: Estimator,
    ) -> Option<Duration> {
        let voters = membership.voters.iter().filter_map(|voter| self.peers.get(voter));
        let mut round_trips: Vec<_> =
            voters.filter_map(|peer| estimate(&peer.round_trips)).collect();
        round_trips.sort_unstable();
        round_trips.get(membership.quorum_size().saturating_sub(2)).copied()
    }

    fn estimate_latencies(&self, membership: &Membership, estimate: Estimator) -> Latencies {
        let quorum = self.estimate_quorum_latency(membership, estimate);
        let [flush, read] = [FLUSH, READ].map(|kind| estimate(&self.disk_latencies[kind].window));
        Latencies { quorum, scheduling: estimate(&self.scheduling_delays), flush, read }
    }

    pub fn report_deadline(&self) -> Timestamp {
        self.report_deadline
    }

    pub fn find_max_peer_jitter(&self) -> Duration {
        self.peers.values().map(|peer| peer.report.jitter).max().unwrap_or_default()
    }

    pub fn quorum_latency(&self) -> Duration {
        self.latencies.quorum.unwrap_or_default()
    }

    pub fn is_slow(&self, now: Timestamp) -> bool {
        let is_saturated = now < self.saturated_until;
        let min_time = if is_saturated { MIN_SATURATED_SLOW_TIME } else { MIN_SLOW_TIME };
        self.slow_since.is_some_and(|time| now - time >= min_time)
    }

    pub fn record_saturation(&mut self, now: Timestamp) {
        self.saturated_until = now + RECOVERY_TIME;
    }

    pub fn is_fit(&self, now: Timestamp) -> bool {
        now >= self.unfit_until
            && self
                .hold_down
                .is_none_or(|hold_down| now - hold_down.start_time >= hold_down.duration)
    }

    /// `None` without a recent report.
    pub fn is_peer_fit(&self, peer: ReplicaIndex) -> Option<bool> {
        self.peers.get(&peer).map(|peer| peer.report.is_fit)
    }

    /// The latest samples must agree, so that a slowness which has just ended moves nothing.
    pub fn is_much_slower_than(&self, membership: &Membership, peer: ReplicaIndex) -> bool {
        let latest = self.estimate_latencies(membership, LatencyWindow::get_latest);
        self.peers.get(&peer).map(|peer| peer.report.latencies).is_some_and(|other| {
            other.quorum.is_some()
                && is_much_slower(self.latencies, other)
                && has_worse_latency(latest, other)
        })
    }

    pub fn start_hold_down(&mut self, now: Timestamp, reason: HandoverReason) {
        let recent = self
            .hold_down
            .filter(|hold_down| now - hold_down.start_time < hold_down.duration + MAX_HOLD_DOWN);
        let duration =
            recent.map_or(MIN_HOLD_DOWN, |previous| (2 * previous.duration).min(MAX_HOLD_DOWN));
        tracing::warn!(?reason, latencies = ?self.latencies, hold_down = ?duration, "handing over");
        self.hold_down = Some(HoldDown { reason, start_time: now, duration });
        // The successor must know it before it can hand back.
        self.report_deadline = now;
    }
}

#[test]
fn read_latency_depends_on_neither_the_queue_nor_the_length() {
    let latency = Duration::from_millis(160);
    for (pending_read_count, length, expected) in [
        (1, 8 << 10, latency),
        (64, 64 << 10, latency),
        (1024, 8 << 10, latency / 16),
        (1, 2 << 20, latency / 32),
    ] {
        let mut health = Health::default();
        let request = IoRequest { id: IoId(1), command: IoCommand::Read { offset: 0, length } };
        health.record_disk_request(Timestamp(0), &request, pending_read_count);
        health.record_disk_completion(Timestamp(0) + latency, request.id);
        assert_eq!(health.disk_latencies[READ].window.get_latest(), Some(expected));
    }
}
