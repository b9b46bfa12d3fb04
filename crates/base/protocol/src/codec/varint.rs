//! Postcard's variable-length integers: 7 bits per byte, lowest first, with the high bit set in all but
//! the last byte. Ids and times take 9 bytes, so these functions handle 8 bytes at a time.

const HIGH_BITS: u64 = 0x8080_8080_8080_8080;
/// The value bits of 8 bytes.
const WORD_BITS: u32 = 56;

#[inline(always)]
pub fn append_varint(value: u64, buffer: &mut Vec<u8>) {
    if value < 0x80 {
        buffer.push(value as u8)
    } else if value < 1 << 14 {
        buffer.extend_from_slice(&[value as u8 | 0x80, (value >> 7) as u8])
    } else {
        append_long_varint(value, buffer)
    }
}

#[inline(never)]
fn append_long_varint(value: u64, buffer: &mut Vec<u8>) {
    if value < 1 << 21 {
        let bytes = [value as u8 | 0x80, (value >> 7) as u8 | 0x80, (value >> 14) as u8];
        return buffer.extend_from_slice(&bytes);
    }
    let (bytes, length) = encode_varint(value);
    // A copy of constant length needs no call of `memcpy`.
    let end = buffer.len() + length;
    buffer.extend_from_slice(&bytes);
    buffer.truncate(end);
}

/// Returns the padded encoding and its length. Below 2^56 it has no branch that depends on `value`.
#[inline(always)]
pub fn encode_varint(value: u64) -> ([u8; 10], usize) {
    let mut word = value & 0x0fff_ffff | (value & 0x00ff_ffff_f000_0000) << 4;
    word = word & 0x0000_3fff_0000_3fff | (word & 0x0fff_c000_0fff_c000) << 2;
    word = word & 0x007f_007f_007f_007f | (word & 0x3f80_3f80_3f80_3f80) << 1;
    let (mut bytes, top_byte) = ([0; 10], (value >> WORD_BITS) as u8);
    let length = if top_byte == 0 {
        let last_index = (word | 1).ilog2() as usize / 8;
        word |= HIGH_BITS & ((1 << (8 * last_index)) - 1);
        last_index + 1
    } else {
        // The highest bit of the value doubles as the continuation bit of the ninth byte.
        (word, bytes[8], bytes[9]) = (word | HIGH_BITS, top_byte, 1);
        9 + usize::from(top_byte >> 7)
    };
    bytes[..8].copy_from_slice(&word.to_le_bytes());
    (bytes, length)
}

/// Returns the integer at the start of `input` and its length, which is 0 if the integer is incomplete or
/// exceeds 64 bits.
#[inline(never)]
pub fn read_long_varint(input: &[u8]) -> (u64, usize) {
    let Some(chunk) = input.first_chunk() else {
        let mut value = 0;
        for (index, byte) in input.iter().enumerate() {
            value |= u64::from(byte & 0x7f) << (7 * index);
            if *byte < 0x80 {
                return (value, index + 1);
            }
        }
        return (0, 0);
    };
    let mut word = u64::from_le_bytes(*chunk);
    let end_bits = !word & HIGH_BITS;
    word &= end_bits ^ end_bits.wrapping_sub(1);
    word = word & 0x007f_007f_007f_007f | (word & 0x7f00_7f00_7f00_7f00) >> 1;
    word = word & 0x0000_3fff_0000_3fff | (word & 0x3fff_0000_3fff_0000) >> 2;
    word = word & 0x0fff_ffff | (word & 0x0fff_ffff_0000_0000) >> 4;
    match input[8..] {
        _ if end_bits != 0 => (word, end_bits.trailing_zeros() as usize / 8 + 1),
        [ninth @ ..0x80, ..] => (word | u64::from(ninth) << WORD_BITS, 9),
        [ninth, tenth @ ..=1, ..] => (word | u64::from(ninth & 0x7f | tenth << 7) << WORD_BITS, 10),
        _ => (0, 0),
    }
}
