//! Crash records replay byte for byte, and refuse to replay anything else.

use std::fs;
use std::path::Path;

use flushline_disk::{
    AtomicUnit, BlockDevice, Crash, CrashWriter, DiskModel, Image, IoCommand, RecordErrorKind,
    Strategy, get_crash_path, list_crash_chains, list_crash_groups, read_crash,
};
use flushline_random::Random;
use strum::IntoEnumIterator;
use tempfile::TempDir;

const CAPACITY_BYTES: u64 = 1 << 20;

/// Makes 24 overlapping writes near `first_sector`, with one flush and some FUA.
fn write_sectors(model: &mut DiskModel, first_sector: u64, seed: u64) {
    let mut random = Random::new(seed);
    for index in 0..24 {
        let offset = (first_sector + random.sample_below(24)) * 512;
        let sectors = 0..random.sample_between(1, 4);
        let data = sectors.flat_map(|_| random.next_u64().to_le_bytes().repeat(64)).collect();
        model.execute_command(IoCommand::Write { offset, data, fua: index % 7 == 0 }).unwrap();
        if index == 8 {
            model.execute_command(IoCommand::Flush).unwrap();
        }
    }
}

fn read_image(image: &Image) -> Vec<u8> {
    let mut content = vec![0; image.capacity_bytes() as usize];
    image.read_at(0, &mut content).unwrap();
    content
}

/// Records crashes 1 to 12 of a disk with an incompressible base. The disk returns with an old
/// image before crash 6 and with an empty one before crash 11.
fn record_crashes(directory: &Path) -> Vec<Crash> {
    let mut random = Random::new(0);
    let content = (0..CAPACITY_BYTES / 8).flat_map(|_| random.next_u64().to_le_bytes());
    fs::create_dir_all(directory).unwrap();
    fs::write(directory.join("base"), content.collect::<Vec<_>>()).unwrap();
    let mut model =
        DiskModel::new(Image::open_base(&directory.join("base")).unwrap(), AtomicUnit::Bytes512);
    let mut writer = CrashWriter::new(directory.join("crashes"));
    let mut crashes: Vec<Crash> = Vec::new();
    for id in 1..=12 {
        match id {
            6 => model.replace_image(crashes[1].image.clone()),
            11 => model.replace_image(Image::new(CAPACITY_BYTES)),
            _ => {}
        }
        write_sectors(&mut model, id * 60, id);
        crashes.push(model.power_off(id, id, None).unwrap());
        writer.write_crash(crashes.last().unwrap()).unwrap();
    }
    assert!(writer.write_crash(&crashes[0]).is_err(), "an existing record was replaced");
    crashes
}

/// Returns the ids that replay, and the number of records that do not.
fn replay_directory(directory: &Path) -> (Vec<u64>, usize) {
    let chains = list_crash_chains(directory).unwrap();
    let results: Vec<_> = chains.iter().flat_map(|chain| chain.replay()).collect();
    let mut ids: Vec<u64> = results.iter().flatten().map(|crash| crash.summary.id).collect();
    ids.sort_unstable();
    let failure_count = results.len() - ids.len();
    (ids, failure_count)
}

#[test]
fn moved_records_replay_byte_for_byte_and_hold_only_the_change() {
    let root = TempDir::new().unwrap();
    let crashes = record_crashes(&root.path().join("original"));
    fs::rename(root.path().join("original"), root.path().join("moved")).unwrap();
    let directory = root.path().join("moved/crashes");
    for expected in crashes {
        let path = get_crash_path(&directory, expected.summary.id);
        let actual = read_crash(&path).unwrap();
        assert_eq!(actual.summary, expected.summary);
        assert_eq!(actual.window.writes(), expected.window.writes());
        assert!(read_image(&actual.image) == read_image(&expected.image));
        assert!(read_image(&actual.durable_image) == read_image(&expected.durable_image));
        let max_length = if expected.summary.id == 6 { 3 * 27 * 512 } else { 2048 };
        assert!(path.metadata().unwrap().len() < max_length);
    }
    assert_eq!(replay_directory(&directory), ((1..=12).collect(), 0));
}

