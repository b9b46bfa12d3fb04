use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use flushline_protocol::{RunningClock, Timestamp};
use rustix::time::{ClockId, clock_gettime};

/// Below the scheduling delay that a [`RunningClock`] counts as running time.
const TICK_INTERVAL: Duration = Duration::from_millis(200);

/// Reads `CLOCK_MONOTONIC`, which all processes of a machine share.
pub fn read_clock() -> Timestamp {
    let time = clock_gettime(ClockId::Monotonic);
    Timestamp(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}

/// Reads a clock for timeouts, which stops while this process is paused. Its values are comparable
/// only with each other. The first call starts a thread, whose ticks tell a long wait from a pause.
pub fn read_running_clock() -> Timestamp {
    static CLOCK: LazyLock<Mutex<RunningClock>> = LazyLock::new(|| {
        let tick_forever = || loop {
            std::thread::sleep(TICK_INTERVAL);
            read_running_clock();
        };
        let builder = std::thread::Builder::new().name("running-clock".into());
        builder.spawn(tick_forever).expect("cannot start the thread of the running clock");
        Mutex::new(RunningClock::new(read_clock()))
    });
    let mut clock = CLOCK.lock().expect("no holder of the lock panics");
    let last_time = clock.driver_time();
    *clock = clock.advance_to(read_clock(), || Some(last_time));
    clock.running_time()
}
