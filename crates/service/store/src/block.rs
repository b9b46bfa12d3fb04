//! Sorted records with prefix compression: the format of data blocks, indexes and snapshot chunks.
//!
//! A record is three varints (shared key length, suffix length, value tag), the key suffix and the
//! value. Every `RESTART_INTERVAL`th record is a restart, which shares nothing. The block ends with
//! a [`Footer`] that describes the restarts. Decoding accepts arbitrary bytes.

use std::ops::Range;

use bytes::Bytes;

use crate::cpu_cache::{LINE_BYTES, prefetch_bytes, prefetch_line};
use crate::encoding::{read_varints, write_varints};
use crate::key::{compare_keys, count_shared_bytes};
use crate::{MalformedData, RecordSeries};

pub const RESTART_INTERVAL: usize = 16;
const MAX_PREFIX_BYTES: usize = u8::MAX as usize;
/// A restart's offset and head.
pub const RESTART_BYTES: usize = 8;
/// The length of the prefix and the restart count.
const TRAILER_BYTES: usize = 5;
const TYPICAL_FOOTER_BYTES: usize = 3 * LINE_BYTES;
const MALFORMED: MalformedData = MalformedData("block");

#[derive(Default)]
pub struct BlockBuilder {
    records: Vec<u8>,
    restarts: Vec<u32>,
    /// See [`Footer::prefix`].
    prefix: Vec<u8>,
    record_count: usize,
    last_key: Vec<u8>,
    /// For [`Self::add_series`].
    series_buffer: Vec<u8>,
}

impl BlockBuilder {
    /// `key` must be greater than the previous key. A `value` of `None` is a tombstone.
    pub fn add_record(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.add_compared_record(key, self.compare_with_last_key(key, 0), value);
    }

    /// Returns the length that `key` shares with the previous key, which must be at least `min_length`.
    #[inline(always)]
    pub fn compare_with_last_key(&self, key: &[u8], min_length: usize) -> usize {
        if min_length == 0 {
            return count_shared_bytes(&self.last_key, key);
        }
        let max_length = key.len().min(self.last_key.len());
        (min_length..max_length)
            .find(|&index| key[index] != self.last_key[index])
            .unwrap_or(max_length)
    }

    /// Like [`Self::add_record`], with the result of [`Self::compare_with_last_key`].
    #[inline(always)]
    pub fn add_compared_record(
        &mut self,
        key: &[u8],
        mut shared_length: usize,
        value: Option<&[u8]>,
    ) {
        if self.record_count.is_multiple_of(RESTART_INTERVAL) {
            self.add_restart(key);
            shared_length = 0;
        }
        let (suffix, value_tag) = (&key[shared_length..], value.map_or(0, |value| value.len() + 1));
        write_varints(&mut self.records, [shared_length, suffix.len(), value_tag]);
        self.records.extend_from_slice(suffix);
        self.records.extend_from_slice(value.unwrap_or_default());
        self.last_key.truncate(shared_length);
        self.last_key.extend_from_slice(suffix);
        self.record_count += 1;
    }

    /// Adds up to `max_count` records of `series`, whose previous record must be the last added one. Stops before a
    /// restart, and once the block has `max_bytes`. Returns their number.
    #[inline(always)]
    pub fn add_series<const N: usize>(
        &mut self,
        series: &mut impl RecordSeries<N>,
        max_count: usize,
        max_bytes: usize,
    ) -> usize {
        let max_count =
            max_count.min(self.record_count.next_multiple_of(RESTART_INTERVAL) - self.record_count);
        if max_count == 0 {
            return 0;
        }
        let free_bytes = max_bytes.saturating_sub(self.records.len());
        let (mut count, mut length) = (0, 0);
        loop {
            let record = series.generate_record();
            (count, length) = (count + 1, record.encode_at(&mut self.series_buffer, length));
            if count == max_count || length >= free_bytes {
                record.key().clone_into(&mut self.last_key);
                self.records.extend_from_slice(&self.series_buffer[..length]);
                self.record_count += count;
                return count;
            }
        }
    }

    fn add_restart(&mut self, key: &[u8]) {
        if self.restarts.is_empty() {
            key.clone_into(&mut self.prefix);
        }
        self.prefix.truncate(count_shared_bytes(&self.prefix, key).min(MAX_PREFIX_BYTES));
        self.restarts.push(self.records.len() as u32);
    }

    pub fn size_bytes(&self) -> usize {
        self.records.len()
    }

