//! The origin shard's part in a transaction: predict the lock set, begin, and begin again after an
//! abort. None of this is stored. If it is lost, the client's retry starts it anew.

use flushline_faults::{Limit, LimitName};
use flushline_namespace::{Execution, list_named_objects};
use flushline_protocol::{
    Errno, Lock, LockMode, Lsn, Object, Operation, Proposal, Refusal, ReplyMode, Request, Route,
    TransactionMessage, Turn,
};

use super::RequestExecutor;
use crate::attempt::Attempt;
use crate::gate::Dependency;
use crate::leader::exchanges::Exchange;
use crate::leader::rules::prepare_size::is_prediction_oversized;
use crate::leader::rules::proposals::list_local_locks;
use crate::leader::rules::rename_targets::{choose_target_route, find_target_entry};
use crate::leader::rules::requests::{build_reply_lock, has_conflict};
use crate::leader::rules::route::{ORDINARY_ACCESS_COUNT, choose_route, list_participants};
use crate::leader::rules::striped_calls::find_time_change;
use crate::leader::scheduler::prediction::{Phase, Prediction};
use crate::leader::state::evaluation::Evaluation;
use crate::leader::unsaved_entries::find_read_position;
use crate::leader::wait::{Stop, TaskId, TaskResult, Wait};

/// Of this many attempts at a time change, the last one fetches the stripes. It thus waits for overdue
/// locks without holding any, and predicts exclusive locks if a ctime is far ahead.
const FETCHING_ATTEMPT_INTERVAL: u32 = 3;

/// The first member of a rename group has no rival among the renames, so only from this attempt on does it lock the name first.
const MAX_UNLOCKED_ATTEMPTS: u32 = 2;

