//! The state of a whole cluster. The serialized form is that of `cluster status --json`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use flushline_agent::{AgentError, Deployment, ServerProcessStatus, ServerState};
use flushline_protocol::{
    AdminReply, AdminRequest, BadLink, InDoubtTransaction, LockWait, LogPosition, LogStatus, Lsn,
    Membership, RelayPath, ReplicaId, ReplicaIndex, ReplicaStatus, Role, ServerCounters, ShardId,
    Term,
};
use serde::{Serialize, Serializer};

use crate::PlacementReport;

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) type Statuses = BTreeMap<ReplicaId, ReplicaStatus>;

#[derive(Serialize)]
pub struct ClusterReport {
    pub shards: Vec<ShardReport>,
    pub agent_pids: Vec<u32>,
    pub agent_errors: Vec<String>,
    #[serde(flatten)]
    pub placement: PlacementReport,
    /// False if every agent is known not to run the cluster.
    #[serde(skip)]
    pub is_running: bool,
}

#[derive(Serialize)]
pub struct ShardReport {
    pub shard: ShardId,
    /// False until `cluster add-shards` lets the shard hold inodes.
    pub is_open: bool,
    /// The replica that serves clients.
    pub leader: Option<ReplicaIndex>,
    pub replicas: Vec<ReplicaReport>,
    pub witnesses: Vec<WitnessReport>,
    /// For how many witnesses the active machines and their failure domains have room.
    pub possible_witness_count: usize,
}

impl ShardReport {
    /// Counts the witnesses that vote and answer.
    pub fn count_working_witnesses(&self) -> usize {
        let witnesses = self.witnesses.iter();
        witnesses
            .filter(|witness| witness.role == Some(Role::Witness) && !witness.is_excluded)
            .count()
    }
}

/// The fields mean the same as in a [`ReplicaReport`].
#[derive(Serialize)]
pub struct WitnessReport {
    pub index: ReplicaIndex,
    pub address: SocketAddr,
    #[serde(serialize_with = "serialize_role")]
    pub role: Option<Role>,
    pub state: Option<ServerState>,
    pub pid: Option<u32>,
    pub is_excluded: bool,
    pub term: Term,
    /// The highest position that it has recorded.
    pub position: LogPosition,
    pub last_exit: Option<String>,
}

#[derive(Serialize)]
pub struct ReplicaReport {
    pub index: ReplicaIndex,
    pub address: SocketAddr,
    /// `None`, serialized as `down`, if the replica did not answer. Its counts are then zero.
    #[serde(serialize_with = "serialize_role")]
    pub role: Option<Role>,
    /// `None` if the replica's agent is unreachable.
    pub state: Option<ServerState>,
    pub pid: Option<u32>,
    pub is_serving: bool,
    pub is_frozen: bool,
    pub is_unfit_to_lead: bool,
    /// In the newest membership that any replica of the shard reports.
    pub is_excluded: bool,
    /// Its disk is a copy that would be elected over a current disk with more operations.
    pub is_stale_copy: bool,
    pub term: Term,
    pub executed_lsn: Lsn,
    pub flushed_lsn: Lsn,
    pub frontier: LogPosition,
    pub awaited_replicas: Vec<ReplicaIndex>,
    pub waiter_count: u64,
    pub parked_fsync_count: u64,
    pub lock_count: u64,
    pub session_count: u64,
    pub leases: flushline_protocol::LeaseCounts,
    pub in_doubt_count: u64,
    pub rollback: Option<flushline_protocol::Rollback>,
    pub awaited_shards: Vec<ShardId>,
    pub unchecked_witnesses: Vec<ReplicaIndex>,
    pub lock_waits: Vec<LockWait>,
    pub in_doubt: Vec<InDoubtTransaction>,
    pub bad_links: Vec<LinkReport>,
    pub used_bytes: u64,
    pub capacity_bytes: u64,
    pub compaction_backlog_bytes: u64,
    pub integrity: flushline_protocol::IntegrityStatus,
    pub cpu_s: f64,
    pub rss_bytes: u64,
    pub max_thread_count: u64,
    pub descriptor_count: u64,
    pub start_count: u32,
    pub last_exit: Option<String>,
    pub counters: ServerCounters,
}

/// A [`BadLink`] whose servers are names such as `s0r1`.
#[derive(Serialize)]
pub struct LinkReport {
    pub client: Option<IpAddr>,
    pub destination: String,
    /// The relays of the path that fails.
    pub path: Vec<String>,
    /// The relays of the path in use instead.
    pub detour: Option<Vec<String>>,
}

