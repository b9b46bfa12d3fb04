//! The agent's event loop. It never blocks on a request, so it always notices a lost controller.

mod context;
mod control;
mod control_driver;
mod disk_directory;
mod disks;
mod erasure;
mod extension;
mod growth;
mod logs;
mod machine;
mod monitor;
mod peers;
mod reconcile;
mod register;
mod reservations;
mod restore;
mod resume_file;
mod rotation;
mod server;

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions, TryLockError};
use std::net::SocketAddr;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use flushline_protocol::{ConnectionId, Timestamp, codec};
use flushline_transport::{
    Acceptor, ClusterDirectory, Endpoint, Event, Identity, Secrets, Waker, read_running_clock,
};

pub use self::context::MachineContext;
pub use self::disks::create_disk_file;
pub use self::extension::{Extension, ExtensionFactory, NoExtension};
pub use self::machine::Machine;
pub use self::monitor::fetch_status;
pub use self::peers::PeerLinks;
pub(crate) use self::rotation::build_stale_rotation_error;
pub use self::server::{ManagedServer, ProcessSlot};
use crate::message::{
    AgentCall, AgentMessage, AgentRequest, DeploymentId, HEARTBEAT_INTERVAL, SILENCE_TIMEOUT,
};
use crate::{AgentError, ServerObservation};

/// Further requests fail.
const MAX_RUNNING_REQUESTS: usize = 1024;
/// A private agent exits if its controller has not opened a deployment by then.
pub(crate) const OPEN_TIMEOUT: Duration = Duration::from_secs(10);
/// A run with external faults ends if its controller stays disconnected for this long.
const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(300);
/// The request of a repeated command can overtake the close of the killed command's connection. An
/// `Open` therefore waits this long for the owner of another deployment to disconnect.
const OWNER_CLOSE_TIMEOUT: Duration = Duration::from_secs(3);
/// Begins the error of an agent whose directory is locked by another one.
pub(crate) const DIRECTORY_IN_USE: &str = "another agent uses";
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(1);

pub struct AgentConfig {
    /// Holds the secrets, and each deployment in a subdirectory.
    pub directory: PathBuf,
    pub address: SocketAddr,
    /// Started by a controller on the same machine: the agent serves one deployment, in `directory`
    /// itself, and exits with it.
    pub is_private: bool,
    pub create_extension: ExtensionFactory,
}

enum Notification {
    Finished { connection: ConnectionId, call_id: u64, result: anyhow::Result<Bytes> },
    Observation(ServerObservation),
    MissedRotation { id: DeploymentId, secrets: Box<Secrets> },
}

/// Passes notifications from other threads to the event loop, in order.
#[derive(Clone)]
pub(crate) struct Notifier {
    sender: Sender<Notification>,
    waker: Waker,
}

impl Notifier {
    fn notify(&self, notification: Notification) {
        if self.sender.send(notification).is_ok() {
            self.waker.wake();
        }
    }
}

/// The sender of a request, which may run for longer than its connection lasts.
struct Caller {
    is_connected: AtomicBool,
    /// The number of its [`ConfirmErasure`](crate::message::ConfirmErasure) requests.
    confirmation_count: AtomicU64,
}

struct ActiveDeployment {
    id: DeploymentId,
    machine: Arc<Machine>,
    /// `None` once detached.
    owner: Option<ConnectionId>,
    subscriber: Option<ConnectionId>,
    /// When the deployment was opened or its subscriber disconnected.
    disconnect_time: Timestamp,
}

impl ActiveDeployment {
    fn new(id: DeploymentId, machine: Arc<Machine>, owner: Option<ConnectionId>) -> Self {
        Self { id, machine, owner, subscriber: None, disconnect_time: read_running_clock() }
    }

    /// Whether this is a run whose controller may yet reconnect. A new deployment replaces it.
    fn awaits_controller(&self) -> bool {
        self.machine.context.extension.requires_controller()
            && self.owner.or(self.subscriber).is_none()
    }
}

pub struct Agent {
    directory_lock: File,
    config: AgentConfig,
    acceptor: Acceptor,
    endpoint: Endpoint,
    connections: BTreeMap<ConnectionId, Arc<Caller>>,
    notifier: Notifier,
    notifications: Receiver<Notification>,
    running_request_count: usize,
    deployment: Option<ActiveDeployment>,
    /// Each connection's `Open` that waits for [`OWNER_CLOSE_TIMEOUT`], with its deadline.
    deferred_opens: BTreeMap<ConnectionId, (AgentCall, Timestamp)>,
    has_ended_deployment: bool,
    is_restart_requested: bool,
    /// The deployment is detached, but a full filesystem has refused its resume file so far.
    lacks_resume_file: bool,
}

