//! Everything that a release stored opens whole. Each release wrote its `data/release-VERSION.tar.gz`,
//! which must never be regenerated. The archives have no logs and no secrets.

mod common;

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Mutex;

use common::{BackgroundProcess, TestCluster, build_command, run_command};
use serde_json::Value;
use tempfile::TempDir;

struct Release {
    version: &'static str,
    token_names: &'static [&'static str],
    agent_address: &'static str,
    /// The number of history records in the directories `run` and `simulation`.
    record_counts: [usize; 2],
}

const RELEASE_0_1: Release = Release {
    version: "0.1.0",
    token_names: &["admin.token", "client.token", "peer.token"],
    agent_address: "127.255.0.1:17400",
    record_counts: [23439, 10699],
};
const RELEASE_0_2: Release = Release {
    version: "0.2.0",
    token_names: &["admin.token", "client.token", "monitor.token", "peer.token"],
    agent_address: "127.255.0.2:17400",
    record_counts: [35094, 6251],
};
const RELEASES: [Release; 2] = [RELEASE_0_1, RELEASE_0_2];
/// Copies of `file-cluster` have the same ports, so only one of them may run at a time.
static FILE_CLUSTER_PORTS: Mutex<()> = Mutex::new(());

fn unpack_archive(release: &Release) -> TempDir {
    let (directory, root) = (TempDir::new().unwrap(), env!("CARGO_MANIFEST_DIR"));
    let path = format!("{root}/tests/data/release-{}.tar.gz", release.version);
    run_command(Command::new("tar").args(["-xzf", &path]).current_dir(&directory), 0);
    directory
}

fn run_in_directory(directory: &Path, arguments: &str) -> String {
    run_command(build_command(arguments).current_dir(directory), 0)
}

fn copy_secrets(archive: &Path, target_directory: &Path, release: &Release, other_names: &[&str]) {
    if !archive.join("secrets").exists() {
        run_in_directory(archive, "cluster create-secrets --cluster secrets");
    }
    for name in release.token_names.iter().chain(other_names) {
        fs::copy(archive.join("secrets").join(name), target_directory.join(name)).unwrap();
    }
}

/// `expected_path` has the output of `fs stat` from the release. A copy may differ in `changed_keys`.
fn assert_namespace(cluster: &TestCluster, expected_path: &Path, changed_keys: &[&str]) {
    let expected_lines = fs::read_to_string(expected_path).unwrap();
    let lines = cluster.run("fs stat / /a /b /a/linked /b/link /b/moved /b/symlink");
    assert_eq!(lines.lines().count(), expected_lines.lines().count());
    for (line, expected_line) in lines.lines().zip(expected_lines.lines()) {
        let [actual, expected] = [line, expected_line].map(|line| line.parse::<Value>().unwrap());
        let fields = expected.as_object().unwrap().iter();
        for (key, value) in fields.filter(|(key, _)| !changed_keys.contains(&key.as_str())) {
            // Release 0.1.0 printed 64-bit values as numbers.
            let format_value = |value: &Value| value.to_string().replace('"', "");
            assert_eq!(format_value(&actual[key]), format_value(value), "{key} in {line}");
        }
    }
    assert_eq!(cluster.run("fs getxattr user.key /b/moved").trim(), "value");
    assert_eq!(cluster.run("fs readlink /b/symlink").trim(), "../a/linked");
    if cluster.run("fs ls /").contains("striped") {
        assert_eq!(cluster.run("fs ls /striped"), "1\n2\n3\n4\n");
    }
}

fn assert_cluster_opens(release: &Release, name: &str) {
    let (archive, cluster) = (unpack_archive(release), TestCluster::create());
    copy_secrets(archive.path(), &archive.path().join(name), release, &[]);
    fs::rename(archive.path().join(name), cluster.path()).unwrap();
    // The second start reads what the first one migrated.
    for _ in 0..2 {
        cluster.run("cluster up");
        assert_namespace(&cluster, &archive.path().join(format!("{name}.jsonl")), &[]);
        cluster.run("cluster down");
    }
    cluster.run("cluster up");
    cluster.run("fs mv /b/moved /a/moved");
    cluster.run("fs create /b/new");
    cluster.run("fsck");
}

