//! Moves windows of records through the stages.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use flushline_history::{
    InitialNamespace, Record, RunDirectory, Source, StreamError, StreamFollower,
};
use flushline_protocol::{ReplicaId, ShardId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::audit::TransactionAudit;
use crate::execution::{SnapshotAudit, advance_executors};
use crate::final_checks::FinalChecks;
use crate::merge::{Batch, take_batch};
use crate::model::ShardState;
use crate::partition::{END_OF_TIME, Partition, to_partition_key};
use crate::router::Router;
use crate::rule::Findings;
use crate::shard::{ShardChecker, ShardInput};
use crate::spill::{SpillConfig, SpillContext};
use crate::workers::{Stage, Workers};
use crate::{CheckReport, Progress};

/// Windows end at the multiples of this. They depend on nothing else, so neither does the report.
const WINDOW_NS: u64 = 32_000_000;
/// Re-execution comes in bursts, since it waits briefly for slow operations. The earlier stages can
/// run this far ahead meanwhile.
const MAX_QUEUED_WINDOWS: usize = 8;
/// Per window. A simulated scan takes no time, so a window would otherwise hold all scans at once.
const MAX_PUSHED_SCAN_RECORDS: u64 = 4096;

/// What the checker must know besides the history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Config {
    /// Includes the shards that the run may add.
    pub shard_count: u16,
    pub initial_shard_count: u16,
    pub replica_count: u8,
    /// How much later than its effect a cause may appear in another machine's stream.
    pub clock_uncertainty: Duration,
    /// A shard cannot be low on space before one of its disks is written at or above this sector.
    pub min_full_sector: u64,
    /// How long one flush and one message may take together: the sum of their configured p99s.
    pub hop_time: Duration,
}

/// Checks one history, which starts with empty logs on the initial namespace.
///
/// With threads, the partitions decode one window while the router has the previous one and the
/// shards the one before.
pub struct Checker {
    config: Config,
    spill: SpillContext,
    /// For the partitions and the router.
    input_workers: Workers,
    /// For the shards. In a shared pool, a thread that waits inside a round of re-execution would
    /// take on a long task of another stage, and delay every later round.
    workers: Workers,
    /// In the order of their keys, which is that of records with equal times.
    partitions: Vec<Partition>,
    window_end: Timestamp,
    router: Stage<Router>,
    /// The part of the router's window that goes from partitions directly to shards. Absent if the
    /// router has no window.
    shard_batches: Option<ShardBatches>,
    /// Routed while the shards were busy.
    queued_windows: Vec<Window>,
    cluster: Stage<Cluster>,
    progress: Progress,
    expected_record_count: u64,
    are_streams_unfinished: bool,
    /// The directory of the followed streams, and whether those of replicas are audit streams.
    followed: Option<(RunDirectory, bool)>,
    is_following: bool,
    /// New members whose streams do not exist yet.
    learners: BTreeSet<ReplicaId>,
}

type ShardBatches = Vec<(ShardId, Batch<ShardInput>)>;

/// The input of all shards.
struct Window {
    batches: ShardBatches,
    /// The time of the latest record, or `None` after the last one.
    now: Option<Timestamp>,
}

struct Cluster {
    shards: Vec<ShardChecker>,
    transactions: TransactionAudit,
    snapshots: SnapshotAudit,
}

