//! The FUSE requests on file contents.
//!
//! A read or write of an existing object runs on the thread that received it. The kernel caches pages, drops
//! them at an open unless the file is unchanged, and writes through.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, IoSlice};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Instant;

use flushline_client::{AttributeChanges, Attributes, Error, FileTime, Operation};
use fuser::{
    FallocateFlags, FileHandle, FopenFlags, INodeNo, OpenFlags, ReplyData, ReplyEmpty, ReplyLseek,
    ReplyWrite, Request, Whence, WriteFlags,
};
use rustix::fs::{SeekFrom, fallocate, seek};
use rustix::io::{ReadWriteFlags, pwritev2};

use super::file::DataUser;
use super::reports::{report_missing_data, run_blocking};
use super::{DataError, DataFile};
use crate::requests::{Reply, Target};
use crate::state::{MountState, ignore_missing};

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

const MIN_KEPT_FILE_BYTES: u64 = 256 << 10;
const SET_ID_BITS: u16 = (libc::S_ISUID | libc::S_ISGID) as u16;

impl MountState {
    /// Like [`Self::spawn_request`], for a `task` that may use the data directory.
    pub fn spawn_data_request<R: Reply, T: Send + 'static>(
        &self,
        request: &Request,
        reply: R,
        task: impl Future<Output = Result<T, DataError>> + Send + 'static,
        send_value: impl FnOnce(R, T) + Send + 'static,
    ) {
        let state = self.clone();
        let operation = async move { state.run_data_task(task).await };
        self.spawn_request(
            request,
            Target::Inode,
            reply,
            split_io_error(operation),
            self.send_unless_failed(send_value),
        );
    }

    /// Extends `send_value` to the result of [`split_io_error`].
    pub fn send_unless_failed<R: Reply, T, F: FnOnce(R, T)>(
        &self,
        send_value: F,
    ) -> impl FnOnce(R, io::Result<T>) + use<R, T, F> {
        let state = self.clone();
        move |reply, result| match result {
            Ok(value) => send_value(reply, value),
            Err(error) => reply.send_error(state.handle_data_error(&error.into())),
        }
    }

    /// Precedes the service's open, so that a file that is replaced meanwhile keeps its contents.
    pub fn open_data(&self, node: INodeNo) -> Result<Option<DataUser>, fuser::Errno> {
        let Some(file) = self.get_data_file(node) else { return Ok(None) };
        let user = file.add_user();
        file.reopen_object().map_err(|error| self.handle_data_error(&error.into()))?;
        Ok(Some(user))
    }

    /// Records that this mount has created `node` with its layout.
    pub fn mark_new_file(&self, node: INodeNo) {
        if let Some(file) = self.get_data_file(node) {
            file.lock_state().is_new = true;
        }
    }

    /// Returns the present ctime of `node`, if the file is so large that its cached pages are worth that read.
    pub async fn fetch_data_version(&self, node: INodeNo) -> Option<FileTime> {
        self.get_data_directory()?;
        let size = self.update_node(node, |node| node.last_attributes.size).ok()?;
        if size < MIN_KEPT_FILE_BYTES {
            return None;
        }
        Some(self.fetch_attributes(node).await.ok()?.ctime)
    }

    /// Keeps the object open until the release of `handle`, and returns how the kernel must treat that descriptor.
    pub fn attach_data(
        &self,
        node: INodeNo,
        handle: FileHandle,
        flags: OpenFlags,
        ctime: Option<FileTime>,
    ) -> Option<FopenFlags> {
        let mut user = self.get_data_file(node)?.add_user();
        // Each report and each truncation changes the ctime.
        let is_unchanged = ctime.is_some() && ctime == user.file.lock_state().cached_ctime;
        // Only the object knows the offset of an append, so the kernel must not cache it.
        let is_direct = flags.0 & libc::O_APPEND != 0;
        (user.opened_ctime, user.is_direct) = (ctime, is_direct);
        user.is_read_only = flags.0 & libc::O_ACCMODE == libc::O_RDONLY;
        self.lock_tables().data_users.insert(handle, user);
        let mut open_flags = FopenFlags::empty();
        open_flags.set(FopenFlags::FOPEN_DIRECT_IO, is_direct);
        open_flags.set(FopenFlags::FOPEN_KEEP_CACHE, is_unchanged);
        Some(open_flags)
    }

    pub fn serve_read(
        &self,
        request: &Request,
        node: INodeNo,
        offset: u64,
        length: usize,
        reply: ReplyData,
    ) {
        if self.has_doubtful_locks(node) {
            return reply.error(fuser::Errno::EIO);
        }
        let file = self.get_data_file(node).expect("the mount has a data directory");
        file.lock_state().has_cached_pages = true;
        // Once a file has blocks, its object is shorter only during a truncation, and zeros would be wrong.
        let get_hole_size = |last: &Attributes| if last.block_count() == 0 { last.size } else { 0 };
        let size = self.update_node(node, |node| get_hole_size(&node.last_attributes)).unwrap_or(0);
        READ_BUFFER.with_borrow_mut(|buffer| {
            buffer.resize(buffer.len().max(length), 0);
            match read_object(&file, offset, &mut buffer[..length]) {
                Err(error) => reply.error(self.handle_data_error(&error.into())),
                Ok(Some(count)) if count == length || offset + count as u64 >= size => {
                    reply.data(&buffer[..count]);
                }
                Ok(_) => {
                    let task = self.clone().read_beyond_object(file, node, offset, length);
                    self.spawn_data_request(request, reply, task, |reply, data| reply.data(&data));
                }
            }
        });
    }

    /// The file is a hole that its object does not cover yet, or has lost its object.
    async fn read_beyond_object(
        self,
        file: Arc<DataFile>,
        node: INodeNo,
        offset: u64,
        length: usize,
    ) -> Result<Vec<u8>, DataError> {
        let request_time = Instant::now();
        let attributes = file.add_writes(self.fetch_attributes(node).await?, request_time);
        let mut data = vec![0; attributes.size.saturating_sub(offset).min(length as u64) as usize];
        let read = move || match read_object(&file, offset, &mut data)? {
            None if attributes.block_count() > 0 => Err(report_missing_data(&file)),
            _ => Ok(data),
        };
        Ok(run_blocking(read).await?)
    }

    #[expect(clippy::too_many_arguments, reason = "they are those of the request")]
    pub fn serve_write(
        &self,
        request: &Request,
        node: INodeNo,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
        write_flags: WriteFlags,
        flags: OpenFlags,
        reply: ReplyWrite,
    ) {
        if self.has_doubtful_locks(node) {
            return reply.error(fuser::Errno::EIO);
        }
        let file = self.get_data_file(node).expect("the mount has a data directory");
        if file.lock_state().is_over_quota {
            return reply.error(fuser::Errno::EDQUOT);
        }
        let is_append =
            flags.0 & libc::O_APPEND != 0 && !write_flags.contains(WriteFlags::FUSE_WRITE_CACHE);
        let (kernel_offset, offset) = (offset, (!is_append).then_some(offset));
        let last = self.update_node(node, |node| node.last_attributes);
        let (mode, size, ctime) =
            last.map(|last| (last.mode, last.size, last.ctime)).unwrap_or_default();
        let is_direct = !write_flags.contains(WriteFlags::FUSE_WRITE_CACHE)
            && self.lock_tables().data_users.get(&handle).is_some_and(|user| user.is_direct);
        let clears_set_id =
            write_flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID) && mode & SET_ID_BITS != 0;
        // The kernel sends no fsync for `O_SYNC` or `O_DSYNC` if the descriptor has `FOPEN_DIRECT_IO`.
        let must_sync = is_direct && flags.0 & libc::O_DSYNC != 0;
        // Nor does it remove `security.capability`.
        let checks_capability =
            is_direct && file.lock_state().capability_check_ctime != Some(ctime);
        file.lock_state().has_cached_pages |= !is_direct;
        // The kernel drops only the pages at `kernel_offset`, but after another mount's truncation an append
        // starts before it. Without `FOPEN_DIRECT_IO`, the writer holds a page lock that a discard would wait for.
        let must_discard_pages = move |file: &DataFile, start_offset: u64| {
            is_direct
                && start_offset < kernel_offset
                && std::mem::take(&mut file.lock_state().has_cached_pages)
        };
        let is_new = file.lock_state().is_new && size == 0;
        let object = if is_new { file.create_object().map(Some) } else { file.find_object() };
        let result = match object {
            Ok(Some(object)) if !clears_set_id && !must_sync && !checks_capability => {
                self.write_object(&file, &object, offset, data)
            }
            Ok(object) => {
                let (state, data) = (self.clone(), data.to_vec());
                let task = async move {
                    if clears_set_id {
                        state.clear_set_id_bits(node).await?;
                    }
                    if checks_capability {
                        state.remove_capability(node).await?;
                        file.lock_state().capability_check_ctime = Some(ctime);
                    }
                    let object = match object {
                        Some(object) => object,
                        None => state.prepare_object(&file, false).await?,
                    };
                    let (writer, written) = (state.clone(), Arc::clone(&file));
                    let write = move || {
                        let (start_offset, count) =
                            writer.write_object(&written, &object, offset, &data)?;
                        if must_discard_pages(&written, start_offset) {
                            writer.discard_pages(node);
                        }
                        Ok(count)
                    };
                    let count = run_blocking(write).await?;
                    if must_sync {
                        state.sync_data(file).await?;
                    }
                    Ok(count)
                };
                return self.spawn_data_request(request, reply, task, ReplyWrite::written);
            }
            Err(error) => Err(error),
        };
        match result {
            Ok((start_offset, count)) if must_discard_pages(&file, start_offset) => {
                let state = self.clone();
                // The discard waits for pending reads, which this thread may have to serve.
                self.get_runtime().spawn_blocking(move || {
                    state.discard_pages(node);
                    reply.written(count);
                });
            }
            Ok((_, count)) => reply.written(count),
            Err(error) => reply.error(self.handle_data_error(&error.into())),
        }
    }

    /// Without `offset`, it appends. It returns the start offset and the byte count. After a concurrent append of
    /// another mount, that offset is too high.
    fn write_object(
        &self,
        file: &Arc<DataFile>,
        object: &Arc<File>,
        offset: Option<u64>,
        data: &[u8],
    ) -> io::Result<(u64, u32)> {
        let result = match offset {
            Some(offset) => {
                object.write_at(data, offset).map(|count| (count, offset + count as u64))
            }
            None => pwritev2(object, &[IoSlice::new(data)], 0, ReadWriteFlags::APPEND)
                .map_err(io::Error::from)
                .and_then(|count| Ok((count, object.metadata()?.len()))),
        };
        // After a failure too, only a report shows whether a new object belongs to a freed file.
        let (count, end_offset) = *result.as_ref().unwrap_or(&(0, 0));
        self.record_write(file, object, end_offset, count as u64);
        result.map(|_| (end_offset.saturating_sub(count as u64), count as u32))
    }

    /// Makes the next write to `node` with `FOPEN_DIRECT_IO` look for `security.capability` again.
    pub fn reset_capability_check(&self, node: INodeNo) {
        if let Some(file) = self.find_data_file(node) {
            file.lock_state().capability_check_ctime = None;
        }
    }

    /// The writer may not be the owner, so root does it.
    async fn clear_set_id_bits(&self, node: INodeNo) -> Result<(), DataError> {
        if self.has_set_id_bits(&self.get_root_client(), node).await? {
            let (inode, changes) = (crate::convert::to_inode(node), AttributeChanges::default());
            let operation =
                Operation::RemoveCapability { inode, changes, is_open: true, is_chown: true };
            ignore_missing(self.get_root_client().execute(operation).await)?;
        }
        Ok(())
    }

    pub fn serve_fallocate(
        &self,
        request: &Request,
        node: INodeNo,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        if self.has_doubtful_locks(node) {
            return reply.error(fuser::Errno::EIO);
        }
        let (state, file) =
            (self.clone(), self.get_data_file(node).expect("the mount has a data directory"));
        let (is_root, thread) = (request.uid() == Some(0), request.into());
        let task = async move {
            // The kernel leaves setuid and setgid to the filesystem, without reporting `CAP_FSETID`.
            let root = state.get_root_client();
            if !is_root || state.get_restricted_truncation_client(&root, thread, false)?.is_some() {
                state.clear_set_id_bits(node).await?;
            }
            let object = state.prepare_object(&file, false).await?;
            let allocate = move || {
                let flags = rustix::fs::FallocateFlags::from_bits_retain(mode.bits() as u32);
                let result = fallocate(&object, flags, offset, length);
                let grows = result.is_ok() && !mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE);
                let (end_offset, byte_count) =
                    if grows { (offset + length, length) } else { (0, 0) };
                state.record_write(&file, &object, end_offset, byte_count);
                Ok(result?)
            };
            Ok(run_blocking(allocate).await?)
        };
        self.spawn_data_request(request, reply, task, |reply, ()| reply.ok());
    }

    /// Returns `reply` if the file has no object.
    pub fn serve_lseek(
        &self,
        node: INodeNo,
        offset: u64,
        whence: Whence,
        reply: ReplyLseek,
    ) -> Option<ReplyLseek> {
        let object = self.get_data_file(node).and_then(|file| file.find_object().transpose());
        let Some(object) = object else { return Some(reply) };
        let position =
            if whence == Whence::Hole { SeekFrom::Hole(offset) } else { SeekFrom::Data(offset) };
        match object.and_then(|object| Ok(seek(&object, position)?)) {
            Ok(offset) => reply.offset(offset),
            Err(error) => reply.error(self.handle_data_error(&error.into())),
        }
        None
    }

    /// Replies once the size of all completed writes to `node` is saved. Until then it keeps `guard`.
    pub fn serve_release(
        &self,
        request: &Request,
        node: INodeNo,
        guard: impl Send + 'static,
        reply: ReplyEmpty,
    ) {
        if !self.has_unreported_writes(node) {
            drop(guard);
            return reply.ok();
        }
        let state = self.clone();
        let task = async move {
            let _guard = guard;
            state.report_size(node).await
        };
        self.spawn_data_request(request, reply, task, |reply, ()| reply.ok());
    }

    pub fn has_unreported_writes(&self, node: INodeNo) -> bool {
        self.find_data_file(node).is_some_and(|file| file.lock_state().has_unreported_writes())
    }

    /// Returns once the size of all completed writes to `node` is saved.
    pub async fn report_size(&self, node: INodeNo) -> Result<(), DataError> {
        let file =
            self.find_data_file(node).filter(|file| file.lock_state().has_unreported_writes());
        let (Some(file), state) = (file, self.clone()) else { return Ok(()) };
        self.run_data_task(async move { state.report_writes(&file).await }).await
    }

    /// Like [`Self::report_size`], for a close of `handle`. A quota fails only that of a writer.
    pub async fn report_before_close(
        &self,
        node: INodeNo,
        handle: FileHandle,
    ) -> Result<(), DataError> {
        let is_read_only =
            self.lock_tables().data_users.get(&handle).is_some_and(|user| user.is_read_only);
        match self.report_size(node).await {
            Err(DataError::Service(Error::Errno(flushline_client::Errno::EDQUOT)))
                if is_read_only =>
            {
                Ok(())
            }
            result => result,
        }
    }

    pub fn serve_fsync(&self, request: &Request, node: INodeNo, reply: ReplyEmpty) {
        let (Some(file), state) = (self.find_data_file(node), self.clone()) else {
            return reply.ok();
        };
        let task = async move { state.sync_data(file).await };
        self.spawn_data_request(request, reply, task, |reply, ()| reply.ok());
    }

    /// Returns once the contents and the size of all completed writes to `file` are durable.
    async fn sync_data(&self, file: Arc<DataFile>) -> Result<(), DataError> {
        let synced = Arc::clone(&file);
        run_blocking(move || sync_object(&synced)).await?;
        self.report_writes(&file).await
    }
}

