//! Routes inputs to the consensus node and, while this replica serves, to the leader's state.

use std::sync::Arc;
use std::time::Duration;

use flushline_consensus::{Node, NodeConfig, NodeOutput};
use flushline_faults::Mutant;
use flushline_protocol::{
    AdminReply, AppliedRange, ClientMessage, ClusterConfig, ClusterMap, ConnectionId, PeerMessage,
    Refusal, ReplicaId, ReplicaStatus, RunningClock, ServerEvent, Timestamp, TransactionMessage,
};
use flushline_store::BatchLookup;
use rustc_hash::FxHashSet;

use crate::announcer::Announcer;
use crate::attempt::{Attempt, Requester};
use crate::backup::BackupSnapshots;
use crate::context::ReplicaContext;
use crate::deferred::{DeferredInputs, as_fsync};
use crate::gate::{CrashScope, Gate};
use crate::io::ShardMessage;
use crate::leader::{Leader, Snapshot, SnapshotResults};
use crate::lookup_plan::MAX_BATCH_REQUESTS;
use crate::scans::Scans;
use crate::{Input, Output, ReplicaConfig};

/// How often waiters are checked against their deadlines.
const UNWIND_INTERVAL: Duration = Duration::from_secs(1);

/// Connections that close within this time of each other share one pass over the waiters.
const DISCONNECT_BATCH_INTERVAL: Duration = Duration::from_millis(10);

/// One server. Call order: any number of [`handle_input`](Self::handle_input), then
/// [`advance`](Self::advance), then [`poll_output`](Self::poll_output) until it returns `None`.
/// `now` never decreases.
pub struct Replica {
    pub(crate) context: ReplicaContext,
    /// Everything that is dropped with leadership.
    pub(crate) leader: Option<Box<Leader>>,
    pub(crate) scans: Scans,
    pub(crate) backup_snapshots: BackupSnapshots,
    /// The admin connection whose membership change is in progress.
    pub(crate) membership_requester: Option<ConnectionId>,
    announcer: Announcer,
    deferred: DeferredInputs,
    /// The state in which the inputs in `deferred` were deferred.
    deferral_state: ServingState,
    closed_connections: FxHashSet<ConnectionId>,
    unwind_deadline: Timestamp,
    pub(crate) clock: RunningClock,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ServingState {
    Frozen,
    NotLeading,
    /// About to serve, or handing over. Refusing now would only send the sender back here.
    Elected,
    /// Like `Elected`, while the other shards tell whether this one was restored from an older copy.
    CheckingPeers,
    Serving,
}

/// Shards that restart together must answer each other's checks before they serve.
fn is_peer_check(input: &Input) -> bool {
    let Input::Peer { message: PeerMessage::Transaction(message), .. } = input else {
        return false;
    };
    matches!(
        **message,
        TransactionMessage::QueryKnownLsn
            | TransactionMessage::KnownLsn(_)
            | TransactionMessage::TentativeKnownLsn(_)
    )
}

impl Replica {
    pub fn new(config: ReplicaConfig, now: Timestamp) -> Self {
        let cluster =
            ClusterConfig { shards: config.shard_count, replicas: config.node.replica_count };
        Self {
            context: ReplicaContext {
                config,
                now,
                node: Node::new(NodeConfig { shard: config.shard, ..config.node }, now),
                gate: Gate::default(),
                cluster_map: ClusterMap::without_addresses(cluster).into(),
                first_service_time: None,
                resumption_lsn: None,
                pause_deadline: None,
            },
            leader: None,
            scans: Scans::default(),
            backup_snapshots: BackupSnapshots::default(),
            membership_requester: None,
            announcer: Announcer::default(),
            deferred: DeferredInputs::default(),
            deferral_state: ServingState::NotLeading,
            closed_connections: FxHashSet::default(),
            unwind_deadline: now,
            clock: RunningClock::new(now),
        }
    }

    pub fn handle_input(&mut self, now: Timestamp, input: Input) {
        self.advance_clock(now);
        self.dispatch_input(input);
        self.resume_deferred_inputs();
    }

