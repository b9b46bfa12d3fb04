//! Loads the initial namespace, and starts and saves simulated drives.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use flushline_agent::{Machine, MachineContext, reject_request, run_in_parallel};
use flushline_dataset::Dataset;
use flushline_disk::{BlockDevice, FileDevice, Image, IoCommand, IoError};
use flushline_drive::{DriveConfig, DriveHost, HostConfig};
use flushline_history::{Source, StreamWriter};
use flushline_protocol::{ReplicaId, ShardId};
use flushline_random::derive_seed;
use flushline_transport::read_clock;
use parking_lot::{MappedRwLockReadGuard, RwLockReadGuard};

use super::TestExtension;
use super::base_image::{BaseImage, open_base_image};

/// The saved image of a stopped drive. A flush saves it again.
pub(super) struct SavedDrive {
    image: Image,
    path: PathBuf,
}

impl SavedDrive {
    pub fn load(path: PathBuf) -> anyhow::Result<Self> {
        Ok(Self { image: Image::load(&path)?, path })
    }
}

impl BlockDevice for SavedDrive {
    fn capacity_bytes(&self) -> u64 {
        self.image.capacity_bytes()
    }

    fn execute_command(&mut self, command: IoCommand) -> Result<Bytes, IoError> {
        if command == IoCommand::Flush {
            self.image.save(&self.path).map_err(|error| IoError::Failed(error.to_string()))?;
        }
        self.image.execute_command(command)
    }
}

impl TestExtension {
    pub(super) fn load_disks(&self, machine: &Machine, is_new_cluster: bool) -> anyhow::Result<()> {
        let (context, dataset) = (&*machine.context, self.build_dataset(machine));
        let Some(drive_config) = self.config.drive else {
            let mut new_servers = machine.list_servers();
            new_servers.retain(|server| is_new_cluster && !server.is_witness());
            run_in_parallel(new_servers, |server| {
                let path = context.directory.disk_path(server.replica);
                self.load_missing_file(context, &dataset, server.replica.shard, &path)
            })?;
            return machine.create_missing_disks(false);
        };
        let mut shards = BTreeMap::<_, Vec<_>>::new();
        for server in machine.list_servers() {
            let replica = server.replica;
            if self.get_drive(replica).is_ok() {
                continue;
            }
            // Only the members with which a shard is created have its initial namespace.
            if replica.index.0 < context.config.cluster.replicas {
                shards.entry(replica.shard).or_default().push(replica);
            } else {
                let blank = Image::new(server.get_capacity_bytes());
                self.start_drive(context, replica, drive_config, &blank)?;
            }
        }
        run_in_parallel(shards, |(shard, replicas)| {
            let base = self.load_base_image(context, &dataset, shard)?;
            replicas.iter().try_for_each(|&id| self.start_drive(context, id, drive_config, &base))
        })?;
        Ok(())
    }

    fn load_base_image(
        &self,
        context: &MachineContext,
        dataset: &Dataset,
        shard: ShardId,
    ) -> anyhow::Result<Image> {
        let (config, test) = (&context.config, &self.config);
        let recipe = serde_json::json!([
            env!("CARGO_PKG_VERSION"),
            config.cluster_id,
            config.cluster.shards,
            config.store,
            shard,
            test.seed,
            test.namespace,
            test.mutant,
        ]);
        let BaseImage { image, digests } =
            open_base_image(&self.directory, shard, recipe, |path| {
                let (written_chunks, digests) =
                    self.load_missing_file(context, dataset, shard, path)?;
                let image =
                    Image::open_written_base(path, &written_chunks, || context.record_progress())?;
                Ok(BaseImage { image, digests })
            })?;
        self.section_digests.lock().insert(shard, digests);
        self.evict_cold_image(shard)?;
        Ok(image)
    }

    /// Removes the base image of `shard` from the page cache, if the test asks for a cold one.
    fn evict_cold_image(&self, shard: ShardId) -> anyhow::Result<()> {
        if self.config.has_cold_cache && self.config.drive.is_some() {
            FileDevice::open_read_only(&self.directory.base_image_path(shard))?
                .evict_page_cache()?;
        }
        Ok(())
    }

    pub(super) fn get_drive(
        &self,
        replica: ReplicaId,
    ) -> anyhow::Result<MappedRwLockReadGuard<'_, DriveHost>> {
        RwLockReadGuard::try_map(self.drives.read_recursive(), |drives| drives.get(&replica))
            .map_err(|_| reject_request("this fault requires a cluster with `--disk simulated`"))
    }

    /// The drives of a detached deployment are saved for the next `cluster up`.
    pub(super) fn stop_drives(&self, context: &MachineContext) -> anyhow::Result<()> {
        let drives = std::mem::take(&mut *self.drives.write());
        run_in_parallel(drives, |(replica, drive)| {
            let image = drive.stop()?;
            if context.is_detached.load(Ordering::Relaxed) {
                image.save(&context.directory.disk_path(replica))?;
            }
            Ok(())
        })?;
        Ok(())
    }

    fn start_drive(
        &self,
        context: &MachineContext,
        replica: ReplicaId,
        drive: DriveConfig,
        base: &Image,
    ) -> anyhow::Result<()> {
        let saved_path = context.directory.disk_path(replica);
        let image = if saved_path.exists() { Image::load(&saved_path)? } else { base.clone() };
        let seed = derive_seed(drive.seed, context.config.cluster.to_flat_index(replica) as u64);
        std::fs::create_dir_all(context.directory.disk_directory())?;
        let host_config = HostConfig {
            drive: DriveConfig { seed, ..drive },
            socket_path: get_socket_path(context, replica),
            crash_directory: self.directory.crash_directory(),
            spill_directory: context.directory.disk_directory(),
            read_clock,
        };
        let open_stream = || StreamWriter::open(&self.directory, Source::Disk(replica));
        let stream = self.config.records_history.then(open_stream).transpose()?;
        let host = DriveHost::start(host_config, image, stream)?;
        self.drives.write().insert(replica, host);
        Ok(())
    }
}

pub(super) fn get_socket_path(context: &MachineContext, replica: ReplicaId) -> PathBuf {
    context.directory.disk_path(replica).with_extension("socket")
}