    /// An upper bound of what `finish_into` would append if `key` were added, without that record.
    #[inline]
    pub fn compute_encoded_bytes(&self, key: &[u8]) -> usize {
        let prefix_length = if self.restarts.is_empty() { key.len() } else { self.prefix.len() };
        self.records.len()
            + RESTART_BYTES * self.restarts.len()
            + prefix_length.min(MAX_PREFIX_BYTES)
            + TRAILER_BYTES
    }

    /// Still valid after `finish_into`.
    pub fn last_key(&self) -> &[u8] {
        &self.last_key
    }

    /// Appends the block to `output` and starts an empty one.
    pub fn finish_into(&mut self, output: &mut Vec<u8>) {
        let get_key = |offset: &u32| {
            decode_restart_key(&self.records, *offset as usize).expect("add_record wrote it")
        };
        let prefix = &self.prefix;
        let heads = self.restarts.iter().map(|offset| to_head(&get_key(offset)[prefix.len()..]));
        output.extend_from_slice(&self.records);
        output.extend(self.restarts.iter().copied().chain(heads).flat_map(u32::to_le_bytes));
        output.extend_from_slice(prefix);
        output.push(prefix.len() as u8);
        output.extend((self.restarts.len() as u32).to_le_bytes());
        self.records.clear();
        self.restarts.clear();
        self.record_count = 0;
    }
}

/// Returns the first four bytes, padded with zeros, as an integer with the same order.
#[inline]
fn to_head(bytes: &[u8]) -> u32 {
    u32::from_be_bytes(std::array::from_fn(|index| bytes.get(index).copied().unwrap_or(0)))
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

#[inline]
fn decode_restart_key(records: &[u8], offset: usize) -> Option<&[u8]> {
    Some(&records[Record::decode(records, offset)?.suffix])
}

/// Usually locates a key's restart without reading any record, each of which is a CPU cache miss.
struct Footer<'a> {
    offsets: &'a [[u8; 4]],
    /// For each restart, the four bytes of its key that follow `prefix`.
    heads: &'a [[u8; 4]],
    /// Common to the keys of all restarts.
    prefix: &'a [u8],
}

/// Splits a block into its records and its footer.
#[inline]
fn split_block(block: &[u8]) -> Option<(&[u8], Footer<'_>)> {
    let (mut records, &[prefix_length, count @ ..]) = block.split_last_chunk::<TRAILER_BYTES>()?;
    let mut take_last = |length: usize| records.split_off(records.len().checked_sub(length)?..);
    let prefix = take_last(prefix_length.into())?;
    let heads = take_last(4 * u32::from_le_bytes(count) as usize)?.as_chunks().0;
    let offsets = take_last(4 * heads.len())?.as_chunks().0;
    Some((records, Footer { offsets, heads, prefix }))
}

/// Finds the first record whose key is at least `target`, without building any key. Each step
/// prefetches what the next one reads, so a caller can interleave the steps of many searches.
pub struct BlockSearch<'a, 'k> {
    records: &'a [u8],
    offsets: &'a [[u8; 4]],
    target: &'k [u8],
    /// Earlier restarts are at most `target`, and later ones are above it.
    undecided_restarts: Range<usize>,
}

impl<'a, 'k> BlockSearch<'a, 'k> {
    #[inline]
    pub fn prefetch_footer(block: &[u8]) {
        prefetch_bytes(&block[block.len().saturating_sub(TYPICAL_FOOTER_BYTES)..]);
    }

    #[inline]
    pub fn new(block: &'a [u8], target: &'k [u8]) -> Result<Self, MalformedData> {
        let (records, Footer { offsets, heads, prefix }) = split_block(block).ok_or(MALFORMED)?;
        let length = count_shared_bytes(prefix, target);
        let undecided_restarts = if length == prefix.len() {
            let head = to_head(&target[length..]);
            heads.partition_point(|other| u32::from_le_bytes(*other) < head)
                ..heads.partition_point(|other| u32::from_le_bytes(*other) <= head)
        } else if target.get(length) < prefix.get(length) {
            0..0
        } else {
            heads.len()..heads.len()
        };
        let search = Self { records, offsets, target, undecided_restarts };
        let restarts = search.undecided_restarts.clone();
        restarts.filter_map(|index| records.get(search.get_offset(index))).for_each(prefetch_line);
        Ok(search)
    }

    #[inline]
    fn get_offset(&self, restart_index: usize) -> usize {
        let offset = self.offsets.get(restart_index);
        offset.map_or(self.records.len(), |offset| u32::from_le_bytes(*offset) as usize)
    }

