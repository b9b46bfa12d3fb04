//! Who belongs to a cluster and to a shard, and which members form a quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{LogPosition, ReplicaIndex};

/// The most members that a shard may have, learners included.
pub const MAX_MEMBER_COUNT: usize = 16;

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

/// The members of one shard. Each is in exactly one of `voters`, `excluded` and `learners`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership {
    /// The number of changes since the shard was created.
    pub epoch: u64,
    /// The only members whose votes and acknowledgements count.
    pub voters: BTreeSet<ReplicaIndex>,
    /// Former voters that stayed absent. They count toward the size of a quorum, so an exclusion
    /// never lowers the number of copies. The leader includes one again once it has caught up.
    pub excluded: BTreeSet<ReplicaIndex>,
    /// New members that are catching up, each with the member that it replaces when it is promoted.
    pub learners: BTreeMap<ReplicaIndex, Option<ReplicaIndex>>,
    /// How many indexes the shard has used. None is used twice.
    pub index_count: u16,
}

impl Membership {
    /// Returns the membership of a new shard.
    pub fn new(replica_count: u8) -> Self {
        let voters = (0..replica_count).map(ReplicaIndex).collect();
        Self { voters, index_count: replica_count.into(), ..Self::default() }
    }

    /// The number of voters that form a quorum.
    pub fn quorum_size(&self) -> usize {
        (self.voters.len() + self.excluded.len()) / 2 + 1
    }

    /// Whether the voters that satisfy `is_counted` form a quorum.
    pub fn has_quorum(&self, is_counted: impl Fn(ReplicaIndex) -> bool) -> bool {
        self.voters.iter().filter(|&&voter| is_counted(voter)).count() >= self.quorum_size()
    }

    pub fn iter_members(&self) -> impl Iterator<Item = ReplicaIndex> {
        self.voters.iter().chain(&self.excluded).chain(self.learners.keys()).copied()
    }

    pub fn contains(&self, index: ReplicaIndex) -> bool {
        self.iter_members().any(|member| member == index)
    }

    pub fn is_removed(&self, index: ReplicaIndex) -> bool {
        u16::from(index.0) < self.index_count && !self.contains(index)
    }

    /// The index of the next new member, unless the shard has used all 256.
    pub fn next_index(&self) -> Option<ReplicaIndex> {
        u8::try_from(self.index_count).ok().map(ReplicaIndex)
    }
}

impl fmt::Display for Membership {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let learners = self.learners.keys().copied().collect();
        let [voters, excluded, learners] = [&self.voters, &self.excluded, &learners]
            .map(|members| Vec::from_iter(members.iter().map(|index| index.0)));
        write!(formatter, "voters {voters:?}, excluded {excluded:?}, learners {learners:?}")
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

    pub fn is_voter(&self, index: ReplicaIndex) -> bool {
        self.iter_memberships().any(|membership| membership.voters.contains(&index))
    }

    pub fn list_members(&self) -> BTreeSet<ReplicaIndex> {
        self.iter_memberships().flat_map(Membership::iter_members).collect()
    }
}

/// A change that an operator or an agent asks of a shard's leader. The leader decides exclusions,
/// inclusions and promotions by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MembershipChange {
    /// `member` must be [`Membership::next_index`], so of two concurrent requests one is refused.
    /// Once the learner has caught up, one change makes it a voter and removes `replaces`.
    AddLearner { member: ReplicaIndex, replaces: Option<ReplicaIndex> },
    /// For a learner, cancels its addition. Refused if fewer voters and excluded members would
    /// remain than the shard was created with.
    Remove(ReplicaIndex),
    /// Stops counting the member in quorums until it has acknowledged this change, so that its disk
    /// may be erased. Refused unless every other copy is a voter that has caught up.
    Exclude(ReplicaIndex),
}
