//! The applied writes that no table holds yet.
//!
//! A hash map serves lookups and overwrites. New keys are sorted only when a scan or a checkpoint
//! needs them, and a checkpoint does that on its own thread.

use std::cmp::Ordering;
use std::sync::OnceLock;

use flushline_protocol::{KeyRange, LogPosition};

use crate::WriteBatch;
use crate::filter::KeyHash;
use crate::key::KeyPrefix;
use crate::record_map::{RecordId, RecordMap};

const MAX_LEAF_LENGTH: usize = 32;
/// Rebuilding the sorted index is cheaper than inserting more than this fraction of its keys.
const REBUILD_DIVISOR: usize = 8;

type SortKey = (KeyPrefix, RecordId);

#[derive(Default)]
pub struct Memtable {
    pub records: RecordMap,
    index: SortedIndex,
    /// The keys that `index` lacks. Inserting many in key order visits each leaf once.
    unsorted_keys: Vec<SortKey>,
    /// All keys, if `seek` was called while some were unsorted.
    complete_index: OnceLock<SortedIndex>,
    /// A reused buffer.
    hashes: Vec<KeyHash>,
    /// The last entry applied to this memtable or an older one.
    pub position: LogPosition,
    /// The total size of the applied batches.
    pub size_bytes: u64,
    /// The deletes in the applied batches.
    pub delete_count: u64,
}

impl Memtable {
    pub fn new(position: LogPosition) -> Self {
        Self { position, ..Self::default() }
    }

    /// An upper bound of the size of the records, without most overwritten values.
    pub fn max_record_bytes(&self) -> u64 {
        self.size_bytes.min(self.records.size_bytes() as u64)
    }

    pub fn is_empty(&self) -> bool {
        self.records.size_bytes() == 0
    }

    /// Returns the number of writes in `batch`.
    pub fn apply_batch(&mut self, position: LogPosition, batch: &WriteBatch) -> usize {
        self.position = position;
        self.size_bytes += batch.as_bytes().len() as u64;
        self.hashes.clear();
        for (key, _) in batch.iter() {
            let hash = KeyHash::new(key);
            self.records.prefetch_slot(hash);
            self.hashes.push(hash);
        }
        for (index, (key, value)) in batch.iter().enumerate() {
            let hash = self.hashes[index];
            let id = self.records.find_id(key, hash).unwrap_or_else(|| self.insert_key(key, hash));
            self.records.set_value(id, value);
            self.delete_count += u64::from(value.is_none());
        }
        self.hashes.len()
    }

    /// Returns a sorted copy of the records in `keys`.
    pub fn copy_range(&self, keys: &KeyRange) -> Self {
        let (records, mut copy) = (&self.records, Self::new(self.position));
        let is_below_end = |(_, id): &&SortKey| keys.end.is_above(records.get_key(*id));
        let start_prefix = KeyPrefix::new(&keys.start);
        let (leaf_index, index) = self.index.find_position(records, &keys.start, start_prefix);
        let sorted = self.index.leaves[leaf_index..].iter().flatten().skip(index);
        // Most ranges are small, so filtering the new keys is much cheaper than sorting them.
        let unsorted =
            self.unsorted_keys.iter().filter(|(_, id)| keys.contains(records.get_key(*id)));
        for &(_, id) in sorted.take_while(is_below_end).chain(unsorted) {
            let key = records.get_key(id);
            let copied_id = copy.insert_key(key, KeyHash::new(key));
            copy.records.set_value(copied_id, records.get_value(id));
        }
        copy.sort_keys();
        copy
    }

