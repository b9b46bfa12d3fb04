//! What the mount adds to the service's ACLs.
//!
//! The kernel checks permissions against the access ACL, which it requests after each getattr unless the caller
//! owns the inode.

use std::time::{Duration, Instant};

use flushline_client::{Attributes, Client, Errno};
use flushline_protocol::ACL_XATTRS;
use fuser::{INodeNo, Mode};

use crate::convert::to_node;
use crate::state::MountState;

/// For this long, the attributes in a reply also answer the request for the ACL that follows it.
const ABSENCE_TIMEOUT: Duration = Duration::from_millis(10);

/// What the replies about one inode have shown of its ACLs.
#[derive(Clone, Copy, Default)]
pub(crate) enum AclEvidence {
    #[default]
    None,
    /// The request of the last reply began at this time.
    Absent(Instant),
    /// It is final, because replies can overtake each other.
    Present,
}

impl MountState {
    /// `attributes` were requested at `request_time`.
    pub fn record_acl_evidence(&self, attributes: &Attributes, request_time: Instant) {
        _ = self.update_node(to_node(attributes.id), |node| {
            node.acl_evidence = match node.acl_evidence {
                AclEvidence::Present => AclEvidence::Present,
                _ if attributes.has_acl() => AclEvidence::Present,
                _ => AclEvidence::Absent(request_time),
            };
        });
    }

    /// Returns the result of a getxattr of `name`, if that is an ACL and needs no call of the service.
    pub fn find_acl_error(&self, node: INodeNo, name: &[u8]) -> Option<Errno> {
        if !ACL_XATTRS.contains(&name) {
            return None;
        } else if !self.has_acls() {
            return Some(Errno::EOPNOTSUPP);
        }
        let evidence = self.update_node(node, |node| node.acl_evidence).ok()?;
        matches!(evidence, AclEvidence::Absent(time) if time.elapsed() < ABSENCE_TIMEOUT)
            .then_some(Errno::ENODATA)
    }

    /// Must precede a change of the extended attribute `name`.
    pub fn prepare_acl_change(&self, node: INodeNo, name: &[u8]) -> Result<(), Errno> {
        if ACL_XATTRS.contains(&name) {
            _ = self.update_node(node, |node| node.acl_evidence = AclEvidence::Present);
            if !self.has_acls() {
                return Err(Errno::EOPNOTSUPP);
            }
        }
        Ok(())
    }

    /// Returns the client and the mode for a new inode in `parent`. The kernel has just requested the attributes
    /// of that, so the plain operations serve unless those had an ACL.
    pub fn apply_umask(
        &self,
        client: Client,
        parent: INodeNo,
        mode: Mode,
        umask: Mode,
    ) -> (Client, u16) {
        let is_absent = |evidence| matches!(evidence, AclEvidence::Absent(_));
        match self.update_node(parent, |node| is_absent(node.acl_evidence)) {
            Ok(true) => (client, mode.bits() & !umask.bits()),
            _ => (client.with_umask(umask.bits()), mode.bits()),
        }
    }
}
