//! Runs a chain of operations without a thread switch between them.

use tokio::sync::oneshot;

/// Like [`spawn_detached`], with a result.
///
/// It runs to its end even if the returned future is dropped.
pub(crate) fn spawn_inline<F>(future: F) -> impl Future<Output = F::Output>
where
    F: Future<Output: Send> + Send + 'static,
{
    let (sender, receiver) = oneshot::channel();
    spawn_detached(async move { drop(sender.send(future.await)) });
    async { receiver.await.expect("the task runs to its end unless it panics") }
}

/// Polls `future` now, and afterwards on whichever thread wakes it, which for client operations is
/// the I/O thread. `future` must never block.
pub fn spawn_detached(future: impl Future<Output: Send> + Send + 'static) {
    // A tokio task that is out of budget would make `future` wake itself, and so recurse.
    let future = tokio::task::unconstrained(future);
    let (runnable, task) = async_task::spawn(future, |runnable: async_task::Runnable| {
        runnable.run();
    });
    task.detach();
    runnable.run();
}
