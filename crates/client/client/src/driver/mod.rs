//! A [`ClientCore`] on sockets and the real clock, for one thread.

mod datagrams;
mod map_cache;
mod replies;
mod standby;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::io;
use std::marker::PhantomData;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use flushline_client_core::{
    ClientCore, Config, ConnectionGroup, CoreHost, LeasePolicy, Output, RequestBatch, Route,
};
use flushline_protocol::codec::{self, DecodeError};
use flushline_protocol::{
    ClientId, ClientMessage, ClusterMap, ConnectionId, MemberRecord, ReplicaId, ServerMessage,
    Timestamp,
};
use flushline_transport::{
    CloseReason, ClusterDirectory, Connector, Endpoint, Event, FileError, Topology, Waker,
    read_clock,
};
use rustc_hash::FxHashMap;

use self::datagrams::{Datagrams, Remainder};
use self::replies::ReplyGroup;
use self::standby::StandbySchedule;

/// After the majority of a shard has rejected the client, so many other servers are asked for the
/// map, for at most so long.
const MAX_REJECTION_QUERIES: usize = 64;
const REJECTION_QUERY_TIMEOUT: Duration = Duration::from_secs(5);

/// The addresses of a cluster and the credentials of its clients.
#[derive(Clone)]
pub struct Cluster {
    pub topology: Topology,
    pub connector: Connector,
    /// Where a client caches changes of the map, and finds new credentials after a rotation.
    pub directory: Option<ClusterDirectory>,
}

impl Cluster {
    /// Reads the files that `flushline cluster up` wrote to `directory`.
    pub fn load(directory: impl AsRef<Path>) -> Result<Self, FileError> {
        let directory = ClusterDirectory::new(directory.as_ref());
        let topology = directory.load_topology()?;
        let connector = directory.load_client_connector()?;
        // The process may change its working directory before it reads these files again.
        let directory =
            std::path::absolute(directory.path()).map_or(directory, ClusterDirectory::new);
        Ok(Self { topology, connector, directory: Some(directory) })
    }

    /// Returns an id for a session of a core with this cluster's credential.
    pub fn generate_client_id(&self) -> ClientId {
        generate_client_id().with_node(self.connector.node())
    }

    /// Returns the default configuration of a new core.
    pub fn create_config(&self) -> Config {
        let (shard_count, replica_count) =
            (self.topology.open_shard_count(), self.topology.replica_count());
        let config = Config::new(shard_count, replica_count, self.generate_client_id());
        let lease_policy =
            if crate::is_clock_trusted() { LeasePolicy::OnRepeat } else { LeasePolicy::Never };
        Config { lease_policy, job: crate::read_job_tag(), ..config }
    }
}

/// Returns a random id that belongs to no node.
pub fn generate_client_id() -> ClientId {
    ClientId(getrandom::u64().expect("the operating system provides random numbers"))
        .with_node(None)
}

/// A failure that a retry cannot repair.
#[derive(Debug, thiserror::Error)]
pub enum DriverError {
    #[error("cannot wait for sockets: {0}")]
    Io(#[from] io::Error),
    #[error("replica {replica}: {reason}")]
    Rejected { replica: ReplicaId, reason: CloseReason },
    #[error("replica {replica} sent an invalid message: {error}")]
    InvalidMessage { replica: ReplicaId, error: DecodeError },
    #[error("this client's credential is fenced; see `flushline cluster clients`")]
    Fenced,
}

/// The event loop under [`Client`](crate::Client), for programs that generate load on their own
/// thread. Submit operations through [`core_mut`](Self::core_mut) and call [`poll`](Self::poll) in
/// a loop.
pub struct Driver<T, C = ClientCore<T>> {
    context: PhantomData<T>,
    core: C,
    process_id: ClientId,
    cluster: Cluster,
    endpoint: Endpoint,
    datagrams: Datagrams,
    /// Kept for its buffers.
    batch: RequestBatch,
    replies: ReplyGroup,
    standby: StandbySchedule,
    /// See [`Self::set_poll_interval`].
    poll_interval: Duration,
    last_input_time: Timestamp,
    /// Whether the cluster is so large that requests travel in batches through relays.
    is_grouped: bool,
    connections: FxHashMap<Route, ConnectionId>,
    routes: FxHashMap<ConnectionId, Route>,
    /// The map of the core to which `connections` correspond.
    applied_map: Arc<ClusterMap>,
    map_cache: Option<map_cache::MapCache>,
    /// The servers whose last answer was to reject a connection.
    rejecting_replicas: BTreeSet<ReplicaId>,
    /// A rejection that completed a majority, and the time until which it waits for `map_queries`.
    pending_rejection: Option<(ReplicaId, CloseReason, Timestamp)>,
    /// The connections that only fetch the map, each with the replica whose old address it uses.
    map_queries: FxHashMap<ConnectionId, ReplicaId>,
}

/// Readable while [`Driver::poll`] has input.
impl<T, C> AsFd for Driver<T, C> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.endpoint.as_fd()
    }
}

