//! Scans over deleted records, and their removal from the disk.

use std::num::NonZeroU16;
use std::ops::{ControlFlow, Range};

use flushline_disk::Image;
use flushline_faults::LimitName;
use flushline_store::{BlockingStore, CacheMiss, ReadToken, StoreConfig, WriteBatchBuilder};

use crate::fixture::{apply_batch, list_keys, load_image_with_config, put_record};

const RECORD_COUNT: u64 = 40_000;

/// The disk and the checkpoints are so large that no compaction is due.
fn delete_records(keys: Range<u64>) -> (BlockingStore<Image>, StoreConfig) {
    let config = StoreConfig { checkpoint_bytes: 200 << 10, ..StoreConfig::tiny(9 << 20, 512) };
    let mut store =
        BlockingStore::open(load_image_with_config(RECORD_COUNT, config), config).unwrap();
    for keys in Vec::from_iter(keys).chunks(1000) {
        let mut batch = WriteBatchBuilder::default();
        keys.iter().for_each(|key| batch.delete(&key.to_be_bytes()));
        apply_batch(&mut store.store, batch);
        store.run_until_idle().unwrap();
    }
    // The snapshot causes a checkpoint.
    store.store.create_snapshot();
    store.run_until_idle().unwrap();
    (BlockingStore::open(store.device, config).unwrap(), config)
}

fn scan_from_start(store: &mut BlockingStore<Image>) -> Result<Vec<u64>, CacheMiss> {
    let mut keys = Vec::new();
    store.store.scan(&[], None, |key, _| {
        keys.push(u64::from_be_bytes(key.try_into().unwrap()));
        ControlFlow::Continue(())
    })?;
    Ok(keys)
}

#[test]
fn repeated_scan_needs_no_cached_tombstones_and_sees_a_key_put_among_them() {
    let (mut store, _) = delete_records(1..RECORD_COUNT - 1);
    let keys = (0..10_000).find_map(|attempt| {
        match attempt {
            100 => put_record(&mut store.store, 50),
            // After this many rounds, the cache protects no block for a repetition.
            _ if attempt % 50 == 0 => (0..20).for_each(|_| _ = store.run_step().unwrap()),
            _ => _ = store.run_step().unwrap(),
        }
        scan_from_start(&mut store).ok()
    });
    assert_eq!(keys, Some(vec![0, 50, RECORD_COUNT - 1]));
}

#[test]
fn scan_of_cached_tombstones_yields() {
    let (store, config) = delete_records(0..RECORD_COUNT);
    let config = StoreConfig { cache_bytes: 16 << 20, ..config };
    let mut store = BlockingStore::open(store.device, config).unwrap();
    let mut snapshot = store.store.create_snapshot();
    let flow = store.retry_read(|store| store.visit_snapshot(&mut snapshot, usize::MAX, |_, _| {}));
    assert_eq!(flow, Ok(ControlFlow::Continue(())));
    for _ in 0..2 {
        assert_eq!(scan_from_start(&mut store), Err(CacheMiss(ReadToken::NEXT_ROUND)));
        assert!(store.store.has_pending_work());
        store.run_step().unwrap();
    }
    assert_eq!(scan_from_start(&mut store), Ok(Vec::new()));
}

#[test]
fn idle_store_frees_deleted_records_sooner_the_more_there_are() {
    for (delete_count, expected_ticks) in [(RECORD_COUNT / 2, 5..6), (RECORD_COUNT / 100, 100..300)]
    {
        let (mut store, _) = delete_records(0..delete_count);
        let max_bytes = store.store.used_bytes() - 80 * delete_count;
        let tick_count = (1..1000).find(|_| {
            store.store.handle_tick();
            store.run_until_idle().unwrap();
            store.store.used_bytes() < max_bytes
        });
        assert!(expected_ticks.contains(&tick_count.unwrap()), "{tick_count:?} ticks");
        assert_eq!(list_keys(&mut store), Ok(Vec::from_iter(delete_count..RECORD_COUNT)));
    }
}

/// HANG-97.
#[test]
fn scan_with_more_deleted_ranges_than_the_store_remembers_finishes() {
    let config = StoreConfig { checkpoint_bytes: 200 << 10, ..StoreConfig::tiny(9 << 20, 512) };
    let mut store = BlockingStore::open(load_image_with_config(8000, config), config).unwrap();
    let mut batch = WriteBatchBuilder::default();
    (0..8000u64).filter(|key| key % 1000 != 0).for_each(|key| batch.delete(&key.to_be_bytes()));
    apply_batch(&mut store.store, batch);
    let limits = [(LimitName::EmptyRanges, NonZeroU16::new(2).unwrap())].into();
    let keys = LimitName::shrink_during(&limits, || {
        (0..10_000).find_map(|_| {
            store.run_step().unwrap();
            scan_from_start(&mut store).ok()
        })
    });
    assert_eq!(keys, Some(Vec::from_iter((0..8000).step_by(1000))));
}
