//! Recovers a shard whose disks were restored from a copy that predates all of its members.

use flushline_protocol::{LogPosition, ReplicaId, ShardId};

use super::Deployment;
use crate::AgentError;
use crate::message::{InstallDiskCopy, ReadDiskChunk, ReadLogEnd, WriteDiskChunk};

/// The disk of a member that the cluster map has removed.
#[derive(Clone, Copy, Debug)]
pub struct RemovedDisk {
    pub replica: ReplicaId,
    pub log_end: LogPosition,
    agent: usize,
}

impl Deployment {
    /// Returns the most advanced one, if the disk of every member is known to have no entry.
    pub fn find_removed_disk(&self, shard: ShardId) -> Option<RemovedDisk> {
        let state = self.get_state();
        let inspect_disk = |replica| {
            let agent = state.find_host(replica)?;
            let log_end = self.call_agent(agent, ReadLogEnd { replica }).ok()?.unwrap_or_default();
            Some(RemovedDisk { replica, log_end, agent })
        };
        let has_entries = |disk: &RemovedDisk| disk.log_end > LogPosition::default();
        let machines = state.list_server_machines().map(|machine| &state.machines[machine]);
        let removed = machines.flat_map(|machine| machine.replicas.iter().copied());
        let disk = removed
            .filter(|&replica| replica.shard == shard && state.topology.is_removed(replica))
            .filter(|&replica| !state.topology.is_witness(replica))
            .filter_map(inspect_disk)
            .filter(has_entries)
            .max_by_key(|disk| disk.log_end)?;
        let mut members = state.topology.list_members(shard).map(inspect_disk);
        members.all(|member| member.is_some_and(|member| !has_entries(&member))).then_some(disk)
    }

    /// Restarts the member `target` on a copy of `disk`, which stays as it is.
    pub fn copy_removed_disk(
        &self,
        disk: RemovedDisk,
        target: ReplicaId,
    ) -> Result<(), AgentError> {
        let (RemovedDisk { replica: source, log_end, agent }, mut offset) = (disk, 0);
        let target_agent = self.find_agent(target)?;
        while let Some(chunk) = self.call_agent(agent, ReadDiskChunk { replica: source, offset })? {
            offset = chunk.offset + chunk.data.len() as u64;
            self.call_agent(target_agent, WriteDiskChunk { replica: target, chunk })?;
        }
        self.call_agent(target_agent, InstallDiskCopy { replica: target, source, log_end })
    }
}
