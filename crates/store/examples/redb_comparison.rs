//! Runs the load, the scattered mutations and the lookups of `one_shard` on redb, without a log.

#[path = "one_shard/mutations.rs"]
mod mutations;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use flushline_dataset::{Dataset, NamespaceConfig};
use flushline_namespace::value::encode_record;
use flushline_random::Random;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

use crate::mutations::{Mutations, SHARD, Write, encode_entry};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TABLE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("records");
const FILE_COUNT: u64 = 20_000_000;
const MUTATION_COUNT: u64 = 2_125_000;
/// About the store's checkpoint interval.
const MUTATIONS_PER_COMMIT: u64 = 25_000;
const LOOKUP_COUNT: u32 = 500_000;

fn commit_writes(database: &Database, writes: impl IntoIterator<Item = Write>) -> Result<Duration> {
    let start = Instant::now();
    let mut transaction = database.begin_write()?;
    transaction.set_quick_repair(true);
    let mut table = transaction.open_table(TABLE)?;
    for (key, value) in writes {
        match value {
            Some(value) => table.insert(&*key, &*value)?,
            None => table.remove(&*key)?,
        };
    }
    drop(table);
    transaction.commit()?;
    Ok(start.elapsed())
}

fn count_used_bytes(database: &Database) -> Result<u64> {
    let statistics = database.begin_write()?.stats()?;
    Ok(statistics.allocated_pages() * statistics.page_size() as u64)
}

fn count_written_bytes() -> Result<u64> {
    let text = std::fs::read_to_string("/proc/self/io")?;
    Ok(text.lines().find_map(|line| line.strip_prefix("wchar: ")).context("no wchar")?.parse()?)
}

fn main() -> Result<()> {
    let dataset = Dataset::new(&NamespaceConfig::with_files(FILE_COUNT), 1, 1);
    let directory = tempfile::tempdir()?;
    let database =
        Database::builder().set_cache_size(384 << 20).create(directory.path().join("db"))?;
    let records = dataset.stream_records(SHARD).map(|record| {
        let mut value = Vec::with_capacity(64);
        (encode_record(&record, &mut value), Some(value))
    });
    let rate = FILE_COUNT as f64 / commit_writes(&database, records)?.as_secs_f64();
    println!(
        "bulk load: {rate:.0} files/s, {} bytes/file",
        count_used_bytes(&database)? / FILE_COUNT
    );

    let mutations = Mutations::new(&dataset);
    let (mut duration, mut file_count, start_bytes) =
        (Duration::ZERO, FILE_COUNT, count_written_bytes()?);
    for start in (0..MUTATION_COUNT).step_by(MUTATIONS_PER_COMMIT as usize) {
        let mut writes = Vec::new();
        for index in start..start + MUTATIONS_PER_COMMIT {
            let file = mutations.get_file(index);
            let (file_writes, created_count) = mutations.build_file_writes(&file, index);
            writes
                .extend(file_writes.into_iter().chain(mutations.build_shared_writes(&file, index)));
            file_count = file_count.saturating_add_signed(created_count);
        }
        duration += commit_writes(&database, writes)?;
    }
    println!(
        "scattered mutations: {:.0}/s, {} bytes written each, then {} bytes/file",
        MUTATION_COUNT as f64 / duration.as_secs_f64(),
        (count_written_bytes()? - start_bytes) / MUTATION_COUNT,
        count_used_bytes(&database)? / file_count,
    );

    let table = database.begin_read()?.open_table(TABLE)?;
    for (label, file_count) in [("uniform", FILE_COUNT), ("hot", 10_000)] {
        let (mut random, mut duration) = (Random::new(1), Duration::ZERO);
        for _ in 0..LOOKUP_COUNT {
            let index = random.sample_below(file_count);
            let file = mutations.get_file(index);
            let exists = index >= MUTATION_COUNT
                || !mutations
                    .build_file_writes(&file, index)
                    .0
                    .contains(&(file.entry_key.clone(), None));
            let start = Instant::now();
            let value = table.get(&*file.entry_key)?.map(|value| value.value().to_vec());
            duration += start.elapsed();
            ensure!(value == exists.then(|| encode_entry(file.parent, file.id)));
        }
        println!(
            "lookups of {label} names: {:.0}/s",
            f64::from(LOOKUP_COUNT) / duration.as_secs_f64()
        );
    }
    Ok(())
}
