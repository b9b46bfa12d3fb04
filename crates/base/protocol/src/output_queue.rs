//! The queue between a state machine and its driver.

use std::collections::VecDeque;

/// A queue that its consumer drains often. It then restarts at the beginning of its buffer, which is still
/// in the CPU cache. A plain ring would cycle through all the memory that its largest burst has needed.
#[derive(Clone, Debug, derive_more::Deref, derive_more::DerefMut)]
pub struct OutputQueue<T>(VecDeque<T>);

impl<T> Default for OutputQueue<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> OutputQueue<T> {
    #[inline]
    pub fn pop_front(&mut self) -> Option<T> {
        if self.0.is_empty() {
            self.0.clear();
        }
        self.0.pop_front()
    }
}

#[test]
fn a_drained_queue_reuses_its_first_slot() {
    let mut queue = OutputQueue::default();
    queue.extend([1, 2, 3]);
    let first_slot = &raw const queue[0];
    assert!(std::iter::from_fn(|| queue.pop_front()).eq([1, 2, 3]));
    queue.push_back(4);
    assert_eq!(&raw const queue[0], first_slot);
}
