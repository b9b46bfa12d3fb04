//! The terminal summary of a report. It leaves out what the run did not measure.

use std::fmt;
use std::time::Duration;

use super::starvation::find_most_starved_machine;
use super::{Operations, Report, Verdict};
use crate::FaultRecord;

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut rows = self.list_measurements();
        rows.extend(
            self.load.iter().map(|(name, summary)| ("load", format!("{name:?}: {summary}"))),
        );
        rows.extend(self.describe_time());
        rows.extend(self.coverage.describe_groups());
        rows.extend(self.list_findings());
        for (label, text) in rows {
            writeln!(formatter, "{label:<16} {}", escape_control_characters(text))?;
        }
        Ok(())
    }
}

/// Replaces the characters that control a terminal, or that XML or HTML forbids even as entities,
/// by escapes such as `\u{1b}`.
pub fn escape_control_characters(text: impl fmt::Display) -> String {
    let mut escaped = String::new();
    for character in text.to_string().chars() {
        let is_noncharacter = matches!(character, '\u{fffe}' | '\u{ffff}');
        if is_noncharacter || (character.is_control() && character != '\n') {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

impl Operations {
    /// Counts the arrivals that the load processes did not offer.
    pub(super) fn count_dropped(&self) -> u64 {
        self.scheduled - self.offered
    }

    pub fn describe_failures(&self) -> String {
        let Self { timed_out, refused, lost, provisional_lost, .. } = self;
        let dropped_count = self.count_dropped();
        format!(
            "{timed_out} timed out, {refused} refused, {dropped_count} not offered, {lost} mutations \
             lost ({provisional_lost} after a provisional reply)"
        )
    }
}

impl Report {
    fn describe_faults(&self) -> String {
        let Self { faults, coverage, planned_fault_count, .. } = self;
        if faults.iter().any(FaultRecord::is_external) {
            return format!(
                "{} outages observed, {} of a whole shard; {} machine restarts",
                faults.len(),
                coverage.whole_shard_outages,
                coverage.machine_restarts
            );
        }
        let effective_count = self.count_effective_faults();
        let mut text = format!(
            "{effective_count} of {planned_fault_count} effective, in {} attempts",
            faults.len()
        );
        text.extend(
            self.find_max_fault_delay_s().map(|delay_s| format!("; at most {delay_s:.1} s late")),
        );
        text
    }

    fn describe_backups(&self) -> String {
        let flushline_checker::BackupCounts { verified, with_in_doubt_transaction } =
            self.measurements.backups;
        format!(
            "{verified} restored and verified, {with_in_doubt_transaction} with a transaction in doubt"
        )
    }

    fn list_measurements(&self) -> Vec<(&'static str, String)> {
        let Self { operations, coverage, storage, cpu_s, healthy_latency_ms: healthy, .. } = self;
        let campaign = format!("{}, seed {}", self.campaign.escape_debug(), self.seed);
        let failovers = format!(
            "{} verified, {} spurious elections",
            self.failover_count, self.spurious_election_count
        );
        let crashes = format!(
            "{} disks, {} lost writes",
            self.crashes.len(),
            self.count_crashes_losing_writes()
        );
        let counts = format!(
            "{} offered, {} completed ({:.0}/s), {} checked",
            operations.offered, operations.completed, operations.per_s, operations.checked
        );
        let healthy_latency =
            format!("{} ({:.0}% of operations)", healthy.percentiles, 100.0 * healthy.fraction);
        let maxima = format!(
            "{} parked waiters, lock chain depth {}, {} pending writes",
            coverage.parked_waiters, coverage.lock_chain_depth, coverage.pending_writes
        );
        let files =
            format!("{} files, {:.0} bytes each", storage.file_count, storage.bytes_per_file);
        let servers = format!(
            "at most {} threads and {} MiB each",
            coverage.server_threads,
            storage.max_server_rss_bytes >> 20
        );
        let cpu = format!(
            "{:.1} s in servers, {:.1} s in load processes, {:.1} s in agents, {:.1} s in the \
             controller, {:.1} s in total",
            cpu_s.servers, cpu_s.load, cpu_s.agents, cpu_s.controller, cpu_s.total
        );
        let overload = self.overload.map(|overload| overload.to_string()).unwrap_or_default();
        let starvation =
            find_most_starved_machine(&self.starvation, |period| period.end - period.start);
        let starved_time = starvation.map_or(Duration::ZERO, |(total, _)| total);
        let rows = [
            ("campaign", campaign, true),
            ("faults", self.describe_faults(), true),
            ("failovers", failovers, true),
            ("crashes", crashes, !self.crashes.is_empty()),
            ("backups", self.describe_backups(), self.measurements.backups.verified > 0),
            ("operations", counts, true),
            ("without result", operations.describe_failures(), true),
            ("highest rate", overload, self.overload.is_some()),
            ("stall", self.stall_ms.to_string(), self.stall_ms.count > 0),
            (
                "no-quorum stall",
                self.quorum_loss_stall_ms.to_string(),
                self.quorum_loss_stall_ms.count > 0,
            ),
            ("latency", self.latency_ms.to_string(), self.latency_ms.count > 0),
            ("net of outages", self.net_latency_ms.to_string(), self.failover_count > 0),
            ("stripe wait", self.stripe_wait_ms.to_string(), self.stripe_wait_ms.count > 0),
            ("healthy latency", healthy_latency, healthy.percentiles.count > 0),
            ("coverage", maxima, true),
            ("storage", files, storage.file_count > 0),
            ("servers", servers, coverage.server_threads > 0),
            (
                "starvation",
                format!("{starved_time:.1?} in total on the most affected machine"),
                !starved_time.is_zero(),
            ),
            ("cpu", cpu, cpu_s.total > 0.0),
            (
                "trace digest",
                self.trace_digest.clone().unwrap_or_default(),
                self.trace_digest.is_some(),
            ),
        ];
        rows.into_iter()
            .filter_map(|(label, text, is_shown)| is_shown.then_some((label, text)))
            .collect()
    }

    /// Returns the reasons for a verdict other than `pass`, each with a label.
    pub fn list_problems(&self) -> impl Iterator<Item = (&'static str, String)> {
        let violations = self.violations.iter().map(|violation| {
            let text = format!("{} ({}): {}", violation.promise, violation.rule, violation.message);
            ("violation", text)
        });
        // A run that ends early at a violation or an error misses requirements only for that reason.
        let is_inconclusive = self.verdict == Verdict::Inconclusive;
        let missed =
            self.requirements.iter().filter(move |result| is_inconclusive && !result.is_met);
        // The reason for an early end comes first, and causes the other gaps.
        let gap_count = if self.abort_reason.is_some() { 1 } else { self.gaps.len() };
        let errors = self.errors.iter().map(|error| ("error", error.clone()));
        errors
            .chain(violations)
            .chain(self.gaps.iter().take(gap_count).map(|gap| ("incomplete", gap.clone())))
            .chain(missed.map(|result| ("missed", result.to_string())))
    }

    fn list_findings(&self) -> impl Iterator<Item = (&'static str, String)> {
        let command = (self.verdict != Verdict::Pass).then(|| ("command", self.command.clone()));
        let verdict = ("verdict", format!("{} after {:.1} s", self.verdict, self.wall_s));
        let advice = self.advice.iter().map(|advice| ("advice", advice.to_string()));
        self.list_problems().chain(advice).chain(command).chain([verdict])
    }
}
