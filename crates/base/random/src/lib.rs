//! Seeded random numbers whose sequence is stable across releases.
//!
//! Crash records and simulation seeds must replay after a dependency upgrade, so range sampling and
//! shuffling are defined here, on top of the specified ChaCha8 stream.

mod fuzz;

pub use fuzz::fuzz_decoder;
use rand_chacha::ChaCha8Rng;
use rand_core::{Rng, SeedableRng};

/// Derives an independent seed from `seed` and `label`. Also serves as a keyed hash of `label`.
#[inline]
pub const fn derive_seed(seed: u64, label: u64) -> u64 {
    const fn mix_bits(value: u64) -> u64 {
        let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        value ^ (value >> 31)
    }
    mix_bits(mix_bits(seed) ^ label)
}

/// A deterministic generator. There is no constructor without a seed.
#[derive(Clone, Debug)]
pub struct Random(ChaCha8Rng);

impl Random {
    pub fn new(seed: u64) -> Self {
        let mut key = [0; 32];
        key[..8].copy_from_slice(&seed.to_le_bytes());
        Self(ChaCha8Rng::from_seed(key))
    }

    pub fn next_u64(&mut self) -> u64 {
        self.0.next_u64()
    }

    /// Returns an exactly uniform value in `0..bound`.
    pub fn sample_below(&mut self, bound: u64) -> u64 {
        assert!(bound > 0, "bound must be positive");
        loop {
            let product = u128::from(self.next_u64()) * u128::from(bound);
            let low_bits = product as u64;
            if low_bits >= bound || low_bits >= bound.wrapping_neg() % bound {
                return (product >> 64) as u64;
            }
        }
    }

    /// Returns a uniform value in `min..=max`.
    pub fn sample_between(&mut self, min: u64, max: u64) -> u64 {
        min + self.sample_below(max - min + 1)
    }

    /// Returns a uniform index into a collection of `length` elements.
    pub fn sample_index(&mut self, length: usize) -> usize {
        self.sample_below(length as u64) as usize
    }

    /// Returns a uniform element of `choices`.
    pub fn sample_choice<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.sample_index(choices.len())]
    }

    /// Returns a uniform value in `[0, 1)`.
    pub fn sample_fraction(&mut self) -> f64 {
        (self.next_u64() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Returns true with the given `probability`.
    pub fn sample_bool(&mut self, probability: f64) -> bool {
        self.sample_fraction() < probability
    }

    pub fn shuffle<T>(&mut self, elements: &mut [T]) {
        for index in (1..elements.len()).rev() {
            elements.swap(index, self.sample_index(index + 1));
        }
    }
}
