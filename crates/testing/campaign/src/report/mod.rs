//! The result of a run, as `report.json` stores it. `docs/spec/campaigns.md` describes the fields.

mod advice;
mod coverage;
mod external_outages;
mod named_load;
mod overload;
mod requirements;
mod starvation;
mod summary;
mod time;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use flushline_checker::{CheckReport, Latency, Measurements, Rule, Stall, Violation};
use flushline_disk::CrashSummary;
use flushline_history::RunDirectory;
use flushline_protocol::{ShardId, Timestamp};
use flushline_workload::{LoadCounts, LoadResults};
use serde::{Deserialize, Serialize};

pub use self::advice::{Advice, quote_path};
pub use self::coverage::{Coverage, CoverageGroup, RecoveryPath};
pub use self::external_outages::MAX_PROBE_DELAY;
pub use self::named_load::{LoadRequirements, LoadSummary};
pub use self::overload::Overload;
pub use self::requirements::RequirementResult;
pub use self::starvation::{MachineContents, Starvation, filter_starved_violations};
pub use self::summary::escape_control_characters;
pub use self::time::*;
use crate::{Campaign, FaultRecord, ScheduleReport};

pub const REPORT_VERSION: u32 = 2;

/// Ordered by severity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[derive(strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum Verdict {
    #[default]
    Pass,
    /// No violation, but a requirement was missed or the history is incomplete.
    Inconclusive,
    Violation,
    /// The harness or the machine failed, so a violation may be its artifact.
    Error,
}

impl Verdict {
    /// For runs that share no state, so that the error of one casts no doubt on the other's violation.
    pub fn merge_independent(self, other: Self) -> Self {
        if [self, other].contains(&Self::Violation) { Self::Violation } else { self.max(other) }
    }
}

