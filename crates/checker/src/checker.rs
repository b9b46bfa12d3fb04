//! Drives the stages, and assembles the report.

use std::sync::Arc;
use std::time::Duration;

use flushline_history::{Event, HarnessEvent, InitialNamespace, Record, Source};
use flushline_protocol::{ShardId, Timestamp};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::audit::TransactionAudit;
use crate::execution::advance_executors;
use crate::router::Router;
use crate::rule::Findings;
use crate::shard::ShardChecker;
use crate::tree::check_tree;
use crate::workers::Workers;
use crate::{CheckReport, CrashSummary, Measurements, Progress, Violation};

/// Records per batch and shard. Batches depend on nothing else, so neither does the report.
const BATCH_SIZE: u64 = 2048;

/// What the checker must know besides the history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Config {
    pub shard_count: u16,
    pub replica_count: u8,
    /// How much later than its effect a cause may appear in another machine's stream.
    pub clock_uncertainty: Duration,
}

/// Checks one history, which starts with empty logs on the initial namespace.
pub struct Checker {
    config: Config,
    workers: Workers,
    router: Router,
    shards: Vec<ShardChecker>,
    transactions: TransactionAudit,
    findings: Findings,
    now: Timestamp,
    record_count: u64,
    batch_record_count: u64,
    /// The time of the last record of each stream.
    stream_ends: FxHashMap<Source, Timestamp>,
    is_incomplete: bool,
}

impl Checker {
    /// Checks on the calling thread.
    pub fn new(config: Config, initial: Arc<dyn InitialNamespace>) -> Self {
        let shards = (0..config.shard_count).map(ShardId);
        Self {
            workers: Workers::default(),
            router: Router::new(&config),
            shards: shards
                .map(|shard| ShardChecker::new(shard, &config, initial.clone()))
                .collect(),
            transactions: TransactionAudit::default(),
            findings: Findings::default(),
            now: Timestamp(0),
            record_count: 0,
            batch_record_count: 0,
            stream_ends: FxHashMap::default(),
            is_incomplete: false,
            config,
        }
    }

    /// Spreads the work over `thread_count` threads. The report does not depend on that count.
    pub fn with_threads(self, thread_count: usize) -> Self {
        Self { workers: Workers::new(thread_count.min(self.shards.len())), ..self }
    }

    /// Adds the next record of the history, merged by time.
    pub fn push_record(&mut self, source: Source, record: Record) {
        self.now = self.now.max(record.time);
        self.stream_ends.insert(source, record.time);
        if let Event::Harness(HarnessEvent::RecordsLost { reason }) = &record.event {
            self.mark_incomplete(reason.clone());
        }
        self.router.route_record(source, record);
        self.record_count += 1;
        self.batch_record_count += 1;
        if self.batch_record_count == BATCH_SIZE * u64::from(self.config.shard_count) {
            self.process_batch(Some(self.now));
        }
    }

    /// Declares that records are missing, for example because an agent was lost. The report then
    /// keeps only the violations that no missing record could explain.
    pub fn mark_incomplete(&mut self, reason: String) {
        self.is_incomplete = true;
        self.findings.report_gap(reason);
    }

    /// Returns the counts so far, which lag behind the records pushed.
    pub fn get_progress(&self) -> Progress {
        let clients = &self.router.clients;
        let counts = self.shards.iter().flat_map(|shard| shard.executor.checked_counts.values());
        let findings =
            self.shards.iter().flat_map(|shard| [&shard.findings, &shard.executor.findings]);
        let findings = findings.chain([&clients.findings, &self.transactions.findings]);
        Progress {
            checked_count: counts.chain(clients.counts.by_kind.values()).sum(),
            violation_count: findings.map(Findings::count_occurrences).sum(),
        }
    }

    /// `now` is `None` for the last batch.
    fn process_batch(&mut self, now: Option<Timestamp>) {
        self.batch_record_count = 0;
        for (shard, inbox) in self.shards.iter_mut().zip(&mut self.router.inboxes) {
            std::mem::swap(&mut shard.inbox, inbox);
        }
        self.workers.map_items(&mut self.shards, |shard| shard.process_inbox(now));
        for entry in self.shards.iter_mut().flat_map(|shard| shard.transaction_entries.drain(..)) {
            self.transactions.add_entry(entry);
        }
        let mut executors: Vec<_> =
            self.shards.iter_mut().map(|shard| &mut shard.executor).collect();
        advance_executors(&mut executors, &self.workers);
    }

