//! Fault scripts, which run through the `fault` command.

use std::time::{Duration, Instant};

use flushline_client::ShardId;
use flushline_random::Random;
use serde_json::Value;

use crate::common::{TestCluster, wait_until};
use crate::record::{FaultLog, Outage, OutageKind, SHARD_COUNT, get_command_result};

/// As `docs/spec/machines.md` states them.
const WITNESS_INDEXES: [u8; 2] = [255, 254];

/// A step is `ACTION TARGET` or a delay. `leader`, `second` and `third` name the replicas as of the
/// script's start. Each delay other than `sleep` is recorded as an [`Outage`]. Two more steps wait
/// for the shard: `serves` until it saves mutations, and `excluded` until it has excluded `third`.
pub const SCRIPTS: &[&str] = &[
    "power-off leader; sleep; power-on leader",
    "power-off leader; power-off second; no-quorum; power-on all",
    "power-off second; power-off third; no-quorum; power-off leader; power-on all",
    "power-off all; no-quorum; power-on all",
    "stall-flush all; no-flush; power-off --strategy lose-all all; power-on all",
    "stall-flush all; no-flush; power-off all; power-on all",
    "stall-flush second; stall-flush third; no-flush; power-off all; power-on all",
    "stall-flush all; no-flush; kill all; power-on all; sleep; power-off all; power-on all",
    "stall-flush all; no-flush; freeze all; frozen; power-off --strategy lose-all all; power-on all",
    "freeze all; frozen; thaw all",
    "freeze all; frozen; power-off all; power-on all",
    "freeze --at transaction.* leader; sleep; power-off leader; power-on leader",
    "kill leader; sleep; power-on leader",
    "pause leader; sleep; resume leader",
    "partition leader; sleep; partition second; no-quorum; restore-network all",
    "partition all; sleep; restore-network all",
    "partition --one-way leader; sleep; restore-network all",
    "degrade-network --loss-percent 10 --duplicate-percent 30 --max-delay-ms 30 all; sleep; restore-network all",
    // `third` lags, so that `second` has the only copy of the latest saved operations.
    "partition third; sleep; power-off leader; power-on --empty-disk leader; restore-network all",
    // By the restart rule, the other two must wait for `second`.
    "save-disk leader; partition third; sleep; power-off all; power-on --old-disk leader; power-on third; \
     restore-network all; no-quorum; power-on second",
    // Dead and one-way links.
    "partition --peers clients leader; serves; sleep; restore-network all",
    "partition --peers clients --one-way leader; serves; sleep; restore-network all",
    "partition --peers other-shards --one-way leader; serves; sleep; restore-network all",
    "partition --peers all --inbound leader; serves; restore-network all",
    "partition --peers one-replica leader; serves; sleep; restore-network all",
    "cut-links --links-percent 30 all; sleep; power-off leader; sleep; power-on leader; restore-network all",
    // Restarts after an exclusion.
    "power-off third; excluded; power-off all; power-on leader; power-on second; serves; power-on third",
    "power-off third; excluded; power-off leader; power-on third; no-quorum; power-on leader",
    "save-disk leader; power-off third; excluded; power-off all; power-on --old-disk leader; power-on third; \
     no-quorum; power-on second",
    "save-disk second; pause third; excluded; power-off leader; power-off second; power-on --old-disk second; \
     resume third; no-quorum; power-on leader",
    "power-off third; excluded; power-off all; power-on --empty-disk second; power-on third; no-quorum; \
     power-on leader",
    // Foreign disks.
    "power-off leader; power-on --disk foreign leader; serves; power-off leader; power-on --empty-disk leader",
    "partition third; sleep; power-off all; power-on --disk foreign leader; power-on third; restore-network all; \
     no-quorum; power-on second; power-off leader; power-on --empty-disk leader",
    // Pauses.
    "pause all; frozen; resume all",
    "pause leader; serves; pause second; pause third; resume leader; no-quorum; resume all",
    // A leader's disk fails.
    "fail-flush --drops-writes leader; serves; sleep; kill leader; power-on leader; serves; power-off all; power-on all",
    "fill-disk leader; serves; free-disk leader",
    "stall-flush leader; serves; power-off --strategy lose-all all; power-on all",
];

/// One script for each [`OutageKind`].
pub const OUTAGE_SCRIPTS: &[&str] = &[
    "freeze all; frozen; power-off all; power-on all",
    "power-off all; no-quorum; power-on --empty-disk leader; power-on all",
    "stall-flush all; no-flush; power-off --strategy lose-all all; power-on all",
];

pub fn list_replicas(cluster: &TestCluster, shard: usize) -> Vec<Value> {
    cluster.get_status()["shards"][shard]["replicas"].as_array().unwrap().clone()
}

