//! The named clients. Each has its own core, connections and knowledge of the leaders.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_campaign::Driver;
use flushline_client_core::{
    CachedResult, Config, ConnectionGroup, Failure, Output, Response, WatchEvent,
};
use flushline_protocol::{AdminRequest, ClientId, Errno, RequestId, ShardId, Success, Timestamp};
use flushline_workload::LoadRequest;

use super::requests::{KnownNames, NameChange};
use super::{Interpreter, LineResult, Stop};
use crate::outcome::{Expectation, Outcome};
use crate::statement::{ClientCall, ClientCommand, Path, Statement};

/// How long `pending` requires that no result arrives. It exceeds the interval of retransmissions.
const PENDING_DURATION: Duration = Duration::from_millis(300);
/// Separates the client ids of the load, of the named clients, and of their id grants.
const CLIENT_ID_STRIDE: u64 = 10_000_000;

#[derive(Default)]
pub struct Clients {
    live: BTreeMap<String, Client>,
    started_count: u64,
    pub names: KnownNames,
    /// What each outstanding request does to `names` if it succeeds.
    pub name_changes: BTreeMap<RequestId, NameChange>,
    /// Results that no line has taken yet.
    pub outcomes: BTreeMap<RequestId, Outcome>,
    background_jobs: BTreeMap<ClientId, Vec<Job>>,
    watch_events: BTreeMap<ClientId, Vec<WatchEvent>>,
    /// The id after the highest one that a `grant_ids` line has returned.
    grant_ends: BTreeMap<ShardId, u64>,
    /// When an operation last ended without a reply.
    pub last_expiry_time: Timestamp,
}

#[derive(Clone, Copy)]
pub struct Client {
    pub id: ClientId,
    pub core_index: usize,
    pub clock_offset_ms: i32,
    grant_id: ClientId,
}

/// A submitted request, or the failure to resolve its paths.
pub type Job = Result<RequestId, Failure>;

impl Clients {
    pub fn handle_output<T>(&mut self, now: Timestamp, output: Output<T>) {
        match output {
            Output::Returned { id, result, .. } => {
                self.names.apply_result(id, self.name_changes.remove(&id), &result);
                let mut outcome = Outcome::from_result(&result, &self.names.created_paths);
                if let Ok(Success::Granted { first, count }) = result.map(|reply| reply.success) {
                    let end = self.grant_ends.entry(first.shard()).or_default();
                    outcome.0.extend((first.0 >= *end).then(|| "ascending".to_owned()));
                    outcome.0.extend((first.0 == *end).then(|| "consecutive".to_owned()));
                    *end = (first.0 + u64::from(count)).max(*end);
                }
                self.add_outcome(now, id, outcome);
            }
            Output::FsyncReturned { id, unsaved, .. } => {
                self.add_outcome(now, id, Outcome::from_fsync(&unsaved));
            }
            Output::Watch { client, event, .. } => {
                self.watch_events.entry(client).or_default().push(event)
            }
            _ => {}
        }
    }

    pub fn add_cached_result(
        &mut self,
        now: Timestamp,
        CachedResult { id, result, position }: CachedResult,
    ) {
        let result = result.map(|success| Response { success, position, is_saved: true });
        self.handle_output(
            now,
            Output::Returned { id, result: result.map_err(Failure::Errno), context: () },
        );
        self.outcomes.entry(id).and_modify(|outcome| outcome.0.push("cached".to_owned()));
    }

    fn add_outcome(&mut self, now: Timestamp, id: RequestId, outcome: Outcome) {
        if outcome.is_expired() {
            self.last_expiry_time = now;
        }
        self.outcomes.insert(id, outcome);
    }

