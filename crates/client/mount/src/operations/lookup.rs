//! Lookups, and the renames that the kernel would otherwise decide from two of them.
//!
//! The kernel looks up the source of a rename and then its target. If they are one inode it reports
//! success without a request, and it finds `EEXIST`, `EISDIR` and `ENOTDIR` in the same way. Another
//! client can change both names between the lookups. The mount then hides the target, so that the
//! kernel sends the rename and the service decides it atomically.

use std::pin::pin;

use flushline_client::{
    Attributes, Child, Client, Errno, Error, FileKind, InodeId, Operation, Permissions, Success,
};
use flushline_protocol::{LogPosition, OperationKind, Traversal};
use fuser::INodeNo;
use futures_util::future::OptionFuture;

use super::start_future;
use crate::callers::RequestCaller;
use crate::callers::threads::ThreadId;
use crate::convert::{to_inode, to_node};
use crate::internal::Purpose;
use crate::internal::refresh::ReplyKind;
use crate::kernel::{Destination, Location, RenameSource};
use crate::state::{MountState, ignore_missing};

async fn traverse_location(client: &Client, location: &Location) -> Result<Traversal, Error> {
    let (parent, name) = (to_inode(location.parent), location.name.clone());
    let traverse = Operation::Traverse { parent, name, since: LogPosition::default() };
    match client.execute(traverse).await?.success {
        Success::Traversed(traversal) => Ok(*traversal),
        _ => Err(Error::UnexpectedReply(OperationKind::Traverse)),
    }
}

impl MountState {
    /// Returns `None` if the kernel must resolve the path again.
    pub async fn lookup_entry(
        &self,
        caller: RequestCaller,
        location: Location,
    ) -> Result<Option<Attributes>, Error> {
        let thread = caller.thread;
        let repeated_reply = match self.get_purpose(thread) {
            Some(Purpose::RefreshAttributes(node)) => {
                if let Some(result) = Box::pin(self.lookup_alias(thread, node, &location)).await {
                    return result.map(Some);
                }
                None
            }
            Some(Purpose::Relocate(node, Destination::LastLookup)) => {
                self.lock_tables().kernel.repeat_last_lookup(node, &location)
            }
            _ => None,
        };
        let result = match repeated_reply {
            Some(attributes) => Ok(Some(attributes)),
            None => self.resolve_entry(caller, &location).await,
        };
        let kernel = &mut self.lock_tables().kernel;
        match &result {
            Ok(attributes) => {
                let child = attributes.map(|Attributes { id, kind, .. }| Child { id, kind });
                kernel.finish_lookup(thread, location, child);
            }
            Err(error) => {
                kernel.fail_lookup(thread, location, matches!(error, Error::Errno(Errno::ENOENT)));
            }
        }
        result
    }

    async fn resolve_entry(
        &self,
        caller: RequestCaller,
        location: &Location,
    ) -> Result<Option<Attributes>, Error> {
        let (thread, parent) = (caller.thread, location.parent);
        let source = self.lock_tables().kernel.begin_lookup(thread, location);
        if let Some(source) = &source
            && !self.verify_operands(thread, source, location).await?
        {
            return Ok(None);
        }
        let mut may_wait = source.is_none() && self.get_purpose(thread).is_none();
        // A symlink's target is read now, because the link may be replaced before the readlink.
        let (attributes, symlink_target) = loop {
            let Some(attributes) = self.fetch_entry(caller, location).await? else {
                return Ok(None);
            };
            let node = to_node(attributes.id);
            if self.lock_tables().kernel.is_moved_source_of_failing_rename(thread, location, node)
                || self.was_absent_since_snapshot(thread, location, attributes.id).await?
            {
                return Err(Errno::ENOENT.into());
            }
            if may_wait && self.wait_for_move_locks(thread, node, parent).await {
                // The name may have changed meanwhile.
                may_wait = false;
                continue;
            }
            if attributes.kind != FileKind::Symlink || self.get_symlink_target(node).is_some() {
                break (attributes, None);
            }
            if let Some(target) =
                ignore_missing(self.get_root_client().readlink(attributes.id).await)?
            {
                // The copy does not keep the receive buffer alive.
                break (attributes, Some(target.to_vec().into()));
            }
        };
        let has_moved =
            self.lock_tables().kernel.nodes.has_other_parent(to_node(attributes.id), parent);
        // A rename holds the locks that the kernel would need to move the dentry of its target.
        if let Some(source) = &source
            && (source.inode == attributes.id || has_moved || !self.is_current(source).await?)
        {
            return Err(Errno::ENOENT.into());
        }
        self.record_attributes(attributes);
        let reply = self.prepare_reply(thread, attributes, ReplyKind::Lookup).await;
        let kernel = &mut self.lock_tables().kernel;
        let node = kernel.accept_lookup(thread, location.clone(), attributes, source.is_some());
        Ok(node.map(|node| {
            node.symlink_target = symlink_target.or(node.symlink_target.take());
            reply
        }))
    }

