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
         load = { clients = 8, leases = 'never', ops_per_s = 200, mix_percent = { lookup = 80, create = 20 } }
         schedule.power_off_s = 3
         require.max_latency_ms.max = 1000
         faults = [{ kind = 'power-loss', target = 'follower', excuses_timeouts = false, count = 6 }]",
    );
}

/// A relayed call takes four hops of 10 ms, and a direct one two.
#[test]
fn busy_clients_bypass_their_relays_up_to_the_limit_of_the_leader() {
    let run_with_limit = |max_direct_links: u16, max_latency_ms: &str| {
        let text = format!(
            "cluster.shards = 1
             cluster.replicas = 3
             namespace.files = 2000
             load = {{ clients = 8, ops_per_s = 800, mix_percent = {{ lookup = 100 }} }}
             phases = [{{ duration_s = 8 }}]
             require.max_latency_ms = {max_latency_ms}
             [network]
             latency_ms = {{ median = 10, p99 = 10 }}
             client_processes = 4
             max_direct_shards = 0
             max_direct_links = {max_direct_links}"
        );
        let campaign = Campaign::parse_text("", &text, &[]).unwrap();
        run_seeds(&campaign, 0..1, &RunOptions::default(), |_| {}).unwrap().verdict
    };
    let verdicts = [0, 1, 3].map(|limit| run_with_limit(limit, "{ p50 = 55 }"));
    assert_eq!(verdicts, [Verdict::Inconclusive, Verdict::Inconclusive, Verdict::Pass]);
}

#[test]
fn direct_links_survive_failovers_dead_links_and_their_expiry() {
    assert_seeds_pass(
        "cluster.shards = 4
         network = { max_direct_shards = 1, max_direct_links = 3, client_processes = 3, dead_links_percent = 10 }
         load = { clients = 12, watching_clients = 3, ops_per_s = 1200, zipf_exponent = 1.5 }
         phases = [{ duration_s = 6 }, { duration_s = 35, ops_per_s = 20 }, { duration_s = 2 }]
         faults = [{ kind = 'power-loss', target = 'leader', shards = [0], at_s = 3 }]",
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
