//! Streams a backup to the agents of a deployment that has no disks yet.

use std::collections::BTreeSet;
use std::io::Read;

use bytes::Bytes;
use flushline_backup::ShardSummary;

use super::Deployment;
use crate::message::{BeginRestore, CommitRestores, ContinueRestore};
use crate::{AgentError, state_files};

/// The chunks of all shards that are restored at once must fit in the output of one connection.
const CHUNK_BYTES: usize = 1 << 20;

impl Deployment {
    pub const MAX_CONCURRENT_RESTORES: usize = 32;

    /// Writes a disk for each replica of a shard from `file`. Call it after [`Self::create`].
    pub fn restore_shard(
        &self,
        summary: ShardSummary,
        mut file: impl Read,
    ) -> Result<(), AgentError> {
        let (shard, state) = (summary.shard, self.get_state());
        let hosts = state.topology.list_members(shard).map(|replica| self.find_agent(replica));
        let agents = hosts.collect::<Result<BTreeSet<_>, _>>()?;
        self.call_many(agents.iter().map(|&agent| (agent, BeginRestore { summary })))?;
        loop {
            let mut buffer = Vec::with_capacity(CHUNK_BYTES);
            let result = file.by_ref().take(CHUNK_BYTES as u64).read_to_end(&mut buffer);
            let length = result.map_err(AgentError::from_failure)?;
            let request = ContinueRestore { shard, chunk: Bytes::from(buffer) };
            self.call_many(agents.iter().map(|&agent| (agent, request.clone())))?;
            if length == 0 {
                return Ok(());
            }
        }
    }

    /// Call it once [`Self::restore_shard`] has succeeded for every shard.
    pub fn start_restored_servers(&self) -> Result<(), AgentError> {
        state_files::store_restore_marker(&self.directory)?;
        self.call_all(CommitRestores {})?;
        self.start_servers(false)
    }
}
