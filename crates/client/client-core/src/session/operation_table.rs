//! The pending operations of one session.
//!
//! Sequences are consecutive, so the latest ones index a ring. The address of a slot then follows from the
//! sequence alone, and a lookup can be prefetched. An operation that outlasts the ring moves to a hash table.

use flushline_protocol::Sequence;
use flushline_protocol::cpu_cache::prefetch_or_load;
use rustc_hash::FxHashMap;

const SLOT_COUNT: u64 = u32::BITS as u64;

#[repr(C)]
pub(super) struct OperationTable<T> {
    /// The slots hold the `SLOT_COUNT` sequences before this one.
    end: u64,
    /// Has a bit for each slot that is in use.
    used_slots: u32,
    older: FxHashMap<Sequence, Box<T>>,
    slots: [Option<Box<T>>; SLOT_COUNT as usize],
}

impl<T> OperationTable<T> {
    pub fn new() -> Self {
        Self { end: 0, used_slots: 0, older: FxHashMap::default(), slots: [const { None }; _] }
    }

    pub fn is_empty(&self) -> bool {
        self.used_slots == 0 && self.older.is_empty()
    }

    /// `sequence` must exceed all earlier ones.
    #[inline]
    pub fn insert(&mut self, sequence: Sequence, operation: Box<T>) {
        assert!(sequence.0 >= self.end, "sequence {} is below {}", sequence.0, self.end);
        for reused in (self.end..sequence.0 + 1).take(SLOT_COUNT as usize) {
            if self.used_slots & 1 << to_index(reused) != 0 {
                let older = self.take_slot(to_index(reused)).expect("the slot is in use");
                self.older.insert(Sequence(reused - SLOT_COUNT), older);
            }
        }
        self.end = sequence.0 + 1;
        self.used_slots |= 1 << to_index(sequence.0);
        self.slots[to_index(sequence.0)] = Some(operation);
    }

    #[inline]
    pub fn get(&self, sequence: Sequence) -> Option<&T> {
        match self.find_slot(sequence) {
            Some(index) => self.slots[index].as_deref(),
            None => self.older.get(&sequence).map(Box::as_ref),
        }
    }

    #[inline]
    pub fn get_mut(&mut self, sequence: Sequence) -> Option<&mut T> {
        match self.find_slot(sequence) {
            Some(index) => self.slots[index].as_deref_mut(),
            None => self.older.get_mut(&sequence).map(Box::as_mut),
        }
    }

    #[inline]
    pub fn remove(&mut self, sequence: Sequence) -> Option<Box<T>> {
        match self.find_slot(sequence) {
            Some(index) => self.take_slot(index),
            None => self.older.remove(&sequence),
        }
    }

    #[inline]
    pub fn prefetch_slot(&self, sequence: Sequence) {
        prefetch_or_load(&self.slots[to_index(sequence.0)], Option::is_some);
    }

    /// Shrinks a hash table that is mostly empty.
    pub fn release_memory(&mut self) {
        if self.older.capacity() > 8 * self.older.len() {
            self.older.shrink_to(2 * self.older.len());
        }
    }

    /// In no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (Sequence, &T)> {
        let mut used_slots = self.used_slots;
        let recent = std::iter::from_fn(move || {
            let index = used_slots.trailing_zeros();
            used_slots &= used_slots.checked_sub(1)?;
            let age = to_index((self.end - 1).wrapping_sub(index.into())) as u64;
            Some((Sequence(self.end - 1 - age), self.slots[index as usize].as_deref()?))
        });
        recent.chain(self.older.iter().map(|(&sequence, operation)| (sequence, &**operation)))
    }

    /// In no particular order.
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.slots.iter_mut().flatten().chain(self.older.values_mut()).map(Box::as_mut)
    }

    /// In ascending order.
    pub fn find_sequences(&self, predicate: impl Fn(&T) -> bool) -> Vec<Sequence> {
        let matches = self.iter().filter(|(_, operation)| predicate(operation));
        let mut sequences = Vec::from_iter(matches.map(|(sequence, _)| sequence));
        sequences.sort_unstable();
        sequences
    }

    #[inline]
    fn find_slot(&self, sequence: Sequence) -> Option<usize> {
        (sequence.0 < self.end && self.end - sequence.0 <= SLOT_COUNT).then(|| to_index(sequence.0))
    }

    #[inline]
    fn take_slot(&mut self, index: usize) -> Option<Box<T>> {
        self.used_slots &= !(1 << index);
        self.slots[index].take()
    }
}

#[inline]
fn to_index(sequence: u64) -> usize {
    (sequence % SLOT_COUNT) as usize
}

#[test]
fn a_table_equals_a_tree_for_any_gaps_and_lifetimes() {
    let mut random = flushline_random::Random::new(1);
    let (mut table, mut expected) = (OperationTable::new(), std::collections::BTreeMap::new());
    let mut last = 0;
    for step in 0..3000 {
        last += random.sample_choice(&[1, 1, 1, 1, 1, 1, 2, 31, 32, 33, 70]);
        table.insert(Sequence(last), Box::new(step));
        expected.insert(Sequence(last), step);
        for _ in 0..100 {
            let sequence = Sequence((last + 40).saturating_sub(random.sample_below(400)));
            assert_eq!(table.get(sequence), expected.get(&sequence));
            assert_eq!(table.get_mut(sequence), expected.get_mut(&sequence));
            assert_eq!(table.remove(sequence).map(|value| *value), expected.remove(&sequence));
        }
        table.release_memory();
        assert!(table.find_sequences(|_| true).iter().eq(expected.keys()), "step {step}");
        assert_eq!(table.values_mut().count(), expected.len());
        assert_eq!(table.is_empty(), expected.is_empty());
    }
    assert_eq!(table.get(Sequence(u64::MAX)), None);
}