    /// Returns `None` unless this replica serves.
    pub(crate) fn create_snapshot(&mut self, can_list: bool) -> Option<Snapshot> {
        let leader = self.leader.as_ref().filter(|_| self.is_serving())?;
        self.context.node.is_serving().then(|| leader.create_snapshot(&mut self.context, can_list))
    }

    /// Executes `attempts` in order. The caller drops those that remain in the vector.
    pub(crate) fn handle_requests(
        &mut self,
        now: Timestamp,
        attempts: &mut Vec<Attempt>,
        results: &mut SnapshotResults,
    ) {
        self.advance_clock(now);
        self.dispatch_requests(attempts, results);
    }

    /// Equals [`Self::handle_input`] for each of `messages`, and looks up their records together.
    pub(crate) fn handle_shard_messages(
        &mut self,
        now: Timestamp,
        messages: &mut Vec<ShardMessage>,
    ) {
        self.advance_clock(now);
        let is_serving = self.is_serving();
        if let Some(leader) = self.leader.as_mut().filter(|_| is_serving) {
            leader.look_up_proposals(&mut self.context, messages);
        }
        for (index, (from, message)) in messages.drain(..).enumerate() {
            self.context.node.store_mut().lookups_mut().select_group(index);
            self.dispatch_input(Input::Peer { from, message: PeerMessage::Transaction(message) });
            self.resume_deferred_inputs();
        }
        self.context.node.store_mut().lookups_mut().reset(0);
    }

    fn dispatch_requests(&mut self, attempts: &mut Vec<Attempt>, results: &mut SnapshotResults) {
        let mut executed_count = 0;
        if self.is_serving()
            && !attempts.is_empty()
            && let Some(leader) = &mut self.leader
        {
            executed_count = leader.execute_requests(&mut self.context, attempts, results);
            self.resume_deferred_inputs();
        }
        for attempt in attempts.drain(executed_count..) {
            self.dispatch_input(Input::Request(attempt));
            self.resume_deferred_inputs();
        }
    }

    /// Yields the requests that have no final answer yet.
    pub(crate) fn iter_held_requests(&self) -> impl Iterator<Item = Requester> {
        let parked = self.leader.iter().flat_map(|leader| leader.iter_parked_requests());
        parked.chain(self.deferred.iter_requesters()).chain(self.context.gate.iter_requesters())
    }

    pub(crate) fn set_cluster_map(&mut self, map: Arc<ClusterMap>) {
        if !Mutant::ServerIgnoresAddedShards.is_active() {
            self.context.config.shard_count = map.shard_count();
        }
        self.announcer.replace_cluster_map(&mut self.context, map);
    }

    /// A refused request also shows that its client is alive.
    pub(crate) fn refuse_request(
        &mut self,
        requester @ Requester { id, .. }: Requester,
        reason: Refusal,
    ) {
        self.context.gate.send_refusal(requester, reason);
        if let Some(leader) = &mut self.leader {
            leader.record_activity(id.client, self.context.now);
        }
    }

    pub(crate) fn count_waiters(&self) -> usize {
        let leader_count =
            self.leader.as_ref().map_or(0, |leader| leader.count_waiters(&self.context));
        leader_count + self.deferred.count_requests()
    }

    /// Returns since when, on the driver's clock, the oldest woken task has been able to run.
    pub(crate) fn update_wake_times(&mut self, now: Timestamp) -> Option<Timestamp> {
        self.leader.as_mut()?.update_wake_times(now).filter(|_| self.is_serving())
    }

    /// This replica's replies or transaction messages do not arrive.
    pub(crate) fn report_unreachable(&mut self, now: Timestamp) {
        self.advance_clock(now);
        if self.is_serving() {
            self.context.node.report_unreachable(self.context.now);
            self.drain_node();
        }
    }

