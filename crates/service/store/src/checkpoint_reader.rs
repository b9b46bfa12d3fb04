//! Reads the records of a disk's last checkpoint from any number of threads, and writes nothing.
//!
//! A running store may reuse the space of that checkpoint. Checksums are seeded with the id of their
//! extent, so a scan then fails with `Corrupt`, and never returns other records.

use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use flushline_device::{IoCommand, IoError};
use flushline_protocol::LogPosition;

use crate::io::IoQueue;
use crate::manifest::{Manifest, Superblock};
use crate::merge::{Merge, SEQUENTIAL_READ_AHEAD_COUNT};
use crate::volume::Volume;
use crate::{StoreError, StoreOutput};

pub struct CheckpointReader<F> {
    execute_read: F,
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
        Ok(Self { execute_read, sector_bytes, manifest })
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
        let Manifest { runs, dropped_blocks: skipped_blocks, .. } = &self.manifest;
        let merge = Merge {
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
            if key >= keys.end {
                return ControlFlow::Break(());
            }
            value.into_iter().for_each(|value| visit(key, value));
            ControlFlow::Continue(())
        };
        let mut next_key = keys.start.to_vec();
        while merge.visit_records(&mut volume, &mut next_key, &mut visit_record).is_err() {
            volume.cache.evict_blocks(0, u64::MAX);
            while let Some(output) = volume.io.poll_output() {
                let StoreOutput::Io(request) = output else { continue };
                let data = (self.execute_read)(request.command)?;
                let reports = volume.cache.handle_completion(&mut volume.io, request.id, &data);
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
