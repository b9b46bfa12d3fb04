//! The output gate: the only way out of a replica.
//!
//! Invariant: a [`Message`] leaves only after the durable frontier has reached the LSN that it
//! depends on. The methods that send at once accept only what carries no state (refusals and leader
//! hints), what the consensus layer has already held for the local flush, or a provisional reply
//! together with the proof that it is allowed.
//!
//! An outcome is encoded when it enters, if not before, and joins the buffer of its connection and its dependency. The
//! entries of one batch are saved together, so they count as one dependency. A reply that depends on
//! less goes into another buffer, and does not wait for them.
//!
//! A waiter is a queue entry, never a thread. Releasing or unwinding n waiters takes O(n log n) time.

mod dependency;
mod outbox;
mod reply_buffer;

use std::collections::{BTreeMap, VecDeque};

use flushline_consensus::{NodeError, SavedPosition};
use flushline_device::IoRequest;
use flushline_faults::{CrashPoint, Mutant};
use flushline_protocol::cpu_cache::prefetch_value;
use flushline_protocol::{
    AdminReply, BackupReply, ClientId, ClusterMap, ConnectionId, ConsensusMessage, EncodeOutcome,
    EvictionPage, LeaderHint, LogPosition, Lsn, NoticeBatch, Outcome, PeerMessage, ProcessList,
    ReadRound, Refusal, ReplicaId, ServerEvent, ServerMessage, ShardId, Success, Timestamp,
    TransactionMessage,
};
use rustc_hash::FxHashSet;

pub use self::dependency::Dependency;
pub use self::outbox::CrashScope;
use self::outbox::Outbox;
pub use self::reply_buffer::{Reply, ReplyBuffer};
use crate::attempt::{Attempt, Requester};
use crate::credit_grant::GrantState;
use crate::leader::IndependenceProof;
use crate::{Output, WAITER_TIMEOUT};

/// The replies of a buffer depend on entries within one aligned range of this many LSNs. That bounds
/// the search for a reply by its LSN.
const BUFFER_LSN_COUNT: u64 = 256;
const MAX_OPEN_BUFFERS: usize = 8;
/// A reply of this size gets its own buffer, because each growth of a shared one would copy it.
const MIN_UNSHARED_BYTES: usize = 2048;

/// Something that must not happen before a log entry is saved.
#[derive(Debug)]
pub enum Message {
    Replies(ReplyBuffer),
    Refusal(Requester, Refusal),
    Notices(ConnectionId, NoticeBatch),
    LeaseGrant(ConnectionId, Box<flushline_protocol::LeaseGrant>),
    Transaction(ReplicaId, Box<TransactionMessage>),
    AdminDone(ConnectionId),
    Evictions(ConnectionId, EvictionPage),
    Consumers(ConnectionId, Vec<flushline_protocol::Name>),
    Nodes(ConnectionId, Vec<flushline_protocol::ClientNode>),
    Quotas(ConnectionId, Vec<flushline_protocol::QuotaId>),
    BackupCut(ConnectionId, LogPosition),
    CrashPoint(CrashPoint, CrashScope),
}

impl Message {
    fn connection(&self) -> Option<ConnectionId> {
        match self {
            Self::Replies(buffer) => Some(buffer.connection()),
            Self::Refusal(to, _) => Some(to.connection),
            Self::Notices(connection, _)
            | Self::LeaseGrant(connection, _)
            | Self::AdminDone(connection)
            | Self::Evictions(connection, _)
            | Self::Consumers(connection, _)
            | Self::Nodes(connection, _)
            | Self::Quotas(connection, _)
            | Self::BackupCut(connection, _) => Some(*connection),
            Self::Transaction(..) | Self::CrashPoint(..) => None,
        }
    }

    fn as_replies(&self) -> Option<&ReplyBuffer> {
        if let Self::Replies(buffer) = self { Some(buffer) } else { None }
    }

