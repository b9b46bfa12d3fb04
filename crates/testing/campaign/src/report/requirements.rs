//! Compares a report with the `[require]` section.

use std::fmt;
use std::time::Duration;

use flushline_protocol::OperationKind;
use serde::{Deserialize, Serialize};

use super::{Percentiles, Report, divide_count};
use crate::{Campaign, FaultRecord, FaultRequirements, PercentileLimits, Requirements};

const DEFAULT_OFFERED_LOAD_PERCENT: f64 = 99.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RequirementResult {
    pub key: String,
    pub required: f64,
    /// `None` if the run has no sample, which meets no requirement.
    pub measured: Option<f64>,
    pub is_met: bool,
    /// The campaign does not set the key.
    #[serde(default)]
    pub is_default: bool,
}

impl RequirementResult {
    fn new(key: String, required: f64, measured: Option<f64>) -> Self {
        let is_met = measured.is_some_and(|measured| {
            if is_limit(&key) { measured <= required } else { measured >= required }
        });
        Self { key, required, measured, is_met, is_default: false }
    }
}

/// Only the last segment before a percentile decides, because an earlier one may be a user's name.
fn is_limit(key: &str) -> bool {
    let name = key.rsplit('.').find(|segment| !matches!(*segment, "p50" | "p99" | "max"));
    name.is_some_and(|name| name.starts_with("max_"))
}

impl fmt::Display for RequirementResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bound = if is_limit(&self.key) { "at most" } else { "at least" };
        let origin = if self.is_default { " by default" } else { "" };
        write!(
            formatter,
            "require.{}: expected {bound} {}{origin}, measured ",
            self.key, self.required
        )?;
        match self.measured {
            Some(measured) => write!(formatter, "{}", (measured * 1000.0).round() / 1000.0),
            None => write!(formatter, "nothing"),
        }
    }
}

/// A key, its required value if it is set, and its measured value if there is one.
pub(super) type Comparison<T> = (String, Option<T>, Option<T>);

impl Report {
    /// Adds the requirements without which a run could pass that has tested little or nothing.
    pub(super) fn add_default_requirements(&mut self, campaign: &Campaign) {
        let Campaign { require, schedule, .. } = campaign;
        let planned_s = campaign.faults.iter().map(|fault| {
            let duration =
                Duration::from_secs_f64(fault.duration_s.unwrap_or(schedule.power_off_s));
            fault.sum_durations(duration).as_secs_f64()
        });
        let outages = self.faults.iter().filter(|fault| fault.is_external());
        let mut durations_s = planned_s.chain(outages.map(|outage| outage.end_s - outage.start_s));
        let expects_timeouts =
            durations_s.any(|duration_s| 2.0 * duration_s > campaign.load.operation_deadline_s);
        let has_faults = self.planned_fault_count > 0;
        let defaults = Requirements {
            completed_operations: Some(1),
            backups: campaign.backups.map(|config| config.count.into()).filter(|&count| count > 0),
            effective_faults: (has_faults || schedule.external_faults).then_some(1),
            // A sample may pair a fault with a configuration in which it cannot take effect.
            effective_faults_percent: (has_faults && schedule.sampled_faults.is_none())
                .then_some(100.0),
            offered_load_percent: (!require.expects_refusals())
                .then_some(DEFAULT_OFFERED_LOAD_PERCENT),
            max_timeouts: (!expects_timeouts).then_some(0),
            max_fault_delay_s: self.find_max_fault_delay_s().map(|_| 10.0),
            ..Requirements::default()
        };
        for result in defaults.evaluate(self) {
            if !self.requirements.iter().any(|explicit| explicit.key == result.key) {
                self.requirements.push(RequirementResult { is_default: true, ..result });
            }
        }
    }

    /// Returns `None` unless a timed fault has run.
    pub(super) fn find_max_fault_delay_s(&self) -> Option<f64> {
        self.faults.iter().filter_map(|fault| Some(fault.start_s - fault.due_s?)).reduce(f64::max)
    }

