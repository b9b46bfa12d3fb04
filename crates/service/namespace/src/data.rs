//! The contract for data servers, which `docs/spec/data.md` specifies.
//!
//! The `device` field of a regular file is its block count, and `symlink_target` its truncation count.

use bytes::Bytes;
use flushline_faults::Mutant;
use flushline_protocol::{
    ACL_XATTRS, Errno, Inode, InodeId, LAYOUT_XATTR, LockMode, ReportedSize, SizeReport, Success,
    to_block_count,
};

use crate::acl_changes::check_xattr_capacity;
use crate::attributes::check_size;
use crate::context::{Context, StepResult, View};
use crate::permissions::require;

impl<V: View> Context<'_, V> {
    /// Gives the `inode` of a create its extended attributes.
    pub fn add_initial_xattrs(
        &self,
        inode: &mut Inode,
        xattrs: &std::collections::BTreeMap<Bytes, Bytes>,
    ) -> Result<(), Errno> {
        for (name, value) in xattrs {
            require(!ACL_XATTRS.contains(&&name[..]), Errno::EINVAL)?;
            self.add_new_xattr(inode, name, value)?;
        }
        check_xattr_capacity(inode)
    }

    pub fn execute_report_size(
        &mut self,
        id: InodeId,
        report: &SizeReport,
    ) -> StepResult<Success, V> {
        let mut inode = self.read_inode(id, LockMode::Exclusive)?;
        check_size(&inode.attributes, report.size)?;
        let stored_count = get_truncation_count(&inode);
        let is_applied = stored_count.is_some_and(|count| {
            count == report.truncation_count || Mutant::ReportIgnoresTruncation.is_active()
        });
        let truncation_count = stored_count.unwrap_or(1);
        let attributes = if is_applied {
            let attributes = &mut inode.attributes;
            if Mutant::ReportLowersSize.is_active() {
                attributes.size = 0;
            }
            attributes.size = attributes.size.max(report.size);
            attributes.device = attributes.device.max(report.block_count);
            attributes.mtime = report.mtime;
            self.touch_inode(inode.into())
        } else if stored_count.is_none() {
            set_truncation_count(&mut inode, truncation_count);
            self.write_inode(inode)
        } else {
            inode.attributes
        };
        let reported = ReportedSize { attributes, truncation_count, is_applied };
        Ok(Success::SizeReported(Box::new(reported)))
    }
}

fn get_truncation_count(file: &Inode) -> Option<u64> {
    file.symlink_target[..].try_into().ok().map(u64::from_le_bytes)
}

fn set_truncation_count(file: &mut Inode, count: u64) {
    file.symlink_target = Bytes::copy_from_slice(&count.to_le_bytes());
}

/// Gives a new `file` its `layout`, from which on its truncations are counted.
pub fn add_layout(file: &mut Inode, layout: &Bytes) {
    file.xattrs.insert(Bytes::from_static(LAYOUT_XATTR), layout.clone());
    set_truncation_count(file, 0);
}

pub fn truncate_file(file: &mut Inode, size: u64) {
    file.attributes.size = size;
    file.attributes.device = file.attributes.device.min(to_block_count(size));
    if let Some(count) = get_truncation_count(file) {
        set_truncation_count(file, count.wrapping_add(1));
    }
}
