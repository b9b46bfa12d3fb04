//! The streamed records, the random access and the configured shape must all agree.

use std::collections::{BTreeMap, BTreeSet};

use flushline_dataset::{Dataset, DirectorySizeClass, NamespaceConfig, ScanDiff, Spread};
use flushline_history::{InitialNamespace, ScanEvent};
use flushline_protocol::*;

/// The streamed records of every shard.
#[derive(Default)]
struct StoredNamespace {
    entries: BTreeMap<InodeId, Vec<DirectoryEntry>>,
    inodes: BTreeMap<InodeId, Inode>,
    parents: BTreeMap<InodeId, InodeId>,
}

impl StoredNamespace {
    fn new(dataset: &Dataset) -> Self {
        let mut stored = Self::default();
        for shard in (0..dataset.shard_count()).map(ShardId) {
            let keys = dataset.stream_records(shard).map(|record| record.to_key());
            assert!(keys.is_sorted_by(|first, second| first < second));
            for record in dataset.stream_records(shard) {
                let (RecordKey::Entry(id, _) | RecordKey::Inode(id) | RecordKey::Parent(id)) =
                    record.to_key();
                assert_eq!(id.shard(), shard);
                match record {
                    NamespaceRecord::Entry { entry, .. } => {
                        stored.entries.entry(id).or_default().push(entry)
                    }
                    NamespaceRecord::Inode(inode) => _ = stored.inodes.insert(id, inode),
                    NamespaceRecord::Parent { parent, .. } => _ = stored.parents.insert(id, parent),
                }
            }
        }
        stored
    }

    fn list_file_directories(&self) -> impl Iterator<Item = (&InodeId, &Vec<DirectoryEntry>)> {
        self.entries.iter().filter(|(_, entries)| entries[0].child.kind == FileKind::File)
    }
}

fn get_depth(dataset: &Dataset, directory: InodeId) -> usize {
    match directory {
        InodeId::ROOT => 0,
        _ => 1 + get_depth(dataset, dataset.get_parent(directory).unwrap()),
    }
}

fn assert_consistent(config: &NamespaceConfig, shard_count: u16, seed: u64) {
    config.validate().unwrap();
    let dataset = Dataset::new(config, shard_count, seed);
    let stored = StoredNamespace::new(&dataset);
    let (mut reached, mut queue) = (BTreeSet::from([InodeId::ROOT]), vec![InodeId::ROOT]);
    while let Some(directory) = queue.pop() {
        let entries = stored.entries.get(&directory).cloned().unwrap_or_default();
        assert_eq!(dataset.list_entries(directory, None, usize::MAX), entries);
        assert_eq!(dataset.get_parent(directory), Some(stored.parents[&directory]));
        let mut link_count = 2;
        for (index, DirectoryEntry { name, child }) in entries.iter().enumerate() {
            assert!(reached.insert(child.id), "inode {} has two entries", child.id);
            assert_eq!(stored.inodes[&child.id].attributes.kind, child.kind);
            assert_eq!(dataset.get_entry(directory, name), Some(*child));
            let page = dataset.list_entries(directory, Some(name), 1);
            assert_eq!(page.first(), entries.get(index + 1));
            if let Ok(absent_name) = Name::new([name.as_bytes(), b"x"].concat()) {
                assert_eq!(dataset.get_entry(directory, &absent_name), None);
                assert_eq!(dataset.list_entries(directory, Some(&absent_name), 1), page);
            }
            if child.kind == FileKind::Directory {
                assert_eq!(stored.parents[&child.id], directory);
                link_count += 1;
                queue.push(child.id);
            } else {
                assert_eq!(dataset.get_parent(child.id), None);
            }
        }
        let attributes = stored.inodes[&directory].attributes;
        assert_eq!((attributes.size, attributes.link_count), (entries.len() as u64, link_count));
    }
    assert!(reached.iter().eq(stored.inodes.keys()));
    assert_eq!((stored.inodes.len() - stored.parents.len()) as u64, config.files);
    for (&id, inode) in &stored.inodes {
        assert_eq!(dataset.get_inode(id).as_ref(), Some(inode));
        assert!(id.number() < dataset.get_next_number(id.shard()));
        assert_eq!(dataset.get_inode(InodeId::new(ShardId(shard_count), id.number())), None);
    }
    for shard in (0..shard_count).map(ShardId) {
        let inode_count = reached.iter().filter(|id| id.shard() == shard).count() as u64;
        assert_eq!(dataset.count_inodes(shard), inode_count);
        assert!(inode_count.abs_diff(dataset.count_inodes(ShardId(0))) <= 2);
        assert_eq!(dataset.get_inode(InodeId::new(shard, dataset.get_next_number(shard))), None);
        let leaves = (0..dataset.leaves_per_shard()).map(|index| dataset.get_leaf(shard, index).id);
        assert_eq!(leaves.collect::<BTreeSet<_>>().len() as u64, dataset.leaves_per_shard());
    }
}

