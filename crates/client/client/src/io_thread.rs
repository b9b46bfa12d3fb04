//! The thread that runs a [`Driver`] for every handle of one [`Client`](crate::Client).
//!
//! It ends when its last session has closed, or on a [`DriverError`].

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::ThreadId;
use std::time::Duration;

use flushline_client_core::{
    CallScope, ClientCore, Config, ConnectionGroup, Failure, LeasePolicy, Output, Response,
    SharedLeaseCache, UnsavedOperation,
};
use flushline_protocol::{Call, ClientId, Durability, InodeId, ShardId};
use flushline_transport::{Waker, read_clock};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use crate::client::Session;
use crate::event_queue::EventSender;
use crate::fsync_result::{FsyncResult, UnreportedLosses};
use crate::leases::LeaseClock;
use crate::scope::LazyScope;
use crate::{Cluster, Driver, DriverError, Error, Result};

pub(crate) struct ResultSender {
    pub(crate) sender: oneshot::Sender<Result<Response, Failure>>,
    /// Keeps the session open until the operation returns, even if its future and handles are dropped.
    pub(crate) session: Arc<Session>,
}

type CloseSender = oneshot::Sender<Result<(), Failure>>;
type FsyncSender = (oneshot::Sender<FsyncResult>, UnreportedLosses);

/// The session of one watcher.
pub(crate) struct WatchSession {
    pub(crate) owner: ClientId,
    pub(crate) events: EventSender,
}

pub(crate) enum Command {
    OpenSession(Option<WatchSession>),
    /// Takes effect once the session's provisional mutations are settled.
    CloseSession,
    PrefetchIds,
    RunLeaseTasks,
    /// The thread drops the sender once the shards have answered.
    ReturnLeases(mpsc::Sender<()>),
    TakeId(ShardId, oneshot::Sender<Option<InodeId>>),
    Submit(Call, flushline_protocol::JobTag, Durability, Option<Arc<LazyScope>>, ResultSender),
    Fsync(FsyncSender),
    /// Waits for the close of a cached open whose handle was being saved.
    AwaitClose(InodeId, CloseSender),
    /// Starts the scope, and tells whether the session has a loss that no fsync has named.
    FindLoss(Option<Arc<LazyScope>>, oneshot::Sender<bool>),
}

pub(crate) enum Context {
    Operation(ResultSender),
    Fsync(FsyncSender),
    CloseSession,
}

/// The sending side. Its queue holds at most one command per pending future or open session.
pub(crate) struct IoThread {
    commands: mpsc::Sender<(ClientId, Command)>,
    waker: Waker,
    /// False while the thread is certain to read the queue again before it blocks.
    needs_wakeup: AtomicBool,
    shard_count: AtomicU16,
    pub(crate) config: Config,
    pub(crate) session_count: AtomicUsize,
    pub(crate) lease_cache: Option<SharedLeaseCache>,
    pub(crate) lease_clock: LeaseClock,
    thread_id: OnceLock<ThreadId>,
    /// The error that ended the thread, and what its driver knew of the cluster then.
    stop_state: OnceLock<(Arc<DriverError>, Cluster)>,
}

impl IoThread {
    pub(crate) fn spawn(mut config: Config, cluster: Cluster) -> io::Result<Arc<Self>> {
        if config.grant_client.access().has_root_squash || !crate::is_clock_trusted() {
            config.lease_policy = LeasePolicy::Never;
        }
        let mut driver = Driver::new(config.clone(), cluster)?;
        let (commands, receiver) = mpsc::channel();
        let (waker, needs_wakeup) = (driver.waker(), AtomicBool::new(true));
        let shard_count = driver.core().cluster_map().open_shard_count().into();
        let handle = Arc::new(Self {
            commands,
            shard_count,
            waker,
            needs_wakeup,
            config,
            session_count: AtomicUsize::new(0),
            lease_cache: driver.core_mut().share_cache(ConnectionGroup::default()),
            lease_clock: LeaseClock::new(),
            thread_id: OnceLock::new(),
            stop_state: OnceLock::new(),
        });
        let thread_handle = Arc::clone(&handle);
        std::thread::Builder::new()
            .name("flushline-client".to_owned())
            .spawn(move || thread_handle.run_loop(driver, &receiver))?;
        Ok(handle)
    }

