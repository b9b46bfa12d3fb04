//! Reads everything that is stored and verifies its checksums, whatever the cache holds.
//!
//! A damaged table block starts a repair. Every other structure is also in memory, so the store
//! replaces a damaged one by itself, usually with a checkpoint and a commit.

use std::ops::Range;

use flushline_faults::{Limit, LimitName};
use flushline_protocol::IntegrityStatus;
use flushline_random::derive_seed;

use super::Store;
use crate::cache::BlockId;
use crate::frame::Frame;
use crate::io::Purpose;
use crate::manifest::{Manifest, Superblock};
use crate::space::Extent;
use crate::{CacheMiss, DiskIdentity, ReadToken};

const MAX_PENDING_TABLE_READS: usize = 4;
const MAX_LOG_READ_BYTES: Limit<u64> = Limit::new(LimitName::ScrubReadBytes, 1 << 20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScrubProgress {
    /// The step submitted reads of this many bytes.
    Submitted(u64),
    /// The next step needs a completion.
    Waiting,
    /// No scrub is in progress.
    Finished,
}

#[derive(Default)]
pub struct Scrubber {
    /// The last is read first.
    targets: Vec<Target>,
    pending_read: Option<StructureRead>,
    /// Present until a commit has replaced a damaged structure: the least start of the log.
    pub min_log_start: Option<u64>,
}

impl Scrubber {
    /// Call before a write of the superblock, because a concurrent read may return a mixture.
    pub fn ignore_superblock_read(&mut self) {
        if matches!(self.pending_read, Some(StructureRead::Superblock)) {
            self.pending_read = Some(StructureRead::Overwritten);
        }
    }
}

#[derive(Clone)]
enum Target {
    Table {
        extent_id: u64,
    },
    Superblock,
    IdentityCopy,
    Manifest,
    /// The frames that start within these log offsets.
    Log(Range<u64>),
}

enum StructureRead {
    Superblock,
    /// The superblock, which a write has replaced meanwhile.
    Overwritten,
    IdentityCopy,
    Manifest(Extent),
    /// The log offsets of the frames, and of the end of the last.
    Frames(Vec<u64>),
}

impl Store {
    /// Starts a scrub, or starts it again. Its order differs between processes, so that frequent
    /// restarts leave no table out.
    pub fn start_scrub(&mut self) {
        self.assert_open();
        let tables = self.tree.runs.iter().flat_map(|run| &run.tables);
        let mut extent_ids = Vec::from_iter(tables.map(|table| table.extent.id));
        extent_ids.sort_by_key(|id| derive_seed(*id, self.committer.superblock.incarnation));
        let tables = extent_ids.into_iter().map(|extent_id| Target::Table { extent_id });
        let log = Target::Log(0..self.log_writer.flushed.end_offset);
        self.scrubber.targets = [log]
            .into_iter()
            .chain(tables)
            .chain([Target::Manifest, Target::IdentityCopy, Target::Superblock])
            .collect();
    }

    /// Reads at most one table or 1 MiB of the log. The caller sets the pace.
    pub fn run_scrub_step(&mut self) -> ScrubProgress {
        let pending_count = self.volume.cache.count_scrub_reads();
        if self.scrubber.pending_read.is_some()
            || self.volume.io.is_writing_identity()
            || pending_count >= MAX_PENDING_TABLE_READS
        {
            return ScrubProgress::Waiting;
        }
        let read_bytes = match self.scrubber.targets.pop() {
            None if pending_count == 0 => return ScrubProgress::Finished,
            None => return ScrubProgress::Waiting,
            Some(target @ Target::Table { extent_id }) => match self.scrub_table(extent_id) {
                Ok(read_bytes) => read_bytes,
                Err(CacheMiss(ReadToken::REPAIR)) => 0,
                Err(_) => {
                    self.scrubber.targets.push(target);
                    return ScrubProgress::Waiting;
                }
            },
            // That write replaces any damage, and under load another one follows it at once.
            Some(Target::Superblock) if self.watermark.is_in_flight => 0,
            Some(Target::Superblock) => self.read_structure(0..1, StructureRead::Superblock),
            Some(Target::IdentityCopy) => {
                let offset = self.committer.superblock.ring.end_disk_offset();
                self.read_structure(offset..offset + 1, StructureRead::IdentityCopy)
            }
            Some(Target::Manifest) => {
                self.committer.superblock.manifest.as_deref().cloned().map_or(0, |extent| {
                    let range = extent.offset..extent.offset + u64::from(extent.length);
                    self.read_structure(range, StructureRead::Manifest(extent))
                })
            }
            Some(Target::Log(offsets)) => self.scrub_log(offsets),
        };
        ScrubProgress::Submitted(read_bytes)
    }

    /// Leaves all but the counts of damage and repairs to the caller.
    pub fn get_integrity_status(&self) -> IntegrityStatus {
        let has_damaged_structure = self.scrubber.min_log_start.is_some();
        IntegrityStatus {
            damaged_count: (self.repairs.count_damaged() + self.repairs.count_unsaved()) as u64
                + u64::from(has_damaged_structure),
            repaired_count: self.repairs.repaired_count,
            ..IntegrityStatus::default()
        }
    }

    /// A table that has left the tree needs no scrub.
    fn scrub_table(&mut self, extent_id: u64) -> Result<u64, CacheMiss> {
        let Some((run, index)) = self.tree.find_table(extent_id) else { return Ok(0) };
        let (table, volume) = (&run.tables[index], &mut self.volume);
        if let Some(id) = volume.io.find_extent_write(extent_id) {
            return Err(CacheMiss(ReadToken(id.0)));
        }
        let mut handles = Vec::new();
        volume.visit_index(table, |_, handle| handles.push(handle))?;
        handles.extend(table.iter_filter_blocks().chain([table.index]));
        let bad_blocks = &volume.cache.bad_blocks;
        handles.retain(|handle| !bad_blocks.contains(&BlockId::new(&table.extent, *handle)));
        for adjacent in
            handles.chunk_by(|left, right| left.to_range().end == right.to_range().start)
        {
            volume.cache.verify_blocks(&mut volume.io, &table.extent, adjacent.to_vec());
        }
        Ok(table.extent.length.into())
    }

    fn scrub_log(&mut self, offsets: Range<u64>) -> u64 {
        let boundaries =
            self.log_writer.list_frame_boundaries(offsets.clone(), MAX_LOG_READ_BYTES.get());
        let [start, .., end] = boundaries[..] else { return 0 };
        self.scrubber.targets.push(Target::Log(end..offsets.end));
        let disk_offset = self.committer.superblock.ring.to_disk_offset(start);
        self.read_structure(
            disk_offset..disk_offset + end - start,
            StructureRead::Frames(boundaries),
        )
    }

    fn read_structure(&mut self, range: Range<u64>, read: StructureRead) -> u64 {
        self.scrubber.pending_read = Some(read);
        self.volume.io.submit_read(range.clone(), Purpose::StructureRead);
        range.end - range.start
    }

    /// `data` is empty if the read failed. A structure that was replaced meanwhile does not count.
    pub(super) fn verify_structure(&mut self, data: &[u8]) {
        let superblock = &self.committer.superblock;
        let min_log_start = match self.scrubber.pending_read.take() {
            None | Some(StructureRead::Overwritten) => None,
            Some(StructureRead::Superblock) => Superblock::decode(data).is_err().then_some(0),
            Some(StructureRead::IdentityCopy) => {
                if DiskIdentity::decode_copy(data) != superblock.identity {
                    self.write_identity_copy();
                    self.repairs.repaired_count += 1;
                }
                None
            }
            Some(StructureRead::Manifest(extent)) => {
                let is_current = superblock.manifest.as_deref() == Some(&extent);
                (is_current && Manifest::decode(data, &extent).is_err()).then_some(0)
            }
            Some(StructureRead::Frames(boundaries)) => {
                let read_offset = self.volume.io.round_down_to_sector(boundaries[0]);
                let is_damaged = |offset: u64| {
                    let frame = data.get((offset - read_offset) as usize..).unwrap_or_default();
                    offset >= self.log_writer.start_offset()
                        && Frame::decode(frame, superblock.ring, offset).is_none()
                };
                boundaries.windows(2).rfind(|frame| is_damaged(frame[0])).map(|frame| frame[1])
            }
        };
        if min_log_start.is_some() {
            self.scrubber.min_log_start = self.scrubber.min_log_start.max(min_log_start);
            self.replace_damaged_structures();
        }
    }

    /// Repeated at each tick, because a frame can be dropped only once its entries are applied.
    pub(super) fn replace_damaged_structures(&mut self) {
        if self.scrubber.min_log_start.is_some() && self.tree.immutable_memtables.is_empty() {
            self.rotate_memtable();
        }
    }

    /// Returns how much log the next commit may retain without retaining a damaged frame.
    pub(super) fn compute_retained_log_bytes(&self) -> u64 {
        let is_damaged = self.scrubber.min_log_start > Some(self.log_writer.start_offset());
        if is_damaged { 0 } else { self.config.retained_log_bytes }
    }

    /// Call after each commit.
    pub(super) fn count_replaced_structures(&mut self) {
        let log_start = self.log_writer.start_offset();
        let replaced = self.scrubber.min_log_start.take_if(|min_start| *min_start <= log_start);
        self.repairs.repaired_count += u64::from(replaced.is_some());
    }
}
