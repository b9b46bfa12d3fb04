//! How the cores of this process spend their time, and whether they are too busy for work that can wait.
//!
//! A low priority does not suffice for such work: the kernel's autogroups share the cores equally among
//! sessions, and every server has its own. See `journal/distributed-checker.md`.

use std::time::{Duration, Instant};

use flushline_campaign::CoreSeconds;
use rustix::thread::{CpuSet, sched_getaffinity};

/// The kernel counts in ticks of 10 ms.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// Above it, requests begin to queue for cores.
const MAX_BUSY_FRACTION: f64 = 0.85;

/// The sums over some CPUs since the machine started.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct CoreTimes {
    cpu_count: usize,
    pub seconds: CoreSeconds,
}

impl CoreTimes {
    /// `text` is the content of `/proc/stat`. The `procfs` crate omits the indexes of its CPUs.
    fn parse_statistics(text: &str, is_selected: impl Fn(usize) -> bool) -> Self {
        let parse_line = |line: &str| {
            let (index, ticks) = line.strip_prefix("cpu")?.split_once(' ')?;
            index.parse().ok().filter(|&index| is_selected(index))?;
            // The times of guests follow, and are part of the first two.
            let ticks = Vec::<f64>::from_iter(ticks.split(' ').flat_map(str::parse));
            let &[user, nice, kernel, idle, disk, irq, softirq, stolen] = ticks.first_chunk()?;
            let (computing, network) = (user + nice, irq + softirq);
            Some(CoreSeconds { computing, kernel, network, disk, stolen, idle })
        };
        let seconds_per_tick = 1.0 / procfs::ticks_per_second() as f64;
        text.lines().filter_map(parse_line).fold(Self::default(), |sum, ticks| Self {
            cpu_count: sum.cpu_count + 1,
            seconds: sum.seconds + ticks * seconds_per_tick,
        })
    }

    /// Returns no time if the system does not report it.
    pub fn read_current() -> Self {
        let text = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let cpus = sched_getaffinity(None).unwrap_or_default();
        Self::parse_statistics(&text, |index| index < CpuSet::MAX_CPU && cpus.is_set(index))
    }

    fn count_busy_cores(self, earlier: Self) -> f64 {
        let elapsed = self.seconds - earlier.seconds;
        let total = elapsed.compute_total();
        let busy_fraction = 1.0 - (elapsed.idle + elapsed.disk) / total;
        if total > 0.0 { self.cpu_count as f64 * busy_fraction } else { 0.0 }
    }
}

pub struct CpuPressure {
    /// Fewer than the CPUs if a control group limits the process.
    core_count: usize,
    sample_time: Instant,
    times: CoreTimes,
    is_high: bool,
}

impl CpuPressure {
    pub fn new(core_count: usize) -> Self {
        let (sample_time, times) = (Instant::now(), CoreTimes::read_current());
        Self { core_count, sample_time, times, is_high: false }
    }

    pub fn is_high(&mut self) -> bool {
        if self.sample_time.elapsed() >= SAMPLE_INTERVAL {
            let current = Self::new(self.core_count);
            let busy_count = current.times.count_busy_cores(self.times);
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
            [earlier, later].map(|text| CoreTimes::parse_statistics(text, |index| index != 1));
        assert!((later.count_busy_cores(earlier) - 1.5).abs() < 1e-9);
        let percentages = (later.seconds - earlier.seconds).compute_percentages().unwrap();
        assert_eq!(
            percentages.map(|percent| (2.0 * percent).round()),
            [130., 10., 5., 25., 5., 25.]
        );
        assert_eq!(CoreTimes::default().count_busy_cores(earlier), 0.0);
        assert!(CoreTimes::read_current().seconds.compute_total() > 0.0);
    }
}
