//! The event loop of one simulated server: a drive and, while it runs, a process.

use std::num::NonZeroU8;
use std::sync::Arc;
use std::time::Duration;

use flushline_campaign::Observation;
use flushline_drive::Drive;
use flushline_faults::{ExitCause, ProcessExit};
use flushline_history::{Event as HistoryEvent, Source};
use flushline_protocol::{
    ClientMessage, ClusterMap, ConnectionId, InputDelay, ReplicaId, RequestBatch, ServerMessage,
    Timestamp, codec,
};
use flushline_relay::RelayConfig;
use flushline_replica::{Input, Output, ReplicaConfig, ServerCore, ServerInput};
use flushline_store::StartRecord;

use super::consensus_audit::ConsensusAudit;
use super::cpu::{Iteration, estimate_input_cost, estimate_output_cost, estimate_reply_cost};
use super::network::Packet;
use super::{Cluster, ClusterEvent, Event, MIN_STEP, find_machine_mut};
use crate::failures::OutputCounter;
use crate::panics::catch_panic;
use crate::queue::Timer;
use crate::watchdog::call_state_machine;

/// After this share of its iterations a process is busy, so that inputs accumulate into a batch.
const BUSY_PROBABILITY: f64 = 0.1;
const MAX_BUSY_TIME: Duration = Duration::from_millis(1);
/// A merge step takes up to this long, unless its thread is starved.
const MAX_MERGE_TIME: Duration = Duration::from_micros(300);
const STARVED_MERGE_PROBABILITY: f64 = 0.005;
const MAX_STARVED_MERGE_TIME: Duration = Duration::from_millis(30);
/// After this share of its iterations, a process chooses again whether to use reader threads and batches.
const MODE_CHANGE_PROBABILITY: f64 = 0.01;
/// Zero stands for no reader threads. Most simulated loads fill only the smallest batches.
const READ_BATCH_SIZES: [u8; 6] = [0, 0, 1, 1, 2, 8];
/// More consecutive iterations whose deadline had already passed are a busy loop.
pub const MAX_OVERDUE_ITERATIONS: u32 = 1_000_000;
/// What a real server reads in one iteration.
const MAX_CLIENT_INPUTS: usize = 1024;

pub struct Machine {
    pub drive: Drive,
    pub config: ReplicaConfig,
    pub process: Option<Box<Process>>,
    /// The number of the latest process, from 1.
    pub process_number: u64,
    pub timer: Timer,
}

impl Machine {
    pub fn is_running(&self, process_number: Option<u64>) -> bool {
        self.process.is_some() && process_number == Some(self.process_number)
    }
}

pub struct Process {
    pub core: ServerCore,
    pub consensus_audit: ConsensusAudit,
    /// Inputs that wait for the next iteration, with their arrival times.
    pub inbox: Vec<(Timestamp, ServerInput)>,
    pub is_paused: bool,
    pub busy_until: Timestamp,
    /// When the merge step in flight completes.
    merge_deadline: Option<Timestamp>,
    pub overdue_iteration_count: u32,
}

impl Process {
    pub fn new(
        config: ReplicaConfig,
        map: Arc<ClusterMap>,
        relay: RelayConfig,
        now: Timestamp,
    ) -> Self {
        let config =
            ReplicaConfig { relay_delay: relay.get_relay_delay(config.shard_count), ..config };
        Self {
            core: ServerCore::new(config, map, relay, now),
            consensus_audit: ConsensusAudit::default(),
            inbox: Vec::new(),
            is_paused: false,
            busy_until: now,
            merge_deadline: None,
            overdue_iteration_count: 0,
        }
    }

    fn next_deadline(&self) -> Option<Timestamp> {
        if self.is_paused || !self.inbox.is_empty() {
            return (!self.is_paused).then_some(self.busy_until);
        }
        let deadline = self.merge_deadline.into_iter().fold(self.core.next_deadline(), Ord::min);
        Some(deadline.max(self.busy_until))
    }

