//! A striped directory as a whole: its attributes and pages, merged from those of its stripes.
//!
//! The `device` field of a stripe is its change count, and `symlink_target` its import count.
//! `docs/spec/stripes.md` gives the stored form.

use flushline_faults::Mutant;
use flushline_protocol::{
    Attributes, Credentials, Effect, Errno, FileTime, Inode, InodeId, LockMode, Object,
    PackedEntries, Success,
};

use crate::acl_changes::build_hidden_stripe;
use crate::context::{Context, StepResult, View, check_directory, compute_change_time};
use crate::permissions::{Caller, READ};

/// An inode with all its attributes.
pub struct WholeInode {
    pub inode: Inode,
    /// The stored attributes of each stripe that exists. Empty unless it is a live striped directory.
    stripes: Vec<Attributes>,
    /// The sum over `stripes`.
    import_count: i64,
}

impl WholeInode {
    pub fn is_empty_directory(&self) -> bool {
        let first_stripe = self.stripes.first().filter(|_| Mutant::RmdirIgnoresStripes.is_active());
        first_stripe.unwrap_or(&self.inode.attributes).size == 0
    }
}

impl From<Inode> for WholeInode {
    fn from(inode: Inode) -> Self {
        Self { inode, stripes: Vec::new(), import_count: 0 }
    }
}

impl<V: View> Context<'_, V> {
    /// Reads the hidden stripes of the live directory whose stripe 0 is `inode`.
    pub fn read_stripes(&mut self, mut inode: Inode, mode: LockMode) -> StepResult<WholeInode, V> {
        let (mut stripes, mut import_count) = (vec![inode.attributes], get_import_count(&inode));
        for stripe in inode.attributes.id.iter_stripes().skip(1) {
            self.view.lock_object(Object::Contents(stripe), LockMode::Shared);
            // A shard that was restored from an older copy may lack its stripe.
            if let Some(stripe) = self.read_stored_inode(stripe, mode)? {
                stripes.push(stripe.attributes);
                import_count = import_count.wrapping_add(get_import_count(&stripe));
            }
        }
        inode.attributes = merge_attributes(&stripes, import_count);
        Ok(WholeInode { inode, stripes, import_count })
    }

    /// Like [`Self::write_inode`], and copies the attributes of a striped directory to its stripes.
    pub fn write_whole_inode(&mut self, whole: WholeInode) -> Attributes {
        let WholeInode { mut inode, stripes, .. } = whole;
        let directory = inode.attributes;
        if let Some((first, hidden)) = stripes.split_first() {
            inode.symlink_target.clear();
            let update_stripe = |&Attributes { id, size, link_count, .. }: &Attributes| {
                Attributes { id, size, link_count, ..directory }
            };
            if directory.link_count == 0 {
                self.effects.extend(hidden.iter().map(|stripe| Effect::DeleteInode(stripe.id)));
            } else {
                inode.attributes = update_stripe(first);
                let hidden = hidden.iter().filter(|_| !Mutant::SetattrSkipsStripes.is_active());
                let hidden =
                    hidden.map(|stripe| build_hidden_stripe(update_stripe(stripe), &inode));
                self.effects.extend(hidden.map(Effect::UpdateInode));
            }
        }
        self.write_inode(inode);
        directory
    }

    /// Like [`Self::touch_inode`] after a change of the times alone. It only reads the hidden stripes, so
    /// any number of such calls can be prepared on them at once.
    pub fn touch_first_stripe(&mut self, mut whole: WholeInode) -> Attributes {
        let Some((first, hidden)) = whole.stripes.split_first() else {
            return self.touch_inode(whole);
        };
        let ctime = compute_change_time(whole.inode.attributes.ctime, self.time);
        let stored_ctime = FileTime(ctime.0.wrapping_sub(whole.import_count));
        // Only a write removes the ctime of a clock that was far ahead.
        if hidden.iter().any(|stripe| stripe.ctime > stored_ctime) {
            for stripe in first.id.iter_stripes() {
                self.view.lock_object(Object::Inode(stripe), LockMode::Exclusive);
            }
            return self.touch_inode(whole);
        }
        let device = match Mutant::SetattrKeepsChangeCounts.is_active() {
            true => 0,
            false => sum_change_counts(hidden).wrapping_neg(),
        };
        let directory = Attributes { ctime, ..whole.inode.attributes };
        whole.inode.attributes = Attributes {
            size: first.size,
            link_count: first.link_count,
            device,
            ctime: stored_ctime,
            ..directory
        };
        self.write_inode(whole.inode);
        directory
    }

    /// Creates the hidden stripes, if any, of a new `directory`.
    pub fn create_stripes(&mut self, directory: &Inode) {
        let attributes = directory.attributes;
        let build_stripe = |id| build_hidden_stripe(Attributes { id, ..attributes }, directory);
        let stripes = attributes.id.iter_stripes().skip(1).map(build_stripe);
        self.effects.extend(stripes.map(Effect::CreateInode));
    }
}

fn is_stripe(id: InodeId) -> bool {
    id.number() >= InodeId::GRANTED_NUMBER_LIMIT
}

