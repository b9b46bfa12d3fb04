//! The row cache: an insert-only hash map of records. Its cost is CPU cache misses, so it is compact: the
//! records live in one arena, and the index holds only offsets. The index uses linear probing, so the one
//! cache line that a lookup usually needs follows from the hash and can be prefetched.

use crate::batch::{Write, append_write, read_write};
use crate::cpu_cache::prefetch_line;
use crate::filter::KeyHash;

const MIN_SLOT_COUNT: usize = 16;

/// The arena offset of a write.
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
        Self::with_capacity(0, 0)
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

    #[inline(always)]
    pub fn find_id(&self, key: &[u8], hash: KeyHash) -> Option<RecordId> {
        let tag = to_tag(hash);
        let slot = self.slots[self.probe_slots(tag, |id| self.get_write(id).0 == key)];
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

    /// If the map has `key` already, it must have `value` too.
    #[inline]
    pub fn add_record(&mut self, key: &[u8], hash: KeyHash, value: Option<&[u8]>) -> RecordId {
        if 2 * self.record_count >= self.slots.len() {
            self.grow_slots();
        }
        let index = self.probe_slots(to_tag(hash), |id| self.get_write(id).0 == key);
        if self.slots[index].tag == 0 {
            let id = RecordId(u32::try_from(self.arena.len()).expect("the arena exceeds 4 GiB"));
            append_write(&mut self.arena, key, value);
            (self.slots[index], self.record_count) =
                (Slot { tag: to_tag(hash), id }, self.record_count + 1);
        }
        self.slots[index].id
    }

    #[cold]
    fn grow_slots(&mut self) {
        let slots = std::mem::replace(&mut self.slots, allocate_slots(self.record_count + 1));
        for slot in slots.into_iter().filter(|slot| slot.tag != 0) {
            let index = self.probe_slots(slot.tag, |_| false);
            self.slots[index] = slot;
        }
    }

    #[inline(always)]
    fn get_write(&self, id: RecordId) -> Write<'_> {
        read_write(&mut &self.arena[id.0 as usize..]).expect("`add_record` encoded it")
    }

    #[inline(always)]
    pub fn get_value(&self, id: RecordId) -> Option<&[u8]> {
        self.get_write(id).1
    }
}
