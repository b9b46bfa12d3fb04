//! Campaigns on processes whose load uses leases, locks, quotas, consumers and backups at once.

use flushline_campaign::{CoverageGroup, Report};
use flushline_protocol::OperationKind;

use crate::TestRun;
use crate::common::run_command;
use crate::machines::ExternalRun;

const FEATURES: &str = r#"
cluster.shards = 2
store = { preset = "tiny", log_bytes = 4194304, retained_log_bytes = 2097152 }
namespace.files = 400
backups = { count = 2, interval_s = 0.5 }
[load]
clients = 8
nodes = 4
ops_per_s = 200
leases = "always"
watching_clients = 2
popular_read_percent = 30
path_percent = 10
jobs = { quota = 3, consume = 1, lock = 2 }
"#;
/// Fills a shard within seconds. Busy cores may refuse a part of that load.
const FULL_DISKS: &str = "--set store={preset='tiny'} --set disk.capacity_bytes=4194304 \
    --set load.xattr_bytes=16000 --set load.zipf_exponent=0 --set load.ops_per_s=150 \
    --set load.mix_percent={setxattr=90,create=10} --set require.offered_load_percent=50";

fn build_campaign(keys: &str) -> String {
    format!("{keys}\n{FEATURES}")
}

fn has_error(report: &Report, name: &str) -> bool {
    report.coverage.reached[&CoverageGroup::Errors].contains_key(name)
}

#[track_caller]
fn assert_features_were_used(report: &Report) {
    let operations = &report.measurements.operations;
    for kind in [OperationKind::LockFile, OperationKind::ReadChangelog, OperationKind::SetQuota] {
        assert!(operations.by_kind.contains_key(&kind), "no {kind}\n{report}");
    }
    assert!(operations.cached > 0 && report.measurements.backups.verified >= 2, "{report}");
}

#[test]
fn features_pass_with_witnesses_fences_growth_and_a_replacement() {
    let keys = r#"
        placement.machines = 5
        schedule = { min_healthy_s = 0.2, power_off_s = 0.2 }
        faults = [
          { kind = "add-shards", added_shards = 1, at_s = 1 },
          { kind = "node-fence", target = "cluster", max_node = 3, at_s = 1.5 },
          { kind = "power-loss", target = "leader", replaces_member = true },
          { kind = "power-loss", target = "cluster", runs_last = true },
        ]"#;
    let mut run = TestRun::start(Some(&build_campaign(keys)), "");
    assert_features_were_used(&run.wait_for_report(0));
    run_command(&mut run.build_command("check"), 0);
    run_command(&mut run.build_command("explore --states 8"), 0);
}

#[test]
fn features_pass_on_full_disks_with_power_losses() {
    let keys = r#"
        phases = [{ duration_s = 8 }]
        faults = [{ kind = "power-loss", target = "shard", duration_s = 0.2, at_s = 2, every_s = 2, count = 3 }]"#;
    let report = TestRun::start(Some(&build_campaign(keys)), FULL_DISKS).wait_for_report(0);
    assert!(has_error(&report, "ENOSPC"), "{report}");
}

#[test]
fn features_pass_with_external_faults() {
    let keys = "schedule = { external_faults = true, min_healthy_s = 5 }";
    let mut external = ExternalRun::start_campaign(&build_campaign(keys), "");
    for indexes in [&[0][..], &[0, 1, 2]] {
        external.restart_agents(indexes, |_| ());
        external.wait_for_progress();
    }
    let report = external.finish(0);
    assert_features_were_used(&report);
    assert!(has_error(&report, "EDQUOT"), "{report}");
}
