//! Turns an arrival into operations, and learns new targets from their results.
//!
//! An operation that lacks a target, such as an unlink with no file to remove, becomes the
//! operation that provides one. So every mix sustains itself.

use std::time::Duration;

use bytes::Bytes;
use flushline_client_core::{AUTOMATIC_ID, Failure, StepId, select_shard};
use flushline_dataset::Owner;
use flushline_protocol::{
    AttributeChanges, Attributes, ClientId, Credentials, Durability, Errno, FileKind, InodeId,
    Name, Operation, RequestId, ResolutionId, ShardId, Success, TimeChange, XattrMode,
};

use crate::paths::{PathAction, PathOperation};
use crate::pool::Pool;
use crate::popular::FollowUp;
use crate::random_calls::RandomCalls;
use crate::targets::{Directory, Entry, EntryKey, OwnedInode, Targets};
use crate::workers::WorkerId;
use crate::{MixOperation, PatternCounts};

const READDIR_LIMIT: u32 = 64;
const XATTR_NAME: Bytes = Bytes::from_static(b"user.checksum");
const MAX_TRACKED_XATTRS: usize = 1 << 14;
/// A handle that is evicted from the pool stays open.
const MAX_TRACKED_HANDLES: usize = 1 << 16;
/// The share of operations whose caller is an arbitrary user, who may lack permission.
const FOREIGN_CALLER_PERCENT: f64 = 0.5;

/// An operation that is ready to be submitted.
pub(crate) struct Submission {
    /// `None` if any client may submit it.
    pub client: Option<ClientId>,
    pub caller: Credentials,
    pub operation: Operation,
    pub effect: Effect,
    /// The time from its arrival until it is due.
    pub delay: Duration,
}

impl Submission {
    pub fn new(Owner { uid, gid }: Owner, operation: Operation) -> Self {
        let caller = Credentials { uid, gid, groups: Vec::new() };
        Self { client: None, caller, operation, effect: Effect::None, delay: Duration::ZERO }
    }

    pub fn with_effect(self, effect: Effect) -> Self {
        Self { effect, ..self }
    }
}

/// The target that an operation yields if it succeeds.
#[derive(Debug, Default)]
pub(crate) enum Effect {
    #[default]
    None,
    Entry(EntryKey),
    /// With `is_chained`, another rename has `destination` as its source. If this one replaces an
    /// entry, it ran first, and the other one moves the inode on.
    Rename {
        source: Box<Entry>,
        destination: EntryKey,
        is_chained: bool,
    },
    Xattr(OwnedInode),
    Handle(InodeId),
    RandomCall,
    /// A random call whose result shows the inode of this parent and name.
    RandomEntry(InodeId, Name),
    SharedDirectory,
    Job(WorkerId),
    Path(Box<PathOperation>),
    PathStep(ResolutionId, StepId),
    /// The same client continues with this.
    FollowUp(Box<FollowUp>),
}

impl Effect {
    /// Returns the worker that waits for the result.
    pub fn find_worker(&self) -> Option<WorkerId> {
        match self {
            &Self::Job(worker) => Some(worker),
            Self::Path(operation) if let PathAction::Job(worker) = operation.action => Some(worker),
            _ => None,
        }
    }
}

pub(crate) struct Generator {
    pub targets: Targets,
    xattr_inodes: Pool<OwnedInode>,
    /// Each handle is named by the request that opened it.
    handles: Pool<(RequestId, InodeId)>,
    /// Rename arrivals whose operations a pattern has already issued.
    pub early_rename_count: usize,
    pub pattern_counts: PatternCounts,
    pub random_calls: RandomCalls,
    /// From the start of the load to the current arrival.
    pub elapsed: Duration,
}

impl Generator {
    pub fn new(targets: Targets, seed: u64) -> Self {
        Self {
            random_calls: RandomCalls::new(seed),
            targets,
            xattr_inodes: Pool::new(MAX_TRACKED_XATTRS),
            handles: Pool::new(MAX_TRACKED_HANDLES),
            early_rename_count: 0,
            elapsed: Duration::ZERO,
            pattern_counts: PatternCounts::default(),
        }
    }

    /// Appends the operations of one arrival to the empty `submissions`: one, on average.
    pub fn generate_operations(&mut self, submissions: &mut Vec<Submission>) {
        if let Some(search) = self.targets.poll_shared_directory_search() {
            return submissions.push(search);
        }
        let random_call_percent = self.targets.config.random_call_percent;
        if random_call_percent > 0.0 && self.targets.sample_percent(random_call_percent) {
            return submissions.push(self.build_random_call());
        }
        let path_percent = self.targets.config.path_percent;
        if path_percent > 0.0 && self.targets.sample_percent(path_percent) {
            return submissions.push(self.build_path_operation());
        }
        if self.try_generate_popular(submissions) {
            return;
        }
        let kind = self.targets.sample_mix();
        let directory = self.targets.sample_directory();
        if kind == MixOperation::Rename && self.try_generate_pattern(directory, submissions) {
            return;
        }
        let mut submission = self.build_operation(kind, directory);
        if self.targets.sample_percent(FOREIGN_CALLER_PERCENT) {
            let Owner { uid, gid } = Owner::from_hash(self.targets.random.next_u64());
            submission.caller = Credentials { uid, gid, groups: Vec::new() };
        }
        submissions.push(submission);
    }

