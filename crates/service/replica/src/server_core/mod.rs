//! Everything that a server does apart from I/O: batching, admission, routing and history.
//!
//! Production servers, servers under test and the simulator all drive a [`ServerCore`], so they
//! schedule alike. Its outputs are a function of its configuration, its start time and its inputs.

mod admission;
mod delivery;
mod held_requests;
mod intake;
mod iteration_budget;
mod load_sampler;
mod read_tasks;
mod recorder;
mod routing;

use std::num::NonZeroU8;
use std::sync::Arc;

use flushline_faults::Mutant;
use flushline_protocol::{
    AdminReply, AdminRequest, ClientMessage, ClusterMap, ConnectionId, InputDelay, PeerMessage,
    Received, Refusal, ReplicaId, ReplicaStatus, RequestBatch, ServerEvent, ServerFault, Timestamp,
};
use flushline_relay::{RelayConfig, ServerRelay};
use serde::{Deserialize, Serialize};

use self::admission::AdmissionQueue;
use self::delivery::DeliveryMonitor;
use self::held_requests::HeldRequests;
pub use self::iteration_budget::MAX_EXTENDED_ITERATION_COST;
use self::iteration_budget::{IterationBudget, estimate_cost};
use self::load_sampler::LoadSamplers;
use self::read_tasks::ReadQueue;
pub use self::read_tasks::{ReadTask, TaskSink};
use self::recorder::Recorder;
use crate::credit_grant::{TARGET_DELAY, compute_max_change_percent};
use crate::io::ShardMessage;
use crate::leader::SnapshotResults;
use crate::lookup_plan::MAX_BATCH_REQUESTS;
use crate::{Attempt, Input, Output, Replica, ReplicaConfig};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ServerInput {
    Requests {
        connection: ConnectionId,
        requests: RequestBatch,
        delay: InputDelay,
    },
    /// A request in this form joins the same batches.
    Client {
        connection: ConnectionId,
        message: ClientMessage,
        delay: InputDelay,
    },
    Peer {
        from: ReplicaId,
        message: PeerMessage,
        delay: InputDelay,
    },
    /// A disk completion, an admin request or the end of a connection.
    Local(Input),
    /// The driver has no more input at hand. Runs the timers and submits the batch.
    Advance,
    /// The step of the last [`Output::Merge`] has run.
    MergeCompleted,
    /// Asks for a [`ReadTask`] for every `batch_size` consecutive requests, or for none.
    OffloadReads {
        batch_size: Option<NonZeroU8>,
    },
    /// Whether the driver delays client input to form batches, so that CPU time counts more than latency.
    SetBatching(bool),
    CpuPressure(flushline_protocol::CpuPressure),
    /// See [`ServerRelay::set_direct_link_limit`].
    SetDirectLinkLimit(u16),
}

impl From<Input> for ServerInput {
    fn from(input: Input) -> Self {
        match input {
            Input::Client { connection, message } => {
                Self::Client { connection, message, delay: InputDelay::default() }
            }
            Input::Peer { from, message } => {
                Self::Peer { from, message, delay: InputDelay::default() }
            }
            input => Self::Local(input),
        }
    }
}

fn compute_arrival_time(now: Timestamp, delay: InputDelay) -> Timestamp {
    Timestamp(now.0.saturating_sub(delay.duration.as_nanos() as u64))
}

/// The driver drains [`poll_output`](Self::poll_output) after any number of inputs, and passes
/// [`ServerInput::Advance`] before each wait and at [`next_deadline`](Self::next_deadline).
pub struct ServerCore {
    replica: Replica,
    relay: ServerRelay,
    delivery: DeliveryMonitor,
    admission: AdmissionQueue,
    /// The cost of all admitted requests and their replies.
    load_cost: u64,
    load_samplers: LoadSamplers,
    iteration_budget: IterationBudget,
    held_requests: HeldRequests,
    recorder: Recorder,
    /// These requests precede `batch`.
    reads: ReadQueue,
    /// Admitted requests, which execute together before any other input; at most `MAX_BATCH_REQUESTS`.
    batch: Vec<Attempt>,
    batch_mutation_count: u32,
    /// Consecutive messages of other shards; at most `MAX_BATCH_REQUESTS`. They follow `batch`, and execute with it.
    shard_messages: Vec<ShardMessage>,
    /// See [`ServerInput::SetBatching`].
    is_batching: bool,
}

impl ServerCore {
    pub fn new(
        config: ReplicaConfig,
        map: Arc<ClusterMap>,
        relay_config: RelayConfig,
        now: Timestamp,
    ) -> Self {
        let own_id = ReplicaId { shard: config.shard, index: config.node.index };
        let mut replica = Replica::new(config, now);
        replica.set_cluster_map(Arc::clone(&map));
        Self {
            relay: ServerRelay::new(own_id, map, relay_config, config.node.seed, now),
            delivery: DeliveryMonitor::default(),
            recorder: Recorder::new(&config),
            replica,
            admission: AdmissionQueue::default(),
            load_cost: 0,
            load_samplers: LoadSamplers::default(),
            iteration_budget: IterationBudget::default(),
            held_requests: HeldRequests::default(),
            reads: ReadQueue::default(),
            batch: Vec::new(),
            batch_mutation_count: 0,
            shard_messages: Vec::new(),
            is_batching: false,
        }
    }

