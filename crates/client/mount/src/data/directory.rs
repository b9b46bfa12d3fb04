//! The files in a data directory, and its binding to one cluster.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use flushline_client::{
    Client, Credentials, DATA_DIRECTORY_PREFIX, Error, FileTime, InodeId, Name, generate_client_id,
};
use flushline_protocol::{CURSOR_SHARD, ClusterId};
use rustix::fs::{
    AtFlags, Mode, OFlags, Timespec, Timestamps, UTIME_OMIT, mkdirat, openat, symlinkat, unlinkat,
    utimensat,
};
use serde::{Deserialize, Serialize};

use super::object::{FilesystemKind, ObjectStatus, read_status};

const IDENTITY_FILE: &str = "identity.toml";
const OBJECT_DIRECTORY: &str = "objects";
const BUCKET_COUNT: u64 = 4096;
/// A client's consecutive ids share a bucket, so that it rarely creates one.
const IDS_PER_BUCKET_RUN: u64 = 256;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Identity {
    id: String,
    /// Clusters of release 0.1 have no id.
    cluster_id: Option<ClusterId>,
}

#[derive(Debug, thiserror::Error)]
pub enum DataDirectoryError {
    #[error("is not a data directory, because it has no {IDENTITY_FILE}")]
    Uninitialized,
    #[error("has an invalid {IDENTITY_FILE}: {0}")]
    InvalidIdentity(#[from] toml::de::Error),
    #[error(
        "belongs to another cluster; if this one was restored from a backup of that, run `flushline data adopt`"
    )]
    ForeignCluster,
    #[error(
        "is not the data directory that the cluster already has; pass that one, or give it up with \
         `flushline changelog unregister {}`",
        .0.as_bytes().escape_ascii()
    )]
    SecondDirectory(Name),
    #[error("was not the data directory of the cluster that this one was restored from")]
    UnrelatedCluster,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("cannot register its changelog consumer: {0}")]
    Service(#[from] Error),
}

/// An open data directory.
#[derive(Debug)]
pub struct DataDirectory {
    path: PathBuf,
    objects: File,
    name: Name,
    pub(super) kind: FilesystemKind,
    /// A read-only node may lack the permission to write.
    access_mode: OFlags,
}

impl Identity {
    fn to_name(&self) -> Result<Name, Error> {
        Ok(Name::new(format!("{DATA_DIRECTORY_PREFIX}{}", self.id))?)
    }
}

async fn list_data_consumers(client: &Client) -> Result<Vec<Name>, Error> {
    let status =
        client.with_caller(Credentials::default()).get_changelog_status(CURSOR_SHARD).await?;
    let names = status.consumers.into_iter().map(|(name, _)| name);
    Ok(names.filter(|name| name.as_bytes().starts_with(DATA_DIRECTORY_PREFIX.as_bytes())).collect())
}

fn read_identity(path: &Path) -> Result<Option<Identity>, DataDirectoryError> {
    match fs::read_to_string(path.join(IDENTITY_FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        text => Ok(Some(toml::from_str(&text?)?)),
    }
}

/// Without `is_replacing`, it keeps an identity that exists.
fn write_identity(path: &Path, identity: &Identity, is_replacing: bool) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(path)?;
    file.write_all(toml::to_string(identity).map_err(io::Error::other)?.as_bytes())?;
    file.as_file().sync_all()?;
    let target = path.join(IDENTITY_FILE);
    match if is_replacing { file.persist(target) } else { file.persist_noclobber(target) } {
        Err(failure) if failure.error.kind() != ErrorKind::AlreadyExists => Err(failure.error),
        _ => File::open(path)?.sync_all(),
    }
}

fn format_bucket(inode: InodeId) -> String {
    format!("{:03x}", inode.0 / IDS_PER_BUCKET_RUN % BUCKET_COUNT)
}

fn format_object_path(inode: InodeId) -> String {
    format!("{}/{}", format_bucket(inode), inode.0)
}

fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

impl DataDirectory {
    /// Like [`Self::open`], but first makes `path` the cluster's data directory if it has none.
    pub async fn open_or_create(
        path: &Path,
        client: &Client,
        cluster_id: Option<ClusterId>,
    ) -> Result<Self, DataDirectoryError> {
        if read_identity(path)?.is_none() {
            match list_data_consumers(client).await?.first() {
                // Another mount may have initialized `path` meanwhile.
                Some(_) if read_identity(path)?.is_some() => {}
                Some(name) => return Err(DataDirectoryError::SecondDirectory(name.clone())),
                None => {
                    DirBuilder::new()
                        .mode(0o700)
                        .recursive(true)
                        .create(path.join(OBJECT_DIRECTORY))?;
                    let id = format!("{:016x}", generate_client_id().0);
                    write_identity(path, &Identity { id, cluster_id }, false)?;
                }
            }
        }
        Self::open(path, client, cluster_id).await
    }

