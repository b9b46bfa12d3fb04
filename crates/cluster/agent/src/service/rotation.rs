//! The agent's side of a rotation. Its own files say which one is under way, because the directory
//! of an operator may be outdated. Secrets only ever advance, so revoked ones never return.

use std::net::SocketAddr;

use flushline_transport::{ClusterDirectory, FileError, Identity, Rotation, Secrets};

use super::{Agent, reject_request};
use crate::message::DeploymentId;
use crate::{AgentError, AgentRole, SecretsRole};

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
