//! `write`, and the writeback of shared mappings.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use flushline_client::FileTime;
use fuser::{FileHandle, INodeNo, OpenFlags, ReplyWrite, Request, WriteFlags};

use super::appends::{Placement, WritePosition, WrittenRange};
use super::object::Object;
use super::reports::ExcessCause;
use super::{DataError, DataFile};
use crate::file_locks::ObjectPermit;
use crate::operations::attributes::SET_ID_BITS;
use crate::state::MountState;

/// The way of the bytes through the kernel.
#[derive(Clone, Copy, PartialEq, Eq)]
enum WriteMode {
    /// The page cache has them. The writer may hold the lock of the last page until the reply.
    Cached,
    /// The descriptor has `FOPEN_DIRECT_IO`.
    Direct,
    /// They are those of a shared mapping.
    Writeback,
}

/// A write request without its bytes.
#[derive(Clone)]
struct Write {
    file: Arc<DataFile>,
    permit: ObjectPermit,
    handle: FileHandle,
    mode: WriteMode,
    position: WritePosition,
    /// Whether the caller lacks `CAP_FSETID`.
    is_unprivileged: bool,
    clears_set_id: bool,
    /// The file's ctime, if it may have got a `security.capability` that the kernel does not remove.
    capability_check_ctime: Option<FileTime>,
    must_sync: bool,
}

impl Write {
    /// Returns the offset from which cached pages are outdated after `written`.
    fn find_outdated_pages(&self, written: WrittenRange) -> Option<u64> {
        // Before Linux 6.6 a direct write drops no page, and later only those at `kernel_offset`.
        let kernel_offset = self.position.kernel_offset;
        let may_outdate = self.mode == WriteMode::Direct || written.offset != kernel_offset;
        let offset = written.offset.min(kernel_offset);
        (may_outdate && self.file.lock_state().kernel_cache.may_have_pages_from(offset))
            .then_some(offset)
    }
}

