//! The output gate: the only way out of a replica.
//!
//! Invariant: a [`Message`] leaves only after the durable frontier has reached the LSN that it
//! depends on. The methods that send at once accept only what carries no state (refusals and leader
//! hints), what the consensus layer has already held for the local flush, or a provisional reply
//! together with the proof that it is allowed.
//!
//! A waiter is a queue entry, never a thread. Releasing or unwinding n waiters takes O(n) time.

mod dependency;
mod outbox;

use std::collections::VecDeque;

use flushline_consensus::{NodeError, SavedPosition};
use flushline_device::IoRequest;
use flushline_faults::{CrashPoint, Mutant};
use flushline_protocol::{
    AdminReply, BackupReply, ClientId, ClusterMap, ConnectionId, ConsensusMessage, EvictionPage,
    LeaderHint, LogPosition, Lsn, NoticeBatch, Outcome, PeerMessage, ProcessList, ReadRound,
    Refusal, ReplicaId, Reply, RequestId, ServerEvent, ServerMessage, ShardId, Success, Timestamp,
    TransactionMessage,
};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

pub use self::dependency::Dependency;
pub use self::outbox::CrashScope;
use self::outbox::Outbox;
use crate::leader::IndependenceProof;
use crate::{Output, WAITER_TIMEOUT};

/// Where the answer to a request goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Requester {
    pub connection: ConnectionId,
    pub id: RequestId,
}

/// Something that must not happen before a log entry is saved.
#[derive(Debug)]
pub enum Message {
    Reply { to: Requester, position: LogPosition, outcome: Outcome, is_fsync: bool },
    Refusal(Requester, Refusal),
    Notices(ConnectionId, NoticeBatch),
    Transaction(ReplicaId, Box<TransactionMessage>),
    AdminDone(ConnectionId),
    Evictions(ConnectionId, EvictionPage),
    BackupCut(ConnectionId, LogPosition),
    CrashPoint(CrashPoint, CrashScope),
}

impl Message {
    fn connection(&self) -> Option<ConnectionId> {
        match self {
            Self::Reply { to, .. } | Self::Refusal(to, _) => Some(to.connection),
            Self::Notices(connection, _)
            | Self::AdminDone(connection)
            | Self::Evictions(connection, _)
            | Self::BackupCut(connection, _) => Some(*connection),
            Self::Transaction(..) | Self::CrashPoint(..) => None,
        }
    }
}

struct Waiter {
    message: Message,
    dependency: Dependency,
    /// Set by the first call of [`Gate::unwind_abandoned`] that sees the waiter.
    deadline: Option<Timestamp>,
}

#[derive(Default)]
pub struct Gate {
    pub outbox: Outbox,
    frontier: Lsn,
    /// Element `i` waits for the entry `frontier + 1 + i`.
    awaiting_frontier: VecDeque<SmallVec<[Waiter; 1]>>,
    /// Reads that first need their leadership confirmed, in round order.
    awaiting_round: VecDeque<(ReadRound, Waiter)>,
    waiter_count: usize,
}

impl Gate {
    pub fn send_when_saved(&mut self, dependency: Dependency, message: Message) {
        self.admit_waiter(Waiter { message, dependency, deadline: None });
    }

    /// For a request that may be a retransmission, which must not take a second waiter.
    pub fn send_once_when_saved(&mut self, dependency: Dependency, reply: Message) {
        let index = dependency.get_index_above(self.frontier);
        let waiters = index.and_then(|index| self.awaiting_frontier.get(index));
        let is_queued =
            waiters.into_iter().flatten().any(|waiter| match (&waiter.message, &reply) {
                (Message::Reply { to: queued, .. }, Message::Reply { to, .. }) => queued == to,
                _ => false,
            });
        if !is_queued {
            self.send_when_saved(dependency, reply);
        }
    }

    /// For a result without a log entry, which a deposed leader could get wrong.
    pub fn send_when_confirmed_and_saved(
        &mut self,
        round: ReadRound,
        dependency: Dependency,
        message: Message,
    ) {
        self.awaiting_round.push_back((round, Waiter { message, dependency, deadline: None }));
        self.waiter_count += 1;
    }

    pub fn advance_frontier(&mut self, frontier: SavedPosition) {
        while self.frontier < frontier.lsn
            && let Some(waiters) = self.awaiting_frontier.pop_front()
        {
            self.frontier.0 += 1;
            self.waiter_count -= waiters.len();
            waiters.into_iter().for_each(|waiter| self.release_waiter(waiter));
        }
        self.frontier = frontier.lsn;
    }

    pub fn confirm_round(&mut self, confirmed: ReadRound) {
        while let Some((_, waiter)) =
            self.awaiting_round.pop_front_if(|(round, _)| *round <= confirmed)
        {
            self.waiter_count -= 1;
            self.admit_waiter(waiter);
        }
    }