    #[inline(never)]
    pub fn handle_input(&mut self, now: Timestamp, input: ServerInput) {
        self.iteration_budget.handle_input(now);
        match input {
            ServerInput::Requests { connection, requests, delay } => {
                self.receive_requests(now, connection, requests, delay)
            }
            ServerInput::Client { connection, message, delay } => {
                self.receive_client_message(now, connection, message, delay)
            }
            ServerInput::Peer { from, message, delay } => {
                self.receive_peer_message(now, from, message, delay)
            }
            ServerInput::Local(Input::Admin { connection, request }) => {
                match self.answer_admin_request(now, connection, &request) {
                    Some(reply) => self.recorder.push_output(Output::Admin { connection, reply }),
                    None => self.deliver_input(now, Input::Admin { connection, request }),
                }
            }
            ServerInput::Local(input) => {
                match input {
                    Input::ConnectionClosed(id) => self.relay.handle_connection_closed(id),
                    Input::PeerReset(peer) => self.relay.handle_peer_reset(now, peer),
                    _ => {}
                }
                self.deliver_input(now, input);
            }
            ServerInput::MergeCompleted => {
                self.execute_batch(now);
                self.replica.context.node.store_mut().handle_merge_completion()
            }
            ServerInput::OffloadReads { batch_size } => {
                self.execute_batch(now);
                self.reads.set_batch_size(batch_size);
            }
            ServerInput::SetDirectLinkLimit(limit) => self.relay.set_direct_link_limit(limit),
            ServerInput::SetBatching(is_batching) => {
                self.is_batching = is_batching;
                self.replica.context.node.set_batching(is_batching)
            }
            ServerInput::CpuPressure(pressure) => {
                self.replica.context.node.report_cpu_pressure(pressure)
            }
            ServerInput::Advance => {
                self.relay.advance(now);
                self.run_relay_actions(now, InputDelay::default());
                self.run_turns(now);
                self.iteration_budget.end_iteration();
                self.submit_batch(now);
                self.admission.oldest_wake_time = self.replica.update_wake_times(now);
                for to in
                    self.held_requests.scan_requests(now, || self.replica.iter_held_requests())
                {
                    self.replica.context.gate.send_refusal(to, Refusal::Parked);
                }
                self.route_outputs(now);
            }
        }
    }

    /// Without a sink, the core runs each task itself. Its outputs are the same.
    pub fn set_task_sink(&mut self, sink: TaskSink) {
        self.reads.sink = Some(sink);
    }

    /// The history event of a message precedes the message.
    #[inline(never)]
    pub fn poll_output(&mut self) -> Option<Output> {
        self.recorder.pop_output()
    }

    /// On the driver's clock. It may already have passed.
    pub fn next_deadline(&self) -> Timestamp {
        if self.admission.has_ready_request() {
            return self.replica.clock.driver_time();
        }
        let deadline = self.replica.next_deadline().min(self.relay.next_deadline());
        let other_times = [self.held_requests.next_scan_time, self.admission.get_resume_time()];
        other_times.into_iter().flatten().fold(deadline, Ord::min)
    }

    pub fn get_status(&self, with_details: bool) -> ReplicaStatus {
        ReplicaStatus {
            bad_links: self.relay.list_bad_links(),
            load_cost: self.load_cost,
            ..self.replica.get_status(with_details)
        }
    }

    pub fn is_frozen(&self) -> bool {
        self.replica.context.gate.outbox.is_frozen()
    }

    fn has_iteration_budget(&self) -> bool {
        self.iteration_budget.can_admit_request(self.is_batching || self.reads.batch_size.is_some())
    }

    /// Accounts for the request that has just been added to `batch`, and executes that if it is full.
    #[inline]
    fn admit_last_request(&mut self, now: Timestamp) {
        let attempt @ Attempt { request, .. } =
            self.batch.last().expect("the caller has added a request");
        let is_mutation = request.call.operation.is_mutation();
        self.recorder.counters.mutation_request_count += u64::from(is_mutation);
        self.recorder.counters.read_request_count += u64::from(!is_mutation);
        self.load_samplers.record_request(attempt);
        self.iteration_budget.add_cost(estimate_cost(&request.call.operation));
        self.batch_mutation_count += u32::from(is_mutation);
        // A retransmission that has waited here may have been sent before the reply.
        let is_congested = u128::from(attempt.grant.queue_delay_ms) > TARGET_DELAY.as_millis();
        let is_unreachable = !is_congested && self.delivery.handle_request(now, request);
        if self.held_requests.handle_request(now, request.id) {
            self.replica.refuse_request(attempt.requester(), Refusal::Parked);
        }
        self.recorder.record_input(|| Received::from_request(request));
        if is_unreachable {
            self.report_unreachable(now);
        } else if self
            .reads
            .batch_size
            .is_some_and(|size| self.batch.len() == usize::from(size.get()))
        {
            self.offload_batch(now);
        } else if self.batch.len() == MAX_BATCH_REQUESTS {
            self.execute_batch(now);
        }
        if self.batch_mutation_count >= self.replica.context.config.node.store.batch_mutations.get()
        {
            self.submit_batch(now);
        }
    }

