//! Translates FUSE requests.
//!
//! The kernel checks permissions. Opens and mutations carry the caller's credentials, so that the
//! server checks them again atomically. Reads run as root, because a read through an open descriptor
//! must not depend on the present mode.

use std::ffi::OsStr;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use flushline_client::{
    Attributes, Client, Credentials, Errno, Error, InodeId, LAYOUT_XATTR, LockFamily, LockRange,
    Mutation, Name, XattrMode,
};
use fuser::{
    FileHandle, FileType, FopenFlags, INodeNo, InitFlags, IoctlFlags, KernelConfig, LockOwner,
    LockType, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate, ReplyData,
    ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyIoctl, ReplyLock, ReplyLseek, ReplyOpen,
    ReplyStatfs, ReplyWrite, ReplyXattr, Request, RequestId, SecurityContext, SetAttr, Whence,
    WriteFlags, XattrFlags,
};
use futures_util::future::{OptionFuture, join};
use tokio::runtime::{self, Runtime};

use crate::MountOptions;
use crate::callers::threads::CAP_SYS_ADMIN;
use crate::callers::{read_credentials, read_open_credentials, read_status};
use crate::convert::{
    BLOCK_BYTES, GENERATION, to_bytes, to_changes, to_file_kind, to_inode, to_location, to_node,
    to_saved_attributes,
};
use crate::data::{SizeUse, split_io_error};
use crate::file_locks::{LockRequest, Release};
use crate::internal::aliases::{PROBE_FILE, get_internal_attributes};
use crate::internal::move_locks::HeldLock;
use crate::operations::open::{CreatedFile, to_access_mask};
use crate::receivers::Receivers;
use crate::requests::Target;
use crate::state::{MountState, ignore_missing};

/// Direct I/O makes a write or a shared mapping fail at once, instead of in a later writeback.
const OPEN_FLAGS: FopenFlags = FopenFlags::FOPEN_DIRECT_IO;
/// The kernel counts a timeout from the arrival of a reply, which may be after the end of the mount's lease.
const KERNEL_CACHE_TIMEOUT: Duration = Duration::ZERO;
/// Read-ahead, writeback and every RELEASE share this limit, and those for a stopped shard must not use it up.
const MAX_BACKGROUND_REQUESTS: u16 = 4096;
/// Only for the free inode count of statfs.
const ESTIMATED_BYTES_PER_INODE: u64 = 128;

pub struct Filesystem {
    pub(crate) state: MountState,
    receivers: Arc<Receivers>,
    /// Sends replies under load, and runs the timers.
    runtime: Runtime,
}

impl Filesystem {
    pub(crate) fn new(
        client: Client,
        mountpoint: &Path,
        options: MountOptions,
        thread_count: usize,
        receivers: Arc<Receivers>,
    ) -> io::Result<Self> {
        let runtime = runtime::Builder::new_multi_thread()
            .worker_threads(thread_count.div_ceil(4))
            .enable_time()
            .build()?;
        let state = MountState::new(
            client,
            mountpoint,
            options,
            runtime.handle().clone(),
            Arc::clone(&receivers),
        );
        runtime.spawn(state.clone().keep_files_open());
        if state.get_data_directory().is_some() {
            runtime.spawn(state.clone().confirm_node_periodically());
        }
        if let Some(directory) = state.get_data_directory().cloned()
            && !state.get_root_client().access().is_read_only
        {
            runtime.spawn(state.clone().collect_freed_objects(directory));
        }
        Ok(Self { state, receivers, runtime })
    }

    fn get_mutation_client(&self, request: &Request) -> Result<Client, Error> {
        Ok(self.get_caller_client(request, read_credentials(request)?)?.with_mutation_scope())
    }

    fn get_open_client(&self, request: &Request, access_mask: u8) -> Result<Client, Error> {
        self.get_caller_client(request, read_open_credentials(request, access_mask)?)
    }

