//! Lets a detached deployment on real files outlive its agent, also across a power loss.
//!
//! `resume.toml` is written after everything that the servers need is durable, and is removed when
//! the deployment ends. Nothing that it relies on is written without an fsync.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::sync::atomic::Ordering;

use anyhow::{Context, ensure};
use flushline_device::sync_with_directory;
use flushline_protocol::ReplicaId;
use flushline_transport::{read_toml, write_toml};
use serde::{Deserialize, Serialize};

use super::{ActiveDeployment, Agent, restrict_directory};
use crate::message::DeploymentId;
use crate::{DeploymentConfig, ServerState, build_command};

/// Version 2 added `config.first_inode_number`. Version 3 keeps releases without a register from resuming.
const FORMAT_VERSION: u32 = 3;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ResumeFile {
    format_version: u32,
    id: DeploymentId,
    #[serde(default)]
    machine_index: usize,
    /// Only release 0.1.0 wrote it. The cluster state has taken its place.
    #[serde(default, skip_serializing, rename = "replicas")]
    _replicas: Vec<(ReplicaId, SocketAddr)>,
    config: DeploymentConfig,
}

impl Agent {
    /// Does nothing for simulated disks, which end with the agent.
    pub(super) fn write_resume_file(&self) -> anyhow::Result<()> {
        let Some(ActiveDeployment { id, machine, .. }) = &self.deployment else { return Ok(()) };
        let config = machine.context.config.clone();
        if machine.context.extension.has_volatile_disks() {
            return Ok(());
        }
        sync_with_directory(machine.context.directory.path())?;
        // The user copied the secrets here, probably without an fsync.
        for entry in self.config.directory.read_dir()? {
            if let Some(Ok(file)) =
                Some(entry?.path()).filter(|path| path.is_file()).map(File::open)
            {
                file.sync_all()?;
            }
        }
        let machine_index = machine.context.machine_index;
        let file = ResumeFile {
            format_version: FORMAT_VERSION,
            id: *id,
            machine_index,
            _replicas: Vec::new(),
            config,
        };
        Ok(write_toml(&self.get_resume_path(), &file)?)
    }

    pub(super) fn remove_resume_file(&self) -> anyhow::Result<()> {
        let remove_file = || -> std::io::Result<()> {
            if self.get_resume_path().try_exists()? {
                fs::remove_file(self.get_resume_path())?;
                self.directory_lock.sync_all()?;
            }
            Ok(())
        };
        remove_file().with_context(|| {
            let address = self.address();
            format!("{address} cannot remove resume.toml, so its next start resumes the cluster")
        })
    }

    pub(super) fn resume_deployment(&mut self) -> anyhow::Result<()> {
        let path = self.get_resume_path();
        if !path.exists() {
            return Ok(());
        }
        let ResumeFile { format_version, id, machine_index, config, .. } = read_toml(&path)?;
        ensure!(
            (1..=FORMAT_VERSION).contains(&format_version),
            "{}: `format_version` must be from 1 to {FORMAT_VERSION}",
            path.display()
        );
        if let Err(error) = config.require_cluster_id() {
            tracing::warn!("not resuming the deployment: {error}");
            return Ok(());
        }
        let state = super::register::load_decided_state(&self.get_deployment_directory(id), id)?;
        let mut state = state.context("the deployment has no placement.toml")?;
        // The command that started this agent may end before it has recorded the new port.
        if let Some(own) = state.machines.get_mut(machine_index)
            && self.config.is_private
            && own.agent.address != self.address()
        {
            (own.agent.address, own.version) = (self.address(), own.version + 1);
        }
        let undecided_secrets = (self.finish_missed_rotation(id, machine_index, &state))
            .inspect_err(|error| tracing::error!("cannot finish a missed rotation: {error:#}"));
        let machine = self.open_machine(id, config, machine_index, state)?;
        if let Ok(Some(secrets)) = undecided_secrets {
            machine.start_rotation_check(secrets)?;
        }
        // The volume of the disks may hang, and the agent must still answer.
        let context = machine.context.clone();
        std::thread::Builder::new().name("disk-directory".into()).spawn(move || {
            context.prepare_disk_directory().unwrap_or_else(|error| tracing::error!("{error:#}"))
        })?;
        // Each monitor starts its server, and retries with a delay if that fails. The reconciliation
        // starts those that are left out.
        for (replica, address) in machine.list_placed_replicas() {
            let server = machine.open_server(replica, address)?;
            // The previous agent may have ended between the placement and the first start. Any
            // other missing file may be on a volume that is not mounted yet.
            if !server.get_log_path().exists() && server.lacks_disk() {
                machine.servers.write().remove(&replica);
            } else {
                server.slot.lock().set_state(ServerState::Exited);
            }
        }
        machine.prepare_register(false);
        machine.context.store_state_for_start()?;
        machine.context.is_detached.store(true, Ordering::Relaxed);
        if self.config.is_private {
            // Any later start comes from `cluster up`, which may bring another configuration.
            self.remove_resume_file()?;
            restrict_directory(&self.config.directory);
        }
        self.deployment = Some(ActiveDeployment::new(id, machine, None));
        Ok(())
    }

    /// Replaces this process by the installed executable. Returns only on a failure.
    pub(super) fn restart_process(&self) -> anyhow::Result<()> {
        self.deployment.iter().try_for_each(|active| active.machine.end_processes())?;
        let mut command = build_command("agent");
        command.arg("--directory").arg(&self.config.directory);
        command.args(["--listen", &self.address().to_string()]);
        // Whoever read the first announcement may have closed the pipe.
        command.stdout(std::process::Stdio::null());
        Err(command.args(self.config.is_private.then_some("--private")).exec().into())
    }

    fn get_resume_path(&self) -> PathBuf {
        self.config.directory.join("resume.toml")
    }
}
