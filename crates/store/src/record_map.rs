//! An insert-only hash map of records. Its cost is CPU cache misses, so it is compact: the records
//! live in one arena, and the index holds only offsets.

use hashbrown::HashTable;

use crate::filter::KeyHash;

/// The key's length, the value's offset and the value's tag, as `u32`s.
const HEADER_BYTES: usize = 12;

/// The arena offset of a header, which the key follows.
#[derive(Clone, Copy)]
pub struct RecordId(u32);

#[derive(Default)]
pub struct RecordMap {
    arena: Vec<u8>,
    index: HashTable<(u32, RecordId)>,
}

/// The hash table uses both the lowest and the highest bits of a hash.
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl RecordMap {
    /// Returns an empty map that holds as much as `other` without reallocating.
    pub fn with_capacity_of(other: &Self) -> Self {
        Self {
            arena: Vec::with_capacity(other.size_bytes() + other.size_bytes() / 8),
            index: HashTable::with_capacity(other.index.len()),
        }
    }

    pub fn size_bytes(&self) -> usize {
        self.arena.len()
    }

    pub fn clear(&mut self) {
        self.arena.clear();
        self.index.clear();
    }

    /// `Some(None)` is a tombstone.
    #[inline]
    pub fn find_record(&self, key: &[u8], hash: KeyHash) -> Option<Option<&[u8]>> {
        self.find_id(key, hash).map(|id| self.get_value(id))
    }

    #[inline]
    pub fn find_id(&self, key: &[u8], hash: KeyHash) -> Option<RecordId> {
        let hash = hash.to_u32();
        let is_match = |slot: &(u32, RecordId)| slot.0 == hash && self.get_key(slot.1) == key;
        self.index.find(widen_hash(hash), is_match).map(|(_, id)| *id)
    }

    pub fn set_record(&mut self, key: &[u8], hash: KeyHash, value: Option<&[u8]>) -> RecordId {
        let id = self.find_id(key, hash).unwrap_or_else(|| self.add_key(key, hash));
        self.set_value(id, value);
        id
    }

    /// Adds a tombstone for `key`, which must be absent.
    pub fn add_key(&mut self, key: &[u8], hash: KeyHash) -> RecordId {
        let header = [key.len() as u32, 0, 0].map(u32::to_ne_bytes);
        let (hash, id) = (hash.to_u32(), RecordId(self.append_bytes(header.as_flattened())));
        self.append_bytes(key);
        self.index.insert_unique(widen_hash(hash), (hash, id), |slot| widen_hash(slot.0));
        id
    }

    /// Reuses the space of the previous value if `value` fits in it.
    pub fn set_value(&mut self, id: RecordId, value: Option<&[u8]>) {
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
    pub fn get_key(&self, id: RecordId) -> &[u8] {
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
