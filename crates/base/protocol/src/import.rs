//! The arguments of [`Operation::Import`](crate::Operation::Import).

use serde::{Deserialize, Serialize};

use crate::{Inode, InodeId, Name};

pub const MAX_IMPORT_ENTRIES: usize = 64;
/// The limit on [`Inode::count_variable_bytes`] of all inodes that one import reads or creates. It
/// keeps every log entry of its transaction within the store's limit.
pub const MAX_IMPORT_BYTES: usize = 48 << 10;
const BYTES_PER_HIDDEN_STRIPE: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ImportedEntry {
    pub parent: InodeId,
    pub name: Name,
    pub inode: ImportedInode,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ImportedInode {
    /// Its ctime and counts are ignored, like every field that its kind does not have.
    New(Box<Inode>),
    /// One more name of an existing inode.
    Link(InodeId),
}

impl ImportedInode {
    pub fn id(&self) -> InodeId {
        match self {
            Self::New(inode) => inode.attributes.id,
            Self::Link(id) => *id,
        }
    }

    pub fn as_new(&self) -> Option<&Inode> {
        if let Self::New(inode) = self { Some(inode) } else { None }
    }
}

impl Inode {
    pub fn count_xattr_bytes(&self) -> usize {
        self.xattrs.iter().map(|(name, value)| name.len() + value.len()).sum()
    }

    /// Counts the extended attributes, the symlink target and the hidden stripes.
    pub fn count_variable_bytes(&self) -> usize {
        let hidden_count = usize::from(self.attributes.id.stripe_count() - 1);
        self.count_xattr_bytes()
            + self.symlink_target.len()
            + self.count_copied_acl_bytes()
            + hidden_count * BYTES_PER_HIDDEN_STRIPE
    }
}
