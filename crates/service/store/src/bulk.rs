//! Writes a new store from sorted records, whose tables several threads may build.

use std::sync::Arc;

use flushline_device::{BlockDevice, IoCommand};
use flushline_protocol::{ClusterId, ShardId};
use flushline_random::derive_seed;

use crate::io::pad_to_sectors;
use crate::manifest::{Manifest, Superblock};
use crate::space::{Allocator, Extent};
use crate::table::{BuiltTable, Run, TableBuilder};
use crate::{BatchDigest, DiskIdentity, RecordSeries, StoreConfig, StoreError};

/// The tables of consecutive records, built in memory. Only their location is not final.
pub struct TableBatch {
    builder: TableBuilder,
    /// Provides the ids and sizes of the tables.
    allocator: Allocator,
    tables: Vec<BuiltTable>,
}

impl TableBatch {
    /// `index` must differ between the batches of one load.
    pub fn new(config: StoreConfig, cluster: ClusterId, index: u64) -> Self {
        let superblock = Superblock::new(&config, derive_seed(cluster.0, index), 0);
        let mut allocator = superblock.build_allocator(&Manifest::default(), &config);
        Self {
            builder: TableBuilder::new(config, &mut allocator, true),
            allocator,
            tables: Vec::new(),
        }
    }

    /// Panics unless `key` is greater than the previous key.
    pub fn add_record(&mut self, key: &[u8], value: &[u8]) -> Result<(), StoreError> {
        assert!(self.builder.is_in_order(key), "key {key:?} is not greater than the previous key");
        if !self.builder.try_add_record(key, 0, Some(value)) {
            self.finish_table()?;
            self.builder.add_record(key, Some(value));
        }
        Ok(())
    }

    /// Adds the next `count` records of `series`, at a third of the cost of single ones. It checks the order
    /// of only some of them.
    pub fn add_series<const N: usize>(
        &mut self,
        mut series: impl RecordSeries<N>,
        mut count: usize,
    ) -> Result<(), StoreError> {
        while count > 0 {
            let record = series.generate_record();
            self.add_record(record.key(), record.value.as_slice())?;
            count -= 1 + self.builder.add_series(&mut series, count - 1);
        }
        Ok(())
    }

    /// Ends the last table, and returns the digest of all tables.
    pub fn compute_digest(&mut self) -> Result<BatchDigest, StoreError> {
        self.finish_table()?;
        let mut digest = BatchDigest::new(self.tables.iter().map(|built| &built.table));
        self.tables.iter().for_each(|built| digest.add_content(&built.table, &built.data));
        Ok(digest)
    }

    fn finish_table(&mut self) -> Result<(), StoreError> {
        if let Some(encoded) = self.builder.encode_table() {
            self.tables.push(self.builder.allocate_table(&mut self.allocator, encoded)?);
        }
        Ok(())
    }
}

/// Builds one table of the sorted `records`, so that a test can compare its size with the bound by
/// which a compaction fits it into a free range. Returns the size and the bound, in bytes.
pub fn measure_table<'a>(
    config: StoreConfig,
    is_oldest_run: bool,
    records: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
) -> Result<(u64, u64), StoreError> {
    let mut batch = TableBatch::new(config, ClusterId(0), 0);
    batch.builder = TableBuilder::new(config, &mut batch.allocator, is_oldest_run);
    let mut max_bytes = 0;
    // The oldest run omits a tombstone, so the previous bound still applies.
    for (key, value) in records.filter(|(_, value)| !is_oldest_run || value.is_some()) {
        max_bytes = batch.builder.compute_bytes_with(key, value);
        batch.builder.add_record(key, value);
    }
    batch.finish_table()?;
    Ok((batch.tables.first().map_or(0, |built| built.table.extent.length.into()), max_bytes))
}

/// Formats a device with sorted records, an empty log and applied position 0:0.
pub struct BulkLoader<'a> {
    device: &'a mut dyn BlockDevice,
    config: StoreConfig,
    superblock: Superblock,
    allocator: Allocator,
    last_batch: Option<TableBatch>,
    run: Run,
}

