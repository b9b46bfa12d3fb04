//! The writes that no table holds yet, as versions in the log's own buffers.
//!
//! A leader indexes the writes of an entry when it proposes it. They are *unsaved* until the entry is
//! applied, which only moves a boundary. Any other replica indexes an entry when it applies it.
//!
//! Invariants: every saved version precedes every unsaved one, and only the newest memtable has unsaved
//! versions. So a checkpoint or a snapshot cannot contain one.
//!
//! New keys are sorted only when a scan or a checkpoint needs them, and a checkpoint does that on its
//! own thread, as a reader does. A scan sorts only the keys that start like its own.

mod key_order;
mod sort;
mod sorted_keys;
mod versions;

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use flushline_protocol::{EntryRange, KeyRange, LogPosition, Lsn};

use self::key_order::KeyOrder;
pub use self::sorted_keys::MemtableCursor;
use self::sorted_keys::{SortKey, SortedKeys};
use self::versions::{Insertion, Location};
pub use self::versions::{KeyId, MAX_PREFETCHED_VERSIONS, Records, VersionId, VersionIndex};
use crate::batch::{Write, read_write};
use crate::filter::KeyHash;
use crate::key::KeyPrefix;
use crate::{MalformedData, Version, WriteBatch, WriteBatchBuilder};

/// Keys are sorted separately by their first byte, and all from this one on together.
const LAST_KEY_GROUP: u8 = 15;
/// An upper bound of what a table stores for a record besides its key and value.
const RECORD_OVERHEAD_BYTES: u32 = 12;
/// The slots of this many writes are prefetched together.
const MAX_QUEUED_WRITES: usize = 48;

/// While readers keep the order, this many scans of the store sort a copy of the newer keys instead of inserting them.
const MAX_COPYING_SCANS: u32 = 4;

/// The state that a read sees.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Visibility {
    /// That of the applied entries.
    Saved,
    /// That of all entries that this leader has proposed.
    Executed,
}

/// A write that is not indexed yet.
#[derive(Clone, Copy)]
struct QueuedWrite {
    location: Location,
    hash: KeyHash,
    key_bytes: u32,
    value_bytes: Option<u32>,
    prefix: KeyPrefix,
}

impl QueuedWrite {
    #[inline(always)]
    fn new(location: Location, hash: KeyHash, (key, value): Write) -> Self {
        let (key_bytes, value_bytes) = (key.len() as u32, value.map(|value| value.len() as u32));
        Self { location, hash, key_bytes, value_bytes, prefix: KeyPrefix::new(key) }
    }
}

#[inline(always)]
fn find_key_group(key: &[u8]) -> u8 {
    key.first().map_or(0, |byte| LAST_KEY_GROUP.min(*byte))
}

/// Returns the groups of the keys in `start..end`.
fn find_key_groups(start: &[u8], end: Option<&[u8]>) -> Range<usize> {
    let first = find_key_group(start);
    let last = match end {
        None => LAST_KEY_GROUP,
        Some(&[byte]) => find_key_group(&[byte.saturating_sub(1)]),
        Some(end) => find_key_group(end),
    };
    usize::from(first)..usize::from(last.max(first)) + 1
}

/// Includes the prefix of every key in `start..end`.
fn bound_prefixes(start: &[u8], end: Option<&[u8]>) -> RangeInclusive<KeyPrefix> {
    KeyPrefix::new(start)..=end.map_or(KeyPrefix::MAX, KeyPrefix::new)
}

/// What a version adds to the memtable's totals once it is saved.
#[derive(Clone, Copy)]
struct Growth {
    record_bytes: u32,
    is_delete: bool,
}

struct UnsavedVersion {
    lsn: Lsn,
    hash: KeyHash,
    key_id: KeyId,
    growth: Growth,
}

/// An unsaved version that was hidden, and can be inserted again.
struct HiddenVersion {
    write: QueuedWrite,
    lsn: Lsn,
    is_update: bool,
}

