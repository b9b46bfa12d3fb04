//! Translates FUSE requests.
//!
//! The kernel checks permissions. Mutations carry the caller's credentials, so that the server
//! checks them again atomically. Reads run as root, because a read through an open descriptor must
//! not depend on the present mode.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use flushline_client::{
    Attributes, Client, Credentials, Errno, Error, InodeId, Mutation, XattrMode, spawn_detached,
};
use fuser::{
    FileHandle, FileType, FopenFlags, Generation, INodeNo, InitFlags, KernelConfig, LockOwner,
    Mode, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory,
    ReplyEmpty, ReplyEntry, ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr, Request,
    SecurityContext, SetAttr, WriteFlags, XattrFlags,
};

use crate::convert::{
    BLOCK_BYTES, read_credentials, to_changes, to_file_attr, to_file_kind, to_name,
};
use crate::directory::DirectoryStream;
use crate::state::{Handle, MountState, set_attributes};

/// Inode ids are never reused.
const GENERATION: Generation = Generation(0);
/// Direct I/O makes a write or a shared mapping fail at once, instead of in a later writeback.
const OPEN_FLAGS: FopenFlags = FopenFlags::FOPEN_DIRECT_IO.union(FopenFlags::FOPEN_NOFLUSH);
/// Only for the free inode count of statfs.
const ESTIMATED_BYTES_PER_INODE: u64 = 128;

pub struct Filesystem {
    state: MountState,
    cache_timeout: Duration,
}

/// What a request names, which decides the meaning of `ENOENT`.
#[derive(Clone, Copy)]
enum Target {
    Name,
    /// Another client removed the inode after its lookup. `ESTALE` makes the kernel resolve the
    /// path again, so that a name that a rename replaced never appears to be missing.
    Inode,
}

trait Reply: Send + 'static {
    fn send_error(self, errno: fuser::Errno);
}

macro_rules! implement_reply {
    ($($reply:ty),*) => {$(
        impl Reply for $reply {
            fn send_error(self, errno: fuser::Errno) {
                self.error(errno);
            }
        }
    )*};
}
implement_reply!(
    ReplyAttr,
    ReplyCreate,
    ReplyData,
    ReplyEmpty,
    ReplyEntry,
    ReplyOpen,
    ReplyStatfs,
    ReplyXattr
);

impl Filesystem {
    pub(crate) fn new(client: Client, cache_timeout: Duration) -> Self {
        Self { state: MountState::new(client), cache_timeout }
    }

    fn get_root_client(&self) -> Client {
        self.state.get_client(Credentials::default())
    }

    fn get_client(&self, request: &Request) -> Client {
        self.state.get_client(read_credentials(request))
    }

    fn spawn_request<R: Reply, T>(
        &self,
        target: Target,
        reply: R,
        operation: impl Future<Output = Result<T, Error>> + Send + 'static,
        send_value: impl FnOnce(R, T) + Send + 'static,
    ) {
        let state = self.state.clone();
        spawn_detached(async move {
            match (operation.await, target) {
                (Ok(value), _) => send_value(reply, value),
                (Err(Error::Errno(Errno::ENOENT)), Target::Inode) => {
                    reply.send_error(fuser::Errno::ESTALE)
                }
                (Err(error), _) => reply.send_error(state.handle_error(&error)),
            }
        });
    }

    fn spawn_empty<T>(
        &self,
        target: Target,
        reply: ReplyEmpty,
        operation: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) {
        self.spawn_request(target, reply, operation, |reply, _| reply.ok());
    }

    fn spawn_entry(
        &self,
        reply: ReplyEntry,
        operation: impl Future<Output = Result<Attributes, Error>> + Send + 'static,
    ) {
        let (state, timeout) = (self.state.clone(), self.cache_timeout);
        self.spawn_request(Target::Name, reply, operation, move |reply, attributes| {
            state.add_lookup(attributes);
            reply.entry(&timeout, &to_file_attr(&attributes), GENERATION);
        });
    }

    fn spawn_attributes(
        &self,
        reply: ReplyAttr,
        operation: impl Future<Output = Result<Attributes, Error>> + Send + 'static,
    ) {
        let timeout = self.cache_timeout;
        self.spawn_request(Target::Inode, reply, operation, move |reply, attributes| {
            reply.attr(&timeout, &to_file_attr(&attributes));
        });
    }

    /// A `capacity` of 0 asks for the length of the value.
    fn spawn_xattr(
        &self,
        reply: ReplyXattr,
        capacity: u32,
        operation: impl Future<Output = Result<Vec<u8>, Error>> + Send + 'static,
    ) {
        self.spawn_request(Target::Inode, reply, operation, move |reply, value| {
            match value.len() as u32 {
                length if capacity == 0 => reply.size(length),
                length if length > capacity => reply.error(fuser::Errno::ERANGE),
                _ => reply.data(&value),
            }
        });
    }
}

