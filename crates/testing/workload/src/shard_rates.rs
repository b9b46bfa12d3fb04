//! Predicts how a load divides among the shards, so that a run can place the busiest ones.

use crate::LoadConfig;

/// The weights of later Zipf ranks differ little between the shards.
const EXACT_RANKS_PER_SHARD: u64 = 64;

impl LoadConfig {
    /// Returns the arrivals per second at each shard, without the changes that phases make.
    pub fn estimate_shard_rates(&self, shard_count: u16, leaves_per_shard: u64) -> Vec<f64> {
        let mut rates = vec![0.0; shard_count.into()];
        let groups = self.groups.iter().map(|group| self.apply_group(group));
        for config in groups.chain([self.exclude_groups()]) {
            let mut zipf_rate = config.ops_per_s;
            for hot in &config.hot_directories.0 {
                let rate = config.ops_per_s * hot.percent / 100.0;
                let all_shards = Vec::from_iter(0..shard_count);
                let shards = if hot.shards.is_empty() { &all_shards } else { &hot.shards };
                let shards = &shards[..shards.len().min(hot.count as usize)];
                shards
                    .iter()
                    .for_each(|&shard| rates[usize::from(shard)] += rate / shards.len() as f64);
                zipf_rate -= rate;
            }
            let weights =
                compute_zipf_weights(config.zipf_exponent, shard_count.into(), leaves_per_shard);
            let total_weight: f64 = weights.iter().sum();
            rates
                .iter_mut()
                .zip(weights)
                .for_each(|(rate, weight)| *rate += zipf_rate * weight / total_weight);
        }
        rates
    }
}

/// Consecutive ranks are on consecutive shards.
fn compute_zipf_weights(exponent: f64, shard_count: u64, leaves_per_shard: u64) -> Vec<f64> {
    let compute_weight = |shard: u64| {
        let (mut weight, mut index) = (0.0, 0);
        while index < leaves_per_shard.max(1) {
            let step = (1 + index / EXACT_RANKS_PER_SHARD).min(leaves_per_shard.max(1) - index);
            weight += step as f64
                * (((index + step / 2) * shard_count + shard + 1) as f64).powf(-exponent);
            index += step;
        }
        weight
    };
    (0..shard_count).map(compute_weight).collect()
}

#[test]
fn rates_follow_the_zipf_ranks_and_the_hot_directories() {
    use crate::{HotDirectories, HotSets};
    let hot = HotDirectories { count: 1, percent: 25.0, shards: vec![5, 6] };
    let config = LoadConfig { hot_directories: HotSets(vec![hot]), ..LoadConfig::default() };
    let mut expected = [0.0; 8];
    (0..80_000).for_each(|rank| expected[rank % 8] += ((rank + 1) as f64).powf(-0.99));
    let total: f64 = expected.iter().sum();
    for (shard, rate) in config.estimate_shard_rates(8, 10_000).into_iter().enumerate() {
        let expected_rate = 750.0 * expected[shard] / total + if shard == 5 { 250.0 } else { 0.0 };
        assert!((rate - expected_rate).abs() < 0.5, "shard {shard}: {rate} for {expected_rate}");
    }
}
