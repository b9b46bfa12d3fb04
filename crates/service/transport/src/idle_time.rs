//! Measures how much time the cores of this thread have to spare.

use std::time::Duration;

use flushline_protocol::Timestamp;
use procfs::{CurrentSI, KernelStats};
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::read_clock;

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
}

impl IdleMonitor {
    /// Returns the idle share of the cores since the previous call, or 0 if that is unknown.
    pub fn measure_idle_fraction(&mut self) -> f64 {
        let cores = sched_getaffinity(None).unwrap_or_default();
        let current = read_idle_time(&cores).map(|idle_time| (read_clock(), idle_time));
        let samples = std::mem::replace(&mut self.previous, current).zip(current);
        samples.map_or(0.0, |((start, start_idle_time), (end, idle_time))| {
            idle_time
                .saturating_sub(start_idle_time)
                .div_duration_f64((end - start) * cores.count())
        })
    }
}
