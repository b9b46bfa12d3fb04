//! Measures how long the calling thread waits for a core, and whether its cores are idle.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use flushline_protocol::{CpuPressure, Timestamp};
use flushline_transport::read_idle_time;
use procfs::FromRead;
use procfs::process::Schedstat;
use rustix::thread::{CpuSet, sched_getaffinity};
use rustix::time::{ClockId, clock_gettime};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(400);
/// A thread that waits this much may soon count as starved, which depends on its own idle time.
const MIN_WAIT_PERCENT: u8 = 15;

#[derive(Default)]
pub(crate) struct CpuMonitor {
    sample_time: Timestamp,
    /// Identifies the kernel and the control group.
    quota_hash: Option<u64>,
    /// The totals at `sample_time`.
    wait_time: Option<Duration>,
    used_time: Duration,
    idle_time: Option<(CpuSet, Duration)>,
}

impl CpuMonitor {
    /// Returns `None` between two samples, and on a kernel without scheduler statistics. The idle time costs
    /// a line for each core of the machine, so it is read only on demand.
    pub(crate) fn poll_pressure(
        &mut self,
        now: Timestamp,
        is_idle_time_needed: impl FnOnce() -> bool,
    ) -> Option<CpuPressure> {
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
        let is_waiting = wait_percent >= Some(MIN_WAIT_PERCENT);
        let idle_time =
            (is_waiting || is_idle_time_needed()).then(|| read_idle_time(&cores)).flatten();
        let previous = std::mem::replace(&mut self.idle_time, idle_time.map(|time| (cores, time)));
        let idle_times =
            previous.filter(|(previous_cores, _)| *previous_cores == cores).zip(idle_time);
        Some(CpuPressure {
            domain: compute_hash((*self.quota_hash.get_or_insert_with(read_quota_hash), cores)),
            wait_percent: wait_percent?,
            used_percent: to_percent(used_time.saturating_sub(previous_used_time)),
            idle_percent: idle_times.map(|((_, start), end)| to_percent(end.saturating_sub(start))),
        })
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
        let pressure = times.filter_map(|now| monitor.poll_pressure(now, || true)).next();
        is_done.store(true, Ordering::Relaxed);
        pressure
    });
    let pressure = pressure.expect("the kernel has scheduler statistics");
    assert!(pressure.wait_percent >= 30 && pressure.idle_percent.unwrap() < 75, "{pressure:?}");
}
