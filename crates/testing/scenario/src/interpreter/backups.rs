//! The lines `backup`, `start-backup` and `join-backup`.

use flushline_campaign::{BackupOutcome, Driver};

use super::{Interpreter, LineResult, Stop};
use crate::statement::BackupOptions;

#[derive(Default)]
pub struct Backups {
    started_count: u32,
    is_running: bool,
}

impl<D: Driver> Interpreter<'_, D> {
    pub(super) fn start_backup(&mut self, options: &BackupOptions) -> LineResult {
        self.join_backup()?;
        self.backups.started_count += 1;
        self.backups.is_running = true;
        self.driver.start_backup(self.backups.started_count, options.kill_at);
        Ok(())
    }

    pub(super) fn join_backup(&mut self) -> LineResult {
        self.wait_until("the backup ends", |this| {
            if this.backups.is_running { Err("it is running".to_owned()) } else { Ok(()) }
        })
    }

    pub(super) fn collect_backup_outcome(&mut self) -> LineResult {
        let Some(outcome) = self.driver.poll_backup()? else { return Ok(()) };
        self.backups.is_running = false;
        match outcome {
            BackupOutcome::Restored | BackupOutcome::Killed => Ok(()),
            BackupOutcome::Abandoned(error) | BackupOutcome::Unrestorable(error) => {
                Err(Stop::from_mismatch("a backup that can be restored", error))
            }
        }
    }
}
