//! Chooses the thread for a call that can block, so that a stalled data directory stops no other request.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use tokio::sync::Semaphore;

use super::DataFile;
use super::object::{FilesystemKind, ObjectStatus};
use crate::state::MountState;

/// Each kind of call has a share of the runtime's 512 blocking threads, because a discard of pages waits for
/// reads and writes.
static OBJECT_CALL_SLOTS: Semaphore = Semaphore::const_new(256);
static DISCARD_SLOTS: Semaphore = Semaphore::const_new(128);
static INSPECTION_SLOTS: Semaphore = Semaphore::const_new(64);

/// For the collector, which makes one call at a time. It must be called within the runtime.
pub(super) async fn run_blocking<T: Send + 'static>(
    call: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(call).await?
}

impl MountState {
    async fn run_in_slot<T: Send + 'static>(
        &self,
        slots: &'static Semaphore,
        call: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<T> {
        let slot = slots.acquire().await.map_err(io::Error::other)?;
        let task = self.get_runtime().spawn_blocking(move || {
            let _slot = slot;
            call()
        });
        Ok(task.await?)
    }

    /// Runs `call`, which may wait for the data directory, outside the threads that serve other requests.
    pub(super) async fn run_blocking<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.run_in_slot(&OBJECT_CALL_SLOTS, call).await?
    }

    /// Like [`Self::run_blocking`], for a `call` that is usually shorter than a change of the thread.
    pub(super) async fn run_short_call<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        if let Some(_guard) = self.get_receivers().try_begin_blocking() {
            return call();
        }
        self.run_blocking(call).await
    }

    /// Runs `call`, which a caller of the mount can block without a limit. Returns `None` after `timeout`.
    pub(super) async fn run_inspection<T: Send + 'static>(
        &self,
        timeout: Duration,
        call: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        self.run_with_timeout(timeout, self.run_in_slot(&INSPECTION_SLOTS, call)).await?.ok()
    }

    /// Unlike Tokio's timeout, it works outside the runtime, and sets no timer if `future` is ready at once.
    pub(super) async fn run_with_timeout<T>(
        &self,
        timeout: Duration,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        tokio::select! {
            biased;
            value = future => Some(value),
            () = async { self.sleep_for(timeout).await } => None,
        }
    }

    /// Returns `None` if `file` has no object.
    pub(super) async fn measure_object(
        &self,
        file: &Arc<DataFile>,
    ) -> io::Result<Option<ObjectStatus>> {
        if file.directory.kind == FilesystemKind::Local && file.get_open_object().is_some() {
            return file.measure_object();
        }
        let file = Arc::clone(file);
        self.run_blocking(move || file.measure_object()).await
    }

    /// Returns the total and the available bytes of the data directory.
    pub async fn read_data_usage(&self) -> Option<[u64; 2]> {
        let directory = Arc::clone(self.get_data_directory()?);
        self.run_blocking(move || directory.read_usage()).await.ok()
    }

    /// Makes the kernel write back and discard the cached pages of `node` from `offset` on.
    pub(super) async fn evict_pages(&self, node: INodeNo, offset: u64) -> io::Result<()> {
        let state = self.clone();
        self.run_in_slot(&DISCARD_SLOTS, move || state.discard_pages(node, offset)).await
    }
}
