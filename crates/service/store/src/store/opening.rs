//! The writing half of recovery, which formatting shares.
//!
//! What recovery read may exist only in the disk's cache. So it writes the next incarnation number,
//! flushes, writes a frame that states the log's end, and flushes again before it reports anything.

use bytes::Bytes;
use flushline_device::IoError;
use flushline_faults::{CrashPoint, Mutant};
use flushline_random::derive_seed;

use super::Store;
use super::commit::Committer;
use crate::cache::BlockCache;
use crate::frame::{FRAME_OVERHEAD_BYTES, MAGIC};
use crate::index_loader::IndexLoader;
use crate::io::Purpose;
use crate::log_writer::LogWriter;
use crate::manifest::Superblock;
use crate::recovery::Recovery;
use crate::tree::Tree;
use crate::{DiskIdentity, StartId, StartRecord, StoreError};

pub enum Phase {
    Reading(Box<Recovery>),
    /// Formatting waits for earlier commands, which could overlap its writes.
    Draining {
        nonce: u64,
    },
    WritingIncarnation,
    WritingFrame,
    Open,
}

impl Store {
    /// Call it before the first completion. No two processes may share `seed`.
    pub fn track_starts(&mut self, record: StartRecord, seed: u64) {
        self.start_tracker.parameters = Some((record, seed));
    }

    /// Whether the opened disk matched the record of [`Self::track_starts`].
    pub fn is_disk_current(&self) -> bool {
        self.start_tracker.is_disk_current
    }

    /// The id that the last recovery or formatting has written.
    pub fn start_id(&self) -> StartId {
        self.start_tracker.start_id
    }

    /// Discards all content, at any time after `Opened` or `Failed`; ends with `Opened`. `nonce` is
    /// a fresh random number. A foreign disk, or one with a newer format version, fails again
    /// instead. Earlier read tokens and snapshots become invalid.
    pub fn format(&mut self, nonce: u64) {
        match self.volume.io.take_error() {
            Some(error) if error.forbids_format() => {
                return self.volume.io.report_error(error);
            }
            Some(_) => {}
            None => assert!(!matches!(self.phase, Phase::Reading(_)), "recovery is still reading"),
        }
        self.phase = Phase::Draining { nonce };
        self.volume.io.abandon_reads();
        self.format_if_idle();
    }

    pub(super) fn format_if_idle(&mut self) {
        if let Phase::Draining { nonce } = self.phase
            && self.volume.io.is_idle()
        {
            // If the last incarnation number is unknown, a random one differs from it.
            let incarnation = match self.committer.superblock.incarnation {
                0 => derive_seed(nonce, 0) >> 16,
                known => known,
            };
            let superblock = Superblock::new(&self.config, nonce, incarnation);
            self.start_incarnation(Recovery::from_superblock(superblock));
        }
    }

    pub(super) fn handle_recovery_read(
        &mut self,
        result: Result<Bytes, IoError>,
    ) -> Result<(), StoreError> {
        if let Phase::Reading(recovery) = &mut self.phase
            && recovery.handle_read(&self.config, &mut self.volume.io, result)?
        {
            let recovery = std::mem::take(&mut **recovery);
            self.volume.io.mark_crash_point(CrashPoint::RecoveryLogRead);
            self.start_incarnation(recovery);
        }
        Ok(())
    }

    fn start_incarnation(&mut self, recovery: Recovery) {
        let Recovery { mut superblock, manifest, log, index, previous_cycle, buffer, .. } =
            recovery;
        let (ring, io) = (superblock.ring, &mut self.volume.io);
        self.phase = Phase::WritingIncarnation;
        if ring.end_disk_offset() >= self.config.capacity_bytes {
            return io.report_error(StoreError::NoSpace { required_bytes: ring.end_disk_offset() });
        }
        // After a failed write or flush, data can be readable although no later flush covers it.
        // So the frames not known to be durable are written again: those in `buffer` as the start
        // of the first log write, and here any that precede a wrap of the ring.
        if !previous_cycle.data.is_empty() {
            let offset = ring.to_disk_offset(previous_cycle.offset);
            io.submit_write(offset, previous_cycle.data, Purpose::OpeningWrite);
        }
        // A torn frame that lacks only its magic would be completed by the first sector of the next
        // frame, and a power loss would then revive it. So the rest of its header is erased first.
        let header_offset = ring.to_disk_offset(index.end_link().offset) + MAGIC.len() as u64;
        if io.round_down_to_sector(header_offset) == header_offset {
            io.submit_write(header_offset, vec![0], Purpose::OpeningWrite);
        }
        superblock.incarnation += 1;
        self.start_tracker.begin_start(&mut superblock);
        superblock.identity = self.owner.or(superblock.identity);
        io.submit_write(0, superblock.encode(), Purpose::OpeningWrite);
        io.mark_crash_point(CrashPoint::RecoveryIncarnationWritten);

        self.config.limit_to_log(ring.size_bytes);
        self.volume.cache = BlockCache::default();
        self.index_loader = IndexLoader::new(self.config.cache_bytes);
        self.volume.allocator = superblock.build_allocator(&manifest, &self.config);
        self.log_writer = LogWriter::new(
            ring,
            superblock.incarnation,
            &log,
            index,
            buffer.data,
            recovery.flushed_offset,
        );
        self.log = log;
        self.tree = Tree::new(manifest.runs.clone(), manifest.checkpoint);
        (self.proposals, self.archive) = Default::default();
        self.tree.delete_count = manifest.delete_count;
        self.tree.dropped_blocks = manifest.dropped_blocks.clone();
        self.volume.cache.bad_blocks = manifest.dropped_blocks.clone();
        self.memtable_offset = self.log_writer.find_replay_offset(manifest.checkpoint.lsn);
        self.unapplied_offset = self.memtable_offset;
        (self.compactor, self.residency) = Default::default();
        self.configurations = Vec::from_iter(manifest.configuration.clone());
        self.committer = Committer::new(superblock, manifest);
        self.measure_space();
        self.install = None;
        self.cancel_repairs();
        self.repairs.restore_suspect_ranges(&self.committer.manifest.suspect_ranges);
        (self.watermark, self.reservation, self.scrubber, self.digest_job) = Default::default();
        if !self.log_writer.has_space() {
            let required_bytes = FRAME_OVERHEAD_BYTES as u64;
            self.volume.io.report_error(StoreError::NoSpace { required_bytes });
        }
    }

    /// Requires a durable superblock, so that a crash cannot leave a blank disk with only the copy.
    pub(super) fn write_identity_copy(&mut self) {
        let Superblock { ring, identity, .. } = self.committer.superblock;
        if let Some(data) = identity.map(DiskIdentity::encode_copy) {
            self.volume.io.submit_write(ring.end_disk_offset(), data, Purpose::IdentityWrite);
        }
    }

    pub(super) fn complete_opening_write(&mut self) {
        if !self.volume.io.is_idle() {
            return;
        }
        if Mutant::NoFlushAfterRecovery.is_active() {
            return self.complete_flush();
        }
        self.volume.io.submit_flush();
    }
}