impl Checker {
    /// Checks on the calling thread.
    ///
    /// # Panics
    ///
    /// Unless `initial` has `config.initial_shard_count` shards. The model would otherwise start
    /// from another state than the servers, and report false violations.
    pub fn new(config: Config, initial: Arc<dyn InitialNamespace>, spill: SpillConfig) -> Self {
        assert_eq!(
            initial.count_shards(),
            config.initial_shard_count,
            "the shard count of the initial namespace must equal config.initial_shard_count"
        );
        let spill = SpillContext::new(spill);
        let build_state = |shard| ShardState::new(ShardId(shard), initial.clone(), spill.clone());
        let build_shard = |shard| ShardChecker::new(build_state(shard), &config);
        let shards = (0..config.shard_count).map(build_shard).collect();
        Self {
            input_workers: Workers::default(),
            workers: Workers::default(),
            partitions: Vec::new(),
            window_end: Timestamp(0),
            shard_batches: None,
            queued_windows: Vec::new(),
            router: Stage::new(Router::new(&config)),
            cluster: Stage::new(Cluster {
                shards,
                transactions: TransactionAudit::new(config.clock_uncertainty),
                snapshots: SnapshotAudit::new(config.clock_uncertainty),
            }),
            progress: Progress::default(),
            expected_record_count: 0,
            are_streams_unfinished: false,
            followed: None,
            is_following: true,
            learners: BTreeSet::new(),
            config,
            spill,
        }
    }

    /// Spreads the work over up to `thread_count` threads. The report does not depend on that count.
    pub fn with_threads(self, thread_count: usize) -> Self {
        if thread_count < 2 {
            return self;
        }
        let limit = usize::from(self.config.shard_count);
        let [input_workers, workers] = [thread_count / 2, thread_count.div_ceil(2)]
            .map(|count| Workers::new(count.min(limit)));
        Self { input_workers, workers, ..self }
    }

    /// Adds the next record of a history that is not read from files, merged by time.
    pub fn push_record(&mut self, source: Source, Record { time, event }: Record) {
        if time >= self.window_end {
            self.start_window(time);
        }
        let decoder = &mut self.find_partition(source).decoder;
        decoder.add_event(time, event);
        if matches!(source, Source::Scan(_)) && decoder.record_count == MAX_PUSHED_SCAN_RECORDS {
            self.start_window(time);
        }
    }

    /// Reads the streams of `sources` while they are written. They need not exist yet. A replica has
    /// either its audit stream or its server and disk streams. Those of new members are added.
    pub fn follow_streams(
        &mut self,
        directory: &RunDirectory,
        sources: impl IntoIterator<Item = Source>,
    ) {
        for source in sources {
            self.followed.get_or_insert_with(|| (directory.clone(), false)).1 |=
                matches!(source, Source::Audit(_));
            self.add_stream(source, directory.stream_path(source));
        }
    }

    /// Returns whether the streams of a new member have appeared.
    fn follow_learners(&mut self) -> bool {
        self.learners.extend(
            self.partitions
                .iter_mut()
                .flat_map(|partition| partition.decoder.outputs.learners.drain(..)),
        );
        let is_followed = |replica| {
            self.partitions
                .binary_search_by_key(&Source::Server(replica), |partition| partition.key)
                .is_ok()
        };
        self.learners.retain(|&replica| !is_followed(replica));
        let Some((directory, is_audited)) = &self.followed else { return false };
        let mut streams = Vec::new();
        for &replica in &self.learners {
            // A disk's stream exists before that of its server, if at all.
            let sources = if *is_audited {
                &[Source::Audit(replica)][..]
            } else {
                &[Source::Server(replica), Source::Disk(replica)]
            };
            let paths = sources.iter().map(|&source| (source, directory.stream_path(source)));
            streams.extend(paths.take_while(|(_, path)| path.exists()));
        }
        let has_appeared = !streams.is_empty();
        streams.into_iter().for_each(|(source, path)| self.add_stream(source, path));
        has_appeared
    }

    /// Declares that the writers of the followed streams have stopped.
    pub fn stop_following(&mut self) {
        self.is_following = false;
        self.partitions.iter_mut().for_each(|partition| partition.streams.stop_following());
    }

