//! What the servers and the background tasks of a machine share.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Context;
use flushline_transport::{BlockingConnection, ClusterDirectory, Connector, PortReservation};
use parking_lot::{Mutex, RwLock};

use super::{Extension, Notifier};
use crate::inventory::resolve_new_address;
use crate::message::DeploymentId;
use crate::{ClusterState, DeploymentConfig, MachineStatus, state_files};

pub struct MachineContext {
    pub directory: ClusterDirectory,
    pub config: DeploymentConfig,
    pub(super) deployment: DeploymentId,
    /// In [`ClusterState::machines`].
    pub(super) machine_index: usize,
    /// Of the agent. Its IP address may be unspecified.
    pub(super) listen_address: SocketAddr,
    pub(super) connector: RwLock<Connector>,
    pub(super) notifier: Notifier,
    pub(super) extension: Box<dyn Extension>,
    pub(super) state: RwLock<Arc<ClusterState>>,
    /// Held during each update. False until the servers start, because a cluster whose creation
    /// fails must leave no state behind.
    pub(super) stores_state: Mutex<bool>,
    pub(super) has_unstored_state: AtomicBool,
    /// A forced decision has abandoned this machine, and another one has got its index.
    pub(super) is_displaced: AtomicBool,
    pub is_detached: AtomicBool,
    /// A campaign has lost another machine, and leaves its repair to the agents.
    pub manages_campaign: AtomicBool,
    /// Once set, no process starts.
    pub is_ending: AtomicBool,
    /// Each heartbeat reports and clears it.
    pub(super) has_progressed: AtomicBool,
}

impl MachineContext {
    pub fn record_progress(&self) {
        self.has_progressed.store(true, Ordering::Relaxed);
    }

    pub fn get_state(&self) -> Arc<ClusterState> {
        Arc::clone(&self.state.read())
    }

    /// Whether the agents move leaders and replicas by themselves.
    pub(super) fn is_self_managed(&self) -> bool {
        self.is_detached.load(Ordering::Relaxed)
            && !self.is_ending.load(Ordering::Relaxed)
            && !self.extension.requires_controller()
            && !self.is_displaced.load(Ordering::Relaxed)
            && self.get_state().machines[self.machine_index].is_server()
    }

    /// Whether the agents decide by themselves which members to replace, and where.
    pub(super) fn manages_members(&self) -> bool {
        self.is_self_managed() || self.manages_campaign.load(Ordering::Relaxed)
    }

    /// Whether a campaign has asked the agents to replace members. A finished run that is reopened
    /// for its files still has that request, but has started no server.
    pub(super) fn rebuilds_for_campaign(&self) -> bool {
        let machines = &self.get_state().machines;
        !self.is_detached.load(Ordering::Relaxed)
            && !self.is_ending.load(Ordering::Relaxed)
            && (self.manages_campaign.load(Ordering::Relaxed)
                || machines.iter().any(|it| !it.requested_replicas.is_disjoint(&it.replicas)))
            && *self.stores_state.lock()
    }

    pub(super) fn is_removed(&self) -> bool {
        self.is_displaced.load(Ordering::Relaxed)
            || self.get_state().machines[self.machine_index].status == MachineStatus::Removed
    }

    /// If the result cannot be stored it is used anyway: a full disk must not stop a rebuild, and
    /// the other agents have it.
    pub(super) fn update_state(&self, update: impl FnOnce(&mut ClusterState)) -> Arc<ClusterState> {
        let stores_state = self.stores_state.lock();
        let mut state = (*self.get_state()).clone();
        update(&mut state);
        let index = self.machine_index;
        if state.machines[index].id != self.get_state().machines[index].id {
            // With that state, this machine would take the other's members for its own.
            if !self.is_displaced.swap(true, Ordering::Relaxed) {
                tracing::warn!(
                    "a forced drain has abandoned this machine; see `cluster add-machine`"
                );
            }
        } else if state != *self.get_state() {
            if *stores_state && let Err(error) = state_files::store_state(&state, &self.directory) {
                tracing::error!(%error, "cannot store the cluster state");
                self.has_unstored_state.store(true, Ordering::Relaxed);
            }
            *self.state.write() = Arc::new(state);
        }
        self.get_state()
    }

    /// Stores the current state and every later one.
    pub(super) fn store_state(&self) -> anyhow::Result<()> {
        let mut stores_state = self.stores_state.lock();
        *stores_state = true;
        let result = state_files::store_state(&self.get_state(), &self.directory);
        self.has_unstored_state.store(result.is_err(), Ordering::Relaxed);
        Ok(result?)
    }

    /// Like [`Self::store_state`], but on a full filesystem an earlier state suffices if it has the
    /// addresses of this machine's servers. They get the current map once they run.
    pub(super) fn store_state_for_start(&self) -> anyhow::Result<()> {
        self.store_state().or_else(|error| {
            let state = self.get_state();
            let has_addresses = self.directory.load_topology().is_ok_and(|stored| {
                let mut replicas = state.list_hosted_members(self.machine_index);
                replicas.all(|id| {
                    stored
                        .get_address(id)
                        .is_none_or(|address| Some(address) == state.topology.get_address(id))
                })
            });
            tracing::error!("cannot store the cluster state: {error:#}");
            if has_addresses { Ok(()) } else { Err(error) }
        })
    }

    /// If this machine no longer has its recorded IP address, records the one of its host name.
    pub(super) fn update_own_address(&self) {
        let is_own = |address: SocketAddr| match self.listen_address.ip() {
            ip if ip.is_unspecified() => PortReservation::new((address.ip(), 0).into()).is_ok(),
            ip => ip == address.ip(),
        };
        let state = self.get_state();
        let agent = &state.machines[self.machine_index].agent;
        if agent.host_name.is_some()
            && !is_own(agent.address)
            && let Some(address) = resolve_new_address(agent).filter(|&address| is_own(address))
            && state.check_new_address(Some(self.machine_index), address).is_ok()
        {
            tracing::info!(%address, "this machine has a new address");
            self.update_state(|state| state.move_machine(self.machine_index, address));
        }
    }

    pub(super) fn create_connection(&self, address: SocketAddr) -> io::Result<BlockingConnection> {
        BlockingConnection::new(address, &self.connector.read())
    }

    /// Avoids the ports of removed members, which clients with an old map still try.
    pub(super) fn reserve_free_port(&self) -> anyhow::Result<PortReservation> {
        let state = self.get_state();
        let agent = &state.machines[self.machine_index].agent;
        let ports = agent.first_server_port.into_iter().flat_map(|first| first..=u16::MAX);
        let ip = agent.address.ip();
        let mut addresses = ports.map(|port| SocketAddr::new(ip, port)).filter(|&address| {
            state.topology.list_all_records().all(|(_, record)| record.address != address)
        });
        let any_port = PortReservation::new((ip, 0).into())
            .with_context(|| format!("cannot reserve a port on {ip}"))?;
        Ok(addresses.find_map(|address| PortReservation::new(address).ok()).unwrap_or(any_port))
    }
}