impl<T> Driver<T> {
    pub fn new(config: Config, cluster: Cluster) -> io::Result<Self> {
        Self::with_host(config, cluster)
    }
}

/// A core's map lacks the initial addresses. It would take each for a move of the member, and
/// interrupt the sessions of every shard.
fn list_member_changes(map: &ClusterMap) -> impl Iterator<Item = (ReplicaId, MemberRecord)> {
    map.config().list_shards().flat_map(|shard| map.list_changes(shard))
}

impl<T, C: CoreHost<T>> Driver<T, C> {
    /// Like [`Driver::new`], for a wrapped core.
    pub fn with_host(config: Config, cluster: Cluster) -> io::Result<Self> {
        let topology = &cluster.topology;
        assert!(
            config.shard_count <= topology.open_shard_count()
                && config.replica_count == topology.replica_count(),
            "config must match the topology"
        );
        let mut endpoint = Endpoint::new()?;
        let is_grouped = config.relay.is_grouped(topology.open_shard_count());
        if is_grouped {
            endpoint.enable_pacing(topology.open_shard_count());
        }
        let process_id = config.grant_client;
        let mut core = C::from_config(config);
        core.core_mut().merge_added_shards(topology);
        core.core_mut().merge_member_records(read_clock(), list_member_changes(topology));
        Ok(Self {
            map_cache: map_cache::MapCache::new(&cluster),
            applied_map: Arc::clone(core.core_mut().cluster_map()),
            rejecting_replicas: BTreeSet::new(),
            pending_rejection: None,
            map_queries: FxHashMap::default(),
            context: PhantomData,
            process_id,
            core,
            cluster,
            endpoint,
            datagrams: Datagrams::default(),
            batch: RequestBatch::default(),
            replies: ReplyGroup::default(),
            standby: StandbySchedule::default(),
            poll_interval: Duration::ZERO,
            last_input_time: Timestamp(0),
            is_grouped,
            connections: FxHashMap::default(),
            routes: FxHashMap::default(),
        })
    }

    pub fn core(&self) -> &C {
        &self.core
    }

    pub fn core_mut(&mut self) -> &mut C {
        &mut self.core
    }

    pub(crate) fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Ends a blocked [`poll`](Self::poll) from another thread.
    pub fn waker(&self) -> Waker {
        self.endpoint.waker()
    }

    /// Makes [`poll`](Self::poll) read input at most once in `interval`, even if its timeout is shorter. That
    /// gives an open-loop caller larger batches, and so fewer system calls and packets. It would limit a
    /// caller that waits for its results, so the default is zero.
    pub fn set_poll_interval(&mut self, interval: Duration) {
        self.poll_interval = interval;
    }

    /// Sends queued requests, waits for input for at most `timeout`, and passes every output other
    /// than [`Output::Send`] to `handler`, which may submit more operations.
    ///
    /// The timestamp given to `handler` is after the arrival of all input so far and before the
    /// departure of any request that follows the output, as a history requires.
    pub fn poll(
        &mut self,
        timeout: Option<Duration>,
        handler: impl FnMut(&mut C, Timestamp, Output<T>),
    ) -> Result<(), DriverError> {
        self.poll_with_hook(timeout, handler, |_, _| {})
    }

