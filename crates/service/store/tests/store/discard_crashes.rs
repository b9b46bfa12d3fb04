//! Power losses of the source of a discard and of its peers, after each step of the source.

use std::collections::BTreeMap;

use flushline_device::IoCompletion;
use flushline_disk::{AtomicUnit, BlockDevice, DiskModel, Image};
use flushline_protocol::{KeyBound, KeyRange, LogPosition, StoredRecord};
use flushline_store::{BlockingStore, CacheMiss, DiscardProgress, Store, StoreOutput};

use crate::fixture::{build_config, list_keys, load_store};
use crate::repair::{list_readable_keys, load_store_with_damaged_run, run_scrub};

type Replica = BlockingStore<DiskModel>;

/// The source has the index 0.
struct Shard([Replica; 3]);

struct Plan {
    keys: KeyRange,
    replacements: Vec<StoredRecord>,
    watch_start: LogPosition,
}

fn open_replica(image: &Image) -> Replica {
    let disk = DiskModel::new(image.clone(), AtomicUnit::Bytes512);
    let mut replica = BlockingStore::open(disk, build_config()).unwrap();
    run_scrub(&mut replica);
    replica.run_until_idle().unwrap();
    replica
}

fn cycle_power(replica: &mut Replica) {
    *replica = open_replica(replica.device.durable_image());
}

fn read_survivors(replica: &mut Replica, mut keys: KeyRange) -> BTreeMap<Vec<u8>, Vec<u8>> {
    let mut records = BTreeMap::new();
    while !keys.is_empty() {
        let page = replica.retry_read(|store| store.read_survivors(&keys)).unwrap();
        records.extend(page.records);
        let KeyBound::Before(next_key) = page.keys.end else { break };
        keys.start = next_key;
    }
    records
}

/// Commits manifests but finishes no checkpoint, so the corrections of a repair stay in memory.
fn run_without_merges(replica: &mut Replica) {
    loop {
        replica.store.take_merge_step();
        if !replica.run_step().unwrap() {
            return;
        }
    }
}

impl Plan {
    fn run_step(&self, store: &mut Store) -> Result<DiscardProgress, CacheMiss> {
        store.run_discard_step(&self.keys, &self.replacements, self.watch_start)
    }
}

impl Shard {
    /// Like the operator, but only for the first range that is damaged on every replica.
    fn plan_discard(&mut self) -> Option<Plan> {
        let mut lost_ranges = vec![KeyRange::default()];
        for damaged in self.0.iter().map(|replica| replica.store.list_damaged_ranges()) {
            let intersect = |lost| damaged.iter().filter_map(move |keys| keys.intersect(&lost));
            lost_ranges = lost_ranges.into_iter().flat_map(intersect).collect();
        }
        let keys = lost_ranges.into_iter().min_by_key(|keys| keys.start.clone())?;
        let [source, peers @ ..] = &mut self.0;
        let watch_start = source.store.watch_writes(vec![keys.clone()]);
        let own_survivors = read_survivors(source, keys.clone());
        let others = peers.iter_mut().flat_map(|peer| read_survivors(peer, keys.clone()));
        let replacements = others.filter(|(key, _)| !own_survivors.contains_key(key)).collect();
        Some(Plan { keys, replacements, watch_start })
    }

    /// Copies the pages that `supplier_index` serves without another step. Returns their count.
    fn copy_pages(&mut self, supplier_index: usize, receiver_index: usize) -> usize {
        let [supplier, receiver] =
            self.0.get_disjoint_mut([supplier_index, receiver_index]).unwrap();
        let (mut page_count, mut unanswered_count) = (0, 0);
        while unanswered_count < receiver.store.list_damaged_ranges().len()
            && let Some(request) = receiver.store.create_range_request()
        {
            request.keys.end.as_key().inspect(|key| supplier.store.split_damaged_range(key));
            unanswered_count += 1;
            if let Ok(content) = supplier.store.read_range_content(&request.keys, 8192) {
                assert_eq!(receiver.store.handle_range_content(content), Ok(true));
                run_without_merges(receiver);
                (page_count, unanswered_count) = (page_count + 1, 0);
            }
        }
        page_count
    }

    /// The source finishes a checkpoint only if its repair waits for one.
    fn repair_source_from_peer(&mut self) {
        for _ in 0..100 {
            while self.copy_pages(1, 0) > 0 || self.0[1].store.count_pending_reads() > 0 {
                run_without_merges(&mut self.0[1]);
            }
            let [source, peer, _] = &mut self.0;
            if peer.store.is_repairing() || !source.store.is_repairing() {
                return;
            }
            source.store.handle_merge_completion();
            source.run_until_idle().unwrap();
        }
        panic!("the repair of the source did not end");
    }

