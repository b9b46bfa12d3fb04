//! Adds shards to a running cluster.
//!
//! | Step | After an interruption |
//! |---|---|
//! | 1. The hosts format disks and reserve ports. | Nothing has changed but unused files. |
//! | 2. The first machine commits the placement, unless another command was faster. | The shards exist and start, but hold nothing. |
//! | 3. Every machine stores the map and gives it to its servers. The new shards elect leaders. | The same. |
//! | 4. The shards are opened. | The agents spread that by themselves. |
//!
//! Steps 1 and 3 need every server machine: an absent one might know of other shards with these
//! numbers, or would return without knowing of these.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use flushline_protocol::{MAX_SHARD_COUNT, ReplicaId, ShardId};
use flushline_transport::read_running_clock;

use super::Deployment;
use crate::message::{ApplyState, BRIEF_TIMEOUT, CommitShards, PrepareShards};
use crate::{AgentError, ClusterState, MachineStatus};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Deployment {
    /// Returns once the cluster has `shard_count` open shards. It continues an interrupted call.
    /// `timeout` limits the wait for the leader of each new shard.
    pub fn grow_cluster(&self, shard_count: u16, timeout: Duration) -> Result<(), AgentError> {
        if shard_count > MAX_SHARD_COUNT {
            let message =
                format!("a cluster has at most {MAX_SHARD_COUNT} shards, not {shard_count}");
            return Err(AgentError::InvalidRequest(message));
        }
        let state = self.refresh_state()?;
        if shard_count > state.topology.shard_count() {
            self.create_shards(&state, shard_count)?;
        }
        self.call_server_machines(ApplyState { state: (*self.get_state()).clone() })?;
        for shard in (state.topology.open_shard_count()..shard_count).map(ShardId) {
            self.wait_until_serving(shard, timeout)?;
        }
        self.change_state(|state| {
            state.topology.map.open_shards(shard_count);
            Ok(())
        })?;
        // The shards are open whatever the results are, and an error would invite a repetition.
        self.call_server_machines(ApplyState { state: (*self.get_state()).clone() })
            .unwrap_or_else(
                |error| tracing::warn!(%error, "a machine will announce the new shards late"),
            );
        Ok(())
    }

    fn create_shards(&self, state: &ClusterState, shard_count: u16) -> Result<(), AgentError> {
        let previous_shard_count = state.topology.shard_count();
        let hosts =
            place_shards(state, previous_shard_count..shard_count, !self.has_private_agent())?;
        let list_replicas = |machine| {
            Vec::from_iter(hosts.iter().filter(|&(_, &host)| host == machine).map(|(&id, _)| id))
        };
        let addresses = self.call_many(state.list_server_machines().map(|machine| {
            (machine, PrepareShards { state: state.clone(), replicas: list_replicas(machine) })
        }))?;
        let addresses = BTreeMap::from_iter(addresses.concat());

        let mut grown = state.clone();
        grown.topology.map.add_shards(shard_count, |replica| addresses[&replica]);
        for (replica, machine) in hosts {
            grown.machines[machine].replicas.insert(replica);
        }
        let arbiter = state.list_server_machines().next().expect("the replicas have hosts");
        self.call_agent(arbiter, CommitShards { state: grown.clone(), previous_shard_count })?;
        grown.store(&self.directory)?;
        self.merge_state(&grown)
    }

    fn wait_until_serving(&self, shard: ShardId, timeout: Duration) -> Result<(), AgentError> {
        let (deadline, state) = (read_running_clock() + timeout, self.get_state());
        loop {
            let statuses =
                self.fetch_detailed_statuses(state.topology.list_members(shard), BRIEF_TIMEOUT)?;
            if statuses.values().any(|status| status.is_serving) {
                return Ok(());
            }
            if read_running_clock() >= deadline {
                return Err(AgentError::Failed(format!(
                    "the new shard {shard} has no leader after {timeout:?}"
                )));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

/// Returns the machine of each replica of `shards`. A replica goes to the active machine with the
/// fewest, and a preferred leader to the one of those with the fewest leaders.
fn place_shards(
    state: &ClusterState,
    shards: Range<u16>,
    separates_domains: bool,
) -> Result<BTreeMap<ReplicaId, usize>, AgentError> {
    let (cluster, machines) = (state.topology.config(), &state.machines);
    let domains = Vec::from_iter(machines.iter().map(|machine| machine.agent.get_domain()));
    let mut replica_counts =
        Vec::from_iter((0..machines.len()).map(|it| state.list_hosted_replicas(it).count()));
    let mut leader_counts = vec![0; machines.len()];
    let leaders = cluster.list_shards().map(|shard| state.topology.get_preferred_leader(shard));
    leaders.filter_map(|leader| state.find_host(leader)).for_each(|host| leader_counts[host] += 1);

    let mut hosts = BTreeMap::new();
    for shard in shards.map(ShardId) {
        let mut candidates = Vec::from_iter(state.list_server_machines());
        candidates.retain(|&machine| machines[machine].status == MachineStatus::Active);
        let mut selected = Vec::new();
        for domain_count in 0..cluster.replicas {
            let Some(&host) = candidates.iter().min_by_key(|&&it| replica_counts[it]) else {
                return Err(AgentError::InvalidRequest(format!(
                    "{} replicas need as many failure domains with an active machine; the cluster has {domain_count}",
                    cluster.replicas
                )));
            };
            candidates.retain(|&other| !separates_domains || domains[other] != domains[host]);
            replica_counts[host] += 1;
            selected.push(host);
        }
        selected.sort_by_key(|&host| leader_counts[host]);
        leader_counts[selected[0]] += 1;
        selected.rotate_right(shard.get_preferred_leader(cluster.replicas).0.into());
        hosts.extend(cluster.list_shard_replicas(shard).zip(selected));
    }
    Ok(hosts)
}
