//! The route of contending renames onto one name, which locks that name first.
//!
//! The name determines the replaced inode, and each success changes it. A route that locks the predicted
//! inode first makes each success abort all other attempts. On this route a rename waits for the name
//! without holding a lock, and the shard of the name then chooses the other participants.

use std::collections::BTreeSet;

use flushline_namespace::Execution;
use flushline_namespace::value::decode_child;
use flushline_protocol::{
    InodeId, Object, Operation, Proposal, Route, ShardId, Success, TransactionMessage,
};
use rustc_hash::FxHashMap;

use super::availability::AvailabilityChecks;
use super::origin::handle_outdated;
use super::participant::Participant;
use super::route::list_participants;
use crate::gate::Dependency;
use crate::leader::scheduler::locks::merge_lock;
use crate::leader::scheduler::tasks::{Stop, Task, TaskId, TaskResult, Wait};
use crate::leader::state::evaluate_call;
use crate::leader::stripes::changes_all_stripes;

/// The cross-shard renames of this origin, by the entry that they may replace.
#[derive(Default)]
pub struct RenameTargets(FxHashMap<Object, BTreeSet<TaskId>>);

fn find_target_entry(operation: &Operation) -> Option<Object> {
    let Operation::Rename { new_parent, new_name, no_replace: false, .. } = operation else {
        return None;
    };
    Some(Object::Entry(new_parent.find_stripe(new_name), new_name.clone()))
}

impl RenameTargets {
    /// Returns whether another task has the same target as `operation`.
    pub fn add_task(&mut self, task: TaskId, operation: &Operation) -> bool {
        find_target_entry(operation).is_some_and(|target| {
            let tasks = self.0.entry(target).or_default();
            tasks.insert(task);
            tasks.len() > 1
        })
    }

    pub fn remove_task(&mut self, task: TaskId, operation: &Operation) {
        if let Some(target) = find_target_entry(operation)
            && let Some(tasks) = self.0.get_mut(&target)
            && tasks.remove(&task)
            && tasks.is_empty()
        {
            self.0.remove(&target);
        }
    }
}

/// Returns the moved and the replaced inode, if `execution` is a rename with effects.
fn find_renamed_inodes(execution: &Execution) -> Option<(InodeId, Option<InodeId>)> {
    let Ok(Success::Renamed { moved, replaced }) = execution.result else { return None };
    (!execution.effects.is_empty()).then_some((moved, replaced))
}

/// Whether `execution` replaces an inode outside `target_shard`, or leaves one for the next rename to replace.
/// Other renames outdate no lock set, and run concurrently if `target_shard` decides them.
fn has_remote_inode(execution: &Execution, target_shard: ShardId) -> bool {
    find_renamed_inodes(execution).is_some_and(|(moved, replaced)| {
        replaced.into_iter().chain([moved]).any(|id| id.shard() != target_shard)
    })
}

/// Returns `None` unless `proposal` is a rename that contends with others of this origin, or one that has
/// aborted and replaces an inode on another shard than its target.
pub fn choose_target_route(
    proposal: &Proposal,
    prediction: &Execution,
    is_contended: bool,
) -> Option<Route> {
    let operation = &proposal.request.call.operation;
    let (shard, origin) = (find_target_entry(operation)?.shard(), operation.origin_shard());
    let replaces_remote = find_renamed_inodes(prediction)?.1.is_some_and(|id| id.shard() != shard);
    let is_needed = is_contended && has_remote_inode(prediction, shard)
        || proposal.attempt > 0 && replaces_remote;
    // If the origin decides, the outage of an inode's shard does not keep the name in doubt.
    (is_needed && !changes_all_stripes(&proposal.locks)).then_some(Route {
        deciding_shard: (origin != shard).then_some(origin),
        is_parallel: false,
        first_shard: Some(shard),
    })
}