    /// Runs timers and resumed requests, and submits the log entries of all inputs as one batch.
    pub fn advance(&mut self, now: Timestamp) {
        self.advance_clock(now);
        let now = self.context.now;
        if now >= self.unwind_deadline {
            self.unwind_abandoned_waiters();
        }
        if self.context.gate.outbox.is_frozen() {
            return;
        }
        if let Some(leader) = &mut self.leader {
            leader.advance(&mut self.context);
            if self.context.node.is_serving() {
                self.context.gate.finish_batch(self.context.node.executed_position().lsn);
            }
            if leader.is_era_due() && self.context.node.is_serving() {
                self.context.node.start_era(now);
                self.drain_node();
            }
        }
        self.resume_deferred_inputs();
        self.backup_snapshots.release_expired(&self.context);
        self.context.node.advance(now);
        self.drain_node();
        self.announcer.announce_election(&mut self.context);
        self.resume_deferred_inputs();
    }

    /// When [`advance`](Self::advance) must next run. It may already have passed.
    pub fn next_deadline(&self) -> Timestamp {
        self.clock.to_driver_time(self.find_running_deadline())
    }

    fn advance_clock(&mut self, driver_time: Timestamp) {
        let get_deadline =
            || (!Mutant::TimeoutCountsPause.is_active()).then(|| self.next_deadline());
        self.clock = self.clock.advance_to(driver_time, get_deadline);
        self.context.now = self.clock.running_time();
    }

    fn find_running_deadline(&self) -> Timestamp {
        if self.context.gate.outbox.is_frozen() {
            return self.unwind_deadline;
        }
        let deadline = self.unwind_deadline.min(self.context.node.next_deadline());
        self.leader
            .as_ref()
            .map_or(deadline, |leader| deadline.min(leader.next_deadline(self.context.now)))
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.context.gate.outbox.pop()
    }

    pub fn get_status(&self, with_details: bool) -> ReplicaStatus {
        let gate = &self.context.gate;
        let mut status = ReplicaStatus {
            log: self.context.node.get_status(),
            is_serving: self.is_serving(),
            is_frozen: gate.outbox.is_frozen(),
            waiter_count: (gate.count_client_waiters() + self.deferred.count_requests()) as u64,
            crash_point_counts: gate.outbox.count_crash_points(),
            ..ReplicaStatus::default()
        };
        if with_details {
            status.log.last_operation_position = self.context.node.find_last_operation();
        }
        if status.is_frozen {
            let clients = gate.iter_fsync_clients().chain(self.deferred.iter_fsync_clients());
            status.parked_fsync_count = clients.collect::<FxHashSet<_>>().len() as u64;
        }
        if let Some(leader) = &self.leader {
            leader.fill_status(&mut status, self.context.now, with_details);
        }
        status
    }

    fn get_serving_state(&self) -> ServingState {
        if self.context.gate.outbox.is_frozen() {
            ServingState::Frozen
        } else if let Some(leader) = self.leader.as_ref().filter(|leader| leader.is_loaded()) {
            if leader.is_checking_peers() {
                ServingState::CheckingPeers
            } else {
                ServingState::Serving
            }
        } else if self.context.node.leader() == Some(self.context.config.node.index) {
            ServingState::Elected
        } else {
            ServingState::NotLeading
        }
    }

    pub(crate) fn is_serving(&self) -> bool {
        self.get_serving_state() == ServingState::Serving
    }

