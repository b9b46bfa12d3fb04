//! A hash index of the versions in a memtable's buffers. One thread appends, and any may read.
//!
//! The index copies no key and no value: a version is the location of a write in a log buffer. Nothing
//! is overwritten or reused, so a clone shares all memory and keeps its results below its horizon.
//! The slots use linear probing, so the one cache line that a lookup usually needs can be prefetched.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use flushline_protocol::Lsn;

use crate::batch::{Write, read_write};
use crate::cpu_cache::{prefetch_for_write, prefetch_line, prefetch_or_load};
use crate::filter::KeyHash;

const MIN_CAPACITY: usize = 8;
const PREFETCHED_NODE_COUNT: usize = 16;
/// [`Records::prefetch_versions`] ignores further hashes.
pub const MAX_PREFETCHED_VERSIONS: usize = 64;

/// Versions are numbered in the order of their insertion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct VersionId(pub u32);

impl VersionId {
    /// Ends every chain, and is below every horizon.
    pub const NONE: Self = Self(0);
}

/// The id of the first version of a key.
#[derive(Clone, Copy)]
pub struct KeyId(u32);

#[derive(Clone, Copy)]
pub struct Location {
    pub buffer_index: u32,
    pub offset: u32,
}

#[derive(Default)]
struct Node {
    buffer_index: AtomicU32,
    offset: AtomicU32,
    /// In an unsaved version, the newest one up to it that was saved at its insertion or is not an update.
    base: AtomicU32,
    /// In an unsaved version, the low half of the LSN of its entry.
    lsn: AtomicU32,
    /// The next older version of the key.
    previous: AtomicU32,
    /// In a key's first version, its newest one.
    newest: AtomicU32,
    /// In a key's first version, its newest one before the last snapshot that a later version has followed. A
    /// snapshot's reader starts there, so that it need not pass the many new versions of a busy key.
    stable: AtomicU32,
}

#[derive(Clone)]
pub struct VersionIndex {
    /// Zero, or the low half of a key's hash above its id. The length is a power of two, and at most
    /// half of the slots are used.
    slots: Arc<[AtomicU64]>,
    nodes: Arc<[Node]>,
    /// The cell of the buffer that is still being written is empty.
    buffers: Arc<[OnceLock<Bytes>]>,
    key_count: usize,
    end_id: VersionId,
    buffer_count: usize,
    /// The `end_id` of the last snapshot. In a snapshot it is `NONE`.
    snapshot_end_id: VersionId,
}

/// What [`VersionIndex::add_version`] has done.
pub struct Insertion {
    pub key_id: KeyId,
    pub is_new_key: bool,
    pub previous: VersionId,
    pub previous_value_bytes: usize,
}

fn allocate_array<T: Default>(items: impl Iterator<Item = T>, length: usize) -> Arc<[T]> {
    let mut items = items.fuse();
    (0..length).map(|_| items.next().unwrap_or_default()).collect()
}

fn allocate_slots(key_count: usize) -> Arc<[AtomicU64]> {
    allocate_array(std::iter::empty(), count_slots(key_count))
}

fn count_slots(key_count: usize) -> usize {
    (2 * key_count).next_power_of_two().max(MIN_CAPACITY)
}

impl Default for VersionIndex {
    fn default() -> Self {
        Self::with_capacity(0, 0, 0)
    }
}

impl VersionIndex {
    pub fn with_capacity(key_count: usize, version_count: usize, buffer_count: usize) -> Self {
        Self {
            slots: allocate_slots(key_count),
            nodes: allocate_array(std::iter::empty(), version_count.max(MIN_CAPACITY)),
            buffers: allocate_array(std::iter::empty(), buffer_count.max(MIN_CAPACITY)),
            key_count: 0,
            end_id: VersionId(1),
            buffer_count: 0,
            snapshot_end_id: VersionId(1),
        }
    }

