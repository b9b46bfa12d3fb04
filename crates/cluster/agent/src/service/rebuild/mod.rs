//! Replaces the absent and the drained members of the shards that this machine leads.
//!
//! 1. The agent asks every machine for its capacity, and reserves room on one.
//! 2. The leader commits a learner with the next unused index. This needs its quorum, and succeeds
//!    for one request only, so no two machines ever get the same member.
//! 3. The agent publishes the member's machine and address. That machine starts it on a blank disk.
//! 4. When the learner has caught up, the leader promotes it and removes the replaced member in one
//!    change. Whichever agent then hosts the leader publishes the removal.
//!
//! All progress is in the shard's log and the cluster state, so any agent can continue a rebuild.

mod plan;
mod target;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::ensure;
use flushline_protocol::{
    AdminReply, AdminRequest, LogStatus, MembershipChange, ReplicaId, ShardId, Timestamp,
};
use flushline_transport::read_running_clock;

pub use self::plan::{Capacity, RebuildBlocker};
use self::plan::{Step, check_silent_machines, plan_step, select_machine};
pub use self::target::Reservations;
use super::{Machine, MachineContext, ManagedServer, run_in_parallel};
use crate::ClusterState;
use crate::message::{MeasureCapacity, ReserveReplica};

const CHANGE_TIMEOUT: Duration = Duration::from_secs(5);
/// A step must be planned for this long before it is taken. After an election every member
/// appears to be present at first.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(1);
/// Each attempt asks every machine, so a larger cluster retries less often.
const RETRY_DELAY_PER_MACHINE: Duration = Duration::from_millis(30);
/// Each rebuild uses up a member index, so the delay before it grows with each cancelled one.
const MAX_REPEAT_DELAY: Duration = Duration::from_secs(6 * 3600);
const MAX_SURVEY_THREADS: usize = 64;

#[derive(Default)]
pub struct Rebuilder {
    /// The step that each shard needs, and when to attempt it.
    pending_steps: BTreeMap<ShardId, (Step, Timestamp)>,
    /// The rebuilds that were cancelled since each shard last needed none.
    cancellation_counts: BTreeMap<ShardId, u32>,
}

impl Rebuilder {
    /// Attempts at most one step, because each outdates the statuses.
    pub fn check_shards(&mut self, machine: &Machine, state: &ClusterState) -> anyhow::Result<()> {
        let (now, previous_steps) = (read_running_clock(), std::mem::take(&mut self.pending_steps));
        let mut leaders = BTreeMap::new();
        for server in machine.list_servers() {
            let Some(status) = server.get_recent_status().filter(|status| status.is_serving) else {
                continue;
            };
            let shard = server.replica.shard;
            if publish_removals(&machine.context, state, shard, &status.log)? > 0 {
                self.pending_steps = previous_steps;
                return Ok(());
            }
            if let Some(step) = plan_step(state, shard, &status.log) {
                let previous = previous_steps.get(&shard).filter(|previous| previous.0 == step);
                let time =
                    previous.map_or(now + self.get_delay(shard, step), |previous| previous.1);
                self.pending_steps.insert(shard, (step, time));
            } else if status.log.membership.learners.is_empty() {
                self.cancellation_counts.remove(&shard);
            }
            leaders.insert(shard, (server, status));
        }
        machine.blocked_rebuilds.lock().retain(|shard, _| self.pending_steps.contains_key(shard));
        let due_steps = self.pending_steps.iter_mut().filter(|(_, (_, time))| *time <= now);
        let Some((&shard, (step, time))) = due_steps.min_by_key(|(_, (_, time))| *time) else {
            return Ok(());
        };
        *time = now + CONFIRMATION_DELAY + RETRY_DELAY_PER_MACHINE * state.machines.len() as u32;
        let (leader, status) = &leaders[&shard];
        let (replaced, is_requested) = match *step {
            Step::Cancel { learner } => {
                change_membership(leader, MembershipChange::Remove(learner))?;
                *self.cancellation_counts.entry(shard).or_default() += 1;
                return Ok(());
            }
            Step::Replace { member, is_requested } => {
                (ReplicaId { shard, index: member }, is_requested)
            }
        };
        let learners = leaders.values().flat_map(|(_, status)| &status.log.membership.learners);
        let result = if learners.count() >= state.settings.max_concurrent_rebuilds.get() as usize {
            Err(RebuildBlocker::ConcurrencyLimit.into())
        } else {
            start_rebuild(leader, &status.log, state, replaced, is_requested)
        };
        if let Err(error) = result {
            machine.blocked_rebuilds.lock().insert(shard, (replaced, error.downcast()?));
        }
        Ok(())
    }

