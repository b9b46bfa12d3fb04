//! Losing, adding, moving and removing machines.

use std::collections::BTreeSet;
use std::fs;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use super::common::{
    TestAgents, TestCluster, build_command, list_processes, run_command, wait_until,
};
use super::run_under_load;

pub fn count_replicas(status: &Value, agent_address: &str) -> usize {
    let mut machines = status["machines"].as_array().unwrap().iter();
    let machine = machines.find(|machine| machine["address"] == agent_address).unwrap();
    machine["replicas"].as_array().unwrap().len()
}

/// Every shard must have three working members, each in another domain.
pub fn assert_fully_replicated(cluster: &TestCluster, shard_count: usize) {
    for shard in 0..shard_count {
        cluster.wait_until_healthy(shard);
        let status = cluster.get_status();
        assert_eq!(status["shards"][shard]["replicas"].as_array().unwrap().len(), 3);
        let machines = status["machines"].as_array().unwrap().iter();
        let hosts = machines
            .filter(|machine| machine["replicas"].to_string().contains(&format!("s{shard}r")));
        assert_eq!(BTreeSet::from_iter(hosts.map(|host| host["domain"].to_string())).len(), 3);
    }
}

#[test]
fn lost_machines_are_replaced_without_a_command() {
    let domains = ["a", "b", "c", "a", "b", "c"].map(|name| format!("domain = {name:?}"));
    let mut agents = TestAgents::start_with_keys(&domains.each_ref().map(String::as_str));
    let cluster = agents.start_cluster("--shards 2 --rebuild-delay 1");
    cluster.run("fs mkdir /a --shard 1");
    let stale_directory =
        cluster.copy_files(&["deployment.toml", "topology.toml", "admin.token", "tls.crt"]);
    run_under_load(&cluster, || {
        for index in [0, 1, 5] {
            agents.kill_agent(index);
            wait_until("the machine's replicas are replaced", || {
                count_replicas(&cluster.get_status(), &agents.addresses[index]) == 0
            });
        }
        // It involves both shards, so their leaders must have found each other's new members.
        cluster.run("fs rmdir /a");
    });
    assert_fully_replicated(&cluster, 2);
    run_command(build_command("fsck --cluster").arg(stale_directory.path()), 0);

    agents.restart_agent(0);
    let deployment = agents.get_deployment_path(0);
    wait_until("the returned machine has learned of its removal and stopped its server", || {
        fs::read_to_string(deployment.join("topology.toml")).unwrap().contains("is_removed = true")
            && list_processes(&deployment).is_empty()
    });
    wait_until("the disk of the removed member is deleted", || {
        deployment.join("disks").read_dir().unwrap().count() == 0
    });
}

