//! Keeps the service's size of a file in step with its object.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use flushline_client::{
    Attributes, Errno, Error, FileKind, LAYOUT_XATTR, Operation, SizeReport, XattrMode,
    to_block_count,
};
use fuser::INodeNo;
use rustix::fs::{FallocateFlags, fallocate};

use super::file::{DataUser, UnreportedWrites};
use super::{DataError, DataFile};
use crate::convert::{to_inode, to_node};
use crate::state::{MountState, ignore_missing};

/// Other mounts see the size of a file that stays open after this time, and a crash of the mount loses no older size.
const REPORT_DELAY: Duration = Duration::from_secs(1);

/// Runs `call`, which may wait for the data directory, outside the threads that serve other requests. It must be
/// called within the runtime.
pub(super) async fn run_blocking<T: Send + 'static>(
    call: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(call).await?
}

impl MountState {
    /// Returns `None` without a data directory. A `node` that the kernel does not have gets a state of its own.
    pub(super) fn get_data_file(&self, node: INodeNo) -> Option<Arc<DataFile>> {
        let directory = self.get_data_directory()?;
        let create_file = || Arc::new(DataFile::new(to_inode(node), Arc::clone(directory)));
        let file =
            self.update_node(node, |node| Arc::clone(node.data.get_or_insert_with(create_file)));
        Some(file.unwrap_or_else(|_| create_file()))
    }

    pub(super) fn find_data_file(&self, node: INodeNo) -> Option<Arc<DataFile>> {
        self.get_data_directory()?;
        self.update_node(node, |node| node.data.clone()).ok().flatten()
    }

    /// Returns `attributes`, which were requested at `request_time`, with this mount's later writes.
    pub fn add_local_writes(&self, attributes: Attributes, request_time: Instant) -> Attributes {
        let is_file = attributes.kind == FileKind::File;
        match is_file.then(|| self.find_data_file(to_node(attributes.id))).flatten() {
            Some(file) => file.add_writes(attributes, request_time),
            None => attributes,
        }
    }

    /// Keeps this mount's unreported writes from hiding a truncation that the service's `attributes` include.
    pub async fn apply_remote_truncations(&self, attributes: &Attributes) {
        let is_file = attributes.kind == FileKind::File;
        if let Some(file) = is_file.then(|| self.find_data_file(to_node(attributes.id))).flatten()
            && let Err(error) = file.apply_truncations(attributes, self.get_runtime()).await
        {
            tracing::warn!(inode = %file.inode, %error, "cannot read the length of the object");
        }
    }

