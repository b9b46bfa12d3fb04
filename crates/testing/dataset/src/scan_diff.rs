//! The final scan as a merge of two sorted streams: the replica's records and the initial ones.

use std::iter::Peekable;

use flushline_history::ScanEvent;
use flushline_protocol::{Inode, Lsn, NamespaceRecord, ShardId};

use crate::Dataset;

/// Compares the pages of one replica's final scan with the initial namespace.
pub struct ScanDiff<'a> {
    initial_records: Peekable<Box<dyn Iterator<Item = NamespaceRecord> + Send + 'a>>,
    record_count: u64,
}

impl<'a> ScanDiff<'a> {
    pub fn new(dataset: &'a Dataset, shard: ShardId) -> Self {
        let records: Box<dyn Iterator<Item = _> + Send> = Box::new(dataset.stream_records(shard));
        Self { initial_records: records.peekable(), record_count: 0 }
    }

    /// Emits the differences up to the last of `records`. A record that is repeated or out of order
    /// is emitted as changed, and is counted.
    pub fn compare_page(&mut self, records: Vec<NamespaceRecord>, mut emit: impl FnMut(ScanEvent)) {
        self.record_count += records.len() as u64;
        for record in records {
            if self.initial_records.next_if(|next| is_same_record(next, &record)).is_some() {
                continue;
            }
            let key = record.to_key();
            while let Some(missing) = self.initial_records.next_if(|next| next.to_key() < key) {
                emit(ScanEvent::Missing(missing.to_key()));
            }
            let initial_record = self.initial_records.next_if(|next| next.to_key() == key);
            if initial_record.as_ref() != Some(&record) {
                emit(ScanEvent::Changed(record));
            }
        }
    }

    /// Emits the initial records after the last page as missing, then [`ScanEvent::Finished`].
    pub fn finish(self, applied: Lsn, mut emit: impl FnMut(ScanEvent)) {
        self.initial_records.for_each(|record| emit(ScanEvent::Missing(record.to_key())));
        emit(ScanEvent::Finished { applied, record_count: self.record_count });
    }
}

/// Equivalent to `==`, which passes the dangling pointers of two empty symlink targets to `memcmp`.
/// With AVX-512, its masked loads from an unmapped page take longer than decoding the record.
fn is_same_record(left: &NamespaceRecord, right: &NamespaceRecord) -> bool {
    match (left, right) {
        (NamespaceRecord::Inode(left), NamespaceRecord::Inode(right))
            if left.symlink_target.is_empty() =>
        {
            let Inode { attributes, open_count, symlink_target, xattrs } = right;
            symlink_target.is_empty()
                && (attributes, open_count, xattrs)
                    == (&left.attributes, &left.open_count, &left.xattrs)
        }
        _ => left == right,
    }
}
