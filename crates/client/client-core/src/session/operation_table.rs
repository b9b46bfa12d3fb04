//! The pending operations of one session.
//!
//! A new operation takes the slot that was freed last, which needs no allocation and is still in the
//! CPU cache. Only failures need the order of the operations.

use flushline_protocol::Sequence;
use rustc_hash::FxHashMap;
use slab::Slab;

/// A table with more slots releases those that a burst has left.
const MAX_SMALL_CAPACITY: usize = 16;
/// No operation has this sequence.
const NO_SEQUENCE: Sequence = Sequence(0);

pub(super) struct OperationTable<T> {
    slots: Slab<T>,
    indexes: FxHashMap<Sequence, usize>,
    /// The entry of `indexes` that was used last. The steps of one input address the same operation.
    last_entry: (Sequence, usize),
}

impl<T> OperationTable<T> {
    pub fn new() -> Self {
        Self {
            slots: Slab::new(),
            indexes: FxHashMap::default(),
            last_entry: (NO_SEQUENCE, usize::MAX),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    pub fn is_small(&self) -> bool {
        self.slots.capacity() <= MAX_SMALL_CAPACITY
    }

    #[inline]
    pub fn insert(&mut self, sequence: Sequence, operation: T) {
        let index = self.slots.insert(operation);
        self.indexes.insert(sequence, index);
        self.last_entry = (sequence, index);
    }

    #[inline]
    pub fn get(&self, sequence: Sequence) -> Option<&T> {
        self.slots.get(self.find_index(sequence)?)
    }

    #[inline]
    pub fn get_mut(&mut self, sequence: Sequence) -> Option<&mut T> {
        self.last_entry = (sequence, self.find_index(sequence)?);
        self.slots.get_mut(self.last_entry.1)
    }

    #[inline]
    pub fn remove(&mut self, sequence: Sequence) -> Option<T> {
        self.last_entry = (NO_SEQUENCE, usize::MAX);
        self.slots.try_remove(self.indexes.remove(&sequence)?)
    }

    /// Shrinks a table that is mostly empty.
    pub fn release_memory(&mut self) {
        if !self.is_small() && self.slots.len() < self.slots.capacity() / 8 {
            let mut previous = std::mem::replace(self, Self::new());
            for (sequence, index) in previous.indexes {
                self.insert(sequence, previous.slots.remove(index));
            }
        }
    }

    /// In no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (Sequence, &T)> {
        self.indexes.iter().map(|(&sequence, &index)| (sequence, &self.slots[index]))
    }

    /// In no particular order.
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.slots.iter_mut().map(|(_, operation)| operation)
    }

    /// In ascending order.
    pub fn find_sequences(&self, predicate: impl Fn(&T) -> bool) -> Vec<Sequence> {
        let matches = self.iter().filter(|(_, operation)| predicate(operation));
        let mut sequences = Vec::from_iter(matches.map(|(sequence, _)| sequence));
        sequences.sort_unstable();
        sequences
    }

    #[inline]
    fn find_index(&self, sequence: Sequence) -> Option<usize> {
        let (last_sequence, index) = self.last_entry;
        if sequence == last_sequence { Some(index) } else { self.indexes.get(&sequence).copied() }
    }
}
