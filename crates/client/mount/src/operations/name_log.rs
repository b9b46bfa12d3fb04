//! The names that an open directory has returned, so that an offset can stand for one of them.

use std::hash::BuildHasher;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use flushline_client::Name;
use flushline_protocol::MAX_NAME_BYTES;
use rustc_hash::{FxBuildHasher, FxHashMap};
use rustix::process::{Resource, getrlimit};
use tempfile::SpooledTempFile;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A longer log moves to a temporary file.
const MAX_MEMORY_BYTES: usize = 4 << 20;

/// While all logs together use more memory than this, so does one above [`MIN_FILE_BYTES`] that grows.
const MAX_TOTAL_MEMORY_BYTES: usize = 32 << 20;
const MIN_FILE_BYTES: u64 = 32 << 10;
const BYTES_PER_INDEX_ENTRY: usize = 17;

/// What the logs of a mount share.
pub(crate) struct LogBudget {
    file_permits: Arc<Semaphore>,
    memory_bytes: AtomicUsize,
}

impl LogBudget {
    pub fn new(file_permits: Arc<Semaphore>) -> Arc<Self> {
        Arc::new(Self { file_permits, memory_bytes: AtomicUsize::new(0) })
    }
}

/// Returns a permit for each temporary file that the logs of the mount at `mountpoint` may have. They
/// get half of its descriptors, so that no user can take those for `/proc` and for connections.
pub(crate) fn create_file_permits(mountpoint: &Path) -> Arc<Semaphore> {
    // The mount would wait for its own reply.
    if std::env::temp_dir().canonicalize().is_ok_and(|path| path.starts_with(mountpoint)) {
        tracing::warn!(
            "TMPDIR is on the mount, so listings above {MAX_MEMORY_BYTES} bytes will fail"
        );
        return Arc::new(Semaphore::new(0));
    }
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(u32::MAX.into());
    Arc::new(Semaphore::new(limit as usize / 2))
}

/// Each name is stored between `/` and NUL, which no name contains. Its offset is that of the `/`.
pub(crate) struct NameLog {
    file: SpooledTempFile,
    start_offset: u64,
    end_offset: u64,
    /// The offset of each record by its hash, while the log is in memory.
    index: FxHashMap<u64, u64>,
    budget: Arc<LogBudget>,
    /// Its part of that of `budget`.
    memory_bytes: usize,
    file_permit: Option<OwnedSemaphorePermit>,
}

impl NameLog {
    pub fn new(start_offset: u64, budget: Arc<LogBudget>) -> Self {
        Self {
            file: SpooledTempFile::new(MAX_MEMORY_BYTES),
            start_offset,
            end_offset: start_offset,
            index: FxHashMap::default(),
            budget,
            memory_bytes: 0,
            file_permit: None,
        }
    }

    /// Forgets all names if they exceed [`MAX_MEMORY_BYTES`]. Their offsets are not used again.
    pub fn discard_if_large(&mut self) {
        if self.end_offset - self.start_offset > MAX_MEMORY_BYTES as u64 {
            *self = Self::new(self.end_offset, Arc::clone(&self.budget));
        }
    }

    pub fn read_name(&mut self, offset: u64) -> io::Result<Option<Name>> {
        let bytes = self.read_bytes(offset, MAX_NAME_BYTES + 1)?;
        let name = bytes.strip_prefix(b"/").and_then(|rest| rest.split(|byte| *byte == 0).next());
        Ok(name.and_then(|name| Name::new(name).ok()))
    }

