//! Measures the link to a simulated drive: wall time, and CPU time of both ends together.
//!
//! `cargo run --release -p flushline-drive --example link_cost`

#[path = "../tests/support/fixture.rs"]
mod fixture;

use std::fs::File;
use std::io::{Read, Result};
use std::time::{Duration, Instant};

use bytes::Bytes;
use fixture::{build_host_config, wait_for_completions};
use flushline_device::AsyncDevice;
use flushline_disk::{Image, IoCommand, IoId, IoRequest};
use flushline_drive::{DiskLink, DriveHost, Latency};
use flushline_random::derive_seed;
use rustix::time::{ClockId, clock_gettime};

const CAPACITY_BYTES: u64 = 1 << 30;
const WRITE_ID: IoId = IoId(0);
const FLUSH: IoRequest = IoRequest { id: IoId(1), command: IoCommand::Flush };
static PAYLOAD: [u8; 256 << 10] = [1; _];

fn build_write(index: u64, length: usize) -> IoRequest {
    let (offset, data) = (index * length as u64 % (16 << 20), Bytes::from(&PAYLOAD[..length]));
    IoRequest { id: WRITE_ID, command: IoCommand::Write { offset, data, fua: false } }
}

/// Keeps `queue_depth` requests in flight until all are complete.
fn execute_requests(
    link: &mut DiskLink,
    queue_depth: usize,
    mut requests: impl Iterator<Item = IoRequest>,
) {
    let (mut completions, mut in_flight_count) = (Vec::new(), 0);
    loop {
        let mut batch: Vec<_> = requests.by_ref().take(queue_depth - in_flight_count).collect();
        in_flight_count += batch.len();
        if in_flight_count == 0 {
            return;
        }
        link.submit_batch(&mut batch, &mut completions).unwrap();
        if completions.is_empty() {
            assert!(wait_for_completions(link, &mut completions, Duration::from_secs(60)));
        }
        in_flight_count -= completions.len();
        assert!(completions.drain(..).all(|completion| completion.result.is_ok()));
    }
}

/// Imitates one replica of the nightly: 1,400 log writes a second, and one flush at a time.
fn append_log(link: &mut DiskLink, write_count: u64) {
    let (start, mut completions) = (Instant::now(), Vec::new());
    let (mut is_flushing, mut needs_flush) = (false, false);
    for index in 1..=write_count {
        link.submit_batch(&mut vec![build_write(index, 1024)], &mut completions).unwrap();
        while let Some(timeout) = Duration::from_micros(714 * index).checked_sub(start.elapsed()) {
            for completion in completions.drain(..) {
                needs_flush |= completion.id == WRITE_ID;
                is_flushing &= completion.id == WRITE_ID;
            }
            if needs_flush && !is_flushing {
                (is_flushing, needs_flush) = (true, false);
                link.submit_batch(&mut vec![FLUSH], &mut completions).unwrap();
            }
            wait_for_completions(link, &mut completions, timeout);
        }
    }
}

fn read_blocks(link: &mut DiskLink, queue_depth: usize, count: u64) {
    let build_read = |index| {
        let offset = derive_seed(1, index) % CAPACITY_BYTES / 4096 * 4096;
        IoRequest { id: IoId(index), command: IoCommand::Read { offset, length: 4096 } }
    };
    execute_requests(link, queue_depth, (0..count).map(build_read));
}

fn main() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut base = File::create(directory.path().join("base"))?;
    std::io::copy(&mut std::io::repeat(7).take(CAPACITY_BYTES), &mut base)?;
    base.sync_all()?;
    let image = Image::open_base(&directory.path().join("base"))?;
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let measure_pattern = |name: &str, latency, count: u64, run: fn(&mut DiskLink, u64)| {
        let _host =
            DriveHost::start(build_host_config(directory.path(), latency), image.clone(), None)?;
        let mut link = DiskLink::connect(&directory.path().join("socket"))?;
        let (start, start_cpu) = (Instant::now(), read_cpu_time());
        run(&mut link, count);
        let times = [start.elapsed(), read_cpu_time() - start_cpu];
        let [wall, cpu] = times.map(|time| time.as_secs_f64() * 1e6 / count as f64);
        println!("{name:28} {wall:7.1} us wall {cpu:7.1} us CPU");
        Result::Ok(())
    };
    measure_pattern("paced log write", Latency::from_millis(1.0, 8.0), 3000, append_log)?;
    measure_pattern("1 KiB write, then flush", Latency::ZERO, 10_000, |link, count| {
        execute_requests(link, 1, (0..count).flat_map(|index| [build_write(index, 1024), FLUSH]));
    })?;
    measure_pattern("256 KiB write, then flush", Latency::ZERO, 2000, |link, count| {
        execute_requests(
            link,
            1,
            (0..count).flat_map(|index| [build_write(index, 256 << 10), FLUSH]),
        );
    })?;
    measure_pattern("4 KiB read, depth 1", Latency::ZERO, 20_000, |link, count| {
        read_blocks(link, 1, count)
    })?;
    measure_pattern("4 KiB read, depth 32", Latency::ZERO, 100_000, |link, count| {
        read_blocks(link, 32, count)
    })?;
    rustix::fs::fadvise(&base, 0, None, rustix::fs::Advice::DontNeed)?;
    measure_pattern("cold 4 KiB read, depth 32", Latency::ZERO, 5000, |link, count| {
        read_blocks(link, 32, count)
    })
}
