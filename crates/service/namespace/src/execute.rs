//! Dispatch of a call to its operation.

use flushline_protocol::LockMode::{Exclusive, Shared, Update};
use flushline_protocol::{
    Attributes, Call, Child, ClientId, Effect, Errno, FileKind, FileLock, InodeId, MAX_GRANT_IDS,
    MAX_GROUP_COUNT, MAX_QUOTAS_PER_CALL, Object, Operation, OperationKind, OperationResult,
    Permissions, RequestId, Sequence, ShardId, Success,
};

use crate::acl_changes::is_copied_to_stripes;
use crate::context::{Context, StepResult, Stop, View};
use crate::import::list_remote_objects;
use crate::permissions::{Caller, READ, require};
use crate::value;

#[derive(Debug, PartialEq, Eq)]
pub struct Execution {
    /// [`Success::Done`] for the operations whose result is not part of the namespace: statfs,
    /// watch, unwatch and fsync.
    pub result: OperationResult,
    /// At most one for each object. Empty if the call failed.
    pub effects: Vec<Effect>,
}

impl Execution {
    /// Returns what a provisional reply says about a success of `operation`, which is exactly what
    /// its replay must reproduce. Other clients may change an existing inode before the replay.
    pub fn to_provisional(&self, operation: &Operation) -> Option<Success> {
        use OperationKind::{Ftruncate, Link, RemoveCapability, Removexattr, Setattr, Setxattr};
        Some(match (self.result.as_ref().ok()?, operation.kind()) {
            (
                &Success::Attributes(Attributes { id, kind, .. }),
                Setattr | Ftruncate | RemoveCapability | Link | Setxattr | Removexattr,
            ) => Success::Changed(Child { id, kind }),
            (Success::Imported { .. } | Success::SizeReported(_), _) => return None,
            (success, _) => success.clone(),
        })
    }

    /// Turns a success into `ENOSPC`, and returns whether it was one.
    pub fn fail_for_space(&mut self) -> bool {
        let is_success = self.result.is_ok();
        if is_success {
            *self = Self { result: Err(Errno::ENOSPC), effects: Vec::new() };
        }
        is_success
    }
}

/// Executes `call`, the request `id`, as `docs/spec/semantics.md` specifies. It changes nothing.
#[inline]
pub fn execute_call<V: View>(
    view: &mut V,
    id: RequestId,
    call: &Call,
) -> Result<Execution, V::Interrupt> {
    let mut context = Context {
        view,
        caller: Caller(&call.caller),
        time: call.time,
        effects: Vec::new(),
        may_have_project: false,
    };
    match context.execute_operation(id, &call.operation) {
        Ok(success) => Ok(Execution { result: Ok(success), effects: context.effects }),
        Err(Stop::Failed(errno)) => Ok(Execution { result: Err(errno), effects: Vec::new() }),
        Err(Stop::Interrupted(interrupt)) => Err(interrupt),
    }
}

/// Whether `operation` fails with `ENOSPC` while `shard` is low on space.
pub fn needs_space(operation: &Operation, shard: ShardId) -> bool {
    match operation {
        Operation::Setxattr { inode, name, value, .. }
            if !value.is_empty() && is_copied_to_stripes(name) =>
        {
            operation.origin_shard() == shard || inode.has_stripe_on(shard)
        }
        Operation::Create { .. }
        | Operation::CreateWithXattrs { .. }
        | Operation::Symlink { .. }
        | Operation::Link { .. }
        | Operation::Setxattr { .. } => operation.origin_shard() == shard,
        Operation::Import { entries, .. } => {
            let mut inodes = entries.iter().filter_map(|entry| entry.inode.as_new());
            operation.origin_shard() == shard
                || inodes.any(|inode| inode.attributes.id.has_stripe_on(shard))
        }
        Operation::Mkdir { id, .. } | Operation::MkdirWithUmask { id, .. } => {
            operation.origin_shard() == shard || id.has_stripe_on(shard)
        }
        Operation::Rename { new_parent, new_name, .. }
        | Operation::ReplaceExpected { new_parent, new_name, .. } => {
            new_parent.find_stripe(new_name).shard() == shard && operation.origin_shard() != shard
        }
        _ => false,
    }
}

/// Whether `operation` can enlarge the records of `shard` at all, if only by a few bytes.
pub fn can_grow_shard(operation: &Operation, shard: ShardId) -> bool {
    match operation {
        Operation::Open { .. }
        | Operation::LockFile { .. }
        | Operation::Setattr { .. }
        | Operation::Ftruncate { .. }
        | Operation::ReportSize { .. }
        | Operation::RemoveCapability { .. } => operation.origin_shard() == shard,
        Operation::Rename { new_parent, new_name, .. }
        | Operation::ReplaceExpected { new_parent, new_name, .. } => {
            new_parent.find_stripe(new_name).shard() == shard
        }
        _ => needs_space(operation, shard),
    }
}

