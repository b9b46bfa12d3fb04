//! Every device returns what was written, and rejects the same invalid commands.

use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;

use flushline_device::AsyncDevice;
use flushline_disk::{
    AsyncFileDevice, AtomicUnit, BlockDevice, DiskModel, FileDevice, Image, IoCommand, IoError,
    IoId, IoRequest, SpillFile, Strategy,
};
use flushline_random::Random;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tempfile::TempDir;

/// Not a multiple of the image's chunk size.
const CAPACITY_BYTES: usize = 1001 * 512;

fn build_write(offset: u64, data: Vec<u8>) -> IoCommand {
    IoCommand::Write { offset, data: data.into(), fua: false }
}

/// Applies a random command to `device` and to `expected`, and compares the result of a read.
fn execute_random_command(device: &mut impl BlockDevice, expected: &mut [u8], random: &mut Random) {
    let start = random.sample_index(CAPACITY_BYTES / 512) * 512;
    let max_sector_count = if random.sample_bool(0.2) { 300 } else { 8 };
    let end = CAPACITY_BYTES.min(start + 512 + random.sample_index(max_sector_count) * 512);
    let (offset, expected) = (start as u64, &mut expected[start..end]);
    match random.sample_below(10) {
        0 => drop(device.execute_command(IoCommand::Flush).unwrap()),
        choice @ 1..5 => {
            let length = expected.len() as u32;
            let data = device.execute_command(match choice {
                1 => IoCommand::DirectRead { offset, length },
                _ => IoCommand::Read { offset, length },
            });
            assert!(data.unwrap() == *expected, "the read of {start}..{end} differs");
        }
        choice => {
            expected.chunks_mut(256).for_each(|part| part.fill(random.next_u64() as u8));
            let command =
                IoCommand::Write { offset, data: expected.to_vec().into(), fua: choice == 5 };
            device.execute_command(command).unwrap();
        }
    }
}

#[test]
fn full_cache_accepts_writes_and_returns_the_newest() {
    const CACHE_BYTES: u64 = 16 << 10;
    let (mut expected, mut random) = (vec![0; CAPACITY_BYTES], Random::new(2));
    let mut model = DiskModel::new(Image::new(CAPACITY_BYTES as u64), AtomicUnit::Bytes512)
        .with_cache_bytes(CACHE_BYTES);
    for _ in 0..3000 {
        execute_random_command(&mut model, &mut expected, &mut random);
        assert!(model.pending_bytes() <= CACHE_BYTES);
    }
    model.execute_command(IoCommand::Flush).unwrap();
    let mut content = vec![0; CAPACITY_BYTES];
    model.durable_image().read_at(0, &mut content).unwrap();
    assert!(content == expected);
}

#[test]
fn snapshots_keep_their_bytes_and_digests_across_writes_and_spills() {
    let directory = TempDir::new().unwrap();
    let (base_path, raw_path) = (directory.path().join("base"), directory.path().join("raw"));
    let (mut expected, mut random) = (vec![0; CAPACITY_BYTES], Random::new(1));
    let mut file = FileDevice::create(&base_path, CAPACITY_BYTES as u64).unwrap();
    for _ in 0..30 {
        execute_random_command(&mut file, &mut expected, &mut random);
    }
    let base_content = expected.clone();
    let spill_file = SpillFile::create_in(directory.path()).unwrap();
    let mut model = DiskModel::new(Image::open_base(&base_path).unwrap(), AtomicUnit::Bytes512);
    let mut snapshots = Vec::new();
    for step in 0..3000 {
        execute_random_command(&mut model, &mut expected, &mut random);
        model.spill_deltas(&spill_file, 128 << 10).unwrap();
        assert!(model.durable_image().resident_bytes() <= 128 << 10);
        if step % 50 == 0 {
            let crash = model.sample_crash(1, 1, Some(Strategy::KeepAll)).unwrap();
            snapshots.push((crash, expected.clone()));
        }
    }
    for (crash, expected) in snapshots {
        crash.image.export_raw(&raw_path).unwrap();
        assert!(std::fs::read(&raw_path).unwrap() == expected);
        let mut copy = Image::open_base(&raw_path).unwrap();
        assert_eq!(copy.compute_digest().unwrap(), crash.summary.image_digest);
        copy.write_at(0, &[&[expected[0] ^ 1], &expected[1..512]].concat());
        assert_ne!(copy.compute_digest().unwrap(), crash.summary.image_digest);
        assert!(crash.image.export_raw(&base_path).is_err());
    }
    assert!(std::fs::read(&base_path).unwrap() == base_content);
}

#[test]
fn large_sparse_image_saves_and_exports_only_its_data() {
    let directory = TempDir::new().unwrap();
    let [base_path, saved_path] = ["base", "saved"].map(|name| directory.path().join(name));
    let mut image = Image::new(20 << 30);
    image.write_at(19 << 30, &[1; 512]);
    image.export_raw(&base_path).unwrap();
    let mut reopened = Image::open_base(&base_path).unwrap();
    reopened.write_at(5 << 30, &[2; 512]);
    reopened.save(&saved_path).unwrap();
    image.write_at(5 << 30, &[2; 512]);
    let loaded = Image::load(&saved_path).unwrap();
    assert_eq!(loaded.compute_digest().unwrap(), image.compute_digest().unwrap());
    assert!(base_path.metadata().unwrap().blocks() < 10_000);
    assert!(saved_path.metadata().unwrap().len() < 512);
}

