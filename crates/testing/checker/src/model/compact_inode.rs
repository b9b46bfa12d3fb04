//! An inode in half the space, since few have more than attributes.

use flushline_protocol::{Attributes, Inode};
use serde::{Deserialize, Serialize};

use super::Effect;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum CompactInode {
    Plain(Attributes),
    Extended(Box<Inode>),
}

impl From<Inode> for CompactInode {
    fn from(inode: Inode) -> Self {
        let Inode { attributes, open_count, symlink_target, xattrs } = &inode;
        if *open_count == 0 && symlink_target.is_empty() && xattrs.is_empty() {
            Self::Plain(*attributes)
        } else {
            Self::Extended(inode.into())
        }
    }
}

impl CompactInode {
    pub fn to_inode(&self) -> Inode {
        match self {
            Self::Plain(attributes) => Inode::from(*attributes),
            Self::Extended(inode) => Inode::clone(inode),
        }
    }

    #[inline]
    pub fn get_attributes(&self) -> &Attributes {
        match self {
            Self::Plain(attributes) => attributes,
            Self::Extended(inode) => &inode.attributes,
        }
    }

    /// Applies an `UpdateContents`.
    pub(super) fn update_contents(&mut self, effect: &Effect) {
        effect.update_contents(match self {
            Self::Plain(attributes) => attributes,
            Self::Extended(inode) => &mut inode.attributes,
        });
        if effect.is_counted_import() {
            let mut stripe = self.to_inode();
            super::stripes::increment_import_count(&mut stripe);
            *self = stripe.into();
        }
    }
}
