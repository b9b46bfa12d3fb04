//! The result of a crash test, as `report.json` and as a summary.

use std::collections::BTreeSet;
use std::fmt;

use flushline_campaign::Verdict;
use flushline_disk::CrashSummary;
use serde::{Deserialize, Serialize};

pub(crate) const FORMAT_VERSION: u32 = 1;
const MAX_PRINTED_WRITES: usize = 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CrashTestReport {
    pub crash_test_version: u32,
    pub verdict: Verdict,
    #[serde(with = "flushline_protocol::decimal")]
    pub seed: u64,
    pub wall_s: f64,
    pub write_count: usize,
    pub window_count: usize,
    pub acknowledgement_count: usize,
    pub states: StateCounts,
    /// Why the verdict is `inconclusive`.
    pub gaps: Vec<String>,
    pub failure: Option<Failure>,
    /// The disks of `failure`. Disk N has the id N + 1.
    pub crashes: Vec<CrashSummary>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StateCounts {
    /// Distinct pairs of disk contents and acknowledgements. The checker found each reachable.
    pub checked: u64,
    pub per_s: f64,
    pub is_exhaustive: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    pub message: String,
    pub output: String,
    /// The content of `FLUSHLINE_ACKNOWLEDGED`.
    pub acknowledged: String,
    /// Unless `is_partly_reduced`, keeping any one of them makes the check pass.
    pub lost_writes: Vec<LostWrite>,
    /// The reduction was interrupted, so `lost_writes` also names no files.
    #[serde(default)]
    pub is_partly_reduced: bool,
    /// Without root, the check could not run in a new boot.
    #[serde(default)]
    pub has_same_boot: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LostWrite {
    pub disk: String,
    pub offset: u64,
    pub length: u64,
    /// The part of `length` that reached the disk. It is positive if the write was torn.
    #[serde(default)]
    pub kept_length: u64,
    /// Empty for a raw disk, file system metadata and files that exist in no examined state.
    pub files: BTreeSet<String>,
}

impl fmt::Display for LostWrite {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.kept_length > 0 {
            write!(formatter, "{} bytes are missing from the ", self.length - self.kept_length)?;
        }
        write!(formatter, "{} bytes at offset {} of {}", self.length, self.offset, self.disk)?;
        self.files.iter().try_for_each(|file| write!(formatter, ", in {file:?}"))
    }
}

impl fmt::Display for CrashTestReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut write_line =
            |label: &str, text: &dyn fmt::Display| writeln!(formatter, "{label:<16} {text}");
        if let Some(failure) = &self.failure {
            write_line("violation", &failure.message)?;
            failure
                .output
                .lines()
                .try_for_each(|line| write_line("  output", &line.escape_debug()))?;
            let lines = failure.acknowledged.lines();
            let last_line = lines
                .clone()
                .next_back()
                .map_or(String::new(), |line| format!(", ending with {line:?}"));
            write_line("  acknowledged", &format!("{} lines{last_line}", lines.count()))?;
            failure.lost_writes.iter().take(MAX_PRINTED_WRITES).try_for_each(|write| {
                write_line(
                    if write.kept_length > 0 { "  torn write" } else { "  lost write" },
                    write,
                )
            })?;
            match failure.lost_writes.len() {
                0 => write_line(
                    "  lost write",
                    &"none: the check fails even if the disk keeps all that it was sent",
                )?,
                1..=MAX_PRINTED_WRITES => {}
                count => {
                    write_line("  lost write", &format!("{count} in all, which report.json lists"))?
                }
            }
            if failure.is_partly_reduced {
                write_line("  reduction", &"unfinished, so some of these writes may not matter")?;
            }
        }
        self.gaps.iter().try_for_each(|gap| write_line("incomplete", gap))?;
        let Self { write_count, window_count, acknowledgement_count, .. } = self;
        write_line(
            "trace",
            &format!(
                "{write_count} writes, {window_count} flush windows, {acknowledgement_count} acknowledgements"
            ),
        )?;
        let StateCounts { checked, per_s, is_exhaustive } = self.states;
        write_line(
            "states",
            &format!(
                "{checked} checked ({per_s:.0}/s){}",
                if is_exhaustive { ", which are all" } else { "" }
            ),
        )?;
        write_line("verdict", &format!("{} after {:.1} s", self.verdict, self.wall_s))
    }
}
