//! The initial namespace of the tests, and operations on it: `/a/f` on shard 0, `/b` on shard 1.

use std::ops::ControlFlow;

use flushline_history::{EntryVisitor, InitialNamespace};
use flushline_protocol::{
    Attributes, Child, DirectoryEntry, FileKind, FileTime, InodeId, Name, Operation,
    OperationResult, ShardId, Success,
};

pub const S0: ShardId = ShardId(0);
pub const S1: ShardId = ShardId(1);
pub const ROOT: InodeId = InodeId::ROOT;
pub const A: InodeId = InodeId::new(S0, 2);
pub const B: InodeId = InodeId::new(S1, 1);
pub const F: InodeId = InodeId::new(S0, 3);
pub const FILE: Child = Child { id: F, kind: FileKind::File };
/// Of every inode and call. It is the greatest, so no mutation changes it.
pub const TIME: FileTime = FileTime(i64::MAX);
pub const FIRST_FREE_NUMBER: u64 = 10;
pub const REMOVED: OperationResult = Ok(Success::Removed(F));
pub const MOVED: OperationResult = Ok(Success::Renamed { moved: F, replaced: None });

const ENTRIES: [(InodeId, &str, InodeId); 3] = [(ROOT, "a", A), (ROOT, "b", B), (A, "f", F)];

pub struct SmallNamespace;

pub fn to_name(text: &str) -> Name {
    Name::new(text).unwrap()
}

pub fn get_initial_attributes(id: InodeId) -> Attributes {
    let (kind, link_count, size) = match id {
        ROOT => (FileKind::Directory, 4, 2),
        A => (FileKind::Directory, 2, 1),
        B => (FileKind::Directory, 2, 0),
        _ => (FileKind::File, 1, 0),
    };
    let [atime, mtime, ctime] = [TIME; 3];
    let (mode, uid, gid, device) = (0o755, 0, 0, 0);
    Attributes { id, kind, mode, uid, gid, link_count, size, device, atime, mtime, ctime }
}

pub fn build_lookup(parent: InodeId, name: &str) -> Operation {
    Operation::Lookup { parent, name: to_name(name) }
}

pub fn build_unlink(parent: InodeId, name: &str) -> Operation {
    Operation::Unlink { parent, name: to_name(name) }
}

pub fn build_rename(parent: InodeId, name: &str, new_parent: InodeId, new_name: &str) -> Operation {
    let (name, new_name) = (to_name(name), to_name(new_name));
    Operation::Rename { parent, name, new_parent, new_name, no_replace: false }
}

/// Returns a create in `/a`, and its result.
pub fn build_create(name: &str, number: u64) -> (Operation, OperationResult) {
    let (name, id, kind) = (to_name(name), InodeId::new(S0, number), FileKind::File);
    let operation = Operation::Create { parent: A, name, id, kind, mode: 0o755, device: 0 };
    (operation, Ok(Success::Attributes(get_initial_attributes(id))))
}

/// Returns the result of a lookup of the file in `parent`.
pub fn build_found(parent: InodeId) -> OperationResult {
    let attributes = (parent.shard() == S0).then(|| get_initial_attributes(F));
    Ok(Success::Found { child: FILE, attributes })
}

impl InitialNamespace for SmallNamespace {
    fn get_attributes(&self, id: InodeId) -> Option<Attributes> {
        [ROOT, A, B, F].contains(&id).then(|| get_initial_attributes(id))
    }

    fn get_entry(&self, parent: InodeId, name: &Name) -> Option<Child> {
        let entries = self.list_entries(parent, None, usize::MAX);
        Some(entries.iter().find(|entry| entry.name == *name)?.child)
    }

    fn get_parent(&self, directory: InodeId) -> Option<InodeId> {
        [ROOT, A, B].contains(&directory).then_some(ROOT)
    }

    fn visit_entries(
        &self,
        directory: InodeId,
        after: Option<&Name>,
        visit: EntryVisitor,
    ) -> ControlFlow<()> {
        let entries = ENTRIES.iter().filter(|entry| entry.0 == directory).map(|&(_, name, id)| {
            let child = Child { id, kind: get_initial_attributes(id).kind };
            DirectoryEntry { name: to_name(name), child }
        });
        entries
            .filter(|entry| Some(&entry.name) > after)
            .try_for_each(|entry| visit((&entry).into()))
    }

    fn count_shards(&self) -> u16 {
        2
    }

    fn count_inodes(&self, shard: ShardId) -> u64 {
        [ROOT, A, B, F].iter().filter(|id| id.shard() == shard).count() as u64
    }

    fn get_next_number(&self, _: ShardId) -> u64 {
        FIRST_FREE_NUMBER
    }
}
