//! Damaged, empty and foreign disks.

use flushline_disk::{BlockDevice, Image, IoCompletion};
use flushline_protocol::{ClusterId, ReplicaIndex, ShardId};
use flushline_store::{
    BlockingStore, DiskIdentity, ForeignContent, ScrubProgress, Store, StoreConfig, StoreError,
    StoreOutput,
};

use crate::fixture::{
    build_config, edit_sector, flip_bit, list_keys, load_image, load_store, put_record,
};

/// Returns a disk with the keys `0..308`, of which the last 208 went through the log.
fn build_used_image() -> Image {
    let mut store = load_store(100);
    for key in 100..308 {
        put_record(&mut store.store, key);
        store.run_until_idle().unwrap();
    }
    store.device
}

#[test]
fn flipped_bits_in_any_sector_are_reported_or_harmless() {
    let image = build_used_image();
    let read_content = |image: Image| {
        let mut store = BlockingStore::open(image, build_config())?;
        Ok((
            list_keys(&mut store)?,
            store.store.log().base_position(),
            Vec::from_iter(store.store.log().iter()),
        ))
    };
    let (expected_keys, _, expected_entries) = read_content(image.clone()).unwrap();
    let first_table_sector = 8 + build_config().log_bytes / 512;
    let mut structures = std::collections::BTreeSet::new();
    for sector in (0..128).chain(first_table_sector..first_table_sector + 512) {
        for byte_index in [9, sector as usize * 37 % 512] {
            let mut image = image.clone();
            edit_sector(&mut image, sector, |data| data[byte_index] ^= 6);
            match read_content(image) {
                Ok((keys, base, entries)) => {
                    assert_eq!(keys, expected_keys);
                    // Damage before the checkpoint costs only the entries before that.
                    let skipped_count =
                        expected_entries.partition_point(|entry| entry.position <= base);
                    let expected_entries = &expected_entries[skipped_count..];
                    assert_eq!(entries, expected_entries, "sector {sector}");
                }
                Err(StoreError::Corrupt { structure, .. }) => drop(structures.insert(structure)),
                Err(error) => panic!("sector {sector}: {error}"),
            }
        }
    }
    assert_eq!(structures, ["log", "manifest", "superblock", "table block"].into());
}

#[test]
fn gap_of_any_length_in_the_flushed_log_is_reported() {
    let config = StoreConfig { checkpoint_bytes: 64 << 10, ..build_config() };
    let mut store = BlockingStore::open(load_image(1), config).unwrap();
    for key in 1..250 {
        put_record(&mut store.store, key);
        store.run_until_idle().unwrap();
    }
    let mut log = vec![0; 128 << 10];
    store.device.read_at(0, &mut log).unwrap();
    let end_offset = log.iter().rposition(|byte| *byte != 0).unwrap() as u64;
    for offset in
        [4096, end_offset / 4, end_offset - 1000, end_offset].map(|offset| offset / 512 * 512)
    {
        for length in [512, 32 << 10, 1 << 20, 4096 + config.log_bytes + 512 - offset] {
            let mut image = store.device.clone();
            image.write_at(offset, &vec![0; length as usize]);
            let error = BlockingStore::open(image, config).err();
            let is_reported = matches!(error, Some(StoreError::Corrupt { structure: "log", .. }));
            assert!(is_reported, "offset {offset}, length {length}: {error:?}");
        }
    }
}

#[test]
fn format_after_an_empty_or_corrupt_superblock_restores_no_old_data() {
    let corrupt = StoreError::Corrupt { structure: "superblock", offset: 0 };
    for byte in [0, 1] {
        let mut image = build_used_image();
        edit_sector(&mut image, 0, |data| data.fill(byte));
        let mut store = BlockingStore::new(image, build_config());
        assert_eq!(store.run_until_idle(), Err(corrupt.clone()));
        store.store.format(2);
        store.run_until_idle().unwrap();
        let mut store = BlockingStore::open(store.device, build_config()).unwrap();
        assert_eq!((store.store.log().iter().count(), list_keys(&mut store)), (0, Ok(Vec::new())));
    }
}

