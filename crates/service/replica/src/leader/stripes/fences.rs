//! Fences, behind which the transactions of all stripes of a directory end at the same time.
//!
//! Only a transaction that has no prepare waits at a fence. It holds no lock, so it cannot deadlock.

use std::collections::BTreeMap;

use flushline_protocol::{InodeId, Object, Proposal, SnapshotId, Timestamp};

use crate::leader::scheduler::Scheduler;
use crate::leader::scheduler::tasks::{Stop, TaskResult, Wait};

/// For each fenced directory, the latest snapshot that fences it and the deadline.
#[derive(Default)]
pub struct Fences(BTreeMap<InodeId, (SnapshotId, Timestamp)>);

impl Fences {
    pub fn add_fence(&mut self, directory: InodeId, snapshot: SnapshotId, deadline: Timestamp) {
        let fence = self.0.entry(directory).or_default();
        *fence = (snapshot, deadline).max(*fence);
    }

    /// Keeps the fence of a later snapshot.
    pub fn release_fence(
        &mut self,
        scheduler: &mut Scheduler,
        directory: InodeId,
        snapshot: SnapshotId,
    ) {
        if self.0.get(&directory).is_some_and(|(other, _)| *other <= snapshot) {
            self.0.remove(&directory);
            scheduler.wake_waiters(Wait::FenceRelease(directory));
        }
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        self.0.values().map(|(_, deadline)| *deadline).min()
    }

    pub fn release_expired(&mut self, scheduler: &mut Scheduler, now: Timestamp) {
        for (directory, _) in self.0.extract_if(.., |_, (_, deadline)| *deadline <= now) {
            scheduler.wake_waiters(Wait::FenceRelease(directory));
        }
    }

    /// The stripe that `proposal` changes may be on a later shard.
    pub fn wait_until_unfenced(&self, proposal: &Proposal) -> TaskResult {
        if self.0.is_empty() || !proposal.prepares.is_empty() {
            return Ok(());
        }
        proposal.locks.iter().try_for_each(|lock| match lock.object {
            Object::Contents(stripe) if self.0.contains_key(&stripe.to_directory()) => {
                Err(Stop::Wait(Wait::FenceRelease(stripe.to_directory())))
            }
            _ => Ok(()),
        })
    }
}