    /// Returns the records from the last restart that is known to be at most `target` to the next.
    #[inline]
    fn get_interval(&self) -> Range<usize> {
        let index = self.undecided_restarts.start;
        index.checked_sub(1).map_or(0, |index| self.get_offset(index))..self.get_offset(index)
    }

    #[inline]
    pub fn select_interval(&mut self) -> Result<(), MalformedData> {
        while !self.undecided_restarts.is_empty() {
            let middle = self.undecided_restarts.start.midpoint(self.undecided_restarts.end);
            let key = decode_restart_key(self.records, self.get_offset(middle)).ok_or(MALFORMED)?;
            if compare_keys(key, self.target).is_gt() {
                self.undecided_restarts.end = middle;
            } else {
                self.undecided_restarts.start = middle + 1;
            }
        }
        prefetch_bytes(self.records.get(self.get_interval()).ok_or(MALFORMED)?);
        Ok(())
    }

    /// The result's key is `target[..shared_length]` followed by its suffix.
    #[inline]
    fn scan_interval(&self) -> Result<Option<Record>, MalformedData> {
        let (records, mut offset) = (self.records, self.get_interval().start);
        while offset != records.len() {
            let record = Record::decode(records, offset).ok_or(MALFORMED)?;
            let suffix = &records[record.suffix.clone()];
            let rest = self.target.get(record.shared_length..).ok_or(MALFORMED)?;
            let length = count_shared_bytes(suffix, rest);
            if suffix.get(length) >= rest.get(length) {
                return Ok(Some(record));
            }
            let target_rank = compute_rank(record.shared_length + length, rest[length]);
            offset = skip_records(records, record.end, target_rank);
        }
        Ok(None)
    }

    #[inline]
    pub fn find_successor(&self) -> Result<Option<Successor<'a>>, MalformedData> {
        Ok(self.scan_interval()?.map(|record| Successor {
            value: record.value_range().map(|range| &self.records[range]),
            is_exact: self.records[record.suffix] == self.target[record.shared_length..],
        }))
    }
}

/// Orders the keys above some key by their first difference from it: a later or smaller differing
/// byte gives a smaller key.
#[inline(always)]
fn compute_rank(shared_length: usize, next_byte: u8) -> i64 {
    i64::from(next_byte) - ((shared_length as i64) << 8)
}

/// Returns the offset of the first record from `offset` on whose rank is at least `target_rank`.
/// The target has the same rank relative to every skipped key, so all of those are below it.
#[inline(always)]
fn skip_records(records: &[u8], mut offset: usize, target_rank: i64) -> usize {
    while let Some(record) = Record::decode(records, offset)
        && let Some(&next_byte) = records.get(record.suffix.start)
        && compute_rank(record.shared_length, next_byte) < target_rank
    {
        offset = record.end;
    }
    offset
}

/// The first record at or after a target key.
pub struct Successor<'a> {
    pub is_exact: bool,
    pub value: Option<&'a [u8]>,
}

pub fn find_successor<'a>(
    block: &'a [u8],
    target: &[u8],
) -> Result<Option<Successor<'a>>, MalformedData> {
    BlockSearch::prefetch_footer(block);
    let mut search = BlockSearch::new(block, target)?;
    search.select_interval()?;
    search.find_successor()
}

/// Calls `visit` for each record with the offset of its restart, and the number of records between the two.
pub fn visit_locations(
    block: &[u8],
    mut visit: impl FnMut(usize, usize),
) -> Result<(), MalformedData> {
    let records = split_block(block).ok_or(MALFORMED)?.0;
    let (mut offset, mut restart_offset, mut skipped_count) = (0, 0, 0);
    while offset < records.len() {
        let record = Record::decode(records, offset).ok_or(MALFORMED)?;
        if record.shared_length == 0 {
            (restart_offset, skipped_count) = (offset, 0);
        } else if skipped_count == RESTART_INTERVAL {
            return Err(MALFORMED);
        }
        visit(restart_offset, skipped_count);
        (offset, skipped_count) = (record.end, skipped_count + 1);
    }
    Ok(())
}

/// Returns the value of the record at a location from [`visit_locations`], if it has `key`. `records` start
/// at the restart.
#[inline(always)]
pub fn match_record<'a>(
    records: &'a [u8],
    skipped_count: usize,
    key: &[u8],
) -> Option<Option<&'a [u8]>> {
    let mut record = Record::decode(records, 0)?;
    // What `key` shares with the key of `record`.
    let mut length = count_shared_bytes(&records[record.suffix.clone()], key);
    for _ in 0..skipped_count {
        record = Record::decode(records, record.end)?;
        if record.shared_length < length {
            return None;
        }
        if (record.shared_length == length) & (records.get(record.suffix.start) == key.get(length))
        {
            length += count_shared_bytes(&records[record.suffix.clone()], &key[length..]);
        }
    }
    let is_match = length == key.len() && length == record.shared_length + record.suffix.len();
    is_match.then(|| record.value_range().map(|range| &records[range]))
}

