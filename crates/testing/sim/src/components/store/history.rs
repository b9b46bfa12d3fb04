//! A random history of one shard, and the comparison of a store with it.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use flushline_protocol::{ClusterId, EntryRange, LogPosition, Lsn, ReplicaIndex, ShardId, Term};
use flushline_random::Random;
use flushline_store::{
    BatchDigest, BlockingStore, BulkLoader, CacheMiss, DiskIdentity, HardState, LogEntry,
    ScrubProgress, Store, StoreConfig, StoreError, TableBatch, WriteBatch, WriteBatchBuilder,
};

use super::disk::{CAPACITY_BYTES, CachedDisk, LOG_BYTES};

pub const OWNER: DiskIdentity =
    DiskIdentity { cluster: ClusterId(7), shard: ShardId(1), member: Some(ReplicaIndex(2)) };
const KEY_COUNT: usize = 300;
const MAX_ENTRY_WRITES: u64 = 4;
const MAX_FRAME_ENTRIES: u64 = 4;

pub type Replica = BlockingStore<CachedDisk>;
pub type Records = BTreeMap<Vec<u8>, Vec<u8>>;

/// Keys share long prefixes, and are prefixes and direct successors of each other.
fn build_key(number: usize) -> Vec<u8> {
    [vec![b'k'; 1 + number % 4 * 13], vec![1 + (number / 12) as u8], vec![0; number / 4 % 3]]
        .concat()
}

pub fn list_keys() -> impl Iterator<Item = Vec<u8>> {
    (0..KEY_COUNT).map(build_key)
}

#[derive(Clone)]
pub struct History {
    pub random: Random,
    pub config: StoreConfig,
    pub max_value_bytes: usize,
    /// After the entry at `last`.
    pub records: Records,
    /// The next entry has the same term.
    pub last: LogPosition,
}

impl History {
    pub fn new(mut random: Random) -> Self {
        let config = StoreConfig {
            log_bytes: LOG_BYTES,
            cache_bytes: random.sample_choice(&[8 << 10, 1 << 20]),
            ..StoreConfig::tiny(CAPACITY_BYTES, random.sample_choice(&[512, 512, 4096]))
        };
        let last = LogPosition { term: Term(1), lsn: Lsn(0) };
        Self { random, config, max_value_bytes: 150, records: Records::new(), last }
    }

    pub fn sample_key(&mut self) -> Vec<u8> {
        build_key(self.random.sample_index(KEY_COUNT))
    }

    /// No two values are equal.
    pub fn sample_value(&mut self) -> Vec<u8> {
        let length = 8 + self.random.sample_index(self.max_value_bytes);
        self.random.next_u64().to_le_bytes().repeat(length.div_ceil(8))[..length].to_vec()
    }

    /// Starts the history with random records, and returns a disk that holds them.
    pub fn load_disk(&mut self) -> Result<(CachedDisk, BatchDigest)> {
        self.records = (0..KEY_COUNT).map(|_| (self.sample_key(), self.sample_value())).collect();
        let mut batch = TableBatch::new(self.config, OWNER.cluster, 0);
        self.records.iter().try_for_each(|(key, value)| batch.add_record(key, value))?;
        let (mut disk, digest) = (CachedDisk::new(), batch.compute_digest()?);
        let mut loader = BulkLoader::new(&mut disk, self.config, OWNER.cluster, OWNER.shard);
        loader.write_batch(batch)?;
        loader.finish()?;
        Ok((disk, digest))
    }

    /// Recovers a copy of the medium of `disk` as [`OWNER`], and applies its whole log.
    pub fn open_copy(&self, disk: &CachedDisk) -> Result<Replica, StoreError> {
        let store = Store::open(self.config, Some(OWNER));
        let mut replica = Replica { store, device: disk.clone_without_cache() };
        replica.run_until_idle()?;
        let applied = replica.store.applied_position().lsn;
        let entries = replica.store.log().iter().filter(|entry| entry.position.lsn > applied);
        for entry in Vec::from_iter(entries) {
            apply_entry(&mut replica.store, &entry);
        }
        Ok(replica)
    }

    /// No two entries are equal.
    pub fn generate_entry(&mut self) -> LogEntry {
        let mut batch = WriteBatchBuilder::default();
        for index in 0..=self.random.sample_below(MAX_ENTRY_WRITES) {
            let key = self.sample_key();
            let value = (index == 0 || self.random.sample_bool(0.5)).then(|| self.sample_value());
            batch.push(&key, value.as_deref());
        }
        self.add_entry(batch)
    }

