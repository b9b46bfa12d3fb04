//! Reserves space ahead of the tables, because a sparse file can run out before its capacity.
//!
//! The reserved prefix of the disk holds the whole log and a headroom beyond the last extent. If it
//! cannot grow, the store treats it as the capacity. The headroom then serves the checkpoints and
//! compactions that removals need, while the leader refuses growth. A store whose tree has shrunk
//! releases the excess, which another replica on the same filesystem may need.

use super::Store;
use crate::space::ALIGNMENT_BYTES;

/// The reservation shrinks once it exceeds the required size by this fraction.
const EXCESS_DIVISOR: u64 = 2;

#[derive(Default)]
pub struct Reservation {
    /// No write below this offset fails for lack of space.
    reserved_offset: u64,
    /// The lowest offset that was refused since the last tick.
    refused_offset: Option<u64>,
    is_in_flight: bool,
}

impl Store {
    /// Call whenever the extents may have grown. After a refusal it bisects, because a new process
    /// does not know how much its predecessors have reserved.
    pub(super) fn extend_reservation(&mut self) {
        let Reservation { reserved_offset, refused_offset, is_in_flight } = self.reservation;
        let allocator = &mut self.volume.allocator;
        let required_offset = allocator.compute_headroom_end();
        let end_offset = match refused_offset {
            _ if is_in_flight => return,
            _ if reserved_offset >= required_offset => return self.limit_capacity(None),
            Some(refused) if refused <= reserved_offset + ALIGNMENT_BYTES => {
                return self.limit_capacity(Some(reserved_offset));
            }
            Some(refused) => reserved_offset.midpoint(refused),
            None => required_offset + 2 * allocator.table_bytes(),
        };
        let end_offset =
            end_offset.next_multiple_of(ALIGNMENT_BYTES).min(self.config.capacity_bytes);
        self.reservation.is_in_flight = true;
        self.volume.io.submit_reservation(end_offset);
    }

    pub(super) fn complete_reservation(&mut self, end_offset: u64, is_granted: bool) {
        self.reservation.is_in_flight = false;
        if is_granted {
            self.reservation.reserved_offset = end_offset;
        } else {
            self.reservation.refused_offset = Some(end_offset);
        }
        self.extend_reservation();
    }

    /// Makes the next tick purge the deleted records and move the tables to the start of the disk, so that
    /// the reservation can shrink.
    pub fn request_shrinking(&mut self) {
        self.compactor.is_shrinking_requested = true;
    }

    /// The host may have space again.
    pub(super) fn retry_reservation(&mut self) {
        self.reservation.refused_offset = None;
        self.release_excess_reservation();
        self.extend_reservation();
    }

    /// A store without tables keeps its space for the snapshot that it awaits.
    fn release_excess_reservation(&mut self) {
        let allocator = &self.volume.allocator;
        let kept_offset = (allocator.compute_headroom_end() + 2 * allocator.table_bytes())
            .next_multiple_of(ALIGNMENT_BYTES);
        if self.reservation.reserved_offset > kept_offset + kept_offset / EXCESS_DIVISOR
            && !self.reservation.is_in_flight
            && !self.tree.runs.is_empty()
            && self.install.is_none()
        {
            (self.reservation.reserved_offset, self.reservation.is_in_flight) = (kept_offset, true);
            self.limit_capacity(None);
            self.volume.io.submit_release(kept_offset);
        }
    }

    fn limit_capacity(&mut self, end_offset: Option<u64>) {
        if self.volume.allocator.set_limit(end_offset) {
            self.measure_space();
        }
    }
}
