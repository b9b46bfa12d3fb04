//! Client sessions: the reply records that make a retry execute at most once.
//!
//! Invariant: every mutation of a client that is in the log has a stored reply record, is
//! acknowledged in one, or is covered by the release watermark. A record overwrites the
//! slot of an acknowledged one, so a mutation costs one write and leaves no tombstone.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::ControlFlow;
use std::time::Duration;

use flushline_faults::{Limit, LimitName, Mutant};
use flushline_namespace::key::{Key, Table, decode_integer};
use flushline_protocol::cpu_cache::{prefetch_for_write, prefetch_value};
use flushline_protocol::{
    ClientId, ClientNodeId, EncodeOutcome, EncodedOutcome, LogPosition, Lsn,
    MAX_UNACKNOWLEDGED_MUTATIONS, Outcome, ReplyMode, Request, RequestId, SESSION_RELEASE_TIMEOUT,
    SelectiveAcknowledgement, Sequence, Timestamp, codec,
};
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::client_nodes::read_fence;
use super::draft::DraftEntry;
use crate::context::ReplicaContext;
use crate::leader::executed_records::{read_record, read_value, scan_prefix};
use crate::leader::wait::TaskResult;
use crate::lookup_plan::MAX_LOOKED_UP_SLOTS;

/// Above this many cached sessions, the next cleanup drops all that own no handles.
const MAX_CACHED_SESSIONS: Limit<usize> = Limit::new(LimitName::CachedSessions, 1 << 17);
const MAX_DELETED_SLOTS_PER_ENTRY: Limit<usize> = Limit::new(LimitName::DeletedSlots, 64);
/// A client that ignores its window can get more slots than this, through concurrent transactions. A delete
/// takes 19 bytes, so over half of the entry remains for the LSNs of peers.
pub const MAX_SLOTS_PER_ENTRY: usize = 6144;
/// A mutation may itself keep its client from acknowledging a predecessor, so it cannot wait for
/// a free slot forever.
const MAX_SLOT_DELAY_MS: u64 = 5000;
/// Leaves the store room for the checkpoints of removals, and of the release of silent clients' records.
const MAX_SLOT_RESERVE_PERCENT: u64 = 70;
/// With more reserve per session than this, other records fill it, and a refusal would never end.
const RESERVE_BYTES_PER_SESSION: u64 = 256;
/// A longer delay of a cleanup is a jump of the clock or a stall of the leader, and no silence of its clients.
const MAX_CLEANUP_DELAY: Duration = Duration::from_millis(250);
/// A request rarely acknowledges more.
const MAX_PREFETCHED_REPLIES: usize = 3;

#[derive(Debug, Serialize, Deserialize)]
pub struct ReplyRecord<O = Outcome> {
    sequence: Sequence,
    acknowledged_below: Sequence,
    pub position: LogPosition,
    pub outcome: O,
}

#[derive(Default)]
pub struct Session {
    pub is_evicted: bool,
    /// Whether the client's node is fenced. Only a cached session has it.
    pub is_fenced: bool,
    /// Counts the shard's evictions for a timeout up to this one. `None` if the eviction is permanent.
    pub eviction_number: Option<u64>,
    /// The last request, or the time at which this leader loaded the session.
    pub active_at: Timestamp,
    /// A full cache keeps such a session, because loading it again would restart its timeout.
    pub has_owned_handles: bool,
    acknowledged_below: Sequence,
    /// Each reply record stores it, until `acknowledged_below` covers it.
    selective_acknowledgement: Option<Box<SelectiveAcknowledgement>>,
    /// The shard's watermark when the session began. Each reply record stores it.
    release_watermark: Lsn,
    /// Each unacknowledged record with its slot, by ascending sequence.
    replies: VecDeque<(u64, ReplyRecord)>,
    free_slots: SmallVec<[u64; 2]>,
}

