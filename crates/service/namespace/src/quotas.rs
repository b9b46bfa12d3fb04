//! What inodes count for quotas, and the records of [`Table::Quota`]. Leaders and the restore of a backup share it.

use flushline_protocol::{
    Attributes, Effect, FileKind, InodeId, LogPosition, Lsn, QuotaAmount, QuotaId, QuotaLimits,
    ShardId,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::key::{Key, Table};
use crate::projects::{find_stored_project, get_project};
use crate::value::{MalformedRecord, decode_attributes};

/// What one inode counts, and for whom.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct InodeUsage {
    uid: u32,
    gid: u32,
    project: Option<InodeId>,
    bytes: u64,
}

impl InodeUsage {
    fn new(attributes: &Attributes, project: Option<InodeId>) -> Self {
        let bytes = if attributes.kind == FileKind::File { attributes.size } else { 0 };
        Self { uid: attributes.uid, gid: attributes.gid, project, bytes }
    }

    /// Returns `None` for a hidden stripe.
    pub fn decode(id: InodeId, value: &[u8]) -> Result<Option<Self>, MalformedRecord> {
        if id.stripe_index() > 0 {
            return Ok(None);
        }
        Ok(Some(Self::new(&decode_attributes(id, value)?, find_stored_project(id, value)?)))
    }

    pub fn to_amount(self) -> QuotaAmount {
        QuotaAmount { inodes: 1, bytes: self.bytes.into() }
    }

    pub fn iter_quotas(self) -> impl Iterator<Item = QuotaId> {
        let project = self.project.map(QuotaId::Project);
        [QuotaId::User(self.uid), QuotaId::Group(self.gid)].into_iter().chain(project)
    }
}

/// How the effects of one call change the usage of `quota` on one shard.
#[derive(Clone, Copy)]
pub struct Charge {
    pub quota: QuotaId,
    pub added: QuotaAmount,
    pub removed: QuotaAmount,
}

pub type Charges = SmallVec<[Charge; 3]>;

/// Returns the inode whose usage `effect` may change.
#[inline]
pub fn find_charged_inode(effect: &Effect) -> Option<InodeId> {
    let id = match effect {
        Effect::CreateInode(inode) | Effect::UpdateInode(inode) => inode.attributes.id,
        Effect::DeleteInode(id) => *id,
        _ => return None,
    };
    (id.stripe_index() == 0).then_some(id)
}

/// Sums the changes of the inodes that pass `is_included`. `read_usage` returns an inode's usage before `effects`.
pub fn list_charges<E>(
    effects: &[Effect],
    is_included: impl Fn(InodeId) -> bool,
    mut read_usage: impl FnMut(InodeId) -> Result<Option<InodeUsage>, E>,
) -> Result<Charges, E> {
    let mut charges = Charges::new();
    for effect in effects {
        let Some(id) = find_charged_inode(effect).filter(|id| is_included(*id)) else { continue };
        let old = if let Effect::CreateInode(_) = effect { None } else { read_usage(id)? };
        let new = match effect {
            Effect::CreateInode(inode) | Effect::UpdateInode(inode) => {
                Some(InodeUsage::new(&inode.attributes, get_project(inode)))
            }
            _ => None,
        };
        if old == new {
            continue;
        }
        if let Some(usage) = old {
            for quota in usage.iter_quotas() {
                get_charge(&mut charges, quota).removed += usage.to_amount();
            }
        }
        if let Some(usage) = new {
            for quota in usage.iter_quotas() {
                get_charge(&mut charges, quota).added += usage.to_amount();
            }
        }
    }
    charges.retain(|charge| charge.added != charge.removed);
    Ok(charges)
}

fn get_charge(charges: &mut Charges, quota: QuotaId) -> &mut Charge {
    let index = charges.iter().position(|charge| charge.quota == quota).unwrap_or_else(|| {
        charges.push(Charge { quota, added: QuotaAmount::ZERO, removed: QuotaAmount::ZERO });
        charges.len() - 1
    });
    &mut charges[index]
}

