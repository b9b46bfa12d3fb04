//! The clients of one driver, and the submission of their operations.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flushline_client_core::{
    CachedResult, Config, ConnectionGroup, Failure, Output, PREFETCH_GROUP_SIZE, Response,
    WatchEvent,
};
use flushline_dataset::Dataset;
use flushline_protocol::{
    Call, ClientId, ClientNodeId, Durability, FileKind, FileTime, Operation, OperationKind,
    RequestId, ShardId, Success, Timestamp,
};
use flushline_random::{Random, derive_seed};
use serde::{Deserialize, Serialize};

use crate::generator::{Effect, Generator, Submission, build_fsync};
use crate::group::{ClientGroup, Submitter, build_groups};
use crate::paths::PathAction;
use crate::poll_interval::compute_poll_interval;
use crate::resolutions::Resolutions;
use crate::schedule::ScheduleEvent;
use crate::schedule_lag::ScheduleLagMonitor;
use crate::targets::Targets;
use crate::workers::{RETRY_DELAY, Workers};
use crate::{
    ConnectionMode, LoadConfig, LoadRequest, LoadResults, LoadStatus, PatternCounts, PhaseConfig,
    RecordedCore,
};

/// While the client core has this many unresolved operations, arrivals are dropped and counted. These are over 3 s
/// of arrivals at the highest rate of a load process, which covers a power loss of all shards.
const MAX_PENDING_OPERATIONS: usize = 1 << 18;
/// Bounds one call of `advance`, so that a driver that is behind still handles replies.
const MAX_STEPS_PER_ADVANCE: usize = 1024;

/// The same for the paths that a worker resolves from its cache, one after another.
const MAX_WORKER_ROUNDS_PER_ADVANCE: usize = 64;

/// One of `count` workloads that divide the clients and the rate among themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadShare {
    pub index: u32,
    pub count: u32,
}

impl LoadShare {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Returns this share of `total`. The shares add up to `total`.
    pub fn divide_total(self, total: u32) -> u32 {
        total.saturating_sub(self.index).div_ceil(self.count)
    }

    /// Returns a share for each client core of the process that has this share.
    pub fn split_by_core(self, config: &LoadConfig) -> impl Iterator<Item = Self> + use<> {
        let is_isolated = config.connections == ConnectionMode::Isolated;
        let count = if is_isolated { config.clients } else { self.count };
        (self.index..count).step_by(self.count as usize).map(move |index| Self { index, count })
    }