impl Session {
    /// Returns the stored session of `client`, and the LSN of its last record that can be released.
    pub fn read(context: &mut ReplicaContext, client: ClientId) -> TaskResult<(Self, Option<Lsn>)> {
        let mut load = SessionLoad::start(context)?;
        load.scan_records(context, client)?;
        Ok((load.session, load.last_lsn))
    }

    #[inline]
    pub fn is_rejected(&self) -> bool {
        self.is_evicted | self.is_fenced
    }

    /// Loads into the CPU cache what the next request needs. The misses of consecutive calls overlap.
    #[inline]
    pub fn prefetch_replies(&self) {
        self.replies.iter().take(MAX_PREFETCHED_REPLIES).for_each(prefetch_value);
        // The next record usually follows the newest.
        self.replies.back().inspect(|newest| prefetch_for_write(*newest, 2 * size_of_val(*newest)));
        self.free_slots.last().inspect(|slot| prefetch_value(*slot));
    }

    /// Returns the slot that a mutation with `acknowledged_below` probably takes after `earlier_count` others.
    #[inline]
    pub fn predict_slot(&self, acknowledged_below: Sequence, earlier_count: usize) -> u64 {
        let freed_count = match acknowledged_below > self.acknowledged_below {
            true => self.replies.partition_point(|(_, it)| it.sequence < acknowledged_below),
            false => 0,
        };
        let free_count = self.free_slots.len();
        match (free_count + freed_count).checked_sub(earlier_count + 1) {
            None => (self.replies.len() - freed_count + earlier_count) as u64,
            Some(index) if index < free_count => self.free_slots[index],
            Some(index) => self.replies[index - free_count].0,
        }
    }

    /// Frees the slots of the mutations before `below`, and of those in `selective`.
    pub fn acknowledge(&mut self, below: Sequence, selective: Option<&SelectiveAcknowledgement>) {
        self.acknowledged_below = self.acknowledged_below.max(below);
        while let Some((slot, _)) =
            self.replies.pop_front_if(|(_, oldest)| oldest.sequence < self.acknowledged_below)
        {
            self.free_slots.push(slot);
        }
        if let Some(selective) = selective.filter(|selective| selective.is_valid()) {
            self.selective_acknowledgement.get_or_insert_default().merge(selective);
        }
        self.selective_acknowledgement.take_if(|it| it.below <= self.acknowledged_below);
        let Some(selective) = &self.selective_acknowledgement else { return };
        let end = self.replies.partition_point(|(_, record)| record.sequence < selective.below);
        for index in (0..end).rev() {
            if selective.contains(self.replies[index].1.sequence) {
                self.free_slots.extend(self.replies.remove(index).map(|(slot, _)| slot));
            }
        }
    }

    /// Returns the index that the record of `sequence` has, or else would have.
    fn find_reply_index(&self, sequence: Sequence) -> Result<usize, usize> {
        // Most requests are new, and each step of a binary search is a CPU cache miss.
        if self.replies.back().is_none_or(|(_, newest)| newest.sequence < sequence) {
            return Err(self.replies.len());
        }
        self.replies.binary_search_by_key(&sequence, |(_, record)| record.sequence)
    }

    #[inline]
    fn insert_reply(&mut self, slot: u64, record: ReplyRecord) {
        // Most sessions never have a second record.
        if self.replies.capacity() == 0 {
            self.replies.reserve_exact(1);
        }
        match self.find_reply_index(record.sequence) {
            Ok(index) => self.replies[index] = (slot, record),
            Err(index) if index == self.replies.len() => self.replies.push_back((slot, record)),
            Err(index) => self.replies.insert(index, (slot, record)),
        }
    }

    pub fn is_acknowledged(&self, sequence: Sequence) -> bool {
        sequence < self.acknowledged_below
            || self.selective_acknowledgement.as_ref().is_some_and(|it| it.contains(sequence))
    }

