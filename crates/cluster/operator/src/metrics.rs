//! A Prometheus exporter for a whole cluster, so that servers need no HTTP listener.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use flushline_agent::AgentError;
use flushline_transport::Token;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::{ClusterReport, ReplicaReport};

const MAX_REQUEST_BYTES: u64 = 8 << 10;
const SOCKET_TIMEOUT: Duration = Duration::from_secs(2);
const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The name, the help text and the value of a metric.
type Metric = (&'static str, &'static str, fn(&ReplicaReport) -> f64);
type Labels = [(&'static str, u64); 2];

#[rustfmt::skip]
const GAUGES: &[Metric] = &[
    ("up", "Whether the replica answers", |r| r.role.is_some().into()),
    ("serving", "Whether the replica leads and serves", |r| r.is_serving.into()),
    ("term", "The Raft term", |r| r.term.0 as f64),
    ("executed_lsn", "The last log entry", |r| r.executed_lsn.0 as f64),
    ("flushed_lsn", "The last entry that a local flush covers", |r| r.flushed_lsn.0 as f64),
    ("frontier_lsn", "The durable frontier", |r| r.frontier.lsn.0 as f64),
    ("waiters", "Parked requests and messages", |r| r.waiter_count as f64),
    ("locks", "Locked objects", |r| r.lock_count as f64),
    ("in_doubt_transactions", "Prepares without a decision", |r| r.in_doubt_count as f64),
    ("disk_used_bytes", "Allocated disk space", |r| r.used_bytes as f64),
    ("disk_capacity_bytes", "The size of the disk", |r| r.capacity_bytes as f64),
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
    ("peer_messages", "Messages sent to replicas", |r| r.counters.sent_peer_message_count as f64),
    ("disk_read_bytes", "Bytes read", |r| r.counters.disk_read_bytes as f64),
    ("disk_written_bytes", "Bytes written", |r| r.counters.disk_written_bytes as f64),
    ("scrubs", "Complete reads of the stored data", |r| r.integrity.scrub_count as f64),
    ("compared_ranges", "Digests that a quorum shares", |r| r.integrity.compared_range_count as f64),
    ("repairs", "Repaired ranges and structures", |r| r.integrity.repaired_count as f64),
    ("disk_flushes", "Flushes submitted", |r| r.counters.flush_count as f64),
];

/// Returns the OpenMetrics text. A replica that does not answer has only `flushline_up`.
pub fn encode_metrics(report: &ClusterReport) -> String {
    let list_samples = |&(name, _, get_value): &Metric| {
        let replicas = report.list_replicas();
        replicas.filter(move |(_, replica)| replica.role.is_some() || name == "up").map(
            move |(id, replica)| {
                ([("shard", id.shard.0.into()), ("replica", id.index.0.into())], get_value(replica))
            },
        )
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
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .expect("a string accepts any text");
    text
}

/// Answers HTTP requests that present `token` as a bearer token, one at a time and without end.
pub fn serve_metrics(
    listener: &TcpListener,
    token: &Token,
    collect_report: impl Fn() -> Result<ClusterReport, AgentError>,
) -> std::io::Result<()> {
    for stream in listener.incoming() {
        if let Err(error) = answer_request(&stream?, token, &collect_report) {
            tracing::warn!(%error, "cannot answer a metrics request");
        }
    }
    Ok(())
}

fn answer_request(
    mut stream: &TcpStream,
    token: &Token,
    collect_report: impl Fn() -> Result<ClusterReport, AgentError>,
) -> std::io::Result<()> {
    stream.set_read_timeout(Some(SOCKET_TIMEOUT))?;
    stream.set_write_timeout(Some(SOCKET_TIMEOUT))?;
    let mut is_authorized = false;
    for line in BufReader::new(stream.take(MAX_REQUEST_BYTES)).lines() {
        let line = line?.to_ascii_lowercase();
        if let Some(text) = line.strip_prefix("authorization: bearer ") {
            is_authorized = Token::parse_hex(text).as_ref() == Some(token);
        } else if line.is_empty() {
            break;
        }
    }
    let (status, body) = match is_authorized.then(collect_report) {
        None => ("401 Unauthorized", "expected client.token as the bearer token\n".to_owned()),
        Some(Ok(report)) => ("200 OK", encode_metrics(&report)),
        Some(Err(error)) => ("503 Service Unavailable", format!("{error}\n")),
    };
    let headers = format!("Content-Type: {CONTENT_TYPE}\r\nContent-Length: {}", body.len());
    stream.write_all(format!("HTTP/1.0 {status}\r\n{headers}\r\n\r\n{body}").as_bytes())
}
