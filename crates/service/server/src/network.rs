//! Turns frames into replica inputs and messages into frames, through the injected network faults.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::time::Duration;

use flushline_protocol::codec::{self, DecodeError};
use flushline_protocol::{
    AccessViolation, ClientId, ClientMessage, ClientNodeId, ClusterMap, ConnectionId,
    ConsensusMessage, Delivery, Endpoint as Party, InputDelay, MessageRef, MonitorRequest,
    NetworkFilter, NetworkRule, PeerMessage, ReplicaId, RequestBatch, ServerEvent, ServerMessage,
    Timestamp,
};
use flushline_relay::RelayConfig;
use flushline_replica::{Input, ReplyBuffer, ServerInput};
use flushline_transport::{
    ClientBudget, CloseReason, ClusterDirectory, Connector, DatagramEvent, DatagramListener,
    Endpoint, Event, Identity, Topology, get_channel_parent, read_clock, read_run_queue_time,
};
use rustc_hash::FxHashMap;

use crate::ServerError;
use crate::client_input::{ClientInput, InputQueue, reject_message};
use crate::datagram_reader::DatagramReader;
use crate::io_threads::{ClientOutput, IoThreads, OffloadPolicy};

/// After a connection to a peer fails, messages to it are dropped for this long. A peer that
/// restarts connects by itself, and that connection is used at once.
const RECONNECT_DELAY: Duration = Duration::from_millis(10);
const MAX_CLIENT_THREAD_COUNT: usize = 3;
/// On a smaller machine, the other threads take all cores.
const MIN_PEER_THREAD_CORE_COUNT: usize = 6;
/// The connection to the receiver of a snapshot stays on the peer thread for this long after a chunk.
const SNAPSHOT_LINK_TIMEOUT: Duration = Duration::from_secs(1);
/// Further messages that a fault delays are lost instead.
const MAX_DELAYED_MESSAGES: usize = 1 << 16;

