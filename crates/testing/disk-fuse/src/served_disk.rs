//! File reads, writes and `fsync` as commands of a [`Backend`].
//!
//! A write that stays in flight reaches the backend at its completion or at a power loss, so a flush that
//! arrives meanwhile does not cover it.
//!
//! The kernel splits a system call into requests at the page and iovec boundaries of the caller's
//! buffer, so a request can end inside a sector that the call covers whole. No power loss may expose
//! that sector. It stays outside the model, as a [`PartialSector`], until the call is known to have
//! ended or the next request continues it.

use std::cell::LazyCell;
use std::collections::{HashSet, VecDeque};
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use flushline_disk::{Crash, CrashSummary, CrashWriter, DiskModel, IoCommand, IoError, SpillFile};
use flushline_random::derive_seed;

use crate::backend::{Backend, ModelBackend};
use crate::call_id::{CallId, HAS_CALL_ACCOUNTING, MIN_SPLIT_LOOP_REQUEST_BYTES};
use crate::control::{ControlRequest, PowerOff};

/// The number of power losses before a file was opened. A descriptor works only in its own cycle:
/// the program that holds it would not have survived the power loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PowerCycle(pub u64);

/// A write request that begins inside the sector in which the previous one ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Continuation {
    /// Both requests belong to one call, so the sector never existed as the previous one left it.
    SameCall,
    /// The previous request may have been a part of the same call, or a whole call.
    UnknownCall,
}

/// The last sector of the latest write request, if the request ended inside it.
struct PartialSector {
    call: CallId,
    offset: u64,
    /// The whole sector, as reads return it.
    data: Bytes,
    request_end: u64,
    fua: bool,
}

type Observer = Box<dyn FnMut(&IoCommand, Option<Continuation>) + Send>;

pub struct ServedDisk {
    observer: Observer,
    backend: Box<dyn Backend>,
    seed: u64,
    crash_writer: CrashWriter,
    is_powered: bool,
    scheduled_power_off: Option<PowerOff>,
    /// Takes effect when the system call that wrote `partial_sector` has ended.
    deferred_power_off: Option<PowerOff>,
    partial_sector: Option<PartialSector>,
    /// Oldest first. They do not overlap.
    writes_in_flight: VecDeque<IoCommand>,
    /// Whether all writes come from a loop device that makes one call for each command. Its next
    /// call can then continue the same write of a program.
    has_loop_device: bool,
    /// The end of the latest write request, if that was long enough to be a part of a split write.
    long_request_end: Option<u64>,
    last_crash: Option<CrashSummary>,
    /// The last crash, if its record could not be written. The power stays off until it is.
    unrecorded_crash: Option<Crash>,
    /// The offsets of the writes that failed for lack of power and have not been retried.
    failed_offsets: HashSet<u64>,
}

impl<B: Backend + 'static> From<B> for ServedDisk {
    fn from(backend: B) -> Self {
        Self {
            observer: Box::new(|_, _| ()),
            backend: Box::new(backend),
            seed: 0,
            crash_writer: CrashWriter::new("."),
            is_powered: true,
            scheduled_power_off: None,
            deferred_power_off: None,
            partial_sector: None,
            writes_in_flight: VecDeque::new(),
            has_loop_device: false,
            long_request_end: None,
            last_crash: None,
            unrecorded_crash: None,
            failed_offsets: HashSet::new(),
        }
    }
}

impl ServedDisk {
    /// Crashes are numbered from 1, and derive their seeds from `seed` unless given one.
    pub fn new(model: DiskModel, seed: u64, crash_directory: &Path) -> io::Result<Self> {
        let backend = ModelBackend { model, spill_file: SpillFile::create_in(crash_directory)? };
        Ok(Self { seed, crash_writer: CrashWriter::new(crash_directory), ..Self::from(backend) })
    }

    /// `observer` sees each write and flush before it completes. The first sector of a write
    /// with a [`Continuation`] includes the bytes of the previous write.
    pub fn set_observer(
        &mut self,
        observer: impl FnMut(&IoCommand, Option<Continuation>) + Send + 'static,
    ) {
        self.observer = Box::new(observer);
    }

