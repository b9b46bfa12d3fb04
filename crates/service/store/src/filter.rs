//! A Bloom filter whose probes for one key stay within one cache line. About 1% false positives.
//! It also holds the *group* of each key, so that a scan within one group skips most tables. The key digests rule out the false positives if a data block is damaged.

use crate::cpu_cache::LINE_BYTES;

const BITS_PER_KEY: usize = 10;
const PROBE_COUNT: usize = 6;
/// A key's group is its prefix of this length: in a namespace, the table and a directory or a client.
pub const GROUP_BYTES: usize = 9;

#[derive(Clone, Copy)]
pub struct KeyHash(u64);

impl KeyHash {
    #[inline]
    pub fn new(key: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(key))
    }

    pub fn to_u32(self) -> u32 {
        self.0 as u32
    }

    /// Returns an index below `count`, from the bits that `to_u32` omits.
    #[inline(always)]
    pub fn reduce_to(self, count: usize) -> usize {
        ((self.0 >> 32) as usize * count) >> 32
    }

    fn get_line_offset(self, filter_bytes: usize) -> usize {
        self.reduce_to(filter_bytes / LINE_BYTES) * LINE_BYTES
    }

    /// Yields the byte index within a line and the bit mask of each probe.
    #[inline]
    fn list_probes(self) -> impl Iterator<Item = (usize, u8)> {
        let bits = self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (0..PROBE_COUNT).map(move |probe| {
            let bit_index = (bits >> (55 - 9 * probe)) as usize % (8 * LINE_BYTES);
            (bit_index / 8, 1 << (bit_index % 8))
        })
    }
}

/// `hash_count` counts the keys and the groups.
pub fn compute_filter_bytes(hash_count: usize) -> usize {
    (hash_count * BITS_PER_KEY).div_ceil(8).next_multiple_of(LINE_BYTES) + 1
}

/// Appends the lines, followed by one byte with the length of a group.
pub fn append_filter(output: &mut Vec<u8>, key_hashes: &[KeyHash], group_hashes: &[KeyHash]) {
    let start = output.len();
    let filter_bytes = compute_filter_bytes(key_hashes.len() + group_hashes.len());
    output.resize(start + filter_bytes, 0);
    output[start + filter_bytes - 1] = GROUP_BYTES as u8;
    key_hashes.iter().chain(group_hashes).for_each(|hash| {
        let line = &mut output[start + hash.get_line_offset(filter_bytes)..][..LINE_BYTES];
        hash.list_probes().for_each(|(index, mask)| line[index] |= mask);
    });
}

/// Returns the hash of the group that has all keys in `start..end`, if there is one.
pub fn hash_enclosing_group(start: &[u8], end: &[u8]) -> Option<KeyHash> {
    let group = start.get(..GROUP_BYTES)?;
    let last_index = group.iter().rposition(|byte| *byte < u8::MAX)?;
    let is_next_group = |(last, others): (&u8, &[u8])| {
        *others == group[..last_index] && *last == group[last_index] + 1
    };
    (end.starts_with(group) || end.split_last().is_some_and(is_next_group))
        .then(|| KeyHash::new(group))
}

/// Before disk format 6, a filter has only lines, and no groups.
pub fn has_groups(filter: &[u8]) -> bool {
    filter.as_chunks::<LINE_BYTES>().1 == [GROUP_BYTES as u8]
}

/// The part of a filter that holds the probes of one key.
pub struct FilterLine<'a>(pub &'a [u8; LINE_BYTES]);

impl<'a> FilterLine<'a> {
    /// Excludes nothing.
    pub const FULL: Self = Self(&[u8::MAX; LINE_BYTES]);

    /// An empty `filter` excludes nothing.
    #[inline]
    pub fn new(filter: &'a [u8], hash: KeyHash) -> Self {
        let line = filter[hash.get_line_offset(filter.len())..].first_chunk();
        line.map_or(Self::FULL, Self)
    }

    /// Tests all probes: an early exit is an unpredictable branch, after which the CPU cannot start
    /// loading the next run's filter.
    #[inline]
    pub fn may_contain(&self, hash: KeyHash) -> bool {
        hash.list_probes().fold(0, |unset, (index, mask)| unset | mask & !self.0[index]) == 0
    }
}

pub fn may_contain(filter: &[u8], hash: KeyHash) -> bool {
    FilterLine::new(filter, hash).may_contain(hash)
}

/// The filter of a resident table. It takes 16 bits per key, and a test reads one word.
pub struct WordFilter(Box<[u64]>);

impl WordFilter {
    const KEYS_PER_WORD: usize = 4;

    pub fn new(hashes: &[KeyHash]) -> Self {
        let mut words = vec![0; hashes.len() / Self::KEYS_PER_WORD + 1];
        for hash in hashes {
            let index = hash.reduce_to(words.len());
            words[index] |= Self::compute_mask(*hash);
        }
        Self(words.into())
    }

    /// Returns up to six bits. Each rotation sets two of them.
    #[inline(always)]
    fn compute_mask(hash: KeyHash) -> u64 {
        let rotate = |bit: u32, shift: u32| (1u64 | 1 << bit).rotate_left(hash.to_u32() >> shift);
        rotate(7, 0) | rotate(17, 6) | rotate(29, 12)
    }

    #[inline(always)]
    pub fn get_word(&self, hash: KeyHash) -> &u64 {
        &self.0[hash.reduce_to(self.0.len())]
    }

    #[inline(always)]
    pub fn may_contain(&self, hash: KeyHash) -> bool {
        Self::compute_mask(hash) & !self.get_word(hash) == 0
    }

    pub fn size_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}

/// The offset of a data block, and the number of its keys.
const SECTION_HEADER_BYTES: usize = 2 * size_of::<u32>();

pub fn compute_digest_bytes(block_count: usize, key_count: usize) -> usize {
    block_count * SECTION_HEADER_BYTES + key_count * size_of::<u32>()
}

/// Appends the section of one data block to the *key digests* of its table. They tell which keys a
/// damaged block had, with one false positive in 2^32 for each of those keys.
pub fn append_key_digests(output: &mut Vec<u8>, block_offset: u32, hashes: &[KeyHash]) {
    let digests = hashes.iter().map(|hash| hash.to_u32());
    let words = [block_offset, hashes.len() as u32].into_iter().chain(digests);
    output.extend(words.flat_map(u32::to_le_bytes));
}

/// Searches the section of `block_offset`, or else all. Malformed `digests` exclude nothing.
pub fn may_have_digest(digests: &[u8], block_offset: Option<u32>, hash: KeyHash) -> bool {
    let mut words = digests.as_chunks().0;
    while let [offset, count, rest @ ..] = words {
        let Some((section, rest)) = rest.split_at_checked(u32::from_le_bytes(*count) as usize)
        else {
            return true;
        };
        if block_offset.is_none_or(|block_offset| block_offset == u32::from_le_bytes(*offset))
            && section.contains(&hash.to_u32().to_le_bytes())
        {
            return true;
        }
        words = rest;
    }
    !words.is_empty()
}
