//! Disks are replaced by older copies, and the current ones return one at a time or together
//! (`docs/spec/replication.md`, "Start records").
//!
//! No era begins, as in a shard that reports its rollback or waits for another shard. Elections and
//! exchanges are atomic, and every replica answers a restart query.

use stateright::{Checker, HasDiscoveries, Model, Property};

const REPLICA_COUNT: usize = 3;
const MAX_ELECTION_COUNT: u8 = 3;
const OPERATION_STAYS: &str = "some disk has the saved operation";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Correct,
    /// A follower accepts any leader that has no other entry at one of its positions.
    IgnoresOperations,
    /// Only a follower whose disk is current protects its operations.
    ProtectsOnlyCurrentDisks,
    /// A leader on a current disk is trusted even if its history is not current.
    TrustsCurrentDisk,
    /// A disk stays current when it takes entries of a history that is not.
    KeepsCurrentDisk,
    /// A current disk in every quorum makes the history current, even beside a stale copy.
    IgnoresStaleCopy,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Entry {
    term: u8,
    /// Differs between two entries that have one position.
    id: u8,
    is_operation: bool,
}

type Position = (u8, usize);

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Disk {
    term: u8,
    log: Vec<Entry>,
    is_current: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Replica {
    disk: Disk,
    is_leader: bool,
    is_history_current: bool,
    /// Its whole log has matched that of a trusted leader.
    is_log_verified: bool,
    /// Of the restart rule.
    floor: Position,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    replicas: [Replica; REPLICA_COUNT],
    /// The current disks that are outside the shard.
    removed_disks: [Option<Disk>; REPLICA_COUNT],
    election_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Transition {
    Elect {
        candidate: usize,
        voter: usize,
    },
    Replicate {
        leader: usize,
        follower: usize,
    },
    /// A disk that `cp` returns is not current. The replica restarts, and with `restarts_all` the others too.
    ReturnDisk {
        index: usize,
        is_current: bool,
        restarts_all: bool,
    },
}

impl Disk {
    fn get_end(&self) -> Position {
        (self.log.last().map_or(0, |entry| entry.term), self.log.len())
    }

    fn find_last_operation(&self) -> Position {
        let index = self.log.iter().rposition(|entry| entry.is_operation);
        index.map_or((0, 0), |index| (self.log[index].term, index + 1))
    }

    fn is_stale_copy_of(&self, other: &Self) -> bool {
        !self.is_current
            && self.find_last_operation() < other.find_last_operation()
            && self.get_end() > other.get_end()
    }

    /// The sampled hashes reveal this.
    fn has_conflict(&self, other: &Self) -> bool {
        self.log.iter().zip(&other.log).any(|(own, other)| own.term == other.term && own != other)
    }
}

impl Rule {
    fn restart_replica(self, replicas: &mut [Replica; REPLICA_COUNT], index: usize) {
        let disks = replicas.clone().map(|replica| replica.disk);
        let has_stale_copy = self != Self::IgnoresStaleCopy
            && disks.iter().any(|disk| disks.iter().any(|other| disk.is_stale_copy_of(other)));
        let term = disks.iter().map(|disk| disk.term).max().unwrap_or(0);
        replicas[index] = Replica {
            disk: Disk { term, ..disks[index].clone() },
            is_history_current: disks.iter().filter(|disk| disk.is_current).count() >= 2
                && !has_stale_copy,
            floor: disks.iter().map(Disk::get_end).max().unwrap_or_default(),
            ..Replica::default()
        };
    }

    fn is_trusted(self, leader: &Replica) -> bool {
        leader.is_history_current && (leader.disk.is_current || leader.is_log_verified)
            || self == Self::TrustsCurrentDisk && leader.disk.is_current
    }

    fn leave_current_history(self, replica: &mut Replica) {
        (replica.is_history_current, replica.is_log_verified) = (false, false);
        replica.disk.is_current &= matches!(self, Self::KeepsCurrentDisk | Self::TrustsCurrentDisk);
    }

    fn elect_leader(self, state: &mut State, candidate: usize, voter: usize) -> Option<()> {
        let [candidate, voter] = state.replicas.get_disjoint_mut([candidate, voter]).ok()?;
        let min_end = voter.disk.get_end().max(voter.floor).max(candidate.floor);
        if candidate.disk.get_end() < min_end || state.election_count == MAX_ELECTION_COUNT {
            return None;
        }
        state.election_count += 1;
        let term = candidate.disk.term.max(voter.disk.term) + 1;
        (voter.disk.term, voter.is_leader) = (term, false);
        (candidate.disk.term, candidate.is_leader) = (term, true);
        candidate.disk.log.push(Entry { term, id: state.election_count, is_operation: false });
        if !candidate.is_history_current {
            self.leave_current_history(candidate);
        }
        Some(())
    }

    fn replicate_log(self, state: &mut State, leader: usize, follower: usize) -> Option<()> {
        let [leader, follower] = state.replicas.get_disjoint_mut([leader, follower]).ok()?;
        if !leader.is_leader || leader.disk.term < follower.disk.term {
            return None;
        }
        (follower.disk.term, follower.is_leader) = (leader.disk.term, false);
        let is_protected = match self {
            Self::IgnoresOperations => false,
            Self::ProtectsOnlyCurrentDisks => follower.disk.is_current,
            _ => true,
        };
        let lacks_operation =
            follower.disk.find_last_operation() > leader.disk.find_last_operation();
        if is_protected && lacks_operation && !self.is_trusted(leader)
            || follower.disk.has_conflict(&leader.disk)
        {
            return Some(());
        }
        follower.disk.log.clone_from(&leader.disk.log);
        follower.is_log_verified = self.is_trusted(leader);
        if leader.is_history_current {
            // Both have now joined a commit.
            follower.is_history_current = true;
            (leader.disk.is_current, follower.disk.is_current) = (true, true);
        } else {
            self.leave_current_history(follower);
        }
        Some(())
    }
}

impl Model for Rule {
    type State = State;
    type Action = Transition;

    /// The copy has one entry. Two or three replicas have then saved an operation, in its term or in the
    /// next. Any disks are replaced, and the shard restarts.
    fn init_states(&self) -> Vec<State> {
        let first = Entry { term: 1, id: 0, is_operation: false };
        let copy = Disk { term: 1, log: vec![first], is_current: false };
        let mut states = Vec::new();
        for (term, holder_count) in [(1, 2), (1, 3), (2, 2), (2, 3)] {
            for restored_mask in 1..1 << REPLICA_COUNT {
                let mut state = State::default();
                for (index, replica) in state.replicas.iter_mut().enumerate() {
                    replica.disk = Disk { is_current: true, ..copy.clone() };
                    if index < holder_count {
                        replica.disk.term = term;
                        replica.disk.log.push(Entry { term, id: 0, is_operation: true });
                    }
                    if restored_mask & 1 << index != 0 {
                        let disk = std::mem::replace(&mut replica.disk, copy.clone());
                        state.removed_disks[index] = Some(disk);
                    }
                }
                (0..REPLICA_COUNT)
                    .for_each(|index| self.restart_replica(&mut state.replicas, index));
                states.push(state);
            }
        }
        states
    }

    fn actions(&self, _: &State, actions: &mut Vec<Transition>) {
        for index in 0..REPLICA_COUNT {
            for peer in 0..REPLICA_COUNT {
                actions.push(Transition::Elect { candidate: index, voter: peer });
                actions.push(Transition::Replicate { leader: index, follower: peer });
            }
            for (is_current, restarts_all) in
                [(true, true), (true, false), (false, true), (false, false)]
            {
                actions.push(Transition::ReturnDisk { index, is_current, restarts_all });
            }
        }
    }

    fn next_state(&self, state: &State, transition: Transition) -> Option<State> {
        let mut next = state.clone();
        match transition {
            Transition::Elect { candidate, voter } => {
                self.elect_leader(&mut next, candidate, voter)?
            }
            Transition::Replicate { leader, follower } => {
                self.replicate_log(&mut next, leader, follower)?
            }
            Transition::ReturnDisk { index, is_current, restarts_all } => {
                next.replicas[index].disk =
                    Disk { is_current, ..next.removed_disks[index].take()? };
                for restarted in (0..REPLICA_COUNT).filter(|&it| restarts_all || it == index) {
                    self.restart_replica(&mut next.replicas, restarted);
                }
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(OPERATION_STAYS, |_, state: &State| {
                let disks = state.replicas.iter().map(|replica| &replica.disk);
                let mut disks = disks.chain(state.removed_disks.iter().flatten());
                disks.any(|disk| disk.find_last_operation() > (0, 0))
            }),
            Property::sometimes("all disks are current again", |_, state: &State| {
                state
                    .replicas
                    .iter()
                    .all(|replica| replica.disk.is_current && replica.disk.log.len() > 2)
            }),
        ]
    }
}

/// LOSS-91
#[test]
fn copies_never_erase_a_saved_operation() {
    let checker = Rule::Correct.checker().threads(2).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_rule_for_copies_is_necessary() {
    use Rule::*;
    for rule in [
        IgnoresOperations,
        ProtectsOnlyCurrentDisks,
        TrustsCurrentDisk,
        KeepsCurrentDisk,
        IgnoresStaleCopy,
    ] {
        let goal = HasDiscoveries::AnyOf([OPERATION_STAYS].into());
        let checker = rule.checker().finish_when(goal).spawn_bfs().join();
        println!("{rule:?}: {:?}", checker.assert_any_discovery(OPERATION_STAYS).into_actions());
    }
}
