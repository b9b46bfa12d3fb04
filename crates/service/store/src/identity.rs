//! Whose disk this is.
//!
//! The superblock holds the identity, and so does the sector after the log. Recovery reads that copy
//! only if the superblock is unusable, and writes it again at every start.
//!
//! | Superblock | Copy | The disk is |
//! |---|---|---|
//! | own identity | not read | recovered |
//! | another identity, or none | not read | foreign |
//! | damaged or zero | own identity | corrupt, and may be formatted |
//! | zero, like the rest of the first [`BLANK_PREFIX_BYTES`] | zero | blank, and may be formatted |
//! | damaged or zero | anything else | foreign |

use std::fmt;

use flushline_device::BlockDevice;
use flushline_faults::Mutant;
use flushline_protocol::{ClusterId, ReplicaIndex, ShardId};
use serde::{Deserialize, Serialize};

use crate::encoding::{CHECKSUM_BYTES, append_checksum, verify_checksum};
use crate::manifest::Superblock;
use crate::upgrade::read_disk;
use crate::{StoreConfig, StoreError};

const MAGIC: [u8; 8] = *b"FLIDENT\0";
/// Precedes the identity on the disk of a witness, which has no store.
pub const WITNESS_MAGIC: [u8; 8] = *b"FLWITNS1";
/// The smallest sector, so that overwriting one is atomic.
pub const SECTOR_RECORD_BYTES: usize = 512;
/// Covers the signatures of partition tables and filesystems, many of which leave sector 0 zero.
pub const BLANK_PREFIX_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskIdentity {
    pub cluster: ClusterId,
    pub shard: ShardId,
    /// `None` on a bulk-loaded image, which belongs to the first member that opens it.
    pub member: Option<ReplicaIndex>,
}

/// What a disk holds that is not the opener's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ForeignContent {
    #[error("it belongs to {0}")]
    OtherOwner(DiskIdentity),
    #[error("it has format version 2, and was not part of this cluster's upgrade")]
    NoIdentity,
    #[error("it is not blank and has no intact identity")]
    Unknown,
    #[error("the sectors that would identify it cannot be read")]
    Unreadable,
}

impl fmt::Display for DiskIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.member {
            Some(member) => write!(formatter, "s{}r{member}", self.shard)?,
            None => write!(formatter, "shard {}", self.shard)?,
        }
        write!(formatter, " of cluster {}", self.cluster)
    }
}

impl DiskIdentity {
    /// Whether the member with this identity may use a disk that has `found`.
    pub fn may_use(self, found: Self) -> bool {
        Self { member: found.member.or(self.member), ..found } == self
    }

    /// Fails if the store of this member would refuse to format `device`. Writes nothing.
    pub fn check_erasure(
        self,
        device: &mut dyn BlockDevice,
        config: StoreConfig,
    ) -> Result<(), StoreError> {
        let config = StoreConfig { capacity_bytes: device.capacity_bytes(), ..config };
        read_disk(device, config, Some(self))
            .err()
            .filter(StoreError::forbids_format)
            .map_or(Ok(()), Err)
    }

    pub(crate) fn check_ownership(self, found: Option<Self>) -> Result<(), StoreError> {
        let found = found.ok_or(StoreError::Foreign(ForeignContent::NoIdentity))?;
        if self.may_use(found) || Mutant::ForeignDiskAccepted.is_active() {
            return Ok(());
        }
        Err(StoreError::Foreign(ForeignContent::OtherOwner(found)))
    }

    /// Returns the identity in the first 512 bytes of a disk, if they are intact.
    pub fn from_first_sector(sector: &[u8]) -> Option<Self> {
        match decode_sector(&WITNESS_MAGIC, sector) {
            Some(fields) => postcard::from_bytes(fields).ok(),
            None => Superblock::decode(sector).ok()?.identity,
        }
    }

    pub(crate) fn encode_copy(self) -> Vec<u8> {
        encode_sector(&MAGIC, &self)
    }

    pub(crate) fn decode_copy(sector: &[u8]) -> Option<Self> {
        postcard::from_bytes(decode_sector(&MAGIC, sector)?).ok()
    }
}

/// Returns `header`, `value`, zero padding and a checksum.
pub fn encode_sector(header: &[u8], value: &impl Serialize) -> Vec<u8> {
    let mut data = header.to_vec();
    postcard::to_io(value, &mut data).expect("writing to a vector cannot fail");
    data.resize(SECTOR_RECORD_BYTES - CHECKSUM_BYTES, 0);
    append_checksum(&mut data, 0, 0);
    data
}

/// Returns the bytes between `magic` and the checksum.
pub fn decode_sector<'a>(magic: &[u8], sector: &'a [u8]) -> Option<&'a [u8]> {
    verify_checksum(sector.get(..SECTOR_RECORD_BYTES)?, 0)?.strip_prefix(magic)
}

pub fn is_zeroed(data: &[u8]) -> bool {
    data.iter().all(|byte| *byte == 0)
}
