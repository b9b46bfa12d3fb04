use std::{fs, iter, thread};

use flushline_history::{
    ClientEvent, ClockMap, Completion, DiskEvent, Event, HarnessEvent, HistoryReader, Record,
    RunDirectory, SectorState, Source, StreamError, StreamErrorKind, StreamFollower, StreamReader,
    StreamWriter, take_value,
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

fn collect_records(records: &mut Vec<Record>) -> impl FnMut(Timestamp, &mut &[u8]) -> Option<()> {
    |time, input| take_value(input).map(|event| records.push(Record { time, event }))
}

#[test]
fn follower_returns_the_events_before_a_time_and_a_bound_on_the_next() {
    let (_guard, directory) = create_directory();
    let mut follower = StreamFollower::new(directory.stream_path(SOURCE));
    let read_before = |follower: &mut StreamFollower, end| {
        let mut times = Vec::new();
        let add_time = |time: Timestamp, input: &mut &[u8]| {
            take_value::<Event>(input).map(|_| times.push(time.0))
        };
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
        let version = u32::from_le_bytes(bytes[8..12].try_into().unwrap());
        assert_eq!(is_version_error, !(1..=3).contains(&version));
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

/// Adds the records in batches of up to 6 with one time, and returns them.
fn add_batches(writer: &mut StreamWriter, indexes: std::ops::Range<u32>) -> Vec<Record> {
    let time = |index: u32| Timestamp((index - index % 7 + index % 7 / 6).into());
    let records = Vec::from_iter(indexes.map(|it| Record { time: time(it), ..create_record(it) }));
    records.iter().for_each(|record| writer.add_event(record.time, &record.event));
    records
}

#[test]
fn kill_loses_exactly_the_uncommitted_records_and_the_watermark_does_not_pass_them() {
    let (_guard, directory) = create_directory();
    let mut expected = Vec::new();
    for indexes in [0..10, 10..11, 11..6000, 6000..6020] {
        let mut writer = StreamWriter::open(&directory, SOURCE).unwrap();
        expected.extend(add_batches(&mut writer, indexes.clone()));
        writer.commit_records().unwrap();
        add_batches(&mut writer, indexes.end..indexes.end + 20);
        writer.advance_watermark(Timestamp(1 << 40));
        std::mem::forget(writer);
        let mut reader = StreamReader::open(&directory.stream_path(SOURCE)).unwrap();
        assert!(iter::from_fn(|| reader.read_record().unwrap()).eq(expected.iter().cloned()));
        assert_eq!(reader.watermark(), expected.last().unwrap().time);
    }
}

#[test]
fn cursor_resumes_within_a_batch() {
    let (_guard, directory) = create_directory();
    let mut writer = StreamWriter::open(&directory, SOURCE).unwrap();
    let mut expected = add_batches(&mut writer, 4990..5010);
    writer.commit_records().unwrap();
    expected.extend(add_batches(&mut writer, 5010..5030));
    writer.commit_records().unwrap();
    let mut cursor = Default::default();
    let records = iter::from_fn(|| {
        let mut reader = StreamReader::open_at(&directory.stream_path(SOURCE), cursor).unwrap();
        let record = reader.read_record().unwrap();
        reader.peek_time().unwrap();
        cursor = reader.cursor();
        record
    });
    assert!(records.eq(expected));
}

/// Gives the empty stream of `directory` the header of format version 1.
fn create_version_1_stream(directory: &RunDirectory) {
    drop(StreamWriter::open(directory, SOURCE).unwrap());
    let mut bytes = fs::read(directory.stream_path(SOURCE)).unwrap();
    bytes[8] = 1;
    let checksum = crc32c::crc32c(&bytes[..28]);
    bytes[28..32].copy_from_slice(&checksum.to_le_bytes());
    fs::write(directory.stream_path(SOURCE), bytes).unwrap();
}

/// A server that is upgraded continues its stream in that stream's version.
#[test]
fn follower_finds_the_time_of_a_later_event_in_both_versions_and_skips_none() {
    for is_version_1 in [false, true] {
        let (_guard, directory) = create_directory();
        if is_version_1 {
            create_version_1_stream(&directory);
        }
        let mut writer = StreamWriter::open(&directory, SOURCE).unwrap();
        let expected = add_batches(&mut writer, 0..100);
        writer.commit_records().unwrap();
        let (mut follower, clock) =
            (StreamFollower::new(directory.stream_path(SOURCE)), ClockMap::default());
        let (mut actual, end) = (Vec::new(), Timestamp(1000));
        while let Some(record) = expected.get(actual.len() + 19) {
            assert_eq!(
                follower.look_ahead::<Event>(20, record.time, &clock).unwrap(),
                Err(record.time)
            );
            assert_eq!(follower.look_ahead::<Event>(20, end, &clock).unwrap(), Ok(record.time));
            follower.read_before(record.time, &clock, collect_records(&mut actual)).unwrap();
        }
        assert_eq!(follower.look_ahead::<Event>(20, end, &clock).unwrap(), Err(expected[99].time));
        follower.read_before(end, &clock, collect_records(&mut actual)).unwrap();
        assert!(actual == expected);
    }
}
