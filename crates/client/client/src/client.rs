//! The handle: its session, its options, and the submission of any operation.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use flushline_client_core::{Config, Failure, PathCache, Response};
use flushline_protocol::{
    Call, ClientId, Credentials, Durability, FileTime, JobTag, MAX_GROUP_COUNT, MAX_IMPORT_BYTES,
    MAX_IMPORT_ENTRIES, MAX_SYMLINK_BYTES, MAX_XATTR_BYTES, MAX_XATTR_NAME_BYTES, NodeAccess,
    Operation, ShardId,
};
use rustix::process::{getegid, geteuid, getgroups};
use tokio::sync::oneshot;

use crate::acls::add_umask;
use crate::event_queue::EventSender;
use crate::executor::spawn_inline;
use crate::fsync_result::UnreportedLosses;
use crate::io_thread::{Command, IoThread, ResultSender, WatchSession};
use crate::resolution::PathState;
use crate::scope::{LazyScope, ScopeTimeout, to_preparation_error};
use crate::{Cluster, ConnectError, Error, Result, generate_client_id};

/// A session with a cluster. Clones are cheap and share the session.
///
/// Each operation is retried across failovers, and executes at most once. Operations that overlap
/// in time may execute in any order. Dropping a future does not cancel its operation. The futures
/// need no particular runtime.
#[derive(Clone)]
pub struct Client {
    session: Arc<Session>,
    caller: Credentials,
    job: JobTag,
    durability: Durability,
    umask: u16,
    scope: Option<Arc<LazyScope>>,
    /// See [`Self::with_mutation_scope`].
    is_in_mutation: bool,
}

pub(crate) struct Session {
    id: ClientId,
    io_thread: Arc<IoThread>,
    /// All sessions of one client share it.
    paths: Arc<PathState>,
    unreported_losses: UnreportedLosses,
}

impl Session {
    fn open(
        io_thread: Arc<IoThread>,
        paths: Arc<PathState>,
        watch: Option<WatchSession>,
    ) -> Arc<Self> {
        let id = generate_client_id().with_node(io_thread.config.grant_client.node());
        io_thread.session_count.fetch_add(1, Ordering::Relaxed);
        io_thread.send_command(id, Command::OpenSession(watch));
        Arc::new(Self { id, io_thread, paths, unreported_losses: Arc::default() })
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        if self.io_thread.session_count.fetch_sub(1, Ordering::Relaxed) == 1 {
            self.io_thread.return_leases();
        }
        self.io_thread.send_command(self.id, Command::CloseSession);
    }
}

impl Client {
    /// Starts a client of the cluster in `cluster_directory`, with the credentials of this process
    /// and sync durability. Connections open on first use.
    pub fn connect(cluster_directory: impl AsRef<Path>) -> Result<Self, ConnectError> {
        let cluster = Cluster::load(cluster_directory)?;
        Ok(Self::new(cluster.create_config(), cluster)?)
    }

    /// Like [`connect`](Self::connect), with a `config` from [`Cluster::create_config`].
    pub fn new(config: Config, cluster: Cluster) -> io::Result<Self> {
        let groups = getgroups()?.into_iter().map(|group| group.as_raw()).collect();
        let caller = Credentials { uid: geteuid().as_raw(), gid: getegid().as_raw(), groups };
        let (paths, job) = (Arc::new(PathState::new(&config)), config.job.clone());
        let io_thread = IoThread::spawn(Config { is_recording: false, ..config }, cluster)?;
        let session = Session::open(io_thread, paths, None);
        let (durability, scope) = (Durability::Sync, None);
        Ok(Self { session, caller, job, durability, umask: 0, scope, is_in_mutation: false })
    }

    /// Returns a handle of the same session that acts as `caller`.
    pub fn with_caller(&self, caller: Credentials) -> Self {
        let (session, scope) = (Arc::clone(&self.session), self.scope.clone());
        Self {
            session,
            caller,
            job: self.job.clone(),
            durability: self.durability,
            umask: self.umask,
            scope,
            is_in_mutation: self.is_in_mutation,
        }
    }

