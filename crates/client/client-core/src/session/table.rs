//! The sessions of a core.
//!
//! Thousands of sessions do not fit in the CPU cache, and each is used rarely. So they lie in one array, and
//! a group of inputs loads its state together. Each step of those lookups runs for the whole group before
//! the next, so that their cache misses overlap.

use std::ops::RangeInclusive;

use flushline_protocol::cpu_cache::{prefetch_line, prefetch_or_load, prefetch_value};
use flushline_protocol::{ClientId, Operation, RequestId, ShardId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Fsyncs, Session};
use crate::{ConnectionGroup, PREFETCH_GROUP_SIZE};

type Group<T> = SmallVec<[T; PREFETCH_GROUP_SIZE]>;

pub(crate) struct SessionTable<T> {
    sessions: Vec<Session<T>>,
    indexes: FxHashMap<ClientId, usize>,
}

impl<T> SessionTable<T> {
    pub fn new() -> Self {
        Self { sessions: Vec::new(), indexes: FxHashMap::default() }
    }

    pub fn open_session(
        &mut self,
        client: ClientId,
        group: ConnectionGroup,
        owner: Option<ClientId>,
    ) {
        let previous = self.indexes.insert(client, self.sessions.len());
        assert!(previous.is_none(), "session {client} is already open");
        self.sessions.push(Session::new(client, group, owner));
    }

    pub fn remove_session(&mut self, client: ClientId) -> Option<Session<T>> {
        let index = self.indexes.remove(&client)?;
        let session = self.sessions.swap_remove(index);
        if let Some(moved) = self.sessions.get(index) {
            self.indexes.insert(moved.client, index);
        }
        Some(session)
    }

    #[inline]
    pub fn get(&self, client: ClientId) -> Option<&Session<T>> {
        Some(&self.sessions[*self.indexes.get(&client)?])
    }

    #[inline]
    pub fn get_mut(&mut self, client: ClientId) -> Option<&mut Session<T>> {
        Some(&mut self.sessions[*self.indexes.get(&client)?])
    }

    #[inline]
    pub fn get_open(&mut self, client: ClientId) -> &mut Session<T> {
        self.get_mut(client).expect("the session must be open")
    }

    /// Loads what new calls need. Each is given as its client and its operation.
    pub fn prefetch_sessions<'a>(&self, calls: impl Iterator<Item = (ClientId, &'a Operation)>) {
        let mut sessions = Group::new();
        for (client, operation) in calls {
            let Some(session) = self.get(client) else { continue };
            session.prefetch_common_state();
            sessions.push((session, operation));
        }
        for &(session, operation) in &sessions {
            session.operations.prefetch_slot(session.next_sequence);
            session.windows.prefetch_window(operation.origin_shard());
            if operation.is_mutation() || matches!(operation, Operation::Fsync { .. }) {
                session.prefetch_mutation_state();
            }
        }
    }

    /// Loads what the operations `ids` of `shard` need for an attempt or a result.
    pub fn prefetch_operations(&self, shard: ShardId, ids: impl Iterator<Item = RequestId>) {
        let (mut sessions, mut operations) = (Group::new(), Group::new());
        for id in ids {
            let Some(session) = self.get(id.client) else { continue };
            session.prefetch_common_state();
            session.operations.prefetch_slot(id.sequence);
            sessions.push((session, id.sequence));
        }
        for &(session, sequence) in &sessions {
            let Some(operation) = session.operations.get(sequence) else { continue };
            prefetch_value(operation);
            session.windows.prefetch_window(shard);
            operations.push((session, operation));
        }
        for &(session, operation) in &operations {
            operation.prefetch_name();
            if operation.parameters.is_mutation {
                session.prefetch_mutation_state();
            }
        }
    }

    /// In no particular order.
    pub fn iter(&self) -> impl Iterator<Item = &Session<T>> {
        self.sessions.iter()
    }

    /// Visits the sessions of `groups` that match `predicate`, ordered by group and client.
    pub fn visit_sessions(
        &mut self,
        groups: RangeInclusive<ConnectionGroup>,
        mut predicate: impl FnMut(&mut Session<T>) -> bool,
        mut visit: impl FnMut(&mut Session<T>),
    ) {
        let candidates = self.sessions.iter_mut().filter(|session| groups.contains(&session.group));
        let mut sessions =
            Vec::from_iter(candidates.filter_map(|session| predicate(session).then_some(session)));
        sessions.sort_unstable_by_key(|session| (session.group, session.client));
        for group in sessions.chunks_mut(PREFETCH_GROUP_SIZE) {
            let operations = group.iter().flat_map(|session| session.operations.iter());
            operations.for_each(|(_, operation)| prefetch_value(operation));
            group.iter_mut().for_each(|session| visit(session));
        }
    }
}

impl<T> Session<T> {
    #[inline]
    fn prefetch_common_state(&self) {
        prefetch_line(&self.client);
        prefetch_line(&self.owner);
        prefetch_or_load(&self.windows, |windows| windows.iter_shards().next());
    }

    #[inline]
    fn prefetch_mutation_state(&self) {
        prefetch_value(&self.unsaved_ordinals);
        prefetch_value(&self.order_waiters);
        prefetch_or_load(&self.fsyncs, Fsyncs::pending_count);
    }
}
