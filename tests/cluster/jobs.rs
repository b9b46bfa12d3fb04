//! `cluster top` and the limits of jobs.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::common::{BackgroundProcess, TestCluster, wait_until};

const TAG: &str = "job \"7\"\u{1b}[2J\né";

/// Creates files in `/data/run` until `procedure` ends, in a process with the environment `variables`.
fn run_beside_job(
    cluster: &TestCluster,
    variables: &[(&str, &str)],
    procedure: impl FnOnce() + Send,
) {
    let mut command = cluster.build_command("fs batch");
    let mut client =
        BackgroundProcess::spawn(command.env_remove("SLURM_JOB_ID").envs(variables.to_vec()));
    let prefix = format!("/data/run/{}", client.child.id());
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let procedure = scope.spawn(procedure);
        scope.spawn(|| {
            for index in (0..).take_while(|_| !is_done.load(Ordering::Relaxed)) {
                let reply =
                    client.call(json!({"op": "create", "path": format!("{prefix}-{index}")}));
                assert_eq!(reply["ok"], true, "{reply}");
            }
        });
        let result = procedure.join();
        is_done.store(true, Ordering::Relaxed);
        result.unwrap();
    });
}

/// Waits for a sample in which `job` creates files in `/data/run`, and returns that job.
fn wait_for_job(cluster: &TestCluster, job: &str) -> Value {
    let mut found = None;
    wait_until("`cluster top` shows the job", || {
        let report: Value = cluster.run("cluster top --json --duration 0.3").parse().unwrap();
        let is_create = |target: &Value| {
            target["operation"] == "create" && target["path"] == "/data/run" && target["shard"] == 1
        };
        let mut jobs = report["jobs"].as_array().unwrap().iter();
        found = jobs
            .find(|it| it["job"] == job && it["targets"].as_array().unwrap().iter().any(is_create))
            .cloned();
        found.is_some()
    });
    found.unwrap()
}

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start("--shards 2 --replicas 1");
    let mut client = cluster.start_batch_client();
    for path in ["/data", "/data/run"] {
        assert_eq!(client.call(json!({"op": "mkdir", "path": path, "shard": 1}))["ok"], true);
    }
    cluster
}

#[test]
fn top_names_the_job_its_user_and_its_directory() {
    let (cluster, uid) = (start_cluster(), rustix::process::geteuid().as_raw());
    run_beside_job(&cluster, &[("SLURM_JOB_ID", TAG)], || {
        let job = wait_for_job(&cluster, TAG);
        assert!(job["uid"] == uid && job["operations_per_s"].as_f64() > Some(0.0), "{job}");
        wait_until("the table shows the job", || {
            let table = cluster.run("cluster top --duration 0.3");
            assert!(!table.contains('\u{1b}'), "{table}");
            table.contains(r#"job \"7\"\u{1b}[2J\né"#) && table.contains("/data/run")
        });
    });
    let variables =
        [("FLUSHLINE_JOB_VARIABLE", "PBS_JOBID"), ("PBS_JOBID", "8.pbs"), ("SLURM_JOB_ID", "7")];
    run_beside_job(&cluster, &variables, || drop(wait_for_job(&cluster, "8.pbs")));
    run_beside_job(&cluster, &[], || drop(wait_for_job(&cluster, &format!("uid:{uid}"))));
}

#[test]
fn limit_of_a_job_outlasts_a_restart() {
    let cluster = start_cluster();
    cluster.assert_fails("cluster limit-job 7 0", 2, "OPERATIONS_PER_S");
    cluster.assert_fails(
        &format!("cluster limit-job {} 1", "7".repeat(256)),
        2,
        "at most 255 bytes",
    );
    cluster.assert_fails("cluster limit-job internal 1", 2, "no limit");
    cluster.run("cluster limit-job 7 20");
    cluster.run("cluster down");
    cluster.run("cluster up");
    let limits: Value = cluster.run("cluster job-limits --json").parse().unwrap();
    assert_eq!(limits, json!({"limits": [{"job": "7", "operations_per_s": 20}]}));

    // A slow machine only makes the calls take longer. The first ones may precede the limit's arrival.
    let mut client =
        BackgroundProcess::spawn(cluster.build_command("fs batch").env("SLURM_JOB_ID", "7"));
    let mut names = 0..;
    wait_until("22 creates take a second", || {
        let start_time = Instant::now();
        for name in names.by_ref().take(22) {
            assert_eq!(
                client.call(json!({"op": "create", "path": format!("/{name}")}))["ok"],
                true
            );
        }
        start_time.elapsed() >= Duration::from_millis(950)
    });
    assert_eq!(cluster.run("cluster unlimit-job 7"), "job 7 is no longer limited\n");
    assert_eq!(cluster.run("cluster job-limits"), "JOB  OPERATIONS/S\n");
}
