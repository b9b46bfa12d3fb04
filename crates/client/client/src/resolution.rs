//! Runs a [`PathResolver`] on a [`Client`].

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard};

use flushline_client_core::{
    Config, Failure, PathCache, PathResolver, Progress, Resolution, Response,
};
use flushline_protocol::{Operation, PathCall};
use futures_util::future::BoxFuture;

use crate::executor::spawn_inline;
use crate::{Client, Error, Result};

/// Predicted steps use at most 1/16 of the limit on pending operations, so that many concurrent
/// resolutions take more rounds instead of failing with [`Failure::QueueFull`].
const PREDICTION_LIMIT_DIVISOR: usize = 16;

/// What the resolutions of all sessions on one I/O thread share.
pub(crate) struct PathState {
    cache: Mutex<PathCache>,
    pub(crate) default_stripes: crate::default_stripes::DefaultStripes,
    pending_step_count: AtomicUsize,
    max_predicted_steps: usize,
}

impl PathState {
    pub(crate) fn new(config: &Config) -> Self {
        Self {
            cache: Mutex::default(),
            default_stripes: Default::default(),
            pending_step_count: AtomicUsize::new(0),
            max_predicted_steps: config.max_pending_operations / PREDICTION_LIMIT_DIVISOR,
        }
    }

    pub(crate) fn lock_cache(&self) -> MutexGuard<'_, PathCache> {
        self.cache.lock().expect("no resolution panicked")
    }

    fn poll_resolver(&self, resolver: &mut PathResolver, client: &Client) -> Progress {
        let pending_count = self.pending_step_count.load(Ordering::Relaxed);
        let available_count = self.max_predicted_steps.saturating_sub(pending_count);
        resolver.poll_progress_cached(&mut self.lock_cache(), available_count, |_, operation| {
            Some(client.read_cache(&client.build_call(operation))?.map_err(Failure::from))
        })
    }
}

/// The outer error means that the client has stopped.
type StepResult = Result<Result<Response, Failure>>;

impl Client {
    /// Continues on the I/O thread, which saves two wakeups for each step.
    pub(crate) async fn resolve_call(&self, call: PathCall) -> Result<Resolution> {
        let mut resolver = PathResolver::new(call);
        self.run_call(|client| async move {
            let mut round = VecDeque::new();
            loop {
                match client.path_state().poll_resolver(&mut resolver, &client) {
                    Progress::Round(requests) => {
                        let start_step = |(id, operation)| (id, client.start_step(operation));
                        round = requests.into_iter().map(start_step).collect();
                    }
                    Progress::Pending => {}
                    Progress::Finished(resolution) => return Ok(resolution),
                }
                let (id, result) = round.pop_front().expect("a pending round lacks a result");
                resolver.handle_result(id, result.await?);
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
        // A cached result could not show that a predicted step held after the earlier ones.
        match self.submit_call(self.build_call(operation)).await {
            Err(Error::Errno(errno)) => Ok(Err(errno.into())),
            Err(Error::Failed(failure)) => Ok(Err(failure)),
            result => result.map(Ok),
        }
    }
}