    /// Returns the CPU time of reading the inputs, of which `max_client_inputs` may be from clients.
    fn run_iteration(&mut self, now: Timestamp, max_client_inputs: usize) -> Duration {
        let (mut cost, mut client_input_count) = (Duration::ZERO, 0);
        let is_within_budget = |(_, input): &mut (Timestamp, ServerInput)| {
            let is_from_client = matches!(
                input,
                ServerInput::Client { .. } | ServerInput::Local(Input::ConnectionClosed(_))
            );
            client_input_count += usize::from(is_from_client);
            !is_from_client || client_input_count <= max_client_inputs
        };
        let mut inputs = Vec::new();
        for (arrival, input) in self.inbox.extract_if(.., is_within_budget) {
            append_input(&mut inputs, input, (now - arrival).into());
        }
        for input in inputs {
            cost += estimate_input_cost(&input);
            self.consensus_audit.record_input(now, &input, &self.core);
            self.core.handle_input(now, input);
        }
        if self.merge_deadline.take_if(|deadline| *deadline <= now).is_some() {
            self.core.handle_input(now, ServerInput::MergeCompleted);
        }
        self.core.handle_input(now, ServerInput::Advance);
        let is_overdue = self.core.next_deadline() <= now;
        self.overdue_iteration_count =
            if is_overdue { self.overdue_iteration_count + 1 } else { 0 };
        assert!(
            self.overdue_iteration_count < MAX_OVERDUE_ITERATIONS,
            "the replica is in a busy loop"
        );
        cost
    }
}

/// Like a real server's read, it puts the consecutive requests of a connection into one undecoded batch.
fn append_input(inputs: &mut Vec<ServerInput>, input: ServerInput, delay: InputDelay) {
    let ServerInput::Client { connection, message, .. } = input else { return inputs.push(input) };
    if !matches!(message, ClientMessage::Request(_)) {
        return inputs.push(ServerInput::Client { connection, message, delay });
    }
    let payload = codec::encode(&message);
    match inputs.last_mut() {
        Some(ServerInput::Requests { connection: last_connection, requests, .. })
            if *last_connection == connection && !requests.is_full() =>
        {
            requests.push_payload(&payload)
        }
        _ => {
            let mut requests = RequestBatch::default();
            requests.push_payload(&payload);
            inputs.push(ServerInput::Requests { connection, requests, delay });
        }
    }
}

impl<T> Cluster<T> {
    /// Queues `input` for the running process of `replica`.
    pub(super) fn deliver_input(&mut self, replica: ReplicaId, input: impl Into<ServerInput>) {
        let entry = (self.now(), input.into());
        self.get_process_mut(replica).expect("the process runs").inbox.push(entry);
        self.run_machine(replica);
    }

    /// Completes the disk commands that are due, runs the process if it can, and rearms the timer.
    pub(super) fn run_machine(&mut self, replica: ReplicaId) {
        let now = self.now();
        self.get_machine_mut(replica).drive.advance(now);
        self.record_disk_events(replica);
        let max_client_inputs = if self.cpu.is_modelled() { MAX_CLIENT_INPUTS } else { usize::MAX };
        let Machine { drive, process: Some(process), .. } = self.get_machine_mut(replica) else {
            return;
        };
        let completions = std::iter::from_fn(|| drive.poll_completion());
        process.inbox.extend(completions.map(|completion| (now, Input::Disk(completion).into())));
        if process.next_deadline().is_some_and(|deadline| deadline <= now) {
            let iterate = || process.run_iteration(now, max_client_inputs);
            let result = catch_panic(|| call_state_machine(iterate))
                .map_err(|message| ProcessExit { cause: ExitCause::Panic, message });
            if let Err(exit) = result.and_then(|cost| self.drain_outputs(replica, cost)) {
                self.kill_process(replica);
                let observation = Observation::Exited { replica, exit };
                return self.events.push_back(ClusterEvent::Observation(observation));
            }
            self.fire_triggers(replica);
        }
        let machine = find_machine_mut(&mut self.machines, replica);
        let process_deadline = machine.process.as_ref().and_then(|process| process.next_deadline());
        if let Some(deadline) =
            process_deadline.into_iter().chain(machine.drive.next_deadline()).min()
        {
            machine.timer.arm(
                &mut self.queue,
                deadline.max(now + MIN_STEP),
                Event::MachineTimer(replica),
            );
        }
    }

