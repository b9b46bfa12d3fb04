//! What a run reached and what it did not. A pass says nothing about the latter.

use std::collections::BTreeMap;

use flushline_checker::{OperationCounts, WriteOutcome};
use flushline_faults::{ActionKind, CrashPoint};
use flushline_protocol::{Errno, OperationKind, ReplicaStatus};
use flushline_workload::RenamePattern;
use serde::{Deserialize, Serialize};
use strum::{EnumMessage, IntoEnumIterator};

use super::RunResults;
use crate::{Action, DiskContent};

/// The failures that a client reports by itself.
const CLIENT_FAILURES: [&str; 3] = ["lost", "refused", "timeout"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[derive(strum::Display, EnumMessage)]
#[strum(serialize_all = "snake_case")]
pub enum CoverageGroup {
    /// A point counts when a replica freezes at it, not when it merely passes it.
    #[strum(message = "crash points")]
    CrashPoints,
    #[strum(message = "operation kinds")]
    Operations,
    #[strum(message = "failure kinds")]
    Errors,
    #[strum(message = "recovery paths")]
    RecoveryPaths,
}

/// A situation from which the service has to recover. `docs/spec/campaigns.md` defines each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display, strum::EnumIter)]
#[strum(serialize_all = "kebab-case")]
pub enum RecoveryPath {
    Failover,
    DeposedLeader,
    LeadershipTransfer,
    QuorumLoss,
    LostWrite,
    TornWrite,
    VolatileCache,
    WrappedLog,
    Checkpoint,
    Compaction,
    InDoubtTransaction,
    EmptyDisk,
    OldDisk,
    ForeignDisk,
    DamagedSector,
    SnapshotInstall,
    IoErrorRestart,
    MemberExclusion,
    DeadClient,
}

/// Measured maxima, and the number of times that each crash point and rename pattern occurred.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    pub parked_waiters: u64,
    pub server_threads: u64,
    pub lock_chain_depth: u64,
    pub pending_writes: u64,
    pub pending_overwrites: u64,
    pub crash_points: BTreeMap<String, u64>,
    /// Counted only with external faults.
    pub machine_restarts: u64,
    pub whole_shard_outages: u64,
    pub rename_patterns: BTreeMap<RenamePattern, u64>,
    /// How often each item occurred, if it did.
    #[serde(default)]
    pub reached: BTreeMap<CoverageGroup, BTreeMap<String, u64>>,
    #[serde(default)]
    pub unreached: BTreeMap<CoverageGroup, Vec<String>>,
}

impl Coverage {
    pub(super) fn new(results: &RunResults) -> Self {
        let measurements = &results.check.measurements;
        let parked_waiters = results.schedule.faults.iter().map(|fault| fault.parked_waiters);
        let pending_writes = results.crashes.iter().map(|crash| crash.pending_write_count);
        let overwrites = measurements.crashes.iter().map(|crash| crash.overwrite_count);
        let crash_points = results.check.fired_crash_points.iter();
        let mut coverage = Self {
            parked_waiters: parked_waiters.max().unwrap_or(0),
            machine_restarts: results.schedule.machine_restart_count,
            whole_shard_outages: results.schedule.whole_shard_outage_count,
            server_threads: results.max_server_thread_count,
            lock_chain_depth: measurements.lock_chain_depth.into(),
            pending_writes: pending_writes.max().unwrap_or(0),
            pending_overwrites: overwrites.max().unwrap_or(0),
            crash_points: crash_points.map(|(point, &count)| (point.to_string(), count)).collect(),
            rename_patterns: RenamePattern::iter().zip(results.load.patterns).collect(),
            ..Self::default()
        };
        coverage.add_counts(CoverageGroup::CrashPoints, coverage.crash_points.clone());
        coverage.add_counts(CoverageGroup::Operations, measurements.operations.by_kind.clone());
        coverage.add_counts(CoverageGroup::Errors, count_errors(&measurements.operations));
        coverage.add_counts(CoverageGroup::RecoveryPaths, count_recovery_paths(results));
        coverage
    }

    /// Adds the coverage of another run.
    pub fn merge(&mut self, other: Self) {
        self.parked_waiters = self.parked_waiters.max(other.parked_waiters);
        self.lock_chain_depth = self.lock_chain_depth.max(other.lock_chain_depth);
        self.pending_writes = self.pending_writes.max(other.pending_writes);
        for (point, count) in other.crash_points {
            *self.crash_points.entry(point).or_default() += count;
        }
        other.reached.into_iter().for_each(|(group, counts)| self.add_counts(group, counts));
    }

    /// Returns a label and a line for each group, which names what was not reached.
    pub fn describe_groups(&self) -> impl Iterator<Item = (&'static str, String)> {
        self.unreached.iter().map(|(group, unreached)| {
            let reached_count = self.reached.get(group).map_or(0, BTreeMap::len);
            let mut text =
                format!("{reached_count} of {} reached", reached_count + unreached.len());
            if reached_count > 0 && !unreached.is_empty() {
                text += &format!("; not {}", unreached.join(", "));
            }
            (group.get_message().expect("every group has a label"), text)
        })
    }

