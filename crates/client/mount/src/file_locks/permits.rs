//! The right of one request to read or change an object.
//!
//! Invariant: a change that began under a lock of this mount either ends before the release of that lock, or makes
//! no system call once the service may have revoked it.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{INodeNo, RequestId};

use super::validity::{LockValidity, Status};
use crate::state::MountState;

const CONFIRMATION_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// It depends on the locks that this mount had on the file when the request arrived, and on the node's credential.
#[derive(Clone)]
pub(crate) struct ObjectPermit {
    state: MountState,
    locks: Vec<Arc<LockValidity>>,
    _change: Option<Arc<ChangeGuard>>,
}

pub(super) struct PendingChange {
    node: INodeNo,
    /// Its caller no longer waits for it, and may release a lock on any other file.
    is_abandoned: bool,
}

struct ChangeGuard {
    state: MountState,
    id: RequestId,
}

impl Drop for ChangeGuard {
    fn drop(&mut self) {
        self.state.lock_owner_tables().changes.remove(&self.id);
        self.state.get_file_locks().change_end.notify_waiters();
    }
}

impl ObjectPermit {
    fn get_status(&self) -> Status {
        if self.state.is_fenced() {
            return Status::Revoked;
        }
        let node_time = &self.state.get_file_locks().node_confirmation_time;
        let statuses = self.locks.iter().map(|lock| lock.get_status());
        statuses
            .chain(node_time.iter().map(|time| time.get_status()))
            .max()
            .unwrap_or(Status::Confirmed)
    }

    pub fn is_confirmed(&self) -> bool {
        self.get_status() == Status::Confirmed
    }

    /// Fails with `EIO` after a revocation, or after the timeout of an operation.
    pub async fn wait_until_confirmed(&self) -> io::Result<()> {
        let start_time = Instant::now();
        loop {
            match self.get_status() {
                Status::Confirmed => return Ok(()),
                Status::Unconfirmed
                    if start_time.elapsed() < self.state.get_operation_timeout() =>
                {
                    self.state.sleep_for(CONFIRMATION_POLL_INTERVAL).await;
                }
                _ => return Err(io::Error::from_raw_os_error(libc::EIO)),
            }
        }
    }

    /// Like [`Self::wait_until_confirmed`], but blocks. It must immediately precede each system call on the object.
    pub fn confirm(&self) -> io::Result<()> {
        while !self.is_confirmed() {
            self.state.get_runtime().block_on(self.wait_until_confirmed())?;
        }
        Ok(())
    }
}

impl MountState {
    /// Call it when the request arrives.
    pub fn begin_object_read(&self, node: INodeNo) -> ObjectPermit {
        let locks = self.lock_owner_tables().list_validities(node);
        ObjectPermit { state: self.clone(), locks, _change: None }
    }

    /// Call it once, when the request `id` arrives. A release of a lock on `node` waits until the result is dropped.
    pub fn begin_object_change(&self, id: RequestId, node: INodeNo) -> ObjectPermit {
        let mut tables = self.lock_owner_tables();
        tables.changes.insert(id, PendingChange { node, is_abandoned: false });
        let guard = Arc::new(ChangeGuard { state: self.clone(), id });
        ObjectPermit {
            state: self.clone(),
            locks: tables.list_validities(node),
            _change: Some(guard),
        }
    }

    /// The caller of the request `id` is being killed.
    pub fn abandon_object_change(&self, id: RequestId) {
        self.lock_owner_tables().changes.entry(id).and_modify(|change| change.is_abandoned = true);
    }

    /// Waits for the pending changes that a lock on `node` may protect. Fails with `TimedOut` after the timeout of an
    /// operation.
    pub async fn wait_for_changes(&self, node: INodeNo) -> io::Result<()> {
        let mut ids: Vec<_> = (self.lock_owner_tables().changes.iter())
            .filter_map(|(id, change)| (change.node == node || change.is_abandoned).then_some(*id))
            .collect();
        let start_time = Instant::now();
        loop {
            let change_end = self.get_file_locks().change_end.notified();
            ids.retain(|id| self.lock_owner_tables().changes.contains_key(id));
            if ids.is_empty() {
                return Ok(());
            }
            let timeout = self.get_operation_timeout().saturating_sub(start_time.elapsed());
            tokio::select! {
                () = change_end => {}
                () = self.sleep_for(timeout) => return Err(io::ErrorKind::TimedOut.into()),
            }
        }
    }
}
