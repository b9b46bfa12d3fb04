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
    /// Whether each later write must change `version`.
    is_settled: bool,
}

impl PendingOpen {
    fn new(file: &Arc<DataFile>) -> Self {
        Self { user: file.add_user(), version: None, is_settled: false }
    }
}

/// What the size in a reply is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SizeUse {
    /// Nobody sees it, so the kernel can keep its old size.
    Unused,
    /// The caller of a getattr sees it, or reads up to it.
    Getattr,
    /// An internal setattr is to set the kernel's size.
    Correction,
    /// The kernel must get it, and a discard of pages could wait for the request itself.
    Exact,
}

#[derive(Default)]
pub(super) struct KernelCache {
    /// The kernel has no page that is older than this.
    pub version: Option<DataVersion>,
    /// The kernel's size, or `None` if the kernel may have discarded the reply that changed it.
    size: Option<u64>,
    /// The kernel's size can rise to this while it keeps its pages. Beyond it, a cached page may have zeros instead of
    /// another mount's bytes, and the kernel raises its size before it drops that page.
    safe_size: u64,
    /// The kernel's size has reached this, by a refresh or by a write of its own.
    reached_size: u64,
    /// Tells whether `safe_size` was confirmed during a measurement.
    pub raise_count: u64,
    /// Whether an internal setattr is to set the kernel's size.
    is_size_forced: bool,
    /// No cached page starts at or beyond this offset.
    pages_end: u64,
    /// Tells whether the kernel has cached pages during a discard.
    fill_count: u64,
}

impl KernelCache {
    /// The kernel was last told `size`. With `is_certain`, it has applied that.
    pub fn new(size: u64, is_certain: bool) -> Self {
        Self {
            size: is_certain.then_some(size),
            safe_size: size,
            reached_size: size,
            ..Self::default()
        }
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

    /// Must precede the successful reply to a write or an allocation that the kernel takes to end at `end_offset`.
    pub fn record_extension(&mut self, end_offset: u64) {
        self.size = self.size.map(|size| size.max(end_offset));
        self.reached_size = self.reached_size.max(end_offset);
        self.raise_safe_size(end_offset);
    }

    fn raise_safe_size(&mut self, size: u64) {
        self.safe_size = self.safe_size.max(size);
        self.raise_count += 1;
    }

    /// Follows a truncation to `length`, which was measured after `raise_count` was read.
    pub fn record_length(&mut self, length: u64, raise_count: u64) {
        self.reached_size = self.reached_size.min(length);
        if raise_count == self.raise_count {
            self.safe_size = self.safe_size.min(length);
        }
    }

    /// A read that ends at `end_offset` before its length may lower the kernel's size.
    pub fn record_short_read(&mut self, end_offset: u64) {
        self.size.take_if(|size| end_offset < *size);
    }
}

fn to_page_start(offset: u64) -> u64 {
    offset - offset % rustix::param::page_size() as u64
}

/// Whether each write after `time` must change the ctime of `status`.
fn has_settled_ctime(status: &ObjectStatus, time: SystemTime) -> bool {
    let has_fraction = status.ctime.0 % 1_000_000_000 != 0;
    let granularity = if has_fraction { MAX_CLOCK_TICK } else { MAX_TIME_GRANULARITY };
    status.ctime < to_file_time(time - granularity)
}

impl DataFile {
    /// Returns the offset from which a cached page may lack the bytes of an extension to `size`. Otherwise that size
    /// is safe from now on, because each later read gets those bytes.
    fn find_outdated_end(&self, size: u64) -> Option<u64> {
        let state = &mut *self.lock_state();
        let cache = &mut state.kernel_cache;
        // The next open of a closed file drops its pages.
        if size > cache.safe_size
            && state.user_count > 0
            && cache.may_have_pages_from(cache.safe_size)
        {
            return Some(cache.safe_size);
        } else if size >= cache.safe_size {
            cache.raise_safe_size(size);
        }
        None
    }
}

impl MountState {
    /// Precedes the service's open, so that a file that is replaced meanwhile keeps its contents.
    pub async fn open_data(
        &self,
        node: INodeNo,
        flags: OpenFlags,
    ) -> Result<Option<PendingOpen>, DataError> {
        let Some(file) = self.get_data_file(node) else { return Ok(None) };
        let (mut open, measure_time) = (PendingOpen::new(&file), SystemTime::now());
        let Some(status) = self.validate_size(&file).await? else { return Ok(Some(open)) };
        let saved_size = self.update_node(node, |node| node.last_attributes.size)?;
        if flags.0 & libc::O_ACCMODE != libc::O_RDONLY && status.length > saved_size {
            let mut state = file.lock_state();
            state.may_exceed_quota |= !state.writes.has_unreported_writes();
        }
        open.is_settled = has_settled_ctime(&status, measure_time);
        let is_read_only = flags.0 & libc::O_ACCMODE == libc::O_RDONLY;
        if status.length >= MIN_KEPT_FILE_BYTES && (open.is_settled || is_read_only) {
            let saved = self.fetch_attributes(node).await.ok();
            open.version = saved.map(|saved| DataVersion { saved_ctime: saved.ctime, status });
        }
        Ok(Some(open))
    }