impl<'a> BulkLoader<'a> {
    /// `cluster` must differ from that of any earlier store on `device`. Each copy of the result
    /// belongs to the first member of `shard` that opens it.
    pub fn new(
        device: &'a mut dyn BlockDevice,
        config: StoreConfig,
        cluster: ClusterId,
        shard: ShardId,
    ) -> Self {
        let identity = Some(DiskIdentity { cluster, shard, member: None });
        let superblock = Superblock { identity, ..Superblock::new(&config, cluster.0, 0) };
        let allocator = superblock.build_allocator(&Manifest::default(), &config);
        Self { device, config, superblock, allocator, last_batch: None, run: Run::default() }
    }

    /// The keys of `batch` must be greater than those of all earlier batches.
    pub fn write_batch(&mut self, mut batch: TableBatch) -> Result<(), StoreError> {
        batch.finish_table()?;
        self.write_tables(batch.tables)
    }

    /// Like [`Self::write_batch`], and records in the batch's `digest` where its tables are.
    pub fn write_located_batch(
        &mut self,
        batch: TableBatch,
        digest: &mut BatchDigest,
    ) -> Result<(), StoreError> {
        let first_index = self.run.tables.len();
        self.write_batch(batch)?;
        digest.set_location(&self.run.tables[first_index..]);
        Ok(())
    }

    fn write_tables(&mut self, tables: Vec<BuiltTable>) -> Result<(), StoreError> {
        for BuiltTable { mut table, data, .. } in tables {
            let Extent { id, length, .. } = *table.extent;
            table.extent = self.allocator.allocate_table(id, length as usize)?;
            self.device.execute_command(IoCommand::Write {
                offset: table.extent.offset,
                data,
                fua: false,
            })?;
            self.run.tables.push(table);
        }
        Ok(())
    }

    /// Panics unless `key` is greater than the previous key. No batch may follow.
    pub fn add_record(&mut self, key: &[u8], value: &[u8]) -> Result<(), StoreError> {
        let cluster = ClusterId(self.superblock.ring.nonce);
        let batch =
            self.last_batch.get_or_insert_with(|| TableBatch::new(self.config, cluster, u64::MAX));
        batch.add_record(key, value)?;
        let tables = std::mem::take(&mut batch.tables);
        self.write_tables(tables)
    }

    /// Flushes the device and returns the bytes written.
    pub fn finish(mut self) -> Result<u64, StoreError> {
        self.last_batch.take().map_or(Ok(()), |batch| self.write_batch(batch))?;
        let runs = vec![Arc::new(std::mem::take(&mut self.run))];
        let manifest = Manifest { runs, ..Manifest::default() };
        let Self { device, config, superblock, mut allocator, .. } = self;
        let superblock = commit_manifest(device, config, &mut allocator, superblock, &manifest)?;
        Ok(allocator.used_bytes() - superblock.ring.size_bytes)
    }
}

/// Writes `manifest`, the superblock that names it and the copy of the identity, with a flush after
/// each. Returns that superblock.
pub(crate) fn commit_manifest(
    device: &mut dyn BlockDevice,
    config: StoreConfig,
    allocator: &mut Allocator,
    superblock: Superblock,
    manifest: &Manifest,
) -> Result<Superblock, StoreError> {
    let (extent, data) = manifest.encode(allocator)?;
    let superblock = Superblock { manifest: Some(extent.clone()), ..superblock };
    let copy_offset = superblock.ring.end_disk_offset();
    let copy = superblock.identity.map(|identity| (copy_offset, identity.encode_copy()));
    for (offset, data) in [(extent.offset, data), (0, superblock.encode())].into_iter().chain(copy)
    {
        write_padded(device, config, offset, data)?;
        device.execute_command(IoCommand::Flush)?;
    }
    Ok(superblock)
}

pub(crate) fn write_padded(
    device: &mut dyn BlockDevice,
    config: StoreConfig,
    offset: u64,
    data: Vec<u8>,
) -> Result<(), StoreError> {
    let data = pad_to_sectors(data, config.sector_bytes).into();
    device.execute_command(IoCommand::Write { offset, data, fua: false })?;
    Ok(())
}
