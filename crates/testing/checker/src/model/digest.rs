//! Sums over the changes of a state, which follow each effect. Comparing them takes constant time, so
//! a check exchanges and compares the changed records only if a sum is wrong.

use std::num::Wrapping;
use std::ops::Add;

use flushline_protocol::{
    DirectoryEntry, FileKind, Inode, InodeId, NamespaceRecord, RecordKey, codec,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Effect, Replaced, ShardState};
use crate::workers::Workers;

/// The keys that one task hashes, and the tasks whose keys are in memory at once.
const TASK_KEY_COUNT: usize = 512;
const MAX_TASK_COUNT: usize = 128;
const TYPICAL_RECORD_BYTES: usize = 128;

/// Returns the entries and the subdirectories that the attributes of a directory claim.
pub(crate) fn count_contents(Inode { attributes, .. }: &Inode) -> (i64, i64) {
    let subdirectory_count =
        if attributes.link_count == 0 { 0 } else { i64::from(attributes.link_count) - 2 };
    (attributes.size as i64, subdirectory_count)
}

/// Returns how many entries refer to an inode, according to its link count.
pub(crate) fn count_names(Inode { attributes, .. }: &Inode) -> i64 {
    match attributes.kind {
        FileKind::Directory => {
            i64::from(attributes.link_count > 0 && attributes.id.stripe_index() == 0)
        }
        _ => i64::from(attributes.link_count),
    }
}

/// What an inode has, according to both an entry and another record.
#[derive(Clone, Copy)]
enum Fact {
    Name,
    Entry,
    Subdirectory,
    Parent,
}

fn hash_fact(fact: Fact, id: InodeId, parent: InodeId) -> Wrapping<u64> {
    let bytes = [id.0, parent.0].map(u64::to_le_bytes);
    Wrapping(xxh3_64_with_seed(bytes.as_flattened(), fact as u64))
}

fn hash_record(record: &NamespaceRecord) -> u64 {
    match record {
        // The name is most of the bytes, and needs no copy.
        NamespaceRecord::Entry { parent, entry: DirectoryEntry { name, child } } => {
            let words = [parent.0, child.id.0, child.kind as u64, xxh3_64(name.as_bytes())];
            xxh3_64(words.map(u64::to_le_bytes).as_flattened())
        }
        _ => {
            let mut bytes = Vec::with_capacity(TYPICAL_RECORD_BYTES);
            codec::encode_into(record, &mut bytes);
            xxh3_64(&bytes)
        }
    }
}

/// An entry adds each of its facts, and the record that claims the fact subtracts it.
fn compute_balance(record: &NamespaceRecord) -> Wrapping<u64> {
    let weigh_fact = |fact, id, count: i64| hash_fact(fact, id, id) * Wrapping(count as u64);
    match *record {
        NamespaceRecord::Entry { parent, ref entry } => {
            let id = entry.child.id;
            let mut sum = weigh_fact(Fact::Name, id, 1) + weigh_fact(Fact::Entry, parent, 1);
            if entry.child.kind == FileKind::Directory {
                sum += weigh_fact(Fact::Subdirectory, parent, 1);
                sum += hash_fact(Fact::Parent, id, parent.to_directory());
            }
            sum
        }
        NamespaceRecord::Inode(ref inode) => {
            let id = inode.attributes.id;
            let mut sum = weigh_fact(Fact::Name, id, count_names(inode));
            if inode.attributes.kind == FileKind::Directory {
                let (entry_count, subdirectory_count) = count_contents(inode);
                sum += weigh_fact(Fact::Entry, id, entry_count);
                sum += weigh_fact(Fact::Subdirectory, id, subdirectory_count);
            }
            -sum
        }
        NamespaceRecord::Parent { directory, parent } => {
            -hash_fact(Fact::Parent, directory, parent)
        }
    }
}

/// The default is that of the initial namespace.
#[derive(Clone, Copy, Default, derive_more::Add)]
pub(crate) struct StateDigest {
    /// Equal for equal records.
    pub records: Wrapping<u64>,
    /// Sums to zero over all shards if their counts and parent pointers agree with their entries.
    pub balance: Wrapping<u64>,
}

impl StateDigest {
    pub fn replace_record(&mut self, old: Option<NamespaceRecord>, new: Option<NamespaceRecord>) {
        for (record, sign) in [(old, -Wrapping(1u64)), (new, Wrapping(1))] {
            if let Some(record) = record {
                self.records += sign * Wrapping(hash_record(&record));
                self.balance += sign * compute_balance(&record);
            }
        }
    }
}

impl ShardState {
    /// `effect` has just replaced `replaced`.
    pub(super) fn update_digest(&mut self, effect: &Effect, replaced: &Replaced) {
        let Some(key) = effect.to_key() else { return };
        let old = match (&key, replaced) {
            (&RecordKey::Entry(parent, ref name), &Replaced::Entry(Some(child))) => {
                let entry = DirectoryEntry { name: name.clone(), child };
                Some(NamespaceRecord::Entry { parent, entry })
            }
            (_, Replaced::Inode(Some(inode))) => Some(NamespaceRecord::Inode(inode.to_inode())),
            (&RecordKey::Parent(directory), &Replaced::Parent(Some(parent))) => {
                Some(NamespaceRecord::Parent { directory, parent })
            }
            _ => None,
        };
        let new = self.get_record(&key);
        self.digest.get_or_insert_default().replace_record(old, new);
    }

    /// Computes `digest` from the changed records, unless it is present.
    pub fn start_digest(&mut self, workers: &Workers) {
        if self.digest.is_some() {
            return;
        }
        let (initial, mut all_keys) = (self.build_initial_state(), self.iterate_written_keys());
        let digest_keys = |keys: &mut &[RecordKey]| {
            let mut digest = StateDigest::default();
            for key in *keys {
                digest.replace_record(initial.get_record(key), self.get_record(key));
            }
            digest
        };
        let sums = std::iter::from_fn(move || {
            let keys = Vec::from_iter(all_keys.by_ref().take(TASK_KEY_COUNT * MAX_TASK_COUNT));
            let digests =
                workers.map_items(&mut Vec::from_iter(keys.chunks(TASK_KEY_COUNT)), digest_keys);
            digests.into_iter().reduce(Add::add)
        });
        self.digest = Some(sums.fold(StateDigest::default(), Add::add));
    }
}
