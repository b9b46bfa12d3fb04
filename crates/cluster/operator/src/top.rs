//! Which jobs load which shards and directories. The serialized form is that of `cluster top --json`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use flushline_agent::{AgentError, Deployment};
use flushline_protocol::{
    AdminReply, AdminRequest, InodeId, JobLimit, JobTag, LoadSample, MAX_JOB_LIMITS, OperationKind,
    ShardId,
};
use flushline_transport::BlockingConnection;
use rayon::prelude::*;
use serde::Serialize;

use crate::Operator;
use crate::status::{fetch_statuses, find_leader};

const SAMPLE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TARGETS_PER_JOB: usize = 10;

/// Every list has the highest rate first.
#[derive(Serialize)]
pub struct LoadReport {
    pub jobs: Vec<JobReport>,
    pub shards: Vec<ShardRate>,
    /// These had no leader that answered.
    pub unsampled_shards: Vec<ShardId>,
}

#[derive(Serialize)]
pub struct JobReport {
    pub job: JobTag,
    /// The caller of most of its operations.
    pub uid: u32,
    pub operations_per_s: f64,
    /// The mean time of its requests in an admission queue.
    pub queue_delay_ms: f64,
    /// The limit on each shard.
    pub max_operations_per_s: Option<u32>,
    pub shards: Vec<ShardRate>,
    pub operations: Vec<OperationRate>,
    /// The first `MAX_TARGETS_PER_JOB`.
    pub targets: Vec<TargetRate>,
}

#[derive(Serialize)]
pub struct ShardRate {
    pub shard: ShardId,
    pub operations_per_s: f64,
}

#[derive(Serialize)]
pub struct OperationRate {
    pub operation: OperationKind,
    pub operations_per_s: f64,
}

#[derive(Serialize)]
pub struct TargetRate {
    pub shard: ShardId,
    pub operation: OperationKind,
    /// `None` if the operation names only an inode.
    pub directory: Option<InodeId>,
    /// That of `directory`. The caller of [`LoadReport::collect`] may fill it in.
    pub path: Option<String>,
    pub operations_per_s: f64,
}

/// A row of a [`LoadSample`], per second.
#[derive(Clone, Copy)]
struct RateRow {
    shard: ShardId,
    uid: u32,
    kind: OperationKind,
    directory: Option<InodeId>,
    rate: f64,
    queue_delay_ms: f64,
}

impl LoadReport {
    /// Samples all leaders for `duration`.
    pub fn collect(deployment: &Deployment, duration: Duration) -> Result<Self, AgentError> {
        let state = deployment.get_state();
        let statuses =
            fetch_statuses(deployment, state.topology.list_replicas().map(|replica| replica.0))?;
        let shards = Vec::from_iter(state.topology.config().list_shards());
        let start_sample = |&shard: &ShardId| {
            let leader = find_leader(&statuses, shard)?;
            let mut connection = deployment.create_server_connection(leader).ok()?;
            fetch_sample(&mut connection).map(|_| (shard, connection))
        };
        let connections: Vec<_> = shards.par_iter().filter_map(start_sample).collect();
        if connections.is_empty() {
            return Err(AgentError::Failed("no shard has a leader; see `cluster status`".into()));
        }
        std::thread::sleep(duration);
        let samples = (connections.into_par_iter())
            .filter_map(|(shard, mut connection)| Some((shard, fetch_sample(&mut connection)?)));
        let samples: BTreeMap<_, _> = samples.collect();
        let unsampled_shards =
            shards.into_iter().filter(|shard| !samples.contains_key(shard)).collect();
        Ok(Self { unsampled_shards, ..Self::from_samples(samples, &state.job_limits.limits) })
    }