impl MountState {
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
        let permit = self.begin_object_change(request.request_id(), node);
        let file = self.get_data_file(node).expect("the mount has a data directory");
        let last = self.update_node(node, |node| node.last_attributes);
        let (file_mode, size, ctime) =
            last.map(|last| (last.mode, last.size, last.ctime)).unwrap_or_default();
        let mode = if write_flags.contains(WriteFlags::FUSE_WRITE_CACHE) {
            WriteMode::Writeback
        } else if self.lock_tables().data_users.get(&handle).is_some_and(|user| user.is_direct) {
            WriteMode::Direct
        } else {
            file.lock_state().kernel_cache.record_fill(offset + data.len() as u64);
            WriteMode::Cached
        };
        let (is_new, may_exceed_quota, checked_ctime) = {
            let state = file.lock_state();
            (state.is_new && size == 0, state.may_exceed_quota, state.capability_check_ctime)
        };
        // With `FOPEN_DIRECT_IO` the kernel neither removes `security.capability` nor sends an fsync for `O_DSYNC`.
        let is_direct = mode == WriteMode::Direct;
        let is_unprivileged = write_flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID);
        let write = Write {
            file,
            permit,
            handle,
            mode,
            position: WritePosition {
                thread: request.into(),
                kernel_offset: offset,
                has_append_flag: flags.0 & libc::O_APPEND != 0,
            },
            is_unprivileged,
            clears_set_id: is_unprivileged && file_mode & SET_ID_BITS != 0,
            capability_check_ctime: Some(ctime)
                .filter(|&it| is_direct && checked_ctime != Some(it)),
            must_sync: is_direct && flags.0 & libc::O_DSYNC != 0,
        };
        let is_prepared = !may_exceed_quota
            && !write.clears_set_id
            && write.capability_check_ctime.is_none()
            && write.permit.is_confirmed()
            && (is_new || write.file.get_open_object().is_some());
        let placement = match mode {
            WriteMode::Writeback => Some(Placement::KernelOffset),
            _ => write.file.find_placement(write.position, data),
        };
        let (state, sent) = (self.clone(), write.clone());
        let result = if let Some(Placement::Written(written)) = placement {
            Ok(written)
        } else if let Some(placement) = placement.as_ref().filter(|_| is_prepared)
            && let Some(_guard) = self.get_receivers().try_begin_blocking()
        {
            // The usual write needs neither a copy of its bytes nor another thread.
            let object = write.file.get_open_object();
            let object = object.map_or_else(|| write.file.create_object(0), Ok);
            object.and_then(|object| self.write_object(&write, &object, placement, data))
        } else {
            let data = Bytes::copy_from_slice(data);
            let task = async move { state.run_write(write, is_new, placement, data).await };
            return self.spawn_write(request, sent, task, reply);
        };
        match result {
            Ok(written) if !write.must_sync && write.find_outdated_pages(written).is_none() => {
                self.send_written(&write, written, reply);
            }
            result => {
                let task = async move { state.finish_write(&write, result?).await };
                self.spawn_write(request, sent, task, reply);
            }
        }
    }

    fn spawn_write(
        &self,
        request: &Request,
        write: Write,
        task: impl Future<Output = Result<WrittenRange, DataError>> + Send + 'static,
        reply: ReplyWrite,
    ) {
        let (state, file, mode) = (self.clone(), Arc::clone(&write.file), write.mode);
        let sender = self.clone();
        let task = async move {
            task.await.inspect_err(|error| {
                if mode == WriteMode::Writeback {
                    let errno = state.handle_data_error(error).code();
                    file.lock_state().errors.record_mapping_error(errno);
                }
            })
        };
        self.spawn_data_request(request, reply, task, move |reply, written| {
            sender.send_written(&write, written, reply);
        });
    }

    async fn run_write(
        &self,
        write: Write,
        is_new: bool,
        placement: Option<Placement>,
        data: Bytes,
    ) -> Result<WrittenRange, DataError> {
        let (file, node) = (&write.file, write.file.get_node());
        let placement = match placement {
            Some(placement) => placement,
            None => self.inspect_placement(file, write.position, data.clone()).await,
        };
        write.permit.wait_until_confirmed().await?;
        if file.lock_state().may_exceed_quota {
            let count = &mut *file.truncation_count.lock().await;
            self.reconcile_size(file, count, None, ExcessCause::Unknown).await?;
        }
        if write.clears_set_id {
            self.clear_set_id_bits(node).await?;
        }
        if write.capability_check_ctime.is_some() {
            self.remove_capability(node).await?;
            file.lock_state().capability_check_ctime = write.capability_check_ctime;
        }
        let object = if is_new { None } else { Some(self.prepare_object(file, false).await?) };
        let (state, request) = (self.clone(), write.clone());
        let write_data = move || {
            let object = object.map_or_else(|| request.file.create_object(0), Ok)?;
            state.write_object(&request, &object, &placement, &data)
        };
        let written = self.run_blocking(write_data).await?;
        self.finish_write(&write, written).await
    }

    fn write_object(
        &self,
        write: &Write,
        object: &Object,
        placement: &Placement,
        data: &[u8],
    ) -> io::Result<WrittenRange> {
        let (file, permit, offset) = (&write.file, &write.permit, write.position.kernel_offset);
        let result = match placement {
            Placement::Written(written) => return Ok(*written),
            Placement::End => object.append(permit, data),
            Placement::WholeCall(bytes) => object.append(permit, bytes),
            // The kernel ignores the byte count in the reply.
            Placement::KernelOffset if write.mode == WriteMode::Writeback => {
                object.write_all_at(permit, offset, data).map(|()| (offset, data.len()))
            }
            Placement::KernelOffset => {
                object.write_at(permit, offset, data).map(|count| (offset, count))
            }
        };
        if write.mode != WriteMode::Writeback {
            file.lock_state().privileges.record_write(write.is_unprivileged);
        }
        // After a failure too, only a report shows whether a new object belongs to a freed file.
        self.record_write(file, result.as_ref().map_or(0, |(_, count)| *count as u64));
        let (offset, byte_count) = result?;
        {
            let mut state = file.lock_state();
            state.length = state.length.max(offset + byte_count as u64);
        }
        if object.is_transient {
            // No descriptor would remain to get the error of its writeback.
            file.record_errors(|| object.sync())?;
        }
        let written = WrittenRange { offset, byte_count };
        Ok(match placement {
            Placement::WholeCall(bytes) => {
                file.record_whole_call(write.position, data.len(), bytes, written)
            }
            _ => written,
        })
    }

    async fn finish_write(
        &self,
        write: &Write,
        written: WrittenRange,
    ) -> Result<WrittenRange, DataError> {
        if let Some(offset) = write.find_outdated_pages(written)
            && write.mode == WriteMode::Direct
        {
            self.discard_written_pages(&write.file, offset).await?;
        }
        if write.must_sync {
            self.sync_data(&write.file, write.handle).await?;
        }
        Ok(written)
    }

    fn send_written(&self, write: &Write, written: WrittenRange, reply: ReplyWrite) {
        if write.mode != WriteMode::Writeback {
            let end_offset = write.position.kernel_offset + written.byte_count as u64;
            write.file.lock_state().kernel_cache.record_extension(end_offset);
        }
        reply.written(written.byte_count as u32);
        // A discard waits for the lock of the last page, so it can only follow the reply.
        if write.mode == WriteMode::Cached
            && let Some(offset) = write.find_outdated_pages(written)
        {
            let (state, node) = (self.clone(), write.file.get_node());
            self.get_runtime().spawn(async move { state.evict_pages(node, offset).await });
        }
    }
}
