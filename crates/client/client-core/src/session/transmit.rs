//! Attempts: first sends, retransmissions, replays and the backoff after a refusal.

use std::time::Duration;

use flushline_faults::Mutant;
use flushline_protocol::{
    Call, ClientId, CreditGrant, Durability, Operation, Refusal, ReplicaId, ReplyMode, Request,
    RequestId, Sequence, ShardId, Term, Timestamp,
};

use super::operation::{Attempts, build_fsync_call, needs_all_stripes};
use super::{
    CallParameters, CallState, PendingOperation, ProvisionalReply, Resolution, Session, Stage,
};
use crate::credits::CreditState;
use crate::link_queue::MAX_LINK_DELAY;
use crate::loss_detector::Expiry;
use crate::mutation_window::MutationWindow;
use crate::shared::{Shared, Timer};
use crate::{Failure, Output, Route};

/// A recording core reports the first attempt that is sent at this age or later.
const MIN_LATE_AGE_MS: u64 = 1000;

/// Retransmission only repairs a dropped message that no early copy has. Probes detect a failover much earlier.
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

impl Attempts {
    /// Counts an attempt that goes to the leader of `term`.
    fn start_attempt(&mut self, now: Timestamp, term: Term) {
        if self.term != term {
            (self.term, self.count, self.unanswered_time) = (term, 0, None);
        }
        self.is_repeated = self.count > 0;
        self.count += 1;
        self.unanswered_time.get_or_insert(now);
        self.latest_time = Some(now);
    }

    fn schedule_retransmission(&mut self, start: Timestamp, answer_delay: Duration) {
        self.retry_time = start + answer_delay + RETRANSMIT_BACKOFF.compute_delay(self.count);
    }

    /// Names `predecessor` from now on, and pins it.
    fn set_predecessor(&mut self, predecessor: Option<Sequence>, window: &mut MutationWindow) {
        self.after = predecessor;
        if let Some(after) = predecessor
            && !self.pinned_predecessors.contains(&after)
        {
            window.add_pin(after);
            self.pinned_predecessors.push(after);
        }
    }
}

impl<T> PendingOperation<T> {
    /// After a retransmission, an answer may be to either attempt. The queue delay is then the latency
    /// sample, as it is unless the answer `is_prompt`.
    pub(super) fn handle_answer(
        &mut self,
        shared: &mut Shared<T>,
        mut grant: CreditGrant,
        is_prompt: bool,
    ) {
        let Some(attempts) = self.stage.attempts_mut() else { return };
        let (now, queue_delay) = (shared.now, Duration::from_millis(grant.queue_delay_ms.into()));
        let (leader, mut latency) = (shared.leader_mut(self.parameters.shard), queue_delay);
        if let Some(time) = attempts.unanswered_time.take() {
            leader.link_queue.record_answer(now, time, attempts.latest_time.unwrap_or(time));
            if now - time > queue_delay + MAX_LINK_DELAY {
                grant.change_percent = grant.change_percent.min(SLOW_LINK_PERCENT);
            }
            if is_prompt && !attempts.is_repeated {
                latency = now - time;
            }
        }
        if let CreditState::Held { is_backlog } = self.credit {
            let round_trip = leader.record_latency(latency);
            shared.update_credits(self.parameters.shard, |credits| {
                credits.apply_grant(now, grant, is_backlog, round_trip)
            });
        }
    }

    fn is_sent_as_cancellation(&self) -> bool {
        self.stage.is_cancelled() || matches!(self.state, CallState::TimedOut { .. })
    }

    /// A request for a provisional reply is valid in one term, so each failover of its origin aborts
    /// its transaction. The move of a directory, or a change of a striped one, visits so many shards that
    /// this can recur.
    fn is_long_transaction_likely(&self, term: Term) -> bool {
        let Operation::Rename { new_parent, new_name, .. } = &self.call.operation else {
            return self.parameters.is_mutation && needs_all_stripes(&self.call.operation);
        };
        new_parent.find_stripe(new_name).shard() != self.parameters.shard
            || self.stage.is_sent() && !self.stage.is_sent_in(term)
    }

    fn select_predecessor(&self, sequence: Sequence, window: &MutationWindow) -> Option<Sequence> {
        let predecessor = match self.state.get_provisional_reply() {
            _ if self.is_sent_as_cancellation() || self.parameters.is_handle_request => None,
            Some(reply) => {
                let key = (reply.position, sequence);
                window.replay_order[..window.replay_order.partition_point(|other| *other < key)]
                    .last()
            }
            None => window.replay_order.last(),
        };
        predecessor.map(|(_, sequence)| *sequence)
    }

