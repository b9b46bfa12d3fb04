//! Fault scripts, which run through the `fault` command.

use std::time::{Duration, Instant};

use flushline_client::ShardId;
use flushline_random::Random;

use crate::common::TestCluster;
use crate::record::{Outage, OutageKind};

/// A step is `ACTION TARGET` or a delay. `leader`, `second` and `third` name the replicas as of the
/// script's start. Each delay other than `sleep` is recorded as an [`Outage`].
pub const SCRIPTS: [&str; 20] = [
    "power-off leader; sleep; power-on leader",
    "power-off leader; power-off second; no-quorum; power-on all",
    "power-off second; power-off third; no-quorum; power-off leader; power-on all",
    "power-off all; no-quorum; power-on all",
    "stall-flush all; no-flush; power-off --strategy lose-all all; power-on all",
    "stall-flush all; no-flush; power-off all; power-on all",
    "stall-flush second; stall-flush third; no-flush; power-off all; power-on all",
    "stall-flush all; no-flush; kill all; power-on all; sleep; power-off all; power-on all",
    "stall-flush all; no-flush; freeze all; frozen; power-off --strategy lose-all all; power-on all",
    "freeze all; frozen; thaw all",
    "freeze all; frozen; power-off all; power-on all",
    "freeze --at transaction.* leader; sleep; power-off leader; power-on leader",
    "kill leader; sleep; power-on leader",
    "pause leader; sleep; resume leader",
    "partition leader; sleep; partition second; no-quorum; restore-network all",
    "partition all; sleep; restore-network all",
    "partition --one-way leader; sleep; restore-network all",
    "degrade-network --loss-percent 10 --duplicate-percent 30 --max-delay-ms 30 all; sleep; restore-network all",
    // `third` lags, so that `second` has the only copy of the latest saved operations.
    "partition third; sleep; power-off leader; power-on --empty-disk leader; restore-network all",
    // By the restart rule, the other two must wait for `second`.
    "save-disk leader; partition third; sleep; power-off all; power-on --old-disk leader; power-on third; \
     restore-network all; no-quorum; power-on second",
];

pub fn run_script(
    cluster: &TestCluster,
    shard: usize,
    script: &str,
    random: &mut Random,
) -> Vec<Outage> {
    let leader = cluster.wait_until_healthy(shard);
    let mut outages = Vec::<Outage>::new();
    for step in script.split("; ") {
        if let Some((action, target)) = step.rsplit_once(' ') {
            let offset = ["leader", "second", "third"].iter().position(|name| *name == target);
            let replica =
                offset.map_or(target.into(), |offset| ((leader + offset) % 3).to_string());
            let mut arguments = format!("fault {action} --shard {shard} --replica {replica}");
            if action.starts_with("power-off") {
                arguments += &format!(" --seed {}", random.sample_below(1 << 32));
            }
            cluster.run(&arguments);
            continue;
        }
        let start = Instant::now();
        std::thread::sleep(Duration::from_millis(random.sample_between(300, 1000)));
        let kind = match step {
            "frozen" => OutageKind::Frozen,
            "no-quorum" => OutageKind::NoQuorum,
            "no-flush" => OutageKind::NoFlush,
            "sleep" => continue,
            _ => panic!("unknown step {step:?}"),
        };
        let end = Instant::now();
        // No script ends a fault before its last outage.
        outages.iter_mut().for_each(|outage| outage.end = end);
        outages.push(Outage { kind, shard: ShardId(shard as u16), start, end });
    }
    cluster.wait_until_healthy(shard);
    outages
}
