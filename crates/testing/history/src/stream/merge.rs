use std::cmp::Reverse;
use std::collections::BinaryHeap;

use flushline_protocol::Timestamp;

use super::{StreamError, StreamErrorKind, StreamReader};
use crate::{Record, RunDirectory, Source};

/// Merges the streams of a run that has ended by time, and records of equal time by source.
pub struct HistoryReader {
    readers: Vec<StreamReader>,
    /// The next time of each reader that has one, with its index.
    heap: BinaryHeap<Reverse<(Timestamp, usize)>>,
}

impl RunDirectory {
    /// Opens every stream, in the order of the sources.
    pub fn open_streams(&self) -> Result<Vec<StreamReader>, StreamError> {
        let paths = self
            .list_stream_paths()
            .map_err(|error| StreamErrorKind::Io(error).with_path(&self.history_directory()))?;
        let mut readers: Vec<_> =
            paths.iter().map(|path| StreamReader::open(path)).collect::<Result<_, _>>()?;
        readers.sort_by_key(StreamReader::source);
        Ok(readers)
    }
}

impl HistoryReader {
    pub fn open(directory: &RunDirectory) -> Result<Self, StreamError> {
        let mut readers = directory.open_streams()?;
        readers.retain(|reader| !matches!(reader.source(), Source::Audit(_)));
        let mut history = Self { readers, heap: BinaryHeap::new() };
        (0..history.readers.len()).try_for_each(|index| history.queue_reader(index))?;
        Ok(history)
    }

    pub fn read_record(&mut self) -> Result<Option<(Source, Record)>, StreamError> {
        let Some(Reverse((_, index))) = self.heap.pop() else { return Ok(None) };
        let record = self.readers[index].read_record()?;
        self.queue_reader(index)?;
        Ok(record.map(|record| (self.readers[index].source(), record)))
    }

    fn queue_reader(&mut self, index: usize) -> Result<(), StreamError> {
        self.heap.extend(self.readers[index].peek_time()?.map(|time| Reverse((time, index))));
        Ok(())
    }
}
