//! Turns each name of a file but the first into a hard link.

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

/// Every path is kept, because links can be added and removed meanwhile, so no link count tells whether
/// another name will follow.
pub(crate) struct LinkTracker<K> {
    /// The first path of each inode that had several names.
    targets: FxHashMap<K, Vec<u8>>,
    /// The paths of the files that had one name.
    single_paths: PathIndex,
    single_files: InodeSet,
    /// Why `single_paths` lacks some of `single_files`.
    index_error: Option<io::Error>,
}

/// A bit for each device and inode number. It is compact, because those numbers are assigned in runs.
#[derive(Default)]
struct InodeSet(FxHashMap<(u64, u64), u64>);

impl InodeSet {
    fn insert_key(&mut self, (device, number, _): IndexKey) {
        *self.0.entry((device, number / 64)).or_default() |= 1 << (number % 64);
    }

    fn contains_key(&self, (device, number, _): IndexKey) -> bool {
        self.0.get(&(device, number / 64)).is_some_and(|bits| bits & 1 << (number % 64) != 0)
    }
}

impl<K: InodeKey> LinkTracker<K> {
    pub fn new() -> Self {
        Self {
            targets: FxHashMap::default(),
            single_paths: PathIndex::new(MAX_INDEX_MEMORY_BYTES),
            single_files: InodeSet::default(),
            index_error: None,
        }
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
        if link_count > 1 && !self.targets.contains_key(&key) {
            let single_path = index_key.map(|key| self.find_single_path(key)).transpose()?;
            let target = single_path.flatten().unwrap_or_else(|| path.to_vec());
            return Ok(Some(self.targets.entry(key).or_insert(target)));
        }
        if let Some(index_key) = index_key.filter(|_| !self.targets.contains_key(&key)) {
            self.single_files.insert_key(index_key);
            if let Err(error) = self.single_paths.insert_path(index_key, path) {
                self.discard_single_paths(error);
            }
        }
        Ok(self.targets.get(&key))
    }

    /// Defers `error` until one of those files gets a second name, because nothing else needs their paths.
    fn discard_single_paths(&mut self, error: io::Error) {
        self.single_paths = PathIndex::new(MAX_INDEX_MEMORY_BYTES);
        self.index_error = Some(error);
    }

    fn find_single_path(&self, key: IndexKey) -> io::Result<Option<Vec<u8>>> {
        if !self.single_files.contains_key(key) {
            return Ok(None);
        }
        match (self.single_paths.find_path(key)?, &self.index_error) {
            (None, Some(error)) => Err(io::Error::other(format!(
                "a listed file has got another name, and its first path is lost: {error}"
            ))),
            (path, _) => Ok(path),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// OTHER-62.
    #[test]
    fn only_a_new_name_of_a_discarded_path_fails() {
        let mut links = LinkTracker::new();
        links.record_name(InodeId(64), b"discarded", 1).unwrap();
        links.discard_single_paths(io::Error::other("TMPDIR is full"));
        let mut find_target = |id, path: &[u8], link_count| {
            links.record_name(InodeId(id), path, link_count).map(|target| target.cloned())
        };
        assert_eq!(find_target(65, b"recent", 1).unwrap(), None);
        assert_eq!(find_target(65, b"second", 2).unwrap().unwrap(), b"recent");
        assert_eq!(find_target(128, b"linked", 2).unwrap().unwrap(), b"linked");
        let error = find_target(64, b"late", 2).unwrap_err();
        assert!(error.to_string().ends_with("TMPDIR is full"), "{error}");
    }
}
