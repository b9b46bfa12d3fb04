//! Runs whose history and crash records stay on the agents.

use std::fs;
use std::path::PathBuf;

use flushline_history::{RunDirectory, Source};
use flushline_protocol::{ReplicaId, ReplicaIndex, ShardId};
use rustix::process::Signal;

use crate::common::{TestAgents, run_command, send_signal, wait_until};
use crate::{SHORT_CAMPAIGN, TestRun};

const AGENT_COUNT: usize = 3;

struct RemoteRun {
    run: TestRun,
    agents: TestAgents,
}

impl RemoteRun {
    fn start(campaign_text: Option<&str>, options: &str) -> Self {
        let agents = TestAgents::start(AGENT_COUNT);
        let inventory_path = agents.inventory_path();
        let options =
            format!("--inventory {} --max-download-mib 0 {options}", inventory_path.display());
        Self { run: TestRun::start(campaign_text, &options), agents }
    }

    /// Returns the output of `check` without its duration.
    #[track_caller]
    fn check_history(&self, options: &str, expected_code: i32) -> String {
        let output = self.run.build_command(&format!("check {options}")).output().unwrap();
        let [stdout, stderr] =
            [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        assert_eq!(output.status.code(), Some(expected_code), "{stdout}{stderr}");
        stdout.rsplit_once(" records, in ").unwrap().0.to_owned()
    }

    fn count_local_streams(&self) -> usize {
        RunDirectory::new(self.run.output_path()).list_stream_paths().unwrap().len()
    }

    /// Returns the index of the agent that has the stream of `source`, and the path of that stream.
    fn find_stream(&self, source: Source) -> Option<(usize, PathBuf)> {
        (0..AGENT_COUNT).find_map(|index| {
            let mut entries = self.agents.agent_path(index).join("deployments").read_dir().ok()?;
            let path = RunDirectory::new(entries.next()?.unwrap().path()).stream_path(source);
            path.exists().then_some((index, path))
        })
    }
}

fn to_replica(shard: u16, index: u8) -> ReplicaId {
    ReplicaId { shard: ShardId(shard), index: ReplicaIndex(index) }
}

#[test]
fn commands_reach_the_files_on_the_agents() {
    let mut remote = RemoteRun::start(Some(SHORT_CAMPAIGN), "");
    let report = remote.run.wait_for_report(0);
    let directory = RunDirectory::new(remote.run.output_path());
    assert_eq!((report.crashes.len(), report.replayed_crash_count), (6, Some(6)));
    let remote_summary = remote.check_history("", 0);
    let expected = format!("checked {} operations and 6 crashes", report.operations.checked);
    assert!(remote_summary.contains(&expected), "{remote_summary}");
    run_command(&mut remote.run.build_command("replay"), 0);
    assert_eq!(remote.count_local_streams(), 1, "only the harness's stream is local");
    assert!(!directory.crash_directory().exists() && !directory.image_directory().exists());

    for crash in &report.crashes {
        run_command(&mut remote.run.build_command(&format!("replay --crash {}", crash.id)), 0);
    }
    let history = run_command(&mut remote.run.build_command("history"), 0);
    assert_eq!(history.lines().count() as u64, report.measurements.record_count);
    assert!(!directory.path().join("admin.token").exists());
    (0..AGENT_COUNT).for_each(|index| remote.agents.kill_agent(index));
    assert_eq!(remote.check_history("", 0), remote_summary);
}

#[test]
fn large_batches_bypass_the_controller() {
    let campaign = "namespace.files = 1000\nload = { clients = 8, ops_per_s = 2000 }\n\
                    [[phases]]\nduration_s = 2";
    let mut remote = RemoteRun::start(Some(campaign), "");
    let operation_count = remote.run.wait_for_report(0).operations.checked;
    let mut command = remote.run.build_command("check");
    let output = command.env("FLUSHLINE_LOG", "flushline_testbed=debug").output().unwrap();
    let log = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && !log.contains("restarting the check"), "{log}");
    let sum_field = |name| -> u64 {
        let values = log.split_whitespace().filter_map(|word| word.strip_prefix(name));
        values.map(|value| value.parse::<u64>().unwrap()).sum()
    };
    let (stored_count, byte_count) = (sum_field("stored_count="), sum_field("byte_count="));
    println!("{operation_count} operations, {stored_count} fetched batches, {byte_count} bytes");
    assert!(stored_count > 0, "{log}");
}

#[test]
fn lost_history_is_inconclusive_until_it_returns() {
    let mut remote = RemoteRun::start(Some(SHORT_CAMPAIGN), "");
    remote.run.wait_for_report(0);
    let replica = to_replica(0, 1);
    for source in
        [Source::Clients(0), Source::Server(replica), Source::Disk(replica), Source::Scan(replica)]
    {
        let (_, path) = remote.find_stream(source).unwrap();
        let bytes = fs::read(&path).unwrap();
        fs::remove_file(&path).unwrap();
        remote.check_history("", 3);
        fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
        let output = remote.check_history("", 3);
        assert!(output.contains(&format!("{source}.stream: the file is truncated")), "{output}");
        fs::write(&path, bytes).unwrap();
    }
    remote.agents.kill_agent(1);
    let output = remote.check_history("", 3);
    assert!(output.contains(&remote.agents.addresses[1]), "{output}");
    run_command(&mut remote.run.build_command("replay"), 1);
    remote.agents.restart_agent(1);
    remote.check_history("", 0);
    run_command(&mut remote.run.build_command("replay"), 0);
}

