//! Finds the requests to one shard that are unanswered after a few round trips, so that a lost message
//! costs milliseconds instead of the regular retransmission timeout.
//!
//! A leader answers in any order, so a late answer does not prove a loss. Two limits keep the early copies
//! from adding to an overload or an outage. Each copy spends a share of the results of a leader with spare
//! capacity, and a leader that answers no later request gets only `MAX_SILENT_COPIES`.

use std::collections::VecDeque;
use std::time::Duration;

use flushline_protocol::{CreditGrant, RequestId, Timestamp};

/// Shorter delays are common on a machine that does other work.
const MIN_TIMEOUT: Duration = Duration::from_millis(10);
/// A request gets its copies after 1, 3, 7 and 15 timeouts.
const MAX_EXPIRY_COUNT: u32 = 15;
/// A loss of 5% in each direction needs one copy for 9 results.
const RESULTS_PER_COPY: u32 = 5;
const MAX_BURST_COPIES: u32 = 32;
const MAX_SILENT_COPIES: u32 = 2;

/// Names the entry of a request in a [`LossDetector`].
#[derive(Clone, Copy)]
pub(crate) struct LossTimer {
    is_mutation: bool,
    number: u64,
}

#[derive(Clone, Copy)]
struct Entry {
    id: RequestId,
    /// Of the latest copy.
    send_time: Timestamp,
    /// The time of the attempt, or of the entry's last expiry.
    start_time: Timestamp,
    expiry_count: u32,
    copy_count: u32,
}

/// The reads or the mutations, which also wait for a flush.
#[derive(Default)]
struct RequestClass {
    /// In the order of `start_time`. The first is never `None`.
    entries: VecDeque<Option<Entry>>,
    first_number: u64,
    /// The smoothed time to a result and its smoothed deviation, with the gains of TCP.
    round_trip_ns: Option<(u64, u64)>,
}

impl RequestClass {
    #[inline]
    fn remove_entry(&mut self, number: u64) -> Option<Entry> {
        let entry = self.entries.get_mut(number.checked_sub(self.first_number)? as usize)?.take();
        while self.entries.pop_front_if(|entry| entry.is_none()).is_some() {
            self.first_number += 1;
        }
        entry
    }

    fn get_timeout(&self) -> Option<Duration> {
        let (mean, deviation) = self.round_trip_ns?;
        Some(Duration::from_nanos(2 * mean + 4 * deviation).max(MIN_TIMEOUT))
    }
}

#[derive(Default)]
pub(crate) struct LossDetector {
    classes: [RequestClass; 2],
    /// The results that no copy has spent.
    result_count: u32,
    /// The latest send time of a request that has a result.
    answered_send_time: Timestamp,
    /// The copies since the last result that had no evidence of a loss.
    silent_copy_count: u32,
}

/// A request whose timer has expired. It has a new `timer` if it may get further copies.
pub(crate) struct Expiry {
    pub id: RequestId,
    pub timer: Option<LossTimer>,
    pub needs_copy: bool,
}

impl LossDetector {
    /// Returns `None` until the class of the request has a measured round trip.
    #[inline]
    pub fn start_timer(
        &mut self,
        now: Timestamp,
        id: RequestId,
        is_mutation: bool,
    ) -> Option<LossTimer> {
        self.classes[usize::from(is_mutation)].round_trip_ns?;
        let entry = Entry { id, send_time: now, start_time: now, expiry_count: 0, copy_count: 0 };
        Some(self.push_entry(is_mutation, entry))
    }

    #[inline]
    pub fn stop_timer(&mut self, timer: LossTimer) {
        self.classes[usize::from(timer.is_mutation)].remove_entry(timer.number);
    }

    /// Counts the saved result of a request whose only attempt left at `send_time`.
    #[inline]
    pub fn record_result(
        &mut self,
        now: Timestamp,
        send_time: Timestamp,
        is_mutation: bool,
        grant: CreditGrant,
    ) {
        let sample = now.0 - send_time.0;
        let round_trip = &mut self.classes[usize::from(is_mutation)].round_trip_ns;
        *round_trip = Some(round_trip.map_or((sample, sample / 2), |(mean, deviation)| {
            ((7 * mean + sample) / 8, (3 * deviation + mean.abs_diff(sample)) / 4)
        }));
        (self.answered_send_time, self.silent_copy_count) =
            (self.answered_send_time.max(send_time), 0);
        self.result_count = if grant.change_percent > 0 {
            (self.result_count + 1).min(MAX_BURST_COPIES * RESULTS_PER_COPY)
        } else {
            0
        };
    }

    /// `delay` adds to every timeout.
    pub fn next_deadline(&self, delay: Duration) -> Option<Timestamp> {
        (0..self.classes.len()).filter_map(|index| self.get_deadline(index, delay)).min()
    }

    pub fn pop_expiry(&mut self, now: Timestamp, delay: Duration) -> Option<Expiry> {
        let is_due =
            |&index: &usize| self.get_deadline(index, delay).is_some_and(|time| time <= now);
        let index = (0..self.classes.len()).find(is_due)?;
        let class = &mut self.classes[index];
        let mut entry = class.remove_entry(class.first_number).expect("the first entry exists");
        (entry.start_time, entry.expiry_count) = (now, entry.expiry_count + 1);
        let is_overtaken = self.answered_send_time > entry.send_time;
        let needs_copy = entry.expiry_count + 1 >= 2 << entry.copy_count
            && self.result_count >= RESULTS_PER_COPY
            && (is_overtaken || self.silent_copy_count < MAX_SILENT_COPIES);
        if needs_copy {
            self.result_count -= RESULTS_PER_COPY;
            self.silent_copy_count += u32::from(!is_overtaken);
            (entry.send_time, entry.copy_count) = (now, entry.copy_count + 1);
        }
        let timer =
            (entry.expiry_count < MAX_EXPIRY_COUNT).then(|| self.push_entry(index == 1, entry));
        Some(Expiry { id: entry.id, timer, needs_copy })
    }

    /// A new leader has to earn its copies, since it starts with a backlog.
    pub fn start_term(&mut self) {
        self.result_count = 0;
    }

    fn get_deadline(&self, index: usize, delay: Duration) -> Option<Timestamp> {
        let class = &self.classes[index];
        Some((*class.entries.front()?)?.start_time + class.get_timeout()? + delay)
    }

    #[inline]
    fn push_entry(&mut self, is_mutation: bool, entry: Entry) -> LossTimer {
        let class = &mut self.classes[usize::from(is_mutation)];
        class.entries.push_back(Some(entry));
        LossTimer { is_mutation, number: class.first_number + class.entries.len() as u64 - 1 }
    }
}