    fn get_delay(&self, shard: ShardId, step: Step) -> Duration {
        let count =
            self.cancellation_counts.get(&shard).filter(|_| matches!(step, Step::Replace { .. }));
        MAX_REPEAT_DELAY.min(CONFIRMATION_DELAY * 4u32.saturating_pow(*count.unwrap_or(&0)))
    }
}

/// Returns the number of members that the map still had, although the shard has removed them.
fn publish_removals(
    context: &MachineContext,
    state: &ClusterState,
    shard: ShardId,
    log: &LogStatus,
) -> anyhow::Result<usize> {
    let mut removed: Vec<_> = state.topology.list_members(shard).collect();
    removed.retain(|member| log.membership.is_removed(member.index));
    for &member in &removed {
        context.update_state(|state| state.topology.map.remove_member(member));
    }
    Ok(removed.len())
}

fn start_rebuild(
    leader: &ManagedServer,
    log: &LogStatus,
    state: &ClusterState,
    replaced: ReplicaId,
    is_requested: bool,
) -> anyhow::Result<()> {
    let context = &leader.context;
    let index = log.membership.next_index().ok_or(RebuildBlocker::NoMemberIndex)?;
    let replica = ReplicaId { index, ..replaced };
    let capacities = survey_machines(context, state)?;
    if !is_requested {
        check_silent_machines(state, &capacities)?;
    }
    // The margin is for compactions, and for what the shard gains during the transfer.
    let required_bytes = log.used_bytes + log.used_bytes / 4 + context.config.store.log_bytes;
    let target = select_machine(state, replaced, &capacities, required_bytes)?;
    // A survey that succeeds because a partition has just healed precedes the member's first answer.
    if !is_requested && state.find_host(replaced).is_some_and(|host| capacities.contains_key(&host))
    {
        std::thread::sleep(CONFIRMATION_DELAY);
    }
    let status = leader.refresh_status(&mut leader.create_connection()?);
    let step = status.and_then(|status| plan_step(state, replaced.shard, &status.log));
    if step != Some(Step::Replace { member: replaced.index, is_requested }) {
        return Ok(());
    }
    let mut connection = context.create_connection(state.machines[target].agent.address)?;
    let address = context
        .deployment
        .call_agent(&mut connection, ReserveReplica { replica, required_bytes })??;
    change_membership(
        leader,
        MembershipChange::AddLearner { member: index, replaces: Some(replaced.index) },
    )?;
    let state = context.update_state(|state| {
        state.machines[target].replicas.insert(replica);
        state.topology.map.set_address(replica, address);
    });
    let members = state.topology.list_members(replica.shard);
    for host in BTreeSet::from_iter(members.filter_map(|member| state.find_host(member))) {
        context.start_exchange(state.machines[host].agent.clone());
    }
    Ok(())
}

/// Omits the machines that do not answer.
fn survey_machines(
    context: &MachineContext,
    state: &ClusterState,
) -> anyhow::Result<BTreeMap<usize, Capacity>> {
    let fetch_capacity = |&machine: &usize| {
        let mut connection =
            context.create_connection(state.machines[machine].agent.address).ok()?;
        Some((machine, context.deployment.call_agent(&mut connection, MeasureCapacity {}).ok()?))
    };
    let machines: Vec<_> = state.list_server_machines().collect();
    let groups = run_in_parallel(0..machines.len().min(MAX_SURVEY_THREADS), |offset| {
        let group = machines[offset..].iter().step_by(MAX_SURVEY_THREADS);
        Ok(Vec::from_iter(group.filter_map(fetch_capacity)))
    })?;
    Ok(groups.into_iter().flatten().collect())
}

fn change_membership(leader: &ManagedServer, change: MembershipChange) -> anyhow::Result<()> {
    let mut connection = leader.create_connection()?;
    let reply: AdminReply =
        connection.call(&AdminRequest::ChangeMembership(change), CHANGE_TIMEOUT)?;
    ensure!(reply == AdminReply::Done, "{} answered {change:?} with {reply:?}", leader.replica);
    tracing::info!(shard = %leader.replica.shard, ?change, "membership changed");
    leader.refresh_status(&mut connection);
    Ok(())
}
