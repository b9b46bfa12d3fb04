//! The superblock and the manifest that it points to.
//!
//! The superblock fits in the smallest sector, so overwriting it is atomic, and an invalid one is
//! always corruption. A second copy would let recovery fall back silently to reused space.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use flushline_protocol::{Configuration, EntrySample, KeyRange, LogPosition};
use flushline_random::derive_seed;
use serde::{Deserialize, Serialize};

use crate::cache::BlockSet;
use crate::encoding::{append_checksum, verify_checksum};
use crate::frame::{FrameLink, Ring};
use crate::identity::{decode_sector, encode_sector};
use crate::space::{ALIGNMENT_BYTES, Allocator, Extent};
use crate::start_ids::StartIds;
use crate::table::Run;
use crate::{DiskIdentity, HardState, StoreConfig, StoreError};

const MAGIC: [u8; 8] = *b"FLSTORE\0";
/// Version 6 has fewer kinds of records. Version 5 logs single entries instead of ranges. Version 4 has no start ids and no fragmented tables. Version 3 lacks the watermark, and its log has no invalidations.
const FORMAT_VERSION: u32 = 7;
/// Only offline tools open a disk of this version. It lacks the identity and the configuration.
const VERSION_WITHOUT_IDENTITY: u32 = 2;
/// A manifest of an earlier version ends before the newer fields, which are decoded from these.
const ABSENT_FIELDS: [u8; 16] = [0; 16];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Superblock {
    pub ring: Ring,
    pub incarnation: u64,
    /// `None` stands for the empty manifest, so that formatting takes a single write.
    pub manifest: Option<Arc<Extent>>,
    /// `None` in format version 2, whose padding starts here.
    pub identity: Option<DiskIdentity>,
    /// The watermark: the log is flushed at least up to here. Before format version 4 the padding
    /// starts here, and decodes as 0.
    pub flushed_offset: u64,
    /// Before format version 5 the padding starts here.
    pub start_ids: StartIds,
}

impl Superblock {
    pub const CORRUPT: StoreError = StoreError::Corrupt { structure: "superblock", offset: 0 };

    pub fn new(config: &StoreConfig, nonce: u64, incarnation: u64) -> Self {
        let ring = Ring { size_bytes: config.log_bytes, nonce: derive_seed(nonce, incarnation) };
        assert!(ring.has_valid_size(), "log_bytes must be a multiple of 4 KiB from 2 MiB to 1 GiB");
        Self { ring, incarnation, ..Self::default() }
    }

    pub fn encode(&self) -> Vec<u8> {
        let version = self.identity.map_or(VERSION_WITHOUT_IDENTITY, |_| FORMAT_VERSION);
        encode_sector(&[&MAGIC[..], &version.to_le_bytes()].concat(), self)
    }

    pub fn decode(sector: &[u8]) -> Result<Self, StoreError> {
        let content = decode_sector(&MAGIC, sector);
        let (version, fields) = content.and_then(<[u8]>::split_first_chunk).ok_or(Self::CORRUPT)?;
        let found = u32::from_le_bytes(*version);
        if !(VERSION_WITHOUT_IDENTITY..=FORMAT_VERSION).contains(&found) {
            return Err(StoreError::UnsupportedVersion { found, supported: FORMAT_VERSION });
        }
        let superblock = postcard::from_bytes::<Self>(fields).ok();
        superblock.filter(|superblock| superblock.ring.has_valid_size()).ok_or(Self::CORRUPT)
    }

    /// Returns an allocator in which exactly `manifest` and its tables are in use.
    pub fn build_allocator(&self, manifest: &Manifest, config: &StoreConfig) -> Allocator {
        let tables = manifest.runs.iter().flat_map(|run| &run.tables);
        let extents = tables.map(|table| &table.extent).chain(&self.manifest).cloned().collect();
        let seed = derive_seed(self.ring.nonce, self.incarnation);
        let identity_bytes = self.identity.map_or(0, |_| ALIGNMENT_BYTES);
        Allocator::new(
            self.ring.end_disk_offset() + identity_bytes..config.capacity_bytes,
            config,
            seed,
            extents,
        )
    }
}