    /// Returns an empty index that holds a little more than this one without growing. It reuses the memory of
    /// `spare`, because fresh pages cost more than their keys.
    pub fn create_successor(&self, spare: Option<Self>) -> Self {
        let add_margin = |count: usize| count + count / 8;
        let (version_count, slot_count) = (self.end_id.0 as usize, count_slots(self.key_count));
        let mut next = Self::with_capacity(0, 0, add_margin(self.buffer_count));
        let (mut slots, mut nodes) = spare.map(|spare| (spare.slots, spare.nodes)).unzip();
        slots.take_if(|slots| {
            let fitting = Arc::get_mut(slots).filter(|slots| slots.len() == slot_count);
            fitting.map(|slots| slots.fill_with(AtomicU64::default)).is_none()
        });
        nodes.take_if(|nodes| {
            let fitting_counts = version_count + version_count / 32..2 * version_count;
            Arc::get_mut(nodes).is_none_or(|nodes| !fitting_counts.contains(&nodes.len()))
        });
        next.slots = slots.unwrap_or_else(|| allocate_slots(self.key_count));
        next.nodes = nodes.unwrap_or_else(|| {
            allocate_array(std::iter::empty(), add_margin(version_count).max(MIN_CAPACITY))
        });
        next
    }

    /// The result is only a spare for [`Self::create_successor`].
    pub fn drop_buffers(self) -> Self {
        Self { buffers: Arc::default(), ..self }
    }

    /// The result may only be read with its `end_id` as the horizon.
    pub fn create_snapshot(&mut self) -> Self {
        self.snapshot_end_id = self.end_id;
        Self { snapshot_end_id: VersionId::NONE, ..self.clone() }
    }

    /// The id of the next version.
    pub fn end_id(&self) -> VersionId {
        self.end_id
    }

    /// Returns the index of a buffer whose content [`Self::set_buffer`] provides later.
    pub fn reserve_buffer(&mut self) -> u32 {
        if self.buffer_count == self.buffers.len() {
            self.buffers = allocate_array(self.buffers.iter().cloned(), 2 * self.buffer_count);
        }
        self.buffer_count += 1;
        self.buffer_count as u32 - 1
    }

    pub fn set_buffer(&mut self, index: u32, data: Bytes) {
        self.buffers[index as usize].set(data).expect("a buffer is set once");
    }

    #[inline]
    pub fn get_buffer(&self, index: u32) -> Option<&Bytes> {
        self.buffers[index as usize].get()
    }

    #[inline]
    pub fn get_location(&self, id: VersionId) -> Location {
        let Node { buffer_index, offset, .. } = &self.nodes[id.0 as usize];
        Location { buffer_index: buffer_index.load(Relaxed), offset: offset.load(Relaxed) }
    }

    #[inline]
    pub fn get_base(&self, id: VersionId) -> VersionId {
        VersionId(self.nodes[id.0 as usize].base.load(Relaxed))
    }

    /// Requires that no clone can see `id` yet.
    #[inline]
    pub fn set_dependencies(&mut self, id: VersionId, base: VersionId, lsn: Lsn) {
        let node = &self.nodes[id.0 as usize];
        node.base.store(base.0, Relaxed);
        node.lsn.store(lsn.0 as u32, Relaxed);
    }

    /// Returns the LSN of the unsaved version `id`, which follows `saved_lsn`.
    #[inline]
    pub fn get_lsn(&self, id: VersionId, saved_lsn: Lsn) -> Lsn {
        let low_half = self.nodes[id.0 as usize].lsn.load(Relaxed);
        Lsn(saved_lsn.0 + u64::from(low_half.wrapping_sub(saved_lsn.0 as u32)))
    }

    #[inline]
    pub fn get_previous(&self, id: VersionId) -> VersionId {
        VersionId(self.nodes[id.0 as usize].previous.load(Relaxed))
    }

    #[inline]
    pub fn prefetch_slot(&self, hash: KeyHash) {
        let slot = &self.slots[hash.to_u32() as usize & (self.slots.len() - 1)];
        prefetch_or_load(slot, |slot| slot.load(Relaxed));
    }