    /// Declares that only a loop device writes. Its calls can then be told apart without procfs,
    /// in which a container does not see the device's threads.
    pub fn assume_loop_device(&mut self) {
        self.has_loop_device = *HAS_CALL_ACCOUNTING;
    }

    pub fn has_loop_device(&self) -> bool {
        self.has_loop_device
    }

    pub fn is_powered(&self) -> bool {
        self.is_powered
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.backend.capacity_bytes()
    }

    pub fn power_cycle(&self) -> PowerCycle {
        PowerCycle(self.last_crash.as_ref().map_or(0, |crash| crash.id))
    }

    /// Returns the content of the control file.
    pub fn format_status(&self) -> String {
        format!(
            "{}\n",
            serde_json::json!({"is_powered": self.is_powered, "last_crash": self.last_crash})
        )
    }

    pub fn handle_request(&mut self, request: ControlRequest) -> Result<(), IoError> {
        self.scheduled_power_off = None;
        match request {
            ControlRequest::PowerOn => {
                self.record_crash()?;
                self.is_powered = true;
            }
            ControlRequest::PowerOff(_) if !self.is_powered => {}
            ControlRequest::PowerOff(request) if request.command_number.is_some() => {
                self.scheduled_power_off = Some(request);
            }
            ControlRequest::PowerOff(request) if self.partial_sector.is_some() => {
                self.deferred_power_off = Some(request);
            }
            ControlRequest::PowerOff(request) => self.power_off(None, request)?,
        }
        Ok(())
    }

    /// Returns whether a scheduled power loss will interrupt the next request.
    pub fn is_power_off_due(&self) -> bool {
        let request = self.scheduled_power_off.as_ref();
        request.is_some_and(|request| request.command_number == Some(NonZeroU64::MIN))
    }

    /// Returns whether a power loss is waiting for [`Self::finish_call`].
    pub fn has_deferred_power_off(&self) -> bool {
        self.deferred_power_off.is_some()
    }

    /// Returns whether a power loss was waiting.
    pub fn cancel_deferred_power_off(&mut self) -> bool {
        self.deferred_power_off.take().is_some()
    }

    /// Call when the system call of the latest write request is known to have ended.
    pub fn finish_call(&mut self) -> Result<(), IoError> {
        if let Some(PartialSector { offset, data, fua, .. }) = self.partial_sector.take() {
            self.backend.execute_command(IoCommand::Write { offset, data, fua })?;
        }
        self.deferred_power_off.take().map_or(Ok(()), |request| self.power_off(None, request))
    }

    /// Returns fewer than `length` bytes only at the end of the disk.
    pub fn read_bytes(
        &mut self,
        cycle: PowerCycle,
        offset: u64,
        length: u32,
    ) -> Result<Bytes, IoError> {
        self.check_power(cycle)?;
        let Some((aligned, range)) = self.align_range(offset, length.into()) else {
            return Ok(Bytes::new());
        };
        Ok(self.read_aligned(&aligned)?.slice(range))
    }

    /// Returns the number of bytes written. A partial sector becomes a write of the whole sector.
    /// `identify_call` is called only for a request that starts or ends inside a sector.
    pub fn write_bytes(
        &mut self,
        cycle: PowerCycle,
        offset: u64,
        data: &[u8],
        fua: bool,
        identify_call: impl FnOnce() -> CallId,
    ) -> Result<usize, IoError> {
        self.start_write((cycle, offset, data), fua, false, identify_call).map(|(length, _)| length)
    }

