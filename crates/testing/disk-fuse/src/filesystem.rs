//! A FUSE directory with two files: `disk` and `control`.
//!
//! Both use direct I/O, so the kernel's page cache can neither hide nor reorder a write. `fsync` and
//! `fdatasync` are a flush, a write under `O_SYNC` or `O_DSYNC` has FUA, and `close` flushes nothing.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use flushline_disk::IoError;
use fuser::{
    Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation, INodeNo, LockOwner,
    MountOption, OpenFlags, ReplyAttr, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry,
    ReplyOpen, ReplyWrite, ReplyXattr, Request, Session, SetAttr, WriteFlags,
};

use crate::WriteHolder;
use crate::call_id::{
    CallId, MIN_SPLIT_LOOP_REQUEST_BYTES, SLEEP_TIMEOUT, Writer, classify_writer, identify_call,
    read_write_length,
};
use crate::served_disk::{POWER_LOST, PowerCycle, ServedDisk};

const DISK_INODE: INodeNo = INodeNo(2);
const CONTROL_INODE: INodeNo = INodeNo(3);
const ENTRIES: [(&str, INodeNo); 4] =
    [(".", INodeNo::ROOT), ("..", INodeNo::ROOT), ("control", CONTROL_INODE), ("disk", DISK_INODE)];
/// Names and attributes never change.
const ATTRIBUTE_TIMEOUT: Duration = Duration::from_secs(3600);
/// The kernel blocks a program that has more asynchronous requests in flight.
const MAX_ASYNCHRONOUS_REQUESTS: u16 = 1024;
/// A writer that runs for longer than this after its request counts as not waiting for it. A mistake
/// only delays the reply, unless the request ends inside a sector.
const RUNNING_WRITER_TIMEOUT: Duration = Duration::from_millis(1);

pub type DiskSession = Session<DiskFilesystem>;

pub struct DiskFilesystem {
    /// Without it, the kernel sends one request at a time.
    holder: Option<WriteHolder>,
    disk: Arc<Mutex<ServedDisk>>,
    disk_path: PathBuf,
    mount_time: SystemTime,
    /// What each descriptor of the control file read at offset 0. Its later reads continue that text.
    statuses: Mutex<HashMap<u64, String>>,
    next_control_handle: AtomicU64,
}

/// Mounts `disk` on the directory `mountpoint`. [`Session::run`] serves it until it is unmounted.
///
/// With `holder`, asynchronous writes stay in flight for a while.
pub fn mount_disk(
    disk: ServedDisk,
    holder: Option<WriteHolder>,
    mountpoint: &Path,
) -> io::Result<DiskSession> {
    mount_shared_disk(Arc::new(Mutex::new(disk)), holder, mountpoint)
}

/// Like [`mount_disk`], for a caller that keeps access to `disk`.
pub fn mount_shared_disk(
    disk: Arc<Mutex<ServedDisk>>,
    holder: Option<WriteHolder>,
    mountpoint: &Path,
) -> io::Result<DiskSession> {
    let mut config = fuser::Config::default();
    config.mount_options.push(MountOption::FSName("flushline-disk".into()));
    let disk_path = mountpoint.canonicalize()?.join("disk");
    let mount_time = SystemTime::now();
    let (statuses, next_control_handle) = Default::default();
    let filesystem =
        DiskFilesystem { holder, disk, disk_path, mount_time, statuses, next_control_handle };
    Session::new(filesystem, mountpoint, &config)
}

fn lock_disk(disk: &Mutex<ServedDisk>) -> MutexGuard<'_, ServedDisk> {
    disk.lock().expect("an earlier request panicked")
}

