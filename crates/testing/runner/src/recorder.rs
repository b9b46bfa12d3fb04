//! The harness's history stream.
//!
//! An action takes effect some time before the controller learns of it, but a stream is ordered by
//! time. So events wait here until no outstanding action can have an earlier time.

use flushline_history::{Event, HarnessEvent, RunDirectory, Source, StreamError, StreamWriter};
use flushline_protocol::Timestamp;

pub struct Recorder {
    stream: StreamWriter,
    /// Ordered by time, then by arrival.
    held_events: Vec<(Timestamp, HarnessEvent)>,
}

impl Recorder {
    pub fn open(directory: &RunDirectory) -> Result<Self, StreamError> {
        Ok(Self {
            stream: StreamWriter::open(directory, Source::Harness)?,
            held_events: Vec::new(),
        })
    }

    pub fn record_event(&mut self, time: Timestamp, event: HarnessEvent) {
        let index = self.held_events.partition_point(|&(held_time, _)| held_time <= time);
        self.held_events.insert(index, (time, event));
    }

    /// Declares that no later event has a time before `watermark`.
    pub fn release_events(&mut self, watermark: Timestamp) -> Result<(), StreamError> {
        let count = self.held_events.partition_point(|&(time, _)| time <= watermark);
        for (time, event) in self.held_events.drain(..count) {
            self.stream.append(time, &Event::Harness(event))?;
        }
        self.stream.advance_watermark(watermark);
        Ok(())
    }

    pub fn finish(mut self) -> Result<(), StreamError> {
        self.release_events(Timestamp(u64::MAX))?;
        self.stream.finish()
    }
}
