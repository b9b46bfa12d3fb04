//! Feeds the history to the checker while it is written, so that the verdict follows the run closely.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use flushline_campaign::Campaign;
use flushline_checker::{CheckReport, Checker, Config};
use flushline_dataset::Dataset;
use flushline_faults::CrashPoint;
use flushline_history::{Event, HistoryReader, RunDirectory, ServerEvent, Source, StreamError};

use crate::progress::Progress;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const RECORDS_PER_PROGRESS_UPDATE: usize = 1 << 16;

/// How often each crash point froze a replica.
type CrashPointCounts = BTreeMap<CrashPoint, u64>;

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
    ) -> Result<(CheckReport, CrashPointCounts), StreamError> {
        let Campaign { cluster, seed, ref namespace, .. } = *self.campaign;
        let config = Config {
            shard_count: cluster.shards,
            replica_count: cluster.replicas,
            clock_uncertainty,
        };
        let dataset = Arc::new(Dataset::new(namespace, cluster.shards, seed));
        let mut checker = Checker::new(config, dataset).with_threads(rayon::current_num_threads());

        let replica_sources = cluster
            .list_replicas()
            .flat_map(|replica| [Source::Server(replica), Source::Disk(replica)]);
        let client_sources = (0..self.load_process_count).map(Source::Clients);
        let sources = replica_sources.chain(client_sources).chain([Source::Harness]);
        let mut history = HistoryReader::follow(self.directory, sources);
        let mut crash_points = CrashPointCounts::new();
        while end.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            self.push_available_records(&mut history, &mut checker, &mut crash_points)?;
        }
        history.stop_following()?;
        self.push_available_records(&mut history, &mut checker, &mut crash_points)?;
        Ok((checker.finish(), crash_points))
    }

    fn push_available_records(
        &self,
        history: &mut HistoryReader,
        checker: &mut Checker,
        crash_points: &mut CrashPointCounts,
    ) -> Result<(), StreamError> {
        loop {
            self.progress.update_counts(|counts| counts.check = checker.get_progress());
            for _ in 0..RECORDS_PER_PROGRESS_UPDATE {
                let Some((source, record)) = history.read_record()? else { return Ok(()) };
                if let Event::Server(ServerEvent::Frozen { crash_point: Some(point) }) =
                    record.event
                {
                    *crash_points.entry(point).or_default() += 1;
                }
                checker.push_record(source, record);
            }
        }
    }
}