#[derive(Default)]
pub struct Memtable {
    index: VersionIndex,
    /// The newest versions of `index`.
    unsaved: VecDeque<UnsavedVersion>,
    /// The entries that were proposed since the last `seal_buffer`.
    open_buffer: Vec<u8>,
    open_buffer_index: Option<u32>,
    /// Saved writes that `index_queued_writes` has yet to insert.
    queue: Vec<QueuedWrite>,
    sorted_keys: SortedKeys,
    /// Replaces `sorted_keys`, from a snapshot that can scan until this memtable sorts further keys.
    lent_keys: Option<Arc<KeyOrder>>,
    /// How many further scans leave `lent_keys` to the readers.
    copying_scan_count: u32,
    /// The keys that `sorted_keys` lacks, by their group.
    unsorted_keys: [Vec<SortKey>; LAST_KEY_GROUP as usize + 1],
    /// Whether `sort_keys` has covered each group.
    scanned_groups: [bool; LAST_KEY_GROUP as usize + 1],
    /// All keys, if `seek` was called while some were unsorted.
    complete_keys: OnceLock<SortedKeys>,
    /// An upper bound of the size of the newest saved version of each key.
    record_bytes: u64,
    /// The versions that were saved since the last `take_write_count`.
    write_count: usize,
    /// The last entry applied to this memtable or an older one.
    pub position: LogPosition,
    /// The total size of the saved writes.
    pub size_bytes: u64,
    /// The saved deletes.
    pub delete_count: u64,
}

/// The executed state of a memtable at one moment, for any thread. It shares the index.
pub struct MemtableSnapshot {
    index: VersionIndex,
    open_buffer: Vec<u8>,
    saved_end_id: VersionId,
    saved_lsn: Lsn,
    /// The group that can be scanned, and an order with all its keys.
    order: Option<(usize, Arc<KeyOrder>)>,
}

impl MemtableSnapshot {
    #[inline(always)]
    pub fn get_records(&self) -> Records<'_> {
        Records { index: &self.index, open_buffer: &self.open_buffer, horizon: self.index.end_id() }
    }

    #[inline(always)]
    pub fn get_version(&self, id: VersionId) -> Version<'_> {
        self.get_records().get_version(id, self.saved_end_id, self.saved_lsn)
    }

    /// Like [`Memtable::seek`]. The outer `None` means that the snapshot cannot scan `start..end`.
    pub fn seek(&self, start: &[u8], end: &[u8]) -> Option<Option<MemtableCursor<'_>>> {
        let ((group, order), records) = (self.order.as_ref()?, self.get_records());
        (find_key_groups(start, Some(end)) == (*group..group + 1))
            .then(|| order.get_keys(records).seek(records, start))
    }
}

impl<'a> Records<'a> {
    /// The versions from `saved_end_id` on are unsaved, and follow the entry at `saved_lsn`.
    #[inline(always)]
    fn get_version(self, id: VersionId, saved_end_id: VersionId, saved_lsn: Lsn) -> Version<'a> {
        let value = self.get_write(id).1;
        if id < saved_end_id {
            return Version::from_saved(value);
        }
        let base = self.index.get_base(id);
        let base_lsn =
            if base < saved_end_id { Lsn(0) } else { self.index.get_lsn(base, saved_lsn) };
        Version { value, lsn: self.index.get_lsn(id, saved_lsn), base_lsn }
    }
}

impl Memtable {
    /// The snapshot can scan the keys that start with `scanned_byte`. It must be dropped before any unsaved
    /// version is hidden.
    pub fn create_snapshot(&mut self, scanned_byte: Option<u8>) -> MemtableSnapshot {
        let order = scanned_byte.map(|byte| {
            let group = usize::from(find_key_group(&[byte]));
            (group, self.lend_keys(group))
        });
        MemtableSnapshot {
            index: self.index.create_snapshot(),
            open_buffer: self.open_buffer.clone(),
            saved_end_id: self.saved_end_id(),
            saved_lsn: self.position.lsn,
            order,
        }
    }

    /// Returns an order that has all keys of `group`.
    fn lend_keys(&mut self, group: usize) -> Arc<KeyOrder> {
        (self.scanned_groups[group], self.copying_scan_count) = (true, MAX_COPYING_SCANS);
        if let Some(order) =
            self.lent_keys.as_ref().filter(|_| self.unsorted_keys[group].is_empty())
        {
            return Arc::clone(order);
        }
        self.reclaim_keys();
        let new_keys = &mut self.unsorted_keys[group];
        let new_keys = std::mem::replace(new_keys, Vec::with_capacity(new_keys.len()));
        let order = KeyOrder::new(std::mem::take(&mut self.sorted_keys), new_keys);
        Arc::clone(self.lent_keys.insert(Arc::new(order)))
    }

