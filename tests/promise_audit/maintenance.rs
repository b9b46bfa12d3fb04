//! Faults that involve the whole cluster, and so run one at a time: damage with its repair, and the
//! replacement of members. Also the addition of a shard, which runs during other faults.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use flushline_random::Random;
use serde_json::Value;

use crate::Environment;
use crate::common::{BackgroundProcess, TestAgents, TestCluster, wait_until};
use crate::faults::{OUTAGE_SCRIPTS, list_replicas, run_script, wait_until_caught_up};
use crate::record::{FaultLog, SHARD_COUNT};

/// Returns once each fault has caused at least one repair or replacement.
pub fn run_maintenance(cluster: &TestCluster, agents: &mut TestAgents, random: &mut Random) {
    for fault in ["bit-flip", "read-error", "corrupt-block"] {
        damage_until_repair(cluster, fault, sample_replica(cluster, random));
    }
    rebuild_replica(cluster, sample_replica(cluster, random));

    let machine = sample_machine(cluster, random);
    replace_members(cluster, &format!("cluster drain-machine {machine}"));
    cluster.run(&format!("cluster add-machine {machine}"));

    let machine = sample_machine(cluster, random);
    agents.kill_agent(agents.addresses.iter().position(|address| *address == machine).unwrap());
    cluster.run(&format!("cluster add-machine {}", agents.start_agent()));
    replace_members(cluster, &format!("cluster remove-machine {machine}"));
}

fn count_shards(cluster: &TestCluster) -> usize {
    cluster.get_status()["shards"].as_array().unwrap().len()
}

/// Kills `cluster add-shards`, repeats it, and then injects each kind of outage on the first new shard.
pub fn add_shard(environment: &Environment, mut random: Random) -> Vec<FaultLog> {
    let cluster = environment.cluster;
    environment.sleep_between(2000, 6000, &mut random);
    let process = BackgroundProcess::spawn(&mut cluster.build_command("cluster add-shards 1"));
    environment.sleep_between(0, 300, &mut random);
    drop(process);
    // It adds a second shard if the first command had reported its own.
    cluster.run("cluster add-shards 1");
    environment.shard_count.store(count_shards(cluster), Ordering::Relaxed);
    let run_outage = |script: &&str| {
        environment.sleep_between(1000, 3000, &mut random);
        run_script(cluster, SHARD_COUNT, script, &mut random)
    };
    OUTAGE_SCRIPTS.iter().map(run_outage).collect()
}

/// Returns a shard and the index of a member, which is the leader in half of the samples.
fn sample_replica(cluster: &TestCluster, random: &mut Random) -> (usize, u64) {
    let shard = random.sample_below(SHARD_COUNT as u64) as usize;
    (shard, wait_until_caught_up(cluster, shard)[random.sample_below(2) as usize])
}

/// Returns the address of a machine that has a replica.
fn sample_machine(cluster: &TestCluster, random: &mut Random) -> String {
    (0..SHARD_COUNT).for_each(|shard| _ = wait_until_caught_up(cluster, shard));
    let mut machines = cluster.get_status()["machines"].as_array().unwrap().clone();
    machines.retain(|machine| machine["replicas"][0].is_string());
    random.shuffle(&mut machines);
    machines[0]["address"].as_str().unwrap().to_owned()
}

fn find_replica(cluster: &TestCluster, (shard, index): (usize, u64)) -> Option<Value> {
    list_replicas(cluster, shard).into_iter().find(|replica| replica["index"] == index)
}

/// Repeats `fault`, because it can select a sector that is no longer in use.
fn damage_until_repair(cluster: &TestCluster, fault: &str, replica @ (shard, index): (usize, u64)) {
    let get_repair_count =
        || find_replica(cluster, replica).unwrap()["integrity"]["repaired_count"].as_u64();
    let initial_count = get_repair_count();
    wait_until("the replica repairs damage", || {
        println!("fault: {fault} on s{shard}r{index}");
        cluster.run(&format!("fault {fault} --shard {shard} --replica {index}"));
        // Code 3 means that the namespace kept changing, and code 1 that damage remains.
        let output = cluster.build_command("fsck --timeout 1").output().unwrap();
        assert!(matches!(output.status.code(), Some(0 | 3)), "fsck after {fault}: {output:?}");
        get_repair_count() > initial_count
    });
}

fn rebuild_replica(cluster: &TestCluster, replica @ (shard, index): (usize, u64)) {
    println!("fault: power-off s{shard}r{index} until it is rebuilt");
    cluster.run("cluster configure --rebuild-delay 3");
    cluster.run(&format!("fault power-off --shard {shard} --replica {index}"));
    wait_until("the replica is replaced", || find_replica(cluster, replica).is_none());
    cluster.run("cluster configure --rebuild-delay 300");
}

fn replace_members(cluster: &TestCluster, arguments: &str) {
    let list_members = || -> BTreeSet<_> {
        let list_shard = |shard| {
            let replicas = list_replicas(cluster, shard).into_iter();
            replicas.map(move |replica| (shard, replica["index"].as_u64()))
        };
        (0..SHARD_COUNT).flat_map(list_shard).collect()
    };
    let old_members = list_members();
    cluster.run(arguments);
    let replaced_count = old_members.difference(&list_members()).count();
    println!("fault: {arguments} replaced {replaced_count} members");
    assert!(replaced_count > 0, "{arguments} replaced no member");
}
