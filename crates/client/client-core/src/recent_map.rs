//! A map of bounded size.

use std::hash::Hash;

use rustc_hash::FxHashMap;

/// Keeps at least the `CAPACITY` most recently used keys, and at most twice as many.
pub struct RecentMap<K, V, const CAPACITY: usize> {
    recent: FxHashMap<K, V>,
    old: FxHashMap<K, V>,
}

impl<K, V, const CAPACITY: usize> Default for RecentMap<K, V, CAPACITY> {
    fn default() -> Self {
        Self { recent: FxHashMap::default(), old: FxHashMap::default() }
    }
}

impl<K: Eq + Hash, V, const CAPACITY: usize> RecentMap<K, V, CAPACITY> {
    pub fn get(&mut self, key: &K) -> Option<V>
    where
        V: Clone,
    {
        if let Some(value) = self.recent.get(key) {
            return Some(value.clone());
        }
        let (key, value) = self.old.remove_entry(key)?;
        self.insert(key, value.clone());
        Some(value)
    }

    pub fn get_or_insert_default(&mut self, key: K) -> &mut V
    where
        K: Copy,
        V: Default,
    {
        if !self.recent.contains_key(&key) {
            let value = self.old.remove(&key).unwrap_or_default();
            self.insert(key, value);
        }
        self.recent.get_mut(&key).expect("`key` was inserted")
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let previous = self.remove(&key);
        if self.recent.len() == CAPACITY {
            self.old = std::mem::take(&mut self.recent);
        }
        self.recent.insert(key, value);
        previous
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.recent.remove(key).or_else(|| self.old.remove(key))
    }
}
