//! The stored form of the cluster state: `placement.toml` and `topology.toml`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;

use flushline_control::register::Revision;
use flushline_control::{ClusterSettings, ClusterState, JobLimits, MachineRecord};
use flushline_protocol::{ClusterId, Era, ShardId};
use flushline_transport::{ClusterDirectory, FileError, read_toml, write_toml};
use serde::{Deserialize, Serialize};

use crate::deployment::Manifest;

const PLACEMENT_FILE: &str = "placement.toml";
const LOCK_FILE: &str = "placement.lock";
const RESTORE_MARKER_FILE: &str = "incomplete-restore.toml";
/// Version 2 added `cluster_id` and `first_unopened_shard`, and version 3 `revision`, `job_limits` and the machines' ids.
const FORMAT_VERSION: u32 = 3;
const FIRST_VERSION_WITH_REGISTER: u32 = 3;
const RESTORE_MARKER_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PlacementFile {
    format_version: u32,
    /// The other files of the directory may be replaced by those of another cluster. The file of an
    /// earlier release never gets it on one machine, because a full filesystem requires a constant length.
    cluster_id: Option<ClusterId>,
    /// The hosts from this shard on may have been abandoned. A client that stores the opening of these
    /// shards in `topology.toml` does not confirm them.
    first_unopened_shard: Option<u16>,
    /// The era of each shard's hosts, unless that is 0. A client may store a later one in `topology.toml`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    eras: Vec<(ShardId, Era)>,
    #[serde(default, skip_serializing_if = "Revision::is_initial")]
    revision: Revision,
    settings: ClusterSettings,
    #[serde(default, skip_serializing_if = "JobLimits::is_initial")]
    job_limits: JobLimits,
    machines: Vec<MachineRecord>,
}

/// Returns `None` if the cluster of `topology.toml` has never started, or only under release 0.1.0.
pub(crate) fn load_state(directory: &ClusterDirectory) -> Result<Option<ClusterState>, FileError> {
    let path = directory.path().join(PLACEMENT_FILE);
    if !path.exists() {
        return Ok(None);
    }
    let mut topology = directory.load_topology()?;
    let PlacementFile {
        format_version,
        cluster_id,
        first_unopened_shard,
        eras,
        revision,
        settings,
        job_limits,
        mut machines,
    } = read_toml(&path)?;
    if !(1..=FORMAT_VERSION).contains(&format_version) {
        let message = format!("`format_version` must be from 1 to {FORMAT_VERSION}");
        return Err(FileError::new(&path, message));
    }
    let is_foreign = match cluster_id {
        Some(found) => topology.cluster_id.is_some_and(|expected| found != expected),
        // Only a cluster that an earlier release created has a file without the id. A private agent's
        // file is no cache, and so is never given up.
        None => Manifest::load(directory)?.is_some_and(|manifest| {
            manifest.config.first_inode_number.is_some() && !manifest.has_private_agent
        }),
    };
    if is_foreign {
        return Ok(None);
    }
    // Nor does it confirm the hosts that another copy has for the shards that this file lacks.
    let replicas = machines.iter().flat_map(|machine| &machine.replicas);
    let placed_count = replicas.map(|replica| replica.shard.0.saturating_add(1)).max();
    topology.map.limit_open_shards(first_unopened_shard.or(placed_count).unwrap_or(u16::MAX));
    // A power loss between the two files leaves hosts of members that were never published.
    for machine in &mut machines {
        machine
            .replicas
            .retain(|&id| topology.get_address(id).is_some() || topology.is_removed(id));
    }
    let mut state = ClusterState { topology, machines, settings, revision, job_limits };
    let eras = BTreeMap::from_iter(eras);
    for shard in state.topology.config().list_shards() {
        if state.topology.get_era(shard) > eras.get(&shard).copied().unwrap_or_default() {
            state.forget_added_hosts(shard);
        }
    }
    Ok(Some(state))
}

