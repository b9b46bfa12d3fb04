//! Operations and their results. `docs/spec/semantics.md` specifies each one.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Attributes, Child, Errno, FileKind, FileTime, InodeId, Name, PackedEntries, Sequence, ShardId,
};

pub const MAX_PAGE_ENTRIES: u32 = 1024;
pub const MAX_GRANT_IDS: u32 = 1 << 16;
pub const MAX_GROUP_COUNT: usize = 1024;

/// The identity that a client states for an operation. The default is root.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Credentials {
    pub uid: u32,
    pub gid: u32,
    /// Supplementary groups, at most [`MAX_GROUP_COUNT`].
    pub groups: Vec<u32>,
}

/// An operation with every input that determines its result, other than the namespace itself.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Call {
    pub caller: Credentials,
    /// The client's wall clock at invocation. Reads ignore it.
    pub time: FileTime,
    pub operation: Operation,
}

/// `id` fields are new inode ids from a granted range.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, strum::EnumDiscriminants)]
#[strum_discriminants(name(OperationKind), derive(Hash, PartialOrd, Ord, Serialize, Deserialize))]
#[strum_discriminants(derive(strum::Display, strum::EnumIter, strum::EnumString))]
#[strum_discriminants(derive(strum::IntoStaticStr))]
#[strum_discriminants(strum(serialize_all = "snake_case"), serde(rename_all = "snake_case"))]
pub enum Operation {
    Lookup {
        parent: InodeId,
        name: Name,
    },
    LookupParent {
        directory: InodeId,
    },
    Getattr {
        inode: InodeId,
    },
    /// Lists up to `limit` names greater than `after`, in byte order.
    Readdir {
        directory: InodeId,
        after: Option<Name>,
        limit: u32,
    },
    Readlink {
        inode: InodeId,
    },
    Getxattr {
        inode: InodeId,
        name: Bytes,
    },
    Listxattr {
        inode: InodeId,
    },
    /// Like any request, it also keeps the client's open handles on `shard` alive.
    Statfs {
        shard: ShardId,
    },
    /// Subscribes this client, on this connection, until the leader changes. Idempotent.
    Watch {
        directory: InodeId,
    },
    Unwatch {
        directory: InodeId,
    },
    /// Returns once the request named by [`Request::after`](crate::Request::after) is saved.
    Fsync {
        shard: ShardId,
    },

    Setattr {
        inode: InodeId,
        changes: AttributeChanges,
    },
    /// Creates a regular or special file.
    Create {
        parent: InodeId,
        name: Name,
        id: InodeId,
        kind: FileKind,
        mode: u16,
        device: u32,
    },
    /// `id` places the directory, and gives its [stripe count](InodeId::stripe_count).
    Mkdir {
        parent: InodeId,
        name: Name,
        id: InodeId,
        mode: u16,
    },
    Symlink {
        parent: InodeId,
        name: Name,
        id: InodeId,
        target: Bytes,
    },
    Link {
        parent: InodeId,
        name: Name,
        inode: InodeId,
    },
    Unlink {
        parent: InodeId,
        name: Name,
    },
    Rmdir {
        parent: InodeId,
        name: Name,
    },
    Rename {
        parent: InodeId,
        name: Name,
        new_parent: InodeId,
        new_name: Name,
        no_replace: bool,
    },
    Setxattr {
        inode: InodeId,
        name: Bytes,
        value: Bytes,
        mode: XattrMode,
    },
    Removexattr {
        inode: InodeId,
        name: Bytes,
    },
    /// `access` is a mask of 4 (read), 2 (write) and 1 (execute). The sequence number of this
    /// request names the handle.
    Open {
        inode: InodeId,
        access: u8,
    },
    Close {
        inode: InodeId,
        handle: Sequence,
    },
    GrantIds {
        shard: ShardId,
        count: u32,
    },