    /// Ends an iteration whose inputs took `cost`. The error is the reason for which the process exits.
    fn drain_outputs(&mut self, replica: ReplicaId, mut cost: Duration) -> Result<(), ProcessExit> {
        let now = self.now();
        let is_busy = self.random.sample_bool(BUSY_PROBABILITY);
        let busy_fraction = if is_busy { self.random.sample_fraction() } else { 0.0 };
        if self.random.sample_bool(MODE_CHANGE_PROBABILITY) {
            let batch_size =
                NonZeroU8::new(READ_BATCH_SIZES[self.random.sample_index(READ_BATCH_SIZES.len())]);
            let is_batching = self.random.sample_bool(0.5);
            let process = self.get_process_mut(replica).expect("the process runs");
            process.core.handle_input(now, ServerInput::OffloadReads { batch_size });
            process.core.handle_input(now, ServerInput::SetBatching(is_batching));
        }
        let mut counter = OutputCounter::default();
        loop {
            let process = self.get_process_mut(replica).expect("the process runs");
            let output = counter.poll_output(|| process.core.poll_output());
            cost += output.as_ref().map_or(Duration::ZERO, estimate_output_cost);
            if let Some(output) = &output
                && let Some((rule, error)) =
                    process.consensus_audit.find_error(now, output, &process.core)
            {
                self.recorder.report_violation(rule, now, format!("{replica} {error}"));
            }
            match output {
                None => {
                    let mut iteration = Iteration::default();
                    self.cpu.charge_time(now, &mut iteration, cost);
                    self.get_process_mut(replica).expect("the process runs").busy_until =
                        iteration.end.max(now + MAX_BUSY_TIME.mul_f64(busy_fraction));
                    return Ok(());
                }
                Some(Output::Replies(replies)) => {
                    for message in replies.decode_messages() {
                        cost += estimate_reply_cost(&message);
                        self.send_to_client(replies.connection(), message);
                    }
                }
                Some(Output::Client { connection, message }) => {
                    self.send_to_client(connection, message)
                }
                Some(Output::InvalidRequest { reason, .. }) => {
                    panic!("a client core has sent an invalid request: {reason}")
                }
                Some(Output::Peer { to, .. }) if !self.has_machine(to) => {}
                Some(Output::Peer { to, message }) => {
                    self.send_packet(Packet::Peer { from: replica, to, message });
                }
                Some(Output::Admin { connection, reply }) if self.is_agent_call(connection) => {
                    self.answer_agent_call(connection, reply)
                }
                Some(Output::Admin { connection, reply }) => {
                    self.route_admin_reply(replica, connection, reply)
                }
                Some(Output::Disk(request)) => {
                    self.recorder.trace_value(now, &(replica, &request));
                    self.get_machine_mut(replica).drive.submit(now, request);
                    self.record_disk_events(replica);
                }
                Some(Output::RecordStart(id)) => {
                    self.get_machine_mut(replica).config.node.start_record = StartRecord::Valid(id)
                }
                Some(Output::Merge(_)) => self.schedule_merge_completion(replica),
                Some(Output::Event(event)) => {
                    self.abort_counter.check_event(replica.shard, &event);
                    self.recorder.record_event(
                        now,
                        Source::Server(replica),
                        HistoryEvent::Server(event),
                    );
                }
                Some(Output::Fatal(error)) => {
                    return Err(ProcessExit {
                        cause: ExitCause::Error,
                        message: error.to_string(),
                    });
                }
            }
        }
    }

    fn send_to_client(&mut self, connection: ConnectionId, message: ServerMessage) {
        self.server_messages.iter_mut().for_each(|sent| sent.push(message.clone()));
        self.send_packet(Packet::ToClient { connection, message });
    }

    /// The core runs the step by itself once it learns of the completion.
    fn schedule_merge_completion(&mut self, replica: ReplicaId) {
        let is_starved = self.random.sample_bool(STARVED_MERGE_PROBABILITY);
        let max_time = if is_starved { MAX_STARVED_MERGE_TIME } else { MAX_MERGE_TIME };
        let deadline = self.now() + max_time.mul_f64(self.random.sample_fraction());
        self.get_process_mut(replica).expect("the process runs").merge_deadline = Some(deadline);
    }

    pub(super) fn record_disk_events(&mut self, replica: ReplicaId) {
        while let Some(event) = self.get_machine_mut(replica).drive.poll_event() {
            self.recorder.record_event(
                self.now(),
                Source::Disk(replica),
                HistoryEvent::Disk(event),
            );
        }
    }
}
