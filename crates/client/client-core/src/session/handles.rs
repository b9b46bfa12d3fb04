//! Open handles.
//!
//! A shard reclaims a handle only by evicting its session. So the session renews each handle until the
//! shard has confirmed its close, and itself closes those that the application can no longer close.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flushline_protocol::{
    Credentials, Errno, InodeId, Operation, SESSION_TIMEOUT, Sequence, ShardId, Success, Timestamp,
};

use super::{PendingOperation, Session};
use crate::shared::Shared;
use crate::{Failure, Response};

pub(crate) const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(SESSION_TIMEOUT.as_secs() / 6);

/// The limit for each shard. The core's own requests need no credit.
const MAX_PENDING_CLOSES: usize = 256;

type Handle = (InodeId, Sequence);

#[derive(Default)]
struct ShardHandles {
    open: BTreeSet<Handle>,
    /// Those of `open` for which the core has yet to submit a close.
    abandoned: BTreeSet<Handle>,
    /// Those of `open` with a pending close of the core.
    closing: BTreeSet<Handle>,
}

#[derive(Default)]
pub(super) struct Handles {
    /// Has only the shards with an open handle.
    shards: BTreeMap<ShardId, ShardHandles>,
    next_keepalive: Timestamp,
    evicting_shards: BTreeSet<ShardId>,
}

impl Handles {
    pub(super) fn has_shard(&self, shard: ShardId) -> bool {
        self.shards.contains_key(&shard)
    }

    /// `shard` has evicted the session, and closes its handles.
    pub(super) fn record_eviction(&mut self, shard: ShardId) {
        self.shards.remove(&shard);
        self.evicting_shards.insert(shard);
    }

    fn remove_handle(&mut self, handle: Handle) {
        let Some(handles) = self.shards.get_mut(&handle.0.shard()) else { return };
        for set in [&mut handles.open, &mut handles.abandoned, &mut handles.closing] {
            set.remove(&handle);
        }
        if handles.open.is_empty() {
            self.shards.remove(&handle.0.shard());
        }
    }

    fn abandon_handle(&mut self, handle: Handle) {
        if let Some(handles) = self.shards.get_mut(&handle.0.shard())
            && handles.open.contains(&handle)
        {
            handles.closing.remove(&handle);
            handles.abandoned.insert(handle);
        }
    }
}

impl<T> Session<T> {
    pub(super) fn add_handle(&mut self, shared: &mut Shared<T>, handle: Handle) {
        if self.handles.shards.is_empty() {
            self.handles.next_keepalive = shared.now + KEEPALIVE_INTERVAL;
            self.schedule_timer(shared, self.handles.next_keepalive);
        }
        self.handles.shards.entry(handle.0.shard()).or_default().open.insert(handle);
    }

    /// Handles the `result` of an operation that will not be sent again.
    pub(super) fn update_handles(
        &mut self,
        shared: &mut Shared<T>,
        sequence: Sequence,
        pending: &PendingOperation<T>,
        result: &Result<Response, Failure>,
    ) {
        let shard = pending.parameters.shard;
        match (&pending.call.operation, result.as_ref().map(|response| &response.success)) {
            // The provisional reply added the handle, which may be closed by now.
            (Operation::Open { .. }, Ok(_)) if pending.state.get_provisional_reply().is_some() => {}
            (&Operation::Open { inode, .. }, Ok(&Success::Opened { handle })) => {
                self.add_handle(shared, (inode, handle));
                // The lease cache also takes a late handle.
                if pending.state.is_timed_out() && !pending.parameters.is_handle_request {
                    self.handles.abandon_handle((inode, handle));
                }
            }
            (&Operation::Open { inode, .. }, _) => self.handles.remove_handle((inode, sequence)),
            // The credentials were invalid, so the caller must repeat the close with others.
            (Operation::Close { .. }, Err(Failure::Errno(Errno::EINVAL))) => {}
            (&Operation::Close { inode, handle }, Ok(_) | Err(Failure::Errno(_))) => {
                self.handles.remove_handle((inode, handle));
            }
            (&Operation::Close { inode, handle }, _) => {
                self.handles.abandon_handle((inode, handle))
            }
            _ => return,
        }
        if self.handles.shards.get(&shard).is_some_and(|handles| !handles.abandoned.is_empty()) {
            self.schedule_timer(shared, shared.now);
        }
    }

    pub(crate) fn is_evicted_by(&self, shard: ShardId) -> bool {
        self.handles.evicting_shards.contains(&shard)
    }

    /// Closes a `handle` of the lease cache.
    pub(crate) fn close_handle(&mut self, shared: &mut Shared<T>, key @ (inode, handle): Handle) {
        if let Some(handles) = self.handles.shards.get_mut(&inode.shard())
            && handles.open.contains(&key)
        {
            handles.closing.insert(key);
            self.submit_internal(
                shared,
                Credentials::default(),
                Operation::Close { inode, handle },
            );
        }
    }

    /// Whether the core has yet to close a handle of `inode`.
    pub(crate) fn is_closing(&self, inode: InodeId) -> bool {
        let range = (inode, Sequence(0))..=(inode, Sequence(u64::MAX));
        self.handles.shards.get(&inode.shard()).is_some_and(
            |ShardHandles { abandoned, closing, .. }| {
                closing.range(range.clone()).chain(abandoned.range(range)).next().is_some()
            },
        )
    }

    pub(crate) fn has_handle(&self) -> bool {
        !self.handles.shards.is_empty()
    }

    /// The shards have counted the pause of this process as silence, so keepalives are due at once.
    pub(crate) fn handle_pause(&mut self, shared: &mut Shared<T>) {
        self.handles.next_keepalive = shared.now;
        self.schedule_timer(shared, shared.now);
    }

    /// Submits the closes and keepalives that are due.
    pub(super) fn renew_handles(&mut self, shared: &mut Shared<T>) {
        if !shared.is_renewing || self.handles.shards.is_empty() {
            return;
        }
        let mut operations = Vec::new();
        for handles in self.handles.shards.values_mut() {
            while handles.closing.len() < MAX_PENDING_CLOSES
                && let Some((inode, handle)) = handles.abandoned.pop_first()
            {
                handles.closing.insert((inode, handle));
                operations.push(Operation::Close { inode, handle });
            }
        }
        if self.handles.next_keepalive <= shared.now {
            self.handles.next_keepalive = shared.now + KEEPALIVE_INTERVAL;
            operations.extend(self.handles.shards.keys().map(|&shard| Operation::Statfs { shard }));
        }
        for operation in operations {
            self.submit_internal(shared, Credentials::default(), operation);
        }
        self.schedule_timer(shared, self.handles.next_keepalive);
    }
}
