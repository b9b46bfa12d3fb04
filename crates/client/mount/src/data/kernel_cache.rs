//! The kernel's cached pages and size of a file. An open and a lock validate both against the object.
//!
//! The kernel caches what it reads, and writes through. It discards the reply to a getattr during which a write
//! has ended, so beside a local writer only the reply to a setattr corrects its size.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use flushline_client::{FileTime, to_file_time};
use fuser::{FileHandle, FopenFlags, INodeNo, OpenFlags};

use super::attributes::MAX_CLOCK_TICK;
use super::object::ObjectStatus;
use super::reports::ExcessCause;
use super::resize::ignore_quota;
use super::{DataError, DataFile, DataUser};
use crate::state::MountState;

/// The cached pages of a smaller file are not worth a read of its ctime.
const MIN_KEPT_FILE_BYTES: u64 = 256 << 10;
/// That of a filesystem whose times have no fraction.
const MAX_TIME_GRANULARITY: Duration = Duration::from_secs(2);

/// It changes with the contents: the object's ctime at once, and the service's with the report.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct DataVersion {
    saved_ctime: FileTime,
    status: ObjectStatus,
}

/// An open that can still fail, in which case the kernel drops no page.
pub(crate) struct PendingOpen {
    user: DataUser,
    version: Option<DataVersion>,
}

#[derive(Default)]
pub(super) struct KernelCache {
    /// The kernel has no page that is older than this.
    pub version: Option<DataVersion>,
    /// The kernel's size, or `None` if the kernel may have discarded the reply that changed it.
    size: Option<u64>,
    /// Whether the kernel may not have `size` yet.
    is_being_corrected: bool,
    /// Whether an internal setattr is to set the kernel's size.
    is_size_forced: bool,
    /// No cached page starts at or beyond this offset.
    pages_end: u64,
    /// Tells whether the kernel has cached pages during a discard.
    fill_count: u64,
}

impl KernelCache {
    pub fn new(size: Option<u64>) -> Self {
        Self { size, ..Self::default() }
    }

    /// Must precede the reply to a request after which the kernel caches bytes up to `end_offset`.
    pub fn record_fill(&mut self, end_offset: u64) {
        self.pages_end = self.pages_end.max(end_offset);
        self.fill_count += 1;
    }

    /// Whether the page of `offset`, or a later one, may be cached.
    pub fn may_have_pages_from(&self, offset: u64) -> bool {
        to_page_start(offset) < self.pages_end
    }

    pub fn may_have_size(&self, size: u64) -> bool {
        self.is_being_corrected || self.size.is_none_or(|known| known == size)
    }

    /// Must precede the successful reply to a write or an allocation that the kernel takes to end at `end_offset`.
    pub fn record_extension(&mut self, end_offset: u64) {
        self.size = self.size.map(|size| size.max(end_offset));
    }

    /// A read that ends at `end_offset` before its length may lower the kernel's size.
    pub fn record_short_read(&mut self, end_offset: u64) {
        self.size.take_if(|size| end_offset < *size);
    }
}

fn to_page_start(offset: u64) -> u64 {
    offset - offset % rustix::param::page_size() as u64
}

/// Whether each later write must change the ctime of `status`.
fn has_settled_ctime(status: &ObjectStatus) -> bool {
    let has_fraction = status.ctime.0 % 1_000_000_000 != 0;
    let granularity = if has_fraction { MAX_CLOCK_TICK } else { MAX_TIME_GRANULARITY };
    status.ctime < to_file_time(SystemTime::now() - granularity)
}

