//! The origin shard's part in a transaction: predict the lock set, begin, and begin again after an
//! abort. None of this is stored. If it is lost, the client's retry starts it anew.

use std::collections::BTreeMap;

use flushline_namespace::{Execution, list_named_objects};
use flushline_protocol::{
    Errno, Fact, InodeId, Lock, Object, Proposal, Refusal, ReplyMode, Request, RequestId, Route,
    ShardId, TransactionMessage,
};

use super::participant::list_local_locks;
use super::prepare_size::is_prediction_oversized;
use super::rename_targets::choose_target_route;
use super::route::{choose_route, list_participants};
use crate::attempt::Attempt;
use crate::gate::Dependency;
use crate::leader::exchanges::{Exchange, Exchanges};
use crate::leader::requests::{RequestExecutor, RequestTask, build_reply_lock, has_conflict};
use crate::leader::scheduler::Scheduler;
use crate::leader::scheduler::tasks::{Stop, TaskId, TaskResult, Wait};
use crate::leader::state::Evaluation;
use crate::leader::state::unsaved_entries::find_read_position;
use crate::leader::stripes::find_time_change;

/// Of this many attempts at a time change, the last one fetches the stripes. It thus waits for overdue
/// locks without holding any, and predicts exclusive locks if a ctime is far ahead.
const FETCHING_ATTEMPT_INTERVAL: u32 = 3;

#[derive(Default)]
pub struct Prediction {
    /// Unlocked values from other shards.
    facts: Vec<Fact>,
    access_counts: BTreeMap<ShardId, u32>,
    phase: Phase,
    attempt: u32,
    /// Those of the latest proposal, which may belong to an earlier attempt.
    locks: Vec<Lock>,
    /// The shard of a rename's target has no space, so this attempt fails and outdates no other.
    is_target_full: bool,
}

#[derive(Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Evaluating,
    Fetching(Object),
    Proposed,
}

impl Prediction {
    pub fn facts(&self) -> &[Fact] {
        &self.facts
    }

    pub fn is_awaiting_message(&self) -> bool {
        self.phase != Phase::Evaluating
    }

    pub fn is_proposed(&self) -> bool {
        self.phase == Phase::Proposed
    }

    /// Returns the locks of the previous proposal on `objects`, including all parts of an inode.
    fn list_retried_locks(&self, objects: &[Object]) -> Vec<Lock> {
        let is_fetched = |lock: &&Lock| match lock.object {
            Object::Contents(id) | Object::Parent(id) if objects.contains(&Object::Inode(id)) => {
                true
            }
            ref object => objects.contains(object),
        };
        self.locks.iter().filter(is_fetched).cloned().collect()
    }

    /// Saves one round trip for each hidden stripe of `directory`. A time change locks all of them, and
    /// executes on the values that their shards read under those locks.
    fn assume_absent_stripes(&mut self, directory: InodeId) {
        let stripes = directory.iter_stripes().skip(1);
        self.facts.extend(stripes.map(|id| Fact { object: Object::Inode(id), value: None }));
    }
}

