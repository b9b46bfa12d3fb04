//! A whole table in memory, as it is on the disk, with a hash index of its records.
//!
//! A search of the cached blocks takes two binary searches, and follows ten dependent pointers. Here a slot
//! names the record, and only its key remains to be verified, from the preceding restart on. The index adds
//! about a quarter to the table, and [`crate::residency`] decides which tables get one.

use std::sync::Arc;

use bytes::Bytes;

use crate::block::{RESTART_INTERVAL, match_record, visit_locations};
use crate::cache::BlockHandle;
use crate::cpu_cache::{prefetch_bytes, prefetch_line};
use crate::filter::{KeyHash, WordFilter};

/// Bounds the memory of a resident table, as a multiple of its size on the disk. A record has at least four bytes.
pub const MAX_EXPANSION_FACTOR: usize = 3;
/// More prefetches would wait for each other.
const MAX_PREFETCHED_BYTES: usize = 640;

#[derive(Clone, Default)]
pub enum Residency {
    #[default]
    Absent,
    /// The table is damaged or too large for its slots, so it is never loaded.
    Refused,
    Present(Arc<ResidentTable>),
}

impl From<Option<ResidentTable>> for Residency {
    fn from(table: Option<ResidentTable>) -> Self {
        table.map_or(Self::Refused, |table| Self::Present(Arc::new(table)))
    }
}

pub struct ResidentTable {
    data: Bytes,
    /// Absent in the oldest run. It is a third of `slots`, and so more often in a CPU cache.
    filter: Option<WordFilter>,
    /// Zero, or a [`Location`] in the bits of `location_mask` and its key's hash in the others. Three fifths
    /// of them are used, with linear probing.
    slots: Box<[u32]>,
    location_mask: u32,
    mean_record_bytes: usize,
}

/// A record: the offset of its restart in the table, and the number of records before it from there on.
struct Location {
    restart_offset: usize,
    skipped_count: usize,
}

impl Location {
    /// The result is positive.
    #[inline(always)]
    fn encode(self) -> usize {
        (self.restart_offset + 1) * RESTART_INTERVAL + self.skipped_count
    }

    #[inline(always)]
    fn decode(encoded: usize) -> Self {
        Self {
            restart_offset: encoded / RESTART_INTERVAL - 1,
            skipped_count: encoded % RESTART_INTERVAL,
        }
    }
}

impl ResidentTable {
    /// `data` is a verified table with `data_blocks`, and `hashes` are those of its keys. Returns `None` if
    /// a block is malformed, or if a slot cannot hold an offset.
    pub fn index_records(
        data: Bytes,
        data_blocks: &[BlockHandle],
        needs_filter: bool,
        hashes: &[KeyHash],
    ) -> Option<Self> {
        let records_bytes = data_blocks.last()?.to_range().end;
        let end = Location { restart_offset: records_bytes, skipped_count: 0 }.encode();
        let mut table = Self {
            filter: needs_filter.then(|| WordFilter::new(hashes)),
            slots: vec![0; hashes.len() * 5 / 3 + 1].into(),
            location_mask: u32::try_from(end.next_power_of_two() - 1).ok()?,
            mean_record_bytes: records_bytes.checked_div(hashes.len())?,
            data: data.clone(),
        };
        let mut hashes = hashes.iter();
        for handle in data_blocks {
            let insert_record = |offset, skipped_count| {
                let hash = *hashes.next().expect("each record has a hash");
                let restart_offset = handle.offset as usize + offset;
                table.insert_location(hash, Location { restart_offset, skipped_count });
            };
            visit_locations(&data[handle.to_content_range()], insert_record).ok()?;
        }
        Some(table)
    }

    #[inline(always)]
    fn insert_location(&mut self, hash: KeyHash, location: Location) {
        let mut index = self.get_first_slot_index(hash);
        while self.slots[index] != 0 {
            index = self.get_next_slot_index(index);
        }
        self.slots[index] = hash.to_u32() & !self.location_mask | location.encode() as u32;
    }

    pub fn size_bytes(&self) -> usize {
        self.data.len()
            + self.filter.as_ref().map_or(0, WordFilter::size_bytes)
            + size_of_val(&*self.slots)
    }

    /// Returns `None` if `handle`, which may come from a malformed index, is not within the table.
    #[inline]
    pub fn borrow_block(&self, handle: BlockHandle) -> Option<&[u8]> {
        self.data.get(handle.to_content_range())
    }

