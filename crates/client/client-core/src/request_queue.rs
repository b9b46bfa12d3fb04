//! The requests of one kind that wait for a credit, oldest first.

use std::collections::{BTreeSet, VecDeque};

use flushline_protocol::{RequestId, Timestamp};

/// A scheduled time and a request.
pub(crate) type QueueKey = (Timestamp, RequestId);

/// An ordered set. Nearly all requests join it last and leave it first, which takes constant time.
#[derive(Default)]
pub(crate) struct RequestQueue {
    /// Ascending keys, each with whether it is still queued. The first one is.
    run: VecDeque<(QueueKey, bool)>,
    /// The keys that were inserted out of order.
    others: BTreeSet<QueueKey>,
    /// The requests that have left with a credit.
    pub pop_count: usize,
}

impl RequestQueue {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.run.is_empty() && self.others.is_empty()
    }

    #[inline]
    pub fn get_first(&self) -> Option<QueueKey> {
        self.run.front().map(|(key, _)| key).into_iter().chain(self.others.first()).min().copied()
    }

    /// `key` must be absent.
    #[inline]
    pub fn insert(&mut self, key: QueueKey) {
        if self.run.back().is_none_or(|(last, _)| *last < key) {
            self.run.push_back((key, true));
        } else {
            self.others.insert(key);
        }
    }

    #[inline]
    pub fn remove(&mut self, key: QueueKey) {
        if self.run.pop_front_if(|(first, _)| *first == key).is_some() {
            while self.run.pop_front_if(|(_, is_queued)| !*is_queued).is_some() {}
        } else if !self.others.remove(&key)
            && let Ok(index) = self.run.binary_search_by_key(&key, |(key, _)| *key)
        {
            self.run[index].1 = false;
        }
    }

    /// Moves the requests that were scheduled before `end` to `destination`.
    pub fn move_older(&mut self, end: Timestamp, destination: &mut Self) {
        while let Some(key) = self.get_first().filter(|(time, _)| *time < end) {
            self.remove(key);
            destination.insert(key);
        }
    }

    /// Returns up to `2 * count` requests, which include the first `count`.
    pub fn list_upcoming(&self, count: usize) -> impl Iterator<Item = RequestId> + Clone {
        let run = self.run.iter().map(|(key, _)| key).take(count);
        let last = self.run.get(count.wrapping_sub(1)).map(|(key, _)| key);
        let others = self.others.iter().take_while(move |key| last.is_none_or(|last| *key < last));
        run.chain(others.take(count)).map(|(_, id)| *id)
    }
}

#[test]
fn a_queue_equals_a_set_for_any_order_of_insertions_and_removals() {
    use flushline_protocol::{ClientId, Sequence};
    let mut random = flushline_random::Random::new(1);
    let (mut queue, mut expected) = (RequestQueue::default(), BTreeSet::new());
    let id = RequestId { client: ClientId(1), sequence: Sequence(1) };
    for step in 0..20_000 {
        let key = (Timestamp(step / 4 + random.sample_below(12)), id);
        if expected.insert(key) {
            queue.insert(key);
        } else {
            expected.remove(&key);
            queue.remove(key);
        }
        let (end, mut older) = (Timestamp(step / 4), RequestQueue::default());
        queue.move_older(end, &mut older);
        assert_eq!(older.get_first(), expected.first().filter(|(time, _)| *time < end).copied());
        expected.retain(|(time, _)| *time >= end);
        assert_eq!(queue.get_first(), expected.first().copied(), "step {step}");
        assert_eq!(queue.is_empty(), expected.is_empty());
    }
}
