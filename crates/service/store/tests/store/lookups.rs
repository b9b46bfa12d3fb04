//! The effect of lookups on the tree.

use std::ops::ControlFlow;

use flushline_device::{BlockDevice, IoCommand, IoCompletion, IoError, IoRequest};
use flushline_protocol::{Lsn, Term};
use flushline_store::{BlockingStore, Store, StoreConfig, StoreOutput, Version, WriteBatchBuilder};

use crate::fixture::{VALUE, apply_batch, build_config, list_keys, load_image, put_record};

#[test]
fn many_lookups_compact_the_runs_that_fit_in_the_cache() {
    let cases = [(1 << 20, 300, false), (1 << 20, 5000, true), (8 << 10, 5000, false)];
    for (cache_bytes, lookup_count, expects_compaction) in cases {
        let config = StoreConfig { cache_bytes, ..build_config() };
        let mut store = BlockingStore::open(load_image(200), config).unwrap();
        (0..80).for_each(|key| put_record(&mut store.store, key));
        store.run_until_idle().unwrap();
        let used_bytes = store.store.used_bytes();
        for key in 0..lookup_count {
            let value = store.retry_read(|store| store.get(&u64::to_be_bytes(key))).unwrap();
            assert_eq!(value.as_deref(), (key < 200).then_some(&VALUE[..]));
        }
        store.run_until_idle().unwrap();
        assert_eq!(store.store.used_bytes() < used_bytes, expects_compaction);
        assert_eq!(list_keys(&mut store).unwrap(), Vec::from_iter(0..200));
    }
}

#[test]
fn a_lookup_does_not_wait_for_a_table_write_that_lacks_space() {
    let config = StoreConfig { cache_bytes: 0, ..build_config() };
    let BlockingStore { mut store, mut device } =
        BlockingStore::open(load_image(0), config).unwrap();
    let mut run_commands = |store: &mut Store| {
        store.advance();
        while let Some(output) = store.poll_output() {
            let StoreOutput::Io(IoRequest { id, command }) = output else { continue };
            let result = match command {
                IoCommand::Write { offset, .. } if offset >= config.log_bytes => {
                    Err(IoError::NoSpace)
                }
                command => device.execute_command(command),
            };
            store.handle_completion(IoCompletion { id, result });
        }
    };
    for key in 0..80 {
        put_record(&mut store, key);
        run_commands(&mut store);
    }
    assert!(store.has_deferred_writes());
    for key in 0..80u64 {
        assert_eq!(store.get(&key.to_be_bytes()).ok().flatten().as_deref(), Some(&VALUE[..]));
    }
}

#[test]
fn the_first_lookup_after_a_recovery_reads_only_a_data_block() {
    for (cache_bytes, expected_miss_count) in [(1 << 20, 1), (0, 2)] {
        let config = StoreConfig { cache_bytes, ..build_config() };
        let mut store = BlockingStore::open(load_image(2000), config).unwrap();
        store.run_until_idle().unwrap();
        let mut miss_count = 0;
        let value = store
            .retry_read(|store| store.get(&1999u64.to_be_bytes()).inspect_err(|_| miss_count += 1));
        assert_eq!(
            (value.unwrap().as_deref(), miss_count),
            (Some(&VALUE[..]), expected_miss_count)
        );
    }
}

#[test]
fn blocks_that_are_read_once_do_not_evict_one_that_was_read_twice() {
    let config = StoreConfig { cache_bytes: 256 << 10, ..build_config() };
    let mut store = BlockingStore::open(load_image(10_000), config).unwrap();
    for key in (0..500).chain([0]).chain(500..10_000u64) {
        store.retry_read(|store| store.get(&key.to_be_bytes())).unwrap();
    }
    assert!(store.store.get(&1u64.to_be_bytes()).is_ok());
    assert!(store.store.get(&9000u64.to_be_bytes()).is_err());
}

