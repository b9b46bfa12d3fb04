//! Each iteration delivers disk completions, peer messages and a bounded amount of client input,
//! advances the replica, and then submits its disk commands and sends its messages as batches.

use std::convert::Infallible;
use std::hash::{BuildHasher, RandomState};
use std::os::fd::AsFd;
use std::time::Duration;

use flushline_consensus::NodeConfig;
use flushline_device::{IoCommand, IoCompletion, IoId, IoRequest};
use flushline_drive::DiskLink;
use flushline_history::{RunDirectory, ServerEvent, Source, StreamWriter};
use flushline_protocol::{
    AdminReply, AdminRequest, ConnectionId, Role, ServerCounters, ServerFault, Term, Timestamp,
};
use flushline_replica::{Input, Output, Replica, ReplicaConfig};
use flushline_store::StoreConfig;
use flushline_transport::{ClusterDirectory, FileError, read_clock, read_toml};

use crate::network::{Network, Transfer};
use crate::recorder::Recorder;
use crate::{DiskLocation, ServerConfig, ServerError, get_store_config_path};

/// How often an idle server advances its history's watermark, and a busy one looks for a role
/// change to log.
const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// Enough to overlap CPU cache misses, and few enough that the loaded lines stay in the cache.
const PREFETCH_INPUT_COUNT: usize = 32;
/// While a flush takes longer than this, a server under test writes each request by itself. A flush
/// stall then exposes one pending write per mutation, whatever the speed of the machine.
const FLUSH_OVERDUE_TIME: Duration = Duration::from_millis(30);
/// The transport numbers connections from 1, so replies to this one are dropped.
const NO_CONNECTION: ConnectionId = ConnectionId(0);

pub struct Server {
    replica: Replica,
    network: Network,
    recorder: Recorder,
    disk: DiskLink,
    disk_requests: Vec<IoRequest>,
    disk_completions: Vec<IoCompletion>,
    /// The latest flush and its submission time, until it completes.
    pending_flush: Option<(IoId, Timestamp)>,
    is_test: bool,
    /// The sum of the injected clock jumps.
    clock_offset: Duration,
    logged_role: (Role, Term),
    next_log_time: Timestamp,
}

impl Server {
    /// Opens the disk and the listener. Recovery starts in [`Self::run`].
    pub fn open(config: ServerConfig) -> Result<Self, ServerError> {
        let ServerConfig { replica, is_test, .. } = config;
        let cluster = ClusterDirectory::new(&config.cluster_directory);
        let topology = cluster.load_topology()?;
        let (shard_count, replica_count) = (topology.shard_count(), topology.replica_count());
        let batching_delay = topology.linger.compute_transaction_delay();
        let seed = RandomState::new().hash_one(replica);
        // The port is exclusive, so a second process of this replica fails before it has any effect.
        let network = Network::open(replica, topology, &cluster.load_secrets()?, seed)?;
        let disk = open_disk(&config.disk)?;
        network.endpoint.register_descriptor(disk.as_fd())?;

        let store = read_toml(&get_store_config_path(cluster.path()))?;
        let store = StoreConfig { capacity_bytes: disk.capacity_bytes(), ..store };
        let node = NodeConfig {
            preferred_leader: replica.shard.get_preferred_leader(replica_count),
            override_restart_rule: config.override_restart_rule,
            ..NodeConfig::new(replica.index, replica_count, seed, store)
        };
        let replica_config =
            ReplicaConfig { shard: replica.shard, shard_count, batching_delay, is_test, node };
        let open_stream =
            || StreamWriter::open(&RunDirectory::new(cluster.path()), Source::Server(replica));
        let stream = config.records_history.then(open_stream).transpose()?;
        let mut server = Self {
            replica: Replica::new(replica_config, read_clock()),
            network,
            recorder: Recorder { stream, counters: ServerCounters::default() },
            disk,
            disk_requests: Vec::new(),
            disk_completions: Vec::new(),
            pending_flush: None,
            is_test,
            clock_offset: Duration::ZERO,
            logged_role: Default::default(),
            next_log_time: Timestamp(0),
        };
        server.recorder.record_event(ServerEvent::Started)?;
        for request in config.initial_faults.into_iter().map(AdminRequest::InjectFault) {
            server.handle_input(
                server.read_replica_clock(),
                Input::Admin { connection: NO_CONNECTION, request },
                false,
            )?;
        }
        tracing::info!(%replica, pid = std::process::id(), "server started");
        Ok(server)
    }

