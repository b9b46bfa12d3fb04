//! Moves windows of records through the stages.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use flushline_history::{
    ClockMap, InitialNamespace, Record, RunDirectory, Source, StreamError, StreamFollower,
};
use flushline_protocol::{ReplicaId, ShardId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::cluster::{Cluster, Window};
use crate::exchange::{Exchange, NodeId, Scope};
use crate::final_checks::{FinalChecks, NodeSummary};
use crate::final_state::{RunEnd, check_final_state};
use crate::merge::take_batch;
use crate::model::ShardState;
use crate::partition::{END_OF_TIME, Partition, WINDOW_NS, to_partition_key};
use crate::routing::Routing;
use crate::scan::ScanDigester;
use crate::shard::ShardChecker;
use crate::spill::{SpillConfig, SpillContext};
use crate::workers::{Stage, Workers};
use crate::{CheckReport, Progress};

/// Re-execution comes in bursts, since it waits briefly for slow operations. The earlier stages can
/// run this far ahead meanwhile.
const MAX_QUEUED_WINDOWS: usize = 3;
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
    /// How long all operations that can be pending take one after another, if the load has a bound.
    pub max_backlog_time: Option<Duration>,
    /// Whether the cache of a leader can be too small for the sessions of the run.
    pub may_drop_sessions: bool,
    /// Whether shards may refuse a transaction before it has waited for the documented time, because of a
    /// shrunk limit or a jump of their clocks.
    pub has_early_refusals: bool,
    /// Whether the servers record each wait for a lock.
    pub has_lock_records: bool,
    /// Whether the time of an entry is that at which the controller read its label, any time after it was saved.
    pub has_polled_entries: bool,
}

/// Checks one history, which starts with empty logs on the initial namespace.
///
/// With threads, the partitions decode one window while the router has the previous one and the
/// shards the one before.
pub struct Checker {
    config: Config,
    initial: Arc<dyn InitialNamespace>,
    exchange: Exchange,
    spill: SpillContext,
    workers: Workers,
    /// In the order of their keys, which is that of records with equal times.
    partitions: Vec<Partition>,
    window_end: Timestamp,
    /// Converts the times of the streams.
    pub(crate) clock: ClockMap,
    routing: Stage<Routing>,
    /// Whether `routing` has a window that is not queued yet.
    has_routed_window: bool,
    /// Routed while the shards were busy.
    queued_windows: Vec<Window>,
    cluster: Stage<Cluster>,
    progress: Progress,
    /// Whether `cluster` has started a window that `progress` lacks.
    is_progress_outdated: bool,
    expected_record_count: u64,
    are_streams_unfinished: bool,
    /// The directory of the followed streams.
    followed: Option<RunDirectory>,
    is_following: bool,
    /// The directory of the scans that are read for their digests, until those are compared.
    digested_scans: Option<RunDirectory>,
    /// New members whose streams do not exist yet.
    learners: BTreeSet<ReplicaId>,
}

impl Checker {
    /// Checks on the calling thread.
    ///
    /// # Panics
    ///
    /// Unless `initial` has `config.initial_shard_count` shards. The model would otherwise start
    /// from another state than the servers, and report false violations.
    pub fn new(config: Config, initial: Arc<dyn InitialNamespace>, spill: SpillConfig) -> Self {
        Self::for_node(config, initial, spill, Default::default(), Workers::default())
    }

    pub(crate) fn for_node(
        config: Config,
        initial: Arc<dyn InitialNamespace>,
        spill: SpillConfig,
        [exchange, shard_exchange]: [Exchange; 2],
        workers: Workers,
    ) -> Self {
        assert_eq!(
            initial.count_shards(),
            config.initial_shard_count,
            "the shard count of the initial namespace must equal config.initial_shard_count"
        );
        let spill = SpillContext::new(spill);
        let build_shard = |shard| {
            let mut state = ShardState::new(ShardId(shard), initial.clone(), spill.clone());
            state.digest = exchange.has_peers().then(Default::default);
            ShardChecker::new(state, &config)
        };
        let is_local = |&shard: &u16| exchange.find_node(ShardId(shard)) == exchange.node;
        let shards = (0..config.shard_count).filter(is_local).map(build_shard).collect();
        Self {
            workers,
            partitions: Vec::new(),
            window_end: Timestamp(0),
            clock: ClockMap::default(),
            has_routed_window: false,
            queued_windows: Vec::new(),
            routing: Stage::new(Routing::new(&config, exchange.clone())),
            cluster: Stage::new(Cluster::new(shards, shard_exchange, config.clock_uncertainty)),
            progress: Progress::default(),
            is_progress_outdated: false,
            expected_record_count: 0,
            are_streams_unfinished: false,
            followed: None,
            is_following: true,
            digested_scans: None,
            learners: BTreeSet::new(),
            config,
            initial,
            exchange,
            spill,
        }
    }

    /// Spreads the work over up to `thread_count` threads. The report does not depend on that count.
    pub fn with_threads(self, thread_count: usize) -> Self {
        if thread_count < 2 {
            return Self { workers: Workers::default(), ..self };
        }
        Self { workers: Workers::new(thread_count), ..self }
    }