#[test]
fn random_access_matches_the_streamed_tree() {
    for files in [0, 1, 2, 7, 100, 1001, 30_000] {
        for shard_count in [1, 3, 16] {
            assert_consistent(&NamespaceConfig::with_files(files), shard_count, files);
        }
    }
}

#[test]
fn extreme_shapes_are_consistent() {
    for (depth, name_bytes, size) in [(2, 1, 1), (2, 3, 20_000), (64, 255, 9000), (3, 9, 11)] {
        let config = NamespaceConfig {
            seed: None,
            files: 24_001,
            depth: Spread { min: depth, median: depth, max: depth },
            name_bytes: Spread { min: name_bytes, median: name_bytes, max: 255 },
            directory_sizes: vec![DirectorySizeClass {
                entries: [size; 2],
                percent_of_files: 100.0,
            }],
        };
        assert_consistent(&config, 2, 5);
    }
}

#[test]
fn default_shape_matches_its_configuration() {
    let file_count = 600_000;
    let dataset = Dataset::new(&NamespaceConfig::with_files(file_count as u64), 1, 1);
    let stored = StoredNamespace::new(&dataset);
    let (mut depths, mut lengths) = (Vec::new(), Vec::new());
    let (mut class_files, mut shared_bytes) = ([0; 3], 0);
    for (&directory, entries) in stored.list_file_directories() {
        depths.extend(vec![get_depth(&dataset, directory) + 1; entries.len()]);
        lengths.extend(entries.iter().map(|entry| entry.name.as_bytes().len()));
        class_files[[10, 1000].partition_point(|&max| max < entries.len())] += entries.len();
        for pair in entries.windows(2) {
            let bytes = pair[0].name.as_bytes().iter().zip(pair[1].name.as_bytes());
            shared_bytes += bytes.take_while(|(first, second)| first == second).count();
        }
    }
    depths.sort_unstable();
    lengths.sort_unstable();
    assert_eq!([depths[0], depths[file_count / 2], depths[file_count - 1]], [3, 12, 18]);
    assert_eq!(lengths[file_count / 2], 60);
    assert!((4..=6).contains(&lengths[0]) && (250..=255).contains(&lengths[file_count - 1]));
    assert_eq!(class_files.map(|files| (files * 100 + file_count / 2) / file_count), [10, 55, 35]);
    let removed_percent = shared_bytes * 100 / lengths.iter().sum::<usize>();
    assert!((66..=74).contains(&removed_percent), "prefix compression removes {removed_percent}%");

    let count_distinct = |get_field: fn(&Attributes) -> u64| {
        let values = stored.inodes.values().map(|inode| get_field(&inode.attributes));
        values.collect::<BTreeSet<_>>().len()
    };
    assert!(count_distinct(|attributes| attributes.uid.into()) >= 400);
    assert!(count_distinct(|attributes| attributes.size) > file_count / 2);
    assert!(count_distinct(|attributes| attributes.mtime.0 as u64) > file_count);
}

#[test]
fn three_billion_files_support_random_access() {
    for shard_count in [16, 256] {
        let dataset = Dataset::new(&NamespaceConfig::with_files(3_000_000_000), shard_count, 9);
        let shard = ShardId(shard_count - 1);
        let mut file_count = 0;
        for index in 0..dataset.leaves_per_shard() {
            let leaf = dataset.get_leaf(shard, index);
            file_count += leaf.file_count();
            if index.is_multiple_of(101) {
                let name = dataset.get_file_name(&leaf, leaf.file_count() - 1);
                let child = dataset.get_entry(leaf.id, &name).unwrap();
                assert_eq!(dataset.get_inode(child.id).unwrap().attributes.uid, leaf.owner().uid);
                assert!((2..=17).contains(&get_depth(&dataset, leaf.id)));
            }
        }
        assert_eq!(file_count, 3_000_000_000 / u64::from(shard_count));
    }
}

