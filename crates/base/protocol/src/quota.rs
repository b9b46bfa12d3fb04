//! Quotas, which `docs/spec/quotas.md` specifies.

use serde::{Deserialize, Serialize};

use crate::{InodeId, LogPosition, ShardId, Term};

/// The shard that stores the limits and grants the allowances.
pub const QUOTA_SHARD: ShardId = ShardId(0);
/// The extended attribute that names the project of an inode, as 8 little-endian bytes.
pub const PROJECT_XATTR: &[u8] = b"system.project";
/// Follows those bytes while the entries of a directory get its project. No rename can move one of them then.
pub const PROJECT_ASSIGNMENT_SUFFIX: &[u8] = b"?";
pub const MAX_QUOTA_COUNT: usize = 16_384;
/// The most quotas that one call lists or measures.
pub const MAX_QUOTAS_PER_CALL: usize = 1024;

/// Returns the project in a `value` of [`PROJECT_XATTR`], and whether [`PROJECT_ASSIGNMENT_SUFFIX`] follows it.
pub fn decode_project_xattr(value: &[u8]) -> Option<(InodeId, bool)> {
    let (number, suffix) = value.split_first_chunk()?;
    let is_assigning = suffix == PROJECT_ASSIGNMENT_SUFFIX;
    (is_assigning || suffix.is_empty())
        .then(|| (InodeId(u64::from_le_bytes(*number)), is_assigning))
}

/// Whose inodes a quota counts.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    derive_more::Display,
)]
pub enum QuotaId {
    #[display("user {_0}")]
    User(u32),
    #[display("group {_0}")]
    Group(u32),
    /// By convention, the id of the project's top directory.
    #[display("project {_0}")]
    Project(InodeId),
}

/// `None` is unlimited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct QuotaLimits {
    pub inodes: Option<u64>,
    pub bytes: Option<u64>,
}

/// A usage, an allowance or a change of one. The sizes of three files can exceed 64 bits.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, derive_more::AddAssign,
)]
pub struct QuotaAmount {
    pub inodes: u128,
    pub bytes: u128,
}

impl QuotaAmount {
    pub const ZERO: Self = Self { inodes: 0, bytes: 0 };

    /// Applies `combine` to the inodes and to the bytes.
    pub fn combine_with(self, other: Self, combine: impl Fn(u128, u128) -> u128) -> Self {
        Self { inodes: combine(self.inodes, other.inodes), bytes: combine(self.bytes, other.bytes) }
    }

    pub fn saturating_sub(self, other: Self) -> Self {
        self.combine_with(other, u128::saturating_sub)
    }

    pub fn fits_in(self, other: Self) -> bool {
        self.inodes <= other.inodes && self.bytes <= other.bytes
    }
}

impl std::ops::Add for QuotaAmount {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine_with(other, u128::saturating_add)
    }
}

impl std::iter::Sum for QuotaAmount {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        amounts.fold(Self::ZERO, |sum, amount| sum + amount)
    }
}

impl QuotaLimits {
    /// An absent limit becomes 0, like the amounts that [`Self::select_limited`] returns.
    pub fn to_amount(self) -> QuotaAmount {
        QuotaAmount {
            inodes: self.inodes.unwrap_or(0).into(),
            bytes: self.bytes.unwrap_or(0).into(),
        }
    }

    /// Returns `amount` with 0 for each part that has no limit.
    pub fn select_limited(self, amount: QuotaAmount) -> QuotaAmount {
        QuotaAmount {
            inodes: self.inodes.map_or(0, |_| amount.inodes),
            bytes: self.bytes.map_or(0, |_| amount.bytes),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct QuotaStatus {
    pub quota: QuotaId,
    /// `None` while the shards remove the quota.
    pub limits: Option<QuotaLimits>,
    /// Whether every shard has counted its inodes and obeys `limits`.
    pub is_enforced: bool,
}

/// Names a demand or a round among all that the leaders of one shard start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct QuotaTicket {
    pub term: Term,
    pub number: u64,
}

/// From [`QUOTA_SHARD`] to a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaGrant {
    pub quota: QuotaId,
    /// A saved entry of the sender whose state has these values.
    pub position: LogPosition,
    /// The entry that set `limits`. A new revision voids the allowance.
    pub revision: LogPosition,
    /// `None` removes the quota.
    pub limits: Option<QuotaLimits>,
    /// Counts the allowances of the receiver, which adopts each only once.
    pub version: u64,
    pub allowance: QuotaAmount,
    pub purpose: GrantPurpose,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GrantPurpose {
    /// The receiver returns its allowance and reports its usage.
    Recall(QuotaTicket),
    /// Answers a demand. `remainder` is the limit less the usage that the other shards had after the demand.
    Answer { demand: QuotaTicket, remainder: Option<QuotaAmount> },
}

/// From a shard to [`QUOTA_SHARD`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaReport {
    pub quota: QuotaId,
    /// A saved entry of the sender whose state has these values.
    pub position: LogPosition,
    pub revision: LogPosition,
    pub version: u64,
    pub allowance: QuotaAmount,
    /// It includes the charges of the sender's prepared transactions.
    pub usage: QuotaAmount,
    pub purpose: ReportPurpose,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReportPurpose {
    /// Answers a recall.
    Return(QuotaTicket),
    /// A call waits for an allowance of at least this amount.
    Demand(QuotaTicket, QuotaAmount),
}

/// Any of these may be lost, repeated or reordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QuotaMessage {
    Grant(QuotaGrant),
    Report(QuotaReport),
}

impl QuotaMessage {
    pub fn position(&self) -> LogPosition {
        match self {
            Self::Grant(grant) => grant.position,
            Self::Report(report) => report.position,
        }
    }
}
