//! Keeps the servers of a machine equal to what the cluster state places on it.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use super::gossip::Gossip;
use super::rebuild::Rebuilder;
use super::{Machine, ManagedServer};
use crate::{ClusterState, RestartMode};

const TASK_INTERVAL: Duration = Duration::from_millis(100);
const ERROR_DELAY: Duration = Duration::from_secs(1);

impl Machine {
    /// Each task has a thread, because each can wait for another machine or for a disk.
    pub(super) fn start_background_tasks(self: &Arc<Self>) -> io::Result<()> {
        let mut gossip = Gossip::new(RandomState::new().hash_one(()));
        self.start_task("gossip", move |machine, state| {
            gossip.start_due_exchanges(&machine.context, state);
            Ok(())
        })?;
        let mut rebuilder = Rebuilder::default();
        self.start_task("rebuild", move |machine, state| rebuilder.check_shards(machine, state))?;
        self.start_task("resolve", |machine, _| {
            machine.context.update_own_address();
            std::thread::sleep(ERROR_DELAY);
            Ok(())
        })?;
        self.start_task("reconcile", |machine, _| machine.reconcile_servers())
    }

    fn start_task(
        self: &Arc<Self>,
        name: &'static str,
        mut task: impl FnMut(&Self, &ClusterState) -> anyhow::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let machine = Arc::downgrade(self);
        let mut run_once = move || {
            let machine = machine.upgrade()?;
            if machine.context.is_self_managed()
                && let Err(error) = task(&machine, &machine.context.get_state())
            {
                tracing::warn!("task {name} failed: {error:#}");
                return Some(ERROR_DELAY);
            }
            Some(TASK_INTERVAL)
        };
        let run = move || std::iter::from_fn(&mut run_once).for_each(std::thread::sleep);
        std::thread::Builder::new().name(name.into()).spawn(run).map(drop)
    }

    pub(super) fn reconcile_servers(&self) -> anyhow::Result<()> {
        let _guard = self.change_lock.lock();
        let state = self.context.get_state();
        for server in self.list_servers() {
            if state.topology.is_removed(server.replica) {
                server.slot.lock().kill_process()?;
                self.servers.write().remove(&server.replica);
            }
        }
        let placed = state.machines[self.context.machine_index].replicas.iter();
        let mut removed = placed.filter(|&&replica| state.topology.is_removed(replica));
        let mut result = removed.try_for_each(|&replica| self.delete_removed_disk(replica));
        for (replica, address) in self.list_placed_replicas() {
            result = result.and(match self.get_server(replica) {
                Ok(server) if server.address() == address => Ok(()),
                Ok(server) => server.move_to_address(address),
                Err(_) => self.start_new_server(&*self.open_server(replica, address)?),
            });
        }
        if self.context.has_unstored_state.load(Ordering::Relaxed) {
            self.context.store_state()?;
        }
        result
    }

    fn start_new_server(&self, server: &ManagedServer) -> anyhow::Result<()> {
        // A simulated drive starts with the initial content of its shard, like an original member.
        let has_disk = server.disk_path().exists()
            || server.replica.index.0 < self.context.config.cluster.replicas;
        if let Err(error) = self.context.extension.prepare_disks(self, false) {
            self.servers.write().remove(&server.replica);
            return Err(error);
        }
        server.restart_process(if has_disk {
            RestartMode::KeepDisk
        } else {
            RestartMode::EraseDisk
        })
    }
}
