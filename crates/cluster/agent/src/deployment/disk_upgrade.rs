//! Gives the disks of a cluster that release 0.1.0 created their identities.

use std::collections::BTreeMap;

use flushline_protocol::{ReplicaId, ShardId};
use flushline_store::upgrade::check_agreement;

use super::Deployment;
use crate::AgentError;
use crate::message::{InspectDisk, UpgradeDisk};

impl Deployment {
    /// Writes to no disk unless the replicas of every shard agree. It may be repeated after an
    /// interruption. A disk that it cannot read stays as it is, and is foreign from then on.
    pub(super) fn upgrade_disks(&self) -> Result<(), AgentError> {
        let mut calls = Vec::new();
        for shard in self.config().cluster.list_shards() {
            for replica in self.compare_disks(shard)? {
                calls.push((self.find_agent(replica)?, UpgradeDisk { replica }));
            }
        }
        self.call_many(calls).map(drop)
    }

    /// Returns the replicas whose disks hold a store.
    fn compare_disks(&self, shard: ShardId) -> Result<Vec<ReplicaId>, AgentError> {
        let (cluster, mut summaries, mut errors) =
            (self.config().cluster, BTreeMap::new(), Vec::new());
        for replica in cluster.list_shard_replicas(shard) {
            match self.call_agent(self.find_agent(replica)?, InspectDisk { replica }) {
                Ok(summary) => summaries.extend(summary.map(|summary| (replica.index, summary))),
                Err(error) => errors.push(format!("cannot upgrade the disk of {replica}: {error}")),
            }
        }
        if 2 * errors.len() >= cluster.replicas.into() {
            return Err(AgentError::Failed(errors.join("; ")));
        }
        errors.iter().for_each(|error| tracing::warn!("{error}; rebuild this replica"));
        check_agreement(cluster.replicas, &summaries).map_err(|disagreement| {
            AgentError::Failed(format!(
                "the disks of shard {shard} are not all from this shard: {disagreement}. No disk \
                 was changed. Move the wrong disk file away, and its replica will be rebuilt"
            ))
        })?;
        Ok(summaries.into_keys().map(|index| ReplicaId { shard, index }).collect())
    }
}
