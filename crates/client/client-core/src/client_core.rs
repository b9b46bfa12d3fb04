//! Routes inputs and timers to the sessions.

mod growth;
mod leases;
mod placement;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use flushline_protocol::{
    Call, ClientId, ClientMessage, ClusterConfig, ClusterMap, Credentials, Durability, InodeId,
    LeaderHint, MemberRecord, Operation, Outcome, Refusal, RelayPath, RelayPayload, ReplicaId,
    Reply, RequestId, ServerMessage, ShardId, Success, Timestamp, codec,
};
use flushline_random::derive_seed;
use flushline_relay::{ClientRelay, ClientRelayAction, build_envelope};

pub(crate) use self::growth::MapQueries;
pub(crate) use self::leases::{FinishedOperation, Holders};
pub(crate) use self::placement::Placements;
use crate::leader::Confirmation;
use crate::session::{Session, SessionTable};
use crate::shared::{Shared, SharedEvent, Timer};
use crate::{
    CallScope, Config, ConnectionGroup, Output, PREFETCH_GROUP_SIZE, RequestBatch, Route,
    select_shard,
};

const ALL_GROUPS: RangeInclusive<ConnectionGroup> = ConnectionGroup(0)..=ConnectionGroup(u32::MAX);

/// Pauses of this total length make the keepalives due.
const MIN_KEEPALIVE_PAUSE: Duration = Duration::from_secs(5);

/// Hosts any number of sessions, which share leader discovery and granted inode ids.
///
/// The driver calls the `submit` and `handle_*` methods, calls [`advance`](Self::advance) at
/// [`next_deadline`](Self::next_deadline), and after any number of them drains [`poll_output`](Self::poll_output)
/// and then [`take_batch`](Self::take_batch). `now` must never decrease. Operations of one session that overlap in time are
/// concurrent: they may execute in any order.
///
/// `T` is a context that comes back with the result of an operation.
pub struct ClientCore<T> {
    shared: Shared<T>,
    relay: ClientRelay,
    sessions: SessionTable<T>,
    /// The sum of the pauses of this process when the sessions were last told of one.
    handled_pause_duration: Duration,
}

/// What a driver runs: a [`ClientCore`], or a wrapper that observes its outputs.
pub trait CoreHost<T> {
    fn from_config(config: Config) -> Self;

    fn core_mut(&mut self) -> &mut ClientCore<T>;

    fn poll_output(&mut self) -> Option<Output<T>> {
        self.core_mut().poll_output()
    }
}

impl<T> CoreHost<T> for ClientCore<T> {
    fn from_config(config: Config) -> Self {
        Self::new(config)
    }

    fn core_mut(&mut self) -> &mut Self {
        self
    }
}

impl<T> ClientCore<T> {
    pub fn new(config: Config) -> Self {
        assert!(config.shard_count > 0 && config.ids_per_grant > 0, "invalid {config:?}");
        let grant_client = config.grant_client;
        let cluster = ClusterConfig { shards: config.shard_count, replicas: config.replica_count };
        let map = Arc::new(ClusterMap::without_addresses(cluster));
        let mut core = Self {
            relay: ClientRelay::new(Arc::clone(&map), config.relay, grant_client),
            shared: Shared::new(config, map),
            sessions: SessionTable::new(),
            handled_pause_duration: Duration::ZERO,
        };
        core.open_session(grant_client, ConnectionGroup::default());
        core
    }

    /// `client` must never have been used in this cluster.
    pub fn open_session(&mut self, client: ClientId, group: ConnectionGroup) {
        self.sessions.open_session(client, group, None);
    }

    /// Opens a session that only reads, and that ends when a shard has evicted `owner`.
    pub fn open_owned_session(
        &mut self,
        client: ClientId,
        group: ConnectionGroup,
        owner: ClientId,
    ) {
        self.sessions.open_session(client, group, Some(owner));
    }

