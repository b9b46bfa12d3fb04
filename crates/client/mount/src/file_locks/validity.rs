//! Whether the service may have revoked a lock, or the credential of this node. Reads and writes go straight to the
//! data directory, so nothing else would stop a mount that was evicted, paused or partitioned.
//!
//! Invariant: a shard has accepted the session or the node at some time after a validity's `confirmation_time`. It
//! revokes neither within [`REVOCATION_DELAY`](flushline_protocol::REVOCATION_DELAY) of that.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use flushline_client::{Client, Errno, Error, Failure, LockHandle, LockTester, Operation, ShardId};
use flushline_protocol::{Era, LockFamily, MAX_UNCONFIRMED_DURATION, SESSION_TIMEOUT};
use futures_util::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;
use rustix::time::{ClockId, clock_gettime};
use tokio::task::JoinHandle;

use crate::state::{MountState, lock_mutex};

const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// After a longer silence, a shard may have evicted the session and then forgotten that. The margin covers clock drift.
const MAX_SAFE_SILENCE: Duration = Duration::from_secs(SESSION_TIMEOUT.as_secs() - 10);
const MAX_CONCURRENT_HANDLE_CHECKS: usize = 64;

/// The later variants are the worse ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Status {
    Confirmed,
    /// A confirmation may yet arrive.
    Unconfirmed,
    Revoked,
}

/// Unlike the monotonic clock, it counts a suspension of the machine.
pub(super) fn read_boot_time() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the time since boot is positive")
}

/// When the last request that a shard has answered was sent.
#[derive(Default)]
pub(super) struct ConfirmationTime(Mutex<Option<Duration>>);

impl ConfirmationTime {
    fn measure_age(&self) -> Duration {
        let time = *lock_mutex(&self.0);
        time.map_or(Duration::MAX, |time| read_boot_time().saturating_sub(time))
    }

    pub fn get_status(&self) -> Status {
        match self.measure_age() < MAX_UNCONFIRMED_DURATION {
            true => Status::Confirmed,
            false => Status::Unconfirmed,
        }
    }

    fn advance_to(&self, request_time: Duration) {
        let time = &mut *lock_mutex(&self.0);
        *time = Some(request_time).max(*time);
    }

    async fn wait_until_due(&self) {
        while let Some(delay) = CONFIRMATION_INTERVAL.checked_sub(self.measure_age()) {
            tokio::time::sleep(delay).await;
        }
    }
}

/// Returns the era of `shard`. Only a current leader answers, and only a session that is neither evicted nor fenced.
async fn request_confirmation(client: &Client, shard: ShardId) -> Result<Era, Error> {
    Ok(client.execute(Operation::Statfs { shard }).await?.position.term.era())
}

pub(super) fn has_session_ended(error: &Error) -> bool {
    matches!(error, Error::Failed(Failure::Evicted) | Error::Stopped(_))
}

/// All lock owners of one session, shard and era share it.
pub(super) struct SessionValidity {
    confirmation_time: ConfirmationTime,
    has_ended: AtomicBool,
    locks: Mutex<Vec<Weak<LockValidity>>>,
}

/// The validity of one owner's locks, from its first until it has none.
pub(super) struct LockValidity {
    session: Arc<SessionValidity>,
    pub tester: LockTester,
    family: LockFamily,
    is_revoked: AtomicBool,
    is_released: AtomicBool,
}

impl LockValidity {
    pub fn get_status(&self) -> Status {
        if self.is_released.load(Ordering::Acquire) {
            return Status::Confirmed;
        }
        // A confirmation follows the revocations that it has found.
        let status = self.session.get_status();
        if self.is_revoked.load(Ordering::Acquire) { Status::Revoked } else { status }
    }

    pub fn record_revocation(&self) {
        self.is_revoked.store(true, Ordering::Release);
    }

    /// The owner gives up its locks, and every change that they protected has ended.
    pub fn record_release(&self) {
        self.is_released.store(self.get_status() != Status::Revoked, Ordering::Release);
    }

    pub fn belongs_to(&self, session: &Arc<SessionValidity>) -> bool {
        Arc::ptr_eq(&self.session, session)
    }

    async fn check_handle(self: Arc<Self>) -> Result<(), Error> {
        match self.tester.check_handle(self.family).await {
            Err(Error::Errno(Errno::EBADF)) => self.record_revocation(),
            result => result?,
        }
        Ok(())
    }
}

impl SessionValidity {
    pub fn add_owner(
        self: Arc<Self>,
        handle: &LockHandle,
        family: LockFamily,
    ) -> Arc<LockValidity> {
        let (tester, [is_revoked, is_released]) = (handle.tester().clone(), Default::default());
        let lock =
            Arc::new(LockValidity { session: self, tester, family, is_revoked, is_released });
        let mut locks = lock_mutex(&lock.session.locks);
        if locks.len() == locks.capacity() {
            locks.retain(|lock| lock.strong_count() > 0);
        }
        locks.push(Arc::downgrade(&lock));
        drop(locks);
        lock
    }

    fn get_status(&self) -> Status {
        let status = self.confirmation_time.get_status();
        if self.has_ended.load(Ordering::Acquire) { Status::Revoked } else { status }
    }

