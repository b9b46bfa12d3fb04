//! The layout of a run directory. A cluster that is started by hand uses the same one.

use std::io;
use std::path::{Path, PathBuf};

use flushline_protocol::{ReplicaId, ShardId};

use crate::Source;

const STREAM_EXTENSION: &str = "stream";

/// The root is also the cluster directory, which holds the topology and the tokens.
#[derive(Clone, Debug)]
pub struct RunDirectory(PathBuf);

impl RunDirectory {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// The campaign as it ran, with its seed and overrides applied.
    pub fn campaign_path(&self) -> PathBuf {
        self.0.join("campaign.toml")
    }

    pub fn report_path(&self) -> PathBuf {
        self.0.join("report.json")
    }

    /// The locks and waiters of a run that stopped making progress.
    pub fn status_dump_path(&self) -> PathBuf {
        self.0.join("status.json")
    }

    pub fn crash_directory(&self) -> PathBuf {
        self.0.join("crashes")
    }

    pub fn image_directory(&self) -> PathBuf {
        self.0.join("images")
    }

    /// The immutable initial content of the disks of `shard`.
    pub fn base_image_path(&self, shard: ShardId) -> PathBuf {
        self.image_directory().join(format!("s{shard}.base"))
    }

    /// A real disk, or the content of a simulated one while its cluster is down.
    pub fn disk_path(&self, replica: ReplicaId) -> PathBuf {
        self.0.join(format!("disks/{replica}.disk"))
    }

    pub fn log_directory(&self) -> PathBuf {
        self.0.join("logs")
    }

    /// The standard error of the processes that record `source`.
    pub fn log_path(&self, source: Source) -> PathBuf {
        self.log_directory().join(source.to_string()).with_extension("log")
    }

    pub fn history_directory(&self) -> PathBuf {
        self.0.join("history")
    }

    pub fn stream_path(&self, source: Source) -> PathBuf {
        self.history_directory().join(source.to_string()).with_extension(STREAM_EXTENSION)
    }

    pub fn list_stream_paths(&self) -> io::Result<Vec<PathBuf>> {
        Self::list_streams_in(&self.history_directory())
    }

    pub fn input_directory(&self) -> PathBuf {
        self.0.join("inputs")
    }

    /// The inputs of the processes of `replica`, if the run records them.
    pub fn input_path(&self, replica: ReplicaId) -> PathBuf {
        self.input_directory().join(replica.to_string()).with_extension(STREAM_EXTENSION)
    }

    pub fn list_input_paths(&self) -> io::Result<Vec<PathBuf>> {
        Self::list_streams_in(&self.input_directory())
    }

    fn list_streams_in(directory: &Path) -> io::Result<Vec<PathBuf>> {
        let entries = directory.read_dir()?;
        let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
        paths.retain(|path| path.extension().is_some_and(|actual| actual == STREAM_EXTENSION));
        paths.sort();
        Ok(paths)
    }
}
