//! The session and the open handles of a mount, and the operations that need several requests.

use std::sync::{Arc, Mutex, MutexGuard};

use flushline_client::{
    AttributeChanges, Attributes, Client, Credentials, Errno, Error, Failure, InodeId, OpenFile,
};
use fuser::FileHandle;
use rustc_hash::FxHashMap;

use crate::directory::DirectoryStream;

pub(crate) enum Handle {
    File(#[expect(dead_code, reason = "dropping it closes the file")] OpenFile),
    Directory(Arc<tokio::sync::Mutex<DirectoryStream>>),
}

#[derive(Clone)]
pub(crate) struct MountState(Arc<Mutex<Inner>>);

struct Inner {
    client: Client,
    last_handle: u64,
    handles: FxHashMap<u64, Handle>,
    /// The inodes that the kernel refers to. Its inode cache limits their number.
    inodes: FxHashMap<InodeId, KnownInode>,
}

struct KnownInode {
    lookup_count: u64,
    last_attributes: Attributes,
}

impl MountState {
    pub(crate) fn new(client: Client) -> Self {
        let (handles, inodes) = Default::default();
        Self(Arc::new(Mutex::new(Inner { client, last_handle: 0, handles, inodes })))
    }

    pub(crate) fn get_client(&self, caller: Credentials) -> Client {
        self.lock_inner().client.with_caller(caller)
    }

    /// Logs a failure, replaces an evicted session, and returns the errno for the kernel.
    pub(crate) fn handle_error(&self, error: &Error) -> fuser::Errno {
        if !matches!(error, Error::Errno(_)) {
            tracing::warn!(%error, "a filesystem operation failed");
        }
        if matches!(error, Error::Failed(Failure::Evicted)) {
            let mut inner = self.lock_inner();
            inner.client = inner.client.open_session();
        }
        fuser::Errno::from_i32(error.to_posix().1)
    }

    /// Must precede each reply that gives the kernel a reference to an inode.
    pub(crate) fn add_lookup(&self, last_attributes: Attributes) {
        let inodes = &mut self.lock_inner().inodes;
        let lookup_count =
            inodes.get(&last_attributes.id).map_or(1, |known| known.lookup_count + 1);
        inodes.insert(last_attributes.id, KnownInode { lookup_count, last_attributes });
    }

    pub(crate) fn remove_lookups(&self, inode: InodeId, lookup_count: u64) {
        let inodes = &mut self.lock_inner().inodes;
        match inodes.get_mut(&inode) {
            Some(known) if known.lookup_count > lookup_count => known.lookup_count -= lookup_count,
            _ => drop(inodes.remove(&inode)),
        }
    }

    /// A deleted inode has its last attributes and no links, as on a local filesystem. The kernel
    /// asks for one that is a working directory or an open FIFO, or was replaced after its lookup.
    pub(crate) async fn fetch_attributes(&self, inode: InodeId) -> Result<Attributes, Error> {
        let result = self.get_client(Credentials::default()).getattr(inode).await;
        match (&result, self.lock_inner().inodes.get_mut(&inode)) {
            (Ok(attributes), Some(known)) => known.last_attributes = *attributes,
            (Err(Error::Errno(Errno::ENOENT)), Some(known)) => {
                return Ok(Attributes { link_count: 0, ..known.last_attributes });
            }
            _ => {}
        }
        result
    }

    pub(crate) fn insert_handle(&self, handle: Handle) -> FileHandle {
        let inner = &mut *self.lock_inner();
        inner.last_handle += 1;
        inner.handles.insert(inner.last_handle, handle);
        FileHandle(inner.last_handle)
    }

    pub(crate) fn get_directory(
        &self,
        handle: FileHandle,
    ) -> Result<Arc<tokio::sync::Mutex<DirectoryStream>>, Errno> {
        match self.lock_inner().handles.get(&handle.0) {
            Some(Handle::Directory(stream)) => Ok(Arc::clone(stream)),
            _ => Err(Errno::EBADF),
        }
    }

    /// The kernel has checked the access mode, and a creator may open a file of any mode.
    pub(crate) async fn open_file(
        &self,
        client: &Client,
        inode: InodeId,
    ) -> Result<FileHandle, Error> {
        Ok(self.insert_handle(Handle::File(client.open(inode, 0).await?.value)))
    }

    pub(crate) fn remove_handle(&self, handle: FileHandle) -> Option<Handle> {
        self.lock_inner().handles.remove(&handle.0)
    }

    fn lock_inner(&self) -> MutexGuard<'_, Inner> {
        self.0.lock().expect("no request panicked")
    }
}

/// Applies `changes`. With `is_open`, a truncation needs no write permission, like `ftruncate`.
pub(crate) async fn set_attributes(
    client: &Client,
    inode: InodeId,
    changes: AttributeChanges,
    is_open: bool,
) -> Result<Attributes, Error> {
    let result = match client.setattr(inode, changes).await {
        Err(Error::Errno(Errno::EACCES)) if is_open && changes.size.is_some() => {
            // Setting the gid clears setuid and setgid, as a truncation by the caller would.
            let changes =
                AttributeChanges { gid: Some(client.getattr(inode).await?.gid), ..changes };
            client.with_caller(Credentials::default()).setattr(inode, changes).await
        }
        result => result,
    };
    Ok(result?.value)
}