    /// Adds the streams of `directory` other than the followed ones, which must have been read to
    /// their end. An audit stream stands in only for a server stream that is missing or unfinished.
    pub fn add_finished_streams(&mut self, directory: &RunDirectory) -> Result<(), StreamError> {
        let mut streams = directory.open_streams()?;
        let followed: BTreeSet<_> = self.partitions.iter().map(|partition| partition.key).collect();
        streams.retain(|stream| !followed.contains(&to_partition_key(stream.source())));
        let is_audit = |source: &Source| matches!(source, Source::Audit(_));
        let sources = streams.iter().map(|stream| stream.source());
        let mut audited: BTreeSet<_> = sources.filter(is_audit).map(to_partition_key).collect();
        for stream in streams.iter().filter(|stream| stream.is_finished()) {
            audited.remove(&stream.source());
        }
        for stream in streams {
            let source = stream.source();
            if is_audit(&source) == audited.contains(&to_partition_key(source)) {
                self.add_stream(source, stream.path().to_owned());
            }
        }
        self.stop_following();
        self.window_end = Timestamp(0);
        Ok(())
    }

    fn add_stream(&mut self, source: Source, path: PathBuf) {
        let mut stream = StreamFollower::new(path);
        if !self.is_following {
            stream.stop_following();
        }
        self.find_partition(source).streams.add_stream(source, stream);
    }

    fn find_partition(&mut self, source: Source) -> &mut Partition {
        let key = to_partition_key(source);
        let index = self.partitions.partition_point(|partition| partition.key < key);
        if self.partitions.get(index).is_none_or(|partition| partition.key != key) {
            self.partitions.insert(index, Partition::new(key, &self.config, &self.spill));
        }
        &mut self.partitions[index]
    }

    /// Reads the next window of the streams. Returns false at their end or, while following, until
    /// the slowest writer has passed the window.
    pub fn read_window(&mut self) -> Result<bool, StreamError> {
        let end = self.window_end;
        let read_partition = |partition: &mut Partition| partition.read_before(end);
        let mut next_time = END_OF_TIME;
        for time in self.input_workers.map_items(&mut self.partitions, read_partition) {
            next_time = next_time.min(time?);
        }
        if self.follow_learners() {
            return self.read_window();
        }
        if next_time >= end {
            self.start_window(next_time);
        } else {
            self.drain_pipeline();
        }
        Ok((end..END_OF_TIME).contains(&next_time))
    }

    /// Declares that records are missing, for example because an agent was lost. The report then
    /// keeps only the violations that no missing record could explain. A run that merely stops
    /// early needs no such call.
    pub fn mark_incomplete(&mut self, reason: String) {
        self.router.wait_until_idle().findings.report_gap(reason);
    }

    /// Makes the history incomplete if it turns out to have fewer records than `record_count`.
    pub fn expect_records(&mut self, record_count: u64) {
        self.expected_record_count = record_count;
    }

    /// Declares that the run was killed, so that each stream may end at a different time.
    pub fn expect_unfinished_streams(&mut self) {
        self.are_streams_unfinished = true;
    }

    /// Returns the counts so far, which lag by some windows while records keep arriving.
    pub fn get_progress(&self) -> Progress {
        self.progress
    }

    /// Passes every window to the next stage, and opens the one that contains `time`.
    fn start_window(&mut self, time: Timestamp) {
        self.window_end = get_window_end(time);
        self.partitions.iter_mut().for_each(|partition| partition.decoder.end_window());
        // Only a live check visits empty windows, so they must have no effect.
        if self.partitions.iter().all(|partition| partition.decoder.outputs.is_empty()) {
            return self.drain_pipeline();
        }
        self.pass_window_to_shards(MAX_QUEUED_WINDOWS);
        let (router, shard_batches) =
            (self.router.wait_until_idle(), self.shard_batches.insert(Vec::new()));
        for Partition { key, decoder, .. } in &mut self.partitions {
            router.batches.push(take_batch(&mut decoder.outputs.router));
            if let Source::Clients(index) = *key {
                router.clients.add_batch(index, take_batch(&mut decoder.outputs.clients));
            }
            if let Some(replica) = decoder.replica {
                shard_batches.push((replica.shard, take_batch(&mut decoder.outputs.shard)));
            }
        }
        let workers = self.input_workers.clone();
        self.router.start_task(&self.input_workers, move |router| router.route_window(&workers));
    }

