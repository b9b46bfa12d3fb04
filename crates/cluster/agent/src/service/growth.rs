//! A machine's part in [adding shards](crate::Deployment::grow_cluster).

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use flushline_protocol::{AdminReply, AdminRequest, ReplicaId};
use flushline_transport::read_running_clock;

use super::{Machine, ManagedServer, run_in_parallel};
use crate::ClusterState;
use crate::message::{BRIEF_TIMEOUT, ServerAddresses};

const DELIVERY_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

impl Machine {
    pub(super) fn prepare_shards(
        &self,
        state: &ClusterState,
        replicas: Vec<ReplicaId>,
    ) -> anyhow::Result<ServerAddresses> {
        let _guard = self.change_lock.lock();
        self.merge_state(state);
        // A formatted disk of an existing shard would count as a copy of its data.
        self.require_shard_count(state.topology.shard_count())?;
        if !replicas.is_empty() {
            self.context.prepare_disk_directory()?;
        }
        run_in_parallel(&replicas, |&replica| {
            self.clear_disk_path(replica)?;
            if self.context.extension.has_volatile_disks()
                || self.context.directory.disk_path(replica).exists()
            {
                Ok(())
            } else {
                self.create_formatted_disk(replica)
            }
        })?;
        replicas.into_iter().map(|replica| Ok((replica, self.reserve_port(replica)?))).collect()
    }

    pub(super) fn apply_state(&self, state: &ClusterState) -> anyhow::Result<()> {
        self.merge_state(state);
        if let Some(shard) = self.context.get_state().list_conflicting_shards(state).first() {
            bail!("another command has placed shard {shard} on other machines; repeat this one");
        }
        self.context.store_state()?;
        let request = AdminRequest::MergeClusterMap(state.topology.map.clone());
        run_in_parallel(self.list_servers(), |server| deliver_map(&server, &request))?;
        self.reconcile_servers()?;
        // A campaign finishes the history streams of its removed members too.
        if !self.context.rebuilds_for_campaign() {
            self.delete_removed_disks()?;
        }
        Ok(())
    }

    fn require_shard_count(&self, expected_count: u16) -> anyhow::Result<()> {
        let shard_count = self.context.get_state().topology.shard_count();
        ensure!(
            shard_count == expected_count,
            "another command has grown the cluster to {shard_count} shards meanwhile, so this one added none"
        );
        Ok(())
    }
}

/// A server that does not run reads the stored map when it starts.
fn deliver_map(server: &ManagedServer, request: &AdminRequest) -> anyhow::Result<()> {
    let deadline = read_running_clock() + DELIVERY_TIMEOUT;
    while server.is_running() {
        let result: Result<AdminReply, _> =
            server.create_connection()?.call(request, BRIEF_TIMEOUT);
        if result.is_ok() || read_running_clock() >= deadline {
            return result
                .map(drop)
                .with_context(|| format!("cannot send the cluster map to {}", server.replica));
        }
        std::thread::sleep(RETRY_INTERVAL);
    }
    Ok(())
}
