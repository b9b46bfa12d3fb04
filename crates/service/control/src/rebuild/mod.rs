//! Replaces the absent and the drained members of the shards that this machine leads.
//!
//! 1. The agent asks every machine for its capacity, and reserves room on one.
//! 2. The leader commits a learner with the next unused index. This needs its quorum, and succeeds
//!    for one request only, so no two machines ever get the same member.
//! 3. The agent publishes the member's machine and address. That machine starts it on a blank disk.
//! 4. When the learner has caught up, the leader promotes it and removes the replaced member in one
//!    change. Whichever agent then hosts the leader publishes the removal.
//!
//! A witness of the shard leaves the chosen machine before step 2. The [`WitnessKeeper`] finds it another.
//!
//! All progress is in the shard's log and the cluster state, so any agent can continue a rebuild.

mod eras;
mod plan;
mod witness_plan;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use flushline_protocol::{
    AdminReply, AdminRequest, Era, MembershipChange, ReplicaId, ReplicaIndex, ShardId, Timestamp,
};

use self::eras::EraFilter;
pub use self::plan::{Capacity, RebuildBlocker};
use self::plan::{
    RebuildStep, check_silent_machines, get_member_silence, plan_step, select_machine,
};
use self::witnesses::{WitnessAttempt, WitnessKeeper};
use crate::control_core::Context;
use crate::{ClusterState, ControlCall, ControlReply, LocalStatuses};

/// A step must be planned for this long before it is taken. After an election every member
/// appears to be present at first.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(1);
/// Each attempt asks every machine, so a larger cluster retries less often.
const RETRY_DELAY_PER_MACHINE: Duration = Duration::from_millis(30);
/// Each rebuild uses up a member index, so the delay before it grows with each cancelled one.
const MAX_REPEAT_DELAY: Duration = Duration::from_secs(6 * 3600);

#[derive(Clone, Copy)]
struct Attempt {
    leader: ReplicaId,
    replaced: ReplicaId,
    successor: ReplicaId,
    is_requested: bool,
    /// `replaced` has been silent for the rebuild delay.
    is_lost: bool,
    required_bytes: u64,
    /// An earlier attempt has added the successor, but has not placed it.
    has_learner: bool,
}

/// What an attempt waits for. `target` is the machine of the successor.
#[derive(Clone, Copy)]
enum Phase {
    Survey,
    Delay {
        target: usize,
        deadline: Timestamp,
    },
    Confirmation {
        target: usize,
    },
    /// `witness` is the shard's witness on `target`.
    Reservation {
        target: usize,
        witness: Option<ReplicaIndex>,
    },
    WitnessRemoval {
        target: usize,
        address: SocketAddr,
    },
    Commit {
        target: usize,
        address: SocketAddr,
    },
}

enum Activity {
    Starting(Attempt, Phase),
    Cancelling(ShardId),
    Readmitting,
    ChangingWitnesses(WitnessAttempt),
}

#[derive(Default)]
pub struct Rebuilder {
    /// At most one step runs at a time, because each outdates the statuses.
    activity: Option<Activity>,
    /// The shard of `activity`, and its era in the map at the start.
    activity_era: (ShardId, Era),
    era_filter: EraFilter,
    /// The step that each shard needs, and when to attempt it.
    pending_steps: BTreeMap<ShardId, (RebuildStep, Timestamp)>,
    /// The rebuilds that were cancelled since each shard last needed none.
    cancellation_counts: BTreeMap<ShardId, u32>,
    pub blockers: BTreeMap<ShardId, (ReplicaId, RebuildBlocker)>,
    witnesses: WitnessKeeper,
}

