//! Runs a backup against real servers, and a restore against real agents.

mod connections;
mod directory;
mod restore;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use flushline_agent::{AgentError, Deployment};
use flushline_backup::{AttemptError, Coordinator, Manifest, Output};
use flushline_protocol::{
    AdminReply, AdminRequest, BackupReply, BackupRequest, LogPosition, MAX_BACKUP_PAGE_BYTES,
};
use flushline_transport::read_running_clock;

use self::connections::AdminConnections;
pub use self::directory::{Backup, BackupWriter};

/// A copy that writes nothing for this long refreshes the map, because its sources may have been removed.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    /// The user named a directory that cannot hold a backup, or does not hold a valid one.
    #[error("{}: {reason}", path.display())]
    Invalid { path: PathBuf, reason: String },
    #[error("the backup failed, because {0}")]
    Abandoned(String),
    #[error("the backup was cancelled")]
    Cancelled,
    #[error(transparent)]
    Agent(#[from] AgentError),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

pub enum BackupProgress<'a> {
    Cut {
        positions: &'a [LogPosition],
        duration: Duration,
    },
    /// The bytes written since the last cut.
    Copied(u64),
    Retry(&'a AttemptError),
}

/// Lets a test act as a coordinator that is slow or dies.
pub enum RequestAction {
    Send,
    Delay(Duration),
    CancelBackup,
}

/// Writes a backup of the running `deployment`, and returns once it is durable. It fails if it
/// can write nothing for `timeout`. `select_action` sees each request before it is sent.
/// `may_reconnect` lets it replace the connections to silent agents, which fails other threads' calls.
pub fn take_backup(
    deployment: &Deployment,
    may_reconnect: bool,
    mut writer: BackupWriter,
    timeout: Duration,
    mut report_progress: impl FnMut(BackupProgress),
    mut select_action: impl FnMut(&AdminRequest) -> RequestAction,
) -> Result<Manifest, BackupError> {
    let refresh_state = || match may_reconnect {
        true => deployment.refresh_state_and_reconnect(),
        false => deployment.refresh_state(),
    };
    let mut state = deployment.get_state();
    let mut connections = AdminConnections::new(deployment)?;
    let mut coordinator = Coordinator::new(
        state.topology.map.clone(),
        MAX_BACKUP_PAGE_BYTES,
        timeout,
        read_running_clock(),
    );
    let mut unix_time_s = 0;
    // The coordinator has at most one pending request for each replica.
    let mut delayed_requests = BTreeMap::new();
    // `None` outside a copy.
    let mut stall_deadline = None;
    loop {
        coordinator.advance(read_running_clock());
        while let Some(output) = coordinator.poll_output() {
            match output {
                Output::Cut { .. } | Output::Append { .. } => {
                    stall_deadline = Some(read_running_clock() + STALL_TIMEOUT)
                }
                Output::Retry(_) => stall_deadline = None,
                _ => {}
            }
            match output {
                // The snapshots of a removed member end with its server.
                Output::Request {
                    to,
                    request:
                        AdminRequest::Backup(BackupRequest::Read { .. } | BackupRequest::Retain(_)),
                } if deployment.get_state().topology.is_removed(to) => {
                    let reply = AdminReply::Backup(BackupReply::SnapshotLost);
                    coordinator.handle_reply(read_running_clock(), to, Some(reply));
                }
                Output::Request { to, request } => match select_action(&request) {
                    RequestAction::Send => connections.send_request(to, &request),
                    RequestAction::Delay(delay) => {
                        delayed_requests.insert(to, (read_running_clock() + delay, request));
                    }
                    RequestAction::CancelBackup => return Err(BackupError::Cancelled),
                },
                Output::Disconnect(replica) => {
                    delayed_requests.remove(&replica);
                    connections.close_connection(replica);
                }
                Output::Cut { positions, duration } => {
                    report_progress(BackupProgress::Cut { positions: &positions, duration });
                    unix_time_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
                    writer.create_files(positions.len() as u16)?;
                }
                Output::Append { shard, bytes } => {
                    report_progress(BackupProgress::Copied(writer.append_bytes(shard, &bytes)?));
                }
                Output::Abandoned(reason) => {
                    return Err(BackupError::Abandoned(match connections.last_rejection {
                        Some(rejection) => format!("{reason}; {rejection}"),
                        None => reason,
                    }));
                }
                Output::Retry(error) => report_progress(BackupProgress::Retry(&error)),
                Output::RefreshMap => {
                    state = refresh_state()?;
                    coordinator.set_cluster_map(read_running_clock(), state.topology.map.clone());
                }
                Output::Finished(shards) => {
                    return writer.commit_manifest(Manifest {
                        cluster_id: deployment.config().cluster_id.unwrap_or_default().0,
                        unix_time_s,
                        replica_count: state.topology.map.replica_count(),
                        capacity_bytes: state.settings.capacity_bytes,
                        shards,
                    });
                }
            }
        }
        if stall_deadline.is_some_and(|deadline| read_running_clock() >= deadline) {
            refresh_state()?;
            stall_deadline = Some(read_running_clock() + STALL_TIMEOUT);
        }
        let now = read_running_clock();
        for (to, (_, request)) in delayed_requests.extract_if(.., |_, (due, _)| *due <= now) {
            connections.send_request(to, &request);
        }
        connections.receive_replies(Coordinator::TICK_INTERVAL, |from, reply| {
            coordinator.handle_reply(read_running_clock(), from, reply)
        })?;
    }
}
