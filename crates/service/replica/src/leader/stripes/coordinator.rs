//! The attempts at a snapshot of one directory, one at a time.

use std::time::Duration;

use flushline_protocol::{
    InodeId, RequestId, SnapshotId, StripeContents, StripeLockId, StripeRequest, StripeResponse,
    StripeResult, StripeStep, Timestamp, TransactionMessage,
};

use super::StripeTask;
use super::readers::{Answer, Batch, Reader, Readers};
use crate::gate::Dependency;
use crate::host::Host;
use crate::leader::router::{Exchange, Router};
use crate::leader::scheduler::Scheduler;
use crate::leader::tasks::{Task, TaskId};

/// Bounds on the time to lock all stripes. The lower one is how long an outage of one stripe blocks
/// the others.
const MIN_LOCK_TIMEOUT: Duration = Duration::from_millis(50);
const MAX_LOCK_TIMEOUT: Duration = Duration::from_secs(10);

/// Probes and reads start again after this long, because stripe 0 gets no retransmission.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);

/// How long a coordinator without readers remembers its lock timeout.
const RETENTION: Duration = Duration::from_secs(5);

/// Sends a coordinator's requests.
pub struct Messenger<'a> {
    pub host: &'a mut Host,
    pub scheduler: &'a mut Scheduler,
    pub router: &'a mut Router,
    pub last_snapshot: &'a mut SnapshotId,
}

pub struct Coordinator {
    directory: InodeId,
    waiting: Readers,
    oldest_reader: RequestId,
    snapshot: SnapshotId,
    phase: Phase,
    phase_start: Timestamp,
    lock_timeout: Duration,
    /// The stripes stay unlocked for as long as they were locked, so that mutations do not starve.
    earliest_start: Timestamp,
}

