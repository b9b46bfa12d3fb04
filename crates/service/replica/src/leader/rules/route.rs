//! The order in which a proposal visits its participants.
//!
//! Ascending order cannot deadlock. Any other route can, until a wound aborts it.

use std::collections::BTreeMap;

use flushline_protocol::{Lock, Object, Proposal, Route, ShardId};
use smallvec::SmallVec;

use super::striped_calls::find_time_change;

pub type ShardList = SmallVec<[ShardId; 8]>;

/// Nearly all duplicates are dropped before the sort.
const MAX_COMPARED_SHARDS: usize = 4;

/// Objects with fewer recent accesses rarely meet a lock.
const MIN_CONTENDED_COUNT: u32 = 4;

/// The most calls that name an entry which only one client uses: its create, its lookups and its removal.
pub const ORDINARY_ACCESS_COUNT: u32 = 16;

/// The highest shard decides later attempts, so that deadlocks cannot starve a call.
const MAX_REORDERED_ATTEMPTS: u32 = 4;

/// With fewer participants, at most one lies between the first and the last.
const MIN_PARALLEL_PARTICIPANTS: usize = 4;

/// The deciding shard holds no lock, so its objects form no convoy and are never in doubt. The participant
/// with the highest of `access_counts` therefore decides, if it has over twice that of the highest shard.
pub fn choose_route(proposal: &Proposal, access_counts: &BTreeMap<ShardId, u32>) -> Route {
    let get_count = |shard: &ShardId| {
        // A read of all stripes names only the first, so every stripe counts as contended.
        let is_stripe = |lock: &Lock| matches!(lock.object, Object::Inode(id) if id.to_directory().is_striped() && id.shard() == *shard);
        let min_count = if proposal.locks.iter().any(is_stripe) { MIN_CONTENDED_COUNT } else { 0 };
        access_counts.get(shard).copied().unwrap_or(0).max(min_count)
    };
    let participants = list_participants(proposal);
    let is_parallel = participants.len() >= MIN_PARALLEL_PARTICIPANTS;
    // Only older calls wound a parallel route at once, so deadlocks cannot starve it.
    if let Some(directory) = find_time_change(&proposal.request)
        && (is_parallel || proposal.attempt < MAX_REORDERED_ATTEMPTS)
    {
        return Route { deciding_shard: Some(directory.shard()), is_parallel, first_shard: None };
    }
    let deciding_shard = participants.iter().copied().max_by_key(get_count).filter(|shard| {
        get_count(shard) >= MIN_CONTENDED_COUNT
            && get_count(shard) / 2 > get_count(&find_highest_shard(proposal))
            && proposal.attempt < MAX_REORDERED_ATTEMPTS
    });
    Route { deciding_shard, is_parallel, first_shard: None }
}

/// Returns the shards of `proposal` in ascending order, except for the first and the deciding one of its route.
pub fn list_participants(proposal: &Proposal) -> ShardList {
    let mut shards = ShardList::new();
    for shard in proposal.locks.iter().map(|lock| lock.object.shard()) {
        if !shards.iter().rev().take(MAX_COMPARED_SHARDS).any(|other| *other == shard) {
            shards.push(shard);
        }
    }
    let Route { deciding_shard, first_shard, .. } = proposal.route;
    shards.sort_unstable_by_key(|&shard| {
        (Some(shard) == deciding_shard, Some(shard) != first_shard, shard)
    });
    shards.dedup();
    shards
}

pub fn find_deciding_shard(proposal: &Proposal) -> ShardId {
    proposal.find_deciding_shard()
}

pub fn find_highest_shard(proposal: &Proposal) -> ShardId {
    proposal.locks.iter().map(|lock| lock.object.shard()).max().unwrap_or_default()
}

/// Yields each participant with its stage: the number of prepares in the begin or vote that it receives.
fn iter_stages(proposal: &Proposal) -> impl Iterator<Item = (usize, ShardId)> {
    let participants = list_participants(proposal);
    let last_index = participants.len().saturating_sub(1);
    participants.into_iter().enumerate().map(move |(index, shard)| match index {
        1.. if proposal.route.is_parallel => (1 + usize::from(index == last_index), shard),
        _ => (index, shard),
    })
}

/// Returns how many stages `proposal` has yet to reach, including its decision.
pub fn count_remaining_stages(proposal: &Proposal) -> usize {
    iter_stages(proposal).last().map_or(0, |(stage, _)| stage + 1 - proposal.prepares.len())
}

/// Returns the receivers of `proposal`.
pub fn list_next_shards(proposal: &Proposal) -> ShardList {
    let next = iter_stages(proposal).filter(|(stage, _)| *stage == proposal.prepares.len());
    next.map(|(_, shard)| shard).collect()
}

/// Returns the shards that `proposal` visits after the one that has received it.
pub fn list_later_shards(proposal: &Proposal) -> ShardList {
    let later = iter_stages(proposal).filter(|(stage, _)| *stage > proposal.prepares.len());
    later.map(|(_, shard)| shard).collect()
}

/// Whether `proposal` has a possible route, and one prepare from each of its first stages.
pub fn follows_route(proposal: &Proposal) -> bool {
    let stages = SmallVec::<[_; 4]>::from_iter(iter_stages(proposal));
    let mut visited = proposal.prepares.iter().map(|prepare| prepare.shard).enumerate();
    stages.len() >= if proposal.route.is_parallel { MIN_PARALLEL_PARTICIPANTS } else { 2 }
        && stages.last().is_some_and(|&(stage, shard)| {
            stage >= proposal.prepares.len() && shard == find_deciding_shard(proposal)
        })
        && visited.all(|visit| stages.contains(&visit))
}
