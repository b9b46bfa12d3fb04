//! The encoding of messages and records: postcard, versioned by the enclosing connection or file.

use std::ops::RangeInclusive;

use postcard::ser_flavors::Flavor;
use serde::{Deserialize, Serialize};

/// Exchanged when a connection opens. Postcard has no field tags, so any change to a message other
/// than a new last variant needs a new version.
pub const WIRE_VERSION: u16 = 5;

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
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(buffer))
        .expect("writing to a vector cannot fail");
}

struct Appender<'a>(&'a mut Vec<u8>);

impl Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Most slices are short varints. A copy of constant length needs no call to `memmove`.
    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [first] => self.0.push(first),
            [first, second] => self.0.extend_from_slice(&[first, second]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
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

/// Decodes a value that occupies all of `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, remainder) => Err(DecodeError::TrailingBytes(remainder.len())),
    }
}

/// Decodes a stored value and the extension that follows it, which older records lack.
pub fn decode_extended<'a, T: Deserialize<'a>, E: Deserialize<'a> + Default>(
    bytes: &'a [u8],
) -> Result<(T, E), DecodeError> {
    let (value, remainder) = postcard::take_from_bytes(bytes)?;
    Ok((value, if remainder.is_empty() { E::default() } else { decode(remainder)? }))
}
