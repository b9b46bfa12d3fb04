//! `flock` and `fcntl` locks. Each lock owner of the kernel gets its own handle in the service.
//!
//! These requests can wait without a limit and any signal interrupts them, so they bypass the table of
//! pending requests.
//!
//! Invariant: an owner is looked up only while the kernel waits for the request that names it. The kernel derives
//! the number of an owner from an address, which it reuses at once.

mod owner;
mod permits;
mod ranges;
mod releases;
mod validity;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use flushline_client::{
    Client, Error, FileLock, LockFamily, LockRange, LockTester, ShardId, spawn_detached,
};
use flushline_protocol::{ClientId, Era};
use fuser::{FileHandle, INodeNo, LockOwner, LockType, ReplyEmpty, ReplyLock, Request, RequestId};
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, Semaphore, oneshot, watch};

use self::owner::Owner;
pub(crate) use self::permits::ObjectPermit;
use self::permits::PendingChange;
pub(crate) use self::releases::Release;
use self::validity::{ConfirmationTime, LockValidity, SessionValidity, has_session_ended};
use crate::callers::threads::ThreadId;
use crate::convert::to_inode;
use crate::state::{MountState, lock_mutex};

/// A test that waits in the service holds a credit of the client, so any further waiters poll.
const MAX_WAITING_TESTS: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A call to the service gets this long to end after a signal. Frequent signals would otherwise undo every grant.
const INTERRUPT_DELAY: Duration = Duration::from_millis(500);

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

/// A node, a family, and the handle of the open file for an `flock`, or else the kernel's number of the owner.
type OwnerKey = (u64, LockFamily, u64);

fn get_node_keys(node: INodeNo) -> RangeInclusive<OwnerKey> {
    (node.0, LockFamily::Record, 0)..=(node.0, LockFamily::Flock, u64::MAX)
}

impl LockRequest {
    fn to_key(self) -> OwnerKey {
        let family = self.range.family;
        (self.node.0, family, if family == LockFamily::Flock { self.file.0 } else { self.owner.0 })
    }

    fn to_lock(self) -> FileLock {
        FileLock {
            range: self.range,
            is_exclusive: self.lock_type == LockType::Write,
            pid: self.pid,
        }
    }
}

struct OwnerEntry {
    owner: Arc<Owner>,
    /// The open files through which it has asked for a lock, each with the time of a later close of one of its
    /// descriptors. FUSE does not tell a process from an open file description, so two of those that have had the
    /// same number share an owner until the release of the first.
    files: FxHashMap<FileHandle, Option<Instant>>,
}

#[derive(Default)]
struct Tables {
    owners: BTreeMap<OwnerKey, OwnerEntry>,
    /// The releases that are in progress, by node.
    releases: FxHashMap<INodeNo, Vec<Release>>,
    validities: FxHashMap<(ClientId, ShardId, Era), Weak<SessionValidity>>,
    changes: FxHashMap<RequestId, PendingChange>,
    interrupts: FxHashMap<RequestId, watch::Sender<bool>>,
}

impl Tables {
    /// Considers only the locks on a deleted file, which the service does not have.
    fn find_local_conflict(&self, request: LockRequest) -> Option<FileLock> {
        let others = self.owners.range(get_node_keys(request.node));
        let mut others =
            others.filter(|(key, _)| key.1 == request.range.family && **key != request.to_key());
        others.find_map(|(_, entry)| entry.owner.find_local_conflict(request.to_lock()))
    }

    fn list_validities(&self, node: INodeNo) -> Vec<Arc<LockValidity>> {
        let open = self.owners.range(get_node_keys(node)).map(|(_, entry)| &entry.owner);
        let closing = self.releases.get(&node).into_iter().flatten().map(Release::owner);
        open.chain(closing).filter_map(|owner| owner.get_validity()).collect()
    }
}

pub(crate) struct FileLocks {
    tables: Mutex<Tables>,
    wait_permits: Semaphore,
    /// Notified whenever one of [`Tables::changes`] ends.
    change_end: Notify,
    /// `None` without the credential of a node, because no fence affects such a mount.
    node_confirmation_time: Option<Arc<ConfirmationTime>>,
}

impl FileLocks {
    pub fn new(client: &Client) -> Self {
        Self {
            tables: Mutex::default(),
            wait_permits: Semaphore::new(MAX_WAITING_TESTS),
            change_end: Notify::new(),
            node_confirmation_time: client.session_id().node().map(|_| Arc::default()),
        }
    }
}

