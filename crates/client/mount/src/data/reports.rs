//! Keeps the service's size of a file equal to the length of its object.
//!
//! A writer reports the length. The service's size is lowered only to a length that was measured after that size
//! was read, and the object is measured again afterwards.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use flushline_client::{
    Attributes, Errno, Error, Failure, FileTime, Operation, SizeReport, to_file_time,
};
use fuser::INodeNo;
use futures_util::future::join;

use super::object::ObjectStatus;
use super::{DataError, DataFile};
use crate::state::{MountState, ignore_missing};

/// Other mounts see the size of a file that stays open after this time.
const REPORT_DELAY: Duration = Duration::from_secs(1);
/// A mismatch of this age is not that of a running writer, which would have reported it.
const REPAIR_DELAY: Duration = Duration::from_secs(2);
/// After so many checks of a file that keeps changing, the repair is left to its next user.
const MAX_MISMATCH_CHECKS: u32 = 3;
/// An object is shorter than the saved size between the two steps of a truncation. After this time, the mount that
/// has begun it is assumed to have ended.
const TRUNCATION_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The length of the object may differ from the saved size, although this mount has no unreported write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct SizeMismatch {
    /// The service's ctime at `start_time`.
    ctime: FileTime,
    start_time: Instant,
    check_count: u32,
}

/// What a saved size above the length of the object means.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ExcessCause {
    /// The caller has raised the size or lowered the length.
    OwnChange,
    /// Another mount may be between the steps of a truncation.
    Unknown,
}

impl MountState {
    pub(super) fn record_write(&self, file: &Arc<DataFile>, byte_count: u64) {
        file.lock_state().writes.record_write(byte_count);
        self.start_timer(file);
    }

    /// Schedules a repair, for the case that no running call removes the mismatch. `ctime` is the service's.
    pub(super) fn record_size_mismatch(&self, file: &Arc<DataFile>, ctime: FileTime) {
        if self.get_root_client().access().is_read_only {
            return;
        }
        let mismatch = SizeMismatch { ctime, start_time: Instant::now(), check_count: 0 };
        file.lock_state().size_mismatch.get_or_insert(mismatch);
        self.start_timer(file);
    }

    fn start_timer(&self, file: &Arc<DataFile>) {
        if !std::mem::replace(&mut file.lock_state().has_timer, true) {
            self.lock_tables().changed_files.insert(Arc::as_ptr(file).addr(), Arc::clone(file));
            self.get_runtime().spawn(self.clone().reconcile_periodically(Arc::clone(file)));
        }
    }

    async fn reconcile_periodically(self, file: Arc<DataFile>) {
        loop {
            tokio::time::sleep(REPORT_DELAY).await;
            let result = async {
                self.report_writes(&file).await?;
                self.repair_size(&file).await
            };
            let error = result.await.err();
            let errno = error.map(|error| self.handle_data_error(&error));
            // The file's next write, close or open tries again.
            let is_refused = self.is_fenced() || errno == Some(fuser::Errno::EDQUOT);
            let (mut tables, mut state) = (self.lock_tables(), file.lock_state());
            state.size_mismatch.take_if(|_| is_refused);
            state.has_timer = !is_refused
                && (state.writes.has_unreported_writes() || state.size_mismatch.is_some());
            if !state.has_timer {
                tables.changed_files.remove(&Arc::as_ptr(&file).addr());
                return;
            }
        }
    }

    /// Removes a mismatch that a failed call, the end of a mount or a power loss of the data directory has left.
    async fn repair_size(&self, file: &Arc<DataFile>) -> Result<(), DataError> {
        let mismatch = file.lock_state().size_mismatch;
        let Some(mismatch) = mismatch.filter(|it| it.start_time.elapsed() >= REPAIR_DELAY) else {
            return Ok(());
        };
        let count = &mut *file.truncation_count.lock().await;
        let mut remaining = None;
        if let Some(saved) = ignore_missing(self.fetch_attributes(file.get_node()).await)?
            && self.measure_object(file).await?.is_some_and(|status| status.differs_from(&saved))
        {
            if saved.ctime == mismatch.ctime {
                self.reconcile_size(file, count, Some(saved), ExcessCause::Unknown).await?;
            } else if mismatch.check_count < MAX_MISMATCH_CHECKS {
                let (start_time, check_count) = (Instant::now(), mismatch.check_count + 1);
                remaining = Some(SizeMismatch { ctime: saved.ctime, start_time, check_count });
            }
        }
        file.lock_state().size_mismatch = remaining;
        Ok(())
    }

