//! The lines that address replicas, and `recover`.
//!
//! For the checker, a fault lasts from its line until `recover` has seen every replica catch up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flushline_campaign::{
    Action, ActionId, ActionResult, CatchUpTarget, DiskContent, Driver, ExitVerdict, FaultScope,
    ProcessState, admit_witnesses, find_busy_shard, judge_exit, rank_replicas,
};
use flushline_checker::Rule;
use flushline_faults::ProcessExit;
use flushline_history::HarnessEvent;
use flushline_protocol::{AdminRequest, NetworkRule, ReplicaId, Role, ShardId};

use super::statuses::Statuses;
use super::{Interpreter, LineResult, Stop};
use crate::statement::{Condition, ReplicaCommand};
use crate::target::{Selector, Target};

#[derive(Default)]
pub struct Faults {
    /// Faults are numbered from 1.
    started_count: u32,
    ended_count: u32,
    network_rules: Vec<NetworkRule>,
    /// The actions that end those applied so far, whether or not a line has already done so.
    undo_actions: Vec<Action>,
    /// The replicas with a disk fault, which explains an exit.
    damaged: BTreeSet<ReplicaId>,
    exited: BTreeSet<ReplicaId>,
    /// The replicas whose process an action has ended or paused.
    suspended: BTreeMap<ReplicaId, ProcessState>,
    /// The replicas that have been given a foreign disk.
    foreign_disk_targets: BTreeSet<ReplicaId>,
    /// By leader.
    ranked_followers: BTreeMap<ReplicaId, Vec<ReplicaId>>,
}

impl Faults {
    pub(super) fn handle_exit(&mut self, replica: ReplicaId, exit: ProcessExit) -> LineResult {
        self.exited.insert(replica);
        match judge_exit(replica, &exit, self.damaged.contains(&replica)) {
            ExitVerdict::Expected => Ok(()),
            ExitVerdict::Inconclusive { reason } => Err(Stop::Inconclusive { reason }),
            ExitVerdict::Violation => Err(Stop::Mismatch {
                rule: Rule::ServerExit,
                expected: format!("{replica} keeps running"),
                actual: format!("it exited: {exit}"),
            }),
        }
    }

    pub(super) fn has_exited(&self, replica: ReplicaId) -> bool {
        self.exited.contains(&replica)
    }

    pub(super) fn get_process_state(&self, replica: ReplicaId) -> ProcessState {
        if self.has_exited(replica) {
            return ProcessState::Stopped;
        }
        self.suspended.get(&replica).copied().unwrap_or(ProcessState::Running)
    }

    fn track_process_states(&mut self, applied: &Action) {
        let state = match applied {
            Action::PowerOff { .. } => Some(ProcessState::PoweredOff),
            Action::Kill(_) => Some(ProcessState::Stopped),
            Action::Pause(_) => Some(ProcessState::Paused),
            Action::PowerOn { .. } | Action::ForceStart(_) | Action::Resume(_) => None,
            _ => return,
        };
        for &replica in applied.replicas() {
            match state {
                Some(state) => self.suspended.insert(replica, state),
                None => self.suspended.remove(&replica),
            };
        }
    }

    fn track_action(&mut self, action: &Action) {
        self.undo_actions.extend(action.list_undo_actions());
        match action {
            Action::SetNetworkRules(rules) => self.network_rules.clone_from(rules),
            Action::PowerOn { replica, disk, .. } => {
                self.exited.remove(replica);
                self.foreign_disk_targets
                    .extend((*disk == DiskContent::Foreign).then_some(replica));
            }
            Action::ForceStart(replica) => _ = self.exited.remove(replica),
            _ if action.fails_flush() || action.damages_sector() => {
                self.damaged.extend(action.replicas());
            }
            _ => {}
        }
    }
}

