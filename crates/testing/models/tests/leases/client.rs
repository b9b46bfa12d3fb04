//! The cache of one client process for one shard.

use crate::protocol::{EXISTENCE, Grant, OBJECT_COUNT, Recall, Stamp, Variant, iterate_objects};

/// The duration of a lease on a client's clock.
pub const LEASE_TICKS: u8 = 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Descriptor {
    #[default]
    Closed,
    /// The file was opened under a lease.
    WithoutHandle,
    WithHandle,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Client {
    /// The latest stamp that the cache reflects.
    pub stamp: Stamp,
    /// It trails `stamp` while an open that has lost its lease has no handle.
    pub acknowledged: Stamp,
    versions: [Option<u8>; OBJECT_COUNT],
    pub remaining_ticks: u8,
    pub descriptor: Descriptor,
    /// The version that an unconfirmed provisional mutation of the reading session wrote.
    pub provisional_version: Option<u8>,
}

impl Client {
    /// Returns the version of each object that a read would now get from the cache.
    pub fn read_cache(&self, variant: Variant) -> [Option<u8>; OBJECT_COUNT] {
        let is_bypassed =
            self.provisional_version.is_some() && variant != Variant::CacheHidesProvisionalMutation;
        if self.remaining_ticks == 0 || is_bypassed { [None; OBJECT_COUNT] } else { self.versions }
    }

    /// `remaining_ticks` is what is left of a lease that began when the request was sent.
    pub fn handle_grant(&mut self, variant: Variant, grant: Grant, remaining_ticks: u8) {
        if grant.stamp < self.stamp && variant != Variant::OvertakenGrantAccepted {
            return;
        }
        if variant == Variant::UnknownStampKeepsCache {
            self.stamp = grant.stamp;
        }
        self.handle_recall(
            variant,
            Recall { previous: grant.stamp, stamp: grant.stamp, objects: 0 },
        );
        for (version, granted) in self.versions.iter_mut().zip(grant.versions) {
            *version = granted.or(*version);
        }
        self.remaining_ticks = match variant {
            Variant::DurationCountsFromReply => LEASE_TICKS,
            _ => self.remaining_ticks.max(remaining_ticks),
        };
    }

    pub fn handle_recall(&mut self, variant: Variant, recall: Recall) {
        if self.stamp < recall.previous {
            (self.versions, self.remaining_ticks) = ([None; OBJECT_COUNT], 0);
        } else if self.stamp < recall.stamp {
            iterate_objects(recall.objects).for_each(|object| self.versions[object] = None);
        }
        self.stamp = self.stamp.max(recall.stamp);
        self.set_descriptor(variant, self.descriptor);
    }

    pub fn set_descriptor(&mut self, variant: Variant, descriptor: Descriptor) {
        self.descriptor = descriptor;
        let needs_handle =
            descriptor == Descriptor::WithoutHandle && self.versions[EXISTENCE].is_none();
        if !needs_handle || variant == Variant::AcknowledgementPrecedesHandle {
            self.acknowledged = self.stamp;
        }
    }
}
