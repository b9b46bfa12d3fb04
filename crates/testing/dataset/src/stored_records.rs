//! Generates the stored form of files and entries, which are almost all records, without their owned types.

use std::convert::Infallible;

use flushline_namespace::key::Table;
use flushline_namespace::value::{pack_child, pack_inode_head};
use flushline_protocol::InodeId;
use flushline_protocol::codec::FixedBuffer;
use flushline_store::{PaddedRecord, RecordSeries, SUFFIX_PADDING_BYTES, StoreError, TableBatch};

use crate::attributes::FileRun;
use crate::dataset::Listing;
use crate::names::NameWriter;

/// A table and an inode id: the key of an inode, and the prefix of the keys of a directory's entries.
const ID_KEY_BYTES: usize = 9;

/// Receives stored records in key order.
pub(crate) trait RecordSink {
    type Error;

    fn add_record(&mut self, key: &[u8], value: &[u8]) -> Result<(), Self::Error>;

    fn add_series<const N: usize>(
        &mut self,
        mut series: impl RecordSeries<N>,
        count: usize,
    ) -> Result<(), Self::Error> {
        (0..count).try_for_each(|_| {
            let record = series.generate_record();
            self.add_record(record.key(), record.value.as_slice())
        })
    }
}

impl RecordSink for TableBatch {
    type Error = StoreError;

    fn add_record(&mut self, key: &[u8], value: &[u8]) -> Result<(), StoreError> {
        TableBatch::add_record(self, key, value)
    }

    fn add_series<const N: usize>(
        &mut self,
        series: impl RecordSeries<N>,
        count: usize,
    ) -> Result<(), StoreError> {
        TableBatch::add_series(self, series, count)
    }
}

/// Stored keys and values, in order.
#[derive(Default)]
pub(crate) struct EncodedRecords {
    data: Vec<u8>,
    /// For each record, the offsets in `data` of its key, of its value and of its end.
    offsets: Vec<[u32; 3]>,
}

impl EncodedRecords {
    pub fn with_capacity(record_count: usize) -> Self {
        Self {
            data: Vec::with_capacity(96 * record_count),
            offsets: Vec::with_capacity(record_count),
        }
    }

    #[inline]
    pub fn get_record(&self, index: usize) -> Option<(&[u8], &[u8])> {
        let [key, value, end] = *self.offsets.get(index)?;
        Some(self.data[key as usize..end as usize].split_at((value - key) as usize))
    }
}

impl RecordSink for EncodedRecords {
    type Error = Infallible;

    #[inline(always)]
    fn add_record(&mut self, key: &[u8], value: &[u8]) -> Result<(), Infallible> {
        let start = self.data.len() as u32;
        self.data.extend_from_slice(key);
        self.data.extend_from_slice(value);
        self.offsets.push([start, start + key.len() as u32, self.data.len() as u32]);
        Ok(())
    }
}

#[inline(always)]
fn write_id_key(table: Table, id: InodeId, output: &mut [u8]) {
    output[0] = table as u8;
    output[1..ID_KEY_BYTES].copy_from_slice(&id.0.to_be_bytes());
}

pub(crate) struct EntrySeries<'a> {
    parent: InodeId,
    listing: &'a Listing,
    index: u64,
    names: NameWriter<'a>,
    value: FixedBuffer<24>,
}

impl<'a> EntrySeries<'a> {
    /// Starts at entry `index` of `parent`. `key` is a reused buffer.
    pub fn new(parent: InodeId, listing: &'a Listing, index: u64, key: &'a mut Vec<u8>) -> Self {
        key.resize(ID_KEY_BYTES, 0);
        write_id_key(Table::Entry, parent, key);
        Self {
            parent,
            listing,
            index,
            names: listing.names.start_writer(index, key),
            value: FixedBuffer::default(),
        }
    }
}

impl RecordSeries<24> for EntrySeries<'_> {
    #[inline(always)]
    fn generate_record(&mut self) -> PaddedRecord<'_, 24> {
        self.value = pack_child(self.parent, self.listing.get_child(self.index));
        let (shared_length, key_length) = self.names.write_next_name();
        self.index += 1;
        PaddedRecord {
            padded_key: self.names.get_buffer(),
            key_length,
            shared_length,
            value: &self.value,
        }
    }
}

/// The values of the next inodes. Each takes a long chain of multiplications, and those of different inodes overlap
/// only in a short loop.
pub(crate) struct InodeBuffer {
    key: [u8; ID_KEY_BYTES + SUFFIX_PADDING_BYTES],
    values: [FixedBuffer<56>; 32],
}

impl Default for InodeBuffer {
    fn default() -> Self {
        Self { key: [0; _], values: [FixedBuffer::default(); _] }
    }
}

pub(crate) struct FileInodeSeries<'a> {
    files: FileRun,
    first_index: u64,
    index: u64,
    buffer: &'a mut InodeBuffer,
}

impl<'a> FileInodeSeries<'a> {
    /// Starts at file `index`, and is valid up to the end of `files`.
    pub fn new(files: FileRun, index: u64, buffer: &'a mut InodeBuffer) -> Self {
        Self { files, first_index: index, index, buffer }
    }

    #[inline(never)]
    fn fill_buffer(&mut self) {
        let files = self.files;
        for (value, index) in self.buffer.values.iter_mut().zip(self.index..files.count) {
            pack_inode_head(&files.get_attributes(index), value);
        }
    }
}

impl RecordSeries<56> for FileInodeSeries<'_> {
    #[inline(always)]
    fn generate_record(&mut self) -> PaddedRecord<'_, 56> {
        let value_index = (self.index - self.first_index) as usize % self.buffer.values.len();
        if value_index == 0 {
            self.fill_buffer();
        }
        let (id, InodeBuffer { key, values }) =
            (InodeId(self.files.first_id.0 + self.index), &mut *self.buffer);
        self.index += 1;
        write_id_key(Table::Inode, id, key);
        // An increment changes the lowest byte that is not zero afterwards, and those below it.
        let shared_length = ID_KEY_BYTES - 1 - id.0.trailing_zeros() as usize / 8;
        PaddedRecord {
            padded_key: key,
            key_length: ID_KEY_BYTES,
            shared_length,
            value: &values[value_index],
        }
    }
}
