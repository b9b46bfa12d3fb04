//! Measures how long this server takes to answer each request.

use std::time::Duration;

use flushline_protocol::{Outcome, RequestId, ServerCounters, ServerMessage, Timestamp};
use rustc_hash::FxHashMap;

/// A request whose connection closes is never answered, so a full table starts over.
const MAX_TRACKED_REQUESTS: usize = 1 << 16;

#[derive(Default)]
pub struct LatencyTracker {
    /// The arrival of each request's first copy, and whether it is a mutation.
    arrivals: FxHashMap<RequestId, (Timestamp, bool)>,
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
        if self.arrivals.len() == MAX_TRACKED_REQUESTS {
            self.arrivals = FxHashMap::default();
        }
        let arrival = Timestamp(now.0.saturating_sub(delay.as_nanos() as u64));
        self.arrivals.entry(id).or_insert((arrival, is_mutation));
    }

    pub fn handle_answer(
        &mut self,
        now: Timestamp,
        message: &ServerMessage,
        counters: &mut ServerCounters,
    ) {
        match message {
            ServerMessage::Refusal { id, .. } => _ = self.arrivals.remove(id),
            ServerMessage::Reply(reply) if !matches!(reply.outcome, Outcome::Provisional(_)) => {
                match self.arrivals.remove(&reply.id) {
                    Some((arrival, true)) => {
                        counters.mutation_latency.record_latency(now - arrival)
                    }
                    Some((arrival, false)) => counters.read_latency.record_latency(now - arrival),
                    None => {}
                }
            }
            _ => {}
        }
    }
}