    /// Each reply counts as a waiter.
    fn count_waiters(&self) -> usize {
        self.as_replies().map_or(1, |buffer| buffer.summaries().len())
    }
}

struct Waiter {
    message: Message,
    dependency: Dependency,
    /// Set by the first call of [`Gate::unwind_abandoned`] that sees the waiter.
    deadline: Option<Timestamp>,
}

/// Replies with equal keys share a buffer.
#[derive(Clone, Copy, PartialEq, Eq)]
struct BufferKey {
    connection: ConnectionId,
    round: Option<ReadRound>,
    /// The first entry of those that count as one dependency.
    dependency: Dependency,
}

/// A buffer that still accepts replies.
struct OpenBuffer {
    key: BufferKey,
    /// The latest dependency of its replies.
    dependency: Dependency,
    replies: ReplyBuffer,
}

#[derive(Default)]
pub struct Gate {
    pub outbox: Outbox,
    pub grants: GrantState,
    frontier: Lsn,
    /// The later entries belong to the current batch.
    submitted_lsn: Lsn,
    /// The first entry of each submitted batch, from the oldest one that is not saved.
    batch_starts: VecDeque<Lsn>,
    /// They follow the other waiters of clients, so they are closed before one of those is added or released.
    open_buffers: Vec<OpenBuffer>,
    /// By dependency, then by arrival.
    awaiting_frontier: BTreeMap<(Lsn, u64), Box<Waiter>>,
    arrival_count: u64,
    /// Reads that first need their leadership confirmed, in round order.
    awaiting_round: VecDeque<(ReadRound, Waiter)>,
    waiter_count: usize,
}

impl Gate {
    pub fn send_when_saved(&mut self, dependency: Dependency, message: Message) {
        self.add_waiter(None, dependency, message);
    }

    /// For a result without a log entry, which a deposed leader could get wrong.
    pub fn send_when_confirmed_and_saved(
        &mut self,
        round: ReadRound,
        dependency: Dependency,
        message: Message,
    ) {
        self.add_waiter(Some(round), dependency, message);
    }

    #[inline]
    pub fn reply_when_saved(&mut self, dependency: Dependency, reply: Reply<impl EncodeOutcome>) {
        self.add_reply(None, dependency, reply);
    }

    /// For a request that may be a retransmission, which must not take a second waiter.
    pub fn reply_once_when_saved(&mut self, dependency: Dependency, reply: Reply<Outcome>) {
        let Requester { connection, id } = reply.to.requester();
        let is_queued = dependency.get_lsn_above(self.frontier).is_some_and(|lsn| {
            let end = Lsn((lsn.0 + 1).next_multiple_of(BUFFER_LSN_COUNT));
            let waiters = self.awaiting_frontier.range((lsn, 0)..(end, 0));
            let closed = waiters.filter_map(|(_, waiter)| waiter.message.as_replies());
            let buffers = closed.chain(self.open_buffers.iter().map(|open| &open.replies));
            buffers
                .filter(|buffer| buffer.connection() == connection)
                .any(|buffer| buffer.summaries().iter().any(|queued| queued.id == id))
        });
        if !is_queued {
            self.reply_when_saved(dependency, reply);
        }
    }

    /// Like [`Self::send_when_confirmed_and_saved`].
    #[inline]
    pub fn reply_when_confirmed_and_saved(
        &mut self,
        round: ReadRound,
        dependency: Dependency,
        reply: Reply<impl EncodeOutcome>,
    ) {
        self.add_reply(Some(round), dependency, reply);
    }

    /// The entries up to `executed_lsn` are submitted, and may be saved before any later one.
    pub fn finish_batch(&mut self, executed_lsn: Lsn) {
        self.close_buffers();
        let previous_lsn = std::mem::replace(&mut self.submitted_lsn, executed_lsn);
        if previous_lsn < executed_lsn {
            self.batch_starts.push_back(Lsn(previous_lsn.0 + 1));
        }
    }

