//! Latency from the scheduled time of an operation to its first result.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use flushline_protocol::{OperationKind, ShardId, Timestamp};
use hdrhistogram::Histogram;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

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
pub(crate) struct LatencyIntervals(BTreeMap<Timestamp, Distribution>);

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
    fn record_latency(&mut self, latency: Duration) {
        let microseconds = latency.as_micros().try_into().unwrap_or(u32::MAX);
        self.histogram.record(microseconds.into()).expect("the histogram grows as needed");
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

/// The operations with one origin shard.
#[derive(Default, Serialize, Deserialize)]
struct OriginDistributions {
    healthy: Distribution,
    faulted: Distribution,
}

/// The operations of one lane.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LatencyRecorder {
    net: Distribution,
    stripe_wait: Distribution,
    /// An fsync has no origin shard.
    origins: FxHashMap<Option<ShardId>, OriginDistributions>,
    healthy_during_faults: Distribution,
    fault_free: Distribution,
    fsync_recovery: Distribution,
    /// By latency, by net latency, and by the latency of healthy operations.
    rankings: [Ranking; 3],
    /// The intervals of this window, by their starts.
    intervals: BTreeMap<Timestamp, Distribution>,
}

/// Returns the periods in which `operation` may have waited for each cause. They can overlap.
fn list_waits(
    operation: &PendingOperation,
    now: Timestamp,
    blocked_until: Option<Timestamp>,
    outages: impl Iterator<Item = Range<Timestamp>>,
) -> Vec<(WaitCause, Range<Timestamp>)> {
    let Invocation { scheduled, is_mutation, kind, .. } = operation.invocation;
    let blocked_until = blocked_until.filter(|_| is_mutation || kind == OperationKind::Fsync);
    let sent = operation.first_attempt.to_period(scheduled).start;
    let mut waits = vec![
        (WaitCause::Load, scheduled..operation.invoked.time),
        (WaitCause::Lock, operation.lock_waits.to_period(scheduled)),
        (WaitCause::Transaction, operation.transaction_messages.to_period(scheduled)),
        (WaitCause::Client, scheduled..sent.max(blocked_until.unwrap_or_default())),
    ];
    for outage in outages {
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
        const INTERVAL_NS: u64 = TIMELINE_INTERVAL.as_nanos() as u64;
        let Invocation { id, kind, shard, scheduled, striped_directory, .. } = operation.invocation;
        let (latency, is_healthy) = (now - scheduled, !operation.is_faulted);
        let interval = self.intervals.entry(Timestamp(now.0 - now.0 % INTERVAL_NS)).or_default();
        interval.record_latency(latency);
        let net_latency = latency - faults.sum_outages(scheduled..now, &is_needed);
        self.net.record_latency(net_latency);
        if striped_directory.is_striped() {
            self.stripe_wait.record_latency(faults.find_longest_uptime(scheduled..now, &is_needed));
        }
        let shard = (kind != OperationKind::Fsync).then_some(shard);
        let describe_operation = || {
            let outages = faults.iter_outages(scheduled, &is_needed);
            let waits = list_waits(operation, now, blocked_until, outages);
            let waits = divide_latency(scheduled..now, &waits);
            SlowOperation { id, kind, shard, scheduled, latency, is_healthy, waits }
        };
        let [slowest, slowest_net, slowest_healthy] = &mut self.rankings;
        slowest.add_operation(latency, id, describe_operation);
        slowest_net.add_operation(net_latency, id, describe_operation);
        let origin = self.origins.entry(shard).or_default();
        if !is_healthy {
            return origin.faulted.record_latency(latency);
        }
        origin.healthy.record_latency(latency);
        slowest_healthy.add_operation(latency, id, describe_operation);
        match faults.get_latest_end() {
            Some(end) if end >= scheduled => self.healthy_during_faults.record_latency(latency),
            Some(end) if scheduled - end >= AFTERMATH => self.fault_free.record_latency(latency),
            _ => {}
        }
    }

    pub fn take_intervals(&mut self) -> LatencyIntervals {
        LatencyIntervals(std::mem::take(&mut self.intervals))
    }

    pub fn record_fsync_recovery(&mut self, delay: Duration) {
        self.fsync_recovery.record_latency(delay);
    }

    /// Declares that the last `count` operations ended without a result.
    pub fn count_failures(&mut self, count: u64) {
        if let Some(mut interval) = self.intervals.last_entry() {
            interval.get_mut().failure_count += count;
        }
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
        let sum_parts = |select_part: fn(&LatencyRecorder) -> &Distribution| {
            let mut sum = Distribution::default();
            recorders.iter().for_each(|recorder| sum.add_distribution(select_part(recorder)));
            sum.to_summary()
        };
        let (healthy_latency, shard_latencies) = summarize_origins(recorders);
        let merge_rankings = |index: usize| {
            Ranking::merge_rankings(recorders.iter().map(|recorder| &recorder.rankings[index]))
        };
        let mut slowest_operations = [0, 1, 2].map(merge_rankings).concat();
        slowest_operations.sort_by_key(|operation| Reverse((operation.latency, operation.id)));
        slowest_operations.dedup();
        Measurements {
            shard_latencies,
            slowest_operations,
            latency: self.all.to_summary(),
            net_latency: sum_parts(|recorder| &recorder.net),
            stripe_wait: sum_parts(|recorder| &recorder.stripe_wait),
            healthy_latency,
            healthy_latency_during_faults: sum_parts(|recorder| &recorder.healthy_during_faults),
            fault_free_latency: sum_parts(|recorder| &recorder.fault_free),
            fsync_recovery: sum_parts(|recorder| &recorder.fsync_recovery),
            timeline: self.intervals,
            ..Measurements::default()
        }
    }
}

/// Returns the latency of all healthy operations, and the latencies of each origin shard.
fn summarize_origins(recorders: &[LatencyRecorder]) -> (Latency, BTreeMap<ShardId, ShardLatency>) {
    let mut all_healthy = Distribution::default();
    let mut shards = BTreeMap::<ShardId, [Distribution; 2]>::new();
    for (&shard, origin) in recorders.iter().flat_map(|recorder| &recorder.origins) {
        all_healthy.add_distribution(&origin.healthy);
        if let Some([all, healthy]) = shard.map(|shard| shards.entry(shard).or_default()) {
            all.add_distribution(&origin.healthy);
            all.add_distribution(&origin.faulted);
            healthy.add_distribution(&origin.healthy);
        }
    }
    let shards = shards.into_iter().map(|(shard, [all, healthy])| {
        (shard, ShardLatency { all: all.to_summary(), healthy: healthy.to_summary() })
    });
    (all_healthy.to_summary(), shards.collect())
}