    fn get_caller_client(
        &self,
        request: &Request,
        mut caller: Credentials,
    ) -> Result<Client, Error> {
        if caller.uid == 0 && self.state.has_root_squash() {
            caller = self.state.find_effective_caller(request).read_squashed_credentials()?;
        }
        Ok(self.state.get_client(caller).with_job(self.state.find_job(request)))
    }

    fn spawn_empty<T: Send + 'static>(
        &self,
        request: &Request,
        reply: ReplyEmpty,
        operation: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) {
        self.state.spawn_request(request, Target::Inode, reply, operation, |reply, _| reply.ok());
    }

    fn spawn_entry(
        &self,
        request: &Request,
        reply: ReplyEntry,
        operation: impl Future<Output = Result<Option<Attributes>, Error>> + Send + 'static,
    ) {
        let (state, operation) =
            (self.state.clone(), self.add_object_status(SizeUse::Unused, operation));
        self.state.spawn_request(request, Target::Name, reply, operation, move |reply, entry| {
            let Some(attributes) = entry else { return reply.error(fuser::Errno::ESTALE) };
            let attributes = state.to_reply_attributes(attributes, false);
            reply.entry(&KERNEL_CACHE_TIMEOUT, &attributes, GENERATION);
        });
    }

    /// Gives the result of `operation` the size of the file's object.
    fn add_object_status<E: Send, F: Future<Output = Result<Option<Attributes>, E>> + Send>(
        &self,
        usage: SizeUse,
        operation: F,
    ) -> impl Future<Output = F::Output> + Send + use<E, F> {
        let (state, request_time) = (self.state.clone(), Instant::now());
        async move {
            let Some(attributes) = operation.await? else { return Ok(None) };
            Ok(Some(state.add_object_status(attributes, request_time, usage).await))
        }
    }

    /// Runs `add_name`, a mutation that adds `name` to `parent`.
    fn spawn_new_entry<F>(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        reply: ReplyEntry,
        add_name: impl FnOnce(Client, InodeId, Name) -> F + Send + 'static,
    ) where
        F: Future<Output = Result<Mutation<Attributes>, Error>> + Send,
    {
        let (state, client) = (self.state.clone(), self.get_mutation_client(request));
        let location = to_location(parent, name);
        self.spawn_entry(request, reply, async move {
            let location = location?;
            let added = add_name(client?, to_inode(parent), location.name.clone()).await?;
            Ok(Some(state.add_entry(location, added.value)))
        });
        self.state.record_held_lock(request.request_id(), HeldLock::Inode(parent));
    }

    /// `operation` returns false if the kernel must resolve the path again.
    fn spawn_removal(
        &self,
        request: &Request,
        lock: HeldLock,
        reply: ReplyEmpty,
        operation: impl Future<Output = Result<bool, Error>> + Send + 'static,
    ) {
        self.state.spawn_request(request, Target::Name, reply, operation, |reply, is_done| {
            if is_done { reply.ok() } else { reply.error(fuser::Errno::ESTALE) }
        });
        self.state.record_held_lock(request.request_id(), lock);
    }

    /// Without attributes, the kernel must resolve the path again. `is_forced` is for the reply to a setattr.
    fn send_attributes(
        &self,
        is_forced: bool,
    ) -> impl FnOnce(ReplyAttr, Option<Attributes>) + use<> {
        let state = self.state.clone();
        move |reply, attributes| {
            let Some(attributes) = attributes else { return reply.error(fuser::Errno::ESTALE) };
            reply.attr(&KERNEL_CACHE_TIMEOUT, &state.to_reply_attributes(attributes, is_forced));
        }
    }

    fn has_data(&self) -> bool {
        self.state.get_data_directory().is_some()
    }

    /// A `capacity` of 0 asks for the length of the value.
    fn spawn_xattr(
        &self,
        request: &Request,
        reply: ReplyXattr,
        capacity: u32,
        operation: impl Future<Output = Result<Bytes, Error>> + Send + 'static,
    ) {
        self.state.spawn_request(request, Target::Inode, reply, operation, move |reply, value| {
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
        let mut flags = InitFlags::FUSE_PARALLEL_DIROPS | InitFlags::FUSE_HANDLE_KILLPRIV;
        flags |= InitFlags::FUSE_POSIX_LOCKS | InitFlags::FUSE_FLOCK_LOCKS;
        // Only the kernel checks `access`, `chdir` and the use of a FIFO or a socket, so it always needs the ACLs.
        flags |= InitFlags::FUSE_POSIX_ACL;
        // A default ACL replaces the umask.
        flags |= InitFlags::FUSE_DONT_MASK;
        if self.has_data() {
            // Since Linux 6.6, a descriptor that appends can then have a shared mapping.
            _ = config.add_capabilities(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP);
            _ = config.add_capabilities(InitFlags::FUSE_HAS_SYNCFS);
        }
        _ = config.set_max_background(MAX_BACKGROUND_REQUESTS);
        // Since Linux 5.11, a truncation then says whether its caller lacks `CAP_FSETID`.
        _ = config.add_capabilities(InitFlags::FUSE_HANDLE_KILLPRIV_V2);
        config
            .add_capabilities(flags)
            .map_err(|missing| io::Error::other(format!("the kernel lacks {missing:?}")))
    }

    fn interrupt(&self, _: &Request, id: RequestId) -> Result<(), fuser::Errno> {
        self.state.interrupt_lock_request(id);
        self.runtime.spawn(self.state.clone().abort_on_fatal_signal(id));
        Ok(())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (state, caller, location) =
            (self.state.clone(), request.into(), to_location(parent, name));
        self.spawn_entry(
            request,
            reply,
            async move { state.lookup_entry(caller, location?).await },
        );
        self.receivers.wait_for_turn();
    }

    /// With `handle`, the kernel needs only the size, for a read or a seek.
    fn getattr(
        &self,
        request: &Request,
        node: INodeNo,
        handle: Option<FileHandle>,
        reply: ReplyAttr,
    ) {
        let (state, thread) = (self.state.clone(), request.into());
        let is_internal = self.has_data() && state.get_purpose(thread).is_some();
        let usage = if is_internal { SizeUse::Unused } else { SizeUse::Getattr };
        let operation = self.add_object_status(usage, async move {
            if handle.is_none() && !is_internal {
                state.report_before_stat(node).await?;
            }
            state.get_attributes(thread, node).await
        });
        let (state, send_attributes) = (self.state.clone(), self.send_attributes(false));
        self.state.spawn_request(
            request,
            Target::Name,
            reply,
            operation,
            move |reply, attributes| {
                send_attributes(reply, attributes);
                if let Some(attributes) = attributes.filter(|_| handle.is_some()) {
                    state.spawn_size_correction(node, attributes.size);
                }
            },
        );
        self.receivers.wait_for_turn();
    }

    fn forget(&self, _: &Request, node: INodeNo, lookup_count: u64) {
        self.state.lock_tables().kernel.nodes.remove_lookups(node, lookup_count);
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
        node: INodeNo,
        changes: SetAttr,
        handle: Option<FileHandle>,
        must_clear_set_id: bool,
        reply: ReplyAttr,
    ) {
        let (state, client) = (self.state.clone(), self.get_mutation_client(request));
        let (id, changes) = (request.request_id(), to_changes(&changes));
        // The contents may be truncated first, so the service must not check the permission then.
        let is_open = handle.is_some() || self.has_data();
        let setattr = async move {
            ignore_missing(
                state.set_attributes(&client?, id, node, changes, is_open, must_clear_set_id).await,
            )
        };
        let send_attributes = self.send_attributes(true);
        let is_internal = self.state.get_purpose(request.into()).is_some();
        let usage = match changes.size {
            _ if is_internal => SizeUse::Correction,
            Some(_) => SizeUse::Exact,
            None => SizeUse::Unused,
        };
        if !self.has_data() || is_internal || changes.size.is_none() && changes.mtime.is_none() {
            let operation = self.add_object_status(usage, setattr);
            return self.state.spawn_request(
                request,
                Target::Name,
                reply,
                operation,
                send_attributes,
            );
        }
        let state = self.state.clone();
        let truncation = changes.size.map(|size| (size, state.begin_object_change(id, node)));
        // The kernel's check is not atomic with a change of the group, and nothing could undo the truncation.
        let unchecked_client =
            (truncation.is_some() && handle.is_none() && request.uid() != Some(0))
                .then(|| self.get_open_client(request, libc::W_OK as u8));
        let operation = split_io_error(self.add_object_status(
            usage,
            Box::pin(async move {
                if let Some(client) = unchecked_client {
                    ignore_missing(client?.open(to_inode(node), libc::W_OK as u8).await)?;
                }
                if let Some((size, permit)) = truncation {
                    return state.truncate_data(node, size, permit, setattr).await;
                } else if let Some(change) = changes.mtime {
                    state.prepare_mtime_change(node, change).await?;
                }
                Ok(setattr.await?)
            }),
        ));
        let send_result = self.state.send_unless_failed(send_attributes);
        self.state.spawn_request(request, Target::Name, reply, operation, send_result);
    }

    fn readlink(&self, request: &Request, node: INodeNo, reply: ReplyData) {
        if let Some(target) = self.state.get_symlink_target(node) {
            return reply.data(&target);
        }
        let (client, inode) =
            (self.state.get_root_client().with_job(self.state.find_job(request)), to_inode(node));
        let operation = async move { client.readlink(inode).await };
        self.state.spawn_request(request, Target::Inode, reply, operation, |reply, target| {
            reply.data(&target)
        });
        self.receivers.wait_for_turn();
    }

    fn mknod(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        kind: FileType,
        mode: Mode,
        umask: Mode,
        device: u32,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        self.spawn_new_entry(
            request,
            parent,
            name,
            reply,
            move |client, parent, name| async move {
                let (client, mode) = (client.with_umask(umask.bits()), mode.bits());
                client.mknod(parent, name, to_file_kind(kind), mode, device).await
            },
        );
    }

    fn mkdir(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        umask: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        self.spawn_new_entry(
            request,
            parent,
            name,
            reply,
            move |client, parent, name| async move {
                let (client, mode) = (client.with_umask(umask.bits()), mode.bits());
                client.mkdir(parent, name, mode, None).await
            },
        );
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (state, client) = (self.state.clone(), self.get_mutation_client(request));
        let (thread, location) = (request.into(), to_location(parent, name));
        let operation =
            async move { state.unlink_entry(&client?, thread, location?).await.map(|()| true) };
        self.spawn_removal(request, HeldLock::Inode(parent), reply, operation);
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (state, client) = (self.state.clone(), self.get_mutation_client(request));
        let (thread, location) = (request.into(), to_location(parent, name));
        let operation =
            async move { state.remove_directory(&client?, thread, location?).await.map(|()| true) };
        self.spawn_removal(request, HeldLock::Inode(parent), reply, operation);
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
        let target = to_bytes(target.as_os_str());
        self.spawn_new_entry(
            request,
            parent,
            name,
            reply,
            move |client, parent, name| async move { client.symlink(parent, name, target).await },
        );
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
        let (state, client) = (self.state.clone(), self.get_mutation_client(request));
        let thread = request.into();
        let (from, to) = (to_location(parent, name), to_location(new_parent, new_name));
        let lock = if parent == new_parent { HeldLock::Inode(parent) } else { HeldLock::Rename };
        self.spawn_removal(request, lock, reply, async move {
            state.rename_entry(&client?, thread, from?, to?, no_replace).await
        });
    }

    fn link(
        &self,
        request: &Request,
        node: INodeNo,
        parent: INodeNo,
        name: &OsStr,
        reply: ReplyEntry,
    ) {
        let (state, id, inode) = (self.state.clone(), request.request_id(), to_inode(node));
        self.spawn_new_entry(
            request,
            parent,
            name,
            reply,
            move |client, parent, name| async move {
                state.begin_forced_reply(id, node);
                let linked = to_saved_attributes(client.link(parent, name, inode).await?);
                state.finish_forced_reply(linked.value);
                Ok(linked)
            },
        );
    }

    fn create(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        umask: Mode,
        flags: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let (state, client) = (self.state.clone(), self.get_mutation_client(request));
        let (id, thread, location) =
            (request.request_id(), request.into(), to_location(parent, name));
        let operation = split_io_error(async move {
            let (client, mode) = (client?.with_umask(umask.bits()), mode.bits());
            let location = location.map_err(Error::from)?;
            state.create_file(&client, id, thread, location, mode, flags).await
        });
        let state = self.state.clone();
        let send_file = move |reply: ReplyCreate, file: Option<CreatedFile>| {
            let Some(CreatedFile { attributes, handle, data }) = file else {
                return reply.error(fuser::Errno::ESTALE);
            };
            state.add_to_writer_count(to_node(attributes.id), flags, 1);
            let flags = data.map_or(OPEN_FLAGS, |data| state.attach_data(data, handle, flags));
            let attributes = state.to_reply_attributes(attributes, false);
            reply.created(&KERNEL_CACHE_TIMEOUT, &attributes, GENERATION, handle, flags);
        };
        let send_result = self.state.send_unless_failed(send_file);
        self.state.spawn_request(request, Target::Name, reply, operation, send_result);
        self.state.record_held_lock(request.request_id(), HeldLock::Inode(parent));
    }

    fn open(&self, request: &Request, node: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        if node == PROBE_FILE {
            // A flush of its own descriptor would keep this process from exiting.
            return reply.opened(FileHandle(0), OPEN_FLAGS | FopenFlags::FOPEN_NOFLUSH);
        }
        let (state, thread) = (self.state.clone(), request.into());
        let client = self.get_open_client(request, to_access_mask(flags));
        let operation = split_io_error(async move {
            let data = state.open_data(node, flags).await?;
            Ok(state.open_file(&client?, thread, node, flags).await?.map(|handle| (handle, data)))
        });
        let state = self.state.clone();
        let send_file = move |reply: ReplyOpen, file: Option<(FileHandle, Option<_>)>| {
            let Some((handle, data)) = file else { return reply.error(fuser::Errno::ESTALE) };
            state.add_to_writer_count(node, flags, 1);
            let flags = data.map_or(OPEN_FLAGS, |data| state.attach_data(data, handle, flags));
            reply.opened(handle, flags);
        };
        let send_result = self.state.send_unless_failed(send_file);
        self.state.spawn_request(request, Target::Name, reply, operation, send_result);
        self.receivers.wait_for_turn();
    }

    /// Without a data directory, every file is one hole.
    fn read(
        &self,
        request: &Request,
        node: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        if self.has_data() {
            self.receivers.release_threads();
            return self.state.serve_read(request, node, offset, length as usize, reply);
        }
        let operation = self.state.clone().fetch_size(node);
        self.state.spawn_request(request, Target::Inode, reply, operation, move |reply, size| {
            reply.data(&vec![0; size.saturating_sub(offset).min(length.into()) as usize]);
        });
    }

    fn lseek(
        &self,
        request: &Request,
        node: INodeNo,
        _: FileHandle,
        offset: u64,
        whence: Whence,
        reply: ReplyLseek,
    ) {
        if self.has_data() {
            return self.state.serve_lseek(request, node, offset, whence, reply);
        }
        let operation = self.state.clone().fetch_size(node);
        self.state.spawn_request(request, Target::Inode, reply, operation, move |reply, size| {
            match whence {
                Whence::Hole if offset < size => reply.offset(offset),
                _ => reply.error(fuser::Errno::ENXIO),
            }
        });
    }

    fn write(
        &self,
        request: &Request,
        node: INodeNo,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
        write_flags: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        if self.has_data() {
            self.receivers.release_threads();
            return self.state.serve_write(
                request,
                node,
                handle,
                offset,
                data,
                write_flags,
                flags,
                reply,
            );
        }
        reply.error(fuser::Errno::EOPNOTSUPP);
    }

    /// After `ENOSYS` the kernel fails each such call with `EOPNOTSUPP`. The default implementation logs it.
    fn fallocate(
        &self,
        request: &Request,
        node: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        mode: fuser::FallocateFlags,
        reply: ReplyEmpty,
    ) {
        if self.has_data() {
            self.receivers.release_threads();
            return self.state.serve_fallocate(request, node, offset, length, mode, reply);
        }
        reply.error(fuser::Errno::ENOSYS);
    }

    /// After `ENOSYS` the kernel uses `read` and `write`.
    fn copy_file_range(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        _: u64,
        _: INodeNo,
        _: FileHandle,
        _: u64,
        _: u64,
        _: fuser::CopyFileRangeFlags,
        reply: fuser::ReplyCopyFileRange,
    ) {
        reply.error(fuser::Errno::ENOSYS);
    }

    fn flush(
        &self,
        request: &Request,
        node: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        reply: ReplyEmpty,
    ) {
        let release = self.state.begin_process_release(node, handle, owner);
        if release.is_none() && !self.state.needs_report_before_close(node, handle) {
            return reply.ok();
        }
        let state = self.state.clone();
        let task = async move {
            let release = OptionFuture::from(release.map(Release::wait_for_result));
            let (result, release_result) =
                join(state.report_before_close(node, handle), release).await;
            let release_result = release_result.unwrap_or(Ok(()));
            result.map(|()| release_result)
        };
        self.state.spawn_data_request(request, reply, task, crate::file_locks::send_result);
    }

    fn release(
        &self,
        _: &Request,
        node: INodeNo,
        handle: FileHandle,
        flags: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.state.add_to_writer_count(node, flags, -1);
        self.state.release_file_locks(node, handle);
        // The kernel ignores the result, so the close continues in the background. A shared mapping can have
        // written after the last flush.
        let data_user = self.state.lock_tables().data_users.remove(&handle);
        self.state.report_after_release(node, (self.state.remove_handle(handle), data_user));
        reply.ok();
        self.receivers.wait_for_turn();
    }

    /// Every mutation was saved before it returned.
    fn fsync(
        &self,
        request: &Request,
        node: INodeNo,
        handle: FileHandle,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.state.serve_fsync(request, node, handle, reply);
    }

    fn syncfs(&self, request: &Request, _: INodeNo, reply: ReplyEmpty) {
        self.state.serve_syncfs(request, reply);
    }

    fn fsyncdir(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    fn opendir(&self, request: &Request, node: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let state = self.state.clone();
        let client = self.get_open_client(request, libc::R_OK as u8);
        let operation = async move { state.open_directory(&client?, node).await };
        self.state.spawn_request(request, Target::Name, reply, operation, |reply, handle| {
            reply.opened(handle, FopenFlags::empty());
        });
        self.receivers.wait_for_turn();
    }

    fn readdir(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        reply: ReplyDirectory,
    ) {
        let (state, capacity) = (self.state.clone(), reply.remaining_capacity());
        let operation = async move { state.list_names(handle, offset, capacity).await };
        self.state.spawn_request(
            request,
            Target::Name,
            reply,
            operation,
            move |mut reply, stream| {
                stream.fill_reply(offset, &mut reply);
                reply.ok();
            },
        );
        self.receivers.wait_for_turn();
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

    fn statfs(&self, request: &Request, _: INodeNo, reply: ReplyStatfs) {
        let client = self.state.get_root_client().with_job(self.state.find_job(request));
        let state = self.state.clone();
        let operation = async move { Ok((client.statfs().await?, state.read_data_usage().await)) };
        self.state.spawn_request(request, Target::Name, reply, operation, move |reply, usages| {
            let (usage, data_usage) = usages;
            let free_bytes = usage.capacity_bytes.saturating_sub(usage.used_bytes);
            let [blocks, free] = data_usage
                .unwrap_or([usage.capacity_bytes, free_bytes])
                .map(|bytes| bytes / u64::from(BLOCK_BYTES));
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
        node: INodeNo,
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
        let (state, client) = (self.state.clone(), self.get_mutation_client(request));
        let (thread, name, value) = (request.into(), to_bytes(name), Bytes::copy_from_slice(value));
        self.spawn_empty(request, reply, async move {
            state.set_xattr(&client?, thread, node, name, value, mode).await
        });
    }

    fn getxattr(
        &self,
        request: &Request,
        node: INodeNo,
        name: &OsStr,
        capacity: u32,
        reply: ReplyXattr,
    ) {
        if get_internal_attributes(node).is_some() {
            return reply.error(fuser::Errno::ENODATA);
        }
        let (state, caller, name) = (self.state.clone(), request.into(), to_bytes(name));
        // Only that namespace depends on the permissions of the inode.
        let recheck = name.starts_with(b"user.").then(|| state.prepare_recheck(caller, node));
        let operation = async move {
            if flushline_protocol::ACL_XATTRS.contains(&&name[..]) {
                return state.get_acl(caller, node, name, capacity).await;
            }
            let (state, name) = (&state, &name);
            let read = |client| async move { state.get_xattr(&client, node, name.clone()).await };
            match recheck {
                Some(recheck) => {
                    Ok(state.read_with_recheck(&recheck?, read).await?.ok_or(Errno::ENOENT)?)
                }
                None => read(state.get_root_client()).await,
            }
        };
        self.spawn_xattr(request, reply, capacity, operation);
        self.receivers.wait_for_turn();
    }

    fn listxattr(&self, request: &Request, node: INodeNo, capacity: u32, reply: ReplyXattr) {
        let (state, is_root) = (self.state.clone(), request.uid() == Some(0));
        let thread = request.into();
        self.spawn_xattr(request, reply, capacity, async move {
            let mut names = state.list_xattrs(node).await?;
            // A copy of a file must not get its layout or its project.
            names.retain(|name| name != LAYOUT_XATTR && name != flushline_client::PROJECT_XATTR);
            let is_trusted = |name: &Bytes| name.starts_with(b"trusted.");
            if names.iter().any(is_trusted)
                && (!is_root || read_status(thread)?.lacks_capabilities(CAP_SYS_ADMIN))
            {
                names.retain(|name| !is_trusted(name));
            }
            Ok(names.into_iter().flat_map(|name| name.into_iter().chain([0])).collect())
        });
        self.receivers.wait_for_turn();
    }

    fn removexattr(&self, request: &Request, node: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (state, client) = (self.state.clone(), self.get_mutation_client(request));
        let (thread, name) = (request.into(), to_bytes(name));
        self.spawn_empty(request, reply, async move {
            state.remove_xattr(&client?, thread, node, name).await
        });
    }

    /// The default implementation logs each call, so any user could fill the log.
    fn ioctl(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        _: IoctlFlags,
        _: u32,
        _: &[u8],
        _: u32,
        reply: ReplyIoctl,
    ) {
        reply.error(fuser::Errno::ENOTTY);
    }

    fn getlk(
        &self,
        request: &Request,
        node: INodeNo,
        file: FileHandle,
        owner: LockOwner,
        first: u64,
        last: u64,
        lock_type: LockType,
        reply: ReplyLock,
    ) {
        let range = LockRange { family: LockFamily::Record, first, last };
        let lock = LockRequest { node, file, owner, range, lock_type, pid: 0, may_wait: false };
        self.state.spawn_lock_test(request, lock, reply);
    }

    fn setlk(
        &self,
        request: &Request,
        node: INodeNo,
        file: FileHandle,
        owner: LockOwner,
        first: u64,
        last: u64,
        lock_type: LockType,
        pid: u32,
        may_wait: bool,
        reply: ReplyEmpty,
    ) {
        let range = LockRange { family: LockFamily::Record, first, last };
        let lock = LockRequest { node, file, owner, range, lock_type, pid, may_wait };
        self.state.spawn_lock_request(request, lock, reply);
    }

    fn flock(
        &self,
        request: &Request,
        node: INodeNo,
        file: FileHandle,
        owner: LockOwner,
        lock_type: LockType,
        pid: u32,
        may_wait: bool,
        reply: ReplyEmpty,
    ) {
        let range = LockRange::for_whole_file(LockFamily::Flock);
        let lock = LockRequest { node, file, owner, range, lock_type, pid, may_wait };
        self.state.spawn_lock_request(request, lock, reply);
    }
}