    /// Drops the session and its operations without output.
    pub fn abandon_session(&mut self, client: ClientId) {
        if let Some(mut session) = self.sessions.remove_session(client) {
            session.abandon_operations(&mut self.shared);
            self.remove_cached_opens(session.group(), client);
        }
    }

    /// Lets subscriptions and open handles expire, so that [`Self::pending_count`] reaches zero
    /// even if a shard never answers.
    pub fn stop_renewals(&mut self) {
        self.shared.is_renewing = false;
    }

    /// Requests inode ids of every shard, so that no first create waits for a grant.
    pub fn prefetch_ids(&mut self, now: Timestamp) {
        self.shared.advance_clock(now);
        for shard in (0..self.shared.config.shard_count).map(ShardId) {
            self.shared.refill_id_pool(shard);
        }
        self.run_shared_work();
    }

    /// Returns an unused inode id of `shard`, or `None` if that would have to wait for a grant.
    pub fn take_id(&mut self, now: Timestamp, shard: ShardId) -> Option<InodeId> {
        self.shared.advance_clock(now);
        let id = self.shared.is_open(shard).then(|| self.shared.take_id(select_shard(shard)));
        self.run_shared_work();
        id.flatten()
    }

    /// Sets the age with which the following submissions start: how far an
    /// open-loop generator is behind its schedule.
    pub fn set_schedule_delay(&mut self, schedule_delay: Duration) {
        self.shared.schedule_delay = schedule_delay;
    }

    /// Sets the job of the following submissions.
    #[inline]
    pub fn set_job(&mut self, job: flushline_protocol::JobTag) {
        if job != self.shared.config.job {
            self.shared.job_bucket = Some(crate::job_credits::JobBucket::new(&job));
            self.shared.config.job = job;
        }
    }

    /// Loads the state that the next submissions need into the CPU cache, which pays with thousands of sessions.
    /// Each of `calls` is the client and the operation of one.
    pub fn prefetch_sessions<'a>(
        &self,
        calls: impl ExactSizeIterator<Item = (ClientId, &'a Operation)>,
    ) {
        self.shared.operation_pool.prefetch_spare(calls.len());
        self.sessions.prefetch_sessions(calls);
    }

    /// Returns the id that the next call of `client` will have, or `None` if that session is not open.
    #[inline]
    pub fn get_next_id(&self, client: ClientId) -> Option<RequestId> {
        self.sessions.get(client).map(Session::get_next_id)
    }

    /// Starts any operation but fsync.
    ///
    /// # Panics
    /// If the session `client` is not open.
    #[inline]
    pub fn submit(
        &mut self,
        now: Timestamp,
        client: ClientId,
        call: Call,
        durability: Durability,
        context: T,
    ) -> RequestId {
        self.submit_in_scope(now, client, call, durability, None, context)
    }

    /// Starts a call of `client` that takes several operations.
    ///
    /// # Panics
    /// If the session `client` is not open.
    pub fn start_scope(&mut self, now: Timestamp, client: ClientId) -> CallScope {
        self.shared.advance_clock(now);
        self.sessions.get_open(client).start_scope(&self.shared)
    }

    /// Starts reads that end within `timeout`, and by the deadline of the call `parent`, which awaits them.
    pub fn start_query_scope(
        &mut self,
        now: Timestamp,
        timeout: Duration,
        parent: Option<&CallScope>,
    ) -> CallScope {
        self.shared.advance_clock(now);
        CallScope::for_query(self.shared.now + timeout, parent)
    }

    /// Like [`Self::submit`], with the deadline and the dependencies of a `scope` of the same `client`.
    #[inline]
    pub fn submit_in_scope(
        &mut self,
        now: Timestamp,
        client: ClientId,
        call: Call,
        durability: Durability,
        scope: Option<&CallScope>,
        context: T,
    ) -> RequestId {
        self.shared.advance_clock(now);
        let session = self.sessions.get_open(client);
        let id = session.submit_call(&mut self.shared, call, durability, scope, Some(context));
        self.run_shared_work();
        id
    }

