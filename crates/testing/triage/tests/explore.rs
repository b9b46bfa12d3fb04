use bytes::Bytes;
use flushline_disk::{AtomicUnit, BlockDevice, Crash, DiskModel, Image, IoCommand, IoCompletion};
use flushline_protocol::{EntryRange, LogPosition, Lsn, Term};
use flushline_store::{BlockingStore, BulkLoader, StoreConfig, StoreOutput};
use flushline_triage::explore::{Exploration, ExploreOptions, Violation, explore_crash};

const CAPACITY_BYTES: u64 = 8 << 20;
const FLUSHED_ENTRY_COUNT: u64 = 20;
const IDENTITY_COPY_BYTES: u64 = 4096;
const LOG_OFFSET: u64 = 4096;

/// Returns a disk with flushed entries and `pending_count` more, each in its own unflushed write.
fn build_disk(pending_count: u64) -> DiskModel {
    build_disk_with_payloads(pending_count, |_| 200)
}

fn build_disk_with_payloads(
    pending_count: u64,
    get_payload_bytes: impl Fn(u64) -> usize,
) -> DiskModel {
    let config = StoreConfig::tiny(CAPACITY_BYTES, 512);
    let mut disk = DiskModel::new(Image::new(CAPACITY_BYTES), AtomicUnit::Bytes512);
    let mut loader = BulkLoader::new(&mut disk, config, Default::default(), Default::default());
    loader.add_record(b"key", b"value").unwrap();
    loader.finish().unwrap();
    let mut blocking = BlockingStore::open(disk, config).unwrap();
    let superblock = blocking.device.execute_command(IoCommand::Read { offset: 0, length: 512 });
    for lsn in 1..=FLUSHED_ENTRY_COUNT + pending_count {
        let position = LogPosition { term: Term(1), lsn: Lsn(lsn) };
        blocking.store.append_range(EntryRange::from_payload(
            position,
            &vec![lsn as u8; get_payload_bytes(lsn)],
        ));
        if lsn <= FLUSHED_ENTRY_COUNT {
            blocking.run_until_idle().unwrap();
        }
        blocking.store.advance();
        while let Some(output) = blocking.store.poll_output() {
            if let StoreOutput::Io(request) = output
                && request.command != IoCommand::Flush
            {
                let result = blocking.device.execute_command(request.command);
                blocking.store.handle_completion(IoCompletion { id: request.id, result });
            }
        }
    }
    // With the initial watermark, recovery itself cannot notice the loss of the last frames.
    let write = IoCommand::Write { offset: 0, data: superblock.unwrap(), fua: true };
    blocking.device.execute_command(write).unwrap();
    blocking.device
}

fn explore_disk(disk: &DiskModel) -> (Crash, Exploration) {
    let crash = disk.sample_crash(1, 1, None).unwrap();
    let exploration = explore_crash(&crash, ExploreOptions { max_state_count: 500, seed: 1 });
    (crash, exploration)
}

fn find_violation_after_write(offset: u64, data: Bytes) -> Violation {
    let mut disk = build_disk(0);
    disk.execute_command(IoCommand::Write { offset, data, fua: false }).unwrap();
    explore_disk(&disk).1.first_violation.expect("no violation was found").violation
}

#[test]
fn small_window_is_enumerated_and_recovers_every_prefix() {
    let (crash, exploration) = explore_disk(&build_disk(5));
    assert!(exploration.is_exhaustive && exploration.violation_count == 0, "{exploration:?}");
    assert_eq!(exploration.explored_state_count, crash.window.count_states_saturating());
    assert_eq!(exploration.recovery_count, 2 + 2 * exploration.explored_state_count);
    let last_lsns = exploration.recovered_states.iter().map(|state| state.last.lsn.0);
    assert!(last_lsns.eq(FLUSHED_ENTRY_COUNT..=FLUSHED_ENTRY_COUNT + 5));
}

/// One of these lengths leaves only the pending frame's magic in the last flushed sector.
#[test]
fn interrupted_recovery_never_revives_a_torn_frame() {
    for first_payload_bytes in (200..712).step_by(8) {
        let disk =
            build_disk_with_payloads(1, |lsn| if lsn == 1 { first_payload_bytes } else { 200 });
        let crash = disk.sample_crash(1, 1, None).unwrap();
        for seed in 0..60 {
            let exploration = explore_crash(&crash, ExploreOptions { max_state_count: 4, seed });
            assert_eq!(exploration.violation_count, 0, "{exploration:?}");
        }
    }
}

#[test]
fn large_window_is_sampled_deterministically() {
    let disk = build_disk(200);
    let (first, second) = (explore_disk(&disk).1, explore_disk(&disk).1);
    assert!(!first.is_exhaustive && first.violation_count == 0, "{first:?}");
    assert!(first.recovered_states.len() > 100);
    assert_eq!(first.recovered_states, second.recovered_states);
}

#[test]
fn unformatted_disk_has_no_violation() {
    let disk = DiskModel::new(Image::new(CAPACITY_BYTES), AtomicUnit::Bytes512);
    let exploration = explore_disk(&disk).1;
    assert!(exploration.violation_count == 0 && exploration.recovered_states.is_empty());
}

#[test]
fn pending_write_that_destroys_flushed_frames_is_a_violation() {
    let zeros = Bytes::from(vec![0; 512]);
    let violation = find_violation_after_write(LOG_OFFSET, zeros.clone());
    assert!(matches!(violation, Violation::RecoveryFailed(_)), "{violation}");
    let window = build_disk(1).build_window();
    let is_in_log = |sector: &&u64| **sector * 512 >= LOG_OFFSET;
    let tail_sector = window.dirty_sectors().iter().find(is_in_log).unwrap();
    let violation = find_violation_after_write(tail_sector * 512, zeros);
    assert!(matches!(violation, Violation::UnknownLogEnd(_)), "{violation}");
}

#[test]
fn pending_superblock_with_a_damaged_table_is_a_violation() {
    let mut disk = build_disk(0);
    let data = disk.execute_command(IoCommand::Read { offset: 0, length: 512 }).unwrap();
    let log_end_offset = LOG_OFFSET + StoreConfig::tiny(CAPACITY_BYTES, 512).log_bytes;
    for offset in [0, log_end_offset + IDENTITY_COPY_BYTES] {
        disk.execute_command(IoCommand::Write { offset, data: data.clone(), fua: false }).unwrap();
    }
    let violation = explore_disk(&disk).1.first_violation.unwrap().violation;
    assert!(matches!(violation, Violation::UnreadableTree(_)), "{violation}");
}
