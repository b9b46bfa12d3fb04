//! The true state of the machines, and of shards that consist only of a membership and a leader.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flushline_control::{Capacity, ClusterSettings, MachineRecord, MachineStatus};
use flushline_protocol::{
    FollowerStatus, LogStatus, Lsn, Membership, ReplicaId, ReplicaIndex, ReplicaStatus, Role,
    ShardId, Term, Timestamp,
};
use flushline_random::Random;

pub const LOG_BYTES: u64 = 64;
const SHARD_BYTES: u64 = 1000;
/// 125% of a shard's size, plus its log.
pub const REQUIRED_BYTES: u64 = 1314;

pub struct Machine {
    /// With every change of an operator, and every placement.
    pub record: MachineRecord,
    pub domain: usize,
    pub is_running: bool,
    /// If false, the agent answers but no server runs.
    pub runs_servers: bool,
    pub has_stalled_disk: bool,
    pub is_unfit_to_lead: bool,
    pub free_bytes: u64,
}

#[derive(Default)]
pub struct Shard {
    pub id: ShardId,
    pub membership: Membership,
    pub leader: Option<ReplicaIndex>,
    pub term: Term,
    /// Whether each member runs, and since when in this term it has or has not.
    presence: BTreeMap<ReplicaIndex, (bool, Timestamp)>,
    /// The machines of the learners that were cancelled since the last promotion.
    pub cancelled_hosts: Vec<Option<usize>>,
    pub total_cancellation_count: u32,
}

impl Shard {
    pub fn new(id: ShardId, replica_count: u8) -> Self {
        Self { id, membership: Membership::new(replica_count), ..Self::default() }
    }

    pub fn to_replica(&self, index: ReplicaIndex) -> ReplicaId {
        ReplicaId { shard: self.id, index }
    }

    /// Returns the learner and the member that it replaces.
    pub fn get_rebuild(&self) -> Option<(ReplicaId, ReplicaId)> {
        let (&learner, &replaced) = self.membership.learners.first_key_value()?;
        Some((self.to_replica(learner), self.to_replica(replaced?)))
    }
}

pub struct Model {
    pub now: Timestamp,
    pub machines: Vec<Machine>,
    pub shards: Vec<Shard>,
    pub settings: ClusterSettings,
    pub catch_up_time: Duration,
}

impl Model {
    pub fn get_shard(&self, replica: ReplicaId) -> &Shard {
        &self.shards[usize::from(replica.shard.0)]
    }

    pub fn find_host(&self, replica: ReplicaId) -> Option<usize> {
        self.machines.iter().position(|machine| machine.record.replicas.contains(&replica))
    }

    pub fn find_leader_host(&self, shard: &Shard) -> Option<usize> {
        self.find_host(shard.to_replica(shard.leader?))
    }

    pub fn list_members_on(&self, machine: usize) -> impl Iterator<Item = ReplicaId> {
        let replicas = self.machines[machine].record.replicas.iter().copied();
        replicas.filter(|&replica| self.get_shard(replica).membership.contains(replica.index))
    }

    /// Returns `None` for a member that does not run.
    pub fn get_uptime(&self, replica: ReplicaId) -> Option<Duration> {
        let &(is_running, start_time) = self.get_shard(replica).presence.get(&replica.index)?;
        is_running.then(|| self.now - start_time)
    }

    pub fn get_silence(&self, replica: ReplicaId) -> Duration {
        match self.get_shard(replica).presence.get(&replica.index) {
            Some(&(false, start_time)) => self.now - start_time,
            _ => Duration::ZERO,
        }
    }

    /// Whether an operator has drained the machine of `replica`, or has asked to move it.
    pub fn is_requested(&self, replica: ReplicaId) -> bool {
        self.machines.iter().any(|Machine { record, .. }| match record.status {
            MachineStatus::Active => record.requested_replicas.contains(&replica),
            _ => record.replicas.contains(&replica),
        })
    }

