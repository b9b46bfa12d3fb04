//! Behavior when the log, the disk or the cache is full.

use std::ops::ControlFlow;

use flushline_disk::{AtomicUnit, BlockDevice, DiskModel, IoCommand, IoCompletion, Strategy};
use flushline_faults::LimitName;
use flushline_protocol::{LogPosition, Lsn, Term};
use flushline_store::{
    BlockingStore, LogEntry, MAX_ENTRY_BYTES, StoreConfig, StoreError, StoreOutput,
    WriteBatchBuilder,
};

use crate::fixture::{
    append_entry, apply_batch, apply_entry, build_config, get_next_position, list_keys, load_image,
    load_store, put_record,
};
use crate::simulation::workload::export_chunks;

#[test]
fn writes_continue_during_a_flush_stall_and_a_full_log_recovers() {
    let config = build_config();
    let disk = DiskModel::new(load_image(0), AtomicUnit::Bytes512);
    let mut opened = BlockingStore::open(disk, config).unwrap();
    // The watermark of the opening flush must not count as a pending frame.
    opened.run_until_idle().unwrap();
    opened.device.execute_command(IoCommand::Flush).unwrap();
    let BlockingStore { mut store, mut device } = opened;
    // This is more than the ring holds.
    for _ in 0..30_000 {
        let position = get_next_position(&store);
        append_entry(&mut store, position, &[]);
        store.advance();
        while let Some(output) = store.poll_output() {
            assert!(!matches!(output, StoreOutput::Flushed(_)));
            if let StoreOutput::Io(request) = output
                && request.command != IoCommand::Flush
            {
                store.handle_completion(IoCompletion {
                    id: request.id,
                    result: device.execute_command(request.command),
                });
            }
        }
    }
    let written_count = device.pending_write_count();
    assert!(store.is_full() && (10_000..30_000).contains(&written_count), "{written_count}");

    device.power_off(1, 1, Some(Strategy::KeepAll)).unwrap();
    let mut recovered = BlockingStore::open(device, config).unwrap();
    assert!(recovered.store.is_full());
    assert_eq!(recovered.store.log().iter().count(), written_count);
    let last_position = recovered.store.log().last_position();
    apply_entry(&mut recovered.store, last_position, &[]);
    recovered.run_until_idle().unwrap();
    assert!(!recovered.store.is_full());
}

#[test]
fn largest_entries_wrap_the_ring_and_survive_each_restart() {
    let mut store = load_store(0);
    for index in 0..40 {
        let position = get_next_position(&store.store);
        let entry = LogEntry { position, payload: vec![index; MAX_ENTRY_BYTES].into() };
        append_entry(&mut store.store, position, &entry.payload);
        store.run_until_idle().unwrap();
        store = BlockingStore::open(store.device, build_config()).unwrap();
        assert_eq!(store.store.log().get_entry(position.lsn), Some(entry));
        apply_entry(&mut store.store, position, &[]);
        store.run_until_idle().unwrap();
        assert!(!store.store.is_full());
    }
}

#[test]
fn ring_full_of_uncommitted_entries_recovers_and_accepts_their_replacement() {
    const PAYLOAD_BYTES: usize = 50_000;
    // The applied entries move the start of the log around the ring.
    for applied_count in 0..40 {
        let mut store = load_store(0);
        for index in 0..applied_count + 50 {
            let position = get_next_position(&store.store);
            append_entry(&mut store.store, position, &vec![0; PAYLOAD_BYTES]);
            store.run_until_idle().unwrap();
            if index < applied_count {
                apply_entry(&mut store.store, position, &[]);
            }
        }
        assert!(store.store.flushed_state().version < store.store.log_version());

        store = BlockingStore::open(store.device, build_config()).unwrap();
        let position = LogPosition { term: Term(2), lsn: Lsn(applied_count + 1) };
        append_entry(&mut store.store, position, &vec![0; PAYLOAD_BYTES]);
        apply_entry(&mut store.store, position, &[]);
        store.run_until_idle().unwrap();
        assert_eq!(store.store.flushed_state().last, position);
        store = BlockingStore::open(store.device, build_config()).unwrap();
        assert_eq!((store.store.log().last_position(), store.store.is_full()), (position, false));
    }
}

