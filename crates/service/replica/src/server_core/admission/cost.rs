//! What a request costs a leader, in quarters of a lookup. It depends on no clock, so a replay repeats it.

use flushline_protocol::{InodeId, Operation, ShardId};

const READ_COST: u64 = 4;
/// Besides the bytes of the page.
const LISTING_COST: u64 = 12;
const MUTATION_COST: u64 = 12;
const IMPORTED_ENTRY_COST: u64 = 8;
/// For each shard, other than its origin, that a request involves.
const REMOTE_READ_COST: u64 = 16;
const REMOTE_MUTATION_COST: u64 = 64;
pub const BYTES_PER_COST: usize = 128;

/// `size_bytes` is that of the request's encoding.
#[inline]
pub fn estimate_request_cost(operation: &Operation, size_bytes: usize) -> u64 {
    let count_hidden_stripes = |inode: InodeId| u64::from(inode.stripe_count()) - 1;
    let count_remote_shards = |shard: ShardId| u64::from(shard != operation.origin_shard());
    let estimate_mutation_cost = |remote_count| MUTATION_COST + REMOTE_MUTATION_COST * remote_count;
    let cost = match operation {
        Operation::Lookup { .. } => READ_COST,
        Operation::Getattr { inode } => READ_COST + REMOTE_READ_COST * count_hidden_stripes(*inode),
        Operation::Readdir { directory, .. } => {
            LISTING_COST + REMOTE_READ_COST * count_hidden_stripes(*directory)
        }
        Operation::Setattr { inode, .. } => estimate_mutation_cost(count_hidden_stripes(*inode)),
        Operation::Mkdir { id: inode, .. }
        | Operation::MkdirWithUmask { id: inode, .. }
        | Operation::Link { inode, .. } => estimate_mutation_cost(
            count_remote_shards(inode.shard()) + count_hidden_stripes(*inode),
        ),
        Operation::Rename { new_parent, new_name, .. }
        | Operation::ReplaceExpected { new_parent, new_name, .. } => {
            estimate_mutation_cost(count_remote_shards(new_parent.find_stripe(new_name).shard()))
        }
        Operation::Import { entries, .. } => {
            MUTATION_COST + IMPORTED_ENTRY_COST * entries.len() as u64
        }
        _ if operation.is_mutation() => MUTATION_COST,
        _ => READ_COST,
    };
    cost + (size_bytes / BYTES_PER_COST) as u64
}