    pub fn get_reply(&self, sequence: Sequence) -> Option<&ReplyRecord> {
        Some(&self.replies[self.find_reply_index(sequence).ok()?].1)
    }

    /// Whether `request` may have had a reply record that was released.
    pub fn is_too_old(&self, request: &Request) -> bool {
        request.sent_after.unwrap_or_default() < self.release_watermark
            && !Mutant::ReleasedCopyExecutes.is_active()
    }

    /// Whether the mutation `request` must not execute now or later.
    pub fn is_settled(&self, request: &Request) -> bool {
        let sequence = request.id.sequence;
        self.is_rejected()
            || self.is_too_old(request)
            || self.is_acknowledged(sequence)
            || self.get_reply(sequence).is_some()
    }

    /// Whether `request` needs a new slot, although many sessions have nearly used up the reserve.
    pub fn lacks_reserve_for(
        &self,
        context: &ReplicaContext,
        request: &Request,
        session_count: usize,
    ) -> bool {
        self.free_slots.is_empty()
            && session_count as u64 * RESERVE_BYTES_PER_SESSION
                >= context.node.store().reserved_bytes()
            && context.node.used_reserve_percent() >= MAX_SLOT_RESERVE_PERCENT
            && !matches!(request.mode, ReplyMode::Replay { .. })
    }

    /// Whether `request` may take a reply record. The oldest mutation always may, because the
    /// client can acknowledge nothing until it has that result. A shard that is out of space gives
    /// the others a new slot only after a delay, in which most find an acknowledged one. One whose
    /// reserve is nearly used up by many sessions gives new slots only to removals and replays.
    pub fn has_capacity_for(
        &self,
        context: &ReplicaContext,
        request: &Request,
        session_count: usize,
    ) -> bool {
        if self.lacks_reserve_for(context, request, session_count)
            && (context.lacks_reply_space(&request.call.operation)
                || request.mode == ReplyMode::Cancel)
        {
            return false;
        }
        let has_slot = !self.free_slots.is_empty()
            || !context.lacks_reply_space(&request.call.operation)
            || matches!(request.mode, ReplyMode::Replay { .. } | ReplyMode::Cancel)
            || request.age_ms >= MAX_SLOT_DELAY_MS;
        has_slot && self.replies.len() < MAX_UNACKNOWLEDGED_MUTATIONS.get()
            || request.id.sequence == self.acknowledged_below
    }

    pub fn count_slots(&self) -> usize {
        self.replies.len() + self.free_slots.len()
    }

    /// Requires at most [`MAX_SLOTS_PER_ENTRY`] slots.
    pub fn delete_all_records(&mut self, draft: &mut DraftEntry, client: ClientId) {
        if self.is_evicted {
            draft.delete(&Key::for_session(client));
        }
        self.delete_slots(draft, client);
    }

    /// Deletes the last [`MAX_SLOTS_PER_ENTRY`] slots of a session that has ended, and frees the others.
    pub fn delete_slots(&mut self, draft: &mut DraftEntry, client: ClientId) {
        let slot_count = self.count_slots() as u64;
        let kept_count = slot_count.saturating_sub(MAX_SLOTS_PER_ENTRY as u64);
        for slot in kept_count..slot_count {
            draft.delete(&Key::for_reply_slot(client, slot));
        }
        (self.replies, self.free_slots) = (VecDeque::new(), (0..kept_count).collect());
    }

    /// Deletes the free slots at the end, so that the others stay consecutive, and makes the lowest
    /// the next to be used. `draft` must then get a reply record, which saves the acknowledgements.
    fn delete_last_slots(&mut self, draft: &mut DraftEntry, client: ClientId) {
        self.free_slots.sort_by_key(|&slot| Reverse(slot));
        let slots = (0..(self.replies.len() + self.free_slots.len()) as u64).rev();
        let surplus_slots = self.free_slots.split_last().map_or(&[][..], |(_, others)| others);
        let last_slots = surplus_slots.iter().zip(slots).take_while(|(free, last)| *free == last);
        let deleted_count = last_slots.take(MAX_DELETED_SLOTS_PER_ENTRY.get()).count();
        for slot in self.free_slots.drain(..deleted_count) {
            draft.delete(&Key::for_reply_slot(client, slot));
        }
    }
}

