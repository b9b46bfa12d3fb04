//! The ordered output stream and the commands in flight.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use flushline_device::{IoCommand, IoCompletion, IoError, IoId, IoRequest};
use flushline_faults::CrashPoint;

use crate::space::Extent;
use crate::{StoreError, StoreOutput};

/// A disk that recovery cannot read is rebuilt, which a transient error should not cause.
const RECOVERY_READ_RETRY_COUNT: u32 = 2;

pub enum Purpose {
    RecoveryRead {
        range: Range<u64>,
        retry_count: u32,
    },
    BlockRead {
        /// The read verifies the medium, and its result is not cached.
        is_scrub: bool,
    },
    /// A scrub's read of anything but a table.
    StructureRead,
    /// The reference prevents the reuse of the range while the read is in flight.
    ArchiveRead(Arc<Extent>),
    /// The same for the read of a whole table that is to be resident.
    TableRead(Arc<Extent>),
    /// The same for a table that a snapshot copies.
    ExportRead(Arc<Extent>),
    LogWrite,
    /// The reference prevents the reuse of the range while the write is in flight.
    ExtentWrite(Arc<Extent>),
    /// A write that precedes the first flush of an incarnation.
    OpeningWrite,
    SuperblockWrite,
    /// A write of the superblock that changes only its `flushed_offset`.
    WatermarkWrite,
    IdentityWrite,
    Flush,
    Reservation {
        end_offset: u64,
    },
}

pub struct IoQueue {
    sector_bytes: u64,
    outputs: VecDeque<StoreOutput>,
    in_flight: BTreeMap<IoId, Purpose>,
    /// The writes in flight, which are repeated if they lack space.
    writes: BTreeMap<IoId, IoCommand>,
    /// Those of `writes` that wait for that repetition.
    deferred_writes: Vec<IoId>,
    /// The commands on several fragments, each with the results of its parts. The device receives only the
    /// parts, whose ids follow that of the whole.
    split_commands: BTreeMap<IoId, Vec<Option<Result<Bytes, IoError>>>>,
    next_id: IoId,
    /// While set, outputs are dropped.
    error: Option<StoreError>,
}

pub fn pad_to_sectors(mut data: Vec<u8>, sector_bytes: u32) -> Vec<u8> {
    data.resize(data.len().next_multiple_of(sector_bytes as usize), 0);
    data
}

impl IoQueue {
    pub fn new(sector_bytes: u32) -> Self {
        Self {
            sector_bytes: sector_bytes.into(),
            outputs: VecDeque::new(),
            in_flight: BTreeMap::new(),
            writes: BTreeMap::new(),
            deferred_writes: Vec::new(),
            split_commands: BTreeMap::new(),
            next_id: IoId(1),
            error: None,
        }
    }

    pub fn push_output(&mut self, output: StoreOutput) {
        if self.error.is_none() {
            self.outputs.push_back(output);
        }
    }

    pub fn poll_output(&mut self) -> Option<StoreOutput> {
        self.outputs.pop_front()
    }

    pub fn mark_crash_point(&mut self, crash_point: CrashPoint) {
        self.push_output(StoreOutput::CrashPoint(crash_point));
    }

    /// Reports the first error and suppresses all later output.
    pub fn report_error(&mut self, error: StoreError) {
        self.push_output(StoreOutput::Failed(error.clone()));
        self.error.get_or_insert(error);
    }

    pub fn has_failed(&self) -> bool {
        self.error.is_some()
    }

    pub fn error(&self) -> Option<&StoreError> {
        self.error.as_ref()
    }

    pub fn take_error(&mut self) -> Option<StoreError> {
        self.error.take()
    }

    pub fn sector_bytes(&self) -> u32 {
        self.sector_bytes as u32
    }

    pub fn round_down_to_sector(&self, offset: u64) -> u64 {
        offset - offset % self.sector_bytes
    }

    /// Reads the whole sectors that contain `range`.
    pub fn submit_read(&mut self, range: Range<u64>, purpose: Purpose) -> IoId {
        self.submit_command(self.build_read(range, &purpose), purpose)
    }

