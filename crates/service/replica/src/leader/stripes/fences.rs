//! Fences, behind which the transactions of all stripes of a directory end at the same time.
//!
//! Only a transaction that has no prepare waits at a fence. It holds no lock, so it cannot deadlock.
//!
//! Transactions that change all stripes run one at a time. A new fence admits the delayed ones, so that
//! their backlog drains without a snapshot or a rename between any two of them.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_protocol::{InodeId, Object, Proposal, SnapshotId, Timestamp};

use crate::leader::rules::striped_calls::{changes_all_stripes, find_time_change};
use crate::leader::scheduler::Scheduler;
use crate::leader::wait::{Stop, TaskId, TaskResult, Wait};

/// Fences admit delayed transactions for this long after a read. So readers cannot starve, and after an
/// outage they go first.
const ADMISSION_DURATION: Duration = Duration::from_millis(400);

struct Fence {
    /// The latest one that fences the directory.
    snapshot: SnapshotId,
    deadline: Timestamp,
    /// The task of the first drain. A transaction with a lower id was delayed by then.
    first_drain: TaskId,
    /// Fixed at its creation, because the reads of other directories must not postpone it.
    admission_end: Timestamp,
}

#[derive(Default)]
pub struct Fences {
    by_directory: BTreeMap<InodeId, Fence>,
    /// Set by the latest read of any stripe of this shard.
    admission_end: Timestamp,
}

impl Fences {
    pub fn record_read(&mut self, now: Timestamp) {
        self.admission_end = now + ADMISSION_DURATION;
    }

    pub fn add_fence(
        &mut self,
        directory: InodeId,
        snapshot: SnapshotId,
        drain: TaskId,
        deadline: Timestamp,
    ) {
        let admission_end = self.admission_end;
        let new_fence = Fence { snapshot, deadline, first_drain: drain, admission_end };
        let fence = self.by_directory.entry(directory).or_insert(new_fence);
        (fence.snapshot, fence.deadline) =
            (snapshot, deadline).max((fence.snapshot, fence.deadline));
    }

    /// Keeps the fence of a later snapshot.
    pub fn release_fence(
        &mut self,
        scheduler: &mut Scheduler,
        directory: InodeId,
        snapshot: SnapshotId,
    ) {
        if self.by_directory.get(&directory).is_some_and(|fence| fence.snapshot <= snapshot) {
            self.by_directory.remove(&directory);
            scheduler.wake_waiters(Wait::FenceRelease(directory));
        }
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        self.by_directory.values().map(|fence| fence.deadline).min()
    }

    pub fn release_expired(&mut self, scheduler: &mut Scheduler, now: Timestamp) {
        for (directory, _) in self.by_directory.extract_if(.., |_, fence| fence.deadline <= now) {
            scheduler.wake_waiters(Wait::FenceRelease(directory));
        }
    }

    /// The stripe that `proposal` changes may be on a later shard.
    pub fn wait_until_unfenced(
        &self,
        now: Timestamp,
        task_id: TaskId,
        proposal: &Proposal,
    ) -> TaskResult {
        // The shared locks of a time change block no snapshot.
        if self.by_directory.is_empty()
            || !proposal.prepares.is_empty()
            || find_time_change(&proposal.request).is_some()
        {
            return Ok(());
        }
        let is_admitted = |fence: &Fence| {
            task_id < fence.first_drain
                && now < fence.admission_end
                && changes_all_stripes(&proposal.locks)
        };
        proposal.locks.iter().try_for_each(|lock| match lock.object {
            Object::Contents(stripe)
                if !self.by_directory.get(&stripe.to_directory()).is_none_or(is_admitted) =>
            {
                Err(Stop::Wait(Wait::FenceRelease(stripe.to_directory())))
            }
            _ => Ok(()),
        })
    }
}
