//! One replica's port, disk and successive processes.

use std::io;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::ensure;
use flushline_faults::{ExitCause, ProcessExit};
use flushline_protocol::{ReplicaId, ReplicaStatus, Timestamp};
use flushline_transport::{BlockingConnection, PortReservation, read_clock};
use parking_lot::{Condvar, Mutex};
use rustix::process::Signal;

use super::MachineContext;
use super::monitor::{fetch_status, start_monitor};
use crate::process::{ChildProcess, classify_exit};
use crate::{ProcessStatistics, RestartMode, ServerProcessStatus, ServerState, build_command};

const MAX_STATUS_AGE: Duration = Duration::from_secs(2);
const DEFAULT_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct ManagedServer {
    pub context: Arc<MachineContext>,
    pub replica: ReplicaId,
    /// Without a reservation, another socket had the port at the last attempt.
    port: Mutex<(SocketAddr, Option<PortReservation>)>,
    last_status: Mutex<Option<(Timestamp, Arc<ReplicaStatus>)>>,
    pub slot: Mutex<ProcessSlot>,
    poll_interval: Mutex<Duration>,
    poll_requested: Condvar,
}

#[derive(Default)]
pub struct ProcessSlot {
    pub(super) process: Option<ChildProcess>,
    pub status: ServerProcessStatus,
    /// Changes with each action, so that a status which was read before one is not reported after it.
    pub epoch: u64,
    /// A panic that came too shortly before a kill or a power loss for the monitor to see it.
    pub unreported_panic: Option<ProcessExit>,
    /// Of the processes before the current one.
    earlier_cpu_time: Duration,
}

impl ProcessSlot {
    pub fn set_state(&mut self, state: ServerState) {
        self.status.state = state;
        self.epoch += 1;
    }

    pub fn send_signal(&self, signal: Signal) -> io::Result<()> {
        self.process.as_ref().map_or(Ok(()), |process| process.send_signal(signal))
    }

    /// Returns once the process executes nothing further. Its sockets stay open.
    pub fn stop_process(&mut self, state: ServerState) -> io::Result<()> {
        self.set_state(state);
        self.send_signal(Signal::STOP)?;
        self.process.as_ref().map_or(Ok(()), ChildProcess::wait_until_stopped)
    }

    pub fn kill_process(&mut self) -> io::Result<()> {
        self.set_state(ServerState::Stopped);
        self.sample_statistics();
        self.send_signal(Signal::KILL)?;
        let Some(mut process) = self.process.take() else { return Ok(()) };
        let status = process.wait()?;
        if classify_exit(status) == ExitCause::Panic {
            self.unreported_panic = Some(process.describe_exit(status));
        }
        Ok(())
    }

    pub fn get_pid(&self) -> Option<u32> {
        self.process.as_ref().map(ChildProcess::pid)
    }

    pub fn sample_statistics(&mut self) {
        self.status.pid = self.get_pid();
        let previous = self.status.statistics;
        let sample = self.status.pid.and_then(|pid| ProcessStatistics::read(pid).ok());
        let sample = sample.unwrap_or_default();
        self.status.statistics = ProcessStatistics {
            cpu_time: previous.cpu_time.max(self.earlier_cpu_time + sample.cpu_time),
            max_rss_bytes: previous.max_rss_bytes.max(sample.max_rss_bytes),
            max_thread_count: previous.max_thread_count.max(sample.max_thread_count),
            ..sample
        };
    }
}

pub(super) fn get_log_path(context: &MachineContext, replica: ReplicaId) -> PathBuf {
    context.directory.log_directory().join(format!("server-{replica}.log"))
}

impl ManagedServer {
    pub fn open(
        context: Arc<MachineContext>,
        replica: ReplicaId,
        address: SocketAddr,
    ) -> anyhow::Result<Arc<Self>> {
        let server = Arc::new(Self {
            context,
            replica,
            port: Mutex::new((address, None)),
            last_status: Mutex::default(),
            slot: Mutex::default(),
            poll_interval: Mutex::new(DEFAULT_POLL_INTERVAL),
            poll_requested: Condvar::new(),
        });
        server.slot.lock().status.replica = replica;
        server.set_address(address);
        start_monitor(&server)?;
        Ok(server)
    }