/// A session whose records are read up to `next_slot`. Only a cached session changes its records, so
/// the load can continue after a cache miss. Thousands of a client's requests may wait for it.
struct SessionLoad {
    session: Session,
    is_scanning: bool,
    last_lsn: Option<Lsn>,
    next_slot: u64,
}

impl SessionLoad {
    fn start(context: &mut ReplicaContext) -> TaskResult<Self> {
        let release_watermark = read_release_watermark(context)?;
        let session = Session { active_at: context.now, release_watermark, ..Session::default() };
        Ok(Self { session, is_scanning: false, last_lsn: None, next_slot: 0 })
    }

    /// Reads a session with few slots by lookups, which the [plan](crate::lookup_plan) of a batch has prepared.
    /// A scan would cost ten times as much, and a new leader loads the sessions of all clients at once.
    fn look_up_records(&mut self, context: &mut ReplicaContext, client: ClientId) -> TaskResult {
        // Only a discard leaves gaps between the slots.
        if self.is_scanning || read_discard_watermark(context)? > Lsn(0) {
            return self.scan_records(context, client);
        }
        let (session_key, store) = (Key::for_session(client), context.node.store_mut());
        if self.next_slot == 0
            && let Some(value) = read_value(store, &session_key)?
        {
            self.add_eviction(value)?;
        }
        while self.next_slot < MAX_LOOKED_UP_SLOTS {
            let slot = self.next_slot;
            let Some(value) = read_value(store, &Key::for_reply_slot(client, slot))? else {
                return Ok(());
            };
            self.add_reply(slot, value)?;
        }
        self.scan_records(context, client)
    }

    fn scan_records(&mut self, context: &mut ReplicaContext, client: ClientId) -> TaskResult {
        self.is_scanning = true;
        let prefix = Key::for_session(client);
        let start = match self.next_slot {
            0 => prefix.clone(),
            slot => Key::for_reply_slot(client, slot),
        };
        scan_prefix(context.node.store_mut(), &prefix, &start, |key, value| {
            match key == &*prefix {
                true => self.add_eviction(value)?,
                false => self.add_reply(decode_integer(key, 1)?, value)?,
            }
            Ok(ControlFlow::Continue(()))
        })?;
        // A discard may have removed the record of any mutation that was sent before it.
        let watermark = read_discard_watermark(context)?;
        self.session.release_watermark = self.session.release_watermark.max(watermark);
        Ok(())
    }

    fn add_eviction(&mut self, value: &[u8]) -> TaskResult {
        self.session.is_evicted = true;
        if !value.is_empty() {
            let (number, lsn): (u64, Lsn) = codec::decode(value)?;
            (self.session.eviction_number, self.last_lsn) = (Some(number), Some(lsn));
        }
        Ok(())
    }

    fn add_reply(&mut self, slot: u64, value: &[u8]) -> TaskResult {
        let (session, record, selective);
        session = &mut self.session;
        ((record, session.release_watermark), selective) = decode_reply_slot(value)?;
        self.last_lsn = self.last_lsn.max(Some(record.position.lsn));
        let acknowledged_below = record.acknowledged_below;
        // A discard of damage leaves gaps, and the next slot is derived from their count.
        session.free_slots.extend(std::mem::replace(&mut self.next_slot, slot + 1)..slot);
        session.insert_reply(slot, record);
        session.acknowledge(acknowledged_below, selective.as_ref());
        Ok(())
    }
}

