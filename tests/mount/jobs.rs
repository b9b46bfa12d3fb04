//! The mount counts each calling user as a job.

use std::os::unix::process::CommandExt;
use std::process::Command;

use serde_json::Value;

use crate::Mounts;
use crate::common::{BackgroundProcess, wait_until};

#[test]
fn calls_count_toward_the_job_of_their_user() {
    let Some(mounts) = Mounts::start("--shards 1 --replicas 1", &[]) else { return };
    mounts.run_script("chmod 777 a");
    let _callers = [1001, 1002].map(|uid| {
        let script = format!("for ((n = 0; ; n++)); do : > a/{uid}-$n; read -t 0.01; done");
        let mut command = Command::new("bash");
        command.args(["-c", &script]).current_dir(mounts.path()).uid(uid).gid(uid);
        BackgroundProcess::spawn(&mut command)
    });
    wait_until("`cluster top` shows both users and not root", || {
        let report: Value =
            mounts.cluster.run("cluster top --json --duration 0.3").parse().unwrap();
        let jobs = report["jobs"].as_array().unwrap().iter().filter_map(|job| job["job"].as_str());
        let mut jobs = Vec::from_iter(jobs.filter(|job| *job != "internal"));
        jobs.sort_unstable();
        jobs == ["uid:1001", "uid:1002"]
    });
}