    fn dispatch_input(&mut self, input: Input) {
        let state = self.get_serving_state();
        let context = &mut self.context;
        match input {
            Input::Admin { connection, request } => {
                self.handle_admin_request(connection, request);
                self.drain_node();
            }
            Input::ConnectionClosed(connection) => {
                self.closed_connections.insert(connection);
                self.unwind_deadline =
                    self.unwind_deadline.min(context.now + DISCONNECT_BATCH_INTERVAL);
            }
            Input::Client { connection, message: ClientMessage::Request(request) } => {
                let (arrival_time, request) = (self.clock.driver_time(), Box::new(request));
                let attempt =
                    Attempt { connection, arrival_time, grant: Default::default(), request };
                self.dispatch_input(Input::Request(attempt))
            }
            _ if state == ServingState::Frozen => {
                if let Some(attempt) = as_fsync(&input) {
                    context.gate.answer_fsync_while_frozen(attempt, *context.node.frontier());
                }
                self.deferred.push(context.now, input, &mut context.gate);
            }
            Input::Request(_) | Input::Peer { message: PeerMessage::Transaction(_), .. }
                if state == ServingState::Elected
                    || state == ServingState::CheckingPeers && !is_peer_check(&input) =>
            {
                self.deferred.push(context.now, input, &mut context.gate);
            }
            Input::Client { connection, message: ClientMessage::FindLeader } => {
                self.announcer.subscribe_client(context, connection)
            }
            Input::Client {
                connection,
                message: ClientMessage::GetClusterMap { query_number },
            } => context.gate.send_cluster_map(connection, query_number, &context.cluster_map),
            Input::Client { connection, message: ClientMessage::FindMembers(shard) } => {
                context.gate.send_members(connection, &context.cluster_map, shard)
            }
            Input::Request(attempt) => match &mut self.leader {
                Some(leader) => {
                    _ = leader.execute_requests(
                        context,
                        &mut [attempt],
                        &mut SnapshotResults::default(),
                    )
                }
                None => {
                    let reason = Refusal::NotLeader(context.leader_hint_for_client());
                    context.gate.send_refusal(attempt.requester(), reason);
                }
            },
            // The relay layer consumes the others, unless a client has nested them in an envelope.
            Input::Client { .. } => {}
            Input::Peer { from, message } => self.handle_peer_message(from, message),
            Input::PeerReset(peer) => {
                if peer.shard == context.config.shard {
                    context.node.handle_peer_reset(context.now, peer.index);
                    self.drain_node();
                } else if let Some(leader) = &mut self.leader {
                    leader.handle_peer_reset(peer);
                }
            }
            Input::Disk(completion) => {
                context.node.handle_io(context.now, completion);
                self.drain_node();
            }
        }
    }

    fn handle_peer_message(&mut self, from: ReplicaId, message: PeerMessage) {
        let context = &mut self.context;
        let is_member = from.shard.0 < context.config.shard_count;
        let is_consensus = matches!(message, PeerMessage::Consensus(..));
        if !is_member || is_consensus != (from.shard == context.config.shard) {
            return tracing::warn!(%from, "dropped a message that this peer cannot send");
        }
        match (message, &mut self.leader) {
            (PeerMessage::Consensus(message, processes), _) => {
                context.node.handle_message(context.now, from.index, message, &processes);
                self.drain_node();
            }
            (PeerMessage::Transaction(message), Some(leader)) => {
                leader.handle_transaction_message(context, from, *message)
            }
            (PeerMessage::Leader(hint), Some(leader)) => {
                leader.handle_leader_hint(context, from.shard, hint)
            }
            (PeerMessage::Leader(_), None)
            | (
                PeerMessage::Relay(_) | PeerMessage::Receipt { .. } | PeerMessage::QueryReceipt,
                _,
            ) => {}
            (PeerMessage::FindLeader | PeerMessage::Transaction(_), _) => {
                self.announcer.peers.insert(from);
                context.gate.send_hint_to_peer(from, context.leader_hint())
            }
        }
    }

