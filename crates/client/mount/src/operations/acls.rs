//! What the mount adds to the service's ACLs.
//!
//! Unless the caller owns an inode, each permission check of the kernel is a getattr and then a getxattr of the
//! access ACL. The first answers the second if it shows no ACL, so a cluster without ACLs gets no further reads.

use std::time::{Duration, Instant};

use flushline_client::{Attributes, Client, Errno};
use flushline_protocol::{ACCESS_ACL_XATTR, ACL_XATTRS};
use fuser::{INodeNo, Mode};
use rustc_hash::FxHashMap;

use crate::callers::threads::ThreadId;
use crate::convert::to_node;
use crate::state::MountState;

/// An `fstat` and an `fgetxattr` send the same requests, so this bounds how old the answer to that can be.
const CHECK_TIMEOUT: Duration = Duration::from_millis(10);
/// A `stat` leaves its entry, so the expired ones are removed at this count.
const MAX_CHECK_COUNT: usize = 1024;

/// For each thread whose last getattr showed an inode of another user without an ACL: that, and the time of the reply.
pub(crate) type AclChecks = FxHashMap<ThreadId, (INodeNo, Instant)>;

impl MountState {
    /// `attributes` are the reply to a getattr of `thread`, which has the user id `uid`.
    pub fn begin_acl_check(&self, thread: ThreadId, uid: Option<u32>, attributes: &Attributes) {
        let checks = &mut self.lock_tables().acl_checks;
        if uid == Some(attributes.uid) || attributes.has_acl() || thread == ThreadId::UNKNOWN {
            checks.remove(&thread);
            return;
        }
        if checks.len() >= MAX_CHECK_COUNT {
            checks.retain(|_, (_, time)| time.elapsed() < CHECK_TIMEOUT);
        }
        checks.insert(thread, (to_node(attributes.id), Instant::now()));
    }

    /// Returns the result of a getxattr of `name`, if that is an ACL and needs no call of the service.
    pub fn find_acl_error(&self, thread: ThreadId, node: INodeNo, name: &[u8]) -> Option<Errno> {
        if !ACL_XATTRS.contains(&name) {
            return None;
        } else if !self.has_acls() {
            return Some(Errno::EOPNOTSUPP);
        }
        let (checked_node, time) = self.lock_tables().acl_checks.remove(&thread)?;
        (name == ACCESS_ACL_XATTR && checked_node == node && time.elapsed() < CHECK_TIMEOUT)
            .then_some(Errno::ENODATA)
    }

    /// Must precede a change of the extended attribute `name`.
    pub fn prepare_acl_change(&self, node: INodeNo, name: &[u8]) -> Result<(), Errno> {
        if ACL_XATTRS.contains(&name) {
            self.lock_tables().acl_checks.retain(|_, (checked_node, _)| *checked_node != node);
            if !self.has_acls() {
                return Err(Errno::EOPNOTSUPP);
            }
        }
        Ok(())
    }

    /// Returns the client and the mode for a new inode in `parent`. The kernel has just requested the attributes
    /// of that, so the plain operations serve unless it has shown an ACL.
    pub fn apply_umask(
        &self,
        client: Client,
        parent: INodeNo,
        mode: Mode,
        umask: Mode,
    ) -> (Client, u16) {
        match self.update_node(parent, |node| node.has_shown_acl) {
            Ok(false) => (client, mode.bits() & !umask.bits()),
            _ => (client.with_umask(umask.bits()), mode.bits()),
        }
    }
}