    /// Like [`Self::write_bytes`]. Also returns whether the write needs [`Self::complete_write`], which
    /// requires `may_stay_in_flight`. No read or write may overlap its sectors until then.
    pub(crate) fn start_write(
        &mut self,
        (cycle, offset, data): (PowerCycle, u64, &[u8]),
        fua: bool,
        may_stay_in_flight: bool,
        identify_call: impl FnOnce() -> CallId,
    ) -> Result<(usize, bool), IoError> {
        let call = LazyCell::new(identify_call);
        let is_continued = |sector: &PartialSector| {
            (sector.request_end, sector.fua) == (offset, fua)
                && (self.has_loop_device
                    || sector.call.is_asynchronous
                    || call.is_asynchronous
                    || sector.call.has_same_counters(&call))
        };
        let continuation = (self.partial_sector.as_ref())
            .filter(|sector| cycle == self.power_cycle() && is_continued(sector))
            .map(|sector| match call.is_unique && sector.call.has_same_counters(&call) {
                true => Continuation::SameCall,
                false => Continuation::UnknownCall,
            });
        let is_continuation = continuation.is_some();
        if !is_continuation {
            self.finish_call()?;
        }
        if let Err(error) = self.check_power(cycle) {
            // During a mount, XFS retries a failed write forever in an unkillable process. So a
            // retry is discarded with success, which promises nothing: every flush still fails.
            if !fua && self.failed_offsets.remove(&offset) {
                return Ok((data.len(), false));
            }
            self.failed_offsets.insert(offset);
            return Err(error);
        }
        let (aligned, range) =
            self.align_range(offset, data.len() as u64).ok_or(IoError::NoSpace)?;
        let data = &data[..range.len()];
        let mut payload = Bytes::from(if aligned.end - aligned.start == data.len() as u64 {
            data.to_vec()
        } else {
            let current = self.read_aligned(&aligned)?;
            [&current[..range.start], data, &current[range.end..]].concat()
        });
        let (unit_bytes, request_end) =
            (self.backend.atomic_unit().bytes(), offset + data.len() as u64);
        let (request_offset, mut offset, mut continuation) = (offset, aligned.start, continuation);
        if is_continuation && may_stay_in_flight && !fua && payload.len() as u64 > unit_bytes {
            // The next flush must cover the bytes of the previous request, so only the rest can wait.
            let write =
                IoCommand::Write { offset, data: payload.split_to(unit_bytes as usize), fua };
            (self.observer)(&write, continuation.take());
            self.backend.execute_command(write)?;
            offset += unit_bytes;
        }
        (self.observer)(&IoCommand::Write { offset, data: payload.clone(), fua }, continuation);
        let is_long = data.len() >= MIN_SPLIT_LOOP_REQUEST_BYTES;
        let previous_end =
            std::mem::replace(&mut self.long_request_end, is_long.then_some(request_end));
        let has_earlier_part =
            is_continuation || self.has_loop_device && previous_end == Some(request_offset);
        let is_loop_command =
            || self.has_loop_device || *HAS_CALL_ACCOUNTING && call.is_kernel_thread;
        let may_continue = request_end < aligned.end
            && !call.is_single_request
            && (is_long || has_earlier_part || !is_loop_command());
        self.partial_sector = may_continue.then(|| PartialSector {
            call: *call,
            offset: aligned.end - unit_bytes,
            data: payload.split_off(payload.len() - unit_bytes as usize),
            request_end,
            fua,
        });
        if is_continuation && fua {
            // The previous request may have been a whole call, whose bytes must survive, or a part
            // of this one, whose bytes must not survive alone. Only the joined sector satisfies both.
            if payload.is_empty() {
                return Ok((data.len(), false));
            }
            let data = payload.split_to(unit_bytes as usize);
            self.backend.execute_command(IoCommand::Write { offset, data, fua })?;
            offset += unit_bytes;
        }
        let command =
            (!payload.is_empty()).then_some(IoCommand::Write { offset, data: payload, fua });
        let is_in_flight = may_stay_in_flight && command.is_some() && continuation.is_none();
        match self.count_request(command)? {
            Some(command) if is_in_flight => self.writes_in_flight.push_back(command),
            Some(command) => _ = self.backend.execute_command(command)?,
            None => {}
        }
        Ok((data.len(), is_in_flight))
    }

