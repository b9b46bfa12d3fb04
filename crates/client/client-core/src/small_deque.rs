//! A deque that is contiguous, and needs no allocation while it is short.

use std::ops::{Deref, DerefMut};

use smallvec::SmallVec;

/// Holds `N` elements in place. An insertion or a removal takes time for its distance from the back or,
/// for a removal, from the nearer end.
pub(crate) struct SmallDeque<T, const N: usize> {
    items: SmallVec<[T; N]>,
    /// The items before this index were removed.
    start: usize,
}

impl<T, const N: usize> Default for SmallDeque<T, N> {
    fn default() -> Self {
        Self { items: SmallVec::new(), start: 0 }
    }
}

impl<T, const N: usize> Deref for SmallDeque<T, N> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        &self.items[self.start..]
    }
}

impl<T, const N: usize> DerefMut for SmallDeque<T, N> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.items[self.start..]
    }
}

impl<T: Copy, const N: usize> SmallDeque<T, N> {
    #[inline]
    pub fn push_back(&mut self, item: T) {
        if self.items.len() == self.items.capacity() && self.start >= self.len().max(1) {
            self.items.drain(..std::mem::take(&mut self.start));
        }
        self.items.push(item);
    }

    #[inline]
    pub fn remove(&mut self, index: usize) {
        let length = self.len();
        assert!(index < length, "index {index} is not below the length {length}");
        if length == 1 {
            *self = Self::default();
        } else if index < length / 2 {
            if index > 0 {
                self.copy_within(..index, 1);
            }
            self.start += 1;
        } else {
            self.items.remove(self.start + index);
        }
    }
}

/// For a deque in ascending order without duplicates.
impl<T: Copy + Ord, const N: usize> SmallDeque<T, N> {
    #[inline]
    pub fn insert_sorted(&mut self, item: T) {
        let is_last = self.last().is_none_or(|last| *last < item);
        self.push_back(item);
        if !is_last {
            let index = self[..self.len() - 1].partition_point(|other| *other < item);
            self[index..].rotate_right(1);
        }
    }

    /// Does nothing if `item` is absent.
    #[inline]
    pub fn remove_sorted(&mut self, item: T) {
        if self.first() == Some(&item) {
            self.remove(0);
        } else if let Ok(index) = self.binary_search(&item) {
            self.remove(index);
        }
    }
}

#[test]
fn a_sorted_deque_equals_a_set_and_its_memory_follows_its_length() {
    let mut random = flushline_random::Random::new(1);
    for max_length in [1, 2, 3, 50] {
        let (mut deque, mut expected) =
            (SmallDeque::<u64, 2>::default(), std::collections::BTreeSet::new());
        for step in 0..10_000 {
            let item = step + random.sample_below(max_length);
            if expected.insert(item) {
                deque.insert_sorted(item);
            }
            for item in [step, step + random.sample_below(max_length)] {
                deque.remove_sorted(item);
                expected.remove(&item);
                assert!(deque.iter().eq(&expected), "step {step}");
            }
            assert!(deque.items.capacity() as u64 <= 4 * max_length, "step {step}");
        }
    }
}
