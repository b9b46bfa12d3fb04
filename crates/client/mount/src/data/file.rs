//! What a mount knows about the contents of one file, beyond the service's attributes.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Instant, SystemTime};

use flushline_client::{Attributes, FileTime, InodeId, to_file_time};
use fuser::INodeNo;
use tokio::runtime::Handle;

use super::DataDirectory;
use super::appends::SplitCall;
use super::kernel_cache::{DataVersion, KernelCache};
use super::object::{FilesystemKind, Object, ObjectStatus};
use super::privileges::PrivilegeLog;
use super::reports::SizeMismatch;
use super::sync::ErrorLog;
use crate::convert::{to_inode, to_node};
use crate::state::{MountState, lock_mutex};

pub(crate) struct DataFile {
    pub(super) inode: InodeId,
    pub(super) directory: Arc<DataDirectory>,
    runtime: Handle,
    state: Mutex<FileState>,
    /// At most the service's count. Its lock serializes this mount's reports and truncations.
    pub(super) truncation_count: tokio::sync::Mutex<u64>,
    /// Held while the mount corrects the kernel's size.
    pub(super) validation_lock: tokio::sync::Mutex<()>,
    /// Orders the getattrs that raise the kernel's size.
    pub(super) growth_lock: tokio::sync::Mutex<()>,
    /// Held from a call that can return a writeback error until that error is recorded.
    pub(super) sync_lock: Mutex<()>,
}

#[derive(Default)]
pub(super) struct FileState {
    /// All descriptors of this mount share it, so it serves them even after its deletion.
    object: Option<Arc<Object>>,
    /// Whether the last search has found an object.
    pub has_object: bool,
    /// The object's last known length.
    pub length: u64,
    pub user_count: usize,
    /// Whether this mount has removed the file's last name, so that `object` stays until the kernel forgets the file.
    is_removed: bool,
    /// The descriptors that are open for reading and writing, as a shared mapping needs.
    pub mappable_count: usize,
    /// Whether this mount has created the file with its layout, and not yet its object.
    pub is_new: bool,
    /// Whether this mount has created the object, and has not seen since that the file exists.
    pub may_be_orphan: bool,
    pub is_name_synced: bool,
    pub has_timer: bool,
    /// The object may be longer than a quota allows, so a write needs a successful report first.
    pub may_exceed_quota: bool,
    /// The file had no `security.capability` at this ctime, and this mount has set none since.
    pub capability_check_ctime: Option<FileTime>,
    pub size_mismatch: Option<SizeMismatch>,
    pub split_call: Option<SplitCall>,
    pub writes: WriteLog,
    pub privileges: PrivilegeLog,
    pub errors: ErrorLog,
    pub kernel_cache: KernelCache,
}

#[derive(Clone, Copy, Default)]
pub(super) struct WriteLog {
    pub write_count: u64,
    /// The service knows of this many of them.
    pub reported_count: u64,
    pub last_write_time: FileTime,
    /// Whether a write has had any bytes.
    pub has_data: bool,
    /// The end of what `fallocate` has reserved, which can exceed the length.
    pub allocation_end: u64,
    /// The result of the last report, and when it arrived.
    pub last_report: Option<(Attributes, Instant)>,
}

impl WriteLog {
    pub fn has_unreported_writes(&self) -> bool {
        self.reported_count < self.write_count
    }

    pub fn record_write(&mut self, byte_count: u64) {
        self.write_count += 1;
        self.last_write_time = to_file_time(SystemTime::now());
        self.has_data |= byte_count > 0;
    }
}

/// Keeps the object of a file open.
pub(crate) struct DataUser {
    pub(super) file: Arc<DataFile>,
    /// The file's version at the open. By its release, the kernel has dropped all older pages.
    pub(super) opened_version: Option<DataVersion>,
    /// Whether the descriptor has `FOPEN_DIRECT_IO`.
    pub(super) is_direct: bool,
    pub(super) is_read_only: bool,
    pub(super) is_mappable: bool,
    /// How many errors of [`FileState::errors`] the descriptor has got or need not get.
    pub(super) seen_error_count: u64,
}

impl Drop for DataUser {
    fn drop(&mut self) {
        let mut state = self.file.lock_state();
        state.kernel_cache.version = self.opened_version.or(state.kernel_cache.version);
        state.user_count -= 1;
        state.mappable_count -= usize::from(self.is_mappable);
        // Closing a deleted object frees its blocks, so it follows the unlock.
        let _object =
            if state.user_count == 0 && !state.is_removed { state.object.take() } else { None };
        drop(state);
    }
}

impl DataUser {
    /// This mount has removed the last name of the file.
    pub fn record_removal(self) {
        self.file.lock_state().is_removed = true;
    }
}

