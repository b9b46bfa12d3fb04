//! The campaigns in which a site loses power, at a small size. The simulator checks their time limits.

use std::fs;

use flushline_campaign::Report;

use crate::TestRun;
use crate::common::TestAgents;

const SMALL_SIZE: &str = "--set cluster.shards=2 --set placement.machines=6 --set placement.domains=6 \
    --set namespace.files=1000 --set load.clients=16 --set load.watching_clients=1 \
    --set load.ops_per_s=300 --set faults.0.at_s=0.5 --set require.max_service_delay_s=1000";

fn run_on_agents(name: &str, options: &str) -> Report {
    let text = fs::read_to_string(format!("{}/campaigns/{name}.toml", env!("CARGO_MANIFEST_DIR")));
    let agents = TestAgents::start(6);
    let options =
        format!("{SMALL_SIZE} {options} --inventory {}", agents.inventory_path().display());
    let report = TestRun::start(Some(&text.unwrap()), &options).wait_for_report(0);
    assert_eq!(report.faults[0].targets.len(), 2 * (3 + 2));
    report
}

#[test]
fn shards_serve_and_regain_their_members_without_a_lost_machine() {
    let report = run_on_agents("site-outage", "--set faults.0.lost_machine.rebuild_delay_s=2");
    assert_eq!(report.failover_count, 2);
}

#[test]
fn nothing_is_lost_with_old_disks_and_a_late_machine() {
    run_on_agents("site-outage-old-disks", "--set faults.0.late_machine_s=2");
}

#[test]
fn lost_machine_needs_an_inventory() {
    let campaign =
        "faults = [{ kind = 'power-loss', target = 'cluster', lost_machine.rebuild_delay_s = 1 }]";
    let message = TestRun::start(Some(campaign), "").wait_for_exit(2);
    assert!(message.contains("lost_machine requires --inventory"), "{message}");
}
