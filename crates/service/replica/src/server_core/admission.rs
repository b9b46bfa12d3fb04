//! The queue in which client requests wait for their execution, and the credits that keep it short.
//!
//! Only new requests wait here. Messages of peers and woken tasks run in each iteration, so whatever
//! holds a lock never waits for a credit, and only briefly behind new work.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_faults::{Limit, LimitName};
use flushline_protocol::{ClientId, ConnectionId, CreditGrant, Request, RequestId, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Attempt, MAX_WAITERS};

/// Credits grow below this queue delay, and shrink above it.
const TARGET_DELAY: Duration = Duration::from_millis(100);
const MIN_STANDING_DELAY: Duration = Duration::from_millis(5);
/// The age of a call at its arrival counts by this fraction. In full, the long queue of one client would
/// delay every other client by as much.
const AGE_DIVISOR: u64 = 8;
/// A client that still waits for a request has repeated it within this time.
const REQUEST_LIFETIME: Duration = Duration::from_secs(5);
pub const MAX_QUEUED_BYTES: Limit<usize> = Limit::new(LimitName::AdmissionBytes, 32 << 20);

/// The time from which a request counts as waiting, and a number that breaks ties.
type Rank = (Timestamp, u64);

struct Entry {
    attempt: Attempt,
    expiry: Timestamp,
    size_bytes: usize,
}

pub fn compute_queued_bytes(request_count: usize, encoded_bytes: usize) -> usize {
    request_count * size_of::<Entry>() + encoded_bytes
}

#[derive(Default)]
pub struct AdmissionQueue {
    entries: BTreeMap<Rank, Box<Entry>>,
    ranks: FxHashMap<RequestId, Rank>,
    /// The requests of a session stay in order, because a replay names its predecessor.
    last_session_ranks: FxHashMap<ClientId, Rank>,
    closed_connections: FxHashSet<ConnectionId>,
    arrival_count: u64,
    queued_bytes: usize,
    /// Since this time, every admitted request has waited for at least `MIN_STANDING_DELAY`.
    standing_since: Option<Timestamp>,
    /// Of the request that was admitted last.
    queue_delay: Duration,
    /// Of the tasks that are woken and have not yet run.
    pub oldest_wake_time: Option<Timestamp>,
}

impl AdmissionQueue {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Whether a request that counts as waiting since `time` may run before the woken tasks. Those have
    /// returned their credits, so without this limit new requests would take most of each iteration.
    pub fn is_due(&self, time: Timestamp) -> bool {
        self.oldest_wake_time.is_none_or(|wake_time| time <= wake_time + TARGET_DELAY)
    }

    pub fn is_congested(&self) -> bool {
        self.queue_delay > TARGET_DELAY
    }

    /// Returns whether the queue has not drained for `TARGET_DELAY`. The backlog of a pause drains sooner.
    pub fn record_delay(&mut self, now: Timestamp, arrival_time: Timestamp) -> bool {
        let queue_delay = now - arrival_time;
        self.queue_delay = queue_delay;
        self.standing_since =
            (queue_delay >= MIN_STANDING_DELAY).then(|| self.standing_since.unwrap_or(now));
        self.standing_since.is_some_and(|time| now - time > TARGET_DELAY)
    }

    /// Returns false if the queue is full. A duplicate replaces the queued copy at its rank.
    pub fn push_request(
        &mut self,
        now: Timestamp,
        mut attempt: Attempt,
        encoded_bytes: usize,
    ) -> bool {
        let Request { id, age_ms, .. } = attempt.request;
        let size_bytes = compute_queued_bytes(1, encoded_bytes);
        let queued = self.ranks.get(&id).map(|&rank| (rank, &self.entries[&rank]));
        let queued_bytes =
            self.queued_bytes + size_bytes - queued.map_or(0, |(_, entry)| entry.size_bytes);
        if queued_bytes > MAX_QUEUED_BYTES.get() {
            return false;
        }
        let rank = if let Some((rank, entry)) = queued {
            attempt.arrival_time = entry.attempt.arrival_time;
            rank
        } else {
            let counted_age_ns = age_ms.saturating_mul(1_000_000) / AGE_DIVISOR;
            let time = Timestamp(now.0.saturating_sub(counted_age_ns));
            self.arrival_count += 1;
            let rank = self.last_session_ranks.entry(id.client).or_default();
            *rank = (time.max(rank.0), self.arrival_count);
            self.ranks.insert(id, *rank);
            *rank
        };
        self.queued_bytes = queued_bytes;
        self.entries
            .insert(rank, Box::new(Entry { attempt, expiry: now + REQUEST_LIFETIME, size_bytes }));
        true
    }

    /// Returns the oldest request for which a client still waits, if it is due.
    pub fn pop_request(&mut self, now: Timestamp) -> Option<Attempt> {
        if !self.closed_connections.is_empty() {
            let closed_connections = std::mem::take(&mut self.closed_connections);
            let entries = self.entries.values_mut();
            entries
                .filter(|entry| closed_connections.contains(&entry.attempt.connection))
                .for_each(|entry| entry.expiry = now);
        }
        loop {
            self.entries.keys().next().filter(|rank| self.is_due(rank.0))?;
            let (rank, entry) = self.entries.pop_first()?;
            let id = entry.attempt.request.id;
            self.queued_bytes -= entry.size_bytes;
            self.ranks.remove(&id);
            if self.last_session_ranks[&id.client] == rank {
                self.last_session_ranks.remove(&id.client);
            }
            if now < entry.expiry {
                return Some(entry.attempt);
            }
        }
    }

    pub fn handle_connection_closed(&mut self, connection: ConnectionId) {
        if !self.is_empty() {
            self.closed_connections.insert(connection);
        }
    }

    /// An idle leader doubles its clients' credits in each round trip, one at its target keeps them, and
    /// one at three times its target halves them. Half of the room for waiters is a second target.
    pub fn compute_grant(&self, waiter_count: usize) -> CreditGrant {
        let occupancy = 2.0 * waiter_count as f64 / MAX_WAITERS.get() as f64;
        let load = self.queue_delay.div_duration_f64(TARGET_DELAY).max(occupancy);
        CreditGrant {
            change_percent: (100.0 * (1.0 - load) / (1.0 + load)).round() as i8,
            queue_delay_ms: self.queue_delay.as_millis().try_into().unwrap_or(u16::MAX),
        }
    }
}
