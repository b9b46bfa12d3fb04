//! Adds, replaces and removes the witnesses of the shards that this machine leads.
//!
//! An attempt takes one [step](WitnessStep). It asks which machines answer, and plans with a status of the
//! leader that is newer than their answers. As for a replica, the shard commits a new witness before the
//! agent publishes its machine.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use flushline_protocol::{AdminReply, MembershipChange, ReplicaId, ShardId, Timestamp};

use super::plan::{PRESENCE_TIMEOUT, get_member_silence};
use super::witness_plan::{WitnessStep, plan_witness_step};
use super::{change_membership, get_repeat_delay, get_retry_delay, push_state, request_status};
use crate::control_core::Context;
use crate::{ControlCall, ControlReply, LocalStatuses};

/// Lengthens the retry delay after a survey that found no machine for a witness.
const BLOCKED_RETRY_FACTOR: u32 = 5;

pub struct WitnessAttempt {
    leader: ReplicaId,
    phase: Phase,
}

/// What an attempt waits for.
enum Phase {
    Survey,
    Status {
        reachable: BTreeSet<usize>,
    },
    Reservation {
        witness: ReplicaId,
        machine: usize,
    },
    Addition {
        witness: ReplicaId,
        machine: usize,
        address: SocketAddr,
    },
    /// Of a removal or a readmission.
    Commit {
        removes_silent_witness: bool,
    },
}

#[derive(Default)]
pub struct WitnessKeeper {
    /// The shards that may need a step, and when to attempt it.
    due_times: BTreeMap<ShardId, Timestamp>,
    /// The silent witnesses that were removed since all of a shard's witnesses last voted.
    failure_counts: BTreeMap<ShardId, u32>,
}

impl WitnessKeeper {
    pub fn plan_steps(&mut self, context: &Context, leaders: &LocalStatuses) {
        let previous_times = std::mem::take(&mut self.due_times);
        for (&ReplicaId { shard, .. }, status) in leaders {
            if let Some(step) = plan_witness_step(context.state, shard, &status.log, |_| true) {
                let delay = match (step, self.failure_counts.get(&shard)) {
                    (WitnessStep::Add { .. }, Some(&count @ 2..)) => get_repeat_delay(count - 1),
                    _ => Duration::ZERO,
                };
                let time = previous_times.get(&shard).copied().unwrap_or(context.now + delay);
                self.due_times.insert(shard, time);
            } else if status.log.membership.excluded_witnesses.is_empty() {
                self.failure_counts.remove(&shard);
            }
        }
    }

    pub fn get_due_time(&self, shard: ShardId) -> Option<Timestamp> {
        self.due_times.get(&shard).copied()
    }

    pub fn start_attempt(&mut self, context: &mut Context, leader: ReplicaId) -> WitnessAttempt {
        self.due_times.insert(leader.shard, context.now + get_retry_delay(context.state));
        context.calls.push(ControlCall::SurveyMachines);
        WitnessAttempt { leader, phase: Phase::Survey }
    }

    /// Returns the attempt, unless it has ended.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        WitnessAttempt { leader, phase }: WitnessAttempt,
        reply: ControlReply,
    ) -> Option<WitnessAttempt> {
        let shard = leader.shard;
        let phase = match (phase, reply) {
            (Phase::Survey, ControlReply::Capacities(capacities)) => {
                request_status(context, leader);
                Phase::Status { reachable: capacities.into_keys().collect() }
            }
            (Phase::Status { reachable }, ControlReply::Admin(AdminReply::Status(status)))
                if status.is_serving =>
            {
                let is_reachable = |machine| reachable.contains(&machine);
                match plan_witness_step(context.state, shard, &status.log, is_reachable) {
                    Some(WitnessStep::Add { witness: index, machine }) => {
                        let witness = ReplicaId { shard, index };
                        context.calls.push(ControlCall::ReserveWitness { machine, witness });
                        Phase::Reservation { witness, machine }
                    }
                    Some(WitnessStep::Readmit(index)) => {
                        change_membership(context, leader, MembershipChange::AddWitness(index));
                        Phase::Commit { removes_silent_witness: false }
                    }
                    Some(WitnessStep::Remove(index)) => {
                        change_membership(context, leader, MembershipChange::Remove(index));
                        let silence = get_member_silence(&status.log, index);
                        Phase::Commit { removes_silent_witness: silence >= PRESENCE_TIMEOUT }
                    }
                    None => {
                        let delay = BLOCKED_RETRY_FACTOR * get_retry_delay(context.state);
                        self.due_times.insert(shard, context.now + delay);
                        return None;
                    }
                }
            }
            (Phase::Reservation { witness, machine }, ControlReply::Reservation(Ok(address))) => {
                change_membership(context, leader, MembershipChange::AddWitness(witness.index));
                Phase::Addition { witness, machine, address }
            }
            (
                Phase::Addition { witness, machine, address },
                ControlReply::Admin(AdminReply::Done),
            ) => {
                tracing::info!(%witness, %address, "witness added");
                context.state.place_witness(witness, machine, address);
                push_state(context, shard);
                self.due_times.remove(&shard);
                return None;
            }
            (Phase::Commit { removes_silent_witness }, ControlReply::Admin(AdminReply::Done)) => {
                *self.failure_counts.entry(shard).or_default() += u32::from(removes_silent_witness);
                self.due_times.remove(&shard);
                return None;
            }
            _ => return None,
        };
        Some(WitnessAttempt { leader, phase })
    }
}