    /// Returns a cursor on the first key at or above `key`. If more writes will follow, it is
    /// faster after `sort_keys`.
    pub fn seek(&self, key: &[u8]) -> Option<MemtableCursor<'_>> {
        let sorted = if self.unsorted_keys.is_empty() {
            &self.index
        } else {
            (self.complete_index)
                .get_or_init(|| self.index.merge(&self.records, &self.unsorted_keys))
        };
        let (leaf_index, index) = sorted.find_position(&self.records, key, KeyPrefix::new(key));
        let (leaf, later_leaves) = sorted.leaves[leaf_index..].split_first()?;
        let mut cursor = MemtableCursor {
            records: &self.records,
            leaf: &leaf[index..],
            later_leaves,
            key: &[],
            value: None,
        };
        cursor.advance().then_some(cursor)
    }

    fn insert_key(&mut self, key: &[u8], hash: KeyHash) -> RecordId {
        let (prefix, id) = (KeyPrefix::new(key), self.records.add_key(key, hash));
        self.unsorted_keys.push((prefix, id));
        self.complete_index.take();
        id
    }

    /// Whether `sort_keys` is cheap, because scans have kept most keys sorted.
    pub fn is_mostly_sorted(&self) -> bool {
        self.unsorted_keys.len() <= self.records.record_count() / REBUILD_DIVISOR
    }

    pub fn sort_keys(&mut self) {
        if self.is_mostly_sorted() {
            self.unsorted_keys.sort_by_key(|(prefix, _)| *prefix);
            self.unsorted_keys.iter().for_each(|key| self.index.insert(&self.records, *key));
        } else {
            self.index = self.index.merge(&self.records, &self.unsorted_keys);
        }
        self.unsorted_keys.clear();
    }
}

/// A tree of two levels.
#[derive(Default)]
struct SortedIndex {
    /// No leaf is empty.
    leaves: Vec<Vec<SortKey>>,
    /// The first key of every leaf but the first.
    separators: Vec<SortKey>,
}

impl SortedIndex {
    fn find_position(&self, records: &RecordMap, key: &[u8], prefix: KeyPrefix) -> (usize, usize) {
        let get_key = |id: &RecordId| records.get_key(*id);
        let leaf_index = (self.separators)
            .partition_point(|(other, id)| other.is_below(prefix, || get_key(id) <= key));
        let leaf = self.leaves.get(leaf_index).map_or(&[][..], Vec::as_slice);
        (
            leaf_index,
            leaf.partition_point(|(other, id)| other.is_below(prefix, || get_key(id) < key)),
        )
    }

    /// Returns an index that also has `new_keys`, which must not be empty.
    fn merge(&self, records: &RecordMap, new_keys: &[SortKey]) -> Self {
        let mut keys = self.leaves.concat();
        keys.extend_from_slice(new_keys);
        // The sort detects that the old keys are in order, and merges the new ones into them.
        keys.sort_by(|&(prefix, id), &(other, other_id)| {
            let break_tie = || records.get_key(id) < records.get_key(other_id);
            if prefix.is_below(other, break_tie) { Ordering::Less } else { Ordering::Greater }
        });
        let leaves = Vec::from_iter(keys.chunks(MAX_LEAF_LENGTH * 3 / 4).map(Vec::from));
        Self { separators: leaves[1..].iter().map(|leaf| leaf[0]).collect(), leaves }
    }

    fn insert(&mut self, records: &RecordMap, (prefix, id): SortKey) {
        let (leaf_index, index) = self.find_position(records, records.get_key(id), prefix);
        if self.leaves.is_empty() {
            self.leaves.push(Vec::new());
        }
        let leaf = &mut self.leaves[leaf_index];
        leaf.insert(index, (prefix, id));
        if leaf.len() == MAX_LEAF_LENGTH {
            let mut upper_half = Vec::with_capacity(MAX_LEAF_LENGTH);
            upper_half.extend(leaf.drain(MAX_LEAF_LENGTH / 2..));
            self.separators.insert(leaf_index, upper_half[0]);
            self.leaves.insert(leaf_index + 1, upper_half);
        }
    }
}

pub struct MemtableCursor<'a> {
    records: &'a RecordMap,
    /// The keys after the current one.
    leaf: &'a [SortKey],
    later_leaves: &'a [Vec<SortKey>],
    pub key: &'a [u8],
    pub value: Option<&'a [u8]>,
}

impl MemtableCursor<'_> {
    /// Returns false, without moving, on the last record.
    pub fn advance(&mut self) -> bool {
        if self.leaf.is_empty()
            && let Some(leaf) = self.later_leaves.split_off_first()
        {
            self.leaf = leaf;
            leaf.iter().for_each(|(_, id)| self.records.prefetch_record(*id));
        }
        let Some(&(_, id)) = self.leaf.split_off_first() else { return false };
        (self.key, self.value) = (self.records.get_key(id), self.records.get_value(id));
        true
    }
}
