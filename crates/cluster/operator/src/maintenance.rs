//! Procedures that take out at most one replica of a shard, and only while the others are healthy.

use std::collections::BTreeSet;
use std::time::Duration;

use flushline_agent::{AgentError, Deployment, RestartMode};
use flushline_protocol::{
    AdminReply, AdminRequest, ClientId, LogStatus, Lsn, ReplicaId, Role, ShardId,
};
use flushline_transport::read_running_clock;

use crate::status::{Statuses, fetch_statuses, find_leader};
use crate::verification::verify_replicas;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The witnesses that were not restarted, each with the error of its agent. They may still run.
pub type SkippedWitnesses = Vec<(ReplicaId, AgentError)>;

pub struct Operator<'a> {
    pub deployment: &'a Deployment,
    /// Limits each wait, such as that for one replica to catch up.
    pub timeout: Duration,
}

impl Operator<'_> {
    /// The leader may be frozen.
    pub fn wait_for_leader(&self, shard: ShardId) -> Result<ReplicaId, AgentError> {
        self.wait_until(shard, "a leader", |statuses| find_leader(statuses, shard))
    }

    /// Returns the leader once it serves and every other replica follows it.
    pub fn wait_until_healthy(&self, shard: ShardId) -> Result<ReplicaId, AgentError> {
        self.wait_for_followers(shard, |_, _| true)
    }

    /// Like [`Self::wait_until_healthy`], without the replicas that cannot join: those of absent
    /// agents, and those with a foreign disk. Returns the latter.
    pub fn wait_until_started(&self, shard: ShardId) -> Result<BTreeSet<ReplicaId>, AgentError> {
        let is_absent = |agent| self.deployment.absent_agents().contains_key(&agent);
        let mut foreign = BTreeSet::new();
        self.wait_for_followers(shard, |replica, role| {
            foreign.extend((role == Some(Role::Foreign)).then_some(replica));
            !foreign.contains(&replica) && !self.deployment.find_agent(replica).is_ok_and(is_absent)
        })?;
        Ok(foreign)
    }

    pub fn transfer_leadership(&self, target: ReplicaId) -> Result<(), AgentError> {
        self.require_replica(target)?;
        let request = AdminRequest::TransferLeadership { to: target.index };
        self.wait_until(target.shard, &format!("{target} to lead"), |statuses| {
            // A rebuild may remove `target` during the wait.
            if let Err(error) = self.deployment.check_replica(target) {
                return Some(Err(error));
            }
            let leader =
                find_leader(statuses, target.shard).filter(|leader| statuses[leader].is_serving)?;
            if leader != target {
                self.try_request(leader, &request);
            }
            (leader == target).then_some(Ok(()))
        })?
    }

    /// Erases the disk of `replica`, and returns once it has been rebuilt from its peers.
    pub fn replace_replica(&self, replica: ReplicaId) -> Result<(), AgentError> {
        self.require_replica(replica)?;
        if self.deployment.config().cluster.replicas == 1 {
            let message =
                format!("{replica} is the only copy of its shard, so nothing can rebuild it");
            return Err(AgentError::InvalidRequest(message));
        }
        self.wait_for_followers(replica.shard, |other, _| other != replica)?;
        self.verify_peers(replica)?;
        self.restart_replica(replica, || self.deployment.replace_disk(replica, self.timeout))
    }

    /// Restarts each replica of `shard` in turn, and gives the leadership back at the end. It skips
    /// the members that a rebuild removes meanwhile, and includes those that it adds.
    pub fn restart_shard(&self, shard: ShardId) -> Result<SkippedWitnesses, AgentError> {
        let (leader, mut restarted) = (self.wait_until_healthy(shard)?, BTreeSet::new());
        loop {
            self.deployment.refresh_state()?;
            let pending = self.list_replicas(shard).filter(|replica| !restarted.contains(replica));
            let Some(replica) = pending.min_by_key(|&replica| replica == leader) else { break };
            // A new member is in the map before its agent has opened it.
            self.wait_until_healthy(shard)?;
            self.restart_replica(replica, || {
                let result = self.deployment.restart_server(replica, RestartMode::KeepDisk);
                self.ignore_error_if_removed(replica, result)
            })?;
            restarted.insert(replica);
        }
        let skipped = self.restart_witnesses(shard)?;
        self.ignore_error_if_removed(leader, self.transfer_leadership(leader)).map(|()| skipped)
    }

    /// Restarts each witness while all replicas are healthy, so that no commit needs one. It skips a
    /// witness whose agent does not answer, because a lost machine may keep it until the rebuild delay.
    fn restart_witnesses(&self, shard: ShardId) -> Result<SkippedWitnesses, AgentError> {
        let mut skipped = Vec::new();
        for witness in self.deployment.get_state().topology.list_witnesses(shard) {
            self.wait_until_healthy(shard)?;
            let result = self.deployment.restart_server(witness, RestartMode::KeepDisk);
            match self.ignore_error_if_removed(witness, result) {
                Err(error @ (AgentError::Unreachable { .. } | AgentError::NotRunning)) => {
                    tracing::warn!(%error, "the witness {witness} was not restarted");
                    skipped.push((witness, error));
                }
                result => result.and_then(|()| self.wait_for_witness(witness))?,
            }
        }
        Ok(skipped)
    }

    /// Returns once `witness` has opened its disk, or its shard has removed it.
    pub(crate) fn wait_for_witness(&self, witness: ReplicaId) -> Result<(), AgentError> {
        let is_open = |statuses: Statuses| statuses.values().any(|it| it.log.role == Role::Witness);
        self.wait_until(witness.shard, &format!("the witness {witness} to start"), |_| {
            let is_settled = self.deployment.get_state().topology.is_removed(witness)
                || fetch_statuses(self.deployment, std::iter::once(witness)).is_ok_and(is_open);
            is_settled.then_some(())
        })
    }

    /// Returns once the agents have given each open shard the witnesses for which there are machines.
    pub fn wait_for_witnesses(&self) -> Result<(), AgentError> {
        let state = self.deployment.get_state();
        let shards = (0..state.topology.open_shard_count()).map(ShardId);
        let counts = shards.zip(state.count_possible_witnesses()).filter(|&(_, count)| count > 0);
        for (shard, count) in counts {
            self.wait_until(shard, "its witnesses", |statuses| {
                let membership = &statuses[&find_leader(statuses, shard)?].log.membership;
                (membership.witnesses.len() >= count).then_some(())
            })?;
        }
        self.deployment.refresh_state().map(drop)
    }

    /// Returns the `result` of a step on `replica`, or success if its shard has removed it.
    fn ignore_error_if_removed(
        &self,
        replica: ReplicaId,
        result: Result<(), AgentError>,
    ) -> Result<(), AgentError> {
        match result {
            Err(_) if self.deployment.refresh_state()?.topology.is_removed(replica) => Ok(()),
            result => result,
        }
    }

    /// Makes `shard` serve again although it has lost saved entries.
    pub fn accept_rollback(&self, shard: ShardId) -> Result<(), AgentError> {
        self.check_shard(shard)?;
        self.start_era(shard)?;
        self.wait_until(shard, "the shard to serve", |statuses| {
            let leader = find_leader(statuses, shard)?;
            self.try_request(leader, &AdminRequest::AcceptRollback).then_some(())
        })?;
        self.confirm_eras(&[shard])
    }

    /// Gives the cluster map the eras in which `shards` serve. Agents never do that by themselves, because the
    /// copies of removed members begin an era too when they start.
    pub fn confirm_eras(&self, shards: &[ShardId]) -> Result<(), AgentError> {
        let replicas = shards.iter().flat_map(|&shard| self.list_replicas(shard));
        let (statuses, state) =
            (fetch_statuses(self.deployment, replicas)?, self.deployment.get_state());
        self.deployment.publish_eras(shards.iter().filter_map(|&shard| {
            let status = &statuses[&find_leader(&statuses, shard)?];
            // The era would drop a replica that only other copies of the state have.
            let mut copies = status.log.membership.voters.union(&status.log.membership.excluded);
            let is_complete =
                copies.all(|&index| state.find_host(ReplicaId { shard, index }).is_some());
            (status.is_serving && is_complete).then_some((shard, status.log.frontier.term.era()))
        }))
    }

    /// Fails unless `member` is a current replica.
    pub(crate) fn require_replica(&self, member: ReplicaId) -> Result<(), AgentError> {
        self.deployment.check_replica(member)?;
        if self.deployment.get_state().topology.is_witness(member) {
            let message =
                format!("{member} is a witness, which holds no data and which the agents replace");
            return Err(AgentError::InvalidRequest(message));
        }
        Ok(())
    }

    pub(crate) fn check_shard(&self, shard: ShardId) -> Result<(), AgentError> {
        if shard.0 >= self.deployment.get_state().topology.shard_count() {
            return Err(AgentError::InvalidRequest(format!("the cluster has no shard {shard}")));
        }
        Ok(())
    }

    /// Fences the disks that are absent. Returns once every voter that answers has applied an entry of
    /// the new era, so that any later leader knows of it.
    pub(crate) fn start_era(&self, shard: ShardId) -> Result<(), AgentError> {
        let mut previous_era = None;
        self.wait_until(shard, "the replicas to enter a new era", |statuses| {
            let leader = find_leader(statuses, shard)?;
            let log = &statuses[&leader].log;
            let after = *previous_era.get_or_insert(log.term.era());
            self.try_request(leader, &AdminRequest::StartEra { after });
            let mut voters =
                statuses.iter().filter(|(id, _)| log.membership.voters.contains(&id.index));
            let has_entered = |log: &LogStatus| log.frontier.term.era() > after;
            voters.all(|(_, it)| has_entered(&it.log) || it.log.role == Role::Foreign).then_some(())
        })
    }

    /// Returns once every shard has saved the eviction.
    pub fn evict_client(&self, client: ClientId) -> Result<(), AgentError> {
        let mut finished_count = 0;
        // A concurrent `add-shards` may have copied the evictions before this one was saved.
        while let shards = (finished_count..self.deployment.refresh_state()?.topology.shard_count())
            && !shards.is_empty()
        {
            finished_count = shards.end;
            for shard in shards.map(ShardId) {
                self.wait_until(shard, "the eviction to be saved", |statuses| {
                    let leader = find_leader(statuses, shard)?;
                    self.try_request(leader, &AdminRequest::EvictClient(client)).then_some(())
                })?;
            }
        }
        Ok(())
    }

    fn restart_replica(
        &self,
        replica: ReplicaId,
        restart: impl FnOnce() -> Result<(), AgentError>,
    ) -> Result<(), AgentError> {
        self.prepare_restart(&[replica])?;
        restart()?;
        self.wait_until_healthy(replica.shard).map(drop)
    }

    /// Returns once one round of statuses shows that all other replicas of the shards of `replicas` are
    /// healthy. One may fail during the wait for another shard, or during a transfer of the leadership.
    /// `replicas` may include witnesses.
    pub(crate) fn prepare_restart(&self, replicas: &[ReplicaId]) -> Result<(), AgentError> {
        let deadline = read_running_clock() + self.timeout;
        loop {
            replicas.iter().try_for_each(|&replica| self.move_leadership_from(replica))?;
            let shards = BTreeSet::from_iter(replicas.iter().map(|replica| replica.shard));
            let members = shards.into_iter().flat_map(|shard| self.list_replicas(shard));
            let statuses = fetch_statuses(self.deployment, members)?;
            let Some(replica) = replicas.iter().find(|&&replica| {
                let is_peer = |other, _| other != replica;
                let required_lsn = &mut Some(Lsn::default());
                self.find_healthy_leader(&statuses, replica.shard, required_lsn, is_peer).is_none()
            }) else {
                return Ok(());
            };
            if read_running_clock() >= deadline {
                return Err(AgentError::Failed(format!(
                    "a peer of {replica} has failed; see `flushline cluster status`"
                )));
            }
        }
    }

    /// Returns once the shard serves without `replica`.
    fn move_leadership_from(&self, replica: ReplicaId) -> Result<(), AgentError> {
        loop {
            let leader = self.wait_for_followers(replica.shard, |other, _| other != replica)?;
            let (state, others) = (self.deployment.get_state(), self.list_replicas(replica.shard));
            let successor =
                others.filter(|&other| other != replica).min_by_key(|&it| state.is_leaving(it));
            let Some(successor) = successor.filter(|_| leader == replica) else { return Ok(()) };
            self.ignore_error_if_removed(successor, self.transfer_leadership(successor))?;
            if !self.deployment.get_state().topology.is_removed(successor) {
                return Ok(());
            }
        }
    }

    /// Fails unless a quorum of the other replicas have verified their copies in full. Call it before
    /// erasing or removing `replica`, which may hold the last good copy of a record.
    pub fn verify_peers(&self, replica: ReplicaId) -> Result<(), AgentError> {
        let peers = self.list_replicas(replica.shard).filter(|&peer| peer != replica);
        let connections =
            peers.map(|peer| Ok((peer, self.deployment.create_server_connection(peer)?)));
        let results =
            verify_replicas(connections.collect::<Result<_, AgentError>>()?, self.timeout);
        let failures = results
            .iter()
            .filter_map(|(peer, result)| Some(format!("{peer} {}", result.as_ref().err()?)));
        let (failures, member_count) = (Vec::from_iter(failures), results.len() + 1);
        if results.len() - failures.len() > member_count / 2 {
            return Ok(());
        }
        Err(AgentError::Failed(format!("{replica} keeps its data: {}", failures.join("; "))))
    }

    fn wait_for_followers(
        &self,
        shard: ShardId,
        mut is_required: impl FnMut(ReplicaId, Option<Role>) -> bool,
    ) -> Result<ReplicaId, AgentError> {
        // Under load the frontier keeps moving, so followers must reach its first observed value.
        let mut required_lsn = None;
        self.wait_until(shard, "all replicas to follow a leader", |statuses| {
            self.find_healthy_leader(statuses, shard, &mut required_lsn, &mut is_required)
        })
    }

    /// Returns the serving leader if the required members follow it and have flushed `required_lsn`,
    /// which defaults to the frontier.
    fn find_healthy_leader(
        &self,
        statuses: &Statuses,
        shard: ShardId,
        required_lsn: &mut Option<Lsn>,
        mut is_required: impl FnMut(ReplicaId, Option<Role>) -> bool,
    ) -> Option<ReplicaId> {
        let leader = find_leader(statuses, shard).filter(|leader| statuses[leader].is_serving)?;
        let frontier = statuses[&leader].log.frontier;
        let required_lsn = *required_lsn.get_or_insert(frontier.lsn);
        let membership = &statuses[&leader].log.membership;
        let is_following = |replica: ReplicaId| {
            statuses.get(&replica).is_some_and(|status| {
                let log = &status.log;
                log.role == Role::Follower
                    && membership.voters.contains(&replica.index)
                    && !status.is_frozen
                    && log.term == frontier.term
                    && log.flushed >= required_lsn
            })
        };
        let mut others = self.list_replicas(shard).filter(|&id| {
            id != leader
                && is_required(id, statuses.get(&id).map(|status| status.log.role))
                && !membership.is_removed(id.index)
        });
        others.all(is_following).then_some(leader)
    }

    pub fn list_replicas(&self, shard: ShardId) -> impl Iterator<Item = ReplicaId> + use<> {
        Vec::from_iter(self.deployment.get_state().topology.list_members(shard)).into_iter()
    }

    /// Returns whether `replica` reported success.
    pub(crate) fn try_request(&self, replica: ReplicaId, request: &AdminRequest) -> bool {
        self.call_replica(replica, request) == Some(AdminReply::Done)
    }

    /// Returns `None` if `replica` does not answer.
    pub(crate) fn call_replica(
        &self,
        replica: ReplicaId,
        request: &AdminRequest,
    ) -> Option<AdminReply> {
        self.deployment.call_servers([replica], request, CALL_TIMEOUT).ok()?.remove(&replica)
    }

    pub(crate) fn wait_until<T>(
        &self,
        shard: ShardId,
        description: &str,
        mut condition: impl FnMut(&Statuses) -> Option<T>,
    ) -> Result<T, AgentError> {
        let start = read_running_clock();
        let mut refresh_time = start + REFRESH_INTERVAL;
        loop {
            if let Some(value) =
                condition(&fetch_statuses(self.deployment, self.list_replicas(shard))?)
            {
                return Ok(value);
            }
            if read_running_clock() - start >= self.timeout {
                return Err(AgentError::Failed(format!(
                    "shard {shard}: timed out after {:?} waiting for {description}; see \
                     `flushline cluster status`",
                    self.timeout
                )));
            }
            std::thread::sleep(POLL_INTERVAL);
            // A rebuild may have changed the members.
            if read_running_clock() >= refresh_time {
                self.deployment.refresh_state()?;
                refresh_time = read_running_clock() + REFRESH_INTERVAL;
            }
        }
    }
}
