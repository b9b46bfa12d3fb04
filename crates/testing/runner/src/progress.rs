//! Progress lines on standard error, from counts that several threads update, and the current phase.

use std::fmt::Display;
use std::io::Write;
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use flushline_agent::ProcessStatistics;
use flushline_campaign::PhaseName;
use flushline_protocol::Timestamp;
use flushline_testbed::{PhaseBoundary, PhaseLog};
use flushline_transport::read_clock;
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
    phase_starts: Mutex<Vec<(PhaseName, PhaseBoundary)>>,
}

pub fn read_controller_cpu_time() -> Duration {
    ProcessStatistics::read(std::process::id()).unwrap_or_default().cpu_time
}

fn read_phase_boundary() -> PhaseBoundary {
    PhaseBoundary { time: read_clock(), controller_cpu_time: read_controller_cpu_time() }
}

impl Progress {
    pub fn new(start_time: Option<Instant>) -> Self {
        let elapsed = start_time.map(|time| time.elapsed()).unwrap_or_default();
        let time = Timestamp(read_clock().0 - elapsed.as_nanos() as u64);
        let start = PhaseBoundary { time, controller_cpu_time: Duration::ZERO };
        Self {
            phase_starts: Mutex::new(vec![(PhaseName::BulkLoad, start)]),
            watchdog: Watchdog::default(),
            core_shortage: OnceLock::new(),
            start_time,
            counts: Mutex::default(),
        }
    }

    /// Ends the current phase.
    pub fn start_phase(&self, name: PhaseName) {
        self.phase_starts.lock().expect("no holder panics").push((name, read_phase_boundary()));
    }

    /// The current phase ends now.
    pub fn get_phase_log(&self) -> PhaseLog {
        let starts = self.phase_starts.lock().expect("no holder panics").clone();
        PhaseLog { starts, end: read_phase_boundary() }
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