pub(crate) fn send_result(reply: ReplyEmpty, result: LockResult) {
    match result {
        Ok(()) => reply.ok(),
        Err(errno) => reply.error(errno),
    }
}

/// The signals of the thread that waits for a request.
struct Signals {
    state: MountState,
    thread: ThreadId,
    is_interrupted: watch::Receiver<bool>,
}

impl Signals {
    async fn wait_for_signal(&mut self) {
        _ = self.is_interrupted.wait_for(|is_interrupted| *is_interrupted).await;
    }

    /// Awaits `call` until a fatal signal, or with `is_interruptible` until any signal.
    async fn run_until_signal<T>(
        &mut self,
        is_interruptible: bool,
        call: impl Future<Output = T>,
    ) -> LockResult<T> {
        let signal = async {
            self.wait_for_signal().await;
            let start_time = Instant::now();
            // The kernel reports only the first signal of a request.
            while !(is_interruptible && start_time.elapsed() >= INTERRUPT_DELAY
                || self.thread.read_status().is_ok_and(|status| status.has_fatal_signal()))
            {
                self.state.sleep_for(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            result = call => Ok(result),
            () = signal => Err(fuser::Errno::EINTR),
        }
    }
}

impl MountState {
    fn lock_owner_tables(&self) -> MutexGuard<'_, Tables> {
        lock_mutex(&self.get_file_locks().tables)
    }

    fn find_owner(&self, request: LockRequest) -> Option<Arc<Owner>> {
        self.lock_owner_tables().owners.get(&request.to_key()).map(|entry| Arc::clone(&entry.owner))
    }

    fn find_or_add_owner(&self, request: LockRequest) -> Arc<Owner> {
        let error_count = self.count_mapping_errors(request.node);
        let owners = &mut self.lock_owner_tables().owners;
        let entry = owners.entry(request.to_key()).or_insert_with(|| OwnerEntry {
            owner: Arc::new(Owner::new(request.node, error_count)),
            files: FxHashMap::default(),
        });
        entry.files.insert(request.file, None);
        Arc::clone(&entry.owner)
    }

    /// Runs `serve` with the signals of `request`'s caller. Its result sends the reply.
    fn spawn_with_signals<F: Future<Output: FnOnce() + Send> + Send + 'static>(
        &self,
        request: &Request,
        serve: impl FnOnce(Self, Signals) -> F,
    ) {
        let (state, id, (sender, is_interrupted)) =
            (self.clone(), request.request_id(), watch::channel(false));
        self.lock_owner_tables().interrupts.insert(id, sender);
        let signals = Signals { state: self.clone(), thread: request.into(), is_interrupted };
        let task = serve(self.clone(), signals);
        spawn_detached(async move {
            let send_reply = task.await;
            state.lock_owner_tables().interrupts.remove(&id);
            send_reply();
        });
    }

    pub fn spawn_lock_request(&self, request: &Request, lock: LockRequest, reply: ReplyEmpty) {
        self.spawn_with_signals(request, move |state, mut signals| async move {
            let result = match lock.lock_type {
                LockType::Unlock => state.release_range(lock, &mut signals).await,
                _ => state.acquire_lock(lock, &mut signals).await,
            };
            move || send_result(reply, result)
        });
    }

    /// Tells the lock request `id` that its caller has a signal.
    pub fn interrupt_lock_request(&self, id: RequestId) {
        // The notified task runs on this thread, and locks the tables.
        let sender = self.lock_owner_tables().interrupts.get(&id).cloned();
        if let Some(sender) = sender {
            sender.send_replace(true);
        }
    }

    pub fn spawn_lock_test(&self, request: &Request, lock: LockRequest, reply: ReplyLock) {
        self.spawn_with_signals(request, move |state, mut signals| async move {
            let result = signals.run_until_signal(false, state.find_conflict(lock)).await;
            move || match result.flatten() {
                Ok(None) => reply.locked(0, 0, LockType::Unlock, 0),
                Ok(Some(FileLock { range, is_exclusive, pid })) => {
                    let lock_type = if is_exclusive { LockType::Write } else { LockType::Read };
                    reply.locked(range.first, range.last, lock_type, pid);
                }
                Err(errno) => reply.error(errno),
            }
        });
    }

