//! Sorted records with prefix compression: the format of data blocks, indexes and snapshot chunks.
//!
//! A record is three varints (shared key length, suffix length, value tag), the key suffix and the
//! value. Every `RESTART_INTERVAL`th record shares nothing, and the block ends with the `u32`
//! offsets of those records and their count. Decoding accepts arbitrary bytes.

use std::ops::Range;

use bytes::Bytes;

use crate::MalformedData;
use crate::encoding::{read_varints, write_value_tag, write_varint};
use crate::key::{compare_keys, count_shared_bytes};

const RESTART_INTERVAL: usize = 32;
const CACHE_LINE_BYTES: usize = 64;
const MALFORMED: MalformedData = MalformedData("block");

#[derive(Default)]
pub struct BlockBuilder {
    records: Vec<u8>,
    restarts: Vec<u32>,
    record_count: usize,
    last_key: Vec<u8>,
}

impl BlockBuilder {
    /// `key` must be greater than the previous key. A `value` of `None` is a tombstone.
    pub fn add_record(&mut self, key: &[u8], value: Option<&[u8]>) {
        let mut shared_length = 0;
        if self.record_count.is_multiple_of(RESTART_INTERVAL) {
            self.restarts.push(self.records.len() as u32);
        } else {
            shared_length = count_shared_bytes(&self.last_key, key);
        }
        let suffix = &key[shared_length..];
        write_varint(&mut self.records, shared_length);
        write_varint(&mut self.records, suffix.len());
        write_value_tag(&mut self.records, value);
        self.records.extend_from_slice(suffix);
        self.records.extend_from_slice(value.unwrap_or_default());
        self.last_key.truncate(shared_length);
        self.last_key.extend_from_slice(suffix);
        self.record_count += 1;
    }

    pub fn size_bytes(&self) -> usize {
        self.records.len()
    }

    /// The bytes that `finish_into` would append.
    pub fn encoded_bytes(&self) -> usize {
        self.records.len() + 4 * (self.restarts.len() + 1)
    }

    /// Still valid after `finish_into`.
    pub fn last_key(&self) -> &[u8] {
        &self.last_key
    }

    /// Appends the block to `output` and starts an empty one.
    pub fn finish_into(&mut self, output: &mut Vec<u8>) {
        output.append(&mut self.records);
        self.restarts.push(self.restarts.len() as u32);
        output.extend(self.restarts.drain(..).flat_map(u32::to_le_bytes));
        self.record_count = 0;
    }
}

/// The location of one record's parts within its block.
#[derive(Clone)]
struct Record {
    shared_length: usize,
    suffix: Range<usize>,
    has_value: bool,
    end: usize,
}

impl Record {
    #[inline(always)]
    fn decode(records: &[u8], offset: usize) -> Option<Self> {
        let mut input = records.get(offset..)?;
        let [shared_length, suffix_length, value_tag] = read_varints(&mut input)?;
        let start = records.len() - input.len();
        let suffix = start..start + suffix_length;
        let end = suffix.end + value_tag.saturating_sub(1);
        let record = Self { shared_length, suffix, has_value: value_tag > 0, end };
        (end <= records.len()).then_some(record)
    }

    fn value_range(&self) -> Option<Range<usize>> {
        self.has_value.then_some(self.suffix.end..self.end)
    }
}

/// Splits a block into its records and its restart offsets.
fn split_block(block: &[u8]) -> Option<(&[u8], &[[u8; 4]])> {
    let (rest, count) = block.split_last_chunk()?;
    let records_length = rest.len().checked_sub(4 * u32::from_le_bytes(*count) as usize)?;
    let (records, restarts) = rest.split_at(records_length);
    Some((records, restarts.as_chunks().0))
}

/// Loads `bytes` independently, so that their CPU cache misses overlap. The search that follows
/// would wait for them one at a time.
#[inline]
pub fn prefetch_bytes<'a>(bytes: impl Iterator<Item = &'a u8>) {
    std::hint::black_box(bytes.fold(0, |all, byte| all | byte));
}

/// Yields the first byte of each restart record.
fn iter_restart_bytes(block: &[u8]) -> impl Iterator<Item = &u8> {
    let (records, restarts) = split_block(block).unwrap_or_default();
    restarts.iter().filter_map(|restart| records.get(u32::from_le_bytes(*restart) as usize))
}

/// The records between two restarts.
struct Interval<'a> {
    records: &'a [u8],
    range: Range<usize>,
}

impl Interval<'_> {
    /// Yields one byte of each CPU cache line.
    fn iter_line_bytes(&self) -> impl Iterator<Item = &u8> {
        self.records.get(self.range.clone()).unwrap_or_default().iter().step_by(CACHE_LINE_BYTES)
    }
}

