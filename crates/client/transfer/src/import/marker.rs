//! The extended attribute that names the source of an unfinished import, and the atime that replaces it at the end.

use std::collections::BTreeMap;

use bytes::Bytes;
use flushline_client::generate_client_id;
use flushline_protocol::codec::encode;
use flushline_protocol::{FileTime, Inode};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::source::STREAM_NAME;

pub(crate) const MARKER_XATTR: &str = "user.flushline.import";
pub(crate) const DESTINATION_REASON: &str = "it is a destination of this import";
/// Each takes up to 11 bytes of the marker.
const MAX_MARKER_DIGESTS: usize = 128;

/// The upper 24 bits of the atime of a [`TimeMarker`]. They select 18 minutes of the year 2258.
const TIME_MARKER_PREFIX: i64 = 0x7e_466c;
const TIME_MARKER_HASH_BITS: u32 = 20;

/// Marks an unfinished import by the atime of its directory, once the last steps need the space of the
/// extended attribute or the permission to remove it. The setattr that finishes the import replaces it.
///
/// Below its prefix it has a hash of the source's name, and one of the source's identity.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct TimeMarker(pub FileTime);

impl TimeMarker {
    pub fn from_atime(atime: FileTime) -> Option<Self> {
        (atime.0 >> (2 * TIME_MARKER_HASH_BITS) == TIME_MARKER_PREFIX).then_some(Self(atime))
    }

    pub fn has_source_name(self, name: &str) -> bool {
        self.0.0 >> TIME_MARKER_HASH_BITS == append_hash(TIME_MARKER_PREFIX, name.as_bytes())
    }
}

fn append_hash(prefix: i64, bytes: &[u8]) -> i64 {
    prefix << TIME_MARKER_HASH_BITS | (xxh3_64(bytes) >> (u64::BITS - TIME_MARKER_HASH_BITS)) as i64
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Marker {
    pub source: String,
    /// The inode number and the birth time of the root of a tree.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    root_identity: Option<(u64, Option<i64>)>,
    /// Those of the first inodes of a tree or a piped listing.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    digests: Vec<u32>,
    /// A random number of the attempt that wrote the marker last.
    #[serde(default)]
    pub attempt_id: u64,
    /// The `attempt_id` of the attempt that began the import, if this one resumes it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    first_attempt_id: Option<u64>,
    /// Only for people who watch the import. Anybody may have removed those entries since.
    saved_count: u64,
}

impl Marker {
    pub fn new(source: String, root_identity: Option<(u64, Option<i64>)>, digests: &[u32]) -> Self {
        let digests = digests[..digests.len().min(MAX_MARKER_DIGESTS)].to_vec();
        Self {
            source,
            root_identity,
            digests,
            attempt_id: generate_client_id().0,
            first_attempt_id: None,
            saved_count: 0,
        }
    }

    pub fn from_value(value: &[u8]) -> Self {
        serde_json::from_slice(value).unwrap_or_else(|_| Self {
            source: String::from_utf8_lossy(value).into_owned(),
            ..Self::default()
        })
    }

    /// Earlier releases stored no `attempt_id`. A hash of `value` and of its directory's `atime` stands for it,
    /// because a listing has both, and neither changes before another attempt rewrites the marker.
    pub fn with_attempt_id(mut self, value: &[u8], atime: FileTime) -> Self {
        if self.attempt_id == 0 {
            self.attempt_id = xxh3_64_with_seed(value, atime.0.cast_unsigned());
        }
        self
    }

    pub fn to_value(&self, saved_count: u64) -> Vec<u8> {
        serde_json::to_vec(&Self { saved_count, ..self.clone() }).expect("a marker is valid JSON")
    }

    fn get_first_attempt_id(&self) -> u64 {
        self.first_attempt_id.unwrap_or(self.attempt_id)
    }

    pub fn continue_import(&mut self, stored: &Self) {
        self.first_attempt_id = Some(stored.get_first_attempt_id());
    }

    /// Whether `directory`, as a listing describes it, has the marker of an attempt of this import.
    pub fn is_on_directory(&self, directory: &Inode) -> bool {
        let stored = (directory.xattrs.get(MARKER_XATTR.as_bytes())).map(|value| {
            Self::from_value(value).with_attempt_id(value, directory.attributes.atime)
        });
        stored.is_some_and(|stored| stored.get_first_attempt_id() == self.get_first_attempt_id())
            || TimeMarker::from_atime(directory.attributes.atime)
                .is_some_and(|stored| stored == self.to_time_marker())
    }

    pub fn to_time_marker(&self) -> TimeMarker {
        let identity = match self.root_identity {
            Some((inode_number, _)) => encode(&inode_number),
            None => encode(&self.digests),
        };
        let prefix = append_hash(TIME_MARKER_PREFIX, self.source.as_bytes());
        TimeMarker(FileTime(append_hash(prefix, &identity)))
    }

    /// Whether the attempt with the marker `other` and with `digests` has the source of this marker. A
    /// correction or a live source changes some inodes, and another source most of them.
    pub fn has_same_source(&self, other: &Self, digests: &[u32]) -> bool {
        let common_count = self.digests.iter().filter(|digest| digests.contains(digest)).count();
        let is_similar = self.digests.is_empty() || 2 * common_count > self.digests.len();
        // Another machine may see the same root without its birth time.
        let has_same_root = self.root_identity.zip(other.root_identity).is_none_or(
            |((number, birth_time), (other_number, other_time))| {
                number == other_number
                    && birth_time.zip(other_time).is_none_or(|(first, second)| first == second)
            },
        );
        self.source == other.source && (is_similar || self.source != STREAM_NAME && has_same_root)
    }
}

/// Whether the directory with `xattrs` holds an unfinished import of the source `source_name`.
pub(crate) fn is_destination(xattrs: &BTreeMap<Bytes, Bytes>, source_name: &str) -> bool {
    let value = xattrs.get(MARKER_XATTR.as_bytes());
    value.is_some_and(|value| Marker::from_value(value).source == source_name)
}
