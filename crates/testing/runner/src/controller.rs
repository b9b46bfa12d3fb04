//! Takes a started cluster through the load, the faults and the final scan.
//!
//! The event loop never waits for an agent: each action runs on its own thread, so that a slow one
//! delays no other fault.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread::{Scope, ScopedJoinHandle};
use std::time::Duration;

use anyhow::{Context, bail};
use flushline_agent::AgentError;
use flushline_campaign::{
    Action, ActionId, ActionResult, Campaign, IDLE_TIMEOUT, Observation, RunResults, Scheduler,
    SchedulerOutput, divide_count, is_shard_idle,
};
use flushline_history::HarnessEvent;
use flushline_protocol::{ReplicaId, ReplicaStatus, ShardId, Timestamp};
use flushline_testbed::{ActionOutcome, LoadRequest, Testbed};
use flushline_transport::read_clock;

use crate::RunOptions;
use crate::action_order::ActionOrder;
use crate::load_group::LoadGroup;
use crate::observer::Observer;
use crate::progress::Progress;
use crate::recorder::Recorder;
use crate::resources::ResourceSample;
use crate::run::join_thread;
use crate::watchdog::{Task, write_status_dump};

/// Bounds the delay between the end of an action and the next step of its fault.
const MAX_STEP_INTERVAL: Duration = Duration::from_millis(5);
const FAST_POLL_INTERVAL: Duration = Duration::from_millis(10);
const SLOW_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a run may take to end after a violation, which may have left a shard unable to recover.
const VIOLATION_TIMEOUT: Duration = Duration::from_secs(10);
/// How long servers may take to close the connections of clients that have left.
const DISCONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const STATUS_TIMEOUT: Duration = Duration::from_secs(10);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(3);

struct Controller<'scope, 'run> {
    scope: &'scope Scope<'scope, 'run>,
    campaign: &'run Campaign,
    options: &'run RunOptions,
    deployment: &'run Testbed,
    loads: LoadGroup<'run>,
    progress: &'run Progress,
    /// The event loop blocks only in calls to agents and load processes.
    task: Arc<Task>,
    recorder: &'run mut Recorder,
    results: &'run mut RunResults,
    observations: Receiver<Observation>,
    /// Present if the faults are external.
    observer: Option<Observer<'scope>>,
    /// Present from the start of the load.
    scheduler: Option<Scheduler>,
    abort_time: Option<Timestamp>,
    actions: Vec<RunningAction<'scope>>,
    action_order: ActionOrder,
    statuses: BTreeMap<ReplicaId, ReplicaStatus>,
    poll_intervals: BTreeMap<ShardId, Duration>,
}

struct RunningAction<'scope> {
    id: ActionId,
    start_time: Timestamp,
    events: Vec<HarnessEvent>,
    thread: ScopedJoinHandle<'scope, Result<ActionOutcome, AgentError>>,
}

/// Runs the campaign on the deployment of `loads`. On an error, `results` has what was collected.
pub fn control_run(
    campaign: &Campaign,
    options: &RunOptions,
    loads: LoadGroup,
    progress: &Progress,
    recorder: &mut Recorder,
    results: &mut RunResults,
) -> anyhow::Result<()> {
    let deployment = loads.deployment;
    let observations = deployment.subscribe()?;
    std::thread::scope(|scope| {
        let mut controller = Controller {
            scope,
            campaign,
            options,
            deployment,
            loads,
            progress,
            task: progress.watchdog.watch_task("a call to an agent or a load process"),
            recorder,
            results,
            observations,
            observer: (campaign.schedule.external_faults)
                .then(|| Observer::start(scope, campaign, deployment, &options.directory)),
            scheduler: None,
            abort_time: None,
            actions: Vec::new(),
            action_order: ActionOrder::default(),
            statuses: BTreeMap::new(),
            poll_intervals: BTreeMap::new(),
        };
        let result = controller.run_stages();
        let result = result.and(controller.observer.map_or(Ok(()), Observer::stop));
        if let Some(scheduler) = controller.scheduler {
            controller.results.schedule = scheduler.get_report().clone();
        }
        result
    })
}

