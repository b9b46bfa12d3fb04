//! Parsing, overrides, variation and error messages of campaign files.

use std::collections::BTreeSet;
use std::path::Path;

use flushline_campaign::{
    Action, Campaign, CampaignError, FaultCommand, FaultScope, Override, Target,
};

const NIGHTLY: &str = include_str!("../../../../campaigns/nightly.toml");

fn parse_campaign(text: &str, overrides: &[&str]) -> Result<Campaign, CampaignError> {
    let overrides: Vec<Override> = overrides.iter().map(|text| text.parse().unwrap()).collect();
    Campaign::parse_text("test.toml", text, &overrides)
}

#[track_caller]
fn assert_rejected(text: &str, overrides: &[&str], expected_start: &str, expected_part: &str) {
    let message = parse_campaign(text, overrides).unwrap_err().to_string();
    assert!(message.starts_with(expected_start) && message.contains(expected_part), "{message}");
}

#[test]
fn shipped_campaigns_resolve_and_survive_a_round_trip() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../campaigns");
    for entry in directory.read_dir().unwrap() {
        let campaign = Campaign::read_file(&entry.unwrap().path(), &[]).unwrap();
        for seed in [0, 1, u64::MAX] {
            let resolved = campaign.resolve(seed).unwrap();
            assert_eq!(parse_campaign(&resolved.to_toml(), &[]).unwrap(), resolved);
        }
    }
}

#[test]
fn byte_order_mark_and_line_endings_change_nothing() {
    let text = format!("\u{feff}{}", NIGHTLY.replace('\n', "\r\n\r\n"));
    assert_eq!(parse_campaign(&text, &[]).unwrap(), parse_campaign(NIGHTLY, &[]).unwrap());
}

#[test]
fn errors_name_the_line_the_key_and_the_accepted_values() {
    for (text, expected_start, expected_part) in [
        ("\n[cluster\n", "test.toml:2:", "expected `]`"),
        ("[cluster]\n\nshard = 2", "test.toml:3: cluster.shard:", "`shards` or `replicas`"),
        ("[cluster]\r\nreplicas = 2", "test.toml:2: cluster.replicas:", "[1, 3, 5]"),
        ("[cluster]\nshards = -1", "test.toml:2: cluster.shards:", "an integer from 0"),
        ("\n\n[clusters]", "test.toml:3: clusters:", "`cluster`"),
        ("[disk]\nflush_latency_ms = { median = 2, p99 = 1 }", "test.toml:2: disk.", "2 to"),
        ("[store]\nlog_bytes = 3000000", "test.toml:2: store.log_bytes:", "multiple of 4096"),
        ("[schedule]\npower_off_s = nan", "test.toml:2: schedule.power_off_s:", "0 to"),
        ("[load]\nmix_percent = { create = 90 }", "test.toml:2: load.mix_percent:", "100"),
        ("[vary]\n\n'cluster.replicas' = [3, 4]", "test.toml:3: vary.cluster.", "found 4"),
        ("[vary]\n'cluster.shards' = []", "test.toml:2: vary.cluster.shards:", "one value"),
    ] {
        assert_rejected(text, &[], expected_start, expected_part);
    }
}

#[test]
fn fault_errors_point_at_their_own_entry() {
    for (entry, expected_start, expected_part) in [
        ("kind = 'fire'", "test.toml:4: faults.1.kind:", "`kill`, `pause`"),
        ("count = 1", "test.toml:3: faults.1:", "missing field `kind`"),
        ("kind = 'pause'\nfreeze_s = 1", "test.toml:5: faults.1.freeze_s:", "duration_s"),
        ("kind = 'lossy-network'\npeers = 'x'", "test.toml:5: faults.1.peers:", "one-replica"),
        ("kind = 'lossy-network'\nloss = 1", "test.toml:5: faults.1.loss:", "loss_percent"),
        ("kind = 'kill'\nshards = [3]", "test.toml:5: faults.1.shards:", "0 to 2"),
        ("kind = 'kill'\ntarget = 'servers'", "test.toml:3: faults.1.servers_percent", "servers"),
        ("kind = 'power-loss'\ncrash_point = 'x'", "test.toml:5: faults.1.crash", "grant.saved"),
    ] {
        let text = format!("[[faults]]\nkind = 'kill'\n[[faults]]\n{entry}");
        assert_rejected(&text, &[], expected_start, expected_part);
    }
}

#[test]
fn overrides_reach_tables_and_array_elements() {
    let overrides = ["load.ops_per_s=5_000", "faults.1.target=shard", "faults[0].count = 7"];
    let mut expected = parse_campaign(NIGHTLY, &[]).unwrap();
    expected.load.ops_per_s = 5000.0;
    expected.faults[1].target = Target::Shard;
    expected.faults[0].count = Some(7);
    assert_eq!(parse_campaign(NIGHTLY, &overrides).unwrap(), expected);
}

