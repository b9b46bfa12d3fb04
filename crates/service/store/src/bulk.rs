//! Writes a new store from sorted records, with the memory of one table.

use std::sync::Arc;

use flushline_device::{BlockDevice, IoCommand};

use crate::manifest::{Manifest, Superblock};
use crate::space::Allocator;
use crate::table::{Run, TableBuilder};
use crate::{StoreConfig, StoreError};

/// Formats a device with sorted records, an empty log and applied position 0:0.
pub struct BulkLoader<'a> {
    device: &'a mut dyn BlockDevice,
    sector_bytes: usize,
    superblock: Superblock,
    allocator: Allocator,
    builder: TableBuilder,
    run: Run,
}

impl<'a> BulkLoader<'a> {
    /// `nonce` must differ from that of any earlier store on `device`.
    pub fn new(device: &'a mut dyn BlockDevice, config: StoreConfig, nonce: u64) -> Self {
        let superblock = Superblock::new(&config, nonce, 0);
        let mut allocator = superblock.build_allocator(&Manifest::default(), &config);
        let builder = TableBuilder::new(config, &mut allocator, true);
        let sector_bytes = config.sector_bytes as usize;
        Self { device, sector_bytes, superblock, allocator, builder, run: Run::default() }
    }

    /// Panics unless `key` is greater than the previous key.
    pub fn add_record(&mut self, key: &[u8], value: &[u8]) -> Result<(), StoreError> {
        assert!(self.builder.is_in_order(key), "key {key:?} is not greater than the previous key");
        if self.builder.is_full_for(key, Some(value)) {
            self.write_table()?;
        }
        self.builder.add_record(key, Some(value));
        Ok(())
    }

    /// Flushes the device and returns the bytes written.
    pub fn finish(mut self) -> Result<u64, StoreError> {
        self.write_table()?;
        let runs = vec![Arc::new(std::mem::take(&mut self.run))];
        let manifest = Manifest { runs, ..Manifest::default() };
        let (extent, data) = manifest.encode(&mut self.allocator)?;
        self.write_padded(extent.offset, data)?;
        self.device.execute_command(IoCommand::Flush)?;
        self.superblock.manifest = Some(extent);
        self.write_padded(0, self.superblock.encode())?;
        self.device.execute_command(IoCommand::Flush)?;
        Ok(self.allocator.used_bytes() - self.superblock.ring.size_bytes)
    }

    fn write_table(&mut self) -> Result<(), StoreError> {
        if let Some(built) = self.builder.finish_table(&mut self.allocator)? {
            self.write_padded(built.table.extent.offset, built.data)?;
            self.run.tables.push(built.table);
        }
        Ok(())
    }

    fn write_padded(&mut self, offset: u64, mut data: Vec<u8>) -> Result<(), StoreError> {
        data.resize(data.len().next_multiple_of(self.sector_bytes), 0);
        self.device.execute_command(IoCommand::Write { offset, data: data.into(), fua: false })?;
        Ok(())
    }
}
