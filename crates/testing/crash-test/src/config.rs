//! The test file.

use std::path::Path;

use flushline_disk::AtomicUnit;
use serde::Deserialize;

use crate::InvalidTest;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, strum::Display)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum Filesystem {
    Ext4,
    Xfs,
    /// The commands use the disk as one file.
    Raw,
}

/// Run in the root of a file system, it lets the loop device submit a command before the previous one
/// has completed.
pub const CONCURRENT_IO_COMMAND: &str = "losetup --direct-io=on $(findmnt -no SOURCE .)";

/// The disks on which commands run.
#[derive(Clone, Debug)]
pub struct DiskLayout {
    pub filesystem: Filesystem,
    pub disk_count: usize,
    pub size_mib: u64,
    pub mkfs_options: Vec<String>,
    pub mount_options: Vec<String>,
}

impl DiskLayout {
    /// The name under which the commands see disk `index`.
    pub(crate) fn get_disk_name(&self, index: usize) -> String {
        if self.disk_count == 1 { "disk".into() } else { format!("disk{index}") }
    }

    /// Returns the shell command that mounts the file `disk_path` through a loop device, which the
    /// kernel releases at the unmount.
    pub fn build_mount_command(
        &self,
        disk_path: &Path,
        mountpoint: &str,
    ) -> anyhow::Result<String> {
        // All states of a disk have one UUID, which XFS would otherwise mount only once.
        let options = if self.filesystem == Filesystem::Xfs { "loop,nouuid" } else { "loop" };
        let options = [&[options.into()], &self.mount_options[..]].concat().join(",");
        let (filesystem, path) = (self.filesystem.to_string(), disk_path.to_string_lossy());
        Ok(shlex::try_join(["mount", "-n", "-t", &filesystem, "-o", &options, &path, mountpoint])?)
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TestConfig {
    pub filesystem: Filesystem,
    pub setup: Option<String>,
    pub workload: String,
    pub check: String,
    #[serde(default = "get_constant::<1>")]
    pub disks: u64,
    #[serde(default = "get_constant::<512>")]
    pub size_mib: u64,
    #[serde(default = "get_default_unit")]
    pub atomic_write_bytes: AtomicUnit,
    #[serde(default)]
    pub mkfs_options: Vec<String>,
    #[serde(default)]
    pub mount_options: Vec<String>,
    #[serde(default = "get_constant::<600>")]
    pub workload_timeout_s: u64,
    #[serde(default = "get_constant::<60>")]
    pub check_timeout_s: u64,
}

fn get_constant<const VALUE: u64>() -> u64 {
    VALUE
}

fn get_default_unit() -> AtomicUnit {
    AtomicUnit::Bytes4096
}

impl TestConfig {
    pub fn validate(&self) -> Result<(), InvalidTest> {
        let limits = [
            ("disks", self.disks, 16),
            ("size_mib", self.size_mib, 16 << 10),
            ("workload_timeout_s", self.workload_timeout_s, 86_400),
            ("check_timeout_s", self.check_timeout_s, 86_400),
        ];
        for (key, value, maximum) in limits {
            if !(1..=maximum).contains(&value) {
                return Err(InvalidTest(format!("{key}: expected 1 to {maximum}, found {value}")));
            }
        }
        for (key, command) in [("workload", &self.workload), ("check", &self.check)] {
            if command.trim().is_empty() {
                return Err(InvalidTest(format!(
                    "{key}: expected a command, found an empty string"
                )));
            }
        }
        Ok(())
    }

    pub(crate) fn to_disk_layout(&self) -> DiskLayout {
        DiskLayout {
            filesystem: self.filesystem,
            disk_count: self.disks as usize,
            size_mib: self.size_mib,
            mkfs_options: self.mkfs_options.clone(),
            mount_options: self.mount_options.clone(),
        }
    }
}
