//! File reads, writes and `fsync` as commands of a [`DiskModel`], one at a time.

use std::collections::HashSet;
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use flushline_disk::{
    BlockDevice, CrashSummary, CrashWriter, DiskModel, IoCommand, IoError, SpillFile,
};
use flushline_random::derive_seed;

use crate::control::{ControlRequest, PowerOff};

/// Older deltas of the image move to the spill file.
const MAX_RESIDENT_BYTES: u64 = 256 << 20;

/// The number of power losses before a file was opened. A descriptor works only in its own cycle:
/// the program that holds it would not have survived the power loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PowerCycle(pub u64);

pub struct ServedDisk {
    model: DiskModel,
    seed: u64,
    crash_writer: CrashWriter,
    spill_file: SpillFile,
    is_powered: bool,
    scheduled_power_off: Option<PowerOff>,
    last_crash: Option<CrashSummary>,
    /// The offsets of the writes that failed for lack of power and have not been retried.
    failed_offsets: HashSet<u64>,
}

impl ServedDisk {
    /// Crashes are numbered from 1, and derive their seeds from `seed` unless given one.
    pub fn new(model: DiskModel, seed: u64, crash_directory: &Path) -> io::Result<Self> {
        Ok(Self {
            model,
            seed,
            crash_writer: CrashWriter::new(crash_directory),
            spill_file: SpillFile::create_in(crash_directory)?,
            is_powered: true,
            scheduled_power_off: None,
            last_crash: None,
            failed_offsets: HashSet::new(),
        })
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.model.capacity_bytes()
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
            ControlRequest::PowerOn => self.is_powered = true,
            ControlRequest::PowerOff(_) if !self.is_powered => {}
            ControlRequest::PowerOff(request) if request.command_number.is_some() => {
                self.scheduled_power_off = Some(request);
            }
            ControlRequest::PowerOff(request) => self.power_off(request)?,
        }
        Ok(())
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
    pub fn write_bytes(
        &mut self,
        cycle: PowerCycle,
        offset: u64,
        data: &[u8],
        fua: bool,
    ) -> Result<usize, IoError> {
        if let Err(error) = self.check_power(cycle) {
            // During a mount, XFS retries a failed write forever in an unkillable process. So a
            // retry is discarded with success, which promises nothing: every flush still fails.
            if !fua && self.failed_offsets.remove(&offset) {
                return Ok(data.len());
            }
            self.failed_offsets.insert(offset);
            return Err(error);
        }
        let (aligned, range) =
            self.align_range(offset, data.len() as u64).ok_or(IoError::NoSpace)?;
        let data = &data[..range.len()];
        let payload = if aligned.end - aligned.start == data.len() as u64 {
            data.to_vec()
        } else {
            let current = self.read_aligned(&aligned)?;
            [&current[..range.start], data, &current[range.end..]].concat()
        };
        self.execute_command(IoCommand::Write {
            offset: aligned.start,
            data: payload.into(),
            fua,
        })?;
        Ok(data.len())
    }

    pub fn flush_cache(&mut self, cycle: PowerCycle) -> Result<(), IoError> {
        self.check_power(cycle)?;
        self.execute_command(IoCommand::Flush)
    }

    fn execute_command(&mut self, command: IoCommand) -> Result<(), IoError> {
        let (id, cycle) = (self.model.submit(command)?, self.power_cycle());
        if let Some(request) = self.scheduled_power_off {
            let command_number =
                request.command_number.and_then(|number| NonZeroU64::new(number.get() - 1));
            self.handle_request(ControlRequest::PowerOff(PowerOff { command_number, ..request }))?;
            self.check_power(cycle)?;
        }
        self.model.complete(id)?;
        Ok(self.model.spill_deltas(&self.spill_file, MAX_RESIDENT_BYTES)?)
    }

    fn power_off(&mut self, request: PowerOff) -> io::Result<()> {
        let crash_id = self.power_cycle().0 + 1;
        let seed = request.seed.unwrap_or(derive_seed(self.seed, crash_id));
        self.is_powered = false;
        self.failed_offsets.clear();
        let crash = self.model.power_off(crash_id, seed, request.strategy)?;
        let CrashSummary { strategy, pending_write_count, lost_write_count, .. } = crash.summary;
        tracing::info!(crash_id, %strategy, pending_write_count, lost_write_count, "power lost");
        self.last_crash = Some(crash.summary.clone());
        self.crash_writer.write_crash(&crash).map(drop)
    }

    fn check_power(&self, cycle: PowerCycle) -> Result<(), IoError> {
        let has_power = self.is_powered && cycle == self.power_cycle();
        if has_power { Ok(()) } else { Err(IoError::Failed(POWER_LOST.into())) }
    }

    fn read_aligned(&mut self, range: &Range<u64>) -> Result<Bytes, IoError> {
        let length = (range.end - range.start) as u32;
        self.model.execute_command(IoCommand::Read { offset: range.start, length })
    }

    /// Clips a byte range to the disk. Returns the enclosing aligned range and the position of the
    /// bytes within it, or `None` if no byte remains.
    fn align_range(&self, offset: u64, length: u64) -> Option<(Range<u64>, Range<usize>)> {
        let unit_bytes = self.model.atomic_unit().bytes();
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
        assert_eq!(disk.write_bytes(cycle, 4094, b"abcd", false), Ok(4));
        assert_eq!(disk.write_bytes(cycle, 4095, b"X", false), Ok(1));
        assert_eq!(disk.read_bytes(cycle, 4093, 6).unwrap(), b"\0aXcd\0"[..]);
        assert_eq!(disk.write_bytes(cycle, 8190, b"abcd", false), Ok(2));
        assert_eq!(disk.write_bytes(cycle, 8192, b"cd", false), Err(IoError::NoSpace));
        assert_eq!(disk.read_bytes(cycle, 8190, 100).unwrap(), b"ab"[..]);
        assert!(disk.read_bytes(cycle, 9000, 100).unwrap().is_empty());
    }

    #[test]
    fn scheduled_power_loss_interrupts_a_flush_and_invalidates_descriptors() {
        let (mut disk, _directory) = create_disk();
        let cycle = disk.power_cycle();
        disk.handle_request("power-off at=3 strategy=lose-all\r\n".parse().unwrap()).unwrap();
        disk.write_bytes(cycle, 4095, b"v", false).unwrap();
        disk.write_bytes(cycle, 4096, b"d", true).unwrap();
        assert!(disk.flush_cache(cycle).is_err());
        disk.handle_request(ControlRequest::PowerOn).unwrap();
        let results =
            [false, true, false].map(|fua| disk.write_bytes(cycle, 4095, b"x", fua).is_ok());
        assert_eq!(results, [false, false, true], "only a retry without FUA succeeds");
        assert!(disk.flush_cache(cycle).is_err());
        assert_eq!(disk.read_bytes(disk.power_cycle(), 4095, 2).unwrap(), b"\0d"[..]);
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
