//! Lets other threads execute the reads of some batches while earlier batches execute.
//!
//! A task is a pure function of its batch and its snapshot, and every queued batch executes before any
//! other input. So the outputs do not depend on which thread runs a task, or when.

use std::collections::VecDeque;
use std::num::NonZeroU8;
use std::sync::{Arc, Mutex};

use flushline_protocol::cpu_cache::prefetch_for_write;
use flushline_protocol::{OperationKind, Timestamp};
use smallvec::SmallVec;

use crate::leader::{Snapshot, SnapshotResults};
use crate::{Attempt, Replica};

/// Bounds the work that a driver does not see when it limits the time of an iteration.
const MAX_QUEUED_REQUESTS: usize = 512;

/// A task of listings has this fraction of the requests of another task.
const LISTING_TASK_DIVISOR: usize = 4;
/// A task ends sooner than a thread would wake from a sleep. These attempts to take its lock last about 30 µs.
const MAX_SPIN_COUNT: usize = 1000;

/// With this many executed tasks, the core thread frees the garbage that the readers have left.
const MAX_EXECUTED_TASKS: usize = 64;

/// Gets each new task at once. It may run the task on another thread, or drop it.
pub type TaskSink = Box<dyn Fn(ReadTask) + Send>;

/// The reads of one batch of requests.
#[derive(Clone, Debug)]
pub struct ReadTask(Arc<Mutex<Batch>>);

struct Batch {
    attempts: Vec<Attempt>,
    /// Present until the task has run. The store must not be shared any longer than that.
    snapshot: Option<Arc<Snapshot>>,
    results: SnapshotResults,
    /// Executed tasks. Other threads have allocated most of their memory, which makes that slow to free.
    garbage: SmallVec<[ReadTask; 2]>,
}

impl ReadTask {
    /// Returns false, and does nothing, if another thread has begun the task.
    pub fn run(&self) -> bool {
        // The garbage is dropped after the lock is released.
        let result =
            self.0.try_lock().map(|mut it| (it.execute_reads(), std::mem::take(&mut it.garbage)));
        result.is_ok_and(|(has_run, _)| has_run)
    }

    /// Like [`Self::run`], and keeps the garbage.
    fn run_on_core_thread(&self) -> bool {
        self.0.try_lock().is_ok_and(|mut batch| batch.execute_reads())
    }

    /// The readers take the tasks from the front. Running one of `last_tasks` is better than a long wait.
    /// Moves the garbage that no reader has freed to `executed_tasks`, if that has room.
    fn execute_requests<'a>(
        &self,
        replica: &mut Replica,
        now: Timestamp,
        mut last_tasks: impl Iterator<Item = &'a Self>,
        executed_tasks: &mut Vec<Self>,
    ) {
        let mut guard = loop {
            let try_lock = |_| self.0.try_lock().inspect_err(|_| std::hint::spin_loop()).ok();
            if let Some(guard) = (0..MAX_SPIN_COUNT).find_map(try_lock) {
                break guard;
            } else if !last_tasks.any(Self::run_on_core_thread) {
                break self.0.lock().expect("a reader thread has panicked");
            }
        };
        let batch = &mut *guard;
        batch.execute_reads();
        let free_count = MAX_EXECUTED_TASKS.saturating_sub(executed_tasks.len());
        executed_tasks.extend(batch.garbage.drain(..).take(free_count));
        replica.handle_requests(now, &mut batch.attempts, &mut batch.results);
    }
}

impl Batch {
    /// Returns false if that has happened before.
    fn execute_reads(&mut self) -> bool {
        let Some(snapshot) = self.snapshot.take() else { return false };
        self.results = snapshot.execute_reads(&self.attempts);
        true
    }
}

impl std::fmt::Debug for Batch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} requests", self.attempts.len())
    }
}

#[derive(Default)]
pub(super) struct ReadQueue {
    /// Present while the driver has reader threads.
    pub batch_size: Option<NonZeroU8>,
    pub sink: Option<TaskSink>,
    /// Each with the number of its requests.
    tasks: VecDeque<(ReadTask, usize)>,
    request_count: usize,
    /// A listing takes as long as a batch of other reads, and the first of a snapshot far longer. So listings have
    /// their own tasks, whose results are needed last.
    listing_tasks: VecDeque<ReadTask>,
    /// Those that have no task yet.
    listings: Vec<Attempt>,
    /// Later tasks take them as their garbage.
    executed_tasks: Vec<ReadTask>,
    /// That of the last task.
    snapshot: Option<Arc<Snapshot>>,
}