#[test]
fn format_waits_for_the_commands_in_flight() {
    for step_count in 0..8 {
        let mut store = load_store(100);
        (0..100).for_each(|key| put_record(&mut store.store, key));
        for _ in 0..step_count {
            store.run_step().unwrap();
        }
        store.store.advance();
        store.store.format(2);
        store.run_until_idle().unwrap();
        put_record(&mut store.store, 5);
        store.run_until_idle().unwrap();
        assert_eq!(list_keys(&mut store), Ok(vec![5]));
        let store = BlockingStore::open(store.device, build_config()).unwrap();
        assert_eq!(store.store.log().iter().count(), 1);
    }
}

#[test]
fn newer_format_version_is_refused_and_never_formatted() {
    let mut image = build_used_image();
    edit_sector(&mut image, 0, |data| {
        data[8] = 8;
        let checksum = xxhash_rust::xxh3::xxh3_64(&data[..508]) as u32;
        data[508..].copy_from_slice(&checksum.to_le_bytes());
    });
    let expected = Err(StoreError::UnsupportedVersion { found: 8, supported: 7 });
    let mut store = BlockingStore::new(image.clone(), build_config());
    assert_eq!(store.run_until_idle(), expected);
    store.store.format(2);
    assert_eq!(store.run_until_idle(), expected);
    assert_eq!(store.device.compute_digest().unwrap(), image.compute_digest().unwrap());
}

const OWNER: DiskIdentity =
    DiskIdentity { cluster: ClusterId(0), shard: ShardId(0), member: Some(ReplicaIndex(1)) };

fn open_as(owner: DiskIdentity, device: Image) -> (BlockingStore<Image>, Result<(), StoreError>) {
    let mut store = BlockingStore { store: Store::open(build_config(), Some(owner)), device };
    let result = store.run_until_idle();
    (store, result)
}

fn check_left_untouched(opener: DiskIdentity, image: &Image, content: ForeignContent) {
    let (mut store, result) = open_as(opener, image.clone());
    assert_eq!(result, Err(StoreError::Foreign(content)));
    store.store.format(2);
    assert_eq!(store.run_until_idle(), result);
    assert_eq!(store.device.compute_digest().unwrap(), image.compute_digest().unwrap());
}

#[test]
fn either_identity_sector_keeps_others_off_the_disk() {
    let mut image = open_as(OWNER, build_used_image()).0.device;
    for expected in [Ok(()), Err(StoreError::Corrupt { structure: "superblock", offset: 0 })] {
        for opener in [
            DiskIdentity { cluster: ClusterId(7), ..OWNER },
            DiskIdentity { shard: ShardId(1), ..OWNER },
            DiskIdentity { member: Some(ReplicaIndex(2)), ..OWNER },
        ] {
            check_left_untouched(opener, &image, ForeignContent::OtherOwner(OWNER));
        }
        assert_eq!(open_as(OWNER, image.clone()).1, expected);
        edit_sector(&mut image, 0, |data| data[0] = 1);
    }
    edit_sector(&mut image, 8 + build_config().log_bytes / 512, |data| data[20] ^= 1);
    check_left_untouched(OWNER, &image, ForeignContent::Unknown);
}

#[test]
fn disk_with_a_zero_first_sector_is_not_blank_if_it_holds_a_filesystem() {
    let blank = Image::new(build_config().capacity_bytes);
    assert_eq!(open_as(OWNER, blank.clone()).1, Err(StoreError::Unformatted));
    // The superblocks of ext4 and btrfs.
    for sector in [2, 128] {
        let mut image = blank.clone();
        edit_sector(&mut image, sector, |data| data[56] = 0x53);
        check_left_untouched(OWNER, &image, ForeignContent::Unknown);
    }
}

#[test]
fn read_from_the_page_cache_does_not_clear_damage_that_a_scrub_found() {
    let mut blocking = load_store(30);
    let mut page_cache = blocking.device.clone();
    flip_bit(&mut blocking.device, build_config().log_bytes + 8192);
    blocking.retry_read(|store| store.get(&20u64.to_be_bytes())).unwrap();
    blocking.run_until_idle().unwrap();
    blocking.store.get(&0u64.to_be_bytes()).unwrap_err();
    let Some(StoreOutput::Io(read)) = blocking.store.poll_output() else { panic!("no read") };
    blocking.store.start_scrub();
    while blocking.store.run_scrub_step() != ScrubProgress::Finished {
        blocking.run_step().unwrap();
    }
    assert!(blocking.store.is_repairing());
    let result = page_cache.execute_command(read.command);
    blocking.store.handle_completion(IoCompletion { id: read.id, result });
    assert!(blocking.store.is_repairing());
}