    /// A read for path traversal. Unlike getattr of a directory, it does not wait for a transaction
    /// that adds or removes one of its names.
    GetPermissions {
        inode: InodeId,
    },
    /// A lookup that also reports whether its result has held from `since` on. That is the position
    /// of an earlier saved reply about this entry, or the default if the client has none.
    Traverse {
        parent: InodeId,
        name: Name,
        since: crate::LogPosition,
    },
    /// Like [`Self::Traverse`], for `..`.
    TraverseParent {
        directory: InodeId,
        since: crate::LogPosition,
    },
    /// Adds the entries that do not exist yet, all or none, and keeps the mtimes of their directories.
    /// All entries are on `shard`.
    Import {
        shard: ShardId,
        entries: Vec<crate::ImportedEntry>,
    },
    /// Returns the last state of an inode or a stripe that the present leader has recently deleted.
    GetDeleted {
        inode: InodeId,
    },
    /// Like [`Self::Rmdir`], but fails with `ENOENT` unless `name` refers to `expected`.
    RmdirExpected {
        parent: InodeId,
        name: Name,
        expected: InodeId,
    },
    /// Like [`Self::Rename`], but fails with `ENOENT` unless `new_name` refers to `expected`.
    ReplaceExpected {
        parent: InodeId,
        name: Name,
        new_parent: InodeId,
        new_name: Name,
        expected: InodeId,
    },
    /// Like a [`Self::Setattr`] of the size, for a caller that has opened the file for writing. It
    /// needs no permission.
    Ftruncate {
        inode: InodeId,
        size: u64,
    },
    /// A [`Self::Setattr`] that also removes `security.capability`, as Linux does in a chown or a
    /// truncation. With `is_open`, a new size needs no permission. With `is_chown`, it clears setuid and setgid
    /// even without a new uid or gid.
    RemoveCapability {
        inode: InodeId,
        changes: AttributeChanges,
        is_open: bool,
        is_chown: bool,
    },
    /// Makes `shard` keep its later changes for `consumer`. With `has_gap`, the first page reports a gap.
    RegisterConsumer {
        shard: ShardId,
        consumer: Name,
        has_gap: bool,
    },
    UnregisterConsumer {
        shard: ShardId,
        consumer: Name,
    },
    /// Releases the entries of `shard` up to `position`, and merges `cursor` into the stored one.
    AcknowledgeChangelog {
        shard: ShardId,
        consumer: Name,
        position: crate::ChangelogPosition,
        cursor: crate::ChangelogCursor,
    },
    /// Returns the saved changelog entries that follow both `after` and the last acknowledgement.
    ReadChangelog {
        shard: ShardId,
        consumer: Name,
        after: crate::ChangelogPosition,
        max_bytes: u32,
    },
    GetChangelogStatus {
        shard: ShardId,
    },
    /// A [`Self::Create`] whose inode has `xattrs` from the start. `umask` applies unless `parent` has a
    /// default ACL.
    CreateWithXattrs {
        parent: InodeId,
        name: Name,
        id: InodeId,
        kind: FileKind,
        mode: u16,
        device: u32,
        umask: u16,
        #[serde(serialize_with = "crate::inode::serialize_pairs")]
        #[serde(deserialize_with = "crate::inode::deserialize_pairs")]
        xattrs: BTreeMap<Bytes, Bytes>,
    },
    /// A [`Self::Mkdir`] to which `umask` applies unless `parent` has a default ACL.
    MkdirWithUmask {
        parent: InodeId,
        name: Name,
        id: InodeId,
        mode: u16,
        umask: u16,
    },
    /// Raises the size and the block count of a file, unless it was truncated since its writer measured them.
    ReportSize {
        inode: InodeId,
        report: crate::SizeReport,
    },
    /// Replaces the locks of `handle` in the range of `lock` by that.
    LockFile {
        inode: InodeId,
        handle: Sequence,
        lock: crate::FileLock,
    },
    UnlockFile {
        inode: InodeId,
        handle: Sequence,
        range: crate::LockRange,
    },
    /// Finds a lock that would keep `handle` from taking `lock`. With `waits`, it first waits for at
    /// least [`MAX_LOCK_WAIT`](crate::MAX_LOCK_WAIT) or until there is none.
    TestLock {
        inode: InodeId,
        handle: Sequence,
        lock: crate::FileLock,
        waits: bool,
    },
    /// Sets the limits of `quota`, or without `limits` removes it.
    SetQuota {
        quota: crate::QuotaId,
        limits: Option<crate::QuotaLimits>,
    },
    /// Lists up to `limit` quotas from `first` on.
    ListQuotas {
        first: crate::QuotaId,
        limit: u32,
    },
    GetQuotaUsage {
        shard: ShardId,
        quotas: Vec<crate::QuotaId>,
    },
    /// Like [`Self::GetPermissions`], with the ACLs of the same state.
    GetAcls {
        inode: InodeId,
    },
    /// Like [`Self::Unlink`], but fails with `ENOENT` unless `name` refers to `expected`.
    UnlinkExpected {
        parent: InodeId,
        name: Name,
        expected: InodeId,
    },
}

