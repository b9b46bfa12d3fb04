//! Three replicas and two witnesses, of which any may be absent, restart or return with an old disk.
//!
//! A quorum is two replicas and a third voter. `journal/availability.md` describes both kinds of witness.
//! A request and its response are one step, and a member that takes no step is absent; `restart_rule`
//! covers delayed responses. Replica 0 starts as the leader of term 0.

use stateright::{Model, Property};

use crate::roles::{MemberSet, RestartSet, Role};
use crate::safety::{Log, SAFETY, Terms, check_correct, check_refuted};

const REPLICA_COUNT: usize = 3;
const MEMBER_COUNT: usize = 5;
const REPLICAS: MemberSet = 0b00111;
/// A term has one bit for its first entry, and two for each of two membership changes.
const BITS_PER_TERM: u8 = 5;
const FIRST_ENTRIES: Log = 0b00001_00001_00001;

const AVAILABILITY: &str = "after a power loss of all members, all but any one commit an entry";

#[derive(Clone, Copy, Debug, PartialEq)]
enum WitnessKind {
    /// Receives every entry, and votes like a replica.
    Log,
    /// Keeps the highest term, and the highest position that two replicas have flushed. It rejects
    /// nothing, and asks nobody after a restart.
    Position,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Correct,
    CommitsWithTwo,
    ElectsWithTwo,
    /// A restarted replica needs one member of every quorum, and not two.
    RestartsWithMajority,
    /// A witness's response does not name the restarts that it knows.
    WitnessHidesRestarts,
    IgnoresWitnessPosition,
    /// A position witness is sent a position that two replicas have not flushed yet.
    RecordsUnflushedPosition,
    /// A replica cannot fetch entries from a log witness.
    WitnessSuppliesNoEntries,
    /// A change needs no quorum of the old voters.
    NoJointQuorum,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Membership {
    voters: MemberSet,
    quorum_size: u32,
}

const NO_WITNESS: Membership = Membership { voters: REPLICAS, quorum_size: 2 };
const ONE_WITNESS: Membership = Membership { voters: 0b01111, quorum_size: 3 };
/// The witnesses do not count while a replica is excluded.
const TWO_REPLICAS: Membership = Membership { voters: 0b00011, quorum_size: 2 };
const TWO_WITNESSES: Membership = Membership { voters: 0b11111, quorum_size: 3 };

#[derive(Clone, Copy, Debug)]
struct Shard {
    kind: WitnessKind,
    rule: Rule,
    /// The initial membership, and the result of each change.
    memberships: &'static [Membership],
    max_campaign_count: u8,
    max_restart_count: u8,
    max_old_disk_count: u32,
    checks_availability: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Member {
    term: u8,
    has_voted: bool,
    log: Log,
    flushed_log: Log,
    floor: Log,
    known_restarts: RestartSet,
    role: Role,
    /// The votes, restart responses or acknowledgements of `log` that the current role has received.
    counted: MemberSet,
    /// The highest number of membership entries in a log that a restart response has named.
    reported_stage: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    members: [Member; MEMBER_COUNT],
    terms: Terms<3>,
    campaign_count: u8,
    restart_count: u8,
    old_disks: MemberSet,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Transition {
    Campaign,
    /// The vote request, append or restart query of the member's role. An append to itself is a flush.
    SendRequest {
        peer: usize,
    },
    FetchEntries {
        witness: usize,
    },
    AppendMembership,
    Restart {
        term: u8,
        log: Log,
    },
}

/// Returns the number of membership entries in `log`. It is odd during a change.
fn get_stage(log: Log) -> u8 {
    (log & !FIRST_ENTRIES).count_ones() as u8
}

impl Membership {
    fn is_quorum(self, members: MemberSet) -> bool {
        (members & self.voters).count_ones() >= self.quorum_size
            && (members & REPLICAS).count_ones() >= 2
    }

    fn has_in_every_quorum(self, members: MemberSet, min_count: u32) -> bool {
        let mut quorums = (0..1 << MEMBER_COUNT).filter(|&set| self.is_quorum(set));
        quorums.all(|quorum| (quorum & members & self.voters).count_ones() >= min_count)
    }
}

impl Member {
    fn enter_role(&mut self, role: Role) {
        (self.role, self.counted, self.reported_stage) = (role, 0, 0);
    }

    fn follow_term(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.has_voted) = (term, false);
            self.enter_role(Role::Follower);
        }
    }

