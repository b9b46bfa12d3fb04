//! The origin shard's part in a transaction: predict the lock set, begin, and begin again after an
//! abort. None of this is stored. If it is lost, the client's retry starts it anew.

use flushline_namespace::{Execution, list_named_objects};
use flushline_protocol::{Errno, Proposal, Refusal, ReplyMode, Request, Route, TransactionMessage};

use super::RequestExecutor;
use crate::attempt::Attempt;
use crate::gate::Dependency;
use crate::leader::exchanges::Exchange;
use crate::leader::rules::prepare_size::is_prediction_oversized;
use crate::leader::rules::proposals::list_local_locks;
use crate::leader::rules::rename_targets::choose_target_route;
use crate::leader::rules::requests::{build_reply_lock, has_conflict};
use crate::leader::rules::route::{choose_route, list_participants};
use crate::leader::rules::striped_calls::find_time_change;
use crate::leader::scheduler::prediction::{Phase, Prediction};
use crate::leader::state::evaluation::Evaluation;
use crate::leader::unsaved_entries::find_read_position;
use crate::leader::wait::{Stop, TaskId, TaskResult, Wait};

/// Of this many attempts at a time change, the last one fetches the stripes. It thus waits for overdue
/// locks without holding any, and predicts exclusive locks if a ctime is far ahead.
const FETCHING_ATTEMPT_INTERVAL: u32 = 3;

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
            self.as_lease_manager().recall_for_begin(request.id.client, &local_locks);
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
