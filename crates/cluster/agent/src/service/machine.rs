//! The part of a deployment that is on this machine.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::ensure;
use bytes::Bytes;
use flushline_checker::AuditWriter;
use flushline_history::{RunDirectory, Source, StreamCursor, StreamWriter};
use flushline_load_process::{LoadProcess, LoadProcessConfig};
use flushline_protocol::{NetworkRule, ReplicaId};
use flushline_server::get_store_config_path;
use flushline_transport::{ClusterDirectory, Connector, Topology, write_toml};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};

use super::server::ManagedServer;
use super::{Notifier, encode_reply, files, reject_request, run_in_parallel};
use crate::message::{HistoryChunk, WorkRequest};
use crate::{AgentStatus, DeploymentConfig, ProcessStatistics, RestartMode, ServerState};

/// What the servers of a machine share.
pub struct MachineContext {
    pub directory: RunDirectory,
    pub config: DeploymentConfig,
    pub connector: Connector,
    pub notifier: Notifier,
    pub network_rules: Mutex<Vec<NetworkRule>>,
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

struct ManagedLoad {
    pid: u32,
    process: Mutex<LoadProcess>,
}

pub struct Machine {
    pub context: Arc<MachineContext>,
    pub servers: BTreeMap<ReplicaId, Arc<ManagedServer>>,
    load_processes: Mutex<BTreeMap<u32, Arc<ManagedLoad>>>,
    audits: Mutex<Vec<AuditWriter>>,
}

impl Machine {
    pub fn open(
        directory: RunDirectory,
        config: DeploymentConfig,
        replicas: &[(ReplicaId, SocketAddr)],
        connector: Connector,
        notifier: Notifier,
    ) -> anyhow::Result<Arc<Self>> {
        let context = Arc::new(MachineContext {
            directory,
            config,
            connector,
            notifier,
            network_rules: Mutex::default(),
            is_detached: AtomicBool::new(false),
            is_ending: AtomicBool::new(false),
            has_progressed: AtomicBool::new(false),
        });
        let mut servers = BTreeMap::new();
        for &(replica, address) in replicas {
            servers.insert(replica, ManagedServer::open(Arc::clone(&context), replica, address)?);
        }
        Ok(Arc::new(Self {
            context,
            servers,
            load_processes: Mutex::default(),
            audits: Mutex::default(),
        }))
    }

    pub fn list_addresses(&self) -> Vec<(ReplicaId, SocketAddr)> {
        self.servers.values().map(|server| (server.replica, server.address())).collect()
    }

    pub fn get_server(&self, replica: ReplicaId) -> anyhow::Result<&ManagedServer> {
        let server = self.servers.get(&replica);
        Ok(server.ok_or_else(|| reject_request(format!("this agent has no replica {replica}")))?)
    }

    pub fn execute_request(&self, request: WorkRequest) -> anyhow::Result<Bytes> {
        let directory = &self.context.directory;
        match request {
            WorkRequest::ListDisks => {
                let replicas = self.servers.keys().filter(|&&id| directory.disk_path(id).exists());
                Ok(encode_reply(replicas.collect::<Vec<_>>()))
            }
            WorkRequest::PrepareDisks { is_new_cluster } => {
                self.prepare_disks(is_new_cluster).map(encode_reply)
            }
            WorkRequest::StartServers(topology) => self.start_servers(&topology).map(encode_reply),
            WorkRequest::StopServers => self.stop_servers().map(encode_reply),
            WorkRequest::RestartServer { replica, mode } => {
                self.get_server(replica)?.restart_process(mode).map(encode_reply)
            }
            WorkRequest::GetStatus => self.get_status().map(encode_reply),
            WorkRequest::ApplyAction(action) => self.apply_action(action).map(encode_reply),
            WorkRequest::WithholdCompletions { replicas, trigger } => {
                self.withhold_completions(&replicas, trigger).map(encode_reply)
            }
            WorkRequest::CutPower { targets, strategy } => {
                self.cut_power(targets, strategy).map(encode_reply)
            }
            WorkRequest::StartLoad(config) => self.start_load(&config).map(encode_reply),
            WorkRequest::CallLoad { index, request } => {
                let load = self.load_processes.lock().get(&index).cloned();
                let load =
                    load.ok_or_else(|| reject_request(format!("no load process {index}")))?;
                Ok(encode_reply(load.process.lock().call(&request)?))
            }
            WorkRequest::ScanReplicas => self.scan_replicas().map(encode_reply),
            WorkRequest::StartAudits(config) => {
                let open_audit = |&replica| AuditWriter::open(directory, replica, &config);
                *self.audits.lock() =
                    self.servers.keys().map(open_audit).collect::<Result<_, _>>()?;
                Ok(encode_reply(()))
            }
            WorkRequest::ReadHistory { cursors, is_final } => {
                self.read_history(&cursors, is_final).map(encode_reply)
            }
            WorkRequest::ListFiles(group) => files::list_files(directory, group).map(encode_reply),
            WorkRequest::ReadFile { group, name, offset } => {
                files::read_file(directory, group, &name, offset).map(encode_reply)
            }
        }
    }

