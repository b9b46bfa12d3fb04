//! Striped directories, as `docs/spec/stripes.md` specifies them.

use flushline_history::Completion;
use flushline_protocol::{Attributes, FileTime, Inode, InodeId, Operation, Success, codec};

use super::CallTime;
use super::evaluation::{Checked, Evaluation};
use crate::request::HistoryVersion;

pub(crate) fn is_stripe(id: InodeId) -> bool {
    id.to_directory().is_striped()
}

/// A removed directory that is still open consists of stripe 0 alone.
fn has_hidden_stripes(attributes: &Attributes) -> bool {
    attributes.id.is_striped() && attributes.link_count > 0
}

fn get_import_count(stripe: &Inode) -> i64 {
    <[u8; 8]>::try_from(&*stripe.symlink_target).map(i64::from_le_bytes).unwrap_or_default()
}

pub(super) fn increment_import_count(stripe: &mut Inode) {
    stripe.symlink_target = Vec::from((get_import_count(stripe) + 1).to_le_bytes()).into();
}

/// Returns the outcome of a getattr on one shard. That of a stripe with an import count is its encoded
/// inode, which only [`merge_stripe_results`] reads.
pub(super) fn build_getattr_part(inode: &Inode) -> Success {
    match is_stripe(inode.attributes.id) && get_import_count(inode) != 0 {
        true => Success::Bytes(codec::encode(inode).into()),
        false => Success::Attributes(inode.attributes),
    }
}

fn merge_attributes(inodes: &[Inode], version: HistoryVersion) -> Attributes {
    let stripes = Vec::from_iter(inodes.iter().map(|inode| inode.attributes));
    let change_count =
        stripes.iter().map(|stripe| i64::from(stripe.device)).sum::<i64>() % (1 << 32);
    let latest = stripes.iter().map(|stripe| stripe.ctime).fold(stripes[0].ctime, Ord::max);
    let increment = change_count + inodes.iter().map(get_import_count).sum::<i64>();
    let ctime = FileTime(match version {
        HistoryVersion::Fourth | HistoryVersion::Current => latest.0.wrapping_add(increment),
        _ => latest.0.saturating_add(increment),
    });
    let subdirectory_counts = stripes.iter().map(|stripe| stripe.link_count.saturating_sub(2));
    Attributes {
        // A speculative update can take the size of one stripe below 0, where it wraps.
        size: stripes.iter().map(|stripe| stripe.size).fold(0, u64::wrapping_add),
        link_count: subdirectory_counts.fold(2, u32::saturating_add),
        device: 0,
        mtime: if change_count == 0 { stripes[0].mtime } else { ctime },
        ctime,
        ..stripes[0]
    }
}

/// Returns the outcome of a getattr or readdir whose outcomes on the stripes are `parts`.
pub(crate) fn merge_stripe_results(
    operation: &Operation,
    parts: Vec<Completion>,
    version: HistoryVersion,
) -> Completion {
    let (mut stripes, mut entries, mut is_last) = (Vec::new(), Vec::new(), true);
    for part in parts {
        match part {
            Completion::Finished { result: Ok(Success::Attributes(stripe)), .. } => {
                stripes.push(stripe.into())
            }
            Completion::Finished { result: Ok(Success::Bytes(stripe)), .. } => {
                stripes.push(codec::decode(&stripe).expect("build_getattr_part encoded the stripe"))
            }
            Completion::Finished {
                result: Ok(Success::Page { entries: page, is_last: is_end }),
                ..
            } => {
                entries.extend(page.to_vec());
                is_last &= is_end;
            }
            failure => return failure,
        }
    }
    let success = if let Operation::Readdir { limit, .. } = *operation {
        entries.sort_by(|first, second| first.name.cmp(&second.name));
        is_last &= entries.len() <= limit as usize;
        entries.truncate(limit as usize);
        Success::Page { entries: entries.into(), is_last }
    } else {
        Success::Attributes(merge_attributes(&stripes, version))
    };
    Completion::from_success(Default::default(), &success)
}

