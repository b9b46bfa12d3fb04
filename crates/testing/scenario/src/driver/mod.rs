//! What the interpreter needs of a cluster. Nothing here knows the scenario language.

mod process;
mod simulator;

use flushline_campaign::{Action, RunResults};
use flushline_client_core::Config;
use flushline_history::HarnessEvent;
use flushline_protocol::{AdminReply, AdminRequest, ReplicaId, ReplicaStatus, Timestamp};
use flushline_workload::{Context, RecordedCore};
pub use process::ProcessDriver;

/// Scripted operations are identified by request id, so their cores can have the load's context.
pub type Core = RecordedCore<Context>;
pub type Event = flushline_sim::ClusterEvent<Context>;

pub trait Driver {
    fn now(&self) -> Timestamp;

    /// Adds a core that records its operations, and returns its index.
    fn add_core(&mut self, config: Config) -> anyhow::Result<usize>;

    fn call_core<R>(&mut self, index: usize, function: impl FnOnce(Timestamp, &mut Core) -> R)
    -> R;

    fn close_connections(&mut self, core_index: usize);

    /// [`Self::poll_event`] reports the result. One action runs at a time.
    fn start_action(&mut self, fault_id: u32, action: Action);

    /// Runs the clients until the next event. Returns `None` at `deadline`.
    fn poll_event(&mut self, deadline: Timestamp) -> anyhow::Result<Option<Event>>;

    /// Returns a status that is later than the last action on `replica`, if there is one yet.
    fn get_status(&self, replica: ReplicaId) -> Option<ReplicaStatus>;

    /// Drops the statuses received so far, if the driver caches them.
    fn discard_statuses(&mut self) {}

    fn call_admin(&mut self, replica: ReplicaId, request: AdminRequest) -> Option<AdminReply>;

    fn record_event(&mut self, event: HarnessEvent) -> anyhow::Result<()>;

    /// Records the final statuses and scans.
    fn record_final_state(&mut self) -> anyhow::Result<()>;

    /// Ends the cluster and checks the history.
    fn finish(self) -> anyhow::Result<RunResults>;
}
