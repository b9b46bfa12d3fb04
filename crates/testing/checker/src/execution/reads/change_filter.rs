//! Shows in one load that an object has not changed since an LSN, which holds for most reads.

use std::hash::BuildHasher;

use flushline_protocol::Lsn;
use rustc_hash::FxBuildHasher;

use crate::model::Object;

const MIN_SLOT_COUNT: usize = 1 << 6;
const MAX_SLOT_COUNT: usize = 1 << 18;
const SLOTS_PER_WINDOW_CHANGE: usize = 32;

/// Each slot has the last LSN that changed one of its objects, or `u32::MAX` if that does not fit.
pub(super) struct ChangeFilter {
    slots: Vec<u32>,
    window_change_count: usize,
}

impl Default for ChangeFilter {
    fn default() -> Self {
        Self { slots: vec![0; MIN_SLOT_COUNT], window_change_count: 0 }
    }
}

impl ChangeFilter {
    /// The inode and the contents of a directory share a cache line.
    #[inline]
    fn to_index(&self, object: Object) -> usize {
        let hash = match object {
            Object::Entry { parent, name_hash } => FxBuildHasher.hash_one(parent) ^ name_hash,
            Object::Inode(id) | Object::Parent(id) => FxBuildHasher.hash_one(id),
            Object::Contents(id) => FxBuildHasher.hash_one(id) ^ 1,
        };
        hash as usize & (self.slots.len() - 1)
    }

    #[inline]
    pub fn add_change(&mut self, object: Object, lsn: Lsn) {
        let index = self.to_index(object);
        self.slots[index] = self.slots[index].max(lsn.0.try_into().unwrap_or(u32::MAX));
        self.window_change_count += 1;
    }

    #[inline]
    pub fn may_change_after(&self, object: Object, lsn: Lsn) -> bool {
        u64::from(self.slots[self.to_index(object)]) > lsn.0.min(u64::from(u32::MAX - 1))
    }

    /// Grows with the rate of changes. A slot's copy has the same low bits of its index, so no change is lost.
    pub fn end_window(&mut self) {
        let count = std::mem::take(&mut self.window_change_count) * SLOTS_PER_WINDOW_CHANGE;
        while self.slots.len() < count.min(MAX_SLOT_COUNT) {
            self.slots.extend_from_within(..);
        }
    }
}

#[cfg(test)]
mod tests {
    use flushline_protocol::InodeId;

    use super::*;

    #[test]
    fn no_change_is_lost_by_growth_or_by_a_large_lsn() {
        let mut filter = ChangeFilter::default();
        let changes = (1..200).chain([u32::MAX.into(), 1 << 40]);
        let changes = changes.map(|number| (Object::Inode(InodeId(number)), Lsn(number)));
        for (object, lsn) in changes.clone() {
            filter.add_change(object, lsn);
            if lsn.0 % 50 == 0 {
                filter.end_window();
            }
        }
        assert!(
            changes.clone().all(|(object, lsn)| filter.may_change_after(object, Lsn(lsn.0 - 1)))
        );
        assert!(
            changes.filter(|&(object, _)| filter.may_change_after(object, Lsn(200))).count() < 10
        );
    }
}
