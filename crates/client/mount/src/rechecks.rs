//! Reads that follow a permission check by the kernel, which the service repeats at the instant of the read.

use flushline_client::{Attributes, Client, Errno, Error, Permissions};
use fuser::{INodeNo, Request};

use crate::callers::{RecheckCredentials, read_recheck_credentials};
use crate::convert::to_inode;
use crate::state::{MountState, ignore_missing};
use crate::threads::ThreadId;

pub(crate) struct Recheck {
    thread: ThreadId,
    node: INodeNo,
    caller: RecheckCredentials,
}

impl MountState {
    /// With caching the kernel decides alone, because a failed lookup makes it drop a dentry that others use.
    pub fn prepare_recheck(&self, request: &Request, node: INodeNo) -> Result<Recheck, Error> {
        let thread = request.into();
        let caller = if self.is_caching() || self.get_purpose(thread).is_some() {
            RecheckCredentials::default()
        } else {
            let gid = self.update_node(node, |node| node.last_attributes.gid).ok();
            read_recheck_credentials(request, gid)?
        };
        Ok(Recheck { thread, node, caller })
    }

    /// Returns `None` if only the kernel can decide, and must check the permission again.
    pub async fn read_with_recheck<T, F: Future<Output = Result<T, Error>>>(
        &self,
        Recheck { thread, node, caller }: &Recheck,
        read: impl Fn(Client) -> F,
    ) -> Result<Option<T>, Error> {
        let RecheckCredentials { credentials, uncertain_owners, omitted_groups } = caller;
        let is_complete = uncertain_owners.is_empty() && omitted_groups.is_empty();
        match read(self.get_client(credentials.clone())).await {
            Err(Error::Errno(Errno::EACCES)) if !is_complete => {}
            result => return result.map(Some),
        }
        let has_uncertain_owner =
            |found: &Permissions| uncertain_owners.contains(found.uid, found.gid);
        let inode = to_inode(*node);
        let mut permissions = self.fetch_permissions(*node).await?;
        // Equal permissions before and after a read do not exclude a reverted change. So root reads only
        // where the caller's capability may override every mode.
        if permissions.as_ref().is_some_and(has_uncertain_owner) {
            let result = read(self.get_root_client()).await;
            permissions = self.fetch_permissions(*node).await?;
            if let Some(Permissions { mode, uid, gid, .. }) =
                permissions.filter(has_uncertain_owner)
            {
                // The lookup of a rename's source follows the check of another directory, but the service checks the rename.
                let checked = self.lock_tables().last_getattrs.get(thread);
                let has_changed = checked.is_some_and(|found| {
                    found.id == inode && (found.mode, found.uid, found.gid) != (mode, uid, gid)
                });
                return if has_changed { Ok(None) } else { result.map(Some) };
            }
        }
        // The refusal may have been for an earlier owner or group, so the service decides again.
        let mut credentials = credentials.clone();
        if let Some(found) = permissions.filter(|found| omitted_groups.contains(&found.gid)) {
            credentials.groups.pop();
            credentials.groups.push(found.gid);
        }
        match read(self.get_client(credentials)).await {
            // The inode may have changed again, to an owner or group for which `credentials` lack a right.
            Err(Error::Errno(Errno::EACCES)) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns `None` if `node` is deleted and the mount gets no copy of it.
    async fn fetch_permissions(&self, node: INodeNo) -> Result<Option<Permissions>, Error> {
        let result = self.get_root_client().get_permissions(to_inode(node)).await;
        if let Some(permissions) = ignore_missing(result)? {
            return Ok(Some(permissions));
        }
        let result = self.update_deleted_inode(node, |deleted| {
            let Attributes { id, kind, mode, uid, gid, .. } = deleted.inode.attributes;
            Permissions { id, kind, mode, uid, gid }
        });
        ignore_missing(result.await)
    }
}
