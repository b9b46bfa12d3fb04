//! Changes that every server or agent takes up when it restarts. Each can be repeated after an
//! interruption.

use std::net::SocketAddr;
use std::time::Duration;

use flushline_agent::{AgentError, ClusterSettings, MachineStatus, SecretsRole};
use flushline_transport::{Rotation, Secrets, TlsIdentity};

use crate::Operator;
use crate::maintenance::SkippedWitnesses;
use crate::status::fetch_statuses;

/// An interrupted upgrade may have left an agent in its restart.
const PENDING_RESTART_TIMEOUT: Duration = Duration::from_secs(5);

impl Operator<'_> {
    pub fn change_settings(
        &self,
        change: impl Fn(&mut ClusterSettings),
    ) -> Result<ClusterSettings, AgentError> {
        self.deployment.commit_change(|state| {
            change(&mut state.settings);
            state.settings.version += 1;
            Ok(state.settings)
        })
    }

    pub fn restart_servers(&self) -> Result<(), AgentError> {
        self.restart_shards().map(drop)
    }

    fn restart_shards(&self) -> Result<SkippedWitnesses, AgentError> {
        let mut skipped = Vec::new();
        for shard in self.deployment.get_state().topology.config().list_shards() {
            tracing::info!("restarting shard {shard}");
            skipped.extend(self.restart_shard(shard)?);
        }
        Ok(skipped)
    }

    /// Fails unless every server has restarted, because each reads the secrets only at its start.
    fn reload_secrets(&self) -> Result<(), AgentError> {
        match self.restart_shards()?.first() {
            None => Ok(()),
            Some((witness, error)) => Err(AgentError::Failed(format!(
                "the witness {witness} may still run with its previous secrets: {error}; repeat \
                 the command once its agent answers, or remove that machine"
            ))),
        }
    }

    /// Restarts one machine's agent and servers at a time, from the executable installed there.
    /// Returns the agents whose executable had not changed, each with its path.
    pub fn restart_agents(&self) -> Result<Vec<(SocketAddr, String)>, AgentError> {
        let mut unchanged = Vec::new();
        let state = self.deployment.get_state();
        for machine in state.list_server_machines() {
            let result = self.deployment.wait_for_agent(machine, None, PENDING_RESTART_TIMEOUT);
            self.ignore_error_if_machine_removed(machine, result)?;
        }
        for machine in state.list_server_machines() {
            tracing::info!("restarting {}", state.machines[machine].agent.address);
            let current = self.deployment.refresh_state()?;
            let members = Vec::from_iter(current.list_hosted_members(machine));
            self.prepare_restart(&members)?;
            let result = self.deployment.restart_agent(machine, self.timeout);
            let path = self.ignore_error_if_machine_removed(machine, result)?;
            unchanged.extend(path.map(|path| (state.machines[machine].agent.address, path)));
            members
                .iter()
                .try_for_each(|member| self.wait_until_healthy(member.shard).map(drop))?;
            let mut witnesses = current.list_hosted_witnesses(machine);
            witnesses.try_for_each(|witness| self.wait_for_witness(witness))?;
        }
        Ok(unchanged)
    }

    /// Returns the `result` of a step on `machine`, or the default if `remove-machine` has ended its part
    /// in the cluster. That command closes the drained agent before it commits the removal.
    fn ignore_error_if_machine_removed<T: Default>(
        &self,
        machine: usize,
        result: Result<T, AgentError>,
    ) -> Result<T, AgentError> {
        let Err(error) = result else { return result };
        let state = self.deployment.refresh_state()?;
        let is_closed =
            error == AgentError::NotRunning && state.list_hosted_replicas(machine).next().is_none();
        match state.machines[machine].status {
            MachineStatus::Removed => Ok(T::default()),
            MachineStatus::Draining if is_closed => Ok(T::default()),
            _ => Err(error),
        }
    }

    pub fn grow_disks(&self, capacity_bytes: u64) -> Result<(), AgentError> {
        let fetch_all_statuses = || {
            let topology = &self.deployment.get_state().topology;
            fetch_statuses(self.deployment, topology.list_replicas().map(|(replica, _)| replica))
        };
        // The stored size may be one that no disk has reached.
        let stored_bytes = self.deployment.get_state().settings.capacity_bytes;
        let sizes = fetch_all_statuses()?.into_values().map(|status| status.log.capacity_bytes);
        let current_bytes = sizes.max().unwrap_or(stored_bytes).min(stored_bytes);
        if capacity_bytes < current_bytes {
            let message = format!("the disks have {} GiB and cannot shrink", current_bytes >> 30);
            return Err(AgentError::InvalidRequest(message));
        }
        self.deployment.check_disk_size(capacity_bytes)?;
        self.change_settings(|settings| settings.capacity_bytes = capacity_bytes)?;
        self.restart_servers()?;
        match fetch_all_statuses()?
            .iter()
            .find(|(_, status)| status.log.capacity_bytes < capacity_bytes)
        {
            None => Ok(()),
            Some((replica, _)) => Err(AgentError::Failed(format!(
                "the disk of {replica} did not grow. Extend it yourself if it is a block device, \
                 or see its agent's log"
            ))),
        }
    }

    /// Makes the cluster use new secrets, while it still accepts the old ones.
    pub fn start_rotation(&self) -> Result<(), AgentError> {
        let directory = self.deployment.directory();
        let mut rotation = self.select_rotation()?;
        if !rotation.uses_new {
            if let Err(error) = self.apply_rotation(&rotation) {
                // The file of a rotation that has lost a race would override the winner's secrets.
                let is_unknown =
                    |roles: Vec<_>| roles.iter().all(|&role| role == SecretsRole::Unknown);
                if matches!(error, AgentError::InvalidRequest(_))
                    && self.deployment.classify_secrets(&rotation.new).is_ok_and(is_unknown)
                {
                    directory.store_secrets(&rotation.old)?;
                }
                return Err(error);
            }
            rotation.uses_new = true;
        }
        self.apply_rotation(&rotation)
    }

    /// Returns the rotation of this directory unless the agents have finished it, or else a new one.
    fn select_rotation(&self) -> Result<Rotation, AgentError> {
        let directory = self.deployment.directory();
        let old = directory.load_secrets()?;
        let roles = self.deployment.classify_secrets(&old)?;
        let is_sole = roles.iter().all(|&role| role == SecretsRole::Sole);
        match directory.load_rotation()? {
            Some(rotation) if !rotation.uses_new => return Ok(rotation),
            Some(rotation) if !roles.contains(&SecretsRole::Sole) => return Ok(rotation),
            // Step 1 is incomplete, and a replacement has got only the new secrets.
            Some(rotation) if roles.contains(&SecretsRole::Accepted) => return Ok(rotation),
            _ if is_sole => {}
            _ => return Err(explain_roles(&roles)),
        }
        let tls = old.tls.as_ref().map(|_| TlsIdentity::generate()).transpose();
        let new = Secrets::generate(tls.map_err(AgentError::from_failure)?);
        Ok(Rotation { uses_new: false, old, new })
    }

    /// Revokes the old secrets. The restarts close every connection that presented one.
    pub fn finish_rotation(&self) -> Result<(), AgentError> {
        let directory = self.deployment.directory();
        if directory.load_rotation()?.is_some_and(|rotation| !rotation.uses_new) {
            return Err(explain_roles(&[SecretsRole::Accepted]));
        }
        let secrets = directory.load_secrets()?;
        let roles = self.deployment.classify_secrets(&secrets)?;
        if !roles.iter().all(|role| matches!(role, SecretsRole::Sole | SecretsRole::Active)) {
            return Err(explain_roles(&roles));
        }
        self.deployment.distribute_final_secrets(&secrets)?;
        self.reload_secrets()?;
        Ok(directory.store_secrets(&secrets)?)
    }

    fn apply_rotation(&self, rotation: &Rotation) -> Result<(), AgentError> {
        self.deployment.directory().store_rotation(rotation)?;
        self.deployment.distribute_rotation(rotation)?;
        self.reload_secrets()
    }
}

/// `roles` says what the secrets of this directory are to each agent.
fn explain_roles(roles: &[SecretsRole]) -> AgentError {
    let message = if roles.contains(&SecretsRole::Old) || roles.contains(&SecretsRole::Unknown) {
        "another directory has started a rotation; continue it there, or copy its new secrets here"
    } else if roles.contains(&SecretsRole::Accepted) {
        "the rotation was interrupted; run `cluster rotate-secrets` again first, where it was started"
    } else {
        "a rotation is under way; run `cluster rotate-secrets --finish` first"
    };
    AgentError::InvalidRequest(message.into())
}
