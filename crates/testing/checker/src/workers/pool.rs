//! A thread pool for a pipeline that shares its cores with the service under test.
//!
//! It differs from `rayon` in two ways, which `journal/checker-under-faults.md` explains. An idle thread
//! sleeps at once instead of spinning. A thread that waits for a loop runs no other work, so a long task
//! of one stage cannot delay a short round of another.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::{Condvar, Mutex};

type Body<'a> = &'a (dyn Fn(usize) + Sync);

/// The iterations of one call of [`Pool::run_loop`].
struct Loop {
    /// Valid only between claiming an index and counting it in `Outcome::finished_count`.
    body: *const (dyn Fn(usize) + Sync),
    count: usize,
    next_index: AtomicUsize,
    outcome: Mutex<Outcome>,
    has_finished: Condvar,
}

// SAFETY: `body` points to a `Sync` closure, and all other fields are `Send` and `Sync`.
#[expect(unsafe_code, reason = "the threads of the pool borrow from the caller's stack")]
unsafe impl Send for Loop {}
// SAFETY: As for `Send`.
#[expect(unsafe_code, reason = "the threads of the pool borrow from the caller's stack")]
unsafe impl Sync for Loop {}

#[derive(Default)]
struct Outcome {
    finished_count: usize,
    panic: Option<Box<dyn Any + Send>>,
}

impl Loop {
    fn count_unclaimed(&self) -> usize {
        self.count.saturating_sub(self.next_index.load(Ordering::Relaxed))
    }

    /// Returns once every index is claimed.
    #[expect(unsafe_code, reason = "the threads of the pool borrow from the caller's stack")]
    fn run_iterations(&self) {
        let (mut finished_count, mut panic) = (0, None);
        while let index = self.next_index.fetch_add(1, Ordering::Relaxed)
            && index < self.count
        {
            // SAFETY: `run_loop` borrows the closure until this iteration has been counted below.
            let body = unsafe { &*self.body };
            panic = panic.or(catch_unwind(AssertUnwindSafe(|| body(index))).err());
            finished_count += 1;
        }
        let mut outcome = self.outcome.lock();
        outcome.finished_count += finished_count;
        outcome.panic = outcome.panic.take().or(panic);
        if outcome.finished_count == self.count {
            self.has_finished.notify_one();
        }
    }
}

#[derive(Default)]
struct Queue {
    /// A thread joins the latest one, which is the most deeply nested.
    loops: Vec<Arc<Loop>>,
    tasks: Vec<Box<dyn FnOnce() + Send>>,
    is_closed: bool,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    has_work: Condvar,
}

impl Shared {
    fn run_thread(&self) {
        let mut queue = self.queue.lock();
        loop {
            queue.loops.retain(|it| it.count_unclaimed() > 0);
            let task = queue.tasks.pop();
            let joined = queue.loops.last().filter(|_| task.is_none()).cloned();
            if task.is_none() && joined.is_none() {
                if queue.is_closed {
                    return;
                }
                self.has_work.wait(&mut queue);
                continue;
            }
            // Each thread wakes the next ones, so a loop of short iterations ends before many have woken.
            let unclaimed_count: usize = queue.loops.iter().map(|it| it.count_unclaimed()).sum();
            let wake_count =
                (unclaimed_count + queue.tasks.len()).saturating_sub(joined.iter().len());
            drop(queue);
            (0..wake_count.min(2)).for_each(|_| _ = self.has_work.notify_one());
            // The stage that waits for a task reports its panic.
            task.into_iter().for_each(|task| _ = catch_unwind(AssertUnwindSafe(task)));
            joined.into_iter().for_each(|it| it.run_iterations());
            queue = self.queue.lock();
        }
    }
}

/// Its threads inherit the scheduling policy of the thread that creates it. They finish the queued tasks
/// after it is dropped.
pub(super) struct Pool(Arc<Shared>);

impl Pool {
    pub fn new(thread_count: usize) -> std::io::Result<Self> {
        let pool = Self(Arc::default());
        for index in 0..thread_count {
            let (shared, name) = (pool.0.clone(), format!("checker-{index}"));
            std::thread::Builder::new().name(name).spawn(move || shared.run_thread())?;
        }
        Ok(pool)
    }

    pub fn spawn_task(&self, task: impl FnOnce() + Send + 'static) {
        self.0.queue.lock().tasks.push(Box::new(task));
        self.0.has_work.notify_one();
    }

    /// Calls `body` once for each index below `count`, on the calling thread and on idle threads.
    #[expect(unsafe_code, reason = "the threads of the pool borrow from the caller's stack")]
    pub fn run_loop(&self, count: usize, body: Body) {
        // SAFETY: This changes only the lifetime. Nothing below unwinds or returns before all `count`
        // iterations have finished, and no thread dereferences the pointer after that.
        let body = unsafe { std::mem::transmute::<Body, Body<'static>>(body) };
        let (next_index, outcome, has_finished) = Default::default();
        let shared = Arc::new(Loop { body, count, next_index, outcome, has_finished });
        self.0.queue.lock().loops.push(shared.clone());
        self.0.has_work.notify_one();
        shared.run_iterations();
        let mut outcome = shared.outcome.lock();
        shared.has_finished.wait_while(&mut outcome, |outcome| outcome.finished_count < count);
        if let Some(panic) = outcome.panic.take() {
            resume_unwind(panic);
        }
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.0.queue.lock().is_closed = true;
        self.0.has_work.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn nested_loops_run_each_iteration_once() {
        let (pool, counts) = (Pool::new(3).unwrap(), [const { AtomicUsize::new(0) }; 40 * 50]);
        pool.run_loop(40, &|outer| {
            pool.run_loop(50, &|inner| {
                _ = counts[outer * 50 + inner].fetch_add(1, Ordering::Relaxed)
            });
        });
        assert!(counts.iter().all(|count| count.load(Ordering::Relaxed) == 1));
    }

    #[test]
    fn loop_uses_every_thread() {
        let (pool, barrier) = (Pool::new(7).unwrap(), Barrier::new(8));
        for _ in 0..100 {
            pool.run_loop(8, &|_| _ = barrier.wait());
        }
    }

    #[test]
    fn panic_reaches_the_caller_after_all_iterations() {
        let (pool, count) = (Pool::new(2).unwrap(), AtomicUsize::new(0));
        let body = |index| {
            count.fetch_add(1, Ordering::Relaxed);
            assert_ne!(index, 3);
        };
        assert!(catch_unwind(AssertUnwindSafe(|| pool.run_loop(20, &body))).is_err());
        assert_eq!(count.into_inner(), 20);
    }
}
