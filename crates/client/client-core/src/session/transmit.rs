//! Attempts: first sends, retransmissions, replays and the backoff after a refusal.

use std::collections::BTreeSet;
use std::time::Duration;

use flushline_faults::Mutant;
use flushline_protocol::{
    Call, ClientMessage, Credentials, CreditGrant, Durability, FileTime, Operation, Refusal,
    ReplicaId, ReplyMode, Request, RequestId, Sequence, ShardId, Term, Timestamp,
};

use super::{PendingOperation, ProvisionalReply, Resolution, Session, Stage, needs_all_stripes};
use crate::credits::{CreditState, QueueEntry};
use crate::link_queue::MAX_LINK_DELAY;
use crate::mutation_window::MutationWindow;
use crate::shared::{Shared, Timer};
use crate::{Failure, Output, Route};

/// How often a busy session scans its operations. One timer per session replaces one per request.
pub(super) const RETRANSMIT_CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// Retransmission only repairs a dropped message. Probes detect a failover much earlier.
const RETRANSMIT_BACKOFF: Backoff =
    Backoff { initial: Duration::from_millis(400), max: Duration::from_secs(2) };
const REFUSAL_BACKOFF: Backoff =
    Backoff { initial: Duration::from_millis(10), max: Duration::from_secs(1) };
/// The leader cannot see the queue of a slow link. This halves the credits in one round trip.
const SLOW_LINK_PERCENT: i8 = -50;

struct Backoff {
    initial: Duration,
    max: Duration,
}

impl Backoff {
    fn compute_delay(&self, attempt_count: u32) -> Duration {
        let factor = 2u32.saturating_pow(attempt_count.saturating_sub(1));
        self.initial.saturating_mul(factor).min(self.max)
    }
}

impl<T> PendingOperation<T> {
    fn is_sendable(&self) -> bool {
        !matches!(self.stage, Stage::Incomplete | Stage::AwaitingOtherShards)
    }

    /// Other requests wait for replays and id grants, and open handles depend on keepalives.
    fn needs_credit(&self) -> bool {
        self.provisional.is_none() && (self.context.is_some() || self.deadline.is_none())
    }

    fn to_queue_entry(&self, id: RequestId) -> QueueEntry {
        let is_mutation = self.call.operation.is_mutation();
        let scheduled_time = if self.has_priority { Timestamp(0) } else { self.scheduled_time };
        QueueEntry { scheduled_time, id, is_mutation }
    }

    pub(super) fn release_credit(&mut self, shared: &mut Shared<T>, id: RequestId) {
        let entry = self.to_queue_entry(id);
        shared
            .update_credits(self.shard, |credits| credits.release_credit(&mut self.credit, entry));
    }

    /// After a retransmission, an answer may be to either attempt. The queue delay is then the sample.
    pub(super) fn handle_answer(&mut self, shared: &mut Shared<T>, mut grant: CreditGrant) {
        let (now, queue_delay) = (shared.now, Duration::from_millis(grant.queue_delay_ms.into()));
        if let Some(time) = self.unanswered_time.take() {
            let attempt_time = self.attempt_time.unwrap_or(time);
            shared.leader_mut(self.shard).link_queue.record_answer(now, time, attempt_time);
            if now - time > queue_delay + MAX_LINK_DELAY {
                grant.change_percent = grant.change_percent.min(SLOW_LINK_PERCENT);
            }
        }
        if let CreditState::Held { .. } = self.credit {
            let latency = self.send_time.take().map_or(queue_delay, |time| shared.now - time);
            shared.leader_mut(self.shard).record_latency(latency);
            shared.update_credits(self.shard, |credits| credits.apply_grant(grant));
        }
    }

    fn schedule_retransmission(&mut self, shared: &mut Shared<T>, start: Timestamp) {
        self.retry_time = start
            + shared.leader_mut(self.shard).get_answer_delay()
            + RETRANSMIT_BACKOFF.compute_delay(self.attempt_count);
    }

    fn is_sent_as_cancellation(&self) -> bool {
        self.is_cancelled || self.deadline.is_none() && self.provisional.is_none()
    }

    /// A request for a provisional reply is valid in one term, so each failover of its origin aborts
    /// its transaction. The move of a directory, or a change of a striped one, visits so many shards that
    /// this can recur.
    fn is_long_transaction_likely(&self, term: Term) -> bool {
        let Operation::Rename { new_parent, new_name, .. } = &self.call.operation else {
            return self.call.operation.is_mutation() && needs_all_stripes(&self.call.operation);
        };
        new_parent.find_stripe(new_name).shard() != self.shard
            || self.is_sent() && self.stage != Stage::Sent(term)
    }