    pub fn sample_durability(&mut self, submission: &Submission, sync_percent: f64) -> Durability {
        let is_async = (submission.operation.is_mutation()
            || matches!(submission.operation, Operation::Traverse { .. })
            || matches!(submission.effect, Effect::Path(_)))
            && !self.targets.sample_percent(sync_percent);
        if is_async { Durability::Async } else { Durability::Sync }
    }

    pub fn apply_result(
        &mut self,
        id: RequestId,
        effect: Effect,
        result: Result<Success, Failure>,
    ) {
        match (effect, result) {
            (
                Effect::Entry(key),
                Ok(
                    Success::Attributes(attributes)
                    | Success::Found { attributes: Some(attributes), .. },
                ),
            ) => {
                let Attributes { id, kind, uid, gid, .. } = attributes;
                let inode = OwnedInode { id, owner: Owner { uid, gid } };
                self.targets.track_entry(Entry { key, inode, kind });
            }
            (
                Effect::Rename { source, destination, is_chained },
                Ok(Success::Renamed { moved, replaced }),
            ) if !is_chained || replaced.is_none() => {
                let inode = OwnedInode { id: moved, ..source.inode };
                self.targets.track_entry(Entry { key: destination, inode, kind: source.kind });
            }
            (Effect::Rename { source, .. }, Err(failure))
                if failure != Failure::Errno(Errno::ENOENT) =>
            {
                self.targets.track_entry(*source);
            }
            (Effect::Xattr(inode), Ok(_)) => {
                self.xattr_inodes.insert(inode, &mut self.targets.random)
            }
            (Effect::Handle(inode), Ok(_)) => {
                self.handles.insert((id, inode), &mut self.targets.random)
            }
            (Effect::SharedDirectory, result) => self.targets.shared_directory.apply_result(result),
            (Effect::RandomCall, Ok(success)) => self.random_calls.apply_success(success),
            (Effect::RandomEntry(parent, name), Ok(success)) => {
                self.random_calls.apply_entry(parent, name, success)
            }
            _ => {}
        }
    }

    pub fn remove_handles(&mut self, client: ClientId) {
        self.handles.retain(|(id, _)| id.client != client);
    }

    /// Creates a tracked entry under a unique name.
    pub fn build_unique_creation(&mut self, kind: FileKind, directory: Directory) -> Submission {
        let key = self.targets.create_unique_key(directory);
        self.build_creation(kind, key.clone()).with_effect(Effect::Entry(key))
    }

    /// Returns `None` if no handle is open.
    pub fn build_close(&mut self, caller: Owner) -> Option<Submission> {
        let (id, inode) = self.handles.take_element(&mut self.targets.random)?;
        let operation = Operation::Close { inode, handle: id.sequence };
        Some(Submission { client: Some(id.client), ..Submission::new(caller, operation) })
    }

    fn build_operation(&mut self, kind: MixOperation, directory: Directory) -> Submission {
        use MixOperation::*;
        let OwnedInode { id, owner } = directory.inode;
        let submission = match kind {
            Lookup => Some(self.build_lookup(directory)),
            LookupParent => Some(Submission::new(owner, Operation::LookupParent { directory: id })),
            Statfs => Some(Submission::new(owner, Operation::Statfs { shard: id.shard() })),
            Fsync => Some(build_fsync()),
            Readdir => Some(self.build_readdir(directory)),
            Getattr | Setattr | Listxattr | Setxattr | Open => {
                self.build_inode_access(kind, directory)
            }
            Getxattr | Removexattr => self.build_xattr_access(kind),
            Readlink => self
                .targets
                .sample_tracked(id.shard(), FileKind::Symlink)
                .map(|entry| Submission::new(owner, Operation::Readlink { inode: entry.inode.id })),
            Close => self.build_close(owner),
            Create | Mkdir | Symlink | Link | Unlink | Rmdir | Rename
                if self.targets.sample_conflict() =>
            {
                self.build_conflict(kind, directory)
            }
            Create => Some(self.build_unique_creation(FileKind::File, directory)),
            Mkdir => Some(self.build_unique_creation(FileKind::Directory, directory)),
            Symlink => Some(self.build_unique_creation(FileKind::Symlink, directory)),
            Link => {
                let key = self.targets.create_unique_key(directory);
                self.build_link(key.clone()).map(|link| link.with_effect(Effect::Entry(key)))
            }
            Unlink => {
                self.targets.take_non_directory(id.shard()).map(|entry| build_unlink(entry.key))
            }
            Rmdir => self
                .targets
                .take_tracked(id.shard(), FileKind::Directory)
                .map(|entry| build_rmdir(entry.key)),
            Rename => Some(self.build_independent_rename(directory)),
        };
        submission.unwrap_or_else(|| {
            let provider = match kind {
                Getxattr | Removexattr => Setxattr,
                Readlink => Symlink,
                Close => Open,
                Rmdir => Mkdir,
                _ => Create,
            };
            self.build_operation(provider, directory)
        })
    }

