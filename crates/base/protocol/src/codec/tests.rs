//! Postcard is the reference for both directions.

use std::collections::BTreeMap;
use std::fmt::Debug;

use flushline_random::Random;
use serde::de::DeserializeOwned;

use super::*;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Value {
    Unit,
    Unsigned(u8, u16, u32, u64, u128),
    Signed(i8, i16, i32, i64, i128),
    Scalars { flag: bool, character: char, text: String, bytes: bytes::Bytes },
    Optional(Option<crate::Lsn>),
    Map(BTreeMap<u16, ()>),
    List(Vec<(crate::LogPosition, [u8; 2])>),
}

#[track_caller]
fn assert_same_decoding<T: DeserializeOwned + PartialEq + Debug>(bytes: &[u8]) {
    assert_eq!(decode_prefix::<T>(bytes).ok(), postcard::take_from_bytes(bytes).ok(), "{bytes:x?}");
}

#[test]
fn integers_of_every_length_have_the_bytes_of_postcard() {
    let mut random = Random::new(1);
    for shift in 0..64 {
        for value in [u64::MAX >> shift, 1 << shift, random.next_u64() >> shift] {
            let values = (
                value,
                value as u32,
                value as u16,
                value as i64,
                value as i32,
                value as i16,
                value as f64,
            );
            let expected = postcard::to_stdvec(&values).unwrap();
            assert_eq!(encode(&values), expected);
            assert_eq!(decode(&expected).ok(), Some(values));
            assert_eq!(decode(&encode(&value)).ok(), Some(value));
        }
    }
}

#[test]
fn random_bytes_decode_and_encode_as_in_postcard() {
    let (mut random, mut variants) = (Random::new(2), Vec::new());
    for _ in 0..300_000 {
        let high_percent = random.sample_below(101);
        let bytes = Vec::from_iter((0..random.sample_below(24)).map(|_| {
            let bound = [2, 7, 17, 128][random.sample_below(4) as usize];
            random.sample_below(bound) as u8
                | u8::from(random.sample_below(100) < high_percent) << 7
        }));
        assert_same_decoding::<u16>(&bytes);
        assert_same_decoding::<i32>(&bytes);
        assert_same_decoding::<u64>(&bytes);
        assert_same_decoding::<Value>(&bytes);
        if let Ok((value, _)) = decode_prefix::<Value>(&bytes) {
            assert_eq!(encode(&value), postcard::to_stdvec(&value).unwrap());
            let variant = std::mem::discriminant(&value);
            variants.extend((!variants.contains(&variant)).then_some(variant));
        }
    }
    assert_eq!(variants.len(), 7);
}