    /// Runs `task` to its end, even if its request is aborted.
    pub(super) async fn run_data_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = Result<T, DataError>> + Send + 'static,
    ) -> Result<T, DataError> {
        self.get_runtime().spawn(task).await.map_err(io::Error::from)?
    }

    /// Makes later reads and appends of `node` see what other mounts have flushed.
    pub async fn revalidate_data(&self, node: INodeNo) -> Result<(), DataError> {
        let (Some(file), state) = (self.find_data_file(node), self.clone()) else { return Ok(()) };
        self.run_data_task(async move {
            let object = run_blocking(move || file.reopen_object()).await?;
            let discarder = state.clone();
            tokio::task::spawn_blocking(move || discarder.discard_pages(node))
                .await
                .map_err(io::Error::from)?;
            if object.is_some() {
                state.refresh_kernel_size(node).await;
            }
            Ok(())
        })
        .await
    }

    /// Returns once other mounts can see all writes to `node`, those through a shared mapping too.
    pub async fn flush_data(&self, node: INodeNo) -> Result<(), DataError> {
        let (Some(file), state) = (self.find_data_file(node), self.clone()) else { return Ok(()) };
        self.run_data_task(async move {
            if state.update_node(node, |node| node.writer_count > 0)? {
                let state = state.clone();
                tokio::task::spawn_blocking(move || state.discard_pages(node))
                    .await
                    .map_err(io::Error::from)?;
            }
            state.report_writes(&file).await
        })
        .await
    }

    pub(super) fn record_write(
        &self,
        file: &Arc<DataFile>,
        object: &Arc<File>,
        end_offset: u64,
        byte_count: u64,
    ) {
        let mut state = file.lock_state();
        state.record_write(object, end_offset, byte_count);
        if !std::mem::replace(&mut state.has_timer, true) {
            self.get_runtime().spawn(self.clone().report_periodically(Arc::clone(file)));
        }
    }

    async fn report_periodically(self, file: Arc<DataFile>) {
        loop {
            tokio::time::sleep(REPORT_DELAY).await;
            if let Err(error) = self.report_writes(&file).await {
                self.handle_data_error(&error);
            }
            let mut state = file.lock_state();
            state.has_timer = state.has_unreported_writes();
            if !state.has_timer {
                return;
            }
        }
    }

    /// Returns once the service has saved the size of all completed writes. It must run within the runtime.
    pub(super) async fn report_writes(&self, file: &DataFile) -> Result<(), DataError> {
        self.report_with_count(file, &mut *file.truncation_count.lock().await).await
    }

    async fn report_with_count(&self, file: &DataFile, count: &mut u64) -> Result<(), DataError> {
        loop {
            let Some(writes) = file.lock_state().get_unreported_writes() else { return Ok(()) };
            let (extent, truncation_count) = (writes.extent, *count);
            let report = run_blocking(move || measure_object(&writes, truncation_count)).await?;
            let reported = self.get_root_client().report_size(file.inode, report).await;
            file.lock_state().is_over_quota = matches!(reported, Err(Error::Errno(Errno::EDQUOT)));
            let attributes = match ignore_missing(reported)? {
                Some(reported) if reported.is_applied => Some(reported.attributes),
                Some(reported) => {
                    *count = reported.truncation_count;
                    continue;
                }
                None => self.apply_to_deleted_file(file, report).await?,
            };
            file.lock_state().finish_report(extent, attributes);
            return Ok(());
        }
    }

    /// The file had no handle, so its `free` record may precede the creation of its object.
    async fn apply_to_deleted_file(
        &self,
        file: &DataFile,
        report: SizeReport,
    ) -> Result<Option<Attributes>, DataError> {
        let (directory, inode) = (Arc::clone(&file.directory), file.inode);
        run_blocking(move || directory.remove_object(inode)).await?;
        let result = self.update_deleted_inode(to_node(inode), |deleted| {
            let attributes = &mut deleted.inode.attributes;
            attributes.size = attributes.size.max(report.size);
            attributes.device = attributes.device.max(report.block_count);
            (attributes.mtime, attributes.ctime) = (report.mtime, report.mtime);
            *attributes
        });
        Ok(ignore_missing(result.await)?)
    }

    /// Returns the object of a file that another client has created, or that has lost its object. Only with
    /// `discards_data` does it replace a lost one.
    pub(super) async fn prepare_object(
        &self,
        file: &Arc<DataFile>,
        discards_data: bool,
    ) -> Result<Arc<File>, DataError> {
        let attributes = self.fetch_attributes(to_node(file.inode)).await?;
        // Another mount creates the object before it reports blocks.
        let found = Arc::clone(file);
        if let Some(object) = run_blocking(move || found.find_object()).await? {
            return Ok(object);
        } else if attributes.block_count() > 0 && !discards_data {
            return Err(report_missing_data(file).into());
        }
        self.claim_layout(file).await?;
        let file = Arc::clone(file);
        let create = move || {
            let object = file.create_object()?;
            // An append starts at the end of the object.
            if attributes.size > 0 && !discards_data {
                extend_object(&object, attributes.size)?;
            }
            Ok(object)
        };
        Ok(run_blocking(create).await?)
    }

    /// Gives a file that was created without a layout that of this directory.
    async fn claim_layout(&self, file: &DataFile) -> Result<(), DataError> {
        let (client, inode, layout) = (self.get_root_client(), file.inode, file.directory.layout());
        let stored = loop {
            match client.getxattr(inode, LAYOUT_XATTR).await {
                Err(Error::Errno(Errno::ENODATA)) => {}
                result => break ignore_missing(result)?,
            }
            // No file has this count, so the report only makes the service count truncations.
            let (truncation_count, mtime) = (u64::MAX, Default::default());
            let report = SizeReport { truncation_count, size: 0, block_count: 0, mtime };
            ignore_missing(client.execute(Operation::ReportSize { inode, report }).await)?;
            match client.setxattr(inode, LAYOUT_XATTR, layout.clone(), XattrMode::Create).await {
                Err(Error::Errno(Errno::EEXIST)) => {}
                result => break ignore_missing(result).map(|_| None)?,
            }
        };
        match stored.filter(|stored| *stored != layout) {
            None => Ok(()),
            Some(stored) => {
                let layout = stored.escape_ascii();
                tracing::warn!(%inode, %layout, "the layout of the file names other data servers");
                Err(io::Error::from_raw_os_error(libc::EIO).into())
            }
        }
    }

    /// Truncates the object of `node`, and then runs `setattr`, which must truncate the file. It returns `None` if
    /// the kernel must resolve the path again.
    pub async fn truncate_data(
        &self,
        node: INodeNo,
        size: u64,
        setattr: impl Future<Output = Result<Option<Attributes>, Error>> + Send + 'static,
    ) -> Result<Option<Attributes>, DataError> {
        let Some(file) = self.get_data_file(node) else { return Ok(setattr.await?) };
        // The kernel opens nothing for `truncate(2)`, so only `setattr` would be refused.
        if self.get_root_client().access().is_read_only {
            return Err(Error::ReadOnly.into());
        }
        let state = self.clone();
        self.run_data_task(async move {
            let attributes = state.run_truncation(file.add_user(), size, setattr).await?;
            if file.lock_state().is_over_quota {
                // The remaining writes may fit now. The timer repeats a report that fails.
                _ = state.report_writes(&file).await;
            }
            Ok(attributes)
        })
        .await
    }

    async fn run_truncation(
        &self,
        user: DataUser,
        size: u64,
        setattr: impl Future<Output = Result<Option<Attributes>, Error>>,
    ) -> Result<Option<Attributes>, DataError> {
        let (file, found) = (&user.file, Arc::clone(&user.file));
        let mut count = file.truncation_count.lock().await;
        match self.report_with_count(file, &mut count).await {
            // The truncation may discard those writes.
            Err(DataError::Service(Error::Errno(Errno::EDQUOT))) => {}
            result => result?,
        }
        let object = match run_blocking(move || found.find_object()).await? {
            Some(object) => object,
            None => match self.prepare_object(file, size == 0).await {
                Err(DataError::Service(Error::Errno(Errno::ENOENT))) => return Ok(None),
                object => object?,
            },
        };
        if self.has_doubtful_locks(to_node(file.inode)) {
            return Err(io::Error::from_raw_os_error(libc::EIO).into());
        }
        let Some(mut attributes) = truncate_object(&object, size, setattr).await? else {
            return Ok(None);
        };
        // Other mounts may have written or truncated between the two steps. Their calls then count as later.
        loop {
            *count += 1;
            let measured = Arc::clone(&object);
            let length = run_blocking(move || Ok(measured.metadata()?.len())).await?;
            if length > attributes.size || attributes.link_count == 0 {
                self.record_write(file, &object, length, 0);
            }
            if length >= attributes.size {
                return Ok(Some(attributes));
            }
            let operation = Operation::Ftruncate { inode: file.inode, size: length };
            if ignore_missing(self.get_root_client().execute(operation).await)?.is_none() {
                return Ok(Some(attributes));
            }
            attributes.size = length;
        }
    }

    /// Logs an unusual failure, and returns the errno for the kernel.
    pub fn handle_data_error(&self, error: &DataError) -> fuser::Errno {
        match error {
            DataError::Service(error) => self.handle_error(error),
            DataError::Io(error) => match error.raw_os_error() {
                Some(
                    errno @ (libc::EIO
                    | libc::ENOSPC
                    | libc::EDQUOT
                    | libc::EFBIG
                    | libc::EINVAL
                    | libc::ENXIO
                    | libc::EOPNOTSUPP),
                ) => fuser::Errno::from_i32(errno),
                // The others would be about the mount's process or the object, not about the caller's file.
                _ => {
                    tracing::warn!(%error, "a call on the data directory failed");
                    fuser::Errno::EIO
                }
            },
        }
    }
}