    /// Builds an entry mutation of `kind` that competes with other clients.
    fn build_conflict(
        &mut self,
        kind: MixOperation,
        mut directory: Directory,
    ) -> Option<Submission> {
        // A tracked directory may be removed or moved at any time.
        if self.targets.random.sample_bool(0.125)
            && let Some(entry) = self.targets.sample_tracked(directory.shard(), FileKind::Directory)
        {
            directory = entry.inode.into();
        }
        let key = self.targets.sample_contended_key(directory);
        Some(match kind {
            MixOperation::Mkdir => self.build_creation(FileKind::Directory, key),
            MixOperation::Symlink => self.build_creation(FileKind::Symlink, key),
            MixOperation::Link => self.build_link(key)?,
            MixOperation::Unlink => build_unlink(key),
            MixOperation::Rmdir => build_rmdir(key),
            MixOperation::Rename => {
                let destination = self.sample_second_directory(directory.shard());
                build_rename(
                    key,
                    self.targets.sample_contended_key(destination),
                    self.targets.random.sample_bool(0.25),
                )
            }
            _ => self.build_creation(FileKind::File, key),
        })
    }

    fn build_lookup(&mut self, directory: Directory) -> Submission {
        let targets = &mut self.targets;
        let (key, effect) = if targets.sample_percent(targets.config.negative_lookup_percent) {
            (targets.create_unique_key(directory), Effect::None)
        } else if targets.sample_conflict() {
            // This is how a workload learns of the files of other workloads.
            let key = targets.sample_contended_key(directory);
            (key.clone(), Effect::Entry(key))
        } else {
            let key = targets.sample_file_key(directory);
            (key.unwrap_or_else(|| targets.create_unique_key(directory)), Effect::None)
        };
        let operation = Operation::Lookup { parent: key.parent.id, name: key.name };
        Submission::new(key.parent.owner, operation).with_effect(effect)
    }

    /// Lists the first page, or the page after a random file.
    fn build_readdir(&mut self, directory: Directory) -> Submission {
        let is_continuation = self.targets.random.sample_bool(0.5);
        let previous = is_continuation.then(|| self.targets.sample_file_key(directory)).flatten();
        let (parent, after) =
            previous.map_or((directory.inode, None), |key| (key.parent, Some(key.name)));
        Submission::new(
            parent.owner,
            Operation::Readdir { directory: parent.id, after, limit: READDIR_LIMIT },
        )
    }

    /// Addresses a file, or one time in 20 `directory` itself.
    fn build_inode_access(
        &mut self,
        kind: MixOperation,
        directory: Directory,
    ) -> Option<Submission> {
        let is_change = matches!(kind, MixOperation::Setattr | MixOperation::Setxattr);
        let file = if is_change && directory.inode.id.is_striped() {
            let is_directory =
                self.targets.sample_percent(self.targets.config.striped_change_percent);
            if is_directory { None } else { Some(self.targets.sample_file_inode(directory)?) }
        } else {
            let is_file = self.targets.random.sample_bool(0.95);
            is_file.then(|| self.targets.sample_file_inode(directory)).flatten()
        };
        let target = file.unwrap_or(directory.inode);
        let (inode, random) = (target.id, &mut self.targets.random);
        let (operation, effect) = match kind {
            MixOperation::Setattr => {
                let mut changes = AttributeChanges::default();
                match random.sample_below(4) {
                    0 if file.is_some() => {
                        changes.mode = Some([0o644, 0o664][random.sample_index(2)])
                    }
                    1 | 2 if file.is_some() => changes.size = Some(random.sample_below(1 << 33)),
                    _ => {
                        (changes.atime, changes.mtime) =
                            (Some(TimeChange::Now), Some(TimeChange::Now))
                    }
                }
                (Operation::Setattr { inode, changes }, Effect::None)
            }
            MixOperation::Setxattr => {
                let width = self.targets.config.xattr_bytes as usize;
                let value = format!("{:0width$x}", random.next_u64()).into();
                let mode = XattrMode::CreateOrReplace;
                (
                    Operation::Setxattr { inode, name: XATTR_NAME, value, mode },
                    Effect::Xattr(target),
                )
            }
            MixOperation::Listxattr => (Operation::Listxattr { inode }, Effect::None),
            MixOperation::Open => (Operation::Open { inode, access: 4 }, Effect::Handle(inode)),
            _ => (Operation::Getattr { inode }, Effect::None),
        };
        Some(Submission::new(target.owner, operation).with_effect(effect))
    }

