//! The attributes of a file whose object may have changed since the service last learned of it.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use flushline_client::{
    Attributes, Error, Failure, FileKind, FileTime, TimeChange, to_block_count, to_file_time,
};
use fuser::INodeNo;

use super::file::WriteLog;
use super::object::ObjectStatus;
use super::{DataError, DataFile, SizeUse};
use crate::convert::to_node;
use crate::state::MountState;

/// The times of an object come from a clock that advances once per tick of the kernel.
pub(super) const MAX_CLOCK_TICK: Duration = Duration::from_millis(20);

impl ObjectStatus {
    /// Whether the service's attributes `saved` lack a change of the object that matters to readers.
    pub fn differs_from(&self, saved: &Attributes) -> bool {
        self.length != saved.size || self.has_unsaved_blocks(saved)
    }

    /// Archivers skip the contents of a file without blocks.
    pub fn has_unsaved_blocks(&self, saved: &Attributes) -> bool {
        saved.block_count() == 0 && self.block_count > 0 && self.length > 0
    }

    /// Whether the last change was one of the mtime alone. A write or a truncation makes both times equal.
    pub fn has_explicit_mtime(&self) -> bool {
        self.mtime != self.ctime
    }
}

impl WriteLog {
    /// Omits what the filesystem has allocated beyond the end on its own, as XFS does for an open file.
    pub fn count_blocks(&self, status: &ObjectStatus) -> u32 {
        let max_count = to_block_count(status.length.max(self.allocation_end));
        // Some filesystems count no blocks before their writeback, and archivers skip a file without blocks.
        status.block_count.max(self.has_data.into()).min(max_count)
    }

    /// Returns `None` if another mount's write or truncation was the last change.
    pub fn find_mtime(&self, status: &ObjectStatus) -> Option<FileTime> {
        let follows_write = status.ctime.0.saturating_add(MAX_CLOCK_TICK.as_nanos() as i64)
            >= self.last_write_time.0;
        if status.has_explicit_mtime() && follows_write {
            return Some(status.mtime);
        }
        (self.has_unreported_writes() && self.last_write_time >= status.mtime)
            .then_some(self.last_write_time)
    }

    /// `attributes` were requested at `request_time`, and `status` was measured after their arrival.
    fn apply(
        &self,
        mut attributes: Attributes,
        status: Option<ObjectStatus>,
        request_time: Instant,
    ) -> Attributes {
        // The request may have been answered before a report that has ended since.
        if let Some((Attributes { size, device, mtime, ctime, .. }, reply_time)) = self.last_report
            && reply_time >= request_time
            && ctime > attributes.ctime
        {
            attributes = Attributes { size, device, mtime, ctime, ..attributes };
        }
        let Some(status) = status else { return attributes };
        if self.has_unreported_writes() {
            attributes.mtime = self.find_mtime(&status).unwrap_or(status.mtime);
            attributes.ctime = attributes.ctime.max(self.last_write_time);
        } else if !status.differs_from(&attributes) {
            return attributes;
        }
        let saved_count = attributes.device.min(to_block_count(status.length));
        let device = self.count_blocks(&status).max(saved_count);
        Attributes { size: status.length, device, ..attributes }
    }
}

impl MountState {
    /// Returns what a reply must say about the service's `attributes`, which were requested at `request_time`.
    pub async fn add_object_status(
        &self,
        attributes: Attributes,
        request_time: Instant,
        usage: SizeUse,
    ) -> Attributes {
        let is_file = attributes.kind == FileKind::File;
        let Some(file) = is_file.then(|| self.find_data_file(to_node(attributes.id))).flatten()
        else {
            return attributes;
        };
        let is_in_use = {
            let state = file.lock_state();
            let has_changes = state.writes.has_unreported_writes() || state.size_mismatch.is_some();
            state.has_object && (state.user_count > 0 || has_changes)
        };
        let status =
            if is_in_use { self.measure_for_reply(&file, &attributes).await } else { None };
        let writes = file.lock_state().writes;
        let reply = writes.apply(attributes, status, request_time);
        if status.is_some_and(|status| status.differs_from(&attributes)) {
            self.record_size_mismatch(&file, attributes.ctime);
        }
        Attributes { size: self.prepare_reply_size(&file, reply.size, usage).await, ..reply }
    }

    /// The request may have changed the namespace, so it must not fail. It then gets the last known length.
    async fn measure_for_reply(
        &self,
        file: &Arc<DataFile>,
        saved: &Attributes,
    ) -> Option<ObjectStatus> {
        let result = self.run_with_timeout(self.get_operation_timeout(), self.measure_object(file));
        let error = match result.await {
            Some(Ok(status)) => return status,
            Some(Err(error)) => error,
            None => std::io::ErrorKind::TimedOut.into(),
        };
        tracing::warn!(inode = %file.inode, %error, "cannot read the length of the object");
        let (length, time) = (file.lock_state().length.max(saved.size), saved.mtime);
        Some(ObjectStatus { length, block_count: saved.device, mtime: time, ctime: time })
    }

