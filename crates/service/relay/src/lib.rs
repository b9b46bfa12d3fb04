//! Routing through other servers: around dead links, and with few links per machine in a large
//! cluster. `docs/spec/routing.md` describes it.
//!
//! The layer lies below the replica and the client's sessions, which address their messages as if
//! every link worked. Those messages tolerate loss, repetition and reordering, and have passed their
//! sender's output gate, so a relay keeps no durable state. It creates a request only in `read_combiner`.
//!
//! Invariants:
//! - Consensus messages are never relayed.
//! - The first relay sets an envelope's source and kind from the authenticated connection.
//! - A path is adopted only after a ping has returned on it. The failure of a relay is no evidence
//!   about a destination.

mod answer_timeout;
mod client;
mod direct_link;
mod group_relay;
mod layout;
mod link_status;
mod pacer;
mod read_combiner;
mod selector;
mod server;
mod virtual_connections;

pub use client::{ClientRelay, ClientRelayAction, build_envelope};
pub use direct_link::compute_direct_link_limit;
pub use layout::RelayConfig;
pub use pacer::Pacer;
pub use server::{RelayAction, ServerRelay};
pub use virtual_connections::IDLE_TIMEOUT as RELAYED_IDLE_TIMEOUT;
