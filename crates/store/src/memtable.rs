//! The applied writes that no table holds yet.
//!
//! Its cost is CPU cache misses, so it is compact: records live in one arena, a hash index serves
//! lookups and overwrites, and only a new key enters the sorted index. `journal/store.md` compares
//! it with a `BTreeMap`.

use flushline_protocol::LogPosition;
use hashbrown::HashTable;

use crate::WriteBatch;

use crate::filter::KeyHash;
use crate::key::KeyPrefix;

const MAX_LEAF_LENGTH: usize = 32;
const MAX_UNSORTED_KEYS: usize = 8192;
/// The key's length, the value's offset and the value's tag, as `u32`s.
const HEADER_BYTES: usize = 12;

/// The arena offset of a header, which the key follows.
#[derive(Clone, Copy)]
struct RecordId(u32);

#[derive(Default)]
struct Arena(Vec<u8>);

impl Arena {
    fn append_bytes(&mut self, bytes: &[u8]) -> u32 {
        let offset = u32::try_from(self.0.len()).expect("the memtable exceeds 4 GiB");
        self.0.extend_from_slice(bytes);
        offset
    }

    /// Adds a tombstone for `key`.
    fn add_key(&mut self, key: &[u8]) -> RecordId {
        let offset =
            self.append_bytes([key.len() as u32, 0, 0].map(u32::to_ne_bytes).as_flattened());
        self.append_bytes(key);
        RecordId(offset)
    }

    fn set_value(&mut self, id: RecordId, value: Option<&[u8]>) {
        let fields =
            value.map_or([0, 0], |value| [self.append_bytes(value), value.len() as u32 + 1]);
        self.0[id.0 as usize..][4..HEADER_BYTES]
            .copy_from_slice(fields.map(u32::to_ne_bytes).as_flattened());
    }

    fn read_field(&self, id: RecordId, index: usize) -> usize {
        u32::from_ne_bytes(self.0[id.0 as usize..].as_chunks().0[index]) as usize
    }

    fn get_key(&self, id: RecordId) -> &[u8] {
        &self.0[id.0 as usize + HEADER_BYTES..][..self.read_field(id, 0)]
    }

    fn get_value(&self, id: RecordId) -> Option<&[u8]> {
        let length = self.read_field(id, 2).checked_sub(1)?;
        Some(&self.0[self.read_field(id, 1)..][..length])
    }
}

type SortKey = (KeyPrefix, RecordId);

#[derive(Default)]
pub struct Memtable {
    arena: Arena,
    hash_index: HashTable<(u32, RecordId)>,
    /// The sorted index, a tree of two levels. No leaf is empty.
    leaves: Vec<Vec<SortKey>>,
    /// The first key of every leaf but the first.
    separators: Vec<SortKey>,
    /// New keys. Inserting many in key order visits each leaf once.
    unsorted_keys: Vec<SortKey>,
    /// The last entry applied to this memtable or an older one.
    pub position: LogPosition,
    /// The total size of the applied batches.
    pub size_bytes: u64,
}

/// The hash table uses both the lowest and the highest bits of a hash.
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl Memtable {
    pub fn new(position: LogPosition) -> Self {
        Self { position, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.hash_index.is_empty()
    }

    /// Returns the number of writes in `batch`.
    pub fn apply_batch(&mut self, position: LogPosition, batch: &WriteBatch) -> usize {
        self.position = position;
        self.size_bytes += batch.as_bytes().len() as u64;
        let mut write_count = 0;
        for (key, value) in batch.iter() {
            let hash = KeyHash::new(key).to_u32();
            let id = self.find_id(key, hash).unwrap_or_else(|| self.insert_key(key, hash));
            self.arena.set_value(id, value);
            write_count += 1;
        }
        write_count
    }

    /// `Some(None)` is a tombstone.
    pub fn find_record(&self, key: &[u8], hash: KeyHash) -> Option<Option<&[u8]>> {
        self.find_id(key, hash.to_u32()).map(|id| self.arena.get_value(id))
    }

    /// Returns a cursor on the first key at or above `key`. Call `sort_keys` first.
    pub fn seek(&self, key: &[u8]) -> Option<MemtableCursor<'_>> {
        assert!(self.unsorted_keys.is_empty(), "seek requires sort_keys");
        let (leaf_index, index) = self.find_sorted_position(key, KeyPrefix::new(key));
        let (leaf, later_leaves) = self.leaves[leaf_index..].split_first()?;
        let mut cursor = MemtableCursor {
            arena: &self.arena,
            leaf: &leaf[index..],
            later_leaves,
            key: &[],
            value: None,
        };
        cursor.advance().then_some(cursor)
    }

    fn find_id(&self, key: &[u8], hash: u32) -> Option<RecordId> {
        let is_match = |slot: &(u32, RecordId)| slot.0 == hash && self.arena.get_key(slot.1) == key;
        self.hash_index.find(widen_hash(hash), is_match).map(|(_, id)| *id)
    }

    fn find_sorted_position(&self, key: &[u8], prefix: KeyPrefix) -> (usize, usize) {
        let compare = |(other, id): &SortKey| {
            other.cmp(&prefix).then_with(|| self.arena.get_key(*id).cmp(key))
        };
        let leaf_index = self.separators.partition_point(|other| compare(other).is_le());
        let leaf = self.leaves.get(leaf_index).map_or(&[][..], Vec::as_slice);
        (leaf_index, leaf.partition_point(|other| compare(other).is_lt()))
    }

    fn insert_key(&mut self, key: &[u8], hash: u32) -> RecordId {
        let (prefix, id) = (KeyPrefix::new(key), self.arena.add_key(key));
        self.hash_index.insert_unique(widen_hash(hash), (hash, id), |slot| widen_hash(slot.0));
        self.unsorted_keys.push((prefix, id));
        if self.unsorted_keys.len() == MAX_UNSORTED_KEYS {
            self.sort_keys();
        }
        id
    }

    pub fn sort_keys(&mut self) {
        let mut keys = std::mem::take(&mut self.unsorted_keys);
        keys.sort_by_key(|(prefix, _)| *prefix);
        keys.into_iter().for_each(|key| self.insert_sorted(key));
    }

    fn insert_sorted(&mut self, (prefix, id): SortKey) {
        let (leaf_index, index) = self.find_sorted_position(self.arena.get_key(id), prefix);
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
    arena: &'a Arena,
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
        }
        let Some(&(_, id)) = self.leaf.split_off_first() else { return false };
        (self.key, self.value) = (self.arena.get_key(id), self.arena.get_value(id));
        true
    }
}
