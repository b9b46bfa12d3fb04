//! The event loops of simulated client processes.

use std::time::Duration;

use flushline_client_core::{Config, Output};
use flushline_history::{Event as HistoryEvent, Source};
use flushline_protocol::{ConnectionId, ServerMessage, Timestamp};
use flushline_workload::RecordedCore;

use super::cpu::{Iteration, OPERATION_COST, PACKET_COST};
use super::machine::MAX_OVERDUE_ITERATIONS;
use super::network::Packet;
use super::{Cluster, ClusterEvent, Event, MIN_STEP};
use crate::failures::{HANG_PREFIX, OutputCounter};
use crate::queue::Timer;
use crate::watchdog::call_state_machine;

const PARTS_PER_MILLION: u128 = 1_000_000;

/// The monotonic clock of a client process, which may be slower than the time of the simulation.
#[derive(Clone, Copy, Default)]
pub(crate) struct ClientClock {
    lost_parts_per_million: u128,
}

impl ClientClock {
    /// `percent` must be below 100.
    pub fn from_slowdown(percent: f64) -> Self {
        Self { lost_parts_per_million: (percent / 100.0 * PARTS_PER_MILLION as f64) as u128 }
    }

    pub fn to_local_time(self, time: Timestamp) -> Timestamp {
        let rate = PARTS_PER_MILLION - self.lost_parts_per_million;
        Timestamp((u128::from(time.0) * rate / PARTS_PER_MILLION) as u64)
    }

    /// Returns the first time of the simulation at which the clock shows `local_time`.
    pub fn to_simulated_time(self, local_time: Timestamp) -> Timestamp {
        let rate = PARTS_PER_MILLION - self.lost_parts_per_million;
        let time = (u128::from(local_time.0) * PARTS_PER_MILLION).div_ceil(rate);
        Timestamp(time.try_into().unwrap_or(u64::MAX))
    }
}

pub struct ClientProcess<T> {
    core: RecordedCore<T>,
    timer: Timer,
    iteration: Iteration,
    /// The messages that have arrived during `iteration`.
    inbox: Vec<(ConnectionId, ServerMessage)>,
    overdue_iteration_count: u32,
    clock: ClientClock,
    /// Its messages and its timer then wait.
    is_paused: bool,
}

impl<T> Cluster<T> {
    /// Adds a client process that records its operations, and returns its index.
    pub fn add_client_core(&mut self, config: Config) -> usize {
        let relay = self.network.relay_config;
        let relay_delay = relay.get_relay_delay(config.shard_count);
        self.clients.push(ClientProcess {
            core: RecordedCore::new(Config { relay, relay_delay, ..config }),
            timer: Timer::default(),
            iteration: Iteration::default(),
            inbox: Vec::new(),
            overdue_iteration_count: 0,
            clock: ClientClock::default(),
            is_paused: false,
        });
        self.clients.len() - 1
    }

    /// Lets `function` open sessions and submit operations, then sends what the core emitted.
    pub fn call_client_core<R>(
        &mut self,
        core_index: usize,
        function: impl FnOnce(Timestamp, &mut RecordedCore<T>) -> R,
    ) -> R {
        let (now, mut cost) = (self.now(), Duration::ZERO);
        let ClientProcess { core, clock, .. } = &mut self.clients[core_index];
        let result = call_state_machine(|| function(clock.to_local_time(now), core));
        let (mut counter, mut messages) = (OutputCounter::default(), Vec::new());
        while let Some(output) = counter.poll_output(|| self.clients[core_index].core.poll_output())
        {
            match output {
                Output::Send { route, message } => messages.push((route, *message)),
                Output::Record(event) => {
                    let source = Source::Clients(core_index as u32);
                    self.recorder.record_event(now, source, HistoryEvent::Client(event));
                }
                output => {
                    cost += OPERATION_COST;
                    self.events.push_back(ClusterEvent::Client { core_index, output });
                }
            }
        }
        messages.extend(call_state_machine(|| self.clients[core_index].core.take_messages()));
        for (route, message) in messages {
            if self.has_machine(route.replica) {
                cost += PACKET_COST;
                let process_number = self.get_machine(route.replica).process_number;
                let connection = self.network.connect_route(core_index, route, process_number);
                self.send_packet(Packet::ToServer { connection, message });
            }
        }
        let ClientProcess { core, timer, iteration, clock, .. } = &mut self.clients[core_index];
        self.cpu.charge_time(now, iteration, cost);
        if let Some(deadline) = core.next_deadline() {
            let time = clock.to_simulated_time(deadline).max(now + MIN_STEP);
            timer.arm(&mut self.queue, time, Event::ClientTimer(core_index));
        }
        result
    }

