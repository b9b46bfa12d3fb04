//! The clients that reach this server through a relay. To the replica, each is a connection.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_protocol::{ConnectionId, RelayPath, RelayToken, ReplicaId, Timestamp};
use rustc_hash::FxHashMap;

/// Drivers number their connections below this.
const FIRST_ID: ConnectionId = ConnectionId(1 << 62);
/// Messages of further clients are dropped.
const MAX_CONNECTIONS: usize = 1 << 18;
/// Ends a connection whose close was lost. Waiters and subscriptions are renewed more often.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy)]
pub struct VirtualConnection {
    pub relay: ReplicaId,
    pub token: RelayToken,
    /// From this server to `relay`.
    pub path: RelayPath,
    pub last_input: Timestamp,
}

#[derive(Default)]
pub struct VirtualConnections {
    ids: FxHashMap<(ReplicaId, RelayToken), ConnectionId>,
    connections: BTreeMap<ConnectionId, VirtualConnection>,
    opened_count: u64,
}

pub fn is_virtual(id: ConnectionId) -> bool {
    id >= FIRST_ID
}

impl VirtualConnections {
    /// Opens `connection`, or updates its path and time. Returns `None` if there are too many.
    pub fn open(&mut self, connection: VirtualConnection) -> Option<ConnectionId> {
        let key = (connection.relay, connection.token);
        if self.ids.len() >= MAX_CONNECTIONS && !self.ids.contains_key(&key) {
            return None;
        }
        let id = *self.ids.entry(key).or_insert_with(|| {
            self.opened_count += 1;
            ConnectionId(FIRST_ID.0 + self.opened_count)
        });
        self.connections.insert(id, connection);
        Some(id)
    }

    pub fn get(&self, id: ConnectionId) -> Option<VirtualConnection> {
        self.connections.get(&id).copied()
    }

    pub fn close(&mut self, relay: ReplicaId, token: RelayToken) -> Option<ConnectionId> {
        let id = self.ids.remove(&(relay, token))?;
        self.connections.remove(&id);
        Some(id)
    }

    /// Closes the connections that are idle at `now`, and those that lead through `lost_relay`.
    pub fn close_stale(
        &mut self,
        now: Timestamp,
        lost_relay: Option<ReplicaId>,
    ) -> Vec<ConnectionId> {
        let stale = self.connections.extract_if(.., |_, connection| {
            let is_lost =
                Some(connection.relay) == lost_relay && connection.path == RelayPath::Direct;
            is_lost || now - connection.last_input >= IDLE_TIMEOUT
        });
        stale.filter_map(|(_, closed)| self.ids.remove(&(closed.relay, closed.token))).collect()
    }
}
