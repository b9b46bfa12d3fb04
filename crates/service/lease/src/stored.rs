//! The records from which a later leader learns whom it must wait for.

use flushline_namespace::key::{Key, Table};
use flushline_namespace::value::MalformedRecord;
use flushline_protocol::{Era, HolderId, LeaseObject, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// One marker covers 256 inode numbers, because the ids of a subtree are mostly adjacent.
const MARKER_SHIFT: u32 = 8;

// The byte after the table's in a key. The numbers are part of the disk format.
const ERA_TAG: u8 = 0;
const HOLDER_TAG: u8 = 1;
const INODE_TAG: u8 = 2;
const CONTENTS_TAG: u8 = 3;
const ENTRY_TAG: u8 = 4;
const EXISTENCE_TAG: u8 = 5;
const ERA_WAIT_TAG: u8 = 6;

/// Says that some holder may have a lease on one of the objects that map to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Marker {
    tag: u8,
    number: u64,
}

impl Marker {
    pub fn for_object(object: &LeaseObject) -> Self {
        let (tag, number) = match object {
            LeaseObject::Inode(id) | LeaseObject::Parent(id) => (INODE_TAG, id.0 >> MARKER_SHIFT),
            LeaseObject::Contents(id) => (CONTENTS_TAG, id.0 >> MARKER_SHIFT),
            LeaseObject::Entry(id, name) => (ENTRY_TAG, xxh3_64_with_seed(name.as_bytes(), id.0)),
            LeaseObject::Existence(id) => (EXISTENCE_TAG, id.0 >> MARKER_SHIFT),
        };
        Self { tag, number }
    }

    pub(crate) fn covers_existence(self) -> bool {
        self.tag == EXISTENCE_TAG
    }
}

/// What a later leader must assume of a holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HolderRecord {
    Caching,
    /// Its leases have expired, but it may have opens without a handle.
    Lapsed,
    /// It has not answered since a failover, and its leases end this long after any later election.
    Expiring {
        remaining_ms: u16,
    },
}

/// One write to [`Table::LeaseMarker`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordChange {
    /// A leader has delayed all changes for one lease in this era.
    SetEra(Era),
    /// The leaders of `era` have delayed all changes for one lease less `remaining_ms`.
    SetEraWait {
        era: Era,
        remaining_ms: u16,
    },
    SetHolder(HolderId, Option<HolderRecord>),
    AddMarker(Marker),
    RemoveMarker(Marker),
}

impl RecordChange {
    /// Returns the key and the value. `None` deletes the record.
    pub fn encode_record(self) -> (Key, Option<Vec<u8>>) {
        let (tag, number, value) = match self {
            Self::SetEra(era) => (ERA_TAG, 0, Some(codec::encode(&era))),
            Self::SetEraWait { era, remaining_ms } => {
                (ERA_WAIT_TAG, 0, Some(codec::encode(&(era, remaining_ms))))
            }
            Self::SetHolder(id, record) => (HOLDER_TAG, id.0, record.as_ref().map(codec::encode)),
            Self::AddMarker(Marker { tag, number }) => (tag, number, Some(Vec::new())),
            Self::RemoveMarker(Marker { tag, number }) => (tag, number, None),
        };
        (Key::new(Table::LeaseMarker).with_bytes(&[tag]).with_integer(number), value)
    }

    /// Returns the change that wrote a stored record.
    pub fn decode_record(key: &[u8], value: &[u8]) -> Result<Self, MalformedRecord> {
        let [_, tag, ref number @ ..] = *key else { return Err(MalformedRecord) };
        let number = u64::from_be_bytes(number.try_into().map_err(|_| MalformedRecord)?);
        Ok(match tag {
            ERA_TAG => Self::SetEra(codec::decode(value)?),
            ERA_WAIT_TAG => {
                let (era, remaining_ms) = codec::decode(value)?;
                Self::SetEraWait { era, remaining_ms }
            }
            HOLDER_TAG => Self::SetHolder(HolderId(number), Some(codec::decode(value)?)),
            INODE_TAG..=EXISTENCE_TAG => Self::AddMarker(Marker { tag, number }),
            _ => return Err(MalformedRecord),
        })
    }
}

#[test]
fn stored_form_is_stable() {
    use flushline_protocol::{InodeId, Name};
    let add_marker = |object| RecordChange::AddMarker(Marker::for_object(&object));
    let set_holder = |record| RecordChange::SetHolder(HolderId(9), Some(record));
    let id = InodeId(0x0712);
    let entry = LeaseObject::Entry(InodeId(0), Name::new("a").unwrap());
    for (change, tag, number, expected_value) in [
        (RecordChange::SetEra(Era(3)), 0, 0, &[3][..]),
        (set_holder(HolderRecord::Caching), 1, 9, &[0]),
        (set_holder(HolderRecord::Lapsed), 1, 9, &[1]),
        (set_holder(HolderRecord::Expiring { remaining_ms: 100 }), 1, 9, &[2, 100]),
        (RecordChange::SetEraWait { era: Era(3), remaining_ms: 100 }, 6, 0, &[3, 100]),
        (add_marker(LeaseObject::Inode(id)), 2, 7, &[]),
        (add_marker(LeaseObject::Parent(id)), 2, 7, &[]),
        (add_marker(LeaseObject::Contents(id)), 3, 7, &[]),
        (add_marker(entry), 4, 0xe6c6_32b6_1e96_4e1f, &[]),
        (add_marker(LeaseObject::Existence(id)), 5, 7, &[]),
    ] {
        let (key, value) = change.encode_record();
        assert_eq!(*key, [&[31, tag][..], &u64::to_be_bytes(number)].concat());
        assert_eq!(value.as_deref(), Some(expected_value));
        assert_eq!(RecordChange::decode_record(&key, expected_value), Ok(change));
        assert!(RecordChange::decode_record(&key[..9], expected_value).is_err());
    }
}
