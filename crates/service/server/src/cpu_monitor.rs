//! Measures how long the calling thread waits for a core, and whether its cores are idle or stolen.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use flushline_protocol::{CpuPressure, Timestamp};
use flushline_transport::{CoreTimes, read_core_times};
use procfs::FromRead;
use procfs::process::Schedstat;
use rustix::thread::{CpuSet, sched_getaffinity};
use rustix::time::{ClockId, clock_gettime};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(400);
/// Stolen time is a mean over this many intervals, because the cores of a follower work for only a few ticks in each.
/// Together they must be shorter than the 3 s after which a former leader's slowness counts as that of its machine.
const STEAL_INTERVAL_COUNT: usize = 6;

#[derive(Default)]
pub(crate) struct CpuMonitor {
    sample_time: Timestamp,
    /// Identifies the kernel and the control group.
    quota_hash: Option<u64>,
    /// The totals at `sample_time`.
    wait_time: Option<Duration>,
    used_time: Duration,
    cores: CpuSet,
    /// The recent totals of `cores`, oldest first.
    core_samples: VecDeque<(Timestamp, CoreTimes)>,
}

impl CpuMonitor {
    /// Returns `None` between two samples, and on a kernel without scheduler statistics.
    pub(crate) fn poll_pressure(&mut self, now: Timestamp) -> Option<CpuPressure> {
        let interval =
            Some(now - self.sample_time).filter(|interval| *interval >= SAMPLE_INTERVAL)?;
        self.sample_time = now;
        let to_percent = |time: Duration| (100.0 * time.div_duration_f64(interval)) as u16;
        let cores = sched_getaffinity(None).ok()?;
        let statistics = Schedstat::from_file("/proc/thread-self/schedstat").ok();
        let wait_time = statistics.map(|statistics| Duration::from_nanos(statistics.run_delay));
        let used_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).ok()?;
        let previous_used_time = std::mem::replace(&mut self.used_time, used_time);
        let wait_times = std::mem::replace(&mut self.wait_time, wait_time).zip(wait_time);
        let wait_percent =
            wait_times.map(|(start, end)| to_percent(end.saturating_sub(start)).min(100) as u8);
        let core_times = read_core_times(&cores);
        if std::mem::replace(&mut self.cores, cores) != cores || core_times.is_none() {
            self.core_samples.clear();
        }
        let idle_times = self.core_samples.back().map(|(_, times)| *times).zip(core_times);
        let (stolen_percent, stolen_demand_percent) =
            core_times.map_or((0, 0), |times| self.measure_stolen_time(now, times));
        Some(CpuPressure {
            domain: compute_hash((*self.quota_hash.get_or_insert_with(read_quota_hash), cores)),
            wait_percent: wait_percent?,
            used_percent: to_percent(used_time.saturating_sub(previous_used_time)),
            idle_percent: idle_times
                .map(|(start, end)| to_percent(end.idle.saturating_sub(start.idle))),
            stolen_percent,
            stolen_demand_percent,
        })
    }

    /// Adds a sample. Returns [`CpuPressure::stolen_percent`] and [`CpuPressure::stolen_demand_percent`].
    fn measure_stolen_time(&mut self, now: Timestamp, end: CoreTimes) -> (u16, u8) {
        self.core_samples.push_back((now, end));
        if self.core_samples.len() > STEAL_INTERVAL_COUNT + 1 {
            self.core_samples.pop_front();
        }
        let (start_time, start) = self.core_samples[0];
        let stolen_time = end.stolen.saturating_sub(start.stolen);
        let demand = stolen_time + end.busy.saturating_sub(start.busy);
        let to_percent = |total: Duration| 100 * stolen_time.as_micros() / total.as_micros().max(1);
        (to_percent(now - start_time).min(u16::MAX.into()) as u16, to_percent(demand) as u8)
    }
}

fn compute_hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

fn read_quota_hash() -> u64 {
    compute_hash(
        ["/proc/sys/kernel/random/boot_id", "/proc/self/cgroup"]
            .map(|path| std::fs::read(path).ok()),
    )
}

#[test]
fn thread_that_shares_its_core_waits_and_has_no_idle_time() {
    use std::sync::atomic::{AtomicBool, Ordering};

    let (mut monitor, is_done) = (CpuMonitor::default(), AtomicBool::new(false));
    let mut one_core = CpuSet::new();
    one_core.set(rustix::thread::sched_getcpu());
    rustix::thread::sched_setaffinity(None, &one_core).unwrap();
    let pressure = std::thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| {
                while !is_done.load(Ordering::Relaxed) {
                    std::hint::spin_loop()
                }
            });
        }
        let deadline = flushline_transport::read_clock() + Duration::from_secs(60);
        let times = std::iter::repeat_with(flushline_transport::read_clock)
            .take_while(|now| *now < deadline);
        let pressure = times.filter_map(|now| monitor.poll_pressure(now)).next();
        is_done.store(true, Ordering::Relaxed);
        pressure
    });
    let pressure = pressure.expect("the kernel has scheduler statistics");
    assert!(pressure.wait_percent >= 30 && pressure.idle_percent.unwrap() < 75, "{pressure:?}");
}

#[test]
fn stolen_time_is_a_mean_of_the_recent_intervals() {
    let (mut monitor, mut now, mut times) =
        (CpuMonitor::default(), Timestamp(0), CoreTimes::default());
    assert_eq!(monitor.measure_stolen_time(now, times), (0, 0));
    for (busy_ms, stolen_ms, interval_count, expected) in [
        (300, 300, 6, (75, 50)),
        (300, 0, 3, (37, 33)),
        (300, 0, 3, (0, 0)),
        (20, 20, 6, (5, 50)),
        (0, 0, 6, (0, 0)),
    ] {
        let results = (0..interval_count).map(|_| {
            now = now + SAMPLE_INTERVAL;
            times.busy += Duration::from_millis(busy_ms);
            times.stolen += Duration::from_millis(stolen_ms);
            monitor.measure_stolen_time(now, times)
        });
        assert_eq!(Vec::from_iter(results).last(), Some(&expected));
    }
}
