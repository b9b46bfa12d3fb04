//! Repairs from a peer that leads or lags, under writes, crashes and transient damage.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use flushline_device::IoCompletion;
use flushline_disk::{BlockDevice, Image};
use flushline_protocol::{KeyRange, LogPosition, Lsn, RangeContent, StoredRecord, Term};
use flushline_random::Random;
use flushline_store::{
    BlockingStore, DiscardProgress, LogEntry, ScrubProgress, Store, StoreOutput, WriteBatch,
    WriteBatchBuilder,
};

use crate::fixture::{
    VALUE, append_entry, apply_entry, build_config, flip_bit, list_keys, load_store, put_record,
};

const KEY_COUNT: u64 = 400;
const STEP_COUNT: usize = 1500;

type Records = BTreeMap<Vec<u8>, Vec<u8>>;

struct Shard {
    random: Random,
    /// By LSN, from 1.
    batches: Vec<WriteBatch>,
    damaged: BlockingStore<Image>,
    peer: BlockingStore<Image>,
    /// Responses stay in the network, so they arrive late and repeatedly.
    responses: Vec<RangeContent>,
    /// The offset of each damaged byte, and its sector as the damage left it.
    flips: Vec<(u64, [u8; 512])>,
    repaired_count: u64,
}

pub fn run_scrub(store: &mut BlockingStore<impl BlockDevice>) {
    store.store.start_scrub();
    while store.store.run_scrub_step() != ScrubProgress::Finished {
        store.run_step().unwrap();
    }
}

fn apply_next_entry(store: &mut BlockingStore<Image>, batches: &[WriteBatch]) -> bool {
    let store = &mut store.store;
    let lsn = Lsn(store.applied_position().lsn.0 + 1);
    let Some(batch) = batches.get(lsn.0 as usize - 1) else { return false };
    let position = LogPosition { term: Term(1), lsn };
    if !store.log().contains(position) {
        append_entry(store, position, batch.as_bytes());
    }
    apply_entry(store, position, batch.as_bytes());
    true
}

impl Shard {
    fn compute_expected_records(&self) -> Records {
        let initial = (0..KEY_COUNT).map(|key| (key.to_be_bytes().to_vec(), VALUE.to_vec()));
        let mut records = Records::from_iter(initial);
        let applied = &self.batches[..self.damaged.store.applied_position().lsn.0 as usize];
        for (key, value) in applied.iter().flat_map(WriteBatch::iter) {
            match value {
                Some(value) => records.insert(key.to_vec(), value.to_vec()),
                None => records.remove(key),
            };
        }
        records
    }

    /// Every read must give the state at the applied position, or wait. Returns whether none waits.
    fn check_reads(&mut self) -> bool {
        let (expected, mut scanned) = (self.compute_expected_records(), Records::new());
        for key in (0..KEY_COUNT).map(u64::to_be_bytes) {
            if let Ok(value) = self.damaged.retry_read(|store| store.get(&key)) {
                assert_eq!(value.as_deref(), expected.get(&key[..]).map(Vec::as_slice));
            }
        }
        let result =
            self.damaged.scan_all(|key, value| _ = scanned.insert(key.into(), value.into()));
        assert!(result.is_err() || scanned == expected, "the scan has other records");
        result.is_ok()
    }

    fn commit_entry(&mut self) {
        let mut batch = WriteBatchBuilder::default();
        batch.delete(&self.random.sample_below(KEY_COUNT).to_be_bytes());
        for _ in 0..2 {
            let value = self.random.next_u64().to_le_bytes().repeat(8);
            batch.put(&self.random.sample_below(KEY_COUNT).to_be_bytes(), &value);
        }
        self.batches.push(batch.finish());
    }

    fn read_sector(&self, offset: u64) -> [u8; 512] {
        let mut sector = [0; 512];
        self.damaged.device.read_at(offset - offset % 512, &mut sector).unwrap();
        sector
    }

    /// Leaves the manifest intact, because a store cannot open without it.
    fn damage_table(&mut self) {
        self.damaged.run_until_idle().unwrap();
        let offset = 4096 + build_config().log_bytes + self.random.sample_below(100 << 10);
        let mut image = self.damaged.device.clone();
        flip_bit(&mut image, offset);
        if BlockingStore::open(image.clone(), build_config()).is_ok() {
            self.damaged.device = image;
            self.flips.push((offset, self.read_sector(offset)));
        }
    }