    /// Serves until an error. There is no orderly shutdown: every reply is safe against a crash.
    pub fn run(mut self) -> Result<Infallible, ServerError> {
        loop {
            let start_time = read_clock();
            self.handle_ready_inputs()?;
            self.advance_replica()?;
            self.network.endpoint.flush();

            let now = read_clock();
            self.recorder.advance_watermark(now);
            let counters = &mut self.recorder.counters;
            counters.loop_iteration_count += 1;
            counters.max_loop_iteration = counters.max_loop_iteration.max(now - start_time);
            self.log_role_change(now);
            self.network.endpoint.wait(Some(self.get_timeout(now)))?;
        }
    }

    fn read_replica_clock(&self) -> Timestamp {
        read_clock() + self.clock_offset
    }

    fn get_timeout(&self, now: Timestamp) -> Duration {
        if !self.disk_completions.is_empty() {
            return Duration::ZERO;
        }
        let replica_timeout = self.replica.next_deadline() - (now + self.clock_offset);
        let network_timeout = self.network.next_deadline().map_or(Duration::MAX, |time| time - now);
        replica_timeout.min(network_timeout).min(TICK_INTERVAL)
    }

    fn deliver_disk_completions(&mut self) {
        let now = self.read_replica_clock();
        for completion in self.disk_completions.drain(..) {
            self.pending_flush.take_if(|(id, _)| *id == completion.id);
            self.replica.handle_input(now, Input::Disk(completion));
        }
    }

    fn handle_ready_inputs(&mut self) -> Result<(), ServerError> {
        if self.network.endpoint.is_descriptor_ready() {
            self.disk.drain_completions(&mut self.disk_completions)?;
        }
        self.deliver_disk_completions();
        let splits_requests = self.is_test && self.is_flush_overdue();
        let (mut inputs, mut overdue_flags) = (Vec::new(), [false; PREFETCH_INPUT_COUNT]);
        loop {
            while inputs.len() < PREFETCH_INPUT_COUNT
                && let Some(input) = self.network.poll_input()
            {
                overdue_flags[inputs.len()] = self.network.endpoint.is_frame_overdue();
                inputs.push(input);
            }
            let is_last_batch = inputs.len() < PREFETCH_INPUT_COUNT;
            self.replica.prefetch_records(&inputs);
            let mut now = self.read_replica_clock();
            for (input, is_overdue) in inputs.drain(..).zip(overdue_flags) {
                let ends_batch = splits_requests && matches!(input, Input::Client { .. });
                self.handle_input(now, input, is_overdue)?;
                if ends_batch {
                    self.advance_replica()?;
                    now = self.read_replica_clock();
                }
            }
            if is_last_batch {
                return Ok(());
            }
        }
    }

    fn handle_input(
        &mut self,
        now: Timestamp,
        input: Input,
        is_overdue: bool,
    ) -> Result<(), ServerError> {
        self.recorder.record_input(&input)?;
        if let Input::Admin { connection, request } = &input
            && let Some(reply) = self.handle_driver_request(request)?
        {
            self.network.endpoint.send(*connection, &reply);
        } else if is_overdue {
            self.replica.handle_overdue_input(now, input);
        } else {
            self.replica.handle_input(now, input);
        }
        Ok(())
    }