/// Gives a single record its next ctime. That of a stripe never decreases: the stripe does not know the
/// others, so a lower maximum could cancel the increment of its count.
pub(crate) fn advance_ctime(record: &mut Attributes, time: FileTime) {
    record.ctime = match is_stripe(record.id) {
        true => time.max(FileTime(record.ctime.0.saturating_add(1))),
        false => compute_change_time(record.ctime, time),
    };
}

/// Advances the ctime of a single record, and the change count if it is a stripe.
pub fn record_change(record: &mut Attributes, time: FileTime) {
    advance_ctime(record, time);
    if is_stripe(record.id) {
        record.device = record.device % u32::MAX + 1;
    }
}

/// Counts an import into `directory`, if it is a stripe. Unlike the change count, this keeps the mtime.
pub(crate) fn count_import(directory: &mut Inode) {
    if is_stripe(directory.attributes.id) {
        let count = get_import_count(directory).wrapping_add(1);
        directory.symlink_target = count.to_le_bytes().to_vec().into();
    }
}

pub fn get_import_count(stripe: &Inode) -> i64 {
    decode_import_count(&stripe.symlink_target)
}

/// `symlink_target` is that of a stripe.
pub fn decode_import_count(symlink_target: &[u8]) -> i64 {
    symlink_target.try_into().map_or(0, i64::from_le_bytes)
}

fn sum_change_counts(stripes: &[Attributes]) -> u32 {
    stripes.iter().map(|stripe| stripe.device).fold(0, u32::wrapping_add)
}

/// Returns the attributes of the live directory that consists of `stripes`, with stripe 0 first.
/// `import_count` is the sum of their import counts.
pub fn merge_attributes(stripes: &[Attributes], import_count: i64) -> Attributes {
    let mut directory = Attributes { size: 0, link_count: 2, device: 0, ..stripes[0] };
    let change_count = i64::from(sum_change_counts(stripes));
    for stripe in stripes {
        directory.size = directory.size.saturating_add(stripe.size);
        let subdirectory_count = stripe.link_count.saturating_sub(2);
        directory.link_count = directory.link_count.saturating_add(subdirectory_count);
        directory.ctime = directory.ctime.max(stripe.ctime);
    }
    // The latest ctime alone would hide a change whose time is behind that of another stripe.
    let ctime_ns = directory.ctime.0.wrapping_add(change_count).wrapping_add(import_count);
    directory.ctime = FileTime(ctime_ns);
    if change_count > 0 {
        directory.mtime = directory.ctime;
    }
    directory
}

/// Fails unless `caller` may list the directory whose stripe 0 has `attributes` and `access_acl`.
pub fn check_listable(
    caller: &Credentials,
    attributes: &Attributes,
    access_acl: Option<&[u8]>,
) -> Result<(), Errno> {
    check_directory((*attributes).into(), attributes.link_count)?;
    Caller(caller).check_access(&(*attributes).into(), access_acl, READ)
}

/// Returns the page of up to `limit` entries, given the first `stripe_limit` entries of each stripe
/// after its cursor. Returns `None` if an entry beyond those could belong to the page, which cannot
/// happen if `stripe_limit` exceeds `limit`.
pub fn merge_pages<'a>(
    pages: impl Iterator<Item = &'a PackedEntries>,
    stripe_limit: usize,
    limit: usize,
) -> Option<Success> {
    let (mut entries, mut last_names) = (Vec::new(), Vec::new());
    for page in pages {
        let start = entries.len();
        entries.extend(page.iter());
        last_names.extend(entries.get(start + stripe_limit - 1).map(|entry| entry.name));
    }
    let complete_up_to = last_names.into_iter().min();
    entries.retain(|entry| complete_up_to.is_none_or(|last| entry.name <= last));
    let is_last = entries.len() <= limit;
    if is_last && complete_up_to.is_some() {
        return None;
    }
    // The stable sort merges the sorted runs.
    entries.sort_by_key(|entry| entry.name);
    Some(Success::Page { entries: entries.into_iter().take(limit).collect(), is_last })
}

#[cfg(test)]
mod tests {
    use flushline_protocol::{Child, DirectoryEntry, EntryRef, FileKind, Name};

    use super::*;

    #[test]
    fn a_merged_page_is_the_page_of_the_whole_directory_or_is_refused() {
        let child = Child { id: InodeId::ROOT, kind: FileKind::File };
        let entries = Vec::from_iter(
            (b'a'..=b'f').map(|byte| DirectoryEntry { name: Name::new([byte]).unwrap(), child }),
        );
        for assignment in 0..1 << entries.len() {
            let mut stripes = [Vec::new(), Vec::new()];
            for (index, entry) in entries.iter().enumerate() {
                stripes[assignment >> index & 1].push(entry.clone());
            }
            for (limit, stripe_limit) in
                (1..8).flat_map(|limit| (1..9).map(move |other| (limit, other)))
            {
                let pages = stripes.each_ref().map(|all| {
                    PackedEntries::from_iter(all.iter().take(stripe_limit).map(EntryRef::from))
                });
                let expected = Success::Page {
                    entries: entries.iter().take(limit).map(EntryRef::from).collect(),
                    is_last: entries.len() <= limit,
                };
                match merge_pages(pages.iter(), stripe_limit, limit) {
                    Some(page) => assert_eq!(page, expected),
                    None => assert!(stripe_limit <= limit),
                }
            }
        }
    }
}
