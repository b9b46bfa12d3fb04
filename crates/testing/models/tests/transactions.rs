//! The cross-shard transaction protocol of `docs/spec/protocol.md`: one request, retried, on three shards in
//! turn or on four with parallel prepares.
//!
//! Each shard executes ahead of its saved state, and a failover loses the unsaved entries. A sent
//! message stays deliverable forever, which covers loss, retransmission and reordering. Each shard
//! has one lock, and its LSNs count only prepares. Every vote is also a wound, and the deciding shard
//! may merge any parallel votes that were ever sent.
//!
//! A deposed leader of the deciding shard keeps receiving reports and votes. It can save no entry,
//! so its output gate never opens again once it has an unsaved one. A deposed leader of another
//! shard is omitted: it sends only what its log determines, which it could do before the failover.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Checker, HasDiscoveries, Model, Property};

/// The lower shards prepare, but shard 2 only on a parallel route.
const DECIDING_SHARD: usize = 3;
/// The index in `State::shards` of the deciding shard's previous leader.
const DEPOSED_LEADER: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Variant {
    Correct,
    EarlyVote,
    EarlyDecision,
    EarlyResolutionReport,
    AbortOnTimeout,
    /// A decision applies to any prepare of its transaction, also to one from a repeated vote.
    DecisionIgnoresPrepares,
    /// A decision is deleted once the first participant has resolved it.
    EarlyRetirement,
    /// A retirement does not save the bound that rejects late votes.
    VolatileRetirementBound,
    /// A vote is rejected from a report in memory, without a saved bound.
    UnsavedRetirement,
    /// A wound aborts a transaction that has a decision.
    WoundReplacesDecision,
    /// A parallel route commits on the vote of one middle participant.
    IncompleteMerge,
}

#[derive(Clone, Copy, Debug)]
struct Protocol {
    variant: Variant,
    origin_shard: usize,
    bounds: Bounds,
}

/// All features at the largest bounds have too many states, so each search limits some of them.
#[derive(Clone, Copy, Debug)]
struct Bounds {
    /// For each shard. The route is parallel unless the last is 0.
    max_prepares: [u8; DECIDING_SHARD],
    max_unsaved_entries: usize,
    max_failovers: u8,
    has_wounds: bool,
}

const SERIAL: Bounds =
    Bounds { max_prepares: [2, 2, 0], max_unsaved_entries: 2, max_failovers: 2, has_wounds: false };
const SERIAL_WOUNDS: Bounds =
    Bounds { max_unsaved_entries: 1, max_failovers: 1, has_wounds: true, ..SERIAL };
/// One transaction, which a middle participant may prepare again.
const PARALLEL: Bounds =
    Bounds { max_prepares: [1, 2, 1], max_unsaved_entries: 1, max_failovers: 2, has_wounds: true };
/// Two transactions for one request, whose votes the deciding shard must keep apart.
const PARALLEL_RETRY: Bounds =
    Bounds { max_prepares: [2, 2, 2], max_failovers: 0, has_wounds: false, ..PARALLEL };

