//! The requests that concern the agent itself, and the start and the end of its deployment.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context, ensure};
use bytes::Bytes;
use flushline_control::StateDigest;
use flushline_protocol::ConnectionId;
use flushline_transport::{ClusterDirectory, Identity, read_clock};

use super::disks::identify_disk_owner;
use super::register::load_decided_state;
use super::{
    ActiveDeployment, Agent, Machine, MachineContext, build_stale_rotation_error, reject_request,
    restrict_directory,
};
use crate::compatibility::check_installed_executable;
use crate::message::{ControlRequest, DeploymentId, Open};
use crate::process::{EXECUTABLE, is_executable_current};
use crate::{AgentError, AgentRole, ClusterState, DeploymentConfig, Request, state_files};

impl Agent {
    pub(super) fn execute_control_request(
        &mut self,
        connection: ConnectionId,
        id: DeploymentId,
        request: ControlRequest,
    ) -> anyhow::Result<Bytes> {
        match request {
            ControlRequest::ReadClock(call) => call.answer_with(|_| Ok(read_clock())),
            ControlRequest::CountCores(call) => {
                call.answer_with(|_| Ok(std::thread::available_parallelism()?.get()))
            }
            ControlRequest::Open(call) => {
                call.answer_with(|call| self.open_deployment(connection, id, call))
            }
            ControlRequest::CheckOpen(call) => call.answer_with(|call| {
                self.check_open(id, call.machine_index, &call.state)?;
                self.require_single_secret_generation()
            }),
            ControlRequest::GetState(call) => {
                call.answer_with(|call| self.get_changed_state(id, call.known_digest))
            }
            ControlRequest::ReadStoredState(call) => {
                call.answer_with(|_| load_decided_state(&self.get_deployment_directory(id), id))
            }
            ControlRequest::ClassifySecrets(call) => {
                call.answer_with(|call| self.classify_secrets(id, &call.secrets))
            }
            ControlRequest::ClassifyStoredSecrets(call) => call.answer_with(|call| {
                Ok((self.classify_stored_secrets(&call.secrets)?, self.get_deployment(id).is_ok()))
            }),
            ControlRequest::IsRotating(call) => call.answer_with(|_| {
                Ok(ClusterDirectory::new(&self.config.directory).load_rotation()?.is_some())
            }),
            ControlRequest::StoreRotation(call) => {
                call.answer_with(|call| self.store_rotation(id, *call.rotation))
            }
            ControlRequest::FinishRotation(call) => call.answer_with(|call| {
                self.finish_rotation(id, &call.secrets)?;
                for &other in self.connections.keys().filter(|&&other| other != connection) {
                    self.endpoint.reject(other, "the secrets were replaced".into());
                }
                Ok(())
            }),
            ControlRequest::ConfirmErasure(call) => call.answer_with(|_| {
                let caller =
                    self.connections.get(&connection).context("the connection is closed")?;
                caller.confirmation_count.fetch_add(1, Ordering::SeqCst);
                Ok(())
            }),
            ControlRequest::RestartAgent(call) => call.answer_with(|_| self.request_restart(id)),
            ControlRequest::Close(call) => call.answer_with(|_| {
                // An earlier request may have failed to remove it.
                if self.deployment.is_none() {
                    self.remove_resume_file()?;
                }
                self.get_deployment(id).map(drop).and_then(|()| self.close_deployment())
            }),
            ControlRequest::Detach(call) => call.answer_with(|_| {
                let active = self.get_deployment(id)?;
                active.subscriber = active.owner.take();
                active.machine.context.is_detached.store(true, Ordering::Relaxed);
                restrict_directory(&self.config.directory);
                self.lacks_resume_file = (self.write_resume_file())
                    .inspect_err(|error| tracing::error!("cannot write the resume file: {error:#}"))
                    .is_err();
                Ok(())
            }),
            ControlRequest::IdentifyMachine(call) => {
                call.answer_with(|call| Ok(self.identify_machine(id, &call.state)))
            }
            ControlRequest::Subscribe(call) => call.answer_with(|_| {
                self.get_deployment(id).map(|active| active.subscriber = Some(connection))
            }),
            ControlRequest::SetPollInterval(call) => call.answer_with(|call| {
                let servers = self.get_deployment(id)?.machine.list_servers().into_iter();
                let servers = servers.filter(|server| server.replica.shard == call.shard);
                servers.for_each(|server| server.set_poll_interval(call.interval));
                Ok(())
            }),
        }
    }

    pub(super) fn get_deployment(
        &mut self,
        id: DeploymentId,
    ) -> anyhow::Result<&mut ActiveDeployment> {
        Ok(self
            .deployment
            .as_mut()
            .filter(|active| active.id == id)
            .ok_or(AgentError::NotRunning)?)
    }

    fn check_open(
        &mut self,
        id: DeploymentId,
        machine_index: usize,
        state: &ClusterState,
    ) -> anyhow::Result<()> {
        if let Some(index) = self.identify_machine(id, state)
            && index != machine_index
        {
            let format_address = |index: usize| match state.machines.get(index) {
                Some(machine) => machine.agent.address.to_string(),
                None => "HOST:PORT".into(),
            };
            let [previous, current] = [index, machine_index].map(format_address);
            return Err(reject_request(format!(
                "the agent at {current} is already another machine of this cluster; if its address \
                 has changed, run `cluster change-address {previous} {current}`"
            )));
        }
        ensure!(
            self.deployment
                .as_ref()
                .is_none_or(|active| active.id == id || active.awaits_controller()),
            "the agent at {} runs another cluster",
            // The listen address may be 0.0.0.0, which names no machine.
            state.machines.get(machine_index).map_or(self.address(), |it| it.agent.address)
        );
        Ok(())
    }