    fn request_range(&mut self) {
        let Some(request) = self.damaged.store.create_range_request() else { return };
        while self.peer.store.applied_position().lsn < request.min_lsn {
            apply_next_entry(&mut self.peer, &self.batches);
        }
        let content = self.peer.retry_read(|store| store.read_range_content(&request.keys, 8192));
        self.responses.push(content.unwrap());
    }

    fn deliver_response(&mut self, age: usize) {
        if let Some(content) = self.responses.iter().nth_back(age) {
            self.damaged.store.handle_range_content(content.clone()).unwrap();
        }
    }

    fn run_random_step(&mut self) {
        match self.random.sample_below(200) {
            0..30 => self.commit_entry(),
            30..62 => _ = apply_next_entry(&mut self.damaged, &self.batches),
            62..94 => _ = apply_next_entry(&mut self.peer, &self.batches),
            94..110 => self.request_range(),
            110..135 => self.deliver_response(0),
            age @ 135..140 => self.deliver_response(age as usize - 134),
            140..144 => self.damage_table(),
            144..147 => {
                let flip =
                    self.flips.pop().filter(|(offset, data)| self.read_sector(*offset) == *data);
                flip.inspect(|(offset, _)| flip_bit(&mut self.damaged.device, *offset));
            }
            147..150 => self.damaged.store.handle_tick(),
            150..152 => run_scrub(&mut self.damaged),
            152..157 => _ = self.check_reads(),
            157 => {
                self.repaired_count += self.damaged.store.get_integrity_status().repaired_count;
                let image = self.damaged.device.clone();
                self.damaged = BlockingStore::open(image, build_config()).unwrap();
                self.check_reads();
            }
            _ => _ = (self.damaged.run_step().unwrap(), self.peer.run_step().unwrap()),
        }
    }
}

/// Returns the number of repairs.
fn run_seed(seed: u64) -> u64 {
    let mut shard = Shard {
        random: Random::new(seed),
        batches: Vec::new(),
        damaged: load_store(KEY_COUNT),
        peer: load_store(KEY_COUNT),
        responses: Vec::new(),
        flips: Vec::new(),
        repaired_count: 0,
    };
    (0..STEP_COUNT).for_each(|_| shard.run_random_step());
    while apply_next_entry(&mut shard.damaged, &shard.batches) {}
    shard.damaged.run_until_idle().unwrap();
    run_scrub(&mut shard.damaged);
    for _ in 0..200 {
        shard.request_range();
        shard.deliver_response(0);
        shard.damaged.run_until_idle().unwrap();
    }
    assert!(!shard.damaged.store.is_repairing() && shard.check_reads(), "seed {seed}");
    shard.repaired_count += shard.damaged.store.get_integrity_status().repaired_count;
    shard.damaged = BlockingStore::open(shard.damaged.device.clone(), build_config()).unwrap();
    run_scrub(&mut shard.damaged);
    assert!(!shard.damaged.store.is_repairing(), "seed {seed}: a repair was not durable");
    shard.repaired_count
}

#[test]
fn reads_are_right_or_wait_and_all_damage_is_repaired() {
    let repaired_count: u64 = (0..150).map(run_seed).sum();
    assert!(repaired_count > 300, "only {repaired_count} repairs");
}

#[test]
#[cfg(feature = "mutants")]
fn each_repair_mutant_gives_a_wrong_read() {
    use flushline_faults::Mutant::*;

    for mutant in [RepairKeepsAbsentKeys, RepairFromLaggingPeer] {
        let is_detected = |seed| std::panic::catch_unwind(|| run_seed(seed)).is_err();
        assert!(mutant.activate_during(|| (0..150).any(is_detected)).unwrap(), "{mutant}");
    }
}

fn open_and_replay(image: Image) -> BlockingStore<Image> {
    let mut blocking = BlockingStore::open(image, build_config()).unwrap();
    let store = &mut blocking.store;
    for LogEntry { position, payload } in Vec::from_iter(store.log().iter()) {
        if position > store.applied_position() {
            apply_entry(store, position, &payload);
        }
    }
    blocking
}

