//! A Bloom filter of a fixed size. Most lookups are for records that never changed, and it keeps those
//! away from the temporary file.

use xxhash_rust::xxh3::xxh3_64;

/// Each key sets three bits of one word. With as many keys as words, 1 in 3,000 absent keys passes,
/// and with eight times as many 1 in 25.
pub(super) struct KeyFilter(Vec<u64>);

impl KeyFilter {
    pub fn new(word_count: usize) -> Self {
        Self(vec![0; word_count])
    }

    /// Returns the index of a word, and a mask.
    fn locate_key(&self, key: &[u8]) -> (usize, u64) {
        let hash = xxh3_64(key);
        let index = (u128::from(hash) * self.0.len() as u128) >> u64::BITS;
        (
            index as usize,
            [0, 6, 12].into_iter().fold(0, |mask, shift| mask | 1 << (hash >> shift & 63)),
        )
    }

    pub fn insert_key(&mut self, key: &[u8]) {
        let (index, mask) = self.locate_key(key);
        self.0[index] |= mask;
    }

    pub fn may_contain(&self, key: &[u8]) -> bool {
        let (index, mask) = self.locate_key(key);
        self.0[index] & mask == mask
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_inserted_key_passes_and_few_others_do() {
        let mut filter = KeyFilter::new(1000);
        (0..8000u32).for_each(|key| filter.insert_key(&key.to_be_bytes()));
        let count_passing = |keys: std::ops::Range<u32>| {
            keys.filter(|key| filter.may_contain(&key.to_be_bytes())).count()
        };
        assert_eq!(count_passing(0..8000), 8000);
        assert!(count_passing(8000..18_000) < 500);
    }
}
