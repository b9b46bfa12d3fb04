//! What the records of a striped directory must agree on.

use flushline_namespace::is_copied_to_stripes;
use flushline_protocol::{Attributes, FileKind, Inode, InodeId, Name, SharedAttributes};

use crate::fsck::Defect;

/// Returns `None` unless `inode` is a linked directory or one of its stripes.
pub(crate) fn get_shared_attributes(inode: &Inode) -> Option<SharedAttributes> {
    let Attributes { kind, link_count, uid, gid, .. } = inode.attributes;
    let xattrs = inode.xattrs.iter().filter(|(name, _)| is_copied_to_stripes(name));
    (kind == FileKind::Directory && link_count > 0).then(|| SharedAttributes {
        permissions: (inode.attributes.unix_mode(), uid, gid),
        xattrs: xattrs.map(|(name, value)| (name.clone(), value.clone())).collect(),
    })
}

/// Yields the hidden stripes that must exist because of `inode`, and what each must store.
pub(crate) fn iter_required_stripes(
    inode: &Inode,
) -> impl Iterator<Item = (InodeId, SharedAttributes)> {
    let stripes = inode.attributes.id.iter_stripes().skip(1);
    stripes.filter_map(|stripe| Some((stripe, get_shared_attributes(inode)?)))
}

pub(crate) fn is_on_wrong_stripe(stripe: InodeId, name: &Name) -> bool {
    stripe.to_directory().find_stripe(name) != stripe
}

/// Compares a hidden stripe with what its directory requires.
pub(crate) fn find_stripe_defect(
    stripe: InodeId,
    stored: Option<&Inode>,
    required: Option<&SharedAttributes>,
) -> Option<Defect> {
    let directory = stripe.to_directory();
    match (stored, required) {
        (None, None) => None,
        (None, Some(_)) => Some(Defect::MissingStripe { directory }),
        (Some(_), None) => Some(Defect::StrayStripe { directory }),
        (Some(stored), Some(_)) => (get_shared_attributes(stored).as_ref() != required)
            .then_some(Defect::DifferingStripe { directory }),
    }
}
