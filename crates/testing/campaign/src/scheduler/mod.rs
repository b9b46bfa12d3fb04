//! The sans-IO fault scheduler: decides when each fault of a campaign starts, and on which replicas.
//!
//! Invariants:
//! - A fault starts only on healthy shards and, unless it runs in the background, has them to
//!   itself until every replica has caught up. So damage from different faults never adds up.
//! - Every shard recovers, or ends the run once it has made no progress for `recovery_timeout_s`.
//! - A timed fault that is due waits only for faults that have already started.

mod effect;
mod interpreter;
mod monitor;
mod outages;
mod plan;
mod queue;
mod recovery;
mod target;
mod trigger;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use flushline_checker::Violation;
use flushline_history::HarnessEvent;
use flushline_protocol::{ReplicaId, ShardId, Timestamp};
use flushline_random::{Random, derive_seed};
use flushline_workload::sum_phase_durations;
use serde::{Deserialize, Serialize};

use self::interpreter::{Context, RunningFault};
use self::monitor::{ClusterMonitor, ShardMonitor};
use self::outages::OutageTracker;
pub use self::outages::OutageWithoutRestart;
use self::plan::Planner;
use self::queue::build_queue;
pub use self::queue::{QueuedFault, queue_faults};
pub use self::target::Placement;
use self::target::list_shards;
use crate::{Action, ActionId, Campaign, ClusterConfig, Observation, RecoveryPath, ScheduleConfig};

const SEED_LABEL: u64 = u64::from_le_bytes(*b"schedule");
/// The longest time between calls of [`Scheduler::advance`], and so the precision of timeouts.
const MAX_ADVANCE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SchedulerOutput {
    /// Apply the action, record [`Action::to_events`] at the time at which it takes effect, and
    /// answer with [`Observation::ActionFinished`]. `fault_id` is 0 for the restart after an exit.
    Apply { id: ActionId, fault_id: u32, action: Action },
    /// Append the event to the harness's history stream.
    Record(HarnessEvent),
}

/// One attempt of a fault. Times count from the start of the load.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FaultRecord {
    pub id: u32,
    pub name: Option<String>,
    pub description: String,
    pub targets: Vec<ReplicaId>,
    /// When a timed fault was due.
    #[serde(default)]
    pub due_s: Option<f64>,
    pub start_s: f64,
    /// Each time at which the fault restarted, resumed or reconnected replicas.
    #[serde(default)]
    pub repair_times_s: Vec<f64>,
    pub end_s: f64,
    pub failover_count: u64,
    /// How often a target exited because of a disk fault.
    pub exit_count: u64,
    /// Restarted replicas that then installed a snapshot from a peer.
    pub rebuild_count: u64,
    /// The most fsyncs that were parked at once on one frozen target.
    pub parked_waiters: u64,
    /// The longest time for which a frozen target reported no status.
    pub frozen_status_gap_ms: Option<u64>,
    /// With a late or lost machine: the longest time from the return of power until a shard served.
    #[serde(default)]
    pub service_delay_s: Option<f64>,
    /// The fault had no effect, missed the state that it waited for, or lacks an expected failover.
    pub is_ineffective: bool,
}

#[derive(Clone, Debug, Default)]
pub struct ScheduleReport {
    pub load_start_time: Timestamp,
    pub failover_count: u64,
    /// How often all servers of a machine were seen to restart.
    pub machine_restart_count: u64,
    /// External outages in which all replicas of a shard were down at once, and restarted.
    pub whole_shard_outage_count: u64,
    /// External outages in which no replica restarted, in seconds since `load_start_time`.
    pub outages_without_restart: Vec<OutageWithoutRestart>,
    /// The attempts that have ended, in that order.
    pub faults: Vec<FaultRecord>,
    /// Shards that did not recover and processes that exited without a cause.
    pub violations: Vec<Violation>,
    /// Why the schedule ended early, if the service is not known to be at fault.
    pub abort_reason: Option<String>,
    /// The occurrences that the campaign asks for.
    pub planned_fault_count: u64,
    pub recovery_paths: BTreeMap<RecoveryPath, u64>,
}

