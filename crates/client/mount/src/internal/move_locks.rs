//! Keeps the locks free that the kernel needs to move a directory's dentry in a caller's lookup.
//!
//! The kernel only tries the rename lock and that of the old parent. It then fails with `ESTALE`, and does
//! not repeat the lookup of a name that a call creates. So the reply waits for the mutations that hold those
//! locks. A rename takes its lock before it sends a request, so a thread that has renamed pauses before its
//! next path walk while such a lookup is pending.
//!
//! The lookup's caller holds the lock of the new parent, so the wait has a short timeout. A repeated call
//! then waits in its first request, where it holds no lock.

use std::sync::Weak;
use std::time::{Duration, Instant};

use fuser::{INodeNo, RequestId};

use crate::callers::threads::ThreadId;
use crate::internal::lock_waits::LOCK_TIMEOUT;
use crate::requests::PendingRequest;
use crate::state::{MountState, Tables};

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// For the request of a thread that may be renaming again. It may instead wait for the lookup's caller.
const RENAME_REQUEST_TIMEOUT: Duration = Duration::from_millis(100);
/// For a caller to get a core after its reply. One that stays busy, or is hidden, takes all of it.
const RELEASE_TIMEOUT: Duration = Duration::from_millis(25);
/// How often one lookup waits for pending mutations, which may never cease.
const MAX_WAIT_COUNT: usize = 8;
/// Ends the wait of a lookup once another call uses the parent, whose lock that call may need.
const CONTENDED_LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
/// Ends it in any case, because a call can also wait for that lock without a getattr.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);

/// An exclusive lock of the kernel that a mutation's caller holds until the reply.
#[derive(Clone, Copy)]
pub(crate) enum HeldLock {
    /// That of all renames between directories.
    Rename,
    Inode(INodeNo),
}

impl Tables {
    /// Whether the caller of a pending rename holds the kernel's rename lock.
    pub fn is_rename_pending(&self) -> bool {
        self.requests.values().any(|request| matches!(request.held_lock, Some(HeldLock::Rename)))
    }

    /// Those requests have all their locks, so they wait for no other caller.
    fn iterate_lock_holders(
        &mut self,
        old_parent: INodeNo,
    ) -> impl Iterator<Item = &mut PendingRequest> {
        self.requests.values_mut().filter(move |request| match request.held_lock {
            Some(HeldLock::Rename) => true,
            Some(HeldLock::Inode(locked_node)) => locked_node == old_parent,
            None => false,
        })
    }

    fn list_lock_holders(&mut self, old_parent: INodeNo) -> Vec<(ThreadId, Weak<()>)> {
        let holders = self.iterate_lock_holders(old_parent);
        holders.map(|request| (request.thread, request.reply_token.clone())).collect()
    }
}

impl MountState {
    /// Records that the caller of the pending `request` holds `lock`.
    pub fn record_held_lock(&self, request: RequestId, lock: HeldLock) {
        self.lock_tables()
            .requests
            .entry(request)
            .and_modify(|request| request.held_lock = Some(lock));
    }

    /// Must precede a lookup reply that shows `thread` the directory `node` in `parent`. Returns whether it
    /// has waited for a mutation.
    pub async fn wait_for_move_locks(
        &self,
        thread: ThreadId,
        node: INodeNo,
        parent: INodeNo,
    ) -> bool {
        let old_parent = {
            let tables = &mut *self.lock_tables();
            let Some(old_parent) = tables.kernel.find_old_parent(node, parent) else {
                return false;
            };
            // The kernel sends the lookups of one name in turn, while all their callers hold the parent's lock.
            if tables.iterate_lock_holders(old_parent).any(|holder| holder.has_outlasted_lookup) {
                return false;
            }
            tables.moving_lookups.retain(|reply_token| reply_token.strong_count() > 0);
            let requests = tables.requests.values().filter(|request| request.thread == thread);
            tables.moving_lookups.extend(requests.map(|request| request.reply_token.clone()));
            old_parent
        };
        self.mark_kernel_wait(thread);
        let get_getattr_count = || self.update_node(parent, |node| node.getattr_count).ok();
        let (start_time, initial_count) = (Instant::now(), get_getattr_count());
        let is_expired = || {
            let is_contended = get_getattr_count() != initial_count;
            let timeout = if is_contended { CONTENDED_LOOKUP_TIMEOUT } else { LOOKUP_TIMEOUT };
            start_time.elapsed() >= timeout
        };
        let (mut wait_count, mut idle_start_time) = (0, Instant::now());
        while wait_count < MAX_WAIT_COUNT && !is_expired() {
            let holders = self.lock_tables().list_lock_holders(old_parent);
            if !holders.is_empty() {
                self.wait_for_release(&holders, is_expired).await;
                (wait_count, idle_start_time) = (wait_count + 1, Instant::now());
                continue;
            }
            if idle_start_time.elapsed() >= RENAME_REQUEST_TIMEOUT {
                self.lock_tables().kernel.forget_active_renamers(thread);
            }
            if !self.lock_tables().kernel.has_active_renamer(thread) {
                break;
            }
            self.sleep_for(POLL_INTERVAL).await;
        }
        if is_expired() {
            let tables = &mut *self.lock_tables();
            tables
                .iterate_lock_holders(old_parent)
                .for_each(|holder| holder.has_outlasted_lookup = true);
        }
        // A rename may have been answered between two polls.
        let renamers = Vec::from_iter(self.lock_tables().kernel.get_last_renamer());
        self.wait_until_descheduled(&renamers).await;
        wait_count > 0
    }

    /// Delays the first getattr of `thread` after its rename while a lookup needs the rename lock.
    pub async fn yield_to_moving_lookups(&self, thread: ThreadId) {
        let mut start_time = None;
        loop {
            {
                let Tables { kernel, moving_lookups, .. } = &mut *self.lock_tables();
                moving_lookups.retain(|reply_token| reply_token.strong_count() > 0);
                let is_lock_needed = !moving_lookups.is_empty()
                    && start_time.get_or_insert_with(Instant::now).elapsed() < LOCK_TIMEOUT;
                if kernel.continue_after_rename(thread, is_lock_needed) {
                    return;
                }
            }
            self.sleep_for(POLL_INTERVAL).await;
        }
    }

    async fn wait_for_release(
        &self,
        holders: &[(ThreadId, Weak<()>)],
        is_expired: impl Fn() -> bool,
    ) {
        while holders.iter().any(|(_, reply_token)| reply_token.strong_count() > 0) {
            if is_expired() {
                return;
            }
            self.sleep_for(POLL_INTERVAL).await;
        }
        let threads = Vec::from_iter(holders.iter().map(|(thread, _)| *thread));
        self.wait_until_descheduled(&threads).await;
    }

    /// A caller does not sleep between its reply and the release of its locks.
    async fn wait_until_descheduled(&self, threads: &[ThreadId]) {
        let start_time = Instant::now();
        while start_time.elapsed() < RELEASE_TIMEOUT
            && !threads.iter().all(|thread| thread.is_descheduled())
        {
            self.sleep_for(POLL_INTERVAL).await;
        }
    }
}
