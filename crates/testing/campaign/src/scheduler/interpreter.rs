//! Runs the steps of one fault, and verifies the failovers that it causes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use flushline_faults::{ActionKind, CrashPoint};
use flushline_history::HarnessEvent;
use flushline_protocol::{NetworkRule, ReplicaId, ReplicaStatus, Role, ShardId, Term, Timestamp};
use flushline_random::Random;

use super::monitor::{ClusterMonitor, ShardMonitor};
use super::plan::{PlanStep, plan_cancellation, plan_disk_replacement};
use super::queue::QueuedFault;
use super::trigger::Condition;
use super::{FaultRecord, SchedulerOutput};
use crate::{Action, ActionId, ActionResult, Fault, RecoveryPath, Trigger, is_isolated};

/// How long a fault waits for a successor, or for the load to cause a mutation or a flush.
const STEP_TIMEOUT: Duration = Duration::from_secs(5);
const CONDITION_TIMEOUT: Duration = Duration::from_secs(5);
/// Of [`PlanStep::WaitAndRepeat`].
const REPETITION_INTERVAL: Duration = Duration::from_secs(1);

/// The state that all running faults share.
pub(super) struct Context {
    pub monitor: ClusterMonitor,
    pub random: Random,
    pub outputs: VecDeque<SchedulerOutput>,
    /// By fault id.
    pub network_rules: BTreeMap<u32, Vec<NetworkRule>>,
    pub action_count: u64,
    pub recovery_paths: BTreeMap<RecoveryPath, u64>,
}

impl Context {
    pub fn count_recovery_path(&mut self, path: RecoveryPath) {
        *self.recovery_paths.entry(path).or_default() += 1;
    }

    pub fn emit_action(&mut self, fault_id: u32, action: Action) -> ActionId {
        // These flags must be set before any consequence of the action can be observed.
        for &replica in action.replicas() {
            let monitor = self.monitor.get_replica_mut(replica);
            match action {
                _ if action.fails_flush() => monitor.has_pending_flush_failure = true,
                _ if action.damages_sector() => monitor.is_corrupted = true,
                Action::PowerOff { .. } | Action::Kill(_) => monitor.is_held_down = true,
                Action::PowerOn { .. } | Action::ForceStart(_) => {
                    (monitor.is_held_down, monitor.restart_time) = (false, None)
                }
                _ => {}
            }
        }
        if let Action::ReplaceMember(replica) = action {
            self.monitor.get_shard_mut(replica.shard).add_successor(replica);
        }
        self.action_count += 1;
        let id = ActionId(self.action_count);
        self.outputs.push_back(SchedulerOutput::Apply { id, fault_id, action });
        id
    }
}

#[derive(Clone, Copy, Debug)]
enum Wait {
    Time(Timestamp),
    /// For a leader after `term`. With `cuts_power`, also for its first saved mutation.
    Successor {
        shard: ShardId,
        term: Term,
        deadline: Timestamp,
        cuts_power: bool,
    },
    PreferredLeaders {
        deadline: Timestamp,
    },
    FlushFailures {
        deadline: Timestamp,
    },
    Condition {
        condition: Condition,
        deadline: Timestamp,
    },
    Recovery {
        start: Timestamp,
    },
}

pub(super) struct RunningFault {
    pub queued: QueuedFault,
    pub record: FaultRecord,
    /// For each shard, the term after which a new leader is a failover not yet counted.
    pub terms: BTreeMap<ShardId, Term>,
    pub expected_failover_count: u64,
    pub has_missed_trigger: bool,
    is_injected: bool,
    /// Of the deepest chain through the fault's shards, while the fault waits for one.
    pub lock_chain_depth: u32,
    /// When the wait of a [`PlanStep::WaitAndRepeat`] ends for good, and the steps before its next part.
    repetition: Option<(Timestamp, Vec<PlanStep>)>,
    start_time: Timestamp,
    /// When all shards were first healthy in the current recovery.
    healthy_time: Option<Timestamp>,
    /// Those that the fault's network rules separate from a majority of their shard.
    isolated_replicas: BTreeSet<ReplicaId>,
    /// Started by this fault, and not yet seen to have installed a snapshot.
    restarted_replicas: BTreeSet<ReplicaId>,
    steps: VecDeque<PlanStep>,
    outstanding_actions: BTreeMap<ActionId, Action>,
    wait: Option<Wait>,
    /// When each replica that this fault keeps frozen last reported its status.
    frozen_status_times: BTreeMap<ReplicaId, Timestamp>,
    /// Since when each shard that does not serve yet is expected to.
    service_due_times: BTreeMap<ShardId, Timestamp>,
}