    fn admit_waiter(&mut self, waiter: Waiter) {
        let Some(index) = waiter.dependency.get_index_above(self.frontier) else {
            return self.release_waiter(waiter);
        };
        if self.awaiting_frontier.len() <= index {
            self.awaiting_frontier.resize_with(index + 1, SmallVec::new);
        }
        self.awaiting_frontier[index].push(waiter);
        self.waiter_count += 1;
    }

    fn release_waiter(&mut self, waiter: Waiter) {
        assert!(waiter.dependency <= Dependency::Entry(self.frontier), "released while unsaved");
        let output = match waiter.message {
            Message::Reply { to, position, outcome, .. } => build_reply(to, position, outcome),
            Message::Refusal(to, reason) => build_refusal(to, reason),
            Message::Notices(connection, batch) => {
                Output::Client { connection, message: ServerMessage::Notices(batch) }
            }
            Message::Transaction(to, message) => {
                Output::Peer { to, message: PeerMessage::Transaction(message) }
            }
            Message::AdminDone(connection) => Output::Admin { connection, reply: AdminReply::Done },
            Message::Evictions(connection, page) => {
                Output::Admin { connection, reply: AdminReply::Evictions(page) }
            }
            Message::BackupCut(connection, cut) => {
                Output::Admin { connection, reply: AdminReply::Backup(BackupReply::Cut(cut)) }
            }
            Message::CrashPoint(point, scope) => {
                return self.outbox.reach_crash_point(point, scope);
            }
        };
        self.outbox.push(output);
    }

    /// Unwinds every waiter, because its entry may now be replaced by another leader's.
    pub fn unwind_all(&mut self) {
        self.unwind_if(|_| true);
        self.awaiting_frontier.clear();
        self.awaiting_round.clear();
    }

    /// Unwinds the waiters whose connection has closed or whose time has run out.
    pub fn unwind_abandoned(&mut self, now: Timestamp, is_closed: impl Fn(ConnectionId) -> bool) {
        self.drop_duplicate_replies();
        self.unwind_if(|waiter| {
            waiter.message.connection().is_some_and(&is_closed)
                || now >= *waiter.deadline.get_or_insert(now + WAITER_TIMEOUT)
        });
    }

    /// Each copy of a read adds a waiter. Only those that an earlier pass has seen are compared.
    fn drop_duplicate_replies(&mut self) {
        let mut requesters = FxHashSet::default();
        for waiters in &mut self.awaiting_frontier {
            let duplicates = waiters.drain_filter(|waiter| {
                waiter.deadline.is_some()
                    && matches!(waiter.message, Message::Reply { to, .. } if !requesters.insert(to))
            });
            self.waiter_count -= duplicates.count();
        }
    }

    fn unwind_if(&mut self, mut predicate: impl FnMut(&mut Waiter) -> bool) {
        let mut unwound = Vec::new();
        for waiters in &mut self.awaiting_frontier {
            unwound.extend(waiters.drain_filter(&mut predicate));
        }
        for (round, mut waiter) in std::mem::take(&mut self.awaiting_round) {
            if predicate(&mut waiter) {
                unwound.push(waiter);
            } else {
                self.awaiting_round.push_back((round, waiter));
            }
        }
        self.waiter_count -= unwound.len();
        for waiter in unwound {
            match waiter.message {
                Message::Reply { to, .. } | Message::Refusal(to, _) => {
                    self.send_refusal(to, Refusal::Interrupted)
                }
                Message::AdminDone(connection)
                | Message::Evictions(connection, _)
                | Message::BackupCut(connection, _) => self.interrupt_admin_request(connection),
                // Subscribers detect the gap, and transaction messages are repeated.
                Message::Notices(..) | Message::Transaction(..) | Message::CrashPoint(..) => {}
            }
        }
    }

    pub fn waiter_count(&self) -> usize {
        self.waiter_count
    }

    fn iter_messages(&self) -> impl Iterator<Item = &Message> {
        let rounds = self.awaiting_round.iter().map(|(_, waiter)| waiter);
        self.awaiting_frontier.iter().flatten().chain(rounds).map(|waiter| &waiter.message)
    }

    /// Counts the waiters that a client or an operator is waiting for.
    pub fn count_client_waiters(&self) -> usize {
        self.iter_messages().filter_map(Message::connection).count()
    }

    pub fn iter_fsync_clients(&self) -> impl Iterator<Item = ClientId> {
        self.iter_messages().filter_map(|message| match message {
            Message::Reply { to, is_fsync: true, .. } => Some(to.id.client),
            _ => None,
        })
    }
}

