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
//! Ten samples a second cannot show a loss of a few percent, and a follower may read nothing. So a leader
//! that sees a first sign of trouble asks all members for more reports, or for probes of their disks.
//!
//! Long stalls of reads may follow the leadership, so that no lasting handover helps. Once they have hit two
//! leaders, and no follower's probes, a leader *evades* the next: it transfers as soon as a read is overdue.
//!
//! All times here are the driver's, so that pauses count as latency.

mod cpu;
mod disk;
mod link;
mod window;

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use flushline_protocol::{
    ConsensusMessage, CpuPressure, HealthReport, Latencies, Membership, MessageLoss, ReplicaIndex,
    Timestamp,
};

use self::disk::DiskHealth;
pub use self::disk::MIN_LONG_STALL;
use self::link::{Link, compare_loss_rates, has_much_more_loss};
use self::window::LatencyWindow;
use crate::NodeOutput;
use crate::clock::Clock;
use crate::context::Context;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);
const FREQUENT_REPORT_INTERVAL: Duration = Duration::from_millis(10);
/// How long a replica asks for frequent reports after the last sign of a bad link.
const LINK_SUSPICION_TIME: Duration = Duration::from_millis(1500);
/// In round trips: the interval of heartbeats while a link loses messages.
const RETRANSMIT_ROUND_TRIPS: u32 = 4;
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

type Estimator = fn(&LatencyWindow) -> Option<Duration>;

#[derive(Default)]
pub struct Health {
    peers: BTreeMap<ReplicaIndex, PeerHealth>,
    scheduling_delays: LatencyWindow,
    pub disk: DiskHealth,
    pub cpu: Option<CpuPressure>,
    /// The medians as of the last report, with the jitter of round trips discounted.
    latencies: Latencies,
    /// As of the last report.
    quorum_loss: Option<MessageLoss>,
    report_count: u64,
    /// The last time at which any link had lost a report.
    last_loss_time: Option<Timestamp>,
    suspects_links_until: Timestamp,
    report_deadline: Timestamp,
    slow_since: Option<Timestamp>,
    unfit_until: Timestamp,
    saturated_until: Timestamp,
    /// The replica is slow for a reason that no load causes, so a successor would not inherit it.
    ignores_saturation: bool,
    hold_down: Option<HoldDown>,
}

struct PeerHealth {
    report: HealthReport,
    arrival_time: Timestamp,
    link: Link,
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

/// Returns the worst of the best `links` that complete a quorum.
fn select_quorum_link<T: Copy>(
    membership: &Membership,
    links: impl Iterator<Item = T>,
    compare: impl FnMut(&T, &T) -> Ordering,
) -> Option<T> {
    let mut links = Vec::from_iter(links);
    links.sort_unstable_by(compare);
    links.get(membership.quorum_size().saturating_sub(2)).copied()
}

impl Health {
    pub fn handle_report(&mut self, clock: &mut Clock, from: ReplicaIndex, report: HealthReport) {
        let arrival_time = clock.driver_time();
        let create_peer = || PeerHealth { report, arrival_time, link: Link::default() };
        let peer = self.peers.entry(from).or_insert_with(create_peer);
        peer.link.handle_report(clock, &report);
        if report.number > peer.report.number {
            if report.inbound_loss.gap_count > peer.report.inbound_loss.gap_count {
                self.last_loss_time = Some(arrival_time);
            }
            (peer.report, peer.arrival_time) = (report, arrival_time);
        }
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
        let (health, is_leader) =
            (&mut context.health, context.raft.leader() == Some(context.config.index));
        if health.report_deadline > Timestamp(0) {
            health.scheduling_delays.add_sample(now, now - health.report_deadline);
            context.clock.record_jitter(now - health.report_deadline);
        }
        let membership = &context.raft.configurations().latest().membership;
        health.update_fitness(now, membership);
        // An unfit replica keeps measuring, or the lack of samples would make it fit again.
        let is_measuring = is_leader || !health.is_fit(now);
        let long_stalls = health.disk.get_long_stalls(now);
        if is_measuring && health.suspects_links(now, membership) {
            if now >= health.suspects_links_until {
                tracing::debug!(
                    has_loss = health.has_recent_loss(now),
                    "asking for frequent health reports"
                );
            }
            health.suspects_links_until =
                health.suspects_links_until.max(now + LINK_SUSPICION_TIME);
        }
        health.report_count += 1;
        let estimate = |window: &LatencyWindow| window.compute_percentile(REPORTED_PERCENTILE);
        let own_report = HealthReport {
            number: health.report_count,
            sent_time: now,
            echoed_time: None,
            latencies: health.estimate_latencies(membership, estimate, 0),
            jitter: context.clock.recent_jitter(),
            is_fit: health.is_fit(now),
            inbound_loss: MessageLoss::default(),
            quorum_loss: health.quorum_loss,
            cpu: health.cpu,
            requests_frequent_reports: now < health.suspects_links_until,
            requests_read_probes: is_measuring && health.suspects_reads(now)
                || long_stalls.has_leader_stall,
            long_stalls,
        };
        let is_requested = |get_request: fn(&HealthReport) -> bool| {
            get_request(&own_report) || health.peers.values().any(|peer| get_request(&peer.report))
        };
        let is_frequent = is_requested(|report| report.requests_frequent_reports);
        if is_requested(|report| report.requests_read_probes) {
            health.disk.is_leader = is_leader;
            context.outputs.extend(health.disk.start_due_probe(now).map(NodeOutput::Disk));
        }
        let interval = if is_frequent { FREQUENT_REPORT_INTERVAL } else { REPORT_INTERVAL };
        // The jitter keeps the samples from locking onto a periodic delay.
        health.report_deadline = now + interval.mul_f64(0.5 + context.random.sample_fraction());
        for index in context.list_peers() {
            let link = context.health.peers.get(&index).map(|peer| &peer.link);
            let report = HealthReport {
                echoed_time: link.map(|link| link.compute_echoed_time(now)),
                inbound_loss: link.map(Link::inbound_loss).unwrap_or_default(),
                ..own_report
            };
            context.send_message(index, ConsensusMessage::HealthReport(Box::new(report)));
        }
    }

