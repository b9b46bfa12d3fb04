//! The calls of one lock owner to the service.

use std::io::ErrorKind;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, MutexGuard};

use flushline_client::{Errno, Error, FileLock, LockFamily, LockHandle, LockRange};
use fuser::{FileHandle, INodeNo};

use super::ranges::HeldRanges;
use super::validity::{LockValidity, Status, has_session_ended, read_boot_time};
use super::{LockRequest, LockResult};
use crate::convert::to_inode;
use crate::data::DataError;
use crate::state::{MountState, lock_mutex};

pub(super) struct Owner {
    pub node: INodeNo,
    /// It orders the owner's calls.
    pub calls: tokio::sync::Mutex<CallState>,
    /// Apart from `calls`, because a write needs it while a call waits for that write.
    locks: Mutex<HeldLocks>,
    /// How many failed writebacks of the file precede the owner, or have failed one of its releases.
    seen_error_count: AtomicU64,
}

#[derive(Default)]
pub(super) struct CallState {
    handle: Option<LockHandle>,
    /// The owner is no longer in the table, and takes no more locks.
    pub is_closed: bool,
}

/// What the owner's processes have been told that they hold.
#[derive(Default)]
pub(super) struct HeldLocks {
    pub ranges: HeldRanges,
    /// Present while the owner has locks in the service.
    validity: Option<Arc<LockValidity>>,
}

/// Why a release has failed.
pub(super) struct ReleaseError {
    pub errno: fuser::Errno,
    /// Whether it is due to an outage, so that a later attempt can succeed.
    pub is_transient: bool,
}

impl CallState {
    /// Only the close of its handle undoes a call whose outcome is unknown. The next lock opens another handle.
    fn drop_doubtful_handle(&mut self, owner: &Owner) {
        self.handle.take_if(|handle| handle.has_unknown_outcome() && !owner.has_locks());
    }
}

impl Owner {
    pub fn new(node: INodeNo, seen_error_count: u64) -> Self {
        let seen_error_count = seen_error_count.into();
        Self { node, calls: Default::default(), locks: Mutex::default(), seen_error_count }
    }

    pub fn lock_held_locks(&self) -> MutexGuard<'_, HeldLocks> {
        lock_mutex(&self.locks)
    }

    pub fn has_locks(&self) -> bool {
        !self.lock_held_locks().ranges.is_empty()
    }

    pub fn get_validity(&self) -> Option<Arc<LockValidity>> {
        self.lock_held_locks().validity.clone()
    }

    /// Returns a lock of this owner on a deleted file that conflicts with `lock`.
    pub fn find_local_conflict(&self, lock: FileLock) -> Option<FileLock> {
        let locks = self.lock_held_locks();
        locks.ranges.find_conflict(lock).filter(|_| locks.validity.is_none())
    }

    pub fn is_revoked(&self) -> bool {
        self.get_validity().is_some_and(|validity| validity.get_status() == Status::Revoked)
    }

    pub fn record_unlock(&self, range: LockRange) {
        let locks = &mut *self.lock_held_locks();
        locks.ranges.remove_range(range);
        if locks.ranges.is_empty() {
            locks.validity.take().inspect(|validity| validity.record_release());
        }
    }

    /// The service closes the handle in the background, if it still has it.
    fn revoke_locks(&self, calls: &mut CallState) -> fuser::Errno {
        self.get_validity().inspect(|validity| validity.record_revocation());
        calls.handle = None;
        fuser::Errno::EIO
    }
}

impl MountState {
    /// Takes the lock of `request`, and revalidates the file. It undoes that if the revalidation fails or
    /// `send_result` returns false, unless the owner had a lock in that range before.
    pub(super) async fn lock_range(
        &self,
        owner: &Owner,
        calls: &mut CallState,
        request: LockRequest,
        send_result: impl FnOnce(LockResult) -> bool,
    ) {
        let is_new = !owner.lock_held_locks().ranges.has_overlap(request.range);
        let had_idle_handle = calls.handle.is_some() && !owner.has_locks();
        let mut result = self.lock_with_handle(owner, calls, request).await;
        // An eviction has taken no lock from this owner.
        if result == Err(fuser::Errno::EIO) && had_idle_handle && calls.handle.is_none() {
            result = self.lock_with_handle(owner, calls, request).await;
        }
        if result.is_err() {
            calls.drop_doubtful_handle(owner);
            send_result(result);
            return;
        }
        let revalidation = self.revalidate_data(owner.node).await;
        let result = revalidation.map_err(|error| self.handle_data_error(&error));
        if (!send_result(result) || result.is_err()) && is_new {
            _ = self.send_unlock(owner, calls, request.range).await;
            owner.record_unlock(request.range);
            calls.drop_doubtful_handle(owner);
        }
    }

    async fn lock_with_handle(
        &self,
        owner: &Owner,
        calls: &mut CallState,
        request: LockRequest,
    ) -> LockResult {
        if owner.is_revoked() {
            return Err(owner.revoke_locks(calls));
        }
        let lock = request.to_lock();
        let handle = match &mut calls.handle {
            Some(handle) => handle,
            slot => {
                match self.get_root_client().open_unchecked_lock_handle(to_inode(owner.node)).await
                {
                    Ok(handle) => slot.insert(handle),
                    Err(Error::Errno(Errno::ENOENT)) => {
                        return self.lock_deleted_file(owner, request).await;
                    }
                    Err(error) => return Err(self.handle_error(&error)),
                }
            }
        };
        let is_conversion = lock.range.family == LockFamily::Flock && owner.has_locks();
        let is_downgrade =
            !lock.is_exclusive && owner.lock_held_locks().ranges.find_conflict(lock).is_some();
        if is_conversion || is_downgrade {
            self.flush_before_release(owner).await.map_err(|error| error.errno)?;
        }
        let request_time = read_boot_time();
        match handle.try_lock(lock).await {
            Ok(()) => {}
            Err(Error::Errno(Errno::EAGAIN)) if is_conversion => {
                // As on Linux, the old lock is lost. Two conversions would deadlock otherwise.
                self.send_unlock(owner, calls, lock.range).await.map_err(|error| error.errno)?;
                return Err(fuser::Errno::EAGAIN);
            }
            Err(error) => return Err(self.handle_lock_error(owner, calls, &error)),
        }
        let session = self.record_confirmation(handle, request_time);
        // A new era may lack the owner's earlier locks.
        if owner.get_validity().is_some_and(|validity| !validity.belongs_to(&session)) {
            return Err(owner.revoke_locks(calls));
        }
        let locks = &mut *owner.lock_held_locks();
        locks.ranges.insert_lock(lock, request.file);
        locks.validity.get_or_insert_with(|| session.add_owner(handle, lock.range.family));
        Ok(())
    }

