//! The steps that operations share, and the operations that need no module of their own.

use std::ops::ControlFlow;

use flushline_history::Completion;
use flushline_protocol::Errno::{self, *};
use flushline_protocol::{
    ACCESS_ACL_XATTR, Attributes, Child, Credentials, DEFAULT_ACL_XATTR, EncodedAcls, FileKind,
    FileTime, Inode, InodeId, LogPosition, MAX_GRANT_IDS, MAX_GROUP_COUNT, MAX_PAGE_ENTRIES,
    MAX_QUOTAS_PER_CALL, Name, Operation, OperationResult, PackedEntries, RequestId, Sequence,
    ShardId, Success,
};

use super::{CallTime, CompactInode, Effect, EntryKey, Footprint, Object, PageRange, StateView};
use crate::request::{HistoryVersion, Request};

pub(super) const READ: u16 = 4;
pub(super) const WRITE: u16 = 2;
pub(super) const EXECUTE: u16 = 1;
pub(super) const SETUID: u16 = 0o4000;
pub(crate) const SETGID: u16 = 0o2000;
pub(super) const STICKY: u16 = 0o1000;

/// The result depends on a shard that did not take part in the operation.
#[derive(Debug)]
pub(crate) struct ForeignShard(pub ShardId);

pub(super) enum Failure {
    Errno(Errno),
    ForeignShard(ShardId),
}

impl From<Errno> for Failure {
    fn from(errno: Errno) -> Self {
        Self::Errno(errno)
    }
}

pub(super) type Checked<T = Success> = Result<T, Failure>;

pub(super) fn require_condition(condition: bool, errno: Errno) -> Checked<()> {
    if condition { Ok(()) } else { Err(errno.into()) }
}

pub(super) fn reject_hidden_stripe(id: InodeId) -> Checked<()> {
    require_condition(id.stripe_index() == 0, ENOENT)
}

fn check_quota_count(min_count: usize, count: usize, success: Success) -> Checked {
    require_condition((min_count..=MAX_QUOTAS_PER_CALL).contains(&count), EINVAL).map(|()| success)
}

/// Evaluates `call` on the states of its participants, and overwrites `footprint`.
///
/// The fields of a result that do not follow from the namespace are zero.
pub(crate) fn evaluate_call(
    states: &[&dyn StateView],
    &Request { id, ref call, version, ref completion, .. }: &Request,
    footprint: &mut Footprint,
) -> Result<OperationResult, ForeignShard> {
    footprint.reads.clear();
    (footprint.page, footprint.refused_changes) = (None, None);
    footprint.effects.clear();
    let completion = completion.as_ref().map(|(_, completion)| completion);
    let mut evaluation = Evaluation {
        states,
        id,
        completion,
        caller: &call.caller,
        time: call.time,
        version,
        footprint,
    };
    match evaluation.run_operation(&call.operation) {
        Ok(success) => Ok(Ok(success)),
        Err(Failure::Errno(errno)) => {
            footprint.effects.clear();
            Ok(Err(errno))
        }
        Err(Failure::ForeignShard(shard)) => Err(ForeignShard(shard)),
    }
}

pub(super) struct Evaluation<'a> {
    states: &'a [&'a dyn StateView],
    pub id: RequestId,
    /// Selects among the results that are equally valid.
    pub completion: Option<&'a Completion>,
    pub caller: &'a Credentials,
    pub time: FileTime,
    pub version: HistoryVersion,
    pub footprint: &'a mut Footprint,
}

impl<'a> Evaluation<'a> {
    fn get_acls(&mut self, id: InodeId) -> Checked<EncodedAcls> {
        let mut inode = self.read_inode(id)?;
        let Attributes { id, kind, mode, uid, gid, .. } = inode.attributes;
        let permissions = flushline_protocol::Permissions { id, kind, mode, uid, gid };
        let [access, default] = [ACCESS_ACL_XATTR, DEFAULT_ACL_XATTR]
            .map(|name| inode.xattrs.remove(name).unwrap_or_default());
        Ok(EncodedAcls { permissions, access, default })
    }

