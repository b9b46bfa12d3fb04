//! Creates, extends and deletes the disk files of a machine.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;

use anyhow::Context;
use flushline_control::{DiskDisposal, select_disk_disposal};
use flushline_device::FileDevice;
use flushline_namespace::value::{encode_counters, encode_record};
use flushline_protocol::{
    Attributes, ClusterId, FileKind, FileTime, InodeId, NamespaceRecord, ReplicaId, ShardId,
};
use flushline_store::upgrade::{DiskSummary, inspect_disk, upgrade_disk};
use flushline_store::{BulkLoader, DiskIdentity, StoreConfig, StoreError};
use flushline_transport::ClusterDirectory;
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};

use super::{Machine, MachineContext, ManagedServer, run_in_parallel};
use crate::ClusterState;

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

    /// Frees the disk path of the new member `replica`. A file there predates the member, as after a
    /// restore of an older copy of the cluster. Unless no server has used it, it gets another name.
    pub(super) fn vacate_disk_path(&self, replica: ReplicaId) -> anyhow::Result<()> {
        let path = self.context.directory.disk_path(replica);
        if path.symlink_metadata().is_err() {
            return Ok(());
        }
        match select_disk_disposal(read_identity(&path).is_none_or(|found| found.member.is_some()))
        {
            DiskDisposal::Delete => return Ok(fs::remove_file(path)?),
            DiskDisposal::Adopt => return Ok(()),
            DiskDisposal::Rename => {}
        }
        let mut paths = (1u32..).map(|number| path.with_extension(format!("orphan{number}")));
        let orphan_path = paths.find(|path| !path.exists()).expect("the range has no end");
        tracing::warn!(%replica, path = %orphan_path.display(), "a used disk file was renamed");
        fs::rename(path, orphan_path)?;
        Ok(File::open(self.context.directory.disk_directory())?.sync_all()?)
    }

    /// An interrupted creation leaves disks that no server has used, with another cluster id.
    pub(super) fn delete_disks_of_failed_creation(&self) -> anyhow::Result<()> {
        let cluster = self.context.config.require_cluster_id()?;
        for path in self.list_servers().iter().map(|server| server.disk_path()) {
            if read_identity(&path)
                .is_some_and(|found| found.member.is_none() && found.cluster != cluster)
            {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    /// The shard must have committed the removal of `replica`. A link, a block device and a file
    /// that may be foreign stay.
    pub(super) fn delete_removed_disk(&self, replica: ReplicaId) -> anyhow::Result<()> {
        let (context, path) = (&self.context, self.context.directory.disk_path(replica));
        if path.symlink_metadata().is_ok_and(|file| file.is_file())
            && (context.extension.has_volatile_disks() || context.is_disk_own_or_blank(replica))
        {
            fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))?;
            tracing::info!(%replica, "deleted the disk of a removed member");
        }
        Ok(())
    }

    pub(super) fn check_disk_size(&self, capacity_bytes: u64) -> anyhow::Result<()> {
        let directory = self.context.directory.disk_directory();
        let create_file = || {
            // Exceeding this limit would kill the agent with SIGXFSZ.
            if getrlimit(Resource::Fsize).current.is_some_and(|limit| limit < capacity_bytes) {
                return Err(io::ErrorKind::FileTooLarge.into());
            }
            fs::create_dir_all(&directory)?;
            tempfile::tempfile_in(&directory)?.set_len(capacity_bytes)
        };
        create_file().with_context(|| {
            let address =
                self.context.get_state().machines[self.context.machine_index].agent.address;
            format!(
                "{address} cannot create a file of {} GiB in {}; pass a smaller --capacity-gib",
                capacity_bytes >> 30,
                directory.display()
            )
        })
    }
}

impl MachineContext {
    fn is_disk_own_or_blank(&self, replica: ReplicaId) -> bool {
        let path = self.directory.disk_path(replica);
        match read_identity(&path) {
            Some(found) => self.get_disk_identity(replica).is_ok_and(|own| own.may_use(found)),
            None => {
                File::open(path).is_ok_and(|file| seek(file, SeekFrom::Data(0)) == Err(Errno::NXIO))
            }
        }
    }

    fn get_disk_identity(&self, replica: ReplicaId) -> anyhow::Result<DiskIdentity> {
        let ReplicaId { shard, index } = replica;
        Ok(DiskIdentity { cluster: self.config.require_cluster_id()?, shard, member: Some(index) })
    }
}

/// The identity has a member once a server has used the disk.
fn read_identity(path: &Path) -> Option<DiskIdentity> {
    let mut sector = [0; 512];
    File::open(path).and_then(|mut file| file.read_exact(&mut sector)).ok()?;
    DiskIdentity::from_first_sector(&sector)
}

/// Returns the machine of `state` whose used disks `directory` holds, if there is exactly one.
pub(super) fn identify_disk_owner(
    directory: &ClusterDirectory,
    state: &ClusterState,
) -> Option<usize> {
    let is_used = |replica| {
        read_identity(&directory.disk_path(replica)).is_some_and(|found| found.member.is_some())
    };
    let mut owners = state
        .list_server_machines()
        .filter(|&machine| state.list_hosted_replicas(machine).any(is_used));
    owners.next().filter(|_| owners.next().is_none())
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
        let (config, identity) =
            (&self.context.config, self.context.get_disk_identity(self.replica)?);
        let mut device = self.context.extension.open_stopped_disk(self)?;
        let store = StoreConfig { capacity_bytes: device.capacity_bytes(), ..config.store };
        Ok(upgrade_disk(&mut *device, store, identity)?)
    }

    /// The replica must have no process.
    pub fn create_blank_disk(&self) -> anyhow::Result<()> {
        let capacity_bytes = self.context.get_state().settings.capacity_bytes;
        create_disk_file(&self.disk_path(), capacity_bytes, |_| Ok(()))
    }

    /// Extends a regular file to the cluster's capacity, after a growth or a truncation. A file that
    /// may be foreign stays untouched. The replica must have no process.
    pub(super) fn extend_disk(&self) -> anyhow::Result<()> {
        let (path, capacity_bytes) =
            (self.disk_path(), self.context.get_state().settings.capacity_bytes);
        if path.metadata().is_ok_and(|file| file.is_file() && file.len() < capacity_bytes)
            && self.context.is_disk_own_or_blank(self.replica)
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
