//! The changed entries of each directory in the order of their names, which only listings need.
//!
//! The serial pass appends each change to a buffer, and other threads sort it in afterwards. A leaf holds
//! its names inline, because a tree of allocated names misses the CPU cache at every comparison.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::{Bound, Range};

use flushline_protocol::{Child, FileKind, InodeId, NameRef};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::workers::Workers;

/// So many threads can update the index of one shard.
const PARTITION_COUNT: usize = 8;
const MAX_LEAF_BYTES: usize = 1024;
/// A record is the length of a name, the name, and these bytes: the child's id, and its kind or a marker.
const CHILD_BYTES: usize = 9;
/// Marks an entry that hides a deleted one of a lower layer.
const TOMBSTONE: u8 = u8::MAX;
/// Marks a change that removes the name from the index.
const REMOVAL: u8 = u8::MAX - 1;

/// Records in the order of their names.
type Leaf = Vec<u8>;

/// Yields the range and the name of each record.
fn iterate_records(bytes: &[u8]) -> impl Iterator<Item = (Range<usize>, &[u8])> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let (start, name_bytes) = (end, usize::from(*bytes.get(end)?));
        end += 1 + name_bytes + CHILD_BYTES;
        Some((start..end, &bytes[start + 1..][..name_bytes]))
    })
}

fn decode_child(record: &[u8]) -> Option<Child> {
    let [id @ .., kind] = *record.last_chunk::<CHILD_BYTES>()?;
    Some(Child { id: InodeId(u64::from_le_bytes(id)), kind: FileKind::from_repr(kind)? })
}

#[derive(Default)]
struct Directory {
    /// The only leaf of most directories.
    first: Leaf,
    /// Each under a name that is at most its first one, and above those of the previous leaf.
    others: BTreeMap<Box<[u8]>, Leaf>,
}

impl Directory {
    fn apply_change(&mut self, name: &[u8], record: &[u8]) {
        let is_removal = record.last() == Some(&REMOVAL);
        let mut earlier =
            self.others.range_mut::<[u8], _>((Bound::Unbounded, Bound::Included(name)));
        let (key, leaf) = earlier.next_back().unzip();
        let leaf = leaf.unwrap_or(&mut self.first);
        let range = match iterate_records(leaf).find(|(_, other)| *other >= name) {
            Some((range, other)) if other == name => range,
            Some((range, _)) => range.start..range.start,
            None => leaf.len()..leaf.len(),
        };
        leaf.drain(range.clone());
        if !is_removal {
            let length = leaf.len();
            leaf.extend_from_slice(record);
            leaf.copy_within(range.start..length, range.start + record.len());
            leaf[range.start..][..record.len()].copy_from_slice(record);
        }
        if leaf.len() > MAX_LEAF_BYTES {
            let middle = iterate_records(leaf).find(|(range, _)| range.end > leaf.len() / 2);
            let (range, key) = middle.expect("the last record ends after the middle");
            let (key, upper) = (key.into(), leaf.split_off(range.start));
            leaf.shrink_to(MAX_LEAF_BYTES);
            self.others.insert(key, upper);
        } else if let Some(key) = key.filter(|_| leaf.is_empty()).cloned() {
            self.others.remove(&key);
        }
    }

    /// An empty `after` precedes every name.
    fn iterate_entries<'a>(
        &'a self,
        after: &'a [u8],
    ) -> impl Iterator<Item = (NameRef<'a>, Option<Child>)> {
        let get_leaves = |range| self.others.range::<[u8], _>(range).map(|(_, leaf)| leaf);
        let first = get_leaves((Bound::Unbounded, Bound::Included(after))).next_back();
        let later = get_leaves((Bound::Excluded(after), Bound::Unbounded));
        let records = [first.unwrap_or(&self.first)]
            .into_iter()
            .chain(later)
            .flat_map(|leaf| iterate_records(leaf).map(|(range, name)| (name, &leaf[range])));
        records.skip_while(move |(name, _)| *name <= after).map(|(name, record)| {
            (NameRef::new(name).expect("the record was built from a name"), decode_child(record))
        })
    }
}

#[derive(Default)]
struct Partition {
    directories: FxHashMap<InodeId, Directory>,
    /// The directory of each of `changes`.
    changed_ids: Vec<InodeId>,
    /// Records, in the order in which they apply.
    changes: Vec<u8>,
}

