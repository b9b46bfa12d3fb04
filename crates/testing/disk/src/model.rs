//! A disk with a volatile write-back cache. It has no clock: the caller decides when each command
//! completes.
//!
//! The medium holds exactly the durable versions. Everything newer stays in the cache until a flush
//! covers it or the full cache destages it, so a crash state is the medium plus a choice of cached sectors.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use flushline_random::derive_seed;
use rangemap::RangeMap;

use crate::tracker::{Tracker, Write};
use crate::{
    AtomicUnit, BlockDevice, CommandId, Crash, Image, IoCommand, IoError, SpillFile, Strategy,
    Window,
};

/// The size of the pending payloads above which the cache destages completed writes.
pub const DEFAULT_CACHE_BYTES: u64 = 1 << 30;
/// A write is rejected above this size, which only writes in flight and failed writes can reach.
pub const MAX_PENDING_BYTES: u64 = DEFAULT_CACHE_BYTES + DEFAULT_CACHE_BYTES / 2;
/// One pass over a full cache destages each completed write with a probability of 1 in this number.
const DESTAGING_DIVISOR: u64 = 16;

#[derive(Clone)]
pub struct DiskModel {
    unit: AtomicUnit,
    medium: Image,
    tracker: Tracker,
    /// The newest completed write of each sector, unless that write is durable.
    cached_writes: RangeMap<u64, CommandId>,
    reads_in_flight: BTreeMap<CommandId, Range<u64>>,
    cache_bytes: u64,
    /// Selects the writes of the next destaging pass.
    destaging_seed: u64,
}

impl DiskModel {
    pub fn new(image: Image, unit: AtomicUnit) -> Self {
        Self {
            unit,
            medium: image,
            tracker: Tracker::default(),
            cached_writes: RangeMap::new(),
            reads_in_flight: BTreeMap::new(),
            cache_bytes: DEFAULT_CACHE_BYTES,
            destaging_seed: 0,
        }
    }

    /// `cache_bytes` is limited to [`DEFAULT_CACHE_BYTES`].
    pub fn with_cache_bytes(self, cache_bytes: u64) -> Self {
        Self { cache_bytes: cache_bytes.min(DEFAULT_CACHE_BYTES), ..self }
    }

    /// `destaging_seed` selects the writes that leave a full cache. The default is 0.
    pub fn with_destaging_seed(self, destaging_seed: u64) -> Self {
        Self { destaging_seed, ..self }
    }

    pub fn atomic_unit(&self) -> AtomicUnit {
        self.unit
    }

    /// The image that remains if every pending write is lost.
    pub fn durable_image(&self) -> &Image {
        &self.medium
    }

    /// The number of submitted writes that are not durable.
    pub fn pending_write_count(&self) -> usize {
        self.tracker.pending_write_count()
    }

    /// The total payload of the pending writes.
    pub fn pending_bytes(&self) -> u64 {
        self.tracker.pending_bytes()
    }

    /// Starts a command. A rejected command has no effect.
    pub fn submit(&mut self, command: IoCommand) -> Result<CommandId, IoError> {
        command.validate(self.unit, self.medium.capacity_bytes())?;
        let unit_bytes = self.unit.bytes();
        let to_sectors =
            |offset: u64, length: u64| offset / unit_bytes..(offset + length) / unit_bytes;
        match command {
            IoCommand::Read { offset, length } | IoCommand::DirectRead { offset, length } => {
                let id = self.tracker.allocate_id();
                self.reads_in_flight.insert(id, to_sectors(offset, length.into()));
                Ok(id)
            }
            IoCommand::Write { offset, data, fua } => {
                let length = data.len() as u64;
                if self.tracker.pending_bytes() + length > MAX_PENDING_BYTES {
                    let message = format!(
                        "writes that are in flight, cached or failed exceed {MAX_PENDING_BYTES} bytes"
                    );
                    return Err(IoError::Failed(message));
                }
                let write = Write { sectors: to_sectors(offset, length), fua, data };
                self.tracker.submit_write(write).map_err(|_| {
                    IoError::InvalidCommand(format!(
                        "offset {offset}, length {length}: the range overlaps a write in flight"
                    ))
                })
            }
            // It has the effect of an empty read: none.
            IoCommand::Reserve { .. } | IoCommand::Release { .. } => {
                let id = self.tracker.allocate_id();
                self.reads_in_flight.insert(id, 0..0);
                Ok(id)
            }
            IoCommand::Flush => Ok(self.tracker.submit_flush()),
        }
    }

    /// Completes command `id`, which must be in flight. A read returns the newest completed writes,
    /// and fails only if a file behind the image does; other commands return no bytes.
    pub fn complete(&mut self, id: CommandId) -> Result<Bytes, IoError> {
        if let Some(sectors) = self.reads_in_flight.remove(&id) {
            return Ok(self.read_sectors(&sectors)?.into());
        }
        if let Some(write) = self.tracker.get_pending_write(id) {
            self.cached_writes.insert(write.sectors.clone(), id);
        }
        let mut persist = |write_id, write: &Write, sectors: Range<u64>| {
            let data = &write.data[locate_bytes(self.unit, &write.sectors, &sectors)];
            self.medium.write_at(sectors.start * self.unit.bytes(), data);
            let cached =
                self.cached_writes.overlapping(&sectors).filter(|(_, id)| **id == write_id);
            for range in cached.map(|(range, _)| range.clone()).collect::<Vec<_>>() {
                self.cached_writes.remove(range);
            }
        };
        self.tracker.complete(id, &mut persist);
        // A drive destages in an order of its own, so a write of any age may remain volatile.
        while self.tracker.pending_bytes() > self.cache_bytes && self.tracker.has_unflushed_writes()
        {
            self.destaging_seed = derive_seed(self.destaging_seed, id.0);
            let is_selected = |write_id: CommandId| {
                derive_seed(self.destaging_seed, write_id.0).is_multiple_of(DESTAGING_DIVISOR)
            };
            self.tracker.destage_writes(is_selected, &mut persist);
        }
        Ok(Bytes::new())
    }

