//! When a run takes backups.
//!
//! A backup is no fault: it starts whatever the state of the shards, and excuses no timeout.

use std::time::Duration;

use flushline_checker::{Rule, Violation};
use flushline_dataset::{ConfigError, check_range};
use flushline_protocol::{AdminRequest, BackupRequest, Timestamp};
use flushline_random::{Random, derive_seed};
use serde::{Deserialize, Serialize};

use crate::config::{PERCENT, SECONDS};
use crate::{Campaign, Driver, ScheduleReport};

const SEED_LABEL: u64 = u64::from_le_bytes(*b"backups ");
const DELAY_PROBABILITY: f64 = 0.1;
const MAX_DELAY: Duration = Duration::from_millis(150);

/// The operator's machine may be far away or busy. So some messages from and to a coordinator have an
/// additional log-uniform delay, during which other shards go on and a pause can end.
pub fn sample_coordinator_delay(random: &mut Random) -> Option<Duration> {
    let is_delayed = random.sample_bool(DELAY_PROBABILITY);
    is_delayed.then(|| MAX_DELAY.div_f64(100f64.powf(random.sample_fraction())))
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BackupConfig {
    /// The load continues until this many backups are restored.
    pub count: u32,
    /// The mean time from the end of one backup to the start of the next.
    pub interval_s: f64,
    /// The coordinators that die at a [`BackupStep`].
    pub killed_percent: f64,
}

impl Default for BackupConfig {
    fn default() -> Self {
        Self { count: 1, interval_s: 1.0, killed_percent: 0.0 }
    }
}

impl BackupConfig {
    pub(crate) fn validate(self) -> Result<(), ConfigError> {
        check_range("backups.interval_s", self.interval_s, SECONDS)?;
        let accepted = if self.count == 0 { PERCENT } else { 0.0..=90.0 };
        check_range("backups.killed_percent", self.killed_percent, accepted)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub enum BackupStep {
    /// Every leader has paused.
    Pause,
    /// The replicas hold their snapshots.
    Copy,
}

impl BackupStep {
    /// Whether a coordinator that is about to send `request` has reached this step.
    pub fn is_reached_before(self, request: &AdminRequest) -> bool {
        matches!(
            (self, request),
            (Self::Pause, AdminRequest::Backup(BackupRequest::Cut { .. }))
                | (Self::Copy, AdminRequest::Backup(BackupRequest::Read { .. }))
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BackupOutcome {
    /// The history has the restored content, which the checker judges.
    Restored,
    Killed,
    /// The coordinator gave up for this reason, as it does after `recovery_timeout_s` without
    /// progress.
    Abandoned(String),
    /// The backup is complete, but its restore failed with this error.
    Unrestorable(String),
}

pub(crate) struct BackupSchedule {
    config: BackupConfig,
    random: Random,
    /// `None` while a backup runs.
    start_time: Option<Timestamp>,
    started_count: u32,
    restored_count: u32,
    /// Whether a shard was faulted since the last backup started.
    has_seen_fault: bool,
    abort_reason: Option<String>,
    violation: Option<Violation>,
}

impl BackupSchedule {
    /// Returns `None` for a campaign without `[backups]`.
    pub fn new(campaign: &Campaign, now: Timestamp) -> Option<Self> {
        let mut schedule = Self {
            config: campaign.backups?,
            random: Random::new(derive_seed(campaign.seed, SEED_LABEL)),
            start_time: None,
            started_count: 0,
            restored_count: 0,
            has_seen_fault: false,
            abort_reason: None,
            violation: None,
        };
        schedule.schedule_next_backup(now);
        Some(schedule)
    }

    /// Backups beyond `count` start until `is_load_ending`.
    pub fn advance(
        &mut self,
        driver: &mut impl Driver,
        has_fault: bool,
        is_load_ending: bool,
    ) -> anyhow::Result<()> {
        self.has_seen_fault |= has_fault;
        if let Some(outcome) = driver.poll_backup()? {
            self.handle_outcome(driver.now(), outcome);
        }
        if driver.should_cancel_faults() {
            self.config.count = 0;
        }
        if self.start_time.is_some_and(|time| time <= driver.now())
            && !(is_load_ending && self.is_finished())
        {
            let step = [BackupStep::Pause, BackupStep::Copy][self.random.sample_index(2)];
            let is_killed = self.random.sample_bool(self.config.killed_percent / 100.0);
            (self.start_time, self.has_seen_fault) = (None, has_fault);
            self.started_count += 1;
            driver.start_backup(self.started_count, is_killed.then_some(step));
        }
        Ok(())
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        self.start_time
    }

    pub fn is_finished(&self) -> bool {
        let has_failed = self.abort_reason.is_some() || self.violation.is_some();
        self.start_time.is_some() && (self.restored_count >= self.config.count || has_failed)
    }

    pub fn add_failures(self, report: &mut ScheduleReport) {
        report.violations.extend(self.violation);
        report.abort_reason = report.abort_reason.take().or(self.abort_reason);
    }

    fn handle_outcome(&mut self, now: Timestamp, outcome: BackupOutcome) {
        let number = self.started_count;
        match outcome {
            BackupOutcome::Restored => self.restored_count += 1,
            BackupOutcome::Abandoned(reason) if !self.has_seen_fault => {
                self.abort_reason =
                    Some(format!("backup {number} failed without a fault: {reason}"))
            }
            BackupOutcome::Killed | BackupOutcome::Abandoned(_) => {}
            BackupOutcome::Unrestorable(error) => {
                let message = format!("backup {number} cannot be restored: {error}");
                self.violation.get_or_insert(Violation::new(Rule::WrongRestore, now, message));
            }
        }
        self.schedule_next_backup(now);
    }

    fn schedule_next_backup(&mut self, now: Timestamp) {
        let delay_s = 2.0 * self.config.interval_s * self.random.sample_fraction();
        self.start_time = Some(now + Duration::from_secs_f64(delay_s));
    }
}
