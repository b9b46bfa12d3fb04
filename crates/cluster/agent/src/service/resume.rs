//! Lets a detached deployment on real files outlive its agent, also across a power loss.
//!
//! `resume.toml` is written after everything that the servers need is durable, and is removed when
//! the deployment ends. Nothing that it relies on is written without an fsync.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::ensure;
use flushline_protocol::ReplicaId;
use flushline_transport::{PortReservation, read_clock, read_toml, write_toml};
use serde::{Deserialize, Serialize};

use super::{ActiveDeployment, Agent, DEPLOYMENTS_DIRECTORY};
use crate::message::DeploymentId;
use crate::{DeploymentConfig, ServerState};

const FORMAT_VERSION: u32 = 1;
/// How long the servers of a killed agent may take to release their ports.
const PORT_TIMEOUT: Duration = Duration::from_secs(10);
const PORT_RETRY_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ResumeFile {
    format_version: u32,
    id: DeploymentId,
    replicas: Vec<(ReplicaId, SocketAddr)>,
    config: DeploymentConfig,
}

impl Agent {
    /// Does nothing for a private agent, whose port changes, or for simulated disks, which end with it.
    pub(super) fn write_resume_file(&self) -> anyhow::Result<()> {
        let Some(ActiveDeployment { id, machine, .. }) = &self.deployment else { return Ok(()) };
        let config = machine.context.config.clone();
        if self.config.is_private || machine.context.extension.has_volatile_disks() {
            return Ok(());
        }
        File::open(machine.context.directory.path())?.sync_all()?;
        File::open(self.config.directory.join(DEPLOYMENTS_DIRECTORY))?.sync_all()?;
        // The user copied the secrets here, probably without an fsync.
        for entry in self.config.directory.read_dir()? {
            if let Some(path) = Some(entry?.path()).filter(|path| path.is_file()) {
                File::open(path)?.sync_all()?;
            }
        }
        let replicas = machine.list_addresses();
        let file = ResumeFile { format_version: FORMAT_VERSION, id: *id, replicas, config };
        Ok(write_toml(&self.get_resume_path(), &file)?)
    }

    pub(super) fn remove_resume_file(&self) -> anyhow::Result<()> {
        if self.get_resume_path().exists() {
            fs::remove_file(self.get_resume_path())?;
            self.directory_lock.sync_all()?;
        }
        Ok(())
    }

    pub(super) fn resume_deployment(&mut self) -> anyhow::Result<()> {
        let path = self.get_resume_path();
        if !path.exists() {
            return Ok(());
        }
        let ResumeFile { format_version, id, replicas, config } = read_toml(&path)?;
        ensure!(
            format_version == FORMAT_VERSION,
            "{}: `format_version` must be {FORMAT_VERSION}",
            path.display()
        );
        if let Err(error) = config.require_cluster_id() {
            tracing::warn!("not resuming the deployment: {error}");
            return Ok(());
        }
        let deadline = read_clock() + PORT_TIMEOUT;
        for &(_, address) in &replicas {
            while PortReservation::new(address).is_err() && read_clock() < deadline {
                std::thread::sleep(PORT_RETRY_INTERVAL);
            }
        }
        let machine = self.open_machine(id, config, &replicas)?;
        machine.context.is_detached.store(true, Ordering::Relaxed);
        // Each monitor starts its server, and retries with a delay if that fails.
        for server in machine.list_servers() {
            server.slot.lock().set_state(ServerState::Exited);
        }
        self.deployment = Some(ActiveDeployment::new(id, machine, None));
        Ok(())
    }

    fn get_resume_path(&self) -> PathBuf {
        self.config.directory.join("resume.toml")
    }
}
