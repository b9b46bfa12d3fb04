//! The directory of a backup. Its manifest is written after all shard files are durable.

use std::fs::{self, DirBuilder, DirEntry, File, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use flushline_backup::Manifest;
use flushline_device::{add_path, sync_with_directory};
use flushline_protocol::ShardId;

use super::BackupError;

const MANIFEST_NAME: &str = "manifest.json";
const TEMPORARY_MANIFEST_NAME: &str = "manifest.incomplete";
/// Several times the manifest of the largest cluster.
const MAX_MANIFEST_BYTES: u64 = 16 << 20;

pub(super) fn reject_path(path: &Path, reason: impl ToString) -> BackupError {
    BackupError::Invalid { path: path.into(), reason: reason.to_string() }
}

fn format_file_name(shard: ShardId) -> String {
    format!("shard-{shard}.records")
}

fn is_from_incomplete_backup(entry: &DirEntry) -> bool {
    let name = entry.file_name().into_string().unwrap_or_default();
    let shard = name.trim_matches(|character: char| !character.is_ascii_digit()).parse();
    name == TEMPORARY_MANIFEST_NAME
        || shard.is_ok_and(|shard| name == format_file_name(ShardId(shard)))
}

/// Removes its files when it is dropped, unless the backup is complete.
pub struct BackupWriter {
    directory: PathBuf,
    _lock: File,
    /// By shard, followed by the manifest while that is written.
    files: Vec<(PathBuf, File)>,
    written_bytes: u64,
}

impl BackupWriter {
    /// `directory` must be missing or empty, or hold only what a killed backup left. A backup has
    /// every name and attribute of the namespace, so only its owner may read it.
    pub fn create(directory: &Path) -> Result<Self, BackupError> {
        let reject = |error| reject_path(directory, error);
        DirBuilder::new().recursive(true).mode(0o700).create(directory).map_err(reject)?;
        let lock = File::open(directory).map_err(reject)?;
        let is_locked = match lock.try_lock() {
            Err(TryLockError::WouldBlock) => {
                return Err(reject_path(directory, "another backup is being written to it"));
            }
            result => result.is_ok(),
        };
        let entries = directory.read_dir().and_then(Iterator::collect);
        let mut entries: Vec<DirEntry> = entries.map_err(reject)?;
        entries.retain(|entry| entry.file_name() != "lost+found");
        // On a filesystem without locks, the writer of such files may still run.
        if !entries.iter().all(|entry| is_locked && is_from_incomplete_backup(entry)) {
            return Err(reject_path(directory, "a backup needs a new or empty directory"));
        }
        entries.iter().try_for_each(|entry| fs::remove_file(entry.path())).map_err(reject)?;
        Ok(Self { directory: directory.into(), _lock: lock, files: Vec::new(), written_bytes: 0 })
    }

    pub(super) fn create_files(&mut self, shard_count: u16) -> io::Result<()> {
        self.remove_files()?;
        (0..shard_count).try_for_each(|shard| {
            self.add_file(self.directory.join(format_file_name(ShardId(shard))))
        })
    }

    /// Returns the size of all files.
    pub(super) fn append_bytes(&mut self, shard: ShardId, bytes: &[u8]) -> io::Result<u64> {
        let (path, file) = &mut self.files[usize::from(shard.0)];
        file.write_all(bytes).map_err(|error| add_path(path, error))?;
        self.written_bytes += bytes.len() as u64;
        Ok(self.written_bytes)
    }

    pub(super) fn commit_manifest(mut self, manifest: Manifest) -> Result<Manifest, BackupError> {
        let path = self.directory.join(MANIFEST_NAME);
        let temporary_path = self.directory.join(TEMPORARY_MANIFEST_NAME);
        self.add_file(temporary_path.clone())?;
        fs::write(&temporary_path, manifest.to_json()).map_err(|error| add_path(&path, error))?;
        for (path, file) in &self.files {
            file.sync_all().map_err(|error| add_path(path, error))?;
        }
        sync_with_directory(&self.directory)?;
        fs::rename(temporary_path, &path).map_err(|error| add_path(&path, error))?;
        self.files.clear();
        sync_with_directory(&path)?;
        Ok(manifest)
    }

    fn add_file(&mut self, path: PathBuf) -> io::Result<()> {
        let result = File::options().write(true).create_new(true).mode(0o600).open(&path);
        let file = result.map_err(|error| add_path(&path, error))?;
        self.files.push((path, file));
        Ok(())
    }

    fn remove_files(&mut self) -> io::Result<()> {
        self.written_bytes = 0;
        let remove_file =
            |path: &Path| fs::remove_file(path).map_err(|error| add_path(path, error));
        self.files.drain(..).try_for_each(|(path, _)| remove_file(&path))
    }
}

impl Drop for BackupWriter {
    fn drop(&mut self) {
        if let Err(error) = self.remove_files() {
            tracing::warn!(%error, "cannot remove an incomplete backup");
        }
    }
}

/// A complete backup, whose shard files are not verified yet.
pub struct Backup {
    directory: PathBuf,
    pub manifest: Manifest,
}

impl Backup {
    pub fn open(directory: &Path) -> Result<Self, BackupError> {
        directory.read_dir().map_err(|error| reject_path(directory, error))?;
        let (path, mut json) = (directory.join(MANIFEST_NAME), Vec::new());
        match File::open(&path)
            .and_then(|file| file.take(MAX_MANIFEST_BYTES).read_to_end(&mut json))
        {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let reason =
                    format!("no {MANIFEST_NAME}, so this is no backup or an incomplete one");
                return Err(reject_path(directory, reason));
            }
            result => result.map_err(|error| reject_path(&path, error))?,
        };
        let manifest = Manifest::from_json(&json).map_err(|error| reject_path(&path, error))?;
        Ok(Self { directory: directory.into(), manifest })
    }

    pub fn get_shard_path(&self, shard: ShardId) -> PathBuf {
        self.directory.join(format_file_name(shard))
    }
}