#[test]
fn scan_diff_reports_exactly_the_differences() {
    let dataset = Dataset::new(&NamespaceConfig::with_files(200), 2, 3);
    let mut records: Vec<_> = dataset.stream_records(ShardId(0)).collect();
    let last_key = records.pop().unwrap().to_key();
    let removed_key = records.remove(5).to_key();
    let NamespaceRecord::Entry { parent, entry } = records[0].clone() else { panic!("no entry") };
    let entry = DirectoryEntry { name: Name::new("!").unwrap(), ..entry };
    records.insert(0, NamespaceRecord::Entry { parent, entry });
    let index = records.partition_point(|record| matches!(record, NamespaceRecord::Entry { .. }));
    let NamespaceRecord::Inode(inode) = &mut records[index] else { panic!("no inode") };
    inode.attributes.size += 1;

    let (mut diff, mut events) = (ScanDiff::new(&dataset, ShardId(0)), Vec::new());
    for page in records.chunks(7) {
        diff.compare_page(page.to_vec(), |event| events.push(event));
    }
    diff.finish(Lsn(4), |event| events.push(event));
    let expected = [
        ScanEvent::Changed(records[0].clone()),
        ScanEvent::Missing(removed_key),
        ScanEvent::Changed(records[index].clone()),
        ScanEvent::Missing(last_key),
        ScanEvent::Finished { applied: Lsn(4), record_count: records.len() as u64 },
    ];
    assert_eq!(events, expected);
}

#[test]
fn validation_names_the_key_and_the_accepted_values() {
    let mut config = NamespaceConfig::default();
    config.directory_sizes[1].entries = [11, 5];
    let expected = "namespace.directory_sizes.1.entries.1: expected 11 to 100000000, found 5";
    assert_eq!(config.validate().unwrap_err().to_string(), expected);
    config.directory_sizes.remove(1);
    assert_eq!(config.validate().unwrap_err().key, "namespace.directory_sizes");
}

/// The loaded disk has another seed than the expected namespace, so that every section differs.
#[test]
fn sections_read_from_a_disk_give_the_differences_of_a_whole_scan() {
    use flushline_disk::{BlockDevice, Image};
    use flushline_store::{CheckpointReader, StoreConfig, StoreError};

    let [stored, expected] =
        [1, 2].map(|seed| Dataset::new(&NamespaceConfig::with_files(140_000), 1, seed));
    let (shard, config) = (ShardId(0), StoreConfig::new(1 << 30, 512));
    let mut image = Image::new(config.capacity_bytes);
    flushline_dataset::load_shard(&stored, shard, &mut image, config, Default::default()).unwrap();
    let compare_sections = |image: &Image, dataset: &Dataset| {
        let reader = CheckpointReader::open(|command| image.clone().execute_command(command), 512)?;
        let mut events = Vec::new();
        for section in dataset.list_sections(shard, 10_007) {
            let (mut diff, keys) = (ScanDiff::for_section(&section), section.get_key_range());
            reader.scan_range(&keys.start..&keys.end, |key, value| {
                diff.compare_stored_record(key, value, |event| events.push(event)).unwrap()
            })?;
            diff.emit_remainder(|event| events.push(event));
        }
        Ok(events)
    };
    assert_eq!(compare_sections(&image, &stored), Ok(Vec::new()));

    let (mut diff, mut expected_events) = (ScanDiff::new(&expected, shard), Vec::new());
    diff.compare_page(stored.stream_records(shard).collect(), |event| expected_events.push(event));
    diff.emit_remainder(|event| expected_events.push(event));
    assert!(expected_events.len() > 280_000);
    assert!(compare_sections(&image, &expected) == Ok(expected_events));

    image.write_at(config.log_bytes + (1 << 20), &[1; 8192]);
    assert!(matches!(compare_sections(&image, &stored), Err(StoreError::Corrupt { .. })));
}

