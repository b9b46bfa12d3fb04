//! Threads that execute the next reads and lookups of a core thread that is the bottleneck.
//!
//! The core thread runs any task that no thread has begun when it needs the result, so it never
//! waits for a thread to wake. A wakeup costs it as much as several requests, so it wakes only the
//! first thread, and each thread wakes the next.

use std::collections::VecDeque;
use std::num::NonZeroU8;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

use flushline_replica::{ReadTask, TaskSink};

/// A request of a mix with listings takes a reader about three times as long as the core thread.
const MAX_THREAD_COUNT: usize = 4;
/// One for the core thread, and one that the threads for I/O, the disk and merges share.
const RESERVED_CORE_COUNT: usize = 2;
/// Further tasks are left to the core thread.
const MAX_QUEUED_TASKS: usize = 64;
/// With more tasks than this, the running threads are probably busy with listings.
const MAX_WAITING_TASKS: usize = 2;
/// Enough to overlap CPU cache misses, and few enough that the first result is soon ready.
const BATCH_SIZE: u8 = 32;
/// A light load has no longer batches.
const FORCED_BATCH_SIZE: u8 = 2;

/// The threads end when this is dropped.
pub(crate) struct ReaderThreads {
    shared: Arc<Shared>,
    thread_count: usize,
    is_forced: bool,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    wakeup: Condvar,
}

#[derive(Default)]
struct Queue {
    tasks: VecDeque<ReadTask>,
    /// The threads that are running a task.
    busy_count: usize,
    sleeping_count: usize,
    /// Whether a sleeping thread has been notified.
    is_waking: bool,
    is_closed: bool,
    /// Whether a thread has run a task before the core thread did.
    has_served: bool,
}

impl Queue {
    fn is_awaiting_first_result(&self) -> bool {
        !self.has_served && (self.busy_count > 0 || !self.tasks.is_empty())
    }
}

impl ReaderThreads {
    /// Starts as many threads as the machine has cores and resources for. See
    /// [`ServerConfig::forces_threads`](crate::ServerConfig).
    pub fn start(is_forced: bool) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let spare_count =
            if is_forced { usize::MAX } else { core_count.saturating_sub(RESERVED_CORE_COUNT) };
        let mut threads = Self { shared: Arc::default(), thread_count: 0, is_forced };
        for _ in 0..spare_count.min(MAX_THREAD_COUNT) {
            let shared = Arc::clone(&threads.shared);
            match std::thread::Builder::new()
                .name("reader".into())
                .spawn(move || shared.serve_queue())
            {
                Ok(_) => threads.thread_count += 1,
                Err(error) => tracing::warn!(%error, "cannot start a reader thread"),
            }
        }
        threads
    }

    /// `None` without threads.
    pub fn batch_size(&self) -> Option<NonZeroU8> {
        NonZeroU8::new(if self.is_forced { FORCED_BATCH_SIZE } else { BATCH_SIZE })
            .filter(|_| self.thread_count > 0)
    }

    pub fn create_sink(&self) -> TaskSink {
        let (shared, is_forced) = (Arc::clone(&self.shared), self.is_forced);
        Box::new(move |task| {
            shared.offer_task(task);
            // On a busy machine, the core thread might otherwise run every task first.
            while is_forced && shared.lock_queue().is_awaiting_first_result() {
                std::thread::yield_now();
            }
        })
    }
}

impl Drop for ReaderThreads {
    fn drop(&mut self) {
        self.shared.lock_queue().is_closed = true;
        self.shared.wakeup.notify_all();
    }
}

impl Shared {
    fn lock_queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("no holder panics")
    }

    fn offer_task(&self, task: ReadTask) {
        let mut queue = self.lock_queue();
        // A thread that wakes, or ends its task, wakes another if tasks remain.
        let needs_wakeup = queue.sleeping_count > 0
            && !queue.is_waking
            && (queue.busy_count == 0 || queue.tasks.len() >= MAX_WAITING_TASKS);
        queue.is_waking |= needs_wakeup;
        if queue.tasks.len() < MAX_QUEUED_TASKS {
            queue.tasks.push_back(task);
        }
        drop(queue);
        if needs_wakeup {
            self.wakeup.notify_one();
        }
    }

    fn serve_queue(&self) {
        let mut queue = self.lock_queue();
        while !queue.is_closed {
            let Some(task) = queue.tasks.pop_front() else {
                queue.sleeping_count += 1;
                queue = self.wakeup.wait(queue).expect("no holder panics");
                (queue.sleeping_count, queue.is_waking) = (queue.sleeping_count - 1, false);
                continue;
            };
            queue.busy_count += 1;
            let needs_help = !queue.tasks.is_empty() && queue.sleeping_count > 0;
            queue.is_waking |= needs_help;
            drop(queue);
            if needs_help {
                self.wakeup.notify_one();
            }
            let has_served = task.run();
            drop(task);
            queue = self.lock_queue();
            queue.busy_count -= 1;
            if has_served && !std::mem::replace(&mut queue.has_served, true) {
                tracing::info!("a reader thread has executed its first batch");
            }
        }
    }
}