/// Returns the objects outside the origin shard that `operation` may read and that follow from its
/// arguments alone, so that one round trip can fetch them together.
pub fn list_named_objects(operation: &Operation) -> Vec<Object> {
    match operation {
        Operation::Import { shard, entries } => list_remote_objects(*shard, entries),
        Operation::Mkdir { id, .. } | Operation::MkdirWithUmask { id, .. } => {
            vec![Object::NextNumber(id.shard()), Object::Inode(*id)]
        }
        Operation::Rename { new_parent, new_name, .. }
        | Operation::ReplaceExpected { new_parent, new_name, .. } => {
            let stripe = new_parent.find_stripe(new_name);
            vec![Object::Inode(stripe), Object::Entry(stripe, new_name.clone())]
        }
        _ => Vec::new(),
    }
}

/// Checks the caller and the arguments of an operation of which [`OperationKind::is_direct`] holds. The leader executes the rest.
fn check_direct_call(caller: Caller, operation: &Operation) -> Result<(), Errno> {
    match operation {
        Operation::ListQuotas { limit, .. } => {
            require((1..=MAX_QUOTAS_PER_CALL).contains(&(*limit as usize)), Errno::EINVAL)
        }
        Operation::GetQuotaUsage { quotas, .. } => {
            require(quotas.len() <= MAX_QUOTAS_PER_CALL, Errno::EINVAL)
        }
        Operation::LockFile { lock: FileLock { range, .. }, .. }
        | Operation::TestLock { lock: FileLock { range, .. }, .. }
        | Operation::UnlockFile { range, .. } => require(range.is_valid(), Errno::EINVAL),
        _ => require(caller.is_root(), Errno::EPERM),
    }
}

