//! Looks up the records of several requests together, before the first of them executes.

use flushline_namespace::key::{Key, Table, decode_integer};
use flushline_namespace::value::decode_child;
use flushline_protocol::{InodeId, Operation, Request, ShardId};

/// Calls `search` with the keys that `requests` name, and again with the inodes of the entries that it
/// visits. `keys` is a reused buffer.
pub(crate) fn search_named_keys<'a>(
    shard: ShardId,
    requests: impl Iterator<Item = &'a Request>,
    keys: &mut Vec<Key>,
    mut search: impl FnMut(&[Key], &mut dyn FnMut(&[u8], &[u8])),
) {
    keys.reserve(2 * requests.size_hint().1.unwrap_or(0) + 1);
    let mut last_directory = None;
    for request in requests {
        if let Some(directory) = append_named_keys(keys, &request.call.operation)
            && last_directory.replace(directory) != Some(directory)
        {
            keys.push(Key::for_inode(directory));
        }
    }
    let mut children = Vec::new();
    while !keys.is_empty() {
        search(keys, &mut |key, value| children.extend(decode_local_child(shard, key, value)));
        keys.clear();
        keys.extend(children.drain(..).map(Key::for_inode));
    }
}

/// Returns the directory that `operation` searches. Covers the frequent operations only.
fn append_named_keys(keys: &mut Vec<Key>, operation: &Operation) -> Option<InodeId> {
    match operation {
        Operation::Lookup { parent, name }
        | Operation::Traverse { parent, name, .. }
        | Operation::Unlink { parent, name }
        | Operation::Rename { parent, name, .. } => {
            let stripe = parent.find_stripe(name);
            keys.push(Key::for_entry(stripe, name));
            Some(stripe)
        }
        Operation::Create { parent, name, id, .. } => {
            let stripe = parent.find_stripe(name);
            keys.extend([Key::for_entry(stripe, name), Key::for_inode(*id)]);
            Some(stripe)
        }
        Operation::Getattr { inode } | Operation::Setattr { inode, .. } => {
            keys.push(Key::for_inode(*inode));
            None
        }
        Operation::Readdir { directory, .. } => Some(*directory),
        _ => None,
    }
}

/// Returns the inode that a record names, if it is an entry and the inode is on `shard`.
fn decode_local_child(shard: ShardId, key: &[u8], value: &[u8]) -> Option<InodeId> {
    let parent = decode_integer(key, 0).ok().filter(|_| key[0] == Table::Entry as u8)?;
    Some(decode_child(InodeId(parent), value).ok()?.id).filter(|id| id.shard() == shard)
}