    /// Completes the oldest write in flight, unless `cycle` has ended.
    pub(crate) fn complete_write(&mut self, cycle: PowerCycle) -> Result<(), IoError> {
        self.check_power(cycle)?;
        let write = self.writes_in_flight.pop_front().expect("a write is in flight");
        self.backend.execute_command(write).map(drop)
    }

    pub fn flush_cache(&mut self, cycle: PowerCycle) -> Result<(), IoError> {
        // The kernel holds the inode lock throughout a write call, and throughout an `fsync`.
        self.finish_call()?;
        self.long_request_end = None;
        self.check_power(cycle)?;
        (self.observer)(&IoCommand::Flush, None);
        self.count_request(Some(IoCommand::Flush))?;
        self.backend.execute_command(IoCommand::Flush).map(drop)
    }

    /// Counts one request towards a scheduled power loss, which leaves `command` in flight. Otherwise
    /// returns `command`.
    fn count_request(&mut self, command: Option<IoCommand>) -> Result<Option<IoCommand>, IoError> {
        if let Some(request) = &mut self.scheduled_power_off {
            request.command_number =
                request.command_number.and_then(|number| NonZeroU64::new(number.get() - 1));
        }
        if let Some(request) =
            self.scheduled_power_off.take_if(|request| request.command_number.is_none())
        {
            self.power_off(command, request)?;
            return Err(IoError::Failed(POWER_LOST.into()));
        }
        Ok(command)
    }

    fn power_off(&mut self, command: Option<IoCommand>, request: PowerOff) -> Result<(), IoError> {
        let crash_id = self.power_cycle().0 + 1;
        let seed = request.seed.unwrap_or(derive_seed(self.seed, crash_id));
        self.is_powered = false;
        self.partial_sector = None;
        self.failed_offsets.clear();
        let commands = self.writes_in_flight.drain(..).chain(command).collect();
        let crash = self.backend.power_off(commands, crash_id, seed, request.strategy)?;
        let CrashSummary { strategy, pending_write_count, lost_write_count, .. } = crash.summary;
        tracing::info!(crash_id, %strategy, pending_write_count, lost_write_count, "power lost");
        self.last_crash = Some(crash.summary.clone());
        self.unrecorded_crash = Some(crash);
        Ok(self.record_crash()?)
    }

    /// Writes the record of the last crash, if an earlier attempt failed.
    pub fn record_crash(&mut self) -> io::Result<()> {
        if let Some(crash) = &self.unrecorded_crash {
            self.crash_writer.write_crash(crash)?;
        }
        self.unrecorded_crash = None;
        Ok(())
    }

    fn check_power(&self, cycle: PowerCycle) -> Result<(), IoError> {
        let has_power = self.is_powered && cycle == self.power_cycle();
        if has_power { Ok(()) } else { Err(IoError::Failed(POWER_LOST.into())) }
    }

    fn read_aligned(&mut self, range: &Range<u64>) -> Result<Bytes, IoError> {
        let length = (range.end - range.start) as u32;
        let data = self.backend.execute_command(IoCommand::Read { offset: range.start, length })?;
        let sector = self.partial_sector.as_ref().filter(|sector| range.contains(&sector.offset));
        let Some(sector) = sector else { return Ok(data) };
        let start = (sector.offset - range.start) as usize;
        Ok([&data[..start], &sector.data, &data[start + sector.data.len()..]].concat().into())
    }

    /// Clips a byte range to the disk. Returns the enclosing aligned range and the position of the
    /// bytes within it, or `None` if no byte remains.
    pub(crate) fn align_range(
        &self,
        offset: u64,
        length: u64,
    ) -> Option<(Range<u64>, Range<usize>)> {
        let unit_bytes = self.backend.atomic_unit().bytes();
        let start = offset - offset % unit_bytes;
        let end = offset.saturating_add(length).min(self.capacity_bytes());
        (offset < end).then(|| {
            (
                start..end.next_multiple_of(unit_bytes),
                (offset - start) as usize..(end - start) as usize,
            )
        })
    }
}