    pub fn list_eligible_machines(&self, replaced: ReplicaId) -> Vec<usize> {
        let shard = self.get_shard(replaced);
        let others = shard.membership.iter_members().filter(|&index| index != replaced.index);
        let hosts = others.filter_map(|index| self.find_host(shard.to_replica(index)));
        let used_domains = BTreeSet::from_iter(hosts.map(|host| self.machines[host].domain));
        let is_eligible = |Machine { record, domain, .. }: &Machine| {
            record.status == MachineStatus::Active
                && !record.replicas.contains(&replaced)
                && !used_domains.contains(domain)
        };
        (0..self.machines.len()).filter(|&index| is_eligible(&self.machines[index])).collect()
    }

    /// Omits the machines that do not run.
    pub fn measure_capacities(&self) -> BTreeMap<usize, Capacity> {
        let is_learner =
            |id: &ReplicaId| self.get_shard(*id).membership.learners.contains_key(&id.index);
        let measure_capacity = |machine: usize| Capacity {
            free_bytes: self.machines[machine].free_bytes,
            rebuild_count: self.list_members_on(machine).filter(is_learner).count() as u32,
            replica_count: self.list_members_on(machine).count(),
        };
        self.list_running_machines().map(|machine| (machine, measure_capacity(machine))).collect()
    }

    pub fn list_running_machines(&self) -> impl Iterator<Item = usize> {
        (0..self.machines.len()).filter(|&machine| self.machines[machine].is_running)
    }

    pub fn get_status(&self, replica: ReplicaId) -> Option<ReplicaStatus> {
        self.get_uptime(replica)?;
        let (shard, machine) = (self.get_shard(replica), &self.machines[self.find_host(replica)?]);
        let role = match shard.leader {
            _ if !shard.membership.voters.contains(&replica.index) => Role::Learner,
            Some(leader) if leader == replica.index => Role::Leader,
            Some(_) => Role::Follower,
            None => Role::Candidate,
        };
        let members = shard.membership.iter_members();
        let followers = members.filter(|&index| role == Role::Leader && index != replica.index);
        let describe_follower = |index| FollowerStatus {
            index,
            silence_ms: self.get_silence(shard.to_replica(index)).as_millis() as u64,
            ..Default::default()
        };
        let log = LogStatus {
            role,
            term: shard.term,
            leader: shard.leader,
            appended: Lsn(self.now.0),
            flushed: Lsn(if machine.has_stalled_disk { 0 } else { self.now.0 }),
            used_bytes: SHARD_BYTES,
            membership: shard.membership.clone(),
            followers: followers.map(describe_follower).collect(),
            is_unfit_to_lead: machine.is_unfit_to_lead,
            ..Default::default()
        };
        Some(ReplicaStatus { log, is_serving: role == Role::Leader, ..Default::default() })
    }

    /// Elects leaders and promotes learners. Only the replicas in `running` take part.
    pub fn advance_shards(&mut self, running: &BTreeSet<ReplicaId>, random: &mut Random) {
        let now = self.now;
        for Shard { id, membership, leader, term, presence, cancelled_hosts, .. } in
            &mut self.shards
        {
            let is_running = |index| running.contains(&ReplicaId { shard: *id, index });
            let has_quorum = membership.has_quorum(is_running);
            let mut candidates = Vec::from_iter(membership.voters.iter().copied());
            candidates.retain(|&index| has_quorum && is_running(index));
            if leader.is_none_or(|leader| !candidates.contains(&leader)) {
                *leader = has_quorum.then(|| random.sample_choice(&candidates));
                term.0 += 1;
                presence.clear();
            }
            presence.retain(|&index, (was_running, _)| *was_running == is_running(index));
            for index in membership.iter_members() {
                presence.entry(index).or_insert((is_running(index), now));
            }
            if let Some((&learner, &Some(replaced))) = membership.learners.first_key_value()
                && has_quorum
                && is_running(learner)
                && now - presence[&learner].1 >= self.catch_up_time
            {
                membership.learners.clear();
                membership.voters.insert(learner);
                membership.voters.remove(&replaced);
                leader.take_if(|leader| *leader == replaced);
                cancelled_hosts.clear();
            }
        }
    }

    pub fn transfer_leadership(&mut self, to: ReplicaId) {
        let shard = &mut self.shards[usize::from(to.shard.0)];
        (shard.leader, shard.term) = (Some(to.index), Term(shard.term.0 + 1));
        shard.presence.values_mut().for_each(|(_, start_time)| *start_time = self.now);
    }
}
