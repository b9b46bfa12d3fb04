//! Raft with disks that can return old or empty, and the restart rule of `docs/spec/replication.md`.
//!
//! Each leader appends one entry, so a log is a set of terms. A request stays deliverable forever,
//! which covers loss, duplication and reordering. A follower flushes in the step in which it
//! responds; a leader flushes its own entry at any later time. Only one member loses data.
//! Members after the replicas are the position witnesses of `witnesses.rs`.

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model, Path, Property};

use crate::roles::{MemberSet, RestartSet, Role};
use crate::safety::check_correct;

/// Bit `t` is the entry of term `t`, so integer order is Raft's "at least as up to date".
type Log = u8;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Correct,
    AsksNobody,
    /// Asks only as many peers as form a quorum with the querier.
    AsksMajority,
    /// Votes and acknowledgements do not name the restarts that their sender knows.
    HidesRestarts,
    VotesInReportedTerm,
    IgnoresFloor,
    /// Peers discard the responses that they have counted, but not those still in the network.
    KeepsNonce,
}

#[derive(Clone, Copy, Debug)]
struct Shard {
    rule: Rule,
    replica_count: usize,
    witness_count: usize,
    /// The member that may lose data: the last replica or a witness.
    old_disk_index: usize,
    max_campaign_count: u8,
    max_restart_count: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Replica {
    term: u8,
    has_voted: bool,
    log: Log,
    flushed_log: Log,
    floor: Log,
    incarnation: u8,
    known_restarts: RestartSet,
    role: Role,
    /// The votes, acknowledgements or restart responses that the current role has received.
    counted: MemberSet,
    /// By sender: a vote or acknowledgement in the network that carries a valid nonce, with the
    /// restarts that it reveals.
    in_flight: [Option<RestartSet>; 5],
}

/// A vote request from a candidate, or an append from a leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Request {
    sender: u8,
    incarnation: u8,
    role: Role,
    term: u8,
    log: Log,
    /// It tells the witnesses that two replicas have flushed `log`.
    is_position: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    replicas: Vec<Replica>,
    requests: BTreeSet<Request>,
    /// The logs whose last entry their leader has committed.
    committed: BTreeSet<Log>,
    campaign_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Transition {
    Campaign,
    Flush,
    HandleRequest(Request),
    CountResponse { peer: usize },
    Restart { term: u8, log: Log },
    QueryPeer { peer: usize },
}

impl State {
    fn count_restarts(&self) -> u8 {
        self.replicas.iter().map(|replica| replica.incarnation).sum()
    }
}

impl Replica {
    fn enter_role(&mut self, role: Role) {
        (self.role, self.counted, self.in_flight) = (role, 0, Default::default());
    }

    fn build_request(&self, index: usize) -> Request {
        let Self { incarnation, role, term, log, .. } = *self;
        Request { sender: index as u8, incarnation, role, term, log, is_position: false }
    }

    /// Returns whether the replica votes or acknowledges.
    fn handle_request(&mut self, request: Request) -> bool {
        if request.term > self.term {
            (self.term, self.has_voted) = (request.term, false);
            self.enter_role(Role::Follower);
        }
        if request.role == Role::Leader {
            self.log = request.log;
            self.enter_role(Role::Follower);
        } else if self.has_voted || request.log < self.log.max(self.floor) {
            return false;
        }
        (self.has_voted, self.flushed_log) = (true, self.log);
        true
    }
}

impl Shard {
    fn new(
        rule: Rule,
        replica_count: usize,
        max_campaign_count: u8,
        max_restart_count: u8,
    ) -> Self {
        let old_disk_index = replica_count - 1;
        Self {
            rule,
            replica_count,
            witness_count: 0,
            old_disk_index,
            max_campaign_count,
            max_restart_count,
        }
    }

    fn count_members(&self) -> usize {
        self.replica_count + self.witness_count
    }

    fn count_replicas(&self, members: MemberSet) -> usize {
        (members & ((1 << self.replica_count) - 1)).count_ones() as usize
    }

