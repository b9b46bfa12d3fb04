use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use flushline_protocol::{Received, Sent, ServerEvent, Timestamp};

use super::{StreamError, StreamErrorKind, StreamReader};
use crate::{Event, Record, RunDirectory, Source};

/// Merges the streams of a run that has ended by time, and records of equal time by source. It replaces
/// an event that stands for several by those.
pub struct HistoryReader {
    readers: Vec<StreamReader>,
    /// The next time of each reader that has one, with its index.
    heap: BinaryHeap<Reverse<(Timestamp, usize)>>,
    /// The rest of the events that the last one stands for.
    expanded: VecDeque<(Source, Record)>,
}

/// Visits the events that `event` stands for, or else `event` itself.
pub fn expand_event(event: ServerEvent, mut visit: impl FnMut(ServerEvent)) {
    match event {
        ServerEvent::AppliedRange(range) => range
            .iterate_entries()
            .for_each(|(position, entry)| visit(ServerEvent::Applied { position, entry })),
        ServerEvent::ReadsReceived(ids) => {
            ids.into_iter().for_each(|id| visit(ServerEvent::Received(Received::Read(id))))
        }
        ServerEvent::RepliesSent(replies) => {
            replies.into_iter().for_each(|(id, position, class)| {
                visit(ServerEvent::Sent(Sent::Reply { id, position, class }))
            })
        }
        event => visit(event),
    }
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
        let mut history = Self { readers, heap: BinaryHeap::new(), expanded: VecDeque::new() };
        (0..history.readers.len()).try_for_each(|index| history.queue_reader(index))?;
        Ok(history)
    }

    pub fn read_record(&mut self) -> Result<Option<(Source, Record)>, StreamError> {
        while self.expanded.is_empty() {
            let Some(Reverse((_, index))) = self.heap.pop() else { return Ok(None) };
            let (record, source) =
                (self.readers[index].read_record()?, self.readers[index].source());
            self.queue_reader(index)?;
            let Some(Record { time, event: Event::Server(event) }) = record else {
                return Ok(record.map(|record| (source, record)));
            };
            expand_event(event, |event| {
                self.expanded.push_back((source, Record { time, event: Event::Server(event) }))
            });
        }
        Ok(self.expanded.pop_front())
    }

    fn queue_reader(&mut self, index: usize) -> Result<(), StreamError> {
        self.heap.extend(self.readers[index].peek_time()?.map(|time| Reverse((time, index))));
        Ok(())
    }
}
