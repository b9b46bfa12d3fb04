//! Pins the encoding of a type with golden bytes, for the tests of stored and wire formats.
//!
//! A golden file has one line per value: its bytes in hexadecimal, a hash of its `Debug` form, and
//! the variants that it adds. Values are found by a search over short encodings, so a new variant
//! cannot stay unpinned.

use std::collections::{BTreeSet, VecDeque};
use std::fmt::Debug;

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::codec;

/// As a length, a flag, an option or a variant index, this byte is valid almost everywhere.
const FILLER_BYTE: u8 = 1;
const MAX_ENCODING_BYTES: usize = 512;
/// More than any enum has variants, and below the printable letters.
const MAX_VARIANT_INDEX: u8 = 64;

/// Requires every line of `golden` to decode to its stated value and to encode to its bytes again,
/// and every variant within `T` to occur in a line. A failure prints the lines to append.
#[track_caller]
pub fn assert_golden_encodings<T: Serialize + DeserializeOwned + Debug>(golden: &str) {
    let mut pinned_names = BTreeSet::new();
    for line in golden.lines() {
        let [digits, expected_hash, ..] = line.split(' ').collect::<Vec<_>>()[..] else {
            panic!("line {line:?} lacks its bytes or its hash")
        };
        let bytes = hex::decode(digits).expect("a line starts with hexadecimal digits");
        let value = codec::decode::<T>(&bytes).unwrap_or_else(|error| panic!("{line}: {error}"));
        let text = format!("{value:?}");
        assert!(
            hash_text(&text) == expected_hash && codec::encode(&value) == bytes,
            "{line} now means {text}"
        );
        add_names(&mut pinned_names, &text);
    }
    let mut missing_lines = String::new();
    for (bytes, text) in search_encodings::<T>() {
        let names = add_names(&mut pinned_names, &text).join(" ");
        if !names.is_empty() {
            missing_lines += &format!("{} {} {names}\n", hex::encode(bytes), hash_text(&text));
        }
    }
    assert!(
        missing_lines.is_empty(),
        "append these lines to the golden file of {}:\n{missing_lines}",
        std::any::type_name::<T>()
    );
    assert!(!golden.is_empty(), "the search found no valid encoding");
}

/// Changes one byte at a time, and continues from each encoding that shows a new variant.
fn search_encodings<T: DeserializeOwned + Debug>() -> Vec<(Vec<u8>, String)> {
    let (mut found, mut names) = (Vec::new(), BTreeSet::new());
    let mut queue = VecDeque::from([(0, vec![FILLER_BYTE; MAX_ENCODING_BYTES])]);
    while let Some((first_index, encoding)) = queue.pop_front() {
        for index in first_index..encoding.len() {
            for byte in 0..=MAX_VARIANT_INDEX {
                let mut bytes = [&encoding[..index], &[byte]].concat();
                bytes.resize(MAX_ENCODING_BYTES, FILLER_BYTE);
                let Ok((value, rest)) = postcard::take_from_bytes::<T>(&bytes) else { continue };
                let text = format!("{value:?}");
                if !add_names(&mut names, &text).is_empty() {
                    bytes.truncate(MAX_ENCODING_BYTES - rest.len());
                    queue.push_back((index + 1, bytes.clone()));
                    found.push((bytes, text));
                }
            }
        }
    }
    found
}

fn hash_text(text: &str) -> String {
    format!("{:08x}", xxh3_64(text.as_bytes()) as u32)
}

/// Adds the names in `text` to `names`, and returns those that are new.
fn add_names(names: &mut BTreeSet<String>, text: &str) -> Vec<String> {
    list_qualified_names(text).into_iter().filter(|name| names.insert(name.clone())).collect()
}

/// Lists the struct and variant names in a `Debug` form, each with the name that encloses it.
fn list_qualified_names(text: &str) -> Vec<String> {
    let (mut names, mut enclosing, mut current) = (Vec::new(), vec![""], "");
    for token in text.split_inclusive(|character: char| !character.is_alphanumeric()) {
        let word = token.trim_end_matches(|character: char| !character.is_alphanumeric());
        if word.starts_with(char::is_uppercase) {
            names.push(format!("{}::{word}", enclosing.last().unwrap_or(&"")));
            current = word;
        }
        if token.ends_with(['(', '{']) {
            enclosing.push(current);
        } else if token.ends_with([')', '}']) {
            enclosing.pop();
        } else if token.ends_with([':', ',']) {
            current = "";
        }
    }
    names
}
