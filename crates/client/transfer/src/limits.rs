//! What an import does with an inode that the cluster cannot store as it is.

use flushline_protocol::{
    FileKind, FileTime, Inode, MAX_FILE_BYTES, MAX_SYMLINK_BYTES, MAX_XATTR_BYTES,
    MAX_XATTR_NAME_BYTES,
};

use crate::{Entry, EntryContent};

const SUPPORTED_XATTR_PREFIXES: [&[u8]; 3] = [b"user.", b"trusted.", b"security."];

/// An inode as its source describes it.
pub(crate) struct SourceInode {
    pub inode: Box<Inode>,
    pub atime_ns: i128,
    pub mtime_ns: i128,
}

impl SourceInode {
    /// Returns the inode to import and the omission to report. A directory loses only the attributes
    /// that exceed a limit, because its entries need it.
    pub fn apply_limits(
        self,
        path: &[u8],
        skips_unsupported_xattrs: bool,
    ) -> (Option<Box<Inode>>, Option<Entry>) {
        let (Self { mut inode, atime_ns, mtime_ns }, mut reasons) = (self, Vec::new());
        [inode.attributes.atime, inode.attributes.mtime] =
            [("atime", atime_ns), ("mtime", mtime_ns)].map(|(key, time)| {
                FileTime(time.try_into().unwrap_or_else(|_| {
                    reasons.push(format!("the {key} is outside the years 1678 to 2262"));
                    if time < 0 { i64::MIN } else { i64::MAX }
                }))
            });
        inode.xattrs.retain(|name, _| {
            let is_supported = name.len() <= MAX_XATTR_NAME_BYTES
                && SUPPORTED_XATTR_PREFIXES.iter().any(|prefix| name.starts_with(prefix));
            if !is_supported && !skips_unsupported_xattrs {
                // Without its ACL, the mode may grant more than it did.
                inode.attributes.mode &= !0o077;
                reasons.push(format!(
                    "the extended attribute {} is unsupported (see --skip-unsupported-xattrs)",
                    name.escape_ascii()
                ));
            }
            is_supported
        });
        if inode.count_xattr_bytes() > MAX_XATTR_BYTES {
            inode.xattrs.clear();
            reasons.push(format!("the extended attributes exceed {MAX_XATTR_BYTES} bytes"));
        }
        if inode.symlink_target.len() > MAX_SYMLINK_BYTES {
            reasons.push(format!("the target exceeds {MAX_SYMLINK_BYTES} bytes"));
        }
        if inode.attributes.kind == FileKind::File && inode.attributes.size > MAX_FILE_BYTES {
            reasons.push(format!("the size exceeds {MAX_FILE_BYTES} bytes"));
        }
        if reasons.is_empty() {
            return (Some(inode), None);
        }
        let is_directory = inode.attributes.kind == FileKind::Directory;
        reasons.extend(is_directory.then(|| "the rest of the directory is imported".to_owned()));
        let content = EntryContent::Omission(reasons.join("; "));
        (is_directory.then_some(inode), Some(Entry { path: path.to_vec(), content }))
    }
}