/// Sets the length of `object`, and then runs `setattr`. An append starts at the end of the object, so an extension that
/// a quota refuses is undone.
async fn truncate_object<T>(
    object: &Arc<File>,
    size: u64,
    setattr: impl Future<Output = Result<T, Error>>,
) -> Result<T, DataError> {
    let (truncated, restored) = (Arc::clone(object), Arc::clone(object));
    let truncate = move || {
        let old_length = truncated.metadata()?.len();
        truncated.set_len(size).map(|()| old_length)
    };
    let old_length = run_blocking(truncate).await?;
    let result = setattr.await;
    if old_length < size && matches!(result, Err(Error::Errno(Errno::EDQUOT))) {
        // Another length shows a write or a truncation of another mount.
        let restore = move || {
            if restored.metadata()?.len() == size { restored.set_len(old_length) } else { Ok(()) }
        };
        run_blocking(restore).await?;
    }
    Ok(result?)
}

pub(super) fn report_missing_data(file: &DataFile) -> io::Error {
    tracing::warn!(inode = %file.inode, "the file has blocks, but no object in the data directory");
    io::Error::from_raw_os_error(libc::EIO)
}

fn measure_object(writes: &UnreportedWrites, truncation_count: u64) -> io::Result<SizeReport> {
    // Each close makes a network filesystem send the writes that it has cached, and report their errors.
    let copy = std::os::fd::IntoRawFd::into_raw_fd(writes.object.try_clone()?);
    nix::unistd::close(copy)?;
    let (metadata, extent) = (writes.object.metadata()?, writes.extent);
    // Some filesystems count no blocks before their writeback.
    let min_block_count = u32::from(extent.byte_count > 0 && metadata.len() > 0);
    Ok(SizeReport {
        truncation_count,
        size: metadata.len().min(extent.end_offset),
        block_count: to_block_count(metadata.blocks() * 512).max(min_block_count),
        mtime: extent.mtime,
    })
}

/// Unlike a truncation, it keeps what another mount has just written beyond `size`.
fn extend_object(object: &File, size: u64) -> io::Result<()> {
    match fallocate(object, FallocateFlags::empty(), size - 1, 1) {
        Err(rustix::io::Errno::OPNOTSUPP) if object.metadata()?.len() < size => {
            object.set_len(size)
        }
        Err(rustix::io::Errno::OPNOTSUPP) => Ok(()),
        result => Ok(result?),
    }
}