/// The recent calls on a directory from which on its shard skips the fetches of its transactions.
const MIN_POPULAR_COUNT: Limit<u32> = Limit::new(LimitName::PopularDirectoryCalls, 4096);
/// No window limits such begins, so beyond this many unanswered messages the transactions fetch again.
const MAX_UNFETCHED_BEGINS: usize = 512;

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
        let mut dependency =
            Dependency::Entry(position.lsn.max(self.state.get_overdue_lsn())).max(predecessor);
        let request = &*task.request;
        let exchange = Exchange::Request(request.id);
        let target = find_target_entry(&request.call.operation);
        if let Some(target) = target.as_ref().filter(|it| it.shard() == self.context.config.shard) {
            self.take_local_turn(task_id, request, (target, position.lsn), prediction)?;
            if prediction.follows_rename() {
                dependency =
                    dependency.max(Dependency::Entry(self.scheduler.rename_groups.source_lsn));
            }
        }
        if let Err(missing) = &execution {
            if is_contended || !self.may_skip_fetch(request, prediction, missing, &locks)? {
                return self.fetch_fact(task_id, task, prediction, missing, dependency);
            }
            // The other shard may not get this far in its correction, if the replaced inode is elsewhere.
            if let Some(Object::Entry(stripe, _)) = target {
                locks.push(Lock { object: Object::Contents(stripe), mode: LockMode::Update });
            }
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
        self.add_access_counts(prediction, &local_locks);
        proposal.route = match prediction.turn {
            Some(Turn::After(_)) => {
                Route { deciding_shard: target.as_ref().map(Object::shard), ..Route::default() }
            }
            _ if execution.is_err() => {
                Route { deciding_shard: Some(self.context.config.shard), ..Route::default() }
            }
            turn => execution
                .ok()
                .filter(|_| {
                    !prediction.is_target_full
                        && (turn.is_none() || attempt >= MAX_UNLOCKED_ATTEMPTS)
                })
                .and_then(|execution| choose_target_route(&proposal, &execution, is_contended))
                .unwrap_or_else(|| choose_route(&proposal, &prediction.access_counts)),
        };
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
        // Without a value of the target, no participant corrects the lock set to that of the present file.
        if prediction.follows_rename() {
            proposal.facts.retain(|fact| Some(&fact.object) != target.as_ref());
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

    fn add_access_counts(&self, prediction: &mut Prediction, local_locks: &[Lock]) {
        let access_count =
            self.state.access_counts.sum_counts(local_locks.iter().map(|lock| &lock.object));
        prediction.access_counts.insert(self.context.config.shard, access_count);
        // Transactions exclude each other on a file, but not on a directory, however popular that is.
        if let Some(shard) = prediction.contended_shard {
            let objects = local_locks.iter().map(|lock| &lock.object);
            let entries = objects.filter(|object| matches!(object, Object::Entry(..)));
            if self.state.access_counts.sum_counts(entries) <= ORDINARY_ACCESS_COUNT {
                prediction.access_counts.insert(shard, u32::MAX);
            }
        }
    }

    /// In a very popular directory, the origin decides whatever a fetch would show. The other shard then adds its own locks
    /// to the begin, which saves the origin a third of its work. If the call needs a third shard, it aborts, and then fetches.
    fn may_skip_fetch(
        &mut self,
        request: &Request,
        prediction: &Prediction,
        missing: &Object,
        locks: &[Lock],
    ) -> TaskResult<bool> {
        let is_possible = prediction.attempt == 0
            && prediction.facts.is_empty()
            && missing.shard().0 < self.context.config.shard_count
            && !matches!(request.mode, ReplyMode::Replay { .. })
            && self.exchanges.count_unanswered() < MAX_UNFETCHED_BEGINS;
        let directories = locks.iter().map(|lock| &lock.object).filter(
            |object| matches!(object, Object::Inode(id) if id.shard() == self.context.config.shard),
        );
        if !is_possible
            || self.state.access_counts.sum_counts(directories) < MIN_POPULAR_COUNT.get()
        {
            return Ok(false);
        }
        Ok(match (&request.call.operation, missing) {
            (Operation::Mkdir { id, .. } | Operation::MkdirWithUmask { id, .. }, _)
            | (Operation::Rmdir { .. }, Object::Inode(id)) => !id.is_striped(),
            (Operation::Rename { new_parent, new_name, .. }, &Object::Inode(id)) => {
                id == new_parent.find_stripe(new_name)
                    && self.state.build_replacement(self.context, request, 0)?.is_some()
            }
            _ => false,
        })
    }

    fn fetch_fact(
        &mut self,
        task_id: TaskId,
        task: &Attempt,
        prediction: &mut Prediction,
        missing: &Object,
        dependency: Dependency,
    ) -> TaskResult {
        let (request, exchange) = (&task.request, Exchange::Request(task.request.id));
        let target = find_target_entry(&request.call.operation);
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
        let replacement = match target.as_ref().is_some_and(|target| objects.contains(target)) {
            true => self.state.build_replacement(self.context, request, prediction.attempt)?,
            false => None,
        };
        prediction.phase = Phase::Fetching(missing.clone());
        let is_retry = prediction.attempt > 0;
        let retried_locks = prediction.list_retried_locks(&objects);
        let fetch = TransactionMessage::Fetch {
            request: request.id,
            objects,
            is_retry,
            retried_locks,
            replacement,
        };
        let Self { context, exchanges, .. } = self;
        if is_retry {
            // It replaces an admitted transaction, and could hold a slot for a third shard's outage.
            exchanges.send_until_answered(context, exchange, shard, dependency, fetch);
        } else {
            exchanges.send_fetch(context, (task_id, request.id), shard, dependency, fetch);
        }
        Err(Stop::Wait(Wait::Message))
    }

    /// Does for a rename within this shard what the fetch of its `target` does for others. After it has
    /// taken a later turn, the task runs again with the predicted target.
    fn take_local_turn(
        &mut self,
        task_id: TaskId,
        request: &Request,
        (target, read_lsn): (&Object, Lsn),
        prediction: &mut Prediction,
    ) -> TaskResult {
        if !prediction.facts.is_empty() {
            return Ok(());
        }
        let Self { context, state, scheduler, .. } = self;
        let Some(replacement) = state.build_replacement(context, request, prediction.attempt)?
        else {
            return Ok(());
        };
        let lock = Lock { object: target.clone(), mode: LockMode::Shared };
        let facts = state.read_facts(context, &[lock])?;
        let call = (task_id, request.id);
        let Some(turn) =
            state.assign_turn(context, scheduler, call, replacement, &facts[0], true)?
        else {
            return Ok(());
        };
        scheduler.rename_groups.source_lsn = scheduler.rename_groups.source_lsn.max(read_lsn);
        if turn == Turn::First {
            prediction.turn = Some(turn);
            return Ok(());
        }
        prediction.facts = facts;
        prediction.set_turn(turn);
        let relay_delay = context.config.relay_delay;
        scheduler.rename_groups.add_deadline(
            context.now,
            relay_delay,
            request.id,
            prediction.attempt,
        );
        scheduler.wake_task(task_id);
        Err(Stop::Wait(Wait::Message))
    }
}