    /// Returns whether `restarts` had an unknown one, which invalidates the counted responses.
    fn learn_restarts(&mut self, restarts: RestartSet) -> bool {
        let is_new = restarts & !self.known_restarts != 0;
        self.known_restarts |= restarts;
        if is_new && self.role != Role::Restarting {
            self.counted = 0;
        }
        is_new
    }

    /// Returns whether the member votes or acknowledges.
    fn handle_request(&mut self, sender: &Member) -> bool {
        if self.role == Role::Restarting || sender.term < self.term {
            return false;
        }
        self.follow_term(sender.term);
        if sender.role == Role::Leader {
            self.log = sender.log;
            self.enter_role(Role::Follower);
        } else if self.has_voted || sender.log < self.log.max(self.floor) {
            return false;
        }
        (self.has_voted, self.flushed_log) = (true, self.log);
        true
    }

    fn append_entry(&mut self, offset: u8) {
        self.log |= 1 << (self.term * BITS_PER_TERM + offset);
        self.counted = 0;
    }
}

impl Shard {
    fn list_memberships(&self, stage: u8) -> &[Membership] {
        let (first, last) = (usize::from(stage / 2), usize::from(stage.div_ceil(2)));
        &self.memberships[if self.rule == Rule::NoJointQuorum { last } else { first }..=last]
    }

    fn count_members(&self) -> usize {
        self.memberships
            .iter()
            .map(|membership| membership.voters.count_ones() as usize)
            .max()
            .unwrap()
    }

    fn is_position_witness(&self, index: usize) -> bool {
        self.kind == WitnessKind::Position && index >= REPLICA_COUNT
    }

    fn has_quorum(&self, member: &Member, responders: MemberSet) -> bool {
        let needs_two = matches!(
            (self.rule, member.role),
            (Rule::CommitsWithTwo, Role::Leader) | (Rule::ElectsWithTwo, Role::Candidate)
        );
        let memberships =
            if needs_two { &[NO_WITNESS] } else { self.list_memberships(get_stage(member.log)) };
        memberships.iter().all(|membership| membership.is_quorum(responders))
    }

    fn has_enough_answers(&self, member: &Member, answers: MemberSet) -> bool {
        let min_count = if self.rule == Rule::RestartsWithMajority { 1 } else { 2 };
        let memberships = self.list_memberships(member.reported_stage.max(get_stage(member.log)));
        memberships.iter().all(|membership| membership.has_in_every_quorum(answers, min_count))
    }

    fn send_request(&self, state: &mut State, index: usize, peer_index: usize) {
        let Ok([sender, peer]) = state.members.get_disjoint_mut([index, peer_index]) else {
            let leader = &mut state.members[index];
            (leader.flushed_log, leader.counted) = (leader.log, leader.counted | 1 << index);
            return;
        };
        let is_witness = peer_index >= REPLICA_COUNT;
        let is_accepted = if sender.role == Role::Restarting {
            peer.learn_restarts(sender.known_restarts);
            if !(is_witness && self.rule == Rule::IgnoresWitnessPosition) {
                sender.floor = sender.floor.max(peer.flushed_log);
            }
            sender.term = sender.term.max(peer.term);
            sender.reported_stage = sender.reported_stage.max(get_stage(peer.flushed_log));
            true
        } else if !self.is_position_witness(peer_index) {
            peer.handle_request(sender)
        } else if sender.role == Role::Candidate {
            peer.term = peer.term.max(sender.term);
            true
        } else {
            let is_sent =
                NO_WITNESS.is_quorum(sender.counted) || self.rule == Rule::RecordsUnflushedPosition;
            if is_sent {
                (peer.term, peer.log) = (peer.term.max(sender.term), peer.log.max(sender.log));
                peer.flushed_log = peer.log;
            }
            is_sent
        };
        let hides_restarts = is_witness && self.rule == Rule::WitnessHidesRestarts;
        if is_accepted {
            let is_stale = !hides_restarts && sender.learn_restarts(peer.known_restarts);
            if !is_stale || sender.role == Role::Restarting {
                sender.counted |= 1 << peer_index;
            }
        }
    }