    /// Chooses the predecessor of the next attempt, and pins it.
    fn update_predecessor(&mut self, sequence: Sequence, window: &mut MutationWindow) {
        let predecessor = match &self.provisional {
            _ if self.is_sent_as_cancellation() => None,
            Some(reply) => window.replay_order.range(..(reply.position, sequence)).next_back(),
            None => window.replay_order.last(),
        };
        self.after = predecessor.map(|(_, sequence)| *sequence);
        if let Some(after) = self.after
            && !self.pinned_predecessors.contains(&after)
        {
            window.add_pin(after);
            self.pinned_predecessors.push(after);
        }
    }
}

impl<T> Session<T> {
    /// Sends an attempt, unless the operation still waits for something.
    pub(super) fn send_request(&mut self, shared: &mut Shared<T>, sequence: Sequence) {
        let Some(operation) = self.operations.get_mut(&sequence) else { return };
        if !operation.is_sendable() {
            return;
        }
        let id = RequestId { client: self.client, sequence };
        let (shard, now, driver_time) = (operation.shard, shared.now, shared.clock.driver_time());
        let leader = shared.leader_mut(shard);
        let Some(index) = leader.get_leader_or_defer(self.client) else { return };
        let (term, recent_lsn) = (leader.term(), leader.get_recent_lsn(driver_time));
        let window = self.windows.get_mut(&shard);
        if let Some(window) = &window
            && (operation.call.operation.is_mutation() && !window.is_within_limit(sequence)
                || window.cancelled_count > 0 && !operation.is_cancelled)
        {
            return operation.release_credit(shared, id);
        }
        let entry = operation.to_queue_entry(id);
        if operation.needs_credit()
            && !leader.credits.acquire_credit(now, &mut operation.credit, entry)
        {
            return;
        }
        if let Some(window) = window {
            operation.update_predecessor(sequence, window);
        }
        if operation.is_long_transaction_likely(term) {
            operation.durability = Durability::Sync;
        }
        let is_same_term = operation.stage == Stage::Sent(term);
        operation.attempt_count = if is_same_term { operation.attempt_count + 1 } else { 1 };
        operation.stage = Stage::Sent(term);
        if operation.call.operation.is_mutation() {
            operation.sent_after = operation.sent_after.or(recent_lsn);
        }
        operation.send_time = (operation.attempt_count == 1).then_some(shared.now);
        let unanswered_time = operation.unanswered_time.filter(|_| is_same_term);
        (operation.unanswered_time, operation.attempt_time) =
            (unanswered_time.or(Some(now)), Some(now));
        operation.schedule_retransmission(shared, now);
        self.retransmissions.push((operation.retry_time, sequence));
        let mode = match (&operation.provisional, operation.durability) {
            _ if operation.is_sent_as_cancellation() => ReplyMode::Cancel,
            (Some(reply), _) => ReplyMode::Replay { expected: Box::new(reply.success.clone()) },
            _ if self.owner.is_some() && !operation.call.operation.is_mutation() => {
                ReplyMode::OnBehalfOf(Vec::from_iter(self.owner).into())
            }
            // A traverse that follows no provisional mutation has no provisional result.
            _ if operation.after.is_none() && !operation.call.operation.is_mutation() => {
                ReplyMode::Sync
            }
            (None, Durability::Async) => ReplyMode::Provisional { term },
            (None, Durability::Sync) => ReplyMode::Sync,
        };
        let (after, call) = (operation.after, operation.call.clone());
        let (replica, age) = (ReplicaId { shard, index }, shared.now - operation.scheduled_time);
        let output = self.build_request(replica, sequence, after, mode, age, call);
        shared.outputs.push_back(output);
    }

    /// Tells `shard` that an fsync waits for it. The reply is not needed: the fsync returns when
    /// each mutation that it covers has its own final reply.
    pub(super) fn send_fsync(&self, shared: &mut Shared<T>, shard: ShardId) {
        if let Some(sequence) = self.fsyncs.latest_pending()
            && let Some(window) = self.windows.get(&shard)
            && let Some(&(_, after)) = window.replay_order.last()
            && let Some(index) = shared.leader_mut(shard).get_leader_or_defer(self.client)
        {
            let operation = Operation::Fsync { shard };
            let call =
                Call { caller: Credentials::default(), time: FileTime::default(), operation };
            let replica = ReplicaId { shard, index };
            let output = self.build_request(
                replica,
                sequence,
                Some(after),
                ReplyMode::Sync,
                Duration::ZERO,
                call,
            );
            shared.outputs.push_back(output);
        }
    }

