//! A compare-and-set register, which orders the commands of operators.
//!
//! Its values form a chain of revisions. The voters that one value names decide its successor in one
//! instance of Paxos, so a change of the voters is an ordinary value. A command is the [`Proposer`], and
//! each machine has an [`Acceptor`]. No timeout affects safety.
//!
//! Invariant: a value leaves the register only once it is chosen. Whoever holds a copy of a revision may
//! therefore spread it, use it as the base of a proposal, and replace an earlier revision by it.

mod acceptor;
mod proposer;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

pub use self::acceptor::Acceptor;
pub use self::proposer::{Proposer, ProposerStep};

/// A revision names the participants of this many revisions up to itself.
const HISTORY_LENGTH: u64 = 16;

pub trait RegisterValue: Clone {
    fn revision(&self) -> &Revision;

    fn set_revision(&mut self, revision: Revision);

    /// Returns who decides the successor of this value.
    fn get_quorum(&self) -> Quorum;

    /// Both values are chosen. The later revision prevails.
    fn merge_chosen(&mut self, other: &Self);
}

/// A random name for one proposal, or for one blank acceptor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ParticipantId(u64);

impl ParticipantId {
    pub fn new(random_bits: u64) -> Self {
        // A TOML integer has 63 bits and a sign.
        Self(random_bits >> 1)
    }
}

/// The position of a value in the chain. The default is that of the initial value.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Revision {
    /// Grows with each forced decision and each restore, which thus prevail over what absent machines have decided.
    pub generation: u32,
    pub number: u64,
    /// The recent proposals and the acceptors that they have enrolled, each with the number of its revision.
    participants: Vec<(u64, ParticipantId)>,
}

impl Revision {
    pub fn is_initial(&self) -> bool {
        self.number == 0
    }

    fn contains(&self, id: ParticipantId) -> bool {
        self.participants.iter().any(|&(_, other)| other == id)
    }

    fn build_successor(&self, is_forced: bool, ids: impl Iterator<Item = ParticipantId>) -> Self {
        let number = self.number + 1;
        let recent = self.participants.iter().copied();
        let recent = recent.filter(|&(earlier, _)| earlier + HISTORY_LENGTH > number);
        Self {
            generation: self.generation + u32::from(is_forced),
            number,
            participants: recent.chain(ids.map(|id| (number, id))).collect(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Quorum {
    pub voters: BTreeSet<usize>,
    /// Above half of `voters`.
    pub size: usize,
}

impl Quorum {
    pub fn with_majority(voters: BTreeSet<usize>) -> Self {
        Self { size: voters.len() / 2 + 1, voters }
    }
}

/// Which voters suffice for a proposal.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum QuorumRule {
    Full,
    /// Also half of the voters, if the first is among them. Those still intersect every other quorum, but
    /// keep fewer copies.
    FirstHalf,
    /// A majority of these machines, instead of the voters. The decisions that they have missed are lost.
    Forced(BTreeSet<usize>),
}

impl QuorumRule {
    /// `is_blank` returns `None` for a machine that has not agreed.
    ///
    /// A blank acceptor may have forgotten its part in another quorum. It counts only if all voters agree,
    /// which includes the other members of that quorum.
    pub fn is_satisfied(&self, quorum: &Quorum, is_blank: impl Fn(usize) -> Option<bool>) -> bool {
        let Quorum { voters, size } = match self {
            Self::Forced(machines) => Quorum::with_majority(machines.clone()),
            _ => quorum.clone(),
        };
        let is_intact = |&voter: &usize| match is_blank(voter) {
            Some(true) => flushline_faults::Mutant::BlankAcceptorCounts.is_active(),
            agreement => agreement.is_some(),
        };
        let intact_count = voters.iter().filter(|voter| is_intact(voter)).count();
        intact_count >= size
            || !voters.is_empty() && voters.iter().all(|&voter| is_blank(voter).is_some())
            || *self == Self::FirstHalf
                && 2 * intact_count >= voters.len()
                && voters.first().is_some_and(is_intact)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    round: u64,
    proposer: ParticipantId,
}

/// Requests and replies may be lost, repeated and reordered.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RegisterRequest<Value> {
    ballot: Ballot,
    operation: Operation<Value>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Operation<Value> {
    Prepare { base: Value },
    Accept { base: Revision, value: Value },
    Learn { chosen: Value },
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RegisterReply<Value> {
    /// That of the request.
    ballot: Ballot,
    is_blank: bool,
    outcome: Outcome<Value>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Outcome<Value> {
    Promised {
        chosen: Value,
        accepted: Option<(Ballot, Value)>,
    },
    Accepted,
    Learned,
    /// The acceptor has promised this higher ballot.
    Preempted(Ballot),
    /// The acceptor knows this successor of the base.
    Outdated(Value),
    /// The acceptor has missed the `Prepare`.
    Unprepared,
}
