//! Resumes the shards that no safe rule can restart.
//!
//! `cluster resume` and `cluster force-start` differ only in the members that they force. Each forced
//! member gets the same era, and the end of the most advanced running log as a floor for its votes. The
//! result therefore depends on neither the order nor the timing of the requests.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use flushline_agent::{AgentError, RemovedDisk, RestartMode, run_in_parallel};
use flushline_protocol::{
    AdminRequest, Configuration, Era, ForcedStart, LogPosition, LogStatus, Membership, ReplicaId,
    Role, ShardId,
};
use flushline_transport::read_running_clock;

use crate::Operator;
use crate::status::{Statuses, fetch_statuses, find_leader, is_stale_copy};

/// Bounds the threads and file descriptors of a resumption.
const MAX_PARALLEL_SHARDS: usize = 64;
/// Longer than an election or an agent's restart of a server, after which a shard needs no forced start.
const MIN_STOP_TIME: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A shard without a serving leader. Its text says what resuming it risks.
pub struct StoppedShard {
    shard: ShardId,
    quorum_size: usize,
    /// The latest era of any member that answers.
    era: Era,
    /// The members that can vote once forced, the most advanced first.
    present: Vec<(ReplicaId, DiskState)>,
    absent: Vec<ReplicaId>,
    /// Whether `present` and `absent` may replace the voters of a log that lacks a promotion.
    are_members_final: bool,
    /// Whether every quorum that can have saved an operation has a member in `present` with data.
    has_copy_in_every_quorum: bool,
    /// The witness that has recorded the highest position, with that position.
    witnessed: Option<(LogPosition, ReplicaId)>,
    /// The only data of the shard, after a restore of disks that predate all members.
    removed_disk: Option<RemovedDisk>,
    /// Why its disks could not be reopened or copied. It is then not resumed.
    preparation_error: Option<AgentError>,
}

/// Ordered from the least useful disk for a resumption to the most advanced.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum DiskState {
    /// It would win an election against a current disk that has more operations. A forced start erases it.
    StaleCopy,
    /// It may hold saved entries, and a forced start erases it.
    Unreadable,
    Recovering,
    Empty,
    Flushed(LogPosition),
}

impl DiskState {
    fn new(log: &LogStatus, logs: &BTreeMap<ReplicaId, &LogStatus>) -> Self {
        match log.role {
            _ if is_stale_copy(log, logs.values().copied()) => Self::StaleCopy,
            Role::Recovering => Self::Recovering,
            _ if !log.is_disk_open => Self::Unreadable,
            _ if !log.has_data => Self::Empty,
            _ => Self::Flushed(log.flushed_position),
        }
    }
}

/// Whether `replica` is a voter or an excluded member.
fn holds_copy(membership: &Membership, replica: ReplicaId) -> bool {
    membership.contains(replica.index) && !membership.learners.contains_key(&replica.index)
}

/// Returns the last configuration in the most advanced of `logs`.
fn find_latest_configuration<'a>(
    logs: &BTreeMap<ReplicaId, &'a LogStatus>,
) -> Option<&'a Configuration> {
    let copies =
        logs.values().filter(|log| log.has_data && !is_stale_copy(log, logs.values().copied()));
    Some(&copies.max_by_key(|log| log.flushed_position)?.latest_configuration)
}