    fn is_quorum(&self, members: MemberSet) -> bool {
        members.count_ones() as usize > self.count_members() / 2
            && self.count_replicas(members) > self.replica_count / 2
    }

    /// With the querier, every quorum has two members among those that answered.
    fn has_enough_answers(&self, answers: MemberSet) -> bool {
        let required_count = match self.rule {
            Rule::AsksNobody => 0,
            Rule::AsksMajority => self.count_members() / 2,
            _ => self.count_members().div_ceil(2),
        };
        answers.count_ones() as usize >= required_count
            || self.count_replicas(answers) + 1 == self.replica_count
    }

    /// Returns whether `restarts` had one that `replica` did not know.
    fn learn_restarts(&self, replica: &mut Replica, restarts: RestartSet) -> bool {
        let is_new = restarts & !replica.known_restarts != 0;
        replica.known_restarts |= restarts;
        if is_new && replica.role != Role::Restarting {
            replica.counted = 0;
            if self.rule != Rule::KeepsNonce {
                replica.in_flight = Default::default();
            }
        }
        is_new
    }

    /// One step suffices: the querier does nothing while the answer is in the network.
    fn query_peer(&self, state: &mut State, index: usize, peer_index: usize) {
        let [replica, peer] = state.replicas.get_disjoint_mut([index, peer_index]).unwrap();
        self.learn_restarts(peer, replica.known_restarts);
        self.learn_restarts(replica, peer.known_restarts);
        if self.rule != Rule::IgnoresFloor {
            replica.floor = replica.floor.max(peer.flushed_log);
        }
        replica.term = replica.term.max(peer.term);
        replica.counted |= 1 << peer_index;
    }

    fn act_on_responses(&self, state: &mut State, index: usize) {
        let replica = &mut state.replicas[index];
        let own_acknowledgement = u8::from(replica.flushed_log == replica.log) << index;
        match replica.role {
            Role::Candidate if self.is_quorum(replica.counted | 1 << index) => {
                replica.log |= 1 << replica.term;
                replica.enter_role(Role::Leader);
                state.requests.insert(replica.build_request(index));
            }
            Role::Leader if self.is_quorum(replica.counted | own_acknowledgement) => {
                state.committed.insert(replica.log);
            }
            Role::Leader
                if self.witness_count > 0
                    && self.count_replicas(replica.counted | own_acknowledgement) >= 2 =>
            {
                state
                    .requests
                    .insert(Request { is_position: true, ..replica.build_request(index) });
            }
            Role::Restarting if self.has_enough_answers(replica.counted) => {
                replica.has_voted = self.rule != Rule::VotesInReportedTerm;
                replica.enter_role(Role::Follower);
            }
            _ => {}
        }
        if replica.log >= replica.floor {
            replica.floor = 0;
        }
    }

    fn list_restarts(&self, index: usize, replica: &Replica) -> Vec<Transition> {
        if index != self.old_disk_index {
            return vec![Transition::Restart { term: replica.term, log: replica.flushed_log }];
        }
        let list_old_disks = |term: u8| {
            [0, replica.flushed_log & ((2 << term) - 1)]
                .map(|log| Transition::Restart { term, log })
        };
        (0..=replica.term).flat_map(list_old_disks).collect()
    }
}

impl Model for Shard {
    type State = State;
    type Action = (usize, Transition);

