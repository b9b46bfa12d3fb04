//! The interface through which the test harness takes part in a deployment.

use std::path::Path;
use std::process::Command;

use bytes::Bytes;
use flushline_device::{BlockDevice, FileDevice};
use flushline_protocol::ReplicaId;

use super::{Machine, ManagedServer, reject_request};
use crate::DeploymentConfig;

/// Returns the extension of the deployment in a directory. `is_private` is that of the agent.
pub type ExtensionFactory =
    fn(&Path, &DeploymentConfig, is_private: bool) -> anyhow::Result<Box<dyn Extension>>;

/// The default methods are the behaviour of a production cluster.
pub trait Extension: Send + Sync {
    /// Whether the disks end with the agent, so that it cannot resume the deployment.
    fn has_volatile_disks(&self) -> bool {
        false
    }

    /// Whether a controller observes the deployment even when it is detached. The agents then move
    /// neither leaders nor replicas, and end the deployment if the controller stays away.
    fn requires_controller(&self) -> bool {
        false
    }

    fn prepare_disks(&self, machine: &Machine, is_new_cluster: bool) -> anyhow::Result<()> {
        machine.create_missing_disks(is_new_cluster)
    }

    /// Opens the disk that an earlier deployment left, before `prepare_disks`.
    fn open_stopped_disk(&self, server: &ManagedServer) -> anyhow::Result<Box<dyn BlockDevice>> {
        Ok(Box::new(FileDevice::open(&server.disk_path())?))
    }

    /// Runs before each start of a process of `server`, when the previous one has ended.
    fn prepare_start(
        &self,
        server: &ManagedServer,
        erases_disk: bool,
        _command: &mut Command,
    ) -> anyhow::Result<()> {
        if erases_disk { server.erase_disk() } else { server.extend_disk() }
    }

    /// Returns why the extension can no longer serve the disk of `replica`, which ends its server.
    fn find_recording_failure(&self, _replica: ReplicaId) -> Option<String> {
        None
    }

    /// Ends the extension's own processes.
    fn kill_processes(&self) -> anyhow::Result<()> {
        Ok(())
    }

    /// Runs when a controller has stopped the deployment and all its processes have ended.
    fn finish_deployment(&self, _machine: &Machine) -> anyhow::Result<()> {
        Ok(())
    }

    fn execute_request(&self, _machine: &Machine, _request: &[u8]) -> anyhow::Result<Bytes> {
        Err(reject_request(
            "a cluster on real files accepts faults only if it was started with \
             `cluster up --allow-faults`",
        ))
    }
}

pub struct NoExtension;

impl Extension for NoExtension {}