    /// Like `submit_read`, for the bytes `range` of the content of `extent`.
    pub fn submit_extent_read(
        &mut self,
        extent: &Extent,
        range: Range<u64>,
        purpose: Purpose,
    ) -> IoId {
        if extent.fragments.is_empty() {
            return self
                .submit_read(extent.offset + range.start..extent.offset + range.end, purpose);
        }
        let parts = extent.iter_disk_ranges(range).map(|range| self.build_read(range, &purpose));
        self.submit_parts(parts.collect(), purpose)
    }

    /// Pads `data` with zeros to whole sectors.
    pub fn submit_extent_write(&mut self, extent: Arc<Extent>, data: Vec<u8>) -> IoId {
        self.submit_padded_write(extent, pad_to_sectors(data, self.sector_bytes as u32).into())
    }

    /// Like `submit_extent_write`, for `data` of whole sectors.
    pub fn submit_padded_write(&mut self, extent: Arc<Extent>, data: Bytes) -> IoId {
        let offset = extent.offset;
        if extent.fragments.is_empty() {
            let command = IoCommand::Write { offset, data, fua: false };
            return self.submit_command(command, Purpose::ExtentWrite(extent));
        }
        let mut remaining = data.clone();
        let parts = extent.iter_disk_ranges(0..data.len() as u64).map(|range| {
            let data = remaining.split_to((range.end - range.start) as usize);
            IoCommand::Write { offset: range.start, data, fua: false }
        });
        let id = self.submit_parts(parts.collect(), Purpose::ExtentWrite(extent));
        if !self.has_failed() {
            // Only `find_unwritten_data` uses this entry.
            self.writes.insert(id, IoCommand::Write { offset, data, fua: false });
        }
        id
    }

    fn submit_parts(&mut self, parts: Vec<IoCommand>, purpose: Purpose) -> IoId {
        let id = self.next_id;
        self.next_id.0 += 1;
        if !self.has_failed() {
            self.in_flight.insert(id, purpose);
            self.split_commands.insert(id, vec![None; parts.len()]);
        }
        for part in parts {
            self.emit_command(part);
        }
        id
    }

    /// Returns the completion of the whole command, or `None` while another of its parts is in flight.
    pub fn join_completion(&mut self, completion: IoCompletion) -> Option<IoCompletion> {
        let split = self.split_commands.range_mut(..completion.id).next_back();
        let Some((&id, results)) =
            split.filter(|(id, results)| completion.id.0 - id.0 <= results.len() as u64)
        else {
            return Some(completion);
        };
        self.writes.remove(&completion.id);
        results[(completion.id.0 - id.0 - 1) as usize] = Some(completion.result);
        if results.contains(&None) {
            return None;
        }
        let parts: Result<Vec<Bytes>, _> =
            self.split_commands.remove(&id)?.into_iter().flatten().collect();
        Some(IoCompletion { id, result: parts.map(|parts| parts.concat().into()) })
    }

    fn build_read(&self, range: Range<u64>, purpose: &Purpose) -> IoCommand {
        let offset = self.round_down_to_sector(range.start);
        let length = (range.end - offset).next_multiple_of(self.sector_bytes) as u32;
        match purpose {
            Purpose::BlockRead { is_scrub: true } | Purpose::StructureRead => {
                IoCommand::DirectRead { offset, length }
            }
            _ => IoCommand::Read { offset, length },
        }
    }

    pub fn submit_recovery_read(&mut self, range: Range<u64>) {
        self.submit_read(
            range.clone(),
            Purpose::RecoveryRead { range, retry_count: RECOVERY_READ_RETRY_COUNT },
        );
    }

    /// Pads `data` with zeros to whole sectors.
    pub fn submit_write(&mut self, offset: u64, data: Vec<u8>, purpose: Purpose) -> IoId {
        let data = pad_to_sectors(data, self.sector_bytes as u32).into();
        let fua = matches!(
            purpose,
            Purpose::SuperblockWrite | Purpose::IdentityWrite | Purpose::WatermarkWrite
        );
        self.submit_command(IoCommand::Write { offset, data, fua }, purpose)
    }

