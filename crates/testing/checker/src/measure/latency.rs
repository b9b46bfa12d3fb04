//! Latency from the scheduled time of an operation to its first result.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use flushline_protocol::{OperationKind, ShardId, Timestamp};
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use strum::EnumCount;

use super::slowest::{Ranking, divide_latency};
use crate::clients::{Invocation, PendingOperation};
use crate::faults::{AFTERMATH, FaultTimeline};
use crate::{Latency, Measurements, ShardLatency, SlowOperation, TIMELINE_INTERVAL, WaitCause};

/// Microseconds, to two significant digits.
#[derive(Serialize, Deserialize)]
struct Distribution {
    #[serde(with = "recorded_values")]
    histogram: Histogram<u64>,
    max: Duration,
    /// The operations that ended without a result.
    failure_count: u64,
}

mod recorded_values {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{Distribution, Histogram};

    pub fn serialize<S: Serializer>(
        histogram: &Histogram<u64>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let values = histogram
            .iter_recorded()
            .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()));
        Vec::from_iter(values).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Histogram<u64>, D::Error> {
        let mut histogram = Distribution::default().histogram;
        for (value, count) in Vec::deserialize(deserializer)? {
            histogram.record_n(value, count).map_err(D::Error::custom)?;
        }
        Ok(histogram)
    }
}

/// Parts of intervals of the timeline, by their starts.
#[derive(Serialize, Deserialize)]
pub(crate) struct LatencyIntervals(Vec<(Timestamp, Distribution)>);

impl Default for Distribution {
    fn default() -> Self {
        Self {
            histogram: Histogram::new(2).expect("2 digits are valid"),
            max: Duration::ZERO,
            failure_count: 0,
        }
    }
}

impl Distribution {
    #[inline]
    fn record_latency(&mut self, latency: Duration) {
        let microseconds = latency.as_secs() * 1_000_000 + u64::from(latency.subsec_micros());
        self.histogram
            .record(microseconds.min(u32::MAX.into()))
            .expect("the histogram grows as needed");
        self.max = self.max.max(latency);
    }

    fn add_distribution(&mut self, other: &Self) {
        self.histogram.add(&other.histogram).expect("the histogram grows as needed");
        self.max = self.max.max(other.max);
        self.failure_count += other.failure_count;
    }

    fn to_summary(&self) -> Latency {
        let get_quantile = |quantile| {
            Duration::from_micros(self.histogram.value_at_quantile(quantile)).min(self.max)
        };
        let operation_count = self.histogram.len();
        Latency { operation_count, p50: get_quantile(0.5), p99: get_quantile(0.99), max: self.max }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, strum::EnumCount)]
enum Exposure {
    Faulted,
    /// Healthy, while another shard had a fault.
    DuringFaults,
    /// Healthy, after the aftermath of every fault.
    FaultFree,
    /// Healthy, before the first fault or in the aftermath of one.
    Other,
}

/// An operation is recorded in its class alone. The report's distributions are sums of classes.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Class {
    /// An fsync has none.
    origin: Option<ShardId>,
    exposure: Exposure,
    /// Whether the net latency is less than the latency.
    has_outage: bool,
}

impl Class {
    fn is_healthy(self) -> bool {
        self.exposure != Exposure::Faulted
    }

    /// Returns a number that no other class has.
    fn to_number(self) -> usize {
        let origin = self.origin.map_or(0, |shard| usize::from(shard.0) + 1);
        (origin * Exposure::COUNT + self.exposure as usize) * 2 + usize::from(self.has_outage)
    }
}

/// The operations of one group of lanes.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LatencyRecorder {
    /// Indexed by [`Class::to_number`].
    classes: Vec<Option<Box<(Class, Distribution)>>>,
    /// The net latencies of the classes with an outage.
    net_after_outages: Distribution,
    stripe_wait: Distribution,
    fsync_recovery: Distribution,
    /// By latency, by net latency, and by the latency of healthy operations.
    rankings: [Ranking; 3],
    /// The intervals of this window, with their starts.
    intervals: Vec<(Timestamp, Distribution)>,
}

