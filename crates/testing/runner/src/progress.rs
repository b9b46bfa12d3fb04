//! Progress lines on standard error, from counts that several threads update.

use std::fmt::Display;
use std::io::Write;
use std::sync::{Mutex, OnceLock};
use std::time::Instant;

use flushline_workload::LoadStatus;

use crate::watchdog::Watchdog;

#[derive(Clone, Default)]
pub struct Counts {
    pub failover_count: u64,
    pub remaining_fault_count: usize,
    pub load: LoadStatus,
    pub check: flushline_checker::Progress,
}

pub struct Progress {
    pub watchdog: Watchdog,
    /// Set once the machine has proved too small for the load.
    pub core_shortage: OnceLock<String>,
    /// `None` prints nothing.
    start_time: Option<Instant>,
    counts: Mutex<Counts>,
}

impl Progress {
    pub fn new(start_time: Option<Instant>) -> Self {
        Self {
            watchdog: Watchdog::default(),
            core_shortage: OnceLock::new(),
            start_time,
            counts: Mutex::default(),
        }
    }

    /// Returns the counts after `update`.
    pub fn update_counts(&self, update: impl FnOnce(&mut Counts)) -> Counts {
        let mut counts = self.counts.lock().expect("no update panics");
        update(&mut counts);
        counts.clone()
    }

    pub fn print_counts(
        &self,
        Counts { failover_count, remaining_fault_count, load, check }: Counts,
    ) {
        self.print_line(format_args!(
            "{failover_count} failovers, {remaining_fault_count} faults left; operations: {} offered, \
             {} pending, {} checked; {} violations",
            load.counts.offered, load.pending_count, check.checked_count, check.violation_count
        ));
    }

    pub fn print_line(&self, text: impl Display) {
        let Some(start_time) = self.start_time else { return };
        let line = format!("{:6.1} s  {text}\n", start_time.elapsed().as_secs_f64());
        // A closed standard error must not end the run.
        _ = std::io::stderr().write_all(line.as_bytes());
    }
}