impl Controller<'_, '_> {
    fn run_stages(&mut self) -> anyhow::Result<()> {
        let start_timeout = Duration::from_secs_f64(self.campaign.schedule.recovery_timeout_s);
        if !self.wait_until_idle(start_timeout)? {
            self.write_status_dump()?;
            bail!("the cluster did not start within {start_timeout:?}");
        }
        let require = &self.campaign.require;
        let growth_limit = require.max_server_thread_growth.or(require.max_leaked_descriptors);
        let idle_resources =
            growth_limit.map(|_| ResourceSample::read(self.deployment)).transpose()?;
        self.loads.spawn_processes(self.campaign)?;
        self.wait_until_drained()?;
        self.run_load()?;
        self.wait_until_drained()?;
        if self.is_aborted() {
            // Their operations cannot complete, which the checker must not report as well.
            let count = self.campaign.load.clients;
            self.loads.call_all(LoadRequest::KillClients { count, seed: 0 })?;
        }
        self.loads.call_all(LoadRequest::Finish)?;
        if !self.wait_until_idle(IDLE_TIMEOUT)? {
            self.write_status_dump()?;
        }
        if self.observer.is_some() {
            self.end_external_faults()?;
        }
        if self.is_aborted() {
            return Ok(());
        }
        if let Some(idle) = idle_resources {
            let mut growth = None;
            self.wait_until(DISCONNECT_TIMEOUT, |controller| {
                Ok(growth.insert(idle.measure_growth(controller.deployment)?).descriptor_count == 0)
            })?;
            self.results.resource_growth = growth;
        }
        self.record_final_state()
    }

    /// Runs the load until the faults and the phases have ended.
    fn run_load(&mut self) -> anyhow::Result<()> {
        let Self { campaign, loads, progress, .. } = *self;
        progress
            .print_line(format_args!("starting {} clients and the faults", campaign.load.clients));
        loads.call_all(LoadRequest::Start)?;
        let start_time = read_clock();
        self.scheduler =
            Some(Scheduler::new(campaign, self.deployment.get_placement(), start_time));

        let (stop_sender, stop_receiver) = mpsc::channel::<()>();
        let monitor = self.scope.spawn(move || {
            while stop_receiver.recv_timeout(PROGRESS_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let _task = progress.watchdog.watch_task("a load process");
                let status = loads.call_all(LoadRequest::GetStatus)?;
                progress.print_counts(progress.update_counts(|counts| counts.load = status));
            }
            anyhow::Ok(())
        });
        let result = self.wait_until(Duration::MAX, |controller| {
            Ok(monitor.is_finished()
                || controller.scheduler.as_ref().is_some_and(Scheduler::is_finished))
        });
        drop(stop_sender);
        join_thread(monitor)?;

        let counts = loads.call_all(LoadRequest::Stop)?.counts;
        self.results.load_start = start_time;
        self.results.load_time = read_clock() - start_time;
        self.results.scheduled_operation_count = counts.scheduled;
        self.results.offered_operation_count = counts.offered;
        self.results.pattern_counts = counts.patterns;
        result.map(drop)
    }

    /// Waits for the connections to agents that have restarted.
    fn end_external_faults(&mut self) -> anyhow::Result<()> {
        if self.is_aborted() {
            let reason = "the run ended early, so some labels may not have been read".to_owned();
            self.recorder.record_event(read_clock(), HarnessEvent::RecordsLost { reason });
        }
        let deadline = read_clock() + IDLE_TIMEOUT;
        while self.deployment.get_status().is_err() && read_clock() < deadline {
            self.run_step()?;
        }
        Ok(())
    }

