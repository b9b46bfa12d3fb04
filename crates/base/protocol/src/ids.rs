//! Identifiers and log positions.

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident($(#[$field_attribute:meta])* $integer:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, derive_more::Display)]
        pub struct $name($(#[$field_attribute])* pub $integer);
    };
}

define_id! {
    /// A Raft group, numbered from 0.
    ShardId(u16)
}
define_id! {
    /// A replica's slot within its shard, numbered from 0.
    ReplicaIndex(u8)
}
define_id! {
    /// A Raft term.
    Term(u64)
}
define_id! {
    /// A range of terms. An operator who abandons a history makes the shard start a later era, so
    /// that no term, and thus no log position, belongs to both histories.
    Era(u64)
}
define_id! {
    /// The index of a log entry. The first entry has LSN 1.
    Lsn(u64)
}
define_id! {
    /// A client session. The client chooses it and never reuses it.
    ClientId(#[serde(with = "crate::decimal")] u64)
}
define_id! {
    /// Numbers the requests of one client from 1, across all shards.
    Sequence(u64)
}
define_id! {
    /// An accepted connection. A driver never reuses one within the lifetime of a replica.
    ConnectionId(u64)
}
define_id! {
    /// The top 12 bits name the inode's home shard; the rest is its number there, from 1.
    InodeId(#[serde(with = "crate::decimal")] u64)
}

/// The number of shards that an [`InodeId`] can name.
pub const MAX_SHARD_COUNT: u16 = 1 << (64 - InodeId::NUMBER_BITS);

impl ShardId {
    /// The replica that wins an election among equal logs. It varies so that the leaders are spread.
    pub fn get_preferred_leader(self, replica_count: u8) -> ReplicaIndex {
        ReplicaIndex((self.0 % u16::from(replica_count)) as u8)
    }
}

impl ReplicaIndex {
    /// The index of a shard's witness with this number, counted from 0. Witnesses count down from the
    /// highest index, so that replacing them uses up none of the indexes that replicas get next.
    pub const fn from_witness_number(number: u8) -> Self {
        Self(u8::MAX - number)
    }
}

impl Era {
    /// Decimal, so that the last six digits of a term count the elections of its era.
    const TERM_COUNT: u64 = 1_000_000;

    pub fn first_term(self) -> Term {
        Term(self.0 * Self::TERM_COUNT)
    }
}

impl Term {
    pub fn era(self) -> Era {
        Era(self.0 / Era::TERM_COUNT)
    }
}

impl InodeId {
    pub const NUMBER_BITS: u32 = 52;
    pub const ROOT: Self = Self(1);

    pub const fn new(shard: ShardId, number: u64) -> Self {
        assert!(shard.0 < MAX_SHARD_COUNT && number >> Self::NUMBER_BITS == 0);
        Self((shard.0 as u64) << Self::NUMBER_BITS | number)
    }

    pub const fn shard(self) -> ShardId {
        ShardId((self.0 >> Self::NUMBER_BITS) as u16)
    }

    pub const fn number(self) -> u64 {
        self.0 & ((1 << Self::NUMBER_BITS) - 1)
    }
}

macro_rules! define_pair {
    (
        $(#[$attribute:meta])*
        $name:ident { $first:ident: $first_type:ty, $second:ident: $second_type:ty }, $format:literal
    ) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, derive_more::Display)]
        #[display($format, self.$first, self.$second)]
        pub struct $name {
            pub $first: $first_type,
            pub $second: $second_type,
        }
    };
}

define_pair! {
    /// One server process and its disk.
    ReplicaId { shard: ShardId, index: ReplicaIndex }, "s{}r{}"
}
define_pair! {
    /// A log entry. The order is Raft's "at least as up to date"; across terms it does not imply
    /// that the later log contains the earlier entry.
    LogPosition { term: Term, lsn: Lsn }, "{}:{}"
}
define_pair! {
    /// An operation. Every retry and replay carries the same id.
    RequestId { client: ClientId, sequence: Sequence }, "c{}#{}"
}
define_pair! {
    /// A cross-shard transaction, named by the saved prepare of its first participant.
    TransactionId { shard: ShardId, lsn: Lsn }, "t{}.{}"
}