    fn run_operation(&mut self, operation: &Operation) -> Checked {
        use Operation::*;
        require_condition(self.caller.groups.len() <= MAX_GROUP_COUNT, EINVAL)?;
        match operation {
            Lookup { parent, name } => self.lookup(*parent, name),
            LookupParent { directory } => self.lookup_parent(*directory),
            Traverse { parent, name, .. } => self.traverse(*parent, Some(name)),
            TraverseParent { directory, .. } => self.traverse(*directory, None),
            Getattr { inode } => self.getattr(*inode),
            GetPermissions { inode } => {
                Ok(Success::Permissions(self.get_acls(*inode)?.permissions))
            }
            GetAcls { inode } => Ok(Success::Acls(Box::new(self.get_acls(*inode)?))),
            Readdir { directory, after, limit } => self.readdir(*directory, after.as_ref(), *limit),
            Readlink { inode } => self.readlink(*inode),
            Getxattr { inode, name } => self.getxattr(*inode, name),
            Listxattr { inode } => {
                Ok(Success::XattrNames(self.read_inode(*inode)?.xattrs.into_keys().collect()))
            }
            Statfs { shard } => {
                let inode_count =
                    self.get_state(*shard)?.count_inodes().ok_or(Failure::ForeignShard(*shard))?;
                Ok(Success::Usage { inode_count, capacity_bytes: 0, used_bytes: 0 })
            }
            Watch { directory } => {
                self.read_directory_stripe(*directory, READ)?;
                Ok(Success::Watching { since: LogPosition::default(), notice_count: 0 })
            }
            RegisterConsumer { .. }
            | UnregisterConsumer { .. }
            | AcknowledgeChangelog { .. }
            | ReadChangelog { .. }
            | GetChangelogStatus { .. }
            | SetQuota { .. } => require_condition(self.is_root(), EPERM).map(|()| Success::Done),
            // `Ledger` has the other checks of set_quota, and the results of these.
            ListQuotas { limit, .. } => {
                check_quota_count(1, *limit as usize, Success::Quotas(Vec::new()))
            }
            GetQuotaUsage { quotas, .. } => {
                check_quota_count(0, quotas.len(), Success::QuotaUsage(None))
            }
            LockFile { inode, handle, lock } => self.lock_file(*inode, *handle, *lock),
            UnlockFile { inode, handle, range } => self.unlock_file(*inode, *handle, *range),
            TestLock { inode, handle, lock, .. } => self.test_lock(*inode, *handle, lock),
            Unwatch { .. } | Fsync { .. } => Ok(Success::Done),
            Setattr { inode, changes } => self.setattr(*inode, changes),
            Create { parent, name, id, kind, mode, device } => self.create(
                (*parent, name),
                Child { id: *id, kind: *kind },
                (*mode, 0),
                *device,
                Default::default(),
            ),
            Mkdir { parent, name, id, mode } => self.mkdir(*parent, name, *id, (*mode, 0)),
            Symlink { parent, name, id, target } => self.symlink(*parent, name, *id, target),
            Link { parent, name, inode } => self.link(*parent, name, *inode),
            Unlink { parent, name } => self.unlink(*parent, name),
            Rmdir { parent, name } => self.rmdir(*parent, name),
            Rename { parent, name, new_parent, new_name, no_replace } => {
                self.rename((*parent, name), (*new_parent, new_name), *no_replace)
            }
            Setxattr { inode, name, value, mode } => self.setxattr(*inode, name, value, *mode),
            Removexattr { inode, name } => self.removexattr(*inode, name),
            Open { inode, access } => self.open(*inode, *access),
            Close { inode, handle } => self.close(*inode, *handle),
            Import { shard, entries } => self.import(*shard, entries),
            GrantIds { shard, count } => self.grant_ids(*shard, *count),
            // The model keeps no deleted inodes, so `ENOENT` stands for their return too.
            GetDeleted { inode } => {
                require_condition(self.is_root(), Errno::EPERM)?;
                self.read_stripe(*inode)?;
                Err(Errno::EEXIST.into())
            }
            CreateWithXattrs { parent, name, id, kind, mode, device, umask, xattrs } => {
                self.check_initial_xattrs(*kind, xattrs)?;
                let child = Child { id: *id, kind: *kind };
                self.create((*parent, name), child, (*mode, *umask), *device, xattrs.clone())
            }
            MkdirWithUmask { parent, name, id, mode, umask } => {
                self.mkdir(*parent, name, *id, (*mode, *umask))
            }
            ReportSize { inode, report } => self.report_size(*inode, report),
            Ftruncate { inode, size } => self.ftruncate(*inode, *size),
            RemoveCapability { inode, changes, is_open, is_chown } => {
                self.remove_capability(*inode, changes, *is_open, *is_chown)
            }
            UnlinkExpected { parent, name, expected } => {
                self.check_child(*parent, name, *expected)?;
                self.unlink(*parent, name)
            }
            RmdirExpected { parent, name, expected } => {
                self.check_child(*parent, name, *expected)?;
                self.rmdir(*parent, name)
            }
            ReplaceExpected { parent, name, new_parent, new_name, expected } => {
                self.check_child(*new_parent, new_name, *expected)?;
                self.rename((*parent, name), (*new_parent, new_name), false)
            }
        }
    }

