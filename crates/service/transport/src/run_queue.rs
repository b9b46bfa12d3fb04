//! How long the calling thread has been runnable without a core.

use std::time::Duration;

/// Returns the total since the thread started, or zero if the kernel has no scheduler statistics.
pub fn read_run_queue_time() -> Duration {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    let nanoseconds = statistics.split(' ').nth(1).and_then(|field| field.parse().ok());
    Duration::from_nanos(nanoseconds.unwrap_or(0))
}