    /// Like [`poll`](Self::poll), and calls `before_send` between each batch of outputs and the requests
    /// that follow it. It gets the same timestamp as `handler`.
    pub fn poll_with_hook(
        &mut self,
        timeout: Option<Duration>,
        mut handler: impl FnMut(&mut C, Timestamp, Output<T>),
        mut before_send: impl FnMut(&mut C, Timestamp),
    ) -> Result<(), DriverError> {
        // A timer that falls due after this time waits for the next batch of input.
        let start_time = read_clock();
        while let Some(route) = self.standby.pop_due(start_time) {
            if self.cluster.topology.get_address(route.replica).is_some() {
                self.core.core_mut().subscribe_to_replica(route.replica);
            }
            if self.holds_datagram_session(route) {
                self.connect_route(route);
            }
        }
        let has_results = self.dispatch_outputs(&mut handler, &mut before_send);
        let [core_timeout, standby_timeout] =
            [self.core.core_mut().next_deadline(), self.standby.next_deadline()]
                .map(|deadline| deadline.map(|time| time - start_time));
        let timeouts =
            [timeout, core_timeout, standby_timeout, has_results.then_some(Duration::ZERO)];
        let delay = self.sleep_for_interval();
        let timeout = timeouts.into_iter().flatten().min();
        self.endpoint.wait(timeout.map(|timeout| timeout.saturating_sub(delay)))?;
        self.receive_messages()?;
        self.dispatch_outputs(&mut handler, &mut before_send);
        Ok(())
    }

    /// Writes the queued messages and sleeps for the rest of the poll interval. Returns how long that was.
    fn sleep_for_interval(&mut self) -> Duration {
        if self.poll_interval.is_zero() {
            return Duration::ZERO;
        }
        self.endpoint.flush();
        let delay = self.last_input_time + self.poll_interval - read_clock();
        let delay = self.endpoint.get_timeout().map_or(delay, |timeout| timeout.min(delay));
        std::thread::sleep(delay);
        delay
    }

    /// For a caller that waits for several drivers by their descriptors. Writes the queued messages,
    /// and returns when [`poll`](Self::poll) is due even without input.
    pub fn prepare_wait(&mut self) -> Option<Timestamp> {
        self.endpoint.flush();
        let endpoint_deadline = self.endpoint.get_timeout().map(|timeout| read_clock() + timeout);
        let deadlines =
            [endpoint_deadline, self.core.core_mut().next_deadline(), self.standby.next_deadline()];
        deadlines.into_iter().flatten().min()
    }

    /// Closes the connections of `group`, whose sessions were abandoned.
    pub fn close_group(&mut self, group: ConnectionGroup) {
        self.datagrams.close_group(group);
        for (replica, _) in self.cluster.topology.list_replicas() {
            self.standby.cancel_attempts(Route { group, replica });
        }
        self.close_routes(|route| route.group == group);
    }

    /// Closes the matching connections. Returns their routes, and those whose datagrams needed them.
    fn close_routes(&mut self, is_match: impl Fn(&Route) -> bool) -> Vec<Route> {
        let routes = Vec::from_iter(self.connections.keys().copied().filter(is_match));
        routes.into_iter().flat_map(|route| self.close_route(route)).collect()
    }

    fn close_route(&mut self, route: Route) -> Vec<Route> {
        let connection = self.connections.remove(&route).expect("the route has a connection");
        self.routes.remove(&connection);
        self.endpoint.close(connection);
        let mut routes = vec![route];
        if route.group == ConnectionGroup::default() {
            let groups = self.datagrams.close_session(route.replica).into_iter();
            routes.extend(
                groups
                    .map(|group| Route { group, ..route })
                    .filter(|candidate| *candidate != route),
            );
        }
        routes
    }

