//! Flushes and manifest commits.
//!
//! One flush is in flight at a time. What it covers is captured when it is submitted, from writes
//! that have completed, and is published when it completes.
//!
//! A commit writes a manifest to free space, waits for a flush that covers it and every earlier
//! table and log write, and then overwrites the superblock with FUA. Only then is the space of the
//! old manifest, its tables and the log prefix released.

use std::collections::BTreeSet;
use std::sync::Arc;

use flushline_device::IoId;
use flushline_faults::{CrashPoint, Mutant};

use super::Store;
use super::opening::Phase;
use crate::StoreError;
use crate::io::Purpose;
use crate::log_writer::LogPrefix;
use crate::manifest::{Manifest, Superblock};
use crate::table::Run;

struct Flush {
    /// `None` if the flush covers no new frame.
    log_prefix: Option<LogPrefix>,
    covers_manifest: bool,
}

struct Commit {
    superblock: Superblock,
    manifest: Manifest,
    /// The manifest's write, until a flush that covers it is submitted.
    unflushed_write: Option<IoId>,
    crash_points: BTreeSet<CrashPoint>,
    stage: CommitStage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CommitStage {
    FlushingManifest,
    /// The superblock waits for a watermark write in flight, which overlaps it.
    SuperblockDue,
    WritingSuperblock,
}

#[derive(Default)]
pub struct Committer {
    /// The durable superblock and manifest. Their references keep their extents allocated.
    pub superblock: Superblock,
    pub manifest: Manifest,
    /// The crash points of the next commit, if one is due.
    request: Option<BTreeSet<CrashPoint>>,
    commit: Option<Commit>,
    flush: Option<Flush>,
    /// Whether free ranges were scarce at the last commit or request for one.
    pub awaits_space: bool,
}

impl Committer {
    pub fn new(superblock: Superblock, manifest: Manifest) -> Self {
        Self { superblock, manifest, ..Self::default() }
    }

    /// Whether background work must wait for the space that the current commit releases.
    pub fn is_reclaiming_space(&self) -> bool {
        self.awaits_space && (self.commit.is_some() || self.request.is_some())
    }

    /// Whether the commit's superblock is in flight, or is the next write to its sector.
    pub fn is_writing_superblock(&self) -> bool {
        self.commit.as_ref().is_some_and(|commit| commit.stage != CommitStage::FlushingManifest)
    }

    /// Requests a commit unless `runs` are those of the durable manifest, which keeps its tables allocated.
    pub fn release_replaced_tables(&mut self, runs: &[Arc<Run>]) {
        if runs.iter().map(Arc::as_ptr).ne(self.manifest.runs.iter().map(Arc::as_ptr)) {
            self.request_commit(None);
        }
    }

    pub fn request_commit(&mut self, crash_point: Option<CrashPoint>) {
        self.request.get_or_insert_default().extend(crash_point);
    }
}

impl Store {
    pub(super) fn submit_flush(&mut self) {
        if self.committer.flush.is_some() {
            return;
        }
        let (written, io) = (self.log_writer.written, &mut self.volume.io);
        let log_prefix =
            (written.end_offset > self.log_writer.flushed.end_offset).then_some(written);
        let covers_manifest = self.committer.commit.as_mut().is_some_and(|commit| {
            commit.unflushed_write.take_if(|id| io.has_completed_writes(*id)).is_some()
        });
        let covers_install = self.install.as_mut().is_some_and(|install| install.start_due_flush());
        if log_prefix.is_none() && !covers_manifest && !covers_install {
            return;
        }
        self.committer.flush = Some(Flush { log_prefix, covers_manifest });
        if Mutant::NoFlushAfterRecovery.is_active() && matches!(self.phase, Phase::WritingFrame) {
            return self.complete_flush();
        }
        io.submit_flush();
        if log_prefix.is_some() {
            io.mark_crash_point(CrashPoint::LogFlushSubmitted);
        }
    }

    pub(super) fn complete_flush(&mut self) {
        if matches!(self.phase, Phase::WritingIncarnation) {
            self.phase = Phase::WritingFrame;
            self.extend_reservation();
            return self.write_identity_copy();
        }
        let flush = self.committer.flush.take().expect("no flush is in flight");
        if let Some(commit) = self.committer.commit.as_mut().filter(|_| flush.covers_manifest) {
            commit.stage = CommitStage::SuperblockDue;
        }
        if let Some(mut log_prefix) = flush.log_prefix {
            if Mutant::FrontierAtFlushCompletion.is_active() {
                log_prefix = self.log_writer.written;
            }
            self.volume.io.mark_crash_point(CrashPoint::LogFlushCompleted);
            self.log_writer.flushed = log_prefix;
            self.write_watermark_if_due();
        }
        self.write_superblock_if_due();
    }

