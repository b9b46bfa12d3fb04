//! Decides which threads wait for the kernel's next request.
//!
//! A path walk is a chain of requests that the cache answers in microseconds. The kernel would wake a sleeping
//! thread for each, which takes longer than the rest of the round trip (`journal/lease-cache.md`). So one thread
//! polls the device between them, and the others stay parked until there is a backlog.

use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::sync::{Condvar, Mutex, OnceLock};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::state::lock_mutex;

/// Covers the wakeup of a caller and its way to the next request.
const POLL_DURATION: Duration = Duration::from_micros(100);
/// A parked thread reads again if no request has ended for this long, so one that blocks cannot stop the mount.
const PARK_TIMEOUT: Duration = Duration::from_millis(5);
/// So many consecutive requests must find the next one queued before a further thread starts.
const MIN_BACKLOG_STREAK: u32 = 4;

#[derive(Default)]
pub(crate) struct Receivers {
    device: OnceLock<OwnedFd>,
    is_polling: AtomicBool,
    request_count: AtomicU64,
    backlog_streak: AtomicU32,
    parking_lock: Mutex<()>,
    backlog_signal: Condvar,
}

impl Receivers {
    pub fn attach_device(&self, device: OwnedFd) {
        self.device.set(device).expect("a mount has one FUSE session");
    }

    /// Ends the handling of a request that the cache usually answers. Returns when the calling thread is to read
    /// the next one.
    pub fn wait_for_turn(&self) {
        self.request_count.fetch_add(1, Ordering::Relaxed);
        if self.has_request() {
            if self.backlog_streak.fetch_add(1, Ordering::Relaxed) + 1 >= MIN_BACKLOG_STREAK {
                self.backlog_streak.store(0, Ordering::Relaxed);
                self.backlog_signal.notify_one();
            }
            return;
        }
        self.backlog_streak.store(0, Ordering::Relaxed);
        if self.is_polling.swap(true, Ordering::Relaxed) {
            return self.park_thread();
        }
        let deadline = Instant::now() + POLL_DURATION;
        while !self.has_request() && Instant::now() < deadline {
            // The caller may be waiting for this core.
            std::thread::yield_now();
        }
        self.is_polling.store(false, Ordering::Relaxed);
    }

    /// An error and the end of the connection count too, so that the next read reports them.
    fn has_request(&self) -> bool {
        self.device.get().is_none_or(|device| {
            poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&Timespec::default())) != Ok(0)
        })
    }

    fn park_thread(&self) {
        let mut guard = lock_mutex(&self.parking_lock);
        loop {
            let request_count = self.request_count.load(Ordering::Relaxed);
            let result;
            (guard, result) = self
                .backlog_signal
                .wait_timeout(guard, PARK_TIMEOUT)
                .expect("no parked thread panicked");
            if !result.timed_out() || request_count == self.request_count.load(Ordering::Relaxed) {
                return;
            }
        }
    }
}
