//! Each iteration delivers disk completions, peer messages and a bounded amount of client input,
//! advances the replica, and then submits its disk commands and sends its messages as batches.

use std::convert::Infallible;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::time::Duration;
use std::time::UNIX_EPOCH;

use flushline_consensus::NodeConfig;
use flushline_device::{AsyncDevice, IoCompletion, IoRequest};
use flushline_protocol::{
    AdminReply, AdminRequest, ConnectionId, Era, Role, ServerEvent, ServerFault, Term, Timestamp,
};
use flushline_relay::{RelayConfig, compute_direct_link_limit};
use flushline_replica::{Input, Output, ReplicaConfig, ServerCore, ServerInput};
use flushline_store::StoreConfig;
use flushline_transport::{ClusterDirectory, FileError, UPGRADE_REQUIRED, read_clock, read_toml};

use crate::cpu_monitor::CpuMonitor;
use crate::merge_thread::MergeThread;
use crate::network::{Network, Transfer};
use crate::reader_threads::ReaderThreads;
use crate::start_record::StartRecordFile;
use crate::{EventSink, ServerConfig, ServerError, get_store_config_path};

/// How often an idle server advances its history's watermark, and a busy one looks for a role
/// change to log.
const TICK_INTERVAL: Duration = Duration::from_millis(50);
const RECORD_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The transport numbers connections from 1, so replies to this one are dropped.
const NO_CONNECTION: ConnectionId = ConnectionId(0);

pub struct Server {
    core: ServerCore,
    cpu_monitor: CpuMonitor,
    merge_thread: MergeThread,
    reader_threads: ReaderThreads,
    is_offloading_reads: bool,
    is_batching: bool,
    network: Network,
    disk: Box<dyn AsyncDevice>,
    start_record_file: StartRecordFile,
    disk_requests: Vec<IoRequest>,
    disk_completions: Vec<IoCompletion>,
    event_sink: Option<Box<dyn EventSink>>,
    config: ServerConfig,
    iteration_count: u64,
    max_iteration_time: Duration,
    logged_role: (Role, Term),
    next_log_time: Timestamp,
    next_record_time: Timestamp,
}