    /// Like [`Self::open_data`], for a file that this mount has just created with its layout.
    pub fn open_new_data(&self, node: INodeNo) -> Option<PendingOpen> {
        let file = self.get_data_file(node)?;
        file.lock_state().is_new = true;
        Some(PendingOpen::new(&file))
    }

    /// Like [`Self::open_data`], for a create that has found the file. The kernel takes the size from its reply.
    pub async fn open_found_data(&self, node: INodeNo) -> Option<PendingOpen> {
        let file = self.get_data_file(node)?;
        let open = PendingOpen::new(&file);
        // The kernel's reference is counted already. The first read or write gets the same error.
        _ = self.run_blocking(move || file.revalidate_object()).await;
        Some(open)
    }

    /// Keeps the object open until the release of `handle`, and returns how the kernel must treat that descriptor.
    pub fn attach_data(
        &self,
        PendingOpen { mut user, version, is_settled }: PendingOpen,
        handle: FileHandle,
        flags: OpenFlags,
    ) -> FopenFlags {
        user.opened_version = version.filter(|_| is_settled);
        if let Some(version) = version.filter(|_| !is_settled) {
            let task = self.clone().settle_version(Arc::clone(&user.file), handle, version);
            self.get_runtime().spawn(task);
        }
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

    /// Lets a later open keep the pages that `handle` reads once the ctime of `version` is old enough.
    async fn settle_version(self, file: Arc<DataFile>, handle: FileHandle, version: DataVersion) {
        tokio::time::sleep(MAX_CLOCK_TICK).await;
        if self.has_handle(handle)
            && has_settled_ctime(&version.status, SystemTime::now())
            && self.measure_object(&file).await.ok().flatten() == Some(version.status)
            && self.evict_pages(file.get_node(), 0).await.is_ok()
            && let Some(user) = self.lock_tables().data_users.get_mut(&handle)
        {
            user.opened_version = Some(version);
        }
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
        if status.differs_from(&saved) {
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
                cache.is_size_forced = false;
                cache.size.take_if(|_| !self.is_complete);
            }
        }

        let (node, write_count) = (file.get_node(), file.lock_state().writes.write_count);
        // Each reply with another size resets it.
        if file.lock_state().kernel_cache.size.replace(length) == Some(length) {
            return;
        }
        let mut correction = Correction { file, is_complete: false };
        if self.update_node(node, |node| node.writer_count == 0).unwrap_or(true) {
            self.discard_last_page(file, length).await;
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
            if size > cache.safe_size {
                cache.raise_safe_size(size);
            }
        }
    }

    /// Returns the size for a reply about `file`, which has been found to have `size`.
    pub(super) async fn prepare_reply_size(
        &self,
        file: &DataFile,
        size: u64,
        usage: SizeUse,
    ) -> u64 {
        match usage {
            SizeUse::Unused => return file.find_outdated_end(size).unwrap_or(size),
            SizeUse::Getattr => self.raise_kernel_size(file, size).await,
            SizeUse::Correction => self.discard_last_page(file, size).await,
            SizeUse::Exact => {}
        }
        size
    }

    /// Precedes a reply whose caller may map `size` bytes. A discard makes the kernel ignore every pending reply, also
    /// that to another caller's refresh, but the caller still sees the size in it.
    async fn raise_kernel_size(&self, file: &DataFile, size: u64) {
        let needs_refresh = || {
            let state = file.lock_state();
            let cache = &state.kernel_cache;
            state.user_count > 0
                && cache.fill_count > 0
                && size > cache.reached_size.min(cache.safe_size)
        };
        let _guard = match needs_refresh() {
            true => Some(file.growth_lock.lock().await),
            false => None,
        };
        let is_due = needs_refresh();
        self.discard_last_page(file, size).await;
        if is_due {
            Box::pin(self.refresh_kernel_size(file.get_node())).await;
            file.lock_state().kernel_cache.reached_size = size;
        }
    }

    /// Makes it safe for the kernel to raise its size to `size`.
    async fn discard_last_page(&self, file: &DataFile, size: u64) {
        let Some(end_offset) = file.find_outdated_end(size) else { return };
        // It fails only at the end of the mount.
        _ = self.discard_written_pages(file, end_offset).await;
        file.lock_state().kernel_cache.raise_safe_size(size);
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

    /// Discards the pages that a write at `offset` past the page cache has outdated.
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