fn log_records(record_count: u64) -> BlockingStore<Image> {
    let mut store = load_store(0);
    for key in 0..record_count {
        put_record(&mut store.store, key);
        store.run_until_idle().unwrap();
    }
    store
}

#[test]
fn store_that_was_idle_opens_whole_with_damage_anywhere_in_its_log() {
    let mut store = log_records(64);
    (0..2).for_each(|_| store.store.handle_tick());
    store.run_until_idle().unwrap();
    for offset in (4096..20 << 10).step_by(100) {
        let mut image = store.device.clone();
        (offset..offset + 2).for_each(|offset| flip_bit(&mut image, offset));
        let mut reopened = BlockingStore::open(image, build_config()).unwrap();
        assert_eq!(reopened.store.log().last_position(), store.store.log().last_position());
        assert_eq!(list_keys(&mut reopened), Ok(Vec::from_iter(0..64)));
    }
}

#[test]
fn recovery_corrects_one_flipped_bit_in_each_frame_after_the_checkpoint() {
    let store = log_records(12);
    for offset in 4096..4096 + 1000 {
        let mut image = store.device.clone();
        [offset, offset + 1000].into_iter().for_each(|offset| flip_bit(&mut image, offset));
        assert_eq!(list_keys(&mut open_and_replay(image)), Ok(Vec::from_iter(0..12)));
    }
}

#[test]
fn scrub_replaces_a_damaged_superblock_manifest_or_log_frame() {
    let store = log_records(64);
    let table_offset = 4096 + build_config().log_bytes;
    let offsets = (9..24 << 10).step_by(512).chain((table_offset + 9..).step_by(4096).take(8));
    let mut replaced_count = 0;
    for offset in offsets {
        let mut running = open_and_replay(store.device.clone());
        flip_bit(&mut running.device, offset);
        let is_fatal = BlockingStore::open(running.device.clone(), build_config()).is_err();
        run_scrub(&mut running);
        running.run_until_idle().unwrap();
        let is_replaced = running.store.get_integrity_status().repaired_count == 1;
        assert!(is_replaced || !is_fatal, "offset {offset}");
        if is_replaced {
            let mut reopened = open_and_replay(running.device);
            assert_eq!(list_keys(&mut reopened), Ok(Vec::from_iter(0..64)));
            replaced_count += 1;
        }
    }
    assert!(replaced_count > 15, "only {replaced_count} flips were repaired");
}

#[test]
fn wrong_records_are_not_read_until_they_are_replaced() {
    let (mut store, mut peer) = (load_store(10), load_store(10));
    put_record(&mut store.store, 20);
    put_record(&mut peer.store, 21);
    store
        .store
        .report_wrong_records(KeyRange { start: 15u64.to_be_bytes().into(), ..Default::default() });
    assert!(store.retry_read(|store| store.get(&20u64.to_be_bytes())).is_err());
    assert!(store.store.scan(&[], None, |_, _| ControlFlow::Continue(())).is_err());
    assert!(store.retry_read(|store| store.get(&5u64.to_be_bytes())).unwrap().is_some());
    let request = store.store.create_range_request().unwrap();
    let content = peer.retry_read(|peer| peer.read_range_content(&request.keys, 8192)).unwrap();
    let misplaced =
        RangeContent { keys: KeyRange::for_key(&request.keys.start), ..content.clone() };
    assert!(store.store.handle_range_content(misplaced).is_err());
    assert_eq!(store.store.handle_range_content(content), Ok(true));
    store.run_until_idle().unwrap();
    assert_eq!(list_keys(&mut store), Ok(Vec::from_iter((0..10).chain([21]))));
}