/// Returns the indexes of the members, starting with the leader's. A shard tolerates only one old or
/// empty disk until that replica has caught up.
pub fn wait_until_caught_up(cluster: &TestCluster, shard: usize) -> Vec<u64> {
    let list_values = |pointer| -> Vec<_> {
        let get_value = |replica: &Value| replica.pointer(pointer).and_then(Value::as_u64);
        list_replicas(cluster, shard).iter().map(get_value).collect()
    };
    let leader = cluster.wait_until_healthy(shard) as u64;
    let frontier = list_values("/frontier/lsn").into_iter().max().unwrap();
    wait_until("every replica has caught up", || {
        list_values("/flushed_lsn").iter().all(|lsn| *lsn >= frontier)
    });
    let mut indexes: Vec<_> = list_values("/index").into_iter().flatten().collect();
    indexes.sort_by_key(|index| (*index < leader, *index));
    indexes
}

/// Returns the present time, and the highest term that a replica of `shard` has reported since.
pub fn sample_term(cluster: &TestCluster, shard: usize) -> (Instant, u64) {
    let (time, replicas) = (Instant::now(), list_replicas(cluster, shard));
    // A replica that does not answer may lead any term.
    let terms = replicas.iter().map(|replica| replica["term"].as_u64().unwrap_or(u64::MAX));
    (time, terms.max().unwrap())
}

/// Creates the directories in which the step `serves` makes its changes.
pub fn create_probe_directories(cluster: &TestCluster) {
    for shard in 0..SHARD_COUNT {
        cluster.run(&format!("fs mkdir /probe{shard} --shard {shard}"));
    }
}

/// Runs two transactions that involve `shard`, each from a new client.
fn probe_shard(cluster: &TestCluster, shard: usize) -> Result<(), String> {
    let other_shard = (shard + 1) % SHARD_COUNT;
    get_command_result(cluster, &format!("fs mkdir /probe{shard}/child --shard {other_shard}"))?;
    get_command_result(cluster, &format!("fs rmdir /probe{shard}/child"))
}

/// Reads the latest membership from the logs, because the status does not have it.
fn is_excluded(cluster: &TestCluster, shard: usize, index: u64) -> bool {
    let logs = [0, 1, 2].map(|index| {
        std::fs::read_to_string(cluster.path().join(format!("logs/server-s{shard}r{index}.log")))
            .unwrap()
    });
    let changes =
        logs.iter().flat_map(|log| log.lines()).filter(|line| line.contains("excluded ["));
    // Each line starts with its time.
    changes.max().is_some_and(|line| line.contains(&format!("excluded [{index}]")))
}

pub fn run_script(
    cluster: &TestCluster,
    shard: usize,
    script: &str,
    random: &mut Random,
) -> FaultLog {
    let indexes = wait_until_caught_up(cluster, shard);
    if script.contains("witnesses") {
        wait_until("both witnesses vote", || cluster.count_working_witnesses(shard) == 2);
    }
    let initial_term = sample_term(cluster, shard);
    let (mut outages, mut probe_results) = (Vec::<Outage>::new(), Vec::new());
    for step in script.split("; ") {
        if step == "excluded" {
            wait_until("the replica is excluded", || is_excluded(cluster, shard, indexes[2]));
        }
        // An exclusion is committed once later mutations are saved.
        if step == "serves" || step == "excluded" {
            let add_context = |error| format!("shard {shard} in {script:?}: {error}");
            probe_results.push(probe_shard(cluster, shard).map_err(add_context));
            continue;
        }
        if let Some((action, target)) = step.rsplit_once(' ') {
            let offset = ["leader", "second", "third"].iter().position(|name| *name == target);
            let replicas = match target {
                "witnesses" => WITNESS_INDEXES.map(|index| index.to_string()).into(),
                _ => vec![offset.map_or(target.into(), |offset| indexes[offset].to_string())],
            };
            for replica in replicas {
                let mut arguments = format!("fault {action} --shard {shard} --replica {replica}");
                if action.starts_with("power-off") {
                    arguments += &format!(" --seed {}", random.sample_below(1 << 32));
                }
                cluster.run(&arguments);
            }
            continue;
        }
        let start = Instant::now();
        std::thread::sleep(Duration::from_millis(random.sample_between(300, 1000)));
        let kind = match step {
            "frozen" => OutageKind::Frozen,
            "no-quorum" => OutageKind::NoQuorum,
            "no-flush" => OutageKind::NoFlush,
            "sleep" => continue,
            _ => panic!("unknown step {step:?}"),
        };
        let end = Instant::now();
        // No script ends a fault before its last outage.
        outages.iter_mut().for_each(|outage| outage.end = end);
        outages.push(Outage { kind, shard: ShardId(shard as u16), start, end });
    }
    cluster.wait_until_healthy(shard);
    FaultLog { shard: ShardId(shard as u16), initial_term, outages, probe_results }
}