    /// Whether a shard has refused a request because its node is fenced.
    pub fn is_fenced(&self) -> bool {
        self.shared.is_fenced
    }

    /// Whether the session `client` is open and has ended with [`Evicted`](crate::Failure::Evicted).
    pub fn is_evicted(&self, client: ClientId) -> bool {
        self.sessions.get(client).is_some_and(Session::is_evicted)
    }

    /// If [`Self::submit`] would fail at once with [`QueueFull`](crate::Failure::QueueFull), this returns
    /// the id of the refused call instead, without an output. It is for a caller that expects many refusals.
    ///
    /// # Panics
    /// If the session `client` is not open.
    pub fn refuse_if_full(
        &mut self,
        now: Timestamp,
        client: ClientId,
        operation: &Operation,
    ) -> Option<RequestId> {
        self.shared.advance_clock(now);
        let session = self.sessions.get_open(client);
        session.refuse_if_full(&mut self.shared, operation)
    }

    /// Starts an fsync of every operation of `client` that has returned provisionally.
    ///
    /// # Panics
    /// If the session `client` is not open.
    pub fn submit_fsync(&mut self, now: Timestamp, client: ClientId, context: T) -> RequestId {
        self.shared.advance_clock(now);
        let session = self.sessions.get_open(client);
        session.submit_fsync(&mut self.shared, context)
    }

    /// Whether a provisional mutation of `client` is lost, and no fsync has named it.
    pub fn has_unreported_loss(&mut self, client: ClientId) -> bool {
        self.sessions.get_open(client).has_unreported_loss()
    }

    /// Like [`Self::handle_message`] for each of `replies`, which is empty afterwards.
    pub fn handle_replies(&mut self, now: Timestamp, route: Route, replies: &mut Vec<Reply>) {
        self.shared.advance_clock(now);
        self.relay.record_direct_answer(self.shared.now, route.replica);
        if replies.len() > 1 {
            self.sessions
                .prefetch_operations(route.replica.shard, replies.iter().map(|reply| reply.id));
        }
        for reply in replies.drain(..) {
            self.handle_reply(route.replica.shard, reply);
        }
        self.run_shared_work();
    }

    #[inline]
    fn handle_reply(&mut self, shard: ShardId, reply: Reply) {
        let (client, now) = (reply.id.client, self.shared.now);
        // A leader without a quorum still sends provisional replies.
        if !matches!(reply.outcome, Outcome::Provisional(_)) {
            self.shared.leader_mut(shard).count_result(now, reply.grant);
        }
        // An fsync is never pending, so its replies are no duplicates.
        let may_be_fsync = matches!(reply.outcome, Outcome::Succeeded(Success::Done));
        if let Some(session) = self.sessions.get_mut(client)
            && !session.handle_reply(&mut self.shared, reply)
            && !may_be_fsync
        {
            self.shared.leader_mut(shard).link_queue.record_duplicate(now);
        }
    }