impl RunningFault {
    pub fn new(
        start_time: Timestamp,
        queued: QueuedFault,
        record: FaultRecord,
        steps: VecDeque<PlanStep>,
        monitor: &ClusterMonitor,
    ) -> Self {
        let mut terms = BTreeMap::new();
        let mut expected_failover_count = 0;
        for &target in &record.targets {
            let shard = monitor.get_shard(target.shard);
            let (leader, status) = shard.find_leader().expect("a fault starts on healthy shards");
            terms.insert(target.shard, status.log.term);
            if target == leader {
                expected_failover_count += queued.config.count_failovers_per_leader();
            }
        }
        Self {
            queued,
            record,
            terms,
            expected_failover_count,
            has_missed_trigger: false,
            is_injected: false,
            lock_chain_depth: 0,
            repetition: None,
            start_time,
            healthy_time: None,
            isolated_replicas: BTreeSet::new(),
            restarted_replicas: BTreeSet::new(),
            steps,
            outstanding_actions: BTreeMap::new(),
            wait: None,
            frozen_status_times: BTreeMap::new(),
            service_due_times: BTreeMap::new(),
        }
    }

    pub fn handle_status(&mut self, now: Timestamp, replica: ReplicaId, status: &ReplicaStatus) {
        let mut point_counts = status.crash_point_counts.iter();
        if point_counts.any(|&(point, count)| point == CrashPoint::SnapshotInstalled && count > 0) {
            self.record.rebuild_count += u64::from(self.restarted_replicas.remove(&replica));
        }
        if status.is_serving
            && status.has_saved_mutation
            && self.terms.get(&replica.shard).is_some_and(|&term| term < status.log.term)
            && let Some(due_time) = self.service_due_times.remove(&replica.shard)
        {
            self.record_service_delay(now - due_time);
        }
        if status.is_frozen && self.record.targets.contains(&replica) {
            self.is_injected |= matches!(self.queued.config.kind, Fault::Freeze { .. });
            self.record.parked_waiters = self.record.parked_waiters.max(status.parked_fsync_count);
            if self.end_status_gap(now, replica) {
                self.frozen_status_times.insert(replica, now);
            }
        }
    }

    fn record_service_delay(&mut self, delay: Duration) {
        let longest = self.record.service_delay_s.get_or_insert_default();
        *longest = longest.max(delay.as_secs_f64());
    }

    /// Returns whether this fault kept `replica` frozen until `now`.
    fn end_status_gap(&mut self, now: Timestamp, replica: ReplicaId) -> bool {
        let previous_time = self.frozen_status_times.remove(&replica);
        let gap_ms = previous_time.map(|time| (now - time).as_millis() as u64);
        self.record.frozen_status_gap_ms = self.record.frozen_status_gap_ms.max(gap_ms);
        previous_time.is_some()
    }

    fn track_freeze(&mut self, now: Timestamp, action: &Action) {
        for &replica in action.replicas() {
            match action {
                Action::Freeze(_) => _ = self.frozen_status_times.insert(replica, now),
                Action::Thaw(_) | Action::PowerOff { .. } => _ = self.end_status_gap(now, replica),
                _ => {}
            }
        }
    }

    /// Ignores the results of other faults' actions.
    pub fn handle_result(
        &mut self,
        id: ActionId,
        result: ActionResult,
        age: Duration,
        context: &mut Context,
    ) {
        let Some(action) = self.outstanding_actions.remove(&id) else { return };
        if result == ActionResult::Applied {
            // The return of the preferred leaders follows the fault.
            self.is_injected |= self.queued.config.is_injected_by(&action)
                && !matches!(self.wait, Some(Wait::PreferredLeaders { .. }));
            for &replica in action.replicas() {
                let paths = RecoveryPath::list_caused_by(
                    &action,
                    context.monitor.get_replica(replica).status.as_deref(),
                );
                paths.into_iter().for_each(|path| context.count_recovery_path(path));
            }
        }
        if let Action::PowerOn { replica, .. } = action {
            self.restarted_replicas.insert(replica);
        }
        let Action::PowerOff { replicas, trigger, .. } = action else {
            return;
        };
        let is_missed = result == ActionResult::Skipped && trigger.is_required();
        for &replica in &replicas {
            let monitor = context.monitor.get_replica_mut(replica);
            if is_missed {
                monitor.is_held_down = false;
            } else {
                (monitor.status, monitor.has_pending_flush_failure) = (None, false);
            }
        }
        if is_missed {
            self.has_missed_trigger = true;
            self.steps = plan_cancellation(&replicas);
        } else if let Some(PlanStep::Sleep(duration)) = self.steps.front_mut() {
            *duration = duration.saturating_sub(age);
        }
    }

