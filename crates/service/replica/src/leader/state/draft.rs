//! A log entry that is not appended yet. Dropping it has no effect.

use flushline_namespace::effects::encode_effect;
use flushline_namespace::key::Key;
use flushline_protocol::{
    ClientId, Effect, EntryChange, Errno, InodeId, LogPosition, Lsn, ServerEvent, codec,
};
use flushline_store::{Store, WriteBatchBuilder};
use serde::Serialize;

use super::deleted_inodes::DeletedRecord;
use crate::context::ReplicaContext;
use crate::leader::executed_records::read_value;
use crate::leader::unsaved_entries::{ObjectHash, QuotaRelease};
use crate::leader::wait::{Stop, TaskResult};

#[derive(Default)]
pub struct DraftEntry {
    /// The position that the entry will have.
    pub position: LogPosition,
    /// The first entry of its call on this shard, which orders the notices.
    pub first_lsn: Lsn,
    /// The client that gets a provisional reply for the entry.
    pub replaying_client: Option<ClientId>,
    /// See [`flushline_protocol::EntryLabel::decode_with_error`].
    pub(super) resource_error: Option<Errno>,
    pub quota_releases: Vec<(flushline_protocol::QuotaId, QuotaRelease)>,
    pub(super) batch: WriteBatchBuilder,
    pub(super) label: Vec<u8>,
    pub(super) created_directories: Vec<InodeId>,
    pub(super) versioned_objects: Vec<ObjectHash>,
    pub(super) watched_changes: Vec<(InodeId, EntryChange)>,
    /// A file whose locks the entry changes.
    pub(super) unlocked_inode: Option<InodeId>,
    pub(super) deleted_records: Vec<DeletedRecord>,
}

impl DraftEntry {
    /// Records in the history and in the label that the entry fails its mutation with `ENOSPC`.
    pub fn mark_out_of_space(&mut self, context: &mut ReplicaContext) {
        context.record_event(ServerEvent::OutOfSpace { position: self.position });
        self.resource_error = Some(Errno::ENOSPC);
    }

    /// Like [`Self::mark_out_of_space`], for `EDQUOT`.
    pub fn mark_over_quota(&mut self, context: &mut ReplicaContext) {
        context.record_event(ServerEvent::OverQuota { position: self.position });
        self.resource_error = Some(Errno::EDQUOT);
    }

    /// Returns the encoded size of `value`.
    pub fn put(&mut self, key: &Key, value: &impl Serialize) -> usize {
        self.put_with(key, |buffer| codec::encode_into(value, buffer))
    }

    /// Like [`Self::put`], for the value that `encode_value` appends to its argument.
    #[inline]
    pub fn put_with(&mut self, key: &Key, encode_value: impl FnOnce(&mut Vec<u8>)) -> usize {
        self.batch.put_with(key, encode_value)
    }

    pub fn delete(&mut self, key: &Key) {
        self.batch.delete(key);
    }

    pub(super) fn write_effect(&mut self, store: &mut Store, effect: &Effect) -> TaskResult {
        let key = Key::for_effect(effect);
        self.batch.push_with(&key, |buffer| {
            encode_effect::<Stop>(effect, || Ok(read_value(store, &key)?), buffer)
        })?;
        Ok(())
    }
}
