//! Executes the steps of a [`Growth`] on the agents.

use std::time::Duration;

use flushline_control::{Growth, GrowthStep};
use flushline_protocol::ShardId;
use flushline_transport::read_running_clock;

use super::Deployment;
use crate::message::{ApplyState, BRIEF_TIMEOUT, CommitShards, PrepareShards};
use crate::{AgentError, state_files};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Deployment {
    /// Returns once the cluster has `shard_count` open shards. It continues an interrupted call.
    /// `timeout` limits the wait for the leader of each new shard.
    pub fn grow_cluster(&self, shard_count: u16, timeout: Duration) -> Result<(), AgentError> {
        let (mut growth, first_step) =
            Growth::start(&*self.refresh_state()?, shard_count, !self.has_private_agent())?;
        let mut next_step = Some(first_step);
        while let Some(step) = next_step {
            if let Err(error) = self.execute_growth_step(&mut growth, &step, timeout) {
                // The commit of a killed call can arrive after this one has started.
                let is_overtaken =
                    matches!(step, GrowthStep::Prepare { .. } | GrowthStep::Commit { .. })
                        && self.refresh_state()?.topology.shard_count() == shard_count;
                return if is_overtaken {
                    self.grow_cluster(shard_count, timeout)
                } else {
                    Err(error)
                };
            }
            next_step = growth.plan_next_step(step, (*self.get_state()).clone());
        }
        Ok(())
    }

    fn execute_growth_step(
        &self,
        growth: &mut Growth,
        step: &GrowthStep,
        timeout: Duration,
    ) -> Result<(), AgentError> {
        let distribute_state =
            || self.call_server_machines(ApplyState { state: (*self.get_state()).clone() });
        match step {
            GrowthStep::Prepare { hosts } => {
                let state = self.get_state();
                let addresses = self.call_many(state.list_server_machines().map(|machine| {
                    let replicas =
                        hosts.keys().copied().filter(|id| hosts[id] == machine).collect();
                    (machine, PrepareShards { state: (*state).clone(), replicas })
                }))?;
                growth.addresses.extend(addresses.concat());
            }
            &GrowthStep::Commit { arbiter, ref state, previous_shard_count } => {
                self.call_agent(
                    arbiter,
                    CommitShards { state: state.clone(), previous_shard_count },
                )?;
                state_files::store_state(state, &self.directory)?;
                self.merge_state(state)?;
            }
            GrowthStep::Distribute => distribute_state()?,
            GrowthStep::AwaitLeaders { shards } => {
                shards
                    .clone()
                    .try_for_each(|shard| self.wait_until_serving(ShardId(shard), timeout))?;
            }
            GrowthStep::Open { state: opened } => {
                self.change_state(|state| Ok(state.merge(opened)))?;
                // The shards are open whatever the results are, and an error would invite a repetition.
                if let Err(error) = distribute_state() {
                    tracing::warn!(%error, "a machine will announce the new shards late");
                }
            }
        }
        Ok(())
    }

    fn wait_until_serving(&self, shard: ShardId, timeout: Duration) -> Result<(), AgentError> {
        let (deadline, state) = (read_running_clock() + timeout, self.get_state());
        loop {
            let statuses =
                self.fetch_detailed_statuses(state.topology.list_members(shard), BRIEF_TIMEOUT)?;
            if statuses.values().any(|status| status.is_serving) {
                return Ok(());
            }
            if read_running_clock() >= deadline {
                return Err(AgentError::Failed(format!(
                    "the new shard {shard} has no leader after {timeout:?}"
                )));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}
