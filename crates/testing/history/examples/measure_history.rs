//! Measures the size of a run's history, and the CPU time to merge it and to write it again.
//!
//! `cargo run --release -p flushline-history --example measure_history RUN_DIRECTORY`

use std::collections::BTreeMap;
use std::error::Error;
use std::io::Write;
use std::time::Duration;

use flushline_history::{HistoryReader, RunDirectory, StreamReader, StreamWriter};
use flushline_protocol::codec;
use rustix::time::{ClockId, clock_gettime};

/// Of each stream, for the comparison with one `write` per record.
const BASELINE_RECORD_COUNT: usize = 10_000;

#[derive(Default)]
struct Totals {
    record_count: u32,
    event_bytes: usize,
    file_bytes: u64,
    append_time: Duration,
    baseline_count: u32,
    baseline_time: Duration,
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

fn main() -> Result<(), Box<dyn Error>> {
    let directory = RunDirectory::new(std::env::args().nth(1).ok_or("pass a run directory")?);
    let mut totals_by_kind = BTreeMap::<String, Totals>::new();
    for path in directory.list_stream_paths()? {
        let mut reader = StreamReader::open(&path)?;
        let source = reader.source();
        let records = std::iter::from_fn(|| reader.read_record().transpose());
        let records = records.collect::<Result<Vec<_>, _>>()?;
        let kind = format!("{source:?}").chars().take_while(char::is_ascii_alphabetic).collect();
        let totals = totals_by_kind.entry(kind).or_default();
        totals.record_count += records.len() as u32;
        totals.event_bytes +=
            records.iter().map(|record| codec::encode(&record.event).len()).sum::<usize>();
        totals.file_bytes += path.metadata()?.len();

        let copy = tempfile::tempdir()?;
        let mut writer = StreamWriter::open(&RunDirectory::new(copy.path()), source)?;
        let start = read_cpu_time();
        records.iter().try_for_each(|record| writer.append(record.time, &record.event))?;
        totals.append_time += read_cpu_time() - start;

        let mut file = tempfile::tempfile()?;
        let start = read_cpu_time();
        for record in records.iter().take(BASELINE_RECORD_COUNT) {
            file.write_all(&codec::encode(record))?;
            totals.baseline_count += 1;
        }
        totals.baseline_time += read_cpu_time() - start;
    }
    for (kind, totals) in totals_by_kind.iter().filter(|(_, totals)| totals.record_count > 0) {
        println!(
            "{kind}: {} records, {} MB of events, {} MB of files; append {:?}, write {:?}",
            totals.record_count,
            totals.event_bytes / 1_000_000,
            totals.file_bytes / 1_000_000,
            totals.append_time / totals.record_count,
            totals.baseline_time / totals.baseline_count
        );
    }
    let (mut reader, mut record_count, start) =
        (HistoryReader::open(&directory)?, 0, read_cpu_time());
    while reader.read_record()?.is_some() {
        record_count += 1;
    }
    println!("merge: {:?} per record", (read_cpu_time() - start) / record_count.max(1));
    Ok(())
}
