//! Jitter starts no election, and failed relays and transports are replaced.

use flushline_campaign::{Campaign, Verdict};
use flushline_sim::{RunOptions, run_seeds};

fn assert_seeds_pass(text: &str) {
    let text = format!("namespace.files = 2000\nrequire.max_timeouts = 0\n{text}");
    let campaign = Campaign::parse_text("", &text, &[]).unwrap();
    let sweep = run_seeds(&campaign, 0..4, &RunOptions::default(), |_| {}).unwrap();
    assert_eq!((sweep.verdict, sweep.spurious_election_count), (Verdict::Pass, 0), "{sweep}");
}

#[test]
fn jitter_starts_no_election() {
    assert_seeds_pass(
        "cluster.shards = 6
         load.ops_per_s = 100
         [[faults]]
         kind = 'degrade-network'
         target = 'servers'
         servers_percent = 50
         max_delay_ms = 40
         excuses_timeouts = false
         at_s = 2
         duration_s = 10",
    );
}

#[test]
fn requests_use_tcp_if_all_datagrams_or_only_large_ones_are_lost() {
    for max_bytes in [0, 300] {
        assert_seeds_pass(&format!(
            "cluster.shards = 1
             network.max_datagram_bytes = {max_bytes}
             load = {{ clients = 4, ops_per_s = 60, operation_deadline_s = 10 }}
             phases = [{{ duration_s = 15 }}]"
        ));
    }
}

#[test]
fn clients_replace_a_dead_relay_within_one_second() {
    assert_seeds_pass(
        "cluster.shards = 4
         network = { max_direct_shards = 1, client_processes = 4 }
         load = { clients = 8, ops_per_s = 200, mix_percent = { lookup = 80, create = 20 } }
         schedule.power_off_s = 3
         require.max_latency_ms.max = 1000
         faults = [{ kind = 'power-loss', target = 'follower', excuses_timeouts = false, count = 6 }]",
    );
}

#[test]
fn a_busy_leader_whose_replies_are_lost_hands_over() {
    let text = "cluster.shards = 1
        load = { clients = 16, ops_per_s = 200, operation_deadline_s = 5 }
        require.max_timeouts = 0
        [[faults]]
        kind = 'drop'
        message_types = ['reply']
        message_count = 1_000_000
        excuses_timeouts = false
        at_s = 1
        duration_s = 7";
    let campaign = Campaign::parse_text("", text, &[]).unwrap();
    let sweep = run_seeds(&campaign, 0..8, &RunOptions::default(), |_| {}).unwrap();
    assert_eq!(sweep.verdict, Verdict::Pass, "{sweep}");
}
