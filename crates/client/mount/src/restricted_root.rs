//! Checks for a caller with uid 0 that lacks capabilities, which the service takes for root.
//!
//! The kernel checks such a caller, but a setattr against the owner that it last saw, and a rename
//! only against a target that it has found.

use flushline_client::{AttributeChanges, Client, Errno, Error, InodeId, TimeChange};

use crate::callers::read_status;
use crate::convert::to_inode;
use crate::nodes::Location;
use crate::state::{MountState, ignore_missing};
use crate::threads::{CAP_CHOWN, CAP_FOWNER, ThreadId};

const STICKY: u16 = libc::S_ISVTX as u16;

impl MountState {
    /// Fails with `EPERM` if `changes` need the ownership of `inode` or a capability, and uid 0 has neither.
    pub async fn check_root_setattr(
        &self,
        client: &Client,
        thread: ThreadId,
        inode: InodeId,
        changes: &AttributeChanges,
    ) -> Result<(), Error> {
        let sets_time = [changes.atime, changes.mtime]
            .iter()
            .any(|time| matches!(time, Some(TimeChange::To(_))));
        // The kernel adds the mtime to a truncation, which needs no ownership.
        let needs_fowner = changes.size.is_none() && (changes.mode.is_some() || sets_time);
        let needs_chown = changes.uid.or(changes.gid).is_some();
        let mask = u64::from(needs_fowner) * CAP_FOWNER + u64::from(needs_chown) * CAP_CHOWN;
        if mask != 0 && is_restricted_root(client, thread, mask)? {
            self.check_root_ownership(inode).await?;
        }
        Ok(())
    }

    /// Fails with `EPERM` if the sticky bit forbids uid 0 to replace what is at `target`.
    pub async fn check_root_replacement(
        &self,
        client: &Client,
        thread: ThreadId,
        target: &Location,
    ) -> Result<(), Error> {
        if !is_restricted_root(client, thread, CAP_FOWNER)? {
            return Ok(());
        }
        let parent = client.get_permissions(to_inode(target.parent)).await?;
        if parent.mode & STICKY != 0
            && parent.uid != 0
            && let Some(child) =
                ignore_missing(client.lookup(parent.id, target.name.clone()).await)?
        {
            self.check_root_ownership(child.id).await?;
        }
        Ok(())
    }

    async fn check_root_ownership(&self, inode: InodeId) -> Result<(), Error> {
        match ignore_missing(self.get_root_client().get_permissions(inode).await)? {
            Some(permissions) if permissions.uid != 0 => Err(Errno::EPERM.into()),
            _ => Ok(()),
        }
    }
}

/// Whether the caller has uid 0 and is known to lack a capability in `mask`.
fn is_restricted_root(client: &Client, thread: ThreadId, mask: u64) -> Result<bool, Error> {
    Ok(client.caller().uid == 0 && read_status(thread)?.lacks_capabilities(mask))
}
