//! Workers that keep a few small quotas at their limits on all shards. The first one sets and changes those limits.

use std::time::Duration;

use flushline_client_core::select_shard;
use flushline_dataset::Owner;
use flushline_protocol::{
    AttributeChanges, Attributes, Child, Errno, FileKind, FileTime, ImportedEntry, ImportedInode,
    InodeId, Name, Operation, PROJECT_ASSIGNMENT_SUFFIX, PROJECT_XATTR, QuotaId, QuotaLimits,
    ShardId, SizeReport, Success, XattrMode,
};
use flushline_random::Random;

use crate::generator::Submission;
use crate::targets::{OwnedInode, Targets};

const OWNERS: [Owner; 3] = [
    Owner { uid: 9000, gid: 9500 },
    Owner { uid: 9001, gid: 9500 },
    Owner { uid: 9001, gid: 9501 },
];
const PROJECTS: [InodeId; 2] = [InodeId(2), InodeId(3)];
/// The last one belongs to the initial namespace, so it counts existing inodes and limits the other load.
const QUOTAS: [QuotaId; 5] = [
    QuotaId::User(9000),
    QuotaId::User(9001),
    QuotaId::Group(9500),
    QuotaId::Project(PROJECTS[0]),
    QuotaId::Group(500),
];
const MAX_INODE_LIMIT: u64 = 60;
const MAX_BYTE_LIMIT: u64 = 20_000;
const MAX_FILE_BYTES: u64 = 4000;
const MAX_DIRECTORY_COUNT: usize = 8;

const CALL_INTERVAL: Duration = Duration::from_millis(2);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Between two changes of a limit, once every quota has one.
const CHANGE_INTERVAL: Duration = Duration::from_millis(700);

pub(crate) enum QuotaJob {
    Administrator(Administrator),
    User(User),
}

#[derive(Default)]
pub(crate) struct Administrator {
    change_count: usize,
    is_polling: bool,
}

#[derive(Default)]
pub(crate) struct User {
    /// They are in the root directory, and hold `entries`.
    directories: Vec<InodeId>,
    entries: Vec<(InodeId, Name, Child)>,
    last_operation: Option<Operation>,
}

impl QuotaJob {
    pub fn new(worker_index: u32) -> Self {
        match worker_index {
            0 => Self::Administrator(Administrator::default()),
            _ => Self::User(User::default()),
        }
    }

    pub fn build_submission(&mut self, targets: &mut Targets) -> Submission {
        match self {
            Self::Administrator(it) => {
                Submission::new(Owner::default(), it.build_operation(&mut targets.random))
            }
            Self::User(user) => {
                let (owner, operation) = user.build_operation(targets);
                Submission::new(owner, user.last_operation.insert(operation).clone())
            }
        }
    }

    pub fn get_delay(&self) -> Duration {
        match self {
            Self::Administrator(it) if it.is_polling => POLL_INTERVAL,
            Self::Administrator(it) if it.change_count >= QUOTAS.len() => CHANGE_INTERVAL,
            _ => CALL_INTERVAL,
        }
    }

    pub fn apply_result(&mut self, result: Result<Success, Errno>) {
        match (self, result) {
            (Self::Administrator(it), Ok(Success::Quotas(statuses))) => {
                it.is_polling = statuses.iter().any(|status| !status.is_enforced)
            }
            (Self::Administrator(it), _) => {
                it.change_count += 1;
                it.is_polling = it.change_count >= QUOTAS.len();
            }
            (Self::User(user), result) => user.apply_result(result),
        }
    }
}

impl Administrator {
    fn build_operation(&self, random: &mut Random) -> Operation {
        if self.is_polling {
            return Operation::ListQuotas { first: QuotaId::User(0), limit: QUOTAS.len() as u32 };
        }
        let limits = QuotaLimits {
            inodes: random.sample_bool(0.9).then(|| random.sample_below(MAX_INODE_LIMIT)),
            bytes: random.sample_bool(0.7).then(|| random.sample_below(MAX_BYTE_LIMIT)),
        };
        match QUOTAS.get(self.change_count) {
            Some(&quota) => Operation::SetQuota { quota, limits: Some(limits) },
            None => Operation::SetQuota {
                quota: random.sample_choice(&QUOTAS),
                limits: random.sample_bool(0.8).then_some(limits),
            },
        }
    }
}

fn sample_shard(targets: &mut Targets) -> ShardId {
    ShardId(targets.random.sample_below(targets.shard_count) as u16)
}

fn sample_directory_id(targets: &mut Targets) -> InodeId {
    let shard = sample_shard(targets);
    let stripe_count = 1 + targets.random.sample_below(targets.shard_count - u64::from(shard.0));
    let striped = select_shard(shard).to_striped(stripe_count as u16);
    striped.filter(|_| targets.random.sample_bool(0.5)).unwrap_or(select_shard(shard))
}