#[test]
fn histories_of_replaced_and_added_members_are_checked_and_required() {
    let campaign = r#"
        cluster.shards = 1
        namespace.files = 200
        load = { clients = 4, ops_per_s = 200 }
        faults = [{ kind = "power-loss", replaces_member = true, count = 3 }]
    "#;
    let mut remote = RemoteRun::start(Some(campaign), "");
    let report = remote.run.wait_for_report(0);
    for replica in (0..5).map(|index| to_replica(0, index)) {
        for source in [Source::Server(replica), Source::Disk(replica)] {
            let (_, path) = remote.find_stream(source).unwrap();
            let bytes = fs::read(&path).unwrap();
            fs::remove_file(&path).unwrap();
            remote.check_history("", 3);
            fs::write(&path, bytes).unwrap();
        }
    }
    // A server that started for one of those checks would have appended records.
    let history = run_command(&mut remote.run.build_command("history"), 0);
    assert_eq!(history.lines().count() as u64, report.measurements.record_count);
}

#[test]
fn failed_checker_restarts_from_the_history() {
    let campaign = "namespace.files = 1000\nload = { clients = 8, ops_per_s = 300 }\n\
                    [[phases]]\nduration_s = 10";
    let mut remote = RemoteRun::start(Some(campaign), "");
    let stderr_path = remote.run.directory.path().join("stderr");
    wait_until("the load starts", || remote.find_stream(Source::Clients(0)).is_some());
    let (_, stream_path) = remote.find_stream(Source::Clients(0)).unwrap();
    let invalid_path = stream_path.with_file_name("invalid.stream");
    fs::write(&invalid_path, "").unwrap();
    wait_until("the checker fails", || {
        fs::read_to_string(&stderr_path).unwrap().contains("restarting the check")
    });
    fs::remove_file(invalid_path).unwrap();
    let operations = remote.run.wait_for_report(0).operations;
    assert!(operations.offered > 2000 && operations.checked >= operations.offered);
}

/// The agents, a later check on them and a check of the downloaded history break the same rules.
#[cfg(feature = "mutants")]
fn assert_mutant_is_detected(mutant: &str, expected_rule: &str) {
    let mut remote = RemoteRun::start(None, &format!("--mutant {mutant}"));
    let violations = remote.run.wait_for_report(1).violations;
    let explanation = run_command(&mut remote.run.build_command("explain"), 0);
    assert!(explanation.contains(expected_rule), "{explanation}");
    let remote_output = remote.check_history("", 1);
    assert_eq!(remote.count_local_streams(), 1);

    let [bundle_path, unpacked_path] =
        ["bundle", "unpacked"].map(|name| remote.run.directory.path().join(name));
    let mut command = remote.run.build_command(&format!("bundle --violation {expected_rule}"));
    run_command(command.arg("--output").arg(&bundle_path), 0);
    (0..AGENT_COUNT).for_each(|index| remote.agents.kill_agent(index));
    let mut command = crate::common::build_command("bundle --verify");
    run_command(command.arg(bundle_path).arg("--output").arg(unpacked_path), 0);
    let local_output = remote.check_history("--jobs 1", 1);
    assert_eq!(remote.check_history("--jobs 8", 1), local_output);
    for violation in violations {
        for output in [&remote_output, &local_output] {
            assert!(output.contains(&violation.rule.to_string()), "{violation}\n{output}");
        }
    }
}

#[cfg(feature = "mutants")]
#[test]
fn violation_of_one_replica_is_explained_and_bundled() {
    assert_mutant_is_detected("early-sync-reply", "early-reply");
}

#[test]
fn interruption_ends_the_check_and_keeps_the_history() {
    let mut remote = RemoteRun::start(Some(crate::ENDLESS_CAMPAIGN), "");
    let stderr_path = remote.run.directory.path().join("stderr");
    wait_until("the load runs", || fs::read_to_string(&stderr_path).unwrap().contains(" offered"));
    send_signal(remote.run.controller.child.id().into(), Signal::INT);
    let report = remote.run.wait_for_report(4);
    assert_eq!(report.violations, []);
    let output = remote.check_history("--history-only", 3);
    let record_count: u64 = output.rsplit_once(' ').unwrap().1.parse().unwrap();
    assert!(record_count >= report.measurements.record_count.max(1), "{output}");
}

/// VERDICT-27: a run that had lost an agent did not note that its crash records stay there.
#[test]
fn replay_reaches_the_crashes_of_an_agent_that_the_run_lost() {
    let agents = TestAgents::start(AGENT_COUNT);
    let options = format!("--inventory {}", agents.inventory_path().display());
    let text = "cluster.shards = 1\nnamespace.files = 100\nload.ops_per_s = 100\n\
                faults = [{ kind = 'power-loss', target = 'shard', count = 1000 }]";
    let run = TestRun::start(Some(text), &options);
    let mut remote = RemoteRun { run, agents };
    wait_until("agent 1 has recorded a second crash", || {
        let history = remote.find_stream(Source::Disk(to_replica(0, 1)));
        let crashes =
            history.and_then(|(_, path)| path.ancestors().nth(2)?.join("crashes").read_dir().ok());
        crashes.is_some_and(|entries| entries.count() > 2)
    });
    remote.agents.kill_agent(1);
    remote.run.wait_for_report(4);
    remote.agents.restart_agent(1);
    run_command(&mut remote.run.build_command("replay"), 0);
}

/// VERDICT-28: the run started, and ended with an error at that fault.
#[test]
fn foreign_disk_on_a_machine_with_one_replica_is_invalid_input() {
    let text = "cluster.shards = 1\nfaults = [{ kind = 'power-loss', disk = 'foreign' }]";
    let message = RemoteRun::start(Some(text), "").run.wait_for_exit(2);
    assert!(message.contains("needs a second replica"), "{message}");
}