    fn pass_window_to_shards(&mut self, max_queued_count: usize) {
        let router = self.router.wait_until_idle();
        if let Some(mut batches) = self.shard_batches.take() {
            batches.extend(router.take_inboxes());
            self.queued_windows.push(Window { batches, now: Some(router.now) });
        }
        if self.queued_windows.len() > max_queued_count || self.cluster.is_idle() {
            self.progress = self.cluster.wait_until_idle().measure_progress(router);
            let (windows, workers) =
                (std::mem::take(&mut self.queued_windows), self.workers.clone());
            self.cluster.start_task(&self.workers, move |cluster| {
                windows.into_iter().for_each(|window| cluster.process_window(window, &workers));
            });
        }
    }

    /// Makes the progress cover every complete window, since a violation may be the last activity.
    fn drain_pipeline(&mut self) {
        if self.shard_batches.is_some() {
            self.pass_window_to_shards(0);
            self.progress =
                self.cluster.wait_until_idle().measure_progress(self.router.wait_until_idle());
        }
    }

    pub fn finish(mut self) -> CheckReport {
        self.start_window(END_OF_TIME);
        self.drain_pipeline();
        let Self { config, workers, spill, expected_record_count, .. } = self;
        let (mut router, mut cluster) = (self.router.into_value(), self.cluster.into_value());
        router.abandon_operations();
        cluster.process_window(
            Window { batches: router.take_inboxes().collect(), now: None },
            &workers,
        );
        let Cluster { shards, transactions, .. } = cluster;
        let mut findings = std::mem::take(&mut router.findings);
        if router.record_count < expected_record_count {
            findings.report_gap(format!(
                "the history has {} of the run's {expected_record_count} records",
                router.record_count
            ));
        }
        if self.are_streams_unfinished {
            findings.report_gap("the run was killed before it had finished its history".to_owned());
        }
        let is_incomplete = !findings.gaps.is_empty();
        FinalChecks {
            config,
            workers,
            spill,
            router,
            shards,
            transactions,
            findings,
            is_incomplete,
        }
        .build_report()
    }
}

fn get_window_end(time: Timestamp) -> Timestamp {
    Timestamp((time.0 - time.0 % WINDOW_NS).saturating_add(WINDOW_NS))
}

impl Cluster {
    fn process_window(&mut self, Window { batches, now }: Window, workers: &Workers) {
        for (shard, batch) in batches {
            self.shards[usize::from(shard.0)].inbox.push(batch);
        }
        workers.map_items(&mut self.shards, |shard| shard.process_inbox(now));
        self.transactions
            .add_retirements(self.shards.iter_mut().flat_map(|shard| shard.retirements.drain(..)));
        for entry in self.shards.iter_mut().flat_map(|shard| shard.transaction_entries.drain(..)) {
            self.transactions.add_entry(entry);
        }
        let mut executors: Vec<_> =
            self.shards.iter_mut().map(|shard| &mut shard.executor).collect();
        advance_executors(&mut executors, workers);
        self.snapshots.check_snapshots(&mut executors);
    }

    fn measure_progress(&self, router: &Router) -> Progress {
        let clients = &router.clients;
        let counts =
            self.shards.iter().flat_map(|shard| shard.executor.verdicts.counts.by_kind.values());
        let findings = self
            .shards
            .iter()
            .flat_map(|shard| [&shard.findings, &shard.executor.verdicts.findings]);
        let findings =
            findings.chain([&router.findings, &clients.findings, &self.transactions.findings]);
        Progress {
            checked_count: counts.sum::<u64>() + clients.count_checked_fsyncs(),
            violation_count: findings.map(Findings::count_occurrences).sum(),
        }
    }
}