    fn record_final_state(&mut self) -> anyhow::Result<()> {
        self.progress.print_line("scanning every replica");
        let mut used_bytes = 0;
        let cluster = self.campaign.cluster;
        let mut statuses =
            self.deployment.fetch_detailed_statuses(cluster.list_replicas(), STATUS_TIMEOUT)?;
        for replica in cluster.list_replicas() {
            let status = statuses.remove(&replica);
            let status = Box::new(status.with_context(|| format!("no final status of {replica}"))?);
            used_bytes += status.log.used_bytes / u64::from(cluster.replicas);
            self.recorder.record_event(read_clock(), HarnessEvent::FinalStatus { replica, status });
        }
        let storage = &mut self.results.storage;
        storage.file_count = self.campaign.namespace.files;
        storage.bytes_per_file = divide_count(used_bytes, storage.file_count as f64);

        let deployment = self.deployment;
        let _task = self.progress.watchdog.watch_agent_task("the final scan");
        let scan = self.scope.spawn(move || deployment.scan_replicas());
        // A large scan takes minutes, and an interrupted run must not wait for it.
        self.wait_until(Duration::MAX, |_| Ok(scan.is_finished()))
            .inspect_err(|_| deployment.abandon_cluster())?;
        join_thread(scan)
    }

    /// An operation that outlives its deadline is left for the checker to report.
    fn wait_until_drained(&mut self) -> anyhow::Result<bool> {
        let timeout = Duration::from_secs_f64(2.0 * self.campaign.load.operation_deadline_s + 1.0);
        let interval = self.deployment.scale_poll_interval(SLOW_POLL_INTERVAL);
        let mut poll_time = read_clock();
        self.wait_until(timeout, |controller| {
            if read_clock() < poll_time {
                return Ok(false);
            }
            poll_time = read_clock() + interval;
            Ok(controller.loads.call_all(LoadRequest::GetStatus)?.pending_count == 0)
        })
    }

    fn wait_until_idle(&mut self, timeout: Duration) -> anyhow::Result<bool> {
        let cluster = self.campaign.cluster;
        self.statuses.clear();
        let is_idle = |statuses: &BTreeMap<ReplicaId, ReplicaStatus>| {
            cluster.list_shards().all(|shard| {
                let replicas = cluster.list_shard_replicas(shard);
                is_shard_idle(replicas.map(|replica| statuses.get(&replica).cloned()))
            })
        };
        self.wait_until(timeout, |controller| {
            if !is_idle(&controller.statuses) {
                return Ok(false);
            }
            // A polled status may have been read before the last mutation.
            let replicas = cluster.list_replicas();
            Ok(is_idle(&controller.deployment.fetch_detailed_statuses(replicas, STATUS_TIMEOUT)?))
        })
    }

    /// Runs the event loop. Returns false at the timeout, or once the run is aborted.
    fn wait_until(
        &mut self,
        timeout: Duration,
        mut is_reached: impl FnMut(&Self) -> anyhow::Result<bool>,
    ) -> anyhow::Result<bool> {
        let deadline = read_clock() + timeout;
        loop {
            if self.is_aborted() || read_clock() >= deadline {
                return Ok(false);
            }
            if is_reached(self)? {
                return Ok(true);
            }
            self.run_step()?;
        }
    }

    /// Whether a shard has failed, or the run has not ended soon after a violation.
    fn is_aborted(&self) -> bool {
        let has_failed = |scheduler: &Scheduler| !scheduler.get_report().violations.is_empty();
        self.scheduler.as_ref().is_some_and(has_failed)
            || self.abort_time.is_some_and(|time| time <= read_clock())
    }

    fn run_step(&mut self) -> anyhow::Result<()> {
        self.options.check_interruption()?;
        self.progress.watchdog.check_failure()?;
        self.task.record_progress();
        match self.observations.recv_timeout(MAX_STEP_INTERVAL) {
            Ok(observation) => self.handle_observation(observation)?,
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => {
                self.deployment.get_status()?;
                bail!("an agent ended its stream of statuses");
            }
        }
        let polled = self.observer.as_mut().map(Observer::take_observations).transpose()?;
        for observation in polled.unwrap_or_default() {
            self.handle_observation(observation)?;
        }
        // The scheduler must get every status that predates an action before the action's result.
        let finished: Vec<_> =
            self.actions.extract_if(.., |action| action.thread.is_finished()).collect();
        while let Ok(observation) = self.observations.try_recv() {
            self.handle_observation(observation)?;
        }
        finished.into_iter().try_for_each(|action| self.finish_action(action))?;

        let now = read_clock();
        self.advance_scheduler(now);
        self.update_poll_intervals();
        let watermark = self.actions.first().map_or(now, |oldest| oldest.start_time);
        Ok(self.recorder.release_events(watermark)?)
    }