/// What a driver collects during a run.
#[derive(Clone, Debug, Default)]
pub struct RunResults {
    /// False for a scenario, which states its own expectations instead of the default requirements.
    pub is_campaign: bool,
    /// Repeats the run.
    pub command: String,
    /// From command to verdict.
    pub wall_time: Duration,
    pub load_start: Timestamp,
    /// For how long the load ran.
    pub load_time: Duration,
    /// At the end of `load_time`, so that a backlog does not count as throughput.
    pub load: LoadCounts,
    /// `load.completed` after the backlog has drained.
    pub completed_count: u64,
    pub load_results: BTreeMap<String, LoadResults>,
    pub schedule: ScheduleReport,
    pub check: CheckReport,
    /// The rules of those violations in `check` that the history does not show.
    pub harness_rules: BTreeSet<Rule>,
    /// See [`filter_violations_after_data_loss`].
    pub data_loss_time: Option<Timestamp>,
    pub crashes: Vec<CrashSummary>,
    pub max_server_thread_count: u64,
    pub resource_growth: Option<ResourceGrowth>,
    pub replayed_crash_count: Option<u64>,
    pub cpu_s: CpuSeconds,
    pub phases: Vec<Phase>,
    pub shard_usages: BTreeMap<ShardId, ShardUsage>,
    pub storage: Storage,
    pub trace_digest: Option<String>,
    pub starvation: Vec<Starvation>,
    /// When an agent could not reach another. Unlike `starvation`, it includes the outages of machines.
    pub link_outages: Vec<Starvation>,
    pub machines: Vec<MachineContents>,
    /// Present if all processes ran on one real machine.
    pub core_count: Option<u64>,
    /// Failures of the harness or the machine.
    pub errors: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub version: u32,
    pub verdict: Verdict,
    pub campaign: String,
    #[serde(with = "flushline_protocol::decimal")]
    pub seed: u64,
    pub command: String,
    /// False for a scenario.
    #[serde(default)]
    pub is_campaign: bool,
    /// If so, the history has no record of what servers send.
    #[serde(default)]
    pub has_external_faults: bool,
    pub wall_s: f64,
    pub load_s: f64,
    /// On the clock of the history.
    pub load_start_time: Timestamp,
    pub shard_count: u16,
    pub violations: Vec<Violation>,
    /// The rules of those `violations` that the harness observed and the history does not show.
    #[serde(default)]
    pub harness_rules: BTreeSet<Rule>,
    /// When a scenario reached `expect-data-loss`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub data_loss_time: Option<Timestamp>,
    pub requirements: Vec<RequirementResult>,
    /// Why the run does not prove the promises, such as an incomplete history.
    pub gaps: Vec<String>,
    /// Why the run ended before it had tested what the campaign describes. It is one of `gaps`.
    #[serde(default)]
    pub abort_reason: Option<String>,
    /// The outage for which a run with external faults saw no cause. It is one of `gaps`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unexplained_outage: Option<String>,
    #[serde(default)]
    pub starvation: Vec<Starvation>,
    /// By agent, with an inventory.
    #[serde(default)]
    pub machines: Vec<MachineContents>,
    pub errors: Vec<String>,
    /// What to change, if the verdict is `inconclusive`.
    #[serde(default)]
    pub advice: Vec<Advice>,
    pub failover_count: u64,
    pub spurious_election_count: u64,
    pub operations: Operations,
    /// By the name of a phase or a client group, as the load measured it.
    #[serde(default)]
    pub load: BTreeMap<String, LoadSummary>,
    pub stall_ms: Percentiles,
    /// From the return of the replicas, for the stalls in which a shard had lost its quorum.
    #[serde(default)]
    pub quorum_loss_stall_ms: Percentiles,
    pub latency_ms: Percentiles,
    /// `latency_ms` without the outages of each operation's own shards.
    #[serde(default)]
    pub net_latency_ms: Percentiles,
    /// For each operation on all stripes, the longest part of it in which they were available together.
    #[serde(default)]
    pub stripe_wait_ms: Percentiles,
    pub healthy_latency_ms: HealthyLatency,
    /// Present if a phase has a higher rate than the first one.
    pub overload: Option<Overload>,
    pub coverage: Coverage,
    pub cpu_s: CpuSeconds,
    pub storage: Storage,
    /// Of a campaign on real processes. Each starts when the previous one ends.
    #[serde(default)]
    pub phases: Vec<Phase>,
    #[serde(default)]
    pub shards: Vec<ShardSummary>,
    #[serde(default)]
    pub slowest_operations: Vec<SlowOperationSummary>,
    /// Measured only if `[require]` limits it.
    pub resource_growth: Option<ResourceGrowth>,
    /// Crashes whose record gives the reported image. Only real processes measure it.
    pub replayed_crash_count: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub trace_digest: Option<String>,
    /// The occurrences that the campaign asks for. Each has one or more attempts in `faults`.
    #[serde(default)]
    pub planned_fault_count: u64,
    pub faults: Vec<FaultRecord>,
    pub crashes: Vec<CrashSummary>,
    /// Everything that the checker measured.
    pub measurements: Measurements,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, derive_more::AddAssign,
)]
pub struct Operations {
    pub scheduled: u64,
    pub offered: u64,
    /// Those of `offered` that a client rejected without sending them.
    pub refused: u64,
    /// Those of `offered` that returned a result, which may be an errno.
    pub completed: u64,
    #[serde(default)]
    pub timed_out: u64,
    /// Mutations that were reported as not executed, after a provisional reply or not.
    #[serde(default)]
    pub lost: u64,
    /// Counts requests: also those of a path resolution, and those that clients issue by themselves.
    pub checked: u64,
    pub provisional_lost: u64,
    /// Of the operations that completed before the load stopped.
    pub per_s: f64,
    #[serde(default)]
    pub renames_per_s: f64,
}

