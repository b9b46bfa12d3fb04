//! The processes of this machine, as the threads that measure them see them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use flushline_agent::{Machine, ManagedServer, ServerState};
use flushline_protocol::ReplicaId;
use parking_lot::Mutex;

use crate::load::LoadProcess;

pub(super) struct ManagedLoad {
    pub pid: u32,
    pub process: Mutex<LoadProcess>,
}

#[derive(Clone, Copy, derive_more::Display)]
pub(super) enum ProcessRole {
    Server(ReplicaId),
    #[display("load process {_0}")]
    Load(u32),
}

#[derive(Clone, Copy)]
pub(super) struct ListedProcess {
    pub pid: u32,
    pub role: ProcessRole,
    /// False if a fault has stopped it.
    pub is_running: bool,
}

#[derive(Default)]
struct KnownServer {
    server: Weak<ManagedServer>,
    last_process: Option<ListedProcess>,
}

#[derive(Default)]
pub(super) struct ProcessTable {
    servers: Mutex<BTreeMap<ReplicaId, KnownServer>>,
    /// By the index of their share.
    pub loads: Mutex<BTreeMap<u32, Arc<ManagedLoad>>>,
}

impl ProcessTable {
    pub fn add_servers(&self, machine: &Machine) {
        for server in machine.list_servers() {
            self.servers.lock().entry(server.replica).or_default().server = Arc::downgrade(&server);
        }
    }

    pub fn list_processes(&self) -> Vec<ListedProcess> {
        let mut processes = Vec::new();
        for (&replica, known) in self.servers.lock().iter_mut() {
            // An action holds the lock for as long as it waits for a starved server.
            if let Some(server) = known.server.upgrade()
                && let Some(slot) = server.slot.try_lock()
            {
                let (role, is_running) =
                    (ProcessRole::Server(replica), slot.status.state == ServerState::Running);
                known.last_process =
                    slot.get_pid().map(|pid| ListedProcess { pid, role, is_running });
            }
            processes.extend(known.last_process);
        }
        processes.extend(self.loads.lock().iter().map(|(&index, load)| ListedProcess {
            pid: load.pid,
            role: ProcessRole::Load(index),
            is_running: true,
        }));
        processes
    }
}