    fn act_on_responses(&self, state: &mut State, index: usize) {
        let member = &mut state.members[index];
        let (term, with_own) = (usize::from(member.term), member.counted | 1 << index);
        match member.role {
            Role::Candidate if self.has_quorum(member, with_own) => {
                member.enter_role(Role::Leader);
                member.append_entry(0);
                state.terms.record_election(member.term, member.log);
            }
            Role::Leader if self.has_quorum(member, member.counted) => {
                state.terms.committed[term] = member.log;
            }
            Role::Restarting if self.has_enough_answers(member, with_own) => {
                member.has_voted = true;
                member.enter_role(Role::Follower);
            }
            _ => {}
        }
        for member in state.members.iter_mut().filter(|member| member.log >= member.floor) {
            member.floor = 0;
        }
    }

    fn apply_transition(&self, state: &mut State, index: usize, transition: Transition) {
        let member = &mut state.members[index];
        match transition {
            Transition::Campaign => {
                member.term += 1;
                (member.has_voted, member.flushed_log) = (true, member.log);
                member.enter_role(Role::Candidate);
                state.campaign_count += 1;
            }
            Transition::SendRequest { peer } => self.send_request(state, index, peer),
            Transition::FetchEntries { witness } => {
                let [replica, witness] = state.members.get_disjoint_mut([index, witness]).unwrap();
                if witness.log > replica.log && self.rule != Rule::WitnessSuppliesNoEntries {
                    replica.follow_term(witness.term);
                    (replica.log, replica.flushed_log) = (witness.log, witness.log);
                }
            }
            Transition::AppendMembership => member.append_entry(get_stage(member.log) + 1),
            Transition::Restart { term, log } => {
                if (term, log) != (member.term, member.flushed_log) {
                    state.old_disks |= 1 << index;
                }
                let role =
                    if self.is_position_witness(index) { Role::Follower } else { Role::Restarting };
                let known_restarts = 1 << state.restart_count;
                *member = Member {
                    term,
                    log,
                    flushed_log: log,
                    known_restarts,
                    role,
                    ..Member::default()
                };
                state.restart_count += 1;
            }
        }
        self.act_on_responses(state, index);
    }

    /// An old disk has an earlier term, or a prefix of the log, or both.
    fn list_restarts(&self, state: &State, index: usize) -> Vec<Transition> {
        let Member { term, flushed_log: log, .. } = state.members[index];
        if (state.old_disks | 1 << index).count_ones() > self.max_old_disk_count {
            return vec![Transition::Restart { term, log }];
        }
        let last_bits = (0..Log::BITS as u8).filter(|bit| log & 1 << bit != 0);
        let prefixes = last_bits.map(|bit| (bit / BITS_PER_TERM, log & ((2 << bit) - 1)));
        (prefixes.chain([(0, 0)]))
            .flat_map(|(first, log)| {
                (first..=term).map(move |term| Transition::Restart { term, log })
            })
            .collect()
    }