/// Each vector has the response of every stripe that has answered.
enum Phase {
    Idle,
    Probing(Vec<Option<()>>),
    Locking { order: LockOrder, locks: Vec<Option<StripeLockId>> },
    Reading(Batch, Vec<Option<StripeContents>>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum LockOrder {
    /// No stripe may wait, because a transaction may be waiting for a later one.
    Parallel,
    Ascending,
}

/// Stores the response of the stripe `index`, and returns all responses once they are complete.
fn collect_response<T>(responses: &mut Vec<Option<T>>, index: u16, response: T) -> Option<Vec<T>> {
    responses[usize::from(index)] = Some(response);
    responses.iter().all(Option::is_some).then(|| responses.drain(..).flatten().collect())
}

impl Coordinator {
    pub fn new(directory: InodeId) -> Self {
        Self {
            directory,
            waiting: Readers::new(),
            oldest_reader: Default::default(),
            snapshot: SnapshotId::default(),
            phase: Phase::Idle,
            phase_start: Timestamp::default(),
            lock_timeout: Duration::ZERO,
            earliest_start: Timestamp::default(),
        }
    }

    pub fn add_reader(&mut self, task_id: TaskId, reader: Reader) {
        self.waiting.entry(task_id).or_insert(reader);
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        match self.phase {
            Phase::Idle => (!self.waiting.is_empty()).then_some(self.earliest_start),
            Phase::Locking { .. } => Some(self.phase_start + self.lock_timeout),
            Phase::Probing(_) | Phase::Reading(..) => Some(self.phase_start + RESPONSE_TIMEOUT),
        }
    }

    /// Returns whether the coordinator is still needed.
    pub fn advance(&mut self, messenger: &mut Messenger) -> bool {
        let now = messenger.host.now;
        // During an outage, readers time out and arrive again.
        while let Some(oldest) = self.waiting.first_entry()
            && !messenger.scheduler.is_parked(*oldest.key())
        {
            oldest.remove();
        }
        if self.waiting.len() > 2 * messenger.scheduler.parked_count() {
            self.waiting.retain(|task_id, _| messenger.scheduler.is_parked(*task_id));
        }
        let is_due = self.next_deadline().is_some_and(|deadline| deadline <= now);
        match self.phase {
            Phase::Idle if is_due => self.start_locking(messenger, LockOrder::Parallel),
            Phase::Idle if self.waiting.is_empty() => return now < self.earliest_start + RETENTION,
            Phase::Locking { .. } if is_due => {
                self.end_locking(now);
                self.start_probing(messenger);
            }
            _ if is_due => self.start_probing(messenger),
            _ => {}
        }
        true
    }

    pub fn handle_response(
        &mut self,
        messenger: &mut Messenger,
        StripeResponse { stripe, snapshot, result }: StripeResponse,
    ) -> Vec<Answer> {
        let (index, exchange) = (stripe.stripe_index(), Exchange::Stripe(stripe));
        match (&mut self.phase, result) {
            _ if snapshot != self.snapshot => {}
            (Phase::Probing(probes), StripeResult::Probed) => {
                messenger.router.end_exchange(exchange);
                if collect_response(probes, index, ()).is_some() {
                    self.phase = Phase::Idle;
                }
            }
            (Phase::Locking { .. }, StripeResult::Busy) => {
                self.broadcast_step(messenger, |_| StripeStep::Unlock);
                self.start_locking(messenger, LockOrder::Ascending);
            }
            (&mut Phase::Locking { order, ref mut locks }, StripeResult::Locked(lock))
                if locks[usize::from(index)].is_none() =>
            {
                messenger.router.end_exchange(exchange);
                if let Some(locks) = collect_response(locks, index, lock) {
                    self.end_locking(messenger.host.now);
                    self.start_reading(messenger, &locks);
                } else if order == LockOrder::Ascending {
                    self.send_step(messenger, index + 1, self.build_lock_step(order));
                }
            }
            (Phase::Reading(batch, stripes), StripeResult::Read(contents))
                if contents.pages.len() == batch.queries.len() =>
            {
                messenger.router.end_exchange(exchange);
                if let Some(stripes) = collect_response(stripes, index, contents) {
                    let answers = std::mem::take(batch).into_answers(&stripes, &mut self.waiting);
                    self.phase = Phase::Idle;
                    return answers;
                }
            }
            (Phase::Reading(_, stripes), StripeResult::LockLost)
                if stripes[usize::from(index)].is_none() =>
            {
                self.lock_timeout *= 2;
                self.start_probing(messenger);
            }
            _ => {}
        }
        Vec::new()
    }

    /// Abandons the current attempt. The probe of a later snapshot also unlocks.
    fn start_probing(&mut self, messenger: &mut Messenger) {
        if let Phase::Reading(batch, _) = &mut self.phase {
            self.waiting.append(&mut batch.readers);
        }
        let (phase, step) = match self.waiting.is_empty() {
            true => (Phase::Idle, StripeStep::Unlock),
            false => (Phase::Probing(self.build_empty_responses()), StripeStep::Probe),
        };
        self.start_phase(messenger, phase);
        self.broadcast_step(messenger, |_| step.clone());
    }

    fn start_locking(&mut self, messenger: &mut Messenger, order: LockOrder) {
        let min_timeout = MIN_LOCK_TIMEOUT + messenger.host.config.batching_delay;
        self.lock_timeout = self.lock_timeout.min(MAX_LOCK_TIMEOUT).max(min_timeout);
        let locks = self.build_empty_responses();
        self.start_phase(messenger, Phase::Locking { order, locks });
        match order {
            LockOrder::Parallel => self.broadcast_step(messenger, |_| self.build_lock_step(order)),
            LockOrder::Ascending => self.send_step(messenger, 0, self.build_lock_step(order)),
        }
    }

    fn end_locking(&mut self, now: Timestamp) {
        // A pause of this process must not count.
        let duration = (now - self.phase_start).min(self.lock_timeout);
        (self.earliest_start, self.lock_timeout) = (now + duration, 2 * duration);
    }

    /// Every reader that has arrived by now may share the snapshot.
    fn start_reading(&mut self, messenger: &mut Messenger, locks: &[StripeLockId]) {
        let batch = Batch::take_from(&mut self.waiting);
        self.broadcast_step(messenger, |index| StripeStep::Read {
            lock: locks[usize::from(index)],
            queries: batch.queries.clone(),
        });
        self.phase = Phase::Reading(batch, self.build_empty_responses());
        self.phase_start = messenger.host.now;
    }

    /// Takes a new snapshot id, so that no earlier response counts in `phase`.
    fn start_phase(&mut self, messenger: &mut Messenger, phase: Phase) {
        let (term, number) = (messenger.host.node.term(), messenger.last_snapshot.number + 1);
        *messenger.last_snapshot = SnapshotId { term, number };
        (self.snapshot, self.phase) = (*messenger.last_snapshot, phase);
        self.phase_start = messenger.host.now;
        if let Some(reader) = self.waiting.values().next() {
            self.oldest_reader = reader.request;
        }
    }

    fn build_empty_responses<T>(&self) -> Vec<Option<T>> {
        self.directory.iter_stripes().map(|_| None).collect()
    }

    fn build_lock_step(&self, order: LockOrder) -> StripeStep {
        let timeout_ms = 2 * self.lock_timeout.as_millis() as u32;
        StripeStep::Lock { may_wait: order == LockOrder::Ascending, timeout_ms }
    }

    fn broadcast_step(&self, messenger: &mut Messenger, build_step: impl Fn(u16) -> StripeStep) {
        for index in 0..self.directory.stripe_count() {
            self.send_step(messenger, index, build_step(index));
        }
    }

    fn send_step(&self, messenger: &mut Messenger, index: u16, step: StripeStep) {
        let Messenger { host, scheduler, router, .. } = messenger;
        let (stripe, reader) = (self.directory.get_stripe(index), self.oldest_reader);
        let has_response = step != StripeStep::Unlock;
        let request = StripeRequest { stripe, snapshot: self.snapshot, reader, step };
        if index == 0 {
            return scheduler.spawn_task(Task::Stripe(StripeTask::new(None, request, host.now)));
        }
        let (exchange, shard) = (Exchange::Stripe(stripe), stripe.shard());
        let message = TransactionMessage::StripeRequest(request);
        if has_response {
            router.send_until_answered(host, exchange, shard, Dependency::None, message);
        } else {
            router.end_exchange(exchange);
            router.send_once(host, shard, Dependency::None, message);
        }
    }
}
