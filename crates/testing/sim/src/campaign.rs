//! Runs one seed of a campaign: connects the workload and the fault scheduler to a [`Cluster`].

use std::sync::Arc;
use std::time::{Duration, Instant};

use flushline_campaign::{
    Action, Campaign, CampaignError, ClusterConfig, Observation, Report, RunResults, Scheduler,
    SchedulerOutput,
};
use flushline_checker::Rule;
use flushline_client_core::Config as ClientConfig;
use flushline_dataset::Dataset;
use flushline_faults::Mutant;
use flushline_history::RunDirectory;
use flushline_protocol::{FileTime, Timestamp};
use flushline_workload::{Context, LoadCounts, LoadShare, Workload};

use crate::watchdog::run_with_watchdog;
use crate::{Cluster, ClusterEvent, InputTrace, SimulationError};

/// The campaign that `flushline sim` runs without a file.
pub const EMBEDDED_CAMPAIGN: &str = include_str!("../simulation.toml");

/// Several, so that one client can still trust a leader that another has seen replaced.
const MAX_CLIENT_CORE_COUNT: u32 = 3;
/// Far below the default, so that id grants happen throughout a run.
const GRANTED_IDS_PER_CLIENT: u32 = 4;
const STATUS_INTERVAL: Duration = Duration::from_millis(10);
/// Shards without a fault are polled at every this many intervals.
const HEALTHY_POLL_PERIOD: u64 = 10;
/// In wall time. It also covers loading the namespace and the final check.
const EVENT_TIMEOUT: Duration = Duration::from_secs(300);
const START_WALL_TIME: FileTime = FileTime(1_800_000_000_000_000_000);

#[derive(Clone, Debug, Default)]
pub struct RunOptions {
    /// The command line without its seed, for [`Report::command`].
    pub command: String,
    /// Needs a build with the `mutants` feature.
    pub mutant: Option<Mutant>,
    /// An existing, empty directory for the history, the crash records and the report.
    pub output_directory: Option<RunDirectory>,
}

/// Runs `campaign` with `seed` on one thread. Fails only if the values that the seed
/// chooses from `[vary]` do not fit together; every other failure is in the report.
pub fn run_seed(
    campaign: &Campaign,
    seed: u64,
    options: &RunOptions,
) -> Result<Report, CampaignError> {
    Ok(build_report(campaign, seed, options, None)?.0)
}

/// Like [`run_seed`], and also returns the operations and faults of the run.
pub fn record_inputs(
    campaign: &Campaign,
    seed: u64,
    options: &RunOptions,
) -> Result<(Report, InputTrace), CampaignError> {
    let (report, inputs) = build_report(campaign, seed, options, Some(InputTrace::default()))?;
    Ok((report, inputs.unwrap_or_default()))
}

fn build_report(
    campaign: &Campaign,
    seed: u64,
    options: &RunOptions,
    mut inputs: Option<InputTrace>,
) -> Result<(Report, Option<InputTrace>), CampaignError> {
    let start_time = Instant::now();
    let campaign = campaign.resolve(seed)?;
    let outcome = run_with_watchdog(EVENT_TIMEOUT, {
        let (campaign, options) = (campaign.clone(), options.clone());
        move || Ok((simulate_campaign(&campaign, options, &mut inputs)?, inputs))
    });
    let (results, inputs) = outcome
        .flatten()
        .unwrap_or_else(|error| (RunResults { errors: vec![error], ..Default::default() }, None));
    let results = RunResults {
        command: format!("{} --seed {seed}", options.command),
        wall_time: start_time.elapsed(),
        ..results
    };
    let mut report = Report::new(&campaign, results);
    if let Some(Err(error)) = options.output_directory.as_ref().map(|it| report.write_file(it)) {
        report.add_error(SimulationError::Io(error).to_string());
    }
    Ok((report, inputs))
}

fn simulate_campaign(
    campaign: &Campaign,
    options: RunOptions,
    inputs: &mut Option<InputTrace>,
) -> Result<RunResults, String> {
    let simulate = || {
        let simulation = Simulation::start(campaign, options.output_directory);
        simulation.map(|it| it.run_to_end(inputs)).map_err(|error| error.to_string())
    };
    match options.mutant {
        Some(mutant) => mutant.activate_during(simulate).map_err(|error| error.to_string())?,
        None => simulate(),
    }
}

/// Whether the checker, as opposed to the scheduler, finds the promise of `mutant` violated.
pub fn is_mutant_detected(campaign: &Campaign, seed: u64, mutant: Mutant) -> bool {
    let options = RunOptions { mutant: Some(mutant), ..RunOptions::default() };
    let mut violations =
        run_seed(campaign, seed, &options).into_iter().flat_map(|it| it.violations);
    violations.any(|violation| {
        violation.promise == mutant.violated_promise()
            && !matches!(violation.rule, Rule::ServerExit | Rule::RecoveryTimeout)
    })
}

struct Simulation {
    config: ClusterConfig,
    cluster: Cluster<Context>,
    /// One for each client core.
    workloads: Vec<Workload>,
    scheduler: Scheduler,
    next_poll_time: Timestamp,
    poll_count: u64,
    operation_timeout: Duration,
}

