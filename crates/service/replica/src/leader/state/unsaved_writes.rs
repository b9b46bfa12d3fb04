//! The write batches of the entries above the durable frontier, indexed by key.
//!
//! Every mutation passes through here and few are ever scanned. So the hash index refers into the
//! batches without copying or counting references, and keys are sorted only when a scan needs them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::ops::Bound;

use bytes::Bytes;
use flushline_store::WriteBatch;
use rustc_hash::FxBuildHasher;

use super::indexed_queue::IndexedQueue;

struct WriteId {
    batch_number: usize,
    offset: usize,
}

/// A superset of the keys that the batches below `end_batch_number` write in one table.
#[derive(Default)]
struct SortedKeys {
    keys: BTreeSet<Bytes>,
    end_batch_number: usize,
}

#[derive(Default)]
struct BatchQueue {
    batches: VecDeque<WriteBatch>,
    first_batch_number: usize,
}

impl BatchQueue {
    #[inline]
    fn get_write(&self, id: &WriteId) -> (&[u8], Option<&[u8]>) {
        self.batches[id.batch_number - self.first_batch_number].get_write(id.offset)
    }

    fn end_batch_number(&self) -> usize {
        self.first_batch_number + self.batches.len()
    }
}

#[derive(Default)]
pub struct UnsavedWrites {
    queue: BatchQueue,
    index: IndexedQueue<WriteId>,
    /// By the first byte of the keys.
    sorted_tables: BTreeMap<u8, SortedKeys>,
}

impl UnsavedWrites {
    pub fn push_batch(&mut self, batch: WriteBatch) {
        let batch_number = self.queue.end_batch_number();
        self.queue.batches.push_back(batch);
        let queue = &self.queue;
        for (key, offset) in queue.batches[queue.batches.len() - 1].iter_key_offsets() {
            let id = WriteId { batch_number, offset };
            self.index
                .push_back(FxBuildHasher.hash_one(key), id, |id| queue.get_write(id).0 == key);
        }
    }

    /// Removes the oldest batch.
    pub fn pop_batch(&mut self) {
        self.queue.batches.pop_front().expect("no batch is unsaved");
        self.index.pop_front_while(|id| id.batch_number == self.queue.first_batch_number);
        self.queue.first_batch_number += 1;
    }

    /// `Some(None)` is a deletion.
    #[inline]
    pub fn find_value(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        if self.queue.batches.is_empty() {
            return None;
        }
        let has_key = |id: &WriteId| self.queue.get_write(id).0 == key;
        Some(self.queue.get_write(self.index.find_newest(FxBuildHasher.hash_one(key), has_key)?).1)
    }

    /// Yields in key order the writes in `start..end` that are in the table of `start`.
    pub fn iter_range(
        &mut self,
        start: &[u8],
        end: &[u8],
    ) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        self.sort_keys(start[0]);
        let range = (Bound::Included(start), Bound::Excluded(end));
        let keys = self.sorted_tables[&start[0]].keys.range::<[u8], _>(range);
        keys.filter_map(|key| Some((&key[..], self.find_value(key)?)))
    }

    fn sort_keys(&mut self, table: u8) {
        let BatchQueue { ref batches, first_batch_number } = self.queue;
        let sorted = self.sorted_tables.entry(table).or_default();
        // Saved keys are not removed one by one. They are dropped once they are the majority.
        if sorted.keys.len() > 2 * self.index.item_count() {
            *sorted = SortedKeys::default();
        }
        for batch in batches.range(sorted.end_batch_number.saturating_sub(first_batch_number)..) {
            let writes = batch.iter().filter(|(key, _)| key.first() == Some(&table));
            sorted.keys.extend(writes.map(|(key, _)| batch.as_bytes().slice_ref(key)));
        }
        sorted.end_batch_number = self.queue.end_batch_number();
    }
}

#[cfg(test)]
mod tests {
    use flushline_random::Random;
    use flushline_store::WriteBatchBuilder;

    use super::*;

    #[test]
    fn lookups_and_scans_match_a_replay_of_the_queued_batches() {
        let mut random = Random::new(1);
        let mut draw_byte = |bound: u64| (random.next_u64() % bound) as u8;
        let (mut writes, mut batches) = (UnsavedWrites::default(), VecDeque::new());
        for _ in 0..20_000 {
            if usize::from(draw_byte(8)) < batches.len() {
                batches.pop_front();
                writes.pop_batch();
            } else {
                let mut builder = WriteBatchBuilder::default();
                for _ in 0..draw_byte(5) {
                    let (key, value) = ([draw_byte(2), draw_byte(24)], [draw_byte(256)]);
                    builder.push(&key, (value[0] > 64).then_some(&value));
                }
                batches.push_back(builder.clone().finish());
                writes.push_batch(builder.finish());
            }
            let mut expected = BTreeMap::new();
            expected.extend(batches.iter().flat_map(WriteBatch::iter));
            let start = [draw_byte(2), draw_byte(24)];
            assert_eq!(writes.find_value(&start), expected.get(&start[..]).copied());
            if draw_byte(4) == 0 {
                let end = [start[0] + 1];
                expected.retain(|key, _| (&start[..]..&end[..]).contains(key));
                assert!(writes.iter_range(&start, &end).eq(expected));
            }
        }
    }
}
