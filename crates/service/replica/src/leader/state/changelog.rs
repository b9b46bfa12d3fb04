//! Writes and trims the changelog.
//!
//! A changelog entry is a record in the log entry that it describes, so it is saved, replicated and lost with
//! that one. While no consumer is registered, nothing is written.

use std::cell::Cell;
use std::ops::ControlFlow;

use flushline_consensus::ProposalPriority;
use flushline_faults::{Limit, LimitName, Mutant};
use flushline_namespace::key::{Key, Table, decode_consumer, decode_integer};
use flushline_namespace::overflow::{attach_overflow, find_overflow_bytes};
use flushline_namespace::value::decode_inode;
use flushline_protocol::{
    CallSummary, Change, ChangelogEntry, ChangelogPosition, Consumer, Effect, EntryLabel, Era,
    Inode, InodeState, LogPosition, Lsn, Name, NameRef, Prepare, Request, ShardId, codec,
};
use flushline_store::{Store, iter_writes};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::ExecutedState;
use super::draft::DraftEntry;
use crate::context::ReplicaContext;
use crate::leader::executed_records::{read_record, read_value, scan_prefix};
use crate::leader::wait::{Stop, TaskResult};

/// The changelog may take this fraction of a disk, or of its reserve while it is low on space.
const SPACE_DIVISOR: u64 = 16;
const MAX_RETAINED_BYTES: Limit<u64> = Limit::new(LimitName::ChangelogBytes, 16 << 30);
/// An excess of this fraction of the limit starts the trimming before the next cleanup.
const EXCESS_DIVISOR: u64 = 16;
/// A delete takes 19 bytes, so over half of the log entry remains for the LSNs of peers.
const MAX_TRIMMED_PER_ENTRY: usize = 4096;
const KEY_BYTES: u64 = 17;

/// Why an entry has its effects.
#[derive(Clone, Copy)]
pub enum EffectSource<'a> {
    /// The shard acts by itself.
    Internal,
    Call(&'a Request),
    /// The effects are those of all participants.
    Decision(&'a Request, &'a [Prepare]),
    /// A transaction has succeeded in this entry of its deciding shard.
    Resolution(ShardId, LogPosition),
}

/// The record under the key [`Table::Changelog`] alone.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Retention {
    /// The keys and values of all stored entries.
    pub retained_bytes: u64,
    /// No entry up to here is stored.
    deleted_through: ChangelogPosition,
    /// The last entry that was deleted or omitted.
    pub lost_through: ChangelogPosition,
}

#[derive(Default)]
pub struct Changelog {
    /// `None` until the consumers are read.
    has_consumers: Cell<Option<bool>>,
    is_trim_due: Cell<bool>,
}

pub fn build_entry_key(position: ChangelogPosition) -> Key {
    Key::from_parts(Table::Changelog, position.era.0, &position.lsn.0.to_be_bytes())
}

pub fn decode_entry_key(key: &[u8]) -> TaskResult<ChangelogPosition> {
    Ok(ChangelogPosition { era: Era(decode_integer(key, 0)?), lsn: Lsn(decode_integer(key, 1)?) })
}

/// Returns the limit on [`Retention::retained_bytes`].
pub fn compute_max_bytes(context: &ReplicaContext) -> u64 {
    let max_bytes = compute_normal_max_bytes(context);
    match context.node.is_low_on_space() {
        true => max_bytes.min(context.node.store().reserved_bytes() / SPACE_DIVISOR),
        false => max_bytes,
    }
}

fn compute_normal_max_bytes(context: &ReplicaContext) -> u64 {
    (context.config.node.store.capacity_bytes / SPACE_DIVISOR).min(MAX_RETAINED_BYTES.get())
}

pub fn read_retention(store: &mut Store) -> TaskResult<Retention> {
    Ok(read_record(store, &Key::new(Table::Changelog))?.unwrap_or_default())
}

