//! The promises that go beyond the namespace, on shards with witnesses and under the load of the other workloads.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use flushline_client::{Client, Config, InodeId, JobTag, Layout, Name, ShardId};
use flushline_random::Random;

use crate::common::{TestAgents, TestCluster, wait_until};
use crate::record::{FaultLog, SHARD_COUNT, format_name};
use crate::{
    Environment, acls, assert_no_violations, changelog, connect_client, data, fences, file_locks,
    format_cluster_options, list_violations, quotas, record_run, run_scripts,
};

/// `all` names only the replicas.
const SCRIPTS: &[&str] = &[
    "power-off leader; sleep; power-on leader",
    "pause leader; serves; resume leader",
    "partition --peers clients leader; serves; restore-network all",
    "freeze all; frozen; power-off all; power-on all",
    "stall-flush all; no-flush; power-off --strategy lose-all all; power-on all",
    // A site returns without one replica, or without its witnesses.
    "power-off all; power-off witnesses; no-quorum; power-on second; power-on third; power-on witnesses; serves; \
     power-on leader",
    "power-off all; power-off witnesses; power-on all; serves; power-on witnesses",
    // Only `second` has the latest saved operations, and only the witnesses know of them.
    "save-disk leader; partition third; serves; power-off all; power-off witnesses; power-on --old-disk leader; \
     power-on third; power-on witnesses; restore-network all; sleep; no-quorum; power-on second",
    // Two replicas alone commit nothing.
    "power-off third; serves; power-off witnesses; no-flush; power-on witnesses; power-on third",
];

/// As `docs/spec/stripes.md` states it.
const DEFAULT_STRIPES_DELAY: Duration = Duration::from_secs(1);

const LIMITED_JOB: &str = "limited";
const JOB_OPERATIONS_PER_SECOND: u32 = 20;

/// What the workloads of this test share.
pub struct Load<'a> {
    pub cluster: &'a TestCluster,
    /// Each has its own cache of leases.
    pub clients: &'a [Client],
    pub client_without_leases: &'a Client,
    is_running: AtomicBool,
}

impl Load<'_> {
    pub fn is_running(&self) -> bool {
        self.is_running.load(Ordering::Relaxed)
    }

    pub fn sample_client(&self, random: &mut Random) -> &Client {
        &self.clients[random.sample_index(self.clients.len())]
    }

    /// Creates the directory `/{prefix}{index}`. It is on that shard, or for [`SHARD_COUNT`] has a stripe on each.
    pub async fn create_directory(&self, prefix: &str, index: usize) -> Result<InodeId> {
        let layout = match index {
            SHARD_COUNT => Layout { stripe_count: SHARD_COUNT as u16, first_shard: None },
            _ => Layout { stripe_count: 1, first_shard: Some(ShardId(index as u16)) },
        };
        let name = Name::new(format!("{prefix}{index}"))?;
        Ok(self.clients[0].mkdir_with_layout(InodeId::ROOT, name, 0o777, layout).await?.value.id)
    }
}

pub async fn sleep_below(bound_ms: u64, random: &mut Random) {
    tokio::time::sleep(Duration::from_millis(random.sample_below(bound_ms))).await;
}

/// One client changes the default, and another creates a directory and a subdirectory in that. Returns the number
/// of changes.
async fn audit_default_stripes(load: &Load<'_>, mut random: Random) -> Result<usize> {
    let (root, mut change_count) = (load.create_directory("stripes", 1).await?, 0);
    while load.is_running() || change_count == 0 {
        let default = random.sample_between(1, 1 + SHARD_COUNT as u64) as u16;
        load.clients[0].set_default_stripes(root, default).await?;
        change_count += 1;
        tokio::time::sleep(DEFAULT_STRIPES_DELAY).await;
        let (mut parent, mut expected) = (root, default.min(SHARD_COUNT as u16));
        for _ in 0..2 {
            let (start, name) = (Instant::now(), format_name(change_count as u64));
            parent = load.clients[1].mkdir(parent, name, 0o755, None).await?.value.id;
            let actual = parent.stripe_count();
            ensure!(
                actual == expected || actual == 1 && start.elapsed() >= DEFAULT_STRIPES_DELAY,
                "{parent:?} has {actual} stripes, expected {expected}"
            );
            expected = actual;
        }
    }
    Ok(change_count)
}