#[test]
fn invalid_commands_are_rejected_by_every_device() {
    let directory = TempDir::new().unwrap();
    let devices: [&mut dyn BlockDevice; 3] = [
        &mut Image::new(4096),
        &mut DiskModel::new(Image::new(4096), AtomicUnit::Bytes512),
        &mut FileDevice::create(&directory.path().join("disk"), 4096).unwrap(),
    ];
    for device in devices {
        for (offset, length) in [(0, 0), (1, 512), (0, 513), (3584, 1024), (u64::MAX - 511, 1024)] {
            for command in
                [IoCommand::Read { offset, length }, build_write(offset, vec![1; length as usize])]
            {
                assert!(matches!(device.execute_command(command), Err(IoError::InvalidCommand(_))));
            }
        }
    }
}

#[test]
fn overlapping_write_is_rejected_only_while_the_other_is_in_flight() {
    let mut model = DiskModel::new(Image::new(4096), AtomicUnit::Bytes512);
    let first_id = model.submit(build_write(512, vec![1; 1024])).unwrap();
    assert!(model.submit(build_write(1024, vec![2; 1024])).is_err());
    assert!(model.submit(build_write(0, vec![3; 512])).is_ok());
    model.complete(first_id).unwrap();
    assert!(model.submit(build_write(1024, vec![2; 1024])).is_ok());
}

#[test]
fn asynchronous_file_completes_every_command_and_holds_the_lock() {
    check_asynchronous_file(|device| device);
}

#[test]
fn asynchronous_file_needs_no_io_uring() {
    check_asynchronous_file(AsyncFileDevice::without_io_uring);
}

#[test]
fn asynchronous_reads_complete_beside_failing_ones() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("disk");
    let content = Vec::from_iter((0..4000u32).flat_map(|sector| sector.to_le_bytes().repeat(128)));
    for configure in [|device| device, AsyncFileDevice::without_io_uring] {
        std::fs::write(&path, &content).unwrap();
        let file = FileDevice::open(&path).unwrap();
        // The last read within the capacity is short, and the next ones are invalid.
        std::fs::File::options().write(true).open(&path).unwrap().set_len(3999 * 512).unwrap();
        file.execute_shared(IoCommand::Flush).unwrap();
        file.evict_page_cache().unwrap();
        let mut device = configure(AsyncFileDevice::start(file).unwrap());
        let reads = (0..4002).map(|sector| IoCommand::Read { offset: sector * 512, length: 1024 });
        let results = execute_asynchronously(&mut device, reads.collect());
        for (sector, result) in results.into_iter().enumerate() {
            match sector {
                ..3998 => assert_eq!(result.unwrap(), content[sector * 512..][..1024]),
                3998 => assert!(matches!(result, Err(IoError::Failed(_))), "{result:?}"),
                _ => assert!(matches!(result, Err(IoError::InvalidCommand(_))), "{result:?}"),
            }
        }
    }
}

/// Returns the results in the order of `commands`.
fn execute_asynchronously(
    device: &mut AsyncFileDevice,
    commands: Vec<IoCommand>,
) -> Vec<Result<bytes::Bytes, IoError>> {
    let (command_count, mut completions) = (commands.len(), Vec::new());
    let requests = (0..).zip(commands).map(|(id, command)| IoRequest { id: IoId(id), command });
    device.submit_batch(&mut requests.collect(), &mut completions).unwrap();
    while completions.len() < command_count {
        let timeout = Timespec { tv_sec: 60, tv_nsec: 0 };
        assert_eq!(poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&timeout)), Ok(1));
        device.drain_completions(&mut completions).unwrap();
    }
    completions.sort_by_key(|completion| completion.id);
    completions.into_iter().map(|completion| completion.result).collect()
}

fn check_asynchronous_file(configure: fn(AsyncFileDevice) -> AsyncFileDevice) {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("disk");
    let mut device =
        configure(AsyncFileDevice::start(FileDevice::create(&path, 100 * 512).unwrap()).unwrap());
    assert_eq!(FileDevice::open(&path).err().unwrap().kind(), ErrorKind::ResourceBusy);
    assert_eq!(FileDevice::create(&path, 512).err().unwrap().kind(), ErrorKind::AlreadyExists);
    let mut execute_batch = |commands: Vec<IoCommand>| {
        Vec::from_iter(
            execute_asynchronously(&mut device, commands).into_iter().flat_map(Result::unwrap),
        )
    };
    let writes = (0..100)
        .flat_map(|sector| [build_write(sector * 512, vec![sector as u8; 512]), IoCommand::Flush]);
    execute_batch(writes.collect());
    let reads = (0..100).map(|sector| IoCommand::Read { offset: sector * 512, length: 512 });
    assert!(
        execute_batch(reads.collect()).into_iter().eq((0..100).flat_map(|sector| [sector; 512]))
    );
    drop(device);
    assert!(FileDevice::open(&path).is_ok());
}

#[test]
fn hashing_the_writes_of_a_base_gives_the_checksum_of_its_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("base");
    let mut file = FileDevice::create(&path, 1 << 20).unwrap();
    let mut written_chunks = flushline_disk::WrittenChunks::default();
    // The second write changes part of a chunk that the first has covered.
    for (offset, length, byte) in
        [(4096, 200 << 10, 1), (70 << 10, 512, 2), (512 << 10, 64 << 10, 3)]
    {
        let data = vec![byte; length];
        written_chunks.record_write(offset, &data);
        file.execute_command(IoCommand::Write { offset, data: data.into(), fua: false }).unwrap();
    }
    let image = Image::open_written_base(&path, &written_chunks, || ()).unwrap();
    assert_eq!(image.base_checksum(), Image::open_base(&path).unwrap().base_checksum());
}
