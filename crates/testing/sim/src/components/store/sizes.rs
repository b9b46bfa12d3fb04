//! A healthy store keeps its log, its cache and its tables within their limits.
//! The rules are those of "The tree" and "Sizes" in `docs/spec/store.md`.

use anyhow::{Result, ensure};
use flushline_random::Random;
use flushline_store::{StoreConfig, WriteBatchBuilder};

use super::disk::{CachedDisk, EXTENTS, LOG, LOG_BYTES};
use super::history::{History, Replica, check_lookup, check_scan, commit_entry, list_keys};
use super::table_bounds::check_table_bounds;

/// The most that a frame and a change add to the payload of an entry.
const ENTRY_OVERHEAD_BYTES: u64 = 136;
/// A cached block stays for a few calls of `advance`, so that the reader that missed it finds it.
const EVICTION_STEP_COUNT: usize = 20;

pub fn simulate_sizes(random: Random) -> Result<()> {
    let mut history = History::new(random);
    // The largest scale wraps the log.
    let scale = history.random.sample_choice(&[1, 1, 4, 64]);
    history.max_value_bytes *= scale;
    history.config = StoreConfig {
        checkpoint_bytes: (8 << 10) * scale.min(32) as u64,
        retained_log_bytes: ((8 << 10 << history.random.sample_below(4)) * scale as u64)
            .min(LOG_BYTES / 4),
        table_bytes: history.config.table_bytes * scale.min(8),
        cache_bytes: history.random.sample_choice(&[4 << 10, 1 << 20]) * scale,
        ..history.config
    };
    check_table_bounds(history.config, history.random.clone())?;
    let (disk, _) = history.load_disk()?;
    let mut replica = history.open_copy(&disk)?;
    for _ in 0..8 {
        history.commit_entries(80, &mut [&mut replica])?;
        check_log(&history, &replica)?;
        if history.random.sample_bool(0.5) {
            replica = history.open_copy(&replica.device)?;
            check_scan(&mut replica, &history.records)?;
        }
    }
    check_idle_checkpoint(&mut history, &mut replica)?;
    check_reservation(history.config, &replica.device)?;
    check_cache(&history, &mut replica)?;
    check_purge(&mut history, &mut replica)
}

fn run_ticks(replica: &mut Replica, tick_count: usize) -> Result<()> {
    for _ in 0..tick_count {
        replica.store.handle_tick();
        replica.run_until_idle()?;
    }
    Ok(())
}

/// Returns the payload that a restart would apply again.
fn measure_replay_bytes(history: &History, replica: &Replica) -> Result<u64> {
    let store = Replica::open(replica.device.clone(), history.config)?.store;
    let entries = store.log().iter().filter(|entry| entry.position > store.applied_position());
    Ok(entries.map(|entry| entry.payload.len() as u64).sum())
}

/// The limits apply at the boundaries of frames.
fn check_log(history: &History, replica: &Replica) -> Result<()> {
    let StoreConfig { checkpoint_bytes, retained_log_bytes, .. } = history.config;
    let (log, frame_bytes) = (replica.store.log(), history.max_frame_bytes());
    let replay_bytes = measure_replay_bytes(history, replica)?;
    ensure!(replay_bytes <= checkpoint_bytes + frame_bytes, "a start replays {replay_bytes} bytes");
    let min_bytes: u64 = log.iter().map(|entry| entry.payload.len() as u64).sum();
    let max_bytes = min_bytes + log.iter().count() as u64 * ENTRY_OVERHEAD_BYTES;
    ensure!(
        min_bytes <= retained_log_bytes + checkpoint_bytes + 2 * frame_bytes
            && (log.base_position().lsn.0 == 0
                || max_bytes + frame_bytes >= retained_log_bytes / 2),
        "the log holds {min_bytes} bytes, but retained_log_bytes is {retained_log_bytes}"
    );
    Ok(())
}

/// Only writes that are smaller than a manifest may stay in the log of an idle store.
fn check_idle_checkpoint(history: &mut History, replica: &mut Replica) -> Result<()> {
    let mut batch = WriteBatchBuilder::default();
    batch.put(&history.sample_key(), &vec![1; history.config.checkpoint_bytes as usize * 3 / 4]);
    commit_entry(&mut replica.store, &history.add_entry(batch));
    run_ticks(replica, 2)?;
    ensure!(measure_replay_bytes(history, replica)? == 0, "an idle store takes no checkpoint");
    Ok(())
}

/// With the default sizes, the fixed part is the 24 MiB of "Full disks" in `docs/spec/integrity.md`.
fn check_reservation(config: StoreConfig, disk: &CachedDisk) -> Result<()> {
    let end_offset = disk.list_written_sectors(EXTENTS).pop().unwrap_or(EXTENTS.start);
    let fixed_bytes = 2 * config.checkpoint_bytes + 8 * config.table_bytes as u64;
    let min_offset = end_offset + fixed_bytes + (end_offset - EXTENTS.start) / 4;
    let expected = min_offset..min_offset + fixed_bytes;
    let offset = disk.reserved_offset;
    ensure!(expected.contains(&offset), "the reservation ends at {offset}, not in {expected:?}");
    Ok(())
}

/// Requires an empty memtable.
fn check_cache(history: &History, replica: &mut Replica) -> Result<()> {
    list_keys().try_for_each(|key| check_lookup(replica, &history.records, &key).map(drop))?;
    (0..EVICTION_STEP_COUNT).try_for_each(|_| replica.run_step().map(drop))?;
    let cached_values = list_keys().filter_map(|key| replica.store.get(&key).ok()?);
    let cached_bytes: usize = cached_values.map(|value| value.len()).sum();
    let stored_bytes: usize = history.records.values().map(Vec::len).sum();
    let StoreConfig { cache_bytes, checkpoint_bytes, .. } = history.config;
    ensure!(
        cached_bytes <= cache_bytes + checkpoint_bytes as usize / 16
            && (cached_bytes == stored_bytes || cache_bytes < 16 * stored_bytes),
        "{cached_bytes} of {stored_bytes} bytes are cached, and cache_bytes is {cache_bytes}"
    );
    Ok(())
}

/// An idle store frees the space of deleted records by itself.
fn check_purge(history: &mut History, replica: &mut Replica) -> Result<()> {
    let mut batch = WriteBatchBuilder::default();
    list_keys().for_each(|key| batch.delete(&key));
    commit_entry(&mut replica.store, &history.add_entry(batch));
    // The store assumes small records, so larger ones take longer.
    run_ticks(replica, history.max_value_bytes / 5)?;
    let written_bytes = replica.device.list_written_sectors(LOG).len() as u64 * 512;
    // The whole ring counts from the moment that the largest frame no longer fits in its first cycle.
    let used_bytes = replica.store.used_bytes();
    let tree_bytes = used_bytes.abs_diff(written_bytes).min(used_bytes.abs_diff(LOG_BYTES));
    ensure!(
        tree_bytes <= 20 << 10,
        "a store without records uses {tree_bytes} bytes beside its log"
    );
    Ok(())
}