/// The message of the one failure that is simulated, and therefore not logged.
pub const POWER_LOST: &str = "the disk has lost power";

#[cfg(test)]
mod tests {
    use flushline_disk::{AtomicUnit, Image};
    use tempfile::TempDir;

    use super::*;

    fn create_disk() -> (ServedDisk, TempDir) {
        let directory = TempDir::new().unwrap();
        let model = DiskModel::new(Image::new(8192), AtomicUnit::Bytes4096);
        (ServedDisk::new(model, 1, directory.path()).unwrap(), directory)
    }

    #[test]
    fn unaligned_writes_keep_their_neighbours_and_stop_at_the_capacity() {
        let (mut disk, _directory) = create_disk();
        let cycle = disk.power_cycle();
        assert_eq!(disk.write_bytes(cycle, 4094, b"abcd", false, CallId::default), Ok(4));
        assert_eq!(disk.write_bytes(cycle, 4095, b"X", false, CallId::default), Ok(1));
        assert_eq!(disk.read_bytes(cycle, 4093, 6).unwrap(), b"\0aXcd\0"[..]);
        assert_eq!(disk.write_bytes(cycle, 8190, b"abcd", false, CallId::default), Ok(2));
        assert_eq!(
            disk.write_bytes(cycle, 8192, b"cd", false, CallId::default),
            Err(IoError::NoSpace)
        );
        assert_eq!(disk.read_bytes(cycle, 8190, 100).unwrap(), b"ab"[..]);
        assert!(disk.read_bytes(cycle, 9000, 100).unwrap().is_empty());
    }

    #[test]
    fn scheduled_power_loss_interrupts_a_flush_and_invalidates_descriptors() {
        let (mut disk, _directory) = create_disk();
        let cycle = disk.power_cycle();
        disk.handle_request("power-off at=3 strategy=lose-all\r\n".parse().unwrap()).unwrap();
        disk.write_bytes(cycle, 4095, b"v", false, CallId::default).unwrap();
        disk.write_bytes(cycle, 4096, b"d", true, CallId::default).unwrap();
        assert!(disk.flush_cache(cycle).is_err());
        disk.handle_request(ControlRequest::PowerOn).unwrap();
        let results = [false, true, false]
            .map(|fua| disk.write_bytes(cycle, 4095, b"x", fua, CallId::default).is_ok());
        assert_eq!(results, [false, false, true], "only a retry without FUA succeeds");
        assert!(disk.flush_cache(cycle).is_err());
        assert_eq!(disk.read_bytes(disk.power_cycle(), 4095, 2).unwrap(), b"\0d"[..]);
    }

    /// VERDICT-48.
    #[test]
    fn power_loss_keeps_any_subset_of_the_writes_in_flight_even_after_a_flush() {
        let states = HashSet::<_>::from_iter((0..32).map(|seed| {
            let (mut disk, _directory) = create_disk();
            let cycle = disk.power_cycle();
            for (offset, fua) in [(0, true), (4096, false)] {
                let write = (cycle, offset, &[1; 4096][..]);
                assert_eq!(disk.start_write(write, fua, true, CallId::default), Ok((4096, true)));
            }
            disk.flush_cache(cycle).unwrap();
            let request = format!("power-off strategy=uniform seed={seed}");
            disk.handle_request(request.parse().unwrap()).unwrap();
            disk.handle_request(ControlRequest::PowerOn).unwrap();
            assert!(disk.complete_write(cycle).is_err());
            disk.read_bytes(disk.power_cycle(), 4095, 2).unwrap()
        }));
        assert_eq!(states.len(), 4);
    }

