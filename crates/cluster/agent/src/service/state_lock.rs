//! The agent's side of [`Deployment::commit_change`](crate::Deployment::commit_change).

use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::ensure;
use flushline_protocol::ConnectionId;
use flushline_transport::read_running_clock;

use super::Machine;
use crate::ClusterState;

/// Another command may take the lock from one that has been silent for this long.
const LOCK_TIMEOUT: Duration = Duration::from_secs(30);

impl Machine {
    /// Returns the state, or `None` if another connection holds the lock.
    pub(super) fn lock_state(&self, connection: ConnectionId) -> Option<ClusterState> {
        let (mut lock, now) = (self.state_lock.lock(), read_running_clock());
        if lock.is_some_and(|(holder, time)| holder != connection && now - time < LOCK_TIMEOUT) {
            return None;
        }
        *lock = Some((connection, now));
        Some((*self.context.get_state()).clone())
    }

    pub(super) fn unlock_state(&self, connection: ConnectionId) {
        self.state_lock.lock().take_if(|(holder, _)| *holder == connection);
    }

    /// After a success, every later holder of the lock reads `state`. Returns whether it is durable.
    pub(super) fn commit_change(
        &self,
        connection: ConnectionId,
        state: &ClusterState,
    ) -> anyhow::Result<bool> {
        self.renew_state_lock(connection)?;
        self.merge_state(state);
        // An earlier write may have failed, which a merge without news does not repeat.
        let is_durable = !self.context.has_unstored_state.load(Ordering::Relaxed)
            || self.context.store_state().is_ok();
        self.renew_state_lock(connection).map(|()| is_durable)
    }

    pub(super) fn renew_state_lock(&self, connection: ConnectionId) -> anyhow::Result<()> {
        let mut lock = self.state_lock.lock();
        ensure!(
            lock.is_some_and(|(holder, _)| holder == connection),
            "the command has lost its lock on the cluster state"
        );
        *lock = Some((connection, read_running_clock()));
        Ok(())
    }
}
