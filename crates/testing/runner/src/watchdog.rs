//! Ends a run that hangs or fills its disk, so that every run has a report.
//!
//! The run has its own thread, and whatever may block in it holds a [`Task`]. The watchdog's steps
//! escalate until that thread ends: it asks the controller to stop, then closes the connections to
//! the agents, which fails every call and ends every process, and finally abandons the thread.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::Duration;

use anyhow::{bail, ensure};
use flushline_history::RunDirectory;
use flushline_protocol::ReplicaId;
use flushline_testbed::Testbed;

use crate::preflight::{RESERVED_DISK_BYTES, read_free_bytes};

const TICK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_ESCALATION_DELAY: Duration = Duration::from_secs(30);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub struct RunLimits {
    pub hang_timeout: Duration,
    pub max_output_bytes: u64,
}

/// Watched until it is dropped.
pub struct Task {
    name: String,
    runs_on_agents: bool,
    /// Counted by the watchdog, so that the suspension of the controller is not a hang.
    idle_tick_count: AtomicU32,
}

impl Task {
    pub fn record_progress(&self) {
        self.idle_tick_count.store(0, Ordering::Relaxed);
    }
}

#[derive(Default)]
pub struct Watchdog {
    tasks: Mutex<Vec<Weak<Task>>>,
    deployment: OnceLock<Weak<Testbed>>,
    failure: OnceLock<String>,
}

impl Watchdog {
    #[must_use]
    pub fn watch_task(&self, name: impl Into<String>) -> Arc<Task> {
        self.add_task(name.into(), false)
    }

    /// Watches a bulk load or a scan, whose progress the agents report.
    #[must_use]
    pub fn watch_agent_task(&self, name: impl Into<String>) -> Arc<Task> {
        self.add_task(name.into(), true)
    }

    fn add_task(&self, name: String, runs_on_agents: bool) -> Arc<Task> {
        let task = Arc::new(Task { name, runs_on_agents, idle_tick_count: AtomicU32::new(0) });
        self.tasks.lock().expect("no holder panics").push(Arc::downgrade(&task));
        task
    }

    pub fn set_deployment(&self, deployment: &Arc<Testbed>) {
        self.deployment.get_or_init(|| Arc::downgrade(deployment));
    }

    /// Fails once the run has to end.
    pub fn check_failure(&self) -> anyhow::Result<()> {
        self.failure.get().map_or(Ok(()), |failure| bail!("{failure}"))
    }

    /// Calls `run` on a new thread, and returns when that has ended or has been abandoned.
    pub fn supervise_run(
        &self,
        directory: &RunDirectory,
        limits: RunLimits,
        run: impl FnOnce() + Send + 'static,
    ) -> anyhow::Result<()> {
        let (sender, receiver) = mpsc::channel();
        std::thread::Builder::new().name("controller".into()).spawn(move || {
            run();
            sender.send(())
        })?;
        let failure = loop {
            match receiver.recv_timeout(TICK_INTERVAL) {
                Ok(()) => return Ok(()),
                Err(RecvTimeoutError::Disconnected) => bail!("the controller panicked"),
                Err(RecvTimeoutError::Timeout) => {}
            }
            if let Err(failure) = self.check_tasks(limits).and(check_disk(directory, limits)) {
                break failure;
            }
        };
        if let Some(Err(error)) =
            self.get_deployment().map(|deployment| write_status_dump(&deployment, directory))
        {
            tracing::warn!("cannot write the status dump: {error:#}");
        }
        self.failure.get_or_init(|| failure.to_string());
        let delay = limits.hang_timeout.min(MAX_ESCALATION_DELAY);
        if receiver.recv_timeout(delay).is_err() {
            self.get_deployment().inspect(|deployment| deployment.abandon_cluster());
            _ = receiver.recv_timeout(delay);
        }
        Err(failure)
    }

    fn get_deployment(&self) -> Option<Arc<Testbed>> {
        self.deployment.get()?.upgrade()
    }

    fn check_tasks(&self, RunLimits { hang_timeout, .. }: RunLimits) -> anyhow::Result<()> {
        let have_agents_progressed =
            self.get_deployment().is_some_and(|deployment| deployment.take_progress());
        let mut tasks = self.tasks.lock().expect("no holder panics");
        tasks.retain(|task| task.strong_count() > 0);
        for task in tasks.iter().filter_map(Weak::upgrade) {
            if task.runs_on_agents && have_agents_progressed {
                task.record_progress();
            }
            ensure!(
                TICK_INTERVAL * task.idle_tick_count.fetch_add(1, Ordering::Relaxed) < hang_timeout,
                "watchdog: {} made no progress for {hang_timeout:?} (--hang-timeout-s)",
                task.name
            );
        }
        Ok(())
    }
}

fn check_disk(directory: &RunDirectory, limits: RunLimits) -> anyhow::Result<()> {
    // A file may be renamed or removed during the walk.
    let entries = walkdir::WalkDir::new(directory.path()).into_iter().flatten();
    let block_count: u64 =
        entries.flat_map(|entry| entry.metadata()).map(|metadata| metadata.blocks()).sum();
    ensure!(
        block_count * 512 <= limits.max_output_bytes,
        "the output directory exceeds {} MiB (--max-output-mib)",
        limits.max_output_bytes >> 20
    );
    ensure!(
        read_free_bytes(directory.path())? >= RESERVED_DISK_BYTES,
        "the filesystem of the output directory has less than {} MiB free",
        RESERVED_DISK_BYTES >> 20
    );
    Ok(())
}

/// Saves the locks, waiters and in-doubt transactions of every replica. It needs no agent.
pub fn write_status_dump(deployment: &Testbed, directory: &RunDirectory) -> anyhow::Result<()> {
    let cluster = deployment.get_state().topology.config();
    let mut statuses =
        deployment.fetch_detailed_statuses(cluster.list_replicas(), STATUS_TIMEOUT)?;
    let take_status = |replica: ReplicaId| (replica.to_string(), statuses.remove(&replica));
    let dump: BTreeMap<_, _> = cluster.list_replicas().map(take_status).collect();
    Ok(std::fs::write(directory.status_dump_path(), serde_json::to_string_pretty(&dump)?)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn supervise_task(run: fn(&Task)) -> anyhow::Result<()> {
        let directory = tempfile::tempdir().unwrap();
        let limits = RunLimits { hang_timeout: TICK_INTERVAL, max_output_bytes: u64::MAX };
        let watchdog = Watchdog::default();
        drop(watchdog.watch_task("a finished task"));
        let task = watchdog.watch_task("the checker");
        watchdog.supervise_run(&RunDirectory::new(directory.path()), limits, move || run(&task))
    }

    #[test]
    fn thread_that_never_returns_is_abandoned() {
        let error = supervise_task(|_| std::thread::sleep(Duration::MAX)).unwrap_err();
        assert!(error.to_string().contains("the checker made no progress for 1s"), "{error}");
    }

    #[test]
    fn task_that_progresses_may_exceed_the_timeout() {
        supervise_task(|task| {
            for _ in 0..350 {
                std::thread::sleep(TICK_INTERVAL / 100);
                task.record_progress();
            }
        })
        .unwrap();
    }

    #[test]
    fn panic_is_an_error() {
        let error = supervise_task(|_| panic!("expected by the test")).unwrap_err();
        assert_eq!(error.to_string(), "the controller panicked");
    }
}
