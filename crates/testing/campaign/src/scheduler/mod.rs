//! The sans-IO fault scheduler: decides when each fault of a campaign starts, and on which replicas.
//!
//! Invariants:
//! - A fault starts only on healthy shards and, unless it runs in the background, has them to
//!   itself until every replica has caught up. So damage from different faults never adds up.
//! - Every shard either recovers within `recovery_timeout_s` or ends the run with a violation.

mod interpreter;
mod monitor;
mod outages;
mod plan;
mod target;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use flushline_checker::{Actor, Rule, Step, Violation};
use flushline_faults::ExitCause;
use flushline_history::HarnessEvent;
use flushline_protocol::{ReplicaId, ShardId, Timestamp};
use flushline_random::{Random, derive_seed};
use flushline_workload::sum_phase_durations;
use serde::{Deserialize, Serialize};

use self::interpreter::{Context, RunningFault};
use self::monitor::{ClusterMonitor, ShardMonitor};
use self::outages::OutageTracker;
use self::plan::Planner;
pub use self::target::Placement;
use self::target::{list_shards, select_fixed_targets, select_targets_by_role};
use crate::{Action, ActionId, Campaign, ClusterConfig, FaultConfig, Observation, ScheduleConfig};

const SEED_LABEL: u64 = u64::from_le_bytes(*b"schedule");
/// The delay before a process that exited after a disk fault is started again.
const RESTART_DELAY: Duration = Duration::from_millis(200);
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
    pub start_s: f64,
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
    /// The crash point was not reached, or an expected failover did not happen.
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
    /// The attempts that have ended, in that order.
    pub faults: Vec<FaultRecord>,
    /// Shards that did not recover and processes that exited without a cause.
    pub violations: Vec<Violation>,
}

struct QueuedFault {
    config: Arc<FaultConfig>,
    fixed_targets: Option<Vec<ReplicaId>>,
    /// From the start of the load. A timed fault, which has one, ignores the limits of `[schedule]`.
    due_offset: Option<Duration>,
    attempt_count: u32,
}

