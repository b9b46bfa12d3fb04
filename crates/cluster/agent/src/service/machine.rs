//! The part of a deployment that is on this machine.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use flushline_protocol::{ReplicaId, Timestamp};
use flushline_server::get_store_config_path;
use flushline_transport::{read_clock, write_toml};
use parking_lot::{Mutex, RwLock};

use super::reservations::Reservations;
use super::{Caller, MachineContext, ManagedServer, reject_request, run_in_parallel};
use crate::message::{ServerAddresses, WorkRequest};
use crate::register_file::StoredRegister;
use crate::{
    AgentError, AgentStatus, ClusterState, ProcessStatistics, RebuildBlocker, Request, RestartMode,
    ServerState,
};

pub struct Machine {
    pub context: Arc<MachineContext>,
    pub(super) servers: RwLock<BTreeMap<ReplicaId, Arc<ManagedServer>>>,
    /// Held while servers are added, moved or removed.
    pub(super) change_lock: Mutex<()>,
    pub(super) register: Mutex<StoredRegister>,
    pub(super) reservations: Mutex<Reservations>,
    pub(super) blocked_rebuilds: Mutex<Vec<(ReplicaId, RebuildBlocker)>>,
    /// `None` until the control core runs.
    pub(super) load: Mutex<Option<flushline_control::MachineLoad>>,
    pub(super) restores: Mutex<super::restore::Restores>,
    /// The cluster has removed this machine, which has since deleted the disks that it may.
    pub(super) has_completed_removal: AtomicBool,
    start_time: Timestamp,
}

impl Machine {
    pub(super) fn open(context: MachineContext) -> anyhow::Result<Arc<Self>> {
        let machine = Arc::new(Self {
            register: super::register::open_register(&context).into(),
            context: Arc::new(context),
            servers: RwLock::default(),
            change_lock: Mutex::default(),
            reservations: Mutex::default(),
            blocked_rebuilds: Mutex::default(),
            load: Mutex::default(),
            restores: Mutex::default(),
            has_completed_removal: false.into(),
            start_time: read_clock(),
        });
        machine.start_background_tasks()?;
        Ok(machine)
    }

    /// Starts no process.
    pub(super) fn open_server(
        &self,
        replica: ReplicaId,
        address: SocketAddr,
    ) -> anyhow::Result<Arc<ManagedServer>> {
        self.reservations.lock().entry(replica).and_modify(|reservation| reservation.port = None);
        let server = ManagedServer::open(Arc::clone(&self.context), replica, address)?;
        self.servers.write().insert(replica, Arc::clone(&server));
        Ok(server)
    }

