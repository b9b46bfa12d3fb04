//! A store frees the space of obsolete records despite damage and fragmentation.

use std::collections::BTreeMap;

use flushline_disk::Image;
use flushline_random::Random;
use flushline_store::{BlockingStore, StoreConfig, WriteBatchBuilder};

use crate::fixture::{
    VALUE, apply_batch, build_config, flip_bit, list_keys, load_image, load_store, put_record,
};
use crate::repair::run_scrub;

/// Fills about 60% of the space for tables.
const RECORD_COUNT: u64 = 30_000;
const TABLE_OFFSET: u64 = 8192 + (2 << 20);

fn delete_record(store: &mut BlockingStore<Image>, key: u64) {
    let mut batch = WriteBatchBuilder::default();
    batch.delete(&key.to_be_bytes());
    apply_batch(&mut store.store, batch);
}

#[track_caller]
fn finish_checkpoints(store: &mut BlockingStore<Image>) {
    store.store.request_checkpoint();
    for _ in 0..3 {
        store.store.handle_tick();
        store.run_until_idle().unwrap();
    }
    let mut reopened = BlockingStore::open(store.device.clone(), build_config()).unwrap();
    reopened.run_until_idle().unwrap();
    assert_eq!(reopened.store.applied_position(), store.store.applied_position());
}

/// HANG-4. The damaged block is in the oldest run, or in a newer one where it spans all keys.
#[test]
fn overwrites_and_removals_free_space_beside_a_block_without_a_good_copy() {
    const MARKER: [u8; 100] = [9; 100];
    for is_in_newer_run in [false, true] {
        let config = StoreConfig { checkpoint_bytes: 128 << 10, ..build_config() };
        let mut store = BlockingStore::open(load_image(RECORD_COUNT), config).unwrap();
        let mut damaged_offset = TABLE_OFFSET + (1 << 20) + 20;
        if is_in_newer_run {
            let mut batch = WriteBatchBuilder::default();
            batch.put(&u64::MAX.to_be_bytes(), &MARKER);
            apply_batch(&mut store.store, batch);
            finish_checkpoints(&mut store);
            let mut tables = vec![0; 5 << 20];
            store.device.read_at(TABLE_OFFSET, &mut tables).unwrap();
            let index = tables.windows(MARKER.len()).position(|bytes| bytes == MARKER).unwrap();
            damaged_offset = TABLE_OFFSET + index as u64;
        }
        flip_bit(&mut store.device, damaged_offset);
        run_scrub(&mut store);
        store.run_until_idle().unwrap();
        let damaged_ranges = store.store.list_damaged_ranges();
        assert_eq!(damaged_ranges.len(), 1);

        for index in 0..3 * RECORD_COUNT {
            put_record(&mut store.store, index * 7919 % RECORD_COUNT);
            if index % 1000 == 0 {
                store.run_until_idle().unwrap();
                assert!(!store.store.is_full(), "the log is full after {index} overwrites");
            }
        }
        // Each new key leaves a tombstone.
        for key in RECORD_COUNT..4 * RECORD_COUNT {
            put_record(&mut store.store, key);
            delete_record(&mut store, key - RECORD_COUNT);
            if key % 1000 == 0 {
                store.run_until_idle().unwrap();
                assert!(!store.store.is_full(), "the log is full at key {key}");
            }
        }
        finish_checkpoints(&mut store);
        assert!(!store.store.is_low_on_space());

        // The damage was transient, and the block has lost nothing.
        store = BlockingStore::open(store.device, config).unwrap();
        run_scrub(&mut store);
        store.run_until_idle().unwrap();
        assert_eq!(store.store.list_damaged_ranges(), damaged_ranges);
        flip_bit(&mut store.device, damaged_offset);
        store.store.handle_tick();
        store.run_until_idle().unwrap();
        let marker = store.retry_read(|store| store.get(&u64::MAX.to_be_bytes())).unwrap();
        assert_eq!(marker.as_deref(), is_in_newer_run.then_some(&MARKER[..]));
        delete_record(&mut store, u64::MAX);
        assert_eq!(list_keys(&mut store), Ok((3 * RECORD_COUNT..4 * RECORD_COUNT).collect()));
    }
}

/// HANG-3. A damaged block of a newer run joins all ranges into one.
#[test]
fn repair_of_most_tables_fits_on_a_disk_that_cannot_hold_two_copies() {
    let [mut store, mut peer] = [(); 2].map(|_| load_store(RECORD_COUNT));
    for replica in [&mut store, &mut peer] {
        put_record(&mut replica.store, RECORD_COUNT - 1);
        delete_record(replica, 15_000);
        finish_checkpoints(replica);
    }
    let mut tables = vec![0; 5 << 20];
    store.device.read_at(TABLE_OFFSET, &mut tables).unwrap();
    let newer_index = tables.windows(VALUE.len()).rposition(|bytes| bytes == VALUE).unwrap();
    flip_bit(&mut store.device, TABLE_OFFSET + newer_index as u64);
    store.device.write_at(TABLE_OFFSET, &vec![0; 3 << 20]);
    store = BlockingStore::open(store.device, build_config()).unwrap();
    run_scrub(&mut store);
    store.run_until_idle().unwrap();
    assert_eq!(store.store.list_damaged_ranges().len(), 1);

    let mut page_count = 0;
    while store.store.is_repairing() {
        let request = store.store.create_range_request().expect("the repair waits for space");
        let content = peer.retry_read(|peer| peer.read_range_content(&request.keys, 16 << 10));
        assert_eq!(store.store.handle_range_content(content.unwrap()), Ok(true));
        store.run_until_idle().unwrap();
        page_count += 1;
        if page_count == 150 {
            store = BlockingStore::open(store.device, build_config()).unwrap();
            run_scrub(&mut store);
            store.run_until_idle().unwrap();
        }
    }
    assert!(page_count > 150 && !store.store.is_low_on_space());
    assert_eq!(list_keys(&mut store), list_keys(&mut peer));
}

/// HANG-2. Records of very different sizes leave free ranges that are too small for the largest.
#[test]
fn full_disk_with_large_records_keeps_accepting_overwrites_and_removals() {
    for seed in 0..6 {
        let (config, mut random) = (StoreConfig::tiny(4 << 20, 512), Random::new(seed));
        let mut store = BlockingStore::open(load_image(0), config).unwrap();
        let mut expected: BTreeMap<Vec<u8>, Vec<u8>> = BTreeMap::new();
        for step in 0..1500 {
            let key = random.sample_below(1000).to_be_bytes().to_vec();
            let length = [50, 3000, 7000, 16_000, 32_000][random.sample_below(5) as usize];
            let mut batch = WriteBatchBuilder::default();
            if store.store.is_low_on_space() {
                let (key, _) = expected.range(key..).chain(&expected).next().unwrap();
                let key = key.clone();
                batch.delete(&key);
                expected.remove(&key);
            } else {
                batch.put(&key, &vec![step as u8; length]);
                expected.insert(key, vec![step as u8; length]);
            }
            apply_batch(&mut store.store, batch);
            store.run_step().unwrap();
            if step % 10 == 9 {
                store.run_until_idle().unwrap();
                assert_eq!(store.store.compaction_backlog_bytes(), 0, "seed {seed}, step {step}");
            }
        }
        store.store.request_checkpoint();
        store.run_until_idle().unwrap();
        let (mut store, mut found) =
            (BlockingStore::open(store.device, config).unwrap(), BTreeMap::new());
        store.scan_all(|key, value| _ = found.insert(key.to_vec(), value.to_vec())).unwrap();
        assert!(found == expected, "seed {seed}: the records differ");
    }
}
