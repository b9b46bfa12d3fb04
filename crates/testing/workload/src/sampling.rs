//! Distributions. They use `libm`, so that a seed gives the same samples on every platform.

use flushline_random::Random;

/// Returns an exponential sample with mean 1.
pub(crate) fn sample_exponential(random: &mut Random) -> f64 {
    -libm::log(1.0 - random.sample_fraction())
}

/// Returns one of `choices`, with a probability proportional to its weight.
pub(crate) fn sample_weighted<T: Copy>(
    random: &mut Random,
    choices: impl Iterator<Item = (T, f64)>,
) -> T {
    WeightedChoices::new(choices).sample_choice(random)
}

/// The choices with a positive weight, each with the sum of the weights up to its own.
pub(crate) struct WeightedChoices<T>(Vec<(T, f64)>);

impl<T: Copy> WeightedChoices<T> {
    pub fn new(choices: impl Iterator<Item = (T, f64)>) -> Self {
        let choices = choices.filter(|&(_, weight)| weight > 0.0);
        Self(Vec::from_iter(choices.scan(0.0, |sum, (choice, weight)| {
            *sum += weight;
            Some((choice, *sum))
        })))
    }

    pub fn sample_choice(&self, random: &mut Random) -> T {
        let ((_, total), others) = self.0.split_last().expect("a weight must be positive");
        let point = random.sample_fraction() * total;
        // Counting has no unpredictable branch.
        self.0[others.iter().filter(|(_, sum)| *sum <= point).count()].0
    }
}

/// An exact Zipf distribution in constant memory, by rejection-inversion: rank `k` owns the last
/// `k^-exponent` of the area under `x^-exponent` up to `k + 1/2`.
pub(crate) struct Zipf {
    rank_count: f64,
    exponent: f64,
    min_area: f64,
    max_area: f64,
    /// A point at most this far below its rank is in that rank's area, whatever the rank.
    squeeze_distance: f64,
}

impl Zipf {
    pub fn new(rank_count: u64, exponent: f64) -> Self {
        let mut zipf = Self {
            rank_count: rank_count as f64,
            exponent,
            min_area: 0.0,
            max_area: 0.0,
            squeeze_distance: 0.0,
        };
        zipf.min_area = zipf.compute_area(1.5) - 1.0;
        zipf.max_area = zipf.compute_area(zipf.rank_count + 0.5);
        zipf.squeeze_distance = 2.0 - zipf.invert_area(zipf.compute_area_before(2.0));
        zipf
    }

    /// Returns a rank, counted from 0.
    pub fn sample_rank(&self, random: &mut Random) -> u64 {
        loop {
            let area = self.min_area + random.sample_fraction() * (self.max_area - self.min_area);
            let point = self.invert_area(area);
            let rank = point.round().clamp(1.0, self.rank_count);
            if rank - point <= self.squeeze_distance || area >= self.compute_area_before(rank) {
                return rank as u64 - 1;
            }
        }
    }

    fn compute_area_before(&self, rank: f64) -> f64 {
        self.compute_area(rank + 0.5) - libm::pow(rank, -self.exponent)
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
