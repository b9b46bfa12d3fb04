//! Getattr and readdir of a striped directory, as one snapshot of all its stripes.
//!
//! Invariant: the coordinator asks for the contents of the stripes only once it knows all of them to be
//! locked, and a stripe gives them only if it has held that same lock ever since. So all contents were
//! current at one instant. Every timeout here only ends an attempt. `docs/spec/stripes.md` gives the steps.

mod coordinator;
mod fences;
pub mod locks;
mod readers;

use std::collections::{BTreeMap, VecDeque};

use flushline_protocol::{InodeId, Refusal, SnapshotId, StripeResponse, Timestamp};

use self::coordinator::{Coordinator, Messenger};
use self::fences::Fences;
use self::locks::StripeLocks;
use self::readers::{Answer, Reader};
use crate::MAX_WAITERS;
use crate::attempt::Attempt;
use crate::context::ReplicaContext;
use crate::leader::exchanges::Exchanges;
use crate::leader::rules::requests::refuse_request;
use crate::leader::rules::striped_calls::DELAYED_AGE_MS;
use crate::leader::scheduler::Scheduler;
use crate::leader::wait::{Stop, TaskId, TaskResult, Wait};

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

    /// Ends the locks and fences that have expired, and runs the timers of the coordinators.
    pub fn advance(
        &mut self,
        context: &mut ReplicaContext,
        scheduler: &mut Scheduler,
        exchanges: &mut Exchanges,
    ) {
        let Self { coordinators, last_snapshot, locks, fences, .. } = self;
        locks.release_expired(scheduler, context.now);
        fences.release_expired(scheduler, context.now);
        let messenger = &mut Messenger { context, scheduler, exchanges, last_snapshot };
        coordinators.retain(|_, coordinator| coordinator.advance(messenger));
    }

    pub fn pop_local_response(&mut self) -> Option<StripeResponse> {
        self.local_responses.pop_front()
    }

    /// Returns the answers of the readers whose snapshot `response` completes.
    pub fn handle_response(
        &mut self,
        context: &mut ReplicaContext,
        scheduler: &mut Scheduler,
        exchanges: &mut Exchanges,
        response: StripeResponse,
    ) -> Vec<Answer> {
        let Self { coordinators, last_snapshot, .. } = self;
        let messenger = &mut Messenger { context, scheduler, exchanges, last_snapshot };
        let coordinator = coordinators.get_mut(&response.stripe.to_directory());
        coordinator.map_or_else(Vec::new, |it| it.handle_response(messenger, response))
    }
}
