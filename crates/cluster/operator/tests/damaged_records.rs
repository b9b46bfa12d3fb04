use std::collections::BTreeMap;

use flushline_operator::fsck::{Defect, MAX_PROBLEMS, Problem, RecordSource, check_records};
use flushline_protocol::FileKind::{self, Directory, File, Symlink};
use flushline_protocol::{
    ACCESS_ACL_XATTR, Attributes, Child, DEFAULT_ACL_XATTR, DirectoryEntry, FileTime, Inode,
    InodeId, Name, NamespaceRecord, PROJECT_XATTR, RecordKey, ShardId,
};

const ROOT: InodeId = InodeId::ROOT;
const OUTER: InodeId = InodeId::new(ShardId(1), 1);
const INNER: InodeId = InodeId::new(ShardId(0), 2);
const FILE: InodeId = InodeId::new(ShardId(1), 2);

#[derive(Clone, Default)]
struct Namespace {
    records: BTreeMap<RecordKey, NamespaceRecord>,
    misplaced: Option<RecordKey>,
    is_changing: bool,
}

impl RecordSource for Namespace {
    type Error = &'static str;

    fn shard_count(&self) -> u16 {
        2
    }

    fn scan_shard(
        &self,
        shard: ShardId,
        visit: &mut dyn FnMut(&NamespaceRecord),
    ) -> Result<(), Self::Error> {
        for (key, record) in &self.records {
            let (RecordKey::Entry(owner, _) | RecordKey::Inode(owner) | RecordKey::Parent(owner)) =
                key;
            if (owner.shard() == shard) != (self.misplaced.as_ref() == Some(key)) {
                visit(record);
            }
        }
        Ok(())
    }

    fn check_unchanged(&self) -> Result<(), Self::Error> {
        if self.is_changing { Err("changing") } else { Ok(()) }
    }
}

fn to_name(text: &str) -> Name {
    Name::new(text).unwrap()
}

impl Namespace {
    /// `/outer/inner`, and one file named `/outer/file` and `/outer/inner/link`.
    fn new() -> Self {
        let mut namespace = Self::default();
        for (directory, parent, link_count, size) in
            [(ROOT, ROOT, 3, 1), (OUTER, ROOT, 3, 2), (INNER, OUTER, 2, 1)]
        {
            namespace.set_inode(directory, Directory, link_count, size);
            namespace.set_record(NamespaceRecord::Parent { directory, parent });
        }
        namespace.set_inode(FILE, File, 2, 77);
        namespace.set_entry(ROOT, "outer", OUTER, Directory);
        namespace.set_entry(OUTER, "inner", INNER, Directory);
        namespace.set_entry(OUTER, "file", FILE, File);
        namespace.set_entry(INNER, "link", FILE, File);
        namespace
    }

    fn set_record(&mut self, record: NamespaceRecord) -> &mut Self {
        self.records.insert(record.to_key(), record);
        self
    }

    fn remove_record(&mut self, key: RecordKey) -> &mut Self {
        self.records.remove(&key).unwrap();
        self
    }

    fn set_inode(&mut self, id: InodeId, kind: FileKind, link_count: u32, size: u64) -> &mut Self {
        self.set_record(NamespaceRecord::Inode(build_inode(id, kind, link_count, size)))
    }

    fn set_entry(&mut self, parent: InodeId, name: &str, id: InodeId, kind: FileKind) -> &mut Self {
        let entry = DirectoryEntry { name: to_name(name), child: Child { id, kind } };
        self.set_record(NamespaceRecord::Entry { parent, entry })
    }

    #[track_caller]
    fn assert_problem(&self, inode: InodeId, defect: Defect) {
        let report = check_records(self).unwrap();
        assert!(report.problems.contains(&Problem { inode, defect }), "{report}");
    }
}

fn build_inode(id: InodeId, kind: FileKind, link_count: u32, size: u64) -> Inode {
    let (atime, mtime, ctime) = <(FileTime, FileTime, FileTime)>::default();
    let (mode, uid, gid, device) = (0o755, 0, 0, 0);
    Attributes { id, kind, mode, uid, gid, link_count, size, device, atime, mtime, ctime }.into()
}

#[test]
fn intact_tree_with_open_unlinked_inodes_is_clean() {
    let mut namespace = Namespace::new();
    for (number, kind) in [(8, File), (9, Directory)] {
        let inode = Inode { open_count: 1, ..build_inode(InodeId(number), kind, 0, 0) };
        namespace.set_record(NamespaceRecord::Inode(inode));
    }
    let report = check_records(&namespace).unwrap();
    assert_eq!(report.to_string(), "clean: 4 directories, 2 files, 4 entries\n");
}

#[test]
fn loss_of_any_record_is_detected() {
    for key in Namespace::new().records.into_keys() {
        let report = check_records(Namespace::new().remove_record(key.clone())).unwrap();
        assert!(!report.is_clean(), "{key:?}");
    }
    Namespace::default().assert_problem(ROOT, Defect::MissingRoot);
}

