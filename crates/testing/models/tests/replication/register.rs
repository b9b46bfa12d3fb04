//! Three replicas that commit once all voters have flushed, and a register that names the voters.
//!
//! `journal/availability.md` describes the design. A request and its response are one step, and so is a
//! read or a compare-and-set on any quorum of the register's nodes. A node or replica that takes no step
//! is absent. A node keeps nothing in memory, so only a restart with an old disk changes it.

use stateright::{Model, Property};

use crate::roles::{MemberSet, Role};
use crate::safety::{Log, SAFETY, Terms, check_correct, check_refuted};

const REPLICA_COUNT: usize = 3;
const NODE_COUNT: usize = 4;
const ALL_REPLICAS: MemberSet = 0b111;
const MAX_TERM_COUNT: usize = 8;

const AVAILABILITY: &str = "after a power loss of three voters, any two elect a leader";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Correct,
    /// A leader's term is one above the highest that it knows, and does not come from the register.
    LocalTerms,
    CommitsWithMajority,
    /// A leader stops waiting for a voter before the register has excluded it.
    ExcludesBeforeRegistering,
    RegistersBeforeWaiting,
    RegistersLaggingMember,
    AllowsOneVoter,
    /// A restarted voter elects itself without another voter.
    TrustsOwnDisk,
    RestartSkipsRegister,
}

