//! Decides the next change to the witnesses of a shard. Nothing here does I/O.

use std::time::Duration;

use flushline_protocol::{LogStatus, MAX_WITNESS_INDEX_COUNT, ReplicaId, ReplicaIndex, ShardId};

use super::plan::{PRESENCE_TIMEOUT, get_member_silence};
use crate::{ClusterState, MachineStatus};

/// A witness that has been silent for this long is replaced if another machine can take it. That copies
/// nothing, and until then the shard depends on its other witness.
const REPLACEMENT_DELAY: Duration = Duration::from_secs(10);
/// How long the machine of a new witness may stay unknown, before its addition counts as failed.
const PLACEMENT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WitnessStep {
    Add {
        witness: ReplicaIndex,
        machine: usize,
    },
    /// The shard was restored from disks that predate the witness, which the cluster map knows already.
    Readmit(ReplicaIndex),
    Remove(ReplicaIndex),
}

/// `log` is the status of the shard's leader. A new witness goes only to a machine that `is_reachable`.
pub fn plan_witness_step(
    state: &ClusterState,
    shard: ShardId,
    log: &LogStatus,
    is_reachable: impl Fn(usize) -> bool,
) -> Option<WitnessStep> {
    let (membership, map) = (&log.membership, &state.topology);
    let to_member = |index| ReplicaId { shard, index };
    let get_silence = |index| get_member_silence(log, index);
    let next_index = membership.next_witness_index();
    // The map keeps its removals in a new era, so the log must repeat the changes that it has lost.
    let mut records = map.list_all_shard_records(shard).filter(|(_, it)| !it.kind.is_replica());
    let is_readmitting = records.any(|(witness, _)| Some(witness.index) <= next_index);
    let mut witnesses = Vec::new();
    for index in membership.iter_witnesses() {
        match map.get_address(to_member(index)).and(state.find_host(to_member(index))) {
            Some(host) => witnesses.push((index, host)),
            None if map.is_removed(to_member(index)) || get_silence(index) >= PLACEMENT_TIMEOUT => {
                return Some(WitnessStep::Remove(index));
            }
            None => return None,
        }
    }
    // A replica whose machine is unknown here may be on any that looks free.
    let is_placed = |index| state.find_host(to_member(index)).is_some();
    if shard.0 >= map.open_shard_count() || !membership.iter_members().all(is_placed) {
        return None;
    }
    if is_readmitting {
        return next_index.map(WitnessStep::Readmit);
    }

    // Each replacement uses up an index, so the second half of them is kept for lasting failures.
    let rebuild_delay = state.settings.rebuild_delay();
    let delay = match membership.witness_index_count < MAX_WITNESS_INDEX_COUNT / 2 {
        true => REPLACEMENT_DELAY.min(rebuild_delay),
        false => rebuild_delay,
    };
    let list_hosts = |silences: std::ops::Range<Duration>| {
        let kept = witnesses.iter().rev().filter(move |&&(index, host)| {
            silences.contains(&get_silence(index))
                && state.machines[host].status == MachineStatus::Active
        });
        kept.map(|&(_, host)| host)
    };
    let domains = state.list_domains();
    let constraints = state.get_witness_constraints(shard, &domains);
    let mut spare_machines = Vec::from_iter(state.list_active_machines());
    let offset = usize::from(shard.0) % spare_machines.len().max(1);
    // Rotating by shard spreads the witnesses that several agents place at the same moment.
    spare_machines.rotate_left(offset);
    spare_machines.retain(|&machine| {
        next_index.is_some() && is_reachable(machine) && witnesses.iter().all(|it| it.1 != machine)
    });
    spare_machines.sort_by_cached_key(|&machine| {
        // A machine that has lost an earlier witness of this shard may be unable to run servers.
        let earlier = state.machines[machine].replicas.iter();
        let earlier_count = earlier.filter(|&&id| id.shard == shard && map.is_witness(id)).count();
        let witness_count = state.list_hosted_witnesses(machine).count();
        (earlier_count, constraints.shares_replica_domain(machine), witness_count)
    });
    let hosts = constraints.select_hosts(
        list_hosts(Duration::ZERO..delay)
            .chain(spare_machines)
            .chain(list_hosts(delay..rebuild_delay)),
    );

    let (mut surplus, mut kept) = (witnesses, Vec::new());
    let mut new_host = None;
    for &host in &hosts {
        match surplus.iter().position(|witness| witness.1 == host) {
            Some(position) => kept.push(surplus.remove(position).0),
            None => new_host = new_host.or(Some(host)),
        }
    }
    let is_useless = |&&(index, host): &&(ReplicaIndex, usize)| {
        get_silence(index) >= delay || constraints.replica_hosts.contains(&host)
    };
    if let Some(&(index, _)) = surplus.iter().find(is_useless) {
        return Some(WitnessStep::Remove(index));
    }
    if let Some((witness, machine)) = next_index.zip(new_host) {
        return Some(WitnessStep::Add { witness, machine });
    }
    // A witness that works stays until its successor votes.
    let is_settled = |&index: &ReplicaIndex| {
        membership.witnesses.contains(&index) && get_silence(index) < PRESENCE_TIMEOUT
            || get_silence(index) >= delay
    };
    surplus
        .first()
        .filter(|_| kept.iter().all(is_settled))
        .map(|&(index, _)| WitnessStep::Remove(index))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use flushline_protocol::{FollowerStatus, Membership};

    use super::*;
    use crate::rebuild::plan::tests::{SHARD, create_state};

    /// A shard on the first three machines, whose leader makes every requested change at once.
    struct Shard {
        state: ClusterState,
        membership: Membership,
        /// Of the machines that are down.
        silences_s: BTreeMap<usize, u64>,
    }

    impl Shard {
        /// One machine per character, which is its domain.
        fn new(domains: &str) -> Self {
            let (state, membership) = (create_state(domains), Membership::new(3));
            Self { state, membership, silences_s: BTreeMap::new() }
        }

        fn plan_step(&self) -> Option<WitnessStep> {
            let describe_witness = |index| {
                let host = self.state.find_host(ReplicaId { shard: SHARD, index });
                let silence_s = host.map_or(Some(&60), |host| self.silences_s.get(&host));
                FollowerStatus {
                    index,
                    silence_ms: 1000 * silence_s.unwrap_or(&0),
                    ..Default::default()
                }
            };
            let followers = self.membership.iter_witnesses().map(describe_witness).collect();
            let log =
                LogStatus { membership: self.membership.clone(), followers, ..Default::default() };
            plan_witness_step(&self.state, SHARD, &log, |it| !self.silences_s.contains_key(&it))
        }

        /// Returns the steps until none is needed, each as its sign and the machine of its witness.
        fn take_steps(&mut self) -> String {
            let mut steps = Vec::new();
            while let Some(step) = self.plan_step() {
                let (WitnessStep::Add { witness: index, .. }
                | WitnessStep::Readmit(index)
                | WitnessStep::Remove(index)) = step;
                let witness = ReplicaId { shard: SHARD, index };
                if let WitnessStep::Add { machine, .. } = step {
                    self.state.place_witness(witness, machine, ([127, 0, 0, 1], 1).into());
                }
                let sign = if self.membership.witnesses.remove(&index) {
                    self.state.topology.map.remove_member(witness);
                    '-'
                } else {
                    assert_eq!(self.membership.next_witness_index(), Some(index));
                    self.membership.witnesses.insert(index);
                    self.membership.witness_index_count += 1;
                    '+'
                };
                let host = self.state.find_host(witness);
                steps.push(format!("{sign}{}", host.map_or("?".into(), |host| host.to_string())));
                assert!(steps.len() < 10, "{steps:?}");
            }
            steps.join(" ")
        }

        fn stop_machine(&mut self, machine: usize, silence_s: u64) -> String {
            self.silences_s.insert(machine, silence_s);
            self.take_steps()
        }

        fn drain_machine(&mut self, machine: usize) -> String {
            self.state.set_machine_status(machine, MachineStatus::Draining);
            self.take_steps()
        }
    }

    #[test]
    fn shard_gets_as_many_witnesses_as_the_machines_and_the_settings_allow() {
        for (domains, expected) in
            [("abc", ""), ("abca", ""), ("abcd", "+3"), ("abcdef", "+3 +4"), ("abcaab", "+3 +5")]
        {
            assert_eq!(Shard::new(domains).take_steps(), expected, "{domains}");
        }
        let mut shard = Shard::new("abcde");
        shard.state.settings.max_witnesses = Some(1);
        assert_eq!(shard.take_steps(), "+3");
        shard.state.settings.max_witnesses = Some(0);
        assert_eq!(shard.take_steps(), "-3");
    }

    #[test]
    fn silent_witness_is_replaced_after_seconds_and_else_removed_after_the_rebuild_delay() {
        let mut shard = Shard::new("abcdef");
        shard.take_steps();
        assert_eq!(shard.stop_machine(3, 9), "");
        assert_eq!(shard.stop_machine(3, 10), "-3 +5");
        assert_eq!(shard.stop_machine(4, 299), "");
        assert_eq!(shard.stop_machine(4, 300), "-4");
    }

    #[test]
    fn sole_witness_leaves_the_domain_of_a_replica() {
        let mut shard = Shard::new("abcab");
        shard.take_steps();
        assert_eq!(shard.stop_machine(3, 299), "");
        assert_eq!(shard.stop_machine(3, 300), "-3 -4");
    }

    #[test]
    fn drained_witness_stays_until_its_successor_votes() {
        let mut shard = Shard::new("abcdef");
        shard.take_steps();
        assert_eq!(shard.drain_machine(3), "+5 -3");
        shard.silences_s.insert(5, 1);
        assert_eq!(shard.drain_machine(4), "");
        shard.silences_s.clear();
        assert_eq!(shard.take_steps(), "-4");
    }

    #[test]
    fn witness_leaves_a_machine_that_has_got_a_replica() {
        let mut shard = Shard::new("abcdef");
        shard.take_steps();
        let learner = ReplicaId { shard: SHARD, index: ReplicaIndex(3) };
        shard.membership.learners.insert(learner.index, None);
        assert_eq!(shard.drain_machine(4), "", "the machine of the learner is unknown");
        shard.state.machines[3].replicas.insert(learner);
        shard.state.topology.map.set_address(learner, ([127, 0, 0, 1], 1).into());
        assert_eq!(shard.take_steps(), "-3 +5 -4");
    }

    #[test]
    fn restored_log_repeats_the_changes_that_the_map_has() {
        let mut shard = Shard::new("abcdef");
        shard.take_steps();
        // The reply to the addition of a third witness was lost.
        shard.membership.witness_index_count += 1;
        shard.drain_machine(3);
        shard.membership = Membership::new(3);
        assert_eq!(shard.take_steps(), "+3 -3 +4 +? -? +5");
    }

    #[test]
    fn brief_failures_cannot_use_up_the_indexes() {
        let mut shard = Shard::new("abcdef");
        shard.take_steps();
        for machine in (3..6).cycle().take(500) {
            shard.stop_machine(machine, 299);
            shard.silences_s.clear();
        }
        assert_eq!(shard.membership.witnesses.len(), 2);
        assert!(shard.membership.witness_index_count <= MAX_WITNESS_INDEX_COUNT / 2);
    }
}
