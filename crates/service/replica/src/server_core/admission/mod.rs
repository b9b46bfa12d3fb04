//! The queue in which client requests wait for their execution. `docs/spec/fairness.md` has its promises.
//!
//! Only new requests wait here, in the batches in which they arrived. Messages of peers and woken tasks run in
//! each iteration, so whatever holds a lock never waits for a credit, and only briefly behind new work.
//!
//! A busy leader always has a short queue, whose order does not matter. Batches that wait longer are divided by
//! job, and within a job by connection. Each *turn* then runs one batch of the job, and of its connection, that
//! has had the least service.

mod batch_queue;
mod cost;
mod fair_set;
mod rate_limit;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use flushline_faults::{Limit, LimitName, Mutant};
use flushline_protocol::{ConnectionId, JobLimit, JobTag, RequestBatch, Timestamp};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use self::batch_queue::BatchQueue;
pub use self::batch_queue::ReceivedBatch;
use self::cost::BYTES_PER_COST;
pub use self::cost::estimate_request_cost;
use self::fair_set::{FairSet, Queue};
use self::rate_limit::RateLimit;
use crate::attempt::Requester;
use crate::credit_grant::TARGET_DELAY;

/// Batches that wait at most this long run in the order of their arrival.
const MAX_UNSORTED_DELAY: Duration = Duration::from_millis(2);
const MIN_STANDING_DELAY: Duration = Duration::from_millis(5);
const MAX_QUEUED_BYTES: Limit<usize> = Limit::new(LimitName::AdmissionBytes, 32 << 20);
/// This fraction of the queue is reserved for small jobs, each of which has at most that fraction of the reserve.
const RESERVE_DIVISOR: usize = 8;
/// A buffer with larger replies on average has pages of a directory or long attributes.
const MAX_SMALL_REPLY_BYTES: usize = 256;

#[derive(Default)]
struct JobQueue {
    clients: FairSet<ConnectionId, BatchQueue>,
    size_bytes: usize,
    /// It has no token of its rate limit.
    is_throttled: bool,
}

impl Queue for JobQueue {
    fn is_empty(&self) -> bool {
        !self.clients.has_ready_member() && !self.is_throttled
    }
}

enum Source {
    Unsorted,
    Replays,
    Job(JobTag),
}

/// Permits the execution of the first requests of `batch`. The caller advances its offset, adds to `cost` and
/// `request_count`, and then calls [`AdmissionQueue::finish_turn`] before any other method.
pub struct Turn {
    pub batch: ReceivedBatch,
    /// The sum of [`estimate_request_cost`].
    pub cost: u64,
    pub request_count: usize,
    /// `None` unless the job has a rate limit.
    token_count: Option<usize>,
    start_offset: usize,
    source: Source,
}

impl Turn {
    fn new(batch: ReceivedBatch, source: Source, token_count: Option<usize>) -> Self {
        Self { start_offset: batch.offset, batch, cost: 0, request_count: 0, token_count, source }
    }

    #[inline]
    pub fn has_request(&self) -> bool {
        !self.batch.is_empty() && self.token_count.is_none_or(|count| self.request_count < count)
    }

    /// Whether the batch may have waited for a rate limit, and not for the leader.
    pub fn is_rate_limited(&self) -> bool {
        self.token_count.is_some()
    }
}

#[derive(Default)]
pub struct AdmissionQueue {
    /// It is empty while `replays` or `jobs` can run.
    unsorted_batches: VecDeque<ReceivedBatch>,
    unsorted_bytes: usize,
    /// They go first, because the later requests of their sessions name them as predecessors.
    replays: BatchQueue,
    jobs: FairSet<JobTag, JobQueue>,
    /// The sum over `jobs`.
    job_bytes: usize,
    rate_limits: FxHashMap<JobTag, RateLimit>,
    /// By the time at which they resume.
    throttled_jobs: BTreeSet<(Timestamp, JobTag)>,
    /// The job that pays for the large replies of a connection: that of its latest turn.
    reply_jobs: FxHashMap<ConnectionId, JobTag>,
    refused_requests: Vec<Requester>,
    /// Since this time, requests have waited for at least `MIN_STANDING_DELAY`.
    standing_since: Option<Timestamp>,
    /// Of the tasks that are woken and have not yet run.
    pub oldest_wake_time: Option<Timestamp>,
}

