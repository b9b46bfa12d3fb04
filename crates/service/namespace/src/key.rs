//! Store keys. Integers are big-endian, so byte order equals [`RecordKey`] order.

use flushline_protocol::{
    ClientId, Effect, InodeId, InternalRecordCounts, Name, NameRef, Object, RecordKey, Sequence,
};
use smallvec::SmallVec;

use crate::value::MalformedRecord;

/// The first byte of every key. The numbers are part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Table {
    Entry = 1,
    Inode = 2,
    Parent = 3,
    NextNumber = 4,
    InodeCount = 5,
    Handle = 6,
    Session = 7,
    Prepare = 8,
    Decision = 9,
    ResolvedBelow = 10,
    ReleaseWatermark = 20,
    PeerLsn = 21,
    PeerCheck = 22,
    GrantEra = 23,
    EvictionCount = 24,
    DiscardWatermark = 25,
    LeaseMarker = 31,
    Changelog = 32,
    ChangelogConsumer = 33,
    FileLock = 34,
    Quota = 35,
    ClientNode = 40,
}

/// A key or a key prefix. All but those with very long names stay on the stack. At 128 bytes in
/// all, a move still needs no call of `memcpy`.
#[derive(Clone, Debug, PartialEq, Eq, derive_more::Deref)]
#[deref(forward)]
pub struct Key(SmallVec<[u8; INLINE_KEY_BYTES]>);

const INLINE_KEY_BYTES: usize = 112;
const XATTRS_SUFFIX: u8 = b'x';

impl Key {
    #[inline]
    pub fn new(table: Table) -> Self {
        Self(SmallVec::from_buf_and_len([table as u8; INLINE_KEY_BYTES], 1))
    }

    /// Equals `new`, `with_integer` and `with_bytes`, each of which moves the whole key.
    #[inline(always)]
    pub fn from_parts(table: Table, integer: u64, suffix: &[u8]) -> Self {
        let (mut bytes, length) = ([0; INLINE_KEY_BYTES], 9 + suffix.len());
        if length > INLINE_KEY_BYTES {
            return Self::new(table).with_integer(integer).with_bytes(suffix);
        }
        bytes[0] = table as u8;
        bytes[1..9].copy_from_slice(&integer.to_be_bytes());
        bytes[9..length].copy_from_slice(suffix);
        Self(SmallVec::from_buf_and_len(bytes, length))
    }

    pub fn with_integer(self, integer: u64) -> Self {
        self.with_bytes(&integer.to_be_bytes())
    }

    pub fn with_bytes(mut self, bytes: &[u8]) -> Self {
        self.0.extend_from_slice(bytes);
        self
    }

    /// Returns the smallest key that is greater than this one.
    pub fn into_successor(self) -> Self {
        self.with_bytes(&[0])
    }

    /// The prefix of the entries of `directory`.
    pub fn for_directory(directory: InodeId) -> Self {
        Self::from_parts(Table::Entry, directory.0, &[])
    }

    #[inline(always)]
    pub fn for_entry(parent: InodeId, name: &Name) -> Self {
        Self::from_parts(Table::Entry, parent.0, name.as_bytes())
    }

    #[inline(always)]
    pub fn for_inode(id: InodeId) -> Self {
        Self::from_parts(Table::Inode, id.0, &[])
    }

    /// The key of the [overflow record](crate::overflow) of the inode `id`.
    pub fn for_xattrs(id: InodeId) -> Self {
        Self::from_parts(Table::Inode, id.0, &[XATTRS_SUFFIX])
    }

    pub fn for_parent(directory: InodeId) -> Self {
        Self::from_parts(Table::Parent, directory.0, &[])
    }

    /// The prefix of the reply slots of `client`. A record under this key marks an eviction.
    #[inline]
    pub fn for_session(client: ClientId) -> Self {
        Self::from_parts(Table::Session, client.0, &[])
    }

    #[inline]
    pub fn for_reply_slot(client: ClientId, slot: u64) -> Self {
        Self::from_parts(Table::Session, client.0, &slot.to_be_bytes())
    }

    pub fn for_consumer(name: &Name) -> Self {
        Self::new(Table::ChangelogConsumer).with_bytes(name.as_bytes())
    }

