//! Reads key ranges for peers: their records for a repair, and their digest for a comparison.

use std::ops::ControlFlow;

use flushline_faults::{Limit, LimitName};
use flushline_protocol::{KeyBound, KeyRange, Lsn, RangeContent, RangeDigest};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Snapshot, Store};
use crate::block::BlockBuilder;
use crate::encoding::append_checksum;
use crate::merge::Merge;
use crate::volume::Volume;
use crate::{CacheMiss, ReadToken};

/// Bounds the time for which one step of a digest delays other work.
const MAX_DIGEST_STEP_BYTES: Limit<usize> = Limit::new(LimitName::DigestStepBytes, 128 << 10);

/// The hash of a sequence of records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RecordDigest(pub u64);

impl RecordDigest {
    pub fn add_record(&mut self, key: &[u8], value: &[u8]) {
        self.0 = xxh3_64_with_seed(value, xxh3_64_with_seed(key, self.0));
    }
}

/// Hashes a range as of one position, while later entries are applied.
pub struct DigestJob {
    keys: KeyRange,
    lsn: Lsn,
    /// Present once `lsn` was the applied position.
    snapshot: Option<Snapshot>,
    digest: RecordDigest,
    awaited_read: Option<ReadToken>,
}

/// Returns the prefix of `keys` that it has visited. A cache miss ends the prefix, unless that is empty.
fn visit_first_page(
    merge: &Merge,
    volume: &mut Volume,
    keys: KeyRange,
    max_bytes: usize,
    visit: impl FnMut(&[u8], &[u8]),
) -> Result<KeyRange, CacheMiss> {
    let mut remaining = keys.clone();
    match merge.visit_page(volume, &mut remaining, max_bytes, visit) {
        Ok(ControlFlow::Continue(())) => Ok(keys),
        Err(miss) if remaining == keys => Err(miss),
        _ => Ok(KeyRange { end: KeyBound::Before(remaining.start), ..keys }),
    }
}

impl Store {
    /// Returns a prefix of `keys` with about `max_bytes` of records or fewer. It ends before the
    /// first damaged range.
    pub fn read_range_content(
        &mut self,
        keys: &KeyRange,
        max_bytes: usize,
    ) -> Result<RangeContent, CacheMiss> {
        let (mut block, mut data) = (BlockBuilder::default(), Vec::new());
        let keys =
            self.visit_prefix(keys, max_bytes, |key, value| block.add_record(key, Some(value)))?;
        let lsn = self.applied_position().lsn;
        block.finish_into(&mut data);
        append_checksum(&mut data, 0, lsn.0);
        Ok(RangeContent { keys, lsn, data: data.into() })
    }

    /// Like [`Self::read_range_content`], but returns only the digest of the records.
    pub fn read_range_digest(
        &mut self,
        keys: &KeyRange,
        max_bytes: usize,
    ) -> Result<RangeDigest, CacheMiss> {
        let mut digest = RecordDigest::default();
        let keys =
            self.visit_prefix(keys, max_bytes, |key, value| digest.add_record(key, value))?;
        Ok(RangeDigest { keys, lsn: self.applied_position().lsn, digest: digest.0 })
    }

    /// Like [`visit_first_page`], and ends before the first damaged range.
    fn visit_prefix(
        &mut self,
        keys: &KeyRange,
        max_bytes: usize,
        visit: impl FnMut(&[u8], &[u8]),
    ) -> Result<KeyRange, CacheMiss> {
        self.assert_open();
        let mut keys = keys.clone();
        for damaged in self.repairs.iter_pending_ranges() {
            if damaged.overlaps(&keys) {
                keys.end = KeyBound::Before(damaged.start.clone());
            }
        }
        if keys.is_empty() {
            return Err(CacheMiss(ReadToken::REPAIR));
        }
        let skipped_blocks = &self.collect_unreadable_blocks();
        let read_ahead_count = max_bytes / self.config.block_bytes;
        // The runs alone bound the prefix, so that only a few keys of the memtable must be sorted.
        let merge = Merge {
            memtables: Vec::new(),
            skipped_blocks,
            ..self.tree.build_merge(read_ahead_count)
        };
        let keys = visit_first_page(&merge, &mut self.volume, keys, max_bytes, |_, _| {})?;
        self.tree.memtable.sort_range(&keys.start, keys.end.as_key());
        let merge = Merge { skipped_blocks, ..self.tree.build_merge(read_ahead_count) };
        visit_first_page(&merge, &mut self.volume, keys, max_bytes, visit)
    }

    /// Starts to hash `keys` as of `lsn`, replacing an unfinished digest. There is no result if the
    /// store has applied a later entry already, or if the range is damaged.
    pub fn start_digest(&mut self, keys: KeyRange, lsn: Lsn) {
        let digest = RecordDigest::default();
        self.digest_job = Some(DigestJob { keys, lsn, snapshot: None, digest, awaited_read: None });
        self.pin_digested_range();
    }

    /// Whether the digest waits for a position that is applied.
    #[inline]
    pub(super) fn is_digest_due(&self) -> bool {
        let applied = self.applied_position().lsn;
        self.digest_job.as_ref().is_some_and(|job| job.snapshot.is_none() && job.lsn <= applied)
    }

    pub(super) fn pin_digested_range(&mut self) {
        let (applied, is_due) = (self.applied_position().lsn, self.is_digest_due());
        if let Some(job) = self.digest_job.take_if(|_| is_due).filter(|job| job.lsn == applied) {
            let snapshot = Some(self.create_range_snapshot(job.keys.clone()));
            self.digest_job = Some(DigestJob { snapshot, ..job });
        }
    }

    /// Runs one bounded step of the digest from [`Self::start_digest`], and returns it at the end.
    pub fn poll_digest(&mut self) -> Option<RangeDigest> {
        let cache = &self.volume.cache;
        let mut job = self.digest_job.take_if(|job| {
            job.snapshot.is_some() && !job.awaited_read.is_some_and(|token| cache.is_pending(token))
        })?;
        let result = self.visit_snapshot(
            job.snapshot.as_mut()?,
            MAX_DIGEST_STEP_BYTES.get(),
            |key, value| job.digest.add_record(key, value),
        );
        job.awaited_read = result.err().map(|CacheMiss(token)| token);
        match result {
            Ok(ControlFlow::Continue(())) => {
                return Some(RangeDigest { keys: job.keys, lsn: job.lsn, digest: job.digest.0 });
            }
            Err(CacheMiss(ReadToken::REPAIR)) => {}
            _ => self.digest_job = Some(job),
        }
        None
    }
}