/// The limit was set before every server lost power. A slow machine can only make this pass.
fn wait_for_job_limit(client: Client, runtime: &tokio::runtime::Runtime) {
    let client = client.with_job(JobTag::new(LIMITED_JOB).unwrap());
    wait_until("the shard limits the job", || {
        let start = Instant::now();
        for _ in 0..=JOB_OPERATIONS_PER_SECOND + JOB_OPERATIONS_PER_SECOND / 10 + 1 {
            runtime.block_on(client.getattr(InodeId::ROOT)).unwrap();
        }
        start.elapsed() >= Duration::from_secs(1)
    });
}

/// What the workloads return.
struct Results {
    /// Those of the workloads that compare each result with their model at once: the number of their steps.
    step_counts: Vec<(&'static str, Result<usize>)>,
    locks: Result<Vec<file_locks::Attempt>>,
    changes: Result<Vec<flushline_client::ChangelogRecord>>,
}

fn run_workloads(
    environment: &Environment,
    duration: Duration,
    random: &mut Random,
) -> (Vec<FaultLog>, Results) {
    let Environment { cluster, runtime, clients, client_without_leases, .. } = *environment;
    let load = &Load { cluster, clients, client_without_leases, is_running: true.into() };
    let mut randoms = Vec::from_iter((0..8).map(|_| Random::new(random.next_u64())));
    std::thread::scope(|scope| {
        macro_rules! spawn_workload {
            ($function:path) => {{
                let random = randoms.pop().unwrap();
                scope.spawn(move || runtime.block_on($function(load, random)))
            }};
        }
        let threads = [
            ("ACLs", spawn_workload!(acls::audit_acls)),
            ("size reports", spawn_workload!(data::audit_size_reports)),
            ("data directory", spawn_workload!(data::audit_data_directory)),
            ("default stripes", spawn_workload!(audit_default_stripes)),
            ("calls refused by a quota", spawn_workload!(quotas::audit_quota)),
            ("fences", spawn_workload!(fences::audit_fences)),
        ];
        let locks = spawn_workload!(file_locks::run_workload);
        let changes = spawn_workload!(changelog::run_consumer);
        // The threads must also end after a panic.
        let logs =
            catch_unwind(AssertUnwindSafe(|| run_scripts(cluster, SCRIPTS, duration, random)));
        load.is_running.store(false, Ordering::Relaxed);
        let step_counts = threads.map(|(name, thread)| (name, thread.join().unwrap())).into();
        let (locks, changes) = (locks.join().unwrap(), changes.join().unwrap());
        (logs.unwrap(), Results { step_counts, locks, changes })
    })
}

#[test]
fn features_keep_their_promises_on_shards_with_witnesses() {
    if !rustix::process::geteuid().is_root() {
        return crate::common::report_skipped_test("the changelog and quotas need root");
    }
    let agents = TestAgents::start(5);
    let cluster = agents.start_cluster(&format_cluster_options());
    wait_until("each shard has two witnesses", || {
        (0..SHARD_COUNT).all(|shard| cluster.count_working_witnesses(shard) == 2)
    });
    cluster.run(&format!("changelog register {}", changelog::CONSUMER));
    cluster.run(&format!("cluster limit-job {LIMITED_JOB} {JOB_OPERATIONS_PER_SECOND}"));
    let (uid, inodes, bytes) = (quotas::UID, quotas::INODE_LIMIT, quotas::BYTE_LIMIT);
    cluster.run(&format!("quota set --user {uid} --inodes {inodes} --bytes {bytes}"));
    let mut results = None;
    let record = record_run(&cluster, |environment, duration, random| {
        let (logs, workload_results) = run_workloads(environment, duration, random);
        results = Some(workload_results);
        logs
    });
    let Results { mut step_counts, locks, changes } = results.unwrap();

    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let client = connect_client(cluster.path(), Config::DEFAULT_OPERATION_TIMEOUT);
    step_counts.extend([
        ("file locks", locks.and_then(|attempts| file_locks::audit_attempts(&attempts, &record))),
        (
            "changelog",
            changes.and_then(|it| runtime.block_on(changelog::audit_changes(&client, it, &record))),
        ),
    ]);
    let mut violations = list_violations(&record);
    for (name, result) in step_counts {
        match result.context(name) {
            Ok(count) => println!("{name}: {count}"),
            Err(error) => violations.push(format!("{error:#}")),
        }
    }
    println!("calls: {}", record.list_calls().count());
    assert_no_violations(&cluster, &record, &violations);
    wait_for_job_limit(crate::connect_client_without_leases(cluster.path()), &runtime);
}