#[test]
fn new_records_replay_without_their_predecessors_and_fail_if_damaged() {
    let root = TempDir::new().unwrap();
    fs::write(root.path().join("base"), vec![7; CAPACITY_BYTES as usize]).unwrap();
    let base = Image::open_base(&root.path().join("base")).unwrap();
    let mut model = DiskModel::new(base, AtomicUnit::Bytes512);
    let mut writer = CrashWriter::new(root.path().join("crashes"));
    for first_id in [1, 3, 5] {
        let [first, second] = [first_id, first_id + 1].map(|id| {
            write_sectors(&mut model, id * 60, id);
            let crash = model.power_off(id, id, None).unwrap();
            (writer.write_crash(&crash).unwrap(), crash)
        });
        let chain = writer.take_new_records();
        let replayed = Vec::from_iter(chain.replay().map(Result::unwrap));
        assert_eq!(replayed.len(), 2);
        assert!(read_image(&replayed[0].image) == read_image(&first.1.image));
        assert!(read_image(&replayed[1].image) == read_image(&second.1.image));
        fs::copy(&second.0, &first.0).unwrap();
        fs::remove_file(&second.0).unwrap();
        assert!(chain.replay().all(|result| result.is_err()));
    }
}

#[test]
fn every_damaged_byte_and_every_truncation_is_refused() {
    let root = TempDir::new().unwrap();
    record_crashes(root.path());
    let path = root.path().join("crashes/11.crash");
    let original = fs::read(&path).unwrap();
    for index in 0..original.len() {
        let mut damaged = original.clone();
        damaged[index] ^= 1 << (index % 8);
        for content in [&damaged, &original[..index]] {
            fs::remove_file(&path).unwrap();
            fs::write(&path, content).unwrap();
            assert_eq!(read_crash(&path).unwrap_err().path, path);
        }
    }
}

#[test]
fn missing_record_or_changed_base_fails_only_the_records_that_depend_on_it() {
    let root = TempDir::new().unwrap();
    record_crashes(root.path());
    let directory = root.path().join("crashes");
    fs::remove_file(directory.join("4.crash")).unwrap();
    assert_eq!(replay_directory(&directory), (vec![1, 2, 3, 11, 12], 6));
    assert_eq!(read_crash(&directory.join("7.crash")).unwrap_err().path, directory.join("4.crash"));

    let mut base = fs::read(root.path().join("base")).unwrap();
    base[1_000_000] ^= 1;
    fs::write(root.path().join("base"), base).unwrap();
    let error = read_crash(&directory.join("2.crash")).unwrap_err();
    assert!(matches!(error.kind, RecordErrorKind::DigestMismatch { .. }), "{error}");
    assert_eq!(replay_directory(&directory), (vec![11, 12], 9));
}

/// Adds crashes 13 to 16, of a second disk with the base and the writes of the first.
fn record_two_disks(directory: &Path) -> Vec<Crash> {
    let mut crashes = record_crashes(directory);
    let base = Image::open_base(&directory.join("base")).unwrap();
    let mut model = DiskModel::new(base, AtomicUnit::Bytes512);
    let mut writer = CrashWriter::new(directory.join("crashes"));
    for id in 13..=16 {
        write_sectors(&mut model, id * 30, id - 12);
        crashes.push(model.power_off(id, id, None).unwrap());
        writer.write_crash(crashes.last().unwrap()).unwrap();
    }
    crashes
}

fn pack_only_group(directory: &Path) {
    let mut groups = list_crash_groups(directory).unwrap();
    assert_eq!(groups.len(), 1);
    groups.remove(0).pack_records(1).unwrap();
}