impl RequestExecutor<'_> {
    /// Fetches the fact that `evaluation` lacks, or else proposes the transaction. `predecessor` is
    /// the entry of the client's previous mutation, which must be saved first.
    pub fn start_transaction(
        &mut self,
        task_id: TaskId,
        task: &Attempt,
        prediction: &mut Prediction,
        evaluation: Evaluation,
        predecessor: Dependency,
    ) -> TaskResult {
        let is_contended =
            self.scheduler.rename_targets.add_task(task_id, &task.request.call.operation);
        let Evaluation { mut locks, execution, .. } = evaluation;
        let position = find_read_position(&self.context.node, &locks);
        let dependency =
            Dependency::Entry(position.lsn.max(self.state.get_overdue_lsn())).max(predecessor);
        let request = &task.request;
        let exchange = Exchange::Request(request.id);
        if let Err(missing) = &execution {
            let shard = missing.shard();
            if shard.0 >= self.context.config.shard_count {
                self.context.gate.send_refusal(task.requester(), Refusal::UnknownShard(shard));
                return Ok(());
            }
            // A replay is lost if its predicted result differs, so it needs real values.
            if let Some(directory) = find_time_change(request)
                && directory.last_stripe().shard().0 < self.context.config.shard_count
                && prediction.facts.is_empty()
                && !(prediction.attempt + 1).is_multiple_of(FETCHING_ATTEMPT_INTERVAL)
                && !matches!(request.mode, ReplyMode::Replay { .. })
            {
                prediction.assume_absent_stripes(directory);
                self.scheduler.wake_task(task_id);
                return Err(Stop::Wait(Wait::Message));
            }
            let mut objects = list_named_objects(&request.call.operation);
            objects.retain(|object| object.shard() == shard);
            if !objects.contains(missing) {
                objects = vec![missing.clone()];
            }
            prediction.phase = Phase::Fetching(missing.clone());
            let is_retry = prediction.attempt > 0;
            let retried_locks = prediction.list_retried_locks(&objects);
            let fetch =
                TransactionMessage::Fetch { request: request.id, objects, is_retry, retried_locks };
            let Self { context, exchanges, .. } = self;
            if is_retry {
                // It replaces an admitted transaction, and could hold a slot for a third shard's outage.
                exchanges.send_until_answered(context, exchange, shard, dependency, fetch);
            } else {
                exchanges.send_fetch(context, (task_id, request.id), shard, dependency, fetch);
            }
            return Err(Stop::Wait(Wait::Message));
        }

        locks.push(build_reply_lock(request));
        let Prediction { ref facts, attempt, .. } = *prediction;
        let mut proposal = Proposal {
            request: Request { selective_acknowledgement: None, ..request.clone() },
            attempt,
            locks,
            facts: facts.clone(),
            prepares: Vec::new(),
            lacks_space: false,
            route: Route::default(),
        };
        // A call that fails early has not read every fetched inode, and those may not fit in a prepare.
        proposal.facts.retain(|fact| {
            fact.value.is_none() || proposal.locks.iter().any(|lock| lock.object == fact.object)
        });
        let local_locks = list_local_locks(self.context, &proposal.locks);
        let access_count =
            self.state.access_counts.sum_counts(local_locks.iter().map(|lock| &lock.object));
        prediction.access_counts.insert(self.context.config.shard, access_count);
        proposal.route = execution
            .ok()
            .filter(|_| !prediction.is_target_full)
            .and_then(|execution| choose_target_route(&proposal, &execution, is_contended))
            .unwrap_or_else(|| choose_route(&proposal, &prediction.access_counts));
        let first_shard = list_participants(&proposal)[0];
        let is_first = first_shard == self.context.config.shard;
        if !is_first && attempt > 0 {
            self.scheduler.wait_for_one_overdue_holder(
                self.context,
                task_id,
                request.id,
                &local_locks,
            )?;
        }
        // The first participant reads its own values, and aborts once if they are too large.
        if !is_first || attempt > 0 || proposal.route.first_shard.is_some() {
            proposal.facts.extend(self.state.read_facts(self.context, &local_locks)?);
        }
        if is_prediction_oversized(self.context, &proposal) {
            let failure = Execution { result: Err(Errno::E2BIG), effects: Vec::new() };
            let execution = Some(failure).filter(|failure| !has_conflict(request, failure));
            return self.log_mutation(task_id, task, Vec::new(), execution);
        }
        prediction.locks.clone_from(&proposal.locks);
        if is_first {
            self.scheduler.admit_proposal(self.context, proposal);
        } else {
            let begin = TransactionMessage::Begin(proposal, position);
            self.exchanges.send_until_answered(
                self.context,
                exchange,
                first_shard,
                dependency,
                begin,
            );
        }
        prediction.phase = Phase::Proposed;
        Err(Stop::Wait(Wait::Message))
    }
}

pub fn handle_fetched(
    scheduler: &mut Scheduler,
    exchanges: &mut Exchanges,
    request: RequestId,
    facts: Vec<Fact>,
    access_count: u32,
) {
    if let Some((task_id, RequestTask { prediction: Some(prediction), .. })) =
        scheduler.find_parked_request(request)
        && let Phase::Fetching(missing) = &prediction.phase
        && facts.iter().any(|fact| fact.object == *missing)
    {
        let count = prediction.access_counts.entry(missing.shard()).or_default();
        *count = count.saturating_add(access_count);
        prediction.facts.extend(facts);
        prediction.phase = Phase::Evaluating;
        exchanges.end_exchange(Exchange::Request(request));
        scheduler.wake_task(task_id);
    }
}

/// Runs `request` again, now that a transaction for it has ended on this shard. It finds its
/// reply record, or predicts a new lock set.
pub fn resume_request(scheduler: &mut Scheduler, exchanges: &mut Exchanges, request: RequestId) {
    if let Some((task_id, task)) = scheduler.find_parked_request(request) {
        let prediction = task.prediction.get_or_insert_default();
        let (attempt, locks) = (prediction.attempt + 1, std::mem::take(&mut prediction.locks));
        **prediction = Prediction { attempt, locks, ..Prediction::default() };
        exchanges.end_exchange(Exchange::Request(request));
        scheduler.wake_task(task_id);
    }
}

/// Predicts `request` again, now that the first participant has rejected its `attempt`. Nothing was
/// prepared, so that counts as no abort.
pub fn handle_outdated(
    scheduler: &mut Scheduler,
    exchanges: &mut Exchanges,
    request: RequestId,
    attempt: u32,
    is_target_full: bool,
) {
    if let Some((task_id, RequestTask { prediction: Some(prediction), .. })) =
        scheduler.find_parked_request(request)
        && prediction.is_proposed()
        && prediction.attempt == attempt
    {
        **prediction = Prediction { attempt, is_target_full, ..Prediction::default() };
        exchanges.end_exchange(Exchange::Request(request));
        scheduler.wake_task(task_id);
    }
}
