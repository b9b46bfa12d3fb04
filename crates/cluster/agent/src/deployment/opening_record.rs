//! Records in the cluster directory that a command opens shards, until it has reported them.
//!
//! Shards cannot be removed, so the repetition of a killed command must not add further ones.

use std::fs::File;
use std::ops::Range;

use flushline_transport::{ClusterDirectory, FileError, read_toml};
use serde::{Deserialize, Serialize};

use crate::message::DeploymentId;
use crate::state_files::remove_file;

const RECORD_FILE: &str = "opening.toml";
const LOCK_FILE: &str = "opening.lock";

#[derive(Serialize, Deserialize)]
struct RecordFile {
    /// A string, because an integer of TOML has only 63 bits.
    deployment_id: String,
    shards: Range<u16>,
}

/// Holds the lock, so a record that another command can read belongs to a command that has ended.
pub struct OpeningRecord {
    directory: ClusterDirectory,
    /// Whether an earlier command had left a record of the same shards.
    pub(super) is_inherited: bool,
    _lock: File,
}

impl OpeningRecord {
    pub(super) fn find_abandoned(
        directory: &ClusterDirectory,
        id: DeploymentId,
    ) -> Result<Option<Range<u16>>, FileError> {
        let _lock = directory.acquire_lock(LOCK_FILE)?;
        load_shards(directory, id)
    }

    pub(super) fn store(
        directory: &ClusterDirectory,
        id: DeploymentId,
        shards: Range<u16>,
    ) -> Result<Self, FileError> {
        let lock = directory.acquire_lock(LOCK_FILE)?;
        let is_inherited = load_shards(directory, id)?.as_ref() == Some(&shards);
        directory
            .store_file(RECORD_FILE, &RecordFile { deployment_id: id.0.to_string(), shards })?;
        Ok(Self { directory: directory.clone(), is_inherited, _lock: lock })
    }

    pub fn remove(self) -> Result<(), FileError> {
        remove_file(&self.directory, RECORD_FILE)
    }
}

fn load_shards(
    directory: &ClusterDirectory,
    id: DeploymentId,
) -> Result<Option<Range<u16>>, FileError> {
    let path = directory.path().join(RECORD_FILE);
    let file = path.exists().then(|| read_toml::<RecordFile>(&path)).transpose()?;
    Ok(file.filter(|file| file.deployment_id == id.0.to_string()).map(|file| file.shards))
}
