//! The contract for data servers, as `docs/spec/data.md` specifies it.

use std::collections::BTreeMap;

use bytes::Bytes;
use flushline_protocol::Errno::*;
use flushline_protocol::{
    DATA_BLOCK_BYTES, FileKind, Inode, InodeId, LAYOUT_XATTR, MAX_XATTR_BYTES, PROJECT_XATTR,
    ReportedSize, SizeReport, Success,
};

use super::acls::is_acl_name;
use super::attributes::{check_size, check_xattr_name};
use super::evaluation::{Checked, Evaluation, require_condition};

fn get_truncation_count(file: &Inode) -> Option<u64> {
    <[u8; 8]>::try_from(&*file.symlink_target).ok().map(u64::from_le_bytes)
}

fn set_truncation_count(file: &mut Inode, count: u64) {
    file.symlink_target = Vec::from(count.to_le_bytes()).into();
}

/// Returns whether the new `inode` has a layout, and then gives it a truncation count.
pub(super) fn start_truncation_count(inode: &mut Inode) -> bool {
    let has_layout = inode.xattrs.contains_key(LAYOUT_XATTR);
    if has_layout {
        set_truncation_count(inode, 0);
    }
    has_layout
}

pub(super) fn count_truncation(file: &mut Inode, size: u64) {
    if let Some(count) = get_truncation_count(file) {
        set_truncation_count(file, count.wrapping_add(1));
    }
    let block_count = u64::from(file.attributes.device).min(size.div_ceil(DATA_BLOCK_BYTES));
    file.attributes.device = block_count as u32;
}

impl Evaluation<'_> {
    pub fn check_initial_xattrs(
        &self,
        kind: FileKind,
        xattrs: &BTreeMap<Bytes, Bytes>,
    ) -> Checked<()> {
        let xattrs = xattrs.iter().filter(|(name, _)| *name != PROJECT_XATTR);
        for (name, _) in xattrs.clone() {
            check_xattr_name(name)?;
            require_condition(!is_acl_name(name), EINVAL)?;
            if name == LAYOUT_XATTR {
                require_condition(kind == FileKind::File, EPERM)?;
            } else {
                self.check_xattr_namespace(kind, name)?;
            }
        }
        let byte_count: usize = xattrs.map(|(name, value)| name.len() + value.len()).sum();
        require_condition(byte_count <= MAX_XATTR_BYTES, ENOSPC)
    }

    pub fn report_size(&mut self, id: InodeId, report: &SizeReport) -> Checked {
        let mut file = self.read_inode(id)?;
        check_size(&file.attributes, report.size)?;
        let (count, mut attributes) = (get_truncation_count(&file), file.attributes);
        let is_applied = count == Some(report.truncation_count);
        if is_applied {
            attributes.size = attributes.size.max(report.size);
            attributes.device = attributes.device.max(report.block_count);
            attributes.mtime = report.mtime;
            if let Success::Attributes(touched) = self.touch_inode(Inode { attributes, ..file })? {
                attributes = touched;
            }
        } else if count.is_none() {
            set_truncation_count(&mut file, 1);
            self.write_inode(file);
        }
        let truncation_count = count.unwrap_or(1);
        Ok(Success::SizeReported(ReportedSize { attributes, truncation_count, is_applied }.into()))
    }
}
