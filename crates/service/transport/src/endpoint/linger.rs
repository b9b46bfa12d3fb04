//! Delays a connection's first unsent message, so that later ones share its packet.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use flushline_protocol::{ConnectionId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::connection::Origin;
use crate::{Identity, read_clock};

/// This much output is written at once.
pub(super) const MAX_LINGERING_BYTES: usize = 16 << 10;

/// For how long each kind of message waits for others.
///
/// The default is no delay, because it adds directly to latency. Set it when the machines' packet
/// rate is the limit: with many shards, each connection is too idle to form batches by itself.
/// `journal/real-machines.md` has the gains.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Linger {
    /// From a client.
    #[serde(deserialize_with = "deserialize_delay::<_, MAX_REQUEST_MS>")]
    pub request_ms: u16,
    /// To a client.
    #[serde(deserialize_with = "deserialize_delay::<_, MAX_REPLY_MS>")]
    pub reply_ms: u16,
    /// Between servers. Heartbeats and votes wait too.
    #[serde(deserialize_with = "deserialize_delay::<_, MAX_PEER_MS>")]
    pub peer_ms: u16,
}

/// An operation may need three round trips after a failover. With these limits they fit in the 3 s
/// that the checker allows.
const MAX_REQUEST_MS: u16 = 500;
const MAX_REPLY_MS: u16 = 255;
/// A round trip then fits in one heartbeat interval.
const MAX_PEER_MS: u16 = 20;
/// Begin, vote and decision, and a round trip in each of two shards to save an entry.
const TRANSACTION_HOP_COUNT: u32 = 7;

impl Linger {
    /// Returns the time that this adds to a transaction between two shards.
    pub fn compute_transaction_delay(self) -> Duration {
        Duration::from_millis(self.peer_ms.into()) * TRANSACTION_HOP_COUNT
    }

    /// Returns the time that this adds to a client's operation on two shards.
    pub fn compute_operation_delay(self) -> Duration {
        let client_ms = u64::from(self.request_ms) + u64::from(self.reply_ms);
        Duration::from_millis(client_ms) + self.compute_transaction_delay()
    }
}

fn deserialize_delay<'de, D: serde::Deserializer<'de>, const MAX_MS: u16>(
    deserializer: D,
) -> Result<u16, D::Error> {
    Some(u16::deserialize(deserializer)?)
        .filter(|&delay_ms| delay_ms <= MAX_MS)
        .ok_or_else(|| serde::de::Error::custom(format!("the delay must be 0 to {MAX_MS} ms")))
}

#[derive(Default)]
pub(super) struct LingerQueue {
    pub config: Linger,
    /// One entry for each batch that started within the longest delay.
    deadlines: BinaryHeap<Reverse<(Timestamp, ConnectionId)>>,
}

impl LingerQueue {
    pub fn get_delay(&self, origin: Origin, is_server: bool) -> Duration {
        let delay_ms = match origin {
            Origin::Outgoing if !is_server => self.config.request_ms,
            Origin::Outgoing | Origin::Accepted(Identity::Peer(_)) => self.config.peer_ms,
            Origin::Accepted(Identity::Client) => self.config.reply_ms,
            Origin::Accepted(Identity::Admin | Identity::Monitor) | Origin::Unauthenticated => 0,
        };
        Duration::from_millis(delay_ms.into())
    }

    pub fn schedule_write(&mut self, id: ConnectionId, delay: Duration) {
        self.deadlines.push(Reverse((read_clock() + delay, id)));
    }

    pub fn get_timeout(&self) -> Option<Duration> {
        self.deadlines.peek().map(|&Reverse((deadline, _))| deadline - read_clock())
    }

    pub fn pop_due(&mut self) -> Option<ConnectionId> {
        self.get_timeout().filter(Duration::is_zero)?;
        self.deadlines.pop().map(|Reverse((_, id))| id)
    }
}
