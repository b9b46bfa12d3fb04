//! The applied writes that no table holds yet.
//!
//! A hash map serves lookups and overwrites, and only a new key enters the sorted index.

use std::cmp::Ordering;

use flushline_protocol::{KeyRange, LogPosition};

use crate::WriteBatch;
use crate::filter::KeyHash;
use crate::key::KeyPrefix;
use crate::record_map::{RecordId, RecordMap};

const MAX_LEAF_LENGTH: usize = 32;
const MAX_UNSORTED_KEYS: usize = 8192;
/// Rebuilding the sorted index is cheaper than inserting more than this fraction of its keys.
const REBUILD_DIVISOR: usize = 8;

type SortKey = (KeyPrefix, RecordId);

#[derive(Default)]
pub struct Memtable {
    pub records: RecordMap,
    /// The sorted index, a tree of two levels. No leaf is empty.
    leaves: Vec<Vec<SortKey>>,
    /// The first key of every leaf but the first.
    separators: Vec<SortKey>,
    /// New keys. Inserting many in key order visits each leaf once.
    unsorted_keys: Vec<SortKey>,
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
    pub fn copy_range(&mut self, keys: &KeyRange) -> Self {
        self.sort_keys();
        let (mut copy, mut next_record) = (Self::new(self.position), self.seek(&keys.start));
        while let Some(mut cursor) = next_record.filter(|cursor| keys.end.is_above(cursor.key)) {
            let id = copy.insert_key(cursor.key, KeyHash::new(cursor.key));
            copy.records.set_value(id, cursor.value);
            next_record = cursor.advance().then_some(cursor);
        }
        copy.sort_keys();
        copy
    }

    /// Returns a cursor on the first key at or above `key`. Call `sort_keys` first.
    pub fn seek(&self, key: &[u8]) -> Option<MemtableCursor<'_>> {
        assert!(self.unsorted_keys.is_empty(), "seek requires sort_keys");
        let (leaf_index, index) = self.find_sorted_position(key, KeyPrefix::new(key));
        let (leaf, later_leaves) = self.leaves[leaf_index..].split_first()?;
        let mut cursor = MemtableCursor {
            records: &self.records,
            leaf: &leaf[index..],
            later_leaves,
            key: &[],
            value: None,
        };
        cursor.advance().then_some(cursor)
    }

    fn find_sorted_position(&self, key: &[u8], prefix: KeyPrefix) -> (usize, usize) {
        let get_key = |id: &RecordId| self.records.get_key(*id);
        let leaf_index = (self.separators)
            .partition_point(|(other, id)| other.is_below(prefix, || get_key(id) <= key));
        let leaf = self.leaves.get(leaf_index).map_or(&[][..], Vec::as_slice);
        (
            leaf_index,
            leaf.partition_point(|(other, id)| other.is_below(prefix, || get_key(id) < key)),
        )
    }

    fn insert_key(&mut self, key: &[u8], hash: KeyHash) -> RecordId {
        let (prefix, id) = (KeyPrefix::new(key), self.records.add_key(key, hash));
        self.unsorted_keys.push((prefix, id));
        if self.unsorted_keys.len() == MAX_UNSORTED_KEYS {
            self.sort_keys();
        }
        id
    }

    pub fn sort_keys(&mut self) {
        let mut keys = std::mem::take(&mut self.unsorted_keys);
        if keys.len() <= self.records.record_count() / REBUILD_DIVISOR {
            keys.sort_by_key(|(prefix, _)| *prefix);
            return keys.into_iter().for_each(|key| self.insert_sorted(key));
        }
        // The sort detects that the old keys are in order, and merges the new ones into them.
        keys.splice(..0, self.leaves.concat());
        keys.sort_by(|&(prefix, id), &(other, other_id)| {
            let break_tie = || self.records.get_key(id) < self.records.get_key(other_id);
            if prefix.is_below(other, break_tie) { Ordering::Less } else { Ordering::Greater }
        });
        self.leaves = keys.chunks(MAX_LEAF_LENGTH * 3 / 4).map(Vec::from).collect();
        self.separators = self.leaves[1..].iter().map(|leaf| leaf[0]).collect();
    }

    fn insert_sorted(&mut self, (prefix, id): SortKey) {
        let (leaf_index, index) = self.find_sorted_position(self.records.get_key(id), prefix);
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
