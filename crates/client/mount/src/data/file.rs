//! What a mount knows about the contents of one file, beyond the service's attributes.

use std::fs::File;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Instant, SystemTime};

use flushline_client::{Attributes, FileTime, InodeId, to_block_count, to_file_time};
use rustix::fs::{SeekFrom, seek};
use tokio::runtime::Handle;

use super::DataDirectory;
use crate::state::lock_mutex;

pub(crate) struct DataFile {
    pub(super) inode: InodeId,
    pub(super) directory: Arc<DataDirectory>,
    state: Mutex<FileState>,
    /// At most the service's count. Its lock serializes this mount's reports and truncations.
    pub(super) truncation_count: tokio::sync::Mutex<u64>,
    /// The service's ctime at the last [`Self::apply_truncations`]. Its lock serializes those calls.
    length_check_ctime: tokio::sync::Mutex<Option<FileTime>>,
}

#[derive(Default)]
pub(super) struct FileState {
    /// All descriptors of this mount share it, so it serves them even after its deletion.
    object: Option<Arc<File>>,
    user_count: usize,
    /// Whether this mount has created the file with its layout, and not yet its object.
    pub is_new: bool,
    pub is_name_synced: bool,
    pub has_timer: bool,
    /// The last report failed with `EDQUOT`, and so does every write until one succeeds.
    pub is_over_quota: bool,
    /// The kernel has no page that is older than this ctime.
    pub cached_ctime: Option<FileTime>,
    /// The file had no `security.capability` at this ctime, and this mount has set none since.
    pub capability_check_ctime: Option<FileTime>,
    /// Whether the kernel may have cached a page since an append last discarded them all.
    pub has_cached_pages: bool,
    writes: WriteLog,
}

/// The writes that the service does not know of yet.
#[derive(Clone)]
pub(super) struct UnreportedWrites {
    pub object: Arc<File>,
    pub extent: Extent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Extent {
    pub end_offset: u64,
    pub byte_count: u64,
    pub mtime: FileTime,
    /// Tells whether a write came in during a report.
    write_count: u64,
}

#[derive(Default)]
struct WriteLog {
    unreported: Option<UnreportedWrites>,
    /// The result of the last report, and when it arrived.
    reported: Option<(Attributes, Instant)>,
    /// The greatest end offset of a write since the last length check began.
    recent_end_offset: u64,
}

/// Keeps the object of a file open.
pub(crate) struct DataUser {
    pub(super) file: Arc<DataFile>,
    /// The file's ctime at the open. By its release, the kernel has dropped all older pages.
    pub(super) opened_ctime: Option<FileTime>,
    /// Whether the descriptor has `FOPEN_DIRECT_IO`.
    pub(super) is_direct: bool,
    pub(super) is_read_only: bool,
}

impl Drop for DataUser {
    fn drop(&mut self) {
        let mut state = self.file.lock_state();
        state.cached_ctime = self.opened_ctime.or(state.cached_ctime);
        state.user_count -= 1;
        // Closing can wait for a file server, so it follows the unlock.
        let _object = if state.user_count == 0 { state.object.take() } else { None };
        drop(state);
    }
}

impl DataFile {
    pub(super) fn new(inode: InodeId, directory: Arc<DataDirectory>) -> Self {
        Self {
            inode,
            directory,
            state: Mutex::default(),
            truncation_count: 0.into(),
            length_check_ctime: None.into(),
        }
    }

    pub(super) fn lock_state(&self) -> MutexGuard<'_, FileState> {
        lock_mutex(&self.state)
    }

    pub(super) fn add_user(self: &Arc<Self>) -> DataUser {
        self.lock_state().user_count += 1;
        DataUser {
            file: Arc::clone(self),
            opened_ctime: None,
            is_direct: false,
            is_read_only: false,
        }
    }

    /// Opens the object again, which makes a network filesystem revalidate its cache.
    pub(super) fn reopen_object(&self) -> io::Result<Option<Arc<File>>> {
        Ok(self.directory.open_object(self.inode)?.map(|object| self.attach_object(object)))
    }

    pub(super) fn find_object(&self) -> io::Result<Option<Arc<File>>> {
        let object = self.lock_state().object.clone();
        if object.is_some() { Ok(object) } else { self.reopen_object() }
    }

    pub(super) fn create_object(&self) -> io::Result<Arc<File>> {
        Ok(self.attach_object(self.directory.create_object(self.inode)?))
    }

    fn attach_object(&self, object: File) -> Arc<File> {
        let (object, mut state) = (Arc::new(object), self.lock_state());
        state.is_new = false;
        match state.user_count {
            0 => object,
            _ => Arc::clone(state.object.get_or_insert_with(|| Arc::clone(&object))),
        }
    }

    /// Lowers the end offset of the unreported writes to the object's length, which another mount may have
    /// truncated. `attributes` are the service's, whose ctime changes with each truncation.
    pub(super) async fn apply_truncations(
        &self,
        attributes: &Attributes,
        runtime: &Handle,
    ) -> io::Result<()> {
        let mut check_ctime = self.length_check_ctime.lock().await;
        if *check_ctime == Some(attributes.ctime) {
            return Ok(());
        }
        let Some(object) = self.lock_state().writes.begin_length_check(attributes.size) else {
            return Ok(());
        };
        // Unlike `fstat`, a seek does not make NFS send its cached writes.
        let length = runtime.spawn_blocking(move || seek(&object, SeekFrom::End(0))).await??;
        self.lock_state().writes.finish_length_check(length);
        *check_ctime = Some(attributes.ctime);
        Ok(())
    }

