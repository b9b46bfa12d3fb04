//! Subscriptions to directories. They end with the leadership or the connection.
//!
//! A transaction can return to its client before this shard applies it, so the order of the log can
//! contradict that of two calls. Notices follow the first entry of each call here, its prepare if it
//! has one, because that entry lies between the call and its return.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use flushline_faults::Mutant;
use flushline_protocol::{
    Child, ClientId, ConnectionId, InodeId, Lock, LogPosition, Lsn, Name, Notice, Object, Success,
};

use crate::gate::{Dependency, Gate, Message, Requester};

/// Further subscriptions are refused as overloaded.
const MAX_SUBSCRIPTIONS: usize = 1 << 16;

/// A further change ends the subscriptions to its directory, which their clients report as a gap.
const MAX_DELAYED_CHANGES: usize = 1 << 16;

struct Subscription {
    connection: ConnectionId,
    since: LogPosition,
    notice_count: u64,
}

/// `name` in `directory` now refers to `child`.
pub struct EntryChange {
    pub directory: InodeId,
    pub name: Name,
    pub child: Option<Child>,
    pub position: LogPosition,
}

#[derive(Default)]
pub struct Watches {
    subscriptions: BTreeMap<(InodeId, ClientId), Subscription>,
    /// The unresolved prepares that lock an entry of each directory, watched or not.
    prepares: BTreeSet<(InodeId, Lsn)>,
    /// The changes without notices, by directory, first entry of their call and index in that call.
    delayed_changes: BTreeMap<(InodeId, Lsn, usize), EntryChange>,
}

fn iter_directories(locks: &[Lock]) -> impl Iterator<Item = InodeId> {
    locks.iter().filter_map(|lock| match lock.object {
        Object::Entry(directory, _) => Some(directory),
        _ => None,
    })
}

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
        match self.subscriptions.get(&key) {
            Some(subscription) if subscription.connection == connection => {}
            None if self.subscriptions.len() >= MAX_SUBSCRIPTIONS => return None,
            _ => drop(
                self.subscriptions
                    .insert(key, Subscription { connection, since: executed, notice_count: 0 }),
            ),
        }
        let Subscription { since, notice_count, .. } = self.subscriptions[&key];
        Some(Success::Watching { since, notice_count })
    }

    pub fn unsubscribe(&mut self, directory: InodeId, client: ClientId) {
        self.subscriptions.remove(&(directory, client));
    }

    pub fn remove_closed(&mut self, is_closed: impl Fn(ConnectionId) -> bool) {
        self.subscriptions.retain(|_, subscription| !is_closed(subscription.connection));
    }

    pub fn subscription_count(&self) -> usize {
        self.subscriptions.len()
    }

    pub fn is_watched(&self, directory: InodeId) -> bool {
        self.subscriptions.range(get_key_range(directory)).next().is_some()
    }

    /// Delays the notices of later calls in the directories of `locks`.
    pub fn add_prepare(&mut self, prepare: Lsn, locks: &[Lock]) {
        if !Mutant::NoticesInLogOrder.is_active() {
            self.prepares.extend(iter_directories(locks).map(|directory| (directory, prepare)));
        }
    }

    /// `resolution` is the entry that has resolved `prepare`.
    pub fn remove_prepare(
        &mut self,
        gate: &mut Gate,
        resolution: Dependency,
        prepare: Lsn,
        locks: &[Lock],
    ) {
        for directory in iter_directories(locks) {
            self.prepares.remove(&(directory, prepare));
            self.send_notices(gate, resolution, directory);
        }
    }

    /// Reports the `changes` of `entry`, whose call has its first entry at `first_lsn`.
    pub fn report_changes(
        &mut self,
        gate: &mut Gate,
        entry: Dependency,
        first_lsn: Lsn,
        changes: Vec<EntryChange>,
    ) {
        for (index, change) in changes.into_iter().enumerate() {
            let directory = change.directory;
            if self.delayed_changes.len() >= MAX_DELAYED_CHANGES
                && self.find_oldest_prepare(directory).is_some_and(|lsn| lsn < first_lsn)
            {
                self.subscriptions.extract_if(get_key_range(directory), |_, _| true).for_each(drop);
            } else {
                self.delayed_changes.insert((directory, first_lsn, index), change);
                self.send_notices(gate, entry, directory);
            }
        }
    }

    fn find_oldest_prepare(&self, directory: InodeId) -> Option<Lsn> {
        let &(other, lsn) = self.prepares.range((directory, Lsn(0))..).next()?;
        (other == directory).then_some(lsn)
    }

    /// Sends the notices of `directory` that no prepare precedes, once `last_entry` is saved.
    fn send_notices(&mut self, gate: &mut Gate, last_entry: Dependency, directory: InodeId) {
        let end = self.find_oldest_prepare(directory).unwrap_or(Lsn(u64::MAX));
        let keys = (directory, Lsn(0), 0)..(directory, end, 0);
        let dependency = last_entry.drop_if_active(Mutant::EarlyNotice);
        for (_, change) in self.delayed_changes.extract_if(keys, |_, _| true) {
            let EntryChange { name, child, position, .. } = change;
            let subscriptions = self.subscriptions.range_mut(get_key_range(directory));
            for (&(_, client), subscription) in
                subscriptions.filter(|(_, subscription)| subscription.since < position)
            {
                subscription.notice_count += 1;
                let Subscription { connection, since, notice_count: number } = *subscription;
                let name = name.clone();
                let notice = Notice { client, since, number, position, directory, name, child };
                gate.send_when_saved(dependency, Message::Notice(connection, notice));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use flushline_protocol::Term;

    use super::*;

    #[test]
    fn too_many_delayed_changes_end_only_the_subscriptions_of_their_directory() {
        let (mut watches, gate) = (Watches::default(), &mut Gate::default());
        let ([in_doubt, other], name) = ([7, 8].map(InodeId), Name::new("file").unwrap());
        let requester = Requester { connection: ConnectionId(1), id: Default::default() };
        for directory in [in_doubt, other] {
            watches.subscribe(directory, requester, LogPosition::default());
        }
        watches.prepares.insert((in_doubt, Lsn(1)));
        let directories = std::iter::repeat_n(in_doubt, MAX_DELAYED_CHANGES + 1).chain([other]);
        for (directory, lsn) in directories.zip((2..).map(Lsn)) {
            assert!(watches.is_watched(directory));
            let position = LogPosition { term: Term(1), lsn };
            let change = EntryChange { directory, name: name.clone(), child: None, position };
            watches.report_changes(gate, Dependency::Entry(lsn), lsn, vec![change]);
        }
        assert_eq!([in_doubt, other].map(|id| watches.is_watched(id)), [false, true]);
        assert_eq!((watches.delayed_changes.len(), gate.waiter_count()), (MAX_DELAYED_CHANGES, 1));
    }
}
