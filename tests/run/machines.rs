//! Runs on several agents, whose machines fail.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use flushline_agent::Inventory;
use flushline_campaign::{Campaign, Report};
use flushline_history::{Event, HarnessEvent, RunDirectory, Source, StreamReader};
use flushline_operator::Operator;
use flushline_protocol::ShardId;
use flushline_testbed::Testbed;
use rustix::process::Signal;
use serde_json::Value;

use crate::TestRun;
use crate::common::{
    TIMEOUT, TestAgents, build_command, list_processes, run_command, send_signal, wait_until,
};

const EXTERNAL_CAMPAIGN: &str = r#"
cluster.shards = 2
namespace.files = 1000
load = { clients = 8, ops_per_s = 300, watching_clients = 1 }
schedule = { external_faults = true, min_healthy_s = 5 }
"#;
const SERVER_AGENTS: [usize; 3] = [0, 1, 2];

pub struct ExternalRun {
    run: TestRun,
    agents: TestAgents,
}

impl ExternalRun {
    fn start(options: &str) -> Self {
        Self::start_campaign(EXTERNAL_CAMPAIGN, options)
    }

    pub fn start_campaign(text: &str, options: &str) -> Self {
        let [server, load, check] = ["roles = ['server']", "roles = ['load']", "roles = ['check']"];
        let agents = TestAgents::start_with_keys(&[server, server, server, load, check]);
        let options = format!("--inventory {} {options}", agents.inventory_path().display());
        let external = Self { run: TestRun::start(Some(text), &options), agents };
        external.wait_for_progress();
        external
    }

    /// Waits until every replica has applied further entries.
    pub fn wait_for_progress(&self) {
        let mut start_lsns = None;
        wait_until("every replica applies entries", || {
            let Some(lsns) = self.fetch_frontiers() else { return false };
            let start_lsns = start_lsns.get_or_insert_with(|| lsns.clone());
            lsns.iter().zip(start_lsns).all(|(&lsn, start_lsn)| lsn > *start_lsn + 50)
        });
    }

    fn fetch_frontiers(&self) -> Option<Vec<u64>> {
        let output = self.run.build_command("cluster status --json --cluster").output().unwrap();
        let status: Value = serde_json::from_slice(&output.stdout).ok()?;
        let shards = status["shards"].as_array()?.iter();
        let replicas = shards.flat_map(|shard| shard["replicas"].as_array().unwrap());
        let get_frontier = |replica: &Value| {
            let is_member = replica["role"] == "leader" || replica["role"] == "follower";
            replica["frontier"]["lsn"].as_u64().filter(|_| is_member)
        };
        replicas.map(get_frontier).collect()
    }

    /// Calls `while_down` with the disk file of the replica of shard 0 on each agent.
    pub fn restart_agents(&mut self, indexes: &[usize], while_down: impl Fn(&Path)) {
        indexes.iter().for_each(|&index| self.agents.kill_agent(index));
        indexes.iter().for_each(|&index| while_down(&self.find_first_disk(index)));
        indexes.iter().for_each(|&index| self.agents.restart_agent(index));
    }

    fn find_first_disk(&self, index: usize) -> PathBuf {
        let find_first = |directory: PathBuf| {
            directory.read_dir().unwrap().map(|entry| entry.unwrap().path()).min().unwrap()
        };
        find_first(find_first(self.agents.agent_path(index).join("deployments")).join("disks"))
    }

    pub fn finish(mut self, expected_code: i32) -> Report {
        let report = self.run.wait_for_report(expected_code);
        run_command(&mut self.run.build_command("check"), expected_code);
        assert_eq!(list_processes(self.agents.path()).len(), self.agents.processes.len());
        report
    }
}

fn copy_sparse_file(source: &Path, target: &Path) {
    run_command(Command::new("cp").arg("--sparse=always").arg(source).arg(target), 0);
}

#[test]
fn external_outages_are_counted_and_lose_nothing() {
    let mut external = ExternalRun::start("--set require.machine_restarts=8");
    for indexes in [&[0][..], &[2], &[1], &[0, 1], &SERVER_AGENTS] {
        external.restart_agents(indexes, |disk_path| {
            // The logs are the only files that are written without an fsync.
            fs::remove_dir_all(disk_path.ancestors().nth(2).unwrap().join("logs")).unwrap();
        });
        external.wait_for_progress();
    }
    let Report { coverage, operations, failover_count, .. } = external.finish(0);
    assert_eq!((coverage.machine_restarts, coverage.whole_shard_outages), (8, 2));
    assert!(failover_count >= 4, "{failover_count} failovers");
    assert!(operations.offered > 1000 && operations.checked >= operations.offered);
}

/// `extra_restart_count` restarts raise the term between the copy of the disks and their return.
fn assert_rollback_violates_durability(extra_restart_count: usize) {
    let mut external = ExternalRun::start("");
    let get_copy_path = |path: &Path| path.with_extension("old");
    external.restart_agents(&SERVER_AGENTS, |path| copy_sparse_file(path, &get_copy_path(path)));
    external.wait_for_progress();
    for _ in 0..extra_restart_count {
        external.restart_agents(&SERVER_AGENTS, |_| ());
        external.wait_for_progress();
    }
    external.restart_agents(&SERVER_AGENTS, |path| fs::rename(get_copy_path(path), path).unwrap());
    let report = external.finish(1);
    let mut promises = report.violations.iter().map(|violation| violation.promise.to_string());
    assert!(promises.any(|promise| promise == "durability"), "{report}");
}

