//! The durability rules, on sector numbers. This module alone decides which versions of a sector a
//! power loss can leave.
//!
//! Overlapping writes are never in flight together, so the writes to a sector are ordered by id. A
//! write is a candidate for a sector while its id exceeds that of the sector's last durable write.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use flushline_faults::Mutant;
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

use crate::PendingWrite;

/// Assigned in submission order, from 1, and never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CommandId(pub u64);

impl CommandId {
    /// Stands for content that precedes every command.
    pub const INITIAL: Self = Self(0);
}

#[derive(Clone)]
pub struct Write {
    pub sectors: Range<u64>,
    pub fua: bool,
    /// Empty if the caller has no payloads.
    pub data: Bytes,
}

#[derive(Clone, Default)]
pub struct Tracker {
    last_id: u64,
    /// In flight, completed or failed, and not durable.
    pending_writes: BTreeMap<CommandId, Write>,
    pending_bytes: u64,
    writes_in_flight: RangeMap<u64, CommandId>,
    flushes_in_flight: BTreeSet<CommandId>,
    /// In completion order: each write, and the lowest id of a flush that covers it.
    unflushed_writes: VecDeque<(CommandId, CommandId)>,
    failed_writes: Vec<CommandId>,
    /// The last durable write of each sector.
    durable_writes: RangeMap<u64, CommandId>,
}

impl Tracker {
    pub fn allocate_id(&mut self) -> CommandId {
        self.last_id += 1;
        CommandId(self.last_id)
    }

    /// Forgets every command. Ids keep increasing.
    pub fn reset(&mut self) {
        *self = Self { last_id: self.last_id, ..Self::default() };
    }

    /// The error is the id of an overlapping write in flight.
    pub fn submit_write(&mut self, write: Write) -> Result<CommandId, CommandId> {
        if let Some((_, other_id)) = self.writes_in_flight.overlapping(&write.sectors).next() {
            return Err(*other_id);
        }
        let id = self.allocate_id();
        self.writes_in_flight.insert(write.sectors.clone(), id);
        self.pending_bytes += write.data.len() as u64;
        self.pending_writes.insert(id, write);
        Ok(id)
    }

    pub fn submit_flush(&mut self) -> CommandId {
        let id = self.allocate_id();
        self.flushes_in_flight.insert(id);
        id
    }

    /// Completes a write or flush in flight, and calls `persist` with each range of sectors that
    /// becomes durable, older versions first.
    pub fn complete(
        &mut self,
        id: CommandId,
        mut persist: impl FnMut(CommandId, &Write, Range<u64>),
    ) {
        if self.flushes_in_flight.remove(&id) {
            while let Some((write_id, _)) =
                self.unflushed_writes.pop_front_if(|(_, first_flush_id)| *first_flush_id <= id)
            {
                self.make_durable(write_id, &mut persist);
            }
            let mut failed_writes = std::mem::take(&mut self.failed_writes);
            failed_writes.retain(|id| !self.remove_if_obsolete(*id));
            self.failed_writes = failed_writes;
        } else if self.end_write(id).fua {
            self.make_durable(id, &mut persist);
        } else {
            self.unflushed_writes.push_back((id, CommandId(self.last_id + 1)));
        }
    }

    /// Whether a write has completed that no flush has covered.
    pub fn has_unflushed_writes(&self) -> bool {
        !self.unflushed_writes.is_empty()
    }

    /// Makes the selected ones of those writes durable, and calls `persist` as [`Self::complete`] does.
    pub fn destage_writes(
        &mut self,
        is_selected: impl Fn(CommandId) -> bool,
        mut persist: impl FnMut(CommandId, &Write, Range<u64>),
    ) {
        for (id, first_flush_id) in std::mem::take(&mut self.unflushed_writes) {
            if is_selected(id) {
                self.make_durable(id, &mut persist);
            } else {
                self.unflushed_writes.push_back((id, first_flush_id));
            }
        }
    }

    /// A failed flush covers nothing. A failed write stays a candidate and never becomes durable.
    pub fn fail(&mut self, id: CommandId) {
        if !self.flushes_in_flight.remove(&id) {
            self.end_write(id);
            self.failed_writes.push(id);
        }
    }

    /// Fails flush `id`, and treats the writes that it would have covered as failed too.
    pub fn fail_flush_dropping_writes(&mut self, id: CommandId) {
        assert!(self.flushes_in_flight.remove(&id), "{id:?} is not a flush in flight");
        let count =
            self.unflushed_writes.partition_point(|(_, first_flush_id)| *first_flush_id <= id);
        self.failed_writes
            .extend(self.unflushed_writes.drain(..count).map(|(write_id, _)| write_id));
    }

    pub fn get_pending_write(&self, id: CommandId) -> Option<&Write> {
        self.pending_writes.get(&id)
    }

    pub fn pending_write_count(&self) -> usize {
        self.pending_writes.len()
    }

    pub fn pending_bytes(&self) -> u64 {
        self.pending_bytes
    }

    /// Maps every written sector to its last durable write, or to [`CommandId::INITIAL`].
    pub fn map_written_sectors(&self) -> RangeMap<u64, CommandId> {
        let mut sectors = self.durable_writes.clone();
        for write in self.pending_writes.values() {
            let gaps = self.durable_writes.gaps(&write.sectors);
            sectors.extend(gaps.map(|gap| (gap, CommandId::INITIAL)));
        }
        sectors
    }

    pub fn list_pending_writes(&self) -> impl Iterator<Item = PendingWrite> {
        let writes = self.pending_writes.iter().map(|(&id, write)| PendingWrite {
            id,
            sectors: write.sectors.clone(),
            candidate_ranges: self.find_candidate_ranges(id),
            data: write.data.clone(),
        });
        writes.filter(|write| !write.candidate_ranges.is_empty())
    }

    fn end_write(&mut self, id: CommandId) -> &Write {
        let is_in_flight =
            |write: &&Write| self.writes_in_flight.get(&write.sectors.start) == Some(&id);
        let write = self.pending_writes.get(&id).filter(is_in_flight);
        let write = write.unwrap_or_else(|| panic!("{id:?} is not in flight"));
        self.writes_in_flight.remove(write.sectors.clone());
        write
    }

    fn make_durable(
        &mut self,
        id: CommandId,
        persist: &mut impl FnMut(CommandId, &Write, Range<u64>),
    ) {
        for range in self.find_candidate_ranges(id) {
            self.durable_writes.insert(range.clone(), id);
            persist(id, &self.pending_writes[&id], range);
        }
        self.remove_if_obsolete(id);
    }

    fn remove_if_obsolete(&mut self, id: CommandId) -> bool {
        let is_obsolete = self.find_candidate_ranges(id).is_empty();
        if is_obsolete && let Some(write) = self.pending_writes.remove(&id) {
            self.pending_bytes -= write.data.len() as u64;
        }
        is_obsolete
    }

    /// Returns the sectors of write `id` whose last durable write is older.
    fn find_candidate_ranges(&self, id: CommandId) -> Vec<Range<u64>> {
        let sectors = &self.pending_writes[&id].sectors;
        if Mutant::ReorderedOverwrite.is_active() && self.last_id - id.0 < 256 {
            return vec![sectors.clone()];
        }
        let mut ranges = Vec::new();
        let mut start = sectors.start;
        for (replaced, durable_id) in self.durable_writes.overlapping(sectors) {
            if *durable_id >= id {
                ranges.extend((start < replaced.start).then_some(start..replaced.start));
                start = replaced.end;
            }
        }
        ranges.extend((start < sectors.end).then_some(start..sectors.end));
        ranges
    }
}
