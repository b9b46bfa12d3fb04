//! What the requests of a mount share: its session, nodes and open handles.

use std::os::fd::RawFd;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use flushline_client::{
    Attributes, Client, Credentials, Errno, Error, Failure, FileKind, InodeId, OpenFile, ShardId,
};
use fuser::{FileAttr, FileHandle, INodeNo, Notifier, RequestId};
use rustc_hash::FxHashMap;
use tokio::runtime;

use crate::MountOptions;
use crate::callers::OVERFLOW_ID;
use crate::callers::threads::{ThreadId, ThreadStatus};
use crate::convert::{PREFERRED_IO_BYTES, to_file_attr, to_node};
use crate::data::{DataDirectory, DataFile, DataUser};
use crate::file_locks::FileLocks;
use crate::internal::InternalThread;
use crate::internal::data_calls::DataCalls;
use crate::kernel::{Kernel, Location, Node};
use crate::mountpoint::Mountpoint;
use crate::operations::directory::DirectoryStream;
use crate::operations::name_log::{LogBudget, create_file_permits};
use crate::receivers::Receivers;
use crate::requests::{PendingRequest, REQUEST_CALLER, REQUEST_JOB};

pub(crate) enum Handle {
    /// `None` if the service deleted the file before it was opened or reopened, or has not opened it yet.
    File(Option<OpenFile>),
    Directory(Arc<tokio::sync::Mutex<DirectoryStream>>),
}

#[derive(Clone)]
pub(crate) struct MountState(Arc<Shared>);

struct Shared {
    options: MountOptions,
    runtime: runtime::Handle,
    receivers: Arc<Receivers>,
    session: OnceLock<(Notifier, Mountpoint, RawFd)>,
    /// One for each temporary file that the listings may have.
    log_budget: Arc<LogBudget>,
    can_open_nodes: bool,
    /// The tag of the mount's own process.
    job: flushline_client::JobTag,
    data_calls: DataCalls,
    file_locks: FileLocks,
    client: Mutex<Client>,
    has_root_squash: bool,
    is_fenced: AtomicBool,
    tables: Mutex<Tables>,
}

#[derive(Default)]
pub(crate) struct Tables {
    last_handle: u64,
    handles: FxHashMap<u64, Handle>,
    pub data_users: FxHashMap<FileHandle, DataUser>,
    /// The files whose saved size may be outdated, by their address.
    pub changed_files: FxHashMap<usize, Arc<DataFile>>,
    pub kernel: Kernel,
    pub requests: FxHashMap<RequestId, PendingRequest>,
    pub internal_threads: FxHashMap<ThreadId, InternalThread>,
    /// When the latest rename between directories ended.
    pub last_rename_time: Option<Instant>,
    /// The reply tokens of the lookups after which the kernel moves a dentry.
    pub moving_lookups: Vec<Weak<()>>,
}

impl MountState {
    pub fn new(
        client: Client,
        mountpoint: &Path,
        options: MountOptions,
        runtime: runtime::Handle,
        receivers: Arc<Receivers>,
    ) -> Self {
        let (job, has_root_squash) = (client.job().clone(), client.access().has_root_squash);
        let file_locks = FileLocks::new(&client);
        let (client, tables) = (Mutex::new(client), Mutex::default());
        Self(Arc::new(Shared {
            options,
            runtime,
            receivers,
            session: OnceLock::new(),
            log_budget: LogBudget::new(create_file_permits(mountpoint)),
            can_open_nodes: ThreadStatus::read_own().can_open_by_handle(),
            job,
            data_calls: DataCalls::default(),
            file_locks,
            client,
            has_root_squash,
            is_fenced: AtomicBool::new(false),
            tables,
        }))
    }

    /// Returns the mountpoint, and the descriptor of the FUSE device.
    pub fn get_connection(&self) -> (&Mountpoint, RawFd) {
        let session = self.0.session.get().expect("requests follow the start of the session");
        (&session.1, session.2)
    }

    pub fn get_log_budget(&self) -> Arc<LogBudget> {
        Arc::clone(&self.0.log_budget)
    }

    pub fn get_data_directory(&self) -> Option<&Arc<DataDirectory>> {
        self.0.options.data_directory.as_ref()
    }

    pub fn has_acls(&self) -> bool {
        self.0.options.has_acls
    }

    pub fn get_operation_timeout(&self) -> Duration {
        self.0.options.operation_timeout
    }

    pub fn get_runtime(&self) -> &runtime::Handle {
        &self.0.runtime
    }

    pub fn get_receivers(&self) -> &Receivers {
        &self.0.receivers
    }

    pub fn get_data_calls(&self) -> &DataCalls {
        &self.0.data_calls
    }

    pub fn get_file_locks(&self) -> &FileLocks {
        &self.0.file_locks
    }

    pub fn can_open_nodes(&self) -> bool {
        self.0.can_open_nodes
    }

    /// Works on threads outside the runtime too.
    pub fn sleep_for(&self, duration: Duration) -> tokio::time::Sleep {
        let _guard = self.0.runtime.enter();
        tokio::time::sleep(duration)
    }

    pub fn attach_session(&self, notifier: Notifier, mountpoint: Mountpoint, device: RawFd) {
        assert!(
            self.0.session.set((notifier, mountpoint, device)).is_ok(),
            "a mount has one FUSE session"
        );
    }

    /// Makes the kernel discard the attributes of `node`, also those in replies to pending requests.
    pub fn expire_attributes(&self, node: INodeNo) {
        // It fails only if the kernel no longer has the node. A negative offset keeps the pages.
        _ = self.0.session.get().map(|(notifier, ..)| notifier.inval_inode(node, -1, 0));
    }

