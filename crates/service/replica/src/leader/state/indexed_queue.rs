//! A FIFO queue that can find its newest item with a given key.
//!
//! An item stays for one commit, which is long enough to leave the CPU cache. So a removal touches
//! no index: each hash bucket is a chain from newer to older items, which ends at a removed one.

use std::collections::VecDeque;

const MIN_BUCKET_COUNT: usize = 64;

struct Node<T> {
    key_hash: u64,
    /// The number of the next older item in this one's chain.
    older_number: u32,
    /// A newer item has the same key, so no chain includes this one.
    is_replaced: bool,
    item: T,
}

pub struct IndexedQueue<T> {
    nodes: VecDeque<Node<T>>,
    /// Items are numbered consecutively, modulo 2³².
    first_number: u32,
    /// The number of the newest item in each bucket. The length is a power of two. A number that
    /// is reused leads an empty bucket into the chain of another, which only adds mismatches.
    buckets: Vec<u32>,
}

impl<T> Default for IndexedQueue<T> {
    /// The numbers wrap early, so that tests cover that case.
    fn default() -> Self {
        let first_number = u32::MAX - 100;
        let buckets = vec![first_number - 1; MIN_BUCKET_COUNT];
        Self { nodes: VecDeque::new(), first_number, buckets }
    }
}

impl<T> IndexedQueue<T> {
    #[cfg(test)]
    pub fn item_count(&self) -> usize {
        self.nodes.len()
    }

    #[inline]
    pub fn push_back(&mut self, key_hash: u64, item: T, has_key: impl Fn(&T) -> bool) {
        if 2 * self.nodes.len() >= self.buckets.len() {
            self.grow_buckets();
        }
        let mut newer_index = self.nodes.len();
        self.nodes.push_back(Node { key_hash, older_number: 0, is_replaced: false, item });
        self.link_node(newer_index);
        while let Some((index, node)) = self.get_node(self.nodes[newer_index].older_number) {
            if node.key_hash == key_hash && has_key(&node.item) {
                self.nodes[newer_index].older_number = node.older_number;
                self.nodes[index].is_replaced = true;
                break;
            }
            newer_index = index;
        }
    }

    pub fn pop_front_while(&mut self, mut predicate: impl FnMut(&T) -> bool) {
        while self.nodes.pop_front_if(|node| predicate(&node.item)).is_some() {
            self.first_number = self.first_number.wrapping_add(1);
        }
    }

    #[inline]
    pub fn find_newest(&self, key_hash: u64, has_key: impl Fn(&T) -> bool) -> Option<&T> {
        let mut number = self.buckets[self.get_bucket_index(key_hash)];
        loop {
            let (_, node) = self.get_node(number)?;
            if node.key_hash == key_hash && has_key(&node.item) {
                return Some(&node.item);
            }
            number = node.older_number;
        }
    }

    #[inline]
    fn get_bucket_index(&self, key_hash: u64) -> usize {
        key_hash as usize & (self.buckets.len() - 1)
    }

    /// Returns the node with its index, unless it was removed.
    #[inline]
    fn get_node(&self, number: u32) -> Option<(usize, &Node<T>)> {
        let index = number.wrapping_sub(self.first_number) as usize;
        Some((index, self.nodes.get(index)?))
    }

    /// Makes the node at `index` the newest of its bucket.
    #[inline]
    fn link_node(&mut self, index: usize) {
        let bucket_index = self.get_bucket_index(self.nodes[index].key_hash);
        let number = self.first_number.wrapping_add(index as u32);
        let older_number = std::mem::replace(&mut self.buckets[bucket_index], number);
        let is_queued = (older_number.wrapping_sub(self.first_number) as usize) < index;
        self.nodes[index].older_number =
            if is_queued { older_number } else { self.first_number.wrapping_sub(1) };
    }

    fn grow_buckets(&mut self) {
        self.buckets = vec![self.first_number.wrapping_sub(1); 2 * self.buckets.len()];
        for index in 0..self.nodes.len() {
            if !self.nodes[index].is_replaced {
                self.link_node(index);
            }
        }
    }
}

#[test]
fn newest_item_of_each_key_is_found_among_colliding_hashes() {
    let mut random = flushline_random::Random::new(1);
    let (mut queue, mut expected) = (IndexedQueue::default(), VecDeque::new());
    let hash_key = |key: u64| key / 2 * 48;
    for step in 0..20_000 {
        let [key, other_key] = [(); 2].map(|()| random.sample_below(200));
        queue.push_back(hash_key(key), (key, step), |item| item.0 == key);
        expected.push_back((key, step));
        let is_expired = |item: &(u64, u64)| item.1 + step % 1000 / 2 < step;
        queue.pop_front_while(is_expired);
        expected.retain(|item| !is_expired(item));
        let found = queue.find_newest(hash_key(other_key), |item| item.0 == other_key);
        assert_eq!(found, expected.iter().rfind(|item| item.0 == other_key));
    }
}
