//! The storage of a cold table.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use redb::{BackendError, StorageBackend};

use super::SpillError;

/// A file without a name, so it cannot outlive the process.
#[derive(Debug)]
pub(super) struct TemporaryFile(pub File);

impl TemporaryFile {
    pub fn create(directories: &[PathBuf]) -> Result<Self, SpillError> {
        let file = directories.iter().find_map(|directory| tempfile::tempfile_in(directory).ok());
        file.map(Self).ok_or_else(|| SpillError::Create(directories.to_vec()))
    }
}

impl StorageBackend for TemporaryFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.metadata()?.len())
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.0.read_exact_at(buffer, offset)?)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        Ok(self.0.set_len(length)?)
    }

    /// Nothing reads the file after a crash. `Durability::None` would also skip the flush, but
    /// keeps the number of every written page in memory.
    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        Ok(self.0.write_all_at(data, offset)?)
    }
}
