//! Takes each backup of a run as `cluster backup` does, on its own thread, and restores its files.

use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{Scope, ScopedJoinHandle};
use std::time::Duration;

use flushline_agent::{Deployment, run_in_parallel};
use flushline_backup::{RestoreError, ShardFileError};
use flushline_campaign::{BackupOutcome, BackupStep, RestoreInspector, sample_coordinator_delay};
use flushline_dataset::Dataset;
use flushline_history::HarnessEvent;
use flushline_operator::backup::{
    Backup, BackupError, BackupProgress, BackupWriter, RequestAction, take_backup,
};
use flushline_random::{Random, derive_seed};

use crate::run::{Run, join_thread};

pub struct Backups<'scope, 'run> {
    context: Arc<BackupContext<'run>>,
    events: Receiver<HarnessEvent>,
    thread: Option<ScopedJoinHandle<'scope, anyhow::Result<BackupOutcome>>>,
}

struct BackupContext<'run> {
    run: Run<'run>,
    deployment: &'run Deployment,
    inspector: RestoreInspector,
    events: Sender<HarnessEvent>,
    is_run_ending: AtomicBool,
}

impl<'scope, 'run> Backups<'scope, 'run> {
    pub fn new(run: Run<'run>, deployment: &'run Deployment) -> Self {
        let (campaign, (events, receiver)) = (run.campaign, mpsc::channel());
        let dataset = Dataset::new(&campaign.namespace, campaign.cluster.shards, campaign.seed);
        let inspector = RestoreInspector::new(campaign, dataset.into());
        let context =
            BackupContext { run, deployment, inspector, events, is_run_ending: false.into() };
        Self { context: context.into(), events: receiver, thread: None }
    }

    pub fn start_backup(
        &mut self,
        scope: &'scope Scope<'scope, 'run>,
        number: u32,
        killed_at: Option<BackupStep>,
    ) {
        let context = Arc::clone(&self.context);
        let thread =
            scope.spawn(move || context.run_with_mutant(|| context.run_backup(number, killed_at)));
        assert!(self.thread.replace(thread).is_none(), "a backup is running");
    }

    /// Returns the new events for the history, and the outcome if they are the last of a backup.
    pub fn poll_backup(&mut self) -> anyhow::Result<(Vec<HarnessEvent>, Option<BackupOutcome>)> {
        let outcome = self.thread.take_if(|thread| thread.is_finished()).map(join_thread);
        Ok((self.events.try_iter().collect(), outcome.transpose()?))
    }
}

impl Drop for Backups<'_, '_> {
    fn drop(&mut self) {
        self.context.is_run_ending.store(true, Ordering::Relaxed);
    }
}

impl BackupContext<'_> {
    fn run_backup(
        &self,
        number: u32,
        killed_at: Option<BackupStep>,
    ) -> anyhow::Result<BackupOutcome> {
        let directory = self.run.options.directory.path().join(format!("backup-{number}"));
        let timeout = Duration::from_secs_f64(self.run.campaign.schedule.recovery_timeout_s);
        let record_cut = |progress: BackupProgress| {
            if let BackupProgress::Cut { positions, .. } = progress {
                let positions = positions.to_vec();
                self.record_event(HarnessEvent::BackupCut { backup: number, positions });
            }
        };
        let writer = BackupWriter::create(&directory)?;
        let mut random = Random::new(derive_seed(self.run.campaign.seed, number.into()));
        let result = take_backup(self.deployment, false, writer, timeout, record_cut, |request| {
            if self.is_run_ending.load(Ordering::Relaxed)
                || killed_at.is_some_and(|step| step.is_reached_before(request))
            {
                return RequestAction::CancelBackup;
            }
            sample_coordinator_delay(&mut random).map_or(RequestAction::Send, RequestAction::Delay)
        });
        let outcome = match result {
            Ok(_) => match self.restore_backup(number, &Backup::open(&directory)?) {
                Ok(()) => BackupOutcome::Restored,
                // The files stay, as evidence.
                Err(error) => return Ok(BackupOutcome::Unrestorable(classify_error(error)?)),
            },
            Err(BackupError::Cancelled) => BackupOutcome::Killed,
            Err(BackupError::Abandoned(reason)) => BackupOutcome::Abandoned(reason),
            Err(error) => return Err(error.into()),
        };
        std::fs::remove_dir_all(directory)?;
        Ok(outcome)
    }

    fn restore_backup(&self, number: u32, backup: &Backup) -> anyhow::Result<()> {
        let shards = run_in_parallel(&backup.manifest.shards, |&summary| {
            let file = File::open(backup.get_shard_path(summary.shard))?;
            self.run_with_mutant(|| Ok(self.inspector.inspect_shard(file, summary)?))
        })?;
        self.record_event(HarnessEvent::BackupRestored { backup: number, shards });
        Ok(())
    }

    fn run_with_mutant<T>(
        &self,
        function: impl FnOnce() -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        match self.run.options.mutant {
            Some(mutant) => mutant.activate_during(function)?,
            None => function(),
        }
    }

    fn record_event(&self, event: HarnessEvent) {
        // The send fails only if the run has ended.
        _ = self.events.send(event);
    }
}

/// Returns the message of an error that is the backup's fault, and not the machine's.
fn classify_error(error: anyhow::Error) -> anyhow::Result<String> {
    match error.downcast()? {
        RestoreError::File(ShardFileError::Io(error)) => Err(error.into()),
        error => Ok(error.to_string()),
    }
}
