//! Lookups and scans, of the saved state and of a leader's executed state.

use std::ops::{ControlFlow, Deref};

use bytes::Bytes;
use flushline_protocol::Lsn;

use super::Store;
use crate::filter::KeyHash;
use crate::lookup_batch::Lookup;
use crate::memtable::{MAX_PREFETCHED_VERSIONS, Visibility};
use crate::{
    BatchLookup, CacheMiss, LookupBatch, LookupId, ReadCounts, ReadToken, Reader, Version,
};

/// `advance` empties a full row cache. A lookup, which would discard the rows of waiting requests, does
/// so only at this multiple of the size.
const ROW_CACHE_EXCESS_FACTOR: usize = 8;

/// It finds executed values, and starts the disk reads that its keys need.
impl BatchLookup for Store {
    #[inline(always)]
    fn lookups_mut(&mut self) -> &mut LookupBatch {
        &mut self.tree.lookups
    }

    fn search_keys(&mut self, visit: impl FnMut(LookupId, &[u8], &[u8])) {
        self.prepare_lookup();
        self.tree.search_keys(&mut self.volume, visit);
    }
}

impl Store {
    pub fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>, CacheMiss> {
        Ok(self.get_borrowed(key)?.map(Bytes::copy_from_slice))
    }

    /// Returns the saved value of `key`.
    pub fn get_borrowed(&mut self, key: &[u8]) -> Result<Option<&[u8]>, CacheMiss> {
        Ok(self.find_version(key, Visibility::Saved)?.value)
    }

    /// Returns the newest version of `key`, which may be that of a proposed entry.
    pub fn get_executed(&mut self, key: &[u8]) -> Result<Version<'_>, CacheMiss> {
        self.find_version(key, Visibility::Executed)
    }

    #[inline(always)]
    fn find_version(
        &mut self,
        key: &[u8],
        visibility: Visibility,
    ) -> Result<Version<'_>, CacheMiss> {
        self.prepare_lookup();
        let id = self.tree.lookups.find_key(key);
        let hash = id.map_or_else(|| KeyHash::new(key), |id| self.tree.lookups.get_hash(id));
        self.tree.lookups.last_read_id = id;
        if id.is_none() {
            key.clone_into(&mut self.tree.last_read_key);
        }
        let newest = self.tree.find_newest_version(Lookup { key, hash }, id, visibility);
        if let Some(id) = newest.filter(|id| *id >= self.tree.memtable.saved_end_id()) {
            return Ok(self.tree.memtable.get_version(id));
        }
        self.repairs.check_correct(key)?;
        let value = match newest {
            Some(id) => self.tree.memtable.get_version(id).value,
            None => self.tree.find_older_value(&mut self.volume, Lookup { key, hash }, id)?,
        };
        if value.is_none() {
            self.repairs.check_complete(|keys| keys.contains(key))?;
        }
        Ok(Version::from_saved(value))
    }

    pub fn has_unsaved_versions(&self) -> bool {
        self.tree.memtable.has_unsaved_versions()
    }

    /// Yields the LSNs of the unsaved versions of `key`, newest first. With `skips_updates`, it omits
    /// those of [`crate::WriteBatchBuilder::mark_update`].
    pub fn iter_unsaved_lsns<'a>(
        &'a self,
        key: &[u8],
        skips_updates: bool,
    ) -> impl Iterator<Item = Lsn> + use<'a> {
        self.tree.memtable.iter_unsaved_lsns(key, skips_updates)
    }

    /// While no further disk read may start, returns the token that the lookups get instead of their own.
    pub fn find_limiting_read(&self) -> Option<ReadToken> {
        self.volume.cache.find_limiting_read().map(|id| ReadToken(id.0))
    }

    /// Lets other threads read the executed state, and scan the keys that start with `scanned_byte`.
    pub fn create_reader(&mut self, scanned_byte: Option<u8>) -> Reader {
        self.assert_open();
        let is_repairing = self.is_repairing();
        Reader::new(&mut self.tree, &self.volume.cache, is_repairing, scanned_byte)
    }

    /// Replaces the store's batch by that of a [`crate::ReadJob`], and starts the disk reads that its keys need.
    /// The store must still be in a state that the job's [`Reader`] allows.
    pub fn adopt_lookups(&mut self, lookups: LookupBatch) {
        self.tree.adopt_lookups(&mut self.volume, lookups);
    }

    /// Loads into the CPU cache what proposals that write `keys` will need.
    #[inline]
    pub fn prefetch_writes(&self, keys: impl Iterator<Item = impl Deref<Target = [u8]>>) {
        let (mut hashes, mut count) = ([KeyHash::new(&[]); MAX_PREFETCHED_VERSIONS], 0);
        for (hash, key) in hashes.iter_mut().zip(keys) {
            (*hash, count) = (KeyHash::new(&key), count + 1);
        }
        self.tree.memtable.prefetch_writes(hashes[..count].iter().copied());
    }

    /// Enough of the work of [`crate::ReadJob`]s causes a compaction.
    pub fn record_read_counts(&mut self, counts: ReadCounts) {
        self.tree.search_count += counts.search_count;
        self.tree.passed_tombstone_count += counts.tombstone_count;
    }

    #[inline]
    fn prepare_lookup(&mut self) {
        self.assert_open();
        if self.tree.row_cache.size_bytes()
            >= ROW_CACHE_EXCESS_FACTOR * self.config.row_cache_bytes()
        {
            self.tree.row_cache.clear();
        }
    }

    /// Visits the saved records in `start..end` in key order. After a miss, `visit` has seen a prefix,
    /// and a repetition skips the tombstones of that prefix.
    pub fn scan(
        &mut self,
        start: &[u8],
        end: Option<&[u8]>,
        visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<(), CacheMiss> {
        self.scan_visible(start, end, Visibility::Saved, visit)
    }

    /// Like [`Self::scan`], with the writes of the proposed entries.
    pub fn scan_executed(
        &mut self,
        start: &[u8],
        end: Option<&[u8]>,
        visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<(), CacheMiss> {
        self.scan_visible(start, end, Visibility::Executed, visit)
    }

    fn scan_visible(
        &mut self,
        start: &[u8],
        end: Option<&[u8]>,
        visibility: Visibility,
        visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<(), CacheMiss> {
        self.assert_open();
        self.repairs.check_complete(|keys| {
            keys.end.is_above(start) && end.is_none_or(|end| *keys.start < *end)
        })?;
        self.tree.scan(&mut self.volume, start, end, visibility, visit)
    }

    /// Lets a long task yield: the result becomes ready in the next `advance`.
    pub fn request_next_round(&mut self) -> CacheMiss {
        self.tree.exhaust_scan_budget();
        CacheMiss(ReadToken::NEXT_ROUND)
    }
}
