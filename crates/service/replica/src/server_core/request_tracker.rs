//! Measures how long this server takes to answer each admitted request, and finds those that wait so
//! long that their clients would take them for lost.

use std::collections::VecDeque;
use std::time::Duration;

use flushline_protocol::{
    ConnectionId, Outcome, Refusal, RequestId, ServerCounters, ServerMessage, Timestamp,
};
use rustc_hash::FxHashMap;

use crate::WAITER_TIMEOUT;
use crate::gate::Requester;

/// A request is acknowledged at the second scan after its admission, before its first retransmission.
const SCAN_INTERVAL: Duration = Duration::from_millis(160);

/// That of a request's first copy.
#[derive(Clone, Copy)]
struct Arrival {
    time: Timestamp,
    is_mutation: bool,
    connection: ConnectionId,
    /// `None` once the request is acknowledged.
    acknowledgement_time: Option<Timestamp>,
}

#[derive(Default)]
pub struct RequestTracker {
    /// The reads and the mutations since the last answer that was out of order. Unlike a hash map, a
    /// queue of thousands causes no CPU cache misses.
    queues: [VecDeque<(RequestId, Arrival)>; 2],
    older_arrivals: FxHashMap<RequestId, Arrival>,
    pub next_scan_time: Option<Timestamp>,
}

impl RequestTracker {
    /// Returns whether the request is a duplicate that needs another acknowledgement.
    pub fn handle_request(
        &mut self,
        now: Timestamp,
        time: Timestamp,
        Requester { connection, id }: Requester,
        is_mutation: bool,
    ) -> bool {
        self.next_scan_time.get_or_insert(now + SCAN_INTERVAL);
        if let Some(arrival) = self.older_arrivals.get_mut(&id) {
            arrival.connection = connection;
            return arrival.acknowledgement_time.is_none();
        }
        let acknowledgement_time = Some(now + SCAN_INTERVAL);
        let arrival = Arrival { time, is_mutation, connection, acknowledgement_time };
        self.queues[usize::from(is_mutation)].push_back((id, arrival));
        false
    }

    /// Passes each request whose acknowledgement is due to `acknowledge`.
    pub fn scan_requests(&mut self, now: Timestamp, mut acknowledge: impl FnMut(Requester)) {
        if self.next_scan_time.is_none_or(|time| now < time) {
            return;
        }
        let mut oldest = self.queues.iter().filter_map(VecDeque::front);
        if oldest.any(|(_, arrival)| arrival.acknowledgement_time <= Some(now)) {
            self.drain_queues();
        }
        // A request whose connection closes may never be answered.
        self.older_arrivals.retain(|&id, arrival| {
            if arrival.acknowledgement_time.take_if(|time| *time <= now).is_some() {
                acknowledge(Requester { connection: arrival.connection, id });
            }
            now - arrival.time < 2 * WAITER_TIMEOUT
        });
        let is_empty = self.older_arrivals.is_empty() && self.queues.iter().all(VecDeque::is_empty);
        self.next_scan_time = (!is_empty).then_some(now + SCAN_INTERVAL);
    }

    fn drain_queues(&mut self) {
        for (id, arrival) in self.queues.iter_mut().flat_map(|queue| queue.drain(..)) {
            self.older_arrivals.entry(id).or_insert(arrival);
        }
    }

    fn remove_arrival(&mut self, id: RequestId) -> Option<Arrival> {
        let oldest =
            self.queues.iter_mut().find_map(|queue| queue.pop_front_if(|entry| entry.0 == id));
        oldest.map(|(_, arrival)| arrival).or_else(|| self.older_arrivals.remove(&id)).or_else(
            || {
                self.drain_queues();
                self.older_arrivals.remove(&id)
            },
        )
    }

    pub fn handle_answer(
        &mut self,
        now: Timestamp,
        message: &ServerMessage,
        counters: &mut ServerCounters,
    ) {
        match message {
            ServerMessage::Refusal { reason: Refusal::Parked, .. } => {}
            ServerMessage::Refusal { id, .. } => _ = self.remove_arrival(*id),
            ServerMessage::Reply(reply) if !matches!(reply.outcome, Outcome::Provisional(_)) => {
                match self.remove_arrival(reply.id) {
                    Some(Arrival { time, is_mutation: true, .. }) => {
                        counters.mutation_latency.record_latency(now - time)
                    }
                    Some(Arrival { time, .. }) => counters.read_latency.record_latency(now - time),
                    None => {}
                }
            }
            _ => {}
        }
    }
}