impl AdmissionQueue {
    /// Whether a request waits for the leader, and not for a rate limit.
    pub fn has_ready_request(&self) -> bool {
        !self.unsorted_batches.is_empty() || self.is_sorting()
    }

    /// Whether a request that arrives `now` may execute without entering the queue.
    pub fn can_bypass(&self, now: Timestamp) -> bool {
        !self.has_ready_request() && self.rate_limits.is_empty() && self.is_due(now)
    }

    /// When a throttled job gets its next token.
    pub fn get_resume_time(&self) -> Option<Timestamp> {
        self.throttled_jobs.first().map(|(time, _)| *time)
    }

    /// Whether the queue has not drained for `TARGET_DELAY`. The backlog of a pause drains sooner.
    pub fn is_saturated(&self, now: Timestamp) -> bool {
        self.standing_since.is_some_and(|time| now - time > TARGET_DELAY)
    }

    /// `queue_delay` is that of a request that starts to execute.
    pub fn record_delay(&mut self, now: Timestamp, queue_delay: Duration) {
        if queue_delay >= MIN_STANDING_DELAY {
            self.standing_since.get_or_insert(now);
        } else if !self.is_sorting() {
            self.standing_since = None;
        }
    }

    pub fn set_rate_limits(&mut self, limits: &[JobLimit]) {
        let build_limit = |JobLimit { job, operations_per_s }: &JobLimit| {
            (job.clone(), RateLimit::new(*operations_per_s, self.rate_limits.get(job)))
        };
        self.rate_limits = limits.iter().map(build_limit).collect();
        self.resume_jobs(Timestamp(u64::MAX));
        self.sort_batches();
    }

    pub fn push_batch(&mut self, batch: ReceivedBatch) {
        // The last request of a backlog has waited too, so it does not show that the queue has drained.
        if !self.has_ready_request() && batch.queue_time - batch.arrival_time < MIN_STANDING_DELAY {
            self.standing_since = None;
        }
        let is_rate_limited = !self.rate_limits.is_empty()
            && batch.iter_jobs().flatten().any(|job| self.rate_limits.contains_key(&job));
        self.unsorted_bytes += batch.compute_size();
        self.unsorted_batches.push_back(batch);
        if is_rate_limited || self.is_sorting() {
            self.sort_batches();
        }
    }

    /// Returns the requests for which the queue has no room.
    pub fn take_refused_requests(&mut self) -> Vec<Requester> {
        if self.count_bytes() > MAX_QUEUED_BYTES.get() {
            self.sort_batches();
        }
        std::mem::take(&mut self.refused_requests)
    }

    /// Returns `None` unless a request is due. The turn may have no request.
    pub fn start_turn(&mut self, now: Timestamp) -> Option<Turn> {
        self.resume_jobs(now);
        if let Some(oldest) = self.unsorted_batches.front() {
            if now - oldest.queue_time > MAX_UNSORTED_DELAY || self.is_sorting() {
                self.sort_batches();
            } else {
                self.is_due(oldest.queue_time).then_some(())?;
                let batch = self.unsorted_batches.pop_front()?;
                self.unsorted_bytes -= batch.compute_size();
                return Some(Turn::new(batch, Source::Unsorted, None));
            }
        }
        if let Some(batch) = self.replays.take_batch(now) {
            return Some(Turn::new(batch, Source::Replays, None));
        }
        self.start_job_turn(now)
    }

    pub fn finish_turn(&mut self, turn: Turn) {
        let Turn { batch, cost, request_count, start_offset, source, .. } = turn;
        let job = match source {
            Source::Unsorted if batch.is_empty() => return,
            Source::Unsorted => {
                self.unsorted_bytes += batch.compute_size();
                return self.unsorted_batches.push_front(batch);
            }
            Source::Replays => return self.replays.return_batch(batch, start_offset),
            Source::Job(job) => job,
        };
        let cost =
            if Mutant::ShareCountsRequests.is_active() { request_count as u64 } else { cost };
        let connection = batch.connection;
        let has_batch = self.change_queue(&job, connection, false, |queue| {
            queue.return_batch(batch, start_offset);
            !queue.is_empty()
        });
        let clients = &mut self.jobs.get_queue(&job).expect("the job has the turn").clients;
        clients.finish_turn(&connection, cost, has_batch);
        let has_client = clients.has_ready_member();
        self.jobs.finish_turn(&job, cost, has_client);
        if let Some(limit) = self.rate_limits.get_mut(&job) {
            limit.take_tokens(request_count);
        }
        self.reply_jobs.insert(connection, job);
    }

