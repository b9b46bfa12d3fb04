//! Moves batches of records through the stages.

use std::sync::Arc;
use std::time::Duration;

use flushline_history::{Event, HarnessEvent, InitialNamespace, Record, Source};
use flushline_protocol::{ShardId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::audit::TransactionAudit;
use crate::execution::advance_executors;
use crate::final_checks::FinalChecks;
use crate::router::Router;
use crate::rule::Findings;
use crate::shard::ShardChecker;
use crate::workers::{Stage, Workers};
use crate::{CheckReport, Progress};

/// Records per batch and shard. Batches depend on nothing else, so neither does the report.
const BATCH_SIZE: usize = 1024;

/// What the checker must know besides the history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Config {
    pub shard_count: u16,
    pub replica_count: u8,
    /// How much later than its effect a cause may appear in another machine's stream.
    pub clock_uncertainty: Duration,
    /// A shard cannot be low on space before one of its disks is written at or above this sector.
    pub min_full_sector: u64,
}

/// Checks one history, which starts with empty logs on the initial namespace.
///
/// With threads, the caller fills one batch while the router has the previous one and the shards
/// the one before.
pub struct Checker {
    config: Config,
    workers: Workers,
    batch: Vec<(Source, Record)>,
    router: Stage<Router>,
    cluster: Stage<Cluster>,
    progress: Progress,
    findings: Findings,
}

struct Cluster {
    shards: Vec<ShardChecker>,
    transactions: TransactionAudit,
}

impl Checker {
    /// Checks on the calling thread.
    pub fn new(config: Config, initial: Arc<dyn InitialNamespace>) -> Self {
        let build_shard = |shard| ShardChecker::new(ShardId(shard), &config, initial.clone());
        let shards = (0..config.shard_count).map(build_shard).collect();
        Self {
            workers: Workers::default(),
            batch: Vec::new(),
            router: Stage::new(Router::new(&config)),
            cluster: Stage::new(Cluster { shards, transactions: TransactionAudit::default() }),
            progress: Progress::default(),
            findings: Findings::default(),
            config,
        }
    }

    /// Spreads the work over up to `thread_count` threads. The report does not depend on that count.
    pub fn with_threads(self, thread_count: usize) -> Self {
        let useful_count = 2 + usize::from(self.config.shard_count) / 4;
        Self { workers: Workers::new(thread_count.min(useful_count)), ..self }
    }

    /// Adds the next record of the history, merged by time.
    #[inline]
    pub fn push_record(&mut self, source: Source, record: Record) {
        if let Event::Harness(HarnessEvent::RecordsLost { reason }) = &record.event {
            self.mark_incomplete(reason.clone());
        }
        self.batch.push((source, record));
        if self.batch.len() == BATCH_SIZE * usize::from(self.config.shard_count) {
            self.advance_pipeline();
        }
    }

    /// Declares that records are missing, for example because an agent was lost. The report then
    /// keeps only the violations that no missing record could explain. A run that merely stops
    /// early needs no such call.
    pub fn mark_incomplete(&mut self, reason: String) {
        self.findings.report_gap(reason);
    }

    /// Returns the counts so far, which lag behind the records pushed.
    pub fn get_progress(&self) -> Progress {
        self.progress
    }

    fn advance_pipeline(&mut self) {
        let (router, cluster) = (self.router.wait_until_idle(), self.cluster.wait_until_idle());
        self.progress = cluster.measure_progress(router);
        cluster.take_inputs(router);
        std::mem::swap(&mut router.batch, &mut self.batch);
        let (now, workers) = (router.now, self.workers.clone());
        self.cluster
            .start_task(&self.workers, move |cluster| cluster.process_inputs(Some(now), &workers));
        self.router.start_task(&self.workers, Router::route_batch);
    }

    pub fn finish(self) -> CheckReport {
        let Self { config, workers, findings, .. } = self;
        let (mut router, mut cluster) = (self.router.into_value(), self.cluster.into_value());
        router.batch = self.batch;
        router.route_batch();
        router.abandon_operations();
        cluster.take_inputs(&mut router);
        cluster.process_inputs(None, &workers);
        let Cluster { shards, transactions } = cluster;
        let is_incomplete = !findings.gaps.is_empty();
        FinalChecks { config, workers, router, shards, transactions, findings, is_incomplete }
            .build_report()
    }
}

impl Cluster {
    fn take_inputs(&mut self, router: &mut Router) {
        for (shard, inbox) in self.shards.iter_mut().zip(&mut router.inboxes) {
            std::mem::swap(&mut shard.inbox, inbox);
        }
    }

    /// `now` is the time of the latest input, or `None` after the last one.
    fn process_inputs(&mut self, now: Option<Timestamp>, workers: &Workers) {
        workers.map_items(&mut self.shards, |shard| shard.process_inbox(now));
        for entry in self.shards.iter_mut().flat_map(|shard| shard.transaction_entries.drain(..)) {
            self.transactions.add_entry(entry);
        }
        let mut executors: Vec<_> =
            self.shards.iter_mut().map(|shard| &mut shard.executor).collect();
        advance_executors(&mut executors, workers);
    }

    fn measure_progress(&self, Router { clients, .. }: &Router) -> Progress {
        let counts = self.shards.iter().flat_map(|shard| shard.executor.checked_counts.values());
        let findings =
            self.shards.iter().flat_map(|shard| [&shard.findings, &shard.executor.findings]);
        let findings = findings.chain([&clients.findings, &self.transactions.findings]);
        Progress {
            checked_count: counts.chain(clients.counts.by_kind.values()).sum(),
            violation_count: findings.map(Findings::count_occurrences).sum(),
        }
    }
}
