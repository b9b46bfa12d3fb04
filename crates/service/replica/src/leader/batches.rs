//! Runs new requests, woken tasks and the messages of other shards in batches, whose records are looked up together.

use flushline_faults::{Limit, LimitName};
use flushline_namespace::key::Key;
use flushline_protocol::cpu_cache::prefetch_value;
use flushline_protocol::{
    Name, Operation, Proposal, Refusal, ReplyMode, Request, RequestId, TransactionMessage,
};
use flushline_store::BatchLookup;
use smallvec::SmallVec;

use super::Leader;
use crate::WAITER_TIMEOUT;
use crate::attempt::Attempt;
use crate::context::ReplicaContext;
use crate::io::ShardMessage;
use crate::leader::rules::requests::is_for_other_term;
use crate::leader::scheduler::tasks::{RequestTask, Task};
use crate::leader::snapshot_reads::{Snapshot, SnapshotRead, SnapshotResults};
use crate::leader::state::sessions::Sessions;
use crate::leader::wait::{Stop, TaskId, Wait};
use crate::lookup_plan::{LookupPlan, MAX_BATCH_REQUESTS};

/// The waiters for a disk read run in batches of this size while a slot is free. Those of the last batch
/// may find none.
const READ_SLOT_BATCH_SIZE: usize = 8;
const MAX_READ_SLOT_BATCHES: Limit<usize> = Limit::new(LimitName::TasksPerAdvance, 16);

type TaskBatch = SmallVec<[TaskId; MAX_BATCH_REQUESTS]>;

struct PlannedRequest<'a> {
    /// In its batch.
    index: usize,
    request: &'a Request,
    /// Whether the store lacks the keys of its operation.
    needs_keys: bool,
    /// Whether a reader has executed it.
    has_result: bool,
}

fn look_up_records<'a>(
    context: &mut ReplicaContext,
    (plan, sessions): (&mut LookupPlan, &Sessions),
    requests: impl Iterator<Item = PlannedRequest<'a>>,
) {
    let (shard, is_serving) = (context.config.shard, context.node.is_serving());
    let mut planner = plan.extend_batch(context.node.store_mut(), shard);
    let mut mutation_sessions = SmallVec::<[_; MAX_BATCH_REQUESTS]>::new();
    for PlannedRequest { index, request, needs_keys, has_result } in requests.filter(|_| is_serving)
    {
        let (client, operation) = (request.id.client, &request.call.operation);
        match sessions.find_cached(client) {
            Some(_) if has_result && request.after.is_none() => {}
            Some(session) => {
                session.prefetch_replies();
                mutation_sessions.extend(operation.is_mutation().then_some((request, session)));
            }
            None if sessions.is_cached(client) || operation.origin_shard() != shard => {}
            None => planner.add_session(index, client),
        }
        if !has_result {
            prefetch_names(operation);
        }
        if needs_keys {
            planner.add_operation(index, operation);
        }
    }
    planner.search_keys();
    let runs = mutation_sessions.chunk_by(|first, second| first.0.id.client == second.0.id.client);
    let reply_keys =
        runs.flat_map(|run| run.iter().enumerate()).map(|(index, (request, session))| {
            Key::for_reply_slot(
                request.id.client,
                session.predict_slot(request.acknowledged_below, index),
            )
        });
    context.node.store().prefetch_writes(reply_keys);
}

/// Covers the frequent operations.
#[inline]
fn prefetch_names(operation: &Operation) {
    match operation {
        Operation::Create { name, .. }
        | Operation::Mkdir { name, .. }
        | Operation::Unlink { name, .. } => name.prefetch(),
        Operation::Rename { name, new_name, .. } => {
            [name, new_name].into_iter().for_each(Name::prefetch)
        }
        _ => {}
    }
}

impl Leader {
    pub fn create_snapshot(&self, context: &mut ReplicaContext, can_list: bool) -> Snapshot {
        let time_changes = self.state.unsaved_entries.time_changes.clone();
        Snapshot::new(context, &self.scheduler.locks, time_changes, can_list)
    }