    /// Restarts every member except `absent`, and returns whether they then commit an entry.
    fn can_recover_without(&self, mut state: State, absent: usize) -> bool {
        let present = || (0..self.count_members()).filter(move |&index| index != absent);
        for index in present() {
            let Member { term, flushed_log: log, .. } = state.members[index];
            self.apply_transition(&mut state, index, Transition::Restart { term, log });
        }
        let send_requests = |state: &mut State, index: usize, role: Role| {
            for peer in present().filter(|&peer| peer != index || role == Role::Leader) {
                if state.members[index].role == role {
                    self.apply_transition(state, index, Transition::SendRequest { peer });
                }
            }
        };
        present().for_each(|index| send_requests(&mut state, index, Role::Restarting));
        let replicas = present().filter(|&index| index < REPLICA_COUNT);
        let best = replicas.max_by_key(|&index| state.members[index].log).unwrap();
        for witness in present().filter(|&it| it >= REPLICA_COUNT && self.kind == WitnessKind::Log)
        {
            self.apply_transition(&mut state, best, Transition::FetchEntries { witness });
        }
        if state.members[best].role != Role::Follower || state.members[best].floor != 0 {
            return false;
        }
        self.apply_transition(&mut state, best, Transition::Campaign);
        for role in [Role::Candidate, Role::Leader, Role::Leader] {
            send_requests(&mut state, best, role);
        }
        state.terms.committed[usize::from(state.members[best].term)] != 0
    }
}

impl Model for Shard {
    type State = State;
    type Action = (usize, Transition);

    fn init_states(&self) -> Vec<State> {
        let members = [Member { has_voted: true, ..Member::default() }; MEMBER_COUNT];
        let mut state = State { members, ..State::default() };
        (state.members[0].role, state.members[0].log) = (Role::Leader, 1);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let member_count = self.count_members();
        for (index, member) in state.members[..member_count].iter().enumerate() {
            let mut steps = Vec::new();
            if state.restart_count < self.max_restart_count {
                steps = self.list_restarts(state, index);
            }
            if member.role != Role::Follower {
                let peers = (0..member_count).filter(|&peer| {
                    member.counted & 1 << peer == 0
                        && (peer != index || member.role == Role::Leader)
                });
                steps.extend(peers.map(|peer| Transition::SendRequest { peer }));
            }
            if index < REPLICA_COUNT && member.role != Role::Restarting {
                if state.campaign_count < self.max_campaign_count && member.floor == 0 {
                    steps.push(Transition::Campaign);
                }
                if self.kind == WitnessKind::Log && member.role == Role::Follower {
                    steps.extend(
                        (REPLICA_COUNT..member_count)
                            .map(|witness| Transition::FetchEntries { witness }),
                    );
                }
            }
            if member.role == Role::Leader
                && state.terms.committed[usize::from(member.term)] == member.log
                && usize::from(get_stage(member.log) / 2) + 1 < self.memberships.len()
            {
                steps.push(Transition::AppendMembership);
            }
            actions.extend(steps.into_iter().map(|step| (index, step)));
        }
    }

    fn next_state(&self, state: &State, (index, transition): Self::Action) -> Option<State> {
        let mut next = *state;
        self.apply_transition(&mut next, index, transition);
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| state.terms.is_safe()),
            // A position witness cannot replace an old disk, so the shard may wait for the absent one.
            Property::always(AVAILABILITY, |shard: &Self, state: &State| {
                !shard.checks_availability
                    || shard.kind == WitnessKind::Position && state.old_disks & REPLICAS != 0
                    || (0..shard.count_members())
                        .all(|absent| shard.can_recover_without(*state, absent))
            }),
            Property::sometimes(
                "a later term commits after an old disk",
                |shard: &Self, state: &State| {
                    let last_stage = 2 * (shard.memberships.len() as u8 - 1);
                    let log = state.terms.committed[1].max(state.terms.committed[2]);
                    state.old_disks != 0 && log != 0 && get_stage(log) == last_stage
                },
            ),
        ]
    }
}

