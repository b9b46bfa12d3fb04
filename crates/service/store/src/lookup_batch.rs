//! The keys that the next requests will read, and what is stored for them below the newest memtable.
//!
//! The keys of one request form a *group*. A lookup compares its key with those of the selected group, and
//! then needs neither a hash nor a search. It still probes the newest memtable, which the earlier requests
//! of the batch may have changed.

use std::ops::Range;

use crate::CacheMiss;
use crate::cache::BlockHandle;
use crate::cpu_cache::prefetch_value;
use crate::filter::KeyHash;
use crate::memtable::{KeyId, VersionId};

/// Ends the list of a group.
const NO_MEMBER: u32 = u32::MAX;

/// Numbers the keys of a batch from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LookupId(pub u32);

#[derive(Clone, Copy)]
pub(crate) struct Lookup<'a> {
    pub key: &'a [u8],
    pub hash: KeyHash,
}

/// The result of a search of the immutable memtables and the runs. `V` stands for a value.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum OlderRecord<V> {
    /// The search was not needed, or has met damage.
    Unknown,
    Known(Option<V>),
    /// A block is not cached, and no read is started.
    Uncached,
    Loading(CacheMiss),
}

pub(crate) struct Slot {
    pub hash: KeyHash,
    key: Range<u32>,
    /// What the search has found in the newest memtable.
    pub newest: Option<VersionId>,
    /// Present once a lookup of the store has found the key in the newest memtable.
    pub key_id: Option<KeyId>,
    /// Refers to [`LookupBatch::values`].
    pub older: OlderRecord<Range<u32>>,
}

impl Slot {
    #[inline(always)]
    pub fn get_lookup<'a>(&self, keys: &'a [u8]) -> Lookup<'a> {
        Lookup { key: slice_bytes(keys, &self.key), hash: self.hash }
    }
}

/// A block that the key `id` needs, and that is not cached.
pub(crate) struct MissingBlock {
    pub id: LookupId,
    pub extent_id: u64,
    pub handle: BlockHandle,
}

/// An element of the list of a group.
struct Member {
    fingerprint: u64,
    id: LookupId,
    next_index: u32,
}

pub struct LookupBatch {
    pub(crate) keys: Vec<u8>,
    pub(crate) values: Vec<u8>,
    pub(crate) slots: Vec<Slot>,
    /// The length of the prefix of `slots` that has been searched.
    pub(crate) searched_count: usize,
    /// Those of the keys that are [`OlderRecord::Uncached`], newest first for each key.
    pub(crate) missing_blocks: Vec<MissingBlock>,
    members: Vec<Member>,
    /// The index in `members` at which each group starts.
    groups: Vec<u32>,
    selected_index: u32,
    /// The key of the store's last lookup, if that is in this batch.
    pub(crate) last_read_id: Option<LookupId>,
}

impl Default for LookupBatch {
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

#[inline(always)]
fn slice_bytes<'a>(bytes: &'a [u8], range: &Range<u32>) -> &'a [u8] {
    &bytes[range.start as usize..range.end as usize]
}

/// Returns the range that `bytes` have in `arena`.
#[inline(always)]
pub(crate) fn append_bytes(arena: &mut Vec<u8>, bytes: &[u8]) -> Range<u32> {
    let start = arena.len() as u32;
    arena.extend_from_slice(bytes);
    start..arena.len() as u32
}

/// Differs for most keys of a group.
#[inline(always)]
fn compute_fingerprint(key: &[u8]) -> u64 {
    match (key.last_chunk(), key.first()) {
        (Some(bytes), _) => u64::from_le_bytes(*bytes),
        (None, first) => first.copied().map_or(0, u64::from),
    }
}

impl LookupBatch {
    pub fn with_capacity(key_count: usize) -> Self {
        const TYPICAL_KEY_BYTES: usize = 40;
        Self {
            keys: Vec::with_capacity(TYPICAL_KEY_BYTES * key_count),
            values: Vec::with_capacity(TYPICAL_KEY_BYTES * key_count),
            slots: Vec::with_capacity(key_count),
            searched_count: 0,
            missing_blocks: Vec::new(),
            members: Vec::with_capacity(key_count),
            groups: Vec::with_capacity(key_count),
            selected_index: NO_MEMBER,
            last_read_id: None,
        }
    }

    /// Drops all keys, and leaves `group_count` empty groups, of which none is selected.
    pub fn reset(&mut self, group_count: usize) {
        self.keys.clear();
        self.values.clear();
        self.slots.clear();
        self.missing_blocks.clear();
        self.members.clear();
        self.groups.clear();
        self.groups.resize(group_count, NO_MEMBER);
        (self.searched_count, self.selected_index, self.last_read_id) = (0, NO_MEMBER, None);
    }

    #[inline(always)]
    pub fn add_key(&mut self, group_index: usize, key: &[u8]) -> LookupId {
        let id = self.add_ungrouped_key(key);
        self.add_member(group_index, compute_fingerprint(key), id);
        id
    }

