//! Conversions between the types of FUSE and those of the service.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use flushline_client::{
    AttributeChanges, Attributes, ChangedInode, Errno, FileKind, FileTime, InodeId, Mutation, Name,
    TimeChange, to_file_time,
};
use flushline_protocol::DATA_BLOCK_BYTES;
use fuser::{FileAttr, FileType, Generation, INodeNo, SetAttr, TimeOrNow};

use crate::kernel::Location;

pub(crate) const BLOCK_BYTES: u32 = 4096;
/// Each write is a request, so programs should buffer this much.
pub(crate) const PREFERRED_IO_BYTES: u32 = 128 << 10;
/// Inode ids are never reused.
pub(crate) const GENERATION: Generation = Generation(0);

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
        blocks: u64::from(attributes.block_count()) * (DATA_BLOCK_BYTES / 512),
        atime: to_system_time(attributes.atime),
        mtime: to_system_time(attributes.mtime),
        ctime: to_system_time(attributes.ctime),
        crtime: UNIX_EPOCH,
        kind: to_file_type(attributes.kind),
        perm: attributes.unix_mode(),
        nlink: attributes.link_count,
        uid: attributes.uid,
        gid: attributes.gid,
        rdev: attributes.device_number(),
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
