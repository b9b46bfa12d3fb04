//! Background work: checkpoints and size-tiered compaction, as a series of [`MergeStep`]s.
//!
//! A compaction proceeds one output table at a time, and after each table the runs alone describe
//! its progress (`Run::start_key`, `Run::input_count`). So it releases its inputs as it passes
//! them, yields to checkpoints and smaller compactions, and resumes after a restart.
//! If damage or a lack of space stops it, [`crate::pruning`] frees the space instead.

use std::convert::Infallible;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use flushline_faults::{CrashPoint, Limit, LimitName, Mutant};

use crate::block::BlockBuilder;
use crate::cursors::{Cursor, merge_cursors};
use crate::filter::GROUP_BYTES;
use crate::key::count_shared_bytes;
use crate::memtable::{Memtable, Visibility};
use crate::merge::{Merge, SEQUENTIAL_READ_AHEAD_COUNT};
use crate::merge_step::{MergeProgress, MergeStep, StepInput, StepOutput};
use crate::older_tables::OlderTables;
use crate::pruning::{PruningPass, Rewrite, RewriteProgress, collect_damaged_extents};
use crate::residency::count_fitting_runs;
use crate::table::{Run, Table, TableBuilder};
use crate::tree::Tree;
use crate::volume::Volume;
use crate::{CacheMiss, ReadToken, StoreConfig, StoreError};

/// The inputs also total at least three quarters of this multiple of the largest, which bounds write amplification.
const MIN_INPUT_COUNT: usize = 4;
/// The same for resident runs, each of which costs a lookup only one probe.
const MIN_RESIDENT_INPUT_COUNT: usize = 8;
/// From this run count on, resident runs are merged like the others.
const MAX_LAZY_RUN_COUNT: usize = 14;
/// All runs are compacted once the newer ones exceed this fraction of the oldest, unless the tree is growing.
const SPACE_AMPLIFICATION_DIVISOR: u64 = 8;
/// The newer runs of a growing tree may reach this multiple of the cache, of which their filters then take a fifth.
const MAX_GROWTH_CACHE_FACTOR: u64 = 4;
/// In a tree of up to this multiple of the cache, the filters of a directory with all its files take at most half of that.
const MAX_FILTERED_CACHE_FACTOR: u64 = 24;
/// Below this many checkpoints' worth of newer runs, reclaiming space is not worth the writes.
const MIN_RECLAIMED_CHECKPOINTS: u64 = 32;
/// From this run count on, compaction precedes checkpoints, so the log fills and writers wait.
const MAX_RUN_COUNT: usize = 32;
/// Bounds the cursors of a checkpoint that merges a backlog of memtables.
const MAX_MEMTABLES_PER_CHECKPOINT: usize = 16;
/// A long compaction commits a manifest, and so frees its inputs, after this many tables.
const TABLES_PER_COMMIT: Limit<usize> = Limit::new(LimitName::TablesPerCommit, 16);
/// Probing one run's filter takes about as long as compacting this many bytes.
const BYTES_PER_PROBE: u64 = 16;
/// The same for a tombstone that a scan passes, together with the record that it hides.
const BYTES_PER_PASSED_TOMBSTONE: u64 = 16;
/// An estimate of the size of a tombstone and of the record that it hides.
const DELETED_RECORD_BYTES: u64 = 64;
/// A tick with at most this many writes counts as idle.
const MAX_IDLE_WRITES: usize = 256;
/// Deleted records are purged after no fewer consecutive idle ticks than this.
const MIN_IDLE_TICKS: u64 = 5;

#[derive(Clone, Copy)]
enum JobKind {
    /// Writes the oldest `memtable_count` immutable memtables as one new run.
    Checkpoint { memtable_count: usize },
    /// Writes the next table of the run at `output_index`.
    Compaction { output_index: usize },
}

struct Job {
    kind: JobKind,
    state: JobState,
    tables: Vec<Table>,
}

enum JobState {
    /// The next step is not prepared yet.
    Waiting(Box<MergeProgress>),
    Merging(MergeStep),
}