    /// Returns a handle of the same session whose operations count toward the share of `job`, or with an
    /// empty tag toward that of the caller's uid. The default is [`read_job_tag`](crate::read_job_tag).
    pub fn with_job(self, job: JobTag) -> Self {
        Self { job, ..self }
    }

    pub fn job(&self) -> &JobTag {
        &self.job
    }

    /// Returns a handle of the same session whose mutations have `durability`.
    pub fn with_durability(&self, durability: Durability) -> Self {
        Self { durability, ..self.clone() }
    }

    /// Returns a handle of the same session whose new inodes lack the permissions in `umask`, unless their
    /// directory has a default ACL.
    pub fn with_umask(self, umask: u16) -> Self {
        Self { umask, ..self }
    }

    /// Returns a handle of the same session whose operations form one call, as those of a method that
    /// takes a path do. All count as submitted with the first: they end within its timeout, and each
    /// mutation is lost with the provisional ones that had returned before it.
    ///
    /// Use it to resolve a path and then act on the result.
    pub fn with_call_scope(&self) -> Self {
        self.enter_scope(ScopeTimeout::PerCall)
    }

    /// Like [`with_call_scope`](Self::with_call_scope), for a mutation and the reads that prepare it. A read that
    /// times out fails with [`Unavailable`](crate::Failure::Unavailable). So [`TimedOut`](crate::Failure::TimedOut)
    /// means that the mutation was submitted, and the next [`fsync`](Self::fsync) tells its outcome.
    pub fn with_mutation_scope(&self) -> Self {
        Self { is_in_mutation: true, ..self.with_call_scope() }
    }

    /// Returns a handle of a new session on the same connections, for example after an eviction.
    /// After [`Error::Stopped`], it also starts a new I/O thread.
    pub fn open_session(&self) -> Self {
        let io_thread = self.session.io_thread.restart_if_stopped();
        let session = Session::open(io_thread, Arc::clone(&self.session.paths), None);
        Self { session, ..self.leave_scope() }
    }

    /// Whether every call of this session fails with [`Error::Stopped`](crate::Error::Stopped).
    pub fn is_stopped(&self) -> bool {
        self.session.io_thread.is_stopped()
    }

    /// Whether the session has stopped because its node is fenced, so that no new session can succeed.
    pub fn is_fenced(&self) -> bool {
        self.session.io_thread.is_fenced()
    }

    /// The id that `flushline cluster evict` takes.
    pub fn session_id(&self) -> ClientId {
        self.session.id
    }

    pub fn caller(&self) -> &Credentials {
        &self.caller
    }

    /// The restrictions of this client's credential.
    pub fn access(&self) -> NodeAccess {
        self.session.id.access()
    }

    pub fn durability(&self) -> Durability {
        self.durability
    }

    /// The shards that this client knows to be open. The count grows when shards are added.
    pub fn shard_count(&self) -> u16 {
        self.session.io_thread.shard_count()
    }

    /// Like [`Self::shard_count`], but includes every shard that was open when the call began.
    pub async fn fetch_shard_count(&self) -> Result<u16> {
        let mut shard_count = self.shard_count();
        loop {
            // The core fails this only after it has fetched a new map.
            match self.execute(Operation::Statfs { shard: ShardId(shard_count) }).await {
                Err(Error::Failed(Failure::NoSuchShard)) => return Ok(shard_count),
                result => result?,
            };
            shard_count = self.shard_count().max(shard_count + 1);
        }
    }

    /// Requests inode ids of every shard in the background. Without this, the first create on a
    /// shard waits for one more flush.
    pub fn prefetch_ids(&self) {
        if !self.access().is_read_only {
            self.session.io_thread.send_command(self.session.id, Command::PrefetchIds);
        }
    }

    /// Executes any operation but fsync. The typed methods are built on this one.
    pub async fn execute(&self, operation: Operation) -> Result<Response> {
        let call = self.build_call(operation);
        // The handle of a cached open is valid only in an `OpenFile`.
        if !call.operation.is_mutation()
            && let Some(result) = self.read_cache(&call)
        {
            return Ok(result?);
        }
        self.submit_call(call).await
    }

