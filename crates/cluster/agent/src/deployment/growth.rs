//! Executes the steps of a [`Growth`] on the agents.

use std::ops::Range;
use std::time::Duration;

use flushline_control::{Growth, GrowthStep};
use flushline_protocol::{ReplicaId, ShardId};
use flushline_transport::read_running_clock;

use super::Deployment;
use super::client_nodes::NodeRegistry;
use super::opening_record::OpeningRecord;
use crate::message::{ApplyState, BRIEF_TIMEOUT, PrepareShards};
use crate::{AgentError, ClusterState, MachineStatus};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Deployment {
    /// Returns once the cluster has `shard_count` open shards. It continues an interrupted call.
    /// `timeout` limits the wait for the leader of each new shard. Returns false if another call has
    /// opened shards since the last refresh of the state, so that these are not all this call's.
    pub fn grow_cluster(&self, shard_count: u16, timeout: Duration) -> Result<bool, AgentError> {
        let previous_count = self.get_state().topology.open_shard_count();
        self.open_shards(&self.prepare_opening(shard_count, timeout)?, previous_count)
    }

    /// Returns the shards that a command adds if it is asked for `count`. These are the shards of an
    /// earlier command with the same `count`, if that has opened them and ended before its report.
    pub fn select_added_shards(&self, count: u16) -> Result<Range<u16>, AgentError> {
        let open_count = self.get_state().topology.open_shard_count();
        let unreported = OpeningRecord::find_abandoned(&self.directory, self.manifest.id)?
            .filter(|shards| shards.end == open_count && shards.len() == usize::from(count));
        Ok(unreported.unwrap_or(open_count..open_count + count))
    }

    /// Opens `shards`, which [`Self::select_added_shards`] has returned. The caller reports that, and then
    /// removes the record. Returns `None` if the opening is another command's.
    pub fn add_shards(
        &self,
        shards: Range<u16>,
        timeout: Duration,
    ) -> Result<Option<OpeningRecord>, AgentError> {
        let opened = self.prepare_opening(shards.end, timeout)?;
        let record = OpeningRecord::store(&self.directory, self.manifest.id, shards.clone())?;
        if self.open_shards(&opened, shards.start)?
            || record.is_inherited && self.get_state().topology.open_shard_count() == shards.end
        {
            return Ok(Some(record));
        }
        record.remove()?;
        Ok(None)
    }

    /// Executes all steps but the last. Returns the state in which `shard_count` shards are open.
    fn prepare_opening(
        &self,
        shard_count: u16,
        timeout: Duration,
    ) -> Result<ClusterState, AgentError> {
        let (mut growth, first_step) =
            Growth::start(&*self.refresh_state()?, shard_count, !self.has_private_agent())?;
        let mut step = first_step;
        loop {
            if let GrowthStep::Open { state } = step {
                return Ok(state);
            }
            if let Err(error) = self.execute_growth_step(&mut growth, &step, timeout) {
                // The commit of a killed call can be completed after this one has started.
                let is_overtaken =
                    matches!(step, GrowthStep::Prepare { .. } | GrowthStep::Commit { .. })
                        && self.refresh_state()?.topology.shard_count() == shard_count;
                return if is_overtaken {
                    self.prepare_opening(shard_count, timeout)
                } else {
                    Err(error)
                };
            }
            let next_step = growth.plan_next_step(step, (*self.get_state()).clone());
            step = next_step.expect("the last step opens the shards");
        }
    }

    /// Returns false and opens nothing unless `previous_count` shards are open. So of several calls
    /// that continue one growth, one reports it.
    fn open_shards(&self, opened: &ClusterState, previous_count: u16) -> Result<bool, AgentError> {
        let is_first = self.commit_change(|state| {
            let is_first = state.topology.open_shard_count() == previous_count;
            if is_first {
                state.merge(opened);
            }
            Ok(is_first)
        })?;
        // The shards are open whatever the results are, and an error would invite a repetition.
        if let Err(error) = self.distribute_state() {
            tracing::warn!(%error, "a machine will announce the new shards late");
        }
        Ok(is_first)
    }

    /// Gives the shard whose only member is `replica` a new disk on another machine than `host`, unless
    /// that shard has been opened. It then holds nothing.
    pub fn move_unopened_shard(&self, replica: ReplicaId, host: usize) -> Result<(), AgentError> {
        let statuses = self.get_each_status();
        self.commit_departure(host, |state| {
            let is_reachable = |machine: &usize| statuses.get(machine).is_some_and(Result::is_ok);
            let targets = state.list_eligible_machines(replica).filter(is_reachable);
            let target = targets.min_by_key(|&target| state.list_hosted_replicas(target).count());
            let is_movable = replica.shard.0 >= state.topology.open_shard_count()
                && state.topology.list_members(replica.shard).eq([replica])
                && replica.index.0 == 0
                && state.find_host(replica) == Some(host);
            let Some(target) = target.filter(|_| is_movable) else { return Ok(()) };
            let request = PrepareShards { state: state.clone(), replicas: vec![replica] };
            for (replica, address) in self.call_agent(target, request)? {
                state.topology.map.set_address(replica, address);
            }
            state.machines[host].replicas.remove(&replica);
            state.machines[target].replicas.insert(replica);
            Ok(())
        })
    }

    fn distribute_state(&self) -> Result<(), AgentError> {
        self.call_server_machines(ApplyState { state: (*self.get_state()).clone() })
    }

    fn execute_growth_step(
        &self,
        growth: &mut Growth,
        step: &GrowthStep,
        timeout: Duration,
    ) -> Result<(), AgentError> {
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
            &GrowthStep::Commit { ref state, previous_shard_count } => {
                self.commit_change(|current| {
                    let shard_count = current.topology.shard_count();
                    if shard_count != previous_shard_count {
                        return Err(AgentError::Failed(format!(
                            "another command has grown the cluster to {shard_count} shards meanwhile, so this one added none"
                        )));
                    }
                    // A drain that began after the selection of the machines would miss these replicas.
                    for (selected, machine) in state.machines.iter().zip(&current.machines) {
                        if machine.status != MachineStatus::Active
                            && selected.replicas.iter().any(|id| id.shard.0 >= previous_shard_count)
                        {
                            return Err(AgentError::Failed(format!(
                                "{} is now {}, so no shard was added; repeat the command",
                                machine.agent.address, machine.status
                            )));
                        }
                    }
                    current.merge(state);
                    Ok(())
                })?;
            }
            GrowthStep::Distribute => self.distribute_state()?,
            GrowthStep::AwaitLeaders { shards } => {
                shards
                    .clone()
                    .try_for_each(|shard| self.wait_until_serving(ShardId(shard), timeout))?;
                self.copy_evictions(shards.clone(), timeout)?;
                NodeRegistry::new(self, timeout).copy_nodes(shards.clone())?;
                self.copy_consumers(shards.clone(), timeout)?;
                self.copy_quotas(shards.clone(), timeout)?;
            }
            GrowthStep::Open { .. } => unreachable!("the caller opens the shards"),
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