impl Rebuilder {
    pub fn advance(&mut self, context: &mut Context, statuses: &LocalStatuses) {
        let leaders = self.era_filter.select_leaders(context, statuses);
        self.plan_steps(context, &leaders);
        if context.config.places_witnesses {
            self.witnesses.plan_steps(context, &leaders);
        }
        match self.activity {
            None => self.start_due_step(context, &leaders),
            Some(Activity::Starting(attempt, Phase::Delay { target, deadline }))
                if context.now >= deadline =>
            {
                self.set_phase(attempt, Ok(Some(attempt.request_confirmation(context, target))));
            }
            Some(_) => {}
        }
    }

    pub fn handle_reply(&mut self, context: &mut Context, reply: Option<ControlReply>) {
        let (shard, era) = self.activity_era;
        let reply = reply.filter(|_| context.state.topology.get_era(shard) == era);
        match self.activity.take().zip(reply) {
            Some((Activity::Cancelling(shard), ControlReply::Admin(AdminReply::Done))) => {
                tracing::info!(%shard, "rebuild cancelled");
                *self.cancellation_counts.entry(shard).or_default() += 1;
            }
            Some((Activity::Starting(attempt, phase), reply)) => {
                self.set_phase(attempt, attempt.handle_reply(context, phase, reply));
            }
            Some((Activity::ChangingWitnesses(attempt), reply)) => {
                let attempt = self.witnesses.handle_reply(context, attempt, reply);
                self.activity = attempt.map(Activity::ChangingWitnesses);
            }
            _ => {}
        }
    }

    fn set_phase(&mut self, attempt: Attempt, result: Result<Option<Phase>, RebuildBlocker>) {
        match result {
            Ok(phase) => self.activity = phase.map(|phase| Activity::Starting(attempt, phase)),
            Err(blocker) => {
                _ = self.blockers.insert(attempt.leader.shard, (attempt.replaced, blocker))
            }
        }
    }

    fn plan_steps(&mut self, context: &mut Context, leaders: &LocalStatuses) {
        let (state, previous_steps) =
            (&mut *context.state, std::mem::take(&mut self.pending_steps));
        for (&ReplicaId { shard, .. }, status) in leaders {
            for member in Vec::from_iter(state.topology.list_all_members(shard)) {
                if context.config.publishes_removals
                    && status.log.membership.is_removed(member.index)
                {
                    state.topology.map.remove_member(member);
                }
            }
            if let Some(step) = plan_step(state, shard, &status.log) {
                let cancellation_count = *self.cancellation_counts.get(&shard).unwrap_or(&0);
                let delay = match step {
                    RebuildStep::Cancel { .. } | RebuildStep::Readmit { .. } => CONFIRMATION_DELAY,
                    RebuildStep::Replace { member: index, .. }
                        if state.find_in_place_host(ReplicaId { shard, index }).is_some() =>
                    {
                        Duration::ZERO
                    }
                    RebuildStep::Replace { .. } => get_repeat_delay(cancellation_count),
                };
                let previous = previous_steps.get(&shard).filter(|previous| previous.0 == step);
                self.pending_steps.insert(shard, *previous.unwrap_or(&(step, context.now + delay)));
            } else if status.log.membership.learners.is_empty() {
                self.cancellation_counts.remove(&shard);
            }
        }
        self.blockers.retain(|shard, _| self.pending_steps.contains_key(shard));
    }

    fn start_due_step(&mut self, context: &mut Context, leaders: &LocalStatuses) {
        let steps = leaders.keys().flat_map(|&leader| {
            let rebuild =
                self.pending_steps.get(&leader.shard).map(|&(step, time)| (time, Some(step)));
            // An imminent rebuild may need the machine that a new witness would take.
            let is_imminent = |(time, _)| time <= context.now + CONFIRMATION_DELAY;
            let may_change_witnesses =
                !rebuild.is_some_and(is_imminent) || self.blockers.contains_key(&leader.shard);
            let witness_time =
                self.witnesses.get_due_time(leader.shard).filter(|_| may_change_witnesses);
            let steps = rebuild.into_iter().chain(witness_time.map(|time| (time, None)));
            steps.map(move |(time, step)| (time, leader, step))
        });
        let due_steps = steps.filter(|(time, ..)| *time <= context.now);
        let Some((_, leader, step)) = due_steps.min_by_key(|(time, ..)| *time) else { return };
        self.activity_era = (leader.shard, context.state.topology.get_era(leader.shard));
        match step {
            Some(step) => self.start_step(context, leaders, leader, step),
            None => {
                let attempt = self.witnesses.start_attempt(context, leader);
                self.activity = Some(Activity::ChangingWitnesses(attempt));
            }
        }
    }

