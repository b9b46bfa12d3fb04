//! Metrics and the monitor token.

use std::fs;
use std::io::Write;
use std::net::TcpStream;

use rustix::process::Signal;
use serde_json::json;

use super::common::{
    BackgroundProcess, TIMEOUT, TestCluster, build_command, report_skipped_test, run_command,
    send_signal, wait_until,
};

#[test]
fn exporter_needs_only_the_monitor_token_and_reports_a_dead_cluster() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    cluster.run("fs mkdir /a");
    let directory = cluster.copy_files(&["deployment.toml", "topology.toml", "monitor.token"]);
    let build_monitor_command = |arguments: &str| {
        build_command(&format!("{arguments} --cluster {}", directory.path().display()))
    };
    assert!(run_command(&mut build_monitor_command("cluster status"), 0).contains("leader"));
    assert!(run_command(&mut build_monitor_command("cluster down"), 2).contains("admin.token"));
    let exporter = BackgroundProcess::spawn(&mut build_monitor_command(
        "cluster metrics --listen 127.0.0.1:0",
    ));
    let url = exporter.read_line(TIMEOUT).unwrap();
    let connect = || TcpStream::connect(url.split('/').nth(2).unwrap()).unwrap();
    let fetch_metrics = |token: &str| {
        let mut stream = connect();
        write!(stream, "GET /metrics HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n").unwrap();
        std::io::read_to_string(stream).unwrap()
    };
    let _idle_connection = connect();
    assert!(fetch_metrics(&"0".repeat(64)).starts_with("HTTP/1.0 401"));
    let token = fs::read_to_string(cluster.path().join("monitor.token")).unwrap();
    let has_sample = |name: &str, value: &str| {
        fetch_metrics(token.trim())
            .contains(&format!(r#"flushline_{name}{{shard="0",replica="0"}} {value}"#))
    };
    assert!(has_sample("serving", "1") && has_sample("starts_total", "1"));
    // The mkdir used a second session for its grant of inode ids.
    assert!(
        !has_sample("mutation_latency_seconds_count", "0")
            && has_sample("mutation_latency_seconds_count", "")
            && has_sample("sessions", "2")
    );
    send_signal(cluster.get_status()["agent_pids"][0].as_u64().unwrap(), Signal::KILL);
    wait_until("both alerts fire", || has_sample("up", "0") && has_sample("serving", "0"));
}

/// WRONG-78. The parser of the Prometheus project rejects whatever OpenMetrics 1.0 forbids.
#[test]
fn openmetrics_parser_accepts_every_metric() {
    let build_python_command = |program: &str| {
        let mut command = std::process::Command::new("/usr/bin/python3");
        command.args(["-c", program]);
        command
    };
    let import_result = build_python_command("import prometheus_client").output();
    if !import_result.is_ok_and(|output| output.status.success()) {
        return report_skipped_test("python3-prometheus-client is not installed");
    }
    let cluster = TestCluster::start("--shards 2 --replicas 3 --disk simulated");
    cluster.run("fs mkdir /a");
    cluster.run("fault kill --shard 1 --replica 2");
    let (text, path) = (cluster.run("cluster metrics"), cluster.path().join("metrics.txt"));
    fs::write(&path, &text).unwrap();
    let program = "import sys
from prometheus_client.openmetrics.parser import text_fd_to_metric_families
print(sum(len(family.samples) for family in text_fd_to_metric_families(open(sys.argv[1]))))";
    let sample_count = run_command(build_python_command(program).arg(path), 0);
    let expected_count = text.lines().filter(|line| !line.starts_with('#')).count();
    assert_eq!(sample_count.trim(), expected_count.to_string());
    assert_eq!(text.matches(r#"le="+Inf""#).count(), 2 * 5);
}

#[test]
fn full_filesystem_fires_an_alert() {
    let cluster = TestCluster::start("--shards 1 --replicas 1 --disk simulated");
    let has_sample = |value: u8| {
        let sample = format!(r#"flushline_low_on_space{{shard="0",replica="0"}} {value}"#);
        cluster.run("cluster metrics").contains(&sample)
    };
    assert!(has_sample(0));
    cluster.run("fault host-full --shard 0 --replica 0");
    let mut client = cluster.start_batch_client();
    let mut replies = (0..20_000).map(|index| {
        let (path, target) = (format!("/{index}"), "a".repeat(4000));
        client.call(json!({"op": "symlink", "path": path, "target": target, "durability": "async"}))
    });
    // The first refusals can end with a checkpoint, whose tables are smaller than the log.
    wait_until("the alert fires", || {
        assert_eq!(replies.find(|reply| reply["ok"] != true).unwrap()["error"], "ENOSPC");
        has_sample(1) && cluster.run("cluster status").contains("s0r0: is low on space")
    });
    cluster.run("fault free-disk --shard 0 --replica 0");
    wait_until("the alert ends", || has_sample(0));
}

#[test]
fn exporter_answers_after_it_ran_out_of_descriptors() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let mut command = std::process::Command::new("prlimit");
    command.args(["--nofile=24", env!("CARGO_BIN_EXE_flushline"), "cluster", "metrics"]);
    let exporter = BackgroundProcess::spawn(
        command.args(["--listen=127.0.0.1:0", "--cluster"]).arg(cluster.path()),
    );
    let url = exporter.read_line(TIMEOUT).unwrap();
    let open_connection = || TcpStream::connect(url.split('/').nth(2).unwrap()).unwrap();
    let idle_connections = [(); 40].map(|()| open_connection());
    wait_until("the exporter has no free descriptor", || {
        (0..24).all(|number| {
            fs::read_link(format!("/proc/{}/fd/{number}", exporter.child.id())).is_ok()
        })
    });
    drop(idle_connections);
    let mut stream = open_connection();
    write!(stream, "GET /metrics HTTP/1.1\r\n\r\n").unwrap();
    assert!(std::io::read_to_string(stream).unwrap().starts_with("HTTP/1.0 401"));
}