impl DiskFilesystem {
    fn lock_disk(&self) -> MutexGuard<'_, ServedDisk> {
        lock_disk(&self.disk)
    }

    fn lock_statuses(&self) -> MutexGuard<'_, HashMap<u64, String>> {
        self.statuses.lock().expect("an earlier request panicked")
    }

    fn get_attributes(&self, ino: INodeNo) -> FileAttr {
        let (kind, perm, size) = match ino {
            DISK_INODE => (FileType::RegularFile, 0o600, self.lock_disk().capacity_bytes()),
            CONTROL_INODE => (FileType::RegularFile, 0o600, 0),
            _ => (FileType::Directory, 0o500, 0),
        };
        let (uid, gid) = (rustix::process::getuid().as_raw(), rustix::process::getgid().as_raw());
        let [atime, mtime, ctime, crtime] = [self.mount_time; 4];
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

    /// Returns whether the writer is known or assumed to continue before the reply, and whether it may.
    fn detect_asynchrony(
        &self,
        thread_id: u32,
        is_direct: bool,
        length: usize,
        needs_call_id: bool,
    ) -> (bool, bool) {
        let Some(holder) = &self.holder else { return (false, false) };
        let timeout = if needs_call_id { SLEEP_TIMEOUT } else { RUNNING_WRITER_TIMEOUT };
        let writer = match holder.holds_all_writes {
            true => Writer::Asynchronous,
            false => classify_writer(thread_id, timeout),
        };
        match writer {
            Writer::Synchronous => (false, false),
            Writer::Asynchronous => (true, true),
            Writer::Unknown => (is_direct, is_direct || length >= MIN_SPLIT_LOOP_REQUEST_BYTES),
        }
    }

    /// Holds the reply unless the writer waits for it.
    fn write_disk(
        &self,
        thread_id: u32,
        write @ (cycle, offset, data): (PowerCycle, u64, &[u8]),
        flags: OpenFlags,
        reply: ReplyWrite,
    ) {
        let [is_direct, fua] = [libc::O_DIRECT, libc::O_DSYNC].map(|flag| flags.0 & flag != 0);
        let disk = self.lock_disk();
        let (sectors, _) = disk.align_range(offset, data.len() as u64).unwrap_or_default();
        // A real device takes only segments of whole 512-byte blocks, so a short call is never split.
        let is_single_request = !disk.has_loop_device()
            && is_direct
            && data.len().is_multiple_of(512)
            && data.len() < MIN_SPLIT_LOOP_REQUEST_BYTES;
        drop(disk);
        let needs_call_id = !is_single_request && sectors.end - sectors.start != data.len() as u64;
        let (may_stay_in_flight, is_asynchronous) =
            self.detect_asynchrony(thread_id, is_direct, data.len(), needs_call_id);
        let held = self.holder.as_ref().map(|holder| holder.release_overlapping(&sectors));
        let mut disk = self.lock_disk();
        let is_interrupted = disk.is_power_off_due();
        let get_call_id = || match is_asynchronous {
            true => CallId { is_asynchronous, is_single_request, ..CallId::default() },
            false => CallId {
                is_single_request: is_interrupted
                    && read_write_length(thread_id) == Some(data.len()),
                ..identify_call(thread_id)
            },
        };
        let result = disk.start_write(write, fua, may_stay_in_flight, get_call_id);
        let (Ok((length, true)), Some((holder, held))) = (&result, self.holder.as_ref().zip(held))
        else {
            return reply_to_write(reply, result.map(|(length, _)| length));
        };
        let (disk, length) = (self.disk.clone(), *length);
        holder.hold_write(held, sectors, move || {
            reply_to_write(reply, lock_disk(&disk).complete_write(cycle).map(|()| length));
        });
    }

    fn write_control(&self, data: &[u8]) -> Result<usize, IoError> {
        let request = String::from_utf8_lossy(data).parse().map_err(IoError::InvalidCommand)?;
        self.lock_disk().handle_request(request).map(|()| data.len())
    }
}