    fn update_fitness(&mut self, now: Timestamp, membership: &Membership) {
        self.peers.retain(|_, peer| now - peer.arrival_time < REPORT_LIFETIME);
        for peer in self.peers.values_mut() {
            if peer.link.count_new_gaps(now) > 0 {
                self.last_loss_time = Some(now);
            }
        }
        self.disk.expire_samples(now);
        self.disk.timer_delay = self.scheduling_delays.compute_percentile(100).unwrap_or_default();
        self.latencies = self.estimate_latencies(membership, |it| it.compute_percentile(50), 1);
        self.latencies.quorum =
            self.estimate_quorum_latency(membership, LatencyWindow::compute_without_jitter);
        let losses = self.iter_voters(membership).map(|peer| peer.link.sum_losses(&peer.report));
        self.quorum_loss = select_quorum_link(membership, losses, compare_loss_rates);
        let is_slow =
            self.iter_voters(membership).any(|peer| self.is_much_worse(now, &peer.report));
        self.slow_since = is_slow.then(|| self.slow_since.unwrap_or(now));
        let is_worse =
            self.iter_voters(membership).any(|peer| self.has_worse_environment(now, &peer.report));
        self.ignores_saturation = is_worse;
        if self.is_slow(now) {
            self.unfit_until = now + RECOVERY_TIME;
            self.hold_down.take_if(|hold_down| {
                hold_down.reason == HandoverReason::Slow
                    && (RECOVERY_TIME..2 * RECOVERY_TIME).contains(&(now - hold_down.start_time))
            });
        }
    }

    fn iter_voters(&self, membership: &Membership) -> impl Iterator<Item = &PeerHealth> {
        membership.voters.iter().filter_map(|voter| self.peers.get(voter))
    }

    /// Whether clients would get much more from the sender of `peer` in one respect, and much less in none.
    fn is_much_worse(&self, now: Timestamp, peer: &HealthReport) -> bool {
        (has_worse_latency(self.latencies, peer.latencies) || self.has_worse_environment(now, peer))
            && !has_worse_latency(peer.latencies, self.latencies)
            && !has_much_more_loss(peer.quorum_loss, self.quorum_loss)
            && !cpu::has_much_less_time(peer.cpu, self.cpu)
    }

    /// Whether this replica loses many more messages than the sender of `peer`, or gets much less CPU time.
    fn has_worse_environment(&self, now: Timestamp, peer: &HealthReport) -> bool {
        self.has_recent_loss(now) && has_much_more_loss(self.quorum_loss, peer.quorum_loss)
            || cpu::has_much_less_time(self.cpu, peer.cpu)
    }

    fn has_recent_loss(&self, now: Timestamp) -> bool {
        self.last_loss_time.is_some_and(|time| now - time < LINK_SUSPICION_TIME)
    }

