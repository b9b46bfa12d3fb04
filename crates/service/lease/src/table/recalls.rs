//! Recalls, and the changes that wait for them.

use std::cmp::Reverse;
use std::hash::BuildHasher;
use std::time::Duration;

use flushline_faults::Mutant;
use flushline_protocol::{
    ClientId, ConnectionId, HolderId, InodeId, LEADER_LEASE_DURATION, LeaseAction, LeaseObject,
    LeaseRecall, MAX_SUSPENDED_OBJECTS, ReplyMode, SESSION_TIMEOUT, Timestamp,
};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::LeaseTable;
use crate::holder::Holder;

/// A recalled object gets no lease for this long. It outlasts the wait of the change, which runs first.
const MIN_BACKOFF: Duration = Duration::from_millis(2500);
const MAX_BACKOFF: Duration = Duration::from_secs(64);

/// The work of one tick on the leases of removed holders, which takes 1 to 3 ms.
const MAX_COLLECTED_PAIRS: usize = 8192;

/// After this many consecutive changes of a directory, their holder can lease it at any age.
const SOLE_WRITER_CHANGE_COUNT: u8 = 2;

/// Names what a change waits for. A collision only wakes a change early.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct WaitKey(u64);

impl WaitKey {
    /// The stored records, or the holders of earlier terms.
    pub const EARLIER_TERMS: Self = Self(0);
}

/// The holder that has sent a mutation.
#[derive(Clone, Copy)]
pub struct Writer<'a> {
    pub holder: HolderId,
    /// The objects that it does not use until the result.
    pub suspended: &'a [LeaseObject],
}

impl<'a> Writer<'a> {
    #[inline]
    pub fn from_mode(mode: &'a ReplyMode) -> Option<Self> {
        let ReplyMode::Leased(request) = mode else { return None };
        let LeaseAction::Change { suspended } = &request.action else { return None };
        let suspended = &suspended[..suspended.len().min(MAX_SUSPENDED_OBJECTS)];
        Some(Self { holder: request.holder, suspended })
    }
}

/// What the table remembers of an object that has recently changed.
#[derive(Default)]
pub struct ChangeHistory {
    /// The holders that may not have acknowledged, each with the number of its recall. While it is not
    /// empty, it references the object's marker.
    recalled: Vec<(HolderId, u64)>,
    /// The first so many of `recalled` had expired when they were last examined.
    lapsed_count: usize,
    backoff: Duration,
    backoff_end: Timestamp,
    recall_time: Timestamp,
    /// The holder that made the latest changes, and their count.
    writer: Option<(HolderId, u8)>,
    retention_end: Timestamp,
}

impl ChangeHistory {
    /// Drops the holders that have acknowledged. A holder without an acknowledgement is not renewed, so
    /// one that has expired needs no second look.
    fn has_live_holder(&mut self, holders: &FxHashMap<HolderId, Holder>, now: Timestamp) -> bool {
        while let Some(&(id, number)) = self.recalled.get(self.lapsed_count) {
            match holders.get(&id) {
                Some(holder) if !holder.has_acknowledged(number) && now < holder.expiry => {
                    return true;
                }
                _ => self.lapsed_count += 1,
            }
        }
        false
    }

    fn has_unacknowledged_holder(&self, holders: &FxHashMap<HolderId, Holder>) -> bool {
        self.recalled.iter().any(|(id, number)| {
            holders.get(id).is_some_and(|holder| !holder.has_acknowledged(*number))
        })
    }

    fn start_backoff(&mut self, now: Timestamp) {
        let is_frequent = now - self.recall_time < 2 * self.backoff;
        self.backoff = if is_frequent { MAX_BACKOFF.min(2 * self.backoff) } else { MIN_BACKOFF };
        self.recall_time = now;
        self.extend_backoff(now + self.backoff);
        self.retention_end = now + 2 * self.backoff;
    }

    fn extend_backoff(&mut self, end: Timestamp) {
        self.backoff_end = self.backoff_end.max(end);
        self.retention_end = self.retention_end.max(end);
    }
}

impl LeaseTable {
    /// Recalls the leases on what a change writes. It succeeds once no holder can use one of them.
    pub fn recall_objects(
        &mut self,
        objects: &[LeaseObject],
        writer: Option<Writer>,
    ) -> Result<(), WaitKey> {
        let (mut blocker, has_earlier_leases) = (None, self.has_earlier_leases());
        for object in objects {
            if self.index.is_leased(object) {
                let exempt = writer.filter(|writer| writer.suspended.contains(object));
                self.recall_object(object, |id, _| exempt.is_some_and(|it| it.holder == id));
            }
            if has_earlier_leases && self.may_be_inherited(object) {
                blocker = Some(None);
            } else if blocker.is_none() && self.has_live_holder(object) {
                blocker = Some(Some(object));
            }
        }
        let Some(blocker) = blocker else {
            objects.iter().for_each(|object| self.record_writer(object, writer));
            return Ok(());
        };
        for object in objects {
            self.histories
                .entry(object.clone())
                .or_default()
                .extend_backoff(self.now + MIN_BACKOFF);
        }
        let key = blocker.map_or(WaitKey::EARLIER_TERMS, |it| WaitKey(FxBuildHasher.hash_one(it)));
        self.waits.insert(key, blocker.cloned());
        Err(key)
    }