impl fuser::Filesystem for Filesystem {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let flags = InitFlags::FUSE_PARALLEL_DIROPS | InitFlags::FUSE_HANDLE_KILLPRIV;
        config
            .add_capabilities(flags)
            .map_err(|missing| io::Error::other(format!("the kernel lacks {missing:?}")))
    }

    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (client, name) = (self.get_root_client(), to_name(name));
        self.spawn_entry(
            reply,
            async move { client.lookup_attributes(InodeId(parent.0), name?).await },
        );
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let state = self.state.clone();
        self.spawn_attributes(reply, async move { state.fetch_attributes(InodeId(inode.0)).await });
    }

    fn forget(&self, _: &Request, inode: INodeNo, lookup_count: u64) {
        self.state.remove_lookups(InodeId(inode.0), lookup_count);
    }

    /// `ENOSYS` makes the kernel use getattr, which has every stored attribute.
    fn statx(
        &self,
        _: &Request,
        _: INodeNo,
        _: Option<FileHandle>,
        _: fuser::StatxMask,
        reply: fuser::ReplyStatx,
    ) {
        reply.error(fuser::Errno::ENOSYS);
    }

    fn setattr(
        &self,
        request: &Request,
        inode: INodeNo,
        changes: SetAttr,
        handle: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let (client, changes) = (self.get_client(request), to_changes(&changes));
        self.spawn_attributes(reply, async move {
            set_attributes(&client, InodeId(inode.0), changes, handle.is_some()).await
        });
    }

    fn readlink(&self, _: &Request, inode: INodeNo, reply: ReplyData) {
        let client = self.get_root_client();
        let operation = async move { client.readlink(InodeId(inode.0)).await };
        self.spawn_request(Target::Inode, reply, operation, |reply, target| reply.data(&target));
    }

    fn mknod(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        kind: FileType,
        mode: Mode,
        _: Mode,
        device: u32,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let (client, name, kind) = (self.get_client(request), to_name(name), to_file_kind(kind));
        self.spawn_entry(reply, async move {
            Ok(client.mknod(InodeId(parent.0), name?, kind, mode.bits(), device).await?.value)
        });
    }

    fn mkdir(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let (client, name) = (self.get_client(request), to_name(name));
        self.spawn_entry(reply, async move {
            Ok(client.mkdir(InodeId(parent.0), name?, mode.bits(), None).await?.value)
        });
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (client, name) = (self.get_client(request), to_name(name));
        self.spawn_empty(Target::Name, reply, async move {
            client.unlink(InodeId(parent.0), name?).await
        });
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (client, name) = (self.get_client(request), to_name(name));
        self.spawn_empty(Target::Name, reply, async move {
            client.rmdir(InodeId(parent.0), name?).await
        });
    }

    fn symlink(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let (client, name) = (self.get_client(request), to_name(name));
        let target = target.as_os_str().as_bytes().to_vec();
        self.spawn_entry(reply, async move {
            Ok(client.symlink(InodeId(parent.0), name?, target).await?.value)
        });
    }

    fn rename(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        let no_replace = flags == RenameFlags::RENAME_NOREPLACE;
        if !no_replace && !flags.is_empty() {
            return reply.error(fuser::Errno::EINVAL);
        }
        let (client, name, new_name) = (self.get_client(request), to_name(name), to_name(new_name));
        let (parent, new_parent) = (InodeId(parent.0), InodeId(new_parent.0));
        self.spawn_empty(Target::Name, reply, async move {
            client.rename(parent, name?, new_parent, new_name?, no_replace).await
        });
    }

    fn link(
        &self,
        request: &Request,
        inode: INodeNo,
        parent: INodeNo,
        name: &OsStr,
        reply: ReplyEntry,
    ) {
        let (client, name) = (self.get_client(request), to_name(name));
        self.spawn_entry(reply, async move {
            Ok(client.link(InodeId(parent.0), name?, InodeId(inode.0)).await?.value)
        });
    }

    fn create(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        flags: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let (client, name) = (self.get_client(request), to_name(name));
        let (state, timeout) = (self.state.clone(), self.cache_timeout);
        let operation = async move {
            match client.create(InodeId(parent.0), name?, mode.bits()).await {
                Ok(Mutation { value, .. }) => {
                    let handle = state.open_file(&client, value.id).await?;
                    state.add_lookup(value);
                    Ok(Some((to_file_attr(&value), handle)))
                }
                Err(Error::Errno(Errno::EEXIST)) if flags.0 & libc::O_EXCL == 0 => Ok(None),
                Err(error) => Err(error),
            }
        };
        self.spawn_request(Target::Inode, reply, operation, move |reply, file| match file {
            Some((attributes, handle)) => {
                reply.created(&timeout, &attributes, GENERATION, handle, OPEN_FLAGS)
            }
            // Another client created the file first. The kernel looks it up again and opens it.
            None => reply.error(fuser::Errno::ESTALE),
        });
    }

    fn open(&self, _: &Request, inode: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        let (client, state) = (self.get_root_client(), self.state.clone());
        let operation = async move { state.open_file(&client, InodeId(inode.0)).await };
        self.spawn_request(Target::Inode, reply, operation, |reply, handle| {
            reply.opened(handle, OPEN_FLAGS)
        });
    }

    /// Every file is one hole.
    fn read(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let client = self.get_root_client();
        let operation = async move { client.getattr(InodeId(inode.0)).await };
        self.spawn_request(Target::Inode, reply, operation, move |reply, attributes| {
            reply
                .data(&vec![0; attributes.size.saturating_sub(offset).min(length.into()) as usize]);
        });
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        _: u64,
        _: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        reply.error(fuser::Errno::EOPNOTSUPP);
    }

    fn release(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        // The kernel ignores the result, so the close continues in the background.
        drop(self.state.remove_handle(handle));
        reply.ok();
    }

    /// Every mutation was saved before it returned.
    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    fn fsyncdir(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    fn opendir(&self, _: &Request, inode: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let stream = DirectoryStream::new(&self.get_root_client(), InodeId(inode.0));
        let handle = self.state.insert_handle(Handle::Directory(Arc::new(stream.into())));
        reply.opened(handle, FopenFlags::empty());
    }

    fn readdir(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        let (client, state) = (self.get_root_client(), self.state.clone());
        spawn_detached(async move {
            let operation = async {
                state
                    .get_directory(handle)?
                    .lock()
                    .await
                    .read_entries(&client, offset, &mut reply)
                    .await
            };
            match operation.await {
                Ok(()) => reply.ok(),
                Err(error) => reply.error(state.handle_error(&error)),
            }
        });
    }

    fn releasedir(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        flags: OpenFlags,
        reply: ReplyEmpty,
    ) {
        self.release(request, inode, handle, flags, None, false, reply);
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        let client = self.get_root_client();
        let operation = async move { client.statfs().await };
        self.spawn_request(Target::Name, reply, operation, |reply, usage| {
            let free_bytes = usage.capacity_bytes.saturating_sub(usage.used_bytes);
            let [blocks, free] =
                [usage.capacity_bytes, free_bytes].map(|bytes| bytes / u64::from(BLOCK_BYTES));
            let free_inodes = free_bytes / ESTIMATED_BYTES_PER_INODE;
            let (inodes, name_bytes) =
                (usage.inode_count + free_inodes, flushline_protocol::MAX_NAME_BYTES as u32);
            reply.statfs(
                blocks,
                free,
                free,
                inodes,
                free_inodes,
                BLOCK_BYTES,
                name_bytes,
                BLOCK_BYTES,
            );
        });
    }

    fn setxattr(
        &self,
        request: &Request,
        inode: INodeNo,
        name: &OsStr,
        value: &[u8],
        flags: XattrFlags,
        _: u32,
        _: bool,
        reply: ReplyEmpty,
    ) {
        let mode = match flags {
            XattrFlags::XATTR_CREATE => XattrMode::Create,
            XattrFlags::XATTR_REPLACE => XattrMode::Replace,
            _ if flags.is_empty() => XattrMode::CreateOrReplace,
            _ => return reply.error(fuser::Errno::EINVAL),
        };
        let (client, name, value) =
            (self.get_client(request), name.as_bytes().to_vec(), value.to_vec());
        self.spawn_empty(Target::Inode, reply, async move {
            client.setxattr(InodeId(inode.0), name, value, mode).await
        });
    }

    fn getxattr(
        &self,
        _: &Request,
        inode: INodeNo,
        name: &OsStr,
        capacity: u32,
        reply: ReplyXattr,
    ) {
        let (client, name) = (self.get_root_client(), name.as_bytes().to_vec());
        self.spawn_xattr(reply, capacity, async move {
            Ok(client.getxattr(InodeId(inode.0), name).await?.into())
        });
    }

    fn listxattr(&self, request: &Request, inode: INodeNo, capacity: u32, reply: ReplyXattr) {
        let (client, is_root) = (self.get_root_client(), request.uid() == Some(0));
        self.spawn_xattr(reply, capacity, async move {
            let mut names = client.listxattr(InodeId(inode.0)).await?;
            names.retain(|name| is_root || !name.starts_with(b"trusted."));
            Ok(names.into_iter().flat_map(|name| name.into_iter().chain([0])).collect())
        });
    }

    fn removexattr(&self, request: &Request, inode: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (client, name) = (self.get_client(request), name.as_bytes().to_vec());
        self.spawn_empty(Target::Inode, reply, async move {
            client.removexattr(InodeId(inode.0), name).await
        });
    }
}