    /// Adds the cost of replies that are leaving, whose size the requests did not show. Returns that cost.
    pub fn charge_replies(
        &mut self,
        connection: ConnectionId,
        reply_count: usize,
        size_bytes: usize,
    ) -> u64 {
        let excess_bytes = size_bytes.saturating_sub(reply_count * MAX_SMALL_REPLY_BYTES);
        let cost = (excess_bytes / BYTES_PER_COST) as u64;
        if cost > 0
            && self.jobs.has_ready_member()
            && !Mutant::ShareCountsRequests.is_active()
            && let Some(job) = self.reply_jobs.get(&connection)
            && let Some(queue) = self.jobs.charge_member(job, cost)
        {
            queue.clients.charge_member(&connection, cost);
        }
        cost
    }

    pub fn handle_connection_closed(&mut self, connection: ConnectionId) {
        self.reply_jobs.remove(&connection);
        self.unsorted_batches.retain(|batch| batch.connection != connection);
        self.unsorted_bytes = self.unsorted_batches.iter().map(ReceivedBatch::compute_size).sum();
        self.replays.remove_connection(connection);
        for job in self.jobs.iter_queues() {
            let size_bytes = job.clients.remove_queue(&connection).map_or(0, |it| it.size_bytes());
            job.size_bytes -= size_bytes;
            self.job_bytes -= size_bytes;
        }
    }

    fn is_sorting(&self) -> bool {
        self.jobs.has_ready_member() || !self.replays.is_empty()
    }

    /// Whether a request that has waited since `time` may run before the woken tasks. Those have
    /// returned their credits, so without this limit new requests would take most of each iteration.
    fn is_due(&self, time: Timestamp) -> bool {
        self.oldest_wake_time.is_none_or(|wake_time| time <= wake_time + TARGET_DELAY)
    }

    fn count_bytes(&self) -> usize {
        self.unsorted_bytes + self.replays.size_bytes() + self.job_bytes
    }

    fn resume_jobs(&mut self, now: Timestamp) {
        while self.get_resume_time().is_some_and(|time| time <= now)
            && let Some((_, job)) = self.throttled_jobs.pop_first()
        {
            self.jobs.open_queue(&job, true).is_throttled = false;
        }
    }

    fn start_job_turn(&mut self, now: Timestamp) -> Option<Turn> {
        loop {
            let (job, queue) = self.jobs.find_next_member()?;
            let limit = self.rate_limits.get_mut(&job);
            let tokens = limit.map(|limit| (limit.count_tokens(now), limit.get_resume_time()));
            match (queue.clients.find_next_member(), tokens) {
                (None, _) => {}
                (Some(_), Some((0, resume_time))) => {
                    queue.is_throttled = true;
                    self.throttled_jobs.insert((resume_time, job.clone()));
                }
                (Some((connection, batches)), _) => {
                    let oldest_time =
                        batches.get_oldest_time().expect("a ready client has a batch");
                    self.is_due(oldest_time).then_some(())?;
                    let batch = self.change_queue(&job, connection, false, |it| it.take_batch(now));
                    let batch = batch.expect("the first copy of a request stays queued");
                    return Some(Turn::new(
                        batch,
                        Source::Job(job),
                        tokens.map(|(count, _)| count),
                    ));
                }
            }
            self.jobs.finish_turn(&job, 0, false);
        }
    }

