//! Waits for locks of the kernel.
//!
//! The mount cannot see who holds the lock that an internal call needs. If it is the waiting caller, only a
//! timeout ends the deadlock. A call that waits for a shard releases its locks by itself, so time counts
//! toward that timeout only while there is none.

use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use crate::callers::threads::ThreadId;
use crate::internal::Purpose;
use crate::state::MountState;

/// For a request whose caller may hold the lock.
pub(crate) const LOCK_TIMEOUT: Duration = Duration::from_millis(250);
/// A request of this age counts as waiting for a shard.
const MIN_SLOW_REQUEST_AGE: Duration = Duration::from_millis(100);
/// The holder of a lock fails after the client's timeout. This is added for its further requests.
const DEADLINE_MARGIN: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct LockWait {
    state: MountState,
    lock_timeout: Duration,
    start_time: Instant,
    /// When the wait began, or last found a slow request.
    reset_time: Instant,
}

impl MountState {
    /// Records that the request of `thread` waits for an internal call, so that it extends no timeout.
    pub fn mark_kernel_wait(&self, thread: ThreadId) {
        for request in self.lock_tables().requests.values_mut() {
            request.waits_for_kernel |= request.thread == thread;
        }
    }

    pub fn begin_lock_wait(&self, thread: ThreadId, lock_timeout: Duration) -> LockWait {
        self.mark_kernel_wait(thread);
        let now = Instant::now();
        LockWait { state: self.clone(), lock_timeout, start_time: now, reset_time: now }
    }
}

impl LockWait {
    /// Fails with `TimedOut` once the whole wait has outlasted an operation of the client.
    pub fn check_deadline(&self) -> io::Result<()> {
        let limit = self.state.get_operation_timeout().saturating_add(DEADLINE_MARGIN);
        if self.start_time.elapsed() < limit { Ok(()) } else { Err(io::ErrorKind::TimedOut.into()) }
    }

    /// Restarts the lock timeout at the latest rename, which proves that the rename lock gets released.
    pub fn extend_for_renames(&mut self) {
        let last_rename_time = self.state.lock_tables().last_rename_time;
        self.reset_time = self.reset_time.max(last_rename_time.unwrap_or(self.reset_time));
    }

    /// Also fails with `ResourceBusy` once the mount has had no slow request for the lock timeout.
    pub fn check_timeouts(&mut self) -> io::Result<()> {
        self.check_deadline()?;
        let has_slow_request = self.state.lock_tables().requests.values().any(|request| {
            !request.waits_for_kernel && request.start_time.elapsed() >= MIN_SLOW_REQUEST_AGE
        });
        if has_slow_request {
            self.reset_time = Instant::now();
        }
        let is_expired = self.reset_time.elapsed() >= self.lock_timeout;
        if is_expired { Err(io::ErrorKind::ResourceBusy.into()) } else { Ok(()) }
    }

    /// Abandons `call` if a timeout passes while it waits in the kernel, and not for the mount.
    pub async fn run_internal_call<T: Send + 'static>(
        &mut self,
        purpose: Purpose,
        call: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let state = self.state.clone();
        let mut call = std::pin::pin!(state.run_internal_call(purpose, call));
        let start_time = Instant::now();
        loop {
            tokio::select! {
                biased;
                result = &mut call => return result,
                () = state.sleep_for(POLL_INTERVAL) => {}
            }
            if let Err(error) = self.check_timeouts()
                && start_time.elapsed() >= LOCK_TIMEOUT
                && state.is_blocked(purpose, LOCK_TIMEOUT)
            {
                return Err(error);
            }
        }
    }
}