    /// Lists what the cluster state places on this machine.
    pub(super) fn list_placed_replicas(&self) -> ServerAddresses {
        let state = self.context.get_state();
        let replicas = state.list_hosted_members(self.context.machine_index);
        replicas
            .filter_map(|replica| Some((replica, state.topology.get_address(replica)?)))
            .collect()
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

    pub(super) fn execute_request(
        &self,
        caller: &Caller,
        request: WorkRequest,
    ) -> anyhow::Result<Bytes> {
        let extension = &self.context.extension;
        match request {
            WorkRequest::ReservePorts(call) => {
                call.answer_with(|call| self.reserve_ports(&call.state))
            }
            WorkRequest::MergeState(call) => call.answer_with(|call| {
                self.merge_state(&call.state);
                Ok(())
            }),
            WorkRequest::ReadRegister(call) => call.answer_with(|_| {
                Ok(((*self.context.get_state()).clone(), self.register.lock().acceptor.blank_id()))
            }),
            WorkRequest::CallRegister(call) => {
                call.answer_with(|call| self.call_register(*call.request))
            }
            WorkRequest::MeasureLoad(call) => call.answer_with(|_| {
                let load = self.load.lock().clone().ok_or(AgentError::NotRunning)?;
                Ok((load, self.measure_capacity()?))
            }),
            WorkRequest::MeasureCapacity(call) => call.answer_with(|_| {
                anyhow::ensure!(self.context.manages_members(), AgentError::NotRunning);
                self.measure_capacity()
            }),
            WorkRequest::ReserveReplica(call) => {
                call.answer_with(|call| self.reserve_replica(call.replica, call.required_bytes))
            }
            WorkRequest::ReserveWitness(call) => {
                call.answer_with(|call| self.reserve_witness(call.witness))
            }
            WorkRequest::ListDisks(call) => call.answer_with(|_| {
                let mut servers = self.list_servers();
                servers
                    .retain(|server| extension.has_volatile_disks() || server.disk_path().exists());
                Ok(servers
                    .iter()
                    .map(|server| server.replica)
                    .chain(self.list_removed_disks())
                    .collect())
            }),
            WorkRequest::PrepareDisks(call) => {
                let _guard = self.change_lock.lock();
                call.answer_with(|call| {
                    if call.is_new_cluster {
                        for server in self.list_servers() {
                            self.delete_disk_of_failed_creation(&server.disk_path())?;
                        }
                    }
                    extension.prepare_disks(self, call.is_new_cluster)
                })
            }
            WorkRequest::CheckDiskSize(call) => {
                call.answer_with(|call| self.check_disk_size(call.capacity_bytes))
            }
            WorkRequest::InspectDisk(call) => {
                call.answer_with(|call| self.get_server(call.replica)?.inspect_disk())
            }
            WorkRequest::UpgradeDisk(call) => {
                call.answer_with(|call| self.get_server(call.replica)?.upgrade_disk())
            }
            WorkRequest::StartServers(call) => {
                call.answer_with(|call| self.start_servers(&call.state, call.is_new_cluster))
            }
            WorkRequest::StopServers(call) => call.answer_with(|_| {
                self.end_processes().and_then(|()| extension.finish_deployment(self))
            }),
            WorkRequest::RestartServer(call) => call.answer_with(|call| match call.mode {
                RestartMode::EraseDisk => Err(reject_request("only `ReplaceDisk` erases a disk")),
                mode => self.get_server(call.replica)?.restart_process(mode),
            }),
            WorkRequest::ReplaceDisk(call) => call.answer_with(|call| {
                self.get_server(call.replica)?.replace_disk(caller, call.timeout)
            }),
            WorkRequest::PrepareShards(call) => {
                call.answer_with(|call| self.prepare_shards(&call.state, call.replicas))
            }
            WorkRequest::ApplyState(call) => call.answer_with(|call| self.apply_state(&call.state)),
            WorkRequest::GetStatus(call) => call.answer_with(|_| self.get_status()),
            WorkRequest::BeginRestore(call) => {
                call.answer_with(|call| self.begin_restore(call.summary))
            }
            WorkRequest::ContinueRestore(call) => {
                call.answer_with(|call| self.continue_restore(call.shard, call.chunk))
            }
            WorkRequest::ReadLogEnd(call) => {
                call.answer_with(|call| self.context.read_log_end(call.replica))
            }
            WorkRequest::ReadDiskChunk(call) => {
                call.answer_with(|call| self.read_disk_chunk(call.replica, call.offset))
            }
            WorkRequest::WriteDiskChunk(call) => {
                call.answer_with(|call| self.write_disk_chunk(call.replica, call.chunk))
            }
            WorkRequest::InstallDiskCopy(call) => call.answer_with(|call| {
                self.install_disk_copy(call.replica, call.source, call.log_end)
            }),
            WorkRequest::CommitRestores(call) => call.answer_with(|_| self.commit_restores()),
        }
    }

    /// Kills and reaps every process.
    pub(super) fn end_processes(&self) -> anyhow::Result<()> {
        self.context.is_ending.store(true, Ordering::SeqCst);
        self.restores.lock().clear();
        self.context.extension.kill_processes()?;
        // If the servers died one by one, the history would end with unexplained elections.
        for server in self.list_servers() {
            server.slot.lock().stop_process(ServerState::Stopped)?;
        }
        run_in_parallel(self.list_servers(), |server| Ok(server.slot.lock().kill_process()?))?;
        Ok(())
    }

    pub(super) fn merge_state(&self, other: &ClusterState) {
        self.context.update_state(|state| _ = state.merge(other));
    }

    /// A server gets another port only if it cannot listen on its own.
    fn reserve_ports(&self, state: &ClusterState) -> anyhow::Result<ServerAddresses> {
        let _guard = self.change_lock.lock();
        self.merge_state(state);
        // A server that moves must not take a port that another one has yet to reclaim.
        let mut servers = Vec::new();
        for (replica, address) in self.list_placed_replicas() {
            let server =
                self.get_server(replica).or_else(|_| self.open_server(replica, address))?;
            if server.address() != address || !server.is_running() && !server.has_reserved_port() {
                server.move_to_address(address)?;
            }
            servers.push(server);
        }
        for server in
            servers.iter().filter(|server| !server.is_running() && !server.has_reserved_port())
        {
            let port = self.context.reserve_free_port()?;
            self.context.update_state(|state| {
                state.topology.map.set_address(server.replica, port.address())
            });
            server.set_port(port);
        }
        Ok(self.list_addresses())
    }

    fn start_servers(&self, state: &ClusterState, is_new_cluster: bool) -> anyhow::Result<()> {
        let _guard = self.change_lock.lock();
        self.merge_state(state);
        self.prepare_register(is_new_cluster);
        self.context.store_state_for_start()?;
        write_toml(
            &get_store_config_path(self.context.directory.path()),
            &self.context.config.store,
        )?;
        let mut servers = self.list_servers();
        let topology = &self.context.get_state().topology;
        servers.retain(|server| !server.is_running() && !topology.is_removed(server.replica));
        run_in_parallel(servers, |server| server.restart_process(RestartMode::KeepDisk))?;
        Ok(())
    }

    fn get_status(&self) -> anyhow::Result<AgentStatus> {
        let blocked_rebuilds = self.blocked_rebuilds.lock().clone();
        Ok(AgentStatus {
            pid: std::process::id(),
            start_time: self.start_time,
            blocked_rebuilds,
            statistics: ProcessStatistics::read(std::process::id())?,
            servers: self.list_servers().iter().map(|server| server.get_process_status()).collect(),
        })
    }
}
