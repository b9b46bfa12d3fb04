//! Creates, replaces and saves the disks of a machine, real or simulated.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use anyhow::Context;
use bytes::Bytes;
use flushline_campaign::DiskContent;
use flushline_dataset::Dataset;
use flushline_disk::{BlockDevice, FileDevice, Image, IoCommand, IoError};
use flushline_drive::{DriveConfig, DriveFault, DriveHost, HostConfig};
use flushline_history::{Source, StreamWriter};
use flushline_protocol::ShardId;
use flushline_random::derive_seed;
use flushline_transport::read_clock;
use parking_lot::{MappedRwLockReadGuard, RwLockReadGuard};

use super::machine::{Machine, MachineContext};
use super::server::ManagedServer;
use super::{reject_request, run_in_parallel};

impl Machine {
    pub fn prepare_disks(&self, is_new_cluster: bool) -> anyhow::Result<()> {
        let MachineContext { directory, config, .. } = &*self.context;
        let dataset = config.build_dataset();
        let Some(drive_config) = config.drive else {
            run_in_parallel(self.servers.values(), |server| {
                let path = directory.disk_path(server.replica);
                // With the initial namespace, a replica that lost its file would count as having data.
                if !is_new_cluster && !path.exists() {
                    return server.power_on_disk(DiskContent::Empty);
                }
                self.load_missing_file(&dataset, server.replica.shard, &path)
            })?;
            return Ok(());
        };
        let mut shards = BTreeMap::<_, Vec<_>>::new();
        for server in self.servers.values().filter(|server| server.drive.read().is_none()) {
            shards.entry(server.replica.shard).or_default().push(server);
        }
        run_in_parallel(shards, |(shard, servers)| {
            let path = directory.base_image_path(shard);
            self.load_missing_file(&dataset, shard, &path)?;
            let base = Image::open_base_with_progress(&path, || self.context.record_progress())?;
            servers.iter().try_for_each(|server| server.start_drive(drive_config, &base))
        })?;
        Ok(())
    }

    fn load_missing_file(
        &self,
        dataset: &Dataset,
        shard: ShardId,
        path: &Path,
    ) -> anyhow::Result<()> {
        if path.exists() {
            return Ok(());
        }
        let config = &self.context.config;
        create_disk_file(path, config.store.capacity_bytes, |file| {
            let device = &mut ProgressDevice { file, context: &self.context };
            flushline_dataset::load_shard(dataset, shard, device, config.store, config.seed)?;
            Ok(())
        })
    }
}

/// Counts each command of a bulk load as progress, and ends the load with its deployment.
struct ProgressDevice<'a> {
    file: &'a mut FileDevice,
    context: &'a MachineContext,
}

impl BlockDevice for ProgressDevice<'_> {
    fn capacity_bytes(&self) -> u64 {
        self.file.capacity_bytes()
    }

    fn execute_command(&mut self, command: IoCommand) -> Result<Bytes, IoError> {
        if self.context.is_ending.load(Ordering::Relaxed) {
            return Err(IoError::Failed("the deployment has ended".into()));
        }
        self.context.record_progress();
        self.file.execute_command(command)
    }
}

impl ManagedServer {
    pub fn get_drive_socket_path(&self) -> PathBuf {
        self.context.directory.disk_path(self.replica).with_extension("socket")
    }

    pub fn get_drive(&self) -> anyhow::Result<MappedRwLockReadGuard<'_, DriveHost>> {
        RwLockReadGuard::try_map(self.drive.read_recursive(), Option::as_ref)
            .map_err(|_| reject_request("this fault requires a cluster with `--disk simulated`"))
    }

    /// The replica must have no process.
    pub fn power_on_disk(&self, content: DiskContent) -> anyhow::Result<()> {
        let MachineContext { directory, config, .. } = &*self.context;
        let fault = match content {
            DiskContent::Same if config.drive.is_none() => return Ok(()),
            DiskContent::Empty if config.drive.is_none() => {
                let path = directory.disk_path(self.replica);
                return create_disk_file(&path, config.store.capacity_bytes, |_| Ok(()));
            }
            DiskContent::Same => None,
            DiskContent::Empty => Some(DriveFault::Erase),
            DiskContent::Old => Some(DriveFault::RestoreSavedImage),
        };
        let drive = self.get_drive()?;
        fault.map_or(Ok(()), |fault| drive.apply_fault(fault))?;
        Ok(drive.power_on()?)
    }

    pub fn stop_drive(&self) -> anyhow::Result<()> {
        let Some(drive) = self.drive.write().take() else { return Ok(()) };
        let image = drive.stop()?;
        if self.context.is_detached.load(Ordering::Relaxed) {
            image.save(&self.context.directory.disk_path(self.replica))?;
        }
        Ok(())
    }

    fn start_drive(&self, drive: DriveConfig, base: &Image) -> anyhow::Result<()> {
        let MachineContext { directory, config, .. } = &*self.context;
        let saved_path = directory.disk_path(self.replica);
        let image = if saved_path.exists() { Image::load(&saved_path)? } else { base.clone() };
        let seed = derive_seed(drive.seed, config.cluster.to_flat_index(self.replica) as u64);
        let host_config = HostConfig {
            drive: DriveConfig { seed, ..drive },
            socket_path: self.get_drive_socket_path(),
            crash_directory: directory.crash_directory(),
            spill_directory: create_parent_directory(&saved_path)?.to_owned(),
            read_clock,
        };
        let open_stream = || StreamWriter::open(directory, Source::Disk(self.replica));
        let stream = config.records_history.then(open_stream).transpose()?;
        *self.drive.write() = Some(DriveHost::start(host_config, image, stream)?);
        Ok(())
    }
}

fn create_parent_directory(path: &Path) -> std::io::Result<&Path> {
    let directory = path.parent().expect("a disk path has a directory");
    fs::create_dir_all(directory).map(|()| directory)
}

/// Replaces `path` atomically and durably, so an interrupted load never looks like a disk.
fn create_disk_file(
    path: &Path,
    capacity_bytes: u64,
    write_content: impl FnOnce(&mut FileDevice) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let create_file = || {
        let directory = create_parent_directory(path)?;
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
