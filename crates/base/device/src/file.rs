//! A real file or block device. A flush is `fdatasync`.

use std::fs::{File, TryLockError};
use std::io::{self, Seek, SeekFrom};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use rustix::fs::FallocateFlags;
use rustix::io::Errno;

use crate::direct_read::DirectReader;
use crate::{AtomicUnit, BlockDevice, IoCommand, IoError};

/// A reservation leaves this much of its filesystem to log files and other small state.
const MIN_FREE_BYTES: u64 = 8 << 20;
/// The kernel reads a page of this size before it changes a part of it.
const PAGE_BYTES: u64 = 4096;

/// Holds an exclusive lock on the file, which ends with the process.
pub struct FileDevice {
    file: File,
    direct_reader: DirectReader,
    capacity_bytes: u64,
    reserved_offset: AtomicU64,
    /// Linux reports a write-back error to one `fdatasync` and then treats the pages as clean. So
    /// flushes run one at a time, and after a failure none may report success.
    flush_result: Mutex<Result<(), IoError>>,
}

impl FileDevice {
    /// Creates a sparse file of zeros, durably. Fails if `path` exists.
    pub fn create(path: &Path, capacity_bytes: u64) -> io::Result<Self> {
        let create_file = || {
            let file =
                File::options().read(true).write(true).create_new(true).mode(0o600).open(path)?;
            file.set_len(capacity_bytes)?;
            sync_with_directory(path)?;
            Self::from_file(path, file)
        };
        create_file().map_err(|error| add_path(path, error))
    }