#[derive(Clone, Copy, Debug)]
struct Cluster {
    rule: Rule,
    register_quorum_size: u32,
    max_old_node_count: u8,
    max_campaign_count: u8,
    max_change_count: u8,
    max_restart_count: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Value {
    version: u8,
    /// The version at the last election.
    term: u8,
    voters: MemberSet,
}

const INITIAL_VALUE: Value = Value { version: 0, term: 0, voters: ALL_REPLICAS };

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Replica {
    /// Appends of earlier terms are rejected.
    term: u8,
    /// Bits `2 * t` and `2 * t + 1` are the entries of term `t`.
    log: Log,
    role: Role,
    /// Whether the replica has restarted since it last matched a leader's log.
    may_be_old: bool,
    /// What a candidate has read from the register, or a leader has written.
    value: Value,
    /// The replicas whose flushes a leader waits for.
    awaited: MemberSet,
    /// The votes, or the acknowledgements of `log`, that the current role has received.
    counted: MemberSet,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    replicas: [Replica; REPLICA_COUNT],
    nodes: [Value; NODE_COUNT],
    terms: Terms<MAX_TERM_COUNT>,
    campaign_count: u8,
    change_count: u8,
    restart_count: u8,
    old_replicas: MemberSet,
    old_node_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Transition {
    Campaign {
        quorum: MemberSet,
    },
    /// The vote request or append of the replica's role.
    SendRequest {
        peer: usize,
    },
    /// The compare-and-set of a candidate that has enough votes, or of a leader.
    RegisterVoters {
        quorum: MemberSet,
        voters: MemberSet,
    },
    SetAwaited {
        awaited: MemberSet,
    },
    AppendEntry,
    Restart {
        term: u8,
        log: Log,
    },
    ReadTerm {
        quorum: MemberSet,
    },
    /// The index is that of a node.
    RestoreNode,
}

fn is_subset(members: MemberSet, superset: MemberSet) -> bool {
    members & !superset == 0
}

fn iter_nodes(quorum: MemberSet) -> impl Iterator<Item = usize> {
    (0..NODE_COUNT).filter(move |node| quorum & 1 << node != 0)
}

impl State {
    fn read_register(&self, quorum: MemberSet) -> Value {
        iter_nodes(quorum).map(|node| self.nodes[node]).max().unwrap()
    }
}

impl Replica {
    fn enter_role(&mut self, role: Role) {
        (self.role, self.counted, self.awaited, self.value) = (role, 0, 0, Value::default());
    }
}

impl Cluster {
    /// Whether the replica may register `voters`.
    fn allows_voters(&self, index: usize, replica: &Replica, voters: MemberSet) -> bool {
        let (current, responders) = (replica.value.voters, replica.counted | 1 << index);
        let min_count = if self.rule == Rule::AllowsOneVoter { 1 } else { 2 };
        let added = voters & !current;
        let is_allowed = if replica.role == Role::Candidate {
            let is_complete = !replica.may_be_old || self.rule == Rule::TrustsOwnDisk;
            (is_complete || (responders & current).count_ones() >= current.count_ones().min(2))
                && (voters == current || is_subset(voters, responders & current))
        } else {
            voters != current
                && (is_subset(added, replica.awaited) || self.rule == Rule::RegistersBeforeWaiting)
                && (is_subset(added, responders) || self.rule == Rule::RegistersLaggingMember)
        };
        is_allowed && voters & 1 << index != 0 && voters.count_ones() >= min_count
    }

    fn register_voters(
        &self,
        state: &mut State,
        index: usize,
        quorum: MemberSet,
        voters: MemberSet,
    ) {
        if state.read_register(quorum) != state.replicas[index].value {
            return;
        }
        let replica = &mut state.replicas[index];
        let mut value = Value { version: replica.value.version + 1, voters, ..replica.value };
        if replica.role == Role::Candidate {
            replica.enter_role(Role::Leader);
            (value.term, replica.awaited, replica.may_be_old) = (replica.term, voters, false);
            replica.log |= 1 << (2 * replica.term);
            state.terms.record_election(replica.term, replica.log);
        } else {
            state.change_count += 1;
        }
        replica.value = value;
        iter_nodes(quorum).for_each(|node| state.nodes[node] = value);
    }

    fn apply_transition(&self, state: &mut State, index: usize, transition: Transition) {
        match transition {
            Transition::Campaign { quorum } => {
                let value = state.read_register(quorum);
                let replica = &mut state.replicas[index];
                let previous =
                    if self.rule == Rule::LocalTerms { replica.term } else { value.version };
                if value.voters & 1 << index != 0 && previous + 1 >= replica.term {
                    replica.enter_role(Role::Candidate);
                    (replica.term, replica.value) = (previous + 1, value);
                    state.campaign_count += 1;
                }
            }
            Transition::SendRequest { peer: peer_index } => {
                let [sender, peer] = state.replicas.get_disjoint_mut([index, peer_index]).unwrap();
                if peer.role == Role::Restarting || sender.term < peer.term {
                    return;
                }
                if sender.role == Role::Leader {
                    (peer.log, peer.may_be_old) = (sender.log, false);
                } else if sender.log < peer.log
                    || self.rule == Rule::LocalTerms && sender.term == peer.term
                {
                    return;
                }
                peer.term = sender.term;
                peer.enter_role(Role::Follower);
                sender.counted |= 1 << peer_index;
            }
            Transition::RegisterVoters { quorum, voters } => {
                self.register_voters(state, index, quorum, voters);
            }
            Transition::SetAwaited { awaited } => state.replicas[index].awaited = awaited,
            Transition::AppendEntry => {
                let leader = &mut state.replicas[index];
                (leader.log, leader.counted) = (leader.log | 2 << (2 * leader.term), 0);
            }
            Transition::Restart { term, log } => {
                let replica = &mut state.replicas[index];
                if (term, log) != (replica.term, replica.log) {
                    state.old_replicas |= 1 << index;
                }
                let role = Role::Restarting;
                *replica = Replica { term, log, role, may_be_old: true, ..Replica::default() };
                state.restart_count += 1;
            }
            Transition::ReadTerm { quorum } => {
                let term = state.read_register(quorum).term;
                let replica = &mut state.replicas[index];
                if ![Rule::RestartSkipsRegister, Rule::LocalTerms].contains(&self.rule) {
                    replica.term = replica.term.max(term);
                }
                replica.role = Role::Follower;
            }
            Transition::RestoreNode => {
                state.nodes[index] = INITIAL_VALUE;
                state.old_node_count += 1;
                return;
            }
        }
        let replica = &state.replicas[index];
        let holders = replica.counted | 1 << index;
        if replica.role == Role::Leader
            && (is_subset(replica.awaited, holders)
                || self.rule == Rule::CommitsWithMajority && holders.count_ones() >= 2)
        {
            state.terms.committed[usize::from(replica.term)] = replica.log;
        }
    }

    fn list_transitions(&self, state: &State, index: usize, quorums: &[u8]) -> Vec<Transition> {
        let replica = &state.replicas[index];
        let mut steps = Vec::new();
        if state.restart_count < self.max_restart_count {
            steps.push(Transition::Restart { term: replica.term, log: replica.log });
            if is_subset(state.old_replicas, 1 << index) {
                let prefixes = (0..=2 * replica.term + 1).map(|length| Transition::Restart {
                    term: length.saturating_sub(1) / 2,
                    log: replica.log & ((1 << length) - 1),
                });
                steps.extend(prefixes);
            }
        }
        if replica.role == Role::Restarting {
            steps.extend(quorums.iter().map(|&quorum| Transition::ReadTerm { quorum }));
            return steps;
        }
        if state.campaign_count < self.max_campaign_count {
            steps.extend(quorums.iter().map(|&quorum| Transition::Campaign { quorum }));
        }
        if replica.role == Role::Follower {
            return steps;
        }
        let peers = (0..REPLICA_COUNT).filter(|&peer| peer != index);
        steps.extend(peers.map(|peer| Transition::SendRequest { peer }));
        for voters in (1..=ALL_REPLICAS).filter(|&set| self.allows_voters(index, replica, set)) {
            if replica.role == Role::Candidate || state.change_count < self.max_change_count {
                steps.extend(
                    quorums.iter().map(|&quorum| Transition::RegisterVoters { quorum, voters }),
                );
            }
        }
        if replica.role == Role::Leader {
            let sets = (1..=ALL_REPLICAS).filter(|&awaited| {
                is_subset(replica.value.voters, awaited)
                    || self.rule == Rule::ExcludesBeforeRegistering && awaited.count_ones() >= 2
            });
            steps.extend(sets.map(|awaited| Transition::SetAwaited { awaited }));
            steps.push(Transition::AppendEntry);
        }
        steps
    }

    /// Restarts every replica except `absent`, and returns whether they then commit an entry.
    fn can_recover_without(&self, mut state: State, absent: usize) -> bool {
        let (quorum, voters) = ((1 << NODE_COUNT) - 2, ALL_REPLICAS & !(1 << absent));
        let mut present = [(absent + 1) % REPLICA_COUNT, (absent + 2) % REPLICA_COUNT];
        for index in present {
            let Replica { term, log, .. } = state.replicas[index];
            self.apply_transition(&mut state, index, Transition::Restart { term, log });
            self.apply_transition(&mut state, index, Transition::ReadTerm { quorum });
        }
        present.sort_by_key(|&index| state.replicas[index].log);
        let [peer, best] = present;
        self.apply_transition(&mut state, best, Transition::Campaign { quorum });
        self.apply_transition(&mut state, best, Transition::SendRequest { peer });
        if !self.allows_voters(best, &state.replicas[best], voters) {
            return false;
        }
        self.apply_transition(&mut state, best, Transition::RegisterVoters { quorum, voters });
        self.apply_transition(&mut state, best, Transition::SendRequest { peer });
        state.terms.committed[usize::from(state.replicas[best].term)] != 0
    }
}

impl Model for Cluster {
    type State = State;
    type Action = (usize, Transition);

    fn init_states(&self) -> Vec<State> {
        let mut state = State { nodes: [INITIAL_VALUE; NODE_COUNT], ..State::default() };
        let (role, value, awaited) = (Role::Leader, INITIAL_VALUE, ALL_REPLICAS);
        state.replicas[0] = Replica { log: 1, role, value, awaited, ..Replica::default() };
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let quorums = (0..1u8 << NODE_COUNT)
            .filter(|quorum| quorum.count_ones() == self.register_quorum_size);
        let quorums = Vec::from_iter(quorums);
        for index in 0..REPLICA_COUNT {
            let steps = self.list_transitions(state, index, &quorums);
            actions.extend(steps.into_iter().map(|step| (index, step)));
        }
        if state.old_node_count < self.max_old_node_count {
            actions.extend((0..NODE_COUNT).map(|node| (node, Transition::RestoreNode)));
        }
    }

    fn next_state(&self, state: &State, (index, transition): Self::Action) -> Option<State> {
        let mut next = *state;
        self.apply_transition(&mut next, index, transition);
        // The nodes are interchangeable.
        next.nodes.sort_unstable();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| state.terms.is_safe()),
            Property::always(AVAILABILITY, |cluster: &Self, state: &State| {
                cluster.rule != Rule::Correct
                    || state.nodes[NODE_COUNT - 1].voters != ALL_REPLICAS
                    || (0..REPLICA_COUNT).all(|absent| cluster.can_recover_without(*state, absent))
            }),
            Property::sometimes("a new leader commits without the first", |_, state| {
                let State { nodes, terms, change_count, .. } = state;
                let value = nodes[NODE_COUNT - 1];
                *change_count > 0
                    && value.voters == 0b110
                    && terms.committed[usize::from(value.term)] != 0
            }),
        ]
    }
}