    /// Executes `attempts` in order until a crash point freezes the replica, and returns their count.
    pub fn execute_requests(
        &mut self,
        context: &mut ReplicaContext,
        attempts: &mut [Attempt],
        results: &mut SnapshotResults,
    ) -> usize {
        self.run_read_slot_waiters(context);
        let (store, has_lookups) = (context.node.store_mut(), results.lookups.is_some());
        // The requests that have executed since these were admitted have displaced them from the CPU cache.
        attempts.iter().for_each(|attempt| prefetch_value(&*attempt.request));
        results.prefetch_reads();
        attempts.iter().for_each(|it| self.state.sessions.prefetch_session(it.request.id.client));
        match results.lookups.take() {
            Some((lookups, counts)) => {
                store.record_read_counts(counts);
                store.adopt_lookups(lookups);
            }
            None => store.lookups_mut().reset(attempts.len()),
        }
        let parked_requests = &self.scheduler.parked_requests;
        let requests = (attempts.iter().enumerate())
            .map(|(index, attempt)| {
                let (request, has_result) = (&attempt.request, results.has_read(index));
                PlannedRequest { index, request, needs_keys: !has_lookups, has_result }
            })
            .filter(|it| has_lookups || !parked_requests.contains_key(&it.request.id));
        let caches = (&mut self.lookup_plan, &self.state.sessions);
        look_up_records(context, caches, requests);

        let mut index = 0;
        while let Some(attempt) = attempts.get_mut(index)
            && !context.gate.outbox.is_frozen()
        {
            context.node.store_mut().lookups_mut().select_group(index);
            if self.admit_request(context, attempt) {
                let hash = results.get_object_hash(index, &attempt.request);
                self.state.access_counts.record_call(hash, results.has_read(index));
                self.execute_request(context, attempt, results.get_read(index));
            } else {
                self.record_activity(attempt.request.id.client, context.now);
            }
            index += 1;
        }
        context.node.store_mut().lookups_mut().reset(0);
        index
    }

    /// Looks up the records that the proposals among `messages` need, as one group for each message.
    pub fn look_up_proposals(&mut self, context: &mut ReplicaContext, messages: &[ShardMessage]) {
        let proposals =
            messages.iter().enumerate().filter_map(|(index, (_, message))| match &**message {
                TransactionMessage::Begin(proposal, _) | TransactionMessage::Vote(proposal) => {
                    Some((index, proposal))
                }
                _ => None,
            });
        let tasks = || {
            let ids = proposals.clone().map(|(_, proposal)| proposal.request.id);
            ids.filter_map(|id| {
                self.scheduler.get_parked(*self.scheduler.parked_requests.get(&id)?)
            })
        };
        tasks().for_each(prefetch_value);
        for (_, Proposal { request, locks, facts, .. }) in proposals.clone() {
            self.state.sessions.prefetch_session(request.id.client);
            prefetch_value(&locks[..]);
            prefetch_value(&facts[..]);
        }
        tasks().for_each(Task::prefetch_contents);
        let requests = proposals.map(|(index, Proposal { request, .. })| PlannedRequest {
            index,
            request,
            needs_keys: true,
            has_result: false,
        });
        context.node.store_mut().lookups_mut().reset(messages.len());
        look_up_records(context, (&mut self.lookup_plan, &self.state.sessions), requests);
    }

    /// Returns false if `attempt` is refused, or repeats a parked request.
    #[inline]
    fn admit_request(&mut self, context: &mut ReplicaContext, attempt: &mut Attempt) -> bool {
        let request = &mut attempt.request;
        match request.mode {
            ReplyMode::Cancel => self.stop_attempts(context, request.id),
            // A prepare would store the mode.
            ReplyMode::OnBehalfOf(_) if request.call.operation.is_mutation() => {
                request.mode = ReplyMode::Sync
            }
            _ => {}
        }
        let reason = if request.call.operation.origin_shard() != context.config.shard {
            Refusal::WrongShard
        } else if is_for_other_term(context, request) {
            Refusal::NotLeader(context.leader_hint_for_client())
        } else if let Some((_, task)) = self.scheduler.find_parked_request(request.id) {
            (task.connection, task.deadline) = (attempt.connection, context.now + WAITER_TIMEOUT);
            return false;
        } else if self.is_overloaded(context) {
            Refusal::Overloaded
        } else {
            return true;
        };
        context.gate.send_refusal(attempt.requester(), reason);
        false
    }

