//! What the members of a committed transaction tell each other, so that each can evaluate it alone.

use flushline_history::EntryLabel;
use flushline_protocol::cpu_cache::prefetch_value;
use flushline_protocol::{Errno, Lsn, Prepare, RequestId, ShardId, TransactionId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::guess::{Guess, get_result};
use crate::audit::Entry;
use crate::execution::results::can_add_bytes;
use crate::execution::verdicts::LatestInvocation;
use crate::model::{Effect, Excerpt, Footprint, StateView, evaluate_call};
use crate::request::Request;

/// What precedes a point of a log, in any log.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Order {
    pub latest_invocation: LatestInvocation,
    /// A Lamport clock. It has no fixed point if the transactions order the logs in a cycle.
    pub rank: u64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Vote {
    pub(crate) shard: ShardId,
    /// The records of `shard` that the transaction reads.
    pub(crate) values: Vec<Effect>,
    /// At the prepare or the decision.
    pub(crate) order: Order,
    pub(crate) may_be_full: bool,
    pub(crate) claimed_error: Option<Errno>,
}

impl Vote {
    pub(crate) fn to_excerpt(&self) -> Excerpt<'_> {
        Excerpt::from_values(self.shard, &self.values)
    }
}

/// Each `Lsn` is that of the receiver's prepare or decision.
#[derive(Serialize, Deserialize)]
pub(crate) enum TransactionMessage {
    /// From the origin shard.
    Request(Lsn, Box<Request>),
    /// Replaces the sender's earlier vote.
    Vote(Lsn, Vote),
    /// The sender does not reach the transaction in this window after all.
    Retraction(Lsn, ShardId),
}

pub(crate) type Outbox = Vec<(ShardId, TransactionMessage)>;

/// A committed transaction, as one of its members knows it.
pub(crate) struct Transaction {
    pub id: TransactionId,
    pub request_id: RequestId,
    pub decision: Entry,
    /// Each with the LSN of its prepare or decision.
    pub members: SmallVec<[(ShardId, Lsn); 3]>,
    pub request: Option<Box<Request>>,
    pub own_vote: Option<Vote>,
    /// Those of the other members.
    pub votes: Vec<Vote>,
    /// The local effects that the latest lookahead computed.
    pub effects: Vec<Effect>,
    /// Before and after the entry with which the latest lookahead applied `effects`, if it did.
    pub orders: Option<[Order; 2]>,
}

/// Loads what an evaluation reads of `transactions`, one level of pointers after another.
pub(crate) fn prefetch_transactions<'a>(
    transactions: impl Iterator<Item = &'a Transaction> + Clone,
) {
    transactions.clone().for_each(prefetch_value);
    for transaction in transactions.clone() {
        transaction.request.as_deref().into_iter().for_each(prefetch_value);
        transaction.own_vote.iter().for_each(|vote| prefetch_value(&*vote.values));
        prefetch_value(&*transaction.votes);
        prefetch_value(&*transaction.effects);
    }
    transactions.flat_map(|it| &it.votes).for_each(|vote| prefetch_value(&*vote.values));
}

impl Transaction {
    /// Returns `None` unless `decision` commits a transaction.
    pub fn new(decision: &Entry) -> Option<Self> {
        let EntryLabel::Decided { transaction, request, ref prepares, is_executed: true } =
            decision.label
        else {
            return None;
        };
        let members = prepares.iter().map(|prepare| (prepare.shard, prepare.position.lsn));
        Some(Self {
            id: transaction,
            request_id: request,
            members: members.chain([(decision.replica.shard, decision.position.lsn)]).collect(),
            decision: decision.clone(),
            request: None,
            own_vote: None,
            votes: Vec::new(),
            effects: Vec::new(),
            orders: None,
        })
    }

    /// Whether `entry` is the decision, or a prepare that it names.
    pub fn has_entry(&self, entry: &Entry) -> bool {
        let (shard, position) = (entry.replica.shard, entry.position);
        match (&entry.label, &self.decision.label) {
            (EntryLabel::Prepared { transaction, .. }, EntryLabel::Decided { prepares, .. }) => {
                *transaction == self.id && prepares.contains(&Prepare { shard, position })
            }
            _ => (shard, position) == (self.decision.replica.shard, self.decision.position),
        }
    }

    pub fn has_all_votes(&self) -> bool {
        self.own_vote.is_some() && self.votes.len() + 1 == self.members.len()
    }

    /// Yields a message for each member but `sender`.
    pub fn address_members(
        &self,
        sender: ShardId,
        build_message: impl Fn(Lsn) -> TransactionMessage,
    ) -> impl Iterator<Item = (ShardId, TransactionMessage)> {
        let others = self.members.iter().filter(move |member| member.0 != sender);
        others.map(move |&(shard, lsn)| (shard, build_message(lsn)))
    }

    /// Tells the other members, unless they have `vote` already.
    pub fn replace_vote(&mut self, vote: Vote, outbox: &mut Outbox) {
        if self.own_vote.as_ref() != Some(&vote) {
            let build_message = |lsn| TransactionMessage::Vote(lsn, vote.clone());
            outbox.extend(self.address_members(vote.shard, build_message));
            self.own_vote = Some(vote);
        }
    }

    /// Adds to `order` what precedes the decision on the other members.
    pub fn join_votes(&self, order: Order) -> Order {
        self.votes.iter().fold(order, |order, vote| Order {
            latest_invocation: order.latest_invocation.max(vote.order.latest_invocation),
            rank: order.rank.max(vote.order.rank),
        })
    }

    /// Sets `footprint.effects` to those on the shard of `local`, whose vote is `own_vote`. It guesses
    /// the records that the other votes lack.
    pub fn predict_effects(&self, local: &Excerpt, own_vote: &Vote, footprint: &mut Footprint) {
        footprint.effects.clear();
        let Some(request) = &self.request else { return };
        let others = self.members.iter().filter(|member| member.0 != own_vote.shard);
        let guesses: SmallVec<[_; 3]> =
            others.map(|&(shard, _)| Guess { shard, request }).collect();
        let excerpts = guesses.iter().map(|guess| {
            let vote = self.votes.iter().find(|vote| vote.shard == guess.shard);
            Excerpt::from_values(guess.shard, vote.map_or(&[], |vote| &vote.values))
                .with_source(guess)
        });
        let excerpts: SmallVec<[_; 3]> = excerpts.collect();
        let mut states: SmallVec<[_; 4]> =
            excerpts.iter().map(|excerpt| excerpt as &dyn StateView).collect();
        states.push(local);
        let has_failed = get_result(request).is_some_and(Result::is_err);
        let is_evaluated = evaluate_call(&states, request, footprint).is_ok()
            && !(has_failed && excerpts.iter().any(Excerpt::has_miss));
        let mut votes = self.votes.iter().chain([own_vote]);
        let is_refused = votes.clone().find_map(|vote| vote.claimed_error).is_some_and(|errno| {
            errno == Errno::EDQUOT
                || votes.any(|vote| {
                    vote.may_be_full && can_add_bytes(&request.call.operation, vote.shard)
                })
        });
        footprint
            .effects
            .retain(|effect| is_evaluated && !is_refused && effect.shard() == own_vote.shard);
    }
}
