//! Scales the campaign of a run on real processes down to one that simulates in about a second.

use flushline_campaign::{Campaign, FaultConfig};
use flushline_sim::EMBEDDED_CAMPAIGN;

/// A rename involves at most this many shards.
const MAX_SHARD_COUNT: u16 = 4;
const MAX_OCCURRENCE_COUNT: u32 = 3;
const MAX_KILLED_CLIENT_COUNT: u32 = 2;

/// Keeps the replica count, the disk, the operation mix and every kind of fault with its durations.
/// The namespace, the rate, the store and the network are those of the embedded simulation.
pub fn scale_down_campaign(original: &Campaign) -> Campaign {
    let mut scaled =
        Campaign::parse_text("", EMBEDDED_CAMPAIGN, &[]).expect("the embedded campaign is valid");
    let varied_keys =
        ["store.", "network.", "load.clients", "load.conflict_percent", "load.cross_shard_percent"];
    scaled.vary.retain(|key, _| varied_keys.iter().any(|prefix| key.starts_with(prefix)));
    scaled.seed = original.seed;
    scaled.cluster.shards = original.cluster.shards.min(MAX_SHARD_COUNT);
    scaled.cluster.replicas = original.cluster.replicas;
    scaled.disk.atomic_write_bytes = original.disk.atomic_write_bytes;
    scaled.disk.flush_latency_ms = original.disk.flush_latency_ms;
    scaled.load.mix_percent.clone_from(&original.load.mix_percent);
    scaled.load.sync_percent = original.load.sync_percent;
    scaled.load.operation_deadline_s = original.load.operation_deadline_s;
    // A run with external faults lists none, so the embedded ones stand for them.
    if !original.schedule.external_faults {
        let shard_count = scaled.cluster.shards;
        let scale_fault = |fault: &FaultConfig| FaultConfig {
            count: fault.count.map(|count| count.min(MAX_OCCURRENCE_COUNT)),
            shards: fault
                .shards
                .clone()
                .filter(|shards| shards.iter().all(|&shard| shard < shard_count)),
            killed_clients: fault.killed_clients.map(|count| count.min(MAX_KILLED_CLIENT_COUNT)),
            at_s: None,
            every_s: None,
            ..fault.clone()
        };
        scaled.faults = original.faults.iter().map(scale_fault).collect();
        scaled.schedule.power_off_s = original.schedule.power_off_s;
    }
    scaled.schedule.max_faulted_shards = original.schedule.max_faulted_shards;
    scaled.schedule.min_healthy_s = original.schedule.min_healthy_s.min(0.1);
    scaled
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_campaign_scales_down_to_a_valid_one() {
        for entry in
            std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../campaigns")).unwrap()
        {
            let original = Campaign::read_file(&entry.unwrap().path(), &[]).unwrap();
            let scaled = scale_down_campaign(&original).resolve(1).unwrap();
            assert!(scaled.cluster.shards <= MAX_SHARD_COUNT && scaled.namespace.files < 100);
            assert!(scaled.faults.len() >= original.faults.len());
        }
    }
}