impl ReadQueue {
    /// Takes `attempts`, unless `replica` does not serve.
    pub fn offer_batch(&mut self, replica: &mut Replica, attempts: &mut Vec<Attempt>) -> bool {
        if self.snapshot.is_none() {
            self.snapshot = replica.create_snapshot(false).map(Arc::new);
        }
        let (Some(batch_size), Some(_)) = (self.batch_size, &self.snapshot) else { return false };
        let is_listing =
            |it: &mut Attempt| it.request.call.operation.kind() == OperationKind::Readdir;
        self.listings.extend(attempts.extract_if(.., is_listing));
        if !attempts.is_empty() {
            let next_attempts = Vec::<Attempt>::with_capacity(batch_size.get().into());
            prefetch_for_write(
                next_attempts.as_ptr(),
                next_attempts.capacity() * size_of::<Attempt>(),
            );
            let attempts = std::mem::replace(attempts, next_attempts);
            self.request_count += attempts.len();
            let (request_count, task) = (attempts.len(), self.start_task(attempts));
            self.tasks.push_back((task, request_count));
        }
        self.offer_listings(replica, usize::from(batch_size.get()).div_ceil(LISTING_TASK_DIVISOR));
        true
    }

    /// Starts a task for every `task_size` listings.
    fn offer_listings(&mut self, replica: &mut Replica, task_size: usize) {
        while self.listings.len() >= task_size {
            if self.snapshot.as_ref().is_some_and(|snapshot| !snapshot.can_list)
                && let Some(snapshot) = replica.create_snapshot(true)
            {
                self.snapshot = Some(Arc::new(snapshot));
            }
            let attempts = Vec::from_iter(self.listings.drain(..task_size));
            let task = self.start_task(attempts);
            self.listing_tasks.push_back(task);
        }
    }

    fn start_task(&mut self, attempts: Vec<Attempt>) -> ReadTask {
        let (snapshot, results) = (self.snapshot.clone(), SnapshotResults::default());
        let garbage = std::iter::from_fn(|| self.executed_tasks.pop()).take(2).collect();
        let task = ReadTask(Arc::new(Mutex::new(Batch { attempts, snapshot, results, garbage })));
        self.sink.iter().for_each(|sink| sink(task.clone()));
        task
    }

    /// Requires that all batches have executed.
    pub fn set_batch_size(&mut self, batch_size: Option<NonZeroU8>) {
        (self.batch_size, self.executed_tasks) = (batch_size, Vec::new());
    }

    pub fn has_snapshot(&self) -> bool {
        self.snapshot.is_some()
    }

    pub fn execute_excess_batches(&mut self, replica: &mut Replica, now: Timestamp) {
        if self.request_count > MAX_QUEUED_REQUESTS {
            // The next tasks then start together, and need only one wakeup of the readers.
            self.execute_batches(replica, now, MAX_QUEUED_REQUESTS / 2);
        }
    }

    pub fn execute_all_batches(&mut self, replica: &mut Replica, now: Timestamp) {
        self.offer_listings(replica, self.listings.len().max(1));
        self.execute_batches(replica, now, 0);
        while let Some(task) = self.listing_tasks.pop_front() {
            task.execute_requests(
                replica,
                now,
                self.listing_tasks.iter().rev(),
                &mut self.executed_tasks,
            );
            self.executed_tasks.push(task);
        }
        self.snapshot = None;
    }

    fn execute_batches(
        &mut self,
        replica: &mut Replica,
        now: Timestamp,
        max_remaining_count: usize,
    ) {
        while let Some((task, request_count)) =
            self.tasks.pop_front_if(|_| self.request_count > max_remaining_count)
        {
            self.request_count -= request_count;
            task.execute_requests(
                replica,
                now,
                self.tasks.iter().rev().map(|(task, _)| task),
                &mut self.executed_tasks,
            );
            self.executed_tasks.push(task);
        }
    }
}