/// What happened since a compaction last wrote a table.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum SpaceShortage {
    #[default]
    None,
    /// Its next table would take the reserve for pruning.
    AwaitsPruning,
    /// Nothing is left to prune, so it may take that reserve.
    Pruned,
    /// Even that did not suffice, so only the removals of a checkpoint can help.
    AwaitsCheckpoint,
}

/// Runs one job or rewrite at a time. Nothing else changes the tree's runs meanwhile.
#[derive(Default)]
pub struct Compactor {
    job: Option<Job>,
    rewrite: Option<Rewrite>,
    pruning_pass: Option<PruningPass>,
    /// Set from the start of a pass until a checkpoint or a repair makes further records obsolete.
    is_pruned: bool,
    /// The size of the runs after the last pass or compaction of all runs.
    pruned_bytes: Option<u64>,
    /// The sizes of the oldest run and of the newer ones at the start of the last compaction of all runs.
    full_input_bytes: Option<(u64, u64)>,
    shortage: SpaceShortage,
    awaited_read: Option<ReadToken>,
    /// Set when no compaction is due, until the runs change.
    is_compacted: bool,
    /// While set, all runs are compacted whenever there are several.
    needs_space: bool,
    /// Set until a compaction of all runs has started, which removes the deleted records.
    is_purge_due: bool,
    /// See `Store::request_shrinking`.
    pub is_shrinking_requested: bool,
    /// See `Store::is_compaction_idle`.
    pub is_idle: bool,
    tick_write_count: usize,
    idle_tick_count: u64,
}

impl Compactor {
    pub fn count_writes(&mut self, write_count: usize) {
        self.tick_write_count += write_count;
    }

    /// Returns true if a purge of deleted records becomes due; the caller must then rotate the
    /// memtable. If those records are 1/n of the tree, that takes n idle ticks.
    pub fn handle_tick(&mut self, tree: &Tree, volume: &Volume) -> bool {
        let is_idle = std::mem::take(&mut self.tick_write_count) <= MAX_IDLE_WRITES;
        self.idle_tick_count =
            if is_idle && !self.is_purge_due { self.idle_tick_count + 1 } else { 0 };
        let deleted_bytes = (tree.delete_count + tree.memtable.delete_count) * DELETED_RECORD_BYTES;
        let is_due = self.idle_tick_count >= MIN_IDLE_TICKS
            && deleted_bytes.saturating_mul(self.idle_tick_count)
                > tree.runs.iter().map(|run| run.size_bytes()).sum();
        let is_due = is_due
            || std::mem::take(&mut self.is_shrinking_requested)
                && !self.is_purge_due
                && (deleted_bytes > 0 || volume.allocator.is_sparse());
        self.is_purge_due |= is_due;
        is_due
    }

    pub fn has_writes_since_tick(&self) -> bool {
        self.tick_write_count > 0
    }

    pub fn handle_runs_changed(&mut self) {
        (self.is_compacted, self.is_pruned) = (false, false);
        if self.shortage == SpaceShortage::AwaitsCheckpoint {
            self.shortage = SpaceShortage::None;
        }
    }

    /// Discards the table that a compaction is building. A later job builds it again.
    pub fn abort_compaction(&mut self) {
        self.job.take_if(|job| matches!(job.kind, JobKind::Compaction { .. }));
        (self.rewrite, self.awaited_read, self.is_pruned) = (None, None, false);
    }

    pub fn can_run_step(&self, volume: &Volume) -> bool {
        let is_waiting = self.awaited_read.is_some_and(|token| volume.cache.is_pending(token));
        self.has_job() && !is_waiting && volume.can_write_table()
    }

    pub fn has_job(&self) -> bool {
        self.job.is_some() || self.rewrite.is_some()
    }

