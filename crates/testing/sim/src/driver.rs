//! The [`Driver`] for virtual time: a [`Cluster`] with the load of a campaign.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use flushline_campaign::{
    Action, ActionId, ActionResult, BackupOutcome, BackupStep, Campaign, ClusterEvent, Core,
    Driver, Observation, RunResults,
};
use flushline_client_core::Config;
use flushline_dataset::Dataset;
use flushline_faults::LimitName;
use flushline_history::{HarnessEvent, RunDirectory};
use flushline_protocol::{
    AdminReply, AdminRequest, FileTime, ReplicaId, ReplicaStatus, ShardId, Timestamp,
};
use flushline_workload::{ConnectionMode, Context, LoadRequest, LoadShare, LoadStatus, Workload};

use crate::Cluster;
use crate::cluster::ClientClock;

/// Far below the default, so that id grants happen throughout a run.
const GRANTED_IDS_PER_CLIENT: u32 = 4;
/// The wall clock of simulated and scripted clients at the start of a run.
pub const START_WALL_TIME: FileTime = FileTime(1_800_000_000_000_000_000);

pub struct Simulation<'a> {
    campaign: &'a Campaign,
    dataset: Arc<Dataset>,
    pub(crate) cluster: Cluster<Context>,
    /// By the index of the client core.
    workloads: BTreeMap<usize, Workload>,
    /// The deadline of every workload with its index, and possibly outdated ones.
    load_timers: BTreeSet<(Timestamp, usize)>,
    /// Each shard is polled at the multiples of its interval.
    poll_intervals: BTreeMap<ShardId, Duration>,
    next_poll_time: Timestamp,
}

/// Starts the cluster of the resolved `campaign`, lets `script` drive it, and checks the history.
/// `output_directory` must exist.
pub fn run_script(
    campaign: &Campaign,
    output_directory: Option<RunDirectory>,
    script: impl FnOnce(&mut Simulation) -> anyhow::Result<()>,
) -> anyhow::Result<RunResults> {
    let dataset =
        Arc::new(Dataset::new(&campaign.namespace, campaign.cluster.shards, campaign.seed));
    LimitName::shrink_during(&campaign.limits, || {
        let mut simulation = Simulation {
            campaign,
            cluster: Cluster::new(campaign, dataset.clone(), output_directory)?,
            dataset,
            workloads: BTreeMap::new(),
            load_timers: BTreeSet::new(),
            poll_intervals: BTreeMap::new(),
            next_poll_time: Timestamp(u64::MAX),
        };
        script(&mut simulation)?;
        Ok(simulation.cluster.finish())
    })
}

/// A paused process has none.
fn get_load_timer(
    cluster: &Cluster<Context>,
    core_index: usize,
    workload: &Workload,
) -> Option<(Timestamp, usize)> {
    let deadline = workload.next_deadline().filter(|_| !cluster.is_client_paused(core_index))?;
    Some((cluster.get_client_clock(core_index).to_simulated_time(deadline), core_index))
}

impl Simulation<'_> {
    fn poll_statuses(&mut self, events: &mut Vec<ClusterEvent>) {
        for (&shard, interval) in &self.poll_intervals {
            if self.next_poll_time.0.is_multiple_of(interval.as_nanos() as u64) {
                events.extend(self.cluster.list_all_members(shard).into_iter().filter_map(
                    |replica| {
                        let status = Box::new(self.get_status(replica)?);
                        Some(ClusterEvent::Observation(Observation::Status { replica, status }))
                    },
                ));
            }
        }
        self.schedule_next_poll();
    }

    fn schedule_next_poll(&mut self) {
        let round_up =
            |interval: &Duration| (self.now().0 + 1).next_multiple_of(interval.as_nanos() as u64);
        self.next_poll_time =
            Timestamp(self.poll_intervals.values().map(round_up).min().unwrap_or(u64::MAX));
    }
}