/// Reads the executed state.
pub fn list_consumers(store: &mut Store) -> TaskResult<Vec<(Name, Consumer)>> {
    let (prefix, mut consumers) = (Key::new(Table::ChangelogConsumer), Vec::new());
    scan_prefix(store, &prefix, &prefix, |key, value| {
        consumers.push((decode_consumer(key)?.into(), codec::decode(value)?));
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(consumers)
}

impl Changelog {
    /// Call it after each entry that adds or removes a consumer.
    pub fn invalidate_consumers(&self) {
        self.has_consumers.set(None);
    }

    pub fn is_trim_due(&self) -> bool {
        self.is_trim_due.get()
    }

    pub fn request_trim(&self) {
        self.is_trim_due.set(true);
    }

    /// Adds to `draft`, which has the writes of `effects`, the changelog entry that describes them.
    #[inline]
    pub(super) fn record_effects(
        &self,
        context: &mut ReplicaContext,
        draft: &mut DraftEntry,
        effects: &[Effect],
        source: EffectSource,
    ) -> TaskResult {
        if self.has_consumers.get() == Some(false) {
            return Ok(());
        }
        self.write_entry(context, draft, effects, source)
    }

    fn write_entry(
        &self,
        context: &mut ReplicaContext,
        draft: &mut DraftEntry,
        effects: &[Effect],
        source: EffectSource,
    ) -> TaskResult {
        // A participant that only read has no effects, but its later entries must follow the decision.
        let is_resolution = matches!(source, EffectSource::Resolution(..));
        if effects.is_empty() && !is_resolution {
            return Ok(());
        }
        let (shard, store) = (context.config.shard, context.node.store_mut());
        if self.has_consumers.get().is_none() {
            let has_consumers = !list_consumers(store)?.is_empty();
            self.has_consumers.set(Some(has_consumers));
            if !has_consumers {
                return Ok(());
            }
        }
        let changes = list_changes(store, shard, draft, effects, is_resolution)?;
        if changes.is_empty() && !is_resolution {
            return Ok(());
        }
        let (mut retention, position) = (read_retention(store)?, draft.position.into());
        // The trimming has fallen behind, for example because it waits for a repair.
        if retention.retained_bytes >= 2 * compute_normal_max_bytes(context) {
            retention.lost_through = position;
        } else {
            let entry = build_entry(source, &changes[..]);
            retention.retained_bytes +=
                KEY_BYTES + draft.put(&build_entry_key(position), &entry) as u64;
        }
        draft.put(&Key::new(Table::Changelog), &retention);
        let max_bytes = compute_max_bytes(context);
        if retention.retained_bytes > max_bytes + max_bytes / EXCESS_DIVISOR {
            self.request_trim();
        }
        Ok(())
    }
}

fn build_entry<C>(source: EffectSource, changes: C) -> ChangelogEntry<C> {
    let summarize = |Request { id, call, .. }: &Request| CallSummary {
        id: *id,
        kind: call.operation.kind(),
        uid: call.caller.uid,
        time: call.time,
    };
    let (call, predecessors) = match source {
        EffectSource::Internal => (None, Vec::new()),
        EffectSource::Call(request) => (Some(summarize(request)), Vec::new()),
        EffectSource::Decision(request, prepares) => {
            let prepares = prepares.iter().filter(|_| !Mutant::ChangelogOmitsPrepares.is_active());
            let predecessors = prepares.map(|prepare| (prepare.shard, prepare.position.into()));
            (Some(summarize(request)), predecessors.collect())
        }
        EffectSource::Resolution(shard, position) => (None, vec![(shard, position.into())]),
    };
    ChangelogEntry { call, predecessors, changes }
}

fn build_inode_state(inode: &Inode) -> InodeState {
    let xattrs = inode.xattrs.iter().map(|(name, value)| (name.clone(), value.clone()));
    InodeState {
        attributes: inode.attributes,
        symlink_target: inode.symlink_target.clone(),
        xattrs: Some(xattrs.collect()),
    }
}

/// Like [`build_inode_state`], for an `inode` that one of `effects` writes.
fn build_written_state(inode: &Inode, effects: &[Effect]) -> TaskResult<InodeState> {
    if find_overflow_bytes(inode).is_none() {
        return Ok(build_inode_state(inode));
    }
    let overflow = effects.iter().find_map(|effect| match effect {
        Effect::SetXattrs { inode: id, value } if *id == inode.attributes.id => value.as_deref(),
        _ => None,
    });
    let mut inode = inode.clone();
    attach_overflow(&mut inode, overflow)?;
    let state = build_inode_state(&inode);
    Ok(InodeState { xattrs: state.xattrs.filter(|_| overflow.is_some()), ..state })
}

/// The decision has recorded the changes of a resolution that do not depend on the state of `shard`.
fn list_changes<'a>(
    store: &mut Store,
    shard: ShardId,
    draft: &DraftEntry,
    effects: &'a [Effect],
    is_resolution: bool,
) -> TaskResult<SmallVec<[Change<NameRef<'a>>; 4]>> {
    // An open or a close rewrites its inode only for the count of handles.
    let changes_handle = effects.iter().any(|effect| matches!(effect, Effect::SetHandle { .. }));
    let mut changes = SmallVec::new();
    for effect in effects {
        changes.push(match *effect {
            Effect::UpdateContents { directory, .. } | Effect::AddEntries { directory, .. } => {
                let key = Key::for_inode(directory);
                let write = iter_writes(draft.batch.as_bytes()).find(|(other, _)| **other == *key);
                let Some((_, Some(value))) = write else { continue };
                let Inode { attributes, symlink_target, .. } = decode_inode(directory, value)?;
                Change::Contents(InodeState { attributes, symlink_target, xattrs: None })
            }
            Effect::DeleteInode(id) if id.stripe_index() > 0 => continue,
            Effect::DeleteInode(_)
                if changes_handle && Mutant::CloseOmitsFreeRecord.is_active() =>
            {
                continue;
            }
            Effect::DeleteInode(id) if id.shard() == shard => {
                let Some(value) = read_value(store, &Key::for_inode(id))? else { continue };
                let mut inode = decode_inode(id, value)?;
                if find_overflow_bytes(&inode).is_some() {
                    attach_overflow(&mut inode, read_value(store, &Key::for_xattrs(id))?)?;
                }
                let mut state = build_inode_state(&inode);
                state.attributes.link_count = 0;
                Change::Freed(state)
            }
            _ if is_resolution => continue,
            Effect::DeleteInode(id) => Change::Deleted(id),
            Effect::SetEntry { parent, ref name, child } => {
                Change::Entry { parent: parent.to_directory(), name: name.to_ref(), child }
            }
            Effect::CreateInode(ref inode) => Change::Created(build_written_state(inode, effects)?),
            Effect::UpdateInode(_) if changes_handle => continue,
            Effect::UpdateInode(ref inode) => Change::Updated(build_written_state(inode, effects)?),
            Effect::SetParent { .. }
            | Effect::SetHandle { .. }
            | Effect::SetNextNumber { .. }
            | Effect::SetXattrs { .. } => {
                continue;
            }
        });
    }
    Ok(changes)
}

impl ExecutedState {
    /// Appends at most one entry. It does not park: after a cache miss or with a full log, a later call repeats it.
    #[inline]
    pub fn trim_changelog(&mut self, context: &mut ReplicaContext) {
        if self.changelog.is_trim_due.get() && context.node.is_serving() {
            let result = self.delete_oldest_entries(context);
            self.changelog.is_trim_due.set(matches!(result, Ok(true) | Err(Stop::Wait(_))));
        }
    }

    /// Deletes entries that no consumer can read any more, or that exceed the limit. Returns whether more may remain.
    fn delete_oldest_entries(&mut self, context: &mut ReplicaContext) -> TaskResult<bool> {
        let (max_bytes, era) = (compute_max_bytes(context), context.node.term().era());
        let store = context.node.store_mut();
        let mut retention = read_retention(store)?;
        if retention.retained_bytes == 0 || self.rollback_detector.find_rollback().is_some() {
            return Ok(false);
        }
        let consumers = list_consumers(store)?;
        let read_through = (consumers.iter())
            .map(|(_, consumer)| consumer.acknowledged.max(consumer.lost_through))
            .min();
        let unreadable_through = retention.lost_through.max(ChangelogPosition { era, lsn: Lsn(0) });
        let (mut positions, mut is_at_end) = (Vec::new(), true);
        let start = build_entry_key(retention.deleted_through).into_successor();
        let result = scan_prefix(store, &Key::new(Table::Changelog), &start, |key, value| {
            let position = decode_entry_key(key)?;
            let is_needed =
                read_through.is_some_and(|read| position > read.max(unreadable_through));
            if is_needed && retention.retained_bytes <= max_bytes
                || positions.len() == MAX_TRIMMED_PER_ENTRY
            {
                is_at_end = false;
                return Ok(ControlFlow::Break(()));
            }
            let entry_bytes = KEY_BYTES + value.len() as u64;
            retention.retained_bytes = retention.retained_bytes.saturating_sub(entry_bytes);
            positions.push(position);
            Ok(ControlFlow::Continue(()))
        });
        if result.is_ok() && is_at_end {
            // `discard-damage` removes entries without counting them.
            retention.retained_bytes = 0;
        } else if positions.is_empty() {
            return result.map(|()| false);
        }
        let mut draft = self.draft_entry_with(context, &[], ProposalPriority::High)?;
        for &position in &positions {
            draft.delete(&build_entry_key(position));
            retention.deleted_through = position;
        }
        if !Mutant::ChangelogHidesGap.is_active() {
            retention.lost_through = retention.lost_through.max(retention.deleted_through);
        }
        draft.put(&Key::new(Table::Changelog), &retention);
        self.append_entry(context, &EntryLabel::Internal, draft);
        Ok(result.is_err() || positions.len() == MAX_TRIMMED_PER_ENTRY)
    }
}
