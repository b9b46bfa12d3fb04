//! Finds the leaders of other shards, and repeats messages until they are answered.

mod fetch_window;

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_protocol::{
    Decision, InodeId, LeaderHint, QuotaId, ReplicaId, RequestId, ShardId, Term, Timestamp,
    TransactionId, TransactionMessage, codec,
};
use rustc_hash::FxHashMap;

use self::fetch_window::FetchWindows;
use crate::context::ReplicaContext;
use crate::gate::{Dependency, Message};
use crate::leader::wait::TaskId;

/// After this long without an answer, ask every replica of the shard who leads.
const PROBE_DELAY: Duration = Duration::from_millis(40);
/// A replica that was asked announces its election, so asking again only repairs a lost message.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const MIN_RETRANSMIT_DELAY: Duration = Duration::from_millis(200);
const MAX_RETRANSMIT_DELAY: Duration = Duration::from_secs(1);
/// Many overdue messages indicate a queue rather than a loss, and their copies would lengthen it. Each one
/// delays all retransmissions to its shard by this time for each other shard, which may be sending too.
const BACKOFF_PER_MESSAGE: Duration = Duration::from_millis(1);
/// Shorter than the time after which a participant drops a begin.
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// A known leader is forgotten once only earlier ones have been named for this long. It may have run on
/// copies of the disks, whose terms the current disks have not reached.
const UNCONFIRMED_HINT_TIMEOUT: Duration = Duration::from_secs(2);
const TYPICAL_MESSAGE_BYTES: usize = 512;

/// Names a message that awaits an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Exchange {
    /// A fetch or a begin.
    Request(RequestId),
    Vote(TransactionId, ShardId),
    Wound(TransactionId),
    PeerCheck(ShardId),
    /// Only the latest one is repeated.
    GrantReport,
    Ping(ShardId),
    /// The latest request of a snapshot to this stripe.
    Stripe(InodeId),
    QuotaDemand(QuotaId),
    QuotaRecall(QuotaId, ShardId),
}

struct Unanswered {
    shard: ShardId,
    dependency: Dependency,
    /// A [`TransactionMessage`]. Few are repeated, and a clone would have many allocations.
    encoded_message: Vec<u8>,
    started_at: Timestamp,
    sent_at: Timestamp,
    retransmit_at: Timestamp,
}

impl Unanswered {
    fn is_overdue(&self, context: &ReplicaContext) -> bool {
        context.now - self.started_at >= PROBE_DELAY + context.config.relay_delay
    }
}

#[derive(Default)]
pub struct Exchanges {
    hints: FxHashMap<ShardId, LeaderHint>,
    /// When a hint first contradicted that of `hints`, unless one has confirmed it since.
    contradiction_times: FxHashMap<ShardId, Timestamp>,
    last_message_times: FxHashMap<ShardId, Timestamp>,
    next_probe_times: BTreeMap<ReplicaId, Timestamp>,
    /// At most one for each parked request, and a vote and a wound for each prepared transaction.
    unanswered: BTreeMap<Exchange, Box<Unanswered>>,
    fetch_windows: FetchWindows<(Dependency, TransactionMessage)>,
}

/// Without a hint it tries the preferred leader, which otherwise answers with one. Trying every
/// replica would make a new leader connect to the whole cluster while it serves its backlog.
fn find_leader(
    context: &ReplicaContext,
    hints: &FxHashMap<ShardId, LeaderHint>,
    shard: ShardId,
) -> ReplicaId {
    let hinted = hints.get(&shard).and_then(|hint| Some(ReplicaId { shard, index: hint.leader? }));
    hinted.unwrap_or_else(|| context.cluster_map.get_preferred_leader(shard))
}

fn send_to_leader(
    context: &mut ReplicaContext,
    hints: &FxHashMap<ShardId, LeaderHint>,
    shard: ShardId,
    dependency: Dependency,
    message: Box<TransactionMessage>,
) {
    let leader = find_leader(context, hints, shard);
    context.gate.send_when_saved(dependency, Message::Transaction(leader, message));
}

impl Exchanges {
    /// Sends `message` to the leader of `shard` when `dependency` is saved.
    pub fn send_once(
        &self,
        context: &mut ReplicaContext,
        shard: ShardId,
        dependency: Dependency,
        message: TransactionMessage,
    ) {
        send_to_leader(context, &self.hints, shard, dependency, Box::new(message));
    }

