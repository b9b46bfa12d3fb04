//! Bounds the earliest invocation among the pending reads of one load process on one shard.

use std::collections::VecDeque;

use flushline_protocol::Timestamp;

/// The invocations are counted in intervals of this length.
const INTERVAL_NS: u64 = 1 << 24;

/// The start and the count of each interval, in ascending order. The first count is positive.
#[derive(Default)]
pub(super) struct PendingReadCounts(VecDeque<(Timestamp, u32)>);

fn to_interval(time: Timestamp) -> Timestamp {
    Timestamp(time.0 - time.0 % INTERVAL_NS)
}

impl PendingReadCounts {
    #[inline]
    fn find_index(&self, start: Timestamp) -> Result<usize, usize> {
        match self.0.back() {
            Some(last) if last.0 == start => Ok(self.0.len() - 1),
            _ => self.0.binary_search_by_key(&start, |interval| interval.0),
        }
    }

    #[inline]
    pub fn add_read(&mut self, invoked: Timestamp) {
        match self.find_index(to_interval(invoked)) {
            Ok(index) => self.0[index].1 += 1,
            Err(index) => self.0.insert(index, (to_interval(invoked), 1)),
        }
    }

    #[inline]
    pub fn remove_read(&mut self, invoked: Timestamp) {
        let index = self.find_index(to_interval(invoked)).expect("`add_read` counted the read");
        self.0[index].1 -= 1;
        while self.0.pop_front_if(|interval| interval.1 == 0).is_some() {}
    }

    /// Returns the start of its interval.
    pub fn get_earliest_invocation(&self) -> Option<Timestamp> {
        Some(self.0.front()?.0)
    }
}