/// The value of a slot may end before the selective acknowledgement, or before the release watermark.
fn decode_reply_slot(
    value: &[u8],
) -> Result<((ReplyRecord, Lsn), Option<SelectiveAcknowledgement>), codec::DecodeError> {
    codec::decode_extended(value).or_else(|_| Ok(((codec::decode(value)?, Lsn::default()), None)))
}

/// A cache of the stored sessions.
#[derive(Default)]
pub struct Sessions {
    /// Unlike a `HashMap`, it gives the address of a session without loading that.
    loaded: HashTable<(ClientId, Session)>,
    loading: FxHashMap<ClientId, SessionLoad>,
    /// Silence is measured up to this time, because the clock may have jumped since.
    cleanup_time: Timestamp,
}

#[inline]
fn hash_client(client: ClientId) -> u64 {
    FxBuildHasher.hash_one(client)
}

pub fn read_release_watermark(context: &mut ReplicaContext) -> TaskResult<Lsn> {
    Ok(read_record(context.node.store_mut(), &Key::new(Table::ReleaseWatermark))?
        .unwrap_or_default())
}

fn read_discard_watermark(context: &mut ReplicaContext) -> TaskResult<Lsn> {
    Ok(read_record(context.node.store_mut(), &Key::new(Table::DiscardWatermark))?
        .unwrap_or_default())
}

pub fn read_eviction_count(context: &mut ReplicaContext) -> TaskResult<u64> {
    Ok(read_record(context.node.store_mut(), &Key::new(Table::EvictionCount))?.unwrap_or(0))
}

impl Sessions {
    #[inline]
    pub fn load(
        &mut self,
        context: &mut ReplicaContext,
        client: ClientId,
    ) -> TaskResult<&mut Session> {
        match self.loaded.entry(hash_client(client), |it| it.0 == client, |it| hash_client(it.0)) {
            Entry::Occupied(entry) => Ok(&mut entry.into_mut().1),
            Entry::Vacant(entry) => {
                let session = Self::continue_load(&mut self.loading, context, client)?;
                Ok(&mut entry.insert((client, session)).into_mut().1)
            }
        }
    }

    #[inline]
    pub fn prefetch_session(&self, client: ClientId) {
        self.loaded.iter_hash(hash_client(client)).take(1).for_each(prefetch_value);
    }

    #[inline(never)]
    fn continue_load(
        loading: &mut FxHashMap<ClientId, SessionLoad>,
        context: &mut ReplicaContext,
        client: ClientId,
    ) -> TaskResult<Session> {
        let is_fenced = read_fence(context, client)?;
        let mut load = loading.remove(&client).map_or_else(|| SessionLoad::start(context), Ok)?;
        match load.look_up_records(context, client) {
            Ok(()) => Ok(Session { active_at: context.now, is_fenced, ..load.session }),
            Err(stop) => {
                loading.insert(client, load);
                Err(stop)
            }
        }
    }

    #[inline]
    pub fn find_cached(&self, client: ClientId) -> Option<&Session> {
        self.loaded.find(hash_client(client), |it| it.0 == client).map(|(_, session)| session)
    }

    #[inline]
    fn find_cached_mut(&mut self, client: ClientId) -> Option<&mut Session> {
        self.loaded.find_mut(hash_client(client), |it| it.0 == client).map(|(_, session)| session)
    }

    pub fn record_activity(&mut self, client: ClientId, now: Timestamp) {
        if let Some(session) = self.find_cached_mut(client) {
            session.active_at = now;
        }
    }

    /// Call it at each cleanup, which was due `delay` before `now`.
    pub fn advance_clock(&mut self, now: Timestamp, delay: Duration) {
        self.cleanup_time = now;
        if delay > MAX_CLEANUP_DELAY && !Mutant::TimeoutCountsPause.is_active() {
            for (_, session) in &mut self.loaded {
                session.active_at = now.min(session.active_at + delay);
            }
        }
    }