    /// Maps `local_number` to a number that no other share produces.
    pub(crate) fn to_unique_number(self, local_number: u64) -> u64 {
        local_number * u64::from(self.count) + u64::from(self.index)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadCounts {
    /// Operations that were due.
    pub scheduled: u64,
    /// Those that were submitted to the client. The rest were dropped by an overloaded workload.
    pub offered: u64,
    /// Those that returned, with any result.
    pub returned: u64,
    /// Those of `returned` that succeeded or have an errno. A path resolution is one operation.
    pub completed: u64,
    pub completed_renames: u64,
    pub succeeded: u64,
    /// The rename patterns that were issued.
    pub patterns: PatternCounts,
}

impl std::iter::Sum for LoadCounts {
    fn sum<I: Iterator<Item = Self>>(counts: I) -> Self {
        counts.fold(Self::default(), |sum, next| Self {
            scheduled: sum.scheduled + next.scheduled,
            offered: sum.offered + next.offered,
            returned: sum.returned + next.returned,
            completed: sum.completed + next.completed,
            completed_renames: sum.completed_renames + next.completed_renames,
            succeeded: sum.succeeded + next.succeeded,
            patterns: std::array::from_fn(|index| sum.patterns[index] + next.patterns[index]),
        })
    }
}

/// What the workload attaches to each operation in the client core.
#[derive(Debug, Default)]
pub struct Context {
    effect: Effect,
    is_watch: bool,
    is_rename: bool,
    /// The operation, if the path cache learns from its result.
    path_mutation: Option<Box<Operation>>,
    due: Timestamp,
    results_index: Option<usize>,
}

impl From<Effect> for Context {
    fn from(effect: Effect) -> Self {
        Self { effect, ..Self::default() }
    }
}

/// An operation that is generated and due.
struct Arrival {
    due: Timestamp,
    submitter: Submitter,
    submission: Submission,
    durability: Durability,
}

/// Generates the load of one [`LoadShare`].
///
/// A driver creates a core from [`Self::build_client_config`], then calls [`Self::open_sessions`]
/// and [`Self::start_load`]. From then on it calls [`Self::advance`] at [`Self::next_deadline`], and
/// passes the core's outputs to [`Self::handle_output`]. After [`Self::stop_load`], the load has
/// drained once the core has no pending operation.
pub struct Workload {
    share: LoadShare,
    groups: Vec<ClientGroup>,
    generator: Generator,
    workers: Workers,
    resolutions: Resolutions<(PathAction, Submitter, Context)>,
    /// The live clients, the watchers first.
    clients: Vec<ClientId>,
    session_count: u64,
    /// The origin of the schedule, while the load runs.
    start_time: Option<Timestamp>,
    start_wall_time: FileTime,
    clock_offset_ms: i64,
    /// The operations of one step of a schedule, and those of a group of steps. Both are empty between calls.
    step_submissions: Vec<Submission>,
    arrivals: Vec<Arrival>,
    /// Submissions with a delay, by their due time.
    delayed_submissions: BTreeMap<Timestamp, Vec<(Submitter, Submission, Durability)>>,
    unsubscribed_watchers: Vec<ClientId>,
    /// When they subscribe.
    subscription_time: Timestamp,
    evicted_clients: Vec<ClientId>,
    lag_monitor: ScheduleLagMonitor,
    /// Arrivals that were due before this time are dropped and counted.
    min_arrival_time: Timestamp,
    counts: LoadCounts,
    /// One for each name of a phase or group that has started.
    results: Vec<(String, LoadResults)>,
}

impl Workload {
    /// `config` and `phases` must be valid. All shares take the same `seed`.
    pub fn new(
        config: &LoadConfig,
        phases: &[PhaseConfig],
        dataset: Arc<Dataset>,
        share: LoadShare,
        seed: u64,
    ) -> Self {
        let (config, seed) = (Arc::new(config.clone()), derive_seed(seed, share.index.into()));
        Self {
            share,
            groups: build_groups(&config, phases, share, derive_seed(seed, 0)),
            generator: Generator::new(
                Targets::new(config, dataset, share, derive_seed(seed, 1)),
                derive_seed(seed, 2),
            ),
            workers: Workers::default(),
            resolutions: Resolutions::new(),
            clients: Vec::new(),
            session_count: 0,
            start_time: None,
            start_wall_time: FileTime(0),
            clock_offset_ms: 0,
            step_submissions: Vec::new(),
            arrivals: Vec::new(),
            delayed_submissions: BTreeMap::new(),
            unsubscribed_watchers: Vec::new(),
            subscription_time: Timestamp(0),
            evicted_clients: Vec::new(),
            lag_monitor: ScheduleLagMonitor::default(),
            min_arrival_time: Timestamp(0),
            counts: LoadCounts::default(),
            results: Vec::new(),
        }
    }

    pub fn build_client_config(&self, replica_count: u8) -> Config {
        let shard_count = self.generator.targets.shard_count as u16;
        Config {
            operation_timeout: Duration::from_secs_f64(self.config().operation_deadline_s),
            job: self
                .groups
                .iter()
                .find(|group| !group.clients.is_empty())
                .map_or_else(Default::default, |group| group.schedule.config().job_tag.clone()),
            lease_policy: self.config().leases.into(),
            // The margin is for the core's own id grants.
            max_pending_operations: 2 * MAX_PENDING_OPERATIONS,
            ..Config::new(shard_count, replica_count, self.get_client_id(0))
        }
    }

    pub fn open_sessions(&mut self, now: Timestamp, core: &mut RecordedCore<Context>) {
        let client_count = self.groups.iter().map(|group| group.clients.len()).sum();
        self.clients = (0..client_count).map(|index| self.open_session(index, core)).collect();
        core.prefetch_ids(now);
    }

    /// `wall_time` is the clients' wall clock at `now`.
    pub fn start_load(&mut self, now: Timestamp, wall_time: FileTime) {
        (self.start_time, self.start_wall_time) = (Some(now), wall_time);
    }

    /// Overdue arrivals count as scheduled but not offered.
    pub fn stop_load(&mut self, now: Timestamp) {
        if let Some(start_time) = self.start_time.take() {
            for group in &self.groups {
                self.counts.scheduled += group.schedule.estimate_backlog(now - start_time);
            }
        }
    }

    /// Abandons `count` clients, chosen by `seed`, and replaces them with clients that have new ids.
    /// Returns the groups whose connections the driver should close.
    pub fn kill_clients(
        &mut self,
        now: Timestamp,
        count: u32,
        seed: u64,
        core: &mut RecordedCore<Context>,
    ) -> Vec<ConnectionGroup> {
        let mut indexes: Vec<_> = (0..self.clients.len()).collect();
        Random::new(seed).shuffle(&mut indexes);
        indexes.truncate(count as usize);
        indexes.iter().for_each(|&index| self.replace_client(now, self.clients[index], core));
        indexes.into_iter().filter_map(|index| self.get_private_group(index)).collect()
    }

    /// `wall_time` is the clients' wall clock at `now`. Also returns the groups whose connections the
    /// driver should close.
    pub fn handle_request(
        &mut self,
        now: Timestamp,
        wall_time: FileTime,
        request: LoadRequest,
        core: &mut RecordedCore<Context>,
    ) -> (LoadStatus, Vec<ConnectionGroup>) {
        let mut closed_groups = Vec::new();
        match request {
            LoadRequest::GetStatus | LoadRequest::SetPaused { .. } => {}
            LoadRequest::Start => self.start_load(now, wall_time),
            LoadRequest::KillClients { count, seed } => {
                closed_groups = self.kill_clients(now, self.share.divide_total(count), seed, core);
            }
            LoadRequest::StartBurst { ops_per_s, duration } => {
                let offset = now - self.start_time.unwrap_or(now);
                self.groups[0].schedule.add_load_burst(offset, ops_per_s.into(), duration);
            }
            LoadRequest::SkewClocks { offset_ms } => self.clock_offset_ms = offset_ms,
            LoadRequest::RequestIds(shard) => {
                let grant =
                    Submission::new(Default::default(), Operation::GrantIds { shard, count: 1 });
                self.submit_unscheduled(now, self.clients[0], grant, core);
            }
            LoadRequest::Stop | LoadRequest::Finish => {
                // The arrivals of a short scheduling delay would otherwise count as not offered.
                self.advance(now, core);
                self.stop_load(now);
                core.stop_renewals();
            }
        }
        let pending_count = (core.pending_count() + self.resolutions.pending_count()) as u64;
        let results = self.results.iter().filter(|_| request == LoadRequest::Finish);
        let results = results.cloned().collect();
        (LoadStatus { counts: self.counts(), pending_count, results }, closed_groups)
    }

    pub fn counts(&self) -> LoadCounts {
        LoadCounts { patterns: self.generator.pattern_counts, ..self.counts }
    }

    /// A deadline in the past means that work remains.
    pub fn next_deadline(&self) -> Option<Timestamp> {
        let Some(start_time) = self.start_time else { return self.resolutions.next_deadline() };
        let deadlines = [
            self.resolutions.next_deadline(),
            self.evicted_clients.first().map(|_| start_time),
            self.unsubscribed_watchers.first().map(|_| self.subscription_time),
            self.delayed_submissions.keys().next().copied(),
            self.find_next_step().map(|(time, _)| time),
            self.workers.next_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Submits the operations that are due.
    pub fn advance(&mut self, now: Timestamp, core: &mut RecordedCore<Context>) {
        self.advance_resolutions(now, core);
        if self.start_time.is_none() {
            return;
        }
        self.generator.targets.add_shards(core.cluster_map().open_shard_count());
        while let Some(client) = self.evicted_clients.pop() {
            self.replace_client(now, client, core);
        }
        if now >= self.subscription_time && self.generator.targets.lacks_shared_directory() {
            self.subscription_time = now + RETRY_DELAY;
        }
        while now >= self.subscription_time
            && let Some(client) = self.unsubscribed_watchers.pop()
        {
            let directory = self.generator.targets.sample_watched_directory();
            let watch =
                Submission::new(directory.owner, Operation::Watch { directory: directory.id });
            self.submit_unscheduled(now, client, watch, core);
        }
        while let Some(entry) = self.delayed_submissions.first_entry()
            && *entry.key() <= now
        {
            let (due, submissions) = entry.remove_entry();
            for (submitter, submission, durability) in submissions {
                self.submit_operation(now, due, submitter, submission, durability, core);
            }
        }
        for _ in 0..MAX_WORKER_ROUNDS_PER_ADVANCE {
            if self.workers.next_deadline().is_none_or(|deadline| deadline > now) {
                break;
            }
            self.advance_workers(now, core);
            self.advance_resolutions(now, core);
        }
        let lag = self.find_next_step().map_or(Duration::ZERO, |(due, _)| now - due);
        if self.lag_monitor.record_lag(now, lag) {
            self.min_arrival_time = now;
        }
        let mut step_count = 0;
        while step_count < MAX_STEPS_PER_ADVANCE
            && let Some(step @ (due, _)) = self.find_next_step().filter(|&(due, _)| due <= now)
        {
            step_count += usize::from(due >= self.min_arrival_time);
            self.run_step(now, step);
            if self.arrivals.len() >= PREFETCH_GROUP_SIZE {
                self.submit_arrivals(now, core);
            }
        }
        self.submit_arrivals(now, core);
    }

    /// Returns the interval at which the driver should collect arrivals and replies, and which adds to
    /// their latency. It is zero unless that saves many system calls, and while a worker waits for its results.
    pub fn get_poll_interval(&self) -> Duration {
        let ops_per_s: f64 = self.groups.iter().map(|group| group.schedule.get_rate()).sum();
        if self.start_time.is_none() || !self.workers.is_empty() {
            return Duration::ZERO;
        }
        let shard_count =
            self.config().hot_directories.count_busy_shards(self.generator.targets.shard_count);
        compute_poll_interval(ops_per_s, shard_count)
    }

    /// Ignores the outputs that are for the driver: messages and records.
    pub fn handle_output(&mut self, now: Timestamp, output: Output<Context>) {
        match output {
            Output::Returned {
                context: Context { effect: Effect::PathStep(id, step), .. },
                result,
                ..
            } => {
                self.resolutions.handle_result(now, id, step, result);
            }
            Output::Returned { id, context, result } => {
                self.handle_result(now, id, context, result)
            }
            Output::FsyncReturned { context, unsaved, .. } => {
                self.counts.returned += 1;
                self.count_result(now, &context, unsaved.first().map(|mutation| mutation.failure));
            }
            Output::Watch { client, event: WatchEvent::Ended(_), .. } => {
                self.unsubscribed_watchers.push(client)
            }
            _ => {}
        }
    }

    fn handle_result(
        &mut self,
        now: Timestamp,
        id: RequestId,
        mut context: Context,
        result: Result<Response, Failure>,
    ) {
        if let (Some(operation), Ok(response)) = (context.path_mutation.take(), &result) {
            self.resolutions.cache.apply_mutation(*operation, response);
        }
        let result = result.map(|response| response.success);
        self.counts.returned += 1;
        self.count_result(now, &context, result.as_ref().err().copied());
        match result {
            Err(Failure::Evicted) => self.evicted_clients.push(id.client),
            Err(_) if context.is_watch => {
                self.unsubscribed_watchers.push(id.client);
                self.subscription_time = now + RETRY_DELAY;
            }
            _ => {}
        }
        match context.effect {
            Effect::Job(worker) => self.workers.apply_result(now, worker, result),
            Effect::FollowUp(follow_up) => {
                let next = result.ok().and_then(|success| follow_up.build_submission(id, &success));
                if let Some(submission) = next {
                    let delayed =
                        self.delayed_submissions.entry(now + submission.delay).or_default();
                    delayed.push((Submitter::default(), submission, Durability::Sync));
                }
            }
            effect => self.generator.apply_result(id, effect, result),
        }
    }

    fn config(&self) -> &LoadConfig {
        &self.generator.targets.config
    }

    fn advance_workers(&mut self, now: Timestamp, core: &mut RecordedCore<Context>) {
        while let Some((submitter, submission)) =
            self.workers.poll_worker(now, &mut self.generator.targets)
        {
            if let Some(submission) = submission {
                let config = self.groups[submitter.group_index].schedule.config();
                let durability = self.generator.sample_durability(&submission, config.sync_percent);
                self.submit_operation(now, now, submitter, submission, durability, core);
            } else if let Some(index) = submitter.results_index {
                let counts = &mut self.results[index].1.counts;
                counts.finished_workers += 1;
                counts.last_finish_ms = (now - self.start_time.unwrap_or(now)).as_millis() as u64;
            }
        }
    }

    fn advance_resolutions(&mut self, now: Timestamp, core: &mut RecordedCore<Context>) {
        let wall_clock = self.get_wall_clock(now);
        while let Some((call, resolution, (action, submitter, context))) =
            self.resolutions.poll_resolution(now, &wall_clock, core)
        {
            if let PathAction::Job(worker) = action {
                self.workers.apply_result(now, worker, resolution.result.map(|_| Success::Done));
            }
            self.counts.returned += 1;
            self.count_result(now, &context, resolution.result.err());
            if resolution.result == Err(Failure::Evicted) {
                self.evicted_clients.push(self.clients[submitter.client_index]);
            }
            let sync_percent = self.groups[submitter.group_index].schedule.config().sync_percent;
            for submission in self.generator.build_path_mutations(call, action, &resolution) {
                let durability = self.generator.sample_durability(&submission, sync_percent);
                let delayed = self.delayed_submissions.entry(now + submission.delay);
                delayed.or_default().push((submitter, submission, durability));
            }
        }
    }

    fn count_result(&mut self, now: Timestamp, context: &Context, failure: Option<Failure>) {
        let is_completed = matches!(failure, None | Some(Failure::Errno(_)));
        self.counts.completed += u64::from(is_completed);
        self.counts.completed_renames += u64::from(is_completed && context.is_rename);
        self.counts.succeeded += u64::from(failure.is_none());
        if let Some(index) = context.results_index {
            self.results[index].1.record_result(failure, now - context.due);
        }
    }

    /// Returns the time of the earliest step, and the index of its group.
    fn find_next_step(&self) -> Option<(Timestamp, usize)> {
        let start_time = self.start_time?;
        let groups = self.groups.iter().enumerate();
        groups
            .filter_map(|(index, it)| Some((start_time + it.schedule.peek_offset()?, index)))
            .min()
    }

    /// Appends the operations that are due at once to `arrivals`.
    fn run_step(&mut self, now: Timestamp, (due, group_index): (Timestamp, usize)) {
        let submissions = &mut self.step_submissions;
        let (group, generator) = (&mut self.groups[group_index], &mut self.generator);
        let step = group.schedule.pop_step();
        let (clients, results_index) = (group.clients.clone(), group.results_index);
        let config = group.schedule.config();
        generator.targets.set_config(config);
        let (burst_size, burst_shard) = (config.fsync_burst.as_ref())
            .map_or((0, 0), |burst| (group.share.divide_total(burst.clients), burst.shard));
        // A burst uses the same clients for its provisional mutations and its fsyncs.
        let (mut first_offset, mut sync_percent) = (0, 0.0);
        match step {
            ScheduleEvent::StartPhase(name) => return self.start_phase(due, group_index, name),
            ScheduleEvent::Arrival if due < self.min_arrival_time => {
                self.counts.scheduled += 1;
                let context = Context { due, results_index, ..Context::default() };
                return self.count_result(now, &context, Some(Failure::QueueFull));
            }
            ScheduleEvent::Arrival => {
                first_offset = generator.targets.random.sample_index(clients.len());
                sync_percent = config.sync_percent;
                generator.elapsed = due - self.start_time.unwrap_or(due);
                generator.generate_operations(submissions);
            }
            ScheduleEvent::BurstMutations => submissions.extend((0..burst_size).map(|_| {
                let directory = generator.targets.sample_directory_on(ShardId(burst_shard));
                generator.build_unique_creation(FileKind::File, directory)
            })),
            ScheduleEvent::BurstFsyncs => {
                submissions.extend((0..burst_size).map(|_| build_fsync()))
            }
        }
        for (offset, submission) in (first_offset..).zip(submissions.drain(..)) {
            let client_index = clients.start + offset % clients.len();
            let submitter = Submitter { group_index, client_index, results_index };
            let durability = generator.sample_durability(&submission, sync_percent);
            if submission.delay.is_zero() {
                self.arrivals.push(Arrival { due, submitter, submission, durability });
            } else {
                let delayed = self.delayed_submissions.entry(due + submission.delay);
                delayed.or_default().push((submitter, submission, durability));
            }
        }
    }

    fn submit_arrivals(&mut self, now: Timestamp, core: &mut RecordedCore<Context>) {
        let mut arrivals = std::mem::take(&mut self.arrivals);
        core.prefetch_sessions(arrivals.iter().map(|Arrival { submitter, submission, .. }| {
            (self.clients[submitter.client_index], &submission.operation)
        }));
        for Arrival { due, submitter, submission, durability } in arrivals.drain(..) {
            self.submit_operation(now, due, submitter, submission, durability, core);
        }
        self.arrivals = arrivals;
    }

    fn start_phase(&mut self, now: Timestamp, group_index: usize, name: String) {
        let results_index = (!name.is_empty()).then(|| {
            self.results.iter().position(|(other, _)| *other == name).unwrap_or_else(|| {
                self.results.push((name, LoadResults::default()));
                self.results.len() - 1
            })
        });
        self.groups[group_index].results_index = results_index;
        self.workers.stop_group(group_index);
        for (client_index, state) in self.groups[group_index].list_workers() {
            let submitter = Submitter { group_index, client_index, results_index };
            self.workers.start_worker(now, submitter, state);
        }
    }

    /// Submits an operation that counts for no phase or group.
    fn submit_unscheduled(
        &mut self,
        now: Timestamp,
        client: ClientId,
        submission: Submission,
        core: &mut RecordedCore<Context>,
    ) {
        let submission = Submission { client: Some(client), ..submission };
        self.submit_operation(now, now, Submitter::default(), submission, Durability::Sync, core);
    }

    fn submit_operation(
        &mut self,
        now: Timestamp,
        due: Timestamp,
        submitter @ Submitter { client_index, results_index, .. }: Submitter,
        Submission { client, caller, operation, effect, .. }: Submission,
        durability: Durability,
        core: &mut RecordedCore<Context>,
    ) {
        let client = client.unwrap_or(self.clients[client_index]);
        let is_watch = matches!((&operation, &effect), (Operation::Watch { .. }, Effect::None));
        let path_mutation =
            self.resolutions.is_cache_affected_by(&operation).then(|| Box::new(operation.clone()));
        let is_rename = operation.kind() == OperationKind::Rename;
        let context = Context { effect, is_watch, is_rename, path_mutation, due, results_index };
        self.counts.scheduled += 1;
        if core.pending_count() >= MAX_PENDING_OPERATIONS {
            if let Some(worker) = context.effect.find_worker() {
                self.workers.apply_result(now, worker, Err(Failure::QueueFull));
            }
            return self.count_result(now, &context, Some(Failure::QueueFull));
        }
        self.counts.offered += 1;
        core.set_schedule_delay(now - due);
        core.set_job(self.groups[submitter.group_index].schedule.config().job_tag.clone());
        if let Effect::Path(operation) = context.effect {
            let context =
                (operation.action, submitter, Context { effect: Effect::None, ..context });
            self.resolutions.start_resolution(
                now,
                client,
                operation.call,
                durability,
                context,
                core,
            );
        } else if matches!(operation, Operation::Fsync { .. }) {
            core.submit_fsync(now, client, context);
        } else {
            let call = Call { caller, time: self.get_wall_clock(now)(client), operation };
            self.submit_call(now, client, call, durability, context, core);
        }
    }

    /// Like the library, it first asks the cache.
    #[inline]
    fn submit_call(
        &mut self,
        now: Timestamp,
        client: ClientId,
        mut call: Call,
        durability: Durability,
        mut context: Context,
        core: &mut RecordedCore<Context>,
    ) {
        // A file lock belongs to a handle, which an open from the cache lacks.
        let needs_handle =
            matches!((&context.effect, &call.operation), (Effect::Job(_), Operation::Open { .. }));
        if !needs_handle
            && let Some(CachedResult { id, result, position }) = core.read_cache(now, client, &call)
        {
            let response = result.map(|success| Response { success, position, is_saved: true });
            return self.handle_result(now, id, context, response.map_err(Failure::Errno));
        }
        if let Effect::FollowUp(follow_up) = &mut context.effect {
            follow_up.handle_cache_miss(&mut call.operation);
        }
        match core.refuse_if_full(now, client, &call.operation) {
            Some(id) => self.handle_result(now, id, context, Err(Failure::QueueFull)),
            None => _ = core.submit(now, client, call, durability, context),
        }
    }

    /// Returns the function that gives each client's wall clock at `now`.
    fn get_wall_clock(&self, now: Timestamp) -> impl Fn(ClientId) -> FileTime + use<> {
        let time_ns =
            self.start_wall_time.0 + (now - self.start_time.unwrap_or(now)).as_nanos() as i64;
        let (share_count, offset_ms) = (u64::from(self.share.count), self.clock_offset_ms);
        move |client| {
            let session_number = (client.strip_node().0 - 1) / share_count;
            let offset_ms = if session_number.is_multiple_of(2) { 0 } else { offset_ms };
            FileTime(time_ns.saturating_add(offset_ms.saturating_mul(1_000_000)))
        }
    }

    /// Session 0 is the one in which the core requests inode ids.
    fn get_client_id(&self, session_number: u64) -> ClientId {
        ClientId(1 + self.share.to_unique_number(session_number))
    }

    fn get_private_group(&self, index: usize) -> Option<ConnectionGroup> {
        let is_private = self.config().connections == ConnectionMode::PerClient;
        is_private.then_some(ConnectionGroup(index as u32 + 1))
    }

    fn open_session(&mut self, index: usize, core: &mut RecordedCore<Context>) -> ClientId {
        self.session_count += 1;
        let node_index =
            self.share.to_unique_number(index as u64).checked_rem(self.config().nodes.into());
        let node = node_index.and_then(|it| ClientNodeId::new(it as u32 + 1, Default::default()));
        let client = self.get_client_id(self.session_count).with_node(node);
        core.open_session(client, self.get_private_group(index).unwrap_or_default());
        if index < self.share.divide_total(self.config().watching_clients) as usize {
            self.unsubscribed_watchers.push(client);
        }
        client
    }

    fn replace_client(
        &mut self,
        now: Timestamp,
        client: ClientId,
        core: &mut RecordedCore<Context>,
    ) {
        let Some(index) = self.clients.iter().position(|&live| live == client) else { return };
        core.abandon_session(client);
        let is_isolated = self.config().connections == ConnectionMode::Isolated;
        let own_group =
            self.get_private_group(index).or(is_isolated.then(ConnectionGroup::default));
        own_group.into_iter().for_each(|group| core.abandon_cache(group));
        for submissions in self.delayed_submissions.values_mut() {
            submissions.retain(|(_, submission, _)| submission.client != Some(client));
        }
        self.generator.remove_handles(client);
        self.resolutions.handle_client_death(client);
        self.workers.handle_client_death(now, index);
        self.unsubscribed_watchers.retain(|&watcher| watcher != client);
        self.clients[index] = self.open_session(index, core);
    }
}
