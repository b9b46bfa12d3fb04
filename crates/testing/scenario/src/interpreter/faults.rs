//! The lines that address replicas, and `recover`.
//!
//! For the checker, a fault lasts from its line until `recover` has seen every replica catch up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flushline_campaign::{
    Action, ActionId, ActionResult, CatchUpTarget, Driver, ExitVerdict, FaultScope,
    find_busy_shard, judge_exit, rank_replicas,
};
use flushline_checker::Rule;
use flushline_faults::ProcessExit;
use flushline_history::HarnessEvent;
use flushline_protocol::{AdminRequest, NetworkRule, ReplicaId, Role, ShardId};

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

    fn track_action(&mut self, action: &Action) {
        self.undo_actions.extend(action.list_undo_actions());
        match action {
            Action::SetNetworkRules(rules) => self.network_rules.clone_from(rules),
            Action::PowerOn { replica, .. } => _ = self.exited.remove(replica),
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
                    replicas.into_iter().flat_map(|it| [Action::Kill(it), Action::ForceStart(it)]);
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

    /// Ends every fault, and waits until each replica has caught up with a serving leader.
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
        while let Some(replica) = self.wait_for_recovery_or_exit()? {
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

    pub(super) fn wait_until_idle(&mut self) -> LineResult {
        let cluster = self.cluster;
        self.driver.discard_statuses();
        self.try_wait_until("every shard has a leader, and no lock or waiter", |this| {
            let busy_shard = find_busy_shard(this.driver, cluster)?;
            Ok(busy_shard.map_or(Ok(()), |shard| Err(this.describe_shard(shard))))
        })
    }

    /// Returns the leader with the highest term, which may be frozen.
    pub(super) fn find_leader(&self, shard: ShardId) -> Result<ReplicaId, String> {
        let leaders = self.cluster.list_shard_replicas(shard).filter_map(|replica| {
            let log = self.driver.get_status(replica)?.log;
            (log.role == Role::Leader).then_some((log.term, replica))
        });
        leaders.max().map(|(_, leader)| leader).ok_or_else(|| self.describe_shard(shard))
    }

    /// Returns a replica that has exited, if there is one.
    fn wait_for_recovery_or_exit(&mut self) -> LineResult<Option<ReplicaId>> {
        let cluster = self.cluster;
        let mut targets = vec![CatchUpTarget::default(); cluster.shards.into()];
        self.driver.discard_statuses();
        self.wait_until("every replica follows a serving leader", |this| {
            if let Some(&replica) = this.faults.exited.first() {
                return Ok(Some(replica));
            }
            for (shard, target) in cluster.list_shards().zip(&mut targets) {
                let replicas = cluster.list_shard_replicas(shard);
                let statuses: Vec<_> = replicas.map(|id| this.driver.get_status(id)).collect();
                if !target.is_shard_recovered(statuses.iter().map(Option::as_ref)) {
                    return Err(this.describe_shard(shard));
                }
            }
            Ok(None)
        })
    }

    /// A later line gets the same order until the next `recover`, so that it can end or continue a
    /// fault of `quorum`.
    fn rank_followers(&mut self, leader: ReplicaId) -> &[ReplicaId] {
        self.faults.ranked_followers.entry(leader).or_insert_with(|| {
            let followers = self.cluster.list_shard_replicas(leader.shard);
            let statuses: Vec<_> = followers
                .filter(|&replica| replica != leader)
                .map(|replica| (replica, self.driver.get_status(replica).unwrap_or_default()))
                .collect();
            rank_replicas(statuses.iter().map(|(replica, status)| (*replica, status)))
        })
    }

    /// Waits until one of `replicas` meets `condition`, or without `is_expected` none.
    fn wait_for_condition(
        &mut self,
        replicas: &[ReplicaId],
        condition: &Condition,
        is_expected: bool,
    ) -> LineResult {
        self.driver.discard_statuses();
        let quantity = if is_expected { "one" } else { "none" };
        self.wait_until(format!("{quantity} of the replicas meets the condition"), |this| {
            let is_met = replicas.iter().any(|&replica| this.meets_condition(replica, condition));
            if is_met == is_expected {
                Ok(())
            } else {
                Err(this.describe_replicas(replicas.iter().copied()))
            }
        })
    }

    fn meets_condition(&self, replica: ReplicaId, condition: &Condition) -> bool {
        let status = self.driver.get_status(replica).unwrap_or_default();
        match condition {
            Condition::Frozen => status.is_frozen,
            Condition::Serving => {
                status.is_serving && !status.is_frozen && status.rollback.is_none()
            }
            Condition::Rollback => status.rollback.is_some() && !status.is_serving,
            Condition::LowOnSpace => status.log.integrity.is_low_on_space,
            Condition::Unfit => status.log.is_unfit_to_lead,
            Condition::BadLinks { count } => status.bad_links.len() >= *count,
            Condition::Exited => self.faults.exited.contains(&replica),
            Condition::Reached { crash_point } => status
                .crash_point_counts
                .iter()
                .any(|(point, _)| crash_point.list_points().contains(point)),
            Condition::Waiters { count } => status.waiter_count >= *count,
            Condition::ParkedFsyncs { count } => status.parked_fsync_count >= *count,
            Condition::InDoubt { count } => status.in_doubt_count >= *count,
        }
    }

    fn transfer_leadership(&mut self, successor: ReplicaId, is_optional: bool) -> LineResult {
        self.driver.discard_statuses();
        let request_transfer = |this: &mut Self| {
            let leader = this.find_leader(successor.shard)?;
            if leader != successor {
                this.driver
                    .call_admin(leader, AdminRequest::TransferLeadership { to: successor.index });
            } else if this.meets_condition(leader, &Condition::Serving) {
                return Ok(());
            }
            Err(this.describe_shard(successor.shard))
        };
        if is_optional {
            _ = request_transfer(self);
            return Ok(());
        }
        self.wait_until(format!("{successor} leads"), request_transfer)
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
                    let leader = self.wait_until(expected, |this| this.find_leader(shard))?;
                    replicas.extend(role.select_replicas(leader, self.rank_followers(leader)));
                }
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
        self.driver.start_action(ActionId(fault_id.into()), fault_id, action);
        let mut wait_for_result = || {
            self.wait_until(format!("{name} completes"), |this| {
                this.action_result.take().ok_or_else(|| "it has no result".to_owned())
            })
        };
        // An unexpected exit fails the line, but the action must end before the next one starts.
        wait_for_result().inspect_err(|_| _ = wait_for_result())
    }

    pub(super) fn describe_shard(&self, shard: ShardId) -> String {
        self.describe_replicas(self.cluster.list_shard_replicas(shard))
    }

    fn describe_replicas(&self, replicas: impl IntoIterator<Item = ReplicaId>) -> String {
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