/// The damaged block is in a small, newer run, so its range spans records that the older run has. It
/// overwrites the keys 10 and 390, and deletes 200.
pub fn load_store_with_damaged_run() -> BlockingStore<Image> {
    const NEW_VALUE: [u8; 16] = *b"overwritten-here";
    let (mut store, mut batch) = (load_store(KEY_COUNT), WriteBatchBuilder::default());
    let [first, deleted, last] = [10u64, 200, 390].map(u64::to_be_bytes);
    batch.put(&first, &NEW_VALUE);
    batch.delete(&deleted);
    batch.put(&last, &NEW_VALUE);
    crate::fixture::apply_batch(&mut store.store, batch);
    store.store.request_checkpoint();
    store.run_until_idle().unwrap();
    let (mut tables, table_offset) = (vec![0; 1 << 20], 4096 + build_config().log_bytes);
    store.device.read_at(table_offset, &mut tables).unwrap();
    let index = tables.windows(NEW_VALUE.len()).position(|bytes| bytes == NEW_VALUE).unwrap();
    flip_bit(&mut store.device, table_offset + index as u64);
    let mut store = BlockingStore::open(store.device, build_config()).unwrap();
    run_scrub(&mut store);
    store.run_until_idle().unwrap();
    store
}

pub fn list_readable_keys(store: &mut BlockingStore<Image>) -> Vec<u64> {
    let is_readable = |key: &u64| store.retry_read(|store| store.get(&key.to_be_bytes())).is_ok();
    (0..KEY_COUNT).filter(is_readable).collect()
}

fn watch_all_writes(store: &mut BlockingStore<Image>) -> LogPosition {
    store.store.watch_writes(vec![KeyRange::default()])
}

/// Returns the progress that ends the discard.
fn run_discard(
    store: &mut BlockingStore<Image>,
    replacements: &[StoredRecord],
    watch_start: LogPosition,
) -> DiscardProgress {
    loop {
        let keys = &KeyRange::default();
        let progress =
            store.retry_read(|store| store.run_discard_step(keys, replacements, watch_start));
        store.run_until_idle().unwrap();
        if progress != Ok(DiscardProgress::Running) {
            return progress.unwrap();
        }
    }
}

fn discard_and_reopen(
    mut store: BlockingStore<Image>,
    replacements: &[StoredRecord],
) -> BlockingStore<Image> {
    let watch_start = watch_all_writes(&mut store);
    assert_eq!(run_discard(&mut store, replacements, watch_start), DiscardProgress::Finished);
    BlockingStore::open(store.device, build_config()).unwrap()
}

fn build_record(key: u64, value: &[u8]) -> StoredRecord {
    (key.to_be_bytes().to_vec(), value.to_vec())
}

#[test]
fn replacement_overrides_no_write_or_delete_that_followed_its_read() {
    for report_damage in [Store::report_missing_records, Store::report_wrong_records] {
        let mut store = load_store(0);
        report_damage(&mut store.store, KeyRange::default());
        let watch_start = watch_all_writes(&mut store);
        let replacements =
            [build_record(1, &VALUE), build_record(2, b"deleted"), build_record(3, b"overwritten")];
        let mut batch = WriteBatchBuilder::default();
        batch.delete(&2u64.to_be_bytes());
        batch.put(&3u64.to_be_bytes(), &VALUE);
        crate::fixture::apply_batch(&mut store.store, batch);
        // The checkpoint writes the oldest run, which keeps no tombstone.
        store.store.request_checkpoint();
        store.run_until_idle().unwrap();
        assert_eq!(run_discard(&mut store, &replacements, watch_start), DiscardProgress::Finished);
        assert_eq!(list_keys(&mut store), Ok(vec![1, 3]));
    }
}

#[test]
fn discard_stores_no_replacement_after_its_watch_has_ended() {
    let (mut store, replacements) = (load_store_with_damaged_run(), [build_record(390, &VALUE)]);
    let watch_start = watch_all_writes(&mut store);
    put_record(&mut store.store, 5);
    watch_all_writes(&mut store);
    assert_eq!(run_discard(&mut store, &replacements, watch_start), DiscardProgress::WatchEnded);

    let watch_start = watch_all_writes(&mut store);
    let mut store = open_and_replay(store.device);
    run_scrub(&mut store);
    store.run_until_idle().unwrap();
    assert_eq!(run_discard(&mut store, &replacements, watch_start), DiscardProgress::WatchEnded);
}