    fn init_states(&self) -> Vec<State> {
        vec![State { replicas: vec![Replica::default(); self.count_members()], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (index, replica) in state.replicas.iter().enumerate() {
            let is_witness = index >= self.replica_count;
            let peers = (0..self.count_members()).filter(|&peer| peer != index);
            let mut steps = Vec::new();
            if state.count_restarts() < self.max_restart_count {
                steps = self.list_restarts(index, replica);
            }
            if replica.role == Role::Restarting {
                let awaited = peers.filter(|peer| replica.counted & 1 << peer == 0);
                steps.extend(awaited.map(|peer| Transition::QueryPeer { peer }));
            } else {
                let responders = peers.filter(|peer| replica.in_flight[*peer].is_some());
                steps.extend(responders.map(|peer| Transition::CountResponse { peer }));
                let requests = state.requests.iter().filter(|request| match is_witness {
                    true => request.is_position || request.role == Role::Candidate,
                    false => {
                        !request.is_position
                            && usize::from(request.sender) != index
                            && request.term >= replica.term
                    }
                });
                steps.extend(requests.copied().map(Transition::HandleRequest));
                steps.extend((replica.flushed_log != replica.log).then_some(Transition::Flush));
                // The replicas that keep their disks are interchangeable until they campaign.
                let is_distinct =
                    index <= state.campaign_count.into() || index + 1 == self.replica_count;
                if state.campaign_count < self.max_campaign_count
                    && replica.floor == 0
                    && is_distinct
                    && !is_witness
                {
                    steps.push(Transition::Campaign);
                }
            }
            actions.extend(steps.into_iter().map(|step| (index, step)));
        }
    }

    fn next_state(&self, state: &State, (index, step): Self::Action) -> Option<State> {
        let mut next = state.clone();
        let replica = &mut next.replicas[index];
        match step {
            Transition::Campaign => {
                (replica.has_voted, replica.flushed_log) = (true, replica.log);
                replica.term += 1;
                replica.enter_role(Role::Candidate);
                next.requests.insert(replica.build_request(index));
                next.campaign_count += 1;
            }
            Transition::Flush => replica.flushed_log = replica.log,
            Transition::HandleRequest(request) => {
                let is_witness = index >= self.replica_count;
                let is_accepted = is_witness || replica.handle_request(request);
                if is_witness {
                    replica.term = replica.term.max(request.term);
                    replica.log =
                        replica.log.max(if request.is_position { request.log } else { 0 });
                    replica.flushed_log = replica.log;
                }
                let request = Request { is_position: false, ..request };
                let known =
                    if self.rule == Rule::HidesRestarts { 0 } else { replica.known_restarts };
                let sender = &mut next.replicas[usize::from(request.sender)];
                if is_accepted && sender.build_request(request.sender.into()) == request {
                    sender.in_flight[index] = Some(known & !sender.known_restarts);
                }
            }
            Transition::CountResponse { peer } => {
                if !self.learn_restarts(replica, replica.in_flight[peer]?) {
                    replica.counted |= 1 << peer;
                }
            }
            Transition::Restart { term, log } => {
                let incarnation = replica.incarnation + 1;
                let role =
                    if index < self.replica_count { Role::Restarting } else { Role::Follower };
                *replica = Replica {
                    term,
                    log,
                    flushed_log: log,
                    incarnation,
                    known_restarts: 1 << state.count_restarts(),
                    role,
                    ..Replica::default()
                };
            }
            Transition::QueryPeer { peer } => self.query_peer(&mut next, index, peer),
        }
        self.act_on_responses(&mut next, index);
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_LEADER_PER_TERM, |_, state: &State| {
                let mut terms = BTreeSet::new();
                iter_appends(state).all(|append| terms.insert(append.term))
            }),
            Property::always(LEADER_COMPLETENESS, |_, state: &State| {
                state.committed.iter().all(|&log| {
                    iter_appends(state).all(|append| {
                        u32::from(append.term) < log.ilog2() || append.log & log == log
                    })
                })
            }),
            Property::sometimes(
                "two terms commit around a restart",
                |shard: &Self, state: &State| {
                    let last = state.replicas[shard.replica_count - 1];
                    state.committed.len() == 2 && last.incarnation > 0 && last.role == Role::Leader
                },
            ),
        ]
    }
}

const ONE_LEADER_PER_TERM: &str = "a term has at most one leader";
const LEADER_COMPLETENESS: &str = "a leader has the committed entries of all earlier terms";

fn iter_appends(state: &State) -> impl Iterator<Item = &Request> {
    state.requests.iter().filter(|request| request.role == Role::Leader && !request.is_position)
}

fn check_correct_rule(replica_count: usize, max_campaign_count: u8, max_restart_count: u8) {
    check_correct(Shard::new(Rule::Correct, replica_count, max_campaign_count, max_restart_count));
}

fn check_refuted(rule: Rule, replica_count: usize, property: &'static str) {
    let shard = Shard::new(rule, replica_count, 2, 1);
    let goal = HasDiscoveries::AnyOf([property].into());
    let checker = shard.checker().finish_when(goal).spawn_dfs().join();
    println!("{rule:?}: {:?}", checker.assert_any_discovery(property).into_actions());
}

#[test]
fn rule_is_safe_with_three_replicas() {
    check_correct_rule(3, 2, 2);
    check_correct_rule(3, 3, 1);
}

#[test]
#[ignore = "explores tens of millions of states"]
fn rule_is_safe_with_five_replicas() {
    check_correct_rule(5, 2, 1);
}

#[test]
#[ignore = "explores tens of millions of states"]
fn rule_is_safe_with_position_witnesses() {
    for (witness_count, old_disk_index, max_restart_count) in
        [(1, 2, 2), (1, 3, 2), (2, 2, 1), (2, 4, 1)]
    {
        let shard = Shard::new(Rule::Correct, 3, 2, max_restart_count);
        check_correct(Shard { witness_count, old_disk_index, ..shard });
    }
}

#[test]
fn witnesses_need_responses_that_reveal_restarts() {
    let shard = Shard { witness_count: 1, ..Shard::new(Rule::HidesRestarts, 3, 2, 1) };
    crate::safety::check_refuted(shard, LEADER_COMPLETENESS);
}

#[test]
fn query_floor_and_term_exclusion_are_each_necessary() {
    check_refuted(Rule::AsksNobody, 3, LEADER_COMPLETENESS);
    check_refuted(Rule::AsksMajority, 3, LEADER_COMPLETENESS);
    check_refuted(Rule::IgnoresFloor, 3, LEADER_COMPLETENESS);
    check_refuted(Rule::VotesInReportedTerm, 3, ONE_LEADER_PER_TERM);
}

/// Verifies a counterexample with five replicas, for which a search takes a minute. Leader 0 commits
/// with replica 3 and the acknowledgement that replica 4 has forgotten. Then 2 and 4 elect 1.
fn check_forgotten_acknowledgement(rule: Rule, queried_peers: &[usize]) {
    let handle = |sender, role, term, log| {
        Transition::HandleRequest(Request {
            sender,
            incarnation: 0,
            role,
            term,
            log,
            is_position: false,
        })
    };
    let collect_responses = |sender, request, peers: [usize; 2]| {
        peers.map(|peer| [(peer, request), (sender, Transition::CountResponse { peer })]).concat()
    };
    let append = handle(0, Role::Leader, 1, 0b10);
    let steps = [
        vec![(0, Transition::Campaign)],
        collect_responses(0, handle(0, Role::Candidate, 1, 0), [1, 2]),
        vec![(4, append), (4, Transition::Restart { term: 0, log: 0 })],
        queried_peers.iter().map(|&peer| (4, Transition::QueryPeer { peer })).collect(),
        vec![
            (3, append),
            (0, Transition::CountResponse { peer: 3 }),
            (0, Transition::CountResponse { peer: 4 }),
        ],
        vec![(0, Transition::Flush), (1, Transition::Campaign)],
        collect_responses(1, handle(1, Role::Candidate, 2, 0), [2, 4]),
    ];
    let shard = Shard::new(rule, 5, 2, 1);
    let path = Path::from_actions(&shard, shard.init_states().remove(0), &steps.concat());
    let state = path.expect("every step is enabled").last_state().clone();
    assert!(!(shard.property(LEADER_COMPLETENESS).condition)(&shard, &state));
}

#[test]
fn answers_from_three_of_four_peers_need_responses_that_reveal_restarts() {
    check_forgotten_acknowledgement(Rule::HidesRestarts, &[1, 2, 3]);
}

#[test]
fn delayed_responses_must_be_invalidated() {
    check_forgotten_acknowledgement(Rule::KeepsNonce, &[0, 1, 2]);
}
