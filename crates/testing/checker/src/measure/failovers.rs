//! The leader changes of one shard, and how long each stalled its clients.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_faults::ActionKind;
use flushline_protocol::{Membership, ReplicaId, Term, Timestamp};

use crate::audit::is_witness_index;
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

struct OpenStall {
    stall: Stall,
    /// The term whose leader was stopped.
    term: Term,
    action_time: Timestamp,
    quorum_loss_time: Option<Timestamp>,
}

#[derive(Default)]
pub(crate) struct FailoverTracker {
    replica_count: u8,
    leader: Option<(ReplicaId, Term)>,
    /// With the time of the stop. At a crash point, that is the freeze before the power loss.
    stopped_replicas: BTreeMap<ReplicaId, Timestamp>,
    /// In order. The acknowledgements of a window arrive after all its actions.
    open_stalls: Vec<OpenStall>,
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
        let (shard, duration) = (replica.shard, Duration::ZERO);
        let stall = Stall { fault_id, shard, action, start, duration, is_quorum_intact: true };
        let quorum_loss_time = (!self.has_quorum()).then_some(time);
        self.open_stalls.push(OpenStall { stall, term, action_time: time, quorum_loss_time });
    }

    /// Returns since when the replica has been stopped.
    pub fn stop_replica(&mut self, time: Timestamp, replica: ReplicaId) -> Timestamp {
        let start = *self.stopped_replicas.entry(replica).or_insert(time);
        if !self.has_quorum() {
            self.open_stalls
                .iter_mut()
                .for_each(|open| _ = open.quorum_loss_time.get_or_insert(time));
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
        let stopped = self.stopped_replicas.keys().filter(|member| !is_witness_index(member.index));
        2 * stopped.count() < usize::from(self.replica_count)
    }

    /// A client received the sync reply of a mutation that was executed in `term`.
    pub fn acknowledge_mutation(&mut self, time: Timestamp, term: Term) {
        let count = self.open_stalls.partition_point(|open| open.action_time <= time);
        // A stall that an earlier fault left open saw no mutation, so nothing can be said of it.
        let mut faults = self.open_stalls[..count]
            .chunk_by(|first, second| first.stall.fault_id == second.stall.fault_id);
        if let Some([open, ..]) = faults.next_back()
            && term > open.term
        {
            let is_quorum_intact = open.quorum_loss_time.is_none_or(|loss| loss > time);
            self.stalls.push(Stall {
                duration: time - open.stall.start,
                is_quorum_intact,
                ..open.stall
            });
            self.open_stalls.drain(..count);
        }
    }
}