    /// Like [`Self::send_once`], and also waits until a quorum has confirmed the leadership.
    pub fn send_when_confirmed(
        &self,
        context: &mut ReplicaContext,
        shard: ShardId,
        dependency: Dependency,
        message: TransactionMessage,
    ) {
        let message =
            Message::Transaction(find_leader(context, &self.hints, shard), message.into());
        let round = context.node.request_read_round();
        context.gate.send_when_confirmed_and_saved(round, dependency, message);
    }

    pub fn send_decision(&self, context: &mut ReplicaContext, shard: ShardId, decision: &Decision) {
        let dependency = Dependency::Entry(decision.position.lsn);
        self.send_once(context, shard, dependency, TransactionMessage::Decision(decision.clone()));
    }

    /// Like [`Self::send_once`], and repeats the message until [`Self::end_exchange`].
    pub fn send_until_answered(
        &mut self,
        context: &mut ReplicaContext,
        exchange: Exchange,
        shard: ShardId,
        dependency: Dependency,
        message: TransactionMessage,
    ) {
        let mut encoded_message = Vec::with_capacity(TYPICAL_MESSAGE_BYTES);
        codec::encode_into(&message, &mut encoded_message);
        self.send_once(context, shard, dependency, message);
        let started_at = context.now;
        let retransmit_at = started_at + context.config.relay_delay + MIN_RETRANSMIT_DELAY;
        self.unanswered.insert(
            exchange,
            Box::new(Unanswered {
                shard,
                dependency,
                encoded_message,
                started_at,
                sent_at: started_at,
                retransmit_at,
            }),
        );
    }

    /// Like [`Self::send_until_answered`], once the window to `shard` has a free slot.
    pub fn send_fetch(
        &mut self,
        context: &mut ReplicaContext,
        call @ (_, request): (TaskId, RequestId),
        shard: ShardId,
        dependency: Dependency,
        fetch: TransactionMessage,
    ) {
        let (shard_count, fetch) = (context.config.shard_count, (dependency, fetch));
        if let Some((_, fetch)) = self.fetch_windows.admit_fetch(shard_count, shard, call, fetch) {
            self.send_until_answered(context, Exchange::Request(request), shard, dependency, fetch);
        }
    }

    pub fn count_unanswered(&self) -> usize {
        self.unanswered.len()
    }

    pub fn has_sendable_fetch(&self) -> bool {
        self.fetch_windows.has_ready_window()
    }

    pub fn send_queued_fetches(&mut self, context: &mut ReplicaContext) {
        while let Some((shard, request, (dependency, fetch))) =
            self.fetch_windows.pop_fetch(context.config.shard_count)
        {
            self.send_until_answered(context, Exchange::Request(request), shard, dependency, fetch);
        }
    }

    pub fn end_exchange(&mut self, exchange: Exchange) {
        if let Exchange::Request(request) = exchange {
            self.fetch_windows.remove_fetch(request);
        }
        self.unanswered.remove(&exchange);
    }

    /// Returns the shard whose answer `exchange` awaits.
    pub fn get_destination(&self, exchange: Exchange) -> Option<ShardId> {
        self.unanswered.get(&exchange).map(|unanswered| unanswered.shard)
    }

    /// Returns the latest term in which each of `shards` is known to have had a leader.
    pub fn list_known_terms(&self, shards: impl IntoIterator<Item = ShardId>) -> Vec<Term> {
        let get_term = |shard| self.hints.get(&shard).map(|hint| hint.term).unwrap_or_default();
        shards.into_iter().map(get_term).collect()
    }

    pub fn get_last_message_time(&self, shard: ShardId) -> Option<Timestamp> {
        self.last_message_times.get(&shard).copied()
    }

    /// Any transaction message answers a ping, since only a serving leader sends one.
    pub fn record_message(&mut self, shard: ShardId, now: Timestamp) {
        self.last_message_times.insert(shard, now);
        self.end_exchange(Exchange::Ping(shard));
    }

    /// Does nothing while an earlier ping of `shard` is unanswered.
    pub fn send_ping(&mut self, context: &mut ReplicaContext, shard: ShardId) {
        let (exchange, ping) = (Exchange::Ping(shard), TransactionMessage::Ping);
        if !self.unanswered.contains_key(&exchange) {
            self.send_until_answered(context, exchange, shard, Dependency::None, ping);
        }
    }

    pub fn is_ping_overdue(&self, context: &ReplicaContext, shard: ShardId) -> bool {
        self.unanswered.get(&Exchange::Ping(shard)).is_some_and(|ping| ping.is_overdue(context))
    }