impl Partition {
    fn apply_changes(&mut self) {
        for (id, (range, name)) in self.changed_ids.drain(..).zip(iterate_records(&self.changes)) {
            let directory = self.directories.entry(id).or_default();
            directory.apply_change(name, &self.changes[range]);
            if directory.first.is_empty() && directory.others.is_empty() {
                self.directories.remove(&id);
            }
        }
        self.changes.clear();
    }

    fn get_directories(&self) -> &FxHashMap<InodeId, Directory> {
        assert!(self.changes.is_empty(), "`apply_changes` must precede a listing");
        &self.directories
    }
}

/// A child of `None` is a tombstone.
#[derive(Default)]
pub(super) struct NameIndex([Partition; PARTITION_COUNT]);

fn to_partition_index(directory: InodeId) -> usize {
    FxBuildHasher.hash_one(directory) as usize % PARTITION_COUNT
}

impl NameIndex {
    pub fn insert_entry(&mut self, directory: InodeId, name: NameRef, child: Option<Child>) {
        let (id, kind) = child.map_or((InodeId(0), TOMBSTONE), |it| (it.id, it.kind as u8));
        self.add_change(directory, name.as_bytes(), id, kind);
    }

    pub fn remove_entry(&mut self, directory: InodeId, name: NameRef) {
        self.add_change(directory, name.as_bytes(), InodeId(0), REMOVAL);
    }

    fn add_change(&mut self, directory: InodeId, name: &[u8], id: InodeId, kind: u8) {
        let Partition { changed_ids, changes, .. } = &mut self.0[to_partition_index(directory)];
        changed_ids.push(directory);
        changes.push(name.len() as u8);
        changes.extend_from_slice(name);
        changes.extend_from_slice(&id.0.to_le_bytes());
        changes.push(kind);
    }

    pub fn apply_changes(&mut self, workers: &Workers) {
        let mut changed = Vec::from_iter(self.0.iter_mut().filter(|it| !it.changes.is_empty()));
        workers.map_items(&mut changed, |partition| partition.apply_changes());
    }

    /// Yields the entries with names greater than `after`, in byte order.
    pub fn iterate_directory<'a>(
        &'a self,
        directory: InodeId,
        after: Option<NameRef<'a>>,
    ) -> Option<impl Iterator<Item = (NameRef<'a>, Option<Child>)>> {
        let directory = self.0[to_partition_index(directory)].get_directories().get(&directory)?;
        Some(directory.iterate_entries(after.map_or(&[], NameRef::as_bytes)))
    }

    pub fn iterate_entries(&self) -> impl Iterator<Item = (InodeId, NameRef<'_>, Option<Child>)> {
        self.0.iter().flat_map(Partition::get_directories).flat_map(|(&id, directory)| {
            directory.iterate_entries(&[]).map(move |(name, child)| (id, name, child))
        })
    }
}

#[cfg(test)]
mod tests {
    use flushline_protocol::Name;
    use flushline_random::Random;

    use super::*;

    #[test]
    fn index_lists_like_an_ordered_map_while_leaves_split_and_empty() {
        let (mut index, mut expected) = (NameIndex::default(), BTreeMap::new());
        let (mut random, directory) = (Random::new(1), InodeId(7));
        let names = Vec::from_iter((0..400).map(|number: usize| {
            Name::new(format!("{number:x<width$}", width = [1, 40, 255][number % 3])).unwrap()
        }));
        for step in 0..12_000 {
            let name = &names[random.sample_index(names.len())];
            let child = Child { id: InodeId(step), kind: FileKind::BlockDevice };
            // The directory fills and empties in turn.
            if step / 3000 % 2 == 0 && random.sample_below(8) > 0 {
                let child = (step % 5 > 0).then_some(child);
                index.insert_entry(directory, name.to_ref(), child);
                expected.insert(name.to_ref(), child);
            } else {
                index.remove_entry(directory, name.to_ref());
                expected.remove(&name.to_ref());
            }
            if step % 20 == 0 {
                index.apply_changes(&Workers::default());
                let after = Some(name.to_ref()).filter(|_| step % 40 == 0);
                let actual = index.iterate_directory(directory, after).into_iter().flatten();
                let later = expected.iter().filter(|entry| Some(*entry.0) > after);
                assert!(actual.eq(later.map(|(&name, &child)| (name, child))), "step {step}");
                assert_eq!(index.iterate_entries().count(), expected.len());
            }
        }
    }
}