    /// Its time is set when it is submitted, because a cached read needs none.
    pub(crate) fn build_call(&self, operation: Operation) -> Call {
        let operation = if self.umask == 0 { operation } else { add_umask(operation, self.umask) };
        let caller = match operation.is_exempt_from_squash() {
            true => self.caller.clone(),
            false => self.get_stated_caller(),
        };
        Call { caller, time: FileTime::default(), operation }
    }

    /// Returns the caller as the service sees it.
    pub fn get_stated_caller(&self) -> Credentials {
        let mut caller = self.caller.clone();
        if self.access().has_root_squash {
            caller.squash_root();
        }
        caller
    }

    pub(crate) fn check_write_access(&self, operation: &Operation) -> Result<()> {
        let is_refused = self.access().is_read_only && operation.needs_write_access();
        if is_refused { Err(Error::ReadOnly) } else { Ok(()) }
    }

    /// Executes `call` on its shard.
    pub(crate) async fn submit_call(&self, mut call: Call) -> Result<Response> {
        self.check_write_access(&call.operation)?;
        call.time = to_file_time(SystemTime::now());
        truncate_arguments(&mut call);
        let path_mutation =
            PathCache::is_affected_by(&call.operation).then(|| Box::new(call.operation.clone()));
        let is_preparation = self.is_in_mutation
            && (!call.operation.is_mutation()
                || matches!(call.operation, Operation::GrantIds { .. }));
        let build_command = |sender| {
            let sender = ResultSender { sender, session: Arc::clone(&self.session) };
            Command::Submit(call, self.job.clone(), self.durability, self.scope.clone(), sender)
        };
        let response = match self.call_io_thread(build_command).await? {
            Err(failure) if is_preparation => return Err(to_preparation_error(failure)),
            result => result?,
        };
        if let Some(operation) = path_mutation {
            self.path_state().lock_cache().apply_mutation(*operation, &response);
        }
        Ok(response)
    }

    /// Returns once every mutation of this session that returned provisionally or timed out is saved.
    ///
    /// # Errors
    /// [`Error::Unsaved`] names those that are not. Every fsync names a mutation whose outcome is
    /// unknown. A loss is named by the next fsync and those that overlap it, and by no later one.
    /// An fsync whose future is dropped leaves its losses to the next. In an evicted session every fsync fails.
    pub async fn fsync(&self) -> Result<()> {
        let losses = Arc::clone(&self.session.unreported_losses);
        self.call_io_thread(|sender| Command::Fsync((sender, losses))).await?.into_result()
    }

    /// Fails with [`Lost`](crate::Failure::Lost) while a provisional mutation is lost, and no fsync has reported that.
    pub(crate) async fn check_no_loss(&self) -> Result<()> {
        let has_loss =
            self.call_io_thread(|sender| Command::FindLoss(self.scope.clone(), sender)).await?
                || !self.session.unreported_losses.lock().expect("no holder panics").is_empty();
        if has_loss { Err(crate::Failure::Lost.into()) } else { Ok(()) }
    }

    /// Returns a handle in the scope of `self`, or else in a new one.
    pub(crate) fn enter_scope(&self, timeout: ScopeTimeout) -> Self {
        let mut client = self.clone();
        client.scope.get_or_insert_with(|| LazyScope::new(timeout));
        client
    }

    /// Returns a handle for reads that the call of `self` awaits for at most `timeout`.
    pub(crate) fn enter_query_scope(&self, timeout: Duration) -> Self {
        self.leave_scope().enter_scope(ScopeTimeout::Query { timeout, parent: self.scope.clone() })
    }

    /// Returns a handle that may outlive the call of `self`.
    pub(crate) fn leave_scope(&self) -> Self {
        Self { scope: None, is_in_mutation: false, ..self.clone() }
    }

    /// Runs the operations of `call` in one scope, and to their end even if the returned future is dropped.
    pub(crate) fn run_call<F, C>(&self, call: C) -> impl Future<Output = F::Output> + use<F, C>
    where
        C: FnOnce(Self) -> F,
        F: Future<Output: Send> + Send + 'static,
    {
        spawn_inline(call(self.with_call_scope()))
    }

