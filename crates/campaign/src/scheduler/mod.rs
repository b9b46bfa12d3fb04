//! The fault scheduler.
#![allow(unused_variables)]

use flushline_history::HarnessEvent;
use flushline_protocol::{ReplicaId, ShardId, Timestamp};

use crate::{Action, ActionId, Campaign, Observation};

/// The replicas of each machine and of each failure domain.
#[derive(Clone, Debug, Default)]
pub struct Placement {
    pub machines: Vec<Vec<ReplicaId>>,
    pub domains: Vec<Vec<ReplicaId>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SchedulerOutput {
    /// Apply the action, and answer with [`Observation::ActionFinished`].
    Apply { id: ActionId, action: Action },
    /// Append the event to the harness's history stream.
    Record(HarnessEvent),
}

pub struct Scheduler {}

impl Scheduler {
    /// `now` is the start of the load.
    pub fn new(campaign: &Campaign, placement: Option<Placement>, now: Timestamp) -> Self {
        todo!()
    }
    pub fn handle_observation(&mut self, now: Timestamp, observation: Observation) {
        todo!()
    }
    /// Call after a batch of observations and at [`Self::next_deadline`].
    pub fn advance(&mut self, now: Timestamp) {
        todo!()
    }
    pub fn next_deadline(&self) -> Timestamp {
        todo!()
    }
    pub fn poll_output(&mut self) -> Option<SchedulerOutput> {
        todo!()
    }
    /// Whether a fault is waiting for statuses of `shard`. Other shards may be polled less often.
    pub fn is_faulted(&self, shard: ShardId) -> bool {
        todo!()
    }
    /// Whether all faults and phases have ended and every shard is healthy, or a shard failed.
    pub fn is_finished(&self) -> bool {
        todo!()
    }
}
