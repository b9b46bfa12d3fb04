//! The project of an inode, as `docs/spec/quotas.md` specifies it.

use bytes::Bytes;
use flushline_protocol::Errno::EXDEV;
use flushline_protocol::{Inode, InodeId, PROJECT_XATTR};

use super::CompactInode;
use super::evaluation::{Checked, Evaluation, require_condition};

pub(super) fn get_project(inode: &Inode) -> Option<InodeId> {
    let value = <[u8; 8]>::try_from(&**inode.xattrs.get(PROJECT_XATTR)?).ok()?;
    Some(InodeId(u64::from_le_bytes(value)))
}

/// Returns the bytes that the attribute adds to the extended attributes of `inode`.
pub(super) fn count_project_bytes(inode: &Inode) -> usize {
    inode.xattrs.get(PROJECT_XATTR).map_or(0, |value| PROJECT_XATTR.len() + value.len())
}

pub(super) fn set_project(inode: &mut Inode, project: Option<InodeId>) {
    if let Some(InodeId(number)) = project {
        inode.xattrs.insert(PROJECT_XATTR.into(), Bytes::copy_from_slice(&number.to_le_bytes()));
    }
}

impl CompactInode {
    #[inline]
    pub fn get_project(&self) -> Option<InodeId> {
        match self {
            Self::Plain(_) => None,
            Self::Extended(inode) => get_project(inode),
        }
    }
}

impl Evaluation<'_> {
    /// The evaluation has read `stripe` already.
    #[inline]
    pub fn find_project(&self, stripe: InodeId) -> Checked<Option<InodeId>> {
        Ok(self.get_state(stripe.shard())?.get_project(stripe))
    }

    pub fn check_project(&self, stripe: InodeId, expected: Option<InodeId>) -> Checked<()> {
        require_condition(self.find_project(stripe)? == expected, EXDEV)
    }
}