    /// Makes the kernel write back and discard the cached pages of `node` from `offset` on. It waits for requests of
    /// this mount.
    pub fn discard_pages(&self, node: INodeNo, offset: u64) {
        let offset = offset.cast_signed();
        _ = self.0.session.get().map(|(notifier, ..)| notifier.inval_inode(node, offset, 0));
    }

    /// Must precede a reply with `attributes`. With `is_forced`, the kernel cannot discard that.
    pub fn to_reply_attributes(&self, attributes: Attributes, is_forced: bool) -> FileAttr {
        if self.get_data_directory().is_none() || attributes.kind != FileKind::File {
            return to_file_attr(&attributes);
        }
        self.record_reply_size(to_node(attributes.id), attributes.size, is_forced);
        FileAttr { blksize: PREFERRED_IO_BYTES, ..to_file_attr(&attributes) }
    }

    /// The mount reads as root for most callers, so it states their jobs itself.
    pub fn find_job(&self, request: &fuser::Request) -> flushline_client::JobTag {
        self.0.job.resolve(request.uid().unwrap_or(OVERFLOW_ID))
    }

    /// In the task of a FUSE request, the client has the job of that request.
    pub fn get_client(&self, caller: Credentials) -> Client {
        let mut client = lock_mutex(&self.0.client).with_caller(caller);
        // The mount reads as root where the kernel has checked the caller, and a squashed root lacks that right.
        if self.has_root_squash()
            && client.caller().uid == 0
            && let Ok(caller) = REQUEST_CALLER.try_get()
        {
            client = client.with_caller(caller.read_available_credentials());
        }
        match REQUEST_JOB.try_get() {
            Ok(job) => client.with_job(job),
            Err(_) => client,
        }
    }

    pub fn get_root_client(&self) -> Client {
        self.get_client(Credentials::default())
    }

    /// Like [`Self::get_client`], for another step of the call that `client` makes.
    pub fn switch_caller(&self, client: &Client, caller: Credentials) -> Client {
        client.with_caller(self.get_client(caller).caller().clone())
    }

    pub fn switch_to_root(&self, client: &Client) -> Client {
        self.switch_caller(client, Credentials::default())
    }

    /// For the operations that are exempt from root squash.
    pub fn get_unsquashed_client(&self) -> Client {
        self.get_root_client().with_caller(Credentials::default())
    }

    pub async fn lookup_parent(&self, directory: InodeId) -> Result<InodeId, Error> {
        self.get_unsquashed_client().lookup_parent(directory).await
    }

    /// Logs a failure, replaces an evicted or stopped session, and returns the errno for the kernel.
    pub fn handle_error(&self, error: &Error) -> fuser::Errno {
        if !matches!(error, Error::Errno(_) | Error::ReadOnly) && !self.is_fenced() {
            tracing::warn!(%error, "a filesystem operation failed");
        }
        if matches!(error, Error::Failed(Failure::Evicted) | Error::Stopped(_)) {
            self.replace_session();
        }
        fuser::Errno::from_i32(error.to_posix().1)
    }

    pub fn has_root_squash(&self) -> bool {
        self.0.has_root_squash
    }

    pub fn is_fenced(&self) -> bool {
        self.0.is_fenced.load(Ordering::Relaxed)
    }

    pub fn replace_session(&self) {
        let mut client = lock_mutex(&self.0.client);
        if client.is_fenced() {
            if !self.0.is_fenced.swap(true, Ordering::Relaxed) {
                tracing::error!("the credential of this mount is fenced, so every call fails");
            }
            return;
        }
        *client = client.open_session();
        tracing::warn!(client = %client.session_id(), "the mount continues in a new session");
    }

    /// Returns the open files whose sessions have stopped, by shard.
    pub fn list_stopped_files(&self) -> FxHashMap<ShardId, Vec<(FileHandle, InodeId)>> {
        let mut files = FxHashMap::<_, Vec<_>>::default();
        for (number, handle) in &self.lock_tables().handles {
            if let Handle::File(Some(file)) = handle
                && file.is_stopped()
            {
                let inode = file.inode();
                files.entry(inode.shard()).or_default().push((FileHandle(*number), inode));
            }
        }
        files
    }

    pub fn lock_tables(&self) -> MutexGuard<'_, Tables> {
        lock_mutex(&self.0.tables)
    }

    pub fn get_symlink_target(&self, node: INodeNo) -> Option<Bytes> {
        self.lock_tables().kernel.nodes.get_node(node)?.symlink_target.clone()
    }

    /// Counts a reference to the node of `attributes`, which must then be sent to the kernel.
    pub fn add_entry(&self, location: Location, attributes: Attributes) -> Attributes {
        self.lock_tables().kernel.nodes.add_lookup(location, attributes);
        attributes
    }

    /// Fails with `ENOENT` if the kernel does not refer to `node`.
    pub fn update_node<T>(
        &self,
        node: INodeNo,
        update: impl FnOnce(&mut Node) -> T,
    ) -> Result<T, Error> {
        Ok(self.lock_tables().kernel.nodes.get_node(node).map(update).ok_or(Errno::ENOENT)?)
    }

    pub fn insert_handle(&self, handle: Handle) -> FileHandle {
        let tables = &mut *self.lock_tables();
        tables.last_handle += 1;
        tables.handles.insert(tables.last_handle, handle);
        FileHandle(tables.last_handle)
    }

    pub fn has_handle(&self, handle: FileHandle) -> bool {
        self.lock_tables().handles.contains_key(&handle.0)
    }

    /// Closes `file` if the kernel has already released `handle`.
    pub fn attach_file(&self, handle: FileHandle, file: Option<OpenFile>) {
        let mut file = Handle::File(file);
        if let Some(slot) = self.lock_tables().handles.get_mut(&handle.0) {
            std::mem::swap(slot, &mut file);
        }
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
