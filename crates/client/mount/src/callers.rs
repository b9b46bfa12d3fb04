//! The credentials with which the service checks a request.

use std::io;

use flushline_client::{Credentials, Error, Failure};
use flushline_protocol::MAX_GROUP_COUNT;
use fuser::Request;

use crate::threads::{ThreadId, ThreadStatus};

/// Linux's uid and gid for an identity that has no mapping.
pub(crate) const OVERFLOW_ID: u32 = 65_534;

/// FUSE does not pass supplementary groups, so they come from the status of the calling thread.
pub(crate) fn read_credentials(request: &Request) -> Result<Credentials, Error> {
    Ok(read_caller(request)?.0)
}

/// The service knows no capabilities. It treats the open of a caller that has one to override
/// permissions as root's, so that the kernel's check decides.
pub(crate) fn read_open_credentials(
    request: &Request,
    access_mask: u8,
) -> Result<Credentials, Error> {
    let (credentials, status) = read_caller(request)?;
    let has_override = status.has_permission_override(access_mask == libc::R_OK as u8)
        && ThreadId::from(request).has_uid_map_of_mount().map_err(report_proc_error)?;
    Ok(if has_override { Credentials::default() } else { credentials })
}

/// For a read that follows a permission check by the kernel, so that the service repeats the check at the
/// instant of the read. Returns root's credentials, which leave the decision to the kernel, unless the
/// service can get all that the kernel's check of an inode of `owner_uid` has used.
pub(crate) fn read_recheck_credentials(
    request: &Request,
    owner_uid: u32,
) -> Result<Credentials, Error> {
    let (credentials, status) = read_caller(request)?;
    // The capabilities of a user namespace apply only to the inodes whose owners it maps.
    let has_override = status.has_permission_override(true)
        && (ThreadId::from(request).read_mapped_uids().map_err(report_proc_error)?)
            .is_none_or(|ranges| ranges.iter().any(|range| range.contains(&owner_uid.into())));
    let is_complete = request.uid().is_some_and(|uid| status.has_fsuid(uid))
        && credentials.groups.len() <= MAX_GROUP_COUNT;
    Ok(if is_complete && !has_override { credentials } else { Credentials::default() })
}

fn read_caller(request: &Request) -> Result<(Credentials, ThreadStatus), Error> {
    let (uid, gid) = (request.uid().unwrap_or(OVERFLOW_ID), request.gid().unwrap_or(OVERFLOW_ID));
    let status = match uid {
        0 => ThreadStatus::default(),
        _ => read_status(request.into())?,
    };
    Ok((Credentials { uid, gid, groups: status.list_groups() }, status))
}

pub(crate) fn read_status(thread: ThreadId) -> Result<ThreadStatus, Error> {
    thread.read_status().map_err(report_proc_error)
}

/// The request has not been sent, so it fails with `EAGAIN`.
pub(crate) fn report_proc_error(error: io::Error) -> Error {
    tracing::warn!(%error, "cannot read the credentials of a caller from /proc");
    Failure::Unavailable.into()
}
