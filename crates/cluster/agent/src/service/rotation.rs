//! The agent's side of a rotation. Its own files say which one is under way, because the directory
//! of an operator may be outdated. Secrets only ever advance, so revoked ones never return.

use std::net::SocketAddr;

use flushline_transport::{
    BlockingConnection, ClusterDirectory, FileError, Identity, Rotation, Secrets,
};

use super::{Agent, reject_request, run_in_parallel};
use crate::message::{ClassifyStoredSecrets, DeploymentId, ReadStoredState};
use crate::{AgentError, AgentRole, ClusterState, MachineStatus, SecretsRole};

pub(crate) fn build_stale_rotation_error(address: SocketAddr) -> AgentError {
    AgentError::InvalidRequest(format!(
        "the agent at {address} has an unfinished rotation and accepts its old secrets; stop the \
         agent, delete rotation.toml in its directory, copy the current secrets there, and start it"
    ))
}

impl Agent {
    pub(super) fn classify_secrets(
        &mut self,
        id: DeploymentId,
        secrets: &Secrets,
    ) -> anyhow::Result<SecretsRole> {
        self.get_deployment(id)?;
        self.classify_stored_secrets(secrets)
    }

    pub(super) fn classify_stored_secrets(&self, secrets: &Secrets) -> anyhow::Result<SecretsRole> {
        let directory = ClusterDirectory::new(&self.config.directory);
        Ok(match directory.load_rotation()? {
            None if directory.load_secrets()? == *secrets => SecretsRole::Sole,
            Some(Rotation { old, .. }) if old == *secrets => SecretsRole::Old,
            Some(Rotation { new, uses_new: false, .. }) if new == *secrets => SecretsRole::Accepted,
            Some(Rotation { new, uses_new: true, .. }) if new == *secrets => SecretsRole::Active,
            _ => SecretsRole::Unknown,
        })
    }

    /// Finishes the agent's rotation if most other server machines have, and have not removed this one.
    /// It has then missed the end, as after a rollback to a snapshot. Call it before the servers start.
    pub(super) fn finish_missed_rotation(
        &self,
        id: DeploymentId,
        machine_index: usize,
        state: &ClusterState,
    ) -> anyhow::Result<()> {
        let directory = ClusterDirectory::new(&self.config.directory);
        let Some(Rotation { new, .. }) = directory.load_rotation()? else { return Ok(()) };
        let connector = new.get_credentials(Identity::Admin).create_connector(Identity::Admin)?;
        let peers = state.list_server_machines().filter(|&peer| peer != machine_index);
        let has_finished = run_in_parallel(peers, |peer| {
            let address = state.machines[peer].agent.address;
            let mut connection = BlockingConnection::new(address, &connector)?;
            let request = ClassifyStoredSecrets { secrets: new.clone() };
            let reply = id.call_agent(&mut connection, Some(peer), request);
            let is_member = |stored: ClusterState| {
                stored
                    .machines
                    .get(machine_index)
                    .is_some_and(|it| it.status != MachineStatus::Removed)
            };
            Ok(matches!(reply, Ok((SecretsRole::Sole | SecretsRole::Old, _)))
                && id
                    .call_agent(&mut connection, Some(peer), ReadStoredState {})
                    .is_ok_and(|stored| stored.is_some_and(is_member)))
        })?;
        if 2 * has_finished.iter().filter(|&&it| it).count() > has_finished.len() {
            tracing::warn!("finishing a rotation that the other machines have finished");
            directory.store_secrets(&new)?;
            self.acceptor.replace_secrets(&directory.load_acceptor()?);
        }
        Ok(())
    }

    pub(super) fn store_rotation(
        &mut self,
        id: DeploymentId,
        mut rotation: Rotation,
    ) -> anyhow::Result<()> {
        match (self.classify_secrets(id, &rotation.old)?, self.classify_secrets(id, &rotation.new)?)
        {
            (SecretsRole::Sole, _) | (SecretsRole::Old, SecretsRole::Accepted) => {}
            (SecretsRole::Old, SecretsRole::Active) => rotation.uses_new = true,
            _ => {
                return Err(reject_request(format!(
                    "the agent at {} has another rotation or other secrets than this directory",
                    self.address()
                )));
            }
        }
        self.replace_secrets(id, |directory| directory.store_rotation(&rotation))
    }

    pub(super) fn finish_rotation(
        &mut self,
        id: DeploymentId,
        secrets: &Secrets,
    ) -> anyhow::Result<()> {
        if !matches!(self.classify_secrets(id, secrets)?, SecretsRole::Sole | SecretsRole::Active) {
            return Err(reject_request(format!(
                "the agent at {} does not use the secrets of this directory as its new ones",
                self.address()
            )));
        }
        self.replace_secrets(id, |directory| directory.store_secrets(secrets))
    }

    fn replace_secrets(
        &mut self,
        id: DeploymentId,
        store: impl Fn(&ClusterDirectory) -> Result<(), FileError>,
    ) -> anyhow::Result<()> {
        let context = self.get_deployment(id)?.machine.context.clone();
        let agent_directory = ClusterDirectory::new(&self.config.directory);
        store(&agent_directory)?;
        self.acceptor.replace_secrets(&agent_directory.load_acceptor()?);
        *context.connector.write() = agent_directory.load_connector(Identity::Admin)?;
        if context.get_state().machines[context.machine_index]
            .agent
            .roles
            .contains(&AgentRole::Server)
        {
            store(&context.directory)?;
        } else {
            let credentials = agent_directory.load_credentials(Identity::Client)?;
            context.directory.store_credentials(Identity::Client, &credentials)?;
        }
        Ok(())
    }
}