/// A message that is subject to network faults.
#[derive(Clone)]
pub(crate) enum Transfer {
    FromClient(ConnectionId, ClientMessage, InputDelay),
    FromPeer(ReplicaId, PeerMessage, InputDelay),
    ToClient(ConnectionId, ServerMessage),
    ToPeer(ReplicaId, PeerMessage),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum PeerLink {
    /// The newest connection, whichever side opened it.
    Open(ConnectionId),
    Closed {
        retry_time: Timestamp,
    },
}

pub(crate) struct Network {
    pub endpoint: Endpoint,
    /// Whether sparse requests may wait for a batch.
    pub allows_batching: bool,
    policy: OffloadPolicy,
    /// Overrides `policy`.
    forces_threads: bool,
    io_threads: IoThreads,
    /// For the other shards, whose messages must not queue behind those of clients, and for `snapshot_receivers`.
    peer_thread: IoThreads,
    /// Each with the time of its last chunk. Encoding and writing those would take a third of the core thread.
    snapshot_receivers: FxHashMap<ReplicaId, Timestamp>,
    /// The sender of each connection that was offered to `peer_thread`.
    offered_peers: FxHashMap<ConnectionId, ReplicaId>,
    /// What `peer_thread` may still deliver in this iteration.
    peer_budget: ClientBudget,
    datagrams: DatagramListener,
    datagram_reader: DatagramReader,
    /// Reused for each reply in a datagram.
    payload_buffer: Vec<u8>,
    /// What this thread has read from clients in this iteration.
    endpoint_inputs: InputQueue,
    /// The requests of a batch that `filter` has let pass.
    filtered_inputs: VecDeque<ServerInput>,
    /// What `io_threads` may still deliver in this iteration.
    thread_budget: ClientBudget,
    filter: NetworkFilter,
    replica: ReplicaId,
    topology: Topology,
    /// Whether the cluster is so large that clients send through relays.
    is_grouped: bool,
    connector: Connector,
    peer_links: FxHashMap<ReplicaId, PeerLink>,
    outgoing_peers: FxHashMap<ConnectionId, ReplicaId>,
    /// The process that each client connection has named.
    client_processes: FxHashMap<ConnectionId, ClientId>,
    /// The connections that have presented the token of a node.
    client_nodes: FxHashMap<ConnectionId, ClientNodeId>,
    /// Keyed by delivery time and a tie-breaking sequence number.
    delayed_transfers: BTreeMap<(Timestamp, u64), Transfer>,
    delay_sequence: u64,
    /// The effects of the current rules, without those on messages to other shards.
    dropped_count: u32,
    delayed_count: u32,
}

impl Network {
    pub fn open(
        replica: ReplicaId,
        topology: Topology,
        directory: &ClusterDirectory,
        seed: u64,
    ) -> Result<Self, ServerError> {
        let address = topology.get_address(replica).ok_or(ServerError::UnknownReplica(replica))?;
        let mut endpoint = Endpoint::new()?;
        let is_grouped = RelayConfig::default().is_grouped(topology.open_shard_count());
        endpoint
            .listen(address, directory.load_acceptor()?.with_destination(&topology, replica))
            .map_err(|error| ServerError::Listen { address, error })?;
        if is_grouped {
            endpoint.enable_pacing(topology.open_shard_count());
        }
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Ok(Self {
            datagrams: DatagramListener::open(&endpoint, address)?,
            endpoint,
            allows_batching: true,
            policy: OffloadPolicy::default(),
            forces_threads: false,
            io_threads: IoThreads::new((core_count / 2).min(MAX_CLIENT_THREAD_COUNT)),
            peer_thread: IoThreads::new(usize::from(core_count >= MIN_PEER_THREAD_CORE_COUNT)),
            snapshot_receivers: FxHashMap::default(),
            offered_peers: FxHashMap::default(),
            peer_budget: ClientBudget::default(),
            datagram_reader: DatagramReader::default(),
            payload_buffer: Vec::new(),
            endpoint_inputs: InputQueue::default(),
            filtered_inputs: VecDeque::new(),
            thread_budget: ClientBudget::default(),
            filter: NetworkFilter::new(seed),
            replica,
            topology,
            is_grouped,
            connector: directory.load_connector(Identity::Peer(replica))?,
            peer_links: FxHashMap::default(),
            outgoing_peers: FxHashMap::default(),
            client_processes: FxHashMap::default(),
            client_nodes: FxHashMap::default(),
            delayed_transfers: BTreeMap::new(),
            delay_sequence: 0,
            dropped_count: 0,
            delayed_count: 0,
        })
    }

    pub fn is_rule_effective(&self, id: u64) -> bool {
        self.filter.effective_rule_ids().contains(&id)
    }

    /// Returns the effects of the previous rules, if they had any.
    pub fn replace_rules(&mut self, rules: Vec<NetworkRule>) -> Option<ServerEvent> {
        self.filter.set_rules(rules);
        let dropped_count = std::mem::take(&mut self.dropped_count);
        let delayed_count = std::mem::take(&mut self.delayed_count);
        let event = ServerEvent::MessagesFiltered { dropped_count, delayed_count };
        (dropped_count > 0 || delayed_count > 0).then_some(event)
    }

    /// Closes the links to members that have moved or are removed.
    pub fn merge_cluster_map(&mut self, map: &ClusterMap) {
        self.topology.map.merge_added_shards(map);
        self.is_grouped = self.endpoint.adapt_pacing(self.topology.open_shard_count());
        let previous = self.topology.map.clone();
        self.topology.map.merge(map);
        let mut peers = Vec::from_iter(self.peer_links.keys().copied());
        peers.retain(|&peer| self.topology.get_address(peer) != previous.get_address(peer));
        for peer in peers {
            if let Some(PeerLink::Open(connection)) = self.peer_links.remove(&peer) {
                self.outgoing_peers.remove(&connection);
                self.offered_peers.remove(&connection);
                self.peer_thread.close_connection(&mut self.endpoint, connection);
            }
        }
    }

