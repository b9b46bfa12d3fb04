//! The project of an inode, which is an extended attribute in its own record.

use bytes::Bytes;
use flushline_protocol::{
    Errno, Inode, InodeId, LockMode, Object, PROJECT_XATTR, decode_project_xattr,
};

use crate::context::{Context, StepResult, View};
use crate::permissions::require;
use crate::value::{MalformedRecord, find_inline_xattr};

/// A shorter record has no project: its head takes at least 15 bytes, its tail 4, and the attribute 24. A
/// directory without extended attributes takes about 25, so most calls only compare a length.
const MIN_RECORD_BYTES: usize = 43;

#[inline(always)]
pub fn may_have_project(value: &[u8]) -> bool {
    value.len() >= MIN_RECORD_BYTES
}

pub fn decode_project(value: &[u8]) -> Option<InodeId> {
    decode_project_xattr(value).map(|(project, _)| project)
}

pub fn get_project(inode: &Inode) -> Option<InodeId> {
    decode_project(inode.xattrs.get(PROJECT_XATTR)?)
}

/// Returns the project in the stored inode `value`.
pub fn find_stored_project(id: InodeId, value: &[u8]) -> Result<Option<InodeId>, MalformedRecord> {
    if !may_have_project(value) {
        return Ok(None);
    }
    Ok(find_inline_xattr(id, value, PROJECT_XATTR)?.and_then(decode_project))
}

#[inline(always)]
pub fn set_project(inode: &mut Inode, project: Option<InodeId>) {
    if let Some(project) = project {
        let value = Bytes::copy_from_slice(&project.0.to_le_bytes());
        inode.xattrs.insert(Bytes::from_static(PROJECT_XATTR), value);
    }
}

impl<V: View> Context<'_, V> {
    /// Returns the project of a `stripe` that [`Self::read_stripe`] has read.
    #[inline(always)]
    pub fn find_project(&mut self, stripe: InodeId) -> StepResult<Option<InodeId>, V> {
        if self.may_have_project { self.read_project(stripe) } else { Ok(None) }
    }

    #[cold]
    fn read_project(&mut self, stripe: InodeId) -> StepResult<Option<InodeId>, V> {
        let value = self.read_object(Object::Inode(stripe), LockMode::Shared)?;
        Ok(find_stored_project(stripe, value.ok_or(Errno::ENOENT)?)?)
    }

    /// Like [`Self::find_project`], but fails with `EXDEV` while the entries of `stripe` get that project.
    #[inline(always)]
    pub fn find_assigned_project(&mut self, stripe: InodeId) -> StepResult<Option<InodeId>, V> {
        if self.may_have_project { self.read_assigned_project(stripe) } else { Ok(None) }
    }

    #[cold]
    fn read_assigned_project(&mut self, stripe: InodeId) -> StepResult<Option<InodeId>, V> {
        let value = self.read_object(Object::Inode(stripe), LockMode::Shared)?;
        let xattr = find_inline_xattr(stripe, value.ok_or(Errno::ENOENT)?, PROJECT_XATTR)?;
        let Some((project, is_assigning)) = xattr.and_then(decode_project_xattr) else {
            return Ok(None);
        };
        require(!is_assigning, Errno::EXDEV)?;
        Ok(Some(project))
    }

    /// Fails with `EXDEV` unless `stripe` is in `project`.
    #[inline(always)]
    pub fn check_project(
        &mut self,
        stripe: InodeId,
        project: Option<InodeId>,
    ) -> StepResult<(), V> {
        Ok(require(self.find_project(stripe)? == project, Errno::EXDEV)?)
    }
}

#[cfg(test)]
mod tests {
    use flushline_protocol::{Attributes, FileKind, FileTime};

    use super::*;
    use crate::value::encode_inode;

    #[test]
    fn the_shortest_record_with_a_project_passes_the_length_check() {
        let (id, time, mut value) = (InodeId(2), FileTime(0), Vec::new());
        let mut inode = Inode::from(Attributes {
            id,
            kind: FileKind::File,
            mode: 0,
            uid: 0,
            gid: 0,
            link_count: 0,
            size: 0,
            device: 0,
            atime: time,
            mtime: time,
            ctime: time,
        });
        set_project(&mut inode, Some(InodeId(7)));
        encode_inode(&inode, &mut value);
        assert_eq!(value.len(), MIN_RECORD_BYTES);
        assert_eq!(find_stored_project(id, &value), Ok(Some(InodeId(7))));
    }
}