impl StoppedShard {
    /// `members` are those of the cluster map, each with its status if it answers.
    fn new(
        shard: ShardId,
        replica_count: usize,
        mut members: BTreeMap<ReplicaId, Option<&LogStatus>>,
    ) -> Self {
        let quorum_size = replica_count / 2 + 1;
        // During a rebuild, the map has a new member beside the one that it replaces.
        let is_rebuilding = members.len() > replica_count;
        let newest_member = members.keys().next_back().copied();
        let mut logs = BTreeMap::from_iter(
            members
                .iter()
                .filter_map(|(&replica, log)| Some((replica, (*log)?)))
                .filter(|(_, log)| !matches!(log.role, Role::Foreign | Role::Removed)),
        );
        let terms = logs.values().map(|log| log.term.max(log.flushed_position.term));
        let era = terms.max().unwrap_or_default().era();
        if is_rebuilding && let Some(latest) = find_latest_configuration(&logs) {
            members.retain(|replica, _| !latest.membership.is_removed(replica.index));
            logs.retain(|replica, _| members.contains_key(replica));
        }
        let configuration = find_latest_configuration(&logs);
        let mut present =
            Vec::from_iter(logs.iter().map(|(&id, log)| (id, DiskState::new(log, &logs))));
        let best_disk = present.iter().map(|(_, disk)| *disk).max();
        // The previous voters are preferred, because one that is not forced could elect a second
        // leader with an absent one.
        let has_previous_quorum =
            configuration.is_some_and(|Configuration { membership, .. }| {
                present.iter().filter(|(replica, _)| holds_copy(membership, *replica)).count()
                    >= quorum_size
            });
        // Otherwise an unfinished change is completed if its members have a quorum and the most advanced log.
        let next = configuration.and_then(|current| current.next.as_ref()).filter(|next| {
            let mut copies = present.iter().filter(|(replica, _)| holds_copy(next, *replica));
            !has_previous_quorum
                && members.keys().filter(|&&replica| holds_copy(next, replica)).count()
                    == replica_count
                && copies.clone().count() >= quorum_size
                && copies.any(|(_, disk)| Some(*disk) == best_disk)
        });
        let lacks_vote = |replica: ReplicaId| match (next, configuration) {
            _ if !is_rebuilding => false,
            (Some(next), _) => !holds_copy(next, replica),
            (None, Some(Configuration { membership, .. })) => {
                membership.learners.contains_key(&replica.index)
                    || Some(replica) == newest_member && !membership.contains(replica.index)
            }
            (None, None) => false,
        };
        present.sort_by_key(|&(replica, disk)| (Reverse(disk), lacks_vote(replica)));
        // A learner counts only if it is ahead of every other member, and is then promoted to lead.
        let first = present.first().map(|(replica, _)| *replica);
        let copies = present.iter().filter(|(_, disk)| matches!(disk, DiskState::Flushed(_)));
        let copies = BTreeSet::from_iter(copies.map(|(replica, _)| replica.index));
        present.retain(|&(replica, _)| !lacks_vote(replica) || Some(replica) == first);
        let absent = members.into_keys().filter(|id| !logs.contains_key(id) && !lacks_vote(*id));
        Self {
            shard,
            quorum_size,
            era,
            present,
            absent: absent.collect(),
            are_members_final: !is_rebuilding || next.is_some(),
            has_copy_in_every_quorum: configuration.is_some_and(|configuration| {
                configuration.iter_memberships().all(|membership| {
                    membership.voters.difference(&copies).count() < membership.quorum_size()
                })
            }) && copies.len() >= quorum_size,
            witnessed: None,
            removed_disk: None,
            preparation_error: None,
        }
    }

    pub fn can_resume(&self) -> bool {
        self.preparation_error.is_none()
            && self.present.len() >= self.quorum_size
            && self.iter_positions().next().is_some()
    }

    fn has_only_empty_disks(&self) -> bool {
        self.present.iter().all(|(_, disk)| *disk == DiskState::Empty)
    }

    /// Yields the end of each log with data, the most advanced first.
    fn iter_positions(&self) -> impl Iterator<Item = LogPosition> {
        self.present.iter().filter_map(|(_, disk)| match disk {
            DiskState::Flushed(position) => Some(*position),
            _ => None,
        })
    }

    fn list_stale_copies(&self) -> impl Iterator<Item = ReplicaId> {
        let copies = self.present.iter().filter(|(_, disk)| *disk == DiskState::StaleCopy);
        copies.map(|(replica, _)| *replica)
    }

    /// Omits the unreadable disks that a quorum does not need. Those stay untouched until a quorum has
    /// verified its copies.
    fn list_forced_members(&self) -> impl Iterator<Item = ReplicaId> {
        let members = self.present.iter().enumerate();
        members
            .filter(|(index, (_, disk))| {
                *index < self.quorum_size || *disk != DiskState::Unreadable
            })
            .map(|(_, (replica, _))| *replica)
    }