    pub fn force_io_threads(&mut self) {
        self.io_threads = IoThreads::new(MAX_CLIENT_THREAD_COUNT);
        (self.peer_thread, self.forces_threads) = (IoThreads::new(1), true);
    }

    pub fn needs_readers(&self) -> bool {
        self.forces_threads || self.policy.needs_readers()
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        self.delayed_transfers.keys().next().map(|&(time, _)| time)
    }

    pub fn count_connections(&self) -> usize {
        self.endpoint.connection_count()
            + self.io_threads.connection_count()
            + self.peer_thread.connection_count()
    }

    pub fn count_server_connections(&self) -> usize {
        self.endpoint.count_server_connections() + self.peer_thread.connection_count()
    }

    /// Sends the messages of the iteration that began at `start_time`, and returns when it ended.
    pub fn finish_iteration(&mut self, start_time: Timestamp) -> io::Result<Timestamp> {
        self.peer_thread.flush(&mut self.endpoint);
        self.io_threads.flush(&mut self.endpoint);
        self.endpoint.flush();
        self.io_threads.send_datagrams(&mut self.datagrams);
        let now = read_clock();
        let (busy_time, is_sparse) = (now - start_time, self.endpoint.is_sparse());
        let needs_threads =
            self.policy.record_iteration(now, busy_time, is_sparse, read_run_queue_time)
                || self.forces_threads;
        self.io_threads.set_running(&mut self.endpoint, needs_threads)?;
        self.reclaim_snapshot_links(now)?;
        self.peer_thread.set_running(&mut self.endpoint, needs_threads)?;
        Ok(now)
    }

    /// Returns the connections of ended transfers to the core thread, because commits and elections wait for them.
    /// The others return too, and move again with their next message.
    fn reclaim_snapshot_links(&mut self, now: Timestamp) -> io::Result<()> {
        if self.snapshot_receivers.is_empty() {
            return Ok(());
        }
        let ended =
            self.snapshot_receivers.extract_if(|_, time| now - *time > SNAPSHOT_LINK_TIMEOUT);
        for (peer, _) in Vec::from_iter(ended) {
            self.peer_thread.set_running(&mut self.endpoint, false)?;
            if let Some(&PeerLink::Open(connection)) = self.peer_links.get(&peer) {
                self.endpoint.prioritize_close(connection);
            }
        }
        Ok(())
    }

    /// Returns once every thread has passed all queued messages to their sockets.
    pub fn flush_all(&mut self) {
        self.peer_thread.flush(&mut self.endpoint);
        self.io_threads.flush(&mut self.endpoint);
        self.endpoint.flush_all();
        self.io_threads.send_datagrams(&mut self.datagrams);
        self.io_threads.wait_for_writes();
        self.peer_thread.wait_for_writes();
    }

    /// Blocks until the next iteration is due, for at most `timeout`.
    pub fn wait_for_input(&mut self, timeout: Duration) -> io::Result<()> {
        self.endpoint
            .set_external_input(self.io_threads.has_input() || self.datagram_reader.has_input());
        self.endpoint.wait(Some(if self.peer_thread.has_input() {
            Duration::ZERO
        } else {
            timeout
        }))?;
        self.peer_budget = ClientBudget::new(true);
        self.thread_budget = self.endpoint.get_client_budget();
        self.thread_budget.extend_for_backlog(self.io_threads.count_queued_inputs());
        self.datagram_reader.is_readable |= self.endpoint.list_ready_sockets().next().is_some();
        if !self.endpoint.get_client_budget().is_exhausted() {
            self.datagram_reader.read_socket(&mut self.datagrams);
        }
        Ok(())
    }

