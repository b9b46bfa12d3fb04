//! Recognizes a directory of a source tree that is opened a second time, by its name.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::SystemTime;

use crate::tree::{InodeIdentity, get_identity, has_changed_since};

/// The `f_type` of ext4, XFS, Btrfs, ZFS, tmpfs, NFS and Lustre, which keep an [`InodeIdentity`].
/// Overlayfs, FAT, and some FUSE and SMB filesystems renumber an inode that the kernel has evicted.
const STABLE_FILESYSTEM_TYPES: [u32; 7] =
    [0xef53, 0x5846_5342, 0x9123_683e, 0x2fc1_2fc1, 0x0102_1994, 0x6969, 0x0bd0_0bd0];

pub(crate) struct DirectoryIdentity {
    inode: InodeIdentity,
    /// The mode, the uid and the gid.
    permissions: [u32; 3],
    /// The ctime and the mtime, each in seconds and nanoseconds.
    times: [i64; 4],
}

impl DirectoryIdentity {
    pub fn new(metadata: &Metadata) -> Self {
        Self {
            inode: get_identity(metadata),
            permissions: [metadata.mode(), metadata.uid(), metadata.gid()],
            times: [
                metadata.ctime(),
                metadata.ctime_nsec(),
                metadata.mtime(),
                metadata.mtime_nsec(),
            ],
        }
    }

    /// Whether `directory`, which was opened in `parent`, counts as this directory in a walk that began
    /// at `start_time`.
    pub fn matches_directory(
        &self,
        directory: &File,
        parent: &File,
        start_time: SystemTime,
    ) -> io::Result<bool> {
        let metadata = directory.metadata()?;
        let current = Self::new(&metadata);
        if current.inode == self.inode {
            return Ok(true);
        } else if current.permissions != self.permissions
            || STABLE_FILESYSTEM_TYPES.contains(&(rustix::fs::fstatfs(directory)?.f_type as u32))
        {
            return Ok(false);
        }
        let (birth_time, earlier_birth_time) = (current.inode.2, self.inode.2);
        if !has_changed_since(&metadata, start_time) {
            return Ok(current.times == self.times && birth_time == earlier_birth_time);
        }
        // The walk reports this directory as changed. A copy-up of overlayfs gives it a new birth
        // time, and a rename onto its name would have changed `parent`.
        let may_be_copied_up =
            birth_time != earlier_birth_time && birth_time.is_none_or(|time| time >= start_time);
        Ok(may_be_copied_up || !has_changed_since(&parent.metadata()?, start_time))
    }
}
