//! How the cores of this process spend their time.

use flushline_campaign::CoreSeconds;
use rustix::thread::{CpuSet, sched_getaffinity};

/// The sums over some CPUs since the machine started.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct CoreTimes {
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
            seconds: sum.seconds + ticks * seconds_per_tick,
        })
    }

    /// Returns no time if the system does not report it.
    pub fn read_current() -> Self {
        let text = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let cpus = sched_getaffinity(None).unwrap_or_default();
        Self::parse_statistics(&text, |index| index < CpuSet::MAX_CPU && cpus.is_set(index))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_selected_cpus_count() {
        let earlier =
            "cpu  9 0 0 9 0 0 0 0 0 0\ncpu0 1 0 0 1 0 0 0 0 0 0\ncpu2 0 0 0 0 0 0 0 0 0 0";
        let later = "cpu  999 0 0 9 0 0 0 0 0 0\ncpu0 81 0 10 1 0 0 5 5 50 0\n\
                     cpu1 0 0 0 100 0 0 0 0 0 0\ncpu2 50 0 0 25 25 0 0 0 0 0\nctxt 7";
        let [earlier, later] =
            [earlier, later].map(|text| CoreTimes::parse_statistics(text, |index| index != 1));
        let percentages = (later.seconds - earlier.seconds).compute_percentages().unwrap();
        assert_eq!(
            percentages.map(|percent| (2.0 * percent).round()),
            [130., 10., 5., 25., 5., 25.]
        );
        assert!(CoreTimes::read_current().seconds.compute_total() > 0.0);
    }
}
