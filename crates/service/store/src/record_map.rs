//! An insert-only hash map of records. Its cost is CPU cache misses, so it is compact: the records
//! live in one arena, and the index holds only offsets. The index uses linear probing, so the one
//! cache line that a lookup usually needs follows from the hash and can be prefetched.

use crate::cpu_cache::{prefetch_bytes, prefetch_line};
use crate::filter::KeyHash;

const MIN_SLOT_COUNT: usize = 16;
/// The key's length, the value's offset and the value's tag, as `u32`s.
const HEADER_BYTES: usize = 12;

/// The arena offset of a header, which the key follows.
#[derive(Clone, Copy)]
pub struct RecordId(u32);

#[derive(Clone, Copy)]
struct Slot {
    /// Zero if the slot is empty.
    tag: u32,
    id: RecordId,
}

const EMPTY_SLOT: Slot = Slot { tag: 0, id: RecordId(0) };

pub struct RecordMap {
    arena: Vec<u8>,
    /// The length is a power of two, and at most half of the slots are used.
    slots: Vec<Slot>,
    record_count: usize,
}

impl Default for RecordMap {
    fn default() -> Self {
        Self { arena: Vec::new(), slots: allocate_slots(0), record_count: 0 }
    }
}

fn allocate_slots(record_count: usize) -> Vec<Slot> {
    vec![EMPTY_SLOT; (2 * record_count).next_power_of_two().max(MIN_SLOT_COUNT)]
}

fn to_tag(hash: KeyHash) -> u32 {
    hash.to_u32().max(1)
}

impl RecordMap {
    pub fn with_capacity(record_count: usize, size_bytes: usize) -> Self {
        let (arena, slots) = (Vec::with_capacity(size_bytes), allocate_slots(record_count));
        Self { arena, slots, record_count: 0 }
    }

    pub fn size_bytes(&self) -> usize {
        self.arena.len()
    }

    pub fn clear(&mut self) {
        self.arena.clear();
        self.slots.fill(EMPTY_SLOT);
        self.record_count = 0;
    }

    #[inline]
    pub fn prefetch_slot(&self, hash: KeyHash) {
        prefetch_line(&self.slots[to_tag(hash) as usize & (self.slots.len() - 1)]);
    }

    pub fn prefetch_all_records(&self) {
        prefetch_bytes(&self.arena);
    }

    #[inline]
    pub fn find_id(&self, key: &[u8], hash: KeyHash) -> Option<RecordId> {
        let tag = to_tag(hash);
        let slot = self.slots[self.probe_slots(tag, |id| self.get_key(id) == key)];
        (slot.tag == tag).then_some(slot.id)
    }

    /// Returns the index of the first slot for `tag` that is empty or matches.
    #[inline(always)]
    fn probe_slots(&self, tag: u32, is_match: impl Fn(RecordId) -> bool) -> usize {
        let mut index = tag as usize;
        loop {
            index &= self.slots.len() - 1;
            let slot = self.slots[index];
            if slot.tag == 0 || slot.tag == tag && is_match(slot.id) {
                return index;
            }
            index += 1;
        }
    }

    fn insert_slot(&mut self, slot: Slot) {
        let index = self.probe_slots(slot.tag, |_| false);
        self.slots[index] = slot;
    }

    pub fn set_record(&mut self, key: &[u8], hash: KeyHash, value: Option<&[u8]>) -> RecordId {
        let id = self.find_id(key, hash).unwrap_or_else(|| self.add_key(key, hash));
        self.set_value(id, value);
        id
    }

    /// Adds a tombstone for `key`, which must be absent.
    fn add_key(&mut self, key: &[u8], hash: KeyHash) -> RecordId {
        let header = [key.len() as u32, 0, 0].map(u32::to_ne_bytes);
        let id = RecordId(self.append_bytes(header.as_flattened()));
        self.append_bytes(key);
        self.record_count += 1;
        if 2 * self.record_count > self.slots.len() {
            let slots = std::mem::replace(&mut self.slots, allocate_slots(self.record_count));
            slots.into_iter().filter(|slot| slot.tag != 0).for_each(|slot| self.insert_slot(slot));
        }
        self.insert_slot(Slot { tag: to_tag(hash), id });
        id
    }

    /// Reuses the space of the previous value if `value` fits in it.
    fn set_value(&mut self, id: RecordId, value: Option<&[u8]>) {
        let fields = value.map_or([0, 0], |value| {
            let offset = if value.len() < self.read_field(id, 2) {
                let offset = self.read_field(id, 1);
                self.arena[offset..][..value.len()].copy_from_slice(value);
                offset as u32
            } else {
                self.append_bytes(value)
            };
            [offset, value.len() as u32 + 1]
        });
        self.arena[id.0 as usize..][4..HEADER_BYTES]
            .copy_from_slice(fields.map(u32::to_ne_bytes).as_flattened());
    }

    #[inline]
    fn get_key(&self, id: RecordId) -> &[u8] {
        &self.arena[id.0 as usize + HEADER_BYTES..][..self.read_field(id, 0)]
    }

    #[inline]
    pub fn get_value(&self, id: RecordId) -> Option<&[u8]> {
        let length = self.read_field(id, 2).checked_sub(1)?;
        Some(&self.arena[self.read_field(id, 1)..][..length])
    }

    fn append_bytes(&mut self, bytes: &[u8]) -> u32 {
        let offset = u32::try_from(self.arena.len()).expect("the arena exceeds 4 GiB");
        self.arena.extend_from_slice(bytes);
        offset
    }

    fn read_field(&self, id: RecordId, index: usize) -> usize {
        u32::from_ne_bytes(self.arena[id.0 as usize..].as_chunks().0[index]) as usize
    }
}
