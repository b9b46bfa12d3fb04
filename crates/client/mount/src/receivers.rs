//! Decides which threads wait for the kernel's next request.
//!
//! A path walk is a chain of requests that the lease cache answers in microseconds. The kernel would wake another
//! thread for each, on a core whose caches are cold. So while cores are idle, one thread polls the device between
//! the requests, and the others are parked until there is a backlog (`journal/lease-cache.md`).

use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize};
use std::sync::{Condvar, Mutex, OnceLock};
use std::time::{Duration, Instant};

use flushline_transport::IdleMonitor;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::requests::is_receiving_thread;
use crate::state::lock_mutex;

/// Covers a caller's wakeup and its way to the next request, or a read from a server.
const POLL_DURATION: Duration = Duration::from_micros(300);
/// The parked threads return once no walk has advanced for this long, so a thread that blocks cannot stop the mount.
/// It exceeds a typical flush, so that they stay parked through a series of mutations.
const PARK_TIMEOUT: Duration = Duration::from_millis(4);
/// So many consecutive requests must find the next one queued before a further thread returns.
const MIN_BACKLOG_STREAK: u32 = 32;
/// Polling must take no time from a caller.
const MIN_IDLE_CORES: f64 = 2.0;

pub(crate) struct Receivers {
    device: OnceLock<OwnedFd>,
    /// `None` if the process may use too few cores to poll.
    idle_monitor: Option<Mutex<IdleMonitor>>,
    backlog_streak: AtomicU32,
    parking: Parking,
    /// The threads that are in a call on the data directory.
    blocking_count: AtomicUsize,
}

pub(crate) struct BlockingGuard<'a>(&'a AtomicUsize);

impl Drop for BlockingGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Receivers {
    pub fn new(thread_count: usize, core_count: usize) -> Self {
        Self {
            device: OnceLock::new(),
            idle_monitor: (core_count >= thread_count).then(Mutex::default),
            backlog_streak: AtomicU32::new(0),
            parking: Parking::new(thread_count, PARK_TIMEOUT),
            blocking_count: AtomicUsize::new(0),
        }
    }

    pub fn attach_device(&self, device: OwnedFd) {
        self.device.set(device).expect("a mount has one FUSE session");
    }

    /// Ends the handling of a request that the cache usually answers. Returns when the calling thread is to read
    /// the next one.
    pub fn wait_for_turn(&self) {
        self.parking.record_progress();
        if !self.has_idle_cores() {
            return self.parking.release_threads(usize::MAX);
        }
        if self.has_request() {
            if self.backlog_streak.fetch_add(1, Relaxed) + 1 >= MIN_BACKLOG_STREAK {
                self.backlog_streak.store(0, Relaxed);
                self.parking.release_threads(1);
            }
            return;
        }
        self.backlog_streak.store(0, Relaxed);
        if !self.parking.park_unless_last() {
            let deadline = Instant::now() + POLL_DURATION;
            while !self.has_request() && Instant::now() < deadline {}
        }
    }

    /// Precedes work that can block the calling thread.
    pub fn release_threads(&self) {
        self.parking.release_threads(usize::MAX);
    }

    /// Returns a guard if the calling thread receives requests, and another one would continue to while it blocks.
    pub fn try_begin_blocking(&self) -> Option<BlockingGuard<'_>> {
        let add_thread = |count| Some(count + 1).filter(|&it| it < self.parking.thread_count);
        (is_receiving_thread()
            && self.blocking_count.fetch_update(Relaxed, Relaxed, add_thread).is_ok())
        .then(|| BlockingGuard(&self.blocking_count))
    }

    fn has_idle_cores(&self) -> bool {
        (self.idle_monitor.as_ref())
            .is_some_and(|monitor| lock_mutex(monitor).measure_idle_cores() >= MIN_IDLE_CORES)
    }

    /// An error and the end of the connection count too, so that the next read reports them.
    fn has_request(&self) -> bool {
        self.device.get().is_none_or(|device| {
            poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&Timespec::default())) != Ok(0)
        })
    }
}

