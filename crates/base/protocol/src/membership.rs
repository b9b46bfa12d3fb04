//! Who belongs to a cluster and to a shard, and which members form a quorum.

mod encoding;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{LogPosition, ReplicaIndex};

/// The most replicas that a shard may have, learners included.
pub const MAX_MEMBER_COUNT: usize = 16;
/// The most witnesses that a shard may have: two, and a successor for each.
pub const MAX_WITNESS_COUNT: usize = 4;
/// The most witnesses in a shard's lifetime. The other indexes remain for replicas.
pub const MAX_WITNESS_INDEX_COUNT: u8 = 127;

/// A random number that is drawn when a cluster is created. Text formats show 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, derive_more::Display)]
#[display("{_0:016x}")]
pub struct ClusterId(pub u64);

impl Serialize for ClusterId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            self.0.to_le_bytes().serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for ClusterId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return <[u8; 8]>::deserialize(deserializer).map(u64::from_le_bytes).map(Self);
        }
        let text = String::deserialize(deserializer)?;
        let number = u64::from_str_radix(&text, 16).ok().filter(|_| text.len() == 16);
        number.map(Self).ok_or_else(|| serde::de::Error::custom("expected 16 hexadecimal digits"))
    }
}

/// The members of one shard. Each replica is in exactly one of `voters`, `excluded` and `learners`, and
/// each witness in one of `witnesses` and `excluded_witnesses`.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Membership {
    /// The number of changes since the shard was created.
    pub epoch: u64,
    /// The only replicas whose votes and acknowledgements count.
    pub voters: BTreeSet<ReplicaIndex>,
    /// Former voters that stayed absent. They count toward the size of a quorum, so an exclusion
    /// never lowers the number of copies. The leader includes one again once it has caught up.
    pub excluded: BTreeSet<ReplicaIndex>,
    /// New replicas that are catching up, each with the member that it replaces when it is promoted.
    pub learners: BTreeMap<ReplicaIndex, Option<ReplicaIndex>>,
    /// How many indexes the shard has used for replicas, from 0 upward. None is used twice.
    pub index_count: u16,
    /// Members without data, each of which can be the third voter of a quorum.
    #[serde(default)]
    pub witnesses: BTreeSet<ReplicaIndex>,
    /// Witnesses that are new or stayed absent. The leader includes one once it responds.
    #[serde(default)]
    pub excluded_witnesses: BTreeSet<ReplicaIndex>,
    /// How many indexes the shard has used for witnesses, from 255 downward.
    #[serde(default)]
    pub witness_index_count: u8,
}

impl Membership {
    /// Returns the membership of a new shard.
    pub fn new(replica_count: u8) -> Self {
        let voters = (0..replica_count).map(ReplicaIndex).collect();
        Self { voters, index_count: replica_count.into(), ..Self::default() }
    }

    /// The number of replicas in the smallest quorum.
    pub fn quorum_size(&self) -> usize {
        (self.voters.len() + self.excluded.len()) / 2 + 1
    }

    /// Whether a quorum is two replicas and one more replica or witness. While a replica is excluded,
    /// both others are in every quorum, and a witness would add nothing.
    pub fn needs_third_voter(&self) -> bool {
        !self.witnesses.is_empty() && self.voters.len() == 3 && self.excluded.is_empty()
    }

    /// Whether the voters that satisfy `is_counted` include one replica of every quorum.
    pub fn has_replica_quorum(&self, is_counted: impl Fn(ReplicaIndex) -> bool) -> bool {
        count_matches(&self.voters, is_counted) >= self.quorum_size()
    }

    /// Whether the members that satisfy `is_counted` can commit an entry or elect a leader.
    pub fn has_quorum(&self, is_counted: impl Fn(ReplicaIndex) -> bool) -> bool {
        let replica_count = count_matches(&self.voters, &is_counted);
        replica_count > self.quorum_size()
            || replica_count == self.quorum_size()
                && (!self.needs_third_voter() || count_matches(&self.witnesses, is_counted) > 0)
    }

