//! The table: its clock, its holders and their grants.
//!
//! Invariants:
//! - A holder that may use a lease has a record that outlasts it, and the lease's object has a marker.
//!   A grant waits until a `Caching` record and the markers are saved.
//! - A holder with a pending recall is not renewed, so it delays a change for at most one lease.

mod recalls;
mod records;

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::time::Duration;

use flushline_faults::{Limit, LimitName, Mutant};
use flushline_protocol::{
    ClientId, ConnectionId, HolderId, LEADER_LEASE_DURATION, LeaseAction, LeaseCounts, LeaseObject,
    LeaseRequest, LeaseStamp, Lsn, SESSION_TIMEOUT, Term, Timestamp,
};
use rustc_hash::FxHashMap;

use self::recalls::ChangeHistory;
pub use self::recalls::{WaitKey, Writer};
use crate::holder::Holder;
use crate::objects::{CachedListing, LeaseIndex, ListingKey};
use crate::stored::Marker;

/// The clock advances by at most this much in one step. The margin of a lease covers two such steps that
/// were jumps.
const MAX_CLOCK_STEP: Duration = Duration::from_millis(50);
/// A longer step is a jump or a pause, and does not count at all. Any number of those is then harmless, and
/// the leases of a leader with slow iterations still expire.
const MAX_SLOW_ITERATION: Duration = Duration::from_millis(250);

const MAX_HOLDERS: usize = 1 << 18;
/// With this many leased objects, or [`PAIRS_PER_OBJECT`] times as many pairs, grants only renew.
const MAX_OBJECTS: Limit<usize> = Limit::new(LimitName::LeasedObjects, 1 << 20);
const PAIRS_PER_OBJECT: usize = 4;

/// A holder's lookups get one listing at most this often, and a listing's records are reused for this long.
const LISTING_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct LeaseTable {
    term: Term,
    /// The argument of the last `advance_clock`.
    leader_time: Timestamp,
    /// The table's clock. It starts at 0 with the term, and all other times are on it.
    now: Timestamp,
    is_loaded: bool,
    /// No leader has recorded that it waited for the holders of earlier eras.
    is_era_new: bool,
    /// When the leases of those holders have ended.
    era_expiry: Timestamp,
    last_number: u64,
    holders: FxHashMap<HolderId, Holder>,
    /// The recorded holders that have not acknowledged this term.
    inherited_count: usize,
    /// Those of them whose record says that they may use leases, by the end of these.
    inherited_expiries: BTreeSet<(Timestamp, HolderId)>,
    /// When [`Self::poll_inherited_progress`] last returned true.
    progress_time: Timestamp,
    /// Whether an inherited marker covers an `Existence`.
    has_inherited_opens: bool,
    index: LeaseIndex,
    histories: FxHashMap<LeaseObject, ChangeHistory>,
    /// What changes wait for: an object's holders, or with `None` those of earlier terms.
    waits: FxHashMap<WaitKey, Option<LeaseObject>>,
    /// Whether one of `waits` may have ended.
    has_progress: bool,
    /// The holders whose recall is due.
    recall_queue: VecDeque<HolderId>,
    resend_times: BinaryHeap<Reverse<(Timestamp, HolderId)>>,
    recall_count: u64,
}

impl LeaseTable {
    /// Until [`Self::finish_loading`], the table grants nothing and assumes that everything is leased.
    pub fn new(term: Term, now: Timestamp) -> Self {
        let (is_era_new, era_expiry) = (term.era().0 > 0, Timestamp(0) + LEADER_LEASE_DURATION);
        Self { term, leader_time: now, is_era_new, era_expiry, ..Self::default() }
    }

    /// Call it before the other methods, and every 20 ms while [`Self::is_active`].
    #[inline]
    pub fn advance_clock(&mut self, now: Timestamp) {
        let step = now - std::mem::replace(&mut self.leader_time, now);
        if step <= MAX_CLOCK_STEP || !self.is_active() || Mutant::ClockJumpExpiresLease.is_active()
        {
            self.now = self.now + step;
        } else if step <= MAX_SLOW_ITERATION {
            self.now = self.now + MAX_CLOCK_STEP;
        }
    }

    /// While it is false, a change need not call the table.
    #[inline]
    pub fn is_active(&self) -> bool {
        !self.holders.is_empty()
            || !self.is_loaded
            || self.is_era_new
            || !self.waits.is_empty()
            || self.index.has_garbage()
    }

    /// The table does not know the `waiter_count`.
    pub fn get_counts(&self) -> LeaseCounts {
        let live_holders = self.holders.values().filter(|holder| self.now < holder.expiry);
        LeaseCounts {
            holder_count: live_holders.count() as u64,
            object_count: self.index.object_count() as u64,
            waiter_count: 0,
            recall_count: self.recall_count,
        }
    }

    pub fn iter_wait_keys(&self) -> impl Iterator<Item = WaitKey> {
        self.waits.keys().copied()
    }

