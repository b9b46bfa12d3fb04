//! The last state of the inodes that this leader has deleted most recently.
//!
//! A kernel can still refer to a deleted inode, and a mount must not answer from what it saw earlier.
//! A deleted inode never changes, so this needs neither replication nor invalidation.

use std::collections::VecDeque;

use flushline_namespace::key::Key;
use flushline_namespace::overflow::attach_overflow;
use flushline_namespace::value::decode_inode;
use flushline_protocol::cpu_cache::prefetch_value;
use flushline_protocol::{DeletedInode, Effect, Inode, InodeId};
use flushline_store::Store;
use smallvec::SmallVec;

use crate::leader::executed_records::{read_record, read_value};

const MAX_BYTES: usize = 4 << 20;
/// An estimate of what the containers and the allocator add to each record.
const RECORD_OVERHEAD_BYTES: usize = 96;

pub struct DeletedRecord {
    id: InodeId,
    value: SmallVec<[u8; 40]>,
    overflow: Option<Box<[u8]>>,
    parent: Option<InodeId>,
}

impl DeletedRecord {
    /// Reads the inode `id`, which `effects` are about to delete. A record that is damaged or not in memory
    /// gives `None`, so that it never delays the deletion.
    pub fn read_before(id: InodeId, effects: &[Effect], store: &mut Store) -> Option<Self> {
        let value = read_value(store, &Key::for_inode(id)).ok()??.into();
        let parent = match effects.contains(&Effect::SetParent { directory: id, parent: None }) {
            true => read_record(store, &Key::for_parent(id)).ok()?,
            false => None,
        };
        let overflow = match effects.contains(&Effect::SetXattrs { inode: id, value: None }) {
            true => read_value(store, &Key::for_xattrs(id)).ok()?.map(Box::from),
            false => None,
        };
        Some(Self { id, value, overflow, parent })
    }

    fn count_bytes(&self) -> usize {
        self.value.len()
            + self.overflow.as_ref().map_or(0, |value| value.len())
            + RECORD_OVERHEAD_BYTES
    }
}

#[derive(Default)]
pub struct DeletedInodes {
    /// The oldest first.
    records: VecDeque<DeletedRecord>,
    /// Those of `records`. Few are ever read, so a search of all of them costs less than an index.
    ids: VecDeque<InodeId>,
    byte_count: usize,
}

impl DeletedInodes {
    pub fn insert_record(&mut self, record: DeletedRecord) {
        self.byte_count += record.count_bytes();
        self.ids.push_back(record.id);
        self.records.push_back(record);
        while self.byte_count > MAX_BYTES
            && let Some(oldest) = self.records.pop_front()
        {
            self.byte_count -= oldest.count_bytes();
            self.ids.pop_front();
        }
        self.records.get(1).inspect(|next| prefetch_value(*next));
    }

    pub fn find_inode(&self, id: InodeId) -> Option<DeletedInode> {
        let record = &self.records[self.ids.iter().rposition(|other| *other == id)?];
        let mut inode = Inode { open_count: 0, ..decode_inode(id, &record.value).ok()? };
        inode.attributes.link_count = 0;
        attach_overflow(&mut inode, record.overflow.as_deref()).ok()?;
        Some(DeletedInode { inode, parent: record.parent })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oldest_records_are_dropped_at_the_byte_limit() {
        let mut inodes = DeletedInodes::default();
        for number in 0..100 {
            let value = vec![0; MAX_BYTES / 8 - RECORD_OVERHEAD_BYTES].into();
            inodes.insert_record(DeletedRecord {
                id: InodeId(number),
                value,
                overflow: None,
                parent: None,
            });
        }
        let mut numbers = Vec::from_iter(inodes.records.iter().map(|record| record.id.0));
        numbers.sort_unstable();
        assert_eq!(numbers, Vec::from_iter(92..100));
    }
}