/// Where recovery starts to read the log, and the state that it applies the frames to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogStart {
    pub link: FrameLink,
    pub base: LogPosition,
    /// The frames up to this offset are flushed before the manifest is committed.
    pub min_end_offset: u64,
    /// As of `min_end_offset`.
    pub hard_state: HardState,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Manifest {
    pub log_start: LogStart,
    /// The applied position of `runs`.
    pub checkpoint: LogPosition,
    pub runs: Vec<Arc<Run>>,
    /// As of `checkpoint`. `None` while the shard has the members with which it was created.
    pub configuration: Option<Configuration>,
    /// See the fields of `Tree`.
    pub dropped_blocks: BlockSet,
    pub delete_count: u64,
    /// Replaces `log_start` if the log that is retained only for followers is damaged.
    pub fallback_log_start: Option<LogStart>,
    /// These must be repaired. Those after an empty range lack records, but have no wrong ones.
    pub suspect_ranges: Vec<KeyRange>,
    /// See `Log::base_samples`. They are stored after the `FragmentMap`.
    #[serde(skip)]
    pub base_samples: Vec<EntrySample>,
    /// Of the entries up to `checkpoint`. It is stored after `base_samples`.
    #[serde(skip)]
    pub operation_bound: crate::OperationBound,
}

/// Has only the serialized fields, whose meaning the golden files pin by this form.
impl std::fmt::Debug for Manifest {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (formatter.debug_struct("Manifest"))
            .field("log_start", &self.log_start)
            .field("checkpoint", &self.checkpoint)
            .field("runs", &self.runs)
            .field("configuration", &self.configuration)
            .field("dropped_blocks", &self.dropped_blocks)
            .field("delete_count", &self.delete_count)
            .field("fallback_log_start", &self.fallback_log_start)
            .field("suspect_ranges", &self.suspect_ranges)
            .finish()
    }
}

/// Follows the manifest: `Extent::fragments` by extent id, for the tables that have any.
type FragmentMap = BTreeMap<u64, Vec<Range<u64>>>;

impl Manifest {
    /// Returns a new extent and the bytes to write to it.
    pub fn encode(&self, allocator: &mut Allocator) -> Result<(Arc<Extent>, Vec<u8>), StoreError> {
        let extents = self.runs.iter().flat_map(|run| &run.tables).map(|table| &table.extent);
        let fragments: FragmentMap = extents
            .filter(|extent| !extent.fragments.is_empty())
            .map(|extent| (extent.id, extent.fragments.clone()))
            .collect();
        let mut data =
            postcard::to_stdvec(&(self, fragments, &self.base_samples, self.operation_bound))
                .expect("writing to a vector cannot fail");
        let id = allocator.generate_id();
        append_checksum(&mut data, 0, id);
        Ok((allocator.allocate_manifest(id, data.len())?, data))
    }

    /// Returns the encoded size of the elements of `base_samples`, and of `operation_bound`.
    pub fn count_sample_bytes(&self) -> u64 {
        let encodings = self.base_samples.iter().flat_map(postcard::to_stdvec);
        let encodings = encodings.chain(postcard::to_stdvec(&self.operation_bound));
        encodings.map(|encoding| encoding.len() as u64).sum()
    }

    pub fn decode(data: &[u8], extent: &Extent) -> Result<Self, StoreError> {
        data.get(..extent.length as usize)
            .and_then(|data| verify_checksum(data, extent.id))
            .and_then(|content| {
                postcard::from_bytes::<(Self, FragmentMap, _, _)>(
                    &[content, &ABSENT_FIELDS].concat(),
                )
                .ok()
            })
            .and_then(|(manifest, fragments, base_samples, operation_bound)| {
                Self { base_samples, operation_bound, ..manifest }.attach_fragments(fragments)
            })
            .filter(|manifest| {
                let mut runs = manifest.runs.iter().rev().enumerate();
                runs.all(|(older_count, run)| run.input_count <= older_count)
            })
            .ok_or(StoreError::Corrupt { structure: "manifest", offset: extent.offset })
    }

    /// Returns `None` if the fragments of a table do not add up to its length.
    fn attach_fragments(mut self, mut fragment_map: FragmentMap) -> Option<Self> {
        for table in self.runs.iter_mut().flat_map(|run| &mut Arc::make_mut(run).tables) {
            if let Some(fragments) = fragment_map.remove(&table.extent.id) {
                let size_bytes = fragments.iter().try_fold(0u64, |size_bytes, range| {
                    size_bytes.checked_add(range.end.checked_sub(range.start)?)
                });
                size_bytes.filter(|size_bytes| *size_bytes == table.extent.padded_bytes())?;
                Arc::make_mut(&mut table.extent).fragments = fragments;
            }
        }
        Some(self)
    }
}