    /// Runs `attempt` where it is. It becomes a task only if it has left state behind, or must wait.
    #[inline]
    fn execute_request(
        &mut self,
        context: &mut ReplicaContext,
        attempt: &mut Attempt,
        read: Option<SnapshotRead>,
    ) {
        if matches!(attempt.request.mode, ReplyMode::Leased(_)) {
            self.as_lease_manager(context).handle_request(attempt);
        }
        self.run_spawned_tasks(context);
        let task_id = self.scheduler.allocate_call_id(context.now, attempt.request.age_ms);
        let mut prediction = None;
        let result = match context.node.is_serving() {
            true => self.as_executor(context).run_request(task_id, attempt, &mut prediction, read),
            false => Err(Stop::Wait(Wait::Tick)),
        };
        if result.is_err() || prediction.is_some() {
            let deadline = context.now + WAITER_TIMEOUT;
            let task = RequestTask { attempt: attempt.clone(), deadline, prediction };
            self.handle_task_result(context, task_id, Task::Request(task), result);
        }
        self.run_spawned_tasks(context);
    }

    /// Makes way for the cancellation of the request `id`. The cancellation takes the reply lock, so
    /// it precedes every transaction of that request that this shard has not prepared.
    fn stop_attempts(&mut self, context: &mut ReplicaContext, id: RequestId) {
        if let Some((task_id, task)) = self.scheduler.find_parked_request(id)
            && task.request.mode != ReplyMode::Cancel
            && let Some(task) = self.scheduler.take_parked(task_id)
        {
            self.scheduler.leave_lock_queues(context, task_id);
            self.finish_task(context, task_id, &task);
        }
        self.as_participant(context).withdraw_votes(id);
    }

    pub(super) fn run_woken_tasks(&mut self, context: &mut ReplicaContext, mut max_count: usize) {
        loop {
            let woken = std::iter::from_fn(|| self.scheduler.pop_woken());
            let ids = TaskBatch::from_iter(woken.take(max_count.min(MAX_BATCH_REQUESTS)));
            if ids.is_empty() {
                return;
            }
            max_count -= ids.len();
            self.run_parked_tasks(context, &ids);
        }
    }

    /// Gives the free slots for disk reads to the oldest calls, before new requests can take them. Only as
    /// many tasks run as can make progress, so a cold backlog costs time in proportion to its length.
    #[inline]
    pub(super) fn run_read_slot_waiters(&mut self, context: &mut ReplicaContext) {
        for batch_number in 0.. {
            self.has_free_read_slots = self.scheduler.has_read_slot_waiters()
                && context.node.store().find_limiting_read().is_none();
            if !self.has_free_read_slots || batch_number == MAX_READ_SLOT_BATCHES.get() {
                return;
            }
            let waiters = std::iter::from_fn(|| self.scheduler.pop_read_slot_waiter());
            let ids = TaskBatch::from_iter(waiters.take(READ_SLOT_BATCH_SIZE));
            self.run_parked_tasks(context, &ids);
        }
    }

    fn run_parked_tasks(&mut self, context: &mut ReplicaContext, ids: &[TaskId]) {
        let tasks = || ids.iter().filter_map(|id| self.scheduler.get_parked(*id));
        tasks().for_each(prefetch_value);
        tasks().for_each(Task::prefetch_contents);
        // Most transactions are woken by their reply record.
        let requests = ids.iter().enumerate().filter_map(|(index, id)| {
            match self.scheduler.get_parked(*id)? {
                Task::Request(task) => {
                    let needs_keys =
                        task.prediction.as_ref().is_none_or(|it| !it.facts().is_empty());
                    Some(PlannedRequest {
                        index,
                        request: &task.request,
                        needs_keys,
                        has_result: false,
                    })
                }
                _ => None,
            }
        });
        context.node.store_mut().lookups_mut().reset(ids.len());
        look_up_records(context, (&mut self.lookup_plan, &self.state.sessions), requests);
        for (index, &task_id) in ids.iter().enumerate() {
            if let Some(task) = self.scheduler.take_parked(task_id) {
                context.node.store_mut().lookups_mut().select_group(index);
                self.run_task(context, task_id, task);
                self.run_spawned_tasks(context);
            }
        }
        context.node.store_mut().lookups_mut().reset(0);
    }
}
