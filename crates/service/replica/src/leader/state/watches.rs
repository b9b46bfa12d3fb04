//! Subscriptions to directories. They end with the leadership or the connection.
//!
//! A transaction can return to its client before this shard applies it, so the order of the log can
//! contradict that of two calls. Notices follow the first entry of each call here, its prepare if it
//! has one, because that entry lies between the call and its return.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::ops::RangeInclusive;

use flushline_faults::{Limit, LimitName, Mutant};
use flushline_protocol::{
    ClientId, ConnectionId, EntryChange, InodeId, Lock, LogPosition, Lsn, NoticeBatch, Object,
    Success,
};
use rustc_hash::FxBuildHasher;

use crate::attempt::Requester;
use crate::gate::{Dependency, Gate, Message};

/// Further subscriptions are refused as overloaded.
const MAX_SUBSCRIPTIONS: Limit<usize> = Limit::new(LimitName::Subscriptions, 1 << 16);

/// A further change ends the subscriptions to its directory, which their clients report as a gap.
const MAX_DELAYED_CHANGES: Limit<usize> = Limit::new(LimitName::DelayedChanges, 1 << 16);

const MAX_BATCH_CHANGES: usize = 256;

struct Subscription {
    connection: ConnectionId,
    /// The client to which the notices go, if the subscriber watches on its behalf.
    owner: Option<ClientId>,
    since: LogPosition,
    notice_count: u64,
}