    /// Starts the most urgent job, unless one is running.
    pub fn schedule_job(
        &mut self,
        config: &StoreConfig,
        tree: &mut Tree,
        volume: &mut Volume,
        is_low_on_space: bool,
    ) {
        if self.has_job() {
            return;
        }
        let fitting_count = count_fitting_memtables(tree, volume);
        let is_checkpoint_blocked = fitting_count == 0 && !tree.immutable_memtables.is_empty();
        let needs_space = is_low_on_space || is_checkpoint_blocked;
        self.is_compacted &= std::mem::replace(&mut self.needs_space, needs_space) == needs_space;
        let prefers_checkpoint = fitting_count > 0 && tree.runs.len() < MAX_RUN_COUNT;
        let (kind, inputs) = if !prefers_checkpoint
            && matches!(self.shortage, SpaceShortage::None | SpaceShortage::Pruned)
            && let Some(output_index) = self.select_compaction(config, tree, volume)
        {
            (JobKind::Compaction { output_index }, tree.get_input_range(output_index))
        } else if !prefers_checkpoint && self.schedule_rewrite(config, tree, volume) {
            return;
        } else if self.shortage == SpaceShortage::AwaitsPruning
            && !prefers_checkpoint
            && !tree.is_pinned()
        {
            self.shortage = SpaceShortage::Pruned;
            return self.schedule_job(config, tree, volume, is_low_on_space);
        } else if fitting_count > 0 || is_checkpoint_blocked && !tree.is_pinned() {
            // With nothing left to compact, only the removals in a memtable can free any space.
            let memtable_count = count_merged_memtables(tree, volume, fitting_count);
            (JobKind::Checkpoint { memtable_count }, 0..0)
        } else {
            return;
        };
        let is_oldest_run = inputs.end == tree.runs.len();
        let is_resident = inputs.end <= count_fitting_runs(config.cache_bytes, &tree.runs);
        let needs_filter = matches!(kind, JobKind::Compaction { output_index }
            if is_in_large_group(&tree.runs[output_index]) && self.can_afford_filters(config, tree, volume));
        let inputs = &tree.runs[inputs];
        let progress = Box::new(MergeProgress {
            builder: TableBuilder::new(*config, &mut volume.allocator, is_oldest_run)
                .with_filter(needs_filter)
                .with_residency(is_resident),
            next_key: inputs.first().map(|run| run.start_key.clone()).unwrap_or_default(),
        });
        self.job = Some(Job { kind, state: JobState::Waiting(progress), tables: Vec::new() });
    }

    /// Continues the pruning pass, after starting one if it is due. Returns whether it has started a rewrite.
    fn schedule_rewrite(&mut self, config: &StoreConfig, tree: &mut Tree, volume: &Volume) -> bool {
        let is_forced = self.shortage == SpaceShortage::AwaitsPruning;
        if tree.is_pinned() && (is_forced || self.lacks_space(volume))
            || self.is_pruned && self.pruning_pass.is_none() && !is_forced
        {
            return false;
        }
        if !is_forced && count_intact_runs(tree, volume) == tree.runs.len() {
            (self.pruning_pass, self.pruned_bytes, self.is_pruned) = (None, None, true);
            return false;
        }
        let tree_bytes: u64 = tree.runs.iter().map(|run| run.size_bytes()).sum();
        if self.pruning_pass.is_none() {
            let oldest_bytes = tree.runs.last().map_or(0, |run| run.size_bytes());
            let pruned_bytes = self.pruned_bytes.unwrap_or(oldest_bytes);
            let sizes = [tree_bytes.saturating_sub(pruned_bytes), pruned_bytes];
            if !is_forced && !self.needs_space && !exceeds_space_limit(config, &sizes) {
                return false;
            }
            self.is_pruned = true;
        }
        let pass = self.pruning_pass.get_or_insert_with(|| PruningPass::new(tree));
        self.rewrite = pass.start_rewrite(tree, volume);
        if self.rewrite.is_none() {
            (self.pruning_pass, self.pruned_bytes) = (None, Some(tree_bytes));
            tree.full_compaction_count += 1;
            return !is_forced && self.schedule_rewrite(config, tree, volume);
        }
        true
    }

