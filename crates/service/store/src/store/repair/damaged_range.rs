//! What is known about one damaged key range, and how the manifest keeps that across a crash.

use std::collections::{BTreeMap, VecDeque};

use flushline_protocol::{KeyBound, KeyRange};

use crate::cache::{BlockId, BlockReport};

/// In `Manifest::suspect_ranges`, this empty range precedes those that only lack records.
const SEPARATOR: KeyRange = KeyRange { start: Vec::new(), end: KeyBound::Before(Vec::new()) };

#[derive(Default)]
pub struct DamagedRange {
    pub keys: KeyRange,
    /// The reads that reach one of these wait.
    pub blocks: Vec<BlockReport>,
    /// The keys for which the tree needs each of `blocks`.
    pub block_keys: BTreeMap<BlockId, KeyRange>,
    /// Whether records may be absent although no block hides them. Scans then wait, and so do lookups
    /// that find nothing.
    pub lacks_records: bool,
    /// Disjoint parts of `keys` in which records with valid checksums may be wrong, so every read waits.
    pub wrong_parts: Vec<KeyRange>,
    /// The parts of `keys` that are not compared yet. Not empty while the repair runs.
    pub pending: VecDeque<KeyRange>,
    /// Whether a part was compared with the store's own survivors.
    pub is_discarded: bool,
}

impl DamagedRange {
    pub fn with_wrong_records(keys: KeyRange) -> Self {
        Self { wrong_parts: vec![keys.clone()], keys, ..Self::default() }
    }

    pub fn with_missing_records(keys: KeyRange) -> Self {
        Self { keys, lacks_records: true, ..Self::default() }
    }

    /// Whether the range has damage that no checksum reveals.
    pub fn is_suspect(&self) -> bool {
        self.lacks_records || !self.wrong_parts.is_empty()
    }

    /// Whether each page stays pending until a durable checkpoint holds its corrections. The survivors of
    /// such a range may be the last durable copy, so no manifest may distrust them.
    pub fn requires_durable_pages(&self) -> bool {
        self.is_discarded || self.lacks_records && !self.blocks.is_empty()
    }

    /// Adds the damage of `other`, which must overlap `self.keys`. Leaves `pending` to the caller.
    pub fn merge_damage(&mut self, mut other: Self) {
        if other.wrong_parts.len() > self.wrong_parts.len() {
            std::mem::swap(&mut self.wrong_parts, &mut other.wrong_parts);
        }
        for part in other.wrong_parts {
            self.trust_records(&part);
            self.wrong_parts.push(part);
        }
        self.keys.start = other.keys.start.min(self.keys.start.clone());
        self.keys.end = other.keys.end.max(self.keys.end.clone());
        self.blocks.extend(other.blocks);
        if other.block_keys.len() > self.block_keys.len() {
            std::mem::swap(&mut self.block_keys, &mut other.block_keys);
        }
        self.block_keys.extend(other.block_keys);
        self.lacks_records |= other.lacks_records;
        self.is_discarded |= other.is_discarded;
    }

    /// Removes and returns the blocks whose keys are all compared, unless an older block with some of those keys
    /// stays. `get_run_index` returns the index of a block's run.
    pub fn take_compared_blocks(
        &mut self,
        get_run_index: impl Fn(&BlockReport) -> Option<usize>,
    ) -> Vec<BlockReport> {
        let Self { blocks, block_keys, pending, .. } = self;
        blocks.sort_by_cached_key(|block| std::cmp::Reverse(get_run_index(block)));
        let mut kept_keys: Vec<&KeyRange> = Vec::new();
        let compared = blocks.extract_if(.., |block| {
            let keys = &block_keys[&block.id()];
            let is_kept =
                pending.iter().chain(kept_keys.iter().copied()).any(|other| other.overlaps(keys));
            kept_keys.extend(is_kept.then_some(keys));
            !is_kept
        });
        compared.collect()
    }

    /// Removes `keys` from `wrong_parts`.
    pub fn trust_records(&mut self, keys: &KeyRange) {
        let below = KeyRange { start: Vec::new(), end: KeyBound::Before(keys.start.clone()) };
        let above =
            keys.end.as_key().map(|key| KeyRange { start: key.to_vec(), end: KeyBound::Unbounded });
        let remainders = self.wrong_parts.iter().flat_map(|part| {
            [&below].into_iter().chain(&above).filter_map(|outside| part.intersect(outside))
        });
        self.wrong_parts = remainders.collect();
    }
}

/// Returns `Manifest::suspect_ranges`. An interrupted discard leaves a range that lacks records.
pub fn encode_suspect_ranges<'a>(
    ranges: impl Iterator<Item = &'a DamagedRange> + Clone,
) -> Vec<KeyRange> {
    let wrong = ranges.clone().flat_map(|range| range.wrong_parts.iter().cloned());
    let mut missing = ranges.filter(|range| range.lacks_records || range.is_discarded).peekable();
    let separator = missing.peek().map(|_| SEPARATOR);
    wrong.chain(separator).chain(missing.map(|range| range.keys.clone())).collect()
}

/// The results may overlap.
pub fn decode_suspect_ranges(encoded: &[KeyRange]) -> impl Iterator<Item = DamagedRange> {
    let wrong = encoded.iter().take_while(|keys| **keys != SEPARATOR).cloned();
    let missing = encoded.iter().skip(wrong.clone().count() + 1).cloned();
    wrong
        .map(DamagedRange::with_wrong_records)
        .chain(missing.map(DamagedRange::with_missing_records))
}