/// The record under the key [`Table::Quota`] alone. A shard counts all its inodes while it knows any quota.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Accounting {
    /// The accounts that have an allowance.
    pub quota_count: u32,
    /// The entry that started the counting. An account of another epoch has no usage.
    pub epoch: Lsn,
    /// The accounts omit the inodes from this one on.
    pub first_uncounted: Option<InodeId>,
}

/// A shard's record for one user, group or project.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub epoch: Lsn,
    pub usage: QuotaAmount,
    pub allowance: Option<Allowance>,
}

/// The fields are those of the last [`flushline_protocol::QuotaGrant`] that the shard has adopted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    pub revision: LogPosition,
    pub limits: QuotaLimits,
    pub version: u64,
    /// It is 0 after a recall.
    pub amount: QuotaAmount,
}

/// A quota on [`flushline_protocol::QUOTA_SHARD`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Definition {
    pub revision: LogPosition,
    /// `None` while the shards remove the quota.
    pub limits: Option<QuotaLimits>,
    /// Until all shards have counted their inodes, they get no limits.
    pub is_counted: bool,
}

/// What [`flushline_protocol::QUOTA_SHARD`] has last heard from a shard, or has granted to it since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// That of the shard's report.
    pub position: LogPosition,
    pub revision: LogPosition,
    pub version: u64,
    pub allowance: QuotaAmount,
    pub usage: QuotaAmount,
}

/// A key of [`Table::Quota`]. The shares of a quota follow its definition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QuotaKey {
    Accounting,
    Account(QuotaId),
    Definition(QuotaId),
    Share(QuotaId, ShardId),
}

const ACCOUNT_TAG: u8 = b'a';
const DEFINITION_TAG: u8 = b'd';

impl QuotaKey {
    /// The prefix of all definitions and shares.
    pub fn build_definition_prefix() -> Key {
        Key::new(Table::Quota).with_bytes(&[DEFINITION_TAG])
    }

    pub fn encode(self) -> Key {
        let (tag, quota) = match self {
            Self::Accounting => return Key::new(Table::Quota),
            Self::Account(quota) => (ACCOUNT_TAG, quota),
            Self::Definition(quota) => (DEFINITION_TAG, quota),
            Self::Share(quota, shard) => {
                return Self::Definition(quota).encode().with_bytes(&shard.0.to_be_bytes());
            }
        };
        let (kind, number) = match quota {
            QuotaId::User(uid) => (0, uid.into()),
            QuotaId::Group(gid) => (1, gid.into()),
            QuotaId::Project(id) => (2, id.0),
        };
        let mut bytes = [Table::Quota as u8, tag, kind, 0, 0, 0, 0, 0, 0, 0, 0];
        bytes[3..].copy_from_slice(&number.to_be_bytes());
        Key::from(&bytes[..])
    }

    pub fn decode(key: &[u8]) -> Result<Self, MalformedRecord> {
        let [_, tag, kind, rest @ ..] = key else {
            return if key.len() == 1 { Ok(Self::Accounting) } else { Err(MalformedRecord) };
        };
        let (number, suffix) = rest.split_first_chunk().ok_or(MalformedRecord)?;
        let number = u64::from_be_bytes(*number);
        let quota = match (kind, u32::try_from(number)) {
            (0, Ok(uid)) => QuotaId::User(uid),
            (1, Ok(gid)) => QuotaId::Group(gid),
            (2, _) => QuotaId::Project(InodeId(number)),
            _ => return Err(MalformedRecord),
        };
        match (*tag, suffix) {
            (ACCOUNT_TAG, []) => Ok(Self::Account(quota)),
            (DEFINITION_TAG, []) => Ok(Self::Definition(quota)),
            (DEFINITION_TAG, &[high, low]) => {
                Ok(Self::Share(quota, ShardId(u16::from_be_bytes([high, low]))))
            }
            _ => Err(MalformedRecord),
        }
    }
}
