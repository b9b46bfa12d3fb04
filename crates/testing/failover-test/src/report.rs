//! The result of a failover test, as `report.json` and as a summary.

use std::collections::BTreeMap;
use std::fmt;

use flushline_campaign::{Verdict, escape_control_characters};
use flushline_disk::{CrashSummary, ImageDigest};
use flushline_faults::Promise;
use serde::{Deserialize, Serialize};

pub(crate) const FORMAT_VERSION: u32 = 1;
const MAX_PRINTED_KEYS: usize = 5;
const MAX_PRINTED_FILES: usize = 12;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FailoverReport {
    pub failover_test_version: u32,
    pub verdict: Verdict,
    #[serde(with = "flushline_protocol::decimal")]
    pub seed: u64,
    pub wall_s: f64,
    /// The faults with `is_failover`.
    pub failover_count: u64,
    pub acknowledged_key_count: u64,
    /// The successful operations in the histories that were found linearizable.
    pub register_operation_count: u64,
    pub violations: Vec<Violation>,
    /// Why the verdict is `inconclusive`.
    pub gaps: Vec<String>,
    pub errors: Vec<String>,
    pub faults: Vec<FaultReport>,
    /// The checker has found each reachable.
    pub crashes: Vec<NodeCrash>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FaultReport {
    pub cluster: usize,
    pub description: String,
    pub nodes: Vec<usize>,
    /// For a power loss, this is just after the first cut.
    pub start_unix_s: f64,
    /// Just before the first repair, such as the power-on.
    pub end_unix_s: f64,
    /// False for a network fault that met no packet.
    #[serde(default)]
    pub has_effect: bool,
    /// The target is `leader-then-successor`, and no successor served in time.
    #[serde(default)]
    pub lacks_successor: bool,
    /// Whether the service recovered and had every acknowledged key.
    pub is_checked: bool,
    /// It is checked, and it ended the processes of the leader or of a quorum, or moved the leadership.
    pub is_failover: bool,
    /// The longest time without an acknowledged key, write or read, up to the recovery.
    pub stall_ms: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeCrash {
    #[serde(flatten)]
    pub summary: CrashSummary,
    pub cluster: usize,
    pub node: usize,
    /// The node had not been found ready since its boot.
    #[serde(default)]
    pub is_during_recovery: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Violation {
    pub promise: Promise,
    pub message: String,
    pub cluster: usize,
    pub lost_keys: Vec<String>,
    /// What the fault changed, if it was a power loss.
    pub lost_files: Vec<LostFile>,
    /// The disk of each node for a replay. Empty for a history that is not linearizable.
    pub images: Vec<RecordedImage>,
}

/// The test cannot continue, although the service has broken no promise.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Inconclusive(pub String);

/// A file whose content after a power loss differs from what the node had written.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LostFile {
    pub crash_id: u64,
    pub node: usize,
    pub path: String,
    /// Each is absent if the file does not exist.
    pub length_before: Option<u64>,
    pub length_after: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordedImage {
    pub image_digest: ImageDigest,
    /// Absent for an image that was taken after the violation, with all of the page cache.
    pub crash_id: Option<u64>,
}

impl Violation {
    pub(crate) fn new(promise: Promise, message: String) -> Self {
        let (lost_keys, lost_files, images) = Default::default();
        Self { promise, message, cluster: 0, lost_keys, lost_files, images }
    }

    pub(crate) fn for_lost_keys(keys: &[Vec<u8>], expected_count: usize) -> Self {
        let lost_keys =
            Vec::from_iter(keys.iter().map(|key| String::from_utf8_lossy(key).into_owned()));
        let first_keys = &lost_keys[..keys.len().min(MAX_PRINTED_KEYS)];
        let message = format!(
            "client.read lacks {} of {expected_count} acknowledged keys, beginning with {first_keys:?}",
            keys.len()
        );
        Self { lost_keys, ..Self::new(Promise::Durability, message) }
    }
}

impl fmt::Display for LostFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "after crash {}, {:?} on node {} ", self.crash_id, self.path, self.node)?;
        match (self.length_before, self.length_after) {
            (None, _) => write!(formatter, "exists again"),
            (Some(before), None) => write!(formatter, "is missing; it had {before} bytes"),
            (Some(before), Some(after)) if before == after => {
                write!(formatter, "has other content")
            }
            (Some(before), Some(after)) => {
                write!(formatter, "has {after} bytes instead of {before}")
            }
        }
    }
}