    /// Replays the provisional mutations of `shard`, and queues its other requests for credits.
    pub(crate) fn resend_requests(&mut self, shared: &mut Shared<T>, shard: ShardId) {
        if shared.leader_mut(shard).get_leader_or_defer(self.client).is_none() {
            return;
        }
        self.replay_mutations(shared, shard);
        for sequence in self.operations.find_sequences(|origin, _| origin == shard) {
            let operation = self.operations.get_mut(&sequence).expect("it was just found");
            if needs_all_stripes(&operation.call.operation) {
                operation.release_credit(shared, RequestId { client: self.client, sequence });
                operation.has_priority = true;
            }
            if operation.needs_credit() && operation.is_sendable() {
                let entry = operation.to_queue_entry(RequestId { client: self.client, sequence });
                shared.update_credits(shard, |credits| {
                    credits.queue_request(&mut operation.credit, entry)
                });
            } else if operation.provisional.is_none() {
                self.send_request(shared, sequence);
            }
        }
    }

    /// Sends the queued operation `sequence`, which has got a credit.
    pub(crate) fn handle_credit(
        &mut self,
        shared: &mut Shared<T>,
        sequence: Sequence,
        credit: CreditState,
    ) {
        let operation = self.operations.get_mut(&sequence).expect("a queued request is pending");
        operation.credit = credit;
        let (now, timeout) = (shared.now, shared.config.operation_timeout);
        let credits = &mut shared.leader_mut(operation.shard).credits;
        if (!operation.is_sent() || Mutant::SentRequestRefused.is_active())
            && !credits.admit_queued_request(now, operation.scheduled_time, timeout)
        {
            self.resolve_operation(shared, sequence, Resolution::Failed(Failure::QueueFull));
        } else {
            self.send_request(shared, sequence);
        }
    }

    pub(super) fn retry_due_operations(&mut self, shared: &mut Shared<T>) {
        let now = shared.now;
        // The timer also fires at each deadline, and a scan per deadline would take quadratic time.
        if now < self.next_retry_scan {
            return;
        }
        self.next_retry_scan = now + RETRANSMIT_CHECK_INTERVAL;
        let due = self.retransmissions.extract_if(.., |(time, _)| *time <= now);
        for sequence in BTreeSet::from_iter(due.map(|(_, sequence)| sequence)) {
            self.retry_if_due(shared, sequence);
            // Without a leader or a credit, it was not sent.
            if self.operations.get(&sequence).is_some_and(|operation| operation.retry_time <= now) {
                self.retransmissions.push((now, sequence));
            }
        }
    }

    pub(crate) fn retry_if_due(&mut self, shared: &mut Shared<T>, sequence: Sequence) {
        let Some(operation) = self.operations.get_mut(&sequence) else { return };
        if operation.retry_time > shared.now {
            return;
        }
        let leader = shared.leader_mut(operation.shard);
        let max_silence = leader.get_answer_delay() + RETRANSMIT_BACKOFF.initial;
        if let Some(progress_time) =
            operation.attempt_time.and_then(|time| leader.link_queue.get_progress_time(time))
            && let retry_time = progress_time + max_silence
            && retry_time > shared.now
        {
            operation.retry_time = retry_time;
            return self.retransmissions.push((retry_time, sequence));
        }
        if operation.provisional.is_some() {
            let shard = operation.shard;
            self.replay_mutations(shared, shard);
        } else {
            self.send_request(shared, sequence);
            self.unpin_saved_predecessors(shared, sequence);
        }
    }

