//! The credits that one shard's leader has granted, and the requests that wait for one.
//!
//! A request holds a credit from its first attempt on a leader until its first result or acknowledgement.
//! There is always at least one credit, and its holder is retransmitted, so no lost message can stop a
//! client.

use std::time::Duration;

use flushline_faults::Mutant;
use flushline_protocol::{CreditGrant, RequestId, Timestamp};
use flushline_random::Random;

use crate::PREFETCH_GROUP_SIZE;
use crate::backlog_window::BacklogWindow;
use crate::job_credits::{JobBucket, JobCredits};
use crate::request_queue::RequestQueue;

/// Credits grow only up to this multiple of those in use, which bounds the next burst.
const MAX_UNUSED_FACTOR: f64 = 4.0;
/// Requests that have waited for credits for this long without a pause form a standing queue.
const MAX_BURST_TIME: Duration = Duration::from_millis(400);
/// At 80% of a shard's capacity, the backlog of an outage drains in this multiple of its duration.
/// Meanwhile that of a single client may grow.
const DRAIN_TIME_FACTOR: u32 = 4;
/// A leader that grants this much has spare capacity.
const MIN_SPARE_PERCENT: f64 = 50.0;
/// The weight of one grant in the moving average.
const GRANT_WEIGHT: f64 = 0.125;
/// A standing queue may hold the results of this time, besides a burst.
const STANDING_QUEUE_TIME: Duration = Duration::from_secs(1);
/// Adds to each burst, and covers the variance of a process with few results.
const BURST_MARGIN: usize = 64;
/// An operation that has queued for this fraction of its timeout is not sent. It might time out with an
/// unknown outcome after the leader has paid for it.
const QUEUE_TIMEOUT_DIVISOR: u32 = 3;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct QueueEntry {
    pub(crate) scheduled_time: Timestamp,
    pub(crate) id: RequestId,
    pub(crate) is_mutation: bool,
    /// `None` while the process has only one job.
    pub(crate) job_bucket: Option<JobBucket>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CreditState {
    None,
    Queued,
    Held {
        is_backlog: bool,
    },
    /// It has one of the [`JobCredits`].
    HeldByJob(JobBucket),
    /// The leader has no capacity for this mutation. Its credit may serve a read, but no other mutation.
    Refused,
}

#[derive(Default)]
pub(crate) struct Credits {
    /// What the latest announcement has granted for the start of a term.
    pub(crate) initial_count: Option<u32>,
    granted_count: f64,
    used_count: u32,
    refused_count: u32,
    pub(crate) backlog: BacklogWindow,
    pub(crate) jobs: JobCredits,
    /// The reads and the mutations, each divided into the new ones and the backlog.
    queues: [[RequestQueue; 2]; 2],
    queued_count: usize,
    /// When the queue was last seen empty.
    queue_start: Timestamp,
    /// The longest time without a result since `queue_start`.
    longest_silence: Duration,
    /// The sum of such times that exceeded `MAX_BURST_TIME`.
    total_outage_time: Duration,
    /// What the leader has reported for the last request with a shared credit, or a longer delay since.
    leader_queue_delay: Duration,
    /// The moving average of what the grants since `queue_start` lack of 100%.
    mean_load_percent: f64,
    /// Until this time, the backlog counts as that of a burst or of an outage.
    burst_end: Timestamp,
    /// The operations that this burst explains, less one for each refusal.
    burst_size: usize,
    /// No burst starts before this time, which each refusal postpones.
    overload_end: Timestamp,
    /// The results of about the `STANDING_QUEUE_TIME` before `silence_start`.
    recent_result_count: f64,
    /// The time of the last saved result, or of the operation that ended an idle period.
    pub(crate) silence_start: Timestamp,
}

impl Credits {
    pub(crate) fn start_term(&mut self, now: Timestamp, random: &mut Random) {
        let initial_count = self.initial_count.unwrap_or(0);
        self.backlog.start_term(now, initial_count, random);
        self.granted_count = initial_count.max(1).into();
        for [new, backlog] in &mut self.queues {
            new.move_older(self.backlog.end, backlog);
        }
    }

    /// Returns whether the request has a credit. Otherwise it is queued.
    #[inline]
    pub(crate) fn acquire_credit(
        &mut self,
        now: Timestamp,
        state: &mut CreditState,
        entry: QueueEntry,
    ) -> bool {
        if *state != CreditState::None {
            return *state != CreditState::Queued;
        }
        if self.has_free_credit(now, entry)
            && (!self.has_queued_request() || self.find_sendable_request(now).is_none())
        {
            *state = self.take_credit(entry);
        } else if let Some(bucket) = entry.job_bucket.filter(|it| self.jobs.has_free_credit(*it)) {
            self.jobs.get_counts(bucket).used_count += 1;
            *state = CreditState::HeldByJob(bucket);
        } else {
            self.queue_request(state, entry);
        }
        *state != CreditState::Queued
    }

    pub(crate) fn queue_request(&mut self, state: &mut CreditState, entry: QueueEntry) {
        if *state != CreditState::Queued {
            if !Mutant::ResendLeaksCredit.is_active() {
                self.release_credit(state, entry);
            }
            self.get_queue(entry).insert((entry.scheduled_time, entry.id));
            self.queued_count += 1;
            if let Some(bucket) = entry.job_bucket {
                self.jobs.get_counts(bucket).queued_count += 1;
            }
            *state = CreditState::Queued;
        }
    }

    /// Also removes the request from the queue.
    #[inline]
    pub(crate) fn release_credit(&mut self, state: &mut CreditState, entry: QueueEntry) {
        match std::mem::replace(state, CreditState::None) {
            CreditState::None => {}
            CreditState::Queued => {
                self.dequeue_request(entry);
                self.count_dequeued_request(entry.job_bucket);
            }
            CreditState::HeldByJob(bucket) => self.jobs.get_counts(bucket).used_count -= 1,
            CreditState::Held { is_backlog } => {
                self.used_count -= 1;
                self.backlog.used_count -= u32::from(is_backlog);
            }
            CreditState::Refused => self.refused_count -= 1,
        }
    }

    /// The caller of [`Self::pop_request`] calls this too, because the queues do not know the jobs.
    #[inline]
    pub(crate) fn count_dequeued_request(&mut self, job_bucket: Option<JobBucket>) {
        if let Some(bucket) = job_bucket {
            self.jobs.get_counts(bucket).queued_count -= 1;
        }
    }

    pub(crate) fn handle_refused_mutation(&mut self, state: &mut CreditState, entry: QueueEntry) {
        if let CreditState::Held { .. } = state {
            self.release_credit(state, entry);
            self.refused_count += 1;
            *state = CreditState::Refused;
        }
    }

    #[inline]
    pub(crate) fn has_queued_request(&self) -> bool {
        self.queued_count > 0
    }

    /// Returns the oldest queued request for which a credit is free.
    fn find_sendable_request(&self, now: Timestamp) -> Option<QueueEntry> {
        if f64::from(self.used_count + 1) > self.granted_count {
            return None;
        }
        let oldest = [false, true].into_iter().filter_map(|is_mutation| {
            let [new, backlog] = &self.queues[usize::from(is_mutation)];
            let queue =
                if !backlog.is_empty() && self.backlog.has_room(now) { backlog } else { new };
            let (scheduled_time, id) = queue.get_first()?;
            Some(QueueEntry { scheduled_time, id, is_mutation, job_bucket: None })
        });
        oldest.filter(|entry| self.has_unused_credit(entry.is_mutation)).min()
    }

    /// Gives a free credit to a queued request, and returns that with its new state. It calls `prefetch`
    /// once for each group of requests that leaves a queue.
    pub(crate) fn pop_request(
        &mut self,
        now: Timestamp,
        prefetch: impl FnOnce(&RequestQueue),
    ) -> Option<(RequestId, CreditState)> {
        let entry = self.find_sendable_request(now)?;
        let queue = self.get_queue(entry);
        queue.pop_count += 1;
        if queue.pop_count.is_multiple_of(PREFETCH_GROUP_SIZE) {
            prefetch(queue);
        }
        self.dequeue_request(entry);
        Some((entry.id, self.take_credit(entry)))
    }

    #[inline]
    fn get_queue(&mut self, entry: QueueEntry) -> &mut RequestQueue {
        let is_backlog = entry.scheduled_time < self.backlog.end;
        &mut self.queues[usize::from(entry.is_mutation)][usize::from(is_backlog)]
    }

    fn dequeue_request(&mut self, entry: QueueEntry) {
        self.get_queue(entry).remove((entry.scheduled_time, entry.id));
        self.queued_count -= 1;
    }

    /// Each round trip adds one credit to the grants, so that competing clients converge on equal shares.
    ///
    /// Only these grants, of requests with a shared credit, show whether the queue will drain. A renewal
    /// or a light job's call passes the leader's queue, and gets an idle leader's grant in any overload.
    #[inline]
    pub(crate) fn apply_grant(
        &mut self,
        now: Timestamp,
        grant: CreditGrant,
        is_backlog: bool,
        round_trip: Duration,
    ) {
        if is_backlog {
            self.backlog.apply_grant(grant, round_trip);
        }
        self.leader_queue_delay = Duration::from_millis(grant.queue_delay_ms.into());
        let change_percent = f64::from(grant.change_percent);
        self.mean_load_percent += GRANT_WEIGHT * (100.0 - change_percent - self.mean_load_percent);
        // Such credits grow until the queue is empty.
        if change_percent.min(100.0 - self.mean_load_percent) >= MIN_SPARE_PERCENT {
            self.burst_end = self.burst_end.max(now + MAX_BURST_TIME);
        }
        let change = change_percent / 100.0 + 1.0 / self.granted_count;
        if change < 0.0 || self.granted_count < MAX_UNUSED_FACTOR * f64::from(self.used_count) {
            self.granted_count = (self.granted_count + change).max(1.0);
        }
    }

    /// Returns false if a request from `scheduled_time` has queued too long, not counting outages.
    /// Several outages together count for at most half of `timeout`. After a refusal, the limit is
    /// halved and applies to the whole age.
    pub(crate) fn admit_queued_request(
        &mut self,
        now: Timestamp,
        scheduled_time: Timestamp,
        timeout: Duration,
    ) -> bool {
        let silence = self.longest_silence.max(now - self.silence_start);
        let silence = silence.max(self.total_outage_time.min(timeout / 2));
        let wait_time = (now - scheduled_time.max(self.queue_start)).saturating_sub(silence);
        let max_wait_time = timeout / QUEUE_TIMEOUT_DIVISOR;
        let is_late = wait_time > max_wait_time
            || now < self.overload_end && now - scheduled_time > max_wait_time / 2;
        if is_late {
            self.burst_size = self.burst_size.saturating_sub(1);
            self.overload_end = now + STANDING_QUEUE_TIME;
        }
        !is_late
    }

    #[inline]
    pub(crate) fn count_result(&mut self, now: Timestamp, grant: CreditGrant) {
        let queue_delay = Duration::from_millis(grant.queue_delay_ms.into());
        self.leader_queue_delay = self.leader_queue_delay.max(queue_delay);
        self.end_silence(now);
        self.recent_result_count += 1.0;
    }

    #[inline]
    pub(crate) fn end_silence(&mut self, now: Timestamp) {
        let silence = now - std::mem::replace(&mut self.silence_start, now);
        if !silence.is_zero() {
            self.recent_result_count /= 1.0 + silence.div_duration_f64(STANDING_QUEUE_TIME);
        }
        if !self.has_queued_request() {
            (self.queue_start, self.longest_silence) = (now, Duration::ZERO);
            (self.total_outage_time, self.mean_load_percent) = (Duration::ZERO, 0.0);
            self.burst_end = now + MAX_BURST_TIME;
        } else {
            self.longest_silence = self.longest_silence.max(silence);
            if silence > MAX_BURST_TIME {
                self.total_outage_time += silence;
            }
            if self.is_outage(silence) {
                self.burst_end = self.burst_end.max(now + DRAIN_TIME_FACTOR * silence);
            }
        }
    }

    /// Returns false if operations keep arriving faster than an available shard serves them. Neither a
    /// burst, nor the backlog of an outage, nor a fixed number of callers makes `pending_count` grow so.
    #[inline]
    pub(crate) fn admit_operation(
        &mut self,
        now: Timestamp,
        pending_count: usize,
        is_mutation: bool,
    ) -> bool {
        let is_burst = !self.has_queued_request()
            || now < self.burst_end
            || self.is_outage(now - self.silence_start);
        // Otherwise each election during an overload would raise the limit.
        let is_overloaded = now < self.overload_end;
        if is_burst && !is_overloaded {
            self.burst_size = pending_count + BURST_MARGIN;
        }
        let limit = self.burst_size + self.recent_result_count as usize;
        let is_full = pending_count >= limit
            && !self.queues[usize::from(is_mutation)].iter().all(RequestQueue::is_empty)
            || is_overloaded && Mutant::RefusalOutlastsBacklog.is_active();
        if is_full {
            // The burst drains for as long as arrivals outnumber results, and no longer.
            self.burst_size = self.burst_size.saturating_sub(1);
            self.overload_end = now + STANDING_QUEUE_TIME;
        }
        !is_full
    }

    /// A process with one credit gets only one result per queue delay from a healthy leader.
    /// A delay above `STANDING_QUEUE_TIME` is that of a paused leader.
    fn is_outage(&self, silence: Duration) -> bool {
        silence > MAX_BURST_TIME + self.leader_queue_delay.min(STANDING_QUEUE_TIME)
    }

    fn has_free_credit(&self, now: Timestamp, entry: QueueEntry) -> bool {
        self.has_unused_credit(entry.is_mutation)
            && (entry.scheduled_time >= self.backlog.end || self.backlog.has_room(now))
    }

    fn has_unused_credit(&self, is_mutation: bool) -> bool {
        let refused_count = if is_mutation { self.refused_count } else { 0 };
        f64::from(self.used_count + refused_count + 1) <= self.granted_count
    }

    fn take_credit(&mut self, entry: QueueEntry) -> CreditState {
        let is_backlog = entry.scheduled_time < self.backlog.end;
        self.used_count += 1;
        self.backlog.used_count += u32::from(is_backlog);
        CreditState::Held { is_backlog }
    }
}
