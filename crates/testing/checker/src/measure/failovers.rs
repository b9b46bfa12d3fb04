//! The leader changes of one shard, and how long each stalled its clients.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_faults::ActionKind;
use flushline_protocol::{Membership, ReplicaId, Term, Timestamp};

use crate::{LeaderChange, Stall};

/// The actions after which a replica does nothing for its shard.
const STOPPING_ACTIONS: [ActionKind; 5] = [
    ActionKind::PowerOff,
    ActionKind::Kill,
    ActionKind::Freeze,
    ActionKind::Pause,
    ActionKind::Isolate,
];
/// The actions that end a stop without a record from the replica itself.
const RESUMING_ACTIONS: [ActionKind; 2] = [ActionKind::Resume, ActionKind::Reconnect];

#[derive(Default)]
pub(crate) struct FailoverTracker {
    replica_count: u8,
    leader: Option<(ReplicaId, Term)>,
    /// With the time of the stop. At a crash point, that is the freeze before the power loss.
    stopped_replicas: BTreeMap<ReplicaId, Timestamp>,
    /// With the term whose leader was stopped.
    open_stall: Option<(Stall, Term)>,
    pub stalls: Vec<Stall>,
    pub leader_changes: Vec<LeaderChange>,
}

impl FailoverTracker {
    pub fn new(replica_count: u8) -> Self {
        Self { replica_count, ..Self::default() }
    }

    pub fn start_leadership(
        &mut self,
        time: Timestamp,
        leader: ReplicaId,
        term: Term,
        fault_id: Option<u32>,
    ) {
        if self.leader.is_some_and(|(_, latest)| latest >= term) {
            return;
        }
        if self.leader.replace((leader, term)).is_some() {
            self.leader_changes.push(LeaderChange { time, leader, term, fault_id });
        }
    }

    pub fn apply_action(
        &mut self,
        time: Timestamp,
        fault_id: u32,
        replica: ReplicaId,
        action: ActionKind,
    ) {
        if RESUMING_ACTIONS.contains(&action) {
            self.resume_replica(replica);
        }
        if !STOPPING_ACTIONS.contains(&action) {
            return;
        }
        let start = self.stop_replica(time, replica);
        let Some((_, term)) = self.leader.filter(|(leader, _)| *leader == replica) else { return };
        // A stall that an earlier fault left open saw no mutation, so nothing can be said of it.
        if self.open_stall.as_ref().is_none_or(|(stall, _)| stall.fault_id != fault_id) {
            let stall = Stall {
                fault_id,
                shard: replica.shard,
                action,
                start,
                duration: Duration::ZERO,
                is_quorum_intact: self.has_quorum(),
            };
            self.open_stall = Some((stall, term));
        }
    }

    /// Returns since when the replica has been stopped.
    pub fn stop_replica(&mut self, time: Timestamp, replica: ReplicaId) -> Timestamp {
        let start = *self.stopped_replicas.entry(replica).or_insert(time);
        let has_quorum = self.has_quorum();
        if let Some((stall, _)) = &mut self.open_stall {
            stall.is_quorum_intact &= has_quorum;
        }
        start
    }

    pub fn resume_replica(&mut self, replica: ReplicaId) {
        self.stopped_replicas.remove(&replica);
    }

    pub fn remove_former_members(&mut self, membership: &Membership) {
        self.stopped_replicas.retain(|replica, _| !membership.is_removed(replica.index));
    }

    pub fn is_leader(&self, replica: ReplicaId) -> bool {
        self.leader.is_some_and(|(leader, _)| leader == replica)
    }

    fn has_quorum(&self) -> bool {
        2 * self.stopped_replicas.len() < usize::from(self.replica_count)
    }

    /// A client received the sync reply of a mutation that was executed in `term`.
    pub fn acknowledge_mutation(&mut self, time: Timestamp, term: Term) {
        if let Some((stall, _)) = self.open_stall.take_if(|(_, stopped)| term > *stopped) {
            self.stalls.push(Stall { duration: time - stall.start, ..stall });
        }
    }
}