    fn build_xattr_access(&mut self, kind: MixOperation) -> Option<Submission> {
        let random = &mut self.targets.random;
        Some(if kind == MixOperation::Getxattr {
            let OwnedInode { id, owner } = *self.xattr_inodes.sample_element(random)?;
            Submission::new(owner, Operation::Getxattr { inode: id, name: XATTR_NAME })
        } else {
            let OwnedInode { id, owner } = self.xattr_inodes.take_element(random)?;
            Submission::new(owner, Operation::Removexattr { inode: id, name: XATTR_NAME })
        })
    }

    fn build_creation(&mut self, kind: FileKind, key: EntryKey) -> Submission {
        let (parent, name, id) = (key.parent.id, key.name, AUTOMATIC_ID);
        let operation = match kind {
            FileKind::Directory => {
                let id = select_shard(self.targets.sample_second_shard(parent.shard()));
                let id = self.targets.sample_striped_id(parent, &name).unwrap_or(id);
                Operation::Mkdir { parent, name, id, mode: 0o775 }
            }
            FileKind::Symlink => {
                let target = [b"../files/", name.as_bytes()].concat().into();
                Operation::Symlink { parent, name, id, target }
            }
            _ => Operation::Create { parent, name, id, kind, mode: 0o664, device: 0 },
        };
        Submission::new(key.parent.owner, operation)
    }

    fn build_link(&mut self, key: EntryKey) -> Option<Submission> {
        let directory = self.sample_second_directory(key.parent.id.shard());
        let inode = self.targets.sample_file_inode(directory)?.id;
        Some(Submission::new(
            key.parent.owner,
            Operation::Link { parent: key.parent.id, name: key.name, inode },
        ))
    }

    fn build_independent_rename(&mut self, directory: Directory) -> Submission {
        let (kind, source) = if self
            .targets
            .sample_percent(self.targets.config.directory_rename_percent)
        {
            (FileKind::Directory, self.targets.take_tracked(directory.shard(), FileKind::Directory))
        } else {
            (FileKind::File, self.targets.take_non_directory(directory.shard()))
        };
        let Some(source) = source else { return self.build_unique_creation(kind, directory) };
        let new_directory = self.sample_second_directory(directory.shard());
        let mut destination = self.targets.create_unique_key(new_directory);
        if new_directory.shard() == directory.shard() && self.targets.random.sample_bool(0.5) {
            destination.parent = source.key.parent;
        }
        build_tracked_rename(source, destination, false)
    }

    fn sample_second_directory(&mut self, first_shard: ShardId) -> Directory {
        let shard = self.targets.sample_second_shard(first_shard);
        self.targets.sample_directory_on(shard)
    }
}

/// The client core chooses the shards of an fsync, so the one named here is ignored.
pub(crate) fn build_fsync() -> Submission {
    Submission::new(Owner::default(), Operation::Fsync { shard: ShardId(0) })
}

pub(crate) fn build_rmdir(EntryKey { parent, name }: EntryKey) -> Submission {
    Submission::new(parent.owner, Operation::Rmdir { parent: parent.id, name })
}

pub(crate) fn build_tracked_rename(
    source: Entry,
    destination: EntryKey,
    is_chained: bool,
) -> Submission {
    let mut submission = build_rename(source.key.clone(), destination.clone(), false);
    if source.kind == FileKind::Directory {
        submission.caller.groups.push(source.inode.owner.gid);
    }
    submission.with_effect(Effect::Rename { source: Box::new(source), destination, is_chained })
}

fn build_unlink(EntryKey { parent, name }: EntryKey) -> Submission {
    Submission::new(parent.owner, Operation::Unlink { parent: parent.id, name })
}

/// The caller owns the source's directory and is in the group of the destination's.
fn build_rename(source: EntryKey, destination: EntryKey, no_replace: bool) -> Submission {
    let caller = Owner { uid: source.parent.owner.uid, gid: destination.parent.owner.gid };
    let (parent, name) = (source.parent.id, source.name);
    let (new_parent, new_name) = (destination.parent.id, destination.name);
    Submission::new(caller, Operation::Rename { parent, name, new_parent, new_name, no_replace })
}

#[cfg(test)]
mod tests;