impl Evaluation<'_> {
    /// A getattr or readdir is evaluated on each shard for the stripe that is there.
    pub fn find_local_stripe(&self, id: InodeId) -> Checked<InodeId> {
        super::evaluation::reject_hidden_stripe(id)?;
        Ok(id.iter_stripes().find(|stripe| self.get_state(stripe.shard()).is_ok()).unwrap_or(id))
    }

    /// Replaces the attributes of stripe 0 by those of its directory.
    pub fn merge_stripes(&mut self, attributes: &mut Attributes) -> Checked<()> {
        if has_hidden_stripes(attributes) {
            let stripes = attributes.id.iter_stripes().map(|id| self.read_stripe(id));
            *attributes = merge_attributes(&stripes.collect::<Checked<Vec<_>>>()?, self.version);
        }
        Ok(())
    }

    /// Returns whether a stripe on a participant has an entry, which makes the others irrelevant.
    pub fn has_entries(&mut self, directory: InodeId) -> Checked<bool> {
        let is_occupied = |stripe: &InodeId| {
            let attributes =
                self.get_state(stripe.shard()).ok().and_then(|state| state.get_attributes(*stripe));
            attributes.is_some_and(|attributes| attributes.size > 0)
        };
        let Some(stripe) = directory.iter_stripes().find(is_occupied) else { return Ok(false) };
        let attributes = self.read_stripe(stripe)?.attributes;
        self.read_contents(&attributes);
        Ok(true)
    }

    /// Like [`Self::touch_inode`], for a setattr of the times alone.
    pub fn touch_times(&mut self, inode: Inode) -> Checked {
        let mut merged = inode.attributes;
        if !has_hidden_stripes(&merged) || self.version < HistoryVersion::Third {
            return self.touch_inode(inode);
        }
        let ctime = CallTime(self.time, self.version).compute_next_ctime(merged.ctime);
        merged.ctime = ctime.unwrap_or(merged.ctime);
        let Attributes { size, link_count, .. } = self.read_stripe(merged.id)?.attributes;
        let mut attributes = Attributes { size, link_count, ..merged };
        for id in merged.id.iter_stripes() {
            let import_count = get_import_count(&self.read_stripe(id)?);
            attributes.ctime.0 = attributes.ctime.0.wrapping_sub(import_count);
        }
        for id in merged.id.iter_stripes().skip(1) {
            let hidden = self.read_stripe(id)?.attributes;
            if hidden.ctime > attributes.ctime {
                return self.touch_inode(inode);
            }
            self.read_contents(&hidden);
            attributes.device = attributes.device.wrapping_sub(hidden.device);
        }
        self.read_contents(&attributes);
        self.write_inode(Inode { attributes, ..inode });
        Ok(Success::Attributes(merged))
    }

    /// Writes a new, touched or removed striped `directory` to each of its stripes.
    pub fn write_stripes(&mut self, directory: Inode) -> Checked<()> {
        let merged = directory.attributes;
        let previous = self.get_state(merged.id.shard())?.get_attributes(merged.id);
        let was_removed = previous.is_some_and(|attributes| !has_hidden_stripes(&attributes));
        let acls =
            super::iterate_acls(&directory).map(|(name, value)| (name.clone(), value.clone()));
        let mut hidden = Inode { xattrs: acls.collect(), ..merged.into() };
        let project = directory.xattrs.get_key_value(flushline_protocol::PROJECT_XATTR);
        hidden.xattrs.extend(project.map(|(name, value)| (name.clone(), value.clone())));
        let mut directory = Some(Inode { symlink_target: Default::default(), ..directory });
        for id in merged.id.iter_stripes().take(if was_removed { 1 } else { usize::MAX }) {
            let own = self.get_state(id.shard())?.get_attributes(id).unwrap_or(merged);
            let link_count = own.link_count.min(merged.link_count);
            let attributes = Attributes { id, size: own.size, link_count, ..merged };
            self.read_contents(&attributes);
            self.write_inode(Inode {
                attributes,
                ..directory.take().unwrap_or_else(|| hidden.clone())
            });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// CRASH-8
    #[test]
    fn negative_size_of_one_stripe_is_subtracted() {
        let stripes = [-1, 3].map(|size: i64| {
            Inode::from(Attributes {
                id: InodeId::ROOT,
                kind: flushline_protocol::FileKind::Directory,
                mode: 0o755,
                uid: 0,
                gid: 0,
                link_count: 2,
                size: size as u64,
                device: 0,
                atime: FileTime(0),
                mtime: FileTime(0),
                ctime: FileTime(0),
            })
        });
        assert_eq!(merge_attributes(&stripes, HistoryVersion::Current).size, 2);
    }
}