    /// Readers share the slot, so an insertion would otherwise wait for their cores.
    #[inline]
    pub fn prefetch_insertion(&self, hash: KeyHash) {
        prefetch_for_write(&self.slots[hash.to_u32() as usize & (self.slots.len() - 1)], 1);
    }

    /// Returns the index of the first slot for `tag` that is empty or matches, and its key.
    #[inline(always)]
    fn probe_slots(
        &self,
        tag: u32,
        mut is_match: impl FnMut(KeyId) -> bool,
    ) -> (usize, Option<KeyId>) {
        let mut index = tag as usize;
        loop {
            index &= self.slots.len() - 1;
            let slot = self.slots[index].load(Acquire);
            if slot == 0 {
                return (index, None);
            }
            if (slot >> 32) as u32 == tag && is_match(KeyId(slot as u32)) {
                return (index, Some(KeyId(slot as u32)));
            }
            index += 1;
        }
    }

    /// Makes the write at `location` the newest version of its key.
    #[inline(always)]
    pub fn add_version(
        &mut self,
        open_buffer: &[u8],
        hash: KeyHash,
        location: Location,
    ) -> Insertion {
        if self.end_id.0 as usize == self.nodes.len() || 2 * self.key_count >= self.slots.len() {
            self.grow_arrays();
        }
        let records = Records { index: self, open_buffer, horizon: self.end_id };
        let (mut previous, mut previous_value_bytes) = (VersionId::NONE, 0);
        let (slot_index, found) = self.probe_slots(hash.to_u32(), |key_id| {
            // The newest version is more likely to be in the CPU cache than the first.
            let newest = self.nodes[key_id.0 as usize].newest.load(Relaxed);
            let (key, value) = records.get_write(VersionId(newest.max(key_id.0)));
            let is_match = key == records.read_write_at(location).0;
            if is_match {
                (previous, previous_value_bytes) =
                    (VersionId(newest), value.map_or(0, <[u8]>::len));
            }
            is_match
        });
        let (id, key_id) = (self.end_id.0, found.unwrap_or(KeyId(self.end_id.0)));
        let (node, first) = (&self.nodes[id as usize], &self.nodes[key_id.0 as usize]);
        node.buffer_index.store(location.buffer_index, Relaxed);
        node.offset.store(location.offset, Relaxed);
        node.previous.store(previous.0, Relaxed);
        if previous < self.snapshot_end_id {
            first.stable.store(previous.0, Release);
        }
        first.newest.store(id, Release);
        if found.is_none() {
            self.slots[slot_index].store(u64::from(hash.to_u32()) << 32 | u64::from(id), Release);
            self.key_count += 1;
        }
        prefetch_for_write(
            self.nodes.as_ptr().wrapping_add(id as usize + PREFETCHED_NODE_COUNT),
            1,
        );
        self.end_id.0 += 1;
        Insertion { key_id, is_new_key: found.is_none(), previous, previous_value_bytes }
    }

    /// Hides `id`, which must be the newest version of `key_id`.
    pub fn unlink_version(&mut self, key_id: KeyId, id: VersionId) {
        self.nodes[key_id.0 as usize].newest.store(self.get_previous(id).0, Release);
    }

    /// Clones keep the old arrays, which have everything below their horizons.
    #[cold]
    fn grow_arrays(&mut self) {
        if self.end_id.0 as usize == self.nodes.len() {
            let copies = self.nodes.iter().map(|node| Node {
                buffer_index: node.buffer_index.load(Relaxed).into(),
                offset: node.offset.load(Relaxed).into(),
                base: node.base.load(Relaxed).into(),
                lsn: node.lsn.load(Relaxed).into(),
                previous: node.previous.load(Relaxed).into(),
                newest: node.newest.load(Relaxed).into(),
                stable: node.stable.load(Relaxed).into(),
            });
            self.nodes = allocate_array(copies, 2 * self.nodes.len());
        }
        if 2 * self.key_count >= self.slots.len() {
            let slots = std::mem::replace(&mut self.slots, allocate_slots(self.key_count + 1));
            for slot in slots.iter().map(|slot| slot.load(Relaxed)).filter(|slot| *slot != 0) {
                self.slots[self.probe_slots((slot >> 32) as u32, |_| false).0].store(slot, Relaxed);
            }
        }
    }
}

