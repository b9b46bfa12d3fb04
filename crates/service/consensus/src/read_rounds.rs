//! Batched ReadIndex: confirms that this replica still led after a read arrived.
//!
//! Every append carries a round number, which the follower echoes without waiting for its disk. A
//! round goes only to the followers that answered first last time, and as few as complete a quorum.
//! The next starts when it is confirmed, so batches grow with the load. A heartbeat is a round that
//! goes to all followers, and so is the fallback for a round that stays unconfirmed.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_protocol::{Configuration, ReadRound, ReplicaIndex, Timestamp};

use crate::NodeConfig;

pub struct ReadRounds {
    own_index: ReplicaIndex,
    fallback_timeout: Duration,
    requested: ReadRound,
    started: ReadRound,
    confirmed: ReadRound,
    /// `None` once the fallback for the round in flight was sent.
    fallback_deadline: Option<Timestamp>,
    followers: BTreeMap<ReplicaIndex, FollowerRounds>,
}

#[derive(Clone, Copy, Default)]
struct FollowerRounds {
    assigned: ReadRound,
    confirmed: ReadRound,
    is_preferred: bool,
}

impl ReadRounds {
    pub fn new(config: &NodeConfig) -> Self {
        Self {
            own_index: config.index,
            fallback_timeout: config.timeouts.read_fallback,
            requested: ReadRound(0),
            started: ReadRound(0),
            confirmed: ReadRound(0),
            fallback_deadline: None,
            followers: BTreeMap::new(),
        }
    }

    pub fn track_peer(&mut self, peer: ReplicaIndex) {
        self.followers.entry(peer).or_default();
    }

    pub fn confirmed(&self) -> ReadRound {
        self.confirmed
    }

    /// Returns a round that has not started yet.
    pub fn request_round(&mut self) -> ReadRound {
        self.requested = ReadRound(self.started.0 + 1);
        self.requested
    }

    /// Returns the round that appends to `peer` must carry.
    pub fn get_assigned_round(&self, peer: ReplicaIndex) -> ReadRound {
        self.followers[&peer].assigned
    }

    pub fn is_preferred(&self, peer: ReplicaIndex) -> bool {
        self.followers[&peer].is_preferred
    }

    /// Sends the next rounds to the followers for which `is_in_quorum` holds.
    pub fn prefer_quorum(&mut self, is_in_quorum: impl Fn(ReplicaIndex) -> bool) {
        for (&index, follower) in &mut self.followers {
            follower.is_preferred = is_in_quorum(index);
        }
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        if self.requested <= self.confirmed {
            None
        } else if self.started == self.confirmed {
            Some(Timestamp(0))
        } else {
            self.fallback_deadline
        }
    }

    /// Starts a round if one is due. Without followers, returns it as confirmed if it was requested.
    pub fn start_due_round(
        &mut self,
        configuration: &Configuration,
        now: Timestamp,
        is_heartbeat: bool,
    ) -> Option<ReadRound> {
        if !is_heartbeat && self.next_deadline().is_none_or(|deadline| now < deadline) {
            return None;
        }
        let is_fallback = !is_heartbeat && self.started > self.confirmed;
        self.fallback_deadline = (!is_fallback).then(|| now + self.fallback_timeout);
        self.started.0 += 1;
        for follower in self.followers.values_mut() {
            if is_heartbeat || is_fallback || follower.is_preferred {
                follower.assigned = self.started;
            }
        }
        self.confirm_round(configuration, self.started)
    }

    /// Returns the newly confirmed round if a request may be waiting for it.
    pub fn handle_response(
        &mut self,
        configuration: &Configuration,
        peer: ReplicaIndex,
        round: ReadRound,
    ) -> Option<ReadRound> {
        let follower = self.followers.get_mut(&peer)?;
        if round <= follower.confirmed || round > follower.assigned {
            return None;
        }
        follower.confirmed = round;
        self.confirm_round(configuration, round)
    }

    fn confirm_round(
        &mut self,
        configuration: &Configuration,
        round: ReadRound,
    ) -> Option<ReadRound> {
        let has_confirmed = |index| {
            index == self.own_index
                || self.followers.get(&index).is_some_and(|follower| follower.confirmed >= round)
        };
        if round <= self.confirmed || !configuration.has_replica_quorum(has_confirmed) {
            return None;
        }
        for follower in self.followers.values_mut() {
            follower.is_preferred = follower.confirmed >= round;
        }
        let previous = std::mem::replace(&mut self.confirmed, round);
        (previous < self.requested).then_some(round)
    }
}
