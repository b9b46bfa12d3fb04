//! Writes a backup of a generated namespace, and reads intact and damaged copies of its files.
//! The rules are those of "Restoring" and "Format" in `docs/spec/backup.md`.

use anyhow::{Context, Result, ensure};
use flushline_backup::{
    Manifest, ShardFileWriter, ShardSummary, compute_restore_capacity, restore_shard,
    verify_shard_file,
};
use flushline_dataset::{Dataset, NamespaceConfig, load_shard};
use flushline_disk::Image;
use flushline_protocol::{ClusterId, RecordPageBuilder, ShardId};
use flushline_random::Random;
use flushline_store::{BlockingStore, StoreConfig};

const CAPACITY_BYTES: u64 = 8 << 20;
const DAMAGED_COPY_COUNT: usize = 12;

pub fn simulate_backup_files(mut random: Random) -> Result<()> {
    let namespace = NamespaceConfig { files: 10 << random.sample_below(7), ..Default::default() };
    let dataset = Dataset::new(&namespace, 2, random.next_u64());
    let (file, summary) = write_shard_file(&dataset, ShardId(0), &mut random)?;
    let (other_file, other_summary) = write_shard_file(&dataset, ShardId(1), &mut random)?;
    ensure!(is_accepted(&file, summary)?, "an intact file is refused");
    let foreign_summary = ShardSummary { checksum: other_summary.checksum, ..summary };
    ensure!(!is_accepted(&file, foreign_summary)?, "the file of another backup is accepted");
    ensure!(!is_accepted(&other_file, summary)?, "the file of another shard is accepted");
    for _ in 0..DAMAGED_COPY_COUNT {
        let damaged = damage_file(&file, &mut random);
        ensure!(!is_accepted(&damaged, summary)?, "a damaged file is accepted");
    }
    check_manifest(vec![summary, other_summary], &mut random)
}

fn write_shard_file(
    dataset: &Dataset,
    shard: ShardId,
    random: &mut Random,
) -> Result<(Vec<u8>, ShardSummary)> {
    let (mut image, config) = (Image::new(CAPACITY_BYTES), StoreConfig::tiny(CAPACITY_BYTES, 512));
    load_shard(dataset, shard, &mut image, config, ClusterId(0))?;
    let mut records = Vec::new();
    BlockingStore::open(image, config)?
        .scan_all(|key, value| records.push((key.to_vec(), value.to_vec())))?;
    let (mut writer, mut file) = ShardFileWriter::new(shard, Default::default(), &[]);
    for records in records.chunks(1 << random.sample_below(8)) {
        let mut page = RecordPageBuilder::default();
        records.iter().for_each(|(key, value)| page.add_record(key, value));
        file.extend(writer.encode_page(&page.into_page(), records.len() as u32));
    }
    ensure!(writer.summary().record_count == records.len() as u64, "record_count is wrong");
    Ok((file, writer.summary()))
}

/// The command verifies a file, and the agents verify it again while they write a disk.
fn is_accepted(file: &[u8], summary: ShardSummary) -> Result<bool> {
    let capacity_bytes = compute_restore_capacity(summary, StoreConfig::tiny(0, 512));
    let (mut image, config) = (Image::new(capacity_bytes), StoreConfig::tiny(capacity_bytes, 512));
    let result = restore_shard(file, summary, &mut image, config, ClusterId(1));
    let is_verified = verify_shard_file(file, summary).is_ok();
    let has_store = BlockingStore::open(image, config).is_ok();
    ensure!(
        is_verified == result.is_ok() && has_store == result.is_ok(),
        "a restore gives {result:?}, but is_verified is {is_verified} and has_store is {has_store}"
    );
    Ok(is_verified)
}

/// Flips a bit, truncates the file or extends it. Offsets in the first frames are likely.
fn damage_file(file: &[u8], random: &mut Random) -> Vec<u8> {
    let (mut damaged, offset) = (file.to_vec(), random.sample_index(file.len()));
    let offset = if random.sample_bool(0.3) { offset % 40 } else { offset };
    match random.sample_below(4) {
        0 => damaged.truncate(offset),
        1 => damaged.push(0),
        _ => damaged[offset] ^= 1 << random.sample_below(8),
    }
    damaged
}

fn check_manifest(shards: Vec<ShardSummary>, random: &mut Random) -> Result<()> {
    let manifest = Manifest {
        cluster_id: random.next_u64(),
        unix_time_s: random.sample_below(1 << 32),
        replica_count: random.sample_choice(&[1, 3, 5]),
        capacity_bytes: CAPACITY_BYTES,
        shards,
    };
    let json = manifest.to_json().into_bytes();
    let decoded = Manifest::from_json(&json).context("an intact manifest is refused")?;
    ensure!(decoded == manifest, "a manifest is read with other values");
    for _ in 0..10 * DAMAGED_COPY_COUNT {
        let decoded = Manifest::from_json(&damage_file(&json, random)).ok();
        ensure!(
            decoded.is_none_or(|decoded| decoded == manifest),
            "a damaged manifest is accepted"
        );
    }
    let incomplete = Manifest { shards: manifest.shards[1..].to_vec(), ..manifest }.to_json();
    ensure!(Manifest::from_json(incomplete.as_bytes()).is_err(), "a manifest may omit a shard");
    Ok(())
}
