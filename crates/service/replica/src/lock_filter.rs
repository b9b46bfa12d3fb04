//! Tells which objects no transaction holds, without a search of the lock table. A reader thread gets a copy.

use std::hash::BuildHasher;

use flushline_protocol::{InodeId, Lock, LockMode, Name, Object};
use rustc_hash::FxBuildHasher;

const WORD_COUNT: usize = 256;
const BIT_COUNT: usize = 64 * WORD_COUNT;

/// Has the bit of each of some locked objects. Other objects may share that bit.
#[derive(Clone)]
pub struct LockFilter([u64; WORD_COUNT]);

/// The locks of all holders.
#[derive(Default)]
pub struct HeldLocks {
    all: LockCounts,
    unshared: LockCounts,
}

/// Keeps a [`LockFilter`] current.
struct LockCounts {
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
    fn change_count(&mut self, bit: usize, change: i32) {
        self.counts[bit] = self.counts[bit].strict_add_signed(change);
        let word = &mut self.filter.0[bit / 64];
        *word = *word & !(1 << (bit % 64)) | u64::from(self.counts[bit] > 0) << (bit % 64);
    }
}

impl HeldLocks {
    /// The result has at least the objects whose holders conflict with a lock in `mode`.
    #[inline]
    pub fn get_filter(&self, mode: LockMode) -> &LockFilter {
        if mode == LockMode::Shared { &self.unshared.filter } else { &self.all.filter }
    }

    pub fn add_holder(&mut self, locks: &[Lock]) {
        self.change_counts(locks, 1);
    }

    pub fn remove_holder(&mut self, locks: &[Lock]) {
        self.change_counts(locks, -1);
    }

    fn change_counts(&mut self, locks: &[Lock], change: i32) {
        for Lock { object, mode } in locks {
            let bit = get_object_bit(object);
            self.all.change_count(bit, change);
            if *mode != LockMode::Shared {
                self.unshared.change_count(bit, change);
            }
        }
    }
}

#[test]
fn filter_has_an_object_until_its_last_conflicting_holder_is_removed() {
    let name = Name::new("name").unwrap();
    let build_locks = |mode| [Lock { object: Object::Entry(InodeId::ROOT, name.clone()), mode }];
    let has_entry =
        |counts: &HeldLocks, mode| counts.get_filter(mode).may_have_entry(InodeId::ROOT, &name);
    let mut counts = HeldLocks::default();
    counts.add_holder(&build_locks(LockMode::Shared));
    assert!(!has_entry(&counts, LockMode::Shared));
    assert!(has_entry(&counts, LockMode::Exclusive));
    (0..2).for_each(|_| counts.add_holder(&build_locks(LockMode::Update)));
    for expected in [true, false] {
        counts.remove_holder(&build_locks(LockMode::Update));
        assert_eq!(has_entry(&counts, LockMode::Shared), expected);
    }
}