    /// Applies `change` to the queue of one client of `job`. With `is_ready`, that client gets a turn.
    fn change_queue<T>(
        &mut self,
        job: &JobTag,
        connection: ConnectionId,
        is_ready: bool,
        change: impl FnOnce(&mut BatchQueue) -> T,
    ) -> T {
        let is_job_ready = is_ready && self.jobs.get_queue(job).is_none_or(|it| !it.is_throttled);
        let job = self.jobs.open_queue(job, is_job_ready);
        let queue = job.clients.open_queue(&connection, is_ready);
        let previous_bytes = queue.size_bytes();
        let result = change(queue);
        job.size_bytes = job.size_bytes + queue.size_bytes() - previous_bytes;
        self.job_bytes = self.job_bytes + queue.size_bytes() - previous_bytes;
        result
    }

    fn sort_batches(&mut self) {
        self.unsorted_bytes = 0;
        while let Some(batch) = self.unsorted_batches.pop_front() {
            for (job, part) in split_by_job(batch) {
                self.enqueue_batch(job, part);
            }
        }
    }

    /// `job` is `None` for replays.
    fn enqueue_batch(&mut self, job: Option<JobTag>, mut batch: ReceivedBatch) {
        let (max_bytes, queued_bytes) = (MAX_QUEUED_BYTES.get(), self.count_bytes());
        let reserved_bytes = max_bytes / RESERVE_DIVISOR;
        if queued_bytes + batch.compute_size() > max_bytes - reserved_bytes {
            let job_bytes = match &job {
                Some(job) => self.jobs.get_queue(job).map_or(0, |queue| queue.size_bytes),
                None => self.replays.size_bytes(),
            };
            let free_bytes = (max_bytes - reserved_bytes).saturating_sub(queued_bytes);
            let small_job_bytes = (reserved_bytes / RESERVE_DIVISOR).saturating_sub(job_bytes);
            let usable_reserve = small_job_bytes.min(max_bytes.saturating_sub(queued_bytes));
            batch = self.refuse_excess(&batch, free_bytes.max(usable_reserve));
        }
        match job {
            _ if batch.is_empty() => {}
            Some(job) => self.change_queue(&job, batch.connection, true, |it| it.push_batch(batch)),
            None => self.replays.push_batch(batch),
        }
    }

    /// Returns the first requests of `batch` that fit in `max_bytes`, and refuses the others.
    fn refuse_excess(&mut self, batch: &ReceivedBatch, max_bytes: usize) -> ReceivedBatch {
        let (mut accepted, mut is_full) = (batch.copy_origin(), false);
        for encoded in batch.iter_encoded() {
            is_full |=
                accepted.compute_size() + ReceivedBatch::compute_request_size(encoded) > max_bytes;
            if !is_full {
                accepted.requests.push_encoded(encoded);
            } else if let Some(id) = RequestBatch::read_id(encoded) {
                self.refused_requests.push(Requester { connection: batch.connection, id });
            }
        }
        accepted
    }
}

/// Returns the requests of each job in their order. Replays, and requests that are invalid, have no job.
fn split_by_job(mut batch: ReceivedBatch) -> SmallVec<[(Option<JobTag>, ReceivedBatch); 1]> {
    let map_job = |job| if Mutant::ShareIgnoresJobs.is_active() { JobTag::default() } else { job };
    if let Some(job) = batch.requests.get_common_job().cloned() {
        return [(Some(map_job(job)), batch)].into();
    }
    // Each job with its request count, and for each request the index of its job.
    let mut jobs = SmallVec::<[(Option<JobTag>, usize); 8]>::new();
    let mut indexes = SmallVec::<[usize; 128]>::new();
    for job in batch.iter_jobs() {
        let job = job.map(map_job);
        let index = jobs.iter().position(|(other, _)| *other == job).unwrap_or_else(|| {
            jobs.push((job, 0));
            jobs.len() - 1
        });
        jobs[index].1 += 1;
        indexes.push(index);
    }
    if jobs.len() <= 1 {
        return [(jobs.pop().and_then(|(job, _)| job), batch)].into();
    }
    let mut parts = SmallVec::from_iter(jobs.into_iter().map(|(job, request_count)| {
        (
            job,
            ReceivedBatch {
                requests: batch.requests.create_part(request_count),
                ..batch.copy_origin()
            },
        )
    }));
    for index in indexes {
        let (_, part): &mut (_, ReceivedBatch) = &mut parts[index];
        batch.requests.move_request(&mut batch.offset, Some(&mut part.requests));
    }
    parts
}