    /// Call it before the first [`Self::call_client_core`].
    pub(crate) fn set_client_clock(&mut self, core_index: usize, clock: ClientClock) {
        self.clients[core_index].clock = clock;
    }

    pub(crate) fn get_client_clock(&self, core_index: usize) -> ClientClock {
        self.clients[core_index].clock
    }

    pub(crate) fn is_client_paused(&self, core_index: usize) -> bool {
        self.clients[core_index].is_paused
    }

    /// A process that continues reads its messages only after its overdue calls, which is the harder order.
    pub(crate) fn set_client_paused(&mut self, core_index: usize, is_paused: bool) {
        let time = self.now() + MIN_STEP;
        let process = &mut self.clients[core_index];
        if std::mem::replace(&mut process.is_paused, is_paused) && !is_paused {
            process.timer.arm(&mut self.queue, time, Event::ClientTimer(core_index));
        }
    }

    /// Closes every connection of a client core. It reconnects when it next sends.
    pub fn close_client_connections(&mut self, core_index: usize) {
        for id in
            self.network.list_open_connections(|connection| connection.core_index == core_index)
        {
            self.send_packet(Packet::ClientClose(id));
            self.disconnect_client(id);
        }
    }

    /// Counts the unresolved operations of all client cores.
    pub fn count_pending_operations(&self) -> usize {
        self.clients.iter().map(|client| client.core.pending_count()).sum()
    }

    /// Returns when the client process next has CPU time.
    pub(crate) fn get_client_ready_time(&self, core_index: usize) -> Timestamp {
        self.clients[core_index].iteration.get_ready_time(self.now())
    }

    pub(super) fn deliver_to_client(&mut self, id: ConnectionId, message: ServerMessage) {
        let core_index = self.network.get_connection(id).core_index;
        self.clients[core_index].inbox.push((id, message));
        if !self.postpone_if_busy(core_index) {
            self.drain_client_inbox(core_index);
        }
    }

    pub(super) fn handle_client_timer(&mut self, core_index: usize) {
        let now = self.now();
        if self.clients[core_index].timer.take_expiry(now) && !self.postpone_if_busy(core_index) {
            self.drain_client_inbox(core_index);
            self.call_client_core(core_index, |now, core| core.advance(now));
            let ClientProcess { core, overdue_iteration_count: count, clock, .. } =
                &mut self.clients[core_index];
            let now = clock.to_local_time(now);
            *count =
                if core.next_deadline().is_some_and(|time| time <= now) { *count + 1 } else { 0 };
            assert!(*count < MAX_OVERDUE_ITERATIONS, "{HANG_PREFIX}a client is in a busy loop");
        }
    }

    pub(super) fn disconnect_client(&mut self, id: ConnectionId) {
        let connection = self.network.get_connection(id);
        if connection.is_open {
            self.drain_client_inbox(connection.core_index);
            self.network.close_client_end(id);
            self.call_client_core(connection.core_index, |now, core| {
                core.handle_disconnect(now, connection.route);
            });
        }
    }

    /// Returns whether the process is in an iteration, and then arms its timer for the end of that.
    fn postpone_if_busy(&mut self, core_index: usize) -> bool {
        if self.is_client_paused(core_index) {
            return true;
        }
        let ready_time = self.get_client_ready_time(core_index);
        let is_busy = ready_time > self.now();
        if is_busy {
            let timer = &mut self.clients[core_index].timer;
            timer.arm(&mut self.queue, ready_time, Event::ClientTimer(core_index));
        }
        is_busy
    }

    fn drain_client_inbox(&mut self, core_index: usize) {
        for (id, message) in std::mem::take(&mut self.clients[core_index].inbox) {
            let connection = self.network.get_connection(id);
            if connection.is_open {
                let iteration = &mut self.clients[core_index].iteration;
                self.cpu.charge_time(self.queue.now(), iteration, PACKET_COST);
                self.call_client_core(core_index, |now, core| {
                    core.handle_message(now, connection.route, message);
                });
            }
        }
    }
}
