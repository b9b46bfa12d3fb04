//! Finds the requests to one shard that are unanswered after a few round trips, so that a lost message
//! costs milliseconds instead of the regular retransmission timeout.
//!
//! A leader answers in any order, so a late answer does not prove a loss. Two limits keep the early copies
//! from adding to an overload or an outage. Each copy spends a share of the results of a leader without a
//! queue, and a leader that answers no later request gets only `MAX_SILENT_COPIES`. While a limit applies, the
//! timers of all requests pause together, so an outage or a backlog costs no work per request.

use std::collections::VecDeque;
use std::time::Duration;

use flushline_protocol::{CreditGrant, OperationKind, RequestId, Timestamp};

/// Shorter delays are common on a machine that does other work.
const MIN_TIMEOUT: Duration = Duration::from_millis(10);
/// A request gets its copies after 1, 3, 7 and 15 timeouts.
const MAX_EXPIRY_COUNT: u32 = 15;
/// A loss of 5% in each direction needs one copy for 9 results.
const RESULTS_PER_COPY: u32 = 5;
const MAX_BURST_COPIES: u32 = 32;
const MAX_SILENT_COPIES: u32 = 2;
/// A leader grants less once requests wait for it for 5 ms.
const MIN_IDLE_PERCENT: i8 = 90;

/// Requests whose round trips are comparable.
#[derive(Clone, Copy)]
pub(crate) enum LatencyClass {
    Read,
    /// It waits for a flush.
    Mutation,
    /// It may wait for flushes on several shards.
    Transaction,
}

impl LatencyClass {
    const ALL: [Self; 3] = [Self::Read, Self::Mutation, Self::Transaction];

    pub fn from_kind(kind: OperationKind) -> Self {
        use OperationKind::*;
        match kind {
            Rename | ReplaceExpected | Link | Mkdir | MkdirWithUmask | Rmdir | RmdirExpected => {
                Self::Transaction
            }
            _ if kind.is_mutation() => Self::Mutation,
            _ => Self::Read,
        }
    }
}

/// Names the entry of a request in a [`LossDetector`], which may have dropped it.
#[derive(Clone, Copy)]
pub(crate) struct LossTimer {
    class: LatencyClass,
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

#[derive(Default)]
struct TimerQueue {
    /// In the order of `start_time`. The first is never `None`.
    entries: VecDeque<Option<Entry>>,
    first_number: u64,
    /// When a limit last prevented a copy. No entry expires within a timeout of that.
    pause_time: Timestamp,
    /// The smoothed time to a result and its smoothed deviation, with the gains of TCP.
    round_trip_ns: Option<(u64, u64)>,
}

impl TimerQueue {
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
    queues: [TimerQueue; LatencyClass::ALL.len()],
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
    /// Returns `None` until `class` has a measured round trip.
    #[inline]
    pub fn start_timer(
        &mut self,
        now: Timestamp,
        id: RequestId,
        class: LatencyClass,
    ) -> Option<LossTimer> {
        self.queues[class as usize].round_trip_ns?;
        let entry = Entry { id, send_time: now, start_time: now, expiry_count: 0, copy_count: 0 };
        Some(self.push_entry(class, entry))
    }

    #[inline]
    pub fn stop_timer(&mut self, timer: LossTimer) {
        self.queues[timer.class as usize].remove_entry(timer.number);
    }

    /// Counts the saved result of a request whose only attempt left at `send_time`.
    #[inline]
    pub fn record_result(
        &mut self,
        now: Timestamp,
        send_time: Timestamp,
        class: LatencyClass,
        grant: CreditGrant,
    ) {
        let sample = now.0 - send_time.0;
        let round_trip = &mut self.queues[class as usize].round_trip_ns;
        *round_trip = Some(round_trip.map_or((sample, sample / 2), |(mean, deviation)| {
            ((7 * mean + sample) / 8, (3 * deviation + mean.abs_diff(sample)) / 4)
        }));
        (self.answered_send_time, self.silent_copy_count) =
            (self.answered_send_time.max(send_time), 0);
        self.result_count = if grant.change_percent >= MIN_IDLE_PERCENT {
            (self.result_count + 1).min(MAX_BURST_COPIES * RESULTS_PER_COPY)
        } else {
            0
        };
    }

    /// `delay` adds to every timeout.
    pub fn next_deadline(&self, delay: Duration) -> Option<Timestamp> {
        LatencyClass::ALL.iter().filter_map(|&class| self.get_deadline(class, delay)).min()
    }

    pub fn pop_expiry(&mut self, now: Timestamp, delay: Duration) -> Option<Expiry> {
        LatencyClass::ALL.into_iter().find_map(|class| self.pop_class_expiry(now, class, delay))
    }

    /// A new leader has to earn its copies, since it starts with a backlog.
    pub fn start_term(&mut self) {
        self.result_count = 0;
        for queue in &mut self.queues {
            queue.first_number += queue.entries.len() as u64;
            queue.entries.clear();
        }
    }

    fn pop_class_expiry(
        &mut self,
        now: Timestamp,
        class: LatencyClass,
        delay: Duration,
    ) -> Option<Expiry> {
        let mut entry = loop {
            self.get_deadline(class, delay).filter(|time| *time <= now)?;
            let queue = &mut self.queues[class as usize];
            let entry = (*queue.entries.front()?)?;
            if now - entry.start_time <= MAX_EXPIRY_COUNT * (queue.get_timeout()? + delay) {
                break entry;
            }
            queue.remove_entry(queue.first_number);
        };
        let queue = &mut self.queues[class as usize];
        (entry.start_time, entry.expiry_count) = (now, entry.expiry_count + 1);
        let needs_copy = entry.expiry_count + 1 >= 2 << entry.copy_count;
        if needs_copy {
            let is_overtaken = self.answered_send_time > entry.send_time;
            if self.result_count < RESULTS_PER_COPY
                || !is_overtaken && self.silent_copy_count >= MAX_SILENT_COPIES
            {
                queue.pause_time = now;
                return None;
            }
            self.result_count -= RESULTS_PER_COPY;
            self.silent_copy_count += u32::from(!is_overtaken);
            (entry.send_time, entry.copy_count) = (now, entry.copy_count + 1);
        }
        queue.remove_entry(queue.first_number);
        let timer = (entry.expiry_count < MAX_EXPIRY_COUNT).then(|| self.push_entry(class, entry));
        Some(Expiry { id: entry.id, timer, needs_copy })
    }

    fn get_deadline(&self, class: LatencyClass, delay: Duration) -> Option<Timestamp> {
        let queue = &self.queues[class as usize];
        let start_time = queue.entries.front()?.as_ref()?.start_time.max(queue.pause_time);
        Some(start_time + queue.get_timeout()? + delay)
    }

    #[inline]
    fn push_entry(&mut self, class: LatencyClass, entry: Entry) -> LossTimer {
        let queue = &mut self.queues[class as usize];
        queue.entries.push_back(Some(entry));
        LossTimer { class, number: queue.first_number + queue.entries.len() as u64 - 1 }
    }
}