    /// Whether the newer runs probably hold new records, so that compacting all runs would free little. That is
    /// assumed if the last such compaction kept half of their bytes, until they are as large as the oldest run.
    fn is_growing(&self, config: &StoreConfig, tree: &Tree, volume: &Volume) -> bool {
        let (Some((oldest, newer)), Some((last_oldest_bytes, last_newer_bytes))) =
            (tree.runs.split_last(), self.full_input_bytes)
        else {
            return false;
        };
        let (oldest_bytes, newer_bytes) =
            (oldest.size_bytes(), newer.iter().map(|run| run.size_bytes()).sum::<u64>());
        let max_bytes = (MAX_GROWTH_CACHE_FACTOR * config.cache_bytes as u64)
            .min(volume.allocator.spare_bytes() / 4);
        oldest_bytes > last_oldest_bytes + last_newer_bytes / 2
            && newer_bytes <= max_bytes.min(oldest_bytes)
            && tree.delete_count * DELETED_RECORD_BYTES
                <= oldest_bytes / SPACE_AMPLIFICATION_DIVISOR
    }

    /// Whether the disk and the cache have room for filters in the oldest run.
    fn can_afford_filters(&self, config: &StoreConfig, tree: &Tree, volume: &Volume) -> bool {
        let tree_bytes: u64 = tree.runs.iter().map(|run| run.size_bytes()).sum();
        !self.needs_space
            && tree_bytes / SPACE_AMPLIFICATION_DIVISOR <= volume.allocator.spare_bytes()
            && tree_bytes <= MAX_FILTERED_CACHE_FACTOR * config.cache_bytes as u64
    }

    fn lacks_space(&self, volume: &Volume) -> bool {
        self.needs_space || volume.allocator.spare_bytes() == 0
    }

    /// Returns the output run of the newest compaction, after starting one if it is due.
    fn select_compaction(
        &mut self,
        config: &StoreConfig,
        tree: &mut Tree,
        volume: &Volume,
    ) -> Option<usize> {
        // Inputs that a snapshot pins are not freed, so compacting them could fill the disk.
        let searched_runs = find_searched_runs(config, tree).or(find_scanned_runs(config, tree));
        self.is_compacted &= searched_runs.is_none();
        if self.is_compacted || tree.is_pinned() && self.lacks_space(volume) {
            return None;
        }
        let unfinished_index = tree.runs.iter().position(|run| run.input_count > 0);
        let intact_count = count_intact_runs(tree, volume);
        let idle_runs = &tree.runs[..unfinished_index.unwrap_or(usize::MAX).min(intact_count)];
        let sizes: Vec<u64> = idle_runs.iter().map(|run| run.size_bytes()).collect();
        let can_compact_all = sizes.len() == tree.runs.len();
        let is_purge = can_compact_all
            && tree.immutable_memtables.is_empty()
            && std::mem::take(&mut self.is_purge_due);
        let needs_space = (self.needs_space || is_purge) && sizes.len() > 1
            || exceeds_space_limit(config, &sizes) && !self.is_growing(config, tree, volume);
        let inputs = if can_compact_all && needs_space {
            Some(0..sizes.len())
        } else {
            find_similar_runs(config, &tree.runs, &sizes)
                .or(searched_runs.filter(|runs| runs.end <= intact_count))
        };
        if is_purge || inputs == Some(0..tree.runs.len()) {
            tree.delete_count = 0;
            self.full_input_bytes =
                sizes.split_last().map(|(oldest, newer)| (*oldest, newer.iter().sum()));
        }
        let Some(inputs) = inputs else {
            let resumed_index =
                unfinished_index.filter(|index| tree.get_input_range(*index).end <= intact_count);
            self.is_compacted = resumed_index.is_none();
            return resumed_index;
        };
        if inputs.start == 0 && inputs.end + 1 >= count_cached_runs(config, &tree.runs).0 {
            tree.passed_tombstone_count = 0;
        }
        let output = Run { input_count: inputs.len(), ..Run::default() };
        tree.runs.insert(inputs.start, Arc::new(output));
        Some(inputs.start)
    }

