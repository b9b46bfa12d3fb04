//! The files in a data directory, and its binding to one cluster.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use flushline_client::{
    Client, Credentials, DATA_DIRECTORY_PREFIX, Error, InodeId, Name, generate_client_id,
};
use flushline_protocol::{CURSOR_SHARD, ClusterId};
use rustix::fs::{AtFlags, Mode, OFlags, mkdirat, openat, unlinkat};
use serde::{Deserialize, Serialize};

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
        Ok(Self { path: path.canonicalize()?, objects, name })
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

    fn open_object_with(&self, inode: InodeId, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::RDWR | OFlags::CLOEXEC | OFlags::NOFOLLOW;
        Ok(openat(&self.objects, format_object_path(inode), flags, Mode::RUSR | Mode::WUSR)?.into())
    }

    pub(super) fn open_object(&self, inode: InodeId) -> io::Result<Option<File>> {
        match self.open_object_with(inode, OFlags::empty()) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    /// Opens the object of `inode` if it exists already.
    pub(super) fn create_object(&self, inode: InodeId) -> io::Result<File> {
        match self.open_object_with(inode, OFlags::CREATE) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => return result,
        }
        match mkdirat(&self.objects, format_bucket(inode), Mode::RWXU) {
            Ok(()) | Err(rustix::io::Errno::EXIST) => self.open_object_with(inode, OFlags::CREATE),
            Err(errno) => Err(errno.into()),
        }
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
        match unlinkat(&self.objects, format_object_path(inode), AtFlags::empty()) {
            Err(rustix::io::Errno::NOENT) => Ok(false),
            result => Ok(result.map(|()| true)?),
        }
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