    /// Adds the next record of a history that is not read from files, merged by time.
    pub fn push_record(&mut self, source: Source, Record { time, event }: Record) {
        if time >= self.window_end {
            self.start_window(time);
        }
        let decoder = &mut self.find_partition(source).decoder;
        decoder.add_event(time, event);
        match (source, decoder.record_count) {
            (Source::Scan(_), MAX_PUSHED_SCAN_RECORDS) => self.start_window(time),
            (Source::Clients(_), count) if count == decoder.window_limit => {
                self.window_end = Timestamp(time.0 + 1)
            }
            _ => {}
        }
    }

    /// Reads the streams of `sources` while they are written. They need not exist yet. Those of new
    /// members are added.
    pub fn follow_streams(
        &mut self,
        directory: &RunDirectory,
        sources: impl IntoIterator<Item = Source>,
    ) {
        self.followed = Some(directory.clone());
        self.add_streams(directory, sources);
    }

    pub(crate) fn add_streams(
        &mut self,
        directory: &RunDirectory,
        sources: impl IntoIterator<Item = Source>,
    ) {
        for source in sources {
            self.add_stream(source, directory.stream_path(source));
        }
    }

    /// Reads the scan of `replica` for its digest only.
    pub(crate) fn digest_scan(&mut self, directory: &RunDirectory, replica: ReplicaId) {
        let initial = ShardState::new(replica.shard, self.initial.clone(), self.spill.clone());
        self.add_streams(directory, [Source::Scan(replica)]);
        let decoder = &mut self.find_partition(Source::Scan(replica)).decoder;
        decoder.digester = Some(ScanDigester::new(initial).into());
    }