    /// If the manifest does not fit, the commit stays due.
    pub(super) fn begin_commit(&mut self) -> Result<(), StoreError> {
        if self.committer.commit.is_some() || self.committer.request.is_none() {
            return Ok(());
        }
        let checkpoint = self.tree.checkpoint;
        let retained_bytes = self.compute_retained_log_bytes();
        let log_start = self.log_writer.prepare_start(&self.log, checkpoint.lsn, retained_bytes);
        let covered_count =
            self.configurations.partition_point(|applied| applied.position.lsn <= checkpoint.lsn);
        let configuration = self.configurations[..covered_count].last().cloned();
        self.configurations.drain(..covered_count.saturating_sub(1));
        let manifest = Manifest {
            base_samples: self.log.sample_entries(checkpoint.lsn),
            // After a restart, the entries beyond the checkpoint can be replaced.
            operation_bound: crate::OperationBound {
                position: self.log.operation_bound.position.min(checkpoint),
                checked_lsn: self.log.operation_bound.checked_lsn.min(checkpoint.lsn),
            },
            log_start,
            checkpoint,
            runs: self.tree.runs.clone(),
            configuration,
            dropped_blocks: self.tree.dropped_blocks.clone(),
            delete_count: self.tree.delete_count,
            suspect_ranges: self.repairs.encode_suspect_ranges(),
            fallback_log_start: Some(self.log_writer.prepare_start(&self.log, checkpoint.lsn, 0)),
        };
        let (extent, data) = manifest.encode(&mut self.volume.allocator)?;
        let crash_points = self.committer.request.take().unwrap_or_default();
        let superblock = Superblock { manifest: Some(extent.clone()), ..self.committer.superblock };
        let id = self.volume.io.submit_extent_write(extent, data);
        let skips_flush = Mutant::ManifestBeforeData.is_active()
            && !self.log_writer.is_resetting()
            && !self.watermark.is_in_flight;
        let unflushed_write = (!skips_flush).then_some(id);
        self.repairs.committing_checkpoint = self.tree.checkpointed_count;
        let stage =
            if skips_flush { CommitStage::SuperblockDue } else { CommitStage::FlushingManifest };
        self.committer.commit =
            Some(Commit { superblock, manifest, unflushed_write, crash_points, stage });
        self.write_superblock_if_due();
        Ok(())
    }

    pub(super) fn write_superblock_if_due(&mut self) {
        let stage = self.committer.commit.as_ref().map(|commit| commit.stage);
        if stage != Some(CommitStage::SuperblockDue) || self.watermark.is_in_flight {
            return;
        }
        let flushed_offset = self.advance_watermark();
        let commit = self.committer.commit.as_mut().expect("no commit is in progress");
        (commit.superblock.flushed_offset, commit.stage) =
            (flushed_offset, CommitStage::WritingSuperblock);
        let extent = commit.superblock.manifest.as_deref().expect("the commit has no manifest");
        if !self.log_writer.handle_manifest_flushed(&mut self.volume.io, extent.clone()) {
            self.committer.commit = None;
            return;
        }
        self.volume.io.submit_write(0, commit.superblock.encode(), Purpose::SuperblockWrite);
        commit.crash_points.iter().for_each(|point| self.volume.io.mark_crash_point(*point));
    }

    pub(super) fn complete_commit(&mut self) {
        let commit = self.committer.commit.take().expect("no commit is in progress");
        let log_start = &commit.manifest.log_start;
        if log_start.link.offset > self.log_writer.start_offset() {
            self.volume.io.mark_crash_point(CrashPoint::CheckpointLogTruncated);
        }
        let previous_base = self.log.base_position();
        let ranges = self.log.truncate_prefix(log_start.base.lsn, &commit.manifest.base_samples);
        self.archive.add_ranges(previous_base, ranges);
        self.log_writer.commit_start(log_start);
        (self.committer.superblock, self.committer.manifest) = (commit.superblock, commit.manifest);
        self.repairs.durable_checkpoint = self.repairs.committing_checkpoint;
        self.complete_watermark_write();
        self.measure_space();
        self.count_replaced_structures();
        let extent_ids = self.volume.allocator.collect_used_ids();
        self.volume.cache.retain_extents(&extent_ids);
        self.tree.dropped_blocks.retain(|id| extent_ids.contains(&id.extent_id));
    }
}