/// Returns once the current write call has ended: truncating the disk takes the inode lock that the
/// call holds, and then reaches `setattr`. The mount may have left `disk_path`, so the file there is
/// truncated only if it has `mount_time` as its ctime, which no other file can be given.
fn wait_for_call_end(disk_path: &Path, mount_time: SystemTime) -> io::Result<()> {
    let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
    let file = File::options().write(true).custom_flags(flags).open(disk_path)?;
    let metadata = file.metadata()?;
    let ctime = UNIX_EPOCH
        .checked_add(Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32));
    if (metadata.ino(), ctime) != (DISK_INODE.0, Some(mount_time)) {
        return Err(io::Error::other("it is another file"));
    }
    file.set_len(0)
}

fn reply_to_write(reply: ReplyWrite, result: Result<usize, IoError>) {
    match result {
        Ok(length) => reply.written(length as u32),
        Err(error) => reply.error(report_error(error)),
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
    /// With `FUSE_ASYNC_DIO`, an AIO or io_uring call releases the inode lock and its thread before
    /// its requests are served, so neither tells which call a request belongs to.
    fn init(&mut self, _: &Request, config: &mut fuser::KernelConfig) -> io::Result<()> {
        match self.holder {
            Some(_) => _ = config.set_max_background(MAX_ASYNCHRONOUS_REQUESTS),
            None => config.remove_capabilities(fuser::InitFlags::FUSE_ASYNC_DIO),
        }
        Ok(())
    }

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

    /// As on a block device, truncation succeeds and changes nothing. The kernel holds the inode
    /// lock for it, so no write call is in progress.
    fn setattr(
        &self,
        _: &Request,
        ino: INodeNo,
        _: SetAttr,
        _: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        if ino == DISK_INODE
            && let Err(error) = self.lock_disk().finish_call()
        {
            return reply.error(report_error(error));
        }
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

    fn open(&self, _: &Request, ino: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        let handle = match ino {
            CONTROL_INODE => self.next_control_handle.fetch_add(1, Ordering::Relaxed),
            _ => self.lock_disk().power_cycle().0,
        };
        reply.opened(FileHandle(handle), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn release(
        &self,
        _: &Request,
        ino: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        if ino == CONTROL_INODE {
            self.lock_statuses().remove(&handle.0);
        }
        reply.ok();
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
            let mut statuses = self.lock_statuses();
            let status = statuses.entry(handle.0).or_default();
            if offset == 0 || status.is_empty() {
                *status = self.lock_disk().format_status();
            }
            let remainder = status.as_bytes().get(offset as usize..).unwrap_or_default();
            return reply.data(&remainder[..remainder.len().min(size as usize)]);
        }
        if let Some(holder) = &self.holder {
            // A program that has read a write may conclude that the next flush covers it.
            drop(holder.release_overlapping(&(offset..offset.saturating_add(size.into()))));
        }
        match self.lock_disk().read_bytes(PowerCycle(handle.0), offset, size) {
            Ok(data) => reply.data(&data),
            Err(error) => reply.error(report_error(error)),
        }
    }

    fn write(
        &self,
        request: &Request,
        ino: INodeNo,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        if ino == DISK_INODE {
            return self.write_disk(
                request.pid(),
                (PowerCycle(handle.0), offset, data),
                flags,
                reply,
            );
        }
        match self.write_control(data) {
            Ok(length) if self.lock_disk().has_deferred_power_off() => {
                let (disk, disk_path, mount_time) =
                    (self.disk.clone(), self.disk_path.clone(), self.mount_time);
                std::thread::spawn(move || {
                    match wait_for_call_end(&disk_path, mount_time) {
                    Err(error) if lock_disk(&disk).cancel_deferred_power_off() => {
                        reply.error(report_error(IoError::Failed(format!(
                            "power-off refused: the last write ended inside a sector, and {} does not lead to the disk: {error}",
                            disk_path.display()
                        ))))
                    }
                    Err(error) if lock_disk(&disk).is_powered() => reply.error(report_error(error.into())),
                    _ => reply.written(length as u32),
                }
                });
            }
            result => reply_to_write(reply, result),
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