pub struct Scheduler {
    cluster: ClusterConfig,
    /// At the start of the run.
    placement: Placement,
    config: ScheduleConfig,
    has_started: bool,
    /// The sum of the phases of the load.
    min_load_time: Duration,
    min_recovery_timeout: Duration,
    expects_elections: bool,
    now: Timestamp,
    /// When a fault last ran, or none was waiting to start.
    activity_time: Timestamp,
    /// The timed faults by due time, then the others in seeded order.
    queue: VecDeque<QueuedFault>,
    running: Vec<RunningFault>,
    started_fault_count: u32,
    outages: OutageTracker,
    context: Context,
    report: ScheduleReport,
}

impl Scheduler {
    /// Until [`Self::start_faults`], it only requires that the shards become healthy and stay so.
    /// The default placement is [`Placement::new`].
    pub fn new(campaign: &Campaign, placement: Option<Placement>, now: Timestamp) -> Self {
        let cluster = campaign.cluster;
        let placement = placement.unwrap_or_else(|| Placement::new(cluster, campaign.placement));
        let mut random = Random::new(derive_seed(campaign.seed, SEED_LABEL));
        let queue = build_queue(campaign, &placement, &mut random);
        let mut report =
            ScheduleReport { planned_fault_count: queue.len() as u64, ..ScheduleReport::default() };
        if campaign.loses_machine() && !placement.tolerates_lost_machine(cluster) {
            let reason = "lost_machine needs several replicas, and as many failure domains after the loss \
                          of any machine";
            report.abort_reason = Some(reason.to_owned());
        }
        let hop_time = campaign.build_checker_config(Duration::ZERO).hop_time;
        let expects_elections = hop_time >= flushline_checker::UNSTABLE_HOP_TIME;
        let create_monitor = |shard| {
            let mut monitor =
                ShardMonitor::new(cluster.list_shard_replicas(shard), now, expects_elections);
            // The observer of external faults polls only the replicas.
            monitor.min_witness_count.take_if(|_| campaign.schedule.external_faults);
            monitor
        };
        let mut monitor = ClusterMonitor(cluster.list_shards().map(create_monitor).collect());
        placement.witnesses.iter().for_each(|&id| monitor.get_shard_mut(id.shard).add_witness(id));
        Self {
            cluster,
            config: campaign.schedule.clone(),
            has_started: false,
            expects_elections,
            min_recovery_timeout: recovery::compute_min_recovery_timeout(campaign),
            min_load_time: sum_phase_durations(&campaign.phases),
            now,
            activity_time: now,
            queue,
            running: Vec::new(),
            started_fault_count: 0,
            outages: OutageTracker::new(&placement),
            context: Context {
                monitor,
                random,
                outputs: VecDeque::new(),
                network_rules: BTreeMap::new(),
                action_count: 0,
                recovery_paths: BTreeMap::new(),
            },
            report,
            placement,
        }
    }

    pub fn placement(&self) -> &Placement {
        &self.placement
    }

    /// `now` is the start of the load.
    pub fn start_faults(&mut self, now: Timestamp) {
        (self.has_started, self.report.load_start_time, self.now) = (true, now, now);
    }

    /// Includes the shards that faults have added, or are adding.
    pub fn cluster(&self) -> ClusterConfig {
        self.cluster
    }

    pub fn has_started(&self) -> bool {
        self.has_started
    }

    pub fn has_failed(&self) -> bool {
        !self.report.violations.is_empty() || self.report.abort_reason.is_some()
    }

    pub fn is_cluster_healthy(&self) -> bool {
        self.context.monitor.0.iter().all(|shard| shard.is_healthy)
    }

    pub fn handle_observation(&mut self, now: Timestamp, observation: Observation) {
        match observation {
            Observation::Unreachable { .. } | Observation::Restarted { .. }
                if !self.has_started => {}
            // An agent has started it, and no other member has reported its addition yet.
            Observation::Status { replica, .. }
                if self
                    .context
                    .monitor
                    .get_shard(replica.shard)
                    .find_member(replica.index)
                    .is_none() => {}
            Observation::Status { replica, status } => {
                for fault in &mut self.running {
                    fault.handle_status(now, replica, &status);
                }
                let previous = self.context.monitor.get_replica(replica).status.as_ref();
                let excluded_count = status.log.membership.excluded.len();
                if status.is_serving
                    && previous.is_some_and(|previous| {
                        previous.log.membership.excluded.len() < excluded_count
                    })
                {
                    self.context.count_recovery_path(RecoveryPath::MemberExclusion);
                }
                let shard = self.context.monitor.get_shard_mut(replica.shard);
                shard.handle_status(now, replica, status);
                self.outages.mark_reachable(replica);
            }
            Observation::Unreachable { replica } => self.handle_unreachable(now, replica),
            Observation::Restarted { replica } => self.handle_restart(now, replica),
            Observation::ActionFinished { id, result, age } => {
                for fault in &mut self.running {
                    fault.handle_result(id, result, age, &mut self.context);
                }
            }
            Observation::Exited { replica, exit } => self.handle_exit(now, replica, exit),
        }
    }

