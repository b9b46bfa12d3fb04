//! Creates the disk files of a machine.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

use anyhow::Context;
use flushline_device::FileDevice;
use flushline_namespace::value::{encode_counters, encode_record};
use flushline_protocol::{
    Attributes, ClusterId, FileKind, FileTime, InodeId, NamespaceRecord, ReplicaId, ShardId,
};
use flushline_store::upgrade::{DiskSummary, inspect_disk, upgrade_disk};
use flushline_store::{BulkLoader, DiskIdentity, StoreConfig, StoreError};

use super::{Machine, ManagedServer, run_in_parallel};

/// Every user may create in the root, as a new cluster has no other directory. The times are fixed
/// because the replicas must be equal.
const ROOT_ATTRIBUTES: Attributes = Attributes {
    id: InodeId::ROOT,
    kind: FileKind::Directory,
    mode: 0o777,
    uid: 0,
    gid: 0,
    link_count: 2,
    size: 0,
    device: 0,
    atime: FileTime(0),
    mtime: FileTime(0),
    ctime: FileTime(0),
};

impl Machine {
    pub fn create_missing_disks(&self, is_new_cluster: bool) -> anyhow::Result<()> {
        let servers = self.list_servers().into_iter();
        run_in_parallel(servers.filter(|server| !server.disk_path().exists()), |server| {
            // With the initial namespace, a replica that lost its file would count as having data.
            if !is_new_cluster {
                return server.create_blank_disk();
            }
            self.create_formatted_disk(server.replica)
        })?;
        Ok(())
    }

    pub(super) fn create_formatted_disk(&self, replica: ReplicaId) -> anyhow::Result<()> {
        let (config, path) = (&self.context.config, self.context.directory.disk_path(replica));
        create_disk_file(&path, config.store.capacity_bytes, |file| {
            write_empty_namespace(file, config.store, config.require_cluster_id()?, replica.shard)
        })
    }
}

impl ManagedServer {
    pub(super) fn inspect_disk(&self) -> anyhow::Result<Option<DiskSummary>> {
        if !self.disk_path().exists() {
            return Ok(None);
        }
        let mut device = self.context.extension.open_stopped_disk(self)?;
        match inspect_disk(&mut *device, self.context.config.store) {
            Err(StoreError::Unformatted) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    pub(super) fn upgrade_disk(&self) -> anyhow::Result<()> {
        let (config, identity) = (&self.context.config, self.get_disk_identity()?);
        let mut device = self.context.extension.open_stopped_disk(self)?;
        let store = StoreConfig { capacity_bytes: device.capacity_bytes(), ..config.store };
        Ok(upgrade_disk(&mut *device, store, identity)?)
    }

    /// The replica must have no process.
    pub fn create_blank_disk(&self) -> anyhow::Result<()> {
        let capacity_bytes = self.context.get_state().settings.capacity_bytes;
        create_disk_file(&self.disk_path(), capacity_bytes, |_| Ok(()))
    }

    fn is_disk_own_or_empty(&self) -> bool {
        let mut sector = [0; 512];
        let length = File::open(self.disk_path()).and_then(|mut file| file.read(&mut sector));
        matches!(length, Ok(0))
            || DiskIdentity::from_first_sector(&sector).is_some_and(|found| {
                self.get_disk_identity().is_ok_and(|identity| identity.may_use(found))
            })
    }

    fn get_disk_identity(&self) -> anyhow::Result<DiskIdentity> {
        let (config, ReplicaId { shard, index }) = (&self.context.config, self.replica);
        Ok(DiskIdentity { cluster: config.require_cluster_id()?, shard, member: Some(index) })
    }

    /// Extends a regular file to the cluster's capacity, after a growth or a truncation. A file that
    /// may be foreign stays untouched. The replica must have no process.
    pub(super) fn extend_disk(&self) -> anyhow::Result<()> {
        let (path, capacity_bytes) =
            (self.disk_path(), self.context.get_state().settings.capacity_bytes);
        if path.metadata().is_ok_and(|file| file.is_file() && file.len() < capacity_bytes)
            && self.is_disk_own_or_empty()
        {
            let file = File::options().write(true).open(&path)?;
            let result = file.set_len(capacity_bytes).and_then(|()| file.sync_all());
            // The server is still useful with its old capacity, which `cluster grow-disks` reports.
            if let Err(error) = result {
                tracing::error!(path = %path.display(), %error, "cannot extend the disk");
            }
        }
        Ok(())
    }
}

fn write_empty_namespace(
    file: &mut FileDevice,
    store: StoreConfig,
    cluster: ClusterId,
    shard: ShardId,
) -> anyhow::Result<()> {
    let mut loader = BulkLoader::new(file, store, cluster, shard);
    let inode_count = u64::from(shard == InodeId::ROOT.shard());
    if inode_count > 0 {
        let parent = NamespaceRecord::Parent { directory: InodeId::ROOT, parent: InodeId::ROOT };
        for record in [NamespaceRecord::Inode(ROOT_ATTRIBUTES.into()), parent] {
            let mut value = Vec::new();
            let key = encode_record(&record, &mut value);
            loader.add_record(&key, &value)?;
        }
    }
    for (key, value) in encode_counters(inode_count + 1, inode_count) {
        loader.add_record(&key, &value)?;
    }
    Ok(loader.finish().map(drop)?)
}

/// Replaces `path` atomically and durably, so an interrupted load never looks like a disk.
pub fn create_disk_file(
    path: &Path,
    capacity_bytes: u64,
    write_content: impl FnOnce(&mut FileDevice) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let create_file = || {
        let directory = path.parent().expect("a disk path has a directory");
        fs::create_dir_all(directory)?;
        let temporary_path = path.with_extension("new");
        if temporary_path.exists() {
            fs::remove_file(&temporary_path)?;
        }
        write_content(&mut FileDevice::create(&temporary_path, capacity_bytes)?)?;
        fs::rename(&temporary_path, path)?;
        anyhow::Ok(File::open(directory)?.sync_all()?)
    };
    create_file().with_context(|| format!("cannot create {}", path.display()))
}
