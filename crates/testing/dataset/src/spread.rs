//! The distribution behind a [`Spread`].

use crate::Spread;

/// The probability of the median itself. The rest is split evenly between the two sides.
const MEDIAN_PROBABILITY: f64 = 0.2;

impl Spread {
    /// Returns the value at the quantile `fraction`, which is in `[0, 1]`.
    ///
    /// The distance from the median has two terms. The first is equal on both sides, so that a
    /// distant `max` does not shift the bulk of the values. The second is a thin tail to the bound.
    pub(crate) fn get_quantile(self, fraction: f64) -> u32 {
        let is_below = fraction < 0.5;
        let (width_below, width_above) = (self.median - self.min, self.max - self.median);
        let width = f64::from(if is_below { width_below } else { width_above });
        let bulk_width = f64::from(width_below.min(width_above)) / 3.0;
        let side_fraction = ((2.0 * fraction - 1.0).abs() - MEDIAN_PROBABILITY).max(0.0)
            / (1.0 - MEDIAN_PROBABILITY);
        // Repeated squaring, because `powi` may round differently from build to build.
        let tail_fraction = (0..5).fold(side_fraction, |power, _| power * power);
        let distance = bulk_width * side_fraction + (width - bulk_width) * tail_fraction;
        let distance = distance.round() as u32;
        if is_below { self.median - distance } else { self.median + distance }
    }
}
