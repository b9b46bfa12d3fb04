//! What the mount adds to the service's ACLs.

use flushline_client::Errno;
use flushline_protocol::ACL_XATTRS;

use crate::state::MountState;

impl MountState {
    /// Fails if the extended attribute `name` is an ACL, and this mount has none.
    pub fn check_acl_support(&self, name: &[u8]) -> Result<(), Errno> {
        if ACL_XATTRS.contains(&name) && !self.has_acls() { Err(Errno::EOPNOTSUPP) } else { Ok(()) }
    }
}
