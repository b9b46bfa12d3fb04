//! Measures one replica's store on one thread: space, write amplification, memory, lookups, creates
//! and the open after a power loss. Every lookup result is checked.
//!
//! `cargo run --release -p flushline-store --example one_shard -- --files 187500000`

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "a benchmark does I/O")]

mod mutations;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::Parser;
use flushline_dataset::{Dataset, NamespaceConfig};
use flushline_disk::{AtomicUnit, BlockDevice, DiskModel, FileDevice, Image, IoCommand, IoError};
use flushline_namespace::key::Key;
use flushline_protocol::{EntryRange, LogPosition, Lsn, Term};
use flushline_random::Random;
use flushline_store::{BlockingStore, Store, StoreConfig, WriteBatchBuilder};

use crate::mutations::{Mutations, SHARD, Write, encode_entry};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Mutations between two calls of `advance`.
const BATCH_COUNT: u64 = 250;
const LOOKUP_COUNT: u64 = 500_000;
const HOT_FILE_COUNT: u64 = 10_000;
const CREATE_COUNT: u64 = 1_000_000;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 20_000_000)]
    files: u64,
    /// At most the number of files
    #[arg(long, default_value_t = 20_000_000)]
    mutations: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Where to create the temporary disk file
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
}

/// Counts the bytes and the time of a device's commands.
struct MeteredDevice<D> {
    device: D,
    read_bytes: u64,
    written_bytes: u64,
    duration: Duration,
}

impl<D: BlockDevice> BlockDevice for MeteredDevice<D> {
    fn capacity_bytes(&self) -> u64 {
        self.device.capacity_bytes()
    }

    fn execute_command(&mut self, command: IoCommand) -> Result<Bytes, IoError> {
        match &command {
            IoCommand::Read { length, .. } | IoCommand::DirectRead { length, .. } => {
                self.read_bytes += u64::from(*length)
            }
            IoCommand::Write { data, .. } => self.written_bytes += data.len() as u64,
            IoCommand::Flush | IoCommand::Reserve { .. } | IoCommand::Release { .. } => {}
        }
        measure_into(&mut self.duration, || self.device.execute_command(command))
    }
}

type MeteredStore<D = FileDevice> = BlockingStore<MeteredDevice<D>>;

fn measure_into<T>(duration: &mut Duration, function: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = function();
    *duration += start.elapsed();
    result
}

fn open_store<D: BlockDevice>(device: D, config: StoreConfig) -> Result<MeteredStore<D>> {
    let device =
        MeteredDevice { device, read_bytes: 0, written_bytes: 0, duration: Duration::ZERO };
    Ok(BlockingStore::open(device, config)?)
}

fn main() -> Result<()> {
    let Arguments { files, mutations: mutation_count, seed, directory } = Arguments::parse();
    ensure!((1..=files).contains(&mutation_count), "--mutations must be from 1 to --files");
    let dataset = Dataset::new(&NamespaceConfig::with_files(files), 1, seed);
    let config = StoreConfig::new((files * 120).next_multiple_of(1 << 30) + (1 << 30), 512);
    let directory = tempfile::tempdir_in(directory)?;
    let path = directory.path().join("disk");

    let (mut device, mut duration) =
        (FileDevice::create(&path, config.capacity_bytes)?, Duration::ZERO);
    let load =
        || flushline_dataset::load_shard(&dataset, SHARD, &mut device, config, Default::default());
    let bytes_per_file = measure_into(&mut duration, load)?.written_bytes as f64 / files as f64;
    let rate = files as f64 / duration.as_secs_f64();
    println!("bulk load: {rate:.0} files/s with generation, {bytes_per_file:.1} bytes/file");

    let (mut store, mutations) = (open_store(device, config)?, Mutations::new(&dataset));
    run_mutations(&mut store, &mutations, mutation_count, files)?;
    let mut random = Random::new(seed);
    run_lookups(&mut store, "mutated records", || {
        let index = random.sample_below(mutation_count);
        let mut writes = mutations.build_file_writes(&mutations.get_file(index), index).0;
        writes.swap_remove(random.sample_index(writes.len()))
    })?;
    for (label, file_count) in [("uniform names", files), ("hot names", HOT_FILE_COUNT.min(files))]
    {
        run_lookups(&mut store, label, || {
            let index = random.sample_below(file_count);
            let file = mutations.get_file(index);
            let deletion = (file.entry_key.clone(), None);
            let exists = index >= mutation_count
                || !mutations.build_file_writes(&file, index).0.contains(&deletion);
            (file.entry_key, exists.then(|| encode_entry(file.parent, file.id)))
        })?;
    }
    run_creates(&mut store, &mutations, mutation_count)?;
    let status = std::fs::read_to_string("/proc/self/status")?;
    status
        .lines()
        .filter(|line| line.starts_with("VmHWM") || line.starts_with("VmRSS"))
        .for_each(|line| println!("{line}"));
    drop(store);
    run_power_losses(&path, config, &mutations, seed)
}

fn commit_writes(store: &mut Store, writes: &[Write]) {
    let mut batch = WriteBatchBuilder::with_capacity(384);
    writes.iter().for_each(|(key, value)| batch.push(key, value.as_deref()));
    let batch = batch.finish();
    let position = LogPosition { term: Term(1), lsn: Lsn(store.log().last_position().lsn.0 + 1) };
    let range = EntryRange::from_payload(position, batch.as_bytes());
    store.append_range(range.clone());
    store.apply_range(&range, |payload| Some(payload)).expect("the batch is valid");
}

