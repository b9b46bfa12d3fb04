//! What an import does with an inode that the cluster cannot store as it is.

use flushline_client::Acl;
use flushline_protocol::{
    ACCESS_ACL_XATTR, ACL_XATTRS, Credentials, DEFAULT_ACL_XATTR, FileKind, FileTime, Inode,
    LAYOUT_XATTR, MAX_COPIED_ACL_BYTES, MAX_FILE_BYTES, MAX_SYMLINK_BYTES, MAX_XATTR_BYTES,
    MAX_XATTR_NAME_BYTES,
};

use crate::{Entry, EntryContent};

const USER_PREFIX: &[u8] = b"user.";
const SUPPORTED_XATTR_PREFIXES: [&[u8]; 3] = [USER_PREFIX, b"trusted.", b"security."];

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
        stripe_count: u16,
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
        let had_acl = inode.xattrs.contains_key(ACCESS_ACL_XATTR);
        inode.xattrs.retain(|name, value| {
            let is_supported = is_supported_xattr(inode.attributes.kind, name, value);
            if !is_supported && !skips_unsupported_xattrs {
                // It may be another kind of ACL, without which the mode may grant more than it did.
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
            inode.attributes.mode &= if had_acl { !0o077 } else { !0 };
            reasons.push(format!("the extended attributes exceed {MAX_XATTR_BYTES} bytes"));
        }
        let acls = ACL_XATTRS.iter().filter_map(|name| inode.xattrs.get(*name));
        let acl_bytes: usize = acls.map(|value| value.len()).sum();
        if acl_bytes * usize::from(stripe_count - 1) > MAX_COPIED_ACL_BYTES {
            inode.xattrs.retain(|name, _| !ACL_XATTRS.contains(&&name[..]));
            inode.attributes.mode &= !0o077;
            reasons
                .push(format!("the ACLs of {acl_bytes} bytes do not fit {stripe_count} stripes"));
        }
        if inode.symlink_target.len() > MAX_SYMLINK_BYTES {
            reasons.push(format!("the target exceeds {MAX_SYMLINK_BYTES} bytes"));
        }
        if inode.attributes.kind == FileKind::File && inode.attributes.size > MAX_FILE_BYTES {
            reasons.push(format!("the size exceeds {MAX_FILE_BYTES} bytes"));
        }
        // The shard takes the permission bits from the access ACL.
        match read_access_acl(&inode) {
            Some(acl) if reasons.is_empty() => {
                inode.attributes.mode = inode.attributes.mode & !0o777 | acl.to_mode();
            }
            _ => copy_mode_to_acl(&mut inode),
        }
        report_reasons(path, inode, reasons)
    }
}

fn is_supported_xattr(kind: FileKind, name: &[u8], value: &[u8]) -> bool {
    let is_acl = || Acl::decode(value).is_ok_and(|acl| acl.is_some());
    match name {
        ACCESS_ACL_XATTR => kind != FileKind::Symlink && is_acl(),
        DEFAULT_ACL_XATTR => kind == FileKind::Directory && is_acl(),
        // The shard replaces it by that of the directory.
        flushline_protocol::PROJECT_XATTR => true,
        LAYOUT_XATTR => kind == FileKind::File,
        _ => {
            name.len() <= MAX_XATTR_NAME_BYTES
                && !name.contains(&0)
                && SUPPORTED_XATTR_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
                && (!name.starts_with(USER_PREFIX)
                    || matches!(kind, FileKind::File | FileKind::Directory))
        }
    }
}

fn read_access_acl(inode: &Inode) -> Option<Acl> {
    Acl::decode(inode.xattrs.get(ACCESS_ACL_XATTR)?).ok()?
}

/// Makes the access ACL of `inode` grant no more than its mode, as a chmod does.
pub(crate) fn copy_mode_to_acl(inode: &mut Inode) {
    if let Some(mut acl) = read_access_acl(inode) {
        acl.set_mode(inode.attributes.mode);
        inode.xattrs.insert(ACCESS_ACL_XATTR.into(), acl.encode());
    }
}

/// Like [`SourceInode::apply_limits`], for what only root may give to an inode of `caller`. The inodes
/// of other users are left to the shard, which refuses them.
pub(crate) fn apply_caller_limits(
    entry: Entry,
    caller: &Credentials,
    skips_unsupported_xattrs: bool,
) -> [Option<Entry>; 2] {
    let (path, mut inode, stripe_count) = match entry {
        Entry { path, content: EntryContent::Inode { inode, stripe_count } }
            if caller.uid != 0 && inode.attributes.uid == caller.uid =>
        {
            (path, inode, stripe_count)
        }
        entry => return [Some(entry), None],
    };
    let (gid, mut reasons) = (inode.attributes.gid, Vec::new());
    if gid != caller.gid && !caller.groups.contains(&gid) {
        // In another group, the mode may grant more than it did.
        (inode.attributes.gid, inode.attributes.mode) =
            (caller.gid, inode.attributes.mode & !0o2077);
        copy_mode_to_acl(&mut inode);
        reasons.push(format!("only root and members of group {gid} can import its entries"));
    }
    inode.xattrs.retain(|name, _| {
        let is_permitted = name.starts_with(USER_PREFIX) || name.starts_with(b"system.");
        if !is_permitted && !skips_unsupported_xattrs {
            reasons.push(format!(
                "only root can import the extended attribute {} (see --skip-unsupported-xattrs)",
                name.escape_ascii()
            ));
        }
        is_permitted
    });
    let (inode, omission) = report_reasons(&path, inode, reasons);
    [
        inode.map(|inode| Entry { path, content: EntryContent::Inode { inode, stripe_count } }),
        omission,
    ]
}

fn report_reasons(
    path: &[u8],
    inode: Box<Inode>,
    mut reasons: Vec<String>,
) -> (Option<Box<Inode>>, Option<Entry>) {
    if reasons.is_empty() {
        return (Some(inode), None);
    }
    let is_directory = inode.attributes.kind == FileKind::Directory;
    reasons.extend(is_directory.then(|| "the rest of the directory is imported".to_owned()));
    let content = EntryContent::Omission(reasons.join("; "));
    (is_directory.then_some(inode), Some(Entry { path: path.to_vec(), content }))
}
