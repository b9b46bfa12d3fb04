//! A link to a hosted drive, across process kills and power losses.

#[path = "support/fixture.rs"]
mod fixture;

use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use bytes::Bytes;
use fixture::{build_host_config, wait_for_completions};
use flushline_device::{AsyncDevice, AsyncFileDevice};
use flushline_disk::{
    FileDevice, Image, IoCommand, IoCompletion, IoError, IoId, IoRequest, Strategy, read_crash,
};
use flushline_drive::{DiskLink, DriveFault, DriveHost, Latency};
use flushline_history::{DiskEvent, Event, HistoryReader, RunDirectory, Source, StreamWriter};
use flushline_protocol::{ReplicaId, ReplicaIndex, ShardId};
use tempfile::TempDir;

const CAPACITY_BYTES: u64 = 64 << 20;
const TIMEOUT: Duration = Duration::from_secs(60);

fn start_host(directory: &Path) -> (DriveHost, DiskLink) {
    let source = Source::Disk(ReplicaId { shard: ShardId(0), index: ReplicaIndex(0) });
    let stream = StreamWriter::open(&RunDirectory::new(directory), source).unwrap();
    let config = build_host_config(directory, Latency::from_millis(0.1, 1.0));
    let host = DriveHost::start(config, Image::new(CAPACITY_BYTES), Some(stream)).unwrap();
    (host, connect_link(directory))
}

fn connect_link(directory: &Path) -> DiskLink {
    DiskLink::connect(&directory.join("socket")).unwrap()
}

fn build_write(sector: u64, value: u8) -> IoCommand {
    IoCommand::Write { offset: sector * 512, data: vec![value; 512].into(), fua: false }
}

/// Returns the commands that completed at once.
fn submit_batch(link: &mut dyn AsyncDevice, commands: &[IoCommand]) -> Vec<IoCompletion> {
    let requests = (0..)
        .zip(commands)
        .map(|(id, command)| IoRequest { id: IoId(id), command: command.clone() });
    let mut completions = Vec::new();
    link.submit_batch(&mut requests.collect(), &mut completions).unwrap();
    completions
}

fn execute_batch(
    link: &mut dyn AsyncDevice,
    commands: &[IoCommand],
) -> Vec<Result<Bytes, IoError>> {
    let mut completions = submit_batch(link, commands);
    while completions.len() < commands.len() {
        assert!(wait_for_completions(link, &mut completions, TIMEOUT));
    }
    completions.sort_by_key(|completion| completion.id);
    assert!(completions.iter().map(|completion| completion.id.0).eq(0..commands.len() as u64));
    completions.into_iter().map(|completion| completion.result).collect()
}

fn execute_command(link: &mut dyn AsyncDevice, command: IoCommand) -> Result<Bytes, IoError> {
    execute_batch(link, &[command]).remove(0)
}

fn read_sector(link: &mut dyn AsyncDevice, sector: u64) -> u8 {
    execute_command(link, IoCommand::Read { offset: sector * 512, length: 512 }).unwrap()[0]
}

#[test]
fn cache_survives_a_kill_but_not_a_power_loss() {
    let root = TempDir::new().unwrap();
    let directory = &root.path().join("longer-than-a-socket-address-".repeat(5));
    let (host, mut link) = start_host(directory);
    for command in [build_write(0, 1), IoCommand::Flush, build_write(0, 2)] {
        execute_command(&mut link, command).unwrap();
    }
    drop(link);
    let mut link = connect_link(directory);
    assert_eq!(read_sector(&mut link, 0), 2);
    execute_command(&mut link, build_write(0, 3)).unwrap();
    let summary = host.power_off(7, 1, Some(Strategy::LoseAll)).unwrap();
    assert_eq!(summary.lost_write_count, 2);
    assert_eq!(read_crash(&directory.join("crashes/7.crash")).unwrap().summary, summary);

    host.power_on().unwrap();
    let mut completions = submit_batch(&mut link, &[build_write(0, 4), IoCommand::Flush]);
    assert!(!wait_for_completions(&mut link, &mut completions, Duration::from_millis(50)));
    assert_eq!(completions, []);
    assert_eq!(read_sector(&mut connect_link(directory), 0), 1);

    assert_eq!(host.stop().unwrap().compute_digest().unwrap(), summary.image_digest);
    let mut history = HistoryReader::open(&RunDirectory::new(directory)).unwrap();
    let events: Vec<_> =
        std::iter::from_fn(|| Some(history.read_record().unwrap()?.1.event)).collect();
    let read = DiskEvent::ReadCompleted { sector: 0, checksums: vec![crc32c::crc32c(&[1; 512])] };
    assert_eq!(events[9..], [Event::Disk(read)]);
    assert!(matches!(events[8], Event::Disk(DiskEvent::PowerLost { crash_id: 7, .. })));
}

