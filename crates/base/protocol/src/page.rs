//! The entries of a `readdir` page, kept in their encoding.

use std::fmt;

use serde::de::{SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Child, DirectoryEntry, NameRef, codec};

/// A list of entries in one allocation. It encodes and prints like a `Vec<DirectoryEntry>`.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct PackedEntries {
    /// The encodings of the entries, without their count.
    bytes: Vec<u8>,
    entry_count: usize,
}

/// A [`DirectoryEntry`] that borrows its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryRef<'a> {
    #[serde(borrow)]
    pub name: NameRef<'a>,
    pub child: Child,
}

impl<'a> From<&'a DirectoryEntry> for EntryRef<'a> {
    fn from(entry: &'a DirectoryEntry) -> Self {
        Self { name: entry.name.to_ref(), child: entry.child }
    }
}

impl From<EntryRef<'_>> for DirectoryEntry {
    fn from(entry: EntryRef<'_>) -> Self {
        Self { name: entry.name.into(), child: entry.child }
    }
}

impl PackedEntries {
    /// Reserves the space of `entry_count` entries with names of a typical length.
    pub fn with_capacity(entry_count: usize) -> Self {
        const TYPICAL_ENTRY_BYTES: usize = 64;
        const MAX_RESERVED_ENTRIES: usize = 128;
        let capacity = entry_count.min(MAX_RESERVED_ENTRIES) * TYPICAL_ENTRY_BYTES;
        Self { bytes: Vec::with_capacity(capacity), entry_count: 0 }
    }

    #[inline]
    pub fn push(&mut self, entry: EntryRef<'_>) {
        codec::encode_into(&entry, &mut self.bytes);
        self.entry_count += 1;
    }

    pub fn len(&self) -> usize {
        self.entry_count
    }

    pub fn is_empty(&self) -> bool {
        self.entry_count == 0
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = EntryRef<'_>> {
        let mut bytes = &self.bytes[..];
        (0..self.entry_count).map(move |_| {
            let (name, child);
            ((name, child), bytes) =
                codec::decode_prefix(bytes).expect("`push` has encoded each entry");
            EntryRef { name: NameRef(name), child }
        })
    }

    /// The encodings of the entries, without their count.
    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Allocates each name.
    pub fn to_vec(&self) -> Vec<DirectoryEntry> {
        self.iter().map(DirectoryEntry::from).collect()
    }
}

impl<'a> FromIterator<EntryRef<'a>> for PackedEntries {
    fn from_iter<I: IntoIterator<Item = EntryRef<'a>>>(entries: I) -> Self {
        let entries = entries.into_iter();
        let mut packed = Self::with_capacity(entries.size_hint().0);
        entries.for_each(|entry| packed.push(entry));
        packed
    }
}

impl From<Vec<DirectoryEntry>> for PackedEntries {
    fn from(entries: Vec<DirectoryEntry>) -> Self {
        entries.iter().map(EntryRef::from).collect()
    }
}

impl fmt::Debug for PackedEntries {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_vec().fmt(formatter)
    }
}

impl Serialize for PackedEntries {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.entry_count))?;
        self.iter().try_for_each(|entry| sequence.serialize_element(&entry))?;
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for PackedEntries {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Vec::deserialize(deserializer).map(Self::from);
        }
        deserializer.deserialize_seq(EntriesVisitor)
    }
}

struct EntriesVisitor;

impl<'de> Visitor<'de> for EntriesVisitor {
    type Value = PackedEntries;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a list of directory entries")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<PackedEntries, A::Error> {
        let mut entries = PackedEntries::with_capacity(sequence.size_hint().unwrap_or(0));
        while let Some(entry) = sequence.next_element()? {
            entries.push(entry);
        }
        Ok(entries)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FileKind, InodeId, Name};

    #[test]
    fn packed_entries_encode_and_print_like_a_vector() {
        let entries = Vec::from_iter([1, 127, 128, 255].map(|length| DirectoryEntry {
            name: Name::new(vec![0xfe; length]).unwrap(),
            child: Child { id: InodeId(u64::MAX / length as u64), kind: FileKind::Symlink },
        }));
        let (packed, bytes) = (PackedEntries::from(entries.clone()), codec::encode(&entries));
        assert_eq!(codec::encode(&packed), bytes);
        assert_eq!(codec::decode::<PackedEntries>(&bytes).unwrap().to_vec(), entries);
        assert_eq!(format!("{packed:?}"), format!("{entries:?}"));
    }

    #[test]
    fn invalid_name_is_rejected() {
        let child = Child { id: InodeId::ROOT, kind: FileKind::File };
        assert!(codec::decode::<PackedEntries>(&codec::encode(&[("ab", child)][..])).is_ok());
        assert!(codec::decode::<PackedEntries>(&codec::encode(&[("a/b", child)][..])).is_err());
    }
}