impl MountState {
    /// Precedes the service's open, so that a file that is replaced meanwhile keeps its contents.
    pub async fn open_data(
        &self,
        node: INodeNo,
        flags: OpenFlags,
    ) -> Result<Option<PendingOpen>, DataError> {
        let Some(file) = self.get_data_file(node) else { return Ok(None) };
        let (user, mut version) = (file.add_user(), None);
        let Some(status) = self.validate_size(&file).await? else {
            return Ok(Some(PendingOpen { user, version }));
        };
        let saved_size = self.update_node(node, |node| node.last_attributes.size)?;
        if flags.0 & libc::O_ACCMODE != libc::O_RDONLY && status.length > saved_size {
            let mut state = file.lock_state();
            state.may_exceed_quota |= !state.writes.has_unreported_writes();
        }
        if status.length >= MIN_KEPT_FILE_BYTES && has_settled_ctime(&status) {
            let saved = self.fetch_attributes(node).await.ok();
            version = saved.map(|saved| DataVersion { saved_ctime: saved.ctime, status });
        }
        Ok(Some(PendingOpen { user, version }))
    }

    /// Like [`Self::open_data`], for a file that this mount has just created with its layout.
    pub fn open_new_data(&self, node: INodeNo) -> Option<PendingOpen> {
        let file = self.get_data_file(node)?;
        file.lock_state().is_new = true;
        Some(PendingOpen { user: file.add_user(), version: None })
    }

    /// Like [`Self::open_data`], for a create that has found the file. The kernel takes the size from its reply.
    pub async fn open_found_data(&self, node: INodeNo) -> Option<PendingOpen> {
        let file = self.get_data_file(node)?;
        let user = file.add_user();
        // The kernel's reference is counted already. The first read or write gets the same error.
        _ = self.run_blocking(move || file.revalidate_object()).await;
        Some(PendingOpen { user, version: None })
    }

    /// Keeps the object open until the release of `handle`, and returns how the kernel must treat that descriptor.
    pub fn attach_data(
        &self,
        PendingOpen { mut user, version }: PendingOpen,
        handle: FileHandle,
        flags: OpenFlags,
    ) -> FopenFlags {
        user.opened_version = version;
        // Only the object knows the offset of an append, so the kernel must not cache it.
        user.is_direct = flags.0 & libc::O_APPEND != 0;
        user.is_read_only = flags.0 & libc::O_ACCMODE == libc::O_RDONLY;
        user.is_mappable = flags.0 & libc::O_ACCMODE == libc::O_RDWR;
        let cached_version = {
            let mut state = user.file.lock_state();
            state.mappable_count += usize::from(user.is_mappable);
            state.kernel_cache.version
        };
        let is_unchanged = cached_version.is_some() && cached_version == user.opened_version;
        let mut open_flags = FopenFlags::empty();
        open_flags.set(FopenFlags::FOPEN_DIRECT_IO, user.is_direct);
        open_flags.set(FopenFlags::FOPEN_KEEP_CACHE, is_unchanged);
        self.lock_tables().data_users.insert(handle, user);
        open_flags
    }

    /// Makes later reads and appends of `node` see what other mounts have flushed.
    pub async fn revalidate_data(&self, node: INodeNo) -> Result<(), DataError> {
        let Some(file) = self.find_data_file(node) else { return Ok(()) };
        self.validate_size(&file).await?;
        Ok(self.evict_pages(node, 0).await?)
    }

    /// Makes the kernel's size that of the object, and returns the status of that if the file has one.
    async fn validate_size(&self, file: &Arc<DataFile>) -> Result<Option<ObjectStatus>, DataError> {
        let measured = Arc::clone(file);
        let measure = move || match measured.revalidate_object()? {
            Some(_) => measured.measure_object(),
            None => Ok(None),
        };
        let Some(mut status) = self.run_short_call(measure).await? else { return Ok(None) };
        let saved = self.update_node(file.get_node(), |node| node.last_attributes)?;
        if status.length != saved.size {
            self.record_size_mismatch(file, saved.ctime);
        }
        if status.length < saved.size
            && saved.block_count() == 0
            && !self.get_root_client().access().is_read_only
        {
            // The object may yet be extended.
            let count = &mut *file.truncation_count.lock().await;
            ignore_quota(self.reconcile_size(file, count, None, ExcessCause::Unknown).await)?;
            status = self.measure_object(file).await?.unwrap_or(status);
        }
        let _guard = file.validation_lock.lock().await;
        self.correct_kernel_size(file, status.length).await;
        Ok(Some(status))
    }