    pub fn handle_message(&mut self, now: Timestamp, route: Route, message: ServerMessage) {
        self.shared.advance_clock(now);
        let now = self.shared.now;
        let Some((sender, message)) = self.relay.unwrap_message(now, route.replica, message) else {
            return self.run_relay_actions();
        };
        match message {
            ServerMessage::Reply(reply) => self.handle_reply(sender.shard, reply),
            ServerMessage::Refusal { id, reason: Refusal::NotLeader(hint), .. } => {
                self.handle_not_leader(sender, id.client, hint);
            }
            ServerMessage::Refusal { id, reason, grant } => {
                if let Some(session) = self.sessions.get_mut(id.client) {
                    session.handle_refusal(&mut self.shared, id.sequence, reason, grant);
                }
            }
            ServerMessage::Notices(batch) => {
                if self.shared.leader_mut(sender.shard).is_latest_leader(sender.index)
                    && let Some(session) = self.sessions.get_mut(batch.client)
                {
                    batch
                        .into_notices()
                        .for_each(|notice| session.handle_notice(&mut self.shared, notice));
                }
            }
            ServerMessage::InitialCredits(count) => {
                self.shared.leader_mut(sender.shard).credits.initial_count = Some(count);
            }
            ServerMessage::Leader(hint) => self.handle_hint(sender, hint),
            ServerMessage::Members(records) => self.merge_member_records(now, records),
            ServerMessage::OpenShardCount(count) => self.handle_shard_count(sender, count),
            ServerMessage::ClusterMap { query_number, map } => {
                self.handle_cluster_map(query_number, &map)
            }
            ServerMessage::LeaseGrant(grant) => self.handle_lease_grant(sender.shard, &grant),
            ServerMessage::LeaseRecall(recall) => self.handle_lease_recall(sender.shard, &recall),
            // No server nests envelopes, and the driver takes offers.
            ServerMessage::Relay(_) | ServerMessage::Datagrams(_) => {}
        }
        self.run_shared_work();
    }

    /// The core replaces the `Arc` when it learns of a change.
    pub fn cluster_map(&self) -> &Arc<ClusterMap> {
        &self.shared.cluster_map
    }

    /// The core starts with the members of a new cluster, and learns changes here and from servers.
    pub fn merge_member_records(
        &mut self,
        now: Timestamp,
        records: impl IntoIterator<Item = (ReplicaId, MemberRecord)>,
    ) {
        self.shared.advance_clock(now);
        let mut records = Vec::from_iter(records);
        records
            .retain(|&(replica, record)| self.shared.cluster_map.is_outdated_by(replica, record));
        if records.is_empty() {
            return;
        }
        let previous = Arc::clone(&self.shared.cluster_map);
        let map = Arc::make_mut(&mut self.shared.cluster_map);
        records.retain(|&(replica, record)| map.merge_record(replica, record));
        // A record of a later era also drops the members that the era does not have.
        let shards = records.iter().map(|(replica, _)| replica.shard);
        let members =
            shards.flat_map(|shard| previous.list_members(shard).chain(map.list_members(shard)));
        let changes = std::collections::BTreeMap::from_iter(
            members
                .filter(|&replica| map.get_address(replica) != previous.get_address(replica))
                .map(|replica| (replica, map.get_address(replica).is_none())),
        );
        self.relay.set_cluster_map(Arc::clone(&self.shared.cluster_map));
        for (replica, is_removed) in changes {
            let leader = self.shared.leader_mut(replica.shard);
            leader.remove_member(replica.index);
            if !is_removed {
                leader.add_member(replica.index);
            }
            // With a subscription to each new member, even an idle core follows the shard.
            if !is_removed && leader.is_in_use() {
                self.shared.send_query(replica, ClientMessage::FindLeader);
            }
            self.interrupt_sessions(replica, ALL_GROUPS);
        }
    }

    /// Asks `replica` to announce changes of its shard. An idle core would not do so after a disconnect.
    pub fn subscribe_to_replica(&mut self, replica: ReplicaId) {
        self.shared.send_query(replica, ClientMessage::FindLeader);
    }

    /// The connection broke or could not be opened.
    pub fn handle_disconnect(&mut self, now: Timestamp, route: Route) {
        self.shared.advance_clock(now);
        if self.relay.is_direct(route.replica) {
            let groups =
                if self.relay.is_grouped() { ALL_GROUPS } else { route.group..=route.group };
            self.interrupt_sessions(route.replica, groups);
        }
        if route.group == ConnectionGroup::default() {
            for server in self.relay.list_servers_behind(route.replica) {
                self.interrupt_sessions(server, ALL_GROUPS);
            }
        }
    }