    /// Returns the next input of this loop iteration.
    pub fn poll_input(&mut self) -> Option<ServerInput> {
        while self.next_deadline().is_some_and(|time| time <= read_clock()) {
            let (_, transfer) = self.delayed_transfers.pop_first()?;
            if let Some(input) = self.deliver_transfer(transfer) {
                return Some(input);
            }
        }
        loop {
            if let Some(input) = self.filtered_inputs.pop_front() {
                return Some(input);
            }
            let input = match self.poll_queued_input() {
                Some(input) => self.handle_client_input(input),
                None => match self.read_endpoint() {
                    None if self.endpoint_inputs.is_empty() => return None,
                    input => input,
                },
            };
            if input.is_some() {
                return input;
            }
        }
    }

    /// Returns the next input that is not from a client. Those of clients go to `endpoint_inputs`.
    fn read_endpoint(&mut self) -> Option<ServerInput> {
        loop {
            let outgoing_peers = &self.outgoing_peers;
            let resolve_identity = |connection, identity: Option<Identity>| {
                identity.unwrap_or_else(|| Identity::Peer(outgoing_peers[&connection]))
            };
            let input = match self.endpoint.next_event()? {
                Event::Accepted { connection, identity } => {
                    self.handle_accepted(connection, identity);
                    None
                }
                Event::Frame {
                    connection,
                    identity: Some(Identity::Client | Identity::Node(_)),
                    payload,
                } => {
                    if RequestBatch::is_request(payload) {
                        self.io_threads.offer_connection(connection);
                    }
                    match self.endpoint_inputs.push_frame(connection, payload) {
                        Ok(()) => self.endpoint_inputs.annotate_last_frame(&self.endpoint),
                        Err(error) => reject_message(&mut self.endpoint, connection, error),
                    }
                    None
                }
                Event::Frame { connection, identity, payload } => {
                    let identity = resolve_identity(connection, identity);
                    let result = decode_input(connection, identity, payload);
                    if let Identity::Peer(peer) = identity {
                        self.offer_peer_connection(peer, connection);
                    }
                    self.handle_decoded(connection, result)
                }
                Event::Closed {
                    connection,
                    identity: Some(Identity::Client | Identity::Node(_)),
                    reason,
                } => {
                    self.endpoint_inputs.push_close(connection, reason);
                    None
                }
                Event::Closed { connection, identity, reason } => {
                    self.handle_closed(connection, resolve_identity(connection, identity), &reason)
                }
            };
            if input.is_some() {
                return input;
            }
        }
    }

    pub fn send_replies(&mut self, mut replies: ReplyBuffer) {
        let id = replies.connection();
        if !self.filter.is_empty() {
            let transfers =
                replies.decode_messages().map(|message| Transfer::ToClient(id, message));
            return transfers.for_each(|transfer| _ = self.submit_transfer(transfer));
        }
        let parent = get_channel_parent(id);
        if parent.is_some() {
            // Those that remain are too large for a datagram.
            replies.retain_replies(|replies, index| {
                self.payload_buffer.clear();
                replies.encode_message(index, &mut self.payload_buffer);
                self.datagrams.send_encoded(id, &self.payload_buffer).is_some()
            });
        }
        if !replies.is_empty() {
            let output = ClientOutput::Replies(replies);
            self.io_threads.send_output(&mut self.endpoint, parent.unwrap_or(id), output);
        }
    }

    /// The client of a datagram channel falls back to its connection, where it learns what is invalid.
    pub fn reject_request(&mut self, connection: ConnectionId, reason: String) {
        if get_channel_parent(connection).is_none() {
            self.io_threads.send_output(
                &mut self.endpoint,
                connection,
                ClientOutput::Rejection(reason),
            );
        }
    }

