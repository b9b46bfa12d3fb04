//! The format of a backup, and what a restore makes of it. The files in `golden/` are a backup of
//! format version 1, and never change.

use flushline_backup::*;
use flushline_disk::Image;
use flushline_namespace::key::{Key, is_xattrs_key};
use flushline_namespace::overflow::{RecordJoiner, build_stub, encode_pairs};
use flushline_namespace::value::{decode_counter, decode_record, encode_counters, encode_record};
use flushline_protocol::*;
use flushline_random::fuzz_decoder;
use flushline_store::{BlockingStore, StoreConfig, StoreError};

const GOLDEN_FILE: &[u8] = include_bytes!("golden/shard-0.records");
const GOLDEN_MANIFEST: &str = include_str!("golden/manifest.json");
const NEXT_NUMBER: u64 = 100;

fn build_inode(number: u64, link_count: u32, open_count: u32) -> Inode {
    let attributes = Attributes {
        id: InodeId(number),
        kind: if number == 1 { FileKind::Directory } else { FileKind::File },
        mode: 0o755,
        uid: 10,
        gid: 20,
        link_count,
        size: 2,
        device: 0,
        atime: FileTime(1),
        mtime: FileTime(2),
        ctime: FileTime(3),
    };
    Inode { open_count, ..attributes.into() }
}

fn build_entry(name: &str, number: u64) -> NamespaceRecord {
    let child = Child { id: InodeId(number), kind: FileKind::File };
    let entry = DirectoryEntry { name: Name::new(name).unwrap(), child };
    NamespaceRecord::Entry { parent: InodeId::ROOT, entry }
}

const ROOT_PARENT: NamespaceRecord =
    NamespaceRecord::Parent { directory: InodeId::ROOT, parent: InodeId::ROOT };

/// Inode 2 is open, and inode 3 is open and unlinked.
fn list_records() -> Vec<NamespaceRecord> {
    let inodes = [(1, 2, 0), (2, 1, 2), (3, 0, 1), (4, 1, 0)];
    let inodes = inodes.map(|(number, links, opens)| build_inode(number, links, opens));
    let entries = [build_entry("old", 4), build_entry("open", 2)];
    entries.into_iter().chain(inodes.map(NamespaceRecord::Inode)).chain([ROOT_PARENT]).collect()
}

/// Two transactions: one removes `old`, and one creates `new`.
fn list_effects() -> Vec<Effect> {
    let set_entry = |name, child| Effect::SetEntry {
        parent: InodeId::ROOT,
        name: Name::new(name).unwrap(),
        child,
    };
    let update_root = |time, size_change| Effect::UpdateContents {
        directory: InodeId::ROOT,
        time: FileTime(time),
        size_change,
        link_change: 0,
    };
    vec![
        set_entry("old", None),
        update_root(8, -1),
        Effect::DeleteInode(InodeId(4)),
        set_entry("new", Some(Child { id: InodeId(5), kind: FileKind::File })),
        update_root(9, 1),
        Effect::CreateInode(build_inode(5, 1, 0)),
    ]
}

fn build_page(records: &[NamespaceRecord]) -> RecordPage {
    let mut page = RecordPageBuilder::default();
    for record in records {
        let mut value = Vec::new();
        page.add_record(&encode_record(record, &mut value), &value);
    }
    page.into_page()
}

fn write_file(effects: &[Effect], page: &RecordPage, next_number: u64) -> (Vec<u8>, ShardSummary) {
    let cut = LogPosition { term: Term(2), lsn: Lsn(30) };
    let (mut writer, mut file) = ShardFileWriter::new(ShardId(0), cut, effects);
    let mut counters = RecordPageBuilder::default();
    encode_counters(next_number, 4).iter().for_each(|(key, value)| counters.add_record(key, value));
    file.extend(writer.encode_page(page, 7));
    file.extend(writer.encode_page(&counters.into_page(), 2));
    (file, writer.summary())
}

