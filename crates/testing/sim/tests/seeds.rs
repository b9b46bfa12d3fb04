//! Sweeps of the simulation campaigns, the start and end of a run, and the mutants.

use std::time::Duration;

use flushline_campaign::{
    Action, ActionId, Campaign, CoverageGroup, PROFILES_KEY, Trigger, Verdict, is_shard_idle,
};
use flushline_client_core::Config;
use flushline_dataset::Dataset;
use flushline_disk::Strategy;
use flushline_drive::DriveFault;
use flushline_protocol::{
    AdminReply, AdminRequest, AttributeChanges, Call, ClientId, Durability, FileTime, InodeId,
    NamespaceRecord, Operation, ReplicaId, ReplicaIndex, ShardId,
};
use flushline_sim::{Cluster, RunOptions, run_seeds};

fn read_campaign(name: &str, overrides: &[&str]) -> Campaign {
    let path = format!("{}/../../../campaigns/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let overrides: Vec<_> = overrides.iter().map(|text| text.parse().unwrap()).collect();
    Campaign::read_file(path.as_ref(), &overrides).unwrap()
}

#[test]
fn simulation_campaigns_pass() {
    for name in ["simulation", "simulation-replays"] {
        let sweep =
            run_seeds(&read_campaign(name, &[]), 0..50, &RunOptions::default(), |_| {}).unwrap();
        assert_eq!(sweep.verdict, Verdict::Pass, "{sweep}");
        assert!(sweep.failover_count > 300 && sweep.operations.provisional_lost > 0, "{sweep}");
    }
}

/// The shard releases sessions while the clients still take their last LSN as recent.
#[test]
fn sessions_that_replace_refused_ones_are_served_after_clock_jumps() {
    let mut campaign = read_campaign("simulation", &[]);
    let profiles = campaign.vary.get_mut(PROFILES_KEY).unwrap();
    profiles.retain(|profile| profile["name"].as_str() == Some("simulation: released sessions"));
    profiles[0]["percent"] = 100.into();
    let sweep = run_seeds(&campaign, 0..12, &RunOptions::default(), |_| {}).unwrap();
    assert_eq!(sweep.verdict, Verdict::Pass, "{sweep}");
}

#[test]
fn shards_are_added_under_faults() {
    let campaign = read_campaign("simulation-growth", &[]);
    let sweep = run_seeds(&campaign, 0..8, &RunOptions::default(), |_| {}).unwrap();
    assert_eq!(sweep.verdict, Verdict::Pass, "{sweep}");
}

#[test]
fn cached_reads_stay_fresh_under_faults() {
    let sweep =
        run_seeds(&read_campaign("simulation-leases", &[]), 0..20, &RunOptions::default(), |_| {})
            .unwrap();
    assert_eq!(sweep.verdict, Verdict::Pass, "{sweep}");
}

/// The margin of a lease covers a clock that is 4% slow, which the campaign has, but not this one.
#[test]
fn clock_beyond_the_assumed_drift_gives_stale_reads() {
    let faults = "faults=[{kind='drop',target='cluster',message_types=['lease-recall'],message_count=1000000,duration_s=20}]";
    let overrides = ["vary={}", faults, "network.slow_clock_percent=40"];
    let sweep = run_seeds(
        &read_campaign("simulation-leases", &overrides),
        0..3,
        &RunOptions::default(),
        |_| {},
    )
    .unwrap();
    assert!(sweep.to_string().contains("stale-cached-read"), "{sweep}");
}

#[test]
fn consumers_and_lock_holders_agree_with_the_model_under_faults() {
    let campaign = read_campaign("simulation-changelog-and-locks", &[]);
    let sweep = run_seeds(&campaign, 0..20, &RunOptions::default(), |_| {}).unwrap();
    assert_eq!(sweep.verdict, Verdict::Pass, "{sweep}");
}

#[test]
fn refusals_reflect_late_decisions() {
    let campaign = read_campaign("simulation-late-decisions", &[]);
    let sweep = run_seeds(&campaign, 0..12, &RunOptions::default(), |_| {}).unwrap();
    assert_eq!(sweep.verdict, Verdict::Pass, "{sweep}");
}

#[test]
fn quotas_hold_under_faults() {
    let campaign = read_campaign("simulation-quotas", &[]);
    let sweep = run_seeds(&campaign, 0..12, &RunOptions::default(), |_| {}).unwrap();
    assert_eq!(sweep.verdict, Verdict::Pass, "{sweep}");
}

#[test]
fn fenced_nodes_get_nothing_under_faults() {
    let campaign = read_campaign("simulation-fences", &[]);
    let sweep = run_seeds(&campaign, 0..6, &RunOptions::default(), |_| {}).unwrap();
    assert_eq!(sweep.verdict, Verdict::Pass, "{sweep}");
}

#[test]
fn shards_with_witnesses_survive_faults() {
    let campaign = read_campaign("simulation-witnesses", &[]);
    let sweep = run_seeds(&campaign, 0..12, &RunOptions::default(), |_| {}).unwrap();
    assert_eq!(sweep.verdict, Verdict::Pass, "{sweep}");
    assert!(sweep.failover_count > 100, "{sweep}");
}

#[test]
fn full_disks_refuse_growth_and_survive_faults() {
    let campaign = read_campaign("simulation-full-disks", &[]);
    let sweep = run_seeds(&campaign, 0..6, &RunOptions::default(), |_| {}).unwrap();
    assert_eq!(sweep.verdict, Verdict::Pass, "{sweep}");
    assert!(sweep.coverage.reached[&CoverageGroup::Errors]["ENOSPC"] > 1000, "{sweep}");
}

#[test]
fn random_configurations_never_blame_the_service_and_mostly_pass() {
    let options = RunOptions { is_randomized: true, ..RunOptions::default() };
    let sweep = run_seeds(&read_campaign("simulation", &[]), 0..60, &options, |_| {}).unwrap();
    assert!(sweep.verdict <= Verdict::Inconclusive && sweep.failed_seed_count <= 12, "{sweep}");
}

#[test]
fn flush_failure_lasts_until_a_slow_flush_has_failed() {
    let overrides = [
        "vary={}",
        "faults=[{kind='flush-failure',duration_s=0.001,count=3}]",
        "disk.flush_latency_ms={median=30,p99=60}",
        "load.ops_per_s=10",
        // A failover counts once its shard has saved a mutation.
        "load.mix_percent={setattr=100}",
    ];
    let campaign = read_campaign("simulation", &overrides);
    let sweep = run_seeds(&campaign, 0..5, &RunOptions::default(), |_| {}).unwrap();
    assert_eq!(sweep.verdict, Verdict::Pass, "{sweep}");
    assert_eq!((sweep.failover_count, sweep.spurious_election_count), (15, 0), "{sweep}");
}

fn list_replicas() -> [ReplicaId; 3] {
    [0, 1, 2].map(|index| ReplicaId { shard: ShardId(0), index: ReplicaIndex(index) })
}

fn start_cluster() -> Cluster<()> {
    let campaign =
        Campaign::parse_text("", "cluster.shards = 1\nnamespace.files = 0", &[]).unwrap();
    let dataset = Dataset::new(&campaign.namespace, 1, 0);
    let mut cluster = Cluster::new(&campaign, dataset.into(), None).unwrap();
    assert!(cluster.wait_until_idle());
    cluster
}

#[test]
fn shard_is_not_idle_while_a_follower_is_flushing() {
    let cluster = start_cluster();
    let mut statuses = list_replicas().map(|replica| cluster.get_status(replica, false));
    assert!(is_shard_idle(statuses.iter().cloned()));
    statuses[2].as_mut().unwrap().log.flushed.0 -= 1;
    assert!(!is_shard_idle(statuses.into_iter()));
}

#[test]
fn stopped_client_does_not_replay_a_timed_out_mutation() {
    let read_final_root_mode = |is_stopped| {
        let (mut cluster, client) = (start_cluster(), ClientId(2));
        let apply_and_run = |cluster: &mut Cluster<()>, actions: &[Action], duration_s| {
            actions.iter().for_each(|action| cluster.apply_action(ActionId(1), 1, action.clone()));
            let deadline = cluster.now() + Duration::from_secs(duration_s);
            while cluster.run_until(deadline).is_some() {}
        };
        let operation_timeout = Duration::from_millis(500);
        let core_index =
            cluster.add_client_core(Config { operation_timeout, ..Config::new(1, 3, ClientId(1)) });
        cluster.call_client_core(core_index, |now, core| {
            let changes = AttributeChanges { mode: Some(0o700), ..Default::default() };
            let operation = Operation::Setattr { inode: InodeId::ROOT, changes };
            let call = Call { caller: Default::default(), time: FileTime(0), operation };
            core.open_session(client, Default::default());
            core.submit(now, client, call, Durability::Async, ());
        });
        let stalls = list_replicas().map(|id| Action::Drive(id, DriveFault::StallFlushes));
        apply_and_run(&mut cluster, &stalls, 1);
        let (replicas, strategy) = (list_replicas().into(), Some(Strategy::LoseAll));
        apply_and_run(
            &mut cluster,
            &[Action::PowerOff { replicas, trigger: Trigger::Now, strategy, seed: 0 }],
            0,
        );
        if is_stopped {
            cluster.stop_clients();
        }
        apply_and_run(&mut cluster, &list_replicas().map(Action::build_restart), 3);
        let scan = AdminRequest::Scan { after: None, limit: 1 };
        match cluster.call_admin(ReplicaId::default(), scan) {
            Some(AdminReply::Records { ref records, .. })
                if let [NamespaceRecord::Inode(root)] = &records[..] =>
            {
                root.attributes.mode
            }
            reply => panic!("expected the root's inode, found {reply:?}"),
        }
    };
    assert_eq!([false, true].map(read_final_root_mode), [0o700, 0o777]);
}

/// Seven shards on seven machines, so that an old machine and a late one do not share every shard.
fn run_site_outages(name: &str, overrides: &[&str], seeds: std::ops::Range<u64>) -> Verdict {
    let small_size = [
        "cluster.shards=7",
        "placement={machines=7,domains=7}",
        "namespace.files=1000",
        "store.preset='tiny'",
        "load.clients=16",
        "load.watching_clients=1",
        "load.ops_per_s=300",
        "faults.0.at_s=0.5",
    ];
    let campaign = read_campaign(name, &[&small_size, overrides].concat());
    let sweep = run_seeds(&campaign, seeds, &RunOptions::default(), |_| {}).unwrap();
    println!("{name} with {overrides:?}: {sweep}");
    sweep.verdict
}

#[test]
fn site_outages_pass_only_with_witnesses() {
    for (name, verdict_without_witnesses) in
        [("site-outage", Verdict::Violation), ("site-outage-old-disks", Verdict::Inconclusive)]
    {
        assert_eq!(run_site_outages(name, &[], 0..3), Verdict::Pass);
        let overrides = ["placement.witnesses=0", "schedule.recovery_timeout_s=10"];
        assert_eq!(run_site_outages(name, &overrides, 0..1), verdict_without_witnesses);
    }
}
