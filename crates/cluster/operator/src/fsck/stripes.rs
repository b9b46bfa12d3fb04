//! What the records of a striped directory must agree on.

use flushline_protocol::{Attributes, FileKind, InodeId, Name};

use crate::fsck::Defect;

/// The mode, uid and gid, of which every stripe has a copy.
pub(crate) type SharedAttributes = (u16, u32, u32);

/// Returns `None` unless `attributes` are those of a linked directory or of one of its stripes.
pub(crate) fn get_shared_attributes(attributes: &Attributes) -> Option<SharedAttributes> {
    let Attributes { kind, link_count, uid, gid, .. } = *attributes;
    (kind == FileKind::Directory && link_count > 0).then_some((attributes.unix_mode(), uid, gid))
}

/// Yields the hidden stripes that must exist because of `attributes`, and what each must store.
pub(crate) fn iter_required_stripes(
    attributes: &Attributes,
) -> impl Iterator<Item = (InodeId, SharedAttributes)> {
    let shared = get_shared_attributes(attributes);
    attributes.id.iter_stripes().skip(1).filter_map(move |stripe| Some((stripe, shared?)))
}

pub(crate) fn is_on_wrong_stripe(stripe: InodeId, name: &Name) -> bool {
    stripe.to_directory().find_stripe(name) != stripe
}

/// Compares a hidden stripe with what its directory requires.
pub(crate) fn find_stripe_defect(
    stripe: InodeId,
    stored: Option<&Attributes>,
    required: Option<SharedAttributes>,
) -> Option<Defect> {
    let directory = stripe.to_directory();
    match (stored, required) {
        (None, None) => None,
        (None, Some(_)) => Some(Defect::MissingStripe { directory }),
        (Some(_), None) => Some(Defect::StrayStripe { directory }),
        (Some(stored), Some(_)) => (get_shared_attributes(stored) != required)
            .then_some(Defect::DifferingStripe { directory }),
    }
}