    /// Fails command `id`, which must be in flight. A failed flush covers nothing. Reads do not
    /// return a failed write, but a power loss can expose it until it is durably overwritten.
    pub fn fail(&mut self, id: CommandId) {
        if self.reads_in_flight.remove(&id).is_none() {
            self.tracker.fail(id);
        }
    }

    /// Fails flush `id` as Linux does, by marking its pages clean: the writes that it would have
    /// covered stay readable, and no later flush makes them durable.
    pub fn fail_flush_dropping_writes(&mut self, id: CommandId) {
        self.tracker.fail_flush_dropping_writes(id);
    }

    /// Returns the set of states that a power loss could leave now.
    pub fn build_window(&self) -> Window {
        Window::new(self.tracker.list_pending_writes().collect())
    }

    /// Returns the image of `state`. `window` must be the current result of `build_window`.
    pub fn build_image(&self, window: &Window, state: &crate::State) -> Image {
        crate::crash::apply_state(self.unit, &self.medium, window, state)
    }

    /// Returns the result of a power loss now, without changing the disk. Without a `strategy`,
    /// `seed` draws one from the default mix. Fails only if a file behind the image does.
    pub fn sample_crash(
        &self,
        crash_id: u64,
        seed: u64,
        strategy: Option<Strategy>,
    ) -> io::Result<Crash> {
        let strategy = strategy.unwrap_or_else(|| Strategy::sample_default(seed));
        let window = self.build_window();
        let state = window.sample_state(strategy, seed);
        Crash::new(crash_id, seed, strategy, self.unit, self.medium.clone(), window, state)
    }

    /// Like [`Self::sample_crash`], for a given `state` of the current window. The summary's seed
    /// and strategy have no meaning.
    pub fn build_crash(&self, crash_id: u64, state: crate::State) -> io::Result<Crash> {
        Crash::new(
            crash_id,
            0,
            Strategy::Uniform,
            self.unit,
            self.medium.clone(),
            self.build_window(),
            state,
        )
    }

    /// Discards the cache and the commands in flight, and continues from the crashed image.
    pub fn power_off(
        &mut self,
        crash_id: u64,
        seed: u64,
        strategy: Option<Strategy>,
    ) -> io::Result<Crash> {
        let crash = self.sample_crash(crash_id, seed, strategy)?;
        self.replace_image(crash.image.clone());
        Ok(crash)
    }

    /// Discards the cache and the commands in flight, and continues from `image`.
    pub fn replace_image(&mut self, image: Image) {
        self.medium = image;
        self.tracker.reset();
        self.cached_writes.clear();
        self.reads_in_flight.clear();
    }

    /// Lists the sectors written since the image was set, ascending, with their last durable write.
    pub fn list_written_sectors(&self) -> impl Iterator<Item = (Range<u64>, CommandId)> + use<> {
        self.tracker.map_written_sectors().into_iter()
    }

    /// Inverts `bits` of the durable version of `sector`. This fault is outside the power-loss model.
    pub fn corrupt_sector(&mut self, sector: u64, bits: Range<u64>) -> io::Result<()> {
        let mut data = vec![0; self.unit.bytes() as usize];
        self.medium.read_at(sector * self.unit.bytes(), &mut data)?;
        bits.for_each(|bit| data[bit as usize / 8] ^= 1 << (bit % 8));
        self.medium.write_at(sector * self.unit.bytes(), &data);
        Ok(())
    }

    /// Like [`Self::corrupt_sector`], but replaces the content by zeros.
    pub fn zero_sector(&mut self, sector: u64) {
        self.medium.write_at(sector * self.unit.bytes(), &vec![0; self.unit.bytes() as usize]);
    }

    /// See [`Image::spill_deltas`].
    pub fn spill_deltas(&mut self, file: &SpillFile, max_resident_bytes: u64) -> io::Result<()> {
        self.medium.spill_deltas(file, max_resident_bytes)
    }

    fn read_sectors(&self, sectors: &Range<u64>) -> io::Result<Vec<u8>> {
        let mut buffer = vec![0; locate_bytes(self.unit, sectors, sectors).len()];
        self.medium.read_at(sectors.start * self.unit.bytes(), &mut buffer)?;
        for (cached, id) in self.cached_writes.overlapping(sectors) {
            let write = self.tracker.get_pending_write(*id).expect("a cached write is pending");
            let common = cached.start.max(sectors.start)..cached.end.min(sectors.end);
            buffer[locate_bytes(self.unit, sectors, &common)]
                .copy_from_slice(&write.data[locate_bytes(self.unit, &write.sectors, &common)]);
        }
        Ok(buffer)
    }
}

impl BlockDevice for DiskModel {
    fn capacity_bytes(&self) -> u64 {
        self.medium.capacity_bytes()
    }

    fn execute_command(&mut self, command: IoCommand) -> Result<Bytes, IoError> {
        let id = self.submit(command)?;
        self.complete(id)
    }
}

/// Returns the byte range of the sectors `part` in a buffer that holds the sectors `whole`.
pub(crate) fn locate_bytes(
    unit: AtomicUnit,
    whole: &Range<u64>,
    part: &Range<u64>,
) -> Range<usize> {
    let to_offset = |sector: u64| ((sector - whole.start) * unit.bytes()) as usize;
    to_offset(part.start)..to_offset(part.end)
}
