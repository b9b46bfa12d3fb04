//! Sorts keys by twelve bytes at a time.
//!
//! The names of a directory often share 40 bytes or more, so a comparison sort would compare whole keys at
//! almost every step. This one sorts integers, and skips what the keys of a group have in common.

use crate::key::{KeyPrefix, count_shared_bytes};

/// Beyond these limits, a comparison sort is faster than a radix sort.
const MIN_RADIX_ITEMS: usize = 512;
const MAX_RADIX_PASSES: usize = 8;

/// Returns the indexes below `count` in the order of their prefixes.
pub fn sort_prefixes(
    count: usize,
    get_prefix: impl Fn(usize) -> KeyPrefix,
) -> impl Iterator<Item = usize> {
    let items = (0..count).map(|index| get_prefix(index).to_u128() >> 32 << 32 | index as u128);
    let mut items = Vec::from_iter(items);
    sort_items(&mut items);
    for equal in
        items.chunk_by_mut(|left, right| left >> 32 == right >> 32).filter(|it| it.len() > 1)
    {
        for item in equal.iter_mut() {
            let index = *item as u32;
            *item =
                u128::from(get_prefix(index as usize).get_last_word()) << 32 | u128::from(index);
        }
        sort_items(equal);
    }
    items.into_iter().map(|item| item as u32 as usize)
}

/// `items` are twelve bytes above an index. If few of those bytes differ, as in ids and counters, this takes one
/// pass for each of them.
fn sort_items(items: &mut [u128]) {
    let first = items.first().copied().unwrap_or(0);
    let varying_bits = items.iter().fold(0, |bits, item| bits | item ^ first);
    let byte_indexes = (4..16).filter(|index| varying_bits.to_le_bytes()[*index] != 0);
    let pass_count = byte_indexes.clone().count();
    if items.len() < MIN_RADIX_ITEMS || pass_count > MAX_RADIX_PASSES {
        return items.sort_unstable();
    }
    let mut buffer = vec![0; if pass_count > 0 { items.len() } else { 0 }];
    let (mut input, mut output) = (&mut *items, &mut buffer[..]);
    for byte_index in byte_indexes {
        let get_byte = |item: &u128| usize::from(item.to_le_bytes()[byte_index]);
        let (mut offsets, mut end) = ([0; 256], 0);
        input.iter().for_each(|item| offsets[get_byte(item)] += 1);
        offsets.iter_mut().for_each(|offset| end += std::mem::replace(offset, end));
        for item in input.iter() {
            let offset = &mut offsets[get_byte(item)];
            output[*offset] = *item;
            *offset += 1;
        }
        std::mem::swap(&mut input, &mut output);
    }
    if pass_count % 2 == 1 {
        items.copy_from_slice(&buffer);
    }
}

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
        sort_items(group);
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
        let prefixes = Vec::from_iter(keys.iter().map(|key| KeyPrefix::new(key)));
        let sorted =
            sort_prefixes(keys.len(), |index| prefixes[index]).map(|index| prefixes[index]);
        assert!(sorted.eq(expected.iter().map(|key| KeyPrefix::new(key))));
    }
}

#[test]
fn radix_sort_orders_any_number_of_varying_bytes() {
    let mut random = flushline_random::Random::new(1);
    for varying_count in 0..=12 {
        let items = (0..2 * MIN_RADIX_ITEMS as u128).map(|index| {
            let bytes = (0..varying_count)
                .map(|byte| u128::from(random.sample_below(3) * 127) << (8 * (byte * 5 % 12)));
            bytes.sum::<u128>() << 32 | index
        });
        let mut items = Vec::from_iter(items);
        let expected = std::collections::BTreeSet::from_iter(items.clone());
        sort_items(&mut items);
        assert!(items.iter().eq(&expected), "varying_count is {varying_count}");
    }
}