    pub(super) fn count_effective_faults(&self) -> u64 {
        self.faults.iter().filter(|fault| !fault.is_ineffective).count() as u64
    }
}

impl Requirements {
    fn expects_refusals(&self) -> bool {
        self.overload_factor.is_some()
            || self
                .refused_operations
                .or(self.max_refused_operations)
                .is_some_and(|count| count > 0)
    }

    /// Whether a run passes only if the cluster keeps up with its load.
    pub fn needs_whole_load(&self) -> bool {
        !self.expects_refusals()
            && self
                .offered_load_percent
                .is_none_or(|percent| percent >= DEFAULT_OFFERED_LOAD_PERCENT)
    }

    pub(super) fn evaluate(&self, report: &Report) -> Vec<RequirementResult> {
        let to_float = |count: Option<u64>| count.map(|count| count as f64);
        let counts = self.compare_counts(report).chain(self.compare_tables(report));
        counts
            .map(|(key, required, measured)| (key, to_float(required), to_float(measured)))
            .chain(self.compare_ratios(report))
            .chain(self.compare_percentiles(report))
            .chain(self.load.iter().flat_map(|(name, limits)| limits.compare_report(name, report)))
            .filter_map(|(key, required, measured)| {
                Some(RequirementResult::new(key, required?, measured))
            })
            .collect()
    }

    fn compare_counts(&self, report: &Report) -> impl Iterator<Item = Comparison<u64>> {
        let Report { coverage, measurements, faults, resource_growth, .. } = report;
        let waiter_minimum = self.parked_waiters.unwrap_or(1);
        let freezes = faults.iter().filter(|fault| fault.parked_waiters >= waiter_minimum);
        let large_crashes = measurements.crashes.iter().filter(|crash| {
            crash.is_reachable
                && crash.pending_write_count >= self.pending_writes.unwrap_or(1)
                && crash.overwrite_count >= self.pending_overwrites.unwrap_or(0)
        });
        let backups = measurements.backups;
        // A process has at least one thread and one page, so 0 means that none was sampled.
        let [thread_count, rss_bytes] =
            [coverage.server_threads, report.storage.max_server_rss_bytes]
                .map(|sample| (sample > 0).then_some(sample));
        let counts = [
            ("completed_operations", self.completed_operations, report.operations.completed),
            ("cached_operations", self.cached_operations, measurements.operations.cached),
            ("effective_faults", self.effective_faults, report.count_effective_faults()),
            ("failovers", self.failovers, report.failover_count),
            ("parked_waiters", self.parked_waiters, coverage.parked_waiters),
            ("parked_waiter_freezes", self.parked_waiter_freezes, freezes.count() as u64),
            ("lock_chain_depth", self.lock_chain_depth, coverage.lock_chain_depth),
            ("machine_restarts", self.machine_restarts, coverage.machine_restarts),
            ("whole_shard_outages", self.whole_shard_outages, coverage.whole_shard_outages),
            ("pending_writes", self.pending_writes, coverage.pending_writes),
            ("pending_overwrites", self.pending_overwrites, coverage.pending_overwrites),
            ("pending_write_crashes", self.pending_write_crashes, large_crashes.count() as u64),
            ("backups", self.backups, backups.verified),
            ("backups_in_doubt", self.backups_in_doubt, backups.with_in_doubt_transaction),
            ("dead_clients", self.dead_clients, measurements.operations.dead_clients),
            ("refused_operations", self.refused_operations, measurements.operations.refused),
            ("max_client_errors", self.max_client_errors, measurements.operations.failed),
            ("max_timeouts", self.max_timeouts, measurements.operations.timed_out),
            (
                "max_refused_operations",
                self.max_refused_operations,
                measurements.operations.refused + report.operations.count_dropped(),
            ),
            ("max_lost_mutations", self.max_lost_mutations, measurements.operations.lost),
            ("max_spurious_elections", self.max_spurious_elections, report.spurious_election_count),
        ];
        let status_gap_ms = faults.iter().filter_map(|fault| fault.frozen_status_gap_ms).max();
        let (thread_growth, descriptor_growth) =
            resource_growth.map(|growth| (growth.thread_count, growth.descriptor_count)).unzip();
        let optional_counts = [
            ("max_server_threads", self.max_server_threads, thread_count),
            ("max_server_rss_bytes", self.max_server_rss_bytes, rss_bytes),
            ("max_frozen_status_gap_ms", self.max_frozen_status_gap_ms, status_gap_ms),
            ("max_server_thread_growth", self.max_server_thread_growth, thread_growth),
            ("max_leaked_descriptors", self.max_leaked_descriptors, descriptor_growth),
        ];
        let counts = counts.into_iter().map(|(key, required, count)| (key, required, Some(count)));
        counts
            .chain(optional_counts)
            .map(|(key, required, count)| (key.to_owned(), required, count))
    }

