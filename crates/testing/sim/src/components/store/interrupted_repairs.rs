//! A crash after each step of a repair or a discard, whose ranges are split into parts.
//! The rules are those of "Repair" and "Discarding lost records" in `docs/spec/integrity.md`.

use anyhow::{Context, Result, bail, ensure};
use flushline_protocol::{KeyBound, KeyRange};
use flushline_random::Random;

use super::disk::{Damage, EXTENTS};
use super::history::{History, Replica, check_lookup, check_scan, list_keys, run_scrub};

const ROUND_COUNT: usize = 4;
const MAX_STEP_COUNT: usize = 10_000;

pub fn simulate_interrupted_repairs(random: Random) -> Result<()> {
    let mut history = History::new(random);
    let (disk, _) = history.load_disk()?;
    let (mut peer, mut replica) = (history.open_copy(&disk)?, history.open_copy(&disk)?);
    for _ in 0..ROUND_COUNT {
        repair_blocks(&mut history, &mut replica, &mut peer).context("during a repair")?;
        history.commit_entries(40, &mut [&mut peer, &mut replica])?;
    }
    discard_wrong_records(&mut history, &mut replica).context("during a discard")
}

fn repair_blocks(history: &mut History, replica: &mut Replica, peer: &mut Replica) -> Result<()> {
    for _ in 0..2 << history.random.sample_below(5) {
        let sector = history.random.sample_choice(&replica.device.list_written_sectors(EXTENTS));
        replica.device.damage_sector(sector, Damage::Inverted, &mut history.random);
    }
    replica.device = replica.device.clone_without_cache();
    run_scrub(replica)?;
    check_crashes(history, replica, false, |replica| {
        if let Some(request) = replica.store.create_range_request() {
            let page = peer.retry_read(|peer| peer.read_range_content(&request.keys, 4096))?;
            replica.store.handle_range_content(page)?;
        }
        Ok(())
    })
}

/// The replacements are the true records, as if the peers had them all as survivors.
fn discard_wrong_records(history: &mut History, replica: &mut Replica) -> Result<()> {
    let keys = KeyRange { start: history.sample_key(), end: KeyBound::Unbounded };
    replica.store.report_wrong_records(keys.clone());
    replica.run_until_idle()?;
    let watch_start = replica.store.watch_writes(vec![keys.clone()]);
    let replacements = Vec::from_iter(history.records.clone());
    check_crashes(history, replica, true, |replica| {
        replica.retry_read(|store| store.run_discard_step(&keys, &replacements, watch_start))?;
        Ok(())
    })
}

/// After a crash, no lookup is wrong. If `is_discard`, every record that the replica has offered to
/// its peers is also readable, because they may have dropped their own survivors.
fn check_crashes(
    history: &mut History,
    replica: &mut Replica,
    is_discard: bool,
    mut supply_page: impl FnMut(&mut Replica) -> Result<()>,
) -> Result<()> {
    let is_in = |ranges: &[KeyRange], key: &[u8]| ranges.iter().any(|range| range.contains(key));
    let ranges = replica.store.list_damaged_ranges();
    let keys = Vec::from_iter(list_keys().filter(|key| is_in(&ranges, key)));
    for _ in 0..keys.len().min(4) {
        replica.store.split_damaged_range(&keys[history.random.sample_index(keys.len())]);
    }
    let mut checked_write_count = 0;
    for _ in 0..MAX_STEP_COUNT {
        supply_page(replica)?;
        if !replica.run_step()? && !replica.store.is_repairing() {
            return check_scan(replica, &history.records);
        }
        let write_count = replica.device.remaining_write_count;
        if std::mem::replace(&mut checked_write_count, write_count) == write_count {
            continue;
        }
        let pending = replica.store.list_damaged_ranges();
        let mut copy = history.open_copy(&replica.device).context("a start fails")?;
        for key in &keys {
            let is_readable =
                check_lookup(&mut copy, &history.records, key).context("after a crash")?;
            let is_offered = history.records.contains_key(key) && !is_in(&pending, key);
            ensure!(is_readable || !(is_discard && is_offered), "a crash loses the key {key:?}");
        }
    }
    bail!("damage remains after {MAX_STEP_COUNT} steps")
}
