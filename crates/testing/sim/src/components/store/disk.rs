//! A disk behind a page cache, and the layout that `docs/spec/store.md` gives it.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use flushline_disk::{BlockDevice, Image, IoCommand, IoError};
use flushline_random::Random;

pub const CAPACITY_BYTES: u64 = 64 << 20;
pub const LOG_BYTES: u64 = 2 << 20;
pub const SUPERBLOCK: Range<u64> = 0..512;
pub const LOG: Range<u64> = 4096..4096 + LOG_BYTES;
pub const IDENTITY_COPY: Range<u64> = LOG.end..LOG.end + 512;
/// Tables and manifests.
pub const EXTENTS: Range<u64> = LOG.end + 4096..CAPACITY_BYTES;
const SECTOR_BYTES: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    FlippedBit,
    Inverted,
    Zeroed,
    Unreadable,
}

impl Damage {
    pub const ALL: [Self; 4] = [Self::FlippedBit, Self::Inverted, Self::Zeroed, Self::Unreadable];
}

/// Sectors are identified by their byte offsets.
#[derive(Clone)]
pub struct CachedDisk {
    medium: Image,
    /// The medium without the writes that are not durable.
    flushed_medium: Image,
    /// Hides changes of the medium from all but direct reads.
    page_cache: Image,
    written_sectors: BTreeSet<u64>,
    pub unreadable_sectors: BTreeSet<u64>,
    pub reserved_offset: u64,
    /// No write or reservation beyond this offset succeeds.
    pub host_bytes: u64,
    /// Later writes fail.
    pub remaining_write_count: u64,
}

impl CachedDisk {
    pub fn new() -> Self {
        Self {
            medium: Image::new(CAPACITY_BYTES),
            flushed_medium: Image::new(CAPACITY_BYTES),
            page_cache: Image::new(CAPACITY_BYTES),
            written_sectors: BTreeSet::new(),
            unreadable_sectors: BTreeSet::new(),
            reserved_offset: 0,
            host_bytes: CAPACITY_BYTES,
            remaining_write_count: u64::MAX,
        }
    }

    pub fn clone_without_cache(&self) -> Self {
        Self { page_cache: self.medium.clone(), ..self.clone() }
    }

    pub fn drop_unflushed_writes(&mut self) {
        self.medium = self.flushed_medium.clone();
    }

    pub fn list_written_sectors(&self, region: Range<u64>) -> Vec<u64> {
        self.written_sectors.range(region).copied().collect()
    }

    /// Each kind of structure is selected often, whatever its size.
    pub fn sample_sector(&self, random: &mut Random) -> u64 {
        let region = random.sample_choice(&[&SUPERBLOCK, &IDENTITY_COPY, &LOG, &EXTENTS, &EXTENTS]);
        let sectors = self.list_written_sectors(region.clone());
        // Only the end of the log is in use.
        let count = if *region == LOG { 4 << random.sample_below(5) } else { usize::MAX };
        random.sample_choice(&sectors[sectors.len().saturating_sub(count)..])
    }

    pub fn damage_sector(&mut self, sector: u64, damage: Damage, random: &mut Random) {
        let mut data = [0; SECTOR_BYTES];
        self.medium.read_at(sector, &mut data).expect("an image in memory cannot fail");
        match damage {
            Damage::FlippedBit => {
                data[random.sample_index(SECTOR_BYTES)] ^= 1 << random.sample_below(8)
            }
            Damage::Inverted => data = data.map(|byte| !byte),
            Damage::Zeroed => data.fill(0),
            Damage::Unreadable => _ = self.unreadable_sectors.insert(sector),
        }
        self.medium.write_at(sector, &data);
    }
}

impl BlockDevice for CachedDisk {
    fn capacity_bytes(&self) -> u64 {
        CAPACITY_BYTES
    }

    fn execute_command(&mut self, command: IoCommand) -> Result<Bytes, IoError> {
        let error = || IoError::Failed("injected fault".to_owned());
        match command {
            IoCommand::Read { offset, length } | IoCommand::DirectRead { offset, length }
                if self.unreadable_sectors.range(offset..offset + u64::from(length)).count()
                    > 0 =>
            {
                return Err(error());
            }
            IoCommand::Write { offset, ref data, .. }
                if offset + data.len() as u64 > self.host_bytes =>
            {
                return Err(IoError::NoSpace);
            }
            IoCommand::Reserve { end_offset } if end_offset > self.host_bytes => {
                return Err(IoError::NoSpace);
            }
            IoCommand::Read { .. } => return self.page_cache.execute_command(command),
            IoCommand::Write { offset, ref data, fua } => {
                self.remaining_write_count =
                    self.remaining_write_count.checked_sub(1).ok_or_else(error)?;
                let range = offset..offset + data.len() as u64;
                self.unreadable_sectors.retain(|sector| !range.contains(sector));
                self.written_sectors.extend(range.step_by(SECTOR_BYTES));
                self.page_cache.execute_command(command.clone())?;
                if fua {
                    self.flushed_medium.write_at(offset, data);
                }
            }
            IoCommand::Flush => self.flushed_medium = self.medium.clone(),
            IoCommand::Reserve { end_offset } => {
                self.reserved_offset = self.reserved_offset.max(end_offset)
            }
            _ => {}
        }
        self.medium.execute_command(command)
    }
}