/// Returns the namespace records of the restored disk, and the values of all its other records.
fn restore_file(
    file: &[u8],
    summary: ShardSummary,
) -> Result<(Vec<NamespaceRecord>, Vec<u64>), RestoreError> {
    let config = StoreConfig::tiny(4 << 20, 512);
    let mut image = Image::new(config.capacity_bytes);
    let result = restore_shard(file, summary, &mut image, config, ClusterId(7));
    let store = BlockingStore::open(image, config);
    assert_eq!(store.is_ok(), result.is_ok(), "only a complete restore leaves a store");
    result?;
    let (mut records, mut counters) = (Vec::new(), Vec::new());
    let mut joiner = RecordJoiner::default();
    store?.scan_all(|key, value| {
        let inode = joiner.complete_record(Some((key, value))).unwrap();
        match decode_record(key, value) {
            _ if is_xattrs_key(key) => records.push(inode.expect("an inode precedes its overflow")),
            Ok(None) => counters.push(decode_counter(Some(value)).unwrap()),
            record => records
                .extend(record.unwrap_or_default().and_then(|record| joiner.add_record(record))),
        }
    })?;
    Ok((records, counters))
}

fn read_golden_manifest() -> Manifest {
    Manifest::from_json(GOLDEN_MANIFEST.as_bytes()).unwrap()
}

