//! The credentials with which the service checks a request.

pub mod rechecks;
mod restricted_root;
pub mod threads;
pub mod write_calls;

use std::io;

use flushline_client::{Credentials, Error, Failure, Permissions};
use flushline_protocol::MAX_GROUP_COUNT;
use fuser::Request;

use crate::callers::threads::{CAP_DAC_OVERRIDE, MappedIds, ThreadId, ThreadStatus};

/// Linux's uid and gid for an identity that has no mapping.
pub(crate) const OVERFLOW_ID: u32 = 65_534;

/// What a request says about its caller.
#[derive(Clone, Copy)]
pub(crate) struct RequestCaller {
    pub thread: ThreadId,
    pub uid: Option<u32>,
    gid: Option<u32>,
}

impl From<&Request> for RequestCaller {
    fn from(request: &Request) -> Self {
        Self { thread: request.into(), uid: request.uid(), gid: request.gid() }
    }
}

impl RequestCaller {
    /// For a node with root squash, where the groups of uid 0 matter too.
    pub fn read_squashed_credentials(self) -> Result<Credentials, Error> {
        Ok(Credentials { groups: read_status(self.thread)?.list_groups(), ..self.to_credentials() })
    }

    /// Like [`Self::read_squashed_credentials`], with only the groups that can be read and sent.
    pub fn read_available_credentials(self) -> Credentials {
        let mut credentials =
            self.read_squashed_credentials().unwrap_or_else(|_| self.to_credentials());
        credentials.groups.truncate(MAX_GROUP_COUNT);
        credentials
    }

    /// Whether a capability of the caller may override the permissions of some inode.
    pub fn may_override_permissions(self) -> Result<bool, Error> {
        Ok(self.uid == Some(0) || read_status(self.thread)?.has_permission_override(true))
    }

    /// Whether the caller is known to own both inodes or neither, and to be in both groups or neither.
    pub fn has_same_class(self, first: Permissions, second: Permissions) -> Result<bool, Error> {
        let (credentials, status) = (self.to_credentials(), read_status(self.thread)?);
        let is_member = |gid| credentials.gid == gid || status.list_groups().contains(&gid);
        Ok((credentials.uid == first.uid) == (credentials.uid == second.uid)
            && (first.gid == second.gid
                || status.has_fsuid(credentials.uid)
                    && is_member(first.gid) == is_member(second.gid)))
    }

    /// Whether the caller is root with `CAP_DAC_OVERRIDE` over every inode, so that no ACL affects its access.
    pub fn overrides_all_permissions(self) -> Result<bool, Error> {
        Ok(self.uid == Some(0)
            && !read_status(self.thread)?.lacks_capabilities(CAP_DAC_OVERRIDE)
            && self.thread.read_mapped_ids().map_err(report_proc_error)?.is_none())
    }

    /// The result has no supplementary groups.
    fn to_credentials(self) -> Credentials {
        let [uid, gid] = [self.uid, self.gid].map(|id| id.unwrap_or(OVERFLOW_ID));
        Credentials { uid, gid, groups: Vec::new() }
    }
}

/// FUSE does not pass supplementary groups, so they come from the status of the calling thread.
pub(crate) fn read_credentials(request: &Request) -> Result<Credentials, Error> {
    Ok(read_caller(request.into())?.0)
}

/// The service knows no capabilities. It treats the open of a caller that has one to override
/// permissions as root's, so that the kernel's check decides.
pub(crate) fn read_open_credentials(
    request: &Request,
    access_mask: u8,
) -> Result<Credentials, Error> {
    let (credentials, status) = read_caller(request.into())?;
    let has_override = status.has_permission_override(access_mask == libc::R_OK as u8)
        && ThreadId::from(request).has_uid_map_of_mount().map_err(report_proc_error)?;
    Ok(if has_override { Credentials::default() } else { credentials })
}

/// The default is root's, which leaves the decision to the kernel.
#[derive(Default)]
pub(crate) struct RecheckCredentials {
    pub credentials: Credentials,
    /// The owners and groups of the inodes on which the caller may have more rights than `credentials`.
    pub uncertain_owners: MappedIds,
    /// The caller's groups that exceed the limit of `credentials`.
    pub omitted_groups: Vec<u32>,
}

/// For a read that follows the kernel's permission check of an inode of the group `inode_gid`.
pub(crate) fn read_recheck_credentials(
    caller: RequestCaller,
    inode_gid: Option<u32>,
) -> Result<RecheckCredentials, Error> {
    let (mut credentials, status) = read_caller(caller)?;
    if !caller.uid.is_some_and(|uid| status.has_fsuid(uid)) {
        return Ok(RecheckCredentials::default());
    }
    let mut uncertain_owners = MappedIds::default();
    if status.has_permission_override(true) {
        match caller.thread.read_mapped_ids().map_err(report_proc_error)? {
            Some(ids) => uncertain_owners = ids,
            None => return Ok(RecheckCredentials::default()),
        }
    }
    let mut omitted_groups = Vec::new();
    if credentials.groups.len() > MAX_GROUP_COUNT {
        credentials.groups.sort_by_key(|&gid| Some(gid) != inode_gid);
        omitted_groups = credentials.groups.split_off(MAX_GROUP_COUNT);
    }
    Ok(RecheckCredentials { credentials, uncertain_owners, omitted_groups })
}

fn read_caller(caller: RequestCaller) -> Result<(Credentials, ThreadStatus), Error> {
    let credentials = caller.to_credentials();
    let status = match credentials.uid {
        0 => ThreadStatus::default(),
        _ => read_status(caller.thread)?,
    };
    Ok((Credentials { groups: status.list_groups(), ..credentials }, status))
}

pub(crate) fn read_status(thread: ThreadId) -> Result<ThreadStatus, Error> {
    thread.read_status().map_err(report_proc_error)
}

/// The request has not been sent, so it fails with `EAGAIN`.
pub(crate) fn report_proc_error(error: io::Error) -> Error {
    tracing::warn!(%error, "cannot read the credentials of a caller from /proc");
    Failure::Unavailable.into()
}
