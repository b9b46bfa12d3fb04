//! Truncation, `fallocate` and the creation of objects.
//!
//! Whatever the service can refuse precedes the change of the object, so no change is ever undone.

use std::io;
use std::sync::Arc;
use std::time::SystemTime;

use flushline_client::{
    Attributes, Errno, Error, Failure, FileTime, LAYOUT_XATTR, Operation, QuotaId, SizeReport,
    XattrMode, to_file_time,
};
use fuser::{INodeNo, ReplyEmpty, Request};
use futures_util::future::try_join_all;
use rustix::fs::FallocateFlags;

use super::object::Object;
use super::reports::ExcessCause;
use super::{DataError, DataFile};
use crate::file_locks::ObjectPermit;
use crate::state::{MountState, ignore_missing};

/// For a call that must succeed although a quota refuses earlier writes, such as a truncation that discards them.
pub(super) fn ignore_quota<T: Default>(result: Result<T, DataError>) -> Result<T, DataError> {
    match result {
        Err(DataError::Service(Error::Errno(Errno::EDQUOT))) => Ok(T::default()),
        result => result,
    }
}

/// `EAGAIN` says that a call had no effect, which is wrong after its first step.
fn to_unknown_outcome(error: DataError) -> DataError {
    match error {
        DataError::Service(error) if error.to_posix().1 == libc::EAGAIN => {
            Error::from(Failure::TimedOut).into()
        }
        error => error,
    }
}