    /// Fails with [`io::ErrorKind::ResourceBusy`] if another device has `path` open.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().read(true).write(true).open(path);
        file.and_then(|file| Self::from_file(path, file)).map_err(|error| add_path(path, error))
    }

    /// Takes no lock, so another process may be writing. Only reads succeed.
    pub fn open_read_only(path: &Path) -> io::Result<Self> {
        File::open(path)
            .and_then(|file| Self::from_unlocked_file(path, file))
            .map_err(|error| add_path(path, error))
    }

    fn from_file(path: &Path, file: File) -> io::Result<Self> {
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => {
                io::Error::new(io::ErrorKind::ResourceBusy, "another process has locked this disk")
            }
            TryLockError::Error(error) => error,
        })?;
        Self::from_unlocked_file(path, file)
    }

    fn from_unlocked_file(path: &Path, mut file: File) -> io::Result<Self> {
        let capacity_bytes = file.seek(SeekFrom::End(0))?;
        Ok(Self {
            file,
            direct_reader: DirectReader::open(path)?,
            capacity_bytes,
            reserved_offset: AtomicU64::new(0),
            flush_result: Mutex::new(Ok(())),
        })
    }

    /// Like [`BlockDevice::execute_command`], for several threads at once.
    pub fn execute_shared(&self, command: IoCommand) -> Result<Bytes, IoError> {
        self.execute_with_buffer(command, Vec::new())
    }

    pub(crate) fn validate_command(&self, command: &IoCommand) -> Result<(), IoError> {
        command.validate(AtomicUnit::Bytes512, self.capacity_bytes)
    }

    /// Opens the same file for random reads, without sharing its lock.
    pub(crate) fn reopen_unlocked(&self) -> io::Result<File> {
        let file = File::open(format!("/proc/self/fd/{}", self.file.as_raw_fd()))?;
        disable_read_ahead(&file).map(|()| file)
    }

    /// Returns `None` if the filesystem does not support `O_DIRECT`. The result holds no lock.
    pub(crate) fn clone_direct_file(&self) -> Option<File> {
        self.direct_reader.get_file()?.try_clone().ok()
    }

    /// A read returns its data in the allocation of `buffer`, which must be empty.
    pub(crate) fn execute_with_buffer(
        &self,
        command: IoCommand,
        mut buffer: Vec<u8>,
    ) -> Result<Bytes, IoError> {
        self.validate_command(&command)?;
        match command {
            IoCommand::Read { offset, length } => {
                buffer.resize(length as usize, 0);
                self.file.read_exact_at(&mut buffer, offset)?;
                return Ok(buffer.into());
            }
            IoCommand::DirectRead { offset, length } => {
                let length = length as usize;
                return Ok(self.direct_reader.read_range(&self.file, offset, length, buffer)?);
            }
            IoCommand::Write { offset, data, fua } => {
                if let Err(error) = self.file.write_all_at(&data, offset) {
                    self.replace_unreadable_page(offset, &data, error)?;
                }
                if fua {
                    self.flush_file()?;
                }
            }
            IoCommand::Flush => self.flush_file()?,
            IoCommand::Reserve { end_offset } => self.reserve_space(end_offset)?,
            IoCommand::Release { start_offset } => self.release_space(start_offset)?,
        }
        Ok(Bytes::new())
    }

    /// Repeats a write that has failed with `error` because it covers only the start of an unreadable page.
    /// Zeros replace the rest of that page, which a store does not use yet. Otherwise returns `error`.
    fn replace_unreadable_page(
        &self,
        offset: u64,
        data: &[u8],
        error: io::Error,
    ) -> io::Result<()> {
        let end_offset = offset + data.len() as u64;
        let page_end = end_offset.next_multiple_of(PAGE_BYTES);
        let padding = vec![0; (page_end - end_offset) as usize];
        let is_medium_error = |error: &io::Error| Errno::from_io_error(error) == Some(Errno::IO);
        let is_replaceable = is_medium_error(&error)
            && !padding.is_empty()
            && offset + PAGE_BYTES <= page_end
            && page_end <= self.capacity_bytes
            && self.file.read_at(&mut [0], end_offset).is_err_and(|error| is_medium_error(&error));
        if is_replaceable {
            self.file.write_all_at(&[data, &padding].concat(), offset)
        } else {
            Err(error)
        }
    }

    /// Drops the file's clean pages from the page cache, and starts writing the others.
    pub fn evict_page_cache(&self) -> io::Result<()> {
        Ok(rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed)?)
    }

    pub(crate) fn disable_read_ahead(&self) -> io::Result<()> {
        disable_read_ahead(&self.file)
    }

    fn reserve_space(&self, end_offset: u64) -> Result<(), IoError> {
        let start_offset = self.reserved_offset.load(Ordering::Relaxed);
        let length = end_offset.min(self.capacity_bytes).saturating_sub(start_offset);
        if self.would_fill_filesystem(end_offset).unwrap_or(false) {
            return Err(IoError::NoSpace);
        }
        match rustix::fs::fallocate(&self.file, FallocateFlags::KEEP_SIZE, start_offset, length) {
            Err(Errno::NOSPC | Errno::DQUOT) => return Err(IoError::NoSpace),
            // Block devices need no reservation, and some filesystems offer none.
            Err(_) => {}
            Ok(()) => _ = self.reserved_offset.fetch_max(end_offset, Ordering::Relaxed),
        }
        Ok(())
    }

    fn release_space(&self, start_offset: u64) -> Result<(), IoError> {
        self.reserved_offset.fetch_min(start_offset, Ordering::Relaxed);
        if self.file.metadata()?.is_file() {
            let flags = FallocateFlags::KEEP_SIZE | FallocateFlags::PUNCH_HOLE;
            let length = self.capacity_bytes.saturating_sub(start_offset);
            // Some filesystems cannot do this, and the file then keeps its space.
            let _ = rustix::fs::fallocate(&self.file, flags, start_offset, length);
        }
        Ok(())
    }

    fn would_fill_filesystem(&self, allocated_bytes: u64) -> io::Result<bool> {
        let (metadata, filesystem) = (self.file.metadata()?, rustix::fs::fstatvfs(&self.file)?);
        let added_bytes = allocated_bytes.saturating_sub(512 * metadata.blocks());
        let free_bytes = filesystem.f_bavail * filesystem.f_frsize;
        let is_growing = metadata.is_file() && filesystem.f_blocks > 0 && added_bytes > 0;
        Ok(is_growing && free_bytes < added_bytes + MIN_FREE_BYTES)
    }

    fn flush_file(&self) -> Result<(), IoError> {
        let mut result = self.flush_result.lock().expect("no holder panics");
        if result.is_ok()
            && let Err(error) = self.file.sync_data()
        {
            // Otherwise the next process would read the unwritten pages from the page cache, flush
            // successfully and take them for durable.
            let _ = self.evict_page_cache();
            // Never `NoSpace`, after which a caller may repeat the command.
            *result = Err(IoError::Failed(error.to_string()));
        }
        result.clone()
    }
}

impl BlockDevice for FileDevice {
    fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    fn execute_command(&mut self, command: IoCommand) -> Result<Bytes, IoError> {
        self.execute_shared(command)
    }
}

/// For a caller that reads ahead by itself. The kernel would double the bytes of random reads.
fn disable_read_ahead(file: &File) -> io::Result<()> {
    Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::Random)?)
}

pub fn add_path(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

pub fn get_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Makes the file at `path` and its name durable.
pub fn sync_with_directory(path: &Path) -> io::Result<()> {
    let file = File::open(path)?;
    file.sync_all()?;
    match File::open(get_directory(path)) {
        // An fsync of the directory needs read permission, which creating a file in it does not.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            Ok(rustix::fs::syncfs(file)?)
        }
        directory => directory?.sync_all(),
    }
}

/// Writes a temporary file and renames it to `path`, so that readers never see a partial file.
pub fn replace_file(
    path: &Path,
    write: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    let permissions = std::fs::Permissions::from_mode(0o666);
    let mut file =
        tempfile::Builder::new().permissions(permissions).tempfile_in(get_directory(path))?;
    write(file.as_file_mut())?;
    file.persist(path)?;
    Ok(())
}
