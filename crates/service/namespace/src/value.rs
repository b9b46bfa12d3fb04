//! Store values. A shard holds hundreds of millions of them, so they omit whatever the key implies.

use flushline_protocol::codec::{self, DecodeError, FixedBuffer};
use flushline_protocol::{
    ACL_FLAG, Attributes, Child, EntryRef, FileKind, FileTime, Inode, InodeId, MAX_SHARD_COUNT,
    NamespaceRecord, Permissions, ShardId,
};
use serde::Deserialize;

use crate::key::{self, Key, Table};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed namespace record")]
pub struct MalformedRecord;

impl From<DecodeError> for MalformedRecord {
    fn from(_: DecodeError) -> Self {
        Self
    }
}

/// The fields that every inode stores. The *tail* follows unless all its fields are empty: the device
/// number, the open count, the symlink target and the extended attributes.
#[derive(Deserialize)]
struct InodeHead {
    access: InodeAccess,
    size: u64,
    #[serde(with = "postcard::fixint::le")]
    mtime: i64,
    ctime_after_mtime: i64,
    atime_after_mtime: i64,
}

/// The fields that decide whether a directory may be used.
#[derive(Deserialize)]
struct InodeAccess {
    kind_and_mode: u16,
    uid: u32,
    gid: u32,
    link_count: u32,
}

const MODE_BITS: u32 = 12;

impl InodeAccess {
    #[inline(always)]
    fn to_permissions(&self, id: InodeId) -> Result<Permissions, MalformedRecord> {
        let kind = (self.kind_and_mode & !ACL_FLAG) >> MODE_BITS;
        let kind = FileKind::from_repr(kind as u8).ok_or(MalformedRecord)?;
        let mode = self.kind_and_mode & (((1 << MODE_BITS) - 1) | ACL_FLAG);
        Ok(Permissions { id, kind, mode, uid: self.uid, gid: self.gid })
    }
}

/// Returns the permissions and the link count, and decodes nothing else.
pub fn decode_permissions(
    id: InodeId,
    value: &[u8],
) -> Result<(Permissions, u32), MalformedRecord> {
    let (access, _): (InodeAccess, _) = codec::decode_prefix(value)?;
    Ok((access.to_permissions(id)?, access.link_count))
}

pub fn encode_inode(inode: &Inode, buffer: &mut Vec<u8>) {
    let Inode { attributes, open_count, symlink_target, xattrs } = inode;
    encode_inode_head(attributes, buffer);
    if (attributes.device, *open_count, symlink_target.len(), xattrs.len()) != (0, 0, 0, 0) {
        codec::encode_into(&(attributes.device, open_count, symlink_target, xattrs), buffer);
    }
}

fn encode_inode_head(attributes: &Attributes, buffer: &mut Vec<u8>) {
    let mut head = FixedBuffer::default();
    pack_inode_head(attributes, &mut head);
    head.append_to(buffer);
}

/// Replaces `head` by an `InodeHead`. That is the whole value of an inode that has nothing but `attributes`, and no device number.
#[inline(always)]
pub fn pack_inode_head(attributes: &Attributes, head: &mut FixedBuffer<56>) {
    let mtime = attributes.mtime.0;
    head.clear();
    head.push_short_varint(((attributes.kind as u16) << MODE_BITS | attributes.mode).into());
    head.push_short_varint(attributes.uid.into());
    head.push_short_varint(attributes.gid.into());
    head.push_short_varint(attributes.link_count.into());
    head.push_varint(attributes.size);
    head.push_fixint(mtime);
    head.push_signed_varint(attributes.ctime.0.wrapping_sub(mtime));
    head.push_signed_varint(attributes.atime.0.wrapping_sub(mtime));
}

/// Returns the attributes, and what follows the device number in the tail.
#[inline(always)]
fn split_inode(id: InodeId, value: &[u8]) -> Result<(Attributes, Option<&[u8]>), MalformedRecord> {
    let (head, tail): (InodeHead, _) = codec::decode_prefix(value)?;
    let (device, remainder) = match tail {
        [] => (0, None),
        _ => codec::decode_prefix(tail).map(|(device, remainder)| (device, Some(remainder)))?,
    };
    let Permissions { kind, mode, uid, gid, .. } = head.access.to_permissions(id)?;
    let attributes = Attributes {
        id,
        kind,
        mode,
        uid,
        gid,
        link_count: head.access.link_count,
        size: head.size,
        device,
        atime: FileTime(head.mtime.wrapping_add(head.atime_after_mtime)),
        mtime: FileTime(head.mtime),
        ctime: FileTime(head.mtime.wrapping_add(head.ctime_after_mtime)),
    };
    Ok((attributes, remainder))
}

/// Neither decodes nor validates the symlink target and the extended attributes.
pub fn decode_attributes(id: InodeId, value: &[u8]) -> Result<Attributes, MalformedRecord> {
    Ok(split_inode(id, value)?.0)
}

pub fn decode_inode(id: InodeId, value: &[u8]) -> Result<Inode, MalformedRecord> {
    let (attributes, remainder) = split_inode(id, value)?;
    let Some(remainder) = remainder else { return Ok(attributes.into()) };
    let (open_count, symlink_target, xattrs) = codec::decode(remainder)?;
    Ok(Inode { attributes, open_count, symlink_target, xattrs })
}