    pub fn has_taken_effect(&self) -> bool {
        let is_flush_failure = matches!(self.queued.config.kind, Fault::FlushFailure { .. });
        self.is_injected || is_flush_failure && self.record.exit_count > 0
    }

    /// Runs steps until one must wait. Returns whether the fault has ended.
    pub fn advance(&mut self, now: Timestamp, context: &mut Context) -> bool {
        while self.outstanding_actions.is_empty() {
            if let Some(wait) = self.wait {
                if !self.poll_wait(now, wait, context) {
                    break;
                }
                self.wait = None;
            } else if let Some(step) = self.steps.pop_front() {
                self.start_step(now, step, context);
            } else {
                // A shard that has saved no mutation yet has needed at least this long.
                if let Some(&due_time) = self.service_due_times.values().min() {
                    self.record_service_delay(now - due_time);
                }
                return true;
            }
        }
        false
    }

    /// Other waits end on a status, which drivers poll for.
    pub fn next_deadline(&self) -> Option<Timestamp> {
        match self.wait? {
            Wait::Time(deadline)
            | Wait::PreferredLeaders { deadline }
            | Wait::FlushFailures { deadline }
            | Wait::Condition { deadline, .. }
            | Wait::Successor { deadline, .. } => Some(deadline),
            Wait::Recovery { .. } => None,
        }
    }

    /// Whether the fault only waits for a time, and measures nothing meanwhile.
    pub fn is_sleeping(&self) -> bool {
        matches!(self.wait, Some(Wait::Time(_)))
            && self.frozen_status_times.is_empty()
            && self.service_due_times.is_empty()
    }

    pub fn get_condition(&self) -> Option<Condition> {
        match self.wait? {
            Wait::Condition { condition, .. } => Some(condition),
            _ => None,
        }
    }

    pub fn get_recovery_start(&self) -> Option<Timestamp> {
        match self.wait? {
            Wait::Recovery { start } => Some(start),
            _ => None,
        }
    }

    /// Counts, once all replicas have caught up, the new leaders that saved a mutation.
    pub fn count_failovers(&self, monitor: &ClusterMonitor) -> u64 {
        let successors = self
            .terms
            .iter()
            .filter_map(|(&shard, &term)| monitor.get_shard(shard).find_successor(term))
            .filter(|(_, status)| status.has_saved_mutation);
        self.record.failover_count + successors.count() as u64
    }

