//! Turns each name of a file but the first into a hard link.

use std::collections::hash_map;
use std::hash::Hash;
use std::io;

use flushline_protocol::{Attributes, FileKind, Inode, InodeId};
use rustc_hash::FxHashMap;

use crate::path_index::{IndexKey, MAX_INDEX_MEMORY_BYTES, PathIndex};
use crate::{Entry, EntryContent};

pub(crate) trait InodeKey: Hash + Eq {
    /// Returns `None` if a new link changes the key.
    fn to_index_key(&self) -> Option<IndexKey>;
}

impl InodeKey for InodeId {
    fn to_index_key(&self) -> Option<IndexKey> {
        Some((0, self.0, 0))
    }
}

/// No path is forgotten, because links can be added and removed meanwhile, so no link count tells whether
/// another name will follow.
pub(crate) struct LinkTracker<K> {
    /// The first path of each inode that had several names.
    targets: FxHashMap<K, Vec<u8>>,
    /// The paths of the files that had one name.
    single_paths: PathIndex,
}

impl<K: InodeKey> LinkTracker<K> {
    pub fn new() -> Self {
        Self { targets: FxHashMap::default(), single_paths: PathIndex::new(MAX_INDEX_MEMORY_BYTES) }
    }

    /// Returns the entry for `path`, which is a hard link unless it is the first name of inode `key`.
    pub fn build_entry(&mut self, key: K, path: Vec<u8>, inode: Box<Inode>) -> io::Result<Entry> {
        let Attributes { id, kind, link_count, .. } = inode.attributes;
        let target = match kind {
            FileKind::Directory => None,
            _ => self.record_name(key, &path, link_count)?,
        };
        // A directory that changes can return a name twice.
        let content = match target.filter(|target| **target != path) {
            Some(target) => EntryContent::HardLink(target.clone()),
            None => EntryContent::Inode { inode, stripe_count: id.stripe_count() },
        };
        Ok(Entry { path, content })
    }

    /// Returns the first path of the file `key`, unless its `link_count` has always been 1. Equal keys do not
    /// imply a link then, as with a bind mount inside a tree.
    fn record_name(
        &mut self,
        key: K,
        path: &[u8],
        link_count: u32,
    ) -> io::Result<Option<&Vec<u8>>> {
        let index_key = key.to_index_key();
        match self.targets.entry(key) {
            hash_map::Entry::Occupied(entry) => Ok(Some(entry.into_mut())),
            hash_map::Entry::Vacant(entry) if link_count > 1 => {
                let single_path =
                    index_key.map(|key| self.single_paths.find_path(key)).transpose()?;
                Ok(Some(entry.insert(single_path.flatten().unwrap_or_else(|| path.to_vec()))))
            }
            hash_map::Entry::Vacant(_) => {
                index_key.map(|key| self.single_paths.insert_path(key, path)).transpose()?;
                Ok(None)
            }
        }
    }
}
