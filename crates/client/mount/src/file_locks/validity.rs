//! Whether a shard may have reclaimed the locks of a session. Reads and writes go straight to the data directory,
//! so nothing else would stop a holder that was evicted, paused or partitioned.

use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use flushline_client::{Error, Failure, FileLock, LockFamily, LockRange, LockTester};
use flushline_protocol::SESSION_TIMEOUT;
use rustix::time::{ClockId, clock_gettime};

use crate::state::lock_mutex;

const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(2);
/// The margin covers clock drift, and a write that has already begun.
const MAX_UNCONFIRMED_DURATION: Duration = Duration::from_secs(SESSION_TIMEOUT.as_secs() - 10);

/// All lock owners of one session on one shard share it.
pub(super) struct SessionValidity {
    /// When the last request that the shard has answered was sent. `None` once the session has ended.
    confirmation_time: Mutex<Option<Duration>>,
}

/// Unlike the monotonic clock, it counts a suspension of the machine.
pub(super) fn read_boot_time() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the time since boot is positive")
}

impl SessionValidity {
    /// The shard has answered a request that was sent at `confirmation_time`.
    pub fn new(confirmation_time: Duration) -> Self {
        Self { confirmation_time: Mutex::new(Some(confirmation_time)) }
    }

    pub fn is_valid_at(&self, boot_time: Duration) -> bool {
        lock_mutex(&self.confirmation_time)
            .is_some_and(|time| boot_time < time + MAX_UNCONFIRMED_DURATION)
    }

    pub fn record_confirmation(&self, boot_time: Duration) {
        if let Some(time) = &mut *lock_mutex(&self.confirmation_time) {
            *time = boot_time.max(*time);
        }
    }

    pub fn record_end(&self) {
        *lock_mutex(&self.confirmation_time) = None;
    }

    /// Runs until the session ends or no owner needs `validity`.
    pub async fn confirm_periodically(validity: Weak<Self>, tester: LockTester) {
        let range = LockRange::for_whole_file(LockFamily::Flock);
        loop {
            tokio::time::sleep(CONFIRMATION_INTERVAL).await;
            let Some(validity): Option<Arc<Self>> = validity.upgrade() else { return };
            let (time, lock) = (read_boot_time(), FileLock { range, is_exclusive: true, pid: 0 });
            match tester.find_conflict(lock, false).await {
                Ok(_) => validity.record_confirmation(time),
                Err(Error::Failed(Failure::Evicted) | Error::Stopped(_)) => {
                    return validity.record_end();
                }
                Err(_) => {}
            }
        }
    }
}

#[test]
fn validity_lapses_before_the_session_timeout_and_never_returns_after_an_eviction() {
    let validity = SessionValidity::new(Duration::ZERO);
    assert!(validity.is_valid_at(SESSION_TIMEOUT / 2) && !validity.is_valid_at(SESSION_TIMEOUT));
    validity.record_confirmation(SESSION_TIMEOUT);
    assert!(validity.is_valid_at(SESSION_TIMEOUT));
    validity.record_end();
    validity.record_confirmation(SESSION_TIMEOUT);
    assert!(!validity.is_valid_at(SESSION_TIMEOUT));
}
