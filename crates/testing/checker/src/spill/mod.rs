//! Moves the state that grows with the length of a history to temporary files.
//!
//! A table's recent rows are hot, in memory, and its older rows cold, in a [`ColdTable`]. History
//! time decides when rows move, and the report does not depend on where they are.

mod cold_table;
mod key_filter;
mod temporary_file;

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use flushline_history::RunDirectory;
use flushline_protocol::Timestamp;

pub(crate) use self::cold_table::{ColdKey, ColdTable, Row};

/// When and where the checker moves its state to disk. Durations are in history time.
#[derive(Clone, Debug)]
pub struct SpillConfig {
    /// From the first change of a table to its first spill.
    pub delay: Duration,
    /// Between later spills. What waits for a prepare or a read moves once it is a quarter as old.
    pub interval: Duration,
    /// Each file is created, without a name, in the first of these that allows it.
    pub directories: Vec<PathBuf>,
}

impl SpillConfig {
    /// Prefers `run_directory` to the system's temporary directory, which may be in memory.
    pub fn new(run_directory: Option<&RunDirectory>) -> Self {
        let preferred = run_directory.map(|directory| directory.path().to_owned());
        Self {
            // Longer than a nightly.
            delay: Duration::from_secs(180),
            interval: Duration::from_secs(20),
            directories: preferred.into_iter().chain([std::env::temp_dir()]).collect(),
        }
    }

    /// Returns how long the state that an unresolved prepare or a pending read needs stays in memory.
    pub(crate) fn get_max_waiting_time(&self) -> Duration {
        self.interval / 4
    }
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum SpillError {
    #[error("the checker cannot create a temporary file in any of {0:?}")]
    Create(Vec<PathBuf>),
    #[error("a temporary file of the checker failed: {0}")]
    Database(#[from] redb::Error),
    #[error("a temporary file of the checker is damaged: {0}")]
    Decode(#[from] flushline_protocol::codec::DecodeError),
}

/// Shared by the tables of one check.
#[derive(Clone)]
pub(crate) struct SpillContext(Arc<(SpillConfig, OnceLock<SpillError>)>);

impl SpillContext {
    pub fn new(config: SpillConfig) -> Self {
        Self(Arc::new((config, OnceLock::new())))
    }

    pub fn get_config(&self) -> &SpillConfig {
        &self.0.0
    }

    /// A failed table omits rows, so whoever derives a violation from a table must call this
    /// afterwards, and discard the violation on an error.
    pub fn has_error(&self) -> bool {
        self.get_error().is_some()
    }

    /// Returns the first error of any table.
    pub fn get_error(&self) -> Option<&SpillError> {
        self.0.1.get()
    }

    fn record_error<T>(&self, result: Result<T, impl Into<SpillError>>) -> Option<T> {
        result.map_err(|error| drop(self.0.1.set(error.into()))).ok()
    }
}

/// Tells the owner of hot rows when to spill them.
pub(crate) struct SpillTimer {
    pub context: SpillContext,
    deadline: Option<Timestamp>,
}

impl SpillTimer {
    pub fn new(context: SpillContext) -> Self {
        Self { context, deadline: None }
    }

    /// Returns whether a spill is due at `now`, and if so restarts the timer.
    pub fn poll_deadline(&mut self, now: Timestamp) -> bool {
        let config = self.context.get_config();
        let is_due = now >= *self.deadline.get_or_insert_with(|| now + config.delay);
        if is_due {
            self.deadline = Some(now + config.interval);
        }
        is_due
    }
}