    fn from_samples(samples: BTreeMap<ShardId, LoadSample>, limits: &[JobLimit]) -> Self {
        let mut job_rows = BTreeMap::<_, Vec<_>>::new();
        for (shard, LoadSample { duration, rows }) in samples {
            for (source, totals) in rows.into_iter().filter(|_| !duration.is_zero()) {
                job_rows.entry(source.job).or_default().push(RateRow {
                    shard,
                    uid: source.uid,
                    kind: source.kind,
                    directory: source.directory,
                    rate: totals.request_count as f64 / duration.as_secs_f64(),
                    queue_delay_ms: totals.queue_delay_ms as f64 / duration.as_secs_f64(),
                });
            }
        }
        let shards = list_shard_rates(job_rows.values().flatten());
        let jobs = job_rows.into_iter().map(|(job, rows)| JobReport::new(job, &rows, limits));
        let mut jobs = Vec::from_iter(jobs);
        jobs.sort_by_key(|job| Reverse(job.operations_per_s.to_bits()));
        Self { jobs, shards, unsampled_shards: Vec::new() }
    }
}

impl JobReport {
    fn new(job: JobTag, rows: &[RateRow], limits: &[JobLimit]) -> Self {
        let rate: f64 = rows.iter().map(|row| row.rate).sum();
        let operations = sum_rates(rows, |row| row.kind).into_iter();
        let targets = sum_rates(rows, |row| (row.shard, row.kind, row.directory)).into_iter();
        let build_target = |((shard, operation, directory), operations_per_s)| TargetRate {
            shard,
            operation,
            directory,
            path: None,
            operations_per_s,
        };
        let limit = limits.iter().find(|limit| limit.job == job);
        Self {
            uid: sum_rates(rows, |row| row.uid)[0].0,
            operations_per_s: round_rate(rate),
            queue_delay_ms: round_rate(
                rows.iter().map(|row| row.queue_delay_ms).sum::<f64>() / rate,
            ),
            max_operations_per_s: limit.map(|limit| limit.operations_per_s.get()),
            shards: list_shard_rates(rows),
            operations: operations
                .map(|(operation, operations_per_s)| OperationRate { operation, operations_per_s })
                .collect(),
            targets: targets.take(MAX_TARGETS_PER_JOB).map(build_target).collect(),
            job,
        }
    }
}

fn fetch_sample(connection: &mut BlockingConnection) -> Option<LoadSample> {
    match connection.call(&AdminRequest::SampleLoad, SAMPLE_TIMEOUT) {
        Ok(AdminReply::Load(sample)) => Some(*sample),
        _ => None,
    }
}

fn round_rate(rate: f64) -> f64 {
    (rate * 100.0).round() / 100.0
}

/// Returns the rate of each key, the highest first.
fn sum_rates<'a, K: Ord>(
    rows: impl IntoIterator<Item = &'a RateRow>,
    get_key: impl Fn(&RateRow) -> K,
) -> Vec<(K, f64)> {
    let mut sums = BTreeMap::<K, f64>::new();
    rows.into_iter().for_each(|row| *sums.entry(get_key(row)).or_default() += row.rate);
    let mut sums = Vec::from_iter(sums.into_iter().map(|(key, rate)| (key, round_rate(rate))));
    sums.sort_by(|first, second| second.1.total_cmp(&first.1));
    sums
}

fn list_shard_rates<'a>(rows: impl IntoIterator<Item = &'a RateRow>) -> Vec<ShardRate> {
    let rates = sum_rates(rows, |row| row.shard).into_iter();
    rates.map(|(shard, operations_per_s)| ShardRate { shard, operations_per_s }).collect()
}

impl Operator<'_> {
    /// Replaces the limit of `job`, or removes it. Returns whether it had one.
    pub fn set_job_limit(
        &self,
        job: &JobTag,
        operations_per_s: Option<std::num::NonZeroU32>,
    ) -> Result<bool, AgentError> {
        if *job == JobTag::for_internal_calls() {
            let message =
                format!("the job `{job}` keeps sessions and leases alive, so it has no limit");
            return Err(AgentError::InvalidRequest(message));
        }
        self.deployment.commit_change(|state| {
            let limits = &mut state.job_limits.limits;
            let had_limit = limits.extract_if(.., |limit| limit.job == *job).count() > 0;
            let build_limit = |operations_per_s| JobLimit { job: job.clone(), operations_per_s };
            limits.extend(operations_per_s.map(build_limit));
            if limits.len() > MAX_JOB_LIMITS {
                let message = format!("{MAX_JOB_LIMITS} jobs have a limit; remove one first");
                return Err(AgentError::InvalidRequest(message));
            }
            limits.sort();
            state.job_limits.version += 1;
            Ok(had_limit)
        })
    }
}