/// Whether a release without a register has stored the state of `directory`.
pub(crate) fn is_older_than_register(directory: &ClusterDirectory) -> bool {
    let file = read_toml::<PlacementFile>(&directory.path().join(PLACEMENT_FILE));
    file.is_ok_and(|file| file.format_version < FIRST_VERSION_WITH_REGISTER)
}

/// Merges this state into that of `directory`. Several processes may do so at once.
pub(crate) fn store_state(
    state: &ClusterState,
    directory: &ClusterDirectory,
) -> Result<(), FileError> {
    store_change(state, directory, |_| Ok::<_, FileError>(())).map(drop)
}

/// Like [`store_state`], and applies `change` to the merged state under the same lock.
pub(crate) fn store_change<T, E: From<FileError>>(
    state: &ClusterState,
    directory: &ClusterDirectory,
    change: impl FnOnce(&mut ClusterState) -> Result<T, E>,
) -> Result<(ClusterState, T), E> {
    let _lock = directory.acquire_lock(LOCK_FILE)?;
    let (mut merged, stored) = (state.clone(), load_state(directory)?);
    match &stored {
        Some(stored) => _ = merged.merge(stored),
        None => directory.store_topology(&state.topology)?,
    }
    let output = change(&mut merged)?;
    let path = directory.path().join(PLACEMENT_FILE);
    let previous = stored.is_some().then(|| read_toml::<PlacementFile>(&path)).transpose()?;
    let names_cluster =
        merged.machines.len() > 1 || previous.as_ref().is_none_or(|file| file.cluster_id.is_some());
    if stored.as_ref() != Some(&merged) {
        write_files(merged.clone(), directory, names_cluster)?;
    } else if previous.is_some_and(|file| file.format_version < FORMAT_VERSION)
        && let Err(error) = write_files(merged.clone(), directory, names_cluster)
    {
        tracing::debug!(%error, "{PLACEMENT_FILE} keeps its format version");
    }
    Ok((merged, output))
}

fn write_files(
    state: ClusterState,
    directory: &ClusterDirectory,
    names_cluster: bool,
) -> Result<(), FileError> {
    // In this order, every member of the stored map has a host.
    let ClusterState { topology, machines, settings, revision, job_limits } = state;
    let eras = topology.config().list_shards().map(|shard| (shard, topology.get_era(shard)));
    let file = PlacementFile {
        eras: eras.filter(|(_, era)| *era > Era(0)).collect(),
        format_version: FORMAT_VERSION,
        cluster_id: topology.cluster_id.filter(|_| names_cluster),
        first_unopened_shard: Some(topology.open_shard_count())
            .filter(|&count| count < topology.shard_count()),
        revision,
        settings,
        job_limits,
        machines,
    };
    directory.store_file(PLACEMENT_FILE, &file)?;
    directory.update_topology(&topology)
}

/// Makes the next [`store_state`] start afresh.
pub(crate) fn remove_state(directory: &ClusterDirectory) -> Result<(), FileError> {
    remove_file(directory, PLACEMENT_FILE)?;
    remove_file(directory, crate::register_file::REGISTER_FILE)
}

/// Whether a restore may have given disks their final names, and has not stored `deployment.toml`.
pub(crate) fn is_restore_incomplete(directory: &ClusterDirectory) -> bool {
    directory.path().join(RESTORE_MARKER_FILE).exists()
}

pub(crate) fn store_restore_marker(directory: &ClusterDirectory) -> Result<(), FileError> {
    let content = BTreeMap::from([("format_version", RESTORE_MARKER_VERSION)]);
    write_toml(&directory.path().join(RESTORE_MARKER_FILE), &content)
}

pub(crate) fn remove_restore_marker(directory: &ClusterDirectory) -> Result<(), FileError> {
    remove_file(directory, RESTORE_MARKER_FILE)
}

pub(crate) fn remove_file(directory: &ClusterDirectory, name: &str) -> Result<(), FileError> {
    let path = directory.path().join(name);
    match fs::remove_file(&path).and_then(|()| File::open(directory.path())?.sync_all()) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(FileError::new(&path, error)),
        _ => Ok(()),
    }
}
