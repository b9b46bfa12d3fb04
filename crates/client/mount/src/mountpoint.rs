//! Tells whether a path still leads to the filesystem that this process mounted there.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, open, statx};
use rustix::mount::{UnmountFlags, unmount};

pub struct Mountpoint {
    path: PathBuf,
    /// No other filesystem gets this number while the FUSE connection exists.
    device: (u32, u32),
}

impl Mountpoint {
    /// Records the filesystem at the canonical `path`. It sends that filesystem no request.
    pub fn read_current(path: PathBuf) -> io::Result<Self> {
        Ok(Self { device: read_device(CWD, &path)?, path })
    }

    /// Fails if the filesystem has been unmounted or covered.
    pub fn verify_path(&self) -> io::Result<&Path> {
        if read_device(CWD, &self.path).ok() != Some(self.device) {
            let path = self.path.display();
            return Err(io::Error::other(format!("{path} now leads to another filesystem")));
        }
        Ok(&self.path)
    }

    /// Unmounts the filesystem lazily through a descriptor, which cannot name one that has replaced it.
    /// Needs `CAP_SYS_ADMIN` and `/proc`.
    pub fn unmount_by_descriptor(&self) -> io::Result<()> {
        let root = open(&self.path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        if read_device(root.as_fd(), Path::new(""))? != self.device {
            return Err(io::Error::other(format!("{} is another filesystem", self.path.display())));
        }
        Ok(unmount(format!("/proc/self/fd/{}", root.as_raw_fd()), UnmountFlags::DETACH)?)
    }
}

fn read_device(directory: BorrowedFd, path: &Path) -> io::Result<(u32, u32)> {
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::NO_AUTOMOUNT | AtFlags::EMPTY_PATH;
    let status = statx(directory, path, flags, StatxFlags::empty())?;
    Ok((status.stx_dev_major, status.stx_dev_minor))
}
