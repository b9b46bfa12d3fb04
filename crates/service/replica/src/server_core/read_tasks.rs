//! Lets other threads execute the reads of some batches while earlier batches execute.
//!
//! A task is a pure function of its batch and its snapshot, and every queued batch executes before any
//! other input. So the outputs do not depend on which thread runs a task, or when.

use std::collections::VecDeque;
use std::num::NonZeroU8;
use std::sync::{Arc, Mutex};

use flushline_protocol::{OperationKind, Timestamp};

use super::iteration_budget::estimate_cost;
use crate::leader::{Snapshot, SnapshotResults};
use crate::{Attempt, Replica};

/// Bounds the work that a driver does not see when it limits the time of an iteration.
const MAX_QUEUED_COST: usize = 1024;

/// The reads of one batch of requests.
#[derive(Clone, Debug)]
pub struct ReadTask(Arc<Mutex<Batch>>);

struct Batch {
    attempts: Vec<Attempt>,
    /// Present until the task has run. The store must not be shared any longer than that.
    snapshot: Option<Arc<Snapshot>>,
    results: SnapshotResults,
}

impl ReadTask {
    /// Returns false, and does nothing, if another thread has begun the task.
    pub fn run(&self) -> bool {
        self.0.try_lock().is_ok_and(|mut batch| batch.execute_reads())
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
    /// Each with the cost of its requests.
    tasks: VecDeque<(ReadTask, usize)>,
    total_cost: usize,
    /// That of the last of `tasks`.
    snapshot: Option<Arc<Snapshot>>,
}

impl ReadQueue {
    /// Takes `attempts`, unless `replica` does not serve.
    pub fn offer_batch(
        &mut self,
        replica: &mut Replica,
        attempts: &mut Vec<Attempt>,
    ) -> Option<ReadTask> {
        let has_listing =
            attempts.iter().any(|it| it.request.call.operation.kind() == OperationKind::Readdir);
        if self.snapshot.as_ref().is_none_or(|snapshot| has_listing && !snapshot.can_list) {
            self.snapshot = Some(Arc::new(replica.create_snapshot(has_listing)?));
        }
        let cost = attempts.iter().map(|it| estimate_cost(&it.request.call.operation)).sum();
        self.total_cost += cost;
        let task = ReadTask(Arc::new(Mutex::new(Batch {
            attempts: std::mem::replace(attempts, Vec::with_capacity(attempts.len())),
            snapshot: self.snapshot.clone(),
            results: SnapshotResults::default(),
        })));
        self.tasks.push_back((task.clone(), cost));
        Some(task)
    }

    pub fn execute_excess_batches(&mut self, replica: &mut Replica, now: Timestamp) {
        self.execute_batches(replica, now, MAX_QUEUED_COST);
    }

    pub fn execute_all_batches(&mut self, replica: &mut Replica, now: Timestamp) {
        self.execute_batches(replica, now, 0);
        self.snapshot = None;
    }

    fn execute_batches(
        &mut self,
        replica: &mut Replica,
        now: Timestamp,
        max_remaining_cost: usize,
    ) {
        while let Some((ReadTask(batch), cost)) =
            self.tasks.pop_front_if(|_| self.total_cost > max_remaining_cost)
        {
            self.total_cost -= cost;
            // The readers take the tasks from the front. Running one from the back is better than waiting.
            let mut later_tasks = self.tasks.iter().rev();
            let mut guard = loop {
                if let Ok(guard) = batch.try_lock() {
                    break guard;
                } else if !later_tasks.any(|(task, _)| task.run()) {
                    break batch.lock().expect("a reader thread has panicked");
                }
            };
            let batch = &mut *guard;
            batch.execute_reads();
            replica.handle_requests(now, &mut batch.attempts, &mut batch.results);
        }
    }
}
