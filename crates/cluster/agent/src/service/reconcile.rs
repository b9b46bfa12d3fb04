//! Keeps the servers of a machine equal to what the cluster state places on it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use super::control_driver::ControlDriver;
use super::{Machine, ManagedServer};
use crate::RestartMode;

const TASK_INTERVAL: Duration = Duration::from_millis(100);
const RESOLVE_INTERVAL: Duration = Duration::from_secs(1);
const ERROR_DELAY: Duration = Duration::from_secs(1);

impl Machine {
    /// Each task has a thread, because each can wait for another machine or for a disk.
    pub(super) fn start_background_tasks(self: &Arc<Self>) -> io::Result<()> {
        let mut driver = None;
        self.start_task("control", Duration::ZERO, move |machine| {
            driver
                .get_or_insert_with(|| ControlDriver::new(&machine.context))
                .run_interval(machine, TASK_INTERVAL);
            Ok(())
        })?;
        self.start_task("resolve", RESOLVE_INTERVAL, |machine| {
            machine.context.update_own_address();
            Ok(())
        })?;
        self.start_task("reconcile", TASK_INTERVAL, |machine| machine.reconcile_servers())
    }

    fn start_task(
        self: &Arc<Self>,
        name: &'static str,
        interval: Duration,
        mut task: impl FnMut(&Arc<Self>) -> anyhow::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let machine = Arc::downgrade(self);
        let mut run_once = move || {
            let machine = machine.upgrade()?;
            if !machine.context.is_self_managed() && !machine.context.rebuilds_for_campaign() {
                return Some(TASK_INTERVAL);
            }
            let result =
                task(&machine).inspect_err(|error| tracing::warn!("task {name} failed: {error:#}"));
            Some(result.map_or(ERROR_DELAY, |()| interval))
        };
        let run = move || std::iter::from_fn(&mut run_once).for_each(std::thread::sleep);
        std::thread::Builder::new().name(name.into()).spawn(run).map(drop)
    }

    pub(super) fn reconcile_servers(&self) -> anyhow::Result<()> {
        let _guard = self.change_lock.lock();
        // A campaign finishes the history streams of its removed members too.
        let mut result = if self.context.rebuilds_for_campaign() {
            Ok(())
        } else {
            self.delete_removed_members()
        };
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

    fn delete_removed_members(&self) -> anyhow::Result<()> {
        let state = self.context.get_state();
        for server in self.list_servers() {
            if state.topology.is_removed(server.replica) {
                server.slot.lock().kill_process()?;
                self.servers.write().remove(&server.replica);
            }
        }
        let placed = state.machines[self.context.machine_index].replicas.iter();
        let mut removed = placed.filter(|&&replica| state.topology.is_removed(replica));
        removed.try_for_each(|&replica| self.delete_removed_disk(replica))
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
