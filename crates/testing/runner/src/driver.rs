//! The [`Driver`] for real processes.
//!
//! Each action runs on its own thread, so that a slow one delays no other fault.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{Scope, ScopedJoinHandle};
use std::time::Duration;

use anyhow::{Context, bail};
use flushline_agent::AgentError;
use flushline_campaign::{
    Action, ActionId, ActionResult, BackupOutcome, BackupStep, ClusterEvent, Core, Driver,
    IDLE_TIMEOUT, Observation, PhaseName, RunResults, STATUS_TIMEOUT, Scheduler, divide_count,
};
use flushline_client_core::{Config, ConnectionGroup, Route};
use flushline_faults::ExitCause;
use flushline_history::HarnessEvent;
use flushline_protocol::{
    AdminReply, AdminRequest, ReplicaId, ReplicaIndex, ReplicaStatus, ShardId, Timestamp,
};
use flushline_testbed::{ActionOutcome, StarvationMonitor, Testbed};
use flushline_transport::read_clock;
use flushline_workload::{LoadRequest, LoadStatus};

use crate::action_order::ActionOrder;
use crate::backups::Backups;
use crate::final_statuses::FinalStatuses;
use crate::load_group::LoadGroup;
use crate::load_monitor::monitor_load;
use crate::observer::Observer;
use crate::recorder::Recorder;
use crate::resources::ResourceSample;
use crate::run::{Run, join_thread};
use crate::scripted_clients::ScriptedClients;
use crate::watchdog::{Task, write_status_dump};

/// Bounds the delay between the end of an action and the next step of its fault.
const MAX_STEP_INTERVAL: Duration = Duration::from_millis(5);
const SCRIPTED_STEP_INTERVAL: Duration = Duration::from_millis(1);
/// How long servers may take to close the connections of clients that have left.
const DISCONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// For a handover that has begun after the cluster was found idle.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);

/// The thread ends when the sender is dropped.
type StoppableThread<'scope> = (Sender<()>, ScopedJoinHandle<'scope, anyhow::Result<()>>);

pub struct ProcessDriver<'scope, 'run> {
    scope: &'scope Scope<'scope, 'run>,
    run: Run<'run>,
    pub(crate) deployment: &'run Testbed,
    loads: LoadGroup<'run>,
    /// The driver blocks only in calls to agents and load processes.
    task: Arc<Task>,
    recorder: &'run mut Recorder,
    results: &'run mut RunResults,
    observations: Receiver<Observation>,
    /// Present if the faults are external.
    observer: Option<Observer<'scope>>,
    clients: Option<ScriptedClients>,
    /// Prints the progress of the load.
    load_monitor: Option<StoppableThread<'scope>>,
    removed_members: BTreeSet<ReplicaId>,
    /// Present if the campaign limits their growth.
    idle_resources: Option<ResourceSample>,
    starvation_monitor: StarvationMonitor,
    has_final_state: bool,
    actions: Vec<RunningAction<'scope>>,
    action_order: ActionOrder,
    /// Present from the first backup on.
    backups: Option<Backups<'scope, 'run>>,
    events: Vec<ClusterEvent>,
    statuses: BTreeMap<ReplicaId, ReplicaStatus>,
    poll_intervals: BTreeMap<ShardId, Duration>,
}

struct RunningAction<'scope> {
    id: ActionId,
    fault_id: u32,
    action: Action,
    start_time: Timestamp,
    thread: ScopedJoinHandle<'scope, Result<ActionOutcome, AgentError>>,
}

impl<'scope, 'run> ProcessDriver<'scope, 'run> {
    pub(crate) fn new(
        scope: &'scope Scope<'scope, 'run>,
        run: Run<'run>,
        loads: LoadGroup<'run>,
        recorder: &'run mut Recorder,
        results: &'run mut RunResults,
    ) -> anyhow::Result<Self> {
        let (deployment, directory) = (loads.deployment, &run.options.directory);
        deployment.fetch_starvation();
        let open_clients = || ScriptedClients::open(directory, loads.process_count);
        Ok(Self {
            scope,
            run,
            deployment,
            loads,
            task: run.progress.watchdog.watch_task("a call to an agent or a load process"),
            recorder,
            results,
            observations: deployment.subscribe()?,
            clients: run.has_scripted_clients.then(open_clients).transpose()?,
            observer: (run.campaign.schedule.external_faults)
                .then(|| Observer::start(scope, run.campaign, deployment, directory)),
            load_monitor: None,
            removed_members: BTreeSet::new(),
            idle_resources: None,
            starvation_monitor: StarvationMonitor::start("the controller", Vec::new)?,
            has_final_state: false,
            actions: Vec::new(),
            action_order: ActionOrder::default(),
            backups: None,
            events: Vec::new(),
            statuses: BTreeMap::new(),
            poll_intervals: BTreeMap::new(),
        })
    }

