//! Expands each fault kind into steps for the interpreter.

mod random_sequence;
mod sequences;
mod site_outage;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use flushline_drive::DriveFault;
use flushline_faults::CrashPoint;
use flushline_protocol::{
    AdminRequest, ClientId, ClientNodeId, EndpointSet, Lsn, NetworkRule, NodeRequest, ReplicaId,
    ShardId, Timestamp,
};
use flushline_random::Random;
use flushline_workload::LoadRequest;

use super::Placement;
use super::monitor::ClusterMonitor;
use super::target::{list_shards, select_redundant_replicas};
use super::trigger::Condition;
use crate::{
    Action, ClusterConfig, Direction, DiskContent, Fault, FaultConfig, FaultScope, LostMachine,
    PENDING_WRITES_TIMEOUT, Target, Trigger, build_link_rules,
};

/// For a power loss without a trigger of its own.
const FIRST_WRITE_TRIGGER: Trigger =
    Trigger::PendingWrites { count: 1, timeout: Duration::from_millis(200), is_required: false };
const FREQUENT_POINT_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_REPLACEMENT_LEAD_TIME: Duration = Duration::from_millis(400);
const RARE_POINT_TIMEOUT: Duration = Duration::from_secs(3);
/// Lets the stalled flushes complete before the next stall.
const STALL_GAP: Duration = Duration::from_millis(50);

#[derive(Clone, Debug)]
pub(super) enum PlanStep {
    /// Applies the actions concurrently, and waits for all their results.
    Apply(Vec<Action>),
    Sleep(Duration),
    /// Replaces the network rules of this fault.
    SetNetworkRules(Vec<NetworkRule>),
    /// Waits until a new leader of the shard has saved a mutation, and cuts its power.
    PowerOffSuccessor(ShardId),
    /// Starts every replica that this fault stopped.
    PowerOnStopped,
    /// If the replica leads, asks it to transfer its leadership and waits for a successor.
    TransferLeadership(ReplicaId),
    /// Waits until every target has exited because of its failed flush.
    WaitForFlushFailures,
    /// At its timeout the fault is cancelled, and is ineffective.
    WaitForCondition(Condition),
    /// Like `WaitForCondition`, but runs the steps after each second without the condition.
    WaitAndRepeat(Condition, Vec<PlanStep>),
    /// Waits until every shard of the fault is healthy.
    WaitForRecovery,
    /// Measures the time from here until each of the shards has saved a mutation in a new term.
    ExpectService(BTreeSet<ShardId>),
    /// From here on, a shard that has had this many witnesses is healthy only with as many.
    RequireWitnesses(usize),
    /// Transfers each shard of the fault to its preferred leader. It must be the last step.
    RestoreLeaders,
}

pub(super) struct Planner<'a> {
    pub fault: &'a FaultConfig,
    pub cluster: ClusterConfig,
    pub placement: &'a Placement,
    pub targets: Vec<ReplicaId>,
    pub duration: Duration,
    pub now: Timestamp,
    pub monitor: &'a ClusterMonitor,
    pub random: &'a mut Random,
    pub steps: VecDeque<PlanStep>,
}