    /// Like [`Self::run_call`], in the scope of a mutation.
    pub(crate) fn run_mutation<F, C>(&self, call: C) -> impl Future<Output = F::Output> + use<F, C>
    where
        C: FnOnce(Self) -> F,
        F: Future<Output: Send> + Send + 'static,
    {
        spawn_inline(call(self.with_mutation_scope()))
    }

    pub(crate) fn open_watch_session(&self, events: EventSender) -> Self {
        let watch = Some(WatchSession { owner: self.session.id, events });
        let io_thread = Arc::clone(&self.session.io_thread);
        let paths = Arc::clone(&self.session.paths);
        Self { session: Session::open(io_thread, paths, watch), ..self.leave_scope() }
    }

    pub(crate) fn path_state(&self) -> &PathState {
        &self.session.paths
    }

    pub(crate) fn get_io_thread(&self) -> &IoThread {
        &self.session.io_thread
    }

    pub(crate) fn record_cache_hit(&self) {
        if let Some(scope) = &self.scope {
            scope.record_cache_hit();
        }
    }

    pub(crate) fn get_config(&self) -> &Config {
        &self.session.io_thread.config
    }

    pub(crate) fn get_stop_error(&self) -> Error {
        self.session.io_thread.get_stop_error()
    }

    pub(crate) fn call_io_thread<T>(
        &self,
        build_command: impl FnOnce(oneshot::Sender<T>) -> Command,
    ) -> impl Future<Output = Result<T>> {
        let (sender, receiver) = oneshot::channel();
        self.session.io_thread.send_command(self.session.id, build_command(sender));
        self.session.io_thread.receive_reply(receiver)
    }
}

/// Converts `time`, saturating outside the years 1678 to 2262.
pub fn to_file_time(time: SystemTime) -> FileTime {
    FileTime(match time.duration_since(UNIX_EPOCH) {
        Ok(elapsed) => elapsed.as_nanos().try_into().unwrap_or(i64::MAX),
        Err(error) => -error.duration().as_nanos().try_into().unwrap_or(i64::MAX),
    })
}

/// Cuts each oversized argument to one element above its limit. The request then fits in a frame,
/// and the server still returns the errno that the order of its checks demands.
fn truncate_arguments(call: &mut Call) {
    call.caller.groups.truncate(MAX_GROUP_COUNT + 1);
    match &mut call.operation {
        Operation::Import { entries, .. } => {
            entries.truncate(MAX_IMPORT_ENTRIES + 1);
            let inodes = entries.iter().filter_map(|entry| entry.inode.as_new());
            if inodes.map(|inode| inode.count_variable_bytes()).sum::<usize>() > MAX_IMPORT_BYTES {
                // Only the parents, the names and this sum decide between `EINVAL` and `E2BIG`.
                let mut padding = vec![0; MAX_IMPORT_BYTES + 1];
                for entry in entries {
                    if let flushline_protocol::ImportedInode::New(inode) = &mut entry.inode {
                        inode.xattrs.clear();
                        inode.symlink_target = std::mem::take(&mut padding).into();
                    }
                }
            }
        }
        Operation::CreateWithXattrs { xattrs, .. } => {
            let mut byte_count = 0;
            for (mut name, mut value) in std::mem::take(xattrs) {
                if byte_count <= MAX_XATTR_BYTES {
                    name.truncate(MAX_XATTR_NAME_BYTES + 1);
                    value.truncate(MAX_XATTR_BYTES + 1);
                    byte_count += name.len() + value.len();
                    xattrs.insert(name, value);
                }
            }
        }
        Operation::Symlink { target, .. } => target.truncate(MAX_SYMLINK_BYTES + 1),
        Operation::Getxattr { name, .. } | Operation::Removexattr { name, .. } => {
            name.truncate(MAX_XATTR_NAME_BYTES + 1);
        }
        Operation::Setxattr { name, value, .. } => {
            name.truncate(MAX_XATTR_NAME_BYTES + 1);
            value.truncate(MAX_XATTR_BYTES + 1);
        }
        _ => {}
    }
}
