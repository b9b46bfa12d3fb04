//! Builds and appends log entries.
//!
//! An entry holds plain writes, so followers apply it without reading or executing anything. A task
//! first drafts its entry, which may have to wait, and only then changes the leader's memory.

use flushline_consensus::{ExecutedPosition, MAX_PROPOSAL_BYTES, ProposalPriority};
use flushline_namespace::effects::{count_created_inodes, encode_effect};
use flushline_namespace::key::{Key, Table};
use flushline_namespace::value;
use flushline_protocol::{
    ClientId, Effect, EntryChange, EntryLabel, FileKind, Inode, InodeId, LogPosition, Lsn, codec,
};
use flushline_store::{Store, WriteBatchBuilder};
use serde::Serialize;

use super::ExecutedState;
use super::deleted_inodes::DeletedRecord;
use super::path_versions::changes_version;
use super::unsaved_entries::ObjectHash;
use crate::context::ReplicaContext;
use crate::leader::executed_records::read_value;
use crate::leader::scheduler::tasks::{Stop, TaskResult, Wait};

/// The maximum encoded size of a record with one LSN of another shard, or of a `Prepare`.
pub const BYTES_PER_SHARD: usize = 24;

#[derive(Default)]
pub struct DraftEntry {
    /// The position that the entry will have.
    pub position: LogPosition,
    /// The first entry of its call on this shard, which orders the notices.
    pub first_lsn: Lsn,
    /// The client that gets a provisional reply for the entry.
    pub replaying_client: Option<ClientId>,
    batch: WriteBatchBuilder,
    label: Vec<u8>,
    created_directories: Vec<InodeId>,
    versioned_objects: Vec<ObjectHash>,
    watched_changes: Vec<(InodeId, EntryChange)>,
    deleted_records: Vec<DeletedRecord>,
}

impl DraftEntry {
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

    fn write_effect(&mut self, store: &mut Store, effect: &Effect) -> TaskResult {
        let key = Key::for_effect(effect);
        self.batch.push_with(&key, |buffer| {
            encode_effect::<Stop>(effect, || Ok(read_value(store, &key)?), buffer)
        })?;
        Ok(())
    }
}

impl ExecutedState {
    /// Drafts an entry with those of `effects` that belong to this shard.
    pub fn draft_entry(
        &self,
        context: &mut ReplicaContext,
        effects: &[Effect],
    ) -> TaskResult<Box<DraftEntry>> {
        self.draft_entry_with(context, effects, ProposalPriority::Normal)
    }

    pub fn draft_entry_with(
        &self,
        context: &mut ReplicaContext,
        effects: &[Effect],
        priority: ProposalPriority,
    ) -> TaskResult<Box<DraftEntry>> {
        if !context.can_append_with(priority) {
            return Err(Stop::Wait(Wait::LogSpace));
        }
        let mut draft = self.spare_draft.take().unwrap_or_default();
        draft.position = context.node.next_position();
        (draft.first_lsn, draft.replaying_client) = (draft.position.lsn, None);
        let (shard, store) = (context.config.shard, context.node.store_mut());
        let mut inode_count_change = 0;
        for effect in effects {
            if effect.shard() != shard {
                continue;
            }
            if let Effect::SetEntry { parent, name, child } = effect
                && self.watches.is_watched(*parent)
            {
                let (position, name) = (draft.position, name.clone());
                draft.watched_changes.push((*parent, EntryChange { position, name, child: *child }))
            }
            if let Effect::DeleteInode(id) = *effect {
                draft.deleted_records.extend(DeletedRecord::read_before(id, effects, store));
            }
            draft.write_effect(store, effect)?;
            inode_count_change += count_created_inodes(effect);
            if changes_version(effect, store)? {
                draft.versioned_objects.push(ObjectHash::new(&effect.to_object()));
            }
            if matches!(effect, Effect::UpdateContents { .. } | Effect::AddEntries { .. }) {
                draft.batch.mark_update();
            }
            if let Effect::CreateInode(Inode { attributes, .. }) = effect
                && attributes.kind == FileKind::Directory
            {
                draft.created_directories.push(attributes.id);
            }
        }
        if inode_count_change != 0 {
            let key = Key::new(Table::InodeCount);
            let inode_count = value::decode_counter(read_value(store, &key)?)?;
            draft.put(&key, &inode_count.saturating_add_signed(inode_count_change));
        }
        Ok(draft)
    }

    /// Appends `draft` to the log and makes it part of the executed state.
    pub fn append_entry(
        &mut self,
        context: &mut ReplicaContext,
        label: &EntryLabel,
        mut draft: Box<DraftEntry>,
    ) -> ExecutedPosition {
        draft.label.clear();
        codec::encode_into(label, &mut draft.label);
        // Otherwise the LSNs wait for the next entry. That takes the decision of thousands of participants.
        let entry_bytes = draft.label.len() + draft.batch.as_bytes().len();
        if entry_bytes + usize::from(context.config.shard_count) * BYTES_PER_SHARD
            <= MAX_PROPOSAL_BYTES
        {
            self.rollback_detector.write_peer_lsns(&mut draft);
        }
        let position = context.node.propose(&draft.label, &draft.batch);
        draft.batch.clear();
        assert_eq!(*position, draft.position, "another entry was appended after the draft");
        if let EntryLabel::Executed(_)
        | EntryLabel::Decided { is_executed: true, .. }
        | EntryLabel::Resolved { is_executed: true, .. } = label
        {
            self.first_mutation.get_or_insert(position.lsn);
        }
        for record in draft.deleted_records.drain(..) {
            self.deleted_inodes.insert_record(record);
        }
        self.path_versions.record_changes(position.lsn, draft.versioned_objects.drain(..));
        for directory in draft.created_directories.drain(..) {
            self.unsaved_entries.record_created_directory(position.lsn, directory);
        }
        if let Some(client) = draft.replaying_client {
            self.unsaved_entries.record_provisional_entry(position.lsn, client);
        }
        self.watches.report_changes(
            position.into(),
            draft.first_lsn,
            draft.watched_changes.drain(..),
        );
        self.spare_draft.set(Some(draft));
        position
    }
}
