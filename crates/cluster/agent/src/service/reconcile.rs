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
        self.start_managed_task("control", Duration::ZERO, move |machine| {
            driver
                .get_or_insert_with(|| ControlDriver::new(&machine.context))
                .run_interval(machine, TASK_INTERVAL);
            Ok(())
        })?;
        self.start_managed_task("resolve", RESOLVE_INTERVAL, |machine| {
            machine.context.update_own_address();
            Ok(())
        })?;
        self.start_managed_task("reconcile", TASK_INTERVAL, |machine| machine.reconcile_servers())?;
        self.start_task("delete", |machine| {
            if machine.is_needed_after_displacement()? {
                return Ok(ERROR_DELAY);
            } else if machine.context.is_removed() {
                let result = machine.delete_removed_disks();
                machine.has_completed_removal.store(true, Ordering::Relaxed);
                return result.map(|_| ERROR_DELAY);
            }
            let is_waiting = machine.context.is_self_managed() && machine.delete_removed_disks()?;
            Ok(if is_waiting { ERROR_DELAY } else { TASK_INTERVAL })
        })
    }

    /// `task` runs only while the agents manage the cluster.
    fn start_managed_task(
        self: &Arc<Self>,
        name: &'static str,
        interval: Duration,
        mut task: impl FnMut(&Arc<Self>) -> anyhow::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        self.start_task(name, move |machine| {
            if !machine.context.is_self_managed() && !machine.context.rebuilds_for_campaign() {
                return Ok(TASK_INTERVAL);
            }
            task(machine).map(|()| interval)
        })
    }

    /// `task` returns the delay before its next run.
    fn start_task(
        self: &Arc<Self>,
        name: &'static str,
        mut task: impl FnMut(&Arc<Self>) -> anyhow::Result<Duration> + Send + 'static,
    ) -> io::Result<()> {
        let machine = Arc::downgrade(self);
        let mut run_once = move || {
            let result = task(&machine.upgrade()?)
                .inspect_err(|error| tracing::warn!("task {name} failed: {error:#}"));
            Some(result.unwrap_or(ERROR_DELAY))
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
            self.close_unplaced_servers()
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

    /// Ends the servers of removed members and of an abandoned placement. Their disks stay.
    pub(super) fn close_unplaced_servers(&self) -> anyhow::Result<()> {
        let placed = self.list_placed_replicas();
        for server in self.list_servers() {
            if placed.iter().all(|&(replica, _)| replica != server.replica) {
                server.slot.lock().kill_process()?;
                self.servers.write().remove(&server.replica);
            }
        }
        Ok(())
    }

    fn start_new_server(&self, server: &ManagedServer) -> anyhow::Result<()> {
        let (extension, mut mode) = (&self.context.extension, RestartMode::KeepDisk);
        let result = if extension.has_volatile_disks() {
            // The audit of a recorded server must know that its disk is blank.
            if server.lacks_disk() && server.replica.index.0 >= self.context.config.cluster.replicas
            {
                mode = RestartMode::EraseDisk;
            }
            extension.prepare_disks(self, false)
        } else {
            self.context.prepare_disk_directory().and_then(|()| server.create_missing_disk())
        };
        result.inspect_err(|_| _ = self.servers.write().remove(&server.replica))?;
        server.restart_process(mode)
    }
}
