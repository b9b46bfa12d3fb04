//! Random valid campaigns. They test the harness: no configuration may make it blame a correct service.
//!
//! The ranges reach far beyond sensible values, but keep each run near a second of CPU time.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use flushline_campaign::{
    Campaign, CampaignError, FaultConfig, LatencyConfig, PROFILES_KEY, StoreGeometry, Target,
};
use flushline_dataset::{DirectorySizeClass, Spread};
use flushline_random::{Random, derive_seed};
use flushline_workload::{
    FsyncBurst, GroupConfig, HotDirectories, HotSets, Job, MixOperation, RenamePattern,
};
use strum::IntoEnumIterator;

const SEED_LABEL: u64 = u64::from_le_bytes(*b"campaign");
const TARGETS: [Target; 7] = {
    use Target::*;
    [Leader, Follower, Quorum, Shard, Transaction, Cluster, Domain]
};

/// Resolves `template`, and replaces most of its values with random ones. Its kinds of faults stay.
pub fn generate_campaign(template: &Campaign, seed: u64) -> Result<Campaign, CampaignError> {
    let mut template = template.clone();
    template.vary.remove(PROFILES_KEY);
    let mut generator = CampaignGenerator {
        campaign: template.resolve(seed)?,
        sampler: Sampler(Random::new(derive_seed(seed, SEED_LABEL))),
    };
    let faults = std::mem::take(&mut generator.campaign.faults);
    generator.campaign.require = Default::default();
    generator.vary_hardware();
    generator.vary_storage();
    generator.vary_load();
    generator.vary_faults(faults);
    generator.try_change(0.5, |Campaign { placement, .. }, sampler| {
        placement.witnesses = Some(sampler.0.sample_choice(&[1, 2, 2]));
    });
    Ok(generator.campaign)
}

struct CampaignGenerator {
    /// Always valid.
    campaign: Campaign,
    sampler: Sampler,
}

impl CampaignGenerator {
    /// Applies `change` with `probability`, unless it makes the campaign invalid.
    fn try_change(
        &mut self,
        probability: f64,
        change: impl FnOnce(&mut Campaign, &mut Sampler),
    ) -> bool {
        let mut changed = self.campaign.clone();
        change(&mut changed, &mut self.sampler);
        let is_applied = self.sampler.0.sample_bool(probability) && changed.validate().is_ok();
        if is_applied {
            self.campaign = changed;
        }
        is_applied
    }

    fn vary_hardware(&mut self) {
        self.try_change(1.0, |Campaign { cluster, disk, network, .. }, sampler| {
            cluster.shards = sampler.sample_count(1, 8) as u16;
            cluster.replicas = sampler.0.sample_choice(&[1, 3, 3, 5]);
            disk.atomic_write_bytes = sampler.0.sample_choice(&[512, 4096]);
            disk.flush_latency_ms = sampler.sample_latency(10.0, 60.0);
            network.latency_ms = sampler.sample_latency(3.0, 50.0);
            network.client_processes = sampler.sample_count(1, 8) as u32;
            network.dead_links_percent = sampler.sample_percent() / 5.0;
        });
        self.try_change(0.15, |Campaign { network, .. }, sampler| {
            network.packets_per_s = NonZeroU32::new(sampler.sample_count(10_000, 500_000) as u32);
            network.slow_machines_percent = sampler.sample_percent();
            network.link_setup_ms = Some(sampler.sample_latency(30.0, 10.0));
        });
    }

    fn vary_storage(&mut self) {
        self.try_change(1.0, |Campaign { namespace, .. }, sampler| {
            namespace.files = sampler.sample_count(1, 20_000) - 1;
            namespace.depth = sampler.sample_spread(2, 64);
            namespace.name_bytes = Spread { max: 255, ..sampler.sample_spread(1, 255) };
            let entries = [1, sampler.sample_count(1, 5000)];
            namespace.directory_sizes =
                vec![DirectorySizeClass { entries, percent_of_files: 100.0 }];
        });
        self.try_change(0.8, |Campaign { store, .. }, sampler| {
            store.log_bytes = Some(sampler.sample_count(512, 2048) * 4096);
            store.retained_log_bytes = Some(sampler.sample_count(1, 1 << 20) - 1);
            store.checkpoint_bytes = Some(sampler.sample_count(1 << 10, 1 << 19));
            store.block_bytes = Some(sampler.sample_count(64, 1 << 15) as usize);
            store.table_bytes = Some(sampler.sample_count(1 << 10, 1 << 19) as usize);
            store.cache_bytes = Some(sampler.sample_count(1 << 8, 1 << 24) as usize);
            store.batch_mutations = NonZeroU32::new(sampler.sample_count(1, 1024) as u32);
        });
        self.try_change(0.1, |campaign, _| campaign.store = StoreGeometry::default());
        self.try_change(0.1, |campaign, sampler| {
            let min_bytes = 2 * campaign.build_store_config().log_bytes;
            campaign.disk.capacity_bytes = Some(min_bytes + sampler.sample_count(1, 1024) * 4096);
            campaign.namespace.files = campaign.namespace.files.min(2000);
        });
    }

