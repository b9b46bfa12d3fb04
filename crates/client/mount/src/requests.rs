//! Runs FUSE requests as tasks, and abandons those whose caller is being killed.
//!
//! Other signals interrupt nothing, as on a local filesystem. A mutation cannot be recalled, so
//! `EINTR` would tell a surviving caller that a call failed which may yet take effect.

use std::cell::Cell;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use flushline_client::{Errno, Error, spawn_detached};
use fuser::{
    ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyLseek,
    ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr, Request, RequestId,
};
use futures_util::future::{AbortHandle, Aborted, abortable};

use crate::callers::RequestCaller;
use crate::callers::threads::ThreadId;
use crate::internal::move_locks::HeldLock;
use crate::state::{MountState, Tables};

/// The kernel reports only the first signal of a request, so a later fatal one is found by polling.
const SIGNAL_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A reply wakes its caller, which takes longer than the rest of a request. With more pending requests
/// than this, the client's I/O thread leaves that to the runtime's threads.
const MAX_PENDING_FOR_INLINE_REPLY: usize = 8;

tokio::task_local! {
    /// The job of the FUSE request that the task serves.
    pub(crate) static REQUEST_JOB: flushline_client::JobTag;
    pub(crate) static REQUEST_CALLER: RequestCaller;
}

thread_local! {
    static IS_RECEIVING_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// Keeps the present [`REQUEST_CALLER`] for `future`, which will run in another task.
pub(crate) fn inherit_caller<F: Future>(future: F) -> impl Future<Output = F::Output> {
    let caller = REQUEST_CALLER.try_get();
    async move {
        match caller {
            Ok(caller) => REQUEST_CALLER.scope(caller, future).await,
            Err(_) => future.await,
        }
    }
}

/// Whether the current thread is one of those that read requests from the kernel.
pub(crate) fn is_receiving_thread() -> bool {
    IS_RECEIVING_THREAD.get()
}

#[derive(Clone)]
pub(crate) struct PendingRequest {
    pub thread: ThreadId,
    /// Its strong reference is dropped after the reply.
    pub reply_token: Weak<()>,
    pub start_time: Instant,
    /// Whether it has begun to wait for an internal call.
    pub waits_for_kernel: bool,
    pub held_lock: Option<HeldLock>,
    /// Whether a lookup has waited for `held_lock` until its timeout.
    pub has_outlasted_lookup: bool,
    task: AbortHandle,
}

/// What a request names, which decides the meaning of `ENOENT`.
#[derive(Clone, Copy)]
pub(crate) enum Target {
    Name,
    /// The inode's state is unknown or not what the kernel assumed. `ESTALE` makes the kernel resolve the
    /// path again, so that a name that a rename replaced never appears to be missing.
    Inode,
}

pub(crate) trait Reply: Send + 'static {
    fn send_error(self, errno: fuser::Errno);
}

macro_rules! implement_reply {
    ($($reply:ty),*) => {$(
        impl Reply for $reply {
            fn send_error(self, errno: fuser::Errno) {
                self.error(errno);
            }
        }
    )*};
}
implement_reply!(
    ReplyAttr,
    ReplyCreate,
    ReplyData,
    ReplyDirectory,
    ReplyEmpty,
    ReplyEntry,
    ReplyLseek,
    ReplyOpen,
    ReplyStatfs,
    ReplyWrite,
    ReplyXattr
);

impl Tables {
    fn insert_request(&mut self, id: RequestId, request: PendingRequest) {
        self.internal_threads
            .entry(request.thread)
            .and_modify(|thread| thread.last_reply_time = None);
        self.requests.insert(id, request);
    }

    /// Returns the number of requests that are still pending.
    fn remove_request(&mut self, id: RequestId) -> usize {
        if let Some(request) = self.requests.remove(&id)
            && let Some(thread) = self.internal_threads.get_mut(&request.thread)
        {
            thread.last_reply_time = Some(Instant::now());
        }
        self.requests.len()
    }
}

impl MountState {
    pub fn spawn_request<R: Reply, T: Send + 'static>(
        &self,
        request: &Request,
        target: Target,
        reply: R,
        operation: impl Future<Output = Result<T, Error>> + Send + 'static,
        send_value: impl FnOnce(R, T) + Send + 'static,
    ) {
        let (state, id) = (self.clone(), request.request_id());
        // Each wrapper would otherwise copy several kilobytes, and the task would hold them twice.
        let (operation, task) = abortable(REQUEST_JOB.scope(
            self.find_job(request),
            REQUEST_CALLER.scope(self.find_effective_caller(request), Box::pin(operation)),
        ));
        let token = Arc::new(());
        let reply_token = Arc::downgrade(&token);
        self.lock_tables().insert_request(
            id,
            PendingRequest {
                thread: request.into(),
                reply_token,
                start_time: Instant::now(),
                waits_for_kernel: false,
                held_lock: None,
                has_outlasted_lookup: false,
                task,
            },
        );
        IS_RECEIVING_THREAD.set(true);
        spawn_detached(async move {
            let result = operation.await;
            let pending_count = state.lock_tables().remove_request(id);
            let send_reply = {
                let state = state.clone();
                move || {
                    match (result, target) {
                        (Ok(Ok(value)), _) => send_value(reply, value),
                        (Ok(Err(Error::Errno(Errno::ENOENT))), Target::Inode) => {
                            reply.send_error(fuser::Errno::ESTALE)
                        }
                        (Ok(Err(error)), _) => reply.send_error(state.handle_error(&error)),
                        (Err(Aborted), _) => reply.send_error(fuser::Errno::EINTR),
                    }
                    drop(token);
                }
            };
            if pending_count <= MAX_PENDING_FOR_INLINE_REPLY || is_receiving_thread() {
                send_reply();
            } else {
                state.get_runtime().spawn(async { send_reply() });
            }
        });
    }

    pub fn get_request_thread(&self, id: RequestId) -> ThreadId {
        self.lock_tables().requests.get(&id).map_or(ThreadId::UNKNOWN, |request| request.thread)
    }

    /// Waits until the request `id` ends, or aborts it once its caller has a fatal signal.
    pub async fn abort_on_fatal_signal(self, id: RequestId) {
        let get_request = || self.lock_tables().requests.get(&id).cloned();
        while let Some(PendingRequest { thread, task, .. }) = get_request() {
            if thread.read_status().is_ok_and(|status| status.has_fatal_signal()) {
                self.abandon_object_change(id);
                return task.abort();
            }
            tokio::time::sleep(SIGNAL_POLL_INTERVAL).await;
        }
    }
}
