//! Conversions between the types of FUSE and those of the service.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use flushline_client::{
    AttributeChanges, Attributes, ChangedInode, Credentials, Errno, FileKind, FileTime, InodeId,
    Mutation, Name, TimeChange, to_file_time,
};
use fuser::{FileAttr, FileType, Generation, INodeNo, Request, SetAttr, TimeOrNow};

use crate::nodes::Location;
use crate::threads::{ThreadId, ThreadStatus};

pub(crate) const BLOCK_BYTES: u32 = 4096;
/// Inode ids are never reused.
pub(crate) const GENERATION: Generation = Generation(0);
/// Linux's uid and gid for an identity that has no mapping.
const OVERFLOW_ID: u32 = 65_534;

const FILE_TYPES: [(FileKind, FileType); 7] = [
    (FileKind::File, FileType::RegularFile),
    (FileKind::Directory, FileType::Directory),
    (FileKind::Symlink, FileType::Symlink),
    (FileKind::Fifo, FileType::NamedPipe),
    (FileKind::Socket, FileType::Socket),
    (FileKind::CharacterDevice, FileType::CharDevice),
    (FileKind::BlockDevice, FileType::BlockDevice),
];

pub(crate) fn to_inode(node: INodeNo) -> InodeId {
    InodeId(node.0)
}

pub(crate) fn to_node(inode: InodeId) -> INodeNo {
    INodeNo(inode.0)
}

pub(crate) fn to_file_type(kind: FileKind) -> FileType {
    FILE_TYPES.iter().find(|pair| pair.0 == kind).expect("FILE_TYPES is complete").1
}

pub(crate) fn to_file_kind(file_type: FileType) -> FileKind {
    FILE_TYPES.iter().find(|pair| pair.1 == file_type).expect("FILE_TYPES is complete").0
}

pub(crate) fn to_location(parent: INodeNo, name: &OsStr) -> Result<Location, Errno> {
    Ok(Location { parent, name: Name::new(name.as_bytes())? })
}

pub(crate) fn to_bytes(text: &OsStr) -> Bytes {
    Bytes::copy_from_slice(text.as_bytes())
}

pub(crate) fn to_file_attr(attributes: &Attributes) -> FileAttr {
    FileAttr {
        ino: to_node(attributes.id),
        size: attributes.size,
        blocks: 0,
        atime: to_system_time(attributes.atime),
        mtime: to_system_time(attributes.mtime),
        ctime: to_system_time(attributes.ctime),
        crtime: UNIX_EPOCH,
        kind: to_file_type(attributes.kind),
        perm: attributes.mode,
        nlink: attributes.link_count,
        uid: attributes.uid,
        gid: attributes.gid,
        rdev: attributes.device,
        blksize: BLOCK_BYTES,
        flags: 0,
    }
}

pub(crate) fn to_changes(changes: &SetAttr) -> AttributeChanges {
    let convert_time = |time| match time {
        TimeOrNow::Now => TimeChange::Now,
        TimeOrNow::SpecificTime(time) => TimeChange::To(to_file_time(time)),
    };
    AttributeChanges {
        mode: changes.mode.map(|mode| mode.bits()),
        uid: changes.uid,
        gid: changes.gid,
        size: changes.size,
        atime: changes.atime.map(convert_time),
        mtime: changes.mtime.map(convert_time),
    }
}

/// FUSE does not pass supplementary groups, so they come from the status of the calling thread.
pub(crate) fn read_credentials(request: &Request) -> Credentials {
    read_caller(request).0
}

/// The service knows no capabilities. It treats the open of a caller that may have one to override
/// permissions as root's, so that the kernel's check decides.
pub(crate) fn read_open_credentials(request: &Request, access_mask: u8) -> Credentials {
    let (credentials, status) = read_caller(request);
    let may_override = status
        .has_permission_override(access_mask == libc::R_OK as u8)
        .is_none_or(|has_override| has_override && ThreadId::from(request).has_uid_map_of_mount());
    if may_override { Credentials::default() } else { credentials }
}

fn read_caller(request: &Request) -> (Credentials, ThreadStatus) {
    let (uid, gid) = (request.uid().unwrap_or(OVERFLOW_ID), request.gid().unwrap_or(OVERFLOW_ID));
    let status =
        if uid == 0 { ThreadStatus::default() } else { ThreadId::from(request).read_status() };
    (Credentials { uid, gid, groups: status.list_groups() }, status)
}

fn to_system_time(time: FileTime) -> SystemTime {
    let offset = Duration::from_nanos(time.0.unsigned_abs());
    if time.0 < 0 { UNIX_EPOCH - offset } else { UNIX_EPOCH + offset }
}

pub(crate) fn to_saved_attributes(mutation: Mutation<ChangedInode>) -> Mutation<Attributes> {
    Mutation {
        value: mutation.value.attributes.expect("a mount's mutations are sync"),
        is_saved: true,
    }
}
