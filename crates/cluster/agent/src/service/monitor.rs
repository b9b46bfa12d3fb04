//! One thread per server that reports its status and its exit, and restarts it if no controller will.

use std::io;
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use flushline_device::{replace_file, sync_with_directory};
use flushline_faults::{ExitCause, ProcessExit};
use flushline_protocol::{AdminReply, AdminRequest, ReplicaStatus, Role, Timestamp};
use flushline_transport::{BlockingConnection, read_clock};

use super::Notification;
use super::server::{ManagedServer, ProcessSlot};
use crate::{ClusterState, RestartMode, ServerObservation, ServerState};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const STATUS_INTERVAL: Duration = Duration::from_millis(250);
/// The delay before a restart doubles with each process that exits before it has joined its shard.
const MIN_RESTART_DELAY: Duration = Duration::from_secs(1);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(30);

pub fn start_monitor(server: &Arc<ManagedServer>) -> io::Result<()> {
    let mut monitor = Monitor {
        connection: server.create_connection()?,
        start_count: 0,
        sample_time: Timestamp(0),
        restart_time: Timestamp(0),
        restart_delay: Duration::ZERO,
        status_time: Timestamp(0),
        delivered_state: Weak::new(),
        unsaved_failure: None,
    };
    let server = Arc::downgrade(server);
    std::thread::Builder::new().name("monitor".into()).spawn(move || {
        while let Some(server) = server.upgrade() {
            server.wait_for_next_poll();
            monitor.poll_server(&server);
        }
    })?;
    Ok(())
}

/// Returns `None` if the server does not answer.
pub fn fetch_status(connection: &mut BlockingConnection) -> Option<Box<ReplicaStatus>> {
    match connection.call(&AdminRequest::GetStatus { with_details: false }, STATUS_TIMEOUT) {
        Ok(AdminReply::Status(status)) => Some(status),
        _ => None,
    }
}

impl ManagedServer {
    /// In a run with external faults, returns the last exit that was not a kill. The controller
    /// misses the observations that are sent while it is disconnected, or before a power loss.
    pub fn read_last_failure(&self) -> io::Result<Option<ProcessExit>> {
        match std::fs::read(self.get_failure_path()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => Ok(Some(serde_json::from_slice(&bytes?)?)),
        }
    }

    fn save_failure(&self, exit: &ProcessExit) -> io::Result<()> {
        let path = self.get_failure_path();
        replace_file(&path, |file| {
            serde_json::to_writer(&*file, exit)?;
            file.sync_all()
        })?;
        sync_with_directory(&path)
    }

    fn get_failure_path(&self) -> PathBuf {
        self.context.directory.path().join(format!("{}.failure.json", self.replica))
    }
}

struct Monitor {
    connection: BlockingConnection,
    /// Of the process for which `connection` was created.
    start_count: u32,
    sample_time: Timestamp,
    restart_time: Timestamp,
    restart_delay: Duration,
    status_time: Timestamp,
    /// The state whose map and job limits the current process has.
    delivered_state: Weak<ClusterState>,
    /// For [`ManagedServer::read_last_failure`], until the filesystem has accepted it.
    unsaved_failure: Option<ProcessExit>,
}

