//! The changes that lead from one membership to the next.

use flushline_protocol::{
    MAX_MEMBER_COUNT, MAX_WITNESS_COUNT, Membership, MembershipChange, ReplicaIndex,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MembershipError {
    #[error("this replica is not the serving leader")]
    NotServing,
    #[error("another membership change is in progress")]
    ChangeInProgress,
    #[error("{0} is not the next unused replica index of the shard")]
    NotNextIndex(ReplicaIndex),
    #[error("the shard already has {MAX_MEMBER_COUNT} members")]
    TooManyMembers,
    #[error("the shard has no voter or excluded member {0}")]
    UnknownMember(ReplicaIndex),
    #[error("a learner already replaces replica {0}")]
    AlreadyReplaced(ReplicaIndex),
    #[error("replica {0} leads the shard; transfer the leadership first")]
    RemovesLeader(ReplicaIndex),
    #[error("fewer than {0} copies would remain; add a replica first")]
    TooFewCopies(u8),
    #[error("the remaining voters that respond would not form a quorum")]
    NoQuorum,
    #[error("replica {0} is absent or has not caught up")]
    LaggingMember(ReplicaIndex),
    #[error("{0} is not the next unused witness index of the shard")]
    NotNextWitnessIndex(ReplicaIndex),
    #[error("the shard already has {MAX_WITNESS_COUNT} witnesses")]
    TooManyWitnesses,
    #[error("only a shard of 3 replicas can have witnesses, and this one has {0}")]
    WitnessesUnsupported(u8),
}

/// `replica_count` is the number of copies that the shard must keep.
pub fn apply_change(
    current: &Membership,
    change: MembershipChange,
    replica_count: u8,
) -> Result<Membership, MembershipError> {
    let mut next = current.clone();
    let check_holds_copy = |index| {
        let is_known = current.voters.contains(&index) || current.excluded.contains(&index);
        if is_known { Ok(()) } else { Err(MembershipError::UnknownMember(index)) }
    };
    match change {
        MembershipChange::AddLearner { member, replaces } => {
            if Some(member) != current.next_index() {
                return Err(MembershipError::NotNextIndex(member));
            }
            if current.iter_members().count() >= MAX_MEMBER_COUNT {
                return Err(MembershipError::TooManyMembers);
            }
            if let Some(replaced) = replaces {
                check_holds_copy(replaced)?;
                if current.learners.values().any(|other| *other == replaces) {
                    return Err(MembershipError::AlreadyReplaced(replaced));
                }
            }
            next.learners.insert(member, replaces);
            next.index_count += 1;
        }
        MembershipChange::AddWitness(member) => {
            if replica_count != 3 {
                return Err(MembershipError::WitnessesUnsupported(replica_count));
            }
            if Some(member) != current.next_witness_index() {
                return Err(MembershipError::NotNextWitnessIndex(member));
            }
            if current.iter_witnesses().count() >= MAX_WITNESS_COUNT {
                return Err(MembershipError::TooManyWitnesses);
            }
            next.excluded_witnesses.insert(member);
            next.witness_index_count += 1;
        }
        MembershipChange::Remove(member) if current.is_witness(member) => {
            next.witnesses.remove(&member);
            next.excluded_witnesses.remove(&member);
        }
        MembershipChange::Remove(member) => {
            if next.learners.remove(&member).is_none() {
                check_holds_copy(member)?;
                remove_copy(&mut next, member);
            }
            if next.voters.len() + next.excluded.len() < replica_count.into() {
                return Err(MembershipError::TooFewCopies(replica_count));
            }
        }
        MembershipChange::Exclude(member) => {
            if let Some(&other) = current.excluded.iter().find(|&&other| other != member) {
                return Err(MembershipError::LaggingMember(other));
            }
            if !current.learners.contains_key(&member) {
                check_holds_copy(member)?;
                next = exclude_voter(current, member);
            }
        }
    }
    Ok(next)
}

fn remove_copy(membership: &mut Membership, member: ReplicaIndex) {
    membership.voters.remove(&member);
    membership.excluded.remove(&member);
    for replaces in membership.learners.values_mut() {
        replaces.take_if(|replaced| *replaced == member);
    }
}

/// Makes a voter of a learner or of an excluded member.
pub fn promote_member(current: &Membership, member: ReplicaIndex) -> Membership {
    let mut next = current.clone();
    if let Some(Some(replaced)) = next.learners.remove(&member) {
        remove_copy(&mut next, replaced);
    }
    next.excluded.remove(&member);
    next.voters.insert(member);
    next
}

pub fn exclude_voter(current: &Membership, voter: ReplicaIndex) -> Membership {
    let mut next = current.clone();
    next.voters.remove(&voter);
    next.excluded.insert(voter);
    next
}

/// What `force-start` counts with: all replicas and no witness. The epoch exceeds that of any change
/// which was in progress.
pub fn include_all(current: &Membership) -> Membership {
    let mut next = Membership { epoch: current.epoch + 2, ..current.clone() };
    next.voters.append(&mut next.excluded);
    next.excluded_witnesses.append(&mut next.witnesses);
    next
}
