//! Sorts keys by twelve bytes at a time.
//!
//! The names of a directory often share 40 bytes or more, so a comparison sort would compare whole keys at
//! almost every step. This one sorts integers, and skips what the keys of a group have in common.

use crate::key::{KeyPrefix, count_shared_bytes};

/// Returns the indexes of `keys`, which must be distinct, in the order of the keys.
pub fn sort_indexes(keys: &[&[u8]]) -> impl Iterator<Item = usize> + use<> {
    // Twelve bytes of a key above its index.
    let mut items = Vec::from_iter(0..keys.len() as u128);
    let get_key = |item: u128| keys[item as u32 as usize];
    // Ranges of `items`, each with a number of bytes in which its keys are equal.
    let mut groups = vec![(0..keys.len(), 0)];
    while let Some((range, mut depth)) = groups.pop() {
        let group = &mut items[range.clone()];
        let Some(first) = group.first().map(|item| get_key(*item)) else { continue };
        let mut shared = &first[depth..];
        for item in &group[1..] {
            if shared.is_empty() {
                break;
            }
            shared = &shared[..count_shared_bytes(shared, &get_key(*item)[depth..])];
        }
        depth += shared.len();
        for item in group.iter_mut() {
            let bytes = KeyPrefix::new(&get_key(*item)[depth..]).to_u128();
            *item = bytes >> 32 << 32 | u128::from(*item as u32);
        }
        group.sort_unstable();
        let mut start = range.start;
        for equal in group.chunk_by_mut(|left, right| left >> 32 == right >> 32) {
            if equal.len() == range.len() {
                // One key ends at `depth`, and the others continue with zeros.
                equal.sort_unstable_by_key(|item| get_key(*item));
            } else if equal.len() > 1 {
                groups.push((start..start + equal.len(), depth));
            }
            start += equal.len();
        }
    }
    items.into_iter().map(|item| item as u32 as usize)
}

#[test]
fn order_equals_that_of_a_sorted_set() {
    let mut random = flushline_random::Random::new(1);
    for key_count in (0..3000).step_by(37) {
        let mut draw_key = |_| {
            let parts = (0..random.sample_index(5)).map(|_| {
                vec![random.sample_below(3) as u8; [1, 1, 11, 12, 40][random.sample_index(5)]]
            });
            Vec::from_iter(parts).concat()
        };
        let expected = std::collections::BTreeSet::from_iter((0..key_count).map(&mut draw_key));
        let mut keys = Vec::from_iter(expected.iter().map(Vec::as_slice));
        keys.sort_by_key(|key| xxhash_rust::xxh3::xxh3_64(key));
        assert!(sort_indexes(&keys).map(|index| keys[index]).eq(&expected));
    }
}
