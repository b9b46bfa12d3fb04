use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Errno;
use crate::cpu_cache::{LINE_BYTES, prefetch_for_write};

pub const MAX_NAME_BYTES: usize = 255;

/// A directory entry name: 1 to 255 bytes without `/` or NUL, and neither `.` nor `..`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name(Arc<[u8]>);

/// A borrowed [`Name`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NameRef<'a>(pub(crate) &'a [u8]);

impl Name {
    pub fn new(bytes: impl AsRef<[u8]>) -> Result<Self, Errno> {
        NameRef::new(bytes.as_ref()).map(Self::from)
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Prepares the CPU cache for reading and cloning a name that another core has written.
    #[inline]
    pub fn prefetch(&self) {
        // The reference counts precede the bytes.
        const HEADER_BYTES: usize = 2 * size_of::<usize>();
        prefetch_for_write(self.0.as_ptr().wrapping_sub(HEADER_BYTES), 2 * LINE_BYTES);
    }

    #[inline]
    pub fn to_ref(&self) -> NameRef<'_> {
        NameRef(&self.0)
    }
}

impl<'a> NameRef<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Result<Self, Errno> {
        match bytes {
            name if name.len() > MAX_NAME_BYTES => Err(Errno::ENAMETOOLONG),
            b"" | b"." | b".." => Err(Errno::EINVAL),
            name if memchr::memchr2(b'/', 0, name).is_some() => Err(Errno::EINVAL),
            name => Ok(Self(name)),
        }
    }

    #[inline]
    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }
}

impl From<NameRef<'_>> for Name {
    #[inline]
    fn from(name: NameRef<'_>) -> Self {
        Self(name.0.into())
    }
}

/// Only for binary formats.
impl<'de: 'a, 'a> Deserialize<'de> for NameRef<'a> {
    #[inline]
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::new(<&[u8]>::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            Self::new(Bytes::deserialize(deserializer)?).map_err(serde::de::Error::custom)
        } else {
            NameRef::deserialize(deserializer).map(Self::from)
        }
    }
}

impl Serialize for Name {
    #[inline]
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.to_ref().serialize(serializer)
    }
}

impl Serialize for NameRef<'_> {
    /// In a text format, a name is a string if it is valid UTF-8.
    #[inline]
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable().then(|| str::from_utf8(self.0)) {
            Some(Ok(text)) => serializer.serialize_str(text),
            _ => serializer.serialize_bytes(self.0),
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.to_ref(), formatter)
    }
}

impl fmt::Display for NameRef<'_> {
    /// Escapes every byte that is not printable ASCII.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.0.escape_ascii())
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.to_ref(), formatter)
    }
}

impl fmt::Debug for NameRef<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "\"{self}\"")
    }
}
