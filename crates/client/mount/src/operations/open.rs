//! Opens files that other clients may create or delete at the same time.
//!
//! An open follows a lookup or a create, and the inode can be deleted in between. The open then
//! counts as having preceded the deletion. No other client can reach such a file, so it lives on
//! in this mount alone.

use std::sync::Arc;
use std::time::{Duration, Instant};

use flushline_client::{
    AttributeChanges, Attributes, Client, Errno, Error, FileKind, InodeId, LAYOUT_XATTR, OpenFile,
    ShardId,
};
use fuser::{FileHandle, INodeNo, OpenFlags, RequestId};
use futures_util::{StreamExt, stream};
use rustc_hash::FxHashMap;
use tokio::task::JoinHandle;

use crate::callers::threads::ThreadId;
use crate::convert::{to_inode, to_node, to_saved_attributes};
use crate::data::{DataError, PendingOpen, SizeUse};
use crate::kernel::Location;
use crate::operations::directory::DirectoryStream;
use crate::state::{Handle, MountState, ignore_missing};

/// The kernel's `__FMODE_EXEC`, which marks the open of `execve`.
const EXECUTE_FLAG: i32 = 0x20;

const OPEN_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const SESSION_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// For each shard.
const MAX_CONCURRENT_REOPENS: usize = 256;

pub(crate) struct CreatedFile {
    pub attributes: Attributes,
    pub handle: FileHandle,
    pub data: Option<PendingOpen>,
}

impl MountState {
    /// Returns `None` if the kernel must resolve the path again.
    pub async fn open_file(
        &self,
        client: &Client,
        thread: ThreadId,
        node: INodeNo,
        flags: OpenFlags,
    ) -> Result<Option<FileHandle>, Error> {
        let file = ignore_missing(client.open(to_inode(node), to_access_mask(flags)).await)?;
        if file.is_none() {
            // A replacement is preferable, because other clients can reach it.
            if self.lock_tables().kernel.begin_open_retry(thread) {
                return Ok(None);
            }
            if ignore_missing(self.update_deleted_inode(node, |_| {}).await)?.is_none() {
                return Ok(None);
            }
        }
        Ok(Some(self.finish_open(thread, file.map(|file| file.value))))
    }

    /// Counts the open or the release of a descriptor with `flags`.
    pub fn add_to_writer_count(&self, node: INodeNo, flags: OpenFlags, difference: i32) {
        if flags.0 & libc::O_ACCMODE != libc::O_RDONLY {
            _ = self.update_node(node, |node| {
                node.writer_count = node.writer_count.saturating_add_signed(difference);
            });
        }
    }

    /// The service has no handles of directories, so a listing checks the read permission.
    pub async fn open_directory(
        &self,
        client: &Client,
        node: INodeNo,
    ) -> Result<FileHandle, Error> {
        let client = if client.caller().uid == 0 { &self.switch_to_root(client) } else { client };
        if client.get_stated_caller().uid != 0 {
            ignore_missing(client.readdir(to_inode(node), None, 1).await)?;
        }
        let stream = DirectoryStream::new(to_inode(node), self.get_log_budget());
        Ok(self.insert_handle(Handle::Directory(Arc::new(stream.into()))))
    }

