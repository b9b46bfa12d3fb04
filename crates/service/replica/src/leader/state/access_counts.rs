//! Estimates how many calls have named an object in about the last second.

use flushline_protocol::{InodeId, Object, Operation};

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
    /// With `is_sampled`, it reads only one of every few operations, and counts that for all of them.
    #[inline]
    pub fn record_operation(&mut self, operation: &Operation, is_sampled: bool) {
        self.sampled_count = (self.sampled_count + u32::from(is_sampled)) % SAMPLE_INTERVAL;
        match is_sampled {
            false => self.count_operation(operation, 1),
            true if self.sampled_count == 0 => self.count_operation(operation, SAMPLE_INTERVAL),
            true => {}
        }
    }

    /// Covers the frequent operations that a transaction on their entry or inode would block.
    fn count_operation(&mut self, operation: &Operation, weight: u32) {
        let hash = match *operation {
            Operation::Lookup { parent, ref name }
            | Operation::Traverse { parent, ref name, .. }
            | Operation::Create { parent, ref name, .. }
            | Operation::Mkdir { parent, ref name, .. }
            | Operation::CreateWithXattrs { parent, ref name, .. }
            | Operation::MkdirWithUmask { parent, ref name, .. }
            | Operation::Link { parent, ref name, .. }
            | Operation::Unlink { parent, ref name }
            | Operation::Rmdir { parent, ref name }
            | Operation::RmdirExpected { parent, ref name, .. }
            | Operation::ReplaceExpected { parent, ref name, .. }
            | Operation::Rename { parent, ref name, .. } => {
                ObjectHash::for_entry(parent.find_stripe(name), name)
            }
            Operation::Getattr { inode }
            | Operation::Setattr { inode, .. }
            | Operation::Ftruncate { inode, .. }
            | Operation::ReportSize { inode, .. }
            | Operation::RemoveCapability { inode, .. }
            | Operation::Readdir { directory: inode, .. } => ObjectHash::new(&Object::Inode(inode)),
            _ => return,
        };
        self.record_hash(hash, weight);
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