impl Planner<'_> {
    pub fn plan_fault(mut self) -> VecDeque<PlanStep> {
        if self.fault.replaces_member == Some(true) {
            self.plan_replacements();
        }
        self.plan_load_burst(false);
        match self.fault.kind {
            Fault::PowerLoss(_) | Fault::CorruptBlock {} => self.plan_power_loss(),
            Fault::BitFlip {} | Fault::ReadError {} => self.plan_latent_damage(),
            Fault::DeposedLeader { affects_clients } => {
                self.plan_deposed_leader(affects_clients == Some(true));
            }
            Fault::DivergentLog { disk, pause_s } => self.plan_divergent_log(disk, pause_s),
            Fault::RandomSequence { length, disk, damages_sectors } => {
                self.plan_random_sequence(length, disk, damages_sectors)
            }
            Fault::LogGap {} => self.plan_log_gap(),
            Fault::AbandonedHistory {} => self.plan_abandoned_history(),
            Fault::ClientDeath {} => self.kill_clients(self.fault.killed_clients.or(Some(1))),
            Fault::ClientEviction { max_client_id } => {
                let client = ClientId(self.random.sample_between(1, max_client_id.get().into()));
                self.call_targets([AdminRequest::EvictClient(client)]);
            }
            Fault::NodeFence { max_node } => {
                let number = self.random.sample_between(1, max_node.get().into()) as u32;
                let node = ClientNodeId::new(number, Default::default());
                self.call_targets(node.map(|node| AdminRequest::Nodes(NodeRequest::Fence(node))));
            }
            Fault::AdminRequests {} => self.call_targets([
                AdminRequest::GetStatus { with_details: true },
                AdminRequest::GetCounters,
                AdminRequest::ReadLabels { after: Lsn(0) },
                AdminRequest::Checkpoint,
                AdminRequest::Verify,
            ]),
            Fault::TransferLeadership {} => {
                self.steps.extend(self.targets.iter().copied().map(PlanStep::TransferLeadership));
            }
            Fault::RollingRestart {} | Fault::ReplaceReplica {} => self.plan_restarts(),
            Fault::AddShards { .. } => {
                let scope = FaultScope { cluster: self.cluster, targets: &self.targets, seed: 0 };
                self.steps.push_back(PlanStep::Apply(self.fault.kind.build_actions(scope)));
            }
            _ => self.plan_interval(),
        }
        if self.fault.get_returned_disk() == DiskContent::Foreign {
            self.add_sleep(self.duration);
            let damaged = select_redundant_replicas(&self.targets, self.monitor);
            self.steps.extend(damaged.into_iter().flat_map(plan_disk_replacement));
        }
        self.plan_load_burst(true);
        self.steps.push_back(PlanStep::WaitForRecovery);
        self.steps
    }

    fn plan_load_burst(&mut self, at_end: bool) {
        if let Some(burst) = self.fault.load_burst.filter(|burst| burst.at_end == at_end) {
            let duration = Duration::from_secs_f64(burst.duration_s);
            let request = LoadRequest::StartBurst { ops_per_s: burst.ops_per_s, duration };
            self.apply_action(Action::Load(request));
        }
    }

    fn call_targets(&mut self, requests: impl IntoIterator<Item = AdminRequest>) {
        for request in requests {
            self.apply_to_targets(|replica| Action::CallAdmin {
                replica,
                request: request.clone(),
            });
        }
    }

    /// The delay is log-uniform, so that the fault meets every step of a replacement.
    fn plan_replacements(&mut self) {
        for shard in list_shards(&self.targets) {
            let shard = self.monitor.get_shard(shard);
            if shard.find_leader().is_some_and(|(_, it)| it.log.membership.next_index().is_some()) {
                let replica = shard.replicas[self.random.sample_index(shard.replicas.len())].id;
                self.apply_action(Action::ReplaceMember(replica));
            }
        }
        let delay = MAX_REPLACEMENT_LEAD_TIME.div_f64(200f64.powf(self.random.sample_fraction()));
        self.add_sleep(delay);
    }

    fn plan_restarts(&mut self) {
        for replica in self.targets.clone() {
            let is_erased = self.fault.kind == Fault::ReplaceReplica {}
                && !select_redundant_replicas(&[replica], self.monitor).is_empty();
            let disk = if is_erased { DiskContent::Empty } else { DiskContent::Same };
            self.steps.push_back(PlanStep::TransferLeadership(replica));
            self.apply_action(Action::Kill(replica));
            self.add_sleep(self.duration);
            self.apply_action(Action::PowerOn { replica, disk, crash_points: Vec::new() });
            self.steps.push_back(PlanStep::WaitForRecovery);
        }
    }

    /// The running process may find the damage. If not, the next one does, with an empty cache.
    fn plan_latent_damage(&mut self) {
        self.targets = select_redundant_replicas(&self.targets, self.monitor);
        let (cluster, seed) = (self.cluster, self.random.next_u64());
        let scope = FaultScope { cluster, targets: &self.targets, seed };
        self.steps.push_back(PlanStep::Apply(self.fault.kind.build_actions(scope)));
        self.sleep_and_kill_clients(self.duration);
        self.apply_to_targets(Action::Kill);
        self.steps.push_back(PlanStep::PowerOnStopped);
    }

    /// Starts the fault, and ends it after its duration.
    fn plan_interval(&mut self) {
        let (cluster, seed) = (self.cluster, self.random.next_u64());
        let scope = FaultScope { cluster, targets: &self.targets, seed };
        let (actions, rules) =
            (self.fault.kind.build_actions(scope), self.fault.kind.build_rules(scope));
        let undo_actions: Vec<_> = actions.iter().map(Action::list_undo_actions).collect();

        let rebuilding_replica = self.prepare_state();
        self.steps.push_back(PlanStep::Apply(actions));
        self.steps.extend(rules.clone().map(PlanStep::SetNetworkRules));
        self.apply_to_stalled_peers(DriveFault::ResumeFlushes);
        self.continue_rebuild(rebuilding_replica);
        if matches!(self.fault.kind, Fault::FlushFailure { .. }) {
            self.steps.push_back(PlanStep::WaitForFlushFailures);
        }
        self.sleep_and_kill_clients(self.duration);
        self.steps.extend(rules.map(|_| PlanStep::SetNetworkRules(Vec::new())));
        for index in 0..undo_actions.iter().map(Vec::len).max().unwrap_or(0) {
            let actions = undo_actions.iter().filter_map(|sequence| sequence.get(index).cloned());
            self.steps.push_back(PlanStep::Apply(actions.collect()));
        }
        if self.fault.flush_stall_s.is_some() {
            self.apply_to_drives(DriveFault::ResumeFlushes);
        }
    }

    /// The hardest case for a deciding shard: its previous leader still acts as one, when a
    /// participant that missed the successor's decisions repeats its votes to every replica.
    fn plan_deposed_leader(&mut self, affects_clients: bool) {
        let mut leaders = [self.targets[0], self.targets[self.targets.len() / 2]];
        // The higher shard decides unless the lower one has the contended objects.
        leaders.sort_unstable();
        let [participant, decider] = leaders;
        let partition = NetworkRule { loss_percent: 100, ..NetworkRule::default() };
        let lost_decisions = NetworkRule {
            to: EndpointSet::Replicas(self.monitor.get_shard(participant.shard).rank_replicas()),
            message_type: Some("decision".to_owned()),
            ..partition.clone()
        };
        let lost_successor_messages = NetworkRule {
            from: EndpointSet::ShardPeers(vec![decider]),
            message_type: None,
            ..lost_decisions.clone()
        };
        let lost_client_messages = affects_clients
            .then(|| NetworkRule { to: EndpointSet::Clients, ..lost_successor_messages.clone() });
        let isolate_decider = |peers, other_rule| {
            let mut rules = build_link_rules(&[decider], &[peers], Direction::Both, &partition);
            rules.push(other_rule);
            rules.extend(lost_client_messages.clone());
            PlanStep::SetNetworkRules(rules)
        };

        // A paused leader does not notice that it has lost its quorum.
        let other_replicas = EndpointSet::ReplicasExcept(vec![decider]);
        self.steps.push_back(isolate_decider(other_replicas, lost_decisions));
        self.apply_action(Action::Pause(decider));
        self.add_sleep(self.duration);
        let followers = EndpointSet::ShardPeers(vec![decider]);
        self.steps.push_back(isolate_decider(followers, lost_successor_messages));
        self.apply_action(Action::Resume(decider));
        // Its periodic queries to other shards would otherwise be due only after it has stepped down.
        self.apply_action(Action::JumpClock { replica: decider, forward: Duration::from_secs(1) });
        self.add_sleep(self.duration / 10);
        // The participant's next leader does not know who leads the deciding shard.
        self.apply_action(Action::Kill(participant));
        self.restart_after(self.duration / 4);
        self.steps.push_back(PlanStep::SetNetworkRules(Vec::new()));
    }

    fn plan_power_loss(&mut self) {
        if self.fault.leader_down == Some(true) {
            return self.plan_return_without_leader();
        }
        if self.fault.get_power_loss().disk == Some(DiskContent::Old) {
            self.apply_to_drives(DriveFault::SaveImage);
            self.add_sleep(self.duration);
        }
        self.plan_cut();
        if self.fault.target == Target::LeaderThenSuccessor {
            let shard = self.targets[0].shard;
            if self.monitor.get_shard(shard).replicas.len() == 1 {
                self.restart_after(self.duration);
            }
            self.steps.push_back(PlanStep::PowerOffSuccessor(shard));
        }
        self.add_sleep(self.duration);
        let loss = self.fault.get_power_loss();
        if let Some(delay_s) = loss.late_machine_s {
            self.plan_late_machine(Duration::from_secs_f64(delay_s));
        } else if let Some(LostMachine { rebuild_delay_s }) = loss.lost_machine {
            self.plan_lost_machine(rebuild_delay_s);
        } else {
            self.plan_damaged_return();
            self.steps.push_back(PlanStep::PowerOnStopped);
        }
    }

    /// The hardest case for the restart rule: the target was part of a bare majority that saved
    /// the latest entries, and returns without them while the leader is down. In a shard of five,
    /// the other follower of that majority does the same in half of the cases.
    fn plan_return_without_leader(&mut self) {
        let target = self.targets[0];
        let replicas = self.monitor.get_shard(target.shard).rank_replicas();
        let others = replicas.iter().rev().copied().filter(|&replica| replica != target);
        let minority: Vec<_> = others.take(replicas.len() / 2).collect();
        if self.random.sample_bool(0.5) {
            let has_entries =
                |replica: &&ReplicaId| **replica != target && !minority.contains(replica);
            self.targets.extend(replicas[1..].iter().filter(has_entries));
        }
        let peers = [EndpointSet::ReplicasExcept(minority.clone())];
        let partition = NetworkRule { loss_percent: 100, ..NetworkRule::default() };

        self.apply_to_drives(DriveFault::SaveImage);
        let rules = build_link_rules(&minority, &peers, Direction::Both, &partition);
        self.steps.push_back(PlanStep::SetNetworkRules(rules));
        self.add_sleep(self.duration);
        self.plan_cut();
        self.power_off(vec![replicas[0]], Trigger::Now);
        self.steps.push_back(PlanStep::SetNetworkRules(Vec::new()));
        self.plan_damaged_return();
        self.restart_after(self.duration);
    }

    /// Returns as many targets as may return without their data, each with its disk. A shard tolerates
    /// only one old disk, so a second damaged member of five returns with an empty one.
    fn assign_disks(&self, disk: DiskContent) -> Vec<(ReplicaId, DiskContent)> {
        let mut shards = BTreeSet::new();
        let assign_disk = |replica: ReplicaId| match disk {
            DiskContent::Old if !shards.insert(replica.shard) => (replica, DiskContent::Empty),
            // The disk of no replica fits in place of that of a witness.
            DiskContent::Foreign
                if self.monitor.get_shard(replica.shard).list_witnesses().contains(&replica) =>
            {
                (replica, DiskContent::Empty)
            }
            _ => (replica, disk),
        };
        select_redundant_replicas(&self.targets, self.monitor)
            .into_iter()
            .map(assign_disk)
            .collect()
    }

    fn plan_damaged_return(&mut self) {
        let disks = BTreeMap::from_iter(self.assign_disks(self.fault.get_returned_disk()));
        self.apply_to_targets(|replica| {
            let disk = disks.get(&replica).copied().unwrap_or_default();
            Action::PowerOn { replica, disk, crash_points: Vec::new() }
        });
    }

    /// Plans everything up to and including the power loss of the targets.
    fn plan_cut(&mut self) {
        let loss = self.fault.get_power_loss();
        if matches!(self.fault.kind, Fault::CorruptBlock { .. }) {
            // Before the cut, because a drive chooses among the sectors written since power-on.
            for replica in select_redundant_replicas(&self.targets, self.monitor) {
                let seed = self.random.next_u64();
                self.apply_action(Action::Drive(replica, DriveFault::CorruptSector { seed }));
            }
        }
        let rebuilding_replica = self.prepare_state();
        if let Some(kill_s) = loss.kill_s {
            self.apply_to_targets(Action::Kill);
            self.steps.push_back(PlanStep::PowerOnStopped);
            self.add_sleep(Duration::from_secs_f64(kill_s));
        }
        if let Some(pattern) = &loss.crash_point {
            return self.plan_cut_at_crash_point(pattern.list_points());
        }
        if loss.freeze_s.is_some() {
            self.apply_to_targets(Action::Freeze);
            self.apply_to_stalled_peers(DriveFault::ResumeFlushes);
        }
        self.sleep_and_kill_clients(Duration::from_secs_f64(loss.freeze_s.unwrap_or(0.0)));
        let timeout = self.fault.get_trigger_timeout().unwrap_or(PENDING_WRITES_TIMEOUT);
        let trigger = match loss.pending_writes {
            Some(count) => Trigger::PendingWrites { count, timeout, is_required: true },
            None if loss.freeze_s.or(loss.kill_s).is_some() || self.fault.wait_for.is_some() => {
                Trigger::Now
            }
            None => FIRST_WRITE_TRIGGER,
        };
        self.power_off(self.targets.clone(), trigger);
        self.continue_rebuild(rebuilding_replica);
    }

    /// Chooses one of the points that the load reaches often. The rare ones are armed as well,
    /// since they cannot crowd it out.
    fn plan_cut_at_crash_point(&mut self, points: Vec<CrashPoint>) {
        let monitors = self.targets.iter().map(|&target| self.monitor.get_replica(target));
        let (frequent, mut armed): (Vec<_>, Vec<_>) = points.into_iter().partition(|&point| {
            monitors.clone().any(|monitor| monitor.is_point_frequent(self.now, point))
        });
        let timeout = if frequent.is_empty() { RARE_POINT_TIMEOUT } else { FREQUENT_POINT_TIMEOUT };
        let candidates = if frequent.is_empty() { std::mem::take(&mut armed) } else { frequent };
        let point = candidates[self.random.sample_index(candidates.len())];
        armed.push(point);

        let mut replicas = self.targets.clone();
        let mut participant = None;
        if self.fault.target == Target::Transaction {
            // The higher shard decides most transactions, and the trigger waits for one of them.
            let half = replicas.len() / 2;
            if is_decision(point) != (replicas[0].shard > replicas[half].shard) {
                replicas.rotate_left(half);
            }
            participant = Some(replicas[half].shard);
        }
        self.trigger_crash_point(replicas[0], point, armed, participant);
        self.kill_clients(self.fault.killed_clients);
        self.power_off(
            replicas,
            Trigger::Frozen { timeout: self.fault.get_trigger_timeout().unwrap_or(timeout) },
        );
    }

    /// Arms `crash_points`, and causes the recovery, snapshot transfer or grant that `point` needs.
    fn trigger_crash_point(
        &mut self,
        replica: ReplicaId,
        point: CrashPoint,
        crash_points: Vec<CrashPoint>,
        participant: Option<ShardId>,
    ) {
        use CrashPoint::*;
        match point {
            RecoveryLogRead | RecoveryIncarnationWritten => {
                self.cycle_power(replica, DiskContent::Same, crash_points);
            }
            SnapshotChunkReceived | SnapshotInstalled => {
                self.cycle_power(replica, DiskContent::Empty, crash_points);
            }
            _ => self.apply_action(Action::ArmCrashPoints { replica, crash_points, participant }),
        }
        if matches!(point, GrantExecuted | GrantSaved) {
            self.apply_action(Action::Load(LoadRequest::RequestIds(replica.shard)));
        }
        let last_replica = self.monitor.get_shard(replica.shard).rank_replicas().pop();
        if point == SnapshotChunkSent
            && let Some(follower) = last_replica.filter(|&follower| follower != replica)
        {
            self.cycle_power(follower, DiskContent::Empty, Vec::new());
        }
    }

    fn cycle_power(
        &mut self,
        replica: ReplicaId,
        disk: DiskContent,
        crash_points: Vec<CrashPoint>,
    ) {
        let is_redundant = !select_redundant_replicas(&[replica], self.monitor).is_empty();
        let disk = if is_redundant { disk } else { DiskContent::Same };
        self.power_off(vec![replica], FIRST_WRITE_TRIGGER);
        self.apply_action(Action::PowerOn { replica, disk, crash_points });
    }

    fn power_off(&mut self, replicas: Vec<ReplicaId>, trigger: Trigger) {
        let (strategy, seed) = (self.fault.get_power_loss().strategy, self.random.next_u64());
        self.apply_action(Action::PowerOff { replicas, trigger, strategy, seed });
    }

    /// Plans what precedes the fault. Returns the replica that it leaves frozen during its rebuild.
    fn prepare_state(&mut self) -> Option<ReplicaId> {
        let state = self.fault.wait_for.unwrap_or_default();
        let rebuilding_replica = state.rebuild.then(|| {
            let replicas = self.monitor.get_shard(self.targets[0].shard).rank_replicas();
            let replica =
                replicas.into_iter().max_by_key(|replica| !self.targets.contains(replica));
            let replica = replica.expect("a fault starts on healthy shards");
            self.cycle_power(replica, DiskContent::Empty, vec![CrashPoint::SnapshotChunkReceived]);
            self.steps.push_back(PlanStep::WaitForCondition(Condition::Frozen(replica)));
            replica
        });
        self.stall_flushes();
        let (condition, awaits_count) =
            (Condition::Contention(state), state.waiters > 0 || state.in_doubt > 0);
        if state.lock_chain_depth > 0 && self.fault.flush_stall_s.is_some() && !awaits_count {
            // No transaction starts with a shard whose flushes have stalled for a second.
            let step_count = self.steps.len();
            self.apply_to_drives(DriveFault::ResumeFlushes);
            self.apply_to_stalled_peers(DriveFault::ResumeFlushes);
            self.add_sleep(STALL_GAP);
            self.stall_flushes();
            let repeated_steps = self.steps.split_off(step_count).into();
            self.steps.push_back(PlanStep::WaitAndRepeat(condition, repeated_steps));
        } else if state.lock_chain_depth > 0 || awaits_count {
            self.steps.push_back(PlanStep::WaitForCondition(condition));
        }
        rebuilding_replica
    }

    fn stall_flushes(&mut self) {
        if let Some(flush_stall_s) = self.fault.flush_stall_s {
            self.apply_to_drives(DriveFault::StallFlushes);
            self.apply_to_stalled_peers(DriveFault::StallFlushes);
            self.add_sleep(Duration::from_secs_f64(flush_stall_s));
        }
    }

    fn continue_rebuild(&mut self, replica: Option<ReplicaId>) {
        if let Some(replica) = replica {
            self.apply_action(build_disarming(replica));
            self.apply_action(Action::Thaw(replica));
        }
    }

    fn apply_to_stalled_peers(&mut self, fault: DriveFault) {
        if self.fault.stall_peers == Some(true) {
            let shards = list_shards(&self.targets).into_iter();
            let replicas = shards.flat_map(|shard| self.monitor.get_shard(shard).rank_replicas());
            let peers = replicas.filter(|replica| !self.targets.contains(replica));
            self.steps
                .push_back(PlanStep::Apply(peers.map(|peer| Action::Drive(peer, fault)).collect()));
        }
    }

    /// Kills the clients halfway, when their requests are parked.
    fn sleep_and_kill_clients(&mut self, duration: Duration) {
        if let Some(count @ 1..) = self.fault.wait_for.map(|state| state.parked_waiters) {
            self.steps.push_back(PlanStep::WaitForCondition(Condition::ParkedWaiters(count)));
        }
        self.add_sleep(duration / 2);
        self.kill_clients(self.fault.killed_clients);
        self.add_sleep(duration / 2);
    }

    fn kill_clients(&mut self, count: Option<u32>) {
        if let Some(count) = count {
            let seed = self.random.next_u64();
            self.apply_action(Action::Load(LoadRequest::KillClients { count, seed }));
        }
    }

    fn restart_after(&mut self, duration: Duration) {
        self.steps.extend([PlanStep::Sleep(duration), PlanStep::PowerOnStopped]);
    }

    fn add_sleep(&mut self, duration: Duration) {
        self.steps.push_back(PlanStep::Sleep(duration));
    }

    fn apply_action(&mut self, action: Action) {
        self.steps.push_back(PlanStep::Apply(vec![action]));
    }

    fn apply_to_drives(&mut self, fault: DriveFault) {
        self.apply_to_targets(|replica| Action::Drive(replica, fault));
    }

    fn apply_to_targets(&mut self, build_action: impl FnMut(ReplicaId) -> Action) {
        self.steps
            .push_back(PlanStep::Apply(self.targets.iter().copied().map(build_action).collect()));
    }
}