    fn check_child(&mut self, parent: InodeId, name: &Name, expected: InodeId) -> Checked<()> {
        self.search_directory(parent, name)?;
        let child = self.read_entry(parent, name)?;
        require_condition(child.is_some_and(|child| child.id == expected), ENOENT)
    }

    fn traverse(&mut self, directory: InodeId, name: Option<&Name>) -> Checked {
        let attributes = match name {
            Some(name) => self.search_directory(directory, name)?,
            None => self.read_directory(directory, EXECUTE)?,
        };
        let permissions = Attributes { id: directory, ..attributes }.into();
        let lookup = match name {
            Some(name) => self.lookup(directory, name),
            None => self.lookup_parent(directory),
        };
        let (child, attributes) = match lookup {
            Ok(Success::Found { child, attributes }) => (Some(child), attributes),
            Err(Failure::Errno(ENOENT)) => (None, None),
            result => return result,
        };
        let is_unchanged = false;
        Ok(Success::Traversed(
            flushline_protocol::Traversal { permissions, child, attributes, is_unchanged }.into(),
        ))
    }

    #[inline]
    pub fn get_state(&self, shard: ShardId) -> Checked<&'a dyn StateView> {
        let state = self.states.iter().find(|state| state.get_shard() == shard);
        state.copied().ok_or(Failure::ForeignShard(shard))
    }

    /// Records the read, and returns the state that holds `object`.
    #[inline]
    fn read_object(&mut self, object: Object) -> Checked<&'a dyn StateView> {
        self.footprint.reads.push(object);
        self.get_state(object.shard())
    }

    pub fn read_inode(&mut self, id: InodeId) -> Checked<Inode> {
        reject_hidden_stripe(id)?;
        self.read_stripe(id)
    }

    /// Like [`Self::read_inode`], but accepts a hidden stripe.
    pub fn read_stripe(&mut self, id: InodeId) -> Checked<Inode> {
        Ok(self.read_object(Object::Inode(id))?.get_inode(id).ok_or(ENOENT)?.to_inode())
    }

    #[inline]
    fn read_stripe_attributes(&mut self, id: InodeId) -> Checked<Attributes> {
        Ok(self.read_object(Object::Inode(id))?.get_attributes(id).ok_or(ENOENT)?)
    }

    pub fn read_entry(&mut self, parent: InodeId, name: &Name) -> Checked<Option<Child>> {
        let key = EntryKey::new(parent.find_stripe(name), name);
        Ok(self.read_object(key.to_object())?.get_entry(key))
    }

    pub fn read_parent(&mut self, directory: InodeId) -> Checked<InodeId> {
        Ok(self.read_object(Object::Parent(directory))?.get_parent(directory).ok_or(ENOENT)?)
    }

    /// Records that the result reveals the size, link count or times in `attributes`.
    pub fn read_contents(&mut self, attributes: &Attributes) {
        if attributes.kind == FileKind::Directory {
            self.footprint.reads.push(Object::Contents(attributes.id));
        }
    }

    fn read_directory(&mut self, id: InodeId, bits: u16) -> Checked<Attributes> {
        reject_hidden_stripe(id)?;
        self.read_directory_stripe(id, bits)
    }

    /// Returns the attributes of the stripe of `parent` that holds `name`.
    pub fn search_directory(&mut self, parent: InodeId, name: &Name) -> Checked<Attributes> {
        reject_hidden_stripe(parent)?;
        self.read_directory_stripe(parent.find_stripe(name), EXECUTE)
    }

    /// The size, the link count and the times of the result are those of [`StateView::get_permissions`].
    #[inline]
    pub fn read_directory_stripe(&mut self, id: InodeId, bits: u16) -> Checked<Attributes> {
        let attributes = self.read_object(Object::Inode(id))?.get_permissions(id).ok_or(ENOENT)?;
        require_condition(attributes.kind == FileKind::Directory, ENOTDIR)?;
        require_condition(attributes.link_count > 0, ENOENT)?;
        self.check_access(&attributes, bits)?;
        Ok(attributes)
    }

    pub fn is_root(&self) -> bool {
        self.caller.uid == 0
    }

    pub fn is_root_or_member(&self, gid: u32) -> bool {
        self.is_root() || self.caller.gid == gid || self.caller.groups.contains(&gid)
    }

    pub fn check_access(&self, attributes: &Attributes, bits: u16) -> Checked<()> {
        let class_shift = if self.is_root() || self.caller.uid == attributes.uid {
            6
        } else if let Some(is_granted) = self.check_access_acl(attributes, bits) {
            return require_condition(is_granted, EACCES);
        } else if self.is_root_or_member(attributes.gid) {
            3
        } else {
            0
        };
        require_condition(self.is_root() || (attributes.mode >> class_shift) & bits == bits, EACCES)
    }

    pub fn write_inode(&mut self, inode: Inode) {
        let exists = inode.attributes.link_count > 0 || inode.open_count > 0;
        let id = inode.attributes.id;
        self.footprint
            .effects
            .push(Effect::SetInode { id, inode: exists.then(|| CompactInode::from(inode)) });
    }

    /// Like [`Self::return_inode`], with a new ctime. The stripes of `inode` must be merged.
    pub fn touch_inode(&mut self, mut inode: Inode) -> Checked {
        let ctime = &mut inode.attributes.ctime;
        *ctime = CallTime(self.time, self.version).compute_next_ctime(*ctime).unwrap_or(*ctime);
        self.return_inode(inode)
    }

    /// Writes `inode`, and returns its attributes as a result.
    pub fn return_inode(&mut self, inode: Inode) -> Checked {
        let attributes = inode.attributes;
        if attributes.id.is_striped() {
            self.write_stripes(inode)?;
        } else {
            self.read_contents(&attributes);
            self.write_inode(inode);
        }
        Ok(Success::Attributes(attributes))
    }

    fn lookup(&mut self, parent: InodeId, name: &Name) -> Checked {
        let stripe = self.search_directory(parent, name)?.id;
        let child = self.read_entry(parent, name)?.ok_or(ENOENT)?;
        let is_local_file = child.kind != FileKind::Directory && child.id.shard() == stripe.shard();
        if !is_local_file {
            return Ok(Success::Found { child, attributes: None });
        }
        reject_hidden_stripe(child.id)?;
        Ok(Success::Found { child, attributes: Some(self.read_stripe_attributes(child.id)?) })
    }

    fn lookup_parent(&mut self, directory: InodeId) -> Checked {
        self.read_directory(directory, EXECUTE)?;
        let child = Child { id: self.read_parent(directory)?, kind: FileKind::Directory };
        Ok(Success::Found { child, attributes: None })
    }

    fn getattr(&mut self, id: InodeId) -> Checked {
        reject_hidden_stripe(id)?;
        if !super::is_stripe(id) {
            let attributes = self.read_stripe_attributes(id)?;
            self.read_contents(&attributes);
            return Ok(Success::Attributes(attributes));
        }
        let inode = self.read_stripe(self.find_local_stripe(id)?)?;
        self.read_contents(&inode.attributes);
        Ok(super::stripes::build_getattr_part(&inode))
    }

    fn readdir(&mut self, directory: InodeId, after: Option<&Name>, limit: u32) -> Checked {
        require_condition((1..=MAX_PAGE_ENTRIES).contains(&limit), EINVAL)?;
        let directory = self.find_local_stripe(directory)?;
        self.read_directory_stripe(directory, READ)?;
        let limit = limit as usize;
        let state = self.read_object(Object::Contents(directory))?;
        let (mut entries, mut next_name) = (PackedEntries::with_capacity(limit), None);
        let visited = state.visit_entries(directory, after, &mut |entry| {
            if entries.len() == limit {
                next_name = Some(entry.name.into());
                return ControlFlow::Break(());
            }
            entries.push(entry);
            ControlFlow::Continue(())
        });
        visited.ok_or(Failure::ForeignShard(directory.shard()))?;
        let is_last = next_name.is_none();
        self.footprint.page = Some(PageRange { directory, after: after.cloned(), next_name });
        Ok(Success::Page { entries, is_last })
    }

    fn readlink(&mut self, id: InodeId) -> Checked {
        let inode = self.read_inode(id)?;
        require_condition(inode.attributes.kind == FileKind::Symlink, EINVAL)?;
        Ok(Success::Bytes(inode.symlink_target))
    }

    fn open(&mut self, id: InodeId, access: u8) -> Checked {
        let mut inode = self.read_inode(id)?;
        self.check_access(&inode.attributes, u16::from(access & 7))?;
        inode.open_count += 1;
        self.write_inode(inode);
        self.footprint.effects.push(Effect::SetHandle {
            inode: id,
            handle: self.id,
            is_open: true,
        });
        Ok(Success::Opened { handle: self.id.sequence })
    }

    fn close(&mut self, id: InodeId, sequence: Sequence) -> Checked {
        let handle = RequestId { client: self.id.client, sequence };
        require_condition(self.get_state(id.shard())?.has_handle(id, handle), EBADF)?;
        let mut inode = self.read_inode(id)?;
        inode.open_count = inode.open_count.saturating_sub(1);
        self.write_inode(inode);
        self.footprint.effects.push(Effect::SetHandle { inode: id, handle, is_open: false });
        self.release_locks(id, handle)?;
        Ok(Success::Done)
    }

    fn grant_ids(&mut self, shard: ShardId, count: u32) -> Checked {
        require_condition((1..=MAX_GRANT_IDS).contains(&count), EINVAL)?;
        let first = self.get_state(shard)?.get_next_number();
        let number = first + u64::from(count);
        require_condition(number < InodeId::GRANTED_NUMBER_LIMIT, ENOSPC)?;
        self.footprint.effects.push(Effect::SetNextNumber { shard, number });
        Ok(Success::Granted { first: InodeId::new(shard, first), count })
    }
}