/// Prints the cost per operation, and resets the device's counters.
fn print_cost(store: &mut MeteredStore, label: &str, count: u64, duration: Duration) {
    let device_duration = std::mem::take(&mut store.device.duration);
    println!(
        "{label}: {:.0}/s; each {:.2?} in the store, {:.2?} in the device, {} bytes read, {} written",
        count as f64 / duration.as_secs_f64(),
        duration.saturating_sub(device_duration) / count as u32,
        device_duration / count as u32,
        std::mem::take(&mut store.device.read_bytes) / count,
        std::mem::take(&mut store.device.written_bytes) / count,
    );
}

fn run_mutations(
    store: &mut MeteredStore,
    mutations: &Mutations,
    count: u64,
    mut file_count: u64,
) -> Result<()> {
    let (mut duration, mut max_bytes, mut step_durations) = (Duration::ZERO, 0, Vec::new());
    for index in 0..count {
        let file = mutations.get_file(index);
        let (mut writes, created_count) = mutations.build_file_writes(&file, index);
        writes.extend(mutations.build_shared_writes(&file, index));
        file_count = file_count.saturating_add_signed(created_count);
        measure_into(&mut duration, || commit_writes(&mut store.store, &writes));
        let mut should_step = index.is_multiple_of(BATCH_COUNT);
        while should_step {
            let previous_duration = duration.saturating_sub(store.device.duration);
            measure_into(&mut duration, || store.run_step())?;
            step_durations.push(duration.saturating_sub(store.device.duration + previous_duration));
            max_bytes = max_bytes.max(store.store.used_bytes());
            should_step = store.store.is_full();
        }
    }
    measure_into(&mut duration, || store.run_until_idle())?;
    print_cost(store, "scattered mutations", count, duration);
    step_durations.sort();
    let [p99, max] =
        [99, 100].map(|percent| step_durations[(step_durations.len() - 1) * percent / 100]);
    println!("advance: p99 {p99:.1?}, max {max:.1?}");
    let [end, max] =
        [store.store.used_bytes(), max_bytes].map(|bytes| bytes as f64 / file_count as f64);
    println!("space: {end:.1} bytes/file for {file_count} files, at most {max:.1}");
    Ok(())
}

fn run_lookups(
    store: &mut MeteredStore,
    label: &str,
    mut sample_record: impl FnMut() -> Write,
) -> Result<()> {
    let mut duration = Duration::ZERO;
    for _ in 0..LOOKUP_COUNT {
        let (key, expected) = sample_record();
        let value = measure_into(&mut duration, || store.retry_read(|store| store.get(&key)))?;
        ensure!(value.as_deref() == expected.as_deref(), "wrong value for {key:?}");
    }
    print_cost(store, &format!("lookups of {label}"), LOOKUP_COUNT, duration);
    Ok(())
}

/// Each create reads its parent, checks that its name and id are unused, and makes five writes.
fn run_creates(store: &mut MeteredStore, mutations: &Mutations, first_index: u64) -> Result<()> {
    let mut duration = Duration::ZERO;
    for index in first_index..first_index + CREATE_COUNT {
        let neighbor = mutations.get_file(index % BATCH_COUNT);
        let mut writes = mutations.build_create(&neighbor, index);
        writes.extend(mutations.build_shared_writes(&neighbor, index));
        measure_into(&mut duration, || {
            for (key, _) in &writes[..3] {
                let exists = store.retry_read(|store| store.get(key))?.is_some();
                ensure!(
                    exists == (*key == Key::for_inode(neighbor.parent)),
                    "wrong value for {key:?}"
                );
            }
            commit_writes(&mut store.store, &writes);
            if index.is_multiple_of(BATCH_COUNT) {
                while store.run_step()? && store.store.is_full() {}
            }
            Ok(())
        })?;
    }
    measure_into(&mut duration, || store.run_until_idle())?;
    print_cost(store, "creates in 250 directories", CREATE_COUNT, duration);
    Ok(())
}

/// Continues on the simulated disk, with power losses at random distances from a checkpoint.
fn run_power_losses(
    path: &Path,
    config: StoreConfig,
    mutations: &Mutations,
    seed: u64,
) -> Result<()> {
    let mut disk = DiskModel::new(Image::open_base(path)?, AtomicUnit::Bytes512);
    let mut random = Random::new(seed);
    for crash_id in 0..=10 {
        let (mut open_duration, mut replay_duration) = (Duration::ZERO, Duration::ZERO);
        let mut store = measure_into(&mut open_duration, || open_store(disk, config))?;
        measure_into(&mut replay_duration, || replay_log(&mut store.store))?;
        if crash_id > 0 {
            let read_mib = store.device.read_bytes >> 20;
            println!(
                "open after a power loss: {open_duration:.1?} for {read_mib} MiB, replay {replay_duration:.1?}"
            );
        }
        for _ in 0..random.sample_between(1, 200) {
            for _ in 0..BATCH_COUNT {
                let index = random.sample_below(1 << 32);
                let file = mutations.get_file(index);
                let writes = [
                    &mutations.build_create(&file, index)[..],
                    &mutations.build_shared_writes(&file, index),
                ];
                commit_writes(&mut store.store, &writes.concat());
            }
            store.run_step()?;
        }
        disk = store.device.device;
        disk.power_off(crash_id, random.next_u64(), None)?;
    }
    Ok(())
}

fn replay_log(store: &mut Store) -> Result<()> {
    for range in Vec::from_iter(store.log().iter_ranges_after(store.applied_position().lsn)) {
        store.apply_range(&range, |payload| Some(payload))?;
    }
    Ok(())
}
