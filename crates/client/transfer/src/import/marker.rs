//! The extended attribute that names the source of an unfinished import.

use std::collections::BTreeMap;

use bytes::Bytes;
use flushline_client::generate_client_id;
use serde::{Deserialize, Serialize};

use crate::source::STREAM_NAME;

pub(crate) const MARKER_XATTR: &str = "user.flushline.import";
/// Each takes up to 11 bytes of the marker.
const MAX_MARKER_DIGESTS: usize = 128;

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
    /// Only for people who watch the import. Anybody may have removed those entries since.
    saved_count: u64,
}

impl Marker {
    pub fn new(source: String, root_identity: Option<(u64, Option<i64>)>, digests: &[u32]) -> Self {
        let digests = digests[..digests.len().min(MAX_MARKER_DIGESTS)].to_vec();
        Self { source, root_identity, digests, attempt_id: generate_client_id().0, saved_count: 0 }
    }

    pub fn from_value(value: &[u8]) -> Self {
        serde_json::from_slice(value).unwrap_or_else(|_| Self {
            source: String::from_utf8_lossy(value).into_owned(),
            ..Self::default()
        })
    }

    pub fn to_value(&self, saved_count: u64) -> Vec<u8> {
        serde_json::to_vec(&Self { saved_count, ..self.clone() }).expect("a marker is valid JSON")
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
