use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Errno;

pub const MAX_NAME_BYTES: usize = 255;

/// A directory entry name: 1 to 255 bytes without `/` or NUL, and neither `.` nor `..`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name(Arc<[u8]>);

impl Name {
    pub fn new(bytes: impl AsRef<[u8]>) -> Result<Self, Errno> {
        // Without an early exit, this loop is vectorized.
        let has_reserved_byte = |name: &[u8]| {
            name.iter().fold(false, |found, byte| found | (*byte == b'/') | (*byte == 0))
        };
        match bytes.as_ref() {
            name if name.len() > MAX_NAME_BYTES => Err(Errno::ENAMETOOLONG),
            b"" | b"." | b".." => Err(Errno::EINVAL),
            name if has_reserved_byte(name) => Err(Errno::EINVAL),
            name => Ok(Self(name.into())),
        }
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let name = if deserializer.is_human_readable() {
            Self::new(Bytes::deserialize(deserializer)?)
        } else {
            Self::new(<&[u8]>::deserialize(deserializer)?)
        };
        name.map_err(serde::de::Error::custom)
    }
}

impl Serialize for Name {
    /// In a text format, a name is a string if it is valid UTF-8.
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable().then(|| str::from_utf8(&self.0)) {
            Some(Ok(text)) => serializer.serialize_str(text),
            _ => serializer.serialize_bytes(&self.0),
        }
    }
}

impl fmt::Display for Name {
    /// Escapes every byte that is not printable ASCII.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.0.escape_ascii())
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "\"{self}\"")
    }
}