impl Simulation {
    fn start(
        campaign: &Campaign,
        output_directory: Option<RunDirectory>,
    ) -> Result<Self, SimulationError> {
        let Campaign { cluster: config, seed, ref load, ref phases, .. } = *campaign;
        let dataset = Arc::new(Dataset::new(&campaign.namespace, config.shards, seed));
        let mut cluster = Cluster::new(campaign, dataset.clone(), output_directory)?;
        // The scheduler reports a shard that never elects a leader.
        cluster.wait_until_idle();

        let count = load.clients.min(MAX_CLIENT_CORE_COUNT);
        let ids_per_grant = (GRANTED_IDS_PER_CLIENT * load.clients.div_ceil(count)).min(1 << 14);
        let start_workload = |index| {
            let mut workload =
                Workload::new(load, phases, dataset.clone(), LoadShare { index, count }, seed);
            let client_config = workload.build_client_config(config.replicas);
            let core_index =
                cluster.add_client_core(ClientConfig { ids_per_grant, ..client_config });
            cluster.call_client_core(core_index, |now, core| workload.open_sessions(now, core));
            workload.start_load(cluster.now(), START_WALL_TIME);
            workload
        };
        Ok(Self {
            config,
            workloads: (0..count).map(start_workload).collect(),
            scheduler: Scheduler::new(campaign, None, cluster.now()),
            next_poll_time: cluster.now(),
            poll_count: 0,
            operation_timeout: Duration::from_secs_f64(load.operation_deadline_s),
            cluster,
        })
    }

    fn run_to_end(mut self, inputs: &mut Option<InputTrace>) -> RunResults {
        self.cluster.recorder.inputs = inputs.take();
        let load_start = self.cluster.now();
        while !self.scheduler.is_finished() {
            self.run_step();
        }
        let load_end = self.cluster.now();
        self.workloads.iter_mut().for_each(|workload| workload.stop_load(load_end));
        // An operation that outlives its timeout is left for the checker to report.
        let drain_deadline = load_end + 2 * self.operation_timeout + Duration::from_secs(1);
        while !self.has_failed()
            && self.cluster.count_pending_operations() > 0
            && self.cluster.now() < drain_deadline
        {
            self.run_step();
        }
        if !self.has_failed() {
            self.cluster.record_final_state();
            while let Some(event) = self.cluster.run_until(self.cluster.now()) {
                self.handle_event(event);
            }
        }
        *inputs = self.cluster.recorder.inputs.take();
        let counts: LoadCounts = self.workloads.iter().map(Workload::counts).sum();
        RunResults {
            load_start,
            load_time: load_end - load_start,
            scheduled_operation_count: counts.scheduled,
            offered_operation_count: counts.offered,
            pattern_counts: counts.patterns,
            schedule: self.scheduler.get_report().clone(),
            ..self.cluster.finish()
        }
    }

    fn has_failed(&self) -> bool {
        !self.scheduler.get_report().violations.is_empty()
    }

    /// Handles the cluster's next event, or else the next deadline of a workload or the scheduler.
    fn run_step(&mut self) {
        let scheduler_deadline = self.next_poll_time.min(self.scheduler.next_deadline());
        let load_deadlines = self.workloads.iter().filter_map(Workload::next_deadline);
        let deadline = load_deadlines.fold(scheduler_deadline, Timestamp::min);
        if let Some(event) = self.cluster.run_until(deadline) {
            return self.handle_event(event);
        }
        let now = self.cluster.now();
        for (core_index, workload) in self.workloads.iter_mut().enumerate() {
            if workload.next_deadline().is_some_and(|deadline| deadline <= now) {
                self.cluster.call_client_core(core_index, |now, core| workload.advance(now, core));
            }
        }
        if now >= self.next_poll_time {
            self.poll_statuses();
        }
        if now >= scheduler_deadline {
            self.advance_scheduler();
        }
    }

    fn handle_event(&mut self, event: ClusterEvent<Context>) {
        match event {
            ClusterEvent::Client { core_index, output } => {
                self.workloads[core_index].handle_output(output)
            }
            ClusterEvent::Observation(observation) => {
                self.scheduler.handle_observation(self.cluster.now(), observation);
                self.advance_scheduler();
            }
        }
    }

    fn poll_statuses(&mut self) {
        let now = self.cluster.now();
        let polls_all = self.poll_count.is_multiple_of(HEALTHY_POLL_PERIOD);
        for replica in self.config.list_replicas() {
            if (polls_all || self.scheduler.is_faulted(replica.shard))
                && let Some(status) = self.cluster.get_status(replica, false).map(Box::new)
            {
                self.scheduler.handle_observation(now, Observation::Status { replica, status });
            }
        }
        self.poll_count += 1;
        self.next_poll_time = now + STATUS_INTERVAL;
    }

    fn advance_scheduler(&mut self) {
        self.scheduler.advance(self.cluster.now());
        while let Some(output) = self.scheduler.poll_output() {
            match output {
                SchedulerOutput::Record(event) => self.cluster.record_harness_event(event),
                SchedulerOutput::Apply { id, fault_id, action } => {
                    self.apply_client_action(&action);
                    self.cluster.apply_action(id, fault_id, action);
                }
            }
        }
    }

    fn apply_client_action(&mut self, action: &Action) {
        let share_count = self.workloads.len() as u32;
        for (core_index, workload) in self.workloads.iter_mut().enumerate() {
            match *action {
                Action::SkewClientClocks { offset_ms } => workload.skew_clocks(offset_ms),
                Action::KillClients { count, seed } => {
                    let share = LoadShare { index: core_index as u32, count: share_count };
                    self.cluster.call_client_core(core_index, |_, core| {
                        workload.kill_clients(share.divide_total(count), seed, core);
                    });
                    // Servers must unwind the waiters of the dead, and the survivors must retry.
                    self.cluster.close_client_connections(core_index);
                }
                _ => {}
            }
        }
    }
}