    /// Makes `sorted_keys` valid.
    fn reclaim_keys(&mut self) {
        if let Some(order) = self.lent_keys.take() {
            self.sorted_keys = order.into_keys(self.get_records(Visibility::Executed));
        }
    }

    fn get_sorted_keys(&self) -> &SortedKeys {
        let records = self.get_records(Visibility::Executed);
        self.lent_keys.as_ref().map_or(&self.sorted_keys, |order| order.get_keys(records))
    }

    pub fn new(position: LogPosition) -> Self {
        Self { position, ..Self::default() }
    }

    /// An upper bound of the size of the records, without most overwritten values.
    pub fn max_record_bytes(&self) -> u64 {
        self.size_bytes.min(self.record_bytes)
    }

    /// Whether it has no saved version.
    pub fn is_empty(&self) -> bool {
        self.record_bytes == 0
    }

    pub fn has_unsaved_versions(&self) -> bool {
        !self.unsaved.is_empty()
    }

    /// The id of the oldest unsaved version, or else that of the next version.
    #[inline]
    pub fn saved_end_id(&self) -> VersionId {
        VersionId(self.index.end_id().0 - self.unsaved.len() as u32)
    }

    #[inline]
    pub fn get_records(&self, visibility: Visibility) -> Records<'_> {
        let horizon = match visibility {
            Visibility::Saved => self.saved_end_id(),
            Visibility::Executed => self.index.end_id(),
        };
        Records { index: &self.index, open_buffer: &self.open_buffer, horizon }
    }

    #[inline]
    pub fn prefetch_slot(&self, hash: KeyHash) {
        self.index.prefetch_slot(hash);
    }

    /// Prefetches what the first [`MAX_PREFETCHED_VERSIONS`] of the writes with `hashes` will change.
    #[inline]
    pub fn prefetch_writes(&self, hashes: impl Iterator<Item = KeyHash> + Clone) {
        hashes.clone().for_each(|hash| self.index.prefetch_insertion(hash));
        self.get_records(Visibility::Executed).prefetch_versions(hashes);
    }

    #[inline(always)]
    pub fn get_version(&self, id: VersionId) -> Version<'_> {
        let records = self.get_records(Visibility::Executed);
        records.get_version(id, self.saved_end_id(), self.position.lsn)
    }

    /// Yields the LSNs of the unsaved versions of `key`, newest first.
    pub fn iter_unsaved_lsns<'a>(
        &'a self,
        key: &[u8],
        skips_updates: bool,
    ) -> impl Iterator<Item = Lsn> + use<'a> {
        let records = self.get_records(Visibility::Executed);
        let mut next = records.find_version(key, KeyHash::new(key)).unwrap_or(VersionId::NONE);
        std::iter::from_fn(move || {
            let id = if skips_updates && next >= self.saved_end_id() {
                self.index.get_base(next)
            } else {
                next
            };
            next = self.index.get_previous(id);
            (id >= self.saved_end_id()).then(|| self.index.get_lsn(id, self.position.lsn))
        })
    }

    /// Returns the index under which `queue_writes` finds `data`.
    pub fn add_buffer(&mut self, data: Bytes) -> u32 {
        let index = self.index.reserve_buffer();
        self.index.set_buffer(index, data);
        index
    }

    /// Adds `writes`, which start at `offset` in their buffer, as saved versions. Reads require a later
    /// `index_queued_writes`. An error adds none of them.
    #[inline]
    pub fn queue_writes(
        &mut self,
        buffer_index: u32,
        offset: usize,
        writes: &[u8],
    ) -> Result<(), MalformedData> {
        if self.queue.len() >= MAX_QUEUED_WRITES {
            self.index_queued_writes();
        }
        self.hash_writes(buffer_index, offset, writes)
    }

    #[inline]
    fn hash_writes(
        &mut self,
        buffer_index: u32,
        offset: usize,
        mut writes: &[u8],
    ) -> Result<(), MalformedData> {
        let (end_offset, queued_count) = (offset + writes.len(), self.queue.len());
        while !writes.is_empty() {
            let location = Location { buffer_index, offset: (end_offset - writes.len()) as u32 };
            let Some(write) = read_write(&mut writes) else {
                self.queue.truncate(queued_count);
                return Err(MalformedData("write batch"));
            };
            let hash = KeyHash::new(write.0);
            self.index.prefetch_slot(hash);
            self.queue.push(QueuedWrite::new(location, hash, write));
        }
        Ok(())
    }

    pub fn index_queued_writes(&mut self) {
        assert!(self.queue.is_empty() || self.unsaved.is_empty(), "unsaved versions come last");
        self.get_records(Visibility::Saved)
            .prefetch_versions(self.queue.iter().map(|write| write.hash));
        for index in 0..self.queue.len() {
            let (_, growth) = self.insert_version(self.queue[index]);
            self.count_saved(growth);
        }
        self.queue.clear();
    }

    #[inline]
    fn count_saved(&mut self, growth: Growth) {
        self.record_bytes += u64::from(growth.record_bytes);
        self.delete_count += u64::from(growth.is_delete);
        self.write_count += 1;
    }

    pub fn take_write_count(&mut self) -> usize {
        std::mem::take(&mut self.write_count)
    }

    #[inline(always)]
    fn insert_version(&mut self, write: QueuedWrite) -> (Insertion, Growth) {
        let insertion = self.index.add_version(&self.open_buffer, write.hash, write.location);
        if insertion.is_new_key {
            let group = find_key_group(&[write.prefix.get_first_byte()]);
            self.unsorted_keys[usize::from(group)].push((write.prefix, insertion.key_id));
            if self.complete_keys.get().is_some() {
                self.complete_keys.take();
            }
        }
        let value_bytes = write.value_bytes.unwrap_or(0);
        let record_bytes = if insertion.previous == VersionId::NONE {
            RECORD_OVERHEAD_BYTES + write.key_bytes + value_bytes
        } else {
            value_bytes.saturating_sub(insertion.previous_value_bytes as u32)
        };
        (insertion, Growth { record_bytes, is_delete: write.value_bytes.is_none() })
    }

    #[inline(always)]
    fn insert_unsaved(&mut self, HiddenVersion { write, lsn, is_update }: HiddenVersion) {
        let (id, saved_end_id) = (self.index.end_id(), self.saved_end_id());
        let (Insertion { key_id, previous, .. }, growth) = self.insert_version(write);
        let base = match is_update {
            false => id,
            true if previous < saved_end_id => previous,
            true => self.index.get_base(previous),
        };
        self.index.set_dependencies(id, base, lsn);
        self.unsaved.push_back(UnsavedVersion { lsn, hash: write.hash, key_id, growth });
    }

    /// Adds `batch`, which no entry has written, to the saved versions.
    pub fn apply_batch(&mut self, batch: &WriteBatch) {
        if batch.as_bytes().is_empty() {
            return;
        }
        let hidden = self.hide_unsaved_versions();
        let buffer_index = self.add_buffer(batch.as_bytes().clone());
        self.queue_writes(buffer_index, 0, batch.as_bytes()).expect("a `WriteBatch` is valid");
        self.index_queued_writes();
        self.size_bytes += batch.as_bytes().len() as u64;
        self.write_count = 0;
        hidden.into_iter().for_each(|version| self.insert_unsaved(version));
    }

    pub fn count_open_bytes(&self) -> usize {
        self.open_buffer.len()
    }

    /// Appends to the open buffer the entry at `lsn`, whose payload is `header` followed by `batch`.
    #[inline]
    pub fn propose_entry(&mut self, lsn: Lsn, header: [&[u8]; 2], batch: &WriteBatchBuilder) {
        let buffer_index =
            *self.open_buffer_index.get_or_insert_with(|| self.index.reserve_buffer());
        let writes = batch.as_bytes();
        EntryRange::encode_entry(&mut self.open_buffer, &[header[0], header[1], writes]);
        let start = self.open_buffer.len() - writes.len();
        self.hash_writes(buffer_index, start, writes).expect("a builder encodes valid writes");
        for index in 0..self.queue.len() {
            let write = self.queue[index];
            let is_update = batch.is_update(write.location.offset as usize - start);
            self.insert_unsaved(HiddenVersion { write, lsn, is_update });
        }
        self.queue.clear();
    }

    /// Returns the content of the open buffer, and starts an empty one.
    pub fn seal_buffer(&mut self) -> Bytes {
        // A copy has no spare capacity, and the open buffer stays in the CPU cache.
        let data = Bytes::copy_from_slice(&self.open_buffer);
        if let Some(index) = self.open_buffer_index.take() {
            self.index.set_buffer(index, data.clone());
        }
        self.open_buffer.clear();
        data
    }

    /// Makes the versions up to `lsn` saved ones.
    pub fn save_versions(&mut self, lsn: Lsn) {
        while let Some(version) = self.unsaved.pop_front_if(|version| version.lsn <= lsn) {
            self.count_saved(version.growth);
        }
    }

    /// Hides the unsaved versions for good, and drops the open buffer.
    pub fn discard_unsaved_versions(&mut self) {
        self.hide_unsaved_versions();
        self.seal_buffer();
    }

    /// Returns them oldest first.
    fn hide_unsaved_versions(&mut self) -> Vec<HiddenVersion> {
        let ids = (self.saved_end_id().0..self.index.end_id().0).map(VersionId);
        let versions = std::iter::zip(ids, &self.unsaved);
        for (id, version) in versions.clone().rev() {
            self.index.unlink_version(version.key_id, id);
        }
        let records = self.get_records(Visibility::Saved);
        let hidden = Vec::from_iter(versions.map(|(id, version)| HiddenVersion {
            write: QueuedWrite::new(
                self.index.get_location(id),
                version.hash,
                records.get_write(id),
            ),
            lsn: version.lsn,
            is_update: self.index.get_base(id) != id,
        }));
        self.unsaved.clear();
        hidden
    }

    pub fn into_index(self) -> VersionIndex {
        self.index.drop_buffers()
    }

    /// Returns the next memtable, which takes over the unsaved versions and the open buffer.
    pub fn split_off_unsaved(&mut self, spare_index: Option<VersionIndex>) -> Self {
        self.reclaim_keys();
        let hidden = self.hide_unsaved_versions();
        let (mut next, has_hidden_keys) = (Self::new(self.position), !hidden.is_empty());
        (next.index, next.unsaved) =
            (self.index.create_successor(spare_index), std::mem::take(&mut self.unsaved));
        next.open_buffer.clone_from(&self.open_buffer);
        next.open_buffer_index = self.open_buffer_index.map(|_| next.index.reserve_buffer());
        // The indexes in both memtables of the last version's buffer.
        let mut buffer_indexes = None;
        for mut version in hidden {
            let old_index = version.write.location.buffer_index;
            buffer_indexes.take_if(|(last_index, _)| *last_index != old_index);
            let (_, new_index) = *buffer_indexes.get_or_insert_with(|| {
                let sealed = self.index.get_buffer(old_index);
                let index = sealed.map(|data| next.add_buffer(data.clone()));
                (old_index, index.or(next.open_buffer_index).expect("the buffer is open"))
            });
            version.write.location.buffer_index = new_index;
            next.insert_unsaved(version);
        }
        self.seal_buffer();
        self.open_buffer = Vec::new();
        let records =
            Records { index: &self.index, open_buffer: &[], horizon: self.index.end_id() };
        for (group, keys) in self.unsorted_keys.iter_mut().enumerate() {
            if has_hidden_keys {
                keys.retain(|(_, id)| records.resolve_key(*id).is_some());
            }
            // Otherwise the next scan would wait for the sort of all keys.
            if self.scanned_groups[group] && self.sorted_keys.prefers_insertion(keys.len()) {
                self.sorted_keys.insert_keys(records, &std::mem::take(keys));
            }
        }
        next
    }

    /// Yields the unsorted keys in `start..end`, and any others with the prefix of a bound.
    fn iter_unsorted_keys(&self, start: &[u8], end: Option<&[u8]>) -> impl Iterator<Item = KeyId> {
        let prefixes = bound_prefixes(start, end);
        let keys = self.unsorted_keys[find_key_groups(start, end)].iter().flatten();
        keys.filter(move |(prefix, _)| prefixes.contains(prefix)).map(|(_, id)| *id)
    }

    /// Returns a sorted copy of the saved records in `keys`.
    pub fn copy_range(&self, keys: &KeyRange) -> Self {
        let (records, mut batch) =
            (self.get_records(Visibility::Saved), WriteBatchBuilder::default());
        let mut cursor = self.get_sorted_keys().seek(records, &keys.start);
        while let Some(sorted) = cursor.as_mut().filter(|cursor| keys.end.is_above(cursor.key)) {
            batch.push(sorted.key, sorted.value);
            cursor.take_if(|cursor| !cursor.advance());
        }
        // Most ranges are small, so filtering the new keys is much cheaper than sorting them.
        let unsorted = (self.iter_unsorted_keys(&keys.start, keys.end.as_key()))
            .filter(|id| keys.contains(records.get_key(*id)));
        for id in unsorted.filter_map(|id| records.resolve_key(id)) {
            let (key, value) = records.get_write(id);
            batch.push(key, value);
        }
        let mut copy = Self::new(self.position);
        copy.apply_batch(&batch.finish());
        copy.sort_keys(&[], None);
        copy
    }

    /// Returns a cursor on the first key at or above `start`. It may omit keys from `end` on. If more writes
    /// will follow, it is faster after `sort_keys`.
    pub fn seek(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        visibility: Visibility,
    ) -> Option<MemtableCursor<'_>> {
        let records = self.get_records(visibility);
        let sorted = if self.iter_unsorted_keys(start, end).next().is_none() {
            self.get_sorted_keys()
        } else {
            self.complete_keys
                .get_or_init(|| self.get_sorted_keys().merge_keys(records, &self.unsorted_keys))
        };
        sorted.seek(records, start)
    }

    /// Returns the argument of [`Self::seek_prepared`] for the keys in `start..end`.
    pub fn prepare_scan(&mut self, start: &[u8], end: Option<&[u8]>) -> SortedKeys {
        let groups = find_key_groups(start, end);
        if self.lent_keys.is_none() || self.copying_scan_count == 0 || groups.len() > 1 {
            self.sort_keys(start, end);
            return SortedKeys::default();
        }
        self.copying_scan_count -= 1;
        let (prefixes, mut sorted) = (bound_prefixes(start, end), SortedKeys::default());
        let keys = self.unsorted_keys[groups.start].iter().copied();
        let keys = Vec::from_iter(keys.filter(|(prefix, _)| prefixes.contains(prefix)));
        sorted.add_keys(self.get_records(Visibility::Executed), &keys);
        sorted
    }

    /// Like [`Self::seek`], with two cursors that have no key in common.
    pub fn seek_prepared<'a>(
        &'a self,
        recent_keys: &'a SortedKeys,
        start: &[u8],
        visibility: Visibility,
    ) -> [Option<MemtableCursor<'a>>; 2] {
        let records = self.get_records(visibility);
        [recent_keys, self.get_sorted_keys()].map(|keys| keys.seek(records, start))
    }

    /// Sorts the groups of the keys in `start..end`, so that the next scans of those find few unsorted keys.
    pub fn sort_keys(&mut self, start: &[u8], end: Option<&[u8]>) {
        for group in find_key_groups(start, end) {
            let mut keys = std::mem::take(&mut self.unsorted_keys[group]);
            self.add_sorted_keys(&keys);
            keys.clear();
            (self.unsorted_keys[group], self.scanned_groups[group]) = (keys, true);
        }
    }

    /// Sorts only the keys in `start..end`, at the cost of a pass over the prefixes of their groups.
    pub fn sort_range(&mut self, start: &[u8], end: Option<&[u8]>) {
        let prefixes = bound_prefixes(start, end);
        for group in find_key_groups(start, end) {
            let keys =
                self.unsorted_keys[group].extract_if(.., |(prefix, _)| prefixes.contains(prefix));
            let keys = Vec::from_iter(keys);
            self.add_sorted_keys(&keys);
        }
    }

    fn add_sorted_keys(&mut self, keys: &[SortKey]) {
        if keys.is_empty() {
            return;
        }
        self.reclaim_keys();
        let horizon = self.index.end_id();
        let records = Records { index: &self.index, open_buffer: &self.open_buffer, horizon };
        self.sorted_keys.add_keys(records, keys);
    }
}
