//! Restores the backups of a run to disks in memory, and describes those disks for the checker.

use std::io::Read;
use std::sync::{Arc, OnceLock};

use flushline_backup::{RestoreError, ShardSummary, compute_restore_capacity, restore_shard};
use flushline_dataset::Dataset;
use flushline_disk::Image;
use flushline_history::{RestoredShard, hash_record};
use flushline_namespace::key::{Table, count_internal_record};
use flushline_namespace::overflow::RecordJoiner;
use flushline_namespace::value::{MalformedRecord, decode_counter, decode_record};
use flushline_protocol::{ClusterId, ShardId};
use flushline_store::{BlockingStore, StoreConfig};

use crate::Campaign;

pub struct RestoreInspector {
    dataset: Arc<Dataset>,
    config: StoreConfig,
    /// By initial shard.
    initial_digests: Vec<OnceLock<u64>>,
}

impl RestoreInspector {
    pub fn new(campaign: &Campaign, dataset: Arc<Dataset>) -> Self {
        let initial_digests = vec![OnceLock::new(); dataset.shard_count().into()];
        let config = campaign.build_store_config();
        // A scan reads each block once, so a large cache would only cost memory.
        let cache_bytes = config.cache_bytes.min(config.table_bytes);
        Self { dataset, config: StoreConfig { cache_bytes, ..config }, initial_digests }
    }

    /// Writes a disk as `cluster restore` does, and recovers and reads it as a server does.
    pub fn inspect_shard(
        &self,
        file: impl Read,
        summary: ShardSummary,
    ) -> Result<RestoredShard, RestoreError> {
        let capacity_bytes = compute_restore_capacity(summary, self.config);
        let (config, mut image) =
            (StoreConfig { capacity_bytes, ..self.config }, Image::new(capacity_bytes));
        restore_shard(file, summary, &mut image, config, ClusterId(summary.checksum))?;
        let digest_change = self.get_initial_digest(summary.shard).wrapping_neg();
        let (mut shard, mut result) =
            (RestoredShard { digest_change, ..Default::default() }, Ok(()));
        let mut joiner = RecordJoiner::default();
        BlockingStore::open(image, config)?.scan_all(|key, value| {
            result = result.and(add_record(&mut shard, &mut joiner, key, value))
        })?;
        Ok(result.map(|()| shard)?)
    }

    /// A shard that the run has added starts without records.
    fn get_initial_digest(&self, shard: ShardId) -> u64 {
        let compute_digest = || {
            let hashes = self.dataset.stream_records(shard).map(|record| hash_record(&record));
            hashes.fold(0, u64::wrapping_add)
        };
        let digest = self.initial_digests.get(usize::from(shard.0));
        digest.map_or(0, |digest| *digest.get_or_init(compute_digest))
    }
}

fn add_record(
    shard: &mut RestoredShard,
    joiner: &mut RecordJoiner,
    key: &[u8],
    value: &[u8],
) -> Result<(), MalformedRecord> {
    let mut count_record = |record: Option<_>| {
        if let Some(record) = record {
            shard.digest_change = shard.digest_change.wrapping_add(hash_record(&record));
            shard.record_count += 1;
        }
    };
    count_record(joiner.complete_record(Some((key, value)))?);
    match decode_record(key, value)? {
        Some(record) => count_record(joiner.add_record(record)),
        None if key == [Table::NextNumber as u8] => {
            shard.next_number = decode_counter(Some(value))?
        }
        None if key == [Table::InodeCount as u8] => {
            shard.inode_count = decode_counter(Some(value))?
        }
        None => count_internal_record(&mut shard.internal, key),
    }
    Ok(())
}