    /// Gathers the inputs of the job's next step, or starts to read them.
    pub fn prepare_step(&mut self, tree: &Tree, volume: &mut Volume) {
        let can_run = self.can_run_step(volume);
        let Some(mut job) = self.job.take_if(|_| can_run) else { return };
        if let JobState::Waiting(progress) = job.state {
            let (memtable_count, inputs) = match job.kind {
                JobKind::Checkpoint { memtable_count } => (memtable_count, 0..0),
                JobKind::Compaction { output_index } => (0, tree.get_input_range(output_index)),
            };
            let newer_count = tree.immutable_memtables.len() - memtable_count;
            let memtables = tree.immutable_memtables.range(newer_count..).cloned().collect();
            let older_runs = &tree.runs[inputs.end..];
            let merge =
                Merge { runs: &tree.runs[inputs], ..tree.build_merge(SEQUENTIAL_READ_AHEAD_COUNT) };
            job.state = match merge.collect_cached_blocks(volume, &progress.next_key) {
                Ok(runs) => {
                    let older_tables = (!older_runs.is_empty()
                        && volume.cache.bad_blocks.is_empty())
                    .then(|| OlderTables::new(older_runs, &progress.next_key));
                    let input = StepInput { progress, memtables, runs, older_tables };
                    JobState::Merging(MergeStep::new(input))
                }
                Err(CacheMiss(token)) => {
                    self.awaited_read = Some(token);
                    JobState::Waiting(progress)
                }
            };
        }
        self.job = Some(job);
    }

    pub fn get_prepared_step(&self) -> Option<&MergeStep> {
        match &self.job.as_ref()?.state {
            JobState::Merging(step) => Some(step),
            JobState::Waiting(_) => None,
        }
    }

    /// Uses the result of the prepared step, and first computes it if no other thread has. If the
    /// runs now need a new manifest, returns the crash point of its commit. After an error, the job
    /// is dropped without any effect.
    pub fn finish_step(
        &mut self,
        config: &StoreConfig,
        tree: &mut Tree,
        volume: &mut Volume,
    ) -> Result<Option<CrashPoint>, StoreError> {
        if let Some(mut rewrite) = self.rewrite.take() {
            match rewrite.run_step(config, tree, volume) {
                RewriteProgress::Running => {}
                RewriteProgress::Waiting(token) => self.awaited_read = Some(token),
                RewriteProgress::Skipped => return Ok(None),
                RewriteProgress::Replaced => {
                    self.is_compacted = false;
                    volume.io.mark_crash_point(CrashPoint::CompactionTablesWritten);
                    return Ok(Some(CrashPoint::CompactionManifestWritten));
                }
            }
            self.rewrite = Some(rewrite);
            return Ok(None);
        }
        let step = self.get_prepared_step().filter(|_| volume.can_write_table()).cloned();
        let Some((step, mut job)) = step.and_then(|step| Some((step, self.job.take()?))) else {
            return Ok(None);
        };
        (tree.search_count, tree.has_new_tables) = (0, true);
        let StepOutput { mut progress, table, is_exhausted } = step.into_output()?;
        if let Some(table) = table {
            let (is_compaction, allocator) =
                (matches!(job.kind, JobKind::Compaction { .. }), &volume.allocator);
            let may_use_reserve = is_compaction && self.shortage == SpaceShortage::Pruned;
            let kept_bytes = if may_use_reserve { 0 } else { allocator.pruning_reserve_bytes() };
            let required_bytes = table.padded_bytes() + kept_bytes;
            let fits = required_bytes <= allocator.count_free_bytes();
            self.shortage = match (is_compaction, fits) {
                (true, true) => SpaceShortage::None,
                // The commit frees the merged inputs.
                (true, false) if !may_use_reserve => {
                    self.shortage = SpaceShortage::AwaitsPruning;
                    return Ok(Some(CrashPoint::CompactionManifestWritten));
                }
                (true, false) if !tree.immutable_memtables.is_empty() => {
                    SpaceShortage::AwaitsCheckpoint
                }
                (false, true) => self.shortage,
                (_, false) => SpaceShortage::None,
            };
            if !fits {
                return Err(StoreError::NoSpace { required_bytes });
            }
            job.tables.push(volume.write_table(&mut progress.builder, table)?);
        }
        match job.kind {
            JobKind::Checkpoint { memtable_count } if is_exhausted => {
                self.handle_runs_changed();
                job.finish_checkpoint(tree, memtable_count);
                volume.io.mark_crash_point(CrashPoint::CheckpointTablesWritten);
                return Ok(Some(CrashPoint::CheckpointManifestWritten));
            }
            JobKind::Compaction { output_index } if is_exhausted || !job.tables.is_empty() => {
                let next_key = (!is_exhausted).then_some(&progress.next_key[..]);
                let table_count = job.extend_output(tree, output_index, next_key);
                let is_commit_due =
                    is_exhausted || table_count.is_multiple_of(TABLES_PER_COMMIT.get());
                if is_commit_due || !volume.allocator.can_allocate_freely() {
                    volume.io.mark_crash_point(CrashPoint::CompactionTablesWritten);
                    return Ok(Some(CrashPoint::CompactionManifestWritten));
                }
            }
            _ => self.job = Some(Job { state: JobState::Waiting(progress), ..job }),
        }
        Ok(None)
    }
}