    fn select_reply_mode(
        &self,
        term: Term,
        has_predecessor: bool,
        owner: Option<ClientId>,
    ) -> ReplyMode {
        let CallParameters { is_mutation, durability, .. } = self.parameters;
        match (self.state.get_provisional_reply(), durability) {
            _ if self.is_sent_as_cancellation() => ReplyMode::Cancel,
            (Some(reply), _) => ReplyMode::Replay { expected: Box::new(reply.success.clone()) },
            _ if owner.is_some() && !is_mutation => {
                ReplyMode::OnBehalfOf(Vec::from_iter(owner).into())
            }
            // A traverse that follows no provisional mutation has no provisional result.
            _ if !has_predecessor && !is_mutation => ReplyMode::Sync,
            (None, Durability::Async) => ReplyMode::Provisional { term },
            (None, Durability::Sync) => ReplyMode::Sync,
        }
    }
}

/// Returns the request of an fsync, or one whose other fields the caller sets.
#[inline]
fn build_request<'a>(
    id: RequestId,
    window: Option<&MutationWindow>,
    call: &'a Call,
) -> Request<&'a Call> {
    let first_pinned = window.and_then(MutationWindow::first_sequence);
    Request {
        id,
        job: flushline_protocol::JobTag::default(),
        acknowledged_below: first_pinned.map_or(id.sequence, |first| first.min(id.sequence)),
        selective_acknowledgement: window.and_then(MutationWindow::build_selective_acknowledgement),
        after: None,
        sent_after: None,
        mode: ReplyMode::Sync,
        age_ms: 0,
        call,
    }
}

impl<T> Session<T> {
    /// Sends an attempt, unless the operation still waits for something.
    #[inline]
    pub(super) fn send_request(&mut self, shared: &mut Shared<T>, sequence: Sequence) {
        self.send_attempt(shared, sequence, false);
    }

    pub(crate) fn handle_loss_expiry(&mut self, shared: &mut Shared<T>, expiry: Expiry) {
        let Expiry { id: RequestId { sequence, .. }, timer, needs_copy } = expiry;
        let operation =
            self.operations.get_mut(sequence).expect("a request with a timer is pending");
        let attempts = operation.stage.attempts_mut().expect("a request with a timer was sent");
        attempts.loss_timer = timer;
        let leader = shared.leader_mut(operation.parameters.shard);
        if !leader.is_confirmed() {
            attempts.stop_loss_timer(leader);
        } else if needs_copy {
            self.send_attempt(shared, sequence, true);
        }
    }

    /// An early copy does not change when the request is retransmitted regularly.
    fn send_attempt(&mut self, shared: &mut Shared<T>, sequence: Sequence, is_early_copy: bool) {
        let Some(operation) = self.operations.get_mut(sequence) else { return };
        if !operation.stage.is_sendable() {
            return;
        }
        let id = RequestId { client: self.client, sequence };
        let CallParameters { shard, is_mutation, scheduled_time, .. } = operation.parameters;
        let (now, driver_time) = (shared.now, shared.clock.driver_time());
        let leader = shared.leader_mut(shard);
        let entry = operation.to_queue_entry(id);
        if !leader.is_confirmed() && !operation.stage.is_sent() && operation.state.needs_credit() {
            return leader.credits.queue_request(&mut operation.credit, entry);
        }
        let Some(index) = leader.get_leader_or_defer(self.client) else { return };
        let (term, mut window) = (leader.term(), self.windows.get_mut(shard));
        if let Some(window) = &window
            && (is_mutation && !window.is_within_limit(sequence)
                || window.cancelled_count > 0 && !operation.stage.is_cancelled())
        {
            return operation.release_credit(shared, id);
        }
        if operation.state.needs_credit()
            && !leader.credits.acquire_credit(now, &mut operation.credit, entry)
        {
            return;
        }
        if operation.is_long_transaction_likely(term) {
            operation.parameters.durability = Durability::Sync;
        }
        let after =
            window.as_ref().and_then(|window| operation.select_predecessor(sequence, window));
        let mode = operation.select_reply_mode(term, after.is_some(), self.owner);
        if !operation.stage.is_sent() {
            operation.stage = Stage::Sent(Attempts::default());
            self.sent.add_operation(operation);
        }
        let attempts = operation.stage.attempts_mut().expect("the stage was just set");
        if is_early_copy {
            attempts.is_repeated = true;
            if Mutant::EarlyCopyEndsRetransmission.is_active() {
                attempts.retry_time = Timestamp(u64::MAX);
            }
        } else {
            attempts.start_attempt(now, term);
            attempts.schedule_retransmission(now, leader.get_answer_delay());
            self.sent.schedule_retry(attempts.retry_time);
            attempts.stop_loss_timer(leader);
            if !attempts.is_repeated {
                attempts.loss_timer =
                    leader.loss_detector.start_timer(now, id, operation.parameters.latency_class);
            }
        }
        if let Some(window) = &mut window {
            attempts.set_predecessor(after, window);
        }
        if is_mutation && attempts.sent_after.is_none() {
            attempts.sent_after = leader.get_recent_lsn(driver_time);
        }
        if leader.loss_timer.is_none() {
            shared.schedule_loss_timer(shard);
        }
        let age_ms = now.0.saturating_sub(scheduled_time.0) / 1_000_000;
        if !operation.unsent_ids.is_empty() {
            for inode in std::mem::take(&mut operation.unsent_ids) {
                shared.outputs.push_back(Output::IdSent { id, inode });
            }
        }
        if age_ms >= MIN_LATE_AGE_MS
            && shared.config.is_recording
            && matches!(mode, ReplyMode::Sync | ReplyMode::Provisional { .. })
            && !std::mem::replace(&mut attempts.has_reported_late_attempt, true)
        {
            shared.outputs.push_back(Output::SentLate(id));
        }
        let sent_after = attempts.sent_after;
        let mode = match (mode, &operation.lease_action) {
            (ReplyMode::Sync, Some(action)) => {
                shared.build_lease_mode(self.group, (shard, term), action)
            }
            (mode, _) => mode,
        };
        let mut request = build_request(id, window.as_deref(), &operation.call);
        (request.after, request.sent_after) = (after, sent_after);
        (request.mode, request.age_ms, request.job) = (mode, age_ms, operation.job.clone());
        let route = Route { group: self.group, replica: ReplicaId { shard, index } };
        shared.outbox.append_request(route, request);
    }

