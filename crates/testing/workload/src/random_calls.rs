//! Calls that no realistic mix makes: any operation by any caller, on any kind of inode, with
//! arguments at and beyond their limits.
//!
//! Nothing here predicts a result, because the checker's model judges each one. The calls use a few
//! names and the inodes of recent results, so that they collide within and between workloads.

mod data_and_acls;

use std::collections::VecDeque;

use bytes::Bytes;
use flushline_client_core::{AUTOMATIC_ID, select_shard};
use flushline_dataset::Owner;
use flushline_protocol::{
    AttributeChanges, Attributes, Child, Credentials, FileKind, FileTime, ImportedEntry,
    ImportedInode, Inode, InodeId, MAX_FILE_BYTES, MAX_GRANT_IDS, MAX_GROUP_COUNT,
    MAX_IMPORT_BYTES, MAX_NAME_BYTES, MAX_PAGE_ENTRIES, MAX_SYMLINK_BYTES, MAX_XATTR_BYTES,
    MAX_XATTR_NAME_BYTES, Name, Operation, OperationKind, Sequence, ShardId, Success, TimeChange,
    XattrMode,
};
use flushline_random::Random;
use strum::IntoEnumIterator;

use crate::generator::{Effect, Generator, Submission};
use crate::sampling::sample_weighted;

const RECENT_INODE_COUNT: usize = 6;
/// No run is long enough to be granted this inode number.
const UNGRANTED_NUMBER: u64 = (1 << InodeId::NUMBER_BITS) - 1;
/// User and group ids. With so few, a caller is often the owner, a group member or a stranger.
const OWNER_IDS: [u32; 4] = [0, 1, 2, u32::MAX];
const FILE_SIZES: [u64; 4] = [0, 5, MAX_FILE_BYTES, MAX_FILE_BYTES + 1];
const RARE_NAMES: [&[u8]; 4] = [b"\x01", b"a\x01", b"...", b"A"];
const PERMISSIVE_MODES: [u16; 8] = [0o777, 0o777, 0o1777, 0o1777, 0o2777, 0o6777, 0o6767, 0o775];

/// A parent, a name and its inode.
type Entry = (InodeId, Name, InodeId);

/// What one workload knows for its random calls.
pub(crate) struct RandomCalls {
    /// Each seed emphasizes other operations, so that some fill directories and others empty them.
    weights: Vec<(OperationKind, f64)>,
    directories: VecDeque<InodeId>,
    inodes: VecDeque<InodeId>,
    /// Only with `mount_call_percent`.
    entries: VecDeque<Entry>,
    /// An id that a random call was granted, and that no call has used.
    granted_id: Option<InodeId>,
}

impl RandomCalls {
    pub fn new(seed: u64) -> Self {
        use OperationKind::*;
        let mut random = Random::new(seed);
        let sample_weight = |kind| {
            let weight = match kind {
                Rename => 6.0,
                Setattr | Setxattr | Lookup => 4.0,
                Create | Mkdir | Unlink | Getxattr => 2.0,
                Statfs | Watch | Unwatch | Fsync | GrantIds => 0.3,
                _ => 1.0,
            };
            (kind, weight * random.sample_choice(&[0.25, 1.0, 1.0, 3.0]))
        };
        Self {
            weights: OperationKind::iter()
                .filter(|kind| {
                    !kind.is_mount_only() && !kind.is_job_only() && !kind.is_data_or_acl_call()
                })
                .map(sample_weight)
                .collect(),
            directories: [InodeId::ROOT].into(),
            inodes: [InodeId::ROOT].into(),
            entries: VecDeque::new(),
            granted_id: None,
        }
    }

    pub fn apply_success(&mut self, success: Success) {
        match success {
            Success::Attributes(inode) => self.add_inode(Child { id: inode.id, kind: inode.kind }),
            Success::Found { child, .. } => self.add_inode(child),
            Success::Imported { existing, directories } => {
                let directories =
                    directories.into_iter().map(|id| Child { id, kind: FileKind::Directory });
                existing
                    .into_iter()
                    .map(|(_, child)| child)
                    .chain(directories)
                    .for_each(|child| self.add_inode(child));
            }
            Success::Granted { first, count } => {
                self.granted_id = Some(InodeId(first.0 + u64::from(count) - 1));
            }
            _ => {}
        }
    }