impl Job {
    fn finish_checkpoint(self, tree: &mut Tree, memtable_count: usize) {
        let newer_count = tree.immutable_memtables.len() - memtable_count;
        tree.checkpoint = tree.immutable_memtables[newer_count].position;
        for memtable in tree.immutable_memtables.drain(newer_count..) {
            tree.checkpointed_count += 1;
            tree.delete_count += memtable.delete_count;
            tree.spare_index = Arc::into_inner(memtable).map(Memtable::into_index);
        }
        if !Mutant::SearchOutlivesCheckpoint.is_active() {
            tree.row_cache.clear();
        }
        if !self.tables.is_empty() {
            tree.runs.insert(0, Arc::new(Run { tables: self.tables, ..Run::default() }));
        }
    }

    /// Moves the keys below `next_key`, or all keys, from the inputs to the output. Returns the
    /// output's table count.
    fn extend_output(self, tree: &mut Tree, output_index: usize, next_key: Option<&[u8]>) -> usize {
        let (inputs, runs) = (tree.get_input_range(output_index), &mut tree.runs);
        let output = Arc::make_mut(&mut runs[output_index]);
        output.tables.extend(self.tables);
        let table_count = output.tables.len();
        if let Some(next_key) = next_key {
            for input in runs[inputs].iter_mut().map(Arc::make_mut) {
                let merged_count = input.tables.len() - input.find_tables(next_key).len();
                input.tables.drain(..merged_count);
                next_key.clone_into(&mut input.start_key);
            }
        } else {
            output.input_count = 0;
            tree.full_compaction_count += u64::from(inputs.end == runs.len());
            runs.drain(if table_count == 0 { output_index..inputs.end } else { inputs });
        }
        table_count
    }
}

/// Whether one key group fills the last table of `output`, and so probably the next. That is a huge directory, in
/// which each create would read a block of the oldest run to find its name absent.
fn is_in_large_group(output: &Run) -> bool {
    let [.., previous, last] = &output.tables[..] else { return false };
    count_shared_bytes(previous.last_key.as_bytes(), last.last_key.as_bytes()) >= GROUP_BYTES
}

/// Counts the newest runs that have no damaged block. Only those can be compacted.
fn count_intact_runs(tree: &Tree, volume: &Volume) -> usize {
    let extent_ids = collect_damaged_extents(tree, volume);
    let is_intact = |table: &Table| !extent_ids.contains(&table.extent.id);
    let intact_runs = tree
        .runs
        .iter()
        .take_while(|run| extent_ids.is_empty() || run.tables.iter().all(is_intact));
    intact_runs.count()
}

