//! Feeds the history to the checker while it is written, so that the verdict follows the run closely.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use flushline_campaign::Campaign;
use flushline_checker::{CheckReport, Checker, SpillConfig};
use flushline_dataset::Dataset;
use flushline_history::{RunDirectory, Source, StreamError};
use flushline_testbed::{AgentCheck, INTERRUPTED_CHECK_GAP, Testbed, set_idle_policy};

use crate::progress::Progress;
use crate::run::join_thread;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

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
        let mut checker = Checker::new(config, dataset, SpillConfig::new(Some(self.directory)));
        checker.follow_streams(self.directory, self.list_live_sources());
        let core_count = rayon::current_num_threads();
        let report_progress = |progress| {
            task.record_progress();
            self.progress.update_counts(|counts| counts.check = progress);
        };
        let checker = self.follow_load(checker, core_count, report_progress)?;
        // The new threads have the normal policy.
        let mut checker = checker.with_threads(core_count);
        let read_window = |checker: &mut Checker| {
            checker.read_window().inspect(|_| report_progress(checker.get_progress()))
        };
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

    /// Checks on the cycles that the service and the load leave idle, until they have stopped.
    fn follow_load(
        &self,
        checker: Checker,
        thread_count: usize,
        report_progress: impl Fn(flushline_checker::Progress),
    ) -> anyhow::Result<Checker> {
        // A thread that can be preempted for long must not take a lock that the fault scheduler needs.
        let ((sender, receiver), has_stopped) = (mpsc::channel(), &self.has_stopped);
        let read_windows = move || {
            set_idle_policy();
            let mut checker = checker.with_threads(thread_count);
            while !has_stopped.load(Ordering::SeqCst) {
                let has_advanced = checker.read_window()?;
                _ = sender.send(checker.get_progress());
                if !has_advanced {
                    std::thread::sleep(POLL_INTERVAL);
                }
            }
            Ok::<_, StreamError>(checker)
        };
        std::thread::scope(|scope| {
            let (reader, mut progress) = (scope.spawn(read_windows), Default::default());
            loop {
                match receiver.recv_timeout(POLL_INTERVAL) {
                    Ok(latest) => progress = latest,
                    Err(RecvTimeoutError::Timeout) if has_stopped.load(Ordering::SeqCst) => {
                        continue;
                    }
                    // A window takes as long as the load leaves no core idle.
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return join_thread(reader),
                }
                report_progress(progress);
            }
        })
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
