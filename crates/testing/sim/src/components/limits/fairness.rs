//! How a saturated leader divides its capacity. The rules compare rates, and assume no cost of an operation.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use flushline_client_core::{Config, Output};
use flushline_faults::LimitName;
use flushline_protocol::{
    AdminRequest, ClientId, Durability, InodeId, JobLimit, JobTag, Operation, Timestamp,
};
use flushline_random::Random;

use super::script::{FIRST_REPLICA, Script, Topology, build_call, build_create, sample_name};
use super::server_flow::shrink_limits;
use crate::ClusterEvent;

/// With `ITERATION_COST`, an iteration takes a few milliseconds.
const CPU_SLOWDOWN: u32 = 20;
const ITERATION_COST: u64 = 32;
const ENTRY_COUNT: u32 = 100;
const WARMUP_TIME: Duration = Duration::from_millis(100);
const MEASUREMENT_TIME: Duration = Duration::from_millis(300);
/// Of its rate on an idle leader, for each of two busy jobs. The simulator's costs are not the leader's estimates.
const MIN_SHARE: f64 = 0.3;
const MAX_LIGHT_LATENCY: Duration = Duration::from_millis(30);

/// Client processes that repeat `operation`, each with `outstanding_count` calls at a time.
#[derive(Clone)]
struct Job {
    tag: &'static str,
    process_count: u64,
    outstanding_count: usize,
    operation: Operation,
}

#[derive(Clone, Copy, Default)]
struct JobResult {
    operation_count: u64,
    max_latency: Duration,
}

/// One job has many clients with cheap requests, one a client with expensive ones, and one a single caller.
pub fn simulate_shares(mut random: Random) -> Result<()> {
    let getattr = Operation::Getattr { inode: InodeId::ROOT };
    let readdir = Operation::Readdir { directory: InodeId::ROOT, after: None, limit: ENTRY_COUNT };
    let process_count = 5 + random.sample_below(4);
    let wide = Job { tag: "wide", process_count, outstanding_count: 64, operation: getattr };
    let light = Job { tag: "light", process_count: 1, outstanding_count: 1, ..wide.clone() };
    let costly = Job { tag: "costly", process_count: 1, outstanding_count: 48, operation: readdir };
    shrink_limits(&[(LimitName::IterationCost, ITERATION_COST)], || {
        let script =
            &mut Script::start_slow_cluster(Topology::ONE_SERVER, Some(CPU_SLOWDOWN), &mut random)?;
        for _ in 0..ENTRY_COUNT {
            script.create_inode(build_create(InodeId::ROOT, sample_name(&mut random)))?;
        }
        let shared = run_jobs(script, [&wide, &costly, &light])?;
        for (job, JobResult { operation_count, .. }) in [&wide, &costly].into_iter().zip(shared) {
            let idle_count = run_jobs(script, [job])?[0].operation_count;
            ensure!(
                operation_count as f64 >= MIN_SHARE * idle_count as f64,
                "job {} completes {operation_count} operations beside another, and {idle_count} alone",
                job.tag
            );
        }
        let JobResult { operation_count, max_latency } = shared[2];
        ensure!(
            operation_count > 0 && max_latency <= MAX_LIGHT_LATENCY,
            "a single caller completes {operation_count} operations, and waits up to {max_latency:?}"
        );
        check_rate_limit(script, &wide, 500 + random.sample_below(1000) as u32)
    })
}

fn check_rate_limit(script: &mut Script, job: &Job, operations_per_s: u32) -> Result<()> {
    let limit = JobLimit { job: job.tag.parse()?, operations_per_s: operations_per_s.try_into()? };
    script.cluster.call_admin(FIRST_REPLICA, AdminRequest::SetJobLimits(vec![limit]));
    let rate = run_jobs(script, [job])?[0].operation_count as f64 / MEASUREMENT_TIME.as_secs_f64();
    ensure!(
        (0.9..1.1).contains(&(rate / f64::from(operations_per_s))),
        "a job with a limit of {operations_per_s} operations/s completes {rate}"
    );
    Ok(())
}

/// Runs `jobs` in new client processes, and then waits for their last calls.
fn run_jobs<const N: usize>(script: &mut Script, jobs: [&Job; N]) -> Result<[JobResult; N]> {
    let cluster = &mut script.cluster;
    let start_time = cluster.now() + WARMUP_TIME;
    let mut job_indexes = std::collections::BTreeMap::new();
    let submit_call = |cluster: &mut crate::Cluster<Timestamp>, core_index, client, job: &Job| {
        let call = build_call(job.operation.clone());
        cluster.call_client_core(core_index, |now, core| {
            core.submit(now, client, call, Durability::Sync, now)
        });
    };
    for (job_index, job) in jobs.into_iter().enumerate() {
        for _ in 0..job.process_count {
            let client = ClientId(start_time.0 + 2 * job_indexes.len() as u64);
            let config = Config::new(1, 1, ClientId(client.0 + 1));
            let core_index =
                cluster.add_client_core(Config { job: JobTag::new(job.tag)?, ..config });
            cluster
                .call_client_core(core_index, |_, it| it.open_session(client, Default::default()));
            job_indexes.insert(core_index, job_index);
            (0..job.outstanding_count).for_each(|_| submit_call(cluster, core_index, client, job));
        }
    }
    let (end_time, mut results) = (start_time + MEASUREMENT_TIME, [JobResult::default(); N]);
    while cluster.now() < end_time || cluster.count_pending_operations() > 0 {
        let Some(ClusterEvent::Client {
            core_index,
            output: Output::Returned { id, context, result },
        }) = cluster.run_until(cluster.now() + WARMUP_TIME)
        else {
            continue;
        };
        let (now, Some(&job_index)) = (cluster.now(), job_indexes.get(&core_index)) else {
            continue;
        };
        if let Err(failure) = result {
            bail!("{id} of job {} fails: {failure}", jobs[job_index].tag);
        }
        if (start_time..end_time).contains(&now) {
            let result = &mut results[job_index];
            result.operation_count += 1;
            result.max_latency = result.max_latency.max(now - context.max(start_time));
        }
        if now < end_time {
            submit_call(cluster, core_index, id.client, jobs[job_index]);
        }
    }
    Ok(results)
}

#[cfg(feature = "mutants")]
#[test]
fn every_simulation_detects_each_mutant_of_the_shares() {
    use flushline_faults::Mutant;

    for seed in 0..5 {
        simulate_shares(Random::new(seed)).unwrap();
        for mutant in [Mutant::ShareIgnoresJobs, Mutant::ShareCountsRequests] {
            let result = mutant.activate_during(|| simulate_shares(Random::new(seed))).unwrap();
            assert!(result.is_err(), "seed {seed} misses {mutant}");
        }
    }
}