/// The newest version below `horizon` of each key.
#[derive(Clone, Copy)]
pub struct Records<'a> {
    pub index: &'a VersionIndex,
    /// The content of the buffer that is not set yet.
    pub open_buffer: &'a [u8],
    pub horizon: VersionId,
}

impl<'a> Records<'a> {
    #[inline(always)]
    fn slice_from(self, Location { buffer_index, offset }: Location) -> &'a [u8] {
        let buffer = self.index.get_buffer(buffer_index);
        &buffer.map_or(self.open_buffer, |buffer| buffer)[offset as usize..]
    }

    #[inline(always)]
    pub fn get_write(self, id: VersionId) -> Write<'a> {
        self.read_write_at(self.index.get_location(id))
    }

    #[inline(always)]
    fn read_write_at(self, location: Location) -> Write<'a> {
        read_write(&mut self.slice_from(location)).expect("a version is a valid write")
    }

    #[inline(always)]
    pub fn get_key(self, id: KeyId) -> &'a [u8] {
        self.get_write(VersionId(id.0)).0
    }

    /// Returns the visible version of a key.
    #[inline]
    pub fn resolve_key(self, key_id: KeyId) -> Option<VersionId> {
        let first = &self.index.nodes[key_id.0 as usize];
        let mut id = VersionId(first.newest.load(Acquire));
        if id >= self.horizon && self.index.snapshot_end_id == VersionId::NONE {
            id = VersionId(first.stable.load(Acquire));
        }
        while id >= self.horizon {
            id = self.index.get_previous(id);
        }
        (id != VersionId::NONE).then_some(id)
    }

    #[inline(always)]
    pub fn find_key(self, key: &[u8], hash: KeyHash) -> Option<KeyId> {
        let is_match = |id: KeyId| id.0 < self.horizon.0 && self.get_key(id) == key;
        self.index.probe_slots(hash.to_u32(), is_match).1
    }

    #[inline(always)]
    pub fn find_version(self, key: &[u8], hash: KeyHash) -> Option<VersionId> {
        self.resolve_key(self.find_key(key, hash)?)
    }

    /// `Some(None)` is a tombstone.
    #[inline(always)]
    pub fn find_value(self, key: &[u8], hash: KeyHash) -> Option<Option<&'a [u8]>> {
        self.find_version(key, hash).map(|id| self.get_write(id).1)
    }

    /// Prefetches the newest versions that the insertions of `hashes` will probably compare. Each is a chain of four
    /// CPU cache misses, and these overlap only in loops without unpredictable branches.
    #[inline]
    pub fn prefetch_versions(self, hashes: impl Iterator<Item = KeyHash>) {
        let (VersionIndex { slots, nodes, .. }, mut key_ids, mut count) =
            (self.index, [0; MAX_PREFETCHED_VERSIONS], 0);
        for hash in hashes.take(key_ids.len()) {
            let slot = slots[hash.to_u32() as usize & (slots.len() - 1)].load(Relaxed);
            key_ids[count] = slot as u32;
            count += usize::from(
                ((slot >> 32) as u32 == hash.to_u32())
                    & (1..self.horizon.0).contains(&(slot as u32)),
            );
        }
        for id in &mut key_ids[..count] {
            let newest = nodes[*id as usize].newest.load(Relaxed);
            *id = if newest < self.horizon.0 { newest.max(*id) } else { *id };
        }
        key_ids[..count].iter().for_each(|id| self.prefetch_key(KeyId(*id)));
    }

    #[inline]
    pub fn prefetch_node(self, id: KeyId) {
        prefetch_or_load(&self.index.nodes[id.0 as usize].offset, |offset| offset.load(Relaxed));
    }

    #[inline]
    pub fn prefetch_key(self, id: KeyId) {
        prefetch_line(&self.slice_from(self.index.get_location(VersionId(id.0)))[0]);
    }
}