impl Server {
    /// Opens the listener, then the disk, then the sink. Recovery starts in [`Self::run`].
    pub fn open(
        config: ServerConfig,
        open_disk: impl FnOnce() -> Result<Box<dyn AsyncDevice>, FileError>,
        open_event_sink: impl FnOnce() -> io::Result<Option<Box<dyn EventSink>>>,
    ) -> Result<Self, ServerError> {
        let ServerConfig { replica, is_test, forces_threads, .. } = config;
        let cluster = ClusterDirectory::new(&config.cluster_directory);
        let topology = cluster.load_topology()?;
        let cluster_id =
            topology.cluster_id.ok_or_else(|| FileError::new(cluster.path(), UPGRADE_REQUIRED))?;
        let (shard_count, replica_count) = (topology.shard_count(), topology.replica_count());
        let relay_delay = RelayConfig::default().get_relay_delay(topology.open_shard_count());
        let map = topology.map.clone();
        // The successor of a sole replica starts on a blank disk, while its predecessor is a member.
        let is_sole_member = replica_count == 1 && map.list_members(replica.shard).eq([replica]);
        let seed = RandomState::new().hash_one(replica);
        // The port is exclusive, so a second process of this replica fails before it has any effect.
        let mut network = Network::open(replica, topology, &cluster, seed)?;
        if forces_threads {
            network.force_io_threads();
        }
        let disk = open_disk()?;
        network.endpoint.register_descriptor(disk.as_fd())?;
        let disk_path = (!config.is_disk_simulated).then(|| cluster.disk_path(replica));
        let start_record_file = StartRecordFile::new(
            cluster.start_record_path(replica),
            cluster_id,
            disk_path.as_deref(),
        );

        let store = read_toml(&get_store_config_path(cluster.path()))?;
        let store = StoreConfig { capacity_bytes: disk.capacity_bytes(), ..store };
        // Requests that arrive together would share a write.
        network.allows_batching = store.batch_mutations.get() > 1;
        let node = NodeConfig {
            cluster: cluster_id,
            is_sole_member,
            is_witness: map.is_witness(replica),
            preferred_leader: replica.shard.get_preferred_leader(replica_count),
            override_restart_rule: config.override_restart_rule,
            start_record: start_record_file.read_record(),
            ..NodeConfig::new(replica.index, replica_count, seed, store)
        };
        let mut replica_config =
            ReplicaConfig { shard: replica.shard, shard_count, relay_delay, is_test, node };
        tracing::info!(%replica, pid = std::process::id(), "server started");
        let (mut event_sink, now) =
            (open_event_sink().map_err(ServerError::History)?, read_clock());
        if let Some(sink) = &mut event_sink {
            sink.record_start(now, replica_config, &map).map_err(ServerError::History)?;
        } else {
            // A recorded run must be repeatable from its inputs, which omit the wall clock.
            replica_config.node.min_new_era =
                Era(UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
        }
        let mut server = Self {
            core: ServerCore::new(replica_config, map.into(), RelayConfig::default(), now),
            cpu_monitor: CpuMonitor::default(),
            merge_thread: MergeThread::start(network.endpoint.waker())?,
            reader_threads: ReaderThreads::start(forces_threads),
            is_offloading_reads: false,
            is_batching: false,
            network,
            disk,
            start_record_file,
            disk_requests: Vec::new(),
            disk_completions: Vec::new(),
            event_sink,
            config,
            iteration_count: 0,
            max_iteration_time: Duration::ZERO,
            logged_role: Default::default(),
            next_log_time: Timestamp(0),
            next_record_time: Timestamp(0),
        };
        server.core.set_task_sink(server.reader_threads.create_sink());
        server.dispatch_outputs()?;
        Ok(server)
    }

    /// Serves until an error. There is no orderly shutdown: every reply is safe against a crash.
    /// The caller must then end the process, which holds the disk until then.
    pub fn run(mut self) -> Result<Infallible, ServerError> {
        let result = self.run_until_error();
        // Dropping the disk waits for its commands, which a failing drive may never complete.
        std::mem::forget(self.disk);
        result
    }

    fn run_until_error(&mut self) -> Result<Infallible, ServerError> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        self.handle_input(ServerInput::SetDirectLinkLimit(compute_direct_link_limit(core_count)))?;
        for fault in std::mem::take(&mut self.config.initial_faults) {
            let request = AdminRequest::InjectFault(fault);
            self.handle_input(ServerInput::Local(Input::Admin {
                connection: NO_CONNECTION,
                request,
            }))?;
        }
        loop {
            let start_time = read_clock();
            self.run_iteration()?;
            let now = self.network.finish_iteration(start_time)?;
            self.event_sink.iter_mut().for_each(|sink| sink.advance_watermark(now));
            self.iteration_count += 1;
            self.max_iteration_time = self.max_iteration_time.max(now - start_time);
            self.log_role_change(now);
            if let Some(pressure) = self.cpu_monitor.poll_pressure(now) {
                self.deliver_input(ServerInput::CpuPressure(pressure))?;
            }
            if now >= self.next_record_time {
                self.next_record_time = now + RECORD_RETRY_INTERVAL;
                self.start_record_file.retry_write();
            }
            self.network.wait_for_input(self.get_timeout(now))?;
        }
    }

    fn get_timeout(&self, now: Timestamp) -> Duration {
        if !self.disk_completions.is_empty() {
            return Duration::ZERO;
        }
        let network_timeout = self.network.next_deadline().map_or(Duration::MAX, |time| time - now);
        (self.core.next_deadline() - now).min(network_timeout).min(TICK_INTERVAL)
    }

    fn run_iteration(&mut self) -> Result<(), ServerError> {
        if self.network.endpoint.is_descriptor_ready() {
            self.disk.drain_completions(&mut self.disk_completions)?;
        }
        self.deliver_disk_completions()?;
        if self.network.needs_readers() != self.is_offloading_reads {
            self.is_offloading_reads = self.network.needs_readers();
            let batch_size = self.reader_threads.batch_size().filter(|_| self.is_offloading_reads);
            self.deliver_input(ServerInput::OffloadReads { batch_size })?;
        }
        if self.network.endpoint.is_batching() != self.is_batching {
            self.is_batching = !self.is_batching;
            self.deliver_input(ServerInput::SetBatching(self.is_batching))?;
        }
        if self.merge_thread.poll_completion() {
            self.deliver_input(ServerInput::MergeCompleted)?;
        }
        while let Some(input) = self.network.poll_input() {
            self.handle_input(input)?;
            self.deliver_disk_completions()?;
        }
        self.handle_input(ServerInput::Advance)?;
        if !self.disk_completions.is_empty() {
            // A write that completed at once gets its flush without another poll.
            self.deliver_disk_completions()?;
            self.handle_input(ServerInput::Advance)?;
        }
        Ok(())
    }

    /// The core only queues them, so there are no outputs to dispatch.
    fn deliver_disk_completions(&mut self) -> Result<(), ServerError> {
        if self.disk_completions.is_empty() {
            return Ok(());
        }
        let mut completions = std::mem::take(&mut self.disk_completions);
        completions
            .drain(..)
            .try_for_each(|completion| self.deliver_input(Input::Disk(completion).into()))?;
        self.disk_completions = completions;
        Ok(())
    }

