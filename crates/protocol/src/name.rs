use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Errno;

pub const MAX_NAME_BYTES: usize = 255;

/// A directory entry name: 1 to 255 bytes without `/` or NUL, and neither `.` nor `..`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct Name(Bytes);

impl Name {
    pub fn new(bytes: impl AsRef<[u8]>) -> Result<Self, Errno> {
        Bytes::copy_from_slice(bytes.as_ref()).try_into()
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl TryFrom<Bytes> for Name {
    type Error = Errno;

    fn try_from(bytes: Bytes) -> Result<Self, Errno> {
        match &bytes[..] {
            name if name.len() > MAX_NAME_BYTES => Err(Errno::ENAMETOOLONG),
            b"" | b"." | b".." => Err(Errno::EINVAL),
            name if name.contains(&b'/') || name.contains(&0) => Err(Errno::EINVAL),
            _ => Ok(Self(bytes)),
        }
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
