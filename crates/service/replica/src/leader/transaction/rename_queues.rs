//! Lets the contending renames of one origin onto one name run one at a time, oldest first.
//!
//! Each success replaces the inode that all others have predicted. Concurrent attempts lock that inode and
//! the name in different orders, and abort each other at a rate that grows with their number. Only a rename
//! that is predicted to have effects enters a queue, so its first fetches and a failure occupy none.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flushline_protocol::{InodeId, Name, Operation, Timestamp};

use crate::leader::scheduler::tasks::TaskId;

/// This many renames onto one name start without waiting for each other.
const MAX_CONCURRENT_RENAMES: usize = 2;

/// If no running rename of a queue takes a step for this long, they may wait for a shard that the others do
/// not need. They then leave the queue, and twice as many start as after the previous stall.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// A predicted failure makes this many waiting renames predict again, because they may now fail too. A
/// backlog of failures thus drains in logarithmic time, with a linear number of fetches.
const RECHECKS_PER_FAILURE: usize = 2;

#[derive(Default)]
struct RenameQueue {
    /// Empty only if `waiting` is too.
    running: BTreeSet<TaskId>,
    waiting: BTreeSet<TaskId>,
    stall_deadline: Timestamp,
    /// How many tasks the previous stall started, including those that have ended since.
    stall_batch_size: usize,
}

impl RenameQueue {
    fn pop_oldest(&mut self, count: usize) -> Vec<TaskId> {
        Vec::from_iter(std::iter::from_fn(|| self.waiting.pop_first()).take(count))
    }

    fn start_oldest(&mut self, count: usize, now: Timestamp) -> Vec<TaskId> {
        let started = self.pop_oldest(count);
        self.running.extend(&started);
        self.stall_deadline = now + STALL_TIMEOUT;
        started
    }
}

/// By the directory and the name of the target.
#[derive(Default)]
pub struct RenameQueues(BTreeMap<(InodeId, Name), RenameQueue>);

fn find_replaced_name(operation: &Operation) -> Option<(InodeId, Name)> {
    let Operation::Rename { new_parent, new_name, no_replace: false, .. } = operation else {
        return None;
    };
    Some((*new_parent, new_name.clone()))
}

impl RenameQueues {
    fn find_queue(&mut self, operation: &Operation) -> Option<&mut RenameQueue> {
        self.0.get_mut(&find_replaced_name(operation)?)
    }

    /// Returns false if `task` is waiting. If it is running, postpones the stall of its queue.
    pub fn admit_step(&mut self, task: TaskId, operation: &Operation, now: Timestamp) -> bool {
        let Some(queue) = self.find_queue(operation) else { return true };
        if queue.running.contains(&task) {
            queue.stall_deadline = now + STALL_TIMEOUT;
        }
        !queue.waiting.contains(&task)
    }

    /// Returns the tasks to wake, now that `task` of `operation` is predicted to have no effects.
    pub fn bypass_queue(
        &mut self,
        task: TaskId,
        operation: &Operation,
        now: Timestamp,
    ) -> Vec<TaskId> {
        let mut woken = Vec::from_iter(self.remove_task(task, operation, now));
        if let Some(queue) = self.find_queue(operation) {
            woken.extend(queue.pop_oldest(RECHECKS_PER_FAILURE));
        }
        woken
    }

    /// Returns whether `task` may start a transaction for `operation`. Otherwise it is queued.
    pub fn admit_task(&mut self, task: TaskId, operation: &Operation, now: Timestamp) -> bool {
        let Some(target) = find_replaced_name(operation) else { return true };
        let queue = self.0.entry(target).or_default();
        if queue.running.contains(&task) {
            return true;
        }
        let has_room = queue.waiting.is_empty() && queue.running.len() < MAX_CONCURRENT_RENAMES;
        queue.waiting.insert(task);
        if has_room {
            queue.start_oldest(1, now);
        }
        has_room
    }

    /// Returns the task to wake, now that `task` of `operation` has ended.
    pub fn remove_task(
        &mut self,
        task: TaskId,
        operation: &Operation,
        now: Timestamp,
    ) -> Option<TaskId> {
        let target = find_replaced_name(operation)?;
        let queue = self.0.get_mut(&target)?;
        queue.waiting.remove(&task);
        queue.running.remove(&task);
        if !queue.running.is_empty() {
            return None;
        }
        let next = queue.start_oldest(1, now).pop();
        if next.is_none() {
            self.0.remove(&target);
        }
        next
    }

    /// Returns the tasks to wake, because their queue has stalled.
    pub fn replace_stalled(&mut self, now: Timestamp) -> Vec<TaskId> {
        let stalled = self.0.values_mut().filter(|queue| now >= queue.stall_deadline);
        let started = Vec::from_iter(stalled.flat_map(|queue| {
            let stalled_count = std::mem::take(&mut queue.running).len();
            let started = queue.start_oldest(2 * stalled_count.max(queue.stall_batch_size), now);
            queue.stall_batch_size = started.len();
            started
        }));
        self.0.retain(|_, queue| !queue.running.is_empty());
        started
    }
}