    /// A saturated leader has long round trips anyway, and no time for more reports.
    fn suspects_links(&self, now: Timestamp, membership: &Membership) -> bool {
        let quorum = self.estimate_quorum_latency(membership, LatencyWindow::get_latest);
        let latest = Latencies { quorum, ..Latencies::default() };
        let mut peers = self.iter_voters(membership);
        self.last_loss_time.is_some_and(|time| now - time < 2 * REPORT_INTERVAL)
            || now >= self.saturated_until
                && peers.any(|peer| has_worse_latency(latest, peer.report.latencies))
    }

    /// The completions of a busy process wait for it, like its timers.
    fn suspects_reads(&self, now: Timestamp) -> bool {
        let to_read = |read| Latencies { read, ..Latencies::default() };
        let timer_delay = self.scheduling_delays.compute_percentile(REPORTED_PERCENTILE);
        self.disk.has_recent_stall(now)
            || has_worse_latency(to_read(self.latencies.read), to_read(timer_delay))
    }

    fn estimate_quorum_latency(
        &self,
        membership: &Membership,
        estimate: Estimator,
    ) -> Option<Duration> {
        let round_trips =
            self.iter_voters(membership).filter_map(|peer| estimate(&peer.link.round_trips));
        select_quorum_link(membership, round_trips, Ord::cmp)
    }

    /// The longest `ignored_stall_count` stalls of reads do not count.
    fn estimate_latencies(
        &self,
        membership: &Membership,
        estimate: Estimator,
        ignored_stall_count: usize,
    ) -> Latencies {
        Latencies {
            quorum: self.estimate_quorum_latency(membership, estimate),
            scheduling: estimate(&self.scheduling_delays),
            flush: estimate(self.disk.flush_latencies()),
            read: estimate(self.disk.read_latencies())
                .max(self.disk.compute_stall_delay(ignored_stall_count)),
        }
    }

    /// A heartbeat reveals a lost append and repeats a lost response, so it comes sooner on a lossy link.
    pub fn get_heartbeat_interval(&self, now: Timestamp, default: Duration) -> Duration {
        let interval = (RETRANSMIT_ROUND_TRIPS * self.quorum_latency()).max(default / 8);
        if self.has_recent_loss(now) { interval.min(default) } else { default }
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
        let is_saturated = now < self.saturated_until && !self.ignores_saturation;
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
    pub fn is_much_slower_than(
        &self,
        now: Timestamp,
        membership: &Membership,
        peer: ReplicaIndex,
    ) -> bool {
        let latest = self.estimate_latencies(membership, LatencyWindow::get_latest, 1);
        self.peers.get(&peer).is_some_and(|PeerHealth { report, .. }| {
            report.latencies.quorum.is_some()
                && self.is_much_worse(now, report)
                && (has_worse_latency(latest, report.latencies)
                    || self.has_worse_environment(now, report))
        })
    }

    /// Whether a read is overdue in a shard in which long stalls have recently hit two leaders.
    pub fn expects_long_stall(&self, now: Timestamp) -> bool {
        self.disk.is_read_overdue(now) && {
            let peers = self.peers.values().map(|peer| peer.report.long_stalls);
            let stalls = peers.chain([self.disk.get_long_stalls(now)]);
            stalls.filter(|stalls| stalls.has_leader_stall).count() >= 2
        }
    }

    /// Whether the reads of `peer` have not stalled while it followed, and nothing else is much worse there.
    pub fn can_evade_stall_to(&self, peer: ReplicaIndex) -> bool {
        self.peers.get(&peer).is_some_and(|PeerHealth { report, .. }| {
            !report.long_stalls.has_follower_stall
                && report.latencies.read.is_some()
                && !has_worse_latency(Latencies { read: None, ..report.latencies }, self.latencies)
                && !has_much_more_loss(report.quorum_loss, self.quorum_loss)
                && !cpu::has_much_less_time(report.cpu, self.cpu)
        })
    }

    pub fn start_hold_down(&mut self, now: Timestamp, reason: HandoverReason) {
        let recent = self
            .hold_down
            .filter(|hold_down| now - hold_down.start_time < hold_down.duration + MAX_HOLD_DOWN);
        let duration =
            recent.map_or(MIN_HOLD_DOWN, |previous| (2 * previous.duration).min(MAX_HOLD_DOWN));
        let Self { latencies, quorum_loss: loss, cpu, .. } = *self;
        tracing::warn!(?reason, ?latencies, ?loss, ?cpu, hold_down = ?duration, "handing over");
        // The stalls outlast `RECOVERY_TIME`, and would pass for those of a follower.
        self.disk.discard_stalls();
        self.hold_down = Some(HoldDown { reason, start_time: now, duration });
        // The successor must know it before it can hand back.
        self.report_deadline = now;
    }
}