#[test]
fn cluster_on_files_opens() {
    let _guard = FILE_CLUSTER_PORTS.lock();
    RELEASES.iter().for_each(|release| assert_cluster_opens(release, "file-cluster"));
}

/// Commit 122832d0 wrote these disks, and was killed while only their logs had the last 101 mutations.
#[test]
fn log_of_disk_version_5_is_replayed_and_continued() {
    let (archive, cluster) = (TempDir::new().unwrap(), TestCluster::create());
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/disk-version-5.tar.gz");
    run_command(Command::new("tar").args(["-xzf", path]).current_dir(&archive), 0);
    copy_secrets(archive.path(), &archive.path().join("killed-cluster"), &RELEASE_0_2, &[]);
    fs::rename(archive.path().join("killed-cluster"), cluster.path()).unwrap();
    let checkpointed = (2..=100).map(|number| format!("checkpointed-{number}"));
    let logged = (1..=100).map(|number| format!("logged-{number}"));
    let mut expected = std::collections::BTreeSet::from_iter(checkpointed.chain(logged));
    for name in ["new-1", "new-2"] {
        cluster.run("cluster up");
        cluster.run(&format!("fs create /d/{name}"));
        expected.insert(name.to_owned());
        assert!(cluster.run("fs ls /d").lines().eq(&expected));
        cluster.run("fsck");
        cluster.run("cluster down");
    }
}

#[test]
fn cluster_on_simulated_disks_opens() {
    RELEASES.iter().for_each(|release| assert_cluster_opens(release, "simulated-cluster"));
}

#[test]
fn agent_resumes_its_deployment() {
    for release in &RELEASES {
        let (archive, cluster) = (unpack_archive(release), TestCluster::create());
        let agent_path = archive.path().join("agent");
        fs::rename(archive.path().join("agent-cluster"), cluster.path()).unwrap();
        let deployment =
            agent_path.join("deployments").read_dir().unwrap().next().unwrap().unwrap();
        for directory in [&agent_path, &deployment.path(), cluster.path()] {
            copy_secrets(archive.path(), directory, release, &["tls.crt", "tls.key"]);
        }
        let mut command =
            build_command(&format!("agent --listen {} --directory", release.agent_address));
        let agent = BackgroundProcess::spawn(command.arg(&agent_path));
        agent.read_line(common::TIMEOUT).expect("the agent did not start");
        cluster.run("cluster up");
        assert_eq!(cluster.run("fs ls /"), "resumed\n");
        cluster.run("cluster down");
    }
}

/// For an archive with the directories `cluster` and `agentN`.
fn unpack_machines(release: &Release) -> (TempDir, TestCluster) {
    let (archive, cluster) = (unpack_archive(release), TestCluster::create());
    fs::rename(archive.path().join("cluster"), cluster.path()).unwrap();
    copy_secrets(archive.path(), cluster.path(), release, &["tls.crt", "tls.key"]);
    (archive, cluster)
}

fn start_archived_agent(
    archive: &Path,
    release: &Release,
    subnet: &str,
    number: u8,
) -> BackgroundProcess {
    let path = archive.join(format!("agent{number}"));
    let deployment = path.join("deployments").read_dir().unwrap().next().unwrap().unwrap();
    for directory in [&path, &deployment.path()] {
        copy_secrets(archive, directory, release, &["tls.crt", "tls.key"]);
    }
    let mut command = build_command(&format!("agent --listen {subnet}.{number}:17400 --directory"));
    let agent = BackgroundProcess::spawn(command.arg(&path));
    agent.read_line(common::TIMEOUT).expect("the agent did not start");
    agent
}