/// The outputs that do not wait for the frontier.
impl Gate {
    pub fn send_provisional(
        &mut self,
        _: IndependenceProof,
        to: Requester,
        position: LogPosition,
        success: Success,
    ) {
        self.outbox.push(build_reply(to, position, Outcome::Provisional(success)));
    }

    /// For a read, which no replay validates.
    pub fn send_provisional_when_confirmed(
        &mut self,
        proof: IndependenceProof,
        round: ReadRound,
        to: Requester,
        position: LogPosition,
        success: Success,
    ) {
        if Mutant::UnconfirmedProvisionalTraverse.is_active() {
            return self.send_provisional(proof, to, position, success);
        }
        let outcome = Outcome::Provisional(success);
        let reply = Message::Reply { to, position, outcome, is_fsync: false };
        self.send_when_confirmed_and_saved(round, Dependency::None, reply);
    }

    pub fn send_refusal(&mut self, to: Requester, reason: Refusal) {
        self.outbox.push_even_if_frozen(build_refusal(to, reason));
    }

    pub fn send_hint_to_client(&mut self, connection: ConnectionId, hint: LeaderHint) {
        self.outbox.push(Output::Client { connection, message: ServerMessage::Leader(hint) });
    }

    pub fn send_initial_credits(&mut self, connection: ConnectionId, credit_count: u32) {
        let message = ServerMessage::InitialCredits(credit_count);
        self.outbox.push(Output::Client { connection, message });
    }

    /// Sends nothing for a shard whose members have never changed.
    pub fn send_members(&mut self, connection: ConnectionId, map: &ClusterMap, shard: ShardId) {
        let changes = map.list_changes(shard);
        if !changes.is_empty() {
            self.outbox
                .push(Output::Client { connection, message: ServerMessage::Members(changes) });
        }
    }

    /// Sends nothing if no shard was ever added.
    pub fn send_shard_count(&mut self, connection: ConnectionId, map: &ClusterMap) {
        if map.has_added_shards() {
            let message = ServerMessage::OpenShardCount(map.open_shard_count());
            self.outbox.push(Output::Client { connection, message });
        }
    }

    pub fn send_cluster_map(
        &mut self,
        connection: ConnectionId,
        query_number: u64,
        map: &ClusterMap,
    ) {
        let message = ServerMessage::ClusterMap { query_number, map: Box::new(map.clone()) };
        self.outbox.push(Output::Client { connection, message });
    }

    pub fn send_hint_to_peer(&mut self, to: ReplicaId, hint: LeaderHint) {
        self.outbox.push(Output::Peer { to, message: PeerMessage::Leader(hint) });
    }

    pub fn send_leader_query(&mut self, to: ReplicaId) {
        self.outbox.push(Output::Peer { to, message: PeerMessage::FindLeader });
    }

    pub fn send_consensus(
        &mut self,
        to: ReplicaId,
        message: ConsensusMessage,
        processes: ProcessList,
    ) {
        self.outbox.push(Output::Peer { to, message: PeerMessage::Consensus(message, processes) });
    }

    pub fn send_admin_reply(&mut self, connection: ConnectionId, reply: AdminReply) {
        self.outbox.push_even_if_frozen(Output::Admin { connection, reply });
    }

    pub fn interrupt_admin_request(&mut self, connection: ConnectionId) {
        let reason = "the request was interrupted and its outcome is unknown; repeat it";
        self.send_admin_reply(connection, AdminReply::Refused(reason.into()));
    }

    pub fn submit_io(&mut self, request: IoRequest) {
        self.outbox.push(Output::Disk(request));
    }

    pub fn record_start(&mut self, id: flushline_store::StartId) {
        self.outbox.push(Output::RecordStart(id));
    }

    pub fn record_event(&mut self, event: ServerEvent) {
        self.outbox.push(Output::Event(event));
    }

    pub fn report_fatal_error(&mut self, error: NodeError) {
        self.outbox.push(Output::Fatal(error));
    }

    /// Does nothing unless the mutant is active.
    pub fn answer_fsync_while_frozen(&mut self, to: Requester, position: LogPosition) {
        if Mutant::SuccessWhileFrozen.is_active() {
            self.outbox.push_even_if_frozen(build_reply(
                to,
                position,
                Outcome::Succeeded(Success::Done),
            ));
        }
    }
}

/// The server core fills in the grant of each answer.
fn build_reply(to: Requester, position: LogPosition, outcome: Outcome) -> Output {
    let message =
        ServerMessage::Reply(Reply { id: to.id, position, outcome, grant: Default::default() });
    Output::Client { connection: to.connection, message }
}

fn build_refusal(to: Requester, reason: Refusal) -> Output {
    Output::Client {
        connection: to.connection,
        message: ServerMessage::Refusal { id: to.id, reason, grant: Default::default() },
    }
}