    fn handle_observation(&mut self, observation: Observation) -> anyhow::Result<()> {
        if let Observation::Status { replica, status } = &observation {
            self.statuses.insert(*replica, (**status).clone());
        } else if let Observation::Unreachable { replica } = &observation {
            self.statuses.remove(replica);
        }
        match (&mut self.scheduler, observation) {
            (Some(scheduler), observation) => {
                scheduler.handle_observation(read_clock(), observation)
            }
            (None, Observation::Exited { replica, exit }) => {
                bail!("{replica} exited before the load started: {exit}")
            }
            (None, _) => {}
        }
        Ok(())
    }

    fn advance_scheduler(&mut self, now: Timestamp) {
        let Some(scheduler) = &mut self.scheduler else { return };
        let counts = self.progress.update_counts(|counts| {
            counts.failover_count = scheduler.get_report().failover_count;
            counts.remaining_fault_count = scheduler.remaining_fault_count();
        });
        if counts.check.violation_count > 0 && !self.options.continues_after_violation {
            scheduler.cancel_remaining_faults();
            self.abort_time.get_or_insert(now + VIOLATION_TIMEOUT);
        }
        scheduler.advance(now);
        while let Some(output) = scheduler.poll_output() {
            match output {
                SchedulerOutput::Record(event) => self.recorder.record_event(now, event),
                SchedulerOutput::Apply { id, fault_id, action } => {
                    let (events, loads) = (action.to_events(fault_id).collect(), self.loads);
                    let watchdog = &self.progress.watchdog;
                    let ticket = self.action_order.issue_ticket(&action);
                    let thread = self.scope.spawn(move || {
                        let _task = watchdog.watch_task(format!("the action {action:?}"));
                        ticket.run_in_order(|| apply_action(loads, &action))
                    });
                    self.actions.push(RunningAction { id, start_time: now, events, thread });
                }
            }
        }
    }

    fn finish_action(&mut self, action: RunningAction) -> anyhow::Result<()> {
        let ActionOutcome { result, time, crashes } = join_thread(action.thread)?;
        if result == ActionResult::Applied {
            action.events.into_iter().for_each(|event| self.recorder.record_event(time, event));
        }
        self.results.crashes.extend(crashes);
        self.handle_observation(Observation::ActionFinished { id: action.id, result })
    }

    fn update_poll_intervals(&mut self) {
        for shard in self.campaign.cluster.list_shards() {
            let is_faulted =
                self.scheduler.as_ref().is_some_and(|scheduler| scheduler.is_faulted(shard));
            let interval = if is_faulted { FAST_POLL_INTERVAL } else { SLOW_POLL_INTERVAL };
            let interval = self.deployment.scale_poll_interval(interval);
            if self.poll_intervals.insert(shard, interval) != Some(interval) {
                self.deployment.set_poll_interval(shard, interval);
            }
        }
    }

    /// Saves the locks, waiters and in-doubt transactions of a cluster that does not become idle.
    fn write_status_dump(&self) -> anyhow::Result<()> {
        write_status_dump(self.deployment, &self.options.directory)?;
        let path = self.options.directory.status_dump_path();
        self.progress.print_line(format_args!("the cluster is not idle; see {}", path.display()));
        Ok(())
    }
}

fn apply_action(loads: LoadGroup, action: &Action) -> Result<ActionOutcome, AgentError> {
    let request = match *action {
        Action::KillClients { count, seed } => LoadRequest::KillClients { count, seed },
        Action::SkewClientClocks { offset_ms } => LoadRequest::SkewClocks { offset_ms },
        _ => return loads.deployment.apply_action(action),
    };
    let time = read_clock();
    loads.call_all(request)?;
    Ok(ActionOutcome { result: ActionResult::Applied, time, crashes: Vec::new() })
}
