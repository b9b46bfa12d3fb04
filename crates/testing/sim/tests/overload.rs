//! Flow control on simulated machines that spend CPU time.

use flushline_campaign::{Campaign, Verdict};
use flushline_sim::{RunOptions, run_seed};
use rayon::prelude::*;

/// The shard serves about 6,000 operations per second.
const SLOW_SHARD: &str = "
    cluster.shards = 1
    cpu.slowdown = 20.5
    network.client_processes = 20
    namespace.files = 1000
    load.clients = 20
";

#[track_caller]
fn assert_campaign_passes(text: &str) {
    assert_seed_passes(text, 1);
}

#[track_caller]
fn assert_seed_passes(text: &str, seed: u64) {
    let campaign = Campaign::parse_text("test.toml", text, &[]).unwrap();
    let report = run_seed(&campaign, seed, &RunOptions::default()).unwrap();
    assert_eq!(report.verdict, Verdict::Pass, "{text}\n{report}");
}

#[test]
fn a_shard_at_five_times_its_capacity_serves_its_peak_and_recovers() {
    assert_campaign_passes(&format!(
        "{SLOW_SHARD}
        load.ops_per_s = 400
        phases = [
            {{ duration_s = 3 }},
            {{ duration_s = 3, ops_per_s = 5600 }},
            {{ duration_s = 10, ops_per_s = 35_000 }},
            {{ duration_s = 7 }},
        ]
        [require]
        overload_factor = 5
        overload_throughput_percent = 90
        refused_operations = 1
        max_overload_recovery_s = 5
        max_spurious_elections = 0"
    ));
}

#[test]
fn nothing_is_refused_below_capacity_after_an_outage() {
    assert_campaign_passes(&format!(
        "{SLOW_SHARD}
        load.ops_per_s = 3600
        load.connections = 'isolated'
        phases = [{{ duration_s = 25 }}]
        faults = [{{ kind = 'power-loss', target = 'shard', duration_s = 5, at_s = 2 }}]
        require.max_refused_operations = 0"
    ));
}

/// About 7,000 reads wait for the new leader, whose initial credits allow a backlog of 256.
#[test]
fn delayed_reads_of_all_stripes_do_not_wait_for_credits() {
    assert_campaign_passes(
        "cluster.shards = 2
        cpu.slowdown = 6
        disk.flush_latency_ms = { median = 1, p99 = 8 }
        network.client_processes = 8
        namespace.files = 1000
        phases = [{ duration_s = 9 }]
        faults = [{ kind = 'power-loss', target = 'shard', shards = [0], at_s = 1, duration_s = 4 }]
        require.max_stripe_wait_ms.max = 550
        [load]
        clients = 200
        ops_per_s = 4000
        striped_directory_percent = 100
        mix_percent = { create = 50, rename = 5, getattr = 45 }",
    );
}

/// About 200 setattrs of the directory's times wait for one stripe. In turn they would take seconds.
#[test]
fn delayed_time_changes_of_a_striped_directory_run_concurrently() {
    assert_campaign_passes(
        "cluster.shards = 6
        disk.flush_latency_ms = { median = 1, p99 = 8 }
        namespace.files = 1000
        phases = [{ duration_s = 8 }]
        faults = [{ kind = 'power-loss', target = 'shard', shards = [3], at_s = 1, duration_s = 4 }]
        require.max_stripe_wait_ms.max = 500
        [load]
        clients = 200
        ops_per_s = 1000
        striped_directory_percent = 100
        striped_change_percent = 25
        mix_percent = { create = 50, rename = 10, getattr = 20, setattr = 20 }",
    );
}

#[test]
fn a_burst_of_cross_shard_renames_causes_no_timeout() {
    let text = "cluster.shards = 4
        cpu.slowdown = 7.2
        network.client_processes = 4
        namespace.files = 250_000
        phases = [{ duration_s = 2 }, { duration_s = 4, ops_per_s = 34_000 }, { duration_s = 18 }]
        [load]
        clients = 200
        ops_per_s = 9000
        cross_shard_percent = 90
        conflict_percent = 0.3
        [load.mix_percent]
        rename = 33
        lookup = 22
        getattr = 22
        readdir = 3
        create = 10
        setattr = 4
        unlink = 4
        mkdir = 1
        fsync = 1
        [require]
        offered_load_percent = 87.5
        max_overload_recovery_s = 15";
    (1..=4).into_par_iter().for_each(|seed| assert_seed_passes(text, seed));
}

/// VERDICT-72. The outages are twice as long as the deadline.
#[test]
fn operations_that_end_inside_an_outage_have_no_net_latency_and_are_not_healthy() {
    let text = "
        namespace.files = 1000
        load = { ops_per_s = 500, operation_deadline_s = 4, mix_percent = { create = 70, fsync = 30 } }
        faults = [{ kind = 'power-loss', target = 'cluster', duration_s = 8, count = 3 }]";
    let campaign = Campaign::parse_text("test.toml", text, &[]).unwrap();
    let report = run_seed(&campaign, 1, &RunOptions::default()).unwrap();
    assert!(report.operations.timed_out > 0 && report.latency_ms.max >= 4000.0, "{report}");
    assert!(report.net_latency_ms.max < 2000.0, "{report}");
    assert!(report.healthy_latency_ms.percentiles.max < 2000.0, "{report}");
}
