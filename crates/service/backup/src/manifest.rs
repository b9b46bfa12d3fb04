//! The file that describes a backup. It is written last, so only a complete backup has one.

use flushline_protocol::{LogPosition, MAX_SHARD_COUNT, ShardId, codec, decimal};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Covers the manifest and the shard files.
/// Version 2 may have overflow records of extended attributes.
pub const FORMAT_VERSION: u32 = 2;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    /// The cluster that was backed up. A restored one gets another id.
    #[serde(with = "decimal")]
    pub cluster_id: u64,
    /// The wall time of the cut, for the operator. No decision depends on it.
    pub unix_time_s: u64,
    pub replica_count: u8,
    pub capacity_bytes: u64,
    /// Every shard, in order.
    pub shards: Vec<ShardSummary>,
}

/// Identifies the content of one shard file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShardSummary {
    pub shard: ShardId,
    pub cut: LogPosition,
    pub record_count: u64,
    pub size_bytes: u64,
    /// That of the last frame, which covers all earlier ones.
    #[serde(with = "decimal")]
    pub checksum: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum ManifestError {
    #[error("the manifest is damaged: {0}")]
    Malformed(#[from] serde_json::Error),
    #[error(
        "the backup has format version {0}, and this release reads versions 1 to {FORMAT_VERSION}"
    )]
    UnknownVersion(u32),
    #[error("the manifest is damaged: its checksum does not match")]
    WrongChecksum,
    #[error(
        "the manifest must list 1, 3 or 5 replicas, and 1 to {MAX_SHARD_COUNT} shards in order"
    )]
    InvalidCluster,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ManifestFile {
    version: u32,
    backup: Manifest,
    #[serde(with = "decimal")]
    checksum: u64,
}

#[derive(Deserialize)]
struct VersionField {
    version: u32,
}

impl Manifest {
    pub fn to_json(&self) -> String {
        let (backup, checksum) = (self.clone(), self.compute_checksum());
        let file = ManifestFile { version: FORMAT_VERSION, backup, checksum };
        serde_json::to_string_pretty(&file).expect("a manifest has only string keys") + "\n"
    }

    pub fn from_json(json: &[u8]) -> Result<Self, ManifestError> {
        let VersionField { version } = serde_json::from_slice(json)?;
        if !(1..=FORMAT_VERSION).contains(&version) {
            return Err(ManifestError::UnknownVersion(version));
        }
        let ManifestFile { backup, checksum, .. } = serde_json::from_slice(json)?;
        if checksum != backup.compute_checksum() {
            return Err(ManifestError::WrongChecksum);
        }
        let is_valid = matches!(backup.replica_count, 1 | 3 | 5)
            && (1..=MAX_SHARD_COUNT.into()).contains(&backup.shards.len())
            && backup.shards.iter().zip(0..).all(|(summary, index)| summary.shard.0 == index);
        is_valid.then_some(backup).ok_or(ManifestError::InvalidCluster)
    }

    pub fn count_records(&self) -> u64 {
        self.shards.iter().map(|summary| summary.record_count).fold(0, u64::saturating_add)
    }

    pub fn count_bytes(&self) -> u64 {
        self.shards.iter().map(|summary| summary.size_bytes).fold(0, u64::saturating_add)
    }

    /// Covers the values and not their JSON text, which a tool may reformat.
    fn compute_checksum(&self) -> u64 {
        xxh3_64(&codec::encode(self))
    }
}