    fn start_step(
        &mut self,
        context: &mut Context,
        leaders: &LocalStatuses,
        leader: ReplicaId,
        step: RebuildStep,
    ) {
        self.pending_steps
            .insert(leader.shard, (step, context.now + get_retry_delay(context.state)));
        let (replaced, is_requested) = match step {
            RebuildStep::Replace { member, is_requested } => {
                (ReplicaId { index: member, ..leader }, is_requested)
            }
            RebuildStep::Cancel { learner } => {
                self.activity = Some(Activity::Cancelling(leader.shard));
                return change_membership(context, leader, MembershipChange::Remove(learner));
            }
            RebuildStep::Readmit { learner: member, replaces } => {
                self.activity = Some(Activity::Readmitting);
                let change = MembershipChange::AddLearner { member, replaces: Some(replaces) };
                return change_membership(context, leader, change);
            }
        };
        let log = &leaders[&leader].log;
        let learner = log.membership.learners.keys().next().copied();
        let Some(index) = learner.or(log.membership.next_index()) else {
            self.blockers.insert(leader.shard, (replaced, RebuildBlocker::NoMemberIndex));
            return;
        };
        let attempt = Attempt {
            leader,
            replaced,
            successor: ReplicaId { index, ..leader },
            is_requested,
            is_lost: get_member_silence(log, replaced.index)
                >= context.state.settings.rebuild_delay(),
            required_bytes: compute_required_bytes(log, context.config.log_bytes),
            has_learner: learner.is_some(),
        };
        let learners = leaders.values().flat_map(|status| &status.log.membership.learners);
        let result =
            if learners.count() >= context.state.settings.max_concurrent_rebuilds.get() as usize {
                Err(RebuildBlocker::ConcurrencyLimit)
            } else if let Some(target) = context.state.find_in_place_host(replaced) {
                Ok(attempt.request_confirmation(context, target))
            } else {
                context.calls.push(ControlCall::SurveyMachines);
                Ok(Phase::Survey)
            };
        self.set_phase(attempt, result.map(Some));
    }
}