#[test]
fn override_errors_name_the_argument() {
    assert_rejected(NIGHTLY, &["load.client=1"], "--set load.client:", "`clients`");
    assert_rejected(NIGHTLY, &["faults.9.count=1"], "--set faults.9.count:", "below 7");
    assert_rejected(NIGHTLY, &["seed.value=1"], "--set seed.value:", "a table");
    assert!("seed".parse::<Override>().is_err());
}

#[test]
fn seeds_cover_the_varied_values_unless_overridden() {
    let list_replica_counts = |overrides: &[&str]| {
        let campaign = parse_campaign("vary.'cluster.replicas' = [1, 3, 5]", overrides).unwrap();
        (0..40)
            .map(|seed| campaign.resolve(seed).unwrap().cluster.replicas)
            .collect::<BTreeSet<_>>()
    };
    assert_eq!(list_replica_counts(&[]), [1, 3, 5].into());
    assert_eq!(list_replica_counts(&["cluster.replicas=5"]), [5].into());
}

#[test]
fn campaign_entry_and_command_line_mean_the_same_fault() {
    #[derive(clap::Parser)]
    struct Line {
        #[command(subcommand)]
        command: FaultCommand,
    }
    let scope = FaultScope { cluster: Default::default(), targets: &[Default::default()], seed: 1 };
    for (keys, line) in [
        ("'power-loss', strategy = 'lose-all'", "power-off --strategy lose-all"),
        ("'power-off', pending_writes = 3", "power-loss --pending-writes 3"),
        ("'stall-flush'", "flush-stall"),
        ("'disk-full'", "fill-disk"),
        ("'fail-flush'", "flush-failure"),
        ("'freeze', crash_point = 'log.*'", "freeze --at log.*"),
        ("'clock-jump', jump_s = 2", "clock-jump --jump-s 2"),
        ("'partition'", "partition"),
        ("'partition', peers = 'all', direction = 'outbound'", "partition --clients --one-way"),
        ("'partition', within_shard = true", "partition --peers own-shard"),
        ("'partition', peers = 'own-shard'", "partition --within-shard"),
        ("'lossy-network', affects_clients = false", "lossy-network --peers-only"),
        ("'drop', message_types = ['vote'], message_count = 2", "drop vote --count 2"),
    ] {
        let campaign = parse_campaign(&format!("faults = [{{ kind = {keys} }}]"), &[]).unwrap();
        let parsed =
            <Line as clap::Parser>::try_parse_from(["fault"].into_iter().chain(line.split(' ')));
        let commands =
            [FaultCommand::Start(campaign.faults[0].kind.clone()), parsed.unwrap().command];
        let [expected, actual] = commands.map(|command| {
            let mut actions = command.build_actions(scope, Vec::new());
            if let Action::SetNetworkRules(rules) = &mut actions[0] {
                rules.iter_mut().for_each(|rule| rule.id = 0);
            }
            actions
        });
        assert_eq!(actual, expected, "{line}");
    }
}

#[test]
fn profile_sets_its_keys_together_unless_an_override_conflicts() {
    let text = "
        vary.'cluster.shards' = [3, 4]
        vary.profiles = [{ percent = 25, 'cluster.shards' = 1, 'load.clients' = 2 }]
    ";
    let count_profile_seeds = |overrides: &[&str]| {
        let campaign = parse_campaign(text, overrides).unwrap();
        let resolved = (0..400).map(|seed| campaign.resolve(seed).unwrap());
        resolved
            .filter(|variant| variant.load.clients == 2)
            .inspect(|variant| assert_eq!(variant.cluster.shards, 1))
            .count()
    };
    assert!(count_profile_seeds(&["cluster.replicas=5"]).abs_diff(100) < 30);
    assert_eq!(count_profile_seeds(&["cluster.shards=2"]), 0);
    assert_eq!(count_profile_seeds(&["load.watching_clients=3"]), 0);
    assert_rejected(&text.replace("= 2 ", "= 0 "), &[], "test.toml:3", "load.clients");
    assert_rejected(&text.replace("25", "125"), &[], "test.toml:3", "vary.profiles.0.percent");
}

#[test]
fn load_errors_name_the_group_the_hot_set_or_the_known_names() {
    for (text, expected_part) in [
        ("load.groups = [{ clients = 30 }, { clients = 2 }]", "load.groups.1.clients"),
        ("load.groups = [{ clients = 1, sync_percent = 101 }]", "load.groups.0.sync_percent"),
        ("load.hot_directories = [{ count = 1, percent = 'x' }]", "load.hot_directories.0.percent"),
        (
            "load.hot_directories = [{ count = 1, percent = 60 }, { count = 1, percent = 60 }]",
            "120",
        ),
        ("phases = [{ name = 'day', duration_s = 1 }]\nrequire.load.night = {}", "\"day\""),
    ] {
        assert_rejected(text, &[], "test.toml:", expected_part);
    }
}
