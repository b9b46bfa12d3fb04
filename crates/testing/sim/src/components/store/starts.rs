//! A sole replica starts on a damaged, foreign or blank disk.
//! The rules are those of "Repair" in `docs/spec/integrity.md`, and of "Identity" in `docs/spec/store.md`.

use anyhow::{Context, Result, ensure};
use flushline_disk::{BlockDevice, IoCommand};
use flushline_protocol::{ClusterId, ReplicaIndex, ShardId};
use flushline_random::Random;
use flushline_store::{DiskIdentity, Store, StoreError};

use super::disk::{CachedDisk, Damage, IDENTITY_COPY, LOG, SUPERBLOCK};
use super::history::{History, OWNER, Replica, check_lookup, list_keys, take_checkpoint};

const BLANK_PREFIX_BYTES: u64 = 256 << 10;

pub fn simulate_starts(random: Random) -> Result<()> {
    let mut history = History::new(random);
    let (disk, _) = history.load_disk()?;
    let mut replica = history.open_copy(&disk)?;
    history.commit_entries(100, &mut [&mut replica])?;
    let log_sectors = replica.device.list_written_sectors(LOG);
    let log_end = log_sectors.last().context("the log is not written")?;
    let checkpointed_log = LOG.start..log_end - log_end % u64::from(history.config.sector_bytes);
    history.commit_entries(4, &mut [&mut replica])?;
    take_checkpoint(&mut replica)?;
    history.commit_entries(20, &mut [&mut replica])?;
    for _ in 0..24 {
        let (mut disk, random) = (replica.device.clone(), &mut history.random);
        let (sector, damage) = (disk.sample_sector(random), random.sample_choice(&Damage::ALL));
        disk.damage_sector(sector, damage, random);
        let must_open = IDENTITY_COPY.contains(&sector)
            || checkpointed_log.contains(&sector)
            || LOG.contains(&sector) && damage == Damage::FlippedBit;
        check_start(&history, &disk, must_open)
            .with_context(|| format!("with the damage {damage:?} at offset {sector}"))?;
    }
    check_flipped_bits(&mut history, &mut replica).context("with a flipped bit in the log")?;
    check_watermark(&mut history, &mut replica).context("without the end of the log")?;
    check_identities(&mut history, replica.device)
}

/// A start reports the damage, or else recovers every flushed entry.
fn check_start(history: &History, disk: &CachedDisk, must_open: bool) -> Result<()> {
    let mut replica = match history.open_copy(disk) {
        Err(StoreError::Corrupt { .. }) if !must_open => {
            let replica = format_disk(history, disk, OWNER);
            ensure!(replica.store.is_open(), "the replica cannot format its own disk");
            return Ok(());
        }
        result => result?,
    };
    let last = replica.store.log().last_position();
    ensure!(last == history.last, "the log ends at {last}, but {} was flushed", history.last);
    list_keys().try_for_each(|key| check_lookup(&mut replica, &history.records, &key).map(drop))
}

/// Only the last sectors of the log hold frames that no checkpoint covers.
fn check_flipped_bits(history: &mut History, replica: &mut Replica) -> Result<()> {
    for _ in 0..3 {
        history.commit_entries(4, &mut [replica])?;
        for sector in replica.device.list_written_sectors(LOG).into_iter().rev().take(8) {
            let mut disk = replica.device.clone();
            disk.damage_sector(sector, Damage::FlippedBit, &mut history.random);
            check_start(history, &disk, true)?;
        }
    }
    Ok(())
}

/// Not even a power loss and the loss of all recent frames may shorten the log.
fn check_watermark(history: &mut History, replica: &mut Replica) -> Result<()> {
    history.commit_entries(3, &mut [replica])?;
    replica.run_until_idle()?;
    let mut disk = replica.device.clone();
    disk.drop_unflushed_writes();
    let sectors = disk.list_written_sectors(LOG).into_iter().rev();
    for sector in sectors.take(1 + history.random.sample_index(8)) {
        disk.damage_sector(sector, Damage::Zeroed, &mut history.random);
    }
    check_start(history, &disk, false)
}

fn check_identities(history: &mut History, mut disk: CachedDisk) -> Result<()> {
    let is_written = |history: &History, disk: &CachedDisk, owner| {
        format_disk(history, disk, owner).device.remaining_write_count < disk.remaining_write_count
    };
    let first_sector = disk.execute_command(IoCommand::Read { offset: 0, length: 512 })?;
    let identity = DiskIdentity::from_first_sector(&first_sector);
    ensure!(identity == Some(OWNER), "the first sector names {identity:?}");
    for sector in [SUPERBLOCK.start, IDENTITY_COPY.start] {
        for other in [
            DiskIdentity { cluster: ClusterId(0), ..OWNER },
            DiskIdentity { shard: ShardId(0), ..OWNER },
            DiskIdentity { member: Some(ReplicaIndex(0)), ..OWNER },
        ] {
            ensure!(!is_written(history, &disk, other), "{other} writes to the disk of {OWNER}");
        }
        disk.damage_sector(sector, history.random.sample_choice(&Damage::ALL), &mut history.random);
    }
    ensure!(!is_written(history, &disk, OWNER), "a disk without an intact identity is formatted");
    let mut disk = CachedDisk::new();
    disk.damage_sector(BLANK_PREFIX_BYTES, Damage::Inverted, &mut history.random);
    ensure!(is_written(history, &disk, OWNER), "a blank disk is not formatted");
    let sector = history.random.sample_below(BLANK_PREFIX_BYTES / 512) * 512;
    disk.damage_sector(sector, Damage::FlippedBit, &mut history.random);
    ensure!(!is_written(history, &disk, OWNER), "a disk with data at offset {sector} is formatted");
    Ok(())
}

/// Starts `owner` on a copy of `disk`, and asks it to format the disk if that fails.
fn format_disk(history: &History, disk: &CachedDisk, owner: DiskIdentity) -> Replica {
    let store = Store::open(history.config, Some(owner));
    let mut replica = Replica { store, device: disk.clone_without_cache() };
    if replica.run_until_idle().is_err() {
        replica.store.format(history.random.clone().next_u64());
        _ = replica.run_until_idle();
    }
    replica
}
