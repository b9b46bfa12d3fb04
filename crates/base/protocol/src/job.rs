//! Jobs, among which a leader divides its capacity. `docs/spec/fairness.md` describes them.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::io::Write;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use serde::de::Error;
use serde::{Deserialize, Serialize};

use crate::{InodeId, OperationKind};

pub const MAX_JOB_TAG_BYTES: usize = 255;
/// The most jobs of a cluster that have a [`JobLimit`].
pub const MAX_JOB_LIMITS: usize = 1024;
const INLINE_BYTES: usize = 22;

/// The name of a job. A request whose tag is empty, the default, belongs to [the job of its caller](Self::from_uid).
#[derive(Clone)]
pub struct JobTag(Storage);

/// Each request has a tag, so a usual one needs no allocation.
#[derive(Clone)]
enum Storage {
    Inline { length: u8, bytes: [u8; INLINE_BYTES] },
    Shared(Arc<[u8]>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a job tag has at most {MAX_JOB_TAG_BYTES} bytes, but this one has {0}")]
pub struct JobTagTooLong(usize);

impl JobTag {
    pub fn new(text: &str) -> Result<Self, JobTagTooLong> {
        Self::from_bytes(text.as_bytes())
    }

    /// Keeps the first [`MAX_JOB_TAG_BYTES`] of `text`, after replacing its invalid UTF-8.
    pub fn from_bytes_lossy(text: &[u8]) -> Self {
        let text = String::from_utf8_lossy(text);
        Self::new(&text[..text.floor_char_boundary(MAX_JOB_TAG_BYTES)]).expect("it is truncated")
    }

    #[inline]
    pub fn from_bytes(text: &[u8]) -> Result<Self, JobTagTooLong> {
        Ok(match text.len() {
            0 => Self::default(),
            length if length <= INLINE_BYTES => {
                let mut bytes = [0; INLINE_BYTES];
                bytes[..length].copy_from_slice(text);
                Self(Storage::Inline { length: length as u8, bytes })
            }
            length if length <= MAX_JOB_TAG_BYTES => Self(Storage::Shared(text.into())),
            length => return Err(JobTagTooLong(length)),
        })
    }

    /// Returns the job `uid:N`.
    pub fn from_uid(uid: u32) -> Self {
        let mut bytes = [0; INLINE_BYTES];
        let mut remainder = &mut bytes[..];
        write!(remainder, "uid:{uid}").expect("a uid has at most 10 digits");
        let length = (INLINE_BYTES - remainder.len()) as u8;
        Self(Storage::Inline { length, bytes })
    }

    /// The job of the requests that a client issues by itself, such as id grants and keepalives.
    pub fn for_internal_calls() -> Self {
        Self::new("internal").expect("it is short")
    }

    /// Returns the job of a request of `uid` that has this tag.
    pub fn resolve(&self, uid: u32) -> Self {
        if self.is_empty() { Self::from_uid(uid) } else { self.clone() }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.as_bytes().is_empty()
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        match &self.0 {
            Storage::Inline { length, bytes } => &bytes[..usize::from(*length)],
            Storage::Shared(bytes) => bytes,
        }
    }
}

impl Default for JobTag {
    #[inline]
    fn default() -> Self {
        Self(Storage::Inline { length: 0, bytes: [0; INLINE_BYTES] })
    }
}

impl PartialEq for JobTag {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.as_bytes() == other.as_bytes()
    }
}

impl Eq for JobTag {}

impl Ord for JobTag {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        self.as_bytes().cmp(other.as_bytes())
    }
}

impl PartialOrd for JobTag {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for JobTag {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write(self.as_bytes());
    }
}

impl std::str::FromStr for JobTag {
    type Err = JobTagTooLong;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::new(text)
    }
}

impl Serialize for JobTag {
    #[inline]
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => serializer.serialize_str(&String::from_utf8_lossy(self.as_bytes())),
            false => serializer.serialize_bytes(self.as_bytes()),
        }
    }
}

impl<'de> Deserialize<'de> for JobTag {
    #[inline]
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => Self::new(&String::deserialize(deserializer)?),
            false => Self::from_bytes(<&[u8]>::deserialize(deserializer)?),
        }
        .map_err(D::Error::custom)
    }
}

impl fmt::Display for JobTag {
    /// Escapes the characters that are not printable, so a tag cannot control a terminal.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", String::from_utf8_lossy(self.as_bytes()).escape_debug())
    }
}

impl fmt::Debug for JobTag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "\"{self}\"")
    }
}

/// Each shard executes at most `operations_per_s` requests of `job`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JobLimit {
    pub job: JobTag,
    pub operations_per_s: NonZeroU32,
}

/// The requests that a replica has admitted within `duration`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadSample {
    pub duration: Duration,
    pub rows: Vec<(LoadSource, RequestTotals)>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LoadSource {
    pub job: JobTag,
    pub uid: u32,
    pub kind: OperationKind,
    /// `None` if the operation names only an inode.
    pub directory: Option<InodeId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestTotals {
    pub request_count: u64,
    /// The sum of the requests' times in the admission queue.
    pub queue_delay_ms: u64,
}

#[test]
fn tag_keeps_its_text_and_displays_no_control_character() {
    for text in ["", "4711", &"é".repeat(11), &"é".repeat(127), "a\n\u{1b}[2J\"b"] {
        let tag = JobTag::new(text).unwrap();
        let decoded: JobTag = crate::codec::decode(&crate::codec::encode(&tag)).unwrap();
        assert_eq!(decoded.as_bytes(), text.as_bytes());
        assert!(!tag.to_string().contains(char::is_control));
    }
    let long_text = "é".repeat(128);
    assert_eq!(JobTag::new(&long_text), Err(JobTagTooLong(256)));
    assert!(crate::codec::decode::<JobTag>(&crate::codec::encode(&long_text)).is_err());
    assert_eq!(JobTag::from_bytes_lossy(long_text.as_bytes()).as_bytes().len(), 254);
    assert_eq!(JobTag::default().resolve(u32::MAX).to_string(), "uid:4294967295");
}