    /// `success` is that of a lookup or a mkdir of `name`.
    pub fn apply_entry(&mut self, parent: InodeId, name: Name, success: Success) {
        if let Success::Attributes(Attributes { id, .. })
        | Success::Changed(Child { id, .. })
        | Success::Found { child: Child { id, .. }, .. } = success
        {
            self.entries.push_front((parent, name, id));
            self.entries.truncate(RECENT_INODE_COUNT);
        }
        self.apply_success(success);
    }

    fn add_inode(&mut self, Child { id, kind }: Child) {
        let directories = (kind == FileKind::Directory).then_some(&mut self.directories);
        for recent in directories.into_iter().chain([&mut self.inodes]) {
            if !recent.contains(&id) {
                recent.push_front(id);
                recent.truncate(RECENT_INODE_COUNT);
            }
        }
    }
}

impl Generator {
    pub fn build_random_call(&mut self) -> Submission {
        let percent = self.targets.config.mount_call_percent;
        let is_mount_call = percent > 0.0 && self.targets.sample_percent(percent);
        let random = &mut self.targets.random;
        let mut caller = sample_caller(random);
        let kind = if is_mount_call {
            let kinds = OperationKind::iter().filter(|kind| kind.is_mount_only());
            random.sample_choice(&Vec::from_iter(kinds))
        } else {
            sample_weighted(random, self.random_calls.weights.iter().copied())
        };
        let is_valid_close = kind == OperationKind::Close && random.sample_bool(0.8);
        let submission = is_valid_close.then(|| self.build_close(Owner::default())).flatten();
        let submission = submission.unwrap_or_else(|| {
            let operation =
                self.sample_data_or_acl_call().unwrap_or_else(|| self.sample_operation(kind));
            // Few callers but root own a parent and all new inodes.
            if operation.kind() == OperationKind::Import && self.targets.random.sample_bool(0.6) {
                caller.uid = 0;
            }
            let effect = match operation {
                Operation::Lookup { parent, ref name }
                | Operation::Mkdir { parent, ref name, .. }
                    if percent > 0.0 =>
                {
                    Effect::RandomEntry(parent, name.clone())
                }
                Operation::Open { inode, .. } => Effect::Handle(inode),
                // The directories of the mix must keep their permissions.
                Operation::LookupParent { .. } => Effect::None,
                _ => Effect::RandomCall,
            };
            Submission::new(Owner::default(), operation).with_effect(effect)
        });
        Submission { caller, ..submission }
    }