    /// Returns an input if `transfer` was received and no fault holds it back.
    pub fn submit_transfer(&mut self, transfer: Transfer) -> Option<ServerInput> {
        let own = Party::Replica(self.replica);
        let get_client = |&id| {
            let process = self.client_processes.get(&get_channel_parent(id).unwrap_or(id));
            Party::Client(process.copied().unwrap_or_default())
        };
        let (from, to, message) = match &transfer {
            _ if self.filter.is_empty() => return self.deliver_transfer(transfer),
            Transfer::FromPeer(_, message, _) => {
                let delivery = self.filter.filter_relayed_request(self.replica, message);
                return self.apply_delivery(transfer, own, delivery);
            }
            Transfer::FromClient(id, message, _) => {
                (get_client(id), own, MessageRef::Client(message))
            }
            Transfer::ToClient(id, message) => (own, get_client(id), MessageRef::Server(message)),
            Transfer::ToPeer(to, message) => (own, Party::Replica(*to), MessageRef::Peer(message)),
        };
        let delivery = self.filter.filter_message(from, to, message);
        self.apply_delivery(transfer, to, delivery)
    }

    fn poll_queued_input(&mut self) -> Option<ClientInput> {
        let input = self.endpoint_inputs.pop_input();
        let input = input.or_else(|| self.io_threads.poll_input(&mut self.thread_budget));
        let input = input.or_else(|| self.datagram_reader.poll_input());
        input.or_else(|| self.peer_thread.poll_input(&mut self.peer_budget))
    }

    fn apply_delivery(
        &mut self,
        transfer: Transfer,
        to: Party,
        delivery: Delivery,
    ) -> Option<ServerInput> {
        if !matches!(to, Party::Replica(peer) if peer.shard != self.replica.shard) {
            match delivery {
                Delivery::Immediate => {}
                Delivery::Dropped => self.dropped_count = self.dropped_count.saturating_add(1),
                _ => self.delayed_count = self.delayed_count.saturating_add(1),
            }
        }
        match delivery {
            Delivery::Immediate => return self.deliver_transfer(transfer),
            Delivery::Dropped => {}
            Delivery::Delayed(delay) => self.delay_transfer(delay, transfer),
            Delivery::Duplicated(first_delay, second_delay) => {
                self.delay_transfer(first_delay, transfer.clone());
                self.delay_transfer(second_delay, transfer);
            }
        }
        None
    }

    fn delay_transfer(&mut self, delay: Duration, transfer: Transfer) {
        if self.delayed_transfers.len() < MAX_DELAYED_MESSAGES {
            self.delay_sequence += 1;
            self.delayed_transfers.insert((read_clock() + delay, self.delay_sequence), transfer);
        }
    }

    fn deliver_transfer(&mut self, transfer: Transfer) -> Option<ServerInput> {
        match transfer {
            Transfer::FromClient(connection, message, delay) => {
                return self.is_client_open(connection).then_some(ServerInput::Client {
                    connection,
                    message,
                    delay,
                });
            }
            Transfer::FromPeer(from, message, delay) => {
                return Some(ServerInput::Peer { from, message, delay });
            }
            Transfer::ToClient(connection, message) => {
                let connection = self.datagrams.send_message(connection, &message)?;
                self.io_threads.send_output(
                    &mut self.endpoint,
                    connection,
                    ClientOutput::Message(message.into()),
                );
            }
            Transfer::ToPeer(peer, message) => {
                let connection = self.connect_peer(peer)?;
                if matches!(message, PeerMessage::Consensus(ConsensusMessage::SnapshotChunk(_), _))
                {
                    self.snapshot_receivers.insert(peer, read_clock());
                }
                if self.peer_thread.has_connection(connection) {
                    let output = ClientOutput::Peer(message.into());
                    self.peer_thread.send_output(&mut self.endpoint, connection, output);
                } else {
                    // If both sides have connected, this connection may never have any input.
                    if !self.outgoing_peers.contains_key(&connection) {
                        self.offer_peer_connection(peer, connection);
                    }
                    self.endpoint.send(connection, &message);
                }
            }
        }
        None
    }

