//! The disks of a shard have format version 2, and are compared and upgraded as by `cluster up`.

use anyhow::{Context, Result, ensure};
use flushline_protocol::{ReplicaIndex, ShardId};
use flushline_random::Random;
use flushline_store::upgrade::{Disagreement, check_agreement, inspect_disk, upgrade_disk};
use flushline_store::{DiskIdentity, StoreError};

use super::disk::CachedDisk;
use super::history::{
    History, OWNER, Replica, append_entry, apply_entry, check_scan, take_checkpoint,
};

/// How the third disk differs from the other two, after the entries that all have committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Deviation {
    MissingEntries,
    UncommittedEntry,
    /// It has an entry that a later leader has overwritten on the others.
    OverwrittenEntry,
    CommittedOverwrittenEntry,
    OtherEntryOfSameTerm,
    /// The others lack an entry that it has committed.
    MinorityCommit,
    /// It has an entry of a term that the others have not seen.
    MinorityTerm,
}

use Deviation::*;

/// One shard can have written these.
const POSSIBLE: [Deviation; 3] = [MissingEntries, UncommittedEntry, OverwrittenEntry];
const IMPOSSIBLE: [Deviation; 4] =
    [CommittedOverwrittenEntry, OtherEntryOfSameTerm, MinorityCommit, MinorityTerm];

pub fn simulate_upgrade(mut random: Random) -> Result<()> {
    for deviation in [random.sample_choice(&POSSIBLE), random.sample_choice(&IMPOSSIBLE)] {
        let mut history = History::new(Random::new(random.next_u64()));
        let mut disks = write_disks(&mut history, deviation)?;
        let result = compare_disks(&history, &mut disks)?;
        ensure!(
            result.is_ok() == POSSIBLE.contains(&deviation),
            "the comparison of disks with the deviation {deviation:?} gives {result:?}"
        );
        check_upgrade(&mut history, &mut disks[0])?;
    }
    Ok(())
}

/// A store without an owner writes format version 2.
fn create_replica(history: &mut History) -> Result<Replica> {
    let mut replica = Replica::new(CachedDisk::new(), history.config);
    ensure!(replica.run_until_idle() == Err(StoreError::Unformatted), "a blank disk is not blank");
    replica.store.format(history.random.next_u64());
    replica.run_until_idle()?;
    Ok(replica)
}

fn write_disks(history: &mut History, deviation: Deviation) -> Result<[CachedDisk; 3]> {
    let mut replicas =
        [create_replica(history)?, create_replica(history)?, create_replica(history)?];
    history.commit_entries(120, &mut replicas.each_mut())?;
    let [first, second, third] = &mut replicas;
    let mut fork = History { random: Random::new(history.random.next_u64()), ..history.clone() };
    history.last.term.0 += u64::from(deviation != OtherEntryOfSameTerm);
    history.commit_entries(3, &mut [first, second])?;
    if matches!(deviation, UncommittedEntry | MinorityCommit | MinorityTerm) {
        (*third, fork) = (Replica::open(first.device.clone(), history.config)?, history.clone());
        fork.last.term.0 += u64::from(deviation == MinorityTerm);
    }
    let entry = fork.generate_entry();
    if deviation != MissingEntries {
        append_entry(&mut third.store, &entry);
    }
    third.run_until_idle()?;
    if matches!(deviation, CommittedOverwrittenEntry | MinorityCommit) {
        apply_entry(&mut third.store, &entry);
        take_checkpoint(third)?;
    }
    Ok(replicas.map(|replica| replica.device))
}

fn compare_disks(history: &History, disks: &mut [CachedDisk]) -> Result<Result<(), Disagreement>> {
    let summaries = disks.iter_mut().zip(0..).map(|(disk, index)| {
        inspect_disk(disk, history.config).map(|summary| (ReplicaIndex(index), summary))
    });
    Ok(check_agreement(3, &summaries.collect::<Result<_, _>>()?))
}

/// An interrupted upgrade can be repeated, keeps every record, and gives the disk one owner.
fn check_upgrade(history: &mut History, disk: &mut CachedDisk) -> Result<()> {
    let is_foreign = history.open_copy(disk).is_err_and(|error| error.forbids_format());
    ensure!(is_foreign, "a disk that was not upgraded is not foreign");
    disk.remaining_write_count = history.random.sample_below(5);
    _ = upgrade_disk(disk, history.config, OWNER);
    disk.remaining_write_count = u64::MAX;
    upgrade_disk(disk, history.config, OWNER).context("a repeated upgrade fails")?;
    let result = upgrade_disk(disk, history.config, DiskIdentity { shard: ShardId(0), ..OWNER });
    ensure!(result.is_err(), "an upgrade accepts the disk of another shard");
    let mut replica = history.open_copy(disk).context("an upgraded disk does not open")?;
    check_scan(&mut replica, &history.records)?;
    history.commit_entries(40, &mut [&mut replica])?;
    check_scan(&mut history.open_copy(&replica.device)?, &history.records)
}
