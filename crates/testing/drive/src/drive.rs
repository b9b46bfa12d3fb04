//! A [`DiskModel`] with time and faults. It has no clock, thread or socket.
//!
//! A command takes effect in the model at the moment its completion becomes available, and its
//! event is queued at the same moment. Drivers record events before they deliver completions.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;

use flushline_disk::{
    AtomicUnit, CommandId, Crash, DiskModel, Image, IoCommand, IoCompletion, IoError, IoId,
    IoRequest, SpillFile, Strategy,
};
use flushline_faults::Mutant;
use flushline_history::DiskEvent;
use flushline_protocol::Timestamp;
use flushline_random::Random;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::Latency;
use crate::damage::{ReadTracker, SectorDamage};
use crate::report::{describe_crash, describe_read, describe_submission};
use crate::ring::Delegation;

/// Further commands fail with [`IoError::InvalidCommand`].
const MAX_COMMANDS_IN_FLIGHT: usize = 1 << 16;

/// The host completes about this many writes before a trigger itself, so as to stop at the exact one.
const TRIGGER_MARGIN_WRITES: u64 = 512;

/// The due time of a command whose completion the server's end of the link decides.
const DELEGATED: Timestamp = Timestamp(u64::MAX);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriveConfig {
    pub atomic_unit: AtomicUnit,
    /// Of flushes and FUA writes.
    pub flush_latency: Latency,
    /// Of reads and other writes. A host avoids most wakeups only if it is zero.
    pub transfer_latency: Latency,
    pub seed: u64,
}

