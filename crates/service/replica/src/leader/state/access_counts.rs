//! Estimates how many calls have named an object in about the last second.

use flushline_protocol::{InodeId, Object};

use crate::leader::unsaved_entries::ObjectHash;

const COUNTER_COUNT: usize = 4096;
const SAMPLE_INTERVAL: u32 = 7;

pub struct AccessCounts {
    counters: Box<[u32; COUNTER_COUNT]>,
    total: u32,
    sampled_count: u32,
}

impl Default for AccessCounts {
    fn default() -> Self {
        Self { counters: Box::new([0; COUNTER_COUNT]), total: 0, sampled_count: 0 }
    }
}

fn get_counter_index(hash: ObjectHash) -> usize {
    hash.0 as usize % COUNTER_COUNT
}

impl AccessCounts {
    /// `hash` is the [`ObjectHash::for_operation`] of a call. With `is_sampled`, it counts only one of every few
    /// calls, for all of them.
    #[inline]
    pub fn record_call(&mut self, hash: Option<ObjectHash>, is_sampled: bool) {
        self.sampled_count = (self.sampled_count + u32::from(is_sampled)) % SAMPLE_INTERVAL;
        match (hash, is_sampled) {
            (Some(hash), false) => self.record_hash(hash, 1),
            (Some(hash), true) if self.sampled_count == 0 => {
                self.record_hash(hash, SAMPLE_INTERVAL)
            }
            _ => {}
        }
    }

    pub fn record_access(&mut self, object: &Object) {
        self.record_hash(ObjectHash::new(object), 1);
    }

    /// Counts a transaction that fetches the file `id`, and returns their number. Nearly all of them change it.
    pub fn count_file_fetch(&mut self, id: InodeId) -> u32 {
        // Files have no parent pointer, so that counter is free.
        let hash = || ObjectHash::new(&Object::Parent(id));
        self.record_hash(hash(), 1);
        self.counters[get_counter_index(hash())].saturating_sub(self.estimate_noise())
    }

    /// Twice the mean of the counters, because other objects share each one.
    fn estimate_noise(&self) -> u32 {
        self.total / COUNTER_COUNT as u32 * 2
    }

    fn record_hash(&mut self, hash: ObjectHash, weight: u32) {
        self.counters[get_counter_index(hash)] += weight;
        self.total += weight;
    }

    pub fn halve_counts(&mut self) {
        self.counters.iter_mut().for_each(|count| *count /= 2);
        self.total /= 2;
    }

    pub fn sum_counts<'a>(&self, objects: impl IntoIterator<Item = &'a Object>) -> u32 {
        let noise = self.estimate_noise();
        let counts = objects.into_iter().map(|object| match object {
            Object::Entry(..) | Object::Inode(_) => {
                self.counters[get_counter_index(ObjectHash::new(object))].saturating_sub(noise)
            }
            _ => 0,
        });
        counts.fold(0, u32::saturating_add)
    }
}
