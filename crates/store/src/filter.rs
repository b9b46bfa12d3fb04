//! A Bloom filter whose probes for one key stay within one cache line. About 1% false positives.

const BITS_PER_KEY: usize = 10;
const LINE_BYTES: usize = 64;
const PROBE_COUNT: usize = 6;

#[derive(Clone, Copy)]
pub struct KeyHash(u64);

impl KeyHash {
    pub fn new(key: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(key))
    }

    pub fn to_u32(self) -> u32 {
        self.0 as u32
    }

    fn get_line_offset(self, filter_bytes: usize) -> usize {
        (((self.0 >> 32) as usize * (filter_bytes / LINE_BYTES)) >> 32) * LINE_BYTES
    }

    /// Yields the byte index and the bit mask of each probe.
    fn list_probes(self, filter_bytes: usize) -> impl Iterator<Item = (usize, u8)> {
        let line_offset = self.get_line_offset(filter_bytes);
        let bits = self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (1..=PROBE_COUNT).map(move |probe| {
            let bit_index = (bits >> (64 - 9 * probe)) as usize % (8 * LINE_BYTES);
            (line_offset + bit_index / 8, 1 << (bit_index % 8))
        })
    }
}

pub fn compute_filter_bytes(key_count: usize) -> usize {
    (key_count * BITS_PER_KEY).div_ceil(8).next_multiple_of(LINE_BYTES)
}

pub fn append_filter(output: &mut Vec<u8>, hashes: &[KeyHash]) {
    let start = output.len();
    let filter_bytes = compute_filter_bytes(hashes.len());
    output.resize(start + filter_bytes, 0);
    for hash in hashes {
        hash.list_probes(filter_bytes).for_each(|(index, mask)| output[start + index] |= mask);
    }
}

/// Yields the first and the last byte of the line for `hash`, which may span two CPU cache lines.
pub fn list_probed_bytes(filter: &[u8], hash: KeyHash) -> impl Iterator<Item = &u8> {
    let offset = hash.get_line_offset(filter.len());
    filter.get(offset).into_iter().chain(filter.get(offset + LINE_BYTES - 1))
}

/// Tests all probes: an early exit is an unpredictable branch, after which the CPU cannot start
/// loading the next run's filter.
pub fn may_contain(filter: &[u8], hash: KeyHash) -> bool {
    let probes = hash.list_probes(filter.len());
    let unset_bits = probes.map(|(index, mask)| filter.get(index).map_or(0, |byte| mask & !byte));
    unset_bits.fold(0, |all, bit| all | bit) == 0
}
