//! The store's state machine and its interface for the log and the tree.

mod archive;
mod commit;
mod entries;
mod fullness;
mod opening;
mod ranges;
mod reads;
mod repair;
mod reservation;
mod scrub;
mod snapshot;
mod table_copy;
mod watermark;

use std::time::Duration;

use bytes::Bytes;
use flushline_device::{IoCompletion, IoError};
use flushline_faults::Mutant;
use flushline_protocol::{Configuration, LogPosition};

use self::archive::LogArchive;
pub use self::archive::LogRetention;
use self::commit::Committer;
use self::entries::Proposals;
use self::fullness::Fullness;
use self::opening::Phase;
use self::ranges::DigestJob;
pub use self::ranges::RecordDigest;
pub use self::repair::DiscardProgress;
use self::repair::Repairs;
use self::reservation::Reservation;
pub use self::scrub::ScrubProgress;
use self::scrub::Scrubber;
use self::snapshot::Install;
pub use self::snapshot::{Snapshot, SnapshotChunk};
use self::table_copy::ExportReads;
use self::watermark::Watermark;
use crate::cache::BlockCache;
use crate::compaction::{Compactor, has_costly_tombstones};
use crate::frame::FRAME_OVERHEAD_BYTES;
use crate::index_loader::IndexLoader;
use crate::io::{IoQueue, Purpose};
use crate::log::Log;
use crate::log_writer::LogWriter;
use crate::recovery::Recovery;
use crate::residency::{ResidencyManager, count_fitting_runs};
use crate::space::Allocator;
use crate::start_ids::StartTracker;
use crate::tree::Tree;
use crate::volume::Volume;
use crate::{DiskIdentity, LogVersion, MergeStep, ReadToken, StoreConfig, StoreError, StoreOutput};

/// The interval at which a caller with a clock calls [`Store::handle_tick`].
pub const TICK_INTERVAL: Duration = Duration::from_secs(1);

/// Call order: any inputs, then `advance`, then `poll_output` until `None`. Reading the tree and
/// changing anything require an earlier [`StoreOutput::Opened`].
pub struct Store {
    config: StoreConfig,
    owner: Option<DiskIdentity>,
    phase: Phase,
    volume: Volume,
    log: Log,
    log_writer: LogWriter,
    archive: LogArchive,
    proposals: Proposals,
    tree: Tree,
    compactor: Compactor,
    /// Whether the caller runs a step, which may belong to a job that was dropped since.
    is_merge_running: bool,
    has_merge_thread: bool,
    /// Whether the caller has run the prepared step.
    has_merge_completed: bool,
    committer: Committer,
    watermark: Watermark,
    fullness: Fullness,
    start_tracker: StartTracker,
    install: Option<Install>,
    export_reads: ExportReads,
    /// The configuration of the last manifest, and those applied since.
    configurations: Vec<Configuration>,
    reservation: Reservation,
    repairs: Repairs,
    scrubber: Scrubber,
    index_loader: IndexLoader,
    residency: ResidencyManager,
    digest_job: Option<DigestJob>,
    /// The log offset of the memtable's first entry.
    memtable_offset: u64,
    /// The log offset of the first unapplied entry, as of the last `advance`.
    unapplied_offset: u64,
}

impl Store {
    /// Starts recovery, which ends with `Opened` or `Failed`. An offline tool passes no `owner`, and
    /// then opens any member's disk.
    pub fn open(config: StoreConfig, owner: Option<DiskIdentity>) -> Self {
        assert!(matches!(config.sector_bytes, 512 | 4096), "sector_bytes must be 512 or 4096");
        let mut io = IoQueue::new(config.sector_bytes);
        Self {
            config,
            owner,
            phase: Phase::Reading(Box::new(Recovery::start(&mut io, owner))),
            volume: Volume { io, cache: BlockCache::default(), allocator: Allocator::default() },
            log: Log::default(),
            log_writer: LogWriter::default(),
            archive: LogArchive::default(),
            proposals: Proposals::default(),
            tree: Tree::default(),
            compactor: Compactor::default(),
            is_merge_running: false,
            has_merge_thread: false,
            has_merge_completed: false,
            committer: Committer::default(),
            watermark: Watermark::default(),
            fullness: Fullness::default(),
            start_tracker: StartTracker::default(),
            install: None,
            export_reads: ExportReads::default(),
            configurations: Vec::new(),
            reservation: Reservation::default(),
            repairs: Repairs::default(),
            scrubber: Scrubber::default(),
            index_loader: IndexLoader::default(),
            residency: ResidencyManager::default(),
            digest_job: None,
            memtable_offset: 0,
            unapplied_offset: 0,
        }
    }

