//! Recorded seeds depend on these exact values.

use flushline_random::{Random, derive_seed};

#[test]
fn seed_zero_gives_the_chacha8_stream_of_the_zero_key() {
    assert_eq!(
        Random::new(0).next_u64().to_le_bytes(),
        [0x3e, 0x00, 0xef, 0x2f, 0x89, 0x5f, 0x40, 0xd6]
    );
}

#[test]
fn derived_values_are_stable() {
    let mut random = Random::new(derive_seed(1, 2));
    let mut elements = [0, 1, 2, 3, 4, 5];
    random.shuffle(&mut elements);
    assert_eq!((elements, random.sample_between(10, 1000)), ([1, 0, 5, 2, 3, 4], 180));
}
