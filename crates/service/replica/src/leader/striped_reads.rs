//! Drives the snapshots of striped directories, and answers their readers.

use flushline_protocol::StripeResponse;

use super::Leader;
use crate::context::ReplicaContext;
use crate::gate::{Dependency, Reply};
use crate::leader::scheduler::tasks::Task;

impl Leader {
    pub(super) fn advance_stripes(&mut self, context: &mut ReplicaContext) {
        let Self { state, scheduler, exchanges, .. } = self;
        state.stripes.advance(context, scheduler, exchanges);
        self.run_spawned_tasks(context);
        while let Some(response) = self.state.stripes.pop_local_response() {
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
        for (task_id, position, outcome) in
            state.stripes.handle_response(context, scheduler, exchanges, response)
        {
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
