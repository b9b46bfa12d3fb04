//! `unique_ids`: a client uses only inode ids that were granted to its process, and each only once.

use std::collections::BTreeMap;

use flushline_protocol::InodeId;

/// The first id of each range of granted and unused ids, by the end of the range.
#[derive(Default)]
pub(super) struct FreeIds(BTreeMap<u64, u64>);

impl FreeIds {
    pub fn add_range(&mut self, first: InodeId, count: u32) {
        self.0.insert(first.0.saturating_add(count.into()), first.0);
    }

    /// Returns whether `id` was free.
    pub fn take_id(&mut self, InodeId(id): InodeId) -> bool {
        let range = self.0.range_mut(id.saturating_add(1)..).next();
        let Some((&end, first)) = range.filter(|(end, first)| (**first..**end).contains(&id))
        else {
            return false;
        };
        let first = std::mem::replace(first, id + 1);
        if id + 1 == end {
            self.0.remove(&end);
        }
        if first < id {
            self.0.insert(id, first);
        }
        true
    }
}
