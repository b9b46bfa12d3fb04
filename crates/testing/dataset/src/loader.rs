//! Writes the initial namespace to a disk, as ordinary stored records.

use flushline_device::BlockDevice;
use flushline_history::InitialNamespace;
use flushline_namespace::value::encode_counters;
use flushline_protocol::{ClusterId, ShardId};
use flushline_store::{BatchDigest, BulkLoader, StoreConfig, StoreError, TableBatch};
use rayon::prelude::*;

use crate::{Dataset, SECTION_RECORD_COUNT, Section};

/// This many sections are built while as many are written, which bounds the memory of a load.
const SECTIONS_PER_ROUND: usize = 16;

pub struct LoadedShard {
    pub written_bytes: u64,
    /// Of the tables that the generator gave for each section, before any was written.
    pub digests: Vec<BatchDigest>,
}

/// Formats `device` with the initial records of `shard`, and flushes it.
/// `cluster` is as for [`BulkLoader::new`]. The bytes do not depend on the number of threads.
pub fn load_shard(
    dataset: &Dataset,
    shard: ShardId,
    device: &mut dyn BlockDevice,
    config: StoreConfig,
    cluster: ClusterId,
) -> Result<LoadedShard, StoreError> {
    let build_tables = |(index, section): (u64, Section)| {
        let (mut batch, mut result) = (TableBatch::new(config, cluster, index), Ok(()));
        section.visit_stored_records(|key, value| {
            if let Err(error) = batch.add_record(key, value) {
                result = Err(error);
            }
        });
        if section.last.is_none() {
            let counters =
                encode_counters(dataset.get_next_number(shard), dataset.count_inodes(shard));
            counters.iter().try_for_each(|(key, value)| batch.add_record(key, value))?;
        }
        result.and_then(|()| Ok((batch.compute_digest()?, batch)))
    };
    let mut loader = BulkLoader::new(device, config, cluster, shard);
    let mut digests = Vec::new();
    let mut write_batch = |(digest, batch)| {
        digests.push(digest);
        loader.write_batch(batch)
    };
    let mut sections = (0..).zip(dataset.list_sections(shard, SECTION_RECORD_COUNT)).peekable();
    // A single section stays on this thread: a simulation must not run another seed while it waits.
    let mut batches = Vec::from_iter(sections.next().map(build_tables));
    while sections.peek().is_some() {
        let next_sections = Vec::from_iter(sections.by_ref().take(SECTIONS_PER_ROUND));
        let built_batches = std::mem::take(&mut batches);
        rayon::in_place_scope(|scope| {
            scope.spawn(|_| {
                next_sections.into_par_iter().map(build_tables).collect_into_vec(&mut batches)
            });
            built_batches.into_iter().try_for_each(|batch| write_batch(batch?))
        })?;
    }
    batches.into_iter().try_for_each(|batch| write_batch(batch?))?;
    Ok(LoadedShard { written_bytes: loader.finish()?, digests })
}
