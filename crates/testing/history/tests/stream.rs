use std::{fs, iter, thread};

use flushline_history::{
    ClientEvent, ClockMap, Completion, DiskEvent, Event, HarnessEvent, HistoryReader, Record,
    RunDirectory, SectorState, Source, StreamError, StreamErrorKind, StreamFollower, StreamReader,
    StreamWriter,
};
use flushline_protocol::{
    ClientId, LogPosition, Lsn, RequestId, Sequence, Success, Term, Timestamp,
};
use tempfile::TempDir;

const PACKED_STREAM_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/packed.stream");
const SOURCE: Source = Source::Clients(0);
const FIRST_BLOCK_OFFSET: usize = 64 << 10;

fn create_directory() -> (TempDir, RunDirectory) {
    let guard = TempDir::new().unwrap();
    let directory = RunDirectory::new(guard.path());
    (guard, directory)
}

/// Every 5,000th record is larger than the staging area.
fn create_record(index: u32) -> Record {
    let repeat_count = if index % 5000 == 4999 { 30_000 } else { index as usize % 7 };
    let description = index.to_string().repeat(repeat_count);
    let event = HarnessEvent::FaultStarted { fault_id: index, description, shards: Vec::new() };
    Record { time: Timestamp(u64::from(index) * 1000), event: Event::Harness(event) }
}

fn append_records(writer: &mut StreamWriter, indexes: impl IntoIterator<Item = u32>) {
    for record in indexes.into_iter().map(create_record) {
        writer.append(record.time, &record.event).unwrap();
    }
}

fn read_stream(directory: &RunDirectory) -> Result<Vec<Record>, StreamError> {
    let mut reader = StreamReader::open(&directory.stream_path(SOURCE))?;
    iter::from_fn(|| reader.read_record().transpose()).collect()
}

#[test]
fn successive_writers_that_never_finish_lose_nothing() {
    let (_guard, directory) = create_directory();
    for indexes in [0..3, 3..3, 3..12_000, 12_000..12_001] {
        let mut writer = StreamWriter::open(&directory, SOURCE).unwrap();
        append_records(&mut writer, indexes.clone());
        std::mem::forget(writer);
        let expected: Vec<_> = (0..indexes.end).map(create_record).collect();
        assert!(read_stream(&directory).unwrap() == expected);
    }
}

#[test]
fn reader_follows_a_concurrent_writer_and_resumes_from_a_cursor() {
    const RECORD_COUNT: u32 = 300_000;
    let (_guard, directory) = create_directory();
    let mut writer = StreamWriter::open(&directory, SOURCE).unwrap();
    let writer_thread = thread::spawn(move || {
        append_records(&mut writer, 0..RECORD_COUNT);
        writer.finish().unwrap();
    });
    let path = directory.stream_path(SOURCE);
    let mut reader = StreamReader::open(&path).unwrap();
    let mut record_count = 0;
    while reader.watermark() != Timestamp(u64::MAX) {
        let Some(record) = reader.read_record().unwrap() else { continue };
        assert!(record == create_record(record_count), "record {record_count} differs");
        record_count += 1;
        if record_count % 9973 == 0 {
            reader = StreamReader::open_at(&path, reader.cursor()).unwrap();
        }
    }
    assert_eq!(record_count, RECORD_COUNT);
    writer_thread.join().unwrap();
}

#[test]
fn follower_returns_the_events_before_a_time_and_a_bound_on_the_next() {
    let (_guard, directory) = create_directory();
    let mut follower = StreamFollower::new(directory.stream_path(SOURCE));
    let read_before = |follower: &mut StreamFollower, end| {
        let mut times = Vec::new();
        let add_time = |time: Timestamp, _: Event| times.push(time.0);
        let bound = follower.read_before(Timestamp(end), &ClockMap::default(), add_time);
        (times, bound.unwrap().0)
    };
    assert_eq!(read_before(&mut follower, 3000), (vec![], 0));
    let mut writer = StreamWriter::open(&directory, SOURCE).unwrap();
    append_records(&mut writer, [1, 3, 5]);
    assert_eq!(read_before(&mut follower, 3000), (vec![1000], 3000));
    assert_eq!(read_before(&mut follower, 9000), (vec![3000, 5000], 5000));
    writer.advance_watermark(Timestamp(6000));
    assert_eq!(read_before(&mut follower, 9000), (vec![], 6000));
    follower.stop_following();
    assert_eq!(read_before(&mut follower, 9000), (vec![], u64::MAX));
}

