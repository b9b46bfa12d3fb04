//! Attributes and extended attributes, also of inodes that the service has deleted.
//!
//! As on a local filesystem, such an inode keeps its attributes, has no links, and can be changed.

use std::time::SystemTime;

use bytes::Bytes;
use flushline_client::{
    AttributeChanges, Attributes, Client, Credentials, Errno, Error, FileKind, Operation,
    Permissions, Success, TimeChange, XattrMode, to_file_time,
};
use flushline_namespace::{Caller, READ, WRITE, change_mode};
use flushline_protocol::{ACL_XATTRS, CAPABILITY_XATTR, Inode};
use fuser::{INodeNo, RequestId};

use crate::callers::threads::{CAP_SETFCAP, ThreadId, ThreadStatus};
use crate::callers::{read_status, report_proc_error};
use crate::convert::to_inode;
use crate::internal::aliases::get_internal_attributes;
use crate::state::{MountState, ignore_missing};

pub(crate) const SETGID: u16 = libc::S_ISGID as u16;
pub(crate) const SET_ID_BITS: u16 = libc::S_ISUID as u16 | SETGID;

/// Checks a call on the copy of a deleted inode, because the kernel's check may precede the last change
/// of the permissions.
fn check_xattr_access(
    client: &Client,
    inode: &Inode,
    name: &[u8],
    access: u16,
) -> Result<(), Errno> {
    match name.starts_with(b"user.") {
        true => Caller(client.caller()).check_inode_access(inode, access),
        false => Ok(()),
    }
}

fn refuse_data_call(node: INodeNo) -> Error {
    tracing::warn!(
        inode = node.0,
        "the file has contents that are in no --data-directory of this mount"
    );
    Errno::EOPNOTSUPP.into()
}

impl MountState {
    pub async fn fetch_attributes(&self, node: INodeNo) -> Result<Attributes, Error> {
        if let Some(attributes) = get_internal_attributes(node) {
            return Ok(attributes);
        }
        match ignore_missing(self.get_root_client().getattr(to_inode(node)).await)? {
            Some(attributes) => Ok(attributes),
            None => self.update_deleted_inode(node, |deleted| deleted.inode.attributes).await,
        }
    }

    /// For a file that is one hole.
    pub async fn fetch_size(self, node: INodeNo) -> Result<u64, Error> {
        let attributes = self.fetch_attributes(node).await?;
        if attributes.block_count() > 0 {
            return Err(refuse_data_call(node));
        }
        Ok(attributes.size)
    }

    /// With `is_open`, a truncation needs no write permission, like `ftruncate`. `must_clear_set_id` is the
    /// kernel's report that its caller lacks `CAP_FSETID`.
    pub async fn set_attributes(
        &self,
        client: &Client,
        request: RequestId,
        node: INodeNo,
        changes: AttributeChanges,
        is_open: bool,
        must_clear_set_id: bool,
    ) -> Result<Attributes, Error> {
        let (inode, thread) = (to_inode(node), self.get_request_thread(request));
        // An internal call waits for the inode's lock, and may need a reply that the kernel cannot discard.
        if self.get_purpose(thread).is_some() {
            if !self.is_size_forced(node) {
                return Err(Errno::EPERM.into());
            }
            self.begin_forced_reply(request, node);
            return Ok(self.finish_forced_reply(self.fetch_attributes(node).await?));
        }
        if changes.size.is_some() {
            self.check_truncation(client, node).await?;
        }
        let remover = self.update_node(node, |node| node.capability_remover.take());
        let removes_capability = remover.is_ok_and(|remover| remover == Some(thread));
        self.check_root_setattr(client, thread, inode, &changes).await?;
        // Linux sends no change for `chown(-1, -1)`, and leaves setuid and setgid to the filesystem.
        // It sends the same before a `fallocate` that is not disabled, which needs a writer.
        let is_chown = changes == AttributeChanges::default()
            && (self.are_data_calls_disabled()
                || self.update_node(node, |node| node.writer_count == 0)?)
            && self.has_set_id_bits(client, node).await?;
        if is_chown || changes.uid.or(changes.gid).is_some() {
            self.check_root_chown(client, thread, node).await?;
        }
        if changes.mode.is_some_and(|mode| mode & SETGID == 0) {
            self.check_kernel_group(client, thread, node).await?;
        }
        let changes = self.restrict_root_setgid(client, thread, inode, changes).await?;
        let truncation_client = match changes.size {
            Some(_) => self.get_restricted_truncation_client(client, thread, must_clear_set_id)?,
            None => None,
        };
        if changes.mode.is_some_and(|mode| mode & SET_ID_BITS != 0) {
            self.prepare_privilege_grant(node).await?;
        }
        self.begin_forced_reply(request, node);
        let operation = match changes.size {
            // The kernel has checked the permission of uid 0, and the service must not check the substitute's.
            size if removes_capability && truncation_client.is_some() => {
                let changes = AttributeChanges { size, ..AttributeChanges::default() };
                Operation::RemoveCapability { inode, changes, is_open: true, is_chown: false }
            }
            _ if removes_capability || is_chown => {
                Operation::RemoveCapability { inode, changes, is_open, is_chown }
            }
            // The kernel adds no other change to a truncation than that of the mtime.
            Some(size) if is_open || truncation_client.is_some() => {
                Operation::Ftruncate { inode, size }
            }
            _ => Operation::Setattr { inode, changes },
        };
        let kind = operation.kind();
        let sender = truncation_client.as_ref().unwrap_or(client);
        let result = sender.execute(operation).await.map(|response| response.success);
        match result {
            Err(Error::Errno(Errno::ENOENT)) => {
                let attributes = self.update_deleted_inode(node, |deleted| {
                    let inode = &mut deleted.inode;
                    apply_changes(client.caller(), inode, changes).inspect(|_| {
                        inode
                            .xattrs
                            .retain(|name, _| !removes_capability || name != CAPABILITY_XATTR);
                    })
                });
                Ok(self.finish_forced_reply(attributes.await??))
            }
            Ok(Success::Attributes(attributes)) => Ok(self.finish_forced_reply(attributes)),
            Ok(_) => Err(Error::UnexpectedReply(kind)),
            Err(error) => Err(error),
        }
    }