impl Driver for Simulation<'_> {
    fn now(&self) -> Timestamp {
        self.cluster.now()
    }

    fn wait_for_events(&mut self, deadline: Timestamp) -> anyhow::Result<Vec<ClusterEvent>> {
        let mut events = Vec::new();
        while events.is_empty() || self.cluster.has_queued_event() {
            let load_deadlines = self.load_timers.first().into_iter().map(|&(time, _)| time);
            let step_deadline =
                load_deadlines.fold(deadline.min(self.next_poll_time), Timestamp::min);
            match self.cluster.run_until(step_deadline) {
                Some(ClusterEvent::Client { core_index, output }) => {
                    match self.workloads.get_mut(&core_index) {
                        Some(workload) => {
                            let clock = self.cluster.get_client_clock(core_index);
                            workload.handle_output(clock.to_local_time(self.cluster.now()), output);
                            self.load_timers.extend(get_load_timer(
                                &self.cluster,
                                core_index,
                                workload,
                            ));
                        }
                        None => events.push(ClusterEvent::Client { core_index, output }),
                    }
                }
                Some(event) => events.push(event),
                None => {
                    let now = self.now();
                    let due: Vec<_> =
                        self.load_timers.extract_if(..=(now, usize::MAX), |_| true).collect();
                    for (_, core_index) in due {
                        let workload = self.workloads.get_mut(&core_index).expect("it has a timer");
                        let ready_time = self.cluster.get_client_ready_time(core_index);
                        if ready_time > now {
                            self.load_timers.insert((ready_time, core_index));
                            continue;
                        }
                        let timer = get_load_timer(&self.cluster, core_index, workload);
                        if timer.is_some_and(|(deadline, _)| deadline <= now) {
                            self.cluster.call_client_core(core_index, |now, core| {
                                workload.advance(now, core)
                            });
                        }
                        self.load_timers.extend(get_load_timer(
                            &self.cluster,
                            core_index,
                            workload,
                        ));
                    }
                    if now >= self.next_poll_time {
                        self.poll_statuses(&mut events);
                    }
                    if now >= deadline {
                        break;
                    }
                }
            }
        }
        Ok(events)
    }

    fn start_action(&mut self, id: ActionId, fault_id: u32, action: Action) {
        let Action::Load(request) = action else {
            return self.cluster.apply_action(id, fault_id, action);
        };
        self.call_load(request).expect("a simulated load cannot fail");
        self.cluster.finish_action(id, ActionResult::Applied);
    }

    fn set_poll_interval(&mut self, shard: ShardId, interval: Duration) {
        if self.poll_intervals.insert(shard, interval) != Some(interval) {
            self.schedule_next_poll();
        }
    }

    fn get_status(&self, replica: ReplicaId) -> Option<ReplicaStatus> {
        self.cluster.get_status(replica, false)
    }

    fn list_members(&self, shard: ShardId) -> Vec<ReplicaId> {
        self.cluster.list_members(shard)
    }

    fn fetch_statuses(
        &mut self,
        replicas: Vec<ReplicaId>,
        _timeout: Duration,
    ) -> anyhow::Result<BTreeMap<ReplicaId, ReplicaStatus>> {
        let fetch_status = |replica| Some((replica, self.cluster.get_status(replica, true)?));
        Ok(replicas.into_iter().filter_map(fetch_status).collect())
    }

    fn call_admin(&mut self, replica: ReplicaId, request: AdminRequest) -> Option<AdminReply> {
        self.cluster.call_admin(replica, request)
    }

    fn start_backup(&mut self, number: u32, killed_at: Option<BackupStep>) {
        self.cluster.start_backup(number, killed_at);
    }

    fn poll_backup(&mut self) -> anyhow::Result<Option<BackupOutcome>> {
        Ok(self.cluster.backups.outcome.take())
    }

    fn spawn_load(&mut self) -> anyhow::Result<()> {
        let Campaign { cluster, seed, ref load, ref phases, .. } = *self.campaign;
        let count = match load.connections {
            ConnectionMode::Isolated => load.clients,
            _ => load.clients.min(self.campaign.network.client_processes),
        };
        let ids_per_grant = (GRANTED_IDS_PER_CLIENT * load.clients.div_ceil(count)).min(1 << 14);
        for index in 0..count {
            let mut workload =
                Workload::new(load, phases, self.dataset.clone(), LoadShare { index, count }, seed);
            let config = workload.build_client_config(cluster.replicas);
            let core_index = self.add_core(Config { ids_per_grant, ..config })?;
            if index % 2 == 0 {
                let clock = ClientClock::from_slowdown(self.campaign.network.slow_clock_percent);
                self.cluster.set_client_clock(core_index, clock);
            }
            self.call_core(core_index, |now, core| workload.open_sessions(now, core));
            self.workloads.insert(core_index, workload);
        }
        Ok(())
    }

    fn call_load(&mut self, request: LoadRequest) -> anyhow::Result<LoadStatus> {
        let count = self.workloads.len() as u32;
        let statuses =
            self.workloads.iter_mut().zip(0..).map(|((&core_index, workload), index)| {
                if let Some(is_paused) = request.get_paused_state(LoadShare { index, count }) {
                    self.cluster.set_client_paused(core_index, is_paused);
                }
                let (status, _) = self.cluster.call_client_core(core_index, |now, core| {
                    workload.handle_request(now, START_WALL_TIME, request, core)
                });
                self.load_timers.extend(get_load_timer(&self.cluster, core_index, workload));
                // All connections close, so that servers cancel the waiters of the killed clients and
                // the remaining clients resend their requests.
                if matches!(request, LoadRequest::KillClients { .. }) {
                    self.cluster.close_client_connections(core_index);
                }
                status
            });
        let status = statuses.sum();
        if request == LoadRequest::Finish {
            self.cluster.stop_clients();
        }
        Ok(status)
    }

    fn add_core(&mut self, config: Config) -> anyhow::Result<usize> {
        Ok(self.cluster.add_client_core(config))
    }

    fn call_core<R>(
        &mut self,
        index: usize,
        function: impl FnOnce(Timestamp, &mut Core) -> R,
    ) -> R {
        self.cluster.call_client_core(index, function)
    }

    fn close_connections(&mut self, core_index: usize) {
        self.cluster.close_client_connections(core_index);
    }

    fn record_event(&mut self, event: HarnessEvent) {
        self.cluster.record_harness_event(event);
    }

    fn record_final_state(&mut self) -> anyhow::Result<()> {
        self.cluster.record_final_state();
        Ok(())
    }

    fn is_simulated(&self) -> bool {
        true
    }

    fn get_results_mut(&mut self) -> &mut RunResults {
        &mut self.cluster.recorder.results
    }
}
