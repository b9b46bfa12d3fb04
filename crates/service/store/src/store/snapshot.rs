//! Export and install of the whole tree. A chunk is one block of live records, unless the snapshot
//! [copies tables](super::table_copy).

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use flushline_faults::Mutant;
use flushline_protocol::{EntrySample, KeyRange, LogPosition};

use super::Store;
use super::repair::SurvivorFilter;
use super::table_copy::{TableExport, TableImport};
use crate::block::{BlockBuilder, BlockCursor};
use crate::cache::BlockSet;
use crate::compaction::Compactor;
use crate::encoding::{append_checksum, verify_checksum};
use crate::log::Log;
use crate::memtable::{Memtable, Visibility};
use crate::merge::{Merge, SEQUENTIAL_READ_AHEAD_COUNT};
use crate::table::{Run, TableBuilder};
use crate::tree::Tree;
use crate::volume::Volume;
use crate::{CacheMiss, MalformedData, ReadToken, StoreError};

/// An install flushes after this many tables, so that its end does not wait for all of them. It takes no
/// chunk while twice as many wait for the next flush.
const TABLES_PER_FLUSH: usize = 16;
const RECORDS_TAG: u8 = 0;
const LAYOUT_TAG: u8 = 1;
const TABLE_START_TAG: u8 = 2;
const MALFORMED: MalformedData = MalformedData("snapshot chunk");

pub(super) enum ChunkContent {
    Records(Vec<u8>),
    Layout(Vec<u8>),
    TableStart(Vec<u8>),
    TableSlice(Bytes),
}

impl ChunkContent {
    /// Appends a tag and a checksum, except to a slice, whose blocks have checksums.
    fn encode(self, chunk_index: u64) -> Bytes {
        let (mut data, tag) = match self {
            Self::Records(data) => (data, RECORDS_TAG),
            Self::Layout(data) => (data, LAYOUT_TAG),
            Self::TableStart(data) => (data, TABLE_START_TAG),
            Self::TableSlice(data) => return data,
        };
        data.push(tag);
        append_checksum(&mut data, 0, chunk_index);
        data.into()
    }
}

/// The tree at one position, and a cursor in it. Its tables stay allocated until it is dropped.
pub struct Snapshot {
    position: LogPosition,
    _pin: Arc<()>,
    memtables: Vec<Arc<Memtable>>,
    runs: Vec<Arc<Run>>,
    dropped_blocks: BlockSet,
    incarnation: u64,
    /// The keys that are not visited yet.
    keys: KeyRange,
    /// An error if `keys` had records that are known to be wrong.
    readability: Result<(), CacheMiss>,
    /// Present if the snapshot skips damage.
    survivor_filter: Option<SurvivorFilter>,
    /// Present if the chunks are copies of the tables.
    table_export: Option<TableExport>,
    chunk: BlockBuilder,
    chunk_count: u64,
}

impl Snapshot {
    pub fn is_copying_tables(&self) -> bool {
        self.table_export.is_some()
    }

    pub fn position(&self) -> LogPosition {
        self.position
    }

    /// Returns the ranges of which the snapshot has only the survivors.
    pub fn list_damaged_ranges(&self) -> Vec<KeyRange> {
        self.survivor_filter.iter().flat_map(SurvivorFilter::iter_ranges).cloned().collect()
    }

    /// A snapshot of the whole tree can be visited again, in any range.
    pub fn unvisited_keys_mut(&mut self) -> &mut KeyRange {
        &mut self.keys
    }

