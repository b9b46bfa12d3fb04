//! Loads, writes and removes the stored records.

use std::time::Duration;

use flushline_faults::Mutant;
use flushline_protocol::{
    HolderId, LEADER_LEASE_DURATION, LeaseObject, Lsn, SESSION_TIMEOUT, Timestamp,
};

use super::{LISTING_INTERVAL, LeaseTable, MAX_OBJECTS};
use crate::holder::Holder;
use crate::stored::{HolderRecord, Marker, RecordChange};

/// While it waits for the leases of earlier terms, a leader logs the remaining time this often. Its
/// successor continues from there, so that short terms add up.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

fn compute_expiry(remaining_ms: u16) -> Timestamp {
    Timestamp(0) + Duration::from_millis(remaining_ms.into())
}

impl LeaseTable {
    /// Takes a record that an earlier leader has stored.
    pub fn load_record(&mut self, record: RecordChange) {
        match record {
            RecordChange::SetHolder(..) if Mutant::NewLeaderIgnoresHolders.is_active() => {}
            RecordChange::SetHolder(id, record) => {
                let mut holder = Holder::default();
                let expiry = match record {
                    Some(HolderRecord::Caching) => Some(Timestamp(0) + LEADER_LEASE_DURATION),
                    Some(HolderRecord::Expiring { remaining_ms }) => {
                        Some(compute_expiry(remaining_ms))
                    }
                    Some(HolderRecord::Lapsed) | None => None,
                };
                holder.expiry = expiry.unwrap_or_default();
                self.inherited_expiries.extend(expiry.map(|expiry| (expiry, id)));
                holder.silence_deadline = Timestamp(0) + SESSION_TIMEOUT;
                holder.record = record;
                self.inherited_count += 1;
                self.holders.insert(id, holder);
            }
            RecordChange::SetEraWait { era, remaining_ms } if era == self.term.era() => {
                self.era_expiry = compute_expiry(remaining_ms);
            }
            RecordChange::AddMarker(marker) => {
                self.apply_record_change(record, Lsn(0));
                self.index.markers.states.entry(marker).or_default().is_inherited = true;
                self.has_inherited_opens |= marker.covers_existence();
            }
            _ => self.apply_record_change(record, Lsn(0)),
        }
    }

    /// The caller then wakes the waiters for [`WaitKey::EARLIER_TERMS`](crate::WaitKey::EARLIER_TERMS).
    pub fn finish_loading(&mut self) {
        self.is_loaded = true;
    }

    pub fn is_loaded(&self) -> bool {
        self.is_loaded
    }