/// Returns the periods in which `operation` may have waited for each cause. They can overlap.
fn list_waits(
    operation: &PendingOperation,
    now: Timestamp,
    blocked_until: Option<Timestamp>,
    outages: impl Iterator<Item = Range<Timestamp>>,
) -> Vec<(WaitCause, Range<Timestamp>)> {
    let scheduled = operation.invocation.scheduled;
    let sent = operation.first_attempt.to_period(scheduled).start;
    let mut waits = vec![
        (WaitCause::Load, scheduled..operation.invoked.time),
        (WaitCause::Lock, operation.lock_waits.to_period(scheduled)),
        (WaitCause::Transaction, operation.transaction_messages.to_period(scheduled)),
        (WaitCause::Client, scheduled..sent.max(blocked_until.unwrap_or_default())),
    ];
    for outage in outages.map(|outage| outage.start..outage.end.min(now)) {
        waits.extend([(WaitCause::Backlog, outage.end..now), (WaitCause::Outage, outage)]);
    }
    waits
}

impl LatencyRecorder {
    /// `blocked_until` is when the client's last faulted mutation ended for which later ones wait.
    pub fn record_result(
        &mut self,
        operation: &PendingOperation,
        now: Timestamp,
        blocked_until: Option<Timestamp>,
        is_needed: impl Fn(ShardId) -> bool,
        faults: &FaultTimeline,
    ) {
        let Invocation { id, kind, shard, scheduled, striped_directory, .. } = operation.invocation;
        let (latency, is_healthy) = (now - scheduled, !operation.is_faulted);
        let interval = self.find_interval(now);
        interval.record_latency(latency);
        interval.failure_count += u64::from(operation.lacks_result);
        let net_latency = latency - faults.sum_outages(scheduled..now, &is_needed);
        if net_latency < latency {
            self.net_after_outages.record_latency(net_latency);
        }
        if striped_directory.is_striped() {
            self.stripe_wait.record_latency(faults.find_longest_uptime(scheduled..now, &is_needed));
        }
        let shard = (kind != OperationKind::Fsync).then_some(shard);
        let describe_operation = || {
            let outages = faults.iter_outages(scheduled, &is_needed);
            let waits = list_waits(operation, now, blocked_until, outages);
            let waits = divide_latency(scheduled..now, &waits);
            let (net_latency, lacks_result) = (Some(net_latency), operation.lacks_result);
            SlowOperation {
                id,
                kind,
                shard,
                scheduled,
                latency,
                net_latency,
                lacks_result,
                is_healthy,
                waits,
            }
        };
        let [slowest, slowest_net, slowest_healthy] = &mut self.rankings;
        slowest.add_operation(latency, id, describe_operation);
        slowest_net.add_operation(net_latency, id, describe_operation);
        if is_healthy {
            slowest_healthy.add_operation(latency, id, describe_operation);
        }
        let exposure = match faults.get_latest_end() {
            _ if !is_healthy => Exposure::Faulted,
            Some(end) if end >= scheduled => Exposure::DuringFaults,
            Some(end) if scheduled >= end + AFTERMATH => Exposure::FaultFree,
            _ => Exposure::Other,
        };
        let class = Class { origin: shard, exposure, has_outage: net_latency < latency };
        if class.to_number() >= self.classes.len() {
            self.classes.resize_with(class.to_number() + 1, || None);
        }
        let build_class = || (class, Distribution::default()).into();
        self.classes[class.to_number()].get_or_insert_with(build_class).1.record_latency(latency);
    }

    #[inline]
    fn find_interval(&mut self, now: Timestamp) -> &mut Distribution {
        const INTERVAL_NS: u64 = TIMELINE_INTERVAL.as_nanos() as u64;
        let start = Timestamp(now.0 - now.0 % INTERVAL_NS);
        let index = self.intervals.iter().rposition(|it| it.0 == start).unwrap_or_else(|| {
            self.intervals.push((start, Distribution::default()));
            self.intervals.len() - 1
        });
        &mut self.intervals[index].1
    }