    pub fn handle_completion(&mut self, completion: IoCompletion) {
        if completion.result == Err(IoError::NoSpace) && self.volume.io.defer_write(completion.id) {
            return;
        }
        let Some(completion) = self.volume.io.join_completion(completion) else { return };
        let Some(purpose) = self.volume.io.complete_command(completion.id) else { return };
        if matches!(self.phase, Phase::Draining { .. }) {
            self.format_if_idle();
        } else if !self.volume.io.has_failed()
            && let Err(error) = self.dispatch_completion(purpose, completion)
        {
            self.volume.io.report_error(error);
        }
    }

    fn dispatch_completion(
        &mut self,
        purpose: Purpose,
        IoCompletion { id, mut result }: IoCompletion,
    ) -> Result<(), StoreError> {
        if Mutant::FailedFlushCounts.is_active() && matches!(purpose, Purpose::Flush) {
            result = Ok(Bytes::new());
        }
        match (purpose, result) {
            (Purpose::RecoveryRead { range, retry_count }, Err(_)) if retry_count > 0 => {
                let purpose =
                    Purpose::RecoveryRead { range: range.clone(), retry_count: retry_count - 1 };
                self.volume.io.submit_read(range, purpose);
            }
            (Purpose::RecoveryRead { .. }, result) => self.handle_recovery_read(result)?,
            // No checksum matches empty data, so an unreadable sector counts as a corrupt one.
            (Purpose::BlockRead { .. }, result) => {
                let Volume { cache, io, .. } = &mut self.volume;
                let reports = cache.handle_completion(io, id, &result.unwrap_or_default());
                reports.into_iter().for_each(|report| self.handle_block_report(report));
            }
            (Purpose::ArchiveRead(extent), result) => {
                self.archive.complete_read(id, &extent, &result.unwrap_or_default())
            }
            (Purpose::TableRead(extent), result) => {
                self.residency.complete_read(&self.tree.runs, &extent, result.unwrap_or_default())
            }
            (Purpose::ExportRead(_extent), result) => {
                self.export_reads.complete_read(&mut self.volume.io, id, result.unwrap_or_default())
            }
            (Purpose::StructureRead, result) => self.verify_structure(&result.unwrap_or_default()),
            (Purpose::Reservation { end_offset }, result) => {
                self.complete_reservation(end_offset, result.is_ok())
            }
            (_, Err(error)) => return Err(error.into()),
            (Purpose::ExtentWrite(_), _) => self.extend_reservation(),
            (Purpose::OpeningWrite, _) => self.complete_opening_write(),
            (Purpose::IdentityWrite, _) => {}
            (Purpose::WatermarkWrite, _) => self.complete_watermark_write(),
            (Purpose::LogWrite, _) => self.log_writer.complete_write(),
            (Purpose::Flush, _) => self.complete_flush(),
            (Purpose::SuperblockWrite, _) => self.complete_commit(),
        }
        Ok(())
    }