    fn add_counts(
        &mut self,
        group: CoverageGroup,
        counts: impl IntoIterator<Item = (impl ToString, u64)>,
    ) {
        let reached = self.reached.entry(group).or_default();
        for (item, count) in counts.into_iter().filter(|(_, count)| *count > 0) {
            *reached.entry(item.to_string()).or_default() += count;
        }
        let mut unreached = group.list_items();
        unreached.retain(|item| !reached.contains_key(item));
        self.unreached.insert(group, unreached);
    }
}

impl CoverageGroup {
    pub fn list_items(self) -> Vec<String> {
        fn list_names<T: IntoEnumIterator + ToString>() -> Vec<String> {
            T::iter().map(|item| item.to_string()).collect()
        }
        match self {
            Self::CrashPoints => list_names::<CrashPoint>(),
            Self::Operations => OperationKind::iter()
                .filter(|kind| {
                    !kind.is_mount_only() && !kind.is_job_only() && !kind.is_data_or_acl_call()
                })
                .map(|kind| kind.to_string())
                .collect(),
            Self::Errors => {
                // Only the jobs `lock` and `quota` get these.
                let errnos = Errno::iter().filter(|errno| {
                    !matches!(errno, Errno::EAGAIN | Errno::ENOLCK | Errno::EXDEV | Errno::EDQUOT)
                });
                errnos
                    .map(|errno| errno.to_string())
                    .chain(CLIENT_FAILURES.map(String::from))
                    .collect()
            }
            Self::RecoveryPaths => list_names::<RecoveryPath>(),
        }
    }

    /// `pattern` is the name of an item, or a prefix followed by `*`.
    pub fn find_matches(self, pattern: &str) -> Vec<String> {
        let mut items = self.list_items();
        items.retain(|item| {
            pattern.strip_suffix('*').map_or(item == pattern, |prefix| item.starts_with(prefix))
        });
        items
    }
}

impl RecoveryPath {
    /// `status` is the last one that the replica reported before `action` was applied to it.
    pub(crate) fn list_caused_by(action: &Action, status: Option<&ReplicaStatus>) -> Vec<Self> {
        let mut paths = Vec::from_iter(match action {
            Action::Kill(_) => Some(Self::VolatileCache),
            Action::PowerOn { disk: DiskContent::Empty, .. } => Some(Self::EmptyDisk),
            Action::PowerOn { disk: DiskContent::Old, .. } => Some(Self::OldDisk),
            Action::PowerOn { disk: DiskContent::Foreign, .. } => Some(Self::ForeignDisk),
            Action::TransferLeadership { .. } => Some(Self::LeadershipTransfer),
            _ => action.damages_sector().then_some(Self::DamagedSector),
        });
        if let Some(status) = status.filter(|_| action.kind().is_some_and(ActionKind::ends_process))
        {
            paths.extend(status.log.has_wrapped_log.then_some(Self::WrappedLog));
            paths.extend((status.in_doubt_count > 0).then_some(Self::InDoubtTransaction));
            paths.extend(status.crash_point_counts.iter().filter_map(|count| match count {
                (CrashPoint::CheckpointManifestWritten, 1..) => Some(Self::Checkpoint),
                (CrashPoint::CompactionManifestWritten, 1..) => Some(Self::Compaction),
                _ => None,
            }));
        }
        paths
    }
}

fn count_errors(operations: &OperationCounts) -> impl Iterator<Item = (String, u64)> {
    let errnos =
        operations.errnos.values().flatten().map(|(errno, &count)| (errno.to_string(), count));
    let failure_counts = [operations.lost, operations.refused, operations.timed_out];
    errnos.chain(CLIENT_FAILURES.map(String::from).into_iter().zip(failure_counts))
}

/// Adds the paths that the history shows to those that the scheduler counted.
fn count_recovery_paths(results: &RunResults) -> Vec<(RecoveryPath, u64)> {
    let (measurements, schedule) = (&results.check.measurements, &results.schedule);
    let mut counts = Vec::from_iter(schedule.recovery_paths.clone());
    counts.push((RecoveryPath::Failover, schedule.failover_count));
    counts.push((RecoveryPath::DeadClient, measurements.operations.dead_clients));
    counts.extend(
        schedule.faults.iter().map(|fault| (RecoveryPath::SnapshotInstall, fault.rebuild_count)),
    );
    for stall in &measurements.stalls {
        let has_leader_survived = matches!(stall.action, ActionKind::Isolate | ActionKind::Pause);
        counts.push((RecoveryPath::DeposedLeader, has_leader_survived.into()));
        counts.push((RecoveryPath::QuorumLoss, (!stall.is_quorum_intact).into()));
    }
    for crash in &measurements.crashes {
        let is_torn =
            crash.write_outcomes.iter().any(|(outcome, _)| *outcome == WriteOutcome::Torn);
        counts.push((RecoveryPath::LostWrite, (crash.lost_write_count > 0).into()));
        counts.push((RecoveryPath::TornWrite, is_torn.into()));
    }
    counts
}
