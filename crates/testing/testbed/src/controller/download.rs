//! Copies what other machines have recorded into the controller's run directory.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs;
use std::os::unix::fs::FileExt;

use anyhow::Context;
use flushline_agent::run_in_parallel;
use flushline_history::{RunDirectory, StreamWriter};
use parking_lot::Mutex;

use super::Testbed;
use crate::machine::get_file_path;
use crate::message::{FileGroup, HistoryChunk, ListFiles, ReadFile, ReadHistory};

/// If all agents of a large run sent at once, some would wait past the timeout for a heartbeat.
const MAX_CONCURRENT_DOWNLOADS: usize = 32;

/// The agent that has each file, and the bytes that the file occupies.
pub(super) type Listing = BTreeMap<String, (usize, u64)>;

/// Handles every item, even if some fail, and returns one of the errors.
fn download_each<T>(
    items: impl Iterator<Item = T> + Send,
    download_item: impl Fn(T) -> anyhow::Result<()> + Sync,
) -> anyhow::Result<()> {
    let items = Mutex::new(items);
    let download_items = |_| {
        let results =
            Vec::from_iter(std::iter::from_fn(|| items.lock().next()).map(&download_item));
        results.into_iter().collect::<anyhow::Result<()>>()
    };
    run_in_parallel(0..MAX_CONCURRENT_DOWNLOADS, download_items).map(drop)
}

impl Testbed {
    /// Omits the agents that do not answer. Those of a shard have identical base images.
    pub(super) fn list_files(&self, group: FileGroup) -> Listing {
        let listings = self.call_each(ListFiles { group }).into_iter().enumerate();
        let files = listings.flat_map(|(agent, files)| {
            files.into_iter().flatten().map(move |(name, byte_count)| (name, (agent, byte_count)))
        });
        files.collect()
    }

    /// Copies the streams of `agents`, on the controller's clock. Unless `keeps_partial_copy`, either
    /// all of them appear in the run directory or none.
    pub(super) fn download_history(
        &self,
        agents: impl Iterator<Item = usize> + Send,
        keeps_partial_copy: bool,
    ) -> anyhow::Result<()> {
        let guard = tempfile::tempdir_in(self.directory.path())?;
        let staging = RunDirectory::new(guard.path());
        fs::create_dir(staging.history_directory())?;
        let result = download_each(agents, |agent| self.download_streams(agent, &staging));
        if result.is_ok() || keeps_partial_copy {
            for entry in staging.history_directory().read_dir()? {
                let entry = entry?;
                fs::rename(
                    entry.path(),
                    self.directory.history_directory().join(entry.file_name()),
                )?;
            }
        }
        result
    }

    fn download_streams(&self, agent: usize, directory: &RunDirectory) -> anyhow::Result<()> {
        let (clock, mut cursors, mut writers) =
            (self.get_clock(agent), BTreeMap::new(), BTreeMap::new());
        let mut has_records = true;
        while std::mem::take(&mut has_records) {
            let chunks = self.call_agent(agent, ReadHistory { cursors: cursors.clone() })?;
            for HistoryChunk { source, records, events, cursor } in chunks.decompress()? {
                let writer = match writers.entry(source) {
                    Entry::Occupied(entry) => entry.into_mut(),
                    Entry::Vacant(entry) => entry.insert(StreamWriter::open(directory, source)?),
                };
                let mut events = &events[..];
                for (time, length) in records {
                    let event =
                        events.split_off(..length).context("a history chunk is truncated")?;
                    writer
                        .append_encoded(clock.to_local_time(time), |block| block.extend(event))?;
                    has_records = true;
                }
                cursors.insert(source, cursor);
            }
        }
        Ok(writers.into_values().try_for_each(StreamWriter::finish)?)
    }

    /// Skips the files that the run directory has.
    pub(super) fn download_files(&self, group: FileGroup, files: Listing) -> anyhow::Result<()> {
        download_each(files.into_iter(), |(name, (agent, _))| {
            let path = get_file_path(&self.directory, group, &name)?;
            if path.exists() {
                return Ok(());
            }
            fs::create_dir_all(path.parent().expect("a group has a directory"))?;
            let file = tempfile::Builder::new()
                .make_in(self.directory.path(), |path| fs::File::create_new(path))?;
            let mut offset = 0;
            loop {
                let request = ReadFile { group, name: name.clone(), offset };
                let (start, bytes) = self.call_agent(agent, request)?;
                if bytes.is_empty() {
                    file.as_file().set_len(start)?;
                    return Ok(file.persist(path).map(drop)?);
                }
                file.as_file().write_all_at(&bytes, start)?;
                offset = start + bytes.len() as u64;
            }
        })
    }
}