    fn finish_repairs(&mut self) {
        let pairs = [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)];
        let mut has_progress = true;
        while has_progress {
            has_progress = pairs.map(|(from, to)| self.copy_pages(from, to)) != [0; 6];
            for replica in &mut self.0 {
                replica.store.handle_merge_completion();
                has_progress |= replica.run_step().unwrap();
                replica.run_until_idle().unwrap();
            }
        }
    }

    /// A step is one command or one `advance` of the source. Returns whether the discard has ended.
    fn run_discard_steps(&mut self, step_count: usize) -> bool {
        let mut plan = self.plan_discard();
        for _ in 0..step_count {
            let progress = plan.as_ref().map(|plan| plan.run_step(&mut self.0[0].store));
            if progress == Some(Ok(DiscardProgress::Finished)) {
                plan = self.plan_discard();
            }
            let BlockingStore { store, device } = &mut self.0[0];
            let output = store.poll_output().or_else(|| {
                store.advance();
                store.poll_output()
            });
            match output {
                Some(StoreOutput::Io(request)) => {
                    let result = device.execute_command(request.command);
                    store.handle_completion(IoCompletion { id: request.id, result });
                }
                None if plan.is_none() && !store.has_pending_work() => return true,
                _ => {}
            }
            (1..3).for_each(|peer_index| _ = self.copy_pages(0, peer_index));
        }
        false
    }

    fn finish_discard(&mut self) {
        self.finish_repairs();
        assert!(self.run_discard_steps(100_000), "the discard did not end");
        self.finish_repairs();
    }
}

/// Both peers have a damaged block, and the source has `source_image` and the damage of `report_damage`.
fn check_power_loss_at_each_step(source_image: Image, report_damage: fn(&mut Store)) {
    let mut peer = load_store_with_damaged_run();
    let expected_keys = list_readable_keys(&mut peer);
    for restarts_source_first in [false, true] {
        for step_count in 0.. {
            let mut shard = Shard([&source_image, &peer.device, &peer.device].map(open_replica));
            report_damage(&mut shard.0[0].store);
            shard.finish_repairs();
            let has_ended = shard.run_discard_steps(step_count);
            assert!(!has_ended || shard.0.iter().all(|replica| !replica.store.is_repairing()));
            if restarts_source_first {
                cycle_power(&mut shard.0[0]);
                shard.repair_source_from_peer();
            }
            shard.0.iter_mut().for_each(cycle_power);
            shard.finish_discard();
            for keys in shard.0.iter_mut().map(|replica| list_keys(replica).unwrap()) {
                assert!(
                    keys == expected_keys,
                    "{} of {} keys after {step_count} steps; restarts_source_first is \
                     {restarts_source_first}",
                    keys.len(),
                    expected_keys.len()
                );
            }
            if has_ended {
                break;
            }
        }
    }
}

/// Returns a disk without records, at the applied position of the peers.
fn build_empty_image() -> Image {
    let mut store = load_store(0);
    crate::fixture::apply_batch(&mut store.store, Default::default());
    store.store.request_checkpoint();
    store.run_until_idle().unwrap();
    store.device
}

fn distrust_all_records(store: &mut Store) {
    store.report_wrong_records(KeyRange::default());
}

#[test]
fn source_with_wrong_records_loses_no_survivor() {
    check_power_loss_at_each_step(build_empty_image(), distrust_all_records);
}

#[test]
fn source_with_missing_records_loses_no_survivor() {
    check_power_loss_at_each_step(build_empty_image(), |store| {
        store.report_missing_records(KeyRange::default())
    });
}

#[test]
fn source_with_a_damaged_block_loses_no_survivor() {
    check_power_loss_at_each_step(load_store_with_damaged_run().device, |_| {});
}

#[test]
fn source_with_wrong_records_and_a_damaged_block_loses_no_survivor() {
    check_power_loss_at_each_step(load_store_with_damaged_run().device, distrust_all_records);
}

#[test]
fn wrong_record_hides_no_other_survivor_of_a_damaged_block() {
    let mut store = load_store_with_damaged_run();
    let mut expected_keys = list_readable_keys(&mut store);
    store.store.report_wrong_records(KeyRange::for_key(&expected_keys.remove(50).to_be_bytes()));
    assert_eq!(list_readable_keys(&mut store), expected_keys);
}

/// A plan has no replacement for the records that the source could read at that time.
#[test]
fn plan_ends_if_the_source_may_have_fewer_survivors() {
    for change_source in
        [cycle_power, |source: &mut Replica| distrust_all_records(&mut source.store)]
    {
        let mut shard = Shard([&load_store_with_damaged_run().device; 3].map(open_replica));
        let plan = shard.plan_discard().unwrap();
        assert_eq!(plan.replacements, []);
        change_source(&mut shard.0[0]);
        let progress = shard.0[0].retry_read(|store| plan.run_step(store));
        assert_eq!(progress, Ok(DiscardProgress::WatchEnded));
    }
}

/// WRONG-5: every replica applies the invalidation, and may apply it again after a restart.
#[test]
fn invalidation_costs_no_survivor_of_a_marked_range() {
    let mut damaged = load_store_with_damaged_run();
    let expected_keys = list_readable_keys(&mut damaged);
    for restarts in [false, true] {
        let mut shard = Shard([&damaged.device; 3].map(open_replica));
        let keys = shard.plan_discard().unwrap().keys;
        for replica in &mut shard.0 {
            assert_eq!(replica.store.mark_range_lost(&keys), Some(false));
            replica.run_until_idle().unwrap();
            assert_eq!(replica.store.mark_range_lost(&keys), Some(true));
            if restarts {
                // No scrub has found the damaged block again when the log is applied.
                let image = replica.device.durable_image().clone();
                let disk = DiskModel::new(image, AtomicUnit::Bytes512);
                *replica = BlockingStore::open(disk, build_config()).unwrap();
            }
            replica.store.invalidate_records(keys.clone());
            run_scrub(replica);
            replica.run_until_idle().unwrap();
        }
        shard.finish_discard();
        for replica in &mut shard.0 {
            assert_eq!(list_keys(replica).unwrap(), expected_keys);
        }
    }
}
