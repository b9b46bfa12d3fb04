//! Compares a report with the `[require]` section.

use std::fmt;

use flushline_protocol::OperationKind;
use serde::{Deserialize, Serialize};

use super::{Report, divide_count};
use crate::Requirements;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RequirementResult {
    pub key: String,
    pub required: f64,
    /// `None` if the run has no sample, which meets no requirement.
    pub measured: Option<f64>,
    pub is_met: bool,
}

impl RequirementResult {
    fn new(key: String, required: f64, measured: Option<f64>) -> Self {
        let is_met = measured.is_some_and(|measured| {
            if is_limit(&key) { measured <= required } else { measured >= required }
        });
        Self { key, required, measured, is_met }
    }
}

fn is_limit(key: &str) -> bool {
    key.starts_with("max_")
}

impl fmt::Display for RequirementResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bound = if is_limit(&self.key) { "at most" } else { "at least" };
        write!(formatter, "require.{}: expected {bound} {}, measured ", self.key, self.required)?;
        match self.measured {
            Some(measured) => write!(formatter, "{}", (measured * 1000.0).round() / 1000.0),
            None => write!(formatter, "nothing"),
        }
    }
}

impl Requirements {
    pub(super) fn evaluate(&self, report: &Report) -> Vec<RequirementResult> {
        let Report { operations, coverage, .. } = report;
        let waiter_minimum = self.parked_waiters.unwrap_or(1);
        let freezes = report.faults.iter().filter(|fault| fault.parked_waiters >= waiter_minimum);
        let counts = [
            ("failovers", self.failovers, report.failover_count),
            ("parked_waiters", self.parked_waiters, coverage.parked_waiters),
            ("parked_waiter_freezes", self.parked_waiter_freezes, freezes.count() as u64),
            ("lock_chain_depth", self.lock_chain_depth, coverage.lock_chain_depth),
            ("pending_writes", self.pending_writes, coverage.pending_writes),
            ("max_server_threads", self.max_server_threads, coverage.server_threads),
            (
                "max_server_rss_bytes",
                self.max_server_rss_bytes,
                report.storage.max_server_rss_bytes,
            ),
            ("max_spurious_elections", self.max_spurious_elections, report.spurious_election_count),
        ];

        let offered_percent = divide_count(100 * operations.offered, operations.scheduled as f64);
        let losing_percent =
            divide_count(100 * report.count_crashes_losing_writes(), report.crashes.len() as f64);
        let rename_count = report.measurements.operations.by_kind.get(&OperationKind::Rename);
        let renames_per_s = divide_count(rename_count.copied().unwrap_or(0), report.load_s);
        let ratios = [
            ("offered_load_percent", self.offered_load_percent, offered_percent),
            ("crashes_losing_writes_percent", self.crashes_losing_writes_percent, losing_percent),
            ("ops_per_s", self.ops_per_s, operations.per_s),
            ("renames_per_s", self.renames_per_s, renames_per_s),
        ];

        let mut results = Vec::new();
        let mut add_result = |key: &str, required: Option<f64>, measured| {
            results.extend(required.map(|it| RequirementResult::new(key.to_owned(), it, measured)));
        };
        for (key, required, measured) in counts {
            add_result(key, required.map(|count| count as f64), Some(measured as f64));
        }
        for (key, required, measured) in ratios {
            add_result(key, required, Some(measured));
        }
        for (key, limits, measured) in [
            ("max_stall_ms", self.max_stall_ms, report.stall_ms),
            ("max_latency_ms", self.max_latency_ms, report.latency_ms),
            (
                "max_healthy_latency_ms",
                self.max_healthy_latency_ms,
                report.healthy_latency_ms.percentiles,
            ),
        ] {
            let has_samples = measured.count > 0;
            add_result(&format!("{key}.p50"), limits.p50, has_samples.then_some(measured.p50));
            add_result(&format!("{key}.p99"), limits.p99, has_samples.then_some(measured.p99));
            add_result(&format!("{key}.max"), limits.max, has_samples.then_some(measured.max));
        }
        results
    }
}
