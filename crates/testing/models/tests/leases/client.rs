//! The cache of one client process for one shard.

use crate::protocol::{
    DIRECTORY, EXISTENCE, Grant, OBJECT_COUNT, Recall, Stamp, Variant, iterate_objects,
};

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

/// A directory to which a delta was applied that is based on another version.
const CORRUPT_VERSION: u8 = u8::MAX;

/// The holder's own changes of the directory that have no result yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Suspension {
    change_count: u8,
    /// `None` once two changes have overlapped.
    sole_change: Option<u8>,
    is_regranted: bool,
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
    suspension: Suspension,
}

impl Client {
    /// Returns the version of each object that a read would now get from the cache.
    pub fn read_cache(&self, variant: Variant) -> [Option<u8>; OBJECT_COUNT] {
        let is_bypassed =
            self.provisional_version.is_some() && variant != Variant::CacheHidesProvisionalMutation;
        let mut versions = self.versions;
        if self.suspension.change_count > 0 && variant != Variant::SuspendedObjectRead {
            versions[DIRECTORY] = None;
        }
        if self.remaining_ticks == 0 || is_bypassed { [None; OBJECT_COUNT] } else { versions }
    }

    pub fn suspend_directory(&mut self, variant: Variant, change_number: u8) {
        let suspension = &mut self.suspension;
        let is_sole =
            suspension.change_count == 0 || variant == Variant::OverlappingChangesKeepLease;
        suspension.sole_change = is_sole.then_some(change_number);
        suspension.change_count += 1;
    }

    /// Follows the result of an own change.
    pub fn resume_directory(&mut self, variant: Variant) {
        let Suspension { change_count, sole_change, is_regranted } = self.suspension;
        let is_current = sole_change.is_some() && is_regranted
            || variant == Variant::SuspensionEndsWithoutGrant
            || variant == Variant::OverlappingChangesKeepLease && change_count > 1;
        self.versions[DIRECTORY].take_if(|_| !is_current);
        self.suspension.change_count -= 1;
        if change_count == 1 {
            self.suspension = Suspension::default();
        }
    }

    /// Returns the version that the directory has after `grant`, unless the client ignores that part.
    fn accept_directory(
        &mut self,
        variant: Variant,
        grant: Grant,
        precedes_result: bool,
    ) -> Option<u8> {
        let version = grant.versions[DIRECTORY]?;
        match grant.delta {
            Some(delta) if self.suspension.sole_change == Some(delta.change_number) => {
                self.suspension.is_regranted = true;
                let is_applicable =
                    self.versions[DIRECTORY].is_none_or(|version| version == delta.base_version);
                Some(if is_applicable { version } else { CORRUPT_VERSION })
            }
            _ if self.suspension.change_count > 0 => {
                (variant == Variant::GrantAcceptedDuringSuspension).then_some(version)
            }
            _ => (!precedes_result || variant == Variant::GrantFromBeforeResultAccepted)
                .then_some(version),
        }
    }

    /// `remaining_ticks` is what is left of a lease that began when the request was sent. With
    /// `precedes_result`, an own change has ended since then.
    pub fn handle_grant(
        &mut self,
        variant: Variant,
        mut grant: Grant,
        remaining_ticks: u8,
        precedes_result: bool,
    ) {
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
        grant.versions[DIRECTORY] = self.accept_directory(variant, grant, precedes_result);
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