/// Counts the oldest memtables that fit without taking the space that compaction needs.
fn count_fitting_memtables(tree: &Tree, volume: &Volume) -> usize {
    if tree.immutable_memtables.is_empty() {
        return 0;
    }
    let memtables = tree.immutable_memtables.iter().rev().take(MAX_MEMTABLES_PER_CHECKPOINT);
    let fitting =
        memtables.scan(volume.allocator.max_checkpoint_bytes(), |free_bytes, memtable| {
            *free_bytes = free_bytes.checked_sub(memtable.max_record_bytes())?;
            Some(())
        });
    fitting.count()
}

/// Counts the oldest memtables that a checkpoint takes: at least one, and at least `fitting_count`.
/// The others wait for a compaction of all runs, so with few memtables at a time the log would fill. On
/// a full disk they mostly overwrite or delete the same reply and transaction records, so together
/// they are hardly larger than the oldest.
fn count_merged_memtables(tree: &Tree, volume: &Volume, fitting_count: usize) -> usize {
    let (allocator, memtables) = (&volume.allocator, &tree.immutable_memtables);
    let min_count = fitting_count.max(1);
    if min_count >= memtables.len().min(MAX_MEMTABLES_PER_CHECKPOINT) {
        return min_count;
    }
    let iter_oldest = |count| memtables.range(memtables.len() - count..);
    let extra_bytes = (allocator.reserved_bytes() / 8).min(allocator.find_largest_free_bytes() / 2);
    // With large records, the oldest alone exceeds `extra_bytes`.
    let oldest_bytes = measure_merged_bytes(iter_oldest(1), allocator.reserved_bytes() / 4);
    let mut max_bytes = extra_bytes.max(oldest_bytes.unwrap_or(0) + extra_bytes / 2);
    if fitting_count > 0 {
        max_bytes = max_bytes.min(allocator.max_checkpoint_bytes());
    }
    let fits_when_merged = |count| {
        iter_oldest(count).map(|memtable| memtable.max_record_bytes()).sum::<u64>() <= max_bytes
            || measure_merged_bytes(iter_oldest(count), max_bytes).is_some()
    };
    let mut count = memtables.len().min(MAX_MEMTABLES_PER_CHECKPOINT);
    while count > min_count && !fits_when_merged(count) {
        count /= 2;
    }
    count.max(min_count)
}

