//! A whole table in memory, with complete keys and a hash index.
//!
//! A search of the cached blocks decodes about 16 records and follows ten dependent pointers. Here a
//! lookup takes one slot and one record, and a scan or a merge copies no key. It needs about twice the
//! memory of the blocks, so [`crate::residency`] decides which tables get it.

use std::sync::Arc;

use bytes::Bytes;

use crate::block::{BlockCursor, append_complete_record, decode_complete_record};
use crate::cpu_cache::prefetch_line;
use crate::filter::KeyHash;
use crate::key::{KeyPrefix, compare_keys};

/// A seek finds every this many-th record by a binary search.
const SAMPLE_INTERVAL: usize = 8;
/// A table whose keys compress better than this stays in blocks.
pub const MAX_EXPANSION_FACTOR: usize = 5;

#[derive(Clone, Default)]
pub enum Residency {
    #[default]
    Absent,
    /// The table is damaged or expands too much, so it is never loaded.
    Refused,
    Present(Arc<ResidentTable>),
}

pub struct ResidentTable {
    /// Complete records; see [`append_complete_record`].
    records: Bytes,
    /// Zero, or a record's offset plus 1 in the bits of `offset_mask` and its hash in the others. Half of
    /// them are used, with linear probing.
    slots: Box<[u32]>,
    offset_mask: u32,
    samples: Vec<(KeyPrefix, u32)>,
}

pub struct ResidentTableBuilder {
    records: Vec<u8>,
    offsets: Vec<u32>,
    samples: Vec<(KeyPrefix, u32)>,
}

impl ResidentTableBuilder {
    /// `table_bytes` is the expected size of a table on the disk.
    pub fn new(table_bytes: usize) -> Self {
        let record_count = table_bytes / 16;
        Self {
            records: Vec::with_capacity(3 * table_bytes),
            offsets: Vec::with_capacity(record_count),
            samples: Vec::with_capacity(record_count / SAMPLE_INTERVAL),
        }
    }

    /// `key` must be greater than the previous key. `shared_length` is what they share, or 0.
    #[inline(always)]
    pub fn add_record(&mut self, key: &[u8], value: Option<&[u8]>, shared_length: usize) {
        let offset = self.records.len() as u32;
        if self.offsets.len().is_multiple_of(SAMPLE_INTERVAL) {
            self.samples.push((KeyPrefix::new(key), offset));
        }
        self.offsets.push(offset);
        append_complete_record(&mut self.records, shared_length, (key, value));
    }

    /// `hashes` are those of the added keys, and `table_bytes` is the size of their table on the disk.
    /// Afterwards the builder is empty.
    pub fn finish(&mut self, hashes: &[KeyHash], table_bytes: usize) -> Residency {
        let mut table = ResidentTable {
            offset_mask: (self.records.len() as u32 + 1).next_power_of_two() - 1,
            records: Bytes::copy_from_slice(&self.records),
            slots: vec![0; 2 * self.offsets.len() + 1].into(),
            samples: self.samples.clone(),
        };
        for (&hash, offset) in std::iter::zip(hashes, &self.offsets) {
            let mut index = table.get_first_slot_index(hash);
            while table.slots[index] != 0 {
                index = table.get_next_slot_index(index);
            }
            table.slots[index] = hash.to_u32() & !table.offset_mask | (offset + 1);
        }
        self.records.clear();
        self.offsets.clear();
        self.samples.clear();
        let is_small = table.size_bytes() <= MAX_EXPANSION_FACTOR * table_bytes;
        if is_small { Residency::Present(Arc::new(table)) } else { Residency::Refused }
    }
}

impl ResidentTable {
    pub fn size_bytes(&self) -> usize {
        self.records.len() + size_of_val(&*self.slots) + size_of_val(&*self.samples)
    }

    #[inline(always)]
    fn get_first_slot_index(&self, hash: KeyHash) -> usize {
        hash.reduce_to(self.slots.len())
    }