#[test]
fn a_tree_that_fits_in_the_cache_is_loaded_without_any_lookup() {
    for (cache_bytes, expects_misses) in [(1 << 20, false), (128 << 10, true)] {
        let config = StoreConfig { cache_bytes, ..build_config() };
        let mut store = BlockingStore::open(load_image(2000), config).unwrap();
        (0..2).for_each(|_| store.store.handle_tick());
        while store.run_step().unwrap() {
            // As the merge thread does.
            if let Some(step) = store.store.take_merge_step() {
                assert!(store.store.take_merge_step().is_none());
                step.run();
                store.store.handle_merge_completion();
            }
        }
        let results = (0..2000u64).map(|key| store.store.get(&key.to_be_bytes()));
        let found_count =
            results.flatten().filter(|value| value.as_deref() == Some(&VALUE)).count();
        assert!(found_count > 0 && (found_count < 2000) == expects_misses, "{found_count} found");
    }
}

/// Returns the bytes that the scan of `start..end` reads, and its keys.
fn measure_scan(
    store: &mut BlockingStore<impl BlockDevice>,
    start: &[u8],
    end: &[u8],
) -> (u32, Vec<Vec<u8>>) {
    let mut read_bytes = 0;
    loop {
        let mut keys = Vec::new();
        let visit = |key: &[u8], _: &[u8]| {
            keys.push(key.to_vec());
            ControlFlow::Continue(())
        };
        if store.store.scan(start, Some(end), visit).is_ok() {
            return (read_bytes, keys);
        }
        while let Some(output) = store.store.poll_output() {
            let StoreOutput::Io(IoRequest { id, command }) = output else { continue };
            if let IoCommand::Read { length, .. } = command {
                read_bytes += length;
            }
            store.store.handle_completion(IoCompletion {
                id,
                result: store.device.execute_command(command),
            });
        }
    }
}

#[test]
fn a_scan_within_one_key_group_reads_only_its_own_blocks() {
    let config = StoreConfig { cache_bytes: 1 << 20, checkpoint_bytes: 1 << 18, ..build_config() };
    let build_key = |group: u64, suffix: &[u8]| [&[1], &group.to_be_bytes()[..], suffix].concat();
    let suffixes: [&[u8]; 3] = [b"", b"a", b"b"];
    let mut store = BlockingStore::open(load_image(1), config).unwrap();
    // Three runs hold the groups 0, 1 and 2 modulo 4, and only the first has the keys without a suffix.
    let list_group = |group: u64| {
        let suffixes = &suffixes[[0, 1, 1, 3][group as usize % 4]..];
        Vec::from_iter(suffixes.iter().map(|suffix| build_key(group, suffix)))
    };
    for first_group in 0..3 {
        let mut batch = WriteBatchBuilder::default();
        (first_group..600).step_by(4).flat_map(list_group).for_each(|key| batch.put(&key, &VALUE));
        apply_batch(&mut store.store, batch);
        store.store.request_checkpoint();
        store.run_until_idle().unwrap();
    }
    let mut read_bytes = [0; 4];
    for group in (200..600).step_by(5) {
        // Without a tick, the reopened store has only its filters and indexes in memory.
        store = BlockingStore::open(store.device, config).unwrap();
        store.run_until_idle().unwrap();
        let mut end = build_key(group + 1, b"");
        // Such an end is the shortest one after a group that ends with 255.
        end.pop_if(|byte| *byte == 0);
        let (scan_bytes, keys) = measure_scan(&mut store, &build_key(group, b""), &end);
        assert_eq!(keys, list_group(group));
        read_bytes[group as usize % 4] += scan_bytes;
    }
    // Each element sums 20 scans, and a block occupies up to three sectors.
    assert!(
        read_bytes[..3].iter().all(|bytes| (1..=20 * 2 * 1536).contains(bytes)),
        "{read_bytes:?}"
    );
    assert!(read_bytes[3] <= 3 * 1536, "{read_bytes:?}");
}

