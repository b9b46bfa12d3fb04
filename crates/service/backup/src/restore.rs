//! Writes the disk of a new cluster from the file of one shard, in one pass and in bounded memory.
//!
//! On the way it completes the transactions that were in doubt at the cut, closes every handle, and
//! raises the next inode number. The disk has no session, transaction or log entry.

use std::collections::BTreeMap;
use std::io::Read;

use flushline_device::BlockDevice;
use flushline_faults::Mutant;
use flushline_namespace::effects::{count_created_inodes, encode_effect};
use flushline_namespace::key::{Key, Table, decode_consumer, decode_integer, is_xattrs_key};
use flushline_namespace::overflow::{decode_pairs, find_overflow_bytes};
use flushline_namespace::value::{
    MalformedRecord, decode_counter, decode_inode, encode_counters, encode_inode,
};
use flushline_protocol::codec::{self, DecodeError};
use flushline_protocol::{
    ChangelogPosition, ClusterId, Consumer, Effect, Inode, InodeId, Lsn, MAX_CONSUMER_COUNT, Name,
    RecordPage,
};
use flushline_store::{BulkLoader, StoreConfig, StoreError, TableBatch};

use crate::restore_quotas::QuotaRestorer;
use crate::shard_file::ShardFileReader;
use crate::{ShardFileError, ShardSummary};

/// The original cluster goes on granting ids after the cut, and other systems may have stored them.
/// At a million ids per second, one shard needs 50 days for this many.
pub const SKIPPED_INODE_NUMBERS: u64 = 1 << 42;

/// Above the size of any key or value in the namespace.
const MAX_KEY_BYTES: usize = 1 << 9;
const MAX_VALUE_BYTES: usize = 1 << 16;
/// The tables that are built in memory before they are written.
const TABLES_PER_BATCH: usize = 8;

#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error(transparent)]
    File(#[from] ShardFileError),
    #[error("the file has correct checksums, but a record that no shard can hold")]
    Malformed(#[from] MalformedRecord),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl From<DecodeError> for RestoreError {
    fn from(error: DecodeError) -> Self {
        Self::Malformed(error.into())
    }
}

/// Returns the capacity of `config`, or a larger one if the file of `summary` may not fit in it with
/// space left to work. The log and the reserve of a full shard hold records too.
pub fn compute_restore_capacity(summary: ShardSummary, config: StoreConfig) -> u64 {
    let block_bytes = summary.size_bytes.saturating_mul(5) / 4;
    // An index record and a footer for each block, and the alignment of each table.
    let overhead_bytes = [(config.block_bytes, 64), (config.table_bytes, 8192)]
        .map(|(unit_bytes, overhead)| (block_bytes / unit_bytes as u64).saturating_mul(overhead));
    let required_bytes =
        overhead_bytes.into_iter().fold(block_bytes + 2 * config.log_bytes, u64::saturating_add);
    config.capacity_bytes.max(required_bytes >> 20 << 20)
}

/// Verifies `input`, and returns the first inode number that its restored shard grants.
pub fn compute_first_inode_number(
    input: impl Read,
    summary: ShardSummary,
) -> Result<u64, RestoreError> {
    let mut reader = ShardFileReader::open(input, summary)?;
    let (counter_key, mut next_number) = (Key::new(Table::NextNumber).to_vec(), None);
    // The first frame has the effects of the transactions in doubt.
    reader.read_frame()?;
    while let Some(frame) = reader.read_frame()? {
        RecordPage(frame.into()).visit_records(|key, value| {
            if key == counter_key {
                next_number = Some(decode_counter(Some(value))?);
            }
            Ok::<_, RestoreError>(())
        })?;
    }
    Ok(next_number.and_then(skip_inode_numbers).ok_or(MalformedRecord)?)
}

/// Formats `device` for `cluster` with the content of `input`, which must match `summary`. Equal
/// arguments give equal disks. After an error, `device` has no superblock.
pub fn restore_shard(
    input: impl Read,
    summary: ShardSummary,
    device: &mut dyn BlockDevice,
    config: StoreConfig,
    cluster: ClusterId,
) -> Result<(), RestoreError> {
    let mut reader = ShardFileReader::open(input, summary)?;
    let mut restorer = Restorer {
        disk: DiskWriter {
            loader: BulkLoader::new(device, config, cluster, summary.shard),
            batch: TableBatch::new(config, cluster, 0),
            batch_index: 0,
            batch_bytes: 0,
            config,
            cluster,
        },
        effects: BTreeMap::new(),
        last_key: Vec::new(),
        next_number: None,
        inode_count: None,
        inode_count_change: 0,
        consumers: Vec::new(),
        quotas: QuotaRestorer::default(),
        inode_with_stub: None,
    };
    for effect in codec::decode::<Vec<Effect>>(&reader.read_frame()?.ok_or(MalformedRecord)?)? {
        restorer.inode_count_change += count_created_inodes(&effect);
        restorer.effects.entry(Key::for_effect(&effect).to_vec()).or_default().push(effect);
    }
    while let Some(frame) = reader.read_frame()? {
        RecordPage(frame.into()).visit_records(|key, value| restorer.add_record(key, value))?;
    }
    restorer.finish_disk()
}

struct Restorer<'a> {
    disk: DiskWriter<'a>,
    /// By the key that they change. All are above `last_key`.
    effects: BTreeMap<Vec<u8>, Vec<Effect>>,
    last_key: Vec<u8>,
    next_number: Option<u64>,
    inode_count: Option<u64>,
    inode_count_change: i64,
    consumers: Vec<Name>,
    quotas: QuotaRestorer,
    /// The last written inode, if an overflow record belongs to it.
    inode_with_stub: Option<InodeId>,
}