    /// Creates at most one file. Returns `None` if it created none, and the kernel must resolve
    /// the path again.
    pub async fn create_file(
        &self,
        client: &Client,
        request: RequestId,
        thread: ThreadId,
        location: Location,
        mode: u16,
        flags: OpenFlags,
    ) -> Result<Option<CreatedFile>, DataError> {
        let (parent, name) = (to_inode(location.parent), location.name.clone());
        loop {
            let layout = self
                .get_data_directory()
                .map(|directory| (LAYOUT_XATTR.into(), directory.layout()));
            let xattrs = layout.into_iter().collect();
            match client.create_and_open_with_xattrs(parent, name.clone(), mode, xattrs).await {
                Ok((created, file)) => {
                    let attributes = self.add_entry(location, created.value);
                    let node = to_node(attributes.id);
                    self.update_node(node, |node| node.creator = Some(thread))?;
                    let data = self.open_new_data(node);
                    let handle = self.finish_open(thread, None);
                    match file {
                        Ok(file) => self.attach_file(handle, Some(file.value)),
                        // The create is saved, so the call must succeed.
                        Err(error) => {
                            self.get_runtime().spawn(self.clone().retry_open(node, handle, error));
                        }
                    }
                    return Ok(Some(CreatedFile { attributes, handle, data }));
                }
                Err(Error::Errno(Errno::EEXIST)) if flags.0 & libc::O_EXCL == 0 => {}
                Err(error) => return Err(error.into()),
            }
            if self.lock_tables().kernel.begin_open_retry(thread) {
                return Ok(None);
            }
            // The kernel takes the file for a new one, so it neither checks access nor truncates.
            let request_time = Instant::now();
            let existing = ignore_missing(client.lookup_attributes(parent, name.clone()).await)?;
            let Some(mut attributes) = existing else { continue };
            if attributes.kind != FileKind::File {
                return Ok(None);
            }
            let file = ignore_missing(client.open(attributes.id, to_access_mask(flags)).await)?;
            let Some(file) = file else { continue };
            if flags.0 & libc::O_TRUNC != 0 {
                let (client, inode) = (client.clone(), attributes.id);
                self.check_truncation(&client, to_node(inode)).await?;
                let setattr = async move {
                    let changes = AttributeChanges { size: Some(0), ..AttributeChanges::default() };
                    Ok(Some(to_saved_attributes(client.setattr(inode, changes).await?).value))
                };
                let permit = self.begin_object_change(request, to_node(inode));
                let truncated = self.truncate_data(to_node(inode), 0, permit, setattr).await?;
                attributes = truncated.ok_or(Error::Errno(Errno::ENOENT))?;
            }
            let node = to_node(self.add_entry(location, attributes).id);
            let data = self.open_found_data(node).await;
            let attributes = self.add_object_status(attributes, request_time, SizeUse::Exact).await;
            let handle = self.finish_open(thread, Some(file.value));
            return Ok(Some(CreatedFile { attributes, handle, data }));
        }
    }

    /// Repeats the open of the new file `node`, which failed with `error`, until `handle` is released.
    async fn retry_open(self, node: INodeNo, handle: FileHandle, mut error: Error) {
        while !matches!(error, Error::Errno(Errno::ENOENT)) {
            self.handle_error(&error);
            tokio::time::sleep(OPEN_RETRY_INTERVAL).await;
            if !self.has_handle(handle) {
                return;
            }
            match self.get_root_client().open(to_inode(node), 0).await {
                Ok(file) => return self.attach_file(handle, Some(file.value)),
                Err(next_error) => error = next_error,
            }
        }
        self.prefetch_deleted_inode(node);
    }

    /// Opens the files of each session that stops again in a new one, before their handles expire.
    /// Each shard has its own task, so that a stopped one delays no files of another.
    pub async fn keep_files_open(self) {
        let mut tasks = FxHashMap::<ShardId, JoinHandle<()>>::default();
        loop {
            tokio::time::sleep(SESSION_POLL_INTERVAL).await;
            if self.get_root_client().is_stopped() {
                self.replace_session();
            }
            tasks.retain(|_, task| !task.is_finished());
            for (shard, files) in self.list_stopped_files() {
                tasks
                    .entry(shard)
                    .or_insert_with(|| tokio::spawn(self.clone().reopen_files(files)));
            }
        }
    }

    async fn reopen_files(self, files: Vec<(FileHandle, InodeId)>) {
        let (state, client) = (&self, &self.get_root_client());
        let reopen_file = |(handle, inode)| async move {
            let file = ignore_missing(client.open(inode, 0).await)?;
            state.attach_file(handle, file.map(|file| file.value));
            Ok(())
        };
        let reopens = stream::iter(files).map(reopen_file).buffer_unordered(MAX_CONCURRENT_REOPENS);
        let results: Vec<Result<(), Error>> = reopens.collect().await;
        // The next poll replaces a stopped session, once for all shards.
        if let Some(Err(error)) = results.into_iter().find(Result::is_err)
            && !client.is_stopped()
        {
            self.handle_error(&error);
        }
    }

    fn finish_open(&self, thread: ThreadId, file: Option<OpenFile>) -> FileHandle {
        self.lock_tables().kernel.finish_open(thread);
        self.insert_handle(Handle::File(file))
    }
}

pub(crate) fn to_access_mask(flags: OpenFlags) -> u8 {
    if flags.0 & EXECUTE_FLAG != 0 {
        return libc::X_OK as u8;
    }
    let is_read = flags.0 & libc::O_ACCMODE != libc::O_WRONLY;
    let is_write = flags.0 & (libc::O_ACCMODE | libc::O_TRUNC) != libc::O_RDONLY;
    u8::from(is_read) * libc::R_OK as u8 + u8::from(is_write) * libc::W_OK as u8
}