    fn drain_node(&mut self) {
        let context = &mut self.context;
        while let Some(output) = context.node.poll_output() {
            match output {
                NodeOutput::Disk(request) => context.gate.submit_io(request),
                NodeOutput::Message { to, message, processes } => context.gate.send_consensus(
                    ReplicaId { shard: context.config.shard, index: to },
                    message,
                    processes,
                ),
                NodeOutput::Applied(entries) => {
                    let position = entries.last_position();
                    if context.config.is_test
                        && let Some((first, _)) = entries.iter().next()
                    {
                        let range =
                            AppliedRange::new(first, entries.iter().map(|(_, label)| label));
                        context.record_event(ServerEvent::AppliedRange(range));
                    }
                    if position.term == context.node.term()
                        && context.node.leader().is_some()
                        && let Some((first, _)) =
                            entries.iter().find(|(_, label)| !label.is_empty())
                    {
                        context.first_service_time.get_or_insert(context.now);
                        context.resumption_lsn.get_or_insert(first.lsn);
                    }
                    if entries.is_backup_cut() {
                        self.backup_snapshots.pin_snapshot(context, *position);
                    }
                    context.gate.advance_frontier(position);
                    if let Some(leader) = &mut self.leader {
                        leader.advance_frontier(position);
                    }
                }
                NodeOutput::StartedServing { term } => {
                    context.record_event(ServerEvent::StartedLeading { term });
                    self.leader = Some(Box::new(Leader::new(context)));
                }
                NodeOutput::StoppedServing => {
                    context.record_event(ServerEvent::StoppedLeading);
                    self.leader.take().expect("the node was serving").unwind_all(&mut context.gate);
                    context.gate.unwind_all();
                    if let Some(connection) = self.membership_requester.take() {
                        let reason =
                            "this replica lost the leadership; the change may still commit";
                        context
                            .gate
                            .send_admin_reply(connection, AdminReply::Refused(reason.into()));
                    }
                }
                NodeOutput::ConfigurationAdopted(configuration) => {
                    context.record_event(ServerEvent::ConfigurationAdopted(configuration))
                }
                NodeOutput::MembershipChanged => {
                    if let Some(connection) = self.membership_requester.take() {
                        context.gate.send_admin_reply(connection, AdminReply::Done);
                    }
                }
                NodeOutput::ReadRoundConfirmed(round) => context.gate.confirm_round(round),
                NodeOutput::FormattingForSpace => {
                    context.record_event(ServerEvent::FormattingForSpace)
                }
                NodeOutput::RecordsDiffer(lsn) => {
                    context.record_event(ServerEvent::RecordsDiffer { lsn })
                }
                NodeOutput::BlockLoaded(token) => {
                    self.scans.handle_block_loaded(context, token);
                    self.backup_snapshots.handle_block_loaded(context, token);
                    if let Some(leader) = &mut self.leader {
                        leader.handle_block_loaded(token);
                    }
                }
                NodeOutput::CrashPoint(crash_point) => {
                    context.gate.outbox.reach_crash_point(crash_point, CrashScope::default())
                }
                NodeOutput::RecordStart(id) => context.gate.record_start(id),
                NodeOutput::Fatal(error) => context.gate.report_fatal_error(error),
            }
        }
    }

    fn resume_deferred_inputs(&mut self) {
        if self.deferral_state != self.get_serving_state() {
            self.deferral_state = self.get_serving_state();
            let (mut attempts, mut results) = (Vec::new(), SnapshotResults::default());
            for input in self.deferred.take_inputs() {
                if attempts.len() == MAX_BATCH_REQUESTS || !matches!(input, Input::Request(_)) {
                    self.dispatch_requests(&mut attempts, &mut results);
                    attempts.clear();
                }
                if let Input::Request(attempt) = input {
                    attempts.push(attempt);
                } else {
                    self.dispatch_input(input);
                    self.resume_deferred_inputs();
                }
            }
            self.dispatch_requests(&mut attempts, &mut results);
        }
    }

    fn unwind_abandoned_waiters(&mut self) {
        let context = &mut self.context;
        let closed_connections = std::mem::take(&mut self.closed_connections);
        let is_closed = |connection| closed_connections.contains(&connection);
        context.gate.unwind_abandoned(context.now, is_closed);
        self.deferred.unwind_abandoned(context.now, is_closed, &mut context.gate);
        self.announcer.clients.retain(|&connection| !is_closed(connection));
        self.scans.unwind_abandoned(context, is_closed);
        self.backup_snapshots.unwind_abandoned(context, is_closed);
        if let Some(leader) = &mut self.leader {
            leader.unwind_abandoned(context, is_closed);
        }
        self.unwind_deadline = context.now + UNWIND_INTERVAL;
    }
}
