//! The attempts at a snapshot of one directory, one at a time.

use std::time::Duration;

use flushline_protocol::{
    InodeId, RequestId, SnapshotId, StripeContents, StripeLockId, StripeRequest, StripeResponse,
    StripeResult, StripeStep, Term, Timestamp, TransactionMessage,
};

use super::readers::{Answer, Batch, MAX_LIMIT_FACTOR, Reader, Readers};
use crate::context::ReplicaContext;
use crate::gate::Dependency;
use crate::leader::exchanges::{Exchange, Exchanges};
use crate::leader::scheduler::Scheduler;
use crate::leader::scheduler::tasks::{StripeTask, Task};
use crate::leader::wait::TaskId;

/// The initial timeout of locking: how long an outage of one stripe blocks the creates on the others.
const MIN_LOCK_TIMEOUT: Duration = Duration::from_millis(50);
/// The same for a drain, which blocks only transactions and has to outlast them.
const MIN_DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_TIMEOUT: Duration = Duration::from_secs(10);

/// The most that a drain adds to the pause between snapshots. All transactions that it has blocked begin
/// as soon as its fence is released.
const MAX_DRAIN_PAUSE: Duration = Duration::from_millis(50);

/// The drains before stripes are locked in shard order. A failover during the first one loses a fence.
const MAX_DRAIN_COUNT: u8 = 2;

/// Probes and reads start again after this long, because stripe 0 gets no retransmission.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);

/// How long a coordinator without readers remembers its lock timeout.
const RETENTION: Duration = Duration::from_secs(5);

/// Sends a coordinator's requests.
pub struct Messenger<'a> {
    pub context: &'a mut ReplicaContext,
    pub scheduler: &'a mut Scheduler,
    pub exchanges: &'a mut Exchanges,
    pub last_snapshot: &'a mut SnapshotId,
}

pub struct Coordinator {
    directory: InodeId,
    waiting: Readers,
    oldest_reader: RequestId,
    snapshot: SnapshotId,
    phase: Phase,
    phase_start: Timestamp,
    lock_timeout: AdaptiveTimeout,
    drain_timeout: AdaptiveTimeout,
    /// The term of each stripe's leader when the last attempt failed.
    terms_at_abandonment: Vec<Term>,
    /// Whether an attempt has failed since all stripes last answered a probe.
    needs_probe: bool,
    /// How long the current attempt has blocked mutations. The next one waits as long, so that they do
    /// not starve.
    blocked_duration: Duration,
    earliest_start: Timestamp,
    /// The drains of the current attempt.
    drain_count: u8,
    /// Restarts at 1 after a read times out, because a slow disk might never finish a larger batch.
    max_batch_factor: u64,
}

