//! Subscriptions to directories. They end with the leadership or the connection.

use flushline_protocol::{
    Child, ClientId, ConnectionId, InodeId, LogPosition, Name, Notice, Success,
};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use crate::gate::Requester;

/// Further subscriptions are refused as overloaded.
const MAX_SUBSCRIPTIONS: usize = 1 << 16;

struct Subscription {
    connection: ConnectionId,
    since: LogPosition,
    notice_count: u64,
}

#[derive(Default)]
pub struct Watches(BTreeMap<(InodeId, ClientId), Subscription>);

fn get_key_range(directory: InodeId) -> RangeInclusive<(InodeId, ClientId)> {
    (directory, ClientId(0))..=(directory, ClientId(u64::MAX))
}

impl Watches {
    /// Starts a subscription after the entry `executed`, or describes the existing one. Returns
    /// `None` if there are too many.
    pub fn subscribe(
        &mut self,
        directory: InodeId,
        requester: Requester,
        executed: LogPosition,
    ) -> Option<Success> {
        let (key, connection) = ((directory, requester.id.client), requester.connection);
        match self.0.get(&key) {
            Some(subscription) if subscription.connection == connection => {}
            None if self.0.len() >= MAX_SUBSCRIPTIONS => return None,
            _ => drop(
                self.0.insert(key, Subscription { connection, since: executed, notice_count: 0 }),
            ),
        }
        let Subscription { since, notice_count, .. } = self.0[&key];
        Some(Success::Watching { since, notice_count })
    }

    pub fn unsubscribe(&mut self, directory: InodeId, client: ClientId) {
        self.0.remove(&(directory, client));
    }

    pub fn remove_closed(&mut self, is_closed: impl Fn(ConnectionId) -> bool) {
        self.0.retain(|_, subscription| !is_closed(subscription.connection));
    }

    pub fn subscription_count(&self) -> usize {
        self.0.len()
    }

    pub fn is_watched(&self, directory: InodeId) -> bool {
        self.0.range(get_key_range(directory)).next().is_some()
    }

    pub fn create_notices(
        &mut self,
        position: LogPosition,
        directory: InodeId,
        name: Name,
        child: Option<Child>,
    ) -> impl Iterator<Item = (ConnectionId, Notice)> {
        self.0.range_mut(get_key_range(directory)).map(move |(&(_, client), subscription)| {
            subscription.notice_count += 1;
            let (since, number, name) =
                (subscription.since, subscription.notice_count, name.clone());
            (
                subscription.connection,
                Notice { client, since, number, position, directory, name, child },
            )
        })
    }
}