    fn interrupt_sessions(&mut self, server: ReplicaId, groups: RangeInclusive<ConnectionGroup>) {
        let ReplicaId { shard, index } = server;
        if groups.contains(&ConnectionGroup::default()) {
            self.shared.leader_mut(shard).end_subscription(index);
            self.shared.schedule_probe(shard);
        }
        if !self.shared.leader_mut(shard).is_latest_leader(index) {
            return;
        }
        self.shared.leader_mut(shard).suspect_leader(index);
        self.restart_requests(shard, groups, &BTreeSet::new());
        self.shared.schedule_probe(shard);
    }

    fn restart_requests(
        &mut self,
        shard: ShardId,
        groups: RangeInclusive<ConnectionGroup>,
        deferred_sessions: &BTreeSet<ClientId>,
    ) {
        self.sessions.visit_sessions(
            groups,
            |session| {
                session.is_affected_by(shard)
                    || deferred_sessions.contains(&session.get_next_id().client)
            },
            |session| session.handle_interruption(&mut self.shared, shard),
        );
    }

    /// Runs the timers that are due.
    pub fn advance(&mut self, now: Timestamp) {
        self.shared.advance_clock(now);
        let now = self.shared.now;
        let pause_duration = self.shared.clock.driver_time() - now;
        if pause_duration >= self.handled_pause_duration + MIN_KEEPALIVE_PAUSE {
            self.handled_pause_duration = pause_duration;
            self.sessions.visit_sessions(
                ALL_GROUPS,
                |session| session.has_handle(),
                |session| session.handle_pause(&mut self.shared),
            );
        }
        self.relay.advance(now);
        self.run_relay_actions();
        while self.shared.timers.first().is_some_and(|&(deadline, _)| deadline <= now) {
            match self.shared.timers.pop_first().expect("a timer is due").1 {
                Timer::Probe(shard) => self.shared.handle_probe_timer(shard),
                Timer::Backlog(shard) => self.shared.sendable_shards.push(shard),
                Timer::Placement(query) => self.handle_placement_timer(query),
                Timer::Leases(group) => self.handle_lease_timer(group),
                Timer::MapQuery => self.handle_map_query_timer(),
                Timer::Expiry(id) => {
                    if let Some(session) = self.sessions.get_mut(id.client) {
                        session.expire_operation(&mut self.shared, id.sequence);
                    }
                    // The credit must not go to an operation whose deadline has passed too.
                    if matches!(self.shared.timers.first(), Some(&(time, Timer::Expiry(_))) if time <= now)
                    {
                        continue;
                    }
                }
                Timer::Loss(shard) => self.handle_loss_timer(shard),
                Timer::Scan => self.scan_sessions(),
                Timer::Session(client) => {
                    if let Some(session) = self.sessions.get_mut(client) {
                        session.handle_timer(&mut self.shared);
                    }
                }
                Timer::Retry(id) => {
                    if let Some(session) = self.sessions.get_mut(id.client) {
                        session.retry_if_due(&mut self.shared, id.sequence);
                    }
                }
            }
            self.run_shared_work();
        }
        if self.shared.pending_count == 0 {
            self.relay.end_searches(self.shared.now);
        }
    }

    fn handle_loss_timer(&mut self, shard: ShardId) {
        let now = self.shared.now;
        while let Some(expiry) = self.shared.leader_mut(shard).pop_loss_expiry(now) {
            let session = self.sessions.get_mut(expiry.id.client);
            session
                .expect("a request with a timer is pending")
                .handle_loss_expiry(&mut self.shared, expiry);
        }
        self.shared.leader_mut(shard).loss_timer = None;
        self.shared.schedule_loss_timer(shard);
    }

