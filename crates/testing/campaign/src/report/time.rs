//! Where the time of a run went: its phases, its shards and its slowest operations.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use derive_more::{Add, Mul, Sub, Sum};
use flushline_checker::WaitCause;
use flushline_protocol::{OperationKind, ShardId};
use serde::{Deserialize, Serialize};

use super::{Percentiles, Report};

/// How often an agent samples the counters of its kernel.
const USAGE_SAMPLE_INTERVAL_S: f64 = 0.25;

/// In the order in which they run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
#[derive(strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub enum PhaseName {
    /// The agents write the initial namespace, and start the servers.
    BulkLoad,
    /// The shards elect leaders, and the clients connect.
    Startup,
    /// The load with its faults.
    Load,
    /// The last operations end, and the followers catch up.
    Drain,
    FinalScan,
    Shutdown,
    /// The replays that did not end during the earlier phases.
    CrashReplay,
    /// The part of the history that the checker had not reached.
    Check,
    /// The controller downloads the files of the agents.
    Collection,
}

/// Divides the time of some cores, in seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, Add, Sub, Mul, Sum)]
pub struct CoreSeconds {
    /// In user space.
    pub computing: f64,
    /// In system calls and page faults, which includes sending.
    pub kernel: f64,
    /// In interrupts, which mostly receive packets.
    pub network: f64,
    /// Idle while a thread waits for a disk.
    pub disk: f64,
    /// The host of a virtual machine ran something else.
    pub stolen: f64,
    pub idle: f64,
}

/// The CPU time of the processes of a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, Add, Sub, Mul, Sum)]
pub struct ProcessSeconds {
    pub servers: f64,
    pub load: f64,
    /// Includes the simulated drives, the bulk load, the scan, the replays and a node of the checker.
    pub agent: f64,
}

/// What one or more machines did during a period. All but `cpu_s`, `saturated_s` and `run_queue_s`
/// include other programs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, Add, Sub, Mul, Sum)]
pub struct MachineUsage {
    pub core_s: CoreSeconds,
    pub cpu_s: ProcessSeconds,
    /// The sum over the servers of the time in which their main thread was saturated.
    pub saturated_s: f64,
    /// The sum over the servers of the time in which their main thread waited for a core.
    pub run_queue_s: f64,
    pub sent_mib: f64,
    pub disk_read_mib: f64,
    pub disk_written_mib: f64,
}

/// Its times are seconds since the command started.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Phase {
    pub name: PhaseName,
    pub start_s: f64,
    pub end_s: f64,
    pub finish_s: FinishTimes,
    /// On one machine, this includes the checker.
    pub controller_cpu_s: f64,
    /// The agents that reported their usage.
    pub machines: Vec<MachinePhase>,
}

/// When half of the machines, 90% of them and the last one had finished their own part of a phase.
/// In a phase without such parts, all are its end.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FinishTimes {
    pub p50: f64,
    pub p90: f64,
    pub max: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MachinePhase {
    /// The index in the inventory.
    pub agent: usize,
    pub has_servers: bool,
    /// Absent if the machine has no part of its own in the phase.
    pub finish_s: Option<f64>,
    /// From the start of the phase until 90% of the machines had finished.
    #[serde(flatten)]
    pub usage: MachineUsage,
}

