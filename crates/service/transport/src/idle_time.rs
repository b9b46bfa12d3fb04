//! Measures how much time the cores of this thread have to spare.

use std::time::Duration;

use flushline_protocol::Timestamp;
use procfs::{CurrentSI, KernelStats};
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::read_clock;

/// The kernel counts in ticks of 10 ms.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(150);

/// Returns the sum over `cores` since the machine started, or `None` if the system does not report it.
pub fn read_idle_time(cores: &CpuSet) -> Option<Duration> {
    let times = KernelStats::current().ok()?.cpu_time.into_iter().take(CpuSet::MAX_CPU).enumerate();
    let usable_times = times.filter(|(core, _)| cores.is_set(*core));
    Some(
        usable_times
            .map(|(_, time)| time.idle_duration() + time.iowait_duration().unwrap_or_default())
            .sum(),
    )
}

#[derive(Default)]
pub(crate) struct IdleMonitor {
    /// The time and the total of the previous measurement.
    previous: Option<(Timestamp, Duration)>,
    idle_fraction: f64,
    core_count: u32,
}

impl IdleMonitor {
    /// Returns the idle share of the cores between the last two measurements, or 0 if that is unknown.
    pub fn measure_idle_fraction(&mut self) -> f64 {
        let now = read_clock();
        if self.previous.is_none_or(|(time, _)| now - time >= MIN_SAMPLE_INTERVAL) {
            let cores = sched_getaffinity(None).unwrap_or_default();
            self.core_count = cores.count();
            let total = read_idle_time(&cores).unwrap_or_default();
            if let Some((start, start_total)) = self.previous.replace((now, total)) {
                self.idle_fraction = total
                    .saturating_sub(start_total)
                    .div_duration_f64((now - start) * cores.count());
            }
        }
        self.idle_fraction
    }

    /// Like [`Self::measure_idle_fraction`], as a number of cores.
    pub fn measure_idle_cores(&mut self) -> f64 {
        self.measure_idle_fraction() * f64::from(self.core_count)
    }
}
