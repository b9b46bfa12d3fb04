//! The changed records of one shard that were spilled to disk.

use std::ops::Bound;

use flushline_history::InitialNamespace;
use flushline_protocol::{Child, InodeId, MAX_NAME_BYTES, Name};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::state::HotRecords;
use super::{CompactInode, EntryKey};
use crate::spill::{ColdKey, ColdTable, Row};

/// The first number of a key. The second is an inode id.
#[derive(Clone, Copy)]
enum RecordKind {
    Entry,
    Inode,
    Parent,
}

impl RecordKind {
    fn build_key(self, id: InodeId, name: &[u8]) -> ColdKey {
        ColdKey::new([self as u64, id.0], name)
    }
}

/// A deleted record needs a row only if it is an initial one.
fn build_row(key: ColdKey, value: Option<impl Serialize>, is_initial: impl Fn() -> bool) -> Row {
    Row::new(key, (value.is_some() || is_initial()).then_some(value))
}

fn decode_entry((key, child): (ColdKey, Option<Child>)) -> (InodeId, Name, Option<Child>) {
    let ([_, parent], name) = key.to_parts();
    (InodeId(parent), Name::new(name).expect("the key was built from a name"), child)
}

/// An inner `None` marks a deleted record of the initial namespace.
pub(super) struct ColdRecords(pub ColdTable);

impl ColdRecords {
    /// Returns the entry as of the last spill.
    pub fn get_spilled_entry(
        &self,
        key: EntryKey,
        initial: &dyn InitialNamespace,
    ) -> Option<Child> {
        let changed =
            self.0.get_value(|| RecordKind::Entry.build_key(key.parent, key.name.as_bytes()));
        changed.unwrap_or_else(|| initial.get_entry(key.parent, key.name))
    }

    /// The same for an inode.
    pub fn get_spilled_inode(
        &self,
        id: InodeId,
        initial: &dyn InitialNamespace,
    ) -> Option<CompactInode> {
        let changed = self.0.get_value(|| RecordKind::Inode.build_key(id, &[]));
        changed.unwrap_or_else(|| initial.get_attributes(id).map(CompactInode::Plain))
    }

    pub fn get_parent(&self, directory: InodeId) -> Option<Option<InodeId>> {
        self.0.get_value(|| RecordKind::Parent.build_key(directory, &[]))
    }

    /// Yields the entries with names greater than `after`, in byte order.
    pub fn iterate_directory(
        &self,
        directory: InodeId,
        after: Option<&Name>,
    ) -> impl Iterator<Item = (Name, Option<Child>)> {
        // No name is empty or longer than the end.
        let [start, end] = [after.map_or(&[][..], Name::as_bytes), &[u8::MAX; MAX_NAME_BYTES + 1]]
            .map(|name| Bound::Excluded(RecordKind::Entry.build_key(directory, name)));
        self.0.iterate_rows((start, end)).map(decode_entry).map(|(_, name, child)| (name, child))
    }

    pub fn iterate_entries(&self) -> impl Iterator<Item = (InodeId, Name, Option<Child>)> {
        self.iterate_kind(RecordKind::Entry).map(decode_entry)
    }

    pub fn iterate_inode_ids(&self) -> impl Iterator<Item = InodeId> {
        self.iterate_ids::<CompactInode>(RecordKind::Inode)
    }

    /// Yields the directories that have a changed parent pointer.
    pub fn iterate_parent_ids(&self) -> impl Iterator<Item = InodeId> {
        self.iterate_ids::<InodeId>(RecordKind::Parent)
    }

    fn iterate_ids<V: DeserializeOwned>(&self, kind: RecordKind) -> impl Iterator<Item = InodeId> {
        self.iterate_kind::<V>(kind).map(|(key, _)| InodeId(key.to_parts::<2>().0[1]))
    }

    fn iterate_kind<V: DeserializeOwned>(
        &self,
        kind: RecordKind,
    ) -> impl Iterator<Item = (ColdKey, Option<V>)> {
        self.0.iterate_rows(ColdKey::new([kind as u64], &[])..ColdKey::new([kind as u64 + 1], &[]))
    }

    pub fn write_records(&mut self, hot: HotRecords, initial: &dyn InitialNamespace) {
        let entries = hot.names.iterate_entries().map(|(parent, name, child)| {
            let key = RecordKind::Entry.build_key(parent, name.as_bytes());
            build_row(key, child, || initial.get_entry(parent, &name.into()).is_some())
        });
        let inodes = hot.inodes.into_iter().map(|(id, inode)| {
            let key = RecordKind::Inode.build_key(id, &[]);
            build_row(key, inode, || initial.get_attributes(id).is_some())
        });
        let parents = hot.parents.into_iter().map(|(id, parent)| {
            let key = RecordKind::Parent.build_key(id, &[]);
            build_row(key, parent, || initial.get_parent(id).is_some())
        });
        self.0.write_rows(entries.chain(inodes).chain(parents));
    }
}