/// Leaves the errors of the service to [`MountState::spawn_request`].
pub(crate) async fn split_io_error<T>(
    operation: impl Future<Output = Result<T, DataError>>,
) -> Result<io::Result<T>, Error> {
    match operation.await {
        Ok(value) => Ok(Ok(value)),
        Err(DataError::Io(error)) => Ok(Err(error)),
        Err(DataError::Service(error)) => Err(error),
    }
}

/// Returns `None` if `file` has no object, and otherwise the number of bytes before its end.
fn read_object(file: &DataFile, offset: u64, buffer: &mut [u8]) -> io::Result<Option<usize>> {
    let Some(object) = file.find_object()? else { return Ok(None) };
    let mut count = 0;
    while count < buffer.len() {
        match object.read_at(&mut buffer[count..], offset + count as u64)? {
            0 => break,
            read_count => count += read_count,
        }
    }
    Ok(Some(count))
}

/// The service has the times, so the object needs only its data and its name.
fn sync_object(file: &DataFile) -> io::Result<()> {
    let Some(object) = file.find_object()? else { return Ok(()) };
    object.sync_data()?;
    if !file.lock_state().is_name_synced {
        file.directory.sync_name(file.inode)?;
        file.lock_state().is_name_synced = true;
    }
    Ok(())
}