    fn scan_sessions(&mut self) {
        self.shared.is_scan_scheduled = false;
        let now = self.shared.now;
        self.sessions.visit_sessions(
            ALL_GROUPS,
            |session| session.prepare_scan(now),
            |session| session.scan_operations(&mut self.shared),
        );
        self.shared.operation_pool.release_memory(self.shared.pending_count == 0);
        if self.shared.pending_count > 0 {
            self.shared.schedule_scan();
        }
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        let deadline =
            self.relay.next_deadline().map(|time| self.shared.clock.to_driver_time(time));
        deadline.into_iter().chain(self.shared.next_deadline()).min()
    }

    #[inline]
    pub fn poll_output(&mut self) -> Option<Output<T>> {
        self.shared.outputs.pop_front().or_else(|| self.poll_query())
    }

    /// Returns number `index` of the outputs that [`Self::poll_output`] has yet to return, other than messages.
    #[inline]
    pub fn peek_output(&self, index: usize) -> Option<&Output<T>> {
        self.shared.outputs.get(index)
    }

    fn poll_query(&mut self) -> Option<Output<T>> {
        let (server, message) = self.shared.queries.pop_front()?;
        let backoff = self.shared.leader_mut(server.shard).get_probe_backoff();
        let envelope = self.relay.wrap_message(self.shared.now, server, &message, backoff);
        let (replica, message) = envelope.unwrap_or((server, message));
        let route = Route { group: ConnectionGroup::default(), replica };
        Some(Output::Send { route, message: Box::new(message) })
    }

    /// Replaces `batch` by the requests that have accumulated for one route, and reuses its buffers. Returns
    /// false if there are none. The requests of a recording core must not leave before its outputs are recorded.
    pub fn take_batch(&mut self, batch: &mut RequestBatch) -> bool {
        if !self.shared.outbox.take_batch(batch) {
            return false;
        }
        let server = batch.route.replica;
        let path =
            self.relay.select_request_path(self.shared.now, server, batch.summary.request_count);
        if path != RelayPath::Direct {
            // All sessions share one connection to a relay.
            let replica = path.iter_relays().next().unwrap_or(server);
            batch.wrap_messages(Route { group: ConnectionGroup::default(), replica }, |payload| {
                build_envelope(server, path, RelayPayload::Message(payload.to_vec().into())).1
            });
        } else if self.relay.is_grouped() {
            (batch.route.group, batch.summary.needs_connection) =
                (ConnectionGroup::default(), true);
        }
        true
    }

    /// Takes and decodes all batches, for a driver that does not send bytes.
    pub fn take_messages(&mut self) -> Vec<(Route, ClientMessage)> {
        let (mut batch, mut messages) = (RequestBatch::default(), Vec::new());
        while self.take_batch(&mut batch) {
            let decode =
                |payload| codec::decode(payload).expect("the core has encoded the payload");
            messages.extend(batch.iter_payloads().map(|payload| (batch.route, decode(payload))));
        }
        messages
    }

    /// Unresolved operations, provisional and internal ones included.
    pub fn pending_count(&self) -> usize {
        self.shared.pending_count
    }

    /// Whether an application waits for a result or a notice. It takes time for each session.
    pub fn has_waiting_caller(&self) -> bool {
        self.sessions.iter().any(Session::has_waiting_caller)
    }

    fn run_relay_actions(&mut self) {
        while let Some(action) = self.relay.poll_action() {
            match action {
                ClientRelayAction::Send(replica, message) => {
                    self.shared.send_query(replica, message)
                }
                ClientRelayAction::Reconnected(server) => {
                    self.interrupt_sessions(server, ALL_GROUPS)
                }
            }
        }
    }

    fn handle_not_leader(&mut self, sender: ReplicaId, client: ClientId, hint: LeaderHint) {
        let leader = self.shared.leader_mut(sender.shard);
        // Whatever went to an earlier leader was sent again when the latest one was adopted.
        if leader.is_latest_leader(sender.index) {
            leader.suspect_leader(sender.index);
            leader.deferred_sessions.insert(client);
        }
        // Within a term only a probe confirms the leader, which limits the rate of retries.
        if hint.term > leader.term() {
            self.handle_hint(sender, hint);
        }
        self.shared.schedule_probe(sender.shard);
    }

