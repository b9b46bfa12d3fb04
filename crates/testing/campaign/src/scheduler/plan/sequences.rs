//! Faults that overlap several others on one shard.
//!
//! Every other fault starts on a healthy shard, so it never meets an election, a recovery or a log
//! that an earlier fault has left divergent. These faults aim at exactly those states.

use std::time::Duration;

use flushline_drive::DriveFault;
use flushline_protocol::{AdminRequest, EndpointSet, NetworkRule, ReplicaId};

use super::{PlanStep, Planner, plan_disk_replacement};
use crate::scheduler::target::select_redundant_replicas;
use crate::{Action, Direction, DiskContent, Trigger, build_link_rules};

/// The ratio of the longest time in a random sequence to the shortest.
const TIME_RANGE_FACTOR: f64 = 300.0;

impl Planner<'_> {
    /// The hardest case for a vote. The leader keeps its clients but loses its quorum, so its log
    /// becomes the longest. The others save entries of a later term, and one of them forgets those.
    pub(super) fn plan_divergent_log(&mut self, disk: DiskContent, pause_s: Option<f64>) {
        let replicas = self.targets.clone();
        let (minority, majority) = replicas.split_at(replicas.len() / 2);
        self.targets = majority.to_vec();
        let damaged = self.assign_disks(disk);
        let follower = majority[majority.len() - 1];

        self.apply_to_drives(DriveFault::SaveImage);
        if let Some(pause_s) = pause_s {
            self.apply_action(Action::Pause(follower));
            self.add_sleep(Duration::from_secs_f64(pause_s));
        }
        self.steps.push_back(PlanStep::SetNetworkRules(build_divergence_rules(minority)));
        if pause_s.is_some() {
            self.add_sleep(self.duration);
            self.apply_action(Action::Resume(follower));
        }
        self.add_sleep(self.duration);
        self.power_off(majority.to_vec(), Trigger::Now);
        self.steps.push_back(PlanStep::SetNetworkRules(Vec::new()));
        for (replica, disk) in damaged {
            self.apply_action(Action::PowerOn { replica, disk, crash_points: Vec::new() });
        }
        let delay = if self.random.sample_bool(0.5) { self.duration } else { Duration::ZERO };
        self.restart_after(if pause_s.is_some() { self.duration } else { delay });
    }

    /// A bare majority saves entries. All of it but the leader returns with those zeroed in its log.
    pub(super) fn plan_log_gap(&mut self) {
        let replicas = self.targets.clone();
        let (majority, minority) = replicas.split_at(replicas.len() / 2 + 1);
        self.targets = select_redundant_replicas(&majority[1..], self.monitor);
        let percent = self.random.sample_choice(&[10, 90, 90, 100, 100, 100, 100]);
        let gaps = (self.targets.iter())
            .map(|&replica| Action::Drive(replica, DriveFault::ZeroLog { percent }));
        let gaps = PlanStep::Apply(gaps.collect());

        self.apply_to_drives(DriveFault::SaveImage);
        let rules = build_link_rules(minority, &[EndpointSet::All], Direction::Both, &build_cut());
        self.steps.push_back(PlanStep::SetNetworkRules(rules));
        self.add_sleep(self.duration);
        self.power_off(majority.to_vec(), Trigger::Now);
        self.steps.push_back(PlanStep::SetNetworkRules(Vec::new()));
        self.steps.push_back(gaps);
        self.apply_to_targets(Action::build_restart);
        self.restart_after(self.duration);
    }

    /// A bare majority elects leaders, and then loses one disk. An operator resumes the shard with
    /// that replica and the minority, and the others return. The shard is isolated until it resumes, so
    /// the abandoned entries hold no client's operation.
    pub(super) fn plan_abandoned_history(&mut self) {
        let mut replicas = self.targets.clone();
        self.random.shuffle(&mut replicas);
        let (minority, majority) = replicas.split_at(replicas.len() / 2);
        if self
            .monitor
            .get_shard(replicas[0].shard)
            .iter_members()
            .any(|member| member.is_corrupted)
        {
            return;
        }
        let peers = [EndpointSet::Clients, EndpointSet::ReplicasExcept(replicas.clone())];
        let rules = build_link_rules(&replicas, &peers, Direction::Both, &build_cut());
        self.steps.push_back(PlanStep::SetNetworkRules(rules));
        // A change that has arrived may still wait for a lease.
        self.add_sleep(self.duration + flushline_protocol::LEADER_LEASE_DURATION);
        self.power_off(minority.to_vec(), Trigger::Now);
        for _ in 0..self.random.sample_between(1, 4) {
            self.add_sleep(self.duration);
            let successors = majority.iter().cycle().skip(1);
            let transfers = majority.iter().zip(successors).map(|(&leader, successor)| {
                Action::TransferLeadership { leader, to: successor.index }
            });
            self.steps.push_back(PlanStep::Apply(transfers.collect()));
        }
        self.add_sleep(self.duration);
        self.call_targets([AdminRequest::Checkpoint]);
        let checkpoint_time = self.sample_time();
        self.add_sleep(checkpoint_time);
        self.power_off(majority.to_vec(), Trigger::Now);
        self.steps.extend(plan_disk_replacement(majority[0]));
        self.apply_action(Action::Kill(majority[0]));
        self.targets = replicas[..=minority.len()].to_vec();
        self.apply_to_targets(Action::ForceStart);
        self.steps.push_back(PlanStep::SetNetworkRules(Vec::new()));
        self.restart_after(3 * self.duration);
    }

    /// Log-uniform, because the steps of the protocol take from a millisecond to seconds.
    pub(super) fn sample_time(&mut self) -> Duration {
        self.duration.div_f64(TIME_RANGE_FACTOR.powf(self.random.sample_fraction()))
    }
}

pub(super) fn build_cut() -> NetworkRule {
    NetworkRule { loss_percent: 100, ..NetworkRule::default() }
}

/// Leaves `replicas` with the clients, and their peers with each other.
pub(super) fn build_divergence_rules(replicas: &[ReplicaId]) -> Vec<NetworkRule> {
    let peers = EndpointSet::ShardPeers(replicas.to_vec());
    let mut rules =
        vec![NetworkRule { from: EndpointSet::Clients, to: peers.clone(), ..build_cut() }];
    rules.extend(build_link_rules(replicas, &[peers], Direction::Both, &build_cut()));
    rules
}
