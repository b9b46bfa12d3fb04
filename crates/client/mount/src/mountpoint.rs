//! Tells whether a path still leads to the filesystem that this process mounted there.

use std::io;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

pub struct Mountpoint {
    path: PathBuf,
    /// No other filesystem gets this number while the FUSE connection exists.
    device: (u32, u32),
}

impl Mountpoint {
    /// Records the filesystem at the canonical `path`. It sends that filesystem no request.
    pub fn read_current(path: PathBuf) -> io::Result<Self> {
        Ok(Self { device: read_device(&path)?, path })
    }

    /// Fails if the filesystem has been unmounted or covered.
    pub fn verify_path(&self) -> io::Result<&Path> {
        if read_device(&self.path)? != self.device {
            let path = self.path.display();
            return Err(io::Error::other(format!("{path} now leads to another filesystem")));
        }
        Ok(&self.path)
    }
}

fn read_device(path: &Path) -> io::Result<(u32, u32)> {
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::NO_AUTOMOUNT;
    let status = statx(CWD, path, flags, StatxFlags::empty())?;
    Ok((status.stx_dev_major, status.stx_dev_minor))
}
