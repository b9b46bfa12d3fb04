//! Seeded mutation of encodings, for the tests of decoders.

use crate::Random;

/// Requires `decode` to accept `valid`, to reject some of its mutations and never to panic.
pub fn fuzz_decoder(valid: &[u8], decode: impl Fn(Vec<u8>) -> bool) {
    assert!(decode(valid.to_vec()));
    let mut random = Random::new(1);
    let rejected = (0..20_000).filter(|_| {
        let mut data = valid.to_vec();
        for _ in 0..=random.sample_below(3) {
            let start = random.sample_index(data.len());
            let byte = [0, 0xff, random.next_u64() as u8][random.sample_index(3)];
            data[start..].iter_mut().take(1 << random.sample_below(4)).for_each(|old| *old = byte);
        }
        data.truncate(random.sample_index(8 * valid.len()));
        !decode(data)
    });
    assert!(rejected.count() > 0);
}
