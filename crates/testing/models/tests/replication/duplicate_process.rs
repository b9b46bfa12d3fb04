//! A member of a shard with two witnesses is replaced in place while its old process still runs
//! (`docs/spec/replication.md`, "Identity").
//!
//! The leader and the old process never hear from the new one. The third replica and the witnesses may
//! reach either side at any time, and the witnesses may restart.

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::roles::MemberSet;

const LEADER: usize = 0;
const DUPLICATED: usize = 1;
const WITNESSES: [usize; 2] = [3, 4];
const MEMBER_COUNT: usize = 5;
const REPLICAS: MemberSet = 0b00111;
const FENCING: &str = "no request that starts after the new process has joined counts the old one";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Correct,
    /// A witness keeps the processes only in memory.
    WitnessForgetsProcess,
    /// A witness answers a restart query before it has saved the process.
    WitnessAnswersBeforeWrite,
    /// Two replicas confirm a request, as they did for a read round.
    NeedsNoThirdVoter,
    /// The leader keeps a response of the old process after it has learned of the new one.
    KeepsResponse,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    /// The members that know of the new process, and the witnesses that have saved it.
    informed: MemberSet,
    saved: MemberSet,
    /// To the new process's restart query.
    answers: MemberSet,
    /// To an election, a commit or a read round of the leader that has started after the new process joined.
    responses: MemberSet,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Transition {
    ReceiveQuery,
    SaveProcess,
    AnswerQuery,
    RestartWitness,
    RespondToLeader,
}

fn is_quorum(members: MemberSet) -> bool {
    members.count_ones() >= 3 && (members & REPLICAS).count_ones() >= 2
}

impl State {
    /// The restart rule.
    fn has_joined(&self) -> bool {
        let mut quorums = (0..1 << MEMBER_COUNT).filter(|&members| is_quorum(members));
        quorums.all(|quorum| (quorum & (self.answers | 1 << DUPLICATED)).count_ones() >= 2)
    }
}

impl Model for Rule {
    type State = State;
    type Action = (usize, Transition);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        use Transition::*;
        for member in LEADER + 1..MEMBER_COUNT {
            actions.extend(state.has_joined().then_some((member, RespondToLeader)));
            if member != DUPLICATED {
                actions.extend([(member, ReceiveQuery), (member, AnswerQuery)]);
            }
        }
        actions
            .extend(WITNESSES.into_iter().flat_map(|it| [(it, SaveProcess), (it, RestartWitness)]));
    }

    fn next_state(&self, state: &State, (member, transition): Self::Action) -> Option<State> {
        let (mut next, bit) = (*state, 1 << member);
        match transition {
            Transition::ReceiveQuery => next.informed |= bit,
            Transition::SaveProcess => next.saved |= state.informed & bit,
            Transition::AnswerQuery
                if WITNESSES.contains(&member) && *self != Self::WitnessAnswersBeforeWrite =>
            {
                next.answers |= state.saved & bit
            }
            Transition::AnswerQuery => next.answers |= state.informed & bit,
            Transition::RestartWitness if *self == Self::WitnessForgetsProcess => {
                next.informed &= !bit
            }
            Transition::RestartWitness => next.informed &= !bit | state.saved,
            Transition::RespondToLeader if member == DUPLICATED => {
                next.responses |= if state.informed & 1 << LEADER == 0 { bit } else { 0 }
            }
            Transition::RespondToLeader => {
                next.responses |= bit;
                if state.informed & bit != 0 {
                    next.informed |= 1 << LEADER;
                    next.responses &=
                        if *self == Self::KeepsResponse { !0 } else { !(1 << DUPLICATED) };
                }
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FENCING, |rule, state: &State| {
                let is_confirmed =
                    *rule == Self::NeedsNoThirdVoter || is_quorum(state.responses | 1 << LEADER);
                state.responses & 1 << DUPLICATED == 0 || !is_confirmed
            }),
            Property::sometimes("the new process joins", |_, state: &State| state.has_joined()),
        ]
    }
}

/// LOSS-99, WRONG-119
#[test]
fn old_process_of_a_member_counts_in_no_quorum() {
    Rule::Correct.checker().spawn_bfs().join().assert_properties();
    use Rule::*;
    for rule in [WitnessForgetsProcess, WitnessAnswersBeforeWrite, NeedsNoThirdVoter, KeepsResponse]
    {
        let goal = HasDiscoveries::AnyOf([FENCING].into());
        let checker = rule.checker().finish_when(goal).spawn_bfs().join();
        println!("{rule:?}: {:?}", checker.assert_any_discovery(FENCING).into_actions());
    }
}
