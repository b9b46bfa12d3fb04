//! A map that forgets by age.

use std::collections::hash_map::Entry;
use std::hash::Hash;

use flushline_protocol::{LEASE_DURATION, Timestamp};
use rustc_hash::FxHashMap;

/// Keeps each key for at least [`LEASE_DURATION`]. Insertions remove it after two to three times that.
pub(super) struct RecentKeys<K, V> {
    recent: FxHashMap<K, V>,
    old: FxHashMap<K, V>,
    rotation_time: Timestamp,
}

impl<K, V> Default for RecentKeys<K, V> {
    fn default() -> Self {
        Self {
            recent: FxHashMap::default(),
            old: FxHashMap::default(),
            rotation_time: Timestamp::default(),
        }
    }
}

impl<K: Eq + Hash, V: Copy> RecentKeys<K, V> {
    pub fn get(&self, key: &K) -> Option<V> {
        self.recent.get(key).or_else(|| self.old.get(key)).copied()
    }

    /// Returns the previous value. If `max_count` keys are recent, it forgets older ones early.
    pub fn insert(&mut self, now: Timestamp, key: K, value: V, max_count: usize) -> Option<V> {
        self.forget_old_keys(now, max_count);
        let old_value = self.old.get(&key).copied();
        self.recent.insert(key, value).or(old_value)
    }

    /// Like [`Self::insert`], for a value that restarts at its default about once per [`LEASE_DURATION`]. Returns
    /// that value, and whether `key` was present.
    pub fn open_entry(&mut self, now: Timestamp, key: K, max_count: usize) -> (&mut V, bool)
    where
        V: Default,
    {
        self.forget_old_keys(now, max_count);
        let entry = self.recent.entry(key);
        let is_present = matches!(entry, Entry::Occupied(_)) || self.old.contains_key(entry.key());
        (entry.or_default(), is_present)
    }

    fn forget_old_keys(&mut self, now: Timestamp, max_count: usize) {
        let age = now - self.rotation_time;
        if age >= LEASE_DURATION || self.recent.len() >= max_count {
            std::mem::swap(&mut self.recent, &mut self.old);
            self.recent.clear();
            if age >= 2 * LEASE_DURATION {
                self.old.clear();
            }
            self.recent.shrink_to(2 * self.old.len());
            self.rotation_time = now;
        }
    }
}
