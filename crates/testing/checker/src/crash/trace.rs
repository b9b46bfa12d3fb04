//! Follows the commands of one disk and determines which writes it had to make durable.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use flushline_protocol::LogPosition;
use rustc_hash::FxHashMap;

use super::{SectorMap, Verifier, Version};
use crate::spill::SpillContext;

/// The writes and flushes of one disk since it was powered on. The crash is at the end.
#[derive(Default)]
pub struct Trace {
    /// The medium after the writes that precede `window`, all of which are durable.
    pub(super) medium: SectorMap<Version>,
    /// The writes from the oldest volatile one on, in submission order.
    pub(super) window: VecDeque<Write>,
    window_start: WriteIndex,
    in_flight: FxHashMap<u64, Command>,
    /// The end of each write in flight, by its first sector.
    in_flight_ranges: BTreeMap<u64, u64>,
    /// Completed volatile writes with their completion numbers, in that order.
    unflushed: VecDeque<(u64, WriteIndex)>,
    completion_count: u64,
}

/// Counts the writes of a trace from 0, in submission order.
pub(crate) type WriteIndex = usize;

#[derive(Clone, Debug)]
pub(super) struct Write {
    id: u64,
    sectors: Range<u64>,
    /// Empty if the trace has no payloads.
    checksums: Vec<u32>,
    pub(super) log_end: Option<LogPosition>,
    is_fua: bool,
    pub(super) is_durable: bool,
    /// It failed or was dropped, so it never becomes durable.
    is_lost: bool,
}

#[derive(Clone, Copy, Debug)]
enum Command {
    Write(WriteIndex),
    /// Covers the writes among the first `completion_count` completions.
    Flush {
        completion_count: u64,
    },
}

/// A trace that breaks the device contract.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TraceError {
    #[error("id {0} is 0 or belongs to a command in flight")]
    InvalidId(u64),
    #[error("write {0} has no sector or ends beyond sector 2^64 - 1")]
    InvalidRange(u64),
    #[error("write {0} overlaps a write in flight")]
    Overlap(u64),
    #[error("command {0} completes but is not in flight")]
    UnknownCommand(u64),
}

impl Write {
    pub(super) fn list_versions(&self) -> impl Iterator<Item = (u64, Version)> {
        let checksums = self.checksums.iter().copied().chain(std::iter::repeat(0));
        self.sectors.clone().zip(checksums.map(|checksum| Version { write_id: self.id, checksum }))
    }
}

impl Trace {
    pub fn submit_write(
        &mut self,
        id: u64,
        sector: u64,
        sector_count: u64,
        fua: bool,
    ) -> Result<(), TraceError> {
        let end = sector.checked_add(sector_count).filter(|&end| end > sector);
        let end = end.ok_or(TraceError::InvalidRange(id))?;
        let preceding = self.in_flight_ranges.range(..end).next_back();
        if preceding.is_some_and(|(_, &preceding_end)| preceding_end > sector) {
            return Err(TraceError::Overlap(id));
        }
        self.start_command(id, Command::Write(self.window_start + self.window.len()))?;
        self.in_flight_ranges.insert(sector, end);
        self.window.push_back(Write {
            id,
            sectors: sector..end,
            checksums: Vec::new(),
            log_end: None,
            is_fua: fua,
            is_durable: false,
            is_lost: false,
        });
        Ok(())
    }

    pub(crate) fn submit_checksummed_write(
        &mut self,
        id: u64,
        sector: u64,
        checksums: Vec<u32>,
        fua: bool,
    ) -> Result<WriteIndex, TraceError> {
        let offset = self.window.len();
        self.submit_write(id, sector, checksums.len() as u64, fua)?;
        self.window[offset].checksums = checksums;
        Ok(self.window_start + offset)
    }

    /// Labels the volatile write `index` for reports. Reachability does not depend on it.
    pub(crate) fn set_log_end(&mut self, index: WriteIndex, log_end: LogPosition) {
        self.window[index - self.window_start].log_end = Some(log_end);
    }

    pub fn submit_flush(&mut self, id: u64) -> Result<(), TraceError> {
        self.start_command(id, Command::Flush { completion_count: self.completion_count })
    }

    fn start_command(&mut self, id: u64, command: Command) -> Result<(), TraceError> {
        if id == 0 || self.in_flight.contains_key(&id) {
            return Err(TraceError::InvalidId(id));
        }
        self.in_flight.insert(id, command);
        Ok(())
    }

    /// A failed write never becomes durable, and a failed flush covers nothing.
    pub fn complete_command(&mut self, id: u64, is_success: bool) -> Result<(), TraceError> {
        match self.in_flight.remove(&id).ok_or(TraceError::UnknownCommand(id))? {
            Command::Write(index) => {
                let write = &mut self.window[index - self.window_start];
                self.in_flight_ranges.remove(&write.sectors.start);
                write.is_durable = is_success && write.is_fua;
                write.is_lost = !is_success;
                if is_success && !write.is_fua {
                    self.unflushed.push_back((self.completion_count, index));
                }
            }
            Command::Flush { completion_count } if is_success => {
                let covered_count =
                    self.unflushed.partition_point(|&(number, _)| number < completion_count);
                for (_, index) in self.unflushed.drain(..covered_count) {
                    self.window[index - self.window_start].is_durable = true;
                }
            }
            Command::Flush { .. } => {}
        }
        self.completion_count += 1;
        let durable_count = self.window.iter().take_while(|write| write.is_durable).count();
        for write in self.window.drain(..durable_count) {
            for (sector, version) in write.list_versions() {
                *self.medium.get_mut(sector) = version;
            }
        }
        self.window_start += durable_count;
        Ok(())
    }

    /// Fails the flush `id`. No later flush covers the writes that it would have covered.
    pub fn fail_flush_dropping_writes(&mut self, id: u64) -> Result<(), TraceError> {
        let Some(&Command::Flush { completion_count }) = self.in_flight.get(&id) else {
            return Err(TraceError::UnknownCommand(id));
        };
        while let Some((_, index)) = self.unflushed.pop_front_if(|write| write.0 < completion_count)
        {
            self.window[index - self.window_start].is_lost = true;
        }
        self.complete_command(id, false)
    }

    pub(crate) fn is_durable(&self, index: WriteIndex) -> bool {
        index.checked_sub(self.window_start).is_none_or(|offset| self.window[offset].is_durable)
    }

    /// Yields each sector of the write `id` with its checksum, if that write is in flight.
    pub(crate) fn list_checksums(&self, id: u64) -> impl Iterator<Item = (u64, u32)> {
        let write = match self.in_flight.get(&id) {
            Some(Command::Write(index)) => Some(&self.window[index - self.window_start]),
            _ => None,
        };
        write
            .into_iter()
            .flat_map(|write| write.sectors.clone().zip(write.checksums.iter().copied()))
    }

    pub(crate) fn is_lost(&self, index: WriteIndex) -> bool {
        index.checked_sub(self.window_start).is_some_and(|offset| self.window[offset].is_lost)
    }

    pub(crate) fn spill_medium(&mut self, context: &SpillContext) {
        self.medium.spill_pages(context);
    }

    /// Prepares the verification of any number of states of this trace.
    pub fn build_verifier(&self) -> Verifier {
        Verifier::new(self)
    }
}