    /// Call after a batch of observations and at [`Self::next_deadline`].
    pub fn advance(&mut self, now: Timestamp) {
        self.now = now;
        if self.has_failed() {
            return;
        }
        if self.config.external_faults && self.has_started {
            self.advance_outages();
        }
        self.restart_exited_replicas();
        loop {
            let context = &mut self.context;
            let ended = self.running.extract_if(.., |fault| fault.advance(now, context));
            ended.collect::<Vec<_>>().into_iter().for_each(|fault| self.end_fault(fault));
            let next_fault = if self.has_started { self.take_next_fault() } else { None };
            let Some((fault, targets)) = next_fault else { break };
            self.start_fault(fault, targets);
        }
        self.check_recovery_timeouts();
        self.check_queue_progress();
    }

    pub fn next_deadline(&self) -> Timestamp {
        let min_healthy = Duration::from_secs_f64(self.config.min_healthy_s);
        let step_times = self.running.iter().filter_map(RunningFault::next_deadline);
        let start_times = self
            .queue
            .iter()
            .map_while(|fault| Some(self.report.load_start_time + fault.due_offset?));
        let healthy_times =
            self.context.monitor.0.iter().map(|shard| shard.stable_since + min_healthy);
        let times = step_times.chain(start_times).chain(healthy_times);
        times.filter(|&time| time > self.now).fold(self.now + MAX_ADVANCE_INTERVAL, Timestamp::min)
    }

    pub fn poll_output(&mut self) -> Option<SchedulerOutput> {
        self.context.outputs.pop_front()
    }

    /// Whether the schedule is waiting for statuses of `shard`. Others may be polled every 100 ms.
    pub fn is_faulted(&self, shard: ShardId) -> bool {
        let shard = self.context.monitor.get_shard(shard);
        shard.fault_count > 0 || !shard.is_healthy
    }

    /// Whether the next step for `shard` may depend on a status, so that polls should be frequent.
    pub fn awaits_status(&self, shard: ShardId) -> bool {
        let faults = self.running.iter().filter(|fault| fault.terms.contains_key(&shard));
        let is_sleeping = faults.map(RunningFault::is_sleeping).min().unwrap_or(false);
        self.has_started && self.is_faulted(shard) && !is_sleeping
    }

    /// Whether all faults and phases have ended and every shard is healthy, or a shard failed.
    pub fn is_finished(&self) -> bool {
        // Nothing but a period without an outage shows that external faults have ended.
        let min_healthy_s =
            if self.config.external_faults { self.config.min_healthy_s } else { 0.0 };
        let is_stable = |shard: &ShardMonitor| {
            shard.is_healthy
                && self.get_load_time().min(self.now - shard.stable_since).as_secs_f64()
                    >= min_healthy_s
        };
        let is_complete = self.remaining_fault_count() == 0
            && !self.outages.has_outage()
            && self.get_load_time() >= self.min_load_time
            && self.context.monitor.0.iter().all(is_stable);
        is_complete || self.has_failed()
    }

    pub fn remaining_fault_count(&self) -> usize {
        self.queue.len() + self.running.len()
    }

    /// Starts no more faults and skips the remaining phases, for example after a violation.
    pub fn cancel_remaining_faults(&mut self) {
        self.queue.clear();
        self.config.min_healthy_s = 0.0;
        (self.min_load_time, self.config.max_attempts) = (Duration::ZERO, 0);
    }

    /// Ends the schedule at once. The run is then inconclusive, with the first such `reason`.
    pub fn abort_schedule(&mut self, reason: String) {
        self.report.abort_reason.get_or_insert(reason);
    }