    /// The lock of another mount has the `pid` 0.
    async fn find_conflict(&self, request: LockRequest) -> LockResult<Option<FileLock>> {
        let mut closes = self.list_recent_closes(request);
        self.wait_for_releases(request.node).await;
        loop {
            let local_conflict = self.lock_owner_tables().find_local_conflict(request);
            let conflict = match local_conflict {
                Some(lock) => lock,
                None => {
                    let result =
                        self.get_tester(request).find_conflict(request.to_lock(), false).await;
                    match result.map_err(|error| self.handle_error(&error))? {
                        Some(held) if held.client == self.get_root_client().session_id() => {
                            held.lock
                        }
                        held => return Ok(held.map(|held| FileLock { pid: 0, ..held.lock })),
                    }
                }
            };
            if !self.wait_for_closes(request.node, &mut closes).await {
                return Ok(Some(conflict));
            }
        }
    }

    fn get_tester(&self, request: LockRequest) -> LockTester {
        let owner = self.find_owner(request).filter(|owner| !owner.is_revoked());
        let tester = owner.and_then(|owner| Some(owner.get_validity()?.tester.clone()));
        tester.unwrap_or_else(|| self.get_root_client().create_lock_tester(to_inode(request.node)))
    }

    async fn acquire_lock(&self, request: LockRequest, signals: &mut Signals) -> LockResult {
        let LockRequest { node, may_wait, .. } = request;
        let mut closes = if may_wait { Vec::new() } else { self.list_recent_closes(request) };
        signals.run_until_signal(may_wait, self.wait_for_releases(node)).await?;
        loop {
            match self.try_lock(request, signals).await {
                Err(fuser::Errno::EAGAIN) => {}
                result => return result,
            }
            if signals.run_until_signal(may_wait, self.wait_for_closes(node, &mut closes)).await? {
                continue;
            } else if !may_wait {
                return Err(fuser::Errno::EAGAIN);
            }
            tokio::select! {
                biased;
                () = signals.wait_for_signal() => return Err(fuser::Errno::EINTR),
                result = self.wait_until_unlocked(request) => result?,
            }
        }
    }

    async fn try_lock(&self, request: LockRequest, signals: &mut Signals) -> LockResult {
        loop {
            let (state, owner) = (self.clone(), self.find_or_add_owner(request));
            // A change of the owner's own lock cannot be undone.
            let is_interruptible =
                request.may_wait && !owner.lock_held_locks().ranges.has_overlap(request.range);
            let (sender, mut receiver) = oneshot::channel();
            spawn_detached(async move {
                let calls = &mut *owner.calls.lock().await;
                if !calls.is_closed && !sender.is_closed() {
                    let send_result = |result| sender.send(result).is_ok();
                    state.lock_range(&owner, calls, request, send_result).await;
                }
            });
            match signals.run_until_signal(is_interruptible, &mut receiver).await {
                Ok(Ok(result)) => return result,
                // Another thread has closed a descriptor of the file.
                Ok(Err(_)) => {}
                Err(errno) => {
                    receiver.close();
                    return receiver.try_recv().unwrap_or(Err(errno));
                }
            }
        }
    }

    /// Returns once no lock has conflicted with `request`, or its session has ended.
    async fn wait_until_unlocked(&self, request: LockRequest) -> LockResult {
        while self.lock_owner_tables().find_local_conflict(request).is_some() {
            self.sleep_for(POLL_INTERVAL).await;
        }
        loop {
            let permit = self.get_file_locks().wait_permits.try_acquire();
            // Another thread of the owner may have got a lock meanwhile.
            match self.get_tester(request).find_conflict(request.to_lock(), permit.is_ok()).await {
                Ok(None) => return Ok(()),
                Err(error) if has_session_ended(&error) => return Ok(()),
                Ok(Some(_)) if permit.is_ok() => {}
                // The caller waits without a limit, also through an outage.
                Ok(Some(_)) | Err(Error::Failed(_)) => self.sleep_for(POLL_INTERVAL).await,
                Err(error) => return Err(self.handle_error(&error)),
            }
        }
    }

    /// The unlock continues after its caller was killed.
    async fn release_range(&self, request: LockRequest, signals: &mut Signals) -> LockResult {
        let (Some(owner), state) = (self.find_owner(request), self.clone()) else { return Ok(()) };
        let (sender, receiver) = oneshot::channel();
        spawn_detached(async move { sender.send(state.unlock_range(&owner, request.range).await) });
        signals.run_until_signal(false, receiver).await?.expect("the unlock does not panic")
    }
}
