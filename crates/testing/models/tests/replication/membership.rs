//! Membership changes together with a disk that returns old.
//!
//! A request and its response are one step, in which the response may be lost; `restart_rule` covers
//! delayed responses and unflushed entries. Replica 0 starts as the leader. Any one replica may
//! return with a prefix of its log.

use stateright::{Checker, HasDiscoveries, Model, Property};

const MAX_REPLICA_COUNT: usize = 4;
const SAFETY: &str = "a term has one leader, and it has every entry committed in earlier terms";

/// Bit `i` is replica `i`.
type ReplicaSet = u8;
/// A term and an LSN.
type Position = (u8, usize);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Correct,
    /// A restarted replica waits only for the voters of the newest membership, committed or not.
    AdoptsUncommitted,
    /// A restarted replica waits only for the voters that its own disk names.
    TrustsOwnDisk,
    /// A change needs no quorum of the old voters.
    NoJointQuorum,
    ExcludedMemberCounts,
}

#[derive(Clone, Copy, Debug)]
struct Shard {
    rule: Rule,
    /// Whether a change brings in replica 3, and not an exclusion or inclusion.
    adds_member: bool,
    max_change_count: u8,
    max_campaign_count: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Membership {
    epoch: u8,
    voters: ReplicaSet,
    excluded: ReplicaSet,
}

/// Every entry repeats the configuration that is in effect.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Entry {
    term: u8,
    membership: Membership,
    next: Option<Membership>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
enum Role {
    Follower,
    Candidate {
        votes: ReplicaSet,
    },
    Leader {
        acknowledged: [usize; MAX_REPLICA_COUNT],
        committed: usize,
    },
    /// An answer is a log's length and last entry.
    Restarting {
        answers: [Option<(usize, Entry)>; MAX_REPLICA_COUNT],
    },
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Replica {
    /// The replica has voted in this term, or never will.
    term: u8,
    log: Vec<Entry>,
    floor: Position,
    knows_restart: bool,
    role: Role,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    replicas: Vec<Replica>,
    /// By term: the log with which its leader started, and the longest that it committed.
    terms: Vec<(Vec<Entry>, Vec<Entry>)>,
    has_second_leader: bool,
    change_count: u8,
    campaign_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Transition {
    Campaign,
    RequestVote { peer: usize },
    Replicate { peer: usize, is_response_lost: bool },
    BeginChange(Membership),
    CompleteChange,
    Restart { log_length: usize },
    Query { peer: usize },
}

impl Membership {
    fn quorum_size(self) -> u32 {
        (self.voters | self.excluded).count_ones() / 2 + 1
    }
}

impl Entry {
    fn is_voter(self, index: usize) -> bool {
        (self.membership.voters | self.next.unwrap_or_default().voters) & 1 << index != 0
    }
}

impl Replica {
    fn last_entry(&self) -> Entry {
        *self.log.last().unwrap()
    }

    fn last_position(&self) -> Position {
        (self.last_entry().term, self.log.len())
    }

    /// Discards the counted responses when it first hears of the restart.
    fn learn_restart(&mut self, is_known_to_sender: bool) {
        if is_known_to_sender && !std::mem::replace(&mut self.knows_restart, true) {
            match &mut self.role {
                Role::Candidate { votes } => *votes = 0,
                Role::Leader { acknowledged, .. } => *acknowledged = Default::default(),
                _ => {}
            }
        }
    }
}

impl Shard {
    fn is_quorum(&self, entry: Entry, replicas: ReplicaSet) -> bool {
        let skips_old = self.rule == Rule::NoJointQuorum && entry.next.is_some();
        [entry.membership].into_iter().chain(entry.next).skip(skips_old.into()).all(|membership| {
            let extra =
                if self.rule == Rule::ExcludedMemberCounts { membership.excluded } else { 0 };
            (replicas & (membership.voters | extra)).count_ones() >= membership.quorum_size()
        })
    }

    fn list_changes(&self, leader: usize, current: Membership) -> Vec<Membership> {
        let Membership { epoch, voters, excluded } = current;
        let change_member = |index: usize| {
            let bit = if index == leader { 0 } else { 1 << index };
            if self.adds_member {
                Membership { epoch: epoch + 1, voters: (voters | 1 << 3) & !bit, excluded }
            } else {
                Membership { epoch: epoch + 1, voters: voters ^ bit, excluded: excluded ^ bit }
            }
        };
        let is_valid = |next: &Membership| next.voters != voters && next.voters.count_ones() >= 2;
        (0..3).map(change_member).filter(is_valid).collect()
    }

    /// Returns the floor, if `answers` satisfy the restart rule.
    fn find_floor(
        &self,
        index: usize,
        own: Entry,
        answers: &[Option<(usize, Entry)>],
    ) -> Option<Position> {
        let answers: Vec<_> =
            (0..).zip(answers).filter_map(|(peer, it)| Some((peer, (*it)?))).collect();
        let entries = answers.iter().map(|(_, (_, entry))| *entry);
        let entries = entries.filter(|_| self.rule != Rule::TrustsOwnDisk);
        let changes = entries.clone().filter_map(|entry| entry.next);
        let committed = (entries.chain([own]).map(|entry| entry.membership))
            .chain(changes.clone().filter(|_| self.rule == Rule::AdoptsUncommitted))
            .max_by_key(|membership| membership.epoch)?;
        let answered = answers.iter().fold(1 << index, |set, (peer, _)| set | 1 << peer);
        let mut voters = 0;
        for membership in changes.filter(|next| next.epoch > committed.epoch).chain([committed]) {
            voters |= membership.voters;
            if (membership.voters & !answered).count_ones() + 2 > membership.quorum_size() {
                return None;
            }
        }
        let positions = (answers.into_iter())
            .filter(|&(peer, (_, entry))| voters & 1 << peer != 0 && entry.is_voter(peer))
            .map(|(_, (length, entry))| (entry.term, length));
        positions.max().or(Some((0, 0)))
    }

    fn act_on_responses(&self, state: &mut State, index: usize) {
        let replica = &mut state.replicas[index];
        let (last, term) = (replica.last_entry(), replica.term);
        let (first_log, committed_log) = &mut state.terms[usize::from(term)];
        match &mut replica.role {
            Role::Candidate { votes } if self.is_quorum(last, *votes | 1 << index) => {
                replica.log.push(Entry { term, ..last });
                replica.role = Role::Leader { acknowledged: Default::default(), committed: 0 };
                state.has_second_leader |= !first_log.is_empty();
                first_log.clone_from(&replica.log);
            }
            Role::Leader { acknowledged, committed } => {
                for length in *acknowledged {
                    let holders = (0..).zip(*acknowledged).filter(|(_, end)| *end >= length);
                    let holders = holders.fold(1 << index, |set, (peer, _)| set | 1 << peer);
                    if length > *committed && self.is_quorum(last, holders) {
                        (*committed, *committed_log) = (length, replica.log[..length].to_vec());
                    }
                }
            }
            Role::Restarting { answers } => {
                if let Some(floor) = self.find_floor(index, last, answers) {
                    (replica.floor, replica.role) = (floor, Role::Follower);
                }
            }
            _ => {}
        }
    }

    fn exchange_messages(
        &self,
        state: &mut State,
        [index, peer_index]: [usize; 2],
        step: Transition,
    ) {
        let [replica, peer] = state.replicas.get_disjoint_mut([index, peer_index]).unwrap();
        peer.learn_restart(replica.knows_restart);
        if let Role::Restarting { answers } = &mut replica.role {
            answers[peer_index] = Some((peer.log.len(), peer.last_entry()));
            replica.term = replica.term.max(peer.term);
            return;
        }
        (peer.term, peer.role) = (replica.term, Role::Follower);
        if let Transition::Replicate { is_response_lost, .. } = step {
            peer.log.clone_from(&replica.log);
            if peer.last_position() >= peer.floor {
                peer.floor = (0, 0);
            }
            if is_response_lost {
                return;
            }
        }
        replica.learn_restart(peer.knows_restart);
        match &mut replica.role {
            Role::Candidate { votes } => *votes |= 1 << peer_index,
            Role::Leader { acknowledged, .. } => acknowledged[peer_index] = peer.log.len(),
            _ => unreachable!("only candidates and leaders send requests"),
        }
    }
}

impl Model for Shard {
    type State = State;
    type Action = (usize, Transition);

    fn init_states(&self) -> Vec<State> {
        let membership = Membership { epoch: 0, voters: 0b111, excluded: 0 };
        let log = vec![Entry { term: 0, membership, next: None }];
        let replica =
            Replica { term: 0, log, floor: (0, 0), knows_restart: false, role: Role::Follower };
        let mut replicas = vec![replica; 3 + usize::from(self.adds_member)];
        replicas[0].role = Role::Leader { acknowledged: Default::default(), committed: 1 };
        let terms = vec![Default::default(); usize::from(self.max_campaign_count) + 1];
        vec![State {
            replicas,
            terms,
            has_second_leader: false,
            change_count: 0,
            campaign_count: 0,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (index, replica) in state.replicas.iter().enumerate() {
            let (last, mut steps) = (replica.last_entry(), Vec::new());
            if !state.replicas.iter().any(|replica| replica.knows_restart) {
                steps.extend(
                    (1..=replica.log.len()).map(|log_length| Transition::Restart { log_length }),
                );
            }
            for (peer, other) in
                state.replicas.iter().enumerate().filter(|(peer, _)| *peer != index)
            {
                match &replica.role {
                    Role::Restarting { answers } if answers[peer].is_none() => {
                        steps.push(Transition::Query { peer })
                    }
                    _ if matches!(other.role, Role::Restarting { .. }) => {}
                    Role::Candidate { .. }
                        if other.term < replica.term
                            && replica.last_position()
                                >= other.last_position().max(other.floor) =>
                    {
                        steps.push(Transition::RequestVote { peer })
                    }
                    Role::Leader { .. } if other.term <= replica.term => {
                        steps.extend([false, true].map(|is_response_lost| Transition::Replicate {
                            peer,
                            is_response_lost,
                        }))
                    }
                    _ => {}
                }
            }
            match replica.role {
                Role::Leader { committed, .. } if committed == replica.log.len() => {
                    if last.next.is_some() {
                        steps.push(Transition::CompleteChange);
                    } else if state.change_count < self.max_change_count {
                        let changes = self.list_changes(index, last.membership);
                        steps.extend(changes.into_iter().map(Transition::BeginChange));
                    }
                }
                Role::Follower | Role::Candidate { .. }
                    if state.campaign_count < self.max_campaign_count
                        && last.is_voter(index)
                        && replica.last_position() >= replica.floor =>
                {
                    steps.push(Transition::Campaign)
                }
                _ => {}
            }
            actions.extend(steps.into_iter().map(|step| (index, step)));
        }
    }

    fn next_state(&self, state: &State, (index, step): Self::Action) -> Option<State> {
        let mut next = state.clone();
        let replica = &mut next.replicas[index];
        let last = replica.last_entry();
        match step {
            Transition::Campaign => {
                (replica.term, replica.role) = (replica.term + 1, Role::Candidate { votes: 0 });
                next.campaign_count += 1;
            }
            Transition::BeginChange(membership) => {
                replica.log.push(Entry { next: Some(membership), ..last });
                next.change_count += 1;
            }
            Transition::CompleteChange => {
                replica.log.push(Entry { membership: last.next?, next: None, ..last })
            }
            Transition::Restart { log_length } => {
                replica.log.truncate(log_length);
                (replica.term, replica.knows_restart) = (replica.last_entry().term, true);
                replica.role = Role::Restarting { answers: Default::default() };
            }
            Transition::RequestVote { peer }
            | Transition::Replicate { peer, .. }
            | Transition::Query { peer } => self.exchange_messages(&mut next, [index, peer], step),
        }
        self.act_on_responses(&mut next, index);
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| {
                !state.has_second_leader
                    && state.terms.iter().enumerate().all(|(term, (_, committed))| {
                        let mut later_logs = state.terms[term + 1..].iter().map(|(log, _)| log);
                        later_logs.all(|log| log.is_empty() || log.starts_with(committed))
                    })
            }),
            Property::sometimes(
                "a changed shard elects although a replica missed the restart",
                |_, state: &State| {
                    state.replicas.iter().any(|replica| !replica.knows_restart)
                        && state.replicas.iter().any(|replica| {
                            matches!(replica.role, Role::Leader { committed: 1.., .. })
                                && replica.knows_restart
                                && replica.term > 0
                                && replica.last_entry().membership.epoch > 0
                        })
                        && !state
                            .replicas
                            .iter()
                            .any(|replica| matches!(replica.role, Role::Restarting { .. }))
                },
            ),
        ]
    }
}

fn check_correct_rule(adds_member: bool, max_change_count: u8, max_campaign_count: u8) {
    let shard = Shard { rule: Rule::Correct, adds_member, max_change_count, max_campaign_count };
    let checker = shard.checker().threads(2).spawn_dfs().join();
    println!("{shard:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn exclusion_inclusion_and_replacement_are_safe() {
    check_correct_rule(false, 2, 2);
    check_correct_rule(true, 1, 1);
}

#[test]
#[ignore = "explores millions of states"]
fn longer_sequences_of_changes_are_safe() {
    check_correct_rule(false, 3, 2);
    check_correct_rule(true, 1, 2);
    check_correct_rule(true, 2, 1);
}

#[test]
fn each_part_of_the_rule_is_necessary() {
    for (rule, adds_member) in [
        (Rule::AdoptsUncommitted, false),
        (Rule::TrustsOwnDisk, false),
        (Rule::TrustsOwnDisk, true),
        (Rule::NoJointQuorum, false),
        (Rule::NoJointQuorum, true),
        (Rule::ExcludedMemberCounts, false),
    ] {
        let max_change_count = if adds_member { 1 } else { 2 };
        let shard = Shard { rule, adds_member, max_change_count, max_campaign_count: 2 };
        let goal = HasDiscoveries::AnyOf([SAFETY].into());
        let checker = shard.checker().finish_when(goal).spawn_dfs().join();
        println!("{rule:?}: {:?}", checker.assert_any_discovery(SAFETY).into_actions());
    }
}
