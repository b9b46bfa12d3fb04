//! The final scan as a merge of two sorted streams: the replica's records and the initial ones.
//!
//! Nearly all records are unchanged, so they are compared in their stored form, and only a record
//! that differs is decoded.

use std::cmp::Ordering;

use flushline_history::ScanEvent;
use flushline_namespace::key::is_xattrs_key;
use flushline_namespace::overflow::RecordJoiner;
use flushline_namespace::value::{MalformedRecord, decode_record, encode_record};
use flushline_protocol::{Lsn, NamespaceRecord, ShardId};

use crate::stored_records::EncodedRecords;
use crate::{Dataset, SECTION_RECORD_COUNT, Section};

/// Compares the records of one replica with consecutive sections of the initial namespace.
pub struct ScanDiff<'a> {
    later_pages: Box<dyn Iterator<Item = EncodedRecords> + Send + 'a>,
    initial_records: EncodedRecords,
    next_index: usize,
    record_count: u64,
    joiner: RecordJoiner,
}

impl<'a> ScanDiff<'a> {
    pub fn new(dataset: &'a Dataset, shard: ShardId) -> Self {
        let sections = dataset.list_sections(shard, SECTION_RECORD_COUNT);
        Self::from_pages(sections.flat_map(Section::into_pages))
    }

    pub fn for_section(section: &Section<'a>) -> Self {
        Self::from_pages(section.clone().into_pages())
    }

    fn from_pages(pages: impl Iterator<Item = EncodedRecords> + Send + 'a) -> Self {
        Self {
            later_pages: Box::new(pages),
            initial_records: EncodedRecords::default(),
            next_index: 0,
            record_count: 0,
            joiner: RecordJoiner::default(),
        }
    }

    /// Emits the differences up to the last of `records`.
    pub fn compare_page(&mut self, records: Vec<NamespaceRecord>, mut emit: impl FnMut(ScanEvent)) {
        let mut value = Vec::new();
        for record in records {
            value.clear();
            let key = encode_record(&record, &mut value);
            if !self.match_record(&key, &value, &mut emit) {
                emit(ScanEvent::Changed(record));
            }
        }
    }

    /// Emits the differences up to a stored record, whose key is in a table of the namespace.
    #[inline]
    pub fn compare_stored_record(
        &mut self,
        key: &[u8],
        value: &[u8],
        mut emit: impl FnMut(ScanEvent),
    ) -> Result<(), MalformedRecord> {
        if let Some(inode) = self.joiner.complete_record(Some((key, value)))? {
            emit(ScanEvent::Changed(inode));
            if is_xattrs_key(key) {
                return Ok(());
            }
        }
        // That also rejects an overflow record without an inode.
        if !self.match_record(key, value, &mut emit) {
            let record = decode_record(key, value)?.ok_or(MalformedRecord)?;
            self.joiner.add_record(record).into_iter().map(ScanEvent::Changed).for_each(emit);
        }
        Ok(())
    }

    /// Emits the remaining initial records as missing, and returns the number of compared records.
    pub fn emit_remainder(mut self, mut emit: impl FnMut(ScanEvent)) -> u64 {
        if let Ok(Some(inode)) = self.joiner.complete_record(None) {
            emit(ScanEvent::Changed(inode));
        }
        let record_count = self.record_count;
        self.match_record(&[u8::MAX], &[], &mut emit);
        record_count
    }

    /// Emits the remaining initial records as missing, then [`ScanEvent::Finished`].
    pub fn finish(self, applied: Lsn, mut emit: impl FnMut(ScanEvent)) {
        let record_count = self.emit_remainder(&mut emit);
        emit(ScanEvent::Finished { applied, record_count });
    }

    /// Emits the initial records below `key` as missing, and returns whether the next one equals the
    /// record. A record that is repeated or out of order never does, and is counted.
    #[inline]
    fn match_record(&mut self, key: &[u8], value: &[u8], emit: &mut impl FnMut(ScanEvent)) -> bool {
        self.record_count += 1;
        loop {
            let Some((initial_key, initial_value)) =
                self.initial_records.get_record(self.next_index)
            else {
                let Some(page) = self.later_pages.next() else { return false };
                (self.initial_records, self.next_index) = (page, 0);
                continue;
            };
            let ordering = initial_key.cmp(key);
            self.next_index += usize::from(ordering.is_le());
            if ordering != Ordering::Less {
                return ordering.is_eq() && initial_value == value;
            }
            let missing = decode_record(initial_key, initial_value).ok().flatten();
            emit(ScanEvent::Missing(missing.expect("an initial record decodes").to_key()));
        }
    }
}
