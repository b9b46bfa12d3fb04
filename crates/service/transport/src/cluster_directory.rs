//! The files through which a process finds a cluster and authenticates to it.
//!
//! A client needs only `topology.toml`, `client.token` and, with TLS, `tls.crt`.

use std::fmt::Display;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use flushline_protocol::{ClusterMap, ReplicaId};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

use crate::Topology;
use crate::topology::TopologyFile;

const TOPOLOGY_FILE: &str = "topology.toml";
const LOCK_FILE: &str = "topology.lock";

#[derive(Debug, thiserror::Error)]
#[error("{}: {message}", path.display())]
pub struct FileError {
    pub path: PathBuf,
    pub message: String,
}

impl FileError {
    pub fn new(path: &Path, message: impl Display) -> Self {
        Self { path: path.to_owned(), message: message.to_string() }
    }
}

#[derive(Clone, Debug)]
pub struct ClusterDirectory(PathBuf);

impl ClusterDirectory {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn disk_directory(&self) -> PathBuf {
        self.0.join("disks")
    }

    pub fn disk_path(&self, replica: ReplicaId) -> PathBuf {
        self.disk_directory().join(format!("{replica}.disk"))
    }

    pub fn start_record_path(&self, replica: ReplicaId) -> PathBuf {
        self.0.join("starts").join(format!("{replica}.toml"))
    }

    pub fn log_directory(&self) -> PathBuf {
        self.0.join("logs")
    }

    pub fn load_topology(&self) -> Result<Topology, FileError> {
        let path = self.0.join(TOPOLOGY_FILE);
        if !path.exists() {
            return Err(FileError::new(&path, "no such file; `flushline cluster up` creates it"));
        }
        read_toml::<TopologyFile>(&path)?
            .into_topology()
            .map_err(|error| FileError::new(&path, error))
    }

    pub fn store_topology(&self, topology: &Topology) -> Result<(), FileError> {
        write_toml(&self.0.join(TOPOLOGY_FILE), &TopologyFile::new(topology))
    }

    /// Merges `map` into the stored topology. Several processes may do so at once.
    pub fn update_topology(&self, map: &ClusterMap) -> Result<(), FileError> {
        self.merge_topology(map, Ownership::default())
    }

    /// Like [`Self::update_topology`], but fails instead of taking the file from a user other than root.
    pub fn cache_topology(&self, map: &ClusterMap) -> Result<(), FileError> {
        self.merge_topology(map, Ownership { must_keep_user: true, ..Ownership::default() })
    }

    fn merge_topology(&self, map: &ClusterMap, ownership: Ownership) -> Result<(), FileError> {
        if !self.load_topology()?.map.merge(map) {
            return Ok(());
        }
        let _lock = self.acquire_lock(LOCK_FILE)?;
        let mut topology = self.load_topology()?;
        if !topology.map.merge(map) {
            return Ok(());
        }
        let path = self.0.join(TOPOLOGY_FILE);
        write_text(&path, &encode_toml(&path, &TopologyFile::new(&topology))?, ownership)
    }

    /// Like [`write_toml`], but if root creates the file `name`, it belongs to the owner of `topology.toml`.
    pub fn store_file(&self, name: &str, value: &impl Serialize) -> Result<(), FileError> {
        let (path, topology) = (self.0.join(name), self.0.join(TOPOLOGY_FILE).metadata());
        let ownership =
            Ownership { new_owner_id: topology.ok().map(|it| it.uid()), ..Ownership::default() };
        write_text(&path, &encode_toml(&path, value)?, ownership)
    }

    /// Locks the file `name`, which belongs to the owner of `topology.toml` or of the directory. Any reader
    /// of a file can lock it, so only those who may write this one can open it.
    pub fn acquire_lock(&self, name: &str) -> Result<File, FileError> {
        let path = self.0.join(name);
        let lock_file = || {
            if !path.exists() {
                let file = NamedTempFile::new_in(&self.0)?;
                if let Ok(topology) = self.0.join(TOPOLOGY_FILE).metadata() {
                    let directory_owner_id = self.0.metadata()?.uid();
                    // Root can open any file, so the directory's owner gets this one instead.
                    let owner_id = Some(topology.uid()).filter(|&id| id != 0);
                    // This fails for another user than root, whose file would exclude the owner.
                    if let Err(error) = fchown(&file, owner_id.or(Some(directory_owner_id)), None)
                        && (owner_id.is_some()
                            || file.as_file().metadata()?.uid() != directory_owner_id)
                    {
                        return Err(error);
                    }
                }
                // Another process may have created it meanwhile.
                let _ = file.persist_noclobber(&path);
            }
            let file = File::options().write(true).open(&path)?;
            // Earlier releases created a lock file with mode 0644. Only its owner can correct that.
            let mode = file.metadata()?.mode();
            let excess_bits = mode & 0o044 & !((mode & 0o022) << 1);
            if excess_bits != 0 {
                let _ = file.set_permissions(fs::Permissions::from_mode(mode & !excess_bits));
            }
            file.lock().map(|()| file)
        };
        lock_file().map_err(|error| FileError::new(&path, error))
    }
}