#[test]
fn writer_produces_the_golden_bytes() {
    let (file, summary) = write_file(&list_effects(), &build_page(&list_records()), NEXT_NUMBER);
    let manifest = Manifest {
        cluster_id: u64::MAX - 1,
        unix_time_s: 1_800_000_000,
        replica_count: 3,
        capacity_bytes: 1 << 30,
        shards: vec![summary],
    };
    let expected_manifest = GOLDEN_MANIFEST.replace(r#""version": 1"#, r#""version": 2"#);
    assert_eq!((&*file, manifest.to_json()), (GOLDEN_FILE, expected_manifest));
}

#[test]
fn restore_completes_transactions_closes_handles_and_skips_ids() {
    let (records, counters) = restore_file(GOLDEN_FILE, read_golden_manifest().shards[0]).unwrap();
    let mut root = build_inode(1, 2, 0);
    (root.attributes.mtime, root.attributes.ctime) = (FileTime(9), FileTime(9));
    let inodes = [root, build_inode(2, 1, 0), build_inode(5, 1, 0)].map(NamespaceRecord::Inode);
    let entries = [build_entry("new", 5), build_entry("open", 2)];
    assert_eq!(records, [&entries[..], &inodes, &[ROOT_PARENT]].concat());
    assert_eq!(counters, [NEXT_NUMBER + SKIPPED_INODE_NUMBERS, 3]);
}

/// Inode 3 is open and unlinked, and inode 4 gets its overflow record from a transaction.
#[test]
fn restore_keeps_the_overflow_records_of_the_inodes_that_it_keeps() {
    let (mut page, overflow) = (RecordPageBuilder::default(), encode_pairs(&[(b"user.a", b"b")]));
    let add_stub = |inode| Inode { xattrs: build_stub(7), ..inode };
    for inode in [build_inode(2, 1, 2), build_inode(3, 0, 1)] {
        let (key, mut value) = (Key::for_xattrs(inode.attributes.id), Vec::new());
        page.add_record(
            &encode_record(&NamespaceRecord::Inode(add_stub(inode)), &mut value),
            &value,
        );
        page.add_record(&key, &overflow);
    }
    let effects = [
        Effect::SetXattrs { inode: InodeId(4), value: Some(overflow) },
        Effect::CreateInode(add_stub(build_inode(4, 1, 0))),
    ];
    let (file, summary) = write_file(&effects, &page.into_page(), NEXT_NUMBER);
    let expected = [2, 4].map(|number| {
        let xattrs = [("user.a".into(), "b".into())].into();
        NamespaceRecord::Inode(Inode { xattrs, ..build_inode(number, 1, 0) })
    });
    assert_eq!(restore_file(&file, summary).unwrap().0, expected);
}

#[test]
fn restore_never_uses_up_the_inode_numbers() {
    let limit = InodeId::GRANTED_NUMBER_LIMIT;
    let (file, summary) = write_file(&[], &build_page(&list_records()), limit - 1000);
    assert_eq!(restore_file(&file, summary).unwrap().1[0], limit - 500);
}

#[test]
fn every_truncation_extension_and_flipped_bit_of_a_shard_file_is_detected() {
    let summary = read_golden_manifest().shards[0];
    let find_error = |file: &[u8]| {
        assert!(matches!(restore_file(file, summary), Err(RestoreError::File(_))));
        verify_shard_file(file, summary).unwrap_err()
    };
    for length in 0..GOLDEN_FILE.len() {
        assert!(matches!(find_error(&GOLDEN_FILE[..length]), ShardFileError::Truncated(_)));
    }
    for bit in 0..8 * GOLDEN_FILE.len() {
        let mut file = GOLDEN_FILE.to_vec();
        file[bit / 8] ^= 1 << (bit % 8);
        let error = find_error(&file);
        assert!(matches!(error, ShardFileError::Damaged(offset) if offset <= bit as u64 / 8));
    }
    assert!(matches!(find_error(&[GOLDEN_FILE, &[0]].concat()), ShardFileError::Damaged(_)));
    let (other_file, _) =
        write_file(&list_effects(), &build_page(&list_records()), NEXT_NUMBER + 1);
    assert!(matches!(find_error(&other_file), ShardFileError::OtherBackup));
    assert!(verify_shard_file(GOLDEN_FILE, ShardSummary { shard: ShardId(1), ..summary }).is_err());
}

#[test]
fn damaged_manifest_is_rejected_unless_it_has_the_same_values() {
    fuzz_decoder(GOLDEN_MANIFEST.as_bytes(), |json| {
        Manifest::from_json(&json).map(|found| assert_eq!(found, read_golden_manifest())).is_ok()
    });
    let error = Manifest::from_json(br#"{"version": 3, "files": []}"#).unwrap_err();
    assert!(matches!(error, ManifestError::UnknownVersion(3)));
    let json = Manifest { shards: Vec::new(), ..read_golden_manifest() }.to_json();
    assert!(matches!(Manifest::from_json(json.as_bytes()), Err(ManifestError::InvalidCluster)));
}

#[test]
fn malformed_content_with_correct_checksums_is_an_error() {
    let page = build_page(&list_records());
    let is_restorable = |effects: &[Effect], page: &RecordPage| {
        let (file, summary) = write_file(effects, page, NEXT_NUMBER);
        let (config, mut image) = (StoreConfig::tiny(4 << 20, 512), Image::new(4 << 20));
        restore_shard(&*file, summary, &mut image, config, ClusterId(7)).is_ok()
    };
    fuzz_decoder(&page.0, |bytes| is_restorable(&list_effects(), &RecordPage(bytes.into())));
    fuzz_decoder(&codec::encode(&list_effects()), |bytes| {
        codec::decode::<Vec<Effect>>(&bytes).is_ok_and(|effects| is_restorable(&effects, &page))
    });
}

#[test]
fn records_span_many_batches_until_the_disk_is_full() {
    let restore_entries = |count: u64| {
        let entries = Vec::from_iter((0..count).map(|n| build_entry(&format!("{n:06}{n:050}"), n)));
        let (file, summary) = write_file(&[], &build_page(&entries), NEXT_NUMBER);
        restore_file(&file, summary).map(|(records, _)| assert!(records == entries))
    };
    restore_entries(5000).unwrap();
    assert!(matches!(
        restore_entries(50_000),
        Err(RestoreError::Store(StoreError::NoSpace { .. }))
    ));
}

#[test]
fn computed_capacity_holds_a_shard_that_exceeds_the_original_disk() {
    let entries = Vec::from_iter((0..200_000).map(|n| build_entry(&format!("{n:06}-{n}"), n)));
    let (file, summary) = write_file(&[], &build_page(&entries), NEXT_NUMBER);
    for (block_bytes, table_bytes) in [(128, 2048), (512, 4096), (8192, 1 << 20)] {
        let config = StoreConfig { block_bytes, table_bytes, ..StoreConfig::tiny(4 << 20, 4096) };
        let results = [config.capacity_bytes, compute_restore_capacity(summary, config)].map(
            |capacity_bytes| {
                let (config, mut image) =
                    (StoreConfig { capacity_bytes, ..config }, Image::new(capacity_bytes));
                restore_shard(&*file, summary, &mut image, config, ClusterId(7)).is_ok()
            },
        );
        assert_eq!(results, [false, true]);
    }
}
