//! Variable-length integers and checksums, shared by the stored formats.

use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const CHECKSUM_BYTES: usize = 4;

/// Appends `value` as LEB128.
#[inline]
pub fn write_varint(output: &mut Vec<u8>, mut value: usize) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Consumes a LEB128 value of at most 35 bits.
#[inline]
pub fn read_varint(input: &mut &[u8]) -> Option<usize> {
    let mut value = 0;
    for shift in [0, 7, 14, 21, 28] {
        let byte = *input.split_off_first()?;
        value |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

/// Consumes `N` LEB128 values, with one branch if each has one byte.
#[inline(always)]
pub fn read_varints<const N: usize>(input: &mut &[u8]) -> Option<[usize; N]> {
    let (bytes, rest) = input.split_first_chunk::<N>()?;
    let values = bytes.map(usize::from);
    if values.iter().fold(0, |all, value| all | value) < 0x80 {
        *input = rest;
        return Some(values);
    }
    let (values, length) = read_long_varints(input)?;
    *input = &input[length..];
    Some(values)
}

/// Also returns their encoded length.
#[cold]
fn read_long_varints<const N: usize>(mut input: &[u8]) -> Option<([usize; N], usize)> {
    let (mut values, length) = ([0; N], input.len());
    for value in &mut values {
        *value = read_varint(&mut input)?;
    }
    Some((values, length - input.len()))
}

/// Appends `N` LEB128 values, with one branch if each has one byte.
#[inline(always)]
pub fn write_varints<const N: usize>(output: &mut Vec<u8>, values: [usize; N]) {
    if values.iter().fold(0, |all, value| all | value) < 0x80 {
        output.extend_from_slice(&values.map(|value| value as u8));
    } else {
        values.into_iter().for_each(|value| write_varint(output, value));
    }
}

/// Appends the checksum of `output[start..]`. `seed` identifies the expected content, so that
/// intact but stale or misdirected data fails verification too.
pub fn append_checksum(output: &mut Vec<u8>, start: usize, seed: u64) {
    let checksum = compute_checksum(&output[start..], seed);
    output.extend_from_slice(&checksum);
}

pub fn compute_checksum(content: &[u8], seed: u64) -> [u8; CHECKSUM_BYTES] {
    (xxh3_64_with_seed(content, seed) as u32).to_le_bytes()
}

/// Returns `data` without its trailing checksum, if that matches.
pub fn verify_checksum(data: &[u8], seed: u64) -> Option<&[u8]> {
    let (content, checksum) = data.split_last_chunk::<CHECKSUM_BYTES>()?;
    (compute_checksum(content, seed) == *checksum).then_some(content)
}
