//! Ends a seed that is stuck inside one call, where no event limit can apply.
//!
//! A thread cannot be killed, so a stuck one is abandoned and runs until the process exits.

use std::cell::OnceCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use crate::panics::catch_panic;

/// The timeout is counted in polls, so that suspending the whole process does not expire it.
const POLL_COUNT: u32 = 100;

thread_local! {
    static HAS_PROGRESSED: OnceCell<Arc<AtomicBool>> = const { OnceCell::new() };
}

/// Restarts the timeout of the calling thread, if it has one.
pub fn report_progress() {
    HAS_PROGRESSED.with(|flag| flag.get().map(|flag| flag.store(true, Ordering::Relaxed)));
}

/// Runs `function` on a new thread. Fails if it panics, or does not call [`report_progress`] for
/// `timeout` of wall time.
pub fn run_with_watchdog<T: Send + 'static>(
    timeout: Duration,
    function: impl FnOnce() -> T + Send + 'static,
) -> Result<T, String> {
    let has_progressed = Arc::new(AtomicBool::new(false));
    let ((sender, receiver), flag) = (mpsc::sync_channel(1), has_progressed.clone());
    let thread = std::thread::Builder::new().spawn(move || {
        HAS_PROGRESSED.with(|cell| _ = cell.set(flag));
        _ = sender.send(catch_panic(function));
    });
    thread.map_err(|error| format!("cannot start the thread of the seed: {error}"))?;
    let mut idle_poll_count = 0;
    while idle_poll_count < POLL_COUNT {
        match receiver.recv_timeout(timeout / POLL_COUNT) {
            Err(RecvTimeoutError::Timeout) => {}
            result => return result.expect("the thread sends its result"),
        }
        let is_idle = !has_progressed.swap(false, Ordering::Relaxed);
        idle_poll_count = if is_idle { idle_poll_count + 1 } else { 0 };
    }
    Err(format!("hang: one event took more than {timeout:?} of wall time"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn function_that_never_returns_is_reported_as_a_hang() {
        let (_sender, receiver) = mpsc::channel::<()>();
        let result = run_with_watchdog(Duration::from_millis(10), move || receiver.recv());
        assert!(result.unwrap_err().starts_with("hang"));
    }
}
