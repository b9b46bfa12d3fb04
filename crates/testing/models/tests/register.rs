//! Checks the register's own state machines in every order of two commands' messages.
//!
//! The first command replaces the first voter. A command's current request may arrive any number of times,
//! and its reply may be lost. One machine may lose its acceptor.

use std::collections::BTreeSet;

use flushline_control::register::{
    Acceptor, ParticipantId, Proposer, ProposerStep, Quorum, QuorumRule, RegisterRequest,
    RegisterValue, Revision,
};
use flushline_faults::Mutant;
use stateright::{Checker, Model, Property};

const AGREEMENT: &str =
    "all chosen values are prefixes of one log, which has each command at most once";
const COMPLETION: &str = "both commands finish";

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Log {
    revision: Revision,
    commands: Vec<u8>,
    voters: BTreeSet<usize>,
}

impl RegisterValue for Log {
    fn revision(&self) -> &Revision {
        &self.revision
    }

    fn set_revision(&mut self, revision: Revision) {
        self.revision = revision;
    }

    fn get_quorum(&self) -> Quorum {
        Quorum::with_majority(self.voters.clone())
    }

    fn merge_chosen(&mut self, other: &Self) {
        if other.revision > self.revision {
            self.clone_from(other);
        }
    }
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Command {
    proposer: Proposer<Log>,
    /// `None` once the command has ended.
    request: Option<RegisterRequest<Log>>,
    retry_count: u8,
    is_confirmed: bool,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    acceptors: Vec<Acceptor<Log>>,
    commands: [Command; 2],
    has_erased: bool,
    /// The longest chosen log so far, or `None` after two have conflicted.
    log: Option<Vec<u8>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Deliver { command: u8, machine: usize, is_reply_lost: bool },
    Erase(usize),
}

#[derive(Clone)]
struct Protocol {
    voter_count: usize,
    /// That of the first command.
    rule: QuorumRule,
    max_retry_counts: [u8; 2],
    mutant: Option<Mutant>,
}

impl Protocol {
    fn deliver_request(
        &self,
        state: &mut State,
        index: u8,
        machine: usize,
        is_reply_lost: bool,
    ) -> Option<()> {
        let command = &mut state.commands[usize::from(index)];
        let reply = state.acceptors[machine].handle_request(command.request.clone()?);
        let proposer = &mut command.proposer;
        let step = (!is_reply_lost).then(|| proposer.handle_reply(machine, reply)).flatten();
        let Some(step) = step else { return Some(()) };
        command.is_confirmed = matches!(step, ProposerStep::Finished);
        command.request = match step {
            ProposerStep::Send(request) => Some(request),
            ProposerStep::ComputeValue => {
                let mut log = proposer.base().clone();
                log.commands.push(index);
                if index == 0 {
                    log.voters = (1..=self.voter_count).collect();
                }
                Some(proposer.propose_value(log))
            }
            ProposerStep::Retry
                if command.retry_count < self.max_retry_counts[usize::from(index)] =>
            {
                command.retry_count += 1;
                Some(proposer.start_round())
            }
            ProposerStep::Retry | ProposerStep::Finished | ProposerStep::Unknown => None,
        };
        let chosen = &proposer.base().commands;
        state.log = state.log.take().and_then(|log| match chosen.starts_with(&log) {
            true => Some(chosen.clone()),
            false => log.starts_with(chosen).then_some(log),
        });
        Some(())
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let voters = (0..self.voter_count).collect();
        let log = Log { revision: Revision::default(), commands: Vec::new(), voters };
        // Either command may have the higher ballot.
        let states = [[2, 4], [4, 2]].map(|[first_id, second_id]| {
            let commands =
                [(first_id, self.rule.clone()), (second_id, QuorumRule::Full)].map(|(id, rule)| {
                    let mut proposer =
                        Proposer::new(ParticipantId::new(id), rule, log.clone(), BTreeSet::new());
                    let request = Some(proposer.start_round());
                    Command { proposer, request, retry_count: 0, is_confirmed: false }
                });
            let mut acceptor = Acceptor::new(None);
            acceptor.learn_value(&log);
            let acceptors = vec![acceptor; self.voter_count + 1];
            State { acceptors, commands, has_erased: self.voter_count < 3, log: Some(Vec::new()) }
        });
        states.into()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (command, Command { proposer, .. }) in (0..).zip(&state.commands) {
            let mut machines = proposer.base().voters.clone();
            machines.extend(0..self.voter_count);
            for machine in machines {
                let deliver = |is_reply_lost| Action::Deliver { command, machine, is_reply_lost };
                actions.extend([false, true].map(deliver));
            }
        }
        // The voters from the second on are interchangeable.
        actions.extend((0..2).filter(|_| !state.has_erased).map(Action::Erase));
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Erase(machine) => {
                state.acceptors[machine] = Acceptor::new(Some(ParticipantId::new(6)));
                state.has_erased = true;
            }
            Action::Deliver { command, machine, is_reply_lost } => {
                let mut deliver =
                    || self.deliver_request(&mut state, command, machine, is_reply_lost);
                match self.mutant {
                    Some(mutant) => mutant.activate_during(deliver).unwrap()?,
                    None => deliver()?,
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AGREEMENT, |_, state: &State| {
                state.log.as_ref().is_some_and(|log| {
                    (0..).zip(&state.commands).all(|(index, command)| {
                        let count = log.iter().filter(|&&other| other == index).count();
                        (usize::from(command.is_confirmed)..=1).contains(&count)
                    })
                })
            }),
            Property::sometimes(COMPLETION, |_, state: &State| {
                state.commands.iter().all(|command| command.is_confirmed)
            }),
        ]
    }
}

impl std::fmt::Debug for State {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:?} {:?}", self.log, self.acceptors)
    }
}

fn assert_correct(voter_count: usize, rule: QuorumRule, max_retry_counts: [u8; 2]) {
    let checker =
        Protocol { voter_count, rule, max_retry_counts, mutant: None }.checker().spawn_dfs().join();
    println!("{voter_count} voters: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn commands_agree_despite_one_erased_machine() {
    assert_correct(3, QuorumRule::Full, [0, 1]);
}

#[test]
fn first_half_agrees_with_a_majority() {
    assert_correct(2, QuorumRule::FirstHalf, [3, 3]);
}

#[cfg(feature = "mutants")]
#[test]
fn each_broken_variant_is_refuted() {
    let forced = QuorumRule::Forced(BTreeSet::from([0]));
    for (rule, mutant) in [
        (QuorumRule::Full, Some(Mutant::AcceptedValueIgnored)),
        (QuorumRule::Full, Some(Mutant::BlankAcceptorCounts)),
        (forced, None),
    ] {
        let builder = Protocol { voter_count: 3, rule, max_retry_counts: [0, 1], mutant }.checker();
        let checker = builder
            .finish_when(stateright::HasDiscoveries::AnyOf([AGREEMENT].into()))
            .spawn_bfs()
            .join();
        println!("{mutant:?}: {:?}", checker.assert_any_discovery(AGREEMENT).into_actions());
    }
}
