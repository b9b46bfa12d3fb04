//! Adds a machine to a running cluster.
//!
//! The first decision reserves an index for a draining machine, which has no vote. Only once its agent runs
//! does a second one make it active. So an agent that cannot join never counts toward a majority.

use std::hash::{BuildHasher, RandomState};

use super::Deployment;
use crate::message::{CheckOpen, IsRotating, StartServers};
use crate::{AgentEntry, AgentError, MachineId, MachineRecord, MachineStatus};

/// Earlier releases gave this version to the record of a new machine.
const ADDED_MACHINE_VERSION: u32 = 1;

impl Deployment {
    /// Makes the idle agent of `entry` a draining machine of the running cluster, and returns its index.
    /// If the agent cannot join, the cluster keeps its previous machines.
    pub fn add_agent(&self, entry: AgentEntry) -> Result<usize, AgentError> {
        let record = MachineRecord {
            version: ADDED_MACHINE_VERSION,
            status: MachineStatus::Draining,
            id: Some(MachineId::new(RandomState::new().hash_one(()))),
            ..MachineRecord::new(entry.clone())
        };
        let agent = self.commit_change(|state| {
            if let Ok(agent) = state.find_machine(entry.address) {
                let message = format!("another command has just added {}", entry.address);
                let is_same = state.machines[agent].agent == entry;
                return is_same.then_some(agent).ok_or(AgentError::InvalidRequest(message));
            }
            let machine_index = state.machines.len();
            state.machines.push(record.clone());
            self.connect_agent(state, machine_index)?;
            self.call_agent(machine_index, CheckOpen { machine_index, state: state.clone() })?;
            Ok(machine_index)
        })?;
        let result = self.start_empty_machine(agent);
        if let Err(error) = &result
            && self.get_state().machines[agent].id == record.id
            && let Err(revert_error) = self.revert_addition(agent)
        {
            return Err(AgentError::Failed(format!(
                "{error}; {} stays in the cluster ({revert_error}), so repeat the command or run \
                 `cluster remove-machine`",
                entry.address
            )));
        }
        result.map(|()| agent)
    }

    /// Removes the new machine `agent`, unless another command has made it active.
    fn revert_addition(&self, agent: usize) -> Result<(), AgentError> {
        self.commit_change(|state| {
            let machine = &state.machines[agent];
            if machine.status == MachineStatus::Active || !machine.replicas.is_empty() {
                return Err(AgentError::Failed("its record has changed meanwhile".into()));
            }
            state.set_machine_status(agent, MachineStatus::Removed);
            Ok(())
        })
    }

    /// Whether the machine `agent` has had another address since it joined the cluster. A change of its
    /// status by an earlier release counts too.
    pub fn has_machine_moved(&self, agent: usize) -> bool {
        let is_added = agent >= self.manifest.agents.len();
        self.get_state().machines[agent].version > if is_added { ADDED_MACHINE_VERSION } else { 0 }
    }

    /// Makes `agent`, which has no replicas, run the cluster. It may do so already.
    pub fn start_empty_machine(&self, agent: usize) -> Result<(), AgentError> {
        if self.call_agent(agent, IsRotating {})?
            && let Some(error) = self.find_stale_rotations().remove(&agent)
        {
            return Err(error);
        }
        self.call_agent(agent, self.build_open_request(agent)?)?;
        let state = (*self.get_state()).clone();
        self.call_agent(agent, StartServers { state, is_new_cluster: false })?;
        self.detach_agents([agent])
    }
}
