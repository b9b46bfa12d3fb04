//! Backups during the load, and the checks of the clusters that are restored from them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use flushline_client::{Config, InodeId, ShardId};
use flushline_random::Random;
use tempfile::TempDir;

use crate::checks::{ORDERED_WORKLOADS, derive_states, index_insertions, select_histories};
use crate::common::TestCluster;
use crate::record::{History, Record, Recorder, Reply, Request, Workload, get_command_result};
use crate::{Environment, connect_client};

type Interval = RangeInclusive<Instant>;

pub struct Backup {
    directory: TempDir,
    interval: Interval,
}

/// What a new client found in a restored cluster.
#[derive(Clone, Debug)]
pub struct Restore {
    /// From the start to the end of `cluster backup`.
    pub interval: Interval,
    /// The entries of the directories of every history.
    pub listings: BTreeMap<InodeId, BTreeMap<u64, InodeId>>,
    /// One new inode on each shard.
    pub new_ids: Vec<InodeId>,
    pub fsck_result: Result<(), String>,
}

/// Returns `None` after exit code 4, with which the command gives up during faults.
fn take_backup(cluster: &TestCluster) -> Option<Backup> {
    let (directory, start) = (TempDir::new().unwrap(), Instant::now());
    let output = cluster.build_command("cluster backup").arg(directory.path()).output().unwrap();
    let interval = start..=Instant::now();
    println!("backup: {} after {:?}", output.status, start.elapsed());
    assert!(matches!(output.status.code(), Some(0 | 4)), "cluster backup: {output:?}");
    output.status.success().then_some(Backup { directory, interval })
}

/// `max_count` bounds the time for restores after a slow run.
pub fn take_backups(
    environment: &Environment,
    max_count: usize,
    mut random: Random,
) -> Vec<Backup> {
    let mut backups = Vec::new();
    while environment.is_running() && backups.len() < max_count {
        backups.extend(take_backup(environment.cluster));
        environment.sleep_between(3000, 9000, &mut random);
    }
    backups
}

pub async fn restore_backup(backup: Backup, histories: &[History]) -> Restore {
    let cluster = TestCluster::create();
    cluster.run(&format!("cluster restore --replicas 1 {}", backup.directory.path().display()));
    let client = connect_client(cluster.path(), Config::DEFAULT_OPERATION_TIMEOUT);
    let shard_count = client.shard_count();
    let mut session = Recorder::new(client, Arc::default());
    let (mut listings, mut new_ids) = (BTreeMap::new(), Vec::new());
    for directory in histories.iter().flat_map(|history| history.directories) {
        let call = session.execute_request(Request::List(directory)).await;
        let Ok(Reply::Entries(entries)) = call.result else { panic!("{call:?} failed") };
        listings.insert(directory, entries);
    }
    for shard in 0..shard_count {
        let key = (InodeId::ROOT, u64::MAX - u64::from(shard));
        let call = session.execute_request(Request::Mkdir(key, ShardId(shard))).await;
        new_ids.push(call.get_saved_inode().unwrap_or_else(|| panic!("{call:?} failed")));
    }
    Restore {
        interval: backup.interval,
        listings,
        new_ids,
        fsck_result: get_command_result(&cluster, "fsck"),
    }
}

fn intersect_intervals(left: &[Interval], right: &[Interval]) -> Vec<Interval> {
    let pairs = left.iter().flat_map(|left| right.iter().map(move |right| (left, right)));
    let mut overlaps: Vec<_> = pairs
        .map(|(left, right)| *left.start().max(right.start())..=*left.end().min(right.end()))
        .filter(|overlap| !overlap.is_empty())
        .collect();
    overlaps.sort_by_key(|overlap| (*overlap.start(), *overlap.end()));
    overlaps.dedup();
    overlaps
}

/// There is one instant during the command at which every history can have had its restored entries.
pub fn check_cuts(record: &Record) -> Result<()> {
    let sequences: Vec<_> = select_histories(record, ORDERED_WORKLOADS)
        .map(|history| Ok((history, derive_states(history)?)))
        .collect::<Result<_>>()?;
    for Restore { interval, listings, .. } in &record.restores {
        let (start, end) = (*interval.start(), *interval.end());
        let mut candidates = vec![interval.clone()];
        let mut restrict_instant = |intervals: &[Interval], history: &History| {
            let remaining = intersect_intervals(&candidates, intervals);
            ensure!(
                !remaining.is_empty(),
                "the backup of {interval:?} has {:?} as of {intervals:?}, but the rest as of {candidates:?}",
                history.directories
            );
            candidates = remaining;
            Ok(())
        };
        for (history, sequence) in &sequences {
            let entries =
                history.directories.map(|id| (id, Ok(Reply::Entries(listings[&id].clone()))));
            let get_interval = |index: usize| {
                let first =
                    index.checked_sub(1).map_or(start, |index| sequence.changes[index].start);
                first.max(start)
                    ..=sequence.changes.get(index).map_or(end, |call| call.confirmation.min(end))
            };
            let intervals: Vec<_> = (sequence.states.iter().zip((0..).map(get_interval)))
                .filter(|(state, interval)| {
                    !interval.is_empty()
                        && entries
                            .iter()
                            .all(|(id, reply)| state.execute_read(Request::List(*id)) == *reply)
                })
                .map(|(_, interval)| interval)
                .collect();
            restrict_instant(&intervals, history)?;
        }
        for history in select_histories(record, &[Workload::CreateRace]) {
            let mut insertions = index_insertions(history)?;
            for directory in history.directories {
                for (&name, &inode) in &listings[&directory] {
                    let call = insertions.remove(&(directory, name));
                    let Some(call) = call.filter(|call| call.get_saved_inode() == Some(inode))
                    else {
                        anyhow::bail!(
                            "the backup of {interval:?} has the unsaved {inode:?} as {name} in {directory:?}"
                        );
                    };
                    restrict_instant(&[call.start..=end], history)?;
                }
            }
            for call in insertions.values() {
                restrict_instant(&[start..=call.confirmation], history)?;
            }
        }
    }
    Ok(())
}

/// A restored cluster passes fsck, and grants only ids above all those that the original ever granted.
pub fn check_restored_clusters(record: &Record) -> Result<()> {
    let ids = record.list_calls().filter_map(|call| call.get_saved_inode());
    let original_ids: BTreeSet<_> = ids.filter(|id| !id.is_striped()).collect();
    for restore in &record.restores {
        restore.fsck_result.clone().map_err(anyhow::Error::msg)?;
        for new_id in &restore.new_ids {
            let later_id =
                original_ids.range(new_id..).next().filter(|id| id.shard() == new_id.shard());
            ensure!(
                later_id.is_none(),
                "a restored cluster granted {new_id:?}, and the original {later_id:?}"
            );
        }
    }
    Ok(())
}