    /// Requires that the session of `client` is loaded.
    pub fn measure_silence(&mut self, client: ClientId) -> Duration {
        self.cleanup_time - self.get_loaded(client).active_at
    }

    pub fn mark_fenced(&mut self, node: ClientNodeId) {
        for (client, session) in &mut self.loaded {
            session.is_fenced |= node.has_client(*client);
        }
    }

    pub fn is_cached(&self, client: ClientId) -> bool {
        self.find_cached(client).is_some() || self.loading.contains_key(&client)
    }

    pub fn cached_count(&self) -> usize {
        self.loaded.len()
    }

    fn get_loaded(&mut self, client: ClientId) -> &mut Session {
        self.find_cached_mut(client).expect("the task loaded the session")
    }

    /// Adds the reply record of `id` to `draft`. Returns the encoding of `outcome`, in `buffer`.
    pub fn record_reply<'a>(
        &mut self,
        context: &ReplicaContext,
        draft: &mut DraftEntry,
        id: RequestId,
        outcome: Outcome,
        buffer: &'a mut Vec<u8>,
    ) -> EncodedOutcome<'a> {
        let session = self.get_loaded(id.client);
        if context.node.is_low_on_space() {
            session.delete_last_slots(draft, id.client);
        }
        let slot = session.free_slots.pop().unwrap_or(session.replies.len() as u64);
        let (sequence, acknowledged_below, position) =
            (id.sequence, session.acknowledged_below, draft.position);
        let encoded = EncodedOutcome::new(&outcome, buffer);
        if !Mutant::ReplyNotPersisted.is_active() {
            draft.put_with(&Key::for_reply_slot(id.client, slot), |value| {
                codec::encode_into(
                    &ReplyRecord { sequence, acknowledged_below, position, outcome: () },
                    value,
                );
                encoded.append_encoding(value);
                codec::encode_into(&session.release_watermark, value);
                if session.selective_acknowledgement.is_some() {
                    codec::encode_into(&session.selective_acknowledgement, value);
                }
            });
        }
        session.insert_reply(slot, ReplyRecord { sequence, acknowledged_below, position, outcome });
        encoded
    }

    /// Adds to `draft` the rejection of `client` and the first [`Session::delete_slots`].
    pub fn record_eviction(
        &mut self,
        draft: &mut DraftEntry,
        client: ClientId,
        eviction_number: Option<u64>,
    ) {
        let (session, key) = (self.get_loaded(client), Key::for_session(client));
        session.delete_slots(draft, client);
        match eviction_number {
            Some(number) => {
                draft.put(&key, &(number, draft.position.lsn));
                draft.put(&Key::new(Table::EvictionCount), &number);
            }
            None => _ = draft.put(&key, &()),
        }
        let (active_at, free_slots) = (session.active_at, std::mem::take(&mut session.free_slots));
        *session = Session {
            is_evicted: true,
            is_fenced: session.is_fenced,
            eviction_number,
            active_at,
            free_slots,
            ..Session::default()
        };
    }

    /// Drops idle sessions from memory, but not before those with open handles can be evicted.
    pub fn drop_idle(&mut self, now: Timestamp) {
        let is_within_limit = self.loaded.len() <= MAX_CACHED_SESSIONS.get();
        self.loaded.retain(|(_, session)| {
            session.replies.shrink_to(4 * session.replies.len().max(1));
            (is_within_limit || session.has_owned_handles)
                && now - session.active_at < SESSION_RELEASE_TIMEOUT
        });
        self.loading.retain(|_, load| now - load.session.active_at < SESSION_RELEASE_TIMEOUT);
        self.loaded.shrink_to(2 * self.loaded.len(), |it| hash_client(it.0));
    }
}

#[test]
fn reply_records_have_their_golden_bytes() {
    let golden = include_str!("../../../tests/golden/reply_record.txt");
    flushline_protocol::golden::assert_golden_encodings::<ReplyRecord>(golden);
}
