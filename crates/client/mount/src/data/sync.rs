//! `close`, `fsync`, `syncfs` and the flush before an unlock.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use fuser::{FileHandle, INodeNo, ReplyEmpty, Request};
use futures_util::{StreamExt, stream};

use super::object::FilesystemKind;
use super::resize::ignore_quota;
use super::{DataError, DataFile};
use crate::state::{MountState, lock_mutex};

const MAX_CONCURRENT_REPORTS: usize = 64;

/// The failed writebacks of one file. Linux returns each only once for the mount's descriptor of the object, so the
/// mount returns it once for each of its own.
#[derive(Default)]
pub(super) struct ErrorLog {
    error_count: u64,
    last_errno: i32,
    /// Whether no `fsync` has returned the last error yet.
    is_unseen: bool,
    /// The lost pages of shared mappings, which only an unlock needs. The kernel itself tells `fsync` and `close`.
    mapping_error_count: u64,
    last_mapping_errno: i32,
}

impl ErrorLog {
    /// Returns the count for a new descriptor, which gets an earlier error only if nobody has seen that.
    pub fn sample_errors(&self) -> u64 {
        self.error_count - u64::from(self.is_unseen)
    }

    pub fn record_mapping_error(&mut self, errno: i32) {
        self.mapping_error_count += 1;
        self.last_mapping_errno = errno;
    }

    fn check_errors(&self, seen_count: u64) -> io::Result<()> {
        match seen_count < self.error_count {
            true => Err(io::Error::from_raw_os_error(self.last_errno)),
            false => Ok(()),
        }
    }
}

impl DataFile {
    /// Runs `call`, whose failure means that earlier writes may be lost.
    pub(super) fn record_errors(&self, call: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let _guard = lock_mutex(&self.sync_lock);
        call().inspect_err(|error| {
            let errors = &mut self.lock_state().errors;
            errors.error_count += 1;
            errors.last_errno = error.raw_os_error().unwrap_or(libc::EIO);
            errors.is_unseen = true;
        })
    }

    fn sync_object(&self) -> io::Result<()> {
        let Some(object) = self.find_object()? else { return Ok(()) };
        self.record_errors(|| object.sync())?;
        if !self.lock_state().is_name_synced {
            self.directory.sync_name(self.inode)?;
            self.lock_state().is_name_synced = true;
        }
        Ok(())
    }
}

impl MountState {
    /// Makes the completed writes to `file` visible on other machines.
    pub(super) async fn flush_object(&self, file: &Arc<DataFile>) -> io::Result<()> {
        let needs_flush = file.directory.kind == FilesystemKind::Other;
        let Some(object) = file.get_open_object().filter(|_| needs_flush) else { return Ok(()) };
        let file = Arc::clone(file);
        self.run_blocking(move || file.record_errors(|| object.flush())).await
    }

    /// Returns the first `seen_error_count` of a lock owner for [`Self::flush_data`].
    pub fn count_mapping_errors(&self, node: INodeNo) -> u64 {
        self.find_data_file(node).map_or(0, |file| file.lock_state().errors.mapping_error_count)
    }

    /// Returns once other mounts can see all writes to `node`, those through a shared mapping too. Each lock owner
    /// has a `seen_error_count`, and so gets a failed writeback once.
    pub async fn flush_data(
        &self,
        node: INodeNo,
        seen_error_count: &AtomicU64,
    ) -> Result<(), DataError> {
        let Some(file) = self.find_data_file(node) else { return Ok(()) };
        self.write_back_mappings(&file).await?;
        self.report_writes(&file).await?;
        let errors = &file.lock_state().errors;
        let count = errors.mapping_error_count;
        match seen_error_count.swap(count, Ordering::Relaxed) < count {
            true => Err(io::Error::from_raw_os_error(errors.last_mapping_errno).into()),
            false => Ok(()),
        }
    }

    /// Whether a close of `handle` needs [`Self::report_before_close`].
    pub fn needs_report_before_close(&self, node: INodeNo, handle: FileHandle) -> bool {
        self.has_unreported_writes(node) || self.check_writer_errors(handle).is_err()
    }