    pub fn finish(mut self) -> CheckReport {
        self.router.abandon_operations(self.now);
        self.process_batch(None);
        self.check_final_state();
        let measurements = self.take_measurements();
        let mut violations = self.take_violations();
        for violation in &mut violations {
            self.add_context(violation, &measurements.crashes);
        }
        CheckReport { violations, gaps: self.findings.gaps, measurements }
    }

    fn check_final_state(&mut self) {
        if let Some(index) = self.shards.iter().position(|shard| shard.log.has_gap()) {
            self.mark_incomplete(format!("no replica of s{index} recorded some committed entries"));
        }
        let statuses = &self.router.final_statuses;
        if !self.shards.iter().any(|shard| shard.log.is_divergent) {
            self.transactions
                .check_remainder(self.now, |shard| statuses.claims_nothing_in_doubt(shard));
        }
        let is_drained = self.shards.iter().all(|shard| shard.executor.is_drained());
        if !is_drained {
            let reason = "re-execution ended at a violation or an unresolved transaction, so later \
                          results and the final scans are unchecked";
            self.findings.report_gap(reason.into());
        }
        for shard in (0..self.config.shard_count).map(ShardId) {
            statuses.check_shard(shard, &mut self.findings);
        }
        if is_drained {
            self.workers.map_items(&mut self.shards, ShardChecker::check_final_state);
            let states: Vec<_> = self.shards.iter().map(|shard| &shard.executor.state).collect();
            self.findings.merge_findings(check_tree(&states, self.now, &self.workers));
        }
    }

    fn take_measurements(&mut self) -> Measurements {
        let mut measurements = self.router.take_measurements();
        measurements.record_count = self.record_count;
        let operations = &mut measurements.operations;
        for shard in &mut self.shards {
            measurements.crashes.extend(shard.take_crashes());
            operations.cross_shard += shard.executor.cross_shard_count;
            for (&kind, count) in &shard.executor.checked_counts {
                *operations.by_kind.entry(kind).or_default() += count;
            }
        }
        operations.checked = operations.by_kind.values().sum();
        measurements.crashes.sort_by_key(|crash| (crash.time, crash.crash_id));
        measurements
    }

    fn take_violations(&mut self) -> Vec<Violation> {
        let shards = self.shards.iter_mut();
        let parts = shards.flat_map(|shard| [&mut shard.findings, &mut shard.executor.findings]);
        for part in
            parts.chain([&mut self.router.clients.findings, &mut self.transactions.findings])
        {
            self.findings.merge_findings(std::mem::take(part));
        }
        let mut violations = self.findings.take_violations();
        if self.is_incomplete {
            // Every stream that exists is complete up to its last record.
            let streams = self.stream_ends.iter().filter(|(source, _)| **source != Source::Harness);
            let complete_until = streams.map(|(_, &end)| end).min().unwrap_or_default();
            violations.retain(|violation| {
                let is_before_loss =
                    violation.time + self.config.clock_uncertainty < complete_until;
                violation.rule.needs_no_other_record()
                    || (is_before_loss && !violation.rule.needs_every_stream())
            });
        }
        violations
    }

    /// Adds the faults and the crash that preceded `violation` on its shard.
    fn add_context(&self, violation: &mut Violation, crashes: &[CrashSummary]) {
        let Some(shard) = violation.shard else { return };
        let is_earlier =
            |crash: &&CrashSummary| crash.replica.shard == shard && crash.time <= violation.time;
        let earlier = crashes.iter().filter(is_earlier);
        violation.crash = earlier.max_by_key(|crash| (crash.time, !crash.is_reachable)).cloned();
        let start = violation.evidence.first().map_or(violation.time, |step| step.time);
        let mut evidence = self.router.faults.explain_actions(shard, start..=violation.time);
        evidence.append(&mut violation.evidence);
        evidence.sort_by_key(|step| step.time);
        violation.evidence = evidence;
    }
}
