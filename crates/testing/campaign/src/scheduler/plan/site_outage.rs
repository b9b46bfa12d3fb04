//! The end of a power loss of the whole cluster, after which one machine is late or lost.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::time::Duration;

use flushline_protocol::{ReplicaId, ShardId};

use super::{PlanStep, Planner};
use crate::scheduler::target::list_shards;
use crate::{Action, DiskContent};

impl Planner<'_> {
    /// One machine returns `delay` after the others. The machine that shares the most shards with it
    /// returns with the fault's `disk`, and only those shards may wait for the late one.
    pub(super) fn plan_late_machine(&mut self, delay: Duration) {
        let mut machines = self.shuffle_machines();
        let late_members = machines.swap_remove(0);
        let late_shards = list_shards(&late_members);
        let count_shared = |members: &Vec<ReplicaId>| {
            members.iter().filter(|member| late_shards.contains(&member.shard)).count()
        };
        let disk = self.fault.get_returned_disk();
        let damaged =
            machines.into_iter().max_by_key(count_shared).filter(|_| disk != DiskContent::Same);
        let members = std::mem::replace(&mut self.targets, damaged.unwrap_or_default());
        let disks = BTreeMap::from_iter(self.assign_disks(disk));
        self.targets = members;
        let waiting_shards = disks.keys().map(|member| member.shard);
        let waiting_shards = waiting_shards.filter(|shard| late_shards.contains(shard)).collect();

        self.restore_power(&late_members, &disks, &waiting_shards);
        self.add_sleep(delay);
        self.steps.push_back(PlanStep::ExpectService(waiting_shards));
        self.steps.push_back(PlanStep::PowerOnStopped);
    }

    /// One machine never returns, and the agents replace its members after `rebuild_delay_s`.
    pub(super) fn plan_lost_machine(&mut self, rebuild_delay_s: NonZeroU32) {
        let members = self.shuffle_machines().swap_remove(0);
        let min_witness_count = self.placement.count_assured_witnesses(members[0]);
        self.apply_action(Action::LoseMachine { member: members[0], rebuild_delay_s });
        self.restore_power(&members, &BTreeMap::new(), &BTreeSet::new());
        self.add_sleep(Duration::from_secs(rebuild_delay_s.get().into()));
        self.steps.push_back(PlanStep::RequireWitnesses(min_witness_count));
    }

    /// Returns the members of each machine. The first machine has a replica.
    fn shuffle_machines(&mut self) -> Vec<Vec<ReplicaId>> {
        let mut machines = self.placement.machines.clone();
        self.random.shuffle(&mut machines);
        machines.sort_by_key(|members| self.placement.witnesses.contains(&members[0]));
        machines
    }

    /// Starts all targets but `absent_members`, and expects all shards but `waiting_shards` to serve.
    fn restore_power(
        &mut self,
        absent_members: &[ReplicaId],
        disks: &BTreeMap<ReplicaId, DiskContent>,
        waiting_shards: &BTreeSet<ShardId>,
    ) {
        let shards = BTreeSet::from_iter(list_shards(&self.targets));
        self.steps.push_back(PlanStep::ExpectService(&shards - waiting_shards));
        let members = self.targets.iter().filter(|member| !absent_members.contains(member));
        let actions = members.map(|&replica| Action::PowerOn {
            replica,
            disk: disks.get(&replica).copied().unwrap_or_default(),
            crash_points: Vec::new(),
        });
        self.steps.push_back(PlanStep::Apply(actions.collect()));
    }
}