    /// Takes the acknowledgement or the return of `request`, and creates its holder if it asks for a grant.
    /// Requires [`Self::is_loaded`].
    pub fn handle_request(
        &mut self,
        connection: ConnectionId,
        client: ClientId,
        request: &LeaseRequest,
    ) {
        let id = request.holder;
        if !matches!(request.action, LeaseAction::Acknowledge | LeaseAction::Return)
            && self.holders.len() < MAX_HOLDERS
        {
            self.holders.entry(id).or_insert_with(|| {
                self.last_number += 1;
                let mut holder = Holder::default();
                (holder.number, holder.acknowledged) = (self.last_number, Some(self.last_number));
                holder
            });
        }
        if request.action == LeaseAction::Return {
            return self.release_holder(id);
        }
        let Some(holder) = self.holders.get_mut(&id) else { return };
        (holder.request_time, holder.silence_deadline) = (self.now, self.now + SESSION_TIMEOUT);
        holder.sent_at = holder.sent_at.max(request.sent_at);
        holder.add_session(client);
        let has_moved = holder.connection.replace(connection) != Some(connection);
        if !holder.has_pending_recall() {
            return;
        }
        let is_recall_lost = has_moved || holder.is_recall_overdue(self.now);
        if request.acknowledged.term == self.term {
            self.acknowledge_recalls(id, request.acknowledged.number);
        }
        if is_recall_lost {
            self.queue_recall(id);
        }
    }

    /// Ends all leases of `id`. Its record becomes obsolete, and the next cleanup then forgets it.
    fn release_holder(&mut self, id: HolderId) {
        self.acknowledge_recalls(id, u64::MAX);
        if let Some(holder) = self.holders.get_mut(&id) {
            (holder.expiry, holder.silence_deadline) = (self.now, self.now);
            holder.may_have_opens = false;
            // A delayed request must not renew what the client may still have.
            self.last_number += 1;
            (holder.number, holder.acknowledged) = (self.last_number, Some(self.last_number));
            self.index.remove_holder(id);
        }
    }

    /// Whether `request` may renew its holder now. The other methods for grants require that. A lease counts from
    /// the arrival of a request, so [`Self::handle_request`] must have taken this one or a later one.
    pub fn is_renewable(&self, request: &LeaseRequest) -> bool {
        self.is_loaded
            && self.holders.get(&request.holder).is_some_and(|holder| {
                !holder.has_pending_recall()
                    && self.now < holder.silence_deadline
                    && request.sent_at <= holder.sent_at
            })
    }

    pub fn is_full(&self) -> bool {
        self.index.object_count() >= MAX_OBJECTS.get()
            || self.index.pair_count >= MAX_OBJECTS.get() * PAIRS_PER_OBJECT
    }

    pub fn has_lease(&self, holder: HolderId, object: &LeaseObject) -> bool {
        self.index.has_lease(holder, object)
    }

    /// Returns the last entry that wrote a marker of `objects`. All of them must be stored.
    pub fn find_marker_lsn(&self, objects: &[LeaseObject]) -> Lsn {
        let markers = &self.index.markers.states;
        let lsns = objects.iter().map(|object| markers[&Marker::for_object(object)].lsn);
        lsns.max().unwrap_or_default()
    }

    /// Requires that the markers of `objects` are stored.
    pub fn add_leases(&mut self, holder: HolderId, objects: Vec<LeaseObject>) {
        let has_existence =
            objects.iter().any(|object| matches!(object, LeaseObject::Existence(_)));
        self.get_holder(holder).may_have_opens |= has_existence;
        objects.into_iter().for_each(|object| self.index.add_lease(holder, object));
    }

    /// Ends a lease that `holder` has suspended, once its mutation has executed.
    pub fn remove_lease(&mut self, holder: HolderId, object: &LeaseObject) {
        self.index.remove_lease(holder, object);
    }

    /// Like [`Self::add_leases`], for the objects of a listing. With `cached`, later holders can
    /// [join](Self::join_listing) it.
    pub fn add_listing(
        &mut self,
        holder: HolderId,
        key: &ListingKey,
        objects: Vec<LeaseObject>,
        cached: Option<CachedListing>,
    ) {
        self.index.fill_listing(key, objects);
        self.join_listing(holder, key);
        if let Some(cached) = cached {
            self.index.cache_listing(key, cached, self.now);
        }
    }

    pub fn find_cached_listing(&self, key: &ListingKey) -> Option<&CachedListing> {
        self.index.find_cached_listing(key)
    }

    /// Requires that the listing is cached.
    pub fn join_listing(&mut self, holder: HolderId, key: &ListingKey) {
        self.get_holder(holder).may_have_opens |= key.with_existence;
        self.index.join_listing(holder, key, self.now);
    }

    pub fn has_recent_listing(&self, holder: HolderId, key: &ListingKey) -> bool {
        self.index
            .find_join_time(holder, key)
            .is_some_and(|time| self.now - time < LISTING_INTERVAL)
    }

    /// Returns the stamp of the grant, and the entry that wrote the holder's record.
    pub fn renew_holder(&mut self, id: HolderId) -> (LeaseStamp, Lsn) {
        let (term, holder) = (self.term, self.get_holder(id));
        assert!(!holder.has_pending_recall(), "holder {id} has a pending recall");
        // A mutation may have waited since its holder died.
        holder.expiry = holder.request_time + LEADER_LEASE_DURATION;
        (LeaseStamp { term, number: holder.number }, holder.record_lsn)
    }

    fn get_holder(&mut self, id: HolderId) -> &mut Holder {
        self.holders.get_mut(&id).expect("a lease has a holder")
    }
}