    /// Runs the timeouts and retries, none of which affects safety.
    pub fn handle_tick(&mut self) {
        if !self.is_open() || self.volume.io.has_failed() {
            return;
        }
        let reports = self.volume.cache.handle_tick(&mut self.volume.io);
        reports.into_iter().for_each(|report| self.handle_block_report(report));
        self.archive.handle_tick();
        self.residency.handle_tick();
        self.export_reads.handle_tick(&mut self.volume.io);
        self.retry_reservation();
        self.fullness.is_exhausted = false;
        self.retry_damaged_blocks();
        self.replace_damaged_structures();
        self.tree.saved_empty_ranges.handle_tick();
        self.tree.executed_empty_ranges.handle_tick();
        self.tree.spare_index = None;
        // Peers can repair a table but not a log frame, so an idle store moves its writes to a table.
        // The samples do not count, or the writes of a single call would stay below the threshold.
        let manifest_bytes = self.committer.superblock.manifest.as_ref().map_or(0, |extent| {
            u64::from(extent.length).saturating_sub(self.committer.manifest.count_sample_bytes())
        });
        let is_checkpoint_due = !self.compactor.has_writes_since_tick()
            && self.tree.memtable.size_bytes > manifest_bytes;
        if self.compactor.handle_tick(&self.tree, &self.volume) || is_checkpoint_due {
            self.rotate_memtable();
        }
    }

    /// Whether writes have failed for lack of space. They count as stalled until they are repeated.
    pub fn has_deferred_writes(&self) -> bool {
        self.volume.io.has_deferred_writes()
    }

    /// Allowed at any time, also before `Opened`.
    pub fn retry_deferred_writes(&mut self) {
        if !self.volume.io.has_failed() {
            self.volume.io.retry_deferred_writes();
        }
    }

    pub fn count_pending_reads(&self) -> usize {
        self.volume.cache.count_pending_reads()
    }

    /// Whether a read of a table has been pending for more than two ticks.
    pub fn has_stalled_read(&self) -> bool {
        self.volume.cache.has_stalled_read()
    }

    /// Whether a call that missed the cache with `token` would miss it again.
    pub fn is_read_pending(&self, token: ReadToken) -> bool {
        self.volume.cache.is_pending(token)
    }

    /// Submits the queued log changes as one frame and runs one bounded step of background work.
    pub fn advance(&mut self) {
        if self.volume.io.has_failed() || !matches!(self.phase, Phase::WritingFrame | Phase::Open) {
            return;
        }
        self.submit_flush();
        self.log_writer.submit_changes(&mut self.volume.io);
        if self.is_open() {
            self.write_watermark_if_due();
            self.run_background_step();
        }
    }

    fn run_background_step(&mut self) {
        if self.tree.is_scan_budget_exhausted() {
            self.volume.io.push_output(StoreOutput::ReadReady(ReadToken::NEXT_ROUND));
        }
        self.tree.scanned_tombstone_count = 0;
        if self.tree.row_cache.size_bytes() >= self.config.row_cache_bytes() {
            self.tree.row_cache.clear();
        }
        // Frames without writes fill the log too, so the memtable's size is not a sufficient trigger.
        self.unapplied_offset = self.log_writer.find_replay_offset(self.applied_position().lsn);
        let is_due = self.unapplied_offset >= self.memtable_offset + self.config.checkpoint_bytes;
        let has_entries = self.applied_position() != self.tree.checkpoint;
        // A removal frees space only after a checkpoint and a compaction of all runs.
        let is_low_on_space = self.is_low_on_space();
        let needs_space =
            !self.log_writer.has_space() || is_low_on_space && self.tree.runs.len() <= 1;
        let is_urgent = needs_space && self.tree.immutable_memtables.is_empty();
        if is_due && !self.is_rotation_deferred() || has_entries && is_urgent {
            self.rotate_memtable();
        }
        self.abort_competing_install();
        self.advance_archive();
        // A step takes milliseconds, which would delay every request.
        let has_step = self.residency.get_prepared_step().is_some()
            || self.compactor.get_prepared_step().is_some();
        let awaits_caller = has_step && self.has_merge_thread && !self.has_merge_completed;
        if !self.is_merge_running && !awaits_caller {
            self.tree.has_new_tables |=
                self.residency.finish_step(&mut self.tree.runs, &mut self.volume);
        }
        let is_yielding = self.install.is_some() && !self.is_log_awaiting_checkpoint();
        if self.can_run_merge_step() && !awaits_caller {
            let Self { config, tree, volume, compactor, committer, .. } = self;
            match compactor.finish_step(config, tree, volume) {
                Ok(None) => {}
                Ok(crash_point) => {
                    committer.request_commit(crash_point);
                    committer.awaits_space = !volume.allocator.can_allocate_freely();
                }
                Err(StoreError::NoSpace { .. }) => {
                    self.fullness.is_exhausted = true;
                    committer.release_replaced_tables(&tree.runs);
                }
                Err(error) => volume.io.report_error(error),
            }
        }
        self.run_repair_step();
        self.index_loader.submit_reads(&self.tree.runs, &mut self.volume);
        let Self { config, tree, volume, compactor, committer, residency, .. } = self;
        compactor.is_idle = false;
        if !committer.is_reclaiming_space() && !is_yielding && !self.fullness.is_exhausted {
            compactor.schedule_job(config, tree, volume, is_low_on_space);
            compactor.is_idle = !compactor.has_job() && !tree.is_pinned();
        }
        self.has_merge_completed &=
            residency.get_prepared_step().is_some() || compactor.get_prepared_step().is_some();
        // The caller runs one step at a time.
        if residency.get_prepared_step().is_none() {
            compactor.prepare_step(tree, volume);
        }
        if compactor.get_prepared_step().is_none() {
            residency.prepare_step();
        }
        self.maintain_caches();
        self.fullness.is_exhausted |= self.begin_commit().is_err();
    }