    fn receive_messages(&mut self) -> Result<(), DriverError> {
        let now = read_clock();
        self.last_input_time = now;
        // Datagrams come first, because the close of a connection invalidates those of its session.
        for key in Vec::from_iter(self.endpoint.list_ready_sockets()) {
            self.datagrams.receive_frames(ConnectionGroup(key), |route, payload| {
                let message = decode_message(route, payload)?;
                record_input(&mut self.endpoint, route, &message);
                self.core.core_mut().handle_message(now, route, message);
                Ok::<_, DriverError>(())
            })?;
        }
        while let Some(event) = self.endpoint.next_event() {
            if let Event::Frame { connection, .. } = event
                && self.replies.get_route(connection).is_none()
                && let Some(&route) = self.routes.get(&connection)
            {
                self.replies.finish_run(now, self.core.core_mut());
                self.replies.start_run(connection, route);
                self.rejecting_replicas.remove(&route.replica);
            }
            if let Event::Frame { connection, payload, .. } = event
                && let Some(route) = self.replies.get_route(connection)
                && let Some(client) = self.replies.try_add_reply(payload)
            {
                self.endpoint.record_session_input((route.replica, client));
                if self.replies.is_full() {
                    self.replies.deliver_replies(now, self.core.core_mut());
                }
                continue;
            }
            self.replies.finish_run(now, self.core.core_mut());
            match event {
                Event::Frame { connection, payload, .. }
                    if self.map_queries.contains_key(&connection) =>
                {
                    if let Ok(ServerMessage::ClusterMap { map, .. }) = codec::decode(payload) {
                        self.core.core_mut().merge_added_shards(&map);
                        self.core.core_mut().merge_member_records(now, map.list_records());
                        self.map_queries.remove(&connection);
                        self.endpoint.close(connection);
                    }
                }
                Event::Closed { connection, .. } if self.map_queries.contains_key(&connection) => {
                    self.map_queries.remove(&connection);
                }
                Event::Frame { connection, payload, .. } => {
                    let route @ Route { replica, .. } = self.routes[&connection];
                    let message = decode_message(route, payload)?;
                    if matches!(message, ServerMessage::Datagrams(_) | ServerMessage::Leader(_)) {
                        self.standby.cancel_attempts(route);
                    }
                    if let ServerMessage::Datagrams(offer) = message {
                        // Datagrams must not bypass a proxy or a tunnel.
                        let address = self.cluster.topology.get_address(replica);
                        if address.is_some_and(|address| address.port() == offer.tcp_port) {
                            let endpoint = &mut self.endpoint;
                            self.datagrams.open_session(endpoint, connection, replica, offer);
                        }
                    } else {
                        self.core.core_mut().handle_message(now, route, message);
                    }
                }
                Event::Closed { connection, reason, .. } => {
                    let route = self.routes[&connection];
                    if let Some(cache) = &mut self.map_cache {
                        cache.handle_disconnect(now, &self.cluster.topology);
                    }
                    for route in self.close_route(route) {
                        self.core.core_mut().handle_disconnect(now, route);
                    }
                    tracing::debug!(replica = %route.replica, %reason, "connection closed");
                    if let Some(actual) = reason.find_actual_replica(&self.cluster.topology) {
                        self.query_moved_server(route.replica, actual);
                    } else if reason.is_permanent() {
                        self.handle_rejection(now, route.replica, reason);
                    }
                    if route.group == ConnectionGroup::default() {
                        self.standby.schedule_attempt(now, route);
                    }
                }
                Event::Accepted { .. } => unreachable!("a client has no listener"),
            }
        }
        self.replies.finish_run(now, self.core.core_mut());
        if self.cluster.connector.node().is_some() && self.core.core_mut().is_fenced() {
            return Err(DriverError::Fenced);
        }
        if let Some(map) = self.map_cache.as_mut().and_then(|cache| cache.poll_stored_map()) {
            self.core.core_mut().merge_member_records(now, list_member_changes(&map));
        }
        if !Arc::ptr_eq(&self.applied_map, self.core.core_mut().cluster_map()) {
            self.apply_cluster_map();
        }
        let is_due =
            |(.., deadline): &mut (_, _, _)| self.map_queries.is_empty() || now >= *deadline;
        if let Some((replica, reason, _)) = self.pending_rejection.take_if(is_due)
            && self.is_rejection_final(replica)
        {
            return Err(DriverError::Rejected { replica, reason });
        }
        Ok(())
    }

    fn apply_cluster_map(&mut self) {
        self.applied_map = Arc::clone(self.core.core_mut().cluster_map());
        let previous = self.cluster.topology.map.clone();
        self.cluster.topology.map.merge(&self.applied_map);
        let map = &self.cluster.topology.map.clone();
        self.is_grouped |= self.endpoint.adapt_pacing(map.open_shard_count());
        let has_moved = |replica| map.get_address(replica) != previous.get_address(replica);
        self.close_routes(|route| has_moved(route.replica));
        self.rejecting_replicas.retain(|&replica| !has_moved(replica));
        if let Some(cache) = &mut self.map_cache {
            cache.queue_merge(map);
        }
    }

    /// Asks `actual`, which has the address of `expected`, for the current map.
    fn query_moved_server(&mut self, expected: ReplicaId, actual: ReplicaId) {
        let Cluster { topology, connector, .. } = &self.cluster;
        if let Some(address) = topology.get_address(expected)
            && !self.map_queries.values().any(|replica| *replica == expected)
        {
            let connector = connector.with_destination(topology, actual);
            let connection = self.endpoint.connect(address, &connector);
            self.endpoint.send(connection, &ClientMessage::GetClusterMap { query_number: 0 });
            self.map_queries.insert(connection, expected);
        }
    }