    /// A file that was deleted before its open exists only in this mount, and so do its locks.
    async fn lock_deleted_file(&self, owner: &Owner, request: LockRequest) -> LockResult {
        match self.update_deleted_inode(owner.node, |_| {}).await {
            // The shard may have lost the file, and other mounts may still use it.
            Err(Error::Errno(Errno::ENOENT)) => return Err(fuser::Errno::ENOLCK),
            result => result.map_err(|error| self.handle_error(&error))?,
        }
        let tables = self.lock_owner_tables();
        if tables.find_local_conflict(request).is_none() {
            owner.lock_held_locks().ranges.insert_lock(request.to_lock(), request.file);
            return Ok(());
        } else if request.range.family == LockFamily::Flock {
            owner.record_unlock(request.range);
        }
        Err(fuser::Errno::EAGAIN)
    }

    pub(super) async fn unlock_range(&self, owner: &Owner, range: LockRange) -> LockResult {
        let calls = &mut *owner.calls.lock().await;
        if owner.is_revoked() {
            return Err(owner.revoke_locks(calls));
        }
        let has_unknown_outcome =
            calls.handle.as_ref().is_some_and(LockHandle::has_unknown_outcome);
        if !has_unknown_outcome && !owner.lock_held_locks().ranges.has_overlap(range) {
            return Ok(());
        }
        self.flush_before_release(owner).await.map_err(|error| error.errno)?;
        self.send_unlock(owner, calls, range).await.map_err(|error| error.errno)
    }

    /// Releases the locks that `owner` has taken through `file`, or else all its locks and its handle. Only a
    /// transient error keeps them, because the next holder must see their writes.
    pub(super) async fn release_locks(
        &self,
        owner: &Owner,
        file: Option<FileHandle>,
    ) -> Result<(), ReleaseError> {
        let calls = &mut *owner.calls.lock().await;
        calls.is_closed |= file.is_none();
        let find_range = || owner.lock_held_locks().ranges.find_range_of(file?);
        if file.map_or(!owner.has_locks(), |_| find_range().is_none()) {
            // Without locks, the handle can be closed in the background.
            calls.handle.take_if(|_| file.is_none());
            return Ok(());
        }
        // After a revocation, this discards the pages that a shared mapping has changed.
        let flush_result = self.flush_before_release(owner).await;
        if owner.is_revoked() {
            owner.revoke_locks(calls);
        } else if flush_result.as_ref().is_err_and(|error| error.is_transient) {
            return flush_result;
        }
        while let Some(range) = find_range() {
            match self.send_unlock(owner, calls, range).await {
                Err(error) if error.is_transient => return Err(error),
                _ => owner.record_unlock(range),
            }
        }
        let mut result = Ok(());
        if let Some(handle) = calls.handle.take_if(|_| file.is_none()) {
            owner.get_validity().inspect(|validity| validity.record_release());
            // After an error, the client repeats the close in the background.
            result = handle.close().await.map_err(|error| ReleaseError {
                errno: self.handle_lock_error(owner, calls, &error),
                is_transient: false,
            });
        }
        flush_result.map_err(|error| ReleaseError { is_transient: false, ..error }).and(result)
    }

    async fn flush_before_release(&self, owner: &Owner) -> Result<(), ReleaseError> {
        let result = async {
            self.wait_for_changes(owner.node).await?;
            self.flush_data(owner.node, &owner.seen_error_count).await
        };
        result.await.map_err(|error| ReleaseError {
            errno: self.handle_data_error(&error),
            is_transient: match &error {
                DataError::Service(error) => matches!(error, Error::Failed(_)),
                DataError::Io(error) => error.kind() == ErrorKind::TimedOut,
            },
        })
    }

    async fn send_unlock(
        &self,
        owner: &Owner,
        calls: &mut CallState,
        range: LockRange,
    ) -> Result<(), ReleaseError> {
        // The locks are revoked, or those of a deleted file.
        let Some(handle) = &mut calls.handle else {
            owner.record_unlock(range);
            return Ok(());
        };
        let result = handle.unlock(range).await;
        if result.is_ok() {
            owner.record_unlock(range);
            calls.drop_doubtful_handle(owner);
        }
        result.map_err(|error| ReleaseError {
            errno: self.handle_lock_error(owner, calls, &error),
            is_transient: matches!(error, Error::Failed(_)) && !has_session_ended(&error),
        })
    }

    fn handle_lock_error(
        &self,
        owner: &Owner,
        calls: &mut CallState,
        error: &Error,
    ) -> fuser::Errno {
        let errno = self.handle_error(error);
        let is_handle_lost =
            has_session_ended(error) || matches!(error, Error::Errno(Errno::EBADF));
        if is_handle_lost { owner.revoke_locks(calls) } else { errno }
    }
}
