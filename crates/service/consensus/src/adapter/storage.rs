//! Presents the store's log to raft-rs.

use flushline_faults::{Limit, LimitName};
use flushline_protocol::{LogPosition, Lsn};
use flushline_store::{LogEntry, Store};
use raft::eraftpb::{ConfState, Entry, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

/// A larger backlog is dropped, and the follower that needed it receives another snapshot.
const MAX_BACKLOG_BYTES: Limit<usize> = Limit::new(LimitName::SnapshotBacklogBytes, 256 << 20);
/// No replica has this id.
const ABSENT_VOTER_ID: u64 = u64::MAX;

pub struct LogStorage {
    pub store: Store,
    /// While false, the log appears empty.
    pub is_open: bool,
    raft_id: u64,
    backlog: Option<Backlog>,
}

/// The entries applied since a snapshot was taken. Sending a large snapshot outlasts the store's
/// log retention, so without them the receiver would need snapshots forever.
struct Backlog {
    base: LogPosition,
    entries: Vec<LogEntry>,
    size_bytes: usize,
}

impl LogStorage {
    pub fn new(store: Store, raft_id: u64) -> Self {
        Self { store, is_open: false, raft_id, backlog: None }
    }

    /// The position before the first available entry.
    pub fn base_position(&self) -> LogPosition {
        if !self.is_open {
            return LogPosition::default();
        }
        let base = self.store.log().base_position();
        self.backlog.as_ref().map_or(base, |backlog| backlog.base.min(base))
    }

    pub fn last_position(&self) -> LogPosition {
        if self.is_open { self.store.log().last_position() } else { LogPosition::default() }
    }

    pub fn get_entry(&self, lsn: Lsn) -> Option<&LogEntry> {
        self.store.log().get_entry(lsn).or_else(|| {
            let backlog = self.backlog.as_ref()?;
            backlog.entries.get(lsn.0.checked_sub(backlog.base.lsn.0 + 1)? as usize)
        })
    }

    pub fn get_position(&self, lsn: Lsn) -> Option<LogPosition> {
        let base = self.base_position();
        if lsn == base.lsn { Some(base) } else { self.get_entry(lsn).map(|entry| entry.position) }
    }

    pub fn start_backlog(&mut self) {
        let base = self.store.applied_position();
        self.backlog.get_or_insert(Backlog { base, entries: Vec::new(), size_bytes: 0 });
    }

    pub fn extend_backlog(&mut self, applied: &LogEntry) {
        let Some(backlog) = &mut self.backlog else { return };
        backlog.entries.push(applied.clone());
        backlog.size_bytes += size_of::<LogEntry>() + applied.payload.len();
        if backlog.size_bytes > MAX_BACKLOG_BYTES.get() {
            self.drop_backlog();
        }
    }

    pub fn drop_backlog(&mut self) {
        self.backlog = None;
    }
}

impl Storage for LogStorage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let voters = [self.raft_id, ABSENT_VOTER_ID];
        Ok(RaftState::new(Default::default(), ConfState::from((voters, []))))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let max_bytes = max_size.into().unwrap_or(u64::MAX);
        let (mut entries, mut size_bytes) = (Vec::new(), 0);
        for index in low..high {
            let entry = self.get_entry(Lsn(index)).ok_or(StorageError::Compacted)?;
            size_bytes += entry.payload.len() as u64;
            if size_bytes > max_bytes && !entries.is_empty() {
                break;
            }
            let (term, data) = (entry.position.term.0, entry.payload.clone());
            entries.push(Entry { term, index, data, ..Entry::default() });
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(self.get_position(Lsn(index)).ok_or(StorageError::Compacted)?.term.0)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base_position().lsn.0 + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last_position().lsn.0)
    }

    /// Snapshots bypass raft-rs, which would send each as one message.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