#[test]
fn flush_does_not_cover_a_write_of_its_own_batch() {
    let directory = TempDir::new().unwrap();
    let (host, mut link) = start_host(directory.path());
    assert!(
        execute_batch(&mut link, &[build_write(0, 1), IoCommand::Flush]).iter().all(Result::is_ok)
    );
    assert_eq!(host.power_off(1, 1, Some(Strategy::LoseAll)).unwrap().lost_write_count, 1);
}

#[test]
fn fua_write_is_durable_at_completion_and_delays_no_other_write() {
    let directory = TempDir::new().unwrap();
    let (host, mut link) = start_host(directory.path());
    let fua_write = IoCommand::Write { offset: 0, data: vec![1; 512].into(), fua: true };
    // The host grants the lease before it sends this completion.
    read_sector(&mut link, 0);
    let mut completions = submit_batch(&mut link, &[fua_write, build_write(1, 1)]);
    assert_eq!(completions, [IoCompletion { id: IoId(1), result: Ok(Bytes::new()) }]);
    while completions.len() < 2 {
        assert!(wait_for_completions(&mut link, &mut completions, TIMEOUT));
    }
    host.power_off(1, 1, Some(Strategy::LoseAll)).unwrap();
    host.power_on().unwrap();
    let mut link = connect_link(directory.path());
    assert_eq!([0, 1].map(|sector| read_sector(&mut link, sector)), [1, 0]);
}

#[test]
fn faults_and_invalid_commands_reach_the_server() {
    let directory = TempDir::new().unwrap();
    let (host, mut link) = start_host(directory.path());
    assert!(execute_command(&mut link, build_write(CAPACITY_BYTES / 512, 1)).is_err());
    let results = execute_batch(&mut link, &[build_write(0, 1), build_write(0, 2)]);
    assert!(matches!(results[..], [Ok(_), Err(IoError::InvalidCommand(_))]));

    host.apply_fault(DriveFault::WithholdCompletions { min_pending_write_count: 2 }).unwrap();
    assert!(!host.wait_until_withholding(Duration::from_millis(10)).unwrap());
    let mut completions = submit_batch(&mut link, &[build_write(1, 1)]);
    assert!(host.wait_until_withholding(TIMEOUT).unwrap());
    assert!(!wait_for_completions(&mut link, &mut completions, Duration::from_millis(10)));

    host.apply_fault(DriveFault::SetFull(true)).unwrap();
    host.apply_fault(DriveFault::ReleaseCompletions).unwrap();
    assert!(wait_for_completions(&mut link, &mut completions, TIMEOUT));
    assert_eq!(completions, [IoCompletion { id: IoId(0), result: Err(IoError::NoSpace) }]);

    drop(host);
    assert!(link.drain_completions(&mut completions).is_err());
}

#[test]
fn no_stalled_flush_completes_while_a_large_window_fills() {
    let directory = TempDir::new().unwrap();
    let (host, mut link) = start_host(directory.path());
    host.apply_fault(DriveFault::StallFlushes).unwrap();
    host.apply_fault(DriveFault::WithholdCompletions { min_pending_write_count: 10_000 }).unwrap();
    // The host grants the lease before it sends this completion.
    execute_command(&mut link, build_write(0, 1)).unwrap();
    assert_eq!(submit_batch(&mut link, &[build_write(0, 2)]).len(), 1);

    let mut completions = submit_batch(&mut link, &[IoCommand::Flush]);
    assert!(!wait_for_completions(&mut link, &mut completions, Duration::from_millis(100)));
    assert_eq!(completions, []);
    assert_eq!(host.power_off(1, 1, Some(Strategy::LoseAll)).unwrap().lost_write_count, 2);
}