    /// Must precede a getattr whose times the caller sees, because a later report would change the ctime again.
    /// It fails only if the service or the data directory has not answered within the timeout.
    pub async fn report_before_stat(&self, node: INodeNo) -> Result<(), Error> {
        let file = self.find_data_file(node).filter(|file| {
            let state = file.lock_state();
            state.writes.has_unreported_writes() && !state.may_exceed_quota
        });
        let Some(file) = file else { return Ok(()) };
        let report = self.run_with_timeout(self.get_operation_timeout(), self.report_writes(&file));
        match Box::pin(report).await {
            // A failed read gives `EAGAIN`.
            None
            | Some(Err(DataError::Service(Error::Failed(
                Failure::TimedOut | Failure::Unavailable,
            )))) => Err(Failure::Unavailable.into()),
            // The writer gets any other error from its `close`.
            Some(_) => Ok(()),
        }
    }

    /// Must precede the service's `change` of the mtime of `node`, so that no earlier write replaces that.
    pub async fn prepare_mtime_change(
        &self,
        node: INodeNo,
        change: TimeChange,
    ) -> Result<(), DataError> {
        let Some(directory) = self.get_data_directory().cloned() else { return Ok(()) };
        if let Some(file) = self.find_data_file(node) {
            self.write_back_mappings(&file).await?;
            self.report_writes(&file).await?;
        }
        let saved = self.update_node(node, |node| node.last_attributes)?;
        if saved.kind != FileKind::File || self.get_root_client().access().is_read_only {
            return Ok(());
        }
        // Another mount with unreported writes finds the new time in the object.
        let mtime = match change {
            TimeChange::Now => to_file_time(SystemTime::now()),
            TimeChange::To(time) => time,
        };
        Ok(self.run_short_call(move || directory.set_object_mtime(saved.id, mtime)).await?)
    }
}

#[cfg(test)]
mod tests {
    use flushline_client::InodeId;

    use super::*;

    fn build_attributes(size: u64, ctime: i64) -> Attributes {
        let (id, kind, time) = (InodeId(7), FileKind::File, FileTime(ctime));
        let (device, atime, mtime, ctime) = (to_block_count(size), time, time, time);
        let (mode, uid, gid, link_count) = (0, 0, 0, 1);
        Attributes { id, kind, mode, uid, gid, link_count, size, device, atime, mtime, ctime }
    }

    fn build_status(length: u64, block_count: u32) -> ObjectStatus {
        ObjectStatus { length, block_count, mtime: FileTime(1), ctime: FileTime(1) }
    }

    #[test]
    fn no_reply_hides_a_completed_write() {
        let mut writes = WriteLog::default();
        let (empty, request_time) = (build_attributes(0, 1), Instant::now());
        writes.record_write(10);
        let pending = writes.apply(empty, Some(build_status(5000, 0)), request_time);
        assert_eq!((pending.size, pending.block_count()), (5000, 1));

        writes.reported_count = writes.write_count;
        writes.last_report = Some((build_attributes(5000, 2), Instant::now()));
        assert_eq!(writes.apply(empty, Some(build_status(6000, 2)), request_time).size, 6000);
        assert_eq!(writes.apply(empty, None, request_time).size, 5000);
        // A truncation counts if its reply is newer, or was requested later.
        assert_eq!(writes.apply(build_attributes(0, 4), None, request_time).size, 0);
        assert_eq!(writes.apply(empty, None, Instant::now() + Duration::from_secs(1)).size, 0);
    }

    #[test]
    fn mtime_is_that_of_the_last_change() {
        let mut writes = WriteLog::default();
        writes.record_write(1);
        let find_mtime = |mtime_offset_s: i64, ctime_offset_s: i64| {
            let [mtime, ctime] = [mtime_offset_s, ctime_offset_s]
                .map(|offset_s| FileTime(writes.last_write_time.0 + offset_s * 1_000_000_000));
            let found = writes.find_mtime(&ObjectStatus { mtime, ctime, ..build_status(1, 1) });
            found.map(|time| (time.0 - writes.last_write_time.0) / 1_000_000_000)
        };
        assert_eq!(find_mtime(-1, -1), Some(0), "the file server's clock lags");
        assert_eq!(find_mtime(1, 1), None, "another mount has written");
        assert_eq!(find_mtime(-9, 1), Some(-9), "another mount has set the mtime");
        assert_eq!(find_mtime(-9, -1), Some(0), "the mtime was set before the write");
    }
}