    /// Returns a new thread if this one has ended with an error and another can start, and else `self`.
    pub(crate) fn restart_if_stopped(self: &Arc<Self>) -> Arc<Self> {
        let Some((_, cluster)) = self.stop_state.get() else { return Arc::clone(self) };
        let config = Config { grant_client: cluster.generate_client_id(), ..self.config.clone() };
        Self::spawn(config, cluster.clone()).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot restart the I/O thread of the client");
            Arc::clone(self)
        })
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.stop_state.get().is_some()
    }

    pub(crate) fn is_fenced(&self) -> bool {
        self.stop_state.get().is_some_and(|(error, _)| matches!(**error, DriverError::Fenced))
    }

    pub(crate) fn shard_count(&self) -> u16 {
        self.shard_count.load(Ordering::Relaxed)
    }

    pub(crate) fn send_command(&self, client: ClientId, command: Command) {
        // If the thread has ended, this drops the command's reply sender, which reports the error.
        if self.commands.send((client, command)).is_ok()
            && self.needs_wakeup.swap(false, Ordering::AcqRel)
        {
            self.waker.wake();
        }
    }

    /// Blocks until the shards have answered, unless it runs on the thread itself.
    pub(crate) fn return_leases(&self) {
        if self.has_leases() {
            let (sender, receiver) = mpsc::channel();
            self.send_command(self.config.grant_client, Command::ReturnLeases(sender));
            if self.thread_id.get() != Some(&std::thread::current().id()) {
                _ = receiver.recv_timeout(LEASE_RETURN_TIMEOUT);
            }
        }
    }

    fn has_leases(&self) -> bool {
        self.lease_cache.as_ref().is_some_and(SharedLeaseCache::has_leases)
    }

    pub(crate) async fn receive_reply<T>(&self, receiver: oneshot::Receiver<T>) -> Result<T> {
        receiver.await.map_err(|_| self.get_stop_error())
    }

    pub(crate) fn get_stop_error(&self) -> Error {
        Error::Stopped(Arc::clone(&self.stop_state.get().expect("the I/O thread panicked").0))
    }

    fn publish_shard_count(&self, core: &ClientCore<Context>) {
        self.shard_count.store(core.cluster_map().open_shard_count(), Ordering::Relaxed);
    }

    fn run_loop(
        &self,
        mut driver: Driver<Context>,
        commands: &mpsc::Receiver<(ClientId, Command)>,
    ) {
        self.thread_id.get_or_init(|| std::thread::current().id());
        let (mut sessions, mut return_waiters, mut exit_time) =
            (Sessions::default(), Vec::new(), None);
        let mut first_command = commands.recv().ok();
        loop {
            self.needs_wakeup.swap(true, Ordering::AcqRel);
            driver.core_mut().set_suspended_duration(self.lease_clock.measure_suspensions());
            let mut batch_size = 0;
            let batch = first_command.take().into_iter().chain(commands.try_iter());
            for (client, command) in batch.take(MAX_COMMANDS_PER_POLL) {
                if let Command::ReturnLeases(sender) = &command {
                    return_waiters.push(sender.clone());
                }
                sessions.handle_command(driver.core_mut(), client, command);
                batch_size += 1;
            }
            sessions.finish_closes(driver.core());
            if !return_waiters.is_empty() && !self.has_leases() {
                return_waiters.clear();
            }
            let mut timeout = (batch_size == MAX_COMMANDS_PER_POLL).then_some(Duration::ZERO);
            if sessions.open.is_empty() {
                let now = read_clock();
                let exit_time = *exit_time.get_or_insert(now + LEASE_RETURN_TIMEOUT);
                if return_waiters.is_empty() || now >= exit_time {
                    return;
                }
                timeout = Some(exit_time - now);
            }
            let result = driver.poll(timeout, |core, _, output| {
                // `poll` does not block after an output.
                self.needs_wakeup.store(false, Ordering::Release);
                self.publish_shard_count(core);
                sessions.handle_output(core, output);
            });
            self.publish_shard_count(driver.core());
            if let Err(error) = result {
                self.stop_state.get_or_init(|| (Arc::new(error), driver.cluster().clone()));
                return;
            }
        }
    }
}