#[test]
fn both_backends_transfer_more_than_their_buffers_hold() {
    let directory = TempDir::new().unwrap();
    let (_host, mut hosted_link) = start_host(directory.path());
    let path = directory.path().join("disk");
    drop(FileDevice::create(&path, CAPACITY_BYTES).unwrap());
    let data = Bytes::from((0..=250).collect::<Vec<u8>>().repeat(160 << 10));
    let mut file = AsyncFileDevice::start(FileDevice::open(&path).unwrap()).unwrap();
    for link in [&mut hosted_link as &mut dyn AsyncDevice, &mut file] {
        assert_eq!(link.capacity_bytes(), CAPACITY_BYTES);
        execute_command(link, IoCommand::Write { offset: 512, data: data.clone(), fua: false })
            .unwrap();
        execute_command(link, IoCommand::Flush).unwrap();
        let read = IoCommand::Read { offset: 512, length: data.len() as u32 };
        assert!(execute_command(link, read).unwrap() == data);
        for index in 0..10_000 {
            execute_command(link, build_write(0, index as u8)).unwrap();
        }
        assert_eq!(read_sector(link, 0), (9_999 % 256) as u8);
    }
}

#[test]
fn reads_see_the_base_the_deltas_and_the_cache_of_an_earlier_process() {
    let directory = TempDir::new().unwrap();
    std::fs::write(directory.path().join("base"), vec![1; 1 << 20]).unwrap();
    let mut image = Image::open_base(&directory.path().join("base")).unwrap();
    image.write_at(400 * 512, &[2; 512]);
    let config = build_host_config(directory.path(), Latency::ZERO);
    let _host = DriveHost::start(config, image, None).unwrap();
    execute_command(&mut connect_link(directory.path()), build_write(600, 3)).unwrap();
    let mut link = connect_link(directory.path());
    execute_command(&mut link, build_write(800, 4)).unwrap();
    assert_eq!([200, 400, 600, 800].map(|sector| read_sector(&mut link, sector)), [1, 2, 3, 4]);

    // A large read of the base shares its pages, which a later write does not change.
    let read = IoCommand::Read { offset: 1024 * 512, length: 1024 * 512 };
    let before = execute_command(&mut link, read.clone()).unwrap();
    execute_command(&mut link, build_write(2047, 5)).unwrap();
    assert_eq!(
        execute_command(&mut link, read).unwrap(),
        [vec![1; 1023 * 512], vec![5; 512]].concat()
    );
    assert_eq!(before, vec![1; 1024 * 512]);
}

/// Writes and flushes increasing counter values until `is_stopped`, and publishes each flushed one.
fn commit_counter(mut link: DiskLink, flushed_value: &AtomicU64, is_stopped: &AtomicBool) {
    loop {
        let value = flushed_value.load(SeqCst) + 1;
        let data = value.to_le_bytes().repeat(64).into();
        for command in [IoCommand::Write { offset: 0, data, fua: false }, IoCommand::Flush] {
            let mut completions = submit_batch(&mut link, &[command]);
            while completions.is_empty() {
                if is_stopped.load(SeqCst) {
                    return;
                }
                wait_for_completions(&mut link, &mut completions, Duration::from_millis(1));
            }
            assert_eq!(completions, [IoCompletion { id: IoId(0), result: Ok(Bytes::new()) }]);
        }
        flushed_value.store(value, SeqCst);
    }
}

#[test]
fn faults_that_race_with_a_running_server_lose_no_completion_and_no_flushed_write() {
    let directory = TempDir::new().unwrap();
    let config = build_host_config(directory.path(), Latency::from_millis(0.01, 0.1));
    let host = DriveHost::start(config, Image::new(512), None).unwrap();
    let flushed_value = AtomicU64::new(0);
    for crash_id in 0..100 {
        let (link, is_stopped) = (connect_link(directory.path()), AtomicBool::new(false));
        let started = Instant::now();
        std::thread::scope(|scope| {
            scope.spawn(|| commit_counter(link, &flushed_value, &is_stopped));
            for _ in 0..5 {
                // Even a fault without effect revokes the lease.
                host.apply_fault(DriveFault::ResumeFlushes).unwrap();
                let target_value = flushed_value.load(SeqCst) + 3;
                while flushed_value.load(SeqCst) < target_value && started.elapsed() < TIMEOUT {
                    std::thread::sleep(Duration::from_micros(50));
                }
            }
            let result = host.power_off(crash_id, 1, Some(Strategy::LoseAll));
            std::thread::sleep(Duration::from_millis(1));
            is_stopped.store(true, SeqCst);
            result.unwrap();
        });
        assert!(started.elapsed() < TIMEOUT, "a command never completed");
        let mut sector = [0; 512];
        host.clone_model().unwrap().durable_image().read_at(0, &mut sector).unwrap();
        let (stored, flushed) =
            (u64::from_le_bytes(sector.as_chunks().0[0]), flushed_value.load(SeqCst));
        assert!((flushed..=flushed + 1).contains(&stored), "stored {stored}, flushed {flushed}");
        host.power_on().unwrap();
    }
}
