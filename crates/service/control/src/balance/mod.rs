//! Spreads the leaders by their load and by the size of each machine. `docs/spec/machines.md` has the rules.
//!
//! The agent of a follower takes a leadership over, one at a time, so two busy leaders never move to one idle
//! machine together. The agent of a leader moves a replica only if no member has a better machine.

mod follower;
mod load;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flushline_protocol::{AdminRequest, ReplicaId, ReplicaStatus, ShardId, Timestamp};
use flushline_random::Random;

use self::follower::FollowerMonitor;
use self::load::LoadMeter;
pub use self::load::MachineLoad;
use crate::control_core::Context;
use crate::rebuild::compute_required_bytes;
use crate::{Capacity, ControlCall, LocalStatuses};

const POLL_INTERVAL: Duration = Duration::from_secs(5);
/// So many consecutive polls must speak for a move. They span more than the time over which a load is averaged.
const REQUIRED_POLL_COUNT: u32 = 4;
/// After a takeover, the machine's load takes this long to include the new leader.
const SETTLING_TIME: Duration = Duration::from_secs(5);
/// The load of a machine that has stopped answering still counts for this time.
const MAX_LOAD_AGE: Duration = Duration::from_secs(60);
/// A replica moves only after its leader's machine has had this load per core for `REPLICA_MOVE_DELAY`.
const MIN_BUSY_LOAD_PER_CORE: f64 = 50_000.0;
const REPLICA_MOVE_DELAY: Duration = Duration::from_secs(300);
const SURVEY_INTERVAL: Duration = Duration::from_secs(60);
const MAX_SURVEYED_MACHINES: usize = 32;
/// Balancing leaves the later member indexes of a shard to its repairs.
const MAX_USED_INDEX: u8 = 64;

struct RemoteLoad {
    time: Timestamp,
    load: MachineLoad,
    capacity: Capacity,
}

pub struct Balancer {
    random: Random,
    pub own_load: MachineLoad,
    meters: BTreeMap<ReplicaId, LoadMeter>,
    followers: BTreeMap<ReplicaId, FollowerMonitor>,
    /// By machine.
    remote_loads: BTreeMap<usize, RemoteLoad>,
    poll_time: Timestamp,
    /// No leader moves here before this time.
    settling_end: Timestamp,
    /// When this machine was last below `MIN_BUSY_LOAD_PER_CORE`, or asked for a replica to move.
    busy_since: Option<Timestamp>,
    survey_time: Timestamp,
    /// When the answers to the latest survey are evaluated.
    evaluation_time: Option<Timestamp>,
}

impl Balancer {
    pub fn new(core_count: usize, seed: u64) -> Self {
        Self {
            random: Random::new(seed),
            own_load: MachineLoad { core_count, ..MachineLoad::default() },
            meters: BTreeMap::new(),
            followers: BTreeMap::new(),
            remote_loads: BTreeMap::new(),
            poll_time: Timestamp(0),
            settling_end: Timestamp(0),
            busy_since: None,
            survey_time: Timestamp(0),
            evaluation_time: None,
        }
    }

    pub fn advance(&mut self, context: &mut Context, statuses: &LocalStatuses) {
        let now = context.now;
        self.measure_leaders(now, statuses);
        self.remote_loads.retain(|_, remote| now - remote.time <= MAX_LOAD_AGE);
        self.followers.retain(|replica, _| statuses.contains_key(replica));
        for (&replica, status) in statuses {
            self.followers.entry(replica).or_default().check_status(now, &status.log);
            self.return_to_preferred_leader(context, replica);
        }
        if now >= self.poll_time {
            self.poll_time = now + POLL_INTERVAL;
            let leaders = self.followers.iter().filter_map(|(id, it)| it.get_leader(id.shard));
            let hosts = leaders.filter_map(|leader| context.state.find_host(leader)).collect();
            fetch_loads(context, hosts);
        }
        self.plan_replica_move(context, statuses);
    }

    /// `reply` is `None` if `machine` has not answered.
    pub fn handle_load(
        &mut self,
        context: &mut Context,
        machine: usize,
        reply: Option<(MachineLoad, Capacity)>,
    ) {
        let (now, record) = (context.now, &context.state.machines[machine]);
        let is_active =
            context.state.list_active_machines().any(|it| it == context.config.machine_index);
        let source = reply.as_ref().map(|(load, _)| load).filter(|_| is_active);
        let mut moves = Vec::new();
        for (&replica, follower) in &mut self.followers {
            let ReplicaId { shard, .. } = replica;
            if follower.get_leader(shard).is_some_and(|leader| record.replicas.contains(&leader)) {
                let source = source.filter(|source| source.should_move(shard, &self.own_load));
                follower.favorable_poll_count =
                    source.map_or(0, |_| follower.favorable_poll_count + 1);
                let is_due =
                    follower.is_stable() && follower.favorable_poll_count >= REQUIRED_POLL_COUNT;
                moves.extend(
                    source.filter(|_| is_due).map(|it| (it.get_leader_load(shard), replica)),
                );
            }
        }
        if let Some((load, capacity)) = reply {
            self.remote_loads.insert(machine, RemoteLoad { time: now, load, capacity });
        }
        moves
            .retain(|&(_, replica)| now >= self.settling_end && !context.state.is_leaving(replica));
        if let Some((load, replica)) = moves.into_iter().max() {
            tracing::info!(%replica, load, "takes over from a busier machine");
            self.settling_end = now + SETTLING_TIME;
            self.request_leadership(context, replica);
        }
    }

