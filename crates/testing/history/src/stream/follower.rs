//! Reads a stream window by window, also while it is being written.

use std::collections::VecDeque;
use std::path::PathBuf;

use flushline_protocol::Timestamp;
use serde::de::DeserializeOwned;

use super::{StreamError, StreamReader};
use crate::ClockMap;

/// Events with one time that [`StreamFollower::look_ahead`] has copied.
struct BufferedBatch {
    time: Timestamp,
    event_count: usize,
    byte_count: usize,
    block_offset: u64,
}

/// Reads a stream by its times after their conversion with a `clock`. The stream need not exist yet.
/// The default is an empty, ended stream.
#[derive(Default)]
pub struct StreamFollower {
    /// Present until the file is opened.
    path: Option<PathBuf>,
    reader: Option<StreamReader>,
    is_following: bool,
    /// They precede the position of `reader`.
    batches: VecDeque<BufferedBatch>,
    /// The events of `batches`.
    buffer: Vec<u8>,
    buffered_count: usize,
}

impl StreamFollower {
    pub fn new(path: PathBuf) -> Self {
        Self { path: Some(path), is_following: true, ..Self::default() }
    }

    /// Declares that the writer has stopped. A missing file is an error from now on.
    pub fn stop_following(&mut self) {
        self.is_following = false;
    }

    /// Returns the time of the next record, or a lower bound while that has yet to be written. At
    /// the end of the stream it is `u64::MAX`.
    #[inline]
    pub fn find_next_time(&mut self, clock: &ClockMap) -> Result<Timestamp, StreamError> {
        match self.batches.front() {
            Some(batch) => Ok(batch.time),
            None => Ok(self.find_unbuffered_time(clock)?.0),
        }
    }

    /// Like [`Self::find_next_time`] after `batches`. It also returns whether the record exists.
    #[inline]
    fn find_unbuffered_time(&mut self, clock: &ClockMap) -> Result<(Timestamp, bool), StreamError> {
        if let Some(path) = self.path.take_if(|path| !self.is_following || path.exists()) {
            self.reader = Some(StreamReader::open(&path)?);
        }
        let mut bound = Timestamp(0);
        if let Some(reader) = &mut self.reader {
            if let Some(time) = reader.peek_time()? {
                return Ok((clock.convert_time(time), true));
            }
            bound = clock.convert_time(reader.watermark());
        }
        Ok((if self.is_following { bound } else { Timestamp(u64::MAX) }, false))
    }

    /// Finds the time of the `count`th of the next events, if that is written and precedes `end`. Otherwise
    /// it returns a lower bound on that time as the error.
    pub fn look_ahead<T: DeserializeOwned>(
        &mut self,
        count: usize,
        end: Timestamp,
        clock: &ClockMap,
    ) -> Result<Result<Timestamp, Timestamp>, StreamError> {
        loop {
            if self.buffered_count >= count {
                let mut sum = 0;
                let is_last = |batch: &&BufferedBatch| {
                    sum += batch.event_count;
                    sum >= count
                };
                let time = self.batches.iter().find(is_last).map_or(end, |batch| batch.time);
                return Ok(if time < end { Ok(time) } else { Err(time) });
            }
            let (time, exists) = self.find_unbuffered_time(clock)?;
            let Some(reader) = self.reader.as_mut().filter(|_| exists && time < end) else {
                return Ok(Err(time));
            };
            let (event_count, bytes, block_offset) = reader.take_batch::<T>()?;
            let byte_count = bytes.len();
            self.buffer.extend_from_slice(bytes);
            self.buffered_count += event_count;
            self.batches.push_back(BufferedBatch { time, event_count, byte_count, block_offset });
        }
    }

    /// Passes the available events before `end` to `decode_event`, which must remove one from its argument or
    /// return `None`. Returns the result of [`Self::find_next_time`] after them, which is below `end` if more
    /// may be written.
    #[inline]
    pub fn read_before(
        &mut self,
        end: Timestamp,
        clock: &ClockMap,
        mut decode_event: impl FnMut(Timestamp, &mut &[u8]) -> Option<()>,
    ) -> Result<Timestamp, StreamError> {
        if let Some(reader) = self.reader.as_ref().filter(|_| !self.batches.is_empty()) {
            let mut input = &self.buffer[..];
            while let Some(batch) = self.batches.pop_front_if(|batch| batch.time < end) {
                let mut bytes =
                    input.split_off(..batch.byte_count).expect("`buffer` has the batch");
                (0..batch.event_count)
                    .try_for_each(|_| decode_event(batch.time, &mut bytes))
                    .filter(|()| bytes.is_empty())
                    .ok_or_else(|| reader.build_damage_error(batch.block_offset))?;
                self.buffered_count -= batch.event_count;
            }
            self.buffer.drain(..self.buffer.len() - input.len());
        }
        self.read_at_most(usize::MAX, end, clock, decode_event)
    }

    /// Like [`Self::read_before`], but stops after `limit` events. It must not follow a
    /// [`Self::look_ahead`].
    #[inline]
    pub fn read_at_most(
        &mut self,
        mut limit: usize,
        end: Timestamp,
        clock: &ClockMap,
        mut decode_event: impl FnMut(Timestamp, &mut &[u8]) -> Option<()>,
    ) -> Result<Timestamp, StreamError> {
        let next_time = self.find_next_time(clock)?;
        let Some(reader) = self.reader.as_mut().filter(|_| next_time < end) else {
            return Ok(next_time);
        };
        while limit > 0
            && let Some(time) = reader.peek_time()?
        {
            let time = clock.convert_time(time);
            if time >= end {
                return Ok(time);
            }
            limit -= reader.decode_events(limit, |input| decode_event(time, input))?;
        }
        self.find_next_time(clock)
    }
}
