//! The stored form is part of the disk format, so its bytes are pinned.

use bytes::Bytes;
use flushline_namespace::key::Key;
use flushline_namespace::value::{decode_record, encode_record};
use flushline_protocol::{
    Attributes, Child, DirectoryEntry, FileKind, FileTime, Inode, InodeId, Name, NamespaceRecord,
    ShardId,
};
use flushline_random::Random;

fn build_entry(name: &str, id: InodeId, kind: FileKind) -> NamespaceRecord {
    let entry = DirectoryEntry { name: Name::new(name).unwrap(), child: Child { id, kind } };
    NamespaceRecord::Entry { parent: InodeId::ROOT, entry }
}

/// Records in key order, with their keys and values.
fn list_examples() -> Vec<(NamespaceRecord, &'static [u8], &'static [u8])> {
    let file = Attributes {
        id: InodeId(2),
        kind: FileKind::File,
        mode: 0o644,
        uid: 5,
        gid: 6,
        link_count: 1,
        size: 7,
        device: 0,
        atime: FileTime(8),
        mtime: FileTime(9),
        ctime: FileTime(10),
    };
    let symlink = Inode {
        attributes: Attributes { id: InodeId(256), kind: FileKind::Symlink, ..file },
        open_count: 3,
        symlink_target: Bytes::from("t"),
        xattrs: [(Bytes::from("k"), Bytes::from("v"))].into(),
    };
    vec![
        (build_entry("a", InodeId(2), FileKind::File), b"\x01\0\0\0\0\0\0\0\x01a", b"\x10"),
        (
            build_entry("ab", InodeId::new(ShardId(3), 1), FileKind::Directory),
            b"\x01\0\0\0\0\0\0\0\x01ab",
            b"\x09\x03",
        ),
        (
            NamespaceRecord::Inode(file.into()),
            b"\x02\0\0\0\0\0\0\0\x02",
            b"\xa4\x03\x05\x06\x01\x07\x09\0\0\0\0\0\0\0\x02\x01",
        ),
        (
            NamespaceRecord::Inode(symlink),
            b"\x02\0\0\0\0\0\0\x01\0",
            b"\xa4\x43\x05\x06\x01\x07\x09\0\0\0\0\0\0\0\x02\x01\0\x03\x01t\x01\x01k\x01v",
        ),
        (
            NamespaceRecord::Parent { directory: InodeId(4), parent: InodeId::ROOT },
            b"\x03\0\0\0\0\0\0\0\x04",
            b"\x01",
        ),
    ]
}

#[test]
fn records_have_the_released_bytes() {
    for (record, expected_key, expected_value) in list_examples() {
        let mut value = Vec::new();
        assert_eq!(&*encode_record(&record, &mut value), expected_key);
        assert_eq!(&*Key::for_record(&record.to_key()), expected_key);
        assert_eq!(value, expected_value);
        assert_eq!(decode_record(expected_key, expected_value), Ok(Some(record)));
    }
    assert!(list_examples().is_sorted_by_key(|(record, ..)| record.to_key()));
    assert!(list_examples().is_sorted_by_key(|(_, key, _)| *key));
}

#[test]
fn a_damaged_record_is_rejected_or_decodes_to_a_valid_one() {
    let examples = list_examples();
    let mut random = Random::new(1);
    let mut rejected_count = 0;
    for _ in 0..100_000 {
        let (_, key, value) = examples[random.sample_index(examples.len())];
        let mut parts = [key.to_vec(), value.to_vec()];
        let part = &mut parts[random.sample_index(2)];
        let index = random.sample_index(part.len());
        match random.sample_below(3) {
            0 => part.truncate(index),
            1 => part[index] = random.next_u64() as u8,
            _ => drop(part.splice(index..index, random.next_u64().to_le_bytes())),
        }
        if let Ok(Some(record)) = decode_record(&parts[0], &parts[1]) {
            let mut value = Vec::new();
            let key = encode_record(&record, &mut value);
            assert_eq!(decode_record(&key, &value), Ok(Some(record)));
        } else {
            rejected_count += 1;
        }
    }
    assert!(rejected_count > 10_000, "only {rejected_count} records were rejected");
}
