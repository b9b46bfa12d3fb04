//! Selects the records of the damaged ranges that are known to be current.
//!
//! A *survivor* is a record that a lookup in the tables still returns. Any other record that the tree has
//! without its damaged blocks may be outdated or deleted.

use std::ops::ControlFlow;

use bytes::Bytes;
use flushline_protocol::KeyRange;

use super::Repairs;
use crate::cache::BlockSet;
use crate::merge::Merge;
use crate::volume::Volume;
use crate::{CacheMiss, ReadToken, Store};

/// The damage of the tree at one moment.
pub struct SurvivorFilter {
    /// The pending parts, each with `DamagedRange::lacks_records`.
    ranges: Vec<(KeyRange, bool)>,
    wrong_parts: Vec<KeyRange>,
    /// Those of the tree, and so without the damaged blocks.
    dropped_blocks: BlockSet,
    repaired_count: u64,
}

impl Store {
    pub(in crate::store) fn create_survivor_filter(&self) -> SurvivorFilter {
        let Repairs { ranges, repaired_count, .. } = &self.repairs;
        let parts = ranges
            .iter()
            .flat_map(|range| range.pending.iter().map(|keys| (keys.clone(), range.lacks_records)));
        SurvivorFilter {
            ranges: parts.collect(),
            wrong_parts: self.repairs.iter_wrong_parts().cloned().collect(),
            dropped_blocks: self.tree.dropped_blocks.clone(),
            repaired_count: *repaired_count,
        }
    }
}

impl SurvivorFilter {
    /// Fails if a lookup could fail at further damage, such as a filter block, that loses no record.
    pub fn check_current(&self, repairs: &Repairs) -> Result<(), CacheMiss> {
        let is_current =
            repairs.unlocated.is_empty() && repairs.repaired_count == self.repaired_count;
        if is_current { Ok(()) } else { Err(CacheMiss(ReadToken::REPAIR)) }
    }

    pub fn iter_ranges(&self) -> impl Iterator<Item = &KeyRange> {
        self.ranges.iter().map(|(keys, _)| keys)
    }

    /// Like [`Merge::visit_page`], but only for survivors. `merge` must skip the damaged blocks.
    pub fn visit_page(
        &self,
        merge: &Merge,
        volume: &mut Volume,
        keys: &mut KeyRange,
        max_bytes: usize,
        mut visit: impl FnMut(&[u8], &[u8]),
    ) -> Result<ControlFlow<()>, CacheMiss> {
        let mut candidates = Vec::new();
        let result = merge.visit_page(volume, keys, max_bytes, |key, value| {
            candidates.push((key.to_vec(), Bytes::copy_from_slice(value)))
        });
        for (key, value) in candidates {
            if !self.iter_ranges().any(|keys| keys.contains(&key)) {
                visit(&key, &value);
                continue;
            }
            match self.find_record(merge, volume, &key) {
                Ok(Some(Some(value))) => visit(&key, &value),
                Ok(_) => {}
                Err(miss) => {
                    keys.start = key;
                    return Err(miss);
                }
            }
        }
        result
    }

    /// Returns `None` if the record of `key` is lost, and `Some(None)` if it is known to be absent.
    pub fn find_record(
        &self,
        merge: &Merge,
        volume: &mut Volume,
        key: &[u8],
    ) -> Result<Option<Option<Bytes>>, CacheMiss> {
        let part = self.ranges.iter().find(|(keys, _)| keys.contains(key));
        let lacks_records = part.is_some_and(|(_, lacks_records)| *lacks_records);
        if part.is_some() && self.wrong_parts.iter().any(|keys| keys.contains(key)) {
            return Ok(None);
        }
        let (memtables, skipped_blocks) = (merge.memtables.clone(), &self.dropped_blocks);
        match (Merge { memtables, skipped_blocks, ..*merge }).find_record(volume, key) {
            Err(CacheMiss(ReadToken::REPAIR)) => Ok(None),
            Ok(None) if !lacks_records => Ok(Some(None)),
            result => result,
        }
    }
}
