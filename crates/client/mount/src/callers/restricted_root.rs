//! Checks for a caller with uid 0 that lacks capabilities, or has them only in a user namespace. The service
//! takes it for root.
//!
//! The kernel checks such a caller, but a setattr against the owner that it last saw, and a rename
//! only against a target that it has found.

use std::ops::Range;

use flushline_client::{AttributeChanges, Client, Credentials, Errno, Error, InodeId, TimeChange};
use flushline_protocol::{ACL_XATTRS, LAYOUT_XATTR, PROJECT_XATTR};
use fuser::INodeNo;

use crate::callers::threads::{CAP_CHOWN, CAP_DAC_OVERRIDE, CAP_FOWNER, CAP_FSETID, ThreadId};
use crate::callers::{OVERFLOW_ID, read_status, report_proc_error};
use crate::convert::to_inode;
use crate::kernel::Location;
use crate::operations::attributes::SETGID;
use crate::state::{MountState, ignore_missing};

const STICKY: u16 = libc::S_ISVTX as u16;
const GROUP_WRITE: u16 = libc::S_IWGRP as u16;
const OTHER_WRITE: u16 = libc::S_IWOTH as u16;

impl MountState {
    /// Fails with `EPERM` if `changes` need the ownership of `inode` or a capability, and uid 0 has neither.
    pub async fn check_root_setattr(
        &self,
        client: &Client,
        thread: ThreadId,
        inode: InodeId,
        changes: &AttributeChanges,
    ) -> Result<(), Error> {
        let is_touch = matches!(
            (changes.atime, changes.mtime),
            (Some(TimeChange::Now), Some(TimeChange::Now))
        );
        let sets_time = !is_touch && changes.atime.or(changes.mtime).is_some();
        if is_touch && changes.size.is_none() {
            self.check_root_touch(client, thread, inode).await?;
        }
        // The kernel adds the mtime to a truncation, which needs no ownership.
        let needs_fowner = changes.size.is_none() && (changes.mode.is_some() || sets_time);
        let needs_chown = changes.uid.or(changes.gid).is_some();
        let mask = u64::from(needs_fowner) * CAP_FOWNER + u64::from(needs_chown) * CAP_CHOWN;
        if mask != 0
            && let Some(scope) = read_root_scope(client, thread, mask)?
        {
            self.check_root_ownership(client, &scope, inode).await?;
        }
        Ok(())
    }

    /// Fails with `EPERM` if uid 0 may not change the extended attribute `name` of `inode`. The kernel checks an
    /// ACL against the owner that it last saw, and no other name in `system.` at all.
    pub async fn check_root_xattr(
        &self,
        client: &Client,
        thread: ThreadId,
        inode: InodeId,
        name: &[u8],
    ) -> Result<(), Error> {
        let is_acl = ACL_XATTRS.contains(&name);
        if !is_acl && name != LAYOUT_XATTR && name != PROJECT_XATTR {
            return Ok(());
        }
        match read_root_scope(client, thread, CAP_FOWNER)? {
            None => Ok(()),
            Some(scope) if is_acl => self.check_root_ownership(client, &scope, inode).await,
            Some(_) => Err(Errno::EPERM.into()),
        }
    }

    /// Fails with `EPERM` if a chown would change the mode of `node`, and uid 0 may not do that.
    pub async fn check_root_chown(
        &self,
        client: &Client,
        thread: ThreadId,
        node: INodeNo,
    ) -> Result<(), Error> {
        if let Some(scope) = read_root_scope(client, thread, CAP_FOWNER)?
            && self.has_set_id_bits(client, node).await?
        {
            self.check_root_ownership(client, &scope, to_inode(node)).await?;
        }
        Ok(())
    }

    /// Fails with `EACCES` if uid 0 neither owns `inode` nor may write it, and no capability overrides that.
    async fn check_root_touch(
        &self,
        client: &Client,
        thread: ThreadId,
        inode: InodeId,
    ) -> Result<(), Error> {
        if let Some(owner_scope) = read_root_scope(client, thread, CAP_FOWNER)?
            && let Some(override_scope) = read_root_scope(client, thread, CAP_DAC_OVERRIDE)?
            && let Some(permissions) = ignore_missing(client.get_permissions(inode).await)?
            && permissions.uid != 0
            && !owner_scope.contains_uid(permissions.uid)
            && !override_scope.contains_uid(permissions.uid)
        {
            let is_member = is_group_member(client, thread, permissions.gid)?;
            if permissions.mode & if is_member { GROUP_WRITE } else { OTHER_WRITE } == 0 {
                return Err(Errno::EACCES.into());
            }
        }
        Ok(())
    }

