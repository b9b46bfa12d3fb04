//! Values in the order of their LSNs, which any thread can search by key.

use std::hash::Hash;
use std::ops::Range;
use std::sync::OnceLock;

use flushline_protocol::Lsn;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// An append costs no search. The first search builds the index, so it must follow the last append.
#[derive(Serialize, Deserialize)]
pub(super) struct VersionLog<K, V> {
    items: Vec<(K, Lsn, V)>,
    #[serde(skip, default = "OnceLock::new")]
    index: OnceLock<Index<K>>,
}

struct Index<K> {
    /// The part of `order` that each key has.
    ranges: FxHashMap<K, Range<u32>>,
    /// The LSN and the index of each item, grouped by key.
    order: Vec<(Lsn, u32)>,
}

impl<K, V> Default for VersionLog<K, V> {
    fn default() -> Self {
        Self { items: Vec::new(), index: OnceLock::new() }
    }
}

impl<K: Copy + Eq + Hash, V> VersionLog<K, V> {
    /// Returns an empty log with room for a similar number of values.
    pub fn to_empty(&self) -> Self {
        Self { items: Vec::with_capacity(self.items.len() * 5 / 4), index: OnceLock::new() }
    }

    #[inline]
    pub fn append_value(&mut self, key: K, lsn: Lsn, value: V) {
        self.items.push((key, lsn, value));
    }

    pub fn get_items(&self) -> &[(K, Lsn, V)] {
        &self.items
    }

    /// Builds the index ahead of the first search.
    pub fn prepare_search(&self) {
        self.index.get_or_init(|| self.build_index());
    }

    /// Yields the values of `key` with an LSN above `lsn`, in order.
    pub fn iterate_after(&self, key: K, lsn: Lsn) -> impl Iterator<Item = (Lsn, &V)> {
        let Index { ranges, order } = self.index.get_or_init(|| self.build_index());
        let order =
            ranges.get(&key).map_or(&[][..], |it| &order[it.start as usize..it.end as usize]);
        let later = &order[order.partition_point(|&(other, _)| other <= lsn)..];
        later.iter().map(|&(lsn, index)| (lsn, &self.items[index as usize].2))
    }

    /// A counting sort by key.
    fn build_index(&self) -> Index<K> {
        let mut ranges = FxHashMap::<K, Range<u32>>::default();
        ranges.reserve(self.items.len());
        for (key, ..) in &self.items {
            ranges.entry(*key).or_default().end += 1;
        }
        let mut start = 0;
        for range in ranges.values_mut() {
            start += std::mem::replace(range, start..start).end;
        }
        let mut order = vec![(Lsn(0), 0); self.items.len()];
        for ((key, lsn, _), index) in self.items.iter().zip(0..) {
            let range = ranges.get_mut(key).expect("the key was counted");
            order[range.end as usize] = (*lsn, index);
            range.end += 1;
        }
        Index { ranges, order }
    }
}