/// Milliseconds; all 0 if `count` is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, derive_more::Display)]
#[display("p50 {p50:.1} ms, p99 {p99:.1} ms, max {max:.1} ms")]
pub struct Percentiles {
    pub count: u64,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HealthyLatency {
    #[serde(flatten)]
    pub percentiles: Percentiles,
    pub fraction: f64,
}

/// The largest increase of any server over its idle values before the load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResourceGrowth {
    /// At any time.
    pub thread_count: u64,
    /// After the clients have left.
    pub descriptor_count: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct CpuSeconds {
    pub servers: f64,
    pub load: f64,
    pub agents: f64,
    /// On one machine, this includes the checker.
    pub controller: f64,
    pub total: f64,
}

impl CpuSeconds {
    pub fn sum_parts(self) -> f64 {
        self.servers + self.load + self.agents + self.controller
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Storage {
    pub file_count: u64,
    /// On one replica, everything included.
    pub bytes_per_file: f64,
    pub max_server_rss_bytes: u64,
}

impl From<Latency> for Percentiles {
    fn from(latency: Latency) -> Self {
        let [p50, p99, max] =
            [latency.p50, latency.p99, latency.max].map(|time| time.as_micros() as f64 / 1000.0);
        Self { count: latency.operation_count, p50, p99, max }
    }
}

impl FromIterator<Duration> for Percentiles {
    fn from_iter<I: IntoIterator<Item = Duration>>(samples: I) -> Self {
        let mut samples: Vec<_> = samples.into_iter().collect();
        samples.sort_unstable();
        let [p50, p99, max] =
            [50, 99, 100].map(|percent| get_percentile(&samples, percent).unwrap_or_default());
        Latency { operation_count: samples.len() as u64, p50, p99, max }.into()
    }
}

/// Returns the least of the ascending `samples` that `percent` of them do not exceed.
fn get_percentile<T: Copy>(samples: &[T], percent: usize) -> Option<T> {
    Some(samples[(samples.len() * percent).div_ceil(100).checked_sub(1)?])
}

impl Report {
    /// Evaluates the requirements of `campaign` and decides the verdict.
    pub fn new(campaign: &Campaign, mut results: RunResults) -> Self {
        filter_violations_after_data_loss(&mut results.check, results.data_loss_time);
        let coverage = Coverage::new(&results);
        let unexplained_outage = external_outages::find_unexplained_outage(campaign, &results);
        let CheckReport { mut violations, mut gaps, measurements, .. } = results.check;
        gaps.extend(unexplained_outage.clone());
        let mut harness_violations = results.schedule.violations;
        let dismiss_violations = |violations| {
            filter_starved_violations(campaign, &results.starvation, &results.machines, violations)
        };
        // The harness ends the run at a violation of its own, even at one that is dismissed here.
        let abort_reason =
            dismiss_violations(&mut harness_violations).pop().or(results.schedule.abort_reason);
        // These come first, because they cause the gaps of an incomplete history.
        gaps.splice(
            ..0,
            abort_reason.clone().into_iter().chain(dismiss_violations(&mut violations)),
        );
        results.harness_rules.extend(harness_violations.iter().map(|violation| violation.rule));
        violations.extend(harness_violations);
        violations.sort_by_key(|violation| violation.time);
        let (faults, load_s) = (results.schedule.faults, results.load_time.as_secs_f64());
        let mut report = Self {
            version: REPORT_VERSION,
            verdict: Verdict::Error,
            campaign: campaign.name.clone(),
            seed: campaign.seed,
            command: results.command,
            is_campaign: results.is_campaign,
            has_external_faults: campaign.schedule.external_faults,
            wall_s: results.wall_time.as_secs_f64(),
            load_s,
            load_start_time: results.schedule.load_start_time,
            shard_count: campaign.cluster.shards,
            violations,
            harness_rules: results.harness_rules,
            data_loss_time: results.data_loss_time,
            gaps,
            abort_reason,
            unexplained_outage,
            starvation: results.starvation,
            machines: results.machines,
            errors: results.errors,
            failover_count: results.schedule.failover_count,
            operations: Operations {
                scheduled: results.load.scheduled,
                offered: results.load.offered,
                completed: match results.is_campaign {
                    true => results.completed_count.max(results.load.completed),
                    false => measurements.operations.completed,
                },
                per_s: divide_count(results.load.completed, load_s),
                renames_per_s: divide_count(results.load.completed_renames, load_s),
                ..Operations::default()
            },
            load: results.load_results.into_iter().map(|(name, it)| (name, it.into())).collect(),
            coverage,
            cpu_s: CpuSeconds { total: results.cpu_s.sum_parts(), ..results.cpu_s },
            phases: results.phases,
            storage: results.storage,
            resource_growth: results.resource_growth,
            replayed_crash_count: results.replayed_crash_count,
            trace_digest: results.trace_digest,
            planned_fault_count: results.schedule.planned_fault_count,
            faults,
            crashes: results.crashes,
            ..Self::default()
        };
        report.apply_measurements(campaign, measurements, results.load_start);
        report.summarize_latencies(&results.shard_usages);
        report.verdict = report.decide_verdict();
        report.advice = report.list_advice(campaign, results.core_count);
        report
    }

    /// Returns the requirements as they stand with `measurements` in place of the report's own.
    pub fn reevaluate_requirements(
        mut self,
        campaign: &Campaign,
        measurements: Measurements,
    ) -> Vec<RequirementResult> {
        // The `operations` of an earlier release lack this rate.
        let rename_rate = self.requirements.iter().find(|result| result.key == "renames_per_s");
        self.operations.renames_per_s = rename_rate.and_then(|it| it.measured).unwrap_or_default();
        self.apply_measurements(campaign, measurements, self.load_start_time);
        self.requirements
    }

    /// Sets the fields that derive from the checker's `measurements`, and evaluates the requirements.
    fn apply_measurements(
        &mut self,
        campaign: &Campaign,
        measurements: Measurements,
        load_start: Timestamp,
    ) {
        let Measurements { operations, latency, healthy_latency, .. } = &measurements;
        let stalls = measurements.stalls.iter().filter(|stall| stall.is_quorum_intact);
        let elections =
            measurements.leader_changes.iter().filter(|change| change.fault_id.is_none());
        self.spurious_election_count = elections.count() as u64;
        self.operations = Operations {
            refused: operations.refused,
            timed_out: operations.timed_out,
            lost: operations.lost,
            checked: operations.checked,
            provisional_lost: operations.provisional_lost,
            ..self.operations
        };
        self.stall_ms = stalls.map(|stall| stall.duration).collect();
        self.latency_ms = (*latency).into();
        self.net_latency_ms = measurements.net_latency.into();
        self.stripe_wait_ms = measurements.stripe_wait.into();
        self.healthy_latency_ms = HealthyLatency {
            percentiles: (*healthy_latency).into(),
            fraction: divide_count(healthy_latency.operation_count, latency.operation_count as f64),
        };
        let dropped_count = self.operations.count_dropped();
        self.overload =
            Overload::measure_phases(campaign, load_start, dropped_count, &measurements.timeline);
        self.measurements = measurements;
        self.quorum_loss_stall_ms = self.measure_quorum_loss_stalls();
        self.requirements = campaign.require.evaluate(self);
        if self.is_campaign {
            self.add_default_requirements(campaign);
        }
    }

    /// Records a failure of the harness or the machine.
    pub fn add_error(&mut self, error: String) {
        self.errors.push(error);
        self.verdict = self.decide_verdict();
    }

    pub fn write_file(&self, directory: &RunDirectory) -> io::Result<()> {
        let (path, text) = (directory.report_path(), serde_json::to_string_pretty(self)? + "\n");
        // A truncated report would make `check` refuse the whole directory.
        std::fs::write(&path, text).inspect_err(|_| _ = std::fs::remove_file(&path))
    }

    /// Returns the duration that the requirements judge. After a loss of the quorum, it leaves out the
    /// time for which the fault kept the replicas away, and is `None` unless the fault returned them.
    pub fn measure_stall(&self, stall: &Stall) -> Option<Duration> {
        if stall.is_quorum_intact {
            return Some(stall.duration);
        }
        let fault = self.faults.iter().find(|fault| fault.id == stall.fault_id)?;
        let end_s = (stall.start + stall.duration - self.load_start_time).as_secs_f64();
        let repair_s = fault.repair_times_s.iter().rfind(|&&repair_s| repair_s <= end_s)?;
        Some(Duration::from_secs_f64(end_s - repair_s))
    }

    fn measure_quorum_loss_stalls(&self) -> Percentiles {
        let stalls = self.measurements.stalls.iter().filter(|stall| !stall.is_quorum_intact);
        stalls.filter_map(|stall| self.measure_stall(stall)).collect()
    }

    pub fn has_hang(&self) -> bool {
        self.violations.iter().any(|violation| violation.rule == Rule::Hang)
    }

    fn decide_verdict(&self) -> Verdict {
        if !self.errors.is_empty() {
            Verdict::Error
        } else if !self.violations.is_empty() {
            Verdict::Violation
        } else if self.gaps.is_empty() && self.requirements.iter().all(|result| result.is_met) {
            Verdict::Pass
        } else {
            Verdict::Inconclusive
        }
    }

    fn count_crashes_losing_writes(&self) -> u64 {
        self.crashes.iter().filter(|crash| crash.lost_write_count > 0).count() as u64
    }
}

/// Removes what `check` has found from `data_loss_time` on, because the checker's model has no
/// operator who discards or corrects saved records.
pub fn filter_violations_after_data_loss(
    check: &mut CheckReport,
    data_loss_time: Option<Timestamp>,
) {
    if let Some(time) = data_loss_time {
        check.violations.retain(|violation| violation.time < time);
        check.gaps.clear();
    }
}

/// Returns 0 if `divisor` is 0.
pub fn divide_count(count: u64, divisor: f64) -> f64 {
    if divisor > 0.0 { count as f64 / divisor } else { 0.0 }
}