    fn start_step(&mut self, now: Timestamp, step: PlanStep, context: &mut Context) {
        let deadline = now + STEP_TIMEOUT;
        let condition_timeout =
            self.queued.config.get_trigger_timeout().unwrap_or(CONDITION_TIMEOUT);
        match step {
            PlanStep::Apply(actions) => {
                let is_repair = |action| {
                    matches!(
                        action,
                        &(Action::PowerOn { .. } | Action::Resume(_) | Action::Thaw(_))
                    )
                };
                if actions.iter().any(is_repair) {
                    self.record_repair(now);
                }
                for action in actions {
                    self.track_freeze(now, &action);
                    self.apply_action(action, context);
                }
            }
            PlanStep::Sleep(duration) => self.wait = Some(Wait::Time(now + duration)),
            PlanStep::SetNetworkRules(mut rules) => {
                rules.iter_mut().for_each(|rule| rule.id = self.record.id.into());
                self.record_isolation(now, &rules, context);
                let confirmation = Action::ConfirmNetworkRule(self.record.id.into());
                if rules.is_empty() && self.queued.config.is_injected_by(&confirmation) {
                    self.apply_action(confirmation, context);
                }
                context.network_rules.insert(self.record.id, rules);
                context.network_rules.retain(|_, rules| !rules.is_empty());
                let rules = context.network_rules.values().flatten().cloned().collect();
                self.apply_action(Action::SetNetworkRules(rules), context);
            }
            PlanStep::PowerOffSuccessor(shard) => {
                let term = self.terms[&shard];
                self.wait = Some(Wait::Successor { shard, term, deadline, cuts_power: true });
            }
            PlanStep::PowerOnStopped => {
                let shards = self.terms.keys().map(|&shard| context.monitor.get_shard(shard));
                let stopped = shards
                    .flat_map(ShardMonitor::iter_members)
                    .filter(|replica| replica.is_held_down);
                let actions = stopped.map(|replica| Action::build_restart(replica.id)).collect();
                self.steps.push_front(PlanStep::Apply(actions));
            }
            PlanStep::TransferLeadership(replica) => {
                let monitor = context.monitor.get_shard(replica.shard);
                if let Some((leader, status)) = monitor.find_leader()
                    && leader == replica
                    && let Some(successor) = monitor.rank_replicas().get(1)
                {
                    let (shard, term) = (leader.shard, status.log.term);
                    self.wait = Some(Wait::Successor { shard, term, deadline, cuts_power: false });
                    let action = Action::TransferLeadership { leader, to: successor.index };
                    self.apply_action(action, context);
                }
            }
            PlanStep::RestoreLeaders => {
                // The transfers must not count as failovers.
                self.record.failover_count = self.count_failovers(&context.monitor);
                self.terms.values_mut().for_each(|term| *term = Term(u64::MAX));
                let shards = self.terms.keys().map(|&shard| context.monitor.get_shard(shard));
                for action in Vec::from_iter(shards.filter_map(ShardMonitor::plan_leader_return)) {
                    self.apply_action(action, context);
                }
                self.wait = Some(Wait::PreferredLeaders { deadline });
            }
            PlanStep::WaitForCondition(condition) => {
                self.wait = Some(Wait::Condition { condition, deadline: now + condition_timeout });
            }
            PlanStep::WaitAndRepeat(condition, steps) => {
                let end = self.repetition.take().map_or(now + condition_timeout, |(end, _)| end);
                self.repetition = Some((end, steps));
                self.wait = Some(Wait::Condition {
                    condition,
                    deadline: end.min(now + REPETITION_INTERVAL),
                });
            }
            PlanStep::ExpectService(shards) => {
                self.service_due_times.extend(shards.into_iter().map(|shard| (shard, now)));
            }
            PlanStep::RequireWitnesses(count) => {
                for &shard in self.terms.keys() {
                    context.monitor.get_shard_mut(shard).require_witnesses(count);
                }
            }
            PlanStep::WaitForFlushFailures => self.wait = Some(Wait::FlushFailures { deadline }),
            PlanStep::WaitForRecovery => {
                for &shard in self.terms.keys() {
                    context.monitor.get_shard_mut(shard).start_recovery(now);
                }
                self.healthy_time = None;
                self.wait = Some(Wait::Recovery { start: now });
            }
        }
    }