    pub fn get_block(&self, handle: BlockHandle) -> Option<Bytes> {
        Some(self.data.slice_ref(self.borrow_block(handle)?))
    }

    #[inline(always)]
    fn get_first_slot_index(&self, hash: KeyHash) -> usize {
        hash.reduce_to(self.slots.len())
    }

    #[inline(always)]
    fn get_next_slot_index(&self, index: usize) -> usize {
        if index + 1 < self.slots.len() { index + 1 } else { 0 }
    }

    /// Returns the first result of `inspect` for the location of a record that may have `hash`.
    #[inline(always)]
    fn probe_slots<T>(&self, hash: KeyHash, inspect: impl Fn(Location) -> Option<T>) -> Option<T> {
        let mut index = self.get_first_slot_index(hash);
        loop {
            let slot = self.slots[index];
            if slot == 0 {
                return None;
            }
            if slot ^ hash.to_u32() <= self.location_mask
                && let Some(result) =
                    inspect(Location::decode((slot & self.location_mask) as usize))
            {
                return Some(result);
            }
            index = self.get_next_slot_index(index);
        }
    }

    /// Prefetches what [`Self::prefetch_record`] reads first.
    #[inline(always)]
    pub fn prefetch_slot(&self, hash: KeyHash) {
        match &self.filter {
            Some(filter) => prefetch_line(filter.get_word(hash)),
            None => prefetch_line(&self.slots[self.get_first_slot_index(hash)]),
        }
    }

    /// Prefetches what [`Self::prefetch_record`] reads second, if anything.
    #[inline(always)]
    pub fn prefetch_filtered_slot(&self, hash: KeyHash) {
        if self.filter.as_ref().is_some_and(|filter| filter.may_contain(hash)) {
            prefetch_line(&self.slots[self.get_first_slot_index(hash)]);
        }
    }

    /// Returns false if no key has `hash`. Otherwise it prefetches the record that probably has.
    #[inline(always)]
    pub fn prefetch_record(&self, hash: KeyHash) -> bool {
        self.filter.as_ref().is_none_or(|filter| filter.may_contain(hash))
            && self.prefetch_interval(hash)
    }

    #[inline(never)]
    fn prefetch_interval(&self, hash: KeyHash) -> bool {
        let prefetch_records = |Location { restart_offset, skipped_count }| {
            // A restart is about twice as long as the other records.
            let end_offset = restart_offset + (skipped_count + 2) * self.mean_record_bytes;
            let max_offset = self.data.len().min(restart_offset + MAX_PREFETCHED_BYTES);
            prefetch_bytes(&self.data[restart_offset..end_offset.min(max_offset)]);
            Some(())
        };
        self.probe_slots(hash, prefetch_records).is_some()
    }

    /// `Some(None)` is a tombstone.
    #[inline]
    pub fn find_record(&self, key: &[u8], hash: KeyHash) -> Option<Option<&[u8]>> {
        self.probe_slots(hash, |Location { restart_offset, skipped_count }| {
            match_record(&self.data[restart_offset..], skipped_count, key)
        })
    }
}

#[test]
fn lookups_match_a_sorted_set() {
    use crate::block::BlockBuilder;
    use crate::encoding::append_checksum;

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
        let (mut builder, mut data) = (BlockBuilder::default(), Vec::new());
        let handles = Vec::from_iter(Vec::from_iter(&keys).chunks(50).map(|keys| {
            let offset = data.len();
            keys.iter().for_each(|key| builder.add_record(key, get_value(key).as_deref()));
            builder.finish_into(&mut data);
            append_checksum(&mut data, offset, 0);
            BlockHandle { offset: offset as u32, length: (data.len() - offset) as u32 }
        }));
        // With equal hashes, a lookup compares its key with every record.
        for hash_key in [KeyHash::new, |_: &[u8]| KeyHash::new(&[])] {
            let hashes = Vec::from_iter(keys.iter().map(|key| hash_key(key)));
            let table =
                ResidentTable::index_records(data.clone().into(), &handles, true, &hashes).unwrap();
            for key in (0..100).map(|_| draw_key()).chain(keys.clone()) {
                let found = table.find_record(&key, hash_key(&key));
                let expected = keys.contains(&key).then(|| get_value(&key));
                assert_eq!(found.map(|value| value.map(<[u8]>::to_vec)), expected);
            }
        }
    }
}
