//! `flock` and `fcntl` locks. Each lock owner of the kernel gets its own handle in the service.
//!
//! These requests can wait without a limit and any signal interrupts them, so they bypass the table of
//! pending requests.

mod validity;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use flushline_client::{
    Errno, Error, Failure, FileLock, LockFamily, LockHandle, LockRange, LockTester, ShardId,
    spawn_detached,
};
use flushline_protocol::ClientId;
use fuser::{FileHandle, INodeNo, LockOwner, LockType, ReplyEmpty, ReplyLock, RequestId};
use futures_util::future::{Either, join_all, select};
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, Semaphore};

use self::validity::{SessionValidity, read_boot_time};
use crate::convert::to_inode;
use crate::state::{MountState, lock_mutex};

/// A test that waits in the service holds a credit of the client, so any further waiters poll.
const MAX_WAITING_TESTS: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

type LockResult<T = ()> = Result<T, fuser::Errno>;

/// A request of the kernel to change the locks of `owner`.
#[derive(Clone, Copy)]
pub(crate) struct LockRequest {
    pub node: INodeNo,
    pub file: FileHandle,
    pub owner: LockOwner,
    pub range: LockRange,
    pub lock_type: LockType,
    pub pid: u32,
    pub may_wait: bool,
}

/// A node, an owner and a family. The `flock` and the open file description locks of one file have the same owner.
type OwnerKey = (u64, u64, LockFamily);

fn get_node_keys(node: INodeNo) -> RangeInclusive<OwnerKey> {
    (node.0, 0, LockFamily::Record)..=(node.0, u64::MAX, LockFamily::Flock)
}

impl LockRequest {
    fn to_key(self) -> OwnerKey {
        (self.node.0, self.owner.0, self.range.family)
    }

    fn to_lock(self) -> FileLock {
        FileLock {
            range: self.range,
            is_exclusive: self.lock_type == LockType::Write,
            pid: self.pid,
        }
    }
}

#[derive(Default)]
struct Owner {
    /// It orders the owner's calls.
    calls: tokio::sync::Mutex<CallState>,
    /// Present from a lock until an unlock of the whole file. A write needs it while a call waits for that write.
    validity: Mutex<Option<Arc<SessionValidity>>>,
}

type SharedOwner = Arc<Owner>;

#[derive(Default)]
struct CallState {
    handle: Option<LockHandle>,
    may_hold_exclusive: bool,
    /// The kernel has closed its file, and it is no longer in the table.
    is_closed: bool,
}

impl Owner {
    fn may_hold_locks(&self) -> bool {
        lock_mutex(&self.validity).is_some()
    }

    fn record_release(&self) {
        *lock_mutex(&self.validity) = None;
    }
}

#[derive(Default)]
struct Tables {
    /// Each with the file through which it took its first lock.
    owners: BTreeMap<OwnerKey, (FileHandle, SharedOwner)>,
    /// The owners whose release is in progress, by node.
    closing: FxHashMap<INodeNo, Vec<SharedOwner>>,
    validities: FxHashMap<(ClientId, ShardId), Weak<SessionValidity>>,
    interrupts: FxHashMap<RequestId, Arc<Notify>>,
}

pub(crate) struct FileLocks {
    tables: Mutex<Tables>,
    wait_permits: Semaphore,
}

impl Default for FileLocks {
    fn default() -> Self {
        Self { tables: Mutex::default(), wait_permits: Semaphore::new(MAX_WAITING_TESTS) }
    }
}

pub(crate) fn send_result(reply: ReplyEmpty, result: LockResult) {
    match result {
        Ok(()) => reply.ok(),
        Err(errno) => reply.error(errno),
    }
}

