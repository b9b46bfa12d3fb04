//! The agent's side of a rotation. Its own files say which one is under way, because the directory
//! of an operator may be outdated. Secrets only ever advance, so revoked ones never return.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use flushline_transport::{
    BlockingConnection, ClusterDirectory, FileError, Identity, Rotation, Secrets,
};

use super::{Agent, Machine, Notification, reject_request, run_in_parallel};
use crate::message::{ClassifyStoredSecrets, DeploymentId, ReadStoredState};
use crate::{AgentError, AgentRole, ClusterState, MachineStatus, RestartMode, SecretsRole};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) fn build_stale_rotation_error(address: SocketAddr) -> AgentError {
    AgentError::InvalidRequest(format!(
        "the agent at {address} has an unfinished rotation and accepts its old secrets; stop the \
         agent, delete rotation.toml in its directory, copy the current secrets there, and start it"
    ))
}

/// Asks the other server machines about the rotation to `new`. It is finished if most of them have
/// finished it, and have not removed this machine. Returns `None` if their answers do not decide.
fn is_rotation_finished(
    id: DeploymentId,
    machine_index: usize,
    state: &ClusterState,
    new: &Secrets,
) -> anyhow::Result<Option<bool>> {
    let connector = new.get_credentials(Identity::Admin).create_connector(Identity::Admin)?;
    let is_member = |stored: ClusterState| {
        stored.machines.get(machine_index).is_some_and(|it| it.status != MachineStatus::Removed)
    };
    let peers = state.list_server_machines().filter(|&peer| peer != machine_index);
    let answers = run_in_parallel(peers, |peer| {
        let address = state.machines[peer].agent.address;
        let mut connection = BlockingConnection::new(address, &connector)?;
        let request = ClassifyStoredSecrets { secrets: new.clone() };
        Ok(match id.call_agent(&mut connection, Some(peer), request) {
            Ok((SecretsRole::Sole | SecretsRole::Old, _)) => {
                let stored = id.call_agent(&mut connection, Some(peer), ReadStoredState {});
                stored.ok().flatten().map(is_member)
            }
            Ok(_) => Some(false),
            Err(_) => None,
        })
    })?;
    let count_answers = |expected| answers.iter().filter(|&&it| it == Some(expected)).count();
    Ok(match 2 * count_answers(true) > answers.len() {
        true => Some(true),
        false => (2 * count_answers(false) >= answers.len()).then_some(false),
    })
}

impl Machine {
    /// Repeats [`is_rotation_finished`] on another thread, until it decides or the rotation to `new` has ended.
    pub(super) fn start_rotation_check(&self, new: Secrets) -> std::io::Result<()> {
        let context = Arc::downgrade(&self.context);
        let check_rotation = move || {
            while let Some(context) = context.upgrade()
                && !context.is_ending.load(Ordering::SeqCst)
                && context
                    .directory
                    .load_rotation()
                    .is_ok_and(|it| it.is_some_and(|it| it.new == new))
            {
                let id = context.deployment;
                match is_rotation_finished(id, context.machine_index, &context.get_state(), &new) {
                    Ok(Some(true)) => {
                        let secrets = Box::new(new);
                        return context
                            .notifier
                            .notify(Notification::MissedRotation { id, secrets });
                    }
                    Ok(Some(false)) => return,
                    Ok(None) | Err(_) => std::thread::sleep(CHECK_INTERVAL),
                }
            }
        };
        std::thread::Builder::new().name("rotation".into()).spawn(check_rotation).map(drop)
    }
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

    /// Finishes the agent's rotation if it has missed the end, as after a rollback to a snapshot. Call it
    /// before the servers start. Returns the new secrets if too few machines have answered to decide.
    pub(super) fn finish_missed_rotation(
        &self,
        id: DeploymentId,
        machine_index: usize,
        state: &ClusterState,
    ) -> anyhow::Result<Option<Secrets>> {
        let directory = ClusterDirectory::new(&self.config.directory);
        let Some(Rotation { new, .. }) = directory.load_rotation()? else { return Ok(None) };
        let is_finished = is_rotation_finished(id, machine_index, state, &new)?;
        if is_finished == Some(true) {
            tracing::warn!("finishing a rotation that the other machines have finished");
            directory.store_secrets(&new)?;
            self.acceptor.replace_secrets(&directory.load_acceptor()?);
        }
        Ok(is_finished.is_none().then_some(new))
    }

    /// Finishes the agent's rotation to `secrets`, if it still has it, and closes every connection to
    /// this machine that may have presented an old token.
    pub(super) fn revoke_revived_secrets(
        &mut self,
        id: DeploymentId,
        secrets: &Secrets,
    ) -> anyhow::Result<()> {
        if !matches!(
            self.classify_secrets(id, secrets)?,
            SecretsRole::Accepted | SecretsRole::Active
        ) {
            return Ok(());
        }
        tracing::warn!(
            "restarting the servers, because the other machines have finished the rotation"
        );
        self.replace_secrets(id, |directory| directory.store_secrets(secrets))?;
        for &connection in self.connections.keys() {
            self.endpoint.reject(connection, "the secrets were replaced".into());
        }
        let servers = self.get_deployment(id)?.machine.list_servers();
        let restart_servers = move || {
            let running = servers.iter().filter(|server| server.is_running());
            if let Err(error) =
                run_in_parallel(running, |it| it.restart_process(RestartMode::KeepDisk))
            {
                tracing::error!("cannot restart a server with the new secrets: {error:#}");
            }
        };
        std::thread::Builder::new().name("rotation".into()).spawn(restart_servers)?;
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
            // The old secrets must not become valid here.
            (_, SecretsRole::Sole) if rotation.uses_new => return Ok(()),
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
