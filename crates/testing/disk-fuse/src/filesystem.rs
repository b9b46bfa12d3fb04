//! A FUSE directory with two files: `disk` and `control`.
//!
//! Both use direct I/O, so the kernel's page cache can neither hide nor reorder a write. `fsync` and
//! `fdatasync` are a flush, a write under `O_SYNC` or `O_DSYNC` has FUA, and `close` flushes nothing.

use std::ffi::OsStr;
use std::io;
use std::path::Path;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, UNIX_EPOCH};

use flushline_disk::IoError;
use fuser::{
    Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation, INodeNo, LockOwner,
    MountOption, OpenFlags, ReplyAttr, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry,
    ReplyOpen, ReplyWrite, ReplyXattr, Request, Session, SetAttr, WriteFlags,
};

use crate::served_disk::{POWER_LOST, PowerCycle, ServedDisk};

const DISK_INODE: INodeNo = INodeNo(2);
const CONTROL_INODE: INodeNo = INodeNo(3);
const ENTRIES: [(&str, INodeNo); 4] =
    [(".", INodeNo::ROOT), ("..", INodeNo::ROOT), ("control", CONTROL_INODE), ("disk", DISK_INODE)];
/// Names and attributes never change.
const ATTRIBUTE_TIMEOUT: Duration = Duration::from_secs(3600);

pub struct DiskFilesystem(Mutex<ServedDisk>);

/// Mounts `disk` on the directory `mountpoint`. [`Session::run`] serves it until it is unmounted.
pub fn mount_disk(disk: ServedDisk, mountpoint: &Path) -> io::Result<Session<DiskFilesystem>> {
    let mut config = fuser::Config::default();
    config.mount_options.push(MountOption::FSName("flushline-disk".into()));
    Session::new(DiskFilesystem(Mutex::new(disk)), mountpoint, &config)
}

impl DiskFilesystem {
    fn lock_disk(&self) -> MutexGuard<'_, ServedDisk> {
        self.0.lock().expect("an earlier request panicked")
    }

    fn get_attributes(&self, ino: INodeNo) -> FileAttr {
        let (kind, perm, size) = match ino {
            DISK_INODE => (FileType::RegularFile, 0o600, self.lock_disk().capacity_bytes()),
            CONTROL_INODE => (FileType::RegularFile, 0o600, 0),
            _ => (FileType::Directory, 0o500, 0),
        };
        let (uid, gid) = (rustix::process::getuid().as_raw(), rustix::process::getgid().as_raw());
        let [atime, mtime, ctime, crtime] = [UNIX_EPOCH; 4];
        FileAttr {
            ino,
            size,
            blocks: size / 512,
            atime,
            mtime,
            ctime,
            crtime,
            kind,
            perm,
            nlink: 1,
            uid,
            gid,
            rdev: 0,
            blksize: 4096,
            flags: 0,
        }
    }

    fn write_control(&self, data: &[u8]) -> Result<usize, IoError> {
        let request = String::from_utf8_lossy(data).parse().map_err(IoError::InvalidCommand)?;
        self.lock_disk().handle_request(request).map(|()| data.len())
    }
}

/// Logs `error`, because an errno cannot carry its message.
fn report_error(error: IoError) -> Errno {
    let errno = match &error {
        IoError::NoSpace => Errno::ENOSPC,
        IoError::InvalidCommand(_) => Errno::EINVAL,
        IoError::Failed(message) if message == POWER_LOST => return Errno::EIO,
        IoError::Failed(_) => Errno::EIO,
    };
    tracing::warn!("{error}");
    errno
}

impl Filesystem for DiskFilesystem {
    fn lookup(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
        match ENTRIES.iter().find(|(entry_name, _)| name == *entry_name) {
            Some((_, ino)) => {
                reply.entry(&ATTRIBUTE_TIMEOUT, &self.get_attributes(*ino), Generation(0))
            }
            None => reply.error(Errno::ENOENT),
        }
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&ATTRIBUTE_TIMEOUT, &self.get_attributes(ino));
    }

    /// As on a block device, truncation succeeds and changes nothing.
    fn setattr(
        &self,
        _: &Request,
        ino: INodeNo,
        _: SetAttr,
        _: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        reply.attr(&ATTRIBUTE_TIMEOUT, &self.get_attributes(ino));
    }

    fn readdir(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        for (next_offset, (name, ino)) in (1..).zip(ENTRIES).skip(offset as usize) {
            if reply.add(ino, next_offset, self.get_attributes(ino).kind, name) {
                break;
            }
        }
        reply.ok();
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(self.lock_disk().power_cycle().0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn read(
        &self,
        _: &Request,
        ino: INodeNo,
        handle: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        if ino == CONTROL_INODE {
            let status = self.lock_disk().format_status();
            let remainder = status.as_bytes().get(offset as usize..).unwrap_or_default();
            return reply.data(&remainder[..remainder.len().min(size as usize)]);
        }
        match self.lock_disk().read_bytes(PowerCycle(handle.0), offset, size) {
            Ok(data) => reply.data(&data),
            Err(error) => reply.error(report_error(error)),
        }
    }

    fn write(
        &self,
        _: &Request,
        ino: INodeNo,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let result = if ino == CONTROL_INODE {
            self.write_control(data)
        } else {
            let fua = flags.0 & libc::O_DSYNC != 0;
            self.lock_disk().write_bytes(PowerCycle(handle.0), offset, data, fua)
        };
        match result {
            Ok(length) => reply.written(length as u32),
            Err(error) => reply.error(report_error(error)),
        }
    }

    fn getxattr(&self, _: &Request, _: INodeNo, _: &OsStr, _: u32, reply: ReplyXattr) {
        reply.error(Errno::ENOSYS);
    }

    fn ioctl(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        _: fuser::IoctlFlags,
        _: u32,
        _: &[u8],
        _: u32,
        reply: fuser::ReplyIoctl,
    ) {
        reply.error(Errno::ENOTTY);
    }

    /// The model has no discard. Callers fall back to writing zeros.
    fn fallocate(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        _: u64,
        _: u64,
        _: fuser::FallocateFlags,
        reply: ReplyEmpty,
    ) {
        reply.error(Errno::ENOSYS);
    }

    /// Sent at `close`.
    fn flush(&self, _: &Request, _: INodeNo, _: FileHandle, _: LockOwner, reply: ReplyEmpty) {
        reply.ok();
    }

    fn fsync(&self, _: &Request, ino: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        if ino == DISK_INODE
            && let Err(error) = self.lock_disk().flush_cache(PowerCycle(handle.0))
        {
            return reply.error(report_error(error));
        }
        reply.ok();
    }
}