/// Parks all threads but one.
struct Parking {
    timeout: Duration,
    progress_count: AtomicU64,
    /// The threads that are neither parked nor about to be. It changes only under the lock of `state`.
    active_count: AtomicUsize,
    thread_count: usize,
    state: Mutex<ParkingState>,
    release_signal: Condvar,
}

#[derive(Default)]
struct ParkingState {
    /// How many parked threads are to return. They already count as active.
    released_count: usize,
    /// Whether a parked thread watches the timeout for all.
    has_watchdog: bool,
}

impl Parking {
    fn new(thread_count: usize, timeout: Duration) -> Self {
        Self {
            timeout,
            progress_count: AtomicU64::new(0),
            active_count: AtomicUsize::new(thread_count),
            thread_count,
            state: Mutex::default(),
            release_signal: Condvar::new(),
        }
    }

    fn record_progress(&self) {
        self.progress_count.fetch_add(1, Relaxed);
    }

    fn release_threads(&self, max_count: usize) {
        if self.active_count.load(Relaxed) < self.thread_count {
            self.release_locked_threads(&mut lock_mutex(&self.state), max_count);
        }
    }

    fn release_locked_threads(&self, state: &mut ParkingState, max_count: usize) {
        let count = max_count.min(self.thread_count - self.active_count.load(Relaxed));
        self.active_count.fetch_add(count, Relaxed);
        state.released_count += count;
        (0..count).for_each(|_| self.release_signal.notify_one());
    }

    /// Returns false at once if no other thread is active, and otherwise true after the thread's release.
    fn park_unless_last(&self) -> bool {
        let mut state = lock_mutex(&self.state);
        if self.active_count.load(Relaxed) == 1 {
            return false;
        }
        self.active_count.fetch_sub(1, Relaxed);
        while state.released_count == 0 {
            if state.has_watchdog {
                state = self.release_signal.wait(state).expect("no parked thread panics");
                continue;
            }
            let progress_count = self.progress_count.load(Relaxed);
            state.has_watchdog = true;
            let wait = self.release_signal.wait_timeout(state, self.timeout);
            let result;
            (state, result) = wait.expect("no parked thread panics");
            state.has_watchdog = false;
            if result.timed_out() && progress_count == self.progress_count.load(Relaxed) {
                self.release_locked_threads(&mut state, usize::MAX);
            }
        }
        state.released_count -= 1;
        if !state.has_watchdog {
            // Another parked thread takes over.
            self.release_signal.notify_one();
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wait_for_active_count(parking: &Parking, expected_count: usize) {
        while parking.active_count.load(Relaxed) != expected_count {
            std::thread::yield_now();
        }
    }

    #[test]
    fn last_active_thread_never_parks_and_each_release_returns_one_thread() {
        let (parking, (sender, receiver)) =
            (Parking::new(4, Duration::from_secs(3600)), std::sync::mpsc::channel());
        std::thread::scope(|scope| {
            for _ in 0..3 {
                scope.spawn(|| sender.send(parking.park_unless_last()).unwrap());
            }
            wait_for_active_count(&parking, 1);
            assert!(!parking.park_unless_last());
            for expected_count in 2..=4 {
                assert!(receiver.try_recv().is_err());
                parking.release_threads(1);
                assert!(receiver.recv().unwrap());
                assert_eq!(parking.active_count.load(Relaxed), expected_count);
            }
        });
    }

    /// The released thread may be the one that has watched the timeout.
    #[test]
    fn all_threads_return_while_the_active_one_is_blocked() {
        for _ in 0..50 {
            let parking = Parking::new(8, Duration::from_millis(1));
            std::thread::scope(|scope| {
                for _ in 0..7 {
                    scope.spawn(|| assert!(parking.park_unless_last()));
                    parking.record_progress();
                }
                parking.release_threads(1);
            });
            assert_eq!(parking.active_count.load(Relaxed), 8);
        }
    }
}
