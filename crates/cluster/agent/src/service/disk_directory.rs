//! Tells the empty mountpoint of a volume that is not mounted from a directory that has lost its disks.
//!
//! `disk-directory.toml` identifies the directory in which the disks last were. It lies outside that
//! directory, so it remains when the volume is absent.

use std::fs;
use std::path::Path;

use anyhow::{Context, ensure};
use flushline_transport::read_toml;
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use serde::{Deserialize, Serialize};

use super::MachineContext;
use super::disks::is_absent;
use super::server::get_log_path;

const RECORD_FILE: &str = "disk-directory.toml";
const FORMAT_VERSION: u32 = 1;

/// A device number would not identify the directory, because it can change at a boot.
#[derive(PartialEq, Serialize, Deserialize)]
struct DirectoryRecord {
    format_version: u32,
    /// In decimal, because a TOML integer has only 63 bits.
    inode_number: String,
    /// Seconds and nanoseconds, or zero if the filesystem has no such time.
    birth_time: (i64, u32),
    is_mount_root: bool,
}

impl MachineContext {
    /// Call this before creating disks. It fails if blank disks could hide those of an absent volume:
    /// the directory has no disk, is not the recorded one, and is not the root of a new volume, although
    /// a volume was mounted there, a current member has run on this machine, or the record is unreadable.
    pub(super) fn prepare_disk_directory(&self) -> anyhow::Result<()> {
        let (path, record_path) =
            (self.directory.disk_directory(), self.directory.path().join(RECORD_FILE));
        let describe_failure = || format!("cannot use {}", path.display());
        let is_new = !path.try_exists().with_context(describe_failure)?;
        if is_new {
            fs::create_dir_all(&path).with_context(describe_failure)?;
        }
        let current = identify_directory(&path).with_context(describe_failure)?;
        let recorded =
            (!is_absent(&record_path)).then(|| read_toml::<DirectoryRecord>(&record_path));
        if matches!(&recorded, Some(Ok(recorded)) if *recorded == current) {
            return Ok(());
        }
        let state = self.get_state();
        let mut replicas = state.list_hosted_members(self.machine_index);
        let has_run = |replica| {
            get_log_path(self, replica).exists()
                || self.directory.start_record_path(replica).exists()
        };
        let (expects_disks, reason) = match recorded {
            Some(Err(error)) => (true, format!("its record is unreadable ({error})")),
            recorded => (
                recorded
                    .is_some_and(|it| it.is_ok_and(|it| it.is_mount_root) || replicas.any(has_run)),
                "is not the directory that had the disks".into(),
            ),
        };
        ensure!(
            is_new
                || current.is_mount_root
                || !expects_disks
                || has_disk(&path).with_context(describe_failure)?,
            "{} has no disk and {reason}; mount its volume, or delete {} to start with blank disks",
            path.display(),
            record_path.display()
        );
        // A full filesystem must not prevent a start.
        if let Err(error) = self.directory.store_file(RECORD_FILE, &current) {
            tracing::warn!(%error, "cannot record the disk directory");
        }
        Ok(())
    }
}

fn identify_directory(path: &Path) -> anyhow::Result<DirectoryRecord> {
    let status = statx(CWD, path, AtFlags::empty(), StatxFlags::INO | StatxFlags::BTIME)?;
    Ok(DirectoryRecord {
        format_version: FORMAT_VERSION,
        inode_number: status.stx_ino.to_string(),
        birth_time: (status.stx_btime.tv_sec, status.stx_btime.tv_nsec),
        is_mount_root: status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT),
    })
}

fn has_disk(directory: &Path) -> anyhow::Result<bool> {
    for entry in directory.read_dir()? {
        if entry?.path().extension().is_some_and(|extension| extension == "disk") {
            return Ok(true);
        }
    }
    Ok(false)
}
