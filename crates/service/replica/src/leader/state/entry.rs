//! Builds and appends log entries.
//!
//! An entry holds plain writes, so followers apply it without reading or executing anything. A task
//! first drafts its entry, which may have to wait, and only then changes the leader's memory.

use flushline_consensus::{ExecutedPosition, MAX_PROPOSAL_BYTES, ProposalPriority};
use flushline_namespace::effects::{count_created_inodes, encode_effect};
use flushline_namespace::key::{Key, Table};
use flushline_namespace::value;
use flushline_protocol::{
    ClientId, Effect, EntryChange, EntryLabel, FileKind, Inode, InodeId, LogPosition, Lsn, Object,
    codec,
};
use flushline_store::{Store, WriteBatchBuilder};
use serde::Serialize;
use smallvec::SmallVec;

use super::ExecutedState;
use super::deleted_inodes::DeletedRecord;
use super::overlay::{ObjectHash, ObjectHashes, Overlay};
use super::path_versions::changes_version;
use crate::context::ReplicaContext;
use crate::leader::scheduler::tasks::{Stop, TaskResult, Wait};

/// The maximum encoded size of a record with one LSN of another shard, or of a `Prepare`.
pub const BYTES_PER_SHARD: usize = 24;

/// Passed from each entry to the next, so that they stay allocated and in the CPU cache.
#[derive(Default)]
pub struct DraftBuffers {
    batch: WriteBatchBuilder,
    label: Vec<u8>,
}

pub struct DraftEntry {
    /// The position that the entry will have.
    pub position: LogPosition,
    /// The first entry of its call on this shard, which orders the notices.
    pub first_lsn: Lsn,
    /// The client that gets a provisional reply for the entry.
    pub replaying_client: Option<ClientId>,
    buffers: DraftBuffers,
    created_directories: SmallVec<[InodeId; 1]>,
    versioned_objects: ObjectHashes,
    watched_changes: Vec<(InodeId, EntryChange)>,
    deleted_records: Vec<DeletedRecord>,
}

impl DraftEntry {
    /// Returns the encoded size of `value`.
    pub fn put(&mut self, key: &Key, value: &impl Serialize) -> usize {
        self.buffers.batch.put_with(key, |buffer| codec::encode_into(value, buffer))
    }

    pub fn delete(&mut self, key: &Key) {
        self.buffers.batch.delete(key);
    }

    fn write_effect(
        &mut self,
        overlay: &Overlay,
        store: &mut Store,
        effect: &Effect,
    ) -> TaskResult {
        let key = Key::for_effect(effect);
        self.buffers.batch.push_with(&key, |buffer| {
            encode_effect::<Stop>(effect, || Ok(overlay.get(store, &key)?), buffer)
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
    ) -> TaskResult<DraftEntry> {
        self.draft_entry_with(context, effects, ProposalPriority::Normal)
    }

    pub fn draft_entry_with(
        &self,
        context: &mut ReplicaContext,
        effects: &[Effect],
        priority: ProposalPriority,
    ) -> TaskResult<DraftEntry> {
        if !context.can_append_with(priority) {
            return Err(Stop::Wait(Wait::LogSpace));
        }
        let mut draft = DraftEntry {
            position: context.node.next_position(),
            first_lsn: context.node.next_position().lsn,
            replaying_client: None,
            buffers: std::mem::take(&mut context.draft_buffers),
            created_directories: SmallVec::new(),
            versioned_objects: ObjectHashes::new(),
            watched_changes: Vec::new(),
            deleted_records: Vec::new(),
        };
        let (shard, store) = (context.config.shard, context.node.store_mut());
        let mut inode_count_change = 0;
        for effect in effects {
            let object = effect.to_object();
            if object.shard() != shard {
                continue;
            }
            if let Effect::SetEntry { parent, name, child } = effect
                && self.watches.is_watched(*parent)
            {
                let (position, name) = (draft.position, name.clone());
                draft.watched_changes.push((*parent, EntryChange { position, name, child: *child }))
            }
            draft.deleted_records.extend(DeletedRecord::read_before(
                effect,
                effects,
                &self.overlay,
                store,
            ));
            draft.write_effect(&self.overlay, store, effect)?;
            inode_count_change += count_created_inodes(effect);
            if changes_version(effect, &self.overlay, store)? {
                draft.versioned_objects.push(ObjectHash::new(&object));
            }
            if matches!(object, Object::Contents(_)) {
                draft.buffers.batch.mark_update();
            }
            if let Effect::CreateInode(Inode { attributes, .. }) = effect
                && attributes.kind == FileKind::Directory
            {
                draft.created_directories.push(attributes.id);
            }
        }
        if inode_count_change != 0 {
            let key = Key::new(Table::InodeCount);
            let inode_count = value::decode_counter(self.overlay.get(store, &key)?)?;
            draft.put(&key, &inode_count.saturating_add_signed(inode_count_change));
        }
        Ok(draft)
    }

    /// Appends `draft` to the log and makes it part of the executed state.
    pub fn append_entry(
        &mut self,
        context: &mut ReplicaContext,
        label: &EntryLabel,
        mut draft: DraftEntry,
    ) -> ExecutedPosition {
        // Otherwise the LSNs wait for the next entry. That takes the decision of thousands of participants.
        let entry_bytes = codec::compute_size(label) + draft.buffers.batch.as_bytes().len();
        if entry_bytes + usize::from(context.config.shard_count) * BYTES_PER_SHARD
            <= MAX_PROPOSAL_BYTES
        {
            self.rollback_detector.write_peer_lsns(&mut draft);
        }
        draft.buffers.label.clear();
        codec::encode_into(label, &mut draft.buffers.label);
        let position = context.node.propose(&draft.buffers.label, &draft.buffers.batch);
        draft.buffers.batch.clear();
        context.draft_buffers = draft.buffers;
        assert_eq!(*position, draft.position, "another entry was appended after the draft");
        if let EntryLabel::Executed(_)
        | EntryLabel::Decided { is_executed: true, .. }
        | EntryLabel::Resolved { is_executed: true, .. } = label
        {
            self.first_mutation.get_or_insert(position.lsn);
        }
        for record in draft.deleted_records {
            self.deleted_inodes.insert_record(record);
        }
        self.path_versions.record_changes(position.lsn, draft.versioned_objects);
        for directory in draft.created_directories {
            self.overlay.record_created_directory(position.lsn, directory);
        }
        if let Some(client) = draft.replaying_client {
            self.overlay.record_provisional_entry(position.lsn, client);
        }

        self.watches.report_changes(position.into(), draft.first_lsn, draft.watched_changes);
        position
    }
}
