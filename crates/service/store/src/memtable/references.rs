//! Replaces the prefix of a key by one that tells it from the other keys of its group.
//!
//! The names of a directory often share 40 bytes or more. With equal prefixes, each step of a search would read a key,
//! at three CPU cache misses. So a group gets a *reference*, which is any of its keys. A key's *code* is the group,
//! the position and direction of its first difference from the reference, and its bytes from there on. Codes are
//! ordered like their keys, except that some are equal.

use std::cmp::Ordering;
use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::filter::GROUP_BYTES;
use crate::key::{KeyPrefix, count_shared_bytes};

/// The rank of the reference itself, and of the keys that share at least this many bytes with it.
const MIDDLE_RANK: u16 = u16::MAX / 2;
const TAIL_OFFSET: usize = GROUP_BYTES + size_of::<u16>();

#[derive(Clone, Default)]
pub struct References {
    /// The range of `keys` for each group.
    ranges: FxHashMap<u128, Range<usize>>,
    keys: Vec<u8>,
}

fn get_group(prefix: KeyPrefix) -> u128 {
    prefix.to_u128() >> (8 * (size_of::<u128>() - GROUP_BYTES))
}

impl References {
    /// Makes `key` the reference of its group, unless that has one. This changes the codes of the group.
    pub fn add_key(&mut self, key: &[u8]) {
        if key.len() > GROUP_BYTES {
            self.ranges.entry(get_group(KeyPrefix::new(key))).or_insert_with(|| {
                self.keys.extend_from_slice(key);
                self.keys.len() - key.len()..self.keys.len()
            });
        }
    }

    /// Returns the code of the key with `prefix`, which is `prefix` in a group without a reference.
    #[inline]
    pub fn encode_key<'a>(
        &self,
        prefix: KeyPrefix,
        get_key: impl FnOnce() -> &'a [u8],
    ) -> KeyPrefix {
        let Some(range) = self.ranges.get(&get_group(prefix)) else { return prefix };
        let (key, reference) = (get_key(), &self.keys[range.clone()]);
        if key.len() <= GROUP_BYTES {
            return prefix;
        }
        let length = count_shared_bytes(key, reference);
        let (rank, tail) = match key.get(length).cmp(&reference.get(length)) {
            _ if length >= MIDDLE_RANK.into() => (MIDDLE_RANK, &[][..]),
            Ordering::Less => (length as u16, &key[length..]),
            Ordering::Equal => (MIDDLE_RANK, &[][..]),
            Ordering::Greater => (u16::MAX - length as u16, &key[length..]),
        };
        let mut code = [0; size_of::<KeyPrefix>()];
        let tail = &tail[..tail.len().min(code.len() - TAIL_OFFSET)];
        code[..GROUP_BYTES].copy_from_slice(&key[..GROUP_BYTES]);
        code[GROUP_BYTES..TAIL_OFFSET].copy_from_slice(&rank.to_be_bytes());
        code[TAIL_OFFSET..][..tail.len()].copy_from_slice(tail);
        KeyPrefix::new(&code)
    }
}

#[test]
fn codes_are_ordered_like_their_keys() {
    let mut random = flushline_random::Random::new(1);
    for _ in 0..100 {
        let mut draw_key = |_| {
            let parts = (0..random.sample_index(6)).map(|_| {
                vec![random.sample_below(3) as u8; [1, 1, 8, 9, 40, 33_000][random.sample_index(6)]]
            });
            Vec::from_iter(parts).concat()
        };
        let (mut keys, mut references) =
            (Vec::from_iter((0..200).map(&mut draw_key)), References::default());
        keys[..20].iter().for_each(|key| references.add_key(key));
        keys.sort();
        assert!(
            keys.iter().map(|key| references.encode_key(KeyPrefix::new(key), || key)).is_sorted()
        );
    }
}

#[test]
fn names_with_a_long_common_prefix_have_distinct_codes() {
    let keys = Vec::from_iter((1000..2000).map(|number| format!("{number:x>70}.nc").into_bytes()));
    let mut references = References::default();
    references.add_key(&keys[500]);
    let codes = keys.iter().map(|key| references.encode_key(KeyPrefix::new(key), || key));
    assert!(codes.is_sorted_by(|left, right| left < right));
}
