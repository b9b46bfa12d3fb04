//! Fixtures for tests that run the `flushline` binary.

#![allow(dead_code, reason = "each test binary uses a different subset")]

pub mod cores;

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal};
use serde_json::{Value, json};
use tempfile::TempDir;

/// Only a hang reaches it.
pub const TIMEOUT: Duration = Duration::from_secs(60);
const MAX_PRINTED_LINES: usize = 30;

/// `arguments` is split at whitespace.
pub fn build_command(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_flushline"));
    command.args(arguments.split_whitespace()).env_remove("FLUSHLINE_CLUSTER");
    command
}

/// Returns the standard output, or for a nonzero `expected_code` the standard error.
#[track_caller]
pub fn run_command(command: &mut Command, expected_code: i32) -> String {
    let output = command.output().unwrap();
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert_eq!(output.status.code(), Some(expected_code), "{command:?}\n{stdout}{stderr}");
    if expected_code == 0 { stdout } else { stderr }
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < TIMEOUT, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Reports that the calling test cannot run on this machine. In CI, that is a failure.
#[track_caller]
pub fn report_skipped_test(reason: &str) {
    assert!(std::env::var_os("CI").is_none(), "the test cannot be skipped in CI: {reason}");
    #[expect(clippy::explicit_write, reason = "the runner hides `eprintln!` of a passing test")]
    writeln!(std::io::stderr(), "SKIPPED: {reason}").unwrap();
}

pub fn send_signal(pid: u64, signal: Signal) {
    rustix::process::kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// Returns the processes whose command line names `directory`.
pub fn list_processes(directory: &Path) -> Vec<u64> {
    let get_pid = |entry: fs::DirEntry| {
        let pid = entry.file_name().to_str()?.parse().ok()?;
        let command_line = fs::read_to_string(entry.path().join("cmdline")).ok()?;
        command_line.contains(directory.to_str()?).then_some(pid)
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(get_pid).collect()
}

/// Prints the end of each file in `log_directory`.
pub fn print_logs(log_directory: &Path) {
    let entries = log_directory.read_dir().into_iter().flatten().flatten();
    for path in BTreeSet::from_iter(entries.map(|entry| entry.path())) {
        print_file_tail(&path);
    }
}

pub fn print_file_tail(path: &Path) {
    let text = fs::read_to_string(path).unwrap_or_default();
    let lines: Vec<_> = text.lines().filter(|line| !line.is_empty()).collect();
    let tail = &lines[lines.len().saturating_sub(MAX_PRINTED_LINES)..];
    eprintln!("==> {}\n{}", path.display(), tail.join("\n"));
}

/// Keeps the evidence of a failure that may not repeat.
pub fn keep_directory(directory: &mut TempDir) {
    directory.disable_cleanup(true);
    eprintln!("kept {}", directory.path().display());
}

/// A process whose output is read line by line. Dropping it kills the process.
pub struct BackgroundProcess {
    pub child: Child,
    lines: Receiver<String>,
}

impl BackgroundProcess {
    pub fn spawn(command: &mut Command) -> Self {
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let output = BufReader::new(child.stdout.take().unwrap());
        let (sender, lines) = mpsc::channel();
        std::thread::spawn(move || {
            output.lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
        });
        Self { child, lines }
    }

    pub fn read_line(&self, timeout: Duration) -> Option<String> {
        self.lines.recv_timeout(timeout).ok()
    }

    pub fn send_json(&mut self, request: Value) {
        writeln!(self.child.stdin.as_mut().unwrap(), "{request}").unwrap();
    }

    #[track_caller]
    pub fn receive_json(&self) -> Value {
        self.read_line(TIMEOUT).expect("the process did not reply").parse().unwrap()
    }

    #[track_caller]
    pub fn call(&mut self, request: Value) -> Value {
        self.send_json(request);
        self.receive_json()
    }
}

impl Drop for BackgroundProcess {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

/// A cluster in a temporary directory. Dropping it stops the cluster.
pub struct TestCluster {
    directory: TempDir,
}

impl TestCluster {
    /// Creates only the empty directory.
    pub fn create() -> Self {
        assert_leases_enabled();
        cores::reserve_cores();
        Self { directory: TempDir::new().unwrap() }
    }

    /// `options` are those of `cluster up`.
    pub fn start(options: &str) -> Self {
        let cluster = Self::create();
        cluster.run(&format!("cluster up {options}"));
        cluster
    }

    pub fn path(&self) -> &Path {
        self.directory.path()
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = build_command(arguments);
        command.env("FLUSHLINE_CLUSTER", self.path());
        command
    }

    /// Returns the standard output of a command that must succeed.
    #[track_caller]
    pub fn run(&self, arguments: &str) -> String {
        run_command(&mut self.build_command(arguments), 0)
    }

    #[track_caller]
    pub fn assert_fails(&self, arguments: &str, expected_code: i32, expected_message: &str) {
        let message = run_command(&mut self.build_command(arguments), expected_code);
        assert!(message.contains(expected_message), "expected {expected_message:?} in {message:?}");
    }

    /// Returns a new directory with those of the named files that the cluster has.
    pub fn copy_files(&self, names: &[&str]) -> TempDir {
        let directory = TempDir::new().unwrap();
        for name in names.iter().filter(|name| self.path().join(name).exists()) {
            fs::copy(self.path().join(name), directory.path().join(name)).unwrap();
        }
        directory
    }

    pub fn start_batch_client(&self) -> BackgroundProcess {
        BackgroundProcess::spawn(&mut self.build_command("fs batch"))
    }

    pub fn list_names(&self, path: &str) -> Value {
        self.start_batch_client().call(json!({"op": "readdir", "path": path}))["names"].take()
    }

    pub fn get_status(&self) -> Value {
        self.run("cluster status --json").parse().unwrap()
    }

    pub fn get_replica_status(&self, shard: usize, index: usize) -> Value {
        self.get_status()["shards"][shard]["replicas"][index].take()
    }

    /// Counts the witnesses of `shard` that vote and answer.
    pub fn count_working_witnesses(&self, shard: usize) -> usize {
        let status = self.get_status();
        let witnesses = status["shards"][shard]["witnesses"].as_array().unwrap().iter();
        witnesses.filter(|it| it["role"] == "witness" && it["is_excluded"] == false).count()
    }

    /// Returns the index of the leader, once all other replicas of `shard` follow it.
    #[track_caller]
    pub fn wait_until_healthy(&self, shard: usize) -> usize {
        let mut status = Value::Null;
        wait_until("the shard is healthy", || {
            status = self.get_status()["shards"][shard].take();
            let replicas = status["replicas"].as_array().unwrap();
            let follower_count =
                replicas.iter().filter(|replica| replica["role"] == "follower").count();
            status["leader"].is_u64() && follower_count == replicas.len() - 1
        });
        status["leader"].as_u64().unwrap() as usize
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let status = self.build_command("cluster status").output();
            eprintln!(
                "{}",
                String::from_utf8_lossy(&status.map_or(Vec::new(), |status| status.stdout))
            );
            print_logs(&self.path().join("logs"));
            keep_directory(&mut self.directory);
        }
        _ = self.build_command("cluster down").output();
    }
}

/// Returns three octets. With its own addresses, a stopped agent cannot lose its ports to another test.
fn allocate_loopback_subnet() -> String {
    static NEXT_INDEX: AtomicU8 = AtomicU8::new(0);
    format!("127.{}.{}", 1 + std::process::id() % 254, NEXT_INDEX.fetch_add(1, Ordering::Relaxed))
}

/// Agents that stand for separate machines: each has its own directory, and all use TLS.
pub struct TestAgents {
    pub processes: Vec<BackgroundProcess>,
    pub addresses: Vec<String>,
    subnet: String,
    directory: TempDir,
}

impl TestAgents {
    pub fn start(agent_count: usize) -> Self {
        Self::start_with_keys(&vec![""; agent_count])
    }

    /// Starts one agent for each element of `inventory_keys`, which is added to its inventory entry.
    pub fn start_with_keys(inventory_keys: &[&str]) -> Self {
        cores::reserve_cores();
        let mut agents = Self {
            processes: Vec::new(),
            addresses: Vec::new(),
            subnet: allocate_loopback_subnet(),
            directory: TempDir::new().unwrap(),
        };
        let secrets = agents.path().join("secrets");
        run_command(build_command("cluster create-secrets --cluster").arg(&secrets), 0);
        let mut inventory = String::from("secrets = \"secrets\"\n");
        for keys in inventory_keys {
            inventory += &format!("[[agents]]\naddress = {:?}\n{keys}\n", agents.start_agent());
        }
        fs::write(agents.inventory_path(), inventory).unwrap();
        agents
    }

    pub fn path(&self) -> &Path {
        self.directory.path()
    }

    /// Starts an agent that the inventory does not list, and returns its address.
    pub fn start_agent(&mut self) -> String {
        let index = self.addresses.len();
        fs::create_dir(self.agent_path(index)).unwrap();
        for entry in self.path().join("secrets").read_dir().unwrap().flatten() {
            fs::copy(entry.path(), self.agent_path(index).join(entry.file_name())).unwrap();
        }
        let process =
            self.spawn_agent(index, &format!("{}.{}:0", self.subnet, index + 1), build_command(""));
        self.addresses.push(process.read_line(TIMEOUT).unwrap());
        self.processes.push(process);
        self.addresses[index].clone()
    }

    pub fn start_cluster(&self, options: &str) -> TestCluster {
        TestCluster::start(&format!("{options} --inventory {}", self.inventory_path().display()))
    }

    /// The agent must have served exactly one deployment.
    pub fn get_deployment_path(&self, index: usize) -> PathBuf {
        let mut entries = self.agent_path(index).join("deployments").read_dir().unwrap();
        entries.next().unwrap().unwrap().path()
    }

    pub fn agent_path(&self, index: usize) -> PathBuf {
        self.path().join(format!("agent{index}"))
    }

    /// Returns once the agent's servers have ended too.
    pub fn kill_agent(&mut self, index: usize) {
        self.processes[index].child.kill().unwrap();
        self.processes[index].child.wait().unwrap();
        wait_until("the servers end", || list_processes(&self.agent_path(index)).is_empty());
    }

    pub fn restart_agent(&mut self, index: usize) {
        self.restart_agent_with(index, build_command(""));
    }

    /// `launcher` is a command that runs `flushline` with the arguments that are appended to it.
    pub fn restart_agent_with(&mut self, index: usize, launcher: Command) {
        self.processes[index] = self.spawn_agent(index, &self.addresses[index], launcher);
        self.processes[index].read_line(TIMEOUT).expect("the agent did not start");
    }

    fn spawn_agent(&self, index: usize, address: &str, mut command: Command) -> BackgroundProcess {
        command.args(["agent", "--listen", address, "--directory"]);
        BackgroundProcess::spawn(command.arg(self.agent_path(index)).env("FLUSHLINE_LOG", "warn"))
    }

    pub fn inventory_path(&self) -> PathBuf {
        self.path().join("inventory.toml")
    }
}

impl Drop for TestAgents {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for index in 0..self.addresses.len() {
                let deployments = self.agent_path(index).join("deployments").read_dir();
                for deployment in deployments.into_iter().flatten().flatten() {
                    print_logs(&deployment.path().join("logs"));
                }
            }
            keep_directory(&mut self.directory);
        }
    }
}

/// Without leases, the tests would not cover the default of a physical machine, and those of leases could not fail.
pub fn assert_leases_enabled() {
    let variable = flushline_client::TRUST_CLOCK_VARIABLE;
    assert!(flushline_client::is_clock_trusted(), "on a virtual machine, tests need {variable}=1");
}