    /// Returns whether `wait` is over.
    fn poll_wait(&mut self, now: Timestamp, wait: Wait, context: &mut Context) -> bool {
        match wait {
            Wait::Time(deadline) => now >= deadline,
            Wait::Condition { condition, deadline } => {
                let is_met = self.is_condition_met(condition, &context.monitor);
                if is_met {
                    self.repetition = None;
                } else if let Some((end, steps)) = &self.repetition
                    && (deadline..*end).contains(&now)
                {
                    let wait_step = PlanStep::WaitAndRepeat(condition, steps.clone());
                    self.steps = steps
                        .iter()
                        .cloned()
                        .chain([wait_step])
                        .chain(self.steps.drain(..))
                        .collect();
                } else if now >= deadline {
                    let shards = self.terms.keys().map(|&shard| context.monitor.get_shard(shard));
                    let replicas = Vec::from_iter(shards.flat_map(ShardMonitor::rank_replicas));
                    (self.has_missed_trigger, self.steps) = (true, plan_cancellation(&replicas));
                }
                is_met || now >= deadline
            }
            Wait::PreferredLeaders { deadline } => {
                let mut shards = self.terms.keys().map(|&shard| context.monitor.get_shard(shard));
                now >= deadline
                    || shards.all(|shard| shard.is_healthy && shard.plan_leader_return().is_none())
            }
            Wait::FlushFailures { deadline } => {
                let mut targets =
                    self.record.targets.iter().map(|&id| context.monitor.get_replica(id));
                now >= deadline || !targets.any(|target| target.has_pending_flush_failure)
            }
            Wait::Successor { shard, term, deadline, cuts_power } => {
                let successor = context.monitor.get_shard(shard).find_successor(term);
                let Some((successor, status)) =
                    successor.filter(|(_, status)| status.has_saved_mutation || !cuts_power)
                else {
                    return now >= deadline;
                };
                if cuts_power {
                    self.terms.insert(shard, status.log.term);
                    self.record.failover_count += 1;
                    self.record.targets.push(successor);
                    let action = Action::PowerOff {
                        replicas: vec![successor],
                        trigger: Trigger::Now,
                        strategy: self.queued.config.get_power_loss().strategy,
                        seed: context.random.next_u64(),
                    };
                    self.apply_action(action, context);
                }
                true
            }
            Wait::Recovery { .. } => {
                self.replace_unidentified_disk(&context.monitor)
                    || self.poll_recovery(now, &context.monitor)
            }
        }
    }

    /// Repeated damage can destroy both copies of a disk's identity. The replica then waits for an
    /// operator to replace the disk. Returns whether it has planned that.
    fn replace_unidentified_disk(&mut self, monitor: &ClusterMonitor) -> bool {
        let mut targets = self.record.targets.iter().map(|&id| monitor.get_replica(id));
        if let Fault::RandomSequence { damages_sectors: true, .. } = self.queued.config.kind
            && let Some(replica) = targets.find(|replica| {
                replica.is_corrupted
                    && replica
                        .status
                        .as_ref()
                        .is_some_and(|status| status.log.role == Role::Foreign)
            })
        {
            let steps =
                plan_disk_replacement(replica.id).into_iter().chain([PlanStep::WaitForRecovery]);
            self.steps = steps.chain(self.steps.drain(..)).collect();
            return true;
        }
        false
    }

    /// A new leader gets [`STEP_TIMEOUT`] to save the mutation that verifies its failover.
    fn poll_recovery(&mut self, now: Timestamp, monitor: &ClusterMonitor) -> bool {
        if !self.terms.keys().all(|&shard| monitor.get_shard(shard).is_healthy) {
            return false;
        }
        let mut successors = self
            .terms
            .iter()
            .filter_map(|(&shard, &term)| monitor.get_shard(shard).find_successor(term));
        !self.queued.config.can_cause_failover()
            || successors.all(|(_, status)| status.has_saved_mutation)
            || now - *self.healthy_time.get_or_insert(now) >= STEP_TIMEOUT
    }

    /// Tells the checker, which measures a stall from the isolation of a leader.
    fn record_isolation(&mut self, now: Timestamp, rules: &[NetworkRule], context: &mut Context) {
        let mut isolated = BTreeSet::new();
        for &shard in self.terms.keys() {
            let replicas = context.monitor.get_shard(shard).replicas.iter();
            let members: Vec<_> = replicas.map(|replica| replica.id).collect();
            isolated
                .extend(members.iter().filter(|&&replica| is_isolated(replica, &members, rules)));
        }
        for &replica in isolated.symmetric_difference(&self.isolated_replicas) {
            let action = if isolated.contains(&replica) {
                ActionKind::Isolate
            } else {
                ActionKind::Reconnect
            };
            let event = HarnessEvent::ActionApplied { fault_id: self.record.id, replica, action };
            context.outputs.push_back(SchedulerOutput::Record(event));
        }
        if !self.isolated_replicas.is_subset(&isolated) {
            self.record_repair(now);
        }
        self.isolated_replicas = isolated;
    }

    fn record_repair(&mut self, now: Timestamp) {
        self.record
            .repair_times_s
            .push(self.record.start_s + (now - self.start_time).as_secs_f64());
    }

    fn apply_action(&mut self, action: Action, context: &mut Context) {
        let id = context.emit_action(self.record.id, action.clone());
        self.outstanding_actions.insert(id, action);
    }
}
