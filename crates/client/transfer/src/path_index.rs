//! Maps keys, such as those of inodes, to paths in bounded memory. The older entries are in a B-tree in a temporary file.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use itertools::Itertools;
use redb::{Database, ReadableTable, StorageBackend, TableDefinition, WriteTransaction};
use rustc_hash::FxHashMap;

pub(crate) const MAX_INDEX_MEMORY_BYTES: usize = 128 << 20;
/// The slot of the hash table, its spare capacity, and the header of the path's allocation.
const ENTRY_OVERHEAD_BYTES: usize = 96;
const PAGE_CACHE_BYTES: usize = 32 << 20;
const PATHS: TableDefinition<IndexKey, &[u8]> = TableDefinition::new("paths");

/// Such as the device, the inode number and the birth time in nanoseconds.
pub(crate) type IndexKey = (u64, u64, i64);

pub(crate) struct PathIndex {
    max_memory_bytes: usize,
    recent_paths: FxHashMap<IndexKey, Box<[u8]>>,
    recent_bytes: usize,
    /// The transaction is never committed, because nothing reopens the file.
    spilled: Option<(WriteTransaction, Database)>,
}

impl PathIndex {
    pub fn new(max_memory_bytes: usize) -> Self {
        Self {
            max_memory_bytes,
            recent_paths: FxHashMap::default(),
            recent_bytes: 0,
            spilled: None,
        }
    }

    pub fn insert_path(&mut self, key: IndexKey, path: &[u8]) -> io::Result<()> {
        self.recent_bytes += ENTRY_OVERHEAD_BYTES + path.len();
        self.recent_paths.insert(key, path.into());
        if self.recent_bytes > self.max_memory_bytes {
            self.spill_recent_paths().map_err(describe_index_error)?;
        }
        Ok(())
    }

    /// Returns the path that was last inserted with `key`.
    pub fn find_path(&self, key: IndexKey) -> io::Result<Option<Vec<u8>>> {
        match self.recent_paths.get(&key) {
            Some(path) => Ok(Some(path.to_vec())),
            None => self.find_spilled_path(key).map_err(describe_index_error),
        }
    }

    fn find_spilled_path(&self, key: IndexKey) -> Result<Option<Vec<u8>>, redb::Error> {
        let Some((transaction, _)) = &self.spilled else { return Ok(None) };
        Ok(transaction.open_table(PATHS)?.get(key)?.map(|path| path.value().to_vec()))
    }

    fn spill_recent_paths(&mut self) -> Result<(), redb::Error> {
        let (transaction, _) = match &mut self.spilled {
            Some(spilled) => spilled,
            spilled => {
                let database = Database::builder()
                    .set_cache_size(PAGE_CACHE_BYTES)
                    .create_with_backend(UnsyncedFile(tempfile::tempfile()?))?;
                spilled.insert((database.begin_write()?, database))
            }
        };
        let mut table = transaction.open_table(PATHS)?;
        for (key, path) in self.recent_paths.drain().sorted_unstable_by_key(|(key, _)| *key) {
            table.insert(key, &*path)?;
        }
        self.recent_bytes = 0;
        Ok(())
    }
}

fn describe_index_error(error: redb::Error) -> io::Error {
    let directory = std::env::temp_dir();
    io::Error::other(format!(
        "cannot keep the index of paths in {} (TMPDIR): {error}",
        directory.display()
    ))
}

/// Omits the flushes, which an unlinked file does not need.
#[derive(Debug)]
struct UnsyncedFile(File);

impl StorageBackend for UnsyncedFile {
    fn len(&self) -> Result<u64, redb::BackendError> {
        Ok(self.0.metadata()?.len())
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), redb::BackendError> {
        Ok(self.0.read_exact_at(buffer, offset)?)
    }

    fn set_len(&self, length: u64) -> Result<(), redb::BackendError> {
        Ok(self.0.set_len(length)?)
    }

    fn sync_data(&self) -> Result<(), redb::BackendError> {
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), redb::BackendError> {
        Ok(self.0.write_all_at(data, offset)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// WRONG-56.
    #[test]
    fn latest_path_is_found_with_any_memory_limit() {
        let build_path = |number: u64, length| format!("{number:0length$}").into_bytes();
        for max_memory_bytes in [0, 5000, usize::MAX] {
            let mut index = PathIndex::new(max_memory_bytes);
            for length in [1, 9000] {
                for number in 0..200 {
                    index.insert_path((1, number, -1), &build_path(number, length)).unwrap();
                }
                for number in 0..200 {
                    let path = index.find_path((1, number, -1)).unwrap();
                    assert_eq!(path, Some(build_path(number, length)));
                    assert_eq!(index.find_path((1, number, 0)).unwrap(), None);
                }
            }
            assert_eq!(index.spilled.is_some(), max_memory_bytes != usize::MAX);
        }
    }
}
