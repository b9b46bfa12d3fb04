//! Extended attributes that are too large for the record of their inode.
//!
//! Every change of an inode rewrites its record, and so does every change of a directory's names. Up to
//! 256 bytes cost less there than a second record would. More move to the *overflow record*,
//! whose key follows that of the inode. The inode then has a *stub*: one attribute with an empty name,
//! whose value is the number of moved bytes. Disks before format 6 have attributes of any size inline,
//! and the next write of the whole inode moves them.
//!
//! Attributes in the `system.` namespace always stay inline, because permission checks read them.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use bytes::Bytes;
use flushline_faults::{Limit, LimitName};
use flushline_protocol::{Inode, NamespaceRecord};

use crate::key::Key;
use crate::value::MalformedRecord;

/// For the names and values of one inode together.
const MAX_INLINE_XATTR_BYTES: Limit<usize> = Limit::new(LimitName::InlineXattrBytes, 256);
/// A simulation shrinks this to get the large inode records of earlier disks.
const MAX_OVERFLOW_XATTR_BYTES: Limit<usize> =
    Limit::new(LimitName::OverflowXattrBytes, usize::MAX);

/// A name and its value.
pub type XattrPair<'a> = (&'a [u8], &'a [u8]);
pub type XattrMap = BTreeMap<Bytes, Bytes>;

pub fn needs_overflow(byte_count: usize) -> bool {
    byte_count > MAX_INLINE_XATTR_BYTES.get() && byte_count <= MAX_OVERFLOW_XATTR_BYTES.get()
}

pub fn is_always_inline(name: &[u8]) -> bool {
    name.starts_with(b"system.")
}

/// The value of an overflow record: the number of attributes, the end offset of each name and of its value, and
/// then those names and values, in the order of the names. The integers have 16 bits and are little-endian.
pub struct OverflowRecord<'a> {
    end_offsets: &'a [[u8; 2]],
    bytes: &'a [u8],
}

impl<'a> OverflowRecord<'a> {
    pub fn new(value: &'a [u8]) -> Result<Self, MalformedRecord> {
        let (count, rest) = value.split_first_chunk().ok_or(MalformedRecord)?;
        let table_bytes = 4 * usize::from(u16::from_le_bytes(*count));
        let (table, bytes) = rest.split_at_checked(table_bytes).ok_or(MalformedRecord)?;
        Ok(Self { end_offsets: table.as_chunks().0, bytes })
    }

    fn get_pair(&self, index: usize) -> Result<XattrPair<'a>, MalformedRecord> {
        let get_end = |index: usize| usize::from(u16::from_le_bytes(self.end_offsets[index]));
        let (start, middle) = ((2 * index).checked_sub(1).map_or(0, get_end), get_end(2 * index));
        let value = self.bytes.get(middle..get_end(2 * index + 1));
        self.bytes.get(start..middle).zip(value).ok_or(MalformedRecord)
    }

    /// A binary search, so reading each of many attributes does not take quadratic time.
    pub fn find_value(&self, name: &[u8]) -> Result<Option<&'a [u8]>, MalformedRecord> {
        let mut indexes = 0..self.end_offsets.len() / 2;
        while !indexes.is_empty() {
            let index = indexes.start.midpoint(indexes.end);
            let (other, value) = self.get_pair(index)?;
            match other.cmp(name) {
                Ordering::Less => indexes.start = index + 1,
                Ordering::Equal => return Ok(Some(value)),
                Ordering::Greater => indexes.end = index,
            }
        }
        Ok(None)
    }
}

/// Decodes an [`OverflowRecord`] into its names and values.
pub fn decode_pairs(value: &[u8]) -> Result<Vec<XattrPair<'_>>, MalformedRecord> {
    let record = OverflowRecord::new(value)?;
    (0..record.end_offsets.len() / 2).map(|index| record.get_pair(index)).collect()
}

/// Returns an [`OverflowRecord`]. A call with over 64 KiB of `pairs` fails before it stores them.
pub fn encode_pairs(pairs: &[XattrPair]) -> Bytes {
    let parts = pairs.iter().flat_map(|&(name, value)| [name, value]);
    let (mut value, mut end_offset) = ((pairs.len() as u16).to_le_bytes().to_vec(), 0);
    for part in parts.clone() {
        end_offset += part.len();
        value.extend((end_offset as u16).to_le_bytes());
    }
    value.reserve(end_offset);
    parts.for_each(|part| value.extend_from_slice(part));
    value.into()
}

pub fn collect_pairs(pairs: &[XattrPair]) -> XattrMap {
    let copy = Bytes::copy_from_slice;
    pairs.iter().map(|(name, value)| (copy(name), copy(value))).collect()
}

pub fn build_stub(byte_count: usize) -> XattrMap {
    [(Bytes::new(), Bytes::copy_from_slice(&(byte_count as u32).to_le_bytes()))].into()
}

/// Returns the size of the names and values in the overflow record of the stored `inode`, if it has one.
#[inline]
pub fn find_overflow_bytes(inode: &Inode) -> Option<usize> {
    let (_, value) = inode.xattrs.first_key_value().filter(|(name, _)| name.is_empty())?;
    Some(value[..].try_into().map_or(0, u32::from_le_bytes) as usize)
}

/// Like [`Inode::count_xattr_bytes`], for a stored `inode`.
pub fn count_stored_xattr_bytes(inode: &Inode) -> usize {
    let inline_bytes = inode.count_xattr_bytes();
    find_overflow_bytes(inode)
        .map_or(inline_bytes, |bytes| (inline_bytes + bytes).saturating_sub(size_of::<u32>()))
}

/// Replaces the stub of `inode` by the content of `overflow`, which `discard-damage` may have removed.
pub fn attach_overflow(inode: &mut Inode, overflow: Option<&[u8]>) -> Result<(), MalformedRecord> {
    if find_overflow_bytes(inode).is_some() {
        inode.xattrs.pop_first();
        inode.xattrs.append(&mut collect_pairs(&overflow.map_or(Ok(Vec::new()), decode_pairs)?));
    }
    Ok(())
}

/// Joins each inode with its overflow record during a scan in key order.
#[derive(Default)]
pub struct RecordJoiner {
    incomplete_inode: Option<Box<Inode>>,
}

impl RecordJoiner {
    /// Returns `record`, or keeps it for [`Self::complete_record`] if it is an inode with a stub.
    pub fn add_record(&mut self, record: NamespaceRecord) -> Option<NamespaceRecord> {
        match record {
            NamespaceRecord::Inode(inode) if find_overflow_bytes(&inode).is_some() => {
                self.incomplete_inode = Some(Box::new(inode));
                None
            }
            record => Some(record),
        }
    }

    /// Returns the inode that was kept, if any. `next` is the next key of the scan with its value, or `None`
    /// at the end.
    #[inline]
    pub fn complete_record(
        &mut self,
        next: Option<(&[u8], &[u8])>,
    ) -> Result<Option<NamespaceRecord>, MalformedRecord> {
        let Some(mut inode) = self.incomplete_inode.take() else { return Ok(None) };
        let overflow = next.filter(|(key, _)| **key == *Key::for_xattrs(inode.attributes.id));
        attach_overflow(&mut inode, overflow.map(|(_, value)| value))?;
        Ok(Some(NamespaceRecord::Inode(*inode)))
    }
}
