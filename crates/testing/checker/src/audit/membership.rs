//! Quorums and the changes between them. Nothing here uses the service's own quorum arithmetic.

use std::collections::BTreeSet;

use flushline_protocol::{Configuration, Membership, ReplicaIndex};
use smallvec::SmallVec;

/// Witnesses have the upper half of the indexes. A replica gets one of those only after 128 rebuilds.
pub(crate) fn is_witness_index(index: ReplicaIndex) -> bool {
    index.0 > 1 << (u8::BITS - 1)
}

/// An excluded member counts toward the size of a quorum, but is never part of one.
fn count_copies(membership: &Membership) -> usize {
    membership.voters.len() + membership.excluded.len()
}

pub(super) fn get_quorum_size(membership: &Membership) -> usize {
    count_copies(membership) / 2 + 1
}

/// Whether a commit and an election need a replica or a witness beyond the two replicas of a quorum.
fn needs_third_voter(membership: &Membership) -> bool {
    (membership.voters.len(), count_copies(membership)) == (3, 3)
        && !membership.witnesses.is_empty()
}

/// Returns the highest value that `count` of `members` have reached.
fn find_shared_value<'a, T: Copy + Default + Ord>(
    members: impl IntoIterator<Item = &'a ReplicaIndex>,
    count: usize,
    get_value: impl Fn(ReplicaIndex) -> T,
) -> T {
    let mut values: SmallVec<[T; 5]> = members.into_iter().copied().map(get_value).collect();
    values.sort_unstable();
    values.into_iter().nth_back(count - 1).unwrap_or_default()
}

/// Returns the highest value that a quorum of the replicas of each membership has reached. That confirms
/// a read round, and lets a witness record a position.
pub(super) fn find_replica_value<T: Copy + Default + Ord>(
    configuration: &Configuration,
    get_value: impl Fn(ReplicaIndex) -> T,
) -> T {
    let values = configuration.iter_memberships().map(|membership| {
        find_shared_value(&membership.voters, get_quorum_size(membership), &get_value)
    });
    values.min().unwrap_or_default()
}

/// Returns the highest value that enough members of each membership have reached to commit or to elect.
pub(super) fn find_quorum_value<T: Copy + Default + Ord>(
    configuration: &Configuration,
    get_value: impl Fn(ReplicaIndex) -> T,
) -> T {
    let memberships = configuration.iter_memberships().filter(|it| needs_third_voter(it));
    memberships
        .map(|it| find_shared_value(it.voters.iter().chain(&it.witnesses), 3, &get_value))
        .fold(find_replica_value(configuration, &get_value), T::min)
}

/// Whether a restarted voter has heard enough members: all replicas that vote, or two members of every
/// quorum. `has_answered` must hold for the voter itself.
pub(super) fn is_restart_covered(
    membership: &Membership,
    has_answered: impl Fn(ReplicaIndex) -> bool,
) -> bool {
    let count_silent =
        |members: &BTreeSet<_>| members.iter().filter(|&&it| !has_answered(it)).count();
    let silent_count = count_silent(&membership.voters);
    silent_count == 0
        || silent_count + 2 <= get_quorum_size(membership)
        || needs_third_voter(membership) && silent_count + count_silent(&membership.witnesses) == 1
}

/// Yields the replicas and witnesses that vote in `next` and not in `current`.
pub(super) fn list_new_voters<'a>(
    current: &'a Membership,
    next: &'a Membership,
) -> impl Iterator<Item = &'a ReplicaIndex> {
    next.voters.difference(&current.voters).chain(next.witnesses.difference(&current.witnesses))
}

fn list_witnesses(membership: &Membership) -> impl Iterator<Item = ReplicaIndex> + Clone {
    membership.witnesses.iter().chain(&membership.excluded_witnesses).copied()
}

/// Returns why a leader may not append `new` after `old`, if it may not.
pub(super) fn find_change_error(
    old: &Configuration,
    new: &Configuration,
    replica_count: u8,
) -> Option<&'static str> {
    let (current, next) = match (&old.next, &new.next) {
        (Some(next), None) if *next == new.membership => return None,
        (None, Some(next)) if old.membership == new.membership => (&old.membership, next),
        _ => return Some("which skips the joint configuration of two memberships"),
    };
    let is_reused = |index: ReplicaIndex| {
        let number = u16::from(index.0);
        number >= next.index_count
            || number < current.index_count && !current.iter_members().any(|it| it == index)
    };
    // Witnesses take their indexes from the highest one downward.
    let is_witness_reused = |index: ReplicaIndex| {
        let number = u8::MAX - index.0;
        number >= next.witness_index_count
            || number < current.witness_index_count
                && !list_witnesses(current).any(|it| it == index)
    };
    let members = Vec::from_iter(next.iter_members().chain(list_witnesses(next)));
    if next.epoch != current.epoch + 1 {
        Some("which does not have the next epoch")
    } else if count_copies(next) < replica_count.into() || next.voters.len() < get_quorum_size(next)
    {
        Some("which has too few members")
    } else if members.len() > BTreeSet::from_iter(&members).len() {
        Some("which gives a member two roles")
    } else if next.index_count < current.index_count
        || next.witness_index_count < current.witness_index_count
        || next.index_count + u16::from(next.witness_index_count) > 1 << u8::BITS
        || next.iter_members().any(is_reused)
        || list_witnesses(next).any(is_witness_reused)
    {
        Some("which lets a member's index be used twice")
    } else {
        None
    }
}