    /// Removes setgid from the new mode in `changes` if uid 0 lacks `CAP_FSETID` and is not in the group.
    pub async fn restrict_root_setgid(
        &self,
        client: &Client,
        thread: ThreadId,
        inode: InodeId,
        mut changes: AttributeChanges,
    ) -> Result<AttributeChanges, Error> {
        if let Some(mode) = changes.mode.filter(|mode| mode & SETGID != 0)
            && let Some(scope) = read_root_scope(client, thread, CAP_FSETID)?
            && let Some(permissions) = ignore_missing(client.get_permissions(inode).await)?
            && !scope.contains_uid(permissions.uid)
            && !is_group_member(client, thread, changes.gid.unwrap_or(permissions.gid))?
        {
            changes.mode = Some(mode & !SETGID);
        }
        Ok(changes)
    }

    /// Returns a client whose truncation removes setuid and setgid, if uid 0 lacks `CAP_FSETID`. Linux
    /// does not accept that of a user namespace here, and since 5.11 says so with `must_clear_set_id`.
    pub fn get_restricted_truncation_client(
        &self,
        client: &Client,
        thread: ThreadId,
        must_clear_set_id: bool,
    ) -> Result<Option<Client>, Error> {
        let caller = Credentials { uid: OVERFLOW_ID, gid: OVERFLOW_ID, groups: Vec::new() };
        let is_restricted = (must_clear_set_id && client.caller().uid == 0)
            || read_root_scope(client, thread, CAP_FSETID)?.is_some();
        Ok(is_restricted.then(|| self.switch_caller(client, caller)))
    }

    /// Fails with `EPERM` if the sticky bit forbids uid 0 to replace what is at `target`.
    pub async fn check_root_replacement(
        &self,
        client: &Client,
        thread: ThreadId,
        target: &Location,
    ) -> Result<(), Error> {
        let Some(scope) = read_root_scope(client, thread, CAP_FOWNER)? else { return Ok(()) };
        let parent = client.get_permissions(to_inode(target.parent)).await?;
        if parent.mode & STICKY != 0
            && parent.uid != 0
            && let Some(child) =
                ignore_missing(client.lookup(parent.id, target.name.clone()).await)?
        {
            self.check_root_ownership(client, &scope, child.id).await?;
        }
        Ok(())
    }

    async fn check_root_ownership(
        &self,
        client: &Client,
        scope: &CapabilityScope,
        inode: InodeId,
    ) -> Result<(), Error> {
        match ignore_missing(self.switch_to_root(client).get_permissions(inode).await)? {
            Some(permissions) if permissions.uid != 0 && !scope.contains_uid(permissions.uid) => {
                Err(Errno::EPERM.into())
            }
            _ => Ok(()),
        }
    }
}

/// The credentials of uid 0 have no supplementary groups, so they come from the status of `thread`.
fn is_group_member(client: &Client, thread: ThreadId, gid: u32) -> Result<bool, Error> {
    Ok(client.caller().gid == gid || read_status(thread)?.list_groups().contains(&gid))
}

/// The owners of the inodes to which a capability applies.
struct CapabilityScope(Vec<Range<u64>>);

impl CapabilityScope {
    fn contains_uid(&self, uid: u32) -> bool {
        self.0.iter().any(|range| range.contains(&uid.into()))
    }
}

/// Returns `None` unless the caller has uid 0, and is known to lack a capability in `mask` for some inodes.
fn read_root_scope(
    client: &Client,
    thread: ThreadId,
    mask: u64,
) -> Result<Option<CapabilityScope>, Error> {
    if client.caller().uid != 0 {
        Ok(None)
    } else if read_status(thread)?.lacks_capabilities(mask) {
        Ok(Some(CapabilityScope(Vec::new())))
    } else {
        Ok(thread.read_mapped_uids().map_err(report_proc_error)?.map(CapabilityScope))
    }
}
