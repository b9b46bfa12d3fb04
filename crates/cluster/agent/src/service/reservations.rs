//! The receiving side of a rebuild: a machine promises space and a port to a new member.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use flushline_control::{Capacity, MachineStatus, RebuildBlocker};
use flushline_protocol::{ReplicaId, Role, Timestamp};
use flushline_transport::{PortReservation, read_running_clock};

use crate::Machine;

/// A reservation ends if the cluster state has not placed its member here by then.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(10);

pub type Reservations = BTreeMap<ReplicaId, Reservation>;

pub struct Reservation {
    /// `None` for a witness, which counts toward no limit.
    required_bytes: Option<u64>,
    deadline: Timestamp,
    /// Held until the member's server is opened.
    pub port: Option<PortReservation>,
}

impl Machine {
    pub(super) fn measure_capacity(&self) -> anyhow::Result<Capacity> {
        self.measure_unreserved_capacity(&mut self.reservations.lock())
    }

    /// The check and the reservation are atomic, so concurrent senders cannot exceed a limit.
    pub(super) fn reserve_replica(
        &self,
        replica: ReplicaId,
        required_bytes: u64,
    ) -> anyhow::Result<Result<SocketAddr, RebuildBlocker>> {
        let _guard = self.change_lock.lock();
        self.prepare_new_member(replica)?;
        let mut reservations = self.reservations.lock();
        reservations.remove(&replica);
        let capacity = self.measure_unreserved_capacity(&mut reservations)?;
        if let Err(blocker) = capacity.check_room(&self.context.get_state(), required_bytes) {
            return Ok(Err(blocker));
        }
        self.insert_reservation(&mut reservations, replica, Some(required_bytes)).map(Ok)
    }

    /// Fails if the sender has planned with an outdated state, so that this machine would get a second
    /// member of the shard, or one although it is draining.
    pub(super) fn reserve_witness(&self, witness: ReplicaId) -> anyhow::Result<SocketAddr> {
        let _guard = self.change_lock.lock();
        let (state, machine) = (self.context.get_state(), self.context.machine_index);
        anyhow::ensure!(
            state.machines[machine].status == MachineStatus::Active,
            "the machine is not active"
        );
        let mut replicas = state.list_hosted_replicas(machine);
        if let Some(replica) = replicas.find(|replica| replica.shard == witness.shard) {
            anyhow::bail!("the machine has {replica}");
        }
        self.prepare_new_member(witness)?;
        self.context.prepare_disk_directory()?;
        let mut reservations = self.reservations.lock();
        reservations.remove(&witness);
        self.insert_reservation(&mut reservations, witness, None)
    }

    fn prepare_new_member(&self, member: ReplicaId) -> anyhow::Result<()> {
        // The request of a deposed leader may name a member that exists.
        anyhow::ensure!(
            self.context.get_state().find_host(member).is_none(),
            "{member} already has a machine"
        );
        self.clear_disk_path(member)
    }

    /// For a member of a new shard, which needs no rebuild.
    pub(super) fn reserve_port(&self, replica: ReplicaId) -> anyhow::Result<SocketAddr> {
        let mut reservations = self.reservations.lock();
        reservations.remove(&replica);
        self.insert_reservation(&mut reservations, replica, Some(0))
    }

    fn insert_reservation(
        &self,
        reservations: &mut Reservations,
        replica: ReplicaId,
        required_bytes: Option<u64>,
    ) -> anyhow::Result<SocketAddr> {
        let port = self.context.reserve_free_port()?;
        let (address, deadline) = (port.address(), read_running_clock() + RESERVATION_TIMEOUT);
        reservations.insert(replica, Reservation { required_bytes, deadline, port: Some(port) });
        Ok(address)
    }

    fn measure_unreserved_capacity(
        &self,
        reservations: &mut Reservations,
    ) -> anyhow::Result<Capacity> {
        let (mut rebuilding, mut hosted) = (BTreeSet::new(), BTreeSet::new());
        for server in self.list_servers().into_iter().filter(|server| !server.is_witness()) {
            let is_rebuilding = match server.get_recent_status() {
                Some(status) => {
                    status.log.role == Role::Learner
                        || reservations.contains_key(&server.replica)
                            && !status.log.membership.voters.contains(&server.replica.index)
                }
                None => reservations.contains_key(&server.replica),
            };
            hosted.insert(server.replica);
            rebuilding.extend(is_rebuilding.then_some(server.replica));
        }
        reservations.retain(|replica, reservation| {
            rebuilding.contains(replica)
                || !hosted.contains(replica) && read_running_clock() < reservation.deadline
        });
        let replicas = reservations.keys().filter(|id| reservations[id].required_bytes.is_some());
        rebuilding.extend(replicas.clone());
        hosted.extend(replicas);
        // `disks` may be a link to another filesystem.
        let disk_directory = self.context.directory.disk_directory();
        std::fs::create_dir_all(&disk_directory)?;
        let filesystem = rustix::fs::statvfs(disk_directory)?;
        let reserved_bytes = reservations.values().filter_map(|it| it.required_bytes);
        let size_check = self.check_disk_size(self.context.get_state().settings.capacity_bytes);
        Ok(Capacity {
            free_bytes: size_check
                .map_or(0, |()| filesystem.f_bavail * filesystem.f_frsize)
                .saturating_sub(reserved_bytes.sum()),
            rebuild_count: rebuilding.len() as u32,
            replica_count: hosted.len(),
        })
    }
}