    pub fn list_pinged_shards(&self) -> impl Iterator<Item = ShardId> {
        let pings = Exchange::Ping(ShardId(0))..=Exchange::Ping(ShardId(u16::MAX));
        self.unanswered.range(pings).map(|(_, ping)| ping.shard)
    }

    /// Asks `sender`, which acts as a leader, for its term unless it is the known leader. Trusting
    /// it outright would let a deposed leader and its successor trigger retransmissions in turn,
    /// each of which causes more.
    ///
    /// A known leader that `has_restarted` has a new term, and has lost the earlier queries.
    pub fn verify_sender(
        &self,
        context: &mut ReplicaContext,
        sender: ReplicaId,
        has_restarted: bool,
    ) {
        let known_leader = self.hints.get(&sender.shard).and_then(|hint| hint.leader);
        if has_restarted || known_leader != Some(sender.index) {
            context.gate.send_leader_query(sender);
        }
    }

    /// Returns whether `hint` names a new leader, which then gets every unanswered message.
    pub fn update_hint(
        &mut self,
        context: &mut ReplicaContext,
        shard: ShardId,
        hint: LeaderHint,
    ) -> bool {
        let known = self.hints.entry(shard).or_default();
        if hint.leader.is_none() {
            return false;
        }
        if hint != *known
            && hint.term <= known.term
            && context.now - *self.contradiction_times.entry(shard).or_insert(context.now)
                < UNCONFIRMED_HINT_TIMEOUT
        {
            return false;
        }
        self.contradiction_times.remove(&shard);
        if hint == *known {
            return false;
        }
        *known = hint;
        self.retransmit_if(context, |unanswered| unanswered.shard == shard);
        true
    }

    pub fn handle_tick(&mut self, context: &mut ReplicaContext) {
        let now = context.now;
        let mut overdue_counts = BTreeMap::<ShardId, u32>::new();
        for unanswered in
            self.unanswered.values().filter(|unanswered| unanswered.is_overdue(context))
        {
            *overdue_counts.entry(unanswered.shard).or_default() += 1;
        }
        overdue_counts.keys().for_each(|&shard| self.probe_shard(context, shard));
        let sender_count = u32::from(context.config.shard_count) - 1;
        self.retransmit_if(context, |unanswered| {
            now >= unanswered.retransmit_at && {
                let count = overdue_counts.get(&unanswered.shard).copied().unwrap_or(0);
                let backoff = BACKOFF_PER_MESSAGE * count.saturating_mul(sender_count);
                now - unanswered.sent_at >= backoff.min(MAX_BACKOFF)
            }
        });
    }

    pub fn probe_shard(&mut self, context: &mut ReplicaContext, shard: ShardId) {
        for replica in context.cluster_map.list_members(shard) {
            let probe_time = self.next_probe_times.entry(replica).or_default();
            if context.now >= *probe_time {
                *probe_time = context.now + PROBE_INTERVAL;
                context.gate.send_leader_query(replica);
            }
        }
    }

    /// The next process of `peer` does not know that it was asked.
    pub fn handle_peer_reset(&mut self, peer: ReplicaId) {
        self.next_probe_times.remove(&peer);
    }

    fn retransmit_if(
        &mut self,
        context: &mut ReplicaContext,
        predicate: impl Fn(&Unanswered) -> bool,
    ) {
        for unanswered in self.unanswered.values_mut().filter(|unanswered| predicate(unanswered)) {
            let age = context.now - unanswered.started_at;
            unanswered.sent_at = context.now;
            unanswered.retransmit_at = context.now
                + context.config.relay_delay
                + age.clamp(MIN_RETRANSMIT_DELAY, MAX_RETRANSMIT_DELAY);
            let saved = Dependency::Entry(context.node.frontier().lsn);
            // A copy that still waits at the gate after this long is enough.
            if age < MIN_RETRANSMIT_DELAY || unanswered.dependency <= saved {
                let mut message: Box<_> =
                    codec::decode(&unanswered.encoded_message).expect("this leader has encoded it");
                if let TransactionMessage::Begin(proposal, _) | TransactionMessage::Vote(proposal) =
                    &mut *message
                {
                    let request = &mut proposal.request;
                    request.age_ms = request.age_ms.saturating_add(age.as_millis() as u64);
                }
                send_to_leader(
                    context,
                    &self.hints,
                    unanswered.shard,
                    unanswered.dependency,
                    message,
                );
            }
        }
    }
}
