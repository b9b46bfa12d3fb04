//! The mount passes on the job of each calling process.

use std::process::Command;

use serde_json::Value;

use crate::Mounts;
use crate::common::{BackgroundProcess, wait_until};

#[test]
fn calls_count_toward_the_job_of_their_process() {
    let Some(mounts) = Mounts::start("--shards 1 --replicas 1", &[]) else { return };
    let _callers = ["first", "second"].map(|job| {
        let script = format!("for ((n = 0; ; n++)); do : > a/{job}$n; read -t 0.01; done");
        let mut command = Command::new("bash");
        command.args(["-c", &script]).current_dir(mounts.path()).env("SLURM_JOB_ID", job);
        BackgroundProcess::spawn(&mut command)
    });
    wait_until("`cluster top` shows both jobs and no user", || {
        let report: Value =
            mounts.cluster.run("cluster top --json --duration 0.3").parse().unwrap();
        let jobs = report["jobs"].as_array().unwrap().iter().filter_map(|job| job["job"].as_str());
        let mut jobs = Vec::from_iter(jobs.filter(|job| *job != "internal"));
        jobs.sort_unstable();
        jobs == ["first", "second"]
    });
}
