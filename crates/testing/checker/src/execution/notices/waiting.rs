//! Items that wait for the model to reach their LSNs, in chunks. A large backlog moves to a temporary file.

use std::collections::VecDeque;

use flushline_protocol::Lsn;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::spill::{ColdKey, ColdTable, Row, SpillContext};

const CHUNK_SIZE: usize = 256;
/// So many chunks may stay in memory besides the owner's `allowed_count` of items.
const MAX_HOT_CHUNK_COUNT: usize = 32;
/// So many chunks are spilled, or loaded for a check, at once.
const GROUP_CHUNK_COUNT: usize = 16;

/// The unit of work of a thread.
pub(super) type Chunk<T> = Vec<(Lsn, T)>;

pub(super) struct WaitingItems<T> {
    /// Each with its lowest LSN.
    hot: VecDeque<(Lsn, Chunk<T>)>,
    /// The lowest LSN and the row number of each chunk in `cold`.
    cold_rows: Vec<(Lsn, u64)>,
    /// It keeps the rows of the chunks that have left it until it has no others.
    cold: ColdTable,
    row_count: u64,
    pub allowed_count: usize,
}

fn find_min_lsn<T>(chunk: &Chunk<T>) -> Option<Lsn> {
    chunk.iter().map(|item| item.0).min()
}

impl<T: Serialize + DeserializeOwned> WaitingItems<T> {
    pub fn new(spill: SpillContext) -> Self {
        let (hot, cold_rows, row_count) = Default::default();
        Self { hot, cold_rows, cold: ColdTable::new(spill), row_count, allowed_count: 0 }
    }

    pub fn push_item(&mut self, lsn: Lsn, item: T) {
        match self.hot.back_mut() {
            Some((min_lsn, chunk)) if chunk.len() < CHUNK_SIZE => {
                *min_lsn = lsn.min(*min_lsn);
                chunk.push((lsn, item));
            }
            last => {
                // Only a busy shard fills its chunks.
                let mut chunk = Vec::with_capacity(if last.is_some() { CHUNK_SIZE } else { 1 });
                chunk.push((lsn, item));
                self.push_chunk(chunk)
            }
        }
    }

    /// Passes every item up to `max_lsn` to `handle_chunks`, which must remove exactly those from the chunks.
    pub fn take_items(&mut self, max_lsn: Lsn, mut handle_chunks: impl FnMut(&mut [Chunk<T>])) {
        let (ready, waiting): (VecDeque<_>, _) = self.hot.drain(..).partition(|it| it.0 <= max_lsn);
        self.hot = waiting;
        let rows = Vec::from_iter(self.cold_rows.extract_if(.., |row| row.0 <= max_lsn));
        let mut chunks = Vec::from_iter(ready.into_iter().map(|(_, chunk)| chunk));
        let mut groups = rows.chunks(GROUP_CHUNK_COUNT);
        loop {
            handle_chunks(&mut chunks);
            chunks.drain(..).for_each(|chunk| self.push_chunk(chunk));
            let Some(group) = groups.next() else { break };
            let read_row = |row: &(Lsn, u64)| self.cold.get_value(|| ColdKey::new([row.1], &[]));
            chunks.extend(group.iter().filter_map(read_row));
        }
        if self.cold_rows.is_empty() && self.cold.has_database() {
            self.cold = ColdTable::new(self.cold.context.clone());
        }
    }

    /// Spills the chunks without an item up to `ready_lsn`.
    pub fn spill_items(&mut self, ready_lsn: Lsn) {
        let (ready, waiting): (_, VecDeque<_>) =
            self.hot.drain(..).partition(|it| it.0 <= ready_lsn);
        self.hot = ready;
        self.spill_chunks(waiting);
    }

    /// Moves the items above `end` there.
    pub fn move_items(&mut self, end: Lsn) {
        let mut all = Vec::new();
        self.take_items(Lsn(u64::MAX), |chunks| chunks.iter_mut().for_each(|it| all.append(it)));
        all.into_iter().for_each(|(lsn, item)| self.push_item(lsn.min(end), item));
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.cold.context.clone());
    }

    fn push_chunk(&mut self, chunk: Chunk<T>) {
        let Some(min_lsn) = find_min_lsn(&chunk) else { return };
        if self.hot.len() >= MAX_HOT_CHUNK_COUNT + self.allowed_count / CHUNK_SIZE {
            // The latest chunks wait longest.
            let latest = self.hot.split_off(self.hot.len() - GROUP_CHUNK_COUNT);
            self.spill_chunks(latest);
        }
        self.hot.push_back((min_lsn, chunk));
    }

    fn spill_chunks(&mut self, chunks: VecDeque<(Lsn, Chunk<T>)>) {
        self.cold.write_rows(chunks.into_iter().map(|(min_lsn, chunk)| {
            self.row_count += 1;
            self.cold_rows.push((min_lsn, self.row_count));
            Row::new(ColdKey::new([self.row_count], &[]), Some(chunk))
        }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SpillConfig;

    fn take_sorted(items: &mut WaitingItems<u64>, max_lsn: u64) -> Vec<u64> {
        let mut taken = Vec::new();
        items.take_items(Lsn(max_lsn), |chunks| {
            for chunk in chunks {
                taken.extend(chunk.extract_if(.., |item| item.0.0 <= max_lsn).map(|item| item.1));
            }
        });
        taken.sort_unstable();
        taken
    }

    /// CRASH-4
    #[test]
    fn each_item_is_taken_once_at_its_lsn_and_a_backlog_is_spilled() {
        const COUNT: u64 = 8 * (CHUNK_SIZE * MAX_HOT_CHUNK_COUNT) as u64;
        let mut items = WaitingItems::new(SpillContext::new(SpillConfig::new(None)));
        // Each chunk spans many LSNs, so it is taken in parts.
        for value in (0..COUNT).map(|index| index * 1009 % COUNT) {
            items.push_item(Lsn(value), value);
            assert!(items.hot.len() <= MAX_HOT_CHUNK_COUNT);
        }
        assert!(take_sorted(&mut items, 999).into_iter().eq(0..1000));
        assert!(items.hot.len() <= MAX_HOT_CHUNK_COUNT);
        items.spill_items(Lsn(999));
        assert!(items.hot.is_empty());
        assert!(take_sorted(&mut items, COUNT / 2).into_iter().eq(1000..=COUNT / 2));
        items.move_items(Lsn(7));
        assert_eq!(take_sorted(&mut items, 6), []);
        assert!(take_sorted(&mut items, 7).into_iter().eq(COUNT / 2 + 1..COUNT));
        assert!(!items.cold.has_database());
    }
}
