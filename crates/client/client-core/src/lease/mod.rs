//! The cache that answers reads under leases. `journal/lease-cache.md` has the design.
//!
//! | Module | State |
//! |---|---|
//! | `cache` | One holder: what it asks for, and the requests that it needs |
//! | `shard` | Its stamp and its expiry on one shard |
//! | `records` | The leased values of that shard, as a [`View`](flushline_namespace::View) |
//! | `suspensions` | The objects that its own pending mutations may change |
//! | `opens` | Its open files that have no handle of their own |

mod cache;
mod opens;
mod recent_keys;
mod records;
mod repeat_monitor;
mod shard;
mod suspensions;

use std::sync::{Arc, Mutex, MutexGuard};

use flushline_protocol::{
    Call, ClientId, InodeId, LogPosition, OperationResult, RequestId, Sequence, Timestamp,
};

pub(crate) use self::cache::{LeaseCache, LeaseTask};
pub use self::opens::CachedClose;

/// Which reads ask for a lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeasePolicy {
    /// None, so no result depends on a clock.
    Never,
    /// The steps of a path, and any other read that repeats a recent one, unless few reads do.
    OnRepeat,
    /// All. A mutation also asks to keep what it changes. This suits a mount, whose kernel repeats every read.
    Always,
}

/// The result of a call that needed no request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CachedResult {
    pub id: RequestId,
    pub result: OperationResult,
    /// That of the latest grant of the call's shard.
    pub position: LogPosition,
}

/// Lets any thread read the cache of a [`ClientCore`](crate::ClientCore).
#[derive(Clone)]
pub struct SharedLeaseCache(Arc<Mutex<LeaseCache>>);

impl SharedLeaseCache {
    pub(crate) fn new(cache: LeaseCache) -> Self {
        Self(Arc::new(Mutex::new(cache)))
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, LeaseCache> {
        self.0.lock().expect("no user of the lease cache panicked")
    }

    /// Answers a read or an open of the session `client`, if the leases cover it. `now` must have been read
    /// after the call began, from a clock that counts suspensions. The caller ends a successful open with
    /// [`Self::close_file`], and ignores its handle.
    ///
    /// If the cache needs a request or a timer, this calls `notify_core`, which must make the core's thread call
    /// [`run_lease_tasks`](crate::ClientCore::run_lease_tasks).
    pub fn execute_call(
        &self,
        now: Timestamp,
        client: ClientId,
        call: &Call,
        notify_core: impl FnOnce(),
    ) -> Option<(OperationResult, LogPosition)> {
        let id = RequestId { client, sequence: Sequence::default() };
        self.update(notify_core, |cache| cache.execute_call(now, id, call))
    }

    /// Ends one open. Only the last of `inode` can leave work.
    pub fn close_file(
        &self,
        client: ClientId,
        inode: InodeId,
        notify_core: impl FnOnce(),
    ) -> CachedClose {
        self.update(notify_core, |cache| cache.close_file(client, inode))
    }

    /// Whether a read of `inode` would probably bring the lease that an open has just lacked.
    pub fn can_lease_existence(&self, inode: InodeId) -> bool {
        self.lock().can_lease_existence(inode)
    }

    /// Whether a shard may still wait for this cache before a change.
    pub fn has_leases(&self) -> bool {
        self.lock().has_leases()
    }

    fn update<T>(
        &self,
        notify_core: impl FnOnce(),
        change: impl FnOnce(&mut LeaseCache) -> T,
    ) -> T {
        let mut cache = self.lock();
        let result = change(&mut cache);
        let needs_core = cache.take_notification();
        drop(cache);
        if needs_core {
            notify_core();
        }
        result
    }
}