    /// Tells `shard` that an fsync waits for it. The reply is not needed: the fsync returns when
    /// each mutation that it covers has its own final reply.
    pub(super) fn send_fsync(&self, shared: &mut Shared<T>, shard: ShardId) {
        if let Some(sequence) = self.fsyncs.latest_pending()
            && let Some(window) = self.windows.get(shard)
            && let Some(&(_, after)) = window.replay_order.last()
            && let Some(index) = shared.leader_mut(shard).get_leader_or_defer(self.client)
        {
            let id = RequestId { client: self.client, sequence };
            let call = build_fsync_call(shard);
            let request = build_request(id, Some(window), &call);
            let route = Route { group: self.group, replica: ReplicaId { shard, index } };
            let job = self.operations.get(after).map(|it| it.job.resolve(it.call.caller.uid));
            let job = job.unwrap_or_default();
            shared.outbox.append_request(route, Request { after: Some(after), job, ..request });
        }
    }

    /// Replays the provisional mutations of `shard`, and queues its other requests for credits.
    pub(crate) fn resend_requests(&mut self, shared: &mut Shared<T>, shard: ShardId) {
        if shared.leader_mut(shard).get_leader_or_defer(self.client).is_none() {
            return;
        }
        self.replay_mutations(shared, shard);
        for sequence in self.operations.find_sequences(|pending| pending.parameters.shard == shard)
        {
            let operation = self.operations.get_mut(sequence).expect("it was just found");
            if needs_all_stripes(&operation.call.operation) {
                operation.release_credit(shared, RequestId { client: self.client, sequence });
                operation.has_priority = true;
            }
            if operation.state.needs_credit() && operation.stage.is_sendable() {
                let entry = operation.to_queue_entry(RequestId { client: self.client, sequence });
                shared.update_credits(shard, |credits| {
                    credits.queue_request(&mut operation.credit, entry)
                });
            } else if operation.state.get_provisional_reply().is_none() {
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
        let operation = self.operations.get_mut(sequence).expect("a queued request is pending");
        operation.credit = credit;
        let (now, timeout) = (shared.now, shared.config.operation_timeout);
        let credits = &mut shared.leader_mut(operation.parameters.shard).credits;
        credits.count_dequeued_request(operation.parameters.job_bucket);
        if (!operation.stage.is_sent() || Mutant::SentRequestRefused.is_active())
            && !credits.admit_queued_request(now, operation.parameters.scheduled_time, timeout)
        {
            self.resolve_operation(shared, sequence, Resolution::Failed(Failure::QueueFull));
        } else {
            self.send_request(shared, sequence);
        }
    }

    pub(crate) fn retry_if_due(&mut self, shared: &mut Shared<T>, sequence: Sequence) {
        let Some(operation) = self.operations.get_mut(sequence) else { return };
        let attempts = operation.stage.attempts_mut();
        let Some(attempts) = attempts.filter(|attempts| attempts.retry_time <= shared.now) else {
            return;
        };
        let (now, leader) = (shared.now, shared.leader_mut(operation.parameters.shard));
        let max_silence = leader.get_answer_delay() + RETRANSMIT_BACKOFF.initial;
        if let Some(progress_time) =
            attempts.latest_time.and_then(|time| leader.link_queue.get_progress_time(time))
            && progress_time + max_silence > now
        {
            attempts.retry_time = progress_time + max_silence;
        } else if attempts.latest_time.is_some()
            && operation.credit != CreditState::Queued
            && !leader.admit_retransmission(now)
        {
            // It stays due, so the next scan tries again.
        } else if operation.state.get_provisional_reply().is_some() {
            let shard = operation.parameters.shard;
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
        let Some(operation) = self.operations.get_mut(sequence) else { return };
        let CallParameters { shard, is_mutation, submission_time, .. } = operation.parameters;
        if reason == Refusal::Overloaded && is_mutation {
            let entry = operation.to_queue_entry(RequestId { client: self.client, sequence });
            shared.update_credits(shard, |credits| {
                credits.handle_refused_mutation(&mut operation.credit, entry)
            });
        }
        // The leader delays an acknowledgement on purpose.
        operation.handle_answer(shared, grant, reason != Refusal::Parked);
        if reason == Refusal::Parked {
            // It may wait for another shard, which must not delay the requests behind it.
            operation.release_credit(shared, RequestId { client: self.client, sequence });
        }
        let Some(attempts) = operation.stage.attempts_mut() else { return };
        attempts.latest_time = None;
        attempts.stop_loss_timer(shared.leader_mut(shard));
        match reason {
            Refusal::Parked if Mutant::ParkedRequestNotRepeated.is_active() => {
                attempts.retry_time = Timestamp(u64::MAX);
            }
            Refusal::Parked => {
                attempts.count += 1;
                attempts.schedule_retransmission(
                    shared.now,
                    shared.leader_mut(shard).get_answer_delay(),
                );
                self.sent.schedule_retry(attempts.retry_time);
            }
            Refusal::PositionRequired(lsn) => {
                shared.leader_mut(shard).record_saved_lsn(lsn, submission_time);
                if attempts.sent_after.is_none() {
                    (attempts.sent_after, attempts.count) = (Some(lsn), 0);
                    self.send_request(shared, sequence);
                }
            }
            Refusal::Expired(frontier) => {
                shared.leader_mut(shard).discard_saved_lsn();
                let resolution = match operation.state.get_provisional_reply() {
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
            Refusal::Evicted | Refusal::OwnerEvicted(_) | Refusal::Fenced => {
                shared.is_fenced |= reason == Refusal::Fenced;
                shared.leader_mut(shard).discard_saved_lsn();
                self.handles.record_eviction(shard);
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
                let window = self.windows.get(shard);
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
            self.publish_cache_access(shared);
            self.fail_unsent_mutations(shared, 0, Failure::Evicted);
        }
        self.resolve_operation(shared, sequence, Resolution::Failed(Failure::Evicted));
        self.end_subscriptions(shared);
    }

    /// Schedules an attempt at a jittered backoff after `start`, and returns its time.
    fn schedule_retry(
        &mut self,
        shared: &mut Shared<T>,
        sequence: Sequence,
        start: Timestamp,
    ) -> Timestamp {
        let operation = self.operations.get_mut(sequence).expect("the operation is pending");
        let attempts = operation.stage.attempts_mut().expect("the operation was sent");
        let max_delay = REFUSAL_BACKOFF.compute_delay(attempts.count).as_nanos() as u64;
        let time =
            start + Duration::from_nanos(shared.random.sample_between(max_delay / 2, max_delay));
        if time < attempts.retry_time {
            (attempts.retry_time, attempts.latest_time) = (time, None);
            self.sent.schedule_retry(time);
            shared.timers.insert((time, Timer::Retry(RequestId { client: self.client, sequence })));
        }
        attempts.retry_time
    }

    fn replay_mutations(&mut self, shared: &mut Shared<T>, shard: ShardId) {
        if shared.leader_mut(shard).get_leader_or_defer(self.client).is_some()
            && let Some(window) = self.windows.get(shard)
        {
            for (_, sequence) in Vec::from(&window.replay_order[..]) {
                self.send_request(shared, sequence);
            }
            self.send_fsync(shared, shard);
        }
    }
}
