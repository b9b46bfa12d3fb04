//! Measures how much time the cores of this thread have to spare.

use std::time::Duration;

use flushline_protocol::Timestamp;
use procfs::{CurrentSI, KernelStats};
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::read_clock;

/// The kernel counts in ticks of 10 ms.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(150);

/// Sums over a set of cores since the machine started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CoreTimes {
    pub busy: Duration,
    pub idle: Duration,
    /// The cores had work, but their hypervisor did not run them.
    pub stolen: Duration,
}

/// Returns `None` if the system does not report the times.
pub fn read_core_times(cores: &CpuSet) -> Option<CoreTimes> {
    let times = KernelStats::current().ok()?.cpu_time.into_iter().take(CpuSet::MAX_CPU).enumerate();
    let mut sums = CoreTimes::default();
    for (_, time) in times.filter(|(core, _)| cores.is_set(*core)) {
        sums.busy += time.user_duration() + time.nice_duration() + time.system_duration();
        sums.busy += time.irq_duration().unwrap_or_default();
        sums.busy += time.softirq_duration().unwrap_or_default();
        sums.idle += time.idle_duration() + time.iowait_duration().unwrap_or_default();
        sums.stolen += time.steal_duration().unwrap_or_default();
    }
    Some(sums)
}

#[derive(Default)]
pub struct IdleMonitor {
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
            let total = read_core_times(&cores).unwrap_or_default().idle;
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