    pub fn has_unreported_writes(&self, node: INodeNo) -> bool {
        self.find_data_file(node)
            .is_some_and(|file| file.lock_state().writes.has_unreported_writes())
    }

    /// Returns once the size of all completed writes to `node` is saved.
    pub async fn report_size(&self, node: INodeNo) -> Result<(), DataError> {
        let Some(file) = self.find_data_file(node) else { return Ok(()) };
        self.report_writes(&file).await
    }

    pub(super) async fn report_writes(&self, file: &Arc<DataFile>) -> Result<(), DataError> {
        let write_count = file.lock_state().writes.write_count;
        let is_reported = || file.lock_state().writes.reported_count >= write_count;
        if !is_reported() {
            // In an outage, each earlier caller keeps the lock for a timeout of its own.
            let lock =
                self.run_with_timeout(self.get_operation_timeout(), file.truncation_count.lock());
            let count = &mut *lock.await.ok_or(Error::from(Failure::TimedOut))?;
            if !is_reported() {
                self.reconcile_size(file, count, None, ExcessCause::Unknown).await?;
            }
        }
        Ok(())
    }

    /// Returns once the service has saved all completed writes, and a size that is neither below the object's length
    /// at the call nor above a later one. It returns the attributes, unless the file is deleted or has no object.
    /// `saved` are attributes that the caller has just got from the service.
    pub(super) async fn reconcile_size(
        &self,
        file: &Arc<DataFile>,
        count: &mut u64,
        mut saved: Option<Attributes>,
        cause: ExcessCause,
    ) -> Result<Option<Attributes>, DataError> {
        let writes = file.lock_state().writes;
        let mut write_count = writes.has_unreported_writes().then_some(writes.write_count);
        if write_count.is_some() {
            let (flush, removal) =
                join(self.flush_object(file), self.remove_privileges(file)).await;
            flush?;
            removal?;
        } else if saved.is_none() {
            saved = Some(self.fetch_attributes(file.get_node()).await?);
        }
        // The measurement of the last report that was applied.
        let mut reported: Option<ObjectStatus> = None;
        let mut excess_start: Option<(u64, Instant)> = None;
        let mut must_check_quota = true;
        loop {
            let Some(status) = self.measure_object(file).await? else {
                return discard_writes(file, write_count).map(|()| None);
            };
            let is_outdated = |saved: &Attributes| match reported {
                None => status.length > saved.size || status.has_unsaved_blocks(saved),
                // The report may have replaced an mtime that another mount has set meanwhile.
                Some(reported) => status.has_explicit_mtime() && status.mtime != reported.mtime,
            };
            let Some(current) = saved.filter(|it| write_count.is_none() && !is_outdated(it)) else {
                let report = self.build_report(file, &status, *count).await?;
                let result = self.get_root_client().report_size(file.inode, report).await;
                if matches!(result, Err(Error::Errno(Errno::EDQUOT))) {
                    file.lock_state().may_exceed_quota = true;
                }
                let Some(result) = ignore_missing(result)? else {
                    self.report_to_deleted_file(file, report, write_count).await?;
                    return Ok(None);
                };
                (saved, *count) = (Some(result.attributes), result.truncation_count);
                if result.is_applied {
                    finish_report(file, write_count.take(), saved);
                    reported = Some(status);
                }
                continue;
            };
            if std::mem::take(&mut must_check_quota) {
                file.lock_state().may_exceed_quota = false;
            }
            if status.length >= current.size {
                return Ok(saved);
            }
            self.record_size_mismatch(file, current.ctime);
            excess_start.take_if(|(size, _)| *size != current.size);
            let age = excess_start.get_or_insert((current.size, Instant::now())).1.elapsed();
            if cause == ExcessCause::Unknown && age < TRUNCATION_TIMEOUT {
                self.sleep_for((age / 4).max(MIN_POLL_INTERVAL)).await;
                saved = Some(self.fetch_attributes(file.get_node()).await?);
            } else if cause == ExcessCause::Unknown
                && current.block_count() == 0
                && self.extend_hole(file, current.size).await?
            {
                excess_start = None;
            } else {
                saved = self.save_length(file, count, status.length).await?;
                if saved.is_none() {
                    return Ok(None);
                }
                // That may have replaced another mount's report.
                (reported, excess_start) = (None, None);
            }
        }
    }

