//! The system calls on an open object.
//!
//! The client of NFS caches pages, writes whole pages back, and does not revalidate a file that is open for writing.
//! So all I/O on NFS is direct, and each measurement asks the server.

use std::fs::File;
use std::io::{self, IoSlice};
use std::os::fd::{AsFd, IntoRawFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};

use flushline_client::{FileTime, to_block_count};
use rustix::fs::{AtFlags, FallocateFlags, FileType, SeekFrom, StatxFlags, StatxTimestamp, statx};
use rustix::io::{ReadWriteFlags, pwritev2};
use rustix::process::{Resource, getrlimit};
use tokio::runtime::Handle;

use crate::file_locks::ObjectPermit;

/// The limit of descriptors is one for the process, and so is this count.
static OPEN_OBJECT_COUNT: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FilesystemKind {
    /// An `fstat` or a `close` waits for no other machine.
    Local,
    Nfs,
    /// It gets the calls of close-to-open consistency: an `open` before reads, and a `close` after writes.
    Other,
}

impl FilesystemKind {
    pub fn detect(directory: &File) -> io::Result<Self> {
        const ZFS_SUPER_MAGIC: u32 = 0x2fc1_2fc1;
        let local_types = [
            libc::EXT4_SUPER_MAGIC as u32,
            libc::XFS_SUPER_MAGIC as u32,
            libc::BTRFS_SUPER_MAGIC as u32,
            libc::TMPFS_MAGIC as u32,
            libc::OVERLAYFS_SUPER_MAGIC as u32,
            ZFS_SUPER_MAGIC,
        ];
        Ok(match rustix::fs::fstatfs(directory)?.f_type as u32 {
            magic if magic == libc::NFS_SUPER_MAGIC as u32 => Self::Nfs,
            magic if local_types.contains(&magic) => Self::Local,
            _ => Self::Other,
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ObjectStatus {
    pub length: u64,
    /// It includes what the filesystem has allocated beyond `length`.
    pub block_count: u32,
    pub mtime: FileTime,
    pub ctime: FileTime,
}

/// Measures `path` below `parent`, or `parent` itself if `path` is empty. It bypasses the attribute cache of a
/// network filesystem.
pub(super) fn read_status(parent: impl AsFd, path: &str) -> io::Result<ObjectStatus> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_FORCE_SYNC;
    let status = statx(parent, path, flags, StatxFlags::BASIC_STATS)?;
    if FileType::from_raw_mode(status.stx_mode.into()) == FileType::Symlink {
        // It is the probe of `discard_failed_lookup`.
        return Err(io::ErrorKind::NotFound.into());
    }
    let convert_time = |time: StatxTimestamp| {
        FileTime(time.tv_sec.saturating_mul(1_000_000_000).saturating_add(time.tv_nsec.into()))
    };
    // ZFS counts one sector for the inode of a hole.
    let sector_count = if status.stx_blocks > 1 { status.stx_blocks } else { 0 };
    Ok(ObjectStatus {
        length: status.stx_size,
        block_count: to_block_count(sector_count.saturating_mul(512)),
        mtime: convert_time(status.stx_mtime),
        ctime: convert_time(status.stx_ctime),
    })
}

pub(super) struct Object {
    /// Only the drop takes it.
    file: Option<File>,
    kind: FilesystemKind,
    runtime: Handle,
    /// Whether it must be closed after its call. Objects keep at most half of the process's descriptors, so that
    /// one user's open files cannot fail the calls of others.
    pub is_transient: bool,
}

impl Drop for Object {
    fn drop(&mut self) {
        OPEN_OBJECT_COUNT.fetch_sub(1, Ordering::Relaxed);
        if self.kind != FilesystemKind::Local {
            // The close waits for the file server, and this may be the client's I/O thread.
            let file = self.file.take();
            self.runtime.spawn_blocking(move || drop(file));
        }
    }
}

impl Object {
    pub fn new(file: File, kind: FilesystemKind, runtime: Handle) -> Self {
        let open_count = OPEN_OBJECT_COUNT.fetch_add(1, Ordering::Relaxed);
        let limit = getrlimit(Resource::Nofile).current;
        let is_transient = limit.is_some_and(|limit| open_count >= limit / 2);
        Self { file: Some(file), kind, runtime, is_transient }
    }

    fn get_file(&self) -> &File {
        self.file.as_ref().expect("the object is not dropped yet")
    }

    /// Must immediately precede each system call that uses or changes the contents.
    fn get_permitted_file(&self, permit: &ObjectPermit) -> io::Result<&File> {
        permit.confirm().map(|()| self.get_file())
    }

    pub fn measure(&self) -> io::Result<ObjectStatus> {
        read_status(self.get_file(), "")
    }

    /// Returns fewer bytes than `buffer` has only at the end of the object.
    pub fn read_at(
        &self,
        permit: &ObjectPermit,
        offset: u64,
        buffer: &mut [u8],
    ) -> io::Result<usize> {
        let mut count = 0;
        while count < buffer.len() {
            let file = self.get_permitted_file(permit)?;
            match file.read_at(&mut buffer[count..], offset + count as u64)? {
                0 => break,
                read_count => count += read_count,
            }
        }
        Ok(count)
    }

    pub fn write_at(&self, permit: &ObjectPermit, offset: u64, data: &[u8]) -> io::Result<usize> {
        self.get_permitted_file(permit)?.write_at(data, offset)
    }

    pub fn write_all_at(&self, permit: &ObjectPermit, offset: u64, data: &[u8]) -> io::Result<()> {
        let mut count = 0;
        while count < data.len() {
            match self.write_at(permit, offset + count as u64, &data[count..])? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written_count => count += written_count,
            }
        }
        Ok(())
    }

    /// Returns the start offset and the byte count. After a concurrent append of another mount, that offset is
    /// too high.
    pub fn append(&self, permit: &ObjectPermit, data: &[u8]) -> io::Result<(u64, usize)> {
        if self.kind == FilesystemKind::Nfs {
            // The protocol has no append, and a direct one would start at the cached length.
            let offset = self.measure()?.length;
            return Ok((offset, self.write_at(permit, offset, data)?));
        }
        let file = self.get_permitted_file(permit)?;
        let count = pwritev2(file, &[IoSlice::new(data)], 0, ReadWriteFlags::APPEND)?;
        Ok((file.metadata()?.len().saturating_sub(count as u64), count))
    }

    /// Returns the previous length.
    pub fn set_length(&self, permit: &ObjectPermit, length: u64) -> io::Result<u64> {
        // The client of NFS also skips a truncation to the length that it has cached.
        let old_length = self.measure()?.length;
        self.get_permitted_file(permit)?.set_len(length)?;
        Ok(old_length)
    }

    /// Adds a hole, unless the object has `length` already.
    pub fn extend(&self, length: u64) -> io::Result<()> {
        if self.measure()?.length < length { self.get_file().set_len(length) } else { Ok(()) }
    }

    pub fn allocate(
        &self,
        permit: &ObjectPermit,
        flags: FallocateFlags,
        offset: u64,
        length: u64,
    ) -> io::Result<()> {
        Ok(rustix::fs::fallocate(self.get_permitted_file(permit)?, flags, offset, length)?)
    }

    pub fn seek(&self, permit: &ObjectPermit, position: SeekFrom) -> io::Result<u64> {
        Ok(rustix::fs::seek(self.get_permitted_file(permit)?, position)?)
    }

    /// The service has the times, so the object needs only its data.
    pub fn sync(&self) -> io::Result<()> {
        self.get_file().sync_data()
    }

    /// Makes the completed writes visible on other machines.
    pub fn flush(&self) -> io::Result<()> {
        if self.kind != FilesystemKind::Other {
            return Ok(());
        }
        match self.get_file().try_clone() {
            Ok(copy) => Ok(nix::unistd::close(copy.into_raw_fd())?),
            // This needs no further descriptor.
            Err(_) => self.sync(),
        }
    }
}