    pub fn address(&self) -> SocketAddr {
        self.port.lock().0
    }

    pub(super) fn has_reserved_port(&self) -> bool {
        self.port.lock().1.is_some()
    }

    /// Keeps `address` even if it cannot be reserved now: clients know no other.
    pub(super) fn set_address(&self, address: SocketAddr) {
        let reservation = (address.port() != 0).then(|| PortReservation::reclaim(address).ok());
        *self.port.lock() = (address, reservation.flatten());
    }

    /// Restarts the process, if one runs.
    pub(super) fn move_to_address(&self, address: SocketAddr) -> anyhow::Result<()> {
        self.set_address(address);
        if self.is_running() { self.restart_process(RestartMode::KeepDisk) } else { Ok(()) }
    }

    pub(super) fn set_port(&self, reservation: PortReservation) {
        *self.port.lock() = (reservation.address(), Some(reservation));
    }

    pub(super) fn refresh_status(
        &self,
        connection: &mut BlockingConnection,
    ) -> Option<Arc<ReplicaStatus>> {
        let status = fetch_status(connection).map(Arc::from);
        *self.last_status.lock() = status.clone().map(|status| (read_clock(), status));
        status
    }

    pub(super) fn get_recent_status(&self) -> Option<Arc<ReplicaStatus>> {
        let (time, status) = self.last_status.lock().clone()?;
        (read_clock() - time < MAX_STATUS_AGE && !status.is_frozen).then_some(status)
    }

    pub fn is_witness(&self) -> bool {
        self.context.get_state().topology.is_witness(self.replica)
    }

    pub fn disk_path(&self) -> PathBuf {
        self.context.directory.disk_path(self.replica)
    }

    pub(super) fn get_log_path(&self) -> PathBuf {
        get_log_path(&self.context, self.replica)
    }

    pub fn create_connection(&self) -> io::Result<BlockingConnection> {
        self.context.create_connection(self.address())
    }

    pub fn is_running(&self) -> bool {
        self.slot.lock().status.state == ServerState::Running
    }

    pub fn get_process_status(&self) -> ServerProcessStatus {
        let mut slot = self.slot.lock();
        slot.sample_statistics();
        slot.status.clone()
    }

    pub fn set_poll_interval(&self, interval: Duration) {
        *self.poll_interval.lock() = interval;
        self.poll_requested.notify_all();
    }

    pub fn wait_for_next_poll(&self) {
        let mut guard = self.poll_interval.lock();
        let interval = *guard;
        self.poll_requested.wait_for(&mut guard, interval);
    }

    /// If the start fails in a detached deployment, the monitor tries again.
    pub fn restart_process(&self, mode: RestartMode) -> anyhow::Result<()> {
        let mut slot = self.slot.lock();
        self.start_process(&mut slot, mode).inspect_err(|_| slot.set_state(ServerState::Exited))
    }

    /// Kills the previous process, and returns once the new process listens. `EraseDisk` is
    /// unconditional here.
    pub fn start_process(&self, slot: &mut ProcessSlot, mode: RestartMode) -> anyhow::Result<()> {
        ensure!(!self.context.is_ending.load(Ordering::SeqCst), "the deployment has ended");
        slot.kill_process()?;
        let MachineContext { directory, extension, .. } = &*self.context;
        let mut command = build_command("server");
        command.arg("--cluster").arg(directory.path());
        command.args(["--shard", &self.replica.shard.to_string()]);
        command.args(["--replica", &self.replica.index.to_string()]);
        command.args(["--parent-pid", &std::process::id().to_string()]);
        if mode == RestartMode::OverrideRestartRule {
            command.arg("--override-restart-rule");
        }
        // The agent's group would get SIGHUP if it had a stopped member when the agent's parent exits.
        command.process_group(0);
        extension.prepare_start(self, mode == RestartMode::EraseDisk, &mut command)?;
        let (process, _) = ChildProcess::spawn(command, &self.get_log_path())?;
        slot.process = Some(process);
        slot.earlier_cpu_time = slot.status.statistics.cpu_time;
        slot.status.start_count += 1;
        slot.set_state(ServerState::Running);
        Ok(())
    }
}
