//! What the requests of a mount share: its session, nodes and open handles.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use flushline_client::{Attributes, Client, Credentials, Errno, Error, Failure, OpenFile};
use fuser::{FileHandle, INodeNo, Notifier, RequestId};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::runtime;

use crate::directory::DirectoryStream;
use crate::internal_calls::InternalThread;
use crate::lookup::RenameSource;
use crate::nodes::{Location, Node, NodeTable};
use crate::relocation::Relocation;
use crate::repeated_walks::RepeatedWalk;
use crate::requests::PendingRequest;
use crate::threads::{ThreadId, ThreadMap, ThreadStatus};

pub(crate) enum Handle {
    /// `None` if the service deleted the file before it was opened.
    File(#[expect(dead_code, reason = "dropping it closes the file")] Option<OpenFile>),
    Directory(Arc<tokio::sync::Mutex<DirectoryStream>>),
}

#[derive(Clone)]
pub(crate) struct MountState(Arc<Shared>);

struct Shared {
    mountpoint: PathBuf,
    cache_timeout: Duration,
    runtime: runtime::Handle,
    notifier: OnceLock<Notifier>,
    can_open_nodes: bool,
    client: Mutex<Client>,
    tables: Mutex<Tables>,
}

#[derive(Default)]
pub(crate) struct Tables {
    last_handle: u64,
    handles: FxHashMap<u64, Handle>,
    pub nodes: NodeTable,
    pub requests: FxHashMap<RequestId, PendingRequest>,
    pub internal_threads: FxHashMap<ThreadId, InternalThread>,
    pub in_doubt_directories: FxHashSet<INodeNo>,
    pub deferred_checks: ThreadMap<Vec<Relocation>>,
    /// A directory whose dentry the mount is still trying to move, and its new parent.
    pub refused_move: Option<(INodeNo, INodeNo)>,
    /// The threads that may have resolved a stale `..`, unless their next request is a rename.
    pub skipped_relocations: ThreadMap<()>,
    pub repeated_walks: ThreadMap<RepeatedWalk>,
    pub rename_sources: ThreadMap<RenameSource>,
    /// The threads whose last open got `ESTALE`.
    pub retried_opens: ThreadMap<()>,
}

impl MountState {
    pub fn new(
        client: Client,
        mountpoint: PathBuf,
        cache_timeout: Duration,
        runtime: runtime::Handle,
    ) -> Self {
        let (client, tables) = (Mutex::new(client), Mutex::default());
        Self(Arc::new(Shared {
            mountpoint,
            cache_timeout,
            runtime,
            notifier: OnceLock::new(),
            can_open_nodes: ThreadStatus::read_own().can_open_by_handle(),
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

    pub fn can_open_nodes(&self) -> bool {
        self.0.can_open_nodes
    }

    /// Works on threads outside the runtime too.
    pub fn sleep_for(&self, duration: Duration) -> tokio::time::Sleep {
        let _guard = self.0.runtime.enter();
        tokio::time::sleep(duration)
    }

    pub fn set_notifier(&self, notifier: Notifier) {
        assert!(self.0.notifier.set(notifier).is_ok(), "a mount has one FUSE session");
    }

    /// Makes a caching kernel send a getattr at its next permission check of `node`.
    pub fn expire_attributes(&self, node: INodeNo) {
        // It fails only if the kernel no longer has the node. A negative offset keeps the pages.
        _ = self.0.notifier.get().map(|notifier| notifier.inval_inode(node, -1, 0));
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

    pub fn get_symlink_target(&self, node: INodeNo) -> Option<Bytes> {
        self.lock_tables().nodes.get_node(node)?.symlink_target.clone()
    }

    /// Counts a reference to the node of `attributes`, which must then be sent to the kernel.
    pub fn add_entry(&self, location: Location, attributes: Attributes) -> Attributes {
        self.lock_tables().nodes.add_lookup(location, attributes);
        attributes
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
