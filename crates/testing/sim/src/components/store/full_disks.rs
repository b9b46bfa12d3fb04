//! A store fills its log, and then its disk or the filesystem below it, and recovers by removals.
//! The rules are those of "Full disks" in `docs/spec/integrity.md` and `docs/spec/semantics.md`.

use anyhow::{Context, Result, ensure};
use flushline_random::Random;
use flushline_store::{LogEntry, WriteBatchBuilder};

use super::disk::{CAPACITY_BYTES, EXTENTS, LOG_BYTES};
use super::history::{History, Replica, append_entry, apply_entry, check_scan, commit_entry};

const WRITES_PER_ENTRY: usize = 24;

pub fn simulate_full_disk(random: Random) -> Result<()> {
    let mut history = History::new(random);
    let end_offset = history.random.sample_between(64, 80) << 16;
    let is_host_full = history.random.sample_bool(0.5);
    history.config.capacity_bytes = if is_host_full { CAPACITY_BYTES } else { end_offset };
    history.config.checkpoint_bytes <<= history.random.sample_below(6);
    let (mut disk, _) = history.load_disk()?;
    history.max_value_bytes = history.random.sample_choice(&[1000, 3000]);
    disk.host_bytes = end_offset;
    let mut replica = history.open_copy(&disk)?;
    fill_log(&mut history, &mut replica)?;
    fill_tree(&mut history, &mut replica, end_offset - EXTENTS.start)?;
    replica = history.open_copy(&replica.device).context("a full disk does not open")?;
    if is_host_full && history.random.sample_bool(0.5) {
        replica.device.host_bytes = CAPACITY_BYTES;
    } else {
        remove_records(&mut history, &mut replica)?;
    }
    for _ in 0..2 {
        replica.store.handle_tick();
        replica.run_until_idle()?;
    }
    ensure!(!replica.store.is_low_on_space(), "the store does not regain its space");
    check_scan(&mut history.open_copy(&replica.device)?, &history.records)
}

fn generate_growth(history: &mut History) -> LogEntry {
    let mut batch = WriteBatchBuilder::default();
    for _ in 0..WRITES_PER_ENTRY {
        batch.put(&history.random.next_u64().to_be_bytes(), &history.sample_value());
    }
    history.add_entry(batch)
}

fn flush_log(replica: &mut Replica) -> Result<()> {
    replica.run_until_idle()?;
    let store = &replica.store;
    ensure!(store.flushed_state().last == store.log().last_position(), "an entry is never flushed");
    Ok(())
}

/// Uncommitted entries must stop the leader while its log has space, and only until they commit.
fn fill_log(history: &mut History, replica: &mut Replica) -> Result<()> {
    let (mut entries, mut size_bytes) = (Vec::new(), 0);
    while !replica.store.is_full() {
        let entry = generate_growth(history);
        append_entry(&mut replica.store, &entry);
        flush_log(replica)?;
        size_bytes += entry.payload.len() as u64;
        entries.push(entry);
    }
    let expected = LOG_BYTES / 8..LOG_BYTES / 2;
    ensure!(expected.contains(&size_bytes), "{size_bytes} uncommitted bytes fill the log");
    entries.iter().for_each(|entry| apply_entry(&mut replica.store, entry));
    replica.run_until_idle()?;
    ensure!(!replica.store.is_full(), "the log stays full after its entries are applied");
    Ok(())
}

/// Growth must be refused after half of `region_bytes` is used, and while the reserve is mostly free.
fn fill_tree(history: &mut History, replica: &mut Replica, region_bytes: u64) -> Result<()> {
    while !replica.store.is_low_on_space() {
        commit_entry(&mut replica.store, &generate_growth(history));
        flush_log(replica)?;
    }
    let stored_bytes: u64 = history.records.values().map(|value| value.len() as u64).sum();
    ensure!(
        (region_bytes / 2..region_bytes * 7 / 8).contains(&stored_bytes)
            && replica.store.used_reserve_percent() < 50,
        "growth is refused at {stored_bytes} of {region_bytes} bytes"
    );
    Ok(())
}

/// Removes every third record.
fn remove_records(history: &mut History, replica: &mut Replica) -> Result<()> {
    let keys = Vec::from_iter(history.records.keys().step_by(3).cloned());
    for keys in keys.chunks(WRITES_PER_ENTRY) {
        ensure!(!replica.store.is_full(), "a full disk refuses removals");
        let mut batch = WriteBatchBuilder::default();
        keys.iter().for_each(|key| batch.delete(key));
        commit_entry(&mut replica.store, &history.add_entry(batch));
        flush_log(replica)?;
    }
    Ok(())
}
