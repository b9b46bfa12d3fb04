//! Starting a cluster again after its machines have changed.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;
use serde_json::{Value, json};

use super::common::{
    BackgroundProcess, TestAgents, TestCluster, build_command, list_processes, report_skipped_test,
    run_command, send_signal, wait_until,
};

fn list_addresses(cluster: &TestCluster) -> [Value; 3] {
    [0, 1, 2].map(|index| cluster.get_replica_status(0, index)["address"].take())
}

/// Returns a command that runs `script`, with `path` as `$0`, in a private mount namespace and then
/// executes `flushline` there.
fn build_isolated_command(script: &str, path: &Path) -> Command {
    let mut command = Command::new("unshare");
    command.args(["--mount", "sh", "-ec", &format!(r#"{script}; exec "$@""#)]);
    command.arg(path).arg(env!("CARGO_BIN_EXE_flushline"));
    command
}

fn has_mount_namespaces() -> bool {
    let output = build_isolated_command("true", "/".as_ref()).arg("--version").output();
    output.is_ok_and(|output| output.status.success())
}

#[test]
fn servers_keep_their_ports_and_a_running_client_finds_moved_ones() {
    let agents = TestAgents::start_with_keys(&["first_server_port = 7401"; 3]);
    let cluster = agents.start_cluster("--shards 1");
    let (addresses, mut client) = (list_addresses(&cluster), cluster.start_batch_client());
    for are_ports_taken in [false, true] {
        assert_eq!(client.call(json!({"op": "stat", "path": "/"}))["ok"], true);
        cluster.run("cluster down");
        let take_port =
            |address: &Value| std::net::TcpListener::bind(address.as_str().unwrap()).unwrap();
        let listeners = are_ports_taken.then(|| addresses.each_ref().map(take_port));
        cluster.run("cluster up");
        drop(listeners);
        assert_eq!(list_addresses(&cluster) != addresses, are_ports_taken);
    }
    assert_eq!(client.call(json!({"op": "mkdir", "path": "/a"}))["ok"], true);
}

#[test]
fn reader_that_locks_the_topology_blocks_neither_clients_nor_commands() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let directory = cluster.copy_files(&["topology.toml", "client.token"]);
    let mut client =
        BackgroundProcess::spawn(build_command("fs batch --cluster").arg(directory.path()));
    assert_eq!(client.call(json!({"op": "stat", "path": "/"}))["ok"], true);
    let files = [cluster.path(), directory.path()]
        .map(|path| File::open(path.join("topology.toml")).unwrap());
    files.iter().for_each(|file| file.lock_shared().unwrap());
    let command = BackgroundProcess::spawn(&mut cluster.build_command("cluster add-shards 1"));
    assert_eq!(command.read_line(super::common::TIMEOUT).unwrap(), "the cluster has 2 shards");
    cluster.run("fs mkdir /a --shard 1");
    assert_eq!(client.call(json!({"op": "create", "path": "/a/file"}))["ok"], true);
}

#[test]
fn machines_that_exchanged_their_addresses_are_named_and_can_be_moved() {
    let mut agents = TestAgents::start(3);
    let cluster = agents.start_cluster("--shards 1");
    cluster.run("fs mkdir /a");
    for is_stopped in [true, false] {
        if is_stopped {
            cluster.run("cluster down");
        }
        (1..3).for_each(|index| agents.kill_agent(index));
        let remedy =
            format!("cluster change-address {} {}", agents.addresses[1], agents.addresses[2]);
        agents.addresses.swap(1, 2);
        (1..3).for_each(|index| agents.restart_agent(index));
        let output = cluster.build_command("cluster up --timeout 1").output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains(&remedy), "{output:?}");
        cluster.run(&remedy);
        cluster.run(&remedy);
        cluster.run("cluster up");
        for (index, agent_address) in agents.addresses.iter().enumerate() {
            let ip = agent_address.split_inclusive(':').next().unwrap();
            assert!(list_addresses(&cluster)[index].as_str().unwrap().starts_with(ip));
        }
        assert_eq!(cluster.list_names("/"), json!(["a"]));
    }
}

#[test]
fn machines_follow_their_host_names() {
    if !has_mount_namespaces() {
        return report_skipped_test("needs root and unshare");
    }
    let (mut agents, cluster) = (TestAgents::start(3), TestCluster::create());
    let (hosts_path, inventory_path) = (agents.path().join("hosts"), agents.inventory_path());
    let build_launcher = || build_isolated_command(r#"mount --bind "$0" /etc/hosts"#, &hosts_path);
    let run_up = |expected_code| {
        let mut command = build_launcher();
        command.args(["cluster", "up", "--shards=1", "--inventory"]).arg(&inventory_path);
        run_command(command.arg("--cluster").arg(cluster.path()), expected_code)
    };
    let entries = [0, 1, 2].map(|index| format!("[[agents]]\naddress = 'host{index}:7400'\n"));
    fs::write(&inventory_path, format!("secrets = 'secrets'\n{}", entries.concat())).unwrap();
    let mut ips = Vec::from_iter(
        agents.addresses.iter().map(|address| address.split(':').next().unwrap().to_owned()),
    );
    let mut rotate_addresses = || {
        ips.rotate_left(1);
        (0..3).for_each(|index| agents.kill_agent(index));
        fs::write(
            &hosts_path,
            [0, 1, 2].map(|index| format!("{} host{index}\n", ips[index])).concat(),
        )
        .unwrap();
        agents.addresses = ips.iter().map(|ip| format!("{ip}:7400")).collect();
        (0..3).for_each(|index| agents.restart_agent_with(index, build_launcher()));
    };
    rotate_addresses();
    run_up(0);
    cluster.run("fs mkdir /a");
    let previous = list_addresses(&cluster);
    rotate_addresses();
    super::common::wait_until("the agents have moved their servers", || {
        std::iter::zip(list_addresses(&cluster), &previous).all(|(new, old)| new != *old)
    });
    cluster.wait_until_healthy(0);
    cluster.run("cluster down");
    rotate_addresses();
    run_up(0);
    assert_eq!(cluster.list_names("/"), json!(["a"]));
}

#[test]
fn cluster_starts_although_one_filesystem_is_full() {
    if !has_mount_namespaces() {
        return report_skipped_test("needs root and unshare");
    }
    let mut agents = TestAgents::start(3);
    let path = agents.agent_path(2).join("deployments");
    agents.kill_agent(2);
    let script = r#"mkdir "$0"; mount -t tmpfs -o size=150m none "$0""#;
    agents.restart_agent_with(2, build_isolated_command(script, &path));
    let cluster = agents.start_cluster("--shards 1 --capacity-gib 1");
    cluster.run("fs mkdir /a");
    let filler_path =
        format!("/proc/{}/root{}/filler", agents.processes[2].child.id(), path.display());
    std::io::copy(&mut std::io::repeat(0), &mut File::create(&filler_path).unwrap()).unwrap_err();
    cluster.run(&format!("cluster add-machine {}", agents.start_agent()));
    cluster.run("cluster down");
    cluster.run("cluster up");
    assert_eq!(cluster.list_names("/"), json!(["a"]));
}

#[test]
fn cluster_and_backup_need_no_read_permission_on_their_parent_directory() {
    let parent = tempfile::TempDir::new().unwrap();
    let set_mode =
        |mode| fs::set_permissions(parent.path(), fs::Permissions::from_mode(mode)).unwrap();
    set_mode(0o311);
    for arguments in ["up --shards 1 --replicas 1", "backup backup", "upgrade", "down"] {
        let mut command = Command::new("setpriv");
        command.args(
            rustix::process::geteuid()
                .is_root()
                .then_some("--bounding-set=-dac_override,-dac_read_search"),
        );
        command.args([
            "--inh-caps=-all",
            env!("CARGO_BIN_EXE_flushline"),
            "cluster",
            "--cluster=cluster",
        ]);
        run_command(command.args(arguments.split(' ')).current_dir(parent.path()), 0);
    }
    set_mode(0o700);
}

#[test]
fn up_succeeds_although_it_overtakes_the_disconnection_of_a_killed_one() {
    let agents = TestAgents::start(3);
    let arguments =
        format!("cluster up --shards 1 --inventory {}", agents.inventory_path().display());
    let clusters = [TestCluster::create(), TestCluster::create()];
    // While this agent is paused, the first command owns a deployment on the others.
    let paused_pid = list_processes(&agents.agent_path(2))[0];
    send_signal(paused_pid, Signal::STOP);
    let mut first = clusters[0].build_command(&arguments).spawn().unwrap();
    wait_until("a deployment opens", || agents.agent_path(0).join("deployments").exists());
    let mut second = clusters[1].build_command(&arguments).spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_millis(300));
    first.kill().unwrap();
    first.wait().unwrap();
    send_signal(paused_pid, Signal::CONT);
    assert!(second.wait().unwrap().success());
    clusters[1].run("fs mkdir /a");
}

/// WRONG-32
#[test]
fn down_fails_if_an_agent_would_resume_the_cluster() {
    let agents = TestAgents::start(1);
    let cluster = agents.start_cluster("--shards 1 --replicas 1");
    let path = agents.agent_path(0).join("resume.toml");
    fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    cluster.assert_fails("cluster down", 4, "cannot remove resume.toml");
}

/// HANG-39
#[test]
fn commands_find_a_private_agent_whose_command_was_killed() {
    use super::common::{
        BackgroundProcess, build_command, list_processes, send_signal, wait_until,
    };
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let server_pid = cluster.get_replica_status(0, 0)["pid"].as_u64().unwrap();
    let agent_pid = list_processes(cluster.path()).into_iter().find(|&pid| pid != server_pid);
    send_signal(agent_pid.unwrap(), rustix::process::Signal::KILL);
    wait_until("the agent has released its directory and its server has ended", || {
        File::open(cluster.path()).unwrap().try_lock().is_ok()
            && list_processes(cluster.path()).is_empty()
    });
    // This is the first step of `cluster up`.
    let mut command = build_command("agent --private --listen 127.0.0.1:0 --directory");
    let agent = BackgroundProcess::spawn(command.arg(cluster.path()));
    agent.read_line(std::time::Duration::from_secs(120)).expect("the agent did not start");
    cluster.run("cluster up");
    cluster.run("fs mkdir /a");
    cluster.run("cluster down");
}
