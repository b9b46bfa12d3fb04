use std::ops::ControlFlow;

use bytes::Bytes;
use flushline_disk::{BlockDevice, IoCompletion};
use flushline_protocol::{LogPosition, Lsn, Term};

use crate::*;

/// Call order: any inputs, then `advance`, then `poll_output` until `None`. The log and tree
/// methods require an earlier [`StoreOutput::Opened`].
pub struct Store {}

impl Store {
    /// Starts recovery, which ends with `Opened` or `Failed`.
    pub fn open(config: StoreConfig) -> Self {
        todo!()
    }
    /// Discards all content, at any time after `Opened` or `Failed`; ends with `Opened`. `nonce` is
    /// a fresh random number. A disk with a newer format version fails again instead.
    pub fn format(&mut self, nonce: u64) {
        todo!()
    }
    pub fn handle_completion(&mut self, completion: IoCompletion) {
        todo!()
    }
    /// Submits the queued log changes as one frame and runs one bounded step of background work.
    pub fn advance(&mut self) {
        todo!()
    }
    /// Whether `advance` should be called again without waiting for an input.
    pub fn has_pending_work(&self) -> bool {
        todo!()
    }
    pub fn poll_output(&mut self) -> Option<StoreOutput> {
        todo!()
    }

    /// Appends `entry`, first removing any entries at or above its LSN.
    pub fn append(&mut self, entry: LogEntry) {
        todo!()
    }
    /// Removes the entries above `lsn`.
    pub fn truncate_after(&mut self, lsn: Lsn) {
        todo!()
    }
    /// Call it before appending entries of the new term: a crash keeps a prefix of the changes.
    pub fn set_hard_state(&mut self, hard_state: HardState) {
        todo!()
    }
    pub fn set_consensus_state(&mut self, consensus_state: Bytes) {
        todo!()
    }
    /// All changes so far are durable once `Flushed` reports this version or a later one.
    pub fn log_version(&self) -> LogVersion {
        todo!()
    }
    pub fn flushed_state(&self) -> FlushedState {
        todo!()
    }
    /// The log with all changes, flushed or not.
    pub fn log(&self) -> &Log {
        todo!()
    }
    /// Whether a leader must stop proposing. `append` still works; its flush waits for space.
    pub fn is_full(&self) -> bool {
        todo!()
    }

    /// Applies the committed entry at `position`, which need not be flushed locally.
    pub fn apply(&mut self, position: LogPosition, batch: &WriteBatch) {
        todo!()
    }
    /// After recovery, the position of the last checkpoint: the caller applies later entries again.
    pub fn applied_position(&self) -> LogPosition {
        todo!()
    }
    pub fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>, CacheMiss> {
        todo!()
    }
    /// Visits the records in `start..end` in key order. After a miss, `visit` has seen a prefix.
    pub fn scan(
        &mut self,
        start: &[u8],
        end: Option<&[u8]>,
        visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<(), CacheMiss> {
        todo!()
    }
    /// The bytes that tables, the manifest and the log occupy.
    pub fn used_bytes(&self) -> u64 {
        todo!()
    }

    /// Pins the tree at the applied position until the result is dropped.
    pub fn create_snapshot(&mut self) -> Snapshot {
        todo!()
    }
    /// Returns the next chunk, of about `max_bytes`.
    pub fn read_snapshot_chunk(
        &mut self,
        snapshot: &mut Snapshot,
        max_bytes: usize,
    ) -> Result<SnapshotChunk, CacheMiss> {
        todo!()
    }
    /// Starts writing a second tree beside the current one, replacing an unfinished install. Fails
    /// with `NoSpace` (store still usable) if both do not fit: then `format` and begin again.
    pub fn begin_install(&mut self, size_bytes: u64) -> Result<(), StoreError> {
        todo!()
    }
    /// False while too many table writes are in flight; check again after a completion.
    pub fn can_install_chunk(&self) -> bool {
        todo!()
    }
    pub fn install_chunk(&mut self, data: Bytes) -> Result<(), MalformedData> {
        todo!()
    }
    pub fn abort_install(&mut self) {
        todo!()
    }
    /// Replaces the tree and empties the log at `position`, at once in memory and atomically on
    /// disk. It is a log change: durable when `Flushed` reaches `log_version()`. Hard state and
    /// consensus state that were set since the last `advance` become durable atomically with it.
    pub fn finish_install(&mut self, position: LogPosition) {
        todo!()
    }
}

pub struct Log {}

impl Log {
    /// The position before the first retained entry.
    pub fn base_position(&self) -> LogPosition {
        todo!()
    }
    pub fn last_position(&self) -> LogPosition {
        todo!()
    }
    pub fn hard_state(&self) -> HardState {
        todo!()
    }
    pub fn consensus_state(&self) -> &Bytes {
        todo!()
    }
    pub fn get_entry(&self, lsn: Lsn) -> Option<&LogEntry> {
        todo!()
    }
    /// Also answers for the base position.
    pub fn get_term(&self, lsn: Lsn) -> Option<Term> {
        todo!()
    }
}

pub struct Snapshot {}

impl Snapshot {
    pub fn position(&self) -> LogPosition {
        todo!()
    }
    /// An estimate of the disk space that the installed snapshot needs.
    pub fn size_bytes(&self) -> u64 {
        todo!()
    }
}

pub struct SnapshotChunk {
    pub data: Bytes,
    pub is_last: bool,
}

/// Formats a device with sorted records, an empty log and applied position 0:0.
pub struct BulkLoader<'a> {
    device: &'a mut dyn BlockDevice,
}

impl<'a> BulkLoader<'a> {
    pub fn new(device: &'a mut dyn BlockDevice, config: StoreConfig, nonce: u64) -> Self {
        todo!()
    }
    /// Panics unless `key` is greater than the previous key.
    pub fn add_record(&mut self, key: &[u8], value: &[u8]) -> Result<(), StoreError> {
        todo!()
    }
    /// Flushes the device and returns the bytes written.
    pub fn finish(self) -> Result<u64, StoreError> {
        todo!()
    }
}