    /// Opens the data directory `path` of the cluster `cluster_id`, and registers its consumer.
    pub async fn open(
        path: &Path,
        client: &Client,
        cluster_id: Option<ClusterId>,
    ) -> Result<Self, DataDirectoryError> {
        let identity = read_identity(path)?.ok_or(DataDirectoryError::Uninitialized)?;
        if identity.cluster_id != cluster_id {
            return Err(DataDirectoryError::ForeignCluster);
        }
        let name = identity.to_name()?;
        let objects = File::open(path.join(OBJECT_DIRECTORY))?;
        // A registration needs every shard. A reader completes an interrupted one.
        match &list_data_consumers(client).await?[..] {
            [] => client.with_caller(Credentials::default()).register_consumer(&name).await?,
            consumers if consumers.contains(&name) => {}
            [other, ..] => return Err(DataDirectoryError::SecondDirectory(other.clone())),
        }
        let kind = FilesystemKind::detect(&objects)?;
        let access_mode = if client.access().is_read_only { OFlags::RDONLY } else { OFlags::RDWR };
        Ok(Self { path: path.canonicalize()?, objects, name, kind, access_mode })
    }

    /// Makes `path` belong to the cluster `cluster_id`, which must have been restored from one that used it.
    pub async fn adopt(
        path: &Path,
        client: &Client,
        cluster_id: Option<ClusterId>,
    ) -> Result<(), DataDirectoryError> {
        let identity = read_identity(path)?.ok_or(DataDirectoryError::Uninitialized)?;
        // A backup keeps the names of the consumers. Any other cluster would have all objects deleted.
        if !list_data_consumers(client).await?.contains(&identity.to_name()?) {
            return Err(DataDirectoryError::UnrelatedCluster);
        }
        Ok(write_identity(path, &Identity { cluster_id, ..identity }, true)?)
    }

    pub(super) fn consumer(&self) -> &Name {
        &self.name
    }

    pub(crate) fn layout(&self) -> Bytes {
        Bytes::copy_from_slice(self.name.as_bytes())
    }

    pub(super) fn path(&self) -> &Path {
        &self.path
    }

    /// Returns the total and the available bytes.
    pub(crate) fn read_usage(&self) -> io::Result<[u64; 2]> {
        let usage = rustix::fs::fstatvfs(&self.objects)?;
        Ok([usage.f_blocks, usage.f_bavail].map(|count| count.saturating_mul(usage.f_frsize)))
    }

    /// Runs `call` with the path of the object of `inode`, and returns `None` if that does not exist.
    fn run_on_object<T>(
        &self,
        inode: InodeId,
        call: impl Fn(&str) -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        let path = format_object_path(inode);
        let value = ignore_not_found(call(&path))?;
        if value.is_some() || self.kind == FilesystemKind::Local {
            return Ok(value);
        }
        // NFS caches a failed lookup until it sees a change of the directory.
        let refresh_bucket = || ignore_not_found(read_status(&self.objects, &format_bucket(inode)));
        if refresh_bucket()?.is_none() {
            read_status(&self.objects, "")?;
            refresh_bucket()?;
        }
        ignore_not_found(call(&path))
    }

    fn open_object_with(&self, path: &str, mut flags: OFlags) -> io::Result<File> {
        flags |= self.access_mode | OFlags::CLOEXEC | OFlags::NOFOLLOW;
        flags.set(OFlags::DIRECT, self.kind == FilesystemKind::Nfs);
        Ok(openat(&self.objects, path, flags, Mode::RUSR | Mode::WUSR)?.into())
    }

    pub(super) fn open_object(&self, inode: InodeId) -> io::Result<Option<File>> {
        self.run_on_object(inode, |path| self.open_object_with(path, OFlags::empty()))
    }

    /// Makes the next call on the object of `inode` ask the server, even if the times of its bucket are too coarse to
    /// show its creation, as they can be with NFS version 3. Only an exclusive creation bypasses a cached failed lookup.
    pub(super) fn discard_failed_lookup(&self, inode: InodeId) -> io::Result<()> {
        let path = format_object_path(inode);
        if self.kind == FilesystemKind::Nfs && symlinkat(".", &self.objects, &path).is_ok() {
            unlinkat(&self.objects, &path, AtFlags::empty())?;
        }
        Ok(())
    }