#[test]
fn digests_give_the_differences_of_a_decoding_scan() {
    use flushline_disk::{BlockDevice, Image};
    use flushline_namespace::key::Key;
    use flushline_namespace::value::encode_record;
    use flushline_store::{BlockingStore, CheckpointReader, StoreConfig, StoreError};

    let [dataset, other] =
        [1, 2].map(|seed| Dataset::new(&NamespaceConfig::with_files(140_000), 1, seed));
    let (shard, config) = (ShardId(0), StoreConfig::new(1 << 30, 512));
    let mut image = Image::new(config.capacity_bytes);
    let loaded =
        flushline_dataset::load_shard(&dataset, shard, &mut image, config, Default::default());
    let digest = loaded.unwrap().digests[0];
    let section =
        dataset.list_sections(shard, flushline_dataset::SECTION_RECORD_COUNT).next().unwrap();

    let mut writes = std::collections::BTreeMap::new();
    let mut add_records = |dataset: &Dataset, step, is_deleted: bool| {
        for record in dataset.stream_records(shard).step_by(step) {
            let mut value = Vec::new();
            encode_record(&record, &mut value);
            writes
                .insert(Key::for_record(&record.to_key()).to_vec(), (!is_deleted).then_some(value));
        }
    };
    add_records(&dataset, 1009, false);
    add_records(&dataset, 1013, true);
    add_records(&other, 1019, false);
    add_records(&other, 1021, true);
    let mut store = BlockingStore::open(image, config).unwrap();
    let mut batch = flushline_store::WriteBatchBuilder::default();
    writes.iter().for_each(|(key, value)| batch.push(key, value.as_deref()));
    let (batch, position) = (
        batch.finish(),
        flushline_protocol::LogPosition { term: flushline_protocol::Term(1), lsn: Lsn(1) },
    );
    let range = EntryRange::from_payload(position, batch.as_bytes());
    store.store.append_range(range.clone());
    store.run_until_idle().unwrap();
    store.store.apply_range(&range, |payload| Some(payload)).unwrap();
    store.store.request_checkpoint();
    store.run_until_idle().unwrap();
    let mut image = store.device;

    let compare_section = |image: &Image, digest: Option<_>| {
        let reader = CheckpointReader::open(|command| image.clone().execute_command(command), 512)?;
        let keys = section.get_key_range();
        let is_verified =
            digest.map(|digest| reader.verify_batch(&keys.start..&keys.end, digest).unwrap());
        Ok((is_verified, section.compare_checkpoint(&reader, digest)?))
    };
    let (_, expected) = compare_section(&image, None).unwrap();
    assert!(expected.0.len() > 400);
    assert!(compare_section(&image, Some(digest)) == Ok((Some(true), expected)));

    let damaged_offset = config.log_bytes + (1 << 20);
    image.write_at(damaged_offset, &[1; 512]);
    assert!(matches!(compare_section(&image, Some(digest)), Err(StoreError::Corrupt { .. })));

    // Only a write that the reader is told of makes it read the tables.
    for (written_offset, is_verified) in [(u64::MAX, true), (damaged_offset, false)] {
        let is_unchanged =
            move |offset, length| !(offset..offset + u64::from(length)).contains(&written_offset);
        let reader =
            CheckpointReader::open(|command| image.clone().execute_command(command), 512).unwrap();
        let (reader, keys) =
            (reader.with_unchanged_test(Box::new(is_unchanged)), section.get_key_range());
        assert_eq!(reader.verify_batch(&keys.start..&keys.end, digest), Ok(is_verified));
    }
}

#[test]
fn appended_file_name_equals_the_name() {
    let dataset = Dataset::new(&NamespaceConfig::with_files(100_000), 1, 1);
    for leaf_index in 0..dataset.leaves_per_shard() {
        let leaf = dataset.get_leaf(ShardId(0), leaf_index);
        let (index, mut buffer) = (leaf.file_count() / 2, b"/".to_vec());
        dataset.append_file_name(&leaf, index, &mut buffer);
        assert_eq!(buffer[1..], *dataset.get_file_name(&leaf, index).as_bytes());
    }
}
