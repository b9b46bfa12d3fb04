//! Independent checker of recorded histories.
#![allow(unused_variables, dead_code)]

pub mod crash;
mod report;

use std::sync::Arc;
use std::time::Duration;

use flushline_history::{InitialNamespace, Record, Source};
pub use report::*;

/// What the checker must know besides the history.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Config {
    pub shard_count: u16,
    pub replica_count: u8,
    /// How much later than its effect a cause may appear in another machine's stream.
    pub clock_uncertainty: Duration,
}

pub struct Checker;

impl Checker {
    /// Checks on the calling thread.
    pub fn new(config: Config, initial: Arc<dyn InitialNamespace>) -> Self {
        Self
    }

    /// Spreads the work over `thread_count` threads. The report does not depend on that count.
    pub fn with_threads(self, thread_count: usize) -> Self {
        self
    }

    /// Adds the next record of the history, merged by time.
    pub fn push_record(&mut self, source: Source, record: Record) {}

    /// Declares that records are missing, for example because an agent was lost.
    pub fn mark_incomplete(&mut self, reason: String) {}

    /// Returns the counts so far, which lag behind the records pushed.
    pub fn get_progress(&self) -> Progress {
        Progress::default()
    }

    pub fn finish(self) -> CheckReport {
        CheckReport { gaps: vec!["the checker is not implemented".into()], ..Default::default() }
    }
}