    /// Starts the recalls that a transaction of `client` will probably need, so that its waits on several
    /// shards overlap. The holder of `client` may have suspended `object`, and keeps it.
    pub fn recall_in_advance(&mut self, object: &LeaseObject, client: ClientId) {
        if self.index.is_leased(object) {
            self.recall_object(object, |_, holder| holder.sessions.contains(&client));
        }
    }

    fn recall_object(
        &mut self,
        object: &LeaseObject,
        is_exempt: impl Fn(HolderId, &Holder) -> bool,
    ) {
        if self.index.find_sole_holder(object).is_some_and(|id| is_exempt(id, &self.holders[&id])) {
            return;
        }
        let mut recalled = Vec::new();
        for id in self.index.remove_object(object) {
            if is_exempt(id, &self.holders[&id]) {
                self.index.add_lease(id, object.clone());
            } else if !Mutant::LapsedHolderNotRecalled.is_active()
                || self.now < self.holders[&id].expiry
            {
                recalled.push((id, self.add_recall(id, Some(object))));
            }
        }
        if !recalled.is_empty() {
            self.recall_count += recalled.len() as u64;
            let history = self.histories.entry(object.clone()).or_default();
            if history.recalled.is_empty() {
                self.index.markers.add_reference(object);
            }
            history.recalled.append(&mut recalled);
            history.start_backoff(self.now);
        }
    }

    /// Recalls all leases of the holders from which a client with `is_ended` has sent a request.
    pub fn recall_sessions(&mut self, is_ended: impl Fn(ClientId) -> bool) {
        let holders = self
            .holders
            .iter()
            .filter(|(_, holder)| holder.sessions.iter().any(|it| is_ended(*it)));
        for id in Vec::from_iter(holders.map(|(id, _)| *id)) {
            self.add_recall(id, None);
        }
    }

    /// Returns the number of the recall.
    pub(super) fn add_recall(&mut self, id: HolderId, object: Option<&LeaseObject>) -> u64 {
        self.last_number += 1;
        let number = self.last_number;
        self.get_holder(id).add_recall(number, object);
        self.queue_recall(id);
        number
    }

    pub(super) fn queue_recall(&mut self, id: HolderId) {
        if !std::mem::replace(&mut self.get_holder(id).is_recall_queued, true) {
            self.recall_queue.push_back(id);
        }
    }

    pub(super) fn acknowledge_recalls(&mut self, id: HolderId, number: u64) {
        let Some(holder) = self.holders.get_mut(&id) else { return };
        let is_inherited = holder.acknowledged.is_none();
        if is_inherited {
            self.inherited_count -= 1;
            self.inherited_expiries.remove(&(holder.expiry, id));
            holder.expiry = self.now;
        }
        if holder.acknowledge_recalls(number) || is_inherited {
            holder.may_have_opens = false;
            self.index.remove_holder(id);
        }
        self.has_progress = true;
    }

    /// Whether a lease of an earlier term may be in use.
    pub(super) fn has_earlier_leases(&self) -> bool {
        self.find_earlier_expiry().is_some_and(|expiry| self.now < expiry)
    }

    /// Returns when the last lease of an earlier term ends, unless the records already exclude one.
    pub(super) fn find_earlier_expiry(&self) -> Option<Timestamp> {
        if !self.is_loaded {
            return Some(Timestamp(0) + LEADER_LEASE_DURATION);
        }
        let holder_expiry = self.inherited_expiries.last().map(|&(expiry, _)| expiry);
        holder_expiry.max(self.is_era_new.then_some(self.era_expiry))
    }

    fn may_be_inherited(&self, object: &LeaseObject) -> bool {
        !self.is_loaded || self.is_era_new || self.index.markers.is_inherited(object)
    }

    fn has_live_holder(&mut self, object: &LeaseObject) -> bool {
        let history = self.histories.get_mut(object);
        history.is_some_and(|history| history.has_live_holder(&self.holders, self.now))
    }

