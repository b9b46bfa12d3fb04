//! The one-time upgrade of disks from format version 2, which has no identity.
//!
//! Such a disk cannot prove whose it is. So the disks of a shard are first compared with each other
//! ([`inspect_disk`], [`check_agreement`]), and only then given their identities ([`upgrade_disk`]).

use std::collections::BTreeMap;
use std::sync::Arc;

use flushline_device::{BlockDevice, IoCommand};
use flushline_protocol::{LogPosition, Lsn, ReplicaIndex, Term};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::bulk::{commit_manifest, write_padded};
use crate::io::IoQueue;
use crate::manifest::Superblock;
use crate::recovery::Recovery;
use crate::{DiskIdentity, StoreConfig, StoreError, StoreOutput};

/// A summary holds this many of the first retained entries, and at most as many of the others.
const SAMPLE_COUNT: usize = 1024;

/// What the replicas of a shard must agree on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskSummary {
    term: Term,
    /// The entries up to here are committed.
    checkpoint: Lsn,
    pub last: LogPosition,
    /// Terms and payload digests. The stride is a power of two, so overlapping logs share samples.
    samples: BTreeMap<Lsn, (Term, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Disagreement {
    #[error("replicas {first} and {second} hold different entries at LSN {lsn}")]
    Entry { first: ReplicaIndex, second: ReplicaIndex, lsn: Lsn },
    #[error("replica {0} holds a term or committed entries that no majority of the shard has")]
    NoMajority(ReplicaIndex),
}

/// Reads a disk of any supported format version without writing to it.
pub fn inspect_disk(
    device: &mut dyn BlockDevice,
    config: StoreConfig,
) -> Result<DiskSummary, StoreError> {
    let Recovery { log, manifest, .. } = read_disk(device, config, None)?;
    let stride = log.iter().count().div_ceil(SAMPLE_COUNT).next_power_of_two() as u64;
    let samples = (log.iter().enumerate())
        .filter(|(index, entry)| *index < SAMPLE_COUNT || entry.position.lsn.0 % stride == 0)
        .map(|(_, entry)| (entry.position.lsn, (entry.position.term, xxh3_64(&entry.payload))));
    Ok(DiskSummary {
        term: log.hard_state().term,
        checkpoint: manifest.checkpoint.lsn,
        last: log.last_position(),
        samples: samples.collect(),
    })
}

/// Checks that one shard of `replica_count` replicas can have written `disks`. The disks that are
/// missing, blank or corrupt count as agreeing with all others.
pub fn check_agreement(
    replica_count: u8,
    disks: &BTreeMap<ReplicaIndex, DiskSummary>,
) -> Result<(), Disagreement> {
    let is_majority = |agrees: &dyn Fn(&DiskSummary) -> bool| {
        2 * disks.values().filter(|disk| !agrees(disk)).count() < replica_count.into()
    };
    for (&first, disk) in disks {
        if !is_majority(&|other| other.last.lsn >= disk.checkpoint)
            || !is_majority(&|other| other.term >= disk.last.term)
        {
            return Err(Disagreement::NoMajority(first));
        }
        for (&lsn, sample) in &disk.samples {
            let is_committed = lsn <= disk.checkpoint
                || is_majority(&|other| other.samples.get(&lsn) == Some(sample));
            // An entry of another term is normal in the uncommitted tail of a log that is behind.
            let contradicts = |other: &DiskSummary| {
                let is_stale_tail = lsn > other.checkpoint && other.last < disk.last;
                let entry = other.samples.get(&lsn).filter(|entry| *entry != sample);
                entry.is_some_and(|(term, _)| *term == sample.0 || is_committed && !is_stale_tail)
            };
            if let Some((&second, _)) = disks.iter().find(|(_, other)| contradicts(other)) {
                return Err(Disagreement::Entry { first, second, lsn });
            }
        }
    }
    Ok(())
}

/// Gives a disk of format version 2 its identity, atomically. Repeating the call changes nothing.
pub fn upgrade_disk(
    device: &mut dyn BlockDevice,
    config: StoreConfig,
    identity: DiskIdentity,
) -> Result<(), StoreError> {
    // `old` keeps the extents of the current manifest allocated.
    let old = read_disk(device, config, None)?;
    if old.superblock.identity.is_some() {
        return identity.check_ownership(old.superblock.identity);
    }
    let incarnation = old.superblock.incarnation + 1;
    let superblock = Superblock { identity: Some(identity), incarnation, ..old.superblock.clone() };
    let mut allocator = superblock.build_allocator(&old.manifest, &config);
    let mut manifest = old.manifest.clone();
    // Otherwise a frame of a snapshot install would lead recovery back to the old manifest.
    manifest.log_start.min_end_offset = old.index.end_link().offset;
    manifest.log_start.hard_state = old.log.hard_state();

    // Version 2 puts its first table where version 3 has the copy of the identity.
    let offset = superblock.ring.end_disk_offset();
    let mut tables = manifest.runs.iter_mut().flat_map(|run| &mut Arc::make_mut(run).tables);
    if let Some(table) = tables.find(|table| table.extent.offset == offset) {
        let length = table.extent.length.next_multiple_of(config.sector_bytes);
        let data = device.execute_command(IoCommand::Read { offset, length })?;
        table.extent = allocator.allocate_table(table.extent.id, table.extent.length as usize)?;
        write_padded(device, config, table.extent.offset, data.into())?;
    }
    commit_manifest(device, config, &mut allocator, superblock, &manifest).map(drop)
}

/// Gives a disk that belongs to `owner` to another `member` of its shard, atomically.
pub fn reassign_disk(
    device: &mut dyn BlockDevice,
    config: StoreConfig,
    owner: DiskIdentity,
    member: ReplicaIndex,
) -> Result<(), StoreError> {
    let superblock = read_disk(device, config, Some(owner))?.superblock;
    let identity = Some(DiskIdentity { member: Some(member), ..owner });
    write_padded(device, config, 0, Superblock { identity, ..superblock }.encode())?;
    Ok(device.execute_command(IoCommand::Flush).map(drop)?)
}

pub(crate) fn read_disk(
    device: &mut dyn BlockDevice,
    config: StoreConfig,
    owner: Option<DiskIdentity>,
) -> Result<Recovery, StoreError> {
    let mut io = IoQueue::new(config.sector_bytes);
    let mut recovery = Recovery::start(&mut io, owner);
    while let Some(StoreOutput::Io(request)) = io.poll_output() {
        recovery.handle_read(&config, &mut io, device.execute_command(request.command))?;
    }
    Ok(recovery)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each entry is a term and a digest.
    fn build_summary(term: u64, checkpoint: u64, entries: &[(u64, u64)]) -> DiskSummary {
        let samples = entries.iter().map(|&(term, digest)| (Term(term), digest));
        let samples = BTreeMap::from_iter((1..).map(Lsn).zip(samples));
        let (&lsn, &(last_term, _)) = samples.last_key_value().unwrap();
        let last = LogPosition { term: last_term, lsn };
        DiskSummary { term: Term(term), checkpoint: Lsn(checkpoint), last, samples }
    }

    #[test]
    fn third_disk_must_be_reachable_from_the_history_of_the_other_two() {
        let [first, second, third] = [0, 1, 2].map(ReplicaIndex);
        let differs_at = |lsn| Err(Disagreement::Entry { first, second: third, lsn: Lsn(lsn) });
        let log = [(1, 10), (1, 11), (3, 12)];
        let longer_log = [&log[..], &[(3, 13)]].concat();
        for (disk, expected) in [
            (build_summary(1, 0, &log[..1]), Ok(())),
            (build_summary(3, 3, &longer_log), Ok(())),
            (build_summary(2, 2, &[(1, 10), (1, 11), (2, 20), (2, 21)]), Ok(())),
            (build_summary(1, 0, &[(1, 10), (1, 99)]), differs_at(2)),
            (build_summary(2, 3, &[(1, 10), (1, 11), (2, 20)]), differs_at(3)),
            (build_summary(3, 0, &[(1, 10), (2, 20), (2, 21), (3, 22)]), differs_at(2)),
            (build_summary(3, 4, &longer_log), Err(Disagreement::NoMajority(third))),
        ] {
            let own = build_summary(3, 0, &log);
            let disks = [(first, own.clone()), (second, own), (third, disk.clone())].into();
            assert_eq!(check_agreement(3, &disks), expected, "{disk:?}");
        }
    }
}