pub struct Scheduler {
    cluster: ClusterConfig,
    config: ScheduleConfig,
    has_started: bool,
    /// The sum of the phases of the load.
    min_load_time: Duration,
    now: Timestamp,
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
        let placement = placement.unwrap_or_else(|| Placement::new(cluster));
        let mut random = Random::new(derive_seed(campaign.seed, SEED_LABEL));
        let create_monitor = |shard| ShardMonitor::new(cluster.list_shard_replicas(shard), now);
        Self {
            cluster,
            config: campaign.schedule.clone(),
            has_started: false,
            min_load_time: sum_phase_durations(&campaign.phases),
            now,
            queue: build_queue(campaign, &placement, &mut random).into(),
            running: Vec::new(),
            started_fault_count: 0,
            outages: OutageTracker::new(&placement),
            context: Context {
                monitor: ClusterMonitor(cluster.list_shards().map(create_monitor).collect()),
                random,
                outputs: VecDeque::new(),
                network_rules: BTreeMap::new(),
                action_count: 0,
            },
            report: ScheduleReport::default(),
        }
    }

    /// `now` is the start of the load.
    pub fn start_faults(&mut self, now: Timestamp) {
        (self.has_started, self.report.load_start_time, self.now) = (true, now, now);
    }

    pub fn has_started(&self) -> bool {
        self.has_started
    }

    pub fn has_failed(&self) -> bool {
        !self.report.violations.is_empty()
    }

    pub fn is_cluster_healthy(&self) -> bool {
        self.context.monitor.0.iter().all(|shard| shard.is_healthy)
    }

    pub fn handle_observation(&mut self, now: Timestamp, observation: Observation) {
        match observation {
            Observation::Unreachable { .. } | Observation::Restarted { .. }
                if !self.has_started => {}
            Observation::Status { replica, status } => {
                for fault in &mut self.running {
                    fault.handle_status(now, replica, &status);
                }
                let shard = self.context.monitor.get_shard_mut(replica.shard);
                shard.handle_status(now, replica.index, status);
                self.outages.mark_reachable(replica);
            }
            Observation::Unreachable { replica } => self.handle_unreachable(now, replica),
            Observation::Restarted { replica } => self.handle_restart(now, replica),
            // A kill is an external fault, after which the agent starts the server again.
            Observation::Exited { exit, .. }
                if self.config.external_faults && exit.cause == ExitCause::Killed => {}
            Observation::ActionFinished { id, result } => {
                for fault in &mut self.running {
                    fault.handle_result(id, result, &mut self.context);
                }
            }
            Observation::Exited { replica, exit } => {
                for record in self.running.iter_mut().map(|fault| &mut fault.record) {
                    record.exit_count += u64::from(record.targets.contains(&replica));
                }
                let monitor = self.context.monitor.get_replica_mut(replica);
                if monitor.has_reason_to_exit() && exit.cause == ExitCause::Error {
                    monitor.has_pending_flush_failure = false;
                    monitor.restart_time = Some(now + RESTART_DELAY);
                } else {
                    monitor.status = None;
                    let message = format!("{replica} exited unexpectedly: {exit}");
                    self.report_violation(now, replica.shard, Rule::ServerExit, message);
                }
                self.context.monitor.get_shard_mut(replica.shard).discard_statuses(now);
            }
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
            if !self.has_started || !self.start_next_fault() {
                break;
            }
        }
        self.check_recovery_timeouts();
    }

    pub fn next_deadline(&self) -> Timestamp {
        let min_healthy = Duration::from_secs_f64(self.config.min_healthy_s);
        let step_times = self.running.iter().filter_map(RunningFault::next_deadline);
        let start_times = self
            .queue
            .iter()
            .map_while(|fault| Some(self.report.load_start_time + fault.due_offset?));
        let healthy_times = self.context.monitor.0.iter().map(|it| it.stable_since + min_healthy);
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

    pub fn get_report(&self) -> &ScheduleReport {
        &self.report
    }

    fn get_load_time(&self) -> Duration {
        self.now - self.report.load_start_time
    }

    /// Starts the first queued fault whose shards are available, and returns whether there was one.
    fn start_next_fault(&mut self) -> bool {
        let reserved_count = self.context.monitor.0.iter().filter(|it| it.is_reserved).count();
        for index in 0..self.queue.len() {
            let Some(targets) = self.select_targets(index) else { continue };
            let fault = &self.queue[index];
            let faulted_count = reserved_count + list_shards(&targets).len();
            let is_paced = fault.due_offset.is_none() && !fault.config.is_background();
            if is_paced
                && reserved_count > 0
                && faulted_count > self.config.max_faulted_shards.into()
            {
                // Letting smaller faults pass would push every larger one to the end of the run.
                return false;
            }
            let fault = self.queue.remove(index).expect("index is below the length of the queue");
            self.start_fault(fault, targets);
            return true;
        }
        false
    }

    fn select_targets(&mut self, index: usize) -> Option<Vec<ReplicaId>> {
        let (fault, load_time) = (&self.queue[index], self.get_load_time());
        let Context { monitor, random, .. } = &mut self.context;
        let min_healthy = match fault.due_offset {
            Some(due_offset) if due_offset > load_time => return None,
            Some(_) => Duration::ZERO,
            None => Duration::from_secs_f64(self.config.min_healthy_s),
        };
        let is_available = |shard| {
            let shard = monitor.get_shard(shard);
            !shard.is_reserved
                && shard.is_healthy
                && load_time.min(self.now - shard.stable_since) >= min_healthy
        };
        if let Some(targets) = &fault.fixed_targets {
            return targets
                .iter()
                .all(|target| is_available(target.shard))
                .then(|| targets.clone());
        }
        let candidates =
            self.cluster.list_shards().filter(|&shard| fault.config.is_candidate(shard));
        let shards = candidates.filter(|&shard| is_available(shard)).collect();
        select_targets_by_role(&fault.config, shards, monitor, random)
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
            start_s: (now - self.report.load_start_time).as_secs_f64(),
            ..FaultRecord::default()
        };
        let shards = list_shards(&targets);
        for &shard in &shards {
            let shard = monitor.get_shard_mut(shard);
            shard.fault_count += 1;
            shard.is_reserved = !fault.is_background();
        }
        let (fault_id, description) = (record.id, record.description.clone());
        let event = HarnessEvent::FaultStarted { fault_id, description, shards };
        outputs.push_back(SchedulerOutput::Record(event));

        let duration = Duration::from_secs_f64(fault.duration_s.unwrap_or(self.config.power_off_s));
        let planner = Planner {
            fault,
            cluster: self.cluster,
            targets,
            duration,
            now,
            monitor,
            random,
            steps: [].into(),
        };
        let mut steps = planner.plan_fault();
        if self.config.restore_leaders && !fault.is_background() {
            steps.push_back(plan::Step::RestoreLeaders);
        }
        self.running.push(RunningFault::new(queued, record, steps, monitor));
    }

    fn end_fault(&mut self, fault: RunningFault) {
        let failover_count = fault.count_failovers(&self.context.monitor);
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
        self.context.outputs.push_back(SchedulerOutput::Record(event));

        record.end_s = self.get_load_time().as_secs_f64();
        record.failover_count = if queued.config.can_cause_failover() { failover_count } else { 0 };
        record.is_ineffective =
            fault.has_missed_trigger || failover_count < fault.expected_failover_count;
        queued.attempt_count += 1;
        if record.is_ineffective && queued.attempt_count < self.config.max_attempts {
            let timed_count = self.queue.partition_point(|fault| fault.due_offset.is_some());
            self.queue.insert(timed_count, queued);
        }
        self.report.failover_count += record.failover_count;
        self.report.faults.push(record);
    }

    fn restart_exited_replicas(&mut self) {
        for replica in self.cluster.list_replicas() {
            let monitor = self.context.monitor.get_replica(replica);
            if monitor.restart_time.is_some_and(|time| time <= self.now) && !monitor.is_held_down {
                self.context.emit_action(0, Action::build_restart(replica));
            }
        }
    }

    /// The timeout of a shard runs while no fault is still acting on it.
    fn check_recovery_timeouts(&mut self) {
        let timeout_s = self.config.recovery_timeout_s;
        for shard in self.cluster.list_shards() {
            let monitor = self.context.monitor.get_shard(shard);
            if monitor.is_healthy {
                continue;
            }
            let faults = self.running.iter().filter(|fault| fault.terms.contains_key(&shard));
            let starts = faults.clone().map(|fault| fault.get_recovery_start().unwrap_or(self.now));
            if (self.now - starts.max().unwrap_or(monitor.stable_since)).as_secs_f64() > timeout_s {
                let mut message = format!("shard {shard} did not recover within {timeout_s} s");
                for RunningFault { record, .. } in faults {
                    message += &format!("; fault {}: {}", record.id, record.description);
                }
                self.report_violation(self.now, shard, Rule::RecoveryTimeout, message);
            }
        }
    }

    fn report_violation(&mut self, time: Timestamp, shard: ShardId, rule: Rule, message: String) {
        if let Some(first) = self.report.violations.iter_mut().find(|it| it.rule == rule) {
            first.occurrence_count += 1;
            return;
        }
        let evidence = self.context.monitor.get_shard(shard).replicas.iter().map(|replica| Step {
            time,
            actor: Actor::Server(replica.id),
            peer: None,
            text: replica.describe_status(),
        });
        self.report.violations.push(Violation {
            promise: rule.promise(),
            rule,
            message,
            time,
            shard: Some(shard),
            occurrence_count: 1,
            evidence: evidence.collect(),
            crash: None,
        });
    }
}

fn build_queue(
    campaign: &Campaign,
    placement: &Placement,
    random: &mut Random,
) -> Vec<QueuedFault> {
    let mut queue = Vec::new();
    for config in campaign.faults.iter().cloned().map(Arc::new) {
        for occurrence in 0..config.occurrence_count() {
            let delay_s = f64::from(occurrence) * config.every_s.unwrap_or(0.0);
            queue.push(QueuedFault {
                fixed_targets: select_fixed_targets(&config, campaign.cluster, placement, random),
                due_offset: config.at_s.map(|at_s| Duration::from_secs_f64(at_s + delay_s)),
                config: config.clone(),
                attempt_count: 0,
            });
        }
    }
    random.shuffle(&mut queue);
    queue.truncate(campaign.schedule.sampled_faults.map_or(usize::MAX, |count| count as usize));
    queue.sort_by_key(|fault| (fault.due_offset.is_none(), fault.due_offset));
    queue
}
