//! The fault `random-sequence`: simple faults that overlap at random, up to the documented tolerance.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_drive::DriveFault;
use flushline_faults::CrashPoint;
use flushline_protocol::{
    AdminRequest, ConsensusMessage, EndpointSet, NetworkRule, ReplicaId, TransactionMessage,
};
use strum::{IntoEnumIterator, VariantNames};

use super::sequences::{build_cut, build_divergence_rules};
use super::{PlanStep, Planner, build_disarming};
use crate::{Action, Direction, DiskContent, Fault, FaultScope, build_link_rules};

enum Change {
    Apply(Vec<Action>),
    /// Replaces the network rules of the part of the sequence that has this index.
    SetRules(u16, Vec<NetworkRule>),
}

impl Planner<'_> {
    /// Each part is a simple fault on some of the targets. Only one minority returns with `disk`,
    /// or has sectors damaged.
    pub(super) fn plan_random_sequence(
        &mut self,
        length: u16,
        disk: DiskContent,
        damages_sectors: bool,
    ) {
        self.random.shuffle(&mut self.targets);
        let disks = BTreeMap::from_iter(self.assign_disks(disk));
        let damaged = Vec::from_iter(disks.keys().copied());
        self.apply_to_drives(DriveFault::SaveImage);

        // A sequence of few kinds repeats each of them more often than an even mix would.
        let kinds = [(); 4].map(|()| self.sample_kind());
        let network_probability = self.random.sample_fraction() / 2.0;
        let delay_probability = self.random.sample_choice(&[0.0, 0.1, 0.3]);

        let (mut changes, mut start) = (Vec::new(), Duration::ZERO);
        for index in 0..length {
            let (end, targets) = (start + self.sample_time(), &self.sample_targets());
            let scope = FaultScope { cluster: self.cluster, targets, seed: self.random.next_u64() };
            if damages_sectors && self.random.sample_bool(0.3) {
                let fault = self.random.sample_choice(&[&Fault::BitFlip {}, &Fault::ReadError {}]);
                let actions = fault.build_actions(FaultScope { targets: &damaged, ..scope });
                changes.push((start, Change::Apply(actions)));
            } else if self.random.sample_bool(delay_probability) {
                let [begin, finish] = self.sample_stalled_step(index, targets);
                changes.extend([(start, begin), (end + self.duration, finish)]);
            } else if self.random.sample_bool(network_probability) {
                changes.push((start, Change::SetRules(index, self.sample_rules(targets))));
                changes.push((end, Change::SetRules(index, Vec::new())));
            } else {
                let kind = &kinds[self.random.sample_index(kinds.len())];
                let actions = self.build_part_actions(kind, scope);
                let repairs = self.plan_repairs(&actions, &disks);
                changes.extend([(start, Change::Apply(actions)), (end, Change::Apply(repairs))]);
            }
            start += self.sample_time();
        }
        self.plan_changes(changes);
        // A process that was paused has missed the repairs that it must execute itself.
        self.apply_to_targets(build_disarming);
        self.apply_to_targets(Action::Thaw);
    }

    fn sample_kind(&mut self) -> Fault {
        let common_kinds = [Fault::PowerLoss(Default::default()), Fault::FlushStall {}];
        let rare_kinds = [
            Fault::Kill {},
            Fault::Pause {},
            Fault::BlockedRead {},
            Fault::DiskFull {},
            Fault::TransferLeadership {},
            Fault::AdminRequests {},
        ];
        let kinds: &[Fault] =
            if self.random.sample_bool(0.5) { &common_kinds } else { &rare_kinds };
        kinds[self.random.sample_index(kinds.len())].clone()
    }

    fn build_part_actions(&mut self, kind: &Fault, scope: FaultScope) -> Vec<Action> {
        let targets = scope.targets.iter().copied();
        match kind {
            // The leader is not known in advance, and the others refuse.
            Fault::TransferLeadership {} => {
                let ReplicaId { shard, index: to } = scope.targets[0];
                let members = self
                    .targets
                    .iter()
                    .filter(|member| member.shard == shard && member.index != to);
                members.map(|&leader| Action::TransferLeadership { leader, to }).collect()
            }
            Fault::AdminRequests {} => {
                let request =
                    self.random.sample_choice(&[&AdminRequest::Checkpoint, &AdminRequest::Verify]);
                targets
                    .map(|replica| Action::CallAdmin { replica, request: request.clone() })
                    .collect()
            }
            _ => kind.build_actions(scope),
        }
    }

    /// Half of the restarts of a replica in `disks` use that disk.
    fn plan_repairs(
        &mut self,
        actions: &[Action],
        disks: &BTreeMap<ReplicaId, DiskContent>,
    ) -> Vec<Action> {
        let mut repairs: Vec<_> = actions.iter().flat_map(Action::list_undo_actions).collect();
        for repair in &mut repairs {
            if let Action::PowerOn { replica, disk, .. } = repair
                && let Some(&content) = disks.get(replica)
                && self.random.sample_bool(0.5)
            {
                *disk = content;
            }
        }
        repairs
    }

    /// Returns the changes that stall and continue one step of the protocol, so that the following
    /// parts meet the transient state before it. The targets either freeze at a crash point, or lose
    /// every message of one type.
    fn sample_stalled_step(&mut self, index: u16, targets: &[ReplicaId]) -> [Change; 2] {
        if self.random.sample_bool(0.3) {
            let crash_points = vec![self.random.sample_choice(&Vec::from_iter(CrashPoint::iter()))];
            let actions = Vec::from_iter(targets.iter().map(|&replica| Action::ArmCrashPoints {
                replica,
                crash_points: crash_points.clone(),
                participant: None,
            }));
            let repairs = actions.iter().flat_map(Action::list_undo_actions).collect();
            return [actions, repairs].map(Change::Apply);
        }
        let mut type_names = [ConsensusMessage::TYPE_NAMES, &["reply", "notice"]].concat();
        if self.cluster.shards > 1 {
            // Most campaigns have no quota, so a rule for its messages would do nothing.
            type_names.extend(TransactionMessage::VARIANTS.iter().filter(|name| **name != "quota"));
        }
        let message_type = Some(self.random.sample_choice(&type_names).to_owned());
        let from = EndpointSet::Replicas(targets.to_vec());
        let rule = NetworkRule { from, message_type, ..build_cut() };
        [vec![rule], Vec::new()].map(|rules| Change::SetRules(index, rules))
    }

    fn plan_changes(&mut self, mut changes: Vec<(Duration, Change)>) {
        changes.sort_by_key(|&(time, _)| time);
        let (mut active_rules, mut previous_time) = (BTreeMap::new(), Duration::ZERO);
        for (time, change) in changes {
            self.add_sleep(time - std::mem::replace(&mut previous_time, time));
            self.steps.push_back(match change {
                Change::Apply(actions) => PlanStep::Apply(actions),
                Change::SetRules(index, rules) => {
                    active_rules.insert(index, rules);
                    let mut rules: Vec<_> = active_rules.values().flatten().cloned().collect();
                    // Only the first matching rule of a fault applies, and no delay may bridge a cut.
                    rules.sort_by_key(|rule| rule.loss_percent < 100);
                    PlanStep::SetNetworkRules(rules)
                }
            });
        }
    }

    fn sample_targets(&mut self) -> Vec<ReplicaId> {
        let mut targets = self.targets.clone();
        self.random.shuffle(&mut targets);
        let count = 1 + self.random.sample_index(targets.len());
        targets.truncate(if self.random.sample_bool(0.4) { 1 } else { count });
        targets
    }

    fn sample_rules(&mut self, targets: &[ReplicaId]) -> Vec<NetworkRule> {
        use Direction::*;
        let direction = self.random.sample_choice(&[Both, Inbound, Outbound]);
        match self.random.sample_below(3) {
            0 => build_divergence_rules(targets),
            1 => {
                let peers = [EndpointSet::Replicas(self.sample_targets())];
                build_link_rules(targets, &peers, direction, &build_cut())
            }
            _ => {
                let max_delay = self.sample_time();
                let effect = NetworkRule { duplicate_percent: 30, max_delay, ..Default::default() };
                build_link_rules(targets, &[EndpointSet::All], direction, &effect)
            }
        }
    }
}