#[test]
fn records_replay_byte_for_byte_after_each_step_of_packing() {
    let root = TempDir::new().unwrap();
    let crashes = record_two_disks(root.path());
    let (base_path, directory) = (root.path().join("base"), root.path().join("crashes"));
    let paths = (1..=16).map(|id| get_crash_path(&directory, id)).chain([base_path.clone()]);
    let mut originals = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
    pack_only_group(&directory);
    assert!(!base_path.exists() && list_crash_groups(&directory).unwrap().is_empty());
    // Undoing the steps one by one gives each state that an interruption can leave.
    while let Some((content, path)) = originals.pop() {
        let chains = list_crash_chains(&directory).unwrap();
        let replayed = Vec::from_iter(chains.iter().flat_map(|chain| chain.replay()));
        assert_eq!(replayed.len(), crashes.len());
        for actual in replayed.into_iter().map(Result::unwrap) {
            let expected = &crashes[actual.summary.id as usize - 1];
            assert_eq!(actual.window.writes(), expected.window.writes());
            assert!(read_image(&actual.image) == read_image(&expected.image));
        }
        fs::write(path, content).unwrap();
    }
}

#[test]
fn damaged_archive_fails_only_the_records_that_depend_on_it() {
    let root = TempDir::new().unwrap();
    record_two_disks(root.path());
    let (archive_path, directory) = (root.path().join("base.archive"), root.path().join("crashes"));
    pack_only_group(&directory);
    let original = fs::read(&archive_path).unwrap();
    for index in [0, 8, 12, 500_000] {
        let mut damaged = original.clone();
        damaged[index] ^= 1;
        for content in [&damaged, &original[..index]] {
            fs::write(&archive_path, content).unwrap();
            assert_eq!(replay_directory(&directory), (vec![11, 12], 14));
            let error = read_crash(&directory.join("13.crash")).unwrap_err();
            assert!(error.to_string().contains("base.archive"), "{error}");
        }
    }
}

#[test]
fn directory_with_a_damaged_record_is_not_packed() {
    let root = TempDir::new().unwrap();
    record_two_disks(root.path());
    fs::write(root.path().join("crashes/13.crash"), []).unwrap();
    assert!(list_crash_groups(&root.path().join("crashes")).is_err());
}

/// A failure here means that recorded seeds no longer give their states: raise `SAMPLER_VERSION` or
/// the format version instead of editing the expected values alone.
#[test]
fn golden_record_pins_the_format_and_every_strategy() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden");
    let mut model = DiskModel::new(Image::new(CAPACITY_BYTES), AtomicUnit::Bytes512);
    write_sectors(&mut model, 120, 1);
    let expected = model.power_off(1, 1, Some(Strategy::Uniform)).unwrap();
    let crash = read_crash(&directory.join("1.crash")).unwrap();
    assert_eq!(crash.summary, expected.summary);
    let mut digests = String::new();
    for strategy in Strategy::iter() {
        let images =
            (0..100).map(|seed| crash.build_image(&crash.window.sample_state(strategy, seed)));
        let digest = images.fold(0u128, |digest, image| {
            digest.wrapping_mul(3).wrapping_add(image.compute_digest().unwrap().0)
        });
        digests += &format!("{digest:032x} {strategy}\n");
    }
    assert_eq!(digests, fs::read_to_string(directory.join("strategies.txt")).unwrap());
}

/// A failure here means that stored runs no longer replay. Do not replace the files.
#[test]
fn golden_archive_pins_the_packed_format() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden/packed");
    let mut base = Image::new(CAPACITY_BYTES);
    base.write_at(0, &[7; 1 << 16]);
    let mut model = DiskModel::new(base, AtomicUnit::Bytes512);
    for id in 1..=2 {
        write_sectors(&mut model, 120, id);
        let expected = model.power_off(id, id, Some(Strategy::Uniform)).unwrap();
        let actual = read_crash(&get_crash_path(&directory, id)).unwrap();
        assert!(read_image(&actual.image) == read_image(&expected.image));
    }
}

/// A failure here means that stored runs no longer replay. Do not replace the files.
#[test]
fn golden_chain_pins_the_lz4_format() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden/lz4");
    let mut model = DiskModel::new(Image::new(CAPACITY_BYTES), AtomicUnit::Bytes512);
    for id in 1..=2 {
        write_sectors(&mut model, 120, id);
        let expected = model.power_off(id, id, Some(Strategy::Uniform)).unwrap();
        let path = get_crash_path(&directory, id);
        assert_eq!(fs::read(&path).unwrap()[8..12], 3u32.to_le_bytes());
        assert!(read_image(&read_crash(&path).unwrap().image) == read_image(&expected.image));
    }
}