    pub fn submit_reservation(&mut self, end_offset: u64) {
        self.submit_command(IoCommand::Reserve { end_offset }, Purpose::Reservation { end_offset });
    }

    pub fn submit_release(&mut self, start_offset: u64) {
        let purpose = Purpose::Reservation { end_offset: start_offset };
        self.submit_command(IoCommand::Release { start_offset }, purpose);
    }

    pub fn submit_flush(&mut self) {
        self.submit_command(IoCommand::Flush, Purpose::Flush);
    }

    fn submit_command(&mut self, command: IoCommand, purpose: Purpose) -> IoId {
        if !self.has_failed() {
            self.in_flight.insert(self.next_id, purpose);
        }
        self.emit_command(command)
    }

    fn emit_command(&mut self, command: IoCommand) -> IoId {
        let id = self.next_id;
        self.next_id.0 += 1;
        if !self.has_failed() {
            if matches!(command, IoCommand::Write { .. }) {
                self.writes.insert(id, command.clone());
            }
            self.push_output(StoreOutput::Io(IoRequest { id, command }));
        }
        id
    }

    pub fn complete_command(&mut self, id: IoId) -> Option<Purpose> {
        self.writes.remove(&id);
        self.in_flight.remove(&id)
    }

    /// Keeps a command that lacked space in flight, if it is a write. Returns whether it is.
    pub fn defer_write(&mut self, id: IoId) -> bool {
        let is_write = self.writes.contains_key(&id);
        self.deferred_writes.extend(is_write.then_some(id));
        is_write
    }

    pub fn has_deferred_writes(&self) -> bool {
        !self.deferred_writes.is_empty()
    }

    pub fn retry_deferred_writes(&mut self) {
        for id in self.deferred_writes.drain(..) {
            self.outputs
                .push_back(StoreOutput::Io(IoRequest { id, command: self.writes[&id].clone() }));
        }
    }

    pub fn is_in_flight(&self, id: IoId) -> bool {
        self.in_flight.contains_key(&id)
    }

    /// Ignores the completions of the reads in flight, which may never arrive.
    pub fn abandon_reads(&mut self) {
        self.in_flight.retain(|_, purpose| {
            !matches!(
                purpose,
                Purpose::BlockRead { .. }
                    | Purpose::StructureRead
                    | Purpose::ArchiveRead(_)
                    | Purpose::TableRead(_)
                    | Purpose::ExportRead(_)
            )
        });
    }

    pub fn is_writing_identity(&self) -> bool {
        self.iter_writes().any(|(_, purpose)| matches!(purpose, Purpose::IdentityWrite))
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight.is_empty()
    }

    /// Whether every log, extent and watermark write up to `id` has completed.
    pub fn has_completed_writes(&self, id: IoId) -> bool {
        !self.iter_writes().take_while(|(other, _)| *other <= id).any(|(_, purpose)| {
            matches!(purpose, Purpose::LogWrite | Purpose::ExtentWrite(_) | Purpose::WatermarkWrite)
        })
    }

    pub fn find_extent_write(&self, extent_id: u64) -> Option<IoId> {
        self.iter_extent_writes().find(|(_, extent)| extent.id == extent_id).map(|(id, _)| id)
    }

    pub fn find_unwritten_data(&self, extent_id: u64) -> Option<&Bytes> {
        let IoCommand::Write { data, .. } = &self.writes[&self.find_extent_write(extent_id)?]
        else {
            unreachable!("`writes` holds only writes")
        };
        Some(data)
    }

    pub fn iter_extent_writes(&self) -> impl Iterator<Item = (IoId, &Extent)> {
        self.iter_writes().filter_map(|(id, purpose)| match purpose {
            Purpose::ExtentWrite(extent) => Some((id, &**extent)),
            _ => None,
        })
    }

    /// Yields the writes in flight in order, without passing the reads, of which there may be thousands.
    fn iter_writes(&self) -> impl Iterator<Item = (IoId, &Purpose)> {
        self.writes.keys().filter_map(|id| Some((*id, self.in_flight.get(id)?)))
    }
}