    fn sample_operation(&mut self, kind: OperationKind) -> Operation {
        use {Operation::*, OperationKind as Kind};
        let (inode, shard) = (self.sample_any_inode(), self.sample_shard());
        let (parent, new_parent) = (self.sample_parent(), self.sample_parent());
        let random = &mut self.targets.random;
        let (name, mode) = (sample_name(random), sample_mode(random));
        match kind {
            Kind::Lookup => Lookup { parent, name },
            Kind::LookupParent => LookupParent { directory: inode },
            Kind::Getattr => Getattr { inode },
            Kind::GetPermissions => GetPermissions { inode },
            Kind::Readdir => Readdir {
                directory: parent,
                after: random.sample_bool(0.5).then_some(name),
                limit: sample_count(random, MAX_PAGE_ENTRIES as usize) as u32,
            },
            Kind::Traverse => Traverse { parent, name, since: Default::default() },
            Kind::TraverseParent => TraverseParent { directory: inode, since: Default::default() },
            Kind::Readlink => Readlink { inode },
            Kind::Getxattr => Getxattr { inode, name: sample_xattr_name(random) },
            Kind::Listxattr => Listxattr { inode },
            Kind::Statfs => Statfs { shard },
            Kind::Watch => Watch { directory: parent.to_directory() },
            Kind::Unwatch => Unwatch { directory: parent.to_directory() },
            Kind::Fsync => Fsync { shard },
            Kind::Setattr => Setattr { inode, changes: sample_changes(random) },
            Kind::Create | Kind::CreateWithXattrs => {
                let kind = FileKind::from_repr(random.sample_below(16) as u8);
                let device = random.sample_choice(&[0, 9, u32::MAX]);
                let (id, kind) = (self.sample_new_id(AUTOMATIC_ID), kind.unwrap_or(FileKind::File));
                Create { parent, name, id, kind, mode, device }
            }
            Kind::Mkdir | Kind::MkdirWithUmask => {
                let placements = [AUTOMATIC_ID, select_shard(shard), select_shard(parent.shard())];
                let placement = random.sample_choice(&placements);
                let placement = self.targets.sample_striped_id(parent, &name).unwrap_or(placement);
                Mkdir { parent, name, id: self.sample_new_id(placement), mode }
            }
            Kind::Symlink => {
                let target = sample_bytes(random, MAX_SYMLINK_BYTES);
                Symlink { parent, name, id: self.sample_new_id(AUTOMATIC_ID), target }
            }
            Kind::Link => Link { parent, name, inode },
            Kind::Unlink => Unlink { parent, name },
            Kind::Rmdir => Rmdir { parent, name },
            Kind::Rename => Rename {
                parent,
                name,
                new_parent: if random.sample_bool(0.25) { parent } else { new_parent },
                new_name: sample_name(random),
                no_replace: random.sample_bool(0.2),
            },
            Kind::Setxattr => sample_setxattr(random, inode),
            Kind::Removexattr => Removexattr { inode, name: sample_xattr_name(random) },
            Kind::Open => Open { inode, access: random.next_u64() as u8 },
            Kind::Close => Close { inode, handle: Sequence(random.sample_below(100)) },
            Kind::Import => match random.sample_bool(0.15) {
                true => self.sample_large_import(parent),
                false => self.sample_import(parent),
            },
            Kind::GetAcls => GetAcls { inode },
            Kind::GetDeleted => GetDeleted { inode },
            Kind::UnlinkExpected => {
                let (parent, name, expected) = self.sample_expectation((parent, name, inode));
                UnlinkExpected { parent, name, expected }
            }
            Kind::RmdirExpected => {
                let (parent, name, expected) = self.sample_expectation((parent, name, inode));
                RmdirExpected { parent, name, expected }
            }
            Kind::ReplaceExpected => {
                let target = (new_parent, sample_name(random), inode);
                let (new_parent, new_name, expected) = self.sample_expectation(target);
                let (parent, name, _) = self.sample_expectation((parent, name, inode));
                ReplaceExpected { parent, name, new_parent, new_name, expected }
            }
            Kind::Ftruncate | Kind::ReportSize => {
                Ftruncate { inode, size: random.sample_choice(&FILE_SIZES) }
            }
            Kind::RemoveCapability => {
                let (changes, is_open) = (sample_changes(random), random.sample_bool(0.5));
                let is_chown = is_open && changes.size.is_none();
                RemoveCapability { inode, changes, is_open, is_chown }
            }
            Kind::RegisterConsumer
            | Kind::UnregisterConsumer
            | Kind::AcknowledgeChangelog
            | Kind::ReadChangelog
            | Kind::LockFile
            | Kind::UnlockFile
            | Kind::TestLock
            | Kind::SetQuota
            | Kind::ListQuotas
            | Kind::GetQuotaUsage
            | Kind::GetChangelogStatus => unreachable!("{kind} has no weight"),
            Kind::GrantIds => {
                GrantIds { shard, count: sample_count(random, MAX_GRANT_IDS as usize) as u32 }
            }
        }
    }

    /// Mostly returns a recent entry, which may have changed since, and otherwise `arbitrary`.
    fn sample_expectation(&mut self, arbitrary: Entry) -> Entry {
        let (random, entries) = (&mut self.targets.random, &self.random_calls.entries);
        if entries.is_empty() || random.sample_bool(0.2) {
            return arbitrary;
        }
        entries[random.sample_index(entries.len())].clone()
    }

    /// Most entries are in `first_parent`, and several may link the same inode.
    fn sample_import(&mut self, first_parent: InodeId) -> Operation {
        let (mut entries, linked) = (Vec::<ImportedEntry>::new(), self.sample_any_inode());
        let mut origin = None;
        let entry_count = self.targets.random.sample_choice(&[0, 1, 1, 1, 2, 2, 2, 3, 3, 8]);
        let link_fraction = self.targets.random.sample_choice(&[0.0, 0.0, 0.3, 1.0]);
        for _ in 0..entry_count {
            let parent = if self.targets.random.sample_bool(0.8) {
                first_parent
            } else {
                self.sample_parent()
            };
            let name = sample_name(&mut self.targets.random);
            let shard = parent.find_stripe(&name).shard();
            let is_valid = *origin.get_or_insert(shard) == shard
                && entries.iter().all(|other| (other.parent, &other.name) != (parent, &name));
            if is_valid || self.targets.random.sample_bool(0.05) {
                let inode = match self.targets.random.sample_bool(link_fraction) {
                    true => ImportedInode::Link(linked),
                    false => ImportedInode::New(self.sample_imported_inode(shard).into()),
                };
                entries.push(ImportedEntry { parent, name, inode });
            }
        }
        Operation::Import { shard: origin.unwrap_or_default(), entries }
    }