#[derive(Default)]
pub struct Watches {
    subscriptions: BTreeMap<(InodeId, ClientId), Subscription>,
    /// Has the [`get_filter_bit`] of each watched directory, so that few changes search `subscriptions`.
    directory_filter: [u64; 16],
    /// The unresolved prepares that lock an entry of each directory, watched or not.
    prepares: BTreeSet<(InodeId, Lsn)>,
    /// The changes without notices of each directory, ordered by the first entry of their call.
    delayed_changes: BTreeMap<InodeId, VecDeque<(Lsn, EntryChange)>>,
    delayed_count: usize,
    /// The directories that may have notices to send, each with the last entry on which those depend.
    changed_directories: BTreeMap<InodeId, Dependency>,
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

/// Returns the index of a word of [`Watches::directory_filter`], and the mask of a bit in it.
fn get_filter_bit(directory: InodeId) -> (usize, u64) {
    let hash = FxBuildHasher.hash_one(directory) as usize;
    (hash / 64 % 16, 1 << (hash % 64))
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
            None if self.subscriptions.len() >= MAX_SUBSCRIPTIONS.get() => return None,
            _ => drop(self.subscriptions.insert(
                key,
                Subscription { connection, owner: None, since: executed, notice_count: 0 },
            )),
        }
        let (index, mask) = get_filter_bit(directory);
        self.directory_filter[index] |= mask;
        let Subscription { since, notice_count, .. } = self.subscriptions[&key];
        Some(Success::Watching { since, notice_count })
    }

    pub fn set_owner(&mut self, directory: InodeId, client: ClientId, owner: Option<ClientId>) {
        if let Some(subscription) = self.subscriptions.get_mut(&(directory, client)) {
            subscription.owner = owner;
        }
    }

    pub fn unsubscribe(&mut self, directory: InodeId, client: ClientId) {
        self.subscriptions.remove(&(directory, client));
    }

    /// Ends the subscriptions whose notices go to a client for which `is_removed` holds.
    pub fn remove_clients(&mut self, is_removed: impl Fn(ClientId) -> bool) {
        self.subscriptions.retain(|&(_, subscriber), subscription| {
            !is_removed(subscriber) && !subscription.owner.is_some_and(&is_removed)
        });
    }

    pub fn remove_closed(&mut self, is_closed: impl Fn(ConnectionId) -> bool) {
        self.directory_filter.fill(0);
        self.subscriptions.retain(|(directory, _), subscription| {
            let (index, mask) = get_filter_bit(*directory);
            self.directory_filter[index] |= mask;
            !is_closed(subscription.connection)
        });
    }

    pub fn subscription_count(&self) -> usize {
        self.subscriptions.len()
    }

    pub fn is_watched(&self, directory: InodeId) -> bool {
        let (index, mask) = get_filter_bit(directory);
        self.directory_filter[index] & mask != 0
            && self.subscriptions.range(get_key_range(directory)).next().is_some()
    }

    /// Delays the notices of later calls in the directories of `locks`.
    pub fn add_prepare(&mut self, prepare: Lsn, locks: &[Lock]) {
        if !Mutant::NoticesInLogOrder.is_active() {
            self.prepares.extend(iter_directories(locks).map(|directory| (directory, prepare)));
        }
    }

    /// `resolution` is the entry that has resolved `prepare`.
    pub fn remove_prepare(&mut self, resolution: Dependency, prepare: Lsn, locks: &[Lock]) {
        for directory in iter_directories(locks) {
            self.prepares.remove(&(directory, prepare));
            self.changed_directories.insert(directory, resolution);
        }
    }

    /// Reports the `changes` of `entry`, whose call has its first entry at `first_lsn`.
    pub fn report_changes(
        &mut self,
        entry: Dependency,
        first_lsn: Lsn,
        changes: impl IntoIterator<Item = (InodeId, EntryChange)>,
    ) {
        for (directory, change) in changes {
            if self.delayed_count >= MAX_DELAYED_CHANGES.get()
                && self.find_oldest_prepare(directory).is_some_and(|lsn| lsn < first_lsn)
            {
                self.subscriptions.extract_if(get_key_range(directory), |_, _| true).for_each(drop);
            } else {
                let delayed = self.delayed_changes.entry(directory).or_default();
                let index = match delayed.back() {
                    Some((last_lsn, _)) if *last_lsn > first_lsn => {
                        delayed.partition_point(|(lsn, _)| *lsn <= first_lsn)
                    }
                    _ => delayed.len(),
                };
                delayed.insert(index, (first_lsn, change));
                self.delayed_count += 1;
                self.changed_directories.insert(directory, entry);
            }
        }
    }

    fn find_oldest_prepare(&self, directory: InodeId) -> Option<Lsn> {
        let &(other, lsn) = self.prepares.range((directory, Lsn(0))..).next()?;
        (other == directory).then_some(lsn)
    }

    /// Sends the notices that no prepare precedes. A subscription gets those of a whole iteration in one
    /// message, because a hot directory has both many changes and many subscribers.
    pub fn send_notices(&mut self, gate: &mut Gate) {
        while let Some((directory, last_entry)) = self.changed_directories.pop_first() {
            let end = self.find_oldest_prepare(directory).unwrap_or(Lsn(u64::MAX));
            let Some(delayed) = self.delayed_changes.get_mut(&directory) else { continue };
            let change_count = delayed.partition_point(|(lsn, _)| *lsn < end);
            let changes = Vec::from_iter(delayed.drain(..change_count).map(|(_, change)| change));
            self.delayed_count -= change_count;
            if delayed.is_empty() {
                self.delayed_changes.remove(&directory);
            }
            let dependency = last_entry.drop_if_active(Mutant::EarlyNotice);
            for (&(_, client), subscription) in
                self.subscriptions.range_mut(get_key_range(directory))
            {
                let Subscription { connection, since, ref mut notice_count, .. } = *subscription;
                for changes in changes.chunks(MAX_BATCH_CHANGES) {
                    let mut changes = changes.to_vec();
                    changes.retain(|change| since < change.position);
                    if !changes.is_empty() {
                        let first_number = *notice_count + 1;
                        *notice_count += changes.len() as u64;
                        let batch = NoticeBatch { client, since, first_number, directory, changes };
                        gate.send_when_saved(dependency, Message::Notices(connection, batch));
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use flushline_protocol::{Name, Term};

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
        let directories =
            std::iter::repeat_n(in_doubt, MAX_DELAYED_CHANGES.get() + 1).chain([other]);
        for (directory, lsn) in directories.zip((2..).map(Lsn)) {
            assert!(watches.is_watched(directory));
            let position = LogPosition { term: Term(1), lsn };
            let change = EntryChange { position, name: name.clone(), child: None };
            watches.report_changes(Dependency::Entry(lsn), lsn, vec![(directory, change)]);
        }
        watches.send_notices(gate);
        assert_eq!([in_doubt, other].map(|id| watches.is_watched(id)), [false, true]);
        assert_eq!((watches.delayed_count, gate.waiter_count()), (MAX_DELAYED_CHANGES.get(), 1));
    }
}