    /// Returns the lowest number of members that satisfy `is_counted` in any quorum.
    pub fn count_in_every_quorum(&self, is_counted: impl Fn(ReplicaIndex) -> bool) -> usize {
        let count_others = |members| count_matches(members, |index| !is_counted(index));
        let needs_counted_voter = self.needs_third_voter() && count_others(&self.witnesses) == 0;
        (self.quorum_size() + usize::from(needs_counted_voter))
            .saturating_sub(count_others(&self.voters))
    }

    /// Yields the replicas.
    pub fn iter_members(&self) -> impl Iterator<Item = ReplicaIndex> {
        self.voters.iter().chain(&self.excluded).chain(self.learners.keys()).copied()
    }

    pub fn iter_witnesses(&self) -> impl Iterator<Item = ReplicaIndex> {
        self.witnesses.iter().chain(&self.excluded_witnesses).copied()
    }

    pub fn is_witness(&self, index: ReplicaIndex) -> bool {
        self.witnesses.contains(&index) || self.excluded_witnesses.contains(&index)
    }

    /// Whether `index` is a replica or a witness.
    pub fn contains(&self, index: ReplicaIndex) -> bool {
        self.iter_members().any(|member| member == index) || self.is_witness(index)
    }

    /// Whether the shard has ever given `index` to a witness.
    pub fn is_witness_index(&self, index: ReplicaIndex) -> bool {
        u8::MAX - index.0 < self.witness_index_count
    }

    pub fn is_removed(&self, index: ReplicaIndex) -> bool {
        (u16::from(index.0) < self.index_count || self.is_witness_index(index))
            && !self.contains(index)
    }

    /// The index of the next new replica, unless the shard has used all 256.
    pub fn next_index(&self) -> Option<ReplicaIndex> {
        let index = u8::try_from(self.index_count).ok().map(ReplicaIndex);
        index.filter(|&index| !self.is_witness_index(index))
    }

    /// The index of the next new witness, unless the shard has used all that witnesses may have.
    pub fn next_witness_index(&self) -> Option<ReplicaIndex> {
        let index = u8::MAX - self.witness_index_count;
        (self.witness_index_count < MAX_WITNESS_INDEX_COUNT && u16::from(index) >= self.index_count)
            .then_some(ReplicaIndex(index))
    }
}

fn count_matches(
    members: &BTreeSet<ReplicaIndex>,
    is_match: impl Fn(ReplicaIndex) -> bool,
) -> usize {
    members.iter().filter(|&&member| is_match(member)).count()
}

impl fmt::Display for Membership {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let to_numbers =
            |members: &BTreeSet<ReplicaIndex>| Vec::from_iter(members.iter().map(|index| index.0));
        let learners = self.learners.keys().copied().collect();
        let [voters, excluded, learners] =
            [&self.voters, &self.excluded, &learners].map(to_numbers);
        write!(formatter, "voters {voters:?}, excluded {excluded:?}, learners {learners:?}")?;
        if self.witness_index_count > 0 {
            let [voting, excluded] = [&self.witnesses, &self.excluded_witnesses].map(to_numbers);
            write!(formatter, ", witnesses {voting:?}, excluded witnesses {excluded:?}")?;
        }
        Ok(())
    }
}

/// The content of a configuration entry. A replica uses the last one in its log, committed or not.
///
/// A change takes two entries. The first is *joint*: it has `next`, and a quorum must be one of both
/// memberships. The second follows once the first is committed. So `membership` has always been
/// committed, as the `next` of an earlier entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Configuration {
    /// 0:0 for the configuration of a new shard.
    pub position: LogPosition,
    pub membership: Membership,
    pub next: Option<Membership>,
}

impl Configuration {
    /// Returns the configuration of a new shard.
    pub fn new(replica_count: u8) -> Self {
        Self { membership: Membership::new(replica_count), ..Self::default() }
    }