#[test]
fn peers_can_copy_a_discarded_record_only_once_it_is_durable() {
    let mut store = load_store_with_damaged_run();
    store.store.split_damaged_range(&100u64.to_be_bytes());
    let watch_start = watch_all_writes(&mut store);
    let replacements = [10, 200, 390].map(|key| build_record(key, &VALUE));
    let mut copied_keys = BTreeSet::new();
    while store.store.is_repairing() {
        _ = store.store.run_discard_step(&KeyRange::default(), &replacements, watch_start);
        // A peer's request can arrive before the commands of this step complete.
        store.store.advance();
        let damaged_ranges = store.store.list_damaged_ranges();
        for (key, _) in &replacements {
            if !damaged_ranges.iter().any(|keys| keys.contains(key)) && copied_keys.insert(key) {
                let mut reopened = open_and_replay(store.device.clone());
                assert_eq!(
                    reopened.retry_read(|store| store.get(key)),
                    Ok(Some(VALUE.to_vec().into()))
                );
            }
        }
        while let Some(output) = store.store.poll_output() {
            if let StoreOutput::Io(request) = output {
                let result = store.device.execute_command(request.command);
                store.store.handle_completion(IoCompletion { id: request.id, result });
            }
        }
    }
    assert_eq!(copied_keys.len(), replacements.len());
}

#[test]
fn snapshot_carries_exactly_the_survivors_and_its_receiver_keeps_them() {
    let (mut sender, mut receiver) = (load_store_with_damaged_run(), load_store(0));
    let readable_keys = list_readable_keys(&mut sender);
    let mut snapshot = sender.store.create_snapshot_with_damage();
    receiver.store.begin_install(snapshot.size_bytes()).unwrap();
    loop {
        let chunk =
            sender.retry_read(|store| store.read_snapshot_chunk(&mut snapshot, 4096)).unwrap();
        receiver.store.install_chunk(chunk.data).unwrap();
        receiver.run_until_idle().unwrap();
        if chunk.is_last {
            break;
        }
    }
    receiver.store.finish_install(snapshot.position());
    for keys in snapshot.list_damaged_ranges() {
        receiver.store.report_missing_records(keys);
    }
    receiver.run_until_idle().unwrap();
    let mut receiver = BlockingStore::open(receiver.device, build_config()).unwrap();
    assert_eq!(list_readable_keys(&mut receiver), readable_keys);
    assert!(list_keys(&mut receiver).is_err());
    assert_eq!(list_keys(&mut discard_and_reopen(receiver, &[])), Ok(readable_keys));
}

#[test]
fn crash_at_any_step_of_a_discard_loses_no_survivor() {
    let mut store = load_store_with_damaged_run();
    let readable_keys = list_readable_keys(&mut store);
    // The checkpoint of the corrections is then slower than the commit of a manifest.
    let mut batch = WriteBatchBuilder::default();
    readable_keys.iter().skip(50).for_each(|key| batch.put(&key.to_be_bytes(), &VALUE));
    crate::fixture::apply_batch(&mut store.store, batch);
    let watch_start = watch_all_writes(&mut store);
    while store.store.get_integrity_status().damaged_count > 0 {
        _ = store.store.run_discard_step(&KeyRange::default(), &[], watch_start);
        store.run_step().unwrap();
        let mut reopened = open_and_replay(store.device.clone());
        run_scrub(&mut reopened);
        reopened.run_until_idle().unwrap();
        assert_eq!(list_keys(&mut discard_and_reopen(reopened, &[])).unwrap(), readable_keys);
    }
}

#[test]
fn discard_exposes_no_outdated_record_and_keeps_those_that_lookups_return() {
    let mut store = load_store_with_damaged_run();
    let mut is_readable =
        |key: &u64| store.retry_read(|store| store.get(&key.to_be_bytes())).is_ok();
    let readable_keys = Vec::from_iter((0..KEY_COUNT).filter(&mut is_readable));
    assert!(readable_keys.len() > 380 && [10, 200, 390].iter().all(|key| !is_readable(key)));
    let replacements = [390u64, 20].map(|key| (key.to_be_bytes().to_vec(), VALUE.to_vec()));
    let mut store = discard_and_reopen(store, &replacements);
    let mut expected_keys = [readable_keys, vec![390]].concat();
    expected_keys.sort_unstable();
    assert_eq!(list_keys(&mut store), Ok(expected_keys));
}