/// Returns the extended attribute `name` of the inode `value`, if it is in that record.
pub fn find_inline_xattr<'a>(
    id: InodeId,
    value: &'a [u8],
    name: &[u8],
) -> Result<Option<&'a [u8]>, MalformedRecord> {
    let Some(remainder) = split_inode(id, value)?.1 else { return Ok(None) };
    let ((_, _, xattr_count), mut pairs): ((u32, &[u8], usize), _) =
        codec::decode_prefix(remainder)?;
    for _ in 0..xattr_count {
        let pair: (&[u8], &[u8]);
        (pair, pairs) = codec::decode_prefix(pairs)?;
        if pair.0 == name {
            return Ok(Some(pair.1));
        }
    }
    Ok(None)
}

/// Appends the inode `value` to `buffer`, with the attributes that `change` leaves.
#[inline]
pub fn rewrite_attributes(
    id: InodeId,
    value: &[u8],
    buffer: &mut Vec<u8>,
    change: impl FnOnce(&mut Attributes),
) -> Result<(), MalformedRecord> {
    let (mut attributes, remainder) = split_inode(id, value)?;
    change(&mut attributes);
    match remainder {
        None if attributes.device == 0 => encode_inode_head(&attributes, buffer),
        None => encode_inode(&attributes.into(), buffer),
        Some(remainder) => {
            encode_inode_head(&attributes, buffer);
            codec::encode_into(&attributes.device, buffer);
            buffer.extend_from_slice(remainder);
        }
    }
    Ok(())
}

const KIND_BITS: u32 = 3;

pub fn encode_child(parent: InodeId, child: Child, buffer: &mut Vec<u8>) {
    pack_child(parent, child).append_to(buffer);
}

/// Encodes the child's number and kind as one integer, then its shard if that is not the parent's.
#[inline(always)]
pub fn pack_child(parent: InodeId, child: Child) -> FixedBuffer<24> {
    let mut value = FixedBuffer::default();
    value.push_varint(child.id.number() << KIND_BITS | child.kind as u64);
    if child.id.shard() != parent.shard() {
        value.push_short_varint(child.id.shard().0.into());
    }
    value
}

#[inline]
pub fn decode_child(parent: InodeId, value: &[u8]) -> Result<Child, MalformedRecord> {
    let (packed, tail): (u64, _) = codec::decode_prefix(value)?;
    let shard: ShardId = if tail.is_empty() { parent.shard() } else { codec::decode(tail)? };
    let number = packed >> KIND_BITS;
    if shard.0 >= MAX_SHARD_COUNT || number >> InodeId::NUMBER_BITS != 0 {
        return Err(MalformedRecord);
    }
    let kind = FileKind::from_repr(packed as u8 & ((1 << KIND_BITS) - 1)).ok_or(MalformedRecord)?;
    Ok(Child { id: InodeId::new(shard, number), kind })
}

/// Decodes a record of [`Table::Entry`].
#[inline]
pub fn decode_entry<'a>(key: &'a [u8], value: &[u8]) -> Result<EntryRef<'a>, MalformedRecord> {
    let parent = InodeId(key::decode_integer(key, 0)?);
    Ok(EntryRef { name: key::decode_name(key)?, child: decode_child(parent, value)? })
}

/// Returns the key of `record` and appends its value to `buffer`.
pub fn encode_record(record: &NamespaceRecord, buffer: &mut Vec<u8>) -> Key {
    match record {
        NamespaceRecord::Entry { parent, entry } => {
            encode_child(*parent, entry.child, buffer);
            Key::for_entry(*parent, &entry.name)
        }
        NamespaceRecord::Inode(inode) => {
            encode_inode(inode, buffer);
            Key::for_inode(inode.attributes.id)
        }
        NamespaceRecord::Parent { directory, parent } => {
            codec::encode_into(parent, buffer);
            Key::for_parent(*directory)
        }
    }
}

/// Returns `None` for the keys of other tables, which sort after every namespace record, and for a valid
/// overflow record. A [`RecordJoiner`](crate::overflow::RecordJoiner) adds that to its inode.
pub fn decode_record(key: &[u8], value: &[u8]) -> Result<Option<NamespaceRecord>, MalformedRecord> {
    let is_in_table = |table: Table| key.first() == Some(&(table as u8));
    let id = key::decode_integer(key, 0).map(InodeId);
    Ok(if is_in_table(Table::Entry) {
        Some(NamespaceRecord::Entry { parent: id?, entry: decode_entry(key, value)?.into() })
    } else if key::is_xattrs_key(key) {
        crate::overflow::decode_pairs(value).map(|_| None)?
    } else if is_in_table(Table::Inode) {
        Some(NamespaceRecord::Inode(decode_inode(id?, value)?))
    } else if is_in_table(Table::Parent) {
        Some(NamespaceRecord::Parent { directory: id?, parent: codec::decode(value)? })
    } else {
        None
    })
}

/// Returns, in key order, the records that a bulk load writes after the namespace records.
pub fn encode_counters(next_number: u64, inode_count: u64) -> [(Key, Vec<u8>); 2] {
    [(Table::NextNumber, next_number), (Table::InodeCount, inode_count)]
        .map(|(table, counter)| (Key::new(table), codec::encode(&counter)))
}

/// Returns the record that follows the counters of an added shard, and makes its first leader skip a random number
/// of ids. A history that the cluster has abandoned may have added that shard too.
pub fn encode_initial_skip() -> (Key, Vec<u8>) {
    (Key::new(Table::GrantEra), codec::encode(&flushline_protocol::Era(u64::MAX)))
}

/// Decodes a counter, which the bulk load has created.
pub fn decode_counter(value: Option<&[u8]>) -> Result<u64, MalformedRecord> {
    Ok(codec::decode(value.ok_or(MalformedRecord)?)?)
}
