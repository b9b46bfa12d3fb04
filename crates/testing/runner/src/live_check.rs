//! Feeds the history to the checker while it is written, so that the verdict follows the run closely.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use flushline_campaign::Campaign;
use flushline_checker::{CheckReport, Checker, SpillConfig};
use flushline_dataset::Dataset;
use flushline_history::{RunDirectory, Source, StreamError};

use crate::load_group::find_peak_rate;
use crate::progress::Progress;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Applies if the checker shares the machine with the servers, whose timing it must not disturb.
const CORES_PER_CHECKER_THREAD: usize = 4;
/// The rate that one thread in each of the checker's two pools follows. Idle threads cost CPU time.
const OPS_PER_THREAD_PAIR: f64 = 60_000.0;
/// At a higher rate, servers and clients need all cores of a machine, so the checker waits for them.
const MAX_CHECKED_OPS_PER_CORE: f64 = 12_000.0;
/// In a longer run, a violation would be found too late.
const MAX_START_DELAY: Duration = Duration::from_secs(120);

pub struct LiveCheck<'a> {
    pub campaign: &'a Campaign,
    pub directory: &'a RunDirectory,
    pub client_stream_count: u32,
    /// Whether the agents audit their replicas, and send audit streams during the run.
    pub has_agent_audits: bool,
    pub progress: &'a Progress,
}

impl LiveCheck<'_> {
    /// Follows the history until `end` disconnects, which means that every stream is complete.
    pub fn check_history(
        &self,
        clock_uncertainty: Duration,
        end: Receiver<()>,
    ) -> anyhow::Result<CheckReport> {
        let task = &self.progress.watchdog.watch_task("the checker");
        let Campaign { cluster, seed, ref namespace, .. } = *self.campaign;
        let config = self.campaign.build_checker_config(clock_uncertainty);
        let dataset = Arc::new(Dataset::new(namespace, cluster.shards, seed));
        let cores_per_thread = if self.has_agent_audits { 1 } else { CORES_PER_CHECKER_THREAD };
        let core_count = rayon::current_num_threads();
        let needed_count =
            2 * (find_peak_rate(self.campaign) / OPS_PER_THREAD_PAIR).ceil() as usize;
        let thread_count = needed_count.min(core_count.div_ceil(cores_per_thread));
        let spill = SpillConfig::new(Some(self.directory));
        let mut checker = Checker::new(config, dataset, spill).with_threads(thread_count);
        let read_windows = |checker: &mut Checker| {
            while checker.read_window()? {
                task.record_progress();
                self.progress.update_counts(|counts| counts.check = checker.get_progress());
            }
            Ok::<_, StreamError>(())
        };
        checker.follow_streams(self.directory, self.list_live_sources());
        let lacks_cores = !self.has_agent_audits
            && find_peak_rate(self.campaign) > MAX_CHECKED_OPS_PER_CORE * core_count as f64;
        let start = Instant::now() + if lacks_cores { MAX_START_DELAY } else { Duration::ZERO };
        while end.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            task.record_progress();
            if Instant::now() >= start {
                read_windows(&mut checker)?;
            }
        }
        checker = checker.with_threads(core_count);
        checker.stop_following();
        read_windows(&mut checker)?;
        checker.add_finished_streams(self.directory)?;
        read_windows(&mut checker)?;
        Ok(checker.finish())
    }

    fn list_live_sources(&self) -> Vec<Source> {
        // The streams of new members are not known yet, so such a history is checked at its end.
        if self.campaign.adds_servers() {
            return Vec::new();
        }
        let mut sources = vec![Source::Harness];
        sources.extend((0..self.client_stream_count).map(Source::Clients));
        for replica in self.campaign.cluster.list_replicas() {
            if self.has_agent_audits {
                sources.push(Source::Audit(replica));
            } else if self.campaign.schedule.external_faults {
                sources.push(Source::Server(replica));
            } else {
                sources.extend([Source::Server(replica), Source::Disk(replica)]);
            }
        }
        sources
    }
}
