//! One command's change of the register.

use std::collections::{BTreeMap, BTreeSet};

use flushline_faults::Mutant;

use super::{
    Ballot, HISTORY_LENGTH, Operation, Outcome, ParticipantId, Quorum, QuorumRule, RegisterReply,
    RegisterRequest, RegisterValue,
};

pub enum ProposerStep<Value> {
    /// Send it to the machines. The replies to earlier requests no longer matter.
    Send(RegisterRequest<Value>),
    /// Apply the change to [`Proposer::base`], and call [`Proposer::propose_value`].
    ComputeValue,
    /// Another proposer has interfered. Call [`Proposer::start_round`] after a random delay.
    Retry,
    /// The last proposed value is chosen, and a quorum has stored that fact.
    Finished,
    /// So many revisions have followed that they no longer say whether the value was chosen.
    Unknown,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Phase<Value> {
    Idle,
    /// With the accepted value of the highest ballot so far.
    Preparing(Option<(Ballot, Value)>),
    Accepting(Value),
    Learning(Quorum),
}

/// Chooses at most one value of its own. It stores nothing, so a command may end at any time.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Proposer<Value> {
    ballot: Ballot,
    rule: QuorumRule,
    base: Value,
    blank_ids: BTreeSet<ParticipantId>,
    min_generation: u32,
    /// The value that may be chosen as the successor of its base, and the quorum of that base.
    proposal: Option<(Value, Quorum)>,
    phase: Phase<Value>,
    /// The machines that have agreed in this phase, and whether each is blank.
    agreements: BTreeMap<usize, bool>,
}

impl<Value: RegisterValue> Proposer<Value> {
    /// `base` must be chosen, and may be outdated. The proposal enrolls the acceptors of `blank_ids`.
    pub fn new(
        id: ParticipantId,
        rule: QuorumRule,
        base: Value,
        blank_ids: BTreeSet<ParticipantId>,
    ) -> Self {
        let (ballot, agreements) = (Ballot { round: 0, proposer: id }, BTreeMap::new());
        Self {
            ballot,
            rule,
            base,
            blank_ids,
            min_generation: 0,
            proposal: None,
            phase: Phase::Idle,
            agreements,
        }
    }

    /// If every voter is blank, all may be older copies, and the value must prevail over the decisions that they
    /// lack. It then gets at least `generation`, which must exceed those of earlier such values.
    pub fn set_restore_generation(&mut self, generation: u32) {
        self.min_generation = generation;
    }

    /// The latest value that is known to be chosen.
    pub fn base(&self) -> &Value {
        &self.base
    }

    /// Whether the proposer has sent a value that is or may become chosen.
    pub fn has_proposed(&self) -> bool {
        self.proposal.is_some()
    }

    /// May also be called whenever too few machines answer.
    pub fn start_round(&mut self) -> RegisterRequest<Value> {
        self.ballot.round += 1;
        match &self.phase {
            Phase::Learning(quorum) => self.start_learning(quorum.clone()),
            _ => self.start_phase(
                Phase::Preparing(None),
                Operation::Prepare { base: self.base.clone() },
            ),
        }
    }

    pub fn propose_value(&mut self, mut value: Value) -> RegisterRequest<Value> {
        let is_forced = matches!(self.rule, QuorumRule::Forced(_));
        let ids = self.blank_ids.iter().copied().chain([self.ballot.proposer]);
        let is_restored = self.min_generation > 0
            && self
                .base
                .get_quorum()
                .voters
                .iter()
                .all(|voter| self.agreements.get(voter) == Some(&true));
        let mut revision = self.base.revision().build_successor(is_forced || is_restored, ids);
        if is_restored {
            revision.generation = revision.generation.max(self.min_generation);
        }
        value.set_revision(revision);
        self.proposal = Some((value.clone(), self.base.get_quorum()));
        self.start_accepting(value)
    }

    /// Returns `None` while the phase needs more replies.
    pub fn handle_reply(
        &mut self,
        machine: usize,
        reply: RegisterReply<Value>,
    ) -> Option<ProposerStep<Value>> {
        if reply.ballot != self.ballot {
            return None;
        }
        match (reply.outcome, &mut self.phase) {
            (Outcome::Promised { chosen, accepted }, Phase::Preparing(highest)) => {
                self.base.merge_chosen(&chosen);
                let get_ballot = |pair: &Option<(Ballot, _)>| pair.as_ref().map(|pair| pair.0);
                if get_ballot(&accepted) > get_ballot(highest)
                    && !Mutant::AcceptedValueIgnored.is_active()
                {
                    *highest = accepted;
                }
            }
            (Outcome::Accepted, Phase::Accepting(_)) | (Outcome::Learned, Phase::Learning(_)) => {}
            (Outcome::Preempted(promised), Phase::Preparing(_) | Phase::Accepting(_)) => {
                (self.ballot.round, self.phase) = (promised.round, Phase::Idle);
                return Some(ProposerStep::Retry);
            }
            (Outcome::Outdated(chosen), Phase::Preparing(_) | Phase::Accepting(_)) => {
                return Some(self.advance_base(&chosen));
            }
            _ => return None,
        }
        self.agreements.insert(machine, reply.is_blank);
        let quorum = match &self.phase {
            Phase::Learning(quorum) => quorum.clone(),
            _ => self.base.get_quorum(),
        };
        let is_complete =
            self.rule.is_satisfied(&quorum, |voter| self.agreements.get(&voter).copied());
        is_complete.then(|| self.finish_phase())
    }

    fn finish_phase(&mut self) -> ProposerStep<Value> {
        match std::mem::replace(&mut self.phase, Phase::Idle) {
            Phase::Preparing(highest) => {
                // A second value of this proposer would have the same revision as its first.
                let own = self.proposal.clone().map(|(value, _)| value);
                match highest.map(|(_, value)| value).or(own) {
                    Some(value) => ProposerStep::Send(self.start_accepting(value)),
                    None => ProposerStep::ComputeValue,
                }
            }
            Phase::Accepting(value) => self.advance_base(&value),
            Phase::Learning(_) => ProposerStep::Finished,
            Phase::Idle => unreachable!("an idle proposer counts no reply"),
        }
    }

    /// `chosen` has a later revision than the base.
    fn advance_base(&mut self, chosen: &Value) -> ProposerStep<Value> {
        self.base.merge_chosen(chosen);
        self.phase = Phase::Idle;
        let revision = self.base.revision();
        match &self.proposal {
            Some((_, quorum)) if revision.contains(self.ballot.proposer) => {
                ProposerStep::Send(self.start_learning(quorum.clone()))
            }
            Some((value, _)) if value.revision().number + HISTORY_LENGTH <= revision.number => {
                ProposerStep::Unknown
            }
            _ => {
                self.proposal = None;
                ProposerStep::Retry
            }
        }
    }

    fn start_accepting(&mut self, value: Value) -> RegisterRequest<Value> {
        let base = self.base.revision().clone();
        self.start_phase(Phase::Accepting(value.clone()), Operation::Accept { base, value })
    }

    fn start_learning(&mut self, quorum: Quorum) -> RegisterRequest<Value> {
        self.start_phase(Phase::Learning(quorum), Operation::Learn { chosen: self.base.clone() })
    }

    fn start_phase(
        &mut self,
        phase: Phase<Value>,
        operation: Operation<Value>,
    ) -> RegisterRequest<Value> {
        self.phase = phase;
        self.agreements.clear();
        RegisterRequest { ballot: self.ballot, operation }
    }
}
