//! `cluster resume` forces the running members of a stopped shard of five (`docs/spec/operations.md`).
//!
//! Requests arrive in any order, and a forced member hears from any subset of its peers. A member that is
//! not forced votes by Raft's rule if it has data, and any candidate may need excluded members.

use stateright::{Checker, HasDiscoveries, Model, Property};

/// The fifth member is absent.
const RUNNING_COUNT: usize = 4;
const QUORUM_SIZE: u32 = 3;

/// The end of a log. An empty disk has 0.
type Position = u8;
/// Bit `i` is replica `i`.
type ReplicaSet = u8;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Correct,
    /// The floor of a forced member consists only of the answers that it has received.
    OmitsMinPosition,
    /// A forced member's rejection also lets the excluded members count.
    CountsForcedRejection,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    positions: [Position; RUNNING_COUNT],
    /// The floor of each member that is forced.
    floors: [Option<Position>; RUNNING_COUNT],
    leader: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Transition {
    Force { answering: ReplicaSet },
    Campaign { answering: ReplicaSet },
}

fn iter_replicas(set: ReplicaSet) -> impl Iterator<Item = usize> + Clone {
    (0..RUNNING_COUNT).filter(move |index| set & 1 << index != 0)
}

impl State {
    fn get_max_position(&self) -> Position {
        self.positions.into_iter().fold(0, Position::max)
    }

    fn grants_vote(&self, voter: usize, candidate: usize) -> bool {
        let (own, offered) = (self.positions[voter], self.positions[candidate]);
        offered >= own && self.floors[voter].map_or(own > 0, |floor| offered >= floor)
    }
}

impl Model for Rule {
    type State = State;
    type Action = (usize, Transition);

    fn init_states(&self) -> Vec<State> {
        let build_state = |number: u8| State {
            positions: [1, 3, 9, 27].map(|weight| number / weight % 3),
            floors: [None; RUNNING_COUNT],
            leader: None,
        };
        (1..81).map(build_state).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for index in (0..RUNNING_COUNT).filter(|_| state.leader.is_none()) {
            for answering in (0..1 << RUNNING_COUNT).filter(|set| set & 1 << index != 0) {
                actions.push((index, Transition::Force { answering }));
                actions.push((index, Transition::Campaign { answering }));
            }
        }
    }

    fn next_state(&self, state: &State, (index, step): Self::Action) -> Option<State> {
        let mut next = state.clone();
        match step {
            Transition::Force { answering } => {
                let min_position =
                    if *self == Self::OmitsMinPosition { 0 } else { state.get_max_position() };
                let answers = iter_replicas(answering).map(|peer| state.positions[peer]);
                next.floors[index].get_or_insert(answers.fold(min_position, Position::max));
            }
            Transition::Campaign { answering } => {
                let has_granted = |voter: &usize| state.grants_vote(*voter, index);
                let is_forced = iter_replicas(answering).any(|voter| {
                    state.floors[voter].is_some()
                        && (has_granted(&voter) || *self == Self::CountsForcedRejection)
                });
                let vote_count = iter_replicas(answering).filter(has_granted).count() as u32;
                let can_campaign = state.positions[index] > 0 && has_granted(&index);
                next.leader =
                    (can_campaign && is_forced && vote_count >= QUORUM_SIZE).then_some(index);
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(MOST_ADVANCED_WINS, |_, state: &State| {
                state
                    .leader
                    .is_none_or(|leader| state.positions[leader] == state.get_max_position())
            }),
            Property::eventually("a member leads", |_, state: &State| state.leader.is_some()),
        ]
    }
}

const MOST_ADVANCED_WINS: &str = "the leader has the most advanced running log";

#[test]
fn most_advanced_running_member_wins_in_every_order() {
    Rule::Correct.checker().spawn_bfs().join().assert_properties();
}

/// LOSS-8.
#[test]
fn floor_and_supporting_forced_vote_are_each_necessary() {
    for rule in [Rule::OmitsMinPosition, Rule::CountsForcedRejection] {
        let goal = HasDiscoveries::AnyOf([MOST_ADVANCED_WINS].into());
        let checker = rule.checker().finish_when(goal).spawn_bfs().join();
        checker.assert_any_discovery(MOST_ADVANCED_WINS);
    }
}
