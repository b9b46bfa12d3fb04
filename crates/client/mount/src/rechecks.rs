//! Reads that follow a permission check by the kernel, which the service repeats at the instant of the read.

use flushline_client::{Client, Errno, Error, Permissions};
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
        match read(self.get_client(caller.credentials.clone())).await {
            Err(Error::Errno(Errno::EACCES)) if !caller.uncertain_owners.is_empty() => {}
            result => return result.map(Some),
        }
        let result = read(self.get_root_client()).await;
        let permissions = self.get_root_client().get_permissions(to_inode(*node)).await;
        let Some(Permissions { id, mode, uid, gid, .. }) = ignore_missing(permissions)? else {
            return result.map(Some);
        };
        // The lookup of a rename's source follows the check of another directory, but the service checks the rename.
        let checked = self.lock_tables().last_getattrs.get(thread).filter(|found| found.id == id);
        if checked.is_none_or(|found| (found.mode, found.uid, found.gid) == (mode, uid, gid)) {
            result.map(Some)
        } else if caller.uncertain_owners.iter().any(|range| range.contains(&uid.into())) {
            Ok(None)
        } else {
            Err(Errno::EACCES.into())
        }
    }
}