/// Accepts a byte-order mark. An error names the file, line and key.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    // The parser keeps the line endings of a multi-line string, and a shell command breaks on `\r`.
    toml::from_str(&read_text(path)?.replace("\r\n", "\n"))
        .map_err(|error| FileError::new(path, error))
}

/// Replaces `path` atomically and durably, and keeps its mode and owner. A new file has mode 0600.
pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<(), FileError> {
    write_text(path, &encode_toml(path, value)?, Ownership::default())
}

pub(crate) fn encode_toml(path: &Path, value: &impl Serialize) -> Result<String, FileError> {
    toml::to_string_pretty(value).map_err(|error| FileError::new(path, error))
}

pub(crate) fn read_text(path: &Path) -> Result<String, FileError> {
    let text = fs::read_to_string(path).map_err(|error| FileError::new(path, error))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Ownership {
    /// The owner of the file, if it is new and root writes it.
    pub new_owner_id: Option<u32>,
    /// Whether any user who can replace the file may become its owner, if it cannot keep the present one.
    pub may_change: bool,
    /// Whether even the directory's owner may take the file only from root.
    pub must_keep_user: bool,
}

pub(crate) fn write_text(path: &Path, text: &str, ownership: Ownership) -> Result<(), FileError> {
    let replace_file = || {
        let path = std::path::absolute(path)?;
        let directory = path.parent().expect("an absolute file path has a parent");
        fs::create_dir_all(directory)?;
        let mut file = NamedTempFile::new_in(directory)?;
        if let Ok(previous) = path.metadata() {
            // Only root may give a file to another user, or to a group that it is not in.
            let owner_error = fchown(&file, Some(previous.uid()), None).err();
            let group_error = fchown(&file, None, Some(previous.gid())).err();
            if (owner_error.is_some() || group_error.is_some())
                && overwrite_sector(&path, text.as_bytes()).unwrap_or(false)
            {
                return Ok(());
            }
            if let Some(error) = owner_error {
                // A user who only shares the directory must not take a file from its owner.
                if !ownership.may_change
                    && directory.metadata()?.uid() != file.as_file().metadata()?.uid()
                    || ownership.must_keep_user && previous.uid() != 0
                {
                    return Err(error);
                }
                tracing::warn!(path = %path.display(), %error, "the file loses its owner");
            }
            let mut mode = previous.mode();
            if let Some(error) = group_error {
                tracing::warn!(path = %path.display(), %error, "the file loses its group");
                // The new group gets no more than everybody has.
                mode &= !0o070 | (mode & 0o007) << 3;
            }
            file.as_file().set_permissions(fs::Permissions::from_mode(mode))?;
        } else {
            // Any other user keeps the file.
            let _ = fchown(&file, ownership.new_owner_id, None);
        }
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        fs::File::open(directory)?.sync_all()
    };
    let result = replace_file().or_else(|error| match error.kind() {
        std::io::ErrorKind::StorageFull | std::io::ErrorKind::QuotaExceeded
            if overwrite_sector(path, text.as_bytes()).unwrap_or(false) =>
        {
            Ok(())
        }
        _ => Err(error),
    });
    result.map_err(|error| FileError::new(path, error))
}

/// Writes `data` in place if that changes at most one sector, which is atomic and needs no space. A
/// restart changes only a port number, so it works on a full filesystem. Returns whether it wrote.
fn overwrite_sector(path: &Path, data: &[u8]) -> std::io::Result<bool> {
    let previous = fs::read(path)?;
    let changed = previous.chunks(512).zip(data.chunks(512)).filter(|(old, new)| old != new);
    if previous.len() != data.len() || changed.count() > 1 {
        return Ok(false);
    }
    let mut file = fs::File::options().write(true).open(path)?;
    file.write_all(data)?;
    file.sync_all().map(|()| true)
}