    /// One rejection may come from an address that now belongs to another cluster. Those of a shard's
    /// majority are final, unless another server has a map with other members, or the directory has newer
    /// credentials, or may get them before any operation needs them.
    fn handle_rejection(&mut self, now: Timestamp, replica: ReplicaId, reason: CloseReason) {
        if let Some(directory) = &self.cluster.directory
            && let Ok(connector) = directory.load_client_connector()
            // The ids of this process belong to its node.
            && connector.node() == self.cluster.connector.node()
            && !connector.has_same_credentials(&self.cluster.connector)
        {
            self.cluster.connector = connector;
            self.rejecting_replicas.clear();
            for route in self.close_routes(|_| true) {
                self.core.core_mut().handle_disconnect(now, route);
                if route.group == ConnectionGroup::default() {
                    self.standby.schedule_attempt(now, route);
                }
            }
            return;
        }
        self.rejecting_replicas.insert(replica);
        if self.pending_rejection.is_none() && self.is_rejection_final(replica) {
            self.pending_rejection = Some((replica, reason, now + REJECTION_QUERY_TIMEOUT));
            let mut servers =
                Vec::from_iter(self.cluster.topology.list_replicas().map(|(id, _)| id));
            servers.retain(|server| !self.rejecting_replicas.contains(server));
            servers.sort_by_key(|server| server.shard != replica.shard);
            for server in servers.into_iter().take(MAX_REJECTION_QUERIES) {
                self.query_moved_server(server, server);
            }
        }
    }

    /// Whether a caller waits, and the majority of the shard of `replica` rejects the client.
    fn is_rejection_final(&mut self, replica: ReplicaId) -> bool {
        let members = self.cluster.topology.list_members(replica.shard);
        let rejection_count =
            members.clone().filter(|id| self.rejecting_replicas.contains(id)).count();
        2 * rejection_count > members.count() && self.core.core_mut().has_waiting_caller()
    }

    /// Returns whether `handler` got anything but records.
    fn dispatch_outputs(
        &mut self,
        handler: &mut impl FnMut(&mut C, Timestamp, Output<T>),
        before_send: &mut impl FnMut(&mut C, Timestamp),
    ) -> bool {
        let now = read_clock();
        self.core.core_mut().advance(now);
        let mut has_results = false;
        while let Some(output) = self.core.poll_output() {
            if let Output::Send { route, message } = output {
                if let Some(connection) = self.connect_route(route) {
                    self.endpoint.send(connection, &message);
                }
            } else {
                has_results |= !matches!(output, Output::Record(_));
                handler(&mut self.core, now, output);
            }
        }
        before_send(&mut self.core, now);
        let mut batch = std::mem::take(&mut self.batch);
        while self.core.core_mut().take_batch(&mut batch) {
            match self.datagrams.send_batch(&self.endpoint, now, &batch) {
                Remainder::All(route) => self.send_payloads(route, batch.iter_payloads()),
                Remainder::Oversized(payloads) if payloads.is_empty() => {}
                Remainder::Oversized(payloads) => {
                    self.send_payloads(batch.route, payloads.into_iter())
                }
            }
        }
        self.batch = batch;
        has_results
    }

    fn holds_datagram_session(&self, route: Route) -> bool {
        route.group == ConnectionGroup::default() && !self.is_grouped
    }

    fn send_payloads<'a>(&mut self, route: Route, payloads: impl Iterator<Item = &'a [u8]>) {
        if let Some(connection) = self.connect_route(route) {
            self.endpoint.send_payloads(connection, payloads);
        }
    }

    /// Returns `None` if the member has been removed.
    fn connect_route(&mut self, route: Route) -> Option<ConnectionId> {
        if let Some(&connection) = self.connections.get(&route) {
            return Some(connection);
        }
        let Cluster { topology, connector, .. } = &self.cluster;
        let connector = connector.with_destination(topology, route.replica);
        let connection = self.endpoint.connect(topology.get_address(route.replica)?, &connector);
        self.connections.insert(route, connection);
        self.routes.insert(connection, route);
        self.endpoint.send(connection, &ClientMessage::Identify(self.process_id));
        if self.holds_datagram_session(route) {
            self.endpoint.send(connection, &ClientMessage::OpenDatagrams);
        }
        Some(connection)
    }
}

fn decode_message(route: Route, payload: &[u8]) -> Result<ServerMessage, DriverError> {
    codec::decode(payload)
        .map_err(|error| DriverError::InvalidMessage { replica: route.replica, error })
}

fn record_input(endpoint: &mut Endpoint, route: Route, message: &ServerMessage) {
    if let ServerMessage::Reply(reply) = message {
        endpoint.record_session_input((route.replica, reply.id.client));
    }
}