impl Restorer<'_> {
    fn add_record(&mut self, key: &[u8], value: &[u8]) -> Result<(), RestoreError> {
        if *key <= *self.last_key {
            return Err(MalformedRecord.into());
        }
        key.clone_into(&mut self.last_key);
        while let Some(entry) = self.effects.first_entry().filter(|entry| **entry.key() <= *key) {
            let (changed_key, effects) = entry.remove_entry();
            if changed_key == key {
                return self.apply_effects(key, Some(value.to_vec()), &effects);
            }
            self.apply_effects(&changed_key, None, &effects)?;
        }
        self.write_record(key, value)
    }

    fn apply_effects(
        &mut self,
        key: &[u8],
        mut value: Option<Vec<u8>>,
        effects: &[Effect],
    ) -> Result<(), RestoreError> {
        for effect in effects {
            let (mut buffer, read_value) = (Vec::new(), || Ok(value.as_deref()));
            let exists = encode_effect::<MalformedRecord>(effect, read_value, &mut buffer)?;
            value = exists.then_some(buffer);
        }
        value.map_or(Ok(()), |value| self.write_record(key, &value))
    }

    fn write_record(&mut self, key: &[u8], value: &[u8]) -> Result<(), RestoreError> {
        let is_in = |table: Table| key[0] == table as u8;
        if key.len() > MAX_KEY_BYTES || value.len() > MAX_VALUE_BYTES {
            return Err(MalformedRecord.into());
        } else if is_xattrs_key(key) {
            decode_pairs(value)?;
            if self.inode_with_stub == Some(InodeId(decode_integer(key, 0)?)) {
                self.disk.add_record(key, value)?;
            }
        } else if is_in(Table::Inode) {
            self.write_closed_inode(key, value)?;
        } else if is_in(Table::Entry) || is_in(Table::Parent) {
            self.disk.add_record(key, value)?;
        } else if is_in(Table::NextNumber) {
            self.next_number = Some(decode_counter(Some(value))?);
        } else if is_in(Table::InodeCount) {
            self.inode_count = Some(decode_counter(Some(value))?);
        } else if is_in(Table::ChangelogConsumer) && self.consumers.len() < MAX_CONSUMER_COUNT {
            self.consumers.push(decode_consumer(key)?.into());
        } else if is_in(Table::Quota) {
            self.quotas.add_record(key, value)?;
        } else {
            return Err(MalformedRecord.into());
        }
        Ok(())
    }

    /// Writes the inode as the close of its last handle would leave it.
    fn write_closed_inode(&mut self, key: &[u8], value: &[u8]) -> Result<(), RestoreError> {
        let inode = decode_inode(InodeId(decode_integer(key, 0)?), value)?;
        self.inode_with_stub = find_overflow_bytes(&inode).map(|_| inode.attributes.id);
        if inode.open_count == 0 || inode.attributes.link_count > 0 {
            self.quotas.add_inode(inode.attributes.id, value)?;
        }
        if inode.open_count == 0 || Mutant::RestoreKeepsOrphans.is_active() {
            self.disk.add_record(key, value)?;
        } else if inode.attributes.link_count == 0 {
            self.inode_count_change -= 1;
            self.inode_with_stub = None;
        } else {
            let mut value = Vec::new();
            encode_inode(&Inode { open_count: 0, ..inode }, &mut value);
            self.disk.add_record(key, &value)?;
        }
        Ok(())
    }

    /// The counters follow every namespace record, so all effects are applied by now.
    fn finish_disk(mut self) -> Result<(), RestoreError> {
        let next_number = self.next_number.and_then(skip_inode_numbers).ok_or(MalformedRecord)?;
        let inode_count = self.inode_count.ok_or(MalformedRecord)?;
        let inode_count = inode_count.saturating_add_signed(self.inode_count_change);
        for (key, value) in encode_counters(next_number, inode_count) {
            self.disk.add_record(&key, &value)?;
        }
        // No entry of the original's changelog is restored, so each consumer starts with a gap.
        let lost_through = ChangelogPosition { lsn: Lsn(1), ..ChangelogPosition::default() };
        let consumer = codec::encode(&Consumer { lost_through, ..Consumer::default() });
        for name in &self.consumers {
            self.disk.add_record(&Key::for_consumer(name), &consumer)?;
        }
        for (key, value) in self.quotas.list_records() {
            self.disk.add_record(&key, &value)?;
        }
        self.disk.loader.write_batch(self.disk.batch)?;
        Ok(self.disk.loader.finish().map(drop)?)
    }
}

/// Skips at most half of the remaining numbers, so that no chain of restores uses them up.
pub fn skip_inode_numbers(next_number: u64) -> Option<u64> {
    let remaining_count = InodeId::GRANTED_NUMBER_LIMIT.checked_sub(next_number)?;
    let max_count = if Mutant::RestoreReusesIds.is_active() { 0 } else { SKIPPED_INODE_NUMBERS };
    Some(next_number + max_count.min(remaining_count / 2))
}

struct DiskWriter<'a> {
    loader: BulkLoader<'a>,
    batch: TableBatch,
    batch_index: u64,
    batch_bytes: usize,
    config: StoreConfig,
    cluster: ClusterId,
}

impl DiskWriter<'_> {
    fn add_record(&mut self, key: &[u8], value: &[u8]) -> Result<(), StoreError> {
        if self.batch_bytes >= TABLES_PER_BATCH * self.config.table_bytes {
            (self.batch_index, self.batch_bytes) = (self.batch_index + 1, 0);
            let next_batch = TableBatch::new(self.config, self.cluster, self.batch_index);
            self.loader.write_batch(std::mem::replace(&mut self.batch, next_batch))?;
        }
        self.batch_bytes += key.len() + value.len();
        self.batch.add_record(key, value)
    }
}