    fn maintain_caches(&mut self) {
        let Self { config, tree, volume, residency, .. } = self;
        if std::mem::take(&mut tree.has_new_tables) {
            residency.enforce_budget(config.cache_bytes, &mut tree.runs);
        }
        let is_fitting = || count_fitting_runs(config.cache_bytes, &tree.runs) == tree.runs.len();
        if has_costly_tombstones(config, tree) && is_fitting() {
            residency.expedite_load();
        }
        residency.submit_read(config.cache_bytes, &tree.runs, volume);
        let table_count: usize = tree.runs.iter().map(|run| run.tables.len()).sum();
        let stored_bytes = table_count as u64 * volume.allocator.table_bytes();
        volume.cache.evict_blocks(config.cache_bytes - residency.resident_bytes, stored_bytes);
    }

    /// Memtables that wait for space are checkpointed as far as their total size fits. A larger one
    /// absorbs more overwrites, so that each compaction of all runs frees more of the log.
    fn is_rotation_deferred(&self) -> bool {
        !self.tree.immutable_memtables.is_empty()
            && self.is_low_on_space()
            && self.tree.memtable.max_record_bytes() < self.volume.allocator.reserved_bytes() / 8
    }

    /// Whether `advance` should be called again without waiting for an input.
    pub fn has_pending_work(&self) -> bool {
        let is_running = self.is_open() && !self.volume.io.has_failed();
        is_running
            && (self.can_run_merge_step()
                || self.can_run_load_step()
                || self.has_repair_work()
                || self.tree.is_scan_budget_exhausted())
    }

    fn can_run_merge_step(&self) -> bool {
        !self.is_merge_running
            && !self.committer.is_reclaiming_space()
            && self.compactor.can_run_step(&self.volume)
    }

    fn can_run_load_step(&self) -> bool {
        !self.is_merge_running && self.residency.get_prepared_step().is_some()
    }

    /// Returns the step that the next `advance` would run. The caller runs it instead, on any thread,
    /// and then calls [`Self::handle_merge_completion`].
    pub fn take_merge_step(&mut self) -> Option<MergeStep> {
        let step = match self.residency.get_prepared_step() {
            Some(step) => self.can_run_load_step().then(|| MergeStep::from_load(step.clone()))?,
            None => {
                self.compactor.get_prepared_step().filter(|_| self.can_run_merge_step())?.clone()
            }
        };
        self.is_merge_running = self.is_open() && !self.volume.io.has_failed();
        self.is_merge_running.then_some(step)
    }

    /// From now on, `advance` leaves each step to [`Self::take_merge_step`].
    pub fn require_merge_thread(&mut self) {
        self.has_merge_thread = true;
    }