    /// Like [`Self::report_size`], for a close of `handle`. A quota or a failed writeback fails only that of a writer.
    pub async fn report_before_close(
        &self,
        node: INodeNo,
        handle: FileHandle,
    ) -> Result<(), DataError> {
        let result = self.report_size(node).await;
        if self.lock_tables().data_users.get(&handle).is_some_and(|user| user.is_read_only) {
            return ignore_quota(result);
        }
        result?;
        Ok(self.check_writer_errors(handle)?)
    }

    /// It leaves the error for `fsync`, because the closing process may only have inherited `handle`.
    fn check_writer_errors(&self, handle: FileHandle) -> io::Result<()> {
        let tables = self.lock_tables();
        let user = tables.data_users.get(&handle).filter(|user| !user.is_read_only);
        user.map_or(Ok(()), |it| it.file.lock_state().errors.check_errors(it.seen_error_count))
    }

    /// Keeps `guard` until a report of the writes to `node` has ended. A shared mapping can have written after the last
    /// close.
    pub fn report_after_release(&self, node: INodeNo, guard: impl Send + 'static) {
        let file = self.find_data_file(node).filter(|file| {
            let state = file.lock_state();
            state.writes.has_unreported_writes() && !state.may_exceed_quota
        });
        if let Some(file) = file {
            let state = self.clone();
            self.get_runtime().spawn(async move {
                let _guard = guard;
                // The timer repeats a report that fails.
                _ = state.report_writes(&file).await;
            });
        }
    }

    pub fn serve_fsync(
        &self,
        request: &Request,
        node: INodeNo,
        handle: FileHandle,
        reply: ReplyEmpty,
    ) {
        let (Some(file), state) = (self.find_data_file(node), self.clone()) else {
            return reply.ok();
        };
        let task = async move { state.sync_data(&file, handle).await };
        self.spawn_data_request(request, reply, task, |reply, ()| reply.ok());
    }

    /// Returns once the contents and the size of all completed writes to `file` are durable.
    pub(super) async fn sync_data(
        &self,
        file: &Arc<DataFile>,
        handle: FileHandle,
    ) -> Result<(), DataError> {
        let synced = Arc::clone(file);
        let result = self.run_blocking(move || synced.sync_object()).await;
        self.take_errors(handle).and(result)?;
        self.report_writes(file).await
    }

    fn take_errors(&self, handle: FileHandle) -> io::Result<()> {
        let mut tables = self.lock_tables();
        let Some(user) = tables.data_users.get_mut(&handle) else { return Ok(()) };
        let errors = &mut user.file.lock_state().errors;
        let seen_count = std::mem::replace(&mut user.seen_error_count, errors.error_count);
        errors.check_errors(seen_count).inspect_err(|_| errors.is_unseen = false)
    }

    /// Replies once the contents and the sizes of all completed writes of this mount are durable.
    pub fn serve_syncfs(&self, request: &Request, reply: ReplyEmpty) {
        let Some(directory) = self.get_data_directory().cloned() else { return reply.ok() };
        let files = Vec::from_iter(self.lock_tables().changed_files.values().cloned());
        let state = self.clone();
        let task = async move {
            let report_file = |file: Arc<DataFile>| {
                let state = state.clone();
                async move { state.report_writes(&file).await }
            };
            let reports = stream::iter(files).map(report_file);
            let results: Vec<_> = reports.buffer_unordered(MAX_CONCURRENT_REPORTS).collect().await;
            state.run_blocking(move || directory.sync_objects()).await?;
            results.into_iter().collect()
        };
        self.spawn_data_request(request, reply, task, |reply, ()| reply.ok());
    }
}

#[test]
fn new_descriptor_gets_only_an_error_that_nobody_has_seen() {
    let mut errors = ErrorLog { error_count: 2, last_errno: libc::EIO, ..ErrorLog::default() };
    assert!(errors.check_errors(1).is_err());
    assert!(errors.check_errors(errors.sample_errors()).is_ok());
    errors.is_unseen = true;
    assert!(errors.check_errors(errors.sample_errors()).is_err());
}