    /// Makes the nodes read those scans again, with their records, whose digests are wrong. Returns
    /// whether there is any.
    pub(crate) fn repeat_differing_scans(&mut self, directory: &RunDirectory) -> bool {
        let shards = &mut self.cluster.wait_until_idle().shards;
        let replicas =
            self.workers.map_items(shards, |it| it.remove_differing_scans(&self.workers));
        let replicas = replicas.concat();
        let replicas = self.exchange.broadcast_messages(Scope::All, &replicas);
        for source in replicas.iter().copied().map(Source::Scan) {
            if let Some(Partition { decoder, .. }) =
                self.partitions.iter_mut().find(|partition| partition.key == source)
            {
                (decoder.digester, decoder.is_repetition) = (None, true);
                self.add_streams(directory, [source]);
            }
        }
        !replicas.is_empty()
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
        let Some(directory) = &self.followed else { return false };
        let mut streams = Vec::new();
        for &replica in &self.learners {
            // A disk's stream exists before that of its server, if at all.
            let sources = [Source::Server(replica), Source::Disk(replica)];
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
    /// their end.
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
            if let Source::Scan(replica) = source
                && stream.path() == directory.stream_path(source)
            {
                self.digest_scan(directory, replica);
                self.digested_scans = Some(directory.clone());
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
            self.partitions.insert(
                index,
                Partition::new(key, &self.config, &self.spill, self.exchange.has_peers()),
            );
        }
        &mut self.partitions[index]
    }

    /// Reads the next window of the streams. Returns false at their end or, while following, until
    /// the slowest writer has passed the window.
    pub fn read_window(&mut self) -> Result<bool, StreamError> {
        let limit_window = |it: &mut Partition| it.limit_window(self.window_end, &self.clock);
        let (mut end, mut certain_end) = (self.window_end, self.window_end);
        for limits in self.workers.map_items(&mut self.partitions, limit_window) {
            let [own_end, own_certain_end] = limits?;
            (end, certain_end) = (end.min(own_end), certain_end.min(own_certain_end));
        }
        self.window_end = end;
        let next_time = self.read_records(certain_end)?;
        if self.follow_learners() {
            return self.read_window();
        }
        if next_time >= end {
            self.start_window(next_time);
        } else {
            self.drain_pipeline();
        }
        if next_time == END_OF_TIME
            && let Some(directory) = self.digested_scans.take()
        {
            self.drain_pipeline();
            self.window_end = Timestamp(0);
            return Ok(self.repeat_differing_scans(&directory));
        }
        Ok((end..END_OF_TIME).contains(&next_time))
    }

    /// Decodes the available records before `end`, and returns a lower bound on the next time.
    pub(crate) fn read_records(&mut self, end: Timestamp) -> Result<Timestamp, StreamError> {
        let read_partition = |partition: &mut Partition| partition.read_before(end, &self.clock);
        // A load process has far more records than a replica.
        let estimate_cost = |it: &Partition| usize::from(it.decoder.dispatcher.is_some());
        let times =
            self.workers.map_items_by_cost(&mut self.partitions, estimate_cost, read_partition);
        times.into_iter().try_fold(END_OF_TIME, |earliest, time| Ok(earliest.min(time?)))
    }

    /// Routes the decoded records together with the other nodes, and starts the shards on them. On
    /// the coordinator, returns whether any node `has_more_records`.
    pub(crate) fn process_window(&mut self, has_more_records: bool) -> bool {
        self.routing.wait_until_idle().has_more_records = has_more_records;
        self.end_window();
        self.start_routing();
        self.pass_window_to_shards(0);
        self.routing.wait_until_idle().has_more_records
    }

    /// Declares that records are missing, for example because an agent was lost. The report then
    /// keeps only the violations that no missing record could explain. A run that merely stops
    /// early needs no such call.
    pub fn mark_incomplete(&mut self, reason: String) {
        self.routing.wait_until_idle().router.findings.report_gap(reason);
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
        self.end_window();
        // Only a live check visits empty windows, so they must have no effect.
        if self.partitions.iter().all(|partition| partition.decoder.outputs.is_empty()) {
            return self.drain_pipeline();
        }
        self.pass_window_to_shards(MAX_QUEUED_WINDOWS);
        self.start_routing();
        if self.routing.is_idle() {
            self.pass_window_to_shards(MAX_QUEUED_WINDOWS);
        }
    }

    fn end_window(&mut self) {
        self.partitions.iter_mut().for_each(|partition| partition.decoder.end_window());
    }

    fn start_routing(&mut self) {
        let routing = self.routing.wait_until_idle();
        for Partition { key, decoder, .. } in &mut self.partitions {
            routing.router_batches.push(take_batch(&mut decoder.outputs.router));
            if let (Source::Clients(index), Some(dispatcher)) = (*key, &mut decoder.dispatcher) {
                routing.lanes.add_batch(index, dispatcher.take_window(&mut routing.shard_batches));
            }
            if let Some(replica) = decoder.replica {
                routing.shard_batches.push((replica.shard, take_batch(&mut decoder.outputs.shard)));
            }
        }
        let workers = self.workers.clone();
        self.routing.start_task(&self.workers, move |routing| routing.route_window(&workers));
        self.has_routed_window = true;
    }

    fn pass_window_to_shards(&mut self, max_queued_count: usize) {
        if std::mem::take(&mut self.has_routed_window) {
            self.queued_windows.push(self.routing.wait_until_idle().take_window());
        }
        if self.queued_windows.len() > max_queued_count || self.cluster.is_idle() {
            self.update_progress();
            self.is_progress_outdated = true;
            let (windows, workers) =
                (std::mem::take(&mut self.queued_windows), self.workers.clone());
            self.cluster.start_task(&self.workers, move |cluster| {
                windows.into_iter().for_each(|window| cluster.process_window(window, &workers));
            });
        }
    }

    /// Makes the progress cover every complete window, since a violation may be the last activity.
    fn drain_pipeline(&mut self) {
        if self.has_routed_window || !self.queued_windows.is_empty() {
            self.pass_window_to_shards(0);
        }
        if std::mem::take(&mut self.is_progress_outdated) {
            self.update_progress();
        }
    }

    fn update_progress(&mut self) {
        let router = &self.routing.wait_until_idle().router;
        let checked_count = router.clients.count_checked_fsyncs();
        let violation_count =
            router.findings.count_occurrences() + router.clients.findings.count_occurrences();
        self.progress = self.cluster.wait_until_idle().measure_progress()
            + Progress { checked_count, violation_count };
    }

    pub fn finish(mut self) -> CheckReport {
        self.start_window(END_OF_TIME);
        self.drain_pipeline();
        let Self { config, initial, exchange, workers, spill, expected_record_count, .. } = self;
        let (mut routing, mut cluster) = (self.routing.into_value(), self.cluster.into_value());
        routing.finish_lanes();
        cluster.process_window(routing.take_window(), &workers);
        let mut router = routing.router;
        // A run that samples its faults, or ends early, does not add every shard.
        let shard_count = config.initial_shard_count + router.added_shard_count;
        let end = exchange
            .is_coordinator()
            .then(|| RunEnd::new(&router, config.shard_count, shard_count));
        let end = exchange.broadcast_messages(Scope::Shards, end.as_slice()).pop();
        let checked = end.map(|end| check_final_state(cluster.shards, &end, &exchange, &workers));
        let (shards, findings) = checked.unwrap_or_default();
        let summary = NodeSummary {
            shards,
            findings,
            spill_error: spill.get_error().map(ToString::to_string),
        };
        let summaries = exchange.send_to_nodes(Scope::All, [(NodeId::COORDINATOR, summary)]);
        if !exchange.is_coordinator() || exchange.get_error().is_some() {
            let gaps = vec!["this node has only a part of the results".to_owned()];
            return CheckReport { gaps, ..CheckReport::default() };
        }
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
        let (is_incomplete, shards) = (!findings.gaps.is_empty(), Vec::new());
        FinalChecks { config, shard_count, initial, spill, router, shards, findings, is_incomplete }
            .build_report(summaries)
    }
}

fn get_window_end(time: Timestamp) -> Timestamp {
    Timestamp((time.0 - time.0 % WINDOW_NS).saturating_add(WINDOW_NS))
}