/// A shard that is unavailable for longer waits for the expiry of the leases instead.
const LEASE_RETURN_TIMEOUT: Duration = Duration::from_millis(500);

/// Keeps a stream of submissions from starving the sockets.
const MAX_COMMANDS_PER_POLL: usize = 1024;

#[derive(Default)]
struct Sessions {
    /// Each with the sender of its watch events.
    open: FxHashMap<ClientId, Option<EventSender>>,
    pending_closes: Vec<(ClientId, InodeId, CallScope, CloseSender)>,
}

impl Sessions {
    fn finish_closes(&mut self, core: &ClientCore<Context>) {
        for (client, inode, scope, sender) in std::mem::take(&mut self.pending_closes) {
            match core.poll_close(client, inode, &scope) {
                Some(result) => _ = sender.send(result),
                None => self.pending_closes.push((client, inode, scope, sender)),
            }
        }
    }

    fn handle_command(
        &mut self,
        core: &mut ClientCore<Context>,
        client: ClientId,
        command: Command,
    ) {
        let now = read_clock();
        match command {
            Command::OpenSession(None) => {
                core.open_session(client, ConnectionGroup::default());
                self.open.insert(client, None);
            }
            Command::OpenSession(Some(WatchSession { owner, events })) => {
                core.open_owned_session(client, ConnectionGroup::default(), owner);
                self.open.insert(client, Some(events));
            }
            Command::CloseSession => _ = core.submit_fsync(now, client, Context::CloseSession),
            Command::PrefetchIds => core.prefetch_ids(now),
            Command::RunLeaseTasks => core.run_lease_tasks(now, ConnectionGroup::default()),
            Command::ReturnLeases(_) => core.return_leases(now, ConnectionGroup::default()),
            Command::TakeId(shard, sender) => _ = sender.send(core.take_id(now, shard)),
            Command::Submit(call, job, durability, lazy_scope, sender) => {
                core.set_job(job);
                let scope = lazy_scope.as_ref().map(|it| it.get_or_start(core, now, client));
                let context = Context::Operation(sender);
                core.submit_in_scope(now, client, call, durability, scope, context);
            }
            Command::FindLoss(scope, sender) => {
                scope.inspect(|scope| _ = scope.get_or_start(core, now, client));
                _ = sender.send(core.has_unreported_loss(client));
            }
            Command::Fsync(sender) => _ = core.submit_fsync(now, client, Context::Fsync(sender)),
            Command::AwaitClose(inode, sender) => {
                self.pending_closes.push((client, inode, core.start_scope(now, client), sender));
            }
        }
    }

    /// A failed send means that the application dropped the future.
    fn handle_output(&mut self, core: &mut ClientCore<Context>, output: Output<Context>) {
        match output {
            Output::Returned { context: Context::Operation(caller), result, .. } => {
                // The caller's handle is then the last, and its drop waits for the return of the leases.
                drop(caller.session);
                _ = caller.sender.send(result);
            }
            Output::Settled { .. } | Output::Resolved { .. } => {}
            Output::FsyncReturned {
                id,
                context: Context::Fsync((sender, unreported_losses)),
                unsaved,
            } => {
                let is_evicted = core.is_evicted(id.client);
                _ = sender.send(FsyncResult { unsaved, is_evicted, unreported_losses });
            }
            Output::FsyncReturned { id, context: Context::CloseSession, unsaved } => {
                for UnsavedOperation { operation, failure, .. } in unsaved {
                    tracing::warn!(?operation, %failure, "no fsync reported this unsaved mutation");
                }
                core.abandon_session(id.client);
                self.open.remove(&id.client);
            }
            Output::Watch { client, event, .. } => {
                if let Some(Some(sender)) = self.open.get(&client) {
                    sender.send_event(event);
                }
            }
            _ => unreachable!("recording is off, and each context matches its operation"),
        }
    }
}
