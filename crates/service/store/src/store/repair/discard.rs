//! Gives up the records of which no replica has a good copy.
//!
//! One replica repairs the lost range from its own survivors, and the others then repair it from that
//! replica as usual.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use flushline_protocol::{KeyBound, KeyRange, RangeRequest, StoredRecord, SurvivorPage};

use super::{Fetch, Page};
use crate::merge::Merge;
use crate::{CacheMiss, Store};

const MAX_PAGE_BYTES: usize = 256 << 10;

impl Store {
    /// Returns the survivors in a prefix of `keys`. [`crate::ReadToken::REPAIR`] means further damage.
    pub fn read_survivors(&mut self, keys: &KeyRange) -> Result<SurvivorPage, CacheMiss> {
        let filter = self.create_survivor_filter();
        filter.check_current(&self.repairs)?;
        self.tree.memtable.sort_keys();
        let max_bytes = MAX_PAGE_BYTES.min(self.config.table_bytes);
        let skipped_blocks = &self.collect_unreadable_blocks();
        let merge =
            Merge { skipped_blocks, ..self.tree.build_merge(max_bytes / self.config.block_bytes) };
        let (mut remaining, mut records) = (keys.clone(), Vec::new());
        let visit = |key: &[u8], value: &[u8]| records.push((key.to_vec(), value.to_vec()));
        let end =
            match filter.visit_page(&merge, &mut self.volume, &mut remaining, max_bytes, visit) {
                Ok(ControlFlow::Continue(())) => keys.end.clone(),
                Err(miss) if remaining == *keys => return Err(miss),
                _ => KeyBound::Before(remaining.start),
            };
        Ok(SurvivorPage { keys: KeyRange { start: keys.start.clone(), end }, records })
    }

    /// Supplies one page of survivors to a repair that has reached `keys`. Returns whether no repair
    /// needs any of `keys` any more. Each of `replacements` is stored if its key is lost.
    pub fn run_discard_step(
        &mut self,
        keys: &KeyRange,
        replacements: &[StoredRecord],
    ) -> Result<bool, CacheMiss> {
        let mut ranges = self.repairs.ranges.iter().enumerate();
        let Some((index, part_index, remaining)) = ranges.find_map(|(index, range)| {
            let mut parts = range.pending.iter().enumerate();
            parts.find_map(|(part_index, part)| Some((index, part_index, part.intersect(keys)?)))
        }) else {
            return Ok(true);
        };
        let is_comparing = self.repairs.fetch.as_ref().is_some_and(|fetch| fetch.page.is_some());
        if is_comparing || remaining.start != self.repairs.ranges[index].pending[part_index].start {
            return Ok(false);
        }
        let SurvivorPage { keys, records } = self.read_survivors(&remaining)?;
        let mut records = BTreeMap::from_iter(records);
        let (filter, merge) = (self.create_survivor_filter(), self.tree.build_merge(0));
        for (key, value) in replacements {
            if keys.contains(key) && filter.find_record(&merge, &mut self.volume, key)?.is_none() {
                records.insert(key.clone(), value.clone());
            }
        }
        let lsn = self.applied_position().lsn;
        self.repairs.ranges.swap(0, index);
        self.repairs.ranges[0].is_discarded = true;
        self.repairs.ranges[0].pending.swap(0, part_index);
        self.repairs.fetch = Some(Fetch {
            request: RangeRequest { keys: keys.clone(), min_lsn: lsn },
            written_keys: Default::default(),
            page: Some(Page {
                keys,
                lsn,
                records: records.into_iter().collect(),
                awaits_checkpoint: false,
            }),
        });
        Ok(false)
    }
}