impl OperationKind {
    /// Whether the operation takes a log entry and a reply record, which it does even if it fails.
    pub fn is_mutation(self) -> bool {
        use OperationKind::*;
        match self {
            ReadChangelog | GetChangelogStatus | TestLock => false,
            ListQuotas | GetQuotaUsage => false,
            LockFile | UnlockFile | SetQuota => true,
            RegisterConsumer | UnregisterConsumer | AcknowledgeChangelog => true,
            Lookup | LookupParent | Getattr | Readdir | Readlink | Getxattr | Listxattr
            | Statfs | Watch | Unwatch | Fsync | GetPermissions | Traverse | TraverseParent
            | GetDeleted | GetAcls => false,
            Setattr | Create | Mkdir | Symlink | Link | Unlink | Rmdir | Rename | Setxattr
            | Removexattr | Open | Close | GrantIds | Import | RmdirExpected | ReplaceExpected
            | Ftruncate | RemoveCapability | UnlinkExpected => true,
            CreateWithXattrs | MkdirWithUmask | ReportSize => true,
        }
    }

    /// Whether it is a mutation other than those of handles and id ranges.
    pub fn changes_namespace(self) -> bool {
        use OperationKind::*;
        matches!(
            self,
            Setattr
                | Create
                | Mkdir
                | Symlink
                | Link
                | Unlink
                | Rmdir
                | Rename
                | Setxattr
                | Removexattr
                | Import
                | RmdirExpected
                | UnlinkExpected
                | ReplaceExpected
                | Ftruncate
                | RemoveCapability
        ) || self.is_data_or_acl_call() && self.is_mutation()
    }

    /// Whether only data clients and users of ACLs send it. A workload does only with `data_call_percent`
    /// or `acl_call_percent`.
    pub fn is_data_or_acl_call(self) -> bool {
        matches!(
            self,
            Self::CreateWithXattrs | Self::MkdirWithUmask | Self::ReportSize | Self::GetAcls
        )
    }

    /// Whether it is a request of a changelog's consumer, which no namespace object affects.
    #[inline]
    pub fn is_changelog(self) -> bool {
        use OperationKind::*;
        matches!(
            self,
            RegisterConsumer
                | UnregisterConsumer
                | AcknowledgeChangelog
                | ReadChangelog
                | GetChangelogStatus
        )
    }

    #[inline]
    pub fn is_file_lock(self) -> bool {
        matches!(self, Self::LockFile | Self::UnlockFile | Self::TestLock)
    }

    #[inline]
    pub fn is_quota(self) -> bool {
        matches!(self, Self::SetQuota | Self::ListQuotas | Self::GetQuotaUsage)
    }

    /// Whether it concerns only records that no transaction touches.
    #[inline]
    pub fn is_direct(self) -> bool {
        self.is_changelog() || self.is_file_lock() || self.is_quota()
    }