    fn offer_peer_connection(&mut self, peer: ReplicaId, connection: ConnectionId) {
        if (peer.shard != self.replica.shard || self.snapshot_receivers.contains_key(&peer))
            && !self.is_grouped
            && self.peer_thread.offer_connection(connection)
        {
            self.offered_peers.insert(connection, peer);
        }
    }

    fn connect_peer(&mut self, peer: ReplicaId) -> Option<ConnectionId> {
        match self.peer_links.get(&peer) {
            Some(&PeerLink::Open(connection)) => return Some(connection),
            Some(&PeerLink::Closed { retry_time }) if read_clock() < retry_time => return None,
            _ => {}
        }
        let connector = self.connector.with_destination(&self.topology, peer);
        let connection = self.endpoint.connect(self.topology.get_address(peer)?, &connector);
        self.outgoing_peers.insert(connection, peer);
        self.open_link(peer, connection);
        Some(connection)
    }

    fn open_link(&mut self, peer: ReplicaId, connection: ConnectionId) {
        self.peer_links.insert(peer, PeerLink::Open(connection));
        // If this process dies, the reset of this connection starts the election.
        if peer.shard == self.replica.shard {
            self.endpoint.prioritize_close(connection);
        } else if self.is_grouped {
            self.endpoint.apply_read_budget(connection);
        }
    }

    fn handle_accepted(&mut self, connection: ConnectionId, identity: Identity) {
        if let Identity::Node(node) = identity {
            self.client_nodes.insert(connection, node);
        }
        let Identity::Peer(peer) = identity else { return };
        if peer == self.replica || self.topology.get_address(peer).is_none() {
            self.endpoint.reject(connection, format!("{peer} is not a peer of {}", self.replica));
        } else {
            self.open_link(peer, connection);
        }
    }

    fn handle_decoded(
        &mut self,
        connection: ConnectionId,
        result: Result<Input, DecodeError>,
    ) -> Option<ServerInput> {
        let delay = self.endpoint.get_frame_delay();
        match result {
            Ok(Input::Peer { from, message }) => {
                self.submit_transfer(Transfer::FromPeer(from, message, delay))
            }
            Ok(input) => Some(input.into()),
            Err(error) => {
                reject_message(&mut self.endpoint, connection, error);
                None
            }
        }
    }

    /// The replica must not see a request after the close of its connection.
    fn is_client_open(&self, connection: ConnectionId) -> bool {
        self.datagrams.is_open(connection)
            || self.endpoint.is_open(connection)
            || self.io_threads.has_connection(connection)
    }

    /// Every message of a client passes here, whichever thread or socket has received it. The fence of a
    /// node is left to the leaders, which know the node from the ids that this has checked.
    fn check_access(&self, input: &mut ClientInput) -> Result<(), (ConnectionId, AccessViolation)> {
        let find_node = |id| self.client_nodes.get(&get_channel_parent(id).unwrap_or(id));
        match input {
            ClientInput::Requests(id, requests, _) if let Some(node) = find_node(*id) => {
                let requests = requests.decode_all().ok_or(AccessViolation::Malformed);
                let result =
                    requests.and_then(|mut all| all.try_for_each(|it| node.check_request(it)));
                result.map_err(|violation| (*id, violation))
            }
            ClientInput::Message(id, message, _) if let Some(node) = find_node(*id) => {
                node.check_message(message).map_err(|violation| (*id, violation))
            }
            _ => Ok(()),
        }
    }