    /// Ends the history streams that the controller writes for others.
    pub(crate) fn finish(mut self) -> anyhow::Result<()> {
        self.results.starvation = self.starvation_monitor.take_periods();
        self.results.starvation.extend(self.deployment.fetch_starvation());
        self.results.link_outages = self.deployment.list_link_outages();
        self.results.machines = self.deployment.list_machine_contents(self.loads.process_count);
        if self.observer.is_some() && !self.has_final_state {
            let reason = "the run ended early, so some labels may not have been read".to_owned();
            self.record_event(HarnessEvent::RecordsLost { reason });
        }
        let result = self.wait_for_agents().and(self.observer.map_or(Ok(()), Observer::stop));
        result.and(self.clients.map_or(Ok(()), ScriptedClients::finish))
    }

    /// Waits for the connections to agents that have restarted.
    fn wait_for_agents(&mut self) -> anyhow::Result<()> {
        self.wait_until(IDLE_TIMEOUT, |driver| {
            Ok(driver.observer.is_none() || driver.deployment.get_status().is_ok())
        })
    }

    fn start_load_monitor(&mut self) {
        let (loads, run @ Run { campaign, progress, .. }) = (self.loads, self.run);
        progress
            .print_line(format_args!("starting {} clients and the faults", campaign.load.clients));
        let (stop_sender, stop_receiver) = mpsc::channel();
        let thread = self.scope.spawn(move || monitor_load(run, loads, &stop_receiver));
        self.load_monitor = Some((stop_sender, thread));
    }

    fn stop_load_monitor(&mut self) -> anyhow::Result<()> {
        self.load_monitor.take().map(|(_, thread)| thread).map_or(Ok(()), join_thread)
    }

    /// Returns at the timeout in any case. Of the events meanwhile, it keeps all but the statuses.
    fn wait_until(
        &mut self,
        timeout: Duration,
        mut is_reached: impl FnMut(&Self) -> anyhow::Result<bool>,
    ) -> anyhow::Result<()> {
        let deadline = read_clock() + timeout;
        while !is_reached(self)? && read_clock() < deadline {
            self.collect_events(MAX_STEP_INTERVAL)?;
            self.events.retain(|event| {
                !matches!(event, ClusterEvent::Observation(Observation::Status { .. }))
            });
        }
        Ok(())
    }

    fn collect_events(&mut self, mut timeout: Duration) -> anyhow::Result<()> {
        self.run.options.check_interruption()?;
        self.run.progress.watchdog.check_failure()?;
        self.task.record_progress();
        if self.load_monitor.as_ref().is_some_and(|(_, thread)| thread.is_finished()) {
            self.stop_load_monitor()?;
        }
        if let Some(clients) = &mut self.clients {
            clients.poll_events(&mut self.events)?;
            timeout = timeout.min(SCRIPTED_STEP_INTERVAL * u32::from(self.events.is_empty()));
        }
        match self.observations.recv_timeout(timeout) {
            Ok(observation) => self.add_observation(observation),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => {
                self.deployment.get_status()?;
                bail!("an agent ended its stream of statuses");
            }
        }
        let polled = self.observer.as_mut().map(Observer::take_observations).transpose()?;
        polled.into_iter().flatten().for_each(|observation| self.add_observation(observation));
        // Every status that predates an action is queued by the time that the action returns.
        let finished: Vec<_> =
            self.actions.extract_if(.., |action| action.thread.is_finished()).collect();
        while let Ok(observation) = self.observations.try_recv() {
            self.add_observation(observation);
        }
        finished.into_iter().try_for_each(|action| self.finish_action(action))?;
        // Agents add members by themselves after the loss of a machine.
        let state = self.deployment.get_state();
        if self.run.campaign.loses_machine()
            && self.statuses.keys().any(|&id| state.find_host(id).is_none())
        {
            self.deployment.refresh_state()?;
        }
        for event in &self.events {
            if let ClusterEvent::Observation(Observation::Exited { replica, exit }) = event
                && exit.cause == ExitCause::RecordingFailed
            {
                bail!("the harness could not record the history of {replica}: {exit}");
            }
        }
        let watermark = self.actions.first().map_or(read_clock(), |oldest| oldest.start_time);
        Ok(self.recorder.release_events(watermark)?)
    }