    /// Whether a workload sends it only in a job.
    pub fn is_job_only(self) -> bool {
        self.is_direct()
    }

    /// Whether only a mount or a purge sends it. A workload does only with `mount_call_percent`.
    pub fn is_mount_only(self) -> bool {
        matches!(
            self,
            Self::GetDeleted
                | Self::RmdirExpected
                | Self::UnlinkExpected
                | Self::ReplaceExpected
                | Self::Ftruncate
                | Self::RemoveCapability
        )
    }
}

impl Operation {
    pub fn kind(&self) -> OperationKind {
        self.into()
    }

    pub fn is_mutation(&self) -> bool {
        self.kind().is_mutation()
    }

    /// The `id` of a create, mkdir or symlink.
    pub fn new_id_mut(&mut self) -> Option<&mut InodeId> {
        match self {
            Self::Create { id, .. } | Self::Mkdir { id, .. } | Self::Symlink { id, .. } => Some(id),
            Self::CreateWithXattrs { id, .. } | Self::MkdirWithUmask { id, .. } => Some(id),
            _ => None,
        }
    }

    /// Like [`Self::new_id_mut`], with the new inodes of an import in the order of their entries.
    pub fn iter_new_ids_mut(&mut self) -> impl Iterator<Item = &mut InodeId> {
        let (single, entries) = match self {
            Self::Import { entries, .. } => (None, &mut entries[..]),
            other => (other.new_id_mut(), &mut [][..]),
        };
        single.into_iter().chain(entries.iter_mut().filter_map(|entry| match &mut entry.inode {
            crate::ImportedInode::New(inode) => Some(&mut inode.attributes.id),
            crate::ImportedInode::Link(_) => None,
        }))
    }