impl MountState {
    /// Returns the object of `file`, and creates it if the file is a hole. Only with `discards_data` does it
    /// replace a lost one.
    pub(super) async fn prepare_object(
        &self,
        file: &Arc<DataFile>,
        discards_data: bool,
    ) -> Result<Arc<Object>, DataError> {
        let found = Arc::clone(file);
        if let Some(object) = self.run_short_call(move || found.find_object()).await? {
            return Ok(object);
        }
        let mut attributes = self.fetch_attributes(file.get_node()).await?;
        if attributes.block_count() == 0 || discards_data {
            // From now on, only a mount that has an object changes the size.
            self.claim_layout(file).await?;
            attributes = self.fetch_attributes(file.get_node()).await?;
        }
        if attributes.block_count() > 0 && !discards_data {
            let file = Arc::clone(file);
            return Ok(self.run_blocking(move || file.require_object()).await?);
        }
        let (file, length) = (Arc::clone(file), if discards_data { 0 } else { attributes.size });
        Ok(self.run_blocking(move || file.create_object(length)).await?)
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

    /// Sets the length of the object of `node`, and runs `setattr`, which must truncate the file. The caller must
    /// have the permission. It returns `None` if the kernel must resolve the path again.
    pub async fn truncate_data(
        &self,
        node: INodeNo,
        size: u64,
        permit: ObjectPermit,
        setattr: impl Future<Output = Result<Option<Attributes>, Error>>,
    ) -> Result<Option<Attributes>, DataError> {
        let Some(file) = self.get_data_file(node) else { return Ok(setattr.await?) };
        // The kernel opens nothing for `truncate(2)`, so only `setattr` would be refused.
        if self.get_root_client().access().is_read_only {
            return Err(Error::ReadOnly.into());
        }
        let _user = file.add_user();
        // A later report would replace the mtime.
        ignore_quota(self.report_writes(&file).await)?;
        let count = &mut *file.truncation_count.lock().await;
        let preparation = async {
            permit.wait_until_confirmed().await?;
            let object = self.prepare_object(&file, size == 0).await?;
            Ok((object, self.fetch_attributes(node).await?))
        };
        let (object, saved) = match preparation.await {
            Err(DataError::Service(Error::Errno(Errno::ENOENT))) => return Ok(None),
            result => result?,
        };
        // This covers a failure or an abort between the steps.
        self.record_size_mismatch(&file, saved.ctime);
        let resize = self.resize_object(&file, object, size, permit.clone());
        let truncated = if size > saved.size || size < saved.size && saved.block_count() == 0 {
            let Some(truncated) = setattr.await? else { return Ok(None) };
            *count += 1;
            let finish = async {
                let old_length = match resize.await {
                    Ok(old_length) => old_length,
                    Err(error) => {
                        self.reconcile_size(&file, count, None, ExcessCause::OwnChange).await?;
                        return Err(error.into());
                    }
                };
                if old_length > size {
                    // A writer may have measured `old_length` with the new count.
                    self.save_length(&file, count, size).await?;
                }
                self.finish_truncation(&file, count, truncated, None).await
            };
            finish.await
        } else {
            resize.await?;
            let finish = async {
                let Some(truncated) = setattr.await? else { return Ok(None) };
                *count += 1;
                self.finish_truncation(&file, count, truncated, Some(truncated)).await
            };
            finish.await
        };
        truncated.map_err(to_unknown_outcome)
    }

    /// Returns the previous length. Bytes that it has removed do not return after a power loss.
    async fn resize_object(
        &self,
        file: &Arc<DataFile>,
        object: Arc<Object>,
        size: u64,
        permit: ObjectPermit,
    ) -> io::Result<u64> {
        let file = Arc::clone(file);
        self.run_blocking(move || {
            let old_length = object.set_length(&permit, size)?;
            file.lock_state().writes.allocation_end = 0;
            if old_length > size {
                file.record_errors(|| object.sync())?;
            }
            Ok(old_length)
        })
        .await
    }

    /// Other mounts may have written or truncated between the two steps. Their calls then count as later.
    async fn finish_truncation(
        &self,
        file: &Arc<DataFile>,
        count: &mut u64,
        truncated: Attributes,
        saved: Option<Attributes>,
    ) -> Result<Option<Attributes>, DataError> {
        if truncated.link_count > 0 {
            file.lock_state().may_be_orphan = false;
        } else {
            // Only a report shows whether the file is freed.
            self.record_write(file, 0);
        }
        let result = self.reconcile_size(file, count, saved, ExcessCause::OwnChange).await;
        let Some(Attributes { size, device, mtime, ctime, .. }) = ignore_quota(result)? else {
            return Ok(Some(truncated));
        };
        file.lock_state().size_mismatch = None;
        Ok(Some(Attributes { size, device, mtime, ctime, ..truncated }))
    }

    pub fn serve_fallocate(
        &self,
        request: &Request,
        node: INodeNo,
        offset: u64,
        length: u64,
        mode: fuser::FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let permit = self.begin_object_change(request.request_id(), node);
        let (state, file) =
            (self.clone(), self.get_data_file(node).expect("the mount has a data directory"));
        let (is_root, thread) = (request.uid() == Some(0), request.into());
        let flags = FallocateFlags::from_bits_retain(mode.bits() as u32);
        let allocated = Arc::clone(&file);
        let task = async move {
            permit.wait_until_confirmed().await?;
            // The kernel leaves setuid and setgid to the filesystem, without reporting `CAP_FSETID`.
            let root = state.get_root_client();
            if !is_root || state.get_restricted_truncation_client(&root, thread, false)?.is_some() {
                state.clear_set_id_bits(node).await?;
            }
            file.lock_state().privileges.record_write(false);
            state.allocate_data(&file, flags, offset, length, permit).await
        };
        self.spawn_data_request(request, reply, task, move |reply, ()| {
            if !flags.contains(FallocateFlags::KEEP_SIZE) {
                allocated.lock_state().kernel_cache.record_extension(offset + length);
            }
            reply.ok();
        });
    }

    async fn allocate_data(
        &self,
        file: &Arc<DataFile>,
        flags: FallocateFlags,
        offset: u64,
        length: u64,
        permit: ObjectPermit,
    ) -> Result<(), DataError> {
        let (object, end_offset) = (self.prepare_object(file, false).await?, offset + length);
        let is_allocation = !flags.contains(FallocateFlags::PUNCH_HOLE);
        let is_beyond_end = is_allocation
            && self.measure_object(file).await?.is_some_and(|status| status.length < end_offset);
        let is_extension = is_beyond_end && !flags.contains(FallocateFlags::KEEP_SIZE);
        let count = &mut *file.truncation_count.lock().await;
        if is_extension {
            self.reserve_size(file, count, end_offset).await?;
        } else if is_beyond_end && self.has_byte_limit(file).await? {
            // A quota counts sizes, so nothing would limit this space.
            return Err(Error::from(Errno::EOPNOTSUPP).into());
        }
        let (state, allocated) = (self.clone(), Arc::clone(file));
        let allocate = move || {
            let result = object.allocate(&permit, flags, offset, length);
            if is_allocation && result.is_ok() {
                let writes = &mut allocated.lock_state().writes;
                writes.allocation_end = writes.allocation_end.max(end_offset);
            }
            // A call that fails can have allocated a part.
            state.record_write(&allocated, 0);
            result
        };
        let result = self.run_blocking(allocate).await;
        if is_extension && result.is_err() {
            let result = self.reconcile_size(file, count, None, ExcessCause::OwnChange).await;
            result.map_err(to_unknown_outcome)?;
        }
        Ok(result?)
    }

    /// Raises the saved size of `file` to at least `size`. Unlike a truncation, a report cannot lower it.
    async fn reserve_size(
        &self,
        file: &Arc<DataFile>,
        count: &mut u64,
        size: u64,
    ) -> Result<(), Error> {
        // This covers a failure or an abort before the object's step.
        self.record_size_mismatch(file, FileTime::default());
        loop {
            let (truncation_count, mtime) = (*count, to_file_time(SystemTime::now()));
            let report = SizeReport { truncation_count, size, block_count: 0, mtime };
            let result = self.get_root_client().report_size(file.inode, report).await;
            match ignore_missing(result)? {
                Some(result) if !result.is_applied => *count = result.truncation_count,
                _ => return Ok(()),
            }
        }
    }

    /// Whether a quota limits the bytes of the owner, the group or the project of `file`.
    async fn has_byte_limit(&self, file: &DataFile) -> Result<bool, Error> {
        let client = self.get_root_client();
        let Attributes { uid, gid, .. } = self.fetch_attributes(file.get_node()).await?;
        let project = ignore_missing(client.get_project(file.inode).await)?.flatten();
        let quotas = [QuotaId::User(uid), QuotaId::Group(gid)];
        let quotas = quotas.into_iter().chain(project.map(QuotaId::Project));
        let statuses = try_join_all(quotas.map(|quota| client.get_quota(quota))).await?;
        Ok(statuses.into_iter().filter_map(|it| it?.limits).any(|limits| limits.bytes.is_some()))
    }
}