/// Returns the interval in which a scan for `target` starts.
fn find_interval<'a>(block: &'a [u8], target: &[u8]) -> Result<Interval<'a>, MalformedData> {
    let (records, mut restarts) = split_block(block).ok_or(MALFORMED)?;
    let mut range = 0..records.len();
    while !restarts.is_empty() {
        let middle = restarts.len() / 2;
        let restart = u32::from_le_bytes(restarts[middle]) as usize;
        let record = Record::decode(records, restart).ok_or(MALFORMED)?;
        if compare_keys(&records[record.suffix], target).is_gt() {
            (range.end, restarts) = (restart, &restarts[..middle]);
        } else {
            (range.start, restarts) = (restart, &restarts[middle + 1..]);
        }
    }
    Ok(Interval { records, range })
}

/// Finds the first record whose key is at least `target`, without building any key. The result's
/// key is `target[..shared_length]` followed by its suffix.
fn seek_record(block: &[u8], target: &[u8]) -> Result<Option<Record>, MalformedData> {
    prefetch_bytes(iter_restart_bytes(block));
    let interval = find_interval(block, target)?;
    prefetch_bytes(interval.iter_line_bytes());
    scan_interval(interval, target)
}

fn scan_interval(interval: Interval, target: &[u8]) -> Result<Option<Record>, MalformedData> {
    let (records, mut offset) = (interval.records, interval.range.start);
    // The previous key is below `target` and shares `matched_length` bytes with it. A record that
    // shares more with the previous key repeats the byte that made it smaller.
    let mut matched_length = 0;
    while offset < records.len() {
        let record = Record::decode(records, offset).ok_or(MALFORMED)?;
        if record.shared_length <= matched_length {
            let (suffix, rest) = (&records[record.suffix.clone()], &target[record.shared_length..]);
            let length = count_shared_bytes(suffix, rest);
            if suffix.get(length) >= rest.get(length) {
                return Ok(Some(record));
            }
            matched_length = record.shared_length + length;
        }
        offset = record.end;
    }
    Ok(None)
}

/// The first record at or after a target key.
pub struct Successor<'a> {
    pub is_exact: bool,
    pub value: Option<&'a [u8]>,
}

impl<'a> Successor<'a> {
    fn new(block: &'a [u8], target: &[u8], record: Record) -> Self {
        Self {
            value: record.value_range().map(|range| &block[range]),
            is_exact: block[record.suffix] == target[record.shared_length..],
        }
    }
}

pub fn find_successor<'a>(
    block: &'a [u8],
    target: &[u8],
) -> Result<Option<Successor<'a>>, MalformedData> {
    Ok(seek_record(block, target)?.map(|record| Successor::new(block, target, record)))
}

/// Like [`find_successor`] for each block and target, with the CPU cache misses of all blocks
/// overlapping. A malformed block gives `None`.
pub fn find_successors<'a>(targets: &[(&'a [u8], &[u8])]) -> Vec<Option<Successor<'a>>> {
    prefetch_bytes(targets.iter().filter_map(|(block, _)| block.last()));
    prefetch_bytes(targets.iter().flat_map(|(block, _)| iter_restart_bytes(block)));
    let intervals =
        Vec::from_iter(targets.iter().map(|(block, target)| find_interval(block, target).ok()));
    prefetch_bytes(intervals.iter().flatten().flat_map(Interval::iter_line_bytes));
    let successors = std::iter::zip(targets, intervals).map(|((block, target), interval)| {
        Some(Successor::new(block, target, scan_interval(interval?, target).ok()??))
    });
    successors.collect()
}

/// Always positioned on a record.
#[derive(Clone)]
pub struct BlockCursor {
    records: Bytes,
    record: Record,
    key: Vec<u8>,
}

impl BlockCursor {
    /// Returns `None` if every key is below `target`.
    pub fn seek(mut block: Bytes, target: &[u8]) -> Result<Option<Self>, MalformedData> {
        let Some(record) = seek_record(&block, target)? else { return Ok(None) };
        block.truncate(split_block(&block).ok_or(MALFORMED)?.0.len());
        let key = [&target[..record.shared_length], &block[record.suffix.clone()]].concat();
        Ok(Some(Self { records: block, record, key }))
    }

    pub fn key(&self) -> &[u8] {
        &self.key
    }

    pub fn value(&self) -> Option<&[u8]> {
        self.record.value_range().map(|range| &self.records[range])
    }

    /// Returns false, without moving, on the last record.
    #[inline]
    pub fn advance(&mut self) -> Result<bool, MalformedData> {
        if self.record.end == self.records.len() {
            return Ok(false);
        }
        self.record = Record::decode(&self.records, self.record.end)
            .filter(|record| record.shared_length <= self.key.len())
            .ok_or(MALFORMED)?;
        self.key.truncate(self.record.shared_length);
        self.key.extend_from_slice(&self.records[self.record.suffix.clone()]);
        Ok(true)
    }
}
