//! Creates, extends and deletes the disk files of a machine.
//!
//! A creation never replaces a directory entry. A link whose target is missing may be the only trace
//! of a disk on a volume that is not mounted.

mod transfer;

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use bytes::Bytes;
use flushline_control::{DiskDisposal, select_disk_disposal};
use flushline_device::{BlockDevice, FileDevice, IoCommand};
use flushline_namespace::value::{encode_counters, encode_initial_skip, encode_record};
use flushline_protocol::{
    Attributes, FileKind, FileTime, InodeId, LogPosition, NamespaceRecord, ReplicaId, ShardId,
};
use flushline_server::{WITNESS_DISK_BYTES, WitnessRecord};
use flushline_store::upgrade::{DiskSummary, inspect_disk, upgrade_disk};
use flushline_store::{BulkLoader, DiskIdentity, StoreConfig, StoreError};
use flushline_transport::ClusterDirectory;
use rustix::fs::{CWD, RenameFlags, SeekFrom, renameat_with, seek};
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};

use super::{Machine, MachineContext, ManagedServer, run_in_parallel};
use crate::{ClusterState, DeploymentConfig};

/// The store takes a disk for blank if its log and this many further bytes are zero.
const ERASED_MARGIN_BYTES: u64 = 16 << 20;
const ERASURE_CHUNK_BYTES: u64 = 1 << 20;
/// As in Linux.
const MAX_LINK_DEPTH: usize = 40;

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
        self.context.prepare_disk_directory()?;
        let servers = self.list_servers().into_iter();
        run_in_parallel(servers.filter(|server| server.lacks_disk()), |server| {
            // With the initial namespace, a replica that lost its file would count as having data.
            if !is_new_cluster || server.is_witness() {
                return server.create_missing_disk();
            }
            self.create_formatted_disk(server.replica)
        })?;
        Ok(())
    }

    pub(super) fn create_formatted_disk(&self, replica: ReplicaId) -> anyhow::Result<()> {
        let (config, path) = (&self.context.config, self.context.directory.disk_path(replica));
        create_disk_file(&path, config.store.capacity_bytes, |file| {
            write_empty_namespace(file, config, replica.shard)
        })
    }

    /// Frees the disk path of the new member `replica`. A file there predates the member, as after a
    /// restore of an older copy of the cluster. Unless no server has used it, it gets another name.
    pub(super) fn clear_disk_path(&self, replica: ReplicaId) -> anyhow::Result<()> {
        let path = self.context.directory.disk_path(replica);
        if is_absent(&path) {
            return Ok(());
        }
        let cluster = self.context.config.require_cluster_id()?;
        let is_unused = read_identity(&path)
            .is_some_and(|found| found.member.is_none() && found.cluster == cluster);
        match select_disk_disposal(!is_unused) {
            DiskDisposal::Delete => Ok(fs::remove_file(path)?),
            DiskDisposal::Adopt => Ok(()),
            DiskDisposal::Rename => rename_to_orphan(&path),
        }
    }

    /// An interrupted creation or restore leaves disks that no server has used, with another
    /// cluster id.
    pub(super) fn delete_disk_of_failed_creation(&self, path: &Path) -> anyhow::Result<()> {
        let cluster = self.context.config.require_cluster_id()?;
        if path.symlink_metadata().is_ok_and(|file| file.is_file())
            && read_identity(path)
                .is_some_and(|found| found.member.is_none() && found.cluster != cluster)
        {
            fs::remove_file(path)?;
        }
        Ok(())
    }

    /// The shard must have confirmed the removal of `replica`.
    pub(super) fn delete_removed_disk(&self, replica: ReplicaId) -> anyhow::Result<()> {
        if self.context.delete_disk(replica)? {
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
    /// Returns `None` for a blank disk or a damaged record.
    pub(super) fn read_witness_record(
        &self,
        witness: ReplicaId,
    ) -> anyhow::Result<Option<WitnessRecord>> {
        let mut disk = [0; WITNESS_DISK_BYTES as usize];
        File::open(self.directory.disk_path(witness))?.read_exact(&mut disk)?;
        WitnessRecord::decode(&disk, self.get_disk_identity(witness)?)
            .map_err(|it| anyhow::anyhow!("{it}"))
    }

    /// Returns `None` for a blank disk. Fails for a missing one, whose volume may not be mounted.
    pub(super) fn read_log_end(&self, member: ReplicaId) -> anyhow::Result<Option<LogPosition>> {
        let (path, own) = (self.directory.disk_path(member), self.get_disk_identity(member)?);
        if self.get_state().topology.is_witness(member) {
            return Ok(self.read_witness_record(member)?.map(|record| record.position));
        }
        let mut device = FileDevice::open_read_only(&path)?;
        let store = StoreConfig { capacity_bytes: device.capacity_bytes(), ..self.config.store };
        let summary = match inspect_disk(&mut device, store) {
            Err(StoreError::Unformatted) => return Ok(None),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let is_own = read_identity(&path).is_some_and(|found| own.may_use(found));
        anyhow::ensure!(is_own, "{} does not belong to {member}", path.display());
        Ok(Some(summary.last))
    }

    /// Returns whether the disk was deletable.
    fn delete_disk(&self, replica: ReplicaId) -> anyhow::Result<bool> {
        let (path, is_deletable) =
            (self.directory.disk_path(replica), self.is_disk_deletable(replica));
        if is_deletable {
            fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))?;
        }
        Ok(is_deletable)
    }

    /// A link, a block device and a file that may be foreign are never deleted.
    pub(super) fn is_disk_deletable(&self, replica: ReplicaId) -> bool {
        self.directory.disk_path(replica).symlink_metadata().is_ok_and(|file| file.is_file())
            && (self.extension.has_volatile_disks() || self.is_disk_own_or_blank(replica))
    }

    fn is_disk_own_or_blank(&self, replica: ReplicaId) -> bool {
        let path = self.directory.disk_path(replica);
        if self.get_state().topology.is_witness(replica) {
            // No store fits in such a file.
            return path.metadata().is_ok_and(|file| file.len() <= WITNESS_DISK_BYTES);
        }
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

/// False for a dangling link, and after any error other than the absence of the entry.
pub(super) fn is_absent(path: &Path) -> bool {
    path.symlink_metadata().is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
}

fn rename_to_orphan(path: &Path) -> anyhow::Result<()> {
    let mut paths = (1u32..).map(|number| path.with_extension(format!("orphan{number}")));
    let orphan_path = paths.find(|path| path.symlink_metadata().is_err());
    let orphan_path = orphan_path.expect("the range has no end");
    tracing::warn!(path = %orphan_path.display(), "a disk file that may hold data was renamed");
    fs::rename(path, orphan_path)?;
    sync_parent_directory(path)
}

fn sync_parent_directory(path: &Path) -> anyhow::Result<()> {
    Ok(File::open(path.parent().expect("a disk path has a directory"))?.sync_all()?)
}

/// Unlike [`fs::canonicalize`], this accepts a link whose target does not exist.
fn resolve_links(mut path: PathBuf) -> anyhow::Result<PathBuf> {
    for _ in 0..MAX_LINK_DEPTH {
        match fs::read_link(&path) {
            Ok(target) => path = path.with_file_name("").join(target),
            Err(_) => return Ok(path),
        }
    }
    anyhow::bail!("{} is reached through more than {MAX_LINK_DEPTH} links", path.display())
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

    pub(super) fn lacks_disk(&self) -> bool {
        is_absent(&self.disk_path())
    }

    /// Creates a blank disk, unless the disk path has an entry.
    pub(super) fn create_missing_disk(&self) -> anyhow::Result<()> {
        if !self.lacks_disk() {
            return Ok(());
        }
        // The blocks of a witness are allocated now, so that it never needs free space.
        let allocated_bytes = if self.is_witness() { WITNESS_DISK_BYTES } else { 0 };
        create_disk_file(&self.disk_path(), self.get_capacity_bytes(), |file| {
            write_zeros(file, allocated_bytes)
        })
    }

    /// Returns the size that the disk should have.
    pub fn get_capacity_bytes(&self) -> u64 {
        match self.is_witness() {
            true => WITNESS_DISK_BYTES,
            false => self.context.get_state().settings.capacity_bytes,
        }
    }

    /// Makes the file or block device to which the disk path leads blank. The replica must have no
    /// process. The permission covers only its own data. So a file that is neither provably its own
    /// nor blank is renamed, and such a block device is refused.
    pub(super) fn erase_disk(&self) -> anyhow::Result<()> {
        if self.is_witness() {
            self.context.delete_disk(self.replica)?;
            return self.create_missing_disk();
        }
        let (path, capacity_bytes) = (resolve_links(self.disk_path())?, self.get_capacity_bytes());
        // The target of a link is among the user's own files.
        let temporary_path = match path == self.disk_path() {
            true => path.with_extension("new"),
            false => path.with_added_extension("flushline-new"),
        };
        if self.lacks_disk() {
            self.context.prepare_disk_directory()?;
        }
        if is_absent(&path) {
            let rename = |source: &Path| rename_exclusively(source, &path);
            return install_disk_file(&path, &temporary_path, capacity_bytes, |_| Ok(()), rename);
        }
        let file_type = path.metadata()?.file_type();
        anyhow::ensure!(
            file_type.is_file() || file_type.is_block_device(),
            "{} is neither a regular file nor a block device",
            path.display()
        );
        // A wrong link may lead to the disk of a running server, which holds this lock. A file that
        // fails to open for another reason can still be replaced.
        let mut device = match FileDevice::open(&path) {
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => return Err(error.into()),
            result => result,
        };
        let own = self.context.get_disk_identity(self.replica)?;
        let store = self.context.config.store;
        let ownership = device.as_mut().map(|device| own.check_erasure(device, store));
        let is_foreign = !matches!(ownership, Ok(Ok(())));
        if file_type.is_block_device() {
            let length = store.log_bytes + ERASED_MARGIN_BYTES;
            if let Ok(Err(error)) = ownership {
                anyhow::bail!(
                    "{} keeps the block device {}, because {error}; link the right device, or zero \
                     the first {} MiB of this one if its data is obsolete",
                    self.replica,
                    path.display(),
                    length.div_ceil(1 << 20)
                );
            }
            return write_zeros(&mut device?, length);
        }
        install_disk_file(
            &path,
            &temporary_path,
            capacity_bytes,
            |_| Ok(()),
            |source| {
                if is_foreign {
                    rename_to_orphan(&path)?;
                }
                Ok(fs::rename(source, &path)?)
            },
        )
    }

    /// Extends a regular file to the cluster's capacity, after a growth or a truncation. A file that
    /// may be foreign stays untouched. The replica must have no process.
    pub(super) fn extend_disk(&self) -> anyhow::Result<()> {
        let (path, capacity_bytes) = (self.disk_path(), self.get_capacity_bytes());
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
    config: &DeploymentConfig,
    shard: ShardId,
) -> anyhow::Result<()> {
    let mut loader = BulkLoader::new(file, config.store, config.require_cluster_id()?, shard);
    let inode_count = u64::from(shard == InodeId::ROOT.shard());
    if inode_count > 0 {
        let parent = NamespaceRecord::Parent { directory: InodeId::ROOT, parent: InodeId::ROOT };
        for record in [NamespaceRecord::Inode(ROOT_ATTRIBUTES.into()), parent] {
            let mut value = Vec::new();
            let key = encode_record(&record, &mut value);
            loader.add_record(&key, &value)?;
        }
    }
    let next_number = config.get_first_inode_number().max(inode_count + 1);
    let initial_skip = (shard.0 >= config.cluster.shards).then(encode_initial_skip);
    for (key, value) in encode_counters(next_number, inode_count).into_iter().chain(initial_skip) {
        loader.add_record(&key, &value)?;
    }
    Ok(loader.finish().map(drop)?)
}

fn write_zeros(device: &mut FileDevice, length: u64) -> anyhow::Result<()> {
    let (length, zeros) =
        (length.min(device.capacity_bytes()), Bytes::from(vec![0; ERASURE_CHUNK_BYTES as usize]));
    for offset in (0..length).step_by(zeros.len()) {
        let data = zeros.slice(..ERASURE_CHUNK_BYTES.min(length - offset) as usize);
        device.execute_command(IoCommand::Write { offset, data, fua: false })?;
    }
    Ok(device.execute_command(IoCommand::Flush).map(drop)?)
}

/// Creates `path` atomically and durably, so an interrupted load never looks like a disk. Fails if
/// `path` exists, even as a dangling link.
pub fn create_disk_file(
    path: &Path,
    capacity_bytes: u64,
    write_content: impl FnOnce(&mut FileDevice) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    install_disk_file(path, &path.with_extension("new"), capacity_bytes, write_content, |source| {
        rename_exclusively(source, path)
    })
}

/// Fails if `target` exists.
pub(super) fn rename_exclusively(source: &Path, target: &Path) -> anyhow::Result<()> {
    match renameat_with(CWD, source, CWD, target, RenameFlags::NOREPLACE) {
        // Some filesystems, such as NFS, lack the flag.
        Err(Errno::INVAL | Errno::NOSYS) if is_absent(target) => Ok(fs::rename(source, target)?),
        result => Ok(result?),
    }
}

/// `rename` moves the finished temporary file to `path`.
fn install_disk_file(
    path: &Path,
    temporary_path: &Path,
    capacity_bytes: u64,
    write_content: impl FnOnce(&mut FileDevice) -> anyhow::Result<()>,
    rename: impl FnOnce(&Path) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let create_file = || {
        fs::create_dir_all(path.parent().expect("a disk path has a directory"))?;
        if temporary_path.exists() {
            fs::remove_file(temporary_path)?;
        }
        write_content(&mut FileDevice::create(temporary_path, capacity_bytes)?)?;
        rename(temporary_path)?;
        sync_parent_directory(path)
    };
    create_file().with_context(|| format!("cannot create {}", path.display()))
}
