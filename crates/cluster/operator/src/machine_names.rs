//! Finds the machine that an argument names.
//!
//! An id names one machine forever. An address or a host name is accepted only if it cannot mean another
//! machine, so that the repetition of a removal never selects a second one.

use std::fmt;

use flushline_agent::{AgentEntry, AgentError, ClusterState, MachineId, MachineStatus};

use crate::Operator;

#[derive(Clone)]
pub enum MachineName {
    Id(MachineId),
    /// The IP address is unspecified if the host name does not resolve.
    Agent(AgentEntry),
}

impl fmt::Display for MachineName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Id(id) => id.fmt(formatter),
            Self::Agent(AgentEntry { host_name: Some(name), address, .. }) => {
                write!(formatter, "{name}:{}", address.port())
            }
            Self::Agent(agent) => agent.address.fmt(formatter),
        }
    }
}

impl MachineName {
    /// Includes removed machines.
    fn list_matches(&self, state: &ClusterState) -> Vec<usize> {
        let select_machines = |predicate: &dyn Fn(usize, &AgentEntry) -> bool| {
            let machines = 0..state.machines.len();
            Vec::from_iter(machines.filter(|&index| predicate(index, &state.machines[index].agent)))
        };
        let agent = match self {
            Self::Id(id) => return select_machines(&|index, _| state.get_machine_id(index) == *id),
            Self::Agent(agent) => agent,
        };
        let has_name = |known: &AgentEntry| {
            agent.host_name.is_some()
                && known.host_name == agent.host_name
                && known.address.port() == agent.address.port()
        };
        // A name that no machine has stands for its address. Any other excludes machines with other names.
        let is_known_name = state.machines.iter().any(|machine| has_name(&machine.agent));
        select_machines(&|_, known| {
            has_name(known)
                || known.address == agent.address && (!is_known_name || known.host_name.is_none())
        })
    }
}

impl Operator<'_> {
    /// Returns the index of a current machine, or of a removed one if `name` matches no other.
    pub fn select_machine(&self, name: &MachineName) -> Result<usize, AgentError> {
        let state = self.get_inventory_state()?;
        let matches = name.list_matches(&state);
        let (removed, mut current): (Vec<usize>, Vec<usize>) = (matches.iter())
            .partition(|&&machine| state.machines[machine].status == MachineStatus::Removed);
        let Some(&last_match) = matches.last() else {
            let message = format!("the cluster has no agent at {name}; see `cluster machines`");
            return Err(AgentError::InvalidRequest(message));
        };
        if current.is_empty() {
            return Ok(last_match);
        }
        let ids = current.iter().map(|&machine| state.get_machine_id(machine).to_string());
        let ids = Vec::from_iter(ids).join(" or ");
        if let (MachineName::Agent(agent), 2..) = (name, current.len()) {
            current.retain(|&machine| state.machines[machine].agent.address == agent.address);
            // An address that one machine has taken over from a lost one names the lost one.
            if agent.host_name.is_none() {
                let holder = self.deployment.identify_agent(agent.address)?;
                current.retain(|&machine| Some(machine) != holder);
            }
        }
        // `name` may have caused a removal while `machine` already existed, or before it took the address.
        let may_repeat_removal = |machine: usize| {
            removed.iter().any(|&other| {
                let record_count = state.machines[other].record_count_at_removal;
                record_count.is_none_or(|count| machine < count)
                    || self.deployment.has_machine_moved(machine)
            })
        };
        match current[..] {
            [machine] if !may_repeat_removal(machine) => Ok(machine),
            _ => Err(AgentError::InvalidRequest(format!(
                "{name} has named several machines, so nothing was changed; see `cluster machines`, \
                 and pass {ids}"
            ))),
        }
    }
}