    pub fn get_failover_count(&self) -> u64 {
        self.report.failover_count
    }

    pub fn into_report(self) -> ScheduleReport {
        ScheduleReport { recovery_paths: self.context.recovery_paths, ..self.report }
    }

    fn get_load_time(&self) -> Duration {
        self.now - self.report.load_start_time
    }

    fn start_fault(&mut self, queued: QueuedFault, targets: Vec<ReplicaId>) {
        let Context { monitor, random, outputs, .. } = &mut self.context;
        let (fault, now) = (&*queued.config, self.now);
        self.started_fault_count += 1;
        let record = FaultRecord {
            id: self.started_fault_count,
            name: fault.name.clone(),
            description: fault.to_string(),
            targets: targets.clone(),
            due_s: queued
                .due_offset
                .filter(|_| queued.has_own_due_time)
                .map(|offset| offset.as_secs_f64()),
            start_s: (now - self.report.load_start_time).as_secs_f64(),
            ..FaultRecord::default()
        };
        let mut shards = list_shards(&targets);
        for &shard in &shards {
            let shard = monitor.get_shard_mut(shard);
            shard.fault_count += 1;
            shard.is_reserved = !fault.is_background();
        }
        let cluster = self.cluster;
        self.cluster.shards += fault.kind.count_added_shards();
        if self.cluster != cluster {
            // The existing shards must stay available.
            shards = (cluster.shards..self.cluster.shards).map(ShardId).collect();
            monitor.0.extend(shards.iter().map(|&shard| {
                ShardMonitor::new(cluster.list_shard_replicas(shard), now, self.expects_elections)
            }));
        }
        let (fault_id, description) = (record.id, record.description.clone());
        let event = HarnessEvent::FaultStarted { fault_id, description, shards };
        outputs.extend(fault.is_recorded().then_some(SchedulerOutput::Record(event)));

        let (duration, placement, steps) = (queued.duration, &self.placement, VecDeque::new());
        let planner =
            Planner { fault, cluster, placement, targets, duration, now, monitor, random, steps };
        let mut steps = planner.plan_fault();
        if self.config.restore_leaders && !fault.is_background() {
            steps.push_back(plan::PlanStep::RestoreLeaders);
        }
        self.running.push(RunningFault::new(now, queued, record, steps, monitor));
    }

    fn end_fault(&mut self, fault: RunningFault) {
        let failover_count = fault.count_failovers(&self.context.monitor);
        let has_taken_effect = fault.has_taken_effect();
        let (mut queued, mut record) = (fault.queued, fault.record);
        for &shard in fault.terms.keys() {
            let shard = self.context.monitor.get_shard_mut(shard);
            shard.fault_count -= 1;
            if !queued.config.is_background() {
                shard.is_reserved = false;
            }
            shard.stable_since = self.now;
        }
        let event = HarnessEvent::FaultEnded { fault_id: record.id };
        self.context
            .outputs
            .extend(queued.config.is_recorded().then_some(SchedulerOutput::Record(event)));

        record.end_s = self.get_load_time().as_secs_f64();
        record.failover_count = if queued.config.can_cause_failover() { failover_count } else { 0 };
        record.is_ineffective = fault.has_missed_trigger
            || !has_taken_effect
            || failover_count < fault.expected_failover_count;
        queued.attempt_count += 1;
        queued.has_own_due_time = false;
        // A lost machine cannot lose power again.
        let is_repeatable = !queued.config.loses_machine();
        if record.is_ineffective && is_repeatable && queued.attempt_count < self.config.max_attempts
        {
            let timed_count = self.queue.partition_point(|fault| fault.due_offset.is_some());
            self.queue.insert(timed_count, queued);
        }
        self.report.failover_count += record.failover_count;
        self.report.faults.push(record);
    }

    fn restart_exited_replicas(&mut self) {
        let replicas = self.context.monitor.0.iter().flat_map(ShardMonitor::iter_members);
        for replica in Vec::from_iter(replicas.map(|replica| replica.id)) {
            let monitor = self.context.monitor.get_replica(replica);
            if monitor.restart_time.is_some_and(|time| time <= self.now) && !monitor.is_held_down {
                self.context.emit_action(0, Action::build_restart(replica));
            }
        }
    }
}