    /// VERDICT-26: the failure to record a scheduled power loss was only logged.
    #[test]
    fn power_stays_off_until_the_crash_is_recorded() {
        let (mut disk, directory) = create_disk();
        let path = flushline_disk::get_crash_path(directory.path(), 1);
        std::fs::create_dir(&path).unwrap();
        disk.handle_request("power-off at=1".parse().unwrap()).unwrap();
        assert!(disk.flush_cache(disk.power_cycle()).is_err());
        assert!(disk.handle_request(ControlRequest::PowerOn).is_err() && !disk.is_powered());
        std::fs::remove_dir(&path).unwrap();
        disk.handle_request(ControlRequest::PowerOn).unwrap();
        assert_eq!(flushline_disk::read_crash(&path).unwrap().summary.id, 1);
    }

    /// Writes 8,192 bytes as requests of 1,500, and returns the number of new bytes in each sector
    /// after a power loss during request `request_number`.
    fn crash_during_requests(
        request_number: u64,
        seed: u64,
        fua: bool,
        has_one_call: bool,
    ) -> Vec<usize> {
        let (mut disk, _directory) = create_disk();
        let cycle = disk.power_cycle();
        let request = format!("power-off at={request_number} strategy=uniform seed={seed}");
        disk.handle_request(request.parse().unwrap()).unwrap();
        let result = (0..).zip([1; 8192].chunks(1500)).try_for_each(|(index, data)| {
            let finished_write_count = if has_one_call { 0 } else { index };
            let call = CallId { thread_id: 1, finished_write_count, ..CallId::default() };
            disk.write_bytes(cycle, index * 1500, data, fua, || call).map(drop)
        });
        if result.is_ok() {
            disk.handle_request("power-off".parse().unwrap()).unwrap();
        }
        disk.handle_request(ControlRequest::PowerOn).unwrap();
        let image = disk.read_bytes(disk.power_cycle(), 0, 8192).unwrap();
        image.chunks(4096).map(|sector| sector.iter().filter(|byte| **byte == 1).count()).collect()
    }

    #[test]
    fn a_split_call_never_tears_a_sector() {
        for (request_number, fua) in (1..=7).flat_map(|number| [(number, false), (number, true)]) {
            for seed in 0..8 {
                let counts = crash_during_requests(request_number, seed, fua, true);
                assert!(counts.iter().all(|count| [0, 4096].contains(count)), "{counts:?}");
            }
        }
    }

    #[test]
    fn separate_calls_leave_every_version_of_a_sector() {
        let counts = (0..40).map(|seed| crash_during_requests(5, seed, false, false)[0]);
        assert_eq!(HashSet::from_iter(counts), HashSet::from([0, 1500, 3000, 4096]));
        assert_eq!(crash_during_requests(2, 0, true, false), [1500, 0]);
    }

    /// VERDICT-51.
    #[test]
    fn long_commands_of_a_loop_device_are_joined_only_if_that_device_is_assumed() {
        for is_assumed in [false, true] {
            let directory = TempDir::new().unwrap();
            let model = DiskModel::new(Image::new(1 << 20), AtomicUnit::Bytes4096);
            let mut disk = ServedDisk::new(model, 1, directory.path()).unwrap();
            disk.has_loop_device = is_assumed;
            let (sender, receiver) = std::sync::mpsc::channel();
            disk.set_observer(move |_, continuation| sender.send(continuation).unwrap());
            let data = [1; MIN_SPLIT_LOOP_REQUEST_BYTES + 512];
            for offset in [0, data.len() as u64] {
                let submitted_bytes = offset + data.len() as u64;
                let call = CallId {
                    submitted_bytes,
                    is_unique: true,
                    is_kernel_thread: true,
                    ..CallId::default()
                };
                disk.write_bytes(disk.power_cycle(), offset, &data, false, || call).unwrap();
            }
            let expected = [None, is_assumed.then_some(Continuation::UnknownCall)];
            assert_eq!(Vec::from_iter(receiver.try_iter()), expected);
        }
    }

    #[test]
    fn invalid_requests_name_the_accepted_values() {
        let cases = [
            ("reboot", "power-on"),
            ("power-off at=0", "positive"),
            ("power-off strategy=x", "lose-all"),
        ];
        for (request, expected) in cases {
            assert!(request.parse::<ControlRequest>().unwrap_err().contains(expected));
        }
    }
}