    fn vary_load(&mut self) {
        self.try_change(1.0, |Campaign { load, .. }, sampler| {
            load.clients = sampler.sample_count(1, 100) as u32;
            load.watching_clients = sampler.0.sample_between(0, load.clients.min(8).into()) as u32;
            load.ops_per_s = sampler.sample_log_uniform(50.0, 2500.0);
            load.zipf_exponent = 2.0 * sampler.0.sample_fraction();
            load.sync_percent = sampler.sample_percent();
            load.cross_shard_percent = sampler.sample_percent();
            load.directory_rename_percent = sampler.sample_percent();
            load.negative_lookup_percent = sampler.sample_percent();
            load.conflict_percent = sampler.sample_percent();
            load.random_call_percent = sampler.sample_percent();
            load.path_percent = sampler.sample_percent() / 4.0;
            load.max_tracked_entries = sampler.sample_count(8, 10_000) as u32;
            load.chain_depth = sampler.sample_count(1, 12) as u32;
            load.mix_percent = sampler.sample_shares::<MixOperation>(100.0);
            let pattern_percent = 0.99 * sampler.sample_percent();
            load.rename_pattern_percent = sampler.sample_shares::<RenamePattern>(pattern_percent);
        });
        self.try_change(0.1, |Campaign { load, .. }, sampler| {
            load.operation_deadline_s = sampler.sample_log_uniform(0.01, 100.0);
        });
        self.try_change(0.2, |Campaign { load, .. }, sampler| {
            let (count, percent) = (sampler.sample_count(1, 50) as u32, sampler.sample_percent());
            load.hot_directories =
                HotSets(vec![HotDirectories { count, percent, shards: vec![0] }]);
        });
        self.try_change(0.2, |Campaign { load, .. }, sampler| {
            let interval_s = sampler.sample_log_uniform(0.05, 2.0);
            let (clients, delay_s) = (load.clients / 2, interval_s * sampler.0.sample_fraction());
            load.fsync_burst = Some(FsyncBurst { clients, interval_s, delay_s, shard: 0 });
        });
        self.try_change(0.2, |Campaign { load, .. }, sampler| {
            let job = sampler.0.sample_choice(&[Job::List, Job::Delete]);
            load.groups.push(GroupConfig {
                clients: load.clients / 2,
                ops_per_s: Some(sampler.sample_log_uniform(1.0, 500.0)),
                mix_percent: Some(sampler.sample_shares(100.0)),
                jobs: Some([(job, sampler.sample_count(1, 16) as u32)].into()),
                ..GroupConfig::default()
            });
        });
        self.try_change(0.2, |Campaign { load, .. }, sampler| {
            load.striped_directory_percent = sampler.sample_percent();
            load.striped_mkdir_percent = sampler.sample_percent();
        });
    }

    fn vary_faults(&mut self, mut faults: Vec<FaultConfig>) {
        self.try_change(1.0, |Campaign { schedule, .. }, sampler| {
            schedule.max_faulted_shards = sampler.sample_count(1, 8) as u16;
            schedule.min_healthy_s = sampler.sample_percent() / 500.0;
            schedule.power_off_s = sampler.sample_log_uniform(0.001, 1.0);
            schedule.max_attempts = sampler.sample_count(1, 3) as u32;
            schedule.restore_leaders = sampler.0.sample_bool(0.2);
        });
        self.sampler.0.shuffle(&mut faults);
        faults.truncate(self.sampler.sample_count(3, 12) as usize);
        self.campaign.schedule.sampled_faults = Some(faults.len() as u32);
        for fault in faults {
            let fault = FaultConfig { count: None, ..fault };
            let is_varied = self.try_change(0.5, |campaign, sampler| {
                let target = sampler.0.sample_choice(&TARGETS);
                let duration_s = Some(sampler.sample_log_uniform(0.001, 3.0));
                campaign.faults.push(FaultConfig { target, duration_s, ..fault.clone() });
            });
            if !is_varied {
                self.try_change(1.0, |campaign, _| campaign.faults.push(fault));
            }
        }
    }
}

struct Sampler(Random);

impl Sampler {
    fn sample_log_uniform(&mut self, min: f64, max: f64) -> f64 {
        min * (max / min).powf(self.0.sample_fraction())
    }

    /// Log-uniform in `min..=max`.
    fn sample_count(&mut self, min: u64, max: u64) -> u64 {
        self.sample_log_uniform(min as f64, (max + 1) as f64) as u64
    }

    /// Often returns exactly 0 or 100.
    fn sample_percent(&mut self) -> f64 {
        (140.0 * self.0.sample_fraction() - 30.0).clamp(0.0, 100.0)
    }

    fn sample_latency(&mut self, max_median_ms: f64, max_p99_ratio: f64) -> LatencyConfig {
        let median = self.sample_log_uniform(0.01, max_median_ms);
        LatencyConfig { median, p99: median * self.sample_log_uniform(1.0, max_p99_ratio) }
    }

    fn sample_spread(&mut self, min: u64, max: u64) -> Spread {
        let mut values = [(); 3].map(|()| self.sample_count(min, max) as u32);
        values.sort_unstable();
        let [min, median, max] = values;
        Spread { min, median, max }
    }

    /// Divides `total` among a random, non-empty subset of the variants of `T`.
    fn sample_shares<T: IntoEnumIterator + Ord>(&mut self, total: f64) -> BTreeMap<T, f64> {
        let mut weights: Vec<_> =
            T::iter().map(|variant| (variant, self.sample_log_uniform(1.0, 30.0))).collect();
        self.0.shuffle(&mut weights);
        weights.truncate(1 + self.0.sample_index(weights.len()));
        let sum: f64 = weights.iter().map(|(_, weight)| weight).sum();
        weights.into_iter().map(|(variant, weight)| (variant, total * (weight / sum))).collect()
    }
}
