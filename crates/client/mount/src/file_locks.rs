//! `flock` and `fcntl` locks. Each lock owner of the kernel gets its own handle in the service.
//!
//! These requests can wait without a limit and any signal interrupts them, so they bypass the table of
//! pending requests.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use flushline_client::{
    Errno, Error, Failure, FileLock, LockFamily, LockHandle, LockRange, LockTester, spawn_detached,
};
use fuser::{FileHandle, INodeNo, LockOwner, LockType, ReplyEmpty, ReplyLock, RequestId};
use futures_util::future::{Either, join_all, select};
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, Semaphore};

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

impl LockRequest {
    fn to_lock(self) -> FileLock {
        FileLock {
            range: self.range,
            is_exclusive: self.lock_type == LockType::Write,
            pid: self.pid,
        }
    }
}

/// Its mutex orders the calls of one owner.
type SharedOwner = Arc<tokio::sync::Mutex<Owner>>;

#[derive(Default)]
struct Owner {
    handle: Option<LockHandle>,
    has_flock: bool,
    /// Its session has ended, and with it its locks.
    is_reclaimed: bool,
    /// The kernel has closed its file, and it is no longer in the table.
    is_closed: bool,
}

#[derive(Default)]
struct Tables {
    /// By node and owner, each with the file through which it took its first lock.
    owners: BTreeMap<(u64, u64), (FileHandle, SharedOwner)>,
    /// The owners whose release is in progress, by node.
    closing: FxHashMap<INodeNo, Vec<SharedOwner>>,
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

    fn find_owner(&self, node: INodeNo, owner: LockOwner) -> Option<SharedOwner> {
        self.lock_owner_tables().owners.get(&(node.0, owner.0)).map(|(_, owner)| Arc::clone(owner))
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
        let removed = self.lock_owner_tables().owners.remove(&(node.0, owner.0));
        let Some((_, owner)) = removed else { return Ok(()) };
        self.close_owner(node, &mut *owner.lock().await).await
    }

    /// Starts to release the `flock` and open file description locks of `file`, whose last descriptor is closed.
    pub fn release_file_locks(&self, node: INodeNo, file: FileHandle) {
        let mut tables = self.lock_owner_tables();
        let keys = (node.0, 0)..=(node.0, u64::MAX);
        let removed = tables.owners.extract_if(keys, |_, (first_file, _)| *first_file == file);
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
        let closes =
            owners.iter().map(async |owner| self.close_owner(node, &mut *owner.lock().await).await);
        !join_all(closes).await.is_empty()
    }

    async fn close_owner(&self, _node: INodeNo, owner: &mut Owner) -> LockResult {
        owner.is_closed = true;
        let Some(handle) = owner.handle.take() else { return Ok(()) };
        handle.close().await.map_err(|error| self.handle_lock_error(owner, &error))
    }

    async fn get_tester(&self, request: LockRequest) -> LockTester {
        if let Some(owner) = self.find_owner(request.node, request.owner)
            && let Some(handle) = &owner.lock().await.handle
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
        let mut owner = loop {
            let shared = {
                let owners = &mut self.lock_owner_tables().owners;
                let entry = owners.entry((request.node.0, request.owner.0));
                Arc::clone(&entry.or_insert_with(|| (request.file, Arc::default())).1)
            };
            let owner = shared.lock_owned().await;
            if !owner.is_closed {
                break owner;
            }
        };
        if owner.is_reclaimed {
            return Err(fuser::Errno::EIO);
        }
        let (is_flock, had_flock) = (request.range.family == LockFamily::Flock, owner.has_flock);
        let handle = match &mut owner.handle {
            Some(handle) => handle,
            slot => match self.get_root_client().open_lock_handle(to_inode(request.node)).await {
                Ok(handle) => slot.insert(handle),
                // The file was deleted before its open, so it exists only in this mount.
                Err(Error::Errno(Errno::ENOENT)) => return Err(fuser::Errno::ENOLCK),
                Err(error) => return Err(self.handle_error(&error)),
            },
        };
        let mut result = handle.try_lock(request.to_lock()).await;
        let has_conflict = matches!(result, Err(Error::Errno(Errno::EAGAIN)));
        // As on Linux, a conversion that conflicts loses the old lock. Two of them would deadlock otherwise.
        if is_flock && had_flock && has_conflict {
            result = handle.unlock(request.range).await.and(result);
        }
        owner.has_flock = is_flock && (result.is_ok() || had_flock && !has_conflict);
        result.map_err(|error| self.handle_lock_error(&mut owner, &error))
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
        let Some(owner) = self.find_owner(request.node, request.owner) else { return Ok(()) };
        let owner = &mut *owner.lock().await;
        let Some(handle) = &mut owner.handle else {
            return if owner.is_reclaimed { Err(fuser::Errno::EIO) } else { Ok(()) };
        };
        let is_whole_file = request.range == LockRange::for_whole_file(request.range.family);
        // The next lock then opens another handle.
        let result = match is_whole_file && handle.has_unknown_outcome() {
            true => owner.handle.take().expect("it was just borrowed").close().await,
            false => handle.unlock(request.range).await,
        };
        owner.has_flock &= result.is_err();
        result.map_err(|error| self.handle_lock_error(owner, &error))
    }

    fn handle_lock_error(&self, owner: &mut Owner, error: &Error) -> fuser::Errno {
        let errno = self.handle_error(error);
        if matches!(
            error,
            Error::Failed(Failure::Evicted) | Error::Stopped(_) | Error::Errno(Errno::EBADF)
        ) {
            (owner.handle, owner.is_reclaimed) = (None, true);
            return fuser::Errno::EIO;
        }
        errno
    }

    pub fn spawn_flush(&self, node: INodeNo, owner: LockOwner, reply: ReplyEmpty) {
        if self.find_owner(node, owner).is_none() {
            return reply.ok();
        }
        let state = self.clone();
        spawn_detached(async move {
            send_result(reply, state.release_process_locks(node, owner).await)
        });
    }
}
