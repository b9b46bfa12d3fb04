//! Runs a [`PathResolver`] on a [`Client`].

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard};

use flushline_client_core::{
    Config, Failure, PathCache, PathResolver, Progress, Resolution, Response, StepId,
};
use flushline_protocol::{InodeId, Name, Operation, PathCall, Success};
use futures_util::future::BoxFuture;

use crate::executor::spawn_inline;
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

/// The outer error means that the client has stopped.
type StepResult = Result<Result<Response, Failure>>;

/// A resolution in progress, from [`Client::traverse_names`].
pub struct PathSteps {
    client: Client,
    resolver: PathResolver,
    round: VecDeque<(StepId, BoxFuture<'static, StepResult>)>,
    resolution: Option<Resolution>,
    has_failed: bool,
}

impl PathSteps {
    fn new(client: Client, call: PathCall) -> Self {
        let (resolver, round) = (PathResolver::new(call), VecDeque::new());
        let mut steps = Self { client, resolver, round, resolution: None, has_failed: false };
        steps.poll_resolver();
        steps
    }

    /// Returns the result of the walk's next step, and waits for no later one. Returns `None` after the
    /// last step, and after an error.
    pub async fn receive_step(&mut self) -> Result<Option<Success>> {
        while self.resolution.is_none() && !self.has_failed {
            let (id, result) = self.receive_result().await?;
            // A step that fails because its inode was deleted makes the resolver start again.
            if self.resolver.accepted_steps().last().is_none_or(|last| *last == id) {
                self.has_failed = result.is_err();
                return Ok(Some(result?.success));
            }
        }
        Ok(None)
    }

    async fn receive_result(&mut self) -> Result<(StepId, Result<Response, Failure>)> {
        let (id, result) = self.round.front_mut().expect("a pending round lacks a result");
        let (id, result) = (*id, result.await.inspect_err(|_| self.has_failed = true)?);
        self.round.pop_front();
        self.resolver.handle_result(id, result.clone());
        self.poll_resolver();
        Ok((id, result))
    }

    fn poll_resolver(&mut self) {
        match self.client.path_state().poll_resolver(&mut self.resolver) {
            Progress::Round(requests) => {
                let start_step = |(id, operation)| (id, self.client.start_step(operation));
                self.round = requests.into_iter().map(start_step).collect();
            }
            Progress::Pending => {}
            Progress::Finished(resolution) => self.resolution = Some(resolution),
        }
    }
}

impl Client {
    /// Starts to resolve `names` from the directory `start`, for a caller that needs the result of each
    /// step, such as a filesystem driver. A final symlink is not followed.
    pub fn traverse_names(
        &self,
        start: InodeId,
        names: &[Name],
        needs_attributes: bool,
    ) -> PathSteps {
        let path = Vec::from_iter(names.iter().map(Name::as_bytes)).join(&b'/').into();
        let caller = self.caller().clone();
        let call = PathCall { caller, start, path, follows_final_symlink: false, needs_attributes };
        PathSteps::new(self.clone(), call)
    }

    /// Continues on the I/O thread, which saves two wakeups for each step.
    pub(crate) async fn resolve_call(&self, call: PathCall) -> Result<Resolution> {
        let mut steps = PathSteps::new(self.clone(), call);
        spawn_inline(async move {
            loop {
                if let Some(resolution) = steps.resolution.take() {
                    return Ok(resolution);
                }
                _ = steps.receive_result().await?;
            }
        })
        .await
    }

    fn start_step(&self, operation: Operation) -> BoxFuture<'static, StepResult> {
        let client = self.clone();
        Box::pin(spawn_inline(async move {
            let pending_count = &client.path_state().pending_step_count;
            pending_count.fetch_add(1, Ordering::Relaxed);
            let result = client.execute_step(operation).await;
            pending_count.fetch_sub(1, Ordering::Relaxed);
            result
        }))
    }

    async fn execute_step(&self, operation: Operation) -> StepResult {
        match self.execute(operation).await {
            Err(Error::Errno(errno)) => Ok(Err(errno.into())),
            Err(Error::Failed(failure)) => Ok(Err(failure)),
            result => result.map(Ok),
        }
    }
}