/// A power loss ends stalls, blocked reads, withholding, flush failures and a full disk; a process
/// kill does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DriveFault {
    /// No flush or FUA write completes. Other commands do.
    StallFlushes,
    ResumeFlushes,
    /// Nothing completes from the moment that at least this many writes are pending; 0 means now.
    WithholdCompletions {
        min_pending_write_count: u64,
    },
    /// Ends withholding, or cancels its trigger.
    ReleaseCompletions,
    /// On a drive that has never had a flush, such as a witness's, a write with FUA fails instead.
    FailNextFlush,
    /// See [`DiskModel::fail_flush_dropping_writes`].
    FailNextFlushDroppingWrites,
    CancelFlushFailure,
    /// While true, writes fail with [`IoError::NoSpace`].
    SetFull(bool),
    /// Until `SetFull(false)`, and across power losses, commands fail with [`IoError::NoSpace`] if
    /// they reach beyond everything that was reserved or written before.
    FillHost,
    /// No read completes. Other commands do.
    BlockReads,
    ResumeReads,
    /// Inverts a sector that was durably written since the last power loss, or else sector 0.
    CorruptSector {
        seed: u64,
    },
    /// Without `sector`, damages one that was read recently, or else one as `CorruptSector` does.
    DamageSector {
        damage: SectorDamage,
        sector: Option<u64>,
        seed: u64,
    },
    /// Keeps the durable image for `RestoreSavedImage`.
    SaveImage,
    /// Replaces the content with the saved image, or else the initial one. No process may be attached.
    RestoreSavedImage,
    /// Replaces the content with zeros. No process may be attached.
    Erase,
    /// Zeroes the first `percent` of the log that was written since `SaveImage` or a wrap of the ring.
    ZeroLog {
        percent: u8,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriveStatus {
    pub is_powered: bool,
    pub is_withholding: bool,
    /// The submitted writes that are not durable.
    pub pending_write_count: u64,
}

#[derive(Clone, Default, PartialEq)]
struct ActiveFaults {
    is_stalled: bool,
    blocks_reads: bool,
    /// Pending writes cannot decrease while nothing completes, so once met, this stays met.
    withholding_threshold: Option<u64>,
    fails_next_flush: bool,
    drops_writes_of_next_flush: bool,
    is_full: bool,
    is_host_full: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CommandKind {
    Read { sector: u64, is_readable: bool },
    Write,
    Flush,
    Reserve,
}

/// Commands in flight by due time.
type Schedule = BTreeMap<(Timestamp, CommandId), (IoId, CommandKind)>;

/// After a batch of inputs and at [`Drive::next_deadline`], call [`Drive::advance`], then drain
/// [`Drive::poll_event`], then [`Drive::poll_completion`]. Methods return an [`io::Error`] only if a
/// file behind the image fails.
#[derive(Clone)]
pub struct Drive {
    config: DriveConfig,
    random: Random,
    model: DiskModel,
    power_on_image: Image,
    saved_image: Image,
    /// See [`DriveFault::ZeroLog`].
    log_sectors: Range<u64>,
    /// The dirty sectors of the last power loss. The checker verifies every read of them.
    crashed_sectors: RangeSet<u64>,
    is_powered: bool,
    has_had_flush: bool,
    faults: ActiveFaults,
    allocated_offset: u64,
    read_tracker: ReadTracker,
    transfers: Schedule,
    flushes: Schedule,
    events: VecDeque<DiskEvent>,
    completions: VecDeque<IoCompletion>,
}

impl Drive {
    /// Returns a powered drive.
    pub fn new(config: DriveConfig, image: Image) -> Self {
        Self {
            config,
            random: Random::new(config.seed),
            power_on_image: image.clone(),
            saved_image: image.clone(),
            log_sectors: 0..0,
            crashed_sectors: RangeSet::new(),
            model: DiskModel::new(image, config.atomic_unit).with_destaging_seed(config.seed),
            is_powered: true,
            has_had_flush: false,
            faults: ActiveFaults::default(),
            allocated_offset: 0,
            read_tracker: ReadTracker::default(),
            transfers: Schedule::new(),
            flushes: Schedule::new(),
            events: VecDeque::new(),
            completions: VecDeque::new(),
        }
    }

    /// A clone of the model reads the current content, cache included, without affecting the drive.
    pub fn model(&self) -> &DiskModel {
        &self.model
    }

    pub fn get_status(&self) -> DriveStatus {
        let pending_write_count = self.model.pending_write_count() as u64;
        let threshold = self.faults.withholding_threshold;
        let is_withholding = threshold.is_some_and(|threshold| pending_write_count >= threshold);
        DriveStatus { is_powered: self.is_powered, is_withholding, pending_write_count }
    }

    /// Without power, the request is dropped silently.
    pub fn submit(&mut self, now: Timestamp, request: IoRequest) {
        if self.is_powered
            && let Err(error) = self.start_command(now, &request)
        {
            self.completions.push_back(IoCompletion { id: request.id, result: Err(error) });
        }
    }

    /// Completes the commands that are due.
    pub fn advance(&mut self, now: Timestamp) {
        while let Some(key @ (_, id)) = self.find_next_command().filter(|(due, _)| *due <= now) {
            let waits_for_medium = self.flushes.contains_key(&key);
            let command = self.transfers.remove(&key).or_else(|| self.flushes.remove(&key));
            let (io_id, kind) = command.expect("the next command is in a schedule");
            self.has_had_flush |= kind == CommandKind::Flush;
            let is_flush = kind == CommandKind::Flush || waits_for_medium && !self.has_had_flush;
            let error = match kind {
                CommandKind::Read { is_readable: false, .. } => {
                    Some(IoError::Failed("injected read error".into()))
                }
                CommandKind::Write if self.faults.is_full => Some(IoError::NoSpace),
                _ if is_flush && std::mem::take(&mut self.faults.fails_next_flush) => {
                    Some(IoError::Failed("injected flush failure".into()))
                }
                _ => None,
            };
            let result = if kind == CommandKind::Flush
                && std::mem::take(&mut self.faults.drops_writes_of_next_flush)
            {
                self.events.push_back(DiskEvent::FlushFailedDroppingWrites { id: id.0 });
                self.model.fail_flush_dropping_writes(id);
                Err(IoError::Failed("injected write-back failure".into()))
            } else {
                self.end_command(id, kind, error)
            };
            self.completions.push_back(IoCompletion { id: io_id, result });
        }
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        self.find_next_command().map(|(due, _)| due)
    }

    pub fn poll_event(&mut self) -> Option<DiskEvent> {
        self.events.pop_front()
    }

    pub fn poll_completion(&mut self) -> Option<IoCompletion> {
        self.completions.pop_front()
    }

    pub fn apply_fault(&mut self, fault: DriveFault) -> io::Result<()> {
        match fault {
            DriveFault::StallFlushes => self.faults.is_stalled = true,
            DriveFault::ResumeFlushes => self.faults.is_stalled = false,
            DriveFault::WithholdCompletions { min_pending_write_count } => {
                self.faults.withholding_threshold = Some(min_pending_write_count);
            }
            DriveFault::ReleaseCompletions => self.faults.withholding_threshold = None,
            DriveFault::CancelFlushFailure => {
                self.faults.fails_next_flush = false;
                self.faults.drops_writes_of_next_flush = false;
            }
            DriveFault::FailNextFlush => self.faults.fails_next_flush = true,
            DriveFault::FailNextFlushDroppingWrites => {
                self.faults.drops_writes_of_next_flush = true
            }
            DriveFault::SetFull(is_full) => {
                self.faults.is_full = is_full;
                self.faults.is_host_full &= is_full;
            }
            DriveFault::FillHost => self.faults.is_host_full = true,
            DriveFault::CorruptSector { seed } => {
                self.damage_sector(SectorDamage::Inverted, None, seed)?
            }
            DriveFault::DamageSector { damage, sector, seed } => {
                let recent_sector = self.read_tracker.sample_recent_sector(&mut Random::new(seed));
                self.damage_sector(damage, sector.or(recent_sector), seed)?
            }
            DriveFault::BlockReads => self.faults.blocks_reads = true,
            DriveFault::ResumeReads => self.faults.blocks_reads = false,
            DriveFault::SaveImage => {
                (self.saved_image, self.log_sectors) = (self.model.durable_image().clone(), 0..0)
            }
            DriveFault::ZeroLog { percent } => {
                let Range { start, end } = self.log_sectors;
                for sector in start..start + (end - start) * u64::from(percent.min(100)) / 100 {
                    self.events.push_back(DiskEvent::Corrupted { sector });
                    self.model.zero_sector(sector);
                }
            }
            DriveFault::RestoreSavedImage => self.replace_image(self.saved_image.clone()),
            DriveFault::Erase => self.replace_image(Image::new(self.saved_image.capacity_bytes())),
        }
        Ok(())
    }

    /// Ends the commands of a dead process before the next one attaches. Its writes stay in the
    /// cache, volatile; its flushes cover nothing; none of its completions is delivered.
    pub fn fence_process(&mut self) {
        let commands = std::mem::take(&mut self.transfers).into_iter();
        for ((_, id), (_, kind)) in commands.chain(std::mem::take(&mut self.flushes)) {
            let error = (kind != CommandKind::Write).then(|| IoError::Failed("fenced".into()));
            // The result has no recipient.
            let _ = self.end_command(id, kind, error);
        }
        self.completions.clear();
    }

    /// Cuts the trace and takes one crash state. Without a `strategy`, `seed` draws one.
    pub fn power_off(
        &mut self,
        crash_id: u64,
        seed: u64,
        strategy: Option<Strategy>,
    ) -> io::Result<Crash> {
        let written_sectors = self.model.list_written_sectors();
        let crash = self.model.power_off(crash_id, seed, strategy)?;
        if Mutant::CacheSurvivesPowerLoss.is_active() {
            self.model
                .replace_image(crash.build_image(&crash.window.sample_state(Strategy::KeepAll, 0)));
        }
        self.crashed_sectors =
            crash.window.writes().iter().map(|write| write.sectors.clone()).collect();
        self.is_powered = false;
        self.faults = ActiveFaults { is_host_full: self.faults.is_host_full, ..Default::default() };
        self.transfers.clear();
        self.flushes.clear();
        self.completions.clear();
        let power_on_image = std::mem::replace(&mut self.power_on_image, crash.image.clone());
        self.events.push_back(describe_crash(&crash, &power_on_image, written_sectors)?);
        Ok(crash)
    }

    pub fn power_on(&mut self) {
        self.is_powered = true;
    }

    /// See [`Image::spill_deltas`].
    pub fn spill_deltas(&mut self, file: &SpillFile, max_resident_bytes: u64) -> io::Result<()> {
        self.model.spill_deltas(file, max_resident_bytes)
    }

    /// Returns the valid commands that would succeed with no delay but the flush latency. Under a
    /// fault, only the writes that fill a large window are delegated.
    pub(crate) fn select_delegation(&self) -> Delegation {
        let can_delegate = self.config.transfer_latency == Latency::ZERO
            && self.model.pending_bytes() <= flushline_disk::DEFAULT_CACHE_BYTES
            && self.transfers.len() + self.flushes.len() < MAX_COMMANDS_IN_FLIGHT / 2;
        let distant_threshold = self.model.pending_write_count() as u64 + TRIGGER_MARGIN_WRITES;
        match self.faults {
            _ if !can_delegate => Delegation::Nothing,
            _ if self.faults == ActiveFaults::default() => Delegation::WritesAndFlushes,
            ActiveFaults {
                withholding_threshold: Some(threshold),
                is_full: false,
                is_host_full: false,
                ..
            } if threshold > distant_threshold => Delegation::Writes,
            _ => Delegation::Nothing,
        }
    }

    /// Applies submissions and completions that the server has already seen.
    pub(crate) fn apply_delegated(
        &mut self,
        submitted: &[IoRequest],
        completed: &[IoId],
    ) -> Result<(), IoError> {
        submitted.iter().try_for_each(|request| self.start_command(DELEGATED, request))?;
        for io_id in completed {
            let delegated_keys = (DELEGATED, CommandId::INITIAL)..;
            let ((_, id), (_, kind)) = [&mut self.transfers, &mut self.flushes]
                .into_iter()
                .find_map(|schedule| {
                    schedule.extract_if(delegated_keys.clone(), |_, (id, _)| id == io_id).next()
                })
                .ok_or_else(|| IoError::InvalidCommand(format!("{io_id:?} is not in flight")))?;
            self.end_command(id, kind, None)?;
        }
        Ok(())
    }

    /// Takes over the delegated flushes and FUA writes. Other delegated writes are never left in flight.
    pub(crate) fn reclaim_delegated(&mut self, now: Timestamp) {
        for ((_, id), command) in self.flushes.split_off(&(DELEGATED, CommandId::INITIAL)) {
            let due = now + self.config.flush_latency.sample_duration(&mut self.random);
            self.flushes.insert((due, id), command);
        }
    }

    fn start_command(&mut self, now: Timestamp, request: &IoRequest) -> Result<(), IoError> {
        if self.transfers.len() + self.flushes.len() >= MAX_COMMANDS_IN_FLIGHT {
            let message = format!("{MAX_COMMANDS_IN_FLIGHT} commands are already in flight");
            return Err(IoError::InvalidCommand(message));
        }
        self.allocate_space(&request.command)?;
        let id = self.model.submit(request.command.clone())?;
        self.events.extend(describe_submission(self.config.atomic_unit, id, &request.command));
        let unit_bytes = self.config.atomic_unit.bytes();
        let to_sectors = |offset, length| offset / unit_bytes..(offset + length) / unit_bytes;
        let (kind, waits_for_medium) = match request.command {
            IoCommand::Read { offset, length } | IoCommand::DirectRead { offset, length } => {
                let is_readable = self.read_tracker.record_read(to_sectors(offset, length.into()));
                (CommandKind::Read { sector: offset / unit_bytes, is_readable }, false)
            }
            IoCommand::Write { offset, ref data, fua } => {
                let sectors = to_sectors(offset, data.len() as u64);
                if let Some(DiskEvent::WriteSubmitted { mark: Some(_), .. }) = self.events.back() {
                    let Range { start, end } = self.log_sectors;
                    let is_contiguous = (start..=end).contains(&sectors.start);
                    self.log_sectors =
                        if is_contiguous { start..sectors.end } else { sectors.clone() };
                }
                self.read_tracker.record_write(sectors);
                (CommandKind::Write, fua)
            }
            IoCommand::Flush => (CommandKind::Flush, true),
            IoCommand::Reserve { .. } | IoCommand::Release { .. } => (CommandKind::Reserve, false),
        };
        let (schedule, latency) = if waits_for_medium {
            (&mut self.flushes, self.config.flush_latency)
        } else {
            (&mut self.transfers, self.config.transfer_latency)
        };
        schedule.insert((now + latency.sample_duration(&mut self.random), id), (request.id, kind));
        Ok(())
    }

    fn allocate_space(&mut self, command: &IoCommand) -> Result<(), IoError> {
        let end_offset = match command {
            IoCommand::Write { offset, data, .. } => offset.saturating_add(data.len() as u64),
            IoCommand::Reserve { end_offset } => *end_offset,
            IoCommand::Release { start_offset } => {
                self.allocated_offset = self.allocated_offset.min(*start_offset);
                0
            }
            IoCommand::Read { .. } | IoCommand::DirectRead { .. } | IoCommand::Flush => 0,
        };
        if self.faults.is_host_full && end_offset > self.allocated_offset {
            return Err(IoError::NoSpace);
        }
        self.allocated_offset = self.allocated_offset.max(end_offset);
        Ok(())
    }

    fn find_next_command(&self) -> Option<(Timestamp, CommandId)> {
        if self.get_status().is_withholding {
            return None;
        }
        let next_flush = self.flushes.keys().next().filter(|_| !self.faults.is_stalled);
        let mut transfers = self.transfers.iter();
        let is_blocked =
            |kind| self.faults.blocks_reads && matches!(kind, CommandKind::Read { .. });
        let next_transfer = transfers.find(|(_, (_, kind))| !is_blocked(*kind)).map(|(key, _)| key);
        next_transfer.into_iter().chain(next_flush).min().copied()
    }

    fn end_command(
        &mut self,
        id: CommandId,
        kind: CommandKind,
        error: Option<IoError>,
    ) -> Result<bytes::Bytes, IoError> {
        if matches!(kind, CommandKind::Write | CommandKind::Flush) {
            self.events.push_back(DiskEvent::Completed { id: id.0, is_success: error.is_none() });
        }
        if let Some(error) = error {
            self.model.fail(id);
            return Err(error);
        }
        let data = self.model.complete(id)?;
        if let CommandKind::Read { sector, .. } = kind {
            self.events.extend(describe_read(
                self.config.atomic_unit,
                sector,
                &data,
                &self.crashed_sectors,
            ));
        }
        Ok(data)
    }

    /// Swaps the medium for one with the content `image`.
    pub fn replace_image(&mut self, image: Image) {
        self.fence_process();
        self.power_on_image = image.clone();
        self.model.replace_image(image);
        self.read_tracker = ReadTracker::default();
        self.events.push_back(DiskEvent::Replaced);
    }

    /// Like [`Self::replace_image`], with the content of another replica's drive. That may be blank.
    pub fn insert_foreign_image(&mut self, image: Image, has_other_owner: impl Fn(&Image) -> bool) {
        let event = has_other_owner(&image).then_some(DiskEvent::Foreign);
        self.replace_image(image);
        self.events.extend(event);
    }

    fn damage_sector(
        &mut self,
        damage: SectorDamage,
        sector: Option<u64>,
        seed: u64,
    ) -> io::Result<()> {
        let sector = sector.or_else(|| self.sample_durable_sector(seed)).unwrap_or(0);
        let bit_count = 8 * self.config.atomic_unit.bytes();
        let bits = match damage {
            SectorDamage::Inverted => 0..bit_count,
            SectorDamage::FlippedBit => seed % bit_count..seed % bit_count + 1,
            SectorDamage::Unreadable => {
                self.read_tracker.unreadable_sectors.insert(sector);
                0..0
            }
        };
        self.events.push_back(DiskEvent::Corrupted { sector });
        self.model.corrupt_sector(sector, bits)
    }

    fn sample_durable_sector(&self, seed: u64) -> Option<u64> {
        let list_sectors = || {
            let ranges = self.model.list_written_sectors();
            ranges.filter(|(_, id)| *id != CommandId::INITIAL).flat_map(|(range, _)| range)
        };
        list_sectors().nth(Random::new(seed).sample_index(list_sectors().count().max(1)))
    }
}
