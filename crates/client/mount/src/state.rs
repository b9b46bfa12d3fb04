//! What the requests of a mount share: its session, nodes and open handles.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use flushline_client::{Attributes, Client, Credentials, Errno, Error, Failure, InodeId, OpenFile};
use fuser::{FileHandle, INodeNo, RequestId};
use rustc_hash::FxHashMap;
use tokio::runtime;
use tokio::sync::Semaphore;

use crate::directory::DirectoryStream;
use crate::lookup::RenameSource;
use crate::nodes::{Location, Node, NodeTable};
use crate::prefetch::{LocalMutations, PrefetchedWalk};
use crate::relocation::Relocation;
use crate::requests::PendingRequest;
use crate::threads::{ThreadId, ThreadMap};

pub(crate) enum Handle {
    /// `None` if the service deleted the file before it was opened.
    File(#[expect(dead_code, reason = "dropping it closes the file")] Option<OpenFile>),
    Directory(Arc<tokio::sync::Mutex<DirectoryStream>>),
}

/// A counted reference to a node, which must be sent to the kernel.
pub(crate) struct Entry {
    pub node: INodeNo,
    pub attributes: Attributes,
}

#[derive(Clone)]
pub(crate) struct MountState(Arc<Shared>);

struct Shared {
    mountpoint: PathBuf,
    cache_timeout: Duration,
    runtime: runtime::Handle,
    /// A read of a caller's memory can wait for a page fault on this mount, so one of the threads that
    /// receive requests must stay free to serve that.
    memory_readers: Semaphore,
    client: Mutex<Client>,
    tables: Mutex<Tables>,
}

#[derive(Default)]
pub(crate) struct Tables {
    last_handle: u64,
    handles: FxHashMap<u64, Handle>,
    pub nodes: NodeTable,
    pub requests: FxHashMap<RequestId, PendingRequest>,
    pub relocations: FxHashMap<ThreadId, Relocation>,
    pub rename_sources: ThreadMap<RenameSource>,
    pub walks: ThreadMap<Box<PrefetchedWalk>>,
    pub mutations: LocalMutations,
    /// The two paths of each thread's latest rename or link, and the index of the one that it walks.
    pub path_addresses: ThreadMap<([u64; 2], usize)>,
    /// The threads whose last open got `ESTALE`.
    pub retried_opens: ThreadMap<()>,
}

impl MountState {
    pub fn new(
        client: Client,
        mountpoint: PathBuf,
        cache_timeout: Duration,
        runtime: runtime::Handle,
        thread_count: usize,
    ) -> Self {
        let memory_readers = Semaphore::new(thread_count - 1);
        let (client, tables) = (Mutex::new(client), Mutex::default());
        Self(Arc::new(Shared {
            mountpoint,
            cache_timeout,
            runtime,
            memory_readers,
            client,
            tables,
        }))
    }

    pub fn get_mountpoint(&self) -> &Path {
        &self.0.mountpoint
    }

    pub fn is_caching(&self) -> bool {
        !self.0.cache_timeout.is_zero()
    }

    pub fn get_runtime(&self) -> &runtime::Handle {
        &self.0.runtime
    }

    pub fn get_memory_readers(&self) -> &Semaphore {
        &self.0.memory_readers
    }

    pub fn get_client(&self, caller: Credentials) -> Client {
        lock_mutex(&self.0.client).with_caller(caller)
    }

    pub fn get_root_client(&self) -> Client {
        self.get_client(Credentials::default())
    }

    /// Logs a failure, replaces an evicted session, and returns the errno for the kernel.
    pub fn handle_error(&self, error: &Error) -> fuser::Errno {
        if !matches!(error, Error::Errno(_)) {
            tracing::warn!(%error, "a filesystem operation failed");
        }
        if matches!(error, Error::Failed(Failure::Evicted)) {
            let mut client = lock_mutex(&self.0.client);
            *client = client.open_session();
        }
        fuser::Errno::from_i32(error.to_posix().1)
    }

    pub fn lock_tables(&self) -> MutexGuard<'_, Tables> {
        lock_mutex(&self.0.tables)
    }

    pub fn get_inode(&self, node: INodeNo) -> InodeId {
        self.lock_tables().nodes.get_inode(node)
    }

    pub fn get_symlink_target(&self, node: INodeNo) -> Option<Bytes> {
        self.lock_tables().nodes.get_node(node)?.symlink_target.clone()
    }

    pub fn add_entry(&self, location: Location, attributes: Attributes) -> Entry {
        Entry { node: self.lock_tables().nodes.add_lookup(location, attributes), attributes }
    }

    /// Fails with `ENOENT` if the kernel does not refer to `node`.
    pub fn update_node<T>(
        &self,
        node: INodeNo,
        update: impl FnOnce(&mut Node) -> T,
    ) -> Result<T, Error> {
        Ok(self.lock_tables().nodes.get_node(node).map(update).ok_or(Errno::ENOENT)?)
    }

    pub fn insert_handle(&self, handle: Handle) -> FileHandle {
        let tables = &mut *self.lock_tables();
        tables.last_handle += 1;
        tables.handles.insert(tables.last_handle, handle);
        FileHandle(tables.last_handle)
    }

    pub fn get_directory(
        &self,
        handle: FileHandle,
    ) -> Result<Arc<tokio::sync::Mutex<DirectoryStream>>, Errno> {
        match self.lock_tables().handles.get(&handle.0) {
            Some(Handle::Directory(stream)) => Ok(Arc::clone(stream)),
            _ => Err(Errno::EBADF),
        }
    }

    pub fn remove_handle(&self, handle: FileHandle) -> Option<Handle> {
        self.lock_tables().handles.remove(&handle.0)
    }
}

pub(crate) fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no request panicked")
}

/// Turns `ENOENT` into `None`.
pub(crate) fn ignore_missing<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::Errno(Errno::ENOENT)) => Ok(None),
        result => result.map(Some),
    }
}
