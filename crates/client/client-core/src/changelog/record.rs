//! Translates the changes of a changelog entry into one record for each operation.

use std::collections::VecDeque;

use flushline_namespace::{decode_import_count, merge_attributes};
use flushline_protocol::{
    Attributes, CallSummary, Change, ChangelogEntry, Child, FileKind, InodeId, InodeState, Name,
    OperationKind, ShardId,
};
use serde::Serialize;

/// The operations have the names of `flushline fs batch`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum ChangeKind {
    Create,
    Mkdir,
    Mknod,
    Symlink,
    Link,
    Unlink,
    Rmdir,
    Rename,
    Setattr,
    Setxattr,
    Removexattr,
    /// The inode has neither links nor handles, and never returns.
    Free,
    /// Earlier records are unavailable. The consumer must compare its state with the namespace.
    Gap,
}

/// One saved change of the namespace.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChangelogRecord {
    pub kind: ChangeKind,
    /// The inode that was created, linked, unlinked, moved, changed or freed. It is 0 for a gap, and if
    /// the shard of an unlinked inode had lost it.
    pub id: InodeId,
    /// The state of `id` after the change, unless that only moved it or removed its last name. That of
    /// [`ChangeKind::Free`] is its last state.
    pub inode: Option<InodeState>,
    /// The directory and the name that were added or removed, or the source of a rename.
    pub entry: Option<(InodeId, Name)>,
    /// The target of a rename.
    pub new_entry: Option<(InodeId, Name)>,
    /// What the target of a rename referred to.
    pub replaced: Option<InodeId>,
    /// The new states of other inodes: directories, their stripes, and a replaced inode that still exists.
    pub related_inodes: Vec<InodeState>,
    /// `None` if no call made the change directly.
    pub call: Option<CallSummary>,
    /// The shard that recorded it.
    pub shard: ShardId,
    /// For a gap, the shards whose records are missing.
    pub gap_shards: Vec<ShardId>,
}

impl ChangelogRecord {
    fn new(kind: ChangeKind, id: InodeId, shard: ShardId, call: Option<CallSummary>) -> Self {
        let (inode, entry, new_entry, replaced, related_inodes, gap_shards) = Default::default();
        Self {
            kind,
            id,
            inode,
            entry,
            new_entry,
            replaced,
            related_inodes,
            call,
            shard,
            gap_shards,
        }
    }

    /// Returns the attributes of `id` after the change. For a striped directory, that needs the states of all stripes.
    pub fn compute_attributes(&self) -> Option<Attributes> {
        let inode = self.inode.as_ref()?;
        // A removed directory has only one stripe.
        if !inode.id.is_striped() || inode.link_count == 0 {
            return Some(inode.attributes);
        }
        let find_state =
            |id| std::iter::once(inode).chain(&self.related_inodes).find(|it| it.id == id);
        let states = inode.id.iter_stripes().map(find_state).collect::<Option<Vec<_>>>()?;
        let import_counts = states.iter().map(|state| decode_import_count(&state.symlink_target));
        let stripes = Vec::from_iter(states.iter().map(|state| state.attributes));
        Some(merge_attributes(&stripes, import_counts.fold(0, i64::wrapping_add)))
    }

    /// Requires at least one shard.
    pub(super) fn for_gap(gap_shards: Vec<ShardId>) -> Self {
        let record = Self::new(ChangeKind::Gap, InodeId(0), gap_shards[0], None);
        Self { gap_shards, ..record }
    }
}

/// The changes of one entry by their role.
#[derive(Default)]
struct SortedChanges {
    removed_entry: Option<(InodeId, Name)>,
    added_entries: smallvec::SmallVec<[((InodeId, Name), Child); 1]>,
    /// Each with whether it is new.
    inodes: smallvec::SmallVec<[(InodeState, bool); 2]>,
    /// An existing inode, other than a directory whose entries change, that is updated or deleted.
    changed_id: Option<InodeId>,
    freed: Vec<InodeState>,
}

