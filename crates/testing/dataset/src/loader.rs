//! Writes the initial namespace to a disk, as ordinary stored records.

use crate::Dataset;
use flushline_device::BlockDevice;
use flushline_history::InitialNamespace;
use flushline_namespace::value::{encode_counters, encode_record};
use flushline_protocol::{ClusterId, ShardId};
use flushline_store::{BulkLoader, StoreConfig, StoreError};

/// Formats `device` with the initial records of `shard`, flushes it, and returns the bytes written.
/// `cluster` is as for [`BulkLoader::new`].
pub fn load_shard(
    dataset: &Dataset,
    shard: ShardId,
    device: &mut dyn BlockDevice,
    config: StoreConfig,
    cluster: ClusterId,
) -> Result<u64, StoreError> {
    let mut loader = BulkLoader::new(device, config, cluster, shard);
    let mut value = Vec::new();
    dataset.stream_records(shard).try_for_each(|record| {
        value.clear();
        let key = encode_record(&record, &mut value);
        loader.add_record(&key, &value)
    })?;
    for (key, value) in encode_counters(dataset.get_next_number(shard), dataset.count_inodes(shard))
    {
        loader.add_record(&key, &value)?;
    }
    loader.finish()
}