    /// Returns `attributes`, which were requested at `request_time`, with this mount's later writes.
    pub(super) fn add_writes(&self, attributes: Attributes, request_time: Instant) -> Attributes {
        self.lock_state().writes.apply(attributes, request_time)
    }
}

impl FileState {
    /// Records a change of `byte_count` bytes that makes the file at least `end_offset` long.
    pub fn record_write(&mut self, object: &Arc<File>, end_offset: u64, byte_count: u64) {
        self.writes.recent_end_offset = self.writes.recent_end_offset.max(end_offset);
        let mtime = to_file_time(SystemTime::now());
        let extent = Extent { end_offset, byte_count: 0, mtime, write_count: 0 };
        let build_writes = || UnreportedWrites { object: Arc::clone(object), extent };
        let extent = &mut self.writes.unreported.get_or_insert_with(build_writes).extent;
        *extent = Extent {
            end_offset: extent.end_offset.max(end_offset),
            byte_count: extent.byte_count.saturating_add(byte_count),
            mtime,
            write_count: extent.write_count + 1,
        };
    }

    pub fn get_unreported_writes(&self) -> Option<UnreportedWrites> {
        self.writes.unreported.clone()
    }

    pub fn has_unreported_writes(&self) -> bool {
        self.writes.unreported.is_some()
    }

    /// `attributes` include the writes of `extent`. They are `None` if nobody has the file's attributes any more.
    pub fn finish_report(&mut self, extent: Extent, attributes: Option<Attributes>) {
        self.writes.unreported.take_if(|writes| writes.extent.write_count == extent.write_count);
        if let Some(writes) = &mut self.writes.unreported {
            writes.extent.byte_count -= extent.byte_count;
        }
        self.writes.reported = attributes.map(|attributes| (attributes, Instant::now()));
    }
}

impl WriteLog {
    /// Returns the object to measure, if an unreported write ends beyond `size`.
    fn begin_length_check(&mut self, size: u64) -> Option<Arc<File>> {
        self.recent_end_offset = 0;
        let writes = self.unreported.as_ref().filter(|writes| writes.extent.end_offset > size)?;
        Some(Arc::clone(&writes.object))
    }

    /// `length` may precede the writes since [`Self::begin_length_check`].
    fn finish_length_check(&mut self, length: u64) {
        if let Some(UnreportedWrites { extent, .. }) = &mut self.unreported {
            extent.end_offset = extent.end_offset.min(length.max(self.recent_end_offset));
        }
    }

    fn apply(&self, mut attributes: Attributes, request_time: Instant) -> Attributes {
        // The request may have been answered before a report that has ended since.
        if let Some((Attributes { size, device, mtime, ctime, .. }, reply_time)) = self.reported
            && reply_time >= request_time
            && ctime > attributes.ctime
        {
            attributes = Attributes { size, device, mtime, ctime, ..attributes };
        }
        if let Some(UnreportedWrites { extent, .. }) = &self.unreported {
            attributes.size = attributes.size.max(extent.end_offset);
            // Archivers skip the data of a file without blocks.
            let block_count = attributes.device.saturating_add(to_block_count(extent.byte_count));
            attributes.device =
                attributes.device.max(block_count.min(to_block_count(attributes.size)));
            (attributes.mtime, attributes.ctime) =
                (extent.mtime, attributes.ctime.max(extent.mtime));
        }
        attributes
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use flushline_client::FileKind;

    use super::*;

    fn build_attributes(size: u64, ctime: i64) -> Attributes {
        let (id, kind, time) = (InodeId(7), FileKind::File, FileTime(ctime));
        let (device, atime, mtime, ctime) = (to_block_count(size), time, time, time);
        Attributes {
            id,
            kind,
            mode: 0,
            uid: 0,
            gid: 0,
            link_count: 1,
            size,
            device,
            atime,
            mtime,
            ctime,
        }
    }

    #[test]
    fn length_check_keeps_a_concurrent_write() {
        let (mut state, object) = (FileState::default(), Arc::new(tempfile::tempfile().unwrap()));
        state.record_write(&object, 5000, 10);
        assert!(state.writes.begin_length_check(5000).is_none());
        assert!(state.writes.begin_length_check(10).is_some());
        state.record_write(&object, 30, 10);
        state.writes.finish_length_check(10);
        assert_eq!(state.writes.apply(build_attributes(10, 1), Instant::now()).size, 30);
    }

    #[test]
    fn no_reply_hides_a_completed_write() {
        let (mut state, object) = (FileState::default(), Arc::new(tempfile::tempfile().unwrap()));
        let (empty, request_time) = (build_attributes(0, 1), Instant::now());
        state.record_write(&object, 5000, 10);
        let pending = state.writes.apply(empty, request_time);
        assert_eq!((pending.size, pending.block_count()), (5000, 1));

        // A write during the report needs another.
        let first = state.get_unreported_writes().unwrap().extent;
        state.record_write(&object, 6000, 10);
        state.finish_report(first, Some(build_attributes(5000, 2)));
        assert_eq!(state.writes.apply(empty, request_time).size, 6000);
        let second = state.get_unreported_writes().unwrap().extent;
        state.finish_report(second, Some(build_attributes(6000, 3)));
        assert!(!state.has_unreported_writes());

        assert_eq!(state.writes.apply(empty, request_time).size, 6000);
        // A truncation counts if its reply is newer, or was requested later.
        assert_eq!(state.writes.apply(build_attributes(0, 4), request_time).size, 0);
        assert_eq!(state.writes.apply(empty, Instant::now() + Duration::from_secs(1)).size, 0);
    }
}
