use flushline_protocol::{Attributes, FileKind, FileTime, Inode, InodeId};
use serde::{Deserialize, Serialize};

use crate::import::{MARKER_XATTR, TimeMarker};

/// One name of a tree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Valid names, separated by single slashes. It is empty for the root of the tree.
    pub path: Vec<u8>,
    pub content: EntryContent,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryContent {
    /// The id, the ctime and the counts of `inode` have no meaning.
    Inode { inode: Box<Inode>, stripe_count: u16 },
    /// Another name of the inode of the earlier entry with this path.
    HardLink(Vec<u8>),
    /// A directory that later entries need, and that an earlier entry may have described.
    Ancestor(Box<Inode>),
    /// Why the entry, or a part of it, is not imported.
    Omission(String),
}

impl Entry {
    pub(crate) fn is_directory(&self) -> bool {
        match &self.content {
            EntryContent::Inode { inode, .. } | EntryContent::Ancestor(inode) => {
                inode.attributes.kind == FileKind::Directory
            }
            EntryContent::HardLink(_) | EntryContent::Omission(_) => false,
        }
    }

    /// Whether this is the root of a tree that an import has not finished filling.
    pub fn is_unfinished_root(&self) -> bool {
        let EntryContent::Inode { inode, .. } = &self.content else { return false };
        self.path.is_empty()
            && (inode.xattrs.contains_key(MARKER_XATTR.as_bytes())
                || TimeMarker::from_atime(inode.attributes.atime).is_some())
    }

    pub(crate) fn from_omission(path: Vec<u8>, reason: impl ToString) -> Self {
        Self { path, content: EntryContent::Omission(reason.to_string()) }
    }
}

pub(crate) const BLANK_ATTRIBUTES: Attributes = Attributes {
    id: InodeId(0),
    kind: FileKind::File,
    mode: 0,
    uid: 0,
    gid: 0,
    link_count: 0,
    size: 0,
    device: 0,
    atime: FileTime(0),
    mtime: FileTime(0),
    ctime: FileTime(0),
};

/// Returns the path of the parent, and the last name.
pub(crate) fn split_path(path: &[u8]) -> (&[u8], &[u8]) {
    let slash = path.iter().rposition(|&byte| byte == b'/');
    slash.map_or((&[], path), |index| (&path[..index], &path[index + 1..]))
}

pub(crate) fn join_path(parent: &[u8], name: &[u8]) -> Vec<u8> {
    if parent.is_empty() { name.to_vec() } else { [parent, b"/", name].concat() }
}

pub(crate) fn quote_path(path: &[u8]) -> String {
    use std::os::unix::ffi::OsStrExt;
    format!("{:?}", std::ffi::OsStr::from_bytes(if path.is_empty() { b"." } else { path }))
}
