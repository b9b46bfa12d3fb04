//! The status of a cluster as Prometheus metrics.

use std::sync::atomic::AtomicU64;

use flushline_protocol::{LatencyHistogram, ReplicaId};
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::{ClusterReport, ReplicaReport};

/// The name, the help text and the value of a metric.
type Metric = (&'static str, &'static str, fn(&ReplicaReport) -> f64);
type Labels = [(&'static str, u64); 2];

#[rustfmt::skip]
const GAUGES: &[Metric] = &[
    ("up", "Whether the replica answers", |r| r.role.is_some().into()),
    ("serving", "Whether the replica leads and serves", |r| (r.is_serving && !r.is_frozen).into()),
    ("term", "The Raft term", |r| r.term.0 as f64),
    ("executed_lsn", "The last log entry", |r| r.executed_lsn.0 as f64),
    ("flushed_lsn", "The last entry that a local flush covers", |r| r.flushed_lsn.0 as f64),
    ("frontier_lsn", "The durable frontier", |r| r.frontier.lsn.0 as f64),
    ("waiters", "Parked requests and messages", |r| r.waiter_count as f64),
    ("sessions", "Clients that the leader has heard recently", |r| r.session_count as f64),
    ("locks", "Locked objects", |r| r.lock_count as f64),
    ("lease_holders", "Caches whose leases have not expired", |r| r.leases.holder_count as f64),
    ("leased_objects", "Objects that some cache may have", |r| r.leases.object_count as f64),
    ("lease_waiters", "Changes that wait for a recall", |r| r.leases.waiter_count as f64),
    ("in_doubt_transactions", "Prepares without a decision", |r| r.in_doubt_count as f64),
    ("disk_used_bytes", "Allocated disk space", |r| r.used_bytes as f64),
    ("disk_capacity_bytes", "The size of the disk", |r| r.capacity_bytes as f64),
    ("low_on_space", "Whether the disk or its host is full", |r| r.integrity.is_low_on_space.into()),
    ("compaction_backlog_bytes", "Data to compact", |r| r.compaction_backlog_bytes as f64),
    ("unrepaired_damage", "Damaged ranges and structures", |r| r.integrity.damaged_count as f64),
    ("resident_memory_bytes", "The resident set size", |r| r.rss_bytes as f64),
    ("connections", "Open connections", |r| r.counters.open_connection_count as f64),
    ("max_loop_seconds", "The longest iteration", |r| r.counters.max_loop_iteration.as_secs_f64()),
];

#[rustfmt::skip]
const COUNTERS: &[Metric] = &[
    ("starts", "Processes started", |r| r.start_count.into()),
    ("cpu_seconds", "User and system time", |r| r.cpu_s),
    ("read_requests", "Reads and fsyncs received", |r| r.counters.read_request_count as f64),
    ("mutation_requests", "Mutations received", |r| r.counters.mutation_request_count as f64),
    ("replies", "Replies sent", |r| r.counters.reply_count as f64),
    ("refusals", "Requests refused for any reason", |r| r.counters.refusal_count as f64),
    ("overload_refusals", "Requests refused by a full queue", |r| r.counters.overload_count as f64),
    ("lease_recalls", "Leases recalled in this term", |r| r.leases.recall_count as f64),
    ("peer_messages", "Messages sent to replicas", |r| r.counters.sent_peer_message_count as f64),
    ("disk_read_bytes", "Bytes read", |r| r.counters.disk_read_bytes as f64),
    ("disk_written_bytes", "Bytes written", |r| r.counters.disk_written_bytes as f64),
    ("scrubs", "Complete reads of the stored data", |r| r.integrity.scrub_count as f64),
    ("compared_ranges", "Digests that a quorum shares", |r| r.integrity.compared_range_count as f64),
    ("repairs", "Repaired ranges and structures", |r| r.integrity.repaired_count as f64),
    ("disk_flushes", "Flushes submitted", |r| r.counters.flush_count as f64),
];

/// Returns the OpenMetrics text. A replica that does not answer has only `flushline_up` and
/// `flushline_serving`, since an alert cannot fire on a series that is missing.
pub fn encode_metrics(report: &ClusterReport) -> String {
    let list_samples = |&(name, _, get_value): &Metric| {
        let replicas = report.list_replicas();
        replicas
            .filter(move |(_, replica)| replica.role.is_some() || matches!(name, "up" | "serving"))
            .map(move |(id, replica)| (build_labels(id), get_value(replica)))
    };
    let mut registry = Registry::with_prefix("flushline");
    for metric @ (name, help, _) in GAUGES {
        let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
        list_samples(metric)
            .for_each(|(labels, value)| _ = family.get_or_create(&labels).set(value));
        registry.register(*name, *help, family);
    }
    for metric @ (name, help, _) in COUNTERS {
        let family = Family::<Labels, Counter<f64, AtomicU64>>::default();
        list_samples(metric)
            .for_each(|(labels, value)| _ = family.get_or_create(&labels).inc_by(value));
        registry.register(*name, *help, family);
    }
    register_placement(&mut registry, report);
    register_latencies(&mut registry, report);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .expect("a string accepts any text");
    text
}

fn register_placement(registry: &mut Registry, report: &ClusterReport) {
    let placement = &report.placement;
    let mut register_gauge = |name, help, label: &'static str, samples: Vec<(String, f64)>| {
        let family = Family::<[(&str, String); 1], Gauge<f64, AtomicU64>>::default();
        samples
            .into_iter()
            .for_each(|(key, value)| _ = family.get_or_create(&[(label, key)]).set(value));
        registry.register(name, help, family);
    };
    let agents = placement
        .machines
        .iter()
        .map(|machine| (machine.address.to_string(), machine.is_up.into()));
    register_gauge(
        "agent_up",
        "Whether the agent answers and runs the cluster",
        "agent",
        agents.collect(),
    );
    let rebuilds =
        placement.rebuilds.iter().map(|rebuild| (rebuild.shard.to_string(), rebuild.progress));
    register_gauge(
        "rebuild_progress_ratio",
        "How much a new member has copied",
        "shard",
        rebuilds.collect(),
    );
    let blocked = placement.blocked_rebuilds.iter().map(|rebuild| (rebuild.shard.to_string(), 1.0));
    register_gauge(
        "rebuild_blocked",
        "A rebuild is due and cannot start",
        "shard",
        blocked.collect(),
    );
    let missing = report.shards.iter().map(|shard| {
        let count = shard.possible_witness_count.saturating_sub(shard.count_working_witnesses());
        (shard.shard.to_string(), count as f64)
    });
    register_gauge(
        "missing_witnesses",
        "Witnesses that have a machine, and do not vote or answer",
        "shard",
        missing.collect(),
    );
}

fn register_latencies(registry: &mut Registry, report: &ClusterReport) {
    let replicas = report.list_replicas().filter(|(_, replica)| replica.role.is_some());
    let (reads, mutations) = replicas
        .map(|(id, ReplicaReport { counters, .. })| {
            (
                (build_labels(id), counters.read_latency.clone()),
                (build_labels(id), counters.mutation_latency.clone()),
            )
        })
        .unzip();
    let help = "The time from the arrival of a request to its final reply";
    registry.register("read_latency_seconds", help, LatencyFamily(reads));
    registry.register("mutation_latency_seconds", help, LatencyFamily(mutations));
}

fn build_labels(replica: ReplicaId) -> Labels {
    [("shard", replica.shard.0.into()), ("replica", replica.index.0.into())]
}

/// The library's histogram takes single observations only, and not the buckets of a server.
#[derive(Debug)]
struct LatencyFamily(Vec<(Labels, LatencyHistogram)>);

impl EncodeMetric for LatencyFamily {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        self.0.iter().try_for_each(|(labels, LatencyHistogram { bucket_counts, sum })| {
            let bounds = (0..bucket_counts.len() - 1).map(LatencyHistogram::get_upper_bound);
            let bounds = bounds.map(|bound| bound.as_secs_f64()).chain([f64::INFINITY]);
            let buckets: Vec<_> = bounds.zip(*bucket_counts).collect();
            let (sum, count) = (sum.as_secs_f64(), bucket_counts.iter().sum());
            encoder
                .encode_family(labels)?
                .encode_histogram::<NoLabelSet>(sum, count, &buckets, None)
        })
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}
