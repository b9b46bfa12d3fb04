//! Serves the files of a deployment to a controller on another machine.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use flushline_agent::reject_request;
use flushline_disk::{CrashSummary, list_crash_chains};
use flushline_history::{Event, RunDirectory, Source, StreamCursor, StreamReader};
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;

use super::replay::replay_chains;
use crate::message::{CompressedChunks, FileGroup, HistoryChunk};

const MAX_CHUNK_RECORDS: usize = 32_768;
const MAX_CHUNK_EVENT_BYTES: usize = 2 << 20;
const MAX_CHUNK_BYTES: u64 = 4 << 20;

fn get_group_directory(directory: &RunDirectory, group: FileGroup) -> PathBuf {
    match group {
        FileGroup::History => directory.history_directory(),
        FileGroup::Logs => directory.log_directory(),
        FileGroup::Crashes => directory.crash_directory(),
        FileGroup::Images => directory.image_directory(),
        FileGroup::Inputs => directory.input_directory(),
    }
}

/// `name` comes from another machine, so it must be a single path component.
pub(crate) fn get_file_path(
    directory: &RunDirectory,
    group: FileGroup,
    name: &str,
) -> anyhow::Result<PathBuf> {
    if Path::new(name).file_name().is_none_or(|file_name| file_name != name) {
        return Err(reject_request(format!("{name:?} is not a file name")));
    }
    Ok(get_group_directory(directory, group).join(name))
}

pub fn list_files(
    directory: &RunDirectory,
    group: FileGroup,
) -> anyhow::Result<Vec<(String, u64)>> {
    let path = get_group_directory(directory, group);
    if !path.exists() {
        return Ok(Vec::new());
    }
    let describe_entry = |entry: std::fs::DirEntry| {
        Ok((
            entry.file_name().to_string_lossy().into_owned(),
            entry.path().metadata()?.blocks() * 512,
        ))
    };
    path.read_dir()?.map(|entry| describe_entry(entry?)).collect()
}

pub fn read_file(
    directory: &RunDirectory,
    group: FileGroup,
    name: &str,
    offset: u64,
) -> anyhow::Result<(u64, Bytes)> {
    let file = File::open(get_file_path(directory, group, name)?)?;
    let start = match seek(&file, SeekFrom::Data(offset)) {
        Err(Errno::NXIO) => return Ok((file.metadata()?.len(), Bytes::new())),
        result => result?,
    };
    let length = (seek(&file, SeekFrom::Hole(start))? - start).min(MAX_CHUNK_BYTES);
    let mut bytes = vec![0; length as usize];
    file.read_exact_at(&mut bytes, start)?;
    Ok((start, bytes.into()))
}

pub fn read_history(
    directory: &RunDirectory,
    cursors: &BTreeMap<Source, StreamCursor>,
) -> anyhow::Result<CompressedChunks> {
    if !directory.history_directory().exists() {
        return Ok(CompressedChunks::compress(&[])?);
    }
    let read_chunk = |source| {
        let cursor = cursors.get(&source).copied().unwrap_or_default();
        let mut reader = StreamReader::open_at(&directory.stream_path(source), cursor)?;
        let (mut records, mut events) = (Vec::new(), Vec::new());
        while records.len() < MAX_CHUNK_RECORDS
            && events.len() < MAX_CHUNK_EVENT_BYTES
            && let Some((time, _, event)) = reader.read_event::<Event>()?
        {
            records.push((time, event.len()));
            events.extend_from_slice(event);
        }
        Ok(HistoryChunk { source, records, events: events.into(), cursor: reader.cursor() })
    };
    let sources = directory.open_streams()?.into_iter().map(|stream| stream.source());
    let chunks = sources.map(read_chunk);
    Ok(CompressedChunks::compress(&chunks.collect::<anyhow::Result<Vec<_>>>()?)?)
}

/// Rebuilds the image of each crash record in `directory`.
pub fn replay_crashes(
    directory: &RunDirectory,
    record_progress: impl Fn() + Sync,
) -> std::io::Result<Vec<Result<CrashSummary, String>>> {
    let directory = directory.crash_directory();
    let chains = if directory.is_dir() { list_crash_chains(&directory)? } else { Vec::new() };
    Ok(replay_chains(&chains, record_progress))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reading_a_sparse_file_skips_its_holes() {
        let guard = tempfile::tempdir().unwrap();
        let directory = RunDirectory::new(guard.path());
        std::fs::create_dir(directory.image_directory()).unwrap();
        let file = File::create(directory.image_directory().join("a")).unwrap();
        file.set_len(1 << 30).unwrap();
        file.write_all_at(b"data", 1 << 29).unwrap();
        let read_from = |offset| read_file(&directory, FileGroup::Images, "a", offset).unwrap();
        let (offset, bytes) = read_from(0);
        assert!(offset == 1 << 29 && bytes.starts_with(b"data"));
        assert_eq!(read_from(offset + bytes.len() as u64), (1 << 30, Bytes::new()));
    }

    #[test]
    fn file_names_cannot_leave_their_group() {
        let get_path = |name| get_file_path(&RunDirectory::new("run"), FileGroup::Logs, name).ok();
        assert_eq!(get_path("a.log"), Some("run/logs/a.log".into()));
        for name in ["", ".", "..", "../admin.token", "/a.log", "a/b", "a/"] {
            assert_eq!(get_path(name), None, "{name:?}");
        }
    }
}