    pub fn take_intervals(&mut self) -> LatencyIntervals {
        LatencyIntervals(std::mem::take(&mut self.intervals))
    }

    pub fn record_fsync_recovery(&mut self, delay: Duration) {
        self.fsync_recovery.record_latency(delay);
    }
}

/// The intervals of all lanes.
#[derive(Default)]
pub(crate) struct LatencyTimeline {
    all: Distribution,
    open_intervals: BTreeMap<Timestamp, Distribution>,
    intervals: Vec<(Timestamp, Latency)>,
}

impl LatencyTimeline {
    pub fn add_intervals(&mut self, parts: LatencyIntervals) {
        for (start, part) in parts.0 {
            self.open_intervals.entry(start).or_default().add_distribution(&part);
        }
    }

    pub fn close_intervals(&mut self, now: Timestamp) {
        for (start, sum) in
            self.open_intervals.extract_if(.., |&start, _| now - start >= TIMELINE_INTERVAL)
        {
            let operation_count = sum.histogram.len() - sum.failure_count;
            self.intervals.push((start, Latency { operation_count, ..sum.to_summary() }));
            self.all.add_distribution(&sum);
        }
    }

    pub fn into_measurements(mut self, recorders: &[LatencyRecorder]) -> Measurements {
        self.close_intervals(crate::partition::END_OF_TIME);
        let classes = recorders.iter().flat_map(|recorder| recorder.classes.iter().flatten());
        let select_classes = |is_selected: fn(Class) -> bool| {
            classes.clone().filter(move |it| is_selected(it.0)).map(|it| &it.1)
        };
        let mut shards = BTreeMap::<ShardId, [Distribution; 2]>::new();
        for (class, distribution) in classes.clone().map(Box::as_ref) {
            if let Some([all, healthy]) = class.origin.map(|it| shards.entry(it).or_default()) {
                all.add_distribution(distribution);
                if class.is_healthy() {
                    healthy.add_distribution(distribution);
                }
            }
        }
        let shard_latencies = shards.into_iter().map(|(shard, [all, healthy])| {
            (shard, ShardLatency { all: all.to_summary(), healthy: healthy.to_summary() })
        });
        let net_after_outages = recorders.iter().map(|recorder| &recorder.net_after_outages);
        let merge_rankings = |index: usize| {
            Ranking::merge_rankings(recorders.iter().map(|recorder| &recorder.rankings[index]))
        };
        let mut slowest_operations = [0, 1, 2].map(merge_rankings).concat();
        slowest_operations.sort_by_key(|operation| Reverse((operation.latency, operation.id)));
        slowest_operations.dedup();
        Measurements {
            shard_latencies: shard_latencies.collect(),
            slowest_operations,
            latency: self.all.to_summary(),
            net_latency: summarize_parts(
                select_classes(|it| !it.has_outage).chain(net_after_outages),
            ),
            stripe_wait: summarize_parts(recorders.iter().map(|recorder| &recorder.stripe_wait)),
            healthy_latency: summarize_parts(select_classes(Class::is_healthy)),
            healthy_latency_during_faults: summarize_parts(select_classes(|it| {
                it.exposure == Exposure::DuringFaults
            })),
            fault_free_latency: summarize_parts(select_classes(|it| {
                it.exposure == Exposure::FaultFree
            })),
            fsync_recovery: summarize_parts(
                recorders.iter().map(|recorder| &recorder.fsync_recovery),
            ),
            timeline: self.intervals,
            ..Measurements::default()
        }
    }
}

fn summarize_parts<'a>(parts: impl Iterator<Item = &'a Distribution>) -> Latency {
    let mut sum = Distribution::default();
    parts.for_each(|part| sum.add_distribution(part));
    sum.to_summary()
}
