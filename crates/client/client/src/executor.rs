//! Runs a chain of operations without a thread switch between them.

use std::cell::RefCell;
use std::collections::VecDeque;

use async_task::Runnable;
use tokio::sync::oneshot;

thread_local! {
    /// The tasks that were woken on this thread and have not run yet. `None` while it runs no woken task.
    static WOKEN_TASKS: RefCell<Option<VecDeque<Runnable>>> = const { RefCell::new(None) };
}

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
    let (runnable, task) = async_task::spawn(future, run_woken_task);
    task.detach();
    runnable.run();
}

/// A task that another woken task wakes runs after it, not inside it. Otherwise each handover of a
/// lock or a channel would add frames to the stack, for as many tasks as wait.
fn run_woken_task(runnable: Runnable) {
    /// Lets later tasks run even if one has panicked.
    struct QueueGuard;

    impl Drop for QueueGuard {
        fn drop(&mut self) {
            _ = WOKEN_TASKS.try_with(RefCell::take);
        }
    }

    let mut next = Some(runnable);
    // The queue is gone while the thread exits, when the destructor of a local may still wake a task.
    _ = WOKEN_TASKS.try_with(|tasks| match &mut *tasks.borrow_mut() {
        Some(queue) => queue.extend(next.take()),
        tasks => *tasks = Some(VecDeque::new()),
    });
    if next.is_none() {
        return;
    }
    let _guard = QueueGuard;
    while let Some(runnable) = next {
        runnable.run();
        next =
            WOKEN_TASKS.try_with(|tasks| tasks.borrow_mut().as_mut()?.pop_front()).ok().flatten();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::sync::Mutex;

    use super::*;

    /// CRASH-3.
    #[test]
    fn a_lock_passes_through_many_tasks_without_recursion() {
        const TASK_COUNT: u32 = 200_000;
        let counter = Arc::new(Mutex::new(0));
        let guard = counter.try_lock().unwrap();
        for counter in std::iter::repeat_n(counter.clone(), TASK_COUNT as usize) {
            spawn_detached(async move { *counter.lock().await += 1 });
        }
        drop(guard);
        assert_eq!(*counter.try_lock().unwrap(), TASK_COUNT);
    }
}
