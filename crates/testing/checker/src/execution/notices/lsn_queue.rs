//! Items that wait for an LSN. Those behind a long unresolved prepare move to a temporary file.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use flushline_protocol::Lsn;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::execution::executor::move_items;
use crate::spill::{ColdKey, ColdTable, Row, SpillContext};

pub(super) struct LsnQueue<T> {
    hot: BTreeMap<Lsn, Vec<T>>,
    /// By LSN and by the number of the spill. It keeps the rows before `first_cold` until it is empty.
    cold: ColdTable,
    first_cold: Option<ColdKey>,
    spill_count: u64,
}

impl<T: Serialize + DeserializeOwned> LsnQueue<T> {
    pub fn new(spill: SpillContext) -> Self {
        Self { hot: BTreeMap::new(), cold: ColdTable::new(spill), first_cold: None, spill_count: 0 }
    }

    pub fn push_item(&mut self, lsn: Lsn, item: T) {
        self.hot.entry(lsn).or_default().push(item);
    }

    /// Removes the oldest items of the lowest LSN, if that is at most `max_lsn`.
    pub fn pop_items(&mut self, max_lsn: Lsn) -> Option<(Lsn, Vec<T>)> {
        let cold_lsn = self.first_cold.as_ref().map(|key| Lsn(key.to_parts::<2>().0[0]));
        let is_next = |lsn: Lsn| lsn <= max_lsn && cold_lsn.is_none_or(|cold_lsn| lsn < cold_lsn);
        if let Some(first) = self.hot.first_entry().filter(|first| is_next(*first.key())) {
            return Some(first.remove_entry());
        }
        let lsn = cold_lsn.filter(|&lsn| lsn <= max_lsn)?;
        let mut rows = self.cold.iterate_rows((Included(self.first_cold.take()?), Unbounded));
        let items = rows.next().map(|(_, items)| items);
        self.first_cold = rows.next().map(|(key, _)| key);
        drop(rows);
        if self.first_cold.is_none() {
            self.cold = ColdTable::new(self.cold.context.clone());
        }
        Some((lsn, items?))
    }

    /// Spills the items above `popped_lsn`, which no `max_lsn` has exceeded since the last
    /// [`Self::move_items`].
    pub fn spill_items(&mut self, popped_lsn: Lsn) {
        self.spill_count += 1;
        let rows = self.hot.extract_if((Excluded(popped_lsn), Unbounded), |_, _| true);
        self.cold.write_rows(rows.map(|(lsn, items)| {
            let key = ColdKey::new([lsn.0, self.spill_count], &[]);
            if self.first_cold.as_ref().is_none_or(|first| key < *first) {
                self.first_cold = Some(key.clone());
            }
            Row::new(key, Some(items))
        }));
    }

    /// Moves the items above `end` there.
    pub fn move_items(&mut self, end: Lsn) {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        while let Some((lsn, items)) = self.pop_items(Lsn(u64::MAX)) {
            all.entry(lsn).or_default().extend(items);
        }
        move_items(&mut all, end);
        self.hot = all;
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.cold.context.clone());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SpillConfig;

    /// CRASH-4
    #[test]
    fn spills_keep_the_order_by_lsn_and_arrival() {
        let mut queue = LsnQueue::new(SpillContext::new(SpillConfig::new(None)));
        let pop_all = |queue: &mut LsnQueue<u8>, max_lsn| {
            let batches = std::iter::from_fn(|| queue.pop_items(Lsn(max_lsn)));
            Vec::from_iter(batches.flat_map(|(_, items)| items))
        };
        [(1, 10), (3, 30), (7, 70)].into_iter().for_each(|(lsn, it)| queue.push_item(Lsn(lsn), it));
        queue.spill_items(Lsn(1));
        assert_eq!(queue.hot.len(), 1);
        assert_eq!(pop_all(&mut queue, 4), [10, 30]);
        [(7, 71), (5, 50), (9, 90)].into_iter().for_each(|(lsn, it)| queue.push_item(Lsn(lsn), it));
        queue.spill_items(Lsn(4));
        [(7, 72), (2, 20), (6, 60)].into_iter().for_each(|(lsn, it)| queue.push_item(Lsn(lsn), it));
        assert_eq!(pop_all(&mut queue, 7), [20, 50, 60, 70, 71, 72]);
        queue.move_items(Lsn(8));
        assert_eq!(pop_all(&mut queue, 8), [90]);
        assert!(!queue.cold.has_database());
    }
}