#[test]
fn wrong_counts_are_named() {
    let build = Namespace::new;
    build()
        .set_inode(FILE, File, 3, 0)
        .assert_problem(FILE, Defect::LinkCount { stored: 3, expected: 2 });
    build()
        .set_inode(OUTER, Directory, 2, 2)
        .assert_problem(OUTER, Defect::LinkCount { stored: 2, expected: 3 });
    build()
        .set_inode(OUTER, Directory, 3, 5)
        .assert_problem(OUTER, Defect::Size { stored: 5, expected: 2 });
    build()
        .set_inode(FILE, Symlink, 2, 0)
        .assert_problem(FILE, Defect::Kind { stored: Symlink, referenced: File });
}

#[test]
fn half_applied_operations_are_named() {
    let build = Namespace::new;
    let dangling_entry = Defect::DanglingEntry { parent: INNER, name: to_name("link"), kind: File };
    build().remove_record(RecordKey::Inode(FILE)).assert_problem(FILE, dangling_entry);
    build().remove_record(RecordKey::Inode(INNER)).assert_problem(INNER, Defect::StrayEntries(1));
    build()
        .set_entry(ROOT, "copy", INNER, Directory)
        .assert_problem(INNER, Defect::DirectoryHardLink(2));
    for link_count in [0, 1] {
        build()
            .set_inode(InodeId(9), File, link_count, 0)
            .assert_problem(InodeId(9), Defect::Orphan(File));
    }
    let stale_pointer = Defect::ParentPointer { stored: Some(ROOT), expected: Some(OUTER) };
    build()
        .set_record(NamespaceRecord::Parent { directory: INNER, parent: ROOT })
        .assert_problem(INNER, stale_pointer);
    let misplaced = Namespace { misplaced: Some(RecordKey::Inode(FILE)), ..build() };
    misplaced.assert_problem(FILE, Defect::WrongShard(ShardId(0)));
}

#[test]
fn detached_cycle_with_correct_counts_is_detected() {
    let mut namespace = Namespace::new();
    namespace
        .remove_record(RecordKey::Entry(ROOT, to_name("outer")))
        .set_inode(ROOT, Directory, 2, 0);
    namespace.set_entry(INNER, "outer", OUTER, Directory).set_inode(INNER, Directory, 3, 2);
    namespace.set_record(NamespaceRecord::Parent { directory: OUTER, parent: INNER });
    assert_eq!(
        check_records(&namespace).unwrap().problems,
        [Problem { inode: INNER, defect: Defect::Cycle }]
    );
    namespace.is_changing = true;
    assert_eq!(check_records(&namespace).unwrap_err(), "changing");
}

#[test]
fn widespread_damage_is_truncated_and_never_reported_for_a_changing_namespace() {
    let mut namespace = Namespace::new();
    for number in 100..1100 {
        namespace.set_inode(InodeId(number), File, 1, 0);
    }
    let report = check_records(&namespace).unwrap();
    assert_eq!((report.problems.len(), report.is_truncated), (MAX_PROBLEMS, true));
    namespace.is_changing = true;
    assert_eq!(check_records(&namespace).unwrap_err(), "changing");
}

#[test]
fn stripes_must_agree_with_their_directory() {
    let directory = InodeId(4096).to_striped(2).unwrap();
    let (stripe, subdirectory) = (directory.find_stripe(&to_name("a")), InodeId(7));
    assert_eq!(stripe.stripe_index(), 1);
    let mut intact = Namespace::new();
    intact.set_inode(ROOT, Directory, 4, 2).set_entry(ROOT, "striped", directory, Directory);
    intact.set_inode(directory, Directory, 2, 0).set_inode(stripe, Directory, 3, 1);
    intact.set_inode(subdirectory, Directory, 2, 0).set_entry(stripe, "a", subdirectory, Directory);
    intact.set_record(NamespaceRecord::Parent { directory, parent: ROOT });
    intact.set_record(NamespaceRecord::Parent { directory: subdirectory, parent: directory });
    let report = check_records(&intact).unwrap();
    assert_eq!(report.to_string(), "clean: 5 directories, 1 files, 6 entries\n");

    let build = || intact.clone();
    build()
        .remove_record(RecordKey::Inode(stripe))
        .assert_problem(stripe, Defect::MissingStripe { directory });
    build()
        .remove_record(RecordKey::Inode(directory))
        .assert_problem(stripe, Defect::StrayStripe { directory });
    let mut chowned = build_inode(stripe, Directory, 3, 1);
    chowned.attributes.uid = 1;
    build()
        .set_record(NamespaceRecord::Inode(chowned))
        .assert_problem(stripe, Defect::DifferingStripe { directory });
    for name in [ACCESS_ACL_XATTR, DEFAULT_ACL_XATTR, PROJECT_XATTR] {
        for mut inode in
            [build_inode(directory, Directory, 2, 0), build_inode(stripe, Directory, 3, 1)]
        {
            inode.xattrs.insert(name.into(), "value".into());
            build()
                .set_record(NamespaceRecord::Inode(inode))
                .assert_problem(stripe, Defect::DifferingStripe { directory });
        }
    }
    build()
        .set_entry(ROOT, "alias", stripe, Directory)
        .assert_problem(stripe, Defect::ReferencedStripe);
    intact.remove_record(RecordKey::Entry(stripe, to_name("a")));
    intact.set_inode(directory, Directory, 3, 1).set_inode(stripe, Directory, 2, 0);
    intact.set_entry(directory, "a", subdirectory, Directory);
    intact.assert_problem(directory, Defect::WrongStripe(to_name("a")));
}