    fn is_silence_safe(&self) -> bool {
        self.confirmation_time.measure_age() < MAX_SAFE_SILENCE
    }

    /// Returns false if `era` has ended. A later one may lack any lock, even if it has the handle.
    async fn confirm_locks(
        &self,
        client: &Client,
        shard: ShardId,
        era: Era,
    ) -> Result<bool, Error> {
        let request_time = read_boot_time();
        if request_confirmation(client, shard).await? != era {
            return Ok(false);
        }
        if !self.is_silence_safe() {
            let locks = Vec::from_iter(lock_mutex(&self.locks).iter().filter_map(Weak::upgrade));
            let checks = stream::iter(locks).map(LockValidity::check_handle);
            checks.buffer_unordered(MAX_CONCURRENT_HANDLE_CHECKS).try_collect::<()>().await?;
        }
        self.confirmation_time.advance_to(request_time);
        Ok(true)
    }
}

impl MountState {
    /// `handle` has got a lock through a request that was sent at `request_time`.
    pub(super) fn record_confirmation(
        &self,
        handle: &LockHandle,
        request_time: Duration,
    ) -> Arc<SessionValidity> {
        let (tester, era) = (handle.tester(), handle.era());
        let key = (tester.session_id(), tester.inode().shard(), era);
        let validities = &mut self.lock_owner_tables().validities;
        if let Some(validity) = validities.get(&key).and_then(Weak::upgrade)
            && !validity.has_ended.load(Ordering::Acquire)
        {
            if validity.is_silence_safe() {
                validity.confirmation_time.advance_to(request_time);
            }
            return validity;
        }
        let confirmation_time = ConfirmationTime(Some(request_time).into());
        let (has_ended, locks) = Default::default();
        let validity = Arc::new(SessionValidity { confirmation_time, has_ended, locks });
        validities.retain(|_, other| other.strong_count() > 0);
        validities.insert(key, Arc::downgrade(&validity));
        let task =
            self.clone().confirm_periodically(Arc::downgrade(&validity), tester.clone(), era);
        self.get_runtime().spawn(task);
        validity
    }

    /// Runs until the session or the era ends, or no owner needs `validity`.
    async fn confirm_periodically(
        self,
        validity: Weak<SessionValidity>,
        tester: LockTester,
        era: Era,
    ) {
        let (client, shard) = (tester.client(), tester.inode().shard());
        while let Some(validity) = validity.upgrade() {
            validity.confirmation_time.wait_until_due().await;
            if Arc::strong_count(&validity) == 1 {
                continue;
            }
            match validity.confirm_locks(client, shard, era).await {
                Ok(true) => {}
                Err(error) if !self.handle_session_end(client, &error) => {
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
                _ => return validity.has_ended.store(true, Ordering::Release),
            }
        }
    }

    /// Returns whether `error` ends the session of `client`. If that is the mount's, it opens another.
    fn handle_session_end(&self, client: &Client, error: &Error) -> bool {
        let has_ended = has_session_ended(error);
        if has_ended && client.session_id() == self.get_root_client().session_id() {
            self.handle_error(error);
        }
        has_ended
    }

    /// `cluster fence` returns only after every shard has the fence, so any shard can confirm the node. It asks
    /// them in turn, without waiting for one that is stopped.
    pub async fn confirm_node_periodically(self) {
        let Some(confirmation_time) = &self.get_file_locks().node_confirmation_time else { return };
        let mut tasks = FxHashMap::<ShardId, JoinHandle<()>>::default();
        let mut shard_index = self.get_root_client().session_id().0 as u16;
        while !self.is_fenced() {
            confirmation_time.wait_until_due().await;
            shard_index = shard_index.wrapping_add(1) % self.get_root_client().shard_count();
            let (state, shard) = (self.clone(), ShardId(shard_index));
            let confirmation_time = Arc::clone(confirmation_time);
            let confirm = async move {
                let (client, request_time) = (state.get_root_client(), read_boot_time());
                match request_confirmation(&client, shard).await {
                    Ok(_) => confirmation_time.advance_to(request_time),
                    Err(error) => _ = state.handle_session_end(&client, &error),
                }
            };
            tasks.retain(|_, task| !task.is_finished());
            tasks.entry(shard).or_insert_with(|| tokio::spawn(confirm));
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

#[test]
fn validity_lapses_before_the_revocation_delay_and_never_returns_after_an_eviction() {
    let (confirmation_time, has_ended, locks) = Default::default();
    let validity = SessionValidity { confirmation_time, has_ended, locks };
    let confirm = |age| validity.confirmation_time.advance_to(read_boot_time() - age);
    assert_eq!(validity.get_status(), Status::Unconfirmed);
    assert!(!validity.is_silence_safe());
    confirm(flushline_protocol::REVOCATION_DELAY - Duration::from_secs(2));
    assert_eq!(validity.get_status(), Status::Unconfirmed);
    assert!(validity.is_silence_safe());
    confirm(Duration::ZERO);
    // The late answer to an earlier request changes nothing.
    confirm(MAX_UNCONFIRMED_DURATION);
    assert_eq!(validity.get_status(), Status::Confirmed);
    validity.has_ended.store(true, Ordering::Release);
    confirm(Duration::ZERO);
    assert_eq!(validity.get_status(), Status::Revoked);
}