    pub fn for_record(key: &RecordKey) -> Self {
        match key {
            RecordKey::Entry(parent, name) => Self::for_entry(*parent, name),
            RecordKey::Inode(id) => Self::for_inode(*id),
            RecordKey::Parent(directory) => Self::for_parent(*directory),
        }
    }

    /// Returns the smallest key above those that store the record `key`.
    pub fn after_record(key: &RecordKey) -> Self {
        match key {
            RecordKey::Inode(id) => Self::for_xattrs(*id).into_successor(),
            _ => Self::for_record(key).into_successor(),
        }
    }

    /// Returns the key of the one record that `effect` changes.
    #[inline]
    pub fn for_effect(effect: &Effect) -> Self {
        match effect {
            Effect::SetEntry { parent, name, .. } => Self::for_entry(*parent, name),
            Effect::UpdateContents { directory, .. } | Effect::AddEntries { directory, .. } => {
                Self::for_inode(*directory)
            }
            _ => Self::for_object(&effect.to_object()).expect("no effect changes a reply"),
        }
    }

    /// Returns `None` for the objects that have no key of their own.
    #[inline(always)]
    pub fn for_object(object: &Object) -> Option<Self> {
        Some(match object {
            Object::Entry(parent, name) => Self::for_entry(*parent, name),
            Object::Inode(id) => Self::for_inode(*id),
            Object::Parent(directory) => Self::for_parent(*directory),
            Object::Xattrs(id) => Self::for_xattrs(*id),
            Object::NextNumber(_) => Self::new(Table::NextNumber),
            Object::Handle { inode, client, handle } => [client.0, inode.0, handle.0]
                .into_iter()
                .fold(Self::new(Table::Handle), Self::with_integer),
            Object::Contents(_) | Object::Reply(..) | Object::Charges(_) => return None,
        })
    }
}

impl From<&[u8]> for Key {
    fn from(bytes: &[u8]) -> Self {
        Self(SmallVec::from_slice(bytes))
    }
}

/// Returns the `index`th integer after the table byte of `key`.
pub fn decode_integer(key: &[u8], index: usize) -> Result<u64, MalformedRecord> {
    let bytes = key.get(1 + 8 * index..).and_then(<[u8]>::first_chunk).ok_or(MalformedRecord)?;
    Ok(u64::from_be_bytes(*bytes))
}

/// Whether `key` is that of an [overflow record](crate::overflow).
#[inline]
pub fn is_xattrs_key(key: &[u8]) -> bool {
    key.len() == 10 && key[0] == Table::Inode as u8 && key[9] == XATTRS_SUFFIX
}

/// Returns the name in a key of [`Table::Entry`].
#[inline]
pub fn decode_name(key: &[u8]) -> Result<NameRef<'_>, MalformedRecord> {
    key.get(9..).and_then(|name| NameRef::new(name).ok()).ok_or(MalformedRecord)
}

/// Returns the name in a key of [`Table::ChangelogConsumer`].
pub fn decode_consumer(key: &[u8]) -> Result<NameRef<'_>, MalformedRecord> {
    key.get(1..).and_then(|name| NameRef::new(name).ok()).ok_or(MalformedRecord)
}

/// Returns the parts of a key of [`Table::Handle`].
pub fn decode_handle(key: &[u8]) -> Result<(ClientId, InodeId, Sequence), MalformedRecord> {
    let decode = |index| decode_integer(key, index);
    Ok((ClientId(decode(0)?), InodeId(decode(1)?), Sequence(decode(2)?)))
}

/// Counts `key` if it belongs to a session or a transaction.
pub fn count_internal_record(counts: &mut InternalRecordCounts, key: &[u8]) {
    let is_in = |table: Table| key[0] == table as u8;
    // A session key without a slot marks an eviction.
    counts.reply_count += u64::from(is_in(Table::Session) && decode_integer(key, 1).is_ok());
    counts.handle_count += u64::from(is_in(Table::Handle));
    counts.prepare_count += u64::from(is_in(Table::Prepare));
    counts.decision_count += u64::from(is_in(Table::Decision));
}