impl From<BadLink> for LinkReport {
    fn from(BadLink { client, destination, path, detour }: BadLink) -> Self {
        let list_names = |path: RelayPath| path.iter_relays().map(|id| id.to_string()).collect();
        let destination = destination.to_string();
        Self { client, destination, path: list_names(path), detour: detour.map(list_names) }
    }
}

/// A server that is down or frozen answers no ping, and is reported by itself.
fn remove_links_to_silent_servers(statuses: &mut Statuses) {
    let active = statuses.iter().filter(|(_, status)| !status.is_frozen);
    let active: BTreeSet<_> = active.map(|(&replica, _)| replica).collect();
    for status in statuses.values_mut() {
        status.bad_links.retain(|link| !status.is_frozen && active.contains(&link.destination));
    }
}

fn serialize_role<S: Serializer>(role: &Option<Role>, serializer: S) -> Result<S::Ok, S::Error> {
    match role {
        Some(role) => role.serialize(serializer),
        None => serializer.serialize_str("down"),
    }
}

impl ClusterReport {
    pub fn collect(deployment: &Deployment) -> Result<Self, AgentError> {
        let (state, agents) = (deployment.get_state(), deployment.get_each_status());
        let servers = agents.values().flatten().flat_map(|agent| &agent.servers);
        let mut processes =
            BTreeMap::from_iter(servers.map(|server| (server.replica, server.clone())));
        let shards = state.topology.config().list_shards();
        let members = shards.flat_map(|shard| state.topology.list_all_members(shard));
        let may_answer = |replica: &ReplicaId| {
            processes.get(replica).is_none_or(|process| process.state == ServerState::Running)
        };
        let mut statuses = fetch_statuses(deployment, members.filter(may_answer))?;
        let witness_statuses = Statuses::from_iter(
            statuses.extract_if(.., |&member, _| state.topology.is_witness(member)),
        );
        remove_links_to_silent_servers(&mut statuses);
        let answering = statuses.keys().copied();
        let mut counters =
            deployment.call_servers(answering, &AdminRequest::GetCounters, STATUS_TIMEOUT)?;
        let mut report = Self {
            shards: Vec::new(),
            agent_pids: agents.values().flatten().map(|agent| agent.pid).collect(),
            agent_errors: agents
                .values()
                .filter_map(|agent| Some(agent.as_ref().err()?.to_string()))
                .collect(),
            placement: PlacementReport::new(&state, &agents, &statuses),
            is_running: !statuses.is_empty()
                || !processes.is_empty()
                || !deployment.lacks_private_agent()
                    && !agents.values().all(|agent| matches!(agent, Err(AgentError::NotRunning))),
        };
        let (mut excluded, mut stale_copies) = (BTreeSet::new(), BTreeSet::new());
        let shards = state.topology.config().list_shards();
        for (shard, possible_witness_count) in shards.zip(state.count_possible_witnesses()) {
            let members = state.topology.list_members(shard);
            let logs = state.topology.list_members(shard);
            let logs =
                BTreeMap::from_iter(logs.filter_map(|id| Some((id, &statuses.get(&id)?.log))));
            let stale_logs =
                logs.iter().filter(|(_, log)| is_stale_copy(log, logs.values().copied()));
            stale_copies.extend(stale_logs.map(|(&replica, _)| replica));
            let membership = find_latest_membership(&statuses, members);
            if let Some(membership) = membership {
                excluded
                    .extend(membership.excluded.iter().map(|&index| ReplicaId { shard, index }));
            }
            let leader = find_leader(&statuses, shard).filter(|leader| statuses[leader].is_serving);
            let leader = leader.map(|leader| leader.index);
            let is_open = shard.0 < state.topology.open_shard_count();
            let witnesses = state.topology.list_witnesses(shard).filter_map(|witness| {
                let log = witness_statuses.get(&witness).map(|status| &status.log);
                let process = processes.remove(&witness);
                Some(WitnessReport {
                    index: witness.index,
                    address: state.topology.get_address(witness)?,
                    role: log.map(|log| log.role),
                    state: process.as_ref().map(|process| process.state),
                    pid: process.as_ref().and_then(|process| process.pid),
                    is_excluded: membership
                        .is_some_and(|it| !it.witnesses.contains(&witness.index)),
                    term: log.map(|log| log.term).unwrap_or_default(),
                    position: log.map(|log| log.flushed_position).unwrap_or_default(),
                    last_exit: process.and_then(|process| process.last_exit),
                })
            });
            report.shards.push(ShardReport {
                shard,
                is_open,
                leader,
                replicas: Vec::new(),
                witnesses: witnesses.collect(),
                possible_witness_count,
            });
        }
        for (replica, address) in state.topology.list_replicas() {
            let (status, process) = (statuses.remove(&replica), processes.remove(&replica));
            let mut replica_report = ReplicaReport::new(replica.index, address, status, process);
            replica_report.is_excluded = excluded.contains(&replica);
            replica_report.is_stale_copy = stale_copies.contains(&replica);
            if let Some(AdminReply::Counters(counters)) = counters.remove(&replica) {
                replica_report.counters = *counters;
            }
            report.shards[usize::from(replica.shard.0)].replicas.push(replica_report);
        }
        Ok(report)
    }