impl<D: Driver> Interpreter<'_, D> {
    pub(super) fn run_replica_command(
        &mut self,
        targets: &[Target],
        command: &ReplicaCommand,
        expected: Option<ActionResult>,
        description: String,
    ) -> LineResult {
        // The leader may have changed since the start of the fault that this line ends.
        let ignores_roles = matches!(command, ReplicaCommand::Fault(fault) if fault.ends_fault());
        let replicas = self.select_replicas(targets, ignores_roles)?;
        match command {
            ReplicaCommand::Wait(condition) => self.wait_for_condition(&replicas, condition, true),
            ReplicaCommand::WaitWhile(condition) => {
                self.wait_for_condition(&replicas, condition, false)
            }
            ReplicaCommand::Lead => {
                self.start_fault(targets, description)?;
                replicas
                    .into_iter()
                    .try_for_each(|replica| self.transfer_leadership(replica, expected.is_none()))
            }
            ReplicaCommand::ForceStart => {
                self.start_fault(targets, description)?;
                let mut actions =
                    replicas.into_iter().flat_map(|id| [Action::Kill(id), Action::ForceStart(id)]);
                actions.try_for_each(|action| self.apply_action(action).map(drop))
            }
            ReplicaCommand::AcceptRollback => {
                self.start_fault(targets, description)?;
                targets.iter().try_for_each(|target| self.accept_rollback(target.shard))
            }
            ReplicaCommand::Fault(fault) => {
                self.start_fault(targets, description)?;
                let rules = self.faults.network_rules.clone();
                let mut is_applied = false;
                let (cluster, seed) = (self.cluster, self.random.next_u64());
                for action in
                    fault.build_actions(FaultScope { cluster, targets: &replicas, seed }, rules)
                {
                    is_applied |= self.apply_action(action)? == ActionResult::Applied;
                }
                let expected = match (expected, is_applied) {
                    (Some(ActionResult::Applied), false) => format!("{fault} applies to a replica"),
                    (Some(ActionResult::Skipped), true) => format!("{fault} applies to no replica"),
                    _ => return Ok(()),
                };
                Err(Stop::from_mismatch(expected, self.describe_replicas(replicas)))
            }
        }
    }

    /// Ends every fault, and waits until each member has caught up with a serving leader.
    pub(super) fn recover_cluster(&mut self) -> LineResult {
        let mut actions = std::mem::take(&mut self.faults.undo_actions);
        // A paused process answers no other action.
        actions.sort_by_key(|action| !matches!(action, Action::Resume(_)));
        for action in actions {
            self.apply_action(action)?;
        }
        self.faults.undo_actions.clear();
        self.faults.ranked_followers.clear();
        let mut restarted = BTreeSet::new();
        while let Some(replica) = self.wait_for_recovery_or_failed_replica()? {
            if !self.faults.has_exited(replica) {
                self.replace_foreign_disk(replica)?;
                continue;
            }
            // The first exit may precede this line, and an armed flush failure causes one more.
            if !restarted.insert(replica) {
                self.faults.damaged.remove(&replica);
            }
            self.apply_action(Action::build_restart(replica))?;
        }
        while self.faults.ended_count < self.faults.started_count {
            self.faults.ended_count += 1;
            self.driver
                .record_event(HarnessEvent::FaultEnded { fault_id: self.faults.ended_count });
        }
        Ok(())
    }

    pub(super) fn wait_for_witnesses(&mut self) -> LineResult {
        let witnesses = &self.case.witnesses;
        self.wait_until("every witness votes", |this| {
            match admit_witnesses(this.driver, witnesses) {
                true => Ok(()),
                false => Err(this.describe_replicas(witnesses.iter().copied())),
            }
        })
    }

    pub(super) fn wait_until_idle(&mut self) -> LineResult {
        let cluster = self.cluster;
        self.driver.discard_statuses();
        self.try_wait_until("every shard has a leader, and no lock or waiter", |this| {
            let busy_shard = find_busy_shard(this.driver, cluster)?;
            Ok(busy_shard.map_or(Ok(()), |shard| Err(this.describe_shard(shard))))
        })
    }

    fn replace_foreign_disk(&mut self, replica: ReplicaId) -> LineResult {
        self.faults.foreign_disk_targets.remove(&replica);
        self.apply_action(Action::Kill(replica))?;
        let (disk, crash_points) = (DiskContent::Empty, Vec::new());
        self.apply_action(Action::PowerOn { replica, disk, crash_points })?;
        self.faults.undo_actions.clear();
        Ok(())
    }

    /// Returns a replica that has exited, or that refuses the foreign disk that a line gave it.
    fn wait_for_recovery_or_failed_replica(&mut self) -> LineResult<Option<ReplicaId>> {
        let cluster = self.cluster;
        let mut targets = vec![CatchUpTarget::default(); cluster.shards.into()];
        self.driver.discard_statuses();
        self.wait_until("every replica follows a serving leader", |this| {
            let is_refusing = |&&replica: &&ReplicaId| {
                this.driver
                    .get_status(replica)
                    .is_some_and(|status| status.log.role == Role::Foreign)
            };
            let Faults { exited, foreign_disk_targets, .. } = &this.faults;
            if let Some(&replica) = exited.first().or(foreign_disk_targets.iter().find(is_refusing))
            {
                return Ok(Some(replica));
            }
            for (shard, target) in cluster.list_shards().zip(&mut targets) {
                let replicas = cluster.list_shard_replicas(shard);
                let statuses: Vec<_> = replicas.map(|id| this.driver.get_status(id)).collect();
                let leader = statuses.iter().flatten().find(|status| status.is_serving);
                let is_recovered = |witness: ReplicaId, target: &CatchUpTarget| {
                    leader.zip(this.driver.get_status(witness)).is_some_and(|(leader, status)| {
                        leader.log.membership.witnesses.contains(&witness.index)
                            && target.is_recorded(&status, leader)
                    })
                };
                if !target.is_shard_recovered(statuses.iter().map(Option::as_ref))
                    || !this.list_witnesses(shard).all(|witness| is_recovered(witness, target))
                {
                    return Err(this.describe_shard(shard));
                }
            }
            Ok(None)
        })
    }

    /// A later line gets the same order until the next `recover`, so that it can end or continue a
    /// fault of `quorum`.
    fn rank_followers(&mut self, leader: ReplicaId, mut statuses: Statuses) -> &[ReplicaId] {
        self.faults.ranked_followers.entry(leader).or_insert_with(|| {
            let followers = self.cluster.list_shard_replicas(leader.shard);
            // A replica that does not run ranks last.
            let statuses: Vec<_> = followers
                .filter(|&replica| replica != leader)
                .map(|replica| (replica, statuses.remove(&replica).unwrap_or_default()))
                .collect();
            rank_replicas(statuses.iter().map(|(replica, status)| (*replica, status)))
        })
    }

    fn transfer_leadership(&mut self, successor: ReplicaId, is_optional: bool) -> LineResult {
        let request_transfer = |this: &mut Self, leader, statuses: Statuses| {
            if leader != successor {
                this.driver
                    .call_admin(leader, AdminRequest::TransferLeadership { to: successor.index });
            } else if this.evaluate_condition(leader, statuses.get(&leader), &Condition::Serving)
                == Some(true)
            {
                return Ok(());
            }
            Err(this.describe_shard(successor.shard))
        };
        if is_optional {
            if let Some((leader, statuses)) = self.fetch_leader(successor.shard)? {
                _ = request_transfer(self, leader, statuses);
            }
            return Ok(());
        }
        self.wait_with_leader(format!("{successor} leads"), successor.shard, request_transfer)
    }

    fn select_replicas(
        &mut self,
        targets: &[Target],
        ignores_roles: bool,
    ) -> LineResult<Vec<ReplicaId>> {
        let (cluster, mut replicas) = (self.cluster, Vec::new());
        for &Target { shard, selector } in targets {
            match selector {
                Selector::Index(index) => replicas.push(ReplicaId { shard, index }),
                Selector::Role(role) if !ignores_roles => {
                    let expected = format!("s{shard} has a leader");
                    let (leader, statuses) =
                        self.wait_with_leader(expected, shard, |_, leader, all| Ok((leader, all)))?;
                    let followers = self.rank_followers(leader, statuses);
                    replicas.extend(role.select_replicas(leader, followers));
                }
                Selector::Witnesses => replicas.extend(self.list_witnesses(shard)),
                _ => replicas.extend(cluster.list_shard_replicas(shard)),
            }
        }
        Ok(replicas)
    }

    fn start_fault(&mut self, targets: &[Target], description: String) -> LineResult {
        // The requests of earlier lines leave before the fault, as they do in the simulator.
        self.sleep(Duration::ZERO)?;
        self.faults.started_count += 1;
        let shards = targets.iter().map(|target| target.shard).collect();
        let fault_id = self.faults.started_count;
        self.driver.record_event(HarnessEvent::FaultStarted { fault_id, description, shards });
        Ok(())
    }

    fn apply_action(&mut self, action: Action) -> LineResult<ActionResult> {
        self.faults.track_action(&action);
        if let Action::AddShards { count, .. } = action {
            self.cluster.shards += count;
        }
        let name = action.kind().map_or("the action", <&str>::from);
        // The timeout of a trigger that has fired must not match the action of a later line.
        let fault_id = self.faults.started_count;
        self.driver.start_action(ActionId(fault_id.into()), fault_id, action.clone());
        let mut wait_for_result = || {
            self.wait_until(format!("{name} completes"), |this| {
                this.action_result.take().ok_or_else(|| "it has no result".to_owned())
            })
        };
        // An unexpected exit fails the line, but the action must end before the next one starts.
        let result = wait_for_result();
        let action_result = result.as_ref().ok().copied().or_else(|| wait_for_result().ok());
        if action_result == Some(ActionResult::Applied) {
            self.faults.track_process_states(&action);
        }
        result
    }

    pub(super) fn describe_shard(&self, shard: ShardId) -> String {
        let replicas = self.cluster.list_shard_replicas(shard);
        self.describe_replicas(replicas.chain(self.list_witnesses(shard)))
    }

    fn list_witnesses(&self, shard: ShardId) -> impl Iterator<Item = ReplicaId> {
        self.case.witnesses.iter().copied().filter(move |witness| witness.shard == shard)
    }

    pub(super) fn describe_replicas(
        &self,
        replicas: impl IntoIterator<Item = ReplicaId>,
    ) -> String {
        let describe_replica = |replica| match self.driver.get_status(replica) {
            Some(status) => format!("\n      {replica}: {status}"),
            None => format!("\n      {replica}: does not answer"),
        };
        format!(
            "the statuses are{}",
            replicas.into_iter().map(describe_replica).collect::<String>()
        )
    }
}