/// Estimates the size of the table of `memtables`, which are ordered newest first. Returns `None` if it
/// exceeds `max_bytes`.
fn measure_merged_bytes<'a>(
    memtables: impl Iterator<Item = &'a Arc<Memtable>>,
    max_bytes: u64,
) -> Option<u64> {
    let cursors = memtables
        .filter_map(|memtable| memtable.seek(&[], None, Visibility::Saved))
        .map(Cursor::Memtable);
    let mut block = BlockBuilder::default();
    let advance_run = |_: &mut _, run: &mut Infallible| Err(*run);
    let Ok(flow) =
        merge_cursors(cursors.collect(), &mut Vec::new(), advance_run, |(key, value), _| {
            block.add_record(key, value);
            let fits = block.size_bytes() as u64 <= max_bytes;
            if fits { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
    flow.is_continue().then(|| block.size_bytes() as u64)
}

fn exceeds_space_limit(config: &StoreConfig, sizes: &[u64]) -> bool {
    let Some((oldest, newer)) = sizes.split_last() else { return false };
    let min_bytes = MIN_RECLAIMED_CHECKPOINTS * config.checkpoint_bytes;
    newer.iter().sum::<u64>() > min_bytes.max(oldest / SPACE_AMPLIFICATION_DIVISOR)
}

/// Returns the newest, then longest, range of runs that is worth compacting. `sizes` are those of a prefix of `runs`.
fn find_similar_runs(
    config: &StoreConfig,
    runs: &[Arc<Run>],
    sizes: &[u64],
) -> Option<Range<usize>> {
    // The budget decides and not the actual residency, so that a restart causes no compaction.
    let resident_count = count_fitting_runs(config.cache_bytes, runs);
    (0..sizes.len()).find_map(|start| {
        let is_lazy = runs.len() < MAX_LAZY_RUN_COUNT && start + MIN_INPUT_COUNT <= resident_count;
        let min_count = if is_lazy { MIN_RESIDENT_INPUT_COUNT } else { MIN_INPUT_COUNT };
        (start + min_count..=sizes.len()).rev().map(|end| start..end).find(|range| {
            let sizes = &sizes[range.clone()];
            let total_bytes: u64 = sizes.iter().sum();
            sizes.iter().all(|size| size * (min_count as u64 * 3 / 4) <= total_bytes)
        })
    })
}

/// Returns the newest runs once lookups have spent as much time in their filters as compacting them
/// takes. The output must stay cached, or the lookups would have to read it back.
fn find_searched_runs(config: &StoreConfig, tree: &Tree) -> Option<Range<usize>> {
    let probed_bytes = tree.search_count * BYTES_PER_PROBE;
    if probed_bytes < config.checkpoint_bytes || tree.runs.iter().any(|run| run.input_count > 0) {
        return None;
    }
    let (run_count, total_bytes) = count_cached_runs(config, &tree.runs);
    (probed_bytes * run_count.saturating_sub(1) as u64 > total_bytes).then_some(0..run_count)
}

/// Whether scans have spent as much time on tombstones as a checkpoint takes.
pub fn has_costly_tombstones(config: &StoreConfig, tree: &Tree) -> bool {
    tree.passed_tombstone_count * BYTES_PER_PASSED_TOMBSTONE >= config.checkpoint_bytes
}

/// Like [`find_searched_runs`], for the time that scans have spent on tombstones. Most of those hide a recent
/// record, and vanish when a compaction joins the two. So it leaves out the oldest run.
fn find_scanned_runs(config: &StoreConfig, tree: &Tree) -> Option<Range<usize>> {
    let passed_bytes = tree.passed_tombstone_count * BYTES_PER_PASSED_TOMBSTONE;
    if !has_costly_tombstones(config, tree) || tree.runs.iter().any(|run| run.input_count > 0) {
        return None;
    }
    let (run_count, total_bytes) = count_cached_runs(config, tree.runs.split_last()?.1);
    // Only resident tables show that a tombstone hides nothing.
    let is_loaded = |run: &Arc<Run>| run.tables.iter().all(|table| table.get_resident().is_some());
    (run_count > 1 && passed_bytes > total_bytes && tree.runs[run_count..].iter().all(is_loaded))
        .then_some(0..run_count)
}

/// Returns the count and the size of the newest of `runs` whose compaction stays cached.
fn count_cached_runs(config: &StoreConfig, runs: &[Arc<Run>]) -> (usize, u64) {
    let totals = runs.iter().scan(0, |total_bytes, run| {
        *total_bytes = (run.tables.iter()).try_fold(*total_bytes, |total_bytes, table| {
            Some(total_bytes + u64::from(table.extent.length))
                .filter(|total_bytes| *total_bytes <= config.max_cached_output_bytes())
        })?;
        Some(*total_bytes)
    });
    (1..).zip(totals).last().unwrap_or_default()
}

#[test]
fn memtables_that_overwrite_each_other_fit_in_the_space_of_one() {
    let build_memtable = |first_key: u64| {
        let (mut memtable, mut batch) = (Memtable::default(), crate::WriteBatchBuilder::default());
        (first_key..first_key + 100).for_each(|key| batch.put(&key.to_be_bytes(), &[0; 50]));
        memtable.apply_batch(&batch.finish());
        Arc::new(memtable)
    };
    let max_bytes = build_memtable(0).max_record_bytes();
    assert!(measure_merged_bytes([0, 0, 0].map(build_memtable).iter(), max_bytes).is_some());
    assert!(measure_merged_bytes([0, 100].map(build_memtable).iter(), max_bytes).is_none());
}