#[test]
fn scan_that_restarts_after_each_miss_completes_without_cache_capacity() {
    let config = StoreConfig { cache_bytes: 0, ..build_config() };
    let mut store = BlockingStore::open(load_image(2000), config).unwrap();
    let (mut attempt_count, mut record_count) = (0, 0);
    let result = store.retry_read(|store| {
        (attempt_count, record_count) = (attempt_count + 1, 0);
        assert!(attempt_count < 200, "the scan makes no progress");
        store.scan(&[], None, |_, _| {
            record_count += 1;
            ControlFlow::Continue(())
        })
    });
    assert_eq!((result, record_count), (Ok(()), 2000));
    (0..16).for_each(|_| store.store.advance());
    assert!(store.store.get(&[0; 8]).is_err(), "the blocks were not evicted");
}

#[test]
fn overwrites_fit_on_a_disk_that_cannot_hold_two_copies() {
    const RECORD_COUNT: u64 = 36_000;
    let config =
        StoreConfig { checkpoint_bytes: 16 << 10, table_bytes: 30 << 10, ..build_config() };
    let mut store = BlockingStore::open(load_image(0), config).unwrap();
    for index in 0..3 * RECORD_COUNT {
        put_record(&mut store.store, index * 7919 % RECORD_COUNT);
        store.run_step().unwrap();
    }
    store.run_until_idle().unwrap();
    assert_eq!(store.store.compaction_backlog_bytes(), 0);
    assert_eq!(list_keys(&mut store), Ok((0..RECORD_COUNT).collect()));

    let (snapshot, chunks) = (store.store.create_snapshot(), export_chunks(&mut store));
    let refusal = store.store.begin_install(snapshot.size_bytes());
    assert!(matches!(refusal, Err(StoreError::NoSpace { .. })));
    store.store.format(2);
    store.run_until_idle().unwrap();
    store.store.begin_install(snapshot.size_bytes()).unwrap();
    for chunk in chunks {
        store.store.install_chunk(chunk).unwrap();
        store.run_until_idle().unwrap();
    }
    store.store.finish_install(snapshot.position());
    store.run_until_idle().unwrap();
    let mut store = BlockingStore::open(store.device, config).unwrap();
    assert_eq!(list_keys(&mut store), Ok((0..RECORD_COUNT).collect()));
}

#[test]
fn overfilled_disk_fills_the_log_and_keeps_serving_reads() {
    let config = StoreConfig { checkpoint_bytes: 128 << 10, ..build_config() };
    let mut store = BlockingStore::open(load_image(24_000), config).unwrap();
    assert!(!store.store.is_low_on_space());
    let (mut key_count, mut warning_count) = (24_000, 0);
    while !store.store.is_full() {
        warning_count += u64::from(store.store.is_low_on_space());
        put_record(&mut store.store, key_count);
        store.run_step().unwrap();
        key_count += 1;
        if store.store.is_full() {
            store.store.handle_tick();
            store.run_until_idle().unwrap();
        }
    }
    assert!(warning_count > 1000, "{warning_count}");
    assert_eq!(list_keys(&mut store), Ok((0..key_count).collect()));
    let flushed = store.store.flushed_state().last;
    assert!(BlockingStore::open(store.device, config).unwrap().store.log().contains(flushed));
}