    /// Returns offsets for `names`, which follow `previous` in the directory or else
    /// begin it. A name keeps its offset if the log is in memory, or has it after `previous`.
    pub fn insert_names<'a>(
        &mut self,
        previous: Option<(u64, &Name)>,
        names: impl Iterator<Item = &'a Name>,
    ) -> io::Result<Vec<u64>> {
        let records: Vec<_> = names.map(encode_name).collect();
        let mut offset = previous
            .map_or(self.start_offset, |(offset, name)| offset + encode_name(name).len() as u64);
        let logged = self.read_bytes(offset, records.iter().map(Vec::len).sum())?;
        let (mut logged, mut offsets) = (logged.as_slice(), Vec::new());
        for record in &records {
            let Some(rest) = logged.strip_prefix(record.as_slice()) else { break };
            offsets.push(offset);
            (logged, offset) = (rest, offset + record.len() as u64);
        }
        let (mut new_bytes, mut new_offsets) = (Vec::new(), Vec::new());
        for record in &records[offsets.len()..] {
            let hash = FxBuildHasher.hash_one(record);
            match self.index.get(&hash).copied() {
                Some(offset) if self.read_bytes(offset, record.len())? == *record => {
                    offsets.push(offset)
                }
                _ => {
                    let offset = self.end_offset + new_bytes.len() as u64;
                    offsets.push(offset);
                    new_offsets.push((hash, offset));
                    new_bytes.extend(record);
                }
            }
        }
        self.append_bytes(&new_bytes)?;
        self.move_to_file_if_over_budget();
        if self.file.is_rolled() {
            self.index = FxHashMap::default();
            self.set_memory_bytes(0);
        } else {
            self.index.extend(new_offsets);
            let index_bytes = self.index.capacity() * BYTES_PER_INDEX_ENTRY;
            self.set_memory_bytes((self.end_offset - self.start_offset) as usize + index_bytes);
        }
        Ok(offsets)
    }

    fn set_memory_bytes(&mut self, byte_count: usize) {
        self.budget.memory_bytes.fetch_add(byte_count, Ordering::Relaxed);
        let previous_count = std::mem::replace(&mut self.memory_bytes, byte_count);
        self.budget.memory_bytes.fetch_sub(previous_count, Ordering::Relaxed);
    }

    /// Without a file the log stays in memory, so that other listings cannot make this one fail.
    fn move_to_file_if_over_budget(&mut self) {
        if !self.file.is_rolled()
            && self.end_offset - self.start_offset > MIN_FILE_BYTES
            && self.budget.memory_bytes.load(Ordering::Relaxed) > MAX_TOTAL_MEMORY_BYTES
            && let Ok(permit) = Arc::clone(&self.budget.file_permits).try_acquire_owned()
            && self.file.roll().is_ok()
        {
            self.file_permit = Some(permit);
        }
    }

    fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        let length = self.end_offset - self.start_offset;
        if length + bytes.len() as u64 > MAX_MEMORY_BYTES as u64 && self.file_permit.is_none() {
            let permit = Arc::clone(&self.budget.file_permits).try_acquire_owned();
            self.file_permit =
                Some(permit.map_err(|_| io::Error::other("too many large listings are open"))?);
        }
        self.file.seek(SeekFrom::Start(length))?;
        self.file.write_all(bytes)?;
        self.end_offset += bytes.len() as u64;
        Ok(())
    }

    fn read_bytes(&mut self, offset: u64, max_length: usize) -> io::Result<Vec<u8>> {
        if !(self.start_offset..self.end_offset).contains(&offset) {
            return Ok(Vec::new());
        }
        let mut bytes = vec![0; (self.end_offset - offset).min(max_length as u64) as usize];
        self.file.seek(SeekFrom::Start(offset - self.start_offset))?;
        self.file.read_exact(&mut bytes)?;
        Ok(bytes)
    }
}

impl Drop for NameLog {
    fn drop(&mut self) {
        self.set_memory_bytes(0);
    }
}

fn encode_name(name: &Name) -> Vec<u8> {
    [b"/", name.as_bytes(), b"\0"].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offsets_are_stable_in_a_temporary_file_and_are_never_reused() {
        let names: Vec<_> =
            (0..20_000).map(|index| Name::new(format!("{index:0255}")).unwrap()).collect();
        let mut log = NameLog::new(3, LogBudget::new(Arc::new(Semaphore::new(1))));
        let offsets = log.insert_names(None, names.iter()).unwrap();
        for index in [0, 10_000, 19_999] {
            assert_eq!(log.read_name(offsets[index]).unwrap().as_ref(), Some(&names[index]));
            assert_eq!(log.read_name(offsets[index] + 1).unwrap(), None);
        }

        let previous = Some((offsets[0], &names[0]));
        let repeated = log.insert_names(previous, [&names[1], &names[3]].into_iter()).unwrap();
        assert_eq!(repeated[0], offsets[1]);
        assert_eq!(log.read_name(repeated[1]).unwrap().as_ref(), Some(&names[3]));

        log.discard_if_large();
        assert!(log.insert_names(None, names[..1].iter()).unwrap()[0] > repeated[1]);
        assert_eq!(log.read_name(offsets[0]).unwrap(), None);
    }

    #[test]
    fn logs_move_to_files_once_they_exceed_their_common_budget() {
        let names =
            Vec::from_iter((0..8000).map(|index| Name::new(format!("{index:0255}")).unwrap()));
        let budget = LogBudget::new(Arc::new(Semaphore::new(100)));
        let logs = Vec::from_iter((0..40).map(|_| {
            let mut log = NameLog::new(3, Arc::clone(&budget));
            let offsets = log.insert_names(None, names.iter()).unwrap();
            assert_eq!(log.read_name(offsets[7]).unwrap().as_ref(), Some(&names[7]));
            log
        }));
        let memory_count = logs.iter().filter(|log| !log.file.is_rolled()).count();
        assert!((1..=17).contains(&memory_count), "{memory_count} logs of 2 MB are in memory");
        drop(logs);
        assert_eq!(budget.memory_bytes.load(Ordering::Relaxed), 0);
    }

    /// SECURITY-6.
    #[test]
    fn temporary_file_needs_a_permit() {
        let names =
            Vec::from_iter((0..20_000).map(|index| Name::new(format!("{index:0255}")).unwrap()));
        let budget = LogBudget::new(Arc::new(Semaphore::new(1)));
        let [mut first, mut second] = [(); 2].map(|()| NameLog::new(3, Arc::clone(&budget)));
        first.insert_names(None, names.iter()).unwrap();
        second.insert_names(None, names.iter()).unwrap_err();
        drop(first);
        second.insert_names(None, names.iter()).unwrap();
    }
}