    fn read_history(
        &self,
        cursors: &BTreeMap<Source, StreamCursor>,
        is_final: bool,
    ) -> anyhow::Result<Vec<HistoryChunk>> {
        let mut audits = self.audits.lock();
        if is_final {
            audits.drain(..).try_for_each(AuditWriter::finish)?;
        }
        audits.iter_mut().try_for_each(AuditWriter::audit_new_records)?;
        let is_deferred =
            |source| !audits.is_empty() && matches!(source, Source::Server(_) | Source::Disk(_));
        files::read_history(&self.context.directory, cursors, is_deferred)
    }

    /// Kills and reaps every process. A load process that is in a call is reaped by that call.
    pub fn end_processes(&self) -> anyhow::Result<()> {
        self.context.is_ending.store(true, Ordering::SeqCst);
        for load in std::mem::take(&mut *self.load_processes.lock()).into_values() {
            kill_process(Pid::from_raw(load.pid as i32).expect("a pid is positive"), Signal::KILL)?;
        }
        // If the servers died one by one, the history would end with unexplained elections.
        for server in self.servers.values() {
            server.slot.lock().stop_process(ServerState::Stopped)?;
        }
        run_in_parallel(self.servers.values(), |server| Ok(server.slot.lock().kill_process()?))?;
        Ok(())
    }

    fn start_servers(&self, topology: &Topology) -> anyhow::Result<()> {
        let cluster = ClusterDirectory::new(self.context.directory.path());
        let is_changed = cluster.load_topology().ok().as_ref() != Some(topology);
        cluster.store_topology(topology)?;
        write_toml(&get_store_config_path(cluster.path()), &self.context.config.store)?;
        let needs_start = |server: &&Arc<ManagedServer>| {
            is_changed || server.slot.lock().status.state != ServerState::Running
        };
        let servers = self.servers.values().filter(needs_start);
        run_in_parallel(servers, |server| server.restart_process(RestartMode::KeepDisk))?;
        Ok(())
    }

    fn stop_servers(&self) -> anyhow::Result<()> {
        self.end_processes()?;
        run_in_parallel(self.servers.values(), |server| {
            if self.context.config.has_server_streams() {
                let source = Source::Server(server.replica);
                StreamWriter::open(&self.context.directory, source)?.finish()?;
            }
            server.stop_drive()
        })?;
        Ok(())
    }

    fn start_load(&self, config: &LoadProcessConfig) -> anyhow::Result<()> {
        let mut load_processes = self.load_processes.lock();
        ensure!(!self.context.is_ending.load(Ordering::SeqCst), "the deployment has ended");
        let process = LoadProcess::spawn(&self.context.directory, config)?;
        let load = ManagedLoad { pid: process.pid(), process: Mutex::new(process) };
        load_processes.insert(config.share.index, Arc::new(load));
        Ok(())
    }

    fn get_status(&self) -> anyhow::Result<AgentStatus> {
        let loads: Vec<_> = self.load_processes.lock().values().cloned().collect();
        let load_statistics = loads.iter().map(|load| ProcessStatistics::read(load.pid));
        Ok(AgentStatus {
            pid: std::process::id(),
            statistics: ProcessStatistics::read(std::process::id())?,
            servers: self.servers.values().map(|server| server.get_process_status()).collect(),
            load_processes: load_statistics.collect::<Result<_, _>>()?,
            network_rules: self.context.network_rules.lock().clone(),
        })
    }
}