impl FailoverReport {
    /// Returns what a test that has found no violation has failed to exercise.
    pub(crate) fn list_coverage_gaps(&self) -> Vec<String> {
        let mut is_effective = BTreeMap::<_, bool>::new();
        for fault in &self.faults {
            *is_effective.entry(&fault.description).or_default() |= fault.has_effect;
        }
        let descriptions = is_effective.into_iter().filter(|(_, is_effective)| !is_effective);
        let mut gaps = Vec::from_iter(descriptions.map(|(description, _)| {
            format!("no occurrence of the fault `{description}` met a packet")
        }));
        gaps.extend(self.faults.iter().find(|fault| fault.lacks_successor).map(|fault| {
            format!("an occurrence of the fault `{}` found no successor", fault.description)
        }));
        // The writes of a mount's own recovery say nothing about the service.
        let is_in_window =
            |crash: &NodeCrash| !crash.is_during_recovery && crash.summary.pending_write_count > 0;
        if !self.crashes.is_empty() && !self.crashes.iter().any(is_in_window) {
            gaps.push(
                "no power loss hit a flush window: no disk of a ready node had a pending write"
                    .into(),
            );
        }
        gaps
    }

    fn count_crashes_with_pending_writes(&self) -> usize {
        self.crashes.iter().filter(|crash| crash.summary.pending_write_count > 0).count()
    }
}

impl fmt::Display for FailoverReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut write_lines = |label: &str, text: &dyn fmt::Display| {
            let labels = std::iter::once(label).chain(std::iter::repeat(""));
            labels.zip(text.to_string().lines()).try_for_each(|(label, line)| {
                writeln!(formatter, "{label:<16} {}", escape_control_characters(line))
            })
        };
        for Violation { promise, message, lost_files, .. } in &self.violations {
            write_lines("violation", &format!("{promise}: {message}"))?;
            lost_files
                .iter()
                .take(MAX_PRINTED_FILES)
                .try_for_each(|file| write_lines("  lost writes", file))?;
            if lost_files.len() > MAX_PRINTED_FILES {
                write_lines(
                    "  lost writes",
                    &format!("{} files in all, which report.json lists", lost_files.len()),
                )?;
            }
        }
        self.errors.iter().try_for_each(|error| write_lines("error", error))?;
        self.gaps.iter().try_for_each(|gap| write_lines("incomplete", gap))?;
        let checked_faults = self.faults.iter().filter(|fault| fault.is_checked);
        let mut stalls = Vec::from_iter(checked_faults.map(|fault| fault.stall_ms));
        write_lines(
            "faults",
            &format!("{} checked, {} of them failovers", stalls.len(), self.failover_count),
        )?;
        stalls.sort_by(f64::total_cmp);
        if let Some(longest) = stalls.last() {
            write_lines(
                "stall",
                &format!("median {:.0} ms, longest {longest:.0} ms", stalls[stalls.len() / 2]),
            )?;
        }
        let lossy_count =
            self.crashes.iter().filter(|crash| crash.summary.lost_write_count > 0).count();
        let (crash_count, pending_count) =
            (self.crashes.len(), self.count_crashes_with_pending_writes());
        write_lines(
            "crashes",
            &format!(
                "{crash_count}; {pending_count} had pending writes, and {lossy_count} lost some"
            ),
        )?;
        let (key_count, operation_count) =
            (self.acknowledged_key_count, self.register_operation_count);
        write_lines(
            "acknowledged",
            &format!("{key_count} keys, {operation_count} linearizable register operations"),
        )?;
        write_lines("verdict", &format!("{} after {:.1} s", self.verdict, self.wall_s))
    }
}
