//! The keys of a memtable in order, as a tree of two levels.

use std::cmp::Ordering;

use super::sort::{sort_indexes, sort_prefixes};
use super::versions::{KeyId, Records};
use crate::key::KeyPrefix;

const MAX_LEAF_LENGTH: usize = 32;
/// Rebuilding the tree is cheaper than inserting more than this fraction of its keys.
const REBUILD_DIVISOR: usize = 8;
/// Up to this many keys with one prefix are sorted by comparisons of the whole keys.
const MAX_COMPARED_TIES: usize = 4;

pub type SortKey = (KeyPrefix, KeyId);

#[derive(Clone, Default)]
pub struct SortedKeys {
    /// No leaf is empty.
    leaves: Vec<Vec<SortKey>>,
    /// The first key of every leaf but the first.
    separators: Vec<SortKey>,
    key_count: usize,
}

/// Appends `keys` in order. Reads only the keys whose prefix is not unique, because each is a CPU cache miss.
fn append_sorted(records: Records, keys: &[SortKey], output: &mut Vec<SortKey>) {
    let start = output.len();
    output.extend(sort_prefixes(keys.len(), |index| keys[index].0).map(|index| keys[index]));
    for ties in output[start..].chunk_by_mut(|left, right| left.0 == right.0) {
        if ties.len() > MAX_COMPARED_TIES {
            let ids = Vec::from_iter(ties.iter().map(|(_, id)| *id));
            let whole_keys = Vec::from_iter(ids.iter().map(|id| records.get_key(*id)));
            std::iter::zip(ties, sort_indexes(&whole_keys))
                .for_each(|(tie, index)| tie.1 = ids[index]);
        } else if ties.len() > 1 {
            ties.sort_unstable_by_key(|(_, id)| records.get_key(*id));
        }
    }
}

impl SortedKeys {
    fn find_position(&self, records: Records, key: &[u8], prefix: KeyPrefix) -> (usize, usize) {
        let get_key = |id: &KeyId| records.get_key(*id);
        let leaf_index = (self.separators)
            .partition_point(|(other, id)| other.is_below(prefix, || get_key(id) <= key));
        let leaf = self.leaves.get(leaf_index).map_or(&[][..], Vec::as_slice);
        (
            leaf_index,
            leaf.partition_point(|(other, id)| other.is_below(prefix, || get_key(id) < key)),
        )
    }

    /// Returns a copy that also has the keys of `new_groups`, which must not all be empty. The keys of each
    /// group must be below those of the next.
    pub fn merge_keys(&self, records: Records, new_groups: &[impl AsRef<[SortKey]>]) -> Self {
        let new_count: usize = new_groups.iter().map(|group| group.as_ref().len()).sum();
        let mut keys = Vec::with_capacity(self.key_count + new_count);
        self.leaves.iter().for_each(|leaf| keys.extend_from_slice(leaf));
        let is_sorted = keys.is_empty();
        new_groups.iter().for_each(|group| append_sorted(records, group.as_ref(), &mut keys));
        if !is_sorted {
            // The sort detects the two ordered parts, and merges them.
            keys.sort_by(|&(prefix, id), &(other, other_id)| {
                let break_tie = || records.get_key(id) < records.get_key(other_id);
                if prefix.is_below(other, break_tie) { Ordering::Less } else { Ordering::Greater }
            });
        }
        let leaves = Vec::from_iter(keys.chunks(MAX_LEAF_LENGTH * 3 / 4).map(Vec::from));
        let separators = leaves[1..].iter().map(|leaf| leaf[0]).collect();
        Self { leaves, separators, key_count: keys.len() }
    }

    /// Whether [`Self::insert_keys`] is cheaper than [`Self::merge_keys`] for `new_count` keys.
    pub fn prefers_insertion(&self, new_count: usize) -> bool {
        new_count <= self.key_count / REBUILD_DIVISOR
    }

    /// The keys of `new_keys` must all have one group.
    pub fn add_keys(&mut self, records: Records, new_keys: &[SortKey]) {
        if self.prefers_insertion(new_keys.len()) {
            self.insert_keys(records, new_keys);
        } else {
            *self = self.merge_keys(records, &[new_keys]);
        }
    }

    pub fn insert_keys(&mut self, records: Records, new_keys: &[SortKey]) {
        self.key_count += new_keys.len();
        new_keys.iter().for_each(|key| self.insert_key(records, *key));
    }

    fn insert_key(&mut self, records: Records, (prefix, id): SortKey) {
        let (leaf_index, index) = self.find_position(records, records.get_key(id), prefix);
        if self.leaves.is_empty() {
            self.leaves.push(Vec::new());
        }
        let leaf = &mut self.leaves[leaf_index];
        leaf.insert(index, (prefix, id));
        if leaf.len() == MAX_LEAF_LENGTH {
            let mut upper_half = Vec::with_capacity(MAX_LEAF_LENGTH);
            upper_half.extend(leaf.drain(MAX_LEAF_LENGTH / 2..));
            self.separators.insert(leaf_index, upper_half[0]);
            self.leaves.insert(leaf_index + 1, upper_half);
        }
    }

    /// Returns a cursor on the first of `records` whose key is at least `key`.
    pub fn seek<'a>(&'a self, records: Records<'a>, key: &[u8]) -> Option<MemtableCursor<'a>> {
        let (leaf_index, index) = self.find_position(records, key, KeyPrefix::new(key));
        let (leaf, later_leaves) = self.leaves[leaf_index..].split_first()?;
        let mut cursor =
            MemtableCursor { records, leaf: &leaf[index..], later_leaves, key: &[], value: None };
        cursor.advance().then_some(cursor)
    }
}

pub struct MemtableCursor<'a> {
    records: Records<'a>,
    /// The keys after the current one.
    leaf: &'a [SortKey],
    later_leaves: &'a [Vec<SortKey>],
    pub key: &'a [u8],
    pub value: Option<&'a [u8]>,
}

impl MemtableCursor<'_> {
    /// Returns false after the last record.
    #[inline]
    pub fn advance(&mut self) -> bool {
        loop {
            if self.leaf.is_empty()
                && let Some(leaf) = self.later_leaves.split_off_first()
            {
                self.leaf = leaf;
                leaf.iter().for_each(|(_, id)| self.records.prefetch_key(*id));
                let next_keys = self.later_leaves.first().into_iter().flatten();
                next_keys.for_each(|(_, id)| self.records.prefetch_node(*id));
            }
            let Some(&(_, key_id)) = self.leaf.split_off_first() else { return false };
            if let Some(id) = self.records.resolve_key(key_id) {
                (self.key, self.value) = self.records.get_write(id);
                return true;
            }
        }
    }
}