impl Attempt {
    /// Returns the next phase, or `None` if the attempt has ended.
    fn handle_reply(
        self,
        context: &mut Context,
        phase: Phase,
        reply: ControlReply,
    ) -> Result<Option<Phase>, RebuildBlocker> {
        let Self { leader, replaced, successor, is_requested, required_bytes, .. } = self;
        Ok(match (phase, reply) {
            (Phase::Survey, ControlReply::Capacities(capacities)) => {
                if !is_requested {
                    check_silent_machines(context.state, &capacities)?;
                }
                let target = select_machine(
                    context.state,
                    replaced,
                    self.is_lost,
                    &capacities,
                    required_bytes,
                )?;
                // A survey that succeeds because a partition has just healed precedes the member's first answer.
                let host = context.state.find_host(replaced);
                Some(if !is_requested && host.is_some_and(|host| capacities.contains_key(&host)) {
                    Phase::Delay { target, deadline: context.now + CONFIRMATION_DELAY }
                } else {
                    self.request_confirmation(context, target)
                })
            }
            (Phase::Confirmation { target }, ControlReply::Admin(AdminReply::Status(status))) => {
                let expected = RebuildStep::Replace { member: replaced.index, is_requested };
                (plan_step(context.state, leader.shard, &status.log) == Some(expected)).then(|| {
                    context.calls.push(ControlCall::ReserveReplica {
                        machine: target,
                        replica: successor,
                        required_bytes,
                    });
                    let witness = status.log.membership.iter_witnesses().find(|&index| {
                        context.config.places_witnesses
                            && context.state.find_host(ReplicaId { index, ..leader })
                                == Some(target)
                    });
                    Phase::Reservation { target, witness }
                })
            }
            (Phase::Reservation { target, .. }, ControlReply::Reservation(result))
                if self.has_learner =>
            {
                self.publish_successor(context, target, result?);
                None
            }
            (
                Phase::Reservation { target, witness: Some(witness) },
                ControlReply::Reservation(result),
            ) => {
                let address = result?;
                change_membership(context, leader, MembershipChange::Remove(witness));
                Some(Phase::WitnessRemoval { target, address })
            }
            (Phase::Reservation { target, witness: None }, ControlReply::Reservation(result)) => {
                Some(self.add_learner(context, target, result?))
            }
            (Phase::WitnessRemoval { target, address }, ControlReply::Admin(AdminReply::Done)) => {
                Some(self.add_learner(context, target, address))
            }
            (Phase::Commit { target, address }, ControlReply::Admin(AdminReply::Done)) => {
                self.publish_successor(context, target, address);
                None
            }
            _ => None,
        })
    }

    fn request_confirmation(self, context: &mut Context, target: usize) -> Phase {
        request_status(context, self.leader);
        Phase::Confirmation { target }
    }

    fn add_learner(self, context: &mut Context, target: usize, address: SocketAddr) -> Phase {
        let (member, replaces) = (self.successor.index, Some(self.replaced.index));
        change_membership(context, self.leader, MembershipChange::AddLearner { member, replaces });
        Phase::Commit { target, address }
    }

    fn publish_successor(self, context: &mut Context, target: usize, address: SocketAddr) {
        tracing::info!(successor = %self.successor, replaced = %self.replaced, %address, "rebuild started");
        let state = &mut *context.state;
        state.machines[target].replicas.insert(self.successor);
        state.topology.map.set_address(self.successor, address);
        push_state(context, self.leader.shard);
    }
}

/// Returns the space that a new member needs. The margin is for compactions, and for what the shard gains
/// during the transfer.
pub(crate) fn compute_required_bytes(log: &flushline_protocol::LogStatus, log_bytes: u64) -> u64 {
    let copy_bytes = log.compute_copy_bytes();
    copy_bytes + copy_bytes / 4 + log_bytes
}

fn get_retry_delay(state: &ClusterState) -> Duration {
    CONFIRMATION_DELAY + RETRY_DELAY_PER_MACHINE * state.machines.len() as u32
}

/// Returns the delay before a shard uses another member index, after `failure_count` new members failed.
fn get_repeat_delay(failure_count: u32) -> Duration {
    MAX_REPEAT_DELAY.min(CONFIRMATION_DELAY * 4u32.saturating_pow(failure_count))
}

/// Sends the state to the machines of all members of `shard`, which must know each other's addresses.
fn push_state(context: &mut Context, shard: ShardId) {
    let members = context.state.topology.list_all_members(shard);
    let mut hosts =
        BTreeSet::from_iter(members.filter_map(|member| context.state.find_host(member)));
    hosts.remove(&context.config.machine_index);
    context.calls.extend(hosts.into_iter().map(|machine| ControlCall::PushState { machine }));
}

fn request_status(context: &mut Context, leader: ReplicaId) {
    let request = AdminRequest::GetStatus { with_details: false };
    context.calls.push(ControlCall::Admin { replica: leader, request });
}

fn change_membership(context: &mut Context, leader: ReplicaId, change: MembershipChange) {
    context.calls.push(ControlCall::Admin {
        replica: leader,
        request: AdminRequest::ChangeMembership(change),
    });
}
