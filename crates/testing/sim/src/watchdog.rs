//! Ends a seed that is stuck inside one call, where no event limit can apply.
//!
//! A state machine is judged by the CPU time of its thread, so a starved machine causes no violation.
//! A thread cannot be killed, so a stuck one is abandoned and runs until the process exits.

use std::cell::OnceCell;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crate::failures::HANG_PREFIX;
use crate::panics::catch_panic;

/// Times are counted in polls, so that suspending the whole process exceeds no limit.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Other threads allocate too, so a call is blamed for growth only after this much CPU time.
const MIN_ALLOCATION_TIME: Duration = Duration::from_millis(500);
/// The unit of CPU times in `/proc`.
const CLOCK_TICK: Duration = Duration::from_millis(10);

/// The bits of `Activity::flags`.
const HAS_PROGRESSED: u8 = 1;
const IS_IN_STATE_MACHINE: u8 = 2;

#[derive(Clone, Copy)]
pub struct Limits {
    /// For any step, including those of the harness.
    pub wall_time: Duration,
    /// For one call of a state machine.
    pub cpu_time: Duration,
    /// How much the resident memory of the process may grow during that call.
    pub growth_mib: u64,
}

impl Default for Limits {
    /// The wall time also covers loading the namespace and the final check.
    fn default() -> Self {
        Self {
            wall_time: Duration::from_secs(300),
            cpu_time: Duration::from_secs(20),
            growth_mib: 2048,
        }
    }
}

#[derive(Default)]
struct Activity {
    flags: AtomicU8,
    stat_path: OnceLock<PathBuf>,
}

thread_local! {
    static ACTIVITY: OnceCell<Arc<Activity>> = const { OnceCell::new() };
}

fn store_flags(flags: u8) {
    ACTIVITY.with(|cell| cell.get().map(|it| it.flags.store(flags, Ordering::Relaxed)));
}

/// Restarts the timeout of the calling thread, if it has one.
pub fn report_progress() {
    store_flags(HAS_PROGRESSED);
}

/// Applies the limits for a state machine to `call`.
pub fn call_state_machine<T>(call: impl FnOnce() -> T) -> T {
    store_flags(HAS_PROGRESSED | IS_IN_STATE_MACHINE);
    let result = call();
    report_progress();
    result
}

/// Runs `function` on a new thread. Fails if it panics or exceeds `limits`.
pub fn run_with_watchdog<T: Send + 'static>(
    limits: Limits,
    function: impl FnOnce() -> T + Send + 'static,
) -> Result<T, String> {
    let activity = Arc::new(Activity::default());
    let ((sender, receiver), own_activity) = (mpsc::sync_channel(1), activity.clone());
    let thread = std::thread::Builder::new().spawn(move || {
        if let Ok(path) = Path::new("/proc/thread-self/stat").canonicalize() {
            _ = own_activity.stat_path.set(path);
        }
        ACTIVITY.with(|cell| _ = cell.set(own_activity));
        _ = sender.send(catch_panic(function));
    });
    thread.map_err(|error| format!("cannot start the thread of the seed: {error}"))?;
    let mut stall = Stall::default();
    loop {
        match receiver.recv_timeout(POLL_INTERVAL) {
            Err(RecvTimeoutError::Timeout) => {}
            result => return result.expect("the thread sends its result"),
        }
        match activity.flags.fetch_and(!HAS_PROGRESSED, Ordering::Relaxed) {
            0 => {}
            IS_IN_STATE_MACHINE => stall.check_state_machine(&activity, limits)?,
            _ => stall = Stall::default(),
        }
        stall.wall_time += POLL_INTERVAL;
        if stall.wall_time > limits.wall_time {
            return Err(format!(
                "hang: one event took more than {:?} of wall time",
                limits.wall_time
            ));
        }
    }
}

/// What the thread has used since its last progress.
#[derive(Default)]
struct Stall {
    wall_time: Duration,
    cpu_time: Duration,
    last_thread_time: Option<Duration>,
    first_resident_mib: Option<u64>,
}

impl Stall {
    fn check_state_machine(&mut self, activity: &Activity, limits: Limits) -> Result<(), String> {
        let thread_time = activity.stat_path.get().and_then(|path| read_cpu_time(path));
        let Some((thread_time, resident_mib)) = thread_time.zip(read_resident_mib()) else {
            return Ok(());
        };
        let last_thread_time = self.last_thread_time.replace(thread_time).unwrap_or(thread_time);
        self.cpu_time += thread_time.saturating_sub(last_thread_time).min(2 * POLL_INTERVAL);
        let max_mib = *self.first_resident_mib.get_or_insert(resident_mib) + limits.growth_mib;
        let usage = if self.cpu_time > limits.cpu_time {
            format!("{:?} of CPU time", limits.cpu_time)
        } else if resident_mib > max_mib && self.cpu_time >= MIN_ALLOCATION_TIME {
            format!("{} MiB of memory", limits.growth_mib)
        } else {
            return Ok(());
        };
        Err(format!("{HANG_PREFIX}one call has used more than {usage}"))
    }
}

/// Sums `utime` and `stime`, the 12th and 13th fields after the thread's name.
fn read_cpu_time(stat_path: &Path) -> Option<Duration> {
    let text = std::fs::read_to_string(stat_path).ok()?;
    let fields = text.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    fields.map(|field| Some(CLOCK_TICK * field.parse::<u32>().ok()?)).sum()
}

fn read_resident_mib() -> Option<u64> {
    let text = std::fs::read_to_string("/proc/self/status").ok()?;
    Some(text.split_once("VmRSS:")?.1.split_whitespace().next()?.parse::<u64>().ok()? >> 10)
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Receiver, TryRecvError};

    use super::*;

    const NO_LIMITS: Limits =
        Limits { wall_time: Duration::MAX, cpu_time: Duration::MAX, growth_mib: 1 << 40 };
    const SHORT_TIME: Duration = Duration::from_millis(100);

    /// `call` must return once its receiver is disconnected.
    fn get_error(limits: Limits, call: fn(Receiver<()>)) -> String {
        let (_sender, receiver) = mpsc::channel();
        run_with_watchdog(limits, move || call_state_machine(|| call(receiver))).unwrap_err()
    }

    #[test]
    fn call_that_gets_no_cpu_time_is_not_blamed_on_the_state_machine() {
        let limits = Limits { wall_time: 5 * SHORT_TIME, cpu_time: SHORT_TIME, growth_mib: 0 };
        assert!(get_error(limits, |receiver| _ = receiver.recv()).starts_with("hang"));
    }

    #[test]
    fn endless_loop_exceeds_the_cpu_limit() {
        let error = get_error(Limits { cpu_time: SHORT_TIME, ..NO_LIMITS }, |receiver| {
            while receiver.try_recv() == Err(TryRecvError::Empty) {}
        });
        assert!(error.starts_with(HANG_PREFIX) && error.ends_with("CPU time"), "{error}");
    }

    #[test]
    fn endless_allocation_exceeds_the_memory_limit() {
        let error = get_error(Limits { growth_mib: 1, ..NO_LIMITS }, |receiver| {
            let mut bytes = Vec::new();
            while receiver.try_recv() == Err(TryRecvError::Empty) {
                std::hint::black_box(&mut bytes).push(1_u8);
            }
        });
        assert!(error.starts_with(HANG_PREFIX) && error.ends_with("memory"), "{error}");
    }
}