    pub fn list_replicas(&self) -> impl Iterator<Item = (ReplicaId, &ReplicaReport)> {
        self.shards.iter().flat_map(|ShardReport { shard, replicas, .. }| {
            replicas
                .iter()
                .map(|replica| (ReplicaId { shard: *shard, index: replica.index }, replica))
        })
    }
}

impl ReplicaReport {
    fn new(
        index: ReplicaIndex,
        address: SocketAddr,
        status: Option<ReplicaStatus>,
        process: Option<ServerProcessStatus>,
    ) -> Self {
        let role = status.as_ref().map(|status| status.log.role);
        let state = process.as_ref().map(|process| process.state);
        let (status, process) = (status.unwrap_or_default(), process.unwrap_or_default());
        Self {
            index,
            address,
            role,
            state,
            pid: process.pid,
            is_serving: status.is_serving,
            is_frozen: status.is_frozen,
            is_unfit_to_lead: status.log.is_unfit_to_lead,
            is_excluded: false,
            is_stale_copy: false,
            term: status.log.term,
            executed_lsn: status.log.appended,
            flushed_lsn: status.log.flushed,
            frontier: status.log.frontier,
            awaited_replicas: status.log.awaited_replicas,
            waiter_count: status.waiter_count,
            parked_fsync_count: status.parked_fsync_count,
            session_count: status.session_count,
            leases: status.leases,
            lock_count: status.lock_count,
            in_doubt_count: status.in_doubt_count,
            rollback: status.rollback,
            awaited_shards: status.awaited_shards.clone(),
            unchecked_witnesses: status.log.unchecked_witnesses.clone(),
            lock_waits: status.lock_waits,
            in_doubt: status.in_doubt,
            bad_links: status.bad_links.into_iter().map(LinkReport::from).collect(),
            used_bytes: status.log.used_bytes,
            capacity_bytes: status.log.capacity_bytes,
            compaction_backlog_bytes: status.log.compaction_backlog_bytes,
            integrity: status.log.integrity,
            cpu_s: process.statistics.cpu_time.as_secs_f64(),
            rss_bytes: process.statistics.rss_bytes,
            max_thread_count: process.statistics.max_thread_count,
            descriptor_count: process.statistics.descriptor_count,
            start_count: process.start_count,
            last_exit: process.last_exit,
            counters: ServerCounters::default(),
        }
    }
}

/// Omits the replicas that do not answer.
pub(crate) fn fetch_statuses(
    deployment: &Deployment,
    replicas: impl Iterator<Item = ReplicaId>,
) -> Result<Statuses, AgentError> {
    deployment.fetch_detailed_statuses(replicas, STATUS_TIMEOUT)
}

/// Returns the leader of the highest term that any replica of `shard` reports. It may be frozen.
pub(crate) fn find_leader(statuses: &Statuses, shard: ShardId) -> Option<ReplicaId> {
    let is_leader = |status: &ReplicaStatus| status.log.role == Role::Leader;
    let replicas = statuses.iter().filter(|(replica, _)| replica.shard == shard);
    let (&replica, status) =
        replicas.max_by_key(|(_, status)| (status.log.term, is_leader(status)))?;
    is_leader(status).then_some(replica)
}

/// `shard_logs` are those of the members that answer.
pub(crate) fn is_stale_copy<'a>(
    log: &LogStatus,
    mut shard_logs: impl Iterator<Item = &'a LogStatus>,
) -> bool {
    shard_logs.any(|other| log.is_stale_copy_of(other))
}

/// An abandoned history can have the highest epoch.
pub(crate) fn find_latest_membership(
    statuses: &Statuses,
    members: impl Iterator<Item = ReplicaId>,
) -> Option<&Membership> {
    let logs = members.filter_map(|id| Some(&statuses.get(&id)?.log));
    Some(&logs.max_by_key(|log| (log.frontier.term.era(), log.membership.epoch))?.membership)
}
