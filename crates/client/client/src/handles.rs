//! Server state that is released on drop: open files and subscriptions.

use flushline_client_core::{AUTOMATIC_ID, WatchEvent};
use flushline_protocol::{
    Attributes, Durability, Errno, FileKind, InodeId, Name, Operation, Sequence, Success,
};
use futures_util::future::{OptionFuture, join};
use tokio::sync::broadcast;
use tokio::sync::broadcast::error::RecvError;

use crate::executor::spawn_inline;
use crate::io_thread::Command;
use crate::operations::execute_typed;
use crate::{Client, Error, Mutation, Result, spawn_detached};

/// A watcher that falls further behind gets [`WatchEvent::Gap`] instead of the oldest events.
pub const MAX_QUEUED_WATCH_EVENTS: usize = 16_384;

/// Keeps an inode alive after its last link is removed, across failovers too. Dropping it closes
/// it in the background.
pub struct OpenFile {
    /// `None` once the file is closed.
    client: Option<Client>,
    inode: InodeId,
    handle: Sequence,
}

/// A subscription to the saved changes of one directory. It is renewed after a failover.
pub struct Watcher {
    client: Client,
    directory: InodeId,
    events: broadcast::Receiver<WatchEvent>,
}

/// Open files and subscriptions.
impl Client {
    /// `access` is a mask of 4 (read), 2 (write) and 1 (execute).
    pub async fn open(&self, inode: InodeId, access: u8) -> Result<Mutation<OpenFile>> {
        let client = self.clone();
        // A task of its own closes the handle if the caller drops this future.
        spawn_inline(async move {
            let operation = Operation::Open { inode, access };
            Ok(execute_typed!(client, operation, Success::Opened { handle } => {
                OpenFile { client: Some(client.leave_scope()), inode, handle }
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
        let client = self.clone();
        spawn_inline(async move {
            let shard = parent.find_stripe(&name).shard();
            let known_id = client.call_io_thread(|sender| Command::TakeId(shard, sender)).await?;
            let (id, kind) = (known_id.unwrap_or(AUTOMATIC_ID), FileKind::File);
            let create = Operation::Create { parent, name, id, kind, mode, device: 0 };
            let open = OptionFuture::from(known_id.map(|id| client.open(id, 0)));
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
        let (sender, events) = broadcast::channel(MAX_QUEUED_WATCH_EVENTS);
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
        Ok(execute_typed!(client, self.build_close(), Success::Done => ()))
    }

    fn build_close(&self) -> Operation {
        Operation::Close { inode: self.inode, handle: self.handle }
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        if let Some(client) = self.client.take() {
            let operation = self.build_close();
            spawn_detached(async move { client.execute(operation).await });
        }
    }
}

impl Watcher {
    /// Waits for the next event. Nothing follows [`WatchEvent::Ended`].
    pub async fn receive_event(&mut self) -> Result<WatchEvent> {
        match self.events.recv().await {
            Ok(event) => Ok(event),
            Err(RecvError::Lagged(_)) => Ok(WatchEvent::Gap),
            Err(RecvError::Closed) => Err(self.client.get_stop_error()),
        }
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        let (client, directory) = (self.client.clone(), self.directory);
        spawn_detached(async move { client.execute(Operation::Unwatch { directory }).await });
    }
}
