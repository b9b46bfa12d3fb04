//! Distributions. They use `libm`, so that a seed gives the same samples on every platform.

use flushline_random::Random;

/// Returns an exponential sample with mean 1.
pub(crate) fn sample_exponential(random: &mut Random) -> f64 {
    -libm::log(1.0 - random.sample_fraction())
}

/// Returns one of `choices`, with a probability proportional to its weight.
pub(crate) fn sample_weighted<T>(
    random: &mut Random,
    choices: impl Iterator<Item = (T, f64)> + Clone,
) -> T {
    let mut remainder =
        random.sample_fraction() * choices.clone().map(|(_, weight)| weight).sum::<f64>();
    let mut selected = None;
    for (choice, weight) in choices.filter(|&(_, weight)| weight > 0.0) {
        selected = Some(choice);
        remainder -= weight;
        if remainder < 0.0 {
            break;
        }
    }
    selected.expect("choices must contain a positive weight")
}

/// An exact Zipf distribution in constant memory, by rejection-inversion: rank `k` owns the last
/// `k^-exponent` of the area under `x^-exponent` up to `k + 1/2`.
pub(crate) struct Zipf {
    rank_count: f64,
    exponent: f64,
    min_area: f64,
    max_area: f64,
}

impl Zipf {
    pub fn new(rank_count: u64, exponent: f64) -> Self {
        let mut zipf =
            Self { rank_count: rank_count as f64, exponent, min_area: 0.0, max_area: 0.0 };
        zipf.min_area = zipf.compute_area(1.5) - 1.0;
        zipf.max_area = zipf.compute_area(zipf.rank_count + 0.5);
        zipf
    }

    /// Returns a rank, counted from 0.
    pub fn sample_rank(&self, random: &mut Random) -> u64 {
        loop {
            let area = self.min_area + random.sample_fraction() * (self.max_area - self.min_area);
            let rank = self.invert_area(area).round().clamp(1.0, self.rank_count);
            if area >= self.compute_area(rank + 0.5) - libm::pow(rank, -self.exponent) {
                return rank as u64 - 1;
            }
        }
    }

    /// Integrates `x^-exponent` from 1 to `bound`.
    fn compute_area(&self, bound: f64) -> f64 {
        let (power, logarithm) = (1.0 - self.exponent, libm::log(bound));
        if power == 0.0 { logarithm } else { libm::expm1(power * logarithm) / power }
    }

    fn invert_area(&self, area: f64) -> f64 {
        let power = 1.0 - self.exponent;
        libm::exp(if power == 0.0 { area } else { libm::log1p(power * area) / power })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zipf_frequencies_match_the_definition() {
        let (sample_count, mut random) = (200_000, Random::new(1));
        for exponent in [0.0, 0.99, 1.0, 3.0] {
            let (zipf, mut counts) = (Zipf::new(20, exponent), [0; 20]);
            (0..sample_count).for_each(|_| counts[zipf.sample_rank(&mut random) as usize] += 1);
            let weights = (1..=20).map(|rank| f64::from(rank).powf(-exponent));
            let total_weight: f64 = weights.clone().sum();
            for (weight, count) in weights.zip(counts) {
                let expected = weight / total_weight * f64::from(sample_count);
                assert!((f64::from(count) - expected).abs() < 4.5 * expected.sqrt());
            }
        }
    }
}