/// The archive has two shards of three replicas on five machines. Machine 1 has a replica of each.
#[test]
fn upgraded_cluster_gets_witnesses_and_serves_after_a_power_loss_without_one_machine() {
    let release = Release { version: "122832d0-five-machines", ..RELEASE_0_2 };
    let (archive, cluster) = unpack_machines(&release);
    let start_agent = |number| start_archived_agent(archive.path(), &release, "127.255.4", number);
    let agents = [1, 2, 3, 4, 5].map(start_agent);
    cluster.run("cluster up");
    common::wait_until("the shards have witnesses", || {
        [0, 1].map(|shard| cluster.count_working_witnesses(shard)) == [2, 2]
    });
    cluster.run("fs mkdir /upgraded --shard 1");
    drop(agents);
    common::wait_until("the servers end", || common::list_processes(archive.path()).is_empty());
    let _agents = [2, 3, 4, 5].map(start_agent);
    common::wait_until("the shards serve", || {
        cluster.get_status()["shards"].as_array().unwrap().iter().all(|it| it["leader"].is_u64())
    });
    assert_eq!(cluster.run("fs ls /") + &cluster.run("fs ls /saved"), "saved\nupgraded\nfile\n");
    cluster.run("fs rmdir /upgraded");
}

/// The archive has the machines 1 to 5, of which 2 is removed and 5 is draining. Only 1 has a replica.
#[test]
fn machines_without_a_register_decide_changes_although_one_is_lost() {
    let release = Release { version: "122832d0-machines", ..RELEASE_0_2 };
    let (archive, cluster) = unpack_machines(&release);
    let start_agent = |number| start_archived_agent(archive.path(), &release, "127.255.3", number);
    let list_machines = |keys: &[&str]| {
        let machines = cluster.get_status()["machines"].as_array().unwrap().clone();
        let values = machines
            .iter()
            .flat_map(|machine| keys.iter().map(|&key| machine[key].as_str().unwrap()));
        Vec::from_iter(values).join(" ")
    };
    let _agents = [1, 4, 5].map(start_agent);
    cluster.run("cluster up");
    assert_eq!(cluster.run("fs ls /"), "saved\n");
    let ids = list_machines(&["id"]);
    assert_eq!(list_machines(&["status"]), "active active active draining");
    assert!(list_machines(&["domain"]).contains("rack4"));
    cluster.run("cluster configure --max-concurrent-rebuilds 5");
    cluster.run("cluster add-machine 127.255.3.5:17400");
    cluster.run("cluster remove-machine 127.255.3.2:17400");
    let _late_agent = start_agent(3);
    cluster.run("cluster down");
    cluster.run("cluster up");
    assert_eq!(
        cluster.run("cluster configure"),
        "--rebuild-delay 77 --max-concurrent-rebuilds 5\n"
    );
    assert_eq!(list_machines(&["status"]), "active active active active");
    assert_eq!(list_machines(&["id"]), ids);
    cluster.run("cluster down");
}

#[test]
fn backup_restores() {
    let (archive, cluster) = (unpack_archive(&RELEASE_0_2), TestCluster::create());
    cluster.run(&format!("cluster restore {}", archive.path().join("backup").display()));
    assert_namespace(&cluster, &archive.path().join("file-cluster.jsonl"), &[]);
    cluster.run("fsck");
}

#[test]
fn listing_imports() {
    let (archive, cluster) = (unpack_archive(&RELEASE_0_2), TestCluster::start("--shards 2"));
    if !rustix::process::geteuid().is_root() {
        return common::report_skipped_test("only root can import the files of root");
    }
    cluster.run(&format!("import {} /", archive.path().join("listing.jsonl").display()));
    let changed_keys = ["id", "shard", "ctime_ns"];
    assert_namespace(&cluster, &archive.path().join("file-cluster.jsonl"), &changed_keys);
    assert_eq!(cluster.run("export /").lines().count(), 12);
}

