//! Tells whether the cores of this process are too busy for work that can wait.
//!
//! A low priority does not suffice: the kernel's autogroups share the cores equally among sessions,
//! and every server has its own. See `journal/distributed-checker.md`.

use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity};

/// The kernel counts in ticks of 10 ms.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// Above it, requests begin to queue for cores.
const MAX_BUSY_FRACTION: f64 = 0.85;

/// The sums over some CPUs since the machine started.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct CpuTicks {
    cpu_count: usize,
    total: u64,
    idle: u64,
}

impl CpuTicks {
    /// `text` is the content of `/proc/stat`.
    fn parse_statistics(text: &str, is_selected: impl Fn(usize) -> bool) -> Self {
        let parse_line = |line: &str| {
            let (index, ticks) = line.strip_prefix("cpu")?.split_once(' ')?;
            index.parse().ok().filter(|&index| is_selected(index))?;
            // The times of guests follow, and are part of the first two.
            let ticks = Vec::<u64>::from_iter(ticks.split(' ').flat_map(str::parse).take(8));
            Some((ticks.iter().sum::<u64>(), ticks.get(3)? + ticks.get(4)?))
        };
        text.lines().filter_map(parse_line).fold(Self::default(), |sum, (total, idle)| Self {
            cpu_count: sum.cpu_count + 1,
            total: sum.total + total,
            idle: sum.idle + idle,
        })
    }

    /// Returns no ticks if the system does not report them.
    fn read_current() -> Self {
        let text = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let cpus = sched_getaffinity(None).unwrap_or_default();
        Self::parse_statistics(&text, |index| index < CpuSet::MAX_CPU && cpus.is_set(index))
    }

    fn count_busy_cores(self, earlier: Self) -> f64 {
        let total = self.total.saturating_sub(earlier.total);
        let busy = total.saturating_sub(self.idle.saturating_sub(earlier.idle));
        self.cpu_count as f64 * busy as f64 / total.max(1) as f64
    }
}

pub struct CpuPressure {
    /// Fewer than the CPUs if a control group limits the process.
    core_count: usize,
    sample_time: Instant,
    ticks: CpuTicks,
    is_high: bool,
}

impl CpuPressure {
    pub fn new(core_count: usize) -> Self {
        let (sample_time, ticks) = (Instant::now(), CpuTicks::read_current());
        Self { core_count, sample_time, ticks, is_high: false }
    }

    pub fn is_high(&mut self) -> bool {
        if self.sample_time.elapsed() >= SAMPLE_INTERVAL {
            let current = Self::new(self.core_count);
            let busy_count = current.ticks.count_busy_cores(self.ticks);
            let is_high = busy_count > MAX_BUSY_FRACTION * self.core_count as f64;
            *self = Self { is_high, ..current };
        }
        self.is_high
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_selected_cpus_count_and_waiting_for_io_is_idle() {
        let earlier =
            "cpu  9 0 0 9 0 0 0 0 0 0\ncpu0 1 0 0 1 0 0 0 0 0 0\ncpu2 0 0 0 0 0 0 0 0 0 0";
        let later = "cpu  999 0 0 9 0 0 0 0 0 0\ncpu0 81 0 10 1 0 0 5 5 50 0\n\
                     cpu1 0 0 0 100 0 0 0 0 0 0\ncpu2 50 0 0 25 25 0 0 0 0 0\nctxt 7";
        let [earlier, later] =
            [earlier, later].map(|text| CpuTicks::parse_statistics(text, |index| index != 1));
        assert_eq!(later.count_busy_cores(earlier), 1.5);
        assert_eq!(CpuTicks::default().count_busy_cores(earlier), 0.0);
        assert!(CpuTicks::read_current().total > 0);
    }
}