const DEFAULT_SHARD: Shard = Shard {
    kind: WitnessKind::Position,
    rule: Rule::Correct,
    memberships: &[ONE_WITNESS],
    max_campaign_count: 1,
    max_restart_count: 1,
    max_old_disk_count: 1,
    checks_availability: false,
};

#[test]
fn both_kinds_of_witness_are_safe_and_survive_a_power_loss_without_one_member() {
    for kind in [WitnessKind::Position, WitnessKind::Log] {
        check_correct(Shard { kind, checks_availability: true, ..DEFAULT_SHARD });
    }
    check_correct(Shard { memberships: &[TWO_WITNESSES], ..DEFAULT_SHARD });
}

#[test]
#[ignore = "explores hundreds of millions of states"]
fn witnesses_are_safe_within_larger_bounds() {
    let two = Shard { memberships: &[TWO_WITNESSES], ..DEFAULT_SHARD };
    for kind in [WitnessKind::Position, WitnessKind::Log] {
        check_correct(Shard { kind, checks_availability: true, ..two });
        check_correct(Shard { kind, max_campaign_count: 2, ..DEFAULT_SHARD });
        check_correct(Shard { kind, max_restart_count: 2, ..DEFAULT_SHARD });
    }
    check_correct(Shard { max_campaign_count: 2, ..two });
    check_correct(Shard { max_restart_count: 2, ..two });
}

#[test]
#[ignore = "explores hundreds of millions of states"]
fn witnesses_can_be_added_and_excluded() {
    let changes: [&[Membership]; _] = [
        &[NO_WITNESS, TWO_WITNESSES],
        &[TWO_WITNESSES, NO_WITNESS],
        &[TWO_WITNESSES, ONE_WITNESS],
        &[ONE_WITNESS, TWO_WITNESSES],
        &[NO_WITNESS, ONE_WITNESS, NO_WITNESS],
        &[ONE_WITNESS, NO_WITNESS, ONE_WITNESS],
        &[ONE_WITNESS, TWO_REPLICAS, ONE_WITNESS],
        &[TWO_WITNESSES, TWO_REPLICAS],
    ];
    for memberships in changes {
        check_correct(Shard { memberships, ..DEFAULT_SHARD });
    }
}

#[test]
fn each_condition_of_safety_is_necessary() {
    for kind in [WitnessKind::Position, WitnessKind::Log] {
        let shard = Shard { kind, ..DEFAULT_SHARD };
        for rule in [Rule::CommitsWithTwo, Rule::RestartsWithMajority, Rule::WitnessHidesRestarts] {
            check_refuted(Shard { rule, memberships: &[TWO_WITNESSES], ..shard }, SAFETY);
        }
        check_refuted(Shard { rule: Rule::ElectsWithTwo, max_campaign_count: 2, ..shard }, SAFETY);
        check_refuted(Shard { max_restart_count: 2, max_old_disk_count: 2, ..shard }, SAFETY);
    }
    check_refuted(Shard { rule: Rule::IgnoresWitnessPosition, ..DEFAULT_SHARD }, SAFETY);
    let memberships = &[ONE_WITNESS, NO_WITNESS];
    check_refuted(Shard { rule: Rule::NoJointQuorum, memberships, ..DEFAULT_SHARD }, SAFETY);
}

#[test]
fn each_condition_of_availability_is_necessary() {
    let shard = Shard { checks_availability: true, ..DEFAULT_SHARD };
    let (kind, rule) = (WitnessKind::Log, Rule::WitnessSuppliesNoEntries);
    check_refuted(Shard { kind, rule, max_old_disk_count: 0, ..shard }, AVAILABILITY);
    check_refuted(Shard { rule: Rule::RecordsUnflushedPosition, ..shard }, AVAILABILITY);
    check_refuted(Shard { memberships: &[NO_WITNESS], ..shard }, AVAILABILITY);
}
