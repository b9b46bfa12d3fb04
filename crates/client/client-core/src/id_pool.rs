//! The granted inode ids of one shard, and the placement of new inodes.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use flushline_protocol::{InodeId, Operation, RequestId, ShardId};
use flushline_random::derive_seed;

use crate::{AUTOMATIC_ID, select_shard};

#[derive(Default)]
pub(crate) struct IdPool {
    ranges: VecDeque<Range<u64>>,
    pub(crate) is_grant_pending: bool,
    /// Operations that found the pool empty.
    pub(crate) waiters: BTreeSet<RequestId>,
}

impl IdPool {
    pub(crate) fn add_range(&mut self, first: InodeId, count: u32) {
        self.ranges.push_back(first.0..first.0.saturating_add(count.into()));
    }

    pub(crate) fn take_id(&mut self) -> Option<InodeId> {
        loop {
            match self.ranges.front_mut()?.next() {
                Some(id) => return Some(InodeId(id)),
                None => self.ranges.pop_front(),
            };
        }
    }

    pub(crate) fn count_ids(&self) -> u64 {
        self.ranges.iter().map(|range| range.end - range.start).sum()
    }
}

/// Replaces a placeholder `id` in `operation` by [`select_shard`] of the shard that must grant it.
pub(crate) fn choose_shard(operation: &mut Operation, shard_count: u16) {
    match operation {
        Operation::Create { parent, id, .. } | Operation::Symlink { parent, id, .. }
            if *id == AUTOMATIC_ID || id.number() == 0 =>
        {
            *id = select_shard(parent.shard());
        }
        Operation::Mkdir { parent, name, id, .. } if *id == AUTOMATIC_ID => {
            let bytes = name.as_bytes().iter();
            let hash = bytes.fold(parent.0, |hash, &byte| derive_seed(hash, byte.into()));
            *id = select_shard(ShardId((hash % u64::from(shard_count)) as u16));
        }
        _ => {}
    }
}

/// Returns the `id` of `operation` if it names only a shard.
pub(crate) fn find_unassigned_id(operation: &mut Operation) -> Option<&mut InodeId> {
    operation.new_id_mut().filter(|id| id.number() == 0)
}
