//! Chooses between datagrams and TCP for the requests of one route.

use std::time::Duration;

use flushline_faults::Mutant;
use flushline_protocol::Timestamp;

use crate::BatchSummary;

/// Datagrams have no congestion control, so a route with more requests per interval uses TCP.
const MAX_REQUESTS_PER_INTERVAL: u32 = 32;
const RATE_INTERVAL: Duration = Duration::from_millis(100);
/// A route that is unanswered for this long uses TCP. This is longer than a failover.
const ROUTE_TIMEOUT: Duration = Duration::from_secs(2);
/// An older request uses TCP, one attempt before its leader could conclude that replies are lost.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const PING_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    Datagram,
    /// The TCP connection of the route.
    OwnConnection,
    /// The TCP connection of the default group, which needs no handshake.
    SharedConnection,
}

#[derive(Default)]
pub struct TransportSelector {
    interval_start: Timestamp,
    /// The requests of this interval and of the one before it.
    request_counts: [u32; 2],
    /// When the first datagram after the last received one was sent.
    unanswered_since: Option<Timestamp>,
    next_ping_time: Timestamp,
    is_ping_due: bool,
}

impl TransportSelector {
    /// `is_confirmed` says that some group has received a datagram from the server.
    pub fn select_transport(
        &mut self,
        now: Timestamp,
        batch: BatchSummary,
        is_confirmed: bool,
    ) -> Transport {
        if batch.needs_connection {
            return Transport::OwnConnection;
        }
        let elapsed = now - self.interval_start;
        if elapsed >= RATE_INTERVAL {
            let previous_count =
                if elapsed < 2 * RATE_INTERVAL { self.request_counts[0] } else { 0 };
            (self.interval_start, self.request_counts) = (now, [0, previous_count]);
        }
        self.request_counts[0] += batch.request_count;
        // Other answers prove nothing about this request: a path may lose only large datagrams.
        let has_overdue_request = Duration::from_millis(batch.max_age_ms) > REQUEST_TIMEOUT
            && !Mutant::LostDatagramNeverUsesTcp.is_active();
        if self.request_counts.iter().any(|&count| count > MAX_REQUESTS_PER_INTERVAL) {
            return Transport::OwnConnection;
        }
        let is_silent = self.unanswered_since.is_some_and(|time| now - time > ROUTE_TIMEOUT);
        // A ping would add two packets to each request of a backlog.
        if is_confirmed && !is_silent && has_overdue_request {
            return Transport::SharedConnection;
        }
        self.unanswered_since.get_or_insert(now);
        if is_confirmed && !is_silent {
            return Transport::Datagram;
        }
        if now >= self.next_ping_time {
            (self.next_ping_time, self.is_ping_due) = (now + PING_INTERVAL, true);
        }
        // A server that is new or has stopped answering may be busy, and gets no handshakes.
        if is_silent && !is_confirmed {
            Transport::OwnConnection
        } else {
            Transport::SharedConnection
        }
    }

    /// Returns whether the driver has to send a ping, which tests if datagrams pass again.
    pub fn poll_ping(&mut self) -> bool {
        std::mem::take(&mut self.is_ping_due)
    }

    pub fn handle_datagram(&mut self) {
        self.unanswered_since = None;
    }
}