#[test]
fn backlog_of_large_overwrites_on_a_full_disk_shares_its_compactions() {
    const MEMTABLE_COUNT: usize = 12;
    let count_steps = |memtable_count| {
        let mut store = load_store(45_000);
        assert!(store.store.is_low_on_space());
        // Each batch exceeds an eighth of the reserve, and so fills one memtable.
        for _ in 0..memtable_count {
            let mut batch = WriteBatchBuilder::default();
            (0..7).for_each(|index| batch.put(&[u8::MAX, index], &[0; 16 << 10]));
            apply_batch(&mut store.store, batch);
        }
        let mut step_count = 0;
        while store.store.compaction_backlog_bytes() > 0 {
            store.run_step().unwrap();
            step_count += 1;
            assert!(step_count < 1_000_000, "{memtable_count} memtables were not checkpointed");
        }
        step_count
    };
    let [short_count, long_count] = [MEMTABLE_COUNT / 2, MEMTABLE_COUNT].map(count_steps);
    assert!(long_count < short_count * 3 / 2, "{long_count} steps against {short_count}");
}

#[test]
fn stalled_install_on_a_full_disk_yields_to_the_log() {
    const RECORD_COUNT: u64 = 40_000;
    let chunks = export_chunks(&mut load_store(100));
    let mut store = load_store(RECORD_COUNT);
    store.store.begin_install(0).unwrap();
    for index in 0..20_000 {
        put_record(&mut store.store, index * 7919 % RECORD_COUNT);
        store.run_step().unwrap();
    }
    store.run_until_idle().unwrap();
    assert_eq!(store.store.flushed_state().last, store.store.log().last_position());
    assert!(store.store.install_chunk(chunks[0].clone()).is_err());
    assert_eq!(list_keys(&mut store), Ok((0..RECORD_COUNT).collect()));
}

#[test]
fn tables_have_little_padding() {
    let mut store = load_store(10_000).store;
    let (data_bytes, used_bytes) = (store.create_snapshot().size_bytes(), store.used_bytes());
    assert!(used_bytes < data_bytes + data_bytes / 10, "{used_bytes} for {data_bytes}");
}

#[test]
fn missing_repeated_or_damaged_snapshot_chunk_is_rejected() {
    let chunks = export_chunks(&mut load_store(100));
    let mut store = load_store(3);
    for second in [chunks[0].clone(), chunks[2].clone(), chunks[1].slice(1..)] {
        store.store.begin_install(0).unwrap();
        store.store.install_chunk(chunks[0].clone()).unwrap();
        assert!(store.store.install_chunk(second).is_err());
    }
    assert_eq!(list_keys(&mut store), Ok(vec![0, 1, 2]));
}

/// Each record needs a larger free range than a table of the configured size does.
#[test]
fn compaction_of_large_records_on_a_full_disk_reuses_the_space_of_its_inputs() {
    let config = StoreConfig::tiny(4 << 20, 512);
    let mut store = BlockingStore::open(load_image(0), config).unwrap();
    let put_large_record = |store: &mut BlockingStore<_>, key: u64| {
        let mut batch = WriteBatchBuilder::default();
        batch.put(&key.to_be_bytes(), &[0; 16_000]);
        apply_batch(&mut store.store, batch);
        store.run_until_idle().unwrap();
        assert_eq!(store.store.compaction_backlog_bytes(), 0, "after key {key}");
    };
    let mut key_count = 0;
    while !store.store.is_low_on_space() {
        put_large_record(&mut store, key_count);
        key_count += 1;
    }
    (0..key_count).step_by(7).for_each(|key| put_large_record(&mut store, key));
}

#[test]
fn snapshot_starts_its_read_while_lookups_have_all_others() {
    let limits = [(LimitName::PendingReads, 1.try_into().unwrap())].into();
    LimitName::shrink_during(&limits, || {
        let config = StoreConfig { cache_bytes: 0, ..build_config() };
        let mut store = BlockingStore::open(load_image(2000), config).unwrap();
        store.run_until_idle().unwrap();
        let mut snapshot = store.store.create_snapshot();
        let [first, limited] =
            [1999, 1000].map(|key| store.store.get(&u64::to_be_bytes(key)).unwrap_err());
        assert_eq!(first, limited);
        assert_ne!(store.store.read_snapshot_chunk(&mut snapshot, 512).err().unwrap(), first);
    });
}