/// Returns the inode that the origin of `proposal` has seen under its target.
fn find_predicted_inode(proposal: &Proposal) -> Option<InodeId> {
    let target @ Object::Entry(stripe, _) = find_target_entry(&proposal.request.call.operation)?
    else {
        return None;
    };
    let fact = proposal.facts.iter().find(|fact| fact.object == target)?;
    Some(decode_child(stripe, fact.value.as_deref()?).ok()?.id)
}

impl Participant<'_> {
    /// Prepares the begin `proposal` with the locks for the inode that its target has now. No prepare
    /// exists yet, so that may change the participants.
    pub(super) fn prepare_target(
        &mut self,
        task_id: TaskId,
        proposal: &Proposal,
        checks: &mut AvailabilityChecks,
    ) -> TaskResult {
        let Proposal { request, facts, .. } = proposal;
        let evaluation = evaluate_call(self.context, request.id, &request.call, facts)?;
        let (mut vote, predicted) = (proposal.clone(), find_predicted_inode(proposal));
        vote.locks.retain(|lock| {
            !matches!(lock.object, Object::Inode(id) | Object::Contents(id) | Object::Parent(id)
                if Some(id) == predicted)
        });
        evaluation.locks.into_iter().for_each(|lock| merge_lock(&mut vote.locks, lock));
        vote.facts.retain(|fact| vote.locks.iter().any(|lock| lock.object == fact.object));

        let (shard, participants) = (self.context.config.shard, list_participants(&vote));
        if participants.len() < 2
            || self.context.lacks_space(&request.call.operation)
            || evaluation.execution.is_ok_and(|execution| !has_remote_inode(&execution, shard))
        {
            self.reject_prediction(proposal);
            return Ok(());
        } else if participants.iter().any(|other| other.0 >= self.context.config.shard_count) {
            return Err(Stop::Wait(Wait::Tick));
        }
        let result = self.prepare_transaction(task_id, &vote, vote.clone(), checks, false);
        // The origin waits for a stopped shard in a fetch window, which bounds the number of its messages.
        let is_added = |other: &ShardId| !list_participants(proposal).contains(other);
        let is_added_shard_down = match result {
            Err(Stop::Wait(Wait::Pong(other))) => {
                is_added(&other) && checks.is_overdue(self.context.now)
            }
            Err(Stop::Wait(Wait::PeerCheck)) => participants.iter().any(is_added),
            _ => false,
        };
        if !is_added_shard_down {
            return result;
        }
        self.reject_prediction(proposal);
        Ok(())
    }

    /// Makes the renames that wait for the target of `failed` predict again. They may fail for a reason
    /// that this shard cannot see, and failures need not run one at a time.
    pub(super) fn reject_waiting_renames(&mut self, failed: &Proposal) {
        let Some(target) = find_target_entry(&failed.request.call.operation) else { return };
        for task_id in self.scheduler.locks.list_waiters(&target) {
            if let Some(Task::Participate(proposal, _)) = self.scheduler.get_parked(task_id)
                && proposal.prepares.is_empty()
                && proposal.route.first_shard.is_some()
                && let Some(Task::Participate(proposal, _)) = self.scheduler.take_parked(task_id)
            {
                self.scheduler.leave_lock_queues(self.context, task_id);
                self.scheduler.finish_proposal(self.context, task_id, &proposal);
                self.reject_prediction(&proposal);
            }
        }
    }

    fn reject_prediction(&mut self, Proposal { request, attempt, .. }: &Proposal) {
        let lacks_space = self.context.lacks_space(&request.call.operation);
        let (origin, request, attempt) =
            (request.call.operation.origin_shard(), request.id, *attempt);
        if origin == self.context.config.shard {
            return handle_outdated(self.scheduler, self.exchanges, request, attempt, lacks_space);
        }
        let message = TransactionMessage::Outdated { request, attempt, lacks_space };
        self.exchanges.send_once(self.context, origin, Dependency::None, message);
        // The last message may have gone to a dead replica, and `origin` repeats only its begin.
        self.exchanges.probe_shard(self.context, origin);
    }
}
