//! Getattr and readdir of a striped directory, as one snapshot of all its stripes.
//!
//! Invariant: the coordinator asks for the contents of the stripes only once it knows all of them to be
//! locked, and a stripe gives them only if it has held that same lock ever since. So all contents were
//! current at one instant. Every timeout here only ends an attempt. `docs/stripes.md` gives the steps.

mod coordinator;
mod fences;
mod locks;
mod readers;

use std::collections::{BTreeMap, VecDeque};

use flushline_protocol::{
    InodeId, Lock, LockMode, Object, Operation, Refusal, Request, SnapshotId, StripeResponse,
    Timestamp,
};

use self::coordinator::{Coordinator, Messenger};
use self::fences::Fences;
use self::locks::StripeLocks;
pub use self::locks::{StripeTask, list_directory_locks, run_stripe_step};
use self::readers::Reader;
use super::Leader;
use super::requests::refuse_request;
use super::scheduler::tasks::{Stop, Task, TaskId, TaskResult, Wait};
use crate::MAX_WAITERS;
use crate::attempt::Attempt;
use crate::context::ReplicaContext;
use crate::gate::{Dependency, Reply};

/// A call on all stripes counts as delayed from this age on. It is then probably part of the backlog of
/// an outage.
pub const DELAYED_AGE_MS: u64 = 250;

/// Whether `locks` are those of a transaction that creates, changes or removes a striped directory.
pub fn changes_all_stripes(locks: &[Lock]) -> bool {
    locks.iter().any(|lock| {
        matches!(
            (&lock.object, lock.mode),
            (Object::Inode(id), LockMode::Exclusive) | (Object::Contents(id), LockMode::Shared)
                if id.stripe_index() > 0
        )
    })
}

/// Returns the striped directory of which `request` sets only the times. Such calls share their locks on
/// the hidden stripes, so they run concurrently if stripe 0 decides them.
pub fn find_time_change(request: &Request) -> Option<InodeId> {
    let Operation::Setattr { inode, ref changes } = request.call.operation else { return None };
    (inode.is_striped() && changes.sets_only_times()).then_some(inode)
}

#[derive(Default)]
pub struct Stripes {
    /// For the directories of this shard that were read recently.
    coordinators: BTreeMap<InodeId, Coordinator>,
    last_snapshot: SnapshotId,
    locks: StripeLocks,
    pub fences: Fences,
    /// From stripe 0, which is on the coordinator's own shard.
    local_responses: VecDeque<StripeResponse>,
}

impl Stripes {
    /// Parks the read `attempt` until a snapshot answers it.
    pub fn wait_for_snapshot(
        &mut self,
        context: &mut ReplicaContext,
        task_id: TaskId,
        attempt: &Attempt,
    ) -> TaskResult {
        let (directory, reader) = Reader::from_request(&attempt.request);
        if directory.iter_stripes().any(|stripe| stripe.shard().0 >= context.config.shard_count) {
            return refuse_request(context, attempt, Refusal::Interrupted);
        }
        let coordinator = self.coordinators.entry(directory);
        let reader_count = coordinator
            .or_insert_with(|| Coordinator::new(directory, context.config.relay_delay))
            .add_reader(task_id, reader);
        // The acknowledgement returns the credit. Otherwise a snapshot would answer only as many delayed
        // readers as there are credits, and all other requests to this shard would queue behind the rest.
        if task_id.compute_age_ms(context.now) >= DELAYED_AGE_MS
            && reader_count < MAX_WAITERS.get() / 2
        {
            context.gate.send_refusal(attempt.requester(), Refusal::Parked);
        }
        Err(Stop::Wait(Wait::Message))
    }

    pub fn next_deadline(&self, now: Timestamp) -> Option<Timestamp> {
        let deadlines = self.coordinators.values().filter_map(Coordinator::next_deadline);
        let response_time = self.local_responses.front().map(|_| now);
        let others = [self.locks.next_deadline(), self.fences.next_deadline(), response_time];
        deadlines.chain(others.into_iter().flatten()).min().map(|deadline| deadline.max(now))
    }
}

impl Leader {
    pub(super) fn advance_stripes(&mut self, context: &mut ReplicaContext) {
        let Self { state, scheduler, exchanges, .. } = self;
        let Stripes { coordinators, last_snapshot, locks, fences, .. } = &mut state.stripes;
        locks.release_expired(scheduler, context.now);
        fences.release_expired(scheduler, context.now);
        let messenger = &mut Messenger { context, scheduler, exchanges, last_snapshot };
        coordinators.retain(|_, coordinator| coordinator.advance(messenger));
        self.run_spawned_tasks(context);
        while let Some(response) = self.state.stripes.local_responses.pop_front() {
            self.handle_stripe_response(context, response);
            self.run_spawned_tasks(context);
        }
    }

    pub(super) fn handle_stripe_response(
        &mut self,
        context: &mut ReplicaContext,
        response: StripeResponse,
    ) {
        let Self { state, scheduler, exchanges, .. } = self;
        let Stripes { coordinators, last_snapshot, .. } = &mut state.stripes;
        let Some(coordinator) = coordinators.get_mut(&response.stripe.to_directory()) else {
            return;
        };
        let messenger = &mut Messenger { context, scheduler, exchanges, last_snapshot };
        for (task_id, position, outcome) in coordinator.handle_response(messenger, response) {
            let Some(ref task @ Task::Request(ref read)) = self.scheduler.take_parked(task_id)
            else {
                continue;
            };
            // The other stripes have passed their own gates.
            let (round, reply) = (
                context.node.request_read_round(),
                Reply { to: read, position, outcome: &outcome },
            );
            context.gate.reply_when_confirmed_and_saved(
                round,
                Dependency::Entry(position.lsn),
                reply,
            );
            self.scheduler.leave_lock_queues(context, task_id);
            self.finish_task(context, task_id, task);
        }
    }
}