impl SortedChanges {
    fn new(changes: Vec<Change>) -> Self {
        let mut sorted = Self::default();
        for change in changes {
            match change {
                Change::Entry { parent, name, child: None } => {
                    sorted.removed_entry = Some((parent, name))
                }
                Change::Entry { parent, name, child: Some(child) } => {
                    sorted.added_entries.push(((parent, name), child))
                }
                Change::Created(state) => sorted.inodes.push((state, true)),
                Change::Contents(state) => sorted.inodes.push((state, false)),
                Change::Updated(state) => {
                    sorted.changed_id = Some(state.id.to_directory());
                    sorted.inodes.push((state, false));
                }
                Change::Deleted(id) => sorted.changed_id = Some(id),
                Change::Freed(state) => {
                    sorted.changed_id = Some(state.id);
                    sorted.freed.push(state);
                }
            }
        }
        sorted
    }

    fn take_inode(&mut self, id: InodeId) -> Option<(InodeState, bool)> {
        let index = self.inodes.iter().position(|(state, _)| state.id == id)?;
        Some(self.inodes.remove(index))
    }
}

fn get_creation_kind(kind: FileKind) -> ChangeKind {
    match kind {
        FileKind::File => ChangeKind::Create,
        FileKind::Directory => ChangeKind::Mkdir,
        FileKind::Symlink => ChangeKind::Symlink,
        _ => ChangeKind::Mknod,
    }
}

/// Appends the records of `entry`, which `shard` has recorded, to the empty `records`.
pub(super) fn append_records(
    shard: ShardId,
    ChangelogEntry { call, changes, .. }: ChangelogEntry,
    records: &mut VecDeque<ChangelogRecord>,
) {
    let (mut changes, call_kind) = (SortedChanges::new(changes), call.map(|call| call.kind));
    let build_record = |kind, id| ChangelogRecord::new(kind, id, shard, call);
    let mut added_entries = std::mem::take(&mut changes.added_entries);
    if let entry @ Some(_) = changes.removed_entry.take() {
        records.push_back(match added_entries.pop() {
            Some((new_entry, child)) => ChangelogRecord {
                entry,
                new_entry: Some(new_entry),
                replaced: changes.changed_id,
                ..build_record(ChangeKind::Rename, child.id)
            },
            None => {
                let id = changes.changed_id.unwrap_or_default();
                let kind = match call_kind {
                    Some(OperationKind::Rmdir | OperationKind::RmdirExpected) => ChangeKind::Rmdir,
                    _ => ChangeKind::Unlink,
                };
                let inode = changes.take_inode(id).map(|(state, _)| state);
                ChangelogRecord { entry, inode, ..build_record(kind, id) }
            }
        });
    }
    for (entry, child) in added_entries {
        let (inode, is_new) = changes.take_inode(child.id).unzip();
        // One import can add several names of an inode.
        let inode = inode.or_else(|| records.iter().rfind(|it| it.id == child.id)?.inode.clone());
        let kind =
            if is_new == Some(true) { get_creation_kind(child.kind) } else { ChangeKind::Link };
        records.push_back(ChangelogRecord {
            entry: Some(entry),
            inode,
            ..build_record(kind, child.id)
        });
    }
    if records.is_empty() {
        let kind = match call_kind {
            Some(OperationKind::Setxattr) => ChangeKind::Setxattr,
            Some(OperationKind::Removexattr) => ChangeKind::Removexattr,
            _ => ChangeKind::Setattr,
        };
        while let Some(id) = changes.inodes.first().map(|(state, _)| state.id.to_directory()) {
            let inode = changes.take_inode(id).map(|(state, _)| state);
            let mut record = ChangelogRecord { inode, ..build_record(kind, id) };
            let stripes = changes.inodes.drain_filter(|(state, _)| state.id.to_directory() == id);
            record.related_inodes.extend(stripes.map(|(state, _)| state));
            records.push_back(record);
        }
    } else if let Some(last) = records.back_mut() {
        last.related_inodes.extend(changes.inodes.into_iter().map(|(state, _)| state));
    }
    for state in changes.freed {
        let record = build_record(ChangeKind::Free, state.id);
        records.push_back(ChangelogRecord { inode: Some(state), ..record });
    }
}
