//! The project of an inode, as `docs/spec/quotas.md` specifies it.

use bytes::Bytes;
use flushline_protocol::Errno::EXDEV;
use flushline_protocol::{Inode, InodeId, PROJECT_XATTR};

use super::CompactInode;
use super::evaluation::{Checked, Evaluation, require_condition};

pub(super) fn get_project(inode: &Inode) -> Option<InodeId> {
    let value = inode.xattrs.get(PROJECT_XATTR).filter(|value| is_valid_project(value))?;
    Some(InodeId(u64::from_le_bytes(*value.first_chunk()?)))
}

pub(super) fn is_valid_project(value: &[u8]) -> bool {
    matches!(value.get(size_of::<u64>()..), Some(b"" | b"?"))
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

    /// Fails while the attribute of `stripe`, which the evaluation has read already, has its ninth byte.
    pub fn check_assignment(&self, stripe: InodeId) -> Checked<()> {
        let state = self.get_state(stripe.shard())?;
        let inode = state.get_project(stripe).and_then(|_| state.get_inode(stripe));
        let is_assigning = matches!(inode, Some(CompactInode::Extended(inode)) if inode.xattrs[PROJECT_XATTR].len() > size_of::<u64>());
        require_condition(!is_assigning, EXDEV)
    }

    pub fn check_project(&self, stripe: InodeId, expected: Option<InodeId>) -> Checked<()> {
        require_condition(self.find_project(stripe)? == expected, EXDEV)
    }
}