/// Returns `None` if an agent holds the lock on `directory`.
pub(crate) fn lock_directory(
    directory: &Path,
    lock: fn(&File) -> Result<(), TryLockError>,
) -> anyhow::Result<Option<File>> {
    let file = File::open(directory).with_context(|| directory.display().to_string())?;
    match lock(&file) {
        Ok(()) => Ok(Some(file)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

/// Every reader of `directory` can take its lock. So this removes the read permission of its group and
/// of other users, unless they may write it, or the group may read the admin token. They can still open
/// its files by name.
fn restrict_directory(directory: &Path) {
    let remove_permission = || {
        let mode = directory.metadata()?.mode();
        let token = ClusterDirectory::new(directory).get_token_path(Identity::Admin).metadata();
        let admin_bits = token.map_or(0, |token| token.mode() & 0o040);
        match mode & 0o044 & !((mode & 0o022) << 1) & !admin_bits {
            0 => Ok(()),
            excess_bits => {
                fs::set_permissions(directory, Permissions::from_mode(mode & !excess_bits))
            }
        }
    };
    if let Err(error) = remove_permission() {
        tracing::warn!(path = %directory.display(), %error, "any user can lock this directory");
    }
}

/// Returns `None` if another agent runs in `directory`. Commands probe for one with a shared lock,
/// which this waits out.
fn lock_agent_directory(directory: &Path) -> anyhow::Result<Option<File>> {
    let deadline = read_running_clock() + OPEN_TIMEOUT;
    loop {
        ensure!(
            read_running_clock() < deadline,
            "another process holds a lock on {}; end it, and prevent that with `chmod go-r`",
            directory.display()
        );
        let lock = lock_directory(directory, File::try_lock)?;
        if lock.is_some() || lock_directory(directory, File::try_lock_shared)?.is_none() {
            return Ok(lock);
        }
        std::thread::sleep(LOCK_RETRY_INTERVAL);
    }
}

impl Agent {
    pub fn open(mut config: AgentConfig) -> anyhow::Result<Self> {
        if config.is_private {
            // Signals from the terminal then reach only the controller. The call fails only in the
            // leader of a process group, such as the agent of a test or one that has executed a new binary.
            let _ = rustix::process::setsid();
        }
        std::sync::LazyLock::force(&crate::process::EXECUTABLE);
        config.directory = std::path::absolute(&config.directory)?;
        let acceptor = ClusterDirectory::new(&config.directory).load_acceptor()?;
        let directory_lock = lock_agent_directory(&config.directory)?
            .with_context(|| format!("{DIRECTORY_IN_USE} {}", config.directory.display()))?;
        if !config.is_private {
            restrict_directory(&config.directory);
        }
        let mut endpoint = Endpoint::new()?;
        endpoint.set_unacknowledged_timeout(SILENCE_TIMEOUT);
        config.address = endpoint
            .listen(config.address, acceptor.clone())
            .with_context(|| format!("cannot listen on {}", config.address))?;
        let (sender, notifications) = mpsc::channel();
        let mut agent = Self {
            directory_lock,
            config,
            acceptor,
            notifier: Notifier { sender, waker: endpoint.waker() },
            endpoint,
            connections: BTreeMap::new(),
            notifications,
            running_request_count: 0,
            deployment: None,
            deferred_opens: BTreeMap::new(),
            has_ended_deployment: false,
            is_restart_requested: false,
            lacks_resume_file: false,
        };
        agent.resume_deployment().context("cannot resume the previous deployment")?;
        Ok(agent)
    }

    pub fn address(&self) -> SocketAddr {
        self.config.address
    }

    /// Returns only on an error, or when a private agent has no deployment left.
    pub fn run(mut self) -> anyhow::Result<()> {
        let open_deadline = read_running_clock() + OPEN_TIMEOUT;
        let mut heartbeat_time = read_running_clock();
        loop {
            self.endpoint.wait(Some(heartbeat_time - read_running_clock()))?;
            let poll_time = read_running_clock();
            self.handle_events();
            self.resume_deferred_opens(poll_time);
            while let Ok(notification) = self.notifications.try_recv() {
                self.handle_notification(notification);
            }
            if self.is_restart_requested {
                self.endpoint.flush();
                return self.restart_process();
            }
            let now = read_running_clock();
            if now >= heartbeat_time {
                heartbeat_time = now + HEARTBEAT_INTERVAL;
                self.send_heartbeats();
                self.lacks_resume_file =
                    self.lacks_resume_file && self.write_resume_file().is_err();
                if self.deployment.as_ref().is_some_and(|active| {
                    active.machine.has_completed_removal.load(Ordering::Relaxed)
                        || active.awaits_controller()
                            && now - active.disconnect_time > CONTROLLER_TIMEOUT
                }) {
                    self.end_deployment();
                }
                if let Some(ActiveDeployment { machine, .. }) = &self.deployment
                    && let Err(error) =
                        logs::rotate_logs(&machine.context.directory.log_directory())
                {
                    tracing::warn!(%error, "cannot rotate the logs");
                }
                if self.directory_lock.metadata()?.nlink() == 0 {
                    // Without its tokens, no command could stop the cluster any more.
                    self.end_deployment();
                    bail!("{} was deleted", self.config.directory.display());
                }
            }
            let is_unused = self.has_ended_deployment || now >= open_deadline;
            if self.config.is_private && self.deployment.is_none() && is_unused {
                self.endpoint.flush();
                return Ok(());
            }
        }
    }

    fn send_heartbeats(&mut self) {
        let has_progressed = self.deployment.as_ref().is_some_and(|active| {
            active.machine.context.has_progressed.swap(false, Ordering::Relaxed)
        });
        for &connection in self.connections.keys() {
            self.endpoint.send(connection, &AgentMessage::Heartbeat { has_progressed });
        }
    }

    fn handle_events(&mut self) {
        while let Some(event) = self.endpoint.next_event() {
            match event {
                Event::Accepted { connection, identity: Identity::Admin | Identity::Monitor } => {
                    let caller = Caller { is_connected: true.into(), confirmation_count: 0.into() };
                    self.connections.insert(connection, Arc::new(caller));
                }
                Event::Accepted { connection, .. } => {
                    self.endpoint.reject(
                        connection,
                        "an agent requires the admin or the monitor token".into(),
                    );
                }
                Event::Frame { connection, payload, identity } => {
                    match codec::decode::<AgentCall>(payload) {
                        Ok(call)
                            if identity != Some(Identity::Admin)
                                && !call.request.is_read_only() =>
                        {
                            let error = reject_request("this request needs the admin token");
                            self.send_reply(connection, call.call_id, Err(error));
                        }
                        Ok(call) if self.is_blocked_by_owner(&call) => {
                            let deadline = read_running_clock() + OWNER_CLOSE_TIMEOUT;
                            self.deferred_opens.insert(connection, (call, deadline));
                        }
                        Ok(call) => self.handle_call(connection, call),
                        Err(error) => {
                            self.endpoint.reject(connection, format!("invalid call: {error}"))
                        }
                    }
                }
                Event::Closed { connection, .. } => {
                    if let Some(caller) = self.connections.remove(&connection) {
                        caller.is_connected.store(false, Ordering::SeqCst);
                    }
                    self.deferred_opens.remove(&connection);
                    let Some(active) = &mut self.deployment else { continue };
                    if active.subscriber == Some(connection) {
                        (active.subscriber, active.disconnect_time) = (None, read_running_clock());
                    }
                    if active.owner == Some(connection) {
                        self.end_deployment();
                    }
                }
            }
        }
    }

    fn is_blocked_by_owner(&self, call: &AgentCall) -> bool {
        call.request.is_opening()
            && (self.deployment.as_ref())
                .is_some_and(|active| active.id != call.deployment && active.owner.is_some())
    }

    fn resume_deferred_opens(&mut self, poll_time: Timestamp) {
        for (connection, (call, deadline)) in std::mem::take(&mut self.deferred_opens) {
            if poll_time < deadline && self.is_blocked_by_owner(&call) {
                self.deferred_opens.insert(connection, (call, deadline));
            } else {
                self.handle_call(connection, call);
            }
        }
    }

    fn handle_notification(&mut self, notification: Notification) {
        match notification {
            Notification::Finished { connection, call_id, result } => {
                self.running_request_count -= 1;
                self.send_reply(connection, call_id, result);
            }
            Notification::MissedRotation { id, secrets } => {
                if let Err(error) = self.revoke_revived_secrets(id, &secrets) {
                    tracing::error!("cannot finish a missed rotation: {error:#}");
                }
            }
            Notification::Observation(observation) => {
                if let Some(subscriber) =
                    self.deployment.as_ref().and_then(|active| active.subscriber)
                {
                    self.endpoint.send(subscriber, &AgentMessage::Observation(observation));
                }
            }
        }
    }

    fn handle_call(&mut self, connection: ConnectionId, call: AgentCall) {
        let call_id = call.call_id;
        if let Some(result) = self.start_call(connection, call).transpose() {
            self.send_reply(connection, call_id, result);
        }
    }

    /// Returns `None` if the reply follows as a notification.
    fn start_call(
        &mut self,
        connection: ConnectionId,
        call: AgentCall,
    ) -> anyhow::Result<Option<Bytes>> {
        let AgentCall { call_id, deployment: id, machine_index, request } = call;
        let machine = self.get_deployment(id).map(|active| Arc::clone(&active.machine));
        if let Ok(Machine { context, .. }) = machine.as_deref()
            && let Some(index) = machine_index.filter(|&index| index != context.machine_index)
            && !request.is_opening()
            && !request.is_state_exchange()
        {
            let address = context.get_state().machines[context.machine_index].agent.address;
            let reason =
                format!("machine {} answers instead of machine {index}", context.machine_index);
            bail!(AgentError::Unreachable { address, reason });
        }
        match request {
            AgentRequest::Control(request) => {
                return self.execute_control_request(connection, id, request).map(Some);
            }
            AgentRequest::Work(request) => {
                let caller = self.connections.get(&connection).cloned();
                let caller = caller.context("the connection is closed")?;
                self.start_work(connection, call_id, move || {
                    machine?.execute_request(&caller, request)
                })?;
            }
            AgentRequest::Extension(request) => {
                self.start_work(connection, call_id, move || {
                    let machine = machine?;
                    machine.context.extension.execute_request(&machine, &request)
                })?
            }
        }
        Ok(None)
    }

    fn start_work(
        &mut self,
        connection: ConnectionId,
        call_id: u64,
        work: impl FnOnce() -> anyhow::Result<Bytes> + Send + 'static,
    ) -> anyhow::Result<()> {
        ensure!(
            self.running_request_count < MAX_RUNNING_REQUESTS,
            "the agent already runs {MAX_RUNNING_REQUESTS} requests"
        );
        let notifier = self.notifier.clone();
        std::thread::Builder::new().name("request".into()).spawn(move || {
            let result = catch_unwind(AssertUnwindSafe(work))
                .unwrap_or_else(|_| Err(anyhow!("the agent panicked; see its log")));
            notifier.notify(Notification::Finished { connection, call_id, result });
        })?;
        self.running_request_count += 1;
        Ok(())
    }

    fn end_deployment(&mut self) {
        if let Err(error) = self.close_deployment() {
            tracing::error!("cannot end the deployment: {error:#}");
        }
    }

    /// The agent is idle afterwards, even on an error.
    fn close_deployment(&mut self) -> anyhow::Result<()> {
        let Some(active) = self.deployment.take() else { return Ok(()) };
        (self.has_ended_deployment, self.lacks_resume_file) = (true, false);
        let removal = self.remove_resume_file();
        removal.and(active.machine.end_processes()).inspect(|()| tracing::info!("deployment ended"))
    }

    fn send_reply(
        &mut self,
        connection: ConnectionId,
        call_id: u64,
        result: anyhow::Result<Bytes>,
    ) {
        let result = result.map_err(AgentError::from_failure);
        self.endpoint.send(connection, &AgentMessage::Reply { call_id, result });
    }
}

/// Returns the error for a request that this deployment cannot serve.
pub fn reject_request(message: impl Into<String>) -> anyhow::Error {
    AgentError::InvalidRequest(message.into()).into()
}

/// Applies `function` to each item on its own thread, and returns the results in order.
pub fn run_in_parallel<Item: Send, Output: Send>(
    items: impl IntoIterator<Item = Item>,
    function: impl Fn(Item) -> anyhow::Result<Output> + Sync,
) -> anyhow::Result<Vec<Output>> {
    std::thread::scope(|scope| {
        let threads: Vec<_> =
            items.into_iter().map(|item| scope.spawn(|| function(item))).collect();
        let results = threads.into_iter().map(|thread| thread.join());
        results
            .map(|result| result.unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}