    fn describe_events(&self, client: ClientId) -> Outcome {
        let (mut names, mut gap_count) = (Vec::new(), 0);
        for event in self.watch_events.get(&client).into_iter().flatten() {
            match event {
                WatchEvent::Changed(notice) => names.push(notice.name.to_string()),
                WatchEvent::Gap | WatchEvent::Ended(_) => gap_count += 1,
            }
        }
        let (count, names) = (names.len(), names.join(","));
        Outcome(vec![
            format!("count={count}"),
            format!("gaps={gap_count}"),
            format!("names={names}"),
        ])
    }
}

impl<D: Driver> Interpreter<'_, D> {
    /// Starts every client before the first fault, so that no create waits for an id grant.
    pub(super) fn start_clients(&mut self) -> LineResult {
        if self.case.has_load() {
            self.driver.spawn_load()?;
        }
        for line in &self.case.lines {
            if let Statement::Client { name, .. } = &line.statement {
                self.get_or_start_client(name)?;
            }
        }
        self.wait_until_drained()
    }

    /// Background operations that no line has joined must succeed.
    pub(super) fn join_remaining_jobs(&mut self) -> LineResult {
        let mut jobs = std::mem::take(&mut self.clients.background_jobs).into_values().flatten();
        jobs.try_for_each(|job| self.join_job(job, &Expectation::default()))
    }

    pub(super) fn end_clients(&mut self) -> LineResult {
        // Otherwise a subscription could be renewed, and still lack its result, when the run ends.
        for client in std::mem::take(&mut self.clients.live).into_values() {
            self.kill_client(client);
        }
        self.sleep(Duration::ZERO)?;
        Ok(self.driver.finish_load()?)
    }

    pub(super) fn run_client_call(&mut self, name: &str, call: &ClientCall) -> LineResult {
        let client = self.get_or_start_client(name)?;
        let expectation = &call.expectation;
        match &call.command {
            ClientCommand::Request(request) => {
                let job = self.submit_request(client, request, call)?;
                if call.is_optional {
                    return Ok(());
                }
                if !call.is_background {
                    return self.join_job(job, expectation);
                }
                self.clients.background_jobs.entry(client.id).or_default().push(job);
            }
            ClientCommand::Join => {
                for job in self.list_background_jobs(client)? {
                    self.join_job(job, expectation)?;
                }
                self.clients.background_jobs.remove(&client.id);
            }
            ClientCommand::Pending => self.check_pending(client)?,
            ClientCommand::Exists { first, second } => {
                let word = match (
                    self.check_existence(client, first)?,
                    self.check_existence(client, second)?,
                ) {
                    (true, true) => "both",
                    (true, false) => "first",
                    (false, true) => "second",
                    (false, false) => "neither",
                };
                compare_outcome(expectation, Outcome(vec![word.to_owned()]))?;
            }
            ClientCommand::Correct { path, change } => self.correct_record(client, path, change)?,
            ClientCommand::Events | ClientCommand::Shards => {
                self.wait_until(expectation, |this| {
                    let outcome = match call.command {
                        ClientCommand::Events => this.clients.describe_events(client.id),
                        _ => this.driver.call_core(client.core_index, |_, core| {
                            Outcome(vec![format!(
                                "count={}",
                                core.cluster_map().open_shard_count()
                            )])
                        }),
                    };
                    if expectation.is_met_by(&outcome) { Ok(()) } else { Err(outcome.to_string()) }
                })?
            }
            ClientCommand::Die => {
                // Its requests leave before its connections close.
                self.sleep(Duration::ZERO)?;
                self.clients.live.remove(name);
                self.kill_client(client);
            }
            ClientCommand::Evict => self.evict_client(client)?,
            ClientCommand::Reconnect => self.driver.close_connections(client.core_index),
            &ClientCommand::SkewClock { milliseconds: clock_offset_ms } => {
                self.clients.live.insert(name.to_owned(), Client { clock_offset_ms, ..client });
            }
        }
        Ok(())
    }

    fn get_or_start_client(&mut self, name: &str) -> LineResult<Client> {
        if let Some(&client) = self.clients.live.get(name) {
            return Ok(client);
        }
        let has_load = self.case.has_load();
        self.clients.started_count += 1;
        let id = ClientId(self.clients.started_count + u64::from(has_load) * CLIENT_ID_STRIDE);
        let (grant_id, cluster) = (ClientId(id.0 + CLIENT_ID_STRIDE), self.campaign.cluster);
        let core_index = self.driver.add_core(Config {
            operation_timeout: Duration::from_secs_f64(self.campaign.load.operation_deadline_s),
            lease_policy: self.campaign.load.leases.into(),
            ..Config::new(cluster.shards, cluster.replicas, grant_id)
        })?;
        self.driver.call_core(core_index, |now, core| {
            core.open_session(id, ConnectionGroup::default());
            core.prefetch_ids(now);
        });
        let client = Client { id, core_index, clock_offset_ms: 0, grant_id };
        self.clients.live.insert(name.to_owned(), client);
        Ok(client)
    }

    fn kill_client(&mut self, client: Client) {
        self.clients.background_jobs.remove(&client.id);
        self.driver.call_core(client.core_index, |_, core| {
            core.abandon_session(client.id);
            core.abandon_session(client.grant_id);
            core.abandon_cache(ConnectionGroup::default());
        });
        self.driver.close_connections(client.core_index);
    }

    fn evict_client(&mut self, client: Client) -> LineResult {
        let request = AdminRequest::EvictClient(client.id);
        self.cluster
            .list_shards()
            .try_for_each(|shard| self.call_leader(shard, |_| request.clone()))
    }

    fn list_background_jobs(&self, client: Client) -> LineResult<Vec<Job>> {
        let jobs = self.clients.background_jobs.get(&client.id).cloned();
        jobs.ok_or_else(|| {
            Stop::from_mismatch("an operation that this client started with `&`", "none")
        })
    }

    fn check_pending(&mut self, client: Client) -> LineResult {
        self.sleep(PENDING_DURATION)?;
        for job in self.list_background_jobs(client)? {
            if job.ok().is_none_or(|id| self.clients.outcomes.contains_key(&id)) {
                return Err(Stop::from_outcome(
                    "no result yet",
                    self.take_outcome(job, "a result")?,
                ));
            }
        }
        Ok(())
    }

    fn check_existence(&mut self, client: Client, path: &Path) -> LineResult<bool> {
        match self.look_up_path(client, path)? {
            Ok(_) => Ok(true),
            Err(Failure::Errno(Errno::ENOENT)) => Ok(false),
            Err(failure) => Err(Stop::from_outcome(format!("ok or ENOENT for {path}"), failure)),
        }
    }

    fn join_job(&mut self, job: Job, expectation: &Expectation) -> LineResult {
        compare_outcome(expectation, self.take_outcome(job, expectation)?)
    }

    pub(super) fn take_outcome(
        &mut self,
        job: Job,
        expected: impl ToString,
    ) -> LineResult<Outcome> {
        match job {
            Ok(id) => self.wait_until(expected, |this| {
                this.clients.outcomes.remove(&id).ok_or_else(|| format!("{id} has no result"))
            }),
            Err(failure) => Ok(Outcome::from_result(&Err(failure), &BTreeMap::new())),
        }
    }

    pub(super) fn wait_until_drained(&mut self) -> LineResult {
        let cores: Vec<_> = self.clients.live.values().map(|client| client.core_index).collect();
        self.try_wait_until("every operation has a result", |this| {
            let load_count = this.driver.call_load(LoadRequest::GetStatus)?.pending_count;
            let counts = cores
                .iter()
                .map(|&index| this.driver.call_core(index, |_, core| core.pending_count()));
            Ok(match load_count + counts.sum::<usize>() as u64 {
                0 => Ok(()),
                count => Err(format!("{count} operations are pending")),
            })
        })
    }
}

fn compare_outcome(expectation: &Expectation, outcome: Outcome) -> LineResult {
    if expectation.is_met_by(&outcome) {
        Ok(())
    } else {
        Err(Stop::from_outcome(expectation, outcome))
    }
}
