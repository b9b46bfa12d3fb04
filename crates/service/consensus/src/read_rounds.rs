//! Batched ReadIndex: confirms that this replica still led after a read arrived.
//!
//! Every append carries a round number, which the follower echoes without waiting for its disk. A
//! round goes only to the followers that answered first last time, and as few as complete a quorum.
//! The next starts when it is confirmed, so batches grow with the load. A heartbeat is a round that
//! goes to all followers, and so is the fallback for a round that stays unconfirmed.
//!
//! In a shard with witnesses, a round for which a request waits also needs a third voter, because the other two
//! may not know that another process has replaced one of them. It goes to all followers, and to a witness from a
//! fallback until the third replica has confirmed a heartbeat.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_protocol::{Configuration, Membership, ReadRound, ReplicaIndex, Timestamp};

use crate::NodeConfig;

pub struct ReadRounds {
    own_index: ReplicaIndex,
    fallback_timeout: Duration,
    requested: ReadRound,
    started: ReadRound,
    confirmed: ReadRound,
    /// The last round that started while a request waited.
    awaited: ReadRound,
    /// The last round that a quorum of replicas has confirmed.
    replicated: ReadRound,
    last_heartbeat: ReadRound,
    /// The one that has replaced a late third replica.
    witness: Option<ReplicaIndex>,
    /// `None` once the fallback for the round in flight was sent.
    fallback_deadline: Option<Timestamp>,
    /// Includes the witnesses.
    followers: BTreeMap<ReplicaIndex, FollowerRounds>,
}

#[derive(Clone, Copy, Default)]
struct FollowerRounds {
    assigned: ReadRound,
    confirmed: ReadRound,
    is_preferred: bool,
    is_witness: bool,
}

impl ReadRounds {
    pub fn new(config: &NodeConfig) -> Self {
        Self {
            own_index: config.index,
            fallback_timeout: config.timeouts.read_fallback,
            requested: ReadRound(0),
            started: ReadRound(0),
            confirmed: ReadRound(0),
            awaited: ReadRound(0),
            replicated: ReadRound(0),
            last_heartbeat: ReadRound(0),
            witness: None,
            fallback_deadline: None,
            followers: BTreeMap::new(),
        }
    }

    pub fn track_peer(&mut self, peer: ReplicaIndex) {
        self.followers.entry(peer).or_default().is_witness = false;
    }

    pub fn track_witness(&mut self, witness: ReplicaIndex) {
        self.followers.entry(witness).or_default().is_witness = true;
    }

    /// Another process of `peer` has replaced the one that confirmed the round in flight.
    pub fn discard_confirmation(&mut self, peer: ReplicaIndex) {
        if let Some(follower) = self.followers.get_mut(&peer) {
            follower.confirmed = follower.confirmed.min(self.confirmed);
        }
    }

    pub fn confirmed(&self) -> ReadRound {
        self.confirmed
    }

    /// Returns a round that has not started yet.
    pub fn request_round(&mut self) -> ReadRound {
        self.requested = ReadRound(self.started.0 + 1);
        self.requested
    }

    /// Returns the round that appends or record requests to `peer` must carry.
    pub fn get_assigned_round(&self, peer: ReplicaIndex) -> ReadRound {
        self.followers.get(&peer).map_or(ReadRound(0), |follower| follower.assigned)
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
        if self.requested > self.confirmed {
            self.awaited = self.started;
        }
        let needs_third_voter = self.awaited == self.started
            && configuration.iter_memberships().any(Membership::needs_third_voter);
        if is_heartbeat {
            let previous = std::mem::replace(&mut self.last_heartbeat, self.started);
            if configuration.has_quorum(|index| self.has_replica_confirmed(index, previous)) {
                self.witness = None;
            }
        }
        for (&index, follower) in &mut self.followers {
            let is_assigned = match follower.is_witness {
                true => {
                    needs_third_voter
                        && (is_fallback
                            || self.witness == Some(index)
                            || is_heartbeat && self.witness.is_some())
                }
                false => needs_third_voter || is_heartbeat || is_fallback || follower.is_preferred,
            };
            if is_assigned {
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

    fn has_replica_confirmed(&self, index: ReplicaIndex, round: ReadRound) -> bool {
        index == self.own_index
            || self.followers.get(&index).is_some_and(|it| !it.is_witness && it.confirmed >= round)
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
        let is_confirmed =
            self.awaited <= self.confirmed || configuration.has_quorum(has_confirmed);
        if round > self.replicated {
            self.replicated = round;
            for follower in self.followers.values_mut() {
                follower.is_preferred = !follower.is_witness && follower.confirmed >= round;
            }
        }
        if !is_confirmed {
            return None;
        }
        if !configuration.has_quorum(|index| self.has_replica_confirmed(index, round)) {
            let mut witnesses = self.followers.iter().filter(|(index, follower)| {
                follower.confirmed >= round && configuration.membership.witnesses.contains(index)
            });
            self.witness = witnesses.next().map(|(&index, _)| index).or(self.witness);
        }
        let previous = std::mem::replace(&mut self.confirmed, round);
        (previous < self.requested).then_some(round)
    }
}
