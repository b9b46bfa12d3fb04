//! Reads the records of a disk's last checkpoint from any number of threads, and writes nothing.
//!
//! A running store may reuse the space of that checkpoint. Checksums are seeded with the id of their
//! extent, so a scan then fails with `Corrupt`, and never returns other records.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use bytes::Bytes;
use flushline_device::{IoCommand, IoCompletion, IoError};
use flushline_protocol::LogPosition;

use crate::io::IoQueue;
use crate::manifest::{Manifest, Superblock};
use crate::memtable::Visibility;
use crate::merge::{Merge, SEQUENTIAL_READ_AHEAD_COUNT};
use crate::table::Run;
use crate::volume::Volume;
use crate::{BatchDigest, StoreError, StoreOutput};

/// Says whether the range with an offset and a length has had no write since the bulk load.
type UnchangedTest = Box<dyn Fn(u64, u32) -> bool + Send + Sync>;

pub struct CheckpointReader<F> {
    execute_read: F,
    is_unchanged: Option<UnchangedTest>,
    sector_bytes: u32,
    manifest: Manifest,
}

impl<F: Fn(IoCommand) -> Result<Bytes, IoError>> CheckpointReader<F> {
    pub fn open(execute_read: F, sector_bytes: u32) -> Result<Self, StoreError> {
        let read_bytes = |offset, length: u32| {
            execute_read(IoCommand::Read { offset, length: length.next_multiple_of(sector_bytes) })
        };
        let manifest = match Superblock::decode(&read_bytes(0, sector_bytes)?)?.manifest {
            Some(extent) => Manifest::decode(&read_bytes(extent.offset, extent.length)?, &extent)?,
            None => Manifest::default(),
        };
        if !manifest.suspect_ranges.is_empty() {
            return Err(StoreError::Corrupt { structure: "record", offset: 0 });
        }
        Ok(Self { execute_read, is_unchanged: None, sector_bytes, manifest })
    }

    /// Lets [`Self::verify_batch`] omit the tables that are where the load wrote them, on unchanged sectors.
    pub fn with_unchanged_test(self, is_unchanged: UnchangedTest) -> Self {
        Self { is_unchanged: Some(is_unchanged), ..self }
    }

    /// The last entry that the records include.
    pub fn position(&self) -> LogPosition {
        self.manifest.checkpoint
    }

    /// Visits the records in `keys` in order.
    pub fn scan_range(
        &self,
        keys: Range<&[u8]>,
        mut visit: impl FnMut(&[u8], &[u8]),
    ) -> Result<(), StoreError> {
        self.scan_runs(&self.manifest.runs, keys, |key, value| {
            value.into_iter().for_each(|value| visit(key, value))
        })
    }

    /// Whether the oldest run holds exactly the batch with the digest `expected` in `keys`. If so,
    /// every byte of those tables has been read, or is known to be unchanged.
    pub fn verify_batch(
        &self,
        keys: Range<&[u8]>,
        expected: BatchDigest,
    ) -> Result<bool, StoreError> {
        let Manifest { runs, dropped_blocks, .. } = &self.manifest;
        let Some(run) = runs.last().filter(|run| *run.start_key <= *keys.start) else {
            return Ok(false);
        };
        let tables = run.find_tables(keys.start);
        let tables = &tables[..tables.len() - run.find_tables(keys.end).len()];
        let mut digest = BatchDigest::new(tables);
        let is_fragmented = tables.iter().any(|table| !table.extent.fragments.is_empty());
        if digest.layout != expected.layout || is_fragmented || !dropped_blocks.is_empty() {
            return Ok(false);
        }
        let ranges = tables.iter().map(|table| {
            (table.extent.offset, table.extent.length.next_multiple_of(self.sector_bytes))
        });
        digest.set_location(tables);
        if let Some(is_unchanged) = &self.is_unchanged
            && digest.location == expected.location
            && ranges.clone().all(|(offset, length)| is_unchanged(offset, length))
        {
            return Ok(true);
        }
        for (table, (offset, length)) in tables.iter().zip(ranges) {
            digest.add_content(table, &(self.execute_read)(IoCommand::Read { offset, length })?);
        }
        Ok(digest.content == expected.content)
    }

    /// Visits in order what the newer runs change in `keys`. A value of `None` deletes the record.
    pub fn scan_changes(
        &self,
        keys: Range<&[u8]>,
        visit: impl FnMut(&[u8], Option<&[u8]>),
    ) -> Result<(), StoreError> {
        let runs = &self.manifest.runs;
        self.scan_runs(&runs[..runs.len().saturating_sub(1)], keys, visit)
    }

    fn scan_runs(
        &self,
        runs: &[Arc<Run>],
        keys: Range<&[u8]>,
        mut visit: impl FnMut(&[u8], Option<&[u8]>),
    ) -> Result<(), StoreError> {
        let skipped_blocks = &self.manifest.dropped_blocks;
        let merge = Merge {
            visibility: Visibility::Saved,
            memtables: Vec::new(),
            runs,
            skipped_blocks,
            read_ahead_count: SEQUENTIAL_READ_AHEAD_COUNT,
        };
        let mut volume = Volume {
            io: IoQueue::new(self.sector_bytes),
            cache: Default::default(),
            allocator: Default::default(),
        };
        let mut visit_record = |key: &[u8], value: Option<&[u8]>| {
            visit(key, value);
            ControlFlow::Continue(())
        };
        let mut next_key = keys.start.to_vec();
        while merge
            .visit_range(&mut volume, &mut next_key, Some(keys.end), &mut visit_record)
            .is_err()
        {
            volume.cache.evict_blocks(0, u64::MAX);
            while let Some(output) = volume.io.poll_output() {
                let StoreOutput::Io(request) = output else { continue };
                let completion =
                    IoCompletion { id: request.id, result: (self.execute_read)(request.command) };
                let Some(IoCompletion { id, result }) = volume.io.join_completion(completion)
                else {
                    continue;
                };
                let reports = volume.cache.handle_completion(&mut volume.io, id, &result?);
                if let Some(report) =
                    reports.iter().find(|report| !skipped_blocks.contains(&report.id()))
                {
                    return Err(StoreError::Corrupt {
                        structure: "table",
                        offset: report.extent.offset,
                    });
                }
            }
            volume.io.take_error().map_or(Ok(()), Err)?;
        }
        Ok(())
    }
}
