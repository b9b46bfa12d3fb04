//! The granted inode ids of one shard, and the shard of a new file.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use flushline_protocol::{InodeId, MAX_GRANT_IDS, Operation, RequestId, STRIPED_ID_ALIGNMENT};

use crate::{is_placeholder, select_shard};

#[derive(Default)]
pub(crate) struct IdPool {
    ranges: VecDeque<Range<u64>>,
    pub(crate) is_grant_pending: bool,
    /// Whether the next grant must be large enough to contain the id of a striped directory.
    needs_aligned_id: bool,
    /// Operations that found the pool empty.
    pub(crate) waiters: BTreeSet<RequestId>,
}

impl IdPool {
    pub(crate) fn add_range(&mut self, first: InodeId, count: u32) {
        self.ranges.push_back(first.0..first.0.saturating_add(count.into()));
    }

    /// For a striped directory, it discards the ids before the next aligned one.
    pub(crate) fn take_id(&mut self, stripe_count: u16) -> Option<InodeId> {
        while let Some(range) = self.ranges.front_mut() {
            let id = match stripe_count {
                1 => range.next().map(InodeId),
                _ => range.find_map(|id| InodeId(id).to_striped(stripe_count)),
            };
            if id.is_some() {
                return id;
            }
            self.ranges.pop_front();
        }
        self.needs_aligned_id |= stripe_count > 1;
        None
    }

    pub(crate) fn choose_grant_size(&mut self, ids_per_grant: u32, pending_count: usize) -> u32 {
        let needs_aligned_id = std::mem::take(&mut self.needs_aligned_id);
        // One grant is in flight at a time, so a fixed size would limit the rate of creates. As many
        // operations as are pending may arrive before the reply.
        let demand = (2 * self.waiters.len().max(pending_count)).min(MAX_GRANT_IDS as usize);
        ids_per_grant.max(demand as u32).max(if needs_aligned_id {
            STRIPED_ID_ALIGNMENT as u32
        } else {
            0
        })
    }

    pub(crate) fn count_ids(&self) -> u64 {
        self.ranges.iter().map(|range| range.end - range.start).sum()
    }
}

/// Replaces the placeholder `id` of a file by [`select_shard`] of the shard of its entry.
pub(crate) fn choose_file_shard(operation: &mut Operation) {
    if let Operation::Create { parent, name, id, .. }
    | Operation::CreateWithXattrs { parent, name, id, .. }
    | Operation::Symlink { parent, name, id, .. } = operation
        && is_placeholder(*id)
    {
        *id = select_shard(parent.find_stripe(name).shard());
    }
}
