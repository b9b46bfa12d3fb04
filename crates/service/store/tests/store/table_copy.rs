//! Snapshots that copy whole tables.

use std::collections::BTreeSet;

use bytes::Bytes;
use flushline_disk::Image;
use flushline_random::Random;
use flushline_store::{
    BlockingStore, CacheMiss, MalformedData, ReadToken, Snapshot, StoreConfig, StoreOutput,
    WriteBatchBuilder,
};

use crate::fixture::{
    VALUE, apply_batch, build_config, list_keys, load_image_with_config, load_store,
};

const RECORD_COUNT: u64 = 2000;

fn read_chunks(sender: &mut BlockingStore<Image>, snapshot: &mut Snapshot) -> Vec<Bytes> {
    let mut chunks = Vec::new();
    loop {
        let chunk = sender.retry_read(|store| store.read_snapshot_chunk(snapshot, 1500)).unwrap();
        chunks.push(chunk.data);
        if chunk.is_last {
            return chunks;
        }
    }
}

fn install_chunks(
    receiver: &mut BlockingStore<Image>,
    snapshot: &Snapshot,
    chunks: &[Bytes],
) -> Result<(), MalformedData> {
    receiver.store.begin_install(snapshot.size_bytes()).unwrap();
    for chunk in chunks {
        receiver.store.install_chunk(chunk.clone())?;
        receiver.run_step().unwrap();
    }
    receiver.store.finish_install(snapshot.position());
    Ok(())
}

/// The sender's background work is never finished, so its snapshots have memtables and partly compacted runs.
#[test]
fn copy_has_the_senders_records_before_and_after_a_restart_and_compactions() {
    let (mut sender, mut random) = (load_store(RECORD_COUNT), Random::new(1));
    let (mut keys, mut unfinished_count) = (BTreeSet::from_iter(0..RECORD_COUNT), 0);
    for round in 0..40 {
        for _ in 0..60 {
            let mut batch = WriteBatchBuilder::default();
            let [added, removed] = [(); 2].map(|()| random.sample_below(2 * RECORD_COUNT));
            batch.put(&added.to_be_bytes(), &VALUE);
            batch.delete(&removed.to_be_bytes());
            keys.insert(added);
            keys.remove(&removed);
            apply_batch(&mut sender.store, batch);
            sender.run_step().unwrap();
        }
        unfinished_count += u32::from(sender.store.compaction_backlog_bytes() > 32 << 10);
        let mut snapshot = sender.store.create_snapshot_of_tables();
        assert!(snapshot.is_copying_tables());
        let config = StoreConfig { sector_bytes: [512, 4096][round % 2], ..build_config() };
        let mut receiver = BlockingStore::open(load_image_with_config(5, config), config).unwrap();
        let chunks = read_chunks(&mut sender, &mut snapshot);
        install_chunks(&mut receiver, &snapshot, &chunks).unwrap();
        let expected = Vec::from_iter(keys.iter().copied());
        assert_eq!(list_keys(&mut receiver).unwrap(), expected);
        receiver.run_until_idle().unwrap();
        let mut receiver = BlockingStore::open(receiver.device, config).unwrap();
        assert_eq!(list_keys(&mut receiver).unwrap(), expected);
        for key in (0..2 * RECORD_COUNT).step_by(17) {
            let is_present =
                |store: &mut flushline_store::Store| Ok(store.get(&key.to_be_bytes())?.is_some());
            assert_eq!(receiver.retry_read(is_present).unwrap(), keys.contains(&key), "key {key}");
        }
    }
    assert!(unfinished_count > 0, "no snapshot was taken during a compaction");
}

#[test]
fn receiver_rejects_a_changed_missing_or_repeated_chunk() {
    let (mut sender, mut random) = (load_store(RECORD_COUNT), Random::new(2));
    // The newer runs have filters and key digests.
    (0..300).for_each(|key| crate::fixture::put_record(&mut sender.store, 7 * key));
    sender.run_until_idle().unwrap();
    let mut snapshot = sender.store.create_snapshot_of_tables();
    let (chunks, mut receiver) = (read_chunks(&mut sender, &mut snapshot), load_store(5));
    for round in 0..300 {
        let (mut chunks, index) = (chunks.clone(), random.sample_index(60));
        match round % 10 {
            0 => drop(chunks.remove(index)),
            1 => chunks.insert(index, chunks[index].clone()),
            _ => {
                let mut data = chunks[index].to_vec();
                data[random.sample_index(chunks[index].len())] ^= 1 << random.sample_below(8);
                chunks[index] = data.into();
            }
        }
        assert!(install_chunks(&mut receiver, &snapshot, &chunks).is_err(), "round {round}");
    }
    assert_eq!(list_keys(&mut receiver).unwrap(), [0, 1, 2, 3, 4]);
}

#[test]
fn small_disk_rejects_a_copy_and_then_accepts_a_merged_snapshot() {
    let mut sender = load_store(13_800);
    let config = StoreConfig::tiny(4 << 20, 512);
    let mut receiver = BlockingStore::open(load_image_with_config(0, config), config).unwrap();
    let mut snapshot = sender.store.create_snapshot_of_tables();
    let chunks = read_chunks(&mut sender, &mut snapshot);
    assert!(install_chunks(&mut receiver, &snapshot, &chunks[..1]).is_err());
    let mut snapshot = sender.store.create_snapshot();
    let chunks = read_chunks(&mut sender, &mut snapshot);
    install_chunks(&mut receiver, &snapshot, &chunks).unwrap();
    assert_eq!(list_keys(&mut receiver).unwrap().len(), 13_800);
}

#[test]
fn read_that_never_completes_ends_the_copy() {
    let mut sender = load_store(RECORD_COUNT);
    sender.run_until_idle().unwrap();
    let (mut snapshot, store) = (sender.store.create_snapshot_of_tables(), &mut sender.store);
    store.read_snapshot_chunk(&mut snapshot, 1500).unwrap();
    let CacheMiss(token) = store.read_snapshot_chunk(&mut snapshot, 1500).unwrap_err();
    (0..5).for_each(|_| store.handle_tick());
    let mut outputs = std::iter::from_fn(|| store.poll_output());
    assert!(outputs.any(|output| matches!(output, StoreOutput::ReadReady(it) if it == token)));
    assert_eq!(store.read_snapshot_chunk(&mut snapshot, 1500), Err(CacheMiss(ReadToken::REPAIR)));
}