    fn handle_client_input(&mut self, mut input: ClientInput) -> Option<ServerInput> {
        if !self.client_nodes.is_empty()
            && let Err((connection, violation)) = self.check_access(&mut input)
        {
            self.reject_request(connection, violation.to_string());
            return None;
        }
        match input {
            ClientInput::Requests(id, requests, delay) => self.handle_requests(id, requests, delay),
            ClientInput::Message(id, message, delay) => {
                self.handle_client_message(id, *message, delay)
            }
            ClientInput::Peer(id, message, delay) => self.submit_transfer(Transfer::FromPeer(
                *self.offered_peers.get(&id)?,
                *message,
                delay,
            )),
            ClientInput::Closed(id, reason) => {
                let identity = self.offered_peers.get(&id).copied().map(Identity::Peer);
                self.handle_closed(id, identity.unwrap_or(Identity::Client), &reason)
            }
        }
    }

    fn handle_requests(
        &mut self,
        connection: ConnectionId,
        requests: RequestBatch,
        delay: InputDelay,
    ) -> Option<ServerInput> {
        self.policy.count_requests(requests.request_count());
        if self.allows_batching {
            requests.iter_clients().for_each(|client| self.endpoint.record_session_input(client));
        }
        if self.filter.is_empty() {
            return self.is_client_open(connection).then_some(ServerInput::Requests {
                connection,
                requests,
                delay,
            });
        }
        // A fault decides the fate of each request separately.
        for result in requests.decode_requests() {
            let Ok(request) =
                result.map_err(|error| self.reject_request(connection, error.to_string()))
            else {
                break;
            };
            let transfer = Transfer::FromClient(connection, ClientMessage::Request(request), delay);
            let input = self.submit_transfer(transfer);
            self.filtered_inputs.extend(input);
        }
        None
    }

    fn handle_client_message(
        &mut self,
        connection: ConnectionId,
        message: ClientMessage,
        delay: InputDelay,
    ) -> Option<ServerInput> {
        match &message {
            ClientMessage::OpenDatagrams => {
                let offer = self.datagrams.open_session(&mut self.endpoint, connection)?;
                self.endpoint.send(connection, &ServerMessage::Datagrams(offer));
                return None;
            }
            ClientMessage::Identify(process) => {
                self.client_processes.insert(connection, *process);
                return None;
            }
            _ => {}
        }
        self.submit_transfer(Transfer::FromClient(connection, message, delay))
    }

    fn handle_closed(
        &mut self,
        connection: ConnectionId,
        identity: Identity,
        reason: &CloseReason,
    ) -> Option<ServerInput> {
        let is_remote_close = matches!(reason, CloseReason::EndOfStream | CloseReason::Io(_));
        if is_remote_close {
            tracing::trace!(?identity, %reason, "connection closed");
        } else {
            tracing::warn!(?identity, %reason, "connection failed");
        }
        let Identity::Peer(peer) = identity else {
            self.client_processes.remove(&connection);
            self.client_nodes.remove(&connection);
            for channel in self.datagrams.close_session(connection) {
                self.datagram_reader.push_event(DatagramEvent::Closed { channel });
            }
            return Some(ServerInput::Local(Input::ConnectionClosed(connection)));
        };
        self.outgoing_peers.remove(&connection);
        self.offered_peers.remove(&connection);
        let link = self.peer_links.get_mut(&peer)?;
        if *link != PeerLink::Open(connection) {
            return None;
        }
        *link = PeerLink::Closed { retry_time: read_clock() + RECONNECT_DELAY };
        is_remote_close.then_some(ServerInput::Local(Input::PeerReset(peer)))
    }
}

/// The authenticated role alone selects the message type, so no role can send another's messages.
fn decode_input(
    connection: ConnectionId,
    identity: Identity,
    payload: &[u8],
) -> Result<Input, DecodeError> {
    Ok(match identity {
        Identity::Client | Identity::Node(_) => {
            unreachable!("`InputQueue` takes the frames of clients")
        }
        Identity::Admin => Input::Admin { connection, request: codec::decode(payload)? },
        Identity::Monitor => {
            Input::Admin { connection, request: codec::decode::<MonitorRequest>(payload)?.into() }
        }
        Identity::Peer(from) => Input::Peer { from, message: codec::decode(payload)? },
    })
}