#[test]
fn run_directories_pass_and_replay() {
    for release in &RELEASES {
        let archive = unpack_archive(release);
        for (name, record_count) in ["run", "simulation"].into_iter().zip(release.record_counts) {
            let run_subcommand =
                |command| run_in_directory(archive.path(), &format!("{command} {name}"));
            assert_eq!(run_subcommand("history").lines().count(), record_count);
            run_subcommand("check");
            run_subcommand("replay");
            run_subcommand("explore --states 20");
        }
    }
}

#[test]
fn bundle_reproduces_its_violation() {
    let arguments = "bundle --verify violation.bundle --output unpacked";
    assert!(
        run_in_directory(unpack_archive(&RELEASE_0_1).path(), arguments).contains("divergent-logs")
    );
}

#[test]
fn upgrade_stops_at_a_disk_of_another_shard_which_stays_foreign_afterwards() {
    let _guard = FILE_CLUSTER_PORTS.lock();
    let (archive, cluster) = (unpack_archive(&RELEASE_0_1), TestCluster::create());
    copy_secrets(archive.path(), &archive.path().join("file-cluster"), &RELEASE_0_1, &[]);
    fs::rename(archive.path().join("file-cluster"), cluster.path()).unwrap();
    let run_on_disks = |program: &str, arguments: &str| {
        let mut command = Command::new(program);
        run_command(command.args(arguments.split(' ')).current_dir(cluster.path().join("disks")), 0)
    };
    run_on_disks("cp", "--sparse=always s1r2.disk wrong");
    run_on_disks("cp", "--sparse=always wrong s0r2.disk");
    let output = build_command("cluster up --cluster").arg(cluster.path()).output().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(message.contains("replicas 0 and 2 hold different entries"), "{message}");

    run_on_disks("rm", "s0r2.disk");
    cluster.run("cluster up");
    cluster.run("cluster down");
    run_on_disks("cp", "--sparse=always wrong s0r2.disk");
    build_command("cluster up --timeout 1 --cluster").arg(cluster.path()).output().unwrap();
    cluster.run("fs stat /a/linked");
    cluster.run("cluster down");
    run_on_disks("cmp", "--bytes=80M wrong s0r2.disk");
}

/// Unpacks a campaign and its history.
fn unpack_history(name: &str) -> TempDir {
    let directory = TempDir::new().unwrap();
    let path = format!("{}/tests/data/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    run_command(Command::new("tar").args(["-xzf", &path]).current_dir(&directory), 0);
    // The archive omits the report, without which a run is inconclusive.
    let report = r#"{"verdict": "pass", "violations": []}"#;
    std::fs::write(directory.path().join("report.json"), report).unwrap();
    directory
}

#[test]
fn last_history_of_stream_version_1_passes() {
    let directory = unpack_history("release-122832d0-history");
    let output = run_in_directory(directory.path(), "check .");
    assert!(
        output.starts_with("pass: checked 452 operations and 1 crashes in 10051 records"),
        "{output}"
    );
    assert_eq!(run_in_directory(directory.path(), "history .").lines().count(), 10051);
}

/// Release 0.2.0 wrote this history with an inventory and `--pack all`. After the loss of an agent it
/// kept only the audit streams of the replicas.
#[test]
fn packed_history_and_audit_streams_give_the_same_summary() {
    let directory = unpack_history("release-0.2.0-audits");
    let assert_summary = || {
        let output = run_in_directory(directory.path(), "check .");
        assert!(
            output.starts_with("pass: checked 429 operations and 6 crashes in 6275 records"),
            "{output}"
        );
    };
    assert_summary();
    for entry in directory.path().join("history").read_dir().unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        if name.starts_with("server-") || name.starts_with("disk-") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    assert_summary();
}