    pub fn advance_frontier(&mut self, frontier: SavedPosition) {
        self.close_buffers();
        self.frontier = frontier.lsn;
        while self.batch_starts.get(1).is_some_and(|start| *start <= self.frontier) {
            self.batch_starts.pop_front();
        }
        let saved = self.awaiting_frontier.range(..=(self.frontier, u64::MAX));
        saved.for_each(|(_, waiter)| prefetch_value(&**waiter));
        while let Some(entry) = self.awaiting_frontier.first_entry()
            && entry.key().0 <= self.frontier
        {
            let waiter = *entry.remove();
            self.release_waiter(waiter);
        }
    }

    pub fn confirm_round(&mut self, confirmed: ReadRound) {
        self.close_buffers();
        while let Some((_, waiter)) =
            self.awaiting_round.pop_front_if(|(round, _)| *round <= confirmed)
        {
            self.admit_waiter(None, waiter);
        }
    }

    fn add_waiter(&mut self, round: Option<ReadRound>, dependency: Dependency, message: Message) {
        // Only a client and a freeze can observe the order of a message and a reply.
        let is_unordered = match message {
            Message::Transaction(..) => true,
            Message::CrashPoint(..) => !self.outbox.has_armed_crash_point(),
            _ => false,
        };
        if !is_unordered {
            self.close_buffers();
        }
        self.waiter_count += message.count_waiters();
        self.admit_waiter(round, Waiter { message, dependency, deadline: None });
    }

    #[inline]
    fn add_reply(
        &mut self,
        round: Option<ReadRound>,
        dependency: Dependency,
        reply: Reply<impl EncodeOutcome>,
    ) {
        let shared_dependency = match dependency.get_lsn_above(self.frontier) {
            None if round.is_none() => return self.outbox.push_reply(reply, self.grants),
            None => Dependency::None,
            Some(lsn) => Dependency::Entry(
                self.find_batch_start(lsn).max(Lsn(lsn.0 - lsn.0 % BUFFER_LSN_COUNT)),
            ),
        };
        if reply.outcome.estimate_size() >= MIN_UNSHARED_BYTES {
            return self.add_large_reply(round, dependency, reply);
        }
        let key =
            BufferKey { connection: reply.to.connection, round, dependency: shared_dependency };
        let index = self.open_buffers.iter().position(|open| open.key == key);
        let index = index.unwrap_or_else(|| self.open_buffer(key));
        let open = &mut self.open_buffers[index];
        open.dependency = open.dependency.max(dependency);
        open.replies.push_reply(reply, self.grants);
        self.waiter_count += 1;
    }

    #[inline(never)]
    fn add_large_reply(
        &mut self,
        round: Option<ReadRound>,
        dependency: Dependency,
        reply: Reply<impl EncodeOutcome>,
    ) {
        let mut replies = ReplyBuffer::new(reply.to.connection);
        replies.push_reply(reply, self.grants);
        self.waiter_count += 1;
        self.admit_waiter(
            round,
            Waiter { message: Message::Replies(replies), dependency, deadline: None },
        );
    }

    /// Returns the first entry of the batch of the unsaved entry `lsn`.
    #[inline]
    fn find_batch_start(&self, lsn: Lsn) -> Lsn {
        if lsn > self.submitted_lsn {
            return Lsn(self.submitted_lsn.0 + 1);
        }
        let index = self.batch_starts.partition_point(|start| *start <= lsn);
        index.checked_sub(1).map_or(lsn, |index| self.batch_starts[index])
    }

    /// Returns the index of the new buffer.
    fn open_buffer(&mut self, key: BufferKey) -> usize {
        if self.open_buffers.len() == MAX_OPEN_BUFFERS {
            self.close_buffers();
        }
        let replies = ReplyBuffer::new(key.connection);
        self.open_buffers.push(OpenBuffer { key, dependency: Dependency::None, replies });
        self.open_buffers.len() - 1
    }

