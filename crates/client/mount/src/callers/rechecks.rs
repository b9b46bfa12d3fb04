//! Reads that follow a permission check by the kernel, which is repeated for the instant of the read.

use flushline_client::{Client, Credentials, Errno, Error, Permissions};
use flushline_namespace::Caller;
use fuser::INodeNo;

use crate::callers::threads::ThreadId;
use crate::callers::{RecheckCredentials, RequestCaller, read_recheck_credentials};
use crate::convert::to_inode;
use crate::state::{MountState, ignore_missing};

const SEARCH: u16 = libc::X_OK as u16;

pub(crate) struct Recheck {
    thread: ThreadId,
    node: INodeNo,
    caller: RecheckCredentials,
}

impl MountState {
    fn is_rechecked(&self, thread: ThreadId) -> bool {
        self.get_purpose(thread).is_none()
    }

    /// Checks a lookup against the permissions that its `directory` had at the instant of the read. Returns
    /// false if only the kernel can decide, and must check the permission again.
    pub fn recheck_search(
        &self,
        caller: RequestCaller,
        directory: Permissions,
    ) -> Result<bool, Error> {
        let check_access = |credentials| Caller(credentials).check_access(&directory, None, SEARCH);
        // Reading `/proc` takes longer than the rest of a lookup, and one supplementary group can matter.
        let primary = caller.to_credentials();
        let member = Credentials { gid: directory.gid, ..primary.clone() };
        if check_access(&primary).and(check_access(&member)).is_ok()
            || !self.is_rechecked(caller.thread)
        {
            return Ok(true);
        }
        let RecheckCredentials { credentials, uncertain_owners, .. } =
            read_recheck_credentials(caller, Some(directory.gid))?;
        match check_access(&credentials) {
            Err(_) if uncertain_owners.contains(directory.uid, directory.gid) => Ok(!self
                .lock_tables()
                .kernel
                .has_checked_other_permissions(caller.thread, directory)),
            result => Ok(result.map(|()| true)?),
        }
    }

    /// Whether an ACL of `directory` may decide a lookup, so that [`Self::recheck_search`] cannot.
    pub fn needs_acl_recheck(&self, caller: RequestCaller, directory: &Permissions) -> bool {
        Caller(&caller.to_credentials()).needs_acl(directory) && self.is_rechecked(caller.thread)
    }

    /// For a read whose result lacks the permissions of `node`, so that the service must check them.
    pub fn prepare_recheck(&self, caller: RequestCaller, node: INodeNo) -> Result<Recheck, Error> {
        let thread = caller.thread;
        let caller = if !self.is_rechecked(thread) {
            RecheckCredentials::default()
        } else {
            let gid = self.update_node(node, |node| node.last_attributes.gid).ok();
            read_recheck_credentials(caller, gid)?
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
        let mut permissions = self.fetch_permissions(*node).await?;
        // Equal permissions before and after a read do not exclude a reverted change. So root reads only
        // where the caller's capability may override every mode.
        if permissions.as_ref().is_some_and(has_uncertain_owner) {
            let result = read(self.get_root_client()).await;
            permissions = self.fetch_permissions(*node).await?;
            if let Some(present) = permissions.filter(has_uncertain_owner) {
                let has_changed =
                    self.lock_tables().kernel.has_checked_other_permissions(*thread, present);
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
        let result = self.update_deleted_inode(node, |deleted| deleted.inode.attributes.into());
        ignore_missing(result.await)
    }
}