impl Monitor {
    fn poll_server(&mut self, server: &ManagedServer) {
        let (replica, context, now) = (server.replica, &server.context, read_clock());
        // Observations are sent under the lock, which orders them with the results of actions.
        let observe = |observation| context.notifier.notify(Notification::Observation(observation));
        let mut slot = server.slot.lock();
        if now >= self.sample_time {
            self.sample_time = now + SAMPLE_INTERVAL;
            slot.sample_statistics();
        }
        let is_expected_to_live =
            matches!(slot.status.state, ServerState::Running | ServerState::Paused);
        if is_expected_to_live
            && let Some(exit) = slot.process.as_mut().and_then(|process| process.poll_exit())
        {
            slot.process = None;
            self.record_exit(&mut slot, exit.to_string());
            self.report_exit(server, exit);
        }
        if let Some(exit) = slot.unreported_panic.take() {
            slot.status.last_exit = Some(exit.to_string());
            self.report_exit(server, exit);
        }
        self.unsaved_failure.take_if(|exit| server.save_failure(exit).is_ok());
        // Each process may have another address and other secrets.
        if slot.status.start_count != self.start_count
            && let Ok(connection) = server.create_connection()
        {
            (self.connection, self.start_count) = (connection, slot.status.start_count);
            self.delivered_state = Weak::new();
        }
        let is_detached = context.is_detached.load(Ordering::Relaxed);
        match slot.status.state {
            ServerState::Exited if context.get_state().topology.is_removed(replica) => {}
            ServerState::Exited if is_detached && now >= self.restart_time => {
                if let Err(error) = server.start_process(&mut slot, RestartMode::KeepDisk) {
                    self.record_exit(&mut slot, format!("{error:#}"));
                }
            }
            ServerState::Running if !is_detached => {
                let epoch = slot.epoch;
                let status = parking_lot::MutexGuard::unlocked(&mut slot, || {
                    if context.rebuilds_for_campaign() {
                        self.manage_server(now, server);
                    } else if context.get_state().topology.has_added_shards() {
                        self.deliver_map(server);
                    }
                    fetch_status(&mut self.connection)
                });
                if let Some(status) = status.filter(|_| slot.epoch == epoch) {
                    observe(ServerObservation::Status { replica, status });
                }
            }
            ServerState::Running if context.is_self_managed() => {
                drop(slot);
                self.manage_server(now, server);
            }
            _ => {}
        }
    }

    fn report_exit(&mut self, server: &ManagedServer, mut exit: ProcessExit) {
        if exit.cause == ExitCause::Error
            && let Some(message) = server.context.extension.find_recording_failure(server.replica)
        {
            exit = ProcessExit { cause: ExitCause::RecordingFailed, message };
        }
        if server.context.extension.requires_controller() && exit.cause != ExitCause::Killed {
            self.unsaved_failure = Some(exit.clone());
        }
        let observation = ServerObservation::Exited { replica: server.replica, exit };
        server.context.notifier.notify(Notification::Observation(observation));
    }

    fn deliver_map(&mut self, server: &ManagedServer) {
        let state = server.context.get_state();
        if Arc::as_ptr(&state) != self.delivered_state.as_ptr() {
            let limits = Some(&state.job_limits).filter(|limits| !limits.is_initial());
            let limits = limits.map(|limits| AdminRequest::SetJobLimits(limits.limits.clone()));
            let requests = [AdminRequest::MergeClusterMap(state.topology.map.clone())];
            if requests.into_iter().chain(limits).all(|request| {
                matches!(self.connection.call(&request, STATUS_TIMEOUT), Ok(AdminReply::Done))
            }) {
                self.delivered_state = Arc::downgrade(&state);
            }
        }
    }

    fn manage_server(&mut self, now: Timestamp, server: &ManagedServer) {
        self.deliver_map(server);
        if now < self.status_time {
            return;
        }
        self.status_time = now + STATUS_INTERVAL;
        let status = server.refresh_status(&mut self.connection).filter(|status| !status.is_frozen);
        let log = &status.unwrap_or_default().log;
        if matches!(log.role, Role::Follower | Role::Leader) {
            self.restart_delay = Duration::ZERO;
        }
    }

    fn record_exit(&mut self, slot: &mut ProcessSlot, reason: String) {
        tracing::error!(replica = %slot.status.replica, "server exited: {reason}");
        slot.set_state(ServerState::Exited);
        slot.status.last_exit = Some(reason);
        self.restart_delay = (self.restart_delay * 2).clamp(MIN_RESTART_DELAY, MAX_RESTART_DELAY);
        self.restart_time = read_clock() + self.restart_delay;
    }
}
