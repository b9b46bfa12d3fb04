//! What an [`Effect`] does to the stored records. Leaders and the restore of a backup share it.

use flushline_protocol::{Effect, codec};

use crate::context::update_contents;
use crate::import::add_entries;
use crate::value::{MalformedRecord, decode_inode, encode_child, encode_inode, rewrite_attributes};

/// Appends the new value of the record that `effect` changes to `buffer`, or returns false if it
/// deletes the record. It calls `read_value` only if it needs the old value.
///
/// `discard-damage` can remove a directory's inode while an update of it is in doubt. The inode then stays
/// absent, and `fsck --repair` recreates it with the counts of its entries.
#[inline]
pub fn encode_effect<'a, E: From<MalformedRecord>>(
    effect: &Effect,
    read_value: impl FnOnce() -> Result<Option<&'a [u8]>, E>,
    buffer: &mut Vec<u8>,
) -> Result<bool, E> {
    match effect {
        Effect::SetEntry { parent, child: Some(child), .. } => {
            encode_child(*parent, *child, buffer)
        }
        Effect::CreateInode(inode) | Effect::UpdateInode(inode) => encode_inode(inode, buffer),
        Effect::UpdateContents { directory, time, size_change, link_change } => {
            let Some(value) = read_value()? else { return Ok(false) };
            rewrite_attributes(*directory, value, buffer, |attributes| {
                update_contents(attributes, *time, *size_change, *link_change)
            })?;
        }
        Effect::AddEntries { directory, time, entry_count, subdirectory_count } => {
            let Some(value) = read_value()? else { return Ok(false) };
            let mut inode = decode_inode(*directory, value)?;
            add_entries(&mut inode, *time, *entry_count, *subdirectory_count);
            encode_inode(&inode, buffer);
        }
        Effect::SetParent { parent: Some(parent), .. } => codec::encode_into(parent, buffer),
        Effect::SetHandle { is_open: true, .. } => {}
        Effect::SetNextNumber { number, .. } => codec::encode_into(number, buffer),
        Effect::SetXattrs { value: Some(value), .. } => buffer.extend_from_slice(value),
        Effect::SetEntry { child: None, .. }
        | Effect::SetXattrs { value: None, .. }
        | Effect::DeleteInode(_)
        | Effect::SetParent { parent: None, .. }
        | Effect::SetHandle { is_open: false, .. } => return Ok(false),
    }
    Ok(true)
}

/// Returns by how much `effect` changes the inode count of its shard.
#[inline]
pub fn count_created_inodes(effect: &Effect) -> i64 {
    match effect {
        Effect::CreateInode(_) => 1,
        Effect::DeleteInode(_) => -1,
        _ => 0,
    }
}