    /// The new files leave little of `MAX_IMPORT_BYTES`, so the result depends on how the parent and the
    /// linked inode count.
    fn sample_large_import(&mut self, parent: InodeId) -> Operation {
        const XATTR_NAME: &str = "user.a";
        let other = self.sample_any_inode();
        let random = &mut self.targets.random;
        let link = ImportedInode::Link(random.sample_choice(&[parent, other]));
        let spare_bytes = random.sample_choice(&[0, 10, 300, MAX_XATTR_BYTES]);
        let values = Bytes::from(vec![b'x'; MAX_IMPORT_BYTES - spare_bytes]);
        let files = values.chunks(MAX_XATTR_BYTES).map(|chunk| {
            let attributes = self.sample_imported_inode(parent.shard()).attributes;
            let mut inode = Inode::from(Attributes {
                id: select_shard(parent.shard()),
                kind: FileKind::File,
                ..attributes
            });
            inode.xattrs.insert(XATTR_NAME.into(), values.slice_ref(&chunk[XATTR_NAME.len()..]));
            ImportedInode::New(inode.into())
        });
        let entries = files.chain([link]).zip(RARE_NAMES).map(|(inode, name)| ImportedEntry {
            parent,
            name: Name::new(name).expect("the name is valid"),
            inode,
        });
        Operation::Import { shard: parent.shard(), entries: entries.collect() }
    }

    fn sample_imported_inode(&mut self, entry_shard: ShardId) -> Inode {
        use FileKind::{CharacterDevice, Directory, File, Symlink};
        let kind = self.targets.random.sample_choice(&[
            File,
            File,
            Directory,
            Directory,
            Symlink,
            CharacterDevice,
        ]);
        let shard = if kind == Directory { self.sample_shard() } else { entry_shard };
        let is_striped = kind == Directory
            && u64::from(shard.0) + 2 <= self.targets.shard_count
            && self.targets.sample_percent(self.targets.config.striped_mkdir_percent);
        let striped = select_shard(shard).to_striped(2).filter(|_| is_striped);
        let id = self.sample_new_id(striped.unwrap_or(select_shard(shard)));
        let random = &mut self.targets.random;
        let [uid, gid] = [(); 2].map(|()| random.sample_choice(&OWNER_IDS));
        let [atime, mtime, ctime] = [(); 3].map(|()| FileTime(random.next_u64() as i64));
        let size =
            if random.sample_bool(0.05) { MAX_FILE_BYTES + 1 } else { random.next_u64() >> 1 };
        let (mode, link_count, device) =
            (sample_mode(random), 5, if size % 2 == 0 { 9 } else { u32::MAX });
        let mut inode = Inode::from(Attributes {
            id,
            kind,
            mode,
            uid,
            gid,
            link_count,
            size,
            device,
            atime,
            mtime,
            ctime,
        });
        if kind == Symlink || random.sample_bool(0.1) {
            inode.symlink_target = sample_bytes(random, MAX_SYMLINK_BYTES);
        }
        while random.sample_bool(0.2) {
            let name = sample_xattr_name(random);
            let value = sample_bytes(random, MAX_XATTR_BYTES - name.len());
            inode.xattrs.insert(name, value);
        }
        inode
    }

    fn sample_shard(&mut self) -> ShardId {
        ShardId(self.targets.random.sample_below(self.targets.shard_count) as u16)
    }

    fn sample_any_inode(&mut self) -> InodeId {
        match self.targets.random.sample_below(50) {
            0 => InodeId::new(self.sample_shard(), UNGRANTED_NUMBER),
            1 => InodeId::ROOT,
            // No call may reach a hidden stripe by its id.
            2 => sample_recent(&mut self.targets.random, &self.random_calls.directories)
                .last_stripe(),
            3..12 => sample_recent(&mut self.targets.random, &self.random_calls.directories),
            _ => sample_recent(&mut self.targets.random, &self.random_calls.inodes),
        }
    }

    fn sample_parent(&mut self) -> InodeId {
        match self.targets.random.sample_below(20) {
            0 => self.sample_any_inode(),
            1..3 => InodeId::ROOT,
            3..5 => self.targets.sample_directory().inode.id,
            _ => sample_recent(&mut self.targets.random, &self.random_calls.directories),
        }
    }