    /// A machine that was removed during a rotation still accepts the secrets that the cluster revoked.
    fn require_single_secret_generation(&mut self) -> anyhow::Result<()> {
        let directory = ClusterDirectory::new(&self.config.directory);
        ensure!(directory.load_rotation()?.is_none(), build_stale_rotation_error(self.address()));
        // `rotation.toml` may have been deleted after the agent's start.
        self.acceptor.replace_secrets(&directory.load_acceptor()?);
        Ok(())
    }

    fn open_deployment(
        &mut self,
        connection: ConnectionId,
        id: DeploymentId,
        request: Open,
    ) -> anyhow::Result<Option<ClusterState>> {
        let known_digest = request.state.compute_digest();
        self.check_open(id, request.machine_index, &request.state)?;
        // An interrupted `cluster down` has stopped the servers without closing the deployment.
        if self
            .get_deployment(id)
            .is_ok_and(|active| active.machine.context.is_ending.load(Ordering::SeqCst))
        {
            self.end_deployment();
        }
        if self.get_deployment(id).is_err() {
            // A run that awaits its controller gives way.
            self.end_deployment();
            let config = serde_json::from_str(&request.config_json)?;
            let (directory, mut state) = (self.get_deployment_directory(id), request.state);
            match load_decided_state(&directory, id)? {
                Some(stored) if state.is_stored_before_addition(&stored, request.machine_index) => {
                    state_files::remove_state(&directory)?
                }
                Some(stored) => _ = state.merge(&stored),
                None => {}
            }
            let machine = self.open_machine(id, config, request.machine_index, state)?;
            if !directory.has_secrets() {
                directory.store_credentials(Identity::Client, &request.client)?;
            }
            self.deployment = Some(ActiveDeployment::new(id, machine, Some(connection)));
        }
        // The close of a killed command's connection may be seen after the request of its repetition.
        let active = self.get_deployment(id)?;
        active.owner = active.owner.map(|owner| owner.max(connection));
        self.get_changed_state(id, known_digest)
    }

    fn identify_machine(&mut self, id: DeploymentId, state: &ClusterState) -> Option<usize> {
        let index = self.get_deployment(id).ok().map(|active| active.machine.context.machine_index);
        index.or_else(|| identify_disk_owner(&self.get_deployment_directory(id), state))
    }

    fn get_changed_state(
        &mut self,
        id: DeploymentId,
        known_digest: StateDigest,
    ) -> anyhow::Result<Option<ClusterState>> {
        let state = self.get_deployment(id)?.machine.context.get_state();
        Ok((state.compute_digest() != known_digest).then(|| (*state).clone()))
    }

    pub(super) fn get_deployment_directory(&self, id: DeploymentId) -> ClusterDirectory {
        let mut path = self.config.directory.clone();
        path.extend((!self.config.is_private).then(|| format!("deployments/{}", id.0)));
        ClusterDirectory::new(path)
    }

    pub(super) fn open_machine(
        &self,
        deployment: DeploymentId,
        config: DeploymentConfig,
        machine_index: usize,
        state: ClusterState,
    ) -> anyhow::Result<Arc<Machine>> {
        ensure!(machine_index < state.machines.len(), "the cluster has no machine {machine_index}");
        let agent_directory = ClusterDirectory::new(&self.config.directory);
        let directory = self.get_deployment_directory(deployment);
        if state.machines[machine_index].agent.roles.contains(&AgentRole::Server) {
            agent_directory.copy_secrets_to(&directory)?;
        }
        tracing::info!(directory = %directory.path().display(), "deployment opened");
        Machine::open(MachineContext {
            extension: (self.config.create_extension)(
                directory.path(),
                &config,
                self.config.is_private,
            )?,
            directory,
            config,
            deployment,
            machine_index,
            listen_address: self.address(),
            connector: agent_directory.load_connector(Identity::Admin)?.into(),
            notifier: self.notifier.clone(),
            state: Arc::new(state).into(),
            stores_state: false.into(),
            has_unstored_state: false.into(),
            is_displaced: false.into(),
            is_detached: false.into(),
            manages_campaign: false.into(),
            is_ending: false.into(),
            has_progressed: false.into(),
        })
    }

    fn request_restart(&mut self, id: DeploymentId) -> anyhow::Result<Option<String>> {
        if self.get_deployment(id)?.machine.context.extension.has_volatile_disks() {
            return Err(reject_request(
                "simulated disks would end with the agent; use `cluster down`",
            ));
        }
        check_installed_executable()
            .with_context(|| format!("cannot upgrade {}", self.address()))?;
        let unchanged_path = is_executable_current()?.then(|| EXECUTABLE.display().to_string());
        self.write_resume_file()?;
        self.is_restart_requested = true;
        Ok(unchanged_path)
    }
}
