//! Server state that is released on drop: open files and subscriptions.

use std::collections::BTreeMap;

use bytes::Bytes;
use flushline_client_core::{AUTOMATIC_ID, CachedClose, WatchEvent};
use flushline_protocol::{
    Attributes, Durability, Errno, InodeId, Name, Operation, Sequence, Success,
};
use futures_util::future::{OptionFuture, join};

use crate::data::build_create;
use crate::event_queue::{EventReceiver, create_event_queue};
use crate::executor::spawn_inline;
use crate::io_thread::Command;
use crate::operations::execute_typed;
use crate::{Client, Error, Mutation, Result, spawn_detached};

/// Keeps an inode alive after its last link is removed, across failovers too. Dropping it closes
/// it in the background.
pub struct OpenFile {
    /// `None` once the file is closed.
    client: Option<Client>,
    inode: InodeId,
    /// `None` if the open was answered under a lease.
    handle: Option<Sequence>,
}

/// A subscription to the saved changes of one directory. It is renewed after a failover.
pub struct Watcher {
    client: Client,
    directory: InodeId,
    events: EventReceiver,
}

/// Open files and subscriptions.
impl Client {
    /// `access` is a mask of 4 (read), 2 (write) and 1 (execute).
    pub async fn open(&self, inode: InodeId, access: u8) -> Result<Mutation<OpenFile>> {
        self.check_write_access(&Operation::Open { inode, access })?;
        let client = self.with_mutation_scope();
        let mut result = client.open_cached_file(inode, access);
        // A read is cheaper than the two mutations of a handle.
        if result.is_none() && self.can_lease_existence(inode) {
            client.submit_call(self.build_call(Operation::GetPermissions { inode })).await?;
            result = self.open_cached_file(inode, access);
        }
        match result {
            Some(result) => result,
            None => client.open_with_handle(inode, access).await,
        }
    }

    fn open_cached_file(&self, inode: InodeId, access: u8) -> Option<Result<Mutation<OpenFile>>> {
        let result = self.read_cache(&self.build_call(Operation::Open { inode, access }))?;
        Some(result.map_err(Error::from).map(|_| {
            let file = OpenFile { client: Some(self.leave_scope()), inode, handle: None };
            Mutation { value: file, is_saved: true }
        }))
    }

    pub(crate) async fn open_with_handle(
        &self,
        inode: InodeId,
        access: u8,
    ) -> Result<Mutation<OpenFile>> {
        let client = self.clone();
        // A task of its own closes the handle if the caller drops this future.
        spawn_inline(async move {
            let operation = Operation::Open { inode, access };
            Ok(execute_typed!(client, operation, Success::Opened { handle } => {
                OpenFile { client: Some(client.leave_scope()), inode, handle: Some(handle) }
            }))
        })
        .await
    }

    /// Like [`create`](Self::create) and then [`open`](Self::open), but usually with one flush for both. The
    /// creator may open a file of any mode. If only the open fails, the file exists and the inner result says why.
    pub async fn create_and_open(
        &self,
        parent: InodeId,
        name: Name,
        mode: u16,
    ) -> Result<(Mutation<Attributes>, Result<Mutation<OpenFile>>)> {
        self.create_and_open_with_xattrs(parent, name, mode, BTreeMap::new()).await
    }

    /// Like [`create_and_open`](Self::create_and_open), for a file that has `xattrs` from the start.
    pub async fn create_and_open_with_xattrs(
        &self,
        parent: InodeId,
        name: Name,
        mode: u16,
        xattrs: BTreeMap<Bytes, Bytes>,
    ) -> Result<(Mutation<Attributes>, Result<Mutation<OpenFile>>)> {
        if self.access().is_read_only {
            return Err(Error::ReadOnly);
        }
        self.run_mutation(|client| async move {
            let shard = parent.find_stripe(&name).shard();
            let known_id = match client.leases_new_files() {
                true => None,
                false => client.call_io_thread(|sender| Command::TakeId(shard, sender)).await?,
            };
            let create = build_create(parent, name, known_id.unwrap_or(AUTOMATIC_ID), mode, xattrs);
            let open = OptionFuture::from(known_id.map(|id| client.open_with_handle(id, 0)));
            let (created, opened) = join(client.execute_for_attributes(create), open).await;
            let created = created?;
            match opened {
                // The open may have overtaken the create.
                None | Some(Err(Error::Errno(Errno::ENOENT))) => {
                    Ok((created, client.open(created.value.id, 0).await))
                }
                Some(opened) => Ok((created, opened)),
            }
        })
        .await
    }

    /// Subscribes to `directory`. Each change after the return gives an event or is part of a gap.
    /// An eviction of this session ends the watcher.
    pub async fn watch(&self, directory: InodeId) -> Result<Watcher> {
        // Only a request of this session waits for its provisional mutations, such as the mkdir.
        self.get_permissions(directory.to_directory()).await?;
        let (sender, events) = create_event_queue();
        // A session has one subscription per directory, so each watcher gets its own.
        let client = self.open_watch_session(sender);
        let watcher = Watcher { client, directory, events };
        watcher.client.execute(Operation::Watch { directory }).await?;
        Ok(watcher)
    }
}

impl OpenFile {
    pub fn inode(&self) -> InodeId {
        self.inode
    }

    pub(crate) fn get_handle(&self) -> Option<Sequence> {
        self.handle
    }

    /// Whether the file's session has stopped, so that nothing renews its handle.
    pub fn is_stopped(&self) -> bool {
        self.client.as_ref().is_some_and(Client::is_stopped)
    }

    /// Sets the `durability` of the close, which is otherwise that of the open.
    pub fn with_durability(mut self, durability: Durability) -> Self {
        self.client = self.client.as_ref().map(|client| client.with_durability(durability));
        self
    }

    /// After an error the client closes the file in the background, as soon as its shard is available.
    pub async fn close(mut self) -> Result<Mutation<()>> {
        let client = self.client.take().expect("only close and drop take the client");
        let close = self.start_close(&client);
        client.finish_close(self.inode, close).await
    }

    fn start_close(&self, client: &Client) -> CachedClose {
        self.handle.map_or_else(|| client.close_cached_file(self.inode), CachedClose::Handle)
    }
}

impl Client {
    async fn finish_close(self, inode: InodeId, close: CachedClose) -> Result<Mutation<()>> {
        match close {
            CachedClose::Finished => {}
            CachedClose::Handle(handle) => {
                return Ok(
                    execute_typed!(self, Operation::Close { inode, handle }, Success::Done => ()),
                );
            }
            CachedClose::Pending => {
                self.call_io_thread(|sender| Command::AwaitClose(inode, sender)).await??
            }
        }
        Ok(Mutation { value: (), is_saved: true })
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        if let Some(client) = self.client.take()
            && let close = self.start_close(&client)
            && close != CachedClose::Finished
        {
            spawn_detached(client.finish_close(self.inode, close));
        }
    }
}

impl Watcher {
    /// Waits for the next event. Nothing follows [`WatchEvent::Ended`].
    pub async fn receive_event(&mut self) -> Result<WatchEvent> {
        self.events.receive_event().await.ok_or_else(|| self.client.get_stop_error())
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        let (client, directory) = (self.client.clone(), self.directory);
        spawn_detached(async move { client.execute(Operation::Unwatch { directory }).await });
    }
}
