//! The pending operations of one session.
//!
//! A session is rarely in the CPU cache, so each node of a tree would cost a miss on every lookup. Only
//! failures need the order of the operations.

use flushline_protocol::{Sequence, ShardId};
use rustc_hash::FxHashMap;

const IDLE_CAPACITY: usize = 7;

pub(super) struct OperationTable<T>(FxHashMap<Sequence, (ShardId, Box<T>)>);

impl<T> OperationTable<T> {
    pub fn new() -> Self {
        Self(FxHashMap::default())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn insert(&mut self, sequence: Sequence, shard: ShardId, operation: T) {
        self.0.insert(sequence, (shard, Box::new(operation)));
    }

    pub fn contains_key(&self, sequence: &Sequence) -> bool {
        self.0.contains_key(sequence)
    }

    pub fn get(&self, sequence: &Sequence) -> Option<&T> {
        Some(&self.0.get(sequence)?.1)
    }

    pub fn get_mut(&mut self, sequence: &Sequence) -> Option<&mut T> {
        Some(&mut self.0.get_mut(sequence)?.1)
    }

    pub fn remove(&mut self, sequence: &Sequence) -> Option<Box<T>> {
        Some(self.0.remove(sequence)?.1)
    }

    pub fn release_memory(&mut self) {
        self.0.shrink_to(IDLE_CAPACITY);
    }

    /// In no particular order.
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.0.values_mut().map(|(_, operation)| &mut **operation)
    }

    /// In ascending order. With a `predicate` that reads only the shard, the scan has no random access.
    pub fn find_sequences(&self, predicate: impl Fn(ShardId, &T) -> bool) -> Vec<Sequence> {
        let matches = self.0.iter().filter(|(_, (shard, operation))| predicate(*shard, operation));
        let mut sequences = Vec::from_iter(matches.map(|(sequence, _)| *sequence));
        sequences.sort_unstable();
        sequences
    }
}
