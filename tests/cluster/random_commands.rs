//! Kills random operator commands at random times and repeats them.
//!
//! `FLUSHLINE_COMMAND_SEEDS=1..201` selects the seeds. Each seed has its own cluster.

use std::process::Stdio;
use std::time::Duration;

use flushline_random::Random;
use flushline_transport::ClusterDirectory;
use serde_json::json;

use super::common::{TestAgents, TestCluster};
use super::machines::assert_fully_replicated;

/// All but the first two have found a bug.
const DEFAULT_SEEDS: [u64; 5] = [1, 2, 30, 113, 150];
const COMMANDS_PER_SEED: usize = 6;
const MAX_KILL_DELAY: Duration = Duration::from_millis(1500);

struct CommandSequence {
    random: Random,
    cluster: TestCluster,
    agents: TestAgents,
    /// The indexes of the agents that are active machines.
    machines: Vec<usize>,
    capacity_gib: u32,
}

impl CommandSequence {
    /// Runs `cluster ARGUMENTS`, and kills it after a log-uniform delay.
    fn interrupt_command(&mut self, arguments: &str) {
        let delay = MAX_KILL_DELAY.div_f64(300f64.powf(self.random.sample_fraction()));
        eprintln!("{arguments}, killed after {delay:.1?}");
        let mut command = self.cluster.build_command(&format!("cluster {arguments}"));
        let mut child = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        std::thread::sleep(delay);
        child.kill().unwrap();
        child.wait().unwrap();
    }

    /// The repetition after the interruptions must succeed.
    fn complete_command(&mut self, arguments: &str) {
        for _ in 0..=self.random.sample_below(2) {
            self.interrupt_command(arguments);
        }
        self.cluster.run(&format!("cluster {arguments}"));
    }

    fn add_shard(&mut self) {
        let previous_count = self.count_open_shards();
        for _ in 0..=self.random.sample_below(2) {
            self.interrupt_command("add-shards 1");
        }
        self.cluster.run("cluster add-shards 1");
        let shard_count = self.cluster.get_status()["shards"].as_array().unwrap().len();
        assert!(shard_count > previous_count, "no shard was added");
        assert_eq!(self.count_open_shards(), shard_count);
    }

    fn count_open_shards(&self) -> usize {
        let status = self.cluster.get_status();
        status["shards"].as_array().unwrap().iter().filter(|shard| shard["is_open"] == true).count()
    }

    fn add_machine(&mut self) {
        let secrets = ClusterDirectory::new(self.agents.path().join("secrets"));
        ClusterDirectory::new(self.cluster.path()).copy_secrets_to(&secrets).unwrap();
        self.machines.push(self.agents.addresses.len());
        let address = self.agents.start_agent();
        self.complete_command(&format!("add-machine {address}"));
    }

    fn sample_replica_options(&mut self) -> String {
        let status = self.cluster.get_replica_status(0, self.random.sample_index(3));
        format!("--shard 0 --replica {}", status["index"])
    }

    fn run_random_command(&mut self) {
        let machine = self.random.sample_choice(&self.machines);
        let address = self.agents.addresses[machine].clone();
        let arguments = match self.random.sample_below(15) {
            0 => "rolling-restart".into(),
            1 => "upgrade".into(),
            2 => return self.add_shard(),
            3 => format!("transfer-leader {}", self.sample_replica_options()),
            4 => format!("replace-replica {}", self.sample_replica_options()),
            5 => format!("configure --rebuild-delay {}", 300 + self.random.sample_below(100)),
            6 => format!("evict --client {}", 1 + self.random.sample_below(100)),
            7 => {
                self.capacity_gib += 1;
                format!("grow-disks --capacity-gib {}", self.capacity_gib)
            }
            8 => {
                self.complete_command("rotate-secrets");
                "rotate-secrets --finish".into()
            }
            9 => {
                self.complete_command("down");
                "up".into()
            }
            10 => {
                self.interrupt_command("down");
                "up".into()
            }
            11 => {
                let abandoned =
                    self.random.sample_choice(&["add-shards 1", "upgrade", "rolling-restart"]);
                self.interrupt_command(abandoned);
                "up".into()
            }
            12 => {
                self.add_machine();
                "rebalance".into()
            }
            13 => {
                self.add_machine();
                self.machines.retain(|&other| other != machine);
                format!("remove-machine {address}")
            }
            _ => {
                let (subnet, host) = address.split_once(':').unwrap().0.rsplit_once('.').unwrap();
                let new_address = format!("{subnet}.{}:7400", host.parse::<u8>().unwrap() + 20);
                self.agents.kill_agent(machine);
                self.agents.addresses[machine] = new_address.clone();
                self.agents.restart_agent(machine);
                self.complete_command(&format!("change-address {address} {new_address}"));
                "up".into()
            }
        };
        self.complete_command(&arguments);
    }
}

#[test]
fn killed_and_repeated_commands_leave_a_healthy_cluster() {
    let seeds = std::env::var("FLUSHLINE_COMMAND_SEEDS").map_or(DEFAULT_SEEDS.into(), |range| {
        let (start, end) = range.split_once("..").expect("expected START..END");
        Vec::from_iter(start.parse().unwrap()..end.parse::<u64>().unwrap())
    });
    for seed in seeds {
        eprintln!("seed {seed}");
        let mut sequence = CommandSequence {
            random: Random::new(seed),
            cluster: TestCluster::create(),
            agents: TestAgents::start(3),
            machines: vec![0, 1, 2],
            capacity_gib: 1,
        };
        let inventory = sequence.agents.inventory_path();
        sequence.complete_command(&format!(
            "up --shards 2 --capacity-gib 1 --inventory {}",
            inventory.display()
        ));
        let names = Vec::from_iter((0..COMMANDS_PER_SEED).map(|index| index.to_string()));
        for name in &names {
            sequence.cluster.run(&format!("fs mkdir /{name}"));
            sequence.run_random_command();
        }
        let cluster = &sequence.cluster;
        let status = cluster.get_status();
        assert_fully_replicated(cluster, status["shards"].as_array().unwrap().len());
        let machines = status["machines"].as_array().unwrap();
        assert_eq!(machines.len(), sequence.machines.len());
        assert!(
            machines
                .iter()
                .all(|machine| machine["is_up"] == true && machine["status"] == "active")
        );
        assert_eq!(cluster.list_names("/"), json!(names));
        cluster.run("fsck");
    }
}
