//! Feeds the history to the checker while it is written, so that the verdict follows the run closely.
//!
//! One thread decodes and merges the streams, and another routes the records to the checker's workers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::time::Duration;

use flushline_campaign::Campaign;
use flushline_checker::{CheckReport, Checker};
use flushline_dataset::Dataset;
use flushline_faults::CrashPoint;
use flushline_history::{
    Event, HistoryReader, Record, RunDirectory, ServerEvent, Source, StreamError,
};

use crate::progress::Progress;
use crate::run::join_thread;
use crate::watchdog::Task;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_BATCH_RECORDS: usize = 4096;
const MAX_QUEUED_BATCHES: usize = 32;
/// The checker shares the machine with the processes under test, whose timing it must not disturb.
const CORES_PER_CHECKER_THREAD: usize = 4;

/// How often each crash point froze a replica.
type CrashPointCounts = BTreeMap<CrashPoint, u64>;
type Batch = Vec<(Source, Record)>;

pub struct LiveCheck<'a> {
    pub campaign: &'a Campaign,
    pub directory: &'a RunDirectory,
    pub load_process_count: u32,
    pub progress: &'a Progress,
}

impl LiveCheck<'_> {
    /// Follows the history until `end` disconnects, which means that every stream is complete.
    pub fn check_history(
        &self,
        clock_uncertainty: Duration,
        end: Receiver<()>,
    ) -> anyhow::Result<(CheckReport, CrashPointCounts)> {
        let task = &self.progress.watchdog.watch_task("the checker");
        let Campaign { cluster, seed, ref namespace, .. } = *self.campaign;
        let config = self.campaign.build_checker_config(clock_uncertainty);
        let dataset = Arc::new(Dataset::new(namespace, cluster.shards, seed));
        let thread_count = rayon::current_num_threads().div_ceil(CORES_PER_CHECKER_THREAD);
        let mut checker = Checker::new(config, dataset).with_threads(thread_count);
        let mut crash_points = CrashPointCounts::new();
        std::thread::scope(|scope| {
            let (sender, batches) = mpsc::sync_channel(MAX_QUEUED_BATCHES);
            let reader = scope.spawn(move || self.read_history(&end, &sender, task));
            for batch in batches {
                for (source, record) in batch {
                    if let Event::Server(ServerEvent::Frozen { crash_point: Some(point) }) =
                        record.event
                    {
                        *crash_points.entry(point).or_default() += 1;
                    }
                    checker.push_record(source, record);
                }
                self.progress.update_counts(|counts| counts.check = checker.get_progress());
            }
            join_thread(reader)
        })?;
        Ok((checker.finish(), crash_points))
    }

    fn read_history(
        &self,
        end: &Receiver<()>,
        sender: &SyncSender<Batch>,
        task: &Task,
    ) -> Result<(), StreamError> {
        let replicas = self.campaign.cluster.list_replicas();
        let has_disk_streams = !self.campaign.schedule.external_faults;
        let replica_sources = replicas
            .flat_map(|replica| [Source::Server(replica), Source::Disk(replica)])
            .filter(|source| has_disk_streams || !matches!(source, Source::Disk(_)));
        let client_sources = (0..self.load_process_count).map(Source::Clients);
        let sources = replica_sources.chain(client_sources).chain([Source::Harness]);
        let mut history = HistoryReader::follow(self.directory, sources);
        while end.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            send_available_records(&mut history, sender, task)?;
        }
        history.stop_following()?;
        send_available_records(&mut history, sender, task)
    }
}

/// Checks the complete history of a run on this machine whose clients share one stream.
pub fn check_finished_history(
    campaign: &Campaign,
    directory: &RunDirectory,
) -> anyhow::Result<(CheckReport, CrashPointCounts)> {
    let progress = &Progress::new(std::time::Instant::now());
    let check = LiveCheck { campaign, directory, load_process_count: 1, progress };
    let (_, end) = mpsc::channel();
    check.check_history(Duration::ZERO, end)
}

fn send_available_records(
    history: &mut HistoryReader,
    sender: &SyncSender<Batch>,
    task: &Task,
) -> Result<(), StreamError> {
    loop {
        // If the checker hangs, its queue fills and this loop blocks.
        task.record_progress();
        let mut batch = Vec::with_capacity(MAX_BATCH_RECORDS);
        while batch.len() < MAX_BATCH_RECORDS
            && let Some(record) = history.read_record()?
        {
            batch.push(record);
        }
        if batch.is_empty() || sender.send(batch).is_err() {
            return Ok(());
        }
    }
}