const DEFAULT_CLUSTER: Cluster = Cluster {
    rule: Rule::Correct,
    register_quorum_size: 3,
    max_old_node_count: 0,
    max_campaign_count: 1,
    max_change_count: 1,
    max_restart_count: 1,
};

#[test]
fn register_is_safe_and_survives_a_power_loss_without_one_replica() {
    check_correct(DEFAULT_CLUSTER);
}

#[test]
#[ignore = "explores tens of millions of states"]
fn register_is_safe_within_larger_bounds() {
    let cluster = Cluster { max_old_node_count: 1, max_change_count: 2, ..DEFAULT_CLUSTER };
    check_correct(cluster);
    check_correct(Cluster { max_restart_count: 2, ..cluster });
    check_correct(Cluster { max_campaign_count: 2, ..DEFAULT_CLUSTER });
}

#[test]
fn each_condition_of_safety_is_necessary() {
    let cluster = Cluster { max_change_count: 2, ..DEFAULT_CLUSTER };
    for rule in [
        Rule::CommitsWithMajority,
        Rule::ExcludesBeforeRegistering,
        Rule::RegistersBeforeWaiting,
        Rule::RegistersLaggingMember,
        Rule::AllowsOneVoter,
        Rule::TrustsOwnDisk,
        Rule::RestartSkipsRegister,
    ] {
        check_refuted(Cluster { rule, ..cluster }, SAFETY);
    }
    check_refuted(Cluster { rule: Rule::LocalTerms, max_campaign_count: 2, ..cluster }, SAFETY);
    check_refuted(Cluster { register_quorum_size: 2, ..cluster }, SAFETY);
    check_refuted(Cluster { max_old_node_count: 2, ..cluster }, SAFETY);
}
