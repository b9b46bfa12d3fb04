//! Quorums and the changes between them. Nothing here uses the service's own quorum arithmetic.

use std::collections::BTreeSet;

use flushline_protocol::{Configuration, Membership, ReplicaIndex};
use smallvec::SmallVec;

/// An excluded member counts toward the size of a quorum, but is never part of one.
fn count_copies(membership: &Membership) -> usize {
    membership.voters.len() + membership.excluded.len()
}

pub(super) fn get_quorum_size(membership: &Membership) -> usize {
    count_copies(membership) / 2 + 1
}

/// Returns the highest value that a quorum of each membership of `configuration` has reached.
pub(super) fn find_quorum_value<T: Copy + Default + Ord>(
    configuration: &Configuration,
    get_value: impl Fn(ReplicaIndex) -> T,
) -> T {
    let find_value = |membership: &Membership| {
        let mut values: SmallVec<[T; 5]> =
            membership.voters.iter().copied().map(&get_value).collect();
        values.sort_unstable();
        values.into_iter().nth_back(get_quorum_size(membership) - 1).unwrap_or_default()
    };
    configuration.next.iter().map(find_value).fold(find_value(&configuration.membership), T::min)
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
        number >= next.index_count || (number < current.index_count && !current.contains(index))
    };
    if next.epoch != current.epoch + 1 {
        Some("which does not have the next epoch")
    } else if count_copies(next) < replica_count.into() || next.voters.len() < get_quorum_size(next)
    {
        Some("which has too few members")
    } else if next.iter_members().count() > BTreeSet::from_iter(next.iter_members()).len() {
        Some("which gives a member two roles")
    } else if next.index_count < current.index_count || next.iter_members().any(is_reused) {
        Some("which lets a member's index be used twice")
    } else {
        None
    }
}