impl<V: View> Context<'_, V> {
    fn execute_operation(
        &mut self,
        request: RequestId,
        operation: &Operation,
    ) -> StepResult<Success, V> {
        require(self.caller.0.groups.len() <= MAX_GROUP_COUNT, Errno::EINVAL)?;
        if request.client.access().has_root_squash {
            self.check_squashed_writer(operation)?;
        }
        match operation {
            Operation::Lookup { parent, name } => self.execute_lookup(*parent, name),
            Operation::LookupParent { directory } => self.execute_lookup_parent(*directory),
            Operation::Traverse { parent, name, .. } => self.execute_traverse(*parent, Some(name)),
            Operation::TraverseParent { directory, .. } => self.execute_traverse(*directory, None),
            Operation::Getattr { inode } => {
                Ok(Success::Attributes(self.read_whole_attributes(*inode)?))
            }
            Operation::GetPermissions { inode } => {
                Ok(Success::Permissions(Permissions::from(self.read_attributes(*inode)?)))
            }
            Operation::GetAcls { inode } => self.execute_get_acls(*inode),
            Operation::Readdir { directory, after, limit } => {
                self.execute_readdir(*directory, after.as_ref(), *limit)
            }
            Operation::Readlink { inode } => self.execute_readlink(*inode),
            Operation::Getxattr { inode, name } => self.execute_getxattr(*inode, name),
            Operation::Listxattr { inode } => self.execute_listxattr(*inode),
            Operation::Watch { directory } => {
                self.read_stripe(*directory, READ).map(|_| Success::Done)
            }
            Operation::Statfs { .. } | Operation::Unwatch { .. } | Operation::Fsync { .. } => {
                Ok(Success::Done)
            }
            Operation::RegisterConsumer { .. }
            | Operation::UnregisterConsumer { .. }
            | Operation::AcknowledgeChangelog { .. }
            | Operation::ReadChangelog { .. }
            | Operation::GetChangelogStatus { .. }
            | Operation::SetQuota { .. }
            | Operation::ListQuotas { .. }
            | Operation::GetQuotaUsage { .. }
            | Operation::LockFile { .. }
            | Operation::TestLock { .. }
            | Operation::UnlockFile { .. } => {
                Ok(check_direct_call(self.caller, operation).map(|()| Success::Done)?)
            }
            Operation::Setattr { inode, changes } => self.execute_setattr(*inode, changes),
            Operation::Create { parent, name, id, kind, mode, device } => {
                self.execute_create(*parent, name, self.build_inode(*id, *kind, *mode), *device, 0)
            }
            Operation::CreateWithXattrs { parent, name, id, kind, mode, device, umask, xattrs } => {
                let mut inode = self.build_inode(*id, *kind, *mode);
                self.add_initial_xattrs(&mut inode, xattrs)?;
                self.execute_create(*parent, name, inode, *device, *umask)
            }
            Operation::MkdirWithUmask { parent, name, id, mode, umask } => {
                let inode = self.build_inode(*id, FileKind::Directory, *mode);
                self.insert_inode(*parent, name, inode, *umask)
            }
            Operation::ReportSize { inode, report } => self.execute_report_size(*inode, report),
            Operation::Mkdir { parent, name, id, mode } => {
                let inode = self.build_inode(*id, FileKind::Directory, *mode);
                self.insert_inode(*parent, name, inode, 0)
            }
            Operation::Symlink { parent, name, id, target } => {
                self.execute_symlink(*parent, name, *id, target)
            }
            Operation::Link { parent, name, inode } => self.execute_link(*parent, name, *inode),
            Operation::Unlink { parent, name } => self.execute_remove(*parent, name, false),
            Operation::Rmdir { parent, name } => self.execute_remove(*parent, name, true),
            Operation::Rename { parent, name, new_parent, new_name, no_replace } => {
                self.execute_rename((*parent, name), (*new_parent, new_name), *no_replace)
            }
            Operation::Setxattr { inode, name, value, mode } => {
                self.execute_setxattr(*inode, name, value, *mode)
            }
            Operation::Removexattr { inode, name } => self.execute_removexattr(*inode, name),
            Operation::Open { inode, access } => self.execute_open(*inode, request, *access),
            Operation::Close { inode, handle } => {
                self.execute_close(*inode, request.client, *handle)
            }
            Operation::Import { shard, entries } => self.execute_import(*shard, entries),
            Operation::GrantIds { shard, count } => self.execute_grant(*shard, *count),
            Operation::GetDeleted { inode } => self.execute_get_deleted(*inode),
            Operation::Ftruncate { inode, size } => self.execute_ftruncate(*inode, *size),
            Operation::RemoveCapability { inode, changes, is_open, is_chown } => {
                self.execute_remove_capability(*inode, changes, *is_open, *is_chown)
            }
            Operation::UnlinkExpected { parent, name, expected } => {
                self.check_child(*parent, name, *expected)?;
                self.execute_remove(*parent, name, false)
            }
            Operation::RmdirExpected { parent, name, expected } => {
                self.check_child(*parent, name, *expected)?;
                self.execute_remove(*parent, name, true)
            }
            Operation::ReplaceExpected { parent, name, new_parent, new_name, expected } => {
                self.check_child(*new_parent, new_name, *expected)?;
                self.execute_rename((*parent, name), (*new_parent, new_name), false)
            }
        }
    }

    fn execute_readlink(&mut self, id: InodeId) -> StepResult<Success, V> {
        let inode = self.read_inode(id, Shared)?;
        require(inode.attributes.kind == FileKind::Symlink, Errno::EINVAL)?;
        Ok(Success::Bytes(inode.symlink_target))
    }

    /// A leader that remembers the inode replaces `ENOENT` by its last state.
    fn execute_get_deleted(&mut self, id: InodeId) -> StepResult<Success, V> {
        require(self.caller.0.uid == 0, Errno::EPERM)?;
        let value = self.read_object(Object::Inode(id), Shared)?;
        Err(if value.is_some() { Errno::EEXIST } else { Errno::ENOENT }.into())
    }

    fn execute_open(
        &mut self,
        id: InodeId,
        request: RequestId,
        access: u8,
    ) -> StepResult<Success, V> {
        let RequestId { client, sequence: handle } = request;
        let mut inode = self.read_inode(id, Exclusive)?;
        self.caller.check_inode_access(&inode, u16::from(access & 7))?;
        inode.open_count += 1;
        self.write_inode(inode);
        self.view.lock_object(Object::Handle { inode: id, client, handle }, Exclusive);
        self.effects.push(Effect::SetHandle { inode: id, client, handle, is_open: true });
        Ok(Success::Opened { handle })
    }

    fn execute_close(
        &mut self,
        id: InodeId,
        client: ClientId,
        handle: Sequence,
    ) -> StepResult<Success, V> {
        self.read_object(Object::Handle { inode: id, client, handle }, Exclusive)?
            .ok_or(Errno::EBADF)?;
        // `discard-damage` can remove the inode, and `fsck --repair` recreates a directory as closed.
        if let Some(mut inode) = self.read_stored_inode(id, Exclusive)? {
            inode.open_count = inode.open_count.saturating_sub(1);
            self.write_inode(inode);
        }
        self.effects.push(Effect::SetHandle { inode: id, client, handle, is_open: false });
        Ok(Success::Done)
    }

    fn execute_grant(&mut self, shard: ShardId, count: u32) -> StepResult<Success, V> {
        require((1..=MAX_GRANT_IDS).contains(&count), Errno::EINVAL)?;
        let first = value::decode_counter(self.read_object(Object::NextNumber(shard), Update)?)?;
        let number = first + u64::from(count);
        require(number < InodeId::GRANTED_NUMBER_LIMIT, Errno::ENOSPC)?;
        self.effects.push(Effect::SetNextNumber { shard, number });
        Ok(Success::Granted { first: InodeId::new(shard, first), count })
    }
}