    pub(crate) fn handle_refusal(
        &mut self,
        shared: &mut Shared<T>,
        sequence: Sequence,
        reason: Refusal,
        grant: CreditGrant,
    ) {
        let Some(operation) = self.operations.get_mut(&sequence) else { return };
        if reason == Refusal::Parked {
            // The leader delays an acknowledgement on purpose.
            operation.send_time = None;
        }
        if reason == Refusal::Overloaded && operation.call.operation.is_mutation() {
            let entry = operation.to_queue_entry(RequestId { client: self.client, sequence });
            shared.update_credits(operation.shard, |credits| {
                credits.handle_refused_mutation(&mut operation.credit, entry)
            });
        }
        operation.handle_answer(shared, grant);
        operation.attempt_time = None;
        if reason == Refusal::Parked {
            // It may wait for another shard, which must not delay the requests behind it.
            operation.release_credit(shared, RequestId { client: self.client, sequence });
        }
        match reason {
            Refusal::Parked if Mutant::ParkedRequestNotRepeated.is_active() => {
                operation.retry_time = Timestamp(u64::MAX);
            }
            Refusal::Parked => {
                operation.attempt_count += 1;
                operation.schedule_retransmission(shared, shared.now);
                self.retransmissions.push((operation.retry_time, sequence));
            }
            Refusal::PositionRequired(lsn) => {
                shared.leader_mut(operation.shard).record_saved_lsn(lsn, operation.submission_time);
                if operation.sent_after.is_none() {
                    (operation.sent_after, operation.attempt_count) = (Some(lsn), 0);
                    self.send_request(shared, sequence);
                }
            }
            Refusal::Expired(frontier) => {
                shared.leader_mut(operation.shard).discard_saved_lsn();
                let resolution = match operation.provisional.as_deref() {
                    // A leader never replaces its own entries.
                    Some(ProvisionalReply { position, success, .. })
                        if position.term == frontier.term && position.lsn <= frontier.lsn =>
                    {
                        Resolution::Finished(*position, Ok(success.clone()))
                    }
                    // No copy can execute any more, so later mutations follow this one or its loss.
                    _ => Resolution::Failed(Failure::Evicted),
                };
                self.resolve_operation(shared, sequence, resolution);
            }
            Refusal::Evicted | Refusal::OwnerEvicted(_) => {
                shared.leader_mut(operation.shard).discard_saved_lsn();
                self.handles.remove_shard(operation.shard);
                self.evict_session(shared, sequence);
            }
            // The replica's map is stale, and an earlier attempt may have begun elsewhere.
            Refusal::UnknownShard(shard) if shared.has_shard(shard) => {
                self.schedule_retry(shared, sequence, shared.now);
            }
            Refusal::WrongShard | Refusal::UnknownShard(_) => {
                self.resolve_operation(shared, sequence, Resolution::Failed(Failure::NoSuchShard));
            }
            Refusal::PredecessorMissing => {
                let window = self.windows.get(&operation.shard);
                let replay_time = match window.and_then(|window| window.replay_order.first()) {
                    Some(&(_, first)) => self.schedule_retry(shared, first, shared.now),
                    None => shared.now,
                };
                self.schedule_retry(shared, sequence, replay_time);
            }
            Refusal::Overloaded | Refusal::Interrupted | Refusal::NotLeader(_) => {
                self.schedule_retry(shared, sequence, shared.now);
            }
            // It refers to a delayed copy, because this request pins all that it names.
            Refusal::Acknowledged => {}
        }
    }

    /// Ends the session, because a shard has refused the operation `sequence`.
    fn evict_session(&mut self, shared: &mut Shared<T>, sequence: Sequence) {
        if !std::mem::replace(&mut self.is_evicted, true) {
            self.fail_unsent_mutations(shared, 0, Failure::Evicted);
        }
        self.resolve_operation(shared, sequence, Resolution::Failed(Failure::Evicted));
        self.end_leases(shared);
    }

    /// Schedules an attempt at a jittered backoff after `start`, and returns its time.
    fn schedule_retry(
        &mut self,
        shared: &mut Shared<T>,
        sequence: Sequence,
        start: Timestamp,
    ) -> Timestamp {
        let operation = self.operations.get_mut(&sequence).expect("the operation is pending");
        let max_delay = REFUSAL_BACKOFF.compute_delay(operation.attempt_count).as_nanos() as u64;
        let time =
            start + Duration::from_nanos(shared.random.sample_between(max_delay / 2, max_delay));
        if time < operation.retry_time {
            (operation.retry_time, operation.attempt_time) = (time, None);
            self.retransmissions.push((time, sequence));
            shared.timers.insert((time, Timer::Retry(RequestId { client: self.client, sequence })));
        }
        operation.retry_time
    }

    fn replay_mutations(&mut self, shared: &mut Shared<T>, shard: ShardId) {
        if shared.leader_mut(shard).get_leader_or_defer(self.client).is_some()
            && let Some(window) = self.windows.get(&shard)
        {
            for (_, sequence) in Vec::from_iter(window.replay_order.iter().copied()) {
                self.send_request(shared, sequence);
            }
            self.send_fsync(shared, shard);
        }
    }

    fn build_request(
        &self,
        replica: ReplicaId,
        sequence: Sequence,
        after: Option<Sequence>,
        mode: ReplyMode,
        age: Duration,
        call: Call,
    ) -> Output<T> {
        let id = RequestId { client: self.client, sequence };
        let window = self.windows.get(&replica.shard);
        let first_pinned = window.and_then(MutationWindow::first_sequence);
        let selective_acknowledgement =
            window.and_then(MutationWindow::build_selective_acknowledgement);
        let acknowledged_below = first_pinned.map_or(sequence, |first| first.min(sequence));
        let age_ms = age.as_millis() as u64;
        let sent_after = self.operations.get(&sequence).and_then(|operation| operation.sent_after);
        let request = Request {
            id,
            acknowledged_below,
            selective_acknowledgement,
            after,
            sent_after,
            mode,
            age_ms,
            call,
        };
        let route = Route { group: self.group, replica };
        Output::Send { route, message: ClientMessage::Request(request) }
    }
}