#[test]
#[expect(clippy::disallowed_methods, reason = "the caller of a store has threads")]
fn a_reader_keeps_its_state_while_another_thread_proposes_entries() {
    let config = StoreConfig { cache_bytes: 1 << 20, checkpoint_bytes: 1 << 18, ..build_config() };
    let mut store = BlockingStore::open(load_image(100), config).unwrap();
    (100..200).for_each(|key| put_record(&mut store.store, key));
    list_keys(&mut store).unwrap();
    let mut store = store.store;
    let propose_write = |store: &mut Store, key: u64, is_update: bool| {
        let mut batch = WriteBatchBuilder::default();
        batch.put(&key.to_be_bytes(), b"unsaved");
        if is_update {
            batch.mark_update();
        }
        store.propose_entry(Term(1), [&[], &[]], &batch);
    };
    let (updated_keys, replaced_keys) = ([1, 101], [2, 102, 202]);
    updated_keys.iter().for_each(|key| propose_write(&mut store, *key, true));
    replaced_keys.iter().for_each(|key| propose_write(&mut store, *key, false));
    let (reader, saved_lsn) = (store.create_reader(Some(0)), store.applied_position().lsn);
    let find_lsn = |key: u64| {
        let index = updated_keys.iter().chain(&replaced_keys).position(|other| *other == key);
        Lsn(index.map_or(0, |index| saved_lsn.0 + 1 + index as u64))
    };
    let find_value = |key: u64| match find_lsn(key) {
        Lsn(0) => (key < 200).then_some(&VALUE[..]),
        _ => Some(&b"unsaved"[..]),
    };
    let check_reader = || {
        let mut job = reader.start_job(0);
        for key in 0..300u64 {
            let (value, lsn) = (find_value(key), find_lsn(key));
            let base_lsn = if replaced_keys.contains(&key) { lsn } else { Lsn(0) };
            let expected = Ok(Version { value, lsn, base_lsn });
            assert_eq!(job.get(&key.to_be_bytes()), expected, "key {key}");
        }
        let mut expected =
            (0..300u64).filter_map(|key| Some((key.to_be_bytes(), find_value(key)?)));
        let result = job.scan(&[0], &[1], |key, value| {
            assert_eq!(Some((key.try_into().unwrap(), value)), expected.next());
            ControlFlow::Continue(())
        });
        assert_eq!((result, expected.next()), (Ok(()), None));
    };
    std::thread::scope(|scope| {
        scope.spawn(|| (0..200).for_each(|_| check_reader()));
        for index in 0..100_000 {
            propose_write(&mut store, index % (1 + index / 8), index % 3 == 0);
            if index % 1000 == 0 {
                store.scan_executed(&[0], Some(&[1]), |_, _| ControlFlow::Break(())).unwrap();
            }
        }
    });
    check_reader();
}

#[test]
fn merges_keep_only_the_tombstones_that_hide_a_record() {
    let config = StoreConfig { cache_bytes: 1 << 22, ..build_config() };
    let mut store = BlockingStore::open(load_image(2000), config).unwrap();
    list_keys(&mut store).unwrap();
    store.run_until_idle().unwrap();
    // Each step also deletes one of the loaded records.
    for step in 0..400u64 {
        let mut batch = WriteBatchBuilder::default();
        for key in (0..40).map(|index| 10_000 + 40 * step + index) {
            batch.put(&key.to_be_bytes(), &VALUE);
            batch.delete(&key.to_be_bytes());
        }
        batch.delete(&step.to_be_bytes());
        apply_batch(&mut store.store, batch);
        store.run_until_idle().unwrap();
    }
    // A reader gives up after half as many tombstones as the steps have written.
    let mut keys = Vec::new();
    let result = store.store.create_reader(Some(0)).start_job(0).scan(&[0], &[1], |key, _| {
        keys.push(u64::from_be_bytes(key.try_into().unwrap()));
        ControlFlow::Continue(())
    });
    assert_eq!((result, keys), (Ok(()), Vec::from_iter(400..2000)));
}

#[test]
fn absent_keys_of_a_large_group_need_few_blocks_of_the_oldest_run() {
    let config = StoreConfig { cache_bytes: 48 << 10, ..build_config() };
    let mut store = BlockingStore::open(load_image(0), config).unwrap();
    let build_key = |number: u64| [&[1; 9][..], &number.to_be_bytes()].concat();
    for step in 0..200 {
        let mut batch = WriteBatchBuilder::default();
        (0..20).for_each(|index| batch.put(&build_key(2 * (200 * index + step)), &[0; 100]));
        apply_batch(&mut store.store, batch);
        store.run_until_idle().unwrap();
    }
    let mut miss_count = 0;
    for number in (0..4000).map(|index| index * 1237 % 4000 * 2 + 1) {
        let read =
            |store: &mut Store| store.get(&build_key(number)).inspect_err(|_| miss_count += 1);
        assert_eq!(store.retry_read(read).unwrap(), None);
    }
    assert!(miss_count < 1000, "{miss_count} misses");
}