    /// Returns `None` for a request that the replica answers or refuses.
    fn answer_admin_request(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        request: &AdminRequest,
    ) -> Option<AdminReply> {
        self.recorder.record_input(|| Received::from_admin_request(request));
        match request {
            AdminRequest::MergeClusterMap(other) => {
                let mut map = Arc::clone(&self.replica.context.cluster_map);
                if Arc::make_mut(&mut map).merge(other) {
                    self.relay.set_cluster_map(Arc::clone(&map));
                    self.replica.context.config.relay_delay = self.relay.get_relay_delay();
                    self.replica.set_cluster_map(map);
                }
                Some(AdminReply::Done)
            }
            AdminRequest::GetClusterMap => Some(AdminReply::ClusterMap(
                ClusterMap::clone(&self.replica.context.cluster_map).into(),
            )),
            AdminRequest::SampleLoad => {
                Some(AdminReply::Load(self.load_samplers.restart_sampler(now, connection).into()))
            }
            AdminRequest::SetJobLimits(limits) => {
                self.admission.set_rate_limits(limits);
                Some(AdminReply::Done)
            }
            AdminRequest::GetCounters => {
                Some(AdminReply::Counters(Box::new(self.recorder.counters.clone())))
            }
            AdminRequest::InjectFault(ServerFault::JumpClock(forward))
                if self.replica.context.config.is_test =>
            {
                self.replica.clock.jump_forward(*forward);
                self.recorder.push_output(Output::Event(ServerEvent::ClockJumped));
                Some(AdminReply::Done)
            }
            AdminRequest::InjectFault(ServerFault::Freeze) if Mutant::IgnoredFreeze.is_active() => {
                Some(AdminReply::Done)
            }
            _ => None,
        }
    }

    fn deliver_input(&mut self, now: Timestamp, input: Input) {
        if let Input::ConnectionClosed(connection) = input {
            self.admission.handle_connection_closed(connection);
            self.load_samplers.handle_connection_closed(connection);
        }
        self.execute_batch(now);
        self.replica.handle_input(now, input);
    }

    /// Leaves the lookups of the full `batch` to other threads if possible, and otherwise executes it.
    fn offload_batch(&mut self, now: Timestamp) {
        if !self.reads.offer_batch(&mut self.replica, &mut self.batch) {
            return self.execute_batch(now);
        }
        self.update_grant();
        self.reads.execute_excess_batches(&mut self.replica, now);
    }

    /// Executes all admitted requests and messages. That ends their snapshot, so it precedes every other change.
    fn execute_batch(&mut self, now: Timestamp) {
        self.update_grant();
        if self.reads.has_snapshot() {
            self.reads.offer_batch(&mut self.replica, &mut self.batch);
        }
        self.reads.execute_all_batches(&mut self.replica, now);
        if !self.batch.is_empty() {
            self.replica.handle_requests(now, &mut self.batch, &mut SnapshotResults::default());
            self.batch.clear();
        }
        if !self.shard_messages.is_empty() {
            self.replica.handle_shard_messages(now, &mut self.shard_messages);
        }
    }

    fn queue_shard_message(&mut self, now: Timestamp, message: ShardMessage) {
        self.shard_messages.push(message);
        if self.shard_messages.len() == MAX_BATCH_REQUESTS {
            self.execute_batch(now);
        }
    }

    /// Call it before admitting a request, which must not overtake them.
    #[inline]
    fn execute_shard_messages(&mut self, now: Timestamp) {
        if !self.shard_messages.is_empty() {
            self.execute_batch(now);
        }
    }

    fn report_unreachable(&mut self, now: Timestamp) {
        self.execute_batch(now);
        self.replica.report_unreachable(now);
    }

    fn update_grant(&mut self) {
        self.replica.context.gate.grants.max_change_percent =
            compute_max_change_percent(self.replica.count_waiters());
    }

    fn route_outputs(&mut self, now: Timestamp) {
        while let Some(output) = self.replica.poll_output() {
            self.route_output(now, output);
        }
    }

    fn submit_batch(&mut self, now: Timestamp) {
        self.execute_batch(now);
        self.replica.context.node.store_mut().require_merge_thread();
        self.replica.advance(now);
        self.batch_mutation_count = 0;
        self.route_outputs(now);
        // A frozen replica would not use the result, and so would offer the step again.
        if !self.is_frozen()
            && let Some(step) = self.replica.context.node.store_mut().take_merge_step()
        {
            self.recorder.push_output(Output::Merge(step));
        }
    }
}