#[test]
fn streams_are_merged_by_time() {
    let (_guard, directory) = create_directory();
    append_records(&mut StreamWriter::open(&directory, SOURCE).unwrap(), [1, 3, 4]);
    append_records(&mut StreamWriter::open(&directory, Source::Harness).unwrap(), [2, 5]);
    let mut reader = HistoryReader::open(&directory).unwrap();
    let records = iter::from_fn(|| reader.read_record().unwrap());
    assert!(records.map(|(_, record)| record.time.0 / 1000).eq(1..=5));
}

/// Has lists, options, strings, repeated values, and differences that wrap around.
fn create_varied_record(index: u32) -> Record {
    let value = u64::from(index / 7).wrapping_mul(u64::MAX / 3 + 12_345);
    let id = RequestId { client: ClientId(value % 50), sequence: Sequence(value) };
    let position = LogPosition { term: Term(1), lsn: Lsn(!value) };
    let create_state = |checksum: u32| SectorState {
        sector: value >> checksum,
        write_id: value,
        checksum,
        initial_checksum: checksum.checked_sub(2),
    };
    let event = match index % 3 {
        0 => Event::Client(ClientEvent::Completed {
            id,
            completion: Completion::from_success(position, &Success::Done),
        }),
        1 => Event::Disk(DiskEvent::PowerLost {
            crash_id: value,
            sectors: (0..index % 5).map(create_state).collect(),
        }),
        _ => return create_record(index),
    };
    Record { event, ..create_record(index) }
}

/// A failure here means that stored runs no longer open. Do not replace the file.
#[test]
fn golden_stream_pins_the_packed_format() {
    let mut reader = StreamReader::open(PACKED_STREAM_PATH.as_ref()).unwrap();
    assert!(iter::from_fn(|| reader.read_record().unwrap()).eq((0..300).map(create_varied_record)));
}

#[test]
fn damage_to_a_finished_stream_is_detected() {
    assert_damage_is_detected(false);
}

#[test]
fn damage_to_a_packed_stream_is_detected() {
    assert_damage_is_detected(true);
}

fn assert_damage_is_detected(is_packed: bool) {
    let (_guard, directory) = create_directory();
    let mut writer = StreamWriter::open(&directory, SOURCE).unwrap();
    append_records(&mut writer, 0..50);
    writer.finish().unwrap();
    let path = directory.stream_path(SOURCE);
    if is_packed {
        fs::copy(PACKED_STREAM_PATH, &path).unwrap();
    }
    let original = fs::read(&path).unwrap();
    let get_error = |bytes: &[u8]| {
        fs::write(&path, bytes).unwrap();
        read_stream(&directory).err().map(|error| error.kind)
    };
    for offset in (0..40).chain(FIRST_BLOCK_OFFSET..original.len()) {
        let mut bytes = original.clone();
        bytes[offset] ^= 1 << (offset % 8);
        let error = get_error(&bytes).unwrap_or_else(|| panic!("offset {offset} is unprotected"));
        let is_version_error = matches!(error, StreamErrorKind::UnsupportedVersion(_));
        assert_eq!(is_version_error, (8..12).contains(&offset));
        assert!(matches!(get_error(&original[..offset]), Some(StreamErrorKind::Truncated)));
    }
}

/// VERDICT-16: `finish` can fail on a full filesystem after the highest watermark was declared.
#[test]
fn unsealed_stream_is_readable_after_the_highest_watermark() {
    let (_guard, directory) = create_directory();
    let mut writer = StreamWriter::open(&directory, SOURCE).unwrap();
    append_records(&mut writer, 0..50);
    writer.advance_watermark(Timestamp(u64::MAX));
    drop(writer);
    assert_eq!(read_stream(&directory).unwrap().len(), 50);
    assert!(!StreamReader::open(&directory.stream_path(SOURCE)).unwrap().is_finished());
}