    #[inline(always)]
    pub(crate) fn add_ungrouped_key(&mut self, key: &[u8]) -> LookupId {
        let (hash, key) = (KeyHash::new(key), append_bytes(&mut self.keys, key));
        self.slots.push(Slot {
            hash,
            key,
            newest: None,
            key_id: None,
            older: OlderRecord::Unknown,
        });
        LookupId(self.slots.len() as u32 - 1)
    }

    /// Adds the key `id` to a further group.
    #[inline]
    pub fn share_key(&mut self, group_index: usize, id: LookupId) {
        self.add_member(group_index, compute_fingerprint(self.get_key(id)), id);
    }

    #[inline(always)]
    fn add_member(&mut self, group_index: usize, fingerprint: u64, id: LookupId) {
        let index = self.members.len() as u32;
        let next_index = std::mem::replace(&mut self.groups[group_index], index);
        self.members.push(Member { fingerprint, id, next_index });
    }

    pub fn key_count(&self) -> usize {
        self.slots.len()
    }

    /// Returns a copy in which the groups other than `group_indexes` are empty. It is dense, so that another core
    /// loads fewer cache lines. All keys must have been searched.
    pub(crate) fn copy_groups(&self, group_indexes: impl Iterator<Item = usize>) -> Self {
        let mut copy = Self::with_capacity(self.slots.len() / 2);
        copy.groups.resize(self.groups.len(), NO_MEMBER);
        let mut new_ids = vec![None; self.slots.len()];
        for group_index in group_indexes {
            let get_member = |index: u32| self.members.get(index as usize);
            let first = get_member(self.groups[group_index]);
            for member in std::iter::successors(first, |member| get_member(member.next_index)) {
                let id = *new_ids[member.id.0 as usize]
                    .get_or_insert_with(|| copy.copy_slot(self, member.id));
                copy.add_member(group_index, member.fingerprint, id);
            }
        }
        copy.missing_blocks.extend(self.missing_blocks.iter().filter_map(|block| {
            Some(MissingBlock { id: new_ids[block.id.0 as usize]?, ..*block })
        }));
        copy.searched_count = copy.slots.len();
        copy
    }

    fn copy_slot(&mut self, source: &Self, id: LookupId) -> LookupId {
        let slot = &source.slots[id.0 as usize];
        let older = match slot.older.clone() {
            OlderRecord::Known(Some(range)) => {
                OlderRecord::Known(Some(append_bytes(&mut self.values, source.get_value(range))))
            }
            older => older,
        };
        let key = append_bytes(&mut self.keys, source.get_key(id));
        self.slots.push(Slot { key, older, ..*slot });
        LookupId(self.slots.len() as u32 - 1)
    }

    /// Another core has written them.
    pub(crate) fn prefetch_contents(&self) {
        prefetch_value(&self.slots[..]);
        prefetch_value(&self.groups[..]);
        prefetch_value(&self.members[..]);
        prefetch_value(&self.keys[..]);
        prefetch_value(&self.values[..]);
    }

    /// A group that does not exist is empty.
    #[inline]
    pub fn select_group(&mut self, group_index: usize) {
        self.selected_index = self.groups.get(group_index).copied().unwrap_or(NO_MEMBER);
    }

    #[inline(always)]
    pub(crate) fn get_key(&self, id: LookupId) -> &[u8] {
        slice_bytes(&self.keys, &self.slots[id.0 as usize].key)
    }

    /// Searches the selected group.
    #[inline(always)]
    pub(crate) fn find_key(&self, key: &[u8]) -> Option<LookupId> {
        let (fingerprint, mut index) = (compute_fingerprint(key), self.selected_index);
        loop {
            let member = self.members.get(index as usize)?;
            if member.fingerprint == fingerprint && self.get_key(member.id) == key {
                return Some(member.id);
            }
            index = member.next_index;
        }
    }

    #[inline(always)]
    pub(crate) fn get_hash(&self, id: LookupId) -> KeyHash {
        self.slots[id.0 as usize].hash
    }

    #[inline(always)]
    pub(crate) fn get_older_record(&self, id: LookupId) -> OlderRecord<Range<u32>> {
        self.slots[id.0 as usize].older.clone()
    }

    #[inline(always)]
    pub(crate) fn get_value(&self, range: Range<u32>) -> &[u8] {
        slice_bytes(&self.values, &range)
    }
}

/// Searches for many keys together, so that their CPU cache misses overlap.
pub trait BatchLookup {
    fn lookups_mut(&mut self) -> &mut LookupBatch;

    /// Searches for the keys that were added since the last call. Calls `visit` with the id, the key and the
    /// value of each record that it finds, which may not be all that exist.
    fn search_keys(&mut self, visit: impl FnMut(LookupId, &[u8], &[u8]));
}
