//! What campaigns and scenarios need of a cluster. The simulator and the process runner implement it.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_client_core::{Config, Output};
use flushline_history::HarnessEvent;
use flushline_protocol::{AdminReply, AdminRequest, ReplicaId, ReplicaStatus, ShardId, Timestamp};
use flushline_workload::{Context, LoadRequest, LoadStatus, RecordedCore};

use crate::{
    Action, ActionId, BackupOutcome, BackupStep, ClusterConfig, Observation, RunResults, Scheduler,
    is_shard_idle,
};

/// How long a server that should be running may take to report its status.
pub const STATUS_TIMEOUT: Duration = Duration::from_secs(10);

/// Scripted operations are identified by request id, so their cores can have the load's context.
pub type Core = RecordedCore<Context>;

#[derive(Debug)]
pub enum ClusterEvent<T = Context> {
    /// An output for the application; never a message or a record.
    Client {
        core_index: usize,
        output: Output<T>,
    },
    Observation(Observation),
}

/// A driver makes no decision that can change a verdict. It applies actions and reports what happens.
pub trait Driver {
    fn now(&self) -> Timestamp;

    /// Runs the clients until there are events, and at most until `deadline`. It may return earlier
    /// without any.
    fn wait_for_events(&mut self, deadline: Timestamp) -> anyhow::Result<Vec<ClusterEvent>>;

    /// The result arrives as [`Observation::ActionFinished`], after every status that predates the
    /// action.
    fn start_action(&mut self, id: ActionId, fault_id: u32, action: Action);

    /// Sets how often the running replicas of `shard` report an [`Observation::Status`].
    fn set_poll_interval(&mut self, shard: ShardId, interval: Duration);

    /// Returns a status that is later than the last action on `replica`, if there is one yet.
    fn get_status(&self, replica: ReplicaId) -> Option<ReplicaStatus>;

    /// Makes [`Self::get_status`] forget the statuses received so far, if the driver caches them.
    fn discard_statuses(&mut self) {}

    /// Returns the current members of `shard`.
    fn list_members(&self, shard: ShardId) -> Vec<ReplicaId>;

    /// Asks `replicas` now, and returns the detailed statuses of those that answer in time.
    fn fetch_statuses(
        &mut self,
        replicas: Vec<ReplicaId>,
        timeout: Duration,
    ) -> anyhow::Result<BTreeMap<ReplicaId, ReplicaStatus>>;

    fn call_admin(&mut self, replica: ReplicaId, request: AdminRequest) -> Option<AdminReply>;

    /// Starts to take a backup and to restore it, and records both. No other may be running.
    fn start_backup(&mut self, number: u32, killed_at: Option<BackupStep>);

    /// Returns the outcome of each backup once.
    fn poll_backup(&mut self) -> anyhow::Result<Option<BackupOutcome>>;

    /// Creates the clients of the campaign's load, which then waits for [`LoadRequest::Start`].
    fn spawn_load(&mut self) -> anyhow::Result<()>;

    /// Returns the sum of the statuses of all shares of the load.
    fn call_load(&mut self, request: LoadRequest) -> anyhow::Result<LoadStatus>;

    /// Stops the clients for good, and keeps their results.
    fn finish_load(&mut self) -> anyhow::Result<()> {
        let status = self.call_load(LoadRequest::Finish)?;
        let results = self.get_results_mut();
        (results.load_results, results.completed_count) = (status.results, status.counts.completed);
        Ok(())
    }

    /// Adds a client core for scripted operations, and returns its index.
    fn add_core(&mut self, config: Config) -> anyhow::Result<usize>;

    fn call_core<R>(&mut self, index: usize, function: impl FnOnce(Timestamp, &mut Core) -> R)
    -> R;

    fn close_connections(&mut self, core_index: usize);

    fn record_event(&mut self, event: HarnessEvent);

    /// Records the final statuses and scans. Call it after [`LoadRequest::Finish`].
    fn record_final_state(&mut self) -> anyhow::Result<()>;

    fn get_results_mut(&mut self) -> &mut RunResults;

    /// If so, the environment cannot explain why a server fails to start.
    fn is_simulated(&self) -> bool {
        false
    }

    /// Lets the driver show how far the schedule is.
    fn report_progress(&mut self, _scheduler: &Scheduler) {}

    /// Lets the driver save the statuses of a cluster that did not become idle.
    fn report_busy_cluster(&mut self) -> anyhow::Result<()> {
        Ok(())
    }

    /// Whether the run should end early, because the checker has already found a violation.
    fn should_cancel_faults(&self) -> bool {
        false
    }

    /// Returns why the machine cannot run the campaign, once that is evident. The run then ends.
    fn get_abort_reason(&self) -> Option<String> {
        None
    }
}

/// Returns a shard that is not [idle](is_shard_idle).
pub fn find_busy_shard(
    driver: &mut impl Driver,
    cluster: ClusterConfig,
) -> anyhow::Result<Option<ShardId>> {
    let members: Vec<_> = cluster.list_shards().map(|shard| driver.list_members(shard)).collect();
    let find_shard = |get_status: &dyn Fn(ReplicaId) -> Option<ReplicaStatus>| {
        let mut shards = cluster.list_shards();
        shards.find(|&shard| {
            !is_shard_idle(members[usize::from(shard.0)].iter().copied().map(get_status))
        })
    };
    if let Some(shard) = find_shard(&|replica| driver.get_status(replica)) {
        return Ok(Some(shard));
    }
    // A polled status may have been read before the last mutation.
    let statuses = driver.fetch_statuses(members.concat(), STATUS_TIMEOUT)?;
    Ok(find_shard(&|replica| statuses.get(&replica).cloned()))
}
