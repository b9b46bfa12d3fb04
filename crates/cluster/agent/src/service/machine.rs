//! The part of a deployment that is on this machine.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use flushline_protocol::ReplicaId;
use flushline_server::get_store_config_path;
use flushline_transport::{ClusterDirectory, Connector, Topology, write_toml};
use parking_lot::RwLock;

use super::{Extension, ManagedServer, Notifier, reject_request, run_in_parallel};
use crate::message::{ServerAddresses, WorkRequest};
use crate::{AgentStatus, DeploymentConfig, ProcessStatistics, Request, RestartMode, ServerState};

/// What the servers of a machine share.
pub struct MachineContext {
    pub directory: ClusterDirectory,
    pub config: DeploymentConfig,
    pub connector: Connector,
    pub(super) notifier: Notifier,
    pub(super) extension: Box<dyn Extension>,
    pub is_detached: AtomicBool,
    /// Once set, no process starts.
    pub is_ending: AtomicBool,
    /// Each heartbeat reports and clears it.
    pub has_progressed: AtomicBool,
}

impl MachineContext {
    pub fn record_progress(&self) {
        self.has_progressed.store(true, Ordering::Relaxed);
    }
}

pub struct Machine {
    pub context: Arc<MachineContext>,
    servers: RwLock<BTreeMap<ReplicaId, Arc<ManagedServer>>>,
}

impl Machine {
    pub(super) fn open(
        directory: ClusterDirectory,
        config: DeploymentConfig,
        extension: Box<dyn Extension>,
        replicas: &[(ReplicaId, SocketAddr)],
        connector: Connector,
        notifier: Notifier,
    ) -> anyhow::Result<Arc<Self>> {
        let context = Arc::new(MachineContext {
            directory,
            config,
            connector,
            notifier,
            extension,
            is_detached: AtomicBool::new(false),
            is_ending: AtomicBool::new(false),
            has_progressed: AtomicBool::new(false),
        });
        let mut servers = BTreeMap::new();
        for &(replica, address) in replicas {
            servers.insert(replica, ManagedServer::open(Arc::clone(&context), replica, address)?);
        }
        Ok(Arc::new(Self { context, servers: RwLock::new(servers) }))
    }

    pub fn list_servers(&self) -> Vec<Arc<ManagedServer>> {
        self.servers.read().values().cloned().collect()
    }

    pub fn list_addresses(&self) -> ServerAddresses {
        self.list_servers().iter().map(|server| (server.replica, server.address())).collect()
    }

    pub fn get_server(&self, replica: ReplicaId) -> anyhow::Result<Arc<ManagedServer>> {
        let server = self.servers.read().get(&replica).cloned();
        server.ok_or_else(|| reject_request(format!("this agent has no replica {replica}")))
    }

    pub(super) fn execute_request(&self, request: WorkRequest) -> anyhow::Result<Bytes> {
        let extension = &self.context.extension;
        match request {
            WorkRequest::ListDisks(call) => call.answer_with(|_| {
                let mut servers = self.list_servers();
                servers
                    .retain(|server| extension.has_volatile_disks() || server.disk_path().exists());
                Ok(servers.iter().map(|server| server.replica).collect())
            }),
            WorkRequest::PrepareDisks(call) => {
                call.answer_with(|call| extension.prepare_disks(self, call.is_new_cluster))
            }
            WorkRequest::InspectDisk(call) => {
                call.answer_with(|call| self.get_server(call.replica)?.inspect_disk())
            }
            WorkRequest::UpgradeDisk(call) => {
                call.answer_with(|call| self.get_server(call.replica)?.upgrade_disk())
            }
            WorkRequest::StartServers(call) => {
                call.answer_with(|call| self.start_servers(&call.topology))
            }
            WorkRequest::StopServers(call) => call.answer_with(|_| {
                self.end_processes().and_then(|()| extension.finish_deployment(self))
            }),
            WorkRequest::RestartServer(call) => {
                call.answer_with(|call| self.get_server(call.replica)?.restart_process(call.mode))
            }
            WorkRequest::GetStatus(call) => call.answer_with(|_| self.get_status()),
        }
    }

    /// Kills and reaps every process.
    pub(super) fn end_processes(&self) -> anyhow::Result<()> {
        self.context.is_ending.store(true, Ordering::SeqCst);
        self.context.extension.kill_processes()?;
        // If the servers died one by one, the history would end with unexplained elections.
        for server in self.list_servers() {
            server.slot.lock().stop_process(ServerState::Stopped)?;
        }
        run_in_parallel(self.list_servers(), |server| Ok(server.slot.lock().kill_process()?))?;
        Ok(())
    }

    fn start_servers(&self, topology: &Topology) -> anyhow::Result<()> {
        let cluster = &self.context.directory;
        let is_changed = cluster.load_topology().ok().as_ref() != Some(topology);
        cluster.store_topology(topology)?;
        write_toml(&get_store_config_path(cluster.path()), &self.context.config.store)?;
        let mut servers = self.list_servers();
        servers.retain(|server| is_changed || !server.is_running());
        run_in_parallel(servers, |server| server.restart_process(RestartMode::KeepDisk))?;
        Ok(())
    }

    fn get_status(&self) -> anyhow::Result<AgentStatus> {
        Ok(AgentStatus {
            pid: std::process::id(),
            statistics: ProcessStatistics::read(std::process::id())?,
            servers: self.list_servers().iter().map(|server| server.get_process_status()).collect(),
        })
    }
}