    /// The caller holds the validation lock of `file`, and has measured `length`.
    async fn correct_kernel_size(&self, file: &DataFile, length: u64) {
        /// An aborted request leaves the kernel's size unknown.
        struct Correction<'a> {
            file: &'a DataFile,
            is_complete: bool,
        }
        impl Drop for Correction<'_> {
            fn drop(&mut self) {
                let cache = &mut self.file.lock_state().kernel_cache;
                (cache.is_being_corrected, cache.is_size_forced) = (false, false);
                cache.size.take_if(|_| !self.is_complete);
            }
        }

        let (node, write_count) = (file.get_node(), file.lock_state().writes.write_count);
        {
            let cache = &mut file.lock_state().kernel_cache;
            // Each reply with another size resets it.
            if cache.size.replace(length) == Some(length) {
                return;
            }
            cache.is_being_corrected = true;
        }
        let mut correction = Correction { file, is_complete: false };
        if self.update_node(node, |node| node.writer_count == 0).unwrap_or(true) {
            self.refresh_kernel_size(node).await;
            if file.lock_state().writes.write_count == write_count {
                correction.is_complete = true;
                return;
            }
        }
        file.lock_state().kernel_cache.is_size_forced = true;
        match self.send_internal_setattr(node).await {
            Ok(()) => correction.is_complete = true,
            Err(error) => {
                tracing::warn!(inode = node.0, %error, "cannot set the kernel's size of the file");
                self.refresh_kernel_size(node).await;
            }
        }
    }

    /// Whether an internal setattr of `node` must get the attributes as its reply.
    pub fn is_size_forced(&self, node: INodeNo) -> bool {
        self.find_data_file(node).is_some_and(|file| file.lock_state().kernel_cache.is_size_forced)
    }

    /// Must precede a reply with the `size` of `node`. With `is_forced`, the kernel cannot discard it.
    pub fn record_reply_size(&self, node: INodeNo, size: u64, is_forced: bool) {
        if let Some(file) = self.find_data_file(node) {
            let cache = &mut file.lock_state().kernel_cache;
            cache.size = Some(size).filter(|&size| is_forced || cache.size == Some(size));
        }
    }

    /// Follows a read at the end of `node`, which a local writer would keep from ever seeing the present `size`.
    pub fn spawn_size_correction(&self, node: INodeNo, size: u64) {
        let has_writer = self.update_node(node, |node| node.writer_count > 0).unwrap_or(false);
        let Some(file) = self.find_data_file(node).filter(|_| has_writer) else { return };
        if file.lock_state().kernel_cache.size != Some(size) {
            let state = self.clone();
            self.get_runtime().spawn(async move {
                if let Ok(_guard) = file.validation_lock.try_lock() {
                    state.correct_kernel_size(&file, size).await;
                }
            });
        }
    }

    /// Discards the pages that a write at `offset` past the page cache has outdated. The writer holds the inode's lock.
    pub(super) async fn discard_written_pages(
        &self,
        file: &DataFile,
        offset: u64,
    ) -> std::io::Result<()> {
        let fill_count = file.lock_state().kernel_cache.fill_count;
        self.evict_pages(file.get_node(), offset).await?;
        let cache = &mut file.lock_state().kernel_cache;
        if cache.fill_count == fill_count {
            cache.pages_end = cache.pages_end.min(to_page_start(offset));
        }
        Ok(())
    }

    /// Returns once the object has the stores to the shared mappings of `file`.
    pub(super) async fn write_back_mappings(&self, file: &DataFile) -> std::io::Result<()> {
        let may_have_dirty_pages = {
            let state = file.lock_state();
            state.mappable_count > 0 && state.kernel_cache.may_have_pages_from(0)
        };
        if may_have_dirty_pages {
            self.evict_pages(file.get_node(), 0).await?;
            // Older kernels do not wait for a writeback that had begun before, as in `munmap`.
            self.wait_for_changes(file.get_node()).await?;
        }
        Ok(())
    }
}