/// The steps that replace the rest of a plan when the state for which it waits was not reached.
pub(super) fn plan_cancellation(targets: &[ReplicaId]) -> VecDeque<PlanStep> {
    // The thaw covers a point that is reached between the timeout and the disarming.
    let actions: [fn(ReplicaId) -> Action; 3] = [build_disarming, Action::Thaw, |replica| {
        Action::Drive(replica, DriveFault::ResumeFlushes)
    }];
    let steps =
        actions.map(|action| PlanStep::Apply(targets.iter().copied().map(action).collect()));
    steps.into_iter().chain([PlanStep::PowerOnStopped, PlanStep::WaitForRecovery]).collect()
}

pub(super) fn plan_disk_replacement(replica: ReplicaId) -> [PlanStep; 2] {
    let restart = Action::PowerOn { replica, disk: DiskContent::Empty, crash_points: Vec::new() };
    [Action::Kill(replica), restart].map(|action| PlanStep::Apply(vec![action]))
}

fn build_disarming(replica: ReplicaId) -> Action {
    Action::ArmCrashPoints { replica, crash_points: Vec::new(), participant: None }
}

fn is_decision(point: CrashPoint) -> bool {
    use CrashPoint::*;
    matches!(
        point,
        TransactionDecisionExecuted | TransactionDecisionSaved | TransactionDecisionSent
    )
}