    fn add_observation(&mut self, observation: Observation) {
        match &observation {
            Observation::Status { replica, status } => {
                let membership = &status.log.membership;
                let indexes = (0..membership.index_count).map(|index| ReplicaIndex(index as u8));
                let removed = indexes.filter(|&index| membership.is_removed(index));
                self.removed_members.extend(removed.map(|index| ReplicaId { index, ..*replica }));
                self.statuses.insert(*replica, (**status).clone());
            }
            Observation::Unreachable { replica } | Observation::Exited { replica, .. } => {
                self.statuses.remove(replica);
            }
            _ => {}
        }
        self.events.push(ClusterEvent::Observation(observation));
    }

    fn finish_action(&mut self, running: RunningAction) -> anyhow::Result<()> {
        let RunningAction { id, fault_id, action, thread, .. } = running;
        let ActionOutcome { result, time, last_time, crashes } = join_thread(thread)?;
        if result == ActionResult::Applied {
            action.to_events(fault_id).for_each(|event| self.recorder.record_event(time, event));
        }
        action.replicas().iter().for_each(|replica| _ = self.statuses.remove(replica));
        self.results.crashes.extend(crashes);
        self.add_observation(Observation::ActionFinished {
            id,
            result,
            age: read_clock() - last_time,
        });
        Ok(())
    }

    fn get_clients(&mut self) -> &mut ScriptedClients {
        self.clients.as_mut().expect("only a script uses client cores")
    }
}

impl Driver for ProcessDriver<'_, '_> {
    fn now(&self) -> Timestamp {
        read_clock()
    }

    fn wait_for_events(&mut self, deadline: Timestamp) -> anyhow::Result<Vec<ClusterEvent>> {
        self.collect_events(MAX_STEP_INTERVAL.min(deadline - read_clock()))?;
        Ok(std::mem::take(&mut self.events))
    }

    fn start_action(&mut self, id: ActionId, fault_id: u32, action: Action) {
        let (loads, watchdog, start_time) = (self.loads, &self.run.progress.watchdog, read_clock());
        let (ticket, copy) = (self.action_order.issue_ticket(&action), action.clone());
        let thread = self.scope.spawn(move || {
            let _task = watchdog.watch_task(format!("the action {copy:?}"));
            ticket.run_in_order(|| apply_action(loads, &copy))
        });
        self.actions.push(RunningAction { id, fault_id, action, start_time, thread });
    }

    fn set_poll_interval(&mut self, shard: ShardId, interval: Duration) {
        if self.poll_intervals.insert(shard, interval) != Some(interval) {
            self.deployment.set_poll_interval(shard, self.deployment.scale_poll_interval(interval));
        }
    }

    fn get_status(&self, replica: ReplicaId) -> Option<ReplicaStatus> {
        self.statuses.get(&replica).cloned()
    }

    fn discard_statuses(&mut self) {
        self.statuses.clear();
    }

    fn list_members(&self, shard: ShardId) -> Vec<ReplicaId> {
        let state = self.deployment.get_state();
        state.topology.list_members(shard).filter(|id| !self.removed_members.contains(id)).collect()
    }

    fn fetch_statuses(
        &mut self,
        replicas: Vec<ReplicaId>,
        timeout: Duration,
    ) -> anyhow::Result<BTreeMap<ReplicaId, ReplicaStatus>> {
        Ok(self.deployment.fetch_detailed_statuses(replicas, timeout)?)
    }

    fn call_admin(&mut self, replica: ReplicaId, request: AdminRequest) -> Option<AdminReply> {
        self.deployment.call_server(replica, request).ok()
    }

    fn start_backup(&mut self, number: u32, killed_at: Option<BackupStep>) {
        self.record_event(HarnessEvent::BackupStarted { backup: number });
        let backups = self.backups.get_or_insert_with(|| Backups::new(self.run, self.deployment));
        backups.start_backup(self.scope, number, killed_at);
    }

    fn poll_backup(&mut self) -> anyhow::Result<Option<BackupOutcome>> {
        let Some(backups) = &mut self.backups else { return Ok(None) };
        let (events, outcome) = backups.poll_backup()?;
        events.into_iter().for_each(|event| self.record_event(event));
        Ok(outcome)
    }

    fn spawn_load(&mut self) -> anyhow::Result<()> {
        let require = &self.run.campaign.require;
        if require.max_server_thread_growth.or(require.max_leaked_descriptors).is_some() {
            self.idle_resources = Some(ResourceSample::read(self.deployment)?);
        }
        Ok(self.loads.spawn_processes(self.run.campaign)?)
    }

    fn call_load(&mut self, request: LoadRequest) -> anyhow::Result<LoadStatus> {
        match request {
            LoadRequest::Start => {
                self.run.progress.start_phase(PhaseName::Load);
                self.start_load_monitor();
            }
            LoadRequest::Stop => {
                self.run.progress.start_phase(PhaseName::Drain);
                self.stop_load_monitor()?;
            }
            _ => {}
        }
        Ok(self.loads.call_all(request)?)
    }

