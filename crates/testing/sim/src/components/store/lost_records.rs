//! A sole replica serves the survivors of its damaged ranges, and then discards the other records.
//! The rules are those of "Repair" and "Discarding lost records" in `docs/spec/integrity.md`.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use flushline_protocol::{KeyBound, KeyRange, StoredRecord};
use flushline_random::Random;
use flushline_store::{DiscardProgress, StoreError};

use super::disk::{Damage, EXTENTS};
use super::history::{
    History, Records, Replica, check_lookup, check_scan, commit_entry, decode_writes, list_keys,
    run_scrub, set_record,
};

pub fn simulate_lost_records(random: Random) -> Result<()> {
    let mut history = History::new(random);
    let (initial_disk, _) = history.load_disk()?;
    let mut replica = history.open_copy(&initial_disk)?;
    for _ in 0..4 {
        history.commit_entries(100, &mut [&mut replica])?;
        let (mut disk, random) = (replica.device.clone(), &mut history.random);
        for _ in 0..2 << random.sample_below(4) {
            let sector = random.sample_choice(&disk.list_written_sectors(EXTENTS));
            disk.damage_sector(sector, Damage::FlippedBit, random);
        }
        replica = match history.open_copy(&disk) {
            Err(StoreError::Corrupt { structure: "manifest", .. }) => continue,
            result => result?,
        };
        run_scrub(&mut replica)?;
        let mut lost_keys = check_survivors(&mut replica, &history.records)?;
        if history.random.sample_bool(0.3) {
            replica = install_snapshot(&mut replica, history.open_copy(&initial_disk)?)?;
            let waiting_keys = check_survivors(&mut replica, &history.records)?;
            let is_absent = |key| !history.records.contains_key(key);
            ensure!(
                waiting_keys.difference(&lost_keys).all(is_absent),
                "a snapshot lacks a survivor"
            );
            replica = history.open_copy(&replica.device)?;
            lost_keys = check_survivors(&mut replica, &history.records)?;
            ensure!(lost_keys == waiting_keys, "a restart changes the survivors of a snapshot");
        }
        discard_records(&mut history, &mut replica, lost_keys)?;
        check_scan(&mut replica, &history.records)?;
        replica.run_until_idle()?;
        check_scan(&mut history.open_copy(&replica.device)?, &history.records)?;
    }
    Ok(())
}

/// The snapshot carries the survivors of `leader`, and lists its damaged ranges.
fn install_snapshot(leader: &mut Replica, mut follower: Replica) -> Result<Replica> {
    let mut snapshot = leader.store.create_snapshot_with_damage();
    follower.store.begin_install(snapshot.size_bytes())?;
    loop {
        let chunk = leader.retry_read(|store| store.read_snapshot_chunk(&mut snapshot, 2048))?;
        follower.store.install_chunk(chunk.data)?;
        follower.run_until_idle()?;
        if chunk.is_last {
            break;
        }
    }
    follower.store.set_hard_state(leader.store.log().hard_state());
    follower.store.finish_install(snapshot.position());
    for keys in snapshot.list_damaged_ranges() {
        follower.store.report_missing_records(keys);
    }
    follower.run_until_idle()?;
    Ok(follower)
}

/// Returns the keys whose lookups wait.
fn check_survivors(replica: &mut Replica, records: &Records) -> Result<BTreeSet<Vec<u8>>> {
    let (ranges, mut lost_keys) = (replica.store.list_damaged_ranges(), BTreeSet::new());
    for key in list_keys() {
        if !check_lookup(replica, records, &key)? {
            let is_listed = ranges.iter().any(|range| range.contains(&key));
            ensure!(is_listed, "the lookup of {key:?} waits outside the damaged ranges");
            lost_keys.insert(key);
        }
    }
    for range in ranges {
        let mut expected = records.clone();
        expected.retain(|key, _| range.contains(key) && !lost_keys.contains(key));
        let is_exact = expected.into_iter().eq(read_survivors(replica, range)?);
        ensure!(is_exact, "the survivors differ from the records that lookups return");
    }
    Ok(lost_keys)
}

fn read_survivors(replica: &mut Replica, mut keys: KeyRange) -> Result<Vec<StoredRecord>> {
    let mut survivors = Vec::new();
    while !keys.is_empty() {
        let page = replica.retry_read(|store| store.read_survivors(&keys))?;
        survivors.extend(page.records);
        let KeyBound::Before(end) = page.keys.end else { break };
        keys.start = end;
    }
    Ok(survivors)
}

/// A replacement takes effect only if its key is lost, and no entry writes that key meanwhile.
fn discard_records(
    history: &mut History,
    replica: &mut Replica,
    mut lost_keys: BTreeSet<Vec<u8>>,
) -> Result<()> {
    let ranges = replica.store.list_damaged_ranges();
    let watch_start = replica.store.watch_writes(ranges.clone());
    let values =
        Records::from_iter((0..200).map(|_| (history.sample_key(), history.sample_value())));
    let replacements = Vec::from_iter(values.clone());
    for range in &ranges {
        let (stale, stale_start) = ([(range.start.clone(), Vec::new())], Default::default());
        let progress =
            replica.retry_read(|store| store.run_discard_step(range, &stale, stale_start))?;
        ensure!(progress == DiscardProgress::WatchEnded, "a discard takes a stale replacement");
        loop {
            if history.random.sample_bool(0.5) {
                let entry = history.generate_entry();
                commit_entry(&mut replica.store, &entry);
                decode_writes(&entry).iter().for_each(|(key, _)| _ = lost_keys.remove(key));
            }
            let progress = replica
                .retry_read(|store| store.run_discard_step(range, &replacements, watch_start))?;
            if progress == DiscardProgress::Finished {
                break;
            }
            ensure!(progress == DiscardProgress::Running, "a discard ends with {progress:?}");
            replica.run_step()?;
        }
    }
    for key in lost_keys {
        set_record(&mut history.records, &key, values.get(&key).map(Vec::as_slice));
    }
    Ok(())
}
