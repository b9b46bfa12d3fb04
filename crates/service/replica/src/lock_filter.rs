//! Tells a reader thread which objects no transaction is changing.

use std::hash::BuildHasher;

use flushline_protocol::{InodeId, Lock, LockMode, Name, Object};
use rustc_hash::FxBuildHasher;

const WORD_COUNT: usize = 256;
const BIT_COUNT: usize = 64 * WORD_COUNT;

/// Has the bit of each object whose holder conflicts with a shared lock. Other objects may share that bit.
#[derive(Clone)]
pub struct LockFilter([u64; WORD_COUNT]);

/// Keeps a [`LockFilter`] current.
pub struct LockCounts {
    filter: LockFilter,
    /// The number of locks for each bit.
    counts: Box<[u32]>,
}

impl Default for LockCounts {
    fn default() -> Self {
        Self { filter: LockFilter([0; WORD_COUNT]), counts: vec![0; BIT_COUNT].into() }
    }
}

#[inline]
fn get_entry_bit(parent: InodeId, name: &Name) -> usize {
    FxBuildHasher.hash_one((parent, name)) as usize % BIT_COUNT
}

#[inline]
fn get_object_bit(object: &Object) -> usize {
    match object {
        Object::Entry(parent, name) => get_entry_bit(*parent, name),
        _ => FxBuildHasher.hash_one(object) as usize % BIT_COUNT,
    }
}

fn iter_bits(locks: &[Lock]) -> impl Iterator<Item = usize> {
    let conflicting = locks.iter().filter(|lock| lock.mode != LockMode::Shared);
    conflicting.map(|lock| get_object_bit(&lock.object))
}

impl LockFilter {
    #[inline]
    pub fn may_have_object(&self, object: &Object) -> bool {
        self.has_bit(get_object_bit(object))
    }

    #[inline]
    pub fn may_have_entry(&self, parent: InodeId, name: &Name) -> bool {
        self.has_bit(get_entry_bit(parent, name))
    }

    #[inline]
    fn has_bit(&self, bit: usize) -> bool {
        self.0[bit / 64] & 1 << (bit % 64) != 0
    }
}

impl LockCounts {
    pub fn filter(&self) -> &LockFilter {
        &self.filter
    }

    pub fn add_holder(&mut self, locks: &[Lock]) {
        for bit in iter_bits(locks) {
            self.counts[bit] += 1;
            self.filter.0[bit / 64] |= 1 << (bit % 64);
        }
    }

    pub fn remove_holder(&mut self, locks: &[Lock]) {
        for bit in iter_bits(locks) {
            self.counts[bit] -= 1;
            self.filter.0[bit / 64] &= !(u64::from(self.counts[bit] == 0) << (bit % 64));
        }
    }
}

#[test]
fn filter_has_an_object_until_its_last_conflicting_holder_is_removed() {
    let name = Name::new("name").unwrap();
    let build_locks = |mode| [Lock { object: Object::Entry(InodeId::ROOT, name.clone()), mode }];
    let has_entry = |counts: &LockCounts| counts.filter().may_have_entry(InodeId::ROOT, &name);
    let mut counts = LockCounts::default();
    counts.add_holder(&build_locks(LockMode::Shared));
    assert!(!has_entry(&counts));
    (0..2).for_each(|_| counts.add_holder(&build_locks(LockMode::Update)));
    for expected in [true, false] {
        counts.remove_holder(&build_locks(LockMode::Update));
        assert_eq!(has_entry(&counts), expected);
    }
}