    /// Fails if the truncation of `node` would leave its contents in a data directory.
    pub async fn check_truncation(&self, client: &Client, node: INodeNo) -> Result<(), Error> {
        let is_refused = self.get_data_directory().is_none()
            && self.switch_to_root(client).has_data_directory_layout(to_inode(node)).await?;
        if is_refused { Err(refuse_data_call(node)) } else { Ok(()) }
    }

    /// Whether a chown would change the mode of `node`.
    pub async fn has_set_id_bits(&self, client: &Client, node: INodeNo) -> Result<bool, Error> {
        const EXECUTABLE_SETGID: u16 = SETGID | libc::S_IXGRP as u16;
        if self.update_node(node, |node| node.last_attributes.kind)? == FileKind::Directory {
            return Ok(false);
        }
        let permissions = self.switch_to_root(client).get_permissions(to_inode(node)).await;
        Ok(ignore_missing(permissions)?.is_some_and(|Permissions { mode, .. }| {
            mode & libc::S_ISUID as u16 != 0 || mode & EXECUTABLE_SETGID == EXECUTABLE_SETGID
        }))
    }

    /// The kernel removes setgid from a new mode unless `caller` is in the group that it last saw.
    /// If the present group would have kept that bit, fails with `ENOENT`, which becomes `ESTALE`. The
    /// kernel then has that group, and repeats any call other than `fchmod`.
    async fn check_kernel_group(
        &self,
        client: &Client,
        thread: ThreadId,
        node: INodeNo,
    ) -> Result<(), Error> {
        let caller = client.caller();
        let is_member = |gid| caller.uid == 0 || caller.gid == gid || caller.groups.contains(&gid);
        if is_member(self.update_node(node, |node| node.last_attributes.gid)?) {
            return Ok(());
        }
        let permissions = self.switch_to_root(client).get_permissions(to_inode(node)).await;
        if ignore_missing(permissions)?.is_none_or(|permissions| !is_member(permissions.gid)) {
            return Ok(());
        }
        self.force_kernel_refresh(thread, node).await;
        Err(Errno::ENOENT.into())
    }

    pub async fn get_xattr(
        &self,
        client: &Client,
        node: INodeNo,
        name: Bytes,
    ) -> Result<Bytes, Error> {
        let result = client.getxattr(to_inode(node), name.clone()).await;
        self.fall_back_to_local_xattrs(result, node, |inode| {
            check_xattr_access(client, inode, &name, READ)?;
            inode.xattrs.get(&name).cloned().ok_or(Errno::ENODATA)
        })
        .await
    }

    pub async fn list_xattrs(&self, node: INodeNo) -> Result<Vec<Bytes>, Error> {
        let result = self.get_root_client().listxattr(to_inode(node)).await;
        self.fall_back_to_local_xattrs(result, node, |inode| {
            Ok(inode.xattrs.keys().cloned().collect())
        })
        .await
    }

    pub async fn set_xattr(
        &self,
        client: &Client,
        thread: ThreadId,
        node: INodeNo,
        name: Bytes,
        value: Bytes,
        mode: XattrMode,
    ) -> Result<(), Error> {
        self.check_acl_support(&name)?;
        self.check_root_xattr(client, thread, to_inode(node), &name).await?;
        if name == CAPABILITY_XATTR {
            self.prepare_privilege_grant(node).await?;
        }
        let result = client.setxattr(to_inode(node), name.clone(), value.clone(), mode).await;
        // An ACL changes the mode.
        if let Some(attributes) = result.as_ref().ok().and_then(|changed| changed.value.attributes)
        {
            self.lock_tables().kernel.nodes.record_own_change(thread, attributes);
        }
        self.fall_back_to_local_xattrs(result.map(drop), node, |inode| {
            check_xattr_access(client, inode, &name, WRITE)?;
            if ACL_XATTRS.contains(&&name[..]) {
                return Caller(client.caller()).set_acl(inode, &name, &value);
            }
            let xattrs = &mut inode.xattrs;
            match (mode, xattrs.contains_key(&name)) {
                (XattrMode::Create, true) => return Err(Errno::EEXIST),
                (XattrMode::Replace, false) => return Err(Errno::ENODATA),
                _ => xattrs.insert(name, value),
            };
            Ok(())
        })
        .await
    }

