//! Serves the files of a deployment to a controller on another machine.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use flushline_history::{RunDirectory, Source, StreamCursor, StreamReader};

use super::reject_request;
use crate::message::{FileGroup, HistoryChunk};

const MAX_CHUNK_RECORDS: usize = 32_768;
const MAX_CHUNK_BYTES: u64 = 4 << 20;

fn get_group_directory(directory: &RunDirectory, group: FileGroup) -> PathBuf {
    match group {
        FileGroup::Logs => directory.log_directory(),
        FileGroup::Crashes => directory.crash_directory(),
        FileGroup::Images => directory.image_directory(),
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

pub fn list_files(directory: &RunDirectory, group: FileGroup) -> anyhow::Result<Vec<String>> {
    let path = get_group_directory(directory, group);
    if !path.exists() {
        return Ok(Vec::new());
    }
    path.read_dir()?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

pub fn read_file(
    directory: &RunDirectory,
    group: FileGroup,
    name: &str,
    offset: u64,
) -> anyhow::Result<Bytes> {
    let mut file = File::open(get_file_path(directory, group, name)?)?;
    file.seek(SeekFrom::Start(offset))?;
    let mut bytes = Vec::new();
    file.take(MAX_CHUNK_BYTES).read_to_end(&mut bytes)?;
    Ok(bytes.into())
}

pub fn read_history(
    directory: &RunDirectory,
    cursors: &BTreeMap<Source, StreamCursor>,
) -> anyhow::Result<Vec<HistoryChunk>> {
    if !directory.history_directory().exists() {
        return Ok(Vec::new());
    }
    let read_chunk = |path: PathBuf| {
        let source = StreamReader::open(&path)?.source();
        let cursor = cursors.get(&source).copied().unwrap_or_default();
        let mut reader = StreamReader::open_at(&path, cursor)?;
        let records = std::iter::from_fn(|| reader.read_record().transpose());
        let records = records.take(MAX_CHUNK_RECORDS).collect::<Result<_, _>>()?;
        Ok(HistoryChunk { source, records, cursor: reader.cursor(), watermark: reader.watermark() })
    };
    directory.list_stream_paths()?.into_iter().map(read_chunk).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_names_cannot_leave_their_group() {
        let get_path = |name| get_file_path(&RunDirectory::new("run"), FileGroup::Logs, name).ok();
        assert_eq!(get_path("a.log"), Some("run/logs/a.log".into()));
        for name in ["", ".", "..", "../admin.token", "/a.log", "a/b", "a/"] {
            assert_eq!(get_path(name), None, "{name:?}");
        }
    }
}