    fn add_core(&mut self, config: Config) -> anyhow::Result<usize> {
        self.get_clients().add_core(config)
    }

    fn call_core<R>(
        &mut self,
        index: usize,
        function: impl FnOnce(Timestamp, &mut Core) -> R,
    ) -> R {
        self.get_clients().call_core(index, function)
    }

    fn close_connections(&mut self, core_index: usize) {
        let (cluster, group) =
            (self.deployment.get_state().topology.config(), ConnectionGroup::default());
        let client = &mut self.get_clients().drivers[core_index];
        client.close_group(group);
        for replica in cluster.list_replicas() {
            client.core_mut().handle_disconnect(read_clock(), Route { group, replica });
        }
    }

    fn record_event(&mut self, event: HarnessEvent) {
        self.recorder.record_event(read_clock(), event);
    }

    fn record_final_state(&mut self) -> anyhow::Result<()> {
        let (deployment, Run { campaign, progress, .. }) = (self.deployment, self.run);
        self.has_final_state = true;
        self.wait_for_agents()?;
        if self.observer.is_some() {
            deployment.fetch_failures()?.into_iter().for_each(|exit| self.add_observation(exit));
        }
        if let Some(idle) = self.idle_resources.take() {
            let mut growth = None;
            self.wait_until(DISCONNECT_TIMEOUT, |_| {
                Ok(growth.insert(idle.measure_growth(deployment)?).descriptor_count == 0)
            })?;
            self.results.resource_growth = growth;
        }

        progress.start_phase(PhaseName::FinalScan);
        progress.print_line("scanning every replica");
        for &member in &self.removed_members {
            deployment.change_state(|state| {
                state.topology.map.remove_member(member);
                Ok(())
            })?;
        }
        let replicas =
            Vec::from_iter(deployment.get_state().topology.list_replicas().map(|(id, _)| id));
        let (mut statuses, mut used_bytes) = (FinalStatuses::default(), 0);
        self.wait_until(HANDOVER_TIMEOUT, |_| {
            let unsettled = statuses.list_unsettled(&replicas);
            statuses.0.extend(deployment.fetch_detailed_statuses(unsettled, STATUS_TIMEOUT)?);
            Ok(statuses.list_unsettled(&replicas).is_empty())
        })?;
        for replica in replicas {
            let status = statuses.0.remove(&replica);
            let status = Box::new(status.with_context(|| format!("no final status of {replica}"))?);
            used_bytes += status.log.used_bytes / u64::from(campaign.cluster.replicas);
            self.record_event(HarnessEvent::FinalStatus { replica, status });
        }
        let storage = &mut self.results.storage;
        storage.file_count = campaign.namespace.files;
        storage.bytes_per_file = divide_count(used_bytes, storage.file_count as f64);

        let _task = progress.watchdog.watch_agent_task("the final scan");
        let scan = self.scope.spawn(move || deployment.scan_replicas());
        // A large scan takes minutes, and an interrupted run must not wait for it.
        self.wait_until(Duration::MAX, |_| Ok(scan.is_finished()))
            .inspect_err(|_| deployment.abandon_cluster())?;
        join_thread(scan)
    }

    fn get_results_mut(&mut self) -> &mut RunResults {
        self.results
    }

    fn report_progress(&mut self, scheduler: &Scheduler) {
        self.run.progress.update_counts(|counts| {
            counts.failover_count = scheduler.get_failover_count();
            counts.remaining_fault_count = scheduler.remaining_fault_count();
        });
    }

    fn report_busy_cluster(&mut self) -> anyhow::Result<()> {
        let Run { options, progress, .. } = self.run;
        write_status_dump(self.deployment, &options.directory)?;
        let path = options.directory.status_dump_path();
        progress.print_line(format_args!("the cluster is not idle; see {}", path.display()));
        Ok(())
    }

    fn get_abort_reason(&self) -> Option<String> {
        self.run.progress.core_shortage.get().cloned()
    }

    fn should_cancel_faults(&self) -> bool {
        !self.run.options.continues_after_violation
            && self.run.progress.update_counts(|_| {}).check.violation_count > 0
    }
}

fn apply_action(loads: LoadGroup, action: &Action) -> Result<ActionOutcome, AgentError> {
    let time = read_clock();
    match *action {
        Action::Load(request) => _ = loads.call_all(request)?,
        Action::ReplaceMember(replaced) => loads.deployment.start_replacement(replaced)?,
        _ => return loads.deployment.apply_action(action),
    }
    Ok(ActionOutcome { result: ActionResult::Applied, time, last_time: time, crashes: Vec::new() })
}
