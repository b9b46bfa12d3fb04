//! Writes the initial namespace to a disk, as ordinary stored records.

use std::collections::VecDeque;
use std::sync::mpsc;

use flushline_device::BlockDevice;
use flushline_history::InitialNamespace;
use flushline_namespace::value::{encode_counters, encode_initial_skip};
use flushline_protocol::{ClusterId, ShardId};
use flushline_store::{BatchDigest, BulkLoader, StoreConfig, StoreError, TableBatch};
use rayon::Yield;

use crate::{Dataset, SECTION_RECORD_COUNT, Section};

/// The sections that are being built or wait to be written, which bounds the memory of a load.
const MAX_PENDING_SECTIONS: usize = 24;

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
        let mut batch = TableBatch::new(config, cluster, index);
        section.write_stored_records(&mut batch)?;
        if section.last.is_none() {
            let counters =
                encode_counters(dataset.get_next_number(shard), dataset.count_inodes(shard));
            let initial_skip = (shard.0 >= dataset.shard_count()).then(encode_initial_skip);
            let mut records = counters.iter().chain(&initial_skip);
            records.try_for_each(|(key, value)| batch.add_record(key, value))?;
        }
        Ok::<_, StoreError>((batch.compute_digest()?, batch))
    };
    let mut loader = BulkLoader::new(device, config, cluster, shard);
    let mut digests = Vec::new();
    let sections = (0..).zip(dataset.list_sections(shard, SECTION_RECORD_COUNT));
    map_in_order(sections, build_tables, |result| {
        let (mut digest, batch) = result?;
        loader.write_located_batch(batch, &mut digest).map(|()| digests.push(digest))
    })?;
    Ok(LoadedShard { written_bytes: loader.finish()?, digests })
}

/// Runs `map_item` on the thread pool, and `consume_result` on this thread in the order of `items`.
fn map_in_order<T: Send, R: Send, E>(
    mut items: impl Iterator<Item = T>,
    map_item: impl Fn(T) -> R + Sync,
    mut consume_result: impl FnMut(R) -> Result<(), E>,
) -> Result<(), E> {
    let (first_item, map_item) = (items.next(), &map_item);
    rayon::in_place_scope_fifo(|scope| {
        let mut receivers = items.map(|item| {
            let (sender, receiver) = mpsc::sync_channel(1);
            scope.spawn_fifo(move |_| _ = sender.send(map_item(item)));
            receiver
        });
        let mut window = VecDeque::from_iter(receivers.by_ref().take(MAX_PENDING_SECTIONS));
        // A single item stays on this thread: a simulation must not run another seed while it waits.
        first_item.map(map_item).map_or(Ok(()), &mut consume_result)?;
        while let Some(receiver) = window.pop_front() {
            window.extend(receivers.next());
            // A thread of the pool must not block while the awaited task is in its own queue.
            let mut result = receiver.try_recv().ok();
            while result.is_none() && rayon::yield_local() == Some(Yield::Executed) {
                result = receiver.try_recv().ok();
            }
            consume_result(result.or_else(|| receiver.recv().ok()).expect("map_item panicked"))?;
        }
        Ok(())
    })
}
