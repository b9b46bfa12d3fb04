//! The part of a name's shard on the route of [contending renames](crate::leader::rules::rename_targets).

use flushline_namespace::value::decode_child;
use flushline_protocol::{InodeId, Object, Proposal, ShardId, TransactionMessage};

use super::answers::handle_outdated;
use super::participant::Participant;
use crate::gate::Dependency;
use crate::leader::locks::merge_lock;
use crate::leader::rules::rename_targets::{find_target_entry, has_remote_inode};
use crate::leader::rules::route::list_participants;
use crate::leader::scheduler::tasks::{AvailabilityChecks, Task};
use crate::leader::state::evaluation::evaluate_call;
use crate::leader::wait::{Stop, TaskId, TaskResult, Wait};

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
            !matches!(lock.object, Object::Inode(id) | Object::Contents(id) | Object::Parent(id) | Object::Xattrs(id)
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
