//! The requests with which a backup takes its cut and reads it. `docs/spec/backup.md` gives their order.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{self, DecodeError};
use crate::{EntryLabel, KeyRange, LogPosition, ShardId};

/// The longest pause that a leader grants.
pub const MAX_BACKUP_PAUSE: Duration = Duration::from_secs(2);
/// A replica releases a snapshot that no request has named for this long.
pub const BACKUP_SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(60);
/// A page ends with the record at which its keys and values reach this size.
pub const MAX_BACKUP_PAGE_BYTES: u32 = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupRequest {
    /// The serving leader appends no entry until `Cut`, `Resume` or `timeout`.
    Pause {
        timeout: Duration,
    },
    Resume,
    /// Ends the pause. If the leader's log still ends at `after`, it appends a cut entry, at which
    /// every replica takes a snapshot. The reply waits until that entry is saved.
    Cut {
        after: LogPosition,
    },
    /// Reads the first records in `keys` from this replica's snapshot at `cut`.
    Read {
        cut: LogPosition,
        keys: KeyRange,
        max_bytes: u32,
    },
    /// Restarts the timeout of the snapshot at this cut.
    Retain(LogPosition),
    Release(LogPosition),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupReply {
    /// The leader's log ends at `position`, and has no transaction with a shard above `last_peer`.
    Paused { position: LogPosition, last_peer: ShardId },
    /// The cut entry at this position is saved.
    Cut(LogPosition),
    /// `next_key` starts the unread part of the range, if there is one.
    Page { records: RecordPage, record_count: u32, next_key: Option<Vec<u8>> },
    /// The replica has passed the cut and has no usable snapshot of it.
    SnapshotLost,
}

impl EntryLabel {
    /// Equals a comparison of the decoded `label`, but decodes no label that has fields.
    #[inline]
    pub fn is_backup_cut(label: &[u8]) -> bool {
        label.len() == 1 && Self::from_bytes(label) == Self::BackupCut
    }
}

/// Stored records in key order. Each is the length of the prefix that its key shares with the
/// previous one, the rest of the key, and the value, in postcard encoding. Backups store pages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordPage(pub Bytes);

impl RecordPage {
    pub fn visit_records<E: From<DecodeError>>(
        &self,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let (mut input, mut key) = (&self.0[..], Vec::new());
        while !input.is_empty() {
            let ((shared_length, suffix, value), remainder): ((usize, &[u8], &[u8]), _) =
                postcard::take_from_bytes(input).map_err(DecodeError::from)?;
            if shared_length > key.len() {
                return Err(DecodeError::from(postcard::Error::DeserializeBadEncoding).into());
            }
            key.truncate(shared_length);
            key.extend_from_slice(suffix);
            visit(&key, value)?;
            input = remainder;
        }
        Ok(())
    }
}

#[derive(Default)]
pub struct RecordPageBuilder {
    bytes: Vec<u8>,
    last_key: Vec<u8>,
}

impl RecordPageBuilder {
    #[inline]
    pub fn add_record(&mut self, key: &[u8], value: &[u8]) {
        let pairs = std::iter::zip(key, &self.last_key);
        let shared_length = pairs.take_while(|(left, right)| left == right).count();
        let suffix = &key[shared_length..];
        codec::encode_into(&(shared_length, suffix.len()), &mut self.bytes);
        self.bytes.extend_from_slice(suffix);
        codec::encode_into(&value.len(), &mut self.bytes);
        self.bytes.extend_from_slice(value);
        self.last_key.truncate(shared_length);
        self.last_key.extend_from_slice(suffix);
    }

    pub fn into_page(self) -> RecordPage {
        RecordPage(self.bytes.into())
    }
}
