//! Divides the records of a shard into sections, which threads load or verify independently.

use std::iter::{Peekable, from_fn};
use std::ops::Range;

use flushline_history::InitialNamespace;
use flushline_namespace::key::{Key, Table};
use flushline_namespace::value::encode_record;
use flushline_protocol::{InodeId, NamespaceRecord, RecordKey, ShardId};

use crate::Dataset;
use crate::attributes::FileRun;
use crate::stored_records::{EncodedRecords, EntrySeries, FileInodeSeries, RecordSink};

/// About 8 MB on disk: four tables, so that few of them are partly filled.
pub const SECTION_RECORD_COUNT: u64 = 1 << 18;
/// A page stays in the CPU cache from its generation until its comparison.
const PAGE_RECORD_COUNT: u64 = 512;
const IS_DIRECTORY: &str = "the tree contains its own numbers";

/// A numbered series of records with consecutive keys.
#[derive(Clone, Copy)]
enum Series {
    Entries(InodeId),
    DirectoryInodes,
    FileInodes(FileRun),
    Parents,
}

type Span = (Series, Range<u64>);

/// A key range of one shard, with its initial records.
#[derive(Clone)]
pub struct Section<'a> {
    pub(crate) dataset: &'a Dataset,
    pub(crate) shard: ShardId,
    spans: Vec<Span>,
    /// The last key of the previous section.
    pub after: Option<RecordKey>,
    /// `None` in the last section, which extends to the end of the namespace.
    pub last: Option<RecordKey>,
}

impl Dataset {
    /// Streams the records of `shard` in [`RecordKey`] order.
    pub fn stream_records(&self, shard: ShardId) -> impl Iterator<Item = NamespaceRecord> + Send {
        self.list_sections(shard, 1024).flat_map(|section| {
            let mut records = Vec::new();
            section.visit_records(|record| records.push(record));
            records
        })
    }

    /// Lists at least one section. Together they cover every namespace key of `shard`, in order.
    pub fn list_sections(
        &self,
        shard: ShardId,
        max_record_count: u64,
    ) -> impl Iterator<Item = Section<'_>> + Send {
        let directories = 0..self.count_directories(shard);
        let entries = directories.clone().map(move |index| {
            let id = self.get_directory_id(shard, index);
            (Series::Entries(id), 0..self.count_entries(id))
        });
        let files = (0..self.leaves_per_shard()).map(move |leaf_index| {
            let files = self.get_file_run(shard, leaf_index);
            (Series::FileInodes(files), 0..files.count)
        });
        let spans = entries
            .chain([(Series::DirectoryInodes, directories.clone())])
            .chain(files)
            .chain([(Series::Parents, directories)]);
        let mut spans = spans.filter(|(_, indexes)| !indexes.is_empty()).peekable();
        let mut next_after = Some(None);
        from_fn(move || {
            let mut section = Section {
                dataset: self,
                shard,
                after: next_after.take()?,
                spans: take_spans(&mut spans, max_record_count),
                last: None,
            };
            if let Some((series, indexes)) = spans.peek().and(section.spans.last()) {
                section.visit_span(*series, indexes.end - 1..indexes.end, |record| {
                    next_after = Some(Some(record.to_key()))
                });
                section.last = next_after.clone().flatten();
            }
            Some(section)
        })
    }
}

/// Removes the first `max_record_count` records from `spans`.
fn take_spans(
    spans: &mut Peekable<impl Iterator<Item = Span>>,
    max_record_count: u64,
) -> Vec<Span> {
    let (mut taken_spans, mut free_count) = (Vec::new(), max_record_count);
    while free_count > 0
        && let Some((series, indexes)) = spans.peek_mut()
    {
        let count = free_count.min(indexes.end - indexes.start);
        taken_spans.push((*series, indexes.start..indexes.start + count));
        (indexes.start, free_count) = (indexes.start + count, free_count - count);
        spans.next_if(|(_, indexes)| indexes.is_empty());
    }
    taken_spans
}

impl<'a> Section<'a> {
    pub fn get_key_range(&self) -> Range<Key> {
        let get_bound = |key: &Option<RecordKey>, table| {
            key.as_ref().map_or(Key::new(table), Key::after_record)
        };
        get_bound(&self.after, Table::Entry)..get_bound(&self.last, Table::NextNumber)
    }

    /// Yields the records in order, a few at a time.
    pub(crate) fn into_pages(mut self) -> impl Iterator<Item = EncodedRecords> + Send + 'a {
        let mut spans = std::mem::take(&mut self.spans).into_iter().peekable();
        from_fn(move || {
            spans.peek()?;
            self.spans = take_spans(&mut spans, PAGE_RECORD_COUNT);
            Some(self.encode_records())
        })
    }

    pub(crate) fn count_records(&self) -> u64 {
        self.spans.iter().map(|(_, indexes)| indexes.end - indexes.start).sum()
    }

    fn encode_records(&self) -> EncodedRecords {
        let mut records = EncodedRecords::with_capacity(self.count_records() as usize);
        let Ok(()) = self.write_stored_records(&mut records);
        records
    }

    pub(crate) fn write_stored_records<S: RecordSink>(&self, sink: &mut S) -> Result<(), S::Error> {
        let (mut entry_key, mut inodes, mut value) = (Vec::new(), Default::default(), Vec::new());
        for (series, indexes) in self.spans.iter().cloned() {
            let (index, count) = (indexes.start, (indexes.end - indexes.start) as usize);
            match series {
                Series::Entries(parent) => {
                    let listing = self.dataset.get_listing(parent).expect(IS_DIRECTORY);
                    sink.add_series(
                        EntrySeries::new(parent, &listing, index, &mut entry_key),
                        count,
                    )?;
                }
                Series::FileInodes(files) => {
                    sink.add_series(FileInodeSeries::new(files, index, &mut inodes), count)?;
                }
                Series::DirectoryInodes | Series::Parents => {
                    let mut result = Ok(());
                    self.visit_span(series, indexes, |record| {
                        value.clear();
                        let key = encode_record(&record, &mut value);
                        if result.is_ok() {
                            result = sink.add_record(&key, &value);
                        }
                    });
                    result?;
                }
            }
        }
        Ok(())
    }

    fn visit_records(&self, mut visit: impl FnMut(NamespaceRecord)) {
        for (series, indexes) in &self.spans {
            self.visit_span(*series, indexes.clone(), &mut visit);
        }
    }

    fn visit_span(&self, series: Series, indexes: Range<u64>, visit: impl FnMut(NamespaceRecord)) {
        let dataset = self.dataset;
        let directories = indexes.clone().map(|index| dataset.get_directory_id(self.shard, index));
        match series {
            Series::Entries(parent) => {
                let listing = dataset.get_listing(parent).expect(IS_DIRECTORY);
                indexes
                    .map(|index| NamespaceRecord::Entry { parent, entry: listing.get_entry(index) })
                    .for_each(visit);
            }
            Series::DirectoryInodes => directories
                .map(|id| NamespaceRecord::Inode(dataset.get_inode(id).expect(IS_DIRECTORY)))
                .for_each(visit),
            Series::FileInodes(files) => indexes
                .map(|index| NamespaceRecord::Inode(files.get_attributes(index).into()))
                .for_each(visit),
            Series::Parents => directories
                .map(|directory| NamespaceRecord::Parent {
                    directory,
                    parent: dataset.get_parent(directory).expect(IS_DIRECTORY),
                })
                .for_each(visit),
        }
    }
}
