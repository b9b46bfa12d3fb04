//! The lease table in a leader's memory.

use crate::protocol::{
    CLIENT_COUNT, EXISTENCE, HolderRecord, OBJECT_COUNT, Object, ObjectSet, Recall, Stamp, Store,
    Variant, to_set,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Holder {
    /// That of the latest recall, or else of the holder's creation.
    pub stamp: Stamp,
    pub acknowledged: Stamp,
    pub remaining_ticks: u8,
    pub objects: ObjectSet,
    /// The number of each object's unacknowledged recall.
    recall_numbers: [Option<u8>; OBJECT_COUNT],
    /// The marked objects, until the client has acknowledged the end of all earlier terms.
    pub inherited_objects: ObjectSet,
}

impl Holder {
    fn collect_recalled_objects(&self) -> ObjectSet {
        (0..OBJECT_COUNT).filter(|&object| self.recall_numbers[object].is_some()).map(to_set).sum()
    }

    /// Whether the client may have a lease on `object`, expired or not.
    pub fn may_hold(&self, object: Object) -> bool {
        (self.objects | self.collect_recalled_objects() | self.inherited_objects) & to_set(object)
            != 0
    }

    pub fn has_acknowledged(&self) -> bool {
        self.acknowledged == self.stamp
    }

    pub fn handle_acknowledgement(&mut self, variant: Variant, mut stamp: Stamp) {
        match variant {
            Variant::AcknowledgementIgnoresNumber => stamp.number = self.stamp.number,
            Variant::AcknowledgementIgnoresTerm => stamp.term = self.stamp.term,
            _ => {}
        }
        if stamp.term == self.stamp.term {
            self.acknowledged = self.acknowledged.max(stamp.min(self.stamp));
            self.inherited_objects = 0;
            for number in &mut self.recall_numbers {
                number.take_if(|number| *number <= stamp.number);
            }
        }
    }

    /// Returns the record that suffices once the holder's leases have expired.
    pub fn to_lapsed_record(self, variant: Variant) -> HolderRecord {
        match self.may_hold(EXISTENCE) && variant != Variant::LapsedOpenerNotRecorded {
            true => HolderRecord::Lapsed,
            false => HolderRecord::Absent,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct LeaseTable {
    last_stamp: Stamp,
    pub holders: [Option<Holder>; CLIENT_COUNT],
    /// What remains of one lease since the election.
    pub grace_ticks: u8,
    /// Whether all changes wait for `grace_ticks`.
    pub is_era_new: bool,
}

impl LeaseTable {
    /// Returns the table of the new leader of `term`, which starts from `store`.
    pub fn load(variant: Variant, term: u8, store: &Store, lease_ticks: u8) -> Self {
        let stamp = Stamp { term, number: 0 };
        let inherited_objects = match variant {
            Variant::NewLeaderWaitsForAllObjects => ObjectSet::MAX,
            _ => store.markers,
        };
        let holders = store.holders.map(|record| {
            let remaining_ticks = if record == HolderRecord::Caching { lease_ticks } else { 0 };
            (record != HolderRecord::Absent && variant != Variant::NewLeaderIgnoresHolders)
                .then_some(Holder {
                    stamp,
                    remaining_ticks,
                    inherited_objects,
                    ..Holder::default()
                })
        });
        let is_era_new = store.is_era_new && variant != Variant::NewEraDoesNotWait;
        Self { last_stamp: stamp, holders, grace_ticks: lease_ticks, is_era_new }
    }

    pub fn get_term(&self) -> u8 {
        self.last_stamp.term
    }

    pub fn iterate_holders(&self) -> impl Iterator<Item = &Holder> {
        self.holders.iter().flatten()
    }

    /// Adds `objects` to the leases of `client`, and renews all of them. Returns `None` if it may not.
    pub fn grant_leases(
        &mut self,
        variant: Variant,
        client: usize,
        objects: ObjectSet,
        lease_ticks: u8,
    ) -> Option<Stamp> {
        let holder = self.holders[client].get_or_insert_with(|| {
            self.last_stamp.number += 1;
            Holder { stamp: self.last_stamp, acknowledged: self.last_stamp, ..Holder::default() }
        });
        if !holder.has_acknowledged() && variant != Variant::RenewsUnacknowledgedHolder {
            return None;
        }
        holder.objects |= objects;
        holder.remaining_ticks = lease_ticks;
        Some(holder.stamp)
    }

    /// Returns `None` unless `client` has a lease on `object`.
    pub fn recall_lease(
        &mut self,
        variant: Variant,
        client: usize,
        object: Object,
    ) -> Option<Recall> {
        let holder =
            self.holders[client].as_mut().filter(|holder| holder.objects & to_set(object) != 0)?;
        holder.objects &= !to_set(object);
        if holder.remaining_ticks == 0 && variant == Variant::LapsedHolderNotRecalled {
            return None;
        }
        self.last_stamp.number += 1;
        holder.stamp = self.last_stamp;
        holder.recall_numbers[object] = Some(holder.stamp.number);
        let objects = match variant {
            Variant::RecallNamesOnlyLastObject => to_set(object),
            _ => holder.collect_recalled_objects(),
        };
        Some(Recall { previous: holder.acknowledged, stamp: holder.stamp, objects })
    }

    /// Whether a client may still answer a read of `object` from its cache. The first
    /// `suspended_count` clients have suspended their present leases on it.
    pub fn is_blocking(&self, object: Object, suspended_count: usize) -> bool {
        let is_blocker = |(client, holder): (usize, &Option<Holder>)| {
            holder.is_some_and(|holder| {
                let objects = if client < suspended_count { 0 } else { holder.objects };
                holder.remaining_ticks > 0 && Holder { objects, ..holder }.may_hold(object)
            })
        };
        (self.is_era_new && self.grace_ticks > 0) || self.holders.iter().enumerate().any(is_blocker)
    }

    pub fn needs_marker(&self, variant: Variant, object: Object) -> bool {
        self.iterate_holders().any(|holder| match variant {
            Variant::MarkerRemovedUnderLapsedHolder if holder.remaining_ticks == 0 => false,
            Variant::MarkerRemovedUnderInheritedHolder => {
                Holder { inherited_objects: 0, ..*holder }.may_hold(object)
            }
            _ => holder.may_hold(object),
        })
    }

    /// Whether a client may have the file open without a handle.
    pub fn needs_pin(&self) -> bool {
        self.iterate_holders().any(|holder| holder.may_hold(EXISTENCE))
    }

    pub fn advance_clock(&mut self, tick_count: u8) {
        self.grace_ticks = self.grace_ticks.saturating_sub(tick_count);
        for holder in self.holders.iter_mut().flatten() {
            holder.remaining_ticks = holder.remaining_ticks.saturating_sub(tick_count);
        }
    }
}