    /// Whether a holder may have `inode` open without a handle, although its `Existence` is recalled.
    pub fn needs_pin(&self, inode: InodeId) -> bool {
        let object = LeaseObject::Existence(inode);
        let history = self.histories.get(&object);
        history.is_some_and(|history| history.has_unacknowledged_holder(&self.holders))
            || self.inherited_count > 0 && self.index.markers.is_inherited(&object)
            || !self.is_loaded && self.now < Timestamp(0) + SESSION_TIMEOUT
    }

    /// Whether `holder` may have `inode` open without a handle.
    pub fn may_have_open(&self, holder: HolderId, inode: InodeId) -> bool {
        self.has_lease(holder, &LeaseObject::Existence(inode)) || self.needs_pin(inode)
    }

    /// Whether `object` gets no lease, because a change waits for it or has recently recalled it.
    pub fn is_in_backoff(&self, object: &LeaseObject) -> bool {
        self.histories.get(object).is_some_and(|history| self.now < history.backoff_end)
    }

    fn record_writer(&mut self, object: &LeaseObject, writer: Option<Writer>) {
        match (object, writer) {
            (&LeaseObject::Contents(directory), Some(writer)) => {
                self.count_changes(directory, writer.holder, 1)
            }
            (LeaseObject::Contents(_), None) => {
                if let Some(history) = self.histories.get_mut(object) {
                    history.writer = None;
                }
            }
            _ => {}
        }
    }

    /// Makes `holder` the sole writer of a directory that it creates.
    pub fn record_creator(&mut self, directory: InodeId, holder: HolderId) {
        self.count_changes(directory, holder, SOLE_WRITER_CHANGE_COUNT);
    }

    fn count_changes(&mut self, directory: InodeId, holder: HolderId, change_count: u8) {
        let history = self.histories.entry(LeaseObject::Contents(directory)).or_default();
        let earlier_count = history.writer.filter(|it| it.0 == holder).map_or(0, |it| it.1);
        history.writer = Some((holder, earlier_count.saturating_add(change_count)));
        history.retention_end = history.retention_end.max(self.now + MIN_BACKOFF);
    }

    /// Whether `holder` has made the latest changes of `directory`, so that a lease delays nobody.
    pub fn is_sole_writer(&self, holder: HolderId, directory: InodeId) -> bool {
        let writer = self.histories.get(&LeaseObject::Contents(directory)).and_then(|it| it.writer);
        writer.is_some_and(|(id, count)| id == holder && count >= SOLE_WRITER_CHANGE_COUNT)
    }

    /// Queues the recalls whose repetition is due, notices expiries, and frees removed leases.
    pub fn handle_tick(&mut self) {
        self.has_progress = true;
        self.index.collect_garbage(MAX_COLLECTED_PAIRS);
        while let Some(&Reverse((time, id))) = self.resend_times.peek()
            && time <= self.now
        {
            self.resend_times.pop();
            if self.holders.get(&id).is_some_and(|holder| holder.resend_time == time) {
                self.queue_recall(id);
            }
        }
    }

    /// Whether one of the `poll_` methods may have a result.
    #[inline]
    pub fn has_output(&self) -> bool {
        !self.recall_queue.is_empty() || self.has_progress && !self.waits.is_empty()
    }

    pub fn poll_recall(&mut self) -> Option<(ConnectionId, LeaseRecall)> {
        while let Some(id) = self.recall_queue.pop_front() {
            let Some(holder) = self.holders.get_mut(&id) else { continue };
            holder.is_recall_queued = false;
            if let Some(connection) = holder.connection.filter(|_| holder.has_pending_recall()) {
                let recall = holder.build_recall(id, self.term, self.now);
                self.resend_times.push(Reverse((holder.resend_time, id)));
                return Some((connection, recall));
            }
        }
        None
    }

    /// Returns the keys whose changes can run again.
    pub fn poll_ended_waits(&mut self) -> Vec<WaitKey> {
        if !std::mem::take(&mut self.has_progress) {
            return Vec::new();
        }
        let mut waits = std::mem::take(&mut self.waits);
        let ended = waits.extract_if(|_, object| match object {
            Some(object) => !self.has_live_holder(object),
            None => !self.has_earlier_leases(),
        });
        let keys = ended.map(|(key, _)| key).collect();
        self.waits = waits;
        keys
    }

    /// Releases the markers of finished recalls, and forgets old changes.
    pub(super) fn expire_histories(&mut self) {
        let Self { histories, holders, index, now, .. } = self;
        histories.retain(|object, history| {
            let is_finished = match object {
                _ if history.recalled.is_empty() => false,
                LeaseObject::Existence(_) => !history.has_unacknowledged_holder(holders),
                _ => !history.has_live_holder(holders, *now),
            };
            if is_finished {
                (history.recalled, history.lapsed_count) = (Vec::new(), 0);
                index.markers.remove_reference(object);
            }
            !history.recalled.is_empty() || *now < history.retention_end
        });
    }
}
