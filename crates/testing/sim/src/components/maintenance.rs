//! Comparisons, backups and verifications in a cluster where no fault excuses their failure.
//! The rules are those of `docs/spec/integrity.md`, and of "Taking a backup" in `docs/spec/backup.md`.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use flushline_campaign::{BackupOutcome, Campaign, ClusterEvent, Driver, Observation};
use flushline_protocol::{IntegrityStatus, ReplicaId};
use flushline_random::Random;
use flushline_workload::LoadRequest;

use crate::driver::{Simulation, run_script};

const COMPARISON_INTERVAL: Duration = Duration::from_millis(250);
/// Each replica must confirm a range in at least half of this many intervals.
const MEASURED_INTERVAL_COUNT: u32 = 8;
/// Several times the duration of one comparison of a whole shard.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub fn simulate_maintenance(mut random: Random) -> Result<()> {
    let shard_count = random.sample_between(1, 2);
    let text = format!(
        "cluster = {{ shards = {shard_count}, replicas = {} }}
        namespace.files = {}
        store.preset = 'tiny'
        load.mix_percent = {{ setattr = 90, rename = 10 }}
        phases = [{{ duration_s = 2, ops_per_s = 500 }}, {{ duration_s = 600, ops_per_s = 50 }}]",
        random.sample_choice(&[3, 5]),
        200 * shard_count,
    );
    let campaign =
        Campaign::parse_text("maintenance", &text, &[])?.resolve(random.sample_below(1 << 32))?;
    // The checker's verdict is ignored, because it reports the injected record.
    run_script(&campaign, None, |simulation| {
        let damaged = random.sample_choice(&simulation.cluster.list_replicas());
        simulation.cluster.inject_wrong_record(damaged)?;
        ensure!(simulation.cluster.wait_until_idle(), "the cluster does not start");
        simulation.spawn_load()?;
        simulation.call_load(LoadRequest::Start)?;
        check_comparison_rate(simulation)?;
        check_repair(simulation, damaged)?;
        check_backup(simulation, 1).context("under load")?;
        simulation.call_load(LoadRequest::Stop)?;
        simulation.call_load(LoadRequest::Finish)?;
        check_backup(simulation, 2).context("without load")?;
        ensure!(simulation.cluster.wait_until_idle(), "the cluster does not become idle");
        check_verifications(simulation, damaged)
    })
    .map(drop)
}

fn advance_time(simulation: &mut Simulation, duration: Duration) -> Result<()> {
    let deadline = simulation.now() + duration;
    while simulation.now() < deadline {
        for event in simulation.wait_for_events(deadline)? {
            if let ClusterEvent::Observation(Observation::Exited { replica, exit }) = event {
                bail!("{replica} exits: {exit}");
            }
        }
    }
    Ok(())
}

fn get_integrity(simulation: &Simulation, replica: ReplicaId) -> IntegrityStatus {
    simulation.get_status(replica).map(|status| status.log.integrity).unwrap_or_default()
}

fn check_comparison_rate(simulation: &mut Simulation) -> Result<()> {
    let replicas = simulation.cluster.list_replicas().into_iter();
    let statuses = Vec::from_iter(replicas.map(|id| (id, get_integrity(simulation, id))));
    let duration = COMPARISON_INTERVAL * MEASURED_INTERVAL_COUNT;
    advance_time(simulation, duration)?;
    for (replica, initial) in statuses {
        let count =
            get_integrity(simulation, replica).compared_range_count - initial.compared_range_count;
        ensure!(
            2 * count >= MEASURED_INTERVAL_COUNT.into(),
            "{replica} compares only {count} ranges in {duration:?} under load"
        );
    }
    Ok(())
}

/// Exactly the replica that a quorum contradicts repairs a range.
fn check_repair(simulation: &mut Simulation, damaged: ReplicaId) -> Result<()> {
    let deadline = simulation.now() + REPAIR_TIMEOUT;
    while get_integrity(simulation, damaged).repaired_count == 0 {
        ensure!(simulation.now() < deadline, "{damaged} does not repair a wrong record");
        advance_time(simulation, POLL_INTERVAL)?;
    }
    for replica in simulation.cluster.list_replicas().into_iter().filter(|&it| it != damaged) {
        let status = get_integrity(simulation, replica);
        ensure!(status.damaged_count + status.repaired_count == 0, "{replica} repairs intact data");
    }
    Ok(())
}

/// The audit of the coordinator ends a backup that exceeds its timeout.
fn check_backup(simulation: &mut Simulation, number: u32) -> Result<()> {
    simulation.start_backup(number, None);
    loop {
        match simulation.poll_backup()? {
            None => advance_time(simulation, POLL_INTERVAL)?,
            Some(BackupOutcome::Restored) => return Ok(()),
            Some(outcome) => bail!("a backup of a healthy cluster ends with {outcome:?}"),
        }
    }
}

fn check_verifications(simulation: &mut Simulation, repaired: ReplicaId) -> Result<()> {
    let found = simulation.cluster.verify_replica(repaired)?;
    for peer in simulation.list_members(repaired.shard).into_iter().filter(|&it| it != repaired) {
        let expected = simulation.cluster.verify_replica(peer)?;
        ensure!(
            found.applied != expected.applied || found == expected,
            "after its repair, {repaired} has other records than {peer}"
        );
    }
    Ok(())
}