    #[inline(always)]
    fn get_next_slot_index(&self, index: usize) -> usize {
        if index + 1 < self.slots.len() { index + 1 } else { 0 }
    }

    /// Returns the first result of `inspect` for the offset of a record that may have `hash`.
    #[inline(always)]
    fn probe_slots<T>(&self, hash: KeyHash, inspect: impl Fn(usize) -> Option<T>) -> Option<T> {
        let mut index = self.get_first_slot_index(hash);
        loop {
            let slot = self.slots[index];
            if slot == 0 {
                return None;
            }
            if slot ^ hash.to_u32() <= self.offset_mask
                && let Some(result) = inspect((slot & self.offset_mask) as usize - 1)
            {
                return Some(result);
            }
            index = self.get_next_slot_index(index);
        }
    }

    #[inline]
    pub fn prefetch_slot(&self, hash: KeyHash) {
        prefetch_line(&self.slots[self.get_first_slot_index(hash)]);
    }

    /// Returns false if no key has `hash`. Otherwise it prefetches the record that probably has.
    #[inline]
    pub fn prefetch_record(&self, hash: KeyHash) -> bool {
        let offset = self.probe_slots(hash, Some);
        offset.inspect(|offset| self.prefetch_record_at(*offset)).is_some()
    }

    #[inline(always)]
    fn prefetch_record_at(&self, offset: usize) {
        prefetch_line(&self.records[offset]);
        prefetch_line(&self.records[(offset + 63).min(self.records.len() - 1)]);
    }

    /// `Some(None)` is a tombstone.
    #[inline]
    pub fn find_record(&self, key: &[u8], hash: KeyHash) -> Option<Option<&[u8]>> {
        self.probe_slots(hash, |offset| {
            let (other, value) = decode_complete_record(&self.records, offset);
            (other == key).then_some(value)
        })
    }

    /// Returns `None` if every key is below `key`.
    pub fn seek(&self, key: &[u8]) -> Option<BlockCursor> {
        let prefix = KeyPrefix::new(key);
        let count = self.samples.partition_point(|&(other, offset)| {
            other.is_below(prefix, || {
                decode_complete_record(&self.records, offset as usize).0 <= key
            })
        });
        let offset = self.samples[count.saturating_sub(1)].1 as usize;
        let mut cursor = BlockCursor::from_complete_records(self.records.clone(), offset);
        while compare_keys(cursor.key(), key).is_lt() {
            if cursor.advance() != Ok(true) {
                return None;
            }
        }
        Some(cursor)
    }
}

#[test]
fn lookups_and_seeks_match_a_sorted_map() {
    let mut random = flushline_random::Random::new(1);
    let mut draw_key = || {
        let length = [0, 8, 18, 150][random.sample_index(4)];
        let suffix =
            Vec::from_iter((0..random.sample_index(5)).map(|_| random.sample_below(3) as u8));
        [vec![1; length], suffix].concat()
    };
    for key_count in (1..400).step_by(7) {
        let keys = std::collections::BTreeSet::from_iter((0..key_count).map(|_| draw_key()));
        let get_value = |key: &[u8]| (!key.len().is_multiple_of(3)).then(|| key.repeat(2));
        let mut builder = ResidentTableBuilder::new(0);
        keys.iter().for_each(|key| builder.add_record(key, get_value(key).as_deref(), 0));
        let hashes = Vec::from_iter(keys.iter().map(|key| KeyHash::new(key)));
        let Residency::Present(table) = builder.finish(&hashes, 1 << 20) else { unreachable!() };
        for key in (0..100).map(|_| draw_key()).chain(keys.clone()) {
            let found = table.find_record(&key, KeyHash::new(&key));
            let expected = keys.contains(&key).then(|| get_value(&key));
            assert_eq!(found.map(|value| value.map(<[u8]>::to_vec)), expected);
            let successor = table.seek(&key).map(|cursor| cursor.key().to_vec());
            assert_eq!(successor.as_ref(), keys.range(key..).next());
        }
    }
}