    /// Returns the attributes at `location`, or `None` if the kernel must check the permission again. Of a
    /// directory that the kernel already has, only the permissions are current. A `stat` sends a getattr next.
    async fn fetch_entry(
        &self,
        caller: RequestCaller,
        location: &Location,
    ) -> Result<Option<Attributes>, Error> {
        let (client, mut missing_inode) = (self.get_root_client().with_call_scope(), None);
        let directory = self.lock_tables().kernel.nodes.find_directory(location);
        let mut expected = directory.map(to_inode);
        loop {
            // The name probably still refers to the same directory, so one round trip suffices.
            let permissions =
                pin!(OptionFuture::from(expected.map(|id| client.get_permissions(id))));
            let permissions = start_future(permissions);
            let Some(Traversal { child, attributes, .. }) =
                self.traverse_as_caller(&client, caller, location).await?
            else {
                return Ok(None);
            };
            if attributes.is_some() {
                return Ok(attributes);
            }
            let id = child.ok_or(Errno::ENOENT)?.id;
            let result = match self.update_node(to_node(id), |node| node.last_attributes) {
                Ok(last) if expected == Some(id) => {
                    let permissions = permissions.await.expect("the directory was expected");
                    permissions.map(|Permissions { mode, uid, gid, .. }| Attributes {
                        mode,
                        uid,
                        gid,
                        ..last
                    })
                }
                _ => client.getattr(id).await,
            };
            match result {
                // A rename may have replaced the inode, so that the name never stopped existing.
                Err(Error::Errno(Errno::ENOENT)) if missing_inode != Some(id) => {
                    (missing_inode, expected) = (Some(id), None);
                }
                result => return result.map(Some),
            }
        }
    }

    /// Returns `None` if the kernel must check the permission again.
    async fn traverse_as_caller(
        &self,
        root_client: &Client,
        caller: RequestCaller,
        location: &Location,
    ) -> Result<Option<Traversal>, Error> {
        let traversal = traverse_location(root_client, location).await?;
        if !self.needs_acl_recheck(caller, &traversal.permissions) {
            return Ok(self.recheck_search(caller, traversal.permissions)?.then_some(traversal));
        }
        let recheck = self.prepare_recheck(caller, location.parent)?;
        let traverse = |client| async move { traverse_location(&client, location).await };
        Box::pin(self.read_with_recheck(&recheck, traverse)).await
    }

    /// The kernel refuses a rename if, by its dentries, one operand is an ancestor of the other. Returns
    /// false if another client has outdated those dentries, and the kernel must resolve the paths again.
    async fn verify_operands(
        &self,
        thread: ThreadId,
        source: &RenameSource,
        target: &Location,
    ) -> Result<bool, Error> {
        let is_descendant =
            self.lock_tables().kernel.nodes.is_ancestor_of(to_node(source.inode), target.parent);
        if is_descendant
            && !self.is_live_directory(&self.get_root_client(), to_inode(target.parent)).await?
        {
            self.lock_tables().kernel.repeat_rename(thread, source, target.parent);
            return Ok(false);
        }
        let directories = self.lock_tables().kernel.list_directories_between(source, target);
        for node in directories {
            let parent = ignore_missing(self.fetch_parent(node).await)?.map(to_node);
            let kernel = &mut self.lock_tables().kernel;
            if let Some(parent) =
                parent.filter(|&parent| kernel.nodes.get_parent(node) != Some(parent))
            {
                kernel.relocate_before_retry(thread, node, parent);
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns the last parent of a removed directory.
    async fn fetch_parent(&self, node: INodeNo) -> Result<InodeId, Error> {
        match ignore_missing(self.lookup_parent(to_inode(node)).await)? {
            Some(parent) => Ok(parent),
            None => self.fetch_last_parent(node).await,
        }
    }

    async fn is_current(&self, source: &RenameSource) -> Result<bool, Error> {
        let Location { parent, name } = source.location.clone();
        let child = self.get_root_client().lookup(to_inode(parent), name).await;
        Ok(ignore_missing(child)?.is_some_and(|child| child.id == source.inode))
    }
}