/// The LSN of the first participant's prepare.
type TransactionId = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Position {
    term: u8,
    lsn: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Proposal {
    prepares: [Option<Position>; DECIDING_SHARD],
    has_reply_record: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Decision {
    prepares: [Option<Position>; DECIDING_SHARD],
    is_commit: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Message {
    /// A begin or a vote, for the shards of the next stage.
    Proposal(Proposal),
    Decision(Decision),
    Retired(TransactionId),
    ResolvedBelow {
        shard: u8,
        lsn: u8,
    },
}

/// The content of a shard's store after some log entry.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Records {
    next_lsn: u8,
    prepared: Option<Proposal>,
    /// How often the effects were applied. On the origin shard, also the reply record.
    execution_count: u8,
    decisions: BTreeMap<TransactionId, Decision>,
    retired_below: TransactionId,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Shard {
    term: u8,
    saved: Records,
    /// Each entry with the messages that wait for it at the output gate.
    unsaved: Vec<(Records, BTreeSet<Message>)>,
    /// The reports of the other shards, in the leader's memory.
    resolved_below: [u8; DECIDING_SHARD],
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    shards: [Shard; DEPOSED_LEADER + 1],
    has_deposed_leader: bool,
    network: BTreeSet<Message>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Transition {
    Prepare(Proposal),
    Decide {
        proposal: Proposal,
        has_all_locks: bool,
    },
    Resolve {
        is_commit: bool,
    },
    ReportResolved,
    RecordReport {
        shard: u8,
        lsn: u8,
    },
    Retire(TransactionId),
    SaveEntry,
    FailOver,
    /// A failover after which the previous leader keeps running.
    DeposeLeader,
}

impl Shard {
    fn executed(&self) -> &Records {
        self.unsaved.last().map_or(&self.saved, |(records, _)| records)
    }

    fn start_next_term(&mut self) {
        self.term += 1;
        self.unsaved.clear();
        self.resolved_below = [self.saved.retired_below, 0, 0];
    }

    /// Returns the records of a new entry, or `None` at the bound of the model.
    fn append_entry(&mut self, bounds: Bounds) -> Option<&mut Records> {
        self.unsaved.push((self.executed().clone(), BTreeSet::new()));
        let is_within_bound = self.unsaved.len() <= bounds.max_unsaved_entries;
        self.unsaved.last_mut().filter(|_| is_within_bound).map(|(records, _)| records)
    }
}

impl State {
    fn send_message(&mut self, index: usize, message: Message, bypasses_gate: bool) {
        match self.shards[index].unsaved.last_mut().filter(|_| !bypasses_gate) {
            Some((_, gated)) => gated.insert(message),
            None => self.network.insert(message),
        };
    }
}

impl Decision {
    fn get_id(&self) -> TransactionId {
        self.prepares[0].expect("the first participant has prepared").lsn
    }
}

impl Protocol {
    fn count_preparing_shards(&self) -> usize {
        2 + usize::from(self.bounds.max_prepares[2] > 0)
    }

    /// Returns `vote`, and its merges with the votes in `network` of the other middle participant.
    fn list_merges(&self, vote: Proposal, network: &BTreeSet<Message>) -> Vec<Proposal> {
        let merges = network.iter().filter_map(|message| match (vote.prepares, message) {
            (
                [first, Some(second), None],
                &Message::Proposal(Proposal {
                    prepares: [other, None, Some(third)],
                    has_reply_record,
                }),
            ) if first == other => Some(Proposal {
                prepares: [first, Some(second), Some(third)],
                has_reply_record: has_reply_record || vote.has_reply_record,
            }),
            _ => None,
        });
        merges.chain([vote]).collect()
    }

    fn list_message_steps(&self, state: &State, index: usize, message: Message) -> Vec<Transition> {
        let records = state.shards[index].executed();
        let prepares = records.prepared.unwrap_or_default().prepares;
        let prepared_id = prepares[0].map(|position| position.lsn);
        let index = index.min(DECIDING_SHARD);
        match message {
            Message::Proposal(vote) if index == DECIDING_SHARD && vote.prepares[0].is_some() => {
                let required_count = match self.variant {
                    Variant::IncompleteMerge => 2,
                    _ => self.count_preparing_shards(),
                };
                let merges = self.list_merges(vote, &state.network).into_iter();
                let steps = merges.flat_map(|proposal| {
                    let is_complete = proposal.prepares.iter().flatten().count() >= required_count;
                    let outcomes = [
                        (is_complete || self.bounds.has_wounds).then_some(false),
                        is_complete.then_some(true),
                    ];
                    outcomes
                        .into_iter()
                        .flatten()
                        .map(move |has_all_locks| Transition::Decide { proposal, has_all_locks })
                });
                steps.collect()
            }
            Message::Proposal(proposal)
                if index < DECIDING_SHARD
                    && proposal.prepares.iter().flatten().count() == index.min(1)
                    && prepared_id.is_none()
                    && records.next_lsn < self.bounds.max_prepares[index] =>
            {
                vec![Transition::Prepare(proposal)]
            }
            Message::Decision(decision) if prepared_id == Some(decision.get_id()) => {
                let is_named = prepares[index] == decision.prepares[index]
                    || self.variant == Variant::DecisionIgnoresPrepares;
                vec![Transition::Resolve { is_commit: decision.is_commit && is_named }]
            }
            Message::Retired(id) if prepared_id == Some(id) => {
                vec![Transition::Resolve { is_commit: false }]
            }
            Message::ResolvedBelow { shard, lsn } if index == DECIDING_SHARD => {
                vec![Transition::RecordReport { shard, lsn }]
            }
            _ => vec![],
        }
    }

    fn prepare_transaction(
        &self,
        state: &mut State,
        index: usize,
        mut proposal: Proposal,
    ) -> Option<()> {
        let term = state.shards[index].term;
        let records = state.shards[index].append_entry(self.bounds)?;
        proposal.prepares[index] = Some(Position { term, lsn: records.next_lsn });
        proposal.has_reply_record |= index == self.origin_shard && records.execution_count > 0;
        records.next_lsn += 1;
        records.prepared = Some(proposal);
        state.send_message(index, Message::Proposal(proposal), self.variant == Variant::EarlyVote);
        Some(())
    }

    fn decide_transaction(
        &self,
        state: &mut State,
        index: usize,
        proposal: Proposal,
        has_all_locks: bool,
    ) -> Option<()> {
        let shard = &mut state.shards[index];
        let (prepares, id) = (proposal.prepares, proposal.prepares[0]?.lsn);
        let is_replaced = self.variant == Variant::WoundReplacesDecision && !has_all_locks;
        if shard.executed().decisions.contains_key(&id) && !is_replaced {
            return None;
        }
        let is_unsaved = self.variant == Variant::UnsavedRetirement && id < shard.resolved_below[0];
        if is_unsaved || id < shard.executed().retired_below {
            state.send_message(index, Message::Retired(id), is_unsaved);
            return Some(());
        }
        let records = shard.append_entry(self.bounds)?;
        let has_reply_record = proposal.has_reply_record
            || self.origin_shard == DECIDING_SHARD && records.execution_count > 0;
        let decision = Decision { prepares, is_commit: has_all_locks && !has_reply_record };
        records.execution_count += u8::from(decision.is_commit);
        records.decisions.insert(id, decision);
        let bypasses_gate = self.variant == Variant::EarlyDecision;
        state.send_message(index, Message::Decision(decision), bypasses_gate);
        Some(())
    }

    fn can_retire(&self, shard: &Shard, decision: &Decision) -> bool {
        let awaited_count =
            if self.variant == Variant::EarlyRetirement { 1 } else { DECIDING_SHARD };
        (0..awaited_count).all(|index| {
            decision.prepares[index].is_none_or(|prepare| prepare.lsn < shard.resolved_below[index])
        })
    }
}

impl Model for Protocol {
    type State = State;
    type Action = (usize, Transition);

    fn init_states(&self) -> Vec<State> {
        vec![State { network: [Message::Proposal(Proposal::default())].into(), ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let terms = state.shards[..DEPOSED_LEADER].iter().map(|shard| shard.term);
        let may_fail_over = terms.sum::<u8>() < self.bounds.max_failovers;
        let deciding_leaders =
            DECIDING_SHARD..DEPOSED_LEADER + usize::from(state.has_deposed_leader);
        for index in (0..self.count_preparing_shards()).chain(deciding_leaders) {
            let (shard, is_current) = (&state.shards[index], index != DEPOSED_LEADER);
            let records = shard.executed();
            let may_abort = self.variant == Variant::AbortOnTimeout && records.prepared.is_some();
            let local_steps = [
                (is_current && !shard.unsaved.is_empty()).then_some(Transition::SaveEntry),
                (is_current && may_fail_over).then_some(Transition::FailOver),
                (index == DECIDING_SHARD && may_fail_over).then_some(Transition::DeposeLeader),
                (index != DECIDING_SHARD).then_some(Transition::ReportResolved),
                may_abort.then_some(Transition::Resolve { is_commit: false }),
            ];
            let retirable =
                records.decisions.iter().filter(|(_, decision)| self.can_retire(shard, decision));
            let steps = (state.network.iter())
                .flat_map(|&message| self.list_message_steps(state, index, message))
                .chain(retirable.map(|(&id, _)| Transition::Retire(id)))
                .chain(local_steps.into_iter().flatten());
            actions.extend(steps.map(|step| (index, step)));
        }
    }

    fn next_state(&self, state: &State, (index, step): Self::Action) -> Option<State> {
        let mut next = state.clone();
        let shard = &mut next.shards[index];
        match step {
            Transition::Prepare(proposal) => {
                self.prepare_transaction(&mut next, index, proposal)?
            }
            Transition::Decide { proposal, has_all_locks } => {
                self.decide_transaction(&mut next, index, proposal, has_all_locks)?
            }
            Transition::Resolve { is_commit } => {
                let records = shard.append_entry(self.bounds)?;
                records.prepared = None;
                records.execution_count += u8::from(is_commit);
            }
            Transition::ReportResolved => {
                let records = shard.executed();
                let lsn = records.next_lsn - u8::from(records.prepared.is_some());
                let report =
                    (lsn > 0).then_some(Message::ResolvedBelow { shard: index as u8, lsn })?;
                next.send_message(index, report, self.variant == Variant::EarlyResolutionReport);
            }
            Transition::RecordReport { shard: sender, lsn } => {
                let known = &mut shard.resolved_below[usize::from(sender)];
                *known = lsn.max(*known);
            }
            Transition::Retire(id) => {
                let bound = shard.resolved_below[0];
                let records = shard.append_entry(self.bounds)?;
                records.decisions.remove(&id);
                if self.variant != Variant::VolatileRetirementBound {
                    records.retired_below = bound;
                }
            }
            Transition::SaveEntry => {
                let (records, gated) = shard.unsaved.remove(0);
                shard.saved = records;
                next.network.extend(gated);
            }
            Transition::FailOver => shard.start_next_term(),
            Transition::DeposeLeader => {
                let deposed = Shard { term: 0, ..shard.clone() };
                shard.start_next_term();
                (next.shards[DEPOSED_LEADER], next.has_deposed_leader) = (deposed, true);
            }
        }
        // A deposed leader whose gate is closed forever equals one that has stopped.
        if !next.shards[DEPOSED_LEADER].unsaved.is_empty() {
            return None;
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(EXACTLY_ONCE, |_, state: &State| {
                state.shards.iter().all(|shard| shard.saved.execution_count <= 1)
            }),
            Property::always(ATOMICITY, |protocol: &Self, state| {
                (0..protocol.count_preparing_shards()).all(|index| is_consistent(state, index))
            }),
            Property::sometimes(
                "the request commits and leaves no record behind",
                |protocol: &Self, state: &State| {
                    let mut indexes =
                        (0..protocol.count_preparing_shards()).chain([DECIDING_SHARD]);
                    state.shards[0].saved.next_lsn == protocol.bounds.max_prepares[0]
                        && indexes.all(|index| {
                            let saved = &state.shards[index].saved;
                            saved.execution_count == 1
                                && saved.prepared.is_none()
                                && saved.decisions.is_empty()
                        })
                },
            ),
        ]
    }
}

const EXACTLY_ONCE: &str = "no shard executes the request twice";
const ATOMICITY: &str =
    "a participant agrees with the deciding shard, or is locked and can still learn the commit";

fn is_consistent(state: &State, index: usize) -> bool {
    let (participant, decider) = (&state.shards[index].saved, &state.shards[DECIDING_SHARD].saved);
    let prepare = participant.prepared.and_then(|proposal| proposal.prepares[index]);
    let awaits_commit = (decider.decisions.values()).any(|decision| {
        decision.is_commit && prepare.is_some() && decision.prepares[index] == prepare
    });
    participant.execution_count + u8::from(awaits_commit) == decider.execution_count
}

fn assert_correct(bounds: Bounds) {
    // A middle origin is shard 1, which has the larger bound.
    for origin_shard in [0, 1, DECIDING_SHARD] {
        let protocol = Protocol { variant: Variant::Correct, origin_shard, bounds };
        let checker = protocol.checker().threads(2).spawn_dfs().join();
        println!("{protocol:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn serial_route_is_atomic_and_executes_once_for_every_origin() {
    assert_correct(SERIAL);
}

#[test]
fn wounds_keep_a_serial_route_atomic() {
    assert_correct(SERIAL_WOUNDS);
}

#[test]
fn parallel_route_is_atomic_under_wounds_and_failovers() {
    assert_correct(PARALLEL);
}

#[test]
fn parallel_route_executes_a_retried_request_once() {
    assert_correct(PARALLEL_RETRY);
}

#[test]
fn each_broken_variant_is_refuted() {
    for (variant, property) in [
        (Variant::EarlyVote, ATOMICITY),
        (Variant::EarlyDecision, ATOMICITY),
        (Variant::EarlyResolutionReport, ATOMICITY),
        (Variant::AbortOnTimeout, ATOMICITY),
        (Variant::DecisionIgnoresPrepares, EXACTLY_ONCE),
        (Variant::EarlyRetirement, ATOMICITY),
        (Variant::VolatileRetirementBound, EXACTLY_ONCE),
        (Variant::UnsavedRetirement, ATOMICITY),
        (Variant::WoundReplacesDecision, ATOMICITY),
        (Variant::IncompleteMerge, ATOMICITY),
    ] {
        let bounds = match variant {
            Variant::WoundReplacesDecision => SERIAL_WOUNDS,
            Variant::IncompleteMerge => PARALLEL,
            _ => SERIAL,
        };
        let builder = Protocol { variant, origin_shard: 0, bounds }.checker();
        let checker =
            builder.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
        let actions = checker.assert_any_discovery(property).into_actions();
        println!("{variant:?}: {actions:?}");
        let has_deposed_step = actions.iter().any(|(index, _)| *index == DEPOSED_LEADER);
        assert!(has_deposed_step || variant != Variant::UnsavedRetirement);
    }
}