    fn handle_hint(&mut self, sender: ReplicaId, hint: LeaderHint) {
        let leader = self.shared.leader_mut(sender.shard);
        let Some(confirmation) = leader.handle_hint(sender.index, hint) else { return };
        let deferred_sessions = std::mem::take(&mut leader.deferred_sessions);
        match confirmation {
            Confirmation::NewTerm => {
                self.shared.start_term(sender.shard);
                self.start_lease_term(sender.shard);
                self.relay.end_shard_searches(sender.shard);
                self.restart_requests(sender.shard, ALL_GROUPS, &deferred_sessions);
            }
            Confirmation::SameTerm => {
                for client in deferred_sessions {
                    if let Some(session) = self.sessions.get_mut(client) {
                        session.resend_requests(&mut self.shared, sender.shard);
                    }
                }
            }
        }
        self.shared.sendable_shards.push(sender.shard);
    }

    /// Runs the work that one session has caused for others.
    #[inline]
    fn run_shared_work(&mut self) {
        while !self.shared.events.is_empty() || !self.shared.sendable_shards.is_empty() {
            self.process_shared_events();
            self.send_queued_requests();
        }
    }

    fn send_queued_requests(&mut self) {
        let now = self.shared.now;
        while let Some(shard) = self.shared.sendable_shards.pop() {
            while self.shared.leader_mut(shard).is_confirmed()
                && let credits = &mut self.shared.leader_mut(shard).credits
                && let Some((id, credit)) = credits.pop_request(now, |queue| {
                    self.sessions
                        .prefetch_operations(shard, queue.list_upcoming(PREFETCH_GROUP_SIZE))
                })
            {
                let session =
                    self.sessions.get_mut(id.client).expect("a queued request is pending");
                session.handle_credit(&mut self.shared, id.sequence, credit);
            }
        }
    }

    fn process_shared_events(&mut self) {
        while let Some(event) = self.shared.events.pop_front() {
            match event {
                SharedEvent::QueryNeeded(query) => self.send_placement_query(query),
                SharedEvent::QueryCompleted(query, success) => {
                    self.handle_placement_answer(query, success.as_ref())
                }
                SharedEvent::LeaseTasks(group) => self.poll_lease_tasks(group),
                SharedEvent::GrantNeeded(shard) => self.request_grant(shard),
                SharedEvent::GrantCompleted(shard, result) => {
                    let pool = self.shared.id_pool_mut(shard);
                    pool.is_grant_pending = false;
                    for id in std::mem::take(&mut pool.waiters) {
                        if let Some(session) = self.sessions.get_mut(id.client) {
                            session.handle_grant(&mut self.shared, id.sequence, result);
                        }
                    }
                }
            }
        }
    }

    fn request_grant(&mut self, shard: ShardId) {
        let ids_per_grant = self.shared.config.ids_per_grant;
        let pending_count = self.shared.leader_mut(shard).pending_count();
        let count = self.shared.id_pool_mut(shard).choose_grant_size(ids_per_grant, pending_count);
        self.submit_shared_call(Operation::GrantIds { shard, count });
    }

    /// Submits `operation` in the core's own session, which it replaces after an eviction.
    fn submit_shared_call(&mut self, operation: Operation) {
        let mut client = self.shared.config.grant_client;
        if self.sessions.get(client).is_none_or(Session::is_evicted) {
            client = ClientId(derive_seed(client.0, 0)).with_node(client.node());
            self.shared.config.grant_client = client;
            self.open_session(client, ConnectionGroup::default());
        }
        let session = self.sessions.get_open(client);
        session.submit_internal(&mut self.shared, Credentials::default(), operation);
    }
}
