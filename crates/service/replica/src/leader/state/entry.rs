//! Builds and appends log entries.
//!
//! An entry holds plain writes, so followers apply it without reading or executing anything. A task
//! first drafts its entry, which may have to wait, and only then changes the leader's memory.

use flushline_consensus::{ExecutedPosition, MAX_PROPOSAL_BYTES, ProposalPriority};
use flushline_namespace::effects::count_created_inodes;
use flushline_namespace::key::{Key, Table};
use flushline_namespace::value;
use flushline_protocol::{Effect, EntryChange, EntryLabel, FileKind, Inode, codec};
use flushline_store::ReadToken;

use super::ExecutedState;
use super::changelog::EffectSource;
use super::deleted_inodes::DeletedRecord;
use super::draft::DraftEntry;
use super::path_versions::changes_version;
use crate::context::ReplicaContext;
use crate::leader::executed_records::read_value;
use crate::leader::rules::prepare_size::BYTES_PER_SHARD;
use crate::leader::unsaved_entries::ObjectHash;
use crate::leader::wait::{Stop, TaskResult, Wait};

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
        self.draft_entry_for(context, effects, priority, EffectSource::Internal)
    }

    pub fn draft_entry_for(
        &self,
        context: &mut ReplicaContext,
        effects: &[Effect],
        priority: ProposalPriority,
        source: EffectSource,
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
            // `get_deleted` returns the attributes too, so a cold overflow record is worth a read.
            if let Effect::SetXattrs { inode, value: None } = *effect
                && let Err(miss) = read_value(store, &Key::for_xattrs(inode))
                && miss.0 != ReadToken::REPAIR
            {
                return Err(miss.into());
            }
            if let Effect::DeleteInode(id) = *effect {
                draft.deleted_records.extend(DeletedRecord::read_before(id, effects, store));
            }
            if let Effect::SetHandle { inode, client, handle, is_open: false } = *effect {
                draft.release_file_locks(store, inode, client, handle)?;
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
        self.quotas.record_effects(context, &mut draft, effects)?;
        self.changelog.record_effects(context, &mut draft, effects, source)?;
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
        if let error @ Some(_) = draft.resource_error.take() {
            codec::encode_into(&error, &mut draft.label);
        }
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
        if let Some(inode) = draft.unlocked_inode.take() {
            self.file_lock_waits.record_change(inode);
        }
        self.path_versions.record_changes(position.lsn, draft.versioned_objects.drain(..));
        for directory in draft.created_directories.drain(..) {
            self.unsaved_entries.record_created_directory(position.lsn, directory);
        }
        for (quota, release) in draft.quota_releases.drain(..) {
            self.unsaved_entries.record_quota_release(position.lsn, quota, release);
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
