//! The sessions of a core.
//!
//! Of thousands of sessions, few have anything pending at one time, and the others are not in the CPU cache.
//! So an idle session is only a small record. An active one borrows the [`Session`] that was released
//! last, with all its buffers. Replies, timers and failovers visit only the active sessions.

use std::hint::black_box;
use std::ops::RangeInclusive;

use flushline_protocol::{ClientId, RequestId, Sequence};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Session;
use crate::{ConnectionGroup, REPLY_GROUP_SIZE};

const MAX_SPARE_SESSIONS: usize = 4096;

/// All that remains of an idle session.
#[derive(Clone, Copy, Default)]
pub(super) struct SessionRecord {
    pub group: ConnectionGroup,
    /// The session on whose behalf this one reads.
    pub owner: Option<ClientId>,
    pub next_sequence: Sequence,
    /// Numbers the mutations that have returned provisionally or with an unknown outcome.
    pub next_ordinal: u64,
}

pub(crate) struct SessionTable<T> {
    /// Of every open session. That of an active one is outdated.
    records: FxHashMap<ClientId, SessionRecord>,
    active: FxHashMap<ClientId, Box<Session<T>>>,
    #[expect(clippy::vec_box, reason = "a session moves to `active` without a copy")]
    spare: Vec<Box<Session<T>>>,
}

impl<T> SessionTable<T> {
    pub fn new() -> Self {
        Self { records: FxHashMap::default(), active: FxHashMap::default(), spare: Vec::new() }
    }

    pub fn open_session(
        &mut self,
        client: ClientId,
        group: ConnectionGroup,
        owner: Option<ClientId>,
    ) {
        let record = SessionRecord { group, owner, next_sequence: Sequence(1), next_ordinal: 0 };
        assert!(self.records.insert(client, record).is_none(), "session {client} is already open");
    }

    /// Returns the session if it was active.
    pub fn remove_session(&mut self, client: ClientId) -> Option<Box<Session<T>>> {
        self.records.remove(&client);
        self.active.remove(&client)
    }

    pub fn is_open(&self, client: ClientId) -> bool {
        self.records.contains_key(&client)
    }

    #[inline]
    pub fn activate_session(&mut self, client: ClientId) -> &mut Session<T> {
        self.active.entry(client).or_insert_with(|| {
            let record = *self.records.get(&client).expect("the session must be open");
            let mut session = self.spare.pop().unwrap_or_else(|| Box::new(Session::new()));
            session.assign_client(client, record);
            session
        })
    }

    pub fn get_active(&self, client: ClientId) -> Option<&Session<T>> {
        self.active.get(&client).map(Box::as_ref)
    }

    #[inline]
    pub fn get_active_mut(&mut self, client: ClientId) -> Option<&mut Session<T>> {
        self.active.get_mut(&client).map(Box::as_mut)
    }

    /// Loads the operations `ids` into the CPU cache. Each step of a lookup runs for all of them before the
    /// next, so that their cache misses overlap.
    pub fn prefetch_operations(&self, ids: impl Iterator<Item = RequestId>) {
        let sessions = SmallVec::<[_; REPLY_GROUP_SIZE]>::from_iter(
            ids.filter_map(|id| Some((self.get_active(id.client)?, id.sequence))),
        );
        for (session, _) in &sessions {
            black_box((session.client, session.operations.is_empty(), session.fsyncs.is_empty()));
            black_box((session.timer, session.order_waiters.len(), session.unsaved_ordinals.len()));
        }
        let operations = SmallVec::<[_; REPLY_GROUP_SIZE]>::from_iter(
            sessions.iter().filter_map(|(session, sequence)| session.operations.get(*sequence)),
        );
        operations.iter().for_each(|operation| operation.prefetch_fields());
    }

    /// In no particular order.
    pub fn iter_active(&self) -> impl Iterator<Item = &Session<T>> {
        self.active.values().map(Box::as_ref)
    }

    /// Visits the active sessions of `groups`, ordered by group and client.
    pub fn visit_active(
        &mut self,
        groups: RangeInclusive<ConnectionGroup>,
        mut visit: impl FnMut(&mut Session<T>),
    ) {
        let sessions = self.active.values_mut();
        let mut sessions =
            Vec::from_iter(sessions.filter(|session| groups.contains(&session.record.group)));
        sessions.sort_by_cached_key(|session| (session.record.group, session.client));
        sessions.into_iter().for_each(|session| visit(session));
    }

    /// `client` must be active, and [`Session::is_idle`].
    #[inline]
    pub fn release_session(&mut self, client: ClientId) {
        let session = self.active.remove(&client).expect("the session is active");
        self.records.insert(client, session.record);
        if self.spare.len() < MAX_SPARE_SESSIONS {
            self.spare.push(session);
        }
    }

    pub fn release_idle_sessions(&mut self) {
        let idle = self.iter_active().filter(|session| session.is_idle());
        for client in Vec::from_iter(idle.map(|session| session.client)) {
            self.release_session(client);
        }
        self.active.shrink_to(4 * self.active.len().max(64));
    }
}