impl MountState {
    fn lock_owner_tables(&self) -> MutexGuard<'_, Tables> {
        lock_mutex(&self.get_file_locks().tables)
    }

    fn find_owner(&self, key: OwnerKey) -> Option<SharedOwner> {
        self.lock_owner_tables().owners.get(&key).map(|(_, owner)| Arc::clone(owner))
    }

    pub fn spawn_lock_request(&self, id: RequestId, request: LockRequest, reply: ReplyEmpty) {
        let (state, interrupt) = (self.clone(), Arc::new(Notify::new()));
        self.lock_owner_tables().interrupts.insert(id, Arc::clone(&interrupt));
        spawn_detached(async move {
            let result = match request.lock_type {
                LockType::Unlock => state.unlock_range(request).await,
                _ => state.acquire_lock(request, &interrupt).await,
            };
            state.lock_owner_tables().interrupts.remove(&id);
            send_result(reply, result);
        });
    }

    /// Makes the request `id` fail with `EINTR` instead of waiting for a lock.
    pub fn interrupt_lock_request(&self, id: RequestId) {
        // The notified task runs on this thread, and locks the tables.
        let interrupt = self.lock_owner_tables().interrupts.get(&id).cloned();
        if let Some(interrupt) = interrupt {
            interrupt.notify_one();
        }
    }

    pub fn spawn_lock_test(&self, request: LockRequest, reply: ReplyLock) {
        let state = self.clone();
        spawn_detached(async move {
            state.wait_for_releases(request.node).await;
            match state.get_tester(request).await.find_conflict(request.to_lock(), false).await {
                Ok(None) => reply.locked(0, 0, LockType::Unlock, 0),
                Ok(Some(held)) => {
                    let FileLock { range, is_exclusive, pid } = held.lock;
                    let is_local = held.client == state.get_root_client().session_id();
                    let lock_type = if is_exclusive { LockType::Write } else { LockType::Read };
                    reply.locked(
                        range.first,
                        range.last,
                        lock_type,
                        if is_local { pid } else { 0 },
                    );
                }
                Err(error) => reply.error(state.handle_error(&error)),
            }
        });
    }

    /// Any close of a file by a process releases all its `fcntl` locks on that file.
    pub async fn release_process_locks(&self, node: INodeNo, owner: LockOwner) -> LockResult {
        let removed =
            self.lock_owner_tables().owners.remove(&(node.0, owner.0, LockFamily::Record));
        let Some((_, owner)) = removed else { return Ok(()) };
        self.close_owner(node, &owner).await
    }

    /// Starts to release the `flock` and open file description locks of `file`, whose last descriptor is closed.
    pub fn release_file_locks(&self, node: INodeNo, file: FileHandle) {
        let mut tables = self.lock_owner_tables();
        let removed =
            tables.owners.extract_if(get_node_keys(node), |_, (first_file, _)| *first_file == file);
        let owners = Vec::from_iter(removed.map(|(_, (_, owner))| owner));
        if owners.is_empty() {
            return;
        }
        tables.closing.entry(node).or_default().extend(owners.iter().cloned());
        drop(tables);
        let state = self.clone();
        spawn_detached(async move {
            state.wait_for_releases(node).await;
            let closing = &mut state.lock_owner_tables().closing;
            let remaining = closing.entry(node).or_default();
            remaining.retain(|other| !owners.iter().any(|owner| Arc::ptr_eq(owner, other)));
            if remaining.is_empty() {
                closing.remove(&node);
            }
        });
    }

    /// Completes the releases on `node` that the kernel has reported, and returns whether there were any. A
    /// process that has closed its file must not meet its own lock.
    async fn wait_for_releases(&self, node: INodeNo) -> bool {
        let owners = self.lock_owner_tables().closing.get(&node).cloned().unwrap_or_default();
        let closes = owners.iter().map(|owner| self.close_owner(node, owner));
        !join_all(closes).await.is_empty()
    }

    /// Whether an owner on `node` may have lost its locks, so that the file's data must not be used. A fenced
    /// mount has lost its access to every file.
    pub fn has_doubtful_locks(&self, node: INodeNo) -> bool {
        if self.is_fenced() {
            return true;
        }
        let tables = self.lock_owner_tables();
        tables.owners.range(get_node_keys(node)).any(|(_, (_, owner))| {
            let validity = lock_mutex(&owner.validity);
            validity.as_ref().is_some_and(|validity| !validity.is_valid_at(read_boot_time()))
        })
    }

    async fn flush_before_release(&self, node: INodeNo) -> LockResult {
        self.flush_data(node).await.map_err(|error| self.handle_data_error(&error))
    }

    /// It releases the locks even if the flush fails.
    async fn close_owner(&self, node: INodeNo, owner: &Owner) -> LockResult {
        let calls = &mut *owner.calls.lock().await;
        calls.is_closed = true;
        let Some(handle) = calls.handle.take() else { return Ok(()) };
        // Without locks, the handle can be closed in the background.
        if !owner.may_hold_locks() && !handle.has_unknown_outcome() {
            return Ok(());
        }
        let flush_result = self.flush_before_release(node).await;
        let result =
            handle.close().await.map_err(|error| self.handle_lock_error(owner, calls, &error));
        flush_result.and(result)
    }

    async fn get_tester(&self, request: LockRequest) -> LockTester {
        if let Some(owner) = self.find_owner(request.to_key())
            && let Some(handle) = &owner.calls.lock().await.handle
            && owner.may_hold_locks()
        {
            return handle.tester().clone();
        }
        self.get_root_client().create_lock_tester(to_inode(request.node))
    }

    async fn acquire_lock(&self, request: LockRequest, interrupt: &Notify) -> LockResult {
        self.wait_for_releases(request.node).await;
        loop {
            match self.try_lock(request).await {
                Err(fuser::Errno::EAGAIN) if self.wait_for_releases(request.node).await => continue,
                Err(fuser::Errno::EAGAIN) if request.may_wait => {}
                result => return result,
            }
            let wait = Box::pin(self.wait_until_unlocked(request));
            match select(Box::pin(interrupt.notified()), wait).await {
                Either::Left(_) => return Err(fuser::Errno::EINTR),
                Either::Right((result, _)) => result?,
            }
        }
    }

    async fn try_lock(&self, request: LockRequest) -> LockResult {
        loop {
            let owner = {
                let owners = &mut self.lock_owner_tables().owners;
                let entry = owners.entry(request.to_key());
                Arc::clone(&entry.or_insert_with(|| (request.file, Arc::default())).1)
            };
            let calls = &mut *owner.calls.lock().await;
            if calls.is_closed {
                continue;
            }
            let had_idle_handle = calls.handle.is_some() && !owner.may_hold_locks();
            match self.lock_with_handle(request, &owner, calls).await {
                // An eviction has taken no lock from this owner.
                Err(_) if had_idle_handle && calls.handle.is_none() => continue,
                result => result?,
            }
            let result = self.revalidate_data(request.node).await;
            return result.map_err(|error| self.handle_data_error(&error));
        }
    }

    async fn lock_with_handle(
        &self,
        request: LockRequest,
        owner: &Owner,
        calls: &mut CallState,
    ) -> LockResult {
        let (lock, may_hold_locks) = (request.to_lock(), owner.may_hold_locks());
        let is_conversion = may_hold_locks && lock.range.family == LockFamily::Flock;
        let handle = match &mut calls.handle {
            Some(handle) => handle,
            None if may_hold_locks => return Err(fuser::Errno::EIO),
            slot => match self.get_root_client().open_lock_handle(to_inode(request.node)).await {
                Ok(handle) => slot.insert(handle),
                // The file was deleted before its open, so it exists only in this mount.
                Err(Error::Errno(Errno::ENOENT)) => return Err(fuser::Errno::ENOLCK),
                Err(error) => return Err(self.handle_error(&error)),
            },
        };
        if is_conversion || calls.may_hold_exclusive && !lock.is_exclusive {
            self.flush_before_release(request.node).await?;
        }
        let request_time = read_boot_time();
        let mut result = handle.try_lock(lock).await;
        if result.is_ok() {
            calls.may_hold_exclusive |= lock.is_exclusive;
            self.record_lock(owner, handle.tester(), request_time);
        } else if is_conversion && matches!(result, Err(Error::Errno(Errno::EAGAIN))) {
            // As on Linux, the old lock is lost. Two conversions would deadlock otherwise.
            result = handle.unlock(lock.range).await.map(|()| owner.record_release()).and(result);
        }
        result.map_err(|error| self.handle_lock_error(owner, calls, &error))
    }

    /// `owner` has got a lock through a request of `tester`'s handle that was sent at `request_time`.
    fn record_lock(&self, owner: &Owner, tester: &LockTester, request_time: Duration) {
        let key = (tester.session_id(), tester.inode().shard());
        let mut tables = self.lock_owner_tables();
        let validity = tables.validities.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let validity = Arc::new(SessionValidity::new(request_time));
            let task =
                SessionValidity::confirm_periodically(Arc::downgrade(&validity), tester.clone());
            self.get_runtime().spawn(task);
            tables.validities.retain(|_, other| other.strong_count() > 0);
            tables.validities.insert(key, Arc::downgrade(&validity));
            validity
        });
        validity.record_confirmation(request_time);
        *lock_mutex(&owner.validity) = Some(validity);
    }

    /// Returns once no lock has conflicted with `request`, or its session has ended.
    async fn wait_until_unlocked(&self, request: LockRequest) -> LockResult {
        let tester = self.get_tester(request).await;
        loop {
            let permit = self.get_file_locks().wait_permits.try_acquire();
            match tester.find_conflict(request.to_lock(), permit.is_ok()).await {
                Ok(None) | Err(Error::Failed(Failure::Evicted) | Error::Stopped(_)) => {
                    return Ok(());
                }
                Ok(Some(_)) if permit.is_ok() => {}
                // The caller waits without a limit, also through an outage.
                Ok(Some(_)) | Err(Error::Failed(_)) => self.sleep_for(POLL_INTERVAL).await,
                Err(error) => return Err(self.handle_error(&error)),
            }
        }
    }

    async fn unlock_range(&self, request: LockRequest) -> LockResult {
        let Some(owner) = self.find_owner(request.to_key()) else { return Ok(()) };
        let calls = &mut *owner.calls.lock().await;
        let Some(handle) = &mut calls.handle else {
            return if owner.may_hold_locks() && !calls.is_closed {
                Err(fuser::Errno::EIO)
            } else {
                Ok(())
            };
        };
        if !owner.may_hold_locks() && !handle.has_unknown_outcome() {
            return Ok(());
        }
        self.flush_before_release(request.node).await?;
        let is_whole_file = request.range == LockRange::for_whole_file(request.range.family);
        let result = match is_whole_file && handle.has_unknown_outcome() {
            // The next lock opens another handle.
            true => calls.handle.take().expect("it was just borrowed").close().await,
            false => handle.unlock(request.range).await,
        };
        result.map_err(|error| self.handle_lock_error(&owner, calls, &error))?;
        if is_whole_file {
            owner.record_release();
            calls.may_hold_exclusive = false;
        }
        Ok(())
    }

    fn handle_lock_error(
        &self,
        owner: &Owner,
        calls: &mut CallState,
        error: &Error,
    ) -> fuser::Errno {
        let errno = self.handle_error(error);
        let (Error::Failed(Failure::Evicted) | Error::Stopped(_) | Error::Errno(Errno::EBADF)) =
            error
        else {
            return errno;
        };
        calls.handle = None;
        lock_mutex(&owner.validity).iter().for_each(|validity| validity.record_end());
        fuser::Errno::EIO
    }

    pub fn spawn_flush(&self, node: INodeNo, owner: LockOwner, reply: ReplyEmpty) {
        if self.find_owner((node.0, owner.0, LockFamily::Record)).is_none() {
            return reply.ok();
        }
        let state = self.clone();
        spawn_detached(async move {
            send_result(reply, state.release_process_locks(node, owner).await)
        });
    }
}
