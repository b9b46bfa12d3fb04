//! Puts the entries of a listing in the order that an import needs, in bounded memory.
//!
//! An entry whose parent has passed recently passes at once. The others follow at the end, sorted by
//! path, and then all hard links. The order depends only on the listing, as checkpoints require.

use std::io;

use flushline_client_core::RecentMap;
use flushline_protocol::codec::encode;
use flushline_protocol::{Attributes, FileKind};

use super::sorter::Sorter;
use super::{Defaults, InodeNumber};
use crate::entry::split_path;
use crate::{Entry, EntryContent};

/// For each of the three sorters.
pub(crate) const MAX_SORT_MEMORY_BYTES: usize = 128 << 20;
const MIN_RETAINED_DIRECTORIES: usize = 1 << 19;

pub(crate) struct EntryOrder<F> {
    output: Output<F>,
    by_inode_number: Sorter,
    by_path: Sorter,
    hard_links: Sorter,
}

struct Output<F> {
    emit: F,
    defaults: Defaults,
    directories: RecentMap<Vec<u8>, (), MIN_RETAINED_DIRECTORIES>,
    /// The latest hit in `directories`.
    last_directory: Vec<u8>,
}

impl<F: FnMut(Entry) -> io::Result<()>> EntryOrder<F> {
    pub fn new(defaults: Defaults, max_memory_bytes: usize, emit: F) -> Self {
        let [by_inode_number, by_path, hard_links] = [max_memory_bytes; 3].map(Sorter::new);
        let output = Output {
            emit,
            defaults,
            directories: RecentMap::default(),
            last_directory: Vec::new(),
        };
        Self { output, by_inode_number, by_path, hard_links }
    }

    pub fn push_entry(&mut self, entry: Entry, number: Option<InodeNumber>) -> io::Result<()> {
        match (&entry.content, number) {
            (EntryContent::Omission(_), _) => self.output.emit_entry(entry),
            (EntryContent::HardLink(_), _) => {
                self.hard_links.push_entry(entry.path.clone(), &entry)
            }
            (EntryContent::Inode { inode, .. }, Some(number)) if !entry.is_directory() => {
                // Different attributes mean that the source may have reused the number.
                let Attributes { kind, mode, uid, gid, size, mtime, .. } = inode.attributes;
                let key =
                    encode(&(number, kind, mode, uid, gid, size, mtime, &inode.symlink_target));
                self.by_inode_number.push_entry(key, &entry)
            }
            _ if self.output.has_directory(split_path(&entry.path).0) => {
                self.output.emit_entry(entry)
            }
            _ => self.by_path.push_entry(entry.path.clone(), &entry),
        }
    }

    pub fn emit_remaining(self) -> io::Result<()> {
        let Self { mut output, by_inode_number, mut by_path, mut hard_links } = self;
        let (mut target_key, mut target) = (Vec::new(), Vec::new());
        for item in by_inode_number.into_sorted() {
            let (key, mut entry) = item?;
            if key == target_key {
                entry.content = EntryContent::HardLink(target.clone());
                hard_links.push_entry(entry.path.clone(), &entry)?;
            } else {
                by_path.push_entry(entry.path.clone(), &entry)?;
                (target_key, target) = (key, entry.path);
            }
        }
        by_path.into_sorted().chain(hard_links.into_sorted()).try_for_each(|item| {
            let (_, entry) = item?;
            output.emit_ancestors(&entry.path)?;
            output.emit_entry(entry)
        })
    }
}

impl<F: FnMut(Entry) -> io::Result<()>> Output<F> {
    fn has_directory(&mut self, path: &[u8]) -> bool {
        if path.is_empty() || path == self.last_directory {
            return true;
        }
        let path = path.to_vec();
        self.directories.get(&path).map(|()| self.last_directory = path).is_some()
    }

    fn emit_entry(&mut self, entry: Entry) -> io::Result<()> {
        if entry.is_directory() {
            self.directories.insert(entry.path.clone(), ());
        }
        (self.emit)(entry)
    }

    fn emit_ancestors(&mut self, path: &[u8]) -> io::Result<()> {
        let ancestors = std::iter::successors(Some(path), |path| Some(split_path(path).0)).skip(1);
        let missing = Vec::from_iter(ancestors.take_while(|path| !self.has_directory(path)));
        missing.into_iter().rev().try_for_each(|path| {
            let inode = Box::new(self.defaults.build_attributes(FileKind::Directory).into());
            self.emit_entry(Entry { path: path.to_vec(), content: EntryContent::Ancestor(inode) })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shuffled_entries_follow_their_ancestors_with_any_memory_limit() {
        let defaults = Defaults::default();
        let files = Vec::from_iter((0..500).map(|index| format!("a/b/{index:03}").into_bytes()));
        let mut shuffled = files.clone();
        flushline_random::Random::new(1).shuffle(&mut shuffled);
        for max_memory_bytes in [0, 5000, usize::MAX] {
            let mut paths = Vec::new();
            let mut order = EntryOrder::new(defaults, max_memory_bytes, |entry: Entry| {
                paths.push(entry.path);
                Ok(())
            });
            for path in shuffled.clone() {
                let inode = Box::new(defaults.build_attributes(FileKind::File).into());
                let content = EntryContent::Inode { inode, stripe_count: 1 };
                order.push_entry(Entry { path, content }, None).unwrap();
            }
            order.emit_remaining().unwrap();
            assert_eq!(paths, [vec![b"a".into(), b"a/b".into()], files.clone()].concat());
        }
    }
}