impl User {
    fn build_operation(&mut self, targets: &mut Targets) -> (Owner, Operation) {
        let (root, name) =
            (Owner::default(), targets.create_unique_key(OwnedInode::ROOT.into()).name);
        let (directory_id, shard) = (sample_directory_id(targets), sample_shard(targets));
        if self.directories.is_empty()
            || self.directories.len() < MAX_DIRECTORY_COUNT && targets.random.sample_bool(0.05)
        {
            return (
                root,
                Operation::Mkdir { parent: InodeId::ROOT, name, id: directory_id, mode: 0o777 },
            );
        }
        let random = &mut targets.random;
        let (owner, parent) =
            (random.sample_choice(&OWNERS), random.sample_choice(&self.directories));
        let (size, choice) = (random.sample_below(MAX_FILE_BYTES), random.sample_below(100));
        if choice < 3 {
            return (root, Operation::GetQuotaUsage { shard, quotas: QUOTAS.into() });
        } else if choice < 6 {
            return (root, build_project_change(random, parent));
        } else if choice < 50 || self.entries.is_empty() {
            return build_creation(random, owner, (parent, name), directory_id);
        }
        let index = random.sample_below(self.entries.len() as u64) as usize;
        let (old_parent, old_name, Child { id: inode, kind }) = self.entries[index].clone();
        let operation = match choice {
            ..58 => Operation::Ftruncate { inode, size },
            58..62 => {
                let report =
                    SizeReport { truncation_count: 1, size, block_count: 1, mtime: FileTime(0) };
                Operation::ReportSize { inode, report }
            }
            62..68 => {
                let changes = AttributeChanges {
                    uid: Some(owner.uid),
                    gid: Some(owner.gid),
                    ..Default::default()
                };
                Operation::Setattr { inode, changes }
            }
            68..71 => build_project_change(random, inode),
            71..74 => Operation::Link { parent, name, inode },
            74..79 => Operation::Rename {
                parent: old_parent,
                name: old_name,
                new_parent: parent,
                new_name: name,
                no_replace: false,
            },
            _ if kind == FileKind::Directory => {
                Operation::Rmdir { parent: old_parent, name: old_name }
            }
            _ => Operation::Unlink { parent: old_parent, name: old_name },
        };
        (root, operation)
    }

    fn apply_result(&mut self, result: Result<Success, Errno>) {
        use Operation::{Create, Link, Mkdir, Rename, Rmdir, Symlink, Unlink};
        let Some(operation) = self.last_operation.take() else { return };
        let child = match result {
            Ok(Success::Attributes(Attributes { id, kind, .. })) => Some(Child { id, kind }),
            Ok(Success::Changed(child)) => Some(child),
            _ => None,
        };
        let mut take_entry = |parent, name: Name| {
            let index =
                self.entries.iter().position(|entry| entry.0 == parent && entry.1 == name)?;
            Some(self.entries.swap_remove(index).2)
        };
        match (operation, child) {
            (Mkdir { parent: InodeId::ROOT, .. }, Some(child)) => self.directories.push(child.id),
            (
                Create { parent, name, .. }
                | Mkdir { parent, name, .. }
                | Symlink { parent, name, .. }
                | Link { parent, name, .. },
                Some(child),
            ) => self.entries.push((parent, name, child)),
            // Its provisional mkdir was lost, or the other load has removed it.
            (Create { parent, .. }, None) if result == Err(Errno::ENOENT) => {
                self.directories.retain(|id| *id != parent)
            }
            (Unlink { parent, name } | Rmdir { parent, name }, _) => _ = take_entry(parent, name),
            (Rename { parent, name, new_parent, new_name, .. }, _) if result.is_ok() => {
                let child = take_entry(parent, name);
                self.entries.extend(child.map(|child| (new_parent, new_name, child)));
            }
            // The reply has no id, so only the removal of this entry can succeed.
            (Operation::Import { mut entries, .. }, _) if result.is_ok() => {
                let ImportedEntry { parent, name, inode } = entries.remove(0);
                self.entries.push((
                    parent,
                    name,
                    Child {
                        id: InodeId(InodeId::GRANTED_NUMBER_LIMIT - 1),
                        kind: inode.as_new().map_or(FileKind::File, |it| it.attributes.kind),
                    },
                ));
            }
            _ => {}
        }
    }
}

fn build_project_change(random: &mut Random, inode: InodeId) -> Operation {
    let name = PROJECT_XATTR.into();
    let value =
        [&random.sample_choice(&PROJECTS).0.to_le_bytes(), PROJECT_ASSIGNMENT_SUFFIX].concat();
    match random.sample_below(20) {
        0..5 => Operation::Removexattr { inode, name },
        choice => {
            let length = match choice {
                5 => 7,
                6..9 => 9,
                _ => 8,
            };
            let value = value[..length].to_vec().into();
            Operation::Setxattr { inode, name, value, mode: XattrMode::CreateOrReplace }
        }
    }
}

fn build_creation(
    random: &mut Random,
    owner: Owner,
    (parent, name): (InodeId, Name),
    directory_id: InodeId,
) -> (Owner, Operation) {
    let shard = parent.find_stripe(&name).shard();
    let (id, kind, mode) = (select_shard(shard), FileKind::File, 0o777);
    match random.sample_below(20) {
        0..6 => (owner, Operation::Mkdir { parent, name, id: directory_id, mode }),
        6 => (owner, Operation::Symlink { parent, name, id, target: "target".into() }),
        7 | 8 => {
            let (Owner { uid, gid }, time, size) =
                (owner, FileTime(0), random.sample_below(MAX_FILE_BYTES));
            let (id, kind) =
                random.sample_choice(&[(id, kind), (directory_id, FileKind::Directory)]);
            let attributes = Attributes {
                id,
                kind,
                mode,
                uid,
                gid,
                link_count: 1,
                size,
                device: 0,
                atime: time,
                mtime: time,
                ctime: time,
            };
            let (shard, inode) = (
                parent.find_stripe(&name).shard(),
                ImportedInode::New(Box::new(attributes.into())),
            );
            (
                Owner::default(),
                Operation::Import { shard, entries: vec![ImportedEntry { parent, name, inode }] },
            )
        }
        _ => (owner, Operation::Create { parent, name, id, kind, mode, device: 0 }),
    }
}