    /// Returns `None` for a request that the replica answers or refuses.
    fn handle_driver_request(
        &mut self,
        request: &AdminRequest,
    ) -> Result<Option<AdminReply>, ServerError> {
        match request {
            AdminRequest::GetCounters => {
                let mut counters = Box::new(self.recorder.counters.clone());
                counters.open_connection_count = self.network.endpoint.connection_count() as u64;
                counters.peer_connection_count =
                    self.network.endpoint.count_server_connections() as u64;
                return Ok(Some(AdminReply::Counters(counters)));
            }
            _ if !self.is_test => return Ok(None),
            AdminRequest::InjectFault(ServerFault::SetNetworkRules(rules)) => {
                if let Some(event) = self.network.replace_rules(rules.clone()) {
                    self.recorder.record_event(event)?;
                }
            }
            AdminRequest::InjectFault(ServerFault::JumpClock(forward)) => {
                self.clock_offset = self.clock_offset.saturating_add(*forward);
                self.recorder.record_event(ServerEvent::ClockJumped)?;
            }
            _ => return Ok(None),
        }
        Ok(Some(AdminReply::Done))
    }

    fn advance_replica(&mut self) -> Result<(), ServerError> {
        self.advance_once()?;
        if !self.disk_completions.is_empty() {
            // A write that completed at once gets its flush without another poll.
            self.deliver_disk_completions();
            self.advance_once()?;
        }
        Ok(())
    }

    fn is_flush_overdue(&self) -> bool {
        self.pending_flush.is_some_and(|(_, time)| read_clock() - time > FLUSH_OVERDUE_TIME)
    }

    fn advance_once(&mut self) -> Result<(), ServerError> {
        self.replica.advance(self.read_replica_clock());
        while let Some(output) = self.replica.poll_output() {
            self.recorder.record_output(&output)?;
            match output {
                Output::Client { connection, message } => {
                    self.network.submit_transfer(Transfer::ToClient(connection, message));
                }
                Output::Peer { to, message } => {
                    self.network.submit_transfer(Transfer::ToPeer(to, message));
                }
                Output::Admin { connection, reply } => {
                    self.network.endpoint.send(connection, &reply)
                }
                Output::Disk(request) => {
                    if request.command == IoCommand::Flush {
                        self.pending_flush = Some((request.id, read_clock()));
                    }
                    self.disk_requests.push(request);
                }
                Output::Event(event) => {
                    if let ServerEvent::Frozen { crash_point } = event {
                        // Batching must not move an earlier output behind the barrier.
                        self.submit_disk_requests()?;
                        self.network.endpoint.flush_without_linger();
                        tracing::info!(?crash_point, "frozen");
                    }
                    self.recorder.record_event(event)?;
                }
                Output::Fatal(error) => return Err(error.into()),
            }
        }
        self.submit_disk_requests()
    }

    fn submit_disk_requests(&mut self) -> Result<(), ServerError> {
        if !self.disk_requests.is_empty() {
            self.disk.submit_batch(&mut self.disk_requests, &mut self.disk_completions)?;
        }
        Ok(())
    }

    fn log_role_change(&mut self, now: Timestamp) {
        if now < self.next_log_time {
            return;
        }
        self.next_log_time = now + TICK_INTERVAL;
        let log = self.replica.get_status(now + self.clock_offset, false).log;
        if std::mem::replace(&mut self.logged_role, (log.role, log.term)) != self.logged_role {
            let (role, term, frontier) = (log.role, log.term, log.frontier);
            tracing::info!(%role, %term, %frontier, flushed = %log.flushed, "role changed");
        }
    }
}

fn open_disk(location: &DiskLocation) -> Result<DiskLink, FileError> {
    let (path, result) = match location {
        DiskLocation::File(path) => (path, DiskLink::open_file(path)),
        DiskLocation::Simulated(path) => (path, DiskLink::connect(path)),
    };
    result.map_err(|error| FileError::new(path, error))
}