#[test]
fn older_disks_on_a_whole_shard_violate_durability() {
    assert_rollback_violates_durability(0);
}

/// Clients ignore a leader whose term is below one that they know, so the history falls silent.
#[test]
fn older_disks_with_a_lower_term_violate_durability() {
    assert_rollback_violates_durability(2);
}

#[test]
fn labels_that_were_truncated_unread_are_inconclusive() {
    let external = ExternalRun::start("--set store.preset=tiny");
    let controller_pid = external.run.controller.child.id().into();
    send_signal(controller_pid, Signal::STOP);
    (0..5).for_each(|_| external.wait_for_progress());
    send_signal(controller_pid, Signal::CONT);
    let report = external.finish(3);
    assert!(report.gaps.iter().any(|gap| gap.contains("some committed entries")), "{report}");
}

#[test]
fn agents_report_the_progress_of_a_bulk_load_and_of_a_scan() {
    let (agents, directory) = (TestAgents::start(1), tempfile::tempdir().unwrap());
    let inventory = Inventory::read_file(&agents.inventory_path()).unwrap();
    let campaign = Campaign::parse_text("", "cluster = { shards = 1, replicas = 1 }", &[]).unwrap();
    let directory = RunDirectory::new(directory.path());
    let config = flushline_testbed::TestConfig::from_campaign(&campaign);
    let testbed = Testbed::create(&directory, &campaign, &config, Some(&inventory)).unwrap();
    testbed.start_servers().unwrap();
    let operator = Operator { deployment: &testbed, timeout: TIMEOUT };
    wait_until("the bulk load is reported", || testbed.take_progress());
    operator.wait_until_healthy(ShardId(0)).unwrap();
    wait_until("heartbeats report no progress", || {
        std::thread::sleep(Duration::from_secs(2));
        !testbed.take_progress()
    });
    testbed.scan_replicas().unwrap();
    wait_until("the scan is reported", || testbed.take_progress());
}

#[test]
fn faults_hit_whole_machines_and_domains_and_the_leaders_return() {
    const CAMPAIGN: &str = r#"
        cluster.shards = 6
        namespace.files = 1000
        load = { clients = 8, ops_per_s = 600 }
        schedule = { min_healthy_s = 0.2, restore_leaders = true }
        faults = [
            { kind = "power-loss", target = "machine", count = 1 },
            { kind = "power-loss", target = "domain", count = 1 },
        ]
    "#;
    let domains = ["domain = 'a'", "domain = 'b'", "domain = 'c'"];
    let agents = TestAgents::start_with_keys(&domains.repeat(2));
    let options = format!("--inventory {}", agents.inventory_path().display());
    let mut run = TestRun::start(Some(CAMPAIGN), &options);
    let report = run.wait_for_report(0);
    let mut target_counts = Vec::from_iter(report.faults.iter().map(|fault| {
        let replica_count = fault.targets.iter().filter(|target| target.index.0 < 3).count();
        (replica_count, fault.targets.len() - replica_count)
    }));
    target_counts.sort();
    target_counts.dedup();
    assert_eq!(target_counts, [(3, 2), (6, 4)], "replicas and witnesses");
    assert!(report.failover_count > 0, "{report}");

    let mut leaders = Vec::new();
    let path = RunDirectory::new(run.output_path()).stream_path(Source::Harness);
    let mut stream = StreamReader::open(&path).unwrap();
    while let Some(record) = stream.read_record().unwrap() {
        if let Event::Harness(HarnessEvent::FinalStatus { replica, status }) = record.event {
            leaders.extend(status.is_serving.then_some(replica.index.0));
        }
    }
    assert_eq!(leaders, [0, 1, 2, 0, 1, 2]);
}

#[test]
fn load_agent_with_its_own_secrets_gets_only_those_of_a_client() {
    let load_keys = "roles = ['load']\nsecrets = 'agent1'";
    let mut agents = TestAgents::start_with_keys(&["roles = ['server']", load_keys]);
    agents.kill_agent(1);
    fs::remove_dir_all(agents.agent_path(1)).unwrap();
    run_command(build_command("cluster create-secrets --cluster").arg(agents.agent_path(1)), 0);
    agents.restart_agent(1);
    let campaign = "cluster = { shards = 1, replicas = 1 }\nnamespace.files = 1000\n\
                    load = { clients = 4, ops_per_s = 100 }\n[[phases]]\nduration_s = 1";
    let options = format!("--inventory {}", agents.inventory_path().display());
    TestRun::start(Some(campaign), &options).wait_for_exit(0);
    let entries = agents.get_deployment_path(1).read_dir().unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let mut secrets: Vec<_> =
        names.filter(|name| name.ends_with(".token") || name.contains("tls")).collect();
    secrets.sort();
    assert_eq!(secrets, ["client.token", "tls.crt"]);
}