    pub(super) fn measure_object(&self, inode: InodeId) -> io::Result<Option<ObjectStatus>> {
        self.run_on_object(inode, |path| read_status(&self.objects, path))
    }

    /// Does nothing if `inode` has no object.
    pub(super) fn set_object_mtime(&self, inode: InodeId, mtime: FileTime) -> io::Result<()> {
        const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;
        let times = Timestamps {
            last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT },
            last_modification: Timespec {
                tv_sec: mtime.0.div_euclid(NANOSECONDS_PER_SECOND),
                tv_nsec: mtime.0.rem_euclid(NANOSECONDS_PER_SECOND),
            },
        };
        let flags = AtFlags::SYMLINK_NOFOLLOW;
        self.run_on_object(inode, |path| Ok(utimensat(&self.objects, path, &times, flags)?))?;
        Ok(())
    }

    /// Opens the object of `inode`, and returns whether it had to create that, as a hole of `length` bytes.
    pub(super) fn create_object(&self, inode: InodeId, length: u64) -> io::Result<(File, bool)> {
        let create = || match length {
            0 => self
                .open_object_with(&format_object_path(inode), OFlags::CREATE | OFlags::EXCL)
                .map(Some),
            _ => self.link_hole(inode, length).map(|()| None),
        };
        let mut result = create();
        if result.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound) {
            match mkdirat(&self.objects, format_bucket(inode), Mode::RWXU) {
                Ok(()) | Err(rustix::io::Errno::EXIST) => result = create(),
                Err(errno) => return Err(errno.into()),
            }
        }
        let is_created = match result {
            Ok(Some(file)) => return Ok((file, true)),
            Ok(None) => true,
            Err(error) if error.kind() == ErrorKind::AlreadyExists => false,
            Err(error) => return Err(error),
        };
        Ok((self.open_object(inode)?.ok_or(ErrorKind::NotFound)?, is_created))
    }

    /// The object gets its name only at its full length, because that is the size of the file for other mounts.
    fn link_hole(&self, inode: InodeId, length: u64) -> io::Result<()> {
        let objects = self.path.join(OBJECT_DIRECTORY);
        let file = tempfile::NamedTempFile::new_in(objects.join(format_bucket(inode)))?;
        file.as_file().set_len(length)?;
        file.into_temp_path().persist_noclobber(objects.join(format_object_path(inode)))?;
        Ok(())
    }

    /// Makes all objects and their names durable, as far as this machine has changed them.
    pub(super) fn sync_objects(&self) -> io::Result<()> {
        Ok(rustix::fs::syncfs(&self.objects)?)
    }

    /// Makes the name of the object of `inode` durable.
    pub(super) fn sync_name(&self, inode: InodeId) -> io::Result<()> {
        self.sync_bucket(&format_bucket(inode))?;
        self.objects.sync_all()
    }

    fn sync_bucket(&self, bucket: &str) -> io::Result<()> {
        let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
        File::from(openat(&self.objects, bucket, flags, Mode::empty())?).sync_all()
    }

    /// Returns whether the object existed.
    pub(super) fn remove_object(&self, inode: InodeId) -> io::Result<bool> {
        let remove = |path: &str| Ok(unlinkat(&self.objects, path, AtFlags::empty())?);
        Ok(self.run_on_object(inode, remove)?.is_some())
    }

    /// Removes objects durably, and returns how many existed.
    pub(super) fn remove_objects(&self, inodes: &[InodeId]) -> io::Result<u64> {
        let (mut buckets, mut removed_count) = (BTreeSet::new(), 0);
        for &inode in inodes {
            if self.remove_object(inode)? {
                buckets.insert(format_bucket(inode));
                removed_count += 1;
            }
        }
        buckets.iter().try_for_each(|bucket| self.sync_bucket(bucket))?;
        Ok(removed_count)
    }

    pub(super) fn list_buckets(&self) -> io::Result<Vec<PathBuf>> {
        fs::read_dir(self.path.join(OBJECT_DIRECTORY))?.map(|entry| Ok(entry?.path())).collect()
    }
}

/// Omits names that are no inode ids, such as those that NFS gives to deleted open files.
pub(super) fn list_objects(bucket: &Path) -> io::Result<Vec<InodeId>> {
    let mut inodes = Vec::new();
    for entry in fs::read_dir(bucket)? {
        inodes.extend(entry?.file_name().to_str().and_then(|name| name.parse().ok()).map(InodeId));
    }
    Ok(inodes)
}
