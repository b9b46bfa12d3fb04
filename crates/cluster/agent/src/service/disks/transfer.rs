//! A machine's part in [copying the disk of a removed member](crate::Deployment::copy_removed_disk).

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::ensure;
use bytes::Bytes;
use flushline_device::{BlockDevice, FileDevice, IoCommand};
use flushline_protocol::{LogPosition, ReplicaId};
use flushline_store::StoreConfig;
use flushline_store::upgrade::{inspect_disk, reassign_disk};
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;

use super::{read_identity, rename_to_orphan, sync_parent_directory};
use crate::message::DiskChunk;
use crate::{Machine, RestartMode};

const CHUNK_BYTES: u64 = 1 << 20;

impl Machine {
    pub(in crate::service) fn list_removed_disks(&self) -> Vec<ReplicaId> {
        let state = self.context.get_state();
        let placed = state.machines[self.context.machine_index].replicas.iter().copied();
        let has_disk =
            |replica| read_identity(&self.context.directory.disk_path(replica)).is_some();
        placed.filter(|&replica| state.topology.is_removed(replica) && has_disk(replica)).collect()
    }

    /// Returns the first chunk at or after `offset` that is not in a hole.
    pub(in crate::service) fn read_disk_chunk(
        &self,
        replica: ReplicaId,
        offset: u64,
    ) -> anyhow::Result<Option<DiskChunk>> {
        ensure!(self.context.get_state().topology.is_removed(replica), "{replica} is a member");
        let file = File::open(self.context.directory.disk_path(replica))?;
        let capacity_bytes = seek(&file, SeekFrom::End(0))?;
        let offset = match seek(&file, SeekFrom::Data(offset)) {
            Err(Errno::NXIO) => capacity_bytes,
            // A block device has no holes.
            result => result.unwrap_or(offset),
        };
        let mut data = vec![0; CHUNK_BYTES.min(capacity_bytes.saturating_sub(offset)) as usize];
        file.read_exact_at(&mut data, offset)?;
        Ok((!data.is_empty()).then(|| DiskChunk {
            capacity_bytes,
            offset,
            data: Bytes::from(data),
        }))
    }

    /// The chunk at offset 0 begins a new copy.
    pub(in crate::service) fn write_disk_chunk(
        &self,
        replica: ReplicaId,
        DiskChunk { capacity_bytes, offset, data }: DiskChunk,
    ) -> anyhow::Result<()> {
        let path = self.get_copy_path(replica)?;
        if offset == 0 && path.exists() {
            fs::remove_file(&path)?;
        }
        let mut device = match offset {
            0 => FileDevice::create(&path, capacity_bytes)?,
            _ => FileDevice::open(&path)?,
        };
        if data.iter().any(|&byte| byte != 0) {
            device.execute_command(IoCommand::Write { offset, data, fua: false })?;
            device.execute_command(IoCommand::Flush)?;
        }
        Ok(())
    }

    /// Restarts `replica` on its copy of the disk of `source`. Its previous disk gets another name.
    pub(in crate::service) fn install_disk_copy(
        &self,
        replica: ReplicaId,
        source: ReplicaId,
        log_end: LogPosition,
    ) -> anyhow::Result<()> {
        let (server, copy_path) = (self.get_server(replica)?, self.get_copy_path(replica)?);
        let mut device = FileDevice::open(&copy_path)?;
        let store =
            StoreConfig { capacity_bytes: device.capacity_bytes(), ..self.context.config.store };
        let copied_end = inspect_disk(&mut device, store)?.last;
        ensure!(copied_end == log_end, "the copy of {source} ends at {copied_end}, not {log_end}");
        reassign_disk(&mut device, store, self.context.get_disk_identity(source)?, replica.index)?;
        drop(device);
        {
            let mut slot = server.slot.lock();
            slot.kill_process()?;
            // The monitor starts the server again if a step below fails.
            slot.set_state(crate::ServerState::Exited);
            let own_end = self.context.read_log_end(replica)?.unwrap_or_default();
            ensure!(own_end == LogPosition::default(), "{replica} has flushed {own_end} meanwhile");
            rename_to_orphan(&server.disk_path())?;
            fs::rename(copy_path, server.disk_path())?;
            sync_parent_directory(&server.disk_path())?;
        }
        server.restart_process(RestartMode::KeepDisk)
    }

    fn get_copy_path(&self, replica: ReplicaId) -> anyhow::Result<PathBuf> {
        let path = self.get_server(replica)?.disk_path();
        let is_file = path.symlink_metadata()?.is_file();
        ensure!(is_file, "a copy cannot replace {}, which is not a regular file", path.display());
        Ok(path.with_extension("copying"))
    }
}