    fn compare_tables(&self, report: &Report) -> impl Iterator<Item = Comparison<u64>> {
        let patterns = self.rename_patterns.iter().map(|(pattern, &required)| {
            let count = report.coverage.rename_patterns[pattern];
            (format!("rename_patterns.{pattern}"), required, count)
        });
        let errnos = self.errnos.iter().flat_map(|(kind, minimums)| {
            let counts = report.measurements.operations.errnos.get(kind);
            minimums.iter().map(move |(errno, &required)| {
                let count = counts.and_then(|counts| counts.get(errno).copied());
                (format!("errnos.{kind}.{errno}"), required, count.unwrap_or(0))
            })
        });
        let faults = self.faults.iter().map(|(name, minimums)| {
            let occurrences = report.faults.iter().filter(|fault| {
                fault.name.as_ref() == Some(name) && minimums.is_met_by(fault, report)
            });
            (
                format!("faults.{name}.count"),
                minimums.count.unwrap_or(1),
                occurrences.count() as u64,
            )
        });
        let reached = self.reached.iter().flat_map(|(group, patterns)| {
            let counts = report.coverage.reached.get(group);
            patterns.iter().flat_map(|pattern| group.find_matches(pattern)).map(move |item| {
                let count = counts.and_then(|counts| counts.get(&item).copied());
                (format!("reached.{group}.{item}"), 1, count.unwrap_or(0))
            })
        });
        let comparisons = reached.chain(patterns).chain(errnos).chain(faults);
        comparisons.map(|(key, required, count)| (key, Some(required), Some(count)))
    }

