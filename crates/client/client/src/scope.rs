//! Makes the operations of one call share its deadline and its dependencies.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use flushline_client_core::{CallScope, ClientCore, Failure};
use flushline_protocol::{ClientId, Timestamp};

use crate::Error;

/// The scope of a compound call. The I/O thread starts it with the first operation of the call or of one of
/// its queries, so the call must wait for nothing else before that.
pub(crate) struct LazyScope {
    timeout: ScopeTimeout,
    /// If the call began with a hit, its session had no provisional mutation then.
    has_cache_hit: AtomicBool,
    scope: OnceLock<CallScope>,
}

pub(crate) enum ScopeTimeout {
    /// Each operation has its own timeout.
    PerOperation,
    /// All operations end within the configured timeout.
    PerCall,
    /// The reads of a query end within `timeout`, and by the deadline of the call that waits for them.
    Query { timeout: Duration, parent: Option<Arc<LazyScope>> },
}

impl LazyScope {
    pub(crate) fn new(timeout: ScopeTimeout) -> Arc<Self> {
        Arc::new(Self { timeout, has_cache_hit: AtomicBool::new(false), scope: OnceLock::new() })
    }

    pub(crate) fn record_cache_hit(&self) {
        self.has_cache_hit.store(true, Ordering::Relaxed);
    }

    pub(crate) fn get_or_start<T>(
        &self,
        core: &mut ClientCore<T>,
        now: Timestamp,
        client: ClientId,
    ) -> &CallScope {
        self.scope.get_or_init(|| {
            let mut scope = match &self.timeout {
                ScopeTimeout::PerOperation => core.start_scope(now, client).without_deadline(),
                ScopeTimeout::PerCall => core.start_scope(now, client),
                ScopeTimeout::Query { timeout, parent } => {
                    let parent = parent.as_ref().map(|it| it.get_or_start(core, now, client));
                    core.start_query_scope(now, *timeout, parent)
                }
            };
            if self.has_cache_hit.load(Ordering::Relaxed) {
                scope = scope.without_dependencies();
            }
            scope
        })
    }
}

/// Converts the error of an operation that precedes the caller's mutation. After its timeout that mutation was
/// never sent, so the outcome is known, and no fsync would report it.
pub(crate) fn to_preparation_error(error: impl Into<Error>) -> Error {
    match error.into() {
        Error::Failed(Failure::TimedOut) => Error::Failed(Failure::Unavailable),
        error => error,
    }
}