impl MountState {
    /// Opens the object of `node` if it is about to lose its last name. An `O_PATH` descriptor or a bind mount has no
    /// handle that would keep the collector from deleting it. A file server would need a round trip for each removal,
    /// and NFS keeps no open file that another machine deletes.
    pub async fn open_before_removal(&self, node: INodeNo) -> Option<DataUser> {
        self.get_data_directory().filter(|directory| directory.kind == FilesystemKind::Local)?;
        let last = self.update_node(node, |node| node.last_attributes).ok()?;
        if last.link_count != 1 || last.block_count() == 0 {
            return None;
        }
        let file = self.get_data_file(node)?;
        let user = file.add_user();
        self.run_short_call(move || file.find_object()).await.ok()?.map(|_| user)
    }

    /// Returns `None` without a data directory. A `node` that the kernel does not have gets a state of its own.
    pub(super) fn get_data_file(&self, node: INodeNo) -> Option<Arc<DataFile>> {
        let directory = self.get_data_directory()?;
        let create_file = |kernel_cache| {
            Arc::new(DataFile {
                inode: to_inode(node),
                directory: Arc::clone(directory),
                runtime: self.get_runtime().clone(),
                state: Mutex::new(FileState { kernel_cache, ..FileState::default() }),
                truncation_count: 0.into(),
                validation_lock: ().into(),
                growth_lock: ().into(),
                sync_lock: ().into(),
            })
        };
        let file = self.update_node(node, |node| {
            let cache =
                KernelCache::new(node.last_attributes.size, !node.attribute_copy.needs_refresh);
            Arc::clone(node.data.get_or_insert_with(|| create_file(cache)))
        });
        Some(file.unwrap_or_else(|_| create_file(KernelCache::default())))
    }

    pub(super) fn find_data_file(&self, node: INodeNo) -> Option<Arc<DataFile>> {
        self.get_data_directory()?;
        self.update_node(node, |node| node.data.clone()).ok().flatten()
    }
}

impl DataFile {
    pub(super) fn get_node(&self) -> INodeNo {
        to_node(self.inode)
    }

    pub(super) fn lock_state(&self) -> MutexGuard<'_, FileState> {
        lock_mutex(&self.state)
    }

    pub(super) fn add_user(self: &Arc<Self>) -> DataUser {
        let mut state = self.lock_state();
        state.user_count += 1;
        DataUser {
            file: Arc::clone(self),
            opened_version: None,
            is_direct: false,
            is_read_only: false,
            is_mappable: false,
            seen_error_count: state.errors.sample_errors(),
        }
    }

    /// Returns the object if it is open already, so it never blocks.
    pub(super) fn get_open_object(&self) -> Option<Arc<Object>> {
        self.lock_state().object.clone()
    }

    pub(super) fn find_object(&self) -> io::Result<Option<Arc<Object>>> {
        self.get_open_object().map_or_else(|| self.open_object(), |object| Ok(Some(object)))
    }

    /// For a file with blocks. Another mount creates the object before it reports any.
    pub(super) fn require_object(&self) -> io::Result<Arc<Object>> {
        if let Some(object) = self.find_object()? {
            return Ok(object);
        }
        self.directory.discard_failed_lookup(self.inode)?;
        self.find_object()?.ok_or_else(|| self.report_missing_data())
    }

    /// Like [`Self::find_object`], but later reads get what other machines have flushed.
    pub(super) fn revalidate_object(&self) -> io::Result<Option<Arc<Object>>> {
        if self.directory.kind == FilesystemKind::Other {
            self.open_object()?;
        }
        self.find_object()
    }

    fn open_object(&self) -> io::Result<Option<Arc<Object>>> {
        Ok(self.directory.open_object(self.inode)?.map(|file| self.attach_object(file)))
    }

    /// Creates an object that is a hole of `length` bytes, unless another mount has created one.
    pub(super) fn create_object(&self, length: u64) -> io::Result<Arc<Object>> {
        let (file, is_created) = self.directory.create_object(self.inode, length)?;
        self.lock_state().may_be_orphan |= is_created;
        Ok(self.attach_object(file))
    }

    fn attach_object(&self, file: File) -> Arc<Object> {
        let object = Arc::new(Object::new(file, self.directory.kind, self.runtime.clone()));
        let mut state = self.lock_state();
        (state.is_new, state.has_object) = (false, true);
        if state.user_count > 0 && !object.is_transient {
            state.object.get_or_insert_with(|| Arc::clone(&object));
        }
        state.object.clone().unwrap_or(object)
    }

    /// Returns `None` if the file has no object. It needs no further descriptor.
    pub(super) fn measure_object(&self) -> io::Result<Option<ObjectStatus>> {
        let raise_count = self.lock_state().kernel_cache.raise_count;
        let status = match self.get_open_object().map(|object| object.measure()) {
            Some(Err(error)) if error.kind() == ErrorKind::StaleNetworkFileHandle => None,
            Some(result) => Some(result?),
            None => self.directory.measure_object(self.inode)?,
        };
        let mut state = self.lock_state();
        if let Some(ObjectStatus { length, .. }) = status {
            state.length = length;
            state.kernel_cache.record_length(length, raise_count);
        }
        Ok(status)
    }

    pub(super) fn report_missing_data(&self) -> io::Error {
        tracing::warn!(inode = %self.inode, "the file has blocks, but no object in the data directory");
        io::Error::from_raw_os_error(libc::EIO)
    }
}