    /// The truncation of a hole begins in the service, so this completes it. Returns false if the data directory
    /// cannot have a file of `size`.
    async fn extend_hole(&self, file: &Arc<DataFile>, size: u64) -> io::Result<bool> {
        let file = Arc::clone(file);
        let extend = move || file.find_object()?.map_or(Ok(()), |object| object.extend(size));
        match self.run_blocking(extend).await {
            Err(error) if error.kind() == ErrorKind::FileTooLarge => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Truncates `file` in the service, which outdates all earlier reports. Returns `None` if it is deleted.
    pub(super) async fn save_length(
        &self,
        file: &DataFile,
        count: &mut u64,
        size: u64,
    ) -> Result<Option<Attributes>, Error> {
        let (client, inode) = (self.get_root_client(), file.inode);
        if ignore_missing(client.execute(Operation::Ftruncate { inode, size }).await)?.is_none() {
            return Ok(None);
        }
        *count += 1;
        self.fetch_attributes(file.get_node()).await.map(Some)
    }

    async fn build_report(
        &self,
        file: &DataFile,
        status: &ObjectStatus,
        truncation_count: u64,
    ) -> Result<SizeReport, Error> {
        let writes = file.lock_state().writes;
        let mtime = match writes.find_mtime(status) {
            Some(mtime) => mtime,
            None => {
                // The service has a more exact time of that change, once its mount has reported it.
                let saved = ignore_missing(self.fetch_attributes(file.get_node()).await)?;
                let now = to_file_time(SystemTime::now());
                let exact = saved.map(|it| it.mtime).filter(|it| (status.mtime..=now).contains(it));
                exact.unwrap_or(status.mtime.min(now))
            }
        };
        let block_count = writes.count_blocks(status);
        Ok(SizeReport { truncation_count, size: status.length, block_count, mtime })
    }

    async fn report_to_deleted_file(
        &self,
        file: &Arc<DataFile>,
        report: SizeReport,
        write_count: Option<u64>,
    ) -> Result<(), DataError> {
        // The file had no handle, so its `free` record may precede the creation of its object.
        if file.lock_state().may_be_orphan {
            let (directory, inode) = (Arc::clone(&file.directory), file.inode);
            self.run_blocking(move || directory.remove_object(inode)).await?;
        }
        let result = self.update_deleted_inode(file.get_node(), |deleted| {
            let attributes = &mut deleted.inode.attributes;
            attributes.size = report.size;
            attributes.device = attributes.device.max(report.block_count);
            (attributes.mtime, attributes.ctime) = (report.mtime, report.mtime);
            *attributes
        });
        finish_report(file, write_count, ignore_missing(result.await)?);
        Ok(())
    }
}

/// `attributes` include the first `write_count` writes. They are `None` if nobody has the file's attributes any more.
fn finish_report(file: &DataFile, write_count: Option<u64>, attributes: Option<Attributes>) {
    let mut state = file.lock_state();
    state.may_be_orphan = false;
    state.writes.reported_count = write_count.unwrap_or(state.writes.reported_count);
    state.writes.last_report = attributes.map(|attributes| (attributes, Instant::now()));
}

/// The object of the first `write_count` writes is gone, which is a loss unless the file was closed and deleted.
fn discard_writes(file: &DataFile, write_count: Option<u64>) -> Result<(), DataError> {
    let Some(write_count) = write_count else { return Ok(()) };
    let mut state = file.lock_state();
    if state.user_count > 0 {
        return Err(file.report_missing_data().into());
    }
    state.writes.reported_count = write_count;
    Ok(())
}