/// Always positioned on a record.
#[derive(Clone)]
pub struct BlockCursor {
    records: Bytes,
    record: Record,
    /// Valid only if `record` shares a part of its key.
    key: Vec<u8>,
}

impl BlockCursor {
    /// Returns `None` if every key is below `target`.
    pub fn seek(mut block: Bytes, target: &[u8]) -> Result<Option<Self>, MalformedData> {
        let mut search = BlockSearch::new(&block, target)?;
        search.select_interval()?;
        let Some(record) = search.scan_interval()? else { return Ok(None) };
        block.truncate(search.records.len());
        let key = match record.shared_length {
            0 => Vec::new(),
            length => [&target[..length], &block[record.suffix.clone()]].concat(),
        };
        Ok(Some(Self { records: block, record, key }))
    }

    #[inline(always)]
    pub fn key(&self) -> &[u8] {
        if self.record.shared_length == 0 {
            &self.records[self.record.suffix.clone()]
        } else {
            &self.key
        }
    }

    #[inline(always)]
    pub fn value(&self) -> Option<&[u8]> {
        self.record.value_range().map(|range| &self.records[range])
    }

    /// Returns false, without moving, on the last record.
    #[inline(always)]
    pub fn advance(&mut self) -> Result<bool, MalformedData> {
        let next = self.decode_next_record()?;
        Ok(next.map(|next| self.move_to(next)).is_some())
    }

    /// Like [`Self::advance`], and returns the length that the new key shares with the previous one.
    #[inline(always)]
    pub fn advance_and_compare(&mut self) -> Result<Option<usize>, MalformedData> {
        let Some(next) = self.decode_next_record()? else { return Ok(None) };
        let shared_length = match next.shared_length {
            0 => count_shared_bytes(self.key(), &self.records[next.suffix.clone()]),
            length => length,
        };
        self.move_to(next);
        Ok(Some(shared_length))
    }

    #[inline(always)]
    fn decode_next_record(&self) -> Result<Option<Record>, MalformedData> {
        if self.record.end == self.records.len() {
            return Ok(None);
        }
        let key_length =
            self.record.shared_length + (self.record.suffix.end - self.record.suffix.start);
        let next = Record::decode(&self.records, self.record.end);
        next.filter(|next| next.shared_length <= key_length).map(Some).ok_or(MALFORMED)
    }

    #[inline(always)]
    fn move_to(&mut self, next: Record) {
        if next.shared_length > 0 {
            if self.record.shared_length == 0 {
                self.records[self.record.suffix.clone()].clone_into(&mut self.key);
            }
            self.key.truncate(next.shared_length);
            self.key.extend_from_slice(&self.records[next.suffix.clone()]);
        }
        self.record = next;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use flushline_random::Random;

    use super::*;

    #[test]
    fn searches_match_a_sorted_set() {
        let mut random = Random::new(1);
        let mut draw_index = |bound: usize| random.next_u64() as usize % bound;
        for _ in 0..300 {
            // Few byte values give equal heads, and keys that differ only in trailing zeros.
            let (prefix_length, key_count) = ([0, 3, 300][draw_index(3)], draw_index(200));
            let mut draw_key = |prefix_length: usize| {
                let suffix = (0..draw_index(9)).map(|_| [0, 0, 1, 255][draw_index(4)]);
                Vec::from_iter(std::iter::repeat_n(1, prefix_length).chain(suffix))
            };
            let keys = BTreeSet::from_iter((0..key_count).map(|_| draw_key(prefix_length)));
            let (mut builder, mut block) = (BlockBuilder::default(), Vec::new());
            keys.iter().for_each(|key| builder.add_record(key, Some(key)));
            builder.finish_into(&mut block);

            let targets = (0..100).map(|index| draw_key(prefix_length.saturating_sub(index % 3)));
            for target in targets.chain(keys.clone()) {
                let found = find_successor(&block, &target).unwrap();
                let expected = keys.range(target.clone()..).next();
                assert_eq!(
                    found.map(|found| (found.value, found.is_exact)),
                    expected.map(|key| (Some(&key[..]), *key == target))
                );
            }
        }
    }
}
