//! Copies what other machines record into the controller's run directory.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use anyhow::Context;
use flushline_agent::AgentError;
use flushline_history::{Source, StreamCursor, StreamWriter};
use rayon::prelude::*;

use super::Testbed;
use crate::machine::get_file_path;
use crate::message::{FileGroup, HistoryChunk, ListFiles, ReadFile, ReadHistory, StartAudits};

/// The base images of a larger namespace, above about 1 GB, stay on the agents.
const MAX_DOWNLOADED_NAMESPACE_FILES: u64 = 20_000_000;

/// If all agents of a large run sent at once, some would wait past the timeout for a heartbeat.
const MAX_CONCURRENT_DOWNLOADS: usize = 64;

/// The streams of one agent.
pub type Mirrors = BTreeMap<Source, Mirror>;

/// The local copy of a stream.
pub struct Mirror {
    cursor: StreamCursor,
    writer: StreamWriter,
}

impl Testbed {
    /// Makes the agents audit their replicas. [`Self::download_history`] then copies the audit
    /// streams, and the server and disk streams follow when the cluster stops.
    pub fn start_audits(&self, config: flushline_checker::Config) -> Result<(), AgentError> {
        self.call_all(StartAudits { config }).map(drop)
    }

    /// Appends new records of the agents' streams to local copies, on the controller's clock, and
    /// returns their number. Call it repeatedly during a run. On one machine it does nothing.
    pub fn download_history(&self) -> Result<usize, AgentError> {
        if self.has_private_agent() {
            return Ok(0);
        }
        self.download_records(false).map_err(AgentError::from_failure)
    }

    pub(super) fn download_run_files(&self) -> Result<(), AgentError> {
        if self.has_private_agent() {
            return Ok(());
        }
        let download = || {
            while self.download_records(true)? > 0 {}
            for (_, mirror) in self.mirrors.lock().drain(..).flatten() {
                mirror.writer.finish()?;
            }
            let file_count = self.config.namespace.as_ref().map_or(0, |namespace| namespace.files);
            let has_small_images = file_count <= MAX_DOWNLOADED_NAMESPACE_FILES;
            let images = has_small_images.then_some(FileGroup::Images);
            for group in
                [FileGroup::Logs, FileGroup::Crashes, FileGroup::Inputs].into_iter().chain(images)
            {
                let listings = self.call_all(ListFiles { group })?;
                // The agents of a shard have identical base images, so any one copy will do.
                let agent_by_name: BTreeMap<_, _> = listings
                    .iter()
                    .enumerate()
                    .flat_map(|(agent, names)| names.iter().map(move |name| (name, agent)))
                    .collect();
                agent_by_name
                    .into_par_iter()
                    .try_for_each(|(name, agent)| self.download_file(agent, group, name))?;
            }
            anyhow::Ok(())
        };
        download().map_err(AgentError::from_failure)
    }

    fn download_records(&self, is_final: bool) -> anyhow::Result<usize> {
        let is_selected = |agent| is_final || !self.may_restart(agent);
        let mut mirrors = self.mirrors.lock();
        mirrors.resize_with(self.agents().len(), Mirrors::new);
        let selected = mirrors.iter_mut().enumerate().filter(|&(agent, _)| is_selected(agent));
        let mut calls = selected.map(|(agent, mirrors)| {
            let cursors = mirrors.iter().map(|(&source, mirror)| (source, mirror.cursor)).collect();
            let request = ReadHistory { cursors, is_final };
            (agent, self.start_call(agent, request), mirrors)
        });
        let mut pending: VecDeque<_> = calls.by_ref().take(MAX_CONCURRENT_DOWNLOADS).collect();
        let mut replies = Vec::new();
        while let Some((agent, reply, mirrors)) = pending.pop_front() {
            replies.push((agent, reply.wait()?, mirrors));
            pending.extend(calls.next());
        }
        // The conversion is final only for times before the latest exchange.
        self.measure_clocks(&is_selected)?;
        replies
            .into_par_iter()
            .map(|(agent, chunks, mirrors)| {
                self.append_chunks(agent, chunks.decompress()?, mirrors)
            })
            .sum()
    }

    fn append_chunks(
        &self,
        agent: usize,
        chunks: Vec<HistoryChunk>,
        mirrors: &mut Mirrors,
    ) -> anyhow::Result<usize> {
        let clock = self.get_clock(agent);
        let mut record_count = 0;
        for HistoryChunk { source, records, events, cursor, watermark } in chunks {
            let mirror = match mirrors.entry(source) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(Mirror {
                    cursor,
                    writer: StreamWriter::open(&self.directory, source)?,
                }),
            };
            let mut events = &events[..];
            for &(time, length) in &records {
                let event = events.split_off(..length).context("a history chunk is truncated")?;
                let copy_event = |block: &mut Vec<u8>| block.extend_from_slice(event);
                mirror.writer.append_encoded(clock.to_local_time(time), copy_event)?;
            }
            mirror.writer.advance_watermark(clock.to_local_time(watermark));
            mirror.cursor = cursor;
            record_count += records.len();
        }
        Ok(record_count)
    }

    fn download_file(&self, agent: usize, group: FileGroup, name: &str) -> anyhow::Result<()> {
        let path = get_file_path(&self.directory, group, name)?;
        fs::create_dir_all(path.parent().expect("a group has a directory"))?;
        let file = File::create(path)?;
        let mut offset = 0;
        loop {
            let request = ReadFile { group, name: name.to_owned(), offset };
            let (start, bytes) = self.call_agent(agent, request)?;
            if bytes.is_empty() {
                return Ok(file.set_len(start)?);
            }
            file.write_all_at(&bytes, start)?;
            offset = start + bytes.len() as u64;
        }
    }
}