    pub fn iter_memberships(&self) -> impl Iterator<Item = &Membership> {
        std::iter::once(&self.membership).chain(&self.next)
    }

    /// Whether the members that satisfy `is_counted` form a quorum of each membership.
    pub fn has_quorum(&self, is_counted: impl Fn(ReplicaIndex) -> bool) -> bool {
        self.iter_memberships().all(|membership| membership.has_quorum(&is_counted))
    }

    /// Like [`Self::has_quorum`], without the third voter that witnesses require.
    pub fn has_replica_quorum(&self, is_counted: impl Fn(ReplicaIndex) -> bool) -> bool {
        self.iter_memberships().all(|membership| membership.has_replica_quorum(&is_counted))
    }

    /// Whether `index` is a replica that votes.
    pub fn is_voter(&self, index: ReplicaIndex) -> bool {
        self.iter_memberships().any(|membership| membership.voters.contains(&index))
    }

    /// Lists the replicas.
    pub fn list_members(&self) -> BTreeSet<ReplicaIndex> {
        self.iter_memberships().flat_map(Membership::iter_members).collect()
    }

    pub fn list_witnesses(&self) -> BTreeSet<ReplicaIndex> {
        self.iter_memberships().flat_map(Membership::iter_witnesses).collect()
    }
}

/// A change that an operator or an agent asks of a shard's leader. The leader decides exclusions,
/// inclusions and promotions by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MembershipChange {
    /// `member` must be [`Membership::next_index`], so of two concurrent requests one is refused.
    /// Once the learner has caught up, one change makes it a voter and removes `replaces`.
    AddLearner { member: ReplicaIndex, replaces: Option<ReplicaIndex> },
    /// For a learner, cancels its addition. Refused if fewer voting and excluded replicas would
    /// remain than the shard was created with.
    Remove(ReplicaIndex),
    /// Stops counting the member in quorums until it has acknowledged this change, so that its disk
    /// may be erased. Refused unless every other copy is a voter that has caught up.
    Exclude(ReplicaIndex),
    /// The index must be [`Membership::next_witness_index`]. The witness is excluded until it responds.
    AddWitness(ReplicaIndex),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_in_every_quorum_equals_the_minimum_over_all_quorums() {
        let to_set =
            |indexes: &[u8]| BTreeSet::from_iter(indexes.iter().copied().map(ReplicaIndex));
        let is_in = |mask: u32| move |index: ReplicaIndex| mask & 1 << index.0 != 0;
        for (voters, excluded) in [(&[0, 1, 2][..], &[][..]), (&[0, 1], &[2]), (&[0, 1, 2, 3], &[])]
        {
            for witnesses in [&[][..], &[4], &[4, 5], &[4, 5, 6]] {
                let [voters, excluded, witnesses] = [voters, excluded, witnesses].map(to_set);
                let membership = Membership { voters, excluded, witnesses, ..Default::default() };
                for counted in 0..128 {
                    let quorums = (0..128).filter(|&mask| membership.has_quorum(is_in(mask)));
                    let expected = quorums.map(|mask| (mask & counted).count_ones() as usize).min();
                    let count = membership.count_in_every_quorum(is_in(counted));
                    assert_eq!(Some(count), expected, "{counted:#b} of {membership:?}");
                }
            }
        }
    }

    #[test]
    fn replicas_and_witnesses_never_share_an_index() {
        let mut membership = Membership { index_count: 254, ..Membership::new(3) };
        membership.witness_index_count = 1;
        assert_eq!(membership.next_index(), Some(ReplicaIndex(254)));
        assert_eq!(membership.next_witness_index(), Some(ReplicaIndex(254)));
        assert!(
            membership.is_removed(ReplicaIndex(255)) && !membership.is_removed(ReplicaIndex(254))
        );
        for (index_count, witness_index_count) in [(255, 1), (254, 2)] {
            let full = Membership { index_count, witness_index_count, ..Membership::new(3) };
            assert_eq!((full.next_index(), full.next_witness_index()), (None, None));
        }
    }
}