    pub fn add_entry(&mut self, batch: WriteBatchBuilder) -> LogEntry {
        let batch = batch.finish();
        batch.iter().for_each(|(key, value)| set_record(&mut self.records, key, value));
        self.last.lsn.0 += 1;
        LogEntry { position: self.last, payload: batch.as_bytes().clone() }
    }

    /// A bound for the frames that [`Self::commit_entries`] causes.
    pub fn max_frame_bytes(&self) -> u64 {
        MAX_FRAME_ENTRIES * MAX_ENTRY_WRITES * (self.max_value_bytes as u64 + 100)
    }

    /// Commits 1 to `max_count` entries on all `replicas`, and leaves them idle.
    pub fn commit_entries(&mut self, max_count: u64, replicas: &mut [&mut Replica]) -> Result<()> {
        for remaining_count in (0..=self.random.sample_below(max_count)).rev() {
            let entry = self.generate_entry();
            for replica in &mut *replicas {
                commit_entry(&mut replica.store, &entry);
                if remaining_count % MAX_FRAME_ENTRIES == 0 || self.random.sample_bool(0.5) {
                    replica.run_until_idle()?;
                }
            }
        }
        Ok(())
    }
}

pub fn set_record(records: &mut Records, key: &[u8], value: Option<&[u8]>) {
    match value {
        Some(value) => records.insert(key.to_vec(), value.to_vec()),
        None => records.remove(key),
    };
}

pub fn append_entry(store: &mut Store, entry: &LogEntry) {
    if store.log().hard_state().term != entry.position.term {
        store.set_hard_state(HardState { term: entry.position.term, vote: None });
    }
    store.append_range(EntryRange::from_payload(entry.position, &entry.payload));
}

/// A malformed payload gives no writes, which the next comparison reports.
pub fn decode_writes(entry: &LogEntry) -> WriteBatch {
    WriteBatch::decode(entry.payload.clone()).unwrap_or_default()
}

pub fn apply_entry(store: &mut Store, entry: &LogEntry) {
    apply_writes(store, entry.position, &decode_writes(entry));
}

pub fn apply_writes(store: &mut Store, position: LogPosition, batch: &WriteBatch) {
    let range = EntryRange::from_payload(position, batch.as_bytes());
    store.apply_range(&range, |payload| Some(payload)).expect("a `WriteBatch` is valid");
}

pub fn commit_entry(store: &mut Store, entry: &LogEntry) {
    append_entry(store, entry);
    apply_entry(store, entry);
}

pub fn take_checkpoint(replica: &mut Replica) -> Result<(), StoreError> {
    replica.store.request_checkpoint();
    replica.run_until_idle()
}

pub fn run_scrub(replica: &mut Replica) -> Result<(), StoreError> {
    replica.store.start_scrub();
    while replica.store.run_scrub_step() != ScrubProgress::Finished {
        replica.run_step()?;
    }
    replica.run_until_idle()
}

/// Returns `None` if `read` waits for a repair.
pub fn try_read<T>(
    replica: &mut Replica,
    read: impl FnMut(&mut Store) -> Result<T, CacheMiss>,
) -> Result<Option<T>, StoreError> {
    match replica.retry_read(read) {
        Err(_) if replica.store.is_repairing() && replica.store.error().is_none() => Ok(None),
        result => result.map(Some),
    }
}

/// A lookup gives the right result or waits for a repair. Returns false if it waits.
pub fn check_lookup(replica: &mut Replica, records: &Records, key: &[u8]) -> Result<bool> {
    let Some(value) = try_read(replica, |store| store.get(key))? else { return Ok(false) };
    let expected = records.get(key).map(Vec::as_slice);
    ensure!(value.as_deref() == expected, "the lookup of {key:?} has a wrong result");
    Ok(true)
}

/// Requires that a scan returns exactly `records`.
pub fn check_scan(replica: &mut Replica, records: &Records) -> Result<()> {
    let mut found = Vec::new();
    let result = replica.scan_all(|key, value| found.push((key.to_vec(), value.to_vec())));
    result.context("a scan fails")?;
    ensure!(found.iter().map(|(key, value)| (key, value)).eq(records), "a scan has a wrong result");
    Ok(())
}