    fn compare_ratios(&self, report: &Report) -> impl Iterator<Item = Comparison<f64>> {
        let Report { operations, measurements, .. } = report;
        let to_percent = |count: u64, total: u64| Some(divide_count(100 * count, total as f64));
        let crash_count = report.crashes.len() as u64;
        let overload = report.overload;
        let offered =
            to_percent(operations.offered.saturating_sub(operations.refused), operations.scheduled);
        let losing = to_percent(report.count_crashes_losing_writes(), crash_count);
        let replayed = report.replayed_crash_count.and_then(|count| to_percent(count, crash_count));
        let min_replayed = self.replayed_crashes_percent.or(replayed.map(|_| 100.0));
        let rename_count =
            *measurements.operations.by_kind.get(&OperationKind::Rename).unwrap_or(&0);
        let cross_shard = to_percent(measurements.operations.cross_shard_renames, rename_count);
        let [faulted, fault_free] =
            [measurements.healthy_latency_during_faults, measurements.fault_free_latency];
        let p99_ratio = (faulted.operation_count > 0 && !fault_free.p99.is_zero())
            .then(|| faulted.p99.div_duration_f64(fault_free.p99));
        let effective = to_percent(report.count_effective_faults(), report.planned_fault_count);
        let service_delays_s = report.faults.iter().filter_map(|fault| fault.service_delay_s);
        let ratios = [
            ("effective_faults_percent", self.effective_faults_percent, effective),
            ("max_fault_delay_s", self.max_fault_delay_s, report.find_max_fault_delay_s()),
            ("max_service_delay_s", self.max_service_delay_s, service_delays_s.reduce(f64::max)),
            ("offered_load_percent", self.offered_load_percent, offered),
            ("crashes_losing_writes_percent", self.crashes_losing_writes_percent, losing),
            ("replayed_crashes_percent", min_replayed, replayed),
            ("ops_per_s", self.ops_per_s, Some(operations.per_s)),
            ("renames_per_s", self.renames_per_s, Some(operations.renames_per_s)),
            ("cross_shard_rename_percent", self.cross_shard_rename_percent, cross_shard),
            ("overload_factor", self.overload_factor, overload.map(|result| result.factor)),
            (
                "overload_throughput_percent",
                self.overload_throughput_percent,
                overload.map(|result| result.throughput_percent),
            ),
            (
                "max_overload_recovery_s",
                self.max_overload_recovery_s,
                overload.and_then(|result| result.recovery_s),
            ),
            ("max_healthy_p99_ratio", self.max_healthy_p99_ratio, p99_ratio),
        ];
        ratios.into_iter().map(|(key, required, ratio)| (key.to_owned(), required, ratio))
    }

    fn compare_percentiles(&self, report: &Report) -> impl Iterator<Item = Comparison<f64>> {
        let healthy_latency = report.healthy_latency_ms.percentiles;
        let fsync_recovery = report.measurements.fsync_recovery.into();
        let distributions = [
            ("max_stall_ms", self.max_stall_ms, report.stall_ms),
            (
                "max_quorum_loss_stall_ms",
                self.max_quorum_loss_stall_ms,
                report.quorum_loss_stall_ms,
            ),
            ("max_latency_ms", self.max_latency_ms, report.latency_ms),
            ("max_net_latency_ms", self.max_net_latency_ms, report.net_latency_ms),
            ("max_stripe_wait_ms", self.max_stripe_wait_ms, report.stripe_wait_ms),
            ("max_healthy_latency_ms", self.max_healthy_latency_ms, healthy_latency),
            ("max_fsync_recovery_ms", self.max_fsync_recovery_ms, fsync_recovery),
        ];
        distributions
            .into_iter()
            .flat_map(|(key, limits, measured)| limits.compare_percentiles(key, measured))
    }
}

impl PercentileLimits {
    pub(super) fn compare_percentiles(
        self,
        key: &str,
        measured: Percentiles,
    ) -> [Comparison<f64>; 3] {
        let percentiles = [
            ("p50", self.p50, measured.p50),
            ("p99", self.p99, measured.p99),
            ("max", self.max, measured.max),
        ];
        percentiles.map(|(name, limit, value)| {
            (format!("{key}.{name}"), limit, (measured.count > 0).then_some(value))
        })
    }
}

impl FaultRequirements {
    fn is_met_by(&self, fault: &FaultRecord, report: &Report) -> bool {
        let coverage =
            report.measurements.fault_coverage.get(&fault.id).copied().unwrap_or_default();
        let leader_changes = report.measurements.leader_changes.iter();
        let leader_changes = leader_changes.filter(|change| change.fault_id == Some(fault.id));
        !fault.is_ineffective
            && leader_changes.count() as u64 >= self.leader_changes
            && fault.exit_count >= self.exits
            && fault.rebuild_count >= self.rebuilds
            && coverage.damaged_disks >= self.damaged_disks
            && coverage.dropped_messages >= self.dropped_messages
            && coverage.delayed_messages >= self.delayed_messages
            && coverage.clock_jumps >= self.clock_jumps
            && fault.parked_waiters >= self.parked_waiters
            && coverage.killed_waiters >= self.killed_waiters
            && coverage.lock_chain_depth >= self.lock_chain_depth
    }
}