    fn measure_leaders(&mut self, now: Timestamp, statuses: &LocalStatuses) {
        self.meters.retain(|replica, _| statuses.get(replica).is_some_and(|it| it.is_serving));
        let leaders = statuses.iter().filter(|(_, status)| status.is_serving);
        let loads = leaders.map(|(&replica, status)| {
            let meter = self.meters.entry(replica).or_insert_with(|| LoadMeter::new(now));
            (replica.shard, meter.record_total(now, status.load_cost))
        });
        self.own_load.leader_loads = loads.collect();
    }

    fn return_to_preferred_leader(&mut self, context: &mut Context, replica: ReplicaId) {
        let (follower, shard) = (&self.followers[&replica], replica.shard);
        let Some(leader) = follower.get_leader(shard).filter(|_| follower.is_stable()) else {
            return;
        };
        if replica != context.state.topology.get_preferred_leader(shard) {
            return;
        }
        let source = context.state.find_host(leader).and_then(|host| self.remote_loads.get(&host));
        let is_idle = source.is_none_or(|source| source.load.is_leader_idle(shard));
        if is_idle {
            self.request_leadership(context, replica);
        } else if context.now >= self.settling_end
            && source.is_some_and(|source| source.load.may_return(shard, &self.own_load))
        {
            self.settling_end = context.now + SETTLING_TIME;
            self.request_leadership(context, replica);
        }
    }

    fn request_leadership(&mut self, context: &mut Context, replica: ReplicaId) {
        let follower = self.followers.get_mut(&replica).expect("the caller has found it");
        let leader = follower.get_leader(replica.shard).expect("the caller has found it");
        follower.restart_checks();
        let request = AdminRequest::TransferLeadership { to: replica.index };
        context.calls.push(ControlCall::Admin { replica: leader, request });
    }

    fn plan_replica_move(&mut self, context: &mut Context, statuses: &LocalStatuses) {
        let now = context.now;
        if self.own_load.compute_load_per_core(0) < MIN_BUSY_LOAD_PER_CORE {
            return (self.busy_since, self.evaluation_time) = (None, None);
        }
        if now - *self.busy_since.get_or_insert(now) < REPLICA_MOVE_DELAY {
            return;
        }
        let leaders =
            self.meters.iter().filter(|(_, it)| now - it.start_time >= REPLICA_MOVE_DELAY);
        let leaders = Vec::from_iter(leaders.map(|(&leader, _)| leader));
        if self.evaluation_time.take_if(|time| now >= *time).is_some() {
            let moves =
                leaders.iter().filter_map(|id| self.select_move(context, *id, &statuses[id]));
            if let Some((_, replaced, target)) = moves.max() {
                tracing::info!(%replaced, target, "moves a replica to a less busy machine");
                context.state.machines[target].requested_replicas.insert(replaced);
                self.busy_since = None;
            }
        } else if now >= self.survey_time && !leaders.is_empty() {
            self.survey_time = now + SURVEY_INTERVAL;
            self.evaluation_time = Some(now + POLL_INTERVAL);
            let mut machines = Vec::from_iter(context.state.list_active_machines());
            self.random.shuffle(&mut machines);
            machines.truncate(MAX_SURVEYED_MACHINES);
            machines.extend(leaders.iter().flat_map(|leader| list_hosts(context, leader.shard)));
            fetch_loads(context, machines.into_iter().collect());
        }
    }

    /// Returns the load of `leader`, the member to replace, and the machine of its successor.
    fn select_move(
        &self,
        context: &Context,
        leader: ReplicaId,
        ReplicaStatus { log, .. }: &ReplicaStatus,
    ) -> Option<(u64, ReplicaId, usize)> {
        let (state, shard) = (&*context.state, leader.shard);
        let members = state.topology.list_members(shard);
        let is_no_better = |host: usize| {
            let remote = self.remote_loads.get(&host);
            host == context.config.machine_index
                || remote.is_some_and(|it| !self.own_load.should_move(shard, &it.load))
        };
        let is_settled = log.membership.learners.is_empty()
            && log.membership.next_index().is_some_and(|index| index.0 < MAX_USED_INDEX)
            && !members.clone().any(|member| state.is_leaving(member));
        if !is_settled || !list_hosts(context, shard).into_iter().all(is_no_better) {
            return None;
        }
        let required_bytes = compute_required_bytes(log, context.config.log_bytes);
        let preferred = state.topology.get_preferred_leader(shard);
        let options = members.flat_map(|replaced| {
            state.list_eligible_machines(replaced).filter_map(move |target| {
                let RemoteLoad { load, capacity, .. } = self.remote_loads.get(&target)?;
                // A replica that arrives there may be that of another busy leader.
                let has_room = capacity.rebuild_count == 0
                    && capacity.check_room(state, required_bytes).is_ok();
                let ratio = self.own_load.compute_move_ratio(shard, load).to_bits();
                let rank =
                    (ratio, replaced == leader, replaced == preferred, capacity.replica_count);
                (has_room && self.own_load.should_move(shard, load))
                    .then_some((rank, replaced, target))
            })
        });
        let (_, replaced, target) = options.min()?;
        Some((self.own_load.get_leader_load(shard), replaced, target))
    }
}

fn list_hosts(context: &Context, shard: ShardId) -> Vec<usize> {
    let members = context.state.topology.list_members(shard);
    members.filter_map(|member| context.state.find_host(member)).collect()
}

fn fetch_loads(context: &mut Context, mut machines: BTreeSet<usize>) {
    machines.remove(&context.config.machine_index);
    context.calls.extend(machines.into_iter().map(|machine| ControlCall::FetchLoad { machine }));
}