    /// The clock orders two resumptions even if no running member has seen the earlier one.
    fn build_forced_start(&self) -> ForcedStart {
        let clock_era = Era(UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
        let present = self.present.iter().map(|(replica, _)| replica);
        let members = present.chain(&self.absent).map(|replica| replica.index);
        ForcedStart {
            members: members.filter(|_| self.are_members_final).collect(),
            stale_copies: self.list_stale_copies().map(|replica| replica.index).collect(),
            era: clock_era.max(Era(self.era.0 + 1)),
            min_position: self.iter_positions().next().unwrap_or_default(),
        }
    }
}

impl fmt::Display for StoppedShard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let present = self.present.iter().map(|(replica, disk)| match disk {
            DiskState::StaleCopy => format!("{replica} has an older copy, which is erased"),
            DiskState::Unreadable => format!("{replica} has a disk that does not open"),
            DiskState::Recovering => format!("{replica} is still opening its disk"),
            DiskState::Empty => format!("{replica} has no data"),
            DiskState::Flushed(position) => format!("{replica} has flushed {position}"),
        });
        let members =
            present.chain(self.absent.iter().map(|replica| format!("{replica} is absent")));
        write!(formatter, "shard {}: {}. ", self.shard, Vec::from_iter(members).join(", "))?;
        if let Some(error) = &self.preparation_error {
            return write!(formatter, "It cannot resume: {error}.");
        }
        if let Some(RemovedDisk { replica, log_end, .. }) = self.removed_disk {
            return write!(
                formatter,
                "It resumes from a copy of the disk of the removed member {replica}. Operations saved after {log_end} are lost."
            );
        }
        let Some(position) = self.iter_positions().next().filter(|_| self.can_resume()) else {
            let quorum_size = self.quorum_size;
            return write!(
                formatter,
                "It cannot resume until {quorum_size} members run and one has data."
            );
        };
        if let Some((recorded, witness)) = self.witnessed.filter(|recorded| recorded.0 > position) {
            write!(
                formatter,
                "The witness {witness} has recorded {recorded}, so operations saved after {position} are lost."
            )
        } else if self.has_copy_in_every_quorum {
            write!(
                formatter,
                "Operations saved after {position} exist only if one of these disks is an old copy, and are then lost."
            )
        } else {
            write!(formatter, "Operations saved after {position} may exist, and are lost.")
        }
    }
}

/// Whether `shard` has no leader, one on a stale copy, or one that has committed nothing and sends no
/// snapshot. Damage on the leader suspends a snapshot that a member has begun to install.
fn is_stopped(statuses: &Statuses, shard: ShardId) -> bool {
    find_leader(statuses, shard).is_none_or(|leader| {
        let mut members = statuses.iter().filter(|(replica, _)| replica.shard == shard);
        let log = &statuses[&leader].log;
        is_stale_copy(log, members.clone().map(|(_, status)| &status.log))
            || log.frontier.term < log.term
                && (log.integrity.damaged_count > 0
                    || members.all(|(_, status)| status.log.installed_chunk_count == 0))
    })
}

fn find_rollback_error(statuses: &Statuses, shard: ShardId) -> Option<AgentError> {
    let rollback = statuses[&find_leader(statuses, shard)?].rollback?;
    Some(AgentError::Failed(format!("shard {shard}: {rollback}")))
}

/// Runs `function` for `shards` in parallel, because a silent member delays each status query of its shard.
fn run_for_each_shard<Shard: Sync, Output: Send>(
    shards: &[Shard],
    function: impl Fn(&Shard) -> Result<Output, AgentError> + Sync,
) -> Result<Vec<Output>, AgentError> {
    let mut outputs = Vec::new();
    for batch in shards.chunks(MAX_PARALLEL_SHARDS) {
        let results = run_in_parallel(batch, |shard| Ok(function(shard)));
        for result in results.map_err(AgentError::from_failure)? {
            outputs.push(result?);
        }
    }
    Ok(outputs)
}