    /// Lists what must be stored before `holder` is renewed with `objects`.
    pub fn list_missing_records<'a>(
        &self,
        holder: HolderId,
        objects: impl Iterator<Item = &'a LeaseObject>,
    ) -> Vec<RecordChange> {
        let stored = &self.index.markers.states;
        let markers = objects.map(Marker::for_object).filter(|it| !stored.contains_key(it));
        let mut markers = Vec::from_iter(markers);
        markers.sort_unstable();
        markers.dedup();
        let record = Some(HolderRecord::Caching);
        let holder_change = (self.holders[&holder].record != record)
            .then_some(RecordChange::SetHolder(holder, record));
        markers.into_iter().map(RecordChange::AddMarker).chain(holder_change).collect()
    }

    /// Reports that the entry at `lsn` has `change`.
    pub fn apply_record_change(&mut self, change: RecordChange, lsn: Lsn) {
        let markers = &mut self.index.markers;
        match change {
            RecordChange::SetEra(era) => self.is_era_new &= era != self.term.era(),
            RecordChange::SetEraWait { .. } => {}
            RecordChange::SetHolder(id, record) => {
                let holder = self.holders.get_mut(&id).expect("a record has a holder");
                if matches!(record, Some(HolderRecord::Lapsed) | None) {
                    self.inherited_expiries.remove(&(holder.expiry, id));
                }
                (holder.record, holder.record_lsn) = (record, lsn);
            }
            RecordChange::AddMarker(marker) => {
                markers.states.entry(marker).or_default().lsn = lsn;
                markers.unreferenced.insert(marker);
            }
            RecordChange::RemoveMarker(marker) => {
                markers.states.remove(&marker);
                markers.unreferenced.remove(&marker);
            }
        }
    }

    /// Returns whether a cleanup is due at once, because the wait for the leases of earlier terms has
    /// advanced or ended. A later leader would otherwise repeat that part of it.
    pub fn poll_inherited_progress(&mut self) -> bool {
        let Some(expiry) = self.find_earlier_expiry().filter(|_| self.is_loaded) else {
            return false;
        };
        let is_due = self.now - self.progress_time >= PROGRESS_INTERVAL
            || self.progress_time < expiry && expiry <= self.now;
        if is_due {
            self.progress_time = self.now;
        }
        is_due
    }

    /// Rounds up. `expiry` is at most one lease away.
    fn compute_remaining_ms(&self, expiry: Timestamp) -> u16 {
        (expiry - self.now).as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u16::MAX)
    }

    /// Frees what has expired, and lists up to `max_count` changes that the stored records are due. The
    /// caller applies all of them or none, before it calls another method.
    pub fn run_cleanup(&mut self, max_count: usize) -> Vec<RecordChange> {
        if !self.is_loaded {
            return Vec::new();
        }
        let now = self.now;
        self.index.retain_cached_listings(|build_time| now - build_time < LISTING_INTERVAL);
        self.forget_silent_holders();
        self.free_table_space();
        self.expire_histories();

        let has_earlier_leases = self.has_earlier_leases();
        let era = self.is_era_new.then(|| match self.compute_remaining_ms(self.era_expiry) {
            0 => RecordChange::SetEra(self.term.era()),
            remaining_ms => RecordChange::SetEraWait { era: self.term.era(), remaining_ms },
        });
        let mut holders = Vec::from_iter(self.holders.iter().filter_map(|(&id, holder)| {
            Some((holder.record_lsn, self.find_downgrade(id, holder)?))
        }));
        // If they exceed `max_count`, the next cleanup takes the others.
        holders.sort_by_key(|&(record_lsn, _)| record_lsn);
        let markers = self.index.markers.unreferenced.iter().copied().filter(|marker| {
            let has_inherited_holder = if marker.covers_existence() {
                self.inherited_count > 0
            } else {
                has_earlier_leases
            };
            !has_inherited_holder || !self.index.markers.states[marker].is_inherited
        });
        let changes = era.into_iter().chain(holders.into_iter().map(|(_, change)| change));
        changes.chain(markers.map(RecordChange::RemoveMarker)).take(max_count).collect()
    }

    /// Returns the change of the record of `id` that the next cleanup would list.
    pub fn find_obsolete_record(&self, id: HolderId) -> Option<RecordChange> {
        self.find_downgrade(id, self.holders.get(&id)?)
    }

    fn find_downgrade(&self, id: HolderId, holder: &Holder) -> Option<RecordChange> {
        let is_inherited = holder.acknowledged.is_none();
        let may_have_opens = self.now < holder.silence_deadline
            && (holder.may_have_opens || is_inherited && self.has_inherited_opens);
        let record = match self.compute_remaining_ms(holder.expiry) {
            0 => may_have_opens.then_some(HolderRecord::Lapsed),
            remaining_ms if is_inherited => Some(HolderRecord::Expiring { remaining_ms }),
            _ => return None,
        };
        (holder.record.is_some() && holder.record != record)
            .then_some(RecordChange::SetHolder(id, record))
    }

    /// A holder without a record is forgotten, if it is silent or belongs to an earlier term.
    fn forget_silent_holders(&mut self) {
        let silent = self.holders.iter().filter(|(_, holder)| {
            holder.record.is_none()
                && (self.now >= holder.silence_deadline || holder.acknowledged.is_none())
        });
        for id in Vec::from_iter(silent.map(|(id, _)| *id)) {
            self.release_holder(id);
            self.holders.remove(&id);
        }
    }

    /// Takes all leases from a holder with half of the table's objects. In a full table it does so until an
    /// eighth is free, first from the lapsed holders and then from the largest.
    fn free_table_space(&mut self) {
        let max_count = MAX_OBJECTS.get();
        if self.index.object_count() < max_count / 2 && !self.is_full() || self.index.has_garbage()
        {
            return;
        }
        let mut candidates = Vec::from_iter(self.holders.iter().map(|(&id, holder)| {
            let is_unused = self.now >= holder.expiry && !holder.may_have_opens;
            (is_unused, self.index.count_leases(id), id)
        }));
        candidates.sort_unstable();
        let mut remaining_count = if self.is_full() { max_count.div_ceil(8) } else { 0 };
        for (is_unused, lease_count, id) in candidates.into_iter().rev() {
            if lease_count == 0 || remaining_count == 0 && lease_count < max_count / 2 {
                continue;
            } else if is_unused {
                self.release_holder(id);
            } else if self.holders[&id].has_pending_recall() {
                continue;
            } else {
                self.add_recall(id, None);
            }
            remaining_count = remaining_count.saturating_sub(lease_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use flushline_faults::LimitName;
    use flushline_protocol::{
        ClientId, ConnectionId, Era, InodeId, LeaseAction, LeaseRequest, Term,
    };

    use super::*;

    fn grant_inodes(table: &mut LeaseTable, holder: HolderId, inode_count: u64) {
        let (acknowledged, sent_at) = Default::default();
        let request = LeaseRequest { holder, acknowledged, sent_at, action: LeaseAction::Renew };
        table.handle_request(ConnectionId(holder.0), ClientId(holder.0), &request);
        let ids = (0..inode_count).map(|index| InodeId(100 * holder.0 + index));
        let objects = Vec::from_iter(ids.map(LeaseObject::Inode));
        for change in table.list_missing_records(holder, objects.iter()) {
            table.apply_record_change(change, Lsn(1));
        }
        table.add_leases(holder, objects);
        table.renew_holder(holder);
    }

    const TICK: Duration = Duration::from_millis(20);
    const SHORT_TERM: Duration = Duration::from_millis(300);
    const OBJECT: LeaseObject = LeaseObject::Inode(InodeId(100));

    /// The stored records of one shard.
    #[derive(Default)]
    struct Records(BTreeMap<Vec<u8>, RecordChange>);

    impl Records {
        fn with_lease() -> Self {
            let mut records = Self::default();
            records.store_change(RecordChange::SetHolder(HolderId(1), Some(HolderRecord::Caching)));
            records.store_change(RecordChange::AddMarker(Marker::for_object(&OBJECT)));
            records
        }

        fn store_change(&mut self, change: RecordChange) {
            match change.encode_record() {
                (key, Some(_)) => self.0.insert(key.to_vec(), change),
                (key, None) => self.0.remove(&*key),
            };
        }

        fn load_table(&self, term: Term) -> LeaseTable {
            let mut table = LeaseTable::new(term, Timestamp(0));
            self.0.values().for_each(|&record| table.load_record(record));
            table.finish_loading();
            table
        }

        /// Returns the time after which a change of `OBJECT` can run, if that is within a short term.
        fn run_short_term(&mut self, term: Term) -> Option<Duration> {
            let (mut table, mut time) = (self.load_table(term), Duration::ZERO);
            while table.recall_objects(&[OBJECT], None).is_err() {
                time += TICK;
                if time > SHORT_TERM {
                    return None;
                }
                table.advance_clock(Timestamp(0) + time);
                if table.poll_inherited_progress() {
                    for change in table.run_cleanup(usize::MAX) {
                        table.apply_record_change(change, Lsn(1));
                        self.store_change(change);
                    }
                }
            }
            Some(time)
        }

        fn measure_wait(&mut self, term: Term) -> Duration {
            let wait =
                (0..20).find_map(|index| Some(index * SHORT_TERM + self.run_short_term(term)?));
            wait.expect("the wait ends within 20 terms")
        }
    }

    #[test]
    fn short_terms_add_up_to_one_wait_for_a_dead_holder() {
        assert_eq!(Records::with_lease().measure_wait(Term(1)), LEADER_LEASE_DURATION);
    }

    #[test]
    fn short_terms_add_up_to_one_wait_in_each_era() {
        let mut records = Records::default();
        assert_eq!(records.run_short_term(Era(1).first_term()), None);
        assert_eq!(records.measure_wait(Era(2).first_term()), LEADER_LEASE_DURATION);
        assert_eq!(records.measure_wait(Era(2).first_term()), Duration::ZERO);
    }

    #[test]
    fn renewal_of_an_expiring_holder_restores_the_whole_wait() {
        let mut records = Records::with_lease();
        assert_eq!(records.run_short_term(Term(1)), None);
        let changes = records.load_table(Term(2)).list_missing_records(HolderId(1), [].iter());
        changes.into_iter().for_each(|change| records.store_change(change));
        assert_eq!(records.measure_wait(Term(3)), LEADER_LEASE_DURATION);
    }

    /// WRONG-100.
    #[test]
    fn only_a_request_whose_arrival_is_recorded_renews_its_holder() {
        let (mut table, holder) = (Records::default().load_table(Term(1)), HolderId(1));
        grant_inodes(&mut table, holder, 1);
        let (acknowledged, action) = (Default::default(), LeaseAction::Renew);
        let request = LeaseRequest { holder, acknowledged, sent_at: Timestamp(1), action };
        assert!(!table.is_renewable(&request));
        table.handle_request(ConnectionId(1), ClientId(1), &request);
        assert!(table.is_renewable(&request));
    }

    #[test]
    fn full_table_frees_the_leases_of_lapsed_holders_and_then_of_the_largest() {
        let limits = [(LimitName::LeasedObjects, 40.try_into().unwrap())].into();
        LimitName::shrink_during(&limits, || {
            let mut table = LeaseTable::new(Term(1), Timestamp(0));
            table.finish_loading();
            grant_inodes(&mut table, HolderId(1), 2);
            (1..=50).for_each(|step| {
                table.advance_clock(Timestamp(0) + step * Duration::from_millis(50))
            });
            for (holder, inode_count) in [(2, 12), (3, 14), (4, 12)] {
                grant_inodes(&mut table, HolderId(holder), inode_count);
            }
            assert!(table.is_full());
            table.run_cleanup(0);
            let (_, recall) = table.poll_recall().unwrap();
            assert_eq!((recall.holder, recall.previous), (HolderId(3), recall.stamp));
            assert_eq!(table.poll_recall(), None);
            table.handle_tick();
            assert_eq!(table.get_counts().object_count, 38);
        });
    }
}