    /// Allowed at any time. If the step has not run, a later `advance` runs it, with the same result.
    pub fn handle_merge_completion(&mut self) {
        (self.is_merge_running, self.has_merge_completed) = (false, true);
    }

    pub fn poll_output(&mut self) -> Option<StoreOutput> {
        self.volume.io.poll_output()
    }

    /// Whether recovery or formatting has finished. A later failure does not change it.
    pub fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Open)
    }

    /// The error that `Failed` reported, until the next `format`.
    pub fn error(&self) -> Option<&StoreError> {
        self.volume.io.error()
    }

    #[track_caller]
    fn assert_open(&self) {
        assert!(self.is_open(), "the store is not open");
    }

    /// All changes so far are durable once `Flushed` reports this version or a later one.
    pub fn log_version(&self) -> LogVersion {
        self.log_writer.version()
    }

    /// The log with all changes, flushed or not.
    pub fn log(&self) -> &Log {
        &self.log
    }

    /// Whether a leader must stop proposing. `append_range` still works; its flush waits for space.
    pub fn is_full(&self) -> bool {
        // Only applied entries can be truncated. So the others must leave space for a new leader's
        // first entry, even on a follower that wrote a frame for each of them.
        let end_offset = self.log_writer.queued_end_offset();
        let unapplied_count = self.log.last_position().lsn.0 - self.applied_position().lsn.0;
        let unapplied_bytes =
            end_offset - self.unapplied_offset + unapplied_count * FRAME_OVERHEAD_BYTES as u64;
        unapplied_bytes > self.config.log_bytes / 4 || self.is_log_mostly_used()
    }

    fn is_log_mostly_used(&self) -> bool {
        self.count_used_log_bytes() > self.max_used_log_bytes()
    }

    fn count_used_log_bytes(&self) -> u64 {
        self.log_writer.queued_end_offset() - self.log_writer.start_offset()
    }

    fn max_used_log_bytes(&self) -> u64 {
        3 * (self.config.log_bytes / 4)
    }

    /// The bytes that a leader can still append without a checkpoint.
    pub fn count_spare_log_bytes(&self) -> u64 {
        self.max_used_log_bytes().saturating_sub(self.count_used_log_bytes())
    }

    /// If false, no change of the log becomes durable before a checkpoint or an install frees space.
    pub fn has_log_space(&self) -> bool {
        self.log_writer.has_space()
    }

    /// Stores `configuration` with the first checkpoint that covers its position. Call it with the
    /// `apply_range` of its entry, or with the `finish_install` of a snapshot.
    pub fn apply_configuration(&mut self, configuration: Configuration) {
        self.configurations.push(configuration);
    }

    /// The configuration as of `applied_position`, if one was ever applied.
    pub fn applied_configuration(&self) -> Option<&Configuration> {
        self.configurations.last()
    }

    /// Starts a checkpoint of all applied entries.
    pub fn request_checkpoint(&mut self) {
        let newest = self.tree.immutable_memtables.front();
        if self.applied_position()
            != newest.map_or(self.tree.checkpoint, |memtable| memtable.position)
        {
            self.rotate_memtable();
        }
    }

    fn rotate_memtable(&mut self) {
        self.tree.rotate_memtable();
        self.memtable_offset = self.log_writer.find_replay_offset(self.applied_position().lsn);
    }

    /// After recovery, the position of the last checkpoint: the caller applies later entries again.
    pub fn applied_position(&self) -> LogPosition {
        self.tree.memtable.position
    }

    /// The bytes that due checkpoints and started compactions have yet to read.
    pub fn compaction_backlog_bytes(&self) -> u64 {
        self.tree.compaction_backlog_bytes()
    }

    pub fn has_wrapped_log(&self) -> bool {
        self.log_writer.queued_end_offset() > self.config.log_bytes
    }

    /// The bytes that tables, the manifest and the log occupy.
    pub fn used_bytes(&self) -> u64 {
        let unwritten_bytes =
            self.config.log_bytes.saturating_sub(self.log_writer.queued_end_offset());
        self.volume.allocator.used_bytes().saturating_sub(unwritten_bytes)
    }
}
