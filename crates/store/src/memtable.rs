//! The applied writes that no table holds yet.

use std::collections::{BTreeMap, btree_map};

use bytes::Bytes;
use flushline_protocol::LogPosition;
use smallvec::SmallVec;

use crate::WriteBatch;

/// Orders like its bytes. Most comparisons end at `prefix`, without following a pointer.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct MemtableKey {
    prefix: (u64, u64),
    bytes: SmallVec<[u8; 24]>,
}

impl MemtableKey {
    pub fn new(key: &[u8]) -> Self {
        let mut padded = [0; 16];
        let length = key.len().min(padded.len());
        padded[..length].copy_from_slice(&key[..length]);
        let prefix = u128::from_be_bytes(padded);
        Self { prefix: ((prefix >> 64) as u64, prefix as u64), bytes: SmallVec::from_slice(key) }
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }
}

pub type MemtableRange<'a> = btree_map::Range<'a, MemtableKey, Option<Bytes>>;

#[derive(Default)]
pub struct Memtable {
    /// A value is a slice of its log entry; `None` is a tombstone.
    pub records: BTreeMap<MemtableKey, Option<Bytes>>,
    /// The last entry applied to this memtable or an older one.
    pub position: LogPosition,
    /// The total size of the applied batches.
    pub size_bytes: u64,
}

impl Memtable {
    pub fn new(position: LogPosition) -> Self {
        Self { position, ..Self::default() }
    }

    /// Returns the number of writes in `batch`.
    pub fn apply_batch(&mut self, position: LogPosition, batch: &WriteBatch) -> usize {
        self.position = position;
        self.size_bytes += batch.as_bytes().len() as u64;
        let mut write_count = 0;
        for (key, value) in batch.iter() {
            let value = value.map(|value| batch.as_bytes().slice_ref(value));
            self.records.insert(MemtableKey::new(key), value);
            write_count += 1;
        }
        write_count
    }
}