/// Each vector has the response of every stripe that has answered.
enum Phase {
    Idle,
    Probing(Vec<Option<()>>),
    Draining(Vec<Option<()>>),
    /// The response of a busy stripe has no lock.
    Locking(LockOrder, Vec<Option<Option<StripeLockId>>>),
    Reading(Batch, Vec<Option<StripeContents>>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum LockOrder {
    /// No stripe may wait, because a transaction may be waiting for a later one.
    Parallel,
    Ascending,
}

/// A set of stripes, with one bit for each index.
type StripeMask = u64;

/// Adapts to slow stripes but not to outages, since a longer timeout blocks the other stripes longer.
struct AdaptiveTimeout {
    min: Duration,
    current: Duration,
    /// The stripes that the last expiry waited for, if no snapshot has succeeded since.
    late_stripes: StripeMask,
}

impl AdaptiveTimeout {
    fn new(min: Duration) -> Self {
        Self { min, current: min, late_stripes: 0 }
    }

    /// Doubles the timeout if a stripe is late again, although it has answered a probe meanwhile.
    fn record_expiry(&mut self, late_stripes: StripeMask) {
        if std::mem::replace(&mut self.late_stripes, late_stripes) & late_stripes != 0 {
            self.current = (2 * self.current).min(MAX_TIMEOUT).max(self.min);
        }
    }

    /// Decays the timeout toward twice `duration`. Returns `duration` without the excess that a pause
    /// of this process may have added.
    fn record_duration(&mut self, duration: Duration) -> Duration {
        let duration = duration.min(self.current);
        self.current = (2 * duration).clamp(self.current * 7 / 8, self.current).max(self.min);
        duration
    }
}

fn find_unanswered<T>(responses: &[Option<T>]) -> StripeMask {
    build_mask(responses.iter().map(Option::is_none))
}

fn build_mask(members: impl DoubleEndedIterator<Item = bool>) -> StripeMask {
    members.rfold(0, |mask, is_member| mask << 1 | StripeMask::from(is_member))
}

/// Stores the response of the stripe `index`, and returns all responses once they are complete.
fn collect_response<T>(responses: &mut Vec<Option<T>>, index: u16, response: T) -> Option<Vec<T>> {
    responses[usize::from(index)] = Some(response);
    responses.iter().all(Option::is_some).then(|| responses.drain(..).flatten().collect())
}

impl Coordinator {
    pub fn new(directory: InodeId, relay_delay: Duration) -> Self {
        Self {
            directory,
            waiting: Readers::new(),
            oldest_reader: RequestId::default(),
            snapshot: SnapshotId::default(),
            phase: Phase::Idle,
            phase_start: Timestamp::default(),
            lock_timeout: AdaptiveTimeout::new(MIN_LOCK_TIMEOUT + relay_delay),
            drain_timeout: AdaptiveTimeout::new(MIN_DRAIN_TIMEOUT + relay_delay),
            terms_at_abandonment: Vec::new(),
            needs_probe: false,
            blocked_duration: Duration::ZERO,
            earliest_start: Timestamp::default(),
            drain_count: 0,
            max_batch_factor: MAX_LIMIT_FACTOR,
        }
    }

    /// Returns the number of readers that wait for the next snapshot.
    pub fn add_reader(&mut self, task_id: TaskId, reader: Reader) -> usize {
        self.waiting.entry(task_id).or_insert(reader);
        self.waiting.len()
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        match self.phase {
            Phase::Idle => (!self.waiting.is_empty()).then_some(self.earliest_start),
            Phase::Draining(_) => Some(self.phase_start + self.drain_timeout.current),
            Phase::Locking(..) => Some(self.phase_start + self.lock_timeout.current),
            Phase::Probing(_) | Phase::Reading(..) => Some(self.phase_start + RESPONSE_TIMEOUT),
        }
    }

    /// Returns whether the coordinator is still needed.
    pub fn advance(&mut self, messenger: &mut Messenger) -> bool {
        let now = messenger.context.now;
        // During an outage, readers time out and arrive again.
        while let Some(oldest) = self.waiting.first_entry()
            && !messenger.scheduler.is_parked(*oldest.key())
        {
            oldest.remove();
        }
        if self.waiting.len() > 2 * messenger.scheduler.parked_count() {
            self.waiting.retain(|task_id, _| messenger.scheduler.is_parked(*task_id));
        }
        let Some(deadline) = self.next_deadline() else {
            return now < self.earliest_start + RETENTION;
        };
        match self.phase {
            _ if now < deadline => {}
            // The previous readers have timed out. A stripe that is still down must not double a timeout.
            Phase::Idle if self.needs_probe => self.start_probing(messenger),
            Phase::Idle => {
                (self.blocked_duration, self.drain_count) = (Duration::ZERO, 0);
                self.allocate_snapshot_id(messenger);
                self.start_locking(messenger, LockOrder::Parallel);
            }
            Phase::Probing(_) if !self.waiting.is_empty() => {
                self.phase_start = now;
                self.send_step(messenger, 0, StripeStep::Probe);
            }
            Phase::Draining(ref responses) => {
                self.drain_timeout.record_expiry(find_unanswered(responses));
                self.abandon_attempt(messenger);
            }
            Phase::Locking(_, ref responses) => {
                self.lock_timeout.record_expiry(find_unanswered(responses));
                self.abandon_attempt(messenger);
            }
            Phase::Reading(..) => {
                self.max_batch_factor = 1;
                self.abandon_attempt(messenger);
            }
            Phase::Probing(_) => self.abandon_attempt(messenger),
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
            (Phase::Probing(probes) | Phase::Draining(probes), StripeResult::Probed) => {
                messenger.exchanges.end_exchange(exchange);
                match (collect_response(probes, index, ()), &self.phase) {
                    (None, _) => {}
                    (_, Phase::Probing(_)) => self.finish_probing(messenger),
                    _ => self.start_locking(messenger, LockOrder::Parallel),
                }
            }
            (_, StripeResult::Busy) => self.handle_lock(messenger, stripe, None),
            (_, StripeResult::Locked(lock)) => self.handle_lock(messenger, stripe, Some(lock)),
            (Phase::Reading(batch, stripes), StripeResult::Read(contents))
                if contents.pages.len() == batch.queries.len() =>
            {
                messenger.exchanges.end_exchange(exchange);
                if let Some(stripes) = collect_response(stripes, index, contents) {
                    let answers = std::mem::take(batch).into_answers(&stripes, &mut self.waiting);
                    (self.lock_timeout.late_stripes, self.drain_timeout.late_stripes) = (0, 0);
                    self.max_batch_factor = (2 * self.max_batch_factor).min(MAX_LIMIT_FACTOR);
                    self.enter_phase(Phase::Idle, messenger.context.now);
                    return answers;
                }
            }
            (Phase::Reading(_, stripes), StripeResult::LockLost)
                if stripes[usize::from(index)].is_none() =>
            {
                self.lock_timeout.record_expiry(find_unanswered(stripes));
                self.abandon_attempt(messenger);
            }
            _ => {}
        }
        Vec::new()
    }

    fn handle_lock(
        &mut self,
        messenger: &mut Messenger,
        stripe: InodeId,
        lock: Option<StripeLockId>,
    ) {
        let Phase::Locking(order, ref mut responses) = self.phase else { return };
        let index = stripe.stripe_index();
        if responses[usize::from(index)].is_some() {
            return;
        }
        messenger.exchanges.end_exchange(Exchange::Stripe(stripe));
        let Some(responses) = collect_response(responses, index, lock) else {
            if order == LockOrder::Ascending && stripe != self.directory.last_stripe() {
                self.send_step(messenger, index + 1, self.build_lock_step(order));
            }
            return;
        };
        if let Some(locks) = Option::<Vec<_>>::from_iter(responses) {
            return self.start_reading(messenger, &locks);
        }
        self.start_draining(messenger);
        self.drain_count += 1;
        // No fence stops the transactions that begin on a shard without a stripe.
        if self.drain_count > MAX_DRAIN_COUNT {
            self.start_locking(messenger, LockOrder::Ascending);
        }
    }

    fn abandon_attempt(&mut self, messenger: &mut Messenger) {
        if let Phase::Reading(batch, _) = &mut self.phase {
            self.waiting.append(&mut batch.readers);
        }
        self.terms_at_abandonment = self.list_terms(messenger);
        self.needs_probe = true;
        self.start_probing(messenger);
    }

    /// Unlocks the stripes, and probes them if a reader waits.
    fn start_probing(&mut self, messenger: &mut Messenger) {
        let (phase, step) = match self.waiting.is_empty() {
            true => (Phase::Idle, StripeStep::Unlock),
            false => (Phase::Probing(self.build_empty_responses()), StripeStep::Probe),
        };
        self.allocate_snapshot_id(messenger);
        let now = messenger.context.now;
        self.enter_phase(phase, now);
        // All stripes may be available only briefly after an outage, and a long pause would miss that.
        self.earliest_start = self.earliest_start.min(now + self.lock_timeout.current);
        self.broadcast_step(messenger, |_| step.clone());
    }

    /// A stripe that has a new leader was late because of an outage, so it lengthens no timeout.
    fn finish_probing(&mut self, messenger: &Messenger) {
        let terms = self.list_terms(messenger).into_iter().zip(&self.terms_at_abandonment);
        let same_leaders = build_mask(terms.map(|(term, earlier)| term == *earlier));
        self.lock_timeout.late_stripes &= same_leaders;
        self.drain_timeout.late_stripes &= same_leaders;
        self.needs_probe = false;
        self.enter_phase(Phase::Idle, messenger.context.now);
    }

    fn list_terms(&self, messenger: &Messenger) -> Vec<Term> {
        messenger.exchanges.list_known_terms(self.directory.iter_stripes().map(InodeId::shard))
    }

    fn start_draining(&mut self, messenger: &mut Messenger) {
        self.allocate_snapshot_id(messenger);
        self.enter_phase(Phase::Draining(self.build_empty_responses()), messenger.context.now);
        let timeout = self.drain_timeout.current + 2 * self.lock_timeout.current;
        let timeout_ms = timeout.as_millis() as u32;
        self.broadcast_step(messenger, |_| StripeStep::Drain { timeout_ms });
    }

    fn start_locking(&mut self, messenger: &mut Messenger, order: LockOrder) {
        self.enter_phase(
            Phase::Locking(order, self.build_empty_responses()),
            messenger.context.now,
        );
        match order {
            LockOrder::Ascending => self.send_step(messenger, 0, self.build_lock_step(order)),
            _ => self.broadcast_step(messenger, |_| self.build_lock_step(order)),
        }
    }

    /// Every reader that has arrived by now may share the snapshot.
    fn start_reading(&mut self, messenger: &mut Messenger, locks: &[StripeLockId]) {
        let batch =
            Batch::take_from(&mut self.waiting, messenger.context.now, self.max_batch_factor);
        self.broadcast_step(messenger, |index| StripeStep::Read {
            lock: locks[usize::from(index)],
            queries: batch.queries.clone(),
        });
        self.enter_phase(
            Phase::Reading(batch, self.build_empty_responses()),
            messenger.context.now,
        );
    }

    fn enter_phase(&mut self, phase: Phase, now: Timestamp) {
        let duration = now - std::mem::replace(&mut self.phase_start, now);
        self.blocked_duration += match std::mem::replace(&mut self.phase, phase) {
            Phase::Draining(_) => self.drain_timeout.record_duration(duration).min(MAX_DRAIN_PAUSE),
            Phase::Locking(..) => self.lock_timeout.record_duration(duration),
            _ => return,
        };
        self.earliest_start = now + self.blocked_duration;
    }

    /// No earlier response counts from here on, and a stripe that sees the new id unlocks.
    fn allocate_snapshot_id(&mut self, messenger: &mut Messenger) {
        let (term, number) = (messenger.context.node.term(), messenger.last_snapshot.number + 1);
        *messenger.last_snapshot = SnapshotId { term, number };
        self.snapshot = *messenger.last_snapshot;
        if let Some(reader) = self.waiting.values().next() {
            self.oldest_reader = reader.request;
        }
    }

    fn build_empty_responses<T>(&self) -> Vec<Option<T>> {
        self.directory.iter_stripes().map(|_| None).collect()
    }

    fn build_lock_step(&self, order: LockOrder) -> StripeStep {
        let timeout_ms = 2 * self.lock_timeout.current.as_millis() as u32;
        StripeStep::Lock { may_wait: order == LockOrder::Ascending, timeout_ms }
    }

    fn broadcast_step(&self, messenger: &mut Messenger, build_step: impl Fn(u16) -> StripeStep) {
        for index in 0..self.directory.stripe_count() {
            self.send_step(messenger, index, build_step(index));
        }
    }

    fn send_step(&self, messenger: &mut Messenger, index: u16, step: StripeStep) {
        let Messenger { context, scheduler, exchanges, .. } = messenger;
        let (stripe, reader) = (self.directory.get_stripe(index), self.oldest_reader);
        let has_response = step != StripeStep::Unlock;
        let request = StripeRequest { stripe, snapshot: self.snapshot, reader, step };
        if index == 0 {
            return scheduler.spawn_task(Task::Stripe(StripeTask::new(None, request, context.now)));
        }
        let (exchange, shard) = (Exchange::Stripe(stripe), stripe.shard());
        let message = TransactionMessage::StripeRequest(request);
        if has_response {
            exchanges.send_until_answered(context, exchange, shard, Dependency::None, message);
        } else {
            exchanges.end_exchange(exchange);
            exchanges.send_once(context, shard, Dependency::None, message);
        }
    }
}