    /// The shard that receives the request, keeps its reply record and replies.
    pub fn origin_shard(&self) -> ShardId {
        match self {
            Self::Statfs { shard }
            | Self::Fsync { shard }
            | Self::GrantIds { shard, .. }
            | Self::RegisterConsumer { shard, .. }
            | Self::UnregisterConsumer { shard, .. }
            | Self::AcknowledgeChangelog { shard, .. }
            | Self::ReadChangelog { shard, .. }
            | Self::GetChangelogStatus { shard }
            | Self::GetQuotaUsage { shard, .. }
            | Self::Import { shard, .. } => *shard,
            Self::SetQuota { .. } | Self::ListQuotas { .. } => crate::QUOTA_SHARD,
            Self::Lookup { parent, name }
            | Self::Traverse { parent, name, .. }
            | Self::Create { parent, name, .. }
            | Self::CreateWithXattrs { parent, name, .. }
            | Self::Mkdir { parent, name, .. }
            | Self::MkdirWithUmask { parent, name, .. }
            | Self::Symlink { parent, name, .. }
            | Self::Link { parent, name, .. }
            | Self::Unlink { parent, name }
            | Self::Rmdir { parent, name }
            | Self::UnlinkExpected { parent, name, .. }
            | Self::RmdirExpected { parent, name, .. }
            | Self::ReplaceExpected { parent, name, .. }
            | Self::Rename { parent, name, .. } => parent.find_stripe(name).shard(),
            Self::LookupParent { directory }
            | Self::TraverseParent { directory, .. }
            | Self::Readdir { directory, .. }
            | Self::Watch { directory }
            | Self::Unwatch { directory } => directory.shard(),
            Self::Getattr { inode }
            | Self::GetPermissions { inode }
            | Self::GetAcls { inode }
            | Self::GetDeleted { inode }
            | Self::Readlink { inode }
            | Self::Getxattr { inode, .. }
            | Self::Listxattr { inode }
            | Self::Setattr { inode, .. }
            | Self::Ftruncate { inode, .. }
            | Self::ReportSize { inode, .. }
            | Self::RemoveCapability { inode, .. }
            | Self::Setxattr { inode, .. }
            | Self::Removexattr { inode, .. }
            | Self::LockFile { inode, .. }
            | Self::UnlockFile { inode, .. }
            | Self::TestLock { inode, .. }
            | Self::Open { inode, .. }
            | Self::Close { inode, .. } => inode.shard(),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AttributeChanges {
    pub mode: Option<u16>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub size: Option<u64>,
    pub atime: Option<TimeChange>,
    pub mtime: Option<TimeChange>,
}

impl AttributeChanges {
    /// Whether the mode, the owner and the size stay as they are.
    pub fn sets_only_times(&self) -> bool {
        Self { atime: None, mtime: None, ..*self } == Self::default()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TimeChange {
    /// [`Call::time`]. Needs only write permission.
    Now,
    To(FileTime),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum XattrMode {
    CreateOrReplace,
    Create,
    Replace,
}

pub type OperationResult = Result<Success, Errno>;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Success {
    /// Unwatch, fsync and close.
    Done,
    /// Lookup and lookup_parent. `attributes` is present exactly if the child is not a directory
    /// and is on the shard of its parent.
    Found {
        child: Child,
        attributes: Option<Attributes>,
    },
    /// Getattr, setattr, create, mkdir, symlink, link, setxattr and removexattr: the attributes
    /// after the operation.
    Attributes(Attributes),
    /// `is_last` is true exactly if no name follows the page.
    Page {
        entries: PackedEntries,
        is_last: bool,
    },
    /// Readlink and getxattr.
    Bytes(Bytes),
    XattrNames(Vec<Bytes>),
    Usage {
        inode_count: u64,
        capacity_bytes: u64,
        used_bytes: u64,
    },
    /// The number of notices generated so far for this subscription, which is named by `since`,
    /// the executed position at which it began.
    Watching {
        since: crate::LogPosition,
        notice_count: u64,
    },
    /// Unlink and rmdir.
    Removed(InodeId),
    Renamed {
        moved: InodeId,
        replaced: Option<InodeId>,
    },
    Opened {
        handle: Sequence,
    },
    Granted {
        first: InodeId,
        count: u32,
    },
    Permissions(crate::Permissions),
    /// The provisional result of setattr, link, setxattr and removexattr. It has no attributes,
    /// because other clients may change them before a replay.
    Changed(Child),
    Traversed(Box<crate::Traversal>),
    Imported {
        /// The index of each entry that was skipped, and what its name refers to.
        existing: Vec<(u32, Child)>,
        /// The directories that were created, in the order of their entries.
        directories: Vec<InodeId>,
    },
    Deleted(Box<DeletedInode>),
    ChangelogPage(Box<crate::ChangelogPage>),
    ChangelogStatus(Box<crate::ChangelogStatus>),
    SizeReported(Box<crate::ReportedSize>),
    LockConflict(Option<crate::HeldFileLock>),
    Quotas(Vec<crate::QuotaStatus>),
    /// `None` unless the shard has counted its inodes.
    QuotaUsage(Option<Vec<crate::QuotaAmount>>),
    Acls(Box<EncodedAcls>),
}

/// Everything that decides access to an inode and that its new entries inherit. An absent ACL is empty.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EncodedAcls {
    pub permissions: crate::Permissions,
    pub access: Bytes,
    pub default: Bytes,
}

impl From<&crate::Inode> for EncodedAcls {
    fn from(inode: &crate::Inode) -> Self {
        let get_value = |name: &[u8]| inode.xattrs.get(name).cloned().unwrap_or_default();
        Self {
            permissions: inode.attributes.into(),
            access: get_value(crate::ACCESS_ACL_XATTR),
            default: get_value(crate::DEFAULT_ACL_XATTR),
        }
    }
}

/// An inode as its deletion left it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DeletedInode {
    /// It has no links and no handles.
    pub inode: crate::Inode,
    /// The directory from which a directory was removed.
    pub parent: Option<InodeId>,
}
