//! Gives up the records of which no replica has a good copy.
//!
//! A *survivor* is a record that a lookup still returns. Any other record that the tree has without its
//! damaged blocks may be outdated or deleted. One replica repairs the lost range from its own survivors,
//! and the others then repair it from that replica as usual.

use std::collections::BTreeMap;

use flushline_protocol::{KeyBound, KeyRange, RangeRequest, StoredRecord, SurvivorPage};

use super::{Fetch, Page};
use crate::{CacheMiss, ReadToken, Store};

const MAX_PAGE_BYTES: usize = 256 << 10;

impl Store {
    /// Returns the survivors in a prefix of `keys`. [`ReadToken::REPAIR`] means further damage.
    pub fn read_survivors(&mut self, keys: &KeyRange) -> Result<SurvivorPage, CacheMiss> {
        let mut candidates = Vec::new();
        let max_bytes = MAX_PAGE_BYTES.min(self.config.table_bytes);
        let mut keys = self.visit_readable_prefix(keys.clone(), max_bytes, |key, value| {
            candidates.push((key.to_vec(), value.to_vec()))
        })?;
        let mut records = Vec::new();
        for (key, value) in candidates {
            match self.is_lost(&key) {
                Ok(true) => {}
                Ok(false) => records.push((key, value)),
                Err(miss) if key == keys.start => return Err(miss),
                Err(_) => {
                    keys.end = KeyBound::Before(key);
                    break;
                }
            }
        }
        Ok(SurvivorPage { keys, records })
    }

    fn is_lost(&mut self, key: &[u8]) -> Result<bool, CacheMiss> {
        if !self.repairs.iter_ranges().any(|keys| keys.contains(key)) {
            return Ok(false);
        }
        match self.get_borrowed(key) {
            Err(CacheMiss(ReadToken::REPAIR)) => Ok(true),
            result => result.map(|_| false),
        }
    }

    /// Supplies one page of survivors to a repair that has reached `keys`. Returns whether no repair
    /// needs any of `keys` any more. Each of `replacements` is stored if its key is lost.
    pub fn run_discard_step(
        &mut self,
        keys: &KeyRange,
        replacements: &[StoredRecord],
    ) -> Result<bool, CacheMiss> {
        let mut ranges = self.repairs.ranges.iter().enumerate();
        let Some((index, remaining)) = ranges.find_map(|(index, range)| {
            let remaining = KeyRange { start: range.next_key.clone(), ..range.keys.clone() };
            Some((index, remaining.intersect(keys)?))
        }) else {
            return Ok(true);
        };
        let is_comparing = self.repairs.fetch.as_ref().is_some_and(|fetch| fetch.page.is_some());
        if is_comparing || remaining.start != self.repairs.ranges[index].next_key {
            return Ok(false);
        }
        let SurvivorPage { keys, records } = self.read_survivors(&remaining)?;
        let mut records = BTreeMap::from_iter(records);
        for (key, value) in replacements {
            if keys.contains(key) && self.is_lost(key)? {
                records.insert(key.clone(), value.clone());
            }
        }
        let lsn = self.applied_position().lsn;
        self.repairs.ranges.swap(0, index);
        self.repairs.fetch = Some(Fetch {
            request: RangeRequest { keys: keys.clone(), min_lsn: lsn },
            written_keys: Default::default(),
            page: Some(Page { keys, lsn, records: records.into_iter().collect() }),
        });
        Ok(false)
    }
}
