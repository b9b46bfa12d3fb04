//! Feeds the history to the checker while it is written, so that the verdict follows the run closely.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use flushline_campaign::Campaign;
use flushline_checker::{CheckReport, Checker, SpillConfig};
use flushline_dataset::Dataset;
use flushline_history::{RunDirectory, Source, StreamError};
use flushline_testbed::{AgentCheck, CpuPressure, INTERRUPTED_CHECK_GAP, Testbed};

use crate::load_group::find_peak_rate;
use crate::progress::Progress;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The checker shares the machine with the servers, whose timing it must not disturb.
const CORES_PER_CHECKER_THREAD: usize = 2;
/// The rate that one thread in each of the checker's two pools follows. Idle threads cost CPU time.
const OPS_PER_THREAD_PAIR: f64 = 100_000.0;
/// Under CPU pressure the checker pauses for this multiple of the time that a window took. It thus
/// still follows a small load, and eventually finds an early violation in a large one.
const PAUSE_FACTOR: u32 = 100;

pub struct LiveCheck<'a> {
    pub campaign: &'a Campaign,
    pub directory: &'a RunDirectory,
    pub client_stream_count: u32,
    /// Set once every stream is complete.
    pub has_stopped: Arc<AtomicBool>,
    pub is_interrupted: &'a Arc<AtomicBool>,
    pub progress: &'a Progress,
}

impl LiveCheck<'_> {
    /// Follows the history on the agents to its end.
    pub fn check_on_agents(
        &self,
        testbed: &Arc<Testbed>,
        clock_uncertainty: Duration,
    ) -> CheckReport {
        let task = self.progress.watchdog.watch_task("the checker");
        let check = AgentCheck {
            config: self.campaign.build_checker_config(clock_uncertainty),
            load_process_count: self.client_stream_count,
            min_record_count: 0,
            has_stopped: self.has_stopped.clone(),
            is_interrupted: self.is_interrupted.clone(),
        };
        std::thread::scope(|scope| {
            // A window waits for as long as a fault keeps a server stopped.
            scope.spawn(|| {
                while !self.has_stopped.load(Ordering::SeqCst) {
                    task.record_progress();
                    std::thread::sleep(POLL_INTERVAL);
                }
            });
            testbed.check_on_agents(&check, |progress| {
                task.record_progress();
                self.progress.update_counts(|counts| counts.check = progress);
            })
        })
    }

    /// Follows the history in the run directory to its end.
    pub fn check_locally(&self, clock_uncertainty: Duration) -> anyhow::Result<CheckReport> {
        let task = &self.progress.watchdog.watch_task("the checker");
        let Campaign { cluster, seed, ref namespace, .. } = *self.campaign;
        let config = self.campaign.build_checker_config(clock_uncertainty);
        let dataset = Arc::new(Dataset::new(namespace, cluster.shards, seed));
        let core_count = rayon::current_num_threads();
        let needed_count =
            2 * (find_peak_rate(self.campaign) / OPS_PER_THREAD_PAIR).ceil() as usize;
        let thread_count = needed_count.min(core_count.div_ceil(CORES_PER_CHECKER_THREAD));
        let spill = SpillConfig::new(Some(self.directory));
        let mut checker = Checker::new(config, dataset, spill).with_threads(thread_count);
        let read_window = |checker: &mut Checker| {
            let has_advanced = checker.read_window()?;
            task.record_progress();
            self.progress.update_counts(|counts| counts.check = checker.get_progress());
            Ok::<_, StreamError>(has_advanced)
        };
        checker.follow_streams(self.directory, self.list_live_sources());
        let (mut pressure, mut pause_end) = (CpuPressure::new(core_count), Instant::now());
        while !self.has_stopped.load(Ordering::SeqCst) {
            let start = Instant::now();
            if !pressure.is_high() {
                pause_end = start;
            }
            if start < pause_end || !read_window(&mut checker)? {
                task.record_progress();
                std::thread::sleep(POLL_INTERVAL);
            } else {
                pause_end = start + PAUSE_FACTOR * start.elapsed();
            }
        }
        // Each of the two pools must be able to use all cores, because their shares of the work differ.
        checker = checker.with_threads(2 * core_count);
        checker.stop_following();
        while read_window(&mut checker)? {
            if self.is_interrupted.load(Ordering::SeqCst) {
                checker.mark_incomplete(INTERRUPTED_CHECK_GAP.to_owned());
                return Ok(checker.finish());
            }
        }
        checker.add_finished_streams(self.directory)?;
        while read_window(&mut checker)? {}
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
            if self.campaign.schedule.external_faults {
                sources.push(Source::Server(replica));
            } else {
                sources.extend([Source::Server(replica), Source::Disk(replica)]);
            }
        }
        if !self.campaign.schedule.external_faults {
            let witnesses = self.campaign.list_witnesses().into_iter();
            sources.extend(witnesses.flat_map(|id| [Source::Server(id), Source::Disk(id)]));
        }
        sources
    }
}
