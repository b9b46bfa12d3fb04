use std::path::PathBuf;

use flushline_protocol::Timestamp;
use serde::de::DeserializeOwned;

use super::{StreamError, StreamReader};
use crate::ClockMap;

/// Reads a stream by its times after their conversion with a `clock`. The stream need not exist yet.
/// The default is an empty, ended stream.
#[derive(Default)]
pub struct StreamFollower {
    /// Present until the file is opened.
    path: Option<PathBuf>,
    reader: Option<StreamReader>,
    is_following: bool,
}

impl StreamFollower {
    pub fn new(path: PathBuf) -> Self {
        Self { path: Some(path), reader: None, is_following: true }
    }

    /// Declares that the writer has stopped. A missing file is an error from now on.
    pub fn stop_following(&mut self) {
        self.is_following = false;
    }

    /// Returns the time of the next record, or a lower bound while that has yet to be written. At
    /// the end of the stream it is `u64::MAX`.
    #[inline]
    pub fn find_next_time(&mut self, clock: &ClockMap) -> Result<Timestamp, StreamError> {
        if let Some(path) = self.path.take_if(|path| !self.is_following || path.exists()) {
            self.reader = Some(StreamReader::open(&path)?);
        }
        let mut bound = Timestamp(0);
        if let Some(reader) = &mut self.reader {
            if let Some(time) = reader.peek_time()? {
                return Ok(clock.convert_time(time));
            }
            bound = clock.convert_time(reader.watermark());
        }
        Ok(if self.is_following { bound } else { Timestamp(u64::MAX) })
    }

    /// Passes the available events before `end` to `handle_event`. Returns the result of
    /// [`Self::find_next_time`] after them, which is below `end` if more may be written.
    pub fn read_before<T: DeserializeOwned>(
        &mut self,
        end: Timestamp,
        clock: &ClockMap,
        handle_event: impl FnMut(Timestamp, T),
    ) -> Result<Timestamp, StreamError> {
        self.read_at_most(usize::MAX, end, clock, handle_event)
    }

    /// Like [`Self::read_before`], but stops after `limit` events.
    pub fn read_at_most<T: DeserializeOwned>(
        &mut self,
        limit: usize,
        end: Timestamp,
        clock: &ClockMap,
        mut handle_event: impl FnMut(Timestamp, T),
    ) -> Result<Timestamp, StreamError> {
        let next_time = self.find_next_time(clock)?;
        let Some(reader) = self.reader.as_mut().filter(|_| next_time < end) else {
            return Ok(next_time);
        };
        for _ in 0..limit {
            let Some(time) = reader.peek_time()? else { break };
            let time = clock.convert_time(time);
            if time >= end {
                return Ok(time);
            }
            if let Some((_, event, _)) = reader.read_event()? {
                handle_event(time, event);
            }
        }
        self.find_next_time(clock)
    }
}