impl Operator<'_> {
    pub fn list_stopped_shards(&self) -> Result<Vec<StoppedShard>, AgentError> {
        let mut shards = self.describe_shards(is_stopped)?;
        for stopped in shards.iter_mut().filter(|stopped| stopped.has_only_empty_disks()) {
            stopped.removed_disk = self.deployment.find_removed_disk(stopped.shard);
        }
        self.add_witness_records(&mut shards).map(|()| shards)
    }

    /// A resumption overrules the witnesses and the cluster map, so its era must be above theirs.
    fn add_witness_records(&self, shards: &mut [StoppedShard]) -> Result<(), AgentError> {
        let topology = &self.deployment.get_state().topology;
        let witnesses = shards.iter().flat_map(|stopped| topology.list_witnesses(stopped.shard));
        let statuses = fetch_statuses(self.deployment, witnesses)?;
        for stopped in shards {
            stopped.era = stopped.era.max(topology.get_era(stopped.shard));
            for (&witness, status) in statuses.iter().filter(|(id, _)| id.shard == stopped.shard) {
                stopped.era = stopped.era.max(status.log.term.era());
                stopped.witnessed =
                    stopped.witnessed.max(Some((status.log.flushed_position, witness)));
            }
        }
        Ok(())
    }

    /// Describes the shards that satisfy `predicate` in one round of statuses.
    fn describe_shards(
        &self,
        predicate: impl Fn(&Statuses, ShardId) -> bool,
    ) -> Result<Vec<StoppedShard>, AgentError> {
        let topology = &self.deployment.get_state().topology;
        let statuses = fetch_statuses(self.deployment, topology.list_replicas().map(|(id, _)| id))?;
        let shards = topology.config().list_shards().filter(|&shard| predicate(&statuses, shard));
        Ok(shards.map(|shard| self.describe_shard(shard, &statuses)).collect())
    }

    /// Reopens or copies the disks of the stopped shards, and returns those that stay stopped for
    /// `MIN_STOP_TIME` afterwards. A shard for which a step fails does not affect the others.
    pub fn prepare_resumption(&self) -> Result<Vec<StoppedShard>, AgentError> {
        let (mut errors, mut adopters) = (BTreeMap::new(), BTreeSet::new());
        let mut shards = self.describe_shards(is_stopped)?;
        let results = run_for_each_shard(&shards, |stopped| {
            Ok(self.reopen_disks(stopped.shard).err().map(|error| (stopped.shard, error)))
        })?;
        errors.extend(results.into_iter().flatten());
        shards = self.confirm_stops(shards, is_stopped)?;
        if shards.iter().any(StoppedShard::has_only_empty_disks) {
            for stopped in shards.iter().filter(|stopped| stopped.has_only_empty_disks()) {
                match self.adopt_removed_disk(stopped.shard) {
                    Ok(has_adopted) => adopters.extend(has_adopted.then_some(stopped.shard)),
                    Err(error) => _ = errors.insert(stopped.shard, error),
                }
            }
            // A copy can take hours, in which any shard may recover. A leader on the copied disk may
            // still need the forced start, which accepts its rollback.
            shards = self.confirm_stops(shards, |statuses, shard| {
                let is_serving =
                    find_leader(statuses, shard).is_some_and(|leader| statuses[&leader].is_serving);
                is_stopped(statuses, shard) || adopters.contains(&shard) && !is_serving
            })?;
        }
        for stopped in &mut shards {
            stopped.preparation_error = errors.remove(&stopped.shard);
        }
        self.add_witness_records(&mut shards).map(|()| shards)
    }

    /// Returns the last state of those `shards` that satisfy `predicate` throughout `MIN_STOP_TIME`.
    fn confirm_stops(
        &self,
        mut shards: Vec<StoppedShard>,
        predicate: impl Fn(&Statuses, ShardId) -> bool,
    ) -> Result<Vec<StoppedShard>, AgentError> {
        let deadline = read_running_clock() + MIN_STOP_TIME;
        loop {
            let is_final = read_running_clock() >= deadline;
            let earlier = BTreeSet::from_iter(shards.iter().map(|stopped| stopped.shard));
            shards = self.describe_shards(|statuses, shard| {
                earlier.contains(&shard) && predicate(statuses, shard)
            })?;
            if is_final || shards.is_empty() {
                return Ok(shards);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Copies the disk of a removed member to the first member of `shard`, if only the former has
    /// data. Returns whether it did.
    fn adopt_removed_disk(&self, shard: ShardId) -> Result<bool, AgentError> {
        let disk = self.deployment.find_removed_disk(shard);
        let Some((disk, target)) = disk.zip(self.list_replicas(shard).next()) else {
            return Ok(false);
        };
        self.deployment.copy_removed_disk(disk, target)?;
        self.wait_until(shard, &format!("{target} to open the copied disk"), |statuses| {
            statuses.get(&target)?.log.has_data.then_some(true)
        })
    }

    /// Restarts the members whose disks did not open, because a read error may have been transient.
    /// Returns the state of `shard` once no member is still opening its disk.
    fn reopen_disks(&self, shard: ShardId) -> Result<StoppedShard, AgentError> {
        let mut awaited = Vec::new();
        for (replica, status) in fetch_statuses(self.deployment, self.list_replicas(shard))? {
            if !status.log.is_disk_open && matches!(status.log.role, Role::Learner | Role::Foreign)
            {
                self.deployment.restart_server(replica, RestartMode::KeepDisk)?;
                awaited.push(replica);
            }
        }
        self.wait_until(shard, "the running replicas to open their disks", |statuses| {
            let is_finished = awaited.iter().all(|replica| statuses.contains_key(replica))
                && statuses.values().all(|status| status.log.role != Role::Recovering);
            is_finished.then(|| self.describe_shard(shard, statuses))
        })
    }

    /// Returns the new leader or the error of each shard. It forces all `shards` before it waits for
    /// one, so that their rollback checks reach each other.
    pub fn resume_shards(
        &self,
        shards: &[&StoppedShard],
    ) -> Result<Vec<Result<ReplicaId, AgentError>>, AgentError> {
        let eras = run_for_each_shard(shards, |stopped| {
            Ok((stopped.shard, self.force_members(stopped, stopped.list_forced_members())))
        })?;
        let forced = eras.iter().filter_map(|(shard, era)| Some((*shard, *era.as_ref().ok()?)));
        self.deployment.publish_eras(forced)?;
        run_for_each_shard(&eras, |(shard, era)| {
            Ok(era.clone().and_then(|era| self.wait_for_resumption(*shard, era, |_| true)))
        })
    }

    /// Resumes the shard of `absent` if that member does not answer, and a quorum of the others have
    /// never flushed an entry. Such a shard has saved nothing.
    pub(crate) fn resume_unused_shard(&self, absent: ReplicaId) -> Result<(), AgentError> {
        let statuses = fetch_statuses(self.deployment, self.list_replicas(absent.shard))?;
        let (stopped, unused) =
            (self.describe_shard(absent.shard, &statuses), DiskState::Flushed(Default::default()));
        if !statuses.contains_key(&absent)
            && stopped.can_resume()
            && stopped.present.iter().all(|(_, disk)| *disk == unused)
        {
            self.resume_shards(&[&stopped])?.pop().transpose()?;
        }
        Ok(())
    }

    /// Makes a replica that waits for absent peers join without them. Returns the leader.
    pub fn force_start(&self, replica: ReplicaId) -> Result<ReplicaId, AgentError> {
        self.require_replica(replica)?;
        let statuses = fetch_statuses(self.deployment, self.list_replicas(replica.shard))?;
        let is_waiting = statuses.get(&replica).is_some_and(|status| match status.log.role {
            Role::Restarting | Role::Learner => true,
            Role::Recovering | Role::Foreign | Role::Removed => false,
            _ => is_stopped(&statuses, replica.shard),
        });
        if !is_waiting {
            let message = format!("{replica} is not waiting for its peers");
            return Err(AgentError::InvalidRequest(message));
        }
        let mut stopped = [self.reopen_disks(replica.shard)?];
        self.add_witness_records(&mut stopped)?;
        let era = self.force_members(&stopped[0], [replica].into_iter())?;
        self.deployment.publish_eras([(replica.shard, era)])?;
        self.wait_for_resumption(replica.shard, era, |statuses| {
            let role = statuses.get(&replica).map(|status| status.log.role);
            matches!(role, Some(Role::Follower | Role::Leader))
        })
    }

    /// Returns once every shard serves. Fails at once for a shard that needs `accept-rollback`, unless one
    /// of `resumed_leaders` is its member: a late answer of a peer reveals only the accepted loss.
    pub fn wait_for_all_shards(&self, resumed_leaders: &[ReplicaId]) -> Result<(), AgentError> {
        let is_resumed = |shard| resumed_leaders.iter().any(|leader| leader.shard == shard);
        self.deployment.get_state().topology.config().list_shards().try_for_each(|shard| {
            if is_resumed(shard) {
                return self.wait_for_resumption(shard, Era(0), |_| true).map(drop);
            }
            self.wait_until(shard, "a serving leader", |statuses| {
                let status = &statuses[&find_leader(statuses, shard)?];
                let error = find_rollback_error(statuses, shard).or_else(|| {
                    // A shard on copies does not serve while a shard that it waits for has a rollback.
                    let mut peers = status.awaited_shards.iter().filter(|&&peer| !is_resumed(peer));
                    let replicas = peers.clone().flat_map(|&peer| self.list_replicas(peer));
                    let statuses = fetch_statuses(self.deployment, replicas).ok()?;
                    peers.find_map(|&peer| find_rollback_error(&statuses, peer))
                });
                error.map(Err).or(status.is_serving.then_some(Ok(())))
            })?
        })
    }

    /// Returns the new era.
    fn force_members(
        &self,
        stopped: &StoppedShard,
        members: impl Iterator<Item = ReplicaId>,
    ) -> Result<Era, AgentError> {
        let start = stopped.build_forced_start();
        let request = AdminRequest::ForceStart(start.clone());
        // The stale copies go first, because their answers would raise the floor of the others.
        for mut pending in [Vec::from_iter(stopped.list_stale_copies()), Vec::from_iter(members)] {
            self.wait_until(stopped.shard, "the replicas to accept a forced start", |_| {
                pending.retain(|&replica| !self.try_request(replica, &request));
                pending.is_empty().then_some(())
            })?;
        }
        Ok(start.era)
    }

    /// Returns the leader once it serves in `era` and `condition` holds. Accepts the rollback that the
    /// other shards report, which is the loss that the operator has accepted.
    fn wait_for_resumption(
        &self,
        shard: ShardId,
        era: Era,
        condition: impl Fn(&Statuses) -> bool,
    ) -> Result<ReplicaId, AgentError> {
        self.wait_until(shard, "a serving leader", |statuses| {
            let leader = find_leader(statuses, shard)
                .filter(|leader| statuses[leader].log.term.era() >= era)?;
            if statuses[&leader].rollback.is_some() {
                self.try_request(leader, &AdminRequest::AcceptRollback);
            }
            (statuses[&leader].is_serving && condition(statuses)).then_some(leader)
        })
    }

    fn describe_shard(&self, shard: ShardId, statuses: &Statuses) -> StoppedShard {
        let members =
            self.list_replicas(shard).map(|id| (id, statuses.get(&id).map(|status| &status.log)));
        let replica_count = usize::from(self.deployment.config().cluster.replicas);
        StoppedShard::new(shard, replica_count, members.collect())
    }
}

#[cfg(test)]
mod tests {
    use flushline_protocol::{Lsn, ReplicaIndex, Term};

    use super::*;

    fn build_position(lsn: u64) -> LogPosition {
        LogPosition { term: Term(1), lsn: Lsn(lsn) }
    }

    fn build_membership(voters: &[u8], learners: &[u8]) -> Membership {
        Membership {
            voters: voters.iter().copied().map(ReplicaIndex).collect(),
            learners: learners.iter().map(|&index| (ReplicaIndex(index), None)).collect(),
            index_count: voters.iter().chain(learners).max().map_or(0, |&it| u16::from(it) + 1),
            ..Membership::default()
        }
    }

    /// Each of `logs` is a replica's index and last LSN, which is 0 for an empty disk.
    fn build_shard(
        members: &[u8],
        logs: &[(u8, u64)],
        membership: &Membership,
        next: Option<&Membership>,
    ) -> StoppedShard {
        let (membership, next) = (membership.clone(), next.cloned());
        let configuration = Configuration { membership, next, ..Configuration::default() };
        let logs = BTreeMap::from_iter(logs.iter().map(|&(index, lsn)| {
            let log = LogStatus {
                role: Role::Restarting,
                is_disk_open: true,
                has_data: lsn > 0,
                flushed_position: build_position(lsn),
                latest_configuration: Box::new(configuration.clone()),
                ..LogStatus::default()
            };
            (index, log)
        }));
        let members = members.iter().map(|index| {
            (ReplicaId { shard: ShardId(0), index: ReplicaIndex(*index) }, logs.get(index))
        });
        StoppedShard::new(ShardId(0), 3, members.collect())
    }

    fn list_forced_indexes(stopped: &StoppedShard) -> Vec<u8> {
        stopped.list_forced_members().map(|replica| replica.index.0).collect()
    }

    /// LOSS-8.
    #[test]
    fn forced_start_has_the_most_advanced_log_as_its_floor() {
        let stopped = build_shard(&[0, 1, 2], &[(0, 4), (1, 9)], &Membership::new(3), None);
        assert_eq!(stopped.build_forced_start().min_position, build_position(9));
    }

    /// LOSS-60.
    #[test]
    fn copy_is_erased_only_if_a_current_disk_of_its_era_has_more_operations() {
        let build_log = |is_disk_current, operation_lsn, term| LogStatus {
            role: Role::Follower,
            is_disk_open: true,
            has_data: true,
            is_disk_current,
            last_operation_position: build_position(operation_lsn),
            flushed_position: LogPosition { term: Term(term), lsn: Lsn(operation_lsn + 1) },
            ..LogStatus::default()
        };
        let current = build_log(true, 8, 2);
        for (other, is_erased) in [
            (build_log(false, 5, 4), true),
            (build_log(false, 5, 1), false),
            (build_log(false, 8, 4), false),
            (build_log(false, 9, 4), false),
            (build_log(true, 5, 4), false),
            (build_log(false, 5, 1_000_001), false),
        ] {
            let build_id = |index| ReplicaId { shard: ShardId(0), index: ReplicaIndex(index) };
            let members = (0..).map(build_id).zip([Some(&current), Some(&other), None]);
            let start = StoppedShard::new(ShardId(0), 3, members.collect()).build_forced_start();
            assert_eq!(start.stale_copies.len(), usize::from(is_erased), "{other:?}");
            let best = current.flushed_position.max(other.flushed_position);
            assert_eq!(start.min_position, if is_erased { current.flushed_position } else { best });
        }
    }

    /// LOSS-56.
    #[test]
    fn learner_is_no_copy_of_the_saved_operations() {
        let membership = build_membership(&[0, 1, 2], &[3]);
        for (logs, is_loss_possible) in
            [(&[(2, 4), (3, 9)][..], true), (&[(0, 4), (2, 4), (3, 9)], false)]
        {
            let text = build_shard(&[0, 1, 2, 3], logs, &membership, None).to_string();
            assert_eq!(text.ends_with("may exist, and are lost."), is_loss_possible, "{text}");
        }
    }

    /// HANG-93.
    #[test]
    fn only_members_with_a_vote_in_the_latest_configuration_are_forced() {
        let promoted = build_membership(&[0, 2, 3], &[]);
        let removal = build_shard(&[0, 1, 2, 3], &[(0, 8), (1, 9), (3, 8)], &promoted, None);
        assert_eq!(list_forced_indexes(&removal), [0, 3]);
        assert_eq!(removal.build_forced_start().min_position, build_position(8));
        for membership in [promoted, build_membership(&[0, 2, 3], &[4])] {
            let stopped = build_shard(&[0, 2, 3, 4], &[(2, 9), (3, 9), (4, 0)], &membership, None);
            assert_eq!(list_forced_indexes(&stopped), [2, 3]);
            assert!(stopped.has_copy_in_every_quorum);
        }
    }

    /// HANG-93, LOSS-59.
    #[test]
    fn unfinished_promotion_resumes_with_the_voters_that_have_the_most_advanced_log() {
        let (old, new) = (build_membership(&[0, 1, 2], &[3]), build_membership(&[0, 2, 3], &[]));
        for (logs, forced, named, has_every_copy) in [
            (&[(0, 9), (3, 8)][..], [0, 3], &[0, 2, 3][..], false),
            (&[(0, 9), (1, 9), (3, 9)], [0, 1], &[], true),
            (&[(0, 9), (1, 8), (3, 9)], [0, 1], &[], true),
            (&[(0, 8), (1, 9), (3, 8)], [1, 0], &[], true),
            (&[(0, 9), (1, 9)], [0, 1], &[], false),
        ] {
            let stopped = build_shard(&[0, 1, 2, 3], logs, &old, Some(&new));
            let members = stopped.build_forced_start().members;
            assert_eq!(list_forced_indexes(&stopped), forced, "{logs:?}");
            assert_eq!(Vec::from_iter(members.iter().map(|member| member.0)), named, "{logs:?}");
            assert_eq!(stopped.has_copy_in_every_quorum, has_every_copy, "{logs:?}");
        }
    }
}
