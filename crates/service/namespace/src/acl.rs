//! The value of a POSIX ACL, as `docs/spec/acls.md` specifies it.

use bytes::Bytes;
use flushline_protocol::Errno;

use crate::permissions::require;

const VERSION: [u8; 4] = 2u32.to_le_bytes();
const ENTRY_BYTES: usize = 8;
const UNDEFINED_ID: u32 = u32::MAX;

/// Whom an [`AclEntry`] applies to. The variants are in the order of a valid ACL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum AclTag {
    Owner,
    User(u32),
    OwningGroup,
    Group(u32),
    /// The most that `User`, `OwningGroup` and `Group` can grant.
    Mask,
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AclEntry {
    pub tag: AclTag,
    /// A mask of 4 (read), 2 (write) and 1 (execute).
    pub permissions: u16,
}

/// A valid access ACL or default ACL.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Acl(Vec<AclEntry>);

impl AclTag {
    fn to_code_and_id(self) -> (u16, u32) {
        match self {
            Self::Owner => (0x01, UNDEFINED_ID),
            Self::User(uid) => (0x02, uid),
            Self::OwningGroup => (0x04, UNDEFINED_ID),
            Self::Group(gid) => (0x08, gid),
            Self::Mask => (0x10, UNDEFINED_ID),
            Self::Other => (0x20, UNDEFINED_ID),
        }
    }

    fn is_named(self) -> bool {
        matches!(self, Self::User(_) | Self::Group(_))
    }
}

fn decode_entry(bytes: &[u8; ENTRY_BYTES]) -> Option<AclEntry> {
    let [code_low, code_high, permissions_low, permissions_high, id @ ..] = *bytes;
    let tag = match u16::from_le_bytes([code_low, code_high]) {
        0x01 => AclTag::Owner,
        0x02 => AclTag::User(u32::from_le_bytes(id)),
        0x04 => AclTag::OwningGroup,
        0x08 => AclTag::Group(u32::from_le_bytes(id)),
        0x10 => AclTag::Mask,
        0x20 => AclTag::Other,
        _ => return None,
    };
    Some(AclEntry { tag, permissions: u16::from_le_bytes([permissions_low, permissions_high]) })
}

/// Yields the entries of a stored `value`, without validating it.
pub(crate) fn iter_entries(value: &[u8]) -> impl Iterator<Item = AclEntry> {
    value.get(VERSION.len()..).unwrap_or_default().as_chunks().0.iter().filter_map(decode_entry)
}

impl Acl {
    /// Fails with `EINVAL` unless `entries` are complete and in the order of their tags.
    pub fn new(entries: Vec<AclEntry>) -> Result<Self, Errno> {
        let has_tag = |tag| entries.iter().any(|entry| entry.tag == tag);
        let is_ordered = entries.is_sorted_by(|first, second| {
            let [first_code, second_code] =
                [first, second].map(|entry| entry.tag.to_code_and_id().0);
            first_code < second_code || first_code == second_code && first.tag.is_named()
        });
        let is_valid = |&AclEntry { tag, permissions }: &AclEntry| {
            permissions <= 7 && (!tag.is_named() || tag.to_code_and_id().1 != UNDEFINED_ID)
        };
        let is_complete = [AclTag::Owner, AclTag::OwningGroup, AclTag::Other].map(has_tag)
            == [true; 3]
            && (entries.len() == 3 || has_tag(AclTag::Mask));
        require(is_ordered && is_complete && entries.iter().all(is_valid), Errno::EINVAL)?;
        Ok(Self(entries))
    }

    /// Returns the three entries that say the same as `mode`.
    pub fn from_mode(mode: u16) -> Self {
        let classes = [(AclTag::Owner, 6), (AclTag::OwningGroup, 3), (AclTag::Other, 0)];
        Self(classes.map(|(tag, shift)| AclEntry { tag, permissions: mode >> shift & 7 }).into())
    }

    /// Decodes the value of an extended attribute. Returns `None` if it is empty.
    pub fn decode(value: &[u8]) -> Result<Option<Self>, Errno> {
        if value.is_empty() {
            return Ok(None);
        }
        let (version, entries) = value.split_first_chunk().ok_or(Errno::EINVAL)?;
        require(*version == VERSION, Errno::EOPNOTSUPP)?;
        let (entries, []) = entries.as_chunks() else { return Err(Errno::EINVAL) };
        let entries: Vec<_> =
            entries.iter().map(decode_entry).collect::<Option<_>>().ok_or(Errno::EINVAL)?;
        if entries.is_empty() { Ok(None) } else { Self::new(entries).map(Some) }
    }

    pub fn encode(&self) -> Bytes {
        let mut value = Vec::with_capacity(VERSION.len() + self.0.len() * ENTRY_BYTES);
        value.extend(VERSION);
        for entry in &self.0 {
            let (code, id) = entry.tag.to_code_and_id();
            value.extend(code.to_le_bytes());
            value.extend(entry.permissions.to_le_bytes());
            value.extend(id.to_le_bytes());
        }
        value.into()
    }

    pub fn entries(&self) -> &[AclEntry] {
        &self.0
    }

    /// Whether a mode can say the same.
    pub fn is_minimal(&self) -> bool {
        self.0.len() == 3
    }

    /// Returns the index of each class entry, and the shift of its bits in a mode. The last entry but one
    /// is the mask or, without one, the owning group.
    fn list_classes(&self) -> [(usize, u16); 3] {
        [(0, 6), (self.0.len() - 2, 3), (self.0.len() - 1, 0)]
    }

    /// Returns the permission bits of the class entries.
    pub fn to_mode(&self) -> u16 {
        self.list_classes().map(|(index, shift)| self.0[index].permissions << shift).iter().sum()
    }

    /// Sets the class entries to the permission bits of `mode`.
    pub fn set_mode(&mut self, mode: u16) {
        for (index, shift) in self.list_classes() {
            self.0[index].permissions = mode >> shift & 7;
        }
    }
}
