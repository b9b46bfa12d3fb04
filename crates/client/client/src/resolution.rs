//! Runs a [`PathResolver`] on a [`Client`].

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard};

use flushline_client_core::{
    Config, Failure, PathCache, PathResolver, Progress, Resolution, Response,
};
use flushline_protocol::{
    Child, Durability, FileKind, InodeId, LogPosition, Operation, PathCall, Permissions, Success,
    Traversal,
};
use futures_util::stream::{FuturesUnordered, StreamExt};

use crate::executor::spawn_inline;
use crate::io_thread::Command;
use crate::provisional_directories::DirectoryKey;
use crate::{Client, Error, Result};

/// Predicted steps use at most 1/16 of the limit on pending operations, so that many concurrent
/// resolutions take more rounds instead of failing with [`Failure::QueueFull`].
const PREDICTION_LIMIT_DIVISOR: usize = 16;

/// What the resolutions of all sessions on one I/O thread share.
pub(crate) struct PathState {
    cache: Mutex<PathCache>,
    pending_step_count: AtomicUsize,
    max_predicted_steps: usize,
}

impl PathState {
    pub(crate) fn new(config: &Config) -> Self {
        Self {
            cache: Mutex::default(),
            pending_step_count: AtomicUsize::new(0),
            max_predicted_steps: config.max_pending_operations / PREDICTION_LIMIT_DIVISOR,
        }
    }

    pub(crate) fn lock_cache(&self) -> MutexGuard<'_, PathCache> {
        self.cache.lock().expect("no resolution panicked")
    }

    fn poll_resolver(&self, resolver: &mut PathResolver) -> Progress {
        let pending_count = self.pending_step_count.load(Ordering::Relaxed);
        let available_count = self.max_predicted_steps.saturating_sub(pending_count);
        resolver.poll_progress(&mut self.lock_cache(), available_count)
    }
}

impl Client {
    /// Continues on the I/O thread, which saves two wakeups for each round.
    pub(crate) async fn resolve_call(&self, call: PathCall) -> Result<Resolution> {
        let client = self.clone();
        spawn_inline(async move { client.run_resolver(PathResolver::new(call)).await }).await
    }

    async fn run_resolver(&self, mut resolver: PathResolver) -> Result<Resolution> {
        let state = self.path_state();
        let mut progress = state.poll_resolver(&mut resolver);
        loop {
            let requests = match progress {
                Progress::Round(requests) => requests,
                Progress::Finished(resolution) => return Ok(resolution),
                Progress::Pending => unreachable!("the round has ended"),
            };
            let step_count = requests.len();
            state.pending_step_count.fetch_add(step_count, Ordering::Relaxed);
            let execute = |(id, operation)| async move { (id, self.execute_step(operation).await) };
            let mut results = FuturesUnordered::from_iter(requests.into_iter().map(execute));
            progress = Progress::Pending;
            while matches!(progress, Progress::Pending) {
                let (id, result) = results.next().await.expect("a pending round lacks a result");
                resolver.handle_result(id, result?);
                progress = state.poll_resolver(&mut resolver);
            }
            state.pending_step_count.fetch_sub(step_count, Ordering::Relaxed);
        }
    }

    /// The outer error means that the client has stopped.
    async fn execute_step(&self, operation: Operation) -> Result<Result<Response, Failure>> {
        if let (Operation::Traverse { parent, name, .. }, Durability::Async) =
            (&operation, self.durability())
        {
            let (caller, parent, name) = (self.caller().clone(), *parent, name.clone());
            let key = DirectoryKey { caller, parent, name };
            let build_command = |sender| Command::FindProvisionalDirectory(key, sender);
            if let Some(id) = self.call_io_thread(build_command).await? {
                return Ok(Ok(build_provisional_traversal(parent, id)));
            }
        }
        match self.execute(operation).await {
            Err(Error::Errno(errno)) => Ok(Err(errno.into())),
            Err(Error::Failed(failure)) => Ok(Err(failure)),
            result => result.map(Ok),
        }
    }
}

/// The resolver does not read the permissions.
fn build_provisional_traversal(parent: InodeId, id: InodeId) -> Response {
    let kind = FileKind::Directory;
    let traversal = Traversal {
        permissions: Permissions { id: parent, kind, mode: 0, uid: 0, gid: 0 },
        child: Some(Child { id, kind }),
        attributes: None,
        is_unchanged: true,
    };
    let success = Success::Traversed(Box::new(traversal));
    Response { success, position: LogPosition::default(), is_saved: false }
}
