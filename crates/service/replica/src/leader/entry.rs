//! Builds and appends log entries.
//!
//! An entry holds plain writes, so followers apply it without reading or executing anything. A task
//! first drafts its entry, which may have to wait, and only then changes the leader's memory.

use flushline_consensus::ExecutedPosition;
use flushline_faults::Mutant;
use flushline_namespace::key::{Key, Table};
use flushline_namespace::value::{self, MalformedRecord};
use flushline_protocol::{Child, ClientId, Effect, EntryLabel, InodeId, LogPosition, Name, codec};
use flushline_store::WriteBatchBuilder;
use serde::Serialize;

use super::overlay::{ObjectHash, ObjectHashes};
use super::path_versions::changes_version;
use super::state::ExecutedState;
use super::tasks::{Stop, TaskResult, Wait};
use crate::gate::{Dependency, Message};
use crate::host::Host;

/// Passed from each entry to the next, so that they stay allocated and in the CPU cache.
#[derive(Default)]
pub struct DraftBuffers {
    batch: WriteBatchBuilder,
    value: Vec<u8>,
}

pub struct DraftEntry {
    /// The position that the entry will have.
    pub position: LogPosition,
    /// The client that gets a provisional reply for the entry.
    pub replaying_client: Option<ClientId>,
    buffers: DraftBuffers,
    changed_objects: ObjectHashes,
    versioned_objects: ObjectHashes,
    watched_changes: Vec<(InodeId, Name, Option<Child>)>,
}

impl DraftEntry {
    pub fn put(&mut self, key: &Key, value: &impl Serialize) {
        self.put_with(key, |buffer| codec::encode_into(value, buffer));
    }

    pub fn delete(&mut self, key: &Key) {
        self.buffers.batch.delete(key);
    }

    fn put_with(&mut self, key: &Key, encode: impl FnOnce(&mut Vec<u8>)) {
        self.buffers.value.clear();
        encode(&mut self.buffers.value);
        self.buffers.batch.put(key, &self.buffers.value);
    }

    /// Adds the write of an effect that replaces a whole record.
    fn write_effect(&mut self, key: &Key, effect: &Effect) {
        match effect {
            Effect::SetEntry { parent, child: Some(child), .. } => {
                self.put_with(key, |buffer| value::encode_child(*parent, *child, buffer))
            }
            Effect::CreateInode(inode) | Effect::UpdateInode(inode) => {
                self.put_with(key, |buffer| value::encode_inode(inode, buffer))
            }
            Effect::SetParent { parent: Some(parent), .. } => self.put(key, parent),
            Effect::SetHandle { is_open: true, .. } => self.put(key, &()),
            Effect::SetNextNumber { number, .. } => self.put(key, number),
            Effect::SetEntry { child: None, .. }
            | Effect::DeleteInode(_)
            | Effect::SetParent { parent: None, .. }
            | Effect::SetHandle { is_open: false, .. } => self.delete(key),
            Effect::UpdateContents { .. } => unreachable!("directory contents have no key"),
        }
    }
}

impl ExecutedState {
    /// Drafts an entry with those of `effects` that belong to this shard.
    pub fn draft_entry(&self, host: &mut Host, effects: &[Effect]) -> TaskResult<DraftEntry> {
        if !host.node.has_capacity() {
            return Err(Stop::Wait(Wait::LogSpace));
        }
        let mut draft = DraftEntry {
            position: host.node.next_position(),
            replaying_client: None,
            buffers: std::mem::take(&mut host.draft_buffers),
            changed_objects: ObjectHashes::new(),
            versioned_objects: ObjectHashes::new(),
            watched_changes: Vec::new(),
        };
        let (shard, store) = (host.config.shard, host.node.store_mut());
        let mut inode_count_change = 0;
        for effect in effects {
            let object = effect.to_object();
            match effect {
                _ if object.shard() != shard => continue,
                Effect::CreateInode(_) => inode_count_change += 1,
                Effect::DeleteInode(_) => inode_count_change -= 1,
                Effect::SetEntry { parent, name, child } if self.watches.is_watched(*parent) => {
                    draft.watched_changes.push((*parent, name.clone(), *child))
                }
                Effect::UpdateContents { directory, time, size_change, link_change } => {
                    let key = Key::for_inode(*directory);
                    let stored = self.overlay.get(store, &key)?.ok_or(MalformedRecord)?;
                    let mut inode = value::decode_inode(*directory, stored)?;
                    flushline_namespace::update_contents(
                        &mut inode.attributes,
                        *time,
                        *size_change,
                        *link_change,
                    );
                    draft.put_with(&key, |buffer| value::encode_inode(&inode, buffer));
                }
                _ => {}
            }
            if let Some(key) = Key::for_object(&object) {
                draft.write_effect(&key, effect);
            }
            if changes_version(effect, &self.overlay, store)? {
                draft.versioned_objects.push(ObjectHash::new(&object));
            }
            draft.changed_objects.push(ObjectHash::new(&object));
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
        host: &mut Host,
        label: &EntryLabel,
        mut draft: DraftEntry,
    ) -> ExecutedPosition {
        self.rollback_detector.write_peer_lsns(&mut draft);
        draft.buffers.value.clear();
        codec::encode_into(label, &mut draft.buffers.value);
        let (position, batch) = host.node.propose(&draft.buffers.value, &draft.buffers.batch);
        draft.buffers.batch.clear();
        host.draft_buffers = draft.buffers;
        assert_eq!(*position, draft.position, "another entry was appended after the draft");
        if let EntryLabel::Executed(_)
        | EntryLabel::Decided { is_executed: true, .. }
        | EntryLabel::Resolved { is_executed: true, .. } = label
        {
            self.first_mutation.get_or_insert(position.lsn);
        }
        self.path_versions.record_changes(position.lsn, draft.versioned_objects);
        self.overlay.push_entry(position.lsn, batch, draft.changed_objects, draft.replaying_client);

        let dependency = Dependency::from(position).drop_if_active(Mutant::EarlyNotice);
        for (directory, name, child) in draft.watched_changes {
            for (connection, notice) in
                self.watches.create_notices(*position, directory, name, child)
            {
                host.gate.send_when_saved(dependency, Message::Notice(connection, notice));
            }
        }
        position
    }
}