    /// An estimate of the disk space that the installed snapshot needs.
    pub fn size_bytes(&self) -> u64 {
        let memtable_sizes = self.memtables.iter().map(|memtable| memtable.size_bytes);
        memtable_sizes.chain(self.runs.iter().map(|run| run.size_bytes())).sum()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SnapshotChunk {
    /// Its checksum is seeded with the chunk's index, so a missing or repeated chunk is rejected.
    pub data: Bytes,
    pub is_last: bool,
}

/// The tables received so far. No manifest names them, so a crash or an abort frees them.
pub struct Install {
    builder: TableBuilder,
    /// The output of `builder`.
    run: Run,
    /// The runs below `run`, if the snapshot copies tables.
    table_import: Option<TableImport>,
    chunk_count: u64,
    /// The tables that were written when the last flush was submitted for this install.
    flushed_table_count: usize,
}

impl Install {
    fn count_tables(&self) -> usize {
        self.run.tables.len() + self.table_import.as_ref().map_or(0, |import| import.table_count)
    }

    fn count_unflushed_tables(&self) -> usize {
        self.count_tables() - self.flushed_table_count
    }

    /// Returns whether the caller must submit a flush. Durability does not depend on it.
    pub(super) fn start_due_flush(&mut self) -> bool {
        let is_due = self.count_unflushed_tables() >= TABLES_PER_FLUSH;
        if is_due {
            self.flushed_table_count = self.count_tables();
        }
        is_due
    }

    fn write_table(&mut self, volume: &mut Volume) -> Result<(), StoreError> {
        if let Some(encoded) = self.builder.encode_table() {
            self.run.tables.push(volume.write_table(&mut self.builder, encoded)?);
        }
        Ok(())
    }

    fn into_tree(self, position: LogPosition) -> Tree {
        let Some(import) = self.table_import else {
            return Tree::new(vec![Arc::new(self.run)], position);
        };
        let (delete_count, newest_run) =
            (import.delete_count, Some(self.run).filter(|run| !run.tables.is_empty()));
        let runs = newest_run.into_iter().chain(import.into_runs()).map(Arc::new).collect();
        let mut tree = Tree::new(runs, position);
        tree.delete_count = delete_count;
        tree
    }
}

impl Store {
    /// Pins the tree at the applied position until the result is dropped.
    pub fn create_snapshot(&mut self) -> Snapshot {
        self.assert_open();
        if !self.tree.memtable.is_empty() {
            self.rotate_memtable();
        }
        self.create_range_snapshot(KeyRange::default())
    }

    /// Like `create_snapshot`, but it omits the records that the known damage makes unreadable.
    pub fn create_snapshot_with_damage(&mut self) -> Snapshot {
        Snapshot {
            dropped_blocks: self.collect_unreadable_blocks(),
            readability: Ok(()),
            survivor_filter: self.is_repairing().then(|| self.create_survivor_filter()),
            ..self.create_snapshot()
        }
    }

    /// Like `create_snapshot_with_damage`, but its chunks are copies of the tables if the tree is large, has no
    /// known damage and leaves space. If such a snapshot cannot be read or installed, a merged one still may.
    pub fn create_snapshot_of_tables(&mut self) -> Snapshot {
        let mut snapshot = self.create_snapshot_with_damage();
        if !self.is_repairing()
            && self.tree.dropped_blocks.is_empty()
            && self.volume.cache.bad_blocks.is_empty()
        {
            let delete_counts = snapshot.memtables.iter().map(|memtable| memtable.delete_count);
            let delete_count = self.tree.delete_count + delete_counts.sum::<u64>();
            snapshot.table_export =
                TableExport::new(&snapshot.runs, delete_count, &self.volume.allocator);
        }
        snapshot
    }

    /// Like `create_snapshot` for the records in `keys`. It copies those of the memtable, and so
    /// causes no checkpoint.
    pub fn create_range_snapshot(&mut self, keys: KeyRange) -> Snapshot {
        self.assert_open();
        let newest = Arc::new(self.tree.memtable.copy_range(&keys));
        Snapshot {
            position: self.applied_position(),
            _pin: self.tree.snapshot_pin.clone(),
            memtables: [newest].into_iter().chain(self.tree.immutable_memtables.clone()).collect(),
            runs: self.tree.runs.clone(),
            dropped_blocks: self.tree.dropped_blocks.clone(),
            incarnation: self.committer.superblock.incarnation,
            readability: self.repairs.check_complete(|suspect| suspect.overlaps(&keys)),
            survivor_filter: None,
            keys,
            table_export: None,
            chunk: BlockBuilder::default(),
            chunk_count: 0,
        }
    }

    /// Whether checkpoints fall behind for lack of space, which dropping a snapshot may free.
    pub fn is_waiting_for_space(&self) -> bool {
        (self.tree.immutable_memtables.len() > 2 || self.is_log_awaiting_checkpoint())
            && (self.is_low_on_space() || self.volume.allocator.spare_bytes() == 0)
    }

    /// Whether the log is full behind checkpoints that lack space. No snapshot may then pin the tree.
    pub fn is_stopped_for_space(&self) -> bool {
        self.is_log_mostly_used() && self.is_waiting_for_space()
    }

    /// Whether space is scarce, and a compaction that no snapshot prevents could free some.
    pub fn needs_compaction(&self) -> bool {
        (self.is_low_on_space() || self.volume.allocator.spare_bytes() == 0)
            && self.tree.runs.len() + self.tree.immutable_memtables.len() > 1
    }

    /// Whether the last step found no background job to run although no snapshot pinned the tree. With a
    /// damaged block, [`Self::needs_compaction`] can remain true in that state.
    pub fn is_compaction_idle(&self) -> bool {
        self.compactor.is_idle
    }

    /// Counts the passes over the whole tree that have freed its overwritten and deleted records.
    pub fn count_full_compactions(&self) -> u64 {
        self.tree.full_compaction_count
    }

    /// The [`Snapshot::size_bytes`] of a new snapshot.
    pub fn estimate_snapshot_bytes(&self) -> u64 {
        let memtable_sizes = self.tree.iter_memtables().map(|memtable| memtable.size_bytes);
        memtable_sizes.chain(self.tree.runs.iter().map(|run| run.size_bytes())).sum()
    }

    /// Whether the last snapshot that this store was to install did not fit.
    pub fn lacks_space_for_install(&self) -> bool {
        self.fullness.has_failed_install
    }

    fn check_snapshot(&self, snapshot: &Snapshot) -> Result<(), CacheMiss> {
        self.assert_open();
        if snapshot.incarnation != self.committer.superblock.incarnation {
            return Err(CacheMiss(ReadToken::REPAIR));
        }
        snapshot.readability
    }

    /// Visits the next records of `snapshot`, about `max_bytes` or fewer, and returns `Continue`
    /// after the last. Each record is visited once, also if a call ends with a cache miss. After
    /// [`ReadToken::REPAIR`] the snapshot is useless: it is damaged, or precedes a format.
    pub fn visit_snapshot(
        &mut self,
        snapshot: &mut Snapshot,
        max_bytes: usize,
        visit: impl FnMut(&[u8], &[u8]),
    ) -> Result<ControlFlow<()>, CacheMiss> {
        self.check_snapshot(snapshot)?;
        let merge = Merge {
            memtables: snapshot.memtables.iter().map(Arc::as_ref).collect(),
            visibility: Visibility::Saved,
            runs: &snapshot.runs,
            skipped_blocks: &snapshot.dropped_blocks,
            read_ahead_count: SEQUENTIAL_READ_AHEAD_COUNT,
        };
        let Some(filter) = &snapshot.survivor_filter else {
            return merge.visit_page(&mut self.volume, &mut snapshot.keys, max_bytes, visit);
        };
        filter.check_current(&self.repairs)?;
        filter.visit_page(&merge, &mut self.volume, &mut snapshot.keys, max_bytes, visit)
    }

    /// Returns the next chunk, of about `max_bytes` or fewer. Fails as `visit_snapshot` does.
    pub fn read_snapshot_chunk(
        &mut self,
        snapshot: &mut Snapshot,
        max_bytes: usize,
    ) -> Result<SnapshotChunk, CacheMiss> {
        self.check_snapshot(snapshot)?;
        let (content, is_last) = if let Some(export) = &mut snapshot.table_export
            && let Some(content) =
                export.read_chunk(&mut self.volume.io, &mut self.export_reads, max_bytes)?
        {
            (content, false)
        } else {
            let flow = if snapshot.is_copying_tables() {
                self.collect_memtable_records(snapshot, max_bytes)?
            } else {
                self.collect_live_records(snapshot, max_bytes)?
            };
            let mut block = Vec::new();
            snapshot.chunk.finish_into(&mut block);
            (ChunkContent::Records(block), flow.is_continue())
        };
        let data = content.encode(snapshot.chunk_count);
        snapshot.chunk_count += 1;
        Ok(SnapshotChunk { data, is_last })
    }

    /// Adds records to `snapshot.chunk`, and returns `Continue` after the last.
    fn collect_live_records(
        &mut self,
        snapshot: &mut Snapshot,
        max_bytes: usize,
    ) -> Result<ControlFlow<()>, CacheMiss> {
        let mut chunk = std::mem::take(&mut snapshot.chunk);
        let free_bytes = max_bytes.saturating_sub(chunk.size_bytes());
        self.volume.cache.is_reading_snapshot = true;
        let result = self
            .visit_snapshot(snapshot, free_bytes, |key, value| chunk.add_record(key, Some(value)));
        self.volume.cache.is_reading_snapshot = false;
        snapshot.chunk = chunk;
        result
    }

    /// Like `collect_live_records` for the memtables alone, whose tombstones hide records of the copied tables.
    fn collect_memtable_records(
        &mut self,
        Snapshot { memtables, dropped_blocks, keys, chunk, .. }: &mut Snapshot,
        max_bytes: usize,
    ) -> Result<ControlFlow<()>, CacheMiss> {
        let merge = Merge {
            memtables: memtables.iter().map(Arc::as_ref).collect(),
            visibility: Visibility::Saved,
            runs: &[],
            skipped_blocks: dropped_blocks,
            read_ahead_count: 0,
        };
        merge.visit_records(&mut self.volume, &mut keys.start, |key, value| {
            if value.is_some() || !Mutant::TableCopyOmitsTombstones.is_active() {
                chunk.add_record(key, value);
            }
            let is_full = chunk.size_bytes() >= max_bytes;
            if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })
    }

    /// Starts writing a second tree beside the current one, replacing an unfinished install. Fails
    /// with `NoSpace` (store still usable) if both do not fit: then `format` and begin again.
    /// Checkpoints and compactions wait until the install ends, so that they cannot take its space.
    /// A full log ends that wait, and on a full disk the install too: `install_chunk` then fails.
    pub fn begin_install(&mut self, size_bytes: u64) -> Result<(), StoreError> {
        self.assert_open();
        self.abort_install();
        // `size_bytes` overestimates, so an empty store attempts the install regardless, once.
        let is_estimate_binding = !self.tree.runs.is_empty() || self.fullness.has_failed_install;
        if is_estimate_binding && size_bytes > self.volume.allocator.spare_bytes() {
            return Err(StoreError::NoSpace { required_bytes: size_bytes });
        }
        if !self.is_log_awaiting_checkpoint() {
            self.compactor = Compactor::default();
        }
        let builder = TableBuilder::new(self.config, &mut self.volume.allocator, true);
        self.install = Some(Install {
            builder,
            run: Run::default(),
            table_import: None,
            chunk_count: 0,
            flushed_table_count: 0,
        });
        self.abort_competing_install();
        Ok(())
    }

    pub(super) fn is_log_awaiting_checkpoint(&self) -> bool {
        !self.log_writer.has_space() && !self.tree.immutable_memtables.is_empty()
    }

    /// The checkpoint and the install could take each other's space, unless the disk is mostly empty.
    pub(super) fn abort_competing_install(&mut self) {
        if self.is_log_awaiting_checkpoint() && !self.volume.allocator.has_free_tail() {
            self.abort_install();
        }
    }

    /// False while too many tables are being written or are unflushed; check again after a completion.
    pub fn can_install_chunk(&self) -> bool {
        self.volume.can_write_table()
            && self
                .install
                .as_ref()
                .is_none_or(|install| install.count_unflushed_tables() < 2 * TABLES_PER_FLUSH)
    }

    /// Adds the next chunk. An error aborts the install.
    pub fn install_chunk(&mut self, data: Bytes) -> Result<(), MalformedData> {
        self.assert_open();
        let mut install = self.install.take().ok_or(MALFORMED)?;
        if let Some(import) = install.table_import.as_mut().filter(|it| it.is_within_table()) {
            import.extend_table(&mut self.volume, &data)?;
        } else {
            let tagged_content = verify_checksum(&data, install.chunk_count);
            let (&tag, content) = tagged_content.and_then(<[u8]>::split_last).ok_or(MALFORMED)?;
            match (tag, &mut install.table_import) {
                (LAYOUT_TAG, None) if install.chunk_count == 0 => {
                    let allocator = &mut self.volume.allocator;
                    install.table_import = Some(TableImport::new(content, allocator)?);
                    install.builder = TableBuilder::new(self.config, allocator, false);
                }
                (TABLE_START_TAG, Some(import)) => import.start_table(&mut self.volume, content)?,
                (RECORDS_TAG, import) if import.as_ref().is_none_or(TableImport::is_complete) => {
                    self.install_records(&mut install, data.slice_ref(content))?
                }
                _ => return Err(MALFORMED),
            }
        }
        install.chunk_count += 1;
        self.install = Some(install);
        Ok(())
    }

    fn install_records(
        &mut self,
        install: &mut Install,
        block: Bytes,
    ) -> Result<(), MalformedData> {
        let mut next_record = BlockCursor::seek(block, &[])?;
        while let Some(cursor) = &mut next_record {
            if !install.builder.is_in_order(cursor.key()) {
                return Err(MALFORMED);
            }
            if install.builder.is_full_for(cursor.key(), cursor.value())
                && install.write_table(&mut self.volume).is_err()
            {
                return self.reject_oversized_install(install);
            }
            install.builder.add_record(cursor.key(), cursor.value());
            if !cursor.advance()? {
                break;
            }
        }
        // This ensures that `finish_install` can write the last table.
        if install.builder.size_bytes() > self.volume.allocator.count_free_bytes() {
            return self.reject_oversized_install(install);
        }
        Ok(())
    }

    fn reject_oversized_install(&mut self, install: &Install) -> Result<(), MalformedData> {
        // A merged snapshot may fit where a copy does not.
        self.fullness.has_failed_install |= install.table_import.is_none();
        Err(MalformedData("snapshot, which exceeds the free space"))
    }

    pub fn abort_install(&mut self) {
        self.install = None;
    }

    /// Replaces the tree and empties the log at `position`, at once in memory and atomically on
    /// disk. It is a log change: durable when `Flushed` reaches `log_version()`. A hard state
    /// that is set before the next `advance` becomes durable atomically with it.
    pub fn finish_install(&mut self, position: LogPosition) {
        self.assert_open();
        let applied = self.applied_position();
        let may_be_abandoned = applied.term.era() < self.log.hard_state().term.era();
        assert!(position.lsn >= applied.lsn || may_be_abandoned, "snapshot {position} is outdated");
        self.configurations.drain(..self.configurations.len().saturating_sub(1));
        self.digest_job = None;
        let mut install = self.install.take().expect("no install is in progress");
        if let Err(error) = install.write_table(&mut self.volume) {
            self.volume.io.report_error(error);
        }
        self.fullness.has_failed_install = false;
        (self.proposals, self.archive) = Default::default();
        self.tree = install.into_tree(position);
        self.compactor = Compactor::default();
        self.cancel_repairs();
        self.log = Log::new(position, self.log.hard_state());
        self.log_writer.reset_to(position);
        self.memtable_offset = self.log_writer.queued_end_offset();
        self.committer.request_commit(None);
    }

    /// Stores the sender's [`Log::sample_entries`] atomically with the snapshot. Call it right after
    /// [`Self::finish_install`].
    pub fn set_base_samples(&mut self, samples: Vec<EntrySample>) {
        self.log.base_samples = samples;
    }

    /// `bound` must describe only applied entries. The next checkpoint or snapshot stores it.
    pub fn set_operation_bound(&mut self, bound: crate::OperationBound) {
        self.log.operation_bound = bound;
    }
}
