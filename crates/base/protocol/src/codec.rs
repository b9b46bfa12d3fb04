//! The encoding of messages and records: postcard's format, versioned by the enclosing connection or
//! file.

mod decoder;
mod encoder;
mod fixed_buffer;
#[cfg(test)]
mod tests;
mod varint;

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use self::decoder::Decoder;
use self::encoder::Encoder;
pub use self::fixed_buffer::FixedBuffer;

/// Exchanged when a connection opens. Postcard has no field tags, so any change to a message other
/// than a new last variant needs a new version.
pub const WIRE_VERSION: u16 = 6;

/// Two releases can be mixed in a cluster if each accepts the version that the other sends. So a
/// new version is first accepted by one release and then sent by the next.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct WireVersions {
    /// The upgrade test finds this in a copy of the executable, and gives that other versions.
    tag: [u8; 24],
    pub sent: u16,
    min_accepted: u16,
    max_accepted: u16,
}

static WIRE_VERSIONS: WireVersions = WireVersions {
    tag: *b"flushline wire versions:",
    sent: WIRE_VERSION,
    min_accepted: WIRE_VERSION,
    max_accepted: WIRE_VERSION,
};

impl WireVersions {
    pub fn list_accepted(self) -> RangeInclusive<u16> {
        self.min_accepted..=self.max_accepted
    }
}

/// Returns the versions of the running executable.
pub fn get_wire_versions() -> WireVersions {
    *std::hint::black_box(&WIRE_VERSIONS)
}

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed encoding: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("{0} bytes follow the encoded value")]
    TrailingBytes(usize),
}

/// Appends the encoding of `value` to `buffer`.
#[inline]
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    value.serialize(Encoder(buffer)).expect("writing to a vector cannot fail");
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(64);
    encode_into(value, &mut buffer);
    buffer
}

/// Returns the length of the encoding of `value`.
pub fn compute_size<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("counting bytes cannot fail")
}

/// Decodes the value at the start of `bytes`, and returns the bytes that follow it.
#[inline]
pub fn decode_prefix<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
) -> Result<(T, &'a [u8]), DecodeError> {
    let mut decoder = Decoder(bytes);
    Ok((T::deserialize(&mut decoder)?, decoder.0))
}

/// Decodes a value that occupies all of `bytes`.
#[inline]
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    let mut decoder = Decoder(bytes);
    let value = T::deserialize(&mut decoder)?;
    if decoder.0.is_empty() { Ok(value) } else { Err(DecodeError::TrailingBytes(decoder.0.len())) }
}

/// Decodes a stored value and the extension that follows it, which older records lack.
pub fn decode_extended<'a, T: Deserialize<'a>, E: Deserialize<'a> + Default>(
    bytes: &'a [u8],
) -> Result<(T, E), DecodeError> {
    let (value, remainder) = decode_prefix(bytes)?;
    Ok((value, if remainder.is_empty() { E::default() } else { decode(remainder)? }))
}
