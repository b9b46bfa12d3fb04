//! Answers calls from the lease cache on the caller's thread.

use std::time::Duration;

use flushline_client_core::{CachedClose, LeasePolicy, Response, SharedLeaseCache};
use flushline_protocol::{Call, Durability, Errno, InodeId, Timestamp};
use flushline_transport::read_clock;
use rustix::time::{ClockId, clock_gettime};

use crate::Client;
use crate::io_thread::Command;

/// The monotonic clock, plus the suspensions of the machine since the client started.
pub(crate) struct LeaseClock {
    start_time: Timestamp,
    start_boot_time: Timestamp,
}

fn read_boot_time() -> Timestamp {
    let time = clock_gettime(ClockId::Boottime);
    Timestamp(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}

impl LeaseClock {
    pub(crate) fn new() -> Self {
        Self { start_boot_time: read_boot_time(), start_time: read_clock() }
    }

    fn read_time(&self) -> Timestamp {
        self.start_time + (read_boot_time() - self.start_boot_time)
    }

    /// A preemption between the two readings can only make the result too low.
    pub(crate) fn measure_suspensions(&self) -> Duration {
        let lease_time = self.read_time();
        lease_time - read_clock()
    }
}

impl Client {
    /// Gives back all leases, so that no writer waits for them after this process has ended. From then on, no
    /// session on the same connections caches anything.
    ///
    /// The drop of their last handle does this too, so call it only if a handle or an operation may remain at the
    /// exit. Both block for one round trip, and at most for 0.5 s.
    pub fn return_leases(&self) {
        self.get_io_thread().return_leases();
    }

    /// Whether this client caches under leases. Whatever its [`LeasePolicy`], it does not on a node with root squash,
    /// nor unless [`is_clock_trusted`](crate::is_clock_trusted).
    pub fn uses_leases(&self) -> bool {
        self.get_config().lease_policy != LeasePolicy::Never
    }

    /// Returns the result of a read or an open, if the leases cover it.
    pub(crate) fn read_cache(&self, call: &Call) -> Option<Result<Response, Errno>> {
        let cache = self.get_cache()?;
        let now = self.get_io_thread().lease_clock.read_time();
        let (result, position) =
            cache.execute_call(now, self.session_id(), call, || self.notify_core())?;
        self.record_cache_hit();
        Some(result.map(|success| Response { success, position, is_saved: true }))
    }

    /// Whether the reply to a create usually brings the lease under which its file opens without a request.
    pub(crate) fn leases_new_files(&self) -> bool {
        self.get_config().lease_policy == LeasePolicy::Always
            && self.durability() == Durability::Sync
    }

    pub(crate) fn can_lease_existence(&self, inode: InodeId) -> bool {
        self.get_cache().is_some_and(|cache| cache.can_lease_existence(inode))
    }

    /// Ends an open that the cache has answered.
    pub(crate) fn close_cached_file(&self, inode: InodeId) -> CachedClose {
        self.get_cache().map_or(CachedClose::Finished, |cache| {
            cache.close_file(self.session_id(), inode, || self.notify_core())
        })
    }

    /// A stopped thread receives no recalls, and every call must report its error.
    fn get_cache(&self) -> Option<&SharedLeaseCache> {
        self.get_io_thread().lease_cache.as_ref().filter(|_| !self.is_stopped())
    }

    fn notify_core(&self) {
        self.get_io_thread().send_command(self.session_id(), Command::RunLeaseTasks);
    }
}