#[test]
fn rebuild_waits_for_a_failure_domain_and_says_so() {
    let mut agents = TestAgents::start(3);
    let cluster = agents.start_cluster("--shards 1 --rebuild-delay 1");
    cluster.assert_fails(
        &format!("cluster drain-machine {}", agents.addresses[2]),
        2,
        "failure domain",
    );
    agents.kill_agent(2);
    wait_until("the status explains the wait", || {
        cluster.run("cluster status").contains("its rebuild waits, because no reachable machine")
    });
    assert!(cluster.run("cluster metrics").contains(r#"flushline_rebuild_blocked{shard="0"} 1"#));
    let spare_address = agents.start_agent();
    agents.kill_agent(3);
    cluster.assert_fails(&format!("cluster add-machine {spare_address}"), 4, "unreachable");
    assert_eq!(cluster.get_status()["machines"].as_array().unwrap().len(), 3);
    agents.restart_agent(3);
    cluster.run(&format!("cluster add-machine {spare_address}"));
    cluster.run(&format!("cluster remove-machine {}", agents.addresses[2]));
    assert_fully_replicated(&cluster, 1);
    cluster.run("cluster down");
}

#[test]
fn drain_returns_although_every_agent_has_restarted() {
    let mut agents = TestAgents::start(3);
    let cluster = agents.start_cluster("--shards 1");
    cluster.run(&format!("cluster add-machine {}", agents.start_agent()));
    agents.kill_agent(3);
    let arguments = format!("cluster drain-machine {}", agents.addresses[0]);
    let mut drain = cluster.build_command(&arguments).spawn().unwrap();
    wait_until("the rebuild waits", || cluster.run("cluster status").contains("its rebuild waits"));
    (0..3).for_each(|index| agents.kill_agent(index));
    (0..4).for_each(|index| agents.restart_agent(index));
    assert!(drain.wait().unwrap().success());
    assert_eq!(count_replicas(&cluster.get_status(), &agents.addresses[0]), 0);
}

#[test]
fn rebuild_is_cancelled_when_its_member_returns() {
    let mut agents = TestAgents::start(3);
    let cluster = agents.start_cluster("--shards 1 --rebuild-delay 1");
    cluster.run(&format!("cluster add-machine {}", agents.start_agent()));
    // With a directory at this path, the new member's disk file cannot be created.
    fs::create_dir_all(agents.get_deployment_path(3).join("disks/s0r3.new")).unwrap();
    agents.kill_agent(2);
    wait_until("the rebuild starts", || {
        cluster.run("cluster status").contains("s0r3: is being built")
    });
    assert!(cluster.run("cluster metrics").contains(r#"rebuild_progress_ratio{shard="0"} 0"#));
    let is_excluded = |index| cluster.get_replica_status(0, index)["is_excluded"] == true;
    wait_until("the absent member is excluded", || is_excluded(2));
    assert!(!is_excluded(0) && cluster.run("cluster status").contains("s0r2: is excluded"));
    agents.restart_agent(2);
    wait_until("the member is included again", || !is_excluded(2));
    wait_until("the rebuild ends", || {
        count_replicas(&cluster.get_status(), &agents.addresses[3]) == 0
    });
    assert_eq!(count_replicas(&cluster.get_status(), &agents.addresses[2]), 1);
    assert_fully_replicated(&cluster, 1);
}

#[test]
fn member_that_returns_during_the_survey_is_not_replaced() {
    let mut agents = TestAgents::start(3);
    let cluster = agents.start_cluster("--shards 1 --rebuild-delay 1");
    cluster.run(&format!("cluster add-machine {}", agents.start_agent()));
    let send_signal = |signal| {
        for pid in [2, 3].into_iter().flat_map(|index| list_processes(&agents.agent_path(index))) {
            kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
        }
    };
    let is_blocked = || cluster.run("cluster status").contains("s0r2: its rebuild waits");
    // Each survey waits for the paused machines, so the next one is due as soon as it ends.
    send_signal(Signal::STOP);
    wait_until("a survey has timed out", is_blocked);
    send_signal(Signal::CONT);
    wait_until("the rebuild is no longer planned", || !is_blocked());
    assert_fully_replicated(&cluster, 1);
    assert_eq!(count_replicas(&cluster.get_status(), &agents.addresses[2]), 1);
    // A cancelled rebuild would have used index 3.
    cluster.run(&format!("cluster drain-machine {}", agents.addresses[2]));
    assert_eq!(cluster.get_status()["machines"][3]["replicas"], json!(["s0r3"]));
}

#[test]
fn clients_follow_a_cluster_onto_entirely_new_machines() {
    for replica_count in [1, 3] {
        let mut agents = TestAgents::start(replica_count);
        let cluster = agents.start_cluster(&format!("--shards 2 --replicas {replica_count}"));
        let client_directory = cluster.copy_files(&["topology.toml", "client.token", "tls.crt"]);
        let run_client = |arguments: &str| {
            run_command(build_command(arguments).arg("--cluster").arg(client_directory.path()), 0)
        };
        run_under_load(&cluster, || {
            for index in 0..replica_count {
                cluster.run(&format!("cluster add-machine {}", agents.start_agent()));
                cluster.run(&format!("cluster remove-machine {}", agents.addresses[index]));
                agents.kill_agent(index);
                if replica_count > 1 {
                    run_client("fs mkdir /a --shard 1");
                    run_client("fs rmdir /a");
                }
            }
        });
        cluster.run("cluster down");
        cluster.run("cluster up");
        cluster.run("fsck");
    }
}

#[test]
fn rebalancing_gives_a_new_machine_its_share() {
    let mut agents = TestAgents::start(3);
    let cluster = agents.start_cluster("--shards 4 --disk simulated");
    cluster.run(&format!("cluster add-machine {}", agents.start_agent()));
    run_under_load(&cluster, || {
        assert_eq!(cluster.run("cluster rebalance"), "3 replicas were moved\n")
    });
    let status = cluster.get_status();
    assert!(agents.addresses.iter().all(|address| count_replicas(&status, address) == 3));
    assert_fully_replicated(&cluster, 4);
}

#[test]
fn machines_change_their_addresses_under_load() {
    let mut agents = TestAgents::start(3);
    let cluster = agents.start_cluster("--shards 1");
    run_under_load(&cluster, || {
        for index in 0..3 {
            let address = agents.addresses[index].clone();
            let new_address = address.replace(':', "0:");
            let command = format!("cluster change-address {address} {new_address}");
            cluster.assert_fails(&command, 4, "refused");
            agents.kill_agent(index);
            agents.addresses[index] = new_address.clone();
            agents.restart_agent(index);
            cluster.run(&command);
            cluster.wait_until_healthy(0);
        }
    });
    assert!(
        (0..3).all(|index| cluster.get_replica_status(0, index)["address"]
            .to_string()
            .contains("0:"))
    );
}

#[test]
fn cluster_resumes_without_a_machine_only_on_request() {
    let mut agents = TestAgents::start(3);
    let cluster = agents.start_cluster("--shards 2");
    cluster.run("fs mkdir /a --shard 1");
    cluster.run("cluster down");
    agents.kill_agent(2);
    cluster.assert_fails("cluster up --timeout 2", 4, "see `cluster resume`");
    cluster.assert_fails("cluster resume", 2, "nothing was changed");
    let output = cluster.run("cluster resume --accept-data-loss");
    assert!(output.contains("shard 1: ") && output.contains("is absent"), "{output}");
    cluster.run("fs create /a/f");
    assert_eq!(cluster.run("cluster resume"), "every shard has a leader\n");
}

#[test]
fn shard_resumes_from_its_last_copy() {
    let cluster = TestCluster::start("--shards 1 --replicas 5");
    cluster.run("fs mkdir /a");
    cluster.run("cluster down");
    for index in 0..4 {
        fs::remove_file(cluster.path().join(format!("disks/s0r{index}.disk"))).unwrap();
    }
    cluster.assert_fails("cluster up --timeout 2", 4, "shard 0");
    let output = cluster.run("cluster resume --accept-data-loss");
    assert!(
        output.contains("may exist, and are lost") && output.contains("s0r4 leads"),
        "{output}"
    );
    assert_eq!(cluster.list_names("/"), json!(["a"]));
}

#[test]
fn resumed_server_keeps_its_address_while_its_port_is_taken() {
    let mut agents = TestAgents::start(1);
    let cluster = agents.start_cluster("--shards 1 --replicas 1");
    let address = cluster.get_replica_status(0, 0)["address"].take();
    agents.kill_agent(0);
    // An exiting process loses its command line before it closes its sockets.
    let mut listener = None;
    wait_until("the server's port is free", || {
        listener = std::net::TcpListener::bind(address.as_str().unwrap()).ok();
        listener.is_some()
    });
    agents.restart_agent(0);
    wait_until("the start fails", || cluster.run("cluster status").contains("cannot listen"));
    drop(listener);
    cluster.run("cluster up");
    assert_eq!(cluster.get_replica_status(0, 0)["address"], address);
    assert_eq!(cluster.list_names("/"), json!([]));
}

/// WRONG-19
#[test]
fn changes_need_a_majority_of_the_machines_that_are_not_given_up() {
    let mut agents = TestAgents::start(4);
    let cluster = agents.start_cluster("--shards 1 --replicas 1");
    (2..4).for_each(|index| agents.kill_agent(index));
    cluster.assert_fails("cluster configure --rebuild-delay 7", 4, "only 2 of 4");
    cluster.run("cluster up");
    cluster.run(&format!("cluster remove-machine {}", agents.addresses[3]));
    assert!(cluster.run("cluster configure").contains("--rebuild-delay 300 "));
    cluster.run(&format!("cluster add-machine {}", agents.start_agent()));
}

/// WRONG-19: a change must not depend on the machine that normally orders it.
#[test]
fn changes_take_effect_although_the_first_machine_cannot_store_them() {
    let mut agents = TestAgents::start(3);
    let cluster = agents.start_cluster("--shards 1");
    // An operator needs neither the peer token nor the key for these commands.
    let names = ["deployment.toml", "topology.toml", "admin.token", "client.token", "tls.crt"];
    let directory = cluster.copy_files(&names);
    // The opening of a pipe blocks, as on a filesystem that hangs.
    let lock_path = agents.get_deployment_path(0).join("placement.lock");
    fs::remove_file(&lock_path).unwrap();
    run_command(std::process::Command::new("mkfifo").arg(lock_path), 0);
    let arguments = format!("cluster add-machine {} --cluster", agents.start_agent());
    let mut command = build_command(&arguments).arg(directory.path()).spawn().unwrap();
    wait_until("the command ends", || command.try_wait().unwrap().is_some());
    assert!(command.wait().unwrap().success());
    assert_eq!(cluster.get_status()["machines"].as_array().unwrap().len(), 4);
}

/// WRONG-73
#[test]
fn only_a_forced_drain_needs_no_majority_and_prevails_over_the_lost_machines() {
    let mut agents = TestAgents::start(3);
    let cluster = agents.start_cluster("--shards 1 --replicas 1");
    let names = ["deployment.toml", "topology.toml", "admin.token", "client.token", "tls.crt"];
    let directory = cluster.copy_files(&names);
    let ids = cluster.get_status()["machines"].as_array().unwrap().clone();
    let ids = Vec::from_iter(ids.iter().map(|machine| machine["id"].as_str().unwrap()));
    let force_command = format!("cluster force-drain {} {}", ids[1], agents.addresses[2]);
    cluster.assert_fails(&force_command, 2, "answers");
    // The first machine misses two decisions of the others, which are then lost.
    agents.kill_agent(0);
    for delay_s in [7, 8] {
        let arguments = format!("cluster configure --rebuild-delay {delay_s} --cluster");
        run_command(build_command(&arguments).arg(directory.path()), 0);
    }
    (1..3).for_each(|index| agents.kill_agent(index));
    agents.restart_agent(0);
    cluster.assert_fails(&format!("cluster drain-machine {}", ids[1]), 4, "force-drain");
    cluster.assert_fails(&format!("cluster force-drain {}", ids[1]), 4, "needs a majority");
    cluster.run(&force_command);
    cluster.run("cluster configure --max-concurrent-rebuilds 9");
    (1..3).for_each(|index| agents.restart_agent(index));
    cluster.run(&format!("cluster add-machine {}", ids[1]));
    let settings =
        run_command(build_command("cluster configure --cluster").arg(directory.path()), 0);
    assert_eq!(settings, "--rebuild-delay 300 --max-concurrent-rebuilds 9\n");
    let status = cluster.get_status();
    let statuses = (0..3).map(|index| status["machines"][index]["status"].as_str().unwrap());
    assert_eq!(Vec::from_iter(statuses), ["active", "active", "draining"]);
}

#[test]
fn machine_that_has_lost_its_files_votes_only_after_a_decision() {
    let mut agents = TestAgents::start(3);
    let cluster = agents.start_cluster("--shards 1 --replicas 1");
    let erase_agent = |agents: &mut TestAgents| {
        agents.kill_agent(1);
        fs::remove_dir_all(agents.get_deployment_path(1)).unwrap();
        fs::remove_file(agents.agent_path(1).join("resume.toml")).unwrap();
        agents.restart_agent(1);
    };
    erase_agent(&mut agents);
    cluster.run("cluster up");
    agents.kill_agent(2);
    cluster.run("cluster configure --rebuild-delay 7");
    erase_agent(&mut agents);
    cluster.run("cluster up");
    cluster.assert_fails("cluster configure --rebuild-delay 8", 4, "of which 1 have lost");
    agents.restart_agent(2);
    assert!(cluster.run("cluster configure").starts_with("--rebuild-delay 7 "));
}
