//! The driver for virtual time.

use flushline_campaign::{Action, ActionId, RunResults};
use flushline_client_core::Config;
use flushline_history::HarnessEvent;
use flushline_protocol::{AdminReply, AdminRequest, ReplicaId, ReplicaStatus, Timestamp};
use flushline_sim::Cluster;
use flushline_workload::Context;

use super::{Core, Driver, Event};

impl Driver for Cluster<Context> {
    fn now(&self) -> Timestamp {
        Cluster::now(self)
    }

    fn add_core(&mut self, config: Config) -> anyhow::Result<usize> {
        Ok(self.add_client_core(config))
    }

    fn call_core<R>(
        &mut self,
        index: usize,
        function: impl FnOnce(Timestamp, &mut Core) -> R,
    ) -> R {
        self.call_client_core(index, function)
    }

    fn close_connections(&mut self, core_index: usize) {
        self.close_client_connections(core_index);
    }

    fn start_action(&mut self, fault_id: u32, action: Action) {
        // The timeout of a trigger that has fired must not match a later action.
        self.apply_action(ActionId(fault_id.into()), fault_id, action);
    }

    fn poll_event(&mut self, deadline: Timestamp) -> anyhow::Result<Option<Event>> {
        Ok(self.run_until(deadline))
    }

    fn get_status(&self, replica: ReplicaId) -> Option<ReplicaStatus> {
        Cluster::get_status(self, replica, false)
    }

    fn call_admin(&mut self, replica: ReplicaId, request: AdminRequest) -> Option<AdminReply> {
        Cluster::call_admin(self, replica, request)
    }

    fn record_event(&mut self, event: HarnessEvent) -> anyhow::Result<()> {
        self.record_harness_event(event);
        Ok(())
    }

    fn record_final_state(&mut self) -> anyhow::Result<()> {
        Cluster::record_final_state(self);
        Ok(())
    }

    fn finish(self) -> anyhow::Result<RunResults> {
        Ok(Cluster::finish(self))
    }
}