    /// Mostly returns `placeholder`. It never reuses an id, which only a faulty client would do.
    fn sample_new_id(&mut self, placeholder: InodeId) -> InodeId {
        match self.targets.random.sample_below(40) {
            0 => InodeId::new(self.sample_shard(), UNGRANTED_NUMBER),
            1 => InodeId::ROOT,
            2..6 => self.random_calls.granted_id.take().unwrap_or(placeholder),
            _ => placeholder,
        }
    }
}

fn sample_recent(random: &mut Random, inodes: &VecDeque<InodeId>) -> InodeId {
    inodes[random.sample_index(inodes.len())]
}

fn sample_caller(random: &mut Random) -> Credentials {
    let [uid, gid, group] = [(); 3].map(|()| random.sample_choice(&OWNER_IDS));
    let group_count = match random.sample_below(200) {
        0 => MAX_GROUP_COUNT + 1,
        1 => MAX_GROUP_COUNT,
        _ => random.sample_index(3),
    };
    // Only the last group can be that of an inode.
    let groups = (0..group_count as u32).rev().map(|index| group.wrapping_add(index << 16));
    Credentials { uid, gid, groups: groups.collect() }
}

fn sample_name(random: &mut Random) -> Name {
    let name: &[u8] = match random.sample_below(16) {
        0 => &[0xff; MAX_NAME_BYTES],
        1 => random.sample_choice(&RARE_NAMES),
        _ => random.sample_choice(&[&b"a"[..], b"ab", b"b"]),
    };
    Name::new(name).expect("the name is valid")
}

fn sample_mode(random: &mut Random) -> u16 {
    let is_arbitrary = random.sample_bool(0.3);
    if is_arbitrary { random.next_u64() as u16 } else { random.sample_choice(&PERMISSIVE_MODES) }
}

/// Returns a small count, or one at either side of the bounds 1 and `max_count`.
fn sample_count(random: &mut Random, max_count: usize) -> usize {
    random.sample_choice(&[0, 1, 1, 2, 2, 3, 5, 200, max_count, max_count + 1])
}

fn sample_bytes(random: &mut Random, max_bytes: usize) -> Bytes {
    let mut bytes = vec![random.sample_between(1, 255) as u8; sample_count(random, max_bytes)];
    if let Some(last) = bytes.last_mut() {
        *last = random.sample_choice(b"abcde/\xff\0");
    }
    bytes.into()
}

fn sample_setxattr(random: &mut Random, inode: InodeId) -> Operation {
    use XattrMode::{Create, CreateOrReplace, Replace};
    let name = sample_xattr_name(random);
    // One limit applies to the value, and another to all names and values together.
    let max_bytes = MAX_XATTR_BYTES - random.sample_choice(&[0, name.len()]);
    let mode = random.sample_choice(&[CreateOrReplace, Create, Replace]);
    Operation::Setxattr { inode, name, value: sample_bytes(random, max_bytes), mode }
}

fn sample_xattr_name(random: &mut Random) -> Bytes {
    match random.sample_below(16) {
        0 => {
            let length = MAX_XATTR_NAME_BYTES + random.sample_index(2);
            format!("{:x<length$}", "user.").into()
        }
        1 | 2 => random.sample_choice(&["", "user", "user.", "user.\0", "system.a"]).into(),
        3..7 => random.sample_choice(&["trusted.a", "security.a"]).into(),
        _ => random.sample_choice(&["user.a", "user.a", "user.b"]).into(),
    }
}

fn sample_changes(random: &mut Random) -> AttributeChanges {
    fn sample_field<T: Copy>(random: &mut Random, values: &[T]) -> Option<T> {
        random.sample_bool(0.25).then(|| random.sample_choice(values))
    }
    let time = FileTime(random.sample_choice(&[i64::MIN, -7, 0, 1 << 60, i64::MAX]));
    let (mode, times) = (sample_mode(random), [TimeChange::Now, TimeChange::To(time)]);
    AttributeChanges {
        mode: sample_field(random, &[mode]),
        uid: sample_field(random, &OWNER_IDS),
        gid: sample_field(random, &OWNER_IDS),
        size: sample_field(random, &FILE_SIZES),
        atime: sample_field(random, &times),
        mtime: sample_field(random, &times),
    }
}
