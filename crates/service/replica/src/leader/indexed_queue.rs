//! A FIFO queue that can find its newest item with a given key.
//!
//! An item stays for one commit, which is long enough to leave the CPU cache. So the items are
//! stored in order, and the hash index, which is accessed at random, has only 4 bytes for each.

use std::collections::VecDeque;

use hashbrown::HashTable;

pub struct IndexedQueue<T> {
    /// Each with the hash of its key.
    items: VecDeque<(u64, T)>,
    /// Items are numbered consecutively, modulo 2³².
    first_number: u32,
    /// The number of the newest item of each key.
    index: HashTable<u32>,
}

impl<T> Default for IndexedQueue<T> {
    /// The numbers wrap early, so that tests cover that case.
    fn default() -> Self {
        Self { items: VecDeque::new(), first_number: u32::MAX - 100, index: HashTable::new() }
    }
}

impl<T> IndexedQueue<T> {
    pub fn key_count(&self) -> usize {
        self.index.len()
    }

    #[inline]
    pub fn push_back(&mut self, key_hash: u64, item: T, has_key: impl Fn(&T) -> bool) {
        let number = self.first_number.wrapping_add(self.items.len() as u32);
        let get_item = |number: &u32| &self.items[number.wrapping_sub(self.first_number) as usize];
        let is_match =
            |number: &u32| get_item(number).0 == key_hash && has_key(&get_item(number).1);
        self.index.entry(key_hash, is_match, |number| get_item(number).0).insert(number);
        self.items.push_back((key_hash, item));
    }

    pub fn pop_front_while(&mut self, mut predicate: impl FnMut(&T) -> bool) {
        while let Some((key_hash, _)) = self.items.pop_front_if(|(_, item)| predicate(item)) {
            if let Ok(entry) = self.index.find_entry(key_hash, |it| *it == self.first_number) {
                entry.remove();
            }
            self.first_number = self.first_number.wrapping_add(1);
        }
    }

    #[inline]
    pub fn find_newest(&self, key_hash: u64, has_key: impl Fn(&T) -> bool) -> Option<&T> {
        let numbers = self.index.iter_hash(key_hash);
        let mut items = numbers.map(|it| &self.items[it.wrapping_sub(self.first_number) as usize]);
        items.find(|(hash, item)| *hash == key_hash && has_key(item)).map(|(_, item)| item)
    }
}
