use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::path::PathBuf;

use flushline_protocol::Timestamp;

use super::{StreamError, StreamErrorKind, StreamReader};
use crate::{Record, RunDirectory, Source};

struct Input {
    path: PathBuf,
    /// `None` until the file exists.
    reader: Option<StreamReader>,
    next_record: Option<Record>,
}

impl Input {
    /// Reads `next_record`, and returns its time or else a lower bound on that time.
    fn read_ahead(&mut self, is_following: bool) -> Result<Timestamp, StreamError> {
        let reader = match &mut self.reader {
            Some(reader) => reader,
            None if is_following && !self.path.exists() => return Ok(Timestamp(0)),
            None => self.reader.insert(StreamReader::open(&self.path)?),
        };
        self.next_record = reader.read_record()?;
        Ok(reader.watermark())
    }
}

/// Merges the streams of a run by time, and records of equal time by source.
pub struct HistoryReader {
    directory: RunDirectory,
    inputs: Vec<Input>,
    /// For each input, by index, the result of its last `read_ahead`.
    heap: BinaryHeap<Reverse<(Timestamp, Source, usize)>>,
    is_following: bool,
    last_time: Timestamp,
}

impl HistoryReader {
    /// Reads all streams of a run that has ended.
    pub fn open(directory: &RunDirectory) -> Result<Self, StreamError> {
        let mut reader = Self::follow(directory, []);
        reader.stop_following()?;
        Ok(reader)
    }

    /// Reads the streams of `sources` while they are written. They need not exist yet.
    pub fn follow(directory: &RunDirectory, sources: impl IntoIterator<Item = Source>) -> Self {
        let mut reader = Self {
            directory: directory.clone(),
            inputs: Vec::new(),
            heap: BinaryHeap::new(),
            is_following: true,
            last_time: Timestamp(0),
        };
        for source in sources {
            reader.add_input(source, directory.stream_path(source), None);
        }
        reader
    }

    /// Call this once all writers have stopped. It adds the directory's remaining streams, such as
    /// those of the final scan, with their times raised to that of the last returned record.
    pub fn stop_following(&mut self) -> Result<(), StreamError> {
        self.is_following = false;
        let paths = self.directory.list_stream_paths().map_err(|error| {
            StreamErrorKind::Io(error).with_path(&self.directory.history_directory())
        })?;
        for path in paths {
            if self.inputs.iter().all(|input| input.path != path) {
                let reader = StreamReader::open(&path)?;
                self.add_input(reader.source(), path, Some(reader));
            }
        }
        Ok(())
    }

    /// Returns `None` at the end or, while following, until the slowest writer advances.
    pub fn read_record(&mut self) -> Result<Option<(Source, Record)>, StreamError> {
        while let Some(mut earliest) = self.heap.peek_mut() {
            let Reverse((time, source, index)) = *earliest;
            let input = &mut self.inputs[index];
            let record = input.next_record.take();
            let next_time = input.read_ahead(self.is_following)?;
            let is_exhausted = input.next_record.is_none();
            if is_exhausted && !self.is_following {
                PeekMut::pop(earliest);
            } else if is_exhausted && record.is_none() && next_time == time {
                break;
            } else {
                *earliest = Reverse((next_time, source, index));
            }
            if let Some(Record { time, event }) = record {
                self.last_time = self.last_time.max(time);
                return Ok(Some((source, Record { time: self.last_time, event })));
            }
        }
        Ok(None)
    }

    fn add_input(&mut self, source: Source, path: PathBuf, reader: Option<StreamReader>) {
        self.heap.push(Reverse((Timestamp(0), source, self.inputs.len())));
        self.inputs.push(Input { path, reader, next_record: None });
    }
}