    fn deliver_input(&mut self, input: ServerInput) -> Result<(), ServerError> {
        let now = read_clock();
        if let Some(sink) = &mut self.event_sink {
            sink.record_input(now, &input, &self.core).map_err(ServerError::History)?;
        }
        self.core.handle_input(now, input);
        Ok(())
    }

    fn handle_input(&mut self, input: ServerInput) -> Result<(), ServerError> {
        if let ServerInput::Local(Input::Admin {
            request: AdminRequest::MergeClusterMap(map),
            ..
        }) = &input
        {
            self.network.merge_cluster_map(map);
        }
        match input {
            // The injected faults stand for the network, so the core does not learn of them.
            ServerInput::Local(Input::Admin {
                connection,
                request: AdminRequest::InjectFault(ServerFault::SetNetworkRules(rules)),
            }) if self.config.is_test => {
                self.network.endpoint.send(connection, &AdminReply::Done);
                if let Some(event) = self.network.replace_rules(rules) {
                    self.record_event(read_clock(), event);
                }
                self.commit_events()
            }
            ServerInput::Local(Input::Admin {
                connection,
                request: AdminRequest::InjectFault(ServerFault::ConfirmNetworkRule(id)),
            }) if self.config.is_test => {
                let reply = match self.network.is_rule_effective(id) {
                    true => AdminReply::Done,
                    false => AdminReply::Refused(format!("rule {id} has affected no message")),
                };
                self.network.endpoint.send(connection, &reply);
                Ok(())
            }
            input => {
                self.deliver_input(input)?;
                self.dispatch_outputs()
            }
        }
    }

    fn dispatch_outputs(&mut self) -> Result<(), ServerError> {
        // All these outputs exist already, and none has taken effect.
        let mut event_time = None;
        while let Some(output) = self.core.poll_output() {
            if let Some(sink) = &mut self.event_sink {
                sink.record_output(&output, &self.core).map_err(ServerError::History)?;
            }
            if !matches!(output, Output::Event(_)) {
                self.commit_events()?;
            }
            match output {
                Output::Replies(replies) => self.network.send_replies(replies),
                Output::InvalidRequest { connection, reason } => {
                    self.network.reject_request(connection, reason)
                }
                Output::Client { connection, message } => {
                    self.network.submit_transfer(Transfer::ToClient(connection, message));
                }
                Output::Peer { to, message } => {
                    self.network.submit_transfer(Transfer::ToPeer(to, message));
                }
                Output::Admin { connection, reply } => self.send_admin_reply(connection, reply),
                Output::Disk(request) => self.disk_requests.push(request),
                Output::RecordStart(id) => self.start_record_file.write_record(id)?,
                Output::Merge(step) => self.merge_thread.submit_step(step),
                Output::Event(event) => {
                    if let ServerEvent::Frozen { crash_point } = event {
                        // Batching must not move an earlier output behind the barrier.
                        self.commit_events()?;
                        self.submit_disk_requests()?;
                        self.network.flush_all();
                        tracing::info!(?crash_point, "frozen");
                        event_time = None;
                    }
                    self.record_event(*event_time.get_or_insert_with(read_clock), event);
                }
                Output::Fatal(error) => return Err(error.into()),
            }
        }
        self.commit_events()?;
        self.submit_disk_requests()
    }

    fn send_admin_reply(&mut self, connection: ConnectionId, mut reply: AdminReply) {
        if let AdminReply::Counters(counters) = &mut reply {
            counters.loop_iteration_count = self.iteration_count;
            counters.max_loop_iteration = self.max_iteration_time;
            counters.open_connection_count = self.network.count_connections() as u64;
            counters.peer_connection_count = self.network.count_server_connections() as u64;
        }
        self.network.endpoint.send(connection, &reply);
    }

    fn record_event(&mut self, time: Timestamp, event: ServerEvent) {
        if let Some(sink) = &mut self.event_sink {
            sink.record_event(time, event);
        }
    }

    fn commit_events(&mut self) -> Result<(), ServerError> {
        let Some(sink) = &mut self.event_sink else { return Ok(()) };
        sink.commit_events().map_err(ServerError::History)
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
        let log = self.core.get_status(false).log;
        if std::mem::replace(&mut self.logged_role, (log.role, log.term)) != self.logged_role {
            let (role, term, frontier) = (log.role, log.term, log.frontier);
            tracing::info!(%role, %term, %frontier, flushed = %log.flushed, "role changed");
        }
    }
}
