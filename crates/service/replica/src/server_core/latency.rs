//! Measures how long this server takes to answer each request.

use std::collections::VecDeque;
use std::time::Duration;

use flushline_protocol::{Outcome, RequestId, ServerCounters, ServerMessage, Timestamp};
use rustc_hash::FxHashMap;

/// A request whose connection closes is never answered, so a full table starts over.
const MAX_TRACKED_REQUESTS: usize = 1 << 16;

/// That of a request's first copy.
#[derive(Clone, Copy)]
struct Arrival {
    time: Timestamp,
    is_mutation: bool,
}

#[derive(Default)]
pub struct LatencyTracker {
    /// The reads and the mutations since the last answer that was out of order. Unlike a hash map, a
    /// queue of thousands causes no CPU cache misses.
    queues: [VecDeque<(RequestId, Arrival)>; 2],
    older_arrivals: FxHashMap<RequestId, Arrival>,
}

impl LatencyTracker {
    /// The request had waited in its socket for `delay`.
    pub fn handle_request(
        &mut self,
        now: Timestamp,
        delay: Duration,
        id: RequestId,
        is_mutation: bool,
    ) {
        let time = Timestamp(now.0.saturating_sub(delay.as_nanos() as u64));
        let queue = &mut self.queues[usize::from(is_mutation)];
        if !self.older_arrivals.contains_key(&id) {
            queue.push_back((id, Arrival { time, is_mutation }));
        }
        if queue.len() == MAX_TRACKED_REQUESTS {
            self.drain_queues();
        }
    }

    fn drain_queues(&mut self) {
        for (id, arrival) in self.queues.iter_mut().flat_map(|queue| queue.drain(..)) {
            if self.older_arrivals.len() == MAX_TRACKED_REQUESTS {
                self.older_arrivals = FxHashMap::default();
            }
            self.older_arrivals.entry(id).or_insert(arrival);
        }
    }

    fn remove_arrival(&mut self, id: RequestId) -> Option<Arrival> {
        let oldest = self.queues.iter_mut().find_map(|queue| queue.pop_front_if(|it| it.0 == id));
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
            ServerMessage::Refusal { id, .. } => _ = self.remove_arrival(*id),
            ServerMessage::Reply(reply) if !matches!(reply.outcome, Outcome::Provisional(_)) => {
                match self.remove_arrival(reply.id) {
                    Some(Arrival { time, is_mutation: true }) => {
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
