//! Lets the contending renames of one origin onto one name run one at a time, oldest first.
//!
//! Each success replaces the inode that all others have predicted. Concurrent attempts lock that inode and
//! the name in different orders, and abort each other at a rate that grows with their number.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flushline_protocol::{InodeId, Name, Operation, Timestamp};

use crate::leader::scheduler::tasks::TaskId;

/// This many renames onto one name start without waiting for each other.
const MAX_CONCURRENT_RENAMES: usize = 2;

/// If no running rename of a queue takes a step for this long, they may wait for a shard that the others do
/// not need. They then leave the queue, and twice as many start.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
struct RenameQueue {
    /// Empty only if `waiting` is too.
    running: BTreeSet<TaskId>,
    waiting: BTreeSet<TaskId>,
    stall_deadline: Timestamp,
}

impl RenameQueue {
    fn start_oldest(&mut self, count: usize, now: Timestamp) -> Vec<TaskId> {
        let started = Vec::from_iter(std::iter::from_fn(|| self.waiting.pop_first()).take(count));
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
    /// Returns whether `task` may start a transaction for `operation`. Otherwise it is queued.
    pub fn admit_task(&mut self, task: TaskId, operation: &Operation, now: Timestamp) -> bool {
        let Some(target) = find_replaced_name(operation) else { return true };
        let queue = self.0.entry(target).or_default();
        if queue.running.contains(&task) {
            queue.stall_deadline = now + STALL_TIMEOUT;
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
            queue.start_oldest(2 * stalled_count, now)
        }));
        self.0.retain(|_, queue| !queue.running.is_empty());
        started
    }
}
