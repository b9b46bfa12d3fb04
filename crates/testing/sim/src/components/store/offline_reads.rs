//! Reads checkpoints from a disk, as "The final scan" in `docs/spec/checker.md` describes for real runs.

use std::cell::RefCell;

use anyhow::{Result, ensure};
use flushline_disk::BlockDevice;
use flushline_random::Random;
use flushline_store::{BatchDigest, CheckpointReader, StoreError};

use super::disk::{CachedDisk, Damage, EXTENTS};
use super::history::{History, Records, set_record, take_checkpoint};

pub fn simulate_offline_reads(random: Random) -> Result<()> {
    let mut history = History::new(random);
    let (disk, digest) = history.load_disk()?;
    let initial = (history.records.clone(), digest);
    ensure!(check_reads(&mut history, &disk, &initial)?, "the loaded tables have another digest");
    let mut replica = history.open_copy(&disk)?;
    for max_entry_count in [2, 4, 8, 30, 100] {
        history.commit_entries(max_entry_count, &mut [&mut replica])?;
        take_checkpoint(&mut replica)?;
        check_reads(&mut history, &replica.device, &initial)?;
        let (mut disk, random) = (replica.device.clone(), &mut history.random);
        let sector = random.sample_choice(&disk.list_written_sectors(EXTENTS));
        disk.damage_sector(sector, random.sample_choice(&Damage::ALL), random);
        // A read of a damaged disk may fail, but must not return other records.
        match check_reads(&mut history, &disk, &initial) {
            Err(error) if !error.is::<StoreError>() => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

/// Returns whether the disk still has the tables of the load, whose records and digest are `initial`.
fn check_reads(
    history: &mut History,
    disk: &CachedDisk,
    initial: &(Records, BatchDigest),
) -> Result<bool> {
    let disk = RefCell::new(disk.clone_without_cache());
    let execute_read = |command| disk.borrow_mut().execute_command(command);
    let reader = CheckpointReader::open(execute_read, history.config.sector_bytes)?;
    ensure!(reader.position().lsn == history.last.lsn, "the checkpoint lacks applied entries");
    let all_keys = &[][..]..&[u8::MAX][..];
    let has_initial_tables = reader.verify_batch(all_keys.clone(), initial.1)?;
    if has_initial_tables {
        let mut records = initial.0.clone();
        reader.scan_changes(all_keys.clone(), |key, value| set_record(&mut records, key, value))?;
        ensure!(records == history.records, "the changes since the load are wrong");
        let is_readable = reader.scan_range(all_keys.clone(), |_, _| {}).is_ok();
        ensure!(is_readable, "damaged tables have the digest of the load");
    }
    let mut bounds = [history.sample_key(), history.sample_key()];
    bounds.sort();
    for keys in [&bounds[0][..]..&bounds[1][..], all_keys] {
        let (mut found, mut expected) = (Vec::new(), history.records.clone());
        reader.scan_range(keys.clone(), |key, value| found.push((key.to_vec(), value.to_vec())))?;
        expected.retain(|key, _| keys.contains(&&key[..]));
        ensure!(expected.into_iter().eq(found), "a scan of the checkpoint has a wrong result");
    }
    Ok(has_initial_tables)
}