/// The CPU time of all replicas of a shard.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ShardUsage {
    pub cpu_s: f64,
    pub saturated_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardSummary {
    pub shard: ShardId,
    /// The operations with this origin shard that were sent.
    pub operation_count: u64,
    pub latency_ms: Percentiles,
    pub healthy_latency_ms: Percentiles,
    pub cpu_s: f64,
    /// See [`MachineUsage::saturated_s`].
    pub saturated_s: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SlowOperationSummary {
    /// The client and the sequence number, as the history prints them.
    pub request: String,
    pub kind: OperationKind,
    pub shard: Option<ShardId>,
    /// The scheduled time, since the start of the load.
    pub start_s: f64,
    pub is_healthy: bool,
    pub latency_ms: f64,
    #[serde(default)]
    pub net_latency_ms: Option<f64>,
    /// It timed out, or was lost or evicted.
    #[serde(default)]
    pub lacks_result: bool,
    pub waits_ms: BTreeMap<WaitCause, f64>,
}

impl CoreSeconds {
    pub const CAUSE_NAMES: [&str; 6] = ["computing", "kernel", "network", "disk", "stolen", "idle"];

    /// In the order of [`Self::CAUSE_NAMES`].
    fn to_array(self) -> [f64; 6] {
        [self.computing, self.kernel, self.network, self.disk, self.stolen, self.idle]
    }

    pub fn compute_total(self) -> f64 {
        self.to_array().iter().sum()
    }

    /// In the order of [`Self::CAUSE_NAMES`]. Returns `None` for a period without a clock tick.
    pub fn compute_percentages(self) -> Option<[f64; 6]> {
        let total = self.compute_total();
        (total > 0.0).then(|| self.to_array().map(|seconds| 100.0 * seconds / total))
    }
}

impl FinishTimes {
    pub fn new(mut finishes_s: Vec<f64>, end_s: f64) -> Self {
        finishes_s.sort_by(f64::total_cmp);
        let [p50, p90, max] = [50, 90, 100]
            .map(|percent| super::get_percentile(&finishes_s, percent).unwrap_or(end_s));
        Self { p50, p90, max }
    }
}

impl Phase {
    /// Returns the time over which `machines` were measured, unless the samples are too coarse for it.
    pub fn get_measured_s(&self) -> Option<f64> {
        Some(self.finish_s.p90 - self.start_s).filter(|&seconds| seconds >= USAGE_SAMPLE_INTERVAL_S)
    }

    /// Adds up the machines with servers, or those without.
    pub fn sum_usage(&self, has_servers: bool) -> MachineUsage {
        let machines = self.machines.iter().filter(|machine| machine.has_servers == has_servers);
        machines.map(|machine| machine.usage).sum()
    }

    /// Returns the times of [`Self::finish_s`] since the phase's start, if several machines had parts.
    pub fn describe_finishes(&self) -> Option<String> {
        let FinishTimes { p50, p90, max } = self.finish_s;
        let [p50, p90, max] = [p50, p90, max].map(|finish_s| finish_s - self.start_s);
        let part_count = self.machines.iter().filter(|machine| machine.finish_s.is_some()).count();
        (part_count > 1)
            .then(|| format!("half after {p50:.1} s, 90% after {p90:.1} s, all after {max:.1} s"))
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {:.1} s", self.name, self.end_s - self.start_s)?;
        if let Some(finishes) = self.describe_finishes() {
            write!(formatter, " ({finishes})")?;
        }
        if let Some(percentages) =
            self.get_measured_s().and(self.sum_usage(true).core_s.compute_percentages())
        {
            let shares = percentages.into_iter().zip(CoreSeconds::CAUSE_NAMES);
            let shares = shares.filter(|(percent, _)| *percent >= 0.5);
            let shares =
                Vec::from_iter(shares.map(|(percent, name)| format!("{percent:.0}% {name}")));
            write!(formatter, "; cores {}", shares.join(", "))?;
        }
        Ok(())
    }
}

impl SlowOperationSummary {
    /// Lists the causes, longest first.
    pub fn describe_waits(&self) -> String {
        let mut waits = Vec::from_iter(&self.waits_ms);
        waits.sort_by(|first, second| second.1.total_cmp(first.1));
        let waits = waits.iter().map(|(cause, wait_ms)| format!("{cause} {wait_ms:.1} ms"));
        Vec::from_iter(waits).join(", ")
    }
}

impl fmt::Display for SlowOperationSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.kind)?;
        if let Some(shard) = self.shard {
            write!(formatter, " on s{shard}")?;
        }
        let ending = if self.lacks_result { "; no result" } else { "" };
        write!(formatter, " at {:.1} s: {}{ending}", self.start_s, self.describe_waits())
    }
}

impl Report {
    /// Sets the fields of this module that derive from `measurements`.
    pub(super) fn summarize_latencies(&mut self, usages: &BTreeMap<ShardId, ShardUsage>) {
        let shards = (0..self.shard_count).map(ShardId).chain(usages.keys().copied());
        let latencies = &self.measurements.shard_latencies;
        let shards = std::collections::BTreeSet::from_iter(shards.chain(latencies.keys().copied()));
        let summarize_shard = |shard| {
            let latency = latencies.get(&shard).copied().unwrap_or_default();
            let ShardUsage { cpu_s, saturated_s } = usages.get(&shard).copied().unwrap_or_default();
            ShardSummary {
                shard,
                operation_count: latency.all.operation_count,
                latency_ms: latency.all.into(),
                healthy_latency_ms: latency.healthy.into(),
                cpu_s,
                saturated_s,
            }
        };
        self.shards = shards.into_iter().map(summarize_shard).collect();

        let to_milliseconds = |duration: Duration| duration.as_nanos() as f64 / 1e6;
        let operations = self.measurements.slowest_operations.iter().map(|operation| {
            let waits = operation.waits.iter();
            SlowOperationSummary {
                request: operation.id.to_string(),
                kind: operation.kind,
                shard: operation.shard,
                start_s: (operation.scheduled - self.load_start_time).as_secs_f64(),
                is_healthy: operation.is_healthy,
                latency_ms: to_milliseconds(operation.latency),
                net_latency_ms: operation.net_latency.map(to_milliseconds),
                lacks_result: operation.lacks_result,
                waits_ms: waits.map(|(&cause, &wait)| (cause, to_milliseconds(wait))).collect(),
            }
        });
        self.slowest_operations = operations.collect();
    }

    /// Returns rows of the terminal summary. Phases below 2% of the run are left out.
    pub(super) fn describe_time(&self) -> Vec<(&'static str, String)> {
        let phases =
            self.phases.iter().filter(|phase| phase.end_s - phase.start_s >= 0.02 * self.wall_s);
        let mut rows = Vec::from_iter(phases.map(|phase| ("phase", phase.to_string())));
        let total_count: u64 = self.shards.iter().map(|shard| shard.operation_count).sum();
        if let Some(busiest) = self.shards.iter().max_by_key(|shard| shard.operation_count)
            && total_count > 0
        {
            let ShardSummary { shard, operation_count, latency_ms, cpu_s, saturated_s, .. } =
                *busiest;
            let percent = 100 * operation_count / total_count;
            let mut text = format!("s{shard}: {percent}% of operations, {latency_ms}");
            if cpu_s > 0.0 {
                text += &format!("; {cpu_s:.1} s of CPU time, saturated for {saturated_s:.1} s");
            }
            rows.push(("busiest shard", text));
        }
        let slowest = self.slowest_operations.first().filter(|operation| !operation.is_healthy);
        let slowest_healthy = self.slowest_operations.iter().find(|operation| operation.is_healthy);
        rows.extend(slowest.map(|operation| ("slowest", operation.to_string())));
        rows.extend(slowest_healthy.map(|operation| ("slowest healthy", operation.to_string())));
        rows
    }
}