    fn close_buffers(&mut self) {
        if self.open_buffers.is_empty() {
            return;
        }
        let mut buffers = std::mem::take(&mut self.open_buffers);
        for OpenBuffer { key, dependency, replies } in buffers.drain(..) {
            let message = Message::Replies(replies);
            self.admit_waiter(key.round, Waiter { message, dependency, deadline: None });
        }
        self.open_buffers = buffers;
    }

    fn admit_waiter(&mut self, round: Option<ReadRound>, waiter: Waiter) {
        if let Some(round) = round {
            self.awaiting_round.push_back((round, waiter));
        } else if let Some(lsn) = waiter.dependency.get_lsn_above(self.frontier) {
            self.arrival_count += 1;
            self.awaiting_frontier.insert((lsn, self.arrival_count), Box::new(waiter));
        } else {
            self.release_waiter(waiter);
        }
    }

    fn release_waiter(&mut self, waiter: Waiter) {
        assert!(waiter.dependency <= Dependency::Entry(self.frontier), "released while unsaved");
        self.waiter_count -= waiter.message.count_waiters();
        let output = match waiter.message {
            Message::Replies(buffer) => {
                prefetch_value(buffer.summaries());
                Output::Replies(buffer)
            }
            Message::Refusal(to, reason) => self.build_refusal(to, reason),
            Message::Notices(connection, batch) => {
                Output::Client { connection, message: ServerMessage::Notices(batch) }
            }
            Message::LeaseGrant(connection, grant) => {
                Output::Client { connection, message: ServerMessage::LeaseGrant(grant) }
            }
            Message::Transaction(to, message) => {
                prefetch_value(&*message);
                Output::Peer { to, message: PeerMessage::Transaction(message) }
            }
            Message::AdminDone(connection) => Output::Admin { connection, reply: AdminReply::Done },
            Message::Evictions(connection, page) => {
                Output::Admin { connection, reply: AdminReply::Evictions(page) }
            }
            Message::Nodes(connection, nodes) => {
                Output::Admin { connection, reply: AdminReply::Nodes(nodes) }
            }
            Message::Consumers(connection, names) => {
                Output::Admin { connection, reply: AdminReply::Consumers(names) }
            }
            Message::Quotas(connection, quotas) => {
                Output::Admin { connection, reply: AdminReply::Quotas(quotas) }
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
        self.batch_starts.clear();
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
        self.awaiting_frontier.retain(|_, waiter| {
            let (Message::Replies(buffer), Some(_)) = (&mut waiter.message, waiter.deadline) else {
                return true;
            };
            let (connection, previous_count) = (buffer.connection(), buffer.summaries().len());
            buffer.retain_replies(|buffer, index| {
                requesters.insert((connection, buffer.summaries()[index].id))
            });
            self.waiter_count -= previous_count - buffer.summaries().len();
            !buffer.is_empty()
        });
    }

    fn unwind_if(&mut self, mut predicate: impl FnMut(&mut Waiter) -> bool) {
        self.close_buffers();
        let matches = self.awaiting_frontier.extract_if(.., |_, waiter| predicate(waiter));
        let mut unwound = Vec::from_iter(matches.map(|(_, waiter)| *waiter));
        for (round, mut waiter) in std::mem::take(&mut self.awaiting_round) {
            if predicate(&mut waiter) {
                unwound.push(waiter);
            } else {
                self.awaiting_round.push_back((round, waiter));
            }
        }
        for waiter in unwound {
            self.waiter_count -= waiter.message.count_waiters();
            match waiter.message {
                Message::Replies(buffer) => buffer
                    .iter_requesters()
                    .for_each(|to| self.send_refusal(to, Refusal::Interrupted)),
                Message::Refusal(to, _) => self.send_refusal(to, Refusal::Interrupted),
                Message::AdminDone(connection)
                | Message::Evictions(connection, _)
                | Message::Consumers(connection, _)
                | Message::Nodes(connection, _)
                | Message::Quotas(connection, _)
                | Message::BackupCut(connection, _) => self.interrupt_admin_request(connection),
                Message::LeaseGrant(..) => {}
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
        self.awaiting_frontier.values().map(Box::as_ref).chain(rounds).map(|waiter| &waiter.message)
    }

    fn iter_buffers(&self) -> impl Iterator<Item = &ReplyBuffer> {
        let open = self.open_buffers.iter().map(|open| &open.replies);
        self.iter_messages().filter_map(Message::as_replies).chain(open)
    }

    /// Counts the waiters that a client or an operator is waiting for.
    pub fn count_client_waiters(&self) -> usize {
        let others = self.iter_messages().filter(|message| message.connection().is_none());
        self.waiter_count - others.count()
    }

    /// Yields the requests whose answers wait here, or behind a freeze.
    pub fn iter_requesters(&self) -> impl Iterator<Item = Requester> {
        let refusals = self.iter_messages().filter_map(|message| match message {
            Message::Refusal(to, _) => Some(*to),
            _ => None,
        });
        let buffers = self.iter_buffers().chain(self.outbox.iter_withheld_replies());
        buffers.flat_map(ReplyBuffer::iter_requesters).chain(refusals)
    }

    pub fn iter_fsync_clients(&self) -> impl Iterator<Item = ClientId> {
        let replies = self.iter_buffers().flat_map(ReplyBuffer::summaries);
        replies.filter(|reply| reply.is_fsync).map(|reply| reply.id.client)
    }
}

/// The outputs that do not wait for the frontier.
impl Gate {
    pub fn send_provisional(
        &mut self,
        _: IndependenceProof,
        to: &Attempt,
        position: LogPosition,
        success: Success,
    ) {
        let reply = Reply { to, position, outcome: &Outcome::Provisional(success) };
        self.outbox.push_reply(reply, self.grants);
    }

    /// For a read, which no replay validates.
    pub fn send_provisional_when_confirmed(
        &mut self,
        proof: IndependenceProof,
        round: ReadRound,
        to: &Attempt,
        position: LogPosition,
        success: Success,
    ) {
        if Mutant::UnconfirmedProvisionalTraverse.is_active() {
            return self.send_provisional(proof, to, position, success);
        }
        let reply = Reply { to, position, outcome: &Outcome::Provisional(success) };
        self.reply_when_confirmed_and_saved(round, Dependency::None, reply);
    }

    pub fn send_refusal(&mut self, to: Requester, reason: Refusal) {
        self.outbox.push_even_if_frozen(self.build_refusal(to, reason));
    }

    fn build_refusal(&self, to: Requester, reason: Refusal) -> Output {
        let grant = self.grants.limit_grant(self.grants.latest_grant);
        let message = ServerMessage::Refusal { id: to.id, reason, grant };
        Output::Client { connection: to.connection, message }
    }

    pub fn send_hint_to_client(&mut self, connection: ConnectionId, hint: LeaderHint) {
        self.outbox.push(Output::Client { connection, message: ServerMessage::Leader(hint) });
    }

    pub fn send_lease_recall(
        &mut self,
        connection: ConnectionId,
        recall: flushline_protocol::LeaseRecall,
    ) {
        let message = ServerMessage::LeaseRecall(Box::new(recall));
        self.outbox.push(Output::Client { connection, message });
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
    pub fn answer_fsync_while_frozen(&mut self, to: &Attempt, position: LogPosition) {
        if Mutant::SuccessWhileFrozen.is_active() {
            let (mut buffer, outcome) =
                (ReplyBuffer::new(to.connection), &Outcome::Succeeded(Success::Done));
            buffer.push_reply(Reply { to, position, outcome }, self.grants);
            self.outbox.push_even_if_frozen(Output::Replies(buffer));
        }
    }
}