    pub async fn remove_xattr(
        &self,
        client: &Client,
        thread: ThreadId,
        node: INodeNo,
        name: Bytes,
    ) -> Result<(), Error> {
        let inode = to_inode(node);
        if ACL_XATTRS.contains(&&name[..]) {
            return self
                .set_xattr(client, thread, node, name, Bytes::new(), XattrMode::Replace)
                .await;
        }
        self.check_root_xattr(client, thread, inode, &name).await?;
        let is_capability = name == CAPABILITY_XATTR;
        let status = if is_capability { read_status(thread)? } else { ThreadStatus::default() };
        if status.lacks_capabilities(CAP_SETFCAP) {
            // The kernel refuses such a caller's own removal, so this one is the first step of a setattr.
            // That may have been checked against an earlier owner, and may yet be refused.
            return self.update_node(node, |node| node.capability_remover = Some(thread));
        }
        let result = if !is_capability || client.caller().uid == 0 {
            client.removexattr(inode, name.clone()).await.map(drop)
        } else if status.has_fsuid(client.caller().uid)
            && thread.has_uid_map_of_mount().map_err(report_proc_error)?
            && !self.has_set_id_bits(client, node).await?
        {
            // `CAP_SETFCAP` permits this removal on any file, and the service knows no capabilities. With
            // setuid or setgid, it may be the first step of a `chown(-1, -1)` that the service refuses.
            self.switch_to_root(client).removexattr(inode, name.clone()).await.map(drop)
        } else {
            self.get_xattr(&self.switch_to_root(client), node, name.clone()).await?;
            let changes = AttributeChanges::default();
            client
                .execute(Operation::RemoveCapability {
                    inode,
                    changes,
                    is_open: false,
                    is_chown: false,
                })
                .await
                .map(drop)
        };
        self.fall_back_to_local_xattrs(result, node, |inode| {
            check_xattr_access(client, inode, &name, WRITE)?;
            inode.xattrs.remove(&name).map(drop).ok_or(Errno::ENODATA)
        })
        .await
    }

    /// Removes `security.capability` from `node` as root. Without that attribute, it costs only a read.
    pub async fn remove_capability(&self, node: INodeNo) -> Result<(), Error> {
        let (client, name) = (self.get_root_client(), Bytes::from(CAPABILITY_XATTR));
        let removal = async {
            self.get_xattr(&client, node, name.clone()).await?;
            let result = client.removexattr(to_inode(node), name.clone()).await.map(drop);
            self.fall_back_to_local_xattrs(result, node, |inode| {
                inode.xattrs.remove(&name).map(drop).ok_or(Errno::ENODATA)
            })
            .await
        };
        match removal.await {
            Err(Error::Errno(Errno::ENODATA)) => Ok(()),
            result => result,
        }
    }

    async fn fall_back_to_local_xattrs<T>(
        &self,
        result: Result<T, Error>,
        node: INodeNo,
        operation: impl FnOnce(&mut Inode) -> Result<T, Errno>,
    ) -> Result<T, Error> {
        if let Some(value) = ignore_missing(result)? {
            return Ok(value);
        }
        Ok(self.update_deleted_inode(node, |deleted| operation(&mut deleted.inode)).await??)
    }

    pub fn record_attributes(&self, attributes: Attributes) -> Attributes {
        self.lock_tables().kernel.nodes.record_attributes(attributes);
        attributes
    }
}

/// The kernel has checked that `caller` may make `changes`, but perhaps against an earlier owner.
fn apply_changes(
    caller: &Credentials,
    inode: &mut Inode,
    changes: AttributeChanges,
) -> Result<Attributes, Errno> {
    let needs_owner = changes.mode.is_some() || changes.uid.or(changes.gid).is_some();
    if needs_owner && ![0, inode.attributes.uid].contains(&caller.uid) {
        return Err(Errno::EPERM);
    }
    if let Some(mode) = changes.mode {
        change_mode(inode, mode);
    }
    let attributes = &mut inode.attributes;
    let now = to_file_time(SystemTime::now());
    let to_time = |change| match change {
        TimeChange::Now => now,
        TimeChange::To(time) => time,
    };
    let mtime = changes.mtime.or(changes.size.map(|_| TimeChange::Now));
    *attributes = Attributes {
        uid: changes.uid.unwrap_or(attributes.uid),
        gid: changes.gid.unwrap_or(attributes.gid),
        size: changes.size.unwrap_or(attributes.size),
        atime: changes.atime.map_or(attributes.atime, to_time),
        mtime: mtime.map_or(attributes.mtime, to_time),
        ctime: now,
        ..*attributes
    };
    Ok(*attributes)
}
